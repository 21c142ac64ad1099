//! TLS for clients: the server's configuration, its certificate and session tickets, and each connection's state.

mod certificate;
mod key_ranges;
mod session;
mod tickets;

pub use certificate::Certificate;
pub use session::Session;
pub use tickets::TicketSecret;

use anyhow::Result;
use std::sync::Arc;
use tokio_rustls::rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use tokio_rustls::rustls::server::NoServerSessionStorage;
use tokio_rustls::rustls::{ServerConfig, crypto};

/// A client can read nothing of a record until all of it has come, so each fits in one packet.
const RECORD_BYTES: usize = 1400;

/// The cryptography that this program's TLS uses. As a client it leads with X25519, as browsers do.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without cmake")]
pub fn crypto_provider() -> Arc<crypto::CryptoProvider> {
    let kx_groups = vec![X25519, SECP256R1, SECP384R1];
    crypto::CryptoProvider { kx_groups, ..crypto::ring::default_provider() }.into()
}

/// Processes with the same `ticket_secret` resume each other's sessions.
pub fn config(certificate: Arc<Certificate>, ticket_secret: TicketSecret) -> Result<Arc<ServerConfig>> {
    // Given P-384, rustls chooses it, which costs most clients a round trip and us over twice the CPU.
    let mut provider = Arc::unwrap_or_clone(crypto_provider());
    provider.kx_groups = vec![X25519, SECP256R1];
    provider.cipher_suites.clone_from(&key_ranges::CIPHER_SUITES);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(certificate);
    config.max_fragment_size = Some(RECORD_BYTES);
    config.ticketer = Arc::new(tickets::Tickets::new(ticket_secret));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(config.into())
}
