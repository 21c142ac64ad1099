//! What a writer does unasked: deferred tasks, timers, ticks, and forgetting what nobody will ask about again.

use crate::delays::{self, Turn};
use crate::index::owner_of;
use crate::leases::{Gateways, check_leases};
use crate::limits::{BATCH_BYTES, CHORES_PER_TICK, rows_per_pruning};
use crate::mail::{Content, DeferredTask};
use crate::moves::Plan;
use crate::parked;
use crate::shard::{Context, Writer};
use crate::state::{State, SystemChange};
use crate::ticks::run_ticks;
use crate::timers::review_timers;
use crate::transaction::Transaction;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::log::{Cause, RowMessage};
use zonedb_model::{CallId, RowId, Timestamp, rare};

/// A timer that is more overdue than this takes turns with the messages to its row.
const TIMER_DELAY_MAX: Duration = Duration::from_millis(250);

pub fn next_deadline(state: &State, writer: &Writer, wall: Timestamp) -> Option<Timestamp> {
    let deferred_task = state.system_state.deferred_tasks.front().map(|_| Timestamp(0));
    let timer = writer.agenda.next_deadline(wall);
    let leases = (!state.system_state.leases.is_empty()).then_some(writer.lease_watch.next_check(wall));
    let is_waiting = !state.system_state.parked.is_empty() || !state.system_state.detained.is_empty();
    let parked = is_waiting.then(|| writer.detours.next_deadline(wall));
    let delayed = writer.lines_aside.next_deadline(wall);
    [deferred_task, timer, delayed, writer.ticks.next_deadline(wall), leases, parked]
        .into_iter()
        .flatten()
        .min()
}

pub fn tick(state: &mut State, writer: &mut Writer, context: &mut Context, gateways: &dyn Gateways) {
    // Leases come first, since a timer may send a row that has just arrived on its way again.
    check_leases(state, writer, context, gateways);
    parked::tend(state, writer, context);
    review_timers(state, writer, context.wall);
    if !writer.ticks_go_first {
        run_deferred_tasks_and_timers(state, writer, context);
    }
    let is_due = writer.ticks.next_deadline(context.wall).is_some_and(|due| due <= context.wall);
    let has_waited = is_due && run_ticks(state, writer, context) == 0;
    if std::mem::replace(&mut writer.ticks_go_first, has_waited) {
        run_deferred_tasks_and_timers(state, writer, context);
    }
}

fn run_deferred_tasks_and_timers(state: &mut State, writer: &mut Writer, context: &mut Context) {
    writer.lines_aside.go_first ^= true;
    if writer.lines_aside.go_first {
        delays::resume(state, writer, context);
    }
    if writer.timers_go_first && fire_timers(state, writer, context) > 0 {
        writer.timers_go_first = false;
        run_deferred_tasks(state, writer, context);
    } else {
        let deferred_tasks = run_deferred_tasks(state, writer, context);
        let timers = fire_timers(state, writer, context);
        writer.timers_go_first |=
            deferred_tasks > 0 && timers == 0 && due_timer(writer, context.wall).is_some();
    }
    if !writer.lines_aside.go_first {
        delays::resume(state, writer, context);
    }
}

/// Sends on the rows that the last arrival has brought for an owner who is elsewhere, if there are any.
#[inline]
pub fn chase_strays(state: &mut State, writer: &mut Writer, context: &mut Context) {
    if let Some(deferred_task) = state
        .system_state
        .deferred_tasks
        .front()
        .filter(|it| matches!(***it, DeferredTask::Chase { .. }))
        .cloned()
    {
        Transaction::new(state, writer, context.wall).run_deferred_task(context, &deferred_task, Turn::Now);
    }
}

