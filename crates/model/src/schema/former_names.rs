//! Names that a table or a column has given up, and that another may take.
//!
//! An export knows tables and columns only by name. So it has a *tag*, such as `gold#2`, for each name that has had another
//! meaning in its world, and a load refuses a row that uses such a name without the present tag.

use super::{Evolution, Schema, Table};
use crate::{ColumnSet, TableId};

/// Records are kept in [`Evolution::skipped`] behind this prefix, so that earlier releases decode them and pass them on.
pub(super) const PREFIX: &str = "was:";
/// The holders that are not a column's id.
const TABLE: &str = "table";
const KEY: &str = "key";
const DROPPED: &str = "dropped";
/// Marks the record of a name that has passed to an older column. It is named `NAME@ID:EARLIER`, with that column's id and
/// its earliest known name, since two relatives may have passed the name to different columns.
const PASSED: &str = "passed";

/// A name that has been given up at least once.
struct Record {
    /// What has it, or had it last.
    holder: String,
    /// How many meanings it has had.
    meanings: u32,
    name: String,
}

impl Record {
    fn parse(entry: &str) -> Option<Self> {
        let (holder, rest) = entry.strip_prefix(PREFIX)?.split_once(':')?;
        let (meanings, name) = rest.split_once(':')?;
        Some(Self { holder: holder.into(), meanings: meanings.parse().ok()?, name: name.into() })
    }

    /// The member of a row that it is about.
    fn member(&self) -> &str {
        self.name.split_once('@').filter(|_| self.holder == PASSED).map_or(&self.name, |(name, _)| name)
    }

    fn is_for(&self, name: &str, holder: &str) -> bool {
        self.name == name && (self.holder == TABLE) == (holder == TABLE)
    }
}

/// Each name in a table, with its holder.
fn holders(table: &Table) -> Vec<Record> {
    let columns = table.columns.iter().map(|column| (&column.name, column.id.to_string()));
    let all = [(&table.name, TABLE.into()), (&table.key_name, KEY.into())].into_iter().chain(columns);
    all.map(|(name, holder)| Record { holder, meanings: 1, name: name.clone() }).collect()
}

impl Evolution {
    fn records(&self) -> impl Iterator<Item = Record> {
        self.skipped.iter().filter_map(|entry| Record::parse(entry))
    }

    /// The records for the present `table`. Release 0.3 may have used a name again, and left its record as it was.
    fn present_records(&self, table: &Table) -> Vec<Record> {
        let present = holders(table);
        let update = |record: Record| match present.iter().find(|it| record.is_for(&it.name, &it.holder)) {
            Some(it) if it.holder != record.holder => {
                Record { holder: it.holder.clone(), meanings: record.meanings + 1, ..record }
            }
            _ => record,
        };
        self.records().map(update).collect()
    }

    /// Records the names that a publish gives up or uses again. `added` are the columns of `new` that continue none of `old`.
    /// A retyped column keeps its name's meaning, since exports name the migration that comes with it.
    pub fn record_names(&mut self, old: &Table, new: &Table, added: ColumnSet) {
        let (before, after, mut records) = (holders(old), holders(new), self.present_records(old));
        let has = |all: &[Record], one: &Record| all.iter().any(|it| it.is_for(&one.name, &one.holder));
        for given_up in holders(old).into_iter().filter(|it| !has(&after, it)) {
            if !has(&records, &given_up) {
                records.push(given_up);
            }
        }
        let dropped = old.column_ids() & (added | !new.column_ids());
        for record in &mut records {
            if dropped.iter().any(|id| id.to_string() == record.holder) {
                record.holder = DROPPED.into();
            }
        }
        let earlier = Vec::from_iter(records.iter().map(|it| (it.holder.clone(), it.name.clone())));
        let mut passed = Vec::new();
        for record in &mut records {
            if let Some(present) = after.iter().find(|it| record.is_for(&it.name, &it.holder)) {
                if record.holder != present.holder && !has(&before, present) {
                    record.meanings += 1;
                    if let Some((id, first)) = earlier.iter().find(|(id, _)| *id == present.holder) {
                        let name = format!("{}@{id}:{first}", record.name);
                        passed.push(Record { holder: PASSED.into(), meanings: record.meanings, name });
                    }
                }
                record.holder.clone_from(&present.holder);
            }
        }
        records.extend(passed);
        self.skipped.retain(|entry| !entry.starts_with(PREFIX));
        self.skipped
            .extend(records.iter().map(|it| format!("{PREFIX}{}:{}:{}", it.holder, it.meanings, it.name)));
    }

    /// What is kept of it when `old` becomes this tombstone.
    pub fn dropped(mut self, old: &Table, tombstone: &Table) -> Self {
        self.record_names(old, tombstone, ColumnSet::NONE);
        self.skipped.retain(|entry| Record::parse(entry).is_some_and(|it| it.holder == TABLE));
        Self { table: self.table, is_dropped: true, skipped: self.skipped, ..Self::default() }
    }
}

impl Schema {
    /// The names that a table's key and columns have given up, and that nothing has taken since, each with the present one.
    pub fn former_members(&self, table: &Table) -> Vec<(String, String)> {
        // Release 0.3 leaves a record as it was when it drops the column, so an id that has been dropped proves nothing.
        let revisions = self.evolution(table.id).into_iter().flat_map(|it| &it.revisions);
        let dropped = revisions.fold(ColumnSet::NONE, |all, it| all | it.resets.view().columns());
        let mut present = holders(table);
        present.retain(|it| dropped.iter().all(|id| id.to_string() != it.holder));
        let renamed = |record: Record| {
            let holder = present.iter().find(|it| it.holder == record.holder && it.name != record.name)?;
            (record.holder != TABLE && record.meanings == 1).then(|| (record.name, holder.name.clone()))
        };
        self.evolution(table.id)
            .into_iter()
            .flat_map(|it| it.present_records(table))
            .filter_map(renamed)
            .collect()
    }

    /// The table that has given up this name, unless another has had it too.
    pub fn table_formerly_named(&self, name: &str) -> Option<&Table> {
        let mut holders = self.evolutions().filter(|it| it.records().any(|it| it.is_for(name, TABLE)));
        let only = holders.next().filter(|it| !it.is_dropped && holders.next().is_none())?;
        self.table(only.table).filter(|_| self.table_named(name).is_none())
    }

    /// Whether any table or column has given up a name.
    pub fn has_former_names(&self) -> bool {
        self.evolutions().any(|it| it.records().next().is_some())
    }

    /// Whether any table or column has a name that has had another meaning.
    pub fn has_tags(&self) -> bool {
        self.tables.iter().any(|table| !self.tags(table.id).is_empty())
    }

    /// The tags of a table's names, each with the member of a row that it is for. The table's own is for none, and
    /// that of its unrecorded names is for one that no row has.
    pub(super) fn tags(&self, id: TableId) -> Vec<(Option<String>, String)> {
        let Some(table) = self.table(id) else { return Vec::new() };
        let mut of_others = self.evolutions().filter(|it| it.table != id).flat_map(Evolution::records);
        let own = of_others.any(|it| it.is_for(&table.name, TABLE)).then(|| (None, format!("{TABLE}#{id}")));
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
pub(super) fn is_tag(listed: &str) -> bool {
    listed.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u32>().is_ok())
}

/// Whether a tag is for a row's table or for one of its members.
pub(super) fn concerns(tag: &str, has_member: impl Fn(&str) -> bool) -> bool {
    tag.rsplit_once('#').is_some_and(|(name, _)| name == TABLE || has_member(name))
}
