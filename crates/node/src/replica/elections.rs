//! When to campaign, and whom to vote for.
//!
//! A follower keeps its leader for as long as the leader's node is heard, however quiet the group. A replica that stops
//! leading may have no cause to say so. So a follower that turns a candidate away asks its leader whether it still leads.

use super::Replica;
use crate::context::NodeContext;
use raft::eraftpb::MessageType;
use raft::{CAMPAIGN_PRE_ELECTION, CAMPAIGN_TRANSFER, INVALID_ID, StateRole};
use std::time::Duration;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::EntryId;
use zonedb_format::replication::Health;
use zonedb_model::{Moment, rare};

/// The survivors of a group campaign in turn, this far apart. Trials are repeated about as often.
const TURN: Duration = Duration::from_millis(60);
/// How long a real election is given at first. It doubles with each that fails, since disks may be slow.
const ELECTION: Duration = Duration::from_millis(150);
const DOUBLINGS_MAX: u32 = 4;
/// A vote waits for the sync that is under way and then for its own, first at the candidate and then at the voter.
const SYNCS_AN_ELECTION: u32 = 4;
/// After a start, the writer that the map wants has this much head start. So has a well node over one that is
/// unwell or whose clock is not confirmed.
const HEAD_START: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Election {
    leaderless_since: Option<Moment>,
    campaign_at: Option<Moment>,
    /// The terms that it has seen begin since it last had a leader.
    failures: u32,
    term: u64,
    has_had_leader: bool,
    /// The last trial that it turned away because it had a leader. The candidate may only have been first to see a crash.
    early_trial: Option<Trial>,
}

struct Trial {
    came: Moment,
    candidate: GroupMember,
    life: u64,
    term: u64,
    end: EntryId,
}

impl Replica {
    pub(super) fn may_lead(&self) -> bool {
        self.log().members().is_voter(self.id)
            && self.standing.admits(self.log().end())
            && !self.snapshots.is_fetching()
    }

