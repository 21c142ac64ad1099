//! A hash map on which no step takes long, however large it is: not a clone, not growth, and not a slice of a walk.
//!
//! A small map is one plain table, which a clone copies. A large one is cut into segments by its keys' hashes (extendible
//! hashing), so it grows by splitting one segment, and a [`Walk`] can go on from any hash. A segment shares its table with
//! its clones. While it does, each entry that changes is copied to an overlay. Once the clones are gone, each write moves
//! a few entries back.

mod segment;

use crate::{FastMap, Seeded, shrink_if_sparse};
use segment::Segment;
use serde::de::{MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;

/// A map of this many entries is large. To copy them takes about a quarter of a millisecond.
const LARGE: usize = 4096;
/// A segment is split before it has more than this many entries, which fill a table of 8,192 slots.
const SEGMENT_MAX: usize = 7168;
/// Consecutive keys fill all segments in step. So each has a limit of its own, which is lower by up to so many bits' worth.
const STAGGER_BITS: u32 = 10;
/// Each key has a place, which is so many bits of its hash.
const PLACE_BITS: u32 = 32;
/// Segments of this depth grow instead, which takes billions of entries.
const DEPTH_MAX: u32 = 20;

thread_local! {
    static ENTRIES_PASSED: Cell<usize> = const { Cell::new(0) };
}

/// How many entries this thread's maps have walked over or copied since the last call. Tests bound a turn's work by it.
pub fn take_entries_passed() -> usize {
    ENTRIES_PASSED.take()
}

fn count_passed(entries: usize) {
    ENTRIES_PASSED.set(ENTRIES_PASSED.get().wrapping_add(entries));
}

/// A table uses the lowest bits of a hash and the highest seven, so these are from the middle.
#[inline]
fn place_of(key: &impl Hash) -> u64 {
    u64::from((Seeded.hash_one(key) >> 24) as u32)
}

/// How far a walk over a map has come. It meets once each key that is in the map throughout, whatever else changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Walk(u64);

impl Walk {
    pub const START: Self = Self(0);
    pub const OVER: Self = Self(1 << PLACE_BITS);

    #[inline]
    pub fn is_over(self) -> bool {
        self == Self::OVER
    }
}

impl Default for Walk {
    fn default() -> Self {
        Self::OVER
    }
}

/// A copy-on-write map. Its order depends on what was done to it, and on when its clones were dropped.
#[derive(Clone)]
pub struct CowMap<K, V> {
    /// All the entries, unless the map is large.
    small: FastMap<K, V>,
    large: Option<Box<Large<K, V>>>,
}

#[derive(Clone)]
struct Large<K, V> {
    segments: Vec<Segment<K, V>>,
    /// The index of the segment for each value of a place's first `depth` bits.
    directory: Vec<u32>,
    depth: u32,
}

impl<K: Copy + Eq + Hash, V: Clone> Large<K, V> {
    /// Empty, with room for about so many entries.
    fn for_entries(count: usize) -> Self {
        let depth = count.div_ceil(SEGMENT_MAX * 3 / 4).next_power_of_two().ilog2().min(DEPTH_MAX);
        let directory = Vec::from_iter(0..1 << depth);
        let segments = directory.iter().map(|_| Segment::new(roomy_table(), depth)).collect();
        Self { segments, directory, depth }
    }

    #[inline]
    fn index_at(&self, place: u64) -> usize {
        self.directory[(place >> (PLACE_BITS - self.depth)) as usize] as usize
    }

    #[inline]
    fn table_for(&mut self, key: K) -> &mut FastMap<K, V> {
        let place = place_of(&key);
        let mut index = self.index_at(place);
        if self.segments[index].len()
            >= SEGMENT_MAX - ((index as u32).reverse_bits() >> (32 - STAGGER_BITS)) as usize
        {
            self.split(place);
            index = self.index_at(place);
        }
        self.segments[index].table_for(key)
    }

    /// Splits the segment that has this place.
    #[cold]
    fn split(&mut self, place: u64) {
        let index = self.index_at(place);
        let depth = self.segments[index].depth + 1;
        if depth > DEPTH_MAX {
            return;
        }
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|index| [*index; 2]).collect();
            self.depth = depth;
        }
        let old = std::mem::replace(&mut self.segments[index], Segment::new(FastMap::default(), depth));
        count_passed(old.len());
        let mut halves = [roomy_table(), roomy_table()];
        let half_of = |key: &K| (place_of(key) >> (PLACE_BITS - depth) & 1) as usize;
        old.drain(|_, _| true, |key, value| _ = halves[half_of(&key)].insert(key, value));
        let [lower, upper] = halves.map(|half| Segment::new(half, depth));
        let slots = 1 << (self.depth - depth);
        let first = (place >> (PLACE_BITS - depth) | 1) as usize * slots;
        self.directory[first..first + slots].fill(self.segments.len() as u32);
        self.segments[index] = lower;
        self.segments.push(upper);
    }
}

