//! A query with its arguments filled in: all that a stream needs to know of it.

mod conditions;
mod definition;
mod limit;
mod reference;
mod requirements;
mod viewer;

pub use definition::Definition;
pub use limit::{IndexRange, Limit};
pub use reference::{Reference, Resolved};
pub use requirements::Requirement;
pub use viewer::Viewer;

use crate::Limits;
use crate::mirror::{Event, Mark, Packed};
use conditions::{Conditions, Readings};
use serde::Serialize;
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;
use std::cmp::Ordering;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::planted::Bug;
use zonedb_model::query::{self, Operand, QueryDef, Test};
use zonedb_model::schema::{self, Field, MinRevision, Schema};
use zonedb_model::{Cells, ColumnSet, Grid, Key, Point, Rect, RowId, TableId, Value, codec};
use zonedb_protocol::{Error, ErrorCode, Subscription};

#[derive(Clone)]
pub struct Plan {
    pub selections: Vec<Selection>,
    /// The fingerprint of its exact definition.
    exact: u64,
    /// Its definition without defaults, the types of numbers and the order of filters. A publish that keeps it redefines nothing.
    pub meaning: Definition,
    /// It is equal for plans with equal definitions and requirements. Clients cannot compute it.
    pub hash: u64,
    /// Its bindings never change.
    pub is_fixed: bool,
    /// Some selection reads a column of another row.
    pub has_references: bool,
    /// Some selection reads events.
    pub has_events: bool,
    /// The tables whose rows it finds otherwise than through its anchors.
    pub searched_tables: SmallVec<[TableId; 8]>,
    /// They are no part of its definition, so a migration alone resets no client.
    pub requirements: Vec<Requirement>,
    /// Those of a subscription that is older than every migration: no column that it reads may have a dropped one's value.
    pub least_requirements: Vec<Requirement>,
}

impl Plan {
    /// Whether it reads shared tables. It then reads no others.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.selections.first().is_some_and(|selection| matches!(selection.scope, Scope::Shared(_)))
    }

    /// The rows that it follows whatever its columns name.
    pub fn anchors(&self) -> impl Iterator<Item = RowId> {
        self.selections.iter().flat_map(Selection::anchors).copied()
    }

    /// Its filters on events, encoded. Two plans with the same judge an event by the same values.
    pub fn event_filters(&self, schema: &Schema) -> Vec<u8> {
        let mut bytes = Vec::new();
        for selection in self.selections.iter().map(definition::normalized) {
            for (table, rule) in selection.tables.iter().zip(&selection.rules) {
                let is_filtered = !rule.filters.is_empty() || rule.conditions.is_some();
                if is_filtered && schema.table(*table).is_none_or(schema::Table::is_event) {
                    codec::append(&(table, &rule.filters, &rule.conditions), &mut bytes);
                }
            }
        }
        bytes
    }

    /// The memory that grows with its arguments. It has its filters' values as they are, and in its meaning.
    pub fn held_bytes(&self) -> usize {
        2 * self.meaning.bytes.len()
    }

    pub fn most_zones(&self, grid: &Grid) -> usize {
        self.selections.iter().map(|selection| selection.most_zones(grid)).sum()
    }
}

#[derive(Clone, Serialize)]
pub struct Selection {
    pub scope: Scope,
    pub projection: Arc<Projection>,
    pub limit: Option<Box<Limit>>,
    /// If it has one, that takes the place of `scope`.
    pub reference: Option<Box<Reference>>,
    /// It is set if its centre or its filters read columns, unless this is an aimed form.
    pub viewer: Option<Box<Viewer>>,
    /// Those columns, of whichever tables.
    pub viewer_columns: ColumnSet,
}

/// The tables that a selection reads, with their filters and the columns that it shows. Many clients have the same.
#[derive(Clone, Serialize)]
pub struct Projection {
    pub tables: SmallVec<[TableId; 8]>,
    /// One for each of `tables`.
    rules: SmallVec<[Rule; 4]>,
    readings: Readings,
    /// It has a filter.
    pub is_filtered: bool,
    /// By the low bits of a table's id: the columns that are shown, and that no filter or limit reads.
    #[serde(skip)]
    copied: [ColumnSet; 8],
    /// The columns by which its rows are ordered, of whichever tables.
    #[serde(skip)]
    ranked: ColumnSet,
    /// Those of `tables` whose ids are below 256, a bit each.
    table_bits: [u64; 4],
    /// It is equal for equal projections. Clients cannot compute it.
    #[serde(skip)]
    pub hash: u64,
}

