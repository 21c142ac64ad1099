//! The simulated world, and its one loop.

use crate::absences::Absences;
use crate::agenda::{Agenda, Event, Host};
use crate::auditor::Auditor;
use crate::backup::{AGENT, SimBackup};
use crate::blackout::Blackout;
use crate::clients::Client;
use crate::clocks::{STILL_MAX, Stillness};
use crate::dice::{Dice, millis};
use crate::edges::LinkNews;
use crate::network::Network;
use crate::nodes::SimNode;
use crate::operator::Operator;
use crate::outages::Outages;
use crate::parting::Parting;
use crate::report::Options;
use crate::restore::{RESTORER, Staging};
use crate::scenario::Scenario;
use crate::servers::Server;
use crate::slow_hosts::SlowHosts;
use crate::sockets::Connection;
use crate::twins::Twin;
use rustc_hash::FxHasher;
use std::hash::Hash;
use std::mem::discriminant;
use std::time::Duration;
use zonedb_checker::Transcript;
use zonedb_format::Message;
use zonedb_model::{Moment, Timestamp};

/// The true wall clock at `Moment(0)`.
pub const EPOCH: Timestamp = Timestamp(1_800_000_000_000_000);
pub const NEVER: Moment = Moment(u64::MAX);
pub const ROUND_EVERY: Duration = millis(100);
/// A driver takes what has come in this long before it polls its core.
const TURN: Duration = Duration::from_micros(200);
/// A run that takes more events than this is going round in circles.
const EVENT_LIMIT: u64 = 20_000_000;
const SALVAGE_EVERY: Duration = Duration::from_secs(3);

/// Prints a line of the trace, if that is on.
macro_rules! trace {
    ($sim:expr, $($format:tt)*) => {
        if $sim.tracing {
            println!("{:11.3} ms  {}", $sim.now.0 as f64 / 1000.0, format_args!($($format)*));
        }
    };
}
pub(crate) use trace;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Founding,
    Stormy { until: Moment },
    Healed { since: Moment },
    Parting,
    Over,
}

pub struct Sim {
    pub scenario: Scenario,
    pub dice: Dice,
    pub now: Moment,
    /// When its processes began to start. A restored world begins where the run that it was copied from ended.
    pub began: Moment,
    pub agenda: Agenda,
    pub phase: Phase,
    pub network: Network,
    pub nodes: Vec<SimNode>,
    /// A second process with one of the nodes' ids.
    pub twin: Option<Twin>,
    /// When a twin that was awake last led each group. No gateway could reach that writer.
    pub twin_led_at: zonedb_model::FastMap<zonedb_format::replica::GroupId, Moment>,
    pub sent_kicks: crate::continuity::SentKicks,
    pub gateways: Vec<Server>,
    pub edges: Vec<Server>,
    pub connections: Vec<Connection>,
    pub clients: Vec<Client>,
    /// Of sessions that have ended.
    pub transcripts: Vec<Transcript>,
    pub operator: Operator,
    pub auditor: Auditor,
    pub commits: crate::commits::Commits,
    pub backup: SimBackup,
    pub staging: Staging,
    pub upgrade: crate::upgrades::Upgrade,
    /// The machine whose disks have lost something that has not yet been made good.
    pub harmed: Option<usize>,
    /// The replicas on other machines that were sound when that began, each with its node and the life of its process.
    pub sound_at_harm: Vec<(zonedb_format::replica::GroupId, usize, u64)>,
    pub unnoticed_rollbacks: Vec<crate::rollbacks::Rollback>,
    pub disaster: Option<crate::disasters::Disaster>,
    /// Wrong clocks have been half of some jury, so nothing is promised of transactions' times.
    pub has_left_clock_model: bool,
    pub outages: Outages,
    pub timelines: crate::timelines::Timelines,
    pub parting: Option<Parting>,
    pub absences: Absences,
    pub slow_hosts: SlowHosts,
    pub blackout: Blackout,
    /// The version of the newest game that any gateway has had, even one that has since stopped.
    pub newest_game: u64,
    /// The end of the latest fault that has made a gateway or an edge too slow for its work.
    pub overloaded_until: Option<Moment>,
    /// A stream has been cut while its own link was overloaded. That excuses no other cut.
    pub has_cut_on_narrow_link: bool,
    pub faults: u64,
    pub events: u64,
    pub healing_took: Duration,
    /// When the cluster first came to rest after its faults.
    pub first_rest: Option<Moment>,
    pub digest: FxHasher,
    pub failure: Option<String>,
    pub tracing: bool,
}

