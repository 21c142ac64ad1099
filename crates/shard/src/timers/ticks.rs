//! The functions that a zone runs by the clock: start hooks, ticks of the zone, and ticks of each row of a table.
//!
//! The schedule follows from the clock and the game, so a run that fails or a writer that dies cannot end it. A run that
//! changes nothing makes no transaction. One that does change something also records its period and its row, which is
//! how the next writer avoids running them again and finishes a pass over a table that was cut short.
//!
//! A tick of each row makes a transaction for each. One row's exception therefore holds up no other row, and calls are
//! served in the middle of a pass.
//!
//! A run belongs to the period in which it is made. If a pass goes on into a later period, the next pass begins as soon as
//! it ends, and leaves out the rows that have had their turn in that period. A run stands for all the time since its row's last
//! turn, which `writer::last_turns` keeps. A run that fails is no turn, unless the game has rejected it. `timers::debts` says
//! when a run stands for only a part of that time.

use crate::limits::{CHORES_PER_TICK, CLOCK_TOLERANCE, RARE_TICK_INTERVAL_MIN, START_RETRY, TICK_RETRY};
use crate::state::State;
use crate::state::shared_tables::SharedTables;
use crate::timers::debts::Debts;
use crate::timers::runaways::Runaways;
use crate::timers::tick_pace::Pace;
use crate::txn::completing::{Failure, Obstacle};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::tick_turns::convert_turn;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::last_turns::{NO_TURN, has_stood_for};
use std::collections::{BTreeMap, VecDeque};
use std::mem::replace;
use std::ops::Range;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::ticks::LastRun;
use zonedb_format::shared::Version;
use zonedb_model::logic::{Entry, RunErrorKind, Suspended};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Interval, Schedule, TickDef, TickRun};
use zonedb_model::{Cells, RowId, TableId, Timestamp, Value, prefetch, rare};

/// A pass fetches this many rows from memory at once, so that it waits for them together.
const ROWS_PREFETCHED: usize = 32;

/// A writer's schedule for the functions of the game that it runs.
#[derive(Default)]
pub struct Ticks {
    /// The start hooks that have not yet succeeded in this zone, in the order declared.
    starts: VecDeque<String>,
    /// When the first of those may next be tried.
    start_at: Timestamp,
    /// That hook has failed under this writer, so the zone's other logic no longer waits for it.
    has_failed: bool,
    /// That hook has read shared tables that have never been filled, and is tried again as soon as they are.
    awaits_shared: bool,
    /// That hook's first try was unserved, so the whole zone waits for a copy of the shared tables.
    pub is_start_unserved: bool,
    ticks: Vec<Tick>,
}

struct Tick {
    declared: TickDef,
    /// See [`Schema::identity_of`].
    identity: TickDef,
    interval: Interval,
    /// The table over whose rows it passes, unless it runs once for the zone.
    table: Option<TableId>,
    /// The start of the last period in which this writer began or continued a pass.
    period: Option<Timestamp>,
    pass: Pass,
    pace: Pace,
    runaways: Runaways,
    debts: Debts,
    /// Whether the latest pass has left a row unpaid on which the tick fails.
    has_failed: bool,
    /// A publish may have mended that. So the period's pass is made again once it is over, as a new writer would make it.
    must_repeat: bool,
    /// The last time for which a run has had to wait. The pass goes on from that row.
    wait: Range<Timestamp>,
    /// The rows on which an earlier writer's runs may have failed, and which this writer's first pass does not run.
    probes: Vec<RowId>,
}

/// One round of a tick over its rows.
#[derive(Default)]
struct Pass {
    /// The next rows to run, in descending order. It is empty only once the pass is over.
    rows: Vec<RowId>,
    /// If there are more than those: the last that has been listed, and the table's last when the pass began.
    unlisted: Option<(RowId, RowId)>,
    /// The periods in which it has run its rows.
    turns: Turns,
    /// The same, for the previous pass.
    previous: Turns,
    /// The last row that it has come by.
    done: Option<RowId>,
    /// The last row on which it has failed. Operators hear of that once, however many parts are tried.
    failed: Option<RowId>,
    /// Whether it has left a row unpaid on which the tick runs away.
    has_unpaid_runaway: bool,
    /// The time since the period of the last row's previous turn, and the same as the function's argument.
    elapsed: (Duration, Cells),
    /// When it last made progress.
    advanced: Timestamp,
    /// Its index in `SystemState::ticks`, once one of its runs in this period has changed something.
    record: Option<usize>,
}

