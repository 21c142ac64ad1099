//! One table's rows in one zone, by where they are: a square grid that grows finer as the zone fills.

use super::Tally;
use super::index::Stripes;
use super::verdicts::Verdicts;
use crate::ring::{Points, Sieve, Sifted, bits, lowest};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;
use std::cell::OnceCell;
use zonedb_model::{Point, Position, Rect, RowId, prefetch};

/// The grid is doubled above four times this many rows a bucket, and halved below a quarter of it.
const ROWS_A_BUCKET: usize = 16;
const LONGEST_SIDE: usize = 256;
const FOUND_AT_ONCE: usize = 32;
const PREFETCHED_SIDE: usize = 3;
/// The searches of a zone's players keep a smaller table in the cache.
const PREFETCHED_COUNT_MIN: usize = 1024;

/// What a search needs to know of a row.
#[derive(Clone, Copy)]
pub struct Placed {
    pub id: RowId,
    pub point: Point,
    /// The position that wrote the row's value.
    pub since: Position,
}

/// No grid is fine enough for rows that are on one spot, so the caller remembers each row's *slot* in its bucket. A
/// method that gives rows new slots calls this for each.
pub type NoteSlot<'n> = &'n mut dyn FnMut(RowId, usize);

/// A filter of present values, and the rows that are worth testing with it.
#[derive(Clone, Copy)]
pub struct Test<'t> {
    pub hash: u64,
    pub is_wanted: &'t dyn Fn(Placed) -> bool,
    pub passes: &'t dyn Fn(RowId) -> bool,
}

pub struct Buckets {
    stripes: Stripes,
    count: usize,
    buckets: Vec<Bucket>,
}

#[derive(Clone, Default)]
struct Bucket {
    blocks: Vec<Block>,
    len: usize,
    /// For each 64 slots, once a search has had a filter.
    verdicts: OnceCell<Box<[Verdicts]>>,
}

#[derive(Clone, Default)]
struct Block {
    points: Points,
    rows: [(RowId, Position); Points::COUNT],
}

impl Bucket {
    #[inline]
    fn get(&self, slot: usize) -> Placed {
        let (block, index) = (&self.blocks[slot / Points::COUNT], slot % Points::COUNT);
        Placed { id: block.rows[index].0, point: block.points.get(index), since: block.rows[index].1 }
    }

    #[inline]
    fn set(&mut self, slot: usize, row: Placed) {
        let (block, index) = (&mut self.blocks[slot / Points::COUNT], slot % Points::COUNT);
        block.points.set(index, row.point);
        block.rows[index] = (row.id, row.since);
        match self.verdicts.get_mut().map(|all| all.get_mut(slot / 64)) {
            Some(Some(verdicts)) => verdicts.forget(slot % 64),
            Some(None) => self.verdicts = OnceCell::new(),
            None => {}
        }
    }

    /// Which of some `slots`, counted from `first`, have rows that are wanted and pass the test.
    #[inline(never)]
    fn passing(&self, first: usize, slots: u64, test: Test) -> u64 {
        let verdicts = &self.verdicts.get_or_init(|| vec![Verdicts::default(); self.len.div_ceil(64)].into())
            [first / 64];
        let open = bits(slots & !verdicts.failed(test.hash));
        let wanted = open.fold(0, |all, bit| all | u64::from((test.is_wanted)(self.get(first + bit))) << bit);
        verdicts.get_or(test.hash, wanted, |bit| (test.passes)(self.get(first + bit).id)).0
    }
}

impl Buckets {
    pub fn new(zone: Rect) -> Self {
        Self::with(Stripes::new(zone, 1), 0)
    }

