//! Finds how far the nearest K rows reach, and keeps that exact while they and their centre move.

use super::area::{Reach, Region, search, top_strip};
use super::cut::Cut;
use super::section::{Change, Side};
use crate::mirror::{Kind, Spot, is_on_plane_of, plane_of};
use crate::plan::Selection;
use crate::ring::{Ring, distance};
use crate::work::Work;
use std::ops::RangeInclusive;
use zonedb_model::{Grid, Point, Rect, RowId, TableId, prefetch};

/// Without a filter no row is looked up, so this many times more fit in a step.
const UNFILTERED_TIMES: usize = 5;
/// One bucket of a mirror's index may hold this many, and thinner strips would only read it again.
const STRIP_ROWS_MIN: usize = 64;

/// More rows than this may take a sort by insertion too long, if many are equally far.
const SORTED_BY_BINS_MAX: usize = 128;
const SORTED_BY_INSERTION: usize = 48;

/// A row, by its squared distance and its id, and where it is.
pub type Ranked = (Reach, Point);

/// How many rows a rim has on each side of the K-th when it is loaded. A wider one needs fewer searches, but more
/// changes have to be ranked.
pub fn margin(count: usize) -> usize {
    6 + count.min(4096) / 16
}

/// A search that starts a little beyond where the rows last reached, and widens as it must. It reads a strip at a time.
pub struct Nearest {
    count: usize,
    /// The selection's area, with its whole radius.
    whole: Region,
    /// How far this pass looks, and the part of the area that it has yet to read.
    squared: u64,
    rest: Rect,
    /// The rows that this pass has found.
    near: Vec<Ranked>,
}

impl Nearest {
    /// `last` has the centre, and the reach to begin with.
    pub fn new(selection: &Selection, last: Region, grid: &Grid) -> Self {
        let (count, whole) =
            (selection.nearest().expect("it is a nearest K"), last.reaching(selection, None, grid));
        let near = Vec::with_capacity(count.min(1024) * 2);
        let mut search = Self { count, whole, squared: 0, rest: Rect::default(), near };
        let (radius, widening) =
            (whole.circle.map_or(0, |it| it.1.0), 1.125 + margin(count) as f64 / count as f64);
        search
            .begin_pass(last.reach().map_or(radius / 256, |(squared, _)| (squared as f64 * widening) as u64));
        search
    }

    fn begin_pass(&mut self, squared: u64) {
        let Some((centre, (whole, _))) = self.whole.circle else { return };
        self.squared = squared.clamp(whole.min(1), whole);
        self.rest = Rect::around(centre, (self.squared as f64).sqrt() as i32 + 1).within(self.whole.bounds);
        self.near.clear();
    }

    /// Reads about `rows` more rows at `cut`. Returns whether the search is finished.
    pub fn step(&mut self, selection: &Selection, cut: &Cut, grid: &Grid, rows: usize) -> bool {
        let Some((centre, (whole, _))) = self.whole.circle else { return true };
        let cut = &*cut.facing(self.whole.room);
        let rows = if selection.is_filtered { rows } else { rows * UNFILTERED_TIMES }.max(STRIP_ROWS_MIN);
        let (strip, squared) = (top_strip(selection, self.rest, rows, cut, grid), self.squared);
        let is_near = |point: Point| (centre.distance_squared(point) <= squared) & strip.contains(point);
        let ring = Ring { centre, inner: 0.0, outer: (squared as f64).sqrt() };
        search(selection, (strip, &ring), is_near, cut, |found, _| {
            self.near.push(((centre.distance_squared(found.point), found.id), found.point))
        });
        self.rest.min.y = strip.max.y;
        if self.rest.min.y < self.rest.max.y {
            return false;
        }
        if self.near.len() < self.count && squared < whole {
            let times = (self.count.saturating_mul(3) / (2 * self.near.len() + 1)).clamp(2, 16);
            self.begin_pass(squared.saturating_mul(times as u64));
            return false;
        }
        true
    }

    /// The result of a finished search.
    pub fn rim(&mut self) -> Rim {
        let (count, (centre, (radius, _))) = (self.count, self.whole.circle.unwrap_or_default());
        let (mut rows, mut low, mut high) =
            (&mut self.near[..], Reach::default(), (self.squared, RowId::LAST));
        let (core, end) =
            (count.min(rows.len()).saturating_sub(margin(count)), count.saturating_add(margin(count)));
        if core > 0 {
            low = rows.select_nth_unstable_by_key(core, key).1.0;
            rows = &mut rows[core..];
        }
        if rows.len() > end - core {
            high = rows.select_nth_unstable_by_key(end - core - 1, key).1.0;
            rows = &mut rows[..end - core];
        }
        let mut rim = Rim { radius, ..Rim::empty(count, 0) };
        sort_into(&mut rim.rows, rows, [low.0, high.0]);
        rim.set_edges(centre, core, [low, high]);
        rim
    }
}

