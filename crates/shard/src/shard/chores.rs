//! What a writer does unasked: deferred tasks, timers, ticks, and forgetting what nobody will ask about again.

use crate::admin::uploads;
use crate::limits::{BATCH_BYTES, CHORES_PER_TICK, TIMER_DELAY_MAX};
use crate::messaging::{deliveries, parked};
use crate::moves::{arrivals, large_owners};
use crate::presence::gateways::Gateways;
use crate::presence::leases::check_leases;
use crate::rooms;
use crate::shard::delays;
use crate::state::State;
use crate::state::sizes::owner_of;
use crate::timers::firing::{self, review_timers};
use crate::timers::ticks::{Ticks, run_ticks};
use crate::txn::context::Context;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::writer::Writer;
use crate::writer::stays::is_turn_of_timer;
use crate::writer::waits::Step;
use std::sync::Arc;
use zonedb_format::log::{Cause, RowMessage};
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{CallId, RowId, Timestamp, rare};

pub fn next_deadline(state: &State, writer: &Writer, ticks: &Ticks, wall: Timestamp) -> Option<Timestamp> {
    let deferred_task = state.system_state.deferred_tasks.front().map(|_| Timestamp(0));
    let timer = writer.agenda.next_deadline(wall).filter(|_| !writer.is_paused);
    let leases = (!state.system_state.leases.is_empty()).then_some(writer.lease_watch.next_check(wall));
    let is_waiting = !state.system_state.parked.is_empty() || !state.system_state.detained.is_empty();
    let parked = is_waiting.then(|| writer.detours.next_deadline(wall));
    let delayed = writer.lines_aside.next_deadline(wall);
    let sweep = writer.unmigrated.as_ref().and_then(|unmigrated| unmigrated.next_deadline(wall));
    [
        deferred_task,
        timer,
        delayed,
        sweep,
        writer.rooms.as_ref().filter(|_| !writer.is_paused).and_then(|rooms| rooms.next_deadline(wall)),
        ticks.next_deadline(wall, writer.is_paused),
        leases,
        parked,
        writer.waits.next_deadline(wall),
        writer.stays.next_deadline(wall),
    ]
    .into_iter()
    .flatten()
    .min()
}

pub fn tick(
    state: &mut State,
    writer: &mut Writer,
    ticks: &mut Ticks,
    context: &mut Context,
    gateways: &dyn Gateways,
) {
    match writer.waits.wake_next(context.wall) {
        Some(Step::Disconnect(row)) => writer.lease_watch.check_soon(row),
        Some(Step::Evict(row)) => writer.rooms.iter_mut().for_each(|rooms| rooms.try_again(row)),
        Some(Step::Timer(row, handler)) => writer.agenda.wake(state, row, &handler),
        Some(Step::Message(row, _)) if writer.detours.has_way(state, row) => {
            writer.detours.ready.entry(row).or_default();
        }
        _ => {}
    }
    if writer.stays.take_end(context.wall) {
        writer.end_short_rests(state);
    }
    // Leases come first, since a timer may send a row that has just arrived on its way again.
    check_leases(state, writer, context, gateways);
    rooms::clear(state, writer, context);
    parked::tend(state, writer, context);
    review_timers(state, writer, context.wall);
    if !writer.ticks_go_first {
        run_deferred_tasks_and_timers(state, writer, context);
    }
    let is_due =
        !writer.is_paused && ticks.next_deadline(context.wall, false).is_some_and(|due| due <= context.wall);
    let has_waited = is_due && run_ticks(state, writer, ticks, context) == 0;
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
        run_deferred_task(Transaction::new(state, writer, context.wall), context, &deferred_task, Turn::Now);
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
        run_deferred_task(Transaction::new(state, writer, context.wall), context, &deferred_task, turn);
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
            Turn::Now => firing::fire_timer(Transaction::new(state, writer, context.wall), context, row),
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
        && !writer.is_paused
        && writer.may_fire_timer(state, context, row);
    if fires {
        rare!("shard: a timer goes before a message");
        firing::fire_timer(Transaction::new(state, writer, context.wall), context, row);
    }
}

/// The row whose timer is the first that is due.
fn due_timer(writer: &Writer, wall: Timestamp) -> Option<RowId> {
    writer.agenda.first().filter(|(due, _)| *due <= wall && !writer.is_paused).map(|(_, row)| row)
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
        DeferredTask::Delete { owner, rows } => large_owners::delete_owned(&mut tx, context, *owner, rows),
        DeferredTask::Purge { owner, rows } => large_owners::purge(&mut tx, context, *owner, rows),
    };
    tx.finish(cause);
}

fn send_on(tx: &mut Transaction, context: &Context, plan: Plan, origin: Option<CallId>) -> Cause {
    tx.carry_out(plan, context.schema);
    if tx.txn.changes.is_empty() { Cause::Upkeep } else { Cause::Arrival { origin } }
}
