//! Rows with their columns by name, and the changes that callbacks are told of.

use crate::{Core, Observer, Rows};
use serde::de::DeserializeOwned;
use std::sync::Arc;
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{Cells, CellsRef, ColumnId, ColumnSet, Key, RowId, Value};
use zonedb_protocol::{Subscription, SubscriptionId, json};

/// A row as a query shows it.
#[derive(Clone)]
pub struct Row {
    schema: Arc<Schema>,
    id: RowId,
    cells: Cells,
    shown: ColumnSet,
    /// The index of its query in the schema.
    query: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// The row is now in the result: it is new, or has come to match.
    Insert(Row),
    Update {
        old: Row,
        new: Row,
    },
    /// The row has left the result. It may still exist.
    Delete(Row),
    /// The game emitted an event that the query matches. Its name is the row's `table`, and it is never in the result.
    Event(Row),
}

impl Change {
    /// The row as it now is, or last was, or else the event.
    pub fn row(&self) -> &Row {
        let (Self::Insert(row) | Self::Update { new: row, .. } | Self::Delete(row) | Self::Event(row)) = self;
        row
    }
}

impl Row {
    fn new(schema: &Arc<Schema>, query: &str, id: RowId, cells: CellsRef) -> Self {
        let query = schema.queries.iter().position(|it| it.name == query);
        let shown = query.map_or(cells.columns(), |index| schema.queries[index].columns(id.table()));
        Self { schema: schema.clone(), id, cells: cells.to_cells(), shown, query }
    }

    /// Whether the query that brought this row shows a table of that name.
    pub(crate) fn query_shows(&self, table: &str) -> bool {
        self.query.is_some_and(|index| shows(&self.schema, &self.schema.queries[index], table))
    }

    /// The columns of its table.
    pub(crate) fn columns(&self) -> &[Field] {
        self.schema.table(self.id.table()).map_or(&[], |table| &table.columns)
    }

    /// The name of the column that says where it is.
    pub(crate) fn place_name(&self) -> Option<&str> {
        Some(&self.schema.table(self.id.table())?.column(ColumnId::PLACE)?.name)
    }

    /// Whether rows of more than one table can own those of its table.
    pub(crate) fn has_several_owners(&self) -> bool {
        self.schema.table(self.id.table()).is_some_and(|table| self.schema.has_several_owners(table))
    }

    pub(crate) fn game_has(&self, table: &str) -> bool {
        self.schema.table_named(table).is_some()
    }

    pub fn id(&self) -> RowId {
        self.id
    }

    pub fn table(&self) -> &str {
        json::table_name(&self.schema, self.id)
    }

    pub fn key(&self) -> Key {
        self.id.key()
    }

    /// `None` if the query does not show such a column.
    pub fn get(&self, column: &str) -> Option<Value> {
        let column = self.schema.table(self.id.table())?.column_named(column)?;
        (self.shown | self.cells.view().columns())
            .contains(column.id)
            .then(|| column.kind.widened(column.read(&self.cells)))
    }

    /// The key and the columns by name, with points in metres.
    pub fn to_json(&self) -> serde_json::Value {
        json::row_to_json(&self.schema, self.id, self.cells.view(), self.shown).into()
    }

    /// Into a struct of the caller's, by way of `to_json`.
    pub fn parse<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_value(self.to_json())
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        (self.id, &self.cells) == (other.id, &other.cells)
    }
}

impl std::fmt::Debug for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.table(), self.to_json())
    }
}

fn shows(schema: &Schema, query: &QueryDef, table: &str) -> bool {
    let mut sources = query.selects.iter().flat_map(|select| &select.sources);
    schema.table_named(table).is_some_and(|table| sources.any(|source| source.table == table.id))
}

/// Whether the subscription goes on or still has rows, and its query shows no table of that name.
pub(super) fn lacks_table(core: &Core, subscription: SubscriptionId, table: &str) -> bool {
    let schema = core.schema_of_results();
    let wanted = || core.wanted(subscription).map(|wanted| &*wanted.query);
    let query = result(core, subscription).map(|(query, _)| query).or_else(wanted);
    query.and_then(|name| schema.query_named(name)).is_some_and(|query| !shows(schema, query, table))
}

/// A subscription's rows, with the name of its query. One that has failed keeps them until the next frame, as its callback does.
fn result(core: &Core, id: SubscriptionId) -> Option<(&str, &Rows)> {
    core.results().find(|(it, _)| it.id == id).map(|(subscription, rows)| (&*subscription.query, rows))
}

/// By key.
pub(super) fn all(core: &Core, subscription: SubscriptionId) -> Vec<Row> {
    let Some((query, rows)) = result(core, subscription) else { return Vec::new() };
    let row = |(id, cells)| Row::new(core.schema_of_results(), query, id, cells);
    let mut rows: Vec<_> = rows.iter().map(row).collect();
    rows.sort_unstable_by_key(Row::id);
    rows
}

/// One table's rows in the order of the query's `.orderBy()`, or by key if it has none.
pub(super) fn sorted(core: &Core, subscription: SubscriptionId, table: &str) -> Vec<Row> {
    let (schema, mut rows) = (core.schema_of_results(), all(core, subscription));
    rows.retain(|row| row.table() == table);
    let query = result(core, subscription).and_then(|(query, _)| schema.query_named(query));
    let key = schema.table_named(table).and_then(|table| Some(query?.order(table.id)?.of(table)));
    if let Some(key) = key {
        rows.sort_by_cached_key(|row| key.rank(row.id, &row.cells));
    }
    rows
}

pub(super) fn one(core: &Core, subscription: SubscriptionId, table: &str, key: Key) -> Option<Row> {
    let schema = core.schema_of_results();
    let id = RowId::new(schema.table_named(table)?.id, key);
    let (query, rows) = result(core, subscription)?;
    Some(Row::new(schema, query, id, rows.get(id)?))
}

/// Keeps a frame's changes until it has been applied whole.
#[derive(Default)]
pub(super) struct Changes {
    /// The schema and the query of the rows that are being reported.
    source: Option<(Arc<Schema>, String)>,
    list: Vec<(SubscriptionId, Change)>,
}

impl Observer for Changes {
    const ROWS: bool = true;
    const OPS: bool = false;

    fn result(&mut self, subscription: &Subscription, schema: &Arc<Schema>) {
        self.source = Some((schema.clone(), subscription.query.clone()));
    }

    fn row(&mut self, subscription: SubscriptionId, id: RowId, old: Option<CellsRef>, new: Option<CellsRef>) {
        let (schema, query) = self.source.as_ref().expect("the core names a result before its rows");
        let row = |cells| Row::new(schema, query, id, cells);
        let change = match (old.map(row), new.map(row)) {
            (Some(old), Some(new)) => Some(Change::Update { old, new }),
            (old, new) => new.map(Change::Insert).or(old.map(Change::Delete)),
        };
        self.list.extend(change.map(|change| (subscription, change)));
    }

    fn event(&mut self, subscription: SubscriptionId, id: RowId, cells: CellsRef) {
        let (schema, query) = self.source.as_ref().expect("the core names a result before its events");
        self.list.push((subscription, Change::Event(Row::new(schema, query, id, cells))));
    }
}

impl Changes {
    pub fn of(&self, wanted: SubscriptionId) -> impl Iterator<Item = &Change> {
        self.list.iter().filter(move |(id, _)| *id == wanted).map(|(_, change)| change)
    }
}
