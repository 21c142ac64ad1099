//! Events: changes that watchers are sent, and that leave no state behind.
//!
//! A watcher reads only the shards that its query touches, so an event must be logged where a row with the same place
//! would be. An event for another zone, or for an owner who is elsewhere, therefore travels there as a message.

use crate::limits::EVENTS_PER_TRANSACTION;
use zonedb_model::{Cells, Key, Row, RowId, TableId};

/// Appends an event to those of one transaction. Its key is its index among them.
pub fn add(events: &mut Vec<Row>, table: TableId, cells: Cells) -> Result<(), String> {
    if events.len() >= EVENTS_PER_TRANSACTION {
        return Err(format!("a transaction may emit at most {EVENTS_PER_TRANSACTION} events"));
    }
    events.push(Row { id: RowId::new(table, Key(events.len() as u64)), cells });
    Ok(())
}
