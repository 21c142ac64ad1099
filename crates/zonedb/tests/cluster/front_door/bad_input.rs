//! Whatever a client sends, it gets a typed error or a close with a reason, and nobody else notices.

use super::{Bystander, Wire, hello, point};
use crate::harness::{Cluster, PATIENCE, Shape, eventually};
use futures_util::{SinkExt, StreamExt};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_websockets::Message;
use zonedb_model::{Cells, Frontier, Key, Point, Position, ShardId, Timestamp, Value, codec};
use zonedb_protocol::websocket::{Header, Opcode, put_frame};
use zonedb_protocol::*;

fn call(number: u64, name: &str, args: impl IntoIterator<Item = Value>, born: Timestamp) -> ClientMessage {
    ClientMessage::Call(Call {
        number,
        name: name.into(),
        args: Cells::numbered(args),
        settled_below: 1,
        born,
    })
}

fn subscribe(id: u32, query: &str, args: impl IntoIterator<Item = Value>) -> ClientMessage {
    let args = Cells::numbered(args);
    ClientMessage::Subscribe(Subscription { id: SubscriptionId(id), query: query.into(), args })
}

fn framed(opcode: Opcode, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_frame(opcode, Some([1, 2, 3, 4]), payload, &mut bytes);
    bytes
}

#[tokio::test]
async fn malformed_truncated_and_huge_messages_end_only_their_own_connection() {
    let cluster = Cluster::start(Shape::default()).await;
    let (gateway, bystander) = (&cluster.gateways[0], Bystander::arrive(&cluster).await);
    let binary = |message: &ClientMessage| framed(Opcode::Binary, &codec::encode(message));
    let header = |opcode, last, mask, length| {
        let mut bytes = Vec::new();
        Header { opcode, last, mask, length }.put(&mut bytes);
        bytes
    };
    let fragment = |opcode| [header(opcode, false, Some([0; 4]), 60_000), vec![0; 60_000]].concat();
    let (join, view) = (call(1, "join", [], Timestamp(0)), subscribe(1, "inventory", []));
    for (what, bytes) in [
        ("noise", framed(Opcode::Binary, &[0xff; 40])),
        ("nothing", framed(Opcode::Binary, &[])),
        ("half a call", framed(Opcode::Binary, &codec::encode(&join)[..5])),
        ("text", framed(Opcode::Text, b"{}")),
        ("a gigabyte", header(Opcode::Binary, true, Some([0; 4]), 1 << 30)),
        (
            "endless fragments",
            [Opcode::Binary, Opcode::Continuation, Opcode::Continuation].map(fragment).concat(),
        ),
        ("no mask", [header(Opcode::Binary, true, None, 1), vec![4]].concat()),
        ("a reserved bit", vec![0xc2, 0x80, 0, 0, 0, 0]),
        ("a second hello", binary(&ClientMessage::Hello(hello("").into()))),
        ("a number twice", [binary(&join), binary(&join)].concat()),
        ("an id twice", [binary(&view), binary(&view)].concat()),
    ] {
        let (mut wire, _) = Wire::greet(gateway, hello("")).await.unwrap();
        wire.0.get_mut().write_all(&bytes).await.unwrap();
        assert_eq!(wire.goodbye().await, ErrorCode::Protocol, "{what}");
    }
    let mut wire = Wire::open(gateway, binary::SUBPROTOCOL).await;
    wire.send(join).await;
    assert_eq!(wire.goodbye().await, ErrorCode::Protocol, "no hello");

    let long_header = format!("GET / HTTP/1.1\r\nCookie: {}", "a".repeat(100_000));
    for (request, status) in [("\x16\x03\x01 is TLS\r\n\r\n", "400"), (&long_header, "431")] {
        let (mut socket, mut response) = (TcpStream::connect(gateway.address).await.unwrap(), String::new());
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        assert_eq!(&response[9..12], status);
    }
    assert!(Wire::try_open(gateway, &[("sec-websocket-protocol", "zonedb.v0")]).await.is_err());
    bystander.assert_unharmed().await;
}