impl std::ops::Deref for Selection {
    type Target = Projection;

    #[inline(always)]
    fn deref(&self) -> &Projection {
        &self.projection
    }
}

#[derive(Clone, Serialize)]
pub enum Scope {
    Within {
        centre: Centre,
        radius: i32,
        nearest: Option<usize>,
    },
    Rect(Rect),
    Keys(Arc<[RowId]>),
    OwnedBy(RowId),
    /// Rows of shared tables: all of them, or these, which are in order.
    Shared(Option<Vec<RowId>>),
}

#[derive(Clone, Copy, Serialize)]
pub enum Centre {
    Point(Point),
    Row(RowId),
    /// The row of this table whose key a column holds. An aimed form has this only while that names none.
    Named(TableId),
}

#[derive(Clone, Serialize)]
struct Rule {
    columns: ColumnSet,
    filters: Vec<(Field, Test, Value)>,
    conditions: Option<Box<Conditions>>,
    /// Leaves out the rows that lack a migration which the subscription requires. No frame ends at such a row.
    min_revision: Option<MinRevision>,
}

impl Rule {
    fn columns_read(&self) -> ColumnSet {
        self.columns | self.columns_tested()
    }

    fn columns_tested(&self) -> ColumnSet {
        let filtered = self.filters.iter().map(|(field, ..)| field);
        filtered.chain(self.conditions.iter().flat_map(|it| it.fields())).map(|field| field.id).collect()
    }
}

impl Selection {
    /// Keeps only the ids and the defaults of the columns that it reads. A publish that widens one changes neither.
    fn forget_types(&mut self) {
        for field in self.fields_read() {
            (field.name, field.kind, field.optional) = (String::new(), schema::Type::Bool, false);
        }
    }

    /// The columns by which it is filtered, limited or aimed.
    fn fields_read(&mut self) -> impl Iterator<Item = &mut Field> {
        let filtered = Arc::make_mut(&mut self.projection).rules.iter_mut().flat_map(|rule| {
            let plain = rule.filters.iter_mut().map(|(field, ..)| field);
            plain.chain(rule.conditions.iter_mut().flat_map(|it| it.fields_mut()))
        });
        let indexes = self.limit.iter_mut().flat_map(|limit| &mut limit.ranges).map(|range| &mut range.by);
        let sorted = indexes.flat_map(|by| by.grouped_by.iter_mut().chain(&mut by.key.column));
        let binding_row = columns_of(&mut self.reference, &mut self.viewer).map(|(_, field, _)| field);
        filtered.chain(sorted).chain(binding_row)
    }

    /// The rows whose whereabouts decide what this selection reads, less those that its columns name.
    pub fn anchors(&self) -> &[RowId] {
        if let Some(viewer) = &self.viewer {
            return &viewer.anchors;
        }
        if let Some(reference) = &self.reference {
            return std::slice::from_ref(&reference.first);
        }
        match &self.scope {
            Scope::Within { centre: Centre::Row(row), .. } | Scope::OwnedBy(row) => std::slice::from_ref(row),
            Scope::Keys(rows) => rows,
            Scope::Within { .. } | Scope::Rect(_) | Scope::Shared(_) => &[],
        }
    }

    /// The tables to mirror for it. A selection by keys needs only single rows.
    pub fn feed_filter(&self) -> FeedFilter {
        match self.scope {
            Scope::Keys(_) if self.reference.as_ref().is_none_or(|it| it.owner.is_none()) => {
                FeedFilter::default()
            }
            _ => FeedFilter::of(self.tables.iter().copied()),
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
            Scope::Keys(_) | Scope::OwnedBy(_) | Scope::Shared(_) => 0,
        }
    }

    /// The rows of its tables that have these keys, in order.
    pub fn rows_of(&self, keys: &[Key]) -> Vec<RowId> {
        rows_of(keys, &self.tables)
    }

