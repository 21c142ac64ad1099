//! What a query matches, as `testing/checker/frames.md` defines it.

use super::conditions::{Clauses, Conditions};
use super::timeline::Edit;
use super::{Cut, Held, Timeline, Version};
use std::cmp::Ordering;
use zonedb_model::query::{Centre, Filter, Operand, Scope, Select, Source, Test};
use zonedb_model::schema::{Field, MinRevision, Schema};
use zonedb_model::{ColumnSet, Grid, Key, Location, Place, Point, Rect, RowId, ShardId, TableId, Value};
use zonedb_protocol::Subscription;

/// One select of a query, with its arguments filled in.
#[derive(Clone, Debug)]
pub struct Lens {
    tables: Vec<Shown>,
    /// If the keys are read from a column, this names none, and each `QueryBinding` has a shape of its own.
    pub shape: Shape,
    /// Whether any of its tables is an event.
    pub has_events: bool,
    reference: Option<Reference>,
    conditions: Conditions,
    limit: Option<usize>,
    descending: bool,
    /// It reads shared tables, whose rows are all in the shared shard.
    pub is_shared: bool,
}

/// The columns that give a select its keys, its centre or a value: each holds the key of the next one's row.
#[derive(Clone, Debug)]
pub struct Reference {
    first_key: Key,
    columns: Vec<(TableId, Field)>,
    /// The table of the owner or the centre that it names.
    owner: Option<TableId>,
}

/// Where a select points at one frontier.
#[derive(Clone, Debug)]
pub struct QueryBinding {
    pub area: Area,
    /// What a column names.
    named: Option<Shape>,
    /// What the references of its conditions lead to.
    values: Vec<Value>,
    /// For each reference, the rows that were read.
    read: Vec<Vec<RowId>>,
    /// The value and id of the last row of a result that has reached its limit.
    cutoff: Option<(Value, RowId)>,
}

impl QueryBinding {
    /// Whether this is the last row of a full nearest K, or of a result that has reached its limit.
    pub fn is_last(&self, id: RowId) -> bool {
        matches!(self.area, Area::Disc { last: (_, last), .. } if last == id)
            || self.cutoff.as_ref().is_some_and(|(_, last)| *last == id)
    }
}

#[derive(Clone, Debug)]
struct Shown {
    table: TableId,
    columns: ColumnSet,
    tests: Vec<(Field, Test, Value)>,
    clauses: Clauses,
    /// The column that it is ordered by, unless that is the key.
    ordered_by: Option<Field>,
    /// See [`Lens::hiding_unmigrated`].
    min_revision: Option<MinRevision>,
}

#[derive(Clone, Debug)]
pub enum Shape {
    Around {
        centre: Middle,
        radius_mm: i32,
        nearest: Option<usize>,
    },
    Rect(Rect),
    Rows(Vec<RowId>),
    OwnedBy(RowId),
    /// Every row of its tables, which are shared.
    All,
}

#[derive(Clone, Copy, Debug)]
pub enum Middle {
    Point(Point),
    Row(RowId),
    /// The row that a column names. In a `QueryBinding`, it names none.
    Named,
}

/// Where an area lies at one frontier.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Area {
    /// The lens is not an area, or its centre is nowhere.
    Nowhere,
    Rect(Rect),
    /// `last` is the squared distance and id of the furthest row that is let in.
    Disc {
        centre: Location,
        radius_mm: i32,
        last: (u64, RowId),
    },
}

impl Area {
    fn disc(centre: Location, radius_mm: i32) -> Self {
        Self::Disc { centre, radius_mm, last: (u64::from(radius_mm.unsigned_abs()).pow(2), RowId::LAST) }
    }

    /// The room that it is in.
    pub fn room(&self) -> Option<RowId> {
        if let Self::Disc { centre, .. } = self { centre.room } else { None }
    }

    /// Whether it has a point on its own side of the walls.
    #[inline]
    pub fn covers(&self, id: RowId, point: Point) -> bool {
        match *self {
            Self::Nowhere => false,
            Self::Rect(rect) => rect.contains(point),
            Self::Disc { centre, last, .. } => (centre.point.distance_squared(point), id) <= last,
        }
    }

