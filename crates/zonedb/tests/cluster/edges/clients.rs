//! What clients see of an edge: the protocol that they knew before edges, credentials, and new games.

use super::{Events, clients_of, heart_of, shape, until_edges_use};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, JWT_SECRET, Process, Shape, eventually};
use serde_json::{Value as Json, json};
use std::time::Duration;
use zonedb_client::Event;
use zonedb_model::{Key, Point};
use zonedb_protocol::{ErrorCode, json};
use zonedb_script::Sources;

/// The first script of `docs/protocol.md`, which then goes to each gateway's region. It follows a redirect as the
/// document says, and returns how many it was sent.
async fn tour_in_json(cluster: &Cluster, entrance: &Process) -> usize {
    let mut wire = Wire::open(entrance, json::SUBPROTOCOL).await;
    wire.send_json(json!({ "type": "hello" })).await;
    wire.send_json(json!({ "type": "subscribe", "id": 1, "query": "view", "args": { "radius": 10 } })).await;
    let welcome = wire.find_json(|_| true).await;
    let (mut number, mut redirects, mut token, mut has_result) = (0, 0, Json::Null, false);
    for gateway in [0, 1, 0] {
        let step = async || {
            let (x, y) = heart_of(cluster, gateway).await.metres();
            let to = json!({ "x": x + f64::from(number % 2), "y": y });
            let (name, args) =
                if has_result { ("move", json!({ "to": to })) } else { ("join", json!({ "at": to })) };
            number += 1;
            wire.send_json(json!({ "type": "call", "number": number, "name": name, "args": args })).await;
            loop {
                let message = wire.find_json(|_| true).await;
                match message["type"].as_str().unwrap() {
                    "frame" => {
                        assert!(message["reset"].is_null(), "{message}");
                        assert!(token.is_null() || message["sections"][0]["fresh"] != true, "{message}");
                        has_result |= message["sections"][0]["ops"][0].is_object();
                        token = message["token"].clone();
                    }
                    "redirect" => {
                        let is_named = |it: &&Process| {
                            message["url"].as_str().unwrap().contains(&it.address.to_string())
                        };
                        wire = Wire::open(cluster.gateways.iter().find(is_named).unwrap(), json::SUBPROTOCOL)
                            .await;
                        let mut hello = json!({ "type": "hello", "credential": welcome["credential"], "redirected": true });
                        if !token.is_null() {
                            hello["token"] = token.clone();
                        }
                        wire.send_json(hello).await;
                        if token.is_null() {
                            let args = json!({ "radius": 10 });
                            wire.send_json(
                                json!({ "type": "subscribe", "id": 1, "query": "view", "args": args }),
                            )
                            .await;
                        }
                        assert_eq!(wire.find_json(|_| true).await["caller"], welcome["caller"]);
                        redirects += 1;
                        return None;
                    }
                    "answer" if message["number"] == number => break,
                    kind => assert!(["heartbeat", "stalled"].contains(&kind), "{message}"),
                }
            }
            // The figures are not quite current, so the gateway that the client has left may still count it.
            let (wanted, other) = (&cluster.gateways[gateway], &cluster.gateways[1 - gateway]);
            (has_result && clients_of(other).await == 0 && clients_of(wanted).await == 1).then_some(())
        };
        eventually("the client to be served by the gateway of its region", step).await;
    }
    redirects
}

#[tokio::test]
async fn a_json_script_crosses_regions_on_one_connection_to_an_edge() {
    let cluster = Cluster::start(shape(2, 1)).await;
    assert_eq!(tour_in_json(&cluster, &cluster.edges[0]).await, 0);
}

/// It may have come back because it cannot reach the gateway of its region, which it then avoids for ten seconds.
#[tokio::test]
async fn a_client_that_came_by_a_redirect_is_not_sent_back_within_ten_seconds() {
    let cluster = Cluster::start(shape(2, 0)).await;
    let time_until_redirect = async |redirected: bool| {
        let (x, y) = heart_of(&cluster, 1).await.metres();
        let args = json!({ "min": { "x": x, "y": y }, "max": { "x": x + 1.0, "y": y + 1.0 } });
        let began = std::time::Instant::now();
        let mut wire = Wire::open(&cluster.gateways[0], json::SUBPROTOCOL).await;
        wire.send_json(json!({ "type": "hello", "redirected": redirected })).await;
        wire.send_json(json!({ "type": "subscribe", "id": 1, "query": "city", "args": args })).await;
        wire.find_json(|message| message["type"] == "redirect").await;
        began.elapsed()
    };
    // The first redirect shows that the gateway knows of the other's region.
    time_until_redirect(false).await;
    let kept = time_until_redirect(true).await;
    assert!(kept.as_secs() >= 10, "{kept:?}");
}

#[tokio::test]
async fn a_json_script_is_redirected_by_a_gateway_unless_redirects_are_off() {
    for (redirects, expected) in [("on", 2..usize::MAX), ("off", 0..1)] {
        let cluster =
            Cluster::start(Shape { gateway_flags: vec![("--redirects", redirects)], ..shape(2, 0) }).await;
        assert!(expected.contains(&tour_in_json(&cluster, &cluster.gateways[0]).await), "{redirects}");
    }
}

