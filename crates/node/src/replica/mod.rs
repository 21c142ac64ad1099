//! One replica of one group. Each sub-protocol has a file of its own, and adds its methods to [`Replica`].
//!
//! Raft is never ticked. Inputs change the state, and [`Replica::advance`] then does what follows from them:
//! at every poll in which there was input, often while something is outstanding, and otherwise once a second.

mod apply;
mod awaiting;
mod backup;
mod borders;
mod chasers;
mod checkpoints;
mod consensus;
mod elections;
mod feeds;
mod inbound;
mod leading;
mod outbox_senders;
mod planning;
mod progress;
mod reshape;
mod restart;
mod shared;
mod snapshots;
mod storage;
mod tails;
mod writer;

pub use inbound::Versions;
pub use shared::Extraction;
pub use storage::Stored;

use crate::context::NodeContext;
use crate::log::Log;
use crate::log_view::LogView;
use crate::machine::Machine;
use raft::Raft;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_directory::Planner;
use zonedb_format::members::GroupMember;
use zonedb_format::operator::{ReplicaReport, Role};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{Health, Item, ReplicaMessage};
use zonedb_model::{Moment, NodeId, Position, ReplicaId, Stamp};

/// How often a replica looks at what is outstanding.
const TEND_EVERY: Duration = Duration::from_millis(25);
const UPKEEP_EVERY: Duration = Duration::from_secs(1);
/// How long anything between replicas may go unanswered before it is asked again.
const RETRY_AFTER: Duration = Duration::from_millis(200);
const CONTACTS_MAX: usize = 16;

pub struct Replica {
    pub id: ReplicaId,
    group: GroupId,
    raft: Raft<Log>,
    machine: Machine,
    /// The last entry in `machine`'s committed state. After a snapshot it is ahead of the log for a while.
    applied: u64,
    /// It has been level with a writer since it started or took a snapshot, so it may serve feeds.
    caught_up: bool,
    /// Where the replicas that it has heard from are, since its membership may not name them yet.
    contacts: VecDeque<GroupMember>,

    storage: storage::Storage,
    standing: restart::Standing,
    following: consensus::Following,
    election: elections::Election,
    /// The life of the candidate that it is answering.
    vote_requester: u64,
    /// While Raft says that it leads.
    leading: Option<leading::Leading>,
    /// One of these two, once it leads and has applied an entry of its own term.
    writer: Option<writer::Writer>,
    planner: Option<Box<Planner>>,
    feeds: Vec<feeds::Feed>,
    checkpoints: checkpoints::Checkpoints,
    snapshots: snapshots::Snapshots,
    progress: progress::Progress,
    backup: backup::BackupSnapshot,

    pump_at: Moment,
    tend_at: Moment,
    upkeep_at: Moment,
}

