//! Bindings for the TypeScript client: types only, since the client reads the schema from the server.

use super::names::{Compounds, Scope, inner_fields};
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{Enum, Field, Schema, Table, Type};
use zonedb_model::{ColumnSet, TableId};

/// Whether a value is read from a row, or given as an argument. Only a given one may leave out fields.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Read,
    Given,
}

/// The text of one TypeScript module.
pub fn bindings(schema: &Schema) -> String {
    let names = &Compounds::new(schema, &mut Scope::new(["Tables", "Events", "Game", "Omit", "Uint8Array"]));
    let types: String = names
        .iter()
        .map(|(of, name)| format!("export type {name} = {};\n\n", spelt_out(names, of, Use::Read)))
        .collect();
    let table = |table: &Table| format!("  {}: {};\n", name(&table.name), row(names, schema, table));
    let tables: String = schema.tables.iter().filter(|it| !it.is_event()).map(table).collect();
    let mut events: String = schema.tables.iter().filter(|it| it.is_event()).map(table).collect();
    if !events.is_empty() {
        events = format!("export interface Events {{\n{events}}}\n\n");
    }
    let calls: String = schema
        .calls
        .iter()
        .map(|call| format!("    {}: {};\n", name(&call.name), arguments(names, &call.params)))
        .collect();
    let queries: String = schema.queries.iter().map(|each| query(names, schema, each)).collect();
    format!(
        "// Written by `zonedb generate`, and by `zonedb dev` on every save. Change the game, not this file.

import * as zonedb from \"zonedb-client\";

{types}export interface Tables {{
{tables}}}

{events}export type Game = {{
  calls: {{
{calls}  }};
  queries: {{
{queries}  }};
}};

export const connect = (options?: zonedb.Options) => zonedb.connect<Game>(options);
"
    )
}

fn query(names: &Compounds, schema: &Schema, query: &QueryDef) -> String {
    let group = |is_event: bool| -> String {
        let sources = query.selects.iter().flat_map(|select| &select.sources);
        let tables = sources.filter_map(|source| Some((schema.table(source.table)?, source.columns)));
        tables
            .filter(|(table, _)| table.is_event() == is_event)
            .map(|(table, columns)| shown(table, columns))
            .collect()
    };
    let (name, args, tables, mut events) =
        (name(&query.name), arguments(names, &query.params), group(false), group(true));
    if !events.is_empty() {
        events = format!("      events: {{\n{events}      }};\n");
    }
    format!("    {name}: {{\n      args: {args};\n      tables: {{\n{tables}      }};\n{events}    }};\n")
}

fn shown(table: &Table, columns: ColumnSet) -> String {
    let hidden = table.columns.iter().filter(|column| !columns.contains(column.id));
    let hidden: Vec<_> = hidden.map(|column| format!("{:?}", column.name)).collect();
    let whole = format!("{}[{:?}]", if table.is_event() { "Events" } else { "Tables" }, table.name);
    let row = if hidden.is_empty() { whole } else { format!("Omit<{whole}, {}>", hidden.join(" | ")) };
    format!("        {}: {row};\n", name(&table.name))
}

fn row(names: &Compounds, schema: &Schema, table: &Table) -> String {
    let column = |column: &Field| match column.kind {
        Type::Place { .. } => {
            format!("{}: {}", name(&column.name), place(names, schema, table, &column.kind))
        }
        _ => member(names, column, Use::Read),
    };
    let key = format!("{}: zonedb.Key", name(&table.key_name));
    object((!table.is_event()).then_some(key).into_iter().chain(table.columns.iter().map(column)))
}

