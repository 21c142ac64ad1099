//! The changes that may concern a group, from all its zones, in the order of their times.

use super::super::advance::STRIDE_TIMES_LIMIT;
use super::super::cut::Cut;
use super::super::nearest::Rim;
use super::super::reader::Time;
use super::super::section::Change;
use super::member::ShardBits;
use super::walls::mask_other_rooms;
use crate::Limits;
use crate::mirror::{Event, Kind, Mark, PLANE, Packed, Spot, Watch};
use crate::plan::Selection;
use crate::ring::{Points, Sieve, Sifted, bits, lowest};
use crate::work::{Step, Work};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;
use std::hint::select_unpredictable;
use std::ops::Range;
use zonedb_model::planted::Bug;
use zonedb_model::{Grid, Point, Position, Rect, RowId, ShardId, Stamp, TableId};

/// The memory of a longer list is not kept for the next window.
const KEPT_ENTRIES_MAX: usize = 4096;
/// The ends of a transaction with more entries are searched for.
const SHORT_TRANSACTION: usize = 8;
/// Ends a chain.
const END: u32 = u32::MAX;

/// The number of a change for each of a cut's shards.
pub type Numbers = SmallVec<[usize; 12]>;

/// One change.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub mark: &'a Mark,
    pub event: &'a Event,
    stamp: Stamp,
    /// How many of its zone's changes lie between the window's start and it.
    offset: u32,
    shard: ShardId,
    /// The place of that zone in the cut.
    pub zone: u8,
}

impl Entry<'_> {
    #[inline(always)]
    pub fn time(&self) -> Time {
        Time::new(self.stamp, self.shard)
    }
}

/// The ways to find a window's entries. The memory is used again for the next.
#[derive(Default)]
pub struct Index {
    /// For each 64 entries: where their rows came from and went to.
    points: Vec<[[Points; 2]; 8]>,
    /// For each 64 entries: those that are the only entry of their transaction.
    lone: Vec<u64>,
    /// By a hash of a row: the first link of a chain of the entries that are of that row, or that it owns.
    chains: Vec<u32>,
    /// Each with an entry, and the next link.
    links: Vec<(u32, u32)>,
    /// The bits of the entries' tables.
    tables: u64,
    /// The hashes of the projections that have been asked for, each with whether it reads any entry.
    projections: Vec<(u64, bool)>,
    /// For each of those, and each 64 entries.
    masks: Vec<Masks>,
    /// The empty lists of the last window, and of its merges.
    spare: [Vec<Entry<'static>>; 2],
}

/// A bit for each of 64 entries, as one projection sees them.
#[derive(Clone, Copy, Default)]
struct Masks {
    /// Those in its tables, less those that are known to fail its filters or to be silent.
    read: u64,
    /// The silent updates, and the moves from one position to another that it hides. See [`Projection::hides`](crate::plan::Projection::hides).
    silent: u64,
    hidden_moves: u64,
    /// The moves from one position to another that it sends whole.
    moves: u64,
    /// Those that have yet to be held against its filters.
    untested: u64,
}

/// A projection's place in a window's index.
#[derive(Clone, Copy)]
pub struct Sight(usize);

impl Sight {
    /// A small number that is another for each projection and entry.
    #[inline(always)]
    pub fn slot_of(self, entry: usize) -> usize {
        64 * self.0 + entry
    }
}

/// A bit for each of 64 entries, as one ring sees them.
#[derive(Clone, Copy, Default)]
pub struct Hits {
    /// No others begin or end within the ring's outer circle, except for silent updates.
    pub near: u64,
    /// The moves that are sent whole.
    pub moves: u64,
    /// Of those and of the hidden moves, the ones that surely begin and end inside its inner circle.
    pub inside: u64,
}

impl Masks {
    /// Notes that the projection hides an entry's update.
    fn hide(&mut self, bit: usize, Entry { mark, event, .. }: Entry) {
        if mark.from == mark.to && event.is_in_place() {
            (self.read, self.silent) = (self.read & !(1 << bit), self.silent | 1 << bit);
        } else {
            self.hidden_moves |= u64::from((mark.from.point().y | mark.to.point().y) >= 0) << bit;
        }
    }
}

pub struct Window<'a> {
    /// It has every such change.
    pub watch: Watch,
    world: Rect,
    /// For each zone, the number of the first change after its start.
    firsts: Numbers,
    pub entries: Vec<Entry<'a>>,
    /// The zones that join in this frame, and the points elsewhere at which they have put a row or an event.
    pub joined: ShardBits,
    pub foreign: Vec<Point>,
    index: &'a mut Index,
    work: &'a Work,
}

