//! When each row has last had its turn in each tick, from which its next run's `elapsed` counts (T4).
//!
//! A pass takes rows in order, so a few spans of rows say that for the whole zone. A run that changes nothing makes no
//! transaction, so the spans are noted as each batch is closed. A new writer thus knows of every run that a commit has
//! followed, and any later one is like a run that did not commit.
//!
//! A row for which the spans would be wrong has an entry of its own until its next turn: one that has arrived, that a pass
//! has had to leave out, on which the tick has failed, or that was made while the tick was behind.

use crate::limits::{ROWS_PROBED, TICK_TURN_KEPT_WITHIN};
use crate::state::State;
use crate::writer::Writer;
use crate::writer::slices::walk;
use std::collections::BTreeMap;
use zonedb_format::shard::order::{Order, OrderEntry, Slot};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::ticks::{Splice, TurnSpans};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule, TickDef};
use zonedb_model::{RowId, Timestamp, Walk};

/// The last turn of a row that has had none.
pub const NO_TURN: Timestamp = Timestamp(0);

type OwnTurns = Vec<(TickDef, Timestamp)>;

#[derive(Default)]
pub struct LastTurns {
    /// `SystemState::last_turns`, with the turns that have yet to be noted.
    ticks: BTreeMap<TickDef, TurnSpans>,
    /// The rows that may have turns of their own from an earlier game.
    pub unswept: Walk,
    /// Some of the rows that the sweep has found behind their spans, as those are on which a tick fails.
    left_behind: BTreeMap<TickDef, Vec<RowId>>,
}

/// Whether a turn in the period `last` has stood for `period` too. One that is far ahead of `wall` came from a clock that
/// has since been corrected, and the tick does not wait for it.
pub fn has_stood_for(last: Timestamp, period: Timestamp, wall: Timestamp) -> bool {
    let planted = [Bug::RepeatTickAfterFailover, Bug::TickAgainAfterLatePass, Bug::ForgetEarlierPeriods];
    (period..=wall + TICK_TURN_KEPT_WITHIN).contains(&last) && !planted.iter().any(|bug| bug.is_planted())
}

pub fn period_of(spans: &TurnSpans, row: RowId) -> Timestamp {
    spans.get(spans.partition_point(|(last, _)| *last < row)).map_or(NO_TURN, |(_, period)| *period)
}

/// Makes a span end at `row`, and returns the index of the next.
fn split_after(spans: &mut TurnSpans, row: RowId) -> usize {
    let index = spans.partition_point(|(last, _)| *last < row);
    if spans.get(index).is_none_or(|(last, _)| *last != row) {
        spans.insert(index, (row, period_of(spans, row)));
    }
    index + 1
}

fn own_turns(order: Option<&Order>) -> &[(TickDef, Timestamp)] {
    if let Some(OrderEntry::LastTurns(turns)) = order.and_then(|it| it.get(&Slot::LastTurns)) {
        turns
    } else {
        &[]
    }
}

pub fn own_turn(order: Option<&Order>, tick: &TickDef) -> Option<Timestamp> {
    own_turns(order).iter().find(|(other, _)| other == tick).map(|(_, period)| *period)
}

impl LastTurns {
    /// Gives the rows after `after`, up to and including `last`, their turn in `period`.
    pub fn pass(
        &mut self,
        tick: &TickDef,
        (after, last): (Option<RowId>, RowId),
        period: Timestamp,
        wall: Timestamp,
    ) {
        let spans = self.ticks.get_mut(tick).expect("the writer follows the game");
        let (start, end) = (after.map_or(0, |after| split_after(spans, after)), split_after(spans, last));
        for (_, turn) in spans[start..end].iter_mut().filter(|(_, turn)| !has_stood_for(*turn, period, wall))
        {
            *turn = period;
        }
        spans.dedup_by(|later, earlier| {
            let is_same = later.1 == earlier.1;
            if is_same {
                earlier.0 = later.0;
            }
            is_same
        });
    }

    /// The ticks of a row's table, each with its interval and what its spans say of that row.
    #[inline]
    fn of_table(&self, row: RowId) -> impl Iterator<Item = (&TickDef, Interval, Timestamp)> {
        self.ticks.iter().filter_map(move |(tick, spans)| match tick.schedule {
            Schedule::EveryRow(interval, table) if table == row.table() => {
                Some((tick, interval, period_of(spans, row)))
            }
            _ => None,
        })
    }

    /// Remembers a row for each tick in which it is behind its span, unless enough such rows are known.
    fn sample(&mut self, row: RowId, order: Option<&Order>) {
        for (tick, own) in own_turns(order) {
            if self.ticks.get(tick).is_some_and(|spans| *own < period_of(spans, row)) {
                let rows = self.left_behind.entry(tick.clone()).or_default();
                rows.extend((rows.len() < ROWS_PROBED).then_some(row));
            }
        }
    }

    /// Some of the rows that earlier passes of this tick have come by without paying them.
    pub fn take_left_behind(&mut self, tick: &TickDef) -> Vec<RowId> {
        self.left_behind.remove(tick).unwrap_or_default()
    }

