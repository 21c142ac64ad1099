//! Scenes in which the client is sent the short forms, as a gateway and an edge write them.

use super::*;
use zonedb_protocol::binary::ServerCodec;
use zonedb_protocol::{Features, Handle, Handles, SectionBuffers, prepare_update, websocket};

/// The `Hello` of a new guest that has every feature.
const HELLO: [u8; 10] = [0, 0, 1, 1, 0, 0, 0, 0, 0, Features::ALL.0 as u8];

struct Server {
    scene: Scene,
    handles: Handles,
    codec: ServerCodec,
    out: Vec<u8>,
}

impl Server {
    /// Hero 1 is at `standing(1)` in the result of subscription 1.
    fn new(name: &str) -> Self {
        Self::of(Scene::connected(name, true))
    }

    fn of(scene: Scene) -> Self {
        let handles = Handles::new(Features::ALL);
        let mut server = Self { scene, handles, codec: ServerCodec::default(), out: Vec::new() };
        server.codec.decode(&HELLO).unwrap();
        server.scene.subscribe("near", json!({}));
        server.frame(frame(&[(0, 5), (1, 5)], [snapshot(1, 1)]));
        server
    }

    fn tell(&mut self, message: ServerMessage) {
        self.codec.put(&message, &mut Vec::new(), &mut self.out);
    }

    /// Returns the length of each WebSocket message.
    fn flush(&mut self) -> Vec<usize> {
        self.codec.flush(&mut self.out);
        let (out, mut lengths) = (std::mem::take(&mut self.out), Vec::new());
        let mut rest = &out[..];
        while let Some((_, payload)) = websocket::take_frame(&mut rest).unwrap() {
            lengths.push(payload.len());
            self.scene.receive_bytes(payload);
        }
        lengths
    }

    fn frame(&mut self, mut frame: Frame) -> Vec<usize> {
        self.handles.abbreviate(&mut frame, &mut SectionBuffers::default());
        self.tell(ServerMessage::Frame(frame));
        self.flush()
    }

    /// Sends a frame that has no seal, and these updates in subscription 1.
    fn updates(&mut self, positions: &[(u16, u64)], updates: &[(At, u64, Cells, Cells)]) -> Vec<usize> {
        self.frame(Frame {
            frontier: frontier(positions),
            sections: vec![prepared(1, updates)],
            ..Frame::default()
        })
    }

    fn place_of(&self, key: u64) -> Json {
        self.scene.last_step()["rows"][format!("1 hero {key}")]["at"].clone()
    }
}

fn prepared(id: u32, updates: &[(At, u64, Cells, Cells)]) -> Section {
    let mut ops = Vec::new();
    for (at, key, old, patch) in updates {
        prepare_update(*at, hero(*key), old.view(), patch.view(), &mut ops);
    }
    Section { subscription: SubscriptionId(id), fresh: false, ops: Ops(ops.into()) }
}

fn step(at: At, key: u64, from: i32, to: i32) -> (At, u64, Cells, Cells) {
    (at, key, standing(from), standing(to))
}

fn steps() -> Scene {
    let mut server = Server::new("steps of every size and unit");
    // Where each step leads, and the bytes of its op. A row is named again when its unit changes.
    let path = [
        (2, 17),
        (33, 4),
        (2, 4),
        (34, 5),
        (-221, 5),
        (35, 6),
        (4130, 6),
        (34, 15),
        (0, 5),
        (310, 17),
        (0, 4),
        (3100, 17),
        (-400_000, 6),
        (-431_000, 17),
        (3_000_000, 6),
    ];
    let mut from = 1;
    for (position, (to, bytes)) in (6..).zip(path) {
        let sent = server.updates(&[(0, position), (1, 5)], &[step(at(0, position), 1, from, to)]);
        assert_eq!(sent, [4 + bytes], "from {from} to {to}");
        assert_eq!(server.place_of(1), json!({ "x": f64::from(to) / 1000.0, "y": f64::from(-to) / 1000.0 }));
        from = to;
    }
    server.scene
}

