//! The follower's half of replication.

use crate::consensus::{Consensus, RETRY_AFTER};
use crate::host::{Change, Host, View};
use crate::stepping::{entries_after, new_raft};
use bytes::Bytes;
use raft::eraftpb::MessageType;
use zonedb_format::feed::RETENTION_SLACK;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::{Base, EntryId};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::rare;

impl Consensus {
    pub(crate) fn on_append(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        term: u64,
        after: EntryId,
        commit: u64,
        records: Vec<Bytes>,
    ) {
        // A nearly full disk gets room only by trimming, so it must go on learning what has committed. For that it still
        // answers probes, and takes a new leader's first entry.
        // That cannot commit without the entries that the leader has inherited. If trimming all that was known to have
        // committed has not made room, it takes those too.
        let takes_inherited = after.index >= commit && has_trimmed_in_vain(host);
        let is_needed =
            |(of_term, payload)| matches!(payload, Payload::Empty) || takes_inherited && of_term < term;
        let takes_room = || records.iter().any(|data| !record::decode(data).is_ok_and(is_needed));
        let is_full = host.is_disk_full();
        if is_full && (takes_room() || host.cramped_since().is_none()) || host.has_disk_failed() {
            self.follow(host, from, term);
            return rare!("node: an append was dropped for want of a disk");
        }
        if is_full && records.is_empty() && commit > after.index && self.log().holds(after) {
            // An answer would only bring entries that it has no room for.
            self.heard_commit = self.heard_commit.max(commit);
            return self.on_commit(host, from, term, after);
        }
        let Some(entries) = entries_after(after, records) else { return };
        if (after.term == 0) != (after.index == 0) {
            return;
        }
        self.heard_commit = self.heard_commit.max(commit);
        let mut message = self.message(MessageType::MsgAppend, from, term);
        (message.log_term, message.index, message.commit) = (after.term, after.index, commit);
        message.entries = entries.into();
        self.step(host, message);
    }

    /// Takes `from` for the leader of `term`, unless that term is over, in which case it is told so.
    pub(crate) fn follow(&mut self, host: &mut impl Host, from: GroupMember, term: u64) -> bool {
        let wanted = (term, from.replica.0);
        if (self.raft.term, self.raft.leader_id) != wanted {
            self.step(host, self.message(MessageType::MsgHeartbeat, from, term));
        }
        (self.raft.term, self.raft.leader_id) == wanted
    }

    /// Unlike Raft's heartbeat this names the entry's term, so it is safe for a follower that has lost entries.
    pub(crate) fn on_commit(&mut self, host: &mut impl Host, from: GroupMember, term: u64, commit: EntryId) {
        if self.follow(host, from, term) {
            self.heard_commit = self.heard_commit.max(commit.index);
            if self.log().holds(commit) {
                self.raft.raft_log.commit_to(commit.index);
                self.absorb(host);
            }
        }
    }

    /// Gives up a leader whose node is silent, and nudges one that has gone quiet with something outstanding.
    pub(crate) fn tend_following(&mut self, host: &mut impl Host) {
        let Some(leader) = self.leader().filter(|_| !self.is_leader()) else { return };
        // A leader that has left the group will never say so, though its node is up.
        if host.is_silent(leader.node) || host.is_retired(leader.replica) {
            return self.stand_down(host);
        }
        let commit = self.committed();
        let level = host.is_caught_up() && commit >= self.log().end().index.max(self.heard_commit);
        match self.behind {
            _ if level || host.is_fetching() => self.behind = None,
            Some((seen, since)) if seen == commit && host.now() - since < RETRY_AFTER => {}
            waiting => {
                if waiting.is_some_and(|(seen, _)| seen == commit) {
                    self.nudge(host, leader);
                }
                self.behind = Some((commit, host.now()));
            }
        }
    }

    pub(crate) fn nudge(&self, host: &mut impl Host, leader: GroupMember) {
        self.tell(host, leader, ReplicaMessage::Nudge { term: self.raft.term, end: self.log().end().index });
    }

    /// The leader's log begins after `base`. Returns whether this replica must begin to fetch a snapshot.
    pub fn on_offer(&mut self, host: &mut impl Host, from: GroupMember, term: u64, base: EntryId) -> bool {
        if !self.follow(host, from, term) || host.is_fetching() {
            return false;
        }
        let reaches = self.log().holds(base) || self.committed() >= base.index;
        if reaches {
            // What the leader has trimmed is committed, so there is no mistaking where to go on from.
            self.raft.raft_log.commit_to(base.index);
            self.absorb(host);
            let (index, watched) = (self.committed(), host.is_watched());
            self.vouch(host, from, ReplicaMessage::Appended { term, index, watched });
            self.nudge(host, from);
        }
        !reaches
    }

    /// A snapshot with these members is durable, so the log may start afresh after `base`.
    pub fn on_snapshot_stored(&mut self, host: &mut impl Host, base: Base, members: Members) {
        // It cannot have won an election meanwhile, but it may have asked for votes before.
        let leader = self.leader().filter(|_| !self.is_leader());
        self.stand_down(host);
        // A log that has come to reach the base may hold entries that were acknowledged. Any other holds none that count.
        if !self.log().holds(base.id) && self.committed() < base.id.index {
            let mut log = self.log().emptied(base);
            log.settle(members);
            self.raft = new_raft(self.id, log, self.raft.term, self.raft.vote);
            self.store(host, Change::Clear);
            self.save(host);
        }
        if let Some(leader) = leader {
            self.follow(host, leader, self.raft.term);
            self.nudge(host, leader);
        }
    }
}

/// Whether a disk that is nearly full has been so for long enough to have been trimmed and purged.
fn has_trimmed_in_vain(host: &impl View) -> bool {
    host.cramped_since()
        .is_some_and(|since| host.now() - since > 2 * (host.map().world.retention + RETENTION_SLACK))
}