/// Each period of a pass, with the row from which on the pass was in it. In ascending order.
type Turns = Vec<(RowId, Timestamp)>;

impl Pass {
    /// The period in which the previous pass came by this row.
    fn previous_period(&self, row: RowId) -> Option<Timestamp> {
        self.previous[..self.previous.partition_point(|(from, _)| *from <= row)].last().map(|it| it.1)
    }
}

fn elapsed_argument(elapsed: Duration) -> Cells {
    Cells::numbered([Value::Int(elapsed.as_millis() as i64)])
}

impl Ticks {
    /// Makes the schedule for a game. The ticks that it has kept from the last one carry on, and skip no row.
    pub fn follow_game(&mut self, state: &mut State, writer: &mut Writer, schema: &Schema) {
        writer.follow_ticks(state, schema);
        let mut before = std::mem::take(&mut self.ticks);
        (self.starts, self.start_at, self.has_failed, self.is_start_unserved) = Default::default();
        let is_zone = usize::from(state.id.0) < state.grid.zone_count();
        for declared in schema.ticks().filter(|_| is_zone) {
            let (interval, table) = match declared.schedule {
                Schedule::ZoneStart => {
                    let has_run = state.system_state.started.contains(&declared.name)
                        && !Bug::StartZoneAgain.is_planted();
                    self.starts.extend((!has_run).then(|| declared.name.clone()));
                    continue;
                }
                Schedule::EveryZone(interval) => (interval, None),
                Schedule::EveryRow(interval, table) => (interval, Some(table)),
            };
            let identity = schema.identity_of(declared);
            let kept =
                before.iter().position(|it| it.identity == identity).map(|index| before.swap_remove(index));
            let kept = kept.map(|mut tick| {
                writer.discard(state, (std::mem::take(&mut tick.runaways), std::mem::take(&mut tick.debts)));
                Tick { must_repeat: tick.has_failed, ..tick }
            });
            self.ticks.push(kept.unwrap_or(Tick {
                declared: declared.clone(),
                identity,
                interval,
                table,
                period: None,
                pass: Pass::default(),
                pace: Pace::default(),
                runaways: Runaways::default(),
                debts: Debts::default(),
                has_failed: false,
                must_repeat: false,
                wait: Range::default(),
                probes: Vec::new(),
            }));
        }
        writer.discard(state, before);
    }

    /// Limits what each tick adds to the log, or lifts the limit.
    pub fn set_rate(&mut self, bytes_a_second: Option<usize>) {
        self.ticks.iter_mut().for_each(|tick| tick.pace.set_rate(bytes_a_second));
    }

    /// Whether a start hook is due, and must therefore run before any other logic.
    #[inline]
    pub fn is_starting(&self, wall: Timestamp) -> bool {
        // A clock that has been set back must not put off the next try.
        !self.starts.is_empty() && (self.start_at <= wall || self.start_at > wall + START_RETRY)
    }

    /// Takes note of the node's copy of the shared tables.
    #[inline]
    pub fn follow_shared(&mut self, copy: Option<&SharedTables>) {
        if self.awaits_shared && copy.is_some_and(|copy| copy.version() != Version::default()) {
            (self.awaits_shared, self.start_at, self.has_failed) = Default::default();
        }
    }

    /// When a start hook is next due.
    pub fn next_start(&self, wall: Timestamp) -> Option<Timestamp> {
        self.starts.front().map(|_| if self.is_starting(wall) { wall } else { self.start_at })
    }

    /// When a tick is next due.
    pub fn next_tick(&self, wall: Timestamp) -> Option<Timestamp> {
        self.ticks.iter().map(|tick| tick.due(wall)).min()
    }
}

/// Whether the period `ran` rules out a run in the period `current`. A period that is further ahead than the next one
/// came from a clock that has since been corrected, and the tick does not wait for it.
pub fn covers(ran: Timestamp, current: Timestamp, interval: Interval) -> bool {
    (current..=current + interval.duration()).contains(&ran)
}

