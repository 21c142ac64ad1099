//! The ways in: the Rust client, TLS, a script that speaks JSON, and the command line.

use super::{Wire, player, point};
use crate::harness::{Cluster, JWT_SECRET, PATIENCE, Shape, eventually, zonedb};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value as Json, json};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_rustls::rustls;
use zonedb_client::{Change, Client, Error, Event};
use zonedb_model::{Key, Value};
use zonedb_protocol::json;

/// It stops reading while megabytes are said, so its socket blocks, and then takes them in pieces.
async fn assert_takes_a_backlog(cluster: &Cluster, listener: &Client) {
    const LINES: u8 = 100;
    let heard = Arc::new(Mutex::new(Vec::new()));
    let ears = heard.clone();
    let on_change = move |change: &Change| match change {
        Change::Insert(line) => ears.lock().unwrap().push(line.get("payload").unwrap()),
        other => panic!("{other:?}"),
    };
    let city = json!({ "min": { "x": 0, "y": 0 }, "max": { "x": 200, "y": 200 }, "kinds": ["chat"] });
    let _city = listener.subscribe_with("city", city, on_change).await.unwrap();
    listener.set_reading(false);
    let (speaker, line) = (player(cluster, Key(9)).await, |index| vec![index; 50_000]);
    for index in 0..LINES {
        speaker
            .call("say", json!({ "payload": BASE64_STANDARD.encode(line(index)), "ttl": 1e6 }))
            .await
            .unwrap();
    }
    listener.set_reading(true);
    eventually("every line", async || (heard.lock().unwrap().len() >= usize::from(LINES)).then_some(()))
        .await;
    assert!(heard.lock().unwrap().drain(..).eq((0..LINES).map(line).map(Value::Bytes)));
}

#[tokio::test]
async fn a_blocked_socket_loses_nothing() {
    let cluster = Cluster::start(Shape::default()).await;
    assert_takes_a_backlog(&cluster, &player(&cluster, Key(1)).await).await;
    let blocked =
        async || cluster.gateways[0].metric("gateway_blocked_total").await.filter(|count| *count > 0.0);
    eventually("the block to be counted", blocked).await;
}

#[tokio::test]
async fn over_tls_too_and_only_with_a_trusted_certificate() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [chain, key] = ["chain.pem", "key.pem"].map(|name| cluster.folder().join(name));
    std::fs::write(&chain, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    cluster.add_gateway();
    let mut secure = cluster.gateways.pop().unwrap();
    secure.set("--tls-cert", chain.display());
    secure.set("--tls-key", key.display());
    secure.start();

    let url = format!("wss://{}", secure.address);
    let client =
        Client::builder([&url]).trust(identity.cert.pem()).patience(PATIENCE).connect().await.unwrap();
    assert_takes_a_backlog(&cluster, &client).await;
    let untrusting =
        async || match Client::builder([&url]).patience(Duration::from_millis(500)).connect().await {
            Ok(_) => panic!("an unknown certificate was trusted"),
            Err(error) => error.to_string().contains("certificate").then_some(()),
        };
    eventually("the certificate to be refused", untrusting).await;
    assert_eq!(secure.get("/health").await, None);

    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let socket = tokio::net::TcpStream::connect(secure.address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
    let mut response = String::new();
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("zonedb_gateway_frames_total"));
}

