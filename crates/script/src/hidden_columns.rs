//! Refuses the filters with which a client could find the value of a column that its query hides.
//!
//! A filter tells how its two sides compare, so either side can give the other away. A client steers its arguments, and
//! through its calls it may steer any column, and so any row that a column names.

use zonedb_model::conditions::Conditions;
use zonedb_model::query::{Filter, Operand, Scope, Select};
use zonedb_model::schema::Schema;

pub(crate) fn check(selects: &[Select], conditions: &[Conditions], schema: &Schema) -> Result<(), String> {
    let plain = selects.iter().flat_map(|select| select.filters.iter().map(move |filter| (select, filter)));
    let further = conditions
        .iter()
        .flat_map(|it| it.clauses.iter().flatten().map(|filter| (&selects[it.select], filter)));
    match plain.chain(further).find_map(|(select, filter)| revealed(filter, select, selects, schema)) {
        Some(name) => Err(format!(
            "a client could find the hidden column `{name}` by changing what a filter compares: show that column, or \
             compare it with a constant, `q.caller` or the column of the same name in the caller's row"
        )),
        None => Ok(()),
    }
}

/// The name of a hidden column that the filter gives away.
fn revealed(filter: &Filter, select: &Select, all: &[Select], schema: &Schema) -> Option<String> {
    let table_of = |id| schema.tables.iter().find(|table| table.id == id).expect("tables are read first");
    let filtered = select.sources.iter().find_map(|source| {
        let table = table_of(source.table);
        let column = table.column_named(&filter.column).filter(|it| !source.columns.contains(it.id))?;
        Some(format!("{}.{}", table.name, column.name))
    });
    let (table, key, column) = match &filter.value {
        Operand::Constant(_) | Operand::Caller => return None,
        Operand::Param(_) => return filtered,
        Operand::Column { table, key, column } => (table_of(*table), &**key, *column),
    };
    let name = &table.column(column)?.name;
    // "Those of my own team" is a rule of the game, and the client must join a team to ask about it.
    if *name == filter.column && !has_argument(key) {
        return None;
    }
    let shows = |it: &Select| it.sources.iter().any(|it| it.table == table.id && it.columns.contains(column));
    let is_shown = shows(select) || all.iter().any(|it| shows(it) && it.scope == Scope::Keys(key.clone()));
    let is_fixed_row = matches!(key, Operand::Constant(_) | Operand::Caller);
    filtered.or_else(|| (!is_shown && !is_fixed_row).then(|| format!("{}.{name}", table.name)))
}

fn has_argument(operand: &Operand) -> bool {
    match operand {
        Operand::Param(_) => true,
        Operand::Column { key, .. } => has_argument(key),
        Operand::Constant(_) | Operand::Caller => false,
    }
}
