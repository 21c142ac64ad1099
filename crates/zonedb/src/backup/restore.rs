//! `zonedb restore`: founds a cluster of empty nodes with a world from a backup.
//!
//! The whole world is rebuilt in this process first, so a flaw in the backup is found before any node is touched.

use super::{LOCATIONS, When, blocking, store};
use crate::access::Access;
use anyhow::{Context, Result};
use serde_json::json;
use std::time::Duration;
use zonedb_backup::{Backup, Restored, show_time};
use zonedb_model::map::World;
use zonedb_model::{HistoryId, Key};
use zonedb_operator::ShardImage;

const READY_WITHIN: Duration = Duration::from_secs(300);
const UNCHANGED: &str = "nothing was restored";

#[derive(clap::Args)]
#[command(after_help = LOCATIONS)]
pub struct Args {
    /// Where the backup is.
    #[arg(long, env = "ZONEDB_BACKUP", value_name = "LOCATION")]
    from: String,
    /// How many machines hold each shard [default: as in the cluster that was backed up]
    #[arg(long)]
    replicas: Option<u8>,
    /// Make a copy for staging, without writing to the backup. It may mint the same keys as a later restore.
    #[arg(long)]
    copy: bool,
    /// Print one JSON object, with the position at which each shard was restored.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let (store, operator) = (store::open(&args.from, false)?, crate::operate::operator(&args.access)?);
    let founders =
        operator.founders().await.context("a restore needs new, empty nodes, and changed nothing")?;
    let (read_from, when) = (store.clone(), args.when.clone());
    let rebuild = move || {
        let backup = Backup::open(&*read_from)?;
        when.check_cluster(&backup)?;
        let mut restored = backup.restore(when.target())?;
        let positions: Vec<_> = restored.shards.iter().map(|shard| shard.position()).collect();
        let number = backup.skip_used_keys(&mut restored)?;
        restored.scatter_keys(zonedb_net::random());
        anyhow::Ok((restored, positions, number))
    };
    let (restored, positions, number) = blocking(rebuild).await.context(UNCHANGED)?;
    restored.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));

    let (time, old) = (restored.time, restored.world.clone());
    let history = HistoryId(zonedb_net::random() % Key::LIMIT);
    let world = World { history, replicas: args.replicas.unwrap_or(old.replicas), ..old };
    let mut map = zonedb_directory::found(world, founders).context(UNCHANGED)?;
    restored.complete_map(&mut map);
    eprintln!("Rebuilt the world as of {}. Sending it to {} nodes...", show_time(time), map.nodes.len());
    let images = blocking(move || images(restored)).await;
    operator.stage(&map, images.clone()).await.context("nothing was restored yet: run this again")?;
    if !args.copy {
        let reserve = move || Backup::open(&*store)?.reserve_keys(number, time);
        blocking(reserve)
            .await
            .context("nothing was restored, because the restore cannot be noted in the backup")?;
    }
    operator
        .found_restored(map, images)
        .await
        .context("the restored world was not founded, or not confirmed")?;
    let ready = operator.wait_ready(0, READY_WITHIN).await;
    let status =
        ready.context("the world is restored but not ready: does each node's --join name another?")?;
    if let Some(why) = status.wrong_clock() {
        eprintln!("warning: {why}");
    }
    let map = status.map;
    let details = format!("cluster {} as of {}, from {}", old.history, show_time(time), args.from);
    crate::operate::commands::record(&operator, "restore", &details).await;
    if args.json {
        let (time, game_version) = (show_time(time), map.game_version);
        println!(
            "{}",
            json!({ "cluster": history, "time": time, "game_version": game_version, "positions": positions })
        );
        return Ok(());
    }
    println!(
        "Restored cluster {} as of {}, with version {} of its game, onto {} nodes. It is now cluster {history}.",
        old.history,
        show_time(time),
        map.game_version,
        map.nodes.len()
    );
    println!("Start gateways, and back it up to a new place with `zonedb backup run`.");
    Ok(())
}

/// Encodes each shard, and frees it at once.
fn images(restored: Restored) -> Vec<ShardImage> {
    let image = |shard: zonedb_shard::Shard| ShardImage {
        position: shard.position(),
        stamp: shard.stamp(),
        bytes: shard.into_image().encode().into(),
    };
    restored.shards.into_iter().map(image).collect()
}