/// Runs them in order, up to the first that has to wait or that fills a batch. Returns how many it ran.
fn run_deferred_tasks(state: &mut State, writer: &mut Writer, context: &mut Context) -> usize {
    for count in 0..CHORES_PER_TICK {
        let Some(deferred_task) = state.system_state.deferred_tasks.front().cloned() else { return count };
        let turn = match &*deferred_task {
            DeferredTask::RowMessage(_) if state.is_busy() => Turn::Later,
            DeferredTask::RowMessage(row_message) => writer.turn_of_row_message(state, context, row_message),
            _ => Turn::Now,
        };
        if turn == Turn::Later {
            return count;
        }
        let before = writer.tail.bytes();
        if let (DeferredTask::RowMessage(row_message), Turn::Now) = (&*deferred_task, turn) {
            fire_timer_before(state, writer, context, row_message);
            if !state
                .system_state
                .deferred_tasks
                .front()
                .is_some_and(|first| Arc::ptr_eq(first, &deferred_task))
            {
                // The timer has deleted a large owner, whose rows go first.
                return count + 1;
            }
        }
        Transaction::new(state, writer, context.wall).run_deferred_task(context, &deferred_task, turn);
        if writer.tail.bytes() - before > BATCH_BYTES {
            return count + 1;
        }
    }
    CHORES_PER_TICK
}

/// Fires those that are due in order, up to the first that has to wait. Returns how many it fired.
fn fire_timers(state: &mut State, writer: &mut Writer, context: &mut Context) -> usize {
    for count in 0..CHORES_PER_TICK {
        let Some(row) = due_timer(writer, context.wall).filter(|_| !state.is_busy()) else { return count };
        match writer.take_turn_of_timer(state, context, row) {
            Turn::Now => Transaction::new(state, writer, context.wall).fire_timer(context, row),
            Turn::Aside => {}
            Turn::Later => return count,
        }
    }
    CHORES_PER_TICK
}

/// Fires a long overdue timer that this message could take away: the shard's first, or else the addressee's own first.
/// A row that its messages send on at every arrival would otherwise fire no timer, and nor would the rows that it owns.
///
/// A timer can send its row on too, so it goes first only at half of the arrivals. The message then travels just behind
/// the row, and goes first at a later one. The message keeps its turn whatever the timer costs, so timers cannot starve it.
pub fn fire_timer_before(
    state: &mut State,
    writer: &mut Writer,
    context: &mut Context,
    row_message: &RowMessage,
) {
    let is_overdue = |due: Timestamp| context.wall - due > TIMER_DELAY_MAX;
    let Some((_, first)) = writer.agenda.first().filter(|(due, _)| is_overdue(*due)) else { return };
    let addressee = row_message.addressee();
    let row = if state.rows.get(&first).and_then(owner_of) == Some(addressee) { first } else { addressee };
    let fires = writer.agenda.due(state, row).is_some_and(is_overdue)
        && state.system_state.trails.get(&addressee).is_some_and(|trail| is_turn_of_timer(trail.hops))
        && !state.is_busy()
        && writer.may_fire_timer(state, context, row);
    if fires {
        rare!("shard: a timer goes before a message");
        Transaction::new(state, writer, context.wall).fire_timer(context, row);
    }
}

/// Whether a timer goes before a message after so many journeys. This is the Thue-Morse sequence. The count's own parity
/// would never change for a row that makes two journeys at each move, as a row transfer to an owner who is away from home does.
/// With either one or two journeys at each move, the answer is never the same three times running.
fn is_turn_of_timer(hops: u64) -> bool {
    hops.count_ones().is_multiple_of(2)
}

/// The row whose timer is the first that is due.
fn due_timer(writer: &Writer, wall: Timestamp) -> Option<RowId> {
    writer.agenda.first().filter(|(due, _)| *due <= wall).map(|(_, row)| row)
}

