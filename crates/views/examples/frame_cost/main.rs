//! What mirroring and frames cost in one process, without sockets.
//!
//! ```text
//! cargo run --release -p zonedb-views --example frame_cost [SCENE[:SECONDS_BEHIND]]... [--against OTHER_BUILD]
//! ```
//!
//! Real shards play Driftmere once. Their logs are then replayed several times through new mirrors and streams, and each
//! lane counts with its least time, which leaves out most of a busy machine's noise. With `--against`, this build and
//! another take turns.

// A measurement needs the clock that the crate itself may not read.
#![allow(clippy::disallowed_types)]

#[path = "../../tests/oracle/host.rs"]
mod host;
mod replay;
mod scenes;
mod world;

use scenes::SCENES;
use std::process::Command;
use world::Recording;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEFAULT_RUNS: &str = "country town march slow late marshals melee field battle country:4 country:32 march:4 march:32 marshals:4";
const REPLAYS: usize = 5;
const TURNS: usize = 3;

fn measure(run: &str) -> Result<(), String> {
    let (name, behind) = run.split_once(':').unwrap_or((run, "0"));
    let scene =
        SCENES.iter().find(|scene| scene.name == name).ok_or(format!("there is no scene `{name}`"))?;
    let behind = behind.parse().map_err(|_| format!("`{behind}` is not a whole number of seconds"))?;
    let recording = Recording::new(scene, if behind == 0 { scene.seconds } else { behind });
    let replays = (0..REPLAYS).map(|_| replay::replay(scene, &recording, behind > 0));
    println!("{run:12}{}", replays.reduce(replay::Costs::least).expect("there are replays"));
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut runs: Vec<_> = std::env::args().skip(1).collect();
    let other = runs.iter().position(|it| it == "--against").and_then(|at| runs.drain(at..).nth(1));
    if runs.is_empty() {
        runs.extend(DEFAULT_RUNS.split(' ').map(String::from));
    }
    let Some(other) = other else { return Ok(runs.iter().try_for_each(|run| measure(run))?) };
    let builds = [("other", other.into()), ("this", std::env::current_exe()?)];
    for run in &runs {
        for (label, build) in builds.iter().cycle().take(2 * TURNS) {
            let output = Command::new(build).arg(run).output()?;
            print!("{label:6}{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
        }
    }
    Ok(())
}
