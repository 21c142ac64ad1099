//! How large a share of the load each gateway thread is given.
//!
//! A thread's capacity is its *speed*: the work that it counts in a second at work, over that of the quicker threads. That
//! covers a slow host, and also work that is counted too low, so equal fills of the capacities mean equally busy threads.
//! A capacity falls to the usual speed of the last seconds, and rises only to the worst of a longer time. So it settles at
//! what a thread can do in its bad spells. See `journal/demand.md`.
//!
//! A thread also *lags* if its edges or its nodes are slow to reach it. Its capacity then halves until that ends.

use super::loads::demand;
use crate::capacity::{Capacity, LONGEST_REST, median};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use zonedb_format::map::{GatewayCapacities, GatewayReport};
use zonedb_format::operator::Weight;
use zonedb_health::Norm;
use zonedb_model::{GatewayId, Moment, rare};

/// A capacity changes by no smaller a ratio.
const STEP: f64 = 0.92;
/// A thread that is not `FULL` keeps its capacity down to this part of the speed for which that stands.
const ALIKE: f64 = 0.75;
/// No measured speed gives less. A thread that still lags at this capacity gets nothing.
const LEAST: f64 = 0.2;
/// Shares of a thread's time. Below `IDLE` its load explains no delay, below `BUSY` its speed does no harm, and from `FULL`
/// on any burst makes it late.
const IDLE: f64 = 0.25;
const BUSY: f64 = 0.4;
const FULL: f64 = 0.8;
/// What a capacity is multiplied by while its thread is idle.
const GROWTH: f64 = 1.5;
/// A speed is the median of this long, which is over twice as long as one stall shows in a `Pace`.
const SPEED_OVER: Duration = Duration::from_secs(7);
/// A lag must show in two reports. That of a slow thread must outlast the relief that its speed brings it.
const LAG_LASTS: Duration = Duration::from_millis(1400);
const SLOW_LAG_LASTS: Duration = Duration::from_secs(15);
/// A wave of resumes makes one thread lag while the others of its process do not, and must be over first.
const LONE_LAG_LASTS: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Capacities(BTreeMap<GatewayId, Thread>);

struct Thread {
    capacity: Capacity,
    /// Its recent speeds, with the latest last.
    speeds: VecDeque<(Moment, f64)>,
    lags_since: Option<Moment>,
}

/// What one thread's report says.
struct Vitals {
    id: GatewayId,
    /// The share of its time that it would need for a frame every tick. It is above 1 if the thread is overloaded.
    need: f64,
    /// The time by the clock for each unit of counted work.
    cost: Option<f64>,
    /// Whether it lags, and whether all the threads of its process do.
    lags: bool,
    process_lags: bool,
}

fn vitals(serving: &[&GatewayReport]) -> Vec<Vitals> {
    let mut quickest = BTreeMap::<_, [Duration; 2]>::new();
    for GatewayReport { id, pace, .. } in serving {
        let delays = quickest.entry(id.process()).or_insert([Duration::MAX; 2]);
        *delays = [delays[0].min(pace.edges_wait), delays[1].min(pace.node_round_trip)];
    }
    let norms = [0, 1].map(|link| Norm::of(quickest.values().map(|delays| delays[link])));
    let vitals = |GatewayReport { id, pace, crowds, .. }: &GatewayReport| {
        let done: f64 = crowds.iter().map(|it| it.work.as_secs_f64()).sum();
        let wanted: f64 = crowds.iter().map(|it| demand(it) + it.mirror_work.as_secs_f64()).sum();
        let process_lags =
            norms.iter().zip(quickest[&id.process()]).any(|(norm, it)| norm.is_exceeded_by(it));
        Vitals {
            id: *id,
            need: pace.busy.as_secs_f64() * if done > 0.0 { (wanted / done).max(1.0) } else { 1.0 },
            cost: (!pace.work.is_zero() && !pace.busy.is_zero())
                .then(|| pace.busy.div_duration_f64(pace.work)),
            lags: process_lags || norms[0].is_exceeded_by(pace.edges_wait),
            process_lags,
        }
    };
    serving.iter().copied().map(vitals).collect()
}

/// What a thread is compared with.
struct Usual {
    /// That of the quickest quarter of the threads.
    cost: Option<f64>,
    need: f64,
    /// Whether the threads that do not lag could take the load of all.
    has_room: bool,
}

impl Capacities {
    /// Takes on what an earlier writer of the directory had found.
    pub fn recall(now: Moment, lowered: &GatewayCapacities) -> Self {
        Self(lowered.threads.iter().map(|(id, weight)| (*id, Thread::new(now, weight.part()))).collect())
    }

    pub fn lowered(&self) -> GatewayCapacities {
        let lowered = self.0.keys().filter(|id| self.of(**id) < 1.0);
        GatewayCapacities { threads: lowered.map(|id| (*id, Weight::of_part(self.of(*id)))).collect() }
    }

    /// From 0 to 1.
    pub fn of(&self, thread: GatewayId) -> f64 {
        self.0.get(&thread).map_or(1.0, |it| it.capacity.value())
    }

