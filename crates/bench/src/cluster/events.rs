//! The workload's machine events, each applied and undone on time by a task of its own.
//!
//! On separate machines nobody gives orders. Every machine asks the cluster who has the role, at the same
//! moment, and so all find the same server. The one that runs it applies the fault, and the rest take note.

use super::{Cluster, Injury};
use crate::bots::address_of;
use crate::host::{now, sleep_until};
use crate::plan::{Plan, Purpose};
use crate::scoreboard::Scoreboard;
use crate::workload::{Direction, EventKind, Fault, Role, Target, seconds};
use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use std::cell::RefCell;
use std::time::Duration;
use zonedb_model::map::Group;
use zonedb_model::{Moment, NodeId};
use zonedb_operator::{Operator, Status};

/// The cluster is asked who is where this long before a firing, so that events of one instant all find
/// it as it was before any of them.
const LOOK_AHEAD: Duration = Duration::from_millis(50);
/// With many machines, the slowest must have its answer before the quickest acts.
const LOOK_AHEAD_OF_MANY: Duration = Duration::from_secs(1);
/// They dial within this long before they look, so as not to hold up a node by all doing so at once.
const DIAL_WITHIN: Duration = Duration::from_secs(8);

struct Firing<'a> {
    target: &'a Target,
    at: Moment,
    lasts: Option<Duration>,
    number: u64,
}

struct Victim {
    /// A node's address, or a gateway's URL.
    address: String,
    groups: Vec<(Group, bool)>,
}

/// `scoreboard` is given if `cluster` is all the servers, and has the bots' own count of each gateway's clients.
pub async fn apply_events(
    plan: &Plan,
    zero: Moment,
    cluster: &RefCell<Cluster>,
    operator: &Operator,
    scoreboard: Option<&Scoreboard>,
) -> Result<()> {
    let mut firings = Vec::new();
    for event in &plan.workload.events {
        let EventKind::Machines(target) = &event.kind else { continue };
        for at in event.times(plan.workload.duration) {
            let (lasts, number) = (event.lasts.map(seconds), firings.len() as u64);
            firings.push(Firing { target, at: zero + seconds(at), lasts, number });
        }
    }
    let end = zero + plan.duration();
    let conductor = Conductor { plan, end, cluster, operator, scoreboard, silenced: RefCell::default() };
    try_join_all(firings.iter().map(|firing| conductor.fire(firing))).await.map(drop)
}

struct Conductor<'a> {
    plan: &'a Plan,
    end: Moment,
    cluster: &'a RefCell<Cluster>,
    operator: &'a Operator,
    scoreboard: Option<&'a Scoreboard>,
    /// The servers that will not answer, and until when.
    silenced: RefCell<Vec<(String, Moment)>>,
}

