//! The sweep, by which a writer migrates the rows that no run has written since a publish, and deletes those of dropped tables.
//!
//! A row's new cells and its new mark are one write. So a migration takes effect once for each row, whichever writer or
//! zone comes to it, and whether a run's write or the sweep comes first. Runs do not wait for the sweep, since the runtime
//! migrates each row that it reads.

use crate::limits::{BATCH_BYTES, shorten};
use crate::state::State;
use crate::state::sizes::length;
use crate::txn::context::Context;
use crate::txn::draft::Draft;
use crate::txn::effects::{Effects, Scene};
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_model::logic::{Entry, Logic, Suspended};
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Row, RowId, Timestamp, Value, rare};

const ROWS_PER_TRANSACTION: usize = 256;
/// What the sweep rests for each row. It leaves a zone's followers and gateways at most 100,000 a second to apply.
const REST_PER_ROW: Duration = Duration::from_micros(10);
/// How soon it looks again if it may not run, or all the rows that it came to were condemned.
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Makes the sweep's next transaction, if one is due.
pub fn sweep(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let wall = context.wall;
    let Some(mut unmigrated) =
        writer.unmigrated.take_if(|it| it.next_deadline(wall).is_some_and(|at| at <= wall))
    else {
        return;
    };
    let waiting = unmigrated.tables.values().flat_map(|backlog| &backlog.waiting);
    let is_held_up = state.is_busy() || context.logic.suspended(Entry::Migration) != Suspended::Nobody;
    let wanted = if is_held_up { 0 } else { ROWS_PER_TRANSACTION };
    let rows: Vec<_> = waiting.copied().filter(|id| !state.may_be_condemned(*id)).take(wanted).collect();
    let (mut effects, mut bytes) = (Effects::default(), 0);
    let mut rest = if rows.is_empty() { RETRY_AFTER } else { Duration::ZERO };
    for id in rows {
        if bytes >= BATCH_BYTES || context.logic.must_wait(Entry::Migration) {
            break;
        }
        let backlog = unmigrated.tables.get_mut(&id.table()).expect("the row is from a backlog");
        let row = Row { id, cells: state.rows[&id].clone() };
        (bytes, rest) = (bytes + length(&row.cells), rest + REST_PER_ROW);
        if backlog.evolution.is_dropped {
            delete(&mut effects, id);
            continue;
        }
        match migrated(state, writer, context.schema, context.logic, &row) {
            Ok(cells) => {
                bytes += length(&cells);
                effects.writes.insert(id, Some(cells));
            }
            Err(why) => {
                rare!("shard: a migration failed for a row");
                backlog.waiting.remove(&id);
                backlog.failed.insert(id);
                backlog.failure.get_or_insert_with(|| {
                    writer.log(format!("a migration failed on key {}: {why}", id.key()));
                    (id, why)
                });
            }
        }
    }
    writer.unmigrated = Some(unmigrated);
    let before = writer.tail.bytes();
    if !effects.writes.is_empty() {
        let mut tx = Transaction::new(state, writer, wall);
        tx.carry_out(effects.into(), context.schema);
        tx.finish(Cause::Migration);
    }
    let unmigrated = writer.unmigrated.as_mut().expect("it was put back");
    unmigrated.rest(wall, rest, writer.tail.bytes() - before);
    if unmigrated.next_deadline(wall).is_none() {
        // Messages may have been waiting for an index.
        writer.end_short_rests(state);
    }
}

/// Deletes a dropped table's row ahead of the sweep, because one of its timers is due.
pub fn delete_dropped(mut tx: Transaction, schema: &Schema, row: RowId) {
    let mut effects = Effects::default();
    delete(&mut effects, row);
    tx.carry_out(effects.into(), schema);
    tx.finish(Cause::Migration);
}

fn delete(effects: &mut Effects, row: RowId) {
    effects.writes.insert(row, None);
    effects.timers.insert(row, Vec::new());
}

/// A row's cells as they are stored once it has been through all its table's revisions.
pub fn migrated(
    state: &State,
    writer: &mut Writer,
    schema: &Schema,
    logic: &mut dyn Logic,
    row: &Row,
) -> Result<Cells, String> {
    let mut draft =
        Draft::new(state, writer, schema, Timestamp(0), Scene { row: row.id, ..Scene::default() });
    let result =
        logic.run(Entry::Migration, &row.cells, &mut draft).map_err(|error| shorten(error.reason))?;
    let Value::Struct(cells) = result else { return Err("the game's runtime cannot migrate rows".into()) };
    Ok(cells)
}
