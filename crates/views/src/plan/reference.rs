//! A key, a list of keys or a filter's value that is read from a column: `q.row(player, q.caller).guild`.

use super::Selection;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_model::schema::{Field, MinRevision};
use zonedb_model::{Cells, Key, RowId, TableId, Value};

/// Where a selection reads such a value.
#[derive(Clone, Serialize)]
pub struct Reference {
    /// The first row to read.
    pub first: RowId,
    /// The columns to read, each with its table and the rows in which it can be read. Each but the last holds the key of the next row.
    pub columns: Vec<(TableId, Field, Option<MinRevision>)>,
    /// If the keys name an owner, its table. Otherwise they name rows of the selection's own tables.
    pub owner: Option<TableId>,
}

/// What a selection's references lead to at one frontier.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Resolved {
    /// The rows that were read, or found not to exist.
    pub through: Vec<RowId>,
    /// Those of its scope or its centre, in order and each once. There are none if a row on the way does not exist, or its
    /// column is null.
    pub keys: Vec<Key>,
    /// The selection's aimed form, if it has a [viewer](super::Viewer). No token has its values, whose length could reveal
    /// them. They are read again at the token's frontier.
    #[serde(skip)]
    pub aimed: Option<Arc<Selection>>,
}

/// It compares what a token has.
impl PartialEq for Resolved {
    fn eq(&self, other: &Self) -> bool {
        self.through == other.through && self.keys == other.keys
    }
}

impl Reference {
    /// The last column's value, or null if the way there is broken. The rows that it reads are added to `through`.
    pub(super) fn read<'a, E>(
        &self,
        through: &mut Vec<RowId>,
        read: &mut impl FnMut(RowId, Option<MinRevision>) -> Result<Option<&'a Cells>, E>,
    ) -> Result<Value, E> {
        let mut value = Value::Int(self.first.key().0 as i64);
        for (table, column, min_revision) in &self.columns {
            let Some(key) = value.as_int() else { return Ok(Value::Null) };
            let row = RowId::new(*table, Key(key as u64));
            through.push(row);
            let cells = read(row, *min_revision)?;
            let cells = cells.filter(|cells| min_revision.is_none_or(|min| min.admits(cells.view())));
            value = cells.map_or(Value::Null, |cells| column.read(cells));
        }
        Ok(value)
    }
}

/// The keys that a column's value holds, in order and each once.
pub(super) fn keys_in(value: Value) -> Vec<Key> {
    let mut keys =
        Vec::from_iter(super::items(value).iter().filter_map(Value::as_int).map(|it| Key(it as u64)));
    keys.sort_unstable();
    keys.dedup();
    keys
}
