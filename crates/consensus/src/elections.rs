//! When to campaign, and whom to vote for.
//!
//! A follower keeps its leader for as long as the leader's node is heard, however quiet the group. A replica that stops
//! leading may have no cause to say so. So a follower that turns a candidate away asks its leader whether it still leads.

use crate::consensus::Consensus;
use crate::host::{Host, Output, View};
use crate::role::{Election, Leading, Role, VoteRequest};
use raft::eraftpb::MessageType;
use raft::{CAMPAIGN_PRE_ELECTION, CAMPAIGN_TRANSFER, INVALID_ID, StateRole};
use std::time::Duration;
use zonedb_format::members::{GroupMember, Members};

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

impl Consensus {
    /// Whether it could lead if it were elected. A replica that `is_fetching` a snapshot could not. A demoted voter could, since
    /// its log may be the only one that reaches the others' floors.
    pub fn may_lead(&self, is_fetching: bool) -> bool {
        self.log().members().is_voter(self.id) && self.standing.admits(self.log().end()) && !is_fetching
    }

    pub fn leaderless_for(&self, now: Moment) -> Duration {
        match self.role {
            Role::Electing(Election { since: Some(since), .. }) => now - since,
            _ => Duration::ZERO,
        }
    }

    /// Follows Raft's idea of the leader, the term and the members.
    pub(crate) fn note_role(&mut self, host: &mut impl Host) {
        let is_new_term = std::mem::replace(&mut self.role_term, self.raft.term) != self.raft.term;
        let has_leader = self.raft.leader_id != INVALID_ID;
        match self.role {
            _ if has_leader && !is_new_term => {}
            Role::Electing(_) => {}
            Role::Following { early_trial } => {
                self.role = Role::Electing(Election { early_trial, ..Election::default() })
            }
            Role::Leading(_) => {
                host.emit(Output::Deposed);
                self.role = Role::Electing(Election::default());
            }
        }
        if let Role::Electing(election) = &mut self.role {
            election.since.get_or_insert(host.now());
            if has_leader {
                self.end_election(host);
            } else if is_new_term && self.standing.is_trusted() {
                let wait = ELECTION * (1 << election.failures.min(DOUBLINGS_MAX));
                election.campaign_at = Some(host.now() + host.jitter(wait));
                election.failures += 1;
            }
        }
        if let Role::Leading(leading) = &mut self.role {
            leading.follow_members(self.raft.store().members(), self.id, host.now());
        }
    }

    fn end_election(&mut self, host: &mut impl Host) {
        self.has_had_leader = true;
        if let Some(leader) = self.leader() {
            host.emit(Output::LeaderFound(leader.node));
            host.watch(leader.node);
        }
        self.role = if self.raft.state == StateRole::Leader {
            tracing::debug!(group = %self.group, term = self.raft.term, "elected");
            host.emit(Output::Elected);
            Role::Leading(Leading::new(host.now()))
        } else {
            Role::Following { early_trial: None }
        };
    }

    pub(crate) fn tend_election(&mut self, host: &mut impl Host) {
        let now = host.now();
        let Role::Electing(election) = &mut self.role else { return };
        if let Some((_, request)) = election.early_trial.take().filter(|(came, _)| now - *came < TURN) {
            self.on_vote_request(host, request);
        }
        let Role::Electing(Election { campaign_at, failures, .. }) = self.role else { return };
        if !self.may_lead(host.is_fetching()) {
            return;
        }
        let (members, mut at) = (self.log().members(), campaign_at.unwrap_or_else(|| now + self.turn(host)));
        let extension = if failures > 0 { time_for_syncs(host, members) } else { Duration::ZERO };
        // Raft requires a new leader's log to be durable.
        let is_due = now >= at + extension && self.durability.is_synced(host) && !host.has_disk_failed();
        if is_due {
            // One that has failed for a while is cut off from a leader that the others still have.
            let reachable = self.log().has_majority(|group_member| host.is_up(group_member.node));
            let patience = reachable && self.leaderless_for(now) < Duration::from_secs(2);
            at = now + host.jitter(if patience { TURN } else { 4 * TURN });
        }
        if let Role::Electing(election) = &mut self.role {
            election.campaign_at = Some(at);
        }
        if is_due {
            host.emit(Output::Campaigned);
            self.raft.campaign(CAMPAIGN_PRE_ELECTION);
            self.absorb(host);
        }
    }

