//! Beginning a timeline in a store, or finding where to continue it.

use crate::branches::{family, listed_ids, next_branch};
use crate::replay::{Culprit, Failure};
use crate::store::Folder;
use crate::{Backup, Error, Inspection, Result, Store};
use std::collections::BTreeSet;
use zonedb_format::backup::objects::{self, Catalog, Landmark, Lineage};
use zonedb_format::backup::{Survey, Tip};
use zonedb_format::map::Map;
use zonedb_model::{HistoryId, TimelineId, Timestamp};

/// Where an [`Agent`](crate::Agent) takes up a backup.
pub struct Resumption {
    pub(crate) timeline: TimelineId,
    /// The timeline that the nodes name. `timeline` is that or a branch of it.
    pub(crate) trunk: TimelineId,
    pub(crate) next_segment: u64,
    pub(crate) catalog: Catalog,
    /// The newest moment that can be restored. The catalog names a later one if the store has lost objects.
    pub(crate) restorable: Option<Timestamp>,
    /// The last point of an earlier timeline, while this one has none.
    pub(crate) predecessor: Option<Landmark>,
    /// By shard: where the logs of earlier timelines end, while this one has no point.
    pub(crate) earlier_tips: Vec<Option<Tip>>,
}

impl Resumption {
    /// The timeline that the agent will write.
    pub fn timeline(&self) -> TimelineId {
        self.timeline
    }

    /// Takes up the timeline that the nodes' surveys name, or its last branch, or a new branch if that is closed.
    /// It builds on nothing that `inspection` has found damaged.
    /// It is `None` while the logical clock does not run, or while a new timeline's start is in no survey.
    pub fn find(
        root: &dyn Store,
        map: &Map,
        surveys: &[Survey],
        inspection: &mut Inspection,
    ) -> Result<Option<Self>> {
        let cluster = map.world.history;
        check_store(root, cluster)?;
        let Some((trunk, lineage)) = lineage_of(map, surveys) else { return Ok(None) };
        let (starts, listed) = (&lineage.starts, listed_ids(root)?);
        let mut earlier = family(root, &listed, trunk)?;
        let mut timeline = earlier.pop().expect("a family has its trunk");
        if is_closed(root, timeline)? {
            earlier.push(timeline);
            timeline = next_branch(timeline);
            inspection.damaged.clear();
        }
        let store = Folder { root, timeline };
        if Backup::find(root, timeline)?.is_none() {
            store.create(objects::CLUSTER, objects::encode(objects::CLUSTER, cluster, &()))?;
        }
        let mut backup = Backup::open(root, timeline)?;
        backup.damaged.clone_from(&inspection.damaged);
        if let Ok(why) = backup.read::<String>(objects::DIVERGED)? {
            return Err(Error::diverged(timeline, &why));
        }
        if backup.read::<Lineage>(objects::LINEAGE)?.is_err() {
            if starts.is_empty() {
                return Ok(None);
            }
            store.put(objects::LINEAGE, lineage.encode(cluster))?;
        }
        let (tips, bases, gaps, world) = (Vec::new(), Vec::new(), Vec::new(), map.world.clone());
        let empty = Catalog { world, tips, bases, log_bytes: 0, newest: None, gaps, gap_count: 0, minted: 0 };
        let mut catalog = backup.catalog()?.unwrap_or(empty);
        if !backup.is_log_whole()? {
            // The log is still copied from its tips, which proves that the world has all that is stored.
            catalog.bases.clear();
        }
        // Only the last catalog says where the stored logs end.
        backup.check_all_were_read()?;
        let mut restorable =
            backup.newest_passing(catalog.newest, |it| match backup.find_dependencies(it) {
                // The agent is about to store the present game again.
                Err(Failure::Flaw(_, Culprit::Game(_))) => Ok(it.time),
                found => found.map(|()| it.time),
            })?;
        let (mut predecessor, mut parents) = (None, starts.iter().rev().map(|start| start.parent));
        // An earlier agent may have stored some of this timeline's logs, and no base.
        let is_unbased = catalog.newest.is_none() && catalog.bases.is_empty();
        let mut earlier_tips = if is_unbased { catalog.tips.clone() } else { Vec::new() };
        while catalog.newest.is_none() && predecessor.is_none() {
            if earlier.is_empty() {
                let Some(parent) = parents.next() else { break };
                earlier = family(root, &listed, parent)?;
            }
            let Some(backup) = Backup::find(root, earlier.pop().expect("it is not empty"))? else { continue };
            let Some(last) = backup.catalog()? else { continue };
            // A timeline that ended early may not have taken up every shard's log.
            earlier_tips.resize(earlier_tips.len().max(last.tips.len()), None);
            earlier_tips.iter_mut().zip(&last.tips).for_each(|(tip, older)| *tip = tip.or(*older));
            if last.newest.is_some() {
                (predecessor, restorable) = (last.newest, backup.newest_listed(&last)?);
                (catalog.gaps, catalog.gap_count) = (last.gaps, last.gap_count);
            }
        }
        inspection.damaged.clear();
        let next_segment = backup.last.map_or(0, |last| last + 1).max(backup.first);
        Ok(Some(Self { timeline, trunk, next_segment, catalog, restorable, predecessor, earlier_tips }))
    }
}

