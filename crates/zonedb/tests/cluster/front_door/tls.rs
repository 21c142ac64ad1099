//! Clients' TLS: key exchange, resumption, new certificates, and peers that abuse the record layer.

use super::Bystander;
use crate::harness::{Cluster, PATIENCE, Process, SECRET, Shape, eventually, send_signal};
use nix::sys::signal::Signal;
use rcgen::{CertifiedKey, KeyPair};
use ring::{aead, hkdf};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use tokio_rustls::rustls::version::{TLS12, TLS13};
use tokio_rustls::rustls::{self, ClientConfig, HandshakeKind, NamedGroup, SupportedProtocolVersion};
use zonedb_client::Client;
use zonedb_server::sockets::crypto_provider;

const HEALTH: &[u8] = b"GET /health HTTP/1.1\r\nHost: gateway\r\n\r\n";
const UPGRADE: &str =
    "GET / HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n";

pub struct Identity(CertifiedKey<KeyPair>);

impl Identity {
    pub fn new() -> Self {
        Self(rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap())
    }

    fn files(cluster: &Cluster) -> [PathBuf; 2] {
        ["chain.pem", "key.pem"].map(|name| cluster.folder().join(name))
    }

    fn install(&self, cluster: &Cluster) {
        let [chain, key] = Self::files(cluster);
        std::fs::write(chain, self.0.cert.pem()).unwrap();
        std::fs::write(key, self.0.signing_key.serialize_pem()).unwrap();
    }

    /// Starts one more gateway, which the cluster's list does not have.
    pub async fn serve(&self, cluster: &mut Cluster, flags: &[&str]) -> Process {
        self.install(cluster);
        let [chain, key] = Self::files(cluster);
        cluster.add_gateway();
        let mut gateway = cluster.gateways.pop().unwrap();
        gateway.set("--tls-cert", chain.display());
        gateway.set("--tls-key", key.display());
        gateway.set("--steer", "off");
        gateway.args.extend(flags.iter().map(|flag| flag.to_string()));
        gateway.start();
        // These gateways share a name, and so a log.
        gateway.wait_for_log(&format!("listening on wss://{}", gateway.address)).await;
        gateway
    }

    pub fn client(&self, version: &'static SupportedProtocolVersion) -> ClientConfig {
        self.client_with(crypto_provider(), version)
    }

    fn client_with(
        &self,
        provider: Arc<rustls::crypto::CryptoProvider>,
        version: &'static SupportedProtocolVersion,
    ) -> ClientConfig {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(self.0.cert.der().clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version]);
        builder.unwrap().with_root_certificates(roots).with_no_client_auth()
    }

    async fn player(&self, gateway: &Process) -> Bystander {
        let url = format!("wss://{}", gateway.address);
        let builder = || Client::builder([url.clone()]).trust(self.0.cert.pem()).patience(PATIENCE);
        // A gateway listens before it is ready, and turns clients away meanwhile.
        drop(builder().connect().await.unwrap());
        Bystander::arrive_by(builder()).await
    }
}

pub async fn secure(socket: TcpStream, config: &ClientConfig) -> io::Result<TlsStream<TcpStream>> {
    TlsConnector::from(Arc::new(config.clone())).connect("127.0.0.1".try_into().unwrap(), socket).await
}

/// Makes one whole HTTP request, and so receives the server's tickets.
async fn visit(gateway: &Process, config: &ClientConfig) -> io::Result<rustls::ClientConnection> {
    let mut stream = secure(TcpStream::connect(gateway.address).await?, config).await?;
    stream.write_all(HEALTH).await?;
    stream.read_to_end(&mut Vec::new()).await?;
    Ok(stream.into_inner().1)
}

#[tokio::test]
async fn a_session_from_one_process_resumes_on_another_that_has_the_same_secret() {
    let (mut cluster, identity) = (Cluster::start(Shape::default()).await, Identity::new());
    let (first, second) = (identity.serve(&mut cluster, &[]).await, identity.serve(&mut cluster, &[]).await);
    let mut foreign = identity.serve(&mut cluster, &[]).await;
    foreign.kill();
    foreign.set("--secret", "the secret of another cluster");
    foreign.start();
    eventually("it to listen", async || TcpStream::connect(foreign.address).await.ok()).await;
    for version in [&TLS13, &TLS12] {
        let config = identity.client(version);
        let session = visit(&first, &config).await.unwrap();
        assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(visit(&second, &config).await.unwrap().handshake_kind(), Some(HandshakeKind::Resumed));
        assert_eq!(visit(&foreign, &config).await.unwrap().handshake_kind(), Some(HandshakeKind::Full));
    }
}

/// The bug k-tickets.
#[tokio::test]
async fn a_secret_that_has_been_rotated_out_neither_opens_nor_seals_a_ticket() {
    let (mut cluster, identity) = (Cluster::start(Shape::default()).await, Identity::new());
    let file = cluster.folder().join("secrets.toml");
    std::fs::write(&file, "").unwrap();
    let rotated = identity.serve(&mut cluster, &["--secrets-file", file.to_str().unwrap()]).await;
    let (unchanged, config) = (identity.serve(&mut cluster, &[]).await, identity.client(&TLS12));
    let kind = async |gateway| visit(gateway, &config).await.unwrap().handshake_kind().unwrap();
    assert_eq!([kind(&unchanged).await, kind(&rotated).await], [HandshakeKind::Full, HandshakeKind::Resumed]);
    std::fs::write(&file, format!("signing-secret = ['a new secret that is long enough', {SECRET:?}]"))
        .unwrap();
    rotated.wait_for_log("using new secrets").await;
    assert_eq!([kind(&rotated).await, kind(&unchanged).await], [HandshakeKind::Full; 2]);
}

