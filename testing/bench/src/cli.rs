//! The command line.

use crate::cluster::OutsideFault;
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
    // It lets a run use whichever cores are idle. It is off because servers and bots then compete for cores, so the
    // figures say little about the bounds. Turn it on when the machine is shared or too small. Its gain was not
    // measured by itself. journal/floods.md has runs with it.
    /// Let every process use every core
    #[arg(long)]
    pub no_pin: bool,
    // It saves the time that touching the memory takes, which was not measured, and shows what a new machine's first
    // run is like. It is off because that run had a view p99 of 99 to 104 ms, against 85 ms with warm memory. Turn it
    // on when several runs share a machine, or latency does not matter. See journal/cold-memory.md.
    /// Do not touch the machine's memory beforehand
    #[arg(long)]
    pub cold: bool,
    // It measures what a backup costs the nodes, which was under 3% of their processor time, and how long a restore
    // takes. It is off because it lengthens the run, and no run with it has yet met the bounds on latency. Turn it on
    // to measure a change to backups. See journal/backup.md.
    /// Take a continuous backup during the run, and then time its restore onto a new cluster
    #[arg(long)]
    pub backup: bool,
    // An instrumented server writes its profile only when it exits. It is off because handing over takes some seconds.
    // `packaging/optimize` turns it on. See journal/optimized-builds.md.
    /// End the servers with SIGTERM instead of killing them
    #[arg(long, conflicts_with = "backup")]
    pub stop_gently: bool,
}

#[derive(Subcommand)]
pub enum Verb {
    /// Do one machine's share of a run on separate machines: its servers, its bots, or both
    Machine(MachineArgs),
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
    /// Run one machine's share of the bots against a cluster that was started by hand and set up, and check it
    Part(PartArgs),
    /// Report on a run from the results of all its parts
    Merge {
        #[arg(required = true, value_name = "RESULT")]
        results: Vec<PathBuf>,
        /// The highest peak of any server, if they were started by hand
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
pub struct MachineArgs {
    #[command(flatten)]
    pub workload: WorkloadArgs,
    /// The list of hosts, with a line `HOST KIND [CORES] [FLAGS]` for each machine
    #[arg(long, value_name = "FILE")]
    pub hosts: PathBuf,
    /// Which of those hosts this machine is
    #[arg(long = "as", value_name = "HOST")]
    pub name: String,
    /// The servers' secrets are derived from this. It must be the same on every machine
    #[arg(long, env = "ZONEDB_BENCH_SECRET", hide_env_values = true)]
    pub secret: String,
    /// Where the servers' logs go and, on the coordinator, report.json and report.html
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Where nodes keep their data during the run. The default is the folder for temporary files
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// The first of the ports that each machine listens on. It takes two, and two more for each server
    #[arg(long, default_value_t = 7400)]
    pub port: u16,
    /// A fault that will be applied from outside to a host, or to one server's address. A machine that goes down is noticed without this
    #[arg(long, value_name = "AT,FOR,WHERE")]
    pub fault: Vec<OutsideFault>,
    /// Record no log further than this from a part's own zones. It saves memory, and more checks are skipped
    #[arg(long, value_name = "ZONES")]
    pub margin: Option<u16>,
    /// Save all that this machine checked, for `check`. After a broken promise it is saved anyway
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// The server to run, if not the `zonedb` beside this program
    #[arg(long, value_name = "FILE")]
    pub zonedb: Option<PathBuf>,
    // It is off for the same reason as `Run::no_pin`, which says what it gains and when to use it (journal/floods.md).
    /// Let every process use every core, as when all the hosts are loopback addresses
    #[arg(long)]
    pub no_pin: bool,
    // It is off for the same reason as `Run::cold`, which says what it gains and when to use it
    // (journal/cold-memory.md).
    /// Do not touch the machine's memory beforehand
    #[arg(long)]
    pub cold: bool,
}

impl MachineArgs {
    pub fn outputs(&self) -> Outputs {
        Outputs { report: Some(self.out.join("report.json")), html: None }
    }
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
    /// A fault that will be applied from outside to a host, a node's address or a gateway's URL
    #[arg(long, value_name = "AT,FOR,WHERE")]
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
    pub fn source(&self) -> Result<Source> {
        let path = self.workload.as_ref().context("no workload was given")?;
        let text = std::fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        Ok(Source { text, options: self.options.clone() })
    }

    pub fn plan(&self) -> Result<Plan> {
        Plan::new(self.source()?)
            .with_context(|| self.workload.clone().unwrap_or_default().display().to_string())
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
