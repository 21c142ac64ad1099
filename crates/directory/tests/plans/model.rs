//! A closed-loop model of the gateways of `workloads/whole_world.toml`, on shared hosts.
//!
//! Clients are a fluid that follows the map at the rate of hand-overs. Threads saturate, moves and new mirrors cost time, and
//! the work that a thread counts is wrong by a different factor for each kind. `journal/demand.md` says where the figures are from.

use crate::processes::threads_of;
use crate::stage::Stage;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::{Crowd, GatewayReport, Pace, Share};
use zonedb_model::{GatewayId, Rect, ShardId};

/// In seconds, like all times here.
pub const TICK: f64 = 0.072;
/// The part of its time that a thread takes without any client.
const OVERHEAD: f64 = 0.1;
const HAND_OVERS_A_SECOND: f64 = 1000.0;
/// What a thread takes for a client that arrives, for a new mirror, and for each mirrored transaction.
const ARRIVAL: Price = Price { time: 800e-6, counted: 400e-6 };
const NEW_MIRROR: Price = Price { time: 30e-3, counted: 3e-3 };
const TRANSACTION: Price = Price { time: 4e-6, counted: 0.75e-6 };
/// The part of its last value that a gateway's meter keeps after a second.
const METER_KEEPS: f64 = 0.61;

#[derive(Clone, Copy)]
struct Price {
    time: f64,
    counted: f64,
}

/// What one client of a zone takes.
#[derive(Clone, Copy)]
pub struct Kind {
    a_frame: f64,
    /// For its calls and the changes that it sees, however few frames they come in.
    a_second: f64,
    calls_a_second: f64,
    /// How many times the counted work all that is.
    undercount: f64,
}

const COUNTRY: Kind = Kind { a_frame: 5e-6, a_second: 50e-6, calls_a_second: 2.0, undercount: 1.5 };
const TOWN: Kind = Kind { a_frame: 7e-6, a_second: 130e-6, calls_a_second: 2.0, undercount: 2.2 };
const FESTIVAL: Kind = Kind { a_frame: 6e-6, a_second: 40e-6, calls_a_second: 0.17, undercount: 1.6 };
const MARCHER: Kind = Kind { a_frame: 6e-6, a_second: 170e-6, calls_a_second: 2.0, undercount: 3.0 };
/// Before play begins, a client gets a frame a second.
const WAITING: Kind = Kind { a_frame: 0.0, a_second: 40e-6, calls_a_second: 0.0, undercount: 4.0 };

#[derive(Default)]
pub struct Thread {
    clients: BTreeMap<ShardId, f64>,
    /// The seconds for which each mirror stays.
    mirrors: BTreeMap<ShardId, u32>,
    arrivals: f64,
    /// The logarithm of a slowness that comes and goes.
    noise: f64,
    /// The same for its count of work, which falls when a node is slow and fewer frames have changes.
    miscount: f64,
    pub round: f64,
    /// The part of its time that it would need at the longest tick.
    pub demand: f64,
    busy: f64,
    work: f64,
    /// The work of each zone's clients, and of its mirror.
    zone_work: BTreeMap<ShardId, (f64, f64)>,
}

pub struct Host {
    /// The part of its time that it loses on average.
    pub steal: f64,
    /// It is `None` if the host has no bursts.
    is_in_burst: Option<bool>,
}

pub struct Model {
    pub stage: Stage,
    pub threads: BTreeMap<GatewayId, Thread>,
    pub hosts: BTreeMap<GatewayId, Host>,
    /// The players of each zone, and their kind.
    zones: Vec<(f64, Kind)>,
    /// The part of them that has signed in.
    signed_in: f64,
    pub is_playing: bool,
    /// All costs are multiplied by this.
    pub dearness: f64,
    /// How widely the threads' counts of work swing.
    pub miscounting: f64,
    /// The part of its spare time that a thread with clients spends on more and shorter turns.
    pub spare_time_used: f64,
    /// Each zone's transactions in the last second.
    transactions: Vec<f64>,
    moves: f64,
    random: u64,
}

/// What some seconds were like.
#[derive(Debug)]
pub struct Figures {
    pub moves_a_player: f64,
    /// The parts of all players' seconds in which a round took over two ticks, and over a second.
    pub late: f64,
    pub very_late: f64,
    /// The mean demand of the busiest thread, over that of all.
    pub busiest: f64,
    pub mean_demand: f64,
    /// These are of the last second.
    pub mirrors_a_thread: f64,
    pub copies: f64,
}