/// What nodes, gateways and edges have in common.
#[derive(Default)]
pub struct Process {
    /// How often it has started.
    pub life: u64,
    pub down_until: Moment,
    /// While it is paused: until when, and what has come for it meanwhile.
    pub pause: Option<(Moment, Vec<Event>)>,
    /// When it is next polled. Any other `Wake` is stale.
    pub wake: Moment,
    /// What its steady clock reads at `Moment(0)`.
    pub origin: u64,
    pub skew_micros: i64,
    /// Its steady clock has stood still since then.
    pub still: Option<(Moment, Stillness)>,
    /// Until then it is short of CPU, and each of its turns comes this much late.
    pub starved: (Moment, Duration),
    /// Until then all its work takes this many times as long.
    pub slowed: (Moment, u32),
    /// Its last turn, and the sleep after it, end then.
    pub busy_until: Moment,
    /// When its latest start, pause or shortage of CPU ends.
    pub troubled_until: Moment,
}

impl Process {
    pub fn steady(&self, now: Moment) -> Moment {
        Moment(self.still.map_or(now.max(self.busy_until), |(since, _)| since).0 + self.origin)
    }

    pub fn wall(&self, now: Moment) -> Timestamp {
        Timestamp((EPOCH.0 + now.max(self.busy_until).0).saturating_add_signed(self.skew_micros))
    }

    /// The earliest moment at which it can begin a turn.
    fn next_free(&self, now: Moment) -> Moment {
        now.max(self.busy_until) + if now < self.starved.0 { self.starved.1 } else { Duration::ZERO }
    }

    pub fn start(&mut self, dice: &mut Dice) {
        self.life += 1;
        (self.busy_until, self.still) = (Moment(0), None);
        (self.wake, self.origin) = (NEVER, STILL_MAX.as_micros() as u64 + dice.roll(0..1 << 36));
    }
}