    pub fn radius(&self) -> Option<i32> {
        if let Scope::Within { radius, .. } = self.scope { Some(radius) } else { None }
    }

    /// How many rows it keeps, if it is a nearest K or has a limit.
    #[inline]
    pub fn count(&self) -> Option<usize> {
        self.nearest().or(self.limit.as_ref().map(|limit| limit.count))
    }

    pub fn nearest(&self) -> Option<usize> {
        if let Scope::Within { nearest, .. } = self.scope { nearest } else { None }
    }
}

/// All the columns that a selection with these parts reads of other rows.
fn columns_of<'s>(
    reference: &'s mut Option<Box<Reference>>,
    viewer: &'s mut Option<Box<Viewer>>,
) -> impl Iterator<Item = &'s mut (TableId, Field, Option<MinRevision>)> {
    let of_viewer =
        viewer.as_deref_mut().into_iter().flat_map(|it| it.centre.iter_mut().chain(&mut it.values));
    reference.as_deref_mut().into_iter().chain(of_viewer).flat_map(|reference| &mut reference.columns)
}

impl Projection {
    /// Works out what follows from its rules.
    fn derive(&mut self, has_limit: bool, secret: &[u8; 16]) {
        self.is_filtered |=
            self.rules.iter().any(|rule| rule.min_revision.is_some() || rule.conditions.is_some());
        self.find_copied(has_limit);
        self.hash =
            SipHasher13::new_with_key(secret).hash(&codec::encode(&(&self, self.copied, self.ranked)));
    }

    fn find_copied(&mut self, has_limit: bool) {
        self.copied = [if has_limit { ColumnSet::NONE } else { ColumnSet::ALL }; 8];
        for (&TableId(table), rule) in self.tables.iter().zip(&self.rules) {
            let shown = rule.columns & !ColumnSet::from_iter(rule.min_revision.map(MinRevision::carrier));
            self.copied[usize::from(table) % 8].0 &= (shown & !rule.columns_tested()).0;
        }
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

    /// The op of an update in its tables, if that is sent whole, and can change the result only by moving its row.
    #[inline(always)]
    pub fn whole_update<'m>(&self, mark: &'m Mark) -> Option<&'m Packed> {
        mark.update().filter(|_| (mark.changed & !self.copied[usize::from(mark.id.table().0) % 8]).is_empty())
    }

    /// Whether a change in its tables is an update that sends nothing, unless its row enters or leaves the scope.
    ///
    /// Such an update that leaves its row in place is *silent*. Views pass over those without judging them, or a few
    /// callers could keep all their neighbours' streams busy. A silent update has an op only if another change of the same
    /// transaction moves the result's edge past its row. See `journal/bugs/brink-2-hidden-updates-cost-watchers.md`.
    pub fn hides(&self, event: &Event) -> bool {
        let Some((old, new)) = event.update() else { return false };
        if Bug::ViewsJudgeHiddenUpdates.is_planted() {
            return false;
        }
        let rule = self.rule(event.id);
        let is_unaltered = (event.changed & (rule.columns | self.ranked)).is_empty();
        match [old, new].map(|cells| self.passes_filters(event.id, cells)) {
            [false, false] => true,
            // The forms that a lenient one stands for may still differ over the two values.
            [true, true] if matches!(self.readings, Readings::Any) => {
                is_unaltered && (event.changed & rule.columns_tested()).is_empty()
            }
            [was, is] => is_unaltered && was == is,
        }
    }

    /// Whether a change is in its tables and is silent. See [`Self::hides`].
    #[inline]
    pub fn is_silent(&self, event: &Event) -> bool {
        self.reads(event.id) && event.is_in_place() && self.hides(event)
    }

    #[inline]
    pub fn passes_filters(&self, id: RowId, cells: &Cells) -> bool {
        !self.is_filtered || {
            let Rule { filters, conditions, min_revision, .. } = self.rule(id);
            min_revision.is_none_or(|min| min.admits(cells.view()))
                && filters.iter().all(|(field, test, value)| holds(&field.read(cells), *test, value))
                && conditions.as_ref().is_none_or(|it| it.admit(id, cells, &self.readings))
        }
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
        (_, Value::List(items)) if test == Test::In => {
            return items.iter().any(|it| holds(cell, Test::Equal, it));
        }
        // A list of floats may hold integers from before it was widened.
        (Value::List(cell), Value::List(value)) if matches!(test, Test::Equal | Test::NotEqual) => {
            let are_equal =
                cell.len() == value.len() && cell.iter().zip(value).all(|(a, b)| holds(a, Test::Equal, b));
            return are_equal == (test == Test::Equal);
        }
        _ => cell.as_number().zip(value.as_number()).and_then(|(cell, value)| cell.partial_cmp(&value)),
    };
    match test {
        Test::Equal | Test::NotEqual => order.map_or(cell == value, Ordering::is_eq) == (test == Test::Equal),
        Test::Less => order.is_some_and(Ordering::is_lt),
        Test::AtMost => order.is_some_and(Ordering::is_le),
        Test::Greater => order.is_some_and(Ordering::is_gt),
        Test::AtLeast => order.is_some_and(Ordering::is_ge),
        Test::In => false,
    }
}

