//! Carries committed entries into the state machine.

use super::Replica;
use crate::commons::Commons;
use crate::machine::Machine;
use crate::record::Payload;
use std::time::Duration;
use zonedb_directory::Directory;
use zonedb_model::Moment;
use zonedb_model::map::MapUpdate;

/// A node that had more to apply than one poll allows says that it is busy for this long.
const BUSY_FOR: Duration = Duration::from_millis(100);
/// A backlog of fewer entries than this is no reason to say so.
const BACKLOG_MIN: u64 = 256;

impl Replica {
    /// Returns when to go on, if the budget ran out.
    pub(super) fn apply(&mut self, node: &mut Commons) -> Option<Moment> {
        let commit = self.raft.raft_log.committed;
        if self.writer.is_some() {
            self.commit_own(node, commit);
        }
        while self.applied < commit {
            self.applied += 1;
            let work = self.apply_entry(node, self.applied);
            node.budgets.applies = node.budgets.applies.saturating_sub(work);
            if node.budgets.applies == 0 && self.applied < commit {
                if commit - self.applied > BACKLOG_MIN {
                    node.busy_until = node.busy_until.max(node.now + BUSY_FOR);
                }
                return Some(node.now);
            }
        }
        let starting = self.leading.is_some() && self.writer.is_none() && self.planner.is_none();
        if (starting || !self.caught_up) && self.is_level() {
            self.caught_up = true;
            match &self.machine {
                Machine::Shard(_) if starting => self.start_writing(node),
                Machine::Directory(_) if starting => self.start_planning(node),
                _ => {}
            }
        }
        None
    }

    /// Whether it has applied all that the present leader is known to have committed, and an entry of its term.
    fn is_level(&self) -> bool {
        let commit = self.raft.raft_log.committed;
        self.raft.leader_id != raft::INVALID_ID
            && self.applied == commit
            && self.raft.commit_to_current_term()
            && (self.leading.is_some()
                || commit >= self.following.commit && self.standing.admits(self.log().end()))
    }

    /// Returns how much work it was, in transactions.
    fn apply_entry(&mut self, node: &mut Commons, index: u64) -> usize {
        let slot = self.raft.store().slot(index).expect("the log reaches back to what is applied");
        match (slot.payload(), &mut self.machine) {
            (Payload::Batch(batch), Machine::Shard(shard)) => {
                shard
                    .apply(&batch.share(&slot.record))
                    .expect("a committed batch follows on from the one before it");
                return batch.count as usize;
            }
            (Payload::Founding(state), Machine::Directory(directory @ None)) => {
                *directory = Some(Box::new(Directory::restore(state).expect("a committed map can be read")));
            }
            (Payload::Command(command), Machine::Directory(Some(directory))) => {
                if let Some(delta) = directory.apply(command) {
                    node.learn(MapUpdate::Deltas(vec![delta]));
                }
            }
            _ => {}
        }
        if let Machine::Directory(Some(directory)) = &self.machine
            && directory.map().version > node.atlas.version()
        {
            node.learn(MapUpdate::Whole(Box::new(directory.map().clone())));
        }
        1
    }
}
