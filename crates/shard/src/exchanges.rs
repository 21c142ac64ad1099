//! Requests with replies, and the calls whose answers wait for them (C11).
//!
//! A call that asks commits at once with the outcome `Pending`, and its row's record of calls never changes again. The
//! exchange then runs as ordinary messages (see `zonedb_format::leg`). Its last transaction sends the outcome to the shard
//! in which the call ran, which keeps it under the call's position. A gateway that is told `Pending`, for the first
//! time or from the record, asks that shard for the outcome. So the outcome has one fixed place, however rows move.

use crate::calls::Calls;
use crate::draft::Scene;
use crate::limits::{OPEN_REQUESTS_PER_EXCHANGE, rows_per_pruning};
use crate::moves::Plan;
use crate::sessions::outcome_bytes;
use crate::shard::{Context, Held};
use crate::state::SystemChange;
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_format::leg::{CallSite, Leg, OpenRequest, Waiting};
use zonedb_format::log::{Fate, RowMessage};
use zonedb_format::request::{Answer, Call, Decline, Outcome};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Position, Timestamp, Value, rare};

/// What a shard keeps for a call that ran in it and asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exchange {
    /// Its messages are still under way.
    Open,
    /// It is kept until the call's session settles the call here, or for `Limits::session_life` after `at`.
    Concluded { answer: Answer, at: Timestamp },
}

