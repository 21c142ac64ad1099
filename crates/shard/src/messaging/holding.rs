//! Keeps a message in its row's shard while it cannot run.

use crate::limits::WAITING_ROOM_FACTOR;
use crate::txn::completing::Failure;
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::waits::{Rest, Step};
use zonedb_format::log::{Fate, RowMessage};
use zonedb_model::logic::{Entry, without_numbers};
use zonedb_model::{Value, rare};

/// Parks a message that has no better place to wait, until the next review at least.
pub fn hold(tx: &mut Transaction, row_message: &RowMessage) -> Fate {
    rare!("shard: message held in its row's shard");
    if !tx.writer.waits.is_asleep(&Step::of(row_message)) {
        tx.writer.detours.ready.remove(&row_message.addressee());
    }
    tx.keep_parked(row_message);
    tx.record_held(row_message);
    Fate::Forwarded
}

/// Runs the logic that takes a message. Returns `None` if the message has to wait instead.
pub fn run_for(
    tx: &mut Transaction,
    context: &mut Context,
    entry: Entry,
    row_message: &RowMessage,
) -> Option<Result<(Value, Plan), String>> {
    let hindrance = match Failure::split(tx.run(context, entry, &row_message.args, Scene::of(row_message))) {
        Ok(run) => return Some(run),
        Err(hindrance) if !may_hold(tx, row_message) => return Some(Err(without_numbers(&hindrance.reason))),
        Err(hindrance) => hindrance,
    };
    if let Rest::Until(time) = tx.wait(Step::of(row_message), &row_message.handler, hindrance) {
        // Further messages do not prolong the row's rest, or a stream of them would never let it end.
        tx.writer.detours.resting.entry(row_message.addressee()).or_insert(tx.wall..time);
    }
    None
}

/// Once too many are waiting, a message that can be sent back does not wait. One that cannot always does, and the zone
/// refuses more like it where they begin.
pub fn may_hold(tx: &Transaction, row_message: &RowMessage) -> bool {
    let source = (row_message.origin.map(|call| call.caller), &*row_message.handler);
    row_message.is_returning()
        || !tx.writer.is_crowded_by(tx.state, source)
            && tx.writer.bytes_in_shared_room(tx.state) / WAITING_ROOM_FACTOR
                < tx.writer.limits.runaway_bytes()
}
