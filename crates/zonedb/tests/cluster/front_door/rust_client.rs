//! What an application sees through the Rust client: its rows, its callbacks and its errors.

use super::player;
use crate::harness::{Cluster, JWT_SECRET, PATIENCE, Shape, eventually, patiently};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use zonedb_client::{Change, Client, Error, Event, Subscription, sign_jwt};
use zonedb_model::{Key, Value};
use zonedb_protocol::ErrorCode;
use zonedb_script::{DRIFTMERE, Sources};

/// The keys that an application would hold if it knew only what its callback was told.
#[derive(Clone, Default)]
struct Told(Arc<Mutex<BTreeSet<u64>>>);

impl Told {
    async fn follow(client: &Client, key: u64) -> (Self, Subscription) {
        let told = Self::default();
        let keys = told.0.clone();
        let on_change = move |change: &Change| match change {
            Change::Event(_) => unreachable!("this game has no events"),
            Change::Insert(row) => assert!(keys.lock().unwrap().insert(row.key().0)),
            Change::Delete(row) => assert!(keys.lock().unwrap().remove(&row.key().0)),
            Change::Update { .. } => {}
        };
        (told, client.subscribe_with("follow", json!({ "players": [key] }), on_change).await.unwrap())
    }

    async fn comes_to(&self, keys: &[u64]) {
        let is_so = async || self.0.lock().unwrap().iter().eq(keys).then_some(());
        eventually(&format!("the callback to hold {keys:?}"), is_so).await;
    }
}

async fn publish_with(cluster: &Cluster, old: &str, new: &str) {
    assert!(DRIFTMERE.contains(old));
    let sources = Sources::single(&DRIFTMERE.replace(old, new));
    let game = zonedb_script::compile(&sources, Some(cluster.game())).unwrap();
    cluster.operator.publish(game, 1).await.unwrap();
}

async fn gold(client: &Client) -> Option<Value> {
    client.subscribe("inventory", json!({})).await.unwrap().row("player", client.caller())?.get("gold")
}

#[tokio::test]
async fn a_call_whose_answer_was_lost_is_not_sent_again_as_another_account() {
    let cluster = Cluster::start(Shape::default()).await;
    let (first, second) = (player(&cluster, Key(1)).await, player(&cluster, Key(2)).await);
    let _payee = player(&cluster, Key(3)).await;
    let account = Arc::new(AtomicU64::new(1));
    let chosen = account.clone();
    let renew = move || sign_jwt(JWT_SECRET, &format!("{chosen:?}"), 10 * PATIENCE);
    let client = Client::builder(cluster.urls().iter()).renew_credential(renew).connect().await.unwrap();

    client.set_reading(false);
    let gift = client.call("give", json!({ "to": 3, "amount": 100 }));
    eventually("the gift", async || (gold(&first).await == Some(Value::Int(900))).then_some(())).await;
    account.store(2, Ordering::Relaxed);
    client.with_core(|core, now| {
        core.go_offline();
        core.go_online(now);
    });
    client.set_reading(true);
    assert_eq!(gift.await, Err(Error::Unknown));
    client.call("give", json!({ "to": 3, "amount": 1 })).await.unwrap();
    assert_eq!((client.caller(), gold(&second).await), (Key(2), Some(Value::Int(999))));
}

#[tokio::test]
async fn a_token_that_is_restored_in_a_new_client_fills_only_the_same_queries() {
    let cluster = Cluster::start(Shape::default()).await;
    let (old, _other) = (player(&cluster, Key(1)).await, player(&cluster, Key(2)).await);
    let _followed = old.subscribe("follow", json!({ "players": [1] })).await.unwrap();
    let saved = old.with_core(|core, _| core.save());

    let new = cluster.client(Key(1)).await;
    let (told, followed) = Told::follow(&new, 2).await;
    new.with_core(|core, _| core.restore(saved));
    assert!(followed.row("player", Key(1)).is_none());
    new.with_core(|core, now| core.go_online(now));
    eventually("the right row", async || followed.row("player", Key(2))).await;
    told.comes_to(&[2]).await;
}

