//! A query with its arguments filled in: all that a stream needs to know of it.

use crate::Limits;
use serde::Serialize;
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use std::cmp::Ordering;
use zonedb_model::query::{self, Operand, QueryDef, Test};
use zonedb_model::schema::{self, Field, Schema};
use zonedb_model::{Cells, ColumnSet, Grid, Key, Point, Rect, RowId, Sieve, TableId, Value, codec};
use zonedb_protocol::{Error, ErrorCode, Subscription};

pub struct Plan {
    pub selections: Vec<Selection>,
    /// Equal for plans that match the same rows and show the same columns. Clients cannot compute it.
    pub fingerprint: u64,
    /// It has no aim: what it matches never moves.
    pub is_fixed: bool,
}

impl Plan {
    pub fn anchors(&self) -> impl Iterator<Item = RowId> {
        self.selections.iter().flat_map(Selection::anchors).copied()
    }

    pub fn most_zones(&self, grid: &Grid) -> usize {
        self.selections.iter().map(|selection| selection.most_zones(grid)).sum()
    }

    pub fn has_anchor(&self, row: RowId) -> bool {
        self.selections.iter().any(|selection| selection.anchors().binary_search(&row).is_ok())
    }
}

#[derive(Serialize)]
pub struct Selection {
    pub scope: Scope,
    pub tables: SmallVec<[TableId; 8]>,
    /// One for each of `tables`.
    rules: SmallVec<[Rule; 4]>,
    pub is_filtered: bool,
    /// Those of `tables` whose ids are below 256, a bit each.
    table_bits: [u64; 4],
}

#[derive(Serialize)]
pub enum Scope {
    Within { centre: Centre, radius: i32, nearest: Option<usize> },
    Rect(Rect),
    Keys(SmallVec<[RowId; 2]>),
    OwnedBy(RowId),
}

#[derive(Clone, Copy, Serialize)]
pub enum Centre {
    Point(Point),
    Row(RowId),
}

#[derive(Serialize)]
struct Rule {
    columns: ColumnSet,
    filters: Vec<(Field, Test, Value)>,
}

impl Selection {
    /// The rows whose whereabouts decide what this selection reads.
    pub fn anchors(&self) -> &[RowId] {
        match &self.scope {
            Scope::Within { centre: Centre::Row(row), .. } | Scope::OwnedBy(row) => std::slice::from_ref(row),
            Scope::Keys(rows) => rows,
            Scope::Within { .. } | Scope::Rect(_) => &[],
        }
    }

    /// What to mirror in the zones of its area.
    pub fn sieve(&self) -> Sieve {
        match self.scope {
            Scope::Keys(_) => Sieve::default(),
            _ => Sieve::of(self.tables.iter().copied()),
        }
    }

    /// The row that its area is centred on, and its radius.
    pub fn walks_with(&self) -> Option<(RowId, i32)> {
        if let Scope::Within { centre: Centre::Row(row), radius, .. } = self.scope {
            Some((row, radius))
        } else {
            None
        }
    }

    /// How many zones its area can overlap, wherever it is aimed.
    fn most_zones(&self, grid: &Grid) -> usize {
        match self.scope {
            Scope::Rect(area) => grid.shards_in(area).count(),
            Scope::Within { radius, .. } => {
                let across = (2 * radius as usize).div_ceil(grid.zone_mm as usize) + 1;
                across.min(grid.columns.into()) * across.min(grid.rows.into())
            }
            Scope::Keys(_) | Scope::OwnedBy(_) => 0,
        }
    }

    pub fn nearest(&self) -> Option<usize> {
        if let Scope::Within { nearest, .. } = self.scope { nearest } else { None }
    }

    #[inline]
    pub fn reads(&self, id: RowId) -> bool {
        match self.table_bits.get(usize::from(id.table().0 / 64)) {
            Some(bits) => bits >> (id.table().0 % 64) & 1 == 1,
            None => self.tables.contains(&id.table()),
        }
    }

    /// The columns that the client gets of a row that this selection reads.
    #[inline]
    pub fn columns(&self, id: RowId) -> ColumnSet {
        self.rule(id).columns
    }