/// Where `SystemState::tick_tables` has the interval of the tick at `index`. That of a zone's tick is under the last id
/// of a table. If a game has that table, its moving rows take along an entry that nothing reads.
fn interval_key(index: usize, table: Option<TableId>) -> (usize, TableId) {
    (index, table.unwrap_or(TableId(TableId::LIMIT as u16 - 1)))
}

impl Tick {
    fn due(&self, wall: Timestamp) -> Timestamp {
        if let Some(until) = self.pace.resting_until(wall) {
            return until;
        }
        if self.wait.contains(&wall) {
            return self.wait.end;
        }
        let next = |ran| ran + self.interval.duration();
        match self.period {
            _ if !self.probes.is_empty() => wall,
            _ if !self.pass.rows.is_empty() => self.pass.advanced.min(wall),
            // The pass went on into this period, and its first rows have yet to have their turn in it.
            _ if self.pass.turns.len() > 1 => wall,
            _ if self.must_repeat => wall,
            Some(ran) if ran <= next(self.interval.period_at(wall)) => next(ran),
            _ => wall,
        }
    }

    /// Lists the rows to run in the period that contains `wall`, but for those that an earlier writer has run. An earlier
    /// release may have run any row in a period that began before `ticks_from`.
    fn begin_pass(&mut self, state: &mut State, writer: &mut Writer, wall: Timestamp, ticks_from: Timestamp) {
        let (mut period, interval) = (self.interval.period_at(wall), self.interval.duration());
        let must_repeat = std::mem::take(&mut self.must_repeat);
        if self.pass.turns.len() > 1 {
            // A clock that has gone back a little must not start this pass in a period that the last one has left.
            period = self.period.filter(|ran| covers(*ran, period, self.interval)).unwrap_or(period);
        } else if must_repeat {
            (self.period, self.pass) = (None, Pass::default());
        }
        if self.period.is_none() {
            self.take_up_interval(state, writer, wall);
        }
        let previous = std::mem::take(&mut self.pass.turns);
        if let Some(&(_, began)) = previous.first().filter(|(_, began)| *began < period) {
            writer.tick_health.on_begun(&self.declared.name, wall - (began + interval), interval, wall);
        }
        let mut done = None;
        if self.table.is_some() && period < ticks_from {
            done = Some(RowId::LAST);
            if ticks_from > wall + interval {
                let why = "it waits, because the clock has gone back to before the world's upgrade".into();
                writer.tick_health.on_ended::<()>(&self.declared.name, Err(why), interval, wall);
            }
        }
        if self.period.replace(period) != Some(period)
            && let Some(last) = self.last_row_run(state, period)
        {
            rare!("shard: a tick's period was begun by an earlier writer");
            done = done.max(Some(last));
            if state
                .system_state
                .ticks
                .iter()
                .any(|last| last.name == self.declared.name && last.period > period + interval)
            {
                let why = "it waits, because the clock has gone back to periods in which it has run".into();
                writer.tick_health.on_ended::<()>(&self.declared.name, Err(why), interval, wall);
            }
        }
        self.probes = writer.last_turns.take_left_behind(&self.identity);
        self.probes.retain(|row| Some(*row) <= done);
        self.has_failed = !self.probes.is_empty();
        let is_here = |row: &RowId| row.is_zone() || state.rows.contains_key(row);
        self.runaways.begin_pass(writer.limits.slice_rows, is_here);
        self.debts.begin_pass(writer.limits.slice_rows, is_here);
        let turns = vec![(RowId::default(), period)];
        self.pass = Pass { turns, previous, done, advanced: wall, ..Pass::default() };
        match self.table {
            Some(_) if done == Some(RowId::LAST) => {}
            Some(_) => self.list_rows(state, writer, done, None),
            None => self.pass.rows.extend(Some(RowId::of_zone(state.id)).filter(|row| Some(*row) > done)),
        }
        if self.pass.rows.is_empty() {
            self.come_by(writer, RowId::LAST, wall);
        }
    }

