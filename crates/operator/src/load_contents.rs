//! What a world remembers of a job's rows apart from its name: those that have no keys, and the defaults that they took.

use crate::load_job::{first_word, picked_zone, record_id};
use crate::moving::record_of_former_job;
use crate::{JobFile, Operator, Result};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, HeldJob, Outcome};
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{Cells, ColumnId, Key, NewRow, Point, TableId, Value, codec};

/// A summary of a load's rows.
#[derive(Default)]
pub(crate) struct Contents {
    /// One for each of the [`Labels`] that differ in this game.
    namings: Vec<Naming>,
    /// For each table of the load: the columns that have a default which no row has had so far, each with that default.
    unused_defaults: BTreeMap<TableId, Vec<(Field, Value)>>,
    /// The other columns that have one, each with its name and the hash of that default.
    defaults: BTreeMap<(TableId, ColumnId), (String, u64)>,
}

fn hash(bytes: &[u8]) -> u64 {
    first_word(&digest(&SHA256, bytes))
}

/// What stands for tables and columns in a row's hash. No one kind outlasts all that can happen to a world.
#[derive(Clone, Copy)]
enum Labels {
    /// These outlast a move, which changes ids.
    PresentNames,
    /// These outlast renames, also after a move. A column's is forgotten once another column takes it.
    FirstNames,
    /// Columns have their first ids, which outlast every publish. Tables have their first names.
    FirstIds,
}

/// A load's rows under one kind of [`Labels`].
#[derive(Default)]
struct Naming {
    /// The label of each of the game's tables, with those of its columns.
    names: BTreeMap<TableId, (String, BTreeMap<ColumnId, String>)>,
    /// The sum of the hashes of the rows that have no keys, so their order does not matter.
    keyless: Option<u64>,
}

/// A value that has names in place of ids.
#[derive(Serialize)]
enum Named<'a> {
    Plain(Value),
    /// An owner, or a room with a point in it.
    Row(&'a str, Key, Option<Point>),
    List(Vec<Self>),
    /// The name is a variant's or a table's.
    Fields(&'a str, BTreeMap<&'a str, Self>),
}

impl Naming {
    fn new(schema: &Schema, labels: Labels) -> Self {
        let names_in = |table: &Table| {
            let renamed = schema.former_members(table);
            let label = |it: &Field| match labels {
                Labels::PresentNames => it.name.clone(),
                Labels::FirstNames => {
                    let first = renamed.iter().find(|(_, present)| *present == it.name);
                    first.map_or(&it.name, |(former, _)| former).clone()
                }
                Labels::FirstIds => schema.first_id(table.id, it.id).to_string(),
            };
            let name = match labels {
                Labels::PresentNames => &table.name,
                Labels::FirstNames | Labels::FirstIds => schema.first_name_of(table),
            };
            (table.id, (name.to_owned(), table.columns.iter().map(|it| (it.id, label(it))).collect()))
        };
        Self { names: schema.tables.iter().map(names_in).collect(), keyless: None }
    }

    fn add(&mut self, table: &Table, row: &NewRow) {
        let (name, columns) = &self.names[&table.id];
        let cells = table
            .columns
            .iter()
            .filter_map(|it| Some((&*columns[&it.id], self.named(&it.kind, row.cells.get(it.id)?))));
        let hash = hash(&codec::encode(&Named::Fields(name, cells.collect())));
        self.keyless = Some(self.keyless.unwrap_or(0).wrapping_add(hash));
    }

    fn table(&self, id: TableId) -> &str {
        self.names.get(&id).map_or("", |(name, _)| name)
    }

