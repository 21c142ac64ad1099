//! Empties the rooms that do not exist, a bounded part at a time.
//!
//! Deleting a room changes only its own row. That leaves its contents *stranded*, and so is any row that arrives later, since
//! a zone cannot refuse one. A stranded row gets its table's `onEvict` hook, or is deleted if there is none. Until its turn it
//! is an ordinary row, which the game can still read, change or move.
//!
//! The hook is a completing step that not even `ctx.reject` ends, because that would leave a player nowhere. It has run once
//! it has moved or deleted its row, and otherwise it waits as if it had thrown.

use crate::limits::{
    BATCH_BYTES, CHORES_PER_TICK, DELAYED_RETRY, SHORT_REST_MAX, SHORT_REST_MIN,
    STRANDED_ROWS_PER_TRANSACTION,
};
use crate::state::State;
use crate::state::sizes::length;
use crate::txn::completing::{Failure, Hindrance, Obstacle};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use crate::writer::rooms::{Fate, Rooms, missing_room};
use crate::writer::waits::{Rest, Step};
use rand::Rng;
use zonedb_format::log::Cause;
use zonedb_format::shard::payers::Payer;
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, RowId, rare};

/// Takes one turn.
#[inline]
pub fn clear(state: &mut State, writer: &mut Writer, context: &mut Context) {
    if writer.rooms.is_some() && !state.is_busy() {
        rooms(writer).wake(context.wall, CHORES_PER_TICK);
        evict_some(state, writer, context);
        delete_some(state, writer, context);
    }
}

fn rooms(writer: &mut Writer) -> &mut Rooms {
    writer.rooms.as_mut().expect("only a new game removes them")
}

fn evict_some(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (wall, before) = (context.wall, writer.tail.bytes());
    for _ in 0..CHORES_PER_TICK {
        if context.logic.must_yield() || writer.tail.bytes() - before > BATCH_BYTES {
            break;
        }
        let Some(row) = rooms(writer).next(Fate::Evicted) else { break };
        let Some(room) = missing_room(state, row) else {
            writer.waits.end(&Step::Evict(row));
            continue;
        };
        if writer.waits.is_asleep(&Step::Evict(row)) {
            continue;
        }
        if context.must_wait(state, Entry::Evict)
            || context.is_suspended(writer, Entry::Evict, Payer::Row(row))
            || writer.payers.is_beyond_log_share(Payer::Row(row), wall)
        {
            rooms(writer).put_off(row, wall + DELAYED_RETRY, wall);
        } else {
            evict(Transaction::new(state, writer, wall), context, row, room);
            end_waits_for(state, writer, room);
        }
    }
}

fn evict(mut tx: Transaction, context: &mut Context, row: RowId, room: RowId) {
    tx.charge_to(Payer::Row(row));
    match plan_eviction(&mut tx, context, row, room) {
        Ok(plan) => {
            rare!("shard: a row is evicted");
            tx.carry_out(plan, context.schema);
            tx.finish(Cause::Evict(row));
        }
        Err(hindrance) => {
            if let Rest::Until(time) = tx.wait(Step::Evict(row), "onEvict", hindrance) {
                rooms(tx.writer).put_off(row, time, tx.wall);
            }
        }
    }
}

fn plan_eviction(
    tx: &mut Transaction,
    context: &mut Context,
    row: RowId,
    room: RowId,
) -> Result<Plan, Hindrance> {
    let run = tx.run(context, Entry::Evict, &Cells::default(), Scene { row, ..Scene::default() });
    let takes_row_out = |plan: &Plan| {
        plan.written().any(|(id, cells)| id == row && cells.is_none_or(|it| it.place().room() != Some(room)))
    };
    let reason = match Failure::split(run)? {
        Ok((_, plan)) if takes_row_out(&plan) => return Ok(plan),
        Ok(_) => "it has left its row in a room that does not exist: move the row, or delete it".into(),
        Err(reason) => reason,
    };
    Err(Hindrance { obstacle: Obstacle::Threw, reason, took: context.logic.last_run_time() })
}

fn delete_some(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (wall, mut rows, mut emptying, mut bytes) = (context.wall, Vec::new(), Vec::new(), 0);
    for _ in 0..STRANDED_ROWS_PER_TRANSACTION {
        if bytes >= BATCH_BYTES {
            break;
        }
        let Some(row) = rooms(writer).next(Fate::Deleted) else { break };
        let Some(room) = missing_room(state, row) else { continue };
        if state.is_withheld(row) {
            rooms(writer).put_off(row, wall + SHORT_REST_MIN, wall);
            continue;
        }
        bytes += length(&state.rows[&row]) + state.travelling_bytes(row);
        bytes += writer.owners.bytes_of(row);
        rows.push(row);
        emptying.push(room);
    }
    if rows.is_empty() {
        return;
    }
    let mut tx = Transaction::new(state, writer, wall);
    let plan = match tx.plan_deletion(context, &rows) {
        Ok(Some(plan)) => plan,
        Ok(None) => return rows.into_iter().for_each(|row| rooms(writer).try_again(row)),
        Err(reason) => {
            writer.log_details(wall, &format!("the contents of a deleted room wait to be deleted: {reason}"));
            // Their rests differ, so that the rows are next tried in smaller groups.
            for row in rows {
                let rest = writer.random.random_range(SHORT_REST_MIN..=SHORT_REST_MAX);
                rooms(writer).put_off(row, wall + rest, wall);
            }
            return;
        }
    };
    rare!("shard: the contents of a deleted room are deleted");
    tx.carry_out(plan, context.schema);
    tx.finish(Cause::Stranded);
    emptying.into_iter().for_each(|room| end_waits_for(state, writer, room));
}

/// Has a step go on at once that may be waiting to create this room again.
fn end_waits_for(state: &State, writer: &mut Writer, room: RowId) {
    let rooms = rooms(writer);
    if rooms.is_awaited && !rooms.has_contents(room) {
        rooms.is_awaited = false;
        writer.end_short_rests(state);
    }
}
