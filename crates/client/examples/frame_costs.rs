//! What a frame costs to encode and to apply, and how large it is: `cargo run --release --example frame_costs`.
//!
//! Many clients take turns, as bots do, so that their results are not all in the processor's cache.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;
use zonedb_client::{Config, Core, Observer};
use zonedb_model::*;
use zonedb_protocol::*;

const CLIENTS: usize = 1500;
const ROUNDS: u64 = 40;

/// Asks for row callbacks, and does nothing with them.
struct WithRows;

impl Observer for WithRows {
    const ROWS: bool = true;
    const OPS: bool = false;

    fn row(&mut self, _: SubscriptionId, _: RowId, old: Option<CellsRef>, new: Option<CellsRef>) {
        black_box((old, new));
    }
}

struct Load {
    rows: u64,
    ops: u64,
    patch: Cells,
}

impl Load {
    fn frame(&self, round: u64) -> Frame {
        let first = 100_000 + round * self.ops;
        let id = |index: u64| RowId::new(TableId(0), Key(20_000 + index * 7 % self.rows));
        let row =
            Cells::numbered([Value::Point(Point::default()), Value::Int(100), Value::Bytes(vec![0; 32])]);
        let mut ops = Vec::new();
        for index in 0..if round == 0 { self.rows } else { self.ops } {
            let at = At { shard: ShardId(5), position: Position(first + index + 1) };
            match round {
                0 => Op::Enter { id: id(index), cells: row.view() }.pack(ColumnSet::ALL, &mut ops),
                _ => _ = prepare_update(at, id(first + index), row.view(), self.patch.view(), &mut ops),
            }
        }
        Frame {
            frontier: [(ShardId(5), Position(first + self.ops))].into_iter().collect(),
            seal: vec![0; 32].into(),
            sections: vec![Section {
                subscription: SubscriptionId(1),
                fresh: round == 0,
                ops: Ops(ops.into()),
            }],
            ..Frame::default()
        }
    }

    /// The best round's nanoseconds an op in the gateway and in the client, and the last round's bytes an op.
    fn deliver(&self, features: Features, mut observer: impl Observer) -> [f64; 3] {
        let mut clients: Vec<_> = (0..CLIENTS).map(|_| subscribed()).collect();
        let mut handles: Vec<_> = (0..CLIENTS).map(|_| Handles::new(features)).collect();
        let (mut buffers, mut best) = (SectionBuffers::default(), [f64::MAX; 3]);
        for round in 0..ROUNDS {
            let (made, mut sent, start) = (self.frame(round), self.frame(round), Instant::now());
            for handles in &mut handles {
                sent.sections[0].ops = made.sections[0].ops.clone();
                handles.abbreviate(&mut sent, &mut buffers);
            }
            let (abbreviating, op_bytes) = (start.elapsed(), sent.sections[0].ops.0.len());
            let (bytes, start) = (codec::encode(&ServerMessage::Frame(sent)), Instant::now());
            clients.iter_mut().for_each(|client| client.on_bytes(Moment(0), &bytes, &mut observer));
            let [gateway, client] = [abbreviating, start.elapsed()]
                .map(|it| it.as_nanos() as f64 / (CLIENTS as u64 * self.ops) as f64);
            assert!(clients.iter().all(Core::is_connected));
            if round > 0 {
                best = [best[0].min(gateway), best[1].min(client), op_bytes as f64 / self.ops as f64];
            }
        }
        best
    }

    /// The best round's nanoseconds a frame, and its bytes.
    fn encode(&self, mut encode: impl FnMut(&ServerMessage, &mut Vec<u8>)) -> (u128, usize) {
        let (mut frame, mut out) = (self.frame(1), Vec::new());
        Handles::new(Features::default()).abbreviate(&mut frame, &mut SectionBuffers::default());
        let frame = ServerMessage::Frame(frame);
        let round = |_| {
            let start = Instant::now();
            for _ in 0..100 {
                out.clear();
                encode(black_box(&frame), &mut out);
            }
            start.elapsed().as_nanos() / 100
        };
        ((0..ROUNDS).map(round).min().unwrap(), out.len())
    }
}

fn subscribed() -> Core {
    let mut core = Core::new(Config::new(["ws://unused".to_owned()], 0));
    core.subscribe("view", Cells::default());
    core.go_online(Moment(0));
    core.on_open(Moment(0), core.latest_socket());
    let welcome = Welcome {
        caller: Key(1),
        credential: None,
        history: HistoryId(1),
        grid: Grid { columns: 3, rows: 3, zone_mm: 512_000 },
        time: Timestamp(0),
        game_version: 1,
        schema: Some(Arc::default()),
    };
    core.on_message(Moment(0), ServerMessage::Welcome(welcome.into()), &mut ());
    core
}

fn main() {
    let field = |id, name: &str, kind| schema::Field {
        id: ColumnId(id),
        name: name.into(),
        kind,
        optional: false,
        default: None,
    };
    let columns = vec![field(0, "at", schema::Type::Point), field(1, "hp", schema::Type::Key)];
    let table = schema::Table {
        id: TableId(0),
        name: "player".into(),
        key_name: "id".into(),
        columns,
        indexes: vec![],
    };
    let schema = schema::Schema { tables: vec![table], ..Default::default() };
    let (hit, step) = ((ColumnId(1), Value::Int(99)), (ColumnId(0), Value::Point(Point { x: 170, y: 190 })));
    for (name, rows, ops, patch) in
        [("hits", 50, 250, hit), ("steps", 100, 10, step.clone()), ("steps", 50, 36, step)]
    {
        let load = Load { rows, ops, patch: Cells::new([patch]) };
        let mut translator = json::Translator::new(SessionId(1));
        println!("{ops} {name} a frame, among {rows} rows");
        for (form, features) in [("full", Features::default()), ("short", Features::ALL)] {
            let ([gateway, client, bytes], [_, with_rows, _]) =
                (load.deliver(features, ()), load.deliver(features, WithRows));
            println!("  a {form} op: {bytes:.1} bytes, and {gateway:.1} ns to pick its form");
            println!("    {client:.0} ns to apply it, and {with_rows:.0} with row callbacks");
        }
        println!("  binary (ns, bytes): {:?}", load.encode(binary::encode));
        println!(
            "  JSON (ns, bytes): {:?}",
            load.encode(|frame, out| translator.encode(frame, &schema, out))
        );
    }
}
