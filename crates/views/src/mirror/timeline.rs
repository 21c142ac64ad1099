//! For each other shard, a number that only rises, and the positions at which it did.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::{FastMap, Frontier, Position, ShardId};

#[derive(Default)]
pub struct Timeline {
    lines: FastMap<ShardId, Line>,
    /// The rises of all lines, in the order that they happened.
    log: VecDeque<(Position, ShardId)>,
    last_rise: Position,
    /// What `all_latest` last returned, and how long the log was then.
    shared: Cell<Option<(Arc<Frontier>, usize)>>,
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

    /// Each shard's latest number, as a position. It is copied only if it has changed while somebody keeps the last.
    pub fn all_latest(&self) -> Arc<Frontier> {
        let latest = |shard: &ShardId| (*shard, Position(self.lines[shard].latest));
        let whole = || (Arc::new(self.lines.keys().map(latest).collect()), self.log.len());
        let is_recent = |(_, seen): &(_, usize)| self.log.len() - seen <= self.lines.len();
        let (mut all, seen) = self.shared.take().filter(is_recent).unwrap_or_else(whole);
        for (shard, position) in self.log.range(seen..).map(|(_, shard)| latest(shard)) {
            Arc::make_mut(&mut all).set(shard, position);
        }
        self.shared.set(Some((all.clone(), self.log.len())));
        all
    }

    pub fn value_at(&self, shard: ShardId, position: Position) -> u64 {
        let Some(Line { latest, rises }) = self.lines.get(&shard) else { return 0 };
        if position >= self.last_rise {
            return *latest;
        }
        rises.partition_point(|(at, _)| *at <= position).checked_sub(1).map_or(0, |index| rises[index].1)
    }

    #[inline]
    pub fn first_above(&self, shard: ShardId, value: u64) -> Option<Position> {
        let Line { rises, .. } = self.lines.get(&shard).filter(|line| line.latest > value)?;
        Some(rises[rises.partition_point(|(_, reached)| *reached <= value)].0)
    }

    pub fn trim(&mut self, position: Position) {
        while let Some((_, shard)) = self.log.pop_front_if(|(at, _)| *at <= position) {
            self.shared.set(self.shared.take().and_then(|(all, seen)| Some((all, seen.checked_sub(1)?))));
            let rises = &mut self.lines.get_mut(&shard).expect("a rise has its line").rises;
            while rises.get(1).is_some_and(|(at, _)| *at <= position) {
                rises.pop_front();
            }
        }
    }
}

#[test]
fn the_shared_list_follows_rises_and_trims_and_leaves_earlier_ones_alone() {
    let (mut timeline, mut kept) = (Timeline::default(), Vec::new());
    for at in 1..200 {
        timeline.raise(ShardId((at * at % 11) as u16), Position(at), at);
        if at % 13 == 0 {
            timeline.trim(Position(at - 2));
        }
        if at % 5 == 0 && at % 60 > 20 {
            let expected = timeline.shards().map(|it| (it, Position(timeline.value_at(it, Position(at)))));
            kept.push((timeline.all_latest(), Frontier::from_iter(expected)));
        }
    }
    assert!(kept.iter().all(|(shared, expected)| **shared == *expected));
}
