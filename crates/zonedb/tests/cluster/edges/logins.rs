//! The queue of logins, at an edge and at a gateway's own port.

use super::{Events, shape, total, until_edges_use};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, JWT_SECRET, eventually, patiently};
use serde_json::{Value as Json, json};
use std::time::Duration;
use zonedb_client::{Client, Core, Event, sign_jwt_with};
use zonedb_model::Key;
use zonedb_protocol::{ClientMessage, ErrorCode, Features, Hello, ServerMessage, binary, json};

async fn newcomers_wait_and_others_get_in(edges: usize) {
    let mut cluster = Cluster::start(shape(1, edges)).await;
    until_edges_use(&cluster, 1).await;
    let played = Events::default();
    let player = played.record(cluster.client_builder(Key(1))).connect().await.unwrap();
    player.call("join", json!({ "at": { "x": 5, "y": 5 } })).await.unwrap();
    let _view = player.subscribe("view", json!({ "radius": 10 })).await.unwrap();
    let token = player.with_core(|core, _| core.token());

    cluster.gateways[0].switch_now("full on").await;
    let is_full = async || cluster.gateways[0].metric("gateway_full_threads").await.filter(|it| *it > 0.0);
    eventually("the gateway to be full", is_full).await;
    let entrance = &cluster.entrances()[0];
    // The edge hears of that at its next check, so the first few may still get in.
    let is_queued = async || {
        let mut wire = Wire::open(entrance, json::SUBPROTOCOL).await;
        wire.send_json(json!({ "type": "hello", "queue": true })).await;
        (wire.find_json(|_| true).await == json!({ "type": "queued", "place": 1 })).then_some(wire)
    };
    let mut in_json = eventually("a guest to be queued", is_queued).await;

    let (told, patience) = (Events::default(), Duration::from_secs(10));
    let newcomer = tokio::spawn(told.record(cluster.client_builder(Key(2))).patience(patience).connect());
    // It has the features of the earlier libraries, and another player's token.
    let mut impostor = Wire::open(entrance, binary::SUBPROTOCOL).await;
    let claim = Hello { token, features: Features(7), connection: 5, ..hello(cluster.jwt(Key(3))) };
    impostor.send(ClientMessage::Hello(claim.into())).await;
    assert_eq!(Wire::greet(entrance, hello("no JWT")).await.err(), Some(ErrorCode::Unauthorized));

    player.with_core(|core, _| core.go_offline());
    player.with_core(Core::go_online);
    eventually("the player to resume", async || played.such(|it| *it == Event::Resumed).pop()).await;
    let jwt = sign_jwt_with(JWT_SECRET, "4", Duration::from_secs(600), json!({ "zonedb_operator": true }));
    patiently("an operator to get in", Client::builder(cluster.urls().iter()).credential(jwt).connect())
        .await
        .unwrap();

    let shows_three = async || {
        let status: Json = serde_json::from_slice(&cluster.cli(&["status", "--json"]).await.stdout).ok()?;
        (status["logins_waiting"] == 3 && total(cluster.entrances(), "edge_logins_waiting").await == 3.0)
            .then_some(())
    };
    eventually("the status and the metrics to show the queue", shows_three).await;
    for _ in 0..patience.as_secs() + 2 {
        assert_eq!(impostor.receive().await, ServerMessage::Heartbeat);
    }
    assert!(!newcomer.is_finished() && played.such(|it| matches!(it, Event::Queued(_))).is_empty());

    cluster.gateways[0].switch_now("full off").await;
    patiently("the newcomer to be let in", newcomer).await.unwrap().unwrap();
    assert!(matches!(
        told.such(|_| true)[..],
        [Event::Queued(Some(_)), .., Event::Queued(None), Event::Connected]
    ));
    in_json.find_json(|it| it["type"] == "welcome").await;
    impostor.find(|it| matches!(it, ServerMessage::Welcome(_)).then_some(())).await;
}

#[tokio::test]
async fn newcomers_wait_at_an_edge_and_others_get_in() {
    newcomers_wait_and_others_get_in(1).await;
}

#[tokio::test]
async fn newcomers_wait_at_a_gateways_own_port_and_others_get_in() {
    newcomers_wait_and_others_get_in(0).await;
}
