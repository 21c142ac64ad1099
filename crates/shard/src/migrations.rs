//! The sweep, by which a writer migrates the rows that no run has written since a publish, and deletes those of dropped tables.
//!
//! A row's new cells and its new mark are one write. So a migration takes effect once for each row, whichever writer or
//! zone comes to it. Runs do not wait for the sweep: the runtime migrates each row that it reads, and `txn::migrating` logs
//! the migration of those that a run changes.

use crate::limits::BATCH_BYTES;
use crate::state::State;
use crate::state::sizes::length;
use crate::txn::context::Context;
use crate::txn::effects::Effects;
use crate::txn::migrating::plan_migration;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_model::RowId;
use zonedb_model::logic::{Entry, Suspended};
use zonedb_model::schema::Schema;

const ROWS_PER_TRANSACTION: usize = 256;
/// What the sweep rests for each row. It leaves a zone's followers and gateways at most 100,000 a second to apply.
const REST_PER_ROW: Duration = Duration::from_micros(10);
/// How soon it looks again if it may not run, or all the rows that it came to were condemned.
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Makes the sweep's next transaction, if one is due.
pub fn sweep(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let wall = context.wall;
    let Some(unmigrated) =
        writer.unmigrated.as_ref().filter(|it| it.next_deadline(wall).is_some_and(|at| at <= wall))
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
        rest += REST_PER_ROW;
        if context.schema.is_dropped(id.table()) {
            bytes += length(&state.rows[&id]);
            delete(&mut effects, id);
        } else {
            bytes += plan_migration(state, writer, context, id, &mut effects);
        }
    }
    let before = writer.tail.bytes();
    if !effects.writes.is_empty() {
        let mut tx = Transaction::new(state, writer, wall);
        tx.carry_out(effects.into(), context.schema);
        tx.finish(Cause::Migration);
    }
    let unmigrated = writer.unmigrated.as_mut().expect("only a new game removes it");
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