impl<'a> Window<'a> {
    /// The changes from `start` to `cut`, unless a stream would take more than one frame for so many.
    pub fn new(
        (index, masked): (&'a mut Index, &'a mut Vec<(usize, Mark)>),
        cut: &Cut<'a>,
        start: &[Position],
        watch: Watch,
        grid: &Grid,
        limits: Limits,
    ) -> Option<Self> {
        let (world, work) = (if watch.room.is_some() { PLANE } else { grid.world() }, cut.work);
        let (watch, mut firsts) = (Watch { area: watch.area.within(world), ..watch }, Numbers::new());
        let [mut entries, mut later] = std::mem::take(&mut index.spare);
        for (zone, (mirror, end)) in
            cut.iter().enumerate().filter(|(_, (it, _))| it.shard != grid.shared_shard())
        {
            let numbers = mirror.history.numbers(start[zone], end);
            if numbers.len() > STRIDE_TIMES_LIMIT * limits.changes_a_frame {
                return None;
            }
            let first = numbers.start;
            firsts.push(first);
            if numbers.is_empty() {
                continue;
            }
            work.add(Step::Point, 2 * numbers.len());
            let run = if entries.is_empty() { &mut entries } else { &mut later };
            mirror.history.visit_watched(numbers, &watch, |number, mark, event| {
                let offset = (number - first) as u32;
                run.push(Entry {
                    mark,
                    event,
                    stamp: mark.stamp,
                    offset,
                    shard: mirror.shard,
                    zone: zone as u8,
                })
            });
            merge(&mut entries, &mut later);
        }
        work.add(Step::Change, 2 * entries.len());
        if let Some(room) = watch.room {
            mask_other_rooms(room, &mut entries, masked);
        }
        index.spare[1] = emptied(later);
        index.fill(&entries);
        Some(Self { watch, world, firsts, entries, joined: 0, foreign: Vec::new(), index, work })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The first entry whose number is at least its zone's in `numbers`, if all that follow it are such too.
    pub fn first_from(&self, numbers: &[usize]) -> Option<usize> {
        let is_later = |entry: &Entry| self.is_from(entry, numbers);
        let first = self.entries.iter().position(is_later).unwrap_or(self.len());
        self.entries[first..].iter().all(is_later).then_some(first)
    }

    /// The same, where it is known that all the later entries come after all the others.
    pub fn search_first(&self, numbers: &[usize]) -> usize {
        self.entries.partition_point(|entry| !self.is_from(entry, numbers))
    }

    #[inline(always)]
    fn is_from(&self, &Entry { zone, offset, .. }: &Entry, numbers: &[usize]) -> bool {
        self.firsts[usize::from(zone)] + offset as usize >= numbers[usize::from(zone)]
    }

    /// Whether it has every change within this distance of a point, and a selection would read them all.
    #[inline]
    pub fn holds(&self, centre: Point, radius: i32) -> bool {
        let is_near = |point: &Point| centre.distance_squared(*point) <= (radius as u64).pow(2);
        self.has_area(centre, radius) && !self.foreign.iter().any(is_near)
    }

    #[inline]
    pub fn has_area(&self, centre: Point, radius: i32) -> bool {
        let area = Rect::around(centre, radius).within(self.world);
        area.within(self.watch.area) == area
    }

    /// Whether it has every change that can concern a rim.
    #[inline]
    pub fn holds_rim(&self, rim: &Rim) -> bool {
        self.holds(rim.ring().centre, rim.ring().outer as i32 + 1)
    }

    /// Entries among which are all that are of this row, or of a row that it owns, in order. One may come twice.
    #[inline(always)]
    pub fn around_row(&self, row: RowId) -> impl Iterator<Item = usize> {
        let Index { chains, links, .. } = &*self.index;
        let mut link = chains[chain_of(Spot::with(row), chains.len())];
        std::iter::from_fn(move || {
            let entry;
            (entry, link) = *links.get(link as usize)?;
            Some(entry as usize)
        })
    }

    /// An entry's update, and the place of its zone in the cut.
    #[inline(always)]
    pub fn update(&self, index: u32) -> (usize, &'a Packed) {
        let Entry { mark, zone, .. } = self.entries[index as usize];
        (zone.into(), mark.update().expect("only updates are copied"))
    }

    /// An entry as a selection of an area sees it, if at all.
    #[inline(always)]
    pub fn change(&self, index: usize, selection: &Selection, cut: &Cut) -> Option<Change<'a>> {
        let Entry { mark, event, .. } = self.entries[index];
        let is_read =
            |shards: [_; 2]| event.kind == Kind::Local || shards.iter().all(|it| cut.frontier.contains(*it));
        Change::new(selection, mark, event, |shards, _| is_read(shards).then_some(true))
    }

