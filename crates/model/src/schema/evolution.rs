//! How publishes have changed a table, beyond adding to it.
//!
//! A new name or default changes no row. A dropped column or a `migrate(...)` does, and makes a *revision* of the table.
//! Each row has a *mark* that counts the revisions which it has been through. The mark is part of the row's cells, so
//! it is wherever the row is: in a log, an envelope, a neighbour's copy, a mirror or a backup.
//!
//! The mark is a prefix of the value in one column, the *carrier*, so it needs no column of its own. A table that has had
//! no revision has no marks.

use super::{Extension, Field, FormerName, Schema, Table, Traces, former_names};
use crate::family::Origin;
use crate::query::QueryDef;
use crate::{Cells, CellsRef, ColumnId, ColumnSet, Place, TableId, Value};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

/// What one table keeps of its past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evolution {
    pub table: TableId,
    /// The game no longer has the table, and its rows are to be deleted. Its id is not used again.
    pub is_dropped: bool,
    /// The table or its key has had another name.
    pub is_renamed: bool,
    /// The columns that have had other names.
    pub renamed: ColumnSet,
    /// The columns whose declared defaults have changed, each with what a new row is given, unless it must have a value.
    /// `Field::default` never changes, because it says what a row without the cell has.
    pub defaults: Vec<(ColumnId, Option<Value>)>,
    /// The migrations that had no rows to change: they came with the table itself, or ran before its world was moved.
    pub skipped: Vec<String>,
    /// It is chosen at the first revision. The table need not have such a column.
    pub carrier: ColumnId,
    /// Oldest first.
    pub revisions: Vec<Revision>,
    pub former_names: Vec<FormerName>,
    /// The traces of renames and drops after the last publish that recorded its names.
    pub noted_traces: Traces,
    /// Those that release 0.3 had left by then.
    pub unrecorded_traces: Traces,
}

/// What one publish does to each row of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    /// The ids whose cells lose their meaning, each with what replaces such a cell: the default of the column that has
    /// taken over the id, or else null. No update takes a cell away.
    pub resets: Cells,
    pub migration: Option<Migration>,
}

/// A game's `migrate(table, fn)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// The name under which it is exported.
    pub name: String,
    /// The key and the columns of the row that the function is given.
    pub key_name: String,
    pub before: Vec<Field>,
    /// The columns that it may return.
    pub after: Vec<Field>,
    /// Those that it must return, because they replace columns of the same names and other types.
    pub retyped: ColumnSet,
}

/// Lets through only the rows that have been through so many revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MinRevision {
    carrier: ColumnId,
    revisions: NonZeroU32,
}

impl MinRevision {
    /// The column that an update writes if it raises a row's revision.
    pub fn carrier(self) -> ColumnId {
        self.carrier
    }

    pub fn admits(self, cells: CellsRef) -> bool {
        cells.mark(self.carrier) >= self.revisions.get() as usize
    }
}

/// How far one shard has come with the rows of one table that are behind its revisions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MigrationProgress {
    pub table: TableId,
    /// The rows that have yet to be tried, with those in transit from the shard.
    pub waiting: u64,
    /// The rows for which a migration has failed.
    pub failed: u64,
    /// The key of one of those, and why it failed.
    pub failure: Option<(crate::Key, String)>,
}

impl Schema {
    /// `None` for a table that publishes have only added to.
    #[inline]
    pub fn evolution(&self, table: TableId) -> Option<&Evolution> {
        self.evolutions().find(|evolution| evolution.table == table)
    }

    #[inline]
    pub fn evolutions(&self) -> impl Iterator<Item = &Evolution> {
        self.extensions.iter().filter_map(|extension| match extension {
            Extension::Evolution(evolution) => Some(&**evolution),
            _ => None,
        })
    }

    /// The tables and events, without those that have been dropped.
    pub fn declared_tables(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().filter(|table| !self.is_dropped(table.id))
    }

    pub fn is_dropped(&self, table: TableId) -> bool {
        self.evolution(table).is_some_and(|evolution| evolution.is_dropped)
    }

