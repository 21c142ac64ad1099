//! Finds the keys that a row names.

use crate::minting::is_loadable;
use crate::schema::{Field, Table, Type};
use crate::{Cells, Key, Value};

/// Visits each minted key that a row names: its own, its owner's or its room's, and those in its columns at any depth.
pub fn each_key(table: &Table, key: Option<Key>, cells: &Cells, mut visit: impl FnMut(Key)) {
    let mut visit = |key: Key| {
        if is_loadable(&key) {
            visit(key);
        }
    };
    key.into_iter().for_each(&mut visit);
    keys_in_fields(&table.columns, cells, &mut visit);
}

/// Visits every key in these fields, minted or not.
pub fn keys_in_fields(fields: &[Field], cells: &Cells, visit: &mut dyn FnMut(Key)) {
    for field in fields {
        if let Type::Key | Type::Place { .. } | Type::Struct(_) | Type::Enum(_) = field.kind.item() {
            keys_in_value(&field.kind, &field.read(cells), visit);
        }
    }
}

fn keys_in_value(kind: &Type, value: &Value, visit: &mut dyn FnMut(Key)) {
    match (kind, value) {
        (Type::Key, Value::Int(key)) => visit(Key(*key as u64)),
        (_, Value::Row(row) | Value::InRoom(row, _)) => visit(row.key()),
        (Type::List(kind), Value::List(items)) => {
            items.iter().for_each(|item| keys_in_value(kind, item, visit))
        }
        (Type::Struct(declared), Value::Struct(cells)) => keys_in_fields(&declared.fields, cells, visit),
        (Type::Enum(choices), Value::Variant(id, cells)) => {
            if let Some(variant) = choices.variants.iter().find(|variant| variant.id == *id) {
                keys_in_fields(&variant.fields, cells, visit);
            }
        }
        _ => {}
    }
}
