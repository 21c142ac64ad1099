//! Rows that an operator loads, without running the game.
//!
//! A job that is sent again makes only the rows that are missing.

use super::{jobs, uploads};
use crate::limits::{HANDLER_NAME_BYTES, SHORTEST_DELAY, TIMER_SPANS_MAX, TIMERS_PER_ROW, shorten};
use crate::outputs::Held;
use crate::presence::leases;
use crate::restore::holdings::held_messages;
use crate::txn::draft::Draft;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::agenda::NEVER;
use std::sync::Arc;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, AroundLoad, Carried, Decline, Load, Outcome};
use zonedb_format::shard::row_metadata::Trail;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_format::shard::ticks::LastRun;
use zonedb_format::shard::timers::Timer;
use zonedb_model::logic::Host;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Schedule, TickDef};
use zonedb_model::{FastSet, Key, Position, RowId, Timestamp, Value, codec, rare};

pub fn serve_load(tx: Transaction, schema: &Schema, load: &Load) -> Held {
    make(tx, schema, load, None, &Carried::default(), &[])
}

/// For `after`, see [`AroundLoad::Make`], and for `exact`, [`AroundLoad::MakeExact`].
fn make(
    mut tx: Transaction,
    schema: &Schema,
    load: &Load,
    after: Option<Position>,
    carried: &Carried,
    exact: &[RowId],
) -> Held {
    let system_state = &tx.state.system_state;
    if jobs::last_part(system_state, load.id).is_none()
        && after.is_some_and(|after| jobs::may_have_forgotten(system_state, after))
    {
        return tx.reply(Ok(Answer::Unknown));
    }
    let done = Outcome::Committed(Value::Int(load.rows.len() as i64));
    if let Some(position) = made_by(&tx, load) {
        rare!("shard: load sent again");
        let shard = tx.state.id;
        return tx.reply(Ok(Answer::Done { shard, position, outcome: done }));
    }
    let outcome = match plan_load(&mut tx, schema, load, &carried.timers, exact) {
        Ok(plan) if tx.overloads(&plan) => return tx.reply(Err(Decline::Overloaded)),
        Ok(plan) => {
            revive_trails(&mut tx, load);
            carried.online.iter().for_each(|row| leases::open_loaded(&mut tx, *row, carried.game_version));
            for (row, name, period) in &carried.turns {
                let is_its = |it: &&TickDef| matches!(it.schedule, Schedule::EveryRow(_, table) if table == row.table());
                if let Some(tick) = schema.ticks().filter(is_its).find(|it| it.name == *name) {
                    let period = tick.schedule.period().map(|interval| interval.period_at(*period));
                    tx.writer.set_own_turn(tx.state, *row, &schema.identity_of(tick), period);
                }
            }
            tx.carry_out(plan, schema);
            done
        }
        Err(reason) => Outcome::Rejected(shorten(reason)),
    };
    jobs::remember(&mut tx, load.id, outcome.clone());
    tx.answer(Cause::Load, outcome)
}

