//! Where the time from a call to its view goes, and why the slowest views were slow.

use super::causes::{Cause, Condition, Conditions};
use super::ranked;
use super::traces::{PHASES, Place, Trace};
use crate::measure::{Outcome, SampledView};
use crate::plan::Plan;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{Formatter, Result};
use std::ops::Range;

/// The views between these quantiles are the typical ones, and the slowest.
const TYPICAL: Range<f64> = 0.4..0.6;
const SLOWEST: Range<f64> = 0.99..1.0;
/// A server is ranked only if it has this many views.
const VIEWS_TO_RANK: usize = 5;
const HOLDERS_SHOWN: usize = 12;
/// The bots' own delays, each with the phase that it is part of.
const BOTS_DELAYS: [(&str, usize); 2] =
    [("of 1, the calling bot was late", 0), ("of 9, the watching bot was late", 8)];

/// All figures weigh a view by the bots that its observer stands for. Times are in milliseconds.
#[derive(Serialize)]
pub(super) struct Phases {
    /// The views that were sampled, those of them that never came, and those that had every mark.
    sampled: usize,
    unfinished: usize,
    traced: usize,
    /// The last is the whole, which the others add up to.
    rows: Vec<PhaseRow>,
    /// The parts of those that were the bots' own delays.
    bots: Vec<PhaseRow>,
    groups: Vec<GroupRow>,
    /// How many traces the rest is based on.
    slowest: usize,
    /// Parts of the slowest views.
    causes: BTreeMap<Cause, f64>,
    holders: Vec<Holder>,
}

#[derive(Serialize)]
struct PhaseRow {
    what: &'static str,
    mean: f64,
    /// Its mean among the typical views, and among the slowest.
    typical: f64,
    slowest: f64,
    /// The part of the slowest views in which it was the phase that exceeded its typical time by most.
    held: f64,
    /// Its mean at the median server, at the one at the 90th percentile, and at the worst.
    servers: Option<[(String, f64); 3]>,
}

/// The mean of each phase, for one group of observers.
#[derive(Serialize)]
struct GroupRow {
    name: String,
    phases: [f64; PHASES.len()],
    /// Its part of the slowest views.
    slowest: f64,
}

/// A server that held up some of the slowest views in one phase.
#[derive(Serialize)]
struct Holder {
    phase: &'static str,
    server: String,
    host: String,
    part: f64,
    /// These describe the time in which it held up most of them.
    at: f64,
    cause: Cause,
    condition: Condition,
}

/// Traces, each with the weight by which it counts.
#[derive(Clone, Default)]
struct Weighed<'a>(Vec<(&'a Trace, f64)>);

impl<'a> Weighed<'a> {
    fn weight(&self) -> f64 {
        self.0.iter().fold(0.0, |sum, (_, weight)| sum + weight)
    }

    fn mean(&self, value: impl Fn(&Trace) -> f64) -> f64 {
        self.0.iter().map(|(trace, weight)| value(trace) * weight).sum::<f64>() / self.weight()
    }

    /// They must be in order. One that straddles an end counts in part.
    fn between(&self, quantiles: Range<f64>) -> Self {
        let (total, mut before) = (self.weight(), 0.0);
        let parts = self.0.iter().map(|&(trace, weight)| {
            before += weight;
            (trace, before.min(quantiles.end * total) - (before - weight).max(quantiles.start * total))
        });
        Self(parts.filter(|(_, weight)| *weight > 0.0).collect())
    }

    fn by<K: Ord>(&self, mut key: impl FnMut(&Trace) -> K) -> BTreeMap<K, Self> {
        let mut groups = BTreeMap::<K, Self>::new();
        self.0.iter().for_each(|it| groups.entry(key(it.0)).or_default().0.push(*it));
        groups
    }
}

impl Phases {
    /// For the calls that were scheduled in a window. `None` if none of their views was traced.
    pub(super) fn of(plan: &Plan, outcome: &Outcome, traces: &[Trace], window: &Range<f64>) -> Option<Self> {
        // A view that ran into the first fault would fill the calm window's slowest.
        let is_calm = window.end < plan.workload.duration;
        let counts = |view: &SampledView| {
            window.contains(&view.scheduled.into())
                && !(is_calm && view.applied.is_some_and(|at| f64::from(at) > window.end))
        };
        let traces = traces.iter().filter(|it| counts(&it.view));
        let mut all = Weighed(traces.map(|it| (it, it.view.weight as f64)).collect());
        all.0.sort_by(|a, b| a.0.total.total_cmp(&b.0.total));
        all.0.first()?;
        let (typical, slowest) = (all.between(TYPICAL), all.between(SLOWEST));
        let usual: [f64; PHASES.len()] = std::array::from_fn(|phase| typical.mean(|it| it.phases[phase]));
        let holding = |trace: &Trace| {
            let excess = |phase: &usize| trace.phases[*phase] - usual[*phase];
            (0..PHASES.len()).max_by(|a, b| excess(a).total_cmp(&excess(b))).expect("there are phases")
        };
        let row = |what, value: &dyn Fn(&Trace) -> f64| PhaseRow {
            what,
            mean: all.mean(value),
            typical: typical.mean(value),
            slowest: slowest.mean(value),
            held: 1.0,
            servers: None,
        };
        let rows = PHASES.into_iter().enumerate().map(|(phase, what)| PhaseRow {
            held: slowest.mean(|it| (holding(it) == phase).into()),
            servers: by_server(&all, phase, outcome, |it| it.phases[phase]),
            ..row(what, &|it| it.phases[phase])
        });
        let bots = BOTS_DELAYS.into_iter().enumerate().map(|(index, (what, phase))| {
            let delay = |it: &Trace| (f64::from(it.view.bots_delays[index]) * 1000.0).min(it.phases[phase]);
            PhaseRow {
                held: slowest.mean(|it| (holding(it) == phase && delay(it) > it.phases[phase] / 2.0).into()),
                servers: by_server(&all, phase, outcome, delay),
                ..row(what, &delay)
            }
        });
        let groups = all.by(|it| it.view.group).into_iter().map(|(group, traces)| GroupRow {
            name: plan.workload.groups[group].name.clone(),
            phases: std::array::from_fn(|phase| traces.mean(|it| it.phases[phase])),
            slowest: slowest.mean(|it| (it.view.group == group).into()),
        });
        let sampled = outcome.sums.sampled_views.iter().filter(|it| counts(it));
        let (causes, holders) = explain(&slowest, holding, outcome);
        Some(Self {
            sampled: sampled.clone().count(),
            unfinished: sampled.filter(|it| it.applied.is_none()).count(),
            traced: all.0.len(),
            rows: rows.chain([row("call to view", &|it| it.total)]).collect(),
            bots: bots.collect(),
            groups: groups.collect(),
            slowest: slowest.0.len(),
            causes,
            holders,
        })
    }

