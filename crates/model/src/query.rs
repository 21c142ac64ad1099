//! Live queries as a game declares them. `docs/guarantees.md` says what each one matches.

use crate::schema::Field;
use crate::{ColumnId, ColumnSet, TableId, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryDef {
    pub name: String,
    pub params: Vec<Field>,
    /// The result is their union. No table is in two of them, so no row is.
    pub selects: Vec<Select>,
}

impl QueryDef {
    /// Which of a table's columns the client gets.
    pub fn columns(&self, table: TableId) -> ColumnSet {
        let mut sources = self.selects.iter().flat_map(|select| &select.sources);
        sources.find(|source| source.table == table).map_or(ColumnSet::NONE, |source| source.columns)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Select {
    pub sources: Vec<Source>,
    /// A list of table names that narrows `sources`. Null leaves them all.
    pub only: Option<Operand>,
    pub scope: Scope,
    /// All must hold. They apply before `nearest`.
    pub filters: Vec<Filter>,
}

/// A table, and which of its columns the client gets. It always gets the key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub table: TableId,
    pub columns: ColumnSet,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scope {
    /// Rows at most `radius` metres from the centre. Of those, unless `nearest` is absent or null,
    /// that many with the least distance, then key, then table.
    Within { centre: Centre, radius: Operand, nearest: Option<Operand> },
    /// Rows from the point `min` up to, and not including, the point `max`.
    Rect { min: Operand, max: Operand },
    /// Rows with this key, or with one of this list of keys.
    Keys(Operand),
    /// Rows whose place is this owner.
    OwnedBy { table: TableId, key: Operand },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Centre {
    Point(Operand),
    /// While this row does not exist, or has no position, nothing matches.
    Row {
        table: TableId,
        key: Operand,
    },
}

/// Holds for every row if `value` is a parameter that is null. Otherwise it fails for the rows of a
/// table that has no such column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub column: String,
    pub test: Test,
    pub value: Operand,
}

/// Numbers compare by value and text by its bytes. Other values are only equal or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operand {
    Constant(Value),
    Param(ColumnId),
    /// The caller's key.
    Caller,
}
