//! Checkpoints, and trimming the log to the retention.
//!
//! A checkpoint is taken only so that entries may be trimmed, or for a replica that needs a snapshot. The log is
//! never trimmed beyond a durable one.

use super::{Replica, UPKEEP_EVERY};
use crate::context::NodeContext;
use crate::disk::CheckpointJob;
use crate::retention::Retention;
use bytes::Bytes;
use rand::Rng;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_consensus::{Consensus, Log};
use zonedb_format::replica::Cover;
use zonedb_format::request::Decline;
use zonedb_model::{Moment, rare};

/// The most routine checkpoints that a node has under way. Each holds a frozen copy of a shard.
const UNDER_WAY_MAX: usize = 16;
/// A checkpoint must let the log drop at least this fraction of its own size.
const WORTH: usize = 8;
/// How much longer than the retention entries are kept for a follower or a reader that is catching up.
pub const GRACE: Duration = Duration::from_secs(30);

pub struct Checkpoints {
    /// The last entry in the durable checkpoint.
    index: u64,
    bytes: usize,
    /// The last entry in the one that the driver is storing, if that is of this replica's own state.
    storing: Option<u64>,
    /// The next is due when the first entry after the last has reached this fraction of the retention.
    /// It is drawn at random, so that shards that started together do not stay in step.
    due: f32,
    /// What was committed at each upkeep within the retention, and before that. An entry may wait out a long outage,
    /// and its readers must still have their time after it commits.
    commits: VecDeque<(Moment, u64)>,
    committed_long_ago: u64,
    /// The times of the last upkeep, and of the last at which this replica served feeds.
    looked: Moment,
    served: Moment,
    /// The last entry that would have been trimmed if no follower or backup were waiting for it.
    expired: u64,
    /// Whether a backup is waiting for any of those.
    is_kept_for_backup: bool,
    /// The last entry that the backup is known to have, and the next such entry with a time at which it was committed.
    backed_up: u64,
    next_backed_up: (u64, Moment),
}

impl Checkpoints {
    pub fn new(node: &mut NodeContext) -> Self {
        let due = node.random.random_range(0.3..1.0);
        let (commits, looked, served) = (VecDeque::new(), node.now, node.now);
        Self {
            index: 0,
            bytes: 0,
            storing: None,
            due,
            commits,
            committed_long_ago: 0,
            looked,
            served,
            expired: 0,
            is_kept_for_backup: false,
            backed_up: 0,
            next_backed_up: (0, node.now),
        }
    }

    pub fn stored(&mut self, index: u64, bytes: usize) {
        (self.index, self.bytes) = (index, bytes);
    }

    /// The first entry that is within the retention, counting from its commit.
    pub fn first_retained(&self) -> u64 {
        self.committed_long_ago + 1
    }

    /// Takes the time since the last upkeep off the age of every commit if no feed was served in it, for up to `GRACE`.
    fn note_service(&mut self, now: Moment, serves: bool) {
        let span = now - std::mem::replace(&mut self.looked, now);
        if serves {
            self.served = now;
        } else if now - self.served < GRACE {
            self.commits.iter_mut().for_each(|(at, _)| *at = *at + span);
        }
    }

    /// The size of the log as its limits count it. They leave out what is kept for a backup. They also leave out what is kept
    /// only for followers, up to the size of a snapshot. A follower that reads faster than the shard writes never needs more.
    pub fn counted_bytes(&self, log: &Log) -> usize {
        log.bytes() - log.bytes_through(self.expired).min(self.bytes).max(self.bytes_for_backup(log))
    }

    /// The size of the expired entries, if a backup is waiting for any of them.
    pub fn bytes_for_backup(&self, log: &Log) -> usize {
        if self.is_kept_for_backup { log.bytes_through(self.expired) } else { 0 }
    }

    /// The last entry that no backup is waiting for.
    fn last_backed_up(&mut self, node: &NodeContext, committed: u64) -> u64 {
        let Some(until) = node.backed_up_until else { return u64::MAX };
        if self.next_backed_up.1 < until {
            (self.backed_up, _) = std::mem::replace(&mut self.next_backed_up, (committed, node.now));
        }
        self.backed_up
    }

    /// Whether the retained log leaves room for requests. Timers and envelopes are let in regardless.
    pub fn check_log_size(&self, node: &NodeContext, log: &Log) -> Result<(), Decline> {
        if self.counted_bytes(log) > node.config.limits.log_bytes { Err(Decline::Overloaded) } else { Ok(()) }
    }

    /// The last entry that no live follower is waiting for. Those up to `overdue` are kept only for a follower that is
    /// making progress, since its snapshot would otherwise begin again for ever, and only while there is room for them.
    fn oldest_awaited(&self, node: &NodeContext, consensus: &Consensus, overdue: u64) -> u64 {
        if !consensus.is_leader() {
            return u64::MAX;
        }
        let has_room =
            !node.writes.is_cramped && self.counted_bytes(consensus.log()) < node.config.limits.log_bytes / 2;
        let followers = consensus
            .log()
            .members()
            .group_members()
            .filter(|group_member| node.peers.is_up(group_member.node));
        let awaited = followers.filter_map(|group_member| {
            let matched = consensus.matched(group_member)?;
            let is_advancing = consensus.last_advance(group_member).is_some_and(|at| node.now - at < GRACE);
            Some(if is_advancing && has_room { matched } else { matched.max(overdue) })
        });
        awaited.min().unwrap_or(u64::MAX)
    }