#[tokio::test]
async fn wrong_names_and_arguments_and_too_much_of_anything_get_typed_errors() {
    use ErrorCode::{BadArguments, Clock, Limit, UnknownName};
    let cluster = Cluster::start(Shape::default()).await;
    let (mut wire, Welcome { time, .. }) = Wire::greet(&cluster.gateways[0], hello("")).await.unwrap();
    let failure = |message| match message {
        ServerMessage::Answer { answer: Answer::Refused(error), .. } => Some(error.code),
        ServerMessage::SubscriptionFailed { error, .. } => Some(error.code),
        ServerMessage::Answer { answer, .. } => panic!("{answer:?}"),
        _ => None,
    };
    let far = Value::Point(Point { x: i32::MIN, y: i32::MAX });
    for (message, expected) in [
        (call(1, "fly", [], time), UnknownName),
        // A handler, which would mint gold.
        (call(2, "receive", [Value::Int(1_000_000)], time), UnknownName),
        (call(3, "move", [], time), BadArguments),
        (call(4, "move", [Value::Int(1)], time), BadArguments),
        (call(5, "move", [far.clone()], time), BadArguments),
        (call(6, "move", [Value::Point(point(1, 1)), Value::Int(2)], time), BadArguments),
        (call(7, "give", [Value::Int(2), Value::Int(-5)], time), BadArguments),
        (call(8, "say", [Value::Bytes(vec![0; 100_000])], time), BadArguments),
        (call(9, "join", [], Timestamp(u64::MAX)), Clock),
        (subscribe(1, "everything", []), UnknownName),
        (subscribe(2, "view", [Value::Float(f64::NAN)]), BadArguments),
        (subscribe(3, "view", [Value::Float(1e300)]), BadArguments),
        (subscribe(4, "view", [Value::Float(5.0), Value::Int(0)]), BadArguments),
        (subscribe(5, "city", [far.clone(), far]), BadArguments),
        (subscribe(6, "follow", [Value::List((0..5000).map(Value::Int).collect())]), Limit),
    ] {
        wire.send(message.clone()).await;
        assert_eq!(wire.find(failure).await, expected, "{:.100}", format!("{message:?}"));
    }
    for id in 100..200 {
        wire.send(subscribe(id, "inventory", [])).await;
    }
    assert_eq!(wire.find(failure).await, Limit);

    wire.send(call(10, "join", [], time)).await;
    let answer =
        wire.find(|it| if let ServerMessage::Answer { answer, .. } = it { Some(answer) } else { None });
    assert!(matches!(answer.await, Answer::Committed { .. }));
}

#[tokio::test]
async fn the_welcome_comes_before_the_refusal_of_json_that_was_sent_with_the_hello() {
    let cluster = Cluster::start(Shape::default()).await;
    let mut wire = Wire::open(&cluster.gateways[0], json::SUBPROTOCOL).await;
    let messages = [
        r#"{"type": "hello"}"#,
        r#"{"type": "call", "number": 1, "name": "fly"}"#,
        r#"{"type": "subscribe", "id": 1, "query": "everything"}"#,
    ];
    // In one write, so that the gateway has read them all before it has answered any.
    let bytes = messages.map(|message| framed(Opcode::Text, message.as_bytes())).concat();
    wire.0.get_mut().write_all(&bytes).await.unwrap();
    assert_eq!(wire.find_json(|_| true).await["type"], "welcome");
    let mut awaited = vec!["answer", "subscription_failed"];
    while !awaited.is_empty() {
        let refusal = wire.find_json(|it| awaited.iter().any(|kind| it["type"] == *kind)).await;
        assert_eq!(refusal["error"]["code"], "unknown_name");
        awaited.retain(|kind| refusal["type"] != *kind);
    }
}

#[tokio::test]
async fn a_connection_may_follow_only_so_many_rows() {
    let cluster = Cluster::start(Shape::default()).await;
    for (credential, keys) in [(cluster.jwt(Key(1)), 1000), (String::new(), 60)] {
        let (mut wire, _) = Wire::greet(&cluster.gateways[0], hello(credential)).await.unwrap();
        for id in 1..=5 {
            wire.send(subscribe(id, "follow", [Value::List((0..keys).map(Value::Int).collect())])).await;
        }
        let failure = |message| match message {
            ServerMessage::SubscriptionFailed { id, error } => Some((id.0, error.code)),
            _ => None,
        };
        assert_eq!(wire.find(failure).await, (5, ErrorCode::Limit));
    }
}

