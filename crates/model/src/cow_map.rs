//! A hash map that is cheap to clone, however large it is, so that a shard can be frozen without stopping its thread.
//!
//! A small map is one plain table, which a clone copies. A large one shares its table with its clones. While it does, each
//! entry that changes is copied to an overlay. Once the clones are gone, each write moves a few entries back.

use crate::{FastMap, FastSet, shrink_if_sparse};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::hash_map::Entry;
use std::fmt;
use std::hash::Hash;
use std::sync::Arc;

/// A map of this many entries is large. To copy them takes about a quarter of a millisecond.
const LARGE: usize = 4096;
/// A write moves this many entries back from the overlay, beside its own.
const MERGED_PER_WRITE: usize = 2;

/// A copy-on-write map. Its order depends on what was done to it, and on when its clones were dropped.
#[derive(Clone)]
pub struct CowMap<K, V> {
    /// All the entries of a small map, or the overlay of a large one.
    own: FastMap<K, V>,
    base: Option<Box<Base<K, V>>>,
}

#[derive(Clone)]
struct Base<K, V> {
    table: Arc<FastMap<K, V>>,
    /// The keys for which the overlay counts instead of `table`. A key that the overlay lacks has been removed.
    overlaid: FastSet<K>,
    /// The same keys, as a stack. To take keys one at a time from a set would search it from the start each time.
    to_merge: Vec<K>,
    /// How many of those keys `table` has.
    hidden: usize,
}

impl<K: Copy + Eq + Hash, V: Clone> Base<K, V> {
    /// Returns the table in which to change this key. That table has the key's entry, if there is one.
    #[inline]
    fn table_for<'a>(&'a mut self, key: K, overlay: &'a mut FastMap<K, V>) -> &'a mut FastMap<K, V> {
        if Arc::strong_count(&self.table) > 1 {
            self.copy_out(key, overlay);
            return overlay;
        }
        if !self.to_merge.is_empty() {
            self.to_merge.push(key);
            self.merge(1 + MERGED_PER_WRITE, overlay);
        }
        Arc::make_mut(&mut self.table)
    }

    #[cold]
    fn copy_out(&mut self, key: K, overlay: &mut FastMap<K, V>) {
        if self.overlaid.insert(key) {
            self.to_merge.push(key);
            if let Some(value) = self.table.get(&key) {
                overlay.insert(key, value.clone());
                self.hidden += 1;
            }
        }
    }

    /// Moves the top `count` keys of `to_merge` back from the overlay. It first copies the table if that is shared.
    #[cold]
    fn merge(&mut self, count: usize, overlay: &mut FastMap<K, V>) {
        let table = Arc::make_mut(&mut self.table);
        let keys = self.to_merge.drain(self.to_merge.len().saturating_sub(count)..);
        for key in keys.filter(|key| self.overlaid.remove(key)) {
            let old = match overlay.remove(&key) {
                Some(value) => table.insert(key, value),
                None => table.remove(&key),
            };
            self.hidden -= usize::from(old.is_some());
        }
        if self.overlaid.is_empty() {
            (*overlay, self.overlaid, self.to_merge) = Default::default();
        }
    }
}

impl<K: Copy + Eq + Hash, V: Clone> CowMap<K, V> {
    pub fn len(&self) -> usize {
        self.own.len() + self.base.as_ref().map_or(0, |base| base.table.len() - base.hidden)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let table = match &self.base {
            Some(base) if !base.overlaid.contains(key) => &base.table,
            _ => &self.own,
        };
        table.get(key)
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let base = self
            .base
            .iter()
            .flat_map(|base| base.table.iter().filter(|(key, _)| !base.overlaid.contains(key)));
        self.own.iter().chain(base)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.table_for(*key).get_mut(key)
    }

