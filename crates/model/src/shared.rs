//! Shared tables: rows that one shard keeps, and of which every node has a copy for its zones to read.
//!
//! The *shared shard* is an ordinary shard that is not a zone. It exists once a game with a shared table has been
//! published. It exchanges no envelopes with the zones, so no zone ever depends on its progress.

use crate::schema::{Extension, Schema};
use crate::{Cells, FastSet, Grid, RowId, ShardId, TableId};
use std::collections::BTreeMap;

impl Grid {
    /// The id of the shared shard, which follows those of the zones.
    #[inline]
    pub fn shared_shard(&self) -> ShardId {
        ShardId(self.zone_count() as u16)
    }
}

impl Schema {
    /// The shared tables, in ascending order.
    #[inline]
    pub fn shared_tables(&self) -> &[TableId] {
        let listed = self.extensions.iter().find_map(|extension| match extension {
            Extension::Shared(tables) => Some(&tables[..]),
            _ => None,
        });
        listed.unwrap_or_default()
    }

    /// Whether this is a shared table.
    #[inline]
    pub fn is_shared(&self, table: TableId) -> bool {
        self.shared_tables().binary_search(&table).is_ok()
    }
}

/// A row's new value. `None` deletes it.
pub type RowEdit = (RowId, Option<Cells>);

/// What some of the shared tables should hold.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub tables: Vec<TableId>,
    /// All the rows of those tables.
    pub rows: BTreeMap<RowId, Cells>,
    /// The world that they were exported from, if their file names one.
    pub source: Option<crate::minting::Source>,
}

impl Contents {
    /// The edits that lead here from the `present` rows of all the shared tables. A cell that is left out equals
    /// its default.
    pub fn edits_from<'a>(
        &self,
        schema: &Schema,
        present: impl Iterator<Item = (RowId, &'a Cells)>,
    ) -> Vec<RowEdit> {
        let (mut edits, mut unchanged) = (Vec::new(), FastSet::default());
        for (id, old) in present.filter(|(id, _)| self.tables.contains(&id.table())) {
            let mut columns = schema.table(id.table()).into_iter().flat_map(|table| &table.columns);
            match self.rows.get(&id) {
                None => edits.push((id, None)),
                Some(_) if schema.evolution(id.table()).is_some_and(|it| it.is_behind(old)) => {}
                Some(new) if old == new || columns.all(|it| it.reads_same(old, new)) => {
                    _ = unchanged.insert(id)
                }
                Some(_) => {}
            }
        }
        let changed = self.rows.iter().filter(|(id, _)| !unchanged.contains(id));
        edits.extend(changed.map(|(id, cells)| (*id, Some(cells.clone()))));
        edits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::{Field, Table, Type};
    use crate::{ColumnId, Key, Value};

    /// Bug backup-1843.
    #[test]
    fn a_change_of_the_sign_of_zero_is_an_edit() {
        let (id, default) = (ColumnId(1), Some(Value::Float(0.0)));
        let columns = vec![Field { id, name: "x".into(), kind: Type::Float, optional: false, default }];
        let table =
            Table { id: TableId(0), name: "t".into(), key_name: "id".into(), columns, indexes: vec![] };
        let (schema, row) =
            (Schema { tables: vec![table], ..Schema::default() }, RowId::new(TableId(0), Key(1)));
        let edits = |old: Option<f64>, new: Option<f64>| {
            let [old, new] = [old, new].map(|it| Cells::new(it.map(|number| (id, Value::Float(number)))));
            let contents = Contents { tables: vec![TableId(0)], rows: [(row, new)].into(), source: None };
            contents.edits_from(&schema, [(row, &old)].into_iter()).len()
        };
        for zero in [None, Some(0.0)] {
            assert_eq!([edits(zero, Some(-0.0)), edits(Some(-0.0), zero), edits(zero, Some(0.0))], [1, 1, 0]);
        }
    }
}