#[tokio::test]
async fn a_flood_from_a_client_that_never_reads_takes_bounded_memory_and_every_call_gets_one_answer() {
    const CALLS: u64 = 300_000;
    let cluster = Cluster::start(Shape::default()).await;
    let (gateway, bystander) = (&cluster.gateways[0], Bystander::arrive(&cluster).await);
    let (wire, Welcome { time, .. }) = Wire::greet(gateway, hello(cluster.jwt(Key(1)))).await.unwrap();
    let (mut answers, mut calls) = wire.0.into_inner().into_split();
    let flood = tokio::spawn(async move {
        let each = |number| framed(Opcode::Binary, &codec::encode(&call(number, "join", [], time)));
        calls.write_all(&(1..=CALLS).flat_map(each).collect::<Vec<_>>()).await.unwrap();
        calls
    });
    let blocked = async || gateway.metric("gateway_blocked_total").await.filter(|count| *count > 0.0);
    eventually("the flooder's socket to fill", blocked).await;
    bystander.assert_unharmed().await;
    assert!(gateway.metric("gateway_buffered_bytes").await.unwrap() < 2e6);
    assert!(gateway.metric("gateway_calls_total").await.unwrap() < CALLS as f64);

    let (mut outcomes, mut reader, mut buffer) =
        (BTreeMap::new(), websocket::Reader::default(), vec![0; 1 << 16]);
    let sender = websocket::Sender { masks: false, message_limit_bytes: usize::MAX };
    while outcomes.len() < CALLS as usize {
        let count = tokio::time::timeout(PATIENCE, answers.read(&mut buffer)).await.unwrap().unwrap();
        assert_ne!(count, 0, "closed after {} answers", outcomes.len());
        let note = |opcode: Opcode, payload: &[u8]| {
            if opcode != Opcode::Ping
                && let ServerMessage::Answer { number, answer } = codec::decode(payload).unwrap()
            {
                assert_eq!(outcomes.insert(number, answer), None);
            }
        };
        reader.read(&mut buffer[..count], sender, note).unwrap();
    }
    let position = |answer: &Answer| {
        if let Answer::Committed { shard, position, .. } = answer { Some((*shard, *position)) } else { None }
    };
    let commits: Vec<_> = outcomes.values().filter_map(position).collect();
    // A busy machine may lose the first call. The client's own flood may not.
    match &outcomes[&1] {
        Answer::Committed { .. } | Answer::Unknown => {}
        Answer::Refused(Error { code: ErrorCode::Unavailable | ErrorCode::Overloaded, .. }) => {}
        other => panic!("the first call was answered {other:?}"),
    }
    assert!(!commits.is_empty(), "nothing committed, and the first answer is {:?}", outcomes[&1]);
    // The first call makes the row in its home, and sends it to the zone that runs all the others.
    let in_zone = &commits[usize::from(commits[0].0 != commits[commits.len() - 1].0)..];
    assert!(
        in_zone.is_sorted_by(|earlier, later| earlier.0 == later.0 && earlier.1 < later.1),
        "{commits:?}"
    );
    assert!(
        outcomes.values().any(|it| matches!(it, Answer::Refused(error) if error.code == ErrorCode::Limit))
    );
    flood.await.unwrap();
}

#[tokio::test]
async fn sockets_that_never_speak_are_closed_and_cannot_keep_players_out() {
    let cluster =
        Cluster::start(Shape { gateway_flags: vec![("--connections", "20")], ..Shape::default() }).await;
    let (gateway, early) = (&cluster.gateways[0], Bystander::arrive(&cluster).await);
    let mut silent = Vec::new();
    for index in 0..100 {
        let socket = silent.push_mut(TcpStream::connect(gateway.address).await.unwrap());
        socket.write_all(&b"GET / HTTP/1.1\r\nHost:"[..index % 20]).await.unwrap();
    }
    Bystander::arrive(&cluster).await.assert_unharmed().await;
    assert!(gateway.metric("gateway_sockets").await.unwrap() <= 20.0);

    assert_eq!(Wire::open(gateway, binary::SUBPROTOCOL).await.goodbye().await, ErrorCode::Idle);
    for mut socket in silent {
        let end = tokio::time::timeout(PATIENCE, socket.read(&mut [0])).await.expect("it is closed");
        assert!(matches!(end, Ok(0) | Err(_)));
    }
    early.assert_unharmed().await;
}

/// Messages that decode, with values from the edges of their ranges, so that they get deep into the servers.
#[tokio::test]
async fn extreme_values_panic_no_server() {
    let cluster = Cluster::start(Shape::default()).await;
    let (gateway, bystander) = (&cluster.gateways[0], Bystander::arrive(&cluster).await);
    let (_, welcome) = Wire::greet(gateway, hello("")).await.unwrap();
    let known = Some(Known { history: welcome.history, game_version: welcome.game_version });
    let mut wires = Vec::new();
    for seed in 0..200 {
        let mut extremes = Extremes(SmallRng::seed_from_u64(seed));
        let (floors, answered) = (extremes.frontier(), extremes.frontier());
        let (session, connection) = (zonedb_model::SessionId(extremes.number()), extremes.number());
        let hello =
            Hello { known, floors, answered, session, connection, ..hello(cluster.jwt(Key(seed % 40))) };
        let (mut wire, _) = Wire::greet(gateway, hello).await.unwrap();
        for number in (1..40).chain([u64::MAX]) {
            let message = extremes.message(&cluster, number, welcome.time);
            let _ = wire.0.send(Message::binary(codec::encode(&message))).await;
        }
        wires.push(tokio::spawn(async move {
            let _ = tokio::time::timeout(Duration::from_secs(1), wire.0.by_ref().count()).await;
        }));
    }
    for wire in wires {
        wire.await.unwrap();
    }
    bystander.assert_unharmed().await;
}

