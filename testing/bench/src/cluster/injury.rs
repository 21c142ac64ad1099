//! The faults that machines really suffered, and what was on those machines at the time.

use super::{Instance, Topology};
use crate::bots::address_of;
use crate::workload::seconds;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use zonedb_checker::Outage;
use zonedb_format::map::{Group, Map};
use zonedb_model::{GatewayId, Moment, NodeId, SessionId, ShardId};

/// A switch takes a moment to reach its server, so an outage is certain only this long after.
const SWITCH_SLACK: Duration = Duration::from_millis(500);
/// Faults that began further apart are not counted together, since a replica may have been replaced between them.
const REPAIR_SLACK: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Injury {
    pub what: String,
    pub machine: String,
    /// Whether this process applied it, or only expects that another did.
    pub applied: bool,
    pub from: Moment,
    pub until: Moment,
    /// Where clients connected to it, if they did.
    pub gateway: Option<SocketAddr>,
    /// For a gateway behind edges: which clients it served.
    pub region: Option<Region>,
    /// The groups that had a replica there, each with whether its members were settled.
    pub groups: Vec<(Group, bool)>,
    /// Whether it certainly kept the machine from helping to commit anything.
    pub disabling: bool,
}

impl Injury {
    /// Of the server at `address`, with what it holds and serves by `map`. It is not yet known to be applied.
    /// The topology is empty if the servers were started by hand.
    pub fn to(
        address: &str,
        what: String,
        span: Range<Moment>,
        map: &Arc<Map>,
        topology: &Topology,
    ) -> Result<Self> {
        let (instance, node) = (topology.at(address), map.node_at(address));
        let takes_clients = instance.map_or(node.is_none(), |instance| instance.takes_clients);
        Ok(Self {
            what,
            machine: instance.map_or(address, |instance| &instance.name).to_owned(),
            applied: false,
            from: span.start,
            until: span.end,
            gateway: takes_clients.then(|| address_of(address)).transpose()?,
            region: if takes_clients { None } else { Region::of(map, address) },
            groups: node.map(|node| Self::groups_on(map, node)).unwrap_or_default(),
            disabling: false,
        })
    }

    fn groups_on(map: &Map, node: NodeId) -> Vec<(Group, bool)> {
        let held = map.groups().filter(|(_, placement)| placement.nodes().any(|other| other == node));
        held.map(|(group, placement)| (group, placement.leaving.is_empty())).collect()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.groups
            .iter()
            .filter_map(|(group, _)| if let Group::Shard(shard) = group { Some(*shard) } else { None })
    }
}

/// The clients that one gateway process served, by the map at the time of its fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Region {
    map: Arc<Map>,
    /// One for each of its threads.
    gateways: Vec<GatewayId>,
}

impl Region {
    /// `None` if no gateway on the map has this URL.
    pub fn of(map: &Arc<Map>, url: &str) -> Option<Self> {
        let gateways: Vec<_> =
            map.gateways.iter().filter(|(_, it)| it.url == url).map(|(id, _)| *id).collect();
        (!gateways.is_empty()).then(|| Self { map: map.clone(), gateways })
    }

    /// Whether it was the gateway for this session while its player stood in `zone`.
    pub fn covers(&self, zone: ShardId, session: SessionId) -> bool {
        let shares = self.map.regions.get(&zone).into_iter().flatten();
        { shares }.any(|share| self.gateways.contains(&share.gateway))
            && self.map.gateway_for(zone, session).is_some_and(|gateway| self.gateways.contains(&gateway))
    }
}

/// The times in which a group certainly had no majority.
pub fn outages(injuries: &[Injury], replicas: usize) -> Vec<Outage> {
    let disabling: Vec<_> = injuries.iter().filter(|injury| injury.disabling).collect();
    let mut outages = Vec::new();
    for latest in &disabling {
        for (group, _) in latest.groups.iter().filter(|(_, settled)| *settled) {
            let recent =
                |other: &&&Injury| other.from <= latest.from && latest.from - other.from < REPAIR_SLACK;
            let others =
                disabling.iter().filter(recent).filter(|other| other.groups.contains(&(*group, true)));
            let mut ends: Vec<_> = others.map(|other| (other.until, &other.machine)).collect();
            ends.sort_by(|a, b| b.cmp(a));
            let mut machines = BTreeSet::new();
            let needed = replicas - replicas / 2;
            let until = ends.into_iter().filter(|(_, machine)| machines.insert(*machine)).nth(needed - 1);
            let (from, shard) = (
                latest.from + SWITCH_SLACK,
                if let Group::Shard(shard) = group { Some(*shard) } else { None },
            );
            outages.extend(until.filter(|(until, _)| *until > from).map(|(until, _)| Outage {
                shard,
                from,
                until,
            }));
        }
    }
    outages
}

/// A fault that someone else applies, written `AT,FOR,WHERE`.
#[derive(Clone, Debug)]
pub struct OutsideFault {
    /// After time 0.
    pub at: Duration,
    pub lasts: Duration,
    /// A host, a node's address, or the URL of a gateway or an edge.
    pub target: String,
}

impl FromStr for OutsideFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [at, lasts, target] =
            text.split(',').collect::<Vec<_>>().try_into().ok().context("write it AT,FOR,WHERE")?;
        let (at, lasts): (f64, f64) = (at.parse()?, lasts.parse()?);
        ensure!(at >= 0.0 && lasts >= 0.0, "times must not be negative");
        Ok(Self { at: seconds(at), lasts: seconds(lasts), target: target.to_owned() })
    }
}

impl OutsideFault {
    /// One for each server that it hits. `map` is from before the run.
    pub fn injuries(&self, map: &Arc<Map>, topology: &Topology, zero: Moment) -> Result<Vec<Injury>> {
        let is_hit = |address: &&String| {
            let host_and_port = address.rsplit("://").next().unwrap_or(address);
            **address == self.target
                || host_and_port.rsplit_once(':').is_some_and(|(host, _)| host == self.target)
        };
        let by_machine =
            map.nodes.values().filter(|node| node.machine == self.target).map(|node| &node.address);
        let on_map =
            map.nodes.values().map(|node| &node.address).chain(map.gateways.values().map(|it| &it.url));
        let mut hit: BTreeSet<_> = on_map.filter(is_hit).chain(by_machine).cloned().collect();
        hit.extend(topology.named(&self.target).map(Instance::address));
        if hit.is_empty() {
            // Edges are not on the map.
            address_of(&self.target).with_context(|| format!("no server is at {}", self.target))?;
            hit.insert(self.target.clone());
        }
        let (what, from) = ("a fault from outside", zero + self.at);
        hit.iter().map(|it| Injury::to(it, what.to_owned(), from..from + self.lasts, map, topology)).collect()
    }
}