    fn with(stripes: Stripes, count: usize) -> Self {
        Self { stripes, count, buckets: vec![Bucket::default(); stripes.count().pow(2)] }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn covers(&self, point: Point) -> bool {
        self.stripes.area().contains(point)
    }

    /// Divides another square into as many buckets.
    pub fn spread_over(&mut self, square: Rect, note_slot: NoteSlot) {
        self.stripes = Stripes::new(square, self.stripes.count());
        self.resize(self.stripes.count(), note_slot);
    }

    pub fn insert(&mut self, row: Placed, note_slot: NoteSlot) {
        self.push(row, note_slot);
        self.count += 1;
        if self.count > self.buckets.len() * ROWS_A_BUCKET * 4 && self.stripes.count() < LONGEST_SIDE {
            self.resize(self.stripes.count() * 2, note_slot);
        }
    }

    pub fn remove(&mut self, point: Point, slot: usize, note_slot: NoteSlot) {
        self.take(point, slot, note_slot);
        self.count -= 1;
        if self.count * 4 < self.buckets.len() * ROWS_A_BUCKET && self.stripes.count() > 1 {
            self.resize(self.stripes.count() / 2, note_slot);
        }
    }

    /// Announces an `update`.
    #[inline]
    pub fn prefetch_slot(&self, from: Point, slot: usize) {
        let (x, y) = self.stripes.of(from);
        if let Some(block) = self.buckets[y * self.stripes.count() + x].blocks.get(slot / Points::COUNT) {
            prefetch(&block.points);
            prefetch(&block.rows[slot % Points::COUNT]);
        }
    }

    /// Replaces the row that was at `from`.
    #[inline]
    pub fn update(&mut self, from: Point, slot: usize, row: Placed, note_slot: NoteSlot) {
        if self.stripes.of(from) == self.stripes.of(row.point) {
            self.bucket(from).set(slot, row);
        } else {
            self.take(from, slot, note_slot);
            self.push(row, note_slot);
        }
    }

    fn push(&mut self, row: Placed, note_slot: NoteSlot) {
        let bucket = self.bucket(row.point);
        bucket.blocks.resize_with(bucket.len / Points::COUNT + 1, Block::default);
        bucket.set(bucket.len, row);
        note_slot(row.id, bucket.len);
        bucket.len += 1;
    }

    fn take(&mut self, point: Point, slot: usize, note_slot: NoteSlot) {
        let bucket = self.bucket(point);
        bucket.len -= 1;
        if slot < bucket.len {
            let last = bucket.get(bucket.len);
            bucket.set(slot, last);
            note_slot(last.id, slot);
        }
        bucket.blocks.truncate(bucket.len.div_ceil(Points::COUNT));
    }

    /// Visits the rows that are in `area` and in `ring`, and some that are nearly so. Returns how many blocks it tested.
    pub fn search(
        &self,
        area: Rect,
        sieve: &Sieve,
        test: Option<Test>,
        visit: &mut dyn FnMut(Placed),
    ) -> usize {
        let (near, mut tested) = (self.near(area), 0);
        // The blocks of rows that never move have left the cache, and are waited for together.
        for buckets in near.clone().take(if self.count > PREFETCHED_COUNT_MIN { PREFETCHED_SIDE } else { 0 })
        {
            for bucket in buckets.iter().take(PREFETCHED_SIDE) {
                bucket.blocks.iter().take(64 / Points::COUNT).for_each(|block| prefetch(&block.points));
            }
        }
        // So are the ids of the rows that are found, which are in other lines than their points.
        let mut found = SmallVec::<[(&Bucket, usize); FOUND_AT_ONCE]>::new();
        dispatch!(Level::new(), simd => for buckets in near {
            for bucket in buckets {
                tested += bucket.blocks.len();
                for (word, blocks) in bucket.blocks.chunks(64 / Points::COUNT).enumerate() {
                    let Sifted { inside, near } = sieve.sift(simd, blocks.iter().map(|block| &block.points));
                    let slots = near & !inside & lowest(bucket.len - 64 * word);
                    for bit in bits(test.filter(|_| slots != 0).map_or(slots, |test| bucket.passing(64 * word, slots, test))) {
                        if found.len() == FOUND_AT_ONCE {
                            found.drain(..).for_each(|(bucket, slot)| visit(bucket.get(slot)));
                        }
                        prefetch(&blocks[bit / Points::COUNT].rows[bit % Points::COUNT].0);
                        found.push((bucket, 64 * word + bit));
                    }
                }
            }
        });
        found.iter().for_each(|(bucket, slot)| visit(bucket.get(*slot)));
        tested
    }

    /// Counts the rows that are surely inside all the sieves, and lists the others that may be near any. Returns how many
    /// blocks it tested, unless the tally has come to list more than `most` rows.
    pub fn census<const N: usize>(
        &self,
        area: Rect,
        sieves: &[Sieve; N],
        most: usize,
        tally: &mut Tally,
    ) -> Option<usize> {
        let (near, mut tested) = (self.near(area), 0);
        for buckets in near.clone().take(PREFETCHED_SIDE) {
            for bucket in buckets.iter().take(PREFETCHED_SIDE) {
                bucket.blocks.iter().take(64 / Points::COUNT).for_each(|block| prefetch(&block.points));
            }
        }
        dispatch!(Level::new(), simd => for buckets in near {
            for bucket in buckets {
                tested += bucket.blocks.len();
                for (word, blocks) in bucket.blocks.chunks(64 / Points::COUNT).enumerate() {
                    let (mut inside, mut near) = (lowest(bucket.len - 64 * word), 0);
                    let slots = inside;
                    for sieve in sieves {
                        let sifted = sieve.sift(simd, blocks.iter().map(|block| &block.points));
                        (inside, near) = (inside & sifted.inside, near | sifted.near);
                    }
                    tally.inside += inside.count_ones() as usize;
                    for bit in bits(slots & near & !inside) {
                        let (block, index) = (&blocks[bit / Points::COUNT], bit % Points::COUNT);
                        tally.added.push((block.rows[index].0, block.points.get(index)));
                    }
                    if tally.added.len() > most {
                        return;
                    }
                }
            }
        });
        (tally.added.len() <= most).then_some(tested)
    }

    /// About how many rows are in `area`. The rows of an overfull bucket may be on one spot, so they all count.
    pub fn count_in(&self, area: Rect) -> usize {
        let (mut spread, mut crowded) = (0, 0);
        for buckets in self.near(area) {
            for &Bucket { len, .. } in buckets {
                *if len > 4 * ROWS_A_BUCKET { &mut crowded } else { &mut spread } += len;
            }
        }
        crowded + (spread as f64 * self.stripes.across(area.max.y - area.min.y).min(1.0)) as usize
    }

    /// Each row of the buckets that `area` touches.
    #[inline]
    fn near(&self, area: Rect) -> impl Iterator<Item = &[Bucket]> + Clone {
        let ((left, top), (right, bottom)) = (self.stripes.of(area.min), self.stripes.of(area.max));
        let side = self.stripes.count();
        (top..bottom + 1).map(move |y| &self.buckets[y * side + left..=y * side + right])
    }

    #[inline]
    fn bucket(&mut self, point: Point) -> &mut Bucket {
        let (x, y) = self.stripes.of(point);
        &mut self.buckets[y * self.stripes.count() + x]
    }

    fn resize(&mut self, side: usize, note_slot: NoteSlot) {
        for bucket in std::mem::replace(self, Self::with(self.stripes.with_count(side), self.count)).buckets {
            (0..bucket.len).for_each(|slot| self.push(bucket.get(slot), note_slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;
    use zonedb_model::{Key, TableId};

    #[test]
    fn a_row_is_moved_or_removed_without_a_look_at_all_others_on_its_spot() {
        const ROWS: usize = 10_000;
        let zone = Rect { min: Point { x: 0, y: 0 }, max: Point { x: 512_000, y: 512_000 } };
        let (mut buckets, mut model, mut slots, mut notes) =
            (Buckets::new(zone), BTreeMap::new(), BTreeMap::new(), 0);
        let spots = [5, 6, 400_000].map(|x| Point { x, y: 5 });
        for (round, spot) in spots.map(Some).into_iter().chain([None]).enumerate() {
            for step in 0..ROWS {
                let id = RowId::new(TableId(0), Key((step * [1, 7919, 3, 101][round] % ROWS) as u64));
                let (slot, row) =
                    (slots.get(&id).copied(), spot.map(|point| Placed { id, point, since: Position(0) }));
                let note_slot = &mut |id, slot| (_, notes) = (slots.insert(id, slot), notes + 1);
                match (model.remove(&id).zip(slot), row) {
                    (Some((from, slot)), Some(row)) => buckets.update(from, slot, row, note_slot),
                    (Some((from, slot)), None) => buckets.remove(from, slot, note_slot),
                    (None, row) => buckets.insert(row.unwrap(), note_slot),
                }
                model.extend(spot.map(|spot| (id, spot)));
                if step % 1000 == 999 {
                    let mut found = BTreeMap::new();
                    buckets.search(zone, &crate::ring::Ring::EVERYWHERE.sieve(), None, &mut |row| {
                        assert!(found.insert(row.id, row.point).is_none())
                    });
                    assert!(found == model);
                }
            }
        }
        assert!(notes <= 8 * ROWS, "{notes} rows were given slots");
    }
}
