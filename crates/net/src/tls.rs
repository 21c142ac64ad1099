//! TLS between servers, with no certificates to manage.
//!
//! Each node makes up a certificate, and nobody trusts it. What is trusted is the handshake that
//! follows, whose proofs cover a key exported from this TLS session: someone in the middle has two
//! sessions with two keys, and cannot pass a proof from one to the other.

use crate::link::Stream;
use std::io;
use std::sync::{Arc, LazyLock};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::{self, CryptoProvider};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{
    ClientConfig, ConnectionCommon, DigitallySignedStruct, Error, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The first byte of a TLS connection.
pub(crate) const FIRST_BYTE: u8 = 0x16;

/// Names one TLS session. All zeros without TLS.
pub(crate) type Binding = [u8; 32];

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds without cmake")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| crypto::ring::default_provider().into());

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").dangerous();
    Arc::new(builder.with_custom_certificate_verifier(Arc::new(AnyCertificate)).with_no_client_auth()).into()
});

static ACCEPTOR: LazyLock<TlsAcceptor> = LazyLock::new(|| {
    let made = rcgen::generate_simple_self_signed(["zonedb".to_owned()]).expect("the name is valid");
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let builder = ServerConfig::builder_with_provider(PROVIDER.clone()).with_protocol_versions(&[&TLS13]);
    let builder = builder.expect("ring has TLS 1.3").with_no_client_auth();
    let mut config = builder.with_single_cert(vec![made.cert.into()], key.into()).expect("the key is new");
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
});

pub(crate) async fn connect(socket: TcpStream) -> io::Result<(Stream, Binding)> {
    let stream = CONNECTOR.connect(ServerName::from(socket.peer_addr()?.ip()), socket).await?;
    let binding = binding(stream.get_ref().1)?;
    Ok((Box::pin(stream), binding))
}

pub(crate) async fn accept(socket: TcpStream) -> io::Result<(Stream, Binding)> {
    let stream = ACCEPTOR.accept(socket).await?;
    let binding = binding(stream.get_ref().1)?;
    Ok((Box::pin(stream), binding))
}

fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map_err(io::Error::other)
}

#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::General("only TLS 1.3 is spoken".to_owned()))
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