/// Makes plans for one caller.
pub struct Planner<'a> {
    pub schema: &'a Schema,
    pub limits: Limits,
    pub seal_key: &'a [u8; 16],
    pub caller: Key,
}

impl Planner<'_> {
    pub fn plan(&self, subscription: &Subscription) -> Result<Plan, Error> {
        let Subscription { query: name, args, .. } = subscription;
        let unknown = || Error::new(ErrorCode::UnknownName, format!("the game has no query `{name:.64}`"));
        let query = self.schema.query_named(name).ok_or_else(unknown)?;
        schema::check(&query.params, args).map_err(bad)?;
        let arguments = Arguments { planner: self, query, args };
        // Earlier releases could publish a select of no tables, or one that makes no sense.
        let selects = query.selects.iter().enumerate().filter(|(_, select)| !select.sources.is_empty());
        selects.clone().try_for_each(|(_, select)| select.check(self.schema)).map_err(bad)?;
        let mut selections = selects
            .map(|(index, select)| arguments.selection(index, select))
            .collect::<Result<Vec<_>, _>>()?;
        selections.iter_mut().for_each(Selection::forget_types);
        let define =
            |selections: &[Selection]| Definition::new(selections, query, self.schema, self.seal_key);
        let exact = define(&selections).fingerprint;
        let meaning = define(&Vec::from_iter(selections.iter().map(definition::normalized)));
        let is_fixed = selections.iter().all(|selection| {
            !matches!(selection.scope, Scope::Shared(_))
                && selection.anchors().is_empty()
                && selection.nearest().is_none()
                && selection.limit.is_none()
        });
        let has_references = selections.iter().any(Selection::reads_columns);
        let is_event = |table: &TableId| self.schema.table(*table).is_some_and(schema::Table::is_event);
        let has_events = selections.iter().flat_map(|it| &it.tables).any(is_event);
        let searches = selections.iter().filter(|it| !matches!(it.scope, Scope::Keys(_) | Scope::OwnedBy(_)));
        let searched_tables = searches.flat_map(|it| it.tables.iter().copied()).collect();
        let requirements = requirements::of(&selections, |table, read| self.schema.final_from(table, read));
        let mut plan = Plan {
            least_requirements: requirements::of(&selections, |table, read| {
                self.schema.min_revision(table, read)
            }),
            requirements: Vec::new(),
            selections,
            meaning,
            exact,
            hash: 0,
            is_fixed,
            has_references,
            has_events,
            searched_tables,
        };
        plan.require(requirements, self.seal_key);
        Ok(plan)
    }
}

struct Arguments<'a> {
    planner: &'a Planner<'a>,
    query: &'a QueryDef,
    args: &'a Cells,
}

fn bad(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::BadArguments, message)
}

