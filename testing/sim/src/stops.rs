//! Orderly restarts while a machine is away, and what may befall the stop's disk and its witnesses afterwards.

use crate::agenda::Host;
use crate::dice::millis;
use crate::disk::Harm;
use crate::faults::{Kind, What, links};
use crate::network::node_id;
use crate::sim::{Phase, Sim, trace};
use std::time::Duration;
use zonedb_format::doubt::Doubt;
use zonedb_format::operator::StallCause;

impl Sim {
    pub fn draw_witnessed_stop(&mut self) -> (What, Duration) {
        let (count, servers) = (self.scenario.founders, self.servers());
        let first = self.dice.roll(0..count);
        let [absent, stopped, witness] = [0, 1, 2].map(|step| (first + step) % count);
        let cut_off = |node| {
            What::Cut([links(&[Host::Node(node)], &servers), links(&servers, &[Host::Node(node)])].concat())
        };
        let (stops_at, down_for) = (self.dice.span(3_000, 3_500), self.dice.span(20, 500));
        self.schedule(stops_at, What::Restart(Host::Node(stopped)), down_for);
        let returns_at = stops_at + down_for + self.dice.span(300, 2_000);
        if self.dice.chance(0.6) {
            // The other two commit without the witness. The disk then goes back to the stop, and only the witness is there.
            let (apart, nodes) =
                (self.dice.span(500, 2_500), self.scenario.nodes_on(self.scenario.machines[stopped]));
            self.schedule(returns_at, cut_off(witness), apart);
            self.schedule(returns_at + apart, What::HarmDisks(nodes, Harm::RollBackToStop), millis(10));
            self.schedule(returns_at + apart, cut_off(absent), millis(3_000));
        } else {
            let what = match self.dice.roll(0..3) {
                0 => What::HarmDisks(self.scenario.nodes_on(self.scenario.machines[witness]), Harm::Wipe),
                1 => What::Replace(self.draw_replacement(witness)),
                _ => self.draw_what(Kind::HarmDisk),
            };
            let (after, lasts) = (self.dice.span(200, 1_000), self.draw_length());
            self.schedule(stops_at + after, what, lasts);
        }
        (cut_off(absent), returns_at)
    }

    /// At every round. The operator adopts a folder whose witnesses were replaced, once their old processes have ended.
    pub fn look_after_stops(&mut self) {
        for index in 0..self.nodes.len() {
            if self.is_told_to_adopt(index) {
                trace!(self, "Node({index}) has lost the witnesses of its stop, and is adopted");
                self.stop_node(index, self.now + millis(1));
                let (address, contents) = (self.address_of(index), self.nodes[index].disk.contents());
                self.nodes[index].disk.adopt(contents, &address);
            }
        }
    }

    /// As in `zonedb status`, any node's report can name the folder. While faults go on, only the node's own counts,
    /// because another's may be about a disk that has been rolled back since.
    fn is_told_to_adopt(&self, index: usize) -> bool {
        let (wanted, is_stormy) =
            ((node_id(index), Doubt::WitnessesLost), matches!(self.phase, Phase::Stormy { .. }));
        let reporters = self.nodes.iter().enumerate().filter(|(other, _)| *other == index || !is_stormy);
        let mut stalls = reporters.filter_map(|(_, node)| node.core.as_ref()).flat_map(|core| core.stalls());
        let names_it =
            |cause| matches!(cause, StallCause::Doubted { doubted, .. } if doubted.contains(&wanted));
        self.nodes[index].core.is_some() && stalls.any(|(_, stall)| names_it(stall.cause))
    }
}
