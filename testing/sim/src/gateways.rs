//! The driver of a simulated gateway's threads, which follows `zonedb/src/gateway/driver.rs`.

use crate::agenda::Host;
use crate::continuity::Fitness;
use crate::cpu::{CLIENT_MESSAGE_MICROS, SERVER_MESSAGE_MICROS};
use crate::dice::millis;
use crate::edges::LinkNews;
use crate::narrow_links::LinkWaits;
use crate::servers::Thread;
use crate::sim::Sim;
use crate::sockets::url;
use std::time::Duration;
use zonedb_edge::{Edge, EdgeLinks, Input, Payer, Places};
use zonedb_format::map::GatewayEntry;
use zonedb_format::registry::{Claimant, Fingerprint};
use zonedb_format::{Message, Peer};
use zonedb_gateway::hub::{BACKLOG_BYTES, Hub, News, Output};
use zonedb_gateway::{Admitted, Config, Gateway, turn};
use zonedb_model::access::Claims;
use zonedb_model::{EdgeId, GatewayId, Key, Moment, NodeId};

/// Half the hubs let a thread fall only this far behind its feeds, so that a short pause is enough to go beyond it.
const SMALL_BACKLOG_BYTES: usize = 8 << 10;
/// How long a thread's own edge may write to sockets before the next turn begins.
const EDGE_SHARE: Duration = millis(3);

/// In a scenario with full nodes, each period begins with a spell in which they have room.
const FULL_NODES_EVERY: Duration = Duration::from_secs(5);
const NODES_HAVE_ROOM_FOR: Duration = millis(1500);

const SEAL_KEY: [u8; 16] = *b"a simulated key.";
/// A stream may be cut for this long after an overload has ended.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(15);

pub struct GatewayThread {
    pub id: GatewayId,
    pub core: Gateway,
    pub links: EdgeLinks,
    /// What its next turn will take from the hub.
    pub from_hub: Vec<(NodeId, News)>,
    pub fitness: Fitness,
    link_waits: LinkWaits,
    /// How many microseconds of the work that it has counted have been added to the clock.
    work_charged: u64,
}

impl Sim {
    pub fn new_gateway(
        &self,
        host: Host,
        id: u64,
        threads: usize,
        now: Moment,
    ) -> (Vec<Thread>, Option<Box<Hub>>) {
        let (scenario, limits) = (&self.scenario, self.scenario.edges.limits);
        let entry = GatewayEntry { url: url(host), edge_address: format!("{host:?}") };
        let mut config = Config::new(GatewayId(id), url(host), scenario.founders as u16, SEAL_KEY);
        config.edge_address.clone_from(&entry.edge_address);
        (config.steers, config.limits.changes_a_frame) = (scenario.steers, scenario.changes_a_frame);
        config.answers_wait = id.is_multiple_of(4);
        config.shortest_tick = config.shortest_tick.max(scenario.cpu.shortest_tick);
        config.lane_connections = scenario.cpu.lane_connections;
        config.least_calls_a_second = scenario.cpu.least_calls_a_second;
        config.least_clients = limits.least_clients;
        config.late_after = scenario.short_late_after.unwrap_or(config.late_after);
        if scenario.has_slow_hosts {
            crate::slow_hosts::SlowHosts::configure(&mut config);
        } else if !scenario.has_blackout {
            crate::cpu::shrink_budgets(&mut config);
        }
        if !(scenario.has_groups || scenario.is_scale_model()) {
            crate::cpu::shrink_shares(&mut config);
        }
        let thread = |thread| {
            let id = config.id.thread(thread);
            let (home, redirects) = (Some((id, entry.clone())), scenario.edges.redirects);
            let edge = zonedb_edge::Config { id: EdgeId(id.0), seeds: 0, home, redirects, limits };
            let gateway = GatewayThread {
                id,
                core: Gateway::new(Config { id, ..config.clone() }, now),
                links: EdgeLinks::new(id, entry.clone(), limits),
                from_hub: Vec::new(),
                fitness: Fitness::new(self.now),
                link_waits: LinkWaits::default(),
                work_charged: 0,
            };
            Thread::new(Edge::new(edge, now), Some(gateway))
        };
        let backlog_bytes = if (id >> 2).is_multiple_of(2) { SMALL_BACKLOG_BYTES } else { BACKLOG_BYTES };
        ((0..threads).map(thread).collect(), Some(Box::new(Hub::new(threads, backlog_bytes))))
    }

