//! A selection's key, or list of keys, that is read from a column: `q.row(player, q.caller).guild`.

use serde::{Deserialize, Serialize};
use zonedb_model::schema::{Field, MinRevision};
use zonedb_model::{Cells, Key, RowId, TableId};

/// Where a selection reads its keys.
#[derive(Clone, Serialize)]
pub struct Reference {
    /// The first row to read.
    pub first: RowId,
    /// The columns to read, each with its table and the rows in which it can be read. Each but the last holds the key of the next row.
    pub columns: Vec<(TableId, Field, Option<MinRevision>)>,
    /// If the keys name an owner, its table. Otherwise they name rows of the selection's own tables.
    pub owner: Option<TableId>,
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
        let mut found = Resolved { through: Vec::new(), keys: vec![self.first.key()] };
        for (table, column, min_revision) in &self.columns {
            let Some(key) = found.keys.pop() else { break };
            let row = RowId::new(*table, key);
            found.through.push(row);
            let cells = read(row)?.filter(|cells| min_revision.is_none_or(|min| min.admits(cells.view())));
            found.keys.extend(Self::keys_in(column, cells));
        }
        found.keys.sort_unstable();
        found.keys.dedup();
        Ok(found)
    }

    /// The keys that a column of a row holds.
    fn keys_in(column: &Field, row: Option<&Cells>) -> impl Iterator<Item = Key> + use<> {
        let values = row.map(|cells| super::items(column.read(cells))).unwrap_or_default();
        values.into_iter().filter_map(|value| value.as_int()).map(|key| Key(key as u64))
    }
}
