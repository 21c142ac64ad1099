//! Messages that cannot go on yet, mostly because their next hop is a shard that has stopped.
//!
//! A message that has been put in the queue to a shard cannot be taken back, since that shard may have taken it
//! already. Most messages first go to the home of their row's key, so a stopped home would hold up messages to
//! rows in healthy zones. A writer therefore *parks* a message instead, in its own durable state, while its node
//! asks the other nodes for the row. The log shows a message that the shard sent to itself and later forwarded.
//!
//! What a writer hears of stopped shards and of rows is only a hint. A wrong one costs time and nothing else.
//!
//! A message also waits here while its row is withheld (see `large_owners`) or its run has to wait (see `completing`),
//! and between its rounds if it is going to and fro between two shards that do not know where its row is.
//! One of a call's exchange waits here for the rows that were sent with it (see `behind_rows`).

use crate::limits::{CHORES_PER_TICK, PARKED_REVIEW_EVERY, PARKED_ROWS, SEARCHES_IN_VAIN};
use crate::messaging::deliveries;
use crate::moves::large_owners::release_detained;
use crate::state::State;
use crate::txn::behind_rows::{after_rows, is_behind_rows, landings_of};
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use crate::txn::turns::Turn;
use crate::writer::Writer;
use crate::writer::detours::rows_to;
use crate::writer::waits::Step;
use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::ShardId;

/// Sends one of a row's parked messages to the shard in which the row was found, or else the usual way.
fn unpark(
    mut tx: Transaction,
    context: &mut Context,
    (index, row_message): (usize, &RowMessage),
    found_in: Option<ShardId>,
    turn: Turn,
) {
    let row = row_message.addressee();
    tx.writer.detours.uncount(row_message);
    tx.note(if index == 0 { SystemChange::Unparked(row) } else { SystemChange::UnparkedAt(row, index) });
    let cause = match next_hop(tx.state, row_message) {
        None => deliveries::deliver_in(&mut tx, turn, context, row_message),
        Some(usual) => {
            tx.writer.waits.end(&Step::of(row_message));
            tx.send_via(
                after_rows(tx.state, row_message),
                found_in.filter(|shard| *shard != tx.state.id).unwrap_or(usual),
            );
            Cause::Message { row_message: row_message.clone(), fate: Fate::Forwarded }
        }
    };
    if landings_of(tx.state, row_message).is_some() {
        tx.note(SystemChange::Landings(row_message.id.position, None));
    }
    tx.finish(cause);
}

/// Where a parked message goes next, unless it is to be taken at once.
fn next_hop(state: &State, row_message: &RowMessage) -> Option<ShardId> {
    state.route(row_message.addressee()).or((!rows_to(row_message).is_empty()).then_some(state.id))
}

/// Sends on a bounded number of the parked messages that have a way, and asks again for the rows of the rest.
pub fn tend(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (wall, detours, queue_room) = (context.wall, &mut writer.detours, writer.limits.runaway_bytes() / 4);
    if !(detours.last_review..detours.last_review + PARKED_REVIEW_EVERY).contains(&wall) {
        detours.last_review = wall;
        detours.wanted.clear();
        detours.wanted_first.clear();
        detours.resting.retain(|_, rest| rest.contains(&wall));
        let (parked, searches) = (&state.system_state.parked, std::mem::take(&mut detours.searches));
        detours.turns.retain(|row, _| parked.row_messages.contains_key(row));
        let is_scarce = detours.rows_in_shared_room(parked) > PARKED_ROWS / 2;
        for (&row, row_messages) in &parked.row_messages {
            if row_messages.iter().all(|row_message| is_behind_rows(state, detours, row_message)) {
                continue;
            }
            match state.route(row) {
                None if writer.waits.messages_asleep(row) == row_messages.len() => {}
                Some(via) if detours.is_stopped(via) => {
                    let count = searches.get(&row).map_or(1, |count| count + 1);
                    if count > SEARCHES_IN_VAIN && state.queued_bytes(via) < queue_room {
                        detours.ready.entry(row).or_default();
                    } else {
                        detours.want(&row_messages[0]);
                    }
                    detours.searches.extend(is_scarce.then_some((row, count)));
                }
                _ if detours.has_way(state, row) => _ = detours.ready.entry(row).or_default(),
                _ => {}
            }
        }
        release_detained(state, writer, wall);
    }
    for _ in 0..CHORES_PER_TICK {
        let Some((&row, &found_in)) = writer.detours.ready.first_key_value() else { break };
        let Some(queue) = state.system_state.parked.row_messages.get(&row) else {
            unreachable!("a ready row has messages")
        };
        let is_here = state.route(row).is_none();
        let is_asleep = |it: &RowMessage| {
            is_here
                && (writer.waits.is_asleep(&Step::of(it))
                    || writer.detours.withholdings.hides_gift_of(state, it))
        };
        let Some(index) = writer
            .detours
            .next_of(row, queue, |it| !is_behind_rows(state, &writer.detours, it) && !is_asleep(it))
        else {
            writer.detours.ready.remove(&row);
            continue;
        };
        let row_message = queue[index].clone();
        let turn = if next_hop(state, &row_message).is_some() {
            Turn::Now
        } else {
            writer.turn_of_row_message(state, context, &row_message)
        };
        if turn == Turn::Later || state.route(row).is_none() && state.is_busy() {
            break;
        }
        if queue.len() == 1 {
            writer.detours.ready.remove(&row);
        }
        unpark(Transaction::new(state, writer, wall), context, (index, &row_message), found_in, turn);
        writer.detours.on_tried(&row_message);
    }
}
