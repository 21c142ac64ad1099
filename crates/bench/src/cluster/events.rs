//! The workload's machine events, each applied and undone on time by a task of its own.

use super::{Cluster, Injury};
use crate::host::{now, sleep_until};
use crate::plan::{Plan, Purpose};
use crate::scoreboard::Scoreboard;
use crate::workload::{Direction, EventKind, Fault, Role, Target, seconds};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use std::cell::RefCell;
use std::time::Duration;
use zonedb_model::Moment;
use zonedb_operator::{Operator, Status};

/// The cluster is asked who is where this long before a firing, so that events of one instant all find
/// it as it was before any of them.
const LOOK_AHEAD: Duration = Duration::from_millis(50);

struct Firing<'a> {
    target: &'a Target,
    at: Moment,
    lasts: Option<Duration>,
    number: u64,
}

pub async fn apply_events(
    plan: &Plan,
    zero: Moment,
    cluster: &RefCell<Cluster>,
    operator: &Operator,
    scoreboard: &Scoreboard,
) -> Result<()> {
    let mut firings = Vec::new();
    for event in &plan.workload.events {
        let EventKind::Machines(target) = &event.kind else { continue };
        for at in event.times(plan.workload.duration) {
            let (lasts, number) = (event.lasts.map(seconds), firings.len() as u64);
            firings.push(Firing { target, at: zero + seconds(at), lasts, number });
        }
    }
    let conductor = Conductor { plan, end: zero + plan.duration(), cluster, operator, scoreboard };
    try_join_all(firings.iter().map(|firing| conductor.fire(firing))).await.map(drop)
}

struct Conductor<'a> {
    plan: &'a Plan,
    end: Moment,
    cluster: &'a RefCell<Cluster>,
    operator: &'a Operator,
    scoreboard: &'a Scoreboard,
}

impl Conductor<'_> {
    async fn fire(&self, firing: &Firing<'_>) -> Result<()> {
        let Target { role, fault, .. } = *firing.target;
        let victims = self.victims(firing).await?;
        sleep_until(firing.at).await;
        let from = now();
        let until = firing.lasts.map_or(self.end, |lasts| self.end.min(from + lasts));
        for (index, groups) in &victims {
            let cluster = &mut *self.cluster.borrow_mut();
            let server = &mut cluster.servers[*index];
            server.begin(fault)?;
            let what = format!("{} of {}", fault.name(), format!("{role:?}").to_lowercase());
            let (machine, gateway) = (server.name.clone(), (!server.is_node()).then_some(server.address));
            let disabling = match fault {
                Fault::Isolate { direction } => direction == Direction::Both,
                _ => !matches!(fault, Fault::SlowDisk { .. } | Fault::SlowNet { .. }),
            };
            cluster.injuries.push(Injury {
                what,
                machine,
                from,
                until,
                gateway,
                groups: groups.clone(),
                disabling,
            });
        }
        sleep_until(until).await;
        victims.iter().try_for_each(|(index, _)| self.cluster.borrow_mut().servers[*index].end(fault))
    }

    /// Each server's index, with the groups that it holds. If nobody has the role, it waits until somebody does.
    async fn victims(&self, firing: &Firing<'_>) -> Result<Vec<Victim>> {
        if firing.target.role == Role::Gateway {
            sleep_until(firing.at).await;
            let cluster = self.cluster.borrow();
            let gateways = cluster.nodes..cluster.servers.len();
            let load = |index: &usize| {
                (!cluster.servers[*index].is_down(), self.scoreboard.clients_of(index - cluster.nodes))
            };
            return Ok(gateways.max_by_key(load).map(|index| (index, Vec::new())).into_iter().collect());
        }
        sleep_until(Moment(firing.at.0 - LOOK_AHEAD.as_micros() as u64)).await;
        while now() < self.end {
            let silent = self.cluster.borrow().silent_nodes();
            if let Ok(status) = self.operator.status_without(&silent).await
                && let victims = self.holders(firing, &status)
                && !victims.is_empty()
            {
                return Ok(victims);
            }
            tokio::time::sleep(LOOK_AHEAD).await;
        }
        None.with_context(|| format!("no machine ever had the role for this event: {:?}", firing.target))
    }

    fn holders(&self, firing: &Firing, status: &Status) -> Vec<Victim> {
        let [x, y] = firing.target.zone.expect("a role but the gateway's is validated to have a zone");
        let shard = self.plan.grid.shard(x, y);
        let nodes = match firing.target.role {
            Role::Writer => status.writer(shard).into_iter().collect(),
            Role::Follower => {
                let mut rng = self.plan.random(Purpose::Follower, firing.number);
                status.followers(shard).choose(&mut rng).copied().into_iter().collect()
            }
            // Also those that are still catching up.
            Role::Followers | Role::Gateway => match status.writer(shard) {
                Some(writer) => status.map.placement(shard).nodes().filter(|node| *node != writer).collect(),
                None => Vec::new(),
            },
        };
        nodes.into_iter().map(|node| (node.0 as usize - 1, Injury::groups_on(&status.map, node))).collect()
    }
}

type Victim = (usize, Vec<(zonedb_model::map::Group, bool)>);
