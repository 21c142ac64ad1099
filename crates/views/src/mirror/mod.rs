//! A gateway's copy of one shard: its rows now, and how they came to be so.
//!
//! A mirror takes each committed transaction as it comes, and never waits for another mirror. It can
//! be read at any position from its history's oldest to its head, at a cost that grows with the rows
//! that have changed since. So each stream picks its own consistent frontier, and a shard that is late
//! holds up only the streams that touch it.

mod apply;
mod buckets;
mod census;
mod history;
mod index;
mod keyframes;
mod lifetimes;
mod losses;
mod plane;
mod reel;
mod rooms;
mod row_transfers;
mod snapshot;
mod sorted;
#[cfg(test)]
mod tests;
mod timeline;
mod unmigrated;
mod verdicts;

pub use apply::Arrival;
pub use census::Tally;
pub use history::{Event, History, Hits, Kind, Mark, Packed, Spot, UNPASSED_CLOSINGS_MAX, Version};
pub use index::{Clue, Watch};
pub use lifetimes::Whose;
pub use plane::{PLANE, Room, is_on_plane_of, on_plane, plane_of};
pub use snapshot::{FeedSnapshot, Replay};
pub use sorted::{Extent, SortedBy};
pub use unmigrated::Unmigrated;
pub use verdicts::Filter;

use crate::ring::Ring;
use crate::work::{Step, Work};
use buckets::{Buckets, Placed};
use history::Sought;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use timeline::Timeline;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Expected, Lull, Transit};
use zonedb_model::{
    Cells, FastMap, FastSet, Place, Point, Position, Rect, RowId, Seq, ShardId, Stamp, TableId,
};
use zonedb_protocol::At;

/// Stands for any position that is yet to come.
const NEVER: Position = Position(u64::MAX);
/// Up to this many rows are looked for in the past one by one. For more, one pass over it is quicker.
const LOOKED_FOR_SINGLY: usize = 8;

static MIRRORS_MADE: AtomicU64 = AtomicU64::new(0);

pub struct Mirror {
    pub shard: ShardId,
    /// The rows that it is sure to have. It may have been made with more.
    pub feed_filter: FeedFilter,
    pub history: History,
    /// The last lulls that a node has told of, since a history began in them. Only empty transactions lead from each to the next.
    pub lulls: Vec<Lull>,
    /// The time that a writer has promised without logging it. Only a planted bug sets it.
    pub watermark: Stamp,
    /// It is higher for a mirror that was made later. One that replaces another numbers the same changes differently.
    pub serial: u64,
    pub row_transfers: row_transfers::RowTransfers,
    area: Rect,
    rows: FastMap<RowId, Stored>,
    /// By table.
    placed: Vec<Buckets>,
    contents: rooms::Contents,
    /// Each owned row, after its owner and its table.
    owned: BTreeSet<(RowId, TableId, RowId)>,
    /// In the shared shard, whose rows have no place: each row after its table.
    listed: Option<BTreeSet<(TableId, RowId)>>,
    sorted: sorted::SortedIndexes,
    unmigrated: unmigrated::Indexes,
    /// Rows in transit, each with the position of its departure.
    departed: BTreeMap<TransitKey, (Transit, Position)>,
    /// The same for those since released, each with the position of its release, in that order.
    released: VecDeque<(Transit, Position, Position)>,
    /// The large owners whose rows follow them here, each with the positions at which some have yet to arrive.
    expected: Vec<(Expected, Range<Position>)>,
    /// For each of `released`, how many had been released before it. `trimmed_releases` of them are gone.
    release_numbers: BTreeMap<TransitKey, usize>,
    trimmed_releases: usize,
    /// The departure and the number of each of those that departed before all that were released after it.
    last_released: VecDeque<(Position, usize)>,
    /// The numbers of `released`, by the class of their time in transit. So a slow row is not listed among quick ones.
    released_by_class: Vec<VecDeque<usize>>,
    /// The keys of `departed`, and the classes and numbers of `released`, each after its row's owner. One owner may have
    /// very many.
    departed_by_owner: BTreeSet<(Option<RowId>, TransitKey)>,
    released_by_owner: BTreeSet<(Option<RowId>, usize, usize)>,
    /// The deletions in other shards that it has heard of as the keys' home: when, of which row and from where.
    tombstones: VecDeque<(Position, RowId, ShardId)>,
    dependencies: Timeline,
    received: Timeline,
    scratch: Vec<u8>,
}

