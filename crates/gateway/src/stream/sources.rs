//! The shards in which a client's calls were answered, as far as its snapshots must read them (S5).
//!
//! A call may have sent a row to another zone, or a request that wrote there. A snapshot of that zone alone could lack
//! either. So a snapshot's frame also reads the shard of the answer: the row is then in transit from it or has arrived,
//! and a consistent frontier has what that shard has heard of.

use super::Stream;
use crate::feeds::{Feeds, Want};
use zonedb_model::{Frontier, Grid, ShardId, Sieve, rare};

impl Stream {
    pub(super) fn note_source(&mut self, shard: ShardId) {
        if !self.sources.contains(&shard) {
            self.sources.push(shard);
        }
    }

    /// Every sieve lets departures and needs through, so these mirrors need no rows. Shared tables send nothing.
    pub(super) fn wants_of_sources(&self, grid: &Grid) -> impl Iterator<Item = Want> {
        let is_apart = |shard: &&ShardId| **shard < grid.shared_shard() && !self.frontier.contains(**shard);
        self.sources.iter().filter(is_apart).map(|&shard| Want {
            shard,
            since: None,
            sieve: Sieve::default(),
        })
    }

    /// Forgets the sources that a frame leaves with nothing in transit. What they need is then all that later
    /// snapshots have to pass.
    pub(super) fn settle_sources(&mut self, feeds: &Feeds, end: &Frontier, next: &Frontier) {
        let answered = &mut self.answered;
        self.sources.retain(|&shard| {
            let left = end.get(shard).filter(|at| !next.contains(shard) && Some(*at) >= answered.get(shard));
            let Some((mirror, position)) = feeds.mirror(shard).zip(left) else { return true };
            let written = answered.get(shard).unwrap_or(position);
            if mirror.has_transit_at(position, written) {
                return true;
            }
            mirror.needs().for_each(|other| answered.raise(other, mirror.need_at(position, other)));
            false
        });
    }

    /// A stopped shard must not hold up the snapshots of others (L3), and nobody else can tell what it has sent.
    pub fn give_up_on_sources(&mut self, is_stopped: impl Fn(ShardId) -> bool) {
        if self.sources.iter().any(|shard| is_stopped(*shard)) {
            rare!("gateway: a snapshot goes without a shard that answered its client");
            self.sources.retain(|shard| !is_stopped(*shard));
            self.surveying.take_if(|survey| survey.with_snapshots);
        }
    }
}
