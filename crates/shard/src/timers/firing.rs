//! Timers on rows: what they are, the order in which a writer fires them, and how one repeats.
//!
//! A repeating timer is set for its next time before its handler runs, so a handler that fails cannot end it. If the run
//! changes nothing, only the writer's agenda moves on and no transaction is made. The next writer learns of a slow timer's
//! idle runs as `writer::idle_runs` describes. For a fast one, it skips all times that a committed transaction has followed.
//!
//! A repeating timer that is due much more than its interval from now was set by a clock that was ahead, or is seen by
//! one that is behind. If that is still so an interval later, the timer goes back to the times that it has skipped, if it
//! has any (see `timer_gaps`).

use crate::limits::{CHORES_PER_TICK, SHORT_REST_MIN, SLOW_INTERVAL_MIN, UNLOGGED_RUNS_PAUSE};
use crate::messaging::dead_letters;
use crate::state::State;
use crate::timers::gaps;
use crate::txn::completing::{Failure, Hindrance, Obstacle};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::idle_runs::fired_through;
use crate::writer::stays::Follower;
use crate::writer::waits::{Rest, Step};
use crate::writer::{Writer, agenda};
use std::time::Duration;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, RowMessage, TimerRequest};
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::logic::{Entry, HandlerName};
use zonedb_model::planted::Bug;
use zonedb_model::{CallId, RowId, SessionId, Timestamp, rare};

/// For a new writer: a row's timers past the times for which an earlier one may have fired them without logging it, if
/// there are any. No transaction was made after the time `last`, so a later run has left no more trace than one that did
/// not commit.
pub fn past_unlogged_times(
    state: &State,
    row: RowId,
    stored: &[Timer],
    last: Timestamp,
) -> Option<Vec<Timer>> {
    let fired = |(index, timer): (usize, &Timer)| {
        let interval = Duration::from_micros(timer.repeat_micros?);
        let last = if interval < SLOW_INTERVAL_MIN { last } else { fired_through(state, row, index)? };
        (timer.due <= last).then_some((last, interval))
    };
    stored.iter().enumerate().find_map(fired)?;
    let mut timers = Vec::with_capacity(stored.len());
    for (index, timer) in stored.iter().enumerate() {
        let advanced = |(last, interval)| gaps::advanced(timer, last, interval).0;
        insert_timer(&mut timers, fired((index, timer)).map_or_else(|| timer.clone(), advanced));
    }
    Some(timers)
}

/// Sets a bounded number of the repeating timers again that have been due too late for a whole interval.
pub fn review_timers(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    writer.agenda.follow_clock(state, wall, writer.limits.slice_rows);
    for _ in 0..CHORES_PER_TICK {
        let Some(&(at, row, due)) = writer.agenda.reviews.first().filter(|(at, ..)| *at <= wall) else {
            break;
        };
        writer.agenda.reviews.remove(&(at, row, due));
        writer.agenda.doubted.remove(&(row, due));
        bring_forward(Transaction::new(state, writer, wall), row, due);
    }
}

/// Sets a row's timers for the time `due` again, if they repeat, are still due too late and have a gap to go back to.
fn bring_forward(mut tx: Transaction, row: RowId, due: Timestamp) {
    let mut timers = Vec::new();
    for mut timer in tx.writer.agenda.timers(tx.state, row).to_vec() {
        if let Some(interval) = agenda::outrun_interval(&timer, tx.wall).filter(|_| timer.due == due)
            && let earlier = gaps::first_unfired_after(&timer, tx.wall, interval)
            && earlier < due
        {
            tx.timer_requests.push((row, TimerRequest::Rewind { handler: timer.handler.clone() }));
            timer.due = earlier;
        }
        insert_timer(&mut timers, timer);
    }
    if !tx.timer_requests.is_empty() {
        rare!("shard: a repeating timer was brought forward");
        tx.writer.agenda.replace_unlogged(tx.state, row, timers.clone());
        tx.set_timers(row, timers);
        tx.finish(Cause::Upkeep);
    }
}