    /// How late a stream must be to be cut, unless the run has been too calm for any cut.
    pub fn late_after(&self) -> Option<Duration> {
        let had_overload = self.overloaded_until.is_some() || self.has_cut_on_narrow_link;
        self.scenario.short_late_after.or(had_overload.then_some(zonedb_protocol::STREAM_LATE_AFTER))
    }

    /// Notes that a server is too slow for its work. A slow node makes no stream late.
    pub fn note_overload(&mut self, host: Host, until: Moment) {
        if !matches!(host, Host::Node(_)) {
            self.overloaded_until = self.overloaded_until.max(Some(until));
        }
    }

    /// Whether no overload is recent enough to explain a late stream.
    fn is_too_calm_for_cuts(&self) -> bool {
        self.scenario.short_late_after.is_none()
            && self.overloaded_until.is_none_or(|until| self.now > until + OVERLOAD_LINGERS)
    }

    /// Gives the hub of a running gateway an input, and carries out what follows.
    pub fn with_hub(&mut self, host: Host, input: impl FnOnce(&mut Hub, Moment)) {
        let now = self.server(host).process.steady(self.now);
        let gateway = self.server_mut(host);
        let Some(hub) = &mut gateway.hub else { return };
        input(hub, now);
        let sender = (host, Peer::Gateway(GatewayId(gateway.id)));
        for output in Vec::from_iter(hub.outputs()) {
            match output {
                Output::Send(to, message) => self.send(sender, to, message),
                Output::Deliver { thread, from, news } => {
                    self.thread(host, thread).gateway().from_hub.push((from, news));
                    self.poll_soon(host);
                }
            }
        }
    }

    /// Returns when the thread's next turn is due at the latest.
    pub fn take_gateway_turn(&mut self, host: Host, thread: usize) -> Moment {
        let start = self.clock(host);
        self.take_gateway_news(host, thread, start);
        let reading = self.clock(host);
        self.run_edge(host, thread);
        self.thread(host, thread).gateway().links.read();
        let (made, core_due) = turn::finish_turn(&mut Driver { sim: self, host, thread }, start, reading);
        self.send_packets(host, thread);
        let (mut now, mut edge_due) = (made, made);
        while edge_due <= now && now < made + EDGE_SHARE {
            edge_due = self.run_edge(host, thread);
            now = self.clock(host);
        }
        let links_due = self.send_packets(host, thread);
        let it = self.thread(host, thread);
        it.edge.on_worked(now - start);
        it.gateway().core.on_worked(now - made);
        core_due.min(edge_due).min(links_due)
    }

    fn take_gateway_news(&mut self, host: Host, thread: usize, now: Moment) {
        let are_nodes_full = self.scenario.has_full_nodes
            && self.storm_ends().is_some()
            && self.now.0 % FULL_NODES_EVERY.as_micros() as u64 > NODES_HAVE_ROOM_FOR.as_micros() as u64;
        let it = self.thread(host, thread);
        let from_links = std::mem::take(&mut it.from_links);
        let GatewayThread { core, from_hub, .. } = it.gateway();
        let count = from_hub.len() + from_links.len();
        for (node, mut news) in from_hub.drain(..) {
            if let News::Message(Message::CheckedUp { is_full, .. }) = &mut news {
                *is_full |= are_nodes_full;
            }
            core.on_news(now, node, news);
        }
        for news in from_links {
            match news {
                LinkNews::Message(message) if message.is_for_gateway() => {
                    it.gateway().links.on_message(message)
                }
                LinkNews::Broken(process) => {
                    it.gateway().links.on_link_down(EdgeId(process));
                    news.tell(&mut it.edge, now);
                }
                LinkNews::Message(_) => news.tell(&mut it.edge, now),
            }
        }
        self.with_hub(host, |hub, _| hub.on_caught_up(thread));
        self.spend(host, SERVER_MESSAGE_MICROS * count as u64);
    }

    /// Sends each edge one packet with all that its clients have been told. Returns when there is more to do.
    fn send_packets(&mut self, host: Host, thread: usize) -> Moment {
        let now = self.clock(host);
        let GatewayThread { id, links, .. } = self.thread(host, thread).gateway();
        let (id, mut due) = (*id, links.poll(now));
        for (edge, message) in Vec::from_iter(links.outgoing()) {
            if edge.0 == id.0 {
                self.thread(host, thread).edge.on_message(now, message);
                due = now;
            } else {
                self.send_on_link(host, Peer::Edge(edge.process()), message);
            }
        }
        due
    }
}

struct Driver<'a> {
    sim: &'a mut Sim,
    host: Host,
    thread: usize,
}

