//! Two machines' disks are emptied, copied or rolled back at once, which may be most of a group's.
//!
//! The true disks are kept. Nothing may be lost while they are away, though the operator says to stop waiting for those
//! machines. In the end the operator puts one machine's disks back and adopts them, and the other's are filled again.
//!
//! The other machine's disks may also go back with nothing to show it. The operator then gives no word that they have not.

use crate::agenda::Host;
use crate::dice::millis;
use crate::disk::{Contents, Harm};
use crate::faults::{What, links};
use crate::network::{node_id, node_index};
use crate::sim::{Sim, trace};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::doubt::Doubt;
use zonedb_format::operator::{Order, StallCause};
use zonedb_format::replica::GroupId;
use zonedb_model::{Moment, NodeId};
use zonedb_node::LogView;
use zonedb_node::trust::Trust;

pub struct Disaster {
    nodes: Vec<usize>,
    /// The disks that will be put back, at `until`.
    pub kept: Vec<(usize, Contents)>,
    until: Moment,
    /// The nodes whose disks may have gone back unnoticed, until each has caught up with the disks that were put back.
    stealthy: Vec<usize>,
    proofs: Proofs,
}

/// The replicas that have been sound since the disks were put back. A restart makes one unproven again, but not out of date.
#[derive(Default)]
struct Proofs(BTreeSet<(usize, GroupId)>);

impl Proofs {
    fn note(&mut self, node: usize, sound: impl IntoIterator<Item = GroupId>) {
        self.0.extend(sound.into_iter().map(|group| (node, group)));
    }

    /// Whether the node's disk may still be out of date, if these of its replicas are neither sound nor doubted. The operator
    /// goes by earlier proofs only as a last resort, so that a wait which can end by itself has to.
    fn leave_a_doubt(&self, node: usize, unproven: &[GroupId], is_last_resort: bool) -> bool {
        unproven.iter().any(|group| !(is_last_resort && self.0.contains(&(node, *group))))
    }
}

impl Sim {
    /// A third machine is cut off for a while first, so that only the two may have the latest calls.
    pub fn draw_disaster(&mut self) -> What {
        let (count, servers) = (self.scenario.founders, self.servers());
        let first = self.dice.roll(0..count);
        let [absent, one, other] = [0, 1, 2].map(|step| (first + step) % count);
        let (heard_for, cut_for) = (self.dice.span(1, 3_000), self.dice.span(200, 1_500));
        let absent = [Host::Node(absent)];
        self.schedule(
            heard_for,
            What::Cut([links(&absent, &servers), links(&servers, &absent)].concat()),
            cut_for,
        );
        let (machines, lasts) =
            ([one, other].map(|node| self.scenario.machines[node]), self.dice.span(2_000, 8_000));
        self.schedule(heard_for + cut_for, What::Disaster { machines }, lasts);
        What::CopyDisks
    }

    /// Returns whether it could.
    pub fn begin_disaster(&mut self, machines: [usize; 2], until: Moment) -> bool {
        let nodes = machines.map(|machine| self.scenario.nodes_on(machine)).concat();
        let is_whole = self.harmed.is_none() && (0..self.nodes.len()).all(|node| !self.is_destroyed(node));
        if machines[0] == machines[1] || !is_whole || !self.may_harm(nodes[0]) || self.scenario.is_timed {
            return false;
        }
        let (mut kept, is_stealthy) = (Vec::new(), self.dice.chance(0.4));
        for &index in &nodes {
            let away = self.dice.up_to(millis(500));
            self.stop_node(index, self.now + away);
            let is_kept = self.scenario.machines[index] == machines[0];
            if is_kept {
                kept.push((index, self.nodes[index].disk.contents()));
            }
            let harm = self.dice.pick(&[
                Harm::Wipe,
                Harm::RollBack,
                Harm::RollBackToLastCopy,
                Harm::RollBackToLastCopy,
            ]);
            self.nodes[index].disk.harm(harm, &mut self.dice);
            // Two machines that go back in place, and leave no evidence, are outside the fault model. So is a snapshot
            // from between an adoption and its start, which is the same in every byte as a folder that was just adopted.
            let is_adopted = Trust::restore(&self.nodes[index].disk.read()).has_unused_adoption();
            let is_in_place = !is_adopted
                && (is_stealthy && !is_kept
                    || self.dice.chance(0.6) && self.all_peers_know_better(index, &nodes));
            let node = &mut self.nodes[index];
            if !is_in_place {
                node.disk.mark_as_copy(&mut self.dice);
                node.moves += usize::from(self.dice.chance(0.5));
            }
            trace!(self, "Node({index}) suffers {harm:?}, in place: {is_in_place}");
        }
        let stealthy = if is_stealthy { self.scenario.nodes_on(machines[1]) } else { Vec::new() };
        self.disaster = Some(Disaster { nodes, kept, until, stealthy, proofs: Proofs::default() });
        true
    }

