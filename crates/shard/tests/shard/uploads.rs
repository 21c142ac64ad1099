//! Uploads to the shared shard that race with other changes.

use crate::world::{GRID, Reports, World};
use zonedb_model::request::{Answer, Ask, Decline, Outcome, Request};
use zonedb_model::shared::Upload;
use zonedb_model::{Cells, Key, Position, RowId, TableId, Value};
use zonedb_shard::{Context, Limits, Shard};

const GAME: &str = r#"import { shared, t } from "zonedb";
export const ware = shared({ id: t.key(), price: t.u32() });
export const clock = shared({ id: t.key(), minute: t.u32() });"#;

/// Sets a row of the table, in an upload that was worked out at `base`. Returns whether it was taken.
fn upload(world: &mut World, shard: &mut Shard, table: &str, base: Position) -> bool {
    let World { schema, logic, wall, .. } = world;
    let (table, job) = (schema.table_named(table).unwrap(), shard.position().0);
    let cells = Cells::new([(table.columns[0].id, Value::Int(job as i64))]);
    let tables: [TableId; 1] = [table.id];
    let part =
        Upload::parts(job, base, &tables, vec![(RowId::new(table.id, Key(1)), Some(cells))], 1000).remove(0);
    let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask: Ask::Upload(part) };
    let mut context = Context { wall: *wall, game_version: 1, schema, logic: &mut **logic, shared: None };
    let result = shard.request(&mut context, &request).result;
    shard.tick(&mut context, &Reports::default());
    while let Some(batch) = shard.seal() {
        shard.commit(batch.last());
    }
    match result {
        Err(Decline::Early) => true,
        Ok(Answer::Done { outcome: Outcome::Rejected(why), .. }) if why == Upload::CONFLICT => false,
        other => panic!("{other:?}"),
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
