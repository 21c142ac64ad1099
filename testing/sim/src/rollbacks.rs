//! Rollbacks that go unnoticed at first, because the nodes that know better are away.
//!
//! Such a node is ready, so its machine counts as whole, until one of them returns and has its replicas doubted. The harm
//! then resumes, and the operator deals with it as with one that was noticed at once. A doubt that comes before any of them
//! has told the node of a lost version is spurious, and nothing accounts for it.

use crate::network::node_id;
use crate::sim::{Sim, trace};
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::replication::{DiskVersion, Header};
use zonedb_node::trust::Trust;

/// With two machines' disks gone back, the operator gives its word only to a world that has stayed stopped for this long.
const LAST_RESORT_AFTER: Duration = Duration::from_secs(10);

/// A disk that was harmed, and whose replicas have not been doubted since, or only while another machine was harmed.
pub struct Rollback {
    pub node: usize,
    /// The disk's greatest version before the harm, and its version just after.
    pub from: DiskVersion,
    pub to: DiskVersion,
    /// A peer has since told the node of a version that the harm took from it.
    pub is_shown: bool,
    /// It was noticed while another machine was harmed, and the doubt has not ended.
    pub overlaps: bool,
}

impl Rollback {
    /// As a twin, the old process may have gone past `from`.
    fn has_lost(&self, version: DiskVersion) -> bool {
        self.to < version && (version.moves, version.start) <= (self.from.moves, self.from.start)
    }

    /// Whether another node's disk names a version that this one lacks.
    fn has_witness(&self, sim: &Sim) -> bool {
        let others = (0..sim.nodes.len()).filter(|it| *it != self.node && !sim.is_destroyed(*it));
        others
            .map(|it| Trust::restore(&sim.nodes[it].disk.read()).heard_of(node_id(self.node)))
            .any(|heard| self.has_lost(heard))
    }
}

/// Call it with each message that reaches a running node.
pub fn overhear(rollbacks: &mut [Rollback], node: usize, message: &Message) {
    let Message::Replication(packet) = message else { return };
    for rollback in rollbacks.iter_mut().filter(|it| it.node == node) {
        let heard = Header::read(packet).ok().and_then(|(header, _)| header.versions.heard);
        rollback.is_shown |= heard.is_some_and(|version| rollback.has_lost(version));
    }
}

/// At every round. Each rollback accounts for one doubt at most, and for none once its evidence is gone.
pub fn resume_noticed(sim: &mut Sim) {
    for rollback in std::mem::take(&mut sim.unnoticed_rollbacks) {
        let (node, machine) = (rollback.node, sim.scenario.machines[rollback.node]);
        let is_doubted = sim.nodes[node].core.iter().flat_map(|core| core.logs()).any(|log| log.is_doubted);
        if rollback.overlaps {
            // A node that is down shows no doubt, and still has it.
            if is_doubted || sim.nodes[node].core.is_none() {
                sim.unnoticed_rollbacks.push(rollback);
            }
        } else if !is_doubted {
            if sim.harmed == Some(machine) || rollback.has_witness(sim) {
                sim.unnoticed_rollbacks.push(rollback);
            }
        } else if rollback.is_shown && sim.harmed.is_none() && sim.disaster.is_none() {
            trace!(sim, "the rollback of Node({node}) has been noticed late");
            sim.harmed = Some(machine);
            sim.note_sound_replicas(machine);
        } else if rollback.is_shown && sim.harmed.is_some_and(|other| other != machine) {
            trace!(sim, "the rollback of Node({node}) has been noticed while another machine is harmed");
            sim.unnoticed_rollbacks.push(Rollback { overlaps: true, ..rollback });
        }
    }
}

/// Whether the operator puts this node's doubt down to a rollback that was noticed while another machine was harmed.
pub fn is_blamed_at_last(sim: &Sim, node: usize) -> bool {
    is_time_for_a_last_resort(sim) && sim.unnoticed_rollbacks.iter().any(|it| it.node == node && it.overlaps)
}

pub fn is_time_for_a_last_resort(sim: &Sim) -> bool {
    sim.calm_since().is_some_and(|since| sim.now - since >= LAST_RESORT_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::millis;
    use crate::disk::Harm;
    use crate::{Focus, Options};

    /// Empties a disk behind the simulator's back, so that its replicas are doubted. Returns whether that doubt is put down
    /// to a rollback, which the peers can show or else know nothing of.
    fn is_doubt_accounted_for(can_be_shown: bool) -> bool {
        let mut sim = Sim::new(1, Options { focus: Some(Focus::TimedKicks), ..Options::default() });
        sim.run();
        let from = Trust::restore(&sim.nodes[0].disk.read()).version();
        let to = DiskVersion { count: if can_be_shown { 0 } else { u32::MAX }, ..from };
        sim.stop_node(0, sim.now + millis(1));
        sim.nodes[0].disk.harm(Harm::Wipe, &mut sim.dice);
        let (end, mut rollbacks) =
            (sim.now + millis(5_000), vec![Rollback { node: 0, from, to, is_shown: false, overlaps: false }]);
        let is_doubted =
            |sim: &Sim| sim.nodes[0].core.iter().flat_map(|it| it.logs()).any(|it| it.is_doubted);
        while !is_doubted(&sim) || can_be_shown && !rollbacks[0].is_shown {
            assert!(sim.now < end, "no replica is doubted, or no peer has shown the loss");
            sim.step();
            sim.nodes[0].inbox.iter().for_each(|(_, message)| overhear(&mut rollbacks, 0, message));
        }
        sim.unnoticed_rollbacks = rollbacks;
        resume_noticed(&mut sim);
        sim.harmed.is_some()
    }

    #[test]
    fn a_rollback_accounts_for_a_doubt_only_once_a_peer_has_shown_it() {
        assert!(is_doubt_accounted_for(true));
        assert!(!is_doubt_accounted_for(false));
    }
}