    pub(super) fn leaderless_for(&self, now: Moment) -> Duration {
        self.election.leaderless_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Follows Raft's idea of the leader and the term.
    pub(super) fn note_leader(&mut self, node: &mut NodeContext) {
        let new_term = std::mem::replace(&mut self.election.term, self.raft.term) != self.raft.term;
        if self.raft.leader_id == INVALID_ID {
            self.election.leaderless_since.get_or_insert(node.now);
            if new_term && self.standing.is_trusted() {
                let wait = ELECTION * (1 << self.election.failures.min(DOUBLINGS_MAX));
                self.election.campaign_at = Some(node.now + node.jitter(wait));
                self.election.failures += 1;
            }
        } else if self.election.leaderless_since.is_some() || new_term {
            self.election = Election { term: self.raft.term, has_had_leader: true, ..Election::default() };
            if let Some(leader) = self.leader() {
                node.writers.insert(self.group, leader.node);
                node.peers.share_with(leader.node);
            }
        }
    }

    pub(super) fn tend_election(&mut self, node: &mut NodeContext) {
        let early_trial = self.election.early_trial.take_if(|_| self.raft.leader_id == INVALID_ID);
        if let Some(trial) = early_trial.filter(|trial| node.now - trial.came < TURN) {
            self.vote_requester = trial.life;
            self.on_vote_request(node, trial.candidate, trial.term, true, trial.end);
        }
        if self.raft.leader_id != INVALID_ID || !self.may_lead() {
            return;
        }
        let at = self.election.campaign_at.unwrap_or_else(|| node.now + self.turn(node));
        self.election.campaign_at = Some(at);
        let reachable = self.log().members().has_majority(|group_member| node.peers.is_up(group_member.node));
        // Raft requires a new leader's log to be durable.
        if node.now >= at + self.time_for_syncs(node) && self.is_synced(node) && !node.writes.has_failed() {
            // One that has failed for a while is cut off from a leader that the others still have.
            let patience = reachable && self.leaderless_for(node.now) < Duration::from_secs(2);
            self.election.campaign_at = Some(node.now + node.jitter(if patience { TURN } else { 4 * TURN }));
            node.metrics.elections_started += 1;
            self.raft.campaign(CAMPAIGN_PRE_ELECTION);
            self.absorb(node);
        }
    }

    /// How much longer an election that is under way is given, because the disks of every majority are slow.
    fn time_for_syncs(&self, node: &NodeContext) -> Duration {
        let voters = &self.log().members().voters;
        let heard = voters.iter().filter(|voter| !node.peers.is_silent(voter.node));
        let mut times = Vec::from_iter(heard.map(|voter| node.peers.sync_time(voter.node)));
        times.sort_unstable();
        let of_majority = times.get(voters.len() / 2).filter(|_| self.election.failures > 0);
        of_majority.map_or(Duration::ZERO, |time| *time * SYNCS_AN_ELECTION)
    }

    /// Call it after a sync, for which a campaign may have been waiting.
    pub(super) fn resume_campaign(&mut self, now: Moment) {
        if self.raft.leader_id == INVALID_ID && self.election.campaign_at.is_some_and(|at| at <= now) {
            self.rouse(now);
        }
    }

    /// The map's writer goes first. The order of the rest differs by group, which spreads a dead node's writers.
    fn turn(&self, node: &NodeContext) -> Duration {
        let wanted = node.placement(self.group).writer;
        let mut voters = self.log().members().voters.clone();
        voters.retain(|group_member| !node.peers.is_silent(group_member.node));
        let shift = (u32::from(self.group.0).wrapping_mul(0x9e37_79b9) >> 16) as usize % voters.len().max(1);
        voters.rotate_left(shift);
        voters.sort_by_key(|group_member| group_member.node != wanted);
        let place =
            voters.iter().position(|group_member| group_member.replica == self.id).unwrap_or(0) as u32;
        let is_unfit = node.health() >= Health::Unwell || node.time.is_doubt_lasting();
        let yields = is_unfit || !self.election.has_had_leader && place > 0;
        TURN * place + if yields { HEAD_START } else { Duration::ZERO }
    }

    pub(super) fn on_vote_request(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        term: u64,
        trial: bool,
        end: EntryId,
    ) {
        let is_lost =
            |leader: GroupMember| leader.replica == from.replica || node.peers.confirms_silence(leader.node);
        if term > self.raft.term && self.leader().is_some_and(is_lost) {
            self.stand_down(node);
        }
        if trial && self.raft.leader_id != INVALID_ID {
            if let Some(leader) = self.leader().filter(|_| self.leading.is_none()) {
                let life = self.vote_requester;
                self.election.early_trial = Some(Trial { came: node.now, candidate: from, life, term, end });
                self.nudge(node, leader);
            }
            return self.assert_leadership(node, from);
        }
        if !self.standing.admits(end) {
            return rare!("node: a candidate was below a voter's floor");
        }
        if trial && term > self.raft.term && end >= self.log().end() {
            // Two trials that cross would both succeed, and split the vote. So the higher id gives way.
            let crossed = self.raft.state == StateRole::PreCandidate;
            if !crossed || from.replica < self.id {
                let soonest = node.now + node.jitter(TURN);
                self.election.campaign_at = self.election.campaign_at.max(Some(soonest));
            }
            if crossed && from.replica < self.id {
                self.stand_down(node);
            }
        }
        if trial && end < self.log().end() && self.election.failures == 0 && node.health() < Health::Unwell {
            // The candidate cannot have this vote, so there is no point in waiting out its turn.
            self.election.campaign_at = Some(node.now);
            self.rouse(node.now);
        }
        let kind = if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let mut message = self.message(kind, from, term);
        (message.log_term, message.index) = (end.term, end.index);
        self.step(node, message);
    }

    pub(super) fn on_not_leading(&mut self, node: &mut NodeContext, from: GroupMember, term: u64) {
        if (self.raft.leader_id, self.raft.term) == (from.replica.0, term) {
            rare!("node: a follower's leader had stopped leading");
            self.stand_down(node);
            self.rouse(node.now);
        }
    }

    pub(super) fn on_ballot(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        term: u64,
        trial: bool,
        granted: bool,
    ) {
        if trial && granted && term != self.raft.term + 1 {
            return;
        }
        let kind =
            if trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        let mut message = self.message(kind, from, term);
        message.reject = !granted;
        self.step(node, message);
    }

    pub(super) fn on_take_over(&mut self, node: &mut NodeContext, term: u64) {
        let durable = self.raft.raft_log.persisted == self.log().end().index;
        let fit = node.health() < Health::Unwell && self.may_lead() && durable;
        if fit && term == self.raft.term && self.leading.is_none() {
            node.metrics.elections_started += 1;
            self.raft.campaign(CAMPAIGN_TRANSFER);
            self.absorb(node);
        }
    }
}
