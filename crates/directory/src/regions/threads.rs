//! The capacity of a gateway thread that stalls while its process is quick.
//!
//! A thread that lags for its crowd is left alone, since the crowd would follow its zones. See `journal/bugs`, storm-3.

use super::capacities::{IDLE, LEAST, cost};
use crate::capacity::{Capacity, LONGEST_REST};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::map::GatewayReport;
use zonedb_health::Norm;
use zonedb_model::{GatewayId, Moment, rare};

/// A busy thread is stalling if its work takes this many times as long as on the quickest thread of its process.
const STALLING: f64 = 3.0;
/// A wave of resumes looks like that too, and must be over before a capacity falls.
const STALLS_LAST: Duration = Duration::from_secs(4);

/// Each is from 0 to 1.
#[derive(Default)]
pub struct Threads(pub BTreeMap<GatewayId, Capacity>);

impl Threads {
    pub fn of(&self, thread: GatewayId) -> f64 {
        self.0.get(&thread).map_or(1.0, Capacity::value)
    }

    pub fn forget_gone(&mut self, now: Moment, serving: &[&GatewayReport]) {
        self.0.retain(|id, it| {
            now - it.changed_at() < LONGEST_REST || serving.iter().any(|report| report.id == *id)
        });
    }

    /// Judges the threads of one process, of which one always keeps a capacity. Returns whether any has changed.
    pub fn update(&mut self, now: Moment, threads: &[&GatewayReport], norm: Norm, may_fall: bool) -> bool {
        let lags = |thread: &GatewayReport| norm.is_exceeded_by(thread.pace.edges_wait);
        let least_cost = threads.iter().filter_map(|it| cost(&it.pace)).reduce(f64::min);
        let mut has_changed = false;
        for thread in threads {
            let mut siblings = threads.iter().filter(|it| it.id != thread.id && self.of(it.id) > 0.0);
            let (is_last, has_quick_sibling) =
                (siblings.clone().next().is_none(), siblings.any(|it| !lags(it)));
            let capacity = self.0.entry(thread.id).or_insert_with(|| Capacity::new(now, 1.0));
            let (value, is_idle) = (capacity.value(), thread.pace.busy.as_secs_f64() < IDLE);
            let stalls =
                cost(&thread.pace).zip(least_cost).is_some_and(|(own, least)| own > STALLING * least);
            if is_last && value == 0.0 {
                capacity.set(now, LEAST);
                has_changed = true;
                continue;
            }
            let wanted = match lags(thread) {
                false => (2.0 * value).clamp(0.5, 1.0),
                true if !may_fall || !has_quick_sibling || !(is_idle || stalls) => value,
                true if is_idle || value / 2.0 < LEAST => 0.0,
                true => value / 2.0,
            };
            // A thread that has lost part of its share has shown already that its stalls last.
            if capacity.follow(now, wanted, if value < 1.0 { STALLS_LAST / 2 } else { STALLS_LAST }) {
                rare!("a gateway thread's capacity changes");
                has_changed = true;
            }
        }
        has_changed
    }
}
