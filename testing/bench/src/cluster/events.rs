//! The workload's machine events, each applied and undone on time by a task of its own.
//!
//! The conductor finds which servers hold an event's role. On one machine it applies the fault itself. On separate
//! machines it announces them shortly before the event, and each machine applies the fault to those that it runs.

use super::server::{STOP_LIMIT, Server};
use super::{Cluster, Commands, Injury, Instance, Topology};
use crate::host::{now, sleep_until};
use crate::plan::{Plan, Purpose};
use crate::workload::{Direction, Fault, Role, Target};
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::map::Map;
use zonedb_model::{Moment, NodeId};
use zonedb_operator::{Operator, Status};

/// The cluster is asked who is where this long before a firing, so that events of one instant all find
/// it as it was before any of them.
const LOOK_AHEAD: Duration = Duration::from_millis(50);
/// On separate machines, the answer must also reach every machine in time.
const LOOK_AHEAD_OF_MANY: Duration = Duration::from_secs(1);
/// Such a machine is given at least this long to hear of it.
const LEAST_NOTICE: Duration = Duration::from_millis(300);
/// A server with a slow processor runs once in each of these periods.
const THROTTLE_PERIOD: Duration = Duration::from_millis(250);

/// A rolling restart looks this often at a server that is stopping, and at a host that it has told to restart.
const STOP_POLL: Duration = Duration::from_millis(20);
/// A rolling restart repeats a failed check after this long, as the manual's loop does.
const CHECK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Who held the role in one firing of an event, and when they suffer its fault. A rolling restart has one for each host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Strike {
    /// An index into `Plan::machine_firings`.
    pub firing: usize,
    pub addresses: Vec<String>,
    /// For a cut link: its other end, as the switch `cut` names it.
    pub far_end: Option<String>,
    pub from: Moment,
    pub until: Moment,
}

impl Strike {
    /// Applies the fault at once to those of the servers that run here, and undoes it on time. Returns their names.
    pub async fn apply(&self, fault: Fault, cluster: &RefCell<Cluster>) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for server in
            cluster.borrow_mut().servers.iter_mut().filter(|it| self.addresses.contains(&it.address))
        {
            server.begin(fault)?;
            self.far_end.iter().for_each(|end| server.switch(&format!("cut {end}")));
            names.push(server.name.clone());
        }
        let for_each = |action: &dyn Fn(&mut Server) -> Result<()>| {
            let servers = &mut cluster.borrow_mut().servers;
            servers.iter_mut().filter(|server| names.contains(&server.name)).try_for_each(action)
        };
        while let Fault::SlowCpu { percent } = fault
            && now() < self.until
        {
            let running = THROTTLE_PERIOD.mul_f64(percent / 100.0);
            for_each(&|server| server.begin(Fault::Pause {}))?;
            sleep_until(self.until.min(now() + (THROTTLE_PERIOD - running))).await;
            for_each(&|server| server.end(Fault::Pause {}))?;
            sleep_until(self.until.min(now() + running)).await;
        }
        if fault == (Fault::Restart {}) {
            // Whoever watches for deaths notices the end of each process, and tells an orderly one from a failure.
            let is_running = |server: &Server| names.contains(&server.name) && server.pid().is_some();
            while cluster.borrow().servers.iter().any(is_running) && now() < self.until {
                ensure!(now() < self.from + STOP_LIMIT, "{} did not stop when told to", names.join(", "));
                tokio::time::sleep(STOP_POLL).await;
            }
        } else {
            sleep_until(self.until).await;
        }
        for_each(&|server| {
            self.far_end.iter().for_each(|_| server.switch("cut off"));
            server.end(fault)
        })?;
        Ok(names)
    }
}

/// How a fault gets to its servers.
pub enum Reach<'a> {
    Here(&'a RefCell<Cluster>),
    Announced {
        announce: &'a dyn Fn(Strike),
        /// Whether a host has said that it has undone the fault of a firing.
        has_undone: &'a dyn Fn(&str, usize) -> bool,
    },
}

pub struct Conductor<'a> {
    plan: &'a Plan,
    zero: Moment,
    topology: &'a Topology,
    operator: &'a Operator,
    commands: &'a Commands,
    /// How many bots are connected to a URL, by their own count.
    clients: &'a dyn Fn(&str) -> u64,
    reach: Reach<'a>,
    strikes: RefCell<Vec<(Strike, Fault)>>,
    injuries: RefCell<Vec<Injury>>,
}

