//! Admission control: whether a shard's writer may begin a transaction now.

use crate::context::NodeContext;
use std::time::Duration;
use zonedb_consensus::Consensus;
use zonedb_format::request::Decline;
use zonedb_model::{Key, Moment, NodeId, rare};
use zonedb_shard::Shard;

/// A writer whose oldest entry has been uncommitted for this long cannot reach a majority's disks.
const STALLED_AFTER: Duration = Duration::from_millis(1200);

/// Whether the group cannot commit just now.
pub fn is_stalled(consensus: &Consensus, now: Moment) -> bool {
    let oldest = consensus.log().slot(consensus.committed() + 1);
    oldest.is_some_and(|slot| now - slot.at > STALLED_AFTER) || consensus.lacks_disks()
}

/// Who to ask instead of this node.
pub fn writer_hint(consensus: &Consensus, node: &NodeContext) -> Option<NodeId> {
    let next = consensus.transferee().or(consensus.leader());
    next.map(|group_member| group_member.node).filter(|writer| *writer != node.me())
}

/// Whether the node's copy of the shared tables is too old for this zone, or is missing.
#[inline]
pub fn awaits_shared_tables(shard: &Shard, node: &NodeContext) -> bool {
    node.game.as_ref().is_some_and(|loaded| shard.outruns(node.shared.copy.as_ref(), &loaded.game.schema))
}

/// The shard and the consensus of a replica that writes.
pub struct Admission<'a> {
    pub shard: &'a Shard,
    pub consensus: &'a Consensus,
}

impl Admission<'_> {
    /// Whether a transaction may begin now. `identity` is that of its caller, if it has one.
    pub fn check(&self, node: &NodeContext, identity: Option<Key>) -> Result<(), Decline> {
        if self.consensus.transferee().is_some() || node.writes.has_failed() {
            return Err(Decline::NotWriter(writer_hint(self.consensus, node)));
        }
        if is_stalled(self.consensus, node.now) {
            rare!("node: a stalled writer declined");
            return Err(Decline::NotWriter(None));
        }
        if self.is_tail_full(node, identity) || node.writes.is_full(node.config.limits.unsynced_bytes) {
            return Err(Decline::Overloaded);
        }
        if node.game.is_none() || !node.time.may_write() {
            return Err(Decline::Early);
        }
        let may_go_on = || node.shared.is_overdue && !self.shard.cannot_start_without_shared();
        if awaits_shared_tables(self.shard, node) && !may_go_on() {
            rare!("node: a writer waited for the shared tables");
            return Err(Decline::Early);
        }
        Ok(())
    }

    /// One transaction can be larger than a whole tail may be. It does not count against those who have written little.
    fn is_tail_full(&self, node: &NodeContext, identity: Option<Key>) -> bool {
        let (shard, limit) = (self.shard, node.config.limits.uncommitted_bytes);
        let is_spared = |identity| {
            let largest = shard.largest_uncommitted_batch();
            largest > limit / 2
                && shard.uncommitted_bytes() - largest <= limit
                && node.accounts.has_written_little(identity)
        };
        shard.uncommitted_bytes() > limit && !identity.is_some_and(is_spared)
    }
}
