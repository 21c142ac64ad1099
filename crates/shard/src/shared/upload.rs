//! A change to the shared tables that an operator sends in parts, and that may be far larger than a transaction.
//!
//! The shard stages the parts where no query or copy sees them. Once it has the last, it applies them by itself, one
//! transaction each, and runs no logic meanwhile. Only the last of those makes a version. So the change takes effect
//! whole or not at all, whenever the operator or the writer dies.

use crate::draft::Effects;
use crate::mail::DeferredTask;
use crate::shard::Held;
use crate::state::{State, SystemChange};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_format::log::{Cause, Change};
use zonedb_format::request::{Answer, Decline, Outcome};
use zonedb_format::shared::Upload;
use zonedb_model::schema::{self, Schema};
use zonedb_model::shared::RowEdit;
use zonedb_model::{Cells, FastMap, Key, Position, RowId, TableId, Value, rare};

/// The latest upload that the shard has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadProgress {
    job: u64,
    /// How many of its parts have been taken.
    parts: u32,
}

/// When each shared table last changed, as far as this writer knows.
pub struct TableChanges {
    /// The version that it began with, or its first position if that was between two. Any table may have changed up to there.
    first: Position,
    last: FastMap<TableId, Position>,
}

impl TableChanges {
    pub fn of(state: &State) -> Self {
        let first = if state.is_applying_upload() {
            state.position
        } else {
            state.system_state.shared_version.position
        };
        Self { first, last: FastMap::default() }
    }

    /// Records the changes of the transaction at `position`.
    pub fn record(&mut self, changes: &[Change], position: Position) {
        self.last.extend(changes.iter().map(|change| (change.row().table(), position)));
    }

    /// Whether an upload's tables may differ between its base and the latest `version`.
    fn conflicts_with(&self, upload: &Upload, version: Position) -> bool {
        let changed = upload.tables.iter().filter_map(|table| self.last.get(table).copied());
        upload.base != version && !(changed.fold(self.first, Position::max)..version).contains(&upload.base)
    }
}

impl State {
    /// Whether the rows are between two versions.
    #[inline]
    pub fn is_applying_upload(&self) -> bool {
        matches!(
            self.system_state.deferred_tasks.front().map(|deferred_task| &**deferred_task),
            Some(DeferredTask::ApplyUpload { .. })
        )
    }
}

impl Transaction<'_> {
    /// Takes one part.
    pub fn upload(mut self, schema: &Schema, upload: &Upload) -> Held {
        let system_state = &self.state.system_state;
        let taken =
            system_state.upload.filter(|progress| progress.job == upload.job).map_or(0, |it| it.parts);
        let version = system_state.shared_version.position;
        if self.state.is_applying_upload() {
            return self.reply(Err(Decline::Early));
        }
        if upload.index < taken {
            let (shard, position) = (self.state.id, self.state.position);
            let outcome = Outcome::Committed(Value::Int(version.0 as i64));
            return self.reply(Ok(Answer::Done { shard, position, outcome }));
        }
        if upload.index > taken || self.writer.table_changes.conflicts_with(upload, version) {
            rare!("shard: an upload lost a race");
            return self.answer(Cause::Upkeep, Outcome::Rejected(Upload::CONFLICT.into()));
        }
        if let Err(why) = self.check_upload(schema, upload) {
            return self.answer(Cause::Upkeep, Outcome::Rejected(why));
        }
        if upload.index == 0 && upload.is_last && upload.edits.is_empty() && version != Position(0) {
            // It changes nothing, and only confirms that its tables are as they were at its base.
            return self.answer(Cause::Upkeep, Outcome::Committed(Value::Int(version.0 as i64)));
        }

        if upload.index == 0 {
            for index in self.state.system_state.staged.keys().copied().collect::<Vec<_>>() {
                rare!("shard: an unfinished upload was discarded");
                self.note(SystemChange::Staged(index, None));
            }
        }
        self.note(SystemChange::Upload(Some(UploadProgress { job: upload.job, parts: taken + 1 })));
        self.note(SystemChange::Staged(upload.index, Some(upload.edits.as_slice().into())));
        if !upload.is_last {
            return self.answer(Cause::Upkeep, Outcome::Committed(Value::Null));
        }
        self.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::ApplyUpload { index: 0 })));
        // The operator asks again, and is answered once every part has been applied.
        Held::new(self.finish(Cause::Upkeep), Err(Decline::Early))
    }

    fn check_upload(&self, schema: &Schema, upload: &Upload) -> Result<(), String> {
        if !self.state.is_shared() || upload.index >= Upload::PARTS_MAX {
            return Err(format!(
                "only the shared shard takes uploads, of at most {} parts",
                Upload::PARTS_MAX
            ));
        }
        upload.edits.iter().try_for_each(|(id, cells): &RowEdit| {
            let table = schema.table(id.table()).filter(|table| schema.is_shared(table.id));
            let table = table.ok_or_else(|| format!("table number {} is not a shared table", id.table()))?;
            let fault = |why| format!("{} {}: {why}", table.name, id.key());
            if cells.is_some() && id.key().0 >= Key::LOADED_LIMIT && !self.state.rows.contains_key(id) {
                return Err(fault("the key is too large".into()));
            }
            cells.iter().try_for_each(|cells| schema::check(&table.columns, cells)).map_err(fault)
        })
    }

    /// Runs an [`DeferredTask::ApplyUpload`].
    pub fn apply_upload(&mut self, schema: &Schema, index: u32) -> Cause {
        let mut effects = Effects::default();
        for (id, cells) in self.state.system_state.staged[&index].iter() {
            effects.writes.insert(*id, cells.as_ref().map(|cells| self.replacing(schema, *id, cells)));
            effects.timers.extend(cells.is_none().then(|| (*id, Vec::new())));
            // An exported row may have a key that another world minted, and this one must not mint it again.
            let needed = id.key().minted_count(self.state.id).map_or(0, |before| before + 1);
            effects.minted = effects.minted.max(needed.saturating_sub(self.state.system_state.minted));
        }
        self.carry_out(effects.into(), schema);
        self.note(SystemChange::Staged(index, None));
        if self.state.system_state.staged.is_empty() {
            self.make_version();
        } else {
            rare!("shard: an upload is applied in steps");
            self.note(SystemChange::DeferredTaskAddedFirst(Arc::new(DeferredTask::ApplyUpload {
                index: index + 1,
            })));
        }
        Cause::Load
    }

    /// An update never takes a cell away, so a column that the new value leaves out is given its default.
    fn replacing(&self, schema: &Schema, id: RowId, new: &Cells) -> Cells {
        let Some(old) = self.state.rows.get(&id) else { return new.clone() };
        let lacking = old.view().columns() & !new.view().columns();
        let columns = schema.table(id.table()).into_iter().flat_map(|table| &table.columns);
        let defaults =
            columns.filter(|field| lacking.contains(field.id)).map(|field| (field.id, field.read(new)));
        new.view().patch(Cells::new(defaults).view())
    }
}
