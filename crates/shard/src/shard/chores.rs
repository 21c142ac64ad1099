//! What a writer does unasked. `writer::rotation` has the kinds of chore and their order.

use crate::admin::uploads;
use crate::limits::{BATCH_BYTES, CHORES_PER_TICK, TIMER_DELAY_MAX};
use crate::messaging::{deliveries, parked};
use crate::migrations;
use crate::moves::{arrivals, large_owners};
use crate::presence::gateways::Gateways;
use crate::presence::leases::check_leases;
use crate::rooms;
use crate::shard::delays;
use crate::state::State;
use crate::state::sizes::owner_of;
use crate::timers::firing::{fire_timer, review_timers};
use crate::timers::ticks::{Ticks, run_ticks};
use crate::txn::context::Context;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::writer::Writer;
use crate::writer::rotation::Chore;
use crate::writer::stays::is_turn_of_timer;
use crate::writer::waits::Step;
use std::sync::Arc;
use zonedb_format::log::{Cause, RowMessage};
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{CallId, Timestamp, rare};

/// When a chore next has work, unless it may not run.
#[inline(always)]
fn deadline(
    chore: Chore,
    state: &State,
    writer: &Writer,
    ticks: &Ticks,
    wall: Timestamp,
) -> Option<Timestamp> {
    if !writer.may_run(chore) {
        return None;
    }
    let system_state = &state.system_state;
    match chore {
        Chore::Leases => (!system_state.leases.is_empty()).then(|| writer.lease_watch.next_check(wall)),
        Chore::Evictions => writer.rooms.as_ref()?.next_deadline(wall),
        Chore::Parked => (!system_state.parked.is_empty() || !system_state.detained.is_empty())
            .then(|| writer.detours.next_deadline(wall)),
        Chore::Tasks => system_state.deferred_tasks.front().map(|_| Timestamp(0)),
        Chore::Timers => writer.agenda.next_deadline(wall),
        Chore::Aside => delays::next_deadline(state, writer, wall),
        Chore::Ticks => ticks.next_tick(wall),
        Chore::Sweep => writer.unmigrated.as_ref()?.next_deadline(wall),
        Chore::Notes if writer.tail.is_batch_full() => Some(wall),
        Chore::Notes => writer.unlogged_runs.next_deadline(state, wall),
    }
}

pub fn next_deadline(state: &State, writer: &Writer, ticks: &Ticks, wall: Timestamp) -> Option<Timestamp> {
    let chores = Chore::ALL.map(|chore| deadline(chore, state, writer, ticks, wall));
    let others = [ticks.next_start(wall), writer.waits.next_deadline(wall), writer.stays.next_deadline(wall)];
    chores.into_iter().chain(others).flatten().min()
}

/// Gives each chore one turn.
pub fn tick(
    state: &mut State,
    writer: &mut Writer,
    ticks: &mut Ticks,
    context: &mut Context,
    gateways: &dyn Gateways,
) {
    let (wall, runs_before) = (context.wall, writer.rotation.runs);
    end_rests(state, writer, wall);
    for chore in writer.rotation.order() {
        let is_due = |state: &State, writer: &Writer, ticks: &Ticks| {
            deadline(chore, state, writer, ticks, wall).is_some_and(|due| due <= wall)
        };
        let runs = writer.rotation.runs;
        match chore {
            _ if !writer.may_run(chore) => {}
            // These three follow the clock even while they have no work.
            Chore::Leases => check_leases(state, writer, context, gateways),
            Chore::Parked => parked::tend(state, writer, context),
            Chore::Timers => fire_timers(state, writer, context),
            _ if !is_due(state, writer, ticks) => {}
            Chore::Evictions => rooms::clear(state, writer, context),
            Chore::Tasks => run_deferred_tasks(state, writer, context),
            Chore::Aside => delays::resume(state, writer, context),
            Chore::Ticks => run_ticks(state, writer, ticks, context),
            Chore::Sweep => migrations::sweep(state, writer, context),
            Chore::Notes => {
                writer.unlogged_runs.on_logged(wall);
                Transaction::new(state, writer, wall).finish(Cause::Upkeep);
            }
        }
        let is_starved = writer.rotation.runs == runs && is_due(state, writer, ticks);
        writer.rotation.on_turn(chore, is_starved);
        if writer.rotation.runs > runs {
            writer.rotation.on_ran(chore, runs == runs_before);
        }
    }
}

