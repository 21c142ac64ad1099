//! What keeps a row from being ticked twice in the period of an upgrade from release 0.2.
//!
//! That release kept only the last run of each tick. Before that run the tick's name may have stood for a tick of any other
//! table, so such a tick runs in no period that had begun by the upgrade. A zone tells this to the zones to which it sends
//! rows. It is kept for each zone and not for each row, and never concerns the table for which the tick last ran.

use crate::mail::Content;
use crate::shard::Writer;
use crate::state::{Note, State};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use zonedb_model::ticks::Interval;
use zonedb_model::{RowId, ShardId, TableId, Timestamp};

/// A tick that an earlier release has run in some zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OldTick {
    name: String,
    /// The table of its last run there, unless that was for the whole zone.
    table: Option<TableId>,
    /// No such run was later.
    until: Timestamp,
}

impl State {
    /// Whether an earlier release may have run this tick for the row in the period that contains `wall`, and left no record.
    #[inline]
    pub fn had_turn_unrecorded(&self, row: RowId, tick: &str, interval: Interval, wall: Timestamp) -> bool {
        self.books.old_ticks.iter().flatten().any(|old| {
            old.table != Some(row.table())
                && old.name == tick
                && !row.is_zone()
                && interval.period_at(wall) <= old.until
        })
    }
}

/// Lists the ticks that have run so far, unless there is a list. It must come before any run of a tick and any departure.
pub fn list_old_ticks(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    if state.books.old_ticks.is_none() {
        // A logical timestamp of release 0.2 is never before its transaction's time, but a wrong clock may have put it far ahead.
        let until = Timestamp(state.stamp.0).min(wall);
        let old = state.books.ticks.iter().map(|last| OldTick {
            name: last.name.clone(),
            table: (!last.row.is_zone()).then(|| last.row.table()),
            until: until.max(last.period),
        });
        let note = Note::OldTicks(Some(old.collect()));
        writer.tail.note(state, note);
    }
}

impl Transaction<'_> {
    /// Comes before rows are sent to a shard. Each writer sends the list there once, and again if it has changed.
    pub fn tell_old_ticks(&mut self, to: ShardId) {
        if let Some(old) = self.state.books.old_ticks.as_ref().filter(|old| !old.is_empty())
            && self.writer.told_old_ticks.insert(to)
        {
            self.post(to, Content::OldTicks(old.clone()));
        }
    }

    /// Adds another shard's list to this one's.
    pub fn learn_old_ticks(&mut self, theirs: &[OldTick]) {
        let mut all = self.state.books.old_ticks.clone().unwrap_or_default();
        for new in theirs {
            match all.iter_mut().find(|old| (&old.name, old.table) == (&new.name, new.table)) {
                Some(old) => old.until = old.until.max(new.until),
                None => all.push(new.clone()),
            }
        }
        if self.state.books.old_ticks.as_ref() != Some(&all) {
            self.writer.told_old_ticks.clear();
            self.note(Note::OldTicks(Some(all)));
        }
    }
}
