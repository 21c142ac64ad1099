//! The cluster changes shape, or loses its directory, while players play.

use crate::harness::{
    ADMIN_TOKEN, Cluster, Crowd, PATIENCE, Process, Shape, Tally, eventually, node_id, node_index, patiently,
};
use zonedb_client::{Event, json};
use zonedb_format::map::{Group, Holds, Map};
use zonedb_format::operator::Role;
use zonedb_model::{Grid, Key, NodeId, ShardId};
use zonedb_operator::Status;

const NINE_ZONES: Grid = Grid { columns: 3, rows: 3, zone_mm: 100_000 };

fn held_by(status: &Status, node: NodeId) -> usize {
    status.map.groups().filter(|(_, placement)| placement.nodes().any(|holder| holder == node)).count()
}

async fn wait_until_it_has_a_share(cluster: &Cluster, node: NodeId) {
    let lack = |status: &Status| {
        let writes = status.map.world.grid.shards().any(|shard| status.writer(shard) == Some(node));
        let has_share = writes && held_by(status, node) >= 27 / status.reports.len();
        status.unreadiness().or((!has_share).then(|| format!("node {node} has less than its share")))
    };
    cluster.operator.wait_until(PATIENCE, lack).await.unwrap();
}

async fn wait_until_rebuilt_without(cluster: &Cluster, lost: NodeId) {
    let lack = |status: &Status| {
        status.unreadiness().or((held_by(status, lost) > 0).then(|| format!("node {lost} is still needed")))
    };
    cluster.operator.wait_until(PATIENCE, lack).await.unwrap();
}

