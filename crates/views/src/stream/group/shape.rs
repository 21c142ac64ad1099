//! A stream's queries, less the row that they are all about. Most of a game's clients have one of a few such *shapes*.

use super::super::Query;
use super::super::area::Region;
use super::super::binding::Target;
use crate::mirror::Watch;
use crate::plan::{Centre, Scope, Selection};
use smallvec::SmallVec;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::schema::MinRevision;
use zonedb_model::{ColumnSet, FastMap, Grid, Point, RowId, TableId, codec};
use zonedb_protocol::SubscriptionId;

/// Each selection may cost its group a pass over the window, so a stream with more is not parked.
const SELECTIONS_MAX: usize = 16;
const SHAPES_MIN: usize = 64;

pub struct Shape {
    /// Those that read zones, in the order of their ids.
    pub queries: Vec<(SubscriptionId, Vec<Form>)>,
    /// The widest radius of all its areas, and of those that are no nearest K.
    pub radius: i32,
    pub circle_radius: Option<i32>,
    /// The radius of each nearest K.
    pub nearest_radii: SmallVec<[i32; 2]>,
    /// The columns of its anchor that its filters read. A change of one gives a stream another shape.
    pub viewer_columns: ColumnSet,
    /// Whether it has no fixed areas, shared tables or requirements.
    pub is_plain: bool,
    pub shared_tables: Vec<TableId>,
    pub shared_filter: FeedFilter,
    /// What its fixed areas watch, and what it reads of a zone that only those overlap.
    pub fixed: Watch,
    pub far_filter: FeedFilter,
    pub requirements: Vec<(TableId, MinRevision)>,
    pub grid: Grid,
}

/// How a group reads one selection. That is some stream's, so its scope may name another member's anchor.
pub struct Form {
    pub selection: Selection,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// The rows within this radius of the anchor.
    Circle(i32),
    /// The nearest K of those.
    Nearest(i32),
    /// The rows in an area that never moves.
    Fixed(Region),
    /// The anchor's own row.
    Anchor,
    /// The rows that the anchor owns.
    Owned,
}

impl Kind {
    fn of(selection: &Selection, anchor: RowId, grid: &Grid) -> Option<Self> {
        if selection.limit.is_some() || selection.reference.is_some() {
            return None;
        }
        match selection.scope {
            Scope::Rect(_) | Scope::Within { centre: Centre::Point(_), nearest: None, .. } => {
                Some(Self::Fixed(Target::new(selection, |_| None, None, &[], grid).region()))
            }
            _ if selection.anchors() != [anchor] => None,
            Scope::Within { radius, nearest: None, .. } => Some(Self::Circle(radius)),
            Scope::Within { radius, .. } => Some(Self::Nearest(radius)),
            Scope::Keys(_) => Some(Self::Anchor),
            Scope::OwnedBy(_) => Some(Self::Owned),
            Scope::Shared(_) => None,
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
    /// `None` unless all the queries of zones are of fixed areas or about this anchor, and one is an area around it.
    pub fn of(&mut self, queries: &[Query], anchor: RowId, grid: &Grid) -> Option<Arc<Shape>> {
        let (key, mut count, mut has_area) = (&mut self.key, 0, false);
        key.clear();
        for query @ Query { subscription, plan, .. } in queries {
            let lengths = (plan.selections.len() as u64) << 48 | (plan.requirements.len() as u64) << 32;
            key.push(lengths | u64::from(subscription.id.0));
            for (selection, _) in query.aimed() {
                let kind = match Kind::of(selection, anchor, grid) {
                    _ if plan.is_shared() => 0,
                    Some(Kind::Anchor) => 1,
                    Some(Kind::Owned) => 2,
                    Some(Kind::Circle(radius) | Kind::Nearest(radius)) => 4 + radius as u64,
                    Some(Kind::Fixed(Region { bounds, circle, .. })) => {
                        let (centre, (squared, _)) = circle.unwrap_or((Point::default(), (u64::MAX, anchor)));
                        let words = [bounds.min, bounds.max, centre]
                            .map(|it| (it.x as u64) << 32 | u64::from(it.y as u32));
                        key.extend([3].into_iter().chain(words).chain([squared]));
                        3
                    }
                    None => return None,
                };
                key.extend([
                    selection.hash,
                    kind,
                    selection.nearest().unwrap_or(0) as u64,
                    selection.viewer_columns.0,
                ]);
                (count, has_area) = (count + 1, has_area || selection.walks_with().is_some());
            }
            for requirement in &plan.requirements {
                let bytes = codec::encode(&(requirement.table, requirement.revision));
                key.extend(bytes.into_iter().map(u64::from));
            }
        }
        if count > SELECTIONS_MAX || !has_area {
            return None;
        }
        if let Some(shape) = self.known.get(&key[..]) {
            return Some(shape.clone());
        }
        if self.known.len() >= SHAPES_MIN.max(2 * self.used) {
            self.known.retain(|_, shape| Arc::strong_count(shape) > 1);
            self.used = self.known.len();
        }
        Some(self.known.entry(key[..].into()).or_insert(Shape::new(queries, anchor, grid)?.into()).clone())
    }
}

impl Shape {
    fn new(all: &[Query], anchor: RowId, grid: &Grid) -> Option<Self> {
        let (mut queries, mut shared_tables, mut requirements) = (Vec::new(), Vec::new(), Vec::new());
        for query @ Query { subscription, plan, .. } in all {
            requirements.extend(plan.requirements.iter().map(|it| (it.table, it.revision)));
            if plan.is_shared() {
                shared_tables.extend(plan.selections.iter().flat_map(|it| it.tables.iter().copied()));
                continue;
            }
            let form = |(it, _): (&Selection, _)| {
                Some(Form { kind: Kind::of(it, anchor, grid)?, selection: it.clone() })
            };
            queries.push((subscription.id, query.aimed().map(form).collect::<Option<Vec<_>>>()?));
        }
        let radii = |is_nearest: bool| {
            let selections = queries.iter().flat_map(|(_, forms)| forms).map(|form| &form.selection);
            selections
                .filter(move |it| it.nearest().is_some() == is_nearest)
                .filter_map(|it| Some(it.walks_with()?.1))
        };
        let (mut fixed, mut far_filter) = (Watch::default(), FeedFilter::default());
        for Form { selection, kind } in queries.iter().flat_map(|(_, forms)| forms) {
            if let Kind::Fixed(region) = kind {
                fixed.add_far(region.bounds, &selection.tables);
            }
            if let Kind::Fixed(_) | Kind::Owned = kind {
                far_filter = far_filter | selection.feed_filter();
            }
        }
        Some(Self {
            viewer_columns: queries
                .iter()
                .flat_map(|(_, forms)| forms)
                .fold(ColumnSet::NONE, |all, it| all | it.selection.viewer_columns),
            fixed,
            far_filter,
            radius: radii(false).chain(radii(true)).max()?,
            circle_radius: radii(false).max(),
            nearest_radii: radii(true).collect(),
            is_plain: fixed.far_tables == 0 && shared_tables.is_empty() && requirements.is_empty(),
            shared_filter: FeedFilter::of(shared_tables.iter().copied()),
            queries,
            shared_tables,
            requirements,
            grid: *grid,
        })
    }
}