/// Where a nearest K ends. It covers the same rows as its `region`, and is quicker to make and to ask.
#[derive(Clone, Copy, PartialEq)]
pub struct Edge {
    pub centre: Point,
    pub last: Reach,
}

impl Edge {
    #[inline(always)]
    pub fn new(centre: Point, radius: i32, reach: Option<Reach>) -> Self {
        Self { centre, last: reach.unwrap_or(((radius as u64).pow(2), RowId::LAST)) }
    }

    pub fn of(region: Region) -> Self {
        let (centre, last) = region.circle.expect("it is a circle");
        Self { centre, last }
    }

    /// Where the K-th row is, if there is one.
    #[inline(always)]
    pub fn reach(&self) -> Option<Reach> {
        Some(self.last).filter(|(_, last)| *last != RowId::LAST)
    }

    #[inline]
    pub fn region(&self, radius: i32, grid: &Grid) -> Region {
        Region::around(self.centre, radius, self.reach(), grid)
    }

    /// A region that covers the same rows, and whose bounds are no use for a search. It takes no square root.
    #[inline(always)]
    pub fn loose_region(&self, grid: &Grid) -> Region {
        Region { bounds: plane_of(self.centre, grid), circle: Some((self.centre, self.last)), room: None }
    }

    /// A point north of the world stands for none.
    #[inline(always)]
    pub fn covers(&self, id: RowId, point: Point) -> bool {
        is_on_plane_of(self.centre, point)
            & (wide((self.centre.distance_squared(point), id)) <= wide(self.last))
    }
}

/// It has the order of a `Reach`. Comparing one wide number takes no branch.
#[inline(always)]
fn wide((squared, id): Reach) -> u128 {
    u128::from(squared) << 64 | u128::from(id.key().0 * TableId::LIMIT as u64 + u64::from(id.table().0))
}

#[inline(always)]
fn key((reach, _): &Ranked) -> u128 {
    wide(*reach)
}

/// Moves the last row to its place among rows that are otherwise in order.
#[inline]
fn sink_last(rows: &mut [Ranked]) {
    super::merge::replace_last(rows, rows[rows.len() - 1], |earlier, last| key(earlier) > key(last));
}

/// Puts rows in order. Their squared distances are spread about evenly from `low` to `high`, so dealing them into bins
/// leaves little to do.
#[inline(never)]
fn sort_into(sorted: &mut Vec<Ranked>, rows: &[Ranked], [low, high]: [u64; 2]) {
    const BINS: usize = 64;
    sorted.clear();
    sorted.extend_from_slice(rows);
    if rows.len() > SORTED_BY_BINS_MAX {
        return sorted.sort_unstable_by_key(key);
    }
    let shift = (u64::BITS - (high - low).leading_zeros()).saturating_sub(BINS.ilog2());
    let bin = |((squared, _), _): &Ranked| ((squared.saturating_sub(low) >> shift) as usize).min(BINS - 1);
    let (mut places, mut count) = ([0u8; BINS], 0);
    rows.iter().for_each(|row| places[bin(row)] += 1);
    places.iter_mut().for_each(|place| count += std::mem::replace(place, count));
    for row in rows {
        sorted[usize::from(places[bin(row)])] = *row;
        places[bin(row)] += 1;
    }
    for last in 1..sorted.len() {
        if key(&sorted[last - 1]) > key(&sorted[last]) {
            sink_last(&mut sorted[..=last]);
        }
    }
}

/// The band of a nearest K: the few rows around the K-th, and a count of the *core* within them.
///
/// A row belongs to it by its distance from the *origin*, where the centre was at the search. So it serves through short
/// steps of the centre, and from frame to frame, for as long as the K-th row's circle stays between its two edges.
pub struct Rim {
    count: usize,
    /// The selection's radius, squared.
    radius: u64,
    /// Its centre is the origin, and its radii are those of `low` and `high`.
    ring: Ring,
    /// It lists the rows from `low` to `high` as seen from the origin, and `core` rows are nearer.
    low: Reach,
    high: Reach,
    core: usize,
    centre: Point,
    /// The squared distances from the centre at which it has every row, and within which it has the whole core.
    exact: RangeInclusive<u64>,
    /// In their order as seen from the centre.
    rows: Vec<Ranked>,
}