    /// If any of these columns has the id of a dropped one: the rows that can no longer hold the dropped one's values.
    pub fn min_revision(&self, table: TableId, columns: ColumnSet) -> Option<MinRevision> {
        self.past_last(table, columns, |_| ColumnSet::NONE)
    }

    /// The rows in which no revision has yet to change these columns. A migration may change any but the place.
    pub fn final_from(&self, table: TableId, columns: ColumnSet) -> Option<MinRevision> {
        self.past_last(table, columns, |_| !ColumnSet::of(ColumnId::PLACE))
    }

    /// The rows in which these columns have values at all. One that came with a migration has none before it.
    pub fn filled_from(&self, table: TableId, columns: ColumnSet) -> Option<MinRevision> {
        let ids = |fields: &[Field]| ColumnSet::from_iter(fields.iter().map(|field| field.id));
        self.past_last(table, columns, |migration| ids(&migration.after) & !ids(&migration.before))
    }

    /// The rows that are past the last revision which resets one of `columns`, or whose migration `sets` one.
    fn past_last(
        &self,
        table: TableId,
        columns: ColumnSet,
        sets: impl Fn(&Migration) -> ColumnSet,
    ) -> Option<MinRevision> {
        let Evolution { carrier, revisions, .. } = self.evolution(table)?;
        // An event is never stored, so it has no mark and is never behind.
        self.table(table).filter(|table| !table.is_event())?;
        let changed =
            |it: &Revision| it.resets.view().columns() | it.migration.as_ref().map(&sets).unwrap_or_default();
        let last = revisions.iter().rposition(|it| !(changed(it) & columns).is_empty())?;
        Some(MinRevision { carrier: *carrier, revisions: NonZeroU32::new(last as u32 + 1)? })
    }

    /// The names by which a client holds a query's rows, as far as they have ever changed.
    pub fn new_names_shown<'a>(&'a self, query: &'a QueryDef) -> impl Iterator<Item = &'a String> {
        let sources = query.selects.iter().flat_map(|select| &select.sources);
        let changed =
            sources.filter_map(|it| Some((self.evolution(it.table)?, self.table(it.table)?, it.columns)));
        let tables = query.selects.iter().flat_map(|it| &it.sources).filter_map(|it| self.table(it.table));
        // JSON names the table of a row's owner, and so does every client once there are several. All name that of its room.
        let owners = tables.flat_map(move |table| {
            let is_new = move |id| {
                self.has_several_owners(table) || self.evolution(id).is_some_and(|it| it.is_renamed)
            };
            self.owners(table)
                .iter()
                .filter(move |id| is_new(**id))
                .chain(self.rooms_for(table.id))
                .filter_map(|id| Some(&self.table(*id)?.name))
        });
        owners.chain(changed.flat_map(|(evolution, table, shown)| {
            let columns = table.columns.iter().filter(move |it| (shown & evolution.renamed).contains(it.id));
            let own = evolution.is_renamed.then_some([&table.name, &table.key_name]);
            columns.map(|column| &column.name).chain(own.into_iter().flatten())
        }))
    }

    /// A stored row without the values of dropped columns, for a tool that shows rows whether or not they are migrated.
    pub fn without_dropped_values(&self, table: TableId, cells: &Cells) -> Cells {
        let due = self.evolution(table).map_or(&[][..], |evolution| evolution.due(cells));
        due.iter().fold(cells.clone(), |cells, revision| revision.reset(&cells))
    }

    /// What a row that lacks a cell has there. If the row is behind, that goes by the columns that it had.
    pub fn absent_value(&self, table: TableId, column: ColumnId, cells: &Cells) -> Value {
        let due = self.evolution(table).into_iter().flat_map(|evolution| evolution.due(cells));
        let earlier = due.flat_map(|revision| &revision.migration).flat_map(|migration| &migration.before);
        let mut fields = earlier.chain(self.table(table).into_iter().flat_map(|table| &table.columns));
        fields.find(|field| field.id == column).and_then(|field| field.default.clone()).unwrap_or_default()
    }

