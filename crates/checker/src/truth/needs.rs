//! What each shard needs of the others, worked out from the moves and letters themselves.
//!
//! The needs that transactions state are what gateways wait by. If they were too low, a checker that
//! believed them would agree with the gateway, so they are not read here. Only those of a starting
//! picture are, since its past is not in the record.

use super::{Held, History, Kind, Timeline};
use zonedb_model::{FastMap, Frontier, Position, RowId, ShardId, Stamp};
use zonedb_protocol::At;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// This row arrived, and had once left the other shard.
    Arrival(RowId),
    /// This row was released, and arrived in the other shard.
    Release(RowId),
    Letter,
    /// It used this version of the shared tables, or is a step towards it.
    Version,
    Picture,
}

#[derive(Clone, Copy)]
pub struct Need {
    /// The transaction that has the need.
    pub since: At,
    pub of: At,
    pub reason: Reason,
}

/// For each other shard, the needs that were higher than all before them.
pub type Needs = FastMap<ShardId, Vec<Need>>;

pub fn work_out(history: &History) -> Vec<Needs> {
    let mut all = Vec::new();
    of_arrivals(history, &mut all);
    for timeline in history.timelines() {
        of_releases(history, timeline, &mut all);
        of_letters(history, timeline, &mut all);
        of_versions(history, timeline, &mut all);
        all.extend(timeline.log.start.outline.needs.iter().map(|(shard, position)| Need {
            since: timeline.at(timeline.base),
            of: At { shard, position },
            reason: Reason::Picture,
        }));
    }
    all.sort_by_key(|need| need.since.position);
    let mut by_shard = vec![Needs::default(); history.setting.shard_count()];
    for need in all {
        let rising = by_shard[usize::from(need.since.shard.0)].entry(need.of.shard).or_default();
        if rising.last().is_none_or(|last| last.of.position < need.of.position) {
            rising.push(need);
        }
    }
    by_shard
}

/// Stamps put a row's hops in order even where some went through shards that are not in the record.
fn of_arrivals(history: &History, all: &mut Vec<Need>) {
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
            all.extend(others.map(|(shard, position)| Need {
                since,
                of: At { shard, position },
                reason: Reason::Arrival(id),
            }));
        }
    }
}

fn of_releases(history: &History, timeline: &Timeline, all: &mut Vec<Need>) {
    let released = timeline
        .versions
        .iter()
        .filter(|version| version.bound().is_some() && version.until <= timeline.last());
    for version in released {
        if let Some(landed) = history.landing(Held { timeline, version }) {
            all.push(Need {
                since: timeline.at(version.until),
                of: landed.at(),
                reason: Reason::Release(version.id),
            });
        }
    }
}

/// A letter that chases its row may pass between the same two shards more than once.
fn of_letters(history: &History, timeline: &Timeline, all: &mut Vec<Need>) {
    let mut passes = FastMap::<_, usize>::default();
    for &(letter, shard, taken) in &timeline.letters_taken {
        let pass = passes.entry((letter, shard)).or_default();
        let sendings =
            history.timeline(shard).and_then(|source| source.letters_sent.get(&(letter, timeline.shard)));
        if let Some(&position) = sendings.and_then(|sendings| sendings.get(*pass)) {
            all.push(Need { since: timeline.at(taken), of: At { shard, position }, reason: Reason::Letter });
        }
        *pass += 1;
    }
}

fn of_versions(history: &History, timeline: &Timeline, all: &mut Vec<Need>) {
    let shard = history.setting.grid.shared_shard();
    let need = |since, position| Need {
        since: timeline.at(since),
        of: At { shard, position },
        reason: Reason::Version,
    };
    if timeline.shard == shard {
        // A change is staged before it is applied, so two loads in a row are steps of one change.
        let steps = timeline.loads.windows(2).filter(|pair| pair[0].next() == pair[1]);
        all.extend(steps.map(|pair| need(pair[0], pair[1])));
    } else {
        all.extend(timeline.shared_versions.iter().map(|&(position, version)| need(position, version)));
    }
}

impl History {
    /// The needs that a frontier does not meet.
    pub(crate) fn unmet_needs<'a>(&'a self, frontier: &'a Frontier) -> impl Iterator<Item = &'a Need> {
        let unmet = |(shard, position): (ShardId, Position), (other, reached): (ShardId, Position)| {
            let rising = self.needs.get(usize::from(shard.0))?.get(&other)?;
            let first_beyond = rising.get(rising.partition_point(|need| need.of.position <= reached))?;
            (first_beyond.since.position <= position).then_some(first_beyond)
        };
        frontier.iter().flat_map(move |one| frontier.iter().filter_map(move |other| unmet(one, other)))
    }
}
