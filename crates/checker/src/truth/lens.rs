//! What a query matches, as `docs/guarantees.md` defines it.

use super::{Cut, Held, Version};
use std::cmp::Ordering;
use zonedb_model::query::{Centre, Filter, Operand, Scope, Select, Source, Test};
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{ColumnSet, Grid, Key, Place, Point, Rect, RowId, ShardId, TableId, Value};
use zonedb_protocol::Subscription;

/// One select of a query, with its arguments filled in.
#[derive(Clone, Debug)]
pub struct Lens {
    tables: Vec<Shown>,
    pub shape: Shape,
}

#[derive(Clone, Debug)]
struct Shown {
    table: TableId,
    columns: ColumnSet,
    tests: Vec<(Field, Test, Value)>,
}

#[derive(Clone, Debug)]
pub enum Shape {
    Around { centre: Middle, radius_mm: i32, nearest: Option<usize> },
    Rect(Rect),
    Rows(Vec<RowId>),
    OwnedBy(RowId),
}

#[derive(Clone, Copy, Debug)]
pub enum Middle {
    Point(Point),
    Row(RowId),
}

/// Where an area lies at one frontier.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Aim {
    /// The lens is not an area, or its centre is nowhere.
    Nowhere,
    Rect(Rect),
    /// `last` is the squared distance and id of the furthest row that is let in.
    Disc {
        centre: Point,
        radius_mm: i32,
        last: (u64, RowId),
    },
}

impl Aim {
    fn disc(centre: Point, radius_mm: i32) -> Self {
        Self::Disc { centre, radius_mm, last: (u64::from(radius_mm.unsigned_abs()).pow(2), RowId::LAST) }
    }

    #[inline]
    pub fn covers(&self, id: RowId, point: Point) -> bool {
        match *self {
            Self::Nowhere => false,
            Self::Rect(rect) => rect.contains(point),
            Self::Disc { centre, last, .. } => (centre.distance_squared(point), id) <= last,
        }
    }

    /// The zones that the area overlaps: for a nearest K, its whole radius.
    pub fn zones(&self, grid: &Grid) -> Vec<ShardId> {
        match *self {
            Self::Nowhere => Vec::new(),
            Self::Rect(rect) => grid.shards_in(rect).collect(),
            Self::Disc { centre, radius_mm, .. } => {
                let whole = Self::disc(centre, radius_mm);
                let reached = |zone: &ShardId| whole.covers(RowId::LAST, grid.area(*zone).nearest(centre));
                grid.shards_in(Rect::around(centre, radius_mm)).filter(reached).collect()
            }
        }
    }
}

impl Lens {
    /// `None` if there is no such query, or the arguments make no sense.
    pub fn of(schema: &Schema, caller: Key, subscription: &Subscription) -> Option<Vec<Self>> {
        let query = schema.query_named(&subscription.query)?;
        let value = |operand: &Operand| match operand {
            Operand::Constant(value) => value.clone(),
            Operand::Caller => Value::Int(caller.0 as i64),
            Operand::Param(id) => {
                let param = query.params.iter().find(|param| param.id == *id);
                param.map_or(Value::Null, |param| param.read(&subscription.args))
            }
        };
        query.selects.iter().map(|select| Self::of_select(schema, select, &value)).collect()
    }

    fn of_select(schema: &Schema, select: &Select, value: &impl Fn(&Operand) -> Value) -> Option<Self> {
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
            Some(Shown { table: table.id, columns: source.columns, tests: tests.collect::<Option<_>>()? })
        };
        let tables: Vec<_> = select.sources.iter().filter_map(shown).collect();
        Some(Self { shape: shape(&select.scope, &tables, value)?, tables })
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
    pub fn matches(&self, aim: &Aim, version: &Version, point: Option<Point>) -> bool {
        let in_scope = match &self.shape {
            Shape::Rows(ids) => ids.contains(&version.id),
            Shape::OwnedBy(owner) => version.place() == Place::With(*owner),
            _ => point.is_some_and(|point| aim.covers(version.id, point)),
        };
        in_scope && self.admits(version)
    }

    fn admits(&self, version: &Version) -> bool {
        let shown = self.tables.iter().find(|shown| shown.table == version.id.table());
        shown.is_some_and(|shown| {
            shown.tests.iter().all(|(field, test, value)| passes(&field.read(&version.cells), *test, value))
        })
    }

    /// The rows that decide which shards a frontier needs, beside its area.
    pub fn anchors(&self) -> &[RowId] {
        match &self.shape {
            Shape::Around { centre: Middle::Row(id), .. } | Shape::OwnedBy(id) => std::slice::from_ref(id),
            Shape::Rows(ids) => ids,
            _ => &[],
        }
    }

