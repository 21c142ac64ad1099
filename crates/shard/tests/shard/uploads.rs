//! Uploads to the shared shard that race with other changes.

use crate::world::{GRID, Reports, World};
use zonedb_format::request::{Answer, AroundLoad, Ask, Decline, Outcome, Request};
use zonedb_format::shard::timers::Timer;
use zonedb_format::shared::Upload;
use zonedb_model::{Cells, Key, Position, RowId, TableId, Timestamp, Value};
use zonedb_shard::{Context, Limits, Shard};

const GAME: &str = r#"import { shared, t } from "zonedb";
export const ware = shared({ id: t.key(), price: t.u32() });
export const clock = shared({ id: t.key(), minute: t.u32() });"#;

/// Sets a row of the table, in an upload that was worked out at `base`. Returns whether it was taken.
fn upload(world: &mut World, shard: &mut Shard, table: &str, base: Position) -> bool {
    upload_rows(world, shard, &[(table, 1)], base)
}

/// The same for so many rows of each table. The shard then has one turn to apply them.
fn upload_rows(world: &mut World, shard: &mut Shard, counts: &[(&str, u64)], base: Position) -> bool {
    let World { schema, logic, wall, .. } = world;
    let (job, mut tables, mut edits) = (shard.position().0, Vec::<TableId>::new(), Vec::new());
    for &(name, count) in counts {
        let table = schema.table_named(name).unwrap();
        let cells = Cells::new([(table.columns[0].id, Value::Int(job as i64))]);
        tables.push(table.id);
        edits.extend((1..=count).map(|key| (RowId::new(table.id, Key(key)), Some(cells.clone()))));
    }
    let mut context =
        Context { wall: *wall, ticks_from: None, game_version: 1, schema, logic: &mut **logic, shared: None };
    let send = |part| {
        let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask: Ask::Upload(part) };
        shard.request(&mut context, &request).result
    };
    let mut results = Vec::from_iter(Upload::parts(job, base, &tables, edits, 1000).into_iter().map(send));
    take_turn(shard, &mut context);
    match results.pop().unwrap() {
        Err(Decline::Early) => true,
        Ok(Answer::Done { outcome: Outcome::Rejected(why), .. }) if why == Upload::CONFLICT => false,
        other => panic!("{other:?}"),
    }
}

fn take_turn(shard: &mut Shard, context: &mut Context) {
    shard.tick(context, &Reports::default());
    while let Some(batch) = shard.seal() {
        shard.commit(batch.last());
    }
}

#[test]
fn an_upload_conflicts_only_with_changes_of_its_own_tables() {
    let (mut world, mut shard) = (World::running(GAME), Shard::new(GRID.shared_shard(), GRID));
    shard.lead(Limits::default(), 0);
    assert!(upload(&mut world, &mut shard, "clock", Position(0)));
    let base = shard.shared_version();
    assert!(upload(&mut world, &mut shard, "clock", base));
    assert!(upload(&mut world, &mut shard, "ware", base), "a change of another table was in its way");
    assert!(!upload(&mut world, &mut shard, "ware", base));

    // A new writer does not know which tables its predecessors have changed.
    shard.step_down();
    shard.lead(Limits::default(), 0);
    assert!(!upload(&mut world, &mut shard, "ware", base));
    let base = shard.shared_version();
    assert!(upload(&mut world, &mut shard, "clock", base));
    assert!(upload(&mut world, &mut shard, "ware", base));
}

/// Bug logic-511.
#[test]
fn an_upload_conflicts_with_what_an_earlier_writer_has_applied_of_an_unfinished_one() {
    let (mut world, mut shard) = (World::running(GAME), Shard::new(GRID.shared_shard(), GRID));
    shard.lead(Limits::default(), 0);
    assert!(upload(&mut world, &mut shard, "clock", Position(0)));
    let base = shard.shared_version();
    assert!(upload_rows(&mut world, &mut shard, &[("ware", 1), ("clock", 50_000)], base));
    assert_eq!(shard.shared_version(), base, "one turn has applied it all");
    shard.step_down();
    shard.lead(Limits::default(), 0);
    while shard.shared_version() == base {
        world.lend(GRID.shards().next().unwrap(), |_, context| take_turn(&mut shard, context));
    }
    assert!(!upload(&mut world, &mut shard, "ware", base), "it was worked out from rows that have changed");
    let base = shard.shared_version();
    assert!(upload(&mut world, &mut shard, "ware", base));
}

/// Bug leads-5. After a conflict, the operator would make its change a second time.
#[test]
fn an_upload_that_has_been_applied_is_never_told_of_a_conflict() {
    let (mut world, mut shard) = (World::running(GAME), Shard::new(GRID.shared_shard(), GRID));
    shard.lead(Limits::default(), 0);
    let table = world.schema.table_named("ware").unwrap();
    let edit = (RowId::new(table.id, Key(1)), Some(Cells::new([(table.columns[0].id, Value::Int(7))])));
    let ask = Ask::Upload(Upload::parts(u64::MAX, Position(0), &[table.id], vec![edit], 1000).remove(0));
    let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask };
    let send = |world: &mut World, shard: &mut Shard| {
        let mut result = None;
        world.lend(GRID.shards().next().unwrap(), |_, context| {
            result = Some(shard.request(context, &request).result);
            take_turn(shard, context);
        });
        result.unwrap()
    };
    assert_eq!(send(&mut world, &mut shard), Err(Decline::Early));
    let position = shard.shared_version();
    let done = Answer::Done {
        shard: shard.id(),
        position,
        outcome: Outcome::Committed(Value::Int(position.0 as i64)),
    };
    for (others, answer) in [(1, done.clone()), (1022, done), (1, Answer::Unknown)] {
        for _ in 0..others {
            let base = shard.shared_version();
            assert!(upload(&mut world, &mut shard, "ware", base));
        }
        assert_eq!(send(&mut world, &mut shard), Ok(answer));
    }
}

#[test]
fn an_uploads_timers_take_effect_with_its_version_whoever_finishes_it() {
    const ROWS: u64 = 50_000;
    let (mut world, mut shard) = (World::running(GAME), Shard::new(GRID.shared_shard(), GRID));
    shard.lead(Limits::default(), 0);
    let table = world.schema.table_named("ware").unwrap().clone();
    let rows = (1..=ROWS).map(|key| RowId::new(table.id, Key(key)));
    let edits =
        rows.clone().map(|row| (row, Some(Cells::new([(table.columns[0].id, Value::Int(7))])))).collect();
    let timer = Timer {
        handler: "end".into(),
        args: Cells::default(),
        due: Timestamp(1 << 60),
        repeat_micros: None,
        unfired: Default::default(),
        payer: None,
    };
    for part in Upload::parts(1, Position(0), &[table.id], edits, 100_000) {
        let ask = match part.is_last {
            true => Ask::AroundLoad(AroundLoad::EndUpload {
                part,
                timers: rows.clone().map(|it| (it, vec![timer.clone()])).collect(),
            }),
            false => Ask::Upload(part),
        };
        let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask };
        world.lend(GRID.shards().next().unwrap(), |_, context| _ = shard.request(context, &request));
    }
    let timed = |shard: &Shard| zonedb_shard::timers_at_cut(std::slice::from_ref(shard)).len() as u64;
    while shard.shared_version() == Position(0) {
        assert_eq!(timed(&shard), ROWS);
        world.lend(GRID.shards().next().unwrap(), |_, context| take_turn(&mut shard, context));
        shard.step_down();
        shard.lead(Limits::default(), 0);
    }
    assert_eq!(timed(&shard), ROWS);
}
