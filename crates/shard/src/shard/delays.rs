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
use crate::writer::rotation::Chore;
use zonedb_format::shard::payers::Payer;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::Timestamp;
use zonedb_model::logic::Entry;

/// When `resume` next has work.
#[inline]
pub fn next_deadline(state: &State, writer: &Writer, wall: Timestamp) -> Option<Timestamp> {
    let has_work = || writer.may_run(Chore::Timers) || !state.system_state.delayed.queues.is_empty();
    writer.lines_aside.next_deadline(wall).filter(|_| has_work())
}

/// Runs a bounded number of the messages and timers that have been set aside, one for each payer in turn.
pub fn resume(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (mut payer, mut served, mut passed) = (writer.lines_aside.last_served, 0, 0);
    writer.lines_aside.stuck_at = None;
    while served < CHORES_PER_TICK && !context.logic.must_yield() {
        payer = writer.lines_aside.after(payer);
        let Some(payer) = payer.filter(|_| passed < writer.lines_aside.by_payer.len()) else {
            return writer.lines_aside.stuck_at = Some(context.wall);
        };
        if !writer.payers.is_beyond_log_share(payer, context.wall) && serve(state, writer, context, payer) {
            (writer.lines_aside.last_served, served, passed) = (Some(payer), served + 1, 0);
        } else {
            passed += 1;
        }
    }
}

/// Runs a payer's oldest message or its oldest timer. Returns false if neither can go on.
fn serve(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    let line = writer.lines_aside.join(payer);
    line.has_fired_last ^= true;
    let steps = if line.has_fired_last { [fire, deliver] } else { [deliver, fire] };
    let has_served = steps.into_iter().any(|step| step(state, writer, context, payer));
    if writer.lines_aside.join(payer).timers.is_empty() && state.system_state.delayed.bytes_of(payer) == 0 {
        writer.lines_aside.by_payer.remove(&payer);
    }
    has_served
}

pub fn must_wait(state: &State, writer: &Writer, context: &Context, payer: Payer, handler: &str) -> bool {
    let entry = Entry::Handler(handler);
    context.must_wait(state, entry) || context.is_suspended(writer, entry, payer)
}

fn deliver(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    let oldest = state.system_state.delayed.queues.get(&payer).map(|(row_messages, _)| &row_messages[0]);
    let Some(row_message) =
        oldest.filter(|it| !must_wait(state, writer, context, payer, &it.handler)).cloned()
    else {
        return false;
    };
    if writer.holds_back(state, &row_message, context.wall) {
        return false;
    }
    writer.lines_aside.remove(&row_message);
    let mut transaction = Transaction::new(state, writer, context.wall);
    transaction.resumed = Some(row_message.id);
    transaction.note(SystemChange::Resumed(payer));
    let cause = deliveries::deliver(&mut transaction, context, &row_message);
    transaction.finish(cause);
    true
}

fn fire(state: &mut State, writer: &mut Writer, context: &mut Context, payer: Payer) -> bool {
    if !writer.may_run(Chore::Timers) {
        return false;
    }
    let Some(&(due, row)) = writer.lines_aside.join(payer).timers.first() else { return false };
    let timer = writer.agenda.timer_aside(state, row).filter(|timer| timer.due == due);
    if timer.is_some_and(|it| due > context.wall || must_wait(state, writer, context, payer, &it.handler)) {
        return false;
    }
    let timer = timer.cloned();
    writer.lines_aside.join(payer).timers.pop_first();
    if let Some(timer) = timer {
        firing::fire_timer(Transaction::new(state, writer, context.wall), context, row, timer);
    }
    true
}
