//! Rows by where they are: in a rectangle, within a radius, or the nearest K of those.

use super::cut::Cut;
use crate::mirror::{Filter, Found, Mark, Mirror, Room, plane_of};
use crate::plan::{Scope, Selection};
use crate::ring::{Ring, distance};
use crate::work::Step;
use zonedb_format::FeedFilter;
use zonedb_format::log::Transit;
use zonedb_model::{Area, Grid, Point, Rect, RowId, ShardId};

/// A view is worth a window if this many of it would fit in a zone.
const WINDOWS_A_ZONE: i64 = 16;
/// A strip is not made thinner than this part of a zone, which is the finest that a mirror's index gets.
const STRIPS_A_ZONE_MAX: i32 = 256;

/// A squared distance, and the last row that is in view at just that distance.
pub type Reach = (u64, RowId);

/// The part of the world that a selection covers.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Region {
    /// Within the world or the plane of rooms, and possibly empty.
    pub bounds: Rect,
    pub circle: Option<(Point, Reach)>,
    /// The room that it is in. A group's regions leave it out, since the group sees no other room.
    pub room: Option<Room>,
}

impl Region {
    /// A circle that ends at `reach`, or else at `radius`.
    #[inline]
    pub fn around(centre: Point, radius: i32, reach: Option<Reach>, grid: &Grid) -> Self {
        let near = reach.map_or(radius, |(squared, _)| ((squared as f64).sqrt() as i32 + 1).min(radius));
        let reach = reach.unwrap_or(((radius as u64).pow(2), RowId::LAST));
        let bounds = Rect::around(centre, near).within(plane_of(centre, grid));
        Self { bounds, circle: Some((centre, reach)), room: None }
    }

    /// The same circle with another reach, or with the selection's whole radius.
    #[inline]
    pub fn reaching(self, selection: &Selection, reach: Option<Reach>, grid: &Grid) -> Self {
        match (self.circle, &selection.scope) {
            (Some((centre, _)), Scope::Within { radius, .. }) => {
                Self::around(centre, *radius, reach, grid).in_room(self.room)
            }
            _ => self,
        }
    }

    /// Where the K-th row is, if this is the region of a full nearest K.
    pub fn reach(&self) -> Option<Reach> {
        self.circle.map(|(_, reach)| reach).filter(|(_, last)| *last != RowId::LAST)
    }

    /// The ring that holds its edge.
    #[inline]
    pub fn edge(&self) -> Ring {
        let Some((centre, (squared, _))) = self.circle else { return Ring::of_rect(self.bounds) };
        let radius = (squared as f64).sqrt();
        Ring { centre, inner: radius, outer: radius }
    }

    pub fn zones(self, grid: &Grid) -> impl Iterator<Item = ShardId> {
        let area = Area { room: self.room.map(Room::id), bounds: self.bounds };
        grid.shards_in(area).filter(move |shard| self.overlaps(*shard, grid))
    }

    /// Whether both overlap the same zones.
    #[inline]
    pub fn has_zones_of(&self, other: &Self, grid: &Grid) -> bool {
        if (self.bounds.min.x | other.bounds.min.x) < 0 {
            return (self.bounds.min.x & other.bounds.min.x) < 0 && self.room == other.room;
        }
        let span = |Rect { min, max }: Rect| [min.x, min.y, max.x - 1, max.y - 1].map(|it| it / grid.zone_mm);
        let (all, [left, top, right, bottom]) = (span(self.bounds), span(other.bounds));
        // A circle around a point of the world overlaps all the zones that its bounds do, unless it misses a corner.
        let corner = Point { x: right * grid.zone_mm, y: bottom * grid.zone_mm };
        let fills_span = |it: &Self| {
            let Ring { centre, inner, .. } = it.edge();
            let holds_corner =
                (left + 1, top + 1) == (right, bottom) && distance(centre, corner) + 2.0 < inner;
            it.bounds.contains(centre) && (left == right || top == bottom || holds_corner)
        };
        all == [left, top, right, bottom]
            && (fills_span(self) && fills_span(other) || self.zones(grid).eq(other.zones(grid)))
    }

    #[inline]
    pub fn overlaps(&self, shard: ShardId, grid: &Grid) -> bool {
        if let Some(room) = self.room {
            return room.shard(grid) == shard;
        }
        let Rect { min, max } = grid.area(shard).within(self.bounds);
        let is_in_reach = |(centre, (squared, _)): (Point, Reach)| {
            Rect { min, max }.nearest(centre).distance_squared(centre) <= squared
        };
        min.x < max.x && min.y < max.y && self.circle.is_none_or(is_in_reach)
    }

