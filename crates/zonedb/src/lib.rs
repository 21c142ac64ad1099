//! The `zonedb` command: one module for each verb, and the plumbing that they share.
//!
//! Sockets, files, threads and clocks live here. Every decision about data is made by a core.

pub mod access;
pub mod clock;
mod config;
mod dev;
pub mod disk;
mod gateway;
mod logging;
pub mod monitor;
mod node;
mod play;
pub mod signals;
pub mod switches;

use clap::{Parser, Subcommand};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Parser)]
#[command(name = "zonedb", version, about)]
struct Cli {
    /// A TOML file whose keys are the names of flags. Flags and the environment override it.
    #[arg(long, global = true, env = "ZONEDB_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    logging: logging::Args,
    #[command(subcommand)]
    verb: Verb,
}

#[derive(Subcommand)]
enum Verb {
    /// Run a whole cluster on this machine, with a game that is published again on every save.
    Dev(dev::Args),
    /// Hold replicas of shards and of the directory.
    Node(node::Args),
    /// Serve clients: take their calls, and keep their queries live.
    Gateway(gateway::Args),
    /// Make one of the game's calls, as a player.
    Call(play::CallArgs),
    /// Watch one of the game's queries, as a player: a line of JSON for each row and each change.
    Subscribe(play::SubscribeArgs),
}

impl Verb {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Dev(args) => dev::run(args).await,
            Self::Node(args) => node::run(args).await,
            Self::Gateway(args) => gateway::run(args).await,
            Self::Call(args) => play::call(args).await,
            Self::Subscribe(args) => play::subscribe(args).await,
        }
    }
}

pub fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run() -> anyhow::Result<()> {
    let cli: Cli = config::parse(std::env::args_os().collect())?;
    logging::start(&cli.logging)?;
    // One thread for a core and its sockets: a process is meant to have one processor.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(tokio::task::LocalSet::new().run_until(cli.verb.run()));
    runtime.shutdown_background();
    result
}
