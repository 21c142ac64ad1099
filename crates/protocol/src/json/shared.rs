//! The file in which a designer keeps the rows of shared tables.

use super::new_row;
use serde::de::{self, Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
use zonedb_model::minting::Source;
use zonedb_model::schema::Schema;
use zonedb_model::shared::Contents;
use zonedb_model::{Key, RowId};

/// The rows of each table, by its name. A plain map would keep only the last list of a table that is named twice.
#[derive(Default)]
struct Tables(BTreeMap<String, Vec<Map<String, Json>>>, Option<Source>);

impl<'de> Deserialize<'de> for Tables {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Tables {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(name) = entries.next_key::<String>()? {
            if name == Source::MEMBER && self.1.is_none() {
                self.1 = Some(entries.next_value()?);
                continue;
            }
            if self.0.contains_key(&name) {
                return Err(de::Error::custom(format!("the table `{name}` is named twice")));
            }
            self.0.insert(name, entries.next_value()?);
        }
        Ok(self)
    }
}

/// Reads an object with a list of rows for each of some shared tables. The error names the table and the row.
pub fn shared_contents(schema: &Schema, text: &str) -> Result<Contents, String> {
    let Tables(tables, source) = serde_json::from_str(text).map_err(|error| {
        format!(r#"{error}. Write it like {{ "itemKind": [{{ "id": 1, "name": "sword" }}] }}"#)
    })?;
    let mut contents = Contents { source, ..Contents::default() };
    for (name, rows) in tables {
        let table = schema.table_named(&name).filter(|table| schema.is_shared(table.id));
        let table = table
            .ok_or_else(|| format!("the game has no shared table `{name}`: declare it with shared()"))?;
        contents.tables.push(table.id);
        for (row, number) in rows.into_iter().zip(1..) {
            let fault = |why: &str| format!("row {number} of `{name}`: {why}");
            let row = new_row(schema, &name, row).map_err(|why| fault(&why))?;
            let key = row.key.filter(|key| key.0 < Key::LIMIT);
            let key = key.ok_or_else(|| fault(&format!("`{}` must be given, as a key", table.key_name)))?;
            if contents.rows.insert(RowId::new(table.id, key), row.cells).is_some() {
                return Err(fault(&format!("an earlier row has the key {key} too")));
            }
        }
    }
    Ok(contents)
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