    /// Lists a slice of the table's rows that are `after` one, as far as `end` or the last that there is now.
    fn list_rows(&mut self, state: &State, writer: &Writer, after: Option<RowId>, end: Option<RowId>) {
        let index = writer.indexes.of_table(state, self.table.expect("only a table has rows"));
        let end = end.or(index.last()).unwrap_or_default();
        let later = index.rows_from(after.unwrap_or_default()).skip_while(|row| Some(*row) == after);
        self.pass.rows.extend(later.take_while(|row| *row <= end).take(writer.limits.slice_rows));
        self.pass.unlisted = self.pass.rows.last().filter(|last| **last < end).map(|last| (*last, end));
        self.pass.rows.reverse();
    }

    /// Counts the present period as the last turn of the rows up to this one, or of all if it is the pass's last. That does
    /// not go for a row that has a last turn of its own.
    fn come_by(&mut self, writer: &mut Writer, row: RowId, wall: Timestamp) {
        let last = if self.pass.rows.is_empty() { RowId::LAST } else { row };
        let rows = (self.pass.done.replace(last), last);
        writer.last_turns.pass(&self.identity, rows, self.period.expect("a pass has a period"), wall);
    }

    /// Comes by a row whose runs have stood for all the time up to the period `paid`.
    fn end_turn(
        &mut self,
        state: &mut State,
        writer: &mut Writer,
        (row, paid): (RowId, Timestamp),
        wall: Timestamp,
    ) {
        if self.period == Some(paid) {
            self.come_by(writer, row, wall);
            writer.end_own_turn(state, row, &self.identity, paid);
        } else if self.table.is_none() {
            writer.last_turns.pass(&self.identity, (None, RowId::LAST), paid, wall);
        } else {
            writer.set_own_turn(state, row, &self.identity, Some(paid));
            self.come_by(writer, row, wall);
        }
    }

    /// The time that a row is owed in the present period, since its `last` turn.
    fn owed(&self, last: Timestamp) -> Range<Timestamp> {
        let period = self.period.expect("a pass has a period");
        let previous = || self.interval.period_at(Timestamp(period.0.saturating_sub(1)));
        (if last != NO_TURN && last < period { last } else { previous() })..period
    }

    /// Makes a run that takes no effect, so that operators still hear of a failure after a change of writer or a publish.
    fn probe(&mut self, state: &mut State, writer: &mut Writer, context: &mut Context, row: RowId) {
        if !state.rows.contains_key(&row) {
            return;
        }
        let (owed, lines) = (self.owed(writer.last_turn(state, row, &self.identity)), writer.lines.len());
        let (name, scene) = (&self.declared.name, Scene { row, ..Scene::default() });
        let mut tx = Transaction::new(state, writer, context.wall);
        let run = tx.run(context, Entry::Tick(name), &elapsed_argument(owed.end - owed.start), scene);
        writer.lines.truncate(lines);
        if let Err(Failure::Rejected(error)) = run
            && error.kind != RunErrorKind::Rejected
        {
            writer.tick_health.on_ended::<()>(
                name,
                Err(error.reason),
                self.interval.duration(),
                context.wall,
            );
            self.probes.clear();
        }
    }

    /// If the tick last took effect with another interval, for any table or for the zone, bars the periods of this one in
    /// which that may have been. The notes commit with the next transaction, and a writer that does not find them makes
    /// them again.
    fn take_up_interval(&self, state: &mut State, writer: &mut Writer, wall: Timestamp) {
        let Some(index) = state.system_state.tick_index(&self.declared.name) else { return };
        let stored = state.system_state.tick_tables.iter().filter(|(at, _)| at.0 == index);
        let mut intervals = BTreeMap::from([(interval_key(index, self.table), None)]);
        intervals.extend(stored.map(|(at, interval)| (*at, Some(*interval))));
        for (at, old) in intervals.into_iter().filter(|(_, old)| *old != Some(self.interval)) {
            if let Some(old) = old {
                let mut past = state.system_state.past_of(&self.declared.name, old, RowId::default());
                past.cover_last_period(old, wall + CLOCK_TOLERANCE);
                writer.tail.note(state, SystemChange::TickPast(index, Some(past)));
            }
            writer.tail.note(state, SystemChange::TickTable(at, Some(self.interval)));
        }
    }

