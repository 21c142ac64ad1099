//! Requests with replies, and the calls whose answers wait for them (C11).
//!
//! A call that asks commits at once with the outcome `Pending`, and its row's record of calls never changes again. The
//! exchange then runs as ordinary messages (see `zonedb_format::leg`). Its last transaction sends the outcome to the shard
//! in which the call ran, which keeps it under the call's position. A gateway that is told `Pending`, for the first
//! time or from the record, asks that shard for the outcome. So the outcome has one fixed place, however rows move.

use crate::dedup::outcomes;
use crate::limits::OPEN_REQUESTS_PER_EXCHANGE;
use crate::messaging::{dead_letters, handlers, holding};
use crate::moves::row_transfers;
use crate::outputs::Held;
use crate::txn::context::Context;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::dead_letters::is_unawaited_failure;
use std::sync::Arc;
use zonedb_format::leg::{CallSite, Leg, OpenRequest, Waiting};
use zonedb_format::log::{Fate, RowMessage};
use zonedb_format::request::{Answer, Call, Decline, Outcome};
use zonedb_format::shard::calls::Calls;
use zonedb_format::shard::sessions::outcome_bytes;
use zonedb_format::shard::system_change::{Exchange, SystemChange};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Position, Value};

/// If the call's run has asked, makes the call wait for that request and returns true.
pub fn open_exchange(tx: &mut Transaction, plan: &mut Plan) -> bool {
    let Some(waiting) = plan.request() else { return false };
    waiting.call = Some(CallSite { shard: tx.state.id, position: tx.position() });
    tx.note(SystemChange::Exchange(tx.position(), Some(Arc::new(Exchange::Open))));
    true
}

/// Runs a request on its row. Unless that run asks further, its result is the reply.
pub fn take_request(
    tx: &mut Transaction,
    context: &mut Context,
    row_message: &RowMessage,
    waiting: &Waiting,
) -> Fate {
    let RowMessage { from, to, handler, args, .. } = row_message.clone();
    let mut waiting = after_step(tx, row_message, waiting);
    waiting.requests.push(OpenRequest { from, to, handler, args });
    let Some(run) = holding::run_for(tx, context, Entry::Request(&row_message.handler), row_message) else {
        return holding::hold(tx, row_message);
    };
    match run.and_then(|run| step(tx, context, run, row_message, &waiting)) {
        Ok(Some(value)) => resolve(tx, row_message, waiting, Ok(value)),
        Ok(None) => {}
        Err(reason) => return handlers::send_back(tx, row_message, reason),
    }
    Fate::Handled
}

/// Runs a request's `.replied()` or `.returned()` on the row that asked, and passes the result on.
pub fn take_reply(
    tx: &mut Transaction,
    context: &mut Context,
    row_message: &RowMessage,
    waiting: &Waiting,
    reply: &Result<Value, String>,
) -> Fate {
    let entry = match reply {
        Ok(value) => Entry::Replied(&row_message.handler, value),
        Err(reason) => Entry::Failed(&row_message.handler, reason),
    };
    let Some(run) = holding::run_for(tx, context, entry, row_message) else {
        return holding::hold(tx, row_message);
    };
    let waiting = after_step(tx, row_message, waiting);
    waiting.steps.iter().for_each(|(shard, position)| tx.need(shard, position));
    let (result, fate) = match run.and_then(|run| step(tx, context, run, row_message, &waiting)) {
        Ok(None) => return Fate::Handled,
        // The request has no `.returned()`, and no call or other request will hear that it has failed.
        Ok(Some(Value::Text(reason))) if is_unawaited_failure(row_message, &reason) => {
            return dead_letters::bury_unawaited(tx, row_message, reason);
        }
        Ok(Some(value)) => (reply.clone().and(Ok(value)), Fate::Handled),
        // The other side has committed its part, so an operator must be able to see what was not done here.
        Err(reason) => (reply.clone().and(Err(reason.clone())), dead_letters::bury(tx, row_message, reason)),
    };
    resolve(tx, row_message, waiting, result);
    fate
}

/// Adds the step that sent a row message. The row message that this transaction sends will stand for a step of this shard.
fn after_step(tx: &Transaction, row_message: &RowMessage, waiting: &Waiting) -> Waiting {
    let mut waiting = waiting.clone();
    if waiting.call.is_some() && row_message.id.shard != tx.state.id {
        waiting.steps.raise(row_message.id.shard, row_message.id.position);
    }
    waiting
}

