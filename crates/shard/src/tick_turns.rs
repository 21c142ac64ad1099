//! What keeps a row that crosses a border from being ticked twice in one period, by two zones that are out of step.
//!
//! A departing row takes along, for each tick of its table, the recent periods in which it may have been run. The zone in
//! which it arrives leaves it out in those. The entry is kept and travels with those of `ordering`.

use crate::limits::ROWS_PER_PRUNING;
use crate::ordering::{Entry, Order, Slot};
use crate::state::{Note, State};
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{RowId, Timestamp};

/// Periods are remembered for a zone whose clock differs by this much. If it is more, one of the two clocks is wrong.
const CLOCKS_APART_MAX: Duration = Duration::from_secs(10);
/// Beyond this many, the two spans that are closest are joined.
const SPANS_MAX: usize = 8;

/// When one tick may have run a row that has lately arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    tick: String,
    interval: Interval,
    /// Before it arrived: the first and the last period of each span, in ascending order.
    spans: Vec<(Timestamp, Timestamp)>,
    /// The earliest period in which a run has taken effect since it arrived.
    first_here: Option<Timestamp>,
}

impl Turn {
    /// The earliest and the latest period that some zone may be in, while this one is at `wall`.
    fn window(&self, wall: Timestamp) -> (Timestamp, Timestamp) {
        let back = (CLOCKS_APART_MAX + self.interval.duration()).as_micros() as u64;
        (Timestamp(wall.0.saturating_sub(back)), wall + CLOCKS_APART_MAX)
    }

    fn is_over(&self, wall: Timestamp) -> bool {
        let (from, to) = self.window(wall);
        self.spans.iter().all(|&(first, last)| last < from || to < first)
    }

    /// Adds a span, if there is one, and keeps only what is within the window.
    fn add(&mut self, span: Option<(Timestamp, Timestamp)>, wall: Timestamp) {
        let ((from, to), mut spans) = (self.window(wall), std::mem::take(&mut self.spans));
        spans.extend(span);
        spans.sort_unstable();
        let clipped = spans.into_iter().map(|(first, last)| (first.max(from), last.min(to)));
        for (first, last) in clipped.filter(|(first, last)| first <= last) {
            match self.spans.last_mut() {
                Some((_, end)) if first <= *end + self.interval.duration() => *end = last.max(*end),
                _ => self.spans.push((first, last)),
            }
        }
        let gap = |index: &usize| self.spans[*index].0 - self.spans[*index - 1].1;
        if let Some(index) = (1..self.spans.len()).min_by_key(gap).filter(|_| self.spans.len() > SPANS_MAX) {
            self.spans[index - 1].1 = self.spans.remove(index).1;
        }
    }
}

impl State {
    #[inline]
    fn turns(&self, row: RowId) -> &[Turn] {
        if let Some(Entry::Turns(turns)) = self.order(row, Slot::Turns) { turns } else { &[] }
    }

    /// Whether another zone may have run this tick for the row in this period.
    #[inline]
    pub fn had_turn_elsewhere(&self, row: RowId, tick: &str, period: Timestamp) -> bool {
        let mut spans = self.turns(row).iter().filter(|turn| turn.tick == tick).flat_map(|turn| &turn.spans);
        spans.any(|&(first, last)| (first..=last).contains(&period))
    }
}

impl Transaction<'_> {
    /// Notes that a run is about to take effect. It logs something only for a row's first run after its arrival.
    #[inline]
    pub fn take_turn(&mut self, row: RowId, tick: &str, period: Timestamp) {
        let is_first = |turn: &Turn| turn.tick == tick && turn.first_here.is_none_or(|first| period < first);
        if let Some(index) = self.state.turns(row).iter().position(is_first) {
            let mut turns = self.state.turns(row).to_vec();
            turns[index].first_here = Some(period);
            self.note(Note::Order(row, Slot::Turns, Some(Entry::Turns(turns))));
        }
    }

    /// Brings the turns among a departing row's entries up to date.
    pub fn add_turns(&self, row: RowId, order: &mut Order, schema: &Schema) {
        let mut before =
            if let Some(Entry::Turns(turns)) = order.remove(&Slot::Turns) { turns } else { Vec::new() };
        let mut turns = Vec::new();
        for declared in schema.ticks() {
            let Schedule::EveryRow(interval, table) = declared.schedule else { continue };
            if table != row.table() {
                continue;
            }
            // A row without an entry has been here for long, or was made here.
            let (spans, first) = match before.iter_mut().find(|turn| turn.tick == declared.name) {
                Some(turn) => (std::mem::take(&mut turn.spans), turn.first_here),
                None => (Vec::new(), Some(Timestamp(0))),
            };
            let mut turn = Turn { tick: declared.name.clone(), interval, spans, first_here: None };
            let last = self.state.books.last_turn(&turn.tick, row, turn.window(self.wall).1);
            turn.add(first.zip(last), self.wall);
            turns.push(turn);
        }
        order.extend((!turns.is_empty()).then_some((Slot::Turns, Entry::Turns(turns))));
    }

    pub fn prune_turns(&mut self) {
        let is_over = |row: &RowId| {
            let turns = self.state.turns(*row);
            !turns.is_empty() && turns.iter().all(|turn| turn.is_over(self.wall))
        };
        let over = self.state.books.orders.keys().copied().filter(is_over);
        for row in over.take(ROWS_PER_PRUNING).collect::<Vec<_>>() {
            self.note(Note::Order(row, Slot::Turns, None));
        }
    }
}
