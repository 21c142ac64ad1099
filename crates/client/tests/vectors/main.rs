//! `clients/vectors.json`: what this client does in a set of scenes, for every other client to do too.
//!
//! After a deliberate change: `UPDATE_VECTORS=1 cargo test -p zonedb-client --test vectors`.

mod failover;
mod guests;
mod histories;
mod listening;
mod misfits;
mod ordered;
mod queue;
mod real_links;
mod recorder;
mod short_forms;
mod version_2;

use recorder::Scene;
use serde_json::{Value as Json, json};
use zonedb_model::{
    Cells, ColumnId, ColumnSet, Frontier, Key, Point, Position, RowId, ShardId, TableId, Value,
};
use zonedb_protocol::{
    Answer, At, Error, ErrorCode, Frame, Op, Ops, Reset, Section, ServerMessage, SubscriptionId,
};

const GAME: &str = r#"
import { call, onConnect, query, t, table } from "zonedb";
const all = { b: t.bool(), i: t.int(), f: t.float(), s: t.string(), y: t.bytes(), k: t.key(), p: t.point(),
  l: t.list(t.i32()), o: t.u8().optional(), d: t.string().default("usual") };
export const hero = table({ id: t.key(), at: t.position(), hp: t.u8().default(9).indexed(), gold: t.u32().default(5) });
export const thing = table({ name: t.key(), at: t.positionOrOwner(hero), ...all });
export const echo = call(hero, all, () => {}).addressedTo("k");
export const ping = call(hero, {}, () => {});
export const poke = call(hero, { note: t.string().optional(), who: t.key() }, () => {}).addressedTo("who");
export const hello = onConnect(hero, () => {});
export const near = query({ k: t.u8().optional() }, (q, { k }) =>
  q.from(hero.without("gold"), thing).where("hp", "<", 3).within(9).of(hero, q.caller).nearest(k));
export const mine = query({}, (q) => [q.from(hero).keys(q.caller), q.from(thing).ownedBy(hero, 7)]);
export const fixed = query({ only: t.list(t.string()) }, (q, { only }) => [
  q.from(hero).only(only).inside({ x: 0, y: 0 }, { x: 1, y: 1 }), q.from(thing).within(1).of({ x: 2, y: 2 })]);
"#;

fn hero(key: u64) -> RowId {
    RowId::new(TableId(0), Key(key))
}

fn at(shard: u16, position: u64) -> At {
    At { shard: ShardId(shard), position: Position(position) }
}

fn standing(x: i32) -> Cells {
    Cells::numbered([Value::Point(Point { x, y: -x })])
}

fn frontier(positions: &[(u16, u64)]) -> Frontier {
    let mut frontier = Frontier::default();
    positions.iter().for_each(|(shard, position)| frontier.set(ShardId(*shard), Position(*position)));
    frontier
}

fn section(id: u32, fresh: bool, ops: &[Op]) -> Section {
    let mut packed = Vec::new();
    ops.iter().for_each(|op| op.pack(ColumnSet::ALL, &mut packed));
    Section { subscription: SubscriptionId(id), fresh, ops: Ops(packed.into()) }
}

fn frame(positions: &[(u16, u64)], sections: impl Into<Vec<Section>>) -> Frame {
    let seal = format!("at {positions:?}").into();
    Frame { frontier: frontier(positions), seal, sections: sections.into(), ..Frame::default() }
}

fn snapshot(id: u32, key: u64) -> Section {
    section(id, true, &[Op::Enter { id: hero(key), cells: standing(1).view() }])
}

fn answer(number: u64, answer: Answer) -> ServerMessage {
    ServerMessage::Answer { number, answer }
}

fn committed(number: u64, value: Value) -> ServerMessage {
    answer(number, Answer::Committed { shard: ShardId(300), position: Position(number << 40), value })
}

fn error(code: ErrorCode) -> Error {
    Error::new(code, "no")
}

/// Connected, with hero 1 in the result of subscription 1.
fn watching(name: &str) -> Scene {
    let mut scene = Scene::connected(name, true);
    scene.subscribe("near", json!({})).frame(frame(&[(0, 5), (1, 5)], [snapshot(1, 1)]));
    scene
}

