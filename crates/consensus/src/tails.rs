//! Copying the end of a log from a replica that has stopped, and so cannot lead.
//!
//! A node whose disk has failed still answers inquiries, and its log may be the others' floor. Nobody can tell whether
//! its last entries were committed, so they must not be passed over. A replica that has no leader copies them, and can
//! then stand itself.
//!
//! It takes only a log that is more up to date than its own. By Raft's rules that has every committed entry which its
//! own has. It acknowledges nothing, so the entries commit only under a new leader, as any inherited ones do.

use crate::consensus::Consensus;
use crate::host::{Host, View};
use crate::log::Log;
use crate::restart::INQUIRE_AGAIN;
use crate::stepping::{APPEND_BYTES, entries_after};
use bytes::Bytes;
use zonedb_format::members::GroupMember;
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::{Health, ReplicaMessage};
use zonedb_model::{ReplicaId, rare};

impl Consensus {
    fn may_take_tail(&self, host: &impl View) -> bool {
        self.standing.is_trusted()
            && self.log().members().is_voter(self.id)
            && self.leaderless_for(host.now()) >= INQUIRE_AGAIN
            && !host.is_fetching()
            && !host.is_disk_full()
            && !host.has_disk_failed()
    }

    /// At each upkeep.
    pub fn ask_for_tails(&mut self, host: &mut impl Host) {
        if !self.may_take_tail(host) {
            return;
        }
        let placement = host.placement();
        let others = placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from);
        for group_member in Vec::from_iter(others.filter(|group_member| host.has_stopped(group_member.node)))
        {
            self.tell(host, group_member, ReplicaMessage::TailWanted { after: self.log().end() });
        }
    }

    pub(crate) fn on_tail_wanted(&mut self, host: &mut impl Host, from: GroupMember, wanted: EntryId) {
        let (log, end) = (self.log(), self.log().end());
        let after = last_that_may_be_shared(self.log(), wanted);
        let Some(after) = after.filter(|_| host.health() == Health::Gone && end > wanted) else { return };
        let mut bytes = 0;
        let fits = |record: &Bytes| {
            let before = bytes;
            bytes += record.len() as u64;
            before < APPEND_BYTES
        };
        let records = (after.index + 1..).map_while(|index| Some(log.slot(index)?.record.clone()));
        self.tell(
            host,
            from,
            ReplicaMessage::Tail { after, records: records.take_while(fits).collect(), end },
        );
    }

    pub(crate) fn on_tail(
        &mut self,
        host: &mut impl Host,
        from: GroupMember,
        after: EntryId,
        records: Vec<Bytes>,
        end: EntryId,
    ) {
        if !self.may_take_tail(host) || end <= self.log().end() || end.term > self.raft.term {
            return;
        }
        if !self.log().holds(after) {
            if let Some(after) = last_that_may_be_shared(self.log(), after) {
                self.tell(host, from, ReplicaMessage::TailWanted { after });
            }
            return;
        }
        let Some(entries) = entries_after(after, before_own_removal(self.id, records)) else { return };
        if self.raft.raft_log.find_conflict(&entries) <= self.committed() {
            // They are nothing new.
            return;
        }
        rare!("node: a stopped replica's last entries were copied");
        // Votes that it has asked for were for its log as it was.
        self.stand_down(host);
        self.raft.raft_log.maybe_append(after.index, after.term, 0, &entries);
        self.absorb(host);
        self.tell(host, from, ReplicaMessage::TailWanted { after: self.log().end() });
    }
}

/// The last entry of this log that can also be in one which has `theirs`, and no later in it.
fn last_that_may_be_shared(log: &Log, theirs: EntryId) -> Option<EntryId> {
    let index = theirs.index.min(log.first_not(|slot| slot.term <= theirs.term) - 1);
    log.id_at(index).filter(|id| id.term <= theirs.term)
}

/// With its own removal it would have the longest log and no right to campaign, so nobody could be elected.
fn before_own_removal(me: ReplicaId, records: Vec<Bytes>) -> Vec<Bytes> {
    let removes = |record: &Bytes| matches!(record::decode(record), Ok((_, Payload::Members(members))) if !members.is_voter(me));
    records.into_iter().take_while(|record| !removes(record)).collect()
}
