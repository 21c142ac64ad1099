//! The simulated processes that hold clients' sockets: gateways and edges, each of one to three threads.
//!
//! As in a real process, every thread has an edge core, and a gateway's thread has a gateway core as well.

use crate::agenda::Host;
use crate::edges::LinkNews;
use crate::gateways::GatewayThread;
use crate::sim::{Process, Sim};
use crate::sockets::{Downward, Upward};
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_edge::Edge;
use zonedb_gateway::hub::Hub;
use zonedb_model::Moment;

#[derive(Default)]
pub struct Server {
    pub process: Process,
    /// The bits that the ids of its gateway cores and edge cores share.
    pub id: u64,
    /// It has none while it is down.
    pub threads: Vec<Thread>,
    /// A running gateway's. It handles each input at once, as on a thread of its own.
    pub hub: Option<Box<Hub>>,
    /// It is sending its clients away, and will then be down for this long.
    pub stopping: Option<Duration>,
    /// Its machine is off, so nothing refuses a new connection.
    pub has_lost_power: bool,
}

pub struct Thread {
    pub edge: Box<Edge>,
    pub gateway: Option<Box<GatewayThread>>,
    /// What its next turn will take from the links between edges and gateways.
    pub from_links: Vec<LinkNews>,
    /// What it has yet to take from clients' sockets, by connection.
    pub from_clients: VecDeque<(usize, Upward)>,
    /// When it wants its next turn if no input comes, by its process's clock.
    pub due: Moment,
    /// It takes no turn until then, while the rest of its process goes on.
    pub paused_until: Moment,
}

impl Thread {
    pub fn new(edge: Edge, gateway: Option<GatewayThread>) -> Self {
        Self {
            edge: Box::new(edge),
            gateway: gateway.map(Box::new),
            from_links: Vec::new(),
            from_clients: VecDeque::new(),
            due: Moment(0),
            paused_until: Moment(0),
        }
    }

    pub fn gateway(&mut self) -> &mut GatewayThread {
        self.gateway.as_mut().expect("it is a gateway's thread")
    }

    pub fn has_inputs(&self) -> bool {
        !self.from_links.is_empty()
            || !self.from_clients.is_empty()
            || self.gateway.as_ref().is_some_and(|gateway| !gateway.from_hub.is_empty())
    }

    fn is_finished(&self) -> bool {
        self.edge.is_finished() && self.gateway.as_ref().is_none_or(|gateway| gateway.core.is_finished())
    }
}

impl Server {
    pub fn is_running(&self) -> bool {
        !self.threads.is_empty()
    }

    /// The thread that a connection was dealt to.
    pub fn thread_of(&self, connection: usize) -> usize {
        connection % self.threads.len()
    }
}

impl Sim {
    pub fn server(&self, host: Host) -> &Server {
        match host {
            Host::Gateway(index) => &self.gateways[index],
            Host::Edge(index) => &self.edges[index],
            Host::Node(_) | Host::Operator => unreachable!("it has no clients"),
        }
    }

    pub fn server_mut(&mut self, host: Host) -> &mut Server {
        match host {
            Host::Gateway(index) => &mut self.gateways[index],
            Host::Edge(index) => &mut self.edges[index],
            Host::Node(_) | Host::Operator => unreachable!("it has no clients"),
        }
    }

    pub fn thread(&mut self, host: Host, thread: usize) -> &mut Thread {
        &mut self.server_mut(host).threads[thread]
    }

    pub fn gateway_hosts(&self) -> Vec<Host> {
        (0..self.gateways.len()).map(Host::Gateway).collect()
    }

    pub fn edge_hosts(&self) -> Vec<Host> {
        (0..self.edges.len()).map(Host::Edge).collect()
    }

    pub fn start_server(&mut self, host: Host) {
        if self.server(host).is_running() {
            return;
        }
        let (bits, mut process) = (self.dice.bits(), std::mem::take(self.process(host)));
        process.start(&mut self.dice);
        // A process's threads take their turns together here, so a busy one would hold up the others.
        let count = if self.scenario.is_scale_model() { 1 } else { 1 + (bits % 3) as usize };
        let (id, now) = (bits >> 24, process.steady(self.now));
        let (threads, hub) = match host {
            Host::Gateway(_) => self.new_gateway(host, id, count, now),
            _ => ((0..count).map(|thread| self.new_edge_thread(id, thread, now)).collect(), None),
        };
        process.troubled_until = process.troubled_until.max(self.now);
        let server = self.server_mut(host);
        *server = Server { process, id, threads, hub, ..Server::default() };
        self.choose_release(host);
        self.poll_soon(host);
    }

    /// Its clients and its peers are told if it was killed, but not if it lost power.
    pub fn stop_server(&mut self, host: Host, until: Moment, silently: bool) {
        if self.server(host).is_running() && !silently {
            let life = self.server(host).process.life;
            for id in 0..self.connections.len() {
                if self.connections[id].server == host && self.connections[id].accepted == Some(life) {
                    self.send_down(id, Downward::Closed);
                }
            }
            for peer in [self.gateway_hosts(), self.edge_hosts()].concat() {
                self.report_broken_link(host, peer, Duration::ZERO);
            }
        }
        let server = self.server_mut(host);
        (server.hub, server.threads, server.stopping) = (None, Vec::new(), None);
        server.has_lost_power = silently;
        server.process.life += 1;
        self.start_at(host, until);
    }

    /// Has every thread of a running process send its clients away, as on SIGTERM. It then stays down for `away`.
    pub fn shut_down_server(&mut self, host: Host, away: Duration) {
        let now = self.server(host).process.steady(self.now);
        let server = self.server_mut(host);
        server.stopping = Some(away);
        for thread in &mut server.threads {
            thread.gateway.iter_mut().for_each(|gateway| gateway.core.begin_shutdown(now));
            thread.edge.begin_shutdown(now);
            thread.due = now;
        }
        self.poll_soon(host);
    }

    /// Returns whether the process was running.
    pub fn pause_one_thread(&mut self, host: Host, until: Moment) -> bool {
        let Some(chosen) = self.dice.pick_any(0..self.server(host).threads.len()) else { return false };
        let thread = self.thread(host, chosen);
        thread.paused_until = until.max(thread.paused_until);
        true
    }

    pub fn poll_server(&mut self, host: Host) {
        if !self.server(host).is_running() {
            return;
        }
        self.take_thread_turns(host);
        let server = self.server(host);
        if let Some(away) = server.stopping.filter(|_| server.threads.iter().all(Thread::is_finished)) {
            self.stop_server(host, self.now + away, false);
        }
    }
}
