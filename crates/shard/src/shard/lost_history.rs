//! Stops a zone that has met proof that some shard has lost committed transactions.
//!
//! Only faults beyond the fault model lead to that, such as a false `zonedb adopt`. No zone can tell which copy of a row
//! counts or what else is gone, so none tries. A restore sees all shards, mends them (see `reconcile`) and starts the zone again.
//!
//! A deposed writer meets the same signs in a sound world, because it lacks what its successor has committed. So the stop
//! is a transaction, which such a writer cannot commit.

use crate::state::State;
use crate::txn::transaction::Transaction;
use crate::writer::Writer;
use zonedb_format::log::Cause;
use zonedb_format::shard::mail::Envelope;
use zonedb_format::shard::system_change::{LostHistory, SystemChange};
use zonedb_model::Timestamp;

/// Why this envelope cannot be the next of its queue, unless a shard has lost transactions or this writer has been deposed.
/// It must not have been taken, and its sender must hold no earlier one that has not.
pub fn sign_in(state: &State, writer: &Writer, envelope: &Envelope) -> Option<String> {
    let (from, next) = (envelope.from, state.received(envelope.from).0 + 1);
    if envelope.seq.0 < next {
        return Some(format!("shard {from} has lost transactions in which it sent rows or messages here"));
    }
    if envelope.seq.0 > next {
        return Some(format!("it has lost transactions in which it took rows or messages from shard {from}"));
    }
    if envelope.last_left(state.id) > writer.tail.committed() {
        return Some(format!("it has lost the departure of a row that comes back from shard {from}"));
    }
    let doubled = envelope.row_ids().find(|id| state.rows.contains_key(id))?;
    Some(format!("shard {from} has sent it a second row with the key {}", doubled.key()))
}

/// From this transaction on, the zone takes no request or envelope, and runs no timer.
pub fn stop(state: &mut State, writer: &mut Writer, wall: Timestamp, sign: String) {
    let mut transaction = Transaction::new(state, writer, wall);
    let lost = LostHistory { position: transaction.position(), sign };
    transaction.note(SystemChange::LostHistory(Some(lost)));
    transaction.finish(Cause::Upkeep);
}
