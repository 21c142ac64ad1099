//! The schema's fields in JSON: arguments that are read against them, and how they are described.

use super::field_value_to_json;
use super::whole::integer;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Map, Value as Json, json};
use zonedb_model::schema::{self, Enum, Field, Schema, Type};
use zonedb_model::{Cells, Key, NewRow, Point, Row, RowId, Value};

/// From an object with a member for each argument, or null for none. The error is a sentence for a person.
pub fn arguments(schema: &Schema, params: &[Field], given: &Json) -> Result<Cells, String> {
    let cells = cells_of_any_size(schema, params, given)?;
    schema::check(params, &cells).map(|()| cells)
}

fn cells_of_any_size(schema: &Schema, params: &[Field], given: &Json) -> Result<Cells, String> {
    let expected = || format!("it takes {}", describe_fields(params));
    if !given.is_object() && !given.is_null() {
        return Err(format!("the arguments must be an object: {}", expected()));
    }
    let mut values = Vec::new();
    for (name, json) in given.as_object().into_iter().flatten() {
        let param = params.iter().find(|param| param.name == *name);
        let param = param.ok_or_else(|| format!("there is no argument `{name:.64}`: {}", expected()))?;
        let value = field_from_json(schema, param, json);
        values.push((param.id, value.ok_or_else(|| format!("`{name}` is not valid: {}", expected()))?));
    }
    let cells = Cells::new(values);
    if let Some(missing) = params.iter().find(|param| !param.admits(&param.read(&cells))) {
        return Err(format!("`{}` is missing: {}", missing.name, expected()));
    }
    Ok(cells)
}

/// From an object with a member for each column, and perhaps one for the key. The error is a sentence for a person.
pub fn new_row(schema: &Schema, table: &str, mut row: Map<String, Json>) -> Result<NewRow, String> {
    let Some(table) = schema.table_named(table) else {
        let names: Vec<_> = schema.declared_tables().map(|table| table.name.as_str()).collect();
        return Err(format!("the published game has no table `{table}`, only [{}]", names.join(", ")));
    };
    if table.is_event() {
        return Err(format!("`{}` is an event, so it has no rows to load", table.name));
    }
    let key = row.remove(&table.key_name);
    let key = key.map(|key| key_from_json(&key).ok_or_else(|| invalid(&table.key_name, &key, &Type::Key)));
    let row = Json::Object(row);
    let (key, mut cells) = match (key.transpose(), cells_of_any_size(schema, &table.columns, &row)) {
        (Ok(key), Ok(cells)) => (key, cells),
        (key, _) => {
            let faults = key.err().into_iter().chain(faults_of_row(schema, &table.columns, &row));
            return Err(Vec::from_iter(faults).join("; "));
        }
    };
    let evolution = schema.evolution(table.id);
    for (id, default) in evolution.iter().flat_map(|evolution| &evolution.defaults) {
        if let Some(column) = table.column(*id).filter(|_| !cells.view().columns().contains(*id)) {
            let default = default.clone().ok_or_else(|| format!("`{}` is missing", column.name))?;
            cells = cells.view().patch(Cells::new([(*id, default)]).view());
        }
    }
    if Row::is_oversized(&cells) {
        // An export also has the columns and fields that were added after the row was written, and that it does not store.
        cells = schema::smallest(&table.columns, &cells);
    }
    let cells = evolution.into_iter().fold(cells, |cells, evolution| evolution.marked(table, cells));
    schema.check_row(table, &cells)?;
    Ok(NewRow { table: table.id, key, cells })
}

/// A sentence for each member of a row that is no column, and for each column that is missing or not valid.
fn faults_of_row(schema: &Schema, columns: &[Field], row: &Json) -> Vec<String> {
    let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
    let strays =
        row.as_object().into_iter().flat_map(Map::keys).filter(|name| !names.contains(&name.as_str()));
    let strays = strays.map(|name| format!("there is no column `{name:.64}`, only [{}]", names.join(", ")));
    let misfits = columns.iter().filter_map(|column| match row.get(&column.name) {
        Some(json) => {
            let in_room =
                if json.get("in").is_some() { ". A place in a room is {table, in, x, y}" } else { "" };
            let fault = || invalid(&column.name, json, &column.kind) + in_room;
            field_from_json(schema, column, json).is_none().then(fault)
        }
        None if column.admits(&column.read(&Cells::default())) => None,
        None => Some(format!("`{}` is missing: it must be {}", column.name, describe(&column.kind))),
    });
    strays.chain(misfits).collect()
}

