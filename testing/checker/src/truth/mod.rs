//! The logs, replayed into every version of every row, and what follows from them.
//!
//! Nothing here looks at a transcript, and nothing here judges: a log that makes no sense is replayed
//! as well as it can be, and left to the audit.

mod conditions;
mod cut;
mod dependencies;
mod lens;
mod owed;
mod plots;
mod span;
mod timeline;
mod walk;

pub(crate) use cut::{Cut, Held};
pub(crate) use dependencies::{Dependency, Reason};
pub(crate) use lens::{Lens, Middle, QueryBinding, Shape};
pub(crate) use owed::{Debt, Due, Verb};
pub(crate) use timeline::{Conclusion, Hook, Kind, Run, Timeline, Version, digest, transactions};

use crate::{Setting, ShardLog};
use dependencies::Dependencies;
use rayon::prelude::*;
use smallvec::SmallVec;
use zonedb_model::{CallId, Frontier, Key, RowId, SessionId, ShardId, Stamp, Timestamp};
use zonedb_protocol::At;

/// The true history of some shards, indexed. Any number of threads may read it.
pub struct History {
    pub(crate) setting: Setting,
    /// By shard.
    timelines: Vec<Option<Timeline>>,
    dependencies: Vec<Dependencies>,
    /// Sorted by call, and then by stamp.
    pub(crate) runs: Vec<Run>,
    /// Sorted by call.
    pub(crate) conclusions: Vec<Conclusion>,
}

impl History {
    pub fn new(setting: &Setting, logs: &[ShardLog]) -> Self {
        let replayed: Vec<_> = logs.par_iter().map(|log| Timeline::replay(log, &setting.grid)).collect();
        let mut timelines: Vec<_> = (0..setting.shard_count()).map(|_| None).collect();
        let mut runs = Vec::with_capacity(replayed.iter().map(|(_, runs)| runs.len()).sum());
        for (timeline, mut its_runs) in replayed {
            runs.append(&mut its_runs);
            let slot = &mut timelines[usize::from(timeline.shard.0)];
            assert!(slot.replace(timeline).is_none(), "a record has one log for each shard");
        }
        runs.par_sort_unstable_by_key(|run| (run.call, run.stamp));
        let mut conclusions: Vec<_> =
            timelines.iter().flatten().flat_map(|it: &Timeline| it.conclusions.clone()).collect();
        conclusions.sort_by_key(|conclusion| conclusion.call);
        let mut history =
            Self { setting: setting.clone(), timelines, dependencies: Vec::new(), runs, conclusions };
        history.dependencies = dependencies::work_out(&history);
        history
    }

    pub(crate) fn timeline(&self, shard: ShardId) -> Option<&Timeline> {
        self.timelines.get(usize::from(shard.0))?.as_ref()
    }

    pub(crate) fn timelines(&self) -> impl Iterator<Item = &Timeline> {
        self.timelines.iter().flatten()
    }

    /// Whether there is a log of every shard.
    pub(crate) fn is_whole(&self) -> bool {
        self.timelines.iter().all(Option::is_some)
    }

    /// Whether each of these positions is within a recorded log.
    pub(crate) fn covers(&self, frontier: &Frontier) -> bool {
        frontier.iter().all(|(shard, position)| {
            self.timeline(shard).is_some_and(|timeline| (timeline.base..=timeline.last()).contains(&position))
        })
    }

    /// How far each shard had got by a time, as its writers' clocks told it.
    pub(crate) fn frontier_at(&self, time: Timestamp) -> Frontier {
        self.timelines().map(|timeline| (timeline.shard, timeline.position_at(time))).collect()
    }

    /// Every shard at its last transaction that is stamped no later than this.
    pub(crate) fn frontier_by_stamp(&self, stamp: Stamp) -> Frontier {
        self.timelines().map(|timeline| (timeline.shard, timeline.position_by_stamp(stamp))).collect()
    }

    /// The last transaction that a frontier has of its zones, and the first that it lacks, by their timestamps.
    pub(crate) fn edges_of(&self, frontier: &Frontier) -> (Option<At>, Option<At>) {
        let zones = frontier.iter().filter(|(shard, _)| *shard != self.setting.grid.shared_shard());
        let had: SmallVec<[_; 4]> = zones.map(|(shard, position)| At { shard, position }).collect();
        let lacked = had.iter().map(|at| At { position: at.position.next(), ..*at });
        let is_recorded = |at: &At| self.time(*at).is_some();
        (
            had.iter().copied().filter(is_recorded).max_by_key(|at| self.stamp(*at)),
            lacked.filter(is_recorded).min_by_key(|at| self.stamp(*at)),
        )
    }

    pub(crate) fn stamp(&self, at: At) -> Stamp {
        self.timeline(at.shard).map_or(Stamp(0), |timeline| timeline.stamp(at.position))
    }

    pub(crate) fn time(&self, at: At) -> Option<Timestamp> {
        self.timeline(at.shard)?.time(at.position)
    }

    /// The runs of a session's calls, by number.
    pub(crate) fn runs_of(&self, caller: Key, session: SessionId) -> &[Run] {
        let before = |number| self.runs.partition_point(|run| run.call < CallId { caller, session, number });
        &self.runs[before(0)..before(u64::MAX)]
    }

    /// The conclusions of a call's exchange, of which there must be at most one.
    pub(crate) fn conclusions_of(&self, call: CallId) -> &[Conclusion] {
        let all = &self.conclusions;
        &all[all.partition_point(|it| it.call < call)..all.partition_point(|it| it.call <= call)]
    }

    /// Every recorded version of a row, in all shards, oldest first. It looks in every log.
    pub(crate) fn life(&self, id: RowId) -> Vec<Held<'_>> {
        let in_each = self
            .timelines()
            .flat_map(|timeline| timeline.versions_of(id).map(move |version| Held { timeline, version }));
        let mut life: Vec<_> = in_each.collect();
        life.sort_by_key(|held| (held.stamp(), held.version.bound().is_none()));
        life
    }
}
