//! What a select asks of its rows beyond plain filters: alternatives, lists, columns of other rows, and a cursor.

use crate::query::{Filter, Operand};
use serde::{Deserialize, Serialize};

/// The further conditions of one select. Like its filters, they apply before its limit or its nearest K.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub query: String,
    /// The select's place in that query.
    pub select: usize,
    /// A row must pass one *alternative* of each. An alternative whose value is a parameter that is null is left out, and
    /// so is a clause that then has none. One whose value is a column fails while that is null, or its row is missing.
    pub clauses: Vec<Vec<Filter>>,
    pub after: Option<Cursor>,
}

/// A place in a select's order. Only the rows that come later match, unless `key` is null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub value: Operand,
    pub key: Operand,
}

impl Conditions {
    pub fn alternatives(&self) -> impl Iterator<Item = &Filter> {
        self.clauses.iter().flatten()
    }
}
