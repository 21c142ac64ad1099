//! A cluster of real processes on this machine, one for each of a workload's `machines`, or only some of them.
//!
//! Servers are told nothing of the workload but the world's size and the retention.

mod events;
mod injury;
mod server;
mod world;

pub use events::apply_events;
pub use injury::{Injury, OutsideFault, outages};
use server::Server;
pub use world::{fill_world, found_world};

use crate::cli::ServeArgs;
use crate::part::Trade;
use crate::plan::Plan;
use crate::scoreboard::Scoreboard;
use anyhow::{Context, Result, bail};
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

const START_LIMIT: Duration = Duration::from_secs(60);
/// How many nodes' addresses each server is started with.
const SEEDS: usize = 8;

#[derive(Default)]
pub struct Cluster {
    /// The nodes, and then the gateways.
    pub servers: Vec<Server>,
    nodes: usize,
    pub admin_token: String,
    pub jwt_secret: String,
    pub injuries: Vec<Injury>,
}

impl Cluster {
    /// `cores` gives each server's cores, by its number.
    pub fn start(
        plan: &Plan,
        zonedb: &Path,
        folder: &Path,
        cores: impl Fn(usize) -> Vec<usize>,
    ) -> Result<Self> {
        let machines = plan.workload.cluster.machines as usize;
        let nodes = machines - plan.workload.cluster.gateways as usize;
        let [secret, admin_token, jwt_secret] =
            [(); 3].map(|()| format!("{:016x}{:016x}", random(), random()));
        let addresses = addresses(machines)?;
        let seeds: Vec<_> = addresses[..nodes.min(SEEDS)].iter().map(ToString::to_string).collect();
        let mut servers = Vec::new();
        for (index, address) in addresses.into_iter().enumerate() {
            let (verb, number) =
                if index < nodes { ("node", index + 1) } else { ("gateway", index - nodes + 1) };
            let name = format!("{verb}{number}");
            let mut flags =
                vec![("listen", address.to_string()), ("join", seeds.join(",")), ("secret", secret.clone())];
            let data = (index < nodes).then(|| folder.join("data").join(&name));
            match &data {
                Some(data) => flags.extend([
                    ("data", data.display().to_string()),
                    ("id", number.to_string()),
                    ("machine", name.clone()),
                    ("http", metrics_address(address).to_string()),
                    ("admin-token", admin_token.clone()),
                ]),
                None => flags.extend([
                    ("jwt-secret", jwt_secret.clone()),
                    // A workload's bots may watch as much of the world as they like.
                    ("query-zones", (16 * plan.grid.zone_count()).max(256).to_string()),
                ]),
            }
            let flags = flags.into_iter().map(|(flag, value)| format!("--{flag}={value}"));
            let args = [verb.to_owned(), "--testing".to_owned()].into_iter().chain(flags).collect();
            let launch = server::Launch {
                program: zonedb.into(),
                args,
                cores: cores(index),
                folder: folder.into(),
                data,
            };
            let address = if index < nodes { address.to_string() } else { format!("ws://{address}") };
            servers.push(Server::start(name, address, launch)?);
        }
        Ok(Self { servers, nodes, admin_token, jwt_secret, injuries: Vec::new() })
    }

