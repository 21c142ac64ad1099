//! What a process knows of its world while it runs no agent, because another does or because it is about to start one.
//!
//! A world lacks stored transactions if it is a copy, or if it has lost data. A process that has seen its own world lose
//! data knows which it is, and follows the loss as a running agent would.

use crate::agent::survey;
use crate::{Error, LogEnds};
use std::collections::BTreeMap;
use zonedb_model::backup::{Comparison, Tip};
use zonedb_model::{NodeId, ShardId};

/// How a world's logs stand to the backup's.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// An agent may continue the backup.
    Passed,
    /// No replica of this shard has answered that has reached the end of the backup.
    Unknown(ShardId),
    /// A log has been trimmed beyond the end of the backup, and the directory has yet to say whether it has the mark.
    AwaitsDirectory,
    /// The world lacks a stored transaction, or the stored mark.
    Refused(Error),
}

/// Compares a world's logs with the backup's, and with how they were before.
#[derive(Default)]
pub struct Standby {
    /// Whether the backup has been this world's at some time while the process ran.
    has_passed: bool,
    /// Where the world's logs have been seen to end since then.
    seen: LogEnds,
    /// The world has lost some of that, and the backup may have yet to follow.
    has_seen_loss: bool,
    /// A refusal stands until the stored logs change, although the nodes may trim the transactions that showed it.
    refused: Option<(Vec<(ShardId, Tip)>, Error)>,
}

impl Standby {
    /// For a process whose agent has been running until now.
    pub fn after_running() -> Self {
        Self { has_passed: true, ..Self::default() }
    }

    /// Whether the backup has been this world's at some time while the process ran.
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    /// What to ask the nodes about for [`Standby::follow`].
    pub fn seen(&self) -> &[(ShardId, Tip)] {
        &self.seen.tips
    }

    /// Notes how far the world's logs have got, and whether they have lost any of what was seen before.
    pub fn follow(&mut self, answers: BTreeMap<NodeId, Comparison>) {
        if !self.has_passed {
            return;
        }
        let surveys = answers.iter().map(|(node, it)| (*node, it.survey.clone())).collect();
        self.has_seen_loss |= self.seen.judge(answers).is_err();
        let (findings, earlier) =
            (survey::findings(&surveys, 0), BTreeMap::from_iter(self.seen.tips.clone()));
        if !findings.is_empty() {
            let end = |(shard, finding): (ShardId, survey::Finding)| {
                let tip = if finding.is_confirmed { finding.committed } else { *earlier.get(&shard)? };
                (tip.position.0 > 0).then_some((shard, tip))
            };
            self.seen.tips = (0..).map(ShardId).zip(findings).filter_map(end).collect();
        }
    }

    /// Judges what the nodes have said of the tips of `ends`. They must have been asked after the store was read.
    pub fn judge(&mut self, ends: &LogEnds, answers: BTreeMap<NodeId, Comparison>) -> Verdict {
        // A process that knows the backup for its world's must not be stopped by a loss of data in the directory alone.
        let is_marked = if self.has_passed { Ok(true) } else { ends.judge_mark(&answers) };
        let standing = self.refused.take().filter(|(tips, _)| *tips == ends.tips);
        match standing.map_or_else(|| ends.judge(answers), |(_, error)| Err(error)) {
            Ok(Some(shard)) => Verdict::Unknown(shard),
            Ok(None) => match is_marked {
                Ok(true) => {
                    (self.has_passed, self.has_seen_loss) = (true, false);
                    Verdict::Passed
                }
                Ok(false) => Verdict::AwaitsDirectory,
                Err(error) => Verdict::Refused(error),
            },
            Err(_) if self.has_seen_loss => Verdict::Passed,
            Err(error) => {
                self.refused = Some((ends.tips.clone(), error.clone()));
                Verdict::Refused(error)
            }
        }
    }
}
