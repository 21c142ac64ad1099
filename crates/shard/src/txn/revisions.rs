//! What a draft does for a table that has had revisions: it marks what is written, and corrects searches by an index.
//!
//! An index holds stored values, and a migration may change any of them. So a search by an index has the runtime migrate
//! all the table's rows that are behind. If they are many, the run is unserved until the sweep has nearly finished.

use crate::txn::completing::Obstacle;
use crate::txn::draft::Draft;
use zonedb_model::logic::Paging;
use zonedb_model::{Cells, Row, RowId, TableId, Value, rare};

/// The most rows that a run migrates for the sake of an index.
const ROWS_FOR_INDEX_MAX: usize = 256;

impl Draft<'_> {
    /// The cells to store for a row that has all its table's present columns.
    pub(super) fn marked(&self, id: RowId, cells: Cells) -> Result<Cells, String> {
        let Some(evolution) = self.schema.evolution(id.table()) else { return Ok(cells) };
        // A row that is deleted and inserted again is updated, and no update takes away the cell of a dropped column.
        let had = self.state.rows.get(&id).map(|old| old.view().columns()).unwrap_or_default();
        let lacking = had & !cells.view().columns();
        let nulls = || Cells::new(lacking.iter().map(|id| (id, Value::Null)));
        let cells = if lacking.is_empty() { cells } else { cells.view().patch(nulls().view()) };
        Ok(evolution.marked(self.table(id.table())?, cells))
    }

    /// See `Host::unmigrated`.
    pub(super) fn rows_wrong_in_index(
        &mut self,
        table: TableId,
        revisions: usize,
    ) -> Result<Vec<RowId>, String> {
        let Some(backlog) = self.backlog(table).filter(|_| revisions > 0) else { return Ok(Vec::new()) };
        let mut rows: Vec<_> = match self.copy_of(table) {
            Some(copy) if copy.is_listing(table) => {
                self.writer.indexes.count_miss();
                Vec::new()
            }
            Some(copy) => copy.behind(table, revisions).take(ROWS_FOR_INDEX_MAX + 1).collect(),
            None if backlog.oldest >= revisions => Vec::new(),
            // No wait would help, and one such row is enough to fail the run.
            None => match backlog.failed.iter().find(|id| self.cells(**id).is_some()) {
                Some(&failed) if !self.migrated.contains_key(&failed) => vec![failed],
                _ => backlog
                    .waiting
                    .iter()
                    .chain(&backlog.failed)
                    .filter(|id| !self.is_withheld(**id))
                    .take(ROWS_FOR_INDEX_MAX + 1)
                    .copied()
                    .collect(),
            },
        };
        if rows.len() > ROWS_FOR_INDEX_MAX {
            // A copy does not say which rows have failed. The sweep leaves those behind, so one of them comes to be first.
            if self.copy_of(table).is_some() && !self.migrated.contains_key(&rows[0]) {
                return Ok(vec![rows[0]]);
            }
            rare!("shard: a run waits for a migration");
            let reason = "it searches by an index whose table is being migrated".into();
            return Err(self.meet(Obstacle::Unserved, reason));
        }
        rows.retain(|id| !self.migrated.contains_key(id));
        Ok(rows)
    }

    /// Corrects a `search` by an index for the rows whose migrated values the runtime has given.
    pub(super) fn with_migrated(
        &self,
        paging: Paging,
        test: impl Fn(RowId, &Cells) -> bool,
        search: impl FnOnce(Paging) -> Vec<Row>,
    ) -> Vec<Row> {
        if self.migrated.is_empty() {
            return search(paging);
        }
        let is_assumed = |id: &RowId| self.migrated.contains_key(id) && !self.effects.writes.contains_key(id);
        let exists = |id: RowId| self.copy_of(id.table()).is_some() || self.cells(id).is_some();
        let mut rows = search(Paging { limit: paging.limit.saturating_add(self.migrated.len()), ..paging });
        rows.retain(|row| !is_assumed(&row.id));
        let assumed = self.migrated.iter().filter(|(id, _)| is_assumed(id) && paging.is_past_cursor(**id));
        let found = assumed.filter(|(id, cells)| test(**id, cells) && exists(**id));
        rows.extend(found.map(|(&id, cells)| Row { id, cells: cells.clone() }));
        rows.sort_unstable_by_key(|row| row.id);
        rows.truncate(paging.limit);
        rows
    }
}
