//! The leader's half of replication, and handing the lead to another.
//!
//! How far a follower has got is only ever a belief: its disk may have gone back. Whenever the follower
//! contradicts it, the leader forgets it and probes again. Forgetting is always safe.

use crate::consensus::{Consensus, RETRY_AFTER};
use crate::host::{Host, Output};
use crate::role::Handover;
use raft::ProgressState;
use raft::eraftpb::MessageType;
use std::time::Duration;
use zonedb_format::members::GroupMember;
use zonedb_format::replica::EntryId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::{Moment, rare};

/// A handover that takes longer, beyond two round trips, is given up, and none is tried for as long again.
const HANDOVER_MAX: Duration = Duration::from_millis(700);

impl Consensus {
    pub(crate) fn on_appended(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        term: u64,
        index: u64,
        watched: bool,
    ) {
        let (id, end) = (from.replica.0, self.log().end().index);
        let mut resumed = false;
        if term == self.raft.term
            && let Some(follower) = self.role.follower(id)
            && let Some(progress) = self.raft.mut_prs().get_mut(id)
        {
            if index > end {
                return;
            }
            (follower.watched, follower.is_starting) = (watched, false);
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
        self.step(host, message);
    }

    pub(crate) fn on_rejected(
        &mut self,
        host: &mut impl Host,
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
            return self.probe_afresh(host, from, hint.index);
        }
        let mut message = self.message(MessageType::MsgAppendResponse, from, term);
        (message.reject, message.index) = (true, index);
        (message.reject_hint, message.log_term) = (hint.index, hint.term);
        self.step(host, message);
    }

    pub(crate) fn on_nudge(&mut self, host: &mut impl Host, from: GroupMember, term: u64, end: u64) {
        if !self.is_leader() {
            return self.tell(host, from, ReplicaMessage::NotLeading { term });
        }
        let Some(progress) = self.raft.prs().get(from.replica.0) else { return };
        if term == self.raft.term && (end < progress.matched || progress.state == ProgressState::Snapshot) {
            self.probe_afresh(host, from, end);
        }
        self.assert_leadership(host, from);
    }

    /// Forgets how far a follower had got, and asks whether it has the entry at `guess`.
    pub(crate) fn probe_afresh(&mut self, host: &mut impl Host, follower: GroupMember, guess: u64) {
        if self.forget_progress(follower, guess) {
            self.prod(host, follower);
        }
    }

    /// The next probe will be for the entry at `guess`. Returns whether this replica leads that follower.
    pub(crate) fn forget_progress(&mut self, follower: GroupMember, guess: u64) -> bool {
        let (next, is_leader) = (guess.min(self.log().end().index) + 1, self.is_leader());
        let Some(progress) = self.raft.mut_prs().get_mut(follower.replica.0).filter(|_| is_leader) else {
            return false;
        };
        progress.become_probe();
        (progress.matched, progress.next_idx) = (0, next);
        true
    }

    /// Sends an append of nothing, whose answer shows whatever was lost.
    fn prod(&mut self, host: &mut impl Host, follower: GroupMember) {
        let (term, commit) = (self.raft.term, self.committed());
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
        self.vouch(host, follower, replica_message);
    }

    fn commit_note(&self) -> ReplicaMessage {
        let commit = self.log().id_at(self.committed()).expect("a log holds its commit");
        ReplicaMessage::Commit { term: self.raft.term, commit }
    }

    /// Tells a replica that seems to doubt it that this one leads.
    pub(crate) fn assert_leadership(&mut self, host: &mut impl Host, doubter: GroupMember) {
        if self.is_leader() {
            self.vouch(host, doubter, self.commit_note());
        }
    }

    /// Tells followers of a commit that no append has carried. One that serves no feed is not woken for it.
    fn announce_commit(&mut self, host: &mut impl Host) {
        // Before then its term may not be durable.
        if !self.raft.commit_to_current_term() {
            return;
        }
        let (commit, message) = (self.committed(), self.commit_note());
        let Some(leading) = self.role.leading_mut() else { return };
        for follower in leading.followers.iter_mut().filter(|follower| follower.told < commit) {
            follower.told = commit;
            let (to, is_urgent) = (follower.group_member, follower.watched);
            if host.is_up(to.node) {
                host.emit(Output::Send {
                    to,
                    message: message.clone(),
                    needs_crash_vector: false,
                    is_urgent,
                });
            }
        }
    }

    /// The leader has applied its entries through `applied`, and sent what rests on them.
    pub fn on_applied(&mut self, host: &mut impl Host, applied: u64) {
        self.continue_handover(host, applied);
        self.announce_commit(host);
    }