/// Carries out one run of an exchange. Returns its result, or `None` if it has asked and the exchange goes on.
fn step(
    tx: &mut Transaction,
    context: &Context,
    (value, mut plan): (Value, Plan),
    row_message: &RowMessage,
    waiting: &Waiting,
) -> Result<Option<Value>, String> {
    let has_asked = plan.request().map(|request| *request = waiting.clone()).is_some();
    if has_asked && waiting.requests.len() >= OPEN_REQUESTS_PER_EXCHANGE {
        return Err(format!(
            "`{}` asks while too many other requests wait for it: at most {OPEN_REQUESTS_PER_EXCHANGE} may be \
             nested. Reply, and ask again from .replied()",
            row_message.handler
        ));
    }
    if waiting.call.is_some() {
        row_transfers::note_trails(tx, &plan);
        row_transfers::open_row_transfers(tx, &mut plan);
    }
    tx.carry_out(plan, context.schema);
    Ok((!has_asked).then_some(value))
}

/// Sends a result to the innermost request that waits, or else to the call.
fn resolve(tx: &mut Transaction, taken: &RowMessage, mut waiting: Waiting, result: Result<Value, String>) {
    if let Some(OpenRequest { from, to, handler, args }) = waiting.requests.pop() {
        let leg = Leg::Reply(Box::new(waiting), Box::new(result));
        let via = tx.state.first_hop(from, tx.wall);
        tx.send(RowMessage { from, to, handler, args, ..handlers::follow_up(tx, taken, leg) }, via);
    } else if let Some(site) = waiting.call {
        let outcome = match result {
            Err(_) if Bug::ReportFailedExchangeAsCommitted.is_planted() => Outcome::Committed(Value::Null),
            result => result.map_or_else(Outcome::Failed, Outcome::Committed),
        };
        tx.send_via(handlers::follow_up(tx, taken, Leg::Conclusion(site, Box::new(outcome))), site.shard);
    } else if let Err(reason) = result {
        tx.writer.log_details(tx.wall, &format!("the request `{}` failed: {reason}", taken.handler));
    }
}

/// Keeps the outcome of a call that ran here. Its answer names the transaction that sent the conclusion.
pub fn take_conclusion(
    tx: &mut Transaction,
    row_message: &RowMessage,
    site: CallSite,
    outcome: &Outcome,
) -> Fate {
    if tx.state.system_state.exchanges.contains_key(&site.position) {
        let (shard, position) = (row_message.id.shard, row_message.id.position);
        let answer = Answer::Done { shard, position, outcome: outcome.clone() };
        row_message.origin.inspect(|call| outcomes::bill_kept(tx, call.caller, 0, outcome_bytes(outcome)));
        end_exchange(tx, site.position, Some(answer));
    }
    Fate::Handled
}

/// Answers a gateway that waits for the outcome of the call at `position`. It makes no transaction.
pub fn serve_await(tx: Transaction, position: Position) -> Held {
    // The gateway was told of a call that had committed. A writer that has not seen it has been deposed.
    if tx.writer.tail.committed() < position {
        return tx.reply(Err(Decline::NotWriter(None)));
    }
    let result = match tx.state.system_state.exchanges.get(&position).map(|exchange| &**exchange) {
        Some(Exchange::Open) => Err(Decline::NotConcluded),
        Some(Exchange::Concluded { answer, .. }) => Ok(answer.clone()),
        None => Ok(Answer::Unknown),
    };
    tx.reply(result)
}

/// Forgets the exchanges of this shard that `call` settles. Others are forgotten when they are old.
/// A call that does not run makes no transaction, and so can end no open exchange.
pub fn settle_exchanges(tx: &mut Transaction, call: &Call, runs: bool) {
    let here = tx.state.id;
    let settled = |calls: &Arc<Calls>| calls.pending_settled_by(call, here);
    for position in tx.state.system_state.calls.get(&call.row).map(settled).unwrap_or_default() {
        match tx.state.system_state.exchanges.get(&position).map(|exchange| &**exchange) {
            Some(Exchange::Open) if runs => end_exchange(tx, position, None),
            Some(Exchange::Concluded { answer, .. }) => {
                let bytes =
                    if let Answer::Done { outcome, .. } = answer { outcome_bytes(outcome) } else { 0 };
                outcomes::bill_kept(tx, call.id.caller, bytes, 0);
                tx.note(SystemChange::Exchange(position, None));
            }
            _ => {}
        }
    }
}

/// Keeps an exchange's answer or, without one, forgets the exchange. Whoever waits for it is told.
fn end_exchange(tx: &mut Transaction, position: Position, answer: Option<Answer>) {
    let result = Ok(answer.clone().unwrap_or(Answer::Unknown));
    tx.writer.ended_exchanges.push((position, Held::new(tx.position(), result)));
    let concluded = answer.map(|answer| Arc::new(Exchange::Concluded { answer, at: tx.wall }));
    tx.note(SystemChange::Exchange(position, concluded));
}
