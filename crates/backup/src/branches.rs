//! The branches of a timeline.
//!
//! A clone of running machines has its original's timeline, so only its logs can show whether it has all that is stored. Once
//! they are trimmed, it looks like a world whose agent has been away. The agent then closes the stored timeline, and goes on in
//! a new one, from which alone it deletes. That is a *branch*, and the timeline that the nodes name is its *trunk*.
//!
//! The directory knows nothing of branches. Readers put them into each lineage, as if the world had restarted with every
//! transaction, and then treat them like any timeline.

use crate::{Backup, Result, Store};
use zonedb_format::backup::TimelineStart;
use zonedb_format::backup::objects::{LINEAGE, Lineage};
use zonedb_model::{Stamp, TimelineId};

/// The id of a branch exceeds that of its trunk by less than this.
const BRANCHES_MAX: u64 = 1 << 20;

/// The id of the branch that follows a timeline. Agents that race choose the same, so one of them stands by.
pub(crate) fn next_branch(timeline: TimelineId) -> TimelineId {
    TimelineId(timeline.0 + 1)
}

/// The ids of a store's folders, in order. Timeline 0 has no folder.
pub(crate) fn listed_ids(store: &dyn Store) -> Result<Vec<TimelineId>> {
    let mut ids = Vec::from_iter(store.list("")?.iter().filter_map(|name| name.parse().ok().map(TimelineId)));
    ids.retain(|id| *id != TimelineId::NONE);
    ids.sort_unstable();
    Ok(ids)
}

/// The timeline that the nodes were in.
pub(crate) fn trunk_of(lineage: &Lineage) -> Option<TimelineId> {
    lineage.starts.last().map(|start| start.id)
}

/// The trunk and those of its branches that are in the store, oldest first. A branch counts even if it has lost its lineage.
pub(crate) fn family(store: &dyn Store, listed: &[TimelineId], trunk: TimelineId) -> Result<Vec<TimelineId>> {
    let mut family = vec![trunk];
    for &id in listed.iter().filter(|id| **id > trunk && id.0 - trunk.0 < BRANCHES_MAX) {
        let Some(backup) = Backup::find(store, id)? else { continue };
        let is_branch = backup.read(LINEAGE)?.map_or(true, |lineage| trunk_of(&lineage) == Some(trunk));
        family.extend(is_branch.then_some(id));
    }
    Ok(family)
}

/// Adds a start to the lineage of timeline `own` for each branch on the way to it. `branches` has each with its trunk, in order.
pub(crate) fn add_branches(lineage: &mut Lineage, own: TimelineId, branches: &[(TimelineId, TimelineId)]) {
    let own_trunk = trunk_of(lineage);
    let mut starts = Vec::new();
    let pass_through = |starts: &mut Vec<TimelineStart>, trunk: TimelineId, last: TimelineId| {
        let mut parent = trunk;
        for &(_, id) in branches.iter().filter(|(its, id)| *its == trunk && *id <= last) {
            starts.push(TimelineStart { id, parent, floor: Stamp(u64::MAX) });
            parent = id;
        }
        parent
    };
    for start in &lineage.starts {
        let parent = pass_through(&mut starts, start.parent, TimelineId(u64::MAX));
        starts.push(TimelineStart { parent, ..*start });
    }
    own_trunk.into_iter().for_each(|trunk| _ = pass_through(&mut starts, trunk, own));
    lineage.starts = starts;
}
