//! S7: a token that is not just as a gateway sealed it gets a snapshot, and shows nothing that is private.

use super::{Wire, hello, player, point};
use crate::harness::{Cluster, Shape, eventually};
use serde_json::json;
use zonedb_model::{Cells, Key, Point, Position, ShardId, Value, codec};
use zonedb_protocol::{Frame, Hello, Op, Reset, ServerMessage, SubscriptionId, Token};
use zonedb_script::Sources;

async fn first_frame(cluster: &Cluster, caller: Key, token: Token) -> Frame {
    let hello = Hello { token: Some(token), ..hello(cluster.jwt(caller)) };
    let (mut wire, _) = Wire::greet(&cluster.gateways[0], hello).await.unwrap();
    wire.find(|message| if let ServerMessage::Frame(frame) = message { Some(frame) } else { None }).await
}

/// The players whose gold is in this frame.
fn purses(cluster: &Cluster, frame: &Frame) -> Vec<Key> {
    let table = cluster.game().schema.table_named("player").unwrap();
    let gold = table.column_named("gold").unwrap().id;
    let shown = |op| match op {
        Op::Insert { id, cells, .. } | Op::Update { id, cells, .. } | Op::Enter { id, cells } => {
            (id.table() == table.id && cells.columns().contains(gold)).then(|| id.key())
        }
        Op::Remove { .. } | Op::Leave { .. } | Op::Event { .. } => None,
    };
    frame
        .sections
        .iter()
        .flat_map(|section| section.ops.iter().map(Result::unwrap))
        .filter_map(shown)
        .collect()
}

async fn assert_snapshot(cluster: &Cluster, caller: Key, token: Token, what: &str) -> Frame {
    let frame = first_frame(cluster, caller, token).await;
    assert_eq!(frame.reset, Some(Reset::BadToken), "{what}");
    assert!(frame.sections.iter().all(|section| section.fresh), "{what}");
    assert!(purses(cluster, &frame).iter().all(|owner| *owner == caller), "{what}");
    frame
}

#[tokio::test]
async fn a_doctored_token_gets_a_snapshot_of_what_its_bearer_may_see() {
    let cluster = Cluster::start(Shape::default()).await;
    let (spy, victim) = (player(&cluster, Key(1)).await, player(&cluster, Key(2)).await);
    let _view = spy.subscribe("view", json!({ "radius": 30, "nearest": 2 })).await.unwrap();
    let _follow = spy.subscribe("follow", json!({ "players": [2] })).await.unwrap();
    let token = spy.with_core(|core, _| core.token()).unwrap();
    victim.call("give", json!({ "to": 1, "amount": 5 })).await.unwrap();

    let honest = first_frame(&cluster, Key(1), token.clone()).await;
    assert!(honest.reset.is_none() && honest.sections.iter().all(|section| !section.fresh));

    let doctored = |change: &dyn Fn(&mut Token)| {
        let mut token = token.clone();
        change(&mut token);
        token
    };
    let as_inventory = |token: &mut Token| {
        (token.subscriptions[1].query, token.subscriptions[1].args) = ("inventory".into(), Cells::default());
    };
    for (what, token) in [
        ("another query", doctored(&as_inventory)),
        (
            "a wider view",
            doctored(&|token| token.subscriptions[0].args = Cells::numbered([Value::Float(150.0)])),
        ),
        ("another id", doctored(&|token| token.subscriptions[1].id = SubscriptionId(9))),
        ("one query fewer", doctored(&|token| drop(token.subscriptions.pop()))),
        ("the past", doctored(&|token| token.frontier.set(ShardId(0), Position(0)))),
        ("the future", doctored(&|token| token.frontier.set(ShardId(0), Position(u64::MAX)))),
        ("a shard that is not there", doctored(&|token| token.frontier.set(ShardId(9999), Position(1)))),
        ("no seal", doctored(&|token| token.seal.clear())),
    ] {
        assert_snapshot(&cluster, Key(1), token, what).await;
    }

    let _purse = victim.subscribe("inventory", json!({})).await.unwrap();
    let stolen = victim.with_core(|core, _| core.token()).unwrap();
    let frame = assert_snapshot(&cluster, Key(1), stolen, "another's token").await;
    assert_eq!(purses(&cluster, &frame), [Key(1)]);

    // These come last, since their snapshots can use up the subscriptions that one player may make at once.
    for index in 0..token.seal.len() {
        let mut seal = token.seal.to_vec();
        seal[index] ^= 1 << (index % 8);
        assert_snapshot(&cluster, Key(1), Token { seal: seal.into(), ..token.clone() }, "a flipped bit")
            .await;
    }
}