#[tokio::test]
async fn a_callback_hears_of_rows_that_go_or_come_back_with_the_token() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    let (told, _followed) = Told::follow(&client, 1).await;
    let saved = client.with_core(|core, _| core.save());
    client.with_core(|core, _| core.discard_token());
    told.comes_to(&[]).await;
    client.with_core(|core, _| core.restore(saved));
    told.comes_to(&[1]).await;
}

#[tokio::test]
async fn a_callback_hears_that_its_rows_are_gone_when_the_game_drops_its_query() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    let (told, _followed) = Told::follow(&client, 1).await;
    told.comes_to(&[1]).await;
    publish_with(&cluster, "export const follow =", "export const pursue =").await;
    told.comes_to(&[]).await;
}

#[tokio::test]
async fn a_column_that_a_publish_reveals_is_absent_until_its_value_has_come() {
    let cluster = Cluster::start(Shape::default()).await;
    let (client, _payee) = (player(&cluster, Key(1)).await, player(&cluster, Key(2)).await);
    client.call("give", json!({ "to": 2, "amount": 100 })).await.unwrap();
    let (sender, changes) = mpsc::channel();
    let on_change = move |change: &Change| drop(sender.send(change.clone()));
    let _followed = client.subscribe_with("follow", json!({ "players": [1] }), on_change).await.unwrap();
    publish_with(&cluster, r#"q.from(player.without("gold")).keys"#, "q.from(player).keys").await;

    let mut seen = Vec::new();
    let all_three = async || {
        seen.extend(changes.try_iter().map(|change| match change {
            Change::Event(_) => unreachable!("this game has no events"),
            Change::Insert(row) | Change::Delete(row) | Change::Update { new: row, .. } => row.get("gold"),
        }));
        (seen.len() >= 3).then_some(())
    };
    eventually("an insert, a delete and an insert", all_three).await;
    assert_eq!(seen, [None, None, Some(Value::Int(900))]);
}

#[tokio::test]
async fn after_a_callback_panics_the_client_says_that_it_has_stopped() {
    let cluster = Cluster::start(Shape::default()).await;
    let stopped = Arc::new(AtomicBool::new(false));
    let noted = stopped.clone();
    let on_event =
        move |event: &Event| _ = noted.fetch_or(matches!(event, Event::Stopped(_)), Ordering::Relaxed);
    let client = cluster.client_builder(Key(1)).on_event(on_event).connect().await.unwrap();
    client.call("join", json!({})).await.unwrap();
    let subscribed = client.subscribe_with("inventory", json!({}), |_| panic!("a bug of the game's")).await;
    assert!(subscribed.is_err());
    assert!(!client.with_core(|core, _| core.is_connected()));
    assert!(stopped.load(Ordering::Relaxed));
    client.with_core(|core, now| core.go_online(now));
    assert!(!client.with_core(|core, _| core.is_online()));
}

/// The client has a runtime of its own, so that a deadlock fails this test and does not hang it.
#[tokio::test]
async fn a_subscription_whose_callback_owns_another_can_be_dropped() {
    let cluster = Cluster::start(Shape::default()).await;
    let (builder, (done, finished)) = (cluster.client_builder(Key(1)), tokio::sync::oneshot::channel());
    let play = async move || {
        let client = builder.connect().await.unwrap();
        let inner = client.subscribe("inventory", json!({})).await.unwrap();
        let id = inner.id();
        let outer = client.subscribe_with("inventory", json!({}), move |_| drop(inner.rows())).await;
        drop(outer.unwrap());
        let is_gone = async || client.with_core(|core, _| core.wanted(id).is_none()).then_some(());
        eventually("the inner subscription to end", is_gone).await;
        done.send(client.call("join", json!({})).await).unwrap();
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(play()));
    patiently("the client to go on", finished).await.unwrap().unwrap();
}

#[tokio::test]
async fn subscribing_on_a_client_that_has_stopped_fails() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = cluster.client(Key(1)).await;
    client.with_core(|core, now| {
        core.go_offline();
        core.set_credential("a.b.c".into());
        core.go_online(now);
    });
    eventually("the stop", async || client.with_core(|core, _| !core.is_online()).then_some(())).await;
    let subscribed = patiently("the subscription to fail", client.subscribe("inventory", json!({}))).await;
    assert!(matches!(subscribed, Err(Error::Refused(error)) if error.code == ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_row_that_goes_from_one_result_to_another_is_in_just_one_of_a_snapshot() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    let strip = |from: i32| json!({ "min": { "x": from, "y": 0 }, "max": { "x": from + 20, "y": 20 } });
    let (west, east) = (client.subscribe("city", strip(0)).await, client.subscribe("city", strip(30)).await);
    let (reader, (west, east)) = (client.clone(), (west.unwrap(), east.unwrap()));
    let (walking, walked) = mpsc::channel::<()>();
    let reads = tokio::task::spawn_blocking(move || {
        let mut frontiers = std::collections::HashSet::new();
        while walked.try_recv() == Err(mpsc::TryRecvError::Empty) {
            let snapshot = reader.snapshot([&west, &east]);
            assert_eq!(snapshot.results.concat().len(), 1, "{snapshot:?}");
            frontiers.insert(snapshot.frontier);
            std::thread::yield_now();
        }
        frontiers.len()
    });
    for x in [40, 10].repeat(100) {
        client.call("move", json!({ "to": { "x": x, "y": 10 } })).await.unwrap();
    }
    drop(walking);
    assert!(reads.await.unwrap() > 1);
}

/// Bug plugs-6.
#[tokio::test]
async fn a_whole_snapshot_tells_an_empty_result_from_none() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = cluster.client(Key(1)).await;
    let bag = client.subscribe("inventory", json!({})).await.unwrap();
    assert!(client.whole_snapshot([&bag]).unwrap().results[0].is_empty());
    client.with_core(|core, _| {
        core.go_offline();
        core.discard_token();
    });
    assert!(client.whole_snapshot([&bag]).is_none());
}

#[tokio::test]
async fn of_five_clients_of_one_guest_one_stops_and_four_play_on() {
    let cluster = Cluster::start(Shape::default()).await;
    let mut clients = vec![Client::builder(cluster.urls().iter()).connect().await.unwrap()];
    for _ in 0..4 {
        let builder = Client::builder(cluster.urls().iter()).credential(clients[0].credential());
        clients.push(builder.connect().await.unwrap());
    }
    let is_online = |client: &Client| client.with_core(|core, _| core.is_online());
    eventually("one to stop", async || (!clients.iter().all(is_online)).then_some(())).await;
    clients.retain(is_online);
    for client in &clients {
        client.call("join", json!({})).await.unwrap();
    }
    assert_eq!(clients.iter().filter(|client| is_online(client)).count(), 4);
}

#[tokio::test]
async fn queries_with_the_largest_arguments_resume() {
    let cluster = Cluster::start(Shape::default()).await;
    let (sender, events) = mpsc::channel();
    let builder = cluster.client_builder(Key(1)).on_event(move |event| drop(sender.send(event.clone())));
    let (client, mut views) = (builder.connect().await.unwrap(), Vec::new());
    for _ in 0..64 {
        let args = json!({ "radius": 5, "kinds": vec!["player"; 8180] });
        views.push(client.subscribe("view", args).await.unwrap());
    }
    events.try_iter().for_each(drop);
    client.with_core(|core, now| {
        core.go_offline();
        core.go_online(now);
    });
    let is_verdict = |event: &Event| matches!(event, Event::Resumed | Event::Reset(_) | Event::Stopped(_));
    assert_eq!(eventually("a resume", async || events.try_iter().find(is_verdict)).await, Event::Resumed);
}
