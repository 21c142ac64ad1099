//! The command line of each kind of server.

use super::random;
use super::topology::{Instance, Topology};
use crate::plan::Plan;
use crate::trade::Trade;
use anyhow::{Context, Result};
use ring::hmac;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

/// How many addresses of nodes, or of gateways, a server is started with. It learns the rest from them.
const SEEDS: usize = 8;
/// Linux takes at most 128 KiB in one variable of the environment.
const WATCHERS_MAX: usize = 12_000;
/// These two are in the servers' working folder.
pub const CERTIFICATE_FILE: &str = "certificate.pem";
pub const KEY_FILE: &str = "key.pem";

/// What the servers of one run authenticate with.
#[derive(Clone)]
pub struct Secrets {
    pub cluster: String,
    pub admin_token: String,
    pub jwt: String,
    pub edge: String,
}

impl Secrets {
    pub fn random() -> Self {
        Self::derived_from(&format!("{:016x}{:016x}", random(), random()))
    }

    /// None of them gives away another, or the `secret`.
    pub fn derived_from(secret: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes());
        let [cluster, admin_token, jwt, edge] = ["cluster", "admin", "jwt", "edge"].map(|purpose| {
            hmac::sign(&key, purpose.as_bytes()).as_ref()[..16]
                .iter()
                .map(|byte| format!("{byte:02x}"))
                .collect()
        });
        Self { cluster, admin_token, jwt, edge }
    }
}

/// Makes the arguments of a cluster's servers.
pub struct Flags<'a> {
    plan: &'a Plan,
    topology: &'a Topology,
    secrets: &'a Secrets,
    /// Builds from before `--threads` can still be measured, with one core to a gateway.
    has_threads: bool,
    /// The same goes for builds from before `--rebalance-to`.
    has_rebalancing: bool,
}

impl<'a> Flags<'a> {
    pub fn new(plan: &'a Plan, topology: &'a Topology, secrets: &'a Secrets, zonedb: &Path) -> Result<Self> {
        let has_flag = |verb: &str, flag: &str| {
            let help = Command::new(zonedb).args([verb, "--help"]).output();
            let help = help.with_context(|| format!("running {}", zonedb.display()))?.stdout;
            anyhow::Ok(String::from_utf8_lossy(&help).contains(flag))
        };
        let (has_threads, has_rebalancing) =
            (has_flag("gateway", "--threads")?, has_flag("edge", "--rebalance-to")?);
        Ok(Self { plan, topology, secrets, has_threads, has_rebalancing })
    }

    /// `data` is a node's folder.
    pub fn of(&self, instance: &Instance, data: Option<&PathBuf>) -> Vec<String> {
        let (secrets, threads) = (self.secrets, instance.cores.len());
        let [listen, second] = [instance.port, instance.port + 1]
            .map(|port| format!("{}:{port}", listen_ip(&instance.hostname)));
        let mut flags = vec![("listen", listen)];
        match instance.trade {
            Trade::Node => flags.extend([
                ("advertise", instance.address()),
                ("id", instance.number.to_string()),
                ("machine", instance.host.clone()),
                ("http", second),
            ]),
            Trade::Gateway => {
                flags.extend([
                    ("url", instance.address()),
                    ("jwt-secret", secrets.jwt.clone()),
                    ("guests", "on".into()),
                    // A workload's bots may watch as much of the world as they like.
                    ("query-zones", (16 * self.plan.grid.zone_count()).max(256).to_string()),
                ]);
                if self.has_threads || threads > 1 {
                    flags.push(("threads", threads.to_string()));
                }
                if self.topology.has_edges() {
                    flags.push(("edge-listen", instance.second_address()));
                    flags.push(("edge-secret", secrets.edge.clone()));
                }
            }
            _ => flags.extend([
                ("gateways", self.seeds(Trade::Gateway, Instance::second_address)),
                ("threads", threads.to_string()),
                ("url", instance.address()),
                ("metrics", second),
                ("edge-secret", secrets.edge.clone()),
            ]),
        }
        if instance.trade == Trade::Edge && self.has_rebalancing && !self.topology.has_bots_beside_edges {
            flags.extend(self.topology.of(Trade::Edge).map(|edge| ("rebalance-to", edge.address())));
        }
        if instance.trade != Trade::Edge {
            flags.push(("join", self.seeds(Trade::Node, Instance::address)));
            flags.push(("secret", secrets.cluster.clone()));
            flags.push(("admin-token", secrets.admin_token.clone()));
        }
        flags.extend(data.map(|data| ("data", data.display().to_string())));
        if instance.secure {
            flags.extend([("tls-cert", CERTIFICATE_FILE.to_owned()), ("tls-key", KEY_FILE.to_owned())]);
        }
        if self.plan.workload.cluster.tls {
            flags.push(("encrypt", "always".to_owned()));
        }
        let flags = flags.into_iter().map(|(flag, value)| format!("--{flag}={value}"));
        [instance.trade.name(), "--testing"].map(str::to_owned).into_iter().chain(flags).collect()
    }

    /// What to mark. It is not among the flags, so that builds from before marks can still be measured.
    pub fn environment(&self, instance: &Instance) -> Vec<(&'static str, String)> {
        let groups = (0..self.plan.workload.groups.len()).filter(|_| instance.trade == Trade::Gateway);
        let watchers = groups.flat_map(|group| self.plan.observer_keys(group)).take(WATCHERS_MAX);
        let watchers = Vec::from_iter(watchers.map(|key| key.0.to_string())).join(",");
        let settings = [
            ("ZONEDB_MARKS_EVERY", self.plan.marks_every().to_string()),
            ("ZONEDB_MARKS_WATCHERS", watchers),
        ];
        settings.into_iter().filter(|(_, value)| !value.is_empty()).collect()
    }

    /// Spread over the hosts, so that the loss of one leaves most of them.
    fn seeds(&self, trade: Trade, address: fn(&Instance) -> String) -> String {
        let mut servers: Vec<_> = self.topology.of(trade).collect();
        servers.sort_by_key(|server| server.cores.start);
        servers.into_iter().take(SEEDS).map(address).collect::<Vec<_>>().join(",")
    }
}

/// A host that is a loopback address shares its machine with others, and listens on that address alone.
/// Any other listens on all of its machine's.
pub fn listen_ip(hostname: &str) -> Ipv4Addr {
    hostname.parse().ok().filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED)
}