    pub(super) fn write(&self, when: &str, f: &mut Formatter) -> Result {
        let Self { sampled, unfinished, traced, .. } = self;
        writeln!(
            f,
            "\nphases of call to view, in milliseconds, {when}: {traced} of {sampled} sampled views traced, {unfinished} never came"
        )?;
        writeln!(f, "{:<35}    mean  typical  slowest 1%  held  servers' means: median, 90%, worst", "")?;
        let marks = "123456789=  ".chars();
        for (mark, PhaseRow { what, mean, typical, slowest, held, servers }) in
            marks.zip(self.rows.iter().chain(&self.bots))
        {
            write!(f, "| {mark} {what:<31} {mean:7.1} {typical:8.1} {slowest:11.1} {:4.0}%", held * 100.0)?;
            if let Some([(_, median), (_, p90), (name, worst)]) = servers {
                write!(f, "  {median:7.1} {p90:7.1} {worst:7.1} {name}")?;
            }
            writeln!(f)?;
        }
        write!(f, "{:<20}", "means by phase")?;
        (1..=PHASES.len()).try_for_each(|number| write!(f, " {number:7}"))?;
        writeln!(f, "  of the slowest 1%")?;
        for GroupRow { name, phases, slowest } in &self.groups {
            write!(f, "| {name:<18}")?;
            phases.iter().try_for_each(|mean| write!(f, " {mean:7.1}"))?;
            writeln!(f, " {:4.0}%", slowest * 100.0)?;
        }
        let causes =
            Vec::from_iter(self.causes.iter().map(|(cause, part)| format!("{:.0}% {cause}", part * 100.0)));
        writeln!(f, "why the slowest 1% were slow, from {} traces: {}", self.slowest, causes.join(", "))?;
        for Holder { phase, server, host, part, at, cause, condition } in &self.holders {
            writeln!(
                f,
                "| {:3.0}% {phase:<30} {server:<12} on {host:<12} at {at:3.0} s: {cause}; {condition}",
                part * 100.0
            )?;
        }
        Ok(())
    }
}

fn by_server(
    all: &Weighed,
    phase: usize,
    outcome: &Outcome,
    value: impl Fn(&Trace) -> f64,
) -> Option<[(String, f64); 3]> {
    let servers =
        all.by(|it| it.places[phase].0).into_iter().filter(|(_, traces)| traces.0.len() >= VIEWS_TO_RANK);
    let means =
        servers.map(|(server, traces)| (outcome.footprints[server].name.clone(), traces.mean(&value)));
    ranked(means.collect(), |it| it.1)
}

/// Finds the state of the server that held up each of these views, at the middle of the phase in which it did.
fn explain(
    slowest: &Weighed,
    holding: impl Fn(&Trace) -> usize,
    outcome: &Outcome,
) -> (BTreeMap<Cause, f64>, Vec<Holder>) {
    let (mut conditions, mut causes, mut holders) = (Conditions::new(outcome), BTreeMap::new(), Vec::new());
    let held_at = |trace: &Trace| -> (usize, Place) { (holding(trace), trace.places[holding(trace)]) };
    for ((phase, place), held) in slowest.by(held_at) {
        let second = |trace: &Trace| {
            let before = trace.phases[..phase].iter().sum::<f64>() + trace.phases[phase] / 2.0;
            (f64::from(trace.view.scheduled) + before / 1000.0) as u32
        };
        let seconds =
            held.by(second).into_iter().map(|(at, traces)| (at, traces.weight() / slowest.weight()));
        let seconds = Vec::from_iter(seconds.map(|(at, part)| (at, part, conditions.judge(place, at))));
        seconds.iter().for_each(|(_, part, (cause, _))| *causes.entry(*cause).or_default() += part);
        let &(at, _, (cause, condition)) =
            seconds.iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("it has a view");
        let (server, host) = (place.name(&outcome.footprints), outcome.footprints[place.0].host.clone());
        let part = held.weight() / slowest.weight();
        holders.push(Holder { phase: PHASES[phase], server, host, part, at: at.into(), cause, condition });
    }
    holders.sort_by(|a, b| b.part.total_cmp(&a.part));
    holders.truncate(HOLDERS_SHOWN);
    (causes, holders)
}
