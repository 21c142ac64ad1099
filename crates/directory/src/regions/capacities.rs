//! How large a share of the clients each gateway process is given.
//!
//! Processes are judged, each by its quickest thread, since a slow machine slows all its threads and a crowd only one.
//! Every change hands clients over, so a capacity changes seldom and in large steps, and rises more slowly than it falls.
//! See `journal/who-moves-load.md`.

use crate::capacity::{Capacity, LONGEST_REST, median};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::{GatewayReport, Pace};
use zonedb_health::Norm;
use zonedb_model::{GatewayId, Moment, rare};

/// A process that is this much as fast as the usual one counts as equal, and a capacity changes by no smaller a ratio.
const ALIKE: f64 = 0.75;
/// No measured speed gives less. A process that still lags at this capacity gets nothing.
const LEAST: f64 = 0.2;
/// Shares of a thread's time. Below `IDLE` its load explains no delay, and below `BUSY` its speed does no harm.
const IDLE: f64 = 0.25;
const BUSY: f64 = 0.4;
/// A lagging process is relieved only if that would leave the others less busy than this.
const FULL: f64 = 0.9;
/// What a capacity is multiplied by while its process has time to spare.
const GROWTH: f64 = 1.5;
/// A lag must show in two reports, and any other reason for a change must last longer than one stall shows in a `Pace`.
const LAG_LASTS: Duration = Duration::from_millis(1400);
const REASON_LASTS: Duration = Duration::from_secs(3);

/// Each process's capacity, from 0 to 1.
#[derive(Default)]
pub struct Capacities(BTreeMap<GatewayId, Capacity>);

/// What the reports of a process's threads say together.
struct Process {
    busy: f64,
    /// The time by the clock for each unit of counted work, which hardly depends on the zones that it serves.
    cost: Option<f64>,
    edges_wait: Duration,
    node_round_trip: Duration,
}

impl Process {
    fn of(threads: &[Pace]) -> Self {
        let costs =
            threads.iter().filter(|it| !it.work.is_zero()).map(|it| it.busy.div_duration_f64(it.work));
        Self {
            busy: threads.iter().map(|it| it.busy.as_secs_f64()).sum::<f64>() / threads.len() as f64,
            cost: costs.filter(|cost| *cost > 0.0).reduce(f64::min),
            edges_wait: threads.iter().map(|it| it.edges_wait).min().unwrap_or_default(),
            node_round_trip: threads.iter().map(|it| it.node_round_trip).min().unwrap_or_default(),
        }
    }
}

impl Capacities {
    pub fn of(&self, gateway: GatewayId) -> f64 {
        self.0.get(&gateway.process()).map_or(1.0, |capacity| capacity.value())
    }

    /// Returns whether any capacity has changed. Some process that serves always has one above 0.
    pub fn update(&mut self, now: Moment, serving: &[&GatewayReport]) -> bool {
        let mut threads = BTreeMap::<_, Vec<_>>::new();
        serving.iter().for_each(|report| threads.entry(report.id.process()).or_default().push(*report.pace));
        let all: BTreeMap<_, _> = threads.iter().map(|(id, threads)| (*id, Process::of(threads))).collect();
        // A process that misses a few reports is no faster for it.
        self.0.retain(|id, it| all.contains_key(id) || now - it.changed_at() < LONGEST_REST);

        let edges_norm = Norm::of(all.values().map(|it| it.edges_wait));
        let nodes_norm = Norm::of(all.values().map(|it| it.node_round_trip));
        let lags = |it: &Process| {
            edges_norm.is_exceeded_by(it.edges_wait) || nodes_norm.is_exceeded_by(it.node_round_trip)
        };
        let usual_cost = median(all.values().filter_map(|it| it.cost));
        let in_use = || all.iter().filter(|(id, _)| self.of(**id) > 0.0).map(|(_, it)| it);
        let usual_busy = median(in_use().map(|it| it.busy)).unwrap_or(0.0);
        let prompt: Vec<_> = in_use().filter(|it| !lags(it)).map(|it| it.busy).collect();
        let others_have_room = !prompt.is_empty()
            && prompt.iter().sum::<f64>() * in_use().count() as f64 / (prompt.len().pow(2) as f64) < FULL;
        let mut emptied = all.len() - in_use().count();
        let emptied_max = (all.len() / 3).max(1).min(all.len().saturating_sub(1));

        let mut has_changed = false;
        for (id, process) in &all {
            let capacity = self.0.entry(*id).or_insert_with(|| Capacity::new(now, 1.0));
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
                if is_hopeless && emptied < emptied_max { 0.0 } else { (value / 2.0).max(LEAST).min(value) }
            } else if process.busy >= usual_busy.max(BUSY) {
                speed.filter(|speed| *speed < ALIKE * value).unwrap_or(value)
            } else if is_lagging {
                value
            } else {
                // A thread with few clients seems slow for its overhead, so its spare time counts too.
                let has_time = process.busy * GROWTH < usual_busy.max(BUSY);
                let grown = if has_time { (GROWTH * value).max(0.5) } else { 0.0 };
                let best = speed.unwrap_or(0.0).max(if grown > ALIKE { 1.0 } else { grown });
                if ALIKE * best >= value { best } else { value }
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
