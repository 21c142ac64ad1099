//! A shard's part of the registry of keys.

use crate::shard::Held;
use crate::state::SystemChange;
use crate::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::registry::{Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::{Answer, Outcome};
use zonedb_model::schema::Schema;
use zonedb_model::{Key, RowId, Value};

impl Transaction<'_> {
    pub fn serve_registry(mut self, schema: &Schema, request: &RegistryRequest) -> Held {
        let (key, old) = (request.key, self.state.system_state.registry.get(&request.key).copied());
        let new = match request.action {
            // Only a commit shows that no later writer has replaced it.
            RegistryAction::Read => return self.answer(Cause::Upkeep, outcome(old)),
            RegistryAction::Claim(claimant) => old.or(Some(claimant)),
            RegistryAction::ClaimUnused(claimant) => {
                old.or((!self.has_rows(schema, key)).then_some(claimant))
            }
            RegistryAction::Set(fingerprint) => Some(fingerprint),
        };
        if new == old {
            let (shard, position) = (self.state.id, self.state.position);
            return self.reply(Ok(Answer::Done { shard, position, outcome: outcome(old) }));
        }
        self.note(SystemChange::Registered(key, new));
        self.answer(Cause::Upkeep, outcome(new))
    }

    /// A key's home has each of its rows, or a pointer to it.
    fn has_rows(&self, schema: &Schema, key: Key) -> bool {
        let mut rows = schema.tables.iter().map(|table| RowId::new(table.id, key));
        rows.any(|row| {
            self.state.rows.contains_key(&row) || self.state.system_state.pointers.contains_key(&row)
        })
    }
}

fn outcome(fingerprint: Option<Fingerprint>) -> Outcome {
    Outcome::Committed(fingerprint.map_or(Value::Null, |it| Value::Bytes(it.0.into())))
}