    /// The ids whose cells an update between two versions of a row carries: those that differ, in value or in meaning.
    #[inline]
    pub fn changed_columns(&self, table: TableId, old: &Cells, new: &Cells) -> ColumnSet {
        let differing = old.view().differences(new.view());
        match self.evolution(table).filter(|evolution| differing.contains(evolution.carrier)) {
            Some(evolution) => differing | evolution.reset_between(old, new),
            None => differing,
        }
    }

    /// The id that a column had before any migration retyped it.
    pub fn first_id(&self, table: TableId, column: ColumnId) -> ColumnId {
        let revisions = self.evolution(table).into_iter().flat_map(|it| &it.revisions);
        revisions.flat_map(|it| &it.migration).rev().fold(column, |id, migration| {
            let retyped = migration.after.iter().find(|it| it.id == id && migration.retyped.contains(id));
            retyped
                .and_then(|new| migration.before.iter().find(|old| old.name == new.name))
                .map_or(id, |old| old.id)
        })
    }

    /// What an export of the table lists for [`Schema::check_exported`]: its migrations, and the tags of its names.
    pub fn exported_past(&self, table: TableId) -> Vec<String> {
        let tags = self.tags(table).into_iter().map(|(_, tag)| tag);
        self.migrations_of(table).into_iter().cloned().chain(tags).collect()
    }

    /// See [`Evolution::migrations`].
    fn migrations_of(&self, table: TableId) -> Vec<&String> {
        self.evolution(table).into_iter().flat_map(Evolution::migrations).collect()
    }

    /// Checks that a row which was exported after the migrations that it has `had` means the same in `table`. No column
    /// need show that it does not, since a migration may change only a unit. `has_member` says which columns the row gives.
    /// A tag counts meanings from its world's first game, so only a relative's can be compared with this world's.
    /// The error is a sentence for an operator.
    pub fn check_exported(
        &self,
        table: TableId,
        has_member: impl Fn(&str) -> bool,
        had: &[String],
        ignored: &[String],
        origin: Origin,
    ) -> Result<(), String> {
        let here = self.migrations_of(table);
        let (had, unmatched): (Vec<_>, Vec<_>) =
            had.iter().partition(|name| origin == Origin::Relative || !former_names::is_tag(name));
        let counts = |name: &&String| !ignored.contains(name);
        let is_ambiguous =
            |tag: &&String| origin == Origin::Stranger && former_names::concerns(tag, &has_member);
        if let Some(tag) = unmatched.into_iter().filter(counts).find(is_ambiguous) {
            return Err(format!(
                "it was exported with the migration `{tag}`, by which a name got another meaning. That world's game had \
                 other code, so this one may take the name in an earlier meaning"
            ));
        }
        if let Some(name) = here.iter().copied().filter(counts).find(|name| !had.contains(name)) {
            return Err(format!("it was exported without the migration `{name}`, which this world has had"));
        }
        let unrecorded = self.tag_of_unrecorded(table).filter(|_| origin == Origin::Relative);
        if let Some(tag) = unrecorded.iter().filter(counts).find(|tag| !had.contains(tag)) {
            return Err(format!(
                "it was exported without the migration `{tag}`, which stands for the renames and drops that release 0.3 \
                 published. If the export is older than one of those, a name in it may have got another meaning"
            ));
        }
        let tags = self.tags(table);
        for (member, tag) in &tags {
            if member.as_deref().is_none_or(&has_member) && !had.contains(&tag) && counts(&tag) {
                let name =
                    member.as_ref().map_or("its table's name".into(), |name| format!("the name `{name}`"));
                return Err(format!(
                    "it was exported without the migration `{tag}`, by which {name} got another meaning in this world"
                ));
            }
        }
        match had
            .into_iter()
            .filter(counts)
            .find(|name| !here.contains(name) && tags.iter().all(|it| it.1 != **name))
        {
            Some(name) => {
                Err(format!("it was exported with the migration `{name}`, which this world has not had"))
            }
            None => Ok(()),
        }
    }

