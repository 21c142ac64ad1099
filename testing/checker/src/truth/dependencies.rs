//! What each shard needs of the others, worked out from the moves and row messages themselves.
//!
//! The dependencies that transactions state are what servers go by. If they were too low, a checker that
//! believed them would agree with the servers, so they are not read here. Only those of a starting
//! feed snapshot are, since its past is not in the record.

use super::{Held, History, Kind, Timeline};
use zonedb_model::{FastMap, Frontier, Position, RowId, ShardId, Stamp};
use zonedb_protocol::At;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// This row arrived, and had once left the other shard.
    Arrival(RowId),
    /// This row was released, and arrived in the other shard.
    Release(RowId),
    RowMessage,
    /// It used this version of the shared tables, or is a step towards it.
    Version,
    FeedSnapshot,
}

#[derive(Clone, Copy)]
pub struct Dependency {
    /// The transaction that has the need.
    pub since: At,
    pub of: At,
    pub reason: Reason,
}

/// For each other shard, the dependencies that were higher than all before them.
pub type Dependencies = FastMap<ShardId, Vec<Dependency>>;

pub fn work_out(history: &History) -> Vec<Dependencies> {
    let mut all = Vec::new();
    of_arrivals(history, &mut all);
    for timeline in history.timelines() {
        of_releases(history, timeline, &mut all);
        of_row_messages(history, timeline, &mut all);
        of_versions(history, timeline, &mut all);
        all.extend(timeline.log.start.outline.dependencies.iter().map(|(shard, position)| Dependency {
            since: timeline.at(timeline.base),
            of: At { shard, position },
            reason: Reason::FeedSnapshot,
        }));
    }
    all.sort_by_key(|dependency| dependency.since.position);
    let mut by_shard = vec![Dependencies::default(); history.setting.shard_count()];
    for dependency in all {
        let rising = by_shard[usize::from(dependency.since.shard.0)].entry(dependency.of.shard).or_default();
        if rising.last().is_none_or(|last| last.of.position < dependency.of.position) {
            rising.push(dependency);
        }
    }
    by_shard
}

/// Stamps put a row's hops in order even where some went through shards that are not in the record.
fn of_arrivals(history: &History, all: &mut Vec<Dependency>) {
    let mut hops: Vec<(RowId, Stamp, At, Kind)> = Vec::new();
    for timeline in history.timelines() {
        let crossings = timeline.edits.iter().filter(|edit| edit.kind != Kind::Local);
        hops.extend(
            crossings
                .map(|edit| (edit.id, timeline.stamp(edit.position), timeline.at(edit.position), edit.kind)),
        );
    }
    hops.sort_unstable_by_key(|(id, stamp, ..)| (*id, *stamp));
    for life in hops.chunk_by(|one, other| one.0 == other.0) {
        let mut trail = Frontier::default();
        for &(id, _, since, kind) in life {
            if let Kind::Depart(_) = kind {
                trail.set(since.shard, since.position);
                continue;
            }
            let others = trail.iter().filter(|(shard, _)| *shard != since.shard);
            all.extend(others.map(|(shard, position)| Dependency {
                since,
                of: At { shard, position },
                reason: Reason::Arrival(id),
            }));
        }
    }
}

fn of_releases(history: &History, timeline: &Timeline, all: &mut Vec<Dependency>) {
    let released = timeline
        .versions
        .iter()
        .filter(|version| version.bound().is_some() && version.until <= timeline.last());
    for version in released {
        if let Some(landed) = history.landing(Held { timeline, version }) {
            all.push(Dependency {
                since: timeline.at(version.until),
                of: landed.at(),
                reason: Reason::Release(version.id),
            });
        }
    }
}

/// A row message that chases its row may pass between the same two shards more than once.
fn of_row_messages(history: &History, timeline: &Timeline, all: &mut Vec<Dependency>) {
    let mut passes = FastMap::<_, usize>::default();
    for &(row_message, shard, taken) in &timeline.row_messages_taken {
        let pass = passes.entry((row_message, shard)).or_default();
        let sendings = history
            .timeline(shard)
            .and_then(|source| source.row_messages_sent.get(&(row_message, timeline.shard)));
        if let Some(&position) = sendings.and_then(|sendings| sendings.get(*pass)) {
            all.push(Dependency {
                since: timeline.at(taken),
                of: At { shard, position },
                reason: Reason::RowMessage,
            });
        }
        *pass += 1;
    }
}

fn of_versions(history: &History, timeline: &Timeline, all: &mut Vec<Dependency>) {
    let shard = history.setting.grid.shared_shard();
    let dependency = |since, position| Dependency {
        since: timeline.at(since),
        of: At { shard, position },
        reason: Reason::Version,
    };
    if timeline.shard == shard {
        // A change is staged before it is applied, so two loads in a row are steps of one change.
        let steps = timeline.loads.windows(2).filter(|pair| pair[0].next() == pair[1]);
        all.extend(steps.map(|pair| dependency(pair[0], pair[1])));
    } else {
        all.extend(timeline.shared_versions.iter().map(|&(position, version)| dependency(position, version)));
    }
}

impl History {
    /// The dependencies that a shard's log does not state.
    pub(crate) fn unstated_dependencies<'a>(
        &'a self,
        timeline: &'a Timeline,
    ) -> impl Iterator<Item = &'a Dependency> {
        let all = self.dependencies[usize::from(timeline.shard.0)].values().flatten();
        all.filter(|it| timeline.stated_dependency(it.of.shard, it.since.position) < it.of.position)
    }

    /// The dependencies that a frontier does not meet.
    pub(crate) fn unmet_dependencies<'a>(
        &'a self,
        frontier: &'a Frontier,
    ) -> impl Iterator<Item = &'a Dependency> {
        let unmet = |(shard, position): (ShardId, Position), (other, reached): (ShardId, Position)| {
            let rising = self.dependencies.get(usize::from(shard.0))?.get(&other)?;
            let first_beyond =
                rising.get(rising.partition_point(|dependency| dependency.of.position <= reached))?;
            (first_beyond.since.position <= position).then_some(first_beyond)
        };
        frontier.iter().flat_map(move |one| frontier.iter().filter_map(move |other| unmet(one, other)))
    }
}