/// Electric drops every shape when Postgres's timeline changes, and Couchbase names the history in its tokens.
#[tokio::test]
async fn a_token_of_another_history_gets_a_snapshot_of_this_one() {
    let cluster = Cluster::start(Shape::default()).await;
    let other = Cluster::start_out_of_turn(Shape::default()).await;
    let (_here, there) = (player(&cluster, Key(1)).await, player(&other, Key(1)).await);
    let _view = there.subscribe("view", json!({ "radius": 30 })).await.unwrap();
    let token = there.with_core(|core, _| core.token()).unwrap();
    let frame = assert_snapshot(&cluster, Key(1), token, "another history").await;
    assert_eq!(frame.sections[0].ops.iter().count(), 1);
}

#[tokio::test]
async fn no_query_shows_anothers_gold_or_that_it_changed() {
    let cluster = Cluster::start(Shape::default()).await;
    let victim = player(&cluster, Key(2)).await;
    let _others = (player(&cluster, Key(1)).await, player(&cluster, Key(3)).await);
    let (mut spy, _) = Wire::greet(&cluster.gateways[0], hello(cluster.jwt(Key(1)))).await.unwrap();
    let queries = [
        ("view", vec![Value::Float(50.0)]),
        ("city", vec![Value::Point(point(0, 0)), Value::Point(point(200, 200))]),
        ("follow", vec![Value::List(vec![Value::Int(2)])]),
    ];
    for (id, (query, args)) in (1..).map(SubscriptionId).zip(queries) {
        let subscription =
            zonedb_protocol::Subscription { id, query: query.into(), args: Cells::numbered(args) };
        spy.send(zonedb_protocol::ClientMessage::Subscribe(subscription)).await;
        let frame = spy.find(|message| match message {
            ServerMessage::Frame(frame) if !frame.sections.is_empty() => Some(frame),
            _ => None,
        });
        let frame = frame.await;
        assert!(frame.sections[0].ops.iter().count() > 0 && purses(&cluster, &frame).is_empty(), "{query}");
    }
    let gift = victim.call("give", json!({ "to": 3, "amount": 5 })).await.unwrap();
    spy.find(|message| {
        let ServerMessage::Frame(frame) = message else { return None };
        assert_eq!(frame.sections, []);
        (frame.frontier.get(gift.shard) >= Some(gift.position)).then_some(())
    })
    .await;
}

/// The token carries the position of every followed row, which the query here does not show.
#[tokio::test]
async fn a_token_does_not_reveal_a_position_that_the_query_hides() {
    const QUERY: &str = r#"
        export const health = query({ who: t.key() }, (q, { who }) => q.from(player.without("at")).keys(who));"#;
    let source = Sources::single(&format!("{}{QUERY}", zonedb_script::DRIFTMERE));
    let game = zonedb_script::compile(&source, None).unwrap();
    let cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
    let (spy, victim) = (player(&cluster, Key(1)).await, player(&cluster, Key(2)).await);
    let _health = spy.subscribe("health", json!({ "who": 2 })).await.unwrap();

    let mut lengths = Vec::new();
    for hiding_place in [Point { x: 41_230, y: 87_650 }, Point { x: 10, y: 20 }] {
        let (x, y) = hiding_place.metres();
        let moved = victim.call("teleport", json!({ "to": { "x": x, "y": y } })).await.unwrap();
        let has_passed = |token: &Token| token.frontier.get(moved.shard) >= Some(moved.position);
        let look = async || spy.with_core(|core, _| core.token()).filter(has_passed);
        let seal = eventually("a token from after the move", look).await.seal;
        let fixed_width = [hiding_place.x.to_le_bytes(), hiding_place.y.to_le_bytes()].concat();
        for plain in [codec::encode(&hiding_place), fixed_width].iter().filter(|plain| plain.len() > 4) {
            assert!(!seal.windows(plain.len()).any(|window| window == plain), "{seal:?} holds {plain:?}");
        }
        lengths.push(seal.len());
    }
    assert_eq!(lengths[0], lengths[1], "the length of a token must not depend on the position");
}
