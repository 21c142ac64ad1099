//! Players who try to exhaust an edge or its links, and an edge that has been taken over.

use super::{shape, until_edges_use};
use crate::front_door::{Bystander, Wire, hello};
use crate::harness::{Cluster, EDGE_SECRET, Shape, eventually, patiently};
use futures_util::{FutureExt, SinkExt, StreamExt};
use serde_json::json;
use tokio_websockets::Message as WebSocketMessage;
use zonedb_format::edge::{ChannelId, EdgeMessage, GatewayList, Packet};
use zonedb_format::map::GatewayEntry;
use zonedb_format::{Message, Peer};
use zonedb_model::{Cells, EdgeId, Frontier, GatewayId, Key, Position, ShardId, Timestamp, Value, codec};
use zonedb_net::{Config, Event, Net, Refusal, Secret};
use zonedb_protocol::{
    Answer, Call, ClientMessage, ErrorCode, Hello, Known, ServerMessage, Subscription, SubscriptionId, Token,
};

fn small(gateways: usize) -> Shape {
    Shape { grid: Shape::default().grid, ..shape(gateways, 1) }
}

#[tokio::test]
async fn an_edge_does_not_keep_the_padding_of_a_hello() {
    const PADDING_BYTES: usize = 7 << 20;
    let cluster = Cluster::start(small(1)).await;
    let (edge, mut wires) = (&cluster.edges[0], Vec::new());
    let (_, welcome) = Wire::greet(edge, hello("")).await.unwrap();
    let key = welcome.caller.to_string();
    let padded =
        welcome.credential.unwrap().replace(&key, &["0".repeat(PADDING_BYTES), key.clone()].concat());
    let accepts_padded_credential = Wire::greet(edge, hello(padded)).await.is_ok();

    let known = Some(Known { history: welcome.history, game_version: welcome.game_version });
    let everywhere: Frontier = (4..=u16::MAX).map(|shard| (ShardId(shard), Position(1))).collect();
    let before = edge.resident_bytes();
    for index in 0..120 {
        let seal = vec![1; if index < 30 { PADDING_BYTES } else { 1 }].into();
        let token = Some(Token { subscriptions: Vec::new(), frontier: Frontier::default(), seal });
        let hello =
            Hello { known, token, floors: everywhere.clone(), answered: everywhere.clone(), ..hello("") };
        let (mut wire, _) = Wire::greet(edge, hello).await.unwrap();
        wire.find(|message| matches!(message, ServerMessage::Frame(_)).then_some(())).await;
        wires.push(wire);
    }
    let grown = edge.resident_bytes().saturating_sub(before);
    assert!(grown < 120 << 20 && !accepts_padded_credential, "{grown} bytes, {accepts_padded_credential}");
}

