//! Refuses the filters with which a client could find a value that its query does not show it.
//!
//! A filter tells how its two sides compare, so either side can give the other away. A client steers its arguments, and
//! through its calls it may steer any column. So unless one side is fixed, the client must be entitled to both.

use zonedb_model::query::{Centre, Filter, Operand, QueryDef, Scope, Select, Source, Test};
use zonedb_model::schema::{Schema, Table};
use zonedb_model::{ColumnId, TableId};

pub(crate) fn check(schema: &Schema) -> Result<(), String> {
    for query in &schema.queries {
        for select in (0..query.selects.len()).map(|index| Reader { schema, query, index }) {
            if let Some(name) = select.clauses().flatten().find_map(|filter| select.revealed(filter)) {
                return Err(format!(
                    "`{}`: a client could find the hidden column `{name}` by changing what a filter compares: show that \
                     column, or compare it with a constant or `q.caller`. To show a column of a `q.row()`, select that row \
                     with .keys() and no filter, or centre the view on it",
                    query.name
                ));
            }
        }
    }
    Ok(())
}

/// Reads the select at `index` of a query.
#[derive(Clone, Copy)]
struct Reader<'a> {
    schema: &'a Schema,
    query: &'a QueryDef,
    index: usize,
}

impl<'a> Reader<'a> {
    fn select(self) -> &'a Select {
        &self.query.selects[self.index]
    }

    fn table(self, id: TableId) -> &'a Table {
        self.schema.tables.iter().find(|table| table.id == id).expect("a query reads tables of its schema")
    }

    /// A row must pass one filter of each.
    fn clauses(self) -> impl Iterator<Item = &'a [Filter]> {
        let further = self.schema.conditions(&self.query.name, self.index).into_iter();
        self.select().filters.chunks(1).chain(further.flat_map(|it| &it.clauses).map(Vec::as_slice))
    }

    /// The name of a column that the filter gives away.
    fn revealed(self, filter: &Filter) -> Option<String> {
        let hidden = |source: &Source| {
            let column = self.table(source.table).column_named(&filter.column)?.id;
            (!source.columns.contains(column)).then_some((source.table, column))
        };
        let filtered = self.select().sources.iter().find_map(hidden);
        let (table, column) = match &filter.value {
            Operand::Constant(_) | Operand::Caller => None,
            Operand::Param(_) => filtered,
            Operand::Column { table, key, column } => {
                filtered.or((!self.may_know(*table, key, *column)).then_some((*table, *column)))
            }
        }?;
        Some(format!("{}.{}", self.table(table).name, self.table(table).column(column)?.name))
    }

    /// Whether the client is entitled to a column of one row.
    fn may_know(self, table: TableId, key: &Operand, column: ColumnId) -> bool {
        let reads_table = |select: &Select| select.sources.iter().any(|source| source.table == table);
        let Some(index) = self.query.selects.iter().position(reads_table) else {
            return *key == Operand::Caller;
        };
        // The client looks through the eyes of its own row, or of the one that this names as its view's centre.
        let is_viewer = *key == Operand::Caller || comes_from_caller(key) && self.is_centred_on(table, key);
        self.query.columns(table).contains(column)
            && (is_viewer || Self { index, ..self }.always_sends(table, key, column, index == self.index))
    }

    fn is_centred_on(self, table: TableId, key: &Operand) -> bool {
        let row = Centre::Row { table, key: key.clone() };
        matches!(self.select().scope.unordered(), Scope::Within { centre, .. } if *centre == row)
    }

    /// Whether the select has that row whenever its column is not null. A centre without a position is in no circle, which
    /// matters unless the filter `is_own`, and so has no rows to test then.
    fn always_sends(self, table: TableId, key: &Operand, column: ColumnId, is_own: bool) -> bool {
        let Select { scope, only, .. } = self.select();
        let is_in_scope = match scope.unordered() {
            Scope::Keys(keys) => keys == key,
            Scope::Within { nearest: None, .. } => is_own && self.is_centred_on(table, key),
            _ => false,
        };
        let has_cursor =
            self.schema.conditions(&self.query.name, self.index).is_some_and(|it| it.after.is_some());
        let is_cut = only.is_some() || has_cursor || scope.order().is_some_and(|order| order.limit.is_some());
        let itself = Operand::Column { table, key: key.clone().into(), column };
        let passes = |filter: &Filter| {
            matches!(filter.test, Test::Equal | Test::AtMost | Test::AtLeast)
                && filter.value == itself
                && self.table(table).column_named(&filter.column).is_some_and(|it| it.id == column)
        };
        is_in_scope && !is_cut && self.clauses().all(|clause| clause.iter().any(passes))
    }
}

fn comes_from_caller(operand: &Operand) -> bool {
    match operand {
        Operand::Caller => true,
        Operand::Column { key, .. } => comes_from_caller(key),
        Operand::Constant(_) | Operand::Param(_) => false,
    }
}