    fn named<'a>(&'a self, kind: &'a Type, value: Value) -> Named<'a> {
        let fields = |name, all: &'a [Field], cells: Cells| {
            let cell = |it: &'a Field| Some((&*it.name, self.named(&it.kind, cells.get(it.id)?)));
            Named::Fields(name, all.iter().filter_map(cell).collect())
        };
        match (kind, value) {
            (_, Value::Row(owner)) => Named::Row(self.table(owner.table()), owner.key(), None),
            (_, Value::InRoom(room, at)) => Named::Row(self.table(room.table()), room.key(), Some(at)),
            (Type::List(kind), Value::List(items)) => {
                Named::List(items.into_iter().map(|item| self.named(kind, item)).collect())
            }
            (Type::Struct(declared), Value::Struct(cells)) => fields("", &declared.fields, cells),
            (Type::Enum(choices), Value::Variant(id, cells)) => match choices.variant(id) {
                Some(variant) => fields(&variant.name, &variant.fields, cells),
                None => Named::Plain(Value::Variant(id, cells)),
            },
            // A publish may widen an integer to a float.
            (_, Value::Float(number)) if number as i64 as f64 == number => {
                Named::Plain(Value::Int(number as i64))
            }
            (_, value) => Named::Plain(value),
        }
    }
}

/// The columns that a new row may leave out, each with what it is then given.
fn defaults_of(schema: &Schema, table: &Table) -> Vec<(Field, Value)> {
    let changed = schema.evolution(table.id).map_or(&[][..], |it| &it.defaults);
    let default = |column: &Field| {
        let first = || column.default.clone().or(column.optional.then_some(Value::Null));
        changed.iter().find(|(id, _)| *id == column.id).map_or_else(first, |(_, default)| default.clone())
    };
    table.columns.iter().filter_map(|column| Some((column.clone(), default(column)?))).collect()
}

impl Contents {
    pub fn new(schema: &Schema) -> Self {
        let first = schema.has_former_names().then_some(Labels::FirstNames);
        let labels = [Labels::PresentNames, Labels::FirstIds].into_iter().chain(first);
        Self { namings: labels.map(|labels| Naming::new(schema, labels)).collect(), ..Self::default() }
    }

    pub fn add(&mut self, schema: &Schema, row: &NewRow) {
        let Some(table) = schema.table(row.table) else { return };
        if row.key.is_none() {
            self.namings.iter_mut().for_each(|naming| naming.add(table, row));
        }
        let unused = self.unused_defaults.entry(table.id).or_insert_with(|| defaults_of(schema, table));
        for (column, default) in
            unused.extract_if(.., |(column, default)| column.read(&row.cells) == *default)
        {
            let name = format!("{}.{}", table.name, column.name);
            self.defaults.insert((table.id, column.id), (name, hash(&codec::encode(&default))));
        }
    }

    /// The records by which the rows without keys are known: by their values, and by their file, since a publish can change
    /// their encoding. They have the form of a former job's, so that a move carries them along.
    pub fn records(&self, file: Option<&JobFile>) -> Vec<HeldJob> {
        let mut hashes = BTreeSet::new();
        for naming in self.namings.iter().filter(|it| it.keyless.is_some()) {
            let tables = BTreeSet::from_iter(self.unused_defaults.keys().map(|id| naming.table(*id)));
            hashes.extend(naming.keyless);
            hashes.extend(file.map(|file| {
                let mut hash = file.hash_of_text().clone();
                hash.update(&codec::encode(&tables));
                first_word(&hash.finish())
            }));
        }
        let record = |hash| record_of_former_job(record_id("", format!("rows {hash}")));
        hashes.into_iter().map(record).collect()
    }

    /// The record of each default that some row has, with its column's name.
    pub fn default_records(&self, job: &str) -> impl Iterator<Item = (HeldJob, &String)> {
        self.defaults.iter().map(move |((table, column), (name, digest))| {
            let id = record_id(job, format!("default of {} {}", table.0, column.0));
            (HeldJob { id, digest: *digest }, name)
        })
    }
}

impl Operator {
    /// The digest that is held under this record's id, if any is.
    pub(crate) async fn held_digest(&self, map: &Map, record: HeldJob) -> Result<Option<u64>> {
        let step = (picked_zone(map, &record), AroundLoad::ReadJob(record.id));
        Ok(match self.ask_all([step].into_iter()).await?[..] {
            [(_, Outcome::Committed(Value::Int(digest)))] => Some(digest as u64),
            _ => None,
        })
    }
}
