//! Restarts while a machine is away, and what may befall the disks and the other voters afterwards.

use crate::agenda::Host;
use crate::dice::millis;
use crate::disk::Harm;
use crate::faults::{Kind, What, links};
use crate::sim::Sim;
use std::time::Duration;

fn cut_off(node: usize, servers: &[Host]) -> What {
    What::Cut([links(&[Host::Node(node)], servers), links(servers, &[Host::Node(node)])].concat())
}

fn power_cut(nodes: impl IntoIterator<Item = usize>) -> What {
    What::Crash { hosts: nodes.into_iter().map(Host::Node).collect(), silently: true }
}

impl Sim {
    fn draw_three_founders(&mut self) -> [usize; 3] {
        let count = self.scenario.founders;
        let first = self.dice.roll(0..count);
        [0, 1, 2].map(|step| (first + step) % count)
    }

    pub fn draw_long_absence(&mut self) -> (What, Duration) {
        let ([absent, one, other], servers) = (self.draw_three_founders(), self.servers());
        let (demoted_at, down_for) = (self.dice.span(5_000, 7_000), self.dice.span(20, 1_000));
        let returns_at = demoted_at + self.dice.span(100, 4_000);
        let go_back =
            What::HarmDisks(self.scenario.nodes_on(self.scenario.machines[one]), Harm::RollBackToLastCopy);
        self.schedule(demoted_at, What::CopyDisks, Duration::ZERO);
        if self.dice.chance(0.5) {
            let what = match self.dice.roll(0..6) {
                0 => power_cut([one]),
                1 => power_cut((0..self.nodes.len()).filter(|it| *it != absent)),
                2 => What::Restart(Host::Node(one)),
                3 => What::Replace(self.draw_replacement(one)),
                4 => self.draw_what(Kind::HarmDisk),
                _ => go_back,
            };
            let after = demoted_at + self.dice.up_to(returns_at - demoted_at);
            self.schedule(after, what, down_for);
        } else {
            // A third is cut off at some step of the return. The one that has returned dies, and a disk goes back to its demotion.
            let within = millis(self.dice.pick(&[30, 150, 1_500]));
            let (cut_at, apart) = (returns_at + self.dice.up_to(within), self.dice.span(500, 2_500));
            self.schedule(cut_at, cut_off(other, &servers), apart);
            self.schedule(cut_at + apart, go_back, millis(10));
            self.schedule(cut_at + apart, power_cut([absent]), millis(3_000));
        }
        let what = match self.dice.roll(0..4) {
            0 => power_cut([absent]),
            1 => What::Restart(Host::Node(absent)),
            2 => What::Pause(Host::Node(absent)),
            _ => cut_off(absent, &servers),
        };
        (what, returns_at)
    }

    pub fn draw_orderly_stop(&mut self) -> (What, Duration) {
        let ([absent, stopped, witness], servers) = (self.draw_three_founders(), self.servers());
        let cut_off = |node| cut_off(node, &servers);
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
