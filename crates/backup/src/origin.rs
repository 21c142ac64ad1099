//! Telling a world from a copy of its folders, such as a staging world, which has the same cluster's id.
//!
//! A copy runs at other addresses or with another admin token. The original, too, may change either, but a step at a time,
//! and its agent keeps the record up to date. A change that no agent has followed is for an operator to judge.
//! The nodes also know if they have all moved at once, and if their secret changed then.
//!
//! A copy may have the same token and addresses. So an agent that starts also compares the world's logs with the backup's, and
//! does not put its own moments after those of a history that its world lacks. Logs are trimmed, so it also looks for the
//! backup's last [`Mark`] in the directory, which never is.

use crate::agent::survey;
use crate::format::{self, Catalog, Defect, Segment};
use crate::{Backup, Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::backup::{Comparison, DirectorySurvey, Mark, Tip};
use zonedb_model::fencing::Branch;
use zonedb_model::{NodeId, ShardId};

/// How an agent reaches its world.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The fingerprints of its admin tokens. They must be too short to give a token away.
    pub tokens: BTreeSet<u32>,
    /// The addresses on the map. A copy gives its map to no agent until it has put its own addresses there.
    pub nodes: BTreeSet<String>,
    /// The branch that the nodes named when the agent started.
    pub branch: Branch,
}

impl Origin {
    /// What this has nothing of in common with an earlier origin, if anything.
    fn break_with(&self, earlier: &Self) -> Option<String> {
        if self.nodes.is_disjoint(&earlier.nodes) {
            return Some(format!("other addresses ({})", Vec::from_iter(earlier.nodes.clone()).join(", ")));
        }
        if self.branch.is_of_copy() && self.branch != earlier.branch {
            return Some("another secret or other addresses".to_owned());
        }
        self.tokens.is_disjoint(&earlier.tokens).then(|| "another admin token".to_owned())
    }
}

/// Where the stored logs end. A world that lacks one of these transactions is a copy, or has gone back.
#[derive(Clone, Default)]
pub struct LogEnds {
    /// What to ask the nodes about.
    pub tips: Vec<(ShardId, Tip)>,
    /// The mark of the last intact segment.
    pub mark: Option<Mark>,
    /// The last segment in the store when these were read.
    pub segment: Option<u64>,
    is_of_earlier_release: bool,
}

impl LogEnds {
    /// Fails if the answers show that the world lacks one of the transactions. Otherwise it returns a shard about which the
    /// nodes must be asked again, if there is one. They must have been asked after the store was read.
    ///
    /// A log that has been trimmed beyond its tip passes, since that is usual when an agent has been away.
    pub fn judge(&self, answers: BTreeMap<NodeId, Comparison>) -> Result<Option<ShardId>> {
        let differing = BTreeSet::from_iter(answers.values().flat_map(|it| &it.differing).copied());
        let surveys = answers.into_iter().map(|(node, it)| (node, it.survey)).collect();
        let findings = survey::findings(&surveys, self.tips.last().map_or(0, |it| usize::from(it.0.0) + 1));
        let unconfirmed = findings.iter().position(|it| !it.is_confirmed);
        let gone = unconfirmed.filter(|index| survey::has_lost_shard(&surveys, *index, &findings));
        let mut unknown = None;
        for &(shard, tip) in &self.tips {
            let index = usize::from(shard.0);
            let is_behind = findings[index].committed.position < tip.position;
            // Replicas that have no writer with a majority may only be late.
            if differing.contains(&shard)
                || is_behind && (findings[index].is_confirmed || gone == Some(index))
            {
                let at = tip.position;
                return Err(self.refusal(&format!(
                    "a transaction that this world lacks, at position {at} of shard {shard}"
                )));
            }
            unknown = unknown.or(is_behind.then_some(shard));
        }
        Ok(unknown)
    }

    /// Fails if the answers show that the world lacks the mark. Otherwise it returns whether an agent may start without asking
    /// again. They must have been asked after the store was read.
    ///
    /// While the directory has no writer with a majority, it is enough that every log is known to pass through its tip.
    pub fn judge_mark(&self, answers: &BTreeMap<NodeId, Comparison>) -> Result<bool> {
        let Some(mark) = self.mark else { return Ok(true) };
        let replica = |node: &NodeId| answers.get(node)?.survey.directory.as_deref();
        let replicas = || answers.keys().filter_map(replica);
        if replicas().flat_map(|it| &it.marks).any(|it| it.series == mark.series && it.number >= mark.number)
        {
            return Ok(true);
        }
        let is_confirmed = |writer: &DirectorySurvey| {
            survey::has_majorities(&writer.quorums, |voter| {
                replica(voter).is_some_and(|it| it.term <= writer.term)
            })
        };
        if replicas().any(is_confirmed) {
            return Err(self
                .refusal("a mark that this world lacks, which the backup's agent had put in the directory"));
        }
        let matching = BTreeSet::from_iter(answers.values().flat_map(|it| &it.matching));
        Ok(self.tips.iter().all(|(shard, _)| matching.contains(shard)))
    }

