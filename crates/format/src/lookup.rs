//! An operator's search of one shard for the rows that have a value in an indexed column.

use serde::{Deserialize, Serialize};
use zonedb_model::schema::Field;
use zonedb_model::{ColumnId, Row, TableId, Value};

/// A search gives at most this many rows, in one shard or in the whole world.
pub const MATCHES_MAX: usize = 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    pub table: TableId,
    pub column: ColumnId,
    pub value: Value,
    /// The game that the operator has. A node with an earlier one waits.
    pub game_version: u64,
}

impl Lookup {
    /// `field` is its column. Numbers are compared by value, as in an index, since a widened column holds both kinds.
    pub fn is_met_by(&self, field: &Field, row: &Row) -> bool {
        let is_wanted = |value: Value| match value.as_number() {
            Some(number) => self.value.as_number() == Some(number),
            None => value == self.value,
        };
        row.id.table() == self.table && is_wanted(field.read(&row.cells))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Matches {
    pub rows: Vec<Row>,
    /// Further rows match.
    pub has_more: bool,
    /// Some of the table's rows have yet to be migrated, and were compared by their stored values.
    pub is_migrating: bool,
}
