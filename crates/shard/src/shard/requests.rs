//! What gateways and operators ask of a writer.
//!
//! A request runs now or is declined. Every answer is a transaction's, rejections too, so a writer that has
//! been deposed without knowing it answers nothing new.

use crate::admin::{loads, lookups, registry, uploads};
use crate::dedup::{outcomes, screening, searches};
use crate::limits::{OVERTAKEN_TIMER_DELAY_MAX, STAMP_MAX, shorten};
use crate::messaging::{dead_letters, exchanges};
use crate::moves::row_transfers;
use crate::outputs::Held;
use crate::presence::{news, owed_hooks};
use crate::txn::completing::Failure;
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::stays::Follower;
use zonedb_format::log::{Cause, Receipt};
use zonedb_format::request::{
    Answer, AroundLoad, Ask, Awaited, Call, Chase, Decline, Function, Limit, Outcome, Request,
};
use zonedb_format::shard::calls::{Called, Calls};
use zonedb_format::shard::payers::QuotaViolation;
use zonedb_format::shard::sessions::Ran;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::timers::Timer;
use zonedb_model::access::Claims;
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Key, Position, RowId, Stamp, Value, rare};

pub fn serve(mut tx: Transaction, context: &mut Context, request: &Request) -> Held {
    let row = match &request.ask {
        Ask::Load(_)
        | Ask::AroundLoad(AroundLoad::Try(_) | AroundLoad::Make { .. } | AroundLoad::MakeExact { .. })
            if tx.state.deleted_owner().is_some() || tx.state.is_applying_upload() =>
        {
            return tx.reply(Err(Decline::Overloaded));
        }
        Ask::Load(load) => return loads::serve_load(tx, context.schema, load),
        Ask::AroundLoad(step) => return loads::around_load(tx, context.schema, step),
        Ask::Registry(request) => return registry::serve_registry(tx, context.schema, request),
        Ask::Upload(upload) => return uploads::serve_upload(tx, context.schema, upload, &[]),
        Ask::DeadLetters { after, clear } => return dead_letters::serve_page(tx, *after, *clear),
        Ask::Lookup(lookup) => return lookups::serve_lookup(tx, context.schema, lookup),
        Ask::SearchArchives(search) => return searches::serve_search(tx, search),
        Ask::Await { site, .. } => return exchanges::serve_await(tx, site.position),
        Ask::Head(_) => return tx.answer(Cause::Upkeep, Outcome::Committed(Value::Null)),
        Ask::Close(_, stamp) => return close(tx, *stamp),
        Ask::Call(call) => call.row,
        Ask::Locate(row) => *row,
        Ask::Presence(presence) => presence.row,
    };
    if let Some(decline) = redirect(&tx, row, request.awaiting) {
        if let (Ask::Call(call), Some(Awaited { chase: Chase::Begun, .. })) = (&request.ask, request.awaiting)
        {
            tx.note_miss(row, Follower::Call(call.id));
        }
        return decline;
    }
    let has_waited = request.awaiting.is_some_and(|it| it.chase == Chase::HasWaited)
        && !tx.writer.stays.is_staying(row, tx.wall);
    match &request.ask {
        Ask::Call(call) => serve_call(tx, context, call, has_waited),
        Ask::Presence(_) if has_waited && context.greets(row) => defer_to_stay(tx, row),
        Ask::Presence(_) if tx.state.is_withheld(row) && !tx.state.is_detained(row) => {
            tx.reply(Err(Decline::Early))
        }
        Ask::Presence(presence) => news::serve_presence(tx, context, presence),
        // It does not exist, but only its home may say so, and that has yet to hear of it.
        Ask::Locate(_) if tx.state.may_be_condemned(row) => tx.reply(Err(Decline::Early)),
        Ask::Locate(_)
        | Ask::Head(_)
        | Ask::Close(..)
        | Ask::Registry(_)
        | Ask::SearchArchives(_)
        | Ask::Await { .. }
        | Ask::Load(_)
        | Ask::Upload(_)
        | Ask::AroundLoad(_)
        | Ask::Lookup(_)
        | Ask::DeadLetters { .. } => {
            let exists = tx.state.rows.contains_key(&row);
            tx.answer(Cause::Upkeep, Outcome::Committed(Value::Bool(exists)))
        }
    }
}