impl Replica {
    /// The group that it is a replica of.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Of the last transaction in its log, committed or not.
    pub fn last_stamp(&self) -> Stamp {
        self.log().base_at(self.log().end().index).expect("a log holds its end").stamp
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    fn group_member(&self, node: &NodeContext) -> GroupMember {
        GroupMember { replica: self.id, node: node.me() }
    }

    fn group_member_of(&self, replica: u64) -> Option<GroupMember> {
        let mut known = self.log().members().group_members().chain(self.contacts.iter().copied());
        known.find(|group_member| group_member.replica.0 == replica)
    }

    pub fn leader(&self) -> Option<GroupMember> {
        self.group_member_of(self.raft.leader_id).filter(|_| self.raft.leader_id != raft::INVALID_ID)
    }

    fn item(&self, node: &NodeContext, to: GroupMember, replica_message: ReplicaMessage) -> Item {
        let vector =
            if self.needs_crash_vector(&replica_message) { node.incarnations.vector() } else { Vec::new() };
        Item::ReplicaMessage { group: self.group, from: self.id, to: to.replica, replica_message, vector }
    }

    /// For notes that promise nothing about the disk.
    fn tell(&self, node: &mut NodeContext, to: GroupMember, replica_message: ReplicaMessage) {
        node.post(to.node, self.item(node, to, replica_message));
    }

    pub fn on_replica_message(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        replica_message: ReplicaMessage,
    ) {
        if self.group_member_of(from.replica.0).is_none() {
            self.contacts.push_front(from);
            self.contacts.truncate(CONTACTS_MAX);
        }
        match replica_message {
            ReplicaMessage::Inquiry { nonce, doubt } => self.on_inquiry(node, from, nonce, doubt),
            ReplicaMessage::TailWanted { after } => self.on_tail_wanted(node, from, after),
            _ if node.health() == Health::Gone => {}
            ReplicaMessage::RecoveryResponse { nonce, recovery_response } => {
                self.on_recovery_response(node, from, nonce, *recovery_response)
            }
            _ if !self.standing.is_trusted() => {}
            ReplicaMessage::Append { term, after, commit, records } => {
                self.on_append(node, from, term, after, commit, records);
            }
            ReplicaMessage::Commit { term, commit } => self.on_commit(node, from, term, commit),
            ReplicaMessage::Appended { term, index, watched } => {
                self.on_appended(node, from, term, index, watched)
            }
            ReplicaMessage::Rejected { term, index, hint } => self.on_rejected(node, from, term, index, hint),
            ReplicaMessage::Nudge { term, end } => self.on_nudge(node, from, term, end),
            ReplicaMessage::NotLeading { term } => self.on_not_leading(node, from, term),
            ReplicaMessage::VoteRequest { term, trial, end, life } => {
                self.vote_requester = life;
                self.on_vote_request(node, from, term, trial, end);
            }
            ReplicaMessage::Ballot { life, .. } if life != self.standing.life => {}
            ReplicaMessage::Ballot { term, trial, granted, .. } => {
                self.on_ballot(node, from, term, trial, granted)
            }
            ReplicaMessage::TakeOver { term } => self.on_take_over(node, term),
            ReplicaMessage::Offer { term, base } => self.on_offer(node, from, term, base),
            ReplicaMessage::Fetch { snapshot, offset, applied, count } => {
                self.on_fetch(node, from, (snapshot, offset), applied, count)
            }
            ReplicaMessage::Piece(piece) => self.on_piece(node, from, *piece),
            ReplicaMessage::PiecesLate { index, asked } => self.on_pieces_late(node, from, index, asked),
            ReplicaMessage::PiecesSent { asked } => self.on_pieces_sent(node, from, asked),
            ReplicaMessage::Tail { after, records, end } => self.on_tail(node, from, after, records, end),
        }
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
        let chasing = self.expire_chasers(node);
        let bordering = self.tend_borders(node);
        let planning = self.plan(node);
        self.continue_handover(node);
        self.announce_commit(node);
        let feeding = self.pump_feeds(node);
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
        self.tend_inquiry(node);
        if self.standing.is_trusted() {
            self.tend_leading(node);
            self.tend_following(node);
            self.tend_election(node);
            self.tend_fetch(node);
            self.tend_outbox_senders(node);
            self.reshape(node);
        }
        self.tend_feeds(node);
    }

    /// Whether `tend` has nothing to wait for.
    fn is_settled(&self, node: &NodeContext) -> bool {
        let level = self.raft.raft_log.committed >= self.log().end().index.max(self.following.commit);
        let quiet = match &self.leading {
            Some(_) => self.followers_are_settled(node) && self.outbox_senders_are_settled(),
            None => {
                let is_followed = self.leader().is_some_and(|leader| !node.peers.is_silent(leader.node));
                is_followed && self.caught_up && (self.feeds.is_empty() || self.why_stranded(node).is_none())
            }
        };
        level && quiet && !self.snapshots.is_fetching() || node.health() == Health::Gone
    }

    fn upkeep(&mut self, node: &mut NodeContext) {
        self.share(node);
        self.expire_feeds(node);
        self.snapshots.expire(node.now);
        self.backup.expire(node.now);
        self.sample_progress(node);
        if node.health() != Health::Gone {
            self.trim(node);
            self.save_commit(node);
            self.consider_checkpoint(node);
            self.ask_for_tails(node);
        }
        self.rouse(node.now);
    }

    fn share(&self, node: &mut NodeContext) {
        self.log()
            .members()
            .group_members()
            .chain(self.leader())
            .for_each(|group_member| node.peers.share_with(group_member.node));
    }

    /// The node has stopped, so this replica leads nothing, follows nobody and serves no feed.
    fn withdraw(&mut self, node: &mut NodeContext) {
        self.end_feeds(node);
        self.caught_up = false;
        if self.raft.leader_id != raft::INVALID_ID {
            self.stand_down(node);
        }
    }

    /// Who to ask instead of this node.
    pub fn writer_hint(&self, node: &NodeContext) -> Option<NodeId> {
        let transferee = self.leading.as_ref().and_then(|leading| leading.transferee());
        transferee
            .or(self.leader())
            .map(|group_member| group_member.node)
            .filter(|writer| *writer != node.me())
    }

    pub fn role(&self) -> Role {
        if !self.standing.is_trusted() {
            Role::Starting
        } else if self.writer.is_some() || self.planner.is_some() {
            Role::Writer
        } else if !self.may_lead() {
            Role::CatchingUp
        } else if self.leader().is_none() || self.leading.is_some() {
            Role::Electing
        } else if self.has_caught_up_on_disk() {
            Role::Follower
        } else {
            Role::CatchingUp
        }
    }

    /// The last position that is committed and applied. For the directory, it is the map's version.
    fn position(&self) -> Position {
        match &self.machine {
            Machine::Shard(shard) => shard.committed(),
            Machine::Directory(directory) => Position(directory.as_ref().map_or(0, |it| it.map().version)),
        }
    }

    pub fn report(&self, node: &NodeContext) -> ReplicaReport {
        let (role, log, position, stall) = (self.role(), self.log(), self.position(), self.stall(node));
        let steady = log.proposed_members().is_empty() && log.members().is_steady();
        let voters = log.members().voters.iter().filter(|_| role == Role::Writer && steady);
        let voters = voters.map(|group_member| group_member.replica).collect();
        let dead_letters = self.dead_letter_count() as u64;
        ReplicaReport {
            group: self.group.into(),
            role,
            term: self.raft.term,
            position,
            voters,
            dead_letters,
            stall,
            tick_troubles: self.tick_troubles(),
        }
    }

    /// Its shard, unless it is a replica of the directory.
    pub fn shard(&self) -> Option<&zonedb_shard::Shard> {
        if let Machine::Shard(shard) = &self.machine { Some(shard) } else { None }
    }

    pub fn log_view(&self) -> LogView<'_> {
        let (term, committed, is_leader) =
            (self.raft.term, self.raft.raft_log.committed, self.leading.is_some());
        LogView {
            is_doubted: self.standing.doubt.is_some(),
            has_started: self.has_started(),
            group: self.group,
            replica: self.id,
            term,
            is_leader,
            committed,
            log: self.log(),
        }
    }

    pub fn feed_count(&self) -> usize {
        self.feeds.len()
    }

    /// Only a writer's, so that a sum over the cluster counts each once.
    pub fn dead_letter_count(&self) -> usize {
        match &self.machine {
            Machine::Shard(shard) if shard.is_writer() => shard.dead_letter_count(),
            _ => 0,
        }
    }

    /// Its shard, and the last transaction that its log no longer has.
    pub fn trimmed(&self) -> Option<(zonedb_model::ShardId, Position)> {
        Some((self.shard()?.id(), self.log().base().position))
    }

    pub fn log_bytes(&self) -> usize {
        self.log().bytes()
    }
}

/// Rounds down, so that many replicas wake in one poll.
fn on_grid(moment: Moment, step: Duration) -> Moment {
    Moment(moment.0 - moment.0 % step.as_micros() as u64)
}
