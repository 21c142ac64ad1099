//! The file in which a designer keeps the rows of shared tables.

use super::{new_row, read_unambiguous};
use serde::de::{self, Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use zonedb_model::family::{Destination, Origin};
use zonedb_model::minting::Source;
use zonedb_model::schema::Schema;
use zonedb_model::shared::Contents;
use zonedb_model::{Faults, Key, NewRow, RowId};

/// The rows of each table, by its name. A plain map would keep only the last list of a table that is named twice.
#[derive(Default)]
struct Tables<'a> {
    rows: BTreeMap<String, Vec<&'a RawValue>>,
    source: Option<Source>,
    migrations: Option<BTreeMap<String, Vec<String>>>,
    timers: Option<&'a RawValue>,
}

impl<'de> Deserialize<'de> for Tables<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Tables<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(name) = entries.next_key::<String>()? {
            if name == Source::MEMBER && self.source.is_none() {
                self.source = Some(entries.next_value()?);
                continue;
            }
            if name == Source::MIGRATIONS_MEMBER && self.migrations.is_none() {
                self.migrations = Some(entries.next_value()?);
                continue;
            }
            if name == Source::TIMERS_MEMBER && self.timers.is_none() {
                self.timers = Some(entries.next_value()?);
                continue;
            }
            if self.rows.contains_key(&name) {
                return Err(de::Error::custom(format!("the table `{name}` is named twice")));
            }
            self.rows.insert(name, entries.next_value()?);
        }
        Ok(self)
    }
}

/// Reads an object with a list of rows for each of some shared tables. The error lists the rows that are wrong.
pub fn shared_contents(schema: &Schema, text: &str) -> Result<Contents, String> {
    let mut rows = SharedRows::new(schema);
    rows.add_json(text).map(|()| rows.contents)
}

/// Gathers the rows of shared tables from one file or several.
pub struct SharedRows<'a> {
    pub schema: &'a Schema,
    pub contents: Contents,
    /// The world that is to take the rows.
    pub destination: Destination,
    /// The migrations in which an export may differ from that world.
    pub ignored_migrations: Vec<String>,
    /// Each table of an export, with the migrations that the file lists for it.
    pub migrations: Vec<(String, Vec<String>)>,
    /// The JSON of the timers that each export gives its rows.
    pub timers: Vec<String>,
}

impl<'a> SharedRows<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        Self {
            schema,
            contents: Contents::default(),
            destination: Destination::UNKNOWN,
            ignored_migrations: Vec::new(),
            migrations: Vec::new(),
            timers: Vec::new(),
        }
    }

    pub fn add_json(&mut self, text: &str) -> Result<(), String> {
        let Tables { rows: tables, source, migrations, timers } =
            serde_json::from_str(text).map_err(|error| {
                format!(r#"{error}. Write it like {{ "itemKind": [{{ "id": 1, "name": "sword" }}] }}"#)
            })?;
        if source.is_some() || migrations.is_some() {
            let mut migrations = migrations.unwrap_or_default();
            let origin = self.destination.origin_of(source.as_ref());
            for (name, rows) in &tables {
                let had = migrations.remove(name).unwrap_or_default();
                self.check_exported(name, rows, &had, origin)?;
                self.migrations.push((name.clone(), had));
            }
        }
        if source.is_some_and(|source| self.contents.source.replace(source).is_some()) {
            return Err("only one of the files may be an export".into());
        }
        self.timers.extend(timers.map(|json| json.get().to_owned()));
        let (schema, line_ends) =
            (self.schema, Vec::from_iter(text.match_indices('\n').map(|(_, end)| end.as_ptr())));
        for (name, rows) in tables {
            let read = |(row, number): (&RawValue, u64)| {
                let line = 1 + line_ends.partition_point(|end| *end < row.get().as_ptr());
                let members = read_unambiguous(row.get()).and_then(|json| match json {
                    serde_json::Value::Object(members) => Ok(members),
                    _ => Err(format!("{:.80} is not a row", row.get())),
                });
                (
                    format!("line {line}, row {number} of `{name}`"),
                    members.and_then(|row| new_row(schema, &name, row)),
                )
            };
            self.add_table(&name, rows.into_iter().zip(1..).map(read))?;
        }
        Ok(())
    }

    fn check_exported(
        &self,
        name: &str,
        rows: &[&RawValue],
        had: &[String],
        origin: Origin,
    ) -> Result<(), String> {
        let Some(table) = self.schema.table_named(name) else { return Ok(()) };
        let has_member = |member: &str| {
            rows.iter().any(|row| read_unambiguous(row.get()).is_ok_and(|it| it.get(member).is_some()))
        };
        let check =
            |had| self.schema.check_exported(table.id, has_member, had, &self.ignored_migrations, origin);
        let past = self.schema.exported_past(table.id);
        check(had).map_err(|why| {
            let how = match check(&past) {
                Ok(()) => format!(
                    "in the file with \"{}\": {}",
                    Source::MIGRATIONS_MEMBER,
                    serde_json::json!({ name: past })
                ),
                Err(_) => "by naming that migration with `zonedb share --ignore-migrations`".into(),
            };
            format!("table `{name}`: {why}. Once its rows fit the running game, say so {how}")
        })
    }

    /// Takes all the rows of a table, each with the words for its place in its file.
    pub fn add_table(
        &mut self,
        name: &str,
        rows: impl Iterator<Item = (String, Result<NewRow, String>)>,
    ) -> Result<(), String> {
        let table = self.schema.table_named(name).filter(|table| self.schema.is_shared(table.id));
        let table = table
            .ok_or_else(|| format!("the game has no shared table `{name}`: declare it with shared()"))?;
        if self.contents.tables.contains(&table.id) {
            return Err(format!("the table `{name}` is in an earlier file too"));
        }
        self.contents.tables.push(table.id);
        let mut add = |row: NewRow| {
            let key = row.key.filter(|key| key.0 < Key::LIMIT);
            let key = key.ok_or_else(|| format!("`{}` must be given, as a key", table.key_name))?;
            match self.contents.rows.insert(RowId::new(table.id, key), row.cells) {
                Some(_) => Err(format!("an earlier row has the key {key} too")),
                None => Ok(()),
            }
        };
        let mut faults = Faults::default();
        for (place, row) in rows {
            row.and_then(&mut add).or_else(|why| faults.add(format!("{place}: {why}")))?;
        }
        faults.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_names_a_table_twice_is_refused() {
        let error = shared_contents(&Schema::default(), r#"{ "ware": [], "ware": [] }"#).err().unwrap();
        assert!(error.contains("`ware` is named twice"), "{error}");
    }
}
