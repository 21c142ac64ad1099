//! Orderly restarts while a machine is away, and what may befall the stop's disk and the other voters afterwards.

use crate::agenda::Host;
use crate::dice::millis;
use crate::disk::Harm;
use crate::faults::{Kind, What, links};
use crate::sim::Sim;
use std::time::Duration;

impl Sim {
    pub fn draw_orderly_stop(&mut self) -> (What, Duration) {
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
}
