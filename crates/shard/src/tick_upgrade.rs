//! What keeps a row from being ticked twice in the period of an upgrade from release 0.2.
//!
//! That release kept only the last run of each tick. Before that run the tick's name may have stood for a tick of any other
//! table, so such a tick runs in no period that had begun by the upgrade. A zone tells this to the zones to which it sends
//! rows. It is kept for each zone and not for each row.
//!
//! Nor did a row take its runs along when it crossed a border. So in the table for which the tick last ran, the rows that
//! have ever crossed one are left out of a single period: that of the last transaction before the upgrade.

use crate::mail::Content;
use crate::shard::Writer;
use crate::state::{Note, State};
use crate::ticks::covers;
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{RowId, ShardId, TableId, Timestamp};

/// A tick that an earlier release has run in some zone, or may have run for a row that came from another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OldTick {
    name: String,
    /// The table of its last run there, unless that was for the whole zone.
    table: Option<TableId>,
    /// No such run was later.
    until: Timestamp,
    /// When that zone made its last transaction before the upgrade.
    stopped: Timestamp,
}

impl State {
    /// Whether an earlier release wrote this zone last. Even an idle zone then makes its list at once, before a publish can
    /// add ticks. This release makes the list before it records a run or a trail, so these can only be from an earlier one.
    #[inline]
    pub fn has_old_ticks_to_list(&self) -> bool {
        self.books.old_ticks.is_none() && !(self.books.ticks.is_empty() && self.books.trails.is_empty())
    }

    /// Whether an earlier release may have run this tick for the row in the period that contains `wall`, and left no record.
    #[inline]
    pub fn had_turn_unrecorded(&self, row: RowId, tick: &str, interval: Interval, wall: Timestamp) -> bool {
        self.books.old_ticks.iter().flatten().filter(|old| old.name == tick && !row.is_zone()).any(|old| {
            let period = interval.period_at(wall);
            old.table != Some(row.table()) && period <= old.until
                || covers(interval.period_at(old.stopped), period, interval)
                    && self.books.trails.contains_key(&row)
        })
    }
}

/// Lists the ticks that an earlier release may have run for the rows that are here, unless there is a list.
#[inline]
pub fn list_old_ticks(state: &mut State, writer: &mut Writer, wall: Timestamp, schema: &Schema) {
    let books = &state.books;
    if !state.has_old_ticks_to_list() {
        return;
    }
    // A logical timestamp of release 0.2 is never before its transaction's time, but a wrong clock may have put it far ahead.
    let stopped = Timestamp(state.stamp.0).min(wall);
    let run_here = books.ticks.iter().map(|last| OldTick {
        name: last.name.clone(),
        table: (!last.row.is_zone()).then(|| last.row.table()),
        until: stopped.max(last.period),
        stopped,
    });
    let others = schema.ticks().filter_map(|tick| match tick.schedule {
        Schedule::EveryRow(_, table) if books.tick_index(&tick.name).is_none() => {
            Some(OldTick { name: tick.name.clone(), table: Some(table), until: stopped, stopped })
        }
        _ => None,
    });
    let note = Note::OldTicks(Some(run_here.chain(others).collect()));
    writer.tail.note(state, note);
}

impl Transaction<'_> {
    /// Comes before the record of a tick's run or of a trail, so that neither is taken for an earlier release's.
    pub fn rule_out_old_ticks(&mut self) {
        if self.state.books.old_ticks.is_none() {
            self.note(Note::OldTicks(Some(Vec::new())));
        }
    }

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
                Some(old) => {
                    (old.until, old.stopped) = (old.until.max(new.until), old.stopped.max(new.stopped))
                }
                None => all.push(new.clone()),
            }
        }
        if self.state.books.old_ticks.as_ref() != Some(&all) {
            self.writer.told_old_ticks.clear();
            self.note(Note::OldTicks(Some(all)));
        }
    }
}
