//! Finds rows for an operator by an indexed column, with the same index that the game's searches use.

use crate::limits::MATCHES_BYTES;
use crate::outputs::Held;
use crate::state::sizes::length;
use crate::state::sort_key::SortKey;
use crate::txn::transaction::Transaction;
use zonedb_format::log::Cause;
use zonedb_format::lookup::{Lookup, MATCHES_MAX, Matches};
use zonedb_format::request::{Decline, Outcome};
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{Row, Seq, Value, codec};

pub fn serve_lookup(tx: Transaction, schema: &Schema, lookup: &Lookup) -> Held {
    let table = schema.table(lookup.table).filter(|table| table.indexes.contains(&lookup.column));
    let Some(field) = table.and_then(|table| table.column(lookup.column)) else {
        return tx.answer(Cause::Upkeep, Outcome::Rejected("the game has no index on that column".into()));
    };
    let misses = tx.writer.indexes.misses();
    let matches = find(&tx, field, lookup);
    if tx.writer.indexes.misses() > misses || tx.state.is_applying_upload() {
        return tx.reply(Err(Decline::Early));
    }
    tx.answer(Cause::Upkeep, Outcome::Committed(Value::Bytes(codec::encode(&matches))))
}

/// The rows that are in transit from this shard count too, since no other may have them yet.
fn find(tx: &Transaction, field: &Field, lookup: &Lookup) -> Matches {
    let (state, key) = (&*tx.state, SortKey::of(&lookup.value));
    let index = tx.writer.indexes.by_column(state, lookup.table, field);
    let stored = index.range(key.clone(), key).filter(|id| !state.may_be_condemned(*id));
    let stored = stored.map(|id| Row { id, cells: state.rows[&id].clone() });
    let envelopes = state.system_state.outbox.values().flat_map(|queue| queue.after(Seq(0)));
    let departed = envelopes.flat_map(|envelope| envelope.transits()).map(|transit| transit.row);
    let departed = departed.filter(|row| lookup.is_met_by(field, row));

    let (mut found, mut rows, mut bytes) = (stored.chain(departed), Vec::new(), 0);
    while rows.len() < MATCHES_MAX
        && bytes < MATCHES_BYTES
        && let Some(row) = found.next()
    {
        bytes += length(&row.cells);
        rows.push(row);
    }
    let backlog = tx.writer.unmigrated.as_ref().and_then(|it| it.tables.get(&lookup.table));
    let is_migrating = backlog.is_some_and(|it| !it.waiting.is_empty() || !it.failed.is_empty());
    Matches { rows, has_more: found.next().is_some(), is_migrating }
}