    /// The map's writer goes first. The order of the rest differs by group, which spreads a dead node's writers.
    fn turn(&self, host: &impl View) -> Duration {
        let wanted = host.placement().writer;
        let mut voters = self.log().members().voters.clone();
        voters.retain(|group_member| !host.is_silent(group_member.node));
        let shift = (u32::from(self.group.0).wrapping_mul(0x9e37_79b9) >> 16) as usize % voters.len().max(1);
        voters.rotate_left(shift);
        voters.sort_by_key(|it| (Some(*it) == self.log().members().demoted, it.node != wanted));
        let place =
            voters.iter().position(|group_member| group_member.replica == self.id).unwrap_or(0) as u32;
        let is_unfit = host.health() >= Health::Unwell || host.is_clock_doubted();
        let yields = is_unfit || !self.has_had_leader && place > 0;
        TURN * place + if yields { HEAD_START } else { Duration::ZERO }
    }

    pub(crate) fn on_vote_request(&mut self, host: &mut impl Host, request: VoteRequest) {
        let VoteRequest { from, term, trial, end, life } = request;
        self.vote_requester = life;
        self.standing.founding.hear(self.raft.store(), from);
        let is_lost =
            |leader: GroupMember| leader.replica == from.replica || host.confirms_silence(leader.node);
        if term > self.raft.term && self.leader().is_some_and(is_lost) {
            self.stand_down(host);
        }
        if trial && self.raft.leader_id != INVALID_ID {
            if let Some(leader) = self.leader().filter(|_| !self.is_leader()) {
                self.role = Role::Following { early_trial: Some((host.now(), request)) };
                self.nudge(host, leader);
            }
            return self.assert_leadership(host, from);
        }
        if !self.standing.admits(end) {
            return rare!("node: a candidate was below a voter's floor");
        }
        if trial && term > self.raft.term && end >= self.log().end() {
            // Two trials that cross would both succeed, and split the vote. So the higher id gives way.
            let crossed = self.raft.state == StateRole::PreCandidate;
            if let Role::Electing(election) = &mut self.role
                && (!crossed || from.replica < self.id)
            {
                let soonest = host.now() + host.jitter(TURN);
                election.campaign_at = election.campaign_at.max(Some(soonest));
            }
            if crossed && from.replica < self.id {
                self.stand_down(host);
            }
        }
        if trial
            && end < self.log().end()
            && host.health() < Health::Unwell
            && let Role::Electing(election) = &mut self.role
            && election.failures == 0
        {
            // The candidate cannot have this vote, so there is no point in waiting out its turn.
            election.campaign_at = Some(host.now());
            host.emit(Output::Rouse);
        }
        let kind = if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let mut message = self.message(kind, from, term);
        (message.log_term, message.index) = (end.term, end.index);
        self.step(host, message);
    }

    pub(crate) fn on_not_leading(&mut self, host: &mut impl Host, from: GroupMember, term: u64) {
        if (self.raft.leader_id, self.raft.term) == (from.replica.0, term) {
            rare!("node: a follower's leader had stopped leading");
            self.stand_down(host);
            host.emit(Output::Rouse);
        }
    }

    pub(crate) fn on_ballot(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        term: u64,
        trial: bool,
        granted: bool,
    ) {
        self.standing.founding.hear(self.raft.store(), from);
        let is_early = self.standing.founding.awaits_a_founder(host, self.log(), self.id);
        if trial && granted && (term != self.raft.term + 1 || is_early) {
            return;
        }
        let kind =
            if trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        let mut message = self.message(kind, from, term);
        message.reject = !granted;
        self.step(host, message);
    }

    pub(crate) fn on_take_over(&mut self, host: &mut impl Host, term: u64) {
        let durable = self.raft.raft_log.persisted == self.log().end().index;
        let must_leave =
            |leader: GroupMember| !host.placement().replicas.contains(&(leader.replica, leader.node));
        let is_willing = host.health() < Health::Unwell || self.leader().is_some_and(must_leave);
        let fit = is_willing && self.may_lead(host.is_fetching()) && durable;
        if fit && term == self.raft.term && !self.is_leader() {
            host.emit(Output::Campaigned);
            self.raft.campaign(CAMPAIGN_TRANSFER);
            self.absorb(host);
        }
    }
}

/// How much longer an election that is under way is given, because the disks of every majority are slow.
fn time_for_syncs(host: &impl View, members: &Members) -> Duration {
    let voters = &members.voters;
    let heard = voters.iter().filter(|voter| !host.is_silent(voter.node));
    let mut times = Vec::from_iter(heard.map(|voter| host.sync_time(voter.node)));
    times.sort_unstable();
    let of_majority = times.get(voters.len() / 2);
    of_majority.map_or(Duration::ZERO, |time| *time * SYNCS_AN_ELECTION)
}