#[tokio::test]
async fn a_gateway_that_is_stopped_or_loses_power_costs_no_call_and_no_snapshot() {
    let mut cluster = Cluster::start(Shape { gateways: 3, ..Shape::default() }).await;
    let (events, steps) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(Vec::new())));
    let (noted, walked) = (events.clone(), steps.clone());
    let builder = Client::builder(cluster.urls().iter())
        .on_event(move |event| noted.lock().unwrap().push(event.clone()));
    let client = builder.connect().await.unwrap();
    client.call("join", json!({ "at": { "x": 0, "y": 0 } })).await.unwrap();
    let on_change = move |change: &Change| match change {
        Change::Event(_) => unreachable!("this game has no events"),
        Change::Insert(new) | Change::Update { new, .. } => {
            walked.lock().unwrap().push(new.get("at").unwrap())
        }
        Change::Delete(row) => panic!("{row:?} blinked"),
    };
    let _me = client.subscribe_with("inventory", json!({}), on_change).await.unwrap();
    let walk = |xs: std::ops::Range<i32>| -> Vec<_> {
        xs.map(|x| client.call("move", json!({ "to": { "x": x, "y": 0 } }))).collect()
    };
    let in_use = |cluster: &Cluster| {
        let url = client.with_core(|core, _| core.gateway().to_owned());
        cluster.urls().iter().position(|other| *other == url).unwrap()
    };

    let (first, before) = (in_use(&cluster), walk(1..60));
    cluster.gateways[first].terminate().await;
    for call in before.into_iter().chain(walk(60..90)) {
        call.await.unwrap();
    }
    let (second, before) = (in_use(&cluster), walk(90..120));
    cluster.gateways[second].power_loss().await;
    for call in before.into_iter().chain(walk(120..150)) {
        call.await.unwrap();
    }
    eventually("the last step", async || (steps.lock().unwrap().len() >= 150).then_some(())).await;
    assert!(steps.lock().unwrap().drain(..).eq((0..150).map(|x| Value::Point(point(x, 0)))));
    let events = events.lock().unwrap();
    assert!(events.contains(&Event::Resumed) && !events.iter().any(|event| matches!(event, Event::Reset(_))));
}

#[tokio::test]
async fn mistakes_and_rejections_are_typed_and_say_what_to_do() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    let rejection = client.call("give", json!({ "to": 2, "amount": 5000 })).await;
    assert!(matches!(rejection, Err(Error::Rejected { reason, .. }) if reason == "not enough gold"));
    for (name, args, advice) in [
        ("mvoe", json!({}), r#""move""#),
        ("move", json!({}), "`to` is missing: it takes {to: {x, y}}"),
        ("move", json!({ "to": [1, 2] }), "`to` is not valid"),
    ] {
        let error = client.call(name, args).await.unwrap_err().to_string();
        assert!(error.contains(advice), "{error}");
    }
    assert!(matches!(client.subscribe("view", json!({ "radius": -1 })).await, Err(Error::Refused(_))));
    let impostor = Client::builder(cluster.urls().iter()).credential("a.b.c").connect().await;
    assert!(matches!(impostor, Err(Error::Refused(_))));
}

#[tokio::test]
async fn a_script_that_speaks_json_calls_watches_and_resumes_elsewhere() {
    let cluster = Cluster::start(Shape { gateways: 2, ..Shape::default() }).await;
    let has_ops = |message: &Json| message["sections"][0]["ops"][0].is_object();
    let mut wire = Wire::open(&cluster.gateways[0], json::SUBPROTOCOL).await;
    wire.send_json(json!({ "type": "hello" })).await;
    wire.send_json(
        json!({ "type": "call", "number": 1, "name": "join", "args": { "at": { "x": 95.5, "y": 3 } } }),
    )
    .await;
    let welcome = wire.find_json(|_| true).await;
    assert_eq!((&welcome["type"], &welcome["grid"]["zone_size"]), (&json!("welcome"), &json!(100.0)));
    assert_eq!(wire.find_json(|it| it["number"] == 1).await["outcome"], "committed");
    wire.send_json(json!({ "type": "call", "number": 2, "name": "move", "args": { "where": 1 } })).await;
    assert_eq!(wire.find_json(|it| it["number"] == 2).await["error"]["code"], "bad_arguments");

    wire.send_json(json!({ "type": "subscribe", "id": 1, "query": "view", "args": { "radius": 20 } })).await;
    let snapshot = wire.find_json(has_ops).await;
    let me = json!({ "id": welcome["caller"], "at": { "x": 95.5, "y": 3.0 }, "hp": 100, "payload": "" });
    let enter = json!({ "op": "enter", "table": "player", "key": welcome["caller"], "row": me });
    assert_eq!(snapshot["sections"], json!([{ "subscription": 1, "fresh": true, "ops": [enter] }]));
    wire.send_json(
        json!({ "type": "call", "number": 3, "name": "move", "args": { "to": { "x": 101, "y": 3 } } }),
    )
    .await;
    let moved = wire.find_json(|it| it["number"] == 3).await;
    wire.send_json(json!({ "type": "subscirbe" })).await;
    assert_eq!(wire.find_json(|it| it["type"] == "goodbye").await["error"]["code"], "protocol");

    let mut wire = Wire::open(&cluster.gateways[1], json::SUBPROTOCOL).await;
    wire.send_json(
        json!({ "type": "hello", "credential": welcome["credential"], "token": snapshot["token"] }),
    )
    .await;
    let missed = wire.find_json(has_ops).await;
    let update = json!({
        "op": "update", "table": "player", "key": welcome["caller"], "shard": moved["shard"],
        "position": moved["position"], "row": { "id": welcome["caller"], "at": { "x": 101.0, "y": 3.0 } },
    });
    assert_eq!(missed["sections"], json!([{ "subscription": 1, "fresh": false, "ops": [update] }]));
}

