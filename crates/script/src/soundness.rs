//! Checks a game that is about to be published against the rules that servers rely on.
//!
//! `js/zonedb.js` checks many of them too, and can name the line. But it runs in the game's own engine, where the game
//! or any package that it imports can change a declaration afterwards. So nothing rests on those checks.

use crate::declare::Declared;
use zonedb_model::conditions::{Conditions, Cursor};
use zonedb_model::query::{Centre, Operand, Scope, Select};
use zonedb_model::schema::{Enum, Extension, Field, Schema, Table, Type};
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{ColumnId, FastSet, Key, Point, TableId, Value};

const YEAR_MS: u64 = 365 * 86_400_000;

/// The error is for the game's developer.
pub(crate) fn check(declared: &Declared, previous: &Schema) -> Result<(), String> {
    let schema = &declared.schema;
    let mut names = FastSet::default();
    let mut judge = |name: &str, verdict: Result<(), String>| {
        let is_new = names.insert(name.to_owned()) && !name.contains(':');
        let verdict = verdict.and(need(is_new, "each export needs a name of its own, without a colon"));
        verdict.map_err(|why| format!("`{name}`: {why}"))
    };
    for table in schema.declared_tables() {
        judge(&table.name, check_table(schema, table, previous))?;
    }
    for ((table, name), keeps) in &declared.migrations {
        let is_column =
            |name: &String| schema.table(*table).is_some_and(|it| it.column_named(name).is_some());
        judge(
            name,
            has_rows(schema, *table)
                .and(need(keeps.iter().all(is_column), "`keeps` may name only its table's columns")),
        )?;
    }
    for call in &schema.calls {
        judge(&call.name, has_rows(schema, call.table).and(check_fields(&call.params)))?;
    }
    for handler in declared.handlers.iter().filter(|handler| !handler.is_alias()) {
        judge(&handler.name, check_fields(&handler.params))?;
    }
    for query in &schema.queries {
        let selects = query.selects.iter().enumerate().try_for_each(|(index, select)| {
            check_select(schema, select, schema.conditions(&query.name, index))
        });
        judge(&query.name, selects.and(check_fields(&query.params)))?;
    }
    for tick in schema.ticks() {
        judge(&tick.name, check_schedule(schema, tick.schedule))?;
    }
    crate::rooms::check(schema)?;
    schema.presence.map_or(Ok(()), |table| has_rows(schema, table))
}

fn need(condition: bool, rule: &str) -> Result<(), String> {
    if condition { Ok(()) } else { Err(rule.into()) }
}

fn are_distinct<'a>(mut names: impl Iterator<Item = &'a String>) -> bool {
    let mut seen = FastSet::default();
    names.all(|name| seen.insert(name))
}

fn has_rows(schema: &Schema, id: TableId) -> Result<(), String> {
    match schema.table(id).filter(|table| table.is_event()) {
        Some(event) => Err(format!("`{}` is an event, where a table is needed", event.name)),
        None => Ok(()),
    }
}

fn check_table(schema: &Schema, table: &Table, previous: &Schema) -> Result<(), String> {
    let old = previous.table(table.id);
    let names = table.columns.iter().map(|column| &column.name).chain([&table.key_name]);
    need(are_distinct(names), "each column needs a name of its own")?;
    // A column that is already there cannot be held against the game.
    let is_new = |column: &&Field| old.is_none_or(|old| !old.columns.contains(column));
    table.columns.iter().filter(is_new).try_for_each(check_field)?;
    let place = table.column(ColumnId::PLACE).map(|column| &column.kind);
    if old.is_none() {
        need(place.is_none() || !schema.is_shared(table.id), "a shared table has no place")?;
    }
    let had = |owner: &&TableId| old.is_some_and(|old| previous.owners(old).contains(owner));
    schema.owners(table).iter().filter(|owner| !had(owner)).try_for_each(|owner| has_rows(schema, *owner))?;
    let lists_owners = |it: &Extension| matches!(it, Extension::Owners(id, _) if *id == table.id);
    need(
        matches!(place, Some(Type::Place { owner: Some(one), .. }) if schema.owners(table).contains(one))
            || !schema.extensions.iter().any(lists_owners),
        "only a t.owner() or t.positionOrOwner() has owners",
    )?;
    let is_positioned = matches!(place, Some(Type::Place { position: true, .. })) && !table.is_event();
    if let Some(precision_mm) = schema.precision_mm(table.id) {
        need(is_positioned, "only a table's position can have a .precision(), and not an event's")?;
        need(
            [1, 10, 100, 1000].contains(&precision_mm),
            ".precision() takes 0.001, 0.01, 0.1 or 1, in metres",
        )?;
    }
    for extension in &schema.extensions {
        if let Extension::VisibleAcross(id, reach_mm) = *extension
            && id == table.id
        {
            need(is_positioned, "only a table with a t.position() can be visible across borders")?;
            need(
                (1..=Point::LIMIT_MM).contains(&reach_mm),
                ".visibleAcross() takes a distance in metres, above 0",
            )?;
        }
    }
    Ok(())
}

