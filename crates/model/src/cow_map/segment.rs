//! One part of a large [`CowMap`](super::CowMap): a table that clones share, and the changes made while they do.

use crate::{FastMap, FastSet};
use std::hash::Hash;
use std::sync::Arc;

/// A write moves this many entries back from the overlay, beside its own.
pub const MERGED_PER_WRITE: usize = 2;

#[derive(Clone)]
pub struct Segment<K, V> {
    table: Arc<FastMap<K, V>>,
    overlay: Option<Box<Overlay<K, V>>>,
    /// How many leading bits the places of its keys have in common.
    pub depth: u32,
}

#[derive(Clone)]
struct Overlay<K, V> {
    entries: FastMap<K, V>,
    /// The keys for which `entries` counts instead of the table. A key that `entries` lacks has been removed.
    keys: FastSet<K>,
    /// The same keys, as a stack. To take keys one at a time from a set would search it from the start each time.
    to_merge: Vec<K>,
    /// How many of those keys the table has.
    hidden: usize,
}

impl<K: Copy + Eq + Hash, V: Clone> Segment<K, V> {
    pub fn new(table: FastMap<K, V>, depth: u32) -> Self {
        Self { table: table.into(), overlay: None, depth }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.overlay.as_ref().map_or(self.table.len(), |it| self.table.len() - it.hidden + it.entries.len())
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.overlay {
            Some(overlay) if overlay.keys.contains(key) => overlay.entries.get(key),
            _ => self.table.get(key),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let shown = self
            .table
            .iter()
            .filter(|(key, _)| self.overlay.as_ref().is_none_or(|it| !it.keys.contains(key)));
        self.overlay.iter().flat_map(|overlay| &overlay.entries).chain(shown)
    }

    /// Returns the table in which to change this key. That table has the key's entry, if there is one.
    #[inline]
    pub fn table_for(&mut self, key: K) -> &mut FastMap<K, V> {
        if Arc::strong_count(&self.table) > 1 {
            return self.copy_out(key);
        }
        if self.overlay.is_some() {
            self.merge(key);
        }
        Arc::make_mut(&mut self.table)
    }

    #[cold]
    fn copy_out(&mut self, key: K) -> &mut FastMap<K, V> {
        let overlay = self.overlay.get_or_insert_with(|| {
            let (entries, keys, to_merge, hidden) = Default::default();
            Box::new(Overlay { entries, keys, to_merge, hidden })
        });
        if overlay.keys.insert(key) {
            overlay.to_merge.push(key);
            if let Some(value) = self.table.get(&key) {
                overlay.entries.insert(key, value.clone());
                overlay.hidden += 1;
            }
        }
        &mut overlay.entries
    }

    /// Moves this key and a few others back from the overlay.
    #[cold]
    fn merge(&mut self, key: K) {
        let Some(overlay) = &mut self.overlay else { return };
        let table = Arc::make_mut(&mut self.table);
        let others = overlay.to_merge.drain(overlay.to_merge.len().saturating_sub(MERGED_PER_WRITE)..);
        for key in others.chain([key]).filter(|key| overlay.keys.remove(key)) {
            let old = match overlay.entries.remove(&key) {
                Some(value) => table.insert(key, value),
                None => table.remove(&key),
            };
            overlay.hidden -= usize::from(old.is_some());
        }
        self.overlay.take_if(|overlay| overlay.keys.is_empty());
    }

    /// Gives away the entries that are `wanted`. It copies them only if a clone shares them, or has done so lately.
    pub fn drain(self, wanted: impl Fn(&K, &V) -> bool, mut take: impl FnMut(K, V)) {
        if self.overlay.is_none() && Arc::strong_count(&self.table) == 1 {
            let entries = Arc::unwrap_or_clone(self.table).into_iter();
            entries.filter(|(key, value)| wanted(key, value)).for_each(|(key, value)| take(key, value));
        } else {
            self.iter()
                .filter(|(key, value)| wanted(key, value))
                .for_each(|(key, value)| take(*key, value.clone()));
        }
    }
}
