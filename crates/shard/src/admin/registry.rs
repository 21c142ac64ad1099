//! A shard's part of the registry of keys.

use crate::outputs::Held;
use crate::txn::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::registry::RegistryAction::{Claim, ClaimListed, ClaimUnused, Read, Release, Reserve, Set};
use zonedb_format::registry::{ClaimKind, Fingerprint, RegistryRequest, SOLE_ISSUER, reservation_of};
use zonedb_format::request::{Answer, Outcome};
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, RowId, Value};

pub fn serve_registry(mut tx: Transaction, schema: &Schema, request: &RegistryRequest) -> Held {
    let (key, registry) = (request.key, &tx.state.system_state.registry);
    let [old, old_reservation] = [key, reservation_of(key)].map(|entry| registry.get(&entry).copied());
    let (new, reservation) = match request.action {
        ClaimUnused(_) if old.is_none() && may_be_anothers(&tx, schema, key) => (None, None),
        Claim(owner) | ClaimUnused(owner) if old.is_none_or(|old| old == owner) => (Some(owner), None),
        ClaimListed(owner) if old == Some(owner) => (old, None),
        Reserve(owner) if old.is_none() => (Some(owner), Some(owner)),
        Release(owner) if old_reservation == Some(owner) => (None, None),
        Set(fingerprint) => (Some(fingerprint), None),
        Read | Claim(_) | ClaimListed(_) | ClaimUnused(_) | Reserve(_) | Release(_) => (old, old_reservation),
    };
    // For the others, only a commit shows that no later writer has changed the entry.
    let is_final = !matches!(request.action, Read | Release(_)) && reservation.is_none();
    if is_final && (new, reservation) == (old, old_reservation) {
        let (shard, position) = (tx.state.id, tx.state.position);
        return tx.reply(Ok(Answer::Done { shard, position, outcome: outcome(old) }));
    }
    for (entry, old, new) in [(key, old, new), (reservation_of(key), old_reservation, reservation)] {
        if new != old {
            tx.note(SystemChange::Registered(entry, new));
        }
    }
    tx.answer(Cause::Upkeep, outcome(new))
}

/// A guest can draw another key, so any row counts against it. An account cannot, and scenery may have its number. So only
/// the players' tables count.
fn may_be_anothers(tx: &Transaction, schema: &Schema, entry: Key) -> bool {
    let (kind, key) = ClaimKind::of_entry(entry);
    // A key's home has each of its rows, or a pointer to it.
    let has_row = |table| {
        let row = RowId::new(table, key);
        tx.state.rows.contains_key(&row) || tx.state.system_state.pointers.contains_key(&row)
    };
    match kind {
        ClaimKind::Subject => schema.tables.iter().map(|table| table.id).any(has_row),
        ClaimKind::Account | ClaimKind::Heir => {
            !tx.state.system_state.registry.contains_key(&SOLE_ISSUER) && schema.players_tables().any(has_row)
        }
    }
}

fn outcome(fingerprint: Option<Fingerprint>) -> Outcome {
    Outcome::Committed(fingerprint.map_or(Value::Null, |it| Value::Bytes(it.0.into())))
}
