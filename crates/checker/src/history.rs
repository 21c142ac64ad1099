//! The logs, replayed and indexed.
use crate::{Setting, ShardLog, Transcript, Verdict};

pub struct History {}

impl History {
    pub fn new(_setting: &Setting, _logs: &[ShardLog]) -> Self {
        todo!()
    }

    /// The logs' audit and all these clients. Merge the verdicts of all parts, and then `conclude`.
    pub fn check(&self, _clients: &[Transcript]) -> Verdict {
        todo!()
    }
}
