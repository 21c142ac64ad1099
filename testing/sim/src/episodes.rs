//! The long coincidences of faults that `--focus leases` lines up. A lease takes ten seconds to end, and a gateway fifteen
//! to count as dead, so faults that are drawn one by one almost never meet those times. `--focus long-outage` is here too.

use crate::agenda::Host;
use crate::dice::{Dice, millis};
use crate::faults::{Kind, Mishap, What, links};
use crate::sim::Sim;
use std::time::Duration;

/// How far clocks jump in [`Episode::ClockJump`].
pub const JUMP: Duration = millis(20_000);
/// The longest timeout in the servers is the ten minutes for which a row remembers a session's calls.
pub const LONG_OUTAGE: Duration = millis(620_000);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Episode {
    /// Players' arrivals wait on the way to one node, while the players are served by others and then leave.
    LateArrivals,
    /// Players come back through a gateway whose reports have just stopped, while another gateway is waited for.
    UnheardReturn,
    /// Players leave gateways that no node has heard of, and then the nodes' clocks jump ahead.
    ClockJump,
    /// A game that has only `onAdmit` gains the other hooks.
    FirstHooks,
    /// One fault outlasts every timeout.
    LongOutage,
}

impl Episode {
    pub fn draw(dice: &mut Dice) -> Self {
        dice.pick(&[Self::LateArrivals, Self::UnheardReturn, Self::ClockJump, Self::FirstHooks])
    }
}

impl Sim {
    pub fn stage_episode(&mut self, episode: Episode) {
        let start = self.dice.span(2_000, 4_000);
        match episode {
            Episode::LateArrivals => self.stage_late_arrivals(start),
            Episode::UnheardReturn => self.stage_unheard_return(start),
            Episode::ClockJump => self.stage_clock_jump(start),
            Episode::FirstHooks => self.schedule(start, What::Publish, Duration::ZERO),
            Episode::LongOutage => self.stage_long_outage(start),
        }
    }

    fn stage_long_outage(&mut self, start: Duration) {
        use Kind::*;
        let what = match self.dice.roll(0..8) {
            0 => return self.befall_all(start, Mishap::Away, LONG_OUTAGE),
            // Some shards lose their majorities.
            1 | 2 => {
                let nodes = [0, 1].map(|machine| self.scenario.nodes_on(machine)).concat();
                What::Crash { hosts: nodes.into_iter().map(Host::Node).collect(), silently: true }
            }
            _ => {
                let kind = self.dice.pick(&[Crash, Blackout, Pause, FullDisk, Isolate, Partition, LoseMail]);
                self.draw_what(kind)
            }
        };
        self.schedule(start, what, LONG_OUTAGE);
    }

    fn befall_all(&mut self, after: Duration, mishap: Mishap, lasts: Duration) {
        (0..self.scenario.clients)
            .for_each(|client| self.schedule(after, What::Client(client, mishap), lasts));
    }

    fn stage_late_arrivals(&mut self, start: Duration) {
        let (node, lasts) =
            (Host::Node(self.dice.roll(0..self.scenario.founders)), self.dice.span(22_000, 30_000));
        self.befall_all(start, Mishap::NewSession, Duration::ZERO);
        self.schedule(start, What::Stall(links(&self.gateway_hosts(), &[node])), lasts);
        self.schedule(start + millis(300), What::Pause(node), millis(14_000));
        self.befall_all(start + millis(2_000), Mishap::NewSession, Duration::ZERO);
    }

    fn stage_unheard_return(&mut self, start: Duration) {
        let away = self.dice.span(12_500, 14_000);
        self.befall_all(start, Mishap::Away, away);
        self.schedule(start + millis(9_000), What::Pause(Host::Gateway(1)), millis(9_000));
        let nodes: Vec<_> = (0..self.nodes.len()).map(Host::Node).collect();
        let (heard, others) = nodes.split_at(1);
        let apart = [heard, &[Host::Gateway(0)]].concat();
        let cut = What::Cut([links(&apart, others), links(others, &apart)].concat());
        self.schedule(start + away - millis(300), cut, millis(10_000));
    }

    fn stage_clock_jump(&mut self, start: Duration) {
        let leaving = start + millis(18_000);
        self.schedule(start, What::LoseReports, millis(20_000));
        self.schedule(start, What::Crash { hosts: self.gateway_hosts(), silently: false }, millis(200));
        self.befall_all(leaving, Mishap::Away, millis(15_000));
        self.schedule(
            leaving + millis(100),
            What::Crash { hosts: self.gateway_hosts(), silently: false },
            millis(2_000),
        );
        let jump = What::SetClocks((0..self.nodes.len()).collect(), JUMP.as_micros() as i64);
        self.schedule(leaving + millis(1_500), jump, Duration::ZERO);
    }
}
