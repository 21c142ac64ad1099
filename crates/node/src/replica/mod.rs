//! One replica of one group. Each sub-protocol has a file and a type of its own, and [`Replica`] joins them.
//!
//! Raft is never ticked. Inputs change the state, and [`Replica::advance`] then does what follows from them:
//! at every poll in which there was input, often while something is outstanding, and otherwise once a second.

mod admission;
mod apply;
mod awaiting;
mod backup;
mod borders;
mod chasers;
mod checkpoints;
mod feeds;
mod host;
mod inbound;
mod outbox_senders;
mod planning;
mod progress;
mod reshape;
mod snapshots;
mod storage;
mod writer;

pub use admission::is_stalled;
pub use inbound::Versions;
pub use storage::Stored;

use crate::context::NodeContext;
use crate::extraction::Extraction;
use crate::machine::Machine;
use std::time::Duration;
use zonedb_consensus::{Consensus, Log};
use zonedb_directory::Planner;
use zonedb_format::doubt::Doubt;
use zonedb_format::members::GroupMember;
use zonedb_format::operator::{ReplicaReport, Role};
use zonedb_format::record::Payload;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{DiskVersion, Health, ReplicaMessage};
use zonedb_model::{Moment, NodeId, Position, ReplicaId};

/// How often a replica looks at what is outstanding.
const TEND_EVERY: Duration = Duration::from_millis(25);
const UPKEEP_EVERY: Duration = Duration::from_secs(1);

pub struct Replica {
    pub id: ReplicaId,
    group: GroupId,
    pub consensus: Consensus,
    machine: Machine,
    /// The last entry in `machine`'s committed state. After a snapshot it is ahead of the log for a while.
    pub applied: u64,
    /// It has been level with a writer since it started or took a snapshot, so it may serve feeds.
    caught_up: bool,
    /// The disk still has parts of a copy that could not be recovered.
    has_remains: bool,
    /// While it leads: the group is not yet as the map wants it.
    is_reshaping: bool,

    /// One of these two, once it leads and has applied an entry of its own term.
    writer: Option<writer::Writer>,
    planner: Option<Box<Planner>>,
    pub feeds: feeds::Feeds,
    pub checkpoints: checkpoints::Checkpoints,
    snapshots: snapshots::Snapshots,
    progress: progress::Progress,
    backup: backup::BackupSnapshot,

    tend_at: Moment,
    upkeep_at: Moment,
}

impl Replica {
    /// The group that it is a replica of.
    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn log(&self) -> &Log {
        self.consensus.log()
    }

    pub fn leader(&self) -> Option<GroupMember> {
        self.consensus.leader()
    }

    pub fn is_handing_over(&self) -> bool {
        self.consensus.transferee().is_some()
    }

    fn propose(&mut self, node: &mut NodeContext, payload: &Payload) {
        self.drive(node, |consensus, host| consensus.propose(host, payload));
        node.metrics.entries += 1;
    }

    pub fn on_replica_message(&mut self, node: &mut NodeContext, from: GroupMember, message: ReplicaMessage) {
        if let Some(message) = self.drive(node, |consensus, host| consensus.on_message(host, from, message)) {
            self.on_snapshot_message(node, from, message);
        }
    }

    pub fn on_synced(&mut self, node: &mut NodeContext) {
        self.drive(node, |consensus, host| consensus.on_synced(host));
    }

    /// Its node's disk may not be the latest.
    pub fn doubt(&mut self, node: &mut NodeContext, doubt: Doubt, lost: Option<DiskVersion>) {
        if self.drive(node, |consensus, host| consensus.doubt(host, doubt, lost)) {
            self.start_afresh(node);
        }
    }

    /// Takes no more part until it has inquired again, as if the process had restarted.
    pub fn start_afresh(&mut self, node: &mut NodeContext) {
        self.withdraw(node);
        self.drive(node, |consensus, host| consensus.start_afresh(host));
    }

    /// Something that it rests on has changed: a peer's life, the node's health or the map.
    pub fn rouse(&mut self, now: Moment) {
        self.tend_at = now;
    }

    /// The latest that `advance` may follow a note or a sync.
    pub fn advance_by(&self, now: Moment) -> Moment {
        let steady = self.caught_up && !self.is_handing_over();
        if steady { self.apply_at(now).map_or(self.tend_at, |at| at.min(self.tend_at)) } else { now }
    }

