//! What a shard itself costs, without a script, Raft or a disk: `cargo run --release -p zonedb-shard --example shard_cost`.

// A measurement needs the clock that the crate itself may not read.
#![allow(clippy::disallowed_types)]

use std::time::Instant;
use zonedb_format::request::{Ask, Call, Request};
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::schema::{CallDef, Schema, Table};
use zonedb_model::{CallId, Cells, Grid, Key, Point, RowId, SessionId, ShardId, TableId, Timestamp, Value};
use zonedb_shard::{Context, Limits, Shard};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GRID: Grid = Grid { columns: 1, rows: 1, zone_mm: 1_000_000 };
const PLAYER: TableId = TableId(0);
const CALLS: u64 = 3_000_000;
const CALLS_PER_BATCH: u64 = 50;

struct Walk;

impl Logic for Walk {
    fn run(&mut self, _: Entry, to: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let me = host.row();
        if host.get(me).is_some() {
            host.update(me, to)?;
            return Ok(Value::Null);
        }
        let start =
            Cells::numbered([Value::Null, Value::Int(100), Value::Int(1000), Value::Bytes(vec![7; 32])]);
        host.insert(PLAYER, Some(me.key()), start.view().patch(to.view()))?;
        Ok(Value::Null)
    }
}

fn request(number: u64, players: u64) -> Request {
    let caller = Key(number.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) % players);
    let call = Call {
        id: CallId { caller, session: SessionId(caller.0 << 30), number },
        row: RowId::new(PLAYER, caller),
        name: "move".into(),
        args: Cells::numbered([Value::Point(Point { x: (number % 999_983) as i32, y: 1 })]),
        after: None,
        arrival: None,
        settled_below: number,
        born: Timestamp(1 << 50),
        searched: None,
        game_version: 1,
        claims: None,
    };
    Request { ticket: number, shard: ShardId(0), awaiting: None, ask: Ask::Call(call) }
}

fn measure(players: u64) {
    let schema = Schema {
        tables: vec![Table {
            id: PLAYER,
            name: "player".into(),
            key_name: "id".into(),
            columns: vec![],
            indexes: vec![],
        }],
        calls: vec![CallDef { name: "move".into(), params: vec![], table: PLAYER, key: None }],
        ..Schema::default()
    };
    let mut context = Context {
        wall: Timestamp(1 << 50),
        ticks_from: None,
        game_version: 1,
        schema: &schema,
        logic: &mut Walk,
        shared: None,
    };
    let (mut writer, mut follower) = (Shard::new(ShardId(0), GRID), Shard::new(ShardId(0), GRID));
    writer.lead(Limits::default(), 0);
    let (mut writing, mut following, mut bytes) = (0.0, 0.0, 0);
    for first in (1..CALLS).step_by(CALLS_PER_BATCH as usize) {
        let requests: Vec<_> =
            (first..first + CALLS_PER_BATCH).map(|number| request(number, players)).collect();
        let start = Instant::now();
        requests.iter().for_each(|request| _ = writer.request(&mut context, request));
        let batch = writer.seal().expect("calls were made");
        writer.commit(batch.last());
        let middle = Instant::now();
        follower.apply(&batch).expect("the batch is the next");
        writing += (middle - start).as_secs_f64();
        following += middle.elapsed().as_secs_f64();
        bytes += (batch.txns.len() + batch.stories.len() + batch.system_state.len()) as u64;
    }
    let start = Instant::now();
    let image = writer.image();
    let frozen = start.elapsed();
    let checkpoint = image.encode();
    let micros = |seconds: f64| seconds * 1e6 / CALLS as f64;
    println!(
        "{players} players: a move costs the writer {:.2} µs, a follower {:.2} µs and the log {} bytes; \
         an image takes {frozen:.1?}, and its checkpoint {:.1?} and {} bytes",
        micros(writing),
        micros(following),
        bytes / CALLS,
        start.elapsed() - frozen,
        checkpoint.len(),
    );
}

fn main() {
    [300, 30_000, 1_500_000].into_iter().for_each(measure);
}