    /// Whether each group of this node has another replica outside `stricken`, and all those have stored a later version of
    /// its disk.
    fn all_peers_know_better(&self, index: usize, stricken: &[usize]) -> bool {
        let trust = |node: usize| Trust::restore(&self.nodes[node].disk.read());
        let Some(map) = self.newest_map() else { return false };
        let mut shared = map.groups().filter(|(_, it)| it.nodes().any(|node| node == node_id(index)));
        shared.all(|(_, placement)| {
            let peers = Vec::from_iter(placement.nodes().map(node_index).filter(|it| !stricken.contains(it)));
            !peers.is_empty()
                && peers.iter().all(|peer| trust(*peer).heard_of(node_id(index)) > trust(index).version())
        })
    }

    /// The runbook's condition for putting a former disk back. That discards what its replacement holds, which loses a second
    /// disk of any group in which the other machine's replica has yet to catch up.
    fn can_spare_replacements(&self, disaster: &Disaster) -> bool {
        let Some(map) = self.newest_map() else { return false };
        let is_kept = |node: usize| disaster.kept.iter().any(|(kept, _)| *kept == node);
        let is_sound = |node: usize, group: GroupId| {
            let mut logs = self.nodes[node].core.iter().flat_map(|core| core.logs());
            logs.any(|log| log.group == group && log.is_sound)
        };
        let can_spare = |group: GroupId| {
            // A stopped directory's map still names a replica that has left, so the group's own word comes first.
            let logs = self.nodes.iter().flat_map(|node| &node.core).flat_map(|core| core.logs());
            let writer = logs.filter(|log| log.group == group && log.is_leader).max_by_key(|log| log.term);
            let has_left = |node: usize| {
                let is_idle = |log: &&LogView| log.committed == log.end().index;
                let members = writer.as_ref().filter(is_idle).map(LogView::settled_members);
                members.is_some_and(|it| it.group_members().all(|member| member.node != node_id(node)))
            };
            let placed = map.groups().filter(|(it, _)| GroupId::from(*it) == group);
            placed.flat_map(|(_, placement)| placement.nodes().map(node_index)).all(|node| {
                !disaster.nodes.contains(&node) || is_kept(node) || is_sound(node, group) || has_left(node)
            })
        };
        disaster.kept.iter().all(|(node, _)| {
            let core = self.nodes[*node].core.as_deref();
            core.is_some_and(|core| core.logs().all(|log| log.is_doubted || can_spare(log.group)))
        })
    }

    pub fn note_sound_replicas(&mut self, harmed: usize) {
        for (index, node) in self.nodes.iter().enumerate() {
            let cores = node.core.iter().filter(|_| self.scenario.machines[index] != harmed);
            let sound = cores.flat_map(|core| core.logs()).filter(|log| log.is_sound);
            self.sound_at_harm.extend(sound.map(|log| (log.group, index, node.process.life)));
        }
    }

