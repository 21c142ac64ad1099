//! Whether one schema may follow another. Rows are never rewritten, so every row that was valid must
//! stay valid and keep its meaning. The same goes for the arguments of messages and timers that are under way.

use crate::declare::Handler;
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{ColumnId, Value};

/// `Err` says what would be lost, and what to do instead.
pub fn may_follow(old: &Schema, new: &Schema) -> Result<(), String> {
    for table in &old.tables {
        let name = &table.name;
        match new.table_named(name) {
            None => {
                return Err(format!("table `{name}` is gone, and its rows would be lost: keep exporting it"));
            }
            Some(next) if next.id != table.id => return Err(stale(name)),
            Some(next) if next.is_event() != table.is_event() => {
                return Err(format!(
                    "`{name}` cannot change between a table and an event: keep it, and use a new name"
                ));
            }
            Some(_) if old.is_shared(table.id) != new.is_shared(table.id) => {
                return Err(format!(
                    "table `{name}` cannot change between shared() and table(), since its rows are kept elsewhere: \
                     keep it as it was, and add another"
                ));
            }
            Some(next) => table_may_follow(table, next)?,
        }
    }
    Ok(())
}

fn stale(name: &str) -> String {
    format!("`{name}` was compiled against another version of the game than the one running: publish again")
}

fn table_may_follow(old: &Table, new: &Table) -> Result<(), String> {
    if old.key_name != new.key_name {
        return Err(format!(
            "the key of `{}` is renamed from `{}` to `{}`, and clients hold rows under the old name: keep it",
            old.name, old.key_name, new.key_name
        ));
    }
    for column in &old.columns {
        let name = format!("{}.{}", old.name, column.name);
        match new.column_named(&column.name) {
            None => return Err(format!("column `{name}` is gone, and its values would be lost: keep it")),
            Some(next) => column_may_follow(&name, column, next)?,
        }
    }
    for column in new.columns.iter().filter(|column| old.column_named(&column.name).is_none()) {
        let name = format!("{}.{}", new.name, column.name);
        if column.id == ColumnId::PLACE {
            return Err(format!("`{name}` would place rows that have no place: make a new table"));
        }
        if column.default.is_none() && !column.optional {
            return Err(format!(
                "the rows that exist have no value for the new column `{name}`: add .default(...) or .optional()"
            ));
        }
    }
    Ok(())
}

fn column_may_follow(name: &str, old: &Field, new: &Field) -> Result<(), String> {
    contents_may_follow(name, &old.kind, &new.kind)?;
    if !widens(&old.kind, &new.kind) || (old.optional && !new.optional) {
        return Err(format!(
            "the new type of `{name}` cannot hold all its old values: add a new column instead"
        ));
    }
    if old.id != new.id {
        return Err(stale(name));
    }
    if absent(old).is_some() && absent(old) != absent(new) {
        return Err(format!(
            "a new default for `{name}` would change the rows that rely on the old one: \
             keep it, and give the new value when inserting"
        ));
    }
    Ok(())
}

/// Whether `new` can take the messages, replies and timers of `old` that are under way.
pub(crate) fn handler_may_follow(old: &Handler, new: Option<&Handler>) -> Result<(), String> {
    let new = new.ok_or("it is gone")?;
    if old.is_request && !new.is_request {
        return Err("it is no longer a request".into());
    }
    if let Some(part) = old.parts.iter().find(|part| !new.parts.contains(part)) {
        return Err(format!("its .{part}() is gone"));
    }
    params_may_follow(&old.params, &new.params)
}

/// A parameter keeps its number wherever it is declared, so parameters are matched by name.
fn params_may_follow(old: &[Field], new: &[Field]) -> Result<(), String> {
    for old in old {
        let name = &old.name;
        let new = new.iter().find(|new| new.name == *name);
        let new = new.ok_or_else(|| format!("its parameter `{name}` is gone"))?;
        if new.id != old.id {
            return Err(stale(name));
        }
        contents_may_follow(name, &old.kind, &new.kind)?;
        if !widens(&old.kind, &new.kind) || (old.optional && !new.optional) {
            return Err(format!("the new type of its parameter `{name}` cannot hold all the old values"));
        }
        if absent(old).is_some() && absent(old) != absent(new) {
            return Err(format!("its parameter `{name}` has another default"));
        }
    }
    let mut added = new.iter().filter(|new| old.iter().all(|old| old.name != new.name));
    match added.find(|added| absent(added).is_none()) {
        Some(added) => Err(format!("its new parameter `{}` needs .default(...) or .optional()", added.name)),
        None => Ok(()),
    }
}

/// What a cell that is lacking stands for, if it may be lacking.
fn absent(field: &Field) -> Option<Value> {
    field.default.clone().or(field.optional.then_some(Value::Null))
}

/// Checks what is inside a struct or an enum. Fields follow the same rules as columns, and no variant may go.
fn contents_may_follow(name: &str, old: &Type, new: &Type) -> Result<(), String> {
    match (old.item(), new.item()) {
        (Type::Struct(old), Type::Struct(new)) => fields_may_follow(name, &old.fields, &new.fields),
        (Type::Enum(old), Type::Enum(new)) => old.variants.iter().try_for_each(|old| {
            let name = format!("{name}.{}", old.name);
            match new.variant_named(&old.name) {
                None => {
                    Err(format!("variant `{name}` is gone, and stored values may still have it: keep it"))
                }
                Some(new) if new.id != old.id => Err(stale(&name)),
                Some(new) => fields_may_follow(&name, &old.fields, &new.fields),
            }
        }),
        _ => Ok(()),
    }
}

fn fields_may_follow(owner: &str, old: &[Field], new: &[Field]) -> Result<(), String> {
    for old in old {
        let name = format!("{owner}.{}", old.name);
        match new.iter().find(|new| new.name == old.name) {
            None => return Err(format!("field `{name}` is gone, and its values would be lost: keep it")),
            Some(new) => column_may_follow(&name, old, new)?,
        }
    }
    match new.iter().find(|new| absent(new).is_none() && old.iter().all(|old| old.name != new.name)) {
        Some(added) => Err(format!(
            "the values that exist lack the new field `{owner}.{}`: add .default(...) or .optional()",
            added.name
        )),
        None => Ok(()),
    }
}

/// What is inside a struct or an enum is left to `contents_may_follow`.
fn widens(old: &Type, new: &Type) -> bool {
    match (old, new) {
        (Type::Int { min, max }, Type::Int { min: lower, max: higher }) => lower <= min && max <= higher,
        (Type::List(old), Type::List(new)) => widens(old, new),
        (Type::Place { position, owner }, Type::Place { position: new_position, owner: new_owner }) => {
            position <= new_position && (owner.is_none() || owner == new_owner)
        }
        (Type::Struct(_), Type::Struct(_)) | (Type::Enum(_), Type::Enum(_)) => true,
        _ => old == new,
    }
}
