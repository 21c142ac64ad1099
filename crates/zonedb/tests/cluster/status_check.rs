//! What `zonedb status --check`, the metrics and the log say of a cluster that looks whole and is not well.

use crate::harness::{Cluster, Crowd, Shape, eventually, node_id};
use crate::lost_files::{check, wait_for_complaint};
use zonedb_client::json;
use zonedb_format::map::Group;
use zonedb_model::{Grid, Key, ShardId};

const SHARD: ShardId = ShardId(0);

fn one_zone() -> Shape {
    Shape { grid: Grid { columns: 1, rows: 1, zone_mm: 100_000 }, ..Shape::default() }
}

#[tokio::test]
async fn a_shard_that_has_a_writer_and_does_not_commit_is_named_with_the_reason() {
    let mut cluster = Cluster::start(one_zone()).await;
    let crowd = Crowd::start(&cluster).await;
    let writer = cluster.writer(SHARD).await;
    for follower in cluster.followers(SHARD).await {
        cluster.nodes[follower].switch_now("slow_disk 600000").await;
    }
    let text = wait_for_complaint(&cluster, "shard 0 is NOT COMMITTING").await;
    assert!(text.contains("has not reached the disks of nodes"), "{text}");
    assert!(!text.contains("Every shard has its writer"), "{text}");
    let node = &cluster.nodes[writer];
    node.wait_for_log("shard 0 is NOT COMMITTING").await;
    let series = r#"shard_stalled_seconds{cause="unreplicated",shard="0"}"#;
    assert!(eventually("the metric", async || node.metric(series).await).await >= 3.0);

    cluster.nodes.iter_mut().for_each(|node| node.switch("slow_disk 0"));
    crowd.carry_on().await;
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
    let node = &cluster.nodes[writer];
    eventually("no alarm", async || node.metric("stalled_shards").await.filter(|it| *it == 0.0)).await;
    assert_eq!(node.metric(series).await, None);
}

#[tokio::test]
async fn a_node_that_is_restarted_to_hold_only_the_directory_serves_its_shards_until_they_have_moved() {
    let mut cluster = Cluster::start(one_zone()).await;
    cluster.load_players([(Key(1), cluster.centre(SHARD))]).await;
    // With all three restarted, one of them must write the shard.
    for node in &mut cluster.nodes {
        node.kill();
        node.set("--hosts", "directory");
        node.start();
    }
    let client = cluster.client(Key(1)).await;
    let step = async || client.call("move", json!({ "to": { "x": 1, "y": 1 } })).await.ok();
    eventually("a call to commit", step).await;
    wait_for_complaint(&cluster, "whose --hosts does not allow it").await;

    (0..3).for_each(|_| cluster.add_node().start());
    let status = cluster.wait_ready().await;
    assert!(status.map.placement(SHARD).nodes().all(|node| node.0 > 3));
    eventually("a call to commit", step).await;
}

#[tokio::test]
async fn two_replicas_on_one_machine_fail_the_check_until_one_has_moved() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..one_zone() }).await;
    cluster.nodes[1].kill();
    cluster.nodes[1].set("--machine", "machine-1");
    cluster.nodes[1].start();
    wait_for_complaint(&cluster, "shard 0 has two replicas on machine machine-1, on nodes 1 and 2").await;
    cluster.add_node().start();
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

#[tokio::test]
async fn a_follower_whose_disk_is_nearly_full_fails_the_check() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..one_zone() }).await;
    let follower = cluster.followers(SHARD).await[0];
    cluster.nodes[follower].switch_now("disk_cramped on").await;
    wait_for_complaint(&cluster, "has a full disk, and its replicas take no writes").await;
    cluster.nodes[follower].switch_now("disk_cramped off").await;
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

#[tokio::test]
async fn a_hung_disk_fails_the_check() {
    let mut cluster = Cluster::start(one_zone()).await;
    let crowd = Crowd::start(&cluster).await;
    let follower = cluster.followers(SHARD).await[0];
    cluster.nodes[follower].switch_now("slow_disk 600000").await;
    let text = wait_for_complaint(&cluster, "disk has hung, and its replicas store nothing").await;
    assert!(text.contains("DISK HUNG"), "{text}");
    cluster.nodes[follower].switch("slow_disk 0");
    crowd.carry_on().await;
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

/// Bug queries-150. The absent node might be running out of reach, with a logical clock of its own.
#[tokio::test]
async fn after_all_nodes_have_restarted_the_world_says_whom_it_waits_for() {
    let grid = Grid { columns: 3, rows: 1, zone_mm: 100_000 };
    let mut cluster = Cluster::start(Shape { grid, replicas: 1, gateways: 0, ..Shape::default() }).await;
    let absent = (cluster.writer(Group::Directory).await + 1) % 3;
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    (0..3).filter(|node| *node != absent).for_each(|node| cluster.nodes[node].start());
    let id = node_id(absent);
    let text =
        wait_for_complaint(&cluster, &format!("`zonedb stop-waiting {id} --no-disk-was-restored`")).await;
    assert!(text.contains("The world is WAITING"), "{text}");
    let writers = async || {
        let status = cluster.operator.status().await.unwrap();
        grid.shards().filter(|shard| status.writer(*shard).is_some()).count()
    };
    assert_eq!(writers().await, 0);

    cluster.operator.stop_waiting_for(vec![id], false).await.unwrap();
    eventually("the other zones to write", async || (writers().await == 2).then_some(())).await;
    cluster.nodes[absent].start();
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

/// Each node has a host's name of its own, as in a container. The test needs `unshare` and user namespaces.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn nodes_that_share_a_kernel_are_one_machine() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..one_zone() }).await;
    for (node, name) in cluster.nodes.iter_mut().zip(["container-b", "container-a"]) {
        node.kill();
        node.start_as_host(name);
    }
    wait_for_complaint(&cluster, "shard 0 has two replicas on machine container-a, on nodes 1 and 2").await;
    cluster.add_node().start();
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}

#[tokio::test]
async fn the_check_fails_before_the_last_gateway_is_gone() {
    let mut cluster = Cluster::start(Shape { gateways: 2, ..one_zone() }).await;
    cluster.gateways[0].terminate().await;
    wait_for_complaint(&cluster, "1 of 2 gateways have stopped").await;
    let is_removed = async || (cluster.operator.latest_map().await.ok()?.gateways.len() == 1).then_some(());
    eventually("it to leave the map", is_removed).await;
    wait_for_complaint(&cluster, "1 of 2 gateways have stopped").await;
    cluster.gateways[1].kill();
    wait_for_complaint(&cluster, "no gateway is running").await;
    cluster.gateways.iter_mut().for_each(|gateway| gateway.start());
    eventually("the check to pass", async || check(&cluster).await.0.then_some(())).await;
}
