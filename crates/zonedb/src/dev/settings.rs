//! The addresses and secrets of a development cluster. They are kept in its folder as a config file,
//! which is how the other verbs find the cluster with no flags.

use super::{GATEWAYS, NODES};
use crate::config::DEV_CONFIG;
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use zonedb_net::{random, random_secret};

const DEFAULT_PORT: u16 = 7420;
/// Below the ports that the system hands out, so that no outgoing connection takes one while we are away.
const QUIET_PORTS: std::ops::Range<u16> = 20_000..32_000;
const FOUNDED: &str = "founded";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Settings {
    /// The nodes' addresses. They are on the cluster's map, so they stay the same.
    pub join: Vec<String>,
    pub secret: String,
    pub admin_token: String,
    pub jwt_secret: String,
    #[serde(default)]
    call: Playing,
    #[serde(default)]
    subscribe: Playing,
    #[serde(skip)]
    pub gateways: Vec<SocketAddr>,
    /// Where each node serves its metrics.
    #[serde(skip)]
    pub monitors: Vec<SocketAddr>,
}

/// In tables of their own, because a gateway that read `url` at the top would take it for its own address.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Playing {
    url: String,
}

impl Settings {
    pub fn gateway_urls(&self) -> Vec<String> {
        self.gateways.iter().map(|address| format!("ws://{address}")).collect()
    }

    pub fn prepare(data: &Path, port: Option<u16>) -> Result<Self> {
        let path = data.join(DEV_CONFIG);
        let mut settings = if path.exists() {
            let damaged = || format!("cannot read {}: mend it, or choose another --data", path.display());
            toml::from_str(&fs::read_to_string(&path).with_context(damaged)?).with_context(damaged)?
        } else {
            Self::new(port)
        };
        if let Some(taken) = settings.join.iter().find(|node| TcpListener::bind(node).is_err()) {
            bail!(
                "this world has a node at {taken}, which is in use: stop what has it, or choose another --data"
            );
        }
        let last =
            settings.call.url.trim_end_matches('/').rsplit(':').next().and_then(|port| port.parse().ok());
        let wanted = port.or(last).unwrap_or(DEFAULT_PORT);
        ensure!(
            port.is_none_or(is_free),
            "port {wanted} is in use: stop what has it, or choose another --port"
        );
        let free =
            (wanted..=u16::MAX).chain(DEFAULT_PORT..wanted).filter(|&port| is_free(port)).map(loopback);
        settings.gateways =
            free.filter(|it| !settings.join.contains(&it.to_string())).take(GATEWAYS).collect();
        ensure!(settings.gateways.len() == GATEWAYS, "no port can be listened on at {}", Ipv4Addr::LOCALHOST);
        let is_ours = |address: &SocketAddr| {
            settings.gateways.contains(address) || settings.join.contains(&address.to_string())
        };
        settings.monitors =
            spare_ports(port).map(loopback).filter(|address| !is_ours(address)).take(NODES).collect();
        settings.call.url = format!("ws://{}/", settings.gateways[0]);
        settings.subscribe = settings.call.clone();
        settings.save(&path).with_context(|| format!("cannot write {}", path.display()))?;
        ignore_in_git(data)?;
        Ok(settings)
    }

    /// A cluster is founded once. Nodes that have lost their data since must not be given a new history.
    pub fn is_founded(data: &Path) -> bool {
        data.join(FOUNDED).exists()
    }

    pub fn mark_founded(data: &Path) -> Result<()> {
        Ok(fs::write(data.join(FOUNDED), "")?)
    }

    fn new(port: Option<u16>) -> Self {
        let ports = spare_ports(port).skip(GATEWAYS).take(NODES);
        Self {
            join: ports.map(|port| loopback(port).to_string()).collect(),
            secret: random_secret(),
            admin_token: random_secret(),
            jwt_secret: random_secret(),
            call: Playing::default(),
            subscribe: Playing::default(),
            gateways: Vec::new(),
            monitors: Vec::new(),
        }
    }

    fn save(&self, path: &Path) -> Result<()> {
        let temporary = path.with_extension("tmp");
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&temporary)?;
        write!(file, "# Written by `zonedb dev` at each start.\n{}", toml::to_string(self)?)?;
        file.sync_all()?;
        Ok(fs::rename(temporary, path)?)
    }
}

/// Those that are free, from the `chosen` one on if there is one, and otherwise from a random quiet one.
fn spare_ports(chosen: Option<u16>) -> impl Iterator<Item = u16> {
    let ports = QUIET_PORTS.cycle().skip(random() as usize % QUIET_PORTS.len()).take(QUIET_PORTS.len());
    chosen.into_iter().flat_map(|first| first..=u16::MAX).chain(ports).filter(|&port| is_free(port))
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn is_free(port: u16) -> bool {
    TcpListener::bind(loopback(port)).is_ok()
}

/// A folder that has a `.gitignore` may be a project's own.
fn ignore_in_git(data: &Path) -> std::io::Result<()> {
    let path = data.join(".gitignore");
    if path.exists() { Ok(()) } else { fs::write(path, "*\n") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_own_list_of_ignored_files() {
        let folder = tempfile::tempdir().unwrap();
        let ignored = folder.path().join(".gitignore");
        ignore_in_git(folder.path()).unwrap();
        assert_eq!(fs::read_to_string(&ignored).unwrap(), "*\n");
        fs::write(&ignored, "node_modules\n").unwrap();
        ignore_in_git(folder.path()).unwrap();
        assert_eq!(fs::read_to_string(&ignored).unwrap(), "node_modules\n");
    }
}