struct Extremes(SmallRng);

impl Extremes {
    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.0).unwrap().clone()
    }

    fn number(&mut self) -> u64 {
        self.pick(&[0, 1, 2, 3, 1000, Key::FIRST_MINTED, Key::LIMIT - 1, u64::MAX - 1, u64::MAX])
    }

    fn frontier(&mut self) -> Frontier {
        (0..self.pick(&[0, 0, 1, 3]))
            .map(|_| (ShardId(self.number() as u16), Position(self.number())))
            .collect()
    }

    fn message(&mut self, cluster: &Cluster, number: u64, time: Timestamp) -> ClientMessage {
        let schema = &cluster.game().schema;
        match self.0.random_range(0..6) {
            0 => ClientMessage::Unsubscribe(SubscriptionId(self.0.random_range(0..40))),
            1 | 2 => {
                let query = self.pick(&schema.queries);
                subscribe(
                    number as u32,
                    &query.name,
                    query.params.iter().map(|it| self.value(&it.kind, it.optional)),
                )
            }
            _ => {
                let declared = self.pick(&schema.calls);
                let args =
                    Cells::numbered(declared.params.iter().map(|it| self.value(&it.kind, it.optional)));
                let (settled_below, born) =
                    (self.pick(&[0, 1, number]), self.pick(&[time, time, Timestamp(0)]));
                ClientMessage::Call(Call { number, name: declared.name.into(), args, settled_below, born })
            }
        }
    }

    fn value(&mut self, kind: &zonedb_model::schema::Type, optional: bool) -> Value {
        use zonedb_model::schema::Type;
        let mut mm =
            || self.pick(&[-Point::LIMIT_MM, -1, 0, 1, 99_999, 100_000, 199_999, 200_000, Point::LIMIT_MM]);
        let point = Point { x: mm(), y: mm() };
        match kind {
            _ if optional && self.0.random() => Value::Null,
            Type::Bool => Value::Bool(self.0.random()),
            Type::Int { min, max } => Value::Int(self.pick(&[*min, 1, *max])),
            Type::Key => Value::Int(self.number() as i64),
            Type::Float => Value::Float(self.pick(&[0.0, -1.0, 1e-300, 50.0, 1e6, f64::MAX, f64::MIN])),
            Type::Text => Value::Text(self.pick(&["", "player", "npc", "item", "__proto__"]).into()),
            Type::Bytes => Value::Bytes(vec![0; self.pick(&[0, 1, 65_520])]),
            Type::Point | Type::Place { .. } => Value::Point(point),
            Type::Struct(_) | Type::Enum(_) => {
                Value::Struct(zonedb_model::Cells::numbered([Value::Point(point)]))
            }
            Type::List(item) => {
                Value::List((0..self.pick(&[0, 1, 5])).map(|_| self.value(item, false)).collect())
            }
        }
    }
}

#[tokio::test]
async fn a_client_of_a_retired_subprotocol_is_told_to_upgrade() {
    let cluster = Cluster::start(Shape { edges: 1, ..Shape::default() }).await;
    for server in [&cluster.gateways[0], &cluster.edges[0]] {
        for offer in ["zonedb.v2.binary, zonedb.v1.binary", "zonedb.v1.binary"] {
            let mut wire = Wire::open(server, offer).await;
            wire.send(ClientMessage::Hello(hello("").into())).await;
            let message = wire.next().await.unwrap().into_payload();
            // Those versions read this as a `Goodbye` with the code `Protocol` and a text of under 128 bytes.
            let [8, 0, length @ ..128, ref text @ ..] = message[..] else { panic!("{message:?}") };
            assert_eq!(text.len(), usize::from(length));
            assert!(str::from_utf8(text).unwrap().contains("upgrade its zonedb library"));
            assert!(wire.next().await.is_none());
        }
        let mut wire = Wire::open(server, "zonedb.v1.json").await;
        wire.send_json(serde_json::json!({ "type": "hello" })).await;
        let first = wire.find_json(|_| true).await;
        assert_eq!([&first["type"], &first["error"]["code"]], ["goodbye", "protocol"]);
        assert!(first["error"]["message"].as_str().unwrap().contains("zonedb.v2.json"));
    }
}
