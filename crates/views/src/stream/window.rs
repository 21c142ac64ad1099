//! Puts the changes of several shards in the order of their times, once for all the streams of a lane that watch one area.
//!
//! Neighbours in the sweep usually go from the same frontier to the same frontier. A *window* is the changes between
//! those, in an area and in some tables, with their points side by side. A stream that has no such neighbour, as when it
//! is catching up, fills a window of its own.

use super::cut::Cut;
use super::reader::{Reader, Time};
use crate::mirror::{Clue, Event, History, Hits, Mark, Packed};
use crate::plan::Selection;
use crate::ring::{Points, Ring, Sifted, lowest};
use crate::work::{Step, Work};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;
use zonedb_model::{Frontier, Point, Rect, RowId, ShardId, TableId, rare};

const WINDOWS_MAX: usize = 16;
/// Filling one window takes at most this part of a turn's budget, and judging all its changes the rest.
const PARTS_OF_BUDGET: u32 = 8;

/// A change, after its number in its shard's history.
type Numbered<'a> = (usize, (&'a Mark, &'a Event));

/// The changes that fit a clue and are wanted, in the order of their times.
pub struct Merge<'a, 'c, F> {
    clue: Clue<'c>,
    is_wanted: F,
    work: &'a Work,
    /// Each shard's pass, and its next change.
    shards: SmallVec<[(&'a History, Hits, Numbered<'a>); 4]>,
    /// The time of each of those, with its index in `shards`. The earliest is last.
    queue: SmallVec<[(Time, usize); 4]>,
}

impl<'a, 'c, F: Fn(&Mark) -> bool> Merge<'a, 'c, F> {
    /// For the changes of `tables` after `cursor` and before `limit`.
    #[inline(always)]
    pub fn new(
        reader: &Reader<'_, 'a>,
        joined: &[(ShardId, Time)],
        [cursor, limit]: [Time; 2],
        tables: &[TableId],
        clue: Clue<'c>,
        is_wanted: F,
    ) -> Self {
        let mut merge =
            Self { clue, is_wanted, work: reader.end.work, shards: SmallVec::new(), queue: SmallVec::new() };
        for (mirror, start, end) in reader.end.since(reader.start) {
            let (history, shard) = (&mirror.history, mirror.shard);
            let is_joined = || joined.binary_search_by_key(&shard, |(other, _)| *other).is_ok();
            if !start.map_or_else(is_joined, |start| history.has_changed(tables, start)) {
                continue;
            }
            let after =
                start.filter(|_| cursor == Time::START).unwrap_or_else(|| reader.position(shard, cursor));
            let upto = if limit == Time::END { end } else { reader.position(shard, limit.just_before()) };
            let mut hits = history.hits(after, upto);
            if let Some(first) = next_wanted(history, &mut hits, &clue, &merge.is_wanted, merge.work) {
                merge.queue.push((Time::of(first.1.1), merge.shards.len()));
                merge.shards.push((history, hits, first));
                sink_last(&mut merge.queue, |other, last| other.0 < last.0);
            }
        }
        merge
    }

    /// The time of the next change, or `Time::END`.
    #[inline(always)]
    pub fn time(&self) -> Time {
        self.queue.last().map_or(Time::END, |(time, _)| *time)
    }

    /// The next change, if it has this time.
    #[inline(always)]
    pub fn next_at(&mut self, time: Time) -> Option<Numbered<'a>> {
        let (next_time, index) = self.queue.last_mut().filter(|(next, _)| *next == time)?;
        let (history, hits, next) = &mut self.shards[*index];
        let change = *next;
        if let Some(later) = next_wanted(history, hits, &self.clue, &self.is_wanted, self.work) {
            (*next, *next_time) = (later, Time::of(later.1.1));
            sink_last(&mut self.queue, |other, last| other.0 < last.0);
        } else {
            self.queue.pop();
        }
        Some(change)
    }
}