impl Rim {
    /// For the nearest `count` rows within a radius. It can tell nothing until it is filled.
    pub fn empty(count: usize, radius: i32) -> Self {
        let (ring, low, high, centre, rows) = Default::default();
        Self {
            count,
            radius: (radius as u64).pow(2),
            ring,
            low,
            high,
            core: count,
            centre,
            exact: 0..=0,
            rows,
        }
    }

    /// `rows` are all those from one squared distance to another, in any order. Fewer than K are nearer, the `core`.
    pub fn fill(&mut self, centre: Point, core: usize, rows: &[Ranked], [low, high]: [u64; 2]) {
        sort_into(&mut self.rows, rows, [low, high]);
        let (mut low, mut high) = ((low, RowId::default()), (high, RowId::LAST));
        let (inside, margin) = (self.count - core, margin(self.count));
        if rows.len() > inside.saturating_add(margin) {
            self.rows.truncate(inside + margin);
            high = self.rows[inside + margin - 1].0;
        }
        let dropped = inside.min(rows.len()).saturating_sub(margin);
        if dropped > 0 {
            low = self.rows[dropped].0;
            self.rows.drain(..dropped);
        }
        self.set_edges(centre, core + dropped, [low, high]);
    }

    fn set_edges(&mut self, centre: Point, core: usize, [low, high]: [Reach; 2]) {
        self.ring = Ring { centre, inner: (low.0 as f64).sqrt(), outer: (high.0 as f64).sqrt() };
        (self.low, self.high, self.core, self.centre, self.exact) = (low, high, core, centre, 0..=high.0);
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn squared_radius(&self) -> u64 {
        self.radius
    }

    pub fn prefetch(&self) {
        prefetch(&self.rows[..]);
    }

    #[inline]
    pub fn ring(&self) -> Ring {
        self.ring
    }

    /// The area in which it must be told of every change.
    pub fn bounds(&self, grid: &Grid) -> Rect {
        Rect::around(self.ring.centre, self.ring.outer as i32 + 1).within(plane_of(self.ring.centre, grid))
    }

    /// Whether it has just the rows that a new search finds at `cut`. That search does not count as work.
    pub fn is_true(&self, selection: &Selection, cut: &Cut, grid: &Grid) -> bool {
        let (work, mut core, mut listed) = (Work::default(), 0, Vec::new());
        let (bounds, ring) = (self.bounds(grid), Ring { inner: 0.0, ..self.ring });
        search(
            selection,
            (bounds, &ring),
            |point| bounds.contains(point),
            &cut.charged_to(&work),
            |found, _| {
                let (is_in_core, is_listed) = self.part_of(found.id, found.point);
                core += usize::from(is_in_core);
                listed.extend(
                    is_listed.then(|| ((self.centre.distance_squared(found.point), found.id), found.point)),
                );
            },
        );
        listed.sort_unstable_by_key(key);
        (core, &listed) == (self.core, &self.rows)
    }

    /// The reach of the K-th row, if there is one. The outer `None` says that it cannot tell.
    #[inline]
    pub fn last(&self) -> Option<Option<Reach>> {
        match self.rows.get((self.count - 1).checked_sub(self.core)?) {
            Some((reach, _)) => self.exact.contains(&reach.0).then_some(Some(*reach)),
            None => {
                (self.centre == self.ring.centre && self.high == (self.radius, RowId::LAST)).then_some(None)
            }
        }
    }

    /// The same range as `exact`, for any centre. It is empty if the rim reaches beyond the selection's radius from there,
    /// since the mirrors need not have those rows.
    fn exact_from(&self, centre: Point) -> RangeInclusive<u64> {
        if centre == self.ring.centre {
            return self.low.0..=self.high.0;
        }
        let (Ring { inner, outer, .. }, apart) = (self.ring(), distance(self.ring.centre, centre) + 1.0);
        let is_mirrored = (outer + apart).powi(2) <= self.radius as f64;
        let least = if is_mirrored { (inner + apart).powi(2) as u64 } else { u64::MAX };
        least..=(outer - apart).max(0.0).powi(2) as u64
    }

    /// After `None` the rim is of no more use.
    pub fn move_centre(&mut self, centre: Point) -> Option<()> {
        (self.centre, self.exact) = (centre, Some(self.exact_from(centre)).filter(|it| !it.is_empty())?);
        self.rows.iter_mut().for_each(|((squared, _), point)| *squared = centre.distance_squared(*point));
        // A step that the rim survives is short, so a small one is nearly in order.
        match self.rows.len() {
            count @ ..=SORTED_BY_INSERTION => (1..count).for_each(|last| sink_last(&mut self.rows[..=last])),
            _ => self.rows.sort_unstable_by_key(key),
        }
        Some(())
    }

    /// Takes one transaction's changes. After `None` the rim is of no more use.
    #[inline]
    pub fn apply(&mut self, changes: &[Change]) -> Option<()> {
        let point = |side: &Option<Side>| side.as_ref().map_or(Spot::NOWHERE, |it| it.value.spot).point();
        let mut moves = changes.iter().filter(|change| change.event.kind != Kind::Emit);
        moves.try_for_each(|Change { event, old, new, .. }| self.shift(event.id, point(old), point(new)))
    }

    /// Takes a row's move. A point is north of the world if the selection cannot have the row there. After `None` the rim
    /// is of no more use.
    #[inline(always)]
    pub fn shift(&mut self, id: RowId, from: Point, to: Point) -> Option<()> {
        let ((was_in_core, was_listed), (is_in_core, is_listed)) =
            (self.part_of(id, from), self.part_of(id, to));
        self.core = (self.core + usize::from(is_in_core)).checked_sub(usize::from(was_in_core))?;
        if was_listed | is_listed {
            self.relist(id, was_listed.then_some(from), is_listed.then_some(to))?;
        }
        Some(())
    }

    /// Whether a row at this point is in the core, and whether it is listed.
    #[inline(always)]
    fn part_of(&self, id: RowId, point: Point) -> (bool, bool) {
        let reach = wide((self.ring.centre.distance_squared(point), id));
        let is_placed = is_on_plane_of(self.ring.centre, point);
        let is_in_core = is_placed & (reach < wide(self.low));
        (is_in_core, is_placed & !is_in_core & (reach <= wide(self.high)))
    }

    #[inline(never)]
    fn relist(&mut self, id: RowId, from: Option<Point>, to: Option<Point>) -> Option<()> {
        let centre = self.centre;
        let rank = |point: Option<Point>| point.map(|point| ((centre.distance_squared(point), id), point));
        let rows = &mut self.rows;
        match (rank(from), rank(to)) {
            (Some(old), new) => {
                let mut place = rows.binary_search_by_key(&key(&old), key).ok()?;
                let Some(new) = new else {
                    rows.remove(place);
                    return Some(());
                };
                rows[place] = new;
                while rows.get(place + 1).is_some_and(|next| key(next) < key(&new)) {
                    rows.swap(place, place + 1);
                    place += 1;
                }
                sink_last(&mut rows[..=place]);
            }
            (None, Some(new)) => rows.insert(rows.binary_search_by_key(&key(&new), key).err()?, new),
            (None, None) => {}
        }
        (self.rows.len() <= 4 * margin(self.count)).then_some(())
    }

    /// Whether it lists every row that is in only one of an earlier result and the present one.
    #[inline]
    fn lists_changes_since(&self, Edge { centre, last }: Edge) -> bool {
        match centre == self.ring.centre {
            true => (self.low..=self.high).contains(&last),
            false => self.exact_from(centre).contains(&last.0),
        }
    }

    /// Lists just those rows, if it can. `present` is where the result ends now.
    #[inline]
    pub fn list_difference(&self, earlier: Edge, present: Edge, out: &mut Vec<(RowId, Point)>) -> Option<()> {
        self.lists_changes_since(earlier).then_some(())?;
        let row = |((_, id), point): &Ranked| (*id, *point);
        out.clear();
        if earlier.centre == present.centre {
            let (within, rest) = self.rows.split_at((self.count - self.core).min(self.rows.len()));
            out.extend(within.iter().rev().take_while(|it| key(it) > wide(earlier.last)).map(row));
            out.extend(rest.iter().take_while(|it| key(it) <= wide(earlier.last)).map(row));
        } else {
            let differs = |it: &&Ranked| earlier.covers(it.0.1, it.1) != (key(it) <= wide(present.last));
            out.extend(self.rows.iter().filter(differs).map(row));
        }
        Some(())
    }

    /// Rows among which are all that are in only one of `earlier` and the present result, if it lists them all.
    #[inline]
    pub fn rows_since(&self, earlier: &Region) -> Option<impl Iterator<Item = (RowId, Point)>> {
        let (centre, last) = earlier.circle?;
        let is_listed = self.lists_changes_since(Edge { centre, last });
        is_listed.then(|| self.rows.iter().map(|((_, id), point)| (*id, *point)))
    }
}