    /// Some thread that serves always has a capacity above 0. `serving` is in order.
    pub fn update(&mut self, now: Moment, serving: &[&GatewayReport]) -> Verdict {
        // A thread that misses a few reports is no faster for it.
        let is_serving = |id| serving.binary_search_by_key(&id, |report| report.id).is_ok();
        self.0.retain(|id, it| is_serving(*id) || now - it.capacity.changed_at() < LONGEST_REST);
        let all = vitals(serving);
        let usual = self.usual(&all);
        let processes = BTreeSet::from_iter(all.iter().map(|it| it.id.process())).len();
        let emptied_max = (all.len() * (processes / 3).max(1) / processes.max(2)).min(all.len() - 1);
        let mut emptied = all.iter().filter(|it| self.of(it.id) == 0.0).count();
        let mut has_changed = false;
        // The threads of a process that lags are emptied together.
        for vitals in &all {
            let thread = self.0.entry(vitals.id).or_insert_with(|| Thread::new(now, 1.0));
            let before = thread.capacity.value();
            if before == 0.0 && emptied > emptied_max {
                rare!("an emptied gateway is needed again");
                thread.capacity.set(now, LEAST);
            } else {
                thread.update(now, vitals, &usual, emptied < emptied_max);
            }
            let after = thread.capacity.value();
            if after != before {
                rare!("a gateway's capacity changes");
                emptied = emptied + usize::from(after == 0.0) - usize::from(before == 0.0);
                has_changed = true;
            }
        }
        Verdict { has_changed, is_busy: usual.need >= BUSY }
    }

    fn usual(&self, all: &[Vitals]) -> Usual {
        let in_use = || all.iter().filter(|it| self.of(it.id) > 0.0);
        let mut costs = Vec::from_iter(in_use().filter_map(|it| it.cost));
        costs.sort_by(f64::total_cmp);
        let prompt = Vec::from_iter(in_use().filter(|it| !it.lags).map(|it| it.need));
        let need_of_all = prompt.iter().sum::<f64>() * in_use().count() as f64 / prompt.len() as f64;
        Usual {
            cost: costs.get(costs.len().saturating_sub(1) / 4).copied(),
            need: median(in_use().map(|it| it.need)).unwrap_or(0.0),
            has_room: need_of_all < 0.9 * prompt.len() as f64,
        }
    }
}

/// What an update has found.
#[derive(Clone, Copy)]
pub struct Verdict {
    pub has_changed: bool,
    /// Whether the usual thread is so busy that hand-overs hold its players up.
    pub is_busy: bool,
}

impl Thread {
    fn new(now: Moment, capacity: f64) -> Self {
        Self { capacity: Capacity::new(now, capacity), speeds: VecDeque::new(), lags_since: None }
    }

    fn speeds_of_last(&self, now: Moment, span: Duration) -> impl Iterator<Item = f64> {
        self.speeds.iter().rev().take_while(move |(at, _)| now - *at < span).map(|(_, speed)| *speed)
    }

    fn update(&mut self, now: Moment, vitals: &Vitals, usual: &Usual, may_be_emptied: bool) {
        let value = self.capacity.value();
        let mut speed =
            usual.cost.zip(vitals.cost).map_or(0.0, |(usual, own)| (usual / own).clamp(LEAST, 1.0));
        // A thread with little to do seems slow for its overhead, or it would never get its share back.
        if vitals.need < IDLE {
            speed = speed.max(GROWTH * value).clamp(0.5, 1.0);
        } else if vitals.need < BUSY.max(ALIKE * usual.need) || vitals.need < FULL && speed > ALIKE * value {
            speed = speed.max(value);
        }
        self.speeds.push_back((now, speed));
        self.speeds.pop_front_if(|(at, _)| now - *at >= LONGEST_REST);
        let typical = median(self.speeds_of_last(now, SPEED_OVER)).unwrap_or(speed);
        let worst = self.speeds_of_last(now, self.capacity.rest() / 2).fold(speed, f64::min);

        // A thread that lags alone for its crowd is left alone, since the crowd would follow its zones.
        let is_hopeless = vitals.need < IDLE || value <= LEAST;
        let lags = vitals.process_lags || vitals.lags && is_hopeless;
        self.lags_since = lags.then(|| self.lags_since.unwrap_or(now));
        let lag_lasts = match () {
            () if !vitals.process_lags => LONE_LAG_LASTS,
            () if speed < STEP && !is_hopeless => SLOW_LAG_LASTS,
            () => LAG_LASTS,
        };
        let wanted = if usual.has_room && self.lags_since.is_some_and(|since| now - since >= lag_lasts) {
            if is_hopeless && may_be_emptied { 0.0 } else { (value / 2.0).min(typical).max(LEAST).min(value) }
        } else if typical < STEP * value {
            typical
        } else if !vitals.lags && (STEP * worst >= value || worst == 1.0) {
            worst
        } else {
            value
        };
        self.capacity.follow(now, wanted, Duration::ZERO);
    }
}
