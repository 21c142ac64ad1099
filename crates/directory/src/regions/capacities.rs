//! How large a share of the clients each gateway process is given.
//!
//! Processes are judged, each by its quickest thread, since a slow machine slows all its threads and a crowd only one.
//! A single thread that stalls is judged in `threads.rs`.
//! Every change hands clients over, so a capacity changes seldom and in large steps, and rises more slowly than it falls.
//! See `journal/who-moves-load.md`.

use super::threads::Threads;
use crate::capacity::{Capacity, LONGEST_REST, median};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::{GatewayCapacities, GatewayReport, Pace};
use zonedb_format::operator::Weight;
use zonedb_health::Norm;
use zonedb_model::{GatewayId, Moment, rare};

/// A process that is this much as fast as the usual one counts as equal, and a capacity changes by no smaller a ratio.
const ALIKE: f64 = 0.75;
/// No measured speed gives less. A process that still lags at this capacity gets nothing.
pub const LEAST: f64 = 0.2;
/// Shares of a thread's time. Below `IDLE` its load explains no delay, and below `BUSY` its speed does no harm.
pub const IDLE: f64 = 0.25;
const BUSY: f64 = 0.4;
/// A lagging process is relieved only if that would leave the others less busy than this.
const FULL: f64 = 0.9;
/// A thread fills its time with shorter ticks up to this share of it, so it has that much room however idle the others are.
const ROOMY: f64 = 0.7;
/// What a capacity is multiplied by while its process has time to spare.
const GROWTH: f64 = 1.5;
/// A lag must show in two reports, and any other reason for a change must last longer than one stall shows in a `Pace`.
const LAG_LASTS: Duration = Duration::from_millis(1400);
const REASON_LASTS: Duration = Duration::from_secs(3);

/// Each is from 0 to 1.
#[derive(Default)]
pub struct Capacities {
    processes: BTreeMap<GatewayId, Capacity>,
    threads: Threads,
}

/// What the reports of a process's threads say together.
struct Process {
    busy: f64,
    cost: Option<f64>,
    edges_wait: Duration,
    node_round_trip: Duration,
}

/// The time by the clock for each unit of counted work, which hardly depends on the zones that a thread serves.
pub fn cost(pace: &Pace) -> Option<f64> {
    (!pace.work.is_zero() && !pace.busy.is_zero()).then(|| pace.busy.div_duration_f64(pace.work))
}

impl Process {
    fn of(threads: &[&GatewayReport]) -> Self {
        let paces = || threads.iter().map(|it| &*it.pace);
        Self {
            busy: paces().map(|it| it.busy.as_secs_f64()).sum::<f64>() / threads.len() as f64,
            cost: paces().filter_map(cost).reduce(f64::min),
            edges_wait: paces().map(|it| it.edges_wait).min().unwrap_or_default(),
            node_round_trip: paces().map(|it| it.node_round_trip).min().unwrap_or_default(),
        }
    }
}

impl Capacities {
    /// Takes on what an earlier writer of the directory had found.
    pub fn recall(now: Moment, lowered: &GatewayCapacities) -> Self {
        let recall = |weights: &[(GatewayId, Weight)]| {
            weights.iter().map(|(id, weight)| (*id, Capacity::new(now, weight.part()))).collect()
        };
        Self { processes: recall(&lowered.processes), threads: Threads(recall(&lowered.threads)) }
    }

    pub fn lowered(&self) -> GatewayCapacities {
        let lowered = |all: &BTreeMap<GatewayId, Capacity>| {
            all.iter()
                .filter(|(_, it)| it.value() < 1.0)
                .map(|(id, it)| (*id, Weight::of_part(it.value())))
                .collect()
        };
        GatewayCapacities { processes: lowered(&self.processes), threads: lowered(&self.threads.0) }
    }

    pub fn of(&self, thread: GatewayId) -> f64 {
        self.of_process(thread.process()).min(self.threads.of(thread))
    }

    fn of_process(&self, process: GatewayId) -> f64 {
        self.processes.get(&process).map_or(1.0, Capacity::value)
    }