    /// This machine's share of a cluster. The servers take their secrets from the environment.
    pub fn start_some(args: &ServeArgs, zonedb: &Path, folder: &Path) -> Result<Self> {
        let (is_node, cores) = (args.trade == Trade::Node, crate::host::cores()?);
        let start = |at: &String| {
            let own = crate::bots::address_of(&format!("ws://{at}"))?;
            let ip = if own.ip().is_loopback() { own.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
            let mut flags = vec![("listen", SocketAddr::new(ip, own.port()).to_string())];
            flags.push(("join", args.access.join.join(",")));
            let address = if is_node { at.clone() } else { format!("ws://{at}") };
            flags.push((if is_node { "advertise" } else { "url" }, address.clone()));
            let data = is_node.then(|| folder.join("data").join(server::file_name(at)));
            flags.extend(data.iter().map(|data| ("data", data.display().to_string())));
            let http = args.http_above.filter(|_| is_node).map(|above| own.port().saturating_add(above));
            flags.extend(http.map(|port| ("http", SocketAddr::new(ip, port).to_string())));
            let flags = flags.into_iter().map(|(flag, value)| format!("--{flag}={value}"));
            let first = [if is_node { "node" } else { "gateway" }, "--testing"].map(str::to_owned);
            let args = first.into_iter().chain(flags).chain(args.flags.iter().cloned()).collect();
            let (program, cores, folder) = (zonedb.into(), cores.clone(), folder.into());
            Server::start(address.clone(), address, server::Launch { program, args, cores, folder, data })
        };
        let servers: Vec<_> = args.at.iter().map(start).collect::<Result<_>>()?;
        Ok(Self { nodes: if is_node { servers.len() } else { 0 }, servers, ..Self::default() })
    }

    pub async fn wait_listening(&mut self) -> Result<()> {
        let deadline = crate::host::now() + START_LIMIT;
        for server in &mut self.servers {
            while !server.has_said("listening on") {
                if let Some(death) = server.death() {
                    bail!("{death}");
                }
                anyhow::ensure!(crate::host::now() < deadline, "{} did not start listening", server.name);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    }

    /// The server with this address, if it runs here.
    fn at(&mut self, address: &str) -> Option<&mut Server> {
        self.servers.iter_mut().find(|server| server.address == address)
    }

    fn busiest_gateway(&self, scoreboard: &Scoreboard) -> Option<String> {
        let gateways = self.servers[self.nodes..].iter().enumerate();
        let busiest =
            gateways.max_by_key(|(index, server)| (!server.is_down(), scoreboard.clients_of(*index)));
        busiest.map(|(_, server)| server.address.clone())
    }

    pub fn seeds(&self) -> Vec<String> {
        self.servers[..self.nodes].iter().map(|server| server.address.clone()).collect()
    }

    /// The nodes'.
    pub fn metrics_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self.servers[..self.nodes].iter().filter_map(|server| server.address.parse().ok());
        addresses.map(metrics_address).collect()
    }

    pub fn gateway_urls(&self) -> Vec<String> {
        self.servers[self.nodes..].iter().map(|server| server.address.clone()).collect()
    }
}

/// `zonedb` is looked for beside this program.
pub fn find_zonedb(given: Option<PathBuf>) -> Result<PathBuf> {
    let path = match given {
        Some(path) => path,
        None => {
            let path = std::env::current_exe()?.with_file_name("zonedb");
            build_under_cargo(&path)?;
            path
        }
    };
    std::fs::canonicalize(&path).with_context(|| {
        format!("there is no {}. Build both programs: cargo build --release --workspace", path.display())
    })
}

/// `cargo run` builds only the program that it runs, which would leave the server missing or stale.
fn build_under_cargo(zonedb: &Path) -> Result<()> {
    let [cargo, package, manifest] = ["CARGO", "CARGO_PKG_NAME", "CARGO_MANIFEST_PATH"].map(std::env::var_os);
    let (Some(cargo), Some(manifest)) = (cargo, manifest) else { return Ok(()) };
    if package.is_some_and(|package| package == env!("CARGO_PKG_NAME")) {
        let folder = zonedb.parent().and_then(Path::file_name).context("this program is in no folder")?;
        let profile = if folder == "debug" { "dev".as_ref() } else { folder };
        let mut build = Command::new(cargo);
        build
            .args(["build", "--workspace", "--bin", "zonedb", "--manifest-path"])
            .arg(manifest)
            .arg("--profile")
            .arg(profile);
        // Some build scripts watch what cargo has set for this program, and would run again.
        for (name, _) in std::env::vars()
            .filter(|(name, _)| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
        {
            build.env_remove(name);
        }
        anyhow::ensure!(build.status()?.success(), "zonedb could not be built");
    }
    Ok(())
}

pub fn random() -> u64 {
    RandomState::new().hash_one(0)
}

/// Where the node that listens on `address` serves its metrics.
fn metrics_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port() + 1)
}

/// Each server has a loopback address to itself, so that nothing takes its port while it is down.
fn addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let first = u32::from(Ipv4Addr::new(127, 1, 0, 1)) + (random() % (250 << 16)) as u32;
    let is_free = |address| TcpListener::bind(address).is_ok();
    let free = |ip: Ipv4Addr| {
        let tries = (0..100).map(|_| SocketAddr::from((ip, 10_000 + (random() % 20_000) as u16)));
        { tries }
            .find(|address| is_free(*address) && is_free(metrics_address(*address)))
            .context("found no free port on loopback")
    };
    (first..).take(count).map(|ip| free(ip.into())).collect()
}
