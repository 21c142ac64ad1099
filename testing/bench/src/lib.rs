//! Runs a workload against a real cluster, measures it, and checks every promise.
//!
//! A `workload` and its seed make a `plan`. A `part` plays a share of the plan's `bots` against a
//! `cluster`, and records what they saw beside the shards' logs. `measure` gives that recording to the
//! checker and turns it into figures, which add up over parts into a `report`. On separate machines, `fleet` keeps the parts in step.
//!
//! Three rules keep the figures honest. Calls are made on schedule whatever the cluster does. A latency
//! runs from the schedule, so the bots' own lateness counts against the system. And what never
//! arrives is infinite.

mod backup;
mod bots;
mod certificate;
mod cli;
mod cluster;
mod fleet;
mod folder;
mod game;
mod host;
mod latencies;
mod measure;
mod part;
mod plan;
mod progress;
mod report;
mod scoreboard;
mod trade;
mod verbs;
mod workload;

pub use bots::diary;
pub use cluster::Injury;
pub use part::{Recording, load, save};

use anyhow::{Result, bail};
use clap::Parser;
use cli::{Cli, Verb};
use report::Grade;
use std::process::ExitCode;
use tokio::signal::unix::{SignalKind, signal};

const COULD_NOT_RUN: u8 = 2;

pub fn main() -> ExitCode {
    let cli = Cli::parse();
    let result = match cli.verb {
        None => until_interrupted(verbs::run(cli.run)),
        Some(Verb::SetUp { workload, access }) => until_interrupted(verbs::set_up(workload, access)),
        Some(Verb::Machine(args)) => until_interrupted(fleet::run_machine(args)),
        Some(Verb::Shares { workload, parts, margin }) => verbs::shares(&workload, parts, margin),
        Some(Verb::Part(args)) => until_interrupted(verbs::part(args)),
        Some(Verb::Merge { results, memory_mib, outputs }) => verbs::merge(&results, memory_mib, &outputs),
        Some(Verb::Check { record, result, outputs }) => verbs::check(&record, result.as_deref(), &outputs),
        Some(Verb::Bots { job }) => part::work(&job).map(|()| Grade::Held),
    };
    ExitCode::from(match result {
        Ok(grade) => grade as u8,
        Err(error) => {
            eprintln!("error: {error:?}");
            println!("could not run: {}", format!("{error:#}").lines().next().unwrap_or_default());
            COULD_NOT_RUN
        }
    })
}

/// An interrupt drops the work, which ends its processes and removes their files.
fn until_interrupted(work: impl Future<Output = Result<Grade>>) -> Result<Grade> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
        let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
        tokio::select! {
            result = work => result,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("interrupted"),
            _ = hangup.recv() => bail!("interrupted"),
        }
    });
    runtime.shutdown_background();
    result
}
