//! What a file would do to the shared tables, and which of its losses the operator must name.
//!
//! A file says nothing of the rows and values that it leaves out. Leaving out a few is the way to remove them. Leaving
//! out more is what a sheet does that was filtered, cut short or saved without a column.

use crate::{Error, Result};
use std::collections::BTreeMap;
use std::fmt;
use zonedb_model::schema::{Field, Schema, Type};
use zonedb_model::shared::Contents;
use zonedb_model::{Cells, FastSet, Key, RowId, TableId, Value};

/// A file may delete or reset this many of a table's rows, as long as it leaves some rows and some values in each column.
const FEW: usize = 10;
const KEYS_SHOWN: usize = 5;

/// The rows of one table that a file deletes, or those in which it resets one column.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    pub table: TableId,
    /// A table's name, `table.column`, or a longer path to a struct's field.
    pub name: String,
    pub is_column: bool,
    /// In ascending order, and never empty.
    pub keys: Vec<Key>,
    /// How many rows the table has now.
    pub rows: usize,
    /// Whether the file has no row for the table, or no value for the column.
    pub leaves_nothing: bool,
}

/// The losses that a change may cause.
#[derive(Clone, Copy)]
pub enum Discards<'a> {
    /// A few, and any others that have these names.
    Named(&'a [String]),
    /// Up to half of each table or column, for a developer's own world.
    UpToHalf,
}

impl Discards<'_> {
    /// Fails unless each of these losses is allowed.
    pub(crate) fn check(self, losses: &[Loss]) -> Result<()> {
        let is_grave = |loss: &&Loss| {
            let of_table = losses.iter().filter(|other| other.table == loss.table);
            loss.leaves_nothing
                || match self {
                    Self::Named(_) => FastSet::from_iter(of_table.flat_map(|it| &it.keys)).len() > FEW,
                    Self::UpToHalf => loss.keys.len() > FEW.max(loss.rows / 2),
                }
        };
        let grave = Vec::from_iter(losses.iter().filter(is_grave).cloned());
        let is_named = |loss: &Loss| matches!(self, Self::Named(names) if names.contains(&loss.name));
        if grave.iter().all(is_named) { Ok(()) } else { Err(Error::WouldDiscard(grave)) }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = if self.is_column { "reset in" } else { "deleted:" };
        let keys = Vec::from_iter(self.keys.iter().take(KEYS_SHOWN).map(Key::to_string)).join(", ");
        let more = if self.keys.len() > KEYS_SHOWN { ", ..." } else { "" };
        write!(f, "`{}` {verb} {} of {} rows (keys {keys}{more})", self.name, self.keys.len(), self.rows)
    }
}

/// What is lost on the way from the `present` rows of all the shared tables to `contents`.
pub(crate) fn losses(schema: &Schema, contents: &Contents, present: &BTreeMap<RowId, Cells>) -> Vec<Loss> {
    let mut losses = Vec::new();
    for table in contents.tables.iter().filter_map(|id| schema.table(*id)) {
        let old = Vec::from_iter(present.iter().filter(|(id, _)| id.table() == table.id));
        let new = contents.rows.iter().filter(|(id, _)| id.table() == table.id);
        let deleted = old.iter().filter(|(id, _)| !contents.rows.contains_key(id));
        losses.push(Loss {
            table: table.id,
            name: table.name.clone(),
            is_column: false,
            keys: deleted.map(|(id, _)| id.key()).collect(),
            rows: old.len(),
            leaves_nothing: new.clone().next().is_none(),
        });
        let defaults = schema.evolution(table.id).map_or(&[][..], |it| &it.defaults);
        let mut columns = Columns::default();
        for (id, cells) in new {
            let old = present.get(id).map(|old| schema.without_dropped_values(table.id, old));
            for column in &table.columns {
                // A row is given a changed default as a cell, so there it looks like a value from the file.
                let is_filled_in =
                    defaults.iter().any(|it| it.0 == column.id && it.1 == cells.get(column.id));
                let path = format!("{}.{}", table.name, column.name);
                columns.compare(path, column, id.key(), old.as_ref(), cells, is_filled_in);
            }
        }
        losses.extend(columns.0.into_iter().map(|(name, Column { keys, has_value })| Loss {
            table: table.id,
            name,
            is_column: true,
            keys,
            rows: old.len(),
            leaves_nothing: !has_value,
        }));
    }
    losses.retain(|loss| !loss.keys.is_empty());
    losses
}

/// By their paths.
#[derive(Default)]
struct Columns(BTreeMap<String, Column>);

#[derive(Default)]
struct Column {
    /// The rows in which it is reset.
    keys: Vec<Key>,
    has_value: bool,
}

impl Columns {
    fn compare(
        &mut self,
        path: String,
        field: &Field,
        key: Key,
        old: Option<&Cells>,
        new: &Cells,
        is_filled_in: bool,
    ) {
        let is_value =
            |it: &Value| !matches!(it, Value::Null) && !matches!(it, Value::Text(it) if it.is_empty());
        let given = new.get(field.id).filter(|value| is_value(value) && !is_filled_in);
        let had = old.and_then(|old| old.get(field.id)).filter(is_value);
        if let (Type::Struct(declared), Some(Value::Struct(new))) = (&field.kind, &given) {
            let old = if let Some(Value::Struct(old)) = &had { Some(old) } else { None };
            for part in &declared.fields {
                self.compare(format!("{path}.{}", part.name), part, key, old, new, false);
            }
        }
        let column = self.0.entry(path).or_default();
        column.has_value |= given.is_some();
        if given.is_none() && had.is_some() && old.is_some_and(|old| !field.reads_same(old, new)) {
            column.keys.push(key);
        }
    }
}
