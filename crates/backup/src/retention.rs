//! Deleting what has expired.
//!
//! An agent deletes only from the timeline that it writes. A copy of a world can pass for its restart, so any earlier timeline
//! may be another world's only backup. Only an operator deletes from those, by a plan that can be shown first.

use crate::dependencies::succeeded;
use crate::location::Timeline;
use crate::{Backup, Location, Result, Store};
use std::time::Duration;
use zonedb_format::backup::objects::{self, KEEP, OLDEST, SEGMENTS_A_GROUP, number_in};
use zonedb_model::{TimelineId, Timestamp};

/// What pruning deletes from one timeline.
#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    /// The timeline's id.
    pub timeline: TimelineId,
    /// Its id, its period and its nodes' addresses, in words.
    pub description: String,
    /// Its oldest moment afterwards, unless it loses them all.
    pub keeps_from: Option<Timestamp>,
    /// How many objects go.
    pub objects: usize,
    /// The first segment that stays.
    first: u64,
}

/// What has expired in a timeline, by name.
#[derive(Default)]
struct Expired {
    /// Nothing in these is needed.
    folders: Vec<String>,
    segments: Vec<String>,
}

impl Backup<'_> {
    /// Records an agent's retention, which is the default for pruning and bounds the losses that count as gaps.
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
        self.expire_before(self.first_needed(keep)?)
    }

    /// The first segment that is needed to restore the last `keep` of the time that the backup covers.
    fn first_needed(&self, keep: Duration) -> Result<u64> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else { return Ok(self.first) };
        let oldest = self.newest_where(|it| it.covered.saturating_add(keep) <= newest.covered)?;
        Ok(match oldest.filter(|it| it.first_segment > self.first) {
            Some(oldest) if succeeded(self.read_dependencies(&oldest))? => oldest.first_segment,
            _ => self.first,
        })
    }

    /// Deletes the segments before `first`, and the bases that need them.
    fn expire_before(&mut self, first: u64) -> Result<usize> {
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
        let Expired { folders, segments } = self.expired_before(self.first)?;
        let mut count = segments.len();
        self.store.delete(segments)?;
        for folder in folders {
            count += self.store.delete_folder(&folder)?;
        }
        Ok(count)
    }

    fn expired_before(&self, first: u64) -> Result<Expired> {
        let is_expired = |name: &String| number_in(name).is_some_and(|number| number < first);
        let mut expired = Expired::default();
        for group in self.store.list(objects::LOG)? {
            let Some(start) = number_in(&group).map(|it| it.saturating_mul(SEGMENTS_A_GROUP)) else {
                continue;
            };
            if start.saturating_add(SEGMENTS_A_GROUP) <= first {
                expired.folders.push(group);
            } else if start < first {
                expired.segments.extend(self.store.list(&group)?.into_iter().filter(is_expired));
            }
        }
        expired.folders.extend(self.store.list(objects::BASES)?.into_iter().filter(is_expired));
        Ok(expired)
    }
}

impl Timeline<'_> {
    fn is_restorable(&self) -> Result<bool> {
        self.newest().map_or(Ok(false), |newest| succeeded(self.backup.read_dependencies(&newest)))
    }

    /// The cut that keeps the segments from `first` on, unless it would change nothing.
    fn cut_before(&self, first: u64) -> Result<Option<Cut>> {
        let backup = &self.backup;
        let Expired { folders, segments } = backup.expired_before(first)?;
        if folders.is_empty() && segments.is_empty() {
            return Ok(None);
        }
        let listed = folders.iter().map(|folder| Ok(backup.store.list(folder)?.len()));
        let kept = |it: &objects::Landmark| it.first_segment >= first;
        let next = backup.newest_where(|it| !kept(it))?.map_or(first, |it| first.max(it.segment + 1));
        Ok(Some(Cut {
            timeline: backup.timeline(),
            description: self.describe()?,
            keeps_from: backup.first_whole(next)?.map(|(time, _)| time),
            objects: segments.len() + listed.sum::<Result<usize>>()?,
            first,
        }))
    }
}

impl Location<'_> {
    /// The longest retention that an agent has had for any timeline that is left, if one has been recorded.
    pub fn longest_keep(&self) -> Result<Option<Duration>> {
        let keeps = self.readable().into_iter().map(|it| it.backup.longest_keep());
        Ok(keeps.collect::<Result<Vec<_>>>()?.into_iter().max().filter(|it| !it.is_zero()))
    }

    /// What the timelines have beyond the last `keep` of the time that they all cover, newest first. It changes nothing.
    /// A timeline goes whole only if a later one is intact. It fails if the history forks, since the other world may need them.
    pub fn plan_pruning(&self, keep: Duration) -> Result<Vec<Cut>> {
        self.check_is_unforked()?;
        let (mut cuts, mut covered, mut is_succeeded) = (Vec::new(), Duration::ZERO, false);
        for (index, timeline) in self.chain.iter().enumerate() {
            let backup = &timeline.backup;
            let first = match is_succeeded && covered >= keep {
                // This takes the whole of its last group.
                true => {
                    backup.first.max((backup.last.unwrap_or_default() + 1).next_multiple_of(SEGMENTS_A_GROUP))
                }
                false => backup.first_needed(keep.saturating_sub(covered))?,
            };
            cuts.extend(timeline.cut_before(first)?);
            covered += timeline.covered();
            is_succeeded = is_succeeded
                || covered >= keep && index + 1 < self.chain.len() && timeline.is_restorable()?;
        }
        Ok(cuts)
    }

    /// Carries out a plan. It may be killed at any point, and a new plan then has the rest.
    pub fn prune(&mut self, cuts: &[Cut]) -> Result<()> {
        for cut in cuts.iter().rev() {
            for it in self.chain.iter_mut().filter(|it| it.backup.timeline() == cut.timeline) {
                it.backup.expire_before(cut.first)?;
            }
        }
        Ok(())
    }
}