    /// If the tick has taken effect in this period: the row up to which it must not run again.
    fn last_row_run(&self, state: &State, period: Timestamp) -> Option<RowId> {
        let index = state.system_state.ticks.iter().position(|last| last.name == self.declared.name)?;
        let (last, past) = (&state.system_state.ticks[index], state.system_state.tick_pasts.get(&index));
        if Bug::RepeatTickAfterFailover.is_planted() {
            return None;
        }
        if past.is_some_and(|past| past.has(period, self.interval)) && !Bug::ForgetEarlierPeriods.is_planted()
        {
            return Some(RowId::LAST);
        }
        // A run for the whole zone would repeat that of any row.
        let row = if last.period == period && self.table.is_some() { last.row } else { RowId::LAST };
        covers(last.period, period, self.interval).then_some(row)
    }

    /// Takes the pass's next row, unless the rest have had their turn in this period.
    fn next_row(&mut self, state: &State, writer: &Writer, wall: Timestamp) -> Option<RowId> {
        let (row, mut period) = (self.pass.rows.pop()?, self.period?);
        if let Some((last, end)) = self.pass.unlisted.take_if(|_| self.pass.rows.is_empty()) {
            rare!("shard: a pass lists more of its rows");
            self.list_rows(state, writer, Some(last), Some(end));
        }
        if wall >= period + self.interval.duration() {
            rare!("shard: a pass went on into a later period");
            period = self.interval.period_at(wall);
            (self.period, self.pass.record) = (Some(period), None);
            if self.last_row_run(state, period).is_some() {
                self.pass = Pass { turns: vec![(RowId::default(), period)], ..Pass::default() };
                return None;
            }
            self.pass.turns.push((row, period));
        }
        let pass = &mut self.pass;
        if pass.previous_period(row) == Some(period) && !Bug::TickAgainAfterLatePass.is_planted() {
            pass.rows.clear();
            return None;
        }
        Some(row)
    }

    /// Runs the tick for a row, unless that has left or must go without a turn in this period.
    fn visit(
        &mut self,
        state: &mut State,
        writer: &mut Writer,
        context: &mut Context,
        row: RowId,
        suspended: Suspended,
    ) {
        let (period, tick) = (self.period.expect("a pass has a period"), &self.identity);
        // The clock may have been set back since the pass began, and no run comes before its period.
        let wall = period.max(context.wall);
        if !row.is_zone() && !state.rows.contains_key(&row) {
            return self.come_by(writer, row, wall);
        }
        convert_turn(state, writer, row, (&self.declared.name, self.interval), wall);
        let last = writer.last_turn(state, row, tick);
        if has_stood_for(last, period, wall) {
            return self.come_by(writer, row, wall);
        }
        if state.is_withheld(row) || state.had_turn_elsewhere(row, &self.declared.name, self.interval, wall) {
            writer.set_own_turn(state, row, tick, Some(last));
            return self.come_by(writer, row, wall);
        }
        let pays = self.debts.to_pay(row, self.owed(last), self.interval.duration());
        if self.runaways.leaves_out(row, suspended) {
            (self.has_failed, self.pass.has_unpaid_runaway) = (true, true);
            return self.end_turn(state, writer, (row, pays.start), wall);
        }
        let before = writer.tail.bytes();
        run_tick(Transaction::new(state, writer, wall), context, self, row, pays);
        self.pace.charge(writer.tail.bytes() - before, context.wall);
    }

