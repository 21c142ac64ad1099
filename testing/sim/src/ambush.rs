//! Faults that wait for a group's members to change.
//!
//! Each step of a change lasts one commit, so a fault at a random moment almost never meets it. These spring when a
//! node writes a membership, and strike the nodes that it names.

use crate::agenda::Host;
use crate::faults::{Fault, HARMS, What, links};
use crate::network::node_index;
use crate::sim::{Sim, trace};
use std::time::Duration;
use zonedb_format::members::{GroupMember, Members};
use zonedb_format::record::{self, Payload};
use zonedb_format::replica::GroupId;
use zonedb_node::{DiskOp, Effect};

fn memberships(effects: &[Effect]) -> Vec<(GroupId, Members)> {
    let mut found = Vec::new();
    for effect in effects {
        let Effect::Write(write) = effect else { continue };
        for op in &write.ops {
            let DiskOp::Append { group, records, .. } = op else { continue };
            found.extend(records.iter().filter_map(|record| match record::decode(record) {
                Ok((_, Payload::Members(members))) => Some((*group, members)),
                _ => None,
            }));
        }
    }
    found
}

impl Sim {
    /// Call it before a node's effects are carried out, so that some of what it is sending can still be lost.
    pub fn watch_members(&mut self, node: usize, effects: &[Effect]) {
        let mut written = memberships(effects);
        for (group, members) in &written {
            self.note_members(node, *group, members.clone());
        }
        let Some((group, members)) = written.pop() else { return };
        trace!(self, "Node({node}) writes for {group} {members:?}");
        if let Some(machine) = self.indispensable_machine(&members) {
            self.fail(format!("{group} could not do without machine {machine}: {members:?} (C3)"));
        }
        if members.index > 1 && self.storm_ends().is_some() && self.dice.chance(self.scenario.ambushes) {
            self.ambush(node, &members);
        }
    }

    /// A replica is the first to know that this membership has committed, and no disk has that news yet.
    pub fn ambush_commit(&mut self, members: &Members) {
        let may_strike = self.scenario.ambushes_commits && members.index > 1 && self.storm_ends().is_some();
        if !may_strike || !self.dice.chance(if members.is_steady() { 0.4 } else { 0.03 }) {
            return;
        }
        let named = Vec::from_iter(members.group_members().map(|member| node_index(member.node)));
        trace!(self, "ambush: the disks of {named:?} hang or fill up");
        if self.dice.chance(0.25) {
            // One of them takes more entries than the rest, and is the last to be given room.
            let last = self.dice.pick(&named);
            for node in named {
                let (after, lasts) = match node == last {
                    true => (self.dice.span(20, 200), self.dice.span(3_000, 8_000)),
                    false => (Duration::ZERO, self.dice.span(300, 1_000)),
                };
                self.schedule(after, What::FullDisk(node), lasts);
            }
            return;
        }
        // The power fails once the map may have heard of the commit, and before those disks have.
        let hang = self.dice.span(1_500, 4_000);
        for node in named {
            self.strike(Fault { what: What::SlowDisk(node, hang * 2), lasts: hang });
        }
        let (hosts, away) = ((0..self.nodes.len()).map(Host::Node).collect(), self.dice.span(20, 1_000));
        self.schedule(hang, What::Crash { hosts, silently: true }, away);
    }

    fn indispensable_machine(&self, members: &Members) -> Option<usize> {
        let machine = |member: GroupMember| self.scenario.machines[node_index(member.node)];
        let mut machines = members.group_members().map(machine).filter(|_| self.scenario.replicas > 1);
        // A demotion gives up one machine on purpose.
        machines.find(|lost| !members.with_demoted(None).has_majority(|member| machine(member) != *lost))
    }

    fn ambush(&mut self, node: usize, members: &Members) {
        let named: Vec<usize> = members.group_members().map(|member| node_index(member.node)).collect();
        if self.dice.chance(0.25) {
            // So that the rest of the move is made without it.
            let (what, lasts) = (What::Lag(self.dice.pick(&named)), self.dice.span(300, 4_000));
            trace!(self, "ambush: {what:?} for {lasts:?}");
            self.strike(Fault { what, lasts });
        } else if self.dice.chance(0.6) {
            let unaware: Vec<_> =
                named.iter().copied().filter(|_| self.dice.chance(0.6)).map(Host::Node).collect();
            let cut = links(&[Host::Node(node)], &unaware);
            let what = if self.dice.chance(0.7) { What::Cut(cut) } else { What::Stall(cut) };
            let lasts = self.dice.span(20, 3_000);
            trace!(self, "ambush: {what:?} for {lasts:?}");
            self.strike(Fault { what, lasts });
        }
        let commit = 2 * (self.scenario.sync_time + self.scenario.latency);
        for _ in 0..self.dice.pick(&[1, 1, 2]) {
            let victim = if self.dice.chance(0.3) { node } else { self.dice.pick(&named) };
            let within = commit * self.dice.pick(&[1, 1, 4, 50]);
            let (after, what, lasts) =
                (self.dice.up_to(within), self.draw_blow(victim), self.dice.span(20, 6_000));
            self.schedule(after, what, lasts);
        }
    }

    fn draw_blow(&mut self, victim: usize) -> What {
        let machine = self.scenario.nodes_on(self.scenario.machines[victim]);
        let nodes = if self.dice.chance(0.7) { machine } else { vec![victim] };
        match self.dice.roll(0..10) {
            0..2 => What::Destroy(nodes),
            2 => What::Pause(Host::Node(victim)),
            3 => What::LoseReplicaMessages(victim),
            4 => What::Drain(victim),
            _ if self.scenario.is_unattended => self.draw_blow(victim),
            5..8 if self.dice.chance(0.3) => What::Replace(self.draw_replacement(victim)),
            5..8 => What::HarmDisks(nodes, self.dice.pick(&HARMS)),
            _ => What::Crash { hosts: nodes.into_iter().map(Host::Node).collect(), silently: true },
        }
    }
}
