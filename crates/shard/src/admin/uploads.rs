//! A change to the shared tables that an operator sends in parts, and that may be far larger than a transaction.
//!
//! The shard stages the parts where no query or copy sees them. Once it has the last, it applies them by itself, one
//! transaction each, and runs no logic meanwhile. Only the last of those makes a version. So the change takes effect
//! whole or not at all, whenever the operator or the writer dies.

use super::jobs;
use crate::outputs::Held;
use crate::state::sizes::timer_bytes;
use crate::txn::effects::Effects;
use crate::txn::transaction::Transaction;
use std::sync::Arc;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, Decline, Outcome};
use zonedb_format::shard::mail::DeferredTask;
use zonedb_format::shard::system_change::{SystemChange, UploadProgress};
use zonedb_format::shard::timers::Timer;
use zonedb_format::shared::Upload;
use zonedb_model::schema::Schema;
use zonedb_model::shared::RowEdit;
use zonedb_model::{Cells, Key, Position, RowId, Value, rare};

/// One step of an upload sets timers of about this size.
const TIMER_BYTES_A_STEP: usize = 128 << 10;

type RowTimers = (RowId, Vec<Timer>);

/// Takes one part. Only the last may come with timers.
pub fn serve_upload(mut tx: Transaction, schema: &Schema, upload: &Upload, timers: &[RowTimers]) -> Held {
    let system_state = &tx.state.system_state;
    let taken = system_state.upload.filter(|progress| progress.job == upload.job).map_or(0, |it| it.parts);
    let version = system_state.shared_version.position;
    if tx.state.is_applying_upload() {
        return tx.reply(Err(Decline::Early));
    }
    if let Some((_, applied)) = jobs::last_part(system_state, upload.job) {
        let (shard, position, outcome) = (tx.state.id, applied.position, applied.outcome.clone());
        return tx.reply(Ok(Answer::Done { shard, position, outcome }));
    }
    if upload.index < taken {
        let (shard, position) = (tx.state.id, tx.state.position);
        let outcome = Outcome::Committed(Value::Int(version.0 as i64));
        return tx.reply(Ok(Answer::Done { shard, position, outcome }));
    }
    // A conflict would have the operator make the change again.
    if upload.is_last && jobs::may_have_forgotten(system_state, upload.base) {
        return tx.reply(Ok(Answer::Unknown));
    }
    if upload.index > taken || tx.writer.table_changes.conflicts_with(upload, version) {
        rare!("shard: an upload lost a race");
        return tx.answer(Cause::Upkeep, Outcome::Rejected(Upload::CONFLICT.into()));
    }
    let checked = timers.iter().try_for_each(|(_, timers)| super::loads::check_timers(timers));
    if let Err(why) = check_upload(&tx, schema, upload).and(checked) {
        return tx.answer(Cause::Upkeep, Outcome::Rejected(why));
    }
    if upload.index == 0
        && upload.is_last
        && upload.edits.is_empty()
        && timers.is_empty()
        && version != Position(0)
    {
        // It changes nothing, and only confirms that its tables are as they were at its base.
        return tx.answer(Cause::Upkeep, Outcome::Committed(Value::Int(version.0 as i64)));
    }

    if upload.index == 0 {
        for index in tx.state.system_state.staged.keys().copied().collect::<Vec<_>>() {
            rare!("shard: an unfinished upload was discarded");
            tx.note(SystemChange::Staged(index, None));
        }
    }
    tx.note(SystemChange::Upload(Some(UploadProgress { job: upload.job, parts: taken + 1 })));
    tx.note(SystemChange::Staged(upload.index, Some(upload.edits.as_slice().into())));
    if !upload.is_last {
        return tx.answer(Cause::Upkeep, Outcome::Committed(Value::Null));
    }
    let mut bytes = 0;
    let is_in_same_step = |_: &RowTimers, (_, timers): &RowTimers| {
        bytes += timer_bytes(timers);
        let fits = bytes < TIMER_BYTES_A_STEP;
        bytes %= TIMER_BYTES_A_STEP;
        fits
    };
    for step in timers.chunk_by(is_in_same_step) {
        tx.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::UploadTimers(step.into()))));
    }
    tx.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::ApplyUpload { index: 0 })));
    // The operator asks again, and is answered once every part has been applied.
    Held::new(tx.finish(Cause::Upkeep), Err(Decline::Early))
}

fn check_upload(tx: &Transaction, schema: &Schema, upload: &Upload) -> Result<(), String> {
    if !tx.state.is_shared() || upload.index >= Upload::PARTS_MAX {
        return Err(format!("only the shared shard takes uploads, of at most {} parts", Upload::PARTS_MAX));
    }
    upload.edits.iter().try_for_each(|(id, cells): &RowEdit| {
        let table = schema.table(id.table()).filter(|table| schema.is_shared(table.id));
        let table = table.ok_or_else(|| format!("table number {} is not a shared table", id.table()))?;
        let fault = |why| format!("{} {}: {why}", table.name, id.key());
        if cells.is_some() && id.key().0 >= Key::LOADED_LIMIT && !tx.state.rows.contains_key(id) {
            return Err(fault("the key is too large".into()));
        }
        cells.iter().try_for_each(|cells| schema.check_row(table, cells)).map_err(fault)
    })
}

/// Runs an [`DeferredTask::ApplyUpload`].
pub fn apply_upload(tx: &mut Transaction, schema: &Schema, index: u32) -> Cause {
    let mut effects = Effects::default();
    for (id, cells) in tx.state.system_state.staged[&index].iter() {
        effects.writes.insert(*id, cells.as_ref().map(|cells| replacing(tx, schema, *id, cells)));
        effects.timers.extend(cells.is_none().then(|| (*id, Vec::new())));
        // An exported row may have a key that another world minted, and this one must not mint it again.
        let needed = super::loads::count_after(tx, id.key());
        effects.minted = effects.minted.max(needed.saturating_sub(tx.state.system_state.minted));
    }
    tx.carry_out(effects.into(), schema);
    tx.note(SystemChange::Staged(index, None));
    if !tx.state.system_state.staged.is_empty() {
        rare!("shard: an upload is applied in steps");
        tx.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::ApplyUpload {
            index: index + 1,
        })));
    }
    end_step(tx)
}

/// Runs a [`DeferredTask::UploadTimers`].
pub fn apply_timers(tx: &mut Transaction, schema: &Schema, timers: &[RowTimers]) -> Cause {
    let mut effects = Effects::default();
    effects.timers.extend(timers.iter().filter(|(row, _)| tx.state.rows.contains_key(row)).cloned());
    tx.carry_out(effects.into(), schema);
    end_step(tx)
}

/// The last step of an upload makes its version.
fn end_step(tx: &mut Transaction) -> Cause {
    if !tx.state.is_applying_upload() {
        tx.make_version();
        let job = tx.state.system_state.upload.expect("only an upload has such steps").job;
        jobs::remember(tx, job, Outcome::Committed(Value::Int(tx.position().0 as i64)));
    }
    Cause::Load
}

/// An update never takes a cell away, so a column that the new value leaves out is given its default.
fn replacing(tx: &Transaction, schema: &Schema, id: RowId, new: &Cells) -> Cells {
    let Some(old) = tx.state.rows.get(&id) else { return new.clone() };
    let lacking = old.view().columns() & !new.view().columns();
    let default = |column| schema.absent_value(id.table(), column, new);
    new.view().patch(Cells::new(lacking.iter().map(|column| (column, default(column)))).view())
}
