//! What keeps a row that crosses a border from being ticked twice in one period, by two zones that are out of step.
//!
//! A departing row takes along, for each tick of its table, the last period in which it may have had its turn. The zone
//! in which it arrives leaves it out up to that period. The entry is kept and travels with those of `ordering`.

use crate::limits::ROWS_PER_PRUNING;
use crate::ordering::{Entry, Order, Slot};
use crate::state::{Note, State};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{RowId, Timestamp};

/// A row waits for a zone whose clock is this far behind. If it is further, one of the two clocks is wrong.
const CLOCKS_APART_MAX: Duration = Duration::from_secs(10);

/// The last period in which a row may have been run by a tick in another zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    tick: String,
    period: Timestamp,
    interval: Interval,
}

impl Turn {
    /// Whether a zone that is at `time`, or near it, must heed it.
    fn is_near(&self, time: Timestamp) -> bool {
        (self.period - time).max(time - self.period) <= CLOCKS_APART_MAX + self.interval.duration()
    }
}

impl State {
    /// Whether another zone may have run this tick for the row in this period.
    #[inline]
    pub fn had_turn_elsewhere(&self, row: RowId, tick: &str, period: Timestamp) -> bool {
        let Some(Entry::Turns(turns)) = self.order(row, Slot::Turns) else { return false };
        turns.iter().any(|turn| turn.tick == tick && period <= turn.period && turn.is_near(period))
    }
}

impl Transaction<'_> {
    /// Brings the turns among a departing row's entries up to date.
    pub fn add_turns(&self, row: RowId, order: &mut Order, schema: &Schema) {
        let mut turns =
            if let Some(Entry::Turns(turns)) = order.remove(&Slot::Turns) { turns } else { Vec::new() };
        turns.retain(|turn| turn.is_near(self.wall));
        for declared in schema.ticks() {
            if let Schedule::EveryRow(interval, table) = declared.schedule
                && table == row.table()
                && let Some(period) = self.state.books.last_turn(&declared.name, interval, row)
                && !turns.iter().any(|turn| turn.tick == declared.name && turn.period >= period)
            {
                turns.retain(|turn| turn.tick != declared.name);
                turns.push(Turn { tick: declared.name.clone(), period, interval });
            }
        }
        order.extend((!turns.is_empty()).then_some((Slot::Turns, Entry::Turns(turns))));
    }

    pub fn prune_turns(&mut self) {
        let is_over = |order: &Order| matches!(order.get(&Slot::Turns), Some(Entry::Turns(turns)) if !turns.iter().any(|it| it.is_near(self.wall)));
        let over = self.state.books.orders.iter().filter(|(_, order)| is_over(order));
        for row in over.map(|(&row, _)| row).take(ROWS_PER_PRUNING).collect::<Vec<_>>() {
            self.note(Note::Order(row, Slot::Turns, None));
        }
    }
}
