//! A selection's key, or list of keys, that is read from a column: `q.row(player, q.caller).guild`.

use super::{Scope, Selection};
use serde::{Deserialize, Serialize};
use zonedb_model::schema::Field;
use zonedb_model::{Cells, Key, RowId, TableId};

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
    /// Only while a frame is being made: the keys that were not named throughout it, in order.
    #[serde(skip)]
    pub lapsed: Vec<Key>,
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
            found.keys.extend(Self::keys_in(column, read(row)?));
        }
        found.keys.sort_unstable();
        found.keys.dedup();
        Ok(found)
    }

    /// The keys that a column of a row holds.
    pub fn keys_in(column: &Field, row: Option<&Cells>) -> impl Iterator<Item = Key> + use<> {
        let values = row.map(|cells| super::items(column.read(cells))).unwrap_or_default();
        values.into_iter().filter_map(|value| value.as_int()).map(|key| Key(key as u64))
    }

    /// What is known before any row has been read.
    pub(super) fn unresolved(&self) -> Resolved {
        Resolved { through: vec![RowId::new(self.columns[0].0, self.key)], keys: Vec::new() }
    }
}

impl Selection {
    /// For a selection as of a frame's end: whether its column stopped naming this row or owner on the way.
    pub fn has_lapsed(&self, row: RowId) -> bool {
        self.reference.as_ref().is_some_and(|it| it.lapsed.binary_search(&row.key()).is_ok())
    }

    /// The owner that it has throughout a frame, at whose end it is `next`.
    pub fn lasting_owner(&self, next: &Self) -> Option<RowId> {
        self.owner().filter(|row| next.owner() == Some(*row) && !next.has_lapsed(*row))
    }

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