/// Makes the log reach `stamp`. A later stamp would leave the asker's other zones behind in turn, and never let them rest.
fn close(mut tx: Transaction, stamp: Stamp) -> Held {
    let (shard, position, outcome) = (tx.state.id, tx.state.position, Outcome::Committed(Value::Null));
    if stamp <= tx.state.stamp || Bug::CloseTimeWithoutLogging.is_planted() {
        return tx.reply(Ok(Answer::Done { shard, position, outcome }));
    }
    if stamp > STAMP_MAX {
        return tx.reply(Err(Decline::Early));
    }
    // If the log has been put back, a token knows another transaction at this position, and only a later stamp tells it so.
    tx.txn.stamp = stamp.max(tx.writer.first_clock.unwrap_or_default());
    // A closing does not prune. That posts envelopes, and streams would ask for another closing to pass their receipts.
    tx.count_age();
    tx.answer(Cause::Upkeep, outcome)
}

/// The decline, if this shard does not speak for the row.
fn redirect(tx: &Transaction, row: RowId, awaiting: Option<Awaited>) -> Option<Held> {
    let state = &*tx.state;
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

/// Declines a request that has waited for its row, and that could take it away from its timers at every arrival.
fn defer_to_stay(tx: Transaction, row: RowId) -> Held {
    tx.writer.stays.want(row, tx.wall);
    tx.reply(Err(Decline::NotArrived))
}

fn serve_call(mut tx: Transaction, context: &mut Context, call: &Call, has_waited: bool) -> Held {
    let (limits, system_state) = (&tx.writer.limits, &tx.state.system_state);
    let none = Calls::new(system_state.forgotten);
    let calls = system_state.calls.get(&call.row).map_or(&none, |calls| calls);
    let search_here = || searches::search_archives(system_state, call.row, call.id, call.born);
    if let Some(result) = screening::screen(calls, call, limits, tx.state.id, search_here) {
        return tx.reply(result);
    }
    let Function::Named(name) = &call.name else {
        // Only a commit shows that no later writer has run the call.
        return Held::new(tx.finish(Cause::Upkeep), Err(Decline::NotRun));
    };
    let is_withheld = tx.state.is_withheld(call.row);
    if is_withheld && !(context.schema.access().has_admit_hook && tx.state.is_detained(call.row)) {
        return tx.reply(Err(Decline::Early));
    }
    if let Some(arrival) = call.arrival.as_ref().filter(|arrival| arrival.row == call.row)
        && !system_state.leases.get(&call.row).is_some_and(|it| it.is_held(context.greets(call.row)))
    {
        rare!("shard: call overtook its caller's arrival");
        if has_waited && context.greets(call.row) {
            return defer_to_stay(tx, call.row);
        }
        // The hook may move the row, so the call must come again.
        let limit = news::serve_presence(tx, context, arrival)
            .result
            .err()
            .filter(|it| matches!(it, Decline::Limit(_)));
        return Held::new(Position(0), Err(limit.unwrap_or(Decline::Early)));
    }
    let keep_from = calls.keep_from(call, limits.outcomes_per_session);
    if call.row.key() == call.id.caller && owed_hooks::is_due(&tx, context, call.row) {
        tx.claims.clone_from(&call.claims);
        match owed_hooks::plan(&mut tx, context, call.row) {
            Ok(None) => {}
            Ok(Some(plan)) => {
                tx.carry_out(plan, context.schema);
                tx.finish(Cause::Connect(call.row));
                return Held::new(Position(0), Err(Decline::Early));
            }
            Err(_) => return tx.reply(Err(Decline::Early)),
        }
    }
    if tx.must_wait(context, Entry::Call(name), call.id.caller) {
        rare!("shard: call of a throttled function");
        return tx.reply(Err(Decline::Early));
    }
    let is_long_overdue =
        |timer: &Timer| tx.wall - tx.writer.agenda.time_of(call.row, timer) > OVERTAKEN_TIMER_DELAY_MAX;
    if has_waited && tx.writer.agenda.next_timer(tx.state, call.row).is_some_and(is_long_overdue) {
        return defer_to_stay(tx, call.row);
    }

    let lines = tx.writer.lines.len();
    let Ok(run) = Failure::split(run_call(&mut tx, context, name, call)) else {
        return tx.reply(Err(Decline::Early));
    };
    // Of the calls to a detained row, only one that kicks its player cannot wait.
    if is_withheld && !run.as_ref().is_ok_and(|(_, plan)| plan.effects.kick.is_some()) {
        tx.writer.lines.truncate(lines);
        return tx.reply(Err(Decline::Early));
    }
    if has_waited && run.as_ref().is_ok_and(|(_, plan)| !plan.only_writes_in_place()) {
        rare!("shard: call that has waited would leave work behind");
        return defer_to_stay(tx, call.row);
    }
    if outcomes::keeps_too_much(&tx, call, &run) {
        exchanges::settle_exchanges(&mut tx, call, false);
        return tx.reply(Err(Decline::Limit(Limit::UnsettledOutcomes)));
    }
    let (outcome, plan) = match run {
        Ok((_, plan)) if plan.sends() && (may_not_send(&tx, call.id.caller) || tx.crowds_further(&plan)) => {
            return tx.reply(Err(Decline::Limit(Limit::WaitingMessages)));
        }
        Ok((_, plan))
            if tx.writer.has_too_many_row_transfers(call.id.caller) && !plan.row_transfers().is_empty() =>
        {
            return tx.reply(Err(Decline::Limit(Limit::WaitingMessages)));
        }
        Ok((_, plan)) if tx.overloads(&plan) => {
            rare!("shard: call declined for a full queue");
            return tx.reply(Err(Decline::Overloaded));
        }
        Ok((_, plan)) if !tx.writer.move_budgets.spend(call.id.caller, plan.moved_bytes, tx.wall) => {
            rare!("shard: call declined for its caller's large moves");
            return tx.reply(Err(Decline::Limit(Limit::LargeMoves)));
        }
        Ok((value, mut plan)) => {
            let has_asked = exchanges::open_exchange(&mut tx, &mut plan);
            (if has_asked { Outcome::Pending } else { Outcome::Committed(value) }, Some(plan))
        }
        Err(reason) => (Outcome::Rejected(shorten(reason)), None),
    };

    if !tx.state.system_state.exchanges.is_empty() {
        exchanges::settle_exchanges(&mut tx, call, true);
    }

    // The record is written first, so that it goes along if the call moves or deletes its row.
    tx.writer.age.observe_birth(call.born);
    let id = call.id;
    let ran =
        Ran { number: id.number, shard: tx.state.id, position: tx.position(), outcome: outcome.clone() };
    let (held, is_absent) =
        (outcomes::session_bytes(&tx, call), outcomes::is_for_absent_row(&tx, call, plan.as_ref()));
    tx.note(SystemChange::Called(
        call.row,
        Called { caller: id.caller, session: id.session, born: call.born, keep_from, ran },
    ));
    outcomes::bill_record(&mut tx, call, held, is_absent);
    if let Some(mut plan) = plan {
        row_transfers::note_trails(&mut tx, &plan);
        row_transfers::open_row_transfers(&mut tx, &mut plan);
        tx.carry_out(plan, context.schema);
    }
    let (name, args) = (name.clone(), call.args.clone());
    tx.answer(Cause::Call { id, row: call.row, name, args, outcome: outcome.clone() }, outcome)
}

/// Whether too many of this caller's messages wait, here or in another zone.
fn may_not_send(tx: &Transaction, caller: Key) -> bool {
    tx.writer.has_too_many_messages(tx.state, caller)
        || tx.writer.payers.quota_violations.contains(&QuotaViolation::Messages(caller))
}

fn run_call(
    tx: &mut Transaction,
    context: &mut Context,
    name: &str,
    call: &Call,
) -> Result<(Value, Plan), Failure> {
    let rejected = |reason: String| Failure::Rejected(reason.into());
    if context.schema.call_named(name).is_none_or(|declared| declared.table != call.row.table()) {
        return Err(rejected(format!("the game has no call named `{name}`")));
    }
    // The gateway has checked this too, but one of release 0.5 does not check again after a publish.
    context
        .schema
        .access()
        .check_call(name, call.claims.as_deref().unwrap_or(Claims::NONE))
        .map_err(rejected)?;
    tx.claims.clone_from(&call.claims);
    let scene =
        Scene { row: call.row, caller: Some(call.id.caller), origin: Some(call.id), ..Scene::default() };
    tx.run(context, Entry::Call(name), &call.args, scene)
}