#[tokio::test]
async fn a_new_certificate_is_served_without_a_restart_and_a_bad_one_is_not() {
    let (mut cluster, old, new) = (Cluster::start(Shape::default()).await, Identity::new(), Identity::new());
    let gateway = old.serve(&mut cluster, &[]).await;
    let (player, [chain, _]) = (old.player(&gateway).await, Identity::files(&cluster));
    let pem = new.0.cert.pem();
    for (contents, complaint) in [(&pem[..200], "cannot read certificates"), (&pem, "do not go together")] {
        std::fs::write(&chain, contents).unwrap();
        gateway.wait_for_log(complaint).await;
        visit(&gateway, &old.client(&TLS13)).await.unwrap();
    }
    new.install(&cluster);
    eventually("the new certificate", async || visit(&gateway, &new.client(&TLS13)).await.ok()).await;

    let reloads = || gateway.log().matches("certificate was reloaded").count();
    eventually("the first reload's line", async || (reloads() == 1).then_some(())).await;
    send_signal(gateway.pid(), Signal::SIGHUP);
    eventually("a reload on SIGHUP", async || (reloads() == 2).then_some(())).await;
    player.assert_unharmed().await;
}

/// Seals TLS 1.3 records by hand, because no library sends empty ones.
#[derive(Debug, Default)]
struct Forger(Mutex<(Vec<u8>, u64)>);

impl rustls::KeyLog for Forger {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "CLIENT_TRAFFIC_SECRET_0" {
            *self.0.lock().unwrap() = (secret.to_vec(), 0);
        }
    }
}

impl Forger {
    const HANDSHAKE: u8 = 22;
    const DATA: u8 = 23;

    fn record(&self, kind: u8, payload: &[u8]) -> Vec<u8> {
        let (secret, sequence) = &mut *self.0.lock().unwrap();
        let key = aead::UnboundKey::new(&aead::AES_128_GCM, &expand::<16>(secret, "key")).unwrap();
        let mut nonce = expand::<12>(secret, "iv");
        nonce[4..].iter_mut().zip(sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        *sequence += 1;
        let [high, low] = (payload.len() as u16 + 17).to_be_bytes();
        let (header, mut body) = ([Self::DATA, 3, 3, high, low], [payload, &[kind]].concat());
        let (nonce, aad) = (aead::Nonce::assume_unique_for_key(nonce), aead::Aad::from(header));
        aead::LessSafeKey::new(key).seal_in_place_append_tag(nonce, aad, &mut body).unwrap();
        [&header[..], &body].concat()
    }

    /// Each of the two resets the count by which rustls limits the other.
    fn key_update_and_empty_record(&self) -> Vec<u8> {
        let update = self.record(Self::HANDSHAKE, &[24, 0, 0, 1, 0]);
        let next = expand::<32>(&self.0.lock().unwrap().0, "traffic upd");
        *self.0.lock().unwrap() = (next.to_vec(), 0);
        [update, self.record(Self::DATA, &[])].concat()
    }
}

/// HKDF-Expand-Label of RFC 8446.
fn expand<const N: usize>(secret: &[u8], label: &str) -> [u8; N] {
    struct Length(usize);
    impl hkdf::KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let info: [&[u8]; 4] = [&[0, N as u8, 6 + label.len() as u8], b"tls13 ", label.as_bytes(), &[0]];
    let (key, mut out) = (hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret), [0; N]);
    key.expand(&info, Length(N)).unwrap().fill(&mut out).unwrap();
    out
}

#[tokio::test]
async fn a_stream_of_key_updates_and_empty_records_ends_its_own_connection() {
    let (mut cluster, identity) = (Cluster::start(Shape::default()).await, Identity::new());
    let gateway = identity.serve(&mut cluster, &[]).await;
    let player = identity.player(&gateway).await;
    let mut provider = Arc::unwrap_or_clone(crypto_provider());
    provider.cipher_suites = vec![TLS13_AES_128_GCM_SHA256];
    let (mut config, forger) = (identity.client_with(provider.into(), &TLS13), Arc::new(Forger::default()));
    config.key_log = forger.clone();
    let upgrade =
        format!("{UPGRADE}Sec-WebSocket-Protocol: {}\r\n\r\n", zonedb_protocol::binary::SUBPROTOCOL);
    let ping = [0x89, 0x80, 0, 0, 0, 0];
    for (upgraded, pairs, is_answered) in
        [(false, 10, true), (false, 200, false), (true, 10, true), (true, 200, false)]
    {
        let mut stream = secure(TcpStream::connect(gateway.address).await.unwrap(), &config).await.unwrap();
        let mut answer = [0; 1000];
        if upgraded {
            stream.get_mut().0.write_all(&forger.record(Forger::DATA, upgrade.as_bytes())).await.unwrap();
            let count = stream.read(&mut answer).await.unwrap();
            assert!(answer[..count].starts_with(b"HTTP/1.1 101"));
        }
        let mut records: Vec<u8> = (0..pairs).flat_map(|_| forger.key_update_and_empty_record()).collect();
        records.extend(forger.record(Forger::DATA, if upgraded { &ping } else { HEALTH }));
        stream.get_mut().0.write_all(&records).await.unwrap();
        let answered = matches!(stream.read(&mut answer).await, Ok(1..));
        assert_eq!(answered, is_answered, "{pairs} pairs, upgraded: {upgraded}");
    }
    player.assert_unharmed().await;
}
