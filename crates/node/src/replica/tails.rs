//! Copying the end of a log from a replica that has stopped, and so cannot lead.
//!
//! A node whose disk has failed still answers inquiries, and its log may be the others' floor. Nobody can tell whether
//! its last entries were committed, so they must not be passed over. A replica that has no leader copies them, and can
//! then stand itself.
//!
//! It takes only a log that is more up to date than its own. By Raft's rules that has every committed entry which its
//! own has. It acknowledges nothing, so the entries commit only under a new leader, as any inherited ones do.

use super::Replica;
use super::consensus::{APPEND_BYTES, entries_after};
use super::restart::INQUIRE_AGAIN;
use crate::context::NodeContext;
use bytes::Bytes;
use zonedb_format::members::GroupMember;
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::EntryId;
use zonedb_format::replication::{Health, ReplicaMessage};
use zonedb_model::rare;

impl Replica {
    fn may_take_tail(&self, node: &NodeContext) -> bool {
        self.standing.is_trusted()
            && self.log().members().is_voter(self.id)
            && self.leaderless_for(node.now) >= INQUIRE_AGAIN
            && !self.snapshots.is_fetching()
            && !node.writes.is_full(node.config.limits.unsynced_bytes)
            && !node.writes.has_failed()
    }

    /// At each upkeep.
    pub(super) fn ask_for_tails(&mut self, node: &mut NodeContext) {
        if !self.may_take_tail(node) {
            return;
        }
        let placement = node.placement(self.group);
        let others = placement.replicas.iter().chain(&placement.leaving).map(GroupMember::from);
        for group_member in
            Vec::from_iter(others.filter(|group_member| node.peers.has_stopped(group_member.node)))
        {
            self.tell(node, group_member, ReplicaMessage::TailWanted { after: self.log().end() });
        }
    }

    /// The last entry of this log that can also be in one which has `theirs`, and no later in it.
    fn last_that_may_be_shared(&self, theirs: EntryId) -> Option<EntryId> {
        let log = self.log();
        let index = theirs.index.min(log.first_not(|slot| slot.term <= theirs.term) - 1);
        log.id_at(index).filter(|id| id.term <= theirs.term)
    }

    pub(super) fn on_tail_wanted(&mut self, node: &mut NodeContext, from: GroupMember, wanted: EntryId) {
        let (log, end) = (self.log(), self.log().end());
        let after = self.last_that_may_be_shared(wanted);
        let Some(after) = after.filter(|_| node.health() == Health::Gone && end > wanted) else { return };
        let mut bytes = 0;
        let fits = |record: &Bytes| {
            let before = bytes;
            bytes += record.len() as u64;
            before < APPEND_BYTES
        };
        let records = (after.index + 1..).map_while(|index| Some(log.slot(index)?.record.clone()));
        self.tell(
            node,
            from,
            ReplicaMessage::Tail { after, records: records.take_while(fits).collect(), end },
        );
    }

    /// With its own removal it would have the longest log and no right to campaign, so nobody could be elected.
    fn before_own_removal(&self, records: Vec<Bytes>) -> Vec<Bytes> {
        let removes = |record: &Bytes| matches!(record::decode(record), Ok((_, Payload::Members(members))) if !members.is_voter(self.id));
        records.into_iter().take_while(|record| !removes(record)).collect()
    }

    pub(super) fn on_tail(
        &mut self,
        node: &mut NodeContext,
        from: GroupMember,
        after: EntryId,
        records: Vec<Bytes>,
        end: EntryId,
    ) {
        if !self.may_take_tail(node) || end <= self.log().end() || end.term > self.raft.term {
            return;
        }
        if !self.log().holds(after) {
            if let Some(after) = self.last_that_may_be_shared(after) {
                self.tell(node, from, ReplicaMessage::TailWanted { after });
            }
            return;
        }
        let Some(entries) = entries_after(after, self.before_own_removal(records)) else { return };
        if self.raft.raft_log.find_conflict(&entries) <= self.raft.raft_log.committed {
            // They are nothing new.
            return;
        }
        rare!("node: a stopped replica's last entries were copied");
        // Votes that it has asked for were for its log as it was.
        self.stand_down(node);
        self.raft.raft_log.maybe_append(after.index, after.term, 0, &entries);
        self.absorb(node);
        self.tell(node, from, ReplicaMessage::TailWanted { after: self.log().end() });
    }
}