/// Fires a row's next timer, unless that has to wait. One that repeats has fired even if its handler throws.
pub fn fire_timer(mut tx: Transaction, context: &mut Context, row: RowId, timer: Timer) {
    if tx.state.is_withheld(row) {
        return tx.writer.agenda.put_off(tx.state, row, tx.wall + SHORT_REST_MIN);
    }
    if context.schema.is_dropped(row.table()) {
        return crate::migrations::delete_dropped(tx, context.schema, row);
    }
    let before = tx.writer.agenda.timers(tx.state, row).to_vec();
    let mut timers: Vec<_> = before.iter().filter(|other| other.handler != timer.handler).cloned().collect();
    tx.charge_to(tx.state.payer_of_timer(row, &timer));
    let mut interval = timer.repeat_micros.map(Duration::from_micros);
    if let Some(every) = interval {
        let (next, fires) = gaps::advanced(&timer, tx.wall, every);
        if !fires {
            insert_timer(&mut timers, next);
            stop_waiting(&mut tx, row, &timer);
            return tx.writer.agenda.replace_unlogged(tx.state, row, timers);
        }
        match context.logic.handler_name(&timer.handler, &timer.args) {
            HandlerName::Current => {
                insert_timer(&mut timers, next);
                if Some(timer.due) >= tx.writer.agenda.began {
                    tx.writer.tick_health.on_begun(&timer.handler, tx.wall - timer.due, every, tx.wall);
                }
            }
            name => {
                interval = None;
                retire_repeating(&mut tx, row, next, name, &mut timers);
            }
        }
    }
    // The run sees the row's timers as they will be once this one has fired.
    tx.writer.agenda.replace_unlogged(tx.state, row, timers);
    if Bug::SkipOneTimerInTwenty.is_planted() && interval.is_none() && tx.position().0.is_multiple_of(20) {
        log_timers(&mut tx, row);
        tx.finish(Cause::Upkeep);
        return;
    }
    let ending = match run_timer(&mut tx, context, row, &timer) {
        Ok(ending) => ending,
        Err(hindrance) => return wait(tx, row, &timer, before, hindrance),
    };
    stop_waiting(&mut tx, row, &timer);
    if let Some(interval) = interval {
        let result = if let Ending::Failed(reason) = &ending { Err(reason.clone()) } else { Ok(()) };
        tx.writer.tick_health.on_ended(&timer.handler, result, interval, tx.wall);
        let has_effect =
            matches!(&ending, Ending::Done(plan) if !plan.changes_nothing(tx.state, &tx.writer.agenda));
        let time = gaps::time_at(&timer, tx.wall, interval);
        if !has_effect && (interval < SLOW_INTERVAL_MIN || tx.writer.agenda.idle_runs.cover(time, row)) {
            return tx.writer.unlogged_runs.add(tx.state, interval > UNLOGGED_RUNS_PAUSE);
        }
    }
    log_timers(&mut tx, row);
    match ending {
        Ending::Done(plan) => tx.carry_out(plan, context.schema),
        Ending::Failed(reason) if interval.is_none() => {
            tx.log_failure(Entry::Handler(&timer.handler), row, &reason)
        }
        Ending::Failed(_) => {}
        Ending::Dead(reason) => bury_timer(&mut tx, row, &timer, reason),
    }
    tx.finish(Cause::Timer { row, handler: timer.handler });
}

/// How a timer has fired.
#[expect(clippy::large_enum_variant, reason = "it is never stored, and is nearly always `Done`")]
enum Ending {
    Done(Plan),
    /// The game has said no, or the timer repeats and will have another time.
    Failed(String),
    /// Its handler is gone or no longer takes its arguments, so an operator must be able to see what was not done.
    Dead(String),
}