fn values() -> Scene {
    let mut scene = watching("every type of value, in arguments, rows and answers");
    let largest = Key::LIMIT as i64 - 1;
    for (number, int) in (1..).zip([0, 127, 128, -1, -65, largest, -largest]) {
        let args = json!({ "b": int > 0, "i": int, "f": int as f64 / 8.0, "s": "\u{feff}žluť 🦀", "y": "AP8=", "k": int.abs(),
            "p": { "x": -0.0005, "y": 999_999.999 }, "l": [1, -300], "o": null });
        scene.call("echo", args).receive(committed(number, Value::Int(int)));
    }
    let values = [
        Value::Bool(true),
        Value::Int(-largest),
        Value::Float(0.1),
        Value::Text("é".into()),
        Value::Bytes(vec![1, 2]),
    ];
    let more =
        [Value::Int(largest), Value::Point(Point { x: 1, y: i32::MIN }), Value::List(vec![Value::Int(-1)])];
    let cells = Cells::numbered([Value::Row(hero(Key::LIMIT - 1))].into_iter().chain(values).chain(more));
    let keys = [0, 31, 32, Key::FIRST_MINTED - 1, Key::FIRST_MINTED, Key::LIMIT - 1];
    let things = keys.map(|key| Op::Enter { id: RowId::new(TableId(1), Key(key)), cells: cells.view() });
    scene.subscribe("mine", json!({})).subscribe("fixed", json!({ "only": ["hero"] }));
    scene.frame(frame(&[(0, 5), (1, 5)], [snapshot(2, 1), section(3, true, &things)]));
    scene
}

fn changes() -> Scene {
    let mut scene = watching("changes, a shard that is left, a resume, pieces and an end");
    let (moved, hurt) = (standing(2), Cells::new([(ColumnId(1), Value::Int(1))]));
    let ops = [
        Op::Update { at: at(0, 6), id: hero(1), cells: moved.view() },
        Op::Insert { at: at(1, 7), id: hero(2), cells: moved.view() },
        Op::Update { at: at(0, 6), id: hero(1), cells: hurt.view() },
        Op::Remove { at: at(1, 8), id: hero(2) },
        Op::Enter { id: hero(3), cells: moved.view() },
        Op::Leave { id: hero(1) },
    ];
    scene.frame(Frame { left: frontier(&[(1, 9)]), ..frame(&[(0, 6), (200, 1)], [section(1, false, &ops)]) });
    scene.receive(ServerMessage::Stalled(vec![ShardId(200)])).receive(ServerMessage::Stalled(vec![]));
    scene.step("save").step("closed").subscribe("mine", json!({})).reconnect();
    scene.in_pieces(ServerMessage::Frame(frame(&[(0, 7), (200, 1)], [snapshot(2, 1)])));
    scene.step("closed").unsubscribe(1).reconnect();
    scene.frame(Frame { ended: vec![SubscriptionId(1)], ..frame(&[(0, 7), (200, 2)], []) });
    scene.step("restore").step("online").step("open").step("discard").step("online").step("open");
    scene
}

fn entries_between_changes() -> Scene {
    let mut scene = watching("rows enter and leave between changes");
    let [first, second, third] = [2, 3, 4].map(standing);
    let ops = [
        Op::Update { at: at(0, 6), id: hero(1), cells: first.view() },
        Op::Enter { id: hero(2), cells: first.view() },
        Op::Update { at: at(1, 6), id: hero(2), cells: second.view() },
        Op::Leave { id: hero(1) },
        Op::Enter { id: hero(1), cells: second.view() },
        Op::Update { at: at(0, 8), id: hero(1), cells: third.view() },
        Op::Leave { id: hero(2) },
        Op::Insert { at: at(1, 8), id: hero(2), cells: third.view() },
        Op::Enter { id: hero(3), cells: first.view() },
        Op::Remove { at: at(0, 9), id: hero(3) },
        Op::Leave { id: hero(1) },
    ];
    scene.frame(frame(&[(0, 9), (1, 8)], [section(1, false, &ops)]));
    scene
}

