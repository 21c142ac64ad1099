//! Rows by where they are: in a rectangle, within a radius, or the nearest K of those.

use super::cut::Cut;
use super::follow::{Anchor, point_of};
use super::section::Section;
use crate::mirror::{Clue, Event, Found, Kind, Mark};
use crate::plan::{Centre, Scope, Selection};
use crate::work::Step;
use zonedb_model::log::Transit;
use zonedb_model::{Cells, Frontier, Grid, Point, Rect, RowId, ShardId, Sieve};

/// A view is worth a window if this many of it would fit in a zone.
const WINDOWS_A_ZONE: i64 = 16;
/// A strip is not made thinner than this part of a zone, which is the finest that a mirror's index gets.
const STRIPS_A_ZONE_MAX: i32 = 256;

/// A squared distance, and the last row that is in view at just that distance.
pub type Reach = (u64, RowId);

/// The part of the world that a selection covers, as it is aimed at some frontier.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Region {
    /// Within the world, and possibly empty.
    pub bounds: Rect,
    pub circle: Option<(Point, Reach)>,
}

/// A selection with its region. It tells from a row's value alone whether that matches.
#[derive(Clone, Copy)]
pub struct Lens<'s> {
    pub selection: &'s Selection,
    pub region: Region,
}

impl<'s> Lens<'s> {
    /// `None` for a selection that is not by area.
    #[inline]
    pub fn new(
        selection: &'s Selection,
        anchors: &[Anchor],
        reach: Option<Reach>,
        grid: &Grid,
    ) -> Option<Self> {
        let (bounds, circle) = match selection.scope {
            Scope::Rect(bounds) => (bounds, None),
            Scope::Within { centre, radius, .. } => {
                let centre = match centre {
                    Centre::Point(point) => Some(point),
                    Centre::Row(row) => anchors[super::survey::index_of(anchors, row)].point,
                };
                let near =
                    reach.map_or(radius, |(squared, _)| ((squared as f64).sqrt() as i32 + 1).min(radius));
                let reach = reach.unwrap_or(((radius as u64).pow(2), RowId::LAST));
                (
                    centre.map_or(Rect::default(), |centre| Rect::around(centre, near)),
                    centre.map(|centre| (centre, reach)),
                )
            }
            Scope::Keys(_) | Scope::OwnedBy(_) | Scope::Shared(_) => return None,
        };
        Some(Self { selection, region: Region { bounds: bounds.within(grid.world()), circle } })
    }

    pub fn zones(&self, grid: &Grid) -> impl Iterator<Item = ShardId> {
        grid.shards_in(self.region.bounds).filter(|shard| self.overlaps(*shard, grid))
    }

    pub fn overlaps(&self, shard: ShardId, grid: &Grid) -> bool {
        let Rect { min, max } = grid.area(shard).within(self.region.bounds);
        let is_in_reach = |(centre, (squared, _)): (Point, Reach)| {
            Rect { min, max }.nearest(centre).distance_squared(centre) <= squared
        };
        min.x < max.x && min.y < max.y && self.region.circle.is_none_or(is_in_reach)
    }

    /// What must be mirrored for it, in each zone that it overlaps.
    pub fn sieve(&self, grid: &Grid) -> Sieve {
        if self.region.bounds.size() > i64::from(grid.zone_mm).pow(2) / WINDOWS_A_ZONE {
            return self.selection.sieve();
        }
        Sieve::of_window(self.selection.tables.iter().copied(), self.region.bounds)
    }

