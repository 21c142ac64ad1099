//! The turns of the servers' loops, in which work takes simulated time.
//!
//! A turn runs the same code as in a real process, `zonedb_node::load::turn` or `zonedb_gateway::turn::finish_turn`, so
//! the load controllers see their own effects. While a turn lasts, `Sim::now` runs ahead by the cost of its work, and
//! what it sends leaves that much later. The clock is then put back, and the server is busy until the turn's end.

use crate::agenda::Host;
use crate::auditor::AUDITOR;
use crate::dice::{Dice, millis};
use crate::network::node_id;
use crate::servers::Thread;
use crate::sim::Sim;
use std::time::Duration;
use zonedb_format::{Message, Peer};
use zonedb_gateway::HistoryBudget;
use zonedb_model::{FastSet, GatewayId, Moment, Timestamp};
use zonedb_node::load::{self, LoadControl, watchdog};
use zonedb_node::{Effect, Node};

/// What work costs a healthy server, in microseconds. The orders of magnitude are those of real servers.
const REQUEST_MICROS: u64 = 12;
pub const SOCKET_WRITE_MICROS: u64 = 4;
pub const CLIENT_MESSAGE_MICROS: u64 = 4;
pub const SERVER_MESSAGE_MICROS: u64 = 1;

/// A link is congested if its last message will arrive this much later than the network's latency explains.
const CONGESTED_BEYOND: Duration = millis(100);

/// With these, nodes backdate their calls and gateways hold their feeds' batches.
pub const LONG_ROUND_AND_TICK: (Duration, Duration) = (millis(8), millis(20));

/// The load controllers' settings. Most seeds make them small, so that a few clients are enough to engage them.
#[derive(Clone, Copy, Debug)]
pub struct Cpu {
    pub shortest_round: Duration,
    /// Gateways' ticks are at least this long, whatever their own configuration says.
    pub shortest_tick: Duration,
    /// To a node that paces its socket writes, each gateway counts as this many.
    pub writes_a_reader: u32,
    pub lane_connections: usize,
    pub least_calls_a_second: u32,
}

impl Cpu {
    pub fn draw(dice: &mut Dice) -> Self {
        Self {
            shortest_round: Duration::from_micros(dice.pick(&[200, 1_500, 1_500])),
            shortest_tick: Duration::ZERO,
            writes_a_reader: dice.pick(&[1, 1, 20]),
            lane_connections: dice.pick(&[1, 2, 32, 32]),
            least_calls_a_second: dice.pick(&[1, 1_000]),
        }
    }
}

/// Gives most gateways such short slices and small entitlements that a few rows take several turns, and that
/// ordinary clients count as heavy. Some also get the tick of a full gateway. The gateway's random id decides which.
pub fn shrink_shares(config: &mut zonedb_gateway::Config) {
    let pick = |shift: u32| (config.id.0 >> shift) as usize % 3;
    config.slice = [Duration::from_nanos(100), Duration::from_micros(2), config.slice][pick(4)];
    config.entitlement = [Duration::from_nanos(20), Duration::from_micros(1), config.entitlement][pick(8)];
    config.tick_a_connection = [Duration::ZERO, millis(20), config.tick_a_connection][pick(16)];
    config.draft_bytes = [0, 200, config.draft_bytes][pick(12)];
}

/// Gives most gateways tiny budgets for their mirrors, likewise by their ids.
pub fn shrink_budgets(config: &mut zonedb_gateway::Config) {
    let pick = |shift: u32| (config.id.0 >> shift) as usize % 3;
    config.warm_mirrors = [0, 70, 70][pick(28)];
    config.history = HistoryBudget::new([0, 100_000, config.history.bytes][pick(20)]);
    (config.far_mirrors, config.snapshots_at_once) =
        [(0, 1), (2, 2), (config.far_mirrors, config.snapshots_at_once)][pick(24)];
}

impl Sim {
    /// Lets the time pass that a server needs for this much work.
    pub fn spend(&mut self, host: Host, micros: u64) {
        let (until, times) = self.process(host).slowed;
        let usual = self.now + Duration::from_micros(micros);
        let slowed = self.now + Duration::from_micros(micros) * times;
        self.now = slowed.min(until).max(usual);
    }

    /// Returns whether the node sent anything.
    pub fn take_node_turn(&mut self, index: usize) -> bool {
        use load::Driver;
        let (host, start) = (Host::Node(index), self.now);
        let mut inbox = std::mem::take(&mut self.nodes[index].inbox);
        let mut driver = NodeDriver {
            sim: self,
            index,
            requests_charged: 0,
            began: start,
            checked: start,
            has_sent: false,
        };
        driver.requests_charged = driver.parts().1.requests_run();
        let (began, wall) = driver.clocks();
        driver.sim.spend(host, SERVER_MESSAGE_MICROS * inbox.len() as u64);
        let (node, load) = driver.parts();
        node.read_clocks(began, wall);
        inbox.drain(..).for_each(|(from, message)| load.receive(node, began, from, message));
        let next = load::turn(&mut driver);
        let ended = driver.now();
        let rest = driver.parts().1.rest_after(began, ended, next).unwrap_or_default();
        let has_sent = driver.has_sent;
        self.nodes[index].inbox = inbox;
        self.end_turn(host, start, rest, next);
        has_sent
    }