    #[inline]
    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.table_for(key).entry(key)
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.table_for(key).insert(key, value)
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let table = self.table_for(*key);
        shrink_if_sparse(table);
        table.remove(key)
    }

    /// Sets or removes a value, and returns the one before.
    #[inline]
    pub fn put(&mut self, key: K, value: Option<V>) -> Option<V> {
        match value {
            Some(value) => self.insert(key, value),
            None => self.remove(&key),
        }
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Returns all the entries as one table. It copies them if a clone shares them.
    pub fn into_table(mut self) -> FastMap<K, V> {
        let Some(mut base) = self.base else { return self.own };
        base.merge(usize::MAX, &mut self.own);
        Arc::unwrap_or_clone(base.table)
    }

    #[inline]
    fn table_for(&mut self, key: K) -> &mut FastMap<K, V> {
        if self.own.len() >= LARGE && self.base.is_none() {
            *self = std::mem::take(&mut self.own).into();
        }
        match &mut self.base {
            Some(base) => base.table_for(key, &mut self.own),
            None => &mut self.own,
        }
    }
}

impl<K, V> From<FastMap<K, V>> for CowMap<K, V> {
    #[cold]
    fn from(table: FastMap<K, V>) -> Self {
        if table.len() < LARGE {
            return Self { own: table, base: None };
        }
        let base =
            Base { table: table.into(), overlaid: FastSet::default(), to_merge: Vec::new(), hidden: 0 };
        Self { own: FastMap::default(), base: Some(base.into()) }
    }
}

impl<K, V> Default for CowMap<K, V> {
    fn default() -> Self {
        Self { own: FastMap::default(), base: None }
    }
}

impl<K: Copy + Eq + Hash, V: Clone> std::ops::Index<&K> for CowMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Copy + Eq + Hash, V: Clone + PartialEq> PartialEq for CowMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.iter().all(|(key, value)| other.get(key) == Some(value))
    }
}

impl<K: Copy + Eq + Hash + fmt::Debug, V: Clone + fmt::Debug> fmt::Debug for CowMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<K: Copy + Eq + Hash + Serialize, V: Clone + Serialize> Serialize for CowMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Eq + Hash + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for CowMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        FastMap::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use proptest::prelude::*;
    use std::rc::Rc;

    proptest! {
        #[test]
        fn a_map_and_its_clones_behave_like_plain_maps(
            size in LARGE - 8..LARGE + 8,
            steps in prop::collection::vec((0..8, LARGE - 16..LARGE + 16, any::<u8>()), 0..120),
        ) {
            let mut plain: FastMap<_, _> = (0..size).map(|key| (key, 0)).collect();
            let (mut map, mut clones) = (CowMap::from(plain.clone()), Vec::new());
            for (step, key, value) in steps.into_iter().chain([(0, 0, 0), (1, 0, 0)]) {
                let set = |old: &mut u8| std::mem::replace(old, value);
                match step {
                    0 => clones.push((map.clone(), plain.clone())),
                    1 => for (clone, plain) in clones.drain(..) {
                        prop_assert!(codec::decode(&codec::encode(&clone)).as_ref() == Ok(&plain));
                        prop_assert!(clone.into_table() == plain);
                    },
                    2 | 3 => prop_assert_eq!(map.remove(&key), plain.remove(&key)),
                    4 => prop_assert_eq!(map.get_mut(&key).map(set), plain.get_mut(&key).map(set)),
                    5 => prop_assert_eq!(map.get(&key), plain.get(&key)),
                    _ => prop_assert_eq!(map.insert(key, value), plain.insert(key, value)),
                }
                prop_assert_eq!(map.len(), plain.len());
            }
        }
    }

    #[test]
    fn a_large_map_copies_only_the_entries_that_change_while_it_has_a_clone() {
        let (value, mut map) = (Rc::new(()), CowMap::default());
        (0..3 * LARGE).for_each(|key| _ = map.insert(key, value.clone()));
        let copies = || Rc::strong_count(&value) - 1 - 3 * LARGE;
        for _ in 0..2 {
            let clone = map.clone();
            assert_eq!(copies(), 0);
            (0..100).for_each(|key| _ = map.get_mut(&key));
            assert_eq!(copies(), 100);
            drop(clone);
            (0..100 / MERGED_PER_WRITE).for_each(|_| _ = map.get_mut(&LARGE));
            assert_eq!(copies(), 0);
        }
    }
}
