//! A shard's part of the registry of keys.

use crate::outputs::Held;
use crate::txn::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::registry::{Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::{Answer, Outcome};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, RowId, Value};

pub fn serve_registry(mut tx: Transaction, schema: &Schema, request: &RegistryRequest) -> Held {
    let (key, old) = (request.key, tx.state.system_state.registry.get(&request.key).copied());
    let new = match request.action {
        // Only a commit shows that no later writer has replaced it.
        RegistryAction::Read => return tx.answer(Cause::Upkeep, outcome(old)),
        RegistryAction::Claim(claimant) => old.or(Some(claimant)),
        RegistryAction::ClaimUnused(claimant) => old.or((!has_rows(&tx, schema, key)).then_some(claimant)),
        RegistryAction::Set(fingerprint) => Some(fingerprint),
    };
    if new == old {
        let (shard, position) = (tx.state.id, tx.state.position);
        return tx.reply(Ok(Answer::Done { shard, position, outcome: outcome(old) }));
    }
    tx.note(SystemChange::Registered(key, new));
    tx.answer(Cause::Upkeep, outcome(new))
}

/// A key's home has each of its rows, or a pointer to it.
fn has_rows(tx: &Transaction, schema: &Schema, key: Key) -> bool {
    let mut rows = schema.tables.iter().map(|table| RowId::new(table.id, key));
    rows.any(|row| tx.state.rows.contains_key(&row) || tx.state.system_state.pointers.contains_key(&row))
}

fn outcome(fingerprint: Option<Fingerprint>) -> Outcome {
    Outcome::Committed(fingerprint.map_or(Value::Null, |it| Value::Bytes(it.0.into())))
}
