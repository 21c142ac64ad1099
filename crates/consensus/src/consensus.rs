//! The state of one replica's consensus, and the inputs that every role takes.

use crate::durability::{Durability, Durable};
use crate::host::{Host, Output, View};
use crate::log::Log;
use crate::log_view::LogView;
use crate::restart::Standing;
use crate::role::{Election, Role, VoteRequest};
use crate::stepping::new_raft;
use raft::{INVALID_ID, Raft};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::doubt::Doubt;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::{GroupId, Provenance};
use zonedb_format::replication::{Health, ReplicaMessage};
use zonedb_model::{Moment, ReplicaId};

/// How long anything between replicas may go unanswered before it is asked again.
pub const RETRY_AFTER: Duration = Duration::from_millis(200);
const CONTACTS_MAX: usize = 16;

pub struct Consensus {
    pub(crate) id: ReplicaId,
    pub(crate) group: GroupId,
    pub(crate) raft: Raft<Log>,
    pub(crate) role: Role,
    /// The term in which it took that role.
    pub(crate) role_term: u64,
    pub(crate) has_had_leader: bool,
    pub(crate) standing: Standing,
    /// It is stored with the term and the vote.
    pub(crate) provenance: Provenance,
    pub(crate) durability: Durability,
    /// Where the replicas that it has heard from are, since its membership may not name them yet.
    contacts: VecDeque<GroupMember>,
    /// The highest commit that a leader has spoken of.
    pub(crate) heard_commit: u64,
    /// Its own commit, and since when that has been too low.
    pub(crate) behind: Option<(u64, Moment)>,
    /// The life of the candidate that it is answering.
    pub(crate) vote_requester: u64,
}

impl Consensus {
    /// A replica that takes no part until it has inquired of the others.
    pub fn new(host: &mut impl Host, group: GroupId, durable: Durable) -> Self {
        let Durable { id, vote, commit, mut provenance, log } = durable;
        if log.end().index == 0 {
            provenance = Provenance { doubt: Some(Doubt::Empty), ..Provenance::default() };
        }
        (provenance.witnesses, provenance.witnessed) = Default::default();
        let mut raft = new_raft(id, log, vote.0, vote.1);
        raft.raft_log.commit_to(commit);
        let consensus = Self {
            id,
            group,
            raft,
            role: Role::Electing(Election::default()),
            role_term: 0,
            has_had_leader: false,
            standing: Standing::suspect(host),
            provenance,
            durability: Durability::new(vote, commit),
            contacts: VecDeque::new(),
            heard_commit: 0,
            behind: None,
            vote_requester: 0,
        };
        consensus.watch_members(host);
        consensus
    }