    /// The zones that the area overlaps: for a nearest K, its whole radius.
    pub fn zones(&self, grid: &Grid) -> Vec<ShardId> {
        match *self {
            Self::Nowhere => Vec::new(),
            Self::Rect(rect) => grid.shards_in(rect).collect(),
            Self::Disc { centre: Location { room: Some(room), .. }, .. } => vec![grid.home(room.key())],
            Self::Disc { centre: Location { point: centre, .. }, radius_mm, .. } => {
                let whole = Self::disc(centre.into(), radius_mm);
                let reached = |zone: &ShardId| whole.covers(RowId::LAST, grid.area(*zone).nearest(centre));
                grid.shards_in(Rect::around(centre, radius_mm)).filter(reached).collect()
            }
        }
    }
}

impl Lens {
    /// `None` if there is no such query, or the arguments make no sense. `schema` is the client's, which does not say
    /// which tables are `shared`.
    pub fn of(
        schema: &Schema,
        shared: &[TableId],
        caller: Key,
        subscription: &Subscription,
    ) -> Option<Vec<Self>> {
        let query = schema.query_named(&subscription.query)?;
        let value = |operand: &Operand| match operand {
            Operand::Constant(value) => value.clone(),
            Operand::Column { .. } => Value::Null,
            Operand::Caller => Value::Int(caller.0 as i64),
            Operand::Param(id) => {
                let param = query.params.iter().find(|param| param.id == *id);
                param.map_or(Value::Null, |param| param.read(&subscription.args))
            }
        };
        let of_select = |(index, select)| {
            let declared = schema.conditions(&query.name, index);
            let conditions =
                declared.map_or(Some(Conditions::default()), |it| Conditions::of(schema, it, &value))?;
            Self::of_select(schema, shared, (select, conditions), &value)
        };
        query.selects.iter().enumerate().map(of_select).collect()
    }

    fn of_select(
        schema: &Schema,
        shared: &[TableId],
        (select, conditions): (&Select, Conditions),
        value: &impl Fn(&Operand) -> Value,
    ) -> Option<Self> {
        let only = select.only.as_ref().map_or(Value::Null, value);
        let shown = |source: &Source| {
            let table = schema.table(source.table)?;
            if matches!(&only, Value::List(names) if !names.contains(&Value::Text(table.name.clone()))) {
                return None;
            }
            let is_off = |filter: &Filter| {
                matches!(filter.value, Operand::Param(_)) && value(&filter.value) == Value::Null
            };
            let tests = select.filters.iter().filter(|filter| !is_off(filter)).map(|filter| {
                Some((table.column_named(&filter.column)?.clone(), filter.test, value(&filter.value)))
            });
            let ordered_by =
                select.scope.order().and_then(|order| table.column_named(&order.column)).cloned();
            Some(Shown {
                table: table.id,
                columns: source.columns,
                ordered_by,
                clauses: conditions.clauses_of(table),
                min_revision: None,
                tests: tests.collect::<Option<_>>()?,
            })
        };
        let tables: Vec<_> = select.sources.iter().filter_map(shown).collect();
        let has_events =
            tables.iter().any(|shown| schema.table(shown.table).is_some_and(|table| table.is_event()));
        let limit = select
            .scope
            .order()
            .and_then(|order| usize::try_from(value(order.limit.as_ref()?).as_int()?).ok());
        let is_shared = select.sources.iter().any(|source| shared.contains(&source.table));
        let reference = match operand_read(select.scope.unordered()) {
            Some((operand, table)) => Some(Reference::of(schema, operand, table, value)?),
            None => None,
        };
        let shape = match select.scope.reads_a_column() {
            true => Shape::Rows(Vec::new()),
            false => shape(&select.scope, &tables, value)?,
        };
        let descending = select.scope.order().is_some_and(|order| order.descending);
        Some(Self { has_events, shape, tables, reference, conditions, is_shared, limit, descending })
    }

