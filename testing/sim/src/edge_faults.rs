//! The faults of edges, of their links to gateways, and of single threads.
//!
//! They are drawn beside those of `faults`, so that a cluster with edges gets no fewer of the others.

use crate::agenda::{Event, Host};
use crate::dice::millis;
use crate::faults::{What, links};
use crate::network::Weather;
use crate::sim::Sim;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EdgeKind {
    /// An edge is killed, or loses power.
    Crash,
    /// An edge gets SIGTERM.
    Restart,
    Pause,
    Starve,
    Overload,
    /// An edge is cut off from every gateway, both ways or one.
    Isolate,
    /// One thread of an edge or a gateway stops, and the rest of its process goes on.
    PauseThread,
    /// The link between an edge and one gateway is cut or stalled, both ways or one.
    CutLink,
    SlowLink,
    /// That link's connection is reset, and its two ends notice at different times.
    BreakLink,
    /// Packets between edges and gateways are lost or late, and no others.
    Weather,
    /// One gateway hears late from every node, and then clients who have seen more than it has are moved to it.
    MoveToLaggard,
}

impl EdgeKind {
    /// Each kind, with its usual weight.
    pub const ALL: [(Self, u32); 12] = [
        (Self::Crash, 4),
        (Self::Restart, 3),
        (Self::Pause, 3),
        (Self::Starve, 1),
        (Self::Overload, 2),
        (Self::Isolate, 3),
        (Self::PauseThread, 5),
        (Self::CutLink, 8),
        (Self::SlowLink, 3),
        (Self::BreakLink, 5),
        (Self::Weather, 4),
        (Self::MoveToLaggard, 4),
    ];

    /// Whether it strikes an edge's own process. `faults` already does the same to gateways.
    pub fn needs_edge_process(self) -> bool {
        use EdgeKind::*;
        matches!(self, Crash | Restart | Pause | Starve | Overload | Isolate)
    }
}

impl Sim {
    pub fn draw_edge_fault(&mut self) {
        if self.storm_ends().is_none() || self.scenario.edge_faults.is_empty() {
            return;
        }
        let kind = self.dice.weighted(&self.scenario.edge_faults);
        let what = self.draw_edge_what(kind);
        let lasts = if kind == EdgeKind::MoveToLaggard { millis(2_500) } else { self.draw_length() };
        self.schedule(Duration::ZERO, what, lasts);
        let gap = if self.dice.chance(0.3) { millis(100) } else { self.scenario.edge_fault_gap * 14 / 5 };
        self.agenda.add(self.now + self.dice.up_to(gap), Event::DrawEdgeFault);
    }

    fn draw_edge_what(&mut self, kind: EdgeKind) -> What {
        let (gateways, entrances, dice) = (self.gateway_hosts(), self.scenario.entrances(), &mut self.dice);
        let edge = dice.pick(&entrances);
        let gateway = dice.pick_any(gateways.iter().copied().filter(|it| *it != edge)).unwrap_or(edge);
        match kind {
            EdgeKind::Crash => What::Crash { hosts: vec![edge], silently: dice.chance(0.5) },
            EdgeKind::Restart => What::Restart(edge),
            EdgeKind::Pause => What::Pause(edge),
            EdgeKind::Starve => What::Starve(edge, millis(dice.pick(&[3, 30, 150, 600]))),
            EdgeKind::Overload => self.draw_overload(edge),
            EdgeKind::Isolate => self.divide(&[edge], &gateways),
            EdgeKind::PauseThread => What::PauseThread(dice.pick(&[edge, gateway, gateway])),
            EdgeKind::MoveToLaggard => self.draw_move_to_laggard(edge, gateway),
            // A process has no link to itself.
            _ if edge == gateway => What::PauseThread(gateway),
            EdgeKind::CutLink => self.divide(&[edge], &[gateway]),
            EdgeKind::SlowLink => {
                let [from, to] = dice.pick(&[[edge, gateway], [gateway, edge]]);
                What::Slow(links(&[from], &[to]), dice.span(5, 400))
            }
            EdgeKind::BreakLink => What::BreakLink(edge, gateway),
            EdgeKind::Weather => What::EdgeWeather(Weather {
                loss: dice.pick(&[0.0, 0.003, 0.03, 0.3]),
                doubling: 0.0,
                straying: dice.pick(&[0.003, 0.03, 0.3]),
                detour: dice.span(2, 4_000),
            }),
        }
    }

    fn draw_move_to_laggard(&mut self, edge: Host, laggard: Host) -> What {
        let (lag, mut nodes) =
            (self.dice.span(200, 900), Vec::from_iter((0..self.nodes.len()).map(Host::Node)));
        // A gateway that lags in all zones has passed a client's floors by the time that it reaches its frontier.
        if self.dice.chance(0.6) {
            nodes = vec![self.dice.pick(&nodes)];
        }
        let moves_after = lag + self.dice.up_to(lag);
        for other in self.gateway_hosts().into_iter().filter(|other| ![edge, laggard].contains(other)) {
            self.schedule(moves_after, What::BreakLink(edge, other), Duration::ZERO);
        }
        What::Slow(links(&nodes, &[laggard]), lag)
    }

    /// Resets the connection between two processes. What they send is lost for a moment, and then they connect again.
    pub fn break_link(&mut self, one: Host, other: Host) {
        for (from, to) in [(one, other), (other, one)] {
            let noticed_after = self.dice.span(1, 200);
            self.report_broken_link(from, to, noticed_after);
            let link = self.network.links.entry((from, to)).or_default();
            link.cut_until = link.cut_until.max(self.now + self.dice.up_to(noticed_after));
            link.troubled_until = link.troubled_until.max(self.now + noticed_after);
        }
    }
}
