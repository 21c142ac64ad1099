//! The driver of a simulated edge core, in an edge's process or a gateway's, and the links that join it to gateways.
//!
//! It follows `zonedb/src/edge`. The links use the servers' network, and so share its faults.

use crate::agenda::{Event, Host};
use crate::cpu::{CLIENT_MESSAGE_MICROS, SERVER_MESSAGE_MICROS, SOCKET_WRITE_MICROS};
use crate::dice::Dice;
use crate::servers::Thread;
use crate::sim::{Sim, trace};
use crate::sockets::{Downward, Upward};
use std::net::Ipv4Addr;
use std::time::Duration;
use zonedb_edge::{Client, Config, Edge, Effect, Limits};
use zonedb_format::edge::EdgeMessage;
use zonedb_format::{Message, Peer};
use zonedb_model::{EdgeId, GatewayId, Moment};
use zonedb_protocol::{ClientMessage, ConnectionId};

/// What a seed decides about edges.
#[derive(Clone, Copy, Debug, Default)]
pub struct EdgeSetup {
    /// How many edge processes there are. If there are none, clients connect to the gateways' own ports.
    pub processes: usize,
    /// Whether a gateway's own edge sends a client to another gateway's URL, and does not forward for it.
    pub redirects: bool,
    pub limits: Limits,
}

impl EdgeSetup {
    pub fn draw(dice: &mut Dice, latency: Duration) -> Self {
        Self {
            processes: dice.pick(&[0, 0, 0, 1, 2, 2]),
            redirects: dice.chance(0.5),
            limits: if dice.chance(0.6) { tight_limits(dice, latency) } else { Limits::default() },
        }
    }
}

/// A link carries one window in a round trip, so windows grow with the latency. A window of one answer in 20 ms would
/// leave a backlog that no system could clear in the time that a run has to come to rest.
fn tight_limits(dice: &mut Dice, latency: Duration) -> Limits {
    let scale = 1 + latency.as_millis() as u32 / 2;
    let usual = Limits::default();
    let (window, chunk_bytes) =
        (dice.pick(&[2, 8, usual.edge_window]), dice.pick(&[100, 1_000, usual.chunk_bytes]));
    Limits {
        edge_window: (window * scale).min(usual.edge_window),
        least_window: (window.div_ceil(4) * scale).min(usual.least_window),
        gateway_window: (dice.pick(&[4, 16, usual.gateway_window]) * scale).min(usual.gateway_window),
        edge_units_a_read: dice.pick(&[1, usual.edge_units_a_read]),
        gateway_units_a_read: dice.pick(&[1, usual.gateway_units_a_read]),
        chunk_bytes,
        whole_frame_bytes: chunk_bytes * dice.pick(&[1, 4]),
        chunk_window: (dice.pick(&[2, usual.chunk_window]) * scale).min(usual.chunk_window),
        client_credit_bytes: dice.pick(&[100, 2_000, usual.client_credit_bytes]),
        idle_packets_a_second: if window == 2 { 4 } else { usual.idle_packets_a_second },
        ..usual
    }
}

/// What a thread learns from its process's links.
#[derive(Clone, Debug)]
pub enum LinkNews {
    Message(EdgeMessage),
    /// The link to the process with this id has broken.
    Broken(u64),
}

impl LinkNews {
    pub fn tell(self, edge: &mut Edge, now: Moment) {
        match self {
            Self::Message(message) => edge.on_message(now, message),
            Self::Broken(process) => edge.on_link_down(now, GatewayId(process)),
        }
    }
}

impl Sim {
    pub fn new_edge_thread(&self, process: u64, thread: usize, now: Moment) -> Thread {
        let (id, seeds) = (EdgeId(process).thread(thread), self.gateways.len() as u16);
        let config = Config { id, seeds, home: None, redirects: false, limits: self.scenario.edges.limits };
        Thread::new(Edge::new(config, now), None)
    }

    /// The turn of one thread of an edge's process. Returns when the next is due at the latest.
    pub fn take_edge_turn(&mut self, host: Host, thread: usize) -> Moment {
        let start = self.clock(host);
        let Thread { edge, from_links, .. } = self.thread(host, thread);
        let count = from_links.len();
        from_links.drain(..).for_each(|news| news.tell(edge, start));
        self.spend(host, SERVER_MESSAGE_MICROS * count as u64);
        let due = self.run_edge(host, thread);
        let worked = self.clock(host) - start;
        self.thread(host, thread).edge.on_worked(worked);
        due
    }