fn run_timer(
    tx: &mut Transaction,
    context: &mut Context,
    row: RowId,
    timer: &Timer,
) -> Result<Ending, Hindrance> {
    let (follower, repeats) = (Some(Follower::Timer(timer.due)), timer.repeat_micros.is_some());
    let scene = Scene { row, follower, repeats, ..Scene::default() };
    let reason = match Failure::split(tx.run(context, Entry::Handler(&timer.handler), &timer.args, scene))? {
        Ok((_, plan)) => return Ok(Ending::Done(plan)),
        Err(reason) => reason,
    };
    if context.logic.accepts(&timer.handler, &timer.args) {
        return Ok(Ending::Failed(reason));
    }
    // Timers are refused only where they are set, and this one may have come with its row.
    if tx.writer.dead_letters.room(tx.writer.limits.dead_letter_bytes) == 0 {
        let reason = format!("{reason}, and this zone has no room for another dead letter");
        return Err(Hindrance { obstacle: Obstacle::Limit, reason, took: context.logic.last_run_time() });
    }
    Ok(Ending::Dead(reason))
}

/// Logs a row's timers as the agenda has them.
fn log_timers(tx: &mut Transaction, row: RowId) {
    tx.set_timers(row, tx.writer.agenda.timers(tx.state, row).to_vec());
}

/// Gives a row back the timers that it had `before` this one was tried, and logs nothing.
fn wait(mut tx: Transaction, row: RowId, timer: &Timer, before: Vec<Timer>, hindrance: Hindrance) {
    tx.writer.agenda.replace_unlogged(tx.state, row, before);
    match tx.wait(Step::Timer(row, timer.handler.clone()), &timer.handler, hindrance) {
        Rest::Until(time) => tx.writer.agenda.put_off(tx.state, row, time),
        Rest::UntilWoken => {
            // One that repeats would have run at its next time anyway.
            let interval = timer.repeat_micros.map(Duration::from_micros);
            let next = interval.map_or(agenda::NEVER, |it| gaps::first_unfired_after(timer, tx.wall, it));
            interval.inspect(|_| tx.writer.tick_health.count_failure());
            tx.writer.agenda.put_to_sleep(tx.state, row, timer, next);
        }
    }
}

fn stop_waiting(tx: &mut Transaction, row: RowId, timer: &Timer) {
    if !tx.writer.waits.is_empty() {
        tx.writer.waits.end(&Step::Timer(row, timer.handler.clone()));
    }
}

/// Keeps a timer as a dead letter from its row to itself. It counts against the caller who set it.
fn bury_timer(tx: &mut Transaction, row: RowId, timer: &Timer, reason: String) {
    let (id, Timer { handler, args, payer, .. }) = (tx.state.row_message_id(u16::MAX), timer.clone());
    let origin = payer.map(|caller| CallId { caller, session: SessionId(0), number: 0 });
    dead_letters::bury(
        tx,
        &RowMessage { id, from: row, to: row, handler, args, origin, leg: Leg::Sent },
        reason,
    );
}

/// Ends a repeating timer whose handler's name is out of date, and sets it again with the same times if there is a newer name.
/// Otherwise the old name could never be removed, and a timer that has lost its handler would fail for ever.
fn retire_repeating(
    tx: &mut Transaction,
    row: RowId,
    next: Timer,
    name: HandlerName,
    timers: &mut Vec<Timer>,
) {
    tx.timer_requests.push((row, TimerRequest::Cancel { handler: next.handler.clone() }));
    if let (HandlerName::Replaced(handler, args), Some(interval_micros)) = (name, next.repeat_micros) {
        timers.retain(|other| other.handler != handler);
        insert_timer(timers, Timer { handler: handler.clone(), args, ..next });
        tx.timer_requests.push((row, TimerRequest::Repeat { handler: handler.clone(), interval_micros }));
        tx.timer_requests.push((row, TimerRequest::Rewind { handler }));
    }
}