fn invalid(name: &str, json: &Json, kind: &Type) -> String {
    format!("`{name}` is not valid: {:.80} is not {}", json.to_string(), describe(kind))
}

fn key_from_json(json: &Json) -> Option<Key> {
    integer(json)?.try_into().ok().map(Key)
}

fn field_from_json(schema: &Schema, field: &Field, json: &Json) -> Option<Value> {
    let value = if json.is_null() { Value::Null } else { value_from_json(schema, &field.kind, json)? };
    field.admits(&value).then_some(value)
}

fn value_from_json(schema: &Schema, kind: &Type, json: &Json) -> Option<Value> {
    // A point and an owner each have two members, and a place in a room has four. Another, such as a `z`, would be lost.
    let is_in_room = matches!(kind, Type::Place { .. }) && json.get("in").is_some();
    let members = if is_in_room { 4 } else { 2 };
    if !kind.is_compound() && json.as_object().is_some_and(|given| given.len() != members) {
        return None;
    }
    let point = || Point::from_metres(json["x"].as_f64()?, json["y"].as_f64()?);
    let row = |key: &Json| {
        let key = key_from_json(key).filter(|key| key.0 < Key::LIMIT)?;
        Some(RowId::new(schema.table_named(json["table"].as_str()?)?.id, key))
    };
    Some(match kind {
        Type::Bool => Value::Bool(json.as_bool()?),
        Type::Int { .. } | Type::Key => Value::Int(integer(json)?),
        Type::Float => Value::Float(json.as_f64()?),
        Type::Text => Value::Text(json.as_str()?.to_owned()),
        Type::Bytes => Value::Bytes(BASE64_STANDARD.decode(json.as_str()?).ok()?),
        Type::Place { .. } if is_in_room => Value::InRoom(row(&json["in"])?, point()?),
        Type::Place { .. } if json.get("table").is_some() => Value::Row(row(&json["key"])?),
        Type::Point | Type::Place { .. } => Value::Point(point()?),
        Type::List(item) => {
            let items = json.as_array()?.iter().map(|json| value_from_json(schema, item, json));
            Value::List(items.collect::<Option<_>>()?)
        }
        Type::Struct(declared) => {
            Value::Struct(cells_from_json(schema, &declared.fields, json.as_object()?.iter())?)
        }
        // Bindings that were made while no variant had fields go on giving a bare name.
        Type::Enum(choices) if choices.is_plain() || json.is_string() => {
            Value::Variant(choices.variant_named(json.as_str()?)?.id, Cells::default())
        }
        Type::Enum(choices) => {
            let variant = choices.variant_named(json.get(Enum::TAG)?.as_str()?)?;
            let members = json.as_object()?.iter().filter(|(name, _)| *name != Enum::TAG);
            Value::Variant(variant.id, cells_from_json(schema, &variant.fields, members)?)
        }
    })
}

fn cells_from_json<'a>(
    schema: &Schema,
    fields: &[Field],
    members: impl Iterator<Item = (&'a String, &'a Json)>,
) -> Option<Cells> {
    let cell = |(name, json): (&String, &Json)| {
        let field = fields.iter().find(|field| field.name == *name)?;
        Some((
            field.id,
            if json.is_null() { Value::Null } else { value_from_json(schema, &field.kind, json)? },
        ))
    };
    members.map(cell).collect::<Option<Vec<_>>>().map(Cells::new)
}

fn describe_fields(fields: &[Field]) -> String {
    let each = |field: &Field| {
        let optional = if field.optional || field.default.is_some() { "?" } else { "" };
        format!("{}{optional}: {}", field.name, describe(&field.kind))
    };
    format!("{{{}}}", fields.iter().map(each).collect::<Vec<_>>().join(", "))
}