    /// Makes a bounded number of the runs that are due. Returns how many rows it has come to.
    fn advance(&mut self, state: &mut State, writer: &mut Writer, context: &mut Context) -> usize {
        for count in 0..CHORES_PER_TICK {
            let suspended = context.logic.suspended(Entry::Tick(&self.declared.name));
            if self.due(context.wall) > context.wall
                || suspended == Suspended::CulpritsAndRows
                || context.must_wait(state, Entry::Tick(&self.declared.name))
            {
                return count;
            }
            if let Some(row) = self.probes.pop() {
                self.probe(state, writer, context, row);
                continue;
            }
            let lacks_rows = |table| self.pass.rows.is_empty() && !writer.indexes.has_table(state, table);
            if self.table.is_some_and(|table| context.ticks_from.is_none() || lacks_rows(table)) {
                self.wait = context.wall..context.wall + TICK_RETRY;
                return count;
            }
            if self.pass.rows.is_empty() {
                self.begin_pass(state, writer, context.wall, context.ticks_from.unwrap_or_default());
            }
            self.pass.advanced = context.wall;
            if count % ROWS_PREFETCHED == 0 {
                let upcoming = self.pass.rows.iter().rev().take(ROWS_PREFETCHED);
                upcoming
                    .filter_map(|row| state.rows.get(row))
                    .for_each(|cells| prefetch(cells.view().bytes()));
            }
            if let Some(row) = self.next_row(state, writer, context.wall) {
                self.visit(state, writer, context, row, suspended);
            }
        }
        CHORES_PER_TICK
    }
}

/// Runs the start hooks that are due, in order. One that fails is tried again later, and those after it wait for it.
/// Returns false if one has yet to have its first try, for which all other logic of the zone waits. That try therefore
/// waits only for the node's share for first tries, whatever the hook owes from an earlier writer's.
pub fn run_start_hooks(
    state: &mut State,
    writer: &mut Writer,
    ticks: &mut Ticks,
    context: &mut Context,
) -> bool {
    while ticks.is_starting(context.wall) && !state.is_deleting() {
        let name = ticks.starts[0].clone();
        let entry = Entry::ZoneStart { name: &name, is_first_try: !ticks.has_failed };
        let is_suspended = ticks.has_failed && context.logic.suspended(entry) != Suspended::Nobody;
        if context.logic.must_yield() || context.logic.must_wait(entry) || is_suspended {
            rare!("shard: a start hook waits for its turn");
            return ticks.has_failed;
        }
        let Some(has_run) =
            run_start_hook(Transaction::new(state, writer, context.wall), ticks, context, name)
        else {
            return false;
        };
        ticks.has_failed = !has_run;
        if ticks.has_failed {
            ticks.start_at = context.wall + START_RETRY;
        } else {
            ticks.starts.pop_front();
        }
    }
    true
}

/// Makes a bounded number of each tick's runs that are due.
pub fn run_ticks(state: &mut State, writer: &mut Writer, ticks: &mut Ticks, context: &mut Context) {
    let ticks = &mut ticks.ticks;
    let counts: Vec<_> = ticks.iter_mut().map(|tick| tick.advance(state, writer, context)).collect();
    // If a tick has used up the time for scripts, those that it kept waiting go first next time. They are those after it,
    // since one before it waits for a debt of its own.
    let last_to_run = counts.iter().rposition(|count| *count > 0).unwrap_or(ticks.len());
    let first = (last_to_run + 1..ticks.len()).find(|index| ticks[*index].due(context.wall) <= context.wall);
    ticks.rotate_left(first.unwrap_or(0));
}

/// Returns whether the hook succeeded, or `None` if it has yet to have its first try.
fn run_start_hook(
    mut tx: Transaction,
    ticks: &mut Ticks,
    context: &mut Context,
    name: String,
) -> Option<bool> {
    let scene = Scene { row: RowId::of_zone(tx.state.id), ..Scene::default() };
    let entry = Entry::ZoneStart { name: &name, is_first_try: !ticks.has_failed };
    let run = Failure::split(tx.run(context, entry, &Cells::default(), scene));
    ticks.is_start_unserved = run.is_err() && !ticks.has_failed;
    if ticks.is_start_unserved {
        return None;
    }
    let mut result = run.unwrap_or_else(|hindrance| Err(hindrance.reason));
    // A game is published before its shared tables can be filled, and a hook has only one chance to see them.
    if tx.shared_version == Some(Version::default()) {
        if !replace(&mut ticks.awaits_shared, true) {
            return Some(false);
        }
        result = Err("it reads shared tables, which have never been filled: run `zonedb share`".into());
    }
    let Some((_, plan)) = tx.writer.tick_health.on_ended(&name, result, START_RETRY, tx.wall) else {
        return Some(false);
    };
    tx.note(SystemChange::ZoneStarted(name.clone()));
    tx.carry_out(plan, context.schema);
    tx.finish(Cause::ZoneStart { name });
    Some(true)
}

