//! A value as JSON by its declared type, which names the fields of structs and the variants of enums.

use super::show::ShownValue;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use zonedb_model::schema::{Enum, Field, Schema, Type};
use zonedb_model::{Cells, Value};

/// The value of a column, a parameter or a struct's field. Absent fields within it are shown with their defaults.
pub fn field_value_to_json(schema: &Schema, field: &Field, value: &Value) -> serde_json::Value {
    serde_json::json!(Typed { schema, kind: &field.kind, value })
}

pub(super) struct Typed<'a> {
    pub schema: &'a Schema,
    pub kind: &'a Type,
    pub value: &'a Value,
}

impl Serialize for Typed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let schema = self.schema;
        match (self.kind, self.value) {
            (Type::List(kind), Value::List(items)) => {
                serializer.collect_seq(items.iter().map(|value| Typed { schema, kind, value }))
            }
            (Type::Struct(declared), Value::Struct(cells)) => {
                self.object(None, &declared.fields, cells, serializer)
            }
            (Type::Enum(choices), Value::Variant(id, cells)) => {
                // A node can write a new variant just before the gateway hears of the game that declares it.
                let (name, fields) = choices.variant(*id).map_or(("", &[][..]), |it| (&it.name, &it.fields));
                if choices.is_plain() {
                    return name.serialize(serializer);
                }
                self.object(Some(name), fields, cells, serializer)
            }
            (_, value) => ShownValue(schema, value).serialize(serializer),
        }
    }
}

impl Typed<'_> {
    fn object<S: Serializer>(
        &self,
        variant: Option<&str>,
        fields: &[Field],
        cells: &Cells,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        if let Some(name) = variant {
            object.serialize_entry(Enum::TAG, name)?;
        }
        for field in fields {
            let value = Typed { schema: self.schema, kind: &field.kind, value: &field.read(cells) };
            object.serialize_entry(&field.name, &value)?;
        }
        object.end()
    }
}