    #[inline]
    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    /// The last index that this replica knows to have committed.
    #[inline]
    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The last index that is durable here.
    pub fn persisted(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    #[inline]
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leading(_))
    }

    #[inline]
    pub fn leader(&self) -> Option<GroupMember> {
        self.group_member_of(self.raft.leader_id).filter(|_| self.raft.leader_id != INVALID_ID)
    }

    /// Whether it has ended its first inquiry.
    #[inline]
    pub fn has_started(&self) -> bool {
        self.standing.is_trusted()
    }

    /// Whether its commit covers all that the present leader is known to have committed, and an entry of that one's term.
    pub fn is_level(&self) -> bool {
        let is_level = match self.role {
            Role::Electing(_) => false,
            Role::Following { .. } => {
                self.committed() >= self.heard_commit && self.standing.admits(self.log().end())
            }
            Role::Leading(_) => true,
        };
        is_level && self.raft.commit_to_current_term()
    }

    /// Whether `tend` has nothing to wait for.
    pub fn is_settled(&self, host: &impl View) -> bool {
        let is_quiet = match &self.role {
            Role::Leading(leading) => {
                let mut followers = leading.followers.iter().map(|follower| follower.group_member);
                leading.handover.is_none()
                    && followers.all(|it| self.lag_of(it) == Some(0) || !host.is_up(it.node))
            }
            _ => self.leader().is_some_and(|leader| !host.is_silent(leader.node)),
        };
        is_quiet && self.committed() >= self.log().end().index.max(self.heard_commit)
    }

    pub fn log_view(&self) -> LogView<'_> {
        LogView {
            is_doubted: self.provenance.doubt.is_some(),
            has_started: self.has_started(),
            is_sound: self.is_sound(),
            group: self.group,
            replica: self.id,
            term: self.term(),
            is_leader: self.is_leader(),
            committed: self.committed(),
            log: self.log(),
        }
    }

    /// Takes a message from another replica. Returns one about a snapshot, which is the host's to act on.
    pub fn on_message(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        message: ReplicaMessage,
    ) -> Option<ReplicaMessage> {
        if self.group_member_of(from.replica.0).is_none() {
            self.contacts.push_front(from);
            self.contacts.truncate(CONTACTS_MAX);
        }
        match message {
            ReplicaMessage::Inquiry { nonce, doubt, .. } => self.on_inquiry(host, from, nonce, doubt),
            ReplicaMessage::TailWanted { after } => self.on_tail_wanted(host, from, after),
            _ if host.health() == Health::Gone => {}
            ReplicaMessage::RecoveryResponse { nonce, recovery_response } => {
                self.on_recovery_response(host, from, nonce, *recovery_response)
            }
            ReplicaMessage::VoteRequest { term, trial: true, end, life } if !self.has_started() => {
                self.role.keep_trial(host.now(), VoteRequest { from, term, trial: true, end, life })
            }
            _ if !self.has_started() => {}
            ReplicaMessage::Append { term, after, commit, records } => {
                self.on_append(host, from, term, after, commit, records);
            }
            ReplicaMessage::Commit { term, commit } => self.on_commit(host, from, term, commit),
            ReplicaMessage::Appended { term, index, watched } => {
                self.on_appended(host, from, term, index, watched)
            }
            ReplicaMessage::Rejected { term, index, hint } => self.on_rejected(host, from, term, index, hint),
            ReplicaMessage::Nudge { term, end } => self.on_nudge(host, from, term, end),
            ReplicaMessage::NotLeading { term } => self.on_not_leading(host, from, term),
            ReplicaMessage::VoteRequest { term, trial, end, life } => {
                self.on_vote_request(host, VoteRequest { from, term, trial, end, life })
            }
            ReplicaMessage::Ballot { life, .. } if life != self.standing.life => {}
            ReplicaMessage::Ballot { term, trial, granted, .. } => {
                self.on_ballot(host, from, term, trial, granted)
            }
            ReplicaMessage::TakeOver { term } => self.on_take_over(host, term),
            ReplicaMessage::Tail { after, records, end } => self.on_tail(host, from, after, records, end),
            ReplicaMessage::Offer { .. }
            | ReplicaMessage::Fetch { .. }
            | ReplicaMessage::Piece(_)
            | ReplicaMessage::PiecesLate { .. }
            | ReplicaMessage::PiecesSent { .. } => return Some(message),
        }
        None
    }

    /// Does what the passing of time calls for. Call it often until `is_settled`, and when a peer or the map changes.
    pub fn tend(&mut self, host: &mut impl Host) {
        self.tend_inquiry(host);
        // Each of these may end its role, and the next role then acts at once.
        if self.has_started() {
            self.review_reinstatement(host);
            self.tend_leading(host);
            self.tend_following(host);
            self.tend_election(host);
        }
    }

    /// Keeps the host watching the group's nodes. Call it once a second.
    pub fn watch_members(&self, host: &mut impl Host) {
        self.log().members().group_members().chain(self.leader()).for_each(|it| host.watch(it.node));
    }

    /// Stops leading or following.
    pub fn withdraw(&mut self, host: &mut impl Host) {
        if !matches!(self.role, Role::Electing(_)) {
            self.stand_down(host);
        }
    }

    /// Sends a message that promises nothing about the disk.
    pub fn tell(&self, host: &mut impl Host, to: GroupMember, message: ReplicaMessage) {
        let needs_crash_vector = crate::restart::needs_crash_vector(self.log(), &message);
        host.emit(Output::Send { to, message, needs_crash_vector, is_urgent: true });
    }

    #[inline]
    pub(crate) fn group_member_of(&self, replica: u64) -> Option<GroupMember> {
        let mut known = self.log().members().group_members().chain(self.contacts.iter().copied());
        known.find(|group_member| group_member.replica.0 == replica)
    }
}
