//! Why a server held a view up: it is compared with the others of its kind, in the seconds around that view.

use super::ranked;
use super::threads::{Shares, job_of, stolen_from};
use super::traces::Place;
use crate::measure::Outcome;
use crate::part::{Footprint, MachineLoad};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};
use std::ops::Range;

/// A fault explains whatever is slow while it lasts, and for this many seconds after.
const RECOVERY_SECONDS: f64 = 5.0;
/// A host is slow if its thread was kept from a core for this much more of the time than the median one, or if its probe
/// took this many times as long.
const MORE_DENIED: f64 = 0.1;
const SLOWER_PROBE: f64 = 1.3;
/// A thread has more work if it ran this many times as much as the median one, and was awake for at least this part of the time.
const MORE_WORK: f64 = 1.15;
const BUSY: f64 = 0.6;
/// A thread that is awake for this part of the time has a queue.
const FULL: f64 = 0.8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cause {
    Fault,
    SlowHost,
    MoreWork,
    /// It had no time to spare, and was no different from the others.
    Full,
    WaitedForOthers,
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter) -> Result {
        f.write_str(
            ["a fault", "a slow host", "more work", "as full as the rest", "waited for others"]
                [*self as usize],
        )
    }
}

/// One thread's state, or the median of each figure among many.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct State {
    /// The parts of the time in which it ran, and in which it was runnable or stolen from.
    running: f64,
    denied: f64,
    /// Its machine's.
    probe_micros: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Condition {
    own: State,
    median: State,
}

impl Condition {
    fn cause(&self) -> Cause {
        let (Self { own, median }, awake) = (self, self.own.running + self.own.denied);
        if own.denied > median.denied + MORE_DENIED
            || awake > BUSY && own.probe_micros > median.probe_micros * SLOWER_PROBE
        {
            Cause::SlowHost
        } else if awake > BUSY && own.running > median.running * MORE_WORK {
            Cause::MoreWork
        } else if awake > FULL {
            Cause::Full
        } else {
            Cause::WaitedForOthers
        }
    }
}

impl Display for Condition {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Self { own, median } = self;
        write!(f, "ran {:.0}% (median {:.0}), ", own.running * 100.0, median.running * 100.0)?;
        write!(f, "denied a core {:.0}% ({:.0}), ", own.denied * 100.0, median.denied * 100.0)?;
        write!(f, "probe {:.0} µs ({:.0})", own.probe_micros, median.probe_micros)
    }
}

pub(super) struct Conditions<'a> {
    outcome: &'a Outcome,
    /// By second, and then by server: its loops in the order of their numbers.
    states: BTreeMap<u32, Vec<Vec<State>>>,
}

impl<'a> Conditions<'a> {
    pub(super) fn new(outcome: &'a Outcome) -> Self {
        Self { outcome, states: BTreeMap::new() }
    }

    /// If the place names no thread, its process's busiest loop stands for it.
    pub(super) fn judge(&mut self, Place(server, thread): Place, second: u32) -> (Cause, Condition) {
        let (Outcome { footprints, hosts, faults, .. }, at) = (self.outcome, f64::from(second));
        let states = self.states.entry(second).or_insert_with(|| {
            footprints.iter().map(|process| loops_of(process, hosts, &(at - 1.0..at + 2.9))).collect()
        });
        let alike = footprints.iter().zip(&*states).filter(|(it, _)| it.trade == footprints[server].trade);
        let peers: Vec<State> = match thread {
            Some(_) => alike.flat_map(|(_, loops)| loops).copied().collect(),
            None => alike.filter_map(|(_, loops)| busiest(loops)).collect(),
        };
        let median = |figure: fn(&State) -> f64| median(peers.iter().map(figure));
        let median = State {
            running: median(|it| it.running),
            denied: median(|it| it.denied),
            probe_micros: median(|it| it.probe_micros),
        };
        let own = thread.map_or(busiest(&states[server]), |it| states[server].get(usize::from(it)).copied());
        let condition = Condition { own: own.unwrap_or_default(), median };
        let is_faulty = faults.iter().any(|it| (it.from.floor()..it.until + RECOVERY_SECONDS).contains(&at));
        (if is_faulty { Cause::Fault } else { condition.cause() }, condition)
    }
}

fn busiest(loops: &[State]) -> Option<State> {
    loops.iter().copied().max_by(|a, b| (a.running + a.denied).total_cmp(&(b.running + b.denied)))
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    ranked(values.collect(), |it| *it).map_or(0.0, |[median, ..]| median)
}

fn loops_of(process: &Footprint, hosts: &[MachineLoad], window: &Range<f64>) -> Vec<State> {
    let host = hosts.iter().find(|host| hosts.len() == 1 || host.name == process.host);
    let probes = host.into_iter().flat_map(|host| &host.probe_micros_by_second);
    let probe_micros = median(probes.copied().take(window.end.ceil() as usize).skip(window.start as usize));
    let mut loops = process.thread_shares(window);
    loops.retain(|thread| job_of(thread, process) == "loop");
    loops.sort_by_key(|thread| (thread.name.len(), thread.name.clone()));
    let states = loops.iter().map(|thread| {
        let shares = Shares::of(thread, 0.0, stolen_from(process, hosts, window));
        State { running: thread.running, denied: shares.runnable + shares.stolen, probe_micros }
    });
    states.collect()
}

#[test]
fn a_thread_is_judged_against_the_median_one() {
    let state = |running, denied, probe_micros| State { running, denied, probe_micros };
    for (own, median, cause) in [
        (state(0.5, 0.3, 300.0), state(0.5, 0.05, 300.0), Cause::SlowHost),
        (state(0.9, 0.0, 500.0), state(0.5, 0.0, 300.0), Cause::SlowHost),
        (state(0.9, 0.0, 300.0), state(0.5, 0.0, 300.0), Cause::MoreWork),
        (state(0.9, 0.0, 300.0), state(0.9, 0.0, 300.0), Cause::Full),
        (state(0.3, 0.0, 500.0), state(0.1, 0.0, 300.0), Cause::WaitedForOthers),
    ] {
        assert_eq!(Condition { own, median }.cause(), cause, "{own:?}");
    }
}