pub fn around_load(mut tx: Transaction, schema: &Schema, step: &AroundLoad) -> Held {
    let system_state = &tx.state.system_state;
    let outcome = match *step {
        AroundLoad::Try(ref load) if made_by(&tx, load).is_some() => Ok(Value::Int(0)),
        AroundLoad::Try(ref load) => {
            plan_load(&mut tx, schema, load, &[], &[]).map(|_| Value::Int(load.rows.len() as i64))
        }
        AroundLoad::Make { ref load, after, ref carried } => {
            return make(tx, schema, load, after, carried, &[]);
        }
        AroundLoad::MakeExact { ref load, after, ref carried, ref exact } => {
            return make(tx, schema, load, after, carried, exact);
        }
        AroundLoad::EndUpload { ref part, ref timers } => {
            return uploads::serve_upload(tx, schema, part, timers);
        }
        AroundLoad::TakeOver(ref ticks) => {
            take_over(&mut tx, schema, ticks.as_deref());
            Ok(Value::Null)
        }
        AroundLoad::FindMissingRooms(ref rooms) => {
            let is_missing = |room: &RowId| !tx.state.rows.contains_key(room);
            Ok(Value::List(rooms.iter().copied().filter(is_missing).map(Value::Row).collect()))
        }
        AroundLoad::ListMessages => Ok(Value::Bytes(codec::encode(&held_messages(tx.state)))),
        AroundLoad::CheckJob(job) => {
            Ok(Value::Bool(system_state.jobs.get(&job.id).is_none_or(|it| *it == job.digest)))
        }
        AroundLoad::ReadJob(id) => {
            Ok(system_state.jobs.get(&id).map_or(Value::Null, |it| Value::Int(*it as i64)))
        }
        AroundLoad::HoldJob(job) => {
            let held = system_state.jobs.get(&job.id).copied();
            if held.is_none() {
                tx.note(SystemChange::Job(job.id, Some(job.digest)));
            }
            Ok(Value::Bool(held.is_none_or(|digest| digest == job.digest)))
        }
        AroundLoad::ClaimKeys(ref claims) => {
            let spans = codec::encode(&system_state.key_history.spans(system_state.minted));
            if let Some(history) = system_state.key_history.claiming(system_state.minted, claims) {
                tx.note(SystemChange::KeyHistory(history));
            }
            Ok(Value::Bytes(spans))
        }
    };
    tx.answer(Cause::Upkeep, outcome.map_or_else(|why| Outcome::Rejected(shorten(why)), Outcome::Committed))
}

/// See [`AroundLoad::TakeOver`].
fn take_over(tx: &mut Transaction, schema: &Schema, ran: Option<&[(String, Timestamp)]>) {
    tx.note(SystemChange::Forgotten(tx.wall.max(tx.state.system_state.forgotten)));
    for tick in schema.ticks() {
        let is_new = !tx.state.is_shared() && tx.state.system_state.tick_index(&tick.name).is_none();
        let Some(interval) = tick.schedule.period().filter(|_| is_new) else { continue };
        // A tick that has not run gets a record too, so that a later load without a list leaves its period alone.
        let earlier = Timestamp(tx.wall.0.saturating_sub(interval.duration().as_micros() as u64));
        let listed = ran.into_iter().flatten().find(|it| it.0 == tick.name).map(|it| it.1);
        let period = interval.period_at(listed.unwrap_or(if ran.is_some() { earlier } else { tx.wall }));
        // Rows bring their own last turns.
        if listed.is_some() && matches!(tick.schedule, Schedule::EveryZone(_)) {
            tx.writer.last_turns.pass(&schema.identity_of(tick), (None, RowId::LAST), period, tx.wall);
        }
        tx.note(SystemChange::TickRan(LastRun { name: tick.name.clone(), period, row: RowId::LAST }));
    }
    for (name, period) in ran.into_iter().flatten() {
        if !tx.state.is_shared() && tx.state.system_state.tick_index(name).is_none() {
            tx.note(SystemChange::TickRan(LastRun { name: name.clone(), period: *period, row: RowId::LAST }));
        }
    }
}

/// Fails unless a game could have left one row with these timers. The error is a sentence for an operator.
pub fn check_timers(timers: &[Timer]) -> Result<(), String> {
    if timers.len() > TIMERS_PER_ROW {
        return Err(format!("a row may have at most {TIMERS_PER_ROW} timers"));
    }
    for (index, Timer { handler, due, repeat_micros, unfired, payer, .. }) in timers.iter().enumerate() {
        let bounds = Vec::from_iter(unfired.iter().flat_map(|(from, to)| [*from, *to]));
        let are_spans = bounds.is_sorted() && bounds.first() <= Some(due) && bounds.last() == Some(&NEVER);
        let why = if handler.len() > HANDLER_NAME_BYTES {
            "has too long a name"
        } else if timers[..index].iter().any(|other| other.handler == *handler) {
            "is given twice, but a row has one timer for each handler"
        } else if *due < Timestamp::default() + SHORTEST_DELAY
            || timers[..index].iter().any(|it| it.due > *due)
        {
            "has no valid time"
        } else if repeat_micros.is_some_and(|micros| u128::from(micros) < SHORTEST_DELAY.as_micros()) {
            "has an interval of less than a millisecond"
        } else if repeat_micros.is_some() && payer.is_some() {
            "repeats, so it can have no payer"
        } else if !unfired.is_empty()
            && (repeat_micros.is_none() || unfired.len() > TIMER_SPANS_MAX || !are_spans)
        {
            "has `unfired` times that do not fit it: delete those"
        } else {
            continue;
        };
        return Err(format!("its timer for `{handler:.64}` {why}"));
    }
    Ok(())
}

