//! The migrations that rows must have had before a subscription may judge them.
//!
//! A query may give a column another meaning than it had before a migration, and no gateway can tell whether it does. So
//! a subscription requires the migrations that were published before it was made. It requires no later one: if that
//! publish has left its query unchanged, a row that is behind means to it what it always did.

use super::{Plan, Selection, columns_of};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use std::sync::Arc;
use zonedb_model::schema::MinRevision;
use zonedb_model::{ColumnSet, TableId, codec};

/// The rows of one table in one selection's scope must have been through a revision.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Requirement {
    pub selection: usize,
    pub table: TableId,
    pub revision: MinRevision,
    /// It is about the rows whose columns aim the selection, and not those that the selection chooses among.
    pub aims: bool,
}

/// `needed` gives the revision for some columns of a table.
pub(super) fn of(
    selections: &[Selection],
    needed: impl Fn(TableId, ColumnSet) -> Option<MinRevision>,
) -> Vec<Requirement> {
    let of_selection = |(selection, it): (usize, &Selection)| {
        let chosen =
            it.tables.iter().zip(&it.rules).map(|(table, rule)| (*table, rule.columns_read(), false));
        let aiming = it.references().flat_map(|reference| &reference.columns);
        let read = chosen.chain(aiming.map(|(table, column, _)| (*table, ColumnSet::of(column.id), true)));
        Vec::from_iter(read.filter_map(|(table, columns, aims)| {
            Some(Requirement { selection, table, revision: needed(table, columns)?, aims })
        }))
    };
    selections.iter().enumerate().flat_map(of_selection).collect()
}

impl Plan {
    /// Replaces its requirements. A row that does not meet them matches nothing, and names nothing.
    pub(crate) fn require(&mut self, requirements: Vec<Requirement>, secret: &[u8; 16]) {
        for (index, selection) in self.selections.iter_mut().enumerate() {
            let revision = |table, aims| {
                let all = requirements
                    .iter()
                    .filter(|it| (it.selection, it.table, it.aims) == (index, table, aims));
                all.map(|it| it.revision).max()
            };
            for (table, _, min_revision) in columns_of(&mut selection.reference, &mut selection.viewer) {
                *min_revision = revision(*table, true);
            }
            let projection = Arc::make_mut(&mut selection.projection);
            for (table, rule) in projection.tables.iter().zip(&mut projection.rules) {
                rule.min_revision = revision(*table, false);
            }
            projection.derive(selection.limit.is_some(), secret);
            selection.derive_lenient(secret);
        }
        self.hash = SipHasher13::new_with_key(secret).hash(&codec::encode(&(self.exact, &requirements)));
        self.requirements = requirements;
    }
}
