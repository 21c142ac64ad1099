//! Which fault strikes next, whom, and for how long. `strikes` carries them out.

use crate::agenda::{Event, Host};
use crate::clocks::Stillness;
use crate::dice::millis;
use crate::disk::Harm;
use crate::game::Edition;
use crate::network::Weather;
use crate::sequences::Sequence;
use crate::sim::Sim;
use crate::twins::Replacement;
use std::time::Duration;
use zonedb_model::ShardId;

macro_rules! kinds {
    ($($(#[$doc:meta])* $kind:ident: $weight:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Kind {
            $($(#[$doc])* $kind,)*
        }

        impl Kind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            pub fn weight(self) -> u32 {
                match self {
                    $(Self::$kind => $weight,)*
                }
            }
        }
    };
}

kinds! {
    Crash: 8,
    /// A crash at the worst moment: with messages sent and writes unsynced.
    Doom: 5,
    Blackout: 2,
    Restart: 3,
    Pause: 5,
    Starve: 3,
    /// A server's work takes hundreds of times as long, so that its load controllers must shed load.
    Overload: 5,
    /// A node sleeps through its writers' replacement, and wakes to hear everything but that.
    Usurp: 4,
    /// A node is away for so long that its replicas are rebuilt, and comes back in the middle of that.
    Vanish: 1,
    HarmDisk: 8,
    /// The schedule in which plain Raft loses committed calls to one rolled-back disk.
    Amnesia: 3,
    /// The disks of two machines are emptied, copied or rolled back together.
    Disaster: 3,
    /// A frozen node is replaced by another process with its id, and then wakes.
    Twin: 4,
    Destroy: 1,
    /// A running node is told that a checkpoint is damaged.
    Scrub: 2,
    /// A node stops, and its log is replaced by one written from its memory.
    RewriteLog: 2,
    FullDisk: 3,
    /// A disk is nearly full, so its node takes no new entries.
    CrampedDisk: 2,
    SlowDisk: 3,
    Isolate: 6,
    Partition: 4,
    /// Holds back one link, which is how feeds get far apart.
    StallLink: 8,
    SlowLink: 4,
    /// One shard's feeds lag behind the others'.
    HoldFeed: 8,
    /// Rows and row messages stay in transit, or unreleased, while the rest goes on.
    LoseMail: 5,
    Weather: 5,
    JumpClock: 4,
    Drain: 3,
    Publish: 1,
    /// Only runs that have a `Bulk` draw this.
    LargeCalls: 0,
    ClearDeadLetters: 4,
    Client: 25,
    /// One link between a node and another server is cut for seconds.
    CutLink: 3,
    /// A server runs for a twentieth of each quarter of a second, as under a processor quota.
    Throttle: 1,
    /// All that a server sends is late, for long enough that its work must move.
    LastingSlowLink: 1,
    /// A node restarts in order while another is away. Only `Focus::Stops` draws this.
    OrderlyStop: 0,
    /// A machine is away for long enough to be demoted, and others fail meanwhile or after its return. Only `Focus::Demotions` draws this.
    LongAbsence: 0,
    /// One of `sequences.rs`. Only `Focus::Healing` draws this.
    Sequence: 0,
}

impl Kind {
    /// The faults that leave every server running and in touch with some others.
    pub const GREY: [Self; 3] = [Self::CutLink, Self::Throttle, Self::LastingSlowLink];

    pub fn may_restart_a_node(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Crash | Doom | Blackout | Restart | RewriteLog | HarmDisk | Amnesia | Disaster | Twin | FullDisk
        )
    }
}

#[derive(Debug)]
pub struct Fault {
    pub what: What,
    pub lasts: Duration,
}

#[derive(Debug)]
pub enum What {
    /// `silently` is a loss of power.
    Crash {
        hosts: Vec<Host>,
        silently: bool,
    },
    Doom(usize),
    Restart(Host),
    Pause(Host),
    PauseThread(Host),
    Starve(Host, Duration),
    /// Its work takes this many times as long.
    Overload(Host, u32),
    /// Two machines go at once.
    Outage {
        machines: [usize; 2],
    },
    /// Every node restarts, and those of one machine are late.
    RestartWithout {
        machine: usize,
    },
    CopyDisks,
    /// The nodes of each of these two share a machine.
    HarmDisks(Vec<usize>, Harm),
    Destroy(Vec<usize>),
    Disaster {
        machines: [usize; 2],
    },
    Replace(Replacement),
    Scrub(usize, ShardId),
    RewriteLog(usize),
    FullDisk(usize),
    CrampedDisk(usize),
    SlowDisk(usize, Duration),
    /// What is sent on these links is lost.
    Cut(Vec<(Host, Host)>),
    /// What is sent on these links comes when the fault ends.
    Stall(Vec<(Host, Host)>),
    Slow(Vec<(Host, Host)>, Duration),
    Weather(Weather),
    /// Weather for the packets between edges and gateways alone.
    EdgeWeather(Weather),
    /// The connection between an edge and a gateway is reset.
    BreakLink(Host, Host),
    HoldFeed(ShardId),
    /// What other nodes send these nodes of the shared tables comes when the fault ends.
    HoldCopies(Vec<usize>),
    /// The envelopes or acknowledgements that this shard sends are lost.
    LoseMail(ShardId),
    /// What other replicas of its groups tell this node is lost.
    LoseReplicaMessages(usize),
    /// Whatever gateways report to nodes is lost.
    LoseReports,
    /// The node is sent no entries, but still answers inquiries and votes.
    Lag(usize),
    /// These nodes' wall clocks are so many microseconds ahead from now on.
    SetClocks(Vec<usize>, i64),
    /// These nodes' machines are paused or suspended.
    StandStill(Vec<usize>, Stillness),
    Drain(usize),
    Publish,
    ClearDeadLetters(ShardId),
    Client(usize, Mishap),
}

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// Both ends see the socket close.
    Reset,
    /// Only the client does.
    HalfOpen,
    /// Neither does.
    BlackHole,
    /// What it sends is held up, and arrives after it has connected again.
    LateUplink,
    Deaf,
    Trickle,
    Away,
    Rewind,
    LoseToken,
    ForgeToken,
    NewSession,
    /// It makes dozens of calls at once.
    Flood,
    /// It makes a burst of calls that write, move and delete large rows.
    LargeCalls,
}

