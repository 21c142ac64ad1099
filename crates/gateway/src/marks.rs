//! Notes when a sample of the transactions passes through a gateway, so that a benchmark can split a view's time by phase.
//!
//! Every server samples by position alone, so they all choose the same transactions, and no message carries anything.

use crate::effects::{ConnectionId, Effect};
use crate::feeds::Feeds;
use std::num::NonZeroU64;
use std::sync::Arc;
use zonedb_model::{FastMap, FastSet, Frontier, Key, Moment, Position, ShardId, Stamp};
use zonedb_protocol::{Frame, Hello, ServerMessage};
use zonedb_views::Mirrors;

/// A frame that catches up over more sampled transactions of one shard marks only the first so many.
const MARKS_A_SHARD_MAX: usize = 256;

/// Which transactions are marked, and for whom.
#[derive(Clone)]
pub struct Sample {
    /// Those whose positions are multiples of this.
    pub every: NonZeroU64,
    /// The players whose frames are marked.
    pub watchers: Arc<FastSet<Key>>,
}

impl Sample {
    #[inline]
    pub fn has(&self, position: Position) -> bool {
        position.0 % self.every == 0
    }
}

pub enum Mark {
    /// When the call that made a transaction was taken.
    Call { shard: ShardId, position: Position, taken: Moment },
    /// A watcher's frame has passed a transaction.
    Frame {
        shard: ShardId,
        position: Position,
        watcher: Key,
        mirrored: Moment,
        /// When the mirrors of all the frame's zones had reached the transaction's stamp, and the last of them to do so.
        closed: (Moment, ShardId),
        /// When the watcher came to this thread.
        connected: Moment,
        made: Moment,
    },
}

struct Watcher {
    key: Key,
    connected: Moment,
    /// That of its last frame.
    frontier: Frontier,
}

/// By default it marks nothing.
#[derive(Default)]
pub struct Marks {
    sample: Option<Sample>,
    watchers: FastMap<ConnectionId, Watcher>,
    made: Vec<Mark>,
}

impl Marks {
    pub fn start(&mut self, sample: Sample) {
        self.sample = Some(sample);
    }

    pub fn take(&mut self) -> impl Iterator<Item = Mark> {
        self.made.drain(..)
    }

    pub fn on_connect(&mut self, now: Moment, id: ConnectionId, key: Key, hello: &Hello) {
        if self.sample.as_ref().is_some_and(|sample| sample.watchers.contains(&key)) {
            let frontier = hello.token.as_ref().map(|token| token.frontier.clone()).unwrap_or_default();
            self.watchers.insert(id, Watcher { key, connected: now, frontier });
        }
    }

    pub fn on_gone(&mut self, id: ConnectionId) {
        self.watchers.remove(&id);
    }

    #[inline]
    pub(crate) fn on_answer(&mut self, shard: ShardId, position: Position, taken: Moment) {
        if self.sample.as_ref().is_some_and(|sample| sample.has(position)) {
            self.made.push(Mark::Call { shard, position, taken });
        }
    }

    /// `frames` is the buffer of the encoded frames among the effects.
    pub(crate) fn on_effects(&mut self, now: Moment, effects: &[Effect], frames: &[u8], feeds: &Feeds) {
        if self.watchers.is_empty() {
            return;
        }
        for effect in effects {
            match effect {
                Effect::Tell(id, ServerMessage::Frame(frame)) => self.on_frame(now, *id, frame, feeds),
                Effect::TellEncoded(id, frame) if self.watchers.contains_key(id) => {
                    self.on_frame(now, *id, &frame.decode(frames), feeds)
                }
                _ => {}
            }
        }
    }

    fn on_frame(&mut self, made: Moment, id: ConnectionId, frame: &Frame, feeds: &Feeds) {
        let (Some(watcher), Some(Sample { every, .. })) = (self.watchers.get_mut(&id), &self.sample) else {
            return;
        };
        let before = std::mem::replace(&mut watcher.frontier, frame.frontier.clone());
        let ends = frame.frontier.iter().chain(frame.left.iter()).filter(|_| !frame.sections.is_empty());
        for (shard, last) in ends {
            let (Some(first), Some(mirror)) = (before.get(shard), feeds.mirror(shard)) else { continue };
            let sampled =
                (first.0 / *every..last.0 / *every).map(|index| Position((index + 1) * every.get()));
            for position in sampled.take(MARKS_A_SHARD_MAX) {
                let Some(mirrored) = mirror.history.mirrored_after(Position(position.0 - 1)) else {
                    continue;
                };
                let closed = closing(feeds, &frame.frontier, mirror.history.stamp_at(position));
                let (closed, connected) =
                    ((mirrored, shard).max(closed.unwrap_or((mirrored, shard))), watcher.connected);
                self.made.push(Mark::Frame {
                    shard,
                    position,
                    watcher: watcher.key,
                    mirrored,
                    closed,
                    connected,
                    made,
                });
            }
        }
    }
}

/// When the last of these zones' mirrors reached a stamp, and which that was.
fn closing(feeds: &Feeds, frontier: &Frontier, stamp: Stamp) -> Option<(Moment, ShardId)> {
    let zones = frontier.shards().filter(|shard| *shard != feeds.grid().shared_shard());
    let reached = zones.filter_map(|zone| {
        let history = &feeds.mirror(zone)?.history;
        Some((history.mirrored_after(history.position_by_stamp(Stamp(stamp.0.saturating_sub(1))))?, zone))
    });
    reached.max()
}