impl Model {
    /// The hosts lose the parts of their time that those of the run did. All players sign in over 40 s.
    pub fn new(seed: u64) -> Self {
        let steals = [20, 29, 5, 4, 8, 5, 6, 6, 4, 7, 3, 1, 24, 5, 3, 6, 9, 5, 4, 4, 17, 40];
        let stage = Stage::new(50, 40, 3);
        let grid = stage.map().world.grid;
        let mut model = Self {
            stage,
            threads: BTreeMap::new(),
            hosts: BTreeMap::new(),
            zones: Vec::new(),
            signed_in: 0.0,
            is_playing: false,
            dearness: 1.1,
            miscounting: 0.5,
            spare_time_used: 0.35,
            transactions: vec![0.0; grid.zone_count()],
            moves: 0.0,
            random: seed,
        };
        for (number, steal) in (100 * seed + 1..).zip(steals) {
            model.start(number, f64::from(steal) / 100.0);
        }
        let weights = Vec::from_iter(grid.shards().map(|_| (1.0 + 1999.0 * model.draw()).powf(-0.2)));
        let all: f64 = weights.iter().sum();
        model.zones = weights.iter().map(|weight| (320_000.0 * weight / all, COUNTRY)).collect();
        let towns = (10..15).flat_map(|x| (10..14).map(move |y| (grid.shard(x, y), 2500.0, TOWN)));
        for (zone, players, kind) in towns.chain([(grid.shard(25, 30), 30_000.0, FESTIVAL)]) {
            let zone = &mut model.zones[usize::from(zone.0)];
            *zone = (zone.0 + players, kind);
        }
        model.run(3);
        for second in 1..=50 {
            model.signed_in = (f64::from(second) / 40.0).min(1.0);
            model.run(1);
        }
        model.is_playing = true;
        model
    }

    pub fn start(&mut self, number: u64, steal: f64) {
        for id in threads_of(number).take(6) {
            self.threads.insert(id, Thread::default());
            self.hosts.insert(id.process(), Host { steal, is_in_burst: Some(false) });
        }
    }

    /// Edges take its clients to their standbys within the next second.
    pub fn kill(&mut self, process: GatewayId) {
        self.threads.retain(|id, _| id.process() != process);
        self.hosts.remove(&process);
    }

    /// The process that has the most clients in this zone.
    pub fn process_in(&self, x: u16, y: u16) -> GatewayId {
        let zone = self.stage.map().world.grid.shard(x, y);
        self.stage.map().owners(zone).max_by_key(|share| share.weight).unwrap().gateway.process()
    }

    /// The process's host steadily loses this part of its time from now on.
    pub fn slow_down(&mut self, process: GatewayId, steal: f64) {
        self.hosts.insert(process, Host { steal, is_in_burst: None });
    }

    /// So many marchers come to a zone, or leave it.
    pub fn add_marchers(&mut self, x: u16, y: u16, count: f64) {
        let zone = &mut self.zones[usize::from(self.stage.map().world.grid.shard(x, y).0)];
        *zone = (zone.0 + count, MARCHER);
    }

    pub fn clients_of(&self, process: GatewayId) -> f64 {
        let threads = self.threads.iter().filter(|(id, _)| id.process() == process);
        threads.flat_map(|(_, thread)| thread.clients.values()).sum()
    }