/// A row's present value.
struct Stored {
    cells: Cells,
    /// The transaction that wrote it, or 0 if that was before the mirror was made.
    since: Position,
    /// Its slot in its bucket, if it has a position.
    slot: usize,
}

type TransitKey = (RowId, ShardId, Seq);

fn key_of(transit: &Transit) -> TransitKey {
    (transit.row.id, transit.to, transit.seq)
}

fn owner_of(transit: &Transit) -> Option<RowId> {
    if let Place::With(owner) = transit.row.cells.place() { Some(owner) } else { None }
}

/// A row of class `n` was in transit for at most `4^n` positions, and for over a quarter of that.
fn class_of(departure: Position, release: Position) -> usize {
    (release.0 - departure.0).next_power_of_two().ilog2().div_ceil(2) as usize
}

/// Changes that no mirror has any more. Freeing millions takes long, so that is done a list at a time.
pub type Litter = Vec<Vec<Event>>;

/// A row that a search found. Its cells are looked up only if someone asks.
#[derive(Clone, Copy)]
pub struct Found<'a> {
    pub id: RowId,
    pub point: Point,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Cells(&'a Cells),
    Current(&'a Mirror),
    OverwrittenBy(&'a Event),
}

impl<'a> Found<'a> {
    pub fn new(id: RowId, point: Point, cells: &'a Cells) -> Self {
        Self { id, point, source: Source::Cells(cells) }
    }

    pub fn cells(&self) -> &'a Cells {
        match self.source {
            Source::Cells(cells) => cells,
            Source::Current(mirror) => &mirror.rows[&self.id].cells,
            Source::OverwrittenBy(event) => event.old().expect("it has overwritten a value"),
        }
    }
}

impl Mirror {
    fn empty(shard: ShardId, feed_filter: FeedFilter, area: Rect, position: Position, stamp: Stamp) -> Self {
        Self {
            shard,
            feed_filter,
            serial: MIRRORS_MADE.fetch_add(1, Relaxed),
            history: History::new(area, position, stamp),
            lulls: Vec::new(),
            watermark: Stamp(0),
            row_transfers: Default::default(),
            area,
            rows: FastMap::default(),
            placed: Vec::new(),
            contents: Default::default(),
            owned: BTreeSet::new(),
            listed: None,
            sorted: Default::default(),
            unmigrated: Default::default(),
            departed: BTreeMap::new(),
            released: VecDeque::new(),
            expected: Vec::new(),
            release_numbers: BTreeMap::new(),
            trimmed_releases: 0,
            last_released: VecDeque::new(),
            released_by_class: Vec::new(),
            departed_by_owner: BTreeSet::new(),
            released_by_owner: BTreeSet::new(),
            tombstones: VecDeque::new(),
            dependencies: Timeline::default(),
            received: Timeline::default(),
            scratch: Vec::new(),
        }
    }

    pub fn head(&self) -> Position {
        self.history.head()
    }

    /// It has every transaction that its shard will ever have up to this stamp.
    #[inline]
    pub fn head_stamp(&self) -> Stamp {
        self.history.stamp_at(self.head()).max(self.watermark)
    }

    /// The lull that has `position`, if only lulls lead from there to the start of its history.
    pub fn lull_since(&self, position: Position) -> Option<Lull> {
        let oldest = self.history.oldest();
        let lull_at = |position| self.lulls.iter().copied().find(|lull| lull.covers(position));
        if position < oldest { lull_at(oldest).and(lull_at(position)) } else { None }
    }

    /// How many rows it has.
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Forgets the transactions up to and including `position`.
    pub fn trim(&mut self, position: Position, litter: &mut Litter) {
        self.history.trim(position, litter);
        self.expected.retain(|(_, span)| span.end > position);
        self.row_transfers.trim(position);
        self.dependencies.trim(position);
        self.received.trim(position);
        while let Some((transit, since, release)) = self.released.pop_front_if(|it| it.2 <= position) {
            let class = class_of(since, release);
            self.release_numbers.remove(&key_of(&transit));
            self.released_by_class[class].pop_front();
            self.released_by_owner.remove(&(owner_of(&transit), class, self.trimmed_releases));
            self.last_released.pop_front_if(|(_, number)| *number == self.trimmed_releases);
            self.trimmed_releases += 1;
        }
        while self.tombstones.pop_front_if(|(heard, ..)| *heard <= position).is_some() {}
    }

    /// The values that rows had at `position` and have since lost.
    fn overwritten(
        &self,
        position: Position,
        clue: Clue,
        wanted: impl Fn(&Mark) -> bool,
    ) -> impl Iterator<Item = (RowId, &Cells)> {
        let marks = self.history.marks_of_losses(position, clue);
        marks
            .filter(move |(mark, _)| wanted(mark))
            .filter_map(move |(_, event)| Some((event.id, event.lost_from(position)?)))
    }

    /// About how many changes a read at `position` passes over.
    #[inline]
    pub fn cost_of_past(&self, position: Position) -> usize {
        let changes = self.history.count(position, self.head());
        changes.min(2 * self.rows.len() + changes / 64)
    }

    pub fn row_at(&self, position: Position, id: RowId, work: &Work) -> Option<&Cells> {
        self.unchanged_since(position, id).or_else(|| {
            let mut sought = [self.sought(id)];
            self.history.find_lost(position, Clue::Row(id), &mut sought, |it| (it == id).then_some(0), work);
            sought[0].lost
        })
    }

    fn sought(&self, id: RowId) -> Sought<'_> {
        Sought { id, written: self.rows.get(&id).map(|row| row.since), lost: None }
    }

    /// The values that these rows had at `position`, if they have changed since. It reads the past about once.
    pub fn lost_values(&self, position: Position, ids: &FastSet<RowId>, work: &Work) -> Vec<(RowId, &Cells)> {
        if ids.len() <= LOOKED_FOR_SINGLY {
            return ids.iter().filter_map(|id| Some((*id, self.row_at(position, *id, work)?))).collect();
        }
        let tables = Vec::from_iter(BTreeSet::from_iter(ids.iter().map(|id| id.table())));
        let mut sought = Vec::from_iter(ids.iter().map(|id| self.sought(*id)));
        let indexes: FastMap<_, _> = sought.iter().enumerate().map(|(index, row)| (row.id, index)).collect();
        let index_of = |id| indexes.get(&id).copied();
        self.history.find_lost(position, Clue::Tables(&tables), &mut sought, index_of, work);
        sought.into_iter().filter_map(|row| Some((row.id, row.lost?))).collect()
    }

    /// The rows of one table that have this owner now, in order, beginning with `first`.
    pub fn owned_now(&self, owner: RowId, table: TableId, first: RowId) -> impl Iterator<Item = RowId> {
        self.owned.range((owner, table, first)..=(owner, table, RowId::LAST)).map(|(_, _, id)| *id)
    }

    /// The rows of one table that had this owner at `position`, from the id `first` up to but not including `end`.
    pub fn owned_at(
        &self,
        position: Position,
        owner: RowId,
        table: TableId,
        first: RowId,
        end: Option<RowId>,
        work: &Work,
    ) -> impl Iterator<Item = (RowId, &Cells)> {
        let is_wanted = move |id: &RowId| *id >= first && end.is_none_or(|end| *id < end);
        let current = self.owned_now(owner, table, first).take_while(is_wanted);
        let unchanged = current.map(|id| (id, &self.rows[&id])).filter(move |(_, row)| row.since <= position);
        let changed =
            std::iter::once_with(move || self.lost_at(position, table, Whose::OwnedBy(owner), work));
        unchanged
            .map(|(id, version)| (id, &version.cells))
            .chain(changed.flatten().filter(move |(id, _)| is_wanted(id)))
    }

    /// The values that rows of one table had at `position` and have since lost, if they were in such a place.
    pub fn lost_at(
        &self,
        position: Position,
        table: TableId,
        whose: Whose,
        work: &Work,
    ) -> Vec<(RowId, &Cells)> {
        let wanted = |spot: Spot| match whose {
            Whose::In(area) => spot.is_in(area),
            Whose::OwnedBy(owner) => spot == Spot::with(owner),
            Whose::Room(_) => unreachable!("a room is read by `search_room_at`"),
        };
        let mut lost = Vec::new();
        self.history.lost_at(position, &[table], whose, wanted, work, |id, _, event| {
            lost.push((id, event.old().expect("it has overwritten a value")))
        });
        lost
    }

    /// In the shared shard: the rows of one table now, in order, beginning with `first`.
    pub fn listed_now(&self, table: TableId, first: RowId) -> impl Iterator<Item = RowId> {
        self.listed
            .iter()
            .flat_map(move |it| it.range((table, first)..=(table, RowId::LAST)))
            .map(|(_, id)| *id)
    }

    /// About how many rows of `tables` are now in `area`.
    pub fn count_in(&self, tables: &[TableId], area: Rect) -> usize {
        self.placed_in(tables).map(|buckets| buckets.count_in(area)).sum()
    }

    /// How many rows of `tables` have positions now.
    #[inline]
    pub fn placed_count(&self, tables: &[TableId]) -> usize {
        self.placed_in(tables).map(Buckets::count).sum()
    }

    /// Whether its zone overlaps `area`. The shared shard's overlaps none.
    #[inline]
    pub fn overlaps(&self, area: Rect) -> bool {
        self.listed.is_none() && self.area.within(area).size() > 0
    }

    #[inline]
    fn placed_in(&self, tables: &[TableId]) -> impl Iterator<Item = &Buckets> {
        tables.iter().filter_map(|table| self.placed.get(usize::from(table.0)))
    }

    /// Visits the rows of `tables` that at `position` passed the filter, and had wanted points. No point outside `area` or
    /// `ring` may be wanted.
    #[inline]
    pub fn search_at<'a>(
        &'a self,
        position: Position,
        (tables, filter): (&[TableId], Option<Filter>),
        (area, ring): (Rect, &Ring),
        wanted: impl Fn(Point) -> bool,
        work: &Work,
        mut visit: impl FnMut(Found<'a>),
    ) {
        let (sieve, mut tested) = (ring.sieve(), 0);
        let mut to_undo = SmallVec::<[TableId; 8]>::new();
        for &table in tables {
            if self.history.has_changed(&[table], position) {
                if let Some(keyframe) = self.keyframe(position, table, area, work) {
                    keyframe.search(position, (area, &wanted), filter, work, |row, point| {
                        visit(Found::new(row.id, point, &row.cells))
                    });
                    continue;
                }
                to_undo.push(table);
            }
            if let Some(buckets) = self.placed.get(usize::from(table.0)).filter(|it| it.count() > 0) {
                let is_wanted = |row: Placed| (row.since <= position) & wanted(row.point);
                let passes = |id| filter.is_none_or(|it| (it.passes)(id, &self.rows[&id].cells));
                let test =
                    filter.map(|it| buckets::Test { hash: it.hash, is_wanted: &is_wanted, passes: &passes });
                tested += buckets.search(area, &sieve, test, &mut |row| {
                    if is_wanted(row) {
                        visit(Found { id: row.id, point: row.point, source: Source::Current(self) });
                    }
                });
            }
        }
        if !to_undo.is_empty() {
            let wanted = |spot: Spot| spot.is_in(area) & wanted(spot.point());
            self.history.lost_at(position, &to_undo, Whose::In(area), wanted, work, |id, spot, event| {
                let found = Found { id, point: spot.point(), source: Source::OverwrittenBy(event) };
                if filter.is_none_or(|it| (it.passes)(id, found.cells())) {
                    visit(found);
                }
            });
        }
        work.add(Step::Point, 2 * tested);
    }

    /// The part of `released` with those that had departed by `departed` and were not yet released at `position`.
    #[inline]
    fn released_later(&self, position: Position, departed: Position) -> Range<usize> {
        if self.released.back().is_none_or(|(_, _, release)| *release <= position) {
            return 0..0;
        }
        let first = self.released.partition_point(|(_, _, release)| *release <= position);
        let last = self.last_released.partition_point(|(since, _)| *since <= departed).checked_sub(1);
        first..last.map_or(0, |last| self.last_released[last].1 + 1 - self.trimmed_releases).max(first)
    }

    /// Each class that may have rows which were in transit at `position`, with the numbers among which those are.
    #[inline]
    fn classes_in_transit(&self, position: Position) -> impl Iterator<Item = (usize, Range<usize>)> {
        let Range { start, end } = self.released_later(position, position);
        let (start, end) = (self.trimmed_releases + start, self.trimmed_releases + end);
        let classes = self.released_by_class.iter().enumerate().take_while(move |_| start < end);
        classes.filter_map(move |(class, numbers)| {
            let latest = Position(position.0.saturating_add(4u64.saturating_pow(class as u32)));
            let is_soon =
                |number: usize| number < end && self.released[number - self.trimmed_releases].2 <= latest;
            let first = *numbers.get(numbers.partition_point(|number| *number < start))?;
            is_soon(first)
                .then(|| (class, first..numbers[numbers.partition_point(|it| is_soon(*it)) - 1] + 1))
        })
    }

    /// Those among some of `departed` and of `released` that had departed by `position`. It counts the others as work.
    #[inline]
    fn departed_by<'a>(
        &'a self,
        position: Position,
        departed: impl Iterator<Item = &'a (Transit, Position)>,
        numbers: impl Iterator<Item = usize>,
        work: &Work,
    ) -> impl Iterator<Item = &'a Transit> {
        let released = numbers.map(|number| &self.released[number - self.trimmed_releases]);
        let all = departed.map(|(transit, since)| (transit, *since));
        all.chain(released.map(|(transit, since, _)| (transit, *since))).filter_map(
            move |(transit, since)| {
                work.add(Step::Change, usize::from(since > position));
                (since <= position).then_some(transit)
            },
        )
    }

    /// It is false if no row was in transit at `position`, or has been since.
    #[inline]
    pub fn may_have_transits(&self, position: Position) -> bool {
        !self.departed.is_empty() || self.released.back().is_some_and(|(.., release)| *release > position)
    }

    /// The rows that had departed and were not yet released at `position`.
    pub fn transits_at(&self, position: Position, work: &Work) -> impl Iterator<Item = &Transit> {
        let numbers = self.classes_in_transit(position).flat_map(|(class, Range { start, end })| {
            let numbers = &self.released_by_class[class];
            let [first, last] = [start, end].map(|bound| numbers.partition_point(|number| *number < bound));
            numbers.range(first..last).rev().copied()
        });
        self.departed_by(position, self.departed.values(), numbers, work)
    }

    /// Those of them that have this owner, or that have none.
    pub fn transits_with(
        &self,
        position: Position,
        owner: Option<RowId>,
        work: &Work,
    ) -> impl Iterator<Item = &Transit> {
        let first = (RowId::default(), ShardId(0), Seq(0));
        let keys = self.departed_by_owner.range((owner, first)..).take_while(move |(it, _)| *it == owner);
        let numbers = self.classes_in_transit(position).flat_map(move |(class, Range { start, end })| {
            self.released_by_owner.range((owner, class, start)..(owner, class, end)).rev().map(|it| it.2)
        });
        self.departed_by(position, keys.map(|(_, key)| &self.departed[key]), numbers, work)
    }

    /// Those of them that are of one row.
    pub fn transits_of(&self, position: Position, row: RowId) -> impl Iterator<Item = &Transit> {
        let keys = (row, ShardId(0), Seq(0))..=(row, ShardId(u16::MAX), Seq(u64::MAX));
        let numbers = self.release_numbers.range(keys.clone());
        let released = numbers.map(|(_, number)| &self.released[number - self.trimmed_releases]);
        let released = released.filter(move |(_, _, release)| *release > position);
        let all = self.departed.range(keys).map(|(_, (transit, since))| (transit, since));
        let all = all.chain(released.map(|(transit, since, _)| (transit, since)));
        all.filter(move |(_, since)| **since <= position).map(|(transit, _)| transit)
    }

    /// The rows that had departed by `departed`, and were not yet released at `position`.
    pub fn transits_sent_by(&self, position: Position, departed: Position) -> impl Iterator<Item = &Transit> {
        let released = self.released.range(self.released_later(position, departed)).rev();
        let all = self.departed.values().map(|(transit, since)| (transit, since));
        let all = all.chain(released.map(|(transit, since, _)| (transit, since)));
        all.filter(move |(_, since)| **since <= departed).map(|(transit, _)| transit)
    }

    /// The large owners of which some rows had yet to arrive at `position`.
    pub fn expected_at(&self, position: Position) -> impl Iterator<Item = Expected> {
        self.expected.iter().filter(move |(_, span)| span.contains(&position)).map(|(expected, _)| *expected)
    }

    /// When it first heard after `position` that another shard had deleted this row, and which shard that was.
    pub fn tombstone_after(&self, position: Position, row: RowId) -> Option<(Position, ShardId)> {
        let first = self.tombstones.partition_point(|(heard, ..)| *heard <= position);
        self.tombstones.range(first..).find(|(_, id, _)| *id == row).map(|&(heard, _, from)| (heard, from))
    }

    pub fn has_received_at(&self, position: Position, from: ShardId, seq: Seq) -> bool {
        self.received.value_at(from, position) >= seq.0
    }

    /// Whether the shard, at `position`, depended on a transaction of another shard or on a later one of that shard.
    pub fn depends_at(&self, position: Position, on: At) -> bool {
        self.dependencies.value_at(on.shard, position) >= on.position.0
    }

    /// How far another shard must be for this one to be at `position`.
    pub fn dependency_at(&self, position: Position, other: ShardId) -> Position {
        Position(self.dependencies.value_at(other, position))
    }

    /// The first position from `position` on that is not in the middle of a change, or else the last down to `lowest`.
    pub fn whole_near(&self, position: Position, lowest: Position) -> Option<Position> {
        let near = (position.0..=self.head().0).chain((lowest.0..position.0).rev());
        near.map(Position).find(|it| self.dependency_at(*it, self.shard) <= *it)
    }

    /// The shards that this one depends on.
    pub fn dependencies(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.dependencies.shards()
    }

    /// How far each of them must be for this one to be at its head.
    pub fn all_dependencies(&self) -> std::sync::Arc<zonedb_model::Frontier> {
        self.dependencies.all_latest()
    }

    /// The last position that needs no more of `other` than `has`. It may be before the oldest.
    #[inline]
    pub fn last_content_with(&self, other: ShardId, has: Position) -> Position {
        self.dependencies
            .first_above(other, has.0)
            .map_or(self.head(), |first| Position(first.0.saturating_sub(1)))
    }
}