#[inline(always)]
fn next_wanted<'a>(
    history: &'a History,
    hits: &mut Hits,
    clue: &Clue,
    is_wanted: &impl Fn(&Mark) -> bool,
    work: &Work,
) -> Option<Numbered<'a>> {
    loop {
        let number = history.next_hit(hits, clue, work)?;
        let change = history.change(number);
        if is_wanted(change.0) {
            return Some((number, change));
        }
    }
}

/// Moves the last item to its place among items that are otherwise in order. It is quick if that place is near.
#[inline(always)]
pub fn sink_last<T: Copy>(queue: &mut [T], comes_after: impl Fn(&T, &T) -> bool) {
    let (mut place, last) = (queue.len() - 1, queue[queue.len() - 1]);
    while place > 0 && comes_after(&queue[place - 1], &last) {
        queue[place] = queue[place - 1];
        place -= 1;
    }
    queue[place] = last;
}

/// One change of a window.
pub struct Entry {
    pub time: Time,
    pub id: RowId,
    /// Whether the window has no other change of its transaction.
    pub is_lone: bool,
    /// Its number in its shard's history.
    pub number: usize,
    /// Its op, if that can be copied for a row that is in the area before and after it.
    pub update: Option<Packed>,
}

impl Entry {
    #[inline]
    pub fn change<'a>(&self, end: &Cut<'a>) -> (&'a Mark, &'a Event) {
        end.at(self.time.shard().expect("it has a transaction's time")).0.history.change(self.number)
    }
}

#[derive(Default)]
pub struct Window {
    start: Frontier,
    end: Frontier,
    joined: Vec<(ShardId, Time)>,
    /// The `window_key` of the selections that it serves, and the sum of the mirrors' serial numbers.
    key: [u64; 2],
    area: Rect,
    /// It has the changes after the first of these times and before the second.
    after: Time,
    pub before: Time,
    /// Whether these frontiers have had too many changes for one window. Streams then share none.
    has_overflowed: bool,
    pub entries: Vec<Entry>,
    /// Where the entries' rows came from, and where they went.
    points: Vec<[Points; 2]>,
}

impl Window {
    #[inline]
    fn goes_on_from(&self, cursor: Time) -> bool {
        self.after <= cursor && cursor < self.before.just_before()
    }

    /// For each 64 entries: which begin and end inside the ring, and which begin or end near it. Only those after `cursor`
    /// and before `limit` count as near.
    #[inline]
    pub fn sift(&self, cursor: Time, limit: Time, ring: &Ring) -> SmallVec<[Sifted; 16]> {
        let entries = &self.entries;
        let start = if cursor == self.after { 0 } else { entries.partition_point(|it| it.time <= cursor) };
        let end =
            if limit >= self.before { entries.len() } else { entries.partition_point(|it| it.time < limit) };
        let (mut words, sieve) = (SmallVec::new(), ring.sieve());
        dispatch!(Level::new(), simd => for (word, blocks) in self.points[..end.div_ceil(Points::COUNT)].chunks(64 / Points::COUNT).enumerate() {
            let wanted = lowest(end - 64 * word) & !lowest(start.saturating_sub(64 * word));
            let blocks = if wanted == 0 { &[] } else { blocks };
            let from = sieve.sift(simd, blocks.iter().map(|[from, _]| from));
            let to = sieve.sift(simd, blocks.iter().map(|[_, to]| to));
            words.push(Sifted { inside: from.inside & to.inside, near: (from.near | to.near) & wanted });
        });
        words
    }

    /// Where an entry's row came from, and where it went.
    #[inline]
    pub fn points(&self, index: usize) -> [Point; 2] {
        self.points[index / Points::COUNT].each_ref().map(|points| points.get(index % Points::COUNT))
    }

