//! A shard's recent changes, shared by every stream that reads it.
//!
//! Each change is kept twice: whole, as an `Event`, and as a small `Mark` that says just which row went
//! from where to where, and has the op of an update. An index over the marks leads a stream to those that may concern it.

mod walls;

use super::index::{BLOCK, Block, Clue, Corners, Stripes, Watch};
use super::keyframes::{CHANGES_AN_EPOCH, Epoch};
use super::lifetimes::{Lifetimes, Loss, Whose};
use super::losses::Losses;
use super::reel::Reel;
use super::{Litter, Room, on_plane};
use crate::ring::{Sieve, Sifted, bits};
use crate::work::{Step, Work};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::ops::Range;
use zonedb_model::{
    Cells, ColumnSet, Moment, Place, Point, Position, Rect, RowId, Seq, ShardId, Stamp, TableId, prefetch,
};
use zonedb_protocol::{At, PREPARED_BYTES};

/// A read at an old position looks through this many of the changes that follow. For the values that were lost later it
/// has an index, which therefore need not have those that lasted for fewer changes: nearly all, in a quiet zone.
const READ_IN_ORDER: usize = 1024;
/// Going back over one change of a row takes about as long as going forward over this many of other rows.
const STEP_BACK: usize = 4 * BLOCK;
/// A pass asks a block's stripes which points to test if it has more changes than this, and this many of its area would
/// fit in the zone.
const STRIPED_CHANGES_MIN: usize = 24;
const STRIPED_AREAS_A_ZONE: usize = 6;
/// A stream leaves up to this many closings of a zone unpassed, for any time. A history keeps twice as many beyond its age.
pub const UNPASSED_CLOSINGS_MAX: u64 = 512;
/// So many marks take fewer lines of the cache than the stripes that would spare a look at them.
const TESTED_SINGLY: u32 = 6;
/// What an event typically takes for the allocation of its value, and in the indexes of old values.
const EVENT_EXTRA_BYTES: usize = 48;

#[derive(Clone)]
pub struct Version {
    pub cells: Cells,
    /// The transaction that wrote it, or 0 if that was before the mirror was made.
    pub since: Position,
}

/// A row whose value at an old position is wanted.
pub struct Sought<'a> {
    pub id: RowId,
    /// The position that wrote the earliest of its later values that is known, if the search can go back from there.
    pub written: Option<Position>,
    pub lost: Option<&'a Cells>,
}

pub struct Event {
    pub stamp: Stamp,
    /// If there is both an old and a new value: the columns that differ.
    pub changed: ColumnSet,
    pub kind: Kind,
    pub at: At,
    pub id: RowId,
    pub old: Option<Version>,
    pub new: Option<Cells>,
}

/// A prepared update of the usual size. Its first byte is never zero.
pub type Packed = [u8; PREPARED_BYTES];

impl Event {
    pub fn old(&self) -> Option<&Cells> {
        self.old.as_ref().map(|version| &version.cells)
    }

    /// The value that it overwrote, if the row had that at an earlier `position`.
    #[inline]
    pub fn lost_from(&self, position: Position) -> Option<&Cells> {
        self.old.as_ref().filter(|old| old.since <= position).map(|old| &old.cells)
    }

    /// The old and the new value, if the change is an update.
    #[inline]
    pub fn update(&self) -> Option<(&Cells, &Cells)> {
        self.old().zip(self.new.as_ref()).filter(|_| self.kind == Kind::Local)
    }

    /// Whether the change is an update that leaves its row where it is.
    #[inline]
    pub fn is_in_place(&self) -> bool {
        self.update().is_some_and(|(old, new)| old.place() == new.place())
    }

    pub fn is_arrival(&self) -> bool {
        matches!(self.kind, Kind::Arrive { .. })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// An insert, an update or a delete.
    Local,
    Depart {
        to: ShardId,
        seq: Seq,
    },
    Arrive {
        from: ShardId,
    },
    /// A game's event. It has only a new value, which no row ever holds.
    Emit,
}

#[derive(Clone, Copy)]
pub struct Mark {
    pub id: RowId,
    pub from: Spot,
    pub to: Spot,
    pub stamp: Stamp,
    pub changed: ColumnSet,
    pub(super) update: Packed,
}

impl Mark {
    pub(super) const BLANK: Self = Self {
        id: RowId::LAST,
        from: Spot::NOWHERE,
        to: Spot::NOWHERE,
        stamp: Stamp(0),
        changed: ColumnSet::NONE,
        update: [0; PREPARED_BYTES],
    };

    /// The change as an `Op::Update`, encoded once for all who see it.
    #[inline(always)]
    pub fn update(&self) -> Option<&Packed> {
        Some(&self.update).filter(|update| update[0] != 0)
    }
}

/// A place in one word. Anything but a position reads as a point north of the world, which no area holds. A position in a
/// room reads as one on the [plane of rooms](super::PLANE), and does not say which room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Spot(u64);

impl Spot {
    pub const NOWHERE: Self = Self(u64::MAX);
    /// The sign bits of its point.
    const SIGNS: u64 = 1 << 63 | 1 << 31;

