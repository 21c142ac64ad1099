//! Live queries as a game declares them. `testing/checker/frames.md` says what each one matches.

use crate::order::Order;
use crate::schema::{Field, Schema, Type};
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

    /// The order of the select that reads a table, if it has one.
    pub fn order(&self, table: TableId) -> Option<&Order> {
        let reads = |select: &&Select| select.sources.iter().any(|source| source.table == table);
        self.selects.iter().find(reads)?.scope.order()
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

impl Select {
    /// Checks that it has one meaning for all its tables. The error is a sentence for the game's developer.
    pub fn check(&self, schema: &Schema) -> Result<(), String> {
        let tables = || self.sources.iter().filter_map(|source| schema.table(source.table));
        for Filter { column, .. } in &self.filters {
            let mut kinds =
                tables().filter_map(|table| Some((&table.name, &table.column_named(column)?.kind)));
            if let Some((first, kind)) = kinds.next()
                && let Some((other, _)) = kinds.find(|(_, other)| !are_comparable(kind, other))
            {
                return Err(format!(
                    "no filter can compare `{column}`, which has one type in `{first}` and another in `{other}`: \
                     read them in two selects"
                ));
            }
        }
        match (self.scope.unordered(), self.scope.order()) {
            (Scope::Within { nearest: Some(_), .. }, Some(Order { limit: Some(_), .. })) => {
                Err("a select takes .nearest() or .limit(), not both".into())
            }
            _ => Ok(()),
        }
    }
}

/// Whether a filter's value means the same for columns of these two types.
fn are_comparable(one: &Type, other: &Type) -> bool {
    let is_integer = |kind: &Type| matches!(kind, Type::Int { .. } | Type::Key);
    let is_number = |kind: &Type| is_integer(kind) || *kind == Type::Float;
    match (one, other) {
        // Lists are equal only if their items are stored alike.
        (Type::List(one), Type::List(other)) => {
            is_integer(one) == is_integer(other) && are_comparable(one, other)
        }
        (Type::Enum(_), Type::Enum(_))
        | (Type::Point | Type::Place { .. }, Type::Point | Type::Place { .. }) => true,
        _ => one == other || is_number(one) && is_number(other),
    }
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
    /// The rows of another scope that pass the filters, in an order and perhaps only the first of them.
    Ordered {
        #[serde(deserialize_with = "crate::codec::nested")]
        scope: Box<Scope>,
        order: Order,
    },
    /// Every row. Only shared tables have this scope, and clients are sent it as no keys: see `Schema::for_clients`.
    All,
}

impl Scope {
    /// Its order, if it has one.
    pub fn order(&self) -> Option<&Order> {
        if let Self::Ordered { order, .. } = self { Some(order) } else { None }
    }

    /// The scope without its order.
    pub fn unordered(&self) -> &Self {
        if let Self::Ordered { scope, .. } = self { scope } else { self }
    }

    /// Whether its keys are read from a column.
    pub fn reads_a_column(&self) -> bool {
        let (Self::Keys(key) | Self::OwnedBy { key, .. }) = self.unordered() else { return false };
        matches!(key, Operand::Column { .. })
    }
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
    /// The cell equals an item of a list. Only [conditions](crate::conditions) have this test.
    In,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operand {
    Constant(Value),
    Param(ColumnId),
    /// The caller's key.
    Caller,
    /// The key, or list of keys, that a column of one row holds at each frontier. There are none while that row does
    /// not exist. `Scope::Keys`, `Scope::OwnedBy`, `Centre::Row` and another `Column` can take their keys from one, and
    /// [conditions](crate::conditions) any value.
    Column {
        table: TableId,
        #[serde(deserialize_with = "crate::codec::nested")]
        key: Box<Operand>,
        column: ColumnId,
    },
}

#[test]
fn a_type_scope_or_operand_that_nests_without_end_is_malformed() {
    use crate::codec::{Malformed, decode, encode};
    let endless = |step: &[u8]| step.repeat(1_000_000);
    let list = encode(&Type::List(Type::Bool.into()));
    assert_eq!(decode(&list), Ok(Type::List(Type::Bool.into())));
    assert_eq!(decode::<Type>(&endless(&list[..1])), Err(Malformed));
    assert_eq!(decode::<Scope>(&endless(&[4])), Err(Malformed));
    assert_eq!(decode::<Operand>(&endless(&[3, 0])), Err(Malformed));
}