impl Conductor<'_> {
    async fn fire(&self, firing: &Firing<'_>) -> Result<()> {
        let Target { role, fault, .. } = *firing.target;
        let victims = self.victims(firing).await?;
        let due = now().max(firing.at);
        sleep_until(due).await;
        // Many machines must all give it the same time.
        let from = if self.scoreboard.is_some() { now() } else { due };
        let until = firing.lasts.map_or(self.end, |lasts| self.end.min(from + lasts));
        for Victim { address, groups } in &victims {
            let cluster = &mut *self.cluster.borrow_mut();
            let name = cluster.at(address).map(|server| server.begin(fault).map(|()| server.name.clone()));
            let disabling = match fault {
                Fault::Isolate { direction } => direction == Direction::Both,
                _ => !matches!(fault, Fault::SlowDisk { .. } | Fault::SlowNet { .. }),
            };
            cluster.injuries.push(Injury {
                what: format!("{} of {}", fault.name(), format!("{role:?}").to_lowercase()),
                applied: name.is_some(),
                disabling: disabling && name.is_some(),
                machine: name.transpose()?.unwrap_or_else(|| address.clone()),
                from,
                until,
                gateway: (role == Role::Gateway).then(|| address_of(address)).transpose()?,
                groups: groups.clone(),
            });
            if !matches!(fault, Fault::SlowDisk { .. } | Fault::SlowNet { .. } | Fault::DiskFull {}) {
                self.silenced.borrow_mut().push((address.clone(), until));
            }
        }
        sleep_until(until).await;
        let cluster = &mut *self.cluster.borrow_mut();
        victims.iter().try_for_each(|it| cluster.at(&it.address).map_or(Ok(()), |server| server.end(fault)))
    }

    /// If nobody has the role, it waits until somebody does.
    async fn victims(&self, firing: &Firing<'_>) -> Result<Vec<Victim>> {
        let before =
            |span: Duration| sleep_until(Moment(firing.at.0.saturating_sub(span.as_micros() as u64)));
        match self.scoreboard {
            Some(scoreboard) if firing.target.role == Role::Gateway => {
                sleep_until(firing.at).await;
                let address = self.cluster.borrow().busiest_gateway(scoreboard);
                return Ok(address
                    .map(|address| Victim { address, groups: Vec::new() })
                    .into_iter()
                    .collect());
            }
            Some(_) => before(LOOK_AHEAD).await,
            None => {
                let share = (super::random() % 1000) as f64 / 1000.0;
                before(3 * LOOK_AHEAD_OF_MANY + DIAL_WITHIN.mul_f64(share)).await;
                _ = tokio::time::timeout(2 * LOOK_AHEAD_OF_MANY, self.look(firing)).await;
                before(LOOK_AHEAD_OF_MANY).await;
            }
        }
        while now() < self.end {
            if let Ok(status) = self.look(firing).await
                && let victims = self.holders(firing, &status)
                && !victims.is_empty()
            {
                return Ok(victims);
            }
            tokio::time::sleep(LOOK_AHEAD).await;
        }
        None.with_context(|| format!("no machine ever had the role for this event: {:?}", firing.target))
    }

    /// Asks the nodes that can know who has the role, and no others.
    async fn look(&self, firing: &Firing<'_>) -> Result<Status> {
        let map = self.operator.map().await?;
        let zone = firing.target.zone.filter(|_| firing.target.role != Role::Gateway);
        let placement = zone.map_or(&map.directory, |[x, y]| map.placement(self.plan.grid.shard(x, y)));
        let is_asked = |node: &NodeId| {
            let is_silent =
                |(address, until): &(String, Moment)| now() < *until && *address == map.nodes[node].address;
            placement.nodes().any(|other| other == *node) && !self.silenced.borrow().iter().any(is_silent)
        };
        let others: Vec<_> = map.nodes.keys().copied().filter(|node| !is_asked(node)).collect();
        Ok(self.operator.status_without(&others).await?)
    }

    fn holders(&self, firing: &Firing, status: &Status) -> Vec<Victim> {
        let (map, role) = (&status.map, firing.target.role);
        let Some([x, y]) = firing.target.zone.filter(|_| role != Role::Gateway) else {
            let loads = status.overview.iter().flat_map(|overview| &overview.gateways);
            let busiest = loads.max_by_key(|load| (load.clients, load.id));
            let address = busiest.and_then(|load| Some(map.gateways.get(&load.id)?.url.clone()));
            return address.map(|address| Victim { address, groups: Vec::new() }).into_iter().collect();
        };
        let shard = self.plan.grid.shard(x, y);
        let nodes = match role {
            Role::Writer => status.writer(shard).into_iter().collect(),
            Role::Follower => {
                let mut rng = self.plan.random(Purpose::Follower, firing.number);
                status.followers(shard).choose(&mut rng).copied().into_iter().collect()
            }
            // Also those that are still catching up.
            Role::Followers | Role::Gateway => match status.writer(shard) {
                Some(writer) => map.placement(shard).nodes().filter(|node| *node != writer).collect(),
                None => Vec::new(),
            },
        };
        let victim =
            |node| Victim { address: map.nodes[&node].address.clone(), groups: Injury::groups_on(map, node) };
        nodes.into_iter().map(victim).collect()
    }
}
