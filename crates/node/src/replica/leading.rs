//! The leader's half of replication, and handing the lead to another.
//!
//! How far a follower has got is only ever a belief: its disk may have gone back. Whenever the follower
//! contradicts it, the leader forgets it and probes again. Forgetting is always safe.

use super::{RETRY_AFTER, Replica};
use crate::context::NodeContext;
use raft::eraftpb::MessageType;
use raft::{ProgressState, StateRole};
use std::time::Duration;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::EntryId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::{Moment, rare};

/// A handover that takes longer, beyond two round trips, is given up, and none is tried for as long again.
const HANDOVER_MAX: Duration = Duration::from_millis(700);

pub struct Leading {
    term: u64,
    followers: Vec<Follower>,
    handover: Option<Handover>,
    no_handover_until: Moment,
    /// The group is not yet as the map wants it.
    pub reshaping: bool,
    /// No majority has disks that take new entries.
    pub lacks_disks: bool,
}

struct Follower {
    group_member: GroupMember,
    /// The highest commit that it was sent.
    told: u64,
    watched: bool,
    /// What it had acknowledged when it was last seen to make progress, or was prodded.
    matched: u64,
    since: Moment,
    /// When it last acknowledged more entries, or asked for a further piece of a snapshot.
    advanced: Option<Moment>,
}

struct Handover {
    transferee: GroupMember,
    since: Moment,
    asked: Option<Moment>,
}

impl Leading {
    pub fn transferee(&self) -> Option<GroupMember> {
        self.handover.as_ref().map(|handover| handover.transferee)
    }

    fn follower(&mut self, replica: u64) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.group_member.replica.0 == replica)
    }

    pub fn note_advance(&mut self, replica: u64, now: Moment) {
        if let Some(follower) = self.follower(replica) {
            follower.advanced = Some(now);
        }
    }

    pub fn last_advance(&self, group_member: GroupMember) -> Option<Moment> {
        self.followers.iter().find(|follower| follower.group_member == group_member)?.advanced
    }

    pub fn told(&mut self, replica: u64, commit: u64) {
        if let Some(follower) = self.follower(replica) {
            follower.told = commit;
        }
    }
}

impl Replica {
    /// Keeps our own state in step with Raft's role and members.
    pub(super) fn note_leadership(&mut self, node: &mut NodeContext) {
        let term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if self.leading.take_if(|leading| Some(leading.term) != term).is_some() {
            self.stop_writing(node);
            self.planner = None;
        }
        self.note_leader(node);
        let Some(term) = term else { return };
        let leading = self.leading.get_or_insert_with(|| {
            tracing::debug!(group = %self.group, term, "elected");
            node.metrics.elections_won += 1;
            let no_handover_until = node.now;
            Leading {
                term,
                followers: Vec::new(),
                handover: None,
                no_handover_until,
                reshaping: true,
                lacks_disks: false,
            }
        });
        let others = self
            .raft
            .store()
            .members()
            .group_members()
            .filter(|group_member| group_member.replica != self.id);
        if !others.clone().eq(leading.followers.iter().map(|follower| follower.group_member)) {
            let new = |group_member| Follower {
                group_member,
                told: 0,
                watched: true,
                matched: 0,
                since: node.now,
                advanced: None,
            };
            leading.followers = others.map(new).collect();
        }
    }

    pub(super) fn on_appended(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        term: u64,
        index: u64,
        watched: bool,
    ) {
        let (id, end) = (from.replica.0, self.log().end().index);
        let mut resumed = false;
        if term == self.raft.term
            && let Some(follower) = self.leading.as_mut().and_then(|leading| leading.follower(id))
            && let Some(progress) = self.raft.mut_prs().get_mut(id)
        {
            if index > end {
                return;
            }
            follower.watched = watched;
            // Raft takes no notice of an answer that acknowledges nothing new, but it ends a probe all the same.
            resumed = progress.state == ProgressState::Probe && index == progress.matched;
            if resumed {
                progress.become_replicate();
            }
        }
        if resumed && index < end {
            self.raft.send_append(id);
        }
        let mut message = self.message(MessageType::MsgAppendResponse, from, term);
        message.index = index;
        self.step(node, message);
    }