/// Each ends with the only violation in it.
fn disbelieved_tokens() -> [Scene; 3] {
    let left = |frontier, left| Frame { left: frame(left, []).frontier, ..frame(frontier, []) };
    let disbelieved = |name| {
        let mut scene = watching(name);
        scene.frame(left(&[(0, 90), (1, 5)], &[(2, 7)])).step("closed").reconnect();
        scene.frame(Frame { reset: Some(Reset::BadToken), ..frame(&[(1, 1)], [snapshot(1, 3)]) });
        scene
    };
    let mut rejoins = disbelieved("a bad token's shard may join lower, but only once");
    rejoins.frame(frame(&[(0, 60), (1, 1)], [])).frame(left(&[(1, 1)], &[(0, 60)]));
    rejoins.frame(frame(&[(0, 59), (1, 1)], []));
    let mut reconnects = disbelieved("a bad token's positions bind the next gateway");
    reconnects.step("closed").reconnect();
    reconnects.frame(frame(&[(0, 60), (1, 1)], []));
    let mut floored = disbelieved("the floors that went with a bad token bind this one");
    floored.frame(frame(&[(1, 1), (2, 6)], []));
    [rejoins, reconnects, floored]
}

fn resets() -> Scene {
    let mut scene = watching("resets, failed subscriptions, a new game and another world");
    for reset in [Reset::Expired, Reset::Redefined] {
        scene.frame(Frame { reset: Some(reset), ..frame(&[(0, 50)], [snapshot(1, 2)]) });
    }
    scene.subscribe("mine", json!({}));
    scene
        .receive(ServerMessage::SubscriptionFailed { id: SubscriptionId(2), error: error(ErrorCode::Limit) });
    let schema = scene.schema.clone();
    scene.receive(ServerMessage::Game { version: 2, schema }).step("closed").wait(0).step("open").welcome(8);
    scene.step("open").welcome(8);
    scene.frame(Frame { reset: Some(Reset::BadToken), ..frame(&[(0, 1)], [snapshot(1, 3)]) });
    scene.receive(ServerMessage::SubscriptionFailed {
        id: SubscriptionId(1),
        error: error(ErrorCode::UnknownName),
    });
    scene.frame(frame(&[(0, 2)], [])).step("closed").reconnect();
    scene
}

fn failed_exchange() -> Scene {
    let mut scene = Scene::connected("a call fails after it has asked", true);
    scene.call("ping", json!({})).step("closed").reconnect();
    scene.receive(answer(
        1,
        Answer::Failed { shard: ShardId(2), position: Position(7), reason: "sold".into() },
    ));
    scene.step("closed").reconnect();
    scene
}

fn calls(resend: bool) -> Scene {
    let mut scene = Scene::connected(&format!("calls through a reconnect, with resend {resend}"), resend);
    for _ in 0..5 {
        scene.call("ping", json!({})).wait(3);
    }
    let rejected = Answer::Rejected { shard: ShardId(2), position: Position(4), reason: "no".into() };
    scene.receive(answer(2, rejected)).receive(answer(3, Answer::Refused(error(ErrorCode::Overloaded))));
    scene.step("closed").call("ping", json!({})).reconnect();
    scene
        .receive(committed(1, Value::List(vec![Value::Null, Value::Float(0.5)])))
        .receive(committed(1, Value::Null));
    scene
        .receive(answer(4, Answer::Refused(error(ErrorCode::Unavailable))))
        .receive(answer(5, Answer::Unknown));
    scene.step("offline").call("ping", json!({})).wait(59_999).wait(1);
    scene
}

/// Every gateway says the same time in its welcome, so after a long wait the next one's clock is far behind.
fn births(name: &str, first_answer: Option<ServerMessage>) -> Scene {
    let mut scene =
        Scene::connected(&format!("a clock that is far behind, after a call that is {name}"), true);
    for _ in 0..30 {
        scene.wait(1400).receive(ServerMessage::Heartbeat);
    }
    scene.call("ping", json!({}));
    first_answer.into_iter().for_each(|answer| _ = scene.receive(answer));
    scene.step("closed").reconnect().call("ping", json!({}));
    scene.receive(answer(2, Answer::Refused(error(ErrorCode::Clock))));
    scene
}

/// The third call waits for the first, and is then born by the new clock.
fn births_of_overlapping_calls() -> Scene {
    let mut scene = births("answered only after another has been made", None);
    scene.call("ping", json!({})).receive(committed(1, Value::Null));
    scene
}

