//! Deleting what has expired.
//!
//! An agent deletes only from [its own world's timelines](crate::ownership). It keeps an earlier one for as long as that
//! one's agents would have, unless the operator has since shortened the retention or the store is full.

use crate::dependencies::succeeded;
use crate::location::{Timeline, fork};
use crate::ownership::{folders_in, own_timelines};
use crate::resumption::lineage_of;
use crate::{Backup, Location, Result, Store};
use std::time::Duration;
use zonedb_format::backup::Survey;
use zonedb_format::backup::objects::{self, CLUSTER, KEEP, OLDEST, folder_name, number_in, segment_name};
use zonedb_format::map::Map;

impl Backup<'_> {
    /// Records an agent's retention, which the agents of later timelines will honour.
    pub fn record_keep(&self, keep: Duration) -> Result<()> {
        if keep > self.longest_keep()? {
            self.store.put(KEEP, objects::encode(KEEP, self.cluster(), &keep))?;
        }
        Ok(())
    }

    pub(crate) fn longest_keep(&self) -> Result<Duration> {
        Ok(self.read(KEEP)?.unwrap_or_default())
    }

    /// Deletes all that is not needed to restore the last `keep` of the time that the backup covers. Returns how many
    /// objects that was. It may be killed at any point. It deletes no point unless a later one that it keeps is intact.
    pub fn prune(&mut self, keep: Duration) -> Result<usize> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else { return Ok(0) };
        let oldest = self.newest_where(|it| it.covered.saturating_add(keep) <= newest.covered)?;
        match oldest.filter(|it| it.first_segment > self.first) {
            Some(oldest) if succeeded(self.read_dependencies(&oldest))? => {
                self.expire_before(oldest.first_segment)
            }
            _ => self.expire_before(self.first),
        }
    }

    /// Deletes the segments before `first`, and the bases that need them.
    pub(crate) fn expire_before(&mut self, first: u64) -> Result<usize> {
        if first <= self.first {
            return self.delete_expired();
        }
        self.first = first;
        let record = || self.store.put(OLDEST, objects::encode(OLDEST, self.cluster(), &first));
        // A full store has room for the record only afterwards. Until then, readers take the objects for lost.
        let recorded = match record() {
            Err(error) if !error.is_full() => return Err(error),
            other => other,
        };
        let count = self.delete_expired()?;
        recorded.or_else(|_| record()).map(|()| count)
    }

    fn delete_expired(&self) -> Result<usize> {
        let is_expired = |name: &String| number_in(name).is_some_and(|number| number < self.first);
        let mut count = 0;
        for group in
            self.store.list(objects::LOG)?.iter().take_while(|group| **group < segment_name(self.first))
        {
            let segments: Vec<_> = self.store.list(group)?.into_iter().filter(is_expired).collect();
            count += segments.len();
            self.store.delete(segments)?;
        }
        for base in self.store.list(objects::BASES)?.into_iter().filter(is_expired) {
            let snapshots = self.store.list(&base)?;
            count += snapshots.len();
            self.store.delete(snapshots)?;
        }
        Ok(count)
    }
}

impl Location<'_> {
    /// Deletes what the world's earlier timelines have beyond the last `keep` of the time that they all cover. It fails,
    /// and deletes nothing, if the history forks, because the other world may need them.
    pub fn expire_earlier(&mut self, keep: Duration) -> Result<()> {
        if !self.chain[0].follows_all(&self.others) {
            return Err(fork(self.chain.iter().chain(&self.others))?);
        }
        let own = self.own_timelines()?;
        let (chosen, earlier) = self.chain.split_first_mut().expect("one has been chosen");
        let was_shortened = chosen.backup.longest_keep()? > keep;
        let is_restorable = || {
            chosen.newest().map_or(Ok(false), |newest| succeeded(chosen.backup.read_dependencies(&newest)))
        };
        let mut covered = chosen.covered();
        for timeline in earlier.iter_mut().filter(|it| own.contains(&it.backup.timeline())) {
            let backup = &mut timeline.backup;
            let keep = match backup.longest_keep()? {
                its if its > keep && !backup.has_expired() && !was_shortened && !is_full(self.store)? => its,
                _ => keep,
            };
            if covered < keep {
                backup.prune(keep.saturating_sub(covered))?;
            } else if backup.has_expired() || is_restorable()? {
                backup.expire_before(backup.last.unwrap_or_default() + 1)?;
            }
            covered += timeline.covered();
        }
        Ok(())
    }
}

/// For a store that is too full for an agent to start in: cuts the surveys' timeline down to its last `keep`, and the
/// world's earlier ones too unless the history forks.
pub fn make_room(store: &dyn Store, map: &Map, surveys: &[Survey], keep: Duration) -> Result<()> {
    let (Some((id, mut lineage)), true) = (lineage_of(map, surveys), is_full(store)?) else { return Ok(()) };
    let mut all = Timeline::all(store)?;
    Timeline::complete(&mut lineage, &all);
    all.sort_by_key(|it| it.distance_to(&lineage));
    let own = own_timelines(&all, folders_in(surveys, Some(id)).map(folder_name).collect())?;
    all.retain(|it| !it.backup.has_expired() && it.backup.cluster() == map.world.history);
    let is_one = all.iter().all(|it| it.backup.timeline() == id || it.distance_to(&lineage).is_some());
    for Timeline { backup, .. } in &mut all {
        if backup.timeline() == id || is_one && own.contains(&backup.timeline()) {
            backup.prune(keep)?;
        }
    }
    Ok(())
}

/// Whether the store refuses a write for lack of room.
fn is_full(store: &dyn Store) -> Result<bool> {
    Ok(store.get(CLUSTER)?.is_some_and(|object| store.put(CLUSTER, object).is_err_and(|it| it.is_full())))
}