    /// Does all that is due, and returns when to do so again if there is no input before.
    pub fn advance(&mut self, node: &mut NodeContext) -> Moment {
        let now = node.now;
        if now >= self.upkeep_at {
            self.upkeep_at = on_grid(now + UPKEEP_EVERY, 2 * TEND_EVERY);
            self.upkeep(node);
        }
        if now >= self.tend_at {
            self.tend_at = on_grid(now + TEND_EVERY, TEND_EVERY);
            self.tend(node);
        }
        let applying = self.apply(node);
        let writing = self.write(node);
        let chasing = self.writing().and_then(|mut writing| writing.expire_chasers(node));
        let bordering = self.writing().and_then(|mut writing| writing.tend_borders(node));
        let planning = self.plan(node);
        if self.consensus.is_leader() {
            let applied = self.applied;
            self.drive(node, |consensus, host| consensus.on_applied(host, applied));
        }
        let feeding = self.feeds.pump(node, self.consensus.log(), self.applied, &self.machine);
        let tending = (!self.is_settled(node)).then_some(self.tend_at);
        [applying, writing, chasing, bordering, planning, feeding, tending]
            .into_iter()
            .flatten()
            .fold(self.upkeep_at, Moment::min)
    }

    fn tend(&mut self, node: &mut NodeContext) {
        if node.health() == Health::Gone {
            return self.withdraw(node);
        }
        self.drive(node, |consensus, host| consensus.tend(host));
        if self.consensus.has_started() {
            self.tend_snapshots(node);
            if let Some(mut writing) = self.writing() {
                writing.tend_outbox_senders(node);
            }
            self.reshape(node);
        }
        self.tend_feeds(node);
    }

    /// Whether `tend` has nothing to wait for.
    fn is_settled(&self, node: &NodeContext) -> bool {
        if node.health() == Health::Gone {
            return true;
        }
        let quiet = if self.consensus.is_leader() {
            !self.is_reshaping && self.writer.as_ref().is_none_or(|writer| writer.outbox_senders.is_empty())
        } else {
            self.caught_up && (self.feeds.is_empty() || self.why_stranded(node).is_none())
        };
        quiet && self.snapshots.is_idle() && self.consensus.is_settled(&self.view(node))
    }

    fn upkeep(&mut self, node: &mut NodeContext) {
        self.drive(node, |consensus, host| consensus.watch_members(host));
        self.feeds.expire(node);
        self.snapshots.expire(node.now);
        self.backup.expire(node.now);
        self.sample_progress(node);
        if node.health() != Health::Gone {
            self.trim(node);
            self.drive(node, |consensus, host| consensus.save_commit(host));
            self.consider_checkpoint(node);
            self.drive(node, |consensus, host| consensus.ask_for_tails(host));
        }
        self.rouse(node.now);
    }

    /// The node has stopped, so this replica leads nothing, follows nobody and serves no feed.
    fn withdraw(&mut self, node: &mut NodeContext) {
        self.end_feeds(node);
        self.caught_up = false;
        self.drive(node, |consensus, host| consensus.withdraw(host));
    }

    /// Who to ask instead of this node.
    pub fn writer_hint(&self, node: &NodeContext) -> Option<NodeId> {
        admission::writer_hint(&self.consensus, node)
    }

    pub fn role(&self) -> Role {
        let is_demoted = self.log().members().demoted.is_some_and(|it| it.replica == self.id);
        if !self.consensus.has_started() {
            Role::Starting
        } else if self.writer.is_some() || self.planner.is_some() {
            Role::Writer
        } else if !self.consensus.may_lead(self.snapshots.is_fetching()) {
            Role::CatchingUp
        } else if self.leader().is_none() || self.consensus.is_leader() {
            Role::Electing
        } else if self.caught_up && self.consensus.is_catch_up_durable() && !is_demoted {
            Role::Follower
        } else {
            Role::CatchingUp
        }
    }

    pub fn report(&self, node: &NodeContext) -> ReplicaReport {
        let (role, log, position, stall) =
            (self.role(), self.log(), self.machine.position(), self.stall(node));
        let steady = log.proposed_members().is_empty() && log.members().is_steady();
        let voters = log.members().voters.iter().filter(|_| role == Role::Writer && steady);
        let voters = voters.map(|group_member| group_member.replica).collect();
        let dead_letters = self.machine.dead_letter_count() as u64;
        ReplicaReport {
            group: self.group.into(),
            role,
            term: self.consensus.term(),
            position,
            voters,
            dead_letters,
            stall,
            tick_troubles: self.machine.tick_troubles(),
        }
    }

    /// The state that it has applied.
    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// Its shard, unless it is a replica of the directory.
    pub fn shard(&self) -> Option<&zonedb_shard::Shard> {
        if let Machine::Shard(shard) = &self.machine { Some(shard) } else { None }
    }

    /// Its shard, and the last transaction that its log no longer has.
    pub fn trimmed(&self) -> Option<(zonedb_model::ShardId, Position)> {
        Some((self.shard()?.id(), self.log().base().position))
    }

    /// For the shared shard's replica. Returns whether there is more to do at once.
    pub fn extract_shared(&self, node: &mut NodeContext) -> bool {
        Extraction::advance(node, self.shard(), self.log(), self.applied)
    }
}

/// Rounds down, so that many replicas wake in one poll.
fn on_grid(moment: Moment, step: Duration) -> Moment {
    Moment(moment.0 - moment.0 % step.as_micros() as u64)
}
