//! What happens between a TCP accept and a WebSocket: the PROXY header, limits for each address, and pages.

use super::Bystander;
use super::tls::{Identity, secure};
use crate::harness::{ADMIN_TOKEN, Cluster, PATIENCE, Process, Shape, eventually, get_with};
use std::time::Instant;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::ClientConnection;
use tokio_rustls::rustls::version::TLS13;
use zonedb_protocol::binary::SUBPROTOCOL;

const V2_SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

fn v1(address: &str) -> Vec<u8> {
    let (family, own) = if address.contains(':') { ("TCP6", "::1") } else { ("TCP4", "10.0.0.1") };
    format!("PROXY {family} {address} {own} 5000 443\r\n").into_bytes()
}

fn v2(address: [u8; 4]) -> Vec<u8> {
    [V2_SIGNATURE, &[0x21, 0x11, 0, 12], &address, &[10, 0, 0, 1, 19, 136, 1, 187]].concat()
}

async fn dial(gateway: &Process, first_bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(gateway.address).await.unwrap();
    socket.write_all(first_bytes).await.unwrap();
    socket
}

/// The response's status, or `None` if the connection is closed instead.
async fn ask(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), path: &str, headers: &str) -> Option<u16> {
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: gateway\r\n{headers}\r\n").as_bytes())
        .await
        .ok()?;
    let mut start = [0; 12];
    tokio::time::timeout(PATIENCE, stream.read_exact(&mut start)).await.unwrap().ok()?;
    str::from_utf8(&start[9..]).ok()?.parse().ok()
}

/// A WebSocket that has said hello, so that it stays open.
async fn upgrade(gateway: &Process, header: &[u8]) -> Option<TcpStream> {
    let mut socket = dial(gateway, header).await;
    let headers = format!(
        "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\nSec-WebSocket-Protocol: {SUBPROTOCOL}\r\n"
    );
    assert_eq!(ask(&mut socket, "/", &headers).await?, 101);
    let (hello, mut frame) = (zonedb_protocol::ClientMessage::Hello(super::hello("").into()), Vec::new());
    let opcode = zonedb_protocol::websocket::Opcode::Binary;
    zonedb_protocol::websocket::put_frame(
        opcode,
        Some([0; 4]),
        &zonedb_model::codec::encode(&hello),
        &mut frame,
    );
    socket.write_all(&frame).await.unwrap();
    Some(socket)
}

async fn start_another(cluster: &mut Cluster, flags: &[&str]) -> Process {
    cluster.add_gateway();
    let mut gateway = cluster.gateways.pop().unwrap();
    gateway.set("--steer", "off");
    gateway.args.extend(flags.iter().map(|flag| flag.to_string()));
    gateway.start();
    gateway.wait_for_log("listening on").await;
    gateway
}

/// Bug k-open-port.
#[tokio::test]
async fn players_cannot_read_a_gateways_metrics() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let status = async |address, headers: &str| {
        eventually("the gateway to answer", async || get_with(address, "/metrics", headers).await).await.0
    };
    let (local, token) = (cluster.gateways[0].address, format!("Authorization: Bearer {ADMIN_TOKEN}\r\n"));
    assert_eq!(status(local, "").await, 200);
    for proxys in ["X-Forwarded-For: 10.0.0.1\r\n", "Forwarded: for=10.0.0.1\r\n", "X-Real-IP: 10.0.0.1\r\n"]
    {
        assert_eq!(status(local, proxys).await, 403);
    }
    assert_eq!(
        ask(&mut dial(&cluster.gateways[0], b"").await, "/metrics", "").await,
        Some(403),
        "another host's name"
    );

    for public in ["--trusted-proxy=127.0.0.1", "--url=wss://play.example.com"] {
        let gateway = start_another(&mut cluster, &[public, "--guests=on"]).await;
        for (headers, expected) in [("", 403), ("Authorization: Bearer guess\r\n", 403), (&token, 200)] {
            assert_eq!(status(gateway.address, headers).await, expected, "{public} {headers}");
        }
        assert_eq!(gateway.get("/health").await.unwrap().0, 200);
    }

    let gateway = cluster.add_gateway();
    gateway.set("--metrics", gateway.private);
    gateway.start();
    assert_eq!([status(gateway.private, "").await, status(gateway.address, "").await], [200, 403]);
}

