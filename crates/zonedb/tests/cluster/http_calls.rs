//! A backend service's calls over HTTP, through a stock HTTP client.

use crate::access::{client, jwt, shape};
use crate::backup::files::{bare, publish};
use crate::backup::stdout;
use crate::harness::{Cluster, Shape, eventually, patiently};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};
use zonedb_model::ShardId;

type Headers = Vec<(&'static str, String)>;

fn millis() -> u128 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis()
}

pub fn headers(roles: Json, key: &str) -> Headers {
    let credential = format!("Bearer {}", jwt(900, json!({ "roles": roles })));
    vec![
        ("Authorization", credential),
        ("Idempotency-Key", key.into()),
        ("Idempotency-Time", millis().to_string()),
    ]
}

/// The status and the body, or `None` without a response.
pub async fn post(
    gateway: SocketAddr,
    name: &str,
    headers: &Headers,
    args: impl ToString,
) -> Option<(u16, Json)> {
    let request = ureq::post(format!("http://{gateway}/zonedb/call/{name}"));
    let mut request = request.config().http_status_as_error(false).proxy(None).build();
    for (name, value) in headers {
        request = request.header(*name, value);
    }
    let body = args.to_string();
    let send = move || {
        let mut response = request.send(body).ok()?;
        Some((
            response.status().as_u16(),
            serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).ok()?,
        ))
    };
    tokio::task::spawn_blocking(send).await.unwrap()
}