impl Driver<'_> {
    fn gateway(&mut self) -> &mut GatewayThread {
        self.sim.thread(self.host, self.thread).gateway()
    }
}

impl turn::Driver for Driver<'_> {
    fn core(&mut self) -> &mut Gateway {
        &mut self.gateway().core
    }

    fn now(&mut self) -> Moment {
        self.sim.clock(self.host)
    }

    fn has_own_clients(&mut self) -> bool {
        self.sim.thread(self.host, self.thread).edge.has_clients()
    }

    fn take_inputs(&mut self, now: Moment) {
        while let Some(input) = self.gateway().links.next_input() {
            self.gateway().link_waits.observe(now, &input);
            if matches!(input, Input::Hello(..) | Input::Message(..)) {
                self.sim.spend(self.host, CLIENT_MESSAGE_MICROS);
            }
            match input {
                Input::Hello(id, edge, _, hello) => {
                    // A credential is the player's key and its roles, with spaces between them.
                    let mut words = hello.credential.split(' ');
                    let caller = Key(words.next().and_then(|key| key.parse().ok()).expect("it has a key"));
                    let claims = Claims {
                        roles: words.map(String::from).collect(),
                        values: crate::revisions::claims(),
                    }
                    .into();
                    let (caller, claimant) = self.sim.keys_of_subject(caller);
                    let admitted = Admitted {
                        caller,
                        claimant,
                        account: None,
                        is_guest: false,
                        credential: None,
                        claims,
                        edge,
                    };
                    // The simulator has no sign-in, and so no limit on the connections of an identity.
                    let places = Places { payer: Payer::Identity(caller, None), most: u32::MAX };
                    if !self.gateway().links.lacks_opening(id)
                        || self.core().screen(id, &admitted, &hello, places)
                    {
                        self.core().on_connect(now, id, admitted, *hello);
                    }
                }
                input => self.core().on_edge_input(now, input),
            }
        }
    }

    /// Each poll costs something even if it sends nothing, or a turn that polls until its time is up would never end.
    fn carry_out(&mut self, _: Moment) {
        let (host, thread, now, mut to_nodes) = (self.host, self.thread, self.sim.now, Vec::new());
        let newest_game = self.sim.newest_game;
        let GatewayThread { core, links, fitness, work_charged, .. } = self.gateway();
        let cuts = core.cut_streams().to_vec();
        fitness.observe(now, core);
        core.carry_out(links, |to, message| to_nodes.push((to, message)));
        let work = core.metrics().work_nanos / 1000;
        let uncharged = work - std::mem::replace(work_charged, work);
        self.sim.newest_game = fitness.game_version.max(newest_game);
        self.sim.spend(host, 1 + uncharged);
        let (clock, limits) = (self.sim.clock(host), self.sim.scenario.edges.limits);
        for id in cuts {
            if self.gateway().link_waits.is_on_overloaded_link(id, clock, limits) {
                zonedb_model::rare!("sim: a narrow link makes a stream late");
                self.sim.has_cut_on_narrow_link = true;
            } else if self.sim.is_too_calm_for_cuts() {
                self.sim.fail(format!("{host:?} cut a stream for overload in a calm time (S6, L4)"));
            }
        }
        for (to, mut message) in to_nodes {
            if let Message::GatewayReport(report) = &mut message {
                report.crowds.iter_mut().for_each(|crowd| crowd.clients *= self.sim.scenario.crowd_factor);
            }
            self.sim.with_hub(host, |hub, now| hub.on_thread(now, thread, to, message));
        }
    }
}

impl Sim {
    /// The keys that a player's subject may hash to, with its own last. One with an even key collides with the one before it.
    pub fn keys_to_claim(&self, own: Key) -> impl Iterator<Item = Key> {
        let other = own.0.is_multiple_of(2).then(|| Key(own.0 - 1));
        other.into_iter().chain([own]).filter(|_| self.scenario.has_subjects)
    }

    /// The key that a player's subject hashes to, and its claim. A collision begins once the other player has surely made
    /// its claim, so that each has one right key whoever comes first.
    fn keys_of_subject(&self, own: Key) -> (Key, Option<Claimant>) {
        let is_taken = |key| self.clients.iter().any(|client| client.caller == key && client.is_known);
        let mut keys = self.keys_to_claim(own).filter(|key| *key == own || is_taken(*key));
        let fingerprint = Fingerprint(u128::from(own.0).to_be_bytes());
        keys.next().map_or((own, None), |key| (key, Some(Claimant { fingerprint, second_key: keys.next() })))
    }
}