/// The first few delay a client without its transcript showing why.
const UNTIMELY_MISHAPS: usize = 4;
const MISHAPS: [Mishap; 11] = {
    use Mishap::*;
    [Reset, HalfOpen, BlackHole, LateUplink, Deaf, Trickle, Away, Rewind, LoseToken, ForgeToken, NewSession]
};

const THROTTLE_PERIOD: Duration = Duration::from_millis(250);
const THROTTLED_FOR: Duration = Duration::from_micros(237_500);

pub const HARMS: [Harm; 5] =
    [Harm::Wipe, Harm::RollBack, Harm::RollBack, Harm::CorruptLog, Harm::CorruptCheckpoint];

pub fn links(from: &[Host], to: &[Host]) -> Vec<(Host, Host)> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

impl Sim {
    pub fn draw_fault(&mut self) {
        if self.storm_ends().is_some() {
            let kind = self.dice.weighted(&self.scenario.faults);
            let lasts = match kind {
                Kind::Vanish => self.scenario.repair_after + self.dice.span(1_500, 6_000),
                Kind::Overload => self.dice.span(500, 8_000),
                Kind::CutLink | Kind::LastingSlowLink => self.dice.span(1_000, 12_000),
                Kind::Throttle => THROTTLED_FOR,
                _ => self.draw_length(),
            };
            let (what, lasts) = match kind {
                Kind::Twin => self.draw_waking_twin(),
                Kind::OrderlyStop => self.draw_orderly_stop(),
                Kind::LongAbsence => self.draw_long_absence(),
                _ => (self.draw_what(kind), lasts),
            };
            self.schedule(Duration::ZERO, what, lasts);
            // Faults come in clusters, since a second that strikes during the recovery from a first finds the most.
            let gap = if self.dice.chance(0.3) { millis(100) } else { self.scenario.fault_gap * 14 / 5 };
            self.agenda.add(self.now + self.dice.up_to(gap), Event::DrawFault);
        }
    }

    pub fn draw_length(&mut self) -> Duration {
        if self.dice.chance(0.1) { self.dice.span(2_000, 15_000) } else { self.dice.span(20, 2_500) }
    }

