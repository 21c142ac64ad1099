//! Finds where a frame must be cut short: where it would pass its limit on changes of one kind from one shard, or at an
//! earlier pivot.
//!
//! The search looks only so far ahead, so its cost does not grow with the stream's distance from the head. It can stop
//! between queries and between anchors.

use super::cut::{Cut, counted_marks};
use super::follow::Anchor;
use super::shared::SharedLogs;
use super::{Lack, Query, Request, Stream};
use crate::Mirrors;
use crate::mirror::{Clue, Mark, Mirror, Spot};
use crate::plan::Scope;
use crate::work::{Step, Work};
use zonedb_model::{Grid, Position, ShardId, Stamp};

/// A frame spans at most this many times its limit of all a shard's changes, whether they concern it or not.
const SPAN_TIMES_LIMIT: usize = 16;
/// Or this many times the shard's rows, if that is more. Reading the past at a frame's end costs in proportion to those.
const SPAN_TIMES_ROWS: usize = 4;

/// A search for a frame's cap.
#[derive(Default)]
pub struct Capping {
    /// The earliest so far.
    pub cap: Option<Stamp>,
    /// The shards that have more changes than the limit, each with the positions that those are between.
    long: Vec<(ShardId, Position, Position)>,
    /// How many of the live queries, and then of the anchors, have been looked at.
    seen: usize,
}

/// Some of one shard's changes.
#[derive(Clone, Copy)]
struct Span<'a> {
    mirror: &'a Mirror,
    after: Position,
    upto: Position,
    limit: usize,
    work: &'a Work,
}

impl Span<'_> {
    /// The stamp of the first wanted change beyond the limit.
    fn beyond_limit(self, clue: Clue, is_wanted: impl Fn(&Mark) -> bool) -> Option<Stamp> {
        // The index alone usually shows that there are too few, and the frame then reads its changes only once.
        if !self.mirror.history.may_have_more_than(self.limit, self.after, self.upto, clue, self.work) {
            return None;
        }
        let marks = counted_marks(&self.mirror.history, self.after, self.upto, clue, self.work);
        marks.filter(|(mark, _)| is_wanted(mark)).nth(self.limit).map(|(_, event)| event.stamp)
    }

    fn cap_of_anchor(self, anchor: &Anchor, grid: &Grid) -> Option<Stamp> {
        self.work.add(Step::Point, 4);
        anchor.whereabouts.shards(anchor.row, grid).find(|shard| *shard == self.mirror.shard)?;
        self.beyond_limit(Clue::Row(anchor.row), |mark| mark.id == anchor.row)
    }
}

impl Stream {
    /// The result is `None` if the frame needs no cap, or cannot be made anyway.
    pub(super) fn begin_capping(&self, feeds: &dyn Mirrors, limit: usize) -> Option<Capping> {
        let is_long = |(shard, after)| {
            let history = feeds.mirror(shard).map(|mirror| &mirror.history);
            history.is_some_and(|it| after >= it.oldest() && it.count(after, it.head()) > limit)
        };
        if !self.frontier.iter().any(is_long) {
            return None;
        }
        self.check_mirrors(feeds).ok()?;
        let mut latest = Cut::latest(feeds, &self.frontier, &self.frontier, None).ok()?;
        let furthest = latest.iter().zip(self.frontier.iter()).filter_map(|((mirror, head), (_, after))| {
            let most = (SPAN_TIMES_LIMIT * limit).max(SPAN_TIMES_ROWS * mirror.row_count());
            mirror.history.stamp_beyond(after, head, most)
        });
        let furthest = furthest.min();
        if furthest.is_some() {
            latest = Cut::latest(feeds, &self.frontier, &self.frontier, furthest).ok()?;
        }
        let cap = self.first_pivot(feeds, &latest, limit).ok()?.into_iter().chain(furthest).min();
        let long = latest.iter().zip(self.frontier.iter()).filter_map(|((mirror, head), (shard, after))| {
            (mirror.history.count(after, head) > limit).then_some((shard, after, head))
        });
        Some(Capping { cap, long: long.collect(), seen: 0 })
    }

    /// After `Lack::Time` it may be called again, as long as the stream has not changed.
    pub(super) fn continue_capping(
        &self,
        capping: &mut Capping,
        request: &Request,
        logs: &SharedLogs,
        limit: usize,
    ) -> Result<(), Lack> {
        let (feeds, first) = (request.feeds, capping.seen);
        let grid = feeds.grid();
        self.check_mirrors(feeds)?;
        for index in first..self.live.len() + self.anchors.len() {
            if index > first && request.is_overdue() {
                capping.seen = index;
                return Err(Lack::Time);
            }
            for &(shard, after, head) in &capping.long {
                let mirror = feeds.mirror(shard).expect("it has been checked");
                let last = capping.cap.map_or(mirror.head(), |cap| mirror.history.position_by_stamp(cap));
                let span = Span { mirror, after, upto: head.min(last), limit, work: feeds.work() };
                let cap = match self.live.get(index) {
                    _ if mirror.history.count(after, span.upto) <= limit => None,
                    Some(query) => self.cap_of_query(query, span, logs, grid),
                    None => span.cap_of_anchor(&self.anchors[index - self.live.len()], grid),
                };
                capping.cap = capping.cap.into_iter().chain(cap).min();
            }
        }
        Ok(())
    }

    fn cap_of_query(&self, query: &Query, mut span: Span, logs: &SharedLogs, grid: &Grid) -> Option<Stamp> {
        let Span { mirror, after, upto, limit, .. } = span;
        if query.plan.is_fixed && self.frontier.len() == 1 {
            match logs.skip(&query.plan, mirror.shard, after, limit) {
                Ok(position) => return Some(mirror.history.stamp_at(position.min(upto))),
                Err(rest) => (span.after, span.limit) = rest,
            }
        }
        let lenses = query.lenses(&self.anchors, grid);
        let seen = lenses.filter_map(|lens| span.beyond_limit(lens.clue(), |mark| lens.may_see(mark)));
        let others = query.plan.selections.iter().filter_map(|selection| {
            let tables = &selection.tables;
            match selection.scope {
                Scope::Shared(_) => span.beyond_limit(Clue::Tables(tables), |mark| selection.reads(mark.id)),
                Scope::OwnedBy(owner) => {
                    let spot = Spot::with(owner);
                    span.beyond_limit(Clue::Owned(tables, owner), |mark| mark.from == spot || mark.to == spot)
                }
                _ => None,
            }
        });
        seen.chain(others).min()
    }
}
