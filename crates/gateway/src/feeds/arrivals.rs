//! Holds the batches that go on with a mirror, until somebody is about to read it.
//!
//! Most batches have one transaction, and their mirror has left the cache since the last. Joined into one, they share
//! those misses, and the mirror is in the cache when its readers come. To the mirror this is only a slower link, so no
//! frame can be wrong for it. See journal/country-cost.md.

use super::Feeds;
use crate::context::Context;
use bytes::BytesMut;
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, FeedId};
use zonedb_format::log::Batch;
use zonedb_model::{FastMap, NodeId, Position, ShardId, Stamp, rare};
use zonedb_views::Mirrors;
use zonedb_views::mirror::Arrival;
use zonedb_views::work::{cost_of_batch, cost_of_feed, time_to_apply};

/// With a shorter tick, a mirror is read about as often as it changes.
const TICK_MIN: Duration = Duration::from_millis(10);
/// So many bytes take about a slice to apply, and holding more would save nothing.
const HELD_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub struct Arrivals {
    /// The feeds whose last batch went on with a mirror for which nobody waits.
    runs: FastMap<ShardId, Run>,
}

/// Consecutive batches of one feed.
struct Run {
    node: NodeId,
    feed: FeedId,
    game_version: u64,
    /// Whether the next batch may be held.
    is_open: bool,
    /// They begin after the mirror's head.
    head: Position,
    stamp: Stamp,
    txns: BytesMut,
    came: Vec<Arrival>,
}

impl Run {
    fn last(&self) -> Position {
        self.came.last().map_or(self.head, |came| came.last)
    }
}

impl Arrivals {
    /// Somebody has begun to wait for the shard's mirror, so its next batch is not held.
    pub fn expect(&mut self, shard: ShardId) {
        self.runs.entry(shard).and_modify(|run| run.is_open = false);
    }

    /// The shard's mirror has been dropped.
    pub fn forget(&mut self, shard: ShardId) {
        self.runs.remove(&shard);
    }

    /// The stamp that a zone's mirror will have reached once it has caught up, or else zero.
    pub fn stamp(&self, zone: ShardId) -> Stamp {
        self.runs.get(&zone).filter(|run| !run.came.is_empty()).map_or(Stamp(0), |run| run.stamp)
    }
}

impl Feeds {
    /// Takes an event of a feed, and charges its zone for it. It may hold a batch until [`Self::catch_up`].
    #[inline]
    pub fn on_arrival(&mut self, cx: &mut Context, node: NodeId, event: FeedEvent) {
        let (feed, batch, game_version) = match &event {
            FeedEvent::Batch { feed, batch, game_version } => (*feed, batch, *game_version),
            FeedEvent::Part { feed, .. } | FeedEvent::Ended { feed, .. } => {
                self.stop_holding(cx, feed.shard);
                return self.take_event(cx, node, event);
            }
            FeedEvent::Sent(feeds) => {
                feeds.iter().for_each(|(feed, _)| self.catch_up(cx, feed.shard));
                return self.take_event(cx, node, event);
            }
        };
        if let Some(run) = self.arrivals.runs.get_mut(&feed.shard)
            && run.is_open
            && (run.node, run.feed, run.game_version) == (node, feed, game_version)
            && run.last().next() == batch.first
            && run.txns.len() + batch.txns.len() <= HELD_BYTES_MAX
            && cx.scheduler.tick.length() >= TICK_MIN
        {
            run.txns.extend_from_slice(&batch.txns);
            run.came.push(Arrival::of(batch, cx.now));
            run.stamp = batch.stamp;
            return self.note_change(feed.shard);
        }
        let (head, stamp) = (batch.last(), batch.stamp);
        self.stop_holding(cx, feed.shard);
        self.take_event(cx, node, event);
        if cx.config.holds_batches
            && cx.scheduler.tick.length() >= TICK_MIN
            && self.supply(feed.shard).is_some_and(|supply| supply.only_follows(feed, head))
        {
            let (txns, came) = Default::default();
            let run = Run { node, feed, game_version, is_open: true, head, stamp, txns, came };
            self.arrivals.runs.insert(feed.shard, run);
        }
    }

    fn take_event(&mut self, cx: &mut Context, node: NodeId, event: FeedEvent) {
        if let Some((zone, cost)) = cost_of_feed(&event) {
            cx.scheduler.charge_mirror(cx.now, zone, cost);
        }
        self.on_event(cx, node, event);
    }

    /// Gives a shard's mirror all that has come for it.
    #[inline]
    pub fn catch_up(&mut self, cx: &mut Context, shard: ShardId) {
        if self.arrivals.runs.get(&shard).is_some_and(|run| !run.came.is_empty()) {
            self.apply_run(cx, shard);
        }
    }

    /// The same for every mirror.
    pub fn catch_up_all(&mut self, cx: &mut Context) {
        let held = self.arrivals.runs.iter().filter(|(_, run)| !run.came.is_empty());
        Vec::from_iter(held.map(|(shard, _)| *shard)).into_iter().for_each(|it| self.apply_run(cx, it));
    }

    /// Whether all that has come for a zone takes its mirror to this stamp.
    pub fn has_reached(&self, zone: ShardId, stamp: Stamp) -> bool {
        self.arrivals.stamp(zone) >= stamp || self.mirror(zone).is_some_and(|it| it.head_stamp() >= stamp)
    }

    fn stop_holding(&mut self, cx: &mut Context, shard: ShardId) {
        self.catch_up(cx, shard);
        self.arrivals.runs.remove(&shard);
    }

    #[inline(never)]
    fn apply_run(&mut self, cx: &mut Context, shard: ShardId) {
        let run = self.arrivals.runs.get_mut(&shard).expect("it holds batches");
        let (node, feed, last) = (run.node, run.feed, run.last());
        let (head, mut came) = (std::mem::replace(&mut run.head, last), std::mem::take(&mut run.came));
        if came.len() > 1 {
            rare!("gateway: batches of a feed are joined");
        }
        let (count, txns) = ((last.0 - head.0) as u32, run.txns.split().freeze());
        let batch = Batch { first: head.next(), count, stamp: run.stamp, txns, ..Batch::default() };
        cx.scheduler.charge_mirror(cx.now, shard, cost_of_batch(&batch));
        self.work_brought += time_to_apply(&batch);
        self.tell(cx, node, feed, |reading, cx| reading.on_batches(cx, &batch, &came));
        came.clear();
        self.arrivals.runs.entry(shard).and_modify(|run| run.came = came);
    }
}
