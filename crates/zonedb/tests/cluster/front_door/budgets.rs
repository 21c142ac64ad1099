//! What one client may cost a gateway.

use super::{Wire, hello, player, point};
use crate::harness::{Cluster, Shape, eventually};
use serde_json::json;
use std::time::Instant;
use zonedb_client::Client;
use zonedb_model::{Cells, Grid, Key, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, Hello, ServerMessage, Subscription, SubscriptionId, Token};

/// 400 zones of 10 m.
fn wide_world() -> Shape {
    Shape { grid: Grid { columns: 20, rows: 20, zone_mm: 10_000 }, ..Shape::default() }
}

/// Over this many of that world's rows of twenty zones.
fn city(id: u32, rows: i32) -> Subscription {
    let args = Cells::numbered([point(0, 0), point(200, 10 * rows)].map(Value::Point));
    Subscription { id: SubscriptionId(id), query: "city".into(), args }
}

async fn next_failure(wire: &mut Wire) -> (u32, String) {
    wire.find(|message| match message {
        ServerMessage::SubscriptionFailed { id, error } => Some((id.0, error.message)),
        _ => None,
    })
    .await
}

#[tokio::test]
async fn a_query_over_too_many_zones_fails_alone() {
    let cluster =
        Cluster::start(Shape { gateway_flags: vec![("--query-zones", "2")], ..Shape::default() }).await;
    let client = player(&cluster, Key(1)).await;
    let city = |y| json!({ "min": { "x": 0, "y": 0 }, "max": { "x": 200, "y": y } });
    for (query, args) in [("city", city(101)), ("view", json!({ "radius": 1e6 }))] {
        let error = client.subscribe(query, args).await.err().expect("it overlaps all four zones");
        assert!(error.to_string().contains("at most 2 zones"), "{error}");
    }
    assert!(client.subscribe("city", city(100)).await.is_ok());
}

#[tokio::test]
async fn zones_add_up_in_subscriptions_and_in_tokens_and_guests_get_fewer() {
    let cluster = Cluster::start(wide_world()).await;
    for (credential, rows, limit) in [(String::new(), 2, "64 zones"), (cluster.jwt(Key(1)), 7, "256 zones")] {
        let subscriptions = vec![city(1, rows), city(2, rows)];
        let (mut asking, _) = Wire::greet(&cluster.gateways[0], hello(&credential)).await.unwrap();
        for subscription in subscriptions.clone() {
            asking.send(ClientMessage::Subscribe(subscription)).await;
        }
        let token = Some(Token { subscriptions, frontier: Default::default(), seal: Default::default() });
        let (resuming, _) =
            Wire::greet(&cluster.gateways[0], Hello { token, ..hello(credential) }).await.unwrap();
        for mut wire in [asking, resuming] {
            let (id, why) = next_failure(&mut wire).await;
            assert!(id == 2 && why.contains(limit), "{id}: {why}");
        }
    }
}

#[tokio::test]
async fn a_guest_cannot_churn_through_zones_or_connections() {
    let cluster = Cluster::start(wide_world()).await;
    let (mut wire, welcome) = Wire::greet(&cluster.gateways[0], hello("")).await.unwrap();
    // Fewer subscriptions than a guest may make at once, but 1,800 zones.
    for id in 1..=30 {
        wire.send(ClientMessage::Subscribe(city(id, 3))).await;
        wire.send(ClientMessage::Unsubscribe(SubscriptionId(id))).await;
    }
    let (id, why) = next_failure(&mut wire).await;
    assert!(id > 2 && why.contains("zones that it watches too fast"), "{id}: {why}");

    let mut others = Vec::new();
    for _ in 0..4 {
        others.push(
            Wire::greet(&cluster.gateways[0], hello(welcome.credential.as_ref().unwrap())).await.unwrap(),
        );
    }
    assert_eq!(wire.goodbye().await, ErrorCode::Limit);
}

/// A slow machine makes fewer frames, never more.
#[tokio::test]
async fn frames_come_no_faster_than_the_shortest_tick() {
    let gateway_flags = vec![("--shortest-tick", "200"), ("--longest-tick", "200")];
    let cluster = Cluster::start(Shape { gateway_flags, ..Shape::default() }).await;
    let walker = player(&cluster, Key(1)).await;
    let (frames, counted) = std::sync::mpsc::channel();
    let watcher = Client::builder(cluster.urls().iter()).tap(move |traffic| {
        if let zonedb_client::Traffic::Received(ServerMessage::Frame(_)) = traffic {
            _ = frames.send(());
        }
    });
    let watcher = watcher.connect().await.unwrap();
    let followed = watcher.subscribe("follow", json!({ "players": [1] })).await.unwrap();

    let started = Instant::now();
    counted.try_iter().for_each(drop);
    for x in 11..=90 {
        walker.call("move", json!({ "to": { "x": x, "y": 10 } })).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    let at = || followed.row("player", Key(1)).unwrap().get("at");
    eventually("the last move", async || (at() == Some(Value::Point(point(90, 10)))).then_some(())).await;
    let (frames, ticks) = (counted.try_iter().count(), started.elapsed().as_millis() as usize / 200);
    assert!(frames <= ticks + 3, "{frames} frames in {ticks} ticks");
}
