//! Reads every shard from every node, through cuts and all, and insists on one history.

use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::Message;
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest, Start};
use zonedb_format::log::{Batch, Cause};
use zonedb_model::*;

#[derive(Default)]
pub struct Auditor {
    batches: BTreeMap<(ShardId, Position), Batch>,
    ends: BTreeMap<ShardId, Position>,
    calls: BTreeMap<CallId, (ShardId, Position)>,
    open: BTreeMap<(NodeId, ShardId), FeedId>,
    openings: u64,
    /// The feeds that last asked for what was trimmed. They ask next for no more than is needed.
    trimmed: BTreeSet<(NodeId, ShardId)>,
    seen_off: Vec<RowId>,
}

impl Auditor {
    pub fn end(&self, shard: ShardId) -> Position {
        self.ends.get(&shard).copied().unwrap_or_default()
    }

    pub fn last_stamp(&self, shard: ShardId) -> Stamp {
        self.batches.range(..=(shard, self.end(shard))).next_back().expect("it has a batch").1.stamp
    }

    pub fn position_of(&self, call: CallId) -> Option<(ShardId, Position)> {
        self.calls.get(&call).copied()
    }

    pub fn has_seen_off(&self, row: RowId) -> bool {
        self.seen_off.contains(&row)
    }

    /// Opens the feed, a little in the past so that replicas are compared, or renews it.
    pub fn keep_reading(&mut self, node: NodeId, shard: ShardId) -> Message {
        if let Some(feed) = self.open.get(&(node, shard)) {
            return Message::FeedRequest(FeedRequest::Renew(vec![*feed]));
        }
        self.openings += 1;
        let feed = FeedId { shard, track: 0, opening: self.openings };
        self.open.insert((node, shard), feed);
        let back =
            if !self.trimmed.remove(&(node, shard)) && self.openings.is_multiple_of(3) { 20 } else { 0 };
        super::open(feed, Start::After(Position(self.end(shard).0.saturating_sub(back))))
    }

    pub fn on_event(&mut self, node: NodeId, event: FeedEvent) {
        match event {
            FeedEvent::Batch { feed, batch, .. } => self.on_batch(feed.shard, batch),
            FeedEvent::Ended { feed, why } => {
                self.open.remove(&(node, feed.shard));
                self.trimmed.extend((why == Ending::Trimmed).then_some((node, feed.shard)));
            }
            FeedEvent::Part { .. } | FeedEvent::Sent(_) => {}
        }
    }

    fn on_batch(&mut self, shard: ShardId, batch: Batch) {
        if let Some(known) = self.batches.get(&(shard, batch.first)) {
            return assert!(*known == batch, "shard {shard} has two histories at {}", batch.first);
        }
        assert_eq!(batch.first, self.end(shard).next(), "shard {shard} has a hole, or two histories");
        for (position, story) in (batch.first.0..).zip(batch.stories()) {
            match story.unwrap().cause {
                Cause::Call { id, .. } => {
                    assert_eq!(self.calls.insert(id, (shard, Position(position))), None, "{id:?} ran twice")
                }
                Cause::Disconnect(row) => self.seen_off.push(row),
                _ => {}
            }
        }
        self.ends.insert(shard, batch.last());
        self.batches.insert((shard, batch.first), batch);
    }
}
