//! A cluster of real processes on this machine, laid out as a workload's `[cluster]` says, or only some of them.
//!
//! Servers are told nothing of the workload but the world's size and the retention.

mod commands;
mod events;
mod flags;
mod injury;
mod server;
mod topology;
mod world;

pub use commands::Commands;
pub use events::{Conductor, Reach, Strike};
use flags::{CERTIFICATE_FILE, Flags, KEY_FILE};
pub use flags::{Secrets, listen_ip};
pub use injury::{Injury, OutsideFault, Region, outages};
use server::Server;
pub use topology::{Host, Instance, PORTS_PER_SERVER, Topology};
pub use world::{fill_world, found_world};

use crate::certificate::Certificate;
use crate::plan::Plan;
use crate::trade::Trade;
use anyhow::{Context, Result, bail};
use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use zonedb_net::{Config, Encryption};
use zonedb_operator::Operator;

const START_LIMIT: Duration = Duration::from_secs(60);

pub struct Cluster {
    /// Every server, also those on other machines.
    pub topology: Topology,
    /// The processes that run here, in the order of the topology.
    pub servers: Vec<Server>,
    pub secrets: Secrets,
    pub commands: Commands,
    pub certificate: Option<Certificate>,
}

/// What a machine runs its servers with.
pub struct Site<'a> {
    pub zonedb: &'a Path,
    /// For their logs, their process ids and the certificate.
    pub folder: &'a Path,
    /// Each node gets a folder in this one.
    pub data: &'a Path,
    /// Further flags for each server.
    pub flags: &'a [String],
}

impl Cluster {
    /// Starts all of a workload's servers on loopback addresses. `cores` gives the cores to run on, for a range of
    /// the workload's `machines`.
    pub fn start_all(
        plan: &Plan,
        zonedb: &Path,
        folder: &Path,
        cores: impl Fn(std::ops::Range<usize>) -> Vec<usize>,
    ) -> Result<Self> {
        let mut ips = loopback_addresses();
        let topology = Topology::new(plan, &Topology::hosts_of(plan), |_, _| {
            let ip = ips.next().context("there are no more loopback addresses")?;
            anyhow::Ok((ip.to_string(), free_ports(ip)?))
        })?;
        let certificate = plan.workload.cluster.tls.then(Certificate::generate).transpose()?;
        let (site, mut taken) = (Site { zonedb, folder, data: &folder.join("data"), flags: &[] }, 0);
        Self::start(plan, topology, Secrets::random(), certificate, &site, |instance| {
            taken += instance.cores.len();
            Some(cores(taken - instance.cores.len()..taken))
        })
    }

    /// Starts the servers to which `cores` gives any.
    pub fn start(
        plan: &Plan,
        topology: Topology,
        secrets: Secrets,
        certificate: Option<Certificate>,
        site: &Site,
        mut cores: impl FnMut(&Instance) -> Option<Vec<usize>>,
    ) -> Result<Self> {
        let (flags, mut servers) = (Flags::new(plan, &topology, &secrets, site.zonedb)?, Vec::new());
        for instance in &topology.instances {
            let Some(cores) = cores(instance) else { continue };
            if let Some(certificate) = certificate.as_ref().filter(|_| instance.secure) {
                write_once(&site.folder.join(CERTIFICATE_FILE), &certificate.pem)?;
                write_once(&site.folder.join(KEY_FILE), &certificate.key_pem)?;
            }
            let data = (instance.trade == Trade::Node).then(|| site.data.join(&instance.name));
            let args = [&flags.of(instance, data.as_ref()), site.flags].concat();
            let launch = server::Launch {
                program: site.zonedb.into(),
                args,
                environment: flags.environment(instance),
                cores,
                folder: site.folder.into(),
                data,
            };
            servers.push(Server::start(instance.name.clone(), instance.address(), launch)?);
        }
        let commands = Commands::new(site.zonedb, plan, &topology, &secrets);
        Ok(Self { topology, servers, secrets, commands, certificate })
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
}

/// A file that is right already is left alone, since a server may be reading it.
fn write_once(path: &Path, text: &str) -> Result<()> {
    if std::fs::read_to_string(path).ok().as_deref() != Some(text) {
        std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(())
}

/// An operator that the workload's nodes will take. With `tls` they refuse plaintext, on loopback too.
pub fn operator(plan: &Plan, seeds: Vec<String>, admin_token: &str) -> Operator {
    let mut config = Config::operator(seeds, admin_token);
    if plan.workload.cluster.tls {
        config.encryption = Encryption::Always;
    }
    Operator::with_config(config)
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

/// Each server has a loopback address to itself, so that nothing takes its ports while it is down.
fn loopback_addresses() -> impl Iterator<Item = Ipv4Addr> {
    let first = u32::from(Ipv4Addr::new(127, 1, 0, 1)) + (random() % (250 << 16)) as u32;
    (first..).map(Ipv4Addr::from).take_while(Ipv4Addr::is_loopback)
}

/// The first of a server's consecutive ports.
fn free_ports(ip: Ipv4Addr) -> Result<u16> {
    let are_free =
        |first: &u16| (*first..first + PORTS_PER_SERVER).all(|port| TcpListener::bind((ip, port)).is_ok());
    (0..100)
        .map(|_| 10_000 + (random() % 20_000) as u16)
        .find(are_free)
        .context("found no free port on loopback")
}