    /// A bit for each of a block's entries that is the only one of its transaction.
    #[inline(always)]
    pub fn lone(&self, block: usize) -> u64 {
        self.index.lone[block]
    }

    /// The entries of an entry's transaction.
    #[inline]
    pub fn transaction(&self, index: usize) -> Range<usize> {
        let (time, (before, rest)) = (self.entries[index].time(), self.entries.split_at(index));
        let is_same = |other: &&Entry| other.time() == time;
        let start = match before.iter().rev().take(SHORT_TRANSACTION).take_while(is_same).count() {
            SHORT_TRANSACTION => before.partition_point(|other| other.time() < time),
            count => index - count,
        };
        match rest.iter().take(SHORT_TRANSACTION).take_while(is_same).count() {
            SHORT_TRANSACTION => start..index + rest.partition_point(|other| other.time() <= time),
            count => start..index + count,
        }
    }

    /// Where a selection's masks are, and whether it reads any entry.
    #[inline(always)]
    pub fn sight(&mut self, selection: &Selection) -> (Sight, bool) {
        let known = self.index.projections.iter().position(|(hash, _)| *hash == selection.hash);
        let place = known.unwrap_or_else(|| self.add_sight(selection));
        (Sight(place * self.len().div_ceil(64)), self.index.projections[place].1)
    }

    #[inline(never)]
    fn add_sight(&mut self, selection: &Selection) -> usize {
        let may_read = selection.tables.iter().any(|table| self.index.tables & bit_of(*table) != 0);
        let mut reads_any = false;
        for entries in self.entries.chunks(64) {
            let (mut read, mut moves) = (0, 0);
            let entries = if may_read { entries } else { &[] };
            for (bit, Entry { mark, .. }) in entries.iter().enumerate() {
                let is_placed = (mark.from.point().y | mark.to.point().y) >= 0;
                read |= u64::from(selection.reads(mark.id)) << bit;
                moves |= u64::from(selection.whole_update(mark).is_some() & is_placed) << bit;
            }
            let untested = if selection.is_filtered { read } else { 0 };
            let mut masks = Masks { read, moves, untested, ..Masks::default() };
            for bit in bits(read & !moves & !untested).filter(|bit| selection.hides(entries[*bit].event)) {
                masks.hide(bit, entries[bit]);
            }
            self.index.masks.push(masks);
            reads_any |= (masks.read | masks.silent) != 0;
        }
        self.work.add(Step::Point, 2 * self.len());
        self.index.projections.push((selection.hash, reads_any));
        self.index.projections.len() - 1
    }

    /// Lists what a ring sees of some entries that a selection reads, for each 64 of all the entries. It goes on to the end
    /// of the last one's 64. What it lists for the 64s before the first one's means nothing.
    #[inline(always)]
    pub fn sift(
        &mut self,
        selection: &Selection,
        sight: Sight,
        sieve: &Sieve,
        Range { start, end }: Range<usize>,
        out: &mut Vec<Hits>,
    ) {
        let (first, count) = (start / 64, end.min(self.len()).div_ceil(64));
        let Index { points, masks, .. } = &mut *self.index;
        let masks = &mut masks[sight.0..sight.0 + count];
        out.resize(first.min(count), Hits::default());
        dispatch!(Level::new(), simd => for (block, (masks, points)) in masks.iter().zip(&*points).enumerate().skip(first) {
            let wanted = masks.read & !lowest(start.saturating_sub(64 * block));
            let Sifted { inside, near } = sieve.sift_moves(simd, points, wanted);
            out.push(Hits { near: near & wanted, moves: masks.moves, inside: inside & (masks.moves | masks.hidden_moves) });
        });
        self.work.add(Step::Point, 12 * count.saturating_sub(first));
        if selection.is_filtered {
            self.filter(selection, sight, first, out);
        }
    }

