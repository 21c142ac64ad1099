//! A position for each of some shards.

use crate::{Position, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Sorted by shard, with each shard at most once.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Entries")]
pub struct Frontier(Entries);

type Entries = SmallVec<[(ShardId, Position); 4]>;

impl Frontier {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<Position> {
        self.find(shard).ok().map(|index| self.0[index].1)
    }

    /// The shard's place in the order of `iter`, and its position.
    #[inline]
    pub fn index_of(&self, shard: ShardId) -> Option<(usize, Position)> {
        self.find(shard).ok().map(|index| (index, self.0[index].1))
    }

    #[inline]
    pub fn contains(&self, shard: ShardId) -> bool {
        self.find(shard).is_ok()
    }

    #[inline]
    pub fn set(&mut self, shard: ShardId, position: Position) {
        match self.find(shard) {
            Ok(index) => self.0[index].1 = position,
            Err(index) => self.0.insert(index, (shard, position)),
        }
    }

    /// Like `set`, but never backwards.
    #[inline]
    pub fn raise(&mut self, shard: ShardId, position: Position) {
        self.set(shard, self.get(shard).map_or(position, |old| old.max(position)));
    }

    pub fn retain(&mut self, mut keep: impl FnMut(ShardId) -> bool) {
        self.0.retain(|(shard, _)| keep(*shard));
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (ShardId, Position)> + Clone {
        self.0.iter().copied()
    }

    #[inline]
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> + Clone {
        self.iter().map(|(shard, _)| shard)
    }

    #[inline]
    pub fn positions_mut(&mut self) -> impl Iterator<Item = &mut Position> {
        self.0.iter_mut().map(|(_, position)| position)
    }

    #[inline]
    pub fn entries(&self) -> &[(ShardId, Position)] {
        &self.0
    }

    /// The entry of the highest shard.
    #[inline]
    pub fn last(&self) -> Option<(ShardId, Position)> {
        self.0.last().copied()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn find(&self, shard: ShardId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&shard, |(other, _)| *other)
    }
}

/// A `SmallVec` clones its items one by one, and a frame takes several clones.
impl Clone for Frontier {
    #[inline]
    fn clone(&self) -> Self {
        if self.0.len() > self.0.inline_size() {
            return Self(Entries::from_slice(&self.0));
        }
        let entries = std::array::from_fn(|index| self.0.get(index).copied().unwrap_or_default());
        Self(Entries::from_buf_and_len(entries, self.0.len()))
    }
}

/// Where a shard is named twice, the higher position stands.
impl From<Entries> for Frontier {
    fn from(mut entries: Entries) -> Self {
        entries.sort_unstable_by_key(|&(shard, position)| (shard, std::cmp::Reverse(position)));
        entries.dedup_by_key(|(shard, _)| *shard);
        Self(entries)
    }
}

impl FromIterator<(ShardId, Position)> for Frontier {
    fn from_iter<I: IntoIterator<Item = (ShardId, Position)>>(entries: I) -> Self {
        entries.into_iter().collect::<Entries>().into()
    }
}