impl Transaction<'_> {
    fn run_deferred_task(mut self, context: &mut Context, deferred_task: &DeferredTask, turn: Turn) {
        self.note(SystemChange::DeferredTaskDone);
        let cause = match deferred_task {
            DeferredTask::RowMessage(row_message) => self.deliver_in(turn, context, row_message),
            DeferredTask::Chase { rows, origin } => {
                self.send_on(context, self.plan_chase(rows, *origin), origin.call())
            }
            DeferredTask::Follow { rows, to, origin } => {
                self.send_on(context, self.plan_follow(rows, *to, *origin), *origin)
            }
            DeferredTask::Followed { owner, to } => {
                self.stop_withholding(*owner);
                to.iter().for_each(|to| self.post(*to, Content::RowsFollowed(*owner)));
                Cause::Upkeep
            }
            DeferredTask::ApplyUpload { index } => self.apply_upload(context.schema, *index),
            DeferredTask::Delete { owner, rows } => self.delete_owned(context, *owner, rows),
            DeferredTask::Purge { owner, rows } => self.purge(context, *owner, rows),
        };
        self.finish(cause);
    }

    fn send_on(&mut self, context: &Context, plan: Plan, origin: Option<CallId>) -> Cause {
        self.carry_out(plan, context.schema);
        if self.txn.changes.is_empty() { Cause::Upkeep } else { Cause::Arrival { origin } }
    }

    /// Pruning rides on other transactions, so an idle shard logs nothing.
    pub fn prune_if_due(&mut self) {
        self.writer.age.observe(self.wall, self.writer.limits.session_life);
        let last = self.writer.last_pruned;
        if (self.wall - last).max(last - self.wall) >= self.writer.limits.pointer_life / 4 {
            self.writer.last_pruned = self.wall;
            self.prune_pointers();
            self.prune_calls();
            self.prune_sessions();
            self.prune_archives();
            self.prune_exchanges();
            self.prune_turns();
            self.writer.move_budgets.prune(self.wall);
            self.writer.payers.prune(self.wall);
        }
    }

    /// A row's home may still point here, if the row's next shard has stopped. It is therefore told what this shard
    /// forgets, or the two would pass whatever is for that row to and fro.
    fn prune_pointers(&mut self) {
        let state = &*self.state;
        let expired = state.system_state.pointers.iter().filter(|(row, pointer)| {
            let in_transit =
                || pointer.seq.and_then(|seq| state.system_state.outbox.get(&pointer.to)?.get(seq)).is_some();
            self.wall - pointer.since >= self.writer.limits.pointer_life
                && !state.is_home_of(**row)
                && !in_transit()
        });
        let mut forwardings = BTreeMap::<_, Vec<_>>::new();
        for (row, pointer) in expired
            .map(|(&row, &it)| (row, it))
            .take(rows_per_pruning(state.system_state.pointers.len()))
            .collect::<Vec<_>>()
        {
            rare!("shard: pointer expired");
            self.note(SystemChange::Pointer(row, None));
            let home = self.state.home(row.key());
            if pointer.to != home {
                forwardings.entry(home).or_default().push((row, pointer.to, pointer.hops));
            }
        }
        for (home, rows) in forwardings {
            self.post(home, Content::Forwardings(rows));
        }
    }

    /// Anyone can call keys that have no row, so their records must not stay for ever.
    fn prune_calls(&mut self) {
        let state = &*self.state;
        let absent = state.system_state.calls.iter().filter(|(row, _)| !state.rows.contains_key(row));
        let births = absent.map(|(&row, calls)| (row, calls.latest_birth()));
        let old = births.filter(|&(_, born)| born < self.writer.age.long_ago());
        for (row, born) in old.take(rows_per_pruning(state.system_state.calls.len())).collect::<Vec<_>>() {
            rare!("shard: calls to an absent row forgotten");
            self.note(SystemChange::Calls(row, None));
            self.forget_through(born);
        }
    }

    fn prune_sessions(&mut self) {
        let (long_ago, limits) = (self.writer.age.long_ago(), &self.writer.limits);
        let records = self.state.system_state.calls.iter();
        let expired =
            records.filter_map(|(&row, calls)| Some((row, calls.expired_through(long_ago, limits)?)));
        for (row, through) in
            expired.take(rows_per_pruning(self.state.system_state.calls.len())).collect::<Vec<_>>()
        {
            rare!("shard: sessions forgotten");
            self.note(SystemChange::CallsExpired(row, through));
        }
    }

    fn prune_archives(&mut self) {
        let long_ago = self.writer.age.long_ago();
        let expired = self.state.system_state.archives.iter().flat_map(|(&row, archives)| {
            let births = archives.iter().map(move |archive| (row, archive.latest_birth));
            births.take_while(|(_, born)| *born < long_ago)
        });
        for (row, born) in
            expired.take(rows_per_pruning(self.state.system_state.archives.len())).collect::<Vec<_>>()
        {
            rare!("shard: archive expired");
            self.note(SystemChange::ArchiveExpired(row));
            self.forget_through(born);
        }
    }

    fn forget_through(&mut self, born: Timestamp) {
        if born > self.state.system_state.forgotten {
            self.note(SystemChange::Forgotten(born));
        }
    }
}