fn shards_and_cells() -> Scene {
    let mut server =
        Server::new("short updates with cells, after long gaps, over a border and on a new gateway");
    let hurt = |hp| Cells::new([(ColumnId(1), Value::Int(hp))]);
    let far = 1 << 40;
    let updates = [
        (at(0, 6), 1, standing(1), hurt(2)),
        (at(0, 69), 1, standing(1), hurt(1)),
        step(at(0, 70), 1, 1, 2),
        (at(0, 134), 1, standing(2), standing(-2045).view().patch(hurt(200).view())),
        step(at(0, far), 1, -2045, -2046),
        step(at(1, 7), 1, -2046, -2047),
        step(at(1, 8), 1, -2047, -2048),
    ];
    server.updates(&[(0, far), (1, 8)], &updates);
    assert_eq!(server.updates(&[(0, far), (1, 80)], &[step(at(1, 72), 1, -2048, -2049)]), [8]);
    assert_eq!(server.updates(&[(0, far), (1, 145)], &[step(at(1, 145), 1, -2049, -2051)]), [10]);
    server.handles = Handles::new(Features::ALL);
    server.updates(&[(0, far), (1, 147)], &[step(at(1, 146), 1, -2051, 3), step(at(1, 147), 1, 3, 4)]);
    assert_eq!(
        server.scene.last_step()["rows"]["1 hero 1"],
        json!({ "id": 1, "at": { "x": 0.004, "y": -0.004 }, "hp": 200 })
    );
    server.scene
}

fn shared_handles() -> Scene {
    let mut server = Server::new("two rows with one handle, and one row in two results");
    let twin = (2..).find(|key| Handle::of(hero(*key)) == Handle::of(hero(1))).unwrap();
    server.scene.subscribe("mine", json!({}));
    let entry = section(1, false, &[Op::Enter { id: hero(twin), cells: standing(101).view() }]);
    server.frame(frame(&[(0, 5), (1, 5)], [entry, snapshot(2, 1)]));
    let own = [step(at(0, 6), 1, 1, 2), step(at(0, 9), 1, 2, 3), step(at(0, 10), 1, 3, 4)];
    let other = [step(at(0, 7), twin, 101, 102), step(at(0, 8), twin, 102, 103)];
    let both = [&own[..1], &other, &own[1..]].concat();
    server.frame(frame(&[(0, 10), (1, 5)], [prepared(1, &both), prepared(2, &own)]));
    assert_eq!([&server.place_of(1)["x"], &server.place_of(twin)["x"]], [0.004, 0.103]);
    server.frame(frame(&[(0, 10), (1, 5)], [section(1, false, &[Op::Leave { id: hero(twin) }])]));
    assert_eq!(server.updates(&[(0, 11), (1, 5)], &[step(at(0, 11), 1, 4, 5)]), [8]);
    assert_eq!(server.place_of(1)["x"], 0.005);
    server.scene
}

const ROOMS: &str = r#"import { onEvict, query, room, t, table } from "zonedb";
    export const hero = table({ id: t.key(), at: t.position(), hp: t.u8().default(100) });
    export const cave = room({ id: t.key() }).size(200, 100), hut = room({ id: t.key() }).size(5, 5);
    export const bat = table({ id: t.key(), at: t.position().orIn(cave, hut) });
    export const evicted = onEvict(bat, () => {});
    export const near = query({}, (q) => q.from(hero, bat).within(5).of(hero, q.caller));"#;

fn rooms() -> Scene {
    let mut server = Server::of(Scene::of_game("steps in rooms, and moves into and out of them", ROOMS));
    let schema = server.scene.schema.clone();
    let bats = schema.table_named("bat").unwrap();
    let place =
        |at: &Json| zonedb_protocol::json::arguments(&schema, &bats.columns, &json!({ "at": at })).unwrap();
    let inside = |table, key: u64, x| json!({ "table": table, "in": key, "x": x, "y": 0.25 });
    // Where each move leads, and whether it takes a short form. The two tables of rooms have a key in common.
    let path = [
        (inside("cave", 7, 0.002), false),
        (inside("cave", 7, 0.004), true),
        (inside("hut", 7, 0.005), false),
        (inside("hut", 7, 0.006), true),
        (inside("hut", Key::LIMIT - 1, 0.007), false),
        (inside("hut", Key::LIMIT - 1, 0.008), true),
        (json!({ "x": 0.009, "y": 0.25 }), false),
        (json!({ "x": 0.011, "y": 0.25 }), true),
    ];
    let (id, mut from) = (RowId::new(bats.id, Key(1)), place(&inside("cave", 7, 0.001)));
    server.frame(frame(&[(0, 5), (1, 5)], [section(1, false, &[Op::Enter { id, cells: from.view() }])]));
    for (position, (to, is_short)) in (6..).zip(path) {
        let (cells, mut ops) = (place(&to), Vec::new());
        prepare_update(at(0, position), id, from.view(), cells.view(), &mut ops);
        let sections = vec![Section { subscription: SubscriptionId(1), fresh: false, ops: Ops(ops.into()) }];
        let sent = server.frame(Frame {
            frontier: frontier(&[(0, position), (1, 5)]),
            sections,
            ..Frame::default()
        });
        assert_eq!((&server.scene.last_step()["rows"]["1 bat 1"]["at"], sent == [8]), (&to, is_short));
        from = cells;
    }
    server.scene
}