#[tokio::test]
async fn a_jwt_expires_through_an_edge_also_after_a_move() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    until_edges_use(&cluster, 2).await;
    // With the leeway of 30 s, it lasts until then.
    let end = jsonwebtoken::get_current_timestamp() + 15;
    let (claims, key) = (
        json!({ "sub": "7", "exp": end - 30 }),
        jsonwebtoken::EncodingKey::from_secret(JWT_SECRET.as_bytes()),
    );
    let credential = jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap();
    let mut wire = moved_to_a_gateway_whose_clock_steps(&mut cluster, &credential).await;
    assert_eq!(wire.goodbye().await, ErrorCode::Expired);
    assert!(jsonwebtoken::get_current_timestamp() >= end, "the gateway has gone by its own clock");
}

/// The steady clock would end it only after ten minutes.
#[tokio::test]
async fn a_step_of_the_clocks_expires_a_jwt_through_an_edge_also_after_a_move() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    until_edges_use(&cluster, 2).await;
    let credential = zonedb_client::sign_jwt(JWT_SECRET, "7", Duration::from_secs(600));
    let mut wire = moved_to_a_gateway_whose_clock_steps(&mut cluster, &credential).await;
    cluster.nodes.iter_mut().for_each(|node| node.switch("clock_ahead 700000"));
    crate::lost_files::wait_for_complaint(&cluster, "run `zonedb accept-time`").await;
    assert!(cluster.cli(&["accept-time"]).await.status.success());
    assert_eq!(wire.goodbye().await, ErrorCode::Expired);
}

async fn moved_to_a_gateway_whose_clock_steps(cluster: &mut Cluster, credential: &str) -> Wire {
    let (wire, _) = Wire::greet(&cluster.edges[0], hello(credential)).await.unwrap();
    let counted =
        async || (super::total(&cluster.gateways, "gateway_connections").await == 1.0).then_some(());
    eventually("its gateway to count it", counted).await;
    let first = clients_of(&cluster.gateways[1]).await;
    cluster.gateways[first].kill();
    let second = &mut cluster.gateways[1 - first];
    eventually("the move", async || (clients_of(second).await == 1).then_some(())).await;
    second.switch_now("clock_ahead 700000").await;
    wire
}

fn with_mana() -> String {
    zonedb_script::DRIFTMERE.replace("  gold: t.int(0)", "  mana: t.u8().default(9),\n  gold: t.int(0)")
}

#[tokio::test]
async fn a_client_hears_of_a_game_that_was_published_while_it_was_between_gateways() {
    let mut cluster = Cluster::start(shape(2, 1)).await;
    until_edges_use(&cluster, 2).await;
    let (events, Point { x, y }) = (Events::default(), heart_of(&cluster, 0).await);
    let client = events.record(cluster.client_builder(Key(1))).connect().await.unwrap();
    client.call("join", json!({ "at": { "x": x / 1000, "y": y / 1000 } })).await.unwrap();
    let me = client.subscribe("inventory", json!({})).await.unwrap();
    let counted =
        async || (super::total(&cluster.gateways, "gateway_connections").await == 1.0).then_some(());
    eventually("its gateway to count it", counted).await;

    // The edge sleeps through the death of the client's gateway, and through the publish.
    let first = clients_of(&cluster.gateways[1]).await;
    let game = zonedb_script::compile(&Sources::single(&with_mana()), Some(cluster.game())).unwrap();
    client.set_reading(false);
    cluster.edges[0].pause();
    cluster.gateways[first].kill();
    let version = cluster.operator.latest_map().await.unwrap().game_version;
    cluster.operator.publish(game, version).await.unwrap();
    cluster.edges[0].resume();
    client.set_reading(true);
    let mana = async || me.row("player", Key(1))?.get("mana").filter(|it| *it == zonedb_model::Value::Int(9));
    eventually("the new column", mana).await;
    assert_eq!(
        events.such(|event| matches!(
            event,
            Event::Violation(_) | Event::Reset(zonedb_protocol::Reset::BadToken)
        )),
        []
    );
}

/// The bugs apps-5 and apps-7. The edge's first call comes before any welcome, and the results add up to 6 MB.
#[tokio::test]
async fn json_calls_need_no_birth_at_an_edge_whose_clock_is_ahead_and_need_not_be_settled() {
    let game = Some(crate::harness::driftmere_with(
        "export const long = call(player, {}, () => 'a'.repeat(15000));",
    ));
    let mut cluster = Cluster::start(Shape { game, ..shape(1, 1) }).await;
    cluster.edges[0].kill();
    cluster.edges[0].start();
    cluster.edges[0].wait_ready().await;
    cluster.edges[0].switch_now("clock_ahead 120000").await;
    let mut wire = Wire::open(&cluster.edges[0], json::SUBPROTOCOL).await;
    wire.send_json(json!({ "type": "hello" })).await;
    for number in 1..=400 {
        wire.send_json(json!({ "type": "call", "number": number, "name": "long" })).await;
        let answer = wire.find_json(|it| it["type"] == "answer").await;
        assert_eq!(answer["outcome"], "committed", "call {number}: {answer}");
    }
}