    /// Checks a whole row that comes from outside. The error is a sentence for an operator.
    pub fn check_row(&self, table: &Table, cells: &Cells) -> Result<(), String> {
        let evolution = self.evolution(table.id).filter(|evolution| evolution.changes_rows());
        let mark = cells.view().marks().next();
        if mark != evolution.map(|evolution| (evolution.carrier, evolution.revisions.len())) {
            return Err("a publish has changed the table since the row was read: try again".into());
        }
        match cells.place() {
            Place::In(room, point) => self.check_in_room(table, room, point)?,
            Place::With(owner) => self.check_owner(table, owner.table())?,
            Place::At(_) | Place::Home => {}
        }
        match mark {
            Some((carrier, _)) if table.column(carrier).is_none() => {
                super::check(&table.columns, &cells.view().only(!ColumnSet::of(carrier)))
            }
            _ => super::check(&table.columns, cells),
        }
    }
}

impl Evolution {
    /// Whether any stored row may be behind.
    pub fn changes_rows(&self) -> bool {
        self.is_dropped || !self.revisions.is_empty()
    }

    /// The names of the migrations that the table has had, or came with.
    pub fn migrations(&self) -> impl Iterator<Item = &String> {
        let ran = self.revisions.iter().flat_map(|revision| &revision.migration);
        self.skipped.iter().chain(ran.map(|migration| &migration.name))
    }

    /// The revisions that a row has yet to go through, in order.
    #[inline]
    pub fn due(&self, cells: &Cells) -> &[Revision] {
        self.revisions.get(cells.view().mark(self.carrier)..).unwrap_or_default()
    }

    /// The ids that the revisions between two versions of a row reset. Equal cells there do not mean the same.
    fn reset_between(&self, old: &Cells, new: &Cells) -> ColumnSet {
        let passed = self.revisions.get(old.view().mark(self.carrier)..new.view().mark(self.carrier));
        passed.unwrap_or_default().iter().fold(ColumnSet::NONE, |all, it| all | it.resets.view().columns())
    }

    /// Whether a stored row has yet to be migrated or deleted.
    pub fn is_behind(&self, cells: &Cells) -> bool {
        self.is_dropped || !self.due(cells).is_empty()
    }

    /// Marks a row of the present `table` as having been through every revision.
    pub fn marked(&self, table: &Table, cells: Cells) -> Cells {
        if self.due(&cells).is_empty() {
            return cells;
        }
        let value = table.column(self.carrier).map(|column| column.read(&cells)).unwrap_or_default();
        cells.view().patch(Cells::of_marked(self.carrier, self.revisions.len(), &value).view())
    }

    /// The ids under which some row may have a cell that is not a present column's.
    pub fn used_ids(&self) -> ColumnSet {
        let used = |revision: &Revision| revision.resets.view().columns() | ColumnSet::of(self.carrier);
        self.revisions.iter().map(used).fold(ColumnSet::NONE, |all, ids| all | ids)
    }
}

impl Revision {
    /// Replaces the cells that this revision makes meaningless.
    pub fn reset(&self, cells: &Cells) -> Cells {
        cells.view().patch(self.resets.view().only(cells.view().columns()).view())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_evolutions_and_marks_keep_their_bytes() {
        let (name, key_name, retyped) = ("m".into(), "k".into(), ColumnSet(4));
        let migration = Some(Migration { name, key_name, before: vec![], after: vec![], retyped });
        let evolution = Evolution {
            table: TableId(3),
            is_dropped: false,
            is_renamed: true,
            renamed: ColumnSet(2),
            defaults: vec![(ColumnId(6), None)],
            skipped: vec!["s".into()],
            carrier: ColumnId(5),
            revisions: vec![Revision { resets: Cells::default(), migration }],
            ..Evolution::default()
        };
        let stored = [7, 3, 0, 1, 2, 1, 6, 0, 1, 1, b's', 5, 1, 1, 0, 1, 1, b'm', 1, b'k', 0, 0, 4];
        assert_eq!(
            super::super::stored::read_former_extension(&stored),
            Ok(Extension::Evolution(evolution.into()))
        );
        assert_eq!(Cells::of_marked(ColumnId(5), 2, &Value::Null).view().bytes(), [32, 12, 2, 0]);
    }
}
