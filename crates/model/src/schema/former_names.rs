//! Names that a table or a column has given up, and that another may take.
//!
//! An export knows tables and columns only by name. So it has a *tag*, such as `gold#2`, for each name that has had another
//! meaning in its world, and a load refuses a row that uses such a name without the present tag.

use super::{Evolution, Schema, Table};
use crate::{ColumnId, ColumnSet, TableId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// What stands for a table's own name in a tag.
const TABLE: &str = "table";

/// What has a name, or had it last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Holder {
    Table,
    Key,
    Column(ColumnId),
    Dropped,
    /// The name has passed to an older column. Its record is named `NAME@ID:EARLIER`, as its tag is, with that column's id and
    /// its earliest known name, since two relatives may have passed the name to different columns.
    Passed,
}

/// Exports have this form in their tags.
impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Table => f.write_str(TABLE),
            Self::Key => f.write_str("key"),
            Self::Column(id) => id.fmt(f),
            Self::Dropped => f.write_str("dropped"),
            Self::Passed => f.write_str("passed"),
        }
    }
}

/// The record of a name that has been given up at least once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerName {
    pub(super) holder: Holder,
    /// How many meanings it has had.
    pub(super) meanings: u32,
    pub(super) name: String,
}

impl FormerName {
    /// The member of a row that it is about.
    fn member(&self) -> &str {
        self.name
            .split_once('@')
            .filter(|_| self.holder == Holder::Passed)
            .map_or(&self.name, |(name, _)| name)
    }

    fn is_for(&self, name: &str, holder: Holder) -> bool {
        self.name == name && (self.holder == Holder::Table) == (holder == Holder::Table)
    }
}

/// Each name in a table, with its holder.
fn holders(table: &Table) -> Vec<FormerName> {
    let columns = table.columns.iter().map(|column| (&column.name, Holder::Column(column.id)));
    let all = [(&table.name, Holder::Table), (&table.key_name, Holder::Key)].into_iter().chain(columns);
    all.map(|(name, holder)| FormerName { holder, meanings: 1, name: name.clone() }).collect()
}

impl Evolution {
    /// The records for the present `table`. Release 0.3 may have used a name again, and left its record as it was.
    fn present_records(&self, table: &Table) -> Vec<FormerName> {
        let present = holders(table);
        let update = |record: FormerName| match present.iter().find(|it| record.is_for(&it.name, it.holder)) {
            Some(it) if it.holder != record.holder => {
                FormerName { holder: it.holder, meanings: record.meanings + 1, ..record }
            }
            _ => record,
        };
        self.former_names.iter().cloned().map(update).collect()
    }

    /// Records the names that a publish gives up or uses again. `added` are the columns of `new` that continue none of `old`.
    /// A retyped column keeps its name's meaning, since exports name the migration that comes with it.
    pub fn record_names(&mut self, old: &Table, new: &Table, added: ColumnSet) {
        let (before, after, mut records) = (holders(old), holders(new), self.present_records(old));
        let has =
            |all: &[FormerName], one: &FormerName| all.iter().any(|it| it.is_for(&one.name, one.holder));
        for given_up in holders(old).into_iter().filter(|it| !has(&after, it)) {
            if !has(&records, &given_up) {
                records.push(given_up);
            }
        }
        let dropped = old.column_ids() & (added | !new.column_ids());
        for record in &mut records {
            if dropped.iter().any(|id| Holder::Column(id) == record.holder) {
                record.holder = Holder::Dropped;
            }
        }
        let earlier = Vec::from_iter(records.iter().map(|it| (it.holder, it.name.clone())));
        let mut passed = Vec::new();
        for record in &mut records {
            if let Some(present) = after.iter().find(|it| record.is_for(&it.name, it.holder)) {
                if record.holder != present.holder && !has(&before, present) {
                    record.meanings += 1;
                    if let Some((id, first)) = earlier.iter().find(|(id, _)| *id == present.holder) {
                        let name = format!("{}@{id}:{first}", record.name);
                        passed.push(FormerName { holder: Holder::Passed, meanings: record.meanings, name });
                    }
                }
                record.holder = present.holder;
            }
        }
        records.extend(passed);
        self.former_names = records;
    }

