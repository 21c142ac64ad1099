//! Asking every node how far each shard has committed, and deciding whether the answers can be trusted.
//!
//! An idle shard and a shard whose replica is cut off both have nothing new to say. This tells them apart as Raft's
//! ReadIndex does: a writer's position counts only if a majority of its voters, asked afresh, are in no later term.
//! No later writer can then have committed anything before the survey began.
//!
//! A moment takes two surveys, one directly after the other. The first says what its cut must have. All that this depends
//! on had been committed when the second began, so the second says what the cut may have.

use super::Confirmed;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::backup::objects::{Base, Limit};
use zonedb_format::backup::{ReplicaSurvey, Survey, Takeover, Tip};
use zonedb_format::map::Issuers;
use zonedb_model::{Moment, NodeId, ShardId, TimelineId};

/// A survey that is waiting for answers.
pub struct OpenSurvey {
    pub ticket: u64,
    pub began: Moment,
    pub deadline: Moment,
    /// The segment that was being filled when it began.
    pub segment: u64,
    /// What the agent's map said by then.
    pub issuers: Issuers,
    /// The bases that were complete by then.
    pub bases: Vec<Base>,
    /// If there was none: the indexes of the shards that had no snapshot in the store yet, if partial points need no more.
    pub without_snapshot: Option<BTreeSet<usize>>,
    /// By shard: how much of the log had been copied by then, and how much an earlier survey and a snapshot had found.
    pub known: Vec<[Tip; 3]>,
    pub answers: BTreeMap<NodeId, Survey>,
    /// By shard: what has been confirmed, which a node's later answer does not undo.
    pub confirmed: BTreeMap<usize, Finding>,
    /// When to ask again for the shards that have just lost their writers.
    pub ask_again: Moment,
    /// An answer has come since the answers were last looked at.
    pub has_news: bool,
    /// The answers of the nodes that are in other timelines.
    pub strangers: BTreeMap<TimelineId, BTreeMap<NodeId, Survey>>,
    /// What the first survey found, if this is the second.
    pub first: Option<Confirmed>,
}

/// What the answers so far say of one shard.
#[derive(Clone, Default)]
pub struct Finding {
    /// The nodes that have a replica: followers first, and the writer last.
    pub holders: Vec<NodeId>,
    /// The furthest that any of them has committed.
    pub committed: Tip,
    /// The same, with its whole logical timestamp.
    pub limit: Limit,
    /// Nothing beyond `committed` was committed before the survey began.
    pub is_confirmed: bool,
    /// That of the confirmed writer.
    pub takeover: Option<Takeover>,
}

impl OpenSurvey {
    /// A node that is not in this timeline counts as knowing nothing. It may be of a copy of the world.
    pub fn take(&mut self, node: NodeId, answer: Survey, timeline: TimelineId) {
        self.answers.insert(node, Survey::default());
        match answer.timeline {
            Some(its) if its == timeline => _ = self.answers.insert(node, answer),
            Some(other) => _ = self.strangers.entry(other).or_default().insert(node, answer),
            None => {}
        }
        self.has_news = true;
    }

    /// Whether the world has gone on in another timeline than this, of which the survey has these findings.
    ///
    /// A node that was cut off while the rest restarted still names it. The next agent takes up the latest timeline that it
    /// meets. That may be a copy's, so it must be a whole world, and this one must be writing nothing.
    pub fn has_left(&self, timeline: TimelineId, own: &[Finding]) -> bool {
        let Some((latest, answers)) = self.strangers.last_key_value() else { return false };
        let is_whole = || findings(answers, own.len()).iter().all(|it| it.is_confirmed);
        self.answers.values().all(|it| it.timeline.is_none())
            || *latest > timeline && own.iter().all(|it| !it.is_confirmed) && is_whole()
    }

    /// By shard, for at least `shard_count` shards. Every answer was given after the survey began, so any of them may be combined.
    pub fn findings(&mut self, shard_count: usize) -> Vec<Finding> {
        let mut all = findings(&self.answers, shard_count);
        for (index, finding) in all.iter_mut().enumerate() {
            match self.confirmed.get(&index) {
                Some(earlier) if !finding.is_confirmed => finding.clone_from(earlier),
                _ if finding.is_confirmed => _ = self.confirmed.insert(index, finding.clone()),
                _ => {}
            }
        }
        all
    }