fn roomy_table<K, V>() -> FastMap<K, V> {
    FastMap::with_capacity_and_hasher(SEGMENT_MAX, Seeded)
}

impl<K: Copy + Eq + Hash, V: Clone> CowMap<K, V> {
    fn segments(&self) -> &[Segment<K, V>] {
        self.large.as_ref().map_or(&[], |large| &large.segments)
    }

    pub fn len(&self) -> usize {
        self.small.len() + self.segments().iter().map(Segment::len).sum::<usize>()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.small.is_empty() && self.segments().iter().all(|segment| segment.len() == 0)
    }

    /// Whether a clone shares its entries, and does not copy them.
    pub fn is_large(&self) -> bool {
        self.large.is_some()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.large {
            Some(large) => large.segments[large.index_at(place_of(key))].get(key),
            None => self.small.get(key),
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// All the entries. On a node's thread, use [`Self::slice`] instead.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        count_passed(self.len());
        self.small.iter().chain(self.segments().iter().flat_map(Segment::iter))
    }

    /// The next entries of a walk, which are about `most` or fewer. There may be none although the walk is not over.
    pub fn slice<'a>(
        &'a self,
        walk: &mut Walk,
        most: usize,
    ) -> impl Iterator<Item = (&'a K, &'a V)> + use<'a, K, V> {
        let start = walk.0;
        let large = self.large.as_ref().filter(|_| !walk.is_over());
        let segment = large.map(|large| &large.segments[large.index_at(start)]);
        let (count, depth) = segment.map_or((self.small.len(), 0), |it| (it.len(), it.depth));
        let width = Walk::OVER.0 >> depth;
        let step = width.div_ceil(count.div_ceil(most.max(1)).max(1) as u64);
        let end = (start + step).min(start - start % width + width).min(Walk::OVER.0);
        *walk = Walk(end);
        count_passed(count);
        let entries = self.small.iter().chain(segment.into_iter().flat_map(Segment::iter));
        entries.filter(move |(key, _)| end - start == width || (start..end).contains(&place_of(key)))
    }

    /// All the entries in the order of their keys, for a map that is stored or shown in that order.
    pub fn sorted(&self) -> BTreeMap<&K, &V>
    where
        K: Ord,
    {
        self.iter().collect()
    }

    /// Serializes it as `sorted` has it.
    pub fn serialize_sorted<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>
    where
        K: Ord + Serialize,
        V: Serialize,
    {
        self.sorted().serialize(serializer)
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
        let (old, is_empty) = (table.remove(key), table.is_empty());
        if is_empty && old.is_some() && self.is_large() {
            self.become_small_if_sparse();
        }
        old
    }

    /// Segments are never joined, so this is how a map that has been emptied gives back their memory.
    #[cold]
    fn become_small_if_sparse(&mut self) {
        if self.len() < LARGE / 4 {
            *self = self.iter().map(|(key, value)| (*key, value.clone())).collect();
        }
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

    /// Its entries, for a reader that takes one segment at a time.
    pub fn into_segments(self) -> Segments<K, V> {
        Segments(self.large.map_or_else(|| vec![Segment::new(self.small, 0)], |large| large.segments))
    }

    #[inline]
    fn table_for(&mut self, key: K) -> &mut FastMap<K, V> {
        if self.small.len() >= LARGE {
            self.become_large();
        }
        match &mut self.large {
            Some(large) => large.table_for(key),
            None => &mut self.small,
        }
    }

    #[cold]
    fn become_large(&mut self) {
        let segments = vec![Segment::new(std::mem::take(&mut self.small), 0)];
        self.large = Some(Box::new(Large { segments, directory: vec![0], depth: 0 }));
    }

    fn for_entries(count: usize) -> Self {
        if count < LARGE {
            Self { small: FastMap::with_capacity_and_hasher(count, Seeded), large: None }
        } else {
            Self { small: FastMap::default(), large: Some(Box::new(Large::for_entries(count))) }
        }
    }
}

/// What is left of a map that is being taken apart.
pub struct Segments<K, V>(Vec<Segment<K, V>>);

impl<K: Copy + Eq + Hash, V: Clone> Segments<K, V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives away the `wanted` entries of the next segment. Returns how many it has looked at.
    pub fn drain_next(&mut self, wanted: impl Fn(&K, &V) -> bool, take: impl FnMut(K, V)) -> usize {
        let Some(segment) = self.0.pop() else { return 0 };
        let count = segment.len();
        count_passed(count);
        segment.drain(wanted, take);
        count
    }
}

