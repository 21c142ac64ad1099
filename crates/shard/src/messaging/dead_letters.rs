//! Keeps the messages that have failed for good, until an operator clears them.

use crate::limits::{DEAD_LETTER_PAGE_BYTES, DEAD_LETTER_SPARE_DIVISOR};
use crate::outputs::Held;
use crate::txn::transaction::Transaction;
use std::sync::Arc;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, DeadLetter, Fate, RowMessage};
use zonedb_format::request::Outcome;
use zonedb_format::shard::mail::Content;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{Position, Value, codec, rare};

pub fn serve_page(mut tx: Transaction, after: Position, clear: bool) -> Held {
    let row_messages = &tx.state.system_state.dead_letters;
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
            tx.writer.dead_letters.remove(&tx.state.system_state.dead_letters[0]);
            tx.note(SystemChange::DeadCleared);
        }
    }
    tx.answer(Cause::Upkeep, Outcome::Committed(Value::Bytes(page)))
}

/// Whether to keep a failure that the game may have as a matter of course, and that must therefore never fill the zone.
pub(super) fn has_spare_room(tx: &Transaction) -> bool {
    !tx.writer.dead_letters.is_full(tx.writer.limits.dead_letter_bytes / DEAD_LETTER_SPARE_DIVISOR)
}

/// Makes a dead letter of a message. Only the shard that sent it can refuse more like it, so one that is full has it kept there.
pub fn bury(tx: &mut Transaction, row_message: &RowMessage, reason: String) -> Fate {
    rare!("shard: dead letter");
    tx.writer
        .log_details(tx.wall, &format!("a `{}` message became a dead letter: {reason}", row_message.handler));
    // A reply is never refused, and has the id of the run that replied.
    let is_reply = matches!(&row_message.leg, Leg::Reply(_, result) if result.is_ok());
    let is_full = tx.writer.dead_letters.is_full(tx.writer.limits.dead_letter_bytes);
    if is_full && !is_reply && row_message.id.shard != tx.state.id {
        tx.post(row_message.id.shard, Content::DeadLetter(row_message.clone(), reason.clone()));
    } else {
        keep_dead(tx, row_message, reason.clone());
    }
    Fate::Dead { reason }
}

pub fn keep_dead(tx: &mut Transaction, row_message: &RowMessage, reason: String) {
    let dead = DeadLetter { row_message: row_message.clone(), reason, position: tx.position() };
    tx.writer.dead_letters.add(&dead);
    tx.note(SystemChange::Dead(Arc::new(dead)));
}