    #[inline(always)]
    pub fn of(cells: Option<&Cells>) -> Self {
        match cells.map(Cells::place) {
            Some(Place::At(point)) => Self::at(point),
            Some(Place::In(_, point)) => Self::at(on_plane(point)),
            Some(Place::With(owner)) => Self::with(owner),
            Some(Place::Home) | None => Self::NOWHERE,
        }
    }

    #[inline(always)]
    pub fn at(point: Point) -> Self {
        Self(u64::from(point.x as u32) | u64::from(point.y as u32) << 32)
    }

    /// Whether it is a position in the open world.
    #[inline(always)]
    pub fn is_outdoors(self) -> bool {
        self.0 & Self::SIGNS == 0
    }

    #[inline(always)]
    pub fn is_in_room(self) -> bool {
        self.0 & Self::SIGNS == 1 << 31
    }

    /// The owner that it is with.
    pub fn owner(self) -> Option<RowId> {
        self.is_owner().then(|| (self.0 ^ 1 << 63).into())
    }

    #[inline]
    pub fn with(owner: RowId) -> Self {
        Self(1 << 63 | u64::from(owner))
    }

    #[inline]
    pub fn point(self) -> Point {
        Point { x: self.0 as i32, y: (self.0 >> 32) as i32 }
    }

    /// Whether it is with some owner.
    #[inline(always)]
    pub fn is_owner(self) -> bool {
        (self.0 >> 63 == 1) & (self != Self::NOWHERE)
    }

    #[inline(always)]
    pub fn hash(self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// `area` must lie within the world, or within the plane of rooms.
    #[inline]
    pub fn is_in(self, area: Rect) -> bool {
        let within = |at: i32, min: i32, max: i32| (at.wrapping_sub(min) as u32) < (max - min) as u32;
        within(self.point().x, area.min.x, area.max.x) & within(self.point().y, area.min.y, area.max.y)
    }
}

/// Where a transaction ends.
#[derive(Clone, Copy)]
struct Boundary {
    stamp: Stamp,
    /// How many events there had been, trimmed ones included.
    events: usize,
    mirrored: Moment,
    /// The last transaction up to here that is not known to be a closing. It is no earlier than the mirror.
    last_real: Position,
}

/// A pass over those of some changes that may fit a clue.
pub struct Hits<'a> {
    history: &'a History,
    /// The numbers of the changes in whose blocks it has not looked yet, counted from the history's beginning.
    rest: Range<usize>,
    /// The marks of the last block, the present hit and its bit, and a bit for each hit that remains.
    marks: &'a [Mark; BLOCK],
    mark: &'a Mark,
    bit: u64,
    remaining: u64,
    /// A bit for each that surely begins and ends inside the clue's ring.
    inside: u64,
    /// A bit for each that is the only change of its transaction.
    lone: u64,
    /// A bit for each that has failed the test of `next_passing`.
    failed: u64,
    /// The hash of that test, once there has been one.
    test: Option<u64>,
}

impl<'a> Hits<'a> {
    /// Leaves out the changes whose timestamps are not from `first` to `last`. Call it before `next`.
    #[inline(always)]
    pub fn narrow(&mut self, first: Stamp, last: Stamp) {
        if first.0 > 0 {
            self.rest.start = self.history.first_after(Stamp(first.0 - 1), self.rest.clone());
        }
        if last.0 < u64::MAX {
            self.rest.end = self.history.first_after(last, self.rest.clone());
        }
    }

    /// Goes to the next hit.
    #[inline(always)]
    pub fn next(&mut self, clue: &Clue, work: &Work) -> Option<&'a Mark> {
        if self.remaining == 0 && (self.rest.is_empty() || !self.find_block(clue, work)) {
            return None;
        }
        Some(self.take())
    }

