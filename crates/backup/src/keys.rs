//! Giving a restored world keys beyond those of its past, and as far as may be apart from those of other restored worlds.
//!
//! A shard mints its keys by counting, and has a range of counts to itself. In a founded world that is all there are. A
//! restore is given a part of what its backup's world has left: the first gets half, the second a sixth, the third a
//! twelfth, and so on. So the ranges of any two worlds in a family are apart, however they are related, if each world has
//! one backup. Two backups of one world do not know of each other and give out the same ranges, so a restored world begins
//! at a random place in its range.

use crate::{Backup, Error, Location, Restored, Result};
use std::ops::Range;
use zonedb_format::backup::objects::{self, number_in};
use zonedb_model::{HistoryId, Key, ShardId, Timestamp};
use zonedb_shard::Shard;

/// A restored shard skips this many keys beyond the last that the backup knows of, because the world that it is copied
/// from may have minted more.
const KEYS_SKIPPED: u64 = 1 << 28;
/// How many keys one shard can ever mint. Its last one stands for the zone itself.
const KEYS_A_SHARD: u64 = Key::FIRST_MINTED / ShardId::LIMIT as u64 - 1;

/// The part of `left` for the restore with this number, which counts from 0.
fn part(left: Range<u64>, number: u64) -> Range<u64> {
    let border = |number: u64| left.end - (left.end - left.start) / number.saturating_add(1);
    border(number)..border(number.saturating_add(1))
}

impl Restored {
    /// Does for a world from data folders what [`Location::skip_used_keys`] does for the first restore from a backup.
    ///
    /// Nothing says how far a shard that was given up as `empty` had counted. It is taken to have been as far as any other
    /// shard, and beyond every key of its own that a row still has.
    pub fn skip_salvaged_keys(&mut self, empty: &[ShardId]) {
        self.add_shared_shard();
        let mut used = Vec::from_iter(self.shards.iter().map(Shard::minted));
        let most = used.iter().copied().max().unwrap_or_default();
        empty.iter().for_each(|shard| used[usize::from(shard.0)] = most);
        for key in zonedb_shard::rows_at_cut(&self.shards).map(|row| row.id.key()) {
            if let Some(minter) = key.minter().filter(|minter| empty.contains(minter)) {
                let count = &mut used[usize::from(minter.0)];
                *count = key.minted_count(minter).map_or(*count, |before| (before + 1).max(*count));
            }
        }
        if let Some(limit) = self.shards.iter().filter_map(Shard::key_limit).max() {
            empty.iter().for_each(|shard| self.shards[usize::from(shard.0)].give_keys(0..limit));
        }
        self.give_keys(used, 0);
    }

    /// A shared shard that was added later would count from 0.
    fn add_shared_shard(&mut self) {
        let grid = self.world.grid;
        if self.shards.len() == grid.zone_count() && grid.zone_count() < ShardId::LIMIT {
            self.shards.push(Shard::new(grid.shared_shard(), grid));
        }
    }

    /// Gives each shard the range of the restore with this number, beyond the count that it has `used`.
    fn give_keys(&mut self, used: Vec<u64>, number: u64) {
        let mut is_used_up = false;
        for (shard, used) in self.shards.iter_mut().zip(used) {
            shard.inherit_keys(self.world.history);
            let own = shard.key_limit().unwrap_or(KEYS_A_SHARD);
            let has_room = used + KEYS_SKIPPED < own;
            let start = used + KEYS_SKIPPED.min(KEYS_A_SHARD.saturating_sub(used) / 2);
            shard.give_keys(part(start..if has_room { own } else { KEYS_A_SHARD.max(start) }, number));
            is_used_up |= !has_room;
        }
        self.warnings.extend(is_used_up.then(|| {
            "the old world has used up its own range of keys. This one mints no key that the backup knows of, but may \
             mint those of a world that was restored from an earlier backup"
                .to_owned()
        }));
        let room = |shard: &Shard| Some(shard.key_limit()?.saturating_sub(shard.minted()));
        let fewest = self.shards.iter().filter_map(room).min().filter(|keys| *keys < KEYS_SKIPPED);
        self.warnings.extend(fewest.map(|keys| {
            format!(
                "a shard of this world has only {keys} keys to itself. Beyond those it may mint the keys of another \
                 restored world"
            )
        }));
    }