    /// Adds to the hits of a `sift` the silent updates among some entries that may lie on the ring. Call it for a
    /// transaction that has moved a result's edge within that ring.
    #[inline(never)]
    pub fn add_silent(
        &self,
        sight: Sight,
        sieve: &Sieve,
        Range { start, end }: Range<usize>,
        all: &mut [Hits],
    ) {
        for (block, hits) in all.iter_mut().enumerate().take(end.div_ceil(64)).skip(start / 64) {
            let among = lowest(end - 64 * block) & !lowest(start.saturating_sub(64 * block));
            let wanted = self.index.masks[sight.0 + block].silent & among;
            if wanted != 0 && !Bug::GroupsEdgesPassSilentRows.is_planted() {
                let points = &self.index.points[block];
                let Sifted { inside, near } =
                    dispatch!(Level::new(), simd => sieve.sift_moves(simd, points, wanted));
                hits.near |= near & !inside & wanted;
                self.work.add(Step::Point, 12);
            }
        }
    }

    /// Drops the hits whose old and new values both fail a selection's filters, and those that are silent.
    #[inline(never)]
    fn filter(&mut self, selection: &Selection, sight: Sight, first: usize, all: &mut [Hits]) {
        for (block, (hits, masks)) in
            all.iter_mut().zip(&mut self.index.masks[sight.0..]).enumerate().skip(first)
        {
            for bit in bits(hits.near & masks.untested) {
                let entry @ Entry { mark, event, .. } = self.entries[64 * block + bit];
                let passes =
                    event.new.iter().chain(event.old()).any(|it| selection.passes_filters(mark.id, it));
                masks.read ^= u64::from(!passes) << bit;
                if passes && masks.moves >> bit & 1 == 0 && selection.hides(event) {
                    masks.hide(bit, entry);
                }
                self.work.add(Step::Change, 2);
            }
            masks.untested &= !hits.near;
            hits.near &= masks.read;
        }
    }
}

impl Drop for Window<'_> {
    fn drop(&mut self) {
        self.index.spare[0] = emptied(std::mem::take(&mut self.entries));
    }
}

/// The same memory, for entries of any lifetime. Collecting uses it again.
#[inline]
fn emptied(mut entries: Vec<Entry>) -> Vec<Entry<'static>> {
    entries.clear();
    entries.shrink_to(KEPT_ENTRIES_MAX);
    entries.into_iter().map(|_| unreachable!("it is empty")).collect()
}

/// Merges a further zone's entries into those of the zones with lower numbers, and leaves `later` empty.
#[inline]
fn merge<'a>(entries: &mut Vec<Entry<'a>>, later: &mut Vec<Entry<'a>>) {
    let (mut left, mut right) = (entries.len(), later.len());
    entries.extend_from_slice(later);
    while left > 0 && right > 0 {
        let is_left = entries[left - 1].stamp > later[right - 1].stamp;
        entries[left + right - 1] = *select_unpredictable(is_left, &entries[left - 1], &later[right - 1]);
        (left, right) = (left - usize::from(is_left), right - usize::from(!is_left));
    }
    entries[..right].copy_from_slice(&later[..right]);
    later.clear();
}

#[inline(always)]
fn bit_of(table: TableId) -> u64 {
    1 << (table.0 % 64)
}

/// `count` is a power of two.
#[inline(always)]
fn chain_of(row: Spot, count: usize) -> usize {
    (row.hash() >> 32) as usize & (count - 1)
}

impl Index {
    fn fill(&mut self, entries: &[Entry]) {
        let Self { points, lone, chains, links, tables, projections, masks, .. } = self;
        *tables = 0;
        let blocks = entries.len().div_ceil(64);
        points.resize_with(points.len().max(blocks), Default::default);
        (_, _, _, _, _) = (lone.clear(), chains.clear(), links.clear(), projections.clear(), masks.clear());
        lone.resize(blocks, 0);
        chains.resize((4 * entries.len()).next_power_of_two(), END);
        for (index, entry @ Entry { mark, .. }) in entries.iter().enumerate().rev() {
            let [from, to] = &mut points[index / 64][index % 64 / Points::COUNT];
            from.set(index % Points::COUNT, mark.from.point());
            to.set(index % Points::COUNT, mark.to.point());
            let differs = |other: usize| entries.get(other).is_none_or(|it| it.time() != entry.time());
            lone[index / 64] |=
                u64::from(differs(index.wrapping_sub(1)) & differs(index + 1)) << (index % 64);
            let mut link = |row: Spot| {
                let chain = chain_of(row, chains.len());
                let next = std::mem::replace(&mut chains[chain], links.len() as u32);
                links.push((index as u32, next));
            };
            link(Spot::with(mark.id));
            *tables |= bit_of(mark.id.table());
            [mark.from, mark.to].into_iter().filter(|spot| spot.is_owner()).for_each(link);
        }
    }
}