    /// The lens within a frame, where a row matches nothing while one of the migrations of `game` has yet to replace a
    /// value that the select reads (M2). No frame may end at such a row, so results are judged by the plain lens.
    pub fn hiding_unmigrated(mut self, game: &Schema) -> Self {
        for shown in &mut self.tables {
            let fields = shown
                .tests
                .iter()
                .map(|(field, ..)| field)
                .chain(&shown.ordered_by)
                .chain(shown.clauses.fields());
            let read = shown.columns | ColumnSet::from_iter(fields.map(|field| field.id));
            shown.min_revision = game.final_from(shown.table, read);
        }
        self
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether one row can push another out of its result.
    pub fn is_bounded(&self) -> bool {
        self.has_limit() || matches!(self.shape, Shape::Around { nearest: Some(_), .. })
    }

    pub fn reads_a_column(&self) -> bool {
        self.references().next().is_some()
    }

    fn references(&self) -> impl Iterator<Item = &Reference> {
        self.reference.iter().chain(&self.conditions.references)
    }

    /// Its shape at the frontier of `query_binding`.
    pub fn shape<'s>(&'s self, query_binding: &'s QueryBinding) -> &'s Shape {
        query_binding.named.as_ref().unwrap_or(&self.shape)
    }

    /// The rows that were read to aim it, each with the column that was read.
    pub fn columns_read<'s>(
        &'s self,
        query_binding: &'s QueryBinding,
    ) -> impl Iterator<Item = (RowId, &'s Field)> {
        let each = self.references().zip(&query_binding.read);
        each.flat_map(|(reference, read)| {
            read.iter().copied().zip(reference.columns.iter().map(|(_, field)| field))
        })
    }

    /// The row that its area is centred on.
    pub fn centre(&self, query_binding: &QueryBinding) -> Option<RowId> {
        if let Shape::Around { centre: Middle::Row(id), .. } = self.shape(query_binding) {
            Some(*id)
        } else {
            None
        }
    }

    pub fn is_blind(&self) -> bool {
        self.tables.is_empty()
    }

    /// The columns that it shows of a table, if it shows that table.
    #[inline]
    pub fn columns(&self, table: TableId) -> Option<ColumnSet> {
        self.tables.iter().find(|shown| shown.table == table).map(|shown| shown.columns)
    }

    /// `point` is the version's own.
    #[inline]
    pub fn matches(&self, query_binding: &QueryBinding, version: &Version, point: Option<Point>) -> bool {
        let is_within = |cutoff| self.compare(&self.sort_key(version), cutoff).is_le();
        self.has_in_scope(query_binding, version, point)
            && self.admits(query_binding, version)
            && query_binding.cutoff.as_ref().is_none_or(is_within)
    }

    /// Whether the select's filters and its limit choose among a value.
    pub fn has_in_scope(
        &self,
        query_binding: &QueryBinding,
        version: &Version,
        point: Option<Point>,
    ) -> bool {
        match self.shape(query_binding) {
            Shape::All => true,
            Shape::Around { nearest: Some(0), .. } => false,
            Shape::Rows(ids) => ids.contains(&version.id),
            Shape::OwnedBy(owner) => version.place() == Place::With(*owner),
            _ => {
                point.is_some_and(|point| query_binding.area.covers(version.id, point))
                    && version.place().room() == query_binding.area.room()
            }
        }
    }

    /// Whether an edit makes, changes or deletes a row that this lens hides as unmigrated, and is not that row's migration.
    pub fn cannot_read(&self, timeline: &Timeline, edit: &Edit) -> bool {
        let shown = self.tables.iter().find(|shown| shown.table == edit.id.table());
        let Some(min) = shown.and_then(|shown| shown.min_revision) else { return false };
        let values = [edit.before(), edit.after()].map(|it| Some(timeline.version(it?).cells.view()));
        let is_change = match values {
            [Some(old), Some(new)] => {
                !edit.altered.is_empty() && old.mark(min.carrier()) == new.mark(min.carrier())
            }
            _ => !edit.is_arrival(),
        };
        is_change && values.into_iter().flatten().any(|cells| !min.admits(cells))
    }

    /// Its area with the whole radius, if its centre is at this point.
    pub fn centred_on(&self, centre: Option<Location>) -> Area {
        match (&self.shape, centre) {
            (Shape::Around { radius_mm, .. }, Some(centre)) => Area::disc(centre, *radius_mm),
            _ => Area::Nowhere,
        }
    }