    pub(super) fn on_rejected(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        term: u64,
        index: u64,
        hint: EntryId,
    ) {
        let hint = EntryId { index: hint.index.min(index), ..hint };
        // This also stands in for raft-rs's fix #557: no rejection can bring the next index down to the matched one.
        let resume_after =
            self.raft.raft_log.find_conflict_by_term(hint.index, hint.term).0.min(index.saturating_sub(1));
        let matched = self.raft.prs().get(from.replica.0).map_or(0, |progress| progress.matched);
        if term == self.raft.term && resume_after < matched {
            rare!("node: a follower denied what it had acknowledged");
            return self.probe_afresh(node, from, hint.index);
        }
        let mut message = self.message(MessageType::MsgAppendResponse, from, term);
        (message.reject, message.index) = (true, index);
        (message.reject_hint, message.log_term) = (hint.index, hint.term);
        self.step(node, message);
    }

    pub(super) fn on_nudge(&mut self, node: &mut NodeContext, from: GroupMember, term: u64, end: u64) {
        if self.leading.is_none() {
            return self.tell(node, from, ReplicaMessage::NotLeading { term });
        }
        let Some(progress) = self.raft.prs().get(from.replica.0) else { return };
        if term == self.raft.term && (end < progress.matched || progress.state == ProgressState::Snapshot) {
            self.probe_afresh(node, from, end);
        }
        self.assert_leadership(node, from);
    }

    /// Forgets how far a follower had got, and asks whether it has the entry at `guess`.
    pub(super) fn probe_afresh(&mut self, node: &mut NodeContext, follower: GroupMember, guess: u64) {
        let next = guess.min(self.log().end().index) + 1;
        if self.leading.is_some()
            && let Some(progress) = self.raft.mut_prs().get_mut(follower.replica.0)
        {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
            self.prod(node, follower);
        }
    }

    /// Sends an append of nothing, whose answer shows whatever was lost.
    fn prod(&mut self, node: &mut NodeContext, follower: GroupMember) {
        let (term, commit) = (self.raft.term, self.raft.raft_log.committed);
        let Some(progress) = self.raft.mut_prs().get_mut(follower.replica.0) else { return };
        let (state, next) = (progress.state, progress.next_idx);
        if state == ProgressState::Probe {
            progress.pause();
        }
        let replica_message = match self.log().id_at(next - 1) {
            Some(after) if state != ProgressState::Snapshot => {
                ReplicaMessage::Append { term, after, commit, records: Vec::new() }
            }
            _ => {
                let base = self.log().base().id;
                let progress =
                    self.raft.mut_prs().get_mut(follower.replica.0).expect("it was there just now");
                progress.become_snapshot(base.index);
                ReplicaMessage::Offer { term, base }
            }
        };
        self.vouch(node, follower, replica_message);
    }

    fn commit_note(&self) -> ReplicaMessage {
        let commit = self.log().id_at(self.raft.raft_log.committed).expect("a log holds its commit");
        ReplicaMessage::Commit { term: self.raft.term, commit }
    }

    /// Tells a replica that seems to doubt it that this one leads.
    pub(super) fn assert_leadership(&mut self, node: &mut NodeContext, doubter: GroupMember) {
        if self.leading.is_some() {
            self.vouch(node, doubter, self.commit_note());
        }
    }

    /// Tells followers of a commit that no append has carried. One that serves no feed is not woken for it.
    pub(super) fn announce_commit(&mut self, node: &mut NodeContext) {
        let commit = self.raft.raft_log.committed;
        let Some(mut leading) = self.leading.take() else { return };
        // Before then its term may not be durable.
        if self.raft.commit_to_current_term() {
            for follower in leading.followers.iter_mut().filter(|follower| follower.told < commit) {
                follower.told = commit;
                if node.peers.is_up(follower.group_member.node) {
                    let item = self.item(node, follower.group_member, self.commit_note());
                    node.peers.push(follower.group_member.node, &item, follower.watched, &mut node.effects);
                }
            }
        }
        self.leading = Some(leading);
    }

