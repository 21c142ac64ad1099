//! One table's rows in one zone, by where they are: a square grid that grows finer as the zone fills.

use super::index::Stripes;
use zonedb_model::{FastMap, Point, Rect, RowId, prefetch};

/// The grid is doubled above four times this many rows a bucket, and halved below a quarter of it.
const ROWS_A_BUCKET: usize = 8;
const LONGEST_SIDE: usize = 256;
const PREFETCHED_MAX: usize = 16;
/// A row is looked for among this many of its bucket's first. No grid is fine enough for rows that are on one spot.
const SCANNED_MAX: usize = 256;

pub struct Buckets {
    stripes: Stripes,
    count: usize,
    buckets: Vec<Vec<(Point, RowId)>>,
    /// The index of each row that is further back in its bucket.
    deep: FastMap<RowId, usize>,
}

impl Buckets {
    pub fn new(zone: Rect) -> Self {
        Self::with(Stripes::new(zone, 1))
    }

    fn with(stripes: Stripes) -> Self {
        Self {
            stripes,
            count: 0,
            buckets: vec![Vec::new(); stripes.count().pow(2)],
            deep: FastMap::default(),
        }
    }

    pub fn insert(&mut self, id: RowId, point: Point) {
        self.push(id, point);
        self.count += 1;
        if self.count > self.buckets.len() * ROWS_A_BUCKET * 4 && self.stripes.count() < LONGEST_SIDE {
            self.resize(self.stripes.count() * 2);
        }
    }

    pub fn remove(&mut self, id: RowId, point: Point) {
        self.take(id, point);
        self.count -= 1;
        if self.count * 4 < self.buckets.len() * ROWS_A_BUCKET && self.stripes.count() > 1 {
            self.resize(self.stripes.count() / 2);
        }
    }

    pub fn shift(&mut self, id: RowId, from: Point, to: Point) {
        if self.stripes.of(from) == self.stripes.of(to) {
            let index = self.find(id, from);
            self.bucket(from)[index].0 = to;
        } else {
            self.take(id, from);
            self.push(id, to);
        }
    }

    fn push(&mut self, id: RowId, point: Point) {
        let bucket = self.bucket(point);
        let index = bucket.len();
        bucket.push((point, id));
        if index >= SCANNED_MAX {
            self.deep.insert(id, index);
        }
    }

    fn take(&mut self, id: RowId, point: Point) {
        let index = self.find(id, point);
        let bucket = self.bucket(point);
        bucket.swap_remove(index);
        if bucket.len() < SCANNED_MAX {
            return;
        }
        if let Some(&(_, moved)) = bucket.get(index) {
            _ = if index < SCANNED_MAX { self.deep.remove(&moved) } else { self.deep.insert(moved, index) };
        }
        self.deep.remove(&id);
    }

    /// A row's index in its bucket.
    fn find(&mut self, id: RowId, point: Point) -> usize {
        let first = self.bucket(point).iter().take(SCANNED_MAX).position(|(_, other)| {
            #[cfg(test)]
            tests::COMPARISONS.set(tests::COMPARISONS.get() + 1);
            *other == id
        });
        first.or_else(|| self.deep.get(&id).copied()).expect("a placed row is in its bucket")
    }

    /// Visits the rows near `area` whose points are wanted, which they are not outside it. Points are tested
    /// 64 at a time into a word, so a test with no branches of its own costs no wrong guesses. Returns how many
    /// points it tested.
    #[inline]
    pub fn search(
        &self,
        area: Rect,
        wanted: impl Fn(Point) -> bool,
        mut visit: impl FnMut(RowId, Point),
    ) -> usize {
        let mut tested = 0;
        for buckets in self.near(area) {
            for chunk in buckets.iter().flat_map(|bucket| bucket.chunks(64)) {
                tested += chunk.len();
                let mut hits =
                    chunk.iter().rev().fold(0, |hits, (point, _)| hits << 1 | u64::from(wanted(*point)));
                while hits != 0 {
                    let (point, id) = chunk[hits.trailing_zeros() as usize];
                    visit(id, point);
                    hits &= hits - 1;
                }
            }
        }
        tested
    }

    /// How many rows are in each bucket that `area` touches.
    pub fn counts_near(&self, area: Rect) -> impl Iterator<Item = usize> {
        self.near(area).flatten().map(Vec::len)
    }

    pub fn prefetch(&self, area: Rect) {
        self.near(area).flatten().take(PREFETCHED_MAX).for_each(|bucket| prefetch(&bucket[..]));
    }

    /// Each row of the buckets that `area` touches.
    #[inline]
    fn near(&self, area: Rect) -> impl Iterator<Item = &[Vec<(Point, RowId)>]> {
        let ((left, top), (right, bottom)) = (self.stripes.of(area.min), self.stripes.of(area.max));
        let side = self.stripes.count();
        (top..=bottom).map(move |y| &self.buckets[y * side + left..=y * side + right])
    }

    fn bucket(&mut self, point: Point) -> &mut Vec<(Point, RowId)> {
        let (x, y) = self.stripes.of(point);
        &mut self.buckets[y * self.stripes.count() + x]
    }

    fn resize(&mut self, side: usize) {
        let old = std::mem::replace(self, Self::with(self.stripes.with_count(side)));
        self.count = old.count;
        for (point, id) in old.buckets.into_iter().flatten() {
            self.push(id, point);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::collections::BTreeMap;
    use zonedb_model::{Key, TableId};

    thread_local!(pub static COMPARISONS: Cell<usize> = const { Cell::new(0) });

    #[test]
    fn a_row_is_moved_or_removed_without_a_look_at_all_others_on_its_spot() {
        const ROWS: usize = 10_000;
        let zone = Rect { min: Point { x: 0, y: 0 }, max: Point { x: 512_000, y: 512_000 } };
        let (mut buckets, mut model) = (Buckets::new(zone), BTreeMap::new());
        let spots = [5, 6, 400_000].map(|x| Point { x, y: 5 });
        for (round, spot) in spots.map(Some).into_iter().chain([None]).enumerate() {
            for step in 0..ROWS {
                let id = RowId::new(TableId(0), Key((step * [1, 7919, 3, 101][round] % ROWS) as u64));
                match (model.remove(&id), spot) {
                    (Some(from), Some(to)) => buckets.shift(id, from, to),
                    (Some(from), None) => buckets.remove(id, from),
                    (None, to) => buckets.insert(id, to.unwrap()),
                }
                model.extend(spot.map(|spot| (id, spot)));
                if step % 1000 == 999 {
                    let mut found = BTreeMap::new();
                    buckets.search(zone, |_| true, |id, point| assert!(found.insert(id, point).is_none()));
                    assert!(found == model);
                }
            }
        }
        assert!(buckets.deep.is_empty());
        assert!(COMPARISONS.get() <= 3 * ROWS * SCANNED_MAX, "{} comparisons", COMPARISONS.get());
    }
}
