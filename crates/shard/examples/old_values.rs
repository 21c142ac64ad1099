//! A zone's past from old values in the log, against the same from a checkpoint, for a zone like `world.toml`'s.

// A measurement needs the clock that the crate itself may not read.
#![allow(clippy::disallowed_types)]

use std::time::Instant;
use zonedb_model::log::{Batch, LoneUpdate};
use zonedb_model::logic::{Entry, Host, Logic};
use zonedb_model::request::{Ask, Call, Request};
use zonedb_model::schema::{CallDef, Schema, Table};
use zonedb_model::{CallId, Cells, Grid, Key, Point, RowId, SessionId, ShardId, TableId, Timestamp, Value};
use zonedb_model::{FastMap, Sieve};
use zonedb_shard::{Context, Limits, Shard};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GRID: Grid = Grid { columns: 1, rows: 1, zone_mm: 1_000_000 };
const PLAYER: TableId = TableId(0);
const ROWS: u64 = 10_000;
const PLAYERS: u64 = 200;
const BATCHES_A_SECOND: usize = 190;

struct Walk;

impl Logic for Walk {
    fn run(&mut self, _: Entry, to: &Cells, host: &mut dyn Host) -> Result<Value, String> {
        let me = host.row();
        if host.get(me).is_some() {
            return host.update(me, to).map(|()| Value::Null);
        }
        for _ in 1..ROWS / PLAYERS {
            host.insert(
                PLAYER,
                None,
                to.view().patch(Cells::new([(zonedb_model::ColumnId(1), Value::Int(3))]).view()),
            )?;
        }
        let start =
            Cells::numbered([Value::Null, Value::Int(100), Value::Int(1000), Value::Bytes(vec![7; 32])]);
        host.insert(PLAYER, Some(me.key()), start.view().patch(to.view())).map(|_| Value::Null)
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
        settled_below: number,
        born: Timestamp(1 << 50),
    };
    Request { ticket: number, shard: ShardId(0), awaiting: None, ask: Ask::Call(call) }
}

type Rows = FastMap<RowId, Cells>;

fn updates(batch: &Batch) -> Vec<LoneUpdate<'_>> {
    let mut txns = &batch.txns[..];
    std::iter::from_fn(|| LoneUpdate::take(&mut txns)).collect()
}

fn picture(shard: &Shard) -> Rows {
    shard.picture(Sieve::ALL).1.map(|row| (row.id, row.cells)).collect()
}

fn undone(shard: &Shard, past: &[Batch]) -> Rows {
    let mut rows = picture(shard);
    for update in past.iter().rev().flat_map(|batch| updates(batch).into_iter().rev()) {
        rows.get_mut(&update.id).expect("it exists").replace(update.new.columns(), update.old);
    }
    rows
}

fn replayed(checkpoint: &[u8], log: &[Batch]) -> Rows {
    let mut shard = Shard::restore(ShardId(0), GRID, checkpoint).expect("it is whole");
    log.iter().for_each(|batch| shard.apply(batch).expect("it is the next"));
    picture(&shard)
}

/// The least of twenty tries, in microseconds.
fn time<T>(work: impl Fn() -> T) -> u128 {
    let once = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed().as_micros()
    };
    (0..20).map(once).min().expect("it ran")
}

fn main() {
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
    let mut context = Context { wall: Timestamp(1 << 50), schema: &schema, logic: &mut Walk };
    let (mut writer, mut follower) = (Shard::new(ShardId(0), GRID), Shard::new(ShardId(0), GRID));
    writer.lead(Limits::default(), 0);
    let mut number = 0;
    let mut batch = |calls: u64, players: u64| {
        for _ in 0..calls {
            number += 1;
            writer.request(&mut context, &request(number, players));
        }
        let batches: Vec<_> = std::iter::from_fn(|| writer.seal()).collect();
        writer.commit(writer.position());
        batches
    };
    batch(20 * PLAYERS, PLAYERS).iter().for_each(|batch| follower.apply(batch).expect("it is the next"));
    let checkpoint = follower.image().encode();
    let log: Vec<_> = (0..60 * BATCHES_A_SECOND).flat_map(|_| batch(2, PLAYERS)).collect();
    log.iter().for_each(|batch| follower.apply(batch).expect("it is the next"));

    let moves = log.len() * 2;
    let sum = |bytes: fn(&Batch) -> usize| log.iter().map(bytes).sum::<usize>() as f64 / moves as f64;
    println!(
        "a move: {:.1} bytes in the log, {:.1} on a feed, of which {:.1} are the old value",
        sum(|batch| batch.txns.len() + batch.stories.len() + batch.books.len()),
        sum(|batch| batch.txns.len()),
        sum(|batch| updates(batch).iter().map(|update| 1 + update.old.bytes().len()).sum()),
    );
    let rows = picture(&follower);
    let keep = || {
        log.iter().flat_map(updates).map(|it| rows[&it.id].view().only(it.new.columns())).collect::<Vec<_>>()
    };
    println!("working out and keeping old values: {} ns a move", time(keep) * 1000 / moves as u128);
    println!("a picture with no past: {} µs", time(|| picture(&follower)));
    for seconds in [2, 30, 58] {
        let (before, past) = log.split_at(log.len() - seconds * BATCHES_A_SECOND);
        assert!(undone(&follower, past) == replayed(&checkpoint, before));
        let (undoing, replaying) = (time(|| undone(&follower, past)), time(|| replayed(&checkpoint, before)));
        println!("{seconds} s back: {undoing} µs by undoing, {replaying} µs from a checkpoint 60 s old");
    }
}