#[tokio::test]
async fn a_machine_that_stays_away_is_rebuilt_so_that_another_may_be_lost() {
    let node_flags = vec![("--repair-after", "3")];
    let mut cluster =
        Cluster::start(Shape { nodes: 4, grid: NINE_ZONES, node_flags, ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    let first = cluster.writer(Group::Directory).await;
    cluster.nodes[first].kill();
    wait_until_rebuilt_without(&cluster, node_id(first)).await;

    // The first comes back with replicas that were replaced, and must not be mistaken for a voter.
    let second = (first + 1) % 4;
    cluster.nodes[second].wipe();
    crowd.carry_on().await;
    cluster.nodes[first].start();
    wait_until_rebuilt_without(&cluster, node_id(second)).await;
    cluster.nodes[second].start();
    wait_until_it_has_a_share(&cluster, node_id(second)).await;
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn adding_a_node_and_draining_another_fails_no_call_and_resets_no_stream() {
    let mut cluster = Cluster::start(Shape { nodes: 4, grid: NINE_ZONES, ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    let one_address = cluster.nodes[3].address;
    let newcomer = cluster.add_node();
    newcomer.set("--join", one_address);
    newcomer.start();
    wait_until_it_has_a_share(&cluster, node_id(4)).await;

    let old = cluster.writer(Group::Directory).await;
    let drained = cluster.cli(&["drain", &cluster.machine(old)]).await;
    assert!(drained.status.success(), "{drained:?}");
    cluster.nodes[old].wipe();
    crowd.carry_on().await;
    assert_eq!(held_by(&cluster.wait_ready().await, node_id(old)), 0);
    assert_eq!(crowd.audit(&cluster).await, Tally::default());
}

#[tokio::test]
async fn every_founder_can_be_replaced_under_a_running_gateway() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for founder in 0..3 {
        let newcomer = cluster.add_node();
        newcomer.start();
        newcomer.wait_ready().await;
        patiently("a drain", cluster.operator.drain(node_id(founder))).await.unwrap();
        cluster.nodes[founder].wipe();
        crowd.carry_on().await;
    }
    assert_eq!(crowd.audit(&cluster).await, Tally::default());
}

/// The first three nodes hold the directory and nothing else.
fn with_its_own_nodes(map: &mut Map) {
    let mut members = map.nodes.clone();
    for (node, member) in &mut members {
        member.holds = if node.0 <= 3 { Holds::Directory } else { Holds::Shards };
    }
    *map = zonedb_directory::found(map.world.clone(), members).unwrap();
}

#[tokio::test]
async fn calls_streams_resumes_and_failovers_go_on_without_the_directory() {
    let shape = Shape { nodes: 6, gateways: 2, arrange: with_its_own_nodes, ..Shape::default() };
    let mut cluster = Cluster::start(shape).await;
    for node in &mut cluster.nodes[..3] {
        node.kill();
        node.set("--hosts", "directory");
        node.start();
    }
    assert_eq!(cluster.operator.publish(cluster.game().clone(), 1).await, Ok(1));
    cluster.wait_ready().await;
    let crowd = Crowd::start(&cluster).await;
    cluster.nodes[..3].iter_mut().for_each(Process::kill);
    crowd.carry_on().await;

    let writer = cluster.writer(ShardId(0)).await;
    cluster.nodes[writer].kill();
    crowd.carry_on().await;
    cluster.nodes[writer].start();
    for shard in cluster.shape.grid.shards() {
        cluster.followers(shard).await;
    }

    // Everyone ends up on a gateway that the directory has never heard of.
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let watcher = cluster.client_builder(Key(100)).on_event(move |event| _ = tell.send(event.clone()));
    let watcher = watcher.connect().await.unwrap();
    let _view = watcher.subscribe("follow", json!({ "players": [1, 2, 3] })).await.unwrap();
    for gateway in 0..2 {
        cluster.gateways[gateway].kill();
        crowd.carry_on().await;
        cluster.gateways[gateway].start();
        cluster.gateways[gateway].wait_ready().await;
    }
    while patiently("a resume", told.recv()).await.unwrap() != Event::Resumed {}

    let status = String::from_utf8(cluster.cli(&["status"]).await.stdout).unwrap();
    assert!(status.contains("The directory is DOWN") && status.contains("SILENT"), "{status}");
    assert_eq!(crowd.audit(&cluster).await.resets, 0);

    cluster.nodes[..3].iter_mut().for_each(Process::start);
    cluster.wait_ready().await;
}

#[tokio::test]
async fn shards_that_wait_for_a_lost_machine_go_on_when_it_is_named() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let lost = node_index(cluster.wait_ready().await.map.directory.writer);
    let machine = cluster.machine(lost);
    let too_soon = cluster.cli(&["stop-waiting", "--no-disk-was-restored", &machine]).await;
    assert!(String::from_utf8_lossy(&too_soon.stderr).contains("is not lost"), "{too_soon:?}");

    cluster.nodes.iter_mut().for_each(Process::kill);
    (0..3).filter(|node| *node != lost).for_each(|node| cluster.nodes[node].start());
    let not_all_waiting = |status: &Status| {
        let replicas = status.reports.values().flat_map(|report| &report.replicas);
        (replicas.filter(|replica| replica.role == Role::Starting).count() != 10)
            .then(|| "some do not wait".into())
    };
    cluster.operator.wait_until(PATIENCE, not_all_waiting).await.unwrap();

    crate::lost_files::wait_for_complaint(&cluster, "run `zonedb stop-waiting NODE --no-disk-was-restored`")
        .await;
    cluster.operator.wait_until(PATIENCE, not_all_waiting).await.unwrap();

    let accepted = cluster.cli(&["stop-waiting", "--no-disk-was-restored", &machine]).await;
    assert!(accepted.status.success(), "{accepted:?}");
    crowd.carry_on().await;
    // Both disks were current, so nothing is lost.
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn a_demoted_machine_takes_the_place_of_one_that_is_gone_for_good() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let machine = cluster.machine(1);
    cluster.nodes[0].kill();
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    cluster.nodes[1].kill();
    cluster.nodes[1].start();
    crowd.carry_on().await;

    // Bug quorum-2. The second machine is at first only cut off from the other nodes.
    cluster.nodes[1].switch_now("isolate both").await;
    cluster.nodes[0].start();
    let complaint = format!("agree: {0}. But node {0} answers", node_id(1));
    let complaint = crate::lost_files::wait_for_complaint(&cluster, &complaint).await;
    assert!(!complaint.contains(&format!("stop-waiting {}", node_id(1))), "{complaint}");
    let refused = cluster.cli(&["stop-waiting", "--no-disk-was-restored", "--for-good", &machine]).await;
    assert!(String::from_utf8_lossy(&refused.stderr).contains("is not lost"), "{refused:?}");
    assert!(!String::from_utf8_lossy(&refused.stderr).contains("taken the order"), "{refused:?}");

    cluster.nodes[1].kill();
    crate::lost_files::wait_for_complaint(&cluster, "--no-disk-was-restored --for-good").await;
    let refused = cluster.cli(&["stop-waiting", "--no-disk-was-restored", &machine]).await;
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("--for-good"),
        "{refused:?}"
    );
    let accepted = cluster.cli(&["stop-waiting", "--no-disk-was-restored", "--for-good", &machine]).await;
    assert!(accepted.status.success(), "{accepted:?}");
    crowd.carry_on().await;
    crowd.audit(&cluster).await;
}

/// Bugs tools-11 and leads-16. The second machine's disk is full, so nothing moves until after the undo.
#[tokio::test]
async fn a_drain_says_why_it_waits_and_does_not_undo_an_undo() {
    let shape = Shape { nodes: 3, nodes_a_machine: 2, replicas: 1, gateways: 0, ..Shape::default() };
    let mut cluster = Cluster::start(shape).await;
    cluster.nodes[2].switch_now("disk_cramped on").await;
    let is_full = |it: &Status| it.trouble().is_some_and(|why| why.contains("full"));
    cluster.operator.wait_until(PATIENCE, |it| (!is_full(it)).then(|| "it has room".into())).await.unwrap();
    tokio::time::sleep(2 * zonedb_format::operator::REPORT_EVERY).await;

    let said = cluster.folder().join("drain.log");
    let mut command = tokio::process::Command::from(crate::harness::zonedb());
    command.args(["drain", &cluster.machine(0), "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN]);
    let mut drain = command.stderr(std::fs::File::create(&said).unwrap()).kill_on_drop(true).spawn().unwrap();
    let has_said = |text| std::fs::read_to_string(&said).unwrap().contains(text);
    eventually("the reason", async || has_said("node 3 takes no replicas").then_some(())).await;
    cluster.operator.set_draining(node_id(1), false).await.unwrap();
    patiently("its end", drain.wait()).await.unwrap();
    assert!(has_said("someone has put node 2 back in use"));
    assert!(!cluster.operator.latest_map().await.unwrap().nodes[&node_id(1)].draining);
}