/// Where this shard's counter must be, if it is never to mint this key. It passes over claimed keys by itself.
pub(super) fn count_after(tx: &Transaction, key: Key) -> u64 {
    let is_free = |count: &u64| {
        key.0 < Key::LOADED_LIMIT && tx.state.system_state.key_history.next_count(*count) == *count
    };
    key.minted_count(tx.state.id).filter(is_free).map_or(0, |count| count + 1)
}

/// A position by which this part's rows had been made, if they have been.
fn made_by(tx: &Transaction, load: &Load) -> Option<Position> {
    let (_, last) = jobs::last_part(&tx.state.system_state, load.id)?;
    // A part that was rejected changed nothing, and what stood in its way may be gone by now.
    let is_made = last.id > load.id || last.id == load.id && matches!(last.outcome, Outcome::Committed(_));
    is_made.then_some(last.position)
}

/// A loaded key may have had a row here before, whose trail was dropped. The new row must come after that one
/// wherever it goes, so it is given a trail that covers those of all deleted rows.
fn revive_trails(tx: &mut Transaction, load: &Load) {
    let minted = tx.state.system_state.minted;
    let departures = tx.state.trails_of_deleted();
    if departures.is_empty() {
        return;
    }
    // Old news of the earlier row must not count as later. No row makes a journey every microsecond.
    let trail = Arc::new(Trail { departures, hops: tx.txn.stamp.0 });
    let may_be_old = |key: &Key| key.is_minted() && count_after(tx, *key) <= minted;
    let rows = load.rows.iter().filter_map(|row| Some(RowId::new(row.table, row.key.filter(may_be_old)?)));
    for row in Vec::from_iter(rows) {
        tx.note(SystemChange::Trail(row, Some(trail.clone())));
    }
}

fn plan_load(
    tx: &mut Transaction,
    schema: &Schema,
    load: &Load,
    timers: &[(RowId, Vec<Timer>)],
    exact: &[RowId],
) -> Result<Plan, String> {
    // A row without a key must not be given that of a later row.
    let beyond = load.rows.iter().filter_map(|row| row.key).map(|key| count_after(tx, key)).max();
    let skipped = beyond.unwrap_or_default().saturating_sub(tx.state.system_state.minted);
    let mut draft = Draft::new(tx.state, tx.writer, schema, tx.wall, Scene::default());
    draft.effects.minted = skipped;
    let exact = FastSet::from_iter(exact.iter().copied());
    for row in &load.rows {
        draft.keeps_positions = row.key.is_some_and(|key| exact.contains(&RowId::new(row.table, key)));
        let table = draft.table(row.table)?;
        if table.is_event() {
            return Err(format!("`{}` is an event, so it has no rows to load", table.name));
        }
        schema.check_row(table, &row.cells).map_err(|error| format!("a row of {}: {error}", table.name))?;
        match row.key {
            Some(key) if key.is_minted() || schema.is_room(row.table) => {
                draft.insert_exported(row.table, key, row.cells.clone())?
            }
            key => _ = draft.insert(row.table, key, row.cells.clone())?,
        }
    }
    for (row, timers) in timers {
        draft.get(*row).ok_or_else(|| format!("the row {} has timers, but is not there", row.key()))?;
        check_timers(timers)?;
        draft.effects.timers.insert(*row, timers.clone());
    }
    let effects = draft.effects;
    // They may be row transfers that took their owner past what it may own, and any number of rows may wait for them.
    tx.plan(effects, None, true)
}
