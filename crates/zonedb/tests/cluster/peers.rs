//! Fuzzing of the messages between servers, starting from real ones.
//!
//! Most damage stops at the decoder. What gets past it is sent to a running node, as a gateway with a bug
//! might: the node may refuse it or act on it, but must not fall.

use crate::harness::{Cluster, SECRET, Shape, eventually, node_id, patiently};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use zonedb_client::json;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Part, Since, Start};
use zonedb_format::log::Receipt;
use zonedb_format::map::GatewayReport;
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::request::{Ask, Call, Presence, Request};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{
    CallId, Cells, GatewayId, Key, Point, Position, RowId, Seq, SessionId, ShardId, Stamp, Timestamp, Value,
    codec,
};
use zonedb_net::{Config, Event, Net, Secret};

const ROUNDS: u64 = 150;
const MUTANTS_A_ROUND: usize = 200;

#[tokio::test]
async fn no_damaged_message_stops_a_decoder_or_a_node() {
    let cluster = Cluster::start(Shape::default()).await;
    let shard = cluster.shape.grid.home(Key(1));
    cluster.load_players([(Key(1), cluster.centre(shard))]).await;
    let map = cluster.operator.map().await.unwrap();
    let node = Peer::Node(node_id(cluster.writer(shard).await));

    let (mut runner, mut delivered, mut fed) = (TestRunner::default(), 0, false);
    for round in 1..=ROUNDS {
        let valid = requests(&cluster, shard, round);
        let damaged = mutants(&valid, &mut runner);
        delivered += damaged.len();
        // Under a new name each time, or one mutant's high opening would keep all later feeds out.
        let (me, cluster_secret) = (Peer::Gateway(GatewayId(round)), Secret::new(SECRET));
        let mut net = Net::new(Config { me, cluster_secret, ..Config::operator(Vec::new(), "") });
        net.set_map(&map);
        valid.iter().chain(&damaged).for_each(|message| net.send(node, message));
        let heard = exchange(&mut net, node).await;
        mutants(&heard, &mut runner).iter().for_each(read_batches);
        fed |= heard.iter().any(|message| matches!(message, Message::FeedEvent(FeedEvent::Part { .. })));
    }
    assert!(delivered > 3000, "only {delivered} mutants got past the decoder");
    assert!(fed, "no picture came, to be damaged");

    let client = cluster.client(Key(2)).await;
    eventually("a commit", async || client.call("join", json!({})).await.ok()).await;
}

fn requests(cluster: &Cluster, shard: ShardId, round: u64) -> Vec<Message> {
    let row = RowId::new(cluster.game().schema.table_named("player").unwrap().id, Key(1));
    let id = CallId { caller: Key(1), session: SessionId(round), number: 1 };
    let to = Point { x: cluster.centre(shard).x, y: cluster.centre(shard).y + round as i32 };
    let args = Cells::numbered([Value::Point(to)]);
    let call = Call {
        id,
        row,
        name: "say".into(),
        args,
        after: None,
        arrival: None,
        settled_below: 1,
        born: Timestamp(1 << 50),
        searched: None,
        game_version: 1,
        claims: None,
    };
    let said = Cells::numbered([Value::Bytes(vec![1, 2, 3]), Value::Float(0.5)]);
    let presence = Presence {
        row,
        session: id.session,
        connection: 1,
        gateway: GatewayId(round),
        online: true,
        game_version: 1,
        ..Presence::default()
    };
    let ask = |awaiting, ask| Message::Request(Request { ticket: round, shard, awaiting, ask });
    let feed = |n| FeedId { shard, track: 0, opening: round * 4 + n };
    let open = |n, start| {
        Message::FeedRequest(FeedRequest::Open {
            feed: feed(n),
            start,
            stories: true,
            feed_filter: FeedFilter::ALL,
        })
    };
    let url = "ws://127.0.0.1:1/".to_owned();
    vec![
        ask(None, Ask::Call(Call { args: said, ..call.clone() })),
        ask(
            None,
            Ask::Call(Call {
                id: CallId { number: 3, ..id },
                arrival: Some(presence.clone().into()),
                ..call.clone()
            }),
        ),
        ask(
            None,
            Ask::Call(Call { id: CallId { number: 2, ..id }, name: "move".into(), after: Some(1), ..call }),
        ),
        ask(Some(Receipt { from: ShardId(1), seq: Seq(1) }.into()), Ask::Locate(row)),
        ask(None, Ask::Presence(presence)),
        open(0, Start::After(Position(round))),
        open(1, Start::FeedSnapshot(Some(Since::Stamp(Stamp(round))))),
        open(2, Start::FeedSnapshot(Some(Since::Position(Position(round))))),
        Message::FeedRequest(FeedRequest::Renew(vec![feed(2)])),
        Message::FeedRequest(FeedRequest::Close(feed(1))),
        Message::MapWanted { have: round % 4 },
        Message::GatewayReport(GatewayReport {
            release: Default::default(),
            edges: Box::default(),
            memory: Box::default(),
            edge_address: String::new(),
            pace: Default::default(),
            heaviest: Vec::new(),
            id: GatewayId(round),
            url,
            clients: 1,
            logins_waiting: 0,
            mirrors: 1,
            crowds: vec![zonedb_format::map::Crowd { zone: shard, clients: 1, ..Default::default() }],
        }),
        Message::Order { ticket: round, order: Order::Status },
        Message::Order { ticket: round, order: Order::Directory(DirectoryOrder::Overview) },
    ]
}

/// Those that still decode. A byte is replaced by another, or by the longest of numbers.
fn mutants(valid: &[Message], runner: &mut TestRunner) -> Vec<Message> {
    let largest = Just([&[0xff; 9][..], &[0x01]].concat());
    let patch = prop_oneof![3 => vec(any::<u8>(), 0..3), 3 => vec(0..4u8, 1), 1 => largest];
    let damage = vec((any::<Index>(), vec((any::<Index>(), patch), 1..3)), MUTANTS_A_ROUND);
    let mutate = |(which, patches): (Index, Vec<(Index, Vec<u8>)>)| {
        let mut bytes = codec::encode(which.get(valid));
        for (at, patch) in patches {
            let at = at.index(bytes.len().max(1));
            bytes.splice(at..bytes.len().min(at + 1), patch);
        }
        codec::decode(&bytes).ok()
    };
    let mutants = damage.new_tree(runner).unwrap().current().into_iter().filter_map(mutate);
    mutants.filter(|mutant| *mutant != Message::Ping(None)).collect()
}

/// What the node says until it has read all that was sent.
async fn exchange(net: &mut Net, node: Peer) -> Vec<Message> {
    let (mut events, mut heard) = (Vec::new(), Vec::new());
    net.send(node, &Message::Ping(None));
    let until_pong = async {
        while !heard.iter().any(|message| matches!(message, Message::Pong { .. })) {
            net.receive(&mut events).await;
            for event in events.drain(..) {
                match event {
                    Event::Message(_, message) => heard.push(message),
                    Event::Broken(_) | Event::Refused(..) => net.send(node, &Message::Ping(None)),
                }
            }
        }
    };
    patiently("the node to answer", until_pong).await;
    heard
}

/// A batch's sections are decoded only when somebody reads them.
fn read_batches(message: &Message) {
    let batches = match message {
        Message::FeedEvent(FeedEvent::Batch { batch, .. }) => std::slice::from_ref(batch),
        Message::FeedEvent(FeedEvent::Part { part: Part::Past(batches), .. }) => batches,
        _ => &[],
    };
    for batch in batches {
        batch.txns().for_each(drop);
        batch.stories().for_each(drop);
    }
}
