//! Keeps a message in its row's shard while it cannot run.

use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use crate::writer::dead_letters::source;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Fate, RowMessage};
use zonedb_model::logic::Entry;
use zonedb_model::{Value, rare};

/// Whether the shard is full of parked messages, of which over a thousandth have this one's caller and handler.
pub fn is_crowded_by(tx: &Transaction, row_message: &RowMessage) -> bool {
    let (limit, by_source) = (tx.writer.limits.runaway_bytes(), &tx.writer.detours.by_source);
    tx.bytes_in_shared_room() >= limit
        && by_source.get(&source(row_message)).is_some_and(|bytes| *bytes > limit / 1000)
}

/// Parks a message that has no better place to wait, until the next review at least.
pub fn hold(tx: &mut Transaction, row_message: &RowMessage) -> Fate {
    rare!("shard: message held in its row's shard");
    tx.writer.detours.ready.remove(&row_message.addressee());
    let rests = tx.is_swamped || tx.is_unserved;
    tx.writer.detours.resting.extend(rests.then_some((row_message.addressee(), tx.wall)));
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
    let run = tx.run(context, entry, &row_message.args, Scene::of(row_message));
    if !tx.is_blocked && !tx.is_swamped {
        return Some(run);
    }
    if !row_message.is_returning() {
        return (!may_hold_again(tx, row_message)).then_some(run);
    }
    let why = "it has to wait, and this zone is full of waiting messages like this one";
    is_crowded_by(tx, row_message).then(|| Err(why.into()))
}

/// An ordered message counts as taken once its handler has been tried, unless that lacked the shared tables.
fn may_hold_again(tx: &Transaction, row_message: &RowMessage) -> bool {
    (tx.is_unserved || !matches!(row_message.leg, Leg::Ordered { .. })) && may_hold(tx, row_message)
}

/// Once too many are waiting, a message that can be sent back does not wait.
pub fn may_hold(tx: &Transaction, row_message: &RowMessage) -> bool {
    row_message.is_returning() || tx.bytes_in_shared_room() < tx.writer.limits.runaway_bytes()
}
