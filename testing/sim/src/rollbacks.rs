//! Rollbacks that go unnoticed at first, because the nodes that know better are away.
//!
//! Such a node is ready, so its machine counts as whole, until one of them returns and has its replicas doubted. The harm
//! then resumes, and the operator deals with it as with one that was noticed at once.

use crate::network::node_id;
use crate::sim::{Sim, trace};
use zonedb_format::replication::DiskVersion;
use zonedb_node::trust::Trust;

/// A disk that was harmed, and whose replicas have not been doubted since.
pub struct Rollback {
    pub node: usize,
    /// The disk's versions just before and just after the harm.
    pub from: DiskVersion,
    pub to: DiskVersion,
}

impl Rollback {
    /// Whether another node's disk names a version that this one lacks. As a twin, the old process may have gone past `from`.
    fn has_witness(&self, sim: &Sim) -> bool {
        let others = (0..sim.nodes.len()).filter(|it| *it != self.node && !sim.is_destroyed(*it));
        others
            .map(|it| Trust::restore(&sim.nodes[it].disk.read()).heard_of(node_id(self.node)))
            .any(|heard| self.to < heard && (heard.moves, heard.start) <= (self.from.moves, self.from.start))
    }
}

/// At every round. Each rollback accounts for one doubt at most, and for none once its evidence is gone.
pub fn resume_noticed(sim: &mut Sim) {
    for rollback in std::mem::take(&mut sim.unnoticed_rollbacks) {
        let (node, machine) = (rollback.node, sim.scenario.machines[rollback.node]);
        let is_doubted = sim.nodes[node].core.iter().flat_map(|core| core.logs()).any(|log| log.is_doubted);
        if !is_doubted {
            if sim.harmed == Some(machine) || rollback.has_witness(sim) {
                sim.unnoticed_rollbacks.push(rollback);
            }
        } else if sim.harmed.is_none() && sim.disaster.is_none() {
            trace!(sim, "the rollback of Node({node}) has been noticed late");
            sim.harmed = Some(machine);
            sim.note_sound_replicas(machine);
        }
    }
}
