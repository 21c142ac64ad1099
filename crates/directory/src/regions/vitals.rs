//! What the gateways' latest reports say of each thread, compared with the others.

use super::loads::demand;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::{GatewayReport, Pace};
use zonedb_health::Norm;
use zonedb_model::GatewayId;

/// Below this share of a thread's time, its load explains no delay.
const IDLE: f64 = 0.25;
/// A thread that needs less than this has room, so strain is measured against at least this much.
const ROOMY: f64 = 0.7;
/// A lagging thread is relieved only if that would leave the others less busy than this.
const FULL: f64 = 0.9;

pub struct Vitals {
    pub id: GatewayId,
    pub clients: u32,
    /// The share of its time that it would need for a frame every tick. It is above 1 if the thread is overloaded.
    pub need: f64,
    /// How far that is above the need of the idlest third, as a part of theirs.
    pub strain: f64,
    /// The work that it counts in a second at work, over that of the quickest quarter.
    pub speed: Option<f64>,
    /// That of the quickest thread of its process. A slow machine slows them all, and chance only some.
    pub process_speed: Option<f64>,
    /// Whether edges or nodes are slow to reach it, and whether that goes for all the threads of its process.
    pub lags: bool,
    pub process_lags: bool,
}

impl Vitals {
    pub fn is_idle(&self) -> bool {
        self.need < IDLE
    }

    /// Leaves out all that would count against the thread.
    pub fn excuse(&mut self) {
        (self.strain, self.lags, self.process_lags) = (0.0, false, false);
    }
}

pub struct Survey {
    /// The threads of each process are together.
    pub threads: Vec<Vitals>,
    /// The need of the idlest third.
    pub usual_need: f64,
    pub mean_need: f64,
    /// Whether the threads that do not lag could take the load of all.
    pub has_room: bool,
}

/// The best that any thread of one process has.
#[derive(Clone, Copy)]
struct Best {
    /// The waits of its edges, and its round trip to the nodes.
    delays: [Duration; 2],
    cost: Option<f64>,
}

impl Survey {
    /// Threads are compared with those that are `in_use`.
    pub fn of(serving: &[&GatewayReport], in_use: impl Fn(GatewayId) -> bool) -> Self {
        let mut processes = BTreeMap::new();
        for GatewayReport { id, pace, .. } in serving {
            let best =
                processes.entry(id.process()).or_insert(Best { delays: [Duration::MAX; 2], cost: None });
            best.delays = [best.delays[0].min(pace.edges_wait), best.delays[1].min(pace.node_round_trip)];
            best.cost = best.cost.into_iter().chain(cost(pace)).reduce(f64::min);
        }
        let norms = [0, 1].map(|link| Norm::of(processes.values().map(|best| best.delays[link])));
        let used = || serving.iter().filter(|report| in_use(report.id));
        let usual_cost = lowest_part(4, used().filter_map(|report| cost(&report.pace)));
        let usual_need = lowest_part(3, used().map(|report| need(report))).unwrap_or(0.0);
        let vitals = |report: &&GatewayReport| {
            let (best, need) = (processes[&report.id.process()], need(report));
            let speed = |cost: Option<f64>| Some(usual_cost? / cost?);
            let process_lags = norms.iter().zip(best.delays).any(|(norm, delay)| norm.is_exceeded_by(delay));
            Vitals {
                id: report.id,
                clients: report.clients,
                need,
                strain: (need - usual_need.max(IDLE)) / usual_need.max(ROOMY),
                speed: speed(cost(&report.pace)),
                process_speed: speed(best.cost),
                lags: process_lags || norms[0].is_exceeded_by(report.pace.edges_wait),
                process_lags,
            }
        };
        let mut threads = Vec::from_iter(serving.iter().map(vitals));
        threads.sort_by_key(|thread| thread.id.process());
        let prompt = Vec::from_iter(threads.iter().filter(|it| in_use(it.id) && !it.lags).map(|it| it.need));
        let need_of_all = prompt.iter().sum::<f64>() / prompt.len() as f64 * used().count() as f64;
        let mean_need =
            used().map(|report| need(report).min(1.0)).sum::<f64>() / used().count().max(1) as f64;
        Self { threads, usual_need, mean_need, has_room: need_of_all < FULL * prompt.len() as f64 }
    }
}

/// The time by the clock for each unit of counted work.
fn cost(pace: &Pace) -> Option<f64> {
    (!pace.work.is_zero() && !pace.busy.is_zero()).then(|| pace.busy.div_duration_f64(pace.work))
}

fn need(GatewayReport { pace, crowds, .. }: &GatewayReport) -> f64 {
    let done: f64 = crowds.iter().map(|crowd| crowd.work.as_secs_f64()).sum();
    let wanted: f64 = crowds.iter().map(|crowd| demand(crowd) + crowd.mirror_work.as_secs_f64()).sum();
    pace.busy.as_secs_f64() * if done > 0.0 { (wanted / done).max(1.0) } else { 1.0 }
}

/// The highest value in the lowest of so many `parts`.
pub fn lowest_part(parts: usize, values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / parts).copied()
}
