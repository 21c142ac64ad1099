//! What keeps a row that crosses a border from being ticked twice in one period, by two zones that are out of step.
//!
//! A departing row takes along, for each tick of its table, the periods in which it may have been run. The zone in which it
//! arrives leaves it out in those. The entry is kept and travels with those of `ordering`. Once that zone's clock has
//! left them all behind, they join the zone's own past, which stands in for the entry of every row that has none.
//!
//! That goes for every tick that has ever run for the table, since a later game may bring one back within the same period.

use crate::limits::{CLOCK_TOLERANCE, TICK_TURN_KEPT_WITHIN, TICK_TURN_SPANS_MAX};
use crate::state::State;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::slices::walk;
use std::collections::BTreeMap;
use zonedb_format::shard::order::{Order, OrderEntry, Slot};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::tick_past::Past;
use zonedb_format::shard::ticks::TickTurn;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{RowId, Timestamp};

/// Whether the entry may go. That of a deleted row need not wait for a zone's past to take it.
fn is_obsolete(turn: &TickTurn, state: &State, row: RowId, wall: Timestamp) -> bool {
    let lately = Timestamp(
        wall.0.saturating_sub((TICK_TURN_KEPT_WITHIN + turn.interval.duration()).as_micros() as u64),
    );
    if !state.rows.contains_key(&row) {
        return !turn.past.has_any(lately, wall + TICK_TURN_KEPT_WITHIN);
    }
    !turn.past.has_any(lately, Timestamp(u64::MAX))
        && (turn.past == Past::default() || state.system_state.tick_index(&turn.tick).is_some())
}

impl State {
    #[inline]
    fn turns(&self, row: RowId) -> &[TickTurn] {
        if let Some(OrderEntry::Turns(turns)) = self.order(row, Slot::Turns) { turns } else { &[] }
    }

    /// Whether another zone may have run this tick for the row in the period that contains `wall`.
    #[inline]
    pub fn had_turn_elsewhere(&self, row: RowId, tick: &str, interval: Interval, wall: Timestamp) -> bool {
        self.turns(row)
            .iter()
            .any(|turn| turn.tick == tick && turn.past.has(interval.period_at(wall), interval))
    }
}

/// Brings a row's entry for a tick up to date, if the tick's interval has changed since the row arrived.
#[inline]
pub fn convert_turn(
    state: &mut State,
    writer: &mut Writer,
    row: RowId,
    (tick, interval): (&str, Interval),
    wall: Timestamp,
) {
    if let Some(index) = state.turns(row).iter().position(|it| it.interval != interval && it.tick == tick) {
        let mut turns = state.turns(row).to_vec();
        let old = std::mem::replace(&mut turns[index].interval, interval);
        turns[index].past.cover_last_period(old, wall + CLOCK_TOLERANCE);
        writer.tail.note(state, SystemChange::Order(row, Slot::Turns, Some(OrderEntry::Turns(turns))));
    }
}

impl Transaction<'_> {
    /// Notes that a run is about to take effect. It logs something only for a row's first run after its arrival.
    #[inline]
    pub fn take_turn(&mut self, row: RowId, tick: &str, period: Timestamp) {
        let is_first =
            |turn: &TickTurn| turn.tick == tick && turn.first_here.is_none_or(|first| period < first);
        if let Some(index) = self.state.turns(row).iter().position(is_first) {
            let mut turns = self.state.turns(row).to_vec();
            turns[index].first_here = Some(period);
            self.note(SystemChange::Order(row, Slot::Turns, Some(OrderEntry::Turns(turns))));
        }
    }

    /// Brings the turns among a departing row's entries up to date.
    pub fn add_turns(&self, row: RowId, order: &mut Order, schema: &Schema) {
        let system_state = &self.state.system_state;
        let mut turns =
            if let Some(OrderEntry::Turns(turns)) = order.remove(&Slot::Turns) { turns } else { Vec::new() };
        let have_run = system_state.ticks.iter().enumerate().filter_map(|(index, last)| {
            Some((&last.name, *system_state.tick_tables.get(&(index, row.table()))?))
        });
        let declared = schema.ticks().filter_map(|tick| match tick.schedule {
            Schedule::EveryRow(interval, table) if table == row.table() => Some((&tick.name, interval)),
            _ => None,
        });
        let mut former = Vec::new();
        for (tick, interval) in have_run.chain(declared) {
            match turns.iter_mut().find(|turn| turn.tick == *tick) {
                Some(turn) if turn.interval == interval => {}
                Some(turn) => former.push((tick, std::mem::replace(&mut turn.interval, interval))),
                // A row without an entry has been here for long, or was made here.
                None => turns.push(TickTurn {
                    tick: tick.clone(),
                    interval,
                    past: Past::default(),
                    first_here: Some(Timestamp(0)),
                }),
            }
        }
        for TickTurn { tick, interval, past, first_here } in &mut turns {
            if let Some(first) = first_here.take() {
                past.merge(&system_state.past_of(tick, *interval, row), first, *interval, self.wall);
            }
            for (_, old) in former.iter().filter(|(name, old)| *name == tick && old != interval) {
                past.cover_last_period(*old, self.wall + CLOCK_TOLERANCE);
            }
            past.shorten(TICK_TURN_SPANS_MAX, self.wall);
        }
        order.extend((!turns.is_empty()).then_some((Slot::Turns, OrderEntry::Turns(turns))));
    }

    pub fn prune_turns(&mut self, count: usize) {
        let state = &*self.state;
        let is_over = |row: &RowId| {
            let turns = state.turns(*row);
            !turns.is_empty() && turns.iter().all(|turn| is_obsolete(turn, state, *row, self.wall))
        };
        let orders = walk(&state.system_state.orders, &mut self.writer.pruning.orders, count);
        let over: Vec<_> = orders.into_iter().map(|(row, _)| row).filter(is_over).collect();
        let (mut pasts, mut tables) = (BTreeMap::new(), BTreeMap::new());
        let staying = over.iter().filter(|row| state.rows.contains_key(row));
        for (row, turn) in staying.flat_map(|row| state.turns(*row).iter().map(move |turn| (row, turn))) {
            let Some(index) = state.system_state.tick_index(&turn.tick) else { continue };
            if !state.system_state.tick_tables.contains_key(&(index, row.table())) {
                tables.insert((index, row.table()), turn.interval);
            }
            let own = || state.system_state.tick_pasts.get(&index).cloned().unwrap_or_default();
            pasts.entry(index).or_insert_with(own).merge(&turn.past, Timestamp(0), turn.interval, self.wall);
        }
        pasts.into_iter().for_each(|(index, past)| self.note(SystemChange::TickPast(index, Some(past))));
        tables.into_iter().for_each(|(at, interval)| self.note(SystemChange::TickTable(at, Some(interval))));
        over.into_iter().for_each(|row| self.note(SystemChange::Order(row, Slot::Turns, None)));
    }
}