#[tokio::test]
async fn a_client_that_every_gateway_is_behind_is_told_so() {
    let cluster = Cluster::start(small(2)).await;
    until_edges_use(&cluster, 2).await;
    let (_, welcome) = Wire::greet(&cluster.edges[0], hello("")).await.unwrap();
    let known = Some(Known { history: welcome.history, game_version: welcome.game_version });
    let floors = cluster.shape.grid.shards().map(|shard| (shard, Position(1 << 40))).collect();
    let (mut wire, _) = Wire::greet(&cluster.edges[0], Hello { known, floors, ..hello("") }).await.unwrap();
    let (query, args) = ("inventory".into(), Cells::default());
    wire.send(ClientMessage::Subscribe(Subscription { id: SubscriptionId(1), query, args })).await;
    assert_eq!(wire.goodbye().await, ErrorCode::Unavailable);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn floods_of_refused_calls_leave_the_link_to_other_clients_frames() {
    let cluster = Cluster::start(small(1)).await;
    let client = cluster.client(Key(1)).await;
    client.call("join", json!({})).await.unwrap();
    let me = client.subscribe("inventory", json!({})).await.unwrap();
    let mut floods = tokio::task::JoinSet::new();
    for _ in 0..8 {
        let (mut sink, mut answers) = Wire::greet(&cluster.edges[0], hello("")).await.unwrap().0.0.split();
        floods.spawn(async move { while answers.next().await.is_some() {} });
        floods.spawn(async move {
            for number in 1.. {
                let call = Call {
                    number,
                    name: "no".into(),
                    args: Cells::default(),
                    settled_below: 1,
                    born: Timestamp(0),
                };
                let _ = sink.feed(WebSocketMessage::binary(codec::encode(&ClientMessage::Call(call)))).await;
                tokio::task::consume_budget().await;
            }
        });
    }
    for x in 0..20 {
        client.call("move", json!({ "to": { "x": x, "y": 0 } })).await.unwrap();
        let there = Value::Point(zonedb_model::Point { x: x * 1000, y: 0 });
        eventually("the step", async || (me.row("player", Key(1))?.get("at")? == there).then_some(())).await;
    }
    assert!(floods.try_join_next().is_none(), "the floods went on throughout");
}

#[tokio::test]
async fn clients_whose_calls_fill_an_edges_memory_leave_room_for_a_modest_one() {
    let mut cluster = Cluster::start(small(1)).await;
    let client = cluster.client(Key(1)).await;
    client.call("join", json!({})).await.unwrap();
    let mut wires = Vec::new();
    for _ in 0..40 {
        wires.push(Wire::greet(&cluster.edges[0], hello("")).await.unwrap().0);
    }

    // Over a slow link, long calls reach the gateway far more slowly than they reach the edge.
    cluster.edges[0].switch_now("slow_net 100").await;
    let args = Cells::numbered([Value::Bytes(vec![0; 60_000])]);
    let mut number = 0;
    let fill = async || {
        number += 1;
        for wire in &mut wires {
            let (name, args) = ("no".into(), args.clone());
            wire.send(ClientMessage::Call(Call { number, name, args, settled_below: 1, born: Timestamp(0) }))
                .await;
        }
        let is_overloaded = |message| {
            matches!(message, ServerMessage::Answer { answer: Answer::Refused(error), .. } if error.code == ErrorCode::Overloaded)
                .then_some(())
        };
        wires[0].find(is_overloaded).now_or_never()
    };
    eventually("the edge to refuse them", fill).await;
    let flood = async {
        for (number, index) in (number + 1..).zip((0..wires.len()).cycle()) {
            let (name, args) = ("no".into(), args.clone());
            wires[index]
                .send(ClientMessage::Call(Call { number, name, args, settled_below: 1, born: Timestamp(0) }))
                .await;
            tokio::task::yield_now().await;
        }
    };
    let modest = async {
        for _ in 0..5 {
            for call in [(); 8].map(|()| client.call("join", json!({}))) {
                call.await.unwrap();
            }
        }
    };
    tokio::select! { () = modest => {}, () = flood => {} }
}

/// Waits for the answer to `Discover`, which shows that the gateway has dealt with all that was sent before.
async fn discover(net: &mut Net, me: EdgeId) -> GatewayList {
    let ask = async || {
        let mut events = Vec::new();
        net.send(Peer::Seed(0), &Message::Edge(EdgeMessage::Discover(me)));
        net.receive(&mut events).await;
        events.into_iter().find_map(|event| match event {
            Event::Message(_, Message::Edge(EdgeMessage::Discovered(_, list))) => Some(list),
            _ => None,
        })
    };
    eventually("a list of gateways", ask).await
}

#[tokio::test]
async fn the_edge_secret_does_not_let_an_edge_take_the_name_of_a_gateway() {
    let cluster = Cluster::start(small(2)).await;
    let dial_as = |me, gateway: usize| {
        let seeds = vec![cluster.gateways[gateway].private.to_string()];
        Net::new(Config {
            me: Peer::Edge(me),
            cluster_secret: Secret::new(EDGE_SECRET),
            ..Config::operator(seeds, "")
        })
    };
    let address = cluster.gateways[0].private.to_string();
    let list = discover(&mut dial_as(EdgeId(77), 0), EdgeId(77)).await;
    let (first, _) = list.gateways.iter().find(|(_, entry)| entry.edge_address == address).unwrap();

    let (mut impostor, mut events) = (dial_as(EdgeId(first.0), 1), Vec::new());
    impostor.send(Peer::Seed(0), &Message::Edge(EdgeMessage::Discover(EdgeId(first.0))));
    patiently("the gateway's answer", impostor.receive(&mut events)).await;
    assert_eq!(events, [Event::Refused(Peer::Seed(0), Refusal::Secret)]);
}

#[tokio::test]
async fn an_edge_cannot_speak_as_a_gateway_or_for_other_edges_and_its_garbage_stops_nothing() {
    let cluster = Cluster::start(small(1)).await;
    let (gateway, me) = (&cluster.gateways[0], EdgeId(77));
    let direct =
        Bystander::arrive_by(zonedb_client::Client::builder([format!("ws://{}/", gateway.address)])).await;
    let seeds = vec![gateway.private.to_string()];
    let mut net = Net::new(Config {
        me: Peer::Edge(me),
        cluster_secret: Secret::new(EDGE_SECRET),
        ..Config::operator(seeds, "")
    });
    let id = discover(&mut net, me).await.gateways[0].0;

    // The gateway's own port has an edge inside the gateway, whose id is the gateway's.
    let (own_edge, trap) = (EdgeId(id.0), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let entry =
        GatewayEntry { url: "ws://trap".into(), edge_address: trap.local_addr().unwrap().to_string() };
    let list = GatewayList { map_version: u64::MAX, gateways: vec![(GatewayId(5), entry)] };
    let packet = |edge, epoch, records: Vec<u8>| {
        let channel = ChannelId { edge, gateway: id, epoch };
        Packet {
            channel,
            sequence: 1,
            received: u64::MAX,
            acknowledged: u64::MAX,
            wants_acknowledgement: true,
            records: records.into(),
        }
    };
    let mut messages = vec![
        EdgeMessage::Discovered(own_edge, list),
        EdgeMessage::Up(packet(own_edge, u64::MAX, Vec::new())),
    ];
    // Small bytes are mostly valid tags, lengths and routes, so many of these records decode.
    let garbage = || (0..60).map(|_| (zonedb_net::random() % 6).saturating_sub(1) as u8).collect();
    messages.extend((1..3000).map(|epoch| EdgeMessage::Up(packet(me, epoch, garbage()))));
    for batch in messages.chunks(5) {
        batch.iter().for_each(|message| net.send(Peer::Seed(0), &Message::Edge(message.clone())));
        net.flush();
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    discover(&mut net, me).await;
    direct.assert_unharmed().await;
    trap.set_nonblocking(true).unwrap();
    assert!(trap.accept().is_err(), "the gateway dialled an address that an edge gave it");
}
