//! A writer's list of its rows that are behind their tables' revisions.
//!
//! The rows' marks are all the state that a migration has. Each new writer, and each new game, makes the list afresh.

use crate::state::State;
use crate::writer::slices::Sorter;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_model::planted::Bug;
use zonedb_model::schema::{Evolution, MigrationProgress, Schema};
use zonedb_model::{Cells, RowId, Seq, TableId, Timestamp};

/// The sweep never rests for longer, so that a clock which has been set back does not stop it.
const REST_MAX: Duration = Duration::from_secs(1);

/// Only the writers of a game with a table that has been revised or dropped have this.
pub struct Unmigrated {
    pub tables: BTreeMap<TableId, Backlog>,
    /// The rows, shared ones too, whose migration has used up the budget of `onAdmit`, and then a whole one by itself.
    pub runaways: BTreeSet<RowId>,
    /// When the sweep may make its next transaction.
    rests_until: Timestamp,
    /// What the sweep may add to the log, unless the log has room enough.
    pub bytes_a_second: Option<usize>,
}

/// The rows of one table that are behind.
pub struct Backlog {
    pub evolution: Evolution,
    /// No row here is behind more than the revisions from this index on.
    pub oldest: usize,
    found: Sorter<RowId>,
    pub waiting: BTreeSet<RowId>,
    /// Those for which a migration of this game has failed.
    pub failed: BTreeSet<RowId>,
    /// One of those, and why.
    pub failure: Option<(RowId, String)>,
}

impl Unmigrated {
    /// It lists no row until it has been shown them all by `survey`, and `sort` has returned true.
    pub fn for_game(schema: &Schema) -> Option<Box<Self>> {
        let changing = schema.evolutions().filter(|evolution| evolution.changes_rows());
        let tables: BTreeMap<_, _> = changing.map(|it| (it.table, Backlog::new(it))).collect();
        let (runaways, rests_until, bytes_a_second) = Default::default();
        (!tables.is_empty()).then(|| Box::new(Self { tables, runaways, rests_until, bytes_a_second }))
    }

    pub fn survey(&mut self, rows: &[(RowId, &Cells)]) {
        for (table, backlog) in &mut self.tables {
            let behind = rows.iter().filter(|(id, cells)| id.table() == *table && backlog.wants(cells));
            let behind = behind.map(|(id, _)| *id).collect();
            backlog.found.add(behind);
        }
    }

    /// Lists about `count` more of each table's rows that `survey` has found. Returns whether that was all.
    pub fn sort(&mut self, count: usize) -> bool {
        self.tables.values_mut().for_each(|it| it.found.pour(&mut it.waiting, count, |_| true));
        self.tables.values().all(|it| it.found.is_empty())
    }

    /// Follows a row that is set or removed. Only one that arrives can be behind.
    pub fn observe(&mut self, id: RowId, new: Option<&Cells>) {
        let Some(backlog) = self.tables.get_mut(&id.table()) else { return };
        if new.is_some_and(|cells| backlog.wants(cells)) && !Bug::MissArrivalsInMigration.is_planted() {
            backlog.waiting.insert(id);
        } else if !backlog.waiting.remove(&id)
            && backlog.failed.remove(&id)
            && backlog.failure.take_if(|(row, _)| *row == id).is_some()
        {
            // Another is tried again, to have a reason to show.
            backlog.waiting.extend(backlog.failed.pop_first());
        }
    }

    /// Records that a row's migration has failed. Returns whether that is the failure to show for its table.
    pub fn on_failed(&mut self, id: RowId, why: &str) -> bool {
        let backlog = self.tables.get_mut(&id.table()).expect("the row is from a backlog");
        backlog.waiting.remove(&id);
        backlog.failed.insert(id);
        let is_first = backlog.failure.is_none();
        backlog.failure.get_or_insert_with(|| (id, why.into()));
        is_first
    }

    #[inline]
    pub fn has_rows(&self) -> bool {
        self.tables.values().any(|backlog| !backlog.waiting.is_empty() || !backlog.failed.is_empty())
    }

    /// When the sweep next has work.
    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        let has_work = self.tables.values().any(|backlog| !backlog.waiting.is_empty());
        has_work.then_some(if self.rests_until > wall + REST_MAX { wall } else { self.rests_until })
    }

    /// Makes the sweep rest for at least `least`, and until these bytes of the log are paid for.
    pub fn rest(&mut self, wall: Timestamp, least: Duration, bytes: usize) {
        let paid = self.bytes_a_second.map(|rate| Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64));
        self.rests_until = wall + paid.unwrap_or_default().max(least).min(REST_MAX);
    }

    /// The tables that have rows which are behind, here or in transit from here.
    pub fn progress(&self, state: &State) -> Vec<MigrationProgress> {
        let envelopes = state.system_state.outbox.values().flat_map(|queue| queue.after(Seq(0)));
        let moving: Vec<_> = envelopes.flat_map(|envelope| envelope.transits()).map(|it| it.row).collect();
        let of_table = |(&table, backlog): (&TableId, &Backlog)| {
            let moving =
                moving.iter().filter(|it| it.id.table() == table && backlog.evolution.is_behind(&it.cells));
            MigrationProgress {
                table,
                waiting: (backlog.waiting.len() + moving.count()) as u64,
                failed: backlog.failed.len() as u64,
                failure: backlog.failure.clone().map(|(row, why)| (row.key(), why)),
            }
        };
        self.tables.iter().map(of_table).filter(|progress| progress.waiting + progress.failed > 0).collect()
    }
}

impl Backlog {
    fn new(evolution: &Evolution) -> Self {
        let (found, waiting, failed, failure) = Default::default();
        Self {
            evolution: evolution.clone(),
            oldest: evolution.revisions.len(),
            found,
            waiting,
            failed,
            failure,
        }
    }

    /// Whether a row is behind. It notes how far.
    fn wants(&mut self, cells: &Cells) -> bool {
        let due = self.evolution.due(cells).len();
        self.oldest = self.oldest.min(self.evolution.revisions.len() - due);
        due > 0 || self.evolution.is_dropped
    }
}