impl Arguments<'_> {
    fn selection(&self, index: usize, select: &query::Select) -> Result<Selection, Error> {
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
        let (order, mut ranges) = (select.scope.order(), Vec::new());
        let declared = self.planner.schema.conditions(&self.query.name, index);
        let given = declared.map(|it| self.conditions(it)).transpose()?;
        for (source, table) in sources {
            let wanted = only.as_ref().is_none_or(|names| names.iter().any(|name| named(name, table)));
            let bound = filters.iter().map(|(filter, value)| {
                Some((table.column_named(&filter.column)?.clone(), filter.test, value.clone()))
            });
            if let Some(filters) = bound.collect::<Option<Vec<_>>>().filter(|_| wanted) {
                tables.push(table.id);
                if let Some(bits) = table_bits.get_mut(usize::from(table.id.0 / 64)) {
                    *bits |= 1 << (table.id.0 % 64);
                }
                let conditions = given.as_ref().and_then(|given| given.of(table, order));
                let mut rule = Rule { columns: source.columns, filters, conditions, min_revision: None };
                rule.min_revision = self.planner.schema.min_revision(table.id, rule.columns_read());
                ranges.extend(order.map(|order| IndexRange::new(order, table, &rule)));
                rules.push(rule);
            }
        }
        let count = self.count("limit", order.and_then(|order| order.limit.as_ref()))?;
        let (is_filtered, copied) = (!filters.is_empty(), Default::default());
        let readings = Readings::Known(Vec::new());
        let ranked = ranges.iter().flat_map(|range| &range.by.key.column).map(|field| field.id).collect();
        let mut projection =
            Projection { tables, rules, readings, is_filtered, copied, ranked, table_bits, hash: 0 };
        projection.derive(count.is_some(), self.planner.seal_key);
        let mut selection = Selection {
            scope: Scope::Keys(Arc::default()),
            projection: projection.into(),
            limit: count.map(|count| Box::new(Limit { count, ranges })),
            reference: self.reference(select.scope.unordered())?.map(Box::new),
            viewer: None,
            viewer_columns: ColumnSet::NONE,
        };
        if selection.reference.is_none() {
            selection.scope = self.scope(&select.scope, &selection.tables)?;
        }
        if let Scope::Keys(rows) = &selection.scope
            && select.sources.iter().any(|source| self.planner.schema.is_shared(source.table))
        {
            selection.scope = Scope::Shared(Some(rows.to_vec()));
        }
        let centre = match select.scope.unordered() {
            query::Scope::Within { centre: query::Centre::Row { key, .. }, .. }
                if selection.has_named_centre() =>
            {
                Some(self.read_from(key, None)?)
            }
            _ => None,
        };
        selection.set_viewer(centre, given.map(|given| given.references).unwrap_or_default());
        Ok(selection)
    }

    /// `None` unless the scope reads its keys from a column.
    fn reference(&self, scope: &query::Scope) -> Result<Option<Reference>, Error> {
        let (operand, owner) = match scope {
            query::Scope::Keys(keys) if scope.reads_a_column() => (keys, None),
            query::Scope::OwnedBy { table, key } if scope.reads_a_column() => (key, Some(*table)),
            _ => return Ok(None),
        };
        self.read_from(operand, owner).map(Some)
    }

    /// For an operand that is a column.
    fn read_from(&self, mut operand: &Operand, owner: Option<TableId>) -> Result<Reference, Error> {
        let mut columns = Vec::new();
        while let Operand::Column { table, key, column } = operand {
            let field = self.planner.schema.table(*table).and_then(|table| table.column(*column));
            let min_revision = self.planner.schema.min_revision(*table, ColumnSet::of(*column));
            columns.insert(
                0,
                (*table, field.ok_or_else(|| bad("the game has no such column"))?.clone(), min_revision),
            );
            operand = key;
        }
        let first = RowId::new(columns[0].0, key(&self.value(operand))?);
        Ok(Reference { first, columns, owner })
    }

    fn scope(&self, scope: &query::Scope, tables: &[TableId]) -> Result<Scope, Error> {
        Ok(match scope {
            query::Scope::Within { centre, radius, nearest } => {
                let centre = match centre {
                    query::Centre::Point(point) => Centre::Point(self.point(point)?),
                    query::Centre::Row { table, key: Operand::Column { .. } } => Centre::Named(*table),
                    query::Centre::Row { table, key: operand } => {
                        Centre::Row(RowId::new(*table, key(&self.value(operand))?))
                    }
                };
                let radius =
                    self.value(radius).as_number().and_then(Point::millimetres).filter(|radius| *radius >= 0);
                let radius = radius.ok_or_else(|| bad("a radius is from 0 to 1,000,000 metres"))?;
                Scope::Within { centre, radius, nearest: self.count("nearest", nearest.as_ref())? }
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
                Scope::Keys(rows_of(&keys, tables).into())
            }
            query::Scope::All => Scope::Shared(None),
            query::Scope::Ordered { scope, .. } => self.scope(scope, tables)?,
        })
    }

    fn count(&self, name: &str, operand: Option<&Operand>) -> Result<Option<usize>, Error> {
        let Some(value) = operand.map(|count| self.value(count)).filter(|count| *count != Value::Null) else {
            return Ok(None);
        };
        let count = value.as_number().filter(|count| *count >= 1.0 && count.fract() == 0.0);
        count
            .map(|count| Some(count as usize))
            .ok_or_else(|| bad(format!("`{name}` is a whole number, at least 1")))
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
            Operand::Column { .. } => Value::Null,
        }
    }
}