impl<'a> Conductor<'a> {
    pub fn new(
        plan: &'a Plan,
        zero: Moment,
        topology: &'a Topology,
        operator: &'a Operator,
        commands: &'a Commands,
        clients: &'a dyn Fn(&str) -> u64,
        reach: Reach<'a>,
    ) -> Self {
        let (strikes, injuries) = Default::default();
        Self { plan, zero, topology, operator, commands, clients, reach, strikes, injuries }
    }

    /// Returns what the events did, in the order in which they did it.
    pub async fn conduct(self) -> Result<Vec<Injury>> {
        let map = self.operator.map().await?;
        let firings = self.plan.machine_firings().enumerate();
        try_join_all(
            firings.map(|(firing, (target, (at, lasts)))| self.fire(firing, target, at, lasts, &map)),
        )
        .await?;
        Ok(self.injuries.into_inner())
    }

    fn end(&self) -> Moment {
        self.zero + self.plan.duration()
    }

    async fn fire(
        &self,
        firing: usize,
        target: &Target,
        at: Duration,
        lasts: Option<Duration>,
        first_map: &Arc<Map>,
    ) -> Result<()> {
        let (due, fault, is_here) = (self.zero + at, target.fault, matches!(self.reach, Reach::Here(_)));
        // The bots' own counts are at hand, and need no directory.
        let by_connections =
            target.role == Role::Edge || (target.role == Role::Gateway && !self.topology.has_edges());
        let ahead = match (is_here, by_connections) {
            (true, true) => Duration::ZERO,
            (true, false) => LOOK_AHEAD,
            (false, _) => LOOK_AHEAD_OF_MANY,
        };
        sleep_until(Moment(due.0.saturating_sub(ahead.as_micros() as u64))).await;
        let (addresses, map) = if by_connections {
            (self.most_connected(), first_map.clone())
        } else if let trades @ [_, ..] = target.role.trades() {
            let all = trades.iter().flat_map(|trade| self.topology.of(*trade));
            (all.map(Instance::address).collect(), self.operator.map().await?)
        } else {
            self.find(firing, target).await?
        };
        if fault == (Fault::Restart {}) {
            sleep_until(due).await;
            return self.restart_in_turn(firing, target, &addresses).await;
        }
        let far_end =
            if matches!(fault, Fault::CutLink {}) { Some(self.far_end(target).await?) } else { None };
        if is_here {
            sleep_until(due).await;
        }
        let from = if is_here { now() } else { due.max(now() + LEAST_NOTICE) };
        let until = lasts.map_or(self.end(), |lasts| self.end().min(from + lasts));
        let disabling = match fault {
            Fault::Isolate { direction } => direction == Direction::Both,
            _ => !fault.is_grey(),
        };
        for address in &addresses {
            let injury = Injury::to(address, target.describe(), from..until, &map, self.topology)?;
            self.injuries.borrow_mut().push(Injury {
                applied: is_here,
                disabling: disabling && is_here,
                ..injury
            });
        }
        let strike = Strike { firing, addresses, far_end, from, until };
        self.strikes.borrow_mut().push((strike.clone(), fault));
        match self.reach {
            Reach::Here(cluster) => _ = strike.apply(fault, cluster).await?,
            Reach::Announced { announce, .. } => announce(strike),
        }
        Ok(())
    }

    /// Restarts the hosts of these servers as the manual says, until all have had their turn or the run ends.
    async fn restart_in_turn(&self, firing: usize, target: &Target, addresses: &[String]) -> Result<()> {
        let servers = Vec::from_iter(addresses.iter().filter_map(|address| self.topology.at(address)));
        for of_host in servers.chunk_by(|one, other| one.host == other.host) {
            let (map, addresses) =
                (self.operator.map().await?, of_host.iter().map(|it| it.address()).collect());
            let strike = Strike { firing, addresses, far_end: None, from: now(), until: self.end() };
            if strike.from >= strike.until {
                break;
            }
            match self.reach {
                Reach::Here(cluster) => _ = strike.apply(target.fault, cluster).await?,
                Reach::Announced { announce, has_undone } => {
                    announce(strike.clone());
                    while !has_undone(&of_host[0].host, firing) && now() < self.end() {
                        tokio::time::sleep(STOP_POLL).await;
                    }
                }
            }
            while now() < self.end() && !self.commands.check_passes(self.end() - now()).await? {
                tokio::time::sleep(CHECK_AGAIN_AFTER).await;
            }
            for address in &strike.addresses {
                let span = strike.from..now().min(self.end());
                let injury = Injury::to(address, target.describe(), span, &map, self.topology)?;
                self.injuries.borrow_mut().push(Injury { applied: true, ..injury });
            }
        }
        Ok(())
    }

