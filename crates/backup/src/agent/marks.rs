//! Raising the backup's mark in the directory after each moment, and learning which mark the directory has committed.
//!
//! Only a committed mark is stored, so the world has it wherever the agent is killed. Nothing waits for a mark: while the
//! directory is stopped, segments carry the last one.

use zonedb_model::NodeId;
use zonedb_model::backup::{Mark, Survey};

/// An agent's series of marks.
pub struct Marks {
    /// What segments are to carry.
    pub committed: Option<Mark>,
    /// The highest that has been asked for or seen. It does not go back when the directory does.
    highest: Mark,
    /// The node that last said that it writes the directory.
    writer: Option<NodeId>,
}

impl Marks {
    /// Continues the series of the `stored` mark, or begins one.
    pub fn new(stored: Option<Mark>, random: u32) -> Self {
        Self {
            committed: stored,
            highest: stored.unwrap_or(Mark { series: random, number: 0 }),
            writer: None,
        }
    }

    /// Believes the directory's writer even if it has a lower mark than before, and so follows a loss of data.
    pub fn on_survey(&mut self, node: NodeId, answer: &Survey) {
        let Some(directory) = answer.directory.as_ref().filter(|it| !it.quorums.is_empty()) else { return };
        self.committed = directory.marks.iter().find(|it| it.series == self.highest.series).copied();
        self.highest.number = self.highest.number.max(self.committed.map_or(0, |it| it.number));
        self.writer = Some(node);
    }

    /// The next mark, and the node to send it to, if a writer has answered since the last.
    pub fn next(&mut self) -> Option<(NodeId, Mark)> {
        let writer = self.writer.take()?;
        self.highest.number += 1;
        Some((writer, self.highest))
    }
}