    pub(crate) fn tend_leading(&mut self, host: &mut impl Host) {
        let Some(leading) = self.role.leading() else { return };
        if !self.log().has_majority(|group_member| host.is_up(group_member.node)) {
            rare!("node: a leader lost its majority");
            return self.stand_down(host);
        }
        for at in 0..leading.followers.len() {
            self.tend_follower(host, at);
        }
        let stores =
            |it: GroupMember| host.is_up(it.node) && !host.is_blocked(it.node) && self.takes_entries(it);
        let lacks_disks = !self.log().has_majority(stores);
        self.role.leading_mut().into_iter().for_each(|leading| leading.lacks_disks = lacks_disks);
        self.absorb(host);
    }

    /// A member takes none while it waits to start, or needs a snapshot.
    fn takes_entries(&self, member: GroupMember) -> bool {
        let mut followers = self.role.leading().into_iter().flat_map(|leading| &leading.followers);
        !followers.any(|it| it.group_member == member && it.is_starting)
            && self.raft.prs().get(member.replica.0).is_none_or(|it| it.state != ProgressState::Snapshot)
    }

    fn tend_follower(&mut self, host: &mut impl Host, at: usize) {
        let end = self.log().end().index;
        let follower = &mut self.role.leading_mut().expect("it leads").followers[at];
        let group_member = follower.group_member;
        let progress = self.raft.mut_prs().get_mut(group_member.replica.0).expect("a member has a progress");
        if progress.matched > follower.matched {
            follower.advanced = Some(host.now());
        }
        if progress.matched != follower.matched || progress.matched == end {
            (follower.matched, follower.since) = (progress.matched, host.now());
        }
        if !host.is_up(group_member.node) {
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
        } else if progress.next_idx <= end && !progress.is_paused() {
            // The allowance for catching up ran out.
            self.raft.send_append(group_member.replica.0);
        } else if host.now() - follower.since >= RETRY_AFTER
            || progress.matched == end && progress.state != ProgressState::Replicate
        {
            follower.since = host.now();
            self.prod(host, group_member);
        }
    }

    /// The last index that a member is believed to have durably.
    pub fn matched(&self, member: GroupMember) -> Option<u64> {
        Some(self.raft.prs().get(member.replica.0)?.matched)
    }

    /// A follower has asked for a further piece of a snapshot.
    pub fn note_advance(&mut self, follower: GroupMember, now: Moment) {
        if let Some(follower) = self.role.follower(follower.replica.0) {
            follower.advanced = Some(now);
        }
    }

    /// When a follower last did that, or acknowledged more entries.
    pub fn last_advance(&self, follower: GroupMember) -> Option<Moment> {
        self.role.leading()?.followers.iter().find(|it| it.group_member == follower)?.advanced
    }

    /// Whether it leads, and no majority has disks that take new entries.
    #[inline]
    pub fn lacks_disks(&self) -> bool {
        self.role.leading().is_some_and(|leading| leading.lacks_disks)
    }

    /// How many entries a follower has yet to acknowledge, if they are flowing to it.
    pub fn lag_of(&self, follower: GroupMember) -> Option<u64> {
        let progress = self.raft.prs().get(follower.replica.0)?;
        (progress.state == ProgressState::Replicate).then(|| self.log().end().index - progress.matched)
    }

    /// The writer takes nothing new from now on. Returns whether the handover began.
    pub fn hand_over(&mut self, now: Moment, transferee: GroupMember) -> bool {
        let leading = self.role.leading_mut().filter(|leading| now >= leading.no_handover_until);
        leading
            .map(|leading| leading.handover = Some(Handover { transferee, since: now, asked: None }))
            .is_some()
    }

    /// Gives a handover up, so that another may begin at once.
    pub fn cancel_handover(&mut self) {
        self.role.leading_mut().into_iter().for_each(|leading| leading.handover = None);
    }

    /// The replica that it is handing the lead to.
    #[inline]
    pub fn transferee(&self) -> Option<GroupMember> {
        Some(self.role.leading()?.handover.as_ref()?.transferee)
    }

    /// The transferee is asked only once all that this writer took is answered, so that a handover loses no call.
    fn continue_handover(&mut self, host: &mut impl Host, applied: u64) {
        let Some(transferee) = self.transferee() else { return };
        let drained = applied == self.log().end().index && self.lag_of(transferee) == Some(0);
        let leading = self.role.leading_mut().expect("it has an heir");
        let handover = leading.handover.as_mut().expect("it has an heir");
        if host.now() - handover.since > HANDOVER_MAX + 2 * host.delay(transferee.node) {
            rare!("node: a handover was given up");
            (leading.handover, leading.no_handover_until) = (None, host.now() + HANDOVER_MAX);
        } else if drained && handover.asked.is_none_or(|asked| host.now() - asked >= RETRY_AFTER / 4) {
            handover.asked = Some(host.now());
            self.tell(host, transferee, self.commit_note());
            self.tell(host, transferee, ReplicaMessage::TakeOver { term: self.raft.term });
        }
    }
}
