//! The queue of logins, at an edge and at a gateway's own port.

use super::{Events, shape, total, until_edges_use};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, JWT_SECRET, Shape, eventually, patiently, zonedb};
use serde_json::{Value as Json, json};
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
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

/// A full world with one edge, and a connection that has the first place in its queue.
async fn full_world(gateway_flags: Vec<(&'static str, &'static str)>) -> (Cluster, Wire) {
    let mut cluster = Cluster::start(Shape { gateway_flags, ..shape(1, 1) }).await;
    until_edges_use(&cluster, 1).await;
    cluster.gateways[0].switch_now("full on").await;
    let is_queued = async || {
        let (wire, told) = ask_to_wait(&cluster, cluster.jwt(Key(99))).await;
        (told["place"] == 1).then_some(wire)
    };
    let first = eventually("a player to be queued", is_queued).await;
    (cluster, first)
}

/// Returns the connection, and the first thing that it is told.
async fn ask_to_wait(cluster: &Cluster, credential: String) -> (Wire, Json) {
    let mut wire = Wire::open(&cluster.entrances()[0], json::SUBPROTOCOL).await;
    wire.send_json(json!({ "type": "hello", "queue": true, "credential": credential })).await;
    let told = wire.find_json(|_| true).await;
    (wire, told)
}

/// Bug k-queue-place.
#[tokio::test]
async fn a_client_that_connects_to_another_gateway_keeps_its_place() {
    let mut cluster = Cluster::start(shape(2, 0)).await;
    for gateway in &mut cluster.gateways {
        gateway.switch_now("full on").await;
    }
    let ask = async |gateway: usize, player: u64| {
        let mut wire = Wire::open(&cluster.entrances()[gateway], json::SUBPROTOCOL).await;
        let credential = cluster.jwt(Key(player));
        wire.send_json(
            json!({ "type": "hello", "queue": true, "credential": credential, "session": player }),
        )
        .await;
        let place = wire.find_json(|_| true).await["place"].as_u64();
        place.map(|place| (wire, place))
    };
    // It takes a moment until each gateway's own edge reaches the other gateway, and knows that both are full.
    let players = std::cell::Cell::new(0);
    let keep_their_places = async || {
        let (first, mut waiting) = (players.replace(players.get() + 6), Vec::new());
        for (gateway, player) in [0, 0, 0, 0, 1, 1].into_iter().zip(first + 1..) {
            waiting.push(ask(gateway, player).await?);
        }
        waiting.drain(..4);
        for place in 1..=4 {
            waiting.push(ask(1, first + place).await.filter(|it| it.1 == place)?);
        }
        Some(())
    };
    eventually("four players to go before two that came later", keep_their_places).await;
}

/// Bug logins-2.
#[tokio::test]
async fn those_who_could_not_get_in_hold_no_places_in_the_queue() {
    let (cluster, _first) = full_world(vec![("--guests", "off"), ("--connections-each", "2")]).await;
    let credentials = [String::new(), cluster.jwt(Key(1))].into_iter().cycle().take(10);
    let mut crowd = Vec::new();
    for credential in credentials {
        crowd.push(ask_to_wait(&cluster, credential).await);
    }
    let (_, told) = ask_to_wait(&cluster, cluster.jwt(Key(2))).await;
    assert!(told["place"].as_u64().unwrap() <= 4, "they hold places: {told}");
}

/// Bug logins-3.
#[tokio::test]
async fn a_command_that_waits_in_the_queue_says_so() {
    let (mut cluster, _first) = full_world(Vec::new()).await;
    let mut command = tokio::process::Command::from(zonedb());
    command.args(["call", "join", r#"at={"x":5,"y":5}"#, "--url", &cluster.urls()[0]]);
    command.args(["--credential", &cluster.jwt(Key(1))]).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut call = command.kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(call.stderr.take().unwrap()).lines();
    let line = patiently("the command to say why it waits", said.next_line()).await.unwrap();
    assert_eq!(line.unwrap(), "the world is full: at place 2 in the queue of logins");
    cluster.gateways[0].switch_now("full off").await;
    assert!(patiently("the call", call.wait()).await.unwrap().success());
}