impl<K: Copy + Eq + Hash, V: Clone> FromIterator<(K, V)> for CowMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let entries = entries.into_iter();
        let mut map = Self::for_entries(entries.size_hint().0);
        entries.for_each(|(key, value)| _ = map.insert(key, value));
        map
    }
}

impl<K, V> Default for CowMap<K, V> {
    fn default() -> Self {
        Self { small: FastMap::default(), large: None }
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

impl<'de, K: Copy + Eq + Hash + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for CowMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(MapVisitor(PhantomData))
    }
}

struct MapVisitor<K, V>(PhantomData<(K, V)>);

impl<'de, K: Copy + Eq + Hash + Deserialize<'de>, V: Clone + Deserialize<'de>> Visitor<'de>
    for MapVisitor<K, V>
{
    type Value = CowMap<K, V>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        // A damaged length must not take much memory, so a large map gets its room only as its entries come.
        let mut map = CowMap::for_entries(entries.size_hint().unwrap_or(0).min(LARGE));
        while let Some((key, value)) = entries.next_entry()? {
            map.insert(key, value);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::segment::MERGED_PER_WRITE;
    use super::*;
    use crate::codec;
    use proptest::prelude::*;
    use std::rc::Rc;

    fn drained(map: CowMap<usize, u8>) -> FastMap<usize, u8> {
        let (mut segments, mut all) = (map.into_segments(), FastMap::default());
        while !segments.is_empty() {
            segments.drain_next(|_, _| true, |key, value| assert!(all.insert(key, value).is_none()));
        }
        all
    }

    proptest! {
        #[test]
        fn a_map_and_its_clones_behave_like_plain_maps(
            edge in prop::sample::select(vec![LARGE, SEGMENT_MAX]),
            size in 8..24usize,
            steps in prop::collection::vec((0..8, 0..32usize, any::<u8>()), 0..120),
        ) {
            let mut plain: FastMap<_, _> = (0..edge - 16 + size).map(|key| (key, 0)).collect();
            let (mut map, mut clones) = (CowMap::default(), Vec::new());
            plain.iter().for_each(|(key, value)| _ = map.insert(*key, *value));
            for (step, key, value) in steps.into_iter().chain([(0, 0, 0), (1, 0, 0)]) {
                let (key, set) = (edge - 16 + key, |old: &mut u8| std::mem::replace(old, value));
                match step {
                    0 => clones.push((map.clone(), plain.clone())),
                    1 => for (clone, plain) in clones.drain(..) {
                        let bytes = codec::encode(&clone);
                        prop_assert!(codec::decode(&bytes).as_ref() == Ok(&plain));
                        prop_assert!(codec::decode(&bytes).as_ref() == Ok(&clone));
                        prop_assert!(drained(clone) == plain);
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
            // It has two segments, and a write merges only in its own.
            (0..2 * 100 / MERGED_PER_WRITE).for_each(|key| _ = map.get_mut(&(LARGE + key)));
            assert_eq!(copies(), 0);
        }
    }

    #[test]
    fn a_walk_goes_on_in_a_map_that_has_become_small() {
        let (mut map, mut walk) = (CowMap::from_iter((0..100_000).map(|key| (key, ()))), Walk::START);
        let mut met =
            Vec::from_iter(map.slice(&mut walk, usize::MAX).map(|(key, ())| *key).filter(|key| *key < 20));
        (20..100_000).for_each(|key| _ = map.remove(&key));
        assert!(!map.is_large());
        met.extend(map.slice(&mut walk, usize::MAX).map(|(key, ())| *key));
        met.sort_unstable();
        assert!(walk.is_over() && met.into_iter().eq(0..20));
    }

    #[test]
    fn a_walk_meets_each_lasting_key_once_while_the_map_grows_shrinks_and_is_cloned() {
        for (lasting, most) in [(10, 1), (3000, 100), (40_000, 1000), (40_000, usize::MAX)] {
            let mut map = CowMap::from_iter((0..lasting).map(|key| (key, ())));
            let (mut walk, mut met, mut next, mut clone) = (Walk::START, Vec::new(), lasting, None);
            while !walk.is_over() {
                let slice = Vec::from_iter(map.slice(&mut walk, most).map(|(key, ())| *key));
                assert!(slice.len() <= most.saturating_mul(2).clamp(8, SEGMENT_MAX), "{}", slice.len());
                met.extend(slice.into_iter().filter(|key| *key < lasting));
                clone = clone.xor(Some(map.clone()));
                for _ in 0..if next < 5 * lasting { lasting / 4 } else { 0 } {
                    map.insert(next, ());
                    map.remove(&(next & !3).max(lasting));
                    next += 1;
                }
            }
            met.sort_unstable();
            assert!(met.into_iter().eq(0..lasting));
            assert_eq!(map.slice(&mut walk, most).count(), 0);
        }
    }
}