    /// Like `next`, but it skips nearly all the changes that fail a test. Tests with the same hash share their results.
    /// Unless it `tests_all`, it tests only the updates that leave their rows in place.
    ///
    /// It stops at least once in each block whose changes it has had to test, so that the caller can keep to its budget.
    #[inline(always)]
    pub fn next_passing(
        &mut self,
        clue: &Clue,
        (hash, tests_all): (u64, bool),
        test: impl Fn(&Event) -> bool,
        work: &Work,
    ) -> Option<&'a Mark> {
        if self.remaining == 0 && !self.rest.is_empty() {
            self.find_passing(clue, (hash, tests_all), test, work);
        }
        (self.remaining != 0).then(|| self.take())
    }

    #[inline(never)]
    fn find_passing(
        &mut self,
        clue: &Clue,
        (hash, tests_all): (u64, bool),
        test: impl Fn(&Event) -> bool,
        work: &Work,
    ) {
        self.test = Some(hash);
        while self.remaining == 0 && !self.rest.is_empty() && self.find_block(clue, work) {
            let block = self.history.block(self.rest.start - 1);
            let doubtful = if tests_all { self.remaining } else { self.remaining & block.in_place };
            self.failed = 0;
            if doubtful != 0 {
                let (passed, tested) =
                    block.verdicts.get_or(hash, doubtful, |index| test(self.event_at(index)));
                work.add(Step::Change, 2 * tested.count_ones() as usize);
                self.failed = doubtful & !passed;
                self.remaining = self.remaining & !self.failed | tested & tested.wrapping_neg();
            }
        }
    }

    /// Goes to the first hit that remains in the last block.
    #[inline(always)]
    fn take(&mut self) -> &'a Mark {
        self.mark = &self.marks[self.remaining.trailing_zeros() as usize % BLOCK];
        self.bit = self.remaining & self.remaining.wrapping_neg();
        self.remaining ^= self.bit;
        self.mark
    }

    /// Goes to the next block that has a hit, and returns whether there is one. Each usual clue has a loop of its own.
    #[inline(always)]
    fn find_block(&mut self, clue: &Clue, work: &Work) -> bool {
        let stripes = &self.history.stripes;
        match *clue {
            Clue::Near(tables, sieves) => self.sift_blocks(tables, sieves, work),
            Clue::InRoom(tables, sieves, room) => self.sift_room(room, tables, sieves, work),
            Clue::Row(row) => {
                self.index_blocks(work, move |block| block.candidates(&Clue::Row(row), stripes))
            }
            Clue::Anchor(row) => {
                self.index_blocks(work, move |block| block.candidates(&Clue::Anchor(row), stripes))
            }
            _ => self.index_blocks(
                work,
                #[inline(never)]
                |block| block.candidates(clue, stripes),
            ),
        }
        self.remaining != 0
    }

    #[inline(never)]
    fn index_blocks(&mut self, work: &Work, candidates: impl Fn(&Block) -> u64) {
        while let Some((block, wanted)) = self.next_block() {
            self.remaining = candidates(block) & wanted;
            work.add(Step::Change, 1);
        }
        work.add(Step::Change, self.remaining.count_ones() as usize);
    }

    #[inline(never)]
    fn sift_blocks(&mut self, tables: &[TableId], sieves: &[Sieve], work: &Work) {
        let stripes = &self.history.stripes;
        let corners = || {
            let Rect { min, max } = sieves.iter().map(Sieve::bounds).reduce(Rect::joined)?;
            let corners @ [(left, top), (right, bottom)] = [stripes.of(min), stripes.of(max)];
            let cells = (right + 1 - left) * (bottom + 1 - top);
            (cells * STRIPED_AREAS_A_ZONE <= stripes.count().pow(2)).then_some(corners)
        };
        let corners = if self.rest.len() > STRIPED_CHANGES_MIN { corners() } else { None };
        dispatch!(Level::new(), simd => while let Some((block, wanted)) = self.next_block() {
            let wanted = corners.map_or(wanted, |corners| {
                self.prefetch_blocks(corners);
                wanted & block.between(corners)
            });
            Sifted { inside: self.inside, near: self.remaining } = block.sift(simd, tables, wanted, sieves);
            self.lone = block.lone;
            for index in bits(if corners.is_some() { self.remaining } else { 0 }) {
                prefetch(&block.marks[index]);
                prefetch(self.event_at(index));
            }
            work.add(Step::Point, 12 * sieves.len() + 4 * self.remaining.count_ones() as usize);
        })
    }

    /// A late stream's blocks have left the cache. It fetches the points of the next, and the stripes of a later one.
    #[inline(always)]
    fn prefetch_blocks(&self, corners: Corners) {
        if self.rest.len() > BLOCK {
            self.history.block(self.rest.start).prefetch_points(corners);
        }
        if self.rest.len() > 3 * BLOCK {
            self.history.block(self.rest.start + 3 * BLOCK).prefetch_stripes(corners);
        }
    }

    /// Unless the last block has hits left, goes to the next. Returns it with a bit for each of its marks that the pass covers.
    #[inline(always)]
    fn next_block(&mut self) -> Option<(&'a Block, u64)> {
        if self.remaining != 0 || self.rest.is_empty() {
            return None;
        }
        let (block, first) = (self.history.block(self.rest.start), self.rest.start % BLOCK);
        let count = (self.rest.end - self.rest.start).min(BLOCK - first);
        (self.marks, self.rest.start) = (&block.marks, self.rest.start + count);
        let failed = self.test.filter(|_| block.in_place != 0).map_or(0, |hash| block.verdicts.failed(hash));
        Some((block, u64::MAX >> (BLOCK - count) << first & !(failed & block.in_place)))
    }

    #[inline(always)]
    pub fn mark(&self) -> &'a Mark {
        self.mark
    }

    #[inline(always)]
    pub fn event(&self) -> &'a Event {
        self.event_at(self.bit.trailing_zeros() as usize)
    }

    /// An event of the last block.
    #[inline(always)]
    fn event_at(&self, index: usize) -> &'a Event {
        &self.history.events[(self.rest.start - 1) / BLOCK * BLOCK + index - self.history.trimmed_events]
    }

    /// Whether `next_passing` has stopped at a change that fails its test.
    #[inline(always)]
    pub fn has_failed(&self) -> bool {
        self.failed & self.bit != 0
    }

    /// Whether the present hit surely begins and ends inside the clue's ring.
    #[inline(always)]
    pub fn is_inside(&self) -> bool {
        self.inside & self.bit != 0
    }

    /// Whether the present hit is the only change of its transaction.
    #[inline(always)]
    pub fn is_lone(&self) -> bool {
        self.lone & self.bit != 0
    }
}