    /// The feed filter that the selection needs in each zone that the region overlaps.
    pub fn filter(&self, selection: &Selection, grid: &Grid) -> FeedFilter {
        // No window has a row of a room.
        if self.room.is_some() || self.bounds.size() > i64::from(grid.zone_mm).pow(2) / WINDOWS_A_ZONE {
            return selection.feed_filter();
        }
        FeedFilter::of_window(selection.tables.iter().copied(), self.bounds)
    }

    #[inline]
    pub fn covers(&self, id: RowId, point: Point) -> bool {
        let Some((centre, (squared, last))) = self.circle else { return self.bounds.contains(point) };
        // A spot that is no point lies outside the world, and so outside the bounds.
        let distance = centre.distance_squared(point);
        self.bounds.contains(point) & ((distance < squared) | ((distance == squared) & (id <= last)))
    }

    /// If a move crosses neither this region's edge nor the base's, and is not of the K-th row: whether it is within both.
    #[inline(always)]
    pub fn side_of_short_move(&self, base: &Self, mark: &Mark) -> Option<bool> {
        let (id, from, to) = (mark.id, mark.from.point(), mark.to.point());
        let is_within = self.covers(id, from);
        let is_short = (from.y | to.y) >= 0
            && self.covers(id, to) == is_within
            && base.covers(id, from) == is_within
            && base.covers(id, to) == is_within
            && self.reach().is_none_or(|(_, last)| last != id);
        is_short.then_some(is_within)
    }
}

/// The top part of `area` that holds about `rows` rows of the selection's tables, or all of it.
///
/// The index cannot tell rows apart that stand very close together, so a dense enough strip has more.
pub fn top_strip(selection: &Selection, area: Rect, rows: usize, cut: &Cut, grid: &Grid) -> Rect {
    if let Some(room) = cut.room_of(area) {
        return halve_while(area, grid, |strip| cut.count_in_room(room, &selection.tables, strip) > rows);
    }
    if cut
        .iter()
        .map(|(mirror, _)| mirror.placed_count(&selection.tables))
        .try_fold(rows, usize::checked_sub)
        .is_some()
    {
        return area;
    }
    halve_while(area, grid, |strip| {
        let mirrors = cut.iter().filter(|(mirror, _)| mirror.overlaps(strip));
        mirrors
            .map(|(it, _)| it.count_in(&selection.tables, strip))
            .try_fold(rows, usize::checked_sub)
            .is_none()
    })
}

#[inline(always)]
fn halve_while(area: Rect, grid: &Grid, is_too_full: impl Fn(Rect) -> bool) -> Rect {
    let mut strip = area;
    while strip.max.y - strip.min.y > (grid.zone_mm / STRIPS_A_ZONE_MAX).max(1) && is_too_full(strip) {
        strip.max.y = strip.min.y.midpoint(strip.max.y);
    }
    strip
}

/// Visits the rows of the true state at `cut` that pass the filters and whose points are wanted. No point
/// outside `bounds` or `ring` may be.
#[inline]
pub fn search<'a>(
    selection: &Selection,
    (bounds, ring): (Rect, &Ring),
    wanted: impl Fn(Point) -> bool,
    cut: &Cut<'a>,
    mut visit: impl FnMut(&Found<'a>, ShardId),
) {
    // A nearest K counts most rows without looking them up.
    let price = if selection.nearest().is_some() { Step::Change } else { Step::Lookup };
    let mut visit = |found: Found<'a>, shard| {
        cut.work.add(price, 1);
        visit(&found, shard);
    };
    let passes = &|id, cells: &_| {
        cut.work.add(Step::Lookup, 1);
        selection.passes_filters(id, cells)
    };
    let filter = selection.is_filtered.then_some(Filter { hash: selection.hash, passes });
    if let Some(room) = cut.room_of(bounds) {
        cut.search_room(room, (&selection.tables, filter), (bounds, ring), &wanted, &mut visit);
    }
    for (mirror, position) in cut.iter().filter(|(mirror, _)| mirror.overlaps(bounds)) {
        let visit = |found| visit(found, mirror.shard);
        mirror.search_at(position, (&selection.tables, filter), (bounds, ring), &wanted, cut.work, visit);
    }
    cut.work.add(Step::Change, cut.frontier.len());
    for (&Mirror { shard: source, .. }, _) in
        cut.iter().filter(|(it, position)| it.may_have_transits(*position))
    {
        cut.search_transits(source, (bounds, &wanted), |Transit { row, .. }, point| {
            if selection.reads(row.id) && (filter.is_none() || passes(row.id, &row.cells)) {
                visit(Found::new(row.id, point, &row.cells), source);
            }
        });
    }
}