fn connections() -> Scene {
    let mut scene = watching("pings, silence, hand-overs and goodbyes");
    for _ in 0..7 {
        scene.wait(1499).receive(ServerMessage::Heartbeat);
    }
    let redirect = || ServerMessage::Redirect { url: "ws://other".into() };
    scene.receive(redirect()).step("open").welcome(7).wait(1500).wait(0).wait(1999).wait(1).reconnect();
    scene.receive(ServerMessage::Redirect { url: "ws://first".into() }).step("open").welcome(7);
    scene.receive(redirect()).step("closed").reconnect().receive(redirect()).step("open");
    scene.receive(ServerMessage::Goodbye(error(ErrorCode::Idle))).reconnect();
    scene.receive(ServerMessage::Goodbye(error(ErrorCode::Expired))).reconnect();
    scene.receive(ServerMessage::Goodbye(error(ErrorCode::Unauthorized))).wait(5000);
    scene
}

fn overload() -> Scene {
    let mut scene = watching("a client that is shed keeps its rows, token and calls, and may be reset later");
    scene.call("ping", json!({}));
    for _ in 0..3 {
        scene.receive(ServerMessage::Goodbye(error(ErrorCode::Overloaded))).wait(0).step("open");
    }
    scene.welcome(7).receive(committed(1, Value::Null)).frame(frame(&[(0, 6), (1, 5)], []));
    scene.frame(Frame { reset: Some(Reset::Expired), ..frame(&[(0, 9), (1, 9)], [snapshot(1, 2)]) });
    scene
}

fn accounts() -> [Scene; 3] {
    let mut renewed = watching("a renewed credential: calls wait to hear that it names the same player");
    renewed.call("ping", json!({})).step("closed").credential("renewed").wait(0).step("open");
    renewed.call("ping", json!({})).welcome(7).step("closed").reconnect();

    let mut other = watching("a credential of another player: the first one's calls and rows end");
    other.call("ping", json!({})).step("closed").call("ping", json!({})).credential("another's");
    other.caller = Key(2);
    other.reconnect().frame(Frame { reset: Some(Reset::BadToken), ..frame(&[(0, 6)], [snapshot(1, 2)]) });
    other.call("ping", json!({})).step("closed").reconnect();

    let mut empty = watching("an empty credential leaves the player who it was");
    empty.step("closed").credential("").reconnect();
    [renewed, other, empty]
}

fn restores() -> [Scene; 4] {
    let restarted = |name, caller, args| {
        let mut scene = watching(&format!("a token restored in a new client, {name}"));
        scene.caller = Key(caller);
        scene.step("save").restart().subscribe("near", args).step("restore").step("online");
        scene.step("open").welcome(7);
        scene
    };
    let mut same = restarted("with the same query", 1, json!({}));
    same.frame(frame(&[(0, 6), (1, 5)], []));
    let mut other_query = restarted("whose first query is another", 1, json!({ "k": 2 }));
    other_query.frame(frame(&[(0, 6)], [snapshot(1, 2)]));
    let mut other_player = restarted("of another player", 2, json!({}));
    other_player.frame(frame(&[(0, 6)], [snapshot(1, 2)]));
    let mut unwanted = watching("a token restored in a new client, before it subscribes");
    unwanted.step("save").restart().step("restore").subscribe("near", json!({ "k": 2 }));
    unwanted.step("online").step("open").welcome(7);
    unwanted.frame(Frame { ended: vec![SubscriptionId(1)], ..frame(&[(0, 6), (1, 5)], [snapshot(2, 2)]) });
    [same, other_query, other_player, unwanted]
}

