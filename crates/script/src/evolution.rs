//! Works out how a new game changes the tables of the one before: what it renames, drops, retypes and migrates.
//!
//! `declare` asks which earlier table or column each declaration continues, since queries need the ids. [`record`] then
//! writes the changes into the schema, and `migrate::may_follow` judges the result.

use crate::declare::{Declared, FIELDS_LIMIT};
use crate::migrate::absent;
use std::cell::LazyCell;
use zonedb_model::schema::{Evolution, Extension, Field, Migration, Revision, Schema, Table};
use zonedb_model::{Cells, ColumnId, ColumnSet, TableId};

/// Checks the names and former names of a game's tables, or of a table's columns.
///
/// A `.was()` may stay in the source after its publish. That is harmless only while nothing else has that name.
/// `existed` says whether the previous game had a name.
pub(crate) fn check_former_names(
    names: &[(&str, Option<&str>)],
    existed: impl Fn(&str) -> bool,
) -> Result<(), String> {
    for (index, &(name, former)) in names.iter().enumerate() {
        let Some(former) = former else { continue };
        if names.iter().any(|(other, _)| *other == former) {
            return Err(format!(
                "`{name}` has .was({former:?}), and `{former}` is still declared: publish the new name first, and remove \
                 the .was() before you use the old one again"
            ));
        }
        if existed(name) && existed(former) {
            return Err(format!(
                "`{former}` cannot be renamed to `{name}`, which exists: drop that in an earlier publish"
            ));
        }
        if let Some((other, _)) = names[..index].iter().find(|(_, other)| *other == Some(former)) {
            return Err(format!("both `{other}` and `{name}` have .was({former:?}): keep one"));
        }
    }
    Ok(())
}

/// What stands in a schema for a table that is gone. No export can have its name. It keeps its place, so that its rows
/// go with their owners until they have been deleted.
pub(crate) fn tombstone(table: &Table, previous: &Schema) -> Table {
    if previous.is_dropped(table.id) {
        return table.clone();
    }
    Table {
        name: format!("dropped:{}:{}", table.id, table.name),
        columns: table.column(ColumnId::PLACE).cloned().into_iter().collect(),
        indexes: Vec::new(),
        ..table.clone()
    }
}

/// The ids that are not `taken`. Those that no row can have a cell for come first, because they need no revision.
pub(crate) fn free_ids(taken: ColumnSet, used: ColumnSet) -> impl Iterator<Item = ColumnId> {
    let free = (1..FIELDS_LIMIT as u8).map(ColumnId).collect::<ColumnSet>() & !taken;
    (free & !used).iter().chain((free & used).iter())
}

/// The ids that a stored row of this table may have cells for.
pub(crate) fn used_ids(table: &Table, schema: &Schema) -> ColumnSet {
    table.column_ids() | schema.evolution(table.id).map(Evolution::used_ids).unwrap_or_default()
}

/// Whether a table has had the migration of this name.
pub(crate) fn has_had(evolution: &Evolution, name: &str) -> bool {
    let ran = evolution.revisions.iter().flat_map(|revision| &revision.migration);
    ran.map(|migration| &migration.name).chain(&evolution.skipped).any(|known| known == name)
}

