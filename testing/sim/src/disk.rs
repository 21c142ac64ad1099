//! A node's disk, with no more kindness than `zonedb_node::Write` demands.
//!
//! The log and the checkpoints are written side by side, so a crash may keep any beginning of either queue.

use crate::dice::Dice;
use bytes::Bytes;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_format::replica::GroupId;
use zonedb_model::Moment;
use zonedb_node::{CheckpointJob, DiskOp, Recovered, Write, WriteId};

#[derive(Clone, Default)]
pub struct Contents {
    files: Recovered,
    /// A corrupt checkpoint is found again at each start, until it is replaced or dropped.
    corrupt_checkpoints: BTreeSet<GroupId>,
}

impl Contents {
    pub fn read(&self) -> Recovered {
        let mut files = self.files.clone();
        for group in &self.corrupt_checkpoints {
            files.groups.entry(*group).or_default().corrupt = true;
        }
        files.groups.retain(|_, group| {
            group.corrupt || group.state.is_some() || group.checkpoint.is_some() || !group.records.is_empty()
        });
        files
    }
}

pub enum Job {
    Write(CheckpointJob),
    Drop(GroupId),
}

#[derive(Default)]
pub struct Disk {
    durable: Contents,
    pub writes: VecDeque<Write>,
    /// How many of `writes` the sync that is under way covers.
    pub syncing: usize,
    pub jobs: VecDeque<Job>,
    /// Earlier contents, to be rolled back to.
    copies: Vec<Contents>,
    /// The contents at the last orderly stop.
    pub at_stop: Contents,
    pub full_until: Moment,
    pub cramped_until: Moment,
    pub slow: (Moment, Duration),
}

impl Disk {
    pub fn read(&self) -> Recovered {
        self.durable.read()
    }

    pub fn is_idle(&self) -> bool {
        self.writes.is_empty() && self.jobs.is_empty()
    }

    /// Makes the first `count` writes durable.
    pub fn sync(&mut self, count: usize) -> Option<WriteId> {
        let mut last = None;
        for write in self.writes.drain(..count) {
            write.ops.into_iter().for_each(|op| self.durable.files.apply(op));
            last = Some(write.id);
        }
        last
    }

    /// Does the next job, and returns the checkpoint if it wrote one.
    pub fn do_job(&mut self) -> Option<(GroupId, Bytes)> {
        let (group, bytes) = match self.jobs.pop_front()? {
            Job::Write(job) => (job.group, Some(job.encode())),
            Job::Drop(group) => (group, None),
        };
        self.durable.corrupt_checkpoints.remove(&group);
        self.durable.files.groups.entry(group).or_default().checkpoint.clone_from(&bytes);
        Some((group, bytes?))
    }

    /// Work stops, by a crash or a failure. Some of what was under way may have got there all the same.
    pub fn interrupt(&mut self, dice: &mut Dice) {
        if dice.chance(0.5) {
            self.sync(dice.roll(0..=self.writes.len()));
        }
        for _ in 0..dice.roll(0..=self.jobs.len()) {
            self.do_job();
        }
        (self.writes, self.syncing, self.jobs) = Default::default();
    }

    pub fn replace_log(&mut self, ops: Vec<DiskOp>) {
        let files = &mut self.durable.files;
        let clears = Vec::from_iter(files.groups.keys().copied().map(DiskOp::Clear));
        clears.into_iter().chain(ops).for_each(|op| files.apply(op));
    }

    pub fn contents(&self) -> Contents {
        self.durable.clone()
    }

    /// Its files are not those that were written. One that has never stored its record cannot show that, so it is emptied.
    pub fn mark_as_copy(&mut self, dice: &mut Dice) {
        self.durable.files.is_copy = true;
        if self.durable.files.trust.is_none() {
            self.harm(Harm::Wipe, dice);
        }
    }

    /// An operator puts these contents in its place, and runs `zonedb adopt`.
    pub fn adopt(&mut self, contents: Contents, address: &str) {
        self.durable = contents;
        self.durable.files.apply(zonedb_node::trust::adopt(&self.durable.files, address));
    }

    pub fn take_copy(&mut self) {
        self.copies.push(self.durable.clone());
    }

    pub fn harm(&mut self, harm: Harm, dice: &mut Dice) {
        let group = dice.pick_any(self.durable.files.groups.keys().copied());
        match (harm, group) {
            (Harm::Wipe, _) => self.durable = Contents::default(),
            (Harm::RollBack, _) => {
                let index = dice.pick_any(0..self.copies.len());
                self.durable = index.map(|index| self.copies[index].clone()).unwrap_or_default();
            }
            (Harm::RollBackToLastCopy, _) => self.durable = self.copies.last().cloned().unwrap_or_default(),
            (Harm::RollBackToStop, _) => self.durable = self.at_stop.clone(),
            (Harm::CorruptLog, Some(group)) => {
                let group = self.durable.files.groups.entry(group).or_default();
                group.records.truncate(dice.roll(0..=group.records.len()));
                group.corrupt = true;
            }
            (Harm::CorruptCheckpoint, Some(group)) => {
                self.durable.files.groups.entry(group).or_default().checkpoint = None;
                self.durable.corrupt_checkpoints.insert(group);
            }
            (_, None) => {}
        }
    }
}

/// The ways for a disk to lose what it had synced.
#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Wipe,
    RollBack,
    RollBackToLastCopy,
    RollBackToStop,
    CorruptLog,
    CorruptCheckpoint,
}
