//! Whether one schema may follow another. Every stored value that no revision discards must
//! stay valid and keep its meaning. The same goes for the arguments of messages and timers that are under way.

use crate::declare::Handler;
use crate::rooms::{HOW_TO_VACATE, is_given_up};
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{Cells, ColumnId, ColumnSet, TableId, Value};

/// `Err` says what would be lost, and what to do instead. For `vacant`, see [`crate::Consent`].
pub fn may_follow(old: &Schema, new: &Schema, vacant: &[TableId]) -> Result<(), String> {
    for table in &old.tables {
        let name = &table.name;
        let evolution = new.evolution(table.id).cloned().unwrap_or_default();
        let known = old.evolution(table.id).map_or(0, |evolution| evolution.revisions.len());
        let reset = evolution.revisions.get(known).map(|it| it.resets.view().columns()).unwrap_or_default();
        match new.table_named(name).or_else(|| new.table(table.id).filter(|_| evolution.is_renamed)) {
            _ if evolution.is_dropped => {}
            None => return Err(stale(name)),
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
            Some(next) => {
                table_may_follow(table, next, reset, evolution.renamed)?;
                owners_may_follow((old, table), (new, next), vacant)?;
            }
        }
    }
    crate::rooms::may_follow(old, new, vacant)
}

fn owners_may_follow(
    (old, was): (&Schema, &Table),
    (new, is): (&Schema, &Table),
    vacant: &[TableId],
) -> Result<(), String> {
    let is_lost =
        |owner: &&TableId| !new.owners(is).contains(owner) && !is_given_up(new, is.id, **owner, vacant);
    let lost = old.owners(was).iter().find(is_lost);
    match lost.and_then(|owner| old.table(*owner)).zip(is.column(ColumnId::PLACE)) {
        Some((owner, place)) => Err(format!(
            "the new type of `{}.{}` cannot hold all its old values, since some may be owned by a `{}`: keep that table \
             among its owners. {HOW_TO_VACATE}",
            is.name, place.name, owner.name
        )),
        None => Ok(()),
    }
}

fn stale(name: &str) -> String {
    format!("`{name}` was compiled against another version of the game than the one running: publish again")
}

/// `former` is what the new key's `.was()` says.
pub(crate) fn key_may_follow(old: &Table, new: &Table, former: Option<&str>) -> Result<(), String> {
    let (from, to) = (&old.key_name, &new.key_name);
    if from == to || former == Some(from) || old.is_event() != new.is_event() {
        return Ok(());
    }
    Err(format!("the key of `{}` is renamed from `{from}` to `{to}`: say so with .was({from:?})", old.name))
}

/// Whether a column of the table `table` replaces `old` rather than continues it. Only a migration can fill such a one.
pub(crate) fn is_retyped(table: &str, old: &Field, new: &Field, migrates: bool) -> Result<bool, String> {
    let Err(why) = type_may_follow(&format!("{table}.{}", new.name), old, new) else { return Ok(false) };
    if old.id == ColumnId::PLACE || new.id == ColumnId::PLACE {
        Err(why)
    } else if old.name != new.name {
        Err(format!("{why}. Or remove the .was(), fill the column in a migrate(...), and drop the old one"))
    } else if migrates {
        Ok(true)
    } else {
        Err(format!("{why}. Or convert the values in a new migrate({table}, ...)"))
    }
}

/// `reset` has the ids whose values the new game discards, and `renamed` those that it may have given other names.
fn table_may_follow(old: &Table, new: &Table, reset: ColumnSet, renamed: ColumnSet) -> Result<(), String> {
    let kept = old.column_ids() & !reset;
    for column in old.columns.iter().filter(|column| kept.contains(column.id)) {
        let name = format!("{}.{}", old.name, column.name);
        let by_id = || new.column(column.id).filter(|_| renamed.contains(column.id));
        column_may_follow(
            &name,
            column,
            new.column_named(&column.name).or_else(by_id).ok_or_else(|| stale(&name))?,
        )?;
    }
    for column in new.columns.iter().filter(|column| !kept.contains(column.id)) {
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

fn type_may_follow(name: &str, old: &Field, new: &Field) -> Result<(), String> {
    contents_may_follow(name, &old.kind, &new.kind)?;
    if !widens(&old.kind, &new.kind) || (old.optional && !new.optional) {
        return Err(format!(
            "the new type of `{name}` cannot hold all its old values: add a new column instead"
        ));
    }
    Ok(())
}

fn column_may_follow(name: &str, old: &Field, new: &Field) -> Result<(), String> {
    type_may_follow(name, old, new)?;
    if old.id != new.id {
        return Err(stale(name));
    }
    if changes_default(old, new) {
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
        if changes_default(old, new) {
            return Err(format!("its parameter `{name}` has another default"));
        }
    }
    let mut added = new.iter().filter(|new| old.iter().all(|old| old.name != new.name));
    match added.find(|added| absent(added).is_none()) {
        Some(added) => Err(format!("its new parameter `{}` needs .default(...) or .optional()", added.name)),
        None => Ok(()),
    }
}

fn changes_default(old: &Field, new: &Field) -> bool {
    absent(old).is_some_and(|was| {
        Some(&was) != absent(new).as_ref() && !new.reads_same(&Cells::new([(new.id, was)]), &Cells::default())
    })
}

/// What a cell that is lacking stands for, if it may be lacking.
pub(crate) fn absent(field: &Field) -> Option<Value> {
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

/// What is inside a struct or an enum is left to `contents_may_follow`, and the tables of owners to `owners_may_follow`.
fn widens(old: &Type, new: &Type) -> bool {
    match (old, new) {
        (Type::Int { min, max }, Type::Int { min: lower, max: higher }) => lower <= min && max <= higher,
        (Type::Int { .. }, Type::Float) => true,
        (Type::List(old), Type::List(new)) => widens(old, new),
        (Type::Place { position, owner }, Type::Place { position: new_position, owner: new_owner }) => {
            position <= new_position && owner.is_some() <= new_owner.is_some()
        }
        (Type::Struct(_), Type::Struct(_)) | (Type::Enum(_), Type::Enum(_)) => true,
        _ => old == new,
    }
}