/// Hands the steps whose rests are over back to their chores.
fn end_rests(state: &State, writer: &mut Writer, wall: Timestamp) {
    writer.wake_released(state);
    match writer.waits.wake_next(wall) {
        Some(Step::Disconnect(row)) => writer.lease_watch.check_soon(row),
        Some(Step::Evict(row)) => writer.rooms.iter_mut().for_each(|rooms| rooms.try_again(row)),
        Some(Step::Timer(row, handler)) => writer.agenda.wake(state, row, &handler),
        Some(Step::Message(row, _)) => writer.detours.on_woken(state, row),
        None => {}
    }
    if writer.stays.take_end(wall) {
        writer.end_short_rests(state);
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
        run_deferred_task(Transaction::new(state, writer, context.wall), context, &deferred_task, Turn::Now);
    }
}

/// Runs them in order, up to the first that has to wait or that fills a batch.
fn run_deferred_tasks(state: &mut State, writer: &mut Writer, context: &mut Context) {
    for _ in 0..CHORES_PER_TICK {
        let Some(deferred_task) = state.system_state.deferred_tasks.front().cloned() else { return };
        let turn = match &*deferred_task {
            DeferredTask::RowMessage(_) if state.is_busy() => Turn::Later,
            DeferredTask::RowMessage(row_message) => writer.turn_of_row_message(state, context, row_message),
            _ => Turn::Now,
        };
        if turn == Turn::Later {
            return;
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
                return;
            }
        }
        run_deferred_task(Transaction::new(state, writer, context.wall), context, &deferred_task, turn);
        if writer.tail.bytes() - before > BATCH_BYTES {
            return;
        }
    }
}

/// Fires those that are due in order, up to the first that has to wait.
fn fire_timers(state: &mut State, writer: &mut Writer, context: &mut Context) {
    review_timers(state, writer, context.wall);
    for _ in 0..CHORES_PER_TICK {
        let due = writer.agenda.first().filter(|(due, _)| *due <= context.wall && !state.is_busy());
        let Some((_, row)) = due else { return };
        let Some(timer) = writer.agenda.next_timer(state, row).cloned() else { return };
        match writer.take_turn_of_timer(state, context, row, &timer) {
            Turn::Now => fire_timer(Transaction::new(state, writer, context.wall), context, row, timer),
            Turn::Aside => {}
            Turn::Later => return,
        }
    }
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
        && writer.may_run(Chore::Timers);
    let timer = writer.agenda.next_timer(state, row);
    if let Some(timer) = timer.filter(|it| fires && writer.may_fire_timer(state, context, row, it)).cloned() {
        rare!("shard: a timer goes before a message");
        fire_timer(Transaction::new(state, writer, context.wall), context, row, timer);
    }
}

fn run_deferred_task(mut tx: Transaction, context: &mut Context, deferred_task: &DeferredTask, turn: Turn) {
    tx.note(SystemChange::DeferredTaskDone);
    let cause = match deferred_task {
        DeferredTask::RowMessage(row_message) => deliveries::deliver_in(&mut tx, turn, context, row_message),
        DeferredTask::Chase { rows, origin } => {
            let plan = arrivals::plan_chase(&tx, rows, *origin);
            send_on(&mut tx, context, plan, origin.call())
        }
        DeferredTask::Follow { rows, to, origin } => {
            let plan = large_owners::plan_follow(&tx, rows, *to, *origin);
            send_on(&mut tx, context, plan, *origin)
        }
        DeferredTask::Followed { owner, to } => {
            large_owners::stop_withholding(&mut tx, *owner);
            to.iter().for_each(|to| tx.post(*to, Content::RowsFollowed(*owner)));
            Cause::Upkeep
        }
        DeferredTask::ApplyUpload { index } => uploads::apply_upload(&mut tx, context.schema, *index),
        DeferredTask::UploadTimers(timers) => uploads::apply_timers(&mut tx, context.schema, timers),
        DeferredTask::Delete { owner, rows } => large_owners::delete_owned(&mut tx, context, *owner, rows),
        DeferredTask::Purge { owner, rows } => large_owners::purge(&mut tx, context, *owner, rows),
    };
    tx.finish(cause);
}

fn send_on(tx: &mut Transaction, context: &Context, plan: Plan, origin: Option<CallId>) -> Cause {
    tx.carry_out(plan, context.schema);
    if tx.txn.changes.is_empty() { Cause::Upkeep } else { Cause::Arrival { origin } }
}