/// Runs a tick for a row, which `pays` it for this time unless it fails.
fn run_tick(mut tx: Transaction, context: &mut Context, tick: &mut Tick, row: RowId, pays: Range<Timestamp>) {
    let elapsed = pays.end - pays.start;
    if tick.pass.elapsed.0 != elapsed {
        tick.pass.elapsed = (elapsed, elapsed_argument(elapsed));
    }
    let scene = Scene { row, ..Scene::default() };
    let run = tx.run(context, Entry::Tick(&tick.declared.name), &tick.pass.elapsed.1, scene);
    let has_run_away = matches!(&run, Err(Failure::Rejected(error)) if error.has_run_away());
    let took = context.logic.last_run_time();
    tick.runaways.on_ran(row, has_run_away);
    let has_failed = matches!(&run, Err(Failure::Rejected(error)) if error.kind != RunErrorKind::Rejected);
    let result = match Failure::split(run) {
        Ok(result) => result,
        Err(hindrance) => {
            tick.pass.rows.push(row);
            let is_stay = hindrance.obstacle == Obstacle::Stay;
            return tick.wait =
                context.wall..if is_stay { tx.writer.stays.end() } else { context.wall + TICK_RETRY };
        }
    };
    let is_reported = has_failed && tick.pass.failed.replace(row) == Some(row);
    let (name, interval) = (&tick.declared.name, tick.interval.duration());
    let ended =
        if is_reported { None } else { tx.writer.tick_health.on_ended(name, result, interval, tx.wall) };
    if !has_failed {
        tick.debts.on_paid(row, elapsed, took, tick.period == Some(pays.end));
    } else if tick.debts.on_failed(row, elapsed, interval, has_run_away.then_some(took))
        && !(tick.pass.has_unpaid_runaway && has_run_away)
    {
        // Once a runaway has gone unpaid in this pass, a bug is the likelier cause, and a runaway is too costly to repeat at once.
        rare!("shard: a tick's run is made again for a part of its time");
        return tick.pass.rows.push(row);
    }
    tick.has_failed |= has_failed;
    tick.pass.has_unpaid_runaway |= has_run_away;
    // Unless the time from which a row is owed is logged, the next writer takes its run for the first one.
    let begins_to_owe = has_failed && tx.writer.last_turn(tx.state, row, &tick.identity) == NO_TURN;
    tx.writer
        .unlogged_runs
        .add(tx.state, begins_to_owe || tick.interval.duration() >= RARE_TICK_INTERVAL_MIN);
    tick.end_turn(tx.state, tx.writer, (row, if has_failed { pays.start } else { pays.end }), tx.wall);
    let Tick { declared: TickDef { name, .. }, interval, pass, .. } = tick;
    if ended.is_none() && Bug::EndTickAtException.is_planted() {
        *interval = Interval(1 << 40);
    }
    let Some((_, plan)) = ended else { return };
    if plan.changes_nothing(tx.state, &tx.writer.agenda) {
        return;
    }
    let period = tick.period.expect("a pass has a period");
    if let Some(index) = pass.record {
        tx.note(SystemChange::TickContinued(index, row));
    } else {
        let is_over = |last: &LastRun| last.name == *name && (last.period != period || last.row >= row);
        if let Some(index) = tx.state.system_state.ticks.iter().position(is_over) {
            tx.note(SystemChange::TickPeriodOver(index, *interval));
        }
        tx.note(SystemChange::TickRan(LastRun { name: name.clone(), period, row }));
        pass.record = tx.state.system_state.tick_index(name);
        if let Some(at) = pass.record.map(|index| interval_key(index, tick.table))
            && tx.state.system_state.tick_tables.get(&at) != Some(interval)
        {
            tx.note(SystemChange::TickTable(at, Some(*interval)));
        }
    }
    tx.take_turn(row, name, period);
    tx.carry_out(plan, context.schema);
    let delay_micros = tx.wall.0 - period.0;
    tx.finish(Cause::Tick(TickRun { name: name.clone(), row, interval: *interval, delay_micros }));
}
