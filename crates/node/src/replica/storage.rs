//! How a replica is made: empty, or from its log and its checkpoint.

use super::host::ReplicaHost;
use super::{Replica, UPKEEP_EVERY};
use crate::context::NodeContext;
use crate::disk::{DiskOp, RecoveredGroup};
use crate::machine::Machine;
use rand::Rng;
use zonedb_consensus::{Allowance, Consensus, Durable};
use zonedb_format::replica::GroupId;
use zonedb_model::codec::Malformed;
use zonedb_model::{Grid, Moment, ReplicaId, rare};

/// A replica as its disk has it.
pub struct Stored {
    pub durable: Durable,
    /// The state after the entry `applied`, from a checkpoint of `checkpoint_bytes`. Both are 0 if it has none.
    pub machine: Machine,
    pub applied: u64,
    checkpoint_bytes: usize,
}

impl Stored {
    /// Fails if the parts are damaged, or do not fit together.
    pub fn read(
        group: GroupId,
        grid: Grid,
        disk: RecoveredGroup,
        allowance: Allowance,
        now: Moment,
    ) -> Result<Self, Malformed> {
        let state = disk.state.as_deref().filter(|_| !disk.corrupt).ok_or(Malformed)?;
        let mut durable = Durable::read(state, disk.first, disk.records, allowance, now)?;
        let base = durable.log.base().id.index;
        let (mut machine, mut applied, mut checkpoint_bytes) = (Machine::new(group, grid), 0, 0);
        if let Some(checkpoint) = &disk.checkpoint {
            let (cover, restored) = Machine::restore(group, grid, checkpoint)?;
            // A log that was never trimmed has no need of a checkpoint at entry 1, and a failed restore may have left it.
            if (base, cover.index) != (0, 1) {
                (machine, applied, checkpoint_bytes) = (restored, cover.index, checkpoint.len());
                durable.log.settle(cover.members);
            }
        }
        if applied < base {
            return Err(Malformed);
        }
        Ok(Self { durable, machine, applied, checkpoint_bytes })
    }
}

impl Replica {
    /// A replica with nothing, whether it is new or has lost its disk. It cannot tell which.
    pub fn empty(node: &mut NodeContext, group: GroupId, id: ReplicaId) -> Self {
        Self::new(node, group, Durable::empty(id, node.budgets.catch_up_bytes.clone()))
    }

    fn new(node: &mut NodeContext, group: GroupId, durable: Durable) -> Self {
        Self {
            id: durable.id,
            group,
            consensus: Consensus::new(&mut ReplicaHost::at_start(&mut *node, group), group, durable),
            machine: Machine::new(group, node.map().world.grid),
            applied: 0,
            caught_up: false,
            has_remains: false,
            is_reshaping: false,
            writer: None,
            planner: None,
            feeds: super::feeds::Feeds::new(group, node.now),
            checkpoints: super::checkpoints::Checkpoints::new(node),
            snapshots: Default::default(),
            progress: Default::default(),
            backup: Default::default(),
            tend_at: node.now,
            upkeep_at: node.now + UPKEEP_EVERY.mul_f32(node.random.random()),
        }
    }

    /// Fails if the parts are damaged, or do not fit together.
    pub fn recover(node: &mut NodeContext, group: GroupId, disk: RecoveredGroup) -> Result<Self, Malformed> {
        let (grid, allowance) = (node.map().world.grid, node.budgets.catch_up_bytes.clone());
        let Stored { durable, machine, applied, checkpoint_bytes } =
            Stored::read(group, grid, disk, allowance, node.now)?;
        let mut replica = Self { machine, applied, ..Self::new(node, group, durable) };
        replica.checkpoints.stored(applied, checkpoint_bytes);
        Ok(replica)
    }

    /// This empty replica takes the place of a damaged one. What is left of that stays on the disk until this one has
    /// something to store, which it never has if no replica is intact. The missing files can then still be put back.
    pub fn keep_remains(&mut self) {
        self.has_remains = true;
    }

    /// What would put all of this replica, but for its checkpoint, in an empty log.
    pub fn transcribe(&self) -> impl Iterator<Item = DiskOp> {
        self.consensus.transcribe().map(|change| DiskOp::of(self.group, change))
    }

    pub fn delete(mut self, node: &mut NodeContext) {
        rare!("node: a replica was deleted");
        tracing::info!(group = %self.group, replica = %self.id, "deleted a replica that has left its group");
        self.end_feeds(node);
        node.erase(self.group);
        node.discard((self.machine, self.snapshots, self.backup));
    }
}