pub struct History {
    oldest: Position,
    /// One for each position from the oldest to the head.
    boundaries: Reel<Boundary>,
    /// The head, and a copy of its boundary. Nearly every frame ends there.
    head: (Position, Boundary),
    events: Reel<Event>,
    trimmed_events: usize,
    /// The position of the last of those.
    pub last_trimmed_change: Position,
    /// The first is that of the first event, and may begin with marks that are trimmed.
    blocks: Reel<Block, 4>,
    /// Those that have all their changes, from that of the first event on.
    epochs: VecDeque<Epoch>,
    losses: Losses,
    lifetimes: Lifetimes,
    stripes: Stripes,
    /// By table.
    last_changes: SmallVec<[Position; 8]>,
    /// The size of the values of all its events, trimmed ones included, and what that was when each of `blocks` began.
    value_bytes: usize,
    value_bytes_before: Reel<usize>,
}

impl History {
    pub fn new(zone: Rect, position: Position, stamp: Stamp) -> Self {
        let mut boundaries = Reel::new();
        let first = Boundary { stamp, events: 0, mirrored: Moment(0), last_real: position };
        boundaries.push_back(first);
        Self {
            oldest: position,
            boundaries,
            head: (position, first),
            events: Reel::new(),
            trimmed_events: 0,
            last_trimmed_change: Position(0),
            blocks: Reel::new(),
            epochs: VecDeque::new(),
            losses: Losses::default(),
            lifetimes: Lifetimes::new(zone),
            stripes: Stripes::for_blocks(zone),
            last_changes: SmallVec::new(),
            value_bytes: 0,
            value_bytes_before: Reel::new(),
        }
    }

    /// About how much memory it takes. Each event counts one whole row, however little of that has changed.
    pub fn bytes(&self) -> usize {
        let values = if self.blocks.len() > 0 { self.value_bytes - self.value_bytes_before[0] } else { 0 };
        values
            + self.boundaries.len() * size_of::<Boundary>()
            + self.events.len() * (size_of::<Event>() + EVENT_EXTRA_BYTES)
            + self.blocks.len() * size_of::<Block>()
    }

    /// The earliest position that can be read. The changes after it are here.
    #[inline]
    pub fn oldest(&self) -> Position {
        self.oldest
    }

    #[inline]
    pub fn head(&self) -> Position {
        self.head.0
    }

    pub fn push_event(&mut self, event: Event, update: Option<Packed>) {
        let table = usize::from(event.id.table().0);
        self.last_changes.resize(self.last_changes.len().max(table + 1), Position(0));
        self.last_changes[table] = event.at.position;
        let (mark, index) = (
            Mark {
                id: event.id,
                from: Spot::of(event.old()),
                to: Spot::of(event.new.as_ref()),
                stamp: event.stamp,
                changed: event.changed,
                update: update.unwrap_or(Mark::BLANK.update),
            },
            (self.trimmed_events + self.events.len()) % BLOCK,
        );
        if index == 0 {
            self.blocks.push_back(Block::new());
            self.value_bytes_before.push_back(self.value_bytes);
        }
        self.value_bytes += event.new.as_ref().or(event.old()).map_or(0, |cells| cells.view().bytes().len());
        let open = self.blocks.back_mut().expect("a block is open");
        open.add(index, &mark, &self.stripes);
        open.in_place |= u64::from(mark.from == mark.to && event.is_in_place()) << index;
        if open.placed >> index & 1 == 0 && mark.from.is_in_room() | mark.to.is_in_room() {
            open.add_rooms(index, mark.rooms(&event));
        }
        let block = (self.trimmed_events + self.events.len()) / BLOCK;
        self.losses.add(block, event.old.as_ref().map(|old| old.since));
        if let Some(Version { since, .. }) = event.old
            && let Some(earlier) = self.events.len().checked_sub(READ_IN_ORDER)
            && since < self.events[earlier].at.position
        {
            let number = self.trimmed_events + self.events.len();
            let loss = Loss { id: event.id, spot: mark.from, since, event: number };
            self.lifetimes.add(
                loss,
                Room::at(mark.from, event.old()),
                event.at.position.0 - since.max(self.oldest).0,
            );
        }
        self.events.push_back(event);
        if (self.trimmed_events + self.events.len()).is_multiple_of(CHANGES_AN_EPOCH) {
            self.epochs.push_back(Epoch::default());
        }
    }

