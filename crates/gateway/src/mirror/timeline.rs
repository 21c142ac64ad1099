//! For each other shard, a number that only rises, and the positions at which it did.

use std::collections::VecDeque;
use zonedb_model::{FastMap, Position, ShardId};

#[derive(Default)]
pub struct Timeline(FastMap<ShardId, Line>);

#[derive(Default)]
struct Line {
    /// Kept beside the key, since nearly every question is about now.
    latest: u64,
    /// A rise from before the mirror's history is at position 0.
    rises: VecDeque<(Position, u64)>,
}

impl Timeline {
    pub fn raise(&mut self, shard: ShardId, position: Position, value: u64) {
        let line = self.0.entry(shard).or_default();
        assert!(value >= line.latest, "needs and receipts never fall");
        line.latest = value;
        line.rises.push_back((position, value));
    }

    pub fn value_at(&self, shard: ShardId, position: Position) -> u64 {
        let Some(Line { rises, .. }) = self.0.get(&shard) else { return 0 };
        rises.partition_point(|(at, _)| *at <= position).checked_sub(1).map_or(0, |index| rises[index].1)
    }

    #[inline]
    pub fn first_above(&self, shard: ShardId, value: u64) -> Option<Position> {
        let Line { rises, .. } = self.0.get(&shard).filter(|line| line.latest > value)?;
        Some(rises[rises.partition_point(|(_, reached)| *reached <= value)].0)
    }

    pub fn trim(&mut self, position: Position) {
        for Line { rises, .. } in self.0.values_mut() {
            while rises.get(1).is_some_and(|(at, _)| *at <= position) {
                rises.pop_front();
            }
        }
    }
}
