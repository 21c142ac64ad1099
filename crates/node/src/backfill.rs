//! The order in which a node serves the feeds that are not level. They share one budget, and this says who has it.
//!
//! Work that is shared among all who want it is finished for none of them, and both a feed snapshot's past and a feed's
//! backlog grow while they wait. So work is finished in order:
//!
//! 1. Feeds that are behind, one at a time. Clients are looking at their mirrors, and once level they cost no budget.
//! 2. A few feed snapshots, a part each in turn, so that a large one does not hold up the rest.
//! 3. Other feed snapshots wait, and hold no copy. Beyond a bound they are refused.
//!
//! A reader whose link is congested is passed over, and takes up nobody's room.

use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::replica::GroupId;
use zonedb_model::{FastSet, Moment};

const BEGUN_MAX: usize = 4;
/// One shard may fill this part of the room for waiting feed snapshots.
const SHARD_SHARE: usize = 8;
/// A feed snapshot lines up as if it had come this much later for each of its shard's that is waiting. So a crowd's
/// feed snapshots of one zone do not all go before a teleport's of another.
const SPACING: Duration = Duration::from_millis(20);
/// No player waits for an auditor, so it lines up as if it had come this much later.
const AUDITORS_DELAY: Duration = Duration::from_secs(2);

/// A feed, by a name that stays when its reader opens it again. A feed that has gone is found out at its turn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Job {
    pub group: GroupId,
    pub reader: Peer,
    pub track: u8,
}

/// What a feed that is not level has yet to be sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owed {
    Backlog,
    FeedSnapshot,
    /// Either of those, for an auditor. It is never refused, and never goes first.
    Audit,
}

/// A job is in one of the three at most.
#[derive(Default)]
pub struct Backfills {
    behind: VecDeque<Job>,
    begun: VecDeque<Job>,
    /// In the order of the times.
    waiting: VecDeque<(Moment, Job)>,
    pub congested: FastSet<Peer>,
}

impl Backfills {
    /// Returns false, and forgets the job, if it is for a feed snapshot and `room` others are waiting.
    pub fn enter(&mut self, now: Moment, job: Job, owed: Owed, room: usize) -> bool {
        // A reader that widens its feed filter while it waits keeps its place.
        if owed != Owed::Backlog && self.waiting.iter().any(|(_, other)| *other == job) {
            return true;
        }
        self.leave(job);
        let rivals = self.waiting.iter().filter(|(_, other)| self.may_run(other));
        let of_shard = rivals.clone().filter(|(_, other)| other.group == job.group).count();
        let at = match owed {
            Owed::Backlog => {
                self.behind.push_back(job);
                return true;
            }
            Owed::FeedSnapshot if rivals.count() >= room || of_shard >= room.div_ceil(SHARD_SHARE) => {
                return false;
            }
            Owed::FeedSnapshot => now + SPACING * of_shard as u32,
            Owed::Audit => now + AUDITORS_DELAY,
        };
        self.waiting.insert(self.waiting.partition_point(|(other, _)| *other <= at), (at, job));
        true
    }

    pub fn leave(&mut self, job: Job) {
        self.behind.retain(|other| *other != job);
        self.begun.retain(|other| *other != job);
        self.waiting.retain(|(_, other)| *other != job);
    }

    /// Takes out the job whose turn it is. Unless that finishes it, it must be `put_back`.
    pub fn take_next(&mut self) -> Option<Job> {
        if let Some(first) = self.behind.iter().position(|job| self.may_run(job)) {
            return self.behind.remove(first);
        }
        if self.begun.iter().filter(|job| self.may_run(job)).count() < BEGUN_MAX
            && let Some(first) = self.waiting.iter().position(|(_, job)| self.may_run(job))
        {
            return self.waiting.remove(first).map(|(_, job)| job);
        }
        self.begun.remove(self.begun.iter().position(|job| self.may_run(job))?)
    }

    pub fn put_back(&mut self, job: Job, owed: Owed) {
        match owed {
            Owed::Backlog => self.behind.push_front(job),
            Owed::FeedSnapshot | Owed::Audit => self.begun.push_back(job),
        }
    }

    pub fn len(&self) -> usize {
        self.behind.len() + self.begun.len() + self.waiting.len()
    }

    fn may_run(&self, job: &Job) -> bool {
        !self.congested.contains(&job.reader)
    }
}
