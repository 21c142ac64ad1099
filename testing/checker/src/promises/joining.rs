//! The shards that a stream's queries come to after its frontier. A gateway needs their past too.

use crate::stream::Step;
use crate::truth::{Cut, Held, Lens, QueryBinding, Shape, Timeline};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::{ShardId, Stamp};

/// A select's aim at a logical timestamp, with no shard earlier than the client has it.
fn aim_at(from: &Cut, lens: &Lens, stamp: Stamp) -> Option<QueryBinding> {
    let mut frontier = from.history.frontier_by_stamp(stamp);
    from.frontier.iter().for_each(|(shard, position)| frontier.raise(shard, position));
    Some(lens.query_binding(&from.history.cut(&frontier)?))
}

/// S6. The shards that join the client's frontier by what has committed before this frame, each with the logical
/// timestamp of the change that brings it in.
pub fn joining_shards(step: &Step) -> BTreeMap<ShardId, Stamp> {
    let (stream, history) = (step.stream, step.stream.history);
    let grid = &history.setting.grid;
    let mut shards = BTreeMap::new();
    let Some(from) = &stream.cut else { return shards };
    let lacked = from.shards().iter().filter(|(timeline, had)| *had < timeline.last());
    let Some(first) = lacked.map(|(timeline, had)| timeline.stamp(had.next())).min() else { return shards };
    let has_committed = |timeline: &Timeline, position| {
        let commits = &timeline.log.commit_times;
        let commit = commits.get(commits.partition_point(|(last, _)| *last < position));
        commit.is_none_or(|(_, committed)| *committed <= step.now)
    };
    let stands_after = |Held { timeline, version }: Held, since| {
        version.ended_by().is_none_or(|edit| timeline.stamp(timeline.edit(edit).position) >= since)
            && has_committed(timeline, version.from)
    };
    let places = |it: Held| it.version.bound().map(|(to, _)| to).into_iter().chain([it.timeline.shard]);
    let mut join = |shard, stamp: Stamp| {
        if !stream.frontier.contains(shard) {
            shards.entry(shard).and_modify(|it: &mut Stamp| *it = stamp.min(*it)).or_insert(stamp);
        }
    };
    for (lens, start) in
        stream.watches.values().flat_map(|(watch, query_bindings)| watch.lenses().iter().zip(query_bindings))
    {
        let (mut rows, mut owners) = (BTreeSet::new(), BTreeSet::new());
        let mut query_bindings = BTreeMap::from([(Stamp(0), start.clone())]);
        while let Some((aimed, query_binding)) = query_bindings.pop_first() {
            let since = aimed.max(first);
            for id in lens.anchors(&query_binding).filter(|id| rows.insert(*id)) {
                // A row that a column has come to name is traced back from where it is now, by way of its home.
                let is_traced = aimed > Stamp(0);
                if is_traced {
                    join(grid.home(id.key()), since);
                }
                let had = from.row(id).filter(|_| !is_traced).map(|it| it.stamp()).unwrap_or_default();
                let is_read = lens.columns_read(&query_binding).any(|(row, _)| row == id);
                for it in
                    history.life(id).into_iter().filter(|it| it.stamp() >= had && stands_after(*it, since))
                {
                    let stamp = it.stamp().max(since);
                    places(it).for_each(|shard| join(shard, if is_traced { since } else { stamp }));
                    let is_centre = lens.centre(&query_binding) == Some(id);
                    let zones = lens.centred_on(it.version.location().filter(|_| is_centre)).zones(grid);
                    zones.into_iter().for_each(|zone| join(zone, stamp));
                    let end = it.version.ended_by().map(|edit| it.timeline.edit(edit));
                    if let Some(deletion) =
                        end.filter(|edit| edit.after().is_none() && it.version.bound().is_none())
                        && has_committed(it.timeline, deletion.position)
                    {
                        join(grid.home(id.key()), it.timeline.stamp(deletion.position));
                    }
                    if is_read {
                        query_bindings
                            .extend(aim_at(from, lens, stamp).map(|query_binding| (stamp, query_binding)));
                    }
                }
            }
            if let Shape::OwnedBy(owner) = *lens.shape(&query_binding)
                && owners.insert(owner)
            {
                let owned = history.timelines().flat_map(|timeline| {
                    timeline.owned_by(owner).map(move |version| Held { timeline, version })
                });
                for it in owned.filter(|it| stands_after(*it, since)) {
                    places(it).for_each(|shard| join(shard, it.stamp().max(since)));
                }
            }
        }
    }
    shards
}
