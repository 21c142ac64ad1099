//! Edges behind real HAProxy, which is configured as `docs/operating/connect.md` says.

use super::{heart_of, shape, total, until_edges_use, walk_to_gateway};
use crate::harness::stage::{Stage, inventory, say, view, walk};
use crate::harness::{Cluster, Player, Port, eventually};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use zonedb_client::Event;

const MANUAL: &str = include_str!("../../../../../docs/operating/connect.md");

struct Haproxy {
    port: Port,
    child: Child,
}

impl Haproxy {
    /// `example` counts the manual's examples from 1.
    fn start(cluster: &Cluster, example: usize) -> Self {
        let (port, path) = (Port::reserve(), cluster.folder().join("haproxy.cfg"));
        let example = MANUAL.split("```haproxy\n").nth(example).unwrap().split_once("```").unwrap().0;
        let mut config = example.replace("bind :443", &format!("bind {}", port.address));
        config = config.replace("maxconn 9000", "maxconn 100");
        config = config.replace("/etc/haproxy/play.pem", cluster.folder().join("play.pem").to_str().unwrap());
        for (edge, number) in cluster.edges.iter().zip(1..) {
            let own = format!("{} port {}", edge.address, edge.http.port());
            config = config.replace(&format!("10.0.1.{number}:7420"), &own);
        }
        std::fs::write(&path, config).unwrap();
        let mut command = Command::new("haproxy");
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
        let child = command.args(["-db", "-n", "100"]).arg("-f").arg(path).stdin(Stdio::null()).spawn();
        Self { port, child: child.expect("HAProxy is installed, as ./test would do") }
    }
}

