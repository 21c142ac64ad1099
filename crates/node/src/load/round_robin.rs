//! Deficit round robin: queues take turns, and each is served for about the same time in a round.

use slab::Slab;
use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;
use zonedb_model::FastMap;

/// How long one queue is served at its turn. A queue that takes longer misses turns until it has made up for it.
pub const QUANTUM: Duration = Duration::from_micros(250);

/// What a [`RoundRobin`] needs to know about its queues.
pub trait Queue: Default {
    fn is_empty(&self) -> bool;
}

/// One queue for each key that has work waiting, or that has yet to make up for a long turn.
pub struct RoundRobin<K, Q> {
    /// Each queue with its key, and the time that it has used beyond the turns that it has had.
    queues: Slab<(K, Q, Duration)>,
    /// These two hold indexes into `queues`, so that giving a turn takes no lookup by key.
    by_key: FastMap<K, usize>,
    turns: VecDeque<usize>,
}

impl<K, Q> Default for RoundRobin<K, Q> {
    fn default() -> Self {
        Self { queues: Slab::new(), by_key: FastMap::default(), turns: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> RoundRobin<K, Q> {
    /// The queue for `key`. A new one waits for all the others, unless `goes_first` says otherwise of their number.
    pub fn queue(&mut self, key: K, goes_first: impl FnOnce(usize) -> bool) -> &mut Q {
        let index = *self.by_key.entry(key).or_insert_with(|| {
            let index = self.queues.insert((key, Q::default(), Duration::ZERO));
            if goes_first(self.turns.len()) {
                self.turns.push_front(index)
            } else {
                self.turns.push_back(index)
            }
            index
        });
        &mut self.queues[index].1
    }

    /// Calls `work` on the next queue that has work, and charges that queue the time that it returns.
    pub fn serve(&mut self, mut work: impl FnMut(&mut Q) -> Duration) {
        let mut has_served = false;
        while !has_served && let Some(&index) = self.turns.front() {
            let (key, queue, used) = &mut self.queues[index];
            if *used < QUANTUM && !queue.is_empty() {
                *used += work(queue);
                has_served = true;
            }
            if *used >= QUANTUM || queue.is_empty() {
                *used = used.saturating_sub(QUANTUM);
                self.turns.pop_front();
                if queue.is_empty() && used.is_zero() {
                    self.by_key.remove(key);
                    self.queues.remove(index);
                } else {
                    self.turns.push_back(index);
                }
            }
        }
    }

    /// The queues in the order of their turns.
    pub fn iter(&self) -> impl Iterator<Item = &Q> + Clone {
        self.turns.iter().map(|index| &self.queues[*index].1)
    }
}
