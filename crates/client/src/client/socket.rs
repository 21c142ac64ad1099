//! A stream to a gateway with the WebSocket handshake done, over TCP or TLS.
//!
//! No WebSocket library is used, because they hand over only whole messages. On a slow link it is bytes
//! that show that the gateway is alive.

use ring::rand::{SecureRandom, SystemRandom};
use std::io;
use std::sync::{Arc, OnceLock};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use zonedb_protocol::{binary, websocket};

const RESPONSE_BYTES_MAX: usize = 16 << 10;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Dialler {
    extra_roots: RootCertStore,
    /// Made when first needed, since most clients on one machine never do.
    tls: OnceLock<TlsConnector>,
}

#[derive(Debug, PartialEq)]
struct Url<'a> {
    secure: bool,
    authority: &'a str,
    host: &'a str,
    port: u16,
    path: &'a str,
}

impl<'a> Url<'a> {
    fn parse(url: &'a str) -> Result<Self, String> {
        let invalid = || format!("`{url}` is not like ws://HOST:PORT or wss://HOST:PORT");
        let (scheme, rest) = url.split_once("://").ok_or_else(invalid)?;
        let secure = match scheme {
            "ws" | "http" => false,
            "wss" | "https" => true,
            _ => return Err(invalid()),
        };
        let (authority, path) = rest.find('/').map_or((rest, "/"), |slash| rest.split_at(slash));
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (host, port.parse().map_err(|_| invalid())?),
            None => (authority, if secure { 443 } else { 80 }),
        };
        Ok(Self { secure, authority, host: host.trim_matches(['[', ']']), port, path })
    }
}

pub fn is_on_loopback(url: &str) -> bool {
    Url::parse(url).is_ok_and(|Url { host, .. }| {
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
    })
}

impl Dialler {
    pub fn new(gateways: &[String], authorities_pem: &[u8]) -> Result<Arc<Self>, String> {
        gateways.first().ok_or("no gateway was named")?;
        gateways.iter().try_for_each(|url| Url::parse(url).map(drop))?;
        let mut extra_roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(authorities_pem) {
            let certificate = certificate.map_err(|error| format!("a certificate is not PEM: {error}"))?;
            extra_roots.add(certificate).map_err(|error| error.to_string())?;
        }
        Ok(Arc::new(Self { extra_roots, tls: OnceLock::new() }))
    }

    pub async fn dial(self: Arc<Self>, url: String) -> io::Result<Box<dyn Stream>> {
        let url = Url::parse(&url).map_err(io::Error::other)?;
        let socket = TcpStream::connect((url.host, url.port)).await?;
        socket.set_nodelay(true)?;
        let mut stream: Box<dyn Stream> = if url.secure {
            let name = ServerName::try_from(url.host.to_owned()).map_err(io::Error::other)?;
            Box::new(self.tls().connect(name, socket).await?)
        } else {
            Box::new(socket)
        };
        let request = websocket::request_for(url.authority, url.path, binary::SUBPROTOCOL, random());
        stream.write_all(request.as_bytes()).await?;
        stream.flush().await?;
        // Nothing follows the response until we have said hello.
        let mut response = Vec::with_capacity(512);
        while !websocket::take_response(&mut &response[..]).map_err(io::Error::other)? {
            if stream.read_buf(&mut response).await? == 0 || response.len() > RESPONSE_BYTES_MAX {
                return Err(io::Error::other("the server did not finish the WebSocket handshake"));
            }
        }
        Ok(stream)
    }

    fn tls(&self) -> &TlsConnector {
        self.tls.get_or_init(|| {
            let mut roots = self.extra_roots.clone();
            roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
            #[allow(
                deprecated,
                reason = "ring has no post-quantum key exchange, but it builds without cmake"
            )]
            let mut provider = crypto::ring::default_provider();
            // The first group's key share goes with the hello. Servers take X25519, so that saves a round trip.
            provider.kx_groups.sort_by_key(|group| group.name() != tokio_rustls::rustls::NamedGroup::X25519);
            let builder = ClientConfig::builder_with_provider(provider.into());
            let builder =
                builder.with_safe_default_protocol_versions().expect("ring supports these versions");
            Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
        })
    }
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the system has random numbers");
    bytes
}

#[cfg(test)]
mod tests {
    use super::Url;

    #[test]
    fn urls_have_default_ports_and_paths() {
        let parts = |url| Url::parse(url).map(|url| (url.secure, url.host, url.port, url.path));
        assert_eq!(parts("ws://127.0.0.1:7420"), Ok((false, "127.0.0.1", 7420, "/")));
        assert_eq!(parts("wss://play.example/g/1"), Ok((true, "play.example", 443, "/g/1")));
        assert_eq!(parts("ws://[::1]"), Ok((false, "::1", 80, "/")));
        assert!(parts("127.0.0.1:7420").is_err());
    }
}
