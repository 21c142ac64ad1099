//! For each block of a history's changes, the age of the oldest value that one of them overwrote.
//!
//! A read at an old position looks for the values that rows had there and have since lost. Each row has only one, so
//! with this index the read passes over the rest of the history, and its cost does not grow with its distance from the head.

use std::collections::VecDeque;
use zonedb_model::Position;

/// This many blocks make a group.
const GROUP: usize = 64;

/// Blocks are numbered from the history's beginning, trimmed ones included.
#[derive(Default)]
pub struct Losses {
    first: usize,
    blocks: VecDeque<Position>,
    groups: VecDeque<Position>,
}

impl Losses {
    /// Notes a change in the last block or in a new one. `since` is the position that wrote the value which it overwrote.
    #[inline]
    pub fn add(&mut self, block: usize, since: Option<Position>) {
        let since = since.unwrap_or(Position(u64::MAX));
        let lower = |list: &mut VecDeque<Position>, index: usize| match list.get_mut(index) {
            Some(oldest) => *oldest = since.min(*oldest),
            None => list.push_back(since),
        };
        lower(&mut self.blocks, block - self.first);
        lower(&mut self.groups, block / GROUP - self.first / GROUP);
    }

    /// Forgets the blocks before this one.
    pub fn trim(&mut self, first: usize) {
        self.blocks.drain(..first - self.first);
        self.groups.drain(..first / GROUP - self.first / GROUP);
        self.first = first;
    }

    /// The first block from `block` on that overwrote a value from `position` or before.
    #[inline]
    pub fn next(&self, mut block: usize, position: Position) -> Option<usize> {
        while *self.blocks.get(block - self.first)? > position {
            let is_group_later = self.groups[block / GROUP - self.first / GROUP] > position;
            block = if is_group_later { (block / GROUP + 1) * GROUP } else { block + 1 };
        }
        Some(block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_blocks_that_overwrote_an_old_enough_value_are_found() {
        let mut losses = Losses::default();
        for block in 0..1000 {
            losses.add(block, None);
            losses.add(block, Some(Position(if block % 300 == 7 { 1 } else { block as u64 })));
        }
        losses.trim(100);
        let found = std::iter::successors(losses.next(100, Position(101)), |block| {
            losses.next(block + 1, Position(101))
        });
        assert_eq!(found.collect::<Vec<_>>(), [100, 101, 307, 607, 907]);
    }
}
