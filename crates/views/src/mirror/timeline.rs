//! For each other shard, a number that only rises, and the positions at which it did.

use std::collections::VecDeque;
use zonedb_model::{FastMap, Position, ShardId};

#[derive(Default)]
pub struct Timeline {
    lines: FastMap<ShardId, Line>,
    /// The rises of all lines, in the order that they happened.
    log: VecDeque<(Position, ShardId)>,
    last_rise: Position,
}

#[derive(Default)]
struct Line {
    /// Kept beside the key, since nearly every question is about now.
    latest: u64,
    /// A rise from before the mirror's history is at position 0.
    rises: VecDeque<(Position, u64)>,
}

impl Timeline {
    pub fn raise(&mut self, shard: ShardId, position: Position, value: u64) {
        assert!(self.lines.get(&shard).is_none_or(|line| value >= line.latest), "needs never fall");
        self.set(shard, position, value);
    }

    /// For a receipt, which falls if its sender has lost transactions. `first_above` is then of no use.
    pub fn set(&mut self, shard: ShardId, position: Position, value: u64) {
        let line = self.lines.entry(shard).or_default();
        (line.latest, self.last_rise) = (value, position);
        line.rises.push_back((position, value));
        self.log.push_back((position, shard));
    }

    /// The shards whose number has ever risen.
    pub fn shards(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.lines.keys().copied()
    }

    #[inline]
    pub fn has_risen_after(&self, position: Position) -> bool {
        self.last_rise > position
    }

    pub fn value_at(&self, shard: ShardId, position: Position) -> u64 {
        let Some(Line { rises, .. }) = self.lines.get(&shard) else { return 0 };
        rises.partition_point(|(at, _)| *at <= position).checked_sub(1).map_or(0, |index| rises[index].1)
    }

    #[inline]
    pub fn first_above(&self, shard: ShardId, value: u64) -> Option<Position> {
        let Line { rises, .. } = self.lines.get(&shard).filter(|line| line.latest > value)?;
        Some(rises[rises.partition_point(|(_, reached)| *reached <= value)].0)
    }

    pub fn trim(&mut self, position: Position) {
        while let Some((_, shard)) = self.log.pop_front_if(|(at, _)| *at <= position) {
            let rises = &mut self.lines.get_mut(&shard).expect("a rise has its line").rises;
            while rises.get(1).is_some_and(|(at, _)| *at <= position) {
                rises.pop_front();
            }
        }
    }
}
