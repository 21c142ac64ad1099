//! Timers on rows: what they are, the order in which a writer fires them, and how one repeats.
//!
//! A repeating timer is set for its next time before its handler runs, so a handler that fails cannot end it. If the run
//! changes nothing, only the writer's agenda moves on and nothing is logged. The next writer then finds the timer
//! overdue, and fires it once.
//!
//! A repeating timer that is due much more than its interval from now was set by a clock that was ahead, or is seen by
//! one that is behind. If that is still so an interval later, the timer goes back to the times that it has skipped, if it
//! has any (see `timer_gaps`).

use crate::limits::{CHORES_PER_TICK, REST_WHEN_SWAMPED};
use crate::messaging::dead_letters;
use crate::state::State;
use crate::timers::gaps;
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::transaction::Transaction;
use crate::writer::{Writer, agenda};
use std::time::Duration;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, RowMessage, TimerRequest};
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::logic::{Entry, HandlerName};
use zonedb_model::planted::Bug;
use zonedb_model::{RowId, Timestamp, rare};

/// Sets a bounded number of the repeating timers again that have been due too late for a whole interval.
pub fn review_timers(state: &mut State, writer: &mut Writer, wall: Timestamp) {
    writer.agenda.follow_clock(state, wall);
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

/// Fires the first of a row's timers, unless that has to wait. It has fired even if its handler throws.
pub fn fire_timer(mut tx: Transaction, context: &mut Context, row: RowId) {
    let before = tx.writer.agenda.timers(tx.state, row).to_vec();
    if tx.state.is_withheld(row) {
        return tx.writer.agenda.put_off(tx.state, row, before, tx.wall);
    }
    let (timer, mut timers) = (before[0].clone(), before[1..].to_vec());
    tx.charge_to(tx.state.payer_of_timer(row, &timer));
    let (entry, scene) = (Entry::Handler(&timer.handler), Scene { row, ..Scene::default() });
    let name = timer.repeat_micros.map(|_| context.logic.handler_name(&timer.handler, &timer.args));
    if let (Some(micros), Some(HandlerName::Current)) = (timer.repeat_micros, &name) {
        let (delay, interval) = (tx.wall - timer.due, Duration::from_micros(micros));
        let (next, fires) = gaps::advanced(&timer, tx.wall, interval);
        let next_due = next.due;
        insert_timer(&mut timers, next);
        tx.writer.agenda.replace_unlogged(tx.state, row, timers);
        if !fires {
            return;
        }
        if timer.due >= *tx.writer.agenda.began.get_or_insert(tx.wall) {
            tx.writer.tick_health.on_begun(&timer.handler, delay, interval, tx.wall);
        }
        let result = tx.run(context, entry, &timer.args, scene);
        if tx.is_blocked {
            return tx.writer.agenda.put_off(tx.state, row, before, tx.wall);
        }
        let result = tx.writer.tick_health.on_ended(&timer.handler, result, interval, tx.wall);
        if tx.is_swamped && tx.wall + REST_WHEN_SWAMPED < next_due {
            let mut timers = before[1..].to_vec();
            insert_timer(&mut timers, gaps::postponed(&timer, tx.wall + REST_WHEN_SWAMPED));
            return tx.writer.agenda.replace_unlogged(tx.state, row, timers);
        }
        let Some((_, plan)) = result.filter(|(_, plan)| !plan.changes_nothing(tx.state, &tx.writer.agenda))
        else {
            return;
        };
        tx.set_timers(row, tx.writer.agenda.timers(tx.state, row).to_vec());
        tx.carry_out(plan, context.schema);
    } else {
        if let Some(name) = name {
            retire_repeating(&mut tx, row, &timer, name, &mut timers);
        }
        tx.writer.agenda.replace_unlogged(tx.state, row, timers.clone());
        if Bug::SkipOneTimerInTwenty.is_planted() && tx.position().0.is_multiple_of(20) {
            tx.set_timers(row, timers);
            tx.finish(Cause::Upkeep);
            return;
        }
        let result = tx.run(context, entry, &timer.args, scene);
        if tx.is_blocked {
            return tx.writer.agenda.put_off(tx.state, row, before, tx.wall);
        }
        if let Some(reason) = result.as_ref().err().filter(|_| tx.is_swamped && timer.repeat_micros.is_none())
        {
            tx.log_failure(entry, row, &format!("{reason}. It will be tried again"));
            return set_again(tx, row, timer, timers);
        }
        tx.set_timers(row, timers);
        match result {
            Ok((_, plan)) => tx.carry_out(plan, context.schema),
            Err(reason) if tx.is_swamped || !context.logic.accepts(&timer.handler, &timer.args) => {
                bury_timer(&mut tx, row, &timer, reason)
            }
            Err(reason) => tx.log_failure(entry, row, &reason),
        }
    }
    tx.finish(Cause::Timer { row, handler: timer.handler });
}

/// Sets a swamped timer for later, so that it holds up none of the row's `others`.
fn set_again(mut tx: Transaction, row: RowId, timer: Timer, mut others: Vec<Timer>) {
    let (handler, delay_micros) = (timer.handler.clone(), REST_WHEN_SWAMPED.as_micros() as u64);
    tx.timer_requests.push((row, TimerRequest::Set { handler, delay_micros }));
    insert_timer(&mut others, Timer { due: tx.wall + REST_WHEN_SWAMPED, ..timer });
    tx.set_timers(row, others);
    tx.finish(Cause::Upkeep);
}

/// Keeps a timer that has no handler any more, or whose last run under an old name is swamped,
/// as a dead letter from its row to itself.
fn bury_timer(tx: &mut Transaction, row: RowId, timer: &Timer, reason: String) {
    let (id, Timer { handler, args, .. }) = (tx.state.row_message_id(u16::MAX), timer.clone());
    dead_letters::bury(
        tx,
        &RowMessage { id, from: row, to: row, handler, args, origin: None, leg: Leg::Sent },
        reason,
    );
}

/// Ends a repeating timer whose handler's name is out of date, and sets it again if there is a newer name.
/// Otherwise the old name could never be removed, and a timer that has lost its handler would fail for ever.
fn retire_repeating(
    tx: &mut Transaction,
    row: RowId,
    timer: &Timer,
    name: HandlerName,
    timers: &mut Vec<Timer>,
) {
    tx.timer_requests.push((row, TimerRequest::Cancel { handler: timer.handler.clone() }));
    if let (HandlerName::Replaced(handler, args), Some(interval_micros)) = (name, timer.repeat_micros) {
        let due = tx.wall + Duration::from_micros(interval_micros);
        timers.retain(|other| other.handler != handler);
        insert_timer(
            timers,
            Timer { handler: handler.clone(), due, args, unfired: Vec::new(), ..timer.clone() },
        );
        tx.timer_requests.push((row, TimerRequest::Repeat { handler, interval_micros }));
    }
}