    /// Gives an edge core what its clients have sent, and lets it do a slice of work. Returns when it has more.
    pub fn run_edge(&mut self, host: Host, thread: usize) -> Moment {
        let now = self.clock(host);
        while let Some((id, upward)) = self.thread(host, thread).from_clients.pop_front() {
            if matches!(upward, Upward::Message(_)) {
                self.spend(host, CLIENT_MESSAGE_MICROS);
                // A paused server reads late, and cannot tell how long the client has been silent already.
                // The check uses the simulator's time, and not this host's clock.
                let read_at = self.now;
                self.connections[id]
                    .half_open_since
                    .iter_mut()
                    .for_each(|since| *since = read_at.max(*since));
            }
            if matches!(upward, Upward::Message(ClientMessage::Hello(_))) {
                self.absences.observe_hello(self.now, self.connections[id].caller);
            }
            take_from_client(&mut self.thread(host, thread).edge, now, ConnectionId(id as u64), upward);
        }
        let edge = &mut self.thread(host, thread).edge;
        let (due, effects) = (edge.poll(now), Vec::from_iter(edge.effects()));
        self.spend(host, 1);
        effects.into_iter().for_each(|effect| self.carry_out_for_edge(host, thread, effect));
        due
    }

    fn carry_out_for_edge(&mut self, host: Host, thread: usize, effect: Effect) {
        match effect {
            Effect::Tell(id, message) => {
                self.spend(host, SOCKET_WRITE_MICROS);
                self.tell_client(id.0 as usize, message);
            }
            Effect::TellEncoded(id, bytes) => {
                let frame = zonedb_protocol::binary::decode_server(&bytes).expect("a gateway has encoded it");
                self.carry_out_for_edge(host, thread, Effect::Tell(id, frame));
            }
            Effect::Close(id, message) => {
                let id = id.0 as usize;
                trace!(self, "{host:?} closes connection {id} with {message:?}");
                self.check_closing(id, &message);
                self.tell_client(id, message);
                self.connections[id].told_at = None;
                self.send_down(id, Downward::Closed);
            }
            Effect::Send(Peer::Seed(index), message) => {
                let gateway = GatewayId(self.gateways[usize::from(index)].id);
                self.send_on_link(host, Peer::Gateway(gateway), message);
            }
            Effect::Send(to, message) => {
                let own = self.thread(host, thread).gateway.as_mut();
                let is_for = |id| matches!(&message, EdgeMessage::Up(packet) if packet.channel.gateway == id);
                match own.filter(|gateway| is_for(gateway.id)) {
                    Some(gateway) => {
                        gateway.links.on_message(message);
                    }
                    None => self.send_on_link(host, to, message),
                }
            }
            Effect::Locate(..) | Effect::Schema(_) => {}
        }
    }

    /// Sends a message to another thread, of the same process or another.
    pub fn send_on_link(&mut self, host: Host, to: Peer, message: EdgeMessage) {
        let id = self.server(host).id;
        if to == Peer::Gateway(GatewayId(id)) || to == Peer::Edge(EdgeId(id)) {
            self.on_link_news(host, LinkNews::Message(message));
        } else {
            let from =
                if message.is_for_gateway() { Peer::Edge(EdgeId(id)) } else { Peer::Gateway(GatewayId(id)) };
            self.send((host, from), to, Message::Edge(message));
        }
    }

    /// Hands news to the threads that it is for, unless the hub answers it.
    pub fn on_link_news(&mut self, host: Host, news: LinkNews) {
        if let LinkNews::Message(message) = &news
            && let Some(answer) = message.answer_of_hub(GatewayId(self.server(host).id))
        {
            return self.send_on_link(host, Peer::Edge(answer.edge().process()), answer);
        }
        let addressee = if let LinkNews::Message(message) = &news { message.thread() } else { None };
        for (index, thread) in self.server_mut(host).threads.iter_mut().enumerate() {
            if addressee.is_none_or(|addressee| addressee == index) {
                thread.from_links.push(news.clone());
            }
        }
        self.poll_soon(host);
    }

    /// Tells `peer` that its link to `host` has broken, after all that is on its way there, unless the network is cut.
    pub fn report_broken_link(&mut self, host: Host, peer: Host, after: Duration) {
        let sent = self.server(host).process.busy_until.max(self.now) + after;
        let (process, link) = (self.server(host).id, self.network.links.entry((host, peer)).or_default());
        if host != peer && sent >= link.cut_until {
            let at = link.last_arrival.max(sent + self.scenario.latency);
            self.agenda.add(at, Event::LinkBroken { to: peer, process });
        }
    }
}

fn take_from_client(edge: &mut Edge, now: Moment, id: ConnectionId, upward: Upward) {
    match upward {
        Upward::Open => unreachable!("a connection is accepted without the core"),
        Upward::Message(ClientMessage::Hello(hello)) => {
            let client = Client { address: Ipv4Addr::LOCALHOST.into(), always_needs_schema: false };
            edge.on_connect(now, id, client, *hello);
        }
        Upward::Message(message) => edge.on_client(now, id, message),
        Upward::Blocked => edge.set_blocked(id, true),
        Upward::Drained => edge.set_blocked(id, false),
        Upward::Closed => edge.on_disconnect(id),
    }
}
