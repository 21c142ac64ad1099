//! A selection's key, or list of keys, that is read from a column: `q.row(player, q.caller).guild`.

use super::{Scope, Selection};
use serde::{Deserialize, Serialize};
use zonedb_model::schema::Field;
use zonedb_model::{Cells, Key, RowId, TableId, Value};

/// Where a selection reads its keys, and what it found there at the stream's frontier.
#[derive(Clone, Serialize)]
pub struct Reference {
    /// The key of the first row to read.
    pub key: Key,
    /// The columns to read, each with its table. Each but the last holds the key of the next row.
    pub columns: Vec<(TableId, Field)>,
    /// If the keys name an owner, its table. Otherwise they name rows of the selection's own tables.
    pub owner: Option<TableId>,
    #[serde(skip)]
    pub found: Resolved,
    /// The rows that were read and those that the keys name, in order.
    #[serde(skip)]
    pub(super) anchors: Vec<RowId>,
}

/// What a reference leads to at one frontier.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Resolved {
    /// The rows that were read, or found not to exist.
    pub through: Vec<RowId>,
    /// In order, and each once. There are none if a row on the way does not exist, or its column is null.
    pub keys: Vec<Key>,
}

impl Reference {
    /// Reads the columns. `read` gives a row's cells, or `None` if there is no such row.
    pub fn resolve<'a, E>(
        &self,
        mut read: impl FnMut(RowId) -> Result<Option<&'a Cells>, E>,
    ) -> Result<Resolved, E> {
        let mut found = Resolved { through: Vec::new(), keys: vec![self.key] };
        for (table, column) in &self.columns {
            let Some(key) = found.keys.pop() else { break };
            let row = RowId::new(*table, key);
            found.through.push(row);
            let values = read(row)?.map(|cells| super::items(column.read(cells))).unwrap_or_default();
            found.keys.extend(values.iter().filter_map(Value::as_int).map(|key| Key(key as u64)));
        }
        found.keys.sort_unstable();
        found.keys.dedup();
        Ok(found)
    }

    /// What is known before any row has been read.
    pub(super) fn unresolved(&self) -> Resolved {
        Resolved { through: vec![RowId::new(self.columns[0].0, self.key)], keys: Vec::new() }
    }
}

impl Selection {
    /// Points a selection that has a reference at the keys that were found.
    pub fn aim_at(&mut self, found: Resolved) {
        let reference = self.reference.as_mut().expect("only a reference is resolved");
        let (scope, rows) = match (reference.owner, found.keys.first()) {
            (Some(table), Some(key)) => {
                let owner = RowId::new(table, *key);
                (Scope::OwnedBy(owner), vec![owner])
            }
            _ => {
                let rows = super::rows_of(&found.keys, &self.tables);
                (Scope::Keys(rows[..].into()), rows)
            }
        };
        reference.anchors = [&found.through[..], &rows].concat();
        reference.anchors.sort_unstable();
        reference.anchors.dedup();
        (self.scope, reference.found) = (scope, found);
    }
}