#[tokio::test]
async fn a_request_gets_its_outcome_or_is_told_what_is_wrong_with_it() {
    let cluster = Cluster::start(Shape { edges: 0, ..shape() }).await;
    let _player = client(&cluster, 7, json!({})).await;
    let (gateway, gift) = (cluster.gateways[0].address, json!({ "who": 7, "gold": 5 }));
    let service = |key: &str| headers(json!(["service"]), key);
    let ask = async |name, headers: Headers, args: &Json| {
        post(gateway, name, &headers, args.clone()).await.unwrap()
    };

    let repeated = service("a");
    let (status, first) = ask("grant", repeated.clone(), &gift).await;
    assert_eq!((status, &first["outcome"], &first["value"]), (200, &json!("committed"), &json!(5)));
    assert_eq!(ask("grant", repeated, &json!({ "who": 7 })).await, (200, first), "the bug door-4");
    let uuid = format!("{:08x}-{:04x}-7000-8000-000000000001", millis() >> 16, millis() & 0xffff);
    for _ in 0..2 {
        assert_eq!(ask("grant", service(&uuid)[..2].to_vec(), &gift).await.1["value"], 10);
    }
    let (status, rejected) = ask("grant", service("b"), &json!({ "who": 8, "gold": 5 })).await;
    assert_eq!((status, &rejected["reason"]), (422, &json!("no such player")));

    let dated = |time: u128| [&service("c")[..2], &[("Idempotency-Time", time.to_string())]].concat();
    for (name, headers, args, status, says) in [
        ("grant", service("c")[1..].to_vec(), &gift, 401, "Authorization"),
        ("whoami", headers(json!(["gm"]), "c"), &json!({}), 401, "the role `service`"),
        ("pardon", service("c"), &json!({ "who": 7 }), 401, "the role `gm`"),
        ("grant", service("c")[..1].to_vec(), &gift, 400, "Idempotency-Key"),
        ("grant", service("c")[..2].to_vec(), &gift, 400, "Idempotency-Time"),
        ("grant", dated(millis() + 3_600_000), &gift, 400, "ahead"),
        ("grant", dated(millis() / 1000), &gift, 400, "milliseconds"),
        ("grant", dated(0), &gift, 400, "milliseconds"),
        ("grant", service("c"), &json!({ "who": 7 }), 400, "gold"),
        ("steal", service("c"), &gift, 404, "steal"),
    ] {
        let response = ask(name, headers, args).await;
        let message = response.1["error"]["message"].as_str().unwrap_or_default();
        assert!(response.0 == status && message.contains(says), "{response:?} does not say {says}");
    }
    // Bug x-argument-twice.
    let (status, body) =
        post(gateway, "grant", &service("c"), r#"{"who":7,"gold":5,"gold":500}"#).await.unwrap();
    assert!(status == 400 && body.to_string().contains("`gold` is named twice"), "{body}");
}

/// Each grant returns the new total, so one that ran twice or was lost leaves a gap among the totals.
#[tokio::test]
async fn repeated_requests_run_once_while_their_row_moves_and_a_writer_and_a_gateway_die() {
    let mut cluster = Cluster::start(shape()).await;
    let player = client(&cluster, 7, json!({})).await;
    let gateways = [cluster.gateways[0].address, cluster.gateways[1].address];
    let (stop, granted) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let backend = |backend: usize| {
        let (stop, granted) = (stop.clone(), granted.clone());
        tokio::spawn(async move {
            let mut orders = Vec::new();
            while !stop.load(Relaxed) {
                let headers = headers(json!(["service"]), &format!("order-{backend}-{}", orders.len()));
                let (one, other) = tokio::join!(grant(gateways, &headers), grant(gateways, &headers));
                assert_eq!(one, other);
                granted.fetch_add(1, Relaxed);
                orders.push((headers, one));
            }
            orders
        })
    };
    let backends: Vec<_> = (0..4).map(backend).collect();
    let carry_on = async || {
        let (before, mut x) = (granted.load(Relaxed), 150);
        let step = async || {
            x = 200 - x;
            let _ = player.call("walk", json!({ "to": { "x": x, "y": 10 } })).await;
            (granted.load(Relaxed) >= before + 300).then_some(())
        };
        eventually("more grants", step).await;
    };
    carry_on().await;
    let writer = cluster.writer(ShardId(0)).await;
    cluster.nodes[writer].kill();
    carry_on().await;
    cluster.gateways[0].kill();
    carry_on().await;
    stop.store(true, Relaxed);

    let mut totals = BTreeSet::new();
    for backend in backends {
        for (index, (headers, first)) in
            patiently("a backend", backend).await.unwrap().into_iter().enumerate()
        {
            assert!(index % 20 != 0 || grant(gateways, &headers).await == first);
            totals.insert(first["value"].as_u64().unwrap());
        }
    }
    let last = grant(gateways, &headers(json!(["service"]), "last")).await;
    totals.insert(last["value"].as_u64().unwrap());
    assert!(totals.into_iter().eq(1..=granted.load(Relaxed) as u64 + 1));
}

/// Sends one call to any gateway until it has committed, as the guide says to.
async fn grant(gateways: [SocketAddr; 2], headers: &Headers) -> Json {
    let attempts = async {
        loop {
            let gateway = gateways[zonedb_net::random() as usize % 2];
            match post(gateway, "grant", headers, json!({ "who": 7, "gold": 1 })).await {
                Some((200, answer)) => return answer,
                Some((429 | 503 | 504, _)) | None => {}
                Some(other) => panic!("{other:?}"),
            }
        }
    };
    patiently("a grant", attempts).await
}

#[tokio::test]
async fn a_repeated_request_gets_its_first_answer_after_a_publish_has_changed_or_removed_its_call() {
    let game = |call: &str, previous| {
        let head = "import { call, t, table } from 'zonedb';
            export const player = table({ id: t.key(), at: t.position() });";
        zonedb_script::compile(&zonedb_script::Sources::single(&[head, call].concat()), previous).unwrap()
    };
    let tip = "export const tip = call(player, { who: t.key() }, () => 5).addressedTo('who');";
    let first = game(tip, None);
    let changed = game(&tip.replace("t.key()", "t.key(), gold: t.u32()"), Some(&first));
    let removed = game("", Some(&changed));
    let cluster = Cluster::start(Shape { game: Some(first.clone()), edges: 0, ..shape() }).await;
    let ask = async |headers: &Headers, args| post(cluster.gateways[0].address, "tip", headers, args).await;
    let (service, args) = (|key: &str| headers(json!(["service"]), key), json!({ "who": 7 }));
    let is_final = |response: &(u16, Json)| response.0 < 500;
    let original = service("a");
    let answer = eventually("an answer", async || ask(&original, args.clone()).await.filter(is_final)).await;
    assert_eq!(answer.0, 200);
    for (version, game, status) in [(1, changed.clone(), 400), (2, removed, 404)] {
        cluster.operator.publish(game, version).await.unwrap();
        eventually("a new request to be refused", async || {
            ask(&service(&millis().to_string()), args.clone()).await.filter(|response| response.0 == status)
        })
        .await;
        let again =
            eventually("an answer", async || ask(&original, args.clone()).await.filter(is_final)).await;
        assert_eq!(again, answer);
    }
}

/// Bug surge-2.
#[tokio::test]
async fn a_gateway_that_was_paused_during_a_publish_knows_its_new_call() {
    let cluster = Cluster::start(shape()).await;
    let source = format!("{} export const fresh = call(player, {{}}, () => 1);", crate::access::source());
    let game =
        zonedb_script::compile(&zonedb_script::Sources::single(&source), Some(cluster.game())).unwrap();
    let (gateway, service) = (&cluster.gateways[0], headers(json!(["service"]), "a"));
    gateway.pause();
    cluster.operator.publish(game, 1).await.unwrap();
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        gateway.resume();
    };
    let (status, body) = tokio::join!(post(gateway.address, "fresh", &service, "{}"), resume).0.unwrap();
    assert!(status == 200 || body["error"]["code"] == "unavailable", "{body}");
}