    /// Whether a moment at which these shards are in doubt has snapshots to rest on.
    pub fn has_snapshots_beside(&self, doubts: &[usize]) -> bool {
        let are_in_doubt =
            |shards: &BTreeSet<usize>| shards.iter().all(|it| doubts.binary_search(it).is_ok());
        !self.bases.is_empty()
            || !doubts.is_empty() && self.without_snapshot.as_ref().is_some_and(are_in_doubt)
    }

    /// The greatest value that any answer has.
    pub fn greatest(&self, field: impl Fn(&Survey) -> u64) -> u64 {
        self.answers.values().map(field).max().unwrap_or(0)
    }
}

/// By shard, for at least `shard_count` shards.
fn findings(answers: &BTreeMap<NodeId, Survey>, shard_count: usize) -> Vec<Finding> {
    let known = answers.values().map(|answer| answer.shard_count.min(ShardId::LIMIT + 1));
    let mut replicas = vec![Vec::new(); known.fold(shard_count, usize::max)];
    for (node, answer) in answers {
        for replica in &answer.replicas {
            replicas
                .get_mut(usize::from(replica.shard.0))
                .into_iter()
                .for_each(|it| it.push((*node, replica)));
        }
    }
    replicas.into_iter().enumerate().map(|(shard, replicas)| judge(shard, replicas)).collect()
}

/// Whether a replica with these quorums is a writer, and a majority of each follows it.
fn has_majorities(quorums: &[Vec<NodeId>], follows: impl Fn(&&NodeId) -> bool) -> bool {
    let has_majority = |voters: &Vec<NodeId>| voters.iter().filter(&follows).count() * 2 > voters.len();
    !quorums.is_empty() && quorums.iter().all(has_majority)
}

fn judge(shard: usize, mut replicas: Vec<(NodeId, &ReplicaSurvey)>) -> Finding {
    // Neighbouring shards prefer different followers, which spreads the reading over the nodes.
    let turn = shard % replicas.len().max(1);
    replicas.rotate_left(turn);
    replicas.sort_by_key(|(_, replica)| !replica.quorums.is_empty());
    let is_confirmed = |writer: &ReplicaSurvey| {
        let follows =
            |voter: &&NodeId| replicas.iter().any(|(node, it)| node == *voter && it.term <= writer.term);
        has_majorities(&writer.quorums, follows)
    };
    let furthest = replicas.iter().map(|(_, replica)| replica).max_by_key(|it| (it.committed, it.term));
    let writer = replicas.iter().map(|(_, replica)| replica).find(|it| is_confirmed(it));
    Finding {
        holders: replicas.iter().map(|(node, _)| *node).collect(),
        committed: furthest.map(|it| Tip::new(it.committed, it.stamp)).unwrap_or_default(),
        limit: furthest.map(|it| Limit { position: it.committed, stamp: it.stamp }).unwrap_or_default(),
        is_confirmed: writer.is_some(),
        takeover: writer.and_then(|it| it.takeover),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::Position;

    /// Each replica is given as its node, its term and whether it takes itself for the writer of nodes 1 to 3.
    fn is_confirmed(replicas: &[(u32, u64, bool)]) -> bool {
        let survey = |&(node, term, is_writer): &(u32, u64, bool)| {
            let quorums = Vec::from_iter(is_writer.then(|| [1, 2, 3].map(NodeId).to_vec()));
            (
                NodeId(node),
                ReplicaSurvey {
                    shard: ShardId(0),
                    term,
                    committed: Position(5),
                    stamp: Default::default(),
                    quorums,
                    takeover: None,
                },
            )
        };
        let surveys: Vec<_> = replicas.iter().map(survey).collect();
        judge(0, surveys.iter().map(|(node, survey)| (*node, survey)).collect()).is_confirmed
    }

    #[test]
    fn only_a_writer_with_a_majority_shows_that_a_shard_is_idle() {
        assert!(is_confirmed(&[(1, 4, true), (3, 4, false)]));
        assert!(!is_confirmed(&[(1, 4, true)]), "the others may have elected a writer");
        assert!(!is_confirmed(&[(1, 4, true), (3, 5, false)]), "node 2 may be writing in term 5");
        assert!(!is_confirmed(&[(1, 4, true), (4, 4, false)]), "a learner has no vote");
        assert!(!is_confirmed(&[(2, 4, false), (3, 4, false)]), "followers may not know of the last commit");
    }
}