    #[inline(never)]
    fn fill(&mut self, selection: &Selection, limit: Time, reader: &Reader) {
        let Self { entries, points, .. } = self;
        let (area, tables) = (self.area, &selection.tables);
        let is_wanted =
            |mark: &Mark| (mark.from.is_in(area) | mark.to.is_in(area)) && selection.reads(mark.id);
        let mut merge = Merge::new(
            reader,
            &self.joined,
            [self.after, limit],
            tables,
            Clue::Area(tables, area),
            is_wanted,
        );
        let most = Step::Change.within(reader.request.longest_budget / PARTS_OF_BUDGET);
        // Finding its place again costs a walk about two changes for each shard, so no window has fewer.
        let most = most.max(2 * (reader.start.len() + self.joined.len()));
        entries.clear();
        points.clear();
        self.before = merge.time();
        while self.before != Time::END && entries.len() < most {
            let (time, first) = (self.before, entries.len());
            while let Some((number, (&Mark { id, from, to }, event))) = merge.next_at(time) {
                let (index, from, to) = (entries.len() % Points::COUNT, from.point(), to.point());
                if index == 0 {
                    points.push(Default::default());
                }
                let block = &mut points[entries.len() / Points::COUNT];
                block[0].set(index, from);
                block[1].set(index, to);
                // A place that is no position reads as a point, which may seem to be inside a ring.
                let update = if (from.y | to.y) >= 0 && selection.copies(id, event.changed) {
                    event.update
                } else {
                    None
                };
                self.before = merge.time();
                entries.push(Entry {
                    time,
                    id,
                    number,
                    update,
                    is_lone: entries.len() == first && self.before != time,
                });
            }
        }
        self.has_overflowed |= self.before != Time::END;
        self.before = self.before.min(limit);
    }
}

/// The windows of the present lane. They keep their memory for the next.
#[derive(Default)]
pub struct Windows {
    windows: [Window; WINDOWS_MAX],
    /// How many have been filled. The oldest is filled again first.
    filled: usize,
    /// How many walks have begun where another had.
    shared: usize,
    /// Whether that was usual in the last lane. A window is then made wide enough for neighbours at once.
    expects_neighbours: bool,
}

impl Windows {
    pub fn clear(&mut self) {
        if self.filled > 0 {
            (self.expects_neighbours, self.filled, self.shared) = (self.shared > self.filled, 0, 0);
        }
    }

    /// A window with the next changes after `cursor` in `area`, in the shards of the frame's start and those `joined`.
    #[inline]
    pub fn after(
        &mut self,
        [cursor, limit]: [Time; 2],
        area: Rect,
        selection: &Selection,
        joined: &[(ShardId, Time)],
        reader: &Reader,
    ) -> &Window {
        // The margin is in 32nds of the width.
        let widened = |part: i32| {
            area.grown((area.max.x - area.min.x) / 32 * part).within(reader.request.mirrors.grid().world())
        };
        let key = [selection.window_key, reader.end.iter().map(|(mirror, _)| mirror.serial).sum()];
        let found = self.windows[..self.filled.min(WINDOWS_MAX)].iter().rposition(|it| {
            it.key == key && it.start == *reader.start && it.end == reader.end.frontier && it.joined == joined
        });
        let window = &mut self.windows[found.unwrap_or(self.filled % WINDOWS_MAX)];
        let is_first = cursor == Time::START;
        // Streams that are behind seldom begin at the same frontier.
        self.expects_neighbours &= self.filled < self.shared + WINDOWS_MAX / 4;
        if found.is_none() {
            self.filled += 1;
            (window.start, window.end) = (reader.start.clone(), reader.end.frontier.clone());
            (window.key, window.joined, window.has_overflowed) = (key, joined.to_vec(), false);
        }
        self.shared += usize::from(found.is_some() && is_first);
        if found.is_some() && window.goes_on_from(cursor) && window.area.joined(area) == window.area {
            return window;
        }
        if found.is_some() && (window.after, window.before) == (Time::START, Time::END) {
            rare!("gateway: a window is widened");
            window.area = window.area.joined(widened(16));
            window.fill(selection, Time::END, reader);
            if window.goes_on_from(cursor) {
                return window;
            }
        }
        // A window for one stream ends at its next step, after which it may need another area.
        let is_for_all = is_first && !window.has_overflowed && (found.is_some() || self.expects_neighbours);
        (window.area, window.after) = (if is_for_all { widened(24) } else { area }, cursor);
        window.fill(selection, if is_for_all { Time::END } else { limit }, reader);
        window
    }
}
