//! Which timelines are an agent's own to delete from.
//!
//! A whole copy of a world has all of that world's history, so nothing that the world has stored can tell the copy from a
//! restart. But only a restart runs on the same data folders. Each timeline therefore records its folders, and an agent takes
//! another timeline for its own only if they have one in common. Whatever is unknown, lost or late leaves a timeline alone.

use crate::location::Timeline;
use crate::{Backup, Location, Result, Store};
use std::collections::BTreeSet;
use zonedb_format::backup::objects::{self, FOLDERS, folder_name};
use zonedb_format::backup::{DataFolder, Survey};
use zonedb_model::TimelineId;

/// The folders of the nodes that are in this timeline. A copy's agent may also reach the original's nodes.
pub(crate) fn folders_in(
    surveys: &[Survey],
    timeline: Option<TimelineId>,
) -> impl Iterator<Item = &DataFolder> {
    surveys.iter().filter(move |it| it.timeline == timeline).filter_map(|it| it.folder.as_deref())
}

/// Those of a chain of timelines, newest first, that have run on one of these folders, or on one of a later such timeline's.
pub(crate) fn own_timelines(chain: &[Timeline], folders: Vec<String>) -> Result<BTreeSet<TimelineId>> {
    let (mut folders, mut own) = (BTreeSet::from_iter(folders), BTreeSet::new());
    for Timeline { backup, .. } in chain {
        let its = backup.store.list(FOLDERS)?;
        if its.iter().any(|name| folders.contains(name)) {
            own.insert(backup.timeline());
            folders.extend(its);
        }
    }
    Ok(own)
}

impl Backup<'_> {
    /// Records the data folders that the surveys name for this timeline. Repeat it now and then, since nodes are replaced.
    pub fn record_folders(&self, surveys: &[Survey]) -> Result<()> {
        let known = self.store.list(FOLDERS)?;
        let mut new =
            folders_in(surveys, Some(self.timeline())).map(folder_name).filter(|it| !known.contains(it));
        new.try_for_each(|name| self.store.put(&name, objects::encode(&name, self.cluster(), &())))
    }
}

impl Location<'_> {
    pub(crate) fn own_timelines(&self) -> Result<BTreeSet<TimelineId>> {
        own_timelines(&self.chain, self.chain[0].backup.store.list(FOLDERS)?)
    }

    /// The earlier timelines that have moments, and that the chosen one's agent will never expire.
    pub fn left_alone(&self) -> Result<Vec<TimelineId>> {
        let (own, kept) = (self.own_timelines()?, self.chain[1..].iter().filter(|it| it.newest().is_some()));
        Ok(kept.map(|it| it.backup.timeline()).filter(|id| !own.contains(id)).collect())
    }
}
