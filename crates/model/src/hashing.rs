//! The hash of the tables that every crate uses.
//!
//! Players choose many of the keys in them. One who could compute the hash could choose keys that all collide, and make
//! each lookup read the whole table. So a server draws a secret seed when it starts. A process that draws none, such as
//! the simulator, gets a fixed one, and the order of its tables repeats from run to run.

use foldhash::SharedSeed;
use foldhash::fast::FoldHasher;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, Hash};
use std::sync::OnceLock;

/// A map whose order depends only on what was done to it and on the process's seed.
pub type FastMap<K, V> = HashMap<K, V, Seeded>;
pub type FastSet<K> = HashSet<K, Seeded>;

/// Gives back the memory of a large map that has lost most of its entries. That moves fewer of them than its growth did.
#[inline]
pub fn shrink_if_sparse<K: Eq + Hash, V>(map: &mut FastMap<K, V>) {
    const SMALL: usize = 512;
    if map.capacity() > SMALL + 8 * map.len() {
        map.shrink_to(2 * map.len());
    }
}

static SEED: OnceLock<Seed> = OnceLock::new();

struct Seed(u64, SharedSeed);

impl Seed {
    fn new([first, second]: [u64; 2]) -> Self {
        Self(first, SharedSeed::from_u64(second))
    }

    #[inline]
    fn hasher(&self) -> FoldHasher<'_> {
        FoldHasher::with_seed(self.0, &self.1)
    }
}

/// Gives this process's tables a secret seed. Returns false, and changes nothing, if anything has been hashed already.
#[must_use]
pub fn seed_tables(random: [u64; 2]) -> bool {
    SEED.set(Seed::new(random)).is_ok()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Seeded;

impl BuildHasher for Seeded {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        // The first digits of pi. Any number with many bits set would do.
        SEED.get_or_init(|| Seed::new([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344])).hasher()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, RowId, TableId};
    use std::hash::{Hash, Hasher};

    /// The largest number of the keys that want one place in a table with `PLACES` places.
    fn fullest_place(keys: &[RowId], hash: impl Fn(RowId) -> u64) -> usize {
        let mut counts = vec![0; PLACES as usize];
        keys.iter().for_each(|&key| counts[(hash(key) % PLACES) as usize] += 1);
        counts.into_iter().max().unwrap()
    }

    const PLACES: u64 = 1024;

    #[test]
    fn keys_that_collide_under_one_seed_are_spread_under_another() {
        let under = |random| {
            let seed = Seed::new(random);
            move |key: RowId| {
                let mut hasher = seed.hasher();
                key.hash(&mut hasher);
                hasher.finish()
            }
        };
        let known = under([0x9e37_79b9_7f4a_7c15, 0xf135_7aea_2e62_a9c5]);
        let rows = (0..).map(|key| RowId::new(TableId(3), Key(key)));
        let chosen: Vec<_> = rows.filter(|&row| known(row) % PLACES == 0).take(1000).collect();
        assert_eq!(fullest_place(&chosen, &known), 1000);
        assert!(fullest_place(&chosen, under([0x6a09_e667_f3bc_c908, 0xbb67_ae85_84ca_a73b])) < 10);
    }

    /// Release 0.1 multiplied a key by a fixed number, so a player could work back from the hash that it wanted.
    #[test]
    fn keys_that_were_worked_out_for_the_former_hash_are_spread() {
        const INVERSE: u64 = 0x7814_94a5_5daa_ed0d;
        let table = FastSet::<u64>::default();
        let mut places = vec![0; PLACES as usize];
        for step in 0..1000u64 {
            places[(table.hasher().hash_one((step << 10).wrapping_mul(INVERSE)) % PLACES) as usize] += 1;
        }
        assert!(places.iter().all(|&count| count < 10));
    }

    #[test]
    fn the_seed_stays_once_a_table_has_used_it() {
        let before = Seeded.hash_one(7u64);
        assert!(!seed_tables([1, 2]));
        assert_eq!(Seeded.hash_one(7u64), before);
    }
}