impl Sim {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed);
        let mut scenario = Scenario {
            has_subjects: options.subjects,
            ..Scenario::draw(&mut dice, options.churn, options.focus)
        };
        if options.long_rounds {
            (scenario.cpu.shortest_round, scenario.cpu.shortest_tick) = crate::cpu::LONG_ROUND_AND_TICK;
        }
        Self::of(scenario, dice, options.trace)
    }

    pub fn of(scenario: Scenario, mut dice: Dice, tracing: bool) -> Self {
        Self {
            began: Moment(0),
            backup: SimBackup::default(),
            staging: Staging::default(),
            upgrade: Default::default(),
            now: Moment(0),
            agenda: Agenda::default(),
            phase: Phase::Founding,
            network: Network { loses_kicks: scenario.loses_kicks, ..Network::default() },
            nodes: scenario.machines.iter().map(|_| SimNode::default()).collect(),
            gateways: (0..scenario.gateways).map(|_| Server::default()).collect(),
            edges: (0..scenario.edges.processes).map(|_| Server::default()).collect(),
            twin: None,
            twin_led_at: Default::default(),
            sent_kicks: Default::default(),
            connections: Vec::new(),
            clients: Vec::new(),
            transcripts: Vec::new(),
            operator: Operator::new(&scenario, &mut dice),
            auditor: Auditor::new(&scenario),
            commits: Default::default(),
            harmed: None,
            sound_at_harm: Vec::new(),
            unnoticed_rollbacks: Vec::new(),
            disaster: None,
            has_left_clock_model: false,
            outages: Outages::default(),
            timelines: Default::default(),
            parting: None,
            absences: Absences::default(),
            slow_hosts: SlowHosts::default(),
            blackout: Blackout::default(),
            newest_game: 1,
            overloaded_until: None,
            has_cut_on_narrow_link: false,
            faults: 0,
            events: 0,
            healing_took: Duration::ZERO,
            first_rest: None,
            digest: FxHasher::default(),
            failure: None,
            tracing,
            scenario,
            dice,
        }
    }

    pub fn run(&mut self) {
        trace!(self, "{:?}", self.scenario);
        for host in [self.servers(), self.edge_hosts()].concat() {
            let is_late = matches!(host, Host::Node(index) if index >= self.scenario.founders);
            let at = self.now + self.dice.up_to(if is_late { self.scenario.stormy_for } else { millis(50) });
            self.process(host).down_until = at;
            self.agenda.add(at, Event::Start(host));
        }
        self.agenda.add(self.now + ROUND_EVERY, Event::Round);
        self.agenda.add(self.now + self.dice.up_to(3 * ROUND_EVERY), Event::DrawFault);
        let (mut salvage_at, mut salvaged) = (self.now, Ok(()));
        while self.phase != Phase::Over {
            self.step();
            if self.now >= salvage_at && salvaged.is_ok() {
                salvage_at = self.now + SALVAGE_EVERY;
                salvaged =
                    self.check_salvage().map_err(|why| format!("salvaged at {:?}, {why} (B1)", self.now));
            }
        }
        // Any other failure is nearer to the cause.
        self.failure = self.failure.take().or(salvaged.err());
    }

    /// Handles the next event.
    pub fn step(&mut self) {
        let (at, event) = self.agenda.pop();
        self.now = at;
        self.events += 1;
        (at, discriminant(&event)).hash(&mut self.digest);
        match self.backlog_for(&event) {
            Some(backlog) => backlog.push(event),
            None => self.handle(event),
        }
        if self.events > EVENT_LIMIT {
            self.fail(format!("the run took more than {EVENT_LIMIT} events"));
        }
    }

    /// The process whose input an event is.
    fn receiver(&self, event: &Event) -> Option<Host> {
        Some(match *event {
            Event::Deliver { to: Host::Operator, .. } => return None,
            Event::Deliver { to: host, .. } | Event::LinkBroken { to: host, .. } | Event::Wake(host) => host,
            Event::Sync { node, .. } | Event::Checkpoint { node, .. } => Host::Node(node),
            Event::Up(connection, _) => self.connections[connection].server,
            _ => return None,
        })
    }

    fn backlog_for(&mut self, event: &Event) -> Option<&mut Vec<Event>> {
        let host = self.receiver(event)?;
        self.process(host).pause.as_mut().map(|(_, backlog)| backlog)
    }

    pub fn pause(&mut self, host: Host, until: Moment) {
        let (end, _) = self.process(host).pause.get_or_insert_default();
        *end = until.max(*end);
        self.note_trouble(host, until);
        self.agenda.add(until, Event::Resume(host));
    }

    pub fn note_trouble(&mut self, host: Host, until: Moment) {
        let process = self.process(host);
        process.troubled_until = process.troubled_until.max(until);
    }

    fn resume(&mut self, host: Host, now: Moment) {
        let ended = self.process(host).pause.take_if(|(until, _)| *until <= now);
        if ended.is_some() {
            self.process(host).move_again(now);
        }
        ended.into_iter().flat_map(|(_, backlog)| backlog).for_each(|event| self.handle(event));
    }

    fn handle(&mut self, event: Event) {
        self.as_release_of(self.receiver(&event), |sim| {
            if !sim.shuts_out(&event) {
                sim.dispatch(event);
            }
        });
    }

    fn dispatch(&mut self, event: Event) {
        if !matches!(
            event,
            Event::Wake(_) | Event::WakeClient(_) | Event::WakeTwin | Event::Act(_) | Event::Round
        ) {
            trace!(self, "{event}");
        }
        let now = self.now;
        match event {
            Event::Deliver { to, addressee, .. } if self.host_of(addressee) != Some(to) => {}
            Event::Deliver { to: Host::Node(index), from, message, .. } => {
                self.tell_node(index, from, *message)
            }
            Event::Deliver { to: to @ (Host::Gateway(_) | Host::Edge(_)), from, message, .. } => {
                match *message {
                    Message::Edge(message) => self.on_link_news(to, LinkNews::Message(message)),
                    message => self.with_hub(to, |hub, now| hub.on_message(now, from, message)),
                }
            }
            Event::LinkBroken { to, process } => self.on_link_news(to, LinkNews::Broken(process)),
            Event::Deliver { addressee: AGENT, from, message, .. } => self.tell_agent(from, *message),
            Event::Deliver { addressee: RESTORER, message, .. } => self.tell_restorer(*message),
            Event::WakeAgent => self.wake_agent(),
            Event::Deliver { to: Host::Operator, from, message, .. } => self.tell_operator(from, *message),
            Event::Wake(host) if self.process(host).wake > now => {}
            Event::Wake(Host::Node(index)) => self.poll_node(index),
            Event::Wake(host @ (Host::Gateway(_) | Host::Edge(_))) => self.poll_server(host),
            Event::Resume(host) => self.resume(host, now),
            Event::Start(host) if self.process(host).down_until > now => {}
            Event::Start(Host::Node(index)) => self.start_node(index),
            Event::Start(host @ (Host::Gateway(_) | Host::Edge(_))) => self.start_server(host),
            Event::Wake(Host::Operator) | Event::Start(Host::Operator) => unreachable!("it is no process"),
            Event::Sync { node, life } if life == self.nodes[node].process.life => self.finish_sync(node),
            Event::Checkpoint { node, life } if life == self.nodes[node].process.life => {
                self.finish_job(node)
            }
            Event::Sync { .. } | Event::Checkpoint { .. } => {}
            Event::Up(connection, upward) => self.on_upward(connection, *upward),
            Event::Down(connection, downward) => self.on_downward(connection, downward),
            Event::WakeClient(index) => self.wake_client(index),
            Event::WakeTwin => self.wake_twin(),
            Event::Act(index) => self.act(index),
            Event::DrawFault => self.draw_fault(),
            Event::DrawEdgeFault => self.draw_edge_fault(),
            Event::Strike(fault) => self.strike(*fault),
            Event::Round => {
                self.agenda.add(now + ROUND_EVERY, Event::Round);
                self.operate();
                self.audit();
                self.look_after_backup();
                self.look_after_upgrade();
                self.look_after_harm();
                self.look_after_clocks();
                SlowHosts::tend(self);
                Blackout::tend(self);
                self.check_silences();
                self.advance_phase();
            }
        }
    }

    /// The nodes and the gateways.
    pub fn servers(&self) -> Vec<Host> {
        (0..self.nodes.len()).map(Host::Node).chain((0..self.gateways.len()).map(Host::Gateway)).collect()
    }

    pub fn process(&mut self, host: Host) -> &mut Process {
        match host {
            Host::Node(index) => &mut self.nodes[index].process,
            Host::Gateway(_) | Host::Edge(_) => &mut self.server_mut(host).process,
            Host::Operator => unreachable!("it is no process"),
        }
    }

    /// After an input.
    pub fn poll_soon(&mut self, host: Host) {
        let now = self.now;
        let soonest = self.process(host).next_free(now);
        if self.process(host).wake > soonest + TURN {
            let at = soonest + self.dice.up_to(TURN);
            self.process(host).wake = at;
            self.agenda.add(at, Event::Wake(host));
        }
    }

    /// After a poll, which has asked for the next at `wanted` by the process's own clock.
    pub fn poll_again(&mut self, host: Host, wanted: Moment) {
        let now = self.now;
        let process = self.process(host);
        let soonest = process.next_free(now) + TURN / 10;
        let at = Moment(wanted.0.saturating_sub(process.origin)).max(soonest);
        process.wake = at;
        self.agenda.add(at, Event::Wake(host));
    }

    /// Keeps a process that has stopped down until then, or for as long as it was to be anyway.
    pub fn start_at(&mut self, host: Host, at: Moment) {
        let process = self.process(host);
        (process.down_until, process.pause) = (process.down_until.max(at), None);
        self.agenda.add(at, Event::Start(host));
    }

    /// Ends the run. The first reason stands.
    pub fn fail(&mut self, why: String) {
        let why = format!("at {} ms, {why}", self.now.0 / 1000);
        self.failure.get_or_insert(why);
        self.phase = Phase::Over;
        self.trace_replicas();
    }

    /// Ends a trace with what each node waits for.
    fn trace_replicas(&self) {
        let cores =
            self.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.core.as_ref()?)));
        for (index, core) in cores {
            let (is_ready, has_time) = (core.is_ready(), core.is_time_confirmed());
            trace!(
                self,
                "End: Node({index}) ready {is_ready}, time confirmed {has_time}, stalls {:?}",
                core.stalls()
            );
            for log in core.logs() {
                trace!(self, "End: Node({index}) {log}");
            }
        }
    }
}
