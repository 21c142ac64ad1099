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
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{RowId, ShardId, Timestamp};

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

/// Looks for a way for the messages of the next few watched rows.
fn review(state: &State, writer: &mut Writer, from: RowId, wall: Timestamp) {
    let (detours, count) = (&mut writer.detours, writer.limits.steps_per_turn());
    let mut rows = Vec::from_iter(detours.watched.range(from..).take(count + 1).copied());
    detours.review_from = if rows.len() > count { rows.pop() } else { None };
    let is_scarce = detours.rows_on_their_way() > PARKED_ROWS / 2;
    for row in rows {
        let searches = detours.searches.remove(&row).unwrap_or(0) + 1;
        let is_resting = detours.resting.get(&row).is_some_and(|rest| rest.contains(&wall));
        if !is_resting {
            detours.resting.remove(&row);
        }
        let mut is_watched = true;
        match (state.system_state.parked.row_messages.get(&row), state.route(row)) {
            (None, _) => {
                detours.turns.remove(&row);
                is_watched = is_resting;
            }
            (Some(queue), _) if queue.iter().all(|it| is_behind_rows(state, detours, it)) => {}
            (Some(queue), None) if writer.waits.messages_asleep(row) == queue.len() => {
                is_watched = is_resting
            }
            (Some(queue), Some(via)) if detours.is_stopped(via) => {
                if searches > SEARCHES_IN_VAIN && state.queued_bytes(via) < writer.limits.runaway_bytes() / 4
                {
                    detours.ready.entry(row).or_default();
                } else {
                    detours.want(&queue[0]);
                }
                detours.searches.extend(is_scarce.then_some((row, searches)));
            }
            _ if detours.has_way(state, row) => _ = detours.ready.entry(row).or_default(),
            _ => {}
        }
        if !is_watched {
            detours.watched.remove(&row);
        }
    }
}

/// The place of the first of a row's messages that is not asleep, or the queue's length. The oldest are woken first and the
/// newest are at the back, so a search from both ends passes over few of the others.
fn first_awake(writer: &Writer, row: RowId, queue: &VecDeque<Arc<RowMessage>>) -> usize {
    let is_awake = |index: usize| !writer.waits.is_asleep(&Step::of(&queue[index]));
    let (mut unseen, mut left) =
        (0..queue.len(), queue.len().saturating_sub(writer.waits.messages_asleep(row)));
    let mut first = queue.len();
    while left > 0
        && let Some(front) = unseen.next()
    {
        if is_awake(front) {
            return front;
        }
        if let Some(back) = unseen.next_back().filter(|back| is_awake(*back)) {
            (first, left) = (back, left - 1);
        }
    }
    first
}

/// Sends on a bounded number of the parked messages that have a way, and asks again for the rows of the rest.
pub fn tend(state: &mut State, writer: &mut Writer, context: &mut Context) {
    let (wall, detours) = (context.wall, &mut writer.detours);
    let is_due = !(detours.last_review..detours.last_review + PARKED_REVIEW_EVERY).contains(&wall);
    let begins = is_due && detours.review_from.is_none();
    if begins {
        (detours.last_review, detours.review_from) = (wall, Some(RowId::default()));
        detours.wanted.clear();
        detours.wanted_first.clear();
    }
    if let Some(from) = detours.review_from {
        review(state, writer, from, wall);
    }
    if begins {
        release_detained(state, writer, wall);
    }
    for _ in 0..CHORES_PER_TICK {
        let Some((&row, &found_in)) = writer.detours.ready.first_key_value() else { break };
        let Some(queue) = state.system_state.parked.row_messages.get(&row) else {
            unreachable!("a ready row has messages")
        };
        let is_here = state.route(row).is_none();
        let start = if is_here { first_awake(writer, row, queue) } else { 0 };
        let is_asleep = |it: &RowMessage| {
            is_here
                && (writer.waits.is_asleep(&Step::of(it))
                    || writer.detours.withholdings.hides_gift_of(state, it))
        };
        let Some(index) = writer
            .detours
            .next_of(row, (queue, start), |it| !is_behind_rows(state, &writer.detours, it) && !is_asleep(it))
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
