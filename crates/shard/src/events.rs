//! Events: changes that watchers are sent, and that leave no state behind.
//!
//! A watcher reads only the shards that its query touches, so an event must be logged where a row with the same place
//! would be. An event for another zone, or for an owner who is elsewhere, therefore travels there as a message.

use crate::limits::EVENTS_PER_TRANSACTION;
use crate::state::State;
use crate::transaction::Transaction;
use zonedb_format::log::{Change, RowMessage};
use zonedb_model::planted::Bug;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Key, Place, Row, RowId, TableId, rare};

impl State {
    /// The row to which an event with this place must be sent, or `None` if this shard can log it.
    pub fn addressee_of_event(&self, place: Place) -> Option<RowId> {
        let row = match place {
            Place::At(point) => RowId::of_zone(self.grid.shard_at(point)?),
            Place::With(owner) => owner,
            Place::Home => return None,
        };
        self.route(row).filter(|_| !Bug::LogEventWhereEmitted.is_planted()).map(|_| row)
    }
}

/// Appends an event to those of one transaction. Its key is its index among them.
pub fn add(events: &mut Vec<Row>, table: TableId, cells: Cells) -> Result<(), String> {
    if events.len() >= EVENTS_PER_TRANSACTION {
        return Err(format!("a transaction may emit at most {EVENTS_PER_TRANSACTION} events"));
    }
    events.push(Row { id: RowId::new(table, Key(events.len() as u64)), cells });
    Ok(())
}

impl Transaction<'_> {
    /// Logs the event that a message has brought to this shard. Returns false if it is an ordinary message.
    pub fn take_event(&mut self, schema: &Schema, row_message: &RowMessage) -> bool {
        let Some(table) = row_message.event().and_then(|name| schema.table_named(name)) else { return false };
        rare!("shard: event arrived from another zone");
        self.txn
            .changes
            .push(Change::Emit(Row { id: RowId::new(table.id, Key(0)), cells: row_message.args.clone() }));
        true
    }
}