#[tokio::test]
async fn behind_a_balancer_each_clients_address_has_its_own_limit() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let gateway =
        start_another(&mut cluster, &["--proxy-protocol", "--guests=on", "--address-connections", "2"]).await;
    let local = [V2_SIGNATURE, &[0x20, 0, 0, 0]].concat();
    let ready =
        async || ask(&mut dial(&gateway, &local).await, "/ready", "").await.filter(|&status| status == 200);
    eventually("the balancer's health check to pass", ready).await;
    assert!(upgrade(&gateway, b"").await.is_none(), "the header is required");

    let mut open = Vec::new();
    for (header, is_admitted) in [
        (v1("203.0.113.7"), true),
        (v2([203, 0, 113, 7]), true),
        (v1("203.0.113.7"), false),
        (v2([203, 0, 113, 8]), true),
        (v1("2001:db8:0:1::1"), true),
        (v1("2001:db8:0:1::2"), true),
        (v1("2001:db8:0:1::3"), false),
        (v1("2001:db8:0:2::1"), true),
    ] {
        let socket = open.push_mut(upgrade(&gateway, &header).await);
        assert_eq!(socket.is_some(), is_admitted, "{}", header.escape_ascii());
    }
    open.remove(0);
    eventually("the closed connection's place", async || upgrade(&gateway, &v1("203.0.113.7")).await).await;
}

#[tokio::test]
async fn a_replayed_client_hello_gets_only_its_addresss_share_of_handshakes() {
    const REPLAYS: usize = 3000;
    let (mut cluster, identity) = (Cluster::start(Shape::default()).await, Identity::new());
    let gateway =
        identity.serve(&mut cluster, &["--proxy-protocol", "--guests=on", "--address-rate", "2"]).await;
    let (config, mut replay) = (identity.client(&TLS13), v1("203.0.113.7"));
    let mut client = ClientConnection::new(config.clone().into(), "127.0.0.1".try_into().unwrap()).unwrap();
    client.write_tls(&mut replay).unwrap();
    let (start, mut answered) = (Instant::now(), 0);
    for _ in 0..REPLAYS {
        answered += u64::from(matches!(dial(&gateway, &replay).await.read(&mut [0]).await, Ok(1)));
    }
    assert!((40..=40 + 2 * (start.elapsed().as_secs() + 1)).contains(&answered), "{answered} were answered");
    let mut other = secure(dial(&gateway, &v1("203.0.113.8")).await, &config).await.unwrap();
    assert_eq!(ask(&mut other, "/health", "").await, Some(200));
}

#[tokio::test]
async fn stalled_handshakes_push_out_only_their_own_addresss() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let gateway =
        start_another(&mut cluster, &["--proxy-protocol", "--guests=on", "--connections", "100"]).await;
    // The flood has to fit within the time that a handshake may take, which a busy machine may not allow at once.
    let attempt = async || {
        let (mut honest, mut stalled) = (dial(&gateway, &v1("203.0.113.8")).await, Vec::new());
        let mut first = dial(&gateway, &v1("203.0.113.7")).await;
        for _ in 0..30 {
            for _ in 0..10 {
                stalled.push(dial(&gateway, &v1("203.0.113.7")).await);
            }
            ask(&mut dial(&gateway, &v1("203.0.113.9")).await, "/health", "").await;
        }
        let answers = [ask(&mut first, "/health", "").await, ask(&mut honest, "/health", "").await];
        (answers == [None, Some(200)]).then_some(())
    };
    eventually("the flood's oldest to go, and an older connection to stay", attempt).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn unread_requests_for_a_large_file_hold_little_memory_and_keep_nobody_out() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let (page, file) = (cluster.folder().join("page"), "0123456789".repeat(2_000_000));
    std::fs::create_dir(&page).unwrap();
    std::fs::write(page.join("world.bin"), &file).unwrap();
    let gateway = start_another(&mut cluster, &["--page", page.to_str().unwrap()]).await;
    gateway.wait_ready().await;
    let player =
        Bystander::arrive_by(zonedb_client::Client::builder([format!("ws://{}", gateway.address)])).await;
    let peak_mib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.pid())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    let (before, mut unread) = (peak_mib(), Vec::new());
    for _ in 0..300 {
        assert_eq!(ask(unread.push_mut(dial(&gateway, b"").await), "/world.bin", "").await, Some(200));
        assert!(peak_mib() - before < 100, "{} requests took {} MiB", unread.len(), peak_mib() - before);
    }
    assert!(gateway.get("/world.bin").await == Some((200, file)));
    player.assert_unharmed().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn processes_share_a_port_only_when_asked_to() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let first = start_another(&mut cluster, &["--reuse-port"]).await;
    let second = cluster.add_gateway();
    second.set("--listen", first.address);
    second.start();
    assert!(!second.wait().await.success());
    second.args.extend(["--reuse-port", "--page-gateways", "ws://second"].map(str::to_owned));
    second.start();
    for is_second in [true, false] {
        let answers = async || {
            first.get("/zonedb/gateways.json").await.filter(|(_, urls)| urls.contains("second") == is_second)
        };
        eventually("each process to answer", answers).await;
    }
}
