//! Puts the changes of several shards in the order of their times.
//!
//! A merge reads the mirrors' histories in place. So all streams share the work of indexing and encoding a change,
//! wherever their frames begin and end.

use super::cut::Cut;
use super::reader::{Reader, Time};
use crate::mirror::{Clue, Event, Hits, Mark, Packed};
use crate::plan::{Projection, Selection};
use crate::work::Work;
use smallvec::SmallVec;
use zonedb_model::planted::Bug;
use zonedb_model::{Position, ShardId};
use zonedb_protocol::At;

/// The changes of a selection's tables that may fit a clue, less nearly all silent updates.
pub struct Merge<'a, 'c> {
    source: Source<'c>,
    /// It has only the changes before this time.
    limit: Time,
    passes: SmallVec<[Pass<'a>; 4]>,
    /// The time of each pass's next change, with its index in `passes`. The earliest is last.
    queue: SmallVec<[(Time, usize); 4]>,
}

#[derive(Clone, Copy)]
struct Source<'c> {
    clue: Clue<'c>,
    selection: &'c Projection,
    work: &'c Work,
}

impl Source<'_> {
    /// Goes to the next hit, and skips silent updates. An area follows no rows, so it can skip any change that its filters hide.
    #[inline(always)]
    fn next<'a>(&self, hits: &mut Hits<'a>) -> Option<&'a Mark> {
        let Self { clue, selection, work } = self;
        let may_be_shown = |event: &Event| {
            let mut values = event.new.iter().chain(event.old());
            selection.reads(event.id)
                && match event.is_in_place() {
                    true => !selection.hides(event),
                    false => values.any(|cells| selection.passes_filters(event.id, cells)),
                }
        };
        hits.next_passing(
            clue,
            (selection.hash, selection.is_filtered && clue.has_ring()),
            may_be_shown,
            work,
        )
    }
}

/// The silent updates in the transaction of a `change` that has moved a result's edge, less those that are surely in the
/// result before and after it. A merge skips them, but their rows may enter or leave the result with that transaction.
pub fn silent_beside<'a>(
    change: &Event,
    selection: &Selection,
    clue: Clue,
    end: &Cut<'a>,
) -> impl Iterator<Item = (&'a Mark, &'a Event)> {
    let (history, At { position, .. }) = (&end.at(change.at.shard).0.history, change.at);
    let numbers = history.numbers(Position(position.0 - 1), position);
    let mut hits = history.hits_among(if numbers.len() > 1 && !Bug::EdgesPassSilentRows.is_planted() {
        numbers
    } else {
        0..0
    });
    std::iter::from_fn(move || {
        loop {
            let mark = hits.next(&clue, end.work)?;
            // A limit's edge is a rank, and so passes rows anywhere in the ring.
            let may_cross = selection.limit.is_some() || !hits.is_inside();
            if may_cross && mark.from == mark.to && selection.is_silent(hits.event()) {
                return Some((mark, hits.event()));
            }
        }
    })
}

struct Pass<'a> {
    shard: ShardId,
    hits: Hits<'a>,
}

impl Pass<'_> {
    /// Goes to its next change, and returns the time of that, or `Time::END`.
    #[inline(always)]
    fn advance(&mut self, source: &Source) -> Time {
        while let Some(mark) = source.next(&mut self.hits) {
            if source.selection.reads(mark.id) {
                return Time::new(mark.stamp, self.shard);
            }
        }
        Time::END
    }
}

impl<'a, 'c> Merge<'a, 'c> {
    /// A merge of no shards yet, for the changes before `limit`.
    #[inline(always)]
    pub fn new(selection: &'c Projection, clue: Clue<'c>, limit: Time, work: &'c Work) -> Self {
        Self {
            source: Source { clue, selection, work },
            limit,
            passes: SmallVec::new(),
            queue: SmallVec::new(),
        }
    }

    /// Adds the changes after `cursor` of the shards of the frame's start, and of those that have `joined`.
    pub fn open(&mut self, reader: &Reader<'_, 'a>, joined: &[(ShardId, Time)], cursor: Time) {
        for (mirror, start, end) in reader.end.since(reader.start) {
            let (history, shard) = (&mirror.history, mirror.shard);
            let is_joined = || joined.binary_search_by_key(&shard, |(other, _)| *other).is_ok();
            if !start
                .map_or_else(is_joined, |start| history.has_changed(&self.source.selection.tables, start))
            {
                continue;
            }
            let mut hits = history.hits(start.unwrap_or(history.oldest()), end);
            hits.narrow(cursor.stamp, self.limit.stamp);
            self.add(shard, hits, cursor);
        }
    }

    /// Adds those of one shard's changes that are after `cursor`.
    #[inline(always)]
    pub fn add(&mut self, shard: ShardId, hits: Hits<'a>, cursor: Time) {
        let index = self.passes.len();
        self.passes.push(Pass { shard, hits });
        let (pass, mut time) = (&mut self.passes[index], Time::START);
        while time <= cursor && time != Time::END {
            time = pass.advance(&self.source);
        }
        if time < self.limit {
            self.queue.push((time, index));
            replace_last(&mut self.queue, (time, index), |other, last| other.0 < last.0);
        }
    }

    /// The time of the next change, or `Time::END`.
    #[inline(always)]
    pub fn time(&self) -> Time {
        self.queue.last().map(|(time, _)| *time).filter(|time| *time < self.limit).unwrap_or(Time::END)
    }

    /// The next change, if it has this time, and whether it surely begins and ends inside the clue's ring.
    #[inline]
    pub fn next_at(&mut self, time: Time) -> Option<(&'a Mark, &'a Event, bool)> {
        let &(_, index) = self.queue.last().filter(|(next, _)| *next == time && time != Time::END)?;
        let pass = &mut self.passes[index];
        let change = (pass.hits.mark(), pass.hits.event(), pass.hits.is_inside());
        replace_last(&mut self.queue, (pass.advance(&self.source), index), |other, last| other.0 < last.0);
        Some(change)
    }

    /// Offers `take` the next changes, for as long as they are updates that the selection sends whole, and it takes them.
    ///
    /// Nearly every change that is delivered goes through this loop alone.
    #[inline(never)]
    pub fn take_updates(&mut self, mut take: impl FnMut(Time, &Hits, &Packed) -> Option<()>) {
        let (passes, queue, source) = (&mut self.passes[..], &mut self.queue[..], &self.source);
        let Some(&(mut time, mut index)) = queue.last() else { return };
        while time < self.limit {
            let pass = &mut passes[index];
            let (hits, mark) = (&pass.hits, pass.hits.mark());
            let Some(update) = source.selection.whole_update(mark) else { break };
            if hits.has_failed() || take(time, hits, update).is_none() {
                break;
            }
            time = pass.advance(source);
            if let [.., (next_time, next_index), _] = *queue
                && next_time < time
            {
                let others = queue.len() - 1;
                replace_last(&mut queue[..others], (time, index), |other, last| other.0 < last.0);
                (time, index) = (next_time, next_index);
            }
        }
        queue[queue.len() - 1] = (time, index);
    }
}

/// Drops the last of some items that are otherwise in order, and puts `new` in its place among them. It is quick if that
/// place is near the end.
#[inline(always)]
pub fn replace_last<T: Copy>(queue: &mut [T], new: T, comes_after: impl Fn(&T, &T) -> bool) {
    let mut place = queue.len() - 1;
    while place > 0 && comes_after(&queue[place - 1], &new) {
        queue[place] = queue[place - 1];
        place -= 1;
    }
    queue[place] = new;
}
