//! Finds how far the nearest K rows reach, a strip of the area at a time.

use super::area::{Reach, Region, search, top_strip};
use super::band::{Band, Ranking};
use super::cut::Cut;
use crate::plan::Selection;
use zonedb_model::{Grid, Point, Rect, RowId};

/// Without a filter no row is looked up, so this many times more fit in a step.
const UNFILTERED_TIMES: usize = 5;
/// One bucket of a mirror's index may hold this many, and thinner strips would only read it again.
const STRIP_ROWS_MIN: usize = 32;

/// A search that starts a little beyond where the rows last reached, and widens as it must.
pub struct Nearest {
    count: usize,
    /// The selection's area, with its whole radius.
    whole: Region,
    /// How far this pass looks, and the part of the area that it has yet to read.
    squared: u64,
    rest: Rect,
    /// The rows that this pass has found.
    near: Vec<Reach>,
}

impl Nearest {
    /// `last` has the centre, and the reach to begin with.
    pub fn new(selection: &Selection, last: Region, grid: &Grid) -> Self {
        let (count, whole) =
            (selection.nearest().expect("it is a nearest K"), last.reaching(selection, None, grid));
        let near = Vec::with_capacity(count.min(1024) * 3 / 2);
        let mut search = Self { count, whole, squared: 0, rest: Rect::default(), near };
        let radius = whole.circle.map_or(0, |(_, (squared, _))| squared);
        search.begin_pass(last.reach().map_or(radius / 256, |(squared, _)| squared + squared / 8));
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
        let rows = if selection.is_filtered { rows } else { rows * UNFILTERED_TIMES }.max(STRIP_ROWS_MIN);
        let (strip, squared) = (top_strip(selection, self.rest, rows, cut, grid), self.squared);
        let is_near = |point: Point| {
            (centre.distance_squared(point) <= squared) & (point.y >= strip.min.y) & (point.y < strip.max.y)
        };
        search(selection, strip, is_near, cut, grid, |found, _| {
            self.near.push((centre.distance_squared(found.point), found.id))
        });
        self.rest.min.y = strip.max.y;
        if self.rest.min.y < self.rest.max.y {
            return false;
        }
        if self.near.len() < self.count && squared < whole {
            self.begin_pass(squared.saturating_mul(if self.near.len() * 2 < self.count { 4 } else { 2 }));
            return false;
        }
        true
    }

    /// The result of a finished search.
    pub fn band(&self) -> Band {
        let is_partial = self.whole.circle.is_some_and(|(_, (whole, _))| self.squared < whole);
        let high = is_partial.then_some(Ranking::Distance((self.squared, RowId::LAST)));
        Band::new(self.count, self.near.iter().copied().map(Ranking::Distance).collect(), high)
    }
}
