//! A queue of numbered items that keeps count of its bytes.

use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use zonedb_model::Seq;

pub trait Weighed {
    fn weight(&self) -> usize;
}

/// A queue that numbers its items from 1, and knows their size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Queue<T> {
    items: VecDeque<T>,
    /// How many have left the front.
    done: u64,
    bytes: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), done: 0, bytes: 0 }
    }
}

impl<T: Weighed> Queue<T> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn front(&self) -> Option<&T> {
        self.items.front()
    }

    pub fn next_seq(&self) -> Seq {
        Seq(self.done + self.items.len() as u64 + 1)
    }

    /// The number of the last item that has left the front, or 0.
    pub fn last_removed(&self) -> Seq {
        Seq(self.done)
    }

    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.items.get(usize::try_from(seq.0.checked_sub(self.done + 1)?).ok()?)
    }

    pub fn after(&self, seq: Seq) -> impl Iterator<Item = &T> {
        let skipped = seq.0.saturating_sub(self.done).min(self.items.len() as u64);
        self.items.range(skipped as usize..)
    }

    /// Each item must keep its weight.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.items.iter_mut()
    }

    pub fn push(&mut self, item: T) {
        self.bytes += item.weight();
        self.items.push_back(item);
    }

    /// Only for a queue whose items' numbers are not used.
    pub fn push_first(&mut self, item: T) {
        self.bytes += item.weight();
        self.items.push_front(item);
    }

    pub fn undo_push_first(&mut self) {
        self.bytes -= self.items.pop_front().expect("an item was pushed").weight();
    }

    pub fn pop(&mut self) -> Option<T> {
        let item = self.items.pop_front()?;
        // The count comes from a checkpoint, and nothing holds it against the items there.
        self.bytes = self.bytes.saturating_sub(item.weight());
        self.done += 1;
        if self.items.is_empty() {
            // A shard may have a queue to each of thousands, nearly all of them empty.
            self.items = VecDeque::new();
        }
        Some(item)
    }

    pub fn undo_push(&mut self) {
        self.bytes -= self.items.pop_back().expect("an item was pushed").weight();
    }

    pub fn undo_pop(&mut self, item: T) {
        self.bytes += item.weight();
        self.done -= 1;
        self.items.push_front(item);
    }
}
