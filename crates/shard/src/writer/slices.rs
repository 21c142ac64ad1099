//! Work that grows with a shard's size, done a slice at a time.
//!
//! A node's shards share one thread, and a turn that takes over half a second costs the node all its writers. So whatever
//! a writer works out from all its rows, timers or records, it does with [`walk`], and puts in order with a [`Sorter`].
//! `shard::walks` says what waits meanwhile.

use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap};
use std::hash::Hash;
use zonedb_model::{CowMap, RowId, Walk};

/// The next entries of a walk, which are about `count` or fewer.
pub fn walk<'a, K: Copy + Eq + Hash, V: Clone>(
    map: &'a CowMap<K, V>,
    walk: &mut Walk,
    count: usize,
) -> Vec<(K, &'a V)> {
    let mut entries = Vec::new();
    while !walk.is_over() && entries.len() * 2 < count {
        entries.extend(map.slice(walk, count - entries.len()).map(|(key, value)| (*key, value)));
    }
    entries
}

/// The next `count` rows of a round over a sorted collection, which `from` reads from a row on. `next` is where the round is.
pub fn go_round<I: Iterator<Item = RowId>>(
    next: &mut RowId,
    count: usize,
    from: impl FnOnce(RowId) -> I,
) -> Vec<RowId> {
    let mut rows = from(*next);
    let slice = rows.by_ref().take(count).collect();
    *next = rows.next().unwrap_or_default();
    slice
}

/// A merge sort that can be interrupted. To insert millions of entries in a tree in their own order takes a quarter of
/// the time that it takes in any other.
pub struct Sorter<T> {
    /// The greatest entry of each sorted run, and the others.
    runs: BinaryHeap<(T, Vec<T>)>,
}

impl<T: Ord> Default for Sorter<T> {
    fn default() -> Self {
        Self { runs: BinaryHeap::new() }
    }
}

impl<T: Ord> Sorter<T> {
    pub fn add(&mut self, mut run: Vec<T>) {
        run.sort_unstable();
        self.runs.extend(run.pop().map(|greatest| (greatest, run)));
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Moves the entries that are `wanted` into a set, and stops after about `count`.
    pub fn pour(&mut self, set: &mut BTreeSet<T>, count: usize, wanted: impl Fn(&T) -> bool) {
        if self.runs.len() == 1 && set.is_empty() {
            let runs = self.runs.drain().flat_map(|(greatest, others)| others.into_iter().chain([greatest]));
            return *set = runs.filter(wanted).collect();
        }
        for _ in 0..count {
            let Some(mut run) = self.runs.peek_mut() else { return };
            let entry = match run.1.pop() {
                Some(next) => std::mem::replace(&mut run.0, next),
                None => PeekMut::pop(run).0,
            };
            if wanted(&entry) {
                set.insert(entry);
            }
        }
    }
}

/// Something large that is no longer needed. To free it takes as long as a walk, so another thread should.
pub type Garbage = Box<dyn Send>;