    pub fn schedule(&mut self, after: Duration, what: What, lasts: Duration) {
        self.agenda.add(self.now + after, Event::Strike(Box::new(Fault { what, lasts })));
    }

    pub fn draw_what(&mut self, kind: Kind) -> What {
        let (servers, mut edges, dice) = (self.servers(), self.edge_hosts(), &mut self.dice);
        // Edges have a network of their own, which half of the others' faults leave alone.
        if dice.chance(0.5) {
            edges.clear();
        }
        let (host, node) = (dice.pick(&servers), dice.roll(0..self.nodes.len()));
        let shard = ShardId(dice.roll(0..self.scenario.grid.zone_count() as u16));
        let is_shared = self.scenario.edition == Edition::Sharing && dice.chance(0.5);
        let shard = if is_shared { self.scenario.grid.shared_shard() } else { shard };
        let machine = self.scenario.machines[node];
        let others: Vec<_> = servers.iter().chain(&edges).copied().filter(|&other| other != host).collect();
        match kind {
            Kind::Crash if matches!(host, Host::Gateway(_)) => {
                What::Crash { hosts: vec![host], silently: dice.chance(0.5) }
            }
            Kind::Crash => {
                let hosts = self.scenario.nodes_on(machine).into_iter().map(Host::Node).collect();
                What::Crash { hosts, silently: dice.chance(0.5) }
            }
            Kind::Doom => What::Doom(node),
            Kind::Blackout => {
                let spares_gateways = dice.chance(0.5);
                let hosts = servers
                    .into_iter()
                    .chain(edges)
                    .filter(|host| matches!(host, Host::Node(_)) || !spares_gateways);
                What::Crash { hosts: hosts.collect(), silently: true }
            }
            Kind::Restart => What::Restart(host),
            Kind::Usurp => self.draw_usurpation(node),
            Kind::Vanish if self.scenario.is_unattended || dice.chance(0.5) => What::Pause(Host::Node(node)),
            Kind::Vanish => What::Crash { hosts: vec![Host::Node(node)], silently: true },
            Kind::Pause => What::Pause(host),
            Kind::Starve => What::Starve(host, millis(dice.pick(&[3, 30, 150, 600]))),
            Kind::Overload if self.scenario.overloads_gateways => {
                let gateway = Host::Gateway(dice.roll(0..self.gateways.len()));
                self.draw_overload(gateway)
            }
            Kind::Overload => self.draw_overload(host),
            Kind::HarmDisk => What::HarmDisks(self.scenario.nodes_on(machine), dice.pick(&HARMS)),
            Kind::OrderlyStop => self.draw_orderly_stop().0,
            Kind::LongAbsence => self.draw_long_absence().0,
            Kind::Sequence => {
                let Sequence(faults) = Sequence::draw(dice, &self.scenario);
                faults.into_iter().for_each(|(after, what, lasts)| self.schedule(after, what, lasts));
                What::CopyDisks
            }
            Kind::Amnesia => self.draw_amnesia(),
            Kind::Disaster => self.draw_disaster(),
            Kind::Twin => What::Replace(self.draw_replacement(node)),
            Kind::Destroy => What::Destroy(self.scenario.nodes_on(machine)),
            Kind::FullDisk => What::FullDisk(node),
            Kind::CrampedDisk => What::CrampedDisk(node),
            Kind::SlowDisk => What::SlowDisk(node, dice.span(20, 1_500)),
            Kind::Isolate => self.divide(&[host], &others),
            Kind::CutLink => self.divide(&[host], &[Host::Node(node)]),
            Kind::Throttle => {
                let periods = dice.roll(4..24);
                // A stream may already be a second behind.
                if THROTTLE_PERIOD * periods + millis(1_000) >= zonedb_protocol::STREAM_LATE_AFTER {
                    self.note_overload(host, self.now + THROTTLE_PERIOD * periods);
                }
                for period in 1..periods {
                    self.schedule(THROTTLE_PERIOD * period, What::Pause(host), THROTTLED_FOR);
                }
                What::Pause(host)
            }
            Kind::Partition => {
                let (one, other): (Vec<_>, Vec<_>) =
                    servers.iter().chain(&edges).partition(|_| dice.chance(0.5));
                self.divide(&one, &other)
            }
            Kind::StallLink => What::Stall(vec![(Host::Node(node), host)]),
            Kind::HoldFeed if self.scenario.has_stale_copies => self.draw_stale_copies(node),
            Kind::HoldFeed => What::HoldFeed(shard),
            Kind::LoseMail => What::LoseMail(shard),
            Kind::SlowLink | Kind::LastingSlowLink => What::Slow(links(&[host], &others), dice.span(5, 400)),
            Kind::Weather => What::Weather(Weather {
                loss: dice.pick(&[0.0, 0.01, 0.1, 0.3]),
                doubling: dice.pick(&[0.0, 0.02, 0.2]),
                straying: dice.pick(&[0.0, 0.02, 0.3]),
                detour: dice.span(2, 4_000),
            }),
            Kind::JumpClock => self.draw_clock_fault(node),
            Kind::Drain => What::Drain(node),
            Kind::RewriteLog => What::RewriteLog(node),
            Kind::Scrub => What::Scrub(node, shard),
            Kind::ClearDeadLetters => What::ClearDeadLetters(shard),
            Kind::Publish => What::Publish,
            Kind::LargeCalls => What::Client(dice.roll(0..self.scenario.clients), Mishap::LargeCalls),
            Kind::Client => {
                let mishaps = if self.scenario.is_timed { &MISHAPS[UNTIMELY_MISHAPS..] } else { &MISHAPS };
                What::Client(dice.roll(0..self.scenario.clients), dice.pick(mishaps))
            }
        }
    }

