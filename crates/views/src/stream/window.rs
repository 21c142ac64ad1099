//! Puts the changes of several shards in the order of their times, once for all the streams of a lane that watch one area.
//!
//! Neighbours in the sweep usually go from the same frontier to the same frontier. A *window* is the changes between
//! those, in an area and in some tables, with their points side by side. A stream that has no such neighbour, as when it
//! is catching up, fills a window of its own.

use super::cut::Cut;
use super::reader::{Reader, Time};
use crate::mirror::{Clue, Event, History, Hits, Mark, Packed};
use crate::plan::Selection;
use crate::ring::{Points, Ring, Sifted};
use crate::work::{Step, Work};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use zonedb_model::{Frontier, Rect, ShardId, TableId, rare};

const WINDOWS_MAX: usize = 16;
/// Filling one window takes at most this part of a turn's budget, and judging all its changes the rest.
const PARTS_OF_BUDGET: u32 = 8;

/// The changes that may fit a clue, in the order of their times.
pub struct Merge<'a, 'c> {
    clue: Clue<'c>,
    work: &'a Work,
    shards: SmallVec<[(&'a History, Hits, usize); 4]>,
    /// The time of each shard's next change, whose number is in `shards`, with the index there.
    next: BinaryHeap<Reverse<(Time, usize)>>,
}

impl<'a, 'c> Merge<'a, 'c> {
    /// For the changes of `tables` after `cursor` and before `limit`.
    #[inline]
    pub fn new(
        reader: &Reader<'_, 'a>,
        joined: &[(ShardId, Time)],
        [cursor, limit]: [Time; 2],
        tables: &[TableId],
        clue: Clue<'c>,
    ) -> Self {
        let mut merge =
            Self { clue, work: reader.end.work, shards: SmallVec::new(), next: BinaryHeap::new() };
        for shard in reader.start.shards().chain(joined.iter().map(|(shard, _)| *shard)) {
            let ((mirror, end), after) = (reader.end.at(shard), reader.position(shard, cursor));
            let history = &mirror.history;
            if !history.has_changed(tables, after) {
                continue;
            }
            let upto = if limit == Time::END { end } else { reader.position(shard, limit.just_before()) };
            let mut hits = history.hits(after, upto);
            if let Some(number) = history.next_hit(&mut hits, &clue, merge.work) {
                merge.next.push(Reverse((Time::of(history.change(number).1), merge.shards.len())));
                merge.shards.push((history, hits, number));
            }
        }
        merge
    }

    /// The time of the next change, or `Time::END`.
    #[inline]
    pub fn time(&self) -> Time {
        self.next.peek().map_or(Time::END, |Reverse((time, _))| *time)
    }

    /// The next change with its number in its shard's history, if it has this time.
    #[inline]
    pub fn next_at(&mut self, time: Time) -> Option<(usize, (&'a Mark, &'a Event))> {
        let mut first = self.next.peek_mut().filter(|first| first.0.0 == time)?;
        let (history, hits, next) = &mut self.shards[first.0.1];
        let number = *next;
        match history.next_hit(hits, &self.clue, self.work) {
            Some(later) => (*next, first.0.0) = (later, Time::of(history.change(later).1)),
            None => _ = PeekMut::pop(first),
        }
        Some((number, history.change(number)))
    }
}

/// One change of a window.
pub struct Entry {
    pub time: Time,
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
    /// The `window_key` of the selections that it serves.
    key: u64,
    area: Rect,
    /// It has the changes after the first of these times and before the second.
    after: Time,
    pub before: Time,
    pub entries: Vec<Entry>,
    /// Where the entries' rows came from, and where they went.
    points: Vec<[Points; 2]>,
}

impl Window {
    #[inline]
    fn goes_on_from(&self, cursor: Time) -> bool {
        self.after <= cursor && cursor < self.before.just_before()
    }

    /// The indexes of the entries after `cursor` and before `limit`.
    #[inline]
    pub fn between(&self, cursor: Time, limit: Time) -> Range<usize> {
        let start =
            if cursor == self.after { 0 } else { self.entries.partition_point(|it| it.time <= cursor) };
        let rest = &self.entries[start..];
        start
            ..start
                + if limit >= self.before { rest.len() } else { rest.partition_point(|it| it.time < limit) }
    }

    /// For the 64 entries from `64 * word` on: which begin and end inside the ring, and which begin or end near it.
    #[inline]
    pub fn sift(&self, word: usize, ring: &Ring) -> Sifted {
        let blocks = self.points.chunks(64 / Points::COUNT).nth(word).unwrap_or_default();
        let (from, to) = (ring.sift(blocks, |[from, _]| from), ring.sift(blocks, |[_, to]| to));
        Sifted { inside: from.inside & to.inside, near: from.near | to.near }
    }

    fn fill(&mut self, selection: &Selection, reader: &Reader) {
        let Self { area, entries, points, .. } = self;
        let tables = &selection.tables;
        let mut merge =
            Merge::new(reader, &self.joined, [self.after, Time::END], tables, Clue::Area(tables, *area));
        let most = Step::Change.within(reader.request.longest_budget / PARTS_OF_BUDGET);
        // Finding its place again costs a walk about two changes for each shard, so no window has fewer.
        let most = most.max(2 * (reader.start.len() + self.joined.len()));
        entries.clear();
        points.clear();
        self.before = merge.time();
        while self.before != Time::END && entries.len() < most {
            while let Some((number, (mark, event))) = merge.next_at(self.before) {
                if !((mark.from.is_in(*area) | mark.to.is_in(*area)) && selection.reads(mark.id)) {
                    continue;
                }
                let (block, index) = (entries.len() / Points::COUNT, entries.len() % Points::COUNT);
                points.resize(block + 1, Default::default());
                points[block][0].set(index, mark.from.point());
                points[block][1].set(index, mark.to.point());
                // A place that is no position reads as a point, which may seem to be inside a ring.
                let update = event.update.filter(|_| {
                    (mark.from.point().y | mark.to.point().y) >= 0 && selection.copies(mark.id, event.changed)
                });
                entries.push(Entry { time: self.before, number, update });
            }
            self.before = merge.time();
        }
    }
}

/// The windows of the present lane. They keep their memory for the next.
#[derive(Default)]
pub struct Windows {
    windows: [Window; WINDOWS_MAX],
    /// How many have been filled. The oldest is filled again first.
    filled: usize,
}

impl Windows {
    pub fn clear(&mut self) {
        self.filled = 0;
    }

    /// A window with the next changes after `cursor` in `area`, in the shards of the frame's start and those `joined`.
    #[inline]
    pub fn after(
        &mut self,
        cursor: Time,
        area: Rect,
        selection: &Selection,
        joined: &[(ShardId, Time)],
        reader: &Reader,
    ) -> &Window {
        let widened =
            |part| area.grown((area.max.x - area.min.x) / part).within(reader.request.mirrors.grid().world());
        let found = self.windows[..self.filled.min(WINDOWS_MAX)].iter().rposition(|it| {
            it.key == selection.window_key
                && it.start == *reader.start
                && it.end == reader.end.frontier
                && it.joined == joined
        });
        let window = &mut self.windows[found.unwrap_or(self.filled % WINDOWS_MAX)];
        if found.is_none() {
            self.filled += 1;
            (window.start, window.end) = (reader.start.clone(), reader.end.frontier.clone());
            (window.key, window.joined) = (selection.window_key, joined.to_vec());
        } else if window.goes_on_from(cursor) && window.area.joined(area) != window.area {
            // Further neighbours, or further steps of this view, are likely to follow.
            rare!("gateway: a window is widened");
            window.area = window.area.joined(widened(2));
            window.fill(selection, reader);
        }
        if found.is_none() || !window.goes_on_from(cursor) {
            (window.area, window.after) = (widened(32), cursor);
            window.fill(selection, reader);
        }
        window
    }
}
