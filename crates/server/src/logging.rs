//! Structured logs, on standard error.

use anyhow::{Context, Result};
use std::io::IsTerminal;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// What to log: a level, or a filter such as `info,zonedb_node=debug`.
    #[arg(long, global = true, env = "ZONEDB_LOG_LEVEL", default_value = "info", value_name = "FILTER")]
    log_level: String,
    // It lets a log collector read each field without parsing text. It is off because people read plain lines more
    // easily. Turn it on where logs are collected. It is not for speed: nothing was measured, and it has no journal
    // entry.
    /// Log one JSON object a line.
    #[arg(long, global = true, env = "ZONEDB_LOG_JSON")]
    log_json: bool,
}

pub fn start(args: &Args) -> Result<()> {
    // The Raft libraries describe each step of each of thousands of groups.
    let filter = EnvFilter::try_new(format!("raft=error,raft_engine=error,{}", args.log_level))
        .context("--log-level should be error, warn, info, debug or trace")?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let logs = logs.log_internal_errors(false);
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(std::io::stderr().is_terminal()).init();
    }
    Ok(())
}