    fn sort_key(&self, version: &Version) -> (Value, RowId) {
        let shown = self.tables.iter().find(|shown| shown.table == version.id.table());
        let column = shown.and_then(|shown| shown.ordered_by.as_ref());
        (column.map_or(Value::Int(version.id.key().0 as i64), |it| it.read(&version.cells)), version.id)
    }

    fn compare(&self, (one, one_id): &(Value, RowId), (other, other_id): &(Value, RowId)) -> Ordering {
        let class = |value: &Value| (*value == Value::Null, matches!(value, Value::Text(_)));
        let order = match (one, other) {
            (Value::Text(one), Value::Text(other)) => one.cmp(other),
            _ => one.as_number().partial_cmp(&other.as_number()).expect("floats are finite"),
        };
        let order = if self.descending { order.reverse() } else { order };
        class(one).cmp(&class(other)).then(order).then(one_id.cmp(other_id))
    }

    fn admits(&self, query_binding: &QueryBinding, version: &Version) -> bool {
        let shown = self.tables.iter().find(|shown| shown.table == version.id.table());
        shown.is_some_and(|shown| {
            shown.min_revision.is_none_or(|min| min.admits(version.cells.view()))
                && shown
                    .tests
                    .iter()
                    .all(|(field, test, value)| passes(&field.read(&version.cells), *test, value))
                && shown.clauses.hold(&version.cells, &query_binding.values)
                && self.conditions.after.as_ref().is_none_or(|(value, key)| {
                    self.compare(&self.sort_key(version), &(value.clone(), RowId::new(shown.table, *key)))
                        .is_gt()
                })
        })
    }

