//! The file in which a designer keeps the rows of shared tables.

use super::new_row;
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;
use zonedb_model::schema::Schema;
use zonedb_model::shared::Contents;
use zonedb_model::{Key, RowId};

/// Reads an object with a list of rows for each of some shared tables. The error names the table and the row.
pub fn shared_contents(schema: &Schema, text: &str) -> Result<Contents, String> {
    let tables: BTreeMap<String, Vec<Map<String, Json>>> = serde_json::from_str(text).map_err(|error| {
        format!(r#"{error}. Write it like {{ "itemKind": [{{ "id": 1, "name": "sword" }}] }}"#)
    })?;
    let mut contents = Contents::default();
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