/// For a game that is being published. `drops` names the tables, and as `table.column` the columns, that may be lost.
pub(crate) fn record(declared: &mut Declared, previous: &Schema, drops: &[String]) -> Result<(), String> {
    let Declared { schema, migrations, gone, .. } = declared;
    for table in &mut schema.tables {
        let columns = table.columns.iter().map(|column| format!("{}.{}", table.name, column.name));
        if let Some(kept) = columns.chain([table.name.clone()]).find(|name| drops.contains(name)) {
            return Err(format!("`{kept}` cannot be dropped, because the game still declares it"));
        }
        let unchanged = Evolution { table: table.id, ..Evolution::default() };
        let mut evolution = previous.evolution(table.id).unwrap_or(&unchanged).clone();
        let added = migrations.keys().filter(|(id, name)| *id == table.id && !has_had(&evolution, name));
        let added: Vec<_> = added.map(|(_, name)| name.clone()).collect();
        match previous.table(table.id) {
            None => evolution.skipped = added,
            Some(_) if evolution.is_dropped => {}
            Some(old) if gone.contains(&table.id) => {
                check_dropped_table(old, drops)?;
                evolution = Evolution { is_dropped: true, ..unchanged.clone() };
            }
            Some(old) => {
                let new_ids = declared.new_columns.get(&table.id).copied().unwrap_or_default();
                let change = Change { old, new_ids, used: used_ids(old, previous) };
                change.record_names_and_defaults(table, &mut evolution);
                change.record_revision(table, &added, drops, &mut evolution)?;
            }
        }
        schema.extensions.extend((evolution != unchanged).then(|| Extension::Evolution(evolution.into())));
    }
    Ok(())
}

/// Refuses a game that seems to count on a migration which has already run, as one that was rolled back does.
///
/// Either it makes a change to the columns that came with that migration, or it brings the migration back in place of
/// another. `exported_before` gives the migrations of the previous game.
pub(crate) fn check_spent_migrations(
    declared: &Declared,
    previous: &Schema,
    exported_before: impl FnOnce() -> Vec<(TableId, String)>,
) -> Result<(), String> {
    let exported_before = LazyCell::new(exported_before);
    for past in previous.evolutions() {
        let id = past.table;
        let Some((old, new)) = previous.table(id).zip(declared.schema.table(id)) else { continue };
        let next = declared.schema.evolution(id).and_then(|it| it.revisions.get(past.revisions.len()));
        let is_migrated = next.is_some_and(|revision| revision.migration.is_some());
        let changes = if is_migrated { Vec::new() } else { column_changes(&old.columns, &new.columns, next) };
        let spent = || past.revisions.iter().filter_map(|it| Some((it.migration.as_ref()?, it)));
        let is_exported = |it: &Migration| declared.migrations.contains_key(&(id, it.name.clone()));
        let was_exported = |it: &Migration| exported_before.contains(&(id, it.name.clone()));
        let is_counted_on = |it: &Migration, revision| {
            column_changes(&it.before, &it.after, Some(revision))
                .iter()
                .any(|change| changes.contains(change))
                || !was_exported(it) && spent().any(|(other, _)| was_exported(other) && !is_exported(other))
        };
        if let Some((Migration { name, .. }, _)) =
            spent().find(|&(it, revision)| is_exported(it) && is_counted_on(it, revision))
        {
            return Err(format!(
                "the migration `{name}` has run in an earlier publish, and would not run for this change to `{}`: give \
                 it a new name to run it again, or remove it",
                new.name
            ));
        }
    }
    Ok(())
}

/// The names of the columns that a publish adds (`true`) and discards. A retyped column is among both.
fn column_changes<'a>(
    before: &'a [Field],
    after: &'a [Field],
    revision: Option<&Revision>,
) -> Vec<(&'a str, bool)> {
    let reset = revision.map(|it| it.resets.view().columns()).unwrap_or_default();
    let kept = ColumnSet::from_iter(before.iter().map(|column| column.id)) & !reset;
    let columns = after.iter().map(|it| (it, true)).chain(before.iter().map(|it| (it, false)));
    columns
        .filter(|(it, _)| !kept.contains(it.id))
        .map(|(it, is_added)| (it.name.as_str(), is_added))
        .collect()
}

/// For a game that is being loaded: puts back what [`record`] wrote into its `stored` schema.
pub(crate) fn recall(schema: &mut Schema, stored: &Schema) {
    for evolution in stored.evolutions() {
        let tables = schema.tables.iter_mut().filter(|table| table.id == evolution.table);
        let columns = tables.flat_map(|table| &mut table.columns);
        for column in columns.filter(|column| evolution.defaults.iter().any(|(id, _)| *id == column.id)) {
            column.default =
                stored.table(evolution.table).and_then(|it| it.column(column.id)?.default.clone());
        }
        schema.extensions.push(Extension::Evolution(evolution.clone().into()));
    }
}

