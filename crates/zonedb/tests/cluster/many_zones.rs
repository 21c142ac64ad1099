//! 2,000 zones on five nodes. The times are printed and not judged: see journal/starting-2000-zones.md.

use crate::harness::{Cluster, Process, Shape, eventually, take_turn};
use std::time::{Duration, Instant};
use zonedb_client::json;
use zonedb_model::{Grid, Key, ShardId};

#[tokio::test]
async fn two_thousand_zones_start_spread_evenly_and_start_again() {
    let _turn = take_turn().await;
    let (grid, started) = (Grid { columns: 50, rows: 40, zone_mm: 64_000 }, Instant::now());
    let mut cluster = Cluster::start_out_of_turn(Shape { nodes: 5, grid, ..Shape::default() }).await;
    println!("founded, with a game and a gateway, in {:.1?}", started.elapsed());
    for report in cluster.operator.status().await.unwrap().reports.values() {
        assert!((1200..=1201).contains(&report.replicas.len()), "{} replicas", report.replicas.len());
    }
    cluster.load_players([(Key(1), cluster.centre(ShardId(1999)))]).await;
    print_idle_cost(&cluster).await;

    cluster.nodes.iter_mut().for_each(Process::kill);
    let started = Instant::now();
    cluster.nodes.iter_mut().for_each(Process::start);
    cluster.wait_ready().await;
    println!("started again in {:.1?}", started.elapsed());
    let client = cluster.client(Key(1)).await;
    let step = async || client.call("move", json!({ "to": { "x": 3190, "y": 2550 } })).await.ok();
    assert_eq!(eventually("a commit", step).await.shard, ShardId(1999));
}

async fn print_idle_cost(cluster: &Cluster) {
    // Hundredths of a second, where there is a /proc.
    let ticks = |node: &Process| -> Option<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", node.pid())).ok()?;
        stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().ok()).sum()
    };
    let before: Vec<_> = cluster.nodes.iter().map(ticks).collect();
    tokio::time::sleep(Duration::from_secs(5)).await;
    for (node, before) in cluster.nodes.iter().zip(before) {
        if let Some((before, after)) = before.zip(ticks(node)) {
            println!("{} idles at {:.1}% of a core", node.name, (after - before) as f64 / 5.0);
        }
    }
}