    pub fn end_txn(&mut self, stamp: Stamp, mirrored: Moment) {
        assert!(stamp > self.stamp_at(self.head()), "a shard's stamps rise");
        let events = self.trimmed_events + self.events.len();
        if events == self.head.1.events + 1 {
            self.blocks.back_mut().expect("a block is open").lone |= 1 << ((events - 1) % BLOCK);
        }
        let boundary = Boundary { stamp, events, mirrored, last_real: self.head().next() };
        self.boundaries.push_back(boundary);
        self.head = (self.head().next(), boundary);
    }

    /// Like `end_txn`, for a transaction that is part of a lull.
    pub fn add_closing(&mut self, stamp: Stamp, mirrored: Moment) {
        assert!(stamp > self.head.1.stamp, "a shard's stamps rise");
        self.head = (self.head().next(), Boundary { stamp, mirrored, ..self.head.1 });
        self.boundaries.push_back(self.head.1);
    }

    pub fn trim(&mut self, position: Position, litter: &mut Litter) {
        let events = self.span(self.oldest, position).end;
        if let Some(last) = events.checked_sub(1) {
            self.last_trimmed_change = self.events[last].at.position;
        }
        litter.extend(self.events.take_front(events));
        let blocks = (self.trimmed_events % BLOCK + events) / BLOCK;
        self.blocks.drop_front(blocks);
        self.value_bytes_before.drop_front(blocks);
        self.epochs.drain(..(self.trimmed_events % CHANGES_AN_EPOCH + events) / CHANGES_AN_EPOCH);
        self.trimmed_events += events;
        self.losses.trim(self.trimmed_events / BLOCK);
        self.lifetimes.trim(self.trimmed_events);
        self.boundaries.drop_front((position.0 - self.oldest.0) as usize);
        self.oldest = position;
    }

    pub fn discard(mut self, litter: &mut Litter) {
        litter.extend(self.events.take_front(self.events.len()));
    }

