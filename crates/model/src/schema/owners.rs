//! Which tables' rows can own a table's.
//!
//! A column's type names one such table, which is all that released clients can decode. If there are more, an extension lists
//! them all. A stored owner always names its own table.

use super::{Extension, Schema, Table, Type};
use crate::{ColumnId, TableId};

impl Schema {
    /// The tables whose rows can own this one's, in ascending order.
    pub fn owners<'a>(&'a self, table: &'a Table) -> &'a [TableId] {
        let Some(Type::Place { owner: one @ Some(_), .. }) = table.column(ColumnId::PLACE).map(|it| &it.kind)
        else {
            return &[];
        };
        let several = self.extensions.iter().find_map(|extension| match extension {
            Extension::Owners(id, owners) if *id == table.id => Some(&owners[..]),
            _ => None,
        });
        several.unwrap_or(one.as_slice())
    }

    /// Whether a key alone does not name a row's owner, so that games and clients are given the owner's table too.
    pub fn has_several_owners(&self, table: &Table) -> bool {
        self.owners(table).len() > 1
    }

    /// Fails unless a row of `table` may have this owner. The error is a sentence for the game's developer.
    pub fn check_owner(&self, table: &Table, owner: TableId) -> Result<(), String> {
        if self.owners(table).contains(&owner) {
            return Ok(());
        }
        let name = self.table(owner).map_or("row of an unknown table", |owner| &owner.name);
        Err(format!("a `{}` is never owned by a `{name}`", table.name))
    }
}