fn check_fields(fields: &[Field]) -> Result<(), String> {
    need(are_distinct(fields.iter().map(|field| &field.name)), "each field needs a name of its own")?;
    fields.iter().try_for_each(check_field)
}

fn check_field(field: &Field) -> Result<(), String> {
    check_type(&field.kind).map_err(|why| format!("`{}`: {why}", field.name))
}

fn check_type(kind: &Type) -> Result<(), String> {
    let depth = Value::DEPTH_LIMIT;
    need(
        kind.is_storable(),
        &format!("no list holds lists, and lists, structs and enums may nest {depth} deep"),
    )?;
    match kind {
        Type::Int { min, max } => need(
            min <= max && min.unsigned_abs().max(max.unsigned_abs()) < Key::LIMIT,
            "t.int takes a least and a greatest integer",
        ),
        Type::Place { position, owner } => {
            need(*position || owner.is_some(), "a place is a position or an owner")
        }
        Type::List(item) => {
            need(!matches!(**item, Type::Place { .. }), "no list holds places").and(check_type(item))
        }
        Type::Struct(declared) => {
            need(!declared.fields.is_empty(), "a struct needs a field").and(check_fields(&declared.fields))
        }
        Type::Enum(choices) => check_enum(choices),
        _ => Ok(()),
    }
}

fn check_enum(Enum { variants, .. }: &Enum) -> Result<(), String> {
    let has_names = !variants.is_empty() && are_distinct(variants.iter().map(|variant| &variant.name));
    need(has_names, "an enum has one name or more, and each once")?;
    let mut fields = variants.iter().flat_map(|variant| &variant.fields);
    need(fields.all(|field| field.name != Enum::TAG), "no field of a variant may be named `kind`")?;
    variants.iter().try_for_each(|variant| check_fields(&variant.fields))
}

fn check_schedule(schema: &Schema, schedule: Schedule) -> Result<(), String> {
    let (Schedule::EveryZone(Interval(ms)) | Schedule::EveryRow(Interval(ms), _)) = schedule else {
        return Ok(());
    };
    need(
        (1..=YEAR_MS).contains(&ms),
        "a tick's interval is a whole number of milliseconds, from 1 to a year",
    )?;
    if let Schedule::EveryRow(_, table) = schedule { has_rows(schema, table) } else { Ok(()) }
}

fn check_select(schema: &Schema, select: &Select, conditions: Option<&Conditions>) -> Result<(), String> {
    need(!select.sources.is_empty(), "q.from() needs one table or more")?;
    let order = select.scope.order();
    let mut plain: Vec<&Operand> = select.filters.iter().map(|filter| &filter.value).collect();
    plain.extend(select.only.iter().chain(order.and_then(|order| order.limit.as_ref())));
    match select.scope.unordered() {
        Scope::Within { centre, radius, nearest } => {
            let point = if let Centre::Point(point) = centre { Some(point) } else { None };
            plain.extend(point.into_iter().chain([radius]).chain(nearest));
        }
        Scope::Rect { min, max } => plain.extend([min, max]),
        _ => {}
    }
    if let Some(Cursor { value, key }) = conditions.and_then(|it| it.after.as_ref()) {
        need(order.is_some() && select.sources.len() == 1, ".after() needs one table, and an .orderBy()")?;
        plain.extend([value, key]);
    }
    let reads_column = plain.iter().any(|operand| matches!(operand, Operand::Column { .. }));
    need(
        !reads_column,
        "only .ownedBy(), .keys(), .of(table, key), filters and q.row() take a column of q.row()",
    )?;
    for source in &select.sources {
        let Some((table, order)) = schema.table(source.table).zip(order) else { continue };
        let is_sortable = |column: &Field| {
            source.columns.contains(column.id)
                && matches!(column.kind, Type::Int { .. } | Type::Float | Type::Key | Type::Text)
        };
        need(
            table.column_named(&order.column).map_or(order.column == table.key_name, is_sortable),
            ".orderBy() needs a number, a key or a string that each of its tables has and shows",
        )?;
    }
    let filters = select.filters.iter().chain(conditions.into_iter().flat_map(Conditions::alternatives));
    Select { filters: filters.cloned().collect(), ..select.clone() }.check(schema)
}
