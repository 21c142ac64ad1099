//! What a stream needs mirrored: now, and soon.

use super::Stream;
use super::area::Lens;
use super::cut::{counted_marks, lookahead};
use super::follow::{Anchor, Whereabouts, point_of};
use super::survey::index_of;
use crate::mirror::{Clue, Kind};
use crate::plan::{Plan, Scope};
use crate::{Mirrors, Want};
use smallvec::SmallVec;
use zonedb_model::feed::Since;
use zonedb_model::{Grid, Position, Rect, RowId, ShardId, Sieve};

impl Stream {
    /// What the stream reads in each shard of its frontier, and its position there.
    pub fn sieves(&self, grid: &Grid) -> impl Iterator<Item = (ShardId, Position, Sieve)> {
        let reads = Reads::new(self.live.iter().map(|query| &query.plan), &self.anchors, grid);
        self.frontier.iter().map(move |(shard, position)| (shard, position, reads.sieve(shard)))
    }

    /// The same for the frame that is being written, if there is one.
    pub fn draft_sieves(&self) -> impl Iterator<Item = (ShardId, Position, Sieve)> {
        let ends =
            self.suspended.iter().flat_map(|suspended| suspended.target.end.iter().zip(&suspended.sieves));
        ends.map(|((shard, position), sieve)| (shard, position, *sieve))
    }

    /// Whether it has, or has asked for, a view that goes where some row goes.
    pub fn walks(&self) -> bool {
        self.subscriptions().flat_map(|(_, plan)| &plan.selections).any(|it| it.walks_with().is_some())
    }

    /// All that it will read where its anchors are bound. A survey finds what it lacks one row and one zone at a
    /// time, and after a teleport would wait for each in turn.
    pub fn wants_on_arrival(&self, feeds: &dyn Mirrors) -> Vec<Want> {
        let (grid, mut anchors, mut arrivals) = (feeds.grid(), self.anchors.clone(), Vec::new());
        let has_time = lookahead(feeds.work());
        for anchor in anchors.iter_mut().take_while(|_| has_time()) {
            let (row, shard) = (anchor.row, anchor.whereabouts.shard());
            let Some((mirror, after)) = feeds.mirror(shard).zip(self.frontier.get(shard)) else { continue };
            let after = after.max(mirror.history.oldest());
            let marks = counted_marks(&mirror.history, after, mirror.head(), Clue::Row(row), feeds.work());
            let mut events = marks.filter(|(mark, _)| mark.id == row).map(|(_, event)| event);
            if let Some(departure) = events.find(|event| matches!(event.kind, Kind::Depart { .. })) {
                (anchor.whereabouts, anchor.point) =
                    (Whereabouts::after(departure), point_of(departure.new.as_ref()));
                arrivals.push((anchor.whereabouts.shard(), Some(Since::Stamp(departure.stamp))));
            }
        }
        if let Some(&(_, since)) = arrivals.first() {
            let lenses = self
                .live
                .iter()
                .flat_map(|query| &query.plan.selections)
                .filter_map(|it| Lens::new(it, &anchors, None, grid));
            lenses.for_each(|lens| arrivals.extend(lens.zones(grid).map(|zone| (zone, since))));
        }
        let reads = Reads::new(self.live.iter().map(|query| &query.plan), &anchors, grid);
        let want = |(shard, since)| Want { shard, since, sieve: reads.sieve(shard) };
        arrivals.into_iter().map(want).collect()
    }

    /// The mirrors that it has left and will read again, since a row that it follows has gone back there.
    /// There may be no time to look at all, so each `round` begins with another.
    pub fn mirrors_to_revisit(&self, feeds: &dyn Mirrors, round: usize) -> Vec<(ShardId, Sieve)> {
        let left = self.floors.iter().filter(|(shard, _)| !self.frontier.contains(*shard));
        let mut left: Vec<_> = left.filter_map(|(shard, at)| Some((feeds.mirror(shard)?, at))).collect();
        let (Some(first), has_time) = (round.checked_rem(left.len()), lookahead(feeds.work())) else {
            return Vec::new();
        };
        left.rotate_left(first);
        let reads = Reads::new(self.live.iter().map(|query| &query.plan), &self.anchors, feeds.grid());
        let revisited = left.into_iter().filter_map(|(mirror, left_at)| {
            let after = left_at.clamp(mirror.history.oldest(), mirror.head());
            let row =
                self.anchors.iter().map(|anchor| anchor.row).take_while(|_| has_time()).find(|row| {
                    counted_marks(&mirror.history, after, mirror.head(), Clue::Row(*row), feeds.work())
                        .any(|(mark, _)| mark.id == *row)
                })?;
            Some((mirror.shard, reads.sieve(mirror.shard) | Sieve::of_row(row)))
        });
        revisited.collect()
    }

    /// The zones that a view could soon reach, if it goes on moving.
    pub fn zones_ahead(&self, grid: &Grid) -> impl Iterator<Item = ShardId> {
        let selections = self.live.iter().flat_map(|query| &query.plan.selections);
        let areas = selections.filter_map(|selection| {
            let (row, radius) = selection.walks_with()?;
            let centre = self.anchors[index_of(&self.anchors, row)].point?;
            Some(Rect::around(centre, radius + grid.zone_mm / 16))
        });
        areas.flat_map(|area| grid.shards_in(area))
    }
}

/// What some queries read in each shard. It is worked out once, so that many anchors in many shards take linear time.
pub struct Reads<'q> {
    grid: Grid,
    /// An owner's rows may be in any shard of the frontier.
    everywhere: Sieve,
    shared: Sieve,
    lenses: SmallVec<[Lens<'q>; 4]>,
    /// Each anchor, once for each shard that it is in, sorted by shard.
    anchored: SmallVec<[(ShardId, RowId); 4]>,
}

impl<'q> Reads<'q> {
    pub fn new(plans: impl Iterator<Item = &'q Plan>, anchors: &[Anchor], grid: &Grid) -> Self {
        let (mut everywhere, mut shared, mut lenses) = (Sieve::default(), Sieve::default(), SmallVec::new());
        for selection in plans.flat_map(|plan| &plan.selections) {
            match Lens::new(selection, anchors, None, grid) {
                Some(lens) => lenses.push(lens),
                None if matches!(selection.scope, Scope::Shared(_)) => shared = shared | selection.sieve(),
                None => everywhere = everywhere | selection.sieve(),
            }
        }
        let mut anchored = SmallVec::<[_; 4]>::new();
        for anchor in anchors {
            anchored.extend(anchor.whereabouts.shards(anchor.row, grid).map(|shard| (shard, anchor.row)));
        }
        anchored.dedup();
        anchored.sort_unstable();
        Self { grid: *grid, everywhere, shared, lenses, anchored }
    }

    pub fn sieve(&self, shard: ShardId) -> Sieve {
        if shard == self.grid.shared_shard() {
            return self.shared;
        }
        let lenses = self.lenses.iter().filter(|lens| lens.overlaps(shard, &self.grid));
        let anchored = &self.anchored[self.anchored.partition_point(|(other, _)| *other < shard)..];
        let rows =
            anchored.iter().take_while(|(other, _)| *other == shard).map(|(_, row)| Sieve::of_row(*row));
        lenses.map(|lens| lens.sieve(&self.grid)).chain(rows).fold(self.everywhere, |all, sieve| all | sieve)
    }
}
