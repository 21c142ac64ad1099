//! Makes a row's migration a transaction of its own, before any run changes or deletes that row.
//!
//! A gateway runs no script, so it learns a migrated value only from the log. If a run's write carried the migration, no
//! subscription could be told what the row was before that run. A run whose plan changes rows that are behind is therefore
//! given up. Those rows are migrated, and the run is made again. It reads the same values and draws the same random numbers,
//! so it then changes the same rows.

use crate::limits::{BYTES_PER_TRANSACTION, MIGRATING_FOR_A_RUN_MAX, shorten};
use crate::state::State;
use crate::state::sizes::length;
use crate::txn::completing::Obstacle;
use crate::txn::context::Context;
use crate::txn::draft::Draft;
use crate::txn::effects::{Effects, Scene};
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::shard::mail::DeferredTask;
use zonedb_model::logic::{Entry, Fault, Logic};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Row, RowId, Timestamp, Value, rare};

/// A row's cells as they are stored once it has been through all its table's revisions.
pub fn migrated(
    state: &State,
    writer: &mut Writer,
    schema: &Schema,
    logic: &mut dyn Logic,
    row: &Row,
) -> Result<Cells, String> {
    writer.rotation.runs += 1;
    let mut draft =
        Draft::new(state, writer, schema, Timestamp(0), Scene { row: row.id, ..Scene::default() });
    let result = logic.run(Entry::Migration, &row.cells, &mut draft).map_err(|error| shorten(error.reason));
    let result = result.inspect_err(|why| logic.on_fault(Entry::Migration, Fault::Failed(why)))?;
    let Value::Struct(cells) = result else { return Err("the game's runtime cannot migrate rows".into()) };
    Ok(cells)
}

/// Adds the migration of a row that is behind to `effects`, or records that it fails. Returns the bytes that it has handled.
pub fn plan_migration(
    state: &State,
    writer: &mut Writer,
    context: &mut Context,
    id: RowId,
    effects: &mut Effects,
) -> usize {
    let row = Row { id, cells: state.rows[&id].clone() };
    match migrated(state, writer, context.schema, context.logic, &row) {
        Ok(cells) => {
            let bytes = length(&row.cells) + length(&cells);
            effects.writes.insert(id, Some(cells));
            bytes
        }
        Err(why) => {
            rare!("shard: a migration failed for a row");
            if writer.unmigrated.as_mut().is_some_and(|it| it.on_failed(id, &why)) {
                writer.log(format!("a migration failed on key {}: {why}", id.key()));
            }
            length(&row.cells)
        }
    }
}

impl Transaction<'_> {
    /// Fails if the plan changes or deletes rows that are behind, and lists those in `to_migrate`.
    ///
    /// A row whose migration fails may be deleted. It may not be replaced, since that update would look like its migration.
    #[inline(always)]
    pub(super) fn check_migrated(&mut self, plan: &Plan) -> Result<(), (Obstacle, &'static str)> {
        let Some(unmigrated) = self.writer.unmigrated.as_ref().filter(|it| it.has_rows()) else {
            return Ok(());
        };
        let purged = plan.following.iter().flat_map(|task| match task {
            DeferredTask::Purge { rows, .. } => &rows[..],
            _ => &[],
        });
        let mut behind = Vec::new();
        for (id, new) in plan.written().chain(purged.map(|id| (*id, None))) {
            let backlog = unmigrated.tables.get(&id.table()).filter(|it| !it.evolution.is_dropped);
            let Some(backlog) = backlog.filter(|_| self.state.rows.get(&id) != new) else { continue };
            if new.is_some() && backlog.failed.contains(&id) {
                let reason =
                    "a row cannot be replaced, because its migration fails: delete it in a run of its own";
                return Err((Obstacle::FailedMigration, reason));
            }
            behind.extend(backlog.waiting.get(&id).filter(|_| !Bug::MigrateAlongWithRun.is_planted()));
        }
        self.to_migrate = behind;
        match self.to_migrate.is_empty() {
            true => Ok(()),
            false => Err((Obstacle::Unserved, "it changes rows that are being migrated")),
        }
    }

    /// Logs the migration of `to_migrate` just before this transaction. Returns false if it has had to leave some.
    #[cold]
    pub(super) fn migrate_first(&mut self, context: &mut Context) -> bool {
        rare!("shard: rows are migrated before a run");
        let mut rows = std::mem::take(&mut self.to_migrate).into_iter();
        let (mut effects, mut bytes, mut took) = (Effects::default(), 0, Duration::ZERO);
        while bytes < BYTES_PER_TRANSACTION
            && took < MIGRATING_FOR_A_RUN_MAX
            && let Some(id) = rows.next()
        {
            bytes += plan_migration(self.state, self.writer, context, id, &mut effects);
            took += context.logic.last_run_time();
        }
        if !effects.writes.is_empty() {
            self.spare_payer(|tx| {
                let mut migration = Transaction::new(tx.state, tx.writer, tx.wall);
                migration.carry_out(effects.into(), context.schema);
                migration.append(Cause::Migration);
            });
            self.follow(self.state.stamp);
        }
        rows.len() == 0
    }
}