    fn note_commit(&mut self, now: Moment, committed: u64, log: &Log, retention: Retention) {
        if committed > self.commits.back().map_or(self.committed_long_ago, |(_, index)| *index) {
            self.commits.push_back((now, committed));
        }
        let committed_before = |age| {
            let count = self.commits.partition_point(|(at, _)| now - *at + UPKEEP_EVERY >= age);
            self.commits.range(..count).next_back().map_or(self.committed_long_ago, |(_, index)| *index)
        };
        let crowded_out = committed_before(retention.assured).min(log.last_followed_by(retention.bytes));
        self.committed_long_ago = committed_before(retention.longest).max(crowded_out);
        while self.commits.pop_front_if(|(_, index)| *index <= self.committed_long_ago).is_some() {}
    }
}

impl Replica {
    pub(super) fn consider_checkpoint(&mut self, node: &mut NodeContext) {
        let (log, last) = (self.log(), &self.checkpoints);
        let due = Retention::of(node).fraction(last.due).last_expired(log, node.now) > last.index;
        if !due || node.checkpointing.len() >= UNDER_WAY_MAX {
            return;
        }
        let needed = node.config.limits.checkpoint_bytes.max(last.bytes / WORTH);
        // The log of a nearly full disk takes no entries, so it would never grow to that size.
        let is_worth_it = log.bytes() - last.bytes_for_backup(log) >= needed || node.writes.is_cramped;
        if is_worth_it && self.applied > last.index && !self.snapshots.is_fetching() {
            self.checkpoints.due = node.random.random_range(0.8..1.0);
            self.begin_checkpoint(node);
        }
    }

    pub fn rewrite_checkpoint(&mut self, node: &mut NodeContext) {
        if !self.snapshots.is_fetching() && self.applied > 0 {
            rare!("node: a damaged checkpoint was written again");
            self.begin_checkpoint(node);
        }
    }

    /// Freezes the committed state, if there is any. The job encodes it.
    pub fn freeze(&self) -> Option<CheckpointJob> {
        (self.applied > 0).then(|| self.checkpoint_job())
    }

    fn checkpoint_job(&self) -> CheckpointJob {
        let members = self.log().settled_members().clone();
        self.machine.checkpoint(&Cover { group: self.group, index: self.applied, members })
    }

    pub(super) fn begin_checkpoint(&mut self, node: &mut NodeContext) {
        if !node.checkpointing.contains(&self.group) {
            let job = self.checkpoint_job();
            self.checkpoints.storing = Some(self.applied);
            node.store_checkpoint(job);
        }
    }

    pub fn on_checkpointed(&mut self, node: &mut NodeContext, bytes: Bytes) {
        match self.checkpoints.storing.take() {
            Some(index) => {
                node.metrics.checkpoints += 1;
                self.checkpoints.stored(index, bytes.len());
                self.backup.keep(node, self.consensus.log(), index, &bytes);
                self.offer_checkpoint(node, index, bytes);
            }
            None => self.install_snapshot(node, bytes.len()),
        }
    }

    pub(super) fn trim(&mut self, node: &mut NodeContext) {
        let retention = Retention::of(node);
        // The retention is the readers' time, so it does not pass while this replica serves no feeds. A disk that is
        // nearly full cannot wait for that, since its replicas catch up only once it has room.
        self.checkpoints.note_service(node.now, self.may_serve(node) || node.writes.is_cramped);
        if self.caught_up || node.writes.is_cramped {
            self.checkpoints.note_commit(
                node.now,
                self.consensus.committed(),
                self.consensus.log(),
                retention,
            );
        }
        let retained = self.checkpoints.first_retained();
        let overdue = retention.with_grace(GRACE).last_expired(self.log(), node.now);
        self.feeds.end_before(node, retained.min(overdue + 1));
        let for_followers = self.checkpoints.oldest_awaited(node, &self.consensus, overdue);
        let for_feeds = self.feeds.oldest_entry().map_or(u64::MAX, |next| next - 1);
        let durable = self.checkpoints.index.min(self.consensus.committed()).min(self.consensus.persisted());
        let through =
            retention.last_expired(self.log(), node.now).min(retained - 1).min(durable).min(for_feeds);
        let for_backup = self.checkpoints.last_backed_up(node, self.consensus.committed());
        (self.checkpoints.expired, self.checkpoints.is_kept_for_backup) = (through, for_backup < through);
        let through = through.min(for_followers).min(for_backup);
        if through > self.log().base().id.index {
            rare!("node: a log was trimmed");
            self.feeds.empty_run.note_trim(self.consensus.log(), through);
            self.drive(node, |consensus, host| consensus.trim(host, through));
        }
    }
}
