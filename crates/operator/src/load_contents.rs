//! What a world remembers of a job's rows apart from its name: those that have no keys, and the defaults that they took.

use crate::load_job::{first_word, picked_zone, record_id};
use crate::moving::record_of_former_job;
use crate::{JobFile, Operator, Result};
use ring::digest::{SHA256, digest};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, HeldJob, Outcome};
use zonedb_model::schema::{Field, Schema, Table};
use zonedb_model::{ColumnId, NewRow, TableId, Value, codec};

/// A summary of a load's rows.
#[derive(Default)]
pub(crate) struct Contents {
    /// The sum of the hashes of the rows that have no keys, so their order does not matter.
    keyless: Option<u64>,
    /// The names of the load's tables.
    tables: BTreeSet<String>,
    /// For each table of the load: the columns that have a default which no row has had so far, each with that default.
    unused_defaults: BTreeMap<TableId, Vec<(Field, Value)>>,
    /// The other columns that have one, each with its name and the hash of that default.
    defaults: BTreeMap<(TableId, ColumnId), (String, u64)>,
}

fn hash(bytes: &[u8]) -> u64 {
    first_word(&digest(&SHA256, bytes))
}

/// A move keeps the names of tables and columns, but not their ids.
fn hash_by_names(table: &Table, row: &NewRow) -> u64 {
    let cells = table.columns.iter().filter_map(|column| Some((&column.name, row.cells.get(column.id)?)));
    hash(&codec::encode(&(&table.name, BTreeMap::from_iter(cells))))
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
    pub fn add(&mut self, schema: &Schema, row: &NewRow) {
        let Some(table) = schema.table(row.table) else { return };
        if row.key.is_none() {
            self.keyless = Some(self.keyless.unwrap_or(0).wrapping_add(hash_by_names(table, row)));
        }
        let unused = self.unused_defaults.entry(table.id).or_insert_with(|| {
            self.tables.insert(table.name.clone());
            defaults_of(schema, table)
        });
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
        let Some(rows) = self.keyless else { return Vec::new() };
        let of_file = file.map(|file| {
            let mut hash = file.hash_of_text().clone();
            hash.update(&codec::encode(&self.tables));
            first_word(&hash.finish())
        });
        let record = |hash| record_of_former_job(record_id("", format!("rows {hash}")));
        of_file.into_iter().chain([rows]).map(record).collect()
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
