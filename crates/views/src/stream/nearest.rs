//! Finds how far the nearest K rows reach, a strip of the area at a time.

use super::area::{Lens, Reach, Region, search, top_strip};
use super::cut::Cut;
use crate::plan::Selection;
use zonedb_model::{Grid, Point, Rect};

/// Without a filter no row is looked up, so this many times more fit in a step.
const UNFILTERED_TIMES: usize = 5;
/// One bucket of a mirror's index may hold this many, and thinner strips would only read it again.
const STRIP_ROWS_MIN: usize = 32;

/// A search that starts a little beyond where the rows last reached, and widens as it must.
pub struct Nearest {
    count: usize,
    /// The selection's area, with its whole radius.
    whole: Region,
    last: Option<Reach>,
    /// How far this pass looks, and the part of the area that it has yet to read.
    squared: u64,
    rest: Rect,
    /// The rows that this pass has found.
    pub near: Vec<Reach>,
    /// Once it is finished: how far they reach, or `None` if there are fewer than K.
    pub reach: Option<Reach>,
}

impl Nearest {
    /// `near` is only a buffer.
    pub fn new(whole: Lens, last: Option<Reach>, near: Vec<Reach>) -> Self {
        let (count, whole) = (whole.selection.nearest().expect("it is a nearest K"), whole.region);
        let mut search = Self { count, whole, last, squared: 0, rest: Rect::default(), near, reach: None };
        let radius = whole.circle.map_or(0, |(_, (squared, _))| squared);
        search.begin_pass(last.map_or(radius / 256, |(squared, _)| squared + squared / 8));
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
        if self.near.len() >= self.count {
            let guess = self.last.map_or(0, |(squared, _)| squared - squared / 8);
            self.reach = Some(nth_nearest(&mut self.near, self.count, guess));
        } else if squared < whole {
            self.begin_pass(squared.saturating_mul(if self.near.len() * 2 < self.count { 4 } else { 2 }));
            return false;
        }
        true
    }
}

/// The `count`-th least. It is nearly always beyond `guess`, and then the many nearer ones need only be counted.
fn nth_nearest(near: &mut Vec<Reach>, count: usize, guess: u64) -> Reach {
    let inner = near.iter().filter(|(squared, _)| *squared < guess).count();
    let skipped = if inner < count { inner } else { 0 };
    if skipped > 0 {
        near.retain(|(squared, _)| *squared >= guess);
    }
    *near.select_nth_unstable(count - skipped - 1).1
}