fn check_dropped_table(old: &Table, drops: &[String]) -> Result<(), String> {
    let name = &old.name;
    if old.is_event() {
        Err(format!("event `{name}` is gone, and some may still be under way: keep exporting it"))
    } else if drops.contains(name) {
        Ok(())
    } else {
        Err(format!(
            "table `{name}` is gone, and its rows would be lost: keep exporting it, rename it with .was({name:?}), or \
             run `zonedb publish --drop {name}`"
        ))
    }
}

/// What a publish does to a table that it keeps.
struct Change<'a> {
    old: &'a Table,
    /// The ids of the columns that continue none of `old`.
    new_ids: ColumnSet,
    /// See [`used_ids`].
    used: ColumnSet,
}

impl Change<'_> {
    fn record_names_and_defaults(&self, table: &mut Table, evolution: &mut Evolution) {
        evolution.is_renamed |= (&table.name, &table.key_name) != (&self.old.name, &self.old.key_name);
        evolution.defaults.clear();
        for column in table.columns.iter_mut().filter(|column| !self.new_ids.contains(column.id)) {
            let Some(old) = self.old.column(column.id) else { continue };
            if old.name != column.name {
                evolution.renamed = evolution.renamed | ColumnSet::of(column.id);
            }
            if absent(old).is_some() && absent(old) != absent(column) {
                evolution.defaults.push((column.id, absent(column)));
                column.default = old.default.clone();
            }
        }
    }

    fn record_revision(
        &self,
        table: &Table,
        migrations: &[String],
        drops: &[String],
        evolution: &mut Evolution,
    ) -> Result<(), String> {
        if let [first, second, ..] = migrations {
            return Err(format!(
                "`{first}` and `{second}` are both new migrations of `{}`, and the columns between them are unknown: \
                 publish them one after the other, or join them",
                table.name
            ));
        }
        let lost = self.old.column_ids() & (self.new_ids | !table.column_ids());
        let mut retyped = ColumnSet::NONE;
        for column in lost.iter().filter_map(|id| self.old.column(id)) {
            match table.column_named(&column.name) {
                Some(next) => retyped = retyped | ColumnSet::of(next.id),
                None => self.check_dropped_column(table, column, drops)?,
            }
        }
        let reset = |id| (id, table.column(id).and_then(absent).unwrap_or_default());
        let resets = Cells::new((lost | self.new_ids & self.used).iter().map(reset));
        let migration = migrations.first().map(|name| Migration {
            name: name.clone(),
            key_name: self.old.key_name.clone(),
            before: self.old.columns.clone(),
            after: table.columns.clone(),
            retyped,
        });
        if migration.is_some() || !resets.view().columns().is_empty() {
            if evolution.revisions.is_empty() {
                let last = ColumnId(FIELDS_LIMIT as u8 - 1);
                evolution.carrier = free_ids(table.column_ids(), self.used).next().unwrap_or(last);
            }
            evolution.revisions.push(Revision { resets, migration });
        }
        Ok(())
    }

    fn check_dropped_column(&self, table: &Table, column: &Field, drops: &[String]) -> Result<(), String> {
        let [name, former] = [table, self.old].map(|table| format!("{}.{}", table.name, column.name));
        let gone = format!("column `{name}` is gone, and its values would be lost: keep it");
        if table.is_event() || column.id == ColumnId::PLACE {
            Err(format!("{gone}, since neither a place nor an event's field can be dropped"))
        } else if drops.contains(&name) || drops.contains(&former) {
            Ok(())
        } else {
            Err(format!(
                "{gone}, rename it with .was({:?}), or run `zonedb publish --drop {name}`",
                column.name
            ))
        }
    }
}