    /// Gives a departing row's entries its last turn in every tick.
    pub fn pack(&self, row: RowId, order: &mut Order) {
        let turn = |(tick, _, by_spans): (&TickDef, _, _)| {
            (tick.clone(), own_turn(Some(order), tick).unwrap_or(by_spans))
        };
        let turns = Vec::from_iter(self.of_table(row).map(turn));
        if !turns.is_empty() && !Bug::ForgetLastTurnInMove.is_planted() {
            order.insert(Slot::LastTurns, OrderEntry::LastTurns(turns));
        }
    }
}

impl Writer {
    /// Takes up a game's ticks. One whose [identity](Schema::identity_of) is new begins afresh, so no time is made up for in which
    /// the game lacked it.
    pub fn follow_ticks(&mut self, state: &mut State, schema: &Schema) {
        self.last_turns.left_behind.clear();
        self.note_last_turns(state);
        let stored = &state.system_state.last_turns;
        let declared = schema.ticks().filter(|tick| tick.schedule != Schedule::ZoneStart);
        let identities = declared.map(|tick| schema.identity_of(tick));
        self.last_turns.ticks =
            identities.map(|tick| (tick.clone(), stored.get(&tick).cloned().unwrap_or_default())).collect();
        let gone = stored.iter().filter(|(tick, _)| !self.last_turns.ticks.contains_key(tick));
        for (tick, splice) in
            Vec::from_iter(gone.map(|(tick, spans)| (tick.clone(), Splice::between(spans, &[]))))
        {
            self.tail.note(state, SystemChange::LastTurns(tick, splice));
        }
        self.last_turns.unswept = Walk::START;
        self.sweep_own_turns(state, self.limits.slice_rows);
    }

    /// Takes from about `count` more rows their turns in the ticks that the game no longer has.
    pub fn sweep_own_turns(&mut self, state: &mut State, count: usize) {
        let orders = walk(&state.system_state.orders, &mut self.last_turns.unswept, count);
        for row in Vec::from_iter(orders.into_iter().map(|(row, _)| row)) {
            self.edit_own_turns(state, row, |_| {});
            self.last_turns.sample(row, state.system_state.orders.get(&row));
        }
    }

    pub(super) fn note_last_turns(&mut self, state: &mut State) {
        for (tick, spans) in &self.last_turns.ticks {
            let stored = state.system_state.last_turns.get(tick).map_or(&[][..], Vec::as_slice);
            if stored != spans {
                let splice = Splice::between(stored, spans);
                self.tail.note(state, SystemChange::LastTurns(tick.clone(), splice));
            }
        }
    }

    #[inline]
    pub fn last_turn(&self, state: &State, row: RowId, tick: &TickDef) -> Timestamp {
        own_turn(state.system_state.orders.get(&row), tick)
            .unwrap_or_else(|| period_of(&self.last_turns.ticks[tick], row))
    }

    /// Keeps a row's last turn apart from the spans or, with `None`, lets them speak for it again.
    #[inline]
    pub fn set_own_turn(&mut self, state: &mut State, row: RowId, tick: &TickDef, period: Option<Timestamp>) {
        if own_turn(state.system_state.orders.get(&row), tick) != period {
            self.edit_own_turns(state, row, |turns| {
                turns.retain(|(other, _)| other != tick);
                turns.extend(period.map(|period| (tick.clone(), period)));
            });
        }
    }

    /// For a row that has had its turn in `period`, and that the pass has come by. If the clock has gone back, the spans may
    /// be at a later period, for which the row has not been run. The row then keeps an entry of its own.
    #[inline]
    pub fn end_own_turn(&mut self, state: &mut State, row: RowId, tick: &TickDef, period: Timestamp) {
        if own_turn(state.system_state.orders.get(&row), tick).is_some() {
            let by_spans = period_of(&self.last_turns.ticks[tick], row);
            self.set_own_turn(state, row, tick, (by_spans != period).then_some(period));
        }
    }

    /// For a row that is made or arrives. Unless it brings its last turn, it is owed no period before the present one.
    #[inline]
    pub fn begin_turns(&mut self, state: &mut State, row: RowId, wall: Timestamp) {
        let order = state.system_state.orders.get(&row);
        let behind = self.last_turns.of_table(row).filter_map(|(tick, interval, by_spans)| {
            let previous = interval.period_at(Timestamp(interval.period_at(wall).0.saturating_sub(1)));
            let is_behind = by_spans != NO_TURN && by_spans < previous && own_turn(order, tick).is_none();
            is_behind.then(|| (tick.clone(), previous))
        });
        let behind = Vec::from_iter(behind);
        self.edit_own_turns(state, row, |turns| turns.extend(behind));
    }

    pub fn end_turns(&mut self, state: &mut State, row: RowId) {
        self.edit_own_turns(state, row, Vec::clear);
    }

    /// Also drops the row's turns in the ticks that the game no longer has.
    #[inline]
    fn edit_own_turns(&mut self, state: &mut State, row: RowId, edit: impl FnOnce(&mut OwnTurns)) {
        let old = own_turns(state.system_state.orders.get(&row));
        let mut turns =
            Vec::from_iter(old.iter().filter(|(tick, _)| self.last_turns.ticks.contains_key(tick)).cloned());
        edit(&mut turns);
        if turns != old {
            let entry = (!turns.is_empty()).then_some(OrderEntry::LastTurns(turns));
            self.tail.note(state, SystemChange::Order(row, Slot::LastTurns, entry));
        }
    }
}
