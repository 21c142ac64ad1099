//! `zonedb found`: makes a cluster of running nodes. No node ever does that by itself.

use anyhow::{Context, Result, anyhow};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::map::World;
use zonedb_model::{Grid, HistoryId, Key, Point};
use zonedb_server::access::Access;
use zonedb_server::status::ONE_REPLICA;

const READY_WITHIN: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    /// The world's size in zones. It cannot be changed later.
    #[arg(long, value_name = "COLUMNSxROWS", value_parser = zones)]
    zones: (u16, u16),
    /// The side of a zone.
    #[arg(long, default_value = "512", value_name = "METRES")]
    zone_size: f64,
    /// How many machines hold each shard. With 1, committed calls are lost with their disk.
    #[arg(long, default_value = "3")]
    replicas: u8,
    /// How long a client may be away and still resume without a snapshot. Beyond 60 s, that holds only until one of its
    /// zones has logged 256 MiB.
    #[arg(long, default_value = "60", value_name = "SECONDS")]
    retention: u32,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::operator(&args.access)?;
    let (columns, rows) = args.zones;
    let zone_mm = Point::millimetres(args.zone_size).context("--zone-size is larger than any world")?;
    let world = World {
        history: HistoryId(zonedb_net::random() % Key::LIMIT),
        grid: Grid { columns, rows, zone_mm },
        replicas: args.replicas,
        retention: Duration::from_secs(args.retention.into()),
    };
    let founders = operator.founders().await?;
    let machines: BTreeSet<_> = founders.values().map(|member| &member.machine).collect();
    let advice = match machines.len() < founders.len().min(args.replicas.into()) {
        true => {
            ".\nContainers on one host are one machine. To try a cluster on one host, start each node with a --machine name of its own"
        }
        false => "",
    };
    let first = zonedb_directory::found(world, founders).map_err(|why| anyhow!("{why}{advice}"))?;
    let found = async || operator.found(first.clone()).await;
    found().await?;
    let ready = operator.wait_founded(READY_WITHIN, found, |why| eprintln!("Still waiting: {why}.")).await;
    let status =
        ready.context("the cluster is founded but not ready: does each node's --join name another?")?;
    if let Some(why) = status.wrong_clock() {
        eprintln!("warning: {why}");
    }
    let map = status.map;
    super::commands::record(
        &operator,
        "found",
        &format!("{columns}x{rows} zones on {} nodes", map.nodes.len()),
    )
    .await;
    println!("Founded a world of {} zones on {} nodes.", map.placements.len(), map.nodes.len());
    if args.replicas == 1 {
        eprintln!("warning: {ONE_REPLICA}");
    }
    println!("Give it a game with `zonedb publish`.");
    Ok(())
}

/// Reads a grid's columns and rows.
pub fn zones(text: &str) -> Result<(u16, u16)> {
    let (columns, rows) = text.split_once('x').context("write it like 50x40")?;
    Ok((columns.parse()?, rows.parse()?))
}
