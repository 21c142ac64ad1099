//! Values, rows and ops as plain JSON: by name, with points in metres and bytes in base64.
//!
//! They are written straight from their packed form, since a gateway does this for each JSON client apart.

use super::typed::Typed;
use crate::Op;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value as Json};
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{Enum, Schema};
use zonedb_model::{CellsRef, ColumnSet, RowId, Value};

pub fn table_name(schema: &Schema, id: RowId) -> &str {
    schema.table(id.table()).map_or("", |table| &table.name)
}

pub fn value_to_json(schema: &Schema, value: &Value) -> Json {
    serde_json::json!(ShownValue(schema, value))
}

/// The key under the table's name for it, each column that is present, and the defaults of those
/// `expected` that are not.
pub fn row_to_json(schema: &Schema, id: RowId, cells: CellsRef, expected: ColumnSet) -> Map<String, Json> {
    match serde_json::json!(ShownRow { schema, id, cells, expected }) {
        Json::Object(members) => members,
        _ => unreachable!("a row is an object"),
    }
}

/// An op of this query, for any serializer.
pub struct ShownOp<'a> {
    pub schema: &'a Schema,
    pub query: Option<&'a QueryDef>,
    pub op: Op<'a>,
}

struct ShownRow<'a> {
    schema: &'a Schema,
    id: RowId,
    cells: CellsRef<'a>,
    expected: ColumnSet,
}

/// Without a type, the fields of a struct and the variant of an enum go by their numbers.
pub(super) struct ShownValue<'a>(pub &'a Schema, pub &'a Value);

impl Serialize for ShownOp<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (kind, at, id, cells) = match self.op {
            Op::Insert { at, id, cells } => ("insert", Some(at), id, Some(cells)),
            Op::Update { at, id, cells } => ("update", Some(at), id, Some(cells)),
            Op::Remove { at, id } => ("remove", Some(at), id, None),
            Op::Enter { id, cells } => ("enter", None, id, Some(cells)),
            Op::Leave { id } => ("leave", None, id, None),
            Op::Event { at, id, cells } => ("event", Some(at), id, Some(cells)),
        };
        let mut object = serializer.serialize_map(None)?;
        object.serialize_entry("op", kind)?;
        object.serialize_entry("table", table_name(self.schema, id))?;
        object.serialize_entry("key", &id.key())?;
        if let Some(at) = at {
            object.serialize_entry("shard", &at.shard)?;
            object.serialize_entry("position", &at.position)?;
        }
        if let Some(cells) = cells {
            let whole = self.query.filter(|_| !matches!(self.op, Op::Update { .. }));
            let expected = whole.map_or(ColumnSet::NONE, |query| query.columns(id.table()));
            object.serialize_entry("row", &ShownRow { schema: self.schema, id, cells, expected })?;
        }
        object.end()
    }
}

impl Serialize for ShownRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        let Some(table) = self.schema.table(self.id.table()) else { return object.end() };
        if !table.is_event() {
            object.serialize_entry(&table.key_name, &self.id.key())?;
        }
        let shown = self.expected | self.cells.columns();
        for column in table.columns.iter().filter(|column| shown.contains(column.id)) {
            let value = self.cells.get(column.id).or_else(|| column.default.clone()).unwrap_or_default();
            object.serialize_entry(
                &column.name,
                &Typed { schema: self.schema, kind: &column.kind, value: &value },
            )?;
        }
        object.end()
    }
}

impl Serialize for ShownValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(schema, value) = self;
        match value {
            Value::Null => serializer.serialize_none(),
            Value::Bool(flag) => flag.serialize(serializer),
            Value::Int(int) => int.serialize(serializer),
            Value::Float(float) => float.serialize(serializer),
            Value::Text(text) => text.serialize(serializer),
            Value::Bytes(bytes) => BASE64_STANDARD.encode(bytes).serialize(serializer),
            Value::Point(point) => serializer.collect_map([("x", point.metres().0), ("y", point.metres().1)]),
            Value::List(items) => serializer.collect_seq(items.iter().map(|item| ShownValue(schema, item))),
            Value::Struct(cells) | Value::Variant(_, cells) => {
                let mut object = serializer.serialize_map(None)?;
                if let Value::Variant(id, _) = value {
                    object.serialize_entry(Enum::TAG, id)?;
                }
                for (id, value) in cells.view().iter() {
                    object.serialize_entry(&id.to_string(), &ShownValue(schema, &value))?;
                }
                object.end()
            }
            Value::InRoom(room, point) => {
                let mut object = serializer.serialize_map(None)?;
                object.serialize_entry("table", table_name(schema, *room))?;
                object.serialize_entry("in", &room.key())?;
                object.serialize_entry("x", &point.metres().0)?;
                object.serialize_entry("y", &point.metres().1)?;
                object.end()
            }
            Value::Row(id) => {
                let mut object = serializer.serialize_map(None)?;
                object.serialize_entry("table", table_name(schema, *id))?;
                object.serialize_entry("key", &id.key())?;
                object.end()
            }
        }
    }
}