    #[inline]
    pub fn passes(&self, id: RowId, cells: &Cells) -> bool {
        !self.is_filtered
            || self
                .rule(id)
                .filters
                .iter()
                .all(|(field, test, value)| holds(&field.read(cells), *test, value))
    }

    /// Whether a change of these columns can alter what `passes` says.
    #[inline]
    pub fn filters_on(&self, id: RowId, columns: ColumnSet) -> bool {
        self.rule(id).filters.iter().any(|(field, _, _)| columns.contains(field.id))
    }

    #[inline]
    fn rule(&self, id: RowId) -> &Rule {
        &self.rules[self.tables.iter().position(|table| *table == id.table()).expect("the table is read")]
    }
}

fn holds(cell: &Value, test: Test, value: &Value) -> bool {
    let order = match (cell, value) {
        (Value::Int(cell), Value::Int(value)) => Some(cell.cmp(value)),
        (Value::Text(cell), Value::Text(value)) => Some(cell.cmp(value)),
        _ => cell.as_number().zip(value.as_number()).and_then(|(cell, value)| cell.partial_cmp(&value)),
    };
    match test {
        Test::Equal | Test::NotEqual => order.map_or(cell == value, Ordering::is_eq) == (test == Test::Equal),
        Test::Less => order.is_some_and(Ordering::is_lt),
        Test::AtMost => order.is_some_and(Ordering::is_le),
        Test::Greater => order.is_some_and(Ordering::is_gt),
        Test::AtLeast => order.is_some_and(Ordering::is_ge),
    }
}

/// Makes plans for one caller.
pub struct Planner<'a> {
    pub schema: &'a Schema,
    pub limits: &'a Limits,
    pub seal_key: &'a [u8; 16],
    pub caller: Key,
}

impl Planner<'_> {
    pub fn plan(&self, subscription: &Subscription) -> Result<Plan, Error> {
        let Subscription { query: name, args, .. } = subscription;
        let unknown = || Error::new(ErrorCode::UnknownName, format!("the game has no query `{name:.64}`"));
        let query = self.schema.query_named(name).ok_or_else(unknown)?;
        schema::check(&query.params, args).map_err(bad)?;
        let binding = Binding { planner: self, query, args };
        let selections =
            query.selects.iter().map(|select| binding.selection(select)).collect::<Result<Vec<_>, _>>()?;
        let mut definition = codec::encode(&selections);
        // A client decodes structs and enums by their types, so it needs its rows again when those change.
        self.schema.compound_types_shown(query).for_each(|kind| codec::append(kind, &mut definition));
        let fingerprint = SipHasher13::new_with_key(self.seal_key).hash(&definition);
        let is_fixed = selections
            .iter()
            .all(|selection| selection.anchors().is_empty() && selection.nearest().is_none());
        Ok(Plan { selections, fingerprint, is_fixed })
    }
}

struct Binding<'a> {
    planner: &'a Planner<'a>,
    query: &'a QueryDef,
    args: &'a Cells,
}

fn bad(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::BadArguments, message)
}