/// Bugs surge-2 and final-1. Each request has a socket of its own, so that none waits behind another.
#[tokio::test]
async fn nor_does_it_tell_a_json_socket_that_a_new_name_is_unknown_or_an_opened_one_forbidden() {
    use crate::old_folders::{ask, connect};
    let game = |role: &str, more: &str, previous| {
        let source = format!(
            "import {{ call, query, t, table }} from 'zonedb';
            export const player = table({{ id: t.key() }});
            const wave = () => call(player, {{}}, () => {{}}), me = () => query({{}}, (q) => q.from(player).keys(q.caller));
            export const heal = wave(){role}, spy = me(){role}; {more}"
        );
        zonedb_script::compile(&zonedb_script::Sources::single(&source), previous).unwrap()
    };
    let cluster =
        Cluster::start(Shape { game: Some(game(".requires('gm')", "", None)), ..Shape::default() }).await;
    let call = |name| (json!({ "type": "call", "number": 1, "name": name }), "answer");
    let subscribe = |name| (json!({ "type": "subscribe", "id": 1, "query": name }), "subscription_failed");
    let mut asked = Vec::new();
    for request in [call("heal"), subscribe("spy"), call("fresh"), subscribe("news")] {
        asked.push((connect(&cluster, 1).await, request));
    }
    let gateway = &cluster.gateways[0];
    gateway.pause();
    let later = game("", "export const fresh = wave(), news = me();", Some(cluster.game()));
    cluster.operator.publish(later, 1).await.unwrap();
    let answers = futures_util::future::join_all(
        asked
            .iter_mut()
            .map(async |(socket, (request, wanted))| ask(socket, request, &[wanted, "frame"]).await),
    );
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        gateway.resume();
    };
    for answer in tokio::join!(answers, resume).0 {
        assert!(answer["error"].is_null() || answer["error"]["code"] == "unavailable", "{answer}");
    }
}

/// Bug reed-8.
#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_fits_both_games_is_never_turned_down_during_a_publish() {
    let game = |kind: &str| {
        format!(
            "export const player = table({{ id: t.key() }});
            export const grant = call(player, {{ item: {kind} }}, () => {{}});"
        )
    };
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, &game("t.string()"), &[]).await);
    let gateway = cluster.add_gateway();
    gateway.start();
    gateway.wait_ready().await;
    let (address, is_busy) = (gateway.address, AtomicBool::new(true));
    let service = async |service: usize| {
        for order in (0..).take_while(|_| is_busy.load(Relaxed)) {
            let headers = headers(json!(["service"]), &format!("{service}-{order}"));
            let response = post(address, "grant", &headers, json!({ "item": "sword" })).await.unwrap();
            assert!(matches!(response.0, 200 | 429 | 503), "{response:?}");
        }
    };
    let publishes = async {
        for kind in ["t.enum('sword')", "t.string()"].repeat(4) {
            stdout(publish(&cluster, &game(kind), &[]).await);
        }
        is_busy.store(false, Relaxed);
    };
    tokio::join!(futures_util::future::join_all((0..16).map(service)), publishes);
}
