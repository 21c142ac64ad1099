//! A stream's queries, less the rows that they are about. Most of a game's clients have one of a few such *shapes*.

use super::super::Query;
use super::super::area::Region;
use super::super::binding::{Binding, Target};
use super::super::follow::Anchor;
use crate::mirror::Mark;
use crate::plan::{Centre, Plan, Scope, Selection};
use smallvec::SmallVec;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::schema::MinRevision;
use zonedb_model::{ColumnSet, FastMap, Grid, Point, RowId, TableId, codec};
use zonedb_protocol::SubscriptionId;

/// Each selection may cost its group a pass over the window, so a stream with more is not parked.
const SELECTIONS_MAX: usize = 32;
const SHAPES_MIN: usize = 64;

pub struct Shape {
    /// Those that read zones, in the order of their ids.
    pub queries: Vec<(SubscriptionId, Vec<Form>)>,
    /// Whether it has an area around a row that has a position. The first such row is its *centre*.
    pub has_centre: bool,
    /// The widest radius of all the areas around that, and of those that are no nearest K.
    pub radius: i32,
    pub circle_radius: Option<i32>,
    /// The radius of each nearest K.
    pub nearest_radii: SmallVec<[i32; 2]>,
    /// The columns that its selections read of their anchors.
    aiming: Vec<(TableId, ColumnSet)>,
    /// Whether it has a fixed area or a bound selection.
    pub has_others: bool,
    /// Whether it has no shared tables and no requirements.
    pub is_plain: bool,
    pub shared_tables: Vec<TableId>,
    pub shared_filter: FeedFilter,
    pub requirements: Vec<(TableId, MinRevision)>,
    pub grid: Grid,
}

/// How a group reads one selection. That is some stream's, so its scope may name another member's rows.
pub struct Form {
    pub selection: Selection,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// The rows within this radius of the centre.
    Circle(i32),
    /// The nearest K of those.
    Nearest(i32),
    /// The rows in an area that never moves.
    Fixed(Region),
    /// The centre's own row.
    Anchor,
    /// The rows that the centre owns.
    Owned,
    /// Any other, by a binding that its member [has](super::others). A list of the rows around the centre has its radius.
    Bound(Option<i32>),
}

impl Kind {
    /// `None` for a nearest K around anything but the centre, since nearly any change near that moves its last row.
    fn of((selection, binding): (&Selection, &Binding), centre: Option<RowId>) -> Option<Self> {
        let around = selection.walks_with().filter(|(row, _)| Some(*row) == centre).map(|(_, radius)| radius);
        let is_plain = selection.limit.is_none() && selection.reference.is_none();
        match (&selection.scope, around) {
            (Scope::Within { nearest: None, .. }, Some(radius)) if is_plain => Some(Self::Circle(radius)),
            (_, Some(radius)) if is_plain => Some(Self::Nearest(radius)),
            (Scope::Within { nearest: Some(_), .. }, _) if binding.target.region().circle.is_some() => None,
            _ if !is_plain => Some(Self::Bound(around)),
            (Scope::Rect(_) | Scope::Within { centre: Centre::Point(_), .. }, _) => {
                Some(Self::Fixed(binding.target.region()))
            }
            _ if centre.is_none() || binding.target.rows() != centre.as_slice() => Some(Self::Bound(None)),
            _ => Some(if let Target::Owner(_) = binding.target { Self::Owned } else { Self::Anchor }),
        }
    }

    fn radius(self) -> Option<i32> {
        match self {
            Self::Circle(radius) | Self::Nearest(radius) => Some(radius),
            Self::Bound(radius) => radius,
            Self::Fixed(_) | Self::Anchor | Self::Owned => None,
        }
    }
}

/// The shapes that are in use, and some that were.
#[derive(Default)]
pub struct Shapes {
    /// Each after words that tell it from any other.
    known: FastMap<Box<[u64]>, Arc<Shape>>,
    key: Vec<u64>,
    /// How many were in use at the last count.
    used: usize,
}