fn runs_of_answers() -> Scene {
    let mut server = Server::new("runs of answers, alone, with a frame, and before a malformed frame");
    (0..9).for_each(|_| _ = server.scene.call("ping", json!({})).wait(20));
    let commit = |number, position| {
        answer(
            number,
            Answer::Committed { shard: ShardId(1), position: Position(position), value: Value::Null },
        )
    };
    [commit(1, 1000), commit(2, 1001), commit(3, 17_000)].into_iter().for_each(|it| server.tell(it));
    assert_eq!(server.flush(), [8, 4]);
    [answer(4, Answer::Unknown), commit(5, 17_001), commit(6, 1 << 40)]
        .into_iter()
        .for_each(|it| server.tell(it));
    assert_eq!(server.updates(&[(0, 6), (1, 5)], &[step(at(0, 6), 1, 1, 2)]), [3, 2 + 6 + 21]);
    assert_eq!(server.scene.last_step()["events"][1], json!(["committed", 6, 1, 1u64 << 40, null]));
    let events = server.scene.receive_bytes(&[0x81, 0, 0x20]).last_step()["events"].clone();
    assert_eq!([&events[0][0], &events[1][0]], ["committed", "violation"]);
    server.scene.reconnect();
    server.scene
}

fn deflated_snapshot() -> Scene {
    let mut server = Server::new("a deflated snapshot of several slices, and then a damaged one");
    server.scene.subscribe("mine", json!({}));
    // No client keeps a column that its schema lacks, which keeps this scene short.
    let padding = Cells::new([(ColumnId(40), Value::Text("again and ".repeat(8000)))]);
    let cells = standing(7).view().patch(padding.view());
    let large =
        frame(&[(0, 5), (1, 6)], [section(2, true, &[Op::Enter { id: hero(1), cells: cells.view() }])]);
    let mut deflated = server.codec.begin_deflated(&large, &mut server.out).unwrap();
    while !deflated.write_slice(&mut Default::default(), &mut server.out) {}
    let lengths = server.flush();
    assert!(lengths.len() == 3 && lengths.iter().sum::<usize>() < 2000, "{lengths:?}");
    assert_eq!(server.updates(&[(0, 6), (1, 6)], &[step(at(0, 6), 1, 1, 2)]), [21]);
    assert_eq!(server.scene.last_step()["rows"]["2 hero 1"]["at"]["x"], 0.007);
    assert_eq!(server.scene.receive_bytes(&[10, 2, 0xff, 0xff, 1]).last_step()["events"][0][0], "violation");
    server.scene
}

fn bad_ops() -> impl Iterator<Item = Scene> {
    let hurt = Cells::new([(ColumnId(1), Value::Int(1))]);
    let moves = [step(at(0, 6), 1, 1, 2), step(at(0, 7), 1, 2, 3)];
    let cases = [
        ("a handle that was never given", section(1, false, &[]), 7),
        ("a step of a row that has no unit", prepared(1, &[(at(0, 6), 1, standing(1), hurt)]), 7),
        ("a short update beyond its frame", prepared(1, &moves[..1]), 6),
        ("a handle of a row that has left", section(1, false, &[Op::Leave { id: hero(1) }]), 7),
    ];
    cases.into_iter().map(move |(name, told, end)| {
        let mut server = Server::new(name);
        server.frame(frame(&[(0, 6), (1, 5)], [told]));
        let mut untold = frame(&[(0, 6), (1, 5)], [prepared(1, &moves[..1])]);
        server.handles.abbreviate(&mut untold, &mut SectionBuffers::default());
        assert_eq!(server.updates(&[(0, end), (1, 5)], &moves[1..]), [8]);
        assert_eq!(server.scene.last_step()["events"][0][0], "violation", "{name}");
        server.scene
    })
}

pub fn scenes() -> impl Iterator<Item = Scene> {
    [steps(), shards_and_cells(), shared_handles(), rooms(), runs_of_answers(), deflated_snapshot()]
        .into_iter()
        .chain(bad_ops())
}