    /// What is kept of it when `old` becomes this tombstone.
    pub fn dropped(mut self, old: &Table, tombstone: &Table) -> Self {
        self.record_names(old, tombstone, ColumnSet::NONE);
        self.former_names.retain(|it| it.holder == Holder::Table);
        Self { table: self.table, is_dropped: true, former_names: self.former_names, ..Self::default() }
    }
}

impl Schema {
    /// The names that a table's key and columns have given up, and that nothing has taken since, each with the present one.
    pub fn former_members(&self, table: &Table) -> Vec<(String, String)> {
        // Release 0.3 leaves a record as it was when it drops the column, so an id that has been dropped proves nothing.
        let revisions = self.evolution(table.id).into_iter().flat_map(|it| &it.revisions);
        let dropped = revisions.fold(ColumnSet::NONE, |all, it| all | it.resets.view().columns());
        let mut present = holders(table);
        present.retain(|it| dropped.iter().all(|id| Holder::Column(id) != it.holder));
        let renamed = |record: FormerName| {
            let holder = present.iter().find(|it| it.holder == record.holder && it.name != record.name)?;
            (record.holder != Holder::Table && record.meanings == 1)
                .then(|| (record.name, holder.name.clone()))
        };
        self.evolution(table.id)
            .into_iter()
            .flat_map(|it| it.present_records(table))
            .filter_map(renamed)
            .collect()
    }

    /// The table that has given up this name, unless another has had it too.
    pub fn table_formerly_named(&self, name: &str) -> Option<&Table> {
        let mut holders =
            self.evolutions().filter(|it| it.former_names.iter().any(|it| it.is_for(name, Holder::Table)));
        let only = holders.next().filter(|it| !it.is_dropped && holders.next().is_none())?;
        self.table(only.table).filter(|_| self.table_named(name).is_none())
    }

    /// The name that a table had before it was first renamed.
    pub fn first_name_of<'a>(&'a self, table: &'a Table) -> &'a str {
        let mut records = self.evolution(table.id).into_iter().flat_map(|it| &it.former_names);
        records.find(|it| it.holder == Holder::Table).map_or(&table.name, |it| &it.name)
    }

    /// Whether any table or column has given up a name.
    pub fn has_former_names(&self) -> bool {
        self.evolutions().any(|it| !it.former_names.is_empty())
    }

    /// Whether any table or column has a name that has had another meaning.
    pub fn has_tags(&self) -> bool {
        self.tables.iter().any(|table| !self.tags(table.id).is_empty())
    }

    /// The tags of a table's names, each with the member of a row that it is for. The table's own is for none, and
    /// that of its unrecorded names is for one that no row has.
    pub(super) fn tags(&self, id: TableId) -> Vec<(Option<String>, String)> {
        let Some(table) = self.table(id) else { return Vec::new() };
        let mut of_others = self.evolutions().filter(|it| it.table != id).flat_map(|it| &it.former_names);
        let own = of_others
            .any(|it| it.is_for(&table.name, Holder::Table))
            .then(|| (None, format!("{TABLE}#{id}")));
        let records = self
            .evolution(id)
            .into_iter()
            .flat_map(|it| it.present_records(table))
            .filter(|it| it.meanings > 1);
        records
            .map(|it| (Some(it.member().into()), format!("{}#{}", it.name, it.meanings)))
            .chain(own)
            .chain(self.tag_of_unrecorded(id).map(|tag| (Some(tag.clone()), tag)))
            .collect()
    }
}

/// Whether an export lists this as a tag, and not as a migration.
pub fn is_tag(listed: &str) -> bool {
    listed.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u32>().is_ok())
}

/// Whether a tag is for a row's table or for one of its members.
pub(super) fn concerns(tag: &str, has_member: impl Fn(&str) -> bool) -> bool {
    tag.rsplit_once('#').is_some_and(|(name, _)| name == TABLE || has_member(name))
}