    fn draw(&mut self) -> f64 {
        self.random =
            self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.random >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn run(&mut self, seconds: u32) -> Figures {
        let (moves, mut late, mut very_late) = (self.moves, 0.0, 0.0);
        let mut demands = BTreeMap::<_, f64>::new();
        for _ in 0..seconds {
            self.move_clients();
            self.work();
            self.stage.run(1);
            for (id, thread) in &self.threads {
                let clients: f64 = thread.clients.values().sum();
                late += if thread.round > 2.0 * TICK { clients } else { 0.0 };
                very_late += if thread.round > 1.0 { clients } else { 0.0 };
                *demands.entry(*id).or_default() += thread.demand / f64::from(seconds);
            }
        }
        let players: f64 = self.zones.iter().map(|zone| zone.0).sum();
        let mirrors = || self.threads.values().flat_map(|thread| thread.mirrors.keys());
        let mirrored: f64 = mirrors().map(|zone| self.transactions[usize::from(zone.0)]).sum();
        let mean_demand = demands.values().sum::<f64>() / demands.len() as f64;
        Figures {
            moves_a_player: (self.moves - moves) / players,
            late: late / players / f64::from(seconds),
            very_late: very_late / players / f64::from(seconds),
            busiest: demands.values().copied().fold(0.0, f64::max) / mean_demand,
            mean_demand,
            mirrors_a_thread: mirrors().count() as f64 / self.threads.len() as f64,
            copies: mirrored / self.transactions.iter().sum::<f64>(),
        }
    }

    /// The clients of a zone that each thread is to have.
    fn targets(&self, zone: ShardId) -> BTreeMap<GatewayId, f64> {
        let (map, is_up) = (self.stage.map(), |share: &Share| self.threads.contains_key(&share.gateway));
        let players = self.signed_in * self.zones[usize::from(zone.0)].0;
        let whole: f64 = map.owners(zone).map(|share| f64::from(share.weight)).sum();
        let mut targets = BTreeMap::new();
        for owner in map.owners(zone) {
            let choices = [vec![owner], map.standbys(zone).collect(), map.owners(zone).collect()];
            let mut usable =
                choices.into_iter().map(|shares| Vec::from_iter(shares.into_iter().filter(is_up)));
            let any = || vec![Share::standby(*self.threads.keys().next().unwrap())];
            let takers = usable.find(|shares| !shares.is_empty()).unwrap_or_else(any);
            for taker in &takers {
                *targets.entry(taker.gateway).or_default() +=
                    players * f64::from(owner.weight) / whole / takers.len() as f64;
            }
        }
        targets
    }

    fn move_clients(&mut self) {
        let targets = Vec::from_iter(self.stage.map().world.grid.shards().map(|zone| self.targets(zone)));
        let mut staying = vec![0.0; targets.len()];
        for (id, thread) in &mut self.threads {
            let surplus = |zone: &ShardId, clients: f64| {
                (clients - targets[usize::from(zone.0)].get(id).unwrap_or(&0.0)).max(0.0)
            };
            let astray: f64 = thread.clients.iter().map(|(zone, clients)| surplus(zone, *clients)).sum();
            // A late thread hands its clients over more slowly.
            let leaving = astray.min(HAND_OVERS_A_SECOND) / thread.round.clamp(1.0, 3.0);
            let part = if astray > 10.0 { leaving / astray } else { 1.0 };
            self.moves += part * astray;
            thread.clients.iter_mut().for_each(|(zone, clients)| *clients -= part * surplus(zone, *clients));
            thread.clients.retain(|_, clients| *clients > 1e-6);
            thread.clients.iter().for_each(|(zone, clients)| staying[usize::from(zone.0)] += clients);
        }
        for (zone, targets) in (0..).map(ShardId).zip(&targets) {
            let lack = |(id, target): (&GatewayId, &f64)| {
                (*id, (target - self.threads[id].clients.get(&zone).unwrap_or(&0.0)).max(0.0))
            };
            let lacks = Vec::from_iter(targets.iter().map(lack).filter(|(_, lack)| *lack > 1e-6));
            let coming = targets.values().sum::<f64>() - staying[usize::from(zone.0)];
            let part = coming / lacks.iter().map(|(_, lack)| lack).sum::<f64>();
            for (id, lack) in lacks.into_iter().filter(|_| coming > 1e-6) {
                let thread = self.threads.get_mut(&id).unwrap();
                *thread.clients.entry(zone).or_default() += part * lack;
                thread.arrivals += part * lack;
            }
        }
    }

    /// Each thread works for a second, and reports.
    fn work(&mut self) {
        for process in Vec::from_iter(self.hosts.keys().copied()) {
            // Bursts and lulls last five seconds on average.
            let flips = self.draw() < 0.2;
            self.hosts.get_mut(&process).unwrap().is_in_burst.iter_mut().for_each(|it| *it ^= flips);
        }
        let mut transactions = vec![0.0; self.transactions.len()];
        for id in Vec::from_iter(self.threads.keys().copied()) {
            let (push, miscount, stall) = (self.draw() - 0.5, self.draw() - 0.5, self.draw());
            let host = &self.hosts[&id.process()];
            let steal = host.steal * host.is_in_burst.map_or(1.0, |it| if it { 1.5 } else { 0.5 });
            let mut thread = self.threads.remove(&id).unwrap();
            // The deviation is about 12%, and lasts about five seconds.
            thread.noise = 0.8 * thread.noise + 0.25 * push;
            thread.miscount = 0.8 * thread.miscount + self.miscounting * miscount;
            let slowness = self.dearness * thread.noise.exp() / (1.0 - steal);
            // Now and then a thread stands still for a moment, and more often on a worse host.
            let stall = 0.4 * (1.0 - stall / (0.02 + steal / 4.0)).max(0.0);
            let mut report = self.work_on(id, &mut thread, slowness, &mut transactions);
            report.pace.edges_wait = Duration::from_secs_f64(0.01 + 0.4 * steal * thread.busy);
            report.crowds.iter_mut().for_each(|crowd| crowd.round_percent += (100.0 * stall / TICK) as u16);
            self.threads.insert(id, thread);
            self.stage.planner.on_gateway_report(self.stage.now, report);
        }
        self.transactions = transactions;
    }

    /// Returns how many mirrors are new.
    fn keep_mirrors(&self, thread: &mut Thread) -> f64 {
        let grid = self.stage.map().world.grid;
        let around = |zone: &ShardId| grid.shards_in(Rect::around(grid.area(*zone).min, grid.zone_mm));
        let needed = BTreeSet::from_iter(thread.clients.keys().flat_map(around));
        thread.mirrors.values_mut().for_each(|seconds| *seconds -= 1);
        thread.mirrors.retain(|_, seconds| *seconds > 0);
        needed.into_iter().filter(|zone| thread.mirrors.insert(*zone, 3).is_none()).count() as f64
    }

    fn work_on(&self, id: GatewayId, thread: &mut Thread, slowness: f64, made: &mut [f64]) -> GatewayReport {
        let (new_mirrors, arrivals) = (self.keep_mirrors(thread), std::mem::take(&mut thread.arrivals));
        let kind = |zone: &ShardId| if self.is_playing { self.zones[usize::from(zone.0)].1 } else { WAITING };
        let sum =
            |of: fn(Kind) -> f64| thread.clients.iter().map(|(zone, n)| n * of(kind(zone))).sum::<f64>();
        let mirrored: f64 = thread.mirrors.keys().map(|zone| self.transactions[usize::from(zone.0)]).sum();
        let fixed = slowness
            * (OVERHEAD
                + mirrored * TRANSACTION.time
                + arrivals * ARRIVAL.time
                + new_mirrors * NEW_MIRROR.time);
        let (a_round, a_second) = (slowness * sum(|it| it.a_frame), slowness * sum(|it| it.a_second));
        let clients = sum(|_| 1.0);
        // A thread with room shortens its tick.
        let part = 0.1f64.powf(((0.7 - thread.busy) / 0.3).clamp(0.0, 1.0));
        let tick = if self.is_playing { (250e-6 * clients * part).clamp(0.002, TICK) } else { TICK };
        let tick = tick.max((a_round / (0.55 - fixed - a_second).max(0.01)).min(TICK));
        // One that cannot even keep up with the changes falls ever further behind, and refuses calls.
        let spare = 1.0 - fixed - a_second;
        let steady = if spare > 0.0 { (a_round / spare).max(tick) } else { f64::MAX };
        thread.round = steady.clamp(thread.round * 0.4, thread.round + 0.3 + (-spare).max(0.0)).min(60.0);
        thread.round = thread.round.max(tick);
        thread.demand = fixed + a_second + a_round / TICK;
        let needed = fixed + a_second + a_round / thread.round;
        let used = self.spare_time_used * (clients / 500.0).min(1.0);
        let (busy, done) = ((needed + used * (1.0 - needed)).min(1.0), needed.recip().min(1.0));
        let admitted = (2.0 / thread.round).clamp(0.3, 1.0);

        let meter = |old: &mut f64, new: f64| *old = METER_KEEPS * *old + (1.0 - METER_KEEPS) * new;
        let mut work = done * (arrivals * ARRIVAL.counted + new_mirrors * NEW_MIRROR.counted);
        thread.zone_work.retain(|zone, _| thread.mirrors.contains_key(zone));
        let mut crowds = Vec::new();
        for zone in thread.mirrors.keys() {
            let (own, kind) = (thread.clients.get(zone).copied().unwrap_or(0.0), kind(zone));
            made[usize::from(zone.0)] += own * kind.calls_a_second * admitted;
            let of_clients =
                thread.miscount.exp() * done * own * (kind.a_second + kind.a_frame / thread.round)
                    / kind.undercount;
            let of_mirror = done * self.transactions[usize::from(zone.0)] * TRANSACTION.counted;
            work += of_clients + of_mirror;
            let meters = thread.zone_work.entry(*zone).or_default();
            meter(&mut meters.0, of_clients + done * own / clients.max(1.0) * arrivals * ARRIVAL.counted);
            meter(&mut meters.1, of_mirror);
            crowds.push(Crowd {
                zone: *zone,
                clients: own.round() as u32,
                work: Duration::from_secs_f64(meters.0 + meters.1),
                mirror_work: Duration::from_secs_f64(meters.1),
                round_percent: (100.0 * thread.round / TICK) as u16,
            });
        }
        meter(&mut thread.busy, busy);
        meter(&mut thread.work, work);
        let [busy, work] = [thread.busy, thread.work].map(Duration::from_secs_f64);
        Stage::gateway_report(id, Pace { busy, work, ..Pace::default() }, crowds)
    }
}