impl Drop for Haproxy {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Writes a new certificate and key for the edges, and returns a client's configuration that trusts only that.
fn issue_certificate(cluster: &Cluster) -> Arc<ClientConfig> {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(cluster.folder().join("chain.pem"), identity.cert.pem()).unwrap();
    std::fs::write(cluster.folder().join("key.pem"), identity.signing_key.serialize_pem()).unwrap();
    let both = identity.cert.pem() + &identity.signing_key.serialize_pem();
    std::fs::write(cluster.folder().join("play.pem"), both).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(zonedb_server::sockets::crypto_provider());
    Arc::new(
        builder
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    )
}

/// Waits until every edge that the balancer picks shows a certificate which `tls` trusts.
async fn until_served(balancer: SocketAddr, tls: &Arc<ClientConfig>) {
    let handshakes = async || {
        for _ in 0..8 {
            let socket = TcpStream::connect(balancer).await.ok()?;
            TlsConnector::from(tls.clone()).connect(balancer.ip().into(), socket).await.ok()?;
        }
        Some(())
    };
    eventually("the certificate to be served", handshakes).await;
}

/// Keeps calls and frames in flight until the result is dropped.
fn chatter(player: &Player) -> JoinSet<()> {
    let (player, mut task) = (player.clone(), JoinSet::new());
    task.spawn(async move {
        loop {
            player.pipeline([say(40, 1.0), say(40, 0.5)]).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    task
}

#[derive(Debug)]
struct Moves {
    failovers: f64,
    hand_overs: f64,
}

/// How often the edges have moved clients so far. An edge publishes its figures only now and then, so this waits for new ones.
async fn moves(cluster: &Cluster) -> Moves {
    for edge in cluster.edges.iter().chain(&cluster.edges) {
        let turns = async || edge.metric("edge_turn_seconds_count").await;
        let before = turns().await;
        eventually("new figures", async || (turns().await > before).then_some(())).await;
    }
    Moves {
        failovers: total(&cluster.edges, "edge_failovers_total").await,
        hand_overs: total(&cluster.edges, "edge_hand_overs_total").await,
    }
}

#[tokio::test]
async fn a_player_keeps_one_tls_connection_across_regions_and_failures_and_resumes_when_its_edge_dies() {
    let mut stage = Stage::with(shape(3, 2)).await;
    let (first_tls, folder) = (issue_certificate(&stage), stage.folder().to_owned());
    for edge in &mut stage.edges {
        edge.kill();
        edge.set("--tls-cert", folder.join("chain.pem").display());
        edge.set("--tls-key", folder.join("key.pem").display());
        edge.args.push("--proxy-protocol".to_owned());
        edge.start();
    }
    until_edges_use(&stage, 3).await;
    let haproxy = Haproxy::start(&stage, 1);
    let balancer = haproxy.port.address;
    until_served(balancer, &first_tls).await;

    let mut at = heart_of(&stage, 0).await;
    let (player, friend) = (stage.offline_player(at).await, stage.offline_player(at).await);
    let join = async |player: &Player| {
        player.state().tls = Some(first_tls.clone());
        player.go_online(balancer);
        player.subscribe(inventory()).await;
        player.subscribe(view(40)).await
    };
    let sight = join(&player).await;
    let has_it = async || (total(&stage.edges, "edge_connections").await == 1.0).then_some(());
    eventually("the player's edge to count it", has_it).await;
    let its_edge = stage.edges[1].metric("edge_connections").await.unwrap() as usize;
    join(&friend).await;
    let (both, talk) = ([&player, &friend], [chatter(&player), chatter(&friend)]);
    let dialled = player.state().lines_opened;

    for gateway in [0, 1, 2] {
        walk_to_gateway(&stage, &both, &mut at, gateway).await;
    }
    // The directory may move a border, and the players with it, just before a fault. That fault is then made again.
    for (gateway, is_kill) in [(0, true), (1, false)] {
        let strikes_both = async || {
            walk_to_gateway(&stage, &both, &mut at, gateway).await;
            let settled = moves(&stage).await;
            walk_to_gateway(&stage, &both, &mut at, gateway).await;
            let before = moves(&stage).await;
            if is_kill {
                stage.gateways[gateway].kill()
            } else {
                stage.gateways[gateway].pause()
            }
            for player in both {
                player.commit_all(vec![walk(at)]).await;
            }
            let after = moves(&stage).await;
            let struck = after.failovers - before.failovers >= 2.0;
            let moved = after.failovers + after.hand_overs - settled.failovers - settled.hand_overs;
            assert!(moved >= 2.0, "no move explains a fault that missed, between {settled:?} and {after:?}");
            match (is_kill, struck) {
                (true, true) => {}
                (true, false) => stage.gateways[gateway].start(),
                (false, _) => stage.gateways[gateway].resume(),
            }
            struck.then_some(())
        };
        eventually("a fault to strike both players' gateway", strikes_both).await;
    }
    let second_tls = issue_certificate(&stage);
    until_served(balancer, &second_tls).await;
    for gateway in [2, 1] {
        walk_to_gateway(&stage, &both, &mut at, gateway).await;
    }
    player.sees_at(sight, &friend, at).await;
    let is_break =
        |event: &&Event| matches!(event, Event::Disconnected(_) | Event::Reset(_) | Event::Resumed);
    assert_eq!(player.state().events.iter().find(is_break), None);
    assert_eq!(player.state().lines_opened, dialled);
    assert!(moves(&stage).await.failovers >= 4.0);

    both.iter().for_each(|player| player.state().tls = Some(second_tls.clone()));
    stage.edges[its_edge].kill();
    assert_eq!(player.came_back().await, None, "it resumes with no snapshot");
    walk_to_gateway(&stage, &both, &mut at, 2).await;
    player.sees_at(sight, &friend, at).await;
    drop(talk);
    stage.finish().await;
}

/// Asks the balancer where to connect, from a loopback address of its own. Returns the whole response.
async fn ask_from(host: u8, balancer: SocketAddr, tls: &Arc<ClientConfig>, claim: &str) -> Option<String> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 7, host], 0).into()).unwrap();
    let socket = socket.connect(balancer).await.ok()?;
    let mut stream = TlsConnector::from(tls.clone()).connect(balancer.ip().into(), socket).await.ok()?;
    let head = format!("Host: play.example.com\r\nConnection: close\r\nX-Forwarded-For: {claim}");
    stream
        .write_all(format!("GET /zonedb/gateways.json HTTP/1.1\r\n{head}\r\n\r\n").as_bytes())
        .await
        .ok()?;
    let mut response = String::new();
    _ = stream.read_to_string(&mut response).await;
    response.starts_with("HTTP/1.1 200").then_some(response)
}

#[tokio::test]
async fn behind_a_balancer_that_ends_http_each_player_has_its_own_address_and_cannot_choose_it() {
    let mut stage = Stage::with(shape(1, 2)).await;
    let tls = issue_certificate(&stage);
    for edge in &mut stage.edges {
        edge.kill();
        edge.set("--trusted-proxy", "127.0.0.1");
        edge.set("--address-rate", 1);
        edge.start();
    }
    until_edges_use(&stage, 1).await;
    let haproxy = Haproxy::start(&stage, 2);
    let balancer = haproxy.port.address;
    let page = eventually("the balancer to answer", async || ask_from(1, balancer, &tls, "::1").await).await;
    assert!(page.contains(r#"["wss://play.example.com"]"#), "{page}");

    // Each of the two edges gives an address 20 connections at once, and then one a second.
    for host in 2..200 {
        assert!(ask_from(host, balancer, &tls, "198.51.100.1").await.is_some(), "player {host} was refused");
    }
    let (start, mut answered) = (std::time::Instant::now(), 0);
    for claim in 0..200 {
        answered += u64::from(ask_from(200, balancer, &tls, &format!("198.51.100.{claim}")).await.is_some());
    }
    assert!((20..=42 + 2 * start.elapsed().as_secs()).contains(&answered), "{answered} were answered");
    stage.finish().await;
}