    pub fn aim(&self, cut: &Cut) -> Aim {
        let (centre, radius_mm, nearest) = match self.shape {
            Shape::Rect(rect) => return Aim::Rect(rect),
            Shape::Rows(_) | Shape::OwnedBy(_) => return Aim::Nowhere,
            Shape::Around { centre, radius_mm, nearest } => (centre, radius_mm, nearest),
        };
        let centre = match centre {
            Middle::Point(point) => Some(point),
            Middle::Row(id) => cut.row(id).and_then(|held| held.version.point()),
        };
        let Some(centre) = centre else { return Aim::Nowhere };
        match nearest.and_then(|count| self.kth(cut, centre, radius_mm, count)) {
            Some(last) => Aim::Disc { centre, radius_mm, last },
            None => Aim::disc(centre, radius_mm),
        }
    }

    /// Any disc that holds K rows holds the nearest K, so small ones are tried first.
    fn kth(&self, cut: &Cut, centre: Point, radius_mm: i32, count: usize) -> Option<(u64, RowId)> {
        let mut found = Vec::new();
        [radius_mm / 16, radius_mm / 8, radius_mm / 4, radius_mm / 2, radius_mm].into_iter().find_map(
            |reach| {
                found.clear();
                self.in_area(cut, &Aim::disc(centre, reach), |held, point| {
                    found.push((centre.distance_squared(point), held.version.id));
                });
                let index = count.checked_sub(1).filter(|index| *index < found.len())?;
                Some(*found.select_nth_unstable(index).1)
            },
        )
    }

    /// The result over the true state.
    pub fn rows<'a>(&self, cut: &Cut<'a>, aim: &Aim, out: &mut Vec<Held<'a>>) {
        let admitted = |held: &Held| self.admits(held.version);
        match &self.shape {
            Shape::Around { nearest: Some(0), .. } => {}
            Shape::Rows(ids) => out.extend(ids.iter().filter_map(|id| cut.row(*id)).filter(admitted)),
            Shape::OwnedBy(owner) => out.extend(cut.owned_by(*owner).filter(admitted)),
            _ => self.in_area(cut, aim, |held, _| out.push(held)),
        }
    }

    fn in_area<'a>(&self, cut: &Cut<'a>, aim: &Aim, mut each: impl FnMut(Held<'a>, Point)) {
        let bounds = match *aim {
            Aim::Nowhere => return,
            Aim::Rect(rect) => rect,
            Aim::Disc { centre, last: (squared, _), .. } => Rect::around(centre, squared.isqrt() as i32),
        };
        for shown in &self.tables {
            cut.within(shown.table, bounds, |held, point| {
                if aim.covers(held.version.id, point) && (shown.tests.is_empty() || self.admits(held.version))
                {
                    each(held, point);
                }
            });
        }
    }
}

fn shape(scope: &Scope, tables: &[Shown], value: &impl Fn(&Operand) -> Value) -> Option<Shape> {
    let key = |value: &Value| Some(Key(u64::try_from(value.as_int()?).ok()?));
    let row = |table: &TableId, operand| Some(RowId::new(*table, key(&value(operand))?));
    Some(match scope {
        Scope::Within { centre, radius, nearest } => Shape::Around {
            centre: match centre {
                Centre::Point(point) => Middle::Point(value(point).as_point()?),
                Centre::Row { table, key } => Middle::Row(row(table, key)?),
            },
            radius_mm: Point::millimetres(value(radius).as_number()?).filter(|radius| *radius >= 0)?,
            nearest: nearest.as_ref().and_then(|count| usize::try_from(value(count).as_int()?).ok()),
        },
        Scope::Rect { min, max } => {
            Shape::Rect(Rect { min: value(min).as_point()?, max: value(max).as_point()? })
        }
        Scope::OwnedBy { table, key } => Shape::OwnedBy(row(table, key)?),
        Scope::Keys(keys) => {
            let keys: Vec<Key> = match value(keys) {
                Value::List(keys) => keys.iter().map(key).collect::<Option<_>>()?,
                one => vec![key(&one)?],
            };
            let in_each_table = |key| tables.iter().map(move |shown| RowId::new(shown.table, key));
            let mut ids: Vec<_> = keys.into_iter().flat_map(in_each_table).collect();
            ids.sort_unstable();
            ids.dedup();
            Shape::Rows(ids)
        }
    })
}

fn passes(cell: &Value, test: Test, value: &Value) -> bool {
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
    }
}
