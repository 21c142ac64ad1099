//! Edges on real processes: a client keeps its one connection while the gateways behind it change.

mod access;
mod backpressure;
mod balancer;
mod clients;
mod failures;
mod grey;
mod hostile;
mod logins;
mod rebalancing;

use crate::harness::stage::walk;
use crate::harness::{Cluster, Player, Process, Shape, eventually};
use std::sync::{Arc, Mutex};
use zonedb_client::{Builder, Event};
use zonedb_model::{Grid, Point};

/// A world of 16 zones or fewer has no regions, so no client would be handed over.
const GRID: Grid = Grid { columns: 6, rows: 3, zone_mm: 100_000 };

fn shape(gateways: usize, edges: usize) -> Shape {
    Shape { gateways, edges, grid: GRID, ..Shape::default() }
}

/// Waits until every running edge can use this many gateway threads.
pub async fn until_edges_use(cluster: &Cluster, threads: usize) {
    for edge in cluster.edges.iter().filter(|edge| edge.is_running()) {
        let usable = async || edge.metric("edge_usable_gateways").await.filter(|it| *it >= threads as f64);
        eventually("an edge to reach the gateways", usable).await;
    }
}

/// The centre of a zone that this gateway serves alone, as far as possible from the other gateways' zones.
async fn heart_of(cluster: &Cluster, gateway: usize) -> Point {
    let address = cluster.gateways[gateway].address.to_string();
    let look = async || {
        let map = cluster.operator.latest_map().await.ok()?;
        let is_its = |id| map.gateways.get(&id).is_some_and(|entry| entry.url.contains(&address));
        let (own, others): (Vec<_>, Vec<_>) =
            map.regions.iter().partition(|(zone, _)| map.owners(**zone).all(|share| is_its(share.gateway)));
        let margin = |at: &Point| {
            let others = others.iter().map(|(zone, _)| cluster.centre(**zone));
            others.map(|other| (other.x - at.x).abs() + (other.y - at.y).abs()).min()
        };
        own.iter().map(|(zone, _)| cluster.centre(**zone)).max_by_key(margin)
    };
    eventually("a gateway to have a region", look).await
}

async fn clients_of(gateway: &Process) -> usize {
    eventually("a gateway's figures", async || gateway.metric("gateway_connections").await).await as usize
}

/// Walks these players, who are the cluster's only clients, until this gateway serves them all.
async fn walk_to_gateway(cluster: &Cluster, players: &[&Player], at: &mut Point, gateway: usize) {
    const STEP_MM: i32 = 25_000;
    let arrived = async || {
        let goal = heart_of(cluster, gateway).await;
        at.x += (goal.x - at.x).clamp(-STEP_MM, STEP_MM);
        at.y += (goal.y - at.y).clamp(-STEP_MM, STEP_MM);
        for player in players {
            player.commit_all(vec![walk(*at)]).await;
        }
        (*at == goal && clients_of(&cluster.gateways[gateway]).await == players.len()).then_some(())
    };
    eventually("the players to be handed over", arrived).await;
}

/// The sum of one metric over some servers.
async fn total(servers: &[Process], metric: &str) -> f64 {
    let mut sum = 0.0;
    for server in servers.iter().filter(|server| server.is_running()) {
        sum += server.metric(metric).await.unwrap_or(0.0);
    }
    sum
}

/// What a Rust client has told its application.
#[derive(Clone, Default)]
struct Events(Arc<Mutex<Vec<Event>>>);

impl Events {
    fn record(&self, builder: Builder) -> Builder {
        let events = self.0.clone();
        builder.on_event(move |event| events.lock().unwrap().push(event.clone()))
    }

    fn such(&self, such: impl Fn(&Event) -> bool) -> Vec<Event> {
        self.0.lock().unwrap().iter().filter(|event| such(event)).cloned().collect()
    }
}