/// The rows with these keys in these tables, in order.
fn rows_of(keys: &[Key], tables: &[TableId]) -> Vec<RowId> {
    let mut rows: Vec<_> =
        keys.iter().flat_map(|key| tables.iter().map(|table| RowId::new(*table, *key))).collect();
    rows.sort_unstable();
    rows.dedup();
    rows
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

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::schema::Game;

    fn compile(source: &str, previous: Option<&Game>) -> Game {
        let source = format!(r#"import {{ migrate, query, t, table }} from "zonedb"; {source}"#);
        zonedb_script::compile(&zonedb_script::Sources::single(&source), previous).unwrap()
    }

    fn plan(game: &Game) -> Plan {
        let limits = Limits { keys_a_query: 2, anchors: 2, snapshot_bytes: 0, changes_a_frame: 0 };
        let planner = Planner { schema: &game.schema, limits, seal_key: &[0; 16], caller: Key(1) };
        let (id, args) = (zonedb_protocol::SubscriptionId(1), Cells::default());
        planner.plan(&Subscription { id, query: "all".into(), args }).unwrap()
    }

    #[test]
    fn an_order_without_a_limit_is_part_of_the_fingerprint() {
        let fingerprint = |order: &str| {
            let game = format!(
                "export const hero = table({{ id: t.key(), gold: t.u32() }});
                export const all = query({{}}, (q) => q.from(hero).keys([1, 2]){order});"
            );
            plan(&compile(&game, None)).meaning.fingerprint
        };
        let orders = ["", r#".orderBy("gold")"#, r#".orderBy("gold", "desc")"#, r#".orderBy("id", "desc")"#];
        assert_eq!(std::collections::BTreeSet::from(orders.map(fingerprint)).len(), orders.len());
    }

    /// Bug tally-2. Release 0.5 has no such mark, so its tokens for this cursor get the result again.
    #[test]
    fn only_a_cursor_that_release_0_5_ties_with_longer_texts_marks_the_fingerprint() {
        let has_mark = |bytes: usize| {
            let game = format!(
                r#"export const hero = table({{ id: t.key(), name: t.string() }});
                export const all = query({{}}, (q) => q.from(hero).keys([1, 2]).orderBy("name").after("{}", 1).limit(5));"#,
                "a".repeat(bytes)
            );
            let plan = plan(&compile(&game, None));
            let selections = Vec::from_iter(plan.selections.iter().map(definition::normalized));
            plan.meaning.bytes.len() > zonedb_model::codec::encode(&selections).len()
        };
        assert_eq!([63, 64].map(has_mark), [false, true]);
    }

    /// Bug cuts-1.
    #[test]
    fn a_fingerprint_does_not_tell_whether_a_column_came_with_a_migration() {
        let first = compile("export const hero = table({ id: t.key(), gold: t.u32() });", None);
        let [with, without] =
            ["export const fill = migrate(hero, () => ({ pal: 1 }));", ""].map(|migration| {
                let game =
                    "export const hero = table({ id: t.key(), gold: t.u32(), pal: t.key().optional() });
                export const all = query({}, (q) => q.from(hero).keys(q.row(hero, q.caller).pal));";
                plan(&compile(&format!("{game}{migration}"), Some(&first)))
            });
        assert_eq!((with.requirements.len(), without.requirements.len()), (2, 0));
        assert_eq!(with.meaning.fingerprint, without.meaning.fingerprint);
    }
}