    /// Whether two faults account for a wait: the doubted disks have really been harmed, and another replica has restarted
    /// or been demoted.
    /// No operator ends any other wait, so one that does not end by itself fails the run. Nodes that are away will come back.
    fn is_wait_explained(&self, group: GroupId, cause: &StallCause) -> bool {
        let StallCause::Doubted { doubted, absent } = cause else { return false };
        let (unproven, lost): (Vec<_>, Vec<_>) = doubted.iter().partition(|(_, it)| *it == Doubt::Unproven);
        let index = |(node, _): &(NodeId, Doubt)| node_index(*node);
        let has_restarted =
            |it: usize| !self.sound_at_harm.contains(&(group, it, self.nodes[it].process.life));
        let is_demoted = |it: usize| {
            let logs = self.nodes.iter().flat_map(|node| &node.core).flat_map(|core| core.logs());
            let mut demoted = logs.filter(|log| log.group == group).filter_map(|log| log.members().demoted);
            demoted.any(|member| member.node == node_id(it))
        };
        let is_harmed = |it: usize| {
            self.harmed == Some(self.scenario.machines[it])
                || self.disaster.as_ref().is_some_and(|disaster| disaster.nodes.contains(&it))
                || crate::rollbacks::is_blamed_at_last(self, it)
        };
        absent.is_empty()
            && lost.into_iter().map(index).all(is_harmed)
            && unproven.into_iter().map(index).any(|it| has_restarted(it) || is_demoted(it))
    }

    /// At every round. The operator runs `zonedb stop-waiting` where a node's report advises it, if its condition is met.
    pub fn write_off_lost_disks(&mut self) {
        let is_last_resort = crate::rollbacks::is_time_for_a_last_resort(self);
        if let Some(disaster) = self.disaster.as_mut().filter(|it| it.kept.is_empty()) {
            disaster.stealthy.retain(|&node| {
                let Some(core) = &self.nodes[node].core else { return true };
                disaster.proofs.note(node, core.logs().filter(|log| log.is_sound).map(|log| log.group));
                let unproven = core.logs().filter(|log| !log.is_sound && !log.is_doubted);
                let unproven = Vec::from_iter(unproven.map(|log| log.group));
                disaster.proofs.leave_a_doubt(node, &unproven, is_last_resort)
            });
        }
        if self.scenario.is_unattended {
            return;
        }
        for index in 0..self.nodes.len() {
            let stalls = self.nodes[index].core.iter().flat_map(|core| core.stalls());
            let advised = stalls
                .filter(|(group, stall)| self.is_wait_explained(*group, &stall.cause))
                .filter_map(|(_, stall)| stall.cause.nodes_to_write_off());
            let without = Vec::from_iter(BTreeSet::from_iter(advised.flatten()));
            // The command is the operator's word that no other machine's disks have gone back.
            let stealthy = self.disaster.as_ref().map_or(&[][..], |it| &it.stealthy);
            let is_true = stealthy.is_empty() || without.iter().all(|it| stealthy.contains(&node_index(*it)));
            if !without.is_empty() && is_true {
                trace!(self, "Node({index}) is told to stop waiting for the disks of {without:?}");
                self.order_once(index, Order::Override { without });
            }
        }
    }

    /// At every round. `is_whole` says whether every node has caught up.
    pub fn look_after_disaster(&mut self, is_whole: bool) {
        let may_put_back =
            self.disaster.as_ref().is_some_and(|it| self.now >= it.until && self.can_spare_replacements(it));
        let Some(disaster) = &mut self.disaster else { return };
        if is_whole && disaster.kept.is_empty() {
            trace!(self, "the disaster has been made good");
            self.disaster = None;
        } else if !may_put_back {
            if !disaster.stealthy.is_empty() {
                return;
            }
            let without = disaster.nodes.iter().copied().map(node_id).collect();
            let node = self.dice.roll(0..self.nodes.len());
            self.order_once(node, Order::Override { without });
        } else {
            for (index, contents) in std::mem::take(&mut disaster.kept) {
                trace!(self, "Node({index})'s former disk is put back and adopted");
                self.stop_node(index, self.now + Duration::from_millis(1));
                let address = self.address_of(index);
                self.nodes[index].disk.adopt(contents, &address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug x-disaster-outlasts-its-proof.
    #[test]
    fn a_disk_is_current_once_each_of_its_replicas_has_been_sound() {
        let (mut proofs, [early, late]) = (Proofs::default(), [GroupId(3), GroupId(0)]);
        proofs.note(3, [early]);
        proofs.note(2, [late]);
        assert!(proofs.leave_a_doubt(3, &[early, late], true), "one of its replicas has never caught up");
        proofs.note(3, [late]);
        assert!(proofs.leave_a_doubt(3, &[early], false), "the wait may still end by itself");
        assert!(!proofs.leave_a_doubt(3, &[early], true));
    }
}
