//! The migrations that rows must have had before a plan's result is true.

use super::Selection;
use zonedb_model::schema::{MinRevision, Schema};
use zonedb_model::{ColumnSet, TableId};

/// The rows of one table in one selection's scope must have been through a revision.
#[derive(Clone, Copy, PartialEq)]
pub struct Requirement {
    pub selection: usize,
    pub table: TableId,
    pub revision: MinRevision,
    /// It is about the rows whose columns aim the selection, and not those that the selection chooses among.
    pub aims: bool,
}

pub(super) fn of(selections: &[Selection], schema: &Schema) -> Vec<Requirement> {
    let of_selection = |(selection, it): (usize, &Selection)| {
        let chosen =
            it.tables.iter().zip(&it.rules).map(|(table, rule)| (*table, rule.columns_read(), false));
        let aiming = it.reference.iter().flat_map(|reference| &reference.columns);
        let read = chosen.chain(aiming.map(|(table, column, _)| (*table, ColumnSet::of(column.id), true)));
        Vec::from_iter(read.filter_map(|(table, columns, aims)| {
            Some(Requirement { selection, table, revision: schema.final_from(table, columns)?, aims })
        }))
    };
    selections.iter().enumerate().flat_map(of_selection).collect()
}
