//! What a game may declare about its shared tables.

use zonedb_model::TableId;
use zonedb_model::query::{Centre, Operand, QueryDef, Scope};
use zonedb_model::schema::{Extension, Schema};
use zonedb_model::ticks::Schedule;

/// Lists the shared tables in a schema, before the declarations that depend on them are read.
pub(crate) fn declare(schema: &mut Schema, mut tables: Vec<TableId>) {
    tables.sort_unstable();
    schema.extensions.extend((!tables.is_empty()).then_some(Extension::Shared(tables)));
}

/// Refuses whatever would need a shared row to be in a zone, or would let any player change one.
pub(crate) fn check(schema: &Schema) -> Result<(), String> {
    let shared = |id: TableId| schema.table(id).filter(|_| schema.is_shared(id)).map(|table| &table.name);
    for table in &schema.tables {
        if let Some(owner) = schema.owners(table).iter().copied().find_map(shared) {
            return Err(format!(
                "`{}`: `{owner}` is shared, so it owns no rows: refer to it by a t.key()",
                table.name
            ));
        }
    }
    for call in &schema.calls {
        let is_privileged = schema.access().calls.iter().any(|requirement| requirement.name == call.name);
        if let Some(table) = shared(call.table).filter(|_| !is_privileged) {
            return Err(format!(
                "`{}`: it can change the shared table `{table}` for the whole world, so say who may call it, as in \
                 .requires(\"designer\")",
                call.name
            ));
        }
    }
    for query in &schema.queries {
        check_query(schema, query).map_err(|why| format!("`{}`: {why}", query.name))?;
    }
    for tick in schema.ticks() {
        if let Schedule::EveryRow(_, table) = tick.schedule
            && let Some(table) = shared(table)
        {
            return Err(format!(
                "`{}`: `{table}` is shared, and no zone ticks its rows: use everyZone",
                tick.name
            ));
        }
    }
    match schema.presence.and_then(shared) {
        Some(table) => {
            Err(format!("`{table}` is shared, so it cannot have hooks: put them on the players' table"))
        }
        None => Ok(()),
    }
}

/// A query never waits for both the shared shard and a zone, so that a stop of one stalls no query of the other.
fn check_query(schema: &Schema, query: &QueryDef) -> Result<(), &'static str> {
    let mut sources = query.selects.iter().flat_map(|select| &select.sources);
    let is_shared = sources.clone().any(|source| schema.is_shared(source.table));
    if is_shared && !sources.all(|source| schema.is_shared(source.table)) {
        return Err("a query reads either shared tables or others: make two queries");
    }
    let keys = query.selects.iter().filter_map(|select| match select.scope.unordered() {
        Scope::Keys(key)
        | Scope::OwnedBy { key, .. }
        | Scope::Within { centre: Centre::Row { key, .. }, .. } => Some(key),
        _ => None,
    });
    let alternatives = schema.conditions_of(&query.name).flat_map(|conditions| conditions.alternatives());
    for mut operand in keys.chain(alternatives.map(|filter| &filter.value)) {
        while let Operand::Column { table, key, .. } = operand {
            if is_shared || schema.is_shared(*table) {
                return Err(
                    "q.row() neither reads a shared table nor aims a query at one: pass the keys as an argument",
                );
            }
            operand = key;
        }
    }
    Ok(())
}
