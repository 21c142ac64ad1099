//! The command line.

use crate::cluster::OutsideFault;
use crate::part::Trade;
use crate::plan::{Part, Plan};
use crate::workload::{Options, Source};
use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use std::path::PathBuf;

/// Runs a workload against a real cluster, measures it, and checks every promise.
///
/// Exit 0: all held. 1: an expectation was missed. 2: it could not run. 3: a promise was broken.
#[derive(Parser)]
#[command(
    name = "zonedb-bench",
    version,
    args_conflicts_with_subcommands = true,
    arg_required_else_help = true
)]
pub struct Cli {
    #[command(subcommand)]
    pub verb: Option<Verb>,
    #[command(flatten)]
    pub run: Run,
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    pub workload: WorkloadArgs,
    #[command(flatten)]
    pub outputs: Outputs,
    #[command(flatten)]
    pub keeping: Keeping,
    /// The server to run, if not the `zonedb` beside this program
    #[arg(long, value_name = "FILE")]
    pub zonedb: Option<PathBuf>,
    /// Let every process use every core
    #[arg(long)]
    pub no_pin: bool,
    /// Do not touch the machine's memory beforehand
    #[arg(long)]
    pub cold: bool,
}

#[derive(Subcommand)]
pub enum Verb {
    /// Start one machine's nodes or gateways, watch them, and apply the workload's events that fall on them
    Serve(ServeArgs),
    /// Say what each part of a run would have to record and check, for sizing its machine
    Shares {
        #[command(flatten)]
        workload: WorkloadArgs,
        #[arg(long, value_name = "N")]
        parts: usize,
        /// As for `part`
        #[arg(long, value_name = "ZONES")]
        margin: Option<u16>,
    },
    /// Found a cluster on servers that are running and empty, publish Driftmere, and load a workload's rows
    SetUp {
        #[command(flatten)]
        workload: WorkloadArgs,
        #[command(flatten)]
        access: Access,
    },
    /// Run one machine's share of the bots against a cluster that is set up, and check it
    Part(PartArgs),
    /// Report on a run from the results of all its parts
    Merge {
        #[arg(required = true, value_name = "RESULT")]
        results: Vec<PathBuf>,
        /// The highest peak of any server, unless `serve` has watched them
        #[arg(long, value_name = "MIB")]
        memory_mib: Option<f64>,
        #[command(flatten)]
        outputs: Outputs,
    },
    /// Check and measure a run again, from what `--record` saved
    Check {
        record: PathBuf,
        /// For the record of a part: where to write its result
        #[arg(long, value_name = "FILE")]
        result: Option<PathBuf>,
        #[command(flatten)]
        outputs: Outputs,
    },
    /// One process of bots
    #[command(hide = true)]
    Bots { job: PathBuf },
}

#[derive(Args)]
pub struct ServeArgs {
    #[command(flatten)]
    pub workload: WorkloadArgs,
    /// What the servers are
    #[arg(long = "as", value_name = "WHAT")]
    pub trade: Trade,
    /// Where others reach them, one address for each
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    pub at: Vec<String>,
    /// Have each node serve /metrics this many ports above its own
    #[arg(long, value_name = "N")]
    pub http_above: Option<u16>,
    /// Time 0, as for `part`
    #[arg(long, value_name = "SECONDS")]
    pub start_at: f64,
    /// Where to write what happened to them, for `merge`
    #[arg(long, value_name = "FILE")]
    pub result: PathBuf,
    /// How long they go on after the run, for the parts to fetch the ends of the logs
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    pub linger: u64,
    #[command(flatten)]
    pub access: Access,
    /// A new folder for their data, logs and NAME.pid files. All but the data is kept
    #[arg(long, value_name = "DIR")]
    pub folder: Option<PathBuf>,
    /// The server to run, if not the `zonedb` beside this program
    #[arg(long, value_name = "FILE")]
    pub zonedb: Option<PathBuf>,
    /// Further flags for each server
    #[arg(last = true)]
    pub flags: Vec<String>,
}

#[derive(Args)]
pub struct PartArgs {
    #[command(flatten)]
    pub workload: WorkloadArgs,
    /// Which part this is, such as 2/5
    #[arg(long, value_name = "I/N")]
    pub part: Part,
    /// Time 0, in seconds since 1970, the same for every part
    #[arg(long, value_name = "SECONDS")]
    pub start_at: f64,
    /// Where to write this part's result, for `merge`
    #[arg(long, value_name = "FILE")]
    pub result: PathBuf,
    #[command(flatten)]
    pub access: Access,
    /// The gateways that bots first try. The default is all that are on the cluster's map
    #[arg(long, value_delimiter = ',', value_name = "ws://HOST:PORT")]
    pub urls: Vec<String>,
    /// What the gateways check sign-ins with
    #[arg(long, env = "ZONEDB_JWT_SECRET", hide_env_values = true)]
    pub jwt_secret: String,
    /// The servers were started by `serve`, so the workload's machine events will happen
    #[arg(long)]
    pub served: bool,
    /// A fault that will be applied from outside to the node, or the gateway's URL, at this address
    #[arg(long, value_name = "AT,FOR,ADDRESS")]
    pub fault: Vec<OutsideFault>,
    /// How far any server's clock may be from this machine's
    #[arg(long, default_value_t = 1000, value_name = "MS")]
    pub clock_error_ms: u64,
    /// Record no log further than this from the part's own zones. It saves memory, and more is skipped.
    #[arg(long, value_name = "ZONES")]
    pub margin: Option<u16>,
    #[command(flatten)]
    pub keeping: Keeping,
}

#[derive(Args)]
pub struct WorkloadArgs {
    /// A file in the format of workloads/FORMAT.md
    #[arg(required = true, value_name = "WORKLOAD.toml")]
    workload: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

impl WorkloadArgs {
    pub fn plan(&self) -> Result<Plan> {
        let path = self.workload.as_ref().context("no workload was given")?;
        let text = std::fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        Plan::new(Source { text, options: self.options.clone() }).with_context(|| path.display().to_string())
    }
}

#[derive(Args)]
pub struct Access {
    /// Nodes' addresses. For `set-up`, all of them
    #[arg(long, env = "ZONEDB_JOIN", required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    pub join: Vec<String>,
    #[arg(
        long,
        env = "ZONEDB_ADMIN_TOKEN",
        hide_env_values = true,
        default_value = "",
        value_name = "TOKEN"
    )]
    pub admin_token: String,
}

#[derive(Args)]
pub struct Outputs {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write a page with latency over time. The default is beside the JSON
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

#[derive(Args)]
pub struct Keeping {
    /// Save all that was recorded, for `check`. After a broken promise it is saved anyway
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// A new folder for the servers' data, logs and NAME.pid files. All but the data is kept
    #[arg(long, value_name = "DIR")]
    pub folder: Option<PathBuf>,
}