/// The type of a table's place, which names the tables of its rooms, and those of its owners if there are several.
fn place(names: &Compounds, schema: &Schema, table: &Table, of: &Type) -> String {
    let one_of = |ids: &[TableId]| {
        Vec::from_iter(ids.iter().filter_map(|id| Some(format!("{:?}", schema.table(*id)?.name)))).join(" | ")
    };
    let outside = match *of {
        Type::Place { position, .. } if schema.has_several_owners(table) => {
            let point = if position { "zonedb.Point | " } else { "" };
            format!("{point}zonedb.OwnedBy<{}>", one_of(schema.owners(table)))
        }
        _ => kind(names, of, Use::Read),
    };
    match schema.rooms_for(table.id) {
        [] => outside,
        rooms => format!("zonedb.Outside<{outside}> | zonedb.InRoom<{}>", one_of(rooms)),
    }
}

fn arguments(names: &Compounds, params: &[Field]) -> String {
    object(params.iter().map(|param| member(names, param, Use::Given)))
}

/// The definition of a struct or an enum.
fn spelt_out(names: &Compounds, of: &Type, usage: Use) -> String {
    let members =
        |fields: &[Field]| fields.iter().map(|field| member(names, field, usage)).collect::<Vec<_>>();
    let Type::Enum(choices) = of else { return object(inner_fields(of).flat_map(members)) };
    let variants = choices.variants.iter().map(|variant| match format!("{:?}", variant.name) {
        text if choices.is_plain() => text,
        text => object(std::iter::once(format!("{}: {text}", Enum::TAG)).chain(members(&variant.fields))),
    });
    variants.collect::<Vec<_>>().join(" | ")
}

fn is_omissible(field: &Field) -> bool {
    field.optional || field.default.is_some()
}

fn has_omissible(of: &Type) -> bool {
    inner_fields(of.item()).flatten().any(|field| is_omissible(field) || has_omissible(&field.kind))
}

fn object(members: impl Iterator<Item = String>) -> String {
    let members = members.collect::<Vec<_>>().join("; ");
    if members.is_empty() { "{}".into() } else { format!("{{ {members} }}") }
}

fn member(names: &Compounds, field: &Field, usage: Use) -> String {
    let mark = if usage == Use::Given && is_omissible(field) { "?" } else { "" };
    format!(
        "{}{mark}: {}{}",
        name(&field.name),
        kind(names, &field.kind, usage),
        if field.optional { " | null" } else { "" }
    )
}

fn name(name: &str) -> String {
    let plain =
        name.starts_with(char::is_alphabetic) && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    if plain { name.into() } else { format!("{name:?}") }
}

fn kind(names: &Compounds, of: &Type, usage: Use) -> String {
    match of {
        Type::Bool => "boolean".into(),
        Type::Int { .. } | Type::Float => "number".into(),
        Type::Text => "string".into(),
        Type::Bytes => "Uint8Array".into(),
        Type::Key => "zonedb.Key".into(),
        Type::Point | Type::Place { owner: None, .. } => "zonedb.Point".into(),
        Type::Place { position: false, .. } => "zonedb.Owned".into(),
        Type::Place { .. } => "zonedb.Point | zonedb.Owned".into(),
        Type::List(item) => format!("{}[]", kind(names, item, usage)),
        _ if usage == Use::Given && has_omissible(of) => {
            format!("({})", spelt_out(names, names.first_use(of), usage))
        }
        Type::Struct(_) | Type::Enum(_) => names.name(of).into(),
    }
}

#[cfg(test)]
mod tests {
    use zonedb_script::{Sources, compile};

    /// The bug clients-720. The inner enum has another name in each place where the struct is used.
    #[test]
    fn a_struct_that_is_used_twice_may_hold_a_type_that_is_not_exported() {
        let game = r#"import { call, t, table } from "zonedb";
            export const Slot = t.struct({ count: t.u16().default(1), rarity: t.enum("common", "rare") });
            export const mule = table({ id: t.key(), bags: t.list(Slot).default([]) });
            export const load = call(mule, { slot: Slot }, () => {});"#;
        let text = super::bindings(&compile(&Sources::single(game), None).unwrap().schema);
        assert!(text.contains(r#"export type MuleBagsRarity = "common" | "rare";"#), "{text}");
        assert!(text.contains("slot: ({ count?: number; rarity: MuleBagsRarity })"), "{text}");
    }
}
