//! Picks where a frame ends.

use super::Lack;
use crate::feeds::Feeds;
use crate::mirror::Mirror;
use smallvec::SmallVec;
use zonedb_model::{Frontier, Position, ShardId, Stamp};

/// A consistent frontier, with each shard's mirror at hand.
pub struct Cut<'a> {
    pub frontier: Frontier,
    /// In the frontier's order.
    mirrors: SmallVec<[&'a Mirror; 4]>,
    /// A shard whose lag kept another short of its head.
    pub held_by: Option<ShardId>,
}

impl<'a> Cut<'a> {
    /// The latest consistent frontier over the shards of `lowest`, which must all be mirrored. It is nowhere
    /// below `lowest`, and beyond that has no transaction stamped after `cap`.
    pub fn latest(feeds: &'a Feeds, lowest: &Frontier, cap: Option<Stamp>) -> Result<Self, Lack> {
        let mirrors: SmallVec<[_; 4]> =
            lowest.shards().map(|shard| feeds.mirror(shard).expect("it is mirrored")).collect();
        let lowest: SmallVec<[_; 4]> = mirrors
            .iter()
            .zip(lowest.iter())
            .map(|(mirror, (_, low))| low.max(mirror.history.oldest()))
            .collect();
        let mut ends = SmallVec::<[Position; 4]>::new();
        for (mirror, &low) in mirrors.iter().zip(&lowest) {
            if mirror.head() < low {
                return Err(Lack::Progress(mirror.shard));
            }
            ends.push(cap.map_or(mirror.head(), |cap| mirror.history.position_by_stamp(cap).max(low)));
        }

        // Stepping one shard back can strand another, so go round until nothing moves.
        let (mut held_by, mut is_consistent) = (None, false);
        while !std::mem::replace(&mut is_consistent, true) {
            for (x, mirror) in mirrors.iter().enumerate() {
                for (y, other) in mirrors.iter().enumerate().filter(|(y, _)| *y != x) {
                    let content = mirror.last_content_with(other.shard, ends[y]);
                    if content < ends[x] {
                        let culprit = *held_by.get_or_insert(other.shard);
                        if content < lowest[x] {
                            return Err(Lack::Progress(culprit));
                        }
                        (ends[x], is_consistent) = (content, false);
                    }
                }
            }
        }
        let mut frontier = Frontier::default();
        mirrors.iter().zip(ends).for_each(|(mirror, end)| frontier.set(mirror.shard, end));
        Ok(Self { frontier, mirrors, held_by })
    }

    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<(&'a Mirror, Position)> {
        self.frontier.index_of(shard).map(|(index, position)| (self.mirrors[index], position))
    }

    /// For a shard that is known to be in the cut.
    #[inline]
    pub fn at(&self, shard: ShardId) -> (&'a Mirror, Position) {
        self.get(shard).expect("the shard is in the cut")
    }

    /// The same mirrors at an earlier frontier, which has no other shards.
    pub fn back_to(&self, frontier: &Frontier) -> Self {
        let mirrors = frontier.shards().map(|shard| self.at(shard).0).collect();
        Self { frontier: frontier.clone(), mirrors, held_by: None }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&'a Mirror, Position)> {
        self.mirrors.iter().zip(self.frontier.iter()).map(|(mirror, (_, position))| (*mirror, position))
    }

    /// The rows on their way from `source` to a shard of the cut, and not there yet.
    pub fn transits_from(&self, source: ShardId) -> impl Iterator<Item = &'a zonedb_model::log::Transit> {
        let (mirror, position) = self.at(source);
        mirror.transits_at(position).filter(move |transit| {
            self.get(transit.to)
                .is_some_and(|(to, position)| !to.has_received_at(position, source, transit.seq))
        })
    }
}