fn publishes() -> [Scene; 6] {
    let published = |name, old, new| {
        let sources = zonedb_script::Sources::single(&GAME.replace(old, new));
        let schema = zonedb_script::compile(&sources, None).unwrap().schema.into();
        let mut scene = watching(name);
        scene.receive(ServerMessage::Game { version: 2, schema });
        scene
    };
    let reset =
        |sections: Vec<Section>| Frame { reset: Some(Reset::Redefined), ..frame(&[(0, 6)], sections) };
    let mut revealed =
        published("a revealed column is absent until the reset", r#"hero.without("gold")"#, "hero");
    let rich = Cells::numbered([Value::Point(Point::default()), Value::Int(2), Value::Int(70)]);
    revealed.frame(reset(vec![section(1, true, &[Op::Enter { id: hero(1), cells: rich.view() }])]));
    let mut dropped =
        published("a dropped query's rows are deleted", "export const near", "export const close");
    dropped.receive(ServerMessage::SubscriptionFailed {
        id: SubscriptionId(1),
        error: error(ErrorCode::UnknownName),
    });
    dropped.frame(reset(vec![]));
    let mut partial =
        published("a redefined query's result is replaced alone", r#"hero.without("gold")"#, "hero");
    partial.subscribe("mine", json!({})).frame(frame(&[(0, 6), (1, 5)], [snapshot(1, 1), snapshot(2, 1)]));
    partial.frame(frame(&[(0, 7), (1, 5)], [snapshot(1, 2)])).step("closed").reconnect();
    partial.frame(frame(&[(0, 8), (1, 5)], []));

    let mut missed = watching("a client that comes back to a redefined or dropped query has not resumed");
    missed.step("closed").reconnect().frame(frame(&[(0, 6), (1, 5)], [snapshot(1, 2)]));
    let failure =
        ServerMessage::SubscriptionFailed { id: SubscriptionId(1), error: error(ErrorCode::UnknownName) };
    missed.step("closed").reconnect().receive(failure.clone()).frame(frame(&[(0, 7), (1, 5)], []));

    let mut renamed =
        published("a failed query's rows leave under their old table's name", "hero", "champion");
    renamed.receive(failure).frame(frame(&[(0, 6), (1, 5)], []));

    let dropping = |position| Frame { ended: vec![SubscriptionId(1)], ..frame(&[(0, position), (1, 5)], []) };
    let mut put_off = watching("a dropped result's snapshot follows, and may cross an unsubscribe");
    put_off.frame(dropping(6)).frame(frame(&[(0, 7), (1, 5)], [snapshot(1, 2)]));
    put_off.unsubscribe(1).frame(dropping(8)).frame(frame(&[(0, 9), (1, 5)], [snapshot(1, 3)]));
    assert!(!put_off.last_step().to_string().contains("violation"));
    put_off.frame(dropping(10));
    [revealed, dropped, partial, missed, renamed, put_off]
}

fn stops() -> [Scene; 4] {
    let mut stopped = watching("a stop fails the subscriptions that have never been ready, and new ones");
    stopped.subscribe("mine", json!({})).receive(ServerMessage::Goodbye(error(ErrorCode::Unauthorized)));
    stopped.subscribe("mine", json!({})).step("online").subscribe("mine", json!({})).step("open");

    let limit = || ServerMessage::Goodbye(error(ErrorCode::Limit));
    let mut evicted = watching("a client that is evicted twice within a minute stops");
    evicted.receive(limit()).wait(0).step("open").receive(limit()).wait(60_000).step("open").welcome(7);
    evicted.receive(limit()).wait(59_999).step("open").welcome(7).receive(limit()).wait(5000);

    let mut kicked = watching("a client that the game has kicked does not come back");
    kicked.receive(ServerMessage::Goodbye(error(ErrorCode::Forbidden))).wait(5000);

    let mut calling = watching("a stop ends the unanswered calls, and new ones are refused at once");
    calling.call("ping", json!({})).receive(ServerMessage::Goodbye(error(ErrorCode::Forbidden)));
    calling.call("ping", json!({}));
    [stopped, evicted, kicked, calling]
}

fn slow_starts() -> [Scene; 2] {
    let mut credential = watching("the wait for a credential does not count against the gateway");
    credential.step("closed").wait(0).awaiting_credential(true).wait(2500);
    credential.awaiting_credential(false).wait(1999).wait(1);

    let mut token = watching("a large token gets longer to be sent after each failure, up to 1 s for 4 KiB");
    token.frame(Frame { seal: vec![0; 2 * 4096].into(), ..frame(&[(0, 5), (1, 5)], []) }).step("closed");
    token.wait(0).step("open").wait(2999).wait(1).wait(0).step("open").wait(3999).wait(1);
    [credential, token]
}

fn rare_seals() -> Scene {
    let mut scene = watching("a short seal replaces only the end of the one that is kept");
    for (position, seal) in (6..).zip(["", "state, tag no 1", "tag no 2", "", "nine long"]) {
        scene.frame(Frame { seal: seal.into(), ..frame(&[(0, position), (1, 5)], []) });
        scene.step("closed").reconnect();
    }
    scene
}

fn bad_arguments() -> Scene {
    let mut scene = Scene::connected("arguments of which some part would be lost are not sent", true);
    let good = json!({ "b": true, "i": 0, "f": 0.5, "s": "", "y": "AA==", "k": 1, "p": { "x": 1, "y": 2 }, "l": [] });
    let changes = [
        ("p", json!({ "x": 1, "y": 2, "z": 3 })),
        ("p", json!({ "x": 1, "y": 2, "w": null })),
        ("q", json!(1)),
        ("i", json!(0.5)),
    ];
    for (name, value) in changes {
        let mut args = good.clone();
        args[name] = value;
        scene.bad_call("echo", args);
    }
    scene.bad_call("ping", json!(5)).bad_call("ping", json!([])).call("echo", good);
    scene
}

fn violations() -> impl Iterator<Item = Scene> {
    let cells = standing(3);
    let update = |position, key| Op::Update { at: at(0, position), id: hero(key), cells: cells.view() };
    let changing = |ops: &[Op]| frame(&[(0, 9), (1, 5)], [section(1, false, ops)]);
    let enter = |key| Op::Enter { id: hero(key), cells: cells.view() };
    let cut_short = Section { ops: Ops(vec![1].into()), ..section(1, false, &[]) };
    let broken = [
        ("a position goes back", frame(&[(0, 4), (1, 5)], [])),
        ("a shard is dropped", frame(&[(0, 5)], [])),
        ("a change comes again", changing(&[update(5, 1)])),
        ("two changes are swapped", changing(&[update(8, 1), update(7, 1)])),
        ("a change is beyond the frame", changing(&[update(10, 1)])),
        ("two changes are swapped around an entry", changing(&[update(8, 1), enter(2), update(7, 1)])),
        ("a row changes after it has left", changing(&[Op::Leave { id: hero(1) }, update(6, 1)])),
        (
            "a snapshot has a change",
            Frame {
                reset: Some(Reset::Expired),
                ..frame(&[(0, 9), (1, 5)], [section(1, true, &[enter(1), update(6, 1)])])
            },
        ),
        ("a row comes twice", changing(&[enter(1)])),
        ("a row that is lacking changes", changing(&[update(6, 2)])),
        ("a snapshot comes unasked", frame(&[(0, 5), (1, 5)], [snapshot(1, 2), snapshot(9, 1)])),
        ("an op is cut short", frame(&[(0, 5), (1, 5)], [cut_short])),
    ];
    broken.into_iter().map(|(name, frame)| {
        let mut scene = watching(&format!("a violation: {name}"));
        scene.frame(frame).reconnect();
        scene
    })
}

/// Call 1 to another player stays unanswered. Only later calls to that player are held to it.
fn settling() -> Scene {
    let mut scene = Scene::connected("each_row_settles_its_own_calls", true);
    scene.call("poke", json!({ "who": 9 })).call("ping", json!({}));
    scene.call("poke", json!({ "note": "the caller's own row", "who": 1 }));
    scene.receive(committed(2, Value::Null)).call("ping", json!({})).call("poke", json!({ "who": 9 }));
    scene.step("closed").reconnect();
    scene.receive(committed(1, Value::Null)).call("poke", json!({ "who": 9 }));
    scene
}

#[test]
fn the_shared_vectors_are_what_this_client_does() {
    // Scenes are large, and a chain of their arrays would overflow the stack.
    let mut scenes = vec![
        values(),
        changes(),
        resets(),
        calls(true),
        calls(false),
        failed_exchange(),
        connections(),
        overload(),
    ];
    scenes.extend([
        births("pending", None),
        births_of_overlapping_calls(),
        births("unknown", Some(answer(1, Answer::Unknown))),
        births("committed", Some(committed(1, Value::Null))),
    ]);
    scenes.extend([entries_between_changes()]);
    scenes.extend(disbelieved_tokens());
    scenes.extend(violations());
    scenes.extend(accounts());
    scenes.extend(restores());
    scenes.extend(publishes());
    scenes.extend(stops());
    scenes.extend(slow_starts());
    scenes.extend([bad_arguments(), settling(), rare_seals()]);
    scenes.extend(failover::scenes());
    scenes.extend(real_links::scenes());
    scenes.extend(version_2::scenes());
    scenes.extend([ordered::scene()]);
    scenes.extend(histories::scenes());
    scenes.extend(short_forms::scenes());
    scenes.extend(misfits::scenes());
    scenes.extend(guests::scenes());
    scenes.extend(queue::scenes());
    scenes.extend(listening::scenes());
    let scenes: Vec<_> = scenes.into_iter().map(|scene| scene.finish()).collect();
    let text = format!("[\n{}\n]\n", scenes.join(",\n"));
    serde_json::from_str::<Json>(&text).unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == text,
        "the client or the protocol has changed: see this file's head"
    );
}
