//! Works out how a new game changes the tables of the one before: what it renames, drops, retypes and migrates.
//!
//! `declare` asks which earlier table or column each declaration continues, since queries need the ids. [`record`] then
//! writes the changes into the schema, and `migrate::may_follow` judges the result.

use crate::declare::{Declared, FIELDS_LIMIT};
use crate::migrate::absent;
use zonedb_model::schema::{
    Evolution, Extension, Field, Function, FunctionKind, Migration, Revision, Schema, Table, Type,
};
use zonedb_model::{Cells, ColumnId, ColumnSet};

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
    evolution.migrations().any(|known| known == name)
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
                let unrecorded = evolution.unrecorded_traces(old);
                evolution = evolution.dropped(old, table);
                evolution.note_traces(table, unrecorded);
            }
            Some(old) => {
                let new_ids = declared.new_columns.get(&table.id).copied().unwrap_or_default();
                let change = Change { old, new_ids, used: used_ids(old, previous) };
                let unrecorded = evolution.unrecorded_traces(old);
                change.record_names_and_defaults(table, &mut evolution);
                evolution.record_names(old, table, new_ids);
                change.record_revision(table, &added, drops, &mut evolution)?;
                evolution.note_traces(table, unrecorded);
                table.columns.iter().for_each(|column| widen_in_migrations(column, &mut evolution.revisions));
            }
        }
        schema.extensions.extend((evolution != unchanged).then(|| Extension::Evolution(evolution.into())));
    }
    Ok(())
}

/// Gives a column's present type to the migrations that set it, and to those that read what they set. A row that has
/// failed because its value did not fit can then be mended by widening the column. A migration keeps a type whose
/// values would look different to its code.
fn widen_in_migrations(column: &Field, revisions: &mut [Revision]) {
    let since = revisions.iter().rposition(|it| it.resets.view().columns().contains(column.id)).unwrap_or(0);
    let migrations = revisions[since..].iter_mut().flat_map(|revision| &mut revision.migration);
    let fields = migrations.flat_map(|it| [&mut it.before, &mut it.after]).skip(1).flatten();
    for field in fields.filter(|field| field.id == column.id && has_same_form(&field.kind, &column.kind)) {
        (field.kind, field.optional) = (column.kind.clone(), column.optional);
    }
}

/// Whether the game sees each value of `old` just as it does under the type `new`, which has replaced it.
fn has_same_form(old: &Type, new: &Type) -> bool {
    let are_alike = |old: &[Field], new: &[Field]| {
        let is_alike = |(old, new): (&Field, &Field)| {
            (old.id, &old.name, &old.default) == (new.id, &new.name, &new.default)
                && has_same_form(&old.kind, &new.kind)
        };
        old.len() == new.len() && old.iter().zip(new).all(is_alike)
    };
    match (old, new) {
        (Type::List(old), Type::List(new)) => has_same_form(old, new),
        (Type::Struct(old), Type::Struct(new)) => are_alike(&old.fields, &new.fields),
        (Type::Enum(old), Type::Enum(new)) => {
            old.is_plain() == new.is_plain()
                && old
                    .variants
                    .iter()
                    .all(|old| new.variant(old.id).is_some_and(|new| are_alike(&old.fields, &new.fields)))
        }
        (Type::Int { .. }, Type::Int { .. } | Type::Float) => true,
        _ => old == new,
    }
}

/// Refuses a game that may count on a migration which the world has had, and which therefore would not run.
///
/// Going forward again after a rollback, and going back to a game that exports an old migration, can be the very same
/// publish. So the operator must name each such migration as `spent`. `before` has the functions of the previous game.
pub(crate) fn check_spent_migrations(
    declared: &Declared,
    previous: &Schema,
    spent: &[String],
    before: &[Function],
) -> Result<(), String> {
    let mut doubts = Vec::new();
    for (id, name) in declared.migrations.keys() {
        let Some((old, new)) = previous.table(*id).zip(declared.schema.table(*id)) else { continue };
        match (previous.evolution(*id).filter(|past| has_had(past, name)), spent.contains(name)) {
            (None, true) => {
                return Err(format!(
                    "the migration `{name}` is not spent: this world has not had it, so it would run"
                ));
            }
            (Some(past), false) => {
                let added = declared.new_columns.get(id).copied().unwrap_or_default();
                let migration =
                    Function { name: name.clone(), kind: FunctionKind::Migration(*id), code: None };
                let returns = || (!migration.is_among(before)).then(|| "brings it back".into());
                let doubt = column_at_stake(name, past, old, new, added).or_else(returns);
                doubts.extend(doubt.map(|doubt| (name.as_str(), doubt)));
            }
            _ => {}
        }
    }
    let Some((name, doubt)) = doubts.first() else { return Ok(()) };
    let names = spent.iter().map(String::as_str).chain(doubts.iter().map(|(name, _)| *name));
    Err(format!(
        "this world has had the migration `{name}`, so it would not run again, but this publish {doubt}. To run it again, \
         give it a new name. If no row that has had it needs it again, run `zonedb publish --spent {}`",
        Vec::from_iter(names).join(",")
    ))
}

/// Describes a change from `old` to `new` that may be meant to go with the migration `name`. Any column that is dropped
/// may be, since the function may have been edited to save it. A retyped one is not, for a new migration must return it.
fn column_at_stake(
    name: &str,
    past: &Evolution,
    old: &Table,
    new: &Table,
    added: ColumnSet,
) -> Option<String> {
    let kept = new.column_ids() & !added;
    let is_only_in_one = |column: &&Field| {
        !kept.contains(column.id) && [old, new].iter().any(|table| table.column_named(&column.name).is_none())
    };
    if let Some(dropped) = old.columns.iter().find(is_only_in_one) {
        return Some(format!("drops `{}.{}`", new.name, dropped.name));
    }
    let migration = past.revisions.iter().flat_map(|it| &it.migration).find(|it| it.name == name)?;
    let could_fill = |column: &&Field| migration.after.iter().any(|it| it.name == column.name);
    let returning = new.columns.iter().filter(is_only_in_one).find(could_fill)?;
    Some(format!("adds `{}.{}` again", new.name, returning.name))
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