    /// Begins a pass over the changes after `after`, up to and including `upto`.
    #[inline(always)]
    pub fn hits(&self, after: Position, upto: Position) -> Hits<'_> {
        self.hits_among(self.numbers(after, upto))
    }

    /// The numbers of those changes, counted from the history's beginning.
    #[inline(always)]
    pub fn numbers(&self, after: Position, upto: Position) -> Range<usize> {
        if after < upto { self.boundary(after).events..self.boundary(upto).events } else { 0..0 }
    }

    #[inline(always)]
    pub fn hits_among(&self, numbers: Range<usize>) -> Hits<'_> {
        let marks = &[Mark::BLANK; BLOCK];
        Hits {
            history: self,
            rest: numbers,
            marks,
            mark: &marks[0],
            bit: 0,
            remaining: 0,
            inside: 0,
            lone: 0,
            failed: 0,
            test: None,
        }
    }

    /// The number of the first change after `position`.
    #[inline]
    pub fn changes_until(&self, position: Position) -> usize {
        self.boundary(position).events
    }

    /// Some changes by their numbers, the last first.
    #[inline]
    pub fn backwards(&self, numbers: Range<usize>) -> impl Iterator<Item = (&Mark, &Event)> {
        numbers.rev().map(|it| (&self.block(it).marks[it % BLOCK], &self.events[it - self.trimmed_events]))
    }

    /// Visits those of some changes that are watched, each with its number.
    #[inline(always)]
    pub fn visit_watched<'a>(
        &'a self,
        numbers: Range<usize>,
        watch @ &Watch { area, room, far_area, far_tables, .. }: &Watch,
        mut visit: impl FnMut(usize, &'a Mark, &'a Event),
    ) {
        if let Some(room) = room {
            for (number, mark, event) in self.watched_in(room, numbers, watch) {
                visit(number, mark, event);
            }
            return;
        }
        // A zone that is read only for a friend's sake matters only for what leaves it, and for owned rows.
        let is_reached = watch.reaches(self.stripes.area());
        let corners = is_reached.then(|| [self.stripes.of(area.min), self.stripes.of(area.max)]);
        let mut hits = self.hits_among(numbers);
        while let Some((block, wanted)) = hits.next_block() {
            let first = (hits.rest.start - 1) / BLOCK * BLOCK;
            let near = match corners {
                None if wanted & (block.abroad | block.owned) == 0 => continue,
                None => block.abroad,
                Some(corners) if wanted.count_ones() > TESTED_SINGLY => block.between(corners),
                Some(_) => wanted,
            };
            if let Some(corners) = corners.filter(|_| hits.rest.len() > TESTED_SINGLY as usize) {
                // A late group's blocks have left the cache.
                let next = self.block(hits.rest.start);
                bits(next.between(corners)).for_each(|index| prefetch(&next.marks[index].id));
                if hits.rest.len() > BLOCK {
                    self.block(hits.rest.start + BLOCK).prefetch_index(corners);
                }
            }
            let far = block.of_table_bits(far_tables) & if is_reached { wanted } else { near };
            let owned = if wanted & block.owned == 0 { 0 } else { block.of_owners(watch) };
            for index in bits(wanted & (near | far | owned)) {
                let mark @ Mark { from, to, .. } = &block.marks[index];
                if from.is_in(area) | to.is_in(area)
                    || owned >> index & 1 == 1 && watch.has_owner(*from) | watch.has_owner(*to)
                    || far >> index & 1 == 1 && from.is_in(far_area) | to.is_in(far_area)
                {
                    visit(first + index, mark, hits.event_at(index));
                }
            }
        }
    }

    /// The epoch of the first change after `position`, if that has all its changes.
    #[inline]
    pub(super) fn closed_epoch(&self, position: Position) -> Option<&Epoch> {
        self.epochs
            .get(self.boundary(position).events / CHANGES_AN_EPOCH - self.trimmed_events / CHANGES_AN_EPOCH)
    }

    /// The changes of that epoch up to its last position, with a position no later than its first, and the last.
    pub(super) fn epoch_around(&self, position: Position) -> (impl Iterator<Item = &Event>, [Position; 2]) {
        let first = self.boundary(position).events / CHANGES_AN_EPOCH * CHANGES_AN_EPOCH;
        let [before, last] =
            [first, first + CHANGES_AN_EPOCH].map(|end| self.last_where(|boundary| boundary.events < end));
        let [start, end] =
            [first, self.boundary(last).events].map(|it| it.saturating_sub(self.trimmed_events));
        (self.events.runs(start..end).flatten(), [before, last])
    }

    /// The block of a change, by the change's number.
    #[inline(always)]
    fn block(&self, number: usize) -> &Block {
        &self.blocks[number / BLOCK - self.trimmed_events / BLOCK]
    }

    /// The number of the first of these changes that is later than `stamp`, or else their end.
    fn first_after(&self, stamp: Stamp, Range { mut start, mut end }: Range<usize>) -> usize {
        while start < end {
            let first = start.midpoint(end) / BLOCK * BLOCK;
            let (low, high) = (start.max(first), end.min(first + BLOCK));
            let stamps = &self.block(first).stamps[low - first..high - first];
            match stamps {
                [earliest, ..] if earliest.0 > stamp.0 => end = low,
                [.., latest] if latest.0 <= stamp.0 => start = high,
                _ => return low + stamps.partition_point(|it| it.0 <= stamp.0),
            }
        }
        start
    }

    /// The values that rows of `tables` had at `position` and have since lost, if they were in such a place and their
    /// spots are wanted. Its cost does not grow with the distance from the head.
    #[inline]
    pub fn lost_at<'a>(
        &'a self,
        position: Position,
        tables: &[TableId],
        whose: Whose,
        wanted: impl Fn(Spot) -> bool,
        work: &Work,
        mut visit: impl FnMut(RowId, Spot, &'a Event),
    ) {
        let Range { start, end } = self.span(position, self.head());
        if start == end {
            return;
        }
        let middle = end.min(start + READ_IN_ORDER);
        let clue = match whose {
            Whose::In(area) => Clue::Area(tables, area),
            Whose::OwnedBy(owner) => Clue::Owned(tables, owner),
            Whose::Room(room) => Clue::InRoom(tables, &[], room),
        };
        let mut tested = (middle - start) / 4;
        for (mark, event) in self.marks_in_blocks(start..middle, clue, Some) {
            if wanted(mark.from) && tables.contains(&mark.id.table()) && event.lost_from(position).is_some() {
                visit(mark.id, mark.from, event);
            }
        }
        let events = |longest: u64| {
            work.add(Step::Change, 2);
            let last = self.head().min(Position(position.0.saturating_add(longest)));
            self.trimmed_events + middle..self.boundary(last).events
        };
        for &table in tables.iter().filter(|_| middle < end) {
            for run in self.lifetimes.candidates(table, whose, events) {
                tested += run.len();
                let is_hit = |loss: &Loss| (loss.since <= position) & wanted(loss.spot);
                let mut hits = run.iter().rev().fold(0, |hits, loss| hits << 1 | u64::from(is_hit(loss)));
                while hits != 0 {
                    let Loss { id, spot, event, .. } = run[hits.trailing_zeros() as usize];
                    visit(id, spot, &self.events[event - self.trimmed_events]);
                    hits &= hits - 1;
                }
            }
        }
        work.add(Step::Point, tested);
    }

    /// Those of the marks after `position` that may fit the clue, and may have overwritten what a row had there.
    #[inline]
    pub fn marks_of_losses(&self, position: Position, clue: Clue) -> impl Iterator<Item = (&Mark, &Event)> {
        let span = self.span(position, self.head());
        self.marks_in_blocks(span, clue, move |block| self.losses.next(block, position))
    }

    /// Finds the values that some rows had at `position` and have since lost. Their changes fit the clue.
    ///
    /// A pass forward soon finds a row that changes often, but may cover the whole history for one that seldom does.
    /// Going back from change to change soon finds that one. So the two take turns, and do about the same work.
    #[inline]
    pub fn find_lost<'a>(
        &'a self,
        position: Position,
        clue: Clue,
        rows: &mut [Sought<'a>],
        index_of: impl Fn(RowId) -> Option<usize>,
        work: &Work,
    ) {
        let Range { mut start, end } = self.span(position, self.head());
        let (mut missing, mut stride) = (rows.len(), READ_IN_ORDER + rows.len());
        let next = |block| {
            work.add(Step::Change, 1);
            self.losses.next(block, position)
        };
        while missing > 0 && start < end {
            let Some(block) = next((self.trimmed_events + start) / BLOCK) else { return };
            start = start.max((block * BLOCK).saturating_sub(self.trimmed_events));
            let stop = end.min(start + stride);
            for (mark, event) in self.marks_in_blocks(start..stop, clue, next) {
                work.add(Step::Point, 2);
                let Some(row) = index_of(mark.id).map(|index| &mut rows[index]) else { continue };
                if let (None, Some(cells)) = (row.lost, event.lost_from(position)) {
                    (row.lost, missing) = (Some(cells), missing - 1);
                    if missing == 0 {
                        return;
                    }
                }
            }
            (start, stride) = (stop, rows.len());
            for row in rows.iter_mut().filter(|row| row.lost.is_none()) {
                stride += STEP_BACK + self.step_back(position, row, work);
                missing -= usize::from(row.lost.is_some());
            }
        }
    }

    /// Goes back over the transaction that wrote a row's value, and returns how many changes that has.
    fn step_back<'a>(&'a self, position: Position, row: &mut Sought<'a>, work: &Work) -> usize {
        let Some(written) = row.written.filter(|written| *written > position) else { return 0 };
        let span = self.span(Position(written.0 - 1), written);
        work.add(Step::Change, 4 + span.len() / BLOCK);
        let mut marks = self.marks_in_blocks(span.clone(), Clue::Row(row.id), Some);
        let first = marks.find(|(mark, _)| mark.id == row.id).map(|(_, event)| event);
        row.lost = first.and_then(|event| event.lost_from(position));
        row.written = first.and_then(|event| event.old.as_ref()).map(|old| old.since);
        span.len()
    }

    /// `wanted` gives the first block to look in, from a block on.
    #[inline]
    fn marks_in_blocks(
        &self,
        Range { start: mut next, end }: Range<usize>,
        clue: Clue,
        wanted: impl Fn(usize) -> Option<usize>,
    ) -> impl Iterator<Item = (&Mark, &Event)> {
        let (mut marks, mut hits) = (&[][..], 0u64);
        std::iter::from_fn(move || {
            while hits == 0 {
                if next < end {
                    let block = wanted((self.trimmed_events + next) / BLOCK)?;
                    next = next.max((block * BLOCK).saturating_sub(self.trimmed_events));
                }
                if next >= end {
                    return None;
                }
                let (block, first) =
                    (self.block(self.trimmed_events + next), (self.trimmed_events + next) % BLOCK);
                let count = (BLOCK - first).min(end - next);
                hits = block.candidates(&clue, &self.stripes) & u64::MAX >> (BLOCK - count) << first;
                (marks, next) = (&block.marks[..], next + count);
            }
            let index = hits.trailing_zeros() as usize;
            hits &= hits - 1;
            let number = (self.trimmed_events + next - 1) / BLOCK * BLOCK + index;
            Some((&marks[index], &self.events[number - self.trimmed_events]))
        })
    }

    /// Whether any row of these tables has changed after `position`.
    #[inline]
    pub fn has_changed(&self, tables: &[TableId], position: Position) -> bool {
        tables
            .iter()
            .any(|table| self.last_changes.get(usize::from(table.0)).is_some_and(|last| *last > position))
    }

    #[inline]
    pub fn count(&self, after: Position, upto: Position) -> usize {
        self.span(after, upto).len()
    }

    /// The stamp of the change that follows the first `count` of that span, if there is one.
    #[inline]
    pub fn stamp_beyond(&self, after: Position, upto: Position, count: usize) -> Option<Stamp> {
        self.span(after, upto).nth(count).map(|index| self.events[index].stamp)
    }

    #[inline]
    pub fn stamp_at(&self, position: Position) -> Stamp {
        self.boundary(position).stamp
    }

    /// When the first transaction after `position` was mirrored, if there is one.
    #[inline]
    pub fn mirrored_after(&self, position: Position) -> Option<Moment> {
        (self.oldest..self.head()).contains(&position).then(|| self.boundary(position.next()).mirrored)
    }

    /// The last *real* transaction up to `position`: only closings follow it. It may have been trimmed.
    #[inline]
    pub fn last_real(&self, position: Position) -> Position {
        self.boundary(position).last_real
    }

    /// The first real transaction after `position` that it still has, with its stamp and when it was mirrored.
    #[inline]
    pub fn first_real_after(&self, position: Position) -> Option<(Stamp, Moment)> {
        let position = position.max(self.oldest);
        (self.head.1.last_real > position).then(|| {
            let mut first = self.boundary(position.next());
            if first.last_real <= position {
                first = self.boundary(self.last_from(position, |it| it.last_real <= position).next());
            }
            (first.stamp, first.mirrored)
        })
    }

    /// The earliest position at which a stream may be that has passed all real transactions up to `position`.
    pub fn start_of_lull(&self, position: Position) -> Position {
        let kept = Position(position.0.saturating_sub(2 * UNPASSED_CLOSINGS_MAX));
        self.last_real(position).max(kept).max(self.oldest)
    }

    /// Whether a stream at `position` has nothing to pass here but closings, and may leave those.
    #[inline]
    pub fn is_at_rest(&self, position: Position) -> bool {
        let (head, last) = &self.head;
        (last.last_real.max(self.oldest)..=*head).contains(&position)
            && head.0 - position.0 < UNPASSED_CLOSINGS_MAX
    }

    /// The last position whose stamp is at most `stamp`, or the oldest. It is quicker for a recent stamp.
    pub fn position_by_stamp(&self, stamp: Stamp) -> Position {
        let (mut low, mut stride) = (self.head(), BLOCK as u64);
        while low > self.oldest && self.stamp_at(low) > stamp {
            (low, stride) = (Position(low.0.saturating_sub(stride)).max(self.oldest), 4 * stride);
        }
        self.position_by_stamp_from(low, stamp)
    }

    /// The same, but no lower than `low`. It is quick if that is near the head.
    #[inline]
    pub fn position_by_stamp_from(&self, low: Position, stamp: Stamp) -> Position {
        if self.head.1.stamp <= stamp { self.head() } else { self.last_from(low, |it| it.stamp <= stamp) }
    }

    /// Like `last_where`, but no lower than `low`. It is quick if the result is near the head.
    #[inline]
    fn last_from(&self, low: Position, holds: impl Fn(&Boundary) -> bool) -> Position {
        let first = (low.0.clamp(self.oldest.0, self.head().0) - self.oldest.0) as usize + 1;
        Position(self.oldest.0 + self.boundaries.partition_point_near_back(first, holds) as u64 - 1)
    }

    /// The last position that was mirrored before `moment`, or the oldest.
    pub fn position_before(&self, moment: Moment) -> Position {
        self.last_where(|boundary| boundary.mirrored < moment)
    }

    fn last_where(&self, holds: impl Fn(&Boundary) -> bool) -> Position {
        Position(self.oldest.0 + self.boundaries.partition_point(holds).saturating_sub(1) as u64)
    }

    #[inline(always)]
    fn boundary(&self, position: Position) -> &Boundary {
        if position == self.head.0 {
            return &self.head.1;
        }
        &self.boundaries
            [position.0.checked_sub(self.oldest.0).expect("trimmed history is never read") as usize]
    }

    #[inline]
    fn span(&self, after: Position, upto: Position) -> Range<usize> {
        if after >= upto {
            return 0..0;
        }
        self.boundary(after).events - self.trimmed_events..self.boundary(upto).events - self.trimmed_events
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::Key;

    #[test]
    fn a_read_at_an_old_position_looks_at_about_one_change_of_each_row() {
        const ROWS: u64 = 200;
        let zone = Rect { min: Point { x: 0, y: 0 }, max: Point { x: 1000, y: 1000 } };
        let mut history = History::new(zone, Position(0), Stamp(0));
        for position in 1..=100 * ROWS {
            let since = Position(position.saturating_sub(ROWS));
            history.push_event(
                Event {
                    stamp: Stamp(position),
                    changed: ColumnSet::ALL,
                    kind: Kind::Local,
                    at: At { shard: ShardId(0), position: Position(position) },
                    id: RowId::new(TableId(0), Key(position % ROWS)),
                    old: Some(Version { cells: Cells::default(), since }),
                    new: Some(Cells::default()),
                },
                None,
            );
            history.end_txn(Stamp(position), Moment(0));
        }
        history.trim(Position(4999), &mut Litter::new());
        let marks = history.marks_of_losses(Position(5000), Clue::Table(TableId(0)));
        let read: Vec<_> = marks.map(|(_, event)| event.at.position.0).collect();
        assert!(read.starts_with(&Vec::from_iter(5001..=5000 + ROWS)) && read.len() < ROWS as usize + BLOCK);
    }
}