#[tokio::test]
async fn call_and_subscribe_work_from_the_command_line() {
    let cluster = Cluster::start(Shape::default()).await;
    let run = async |args: &[&str]| {
        let output = cluster.cli(args).await;
        let parsed = || serde_json::from_slice::<Json>(&output.stdout).unwrap();
        output
            .status
            .success()
            .then(parsed)
            .ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
    };
    assert_eq!(run(&["call", "join", "--as", "7"]).await.unwrap()["outcome"], "committed");
    assert!(run(&["call", "join", "--as", "2251799813685248"]).await.unwrap_err().contains("below 2^51"));
    assert_eq!(run(&["call", "join", "--as", "76561197960287930"]).await.unwrap()["outcome"], "committed");
    assert_eq!(run(&["subscribe", "inventory", "--once", "--as", "7"]).await.unwrap()["row"]["gold"], 1000);
    assert!(
        run(&["call", "give", "to=8", "amount=5000", "--as", "7"])
            .await
            .unwrap_err()
            .contains("not enough gold")
    );
    assert!(run(&["call", "give", "8"]).await.unwrap_err().contains("NAME=VALUE"));
    for args in [&["call", "give", "to=8", "to=9"][..], &["call", "give", r#"{"to":8,"to":9}"#]] {
        assert!(run(args).await.unwrap_err().contains("`to` is named twice"));
    }

    let mut command = tokio::process::Command::from(zonedb());
    command.args([
        "subscribe",
        "follow",
        "players=[7]",
        "--url",
        &cluster.urls()[0],
        "--jwt-secret",
        JWT_SECRET,
    ]);
    let mut watcher =
        command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut next_op = async || loop {
        let line = tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        let line: Json = serde_json::from_str(&line).unwrap();
        if line["op"].is_string() {
            return line;
        }
    };
    assert_eq!(next_op().await["op"], "enter");
    let answer = run(&["call", "move", r#"{"to": {"x": 150, "y": 2.5}}"#, "--as", "7"]).await.unwrap();
    let op = next_op().await;
    assert_eq!((&op["position"], &op["row"]["at"]), (&answer["position"], &json!({ "x": 150.0, "y": 2.5 })));
}

#[tokio::test]
async fn thousands_of_calls_whose_answers_were_lost_each_get_their_first_answer() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    client.set_reading(false);
    let calls: Vec<_> = (0..3000).map(|_| client.call("join", json!({}))).collect();
    let answered =
        async || cluster.gateways[0].metric("gateway_answers_total").await.filter(|count| *count > 1024.0);
    eventually("the answers that are to be lost", answered).await;
    client.with_core(|core, now| {
        core.go_offline();
        core.go_online(now);
    });
    client.set_reading(true);
    let mut positions = Vec::new();
    for call in calls {
        positions.push(call.await.unwrap().position.0);
    }
    assert!(positions.iter().copied().eq(positions[0]..positions[0] + 3000));
}

#[tokio::test]
async fn a_callback_that_panics_leaves_nobody_waiting() {
    let cluster = Cluster::start(Shape::default()).await;
    let client = player(&cluster, Key(1)).await;
    let subscribed = client.subscribe_with("inventory", json!({}), |_| panic!("a bug of the game's")).await;
    assert!(matches!(subscribed, Err(Error::Unreachable(_))));
    assert_eq!(client.call("join", json!({})).await, Err(Error::Unknown));
}

#[tokio::test]
async fn readiness_and_metrics_follow_what_happens() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let (client, gateway) = (player(&cluster, Key(1)).await, &mut cluster.gateways[0]);
    let _me = client.subscribe("inventory", json!({})).await.unwrap();
    client.call("move", json!({ "to": { "x": 1, "y": 1 } })).await.unwrap();
    client.with_core(|core, now| {
        core.go_offline();
        core.go_online(now);
    });
    for name in ["answer_seconds_count", "delivery_seconds_count", "feed_lag_seconds_sum", "resumes_total"] {
        let counted = async || gateway.metric(&format!("gateway_{name}")).await.filter(|value| *value > 0.0);
        assert!(eventually(name, counted).await < PATIENCE.as_secs_f64(), "{name}");
    }
    gateway.switch("isolate both");
    eventually("it not to be ready", async || gateway.get("/ready").await.filter(|it| it.0 == 503)).await;
    assert_eq!(gateway.get("/health").await.unwrap().0, 200);
    gateway.switch("isolate off");
    gateway.wait_ready().await;
}

/// Reads the socket's frames itself, since a library would hide the fragments.
#[tokio::test]
async fn a_large_snapshot_in_json_is_transcoded_a_slice_at_a_time_and_what_follows_it_keeps_its_order() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use zonedb_protocol::websocket::{self, Opcode};
    let cluster = Cluster::start(Shape::default()).await;
    let talker = player(&cluster, Key(1)).await;
    let lines = (0..300).map(|_| talker.call("say", json!({ "payload": "AAAA".repeat(300), "ttl": 1e6 })));
    futures_util::future::try_join_all(lines).await.unwrap();

    let city = |id| {
        let args = json!({ "min": { "x": 0, "y": 0 }, "max": { "x": 99, "y": 99 }, "kinds": ["chat"] });
        json!({ "type": "subscribe", "id": id, "query": "city", "args": args })
    };
    let mut socket = tokio::net::TcpStream::connect(cluster.gateways[0].address).await.unwrap();
    let mut request = websocket::request("gateway", json::SUBPROTOCOL, [0; 16]).into_bytes();
    for message in [json!({ "type": "hello" }), city(1), city(2)] {
        websocket::put_frame(Opcode::Text, Some([0; 4]), message.to_string().as_bytes(), &mut request);
    }
    socket.write_all(&request).await.unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        response.push(socket.read_u8().await.unwrap());
    }
    let (mut unread, mut text, mut rows, mut has_heartbeat) = (Vec::new(), Vec::new(), Vec::new(), false);
    while !has_heartbeat {
        let read = tokio::time::timeout(PATIENCE, socket.read_buf(&mut unread)).await;
        assert!(read.expect("the gateway says something").unwrap() > 0);
        let mut rest = &unread[..];
        while let Some((header, payload)) = websocket::take_frame(&mut rest).unwrap() {
            assert!(payload.len() < 32 << 10, "{} bytes were transcoded in one go", payload.len());
            text.extend(if header.opcode == Opcode::Ping { &[] } else { payload });
            if header.last && header.opcode != Opcode::Ping {
                let message: Json = serde_json::from_slice(&std::mem::take(&mut text)).unwrap();
                let sections = message["sections"].as_array().into_iter().flatten();
                rows.extend(sections.map(|section| section["ops"].as_array().unwrap().len()));
                assert!(message["type"] != "frame" || message["token"].is_string());
                has_heartbeat |= message["type"] == "heartbeat" && rows.len() == 2;
            }
        }
        unread.drain(..unread.len() - rest.len());
    }
    assert_eq!(rows, [300, 300]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn subscribe_fails_if_it_cannot_write_its_rows() {
    let cluster = Cluster::start(Shape::default()).await;
    assert!(cluster.cli(&["call", "join", "--as", "7"]).await.status.success());
    for once in [&["--once"][..], &[]] {
        let mut command = tokio::process::Command::from(crate::harness::zonedb());
        command.args(["subscribe", "inventory", "--as", "7"]).args(once).kill_on_drop(true);
        command.env("ZONEDB_JWT_SECRET", crate::harness::JWT_SECRET).env("ZONEDB_URL", &cluster.urls()[0]);
        command.stdout(std::fs::File::create("/dev/full").unwrap()).stderr(std::process::Stdio::piped());
        let output = command.spawn().unwrap().wait_with_output().await.unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("cannot write"));
    }
}

