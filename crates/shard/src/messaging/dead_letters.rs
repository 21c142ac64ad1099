//! Keeps the messages that have failed for good, until an operator clears them.

use crate::limits::DEAD_LETTER_PAGE_BYTES;
use crate::outputs::Held;
use crate::txn::transaction::Transaction;
use crate::writer::dead_letters::is_unawaited_failure;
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

/// Makes a dead letter of a failed request that nobody awaits, or else counts it, if there is no room for more of those.
pub fn bury_unawaited(tx: &mut Transaction, row_message: &RowMessage, reason: String) -> Fate {
    let (handler, limit_bytes) = (&row_message.handler, tx.writer.limits.dead_letter_bytes);
    if !tx.writer.dead_letters.has_room_for_unawaited(handler, limit_bytes) {
        tx.writer.dead_letters.unawaited.count_dropped(handler);
        let line =
            format!("the request `{handler}` failed, and there is no room for its dead letter: {reason}");
        tx.writer.log_details(tx.wall, &line);
        return Fate::Handled;
    }
    tx.writer.log_details(tx.wall, &format!("a `{handler}` message became a dead letter: {reason}"));
    keep_dead(tx, row_message, reason.clone());
    Fate::Dead { reason }
}

/// Makes a dead letter of a message. Only the shard that sent it can refuse more like it, so one that is full has it kept there.
pub fn bury(tx: &mut Transaction, row_message: &RowMessage, mut reason: String) -> Fate {
    rare!("shard: dead letter");
    // This one is never dropped, so it must not pass for one that counts against no sender.
    if is_unawaited_failure(row_message, &reason) {
        reason.insert_str(0, "its .returned() has rejected too: ");
    }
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