    /// Moves each shard's counter to a random place in the first quarter of the range that [`Location::skip_used_keys`] gave it.
    /// It takes nothing from the last `KEYS_SKIPPED` keys of a range, so the warning of a small one stays true.
    pub fn scatter_keys(&mut self, random: u64) {
        for shard in &mut self.shards {
            let Some(limit) = shard.key_limit() else { continue };
            let spare = limit.saturating_sub(shard.minted() + KEYS_SKIPPED) / 4;
            // The same fraction in every shard keeps their counts close, which a later restore makes use of.
            let skipped = (u128::from(spare) * u128::from(random)) >> u64::BITS;
            shard.give_keys(shard.minted() + skipped as u64..limit);
        }
    }
}

impl Location<'_> {
    /// Moves every shard's counter of minted keys beyond all that the old world and other restores may have used.
    /// Returns the number of this restore, for [`Location::reserve_keys`]. It fails only if the store does.
    ///
    /// It adds the shared shard if the world has none, because one that was added later would count from 0.
    pub fn skip_used_keys(&self, restored: &mut Restored) -> Result<u64> {
        let earlier = self.store.list(objects::RESTORES)?;
        let number = earlier.iter().filter_map(|name| number_in(name)).max().map_or(0, |last| last + 1);
        restored.add_shared_shard();
        let mut used = vec![0; restored.shards.len()];
        for backup in self.backups() {
            used = backup
                .used_keys(restored)?
                .into_iter()
                .zip(used)
                .map(|(one, other)| one.max(other))
                .collect();
            backup.mention_unreadable(&mut restored.warnings);
        }
        restored.give_keys(used, number);
        Ok(number)
    }

    /// Records in the backup that a world is about to begin with the keys that [`Location::skip_used_keys`] gave it.
    /// That `world` has a random id, which tells this restore's record from any other's.
    pub fn reserve_keys(&self, number: u64, restored_to: Timestamp, world: HistoryId) -> Result<()> {
        let name = format!("{}/{number:06}", objects::RESTORES);
        match self.store.claim(&name, objects::encode(&name, self.cluster(), &(restored_to, world)))? {
            true => Ok(()),
            false => {
                Err(Error::Unusable("another restore from this backup has just begun: run this again".into()))
            }
        }
    }
}

impl Backup<'_> {
    /// By shard: a count that it had not passed by the end of this timeline.
    fn used_keys(&self, restored: &Restored) -> Result<Vec<u64>> {
        let counts = |shards: &[Shard]| Vec::from_iter(shards.iter().map(Shard::minted));
        let (number, catalog) =
            self.first_catalog((self.first..=self.last.unwrap_or_default()).rev())?.unzip();
        // A load can take a count any distance ahead, so an earlier catalog is no substitute for one that may be intact.
        if let Some((name, error)) =
            self.unreadable().range(objects::segment_name(number.unwrap_or_default())..).next()
        {
            return Err(Error::Store(format!(
                "`{name}` says which keys the old world has used. Run this again, or delete that object if the fault lasts ({error})"
            )));
        }
        let then = counts(&restored.shards);
        let most = then.iter().copied().fold(catalog.as_ref().map_or(0, |it| it.minted), u64::max);
        // The catalog has only the greatest count. That will do for every shard, unless one is far ahead, as a loaded key
        // can put it. The others are then judged by the newest moment.
        let is_uneven = then.iter().any(|count| count + KEYS_SKIPPED < most);
        let newest = catalog.and_then(|it| it.newest).filter(|it| is_uneven && it.time != restored.time);
        let later =
            self.newest_passing(newest, |it| Ok(counts(&self.rebuild(it)?.shards)))?.unwrap_or_default();
        if self.check_all_were_read().is_err() {
            // That may not have been the newest moment.
            return Ok(vec![most; then.len()]);
        }
        let used = |(index, count): (usize, &u64)| {
            most.min(count.max(later.get(index).unwrap_or(count)) + KEYS_SKIPPED)
        };
        Ok(then.iter().enumerate().map(used).collect())
    }
}
