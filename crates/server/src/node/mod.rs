//! `zonedb node`: gives a node's core its sockets, its disk and the time.

mod checks;
mod driver;
pub mod fence;
mod function_metrics;
mod metrics;
mod stopwatch;
mod watchdog;
mod welcome;
mod worker;

pub use driver::RUN_LIMIT;

use crate::access::{Access, secret_id};
use crate::monitor::Monitor;
use crate::secrets::Uses;
use crate::signals::Stop;
use crate::switches::Switches;
use anyhow::{Context, Result, ensure};
use driver::Driver;
use fence::Fence;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket};
use zonedb_format::Peer;
use zonedb_format::map::Holds;
use zonedb_format::replication::ClockSource;
use zonedb_model::NodeId;
use zonedb_net::Net;
use zonedb_node::{Config, Limits};
use zonedb_storage::{Folder, Scrubber, keep_new_files_private};

/// A whole cluster may dial at once.
const BACKLOG: u32 = 4096;

const FAULTS: &str = "\
To rehearse faults, start a node, a gateway or an edge with --testing, and write these lines to its standard input:
  isolate both|in|out|off     Drop its traffic with other servers
  cut node ID|gateway ID|off  Drop its traffic with that one server
  slow_net MS, slow_disk MS   Delay what it sends to servers, or each sync. 0 ends the delay
  disk_full on|off            Make writes and syncs fail
  disk_cramped on|off         Make the disk seem nearly full, though writes succeed
  clock_ahead MS              Make its wall clock read ahead of the machine's
  power_loss                  Drop unsynced writes, print `powerless`, and freeze with open sockets until killed";