    pub(super) fn tend_leading(&mut self, node: &mut NodeContext) {
        let Some(leading) = &self.leading else { return };
        if !self.log().members().has_majority(|group_member| node.peers.is_up(group_member.node)) {
            rare!("node: a leader lost its majority");
            return self.stand_down(node);
        }
        for at in 0..leading.followers.len() {
            self.tend_follower(node, at);
        }
        let stores = |group_member: GroupMember| {
            node.peers.is_up(group_member.node) && !node.peers.is_blocked(group_member.node)
        };
        let lacks_disks = !self.log().members().has_majority(stores);
        self.leading.iter_mut().for_each(|leading| leading.lacks_disks = lacks_disks);
        self.absorb(node);
    }

    fn tend_follower(&mut self, node: &mut NodeContext, at: usize) {
        let end = self.log().end().index;
        let follower = &mut self.leading.as_mut().expect("it leads").followers[at];
        let group_member = follower.group_member;
        let progress = self.raft.mut_prs().get_mut(group_member.replica.0).expect("a member has a progress");
        if progress.matched > follower.matched {
            follower.advanced = Some(node.now);
        }
        if progress.matched != follower.matched || progress.matched == end {
            (follower.matched, follower.since) = (progress.matched, node.now);
        }
        if !node.peers.is_up(group_member.node) {
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
        } else if progress.next_idx <= end && !progress.is_paused() {
            // The allowance for catching up ran out.
            self.raft.send_append(group_member.replica.0);
        } else if node.now - follower.since >= RETRY_AFTER
            || progress.matched == end && progress.state != ProgressState::Replicate
        {
            follower.since = node.now;
            self.prod(node, group_member);
        }
    }

    pub(super) fn followers_are_settled(&self, node: &NodeContext) -> bool {
        let Some(leading) = &self.leading else { return true };
        let level = |follower: &Follower| {
            self.lag_of(follower.group_member) == Some(0) || !node.peers.is_up(follower.group_member.node)
        };
        !leading.reshaping && leading.handover.is_none() && leading.followers.iter().all(level)
    }

    /// How many entries a follower has yet to acknowledge, if they are flowing to it.
    pub(super) fn lag_of(&self, follower: GroupMember) -> Option<u64> {
        let progress = self.raft.prs().get(follower.replica.0)?;
        (progress.state == ProgressState::Replicate).then(|| self.log().end().index - progress.matched)
    }

    /// The writer takes nothing new from now on. Returns whether the handover began.
    pub(super) fn hand_over(&mut self, node: &NodeContext, transferee: GroupMember) -> bool {
        let leading = self.leading.as_mut().filter(|leading| node.now >= leading.no_handover_until);
        leading
            .map(|leading| leading.handover = Some(Handover { transferee, since: node.now, asked: None }))
            .is_some()
    }

    pub fn is_handing_over(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.handover.is_some())
    }

    /// The transferee is asked only once all that this writer took is answered, so that a handover loses no call.
    pub(super) fn continue_handover(&mut self, node: &mut NodeContext) {
        let Some(transferee) = self.leading.as_ref().and_then(Leading::transferee) else { return };
        let drained = self.applied == self.log().end().index && self.lag_of(transferee) == Some(0);
        let leading = self.leading.as_mut().expect("it has an heir");
        let handover = leading.handover.as_mut().expect("it has an heir");
        if node.now - handover.since > HANDOVER_MAX + 2 * node.peers.delay(transferee.node) {
            rare!("node: a handover was given up");
            (leading.handover, leading.no_handover_until) = (None, node.now + HANDOVER_MAX);
        } else if drained && handover.asked.is_none_or(|asked| node.now - asked >= RETRY_AFTER / 4) {
            handover.asked = Some(node.now);
            self.tell(node, transferee, self.commit_note());
            self.tell(node, transferee, ReplicaMessage::TakeOver { term: self.raft.term });
        }
    }
}
