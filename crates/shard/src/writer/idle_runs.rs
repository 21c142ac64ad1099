//! How the next writer learns of the runs of slow repeating timers that changed nothing, and so made no transaction.
//!
//! Timers fire in the order of their times and rows. So the next transaction notes only a *cursor* in that order, up to
//! which all have fired. Until then nothing rests on those runs, and they are like runs that did not commit.
//!
//! A row *lags* if it still owes a run behind the cursor, as when its timer waits or the row has just arrived. The
//! transaction also notes when each timer of such a row is next due.

use crate::limits::{SLOW_INTERVAL_MIN, UNNOTED_ROWS_MAX};
use crate::state::State;
use crate::writer::slices::Sorter;
use std::collections::BTreeSet;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::timers::Timer;
use zonedb_model::{RowId, Timestamp};

#[derive(Default)]
pub struct IdleRuns {
    cursor: Option<(Timestamp, RowId)>,
    /// The rows that have slow timers and do not lag, by the first that is due.
    ahead: BTreeSet<(Timestamp, RowId)>,
    /// Those that a new writer has yet to put there.
    pub found: Sorter<(Timestamp, RowId)>,
    /// The rows that lag or have lagged, and whose note may be out of date.
    unnoted: BTreeSet<RowId>,
}

/// A row's place in the order of the cursor.
fn place(row: RowId, timers: &[Timer]) -> Option<(Timestamp, RowId)> {
    let first = timers.iter().find(|it| it.repeat_micros >= Some(SLOW_INTERVAL_MIN.as_micros() as u64))?;
    Some((first.due, row))
}

/// The time up to which idle runs have been made for the slow timer that is stored at this index.
pub fn fired_through(state: &State, row: RowId, index: usize) -> Option<Timestamp> {
    let (time, last_row) = state.system_state.idle_cursor?;
    let before = |time: Timestamp| time.0.checked_sub(1).map(Timestamp);
    match state.system_state.lagging.get(&row) {
        Some(times) => before(*times.get(index)?),
        None if row <= last_row => Some(time),
        None => before(time),
    }
}

impl IdleRuns {
    /// Each row that has timers must then be listed.
    pub fn of(state: &State) -> Self {
        Self { cursor: state.system_state.idle_cursor, ..Self::default() }
    }

    /// For a new writer: takes note of a row's timers. Returns its place, if that belongs in `ahead`.
    #[inline]
    pub fn list(&mut self, state: &State, row: RowId, timers: &[Timer]) -> Option<(Timestamp, RowId)> {
        // Any number of rows may lag, and the first transaction must not have to look at them all.
        if self.note(state, row, timers).is_some() {
            self.unnoted.insert(row);
        }
        place(row, timers).filter(|place| Some(*place) > self.cursor)
    }

    /// Moves about `count` of the rows that have been `found`.
    pub fn sort(&mut self, count: usize) {
        self.found.pour(&mut self.ahead, count, |_| true);
    }

    #[inline]
    pub fn is_listing(&self) -> bool {
        !self.found.is_empty()
    }

    /// Follows a change of a row's timers in the agenda.
    #[inline]
    pub fn track(&mut self, state: &State, row: RowId, old: &[Timer], new: &[Timer]) {
        place(row, old).inspect(|old| _ = self.ahead.remove(old));
        if self.lags(row, new) || state.system_state.lagging.contains_key(&row) {
            self.unnoted.insert(row);
        } else {
            self.unnoted.remove(&row);
        }
        self.ahead.extend(place(row, new).filter(|place| Some(*place) > self.cursor));
    }

    fn lags(&self, row: RowId, timers: &[Timer]) -> bool {
        place(row, timers).is_some_and(|place| Some(place) <= self.cursor)
    }

    /// Moves the cursor over an idle run. Returns false if so many rows would lag that the run had better be logged.
    pub fn cover(&mut self, time: Timestamp, row: RowId) -> bool {
        while self.unnoted.len() < UNNOTED_ROWS_MAX {
            let Some(&passed) = self.ahead.first().filter(|first| **first <= (time, row)) else {
                self.cursor = self.cursor.max(Some((time, row)));
                return true;
            };
            self.cursor = self.ahead.pop_first();
            self.unnoted.insert(passed.1);
        }
        false
    }

    #[inline]
    pub fn has_notes(&self, state: &State) -> bool {
        self.cursor != state.system_state.idle_cursor || !self.unnoted.is_empty()
    }

    /// What must be noted of a row that has these timers in the agenda, if anything.
    #[inline]
    fn note(&self, state: &State, row: RowId, timers: &[Timer]) -> Option<SystemChange> {
        let due =
            |stored: &Timer| timers.iter().find(|it| it.handler == stored.handler).unwrap_or(stored).due;
        let times = self.lags(row, timers).then(|| state.timers_of(row).iter().map(due).collect());
        (times.as_ref() != state.system_state.lagging.get(&row)).then_some(SystemChange::Lagging(row, times))
    }

    /// What a transaction must note, if the writer's agenda has these timers.
    pub fn notes<'a>(&self, state: &State, timers_of: impl Fn(RowId) -> &'a [Timer]) -> Vec<SystemChange> {
        let has_moved = self.cursor != state.system_state.idle_cursor;
        self.unnoted
            .iter()
            .filter_map(|&row| self.note(state, row, timers_of(row)))
            .chain(has_moved.then_some(SystemChange::IdleCursor(self.cursor)))
            .collect()
    }

    pub fn on_noted(&mut self) {
        self.unnoted.clear();
    }
}
