//! The messages and timers that have been set aside, so that one payer's do not hold up everybody else's.
//!
//! One is set aside if its payer is beyond its share of the log, if its function is throttled, or if the node is short of
//! time and its payer is heavy. The payer's later ones then join it, and the payers take turns. Nothing is dropped.
//!
//! A message is kept in the system state, and the log shows it as one that the shard has sent to itself. A timer stays on its
//! row, and only the writer's agenda passes over it.

use crate::limits::CHORES_PER_TICK;
use crate::messaging::deliveries;
use crate::state::State;
use crate::timers::firing;
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::lines::Blocker;
use crate::writer::rotation::Chore;
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::Timestamp;
use zonedb_model::logic::{Entry, Suspended};

/// When `resume` next has work.
#[inline]
pub fn next_deadline(state: &State, writer: &Writer, wall: Timestamp) -> Option<Timestamp> {
    let has_work = || writer.may_run(Chore::Timers) || !state.system_state.delayed.queues.is_empty();
    writer.lines_aside.next_deadline(wall).filter(|_| has_work())
}

/// Runs a bounded number of the messages and timers that have been set aside, one for each payer in turn.
pub fn resume(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (mut last, mut served, mut passed) = (writer.lines_aside.last_served, 0, 0);
    // The first payer since the last run who has been passed over, and who will come round again.
    let mut first_passed = None;
    writer.lines_aside.stuck_at = None;
    while served < CHORES_PER_TICK && !context.logic.must_yield() {
        last = writer.lines_aside.after(last, |blocker| !blocks(blocker, state, writer, context));
        let Some(payer) = last.filter(|_| last != first_passed) else {
            return writer.lines_aside.stuck_at = Some(context.wall);
        };
        match serve(state, writer, context, payer) {
            Visit::Served => {
                (writer.lines_aside.last_served, served, first_passed) = (last, served + 1, None)
            }
            Visit::Filed => passed += 1,
            Visit::Passed => (passed, first_passed) = (passed + 1, first_passed.or(last)),
        }
        if passed >= writer.limits.steps_per_turn().max(CHORES_PER_TICK) {
            writer.lines_aside.last_served = last;
            return writer.lines_aside.stuck_at = first_passed.filter(|_| served == 0).map(|_| context.wall);
        }
    }
}

/// What has come of a payer's turn.
enum Visit {
    Served,
    /// It waits only for functions, or has nothing left.
    Filed,
    Passed,
}

/// What has come of trying a payer's oldest message or timer.
enum Attempt {
    Done,
    Blocked(Blocker),
    NothingLeft,
}

/// Runs a payer's oldest message or its oldest timer, and files the payer under what it waits for.
fn serve(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> Visit {
    if writer.payers.is_beyond_log_share(payer, context.wall) {
        return Visit::Passed;
    }
    let line = writer.lines_aside.line(payer);
    line.has_fired_last ^= true;
    let steps = if line.has_fired_last { [fire, deliver] } else { [deliver, fire] };
    let mut blockers = Vec::new();
    for step in steps {
        match step(state, writer, context, payer) {
            Attempt::Done => {
                let has_more = writer.lines_aside.oldest_timer(payer).is_some()
                    || state.system_state.delayed.bytes_of(payer) > 0;
                writer.lines_aside.refile(payer, has_more.then_some(Blocker::Unknown).into_iter());
                return Visit::Served;
            }
            Attempt::Blocked(blocker) => blockers.push(blocker),
            Attempt::NothingLeft => {}
        }
    }
    let visit = if blockers.contains(&Blocker::Unknown) { Visit::Passed } else { Visit::Filed };
    writer.lines_aside.refile(payer, blockers.into_iter());
    visit
}

/// Whether none of the payers who are filed under this can go on.
fn blocks(blocker: &Blocker, state: &State, writer: &Writer, context: &Context) -> bool {
    let Blocker::Function { handler, is_timer, is_for_row } = blocker else { return false };
    let entry = Entry::Handler(handler);
    *is_timer && !writer.may_run(Chore::Timers)
        || context.must_wait(state, entry)
        || *is_for_row && context.logic.suspended(entry) == Suspended::CulpritsAndRows
}

/// What keeps this function from running for this payer, if anything does.
fn blocker_of(
    state: &State,
    writer: &Writer,
    context: &Context,
    payer: Payer,
    (handler, is_timer): (&str, bool),
) -> Option<Blocker> {
    let is_for_row = matches!(payer, Payer::Row(_));
    Some(Blocker::Function { handler: handler.into(), is_timer, is_for_row })
        .filter(|function| blocks(function, state, writer, context))
        .or_else(|| context.is_suspended(writer, Entry::Handler(handler), payer).then_some(Blocker::Unknown))
}

fn deliver(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> Attempt {
    let oldest = state.system_state.delayed.queues.get(&payer).map(|(row_messages, _)| &row_messages[0]);
    let Some(row_message) = oldest.cloned() else { return Attempt::NothingLeft };
    if let Some(blocker) = blocker_of(state, writer, context, payer, (&row_message.handler, false)) {
        return Attempt::Blocked(blocker);
    }
    if writer.holds_back(state, &row_message, context.wall) {
        return Attempt::Blocked(Blocker::Unknown);
    }
    writer.lines_aside.remove(&row_message);
    let mut transaction = Transaction::new(state, writer, context.wall);
    transaction.resumed = Some(row_message.id);
    transaction.note(SystemChange::Resumed(payer));
    let cause = deliveries::deliver(&mut transaction, context, &row_message);
    transaction.finish(cause);
    Attempt::Done
}

fn fire(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> Attempt {
    let Some((due, row)) = writer.lines_aside.oldest_timer(payer) else { return Attempt::NothingLeft };
    let timer = writer.agenda.timer_aside(state, row).filter(|timer| timer.due == due);
    if let Some(timer) = timer
        && let Some(blocker) = blocker_of(state, writer, context, payer, (&timer.handler, true))
            .or((due > context.wall).then_some(Blocker::Unknown))
    {
        return Attempt::Blocked(blocker);
    }
    let timer = timer.cloned();
    writer.lines_aside.remove_timer(payer, due, row);
    if let Some(timer) = timer {
        firing::fire_timer(Transaction::new(state, writer, context.wall), context, row, timer);
    }
    Attempt::Done
}