    /// Keeps two sides apart, both ways or one.
    pub fn divide(&mut self, one: &[Host], other: &[Host]) -> What {
        let (out, back) = (links(one, other), links(other, one));
        let links = match self.dice.roll(0..4) {
            0 => out,
            1 => back,
            _ => [out, back].concat(),
        };
        if self.dice.chance(0.7) { What::Cut(links) } else { What::Stall(links) }
    }

    /// Half of the overloads coincide with two floods of calls, so that requests arrive while a backlog is old.
    pub fn draw_overload(&mut self, host: Host) -> What {
        for _ in 0..self.dice.pick(&[0, 2]) {
            let (after, client) = (self.dice.up_to(millis(500)), self.dice.roll(0..self.scenario.clients));
            self.schedule(after, What::Client(client, Mishap::Flood), Duration::ZERO);
        }
        What::Overload(host, self.dice.pick(&[100, 400, 1_500, 4_000]))
    }

    /// All other nodes' copies of the shared tables fall behind, and then they must take over this node's zones.
    fn draw_stale_copies(&mut self, node: usize) -> What {
        let others = (0..self.nodes.len()).filter(|other| *other != node).collect();
        let (after, lasts) = (self.dice.span(300, 1_000), self.dice.span(2_000, 6_000));
        self.schedule(Duration::ZERO, What::HoldCopies(others), lasts);
        self.schedule(after, What::Restart(Host::Node(node)), lasts);
        What::HoldFeed(self.scenario.grid.shared_shard())
    }

    fn draw_usurpation(&mut self, node: usize) -> What {
        let asleep = self.dice.span(800, 2_000);
        self.schedule(Duration::ZERO, What::LoseReplicaMessages(node), asleep + millis(1_500));
        self.schedule(Duration::ZERO, What::Pause(Host::Node(node)), asleep);
        What::LoseReplicaMessages(node)
    }

    /// One node is cut off while two others commit. Then one of those forgets, and the other dies.
    fn draw_amnesia(&mut self) -> What {
        let count = self.scenario.founders;
        let first = self.dice.roll(0..count);
        let [absent, forgetful, dying] = [0, 1, 2].map(|step| (first + step) % count);
        let (lasts, servers, absent) = (self.dice.span(200, 1_500), self.servers(), [Host::Node(absent)]);
        self.schedule(
            Duration::ZERO,
            What::Cut([links(&absent, &servers), links(&servers, &absent)].concat()),
            lasts,
        );
        let nodes = self.scenario.nodes_on(self.scenario.machines[forgetful]);
        self.schedule(lasts, What::HarmDisks(nodes, Harm::RollBackToLastCopy), millis(10));
        let away = self.dice.span(1_000, 3_000);
        self.schedule(lasts, What::Crash { hosts: vec![Host::Node(dying)], silently: true }, away);
        What::CopyDisks
    }
}
