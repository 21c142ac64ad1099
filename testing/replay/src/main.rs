//! `zonedb-replay`: what a gateway's recorded inputs cost this build.

use anyhow::{Context, Result};
use clap::Parser;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;
use zonedb_gateway::Metrics;
use zonedb_replay::{Options, Report, replay};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Plays a tape that `zonedb gateway --testing --tape FOLDER` has recorded, and reports the gateway's work.
#[derive(Parser)]
struct Args {
    tape: PathBuf,
    /// Where measuring begins. Leave out the time in which the clients connect.
    #[arg(long, default_value_t = 8, value_name = "SECONDS")]
    from: u32,
    /// Where the replay ends, if the tape goes that far.
    #[arg(long, default_value_t = 18, value_name = "SECONDS")]
    until: u32,
    /// The time between two turns.
    #[arg(long, default_value_t = 2000, value_name = "MICROSECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    beat: u64,
    /// The longest tick, if not the gateway's own. A long one shows what the rounds of an overloaded gateway cost.
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u64).range(2..))]
    tick: Option<u64>,
    /// Takes as long as the tape did, so that other processes spoil the caches between turns, as they do for a live gateway.
    #[arg(long)]
    paced: bool,
    /// Lists each measured frame here, with its client and its time. Sort two listings to compare them.
    #[arg(long, value_name = "FILE")]
    frames: Option<PathBuf>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let tape = std::fs::read(&args.tape).with_context(|| format!("cannot read {}", args.tape.display()))?;
    let [from, until] = [args.from, args.until].map(|seconds| Duration::from_secs(seconds.into()));
    let (beat, tick) = (Duration::from_micros(args.beat), args.tick.map(Duration::from_millis));
    let options = Options { measured: from..until, beat, tick, is_paced: args.paced };
    let mut listing = args.frames.map(File::create).transpose().context("--frames")?.map(BufWriter::new);
    let report = replay(&tape, &options, listing.as_mut().map(|it| it as &mut dyn Write))?;
    listing.iter_mut().try_for_each(Write::flush)?;
    print(&report);
    Ok(())
}

fn print(Report { span, took, metrics: [before, after], closings, unanswered, digest }: &Report) {
    let count = |of: fn(&Metrics) -> u64| of(after) - of(before);
    let (micros, frames) = (took.as_secs_f64() * 1e6, count(|it| it.frames) as f64);
    let player_seconds = span.as_secs_f64() * (before.connections + after.connections) as f64 / 2.0;
    println!(
        "{:.1} µs a player-second, at {:.1} frames a second and {:.2} µs a frame",
        micros / player_seconds,
        frames / player_seconds,
        micros / frames
    );
    println!(
        "{span:.1?}, {} to {} players, {frames} frames of {} bytes that waited {:.1} ms, digest {digest:016x}",
        before.connections,
        after.connections,
        count(|it| it.frame_bytes),
        (after.frame_wait.sum() - before.frame_wait.sum()).as_secs_f64() * 1e3 / frames
    );
    println!(
        "{} calls, {} answers, {} transactions, {closings} closings, {} resets, {unanswered} unanswered",
        count(|it| it.calls),
        count(|it| it.answers),
        count(|it| it.mirrored_txns),
        count(|it| it.resets)
    );
    println!(
        "{} frames in {} groups, and {:.1} µs a player-second of counted work",
        count(|it| it.frames_in_groups),
        count(|it| it.groups),
        count(|it| it.work_nanos) as f64 / 1e3 / player_seconds
    );
}
