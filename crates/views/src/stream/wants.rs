//! What a stream needs mirrored: now, and soon.

use super::Stream;
use super::area::Region;
use super::binding::{Binding, Target};
use super::cut::{counted_marks, lookahead};
use super::follow::Anchor;
use crate::mirror::Clue;
use crate::plan::Selection;
use crate::{Mirrors, Want};
use smallvec::SmallVec;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::{Frontier, Grid, Position, Rect, RowId, ShardId};

/// A zone is mirrored once a moving view is within this part of a zone of it.
pub const LOOKAHEADS_A_ZONE: i32 = 16;

impl Stream {
    /// Each shard of its frontier, with its position and the feed filter that it needs there.
    pub fn reads(&self, grid: &Grid) -> impl Iterator<Item = (ShardId, Position, FeedFilter)> {
        let reads = Reads::new(self.live.bindings(), &self.anchors, grid);
        self.frontier.iter().map(move |(shard, position)| (shard, position, reads.filter(shard)))
    }

    /// The same for the frame that is being made, if there is one.
    pub fn draft_reads(&self) -> impl Iterator<Item = (ShardId, Position, FeedFilter)> {
        self.draft().into_iter().flat_map(|draft| draft.reads())
    }

    /// The mirrors that a frame from these shards of its frontier begins with.
    pub(super) fn wants(&self, start: &Frontier, grid: &Grid) -> impl Iterator<Item = Want> {
        let reads = self.reads(grid).filter(|(shard, ..)| start.contains(*shard));
        reads.map(|(shard, position, feed_filter)| Want {
            shard,
            since: Some(Since::Position(position)),
            feed_filter,
        })
    }

    /// Whether it has, or has asked for, a view that goes where some row goes.
    pub fn walks(&self) -> bool {
        self.subscriptions().flat_map(|query| &query.plan.selections).any(Selection::has_moving_centre)
    }

    /// The mirrors that it has left and will read again, since a row that it follows has gone back there.
    /// There may be no time to look at all, so each `round` begins with another.
    pub fn mirrors_to_revisit(&self, mirrors: &dyn Mirrors, round: usize) -> Vec<(ShardId, FeedFilter)> {
        let left = self.floors.iter().filter(|(shard, _)| !self.frontier.contains(*shard));
        let mut left: Vec<_> = left.filter_map(|(shard, at)| Some((mirrors.mirror(shard)?, at))).collect();
        let (Some(first), has_time) = (round.checked_rem(left.len()), lookahead(mirrors.work())) else {
            return Vec::new();
        };
        left.rotate_left(first);
        let reads = Reads::new(self.live.bindings(), &self.anchors, mirrors.grid());
        let revisited = left.into_iter().filter_map(|(mirror, left_at)| {
            let after = left_at.clamp(mirror.history.oldest(), mirror.head());
            let row =
                self.anchors.iter().map(|anchor| anchor.row).take_while(|_| has_time()).find(|row| {
                    counted_marks(&mirror.history, after, mirror.head(), Clue::Row(*row), mirrors.work())
                        .any(|(mark, _)| mark.id == *row)
                })?;
            Some((mirror.shard, reads.filter(mirror.shard) | FeedFilter::of_row(row)))
        });
        revisited.collect()
    }

    /// The zones that a view could soon reach, if it goes on moving.
    pub fn zones_ahead(&self, grid: &Grid) -> impl Iterator<Item = ShardId> {
        let areas = self.live.bindings().filter_map(|(selection, binding)| {
            let circle = binding.target.region().circle.filter(|_| binding.target.room().is_none());
            let ((_, radius), (centre, _)) = selection.walks_with().zip(circle)?;
            Some(Rect::around(centre, radius + grid.zone_mm / LOOKAHEADS_A_ZONE))
        });
        areas.flat_map(|area| grid.shards_in(area))
    }
}

/// What some queries read in each shard. It is worked out once, so that many anchors in many shards take linear time.
pub struct Reads {
    grid: Grid,
    /// An owner's rows may be in any shard of the frontier.
    everywhere: FeedFilter,
    shared: FeedFilter,
    areas: SmallVec<[(Region, FeedFilter); 4]>,
    /// Each anchor, once for each shard that it is in, sorted by shard.
    anchored: SmallVec<[(ShardId, RowId); 4]>,
}

impl Reads {
    pub fn new<'q>(
        bindings: impl Iterator<Item = (&'q Selection, &'q Binding)>,
        anchors: &[Anchor],
        grid: &Grid,
    ) -> Self {
        let (mut everywhere, mut shared, mut areas) =
            (FeedFilter::default(), FeedFilter::default(), SmallVec::new());
        for (selection, binding) in bindings {
            match binding.target {
                Target::Area(_) => areas
                    .extend(binding.whole_region(selection, grid).map(|it| (it, it.filter(selection, grid)))),
                Target::Shared => shared = shared | selection.feed_filter(),
                Target::Owner(_) => everywhere = everywhere | selection.feed_filter(),
                Target::Keys(_) | Target::Nothing => {}
            }
        }
        let mut anchored = SmallVec::<[_; 4]>::new();
        for anchor in anchors {
            anchored.extend(anchor.whereabouts.shards(anchor.row, grid).map(|shard| (shard, anchor.row)));
        }
        anchored.dedup();
        anchored.sort_unstable();
        Self { grid: *grid, everywhere, shared, areas, anchored }
    }

    pub fn filter(&self, shard: ShardId) -> FeedFilter {
        if shard == self.grid.shared_shard() {
            return self.shared;
        }
        let areas = self.areas.iter().filter(|(area, _)| area.overlaps(shard, &self.grid));
        let anchored = &self.anchored[self.anchored.partition_point(|(other, _)| *other < shard)..];
        let rows =
            anchored.iter().take_while(|(other, _)| *other == shard).map(|(_, row)| FeedFilter::of_row(*row));
        areas
            .map(|(_, feed_filter)| *feed_filter)
            .chain(rows)
            .fold(self.everywhere, |all, feed_filter| all | feed_filter)
    }
}

/// Makes one want of those for the same shard, so that its mirror is not fetched again for each row.
pub fn merge(wants: &mut Vec<Want>) {
    wants.sort_by_key(|want| want.shard);
    wants.dedup_by(|next, kept| {
        let is_same = next.shard == kept.shard;
        if is_same {
            kept.feed_filter = kept.feed_filter | next.feed_filter;
            kept.since = match (kept.since, next.since) {
                (Some(Since::Position(a)), Some(Since::Position(b))) => Some(Since::Position(a.min(b))),
                (Some(Since::Stamp(a)), Some(Since::Stamp(b))) => Some(Since::Stamp(a.min(b))),
                (kept, next) => kept.or(next),
            };
        }
        is_same
    });
}
