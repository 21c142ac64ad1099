//! Clients behind a link that carries only a few kilobytes a second.

use super::player;
use crate::harness::{Cluster, PATIENCE, Shape, eventually, patiently};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::json;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use zonedb_client::{Client, Config, Traffic};
use zonedb_model::Key;
use zonedb_protocol::ServerMessage;

/// Relays each connection to `gateway` at this many bytes a second each way, and returns its own address.
async fn slow_link(gateway: SocketAddr, bytes_a_second: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(gateway).await else { continue };
            let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
            tokio::spawn(trickle(from_near, to_far, bytes_a_second));
            tokio::spawn(trickle(from_far, to_near, bytes_a_second));
        }
    });
    address
}

async fn trickle(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    bytes_a_second: usize,
) -> std::io::Result<()> {
    let mut buffer = vec![0; bytes_a_second / 10];
    while let count @ 1.. = from.read(&mut buffer).await? {
        tokio::time::sleep(Duration::from_secs_f64(count as f64 / bytes_a_second as f64)).await;
        to.write_all(&buffer[..count]).await?;
    }
    Ok(())
}

/// Its bytes are random, or a snapshot of it would be compressed and arrive at once.
fn line_of(bytes: usize) -> serde_json::Value {
    let payload: Vec<u8> = (0..bytes).map(|_| zonedb_net::random() as u8).collect();
    json!({ "payload": BASE64_STANDARD.encode(payload), "ttl": 1e6 })
}

#[tokio::test]
async fn a_large_snapshot_loads_over_tls_at_64_kbit() {
    let mut cluster = Cluster::start(Shape::default()).await;
    player(&cluster, Key(1)).await.call("say", line_of(40_000)).await.unwrap();
    cluster.gateways.pop().unwrap().terminate().await;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [chain, key] = ["chain.pem", "key.pem"].map(|name| cluster.folder().join(name));
    std::fs::write(&chain, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let secure = cluster.add_gateway();
    secure.set("--tls-cert", chain.display());
    secure.set("--tls-key", key.display());
    secure.start();

    let url = format!("wss://{}", slow_link(secure.address, 8000).await);
    let client =
        Client::builder([url.clone()]).trust(identity.cert.pem()).patience(PATIENCE).connect().await.unwrap();
    let city = json!({ "min": { "x": 0, "y": 0 }, "max": { "x": 99, "y": 99 }, "kinds": ["chat"] });
    let city = patiently("the snapshot", client.subscribe("city", city)).await.unwrap();
    assert_eq!((city.rows().len(), client.with_core(|core, _| core.gateway().to_owned())), (1, url));
}

/// The client's answer to a ping waits behind the call, so only the call's bytes show that the client is there.
#[tokio::test]
async fn a_large_call_goes_up_at_64_kbit() {
    let cluster = Cluster::start(Shape::default()).await;
    let url = format!("ws://{}", slow_link(cluster.gateways[0].address, 8000).await);
    let (sender, heartbeats) = std::sync::mpsc::channel();
    let builder = Client::builder([url]).tap(move |traffic| {
        if let Traffic::Received(ServerMessage::Heartbeat) = traffic {
            _ = sender.send(());
        }
    });
    // The call takes 7.5 s to send, and it ends as unknown if the connection is given up meanwhile.
    let impatient =
        |config: &mut Config| (config.resend, config.silence_limit) = (false, Duration::from_secs(4));
    let client = builder.configure(impatient).connect().await.unwrap();
    client.call("join", json!({})).await.unwrap();
    // By then the client has answered a ping, and so the gateway expects an answer to each.
    let mut count = 0;
    let six = async || {
        count += heartbeats.try_iter().count();
        (count >= 6).then_some(())
    };
    eventually("six heartbeats", six).await;
    client.call("say", line_of(60_000)).await.unwrap();
}

#[tokio::test]
async fn a_token_that_takes_seven_seconds_to_send_resumes() {
    let cluster = Cluster::start(Shape::default()).await;
    let url = format!("ws://{}", slow_link(cluster.gateways[0].address, 8000).await);
    let client = Client::builder([url]).patience(PATIENCE).connect().await.unwrap();
    let view = client.subscribe("view", json!({ "radius": 5, "kinds": vec!["player"; 7000] }));
    let _view = patiently("the snapshot", view).await.unwrap();
    client.with_core(|core, now| {
        core.go_offline();
        core.go_online(now);
    });
    let has_resumed = async || client.with_core(|core, _| !core.is_resuming()).then_some(());
    eventually("a resume", has_resumed).await;
}

#[tokio::test]
async fn a_credential_that_is_slow_to_come_does_not_count_as_the_gateways_silence() {
    let cluster = Cluster::start(Shape::default()).await;
    let jwt = cluster.jwt(Key(1));
    let renew = move || {
        std::thread::sleep(Duration::from_millis(2500));
        jwt.clone()
    };
    let url = format!("ws://{}", slow_link(cluster.gateways[0].address, 8000).await);
    Client::builder([url]).renew_credential(renew).patience(PATIENCE).connect().await.unwrap();
}
