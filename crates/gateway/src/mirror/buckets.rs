//! One table's rows in one zone, by where they are: a square grid that grows finer as the zone fills.

use zonedb_model::{Point, Rect, RowId};

/// The grid is doubled above four times this many rows a bucket, and halved below a quarter of it.
const ROWS_A_BUCKET: usize = 8;
const LONGEST_SIDE: usize = 256;

pub struct Buckets {
    zone: Rect,
    side: usize,
    /// `side` over the zone's width, in 32.32 fixed point.
    scale: u64,
    count: usize,
    buckets: Vec<Vec<(Point, RowId)>>,
}

impl Buckets {
    pub fn new(zone: Rect) -> Self {
        Self::with_side(zone, 1)
    }

    fn with_side(zone: Rect, side: usize) -> Self {
        let scale = ((side as u64) << 32) / (zone.max.x - zone.min.x) as u64;
        Self { zone, side, scale, count: 0, buckets: vec![Vec::new(); side * side] }
    }

    pub fn insert(&mut self, id: RowId, point: Point) {
        self.bucket(point).push((point, id));
        self.count += 1;
        if self.count > self.buckets.len() * ROWS_A_BUCKET * 4 && self.side < LONGEST_SIDE {
            self.resize(self.side * 2);
        }
    }

    pub fn remove(&mut self, id: RowId, point: Point) {
        let bucket = self.bucket(point);
        bucket.swap_remove(find(bucket, id));
        self.count -= 1;
        if self.count * 4 < self.buckets.len() * ROWS_A_BUCKET && self.side > 1 {
            self.resize(self.side / 2);
        }
    }

    pub fn shift(&mut self, id: RowId, from: Point, to: Point) {
        let same = self.cell(from) == self.cell(to);
        let bucket = self.bucket(from);
        let index = find(bucket, id);
        if same {
            bucket[index].0 = to;
        } else {
            bucket.swap_remove(index);
            self.bucket(to).push((to, id));
        }
    }

    /// Visits the rows near `area` whose points are wanted, which they are not outside it. Like a history's
    /// marks, points are tested into a word first.
    #[inline]
    pub fn search(&self, area: Rect, wanted: impl Fn(Point) -> bool, mut visit: impl FnMut(RowId, Point)) {
        let (left, top) = self.cell(area.min);
        let (right, bottom) = self.cell(area.max);
        for y in top..=bottom {
            let buckets = &self.buckets[y * self.side + left..=y * self.side + right];
            for chunk in buckets.iter().flat_map(|bucket| bucket.chunks(64)) {
                let mut hits =
                    chunk.iter().rev().fold(0, |hits, (point, _)| hits << 1 | u64::from(wanted(*point)));
                while hits != 0 {
                    let (point, id) = chunk[hits.trailing_zeros() as usize];
                    visit(id, point);
                    hits &= hits - 1;
                }
            }
        }
    }

    #[inline]
    fn cell(&self, point: Point) -> (usize, usize) {
        let point = self.zone.nearest(point);
        let along = |offset: i32| ((offset as u64 * self.scale) >> 32) as usize;
        (along(point.x - self.zone.min.x), along(point.y - self.zone.min.y))
    }

    fn bucket(&mut self, point: Point) -> &mut Vec<(Point, RowId)> {
        let (x, y) = self.cell(point);
        &mut self.buckets[y * self.side + x]
    }

    fn resize(&mut self, side: usize) {
        let old = std::mem::replace(self, Self::with_side(self.zone, side));
        self.count = old.count;
        for (point, id) in old.buckets.into_iter().flatten() {
            self.bucket(point).push((point, id));
        }
    }
}

fn find(bucket: &[(Point, RowId)], id: RowId) -> usize {
    bucket.iter().position(|(_, other)| *other == id).expect("a placed row is in its bucket")
}