/// Whether an agent has closed the timeline, so that none may add to it.
fn is_closed(root: &dyn Store, timeline: TimelineId) -> Result<bool> {
    let Some(backup) = Backup::find(root, timeline)? else { return Ok(false) };
    Ok(backup.catalog()?.is_some_and(|it| it.is_closed()))
}

/// The timeline that the surveys name, and where it comes from.
fn lineage_of(map: &Map, surveys: &[Survey]) -> Option<(TimelineId, Lineage)> {
    let best = surveys.iter().max_by_key(|it| (it.timeline, it.starts.len()))?;
    let holders = BTreeSet::from_iter(map.groups().flat_map(|(_, placement)| placement.nodes()));
    // A copy's agent may also reach the original's nodes.
    let own = || surveys.iter().filter(|it| it.timeline == best.timeline);
    let heard = || own().filter_map(|it| it.address.clone());
    // For a moment after a copy has started, its map still has the original's addresses.
    let addresses = match heard().all(|address| map.nodes.values().any(|it| it.address == address)) {
        true => holders.iter().filter_map(|id| map.nodes.get(id)).map(|it| it.address.clone()).collect(),
        false => heard().collect(),
    };
    let (starts, log_ends) = (best.starts.clone(), best.log_ends.clone());
    Some((best.timeline?, Lineage { starts, addresses, log_ends }))
}

/// Fails unless the store is empty or holds a backup of this cluster, and keeps an object from being created twice.
fn check_store(root: &dyn Store, cluster: HistoryId) -> Result<()> {
    use objects::{BASES, CLUSTER, COMMANDS, GAMES, LOG, NEWEST, OLDEST, PARTIAL, RESTORES};
    let (refuse, object) = (|why: String| Err(Error::Unusable(why)), objects::encode(CLUSTER, cluster, &()));
    if Backup::find(root, TimelineId::NONE)?.is_none() {
        // A mistyped location may be public, and the retention may delete whatever is named like a part of a backup.
        let expected =
            [BASES, CLUSTER, COMMANDS, GAMES, LOG, NEWEST, OLDEST, PARTIAL, RESTORES, "lost+found"];
        for name in
            root.list("")?.iter().filter(|it| !it.starts_with('.') && !expected.contains(&it.as_str()))
        {
            let timeline = name.parse().map_or(Ok(None), |id| Backup::find(root, TimelineId(id)))?;
            if timeline.is_none_or(|it| it.cluster() != cluster) {
                return refuse(format!(
                    "that place holds `{name}`, and no backup of this cluster: give an empty folder or prefix"
                ));
            }
        }
        root.create(CLUSTER, object.clone())?;
    }
    let stored = Backup::open(root, TimelineId::NONE)?.cluster();
    if stored != cluster {
        return refuse(format!(
            "that place holds a backup of another cluster ({stored}), and this one is {cluster}. A restored world is a new \
             cluster: give it an empty folder or prefix"
        ));
    }
    // The first write may only replace a lost object. A store that ignores the condition writes the same bytes again.
    let object = root.get(CLUSTER)?.unwrap_or(object);
    let create = || match root.create(CLUSTER, object.clone()) {
        // An agent must be able to start there, in order to delete what has expired.
        Err(error) if error.is_full() => Ok(false),
        other => other,
    };
    if create()? && create()? {
        return refuse(
            "the store does not honour conditional writes (If-None-Match), so two agents could overwrite each other's \
             objects: use a store that does"
                .into(),
        );
    }
    Ok(())
}