    /// The other end of the link that an event cuts.
    async fn far_end(&self, target: &Target) -> Result<String> {
        let status = self.operator.status().await?;
        if let Some([x, y]) = target.zone.filter(|_| target.role != Role::Edge) {
            let shard = self.plan.grid.shard(x, y);
            return Ok(format!(
                "node {}",
                status.writer(shard).unwrap_or(status.map.placement(shard).writer)
            ));
        }
        let loads = status.overview.iter().flat_map(|overview| &overview.gateways);
        let busiest = loads
            .max_by_key(|load| load.clients)
            .context("no gateway has reported, so no link to one can be cut")?;
        Ok(format!("gateway {:x}", busiest.id.0))
    }

    /// Asks the cluster who has the role. If nobody does, it waits until somebody does.
    async fn find(&self, firing: usize, target: &Target) -> Result<(Vec<String>, Arc<Map>)> {
        while now() < self.end() {
            if let Ok(status) = self.look(target).await
                && let addresses = self.holders(firing, target, &status)
                && !addresses.is_empty()
            {
                return Ok((addresses, status.map));
            }
            tokio::time::sleep(LOOK_AHEAD).await;
        }
        None.with_context(|| format!("no machine ever had the role for this event: {target:?}"))
    }

    /// Asks the nodes that can know who has the role, and no others.
    async fn look(&self, target: &Target) -> Result<Status> {
        let map = self.operator.map().await?;
        let zone = target.zone.filter(|_| target.role.is_of_zone());
        let placement = zone.map_or(&map.directory, |[x, y]| map.placement(self.plan.grid.shard(x, y)));
        let silences = |fault: Fault| !fault.is_grey() && fault != Fault::DiskFull {};
        let is_asked = |node: &NodeId| {
            placement.nodes().any(|other| other == *node) && !self.suffers(&map.nodes[node].address, silences)
        };
        let others: Vec<_> = map.nodes.keys().copied().filter(|node| !is_asked(node)).collect();
        Ok(self.operator.status_without(&others).await?)
    }

    fn holders(&self, firing: usize, target: &Target, status: &Status) -> Vec<String> {
        let map = &status.map;
        let Some([x, y]) = target.zone.filter(|_| target.role.is_of_zone()) else {
            let loads = status.overview.iter().flat_map(|overview| &overview.gateways);
            return self.busiest_host(loads.filter_map(|load| {
                Some((self.topology.at(&map.gateways.get(&load.id)?.url)?, load.clients.into()))
            }));
        };
        let shard = self.plan.grid.shard(x, y);
        let nodes: Vec<_> = match target.role {
            Role::Writer => status.writer(shard).into_iter().collect(),
            Role::Follower => {
                let mut rng = self.plan.random(Purpose::Follower, firing as u64);
                status.followers(shard).choose(&mut rng).copied().into_iter().collect()
            }
            // Also those that are still catching up.
            _ => match status.writer(shard) {
                Some(writer) => map.placement(shard).nodes().filter(|node| *node != writer).collect(),
                None => Vec::new(),
            },
        };
        let instances = nodes.iter().filter_map(|node| self.topology.at(&map.nodes[node].address));
        let hosts: BTreeSet<_> = instances.map(|instance| &instance.host).collect();
        hosts.into_iter().flat_map(|host| self.topology.on_host(host)).map(Instance::address).collect()
    }

    fn most_connected(&self) -> Vec<String> {
        self.busiest_host(self.topology.front().map(|front| (front, (self.clients)(&front.address()))))
    }

    /// The addresses on the host with the most clients. A host that is down may still be counted some, and comes last.
    fn busiest_host(&self, loads: impl Iterator<Item = (&'a Instance, u64)>) -> Vec<String> {
        let mut hosts = BTreeMap::<_, (bool, u64)>::new();
        for (instance, clients) in loads {
            let is_up = !self.suffers(&instance.address(), Fault::ends_the_process);
            hosts.entry(&instance.host).or_insert((is_up, 0)).1 += clients;
        }
        let busiest = hosts.into_iter().max_by_key(|(_, rank)| *rank);
        busiest.into_iter().flat_map(|(host, _)| self.topology.on_host(host)).map(Instance::address).collect()
    }

    /// Whether a server is under a fault of some kind now.
    fn suffers(&self, address: &str, is_of_kind: fn(Fault) -> bool) -> bool {
        self.strikes.borrow().iter().any(|(strike, fault)| {
            let hits = strike.addresses.iter().any(|other| other == address);
            hits && is_of_kind(*fault) && (strike.from..strike.until).contains(&now())
        })
    }
}
