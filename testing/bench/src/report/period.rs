//! Where the time went in one period of a run: the calm window before the first fault, or the whole run.

use super::Spread;
use super::gateway_threads::GatewayThreads;
use super::phases::Phases;
use super::stages::StageRow;
use super::threads::ThreadRow;
use crate::measure::Outcome;
use crate::plan::Plan;
use serde::Serialize;
use std::fmt::{Display, Formatter, Result};

#[derive(Serialize)]
pub(super) struct Period {
    what: &'static str,
    /// Seconds from time 0.
    from: f64,
    until: f64,
    /// The views of the calls that were scheduled in its whole seconds: as measured, and without the bots' own delays.
    views: [Spread; 2],
    phases: Option<Phases>,
    stages: Vec<StageRow>,
    threads: Vec<ThreadRow>,
    gateway_threads: GatewayThreads,
}

/// The name and the end of each period. All begin at the warm-up's end.
pub(super) fn ends(plan: &Plan, outcome: &Outcome) -> impl Iterator<Item = (&'static str, f64)> {
    let first_fault = outcome.faults.iter().map(|fault| fault.from).reduce(f64::min);
    let calm = first_fault.filter(|at| *at > plan.workload.warmup).map(|at| ("before the faults", at));
    calm.into_iter().chain([("the whole run", f64::INFINITY)])
}

impl Period {
    pub(super) fn all(plan: &Plan, outcome: &Outcome) -> Vec<Self> {
        let traces = super::traces::traces(&outcome.sums.sampled_views, &outcome.footprints);
        let period = |(what, end): (_, f64)| {
            let window = plan.workload.warmup..end.min(plan.workload.duration);
            Self {
                what,
                from: window.start,
                until: window.end,
                views: Spread::of_views(&outcome.sums.timeline, &window),
                phases: Phases::of(plan, outcome, &traces, &window),
                stages: StageRow::all(&outcome.footprints, end),
                threads: ThreadRow::all(&outcome.footprints, &outcome.hosts, &window),
                gateway_threads: GatewayThreads::of(&outcome.footprints, end),
            }
        };
        ends(plan, outcome).map(period).collect()
    }
}

impl Display for Period {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let when = format!("{}, {:.0} to {:.0} s", self.what, self.from, self.until);
        writeln!(f, "\np50, p99, p99.9, max and samples, {when}")?;
        self.views.iter().try_for_each(|views| writeln!(f, "{views}"))?;
        self.phases.iter().try_for_each(|phases| phases.write(&when, f))?;
        StageRow::write_all(&self.stages, &when, f)?;
        ThreadRow::write_all(&self.threads, &when, f)?;
        self.gateway_threads.write(&when, f)
    }
}
