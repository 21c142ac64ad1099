//! How each kind of thread spent its time, by the kernel's accounts.

use super::ranked;
use crate::host::ThreadTimes;
use crate::part::{Footprint, MachineLoad};
use crate::trade::Trade;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{Formatter, Result};
use std::ops::Range;

/// A kind of thread that runs for less than this part of the time in every process is left out.
const LEAST_RUNNING: f64 = 0.015;

/// Parts of a thread's time, which add up to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(super) struct Shares {
    pub computing: f64,
    /// In the kernel, which for a server is mostly sending and receiving.
    pub kernel: f64,
    /// Asleep in a write or a sync of the log.
    pub disk: f64,
    /// Waiting for a core.
    pub runnable: f64,
    pub stolen: f64,
    pub idle: f64,
}

impl Shares {
    /// `syncing` is the part of the time that the thread spent in writing the log. `stolen` is for each second that it ran.
    pub(super) fn of(thread: &ThreadTimes, syncing: f64, stolen: f64) -> Self {
        let &ThreadTimes { user, kernel, running, runnable, .. } = thread;
        let computing = if user > 0.0 { running * user / (user + kernel) } else { 0.0 };
        let stolen = (running * stolen).min(1.0 - running - runnable).max(0.0);
        let awake = running + runnable + stolen;
        let disk = (syncing - awake).max(0.0);
        Self {
            computing,
            kernel: running - computing,
            disk,
            runnable,
            stolen,
            idle: (1.0 - awake - disk).max(0.0),
        }
    }

    fn mean(all: &[Self]) -> Self {
        let mean = |share: fn(&Self) -> f64| all.iter().map(share).sum::<f64>() / all.len() as f64;
        Self {
            computing: mean(|it| it.computing),
            kernel: mean(|it| it.kernel),
            disk: mean(|it| it.disk),
            runnable: mean(|it| it.runnable),
            stolen: mean(|it| it.stolen),
            idle: mean(|it| it.idle),
        }
    }
}

/// The threads of one role that have one job.
#[derive(Serialize)]
pub(super) struct ThreadRow {
    what: String,
    threads: usize,
    mean: Shares,
    /// The mean thread of the median machine, of the one at the 90th percentile and of the least idle, with their names.
    /// In a run on one machine, processes stand for machines.
    ranked: [(String, Shares); 3],
}

impl ThreadRow {
    pub(super) fn all(footprints: &[Footprint], hosts: &[MachineLoad], window: &Range<f64>) -> Vec<Self> {
        let mut kinds = BTreeMap::<String, BTreeMap<&str, Vec<Shares>>>::new();
        for process in footprints.iter().filter(|it| it.trade != Trade::Recorder) {
            let (threads, stolen) = (process.thread_shares(window), stolen_from(process, hosts, window));
            let place = if hosts.len() > 1 { &process.host } else { &process.name };
            for thread in &threads {
                let syncing =
                    process.series.rate("sync_seconds_sum", window.end).filter(|_| thread.name == "log");
                let what = format!("{}: {}", process.trade.name(), job_of(thread, process));
                let shares = Shares::of(thread, syncing.unwrap_or(0.0), stolen);
                kinds.entry(what).or_default().entry(place).or_default().push(shares);
            }
        }
        let rows = kinds.into_iter().filter_map(|(what, places)| {
            let all = Vec::from_iter(places.values().flatten().copied());
            let means = places.iter().map(|(name, threads)| (name.to_string(), Shares::mean(threads)));
            let ranked = ranked(means.collect(), |(_, shares)| -shares.idle)?;
            all.iter().any(|it| it.computing + it.kernel + it.disk >= LEAST_RUNNING).then(|| Self {
                what,
                threads: all.len(),
                mean: Shares::mean(&all),
                ranked,
            })
        });
        rows.collect()
    }

    pub(super) fn write_all(rows: &[Self], when: &str, f: &mut Formatter) -> Result {
        if !rows.is_empty() {
            writeln!(f, "\npercent of a thread's time, {when}")?;
            writeln!(f, "{:<34} computing    kernel      disk  runnable    stolen      idle", "")?;
        }
        for Self { what, threads, mean, ranked } in rows {
            let ranked = ["  median", "  90%", "  least idle"].into_iter().zip(ranked);
            let ranked = ranked.map(|(rank, (name, shares))| (format!("{rank}: {name}"), shares));
            for (what, shares) in std::iter::once((format!("{what} ({threads})"), mean)).chain(ranked) {
                let Shares { computing, kernel, disk, runnable, stolen, idle } = shares;
                write!(f, "| {what:<32}")?;
                [computing, kernel, disk, runnable, stolen, idle]
                    .iter()
                    .try_for_each(|it| write!(f, " {:9.1}", *it * 100.0))?;
                writeln!(f)?;
            }
        }
        Ok(())
    }
}

/// The time that was stolen from its machine, for each second that the machine ran.
pub(super) fn stolen_from(process: &Footprint, hosts: &[MachineLoad], window: &Range<f64>) -> f64 {
    let host = hosts.iter().find(|host| hosts.len() == 1 || host.name == process.host);
    host.map_or(0.0, |host| host.stolen_a_busy_second(window))
}

/// A gateway or an edge with several threads numbers them, and its first thread is then the hub, which has the links.
pub(super) fn job_of<'a>(thread: &'a ThreadTimes, process: &Footprint) -> &'a str {
    let has_hub = matches!(process.trade, Trade::Gateway | Trade::Edge) && process.given_cores > 1;
    match thread.name.as_str() {
        "main" if has_hub => "hub",
        "main" => "loop",
        name if name.strip_prefix(process.trade.name()).is_some_and(|rest| rest.starts_with('-')) => "loop",
        name => name,
    }
}

#[test]
fn a_threads_shares_add_up_to_its_whole_time() {
    let thread = ThreadTimes { name: "log".into(), user: 0.03, kernel: 0.09, running: 0.25, runnable: 0.125 };
    let expected =
        Shares { computing: 0.0625, kernel: 0.1875, disk: 0.25, runnable: 0.125, stolen: 0.125, idle: 0.25 };
    assert_eq!(Shares::of(&thread, 0.75, 0.5), expected);
}