impl Transaction<'_> {
    /// If the call's run has asked, makes the call wait for that request and returns true.
    pub fn open_exchange(&mut self, plan: &mut Plan) -> bool {
        let Some(waiting) = plan.request() else { return false };
        waiting.call = Some(CallSite { shard: self.state.id, position: self.position() });
        self.note(SystemChange::Exchange(self.position(), Some(Arc::new(Exchange::Open))));
        true
    }

    /// Runs a request on its row. Unless that run asks further, its result is the reply.
    pub fn take_request(
        &mut self,
        context: &mut Context,
        row_message: &RowMessage,
        waiting: &Waiting,
    ) -> Fate {
        let RowMessage { from, to, handler, args, .. } = row_message.clone();
        let mut waiting = self.after_step(row_message, waiting);
        waiting.requests.push(OpenRequest { from, to, handler, args });
        let run = self.run(
            context,
            Entry::Request(&row_message.handler),
            &row_message.args,
            Scene::of(row_message),
        );
        if self.is_unserved && self.may_hold(row_message) {
            return self.hold(row_message);
        }
        match run.and_then(|run| self.step(context, run, row_message, &waiting)) {
            Ok(Some(value)) => self.resolve(row_message, waiting, Ok(value)),
            Ok(None) => {}
            Err(reason) => return self.send_back(row_message, reason),
        }
        Fate::Handled
    }

    /// Runs a request's `.replied()` or `.returned()` on the row that asked, and passes the result on.
    pub fn take_reply(
        &mut self,
        context: &mut Context,
        row_message: &RowMessage,
        waiting: &Waiting,
        reply: &Result<Value, String>,
    ) -> Fate {
        let entry = match reply {
            Ok(value) => Entry::Replied(&row_message.handler, value),
            Err(reason) => Entry::Failed(&row_message.handler, reason),
        };
        let Some(run) = self.run_for(context, entry, row_message) else { return self.hold(row_message) };
        let waiting = self.after_step(row_message, waiting);
        waiting.steps.iter().for_each(|(shard, position)| self.need(shard, position));
        let (result, fate) = match run.and_then(|run| self.step(context, run, row_message, &waiting)) {
            Ok(None) => return Fate::Handled,
            Ok(Some(value)) => (reply.clone().and(Ok(value)), Fate::Handled),
            // The other side has committed its part, so an operator must be able to see what was not done here.
            Err(reason) => (reply.clone().and(Err(reason.clone())), self.bury(row_message, reason)),
        };
        self.resolve(row_message, waiting, result);
        fate
    }

    /// Adds the step that sent a row message. The row message that this transaction sends will stand for a step of this shard.
    fn after_step(&self, row_message: &RowMessage, waiting: &Waiting) -> Waiting {
        let mut waiting = waiting.clone();
        if waiting.call.is_some() && row_message.id.shard != self.state.id {
            waiting.steps.raise(row_message.id.shard, row_message.id.position);
        }
        waiting
    }

    /// Carries out one run of an exchange. Returns its result, or `None` if it has asked and the exchange goes on.
    fn step(
        &mut self,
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
            self.note_trails(&plan);
            self.open_row_transfers(&mut plan);
        }
        self.carry_out(plan, context.schema);
        Ok((!has_asked).then_some(value))
    }

    /// Sends a result to the innermost request that waits, or else to the call.
    fn resolve(&mut self, taken: &RowMessage, mut waiting: Waiting, result: Result<Value, String>) {
        if let Some(OpenRequest { from, to, handler, args }) = waiting.requests.pop() {
            let leg = Leg::Reply(Box::new(waiting), Box::new(result));
            let via = self.state.first_hop(from, self.wall);
            self.send(RowMessage { from, to, handler, args, ..self.follow_up(taken, leg) }, via);
        } else if let Some(site) = waiting.call {
            let outcome = match result {
                Err(_) if Bug::ReportFailedExchangeAsCommitted.is_planted() => {
                    Outcome::Committed(Value::Null)
                }
                result => result.map_or_else(Outcome::Failed, Outcome::Committed),
            };
            self.send_via(self.follow_up(taken, Leg::Conclusion(site, Box::new(outcome))), site.shard);
        } else if let Err(reason) = result {
            self.writer.log_details(self.wall, &format!("the request `{}` failed: {reason}", taken.handler));
        }
    }

    /// The message that the system sends on taking `taken`. A transaction sends at most one of these.
    pub fn follow_up(&self, taken: &RowMessage, leg: Leg) -> RowMessage {
        RowMessage { id: self.state.row_message_id(u16::MAX), args: Cells::default(), leg, ..taken.clone() }
    }

    /// Keeps the outcome of a call that ran here. Its answer names the transaction that sent the conclusion.
    pub fn take_conclusion(&mut self, row_message: &RowMessage, site: CallSite, outcome: &Outcome) -> Fate {
        if self.state.system_state.exchanges.contains_key(&site.position) {
            let (shard, position) = (row_message.id.shard, row_message.id.position);
            let answer = Answer::Done { shard, position, outcome: outcome.clone() };
            row_message.origin.inspect(|call| self.bill_kept(call.caller, 0, outcome_bytes(outcome)));
            self.end_exchange(site.position, Some(answer));
        }
        Fate::Handled
    }

    /// Answers a gateway that waits for the outcome of the call at `position`. It makes no transaction.
    pub fn serve_await(self, position: Position) -> Held {
        // The gateway was told of a call that had committed. A writer that has not seen it has been deposed.
        if self.writer.tail.committed() < position {
            return self.reply(Err(Decline::NotWriter(None)));
        }
        let result = match self.state.system_state.exchanges.get(&position).map(|exchange| &**exchange) {
            Some(Exchange::Open) => Err(Decline::NotConcluded),
            Some(Exchange::Concluded { answer, .. }) => Ok(answer.clone()),
            None => Ok(Answer::Unknown),
        };
        self.reply(result)
    }

    /// Forgets the exchanges of this shard that `call` settles. Others are forgotten when they are old.
    /// A call that does not run makes no transaction, and so can end no open exchange.
    pub fn settle_exchanges(&mut self, call: &Call, runs: bool) {
        let here = self.state.id;
        let settled = |calls: &Arc<Calls>| calls.pending_settled_by(call, here);
        for position in self.state.system_state.calls.get(&call.row).map(settled).unwrap_or_default() {
            match self.state.system_state.exchanges.get(&position).map(|exchange| &**exchange) {
                Some(Exchange::Open) if runs => self.end_exchange(position, None),
                Some(Exchange::Concluded { answer, .. }) => {
                    let bytes =
                        if let Answer::Done { outcome, .. } = answer { outcome_bytes(outcome) } else { 0 };
                    self.bill_kept(call.id.caller, bytes, 0);
                    self.note(SystemChange::Exchange(position, None));
                }
                _ => {}
            }
        }
    }

    /// Forgets the outcomes that nobody has settled, once they are as old as a session that a row would forget.
    pub fn prune_exchanges(&mut self) {
        let long_ago = self.writer.age.long_ago();
        let is_old =
            |exchange: &Exchange| matches!(exchange, Exchange::Concluded { at, .. } if *at < long_ago);
        let old = self.state.system_state.exchanges.iter().filter(|(_, exchange)| is_old(exchange));
        for position in old
            .map(|(position, _)| *position)
            .take(rows_per_pruning(self.state.system_state.exchanges.len()))
            .collect::<Vec<_>>()
        {
            rare!("shard: an exchange's outcome expired");
            self.note(SystemChange::Exchange(position, None));
        }
    }

    /// Keeps an exchange's answer or, without one, forgets the exchange. Whoever waits for it is told.
    fn end_exchange(&mut self, position: Position, answer: Option<Answer>) {
        let result = Ok(answer.clone().unwrap_or(Answer::Unknown));
        self.writer.ended_exchanges.push((position, Held::new(self.position(), result)));
        let concluded = answer.map(|answer| Arc::new(Exchange::Concluded { answer, at: self.wall }));
        self.note(SystemChange::Exchange(position, concluded));
    }
}