    /// Reads the steady clock of a gateway or an edge.
    pub fn clock(&self, host: Host) -> Moment {
        self.server(host).process.steady(self.now)
    }

    /// Gives a turn to each thread of a gateway or an edge that has work. They run side by side, from the same moment.
    pub fn take_thread_turns(&mut self, host: Host) {
        let (start, mut end, began) = (self.now, self.now, self.clock(host));
        for thread in 0..self.server(host).threads.len() {
            let it = self.thread(host, thread);
            if start >= it.paused_until && (it.due <= began || it.has_inputs()) {
                self.thread(host, thread).due = match host {
                    Host::Gateway(_) => self.take_gateway_turn(host, thread),
                    _ => self.take_edge_turn(host, thread),
                };
                end = end.max(std::mem::replace(&mut self.now, start));
            }
        }
        self.now = end;
        let server = self.server(host);
        let next = |it: &Thread| {
            let due = if it.has_inputs() { began } else { it.due };
            due.max(server.process.steady(it.paused_until))
        };
        let next = server.threads.iter().map(next).min().expect("a running process has a thread");
        self.end_turn(host, start, Duration::ZERO, next);
    }

    fn end_turn(&mut self, host: Host, start: Moment, rest: Duration, next: Moment) {
        self.process(host).busy_until = std::mem::replace(&mut self.now, start) + rest;
        self.poll_again(host, next);
    }
}

struct NodeDriver<'a> {
    sim: &'a mut Sim,
    index: usize,
    /// How many of the requests that the node has run have had their cost added to the clock.
    requests_charged: u64,
    /// When the turn began, and when the watchdog last checked on it, by the simulator's clock.
    began: Moment,
    checked: Moment,
    has_sent: bool,
}

impl NodeDriver<'_> {
    /// Sends the heartbeats that the watchdog would have sent while the clock ran ahead, each at its own time.
    fn run_watchdog(&mut self) {
        let (now, index) = (self.sim.now, self.index);
        while self.checked + watchdog::CHECK_EVERY <= now {
            self.checked = self.checked + watchdog::CHECK_EVERY;
            if watchdog::should_send(self.checked - self.began) {
                self.sim.now = self.checked;
                for other in (0..self.sim.nodes.len()).filter(|other| *other != index) {
                    self.sim.carry_out(index, Effect::Send(Peer::Node(node_id(other)), Message::Busy));
                }
            }
        }
        self.sim.now = now;
    }
}

impl load::Driver for NodeDriver<'_> {
    fn parts(&mut self) -> (&mut Node, &mut LoadControl) {
        let node = &mut self.sim.nodes[self.index];
        node.core.as_deref_mut().zip(node.load.as_mut()).expect("a node does not stop within a turn")
    }

    fn now(&mut self) -> Moment {
        let run = self.parts().1.requests_run();
        let uncharged = run - std::mem::replace(&mut self.requests_charged, run);
        self.sim.spend(Host::Node(self.index), REQUEST_MICROS * uncharged);
        self.run_watchdog();
        self.sim.nodes[self.index].process.steady(self.sim.now)
    }

    fn clocks(&mut self) -> (Moment, Timestamp) {
        (self.now(), self.sim.nodes[self.index].process.wall(self.sim.now))
    }

    fn carry_out_effects(&mut self) {
        let effects: Vec<_> = self.parts().0.effects().collect();
        self.sim.watch_members(self.index, &effects);
        self.sim.watch_commits(self.index);
        for effect in effects {
            match effect {
                Effect::Send(to @ (Peer::Gateway(_) | Peer::Operator(_)), message) if to != AUDITOR => {
                    self.parts().1.hold(to, message)
                }
                effect => {
                    self.has_sent |= matches!(effect, Effect::Send(..));
                    self.sim.carry_out(self.index, effect);
                }
            }
        }
        self.sim.begin_sync(self.index);
    }

    fn report_congestion(&mut self) {
        let sim = &*self.sim;
        let late = sim.now + 2 * sim.scenario.latency + CONGESTED_BEYOND;
        let is_congested = |gateway: &usize| {
            let link = sim.network.links.get(&(Host::Node(self.index), Host::Gateway(*gateway)));
            link.is_some_and(|link| link.last_arrival > late || link.is_half_full(sim.now))
        };
        let congested = (0..sim.gateways.len()).filter(is_congested);
        let peers: FastSet<_> =
            congested.map(|gateway| Peer::Gateway(GatewayId(sim.gateways[gateway].id))).collect();
        self.parts().0.set_congested(&peers);
    }

    fn send_held(&mut self) -> u32 {
        let (held, mut readers): (Vec<_>, _) = (self.parts().1.take_held().collect(), Vec::new());
        for (to, message) in held {
            if !readers.contains(&to) {
                readers.push(to);
            }
            self.has_sent = true;
            self.sim.send((Host::Node(self.index), Peer::Node(node_id(self.index))), to, message);
        }
        readers.len() as u32 * self.sim.scenario.cpu.writes_a_reader
    }
}