fn describe(kind: &Type) -> String {
    match kind {
        Type::Bool => "true or false".into(),
        Type::Int { min, max } => format!("an integer from {min} to {max}"),
        Type::Float => "a number".into(),
        Type::Text => "a string".into(),
        Type::Bytes => "bytes in base64".into(),
        Type::Key => "a key".into(),
        Type::Point | Type::Place { owner: None, .. } => "{x, y}".into(),
        Type::Place { position: true, .. } => "{x, y} or {table, key}".into(),
        Type::Place { .. } => "{table, key}".into(),
        Type::List(item) => format!("a list, each {}", describe(item)),
        Type::Struct(declared) => describe_fields(&declared.fields),
        Type::Enum(choices) => choices.describe(),
    }
}

/// What a client needs of the schema: names, types and defaults.
pub fn schema_to_json(schema: &Schema) -> Json {
    let fields =
        |fields: &[Field]| -> Json { fields.iter().map(|field| field_to_json(schema, field)).collect() };
    let tables = schema.tables.iter();
    let signature = |name: &str, params: &[Field]| json!({ "name": name, "params": fields(params) });
    json!({
        "tables": Json::from_iter(tables.map(|table| {
            let mut json = json!({ "name": table.name, "key": table.key_name, "columns": fields(&table.columns) });
            if let Some(bounds) = schema.room_bounds(table.id) {
                json["size"] = super::value_to_json(schema, &Value::Point(bounds.max));
            }
            if let rooms @ [_, ..] = schema.rooms_for(table.id) {
                json["rooms"] = rooms.iter().filter_map(|room| Some(&*schema.table(*room)?.name)).collect();
            }
            json
        })),
        "calls": Json::from_iter(schema.calls.iter().map(|call| signature(&call.name, &call.params))),
        "queries": Json::from_iter(schema.queries.iter().map(|query| signature(&query.name, &query.params))),
    })
}

fn field_to_json(schema: &Schema, field: &Field) -> Json {
    let mut json = json!({ "name": field.name, "type": type_name(&field.kind), "optional": field.optional });
    if let Some(default) = &field.default {
        json["default"] = field_value_to_json(schema, field, default);
    }
    let fields =
        |fields: &[Field]| -> Json { fields.iter().map(|field| field_to_json(schema, field)).collect() };
    match field.kind.item() {
        Type::Struct(declared) => json["fields"] = fields(&declared.fields),
        Type::Enum(choices) => {
            let variants = choices.variants.iter();
            json["variants"] =
                variants.map(|it| json!({ "name": it.name, "fields": fields(&it.fields) })).collect();
        }
        _ => {}
    }
    json
}

fn type_name(kind: &Type) -> String {
    let name = match kind {
        Type::Bool => "bool",
        Type::Int { .. } => "int",
        Type::Float => "float",
        Type::Text => "text",
        Type::Bytes => "bytes",
        Type::Key => "key",
        Type::Point => "point",
        Type::Place { .. } => "place",
        Type::Struct(_) => "struct",
        Type::Enum(_) => "enum",
        Type::List(item) => return format!("{}[]", type_name(item)),
    };
    name.to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::schema::Table;
    use zonedb_model::{ColumnId, TableId};

    /// Bug backup-1843.
    #[test]
    fn a_row_that_fits_only_without_its_defaults_keeps_a_negative_zero() {
        let field = |id, name: &str, kind, default| Field {
            id: ColumnId(id),
            name: name.into(),
            kind,
            optional: false,
            default: Some(default),
        };
        let text = "a".repeat(Row::LIMIT_BYTES);
        let columns = vec![
            field(1, "x", Type::Float, Value::Float(0.0)),
            field(2, "text", Type::Text, Value::Text(text.clone())),
        ];
        let table =
            Table { id: TableId(0), name: "t".into(), key_name: "id".into(), columns, indexes: vec![] };
        let schema = Schema { tables: vec![table], ..Schema::default() };
        let given = Map::from_iter([("x".into(), json!(-0.0)), ("text".into(), json!(text))]);
        let kept = new_row(&schema, "t", given).unwrap().cells.get(ColumnId(1));
        assert!(matches!(kept, Some(Value::Float(zero)) if zero.is_sign_negative()), "{kept:?}");
    }
}