    /// The rows that decide which shards a frontier needs, beside its area.
    pub fn anchors<'s>(&'s self, query_binding: &'s QueryBinding) -> impl Iterator<Item = RowId> {
        let named: &[RowId] = match self.shape(query_binding) {
            Shape::Around { centre: Middle::Row(id), .. } | Shape::OwnedBy(id) => std::slice::from_ref(id),
            Shape::Rows(ids) if !self.is_shared => ids,
            _ => &[],
        };
        named.iter().copied().chain(self.columns_read(query_binding).map(|(row, _)| row))
    }

    pub fn query_binding(&self, cut: &Cut) -> QueryBinding {
        self.bounded(self.scope(|id| cut.row(id)), cut)
    }

    /// Its aim by these rows, with the whole radius of a nearest K and without the cutoff of a limit.
    pub fn scope<'a>(&self, row: impl Fn(RowId) -> Option<Held<'a>>) -> QueryBinding {
        let (mut values, read): (Vec<_>, _) =
            self.references().map(|reference| reference.follow(&row)).unzip();
        let named = self.reference.as_ref().map(|reference| self.named_by(reference, values.remove(0)));
        let area = match *named.as_ref().unwrap_or(&self.shape) {
            Shape::Rect(rect) => Area::Rect(rect),
            Shape::Around { centre: Middle::Point(point), .. } => self.centred_on(Some(point.into())),
            Shape::Around { centre: Middle::Row(id), .. } => {
                self.centred_on(row(id).and_then(|held| held.version.location()))
            }
            Shape::Around { centre: Middle::Named, .. } | Shape::Rows(_) | Shape::OwnedBy(_) | Shape::All => {
                Area::Nowhere
            }
        };
        QueryBinding { area, named, values, read, cutoff: None }
    }

    /// Narrows a `scope` to the nearest K or the first rows of a true state.
    pub fn bounded(&self, mut scope: QueryBinding, cut: &Cut) -> QueryBinding {
        if let (Shape::Around { nearest: Some(count), .. }, Area::Disc { centre, radius_mm, last }) =
            (&self.shape, scope.area)
        {
            let last = self.kth((cut, &scope), centre, radius_mm, *count).unwrap_or(last);
            scope.area = Area::Disc { centre, radius_mm, last };
        }
        let mut rows = Vec::new();
        if self.has_limit() {
            self.rows(cut, &scope, &mut rows);
        }
        self.bounded_among(scope, rows)
    }

    /// Narrows a `scope` to the first of these rows, which are all within it.
    pub fn bounded_among<'a>(
        &self,
        scope: QueryBinding,
        rows: impl IntoIterator<Item = Held<'a>>,
    ) -> QueryBinding {
        let admitted = rows.into_iter().filter(|held| self.admits(&scope, held.version));
        let mut keys: Vec<_> = admitted.map(|held| self.sort_key(held.version)).collect();
        keys.sort_by(|one, other| self.compare(one, other));
        let cutoff = self.limit.and_then(|limit| keys.into_iter().nth(limit.checked_sub(1)?));
        QueryBinding { cutoff, ..scope }
    }

    /// The shape that a column's value gives it.
    fn named_by(&self, reference: &Reference, value: Value) -> Shape {
        let row = reference.owner.zip(key(&value)).map(|(table, key)| RowId::new(table, key));
        let shape = match (&self.shape, reference.owner) {
            (&Shape::Around { radius_mm, nearest, .. }, _) => {
                Some(Shape::Around { centre: row.map_or(Middle::Named, Middle::Row), radius_mm, nearest })
            }
            (_, Some(_)) => row.map(Shape::OwnedBy),
            (_, None) => rows(value, &self.tables),
        };
        shape.unwrap_or(Shape::Rows(Vec::new()))
    }

    /// Any disc that holds K rows holds the nearest K, so small ones are tried first.
    fn kth(
        &self,
        (cut, scope): (&Cut, &QueryBinding),
        centre: Location,
        radius_mm: i32,
        count: usize,
    ) -> Option<(u64, RowId)> {
        let mut found = Vec::new();
        [radius_mm / 16, radius_mm / 8, radius_mm / 4, radius_mm / 2, radius_mm].into_iter().find_map(
            |reach| {
                found.clear();
                self.in_area((cut, scope), &Area::disc(centre, reach), |held, point| {
                    found.push((centre.point.distance_squared(point), held.version.id));
                });
                let index = count.checked_sub(1).filter(|index| *index < found.len())?;
                Some(*found.select_nth_unstable(index).1)
            },
        )
    }

    /// The result over the true state.
    pub fn rows<'a>(&self, cut: &Cut<'a>, query_binding: &QueryBinding, out: &mut Vec<Held<'a>>) {
        let is_within = |held: &Held| {
            query_binding
                .cutoff
                .as_ref()
                .is_none_or(|cutoff| self.compare(&self.sort_key(held.version), cutoff).is_le())
        };
        let admitted = |held: &Held| self.admits(query_binding, held.version) && is_within(held);
        match self.shape(query_binding) {
            Shape::Around { nearest: Some(0), .. } => {}
            Shape::Rows(ids) => out.extend(ids.iter().filter_map(|id| cut.row(*id)).filter(admitted)),
            Shape::All => out.extend(cut.shared_rows().filter(admitted)),
            Shape::OwnedBy(owner) => out.extend(cut.owned_by(*owner).filter(admitted)),
            _ => self.in_area((cut, query_binding), &query_binding.area, |held, _| {
                out.extend(Some(held).filter(is_within))
            }),
        }
    }

    fn in_area<'a>(
        &self,
        (cut, query_binding): (&Cut<'a>, &QueryBinding),
        area: &Area,
        mut each: impl FnMut(Held<'a>, Point),
    ) {
        let bounds = match *area {
            Area::Nowhere => return,
            Area::Rect(rect) => rect,
            Area::Disc { centre, last: (squared, _), .. } => {
                Rect::around(centre.point, squared.isqrt() as i32)
            }
        };
        let bounds = zonedb_model::Area { room: area.room(), bounds };
        for shown in &self.tables {
            let admits_all = shown.tests.is_empty()
                && shown.min_revision.is_none()
                && shown.clauses.is_empty()
                && self.conditions.after.is_none();
            cut.within(shown.table, bounds, |held, point| {
                if area.covers(held.version.id, point)
                    && (admits_all || self.admits(query_binding, held.version))
                {
                    each(held, point);
                }
            });
        }
    }
}

