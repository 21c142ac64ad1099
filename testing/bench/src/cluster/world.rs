//! Making a workload's world in a cluster whose nodes are running and empty.

use super::random;
use crate::game::Driftmere;
use crate::plan::Plan;
use crate::workload::seconds;
use anyhow::{Context, Result};
use std::time::Duration;
use zonedb_format::map::World;
use zonedb_model::{HistoryId, Key};
use zonedb_operator::Operator;

const READY_LIMIT: Duration = Duration::from_secs(180);

/// Returns once every shard has its writer, and that many gateways have joined.
pub async fn found_world(plan: &Plan, operator: &Operator, gateways: usize) -> Result<()> {
    let nodes = operator.founders().await.context("asking the nodes who they are")?;
    let cluster = &plan.workload.cluster;
    let (history, replicas) = (HistoryId(random() % Key::LIMIT), cluster.replicas as u8);
    let world = World { history, grid: plan.grid, replicas, retention: seconds(cluster.retention) };
    let mut map = zonedb_directory::found(world, nodes)?;
    // So the same bots can measure the last release too.
    for (_, release) in operator.releases_of_seeds().await {
        map.cluster_version = map.cluster_version.min(release.newest);
    }
    operator.found(map).await.context("founding the cluster")?;
    operator.wait_ready(gateways, READY_LIMIT).await.context("waiting for the cluster to form")?;
    Ok(())
}

/// Publishes Driftmere and loads the rows. Returns how many there were.
pub async fn fill_world(plan: &Plan, operator: &Operator) -> Result<u64> {
    let (world, mut source) =
        (&plan.workload.world, zonedb_checker::with_loud_chat(zonedb_script::DRIFTMERE));
    if world.rooms > 0 {
        source = zonedb_checker::with_rooms(&source, world.room_size);
    }
    if let Some(interval_ms) = world.npc_tick_ms {
        source = zonedb_checker::with_patrols(&source, interval_ms);
    }
    let sources = zonedb_script::Sources::single(&source);
    let game = zonedb_script::compile(&sources, None).expect("Driftmere compiles");
    let driftmere = Driftmere::new(game.schema.clone());
    operator.publish(game, 0).await.context("publishing Driftmere")?;
    operator.load(plan.rows(&driftmere)).await.context("loading the rows")
}