impl Shapes {
    /// `None` if no group can read these queries.
    pub fn of(&mut self, queries: &[Query], centre: Option<RowId>, grid: &Grid) -> Option<Arc<Shape>> {
        let (key, mut count) = (&mut self.key, 0);
        key.clear();
        for query @ Query { subscription, plan, .. } in queries {
            let lengths = (plan.selections.len() as u64) << 48 | (plan.requirements.len() as u64) << 32;
            key.push(lengths | u64::from(subscription.id.0));
            for aimed @ (selection, _) in query.aimed() {
                let kind = Kind::of(aimed, centre)?;
                let tag = match kind {
                    _ if plan.is_shared() => 0,
                    Kind::Anchor => 1,
                    Kind::Owned => 2,
                    Kind::Circle(_) | Kind::Nearest(_) => 3,
                    Kind::Bound(_) => 4,
                    Kind::Fixed(_) => 5,
                };
                let radius = kind.radius().map_or(0, |radius| 1 + radius as u64);
                key.extend([tag | radius << 8, selection.hash, selection.count().unwrap_or(0) as u64]);
                if let Kind::Fixed(Region { bounds, circle, .. }) = kind {
                    let (centre, (squared, _)) =
                        circle.unwrap_or((Point::default(), (u64::MAX, RowId::LAST)));
                    let words = [bounds.min, bounds.max, centre]
                        .map(|it| (it.x as u64) << 32 | u64::from(it.y as u32));
                    key.extend(words.into_iter().chain([squared]));
                }
                for range in selection.limit.iter().flat_map(|limit| &limit.ranges) {
                    key.extend(codec::encode(&range.by.key).into_iter().map(u64::from));
                }
                count += 1;
            }
            key.extend(aiming(plan).flat_map(|(table, columns)| [1 << 63 | u64::from(table.0), columns.0]));
            for requirement in &plan.requirements {
                let bytes = codec::encode(&(requirement.table, requirement.revision));
                key.extend(bytes.into_iter().map(u64::from));
            }
        }
        if count > SELECTIONS_MAX {
            return None;
        }
        if let Some(shape) = self.known.get(&key[..]) {
            return Some(shape.clone());
        }
        if self.known.len() >= SHAPES_MIN.max(2 * self.used) {
            self.known.retain(|_, shape| Arc::strong_count(shape) > 1);
            self.used = self.known.len();
        }
        Some(self.known.entry(key[..].into()).or_insert(Shape::new(queries, centre, grid)?.into()).clone())
    }
}

/// The columns that a plan reads of its anchors, with those by which a migration makes them readable.
fn aiming(plan: &Plan) -> impl Iterator<Item = (TableId, ColumnSet)> {
    let references = plan.selections.iter().filter(|_| plan.has_references).flat_map(Selection::references);
    references.flat_map(|it| &it.columns).map(|(table, column, min_revision)| {
        (*table, min_revision.map(MinRevision::carrier).into_iter().chain([column.id]).collect())
    })
}

impl Shape {
    fn new(all: &[Query], centre: Option<RowId>, grid: &Grid) -> Option<Self> {
        let (mut queries, mut shared_tables, mut requirements) = (Vec::new(), Vec::new(), Vec::new());
        for query @ Query { subscription, plan, .. } in all {
            requirements.extend(plan.requirements.iter().map(|it| (it.table, it.revision)));
            if plan.is_shared() {
                shared_tables.extend(plan.selections.iter().flat_map(|it| it.tables.iter().copied()));
                continue;
            }
            let form =
                |it: (&Selection, _)| Some(Form { kind: Kind::of(it, centre)?, selection: it.0.clone() });
            queries.push((subscription.id, query.aimed().map(form).collect::<Option<Vec<_>>>()?));
        }
        let kinds = || queries.iter().flat_map(|(_, forms)| forms).map(|form| form.kind);
        let radii = |is_nearest: bool| {
            kinds().filter(move |it| matches!(it, Kind::Nearest(_)) == is_nearest).filter_map(Kind::radius)
        };
        Some(Self {
            has_centre: centre.is_some(),
            radius: kinds().filter_map(Kind::radius).max().unwrap_or(0),
            circle_radius: radii(false).max(),
            nearest_radii: radii(true).collect(),
            aiming: all.iter().flat_map(|query| aiming(&query.plan)).collect(),
            has_others: kinds().any(|it| matches!(it, Kind::Fixed(_) | Kind::Bound(_))),
            is_plain: shared_tables.is_empty() && requirements.is_empty(),
            shared_filter: FeedFilter::of(shared_tables.iter().copied()),
            queries,
            shared_tables,
            requirements,
            grid: *grid,
        })
    }

    #[inline(always)]
    pub fn forms(&self) -> impl Iterator<Item = &Form> {
        self.queries.iter().flat_map(|(_, forms)| forms)
    }

    /// In the order of a member's bindings.
    #[inline]
    pub fn bound_selections(&self) -> impl Iterator<Item = &Selection> {
        self.forms().filter(|form| matches!(form.kind, Kind::Bound(_))).map(|form| &form.selection)
    }

    /// Whether an update of an anchor may make some selection name other rows, or filter by other values.
    #[inline(always)]
    pub fn is_aimed_anew_by(&self, mark: &Mark) -> bool {
        self.aiming.iter().any(|(table, it)| *table == mark.id.table() && !(*it & mark.changed).is_empty())
    }

    /// The widest area around a centre. It is empty without one.
    pub fn view(&self, centre: Option<Anchor>) -> Region {
        let around = |(point, room)| Region::around(point, self.radius, None, &self.grid).in_room(room);
        centre.and_then(|it| it.site()).map(around).unwrap_or_default()
    }
}
