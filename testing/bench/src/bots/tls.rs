//! A bot's TLS, by rustls's unbuffered API, so that tens of thousands of connections share one read buffer.

use crate::certificate::SERVER_NAME;
use anyhow::Result;
use std::io;
use std::sync::Arc;
use tokio_rustls::rustls::client::{Resumption, UnbufferedClientConnection};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, version};

/// rustls keeps eight tickets for each server name, and its cache needs room for more than one name.
const TICKETS: usize = 16;
/// A record's header, content type and tag.
const RECORD_OVERHEAD_BYTES: usize = 22;

/// TLS 1.3 with X25519, trusting only this certificate. It prefers AES-128-GCM, as browsers do.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without cmake")]
pub fn trusting(certificate_der: &[u8]) -> Result<ClientConfig> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    let provider = CryptoProvider {
        kx_groups: vec![ring::kx_group::X25519],
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384],
        ..ring::default_provider()
    };
    let mut roots = RootCertStore::empty();
    roots.add(certificate_der.to_vec().into())?;
    let builder =
        ClientConfig::builder_with_provider(provider.into()).with_protocol_versions(&[&version::TLS13])?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

/// Each bot keeps its own tickets, so its first handshake is a full one, as a new player's is.
pub fn for_one_bot(common: &ClientConfig) -> Arc<ClientConfig> {
    let mut config = common.clone();
    config.resumption = Resumption::in_memory_sessions(TICKETS);
    Arc::new(config)
}

/// One connection's TLS state. It does no I/O.
pub struct Session {
    connection: UnbufferedClientConnection,
    /// Received bytes that rustls has not finished with, such as the start of a record.
    partial: Vec<u8>,
}

/// What a session takes its plaintext from, and adds its results to.
pub struct Buffers<'a> {
    /// Plaintext for the server. It stays here until the handshake is done.
    pub to_encrypt: &'a mut Vec<u8>,
    pub encrypted: &'a mut Vec<u8>,
    pub decrypted: &'a mut Vec<u8>,
}

impl Session {
    pub fn new(config: Arc<ClientConfig>) -> io::Result<Self> {
        let name = SERVER_NAME.try_into().expect("the name is a valid DNS name");
        let connection = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Self { connection, partial: Vec::new() })
    }

    /// Takes what was `received`, which may be nothing, and does all that can be done. An error ends the
    /// connection, but what was decrypted before it is good.
    pub fn advance(&mut self, received: &mut [u8], buffers: Buffers) -> io::Result<()> {
        if self.partial.is_empty() {
            let used = process(&mut self.connection, received, buffers)?;
            self.partial.extend_from_slice(&received[used..]);
        } else {
            self.partial.extend_from_slice(received);
            let used = process(&mut self.connection, &mut self.partial, buffers)?;
            self.partial = self.partial.split_off(used);
        }
        Ok(())
    }
}

/// Returns how many bytes at the start of `input` are finished with.
fn process(
    connection: &mut UnbufferedClientConnection,
    input: &mut [u8],
    buffers: Buffers,
) -> io::Result<usize> {
    let Buffers { to_encrypt, encrypted, decrypted } = buffers;
    let mut used = 0;
    loop {
        let UnbufferedStatus { discard, state } = connection.process_tls_records(&mut input[used..]);
        used += discard;
        match state.map_err(io::Error::other)? {
            ConnectionState::ReadTraffic(mut records) => {
                while let Some(record) = records.next_record() {
                    let record = record.map_err(io::Error::other)?;
                    used += record.discard;
                    decrypted.extend_from_slice(record.payload);
                }
            }
            ConnectionState::EncodeTlsData(mut message) => {
                append(encrypted, 0, |room| match message.encode(room) {
                    Err(EncodeError::InsufficientSize(short)) => Ok(Err(short.required_size)),
                    other => other.map(Ok).map_err(io::Error::other),
                })?
            }
            ConnectionState::TransmitTlsData(transmit) => transmit.done(),
            ConnectionState::BlockedHandshake => return Ok(used),
            ConnectionState::WriteTraffic(_) if to_encrypt.is_empty() => return Ok(used),
            ConnectionState::WriteTraffic(mut writer) => {
                let guess = to_encrypt.len() + RECORD_OVERHEAD_BYTES;
                append(encrypted, guess, |room| match writer.encrypt(to_encrypt, room) {
                    Err(EncryptError::InsufficientSize(short)) => Ok(Err(short.required_size)),
                    other => other.map(Ok).map_err(io::Error::other),
                })?;
                to_encrypt.clear();
                return Ok(used);
            }
            _ => return Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }
}

/// Lets `write` add to `output`. It returns how many bytes it wrote, or else how much room it needs.
fn append(
    output: &mut Vec<u8>,
    mut room: usize,
    mut write: impl FnMut(&mut [u8]) -> io::Result<Result<usize, usize>>,
) -> io::Result<()> {
    let start = output.len();
    loop {
        output.resize(start + room, 0);
        match write(&mut output[start..]).inspect_err(|_| output.truncate(start))? {
            Ok(written) => {
                output.truncate(start + written);
                return Ok(());
            }
            Err(needed) => room = needed,
        }
    }
}
