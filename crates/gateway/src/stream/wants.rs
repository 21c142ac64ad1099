//! What a stream needs mirrored: now, and soon.

use super::area::Lens;
use super::follow::{Anchor, Whereabouts, point_of};
use super::survey::index_of;
use super::{Query, Stream};
use crate::feeds::{Feeds, Want};
use crate::mirror::{Clue, Kind};
use crate::plan::Selection;
use zonedb_model::feed::Since;
use zonedb_model::{Grid, Rect, ShardId, Sieve};

impl Stream {
    /// What the stream reads in each shard of its frontier.
    pub fn sieves(&self, grid: &Grid) -> impl Iterator<Item = (ShardId, Sieve)> {
        self.frontier.shards().map(|shard| (shard, sieve_for(shard, self.live.iter(), &self.anchors, grid)))
    }

    /// Whether it has, or has asked for, a view that goes where some row goes.
    pub fn walks(&self) -> bool {
        self.subscriptions().flat_map(|(_, plan)| &plan.selections).any(|it| it.walks_with().is_some())
    }

    /// All that it will read where its anchors are bound. A survey finds what it lacks one row and one zone at a
    /// time, and after a teleport would wait for each in turn.
    pub fn wants_on_arrival(&self, feeds: &Feeds) -> Vec<Want> {
        let (grid, mut anchors, mut arrivals) = (&feeds.world().grid, self.anchors.clone(), Vec::new());
        for anchor in &mut anchors {
            let (row, shard) = (anchor.row, anchor.whereabouts.shard());
            let Some((mirror, after)) = feeds.mirror(shard).zip(self.frontier.get(shard)) else { continue };
            let after = after.max(mirror.history.oldest());
            let mut events =
                mirror.history.events(after, mirror.head(), Clue::Row(row), |mark| mark.id == row);
            if let Some(departure) = events.find(|event| matches!(event.kind, Kind::Depart { .. })) {
                (anchor.whereabouts, anchor.point) =
                    (Whereabouts::after(departure), point_of(departure.new.as_ref()));
                arrivals.push((anchor.whereabouts.shard(), Some(Since::Stamp(departure.stamp))));
            }
        }
        if !arrivals.is_empty() {
            let lenses = self
                .live
                .iter()
                .flat_map(|query| &query.plan.selections)
                .filter_map(|it| Lens::new(it, &anchors, None, grid));
            lenses.for_each(|lens| arrivals.extend(lens.zones(grid).map(|zone| (zone, None))));
        }
        let want =
            |(shard, since)| Want { shard, since, sieve: sieve_for(shard, self.live.iter(), &anchors, grid) };
        arrivals.into_iter().map(want).collect()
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

/// What these queries read in a shard. An owner's rows may be in any shard of the frontier.
pub fn sieve_for<'q>(
    shard: ShardId,
    queries: impl Iterator<Item = &'q Query>,
    anchors: &[Anchor],
    grid: &Grid,
) -> Sieve {
    let read = |selection: &Selection| match Lens::new(selection, anchors, None, grid) {
        Some(lens) => lens.overlaps(shard, grid).then(|| lens.sieve(grid)),
        None => Some(selection.sieve()),
    };
    let selections = queries.flat_map(|query| &query.plan.selections).filter_map(read);
    let here = anchors
        .iter()
        .filter(|anchor| anchor.whereabouts.shards(anchor.row, grid).any(|other| other == shard));
    selections
        .chain(here.map(|anchor| Sieve::of_row(anchor.row)))
        .fold(Sieve::default(), |all, sieve| all | sieve)
}
