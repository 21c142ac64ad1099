//! A busy edge that moves clients to an emptier one.

use super::{Events, shape};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, Crowd, PATIENCE, Process, Shape, eventually, patiently};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use zonedb_client::{Client, Event, Subscription};
use zonedb_model::{Key, codec};
use zonedb_protocol::ClientMessage;
use zonedb_protocol::websocket::{Opcode, put_frame};

const WATCHERS: u64 = 200;

/// Sends pings as fast as the edge reads them, until the result is dropped.
async fn keep_busy(cluster: &Cluster, edge: &Process) -> JoinSet<()> {
    let mut ping = Vec::new();
    put_frame(Opcode::Binary, Some([0; 4]), &codec::encode(&ClientMessage::Ping), &mut ping);
    let mut floods = JoinSet::new();
    for key in (500..504).map(Key) {
        let (wire, _) = Wire::greet(edge, hello(cluster.jwt(key))).await.unwrap();
        let (mut socket, pings) = (wire.0.into_inner(), ping.repeat(100_000));
        floods.spawn(async move { while socket.write_all(&pings).await.is_ok() {} });
    }
    floods
}

#[tokio::test]
async fn a_busy_edge_moves_clients_unnoticed_and_only_to_a_listed_edge() {
    let mut cluster = Cluster::start(Shape { edge_flags: vec![("--threads", "1")], ..shape(1, 2) }).await;
    let listed = format!("ws://{}", cluster.edges[1].address);
    let busy = cluster.add_edge();
    let entrance = format!("ws://{}", busy.address);
    busy.set("--rebalance-to", format!("{entrance},{listed}"));
    busy.start();
    cluster.wait_ready().await;
    let [unlisted, listed, busy] = &cluster.edges[..] else { unreachable!() };

    // A stall of the test's machine must not make a client leave by itself.
    let builder = |key| {
        let builder = Client::builder([&entrance]).credential(cluster.jwt(key)).patience(PATIENCE);
        builder.configure(|config| (config.silence_limit, config.connect_limit) = (PATIENCE, PATIENCE))
    };
    let crowd = Crowd::start_with(&cluster, builder).await;
    let (events, mut watchers) = (Events::default(), Vec::new());
    for key in (1000..1000 + WATCHERS).map(Key) {
        let client = events.record(builder(key)).connect().await.unwrap();
        let view =
            patiently("a snapshot", client.subscribe("follow", json!({ "players": [1] }))).await.unwrap();
        watchers.push((client, view));
    }

    let flood = keep_busy(&cluster, busy).await;
    let arrived = async || listed.metric("edge_connections").await.filter(|count| *count >= 20.0);
    eventually("several batches of clients to arrive", arrived).await;
    drop(flood);
    crowd.carry_on().await;
    // The crowd's clients may have been moved too, and its audit disconnects them.
    let are_counted = async || {
        (busy.metric("edge_rebalanced_total").await? == listed.metric("edge_connections").await?)
            .then_some(())
    };
    eventually("every move to be counted once", are_counted).await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);

    let newcomer = builder(Key(999)).connect().await.unwrap();
    let truth =
        patiently("a snapshot", newcomer.subscribe("follow", json!({ "players": [1] }))).await.unwrap();
    let place = |view: &Subscription| view.row("player", Key(1)).unwrap().get("at").unwrap();
    for (_, view) in &watchers {
        eventually("a watcher to catch up", async || (place(view) == place(&truth)).then_some(())).await;
    }
    let is_noticed = |event: &Event| {
        matches!(event, Event::Disconnected(_) | Event::Reset(_) | Event::Violation(_) | Event::Stopped(_))
    };
    assert_eq!(events.such(is_noticed), []);
    assert!(watchers.iter().any(|(client, _)| client.with_core(|core, _| core.gateway() != entrance)));
    assert_eq!(unlisted.metric("edge_connections").await, Some(0.0));
}