/// Bug leads-29.
#[tokio::test]
async fn subscribe_once_says_that_it_waits_for_a_stopped_zone() {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let game = r#"
        import { query, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position() });
        export const all = query({}, (q) => q.from(player).keys([1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12]));"#;
    let cluster = crate::types::start(game).await;
    assert!(cluster.cli(&["subscribe", "all", "--once", "--as", "7"]).await.status.success());
    cluster.nodes[1..].iter().for_each(|node| node.pause());
    let mut command = tokio::process::Command::from(crate::harness::zonedb());
    command.args(["subscribe", "all", "--once", "--as", "7"]).kill_on_drop(true);
    command.env("ZONEDB_JWT_SECRET", crate::harness::JWT_SECRET).env("ZONEDB_URL", &cluster.urls()[0]);
    let mut waiting = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines();
    let line =
        tokio::time::timeout(crate::harness::PATIENCE, said.next_line()).await.expect("it waits in silence");
    assert!(line.as_ref().unwrap().as_ref().unwrap().starts_with("waiting for the shards"), "{line:?}");
}

/// Bug libraries-1.
#[tokio::test]
async fn subscribe_prints_a_reset_before_the_snapshot_of_a_redefined_query() {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let game = r#"
        import { call, query, t, table } from "zonedb";
        export const player = table({ id: t.key(), gold: t.u32() });
        export const join = call(player, {}, (ctx) => ctx.insert(player, { id: ctx.key, gold: 5 }));
        export const rich = query({}, (q) => q.from(player).where("gold", ">", 1).keys(7));"#;
    let cluster = crate::types::start(game).await;
    assert!(cluster.cli(&["call", "join", "--as", "7"]).await.status.success());
    let mut command = tokio::process::Command::from(crate::harness::zonedb());
    command.args(["subscribe", "rich", "--as", "7"]).kill_on_drop(true).stdout(std::process::Stdio::piped());
    command.env("ZONEDB_JWT_SECRET", crate::harness::JWT_SECRET).env("ZONEDB_URL", &cluster.urls()[0]);
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut next_op = async || {
        let line = crate::harness::patiently("a line", lines.next_line()).await.unwrap().unwrap();
        serde_json::from_str::<serde_json::Value>(&line).unwrap()["op"].take()
    };
    // The line of a frontier has no op.
    assert_eq!([next_op().await, next_op().await], [json!("enter"), json!(null)]);
    crate::types::publish(&cluster, &game.replace(", 1)", ", 100)")).await;
    assert_eq!([next_op().await, next_op().await], [json!("reset"), json!(null)]);
}
