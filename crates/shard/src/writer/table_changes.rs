//! Finds the uploads that conflict with a later change of the shared tables.

use crate::state::State;
use zonedb_format::log::Change;
use zonedb_format::shared::Upload;
use zonedb_model::{FastMap, Position, TableId};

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
    pub fn conflicts_with(&self, upload: &Upload, version: Position) -> bool {
        let changed = upload.tables.iter().filter_map(|table| self.last.get(table).copied());
        upload.base != version && !(changed.fold(self.first, Position::max)..version).contains(&upload.base)
    }
}