fn shape(scope: &Scope, tables: &[Shown], value: &impl Fn(&Operand) -> Value) -> Option<Shape> {
    let row = |table: &TableId, operand| Some(RowId::new(*table, key(&value(operand))?));
    Some(match scope {
        Scope::Within { centre, radius, nearest } => Shape::Around {
            centre: match centre {
                Centre::Point(point) => Middle::Point(value(point).as_point()?),
                Centre::Row { key: Operand::Column { .. }, .. } => Middle::Named,
                Centre::Row { table, key } => Middle::Row(row(table, key)?),
            },
            radius_mm: Point::millimetres(value(radius).as_number()?).filter(|radius| *radius >= 0)?,
            nearest: nearest.as_ref().and_then(|count| usize::try_from(value(count).as_int()?).ok()),
        },
        Scope::Rect { min, max } => {
            Shape::Rect(Rect { min: value(min).as_point()?, max: value(max).as_point()? })
        }
        Scope::OwnedBy { table, key } => Shape::OwnedBy(row(table, key)?),
        Scope::All | Scope::Keys(Operand::Constant(Value::Null)) => Shape::All,
        Scope::Keys(keys) => rows(value(keys), tables)?,
        Scope::Ordered { scope, .. } => shape(scope, tables, value)?,
    })
}

pub fn key(value: &Value) -> Option<Key> {
    Some(Key(u64::try_from(value.as_int()?).ok()?))
}

/// The rows with one key, or with a list of them.
fn rows(keys: Value, tables: &[Shown]) -> Option<Shape> {
    let keys: Vec<Key> = match keys {
        Value::List(keys) => keys.iter().map(key).collect::<Option<_>>()?,
        one => vec![key(&one)?],
    };
    let in_each_table = |key| tables.iter().map(move |shown| RowId::new(shown.table, key));
    let mut ids: Vec<_> = keys.into_iter().flat_map(in_each_table).collect();
    ids.sort_unstable();
    ids.dedup();
    Some(Shape::Rows(ids))
}

/// Where a scope reads its keys or its centre's, if that is a column.
fn operand_read(scope: &Scope) -> Option<(&Operand, Option<TableId>)> {
    let (operand, table) = match scope {
        Scope::Keys(keys) => (keys, None),
        Scope::OwnedBy { table, key } | Scope::Within { centre: Centre::Row { table, key }, .. } => {
            (key, Some(*table))
        }
        _ => return None,
    };
    matches!(operand, Operand::Column { .. }).then_some((operand, table))
}

impl Reference {
    pub fn of(
        schema: &Schema,
        mut operand: &Operand,
        owner: Option<TableId>,
        value: &impl Fn(&Operand) -> Value,
    ) -> Option<Self> {
        let mut columns = Vec::new();
        while let Operand::Column { table, key, column } = operand {
            columns.insert(0, (*table, schema.table(*table)?.column(*column)?.clone()));
            operand = key;
        }
        Some(Self { first_key: key(&value(operand))?, columns, owner })
    }

    /// The value that it leads to, and the rows on the way.
    fn follow<'a>(&self, row: impl Fn(RowId) -> Option<Held<'a>>) -> (Value, Vec<RowId>) {
        let (mut value, mut read) = (Value::Int(self.first_key.0 as i64), Vec::new());
        for (table, column) in &self.columns {
            let Some(id) = key(&value).map(|key| RowId::new(*table, key)) else { break };
            read.push(id);
            value = row(id).map_or(Value::Null, |held| column.read(&held.version.cells));
        }
        (value, read)
    }
}

pub fn passes(cell: &Value, test: Test, value: &Value) -> bool {
    let order = match (cell, value) {
        (Value::Int(one), Value::Int(other)) => Some(one.cmp(other)),
        (Value::Text(one), Value::Text(other)) => Some(one.as_bytes().cmp(other.as_bytes())),
        _ => cell.as_number().zip(value.as_number()).and_then(|(one, other)| one.partial_cmp(&other)),
    };
    let equal = order.map_or(cell == value, Ordering::is_eq);
    match test {
        Test::Equal => equal,
        Test::NotEqual => !equal,
        Test::Less => order.is_some_and(Ordering::is_lt),
        Test::AtMost => order.is_some_and(Ordering::is_le),
        Test::Greater => order.is_some_and(Ordering::is_gt),
        Test::AtLeast => order.is_some_and(Ordering::is_ge),
        Test::In => {
            matches!(value, Value::List(items) if items.iter().any(|item| passes(cell, Test::Equal, item)))
        }
    }
}
