//! A `Session` against rustls's ordinary client, over a socket that cuts the bytes anywhere.

use super::*;
use crate::sockets::crypto_provider;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use tokio_rustls::rustls::version::{TLS12, TLS13};
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedProtocolVersion};

struct Socket {
    up: VecDeque<u8>,
    down: VecDeque<u8>,
    random: SmallRng,
}

impl Socket {
    fn share(&mut self, of: usize) -> io::Result<usize> {
        let most = [0, 3, 100, 20_000][self.random.random_range(0..4)];
        Some(self.random.random_range(0..=most).min(of))
            .filter(|&count| count > 0)
            .ok_or(ErrorKind::WouldBlock.into())
    }
}

impl Read for Socket {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.share(into.len().min(self.up.len()))?;
        self.up.read(&mut into[..count])
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.share(bytes.len())?;
        self.down.write(&bytes[..count])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn pair(
    seed: u64,
    version: &'static SupportedProtocolVersion,
    record_bytes: Option<usize>,
) -> (ClientConnection, Socket, Session) {
    let identity = rcgen::generate_simple_self_signed(["edge".to_owned()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(crypto_provider()).with_protocol_versions(&[version]);
    let mut client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    client.max_fragment_size = record_bytes;
    let server = ServerConfig::builder_with_provider(crypto_provider()).with_safe_default_protocol_versions();
    let (chain, key) =
        (vec![identity.cert.der().clone()], identity.signing_key.serialize_der().try_into().unwrap());
    let mut server = server.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap();
    server.max_fragment_size = Some(crate::sockets::tls::RECORD_BYTES);
    let mut client = ClientConnection::new(client.into(), "edge".try_into().unwrap()).unwrap();
    client.set_buffer_limit(None);
    let socket = Socket { up: VecDeque::new(), down: VecDeque::new(), random: SmallRng::seed_from_u64(seed) };
    (client, socket, Session::new(server.into()).unwrap())
}

fn exchange(client: &mut ClientConnection, socket: &mut Socket, received: &mut Vec<u8>) {
    while !socket.down.is_empty() {
        client.read_tls(&mut socket.down).unwrap();
        client.process_new_packets().unwrap();
        _ = client.reader().read_to_end(received);
    }
    while client.wants_write() {
        client.write_tls(&mut socket.up).unwrap();
    }
}

#[test]
fn an_echo_is_exact_however_the_bytes_are_cut_and_across_key_updates() {
    for seed in 0..60 {
        let version = [&TLS13, &TLS12][seed as usize % 2];
        let (mut client, mut socket, mut session) =
            pair(seed, version, [None, Some(32), Some(500)][seed as usize % 3]);
        let sent: Vec<u8> = (0..100_000).map(|_| socket.random.random()).collect();
        let (mut parts, mut echo, mut received) = (sent.chunks(20_000), Vec::new(), Vec::new());
        let mut buffer = vec![0; 16 << 10];
        while received.len() < sent.len() {
            if socket.up.is_empty()
                && let Some(part) = parts.next()
            {
                _ = client.refresh_traffic_keys();
                client.writer().write_all(part).unwrap();
            }
            exchange(&mut client, &mut socket, &mut received);
            let room = socket.random.random_range(1..=buffer.len());
            match session.read(&mut socket, &mut buffer[..room]) {
                Ok((count, _)) => echo.extend(&buffer[..count]),
                Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock, "seed {seed}: {error}"),
            }
            if !echo.is_empty()
                && let Ok(count) = session.write(&mut socket, &echo)
            {
                echo.drain(..count);
            }
            _ = session.flush(&mut socket);
        }
        assert!(received == sent, "seed {seed}");
        assert_eq!(session.held_bytes(), 0, "an idle session holds no buffer");
        client.send_close_notify();
        exchange(&mut client, &mut socket, &mut received);
        while !matches!(session.read(&mut socket, &mut buffer), Ok((0, 0))) {}
    }
}

#[test]
fn damage_anywhere_panics_nothing_and_delivers_no_wrong_byte() {
    for seed in 0..2000 {
        let version = [&TLS13, &TLS12][seed as usize % 2];
        let (mut client, mut socket, mut session) =
            pair(seed, version, [None, Some(32), Some(64)][seed as usize % 3]);
        client.writer().write_all(&[7; 100]).unwrap();
        for _ in 0..100 {
            _ = client.read_tls(&mut socket.down).is_ok_and(|count| count > 0)
                && client.process_new_packets().is_ok();
            _ = client.write_tls(&mut socket.up);
            if !socket.up.is_empty() && socket.random.random_ratio(1, 10) {
                let at = socket.random.random_range(0..socket.up.len());
                socket.up[at] = socket.random.random();
            }
            let mut buffer = [0; 1000];
            if let Ok((count, _)) = session.read(&mut socket, &mut buffer) {
                assert!(buffer[..count].iter().all(|&byte| byte == 7), "seed {seed}");
            }
            _ = session.write(&mut socket, b"frame");
        }
        _ = session.close(&mut socket);
    }
}
