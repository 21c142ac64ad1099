//! What gateways and operators ask of a writer.
//!
//! A request runs now or is declined. Every answer is a transaction's, rejections too, so a writer that has
//! been deposed without knowing it answers nothing new.

use crate::calls::{Called, Calls};
use crate::draft::Scene;
use crate::limits::{DEAD_LETTER_PAGE_BYTES, shorten};
use crate::moves::Plan;
use crate::payers::QuotaViolation;
use crate::sessions::Ran;
use crate::shard::{Context, Held};
use crate::state::SystemChange;
use crate::timers::Timer;
use crate::transaction::Transaction;
use std::time::Duration;
use zonedb_format::log::{Cause, Receipt};
use zonedb_format::request::{
    Answer, AroundLoad, Ask, Awaited, Call, Chase, Decline, Limit, Outcome, Request,
};
use zonedb_model::access::Claims;
use zonedb_model::logic::Entry;
use zonedb_model::schema::INQUIRY;
use zonedb_model::{Key, Position, RowId, Value, codec, rare};

/// A call that has waited for its row runs ahead of the row's timers only while they are less overdue than this.
const OVERTAKEN_TIMER_DELAY_MAX: Duration = Duration::from_secs(1);

impl Transaction<'_> {
    pub fn serve(self, context: &mut Context, request: &Request) -> Held {
        let row = match &request.ask {
            Ask::Load(_) | Ask::AroundLoad(AroundLoad::Try(_))
                if self.state.deleted_owner().is_some() || self.state.is_applying_upload() =>
            {
                return self.reply(Err(Decline::Overloaded));
            }
            Ask::Load(load) => return self.load(context.schema, load),
            Ask::AroundLoad(step) => return self.around_load(context.schema, step),
            Ask::Registry(request) => return self.serve_registry(context.schema, request),
            Ask::Upload(upload) => return self.upload(context.schema, upload),
            Ask::DeadLetters { after, clear } => return self.dead_letters(*after, *clear),
            Ask::SearchArchives(search) => return self.serve_search(search),
            Ask::Await { site, .. } => return self.serve_await(site.position),
            Ask::Head(_) => return self.answer(Cause::Upkeep, Outcome::Committed(Value::Null)),
            Ask::Call(call) => call.row,
            Ask::Locate(row) => *row,
            Ask::Presence(presence) => presence.row,
        };
        if let Some(decline) = self.redirect(row, request.awaiting) {
            return decline;
        }
        let has_waited = request.awaiting.is_some_and(|it| it.chase == Chase::HasWaited);
        match &request.ask {
            Ask::Call(call) => self.call(context, call, has_waited),
            Ask::Presence(_) if has_waited && context.greets(row) => self.reply(Err(Decline::NotArrived)),
            Ask::Presence(_) if self.state.is_withheld(row) => self.reply(Err(Decline::Early)),
            Ask::Presence(presence) => self.presence(context, presence),
            // It does not exist, but only its home may say so, and that has yet to hear of it.
            Ask::Locate(_) if self.state.may_be_condemned(row) => self.reply(Err(Decline::Early)),
            Ask::Locate(_)
            | Ask::Head(_)
            | Ask::Registry(_)
            | Ask::SearchArchives(_)
            | Ask::Await { .. }
            | Ask::Load(_)
            | Ask::Upload(_)
            | Ask::AroundLoad(_)
            | Ask::DeadLetters { .. } => {
                let exists = self.state.rows.contains_key(&row);
                self.answer(Cause::Upkeep, Outcome::Committed(Value::Bool(exists)))
            }
        }
    }

    pub fn answer(self, cause: Cause, outcome: Outcome) -> Held {
        let (shard, sent) = (self.state.id, self.rows_sent());
        let position = self.finish(cause);
        Held { until: position, result: Ok(Answer::Done { shard, position, outcome }), sent }
    }

    /// A reply that makes no transaction. An answer may rest on any that has been made.
    pub fn reply(self, result: Result<Answer, Decline>) -> Held {
        Held::new(if result.is_ok() { self.state.position } else { Position(0) }, result)
    }

    /// The decline, if this shard does not speak for the row.
    fn redirect(&self, row: RowId, awaiting: Option<Awaited>) -> Option<Held> {
        let state = &*self.state;
        let shard = state.route(row)?;
        if awaiting.is_some_and(|it| state.received(it.receipt.from) < it.receipt.seq) {
            rare!("shard: request ahead of its row");
            return Some(Held::new(Position(0), Err(Decline::NotArrived)));
        }
        let is_chasing = awaiting.is_some_and(|it| it.chase != Chase::None);
        let envelope = state.envelope_with(row);
        let awaiting = envelope.map(|envelope| Receipt { from: state.id, seq: envelope.seq });
        // Until the departure commits, that envelope might never be sent, and its number go to another. That costs the
        // asker only time, and one that chases the row takes the risk, since it would otherwise never gain on it.
        let until = envelope.filter(|_| !is_chasing).map_or(Position(0), |envelope| envelope.position);
        Some(Held::new(until, Err(Decline::Elsewhere { shard, awaiting })))
    }

    fn call(mut self, context: &mut Context, call: &Call, has_waited: bool) -> Held {
        let (limits, system_state) = (&self.writer.limits, &self.state.system_state);
        let none = Calls::new(system_state.forgotten);
        let calls = system_state.calls.get(&call.row).map_or(&none, |calls| calls);
        let search_here = || system_state.search_archives(call.row, call.id, call.born);
        if let Some(result) = calls.screen(call, limits, self.state.id, search_here) {
            return self.reply(result);
        }
        if call.name.starts_with(INQUIRY) {
            // Only a commit shows that no later writer has run the call.
            return Held::new(self.finish(Cause::Upkeep), Err(Decline::NotRun));
        }
        if self.state.is_withheld(call.row) {
            return self.reply(Err(Decline::Early));
        }
        if let Some(arrival) = call.arrival.as_ref().filter(|arrival| arrival.row == call.row)
            && !system_state.leases.get(&call.row).is_some_and(|it| it.is_held(context.greets(call.row)))
        {
            rare!("shard: call overtook its caller's arrival");
            if has_waited && context.greets(call.row) {
                return self.reply(Err(Decline::NotArrived));
            }
            // The hook may move the row, so the call must come again.
            let limit =
                self.presence(context, arrival).result.err().filter(|it| matches!(it, Decline::Limit(_)));
            return Held::new(Position(0), Err(limit.unwrap_or(Decline::Early)));
        }
        if context.must_wait(self.state, Entry::Call(&call.name)) {
            rare!("shard: call of a throttled function");
            return self.reply(Err(Decline::Early));
        }
        let is_long_overdue = |timer: &Timer| timer.due + OVERTAKEN_TIMER_DELAY_MAX < self.wall;
        if has_waited && self.writer.agenda.timers(self.state, call.row).first().is_some_and(is_long_overdue)
        {
            return self.reply(Err(Decline::NotArrived));
        }
        let keep_from = calls.keep_from(call, limits);

        let run = self.run_call(context, call);
        if self.is_unserved {
            return self.reply(Err(Decline::Early));
        }
        if has_waited && run.as_ref().is_ok_and(|(_, plan)| !plan.only_writes_in_place()) {
            rare!("shard: call that has waited would leave work behind");
            return self.reply(Err(Decline::NotArrived));
        }
        if self.keeps_too_much(call, &run) {
            self.settle_exchanges(call, false);
            return self.reply(Err(Decline::Limit(Limit::UnsettledOutcomes)));
        }
        let (outcome, plan) = match run {
            Ok((_, plan)) if plan.sends() && self.may_not_send(call.id.caller) => {
                return self.reply(Err(Decline::Limit(Limit::WaitingMessages)));
            }
            Ok((_, plan))
                if self.writer.has_too_many_row_transfers(call.id.caller)
                    && !plan.row_transfers().is_empty() =>
            {
                return self.reply(Err(Decline::Limit(Limit::WaitingMessages)));
            }
            Ok((_, plan)) if self.overloads(&plan) => {
                rare!("shard: call declined for a full queue");
                return self.reply(Err(Decline::Overloaded));
            }
            Ok((_, plan)) if !self.writer.move_budgets.spend(call.id.caller, plan.moved_bytes, self.wall) => {
                rare!("shard: call declined for its caller's large moves");
                return self.reply(Err(Decline::Limit(Limit::LargeMoves)));
            }
            Ok((value, mut plan)) => {
                let has_asked = self.open_exchange(&mut plan);
                (if has_asked { Outcome::Pending } else { Outcome::Committed(value) }, Some(plan))
            }
            Err(reason) => (Outcome::Rejected(shorten(reason)), None),
        };

        if !self.state.system_state.exchanges.is_empty() {
            self.settle_exchanges(call, true);
        }

        // The record is written first, so that it goes along if the call moves or deletes its row.
        self.writer.age.observe_birth(call.born);
        let id = call.id;
        let ran = Ran {
            number: id.number,
            shard: self.state.id,
            position: self.position(),
            outcome: outcome.clone(),
        };
        let (held, is_absent) = (self.session_bytes(call), self.is_for_absent_row(call, plan.as_ref()));
        self.note(SystemChange::Called(
            call.row,
            Called { caller: id.caller, session: id.session, born: call.born, keep_from, ran },
        ));
        self.bill_record(call, held, is_absent);
        if let Some(mut plan) = plan {
            self.note_trails(&plan);
            self.open_row_transfers(&mut plan);
            self.carry_out(plan, context.schema);
        }
        let (name, args) = (call.name.clone(), call.args.clone());
        self.answer(Cause::Call { id, row: call.row, name, args, outcome: outcome.clone() }, outcome)
    }

    /// Whether too many of this caller's messages wait, here or in another zone.
    fn may_not_send(&self, caller: Key) -> bool {
        self.writer.has_too_many_messages(self.state, caller)
            || self.writer.payers.quota_violations.contains(&QuotaViolation::Messages(caller))
    }

    fn run_call(&mut self, context: &mut Context, call: &Call) -> Result<(Value, Plan), String> {
        if context.schema.call_named(&call.name).is_none_or(|declared| declared.table != call.row.table()) {
            return Err(format!("the game has no call named `{}`", call.name));
        }
        // The gateway has checked this too, but perhaps against an older game.
        context.schema.access().check_call(&call.name, call.claims.as_deref().unwrap_or(Claims::NONE))?;
        self.claims.clone_from(&call.claims);
        let scene =
            Scene { row: call.row, caller: Some(call.id.caller), sender: None, origin: Some(call.id) };
        self.run(context, Entry::Call(&call.name), &call.args, scene)
    }

    fn dead_letters(mut self, after: Position, clear: bool) -> Held {
        let row_messages = &self.state.system_state.dead_letters;
        let (seen, mut page) =
            (row_messages.partition_point(|row_message| row_message.position <= after), Vec::new());
        for row_message in row_messages.range(seen..) {
            if page.len() >= DEAD_LETTER_PAGE_BYTES {
                break;
            }
            codec::append(row_message, &mut page);
        }
        if clear && seen > 0 {
            rare!("shard: dead letters cleared");
            for _ in 0..seen {
                self.writer.dead_letters.remove(&self.state.system_state.dead_letters[0]);
                self.note(SystemChange::DeadCleared);
            }
        }
        self.answer(Cause::Upkeep, Outcome::Committed(Value::Bytes(page)))
    }
}