    /// Returns whether any capacity has changed. Some process that serves always has one above 0.
    pub fn update(&mut self, now: Moment, serving: &[&GatewayReport]) -> bool {
        let mut threads = BTreeMap::<_, Vec<_>>::new();
        serving.iter().for_each(|report| threads.entry(report.id.process()).or_default().push(*report));
        let all: BTreeMap<_, _> = threads.iter().map(|(id, threads)| (*id, Process::of(threads))).collect();
        // A process that misses a few reports is no faster for it.
        self.processes.retain(|id, it| all.contains_key(id) || now - it.changed_at() < LONGEST_REST);
        self.threads.forget_gone(now, serving);

        let edges_norm = Norm::of(all.values().map(|it| it.edges_wait));
        let nodes_norm = Norm::of(all.values().map(|it| it.node_round_trip));
        let lags = |it: &Process| {
            edges_norm.is_exceeded_by(it.edges_wait) || nodes_norm.is_exceeded_by(it.node_round_trip)
        };
        let usual_cost = median(all.values().filter_map(|it| it.cost));
        let in_use = || all.iter().filter(|(id, _)| self.of_process(**id) > 0.0).map(|(_, it)| it);
        let usual_busy = median(in_use().map(|it| it.busy)).unwrap_or(0.0);
        let prompt: Vec<_> = in_use().filter(|it| !lags(it)).map(|it| it.busy).collect();
        let others_have_room = !prompt.is_empty()
            && prompt.iter().sum::<f64>() * in_use().count() as f64 / (prompt.len().pow(2) as f64) < FULL;
        let mut emptied = all.len() - in_use().count();
        let emptied_max = (all.len() / 3).max(1).min(all.len().saturating_sub(1));

        let mut has_changed = false;
        for (id, process) in &all {
            has_changed |= self.threads.update(now, &threads[id], edges_norm, others_have_room);
            let capacity = self.processes.entry(*id).or_insert_with(|| Capacity::new(now, 1.0));
            let speed = usual_cost.zip(process.cost).map(|(usual, own)| usual / own);
            let speed = speed.map(|speed| if speed > ALIKE { 1.0 } else { speed.max(LEAST) });
            let (value, is_lagging) = (capacity.value(), lags(process));
            if value == 0.0 && emptied > emptied_max {
                rare!("an emptied gateway is needed again");
                capacity.set(now, LEAST);
                (emptied, has_changed) = (emptied - 1, true);
                continue;
            }
            let wanted = if is_lagging && others_have_room {
                let is_hopeless = process.busy < IDLE || value <= LEAST;
                if is_hopeless && emptied < emptied_max {
                    0.0
                } else {
                    (value / 2.0).min(speed.unwrap_or(1.0)).max(LEAST).min(value)
                }
            } else if let Some(speed) = speed.filter(|speed| *speed < ALIKE * value)
                && process.busy >= (ALIKE * usual_busy).max(BUSY)
            {
                speed
            } else if is_lagging {
                value
            } else {
                raised(value, speed, process.busy, usual_busy)
            };
            let lasts = if is_lagging && others_have_room { LAG_LASTS } else { REASON_LASTS };
            if capacity.follow(now, wanted, lasts) {
                rare!("a gateway's capacity changes");
                emptied = emptied + usize::from(wanted == 0.0) - usize::from(value == 0.0);
                has_changed = true;
            }
        }
        has_changed
    }
}

/// The capacity for a process that does not lag.
fn raised(value: f64, speed: Option<f64>, busy: f64, usual_busy: f64) -> f64 {
    // A thread with few clients seems slow for its overhead, so its spare time counts too.
    let has_time = busy * GROWTH < usual_busy.max(BUSY);
    let grown = if has_time { (GROWTH * value).max(0.5) } else { 0.0 };
    // A process on a quota seems quick once it is relieved, so it gets no more than its spare time would hold.
    let room = value.max(LEAST) * usual_busy.max(ROOMY) / busy.max(f64::MIN_POSITIVE);
    let best = speed.unwrap_or(0.0).max(if grown > ALIKE { 1.0 } else { grown }).min(room);
    if ALIKE * best >= value || best == 1.0 { best } else { value }
}