#[derive(clap::Args)]
#[command(after_help = FAULTS)]
pub struct Args {
    /// Where to listen for nodes, gateways and operators.
    #[arg(long, env = "ZONEDB_LISTEN", default_value = "127.0.0.1:7400", value_name = "IP:PORT", value_parser = crate::listen_address::parse)]
    listen: SocketAddr,
    /// Where they reach this node, if not at the address that it listens on.
    #[arg(long, env = "ZONEDB_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The folder for this node's log and checkpoints.
    #[arg(long, env = "ZONEDB_DATA", value_name = "DIR")]
    data: PathBuf,
    /// This node's number, which must outlast its disk [default: a hash of its address]
    #[arg(long, env = "ZONEDB_ID", value_parser = clap::value_parser!(u32).range(1..))]
    id: Option<u32>,
    /// Nodes that fail together share this name, and so never a shard [default: the host's name, with one name for all nodes that share a kernel]
    #[arg(long, env = "ZONEDB_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// What this node may be given to hold.
    #[arg(long, env = "ZONEDB_HOSTS", default_value = "all", value_name = "WHAT")]
    hosts: Hosts,
    /// How long a node may stay away before its replicas are rebuilt elsewhere.
    #[arg(long, env = "ZONEDB_REPAIR_AFTER", default_value = "30", value_name = "SECONDS", value_parser = seconds)]
    repair_after: Duration,
    /// The least time between proposals, which grows as the node gets busy and with the cluster. Raise it where packets are dear.
    #[arg(long, env = "ZONEDB_SHORTEST_ROUND", default_value = "0.5", value_name = "MS", value_parser = milliseconds)]
    shortest_round: Duration,
    /// How long to rest between two checks of all the files on the disk.
    #[arg(long, env = "ZONEDB_SCRUB_EVERY", default_value = "600", value_name = "SECONDS", value_parser = seconds)]
    scrub_every: Duration,
    /// Lets a folder that last ran with another secret run with this one. The error without it gives the id.
    #[arg(long, env = "ZONEDB_PREVIOUS_SECRET_ID", value_name = "ID", value_parser = secret_id)]
    previous_secret_id: Option<u32>,
    /// Takes back files that kept this disk number when release 0.2.0 moved the folder. Never for a copy's files.
    #[arg(long, value_name = "NUMBER")]
    previous_disk: Option<u64>,
    /// Where to serve /metrics, /health and /ready.
    #[arg(long, env = "ZONEDB_HTTP", value_name = "IP:PORT", value_parser = crate::listen_address::parse)]
    http: Option<SocketAddr>,
    /// How many of a game's exceptions each zone logs in a second. Any client may be able to cause them.
    #[arg(long, env = "ZONEDB_EXCEPTIONS_LOGGED", default_value_t = Limits::default().shard.failures_logged_a_second, value_name = "COUNT")]
    exceptions_logged: usize,
    // It lets a test inject real faults into the binary that is shipped. It is off because the process then obeys its
    // standard input, and exits when that closes. Turn it on only in tests and benchmarks. It is not for speed, and no
    // gain was measured. See journal/test-switches.md.
    /// Take faults from standard input, and exit when it ends. Never for a real cluster.
    #[arg(long)]
    testing: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Hosts {
    All,
    Shards,
    Directory,
}

pub async fn run(args: Args) -> Result<()> {
    args.access.check_for_listening(args.listen)?;
    ensure!(
        args.advertise.is_some() || !args.listen.ip().is_unspecified(),
        "nobody can connect to {}: say where this node is with --advertise HOST:PORT",
        args.listen
    );
    let (stop, switches) = (Stop::watch()?, Switches::new(args.testing));
    // Connections are refused until it listens, so the check below never waits for this process itself.
    let socket = bind(args.listen, "--listen")?;
    let local = socket.local_addr()?;
    let address = args.advertise.clone().unwrap_or_else(|| local.to_string());
    let hashed = NodeId(crc32fast::hash(address.as_bytes()).max(1));
    welcome::check_release(&args.data, args.access.net_config(Peer::Starting(zonedb_net::random()))).await?;
    keep_new_files_private();
    args.previous_disk.map_or(Ok(()), |disk| Folder::resume_relabelling(&args.data, disk))?;
    let folder = Folder::claim(&args.data, args.id.map(NodeId), hashed, &address)?;
    folder.check_secret(&args.access.secret_fingerprints(), args.previous_secret_id)?;
    let net_config = args.access.net_config(Peer::Node(folder.node()));
    let fence = Fence::check(folder.node(), args.data.clone(), folder.cluster().is_some())?;
    if let Some(advertised) = &args.advertise {
        fence.check_address(net_config.clone(), advertised).await?;
    }
    let listener = listen(socket, "--listen")?;

    let monitor = Monitor::default();
    crate::memory::watch(monitor.clone())?;
    args.access.secrets_file.follow(monitor.clone(), Uses::ClusterSecrets, |_| Ok(()))?;
    if let Some(http) = args.http {
        let listener = listen(bind(http, "--http")?, "--http")?;
        tokio::spawn(axum::serve(listener, monitor.routes()).into_future());
        checks::start(folder.node(), &address, &args.access, monitor.clone())?;
    }
    let mut net = Net::new(net_config);
    net.listen(listener);
    let config = config(&args, folder.node(), address);
    tracing::info!(id = %config.id, address = config.address, machine = config.machine, "starting");
    let scrubber = Scrubber::start(folder.path(), &folder.medium(), args.scrub_every)?;
    let driver = Driver::new(config, net, folder, args.access, scrubber, monitor, args.shortest_round)?;
    println!("listening on {local}");
    driver.run(stop, switches).await?.map_or(Ok(()), |why| Err(fence.stop(why)))
}

fn config(args: &Args, id: NodeId, address: String) -> Config {
    let mut limits = Limits::default();
    limits.shard.failures_logged_a_second = args.exceptions_logged;
    Config {
        id,
        id_is_given: args.id.is_some(),
        clock_source: boot_id()
            .and_then(|id| clock_source(&id, &gethostname::gethostname().to_string_lossy(), &address)),
        address,
        machine: args.machine.clone().unwrap_or_else(|| gethostname::gethostname().to_string_lossy().into()),
        kernel: args.machine.is_none().then(boot_id).flatten(),
        holds: match args.hosts {
            Hosts::All => Holds::Both,
            Hosts::Shards => Holds::Shards,
            Hosts::Directory => Holds::Directory,
        },
        planning: zonedb_directory::Settings { repair_after: args.repair_after, ..Default::default() },
        limits,
        seeds: args.access.join.len() as u16,
        random_seed: zonedb_net::random(),
    }
}

/// Containers see their host's. Only Linux has one.
fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().map(|id| id.trim().into())
}

/// Virtual machines that were resumed from one snapshot have one boot id, and may have one name. Their addresses tell them apart.
fn clock_source(boot_id: &str, host_name: &str, address: &str) -> Option<ClockSource> {
    let is_loopback = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback());
    let host = address.rsplit_once(':').filter(|_| !is_loopback).map_or("", |(host, _)| host);
    ClockSource::new(crc32fast::hash(format!("{boot_id} {host_name} {host}").as_bytes()))
}

fn bind(address: SocketAddr, flag: &str) -> Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}, so choose another {flag}"))?;
    Ok(socket)
}

fn listen(socket: TcpSocket, flag: &str) -> Result<TcpListener> {
    let address = socket.local_addr()?;
    socket.listen(BACKLOG).with_context(|| format!("cannot listen on {address}, so choose another {flag}"))
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn milliseconds(text: &str) -> Result<Duration> {
    let span = seconds(text)? / 1000;
    ensure!(span <= Duration::from_millis(50), "at most 50 is allowed");
    Ok(span)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_with_one_boot_id_and_one_name_do_not_answer_for_each_others_clocks() {
        let at = |address| clock_source("boot", "image", address);
        assert_ne!(at("10.0.0.1:7400"), at("10.0.0.2:7400"));
        assert_eq!(at("10.0.0.1:7400"), at("10.0.0.1:7401"));
        assert_eq!(at("127.0.0.1:7400"), at("127.0.0.2:7400"));
    }
}
