//! Many seeds, side by side, and what they add up to.

use crate::{Options, Report, run};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// The name of every `rare!` mark in the cores.
const RARE_PATHS: &[&str] = include!(concat!(env!("OUT_DIR"), "/rare_paths.rs"));

#[derive(Debug, Default)]
pub struct Summary {
    pub seeds: u64,
    /// By seed.
    pub failures: BTreeMap<u64, String>,
    pub calls: u64,
    pub moves: u64,
    pub faults: u64,
    pub frames: u64,
    pub events: u64,
    pub largest_message_bytes: usize,
    pub simulated: Duration,
    /// With its seed.
    pub longest_healing: (Duration, u64),
    /// How often each rare path was reached, and by how many seeds.
    pub rare: BTreeMap<&'static str, (u64, u64)>,
}

/// Runs the seeds in order, `threads` at a time, until `on_report` says to stop.
pub fn run_seeds(
    seeds: &[u64],
    threads: usize,
    options: Options,
    on_report: impl Fn(&Report) -> ControlFlow<()> + Sync,
) -> Summary {
    let summary = Mutex::new(Summary {
        rare: RARE_PATHS.iter().map(|&name| (name, (0, 0))).collect(),
        ..Summary::default()
    });
    let next = AtomicUsize::new(0);
    let work = || {
        while let Some(&seed) = seeds.get(next.fetch_add(1, Relaxed)) {
            CURRENT_SEED.set(Some(seed));
            let report = run(seed, options);
            if on_report(&report).is_break() {
                next.store(seeds.len(), Relaxed);
            }
            summary.lock().expect("adding up does not panic").add(report);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads.min(seeds.len()) {
            // The checker spreads over its pool. In a pool of one, each seed keeps to its own core.
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(16 << 20).build();
            scope.spawn(|| pool.expect("a thread can be started").install(work));
        }
    });
    summary.into_inner().expect("adding up does not panic")
}

thread_local! {
    static CURRENT_SEED: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

/// The seed that this thread is running for `run_seeds`, for a panic's message.
pub fn current_seed() -> Option<u64> {
    CURRENT_SEED.get()
}

impl Summary {
    fn add(&mut self, report: Report) {
        self.seeds += 1;
        self.failures.extend(report.failure.map(|why| (report.seed, why)));
        self.calls += report.checked.calls;
        self.moves += report.checked.moves;
        self.frames += report.checked.frames;
        self.faults += report.faults;
        self.events += report.events;
        self.largest_message_bytes = self.largest_message_bytes.max(report.largest_message_bytes);
        self.simulated += report.simulated;
        self.longest_healing = self.longest_healing.max((report.healing_took, report.seed));
        for (name, count) in report.rare {
            let (times, seeds) = self.rare.entry(name).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
    }

    pub fn never_reached(&self) -> Vec<&'static str> {
        self.rare.iter().filter(|(_, (times, _))| *times == 0).map(|(&name, _)| name).collect()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>12} {:>8}  rare path", "times", "seeds")?;
        for (name, (times, seeds)) in &self.rare {
            writeln!(f, "{times:>12} {seeds:>8}  {name}")?;
        }
        let mean = |total: u64| total / self.seeds.max(1);
        let (healing, slowest) = self.longest_healing;
        writeln!(
            f,
            "a seed averaged {} calls, {} moves, {} faults, {} frames and {} events in {} simulated seconds",
            mean(self.calls),
            mean(self.moves),
            mean(self.faults),
            mean(self.frames),
            mean(self.events),
            mean(self.simulated.as_secs()),
        )?;
        writeln!(f, "the slowest to come to rest was seed {slowest}, in {healing:.1?}")?;
        writeln!(f, "the largest message between servers took {} bytes", self.largest_message_bytes)?;
        let (failed, unreached) = (self.failures.len(), self.never_reached().len());
        write!(
            f,
            "{failed} of {} seeds failed; {unreached} of {} rare paths were never reached",
            self.seeds,
            self.rare.len()
        )
    }
}
