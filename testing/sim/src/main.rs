//! `zonedb-sim`: runs seeds, and exits 0 only if every one passed.

use clap::Parser;
use indicatif::ProgressBar;
use std::num::NonZero;
use std::ops::ControlFlow;
use std::process::ExitCode;
use zonedb_model::planted::{self, Bug};
use zonedb_sim::{Focus, Options, current_seed, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a whole zonedb cluster in simulated time, under faults that a seed chooses, and checks every promise.
#[derive(Parser)]
#[command(name = "zonedb-sim")]
struct Args {
    /// The seed to run, or the first of several.
    #[arg(long, default_value_t = 1, value_name = "S")]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1, value_name = "N")]
    seeds: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Print every event of one seed.
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    // It finds bugs in changes of members, which random faults took thousands of seeds to meet: 22 of 1,000 seeds with
    // it found one that was planted. It is off because one ordinary seed in ten runs like this anyway, and the rest
    // cover other ground. Turn it on after any change to replication or placement. See journal/changing-members.md.
    /// Keep replicas on the move in every seed, and aim the faults at each step of their moves.
    #[arg(long)]
    churn: bool,
    /// Make every seed of one kind that is otherwise drawn now and then.
    #[arg(long, value_name = "KIND", conflicts_with = "churn")]
    focus: Option<Focus>,
    /// Make every player claim its key in the registry, as one whose subject is no number does. Some collide.
    #[arg(long)]
    subjects: bool,
    /// Give nodes the long rounds, and gateways the long ticks, of a busy world.
    #[arg(long)]
    long_rounds: bool,
    /// Plant a bug, to see that it is found.
    #[arg(long, value_name = "BUG", value_parser = bug)]
    plant: Option<Bug>,
}

fn bug(name: &str) -> Result<Bug, String> {
    if !planted::ARE_COMPILED {
        return Err("a release build has no planted bugs: build with --profile sim".into());
    }
    let named =
        Bug::ALL.iter().copied().find(|bug| format!("{bug:?}").eq_ignore_ascii_case(&name.replace('-', "")));
    named.ok_or_else(|| format!("choose one of {:?}", Bug::ALL))
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.focus == Some(Focus::Upgrade) && !planted::ARE_COMPILED {
        eprintln!("a release build cannot play the next release: build with --profile sim");
        return ExitCode::FAILURE;
    }
    // A release build stops at a panic, so the seed must be named first.
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        current_seed().into_iter().for_each(|seed| eprint!("seed {seed}:"));
        usual_hook(panic);
    }));

    let seeds: Vec<_> = (args.seed..=u64::MAX).take(args.seeds as usize).collect();
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let progress = if args.seeds > 1 { ProgressBar::new(args.seeds) } else { ProgressBar::hidden() };
    let options = Options {
        planted: args.plant,
        churn: args.churn,
        focus: args.focus,
        subjects: args.subjects,
        long_rounds: args.long_rounds,
        trace: args.trace,
    };
    let summary = run_seeds(&seeds, threads, options, |report| {
        progress.inc(1);
        match &report.failure {
            Some(why) => progress.suspend(|| println!("seed {} FAILED: {why}", report.seed)),
            None if args.seeds == 1 => {
                println!("seed {} passed, with the digest {:016x}", report.seed, report.digest)
            }
            None => {}
        }
        ControlFlow::Continue(())
    });
    progress.finish_and_clear();
    if args.seeds > 1 {
        println!("{summary}");
    }
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