    fn refusal(&self, what: &str) -> Error {
        let otherwise = match self.is_of_earlier_release {
            true => String::new(),
            false => format!(
                ". To put this world's moments after the stored ones, which then expire, delete the backup's `{}`",
                format::ORIGIN
            ),
        };
        Error::Unusable(format!(
            "that place holds {what}. This world seems to be a copy or to have lost data, or a copy has been backed up \
             there: give it an empty folder or prefix{otherwise}"
        ))
    }
}

impl Backup<'_> {
    /// What a world must have for its agent to continue this backup.
    pub fn log_ends(&self) -> Result<LogEnds> {
        let none = LogEnds { segment: self.last, ..LogEnds::default() };
        let catalog = self.catalog()?;
        let ends = catalog.map_or(Ok(none), |catalog| self.ends_in(&catalog))?;
        self.check_all_were_read().map(|()| ends)
    }

    /// There are none if an operator has vouched for the next world, by deleting the origin.
    pub(crate) fn ends_in(&self, catalog: &Catalog) -> Result<LogEnds> {
        let has_origin = self.store.get(format::ORIGIN)?.is_some();
        let is_of_earlier_release = !has_origin && self.is_of_earlier_release()?;
        let tips = (0..).map(ShardId).zip(&catalog.tips).filter_map(|(shard, tip)| Some((shard, (*tip)?)));
        let counts = |(_, tip): &(_, Tip)| tip.position.0 > 0 && (has_origin || is_of_earlier_release);
        let numbers = (self.first..self.last.filter(|_| has_origin).map_or(0, |last| last + 1)).rev();
        let mark =
            self.first_found(numbers, |name| Ok(self.read::<Segment>(name)?.ok().map(|it| it.mark)))?;
        let mark = mark.and_then(|(_, mark)| mark);
        Ok(LogEnds { tips: tips.filter(counts).collect(), mark, segment: self.last, is_of_earlier_release })
    }

    /// Records where the backup is taken from. It fails if that may be a copy of the world that it was taken from so far.
    /// `own` is what this process last recorded, which it may replace with anything.
    pub fn claim(&self, origin: &Origin, own: &mut Option<Origin>) -> Result<()> {
        let earlier = match self.read::<Origin>(format::ORIGIN)? {
            Err(defect) if defect != Defect::Missing && own.is_none() => {
                return Err(Error::Unusable(format!(
                    "the backup's `{}` {defect}, so it is not known whether that place holds a backup of this world or of \
                     one that this is a copy of. If it is the same world, delete that object",
                    format::ORIGIN
                )));
            }
            found => found.ok(),
        };
        if let Some(what) = earlier.as_ref().filter(|_| earlier != *own).and_then(|it| origin.break_with(it))
        {
            return Err(Error::Unusable(format!(
                "that place holds a backup of a world with {what}, and this one seems to be a copy of it: give it an \
                 empty folder or prefix. If it is the same world, delete the backup's `{}`",
                format::ORIGIN
            )));
        }
        if earlier.is_none() && origin.branch != Branch::default() && self.is_of_earlier_release()? {
            return Err(Error::Unusable(
                "that place holds a backup that an earlier release made, which does not say of which world. All of this \
                 one's nodes have changed their addresses at some time, so it may be a copy: give it an empty folder or prefix"
                    .into(),
            ));
        }
        if earlier.as_ref() != Some(origin) {
            self.store.put(format::ORIGIN, format::encode(format::ORIGIN, self.cluster(), origin))?;
        }
        *own = Some(origin.clone());
        Ok(())
    }

    /// Whether the last intact segment has format 1, whose agents recorded no origin.
    fn is_of_earlier_release(&self) -> Result<bool> {
        let numbers = (self.first..self.last.map_or(0, |last| last + 1)).rev();
        let version =
            |name: &str| Ok(self.store.get(name)?.and_then(|object| format::version_of(name, &object)));
        Ok(self.first_found(numbers, version)?.is_some_and(|(_, version)| version == 1))
    }
}
