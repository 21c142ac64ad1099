//! Carries committed entries into the state machine.
//!
//! Nobody waits for the state of a follower that serves no feed. It applies late and in bulk, which keeps that work out
//! of the way of its acknowledgements, and lets it fetch many rows from memory at once.

use super::Replica;
use crate::context::NodeContext;
use crate::machine::Machine;
use std::time::Duration;
use zonedb_directory::Directory;
use zonedb_format::map::MapUpdate;
use zonedb_format::record::Payload;
use zonedb_model::{Moment, prefetch};

/// A node that had more to apply than one poll allows says that it is busy for this long.
const BUSY_FOR: Duration = Duration::from_millis(100);
/// A backlog of fewer entries than this is no reason to say so.
const BACKLOG_MIN: u64 = 256;
/// A follower applies once it has this many transactions, or the oldest has waited for one or two of these spans.
const BULK: u64 = 128;
const PUT_OFF_FOR: Duration = Duration::from_millis(100);

impl Replica {
    /// When what is committed must be applied, if any is not.
    pub(super) fn apply_at(&self, now: Moment) -> Option<Moment> {
        let commit = Some(self.consensus.committed()).filter(|commit| self.applied < *commit)?;
        let is_unwatched = self.caught_up && !self.consensus.is_leader() && self.feeds.is_empty();
        let Machine::Shard(shard) = &self.machine else { return Some(now) };
        let slot = |index| self.log().slot(index).expect("the log reaches back to what is applied");
        if !is_unwatched || slot(commit).position.0 - shard.committed().0 >= BULK {
            return Some(now);
        }
        // Shards that are equally busy must not all fall due in one poll.
        Some(slot(self.applied + 1).at + PUT_OFF_FOR + PUT_OFF_FOR * u32::from(self.group.0 % 64) / 64)
    }

    /// Returns when to go on, if anything is left.
    pub(super) fn apply(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let commit = self.consensus.committed();
        if self.writer.is_some() {
            self.commit_own(node, commit);
        }
        match self.apply_at(node.now) {
            Some(later) if later > node.now => return Some(later),
            Some(_) => self.expect_entries(commit),
            None => {}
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
        let starting = self.consensus.is_leader() && self.writer.is_none() && self.planner.is_none();
        if (starting || !self.caught_up) && self.applied == commit && self.consensus.is_level() {
            self.caught_up = true;
            self.consensus.note_caught_up();
            match &self.machine {
                Machine::Shard(_) if starting && node.peers.clock.timeline().is_some() => {
                    self.start_writing(node)
                }
                Machine::Directory(_) if starting => self.start_planning(node),
                _ => {}
            }
        }
        None
    }

    fn expect_entries(&self, commit: u64) {
        let Machine::Shard(shard) = &self.machine else { return };
        let slots =
            || (self.applied + 1..=commit).take(BULK as usize).filter_map(|index| self.log().slot(index));
        slots().for_each(|slot| prefetch(&slot.record[..]));
        shard.expect_txns(slots().filter_map(|slot| match slot.payload() {
            Payload::Batch(batch) => Some(batch.txns),
            _ => None,
        }));
    }

    /// Returns how much work it was, in transactions.
    fn apply_entry(&mut self, node: &mut NodeContext, index: u64) -> usize {
        let slot = self.consensus.log().slot(index).expect("the log reaches back to what is applied");
        match (slot.payload(), &mut self.machine) {
            (Payload::Batch(batch), Machine::Shard(shard)) => {
                shard
                    .apply(&batch.share(&slot.record))
                    .expect("a committed batch follows on from the one before it");
                return batch.count as usize;
            }
            (Payload::Founding(state), Machine::Directory(directory)) => {
                let founded = Directory::restore(state).expect("a committed map can be read");
                // An earlier release may have logged a second founding.
                if directory.as_ref().is_none_or(|it| it.map().version < founded.map().version) {
                    *directory = Some(Box::new(founded));
                }
            }
            (Payload::Command(command), Machine::Directory(Some(directory))) => {
                if let Some(delta) = directory.apply(command) {
                    node.learn(MapUpdate::Deltas(vec![delta]));
                }
            }
            (Payload::Timeline(id, floor, ends), Machine::Directory(Some(directory))) => {
                directory.begin_timeline(id, floor, ends)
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
