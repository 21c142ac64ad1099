//! The node's side of a gateway's feeds. What it sends waits in a queue for each shard, so that any feed can lag.

use crate::world::{SHARDS, World};
use std::collections::VecDeque;
use zonedb_format::FeedFilter;
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Outline, Part, Since, Start};
use zonedb_format::log::Batch;
use zonedb_format::sifting::{Digest, Sifted};
use zonedb_model::{Position, Stamp};

#[derive(Default)]
pub struct Feeds {
    /// Each with the last position that it has been sent.
    open: Vec<(FeedId, FeedFilter, Position)>,
    pub queues: [VecDeque<FeedEvent>; SHARDS],
}

impl Feeds {
    pub fn on_request(&mut self, world: &World, request: FeedRequest) {
        let (FeedRequest::Open { feed, .. } | FeedRequest::Close(feed)) = request else { return };
        self.open.retain(|(other, ..)| (other.shard, other.track) != (feed.shard, feed.track));
        let FeedRequest::Open { start, feed_filter, .. } = request else { return };
        let sent = match start {
            Start::After(position) | Start::AfterStamped(position, _) => position,
            Start::FeedSnapshot(since) => self.send_snapshot(world, feed, feed_filter, since),
        };
        self.open.push((feed, feed_filter, sent));
    }

    fn send_snapshot(
        &mut self,
        world: &World,
        feed: FeedId,
        feed_filter: FeedFilter,
        since: Option<Since>,
    ) -> Position {
        let shard = usize::from(feed.shard.0);
        let (outline, rows, condemned) = world.shards[shard].feed_snapshot(feed_filter);
        let (skipped, past) =
            world.logs[shard].split_at(world.logs[shard].partition_point(|batch| match since {
                None => true,
                Some(Since::Position(position)) => batch.last() <= position,
                Some(Since::Stamp(stamp)) => batch.stamp <= stamp,
            }));
        let (head, stamp_before_past) = (outline.position, skipped.last().map_or(Stamp(0), |it| it.stamp));
        let lull = world.shards[shard].lull();
        let parts = [
            Part::Rows(rows.collect()),
            Part::Condemned(condemned.collect()),
            Part::Past(past.iter().map(|batch| sifted(batch, feed_filter).with_lull(lull)).collect()),
            Part::End(Outline { stamp_before_past, ..outline }),
        ];
        let events =
            (0..).zip(parts).map(|(index, part)| FeedEvent::Part { feed, index, part, game_version: 1 });
        self.queues[shard].extend(events);
        head
    }

    /// Queues what has committed since the last call.
    pub fn catch_up(&mut self, world: &World) {
        for (feed, feed_filter, sent) in &mut self.open {
            let (shard, log) = (usize::from(feed.shard.0), &world.logs[usize::from(feed.shard.0)]);
            for batch in &log[log.partition_point(|batch| batch.last() <= *sent)..] {
                *sent = batch.last();
                let batch = sifted(batch, *feed_filter).with_lull(world.shards[shard].lull());
                self.queues[shard].push_back(FeedEvent::Batch { feed: *feed, batch, game_version: 1 });
            }
        }
    }
}

fn sifted(batch: &Batch, feed_filter: FeedFilter) -> Batch {
    let mut txns = Sifted::default();
    txns.add(&Digest::of(&batch.txns, batch.count).unwrap(), feed_filter);
    let Batch { first, count, stamp, .. } = *batch;
    Batch { first, count, stamp, txns: txns.finish().into(), ..Batch::default() }
}