    #[inline]
    pub fn clue(&self) -> Clue<'s> {
        Clue::Area(&self.selection.tables, self.region.bounds)
    }

    #[inline]
    pub fn may_see(&self, mark: &Mark) -> bool {
        (mark.from.is_in(self.region.bounds) | mark.to.is_in(self.region.bounds))
            & self.selection.reads(mark.id)
    }

    #[inline]
    pub fn covers(&self, id: RowId, point: Point) -> bool {
        let Some((centre, (squared, last))) = self.region.circle else {
            return self.region.bounds.contains(point);
        };
        // A spot that is no point lies outside the world, and so outside the bounds.
        let distance = centre.distance_squared(point);
        self.region.bounds.contains(point) & ((distance < squared) | ((distance == squared) & (id <= last)))
    }

    pub fn sees(&self, id: RowId, cells: &Cells) -> bool {
        self.selection.reads(id)
            && point_of(Some(cells)).is_some_and(|point| self.covers(id, point))
            && self.selection.passes_filters(id, cells)
    }

    /// Notes the changes from `start` to `end` that match. Returns whether a nearest K or a limit must be counted again.
    pub fn changes<'a>(&self, start: &Cut<'a>, end: &Cut<'a>, section: &mut Section<'a, '_>) -> bool {
        let mut is_disturbed = false;
        let tables = &self.selection.tables;
        for (mirror, after) in
            start.iter().filter(|(mirror, after)| mirror.history.has_changed(tables, *after))
        {
            for (mark, event) in end.marks(mirror.shard, after, self.clue()) {
                is_disturbed |= self.change(mark, event, &start.frontier, section);
            }
        }
        is_disturbed
    }

    /// Notes one change of a frame from `start`, if it matches. Returns whether a nearest K or a limit must be counted again.
    #[inline(always)]
    pub fn change<'a>(
        &self,
        mark: &Mark,
        event: &'a Event,
        start: &Frontier,
        section: &mut Section<'a, '_>,
    ) -> bool {
        let (id, selection) = (mark.id, self.selection);
        let (mut was, mut is) = (self.covers(id, mark.from.point()), self.covers(id, mark.to.point()));
        if !((was | is) & selection.reads(id))
            || matches!(event.kind, Kind::Arrive { from } if start.contains(from))
        {
            return false;
        }
        let mut moves_cutoff = false;
        if selection.is_filtered {
            let passes = |cells: Option<&Cells>| cells.is_some_and(|cells| selection.passes(id, cells));
            let is_same = was && is && !selection.filters_on(id, event.changed);
            is = is && passes(event.new.as_ref());
            was = if is_same { is } else { was && passes(event.old()) };
            moves_cutoff = selection.moves_cutoff(id, was, is);
        }
        section.change(selection.columns(id), event, was, is);
        (was != is)
            | moves_cutoff
            | self.region.circle.is_some_and(|(_, (_, last_in_view))| last_in_view == id)
    }

    /// Visits the matching rows within `strip` in the true state at `cut`, each with the shard that has it.
    #[inline]
    pub fn search<'a>(
        &self,
        strip: Rect,
        cut: &Cut<'a>,
        grid: &Grid,
        mut visit: impl FnMut(&Found<'a>, ShardId),
    ) {
        let is_near = |point| self.covers(RowId::default(), point) & strip.contains(point);
        search(self.selection, strip, is_near, cut, grid, |found, shard| {
            if self.covers(found.id, found.point) {
                visit(found, shard);
            }
        });
    }
}

/// The top part of `area` that holds about `rows` rows of the selection's tables, or all of it.
///
/// The index cannot tell rows apart that stand very close together, so a dense enough strip has more.
pub fn top_strip(selection: &Selection, area: Rect, rows: usize, cut: &Cut, grid: &Grid) -> Rect {
    let is_too_full = |strip: Rect| {
        let mirrors = grid.shards_in(strip).filter_map(|shard| cut.get(shard));
        let mut counts = mirrors.flat_map(|(mirror, _)| mirror.counts_near(&selection.tables, strip));
        counts.try_fold(rows, usize::checked_sub).is_none()
    };
    let mut strip = area;
    while strip.max.y - strip.min.y > (grid.zone_mm / STRIPS_A_ZONE_MAX).max(1) && is_too_full(strip) {
        strip.max.y = strip.min.y.midpoint(strip.max.y);
    }
    strip
}

/// Visits the rows of the true state at `cut` that pass the filters and whose points are wanted. No point
/// outside `bounds` may be.
#[inline]
pub fn search<'a>(
    selection: &Selection,
    bounds: Rect,
    wanted: impl Fn(Point) -> bool,
    cut: &Cut<'a>,
    grid: &Grid,
    mut visit: impl FnMut(&Found<'a>, ShardId),
) {
    // A nearest K counts most rows without looking them up.
    let price =
        if selection.nearest().is_some() && !selection.is_filtered { Step::Change } else { Step::Lookup };
    let mut filter = |found: Found<'a>, shard| {
        cut.work.add(price, 1);
        if !selection.is_filtered || selection.passes(found.id, found.cells()) {
            visit(&found, shard);
        }
    };
    let zones = || grid.shards_in(bounds).filter_map(|shard| cut.get(shard));
    // The buckets of a crowd are in the cache already, from the last of its members.
    if selection.nearest().is_none() {
        zones().for_each(|(mirror, _)| mirror.prefetch(&selection.tables, bounds));
    }
    for (mirror, position) in zones() {
        let visit = |found| filter(found, mirror.shard);
        mirror.search_at(position, &selection.tables, bounds, &wanted, cut.work, visit);
    }
    cut.work.add(Step::Change, cut.frontier.len());
    for source in cut.frontier.shards() {
        for (Transit { row, .. }, point) in cut.transits_at(source, &wanted) {
            if selection.reads(row.id) {
                filter(Found::new(row.id, point, &row.cells), source);
            }
        }
    }
}