impl Binding<'_> {
    fn selection(&self, select: &query::Select) -> Result<Selection, Error> {
        let only = select.only.as_ref().map(|names| self.value(names)).filter(|names| *names != Value::Null);
        let only = only.map(items);
        let sources = select
            .sources
            .iter()
            .filter_map(|source| Some((source, self.planner.schema.table(source.table)?)));
        let named =
            |name: &Value, table: &schema::Table| matches!(name, Value::Text(name) if *name == table.name);
        if let Some(stray) =
            only.iter().flatten().find(|name| !sources.clone().any(|(_, table)| named(name, table)))
        {
            return Err(bad(format!("this query has no table {:.80}", format!("{stray:?}"))));
        }

        let filters = select.filters.iter().map(|filter| (filter, self.value(&filter.value)));
        let filters: Vec<_> = filters
            .filter(|(filter, value)| *value != Value::Null || !matches!(filter.value, Operand::Param(_)))
            .collect();
        let (mut tables, mut rules, mut table_bits) = (SmallVec::new(), SmallVec::new(), [0; 4]);
        for (source, table) in sources {
            let wanted = only.as_ref().is_none_or(|names| names.iter().any(|name| named(name, table)));
            let bound = filters.iter().map(|(filter, value)| {
                Some((table.column_named(&filter.column)?.clone(), filter.test, value.clone()))
            });
            if let Some(filters) = bound.collect::<Option<_>>().filter(|_| wanted) {
                tables.push(table.id);
                if let Some(bits) = table_bits.get_mut(usize::from(table.id.0 / 64)) {
                    *bits |= 1 << (table.id.0 % 64);
                }
                rules.push(Rule { columns: source.columns, filters });
            }
        }
        Ok(Selection {
            scope: self.scope(&select.scope, &tables)?,
            tables,
            rules,
            is_filtered: !filters.is_empty(),
            table_bits,
        })
    }

    fn scope(&self, scope: &query::Scope, tables: &[TableId]) -> Result<Scope, Error> {
        Ok(match scope {
            query::Scope::Within { centre, radius, nearest } => {
                let centre = match centre {
                    query::Centre::Point(point) => Centre::Point(self.point(point)?),
                    query::Centre::Row { table, key: operand } => {
                        Centre::Row(RowId::new(*table, key(&self.value(operand))?))
                    }
                };
                let radius =
                    self.value(radius).as_number().and_then(Point::millimetres).filter(|radius| *radius >= 0);
                let radius = radius.ok_or_else(|| bad("a radius is from 0 to 1,000,000 metres"))?;
                Scope::Within { centre, radius, nearest: self.nearest(nearest.as_ref())? }
            }
            query::Scope::Rect { min, max } => {
                Scope::Rect(Rect { min: self.point(min)?, max: self.point(max)? })
            }
            query::Scope::OwnedBy { table, key: operand } => {
                Scope::OwnedBy(RowId::new(*table, key(&self.value(operand))?))
            }
            query::Scope::Keys(keys) => {
                let keys = items(self.value(keys)).iter().map(key).collect::<Result<Vec<_>, _>>()?;
                let limit = self.planner.limits.keys_a_query;
                if keys.len() > limit {
                    return Err(Error::new(
                        ErrorCode::Limit,
                        format!("a query may follow at most {limit} keys"),
                    ));
                }
                let mut rows: Vec<_> =
                    keys.iter().flat_map(|key| tables.iter().map(|table| RowId::new(*table, *key))).collect();
                rows.sort_unstable();
                rows.dedup();
                Scope::Keys(rows.into())
            }
        })
    }

    fn nearest(&self, operand: Option<&Operand>) -> Result<Option<usize>, Error> {
        let Some(value) = operand.map(|count| self.value(count)).filter(|count| *count != Value::Null) else {
            return Ok(None);
        };
        let count = value.as_number().filter(|count| *count >= 1.0 && count.fract() == 0.0);
        count.map(|count| Some(count as usize)).ok_or_else(|| bad("`nearest` is a whole number, at least 1"))
    }

    fn point(&self, operand: &Operand) -> Result<Point, Error> {
        self.value(operand).as_point().ok_or_else(|| bad("a point is missing"))
    }

    fn value(&self, operand: &Operand) -> Value {
        match operand {
            Operand::Constant(value) => value.clone(),
            Operand::Caller => Value::Int(self.planner.caller.0 as i64),
            Operand::Param(id) => self
                .query
                .params
                .iter()
                .find(|param| param.id == *id)
                .map(|param| param.read(self.args))
                .unwrap_or_default(),
        }
    }
}

pub fn key(value: &Value) -> Result<Key, Error> {
    let key = value.as_int().filter(|key| (0..Key::LIMIT as i64).contains(key));
    key.map(|key| Key(key as u64)).ok_or_else(|| bad("a key is a whole number below 2^53"))
}

/// A list's items. Null is an empty list, and any other value a list of one.
fn items(value: Value) -> Vec<Value> {
    match value {
        Value::List(items) => items,
        Value::Null => Vec::new(),
        one => vec![one],
    }
}
