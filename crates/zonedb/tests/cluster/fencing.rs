//! Two processes with one node id: replacements, copies of data folders, and reused addresses.
//! These tests also run the procedures in docs/operating/grow-and-shrink.md for replacing a machine.

use crate::adopting::adopt;
use crate::disks::copy_folder;
use crate::harness::{
    ADMIN_TOKEN, Cluster, Crowd, PATIENCE, Process, SECRET, Shape, Tally, eventually, node_id,
};
use std::fs;
use std::time::Duration;
use zonedb_client::{Client, json};
use zonedb_format::log::Cause;
use zonedb_format::map::{Group, Map};
use zonedb_format::operator::Role;
use zonedb_model::{Grid, Key, Position, ShardId};
use zonedb_operator::Operator;

const SHARD: ShardId = ShardId(0);
const STAGING_SECRET: &str = "the secret of the staging world";

pub async fn one_zone() -> (Cluster, Client) {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 100_000 };
    let cluster = Cluster::start(Shape { grid, ..Shape::default() }).await;
    cluster.load_players([(Key(1), cluster.centre(SHARD))]).await;
    let client = cluster.client(Key(1)).await;
    (cluster, client)
}

/// Commits a move to each `x` in turn, and returns each with its position in the shard's log.
pub async fn walk(client: &Client, xs: impl Iterator<Item = i32>) -> Vec<(i32, Position)> {
    let mut committed = Vec::new();
    for x in xs {
        let step = async || client.call("move", json!({ "to": { "x": x, "y": 1 } })).await.ok();
        committed.push((x, eventually("a commit", step).await.position));
    }
    committed
}

/// The `x` of the move that the shard's log has at each of these positions.
pub async fn logged(cluster: &Cluster, moves: &[(i32, Position)]) -> Vec<(i32, Position)> {
    let log = cluster.log(SHARD).await;
    let at = |position: Position| match &log.get(position.0 as usize - 1)?.1.cause {
        Cause::Call { args, .. } => {
            Some((args.view().iter().find_map(|(_, to)| to.as_point())?.x / 1000, position))
        }
        _ => None,
    };
    moves.iter().filter_map(|(_, position)| at(*position)).collect()
}

/// A process that is not yet started, with the flags of `original` but its own ports and an empty folder.
pub fn elsewhere(cluster: &Cluster, original: &Process) -> Process {
    let mut process = Process::new("node", format!("{}-again", original.name), cluster.folder());
    for pair in original.args[2..].chunks(2) {
        if !["--listen", "--http", "--data"].contains(&&*pair[0]) {
            process.set(&pair[0], &pair[1]);
        }
    }
    process
}

/// Copies every node's folder at one instant. The copies are not started, and join only each other.
fn copy_all(cluster: &Cluster) -> Vec<Process> {
    let mut copies: Vec<_> = cluster.nodes.iter().map(|node| elsewhere(cluster, node)).collect();
    cluster.nodes.iter().for_each(Process::pause);
    cluster.nodes.iter().zip(&copies).for_each(|(node, copy)| copy_folder(&node.data, &copy.data));
    cluster.nodes.iter().for_each(Process::resume);
    let join = addresses(&copies).join(",");
    copies.iter_mut().for_each(|copy| copy.set("--join", &join));
    copies
}

/// Starts a copy with the staging world's secret. Its first start stops, and says which secret it must be told to leave.
async fn start_for_staging(copy: &mut Process) {
    adopt(copy);
    copy.set("--secret", STAGING_SECRET);
    copy.start();
    assert_stops(copy, "--previous-secret-id").await;
    let log = copy.log();
    copy.set("--previous-secret-id", &log.rsplit_once("--previous-secret-id ").unwrap().1[..8]);
    copy.start();
}

pub fn addresses(nodes: &[Process]) -> Vec<String> {
    nodes.iter().map(|node| node.address.to_string()).collect()
}

/// Waits for the process to stop by itself, with an error that has this text.
async fn assert_stops(process: &mut Process, text: &str) {
    assert_eq!(process.wait().await.code(), Some(1));
    let log = process.log();
    let error = log.lines().rfind(|line| line.starts_with("error: ")).expect("it says why");
    assert!(error.contains(text), "`{error}` lacks `{text}`");
}

/// Puts `process` in the place of a node, waits until the cluster is whole, and returns the process that was there.
async fn replace(cluster: &mut Cluster, node: usize, process: Process) -> Process {
    let old = std::mem::replace(&mut cluster.nodes[node], process);
    cluster.nodes[node].start();
    cluster.nodes[node].wait_ready().await;
    let address = cluster.nodes[node].address.to_string();
    let is_listed = async || cluster.operator.latest_map().await.ok()?.node_at(&address);
    assert_eq!(eventually("the new address to be on the map", is_listed).await, node_id(node));
    cluster.wait_ready().await;
    old
}

/// Only the writer and the replacement have 20 calls, and a change to the map. The frozen process and the other
/// follower are a majority too.
async fn a_frozen_follower_wakes_after_its_replacement(from_a_copy: bool) {
    let (mut cluster, client) = one_zone().await;
    let writer = cluster.writer(SHARD).await;
    let [other, frozen] = cluster.followers(SHARD).await[..] else { unreachable!() };
    cluster.nodes[frozen].pause();
    let replacement = elsewhere(&cluster, &cluster.nodes[frozen]);
    if from_a_copy {
        copy_folder(&cluster.nodes[frozen].data, &replacement.data);
    }
    let mut old = replace(&mut cluster, frozen, replacement).await;

    cluster.nodes[other].switch_now("isolate both").await;
    let mut committed = walk(&client, 1..=20).await;
    cluster.add_gateway().start();
    let has_committed = async || {
        let status = cluster.operator.status().await.ok()?;
        let is_deposed =
            status.reports.get(&node_id(other))?.replicas.iter().all(|it| it.role != Role::Writer);
        (status.map.gateways.len() == 2 && is_deposed).then_some(())
    };
    eventually("the directory to commit a change too", has_committed).await;
    cluster.nodes[writer].switch_now("isolate both").await;
    cluster.nodes[frozen].switch_now("isolate both").await;
    cluster.nodes[other].switch_now("isolate off").await;
    old.resume();
    let has_stopped = async || {
        let status = cluster.operator.status().await.ok();
        for group in [Group::Shard(SHARD), Group::Directory] {
            let writer = status.as_ref().and_then(|status| status.writer(group));
            assert_ne!(writer, Some(node_id(other)), "{group} elected a node that lacks what was committed");
        }
        old.exit_status()
    };
    eventually("the frozen process to stop", has_stopped).await;
    assert_stops(&mut old, "another process has taken over").await;

    cluster.nodes[writer].switch_now("isolate off").await;
    cluster.nodes[frozen].switch_now("isolate off").await;
    cluster.wait_ready().await;
    committed.extend(walk(&client, 21..=22).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn a_frozen_process_stops_when_it_wakes_after_an_empty_replacement() {
    a_frozen_follower_wakes_after_its_replacement(false).await;
}

#[tokio::test]
async fn a_frozen_process_stops_when_it_wakes_after_a_replacement_with_a_copy_of_its_disk() {
    a_frozen_follower_wakes_after_its_replacement(true).await;
}

#[tokio::test]
async fn a_replaced_machine_that_boots_again_stays_out_even_while_its_replacement_is_down() {
    let (mut cluster, client) = one_zone().await;
    let lost = cluster.writer(SHARD).await;
    cluster.nodes[lost].kill();
    let replacement = elsewhere(&cluster, &cluster.nodes[lost]);
    let mut old = replace(&mut cluster, lost, replacement).await;
    let committed = walk(&client, 1..=5).await;

    old.start();
    assert_stops(&mut old, "is running in another process").await;
    cluster.nodes[lost].kill();
    old.start();
    assert_stops(&mut old, "delete that file").await;
    fs::remove_file(old.data.join("fenced")).unwrap();
    old.start();
    assert_stops(&mut old, "another process has taken over").await;

    cluster.nodes[lost].start();
    cluster.wait_ready().await;
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn copies_of_a_live_worlds_folders_stop_and_disturb_nothing() {
    let cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let mut copies = copy_all(&cluster);
    // One more copy joins the live nodes, and another also advertises its original's address.
    for advertises in [false, true] {
        let mut copy = elsewhere(&cluster, copies.last().unwrap());
        copy_folder(&copies[2].data, &copy.data);
        copy.set("--join", cluster.join());
        if advertises {
            copy.set("--advertise", cluster.nodes[2].address);
        }
        copies.push(copy);
    }
    copies.iter_mut().for_each(Process::start);
    for copy in &mut copies {
        assert_stops(copy, "is running in another process").await;
    }
    crowd.carry_on().await;
    let status = cluster.wait_ready().await;
    assert!(status.map.nodes.values().map(|member| member.address.clone()).eq(addresses(&cluster.nodes)));
    let Tally { unknown, resets, .. } = crowd.audit(&cluster).await;
    assert_eq!((unknown, resets), (0, 0));
}

/// The copies cannot tell this from a cluster whose nodes have all moved, so they run if they are adopted. They must keep to
/// themselves.
#[tokio::test]
async fn copies_that_start_while_the_whole_live_world_is_frozen_never_meet_it() {
    let (mut cluster, client) = one_zone().await;
    let mut copies = copy_all(&cluster);
    let mut committed = walk(&client, 1..=20).await;
    cluster.nodes.iter().for_each(Process::pause);
    copies.iter().for_each(adopt);
    copies.iter_mut().for_each(Process::start);
    for copy in &copies {
        copy.wait_for_log("taking over").await;
    }
    cluster.nodes.iter().for_each(Process::resume);
    Operator::new(addresses(&copies), ADMIN_TOKEN).wait_ready(0, PATIENCE).await.unwrap();

    committed.extend(walk(&client, 21..=25).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
    assert!(cluster.nodes.iter_mut().chain(&mut copies).all(|node| node.exit_status().is_none()));
}

#[tokio::test]
async fn a_new_node_at_a_moved_nodes_old_address_does_not_take_its_id() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let first = cluster.add_node();
    let at = first.args.iter().position(|arg| arg == "--id").unwrap();
    first.args.drain(at..at + 2);
    first.start();
    first.wait_ready().await;
    first.terminate().await;

    let mut moved = elsewhere(&cluster, &cluster.nodes[3]);
    fs::rename(&cluster.nodes[3].data, &moved.data).unwrap();
    let (old_address, new_address) = (cluster.nodes[3].address.to_string(), moved.address.to_string());
    let id = cluster.operator.latest_map().await.unwrap().node_at(&old_address).unwrap();
    moved.start();
    let node_at = async |address: &str| cluster.operator.latest_map().await.ok()?.node_at(address);
    assert_eq!(eventually("the node to have moved", async || node_at(&new_address).await).await, id);

    // The moved node is down, so only the map says that its id is taken.
    moved.terminate().await;
    cluster.nodes[3].start();
    assert_stops(&mut cluster.nodes[3], "an --id of its own").await;
    fs::remove_dir_all(&cluster.nodes[3].data).unwrap();
    cluster.nodes[3].set("--id", 4);
    cluster.nodes[3].start();
    moved.start();
    cluster.nodes[3].wait_ready().await;
    moved.wait_ready().await;
    let map = cluster.operator.latest_map().await.unwrap();
    assert_eq!((map.node_at(&old_address), map.node_at(&new_address)), (Some(node_id(3)), Some(id)));
}

/// Adopts a stopped node's folder at another address, and starts it. Its `--join` is left as it was.
fn move_node(cluster: &mut Cluster, node: usize) {
    let moved = elsewhere(cluster, &cluster.nodes[node]);
    fs::rename(&cluster.nodes[node].data, &moved.data).unwrap();
    adopt(&moved);
    cluster.nodes[node] = moved;
    cluster.nodes[node].start();
}

/// The directory cannot record either address until the two have heard from each other.
#[tokio::test]
async fn two_nodes_that_move_at_once_find_each_other() {
    let (mut cluster, client) = one_zone().await;
    let mut committed = walk(&client, 1..=5).await;
    cluster.nodes[1..].iter_mut().for_each(Process::kill);
    (1..3).for_each(|node| move_node(&mut cluster, node));
    cluster.wait_ready().await;
    committed.extend(walk(&client, 6..=10).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

/// The shard is on the first three nodes, and the directory on three others.
async fn one_zone_apart_from_the_directory() -> (Cluster, Client) {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 100_000 };
    let arrange = |map: &mut Map| {
        for (placement, first) in [(&mut map.placements[0], 0), (&mut map.directory, 3)] {
            (first..).zip(&mut placement.replicas).for_each(|(node, replica)| replica.1 = node_id(node));
            placement.writer = node_id(first);
        }
    };
    let cluster = Cluster::start(Shape { grid, nodes: 6, arrange, ..Shape::default() }).await;
    cluster.load_players([(Key(1), cluster.centre(SHARD))]).await;
    let client = cluster.client(Key(1)).await;
    (cluster, client)
}

async fn wait_until_caught_up(moved: &Process) {
    moved.wait_for_log("taking over").await;
    let has_caught_up = async || {
        let counts = (moved.metric("replicas").await?, moved.metric("recovering_replicas").await?);
        (counts == (1.0, 0.0)).then_some(())
    };
    eventually("the moved node to catch up", has_caught_up).await;
}

/// Only the writer and the replacement have five calls, and the writer then loses its disk.
#[tokio::test]
async fn a_replaced_machine_stays_out_even_if_the_directory_never_recorded_its_replacement() {
    let (mut cluster, client) = one_zone_apart_from_the_directory().await;
    walk(&client, 1..=1).await;
    let writer = cluster.writer(SHARD).await;
    let [other, replaced] = cluster.followers(SHARD).await[..] else { unreachable!() };
    for node in [3, 4, 5, replaced] {
        cluster.nodes[node].kill();
    }
    let replacement = elsewhere(&cluster, &cluster.nodes[replaced]);
    let mut old = std::mem::replace(&mut cluster.nodes[replaced], replacement);
    cluster.nodes[replaced].start();
    wait_until_caught_up(&cluster.nodes[replaced]).await;
    cluster.nodes[other].kill();
    let committed = walk(&client, 2..=6).await;

    cluster.nodes[replaced].kill();
    cluster.nodes[writer].wipe();
    cluster.nodes[writer].start();
    cluster.nodes[other].start();
    old.start();
    let has_stopped = async || {
        if let Ok(done) = client.call("move", json!({ "to": { "x": 7, "y": 1 } })).await {
            panic!("a call committed at {:?}, after {committed:?}", done.position);
        }
        old.exit_status()
    };
    eventually("the old machine to stop", has_stopped).await;
    assert_stops(&mut old, "another process has taken over").await;

    for node in [3, 4, 5, replaced] {
        cluster.nodes[node].start();
    }
    crate::lost_files::write_off(&cluster, writer).await;
    cluster.wait_ready().await;
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn a_shard_takes_calls_after_its_writer_is_replaced_while_the_directory_is_down() {
    let (mut cluster, client) = one_zone_apart_from_the_directory().await;
    walk(&client, 1..=1).await;
    let writer = cluster.writer(SHARD).await;
    for node in [3, 4, 5, writer] {
        cluster.nodes[node].kill();
    }
    move_node(&mut cluster, writer);
    wait_until_caught_up(&cluster.nodes[writer]).await;
    // The map's writer is given its shards back once it has been well for a few seconds.
    for x in 2..30 {
        walk(&client, x..=x).await;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// A gateway would send the copy's players to them, and the same JWTs would be good there.
#[tokio::test]
async fn a_copy_of_a_world_never_gives_out_a_map_with_the_originals_gateways() {
    let (mut cluster, _client) = one_zone().await;
    let mut copies = copy_all(&cluster);
    cluster.nodes.iter_mut().for_each(Process::kill);
    copies.iter().for_each(adopt);
    copies.iter_mut().for_each(Process::start);
    let operator = Operator::new(addresses(&copies), ADMIN_TOKEN);
    let map = eventually("the copy's first map", async || operator.map().await.ok()).await;
    assert!(map.gateways.is_empty());
}

/// Its later incarnations would stop the live nodes, and its map would replace theirs.
#[tokio::test]
async fn a_folder_that_has_run_in_a_staging_world_is_refused_the_live_secret() {
    let (mut cluster, client) = one_zone().await;
    let mut copies = copy_all(&cluster);
    for copy in &mut copies {
        start_for_staging(copy).await;
    }
    Operator::new(addresses(&copies), ADMIN_TOKEN).wait_ready(0, PATIENCE).await.unwrap();
    let mut committed = walk(&client, 1..=5).await;

    let stray = &mut copies[2];
    stray.kill();
    stray.set("--secret", SECRET);
    stray.set("--join", cluster.join());
    stray.start();
    assert_stops(stray, "has run in a copy of the world that has this --secret").await;
    // Nor can it stand in for a live node that is down.
    let node = &mut cluster.nodes[2];
    node.kill();
    fs::remove_dir_all(&node.data).unwrap();
    copy_folder(&stray.data, &node.data);
    node.start();
    assert_stops(node, "has run in a copy of the world that has this --secret").await;

    committed.extend(walk(&client, 6..=10).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

/// A staging world with one gateway, and with the live world's admin token.
async fn staging_world(live: &Cluster) -> Cluster {
    let mut copies = copy_all(live);
    for copy in &mut copies {
        start_for_staging(copy).await;
    }
    let mut staging = Cluster::unfounded(Shape { nodes: 0, ..live.shape.clone() });
    staging.operator = Operator::new(addresses(&copies), ADMIN_TOKEN);
    (staging.shape.nodes, staging.nodes) = (copies.len(), copies);
    staging.wait_ready().await;
    let gateway = staging.add_gateway();
    gateway.set("--secret", STAGING_SECRET);
    gateway.start();
    staging.wait_ready().await;
    staging
}

/// Such a folder has never seen the live secret, and neither has a copy of a folder of format 2.
#[tokio::test]
async fn a_staging_folder_that_was_filled_from_empty_is_refused_the_live_secret() {
    let (mut live, client) = one_zone().await;
    let mut staging = staging_world(&live).await;
    staging.nodes[2].wipe();
    staging.nodes[2].start();
    staging.wait_ready().await;
    let mut committed = walk(&client, 1..=5).await;

    let stray = &mut staging.nodes[2];
    stray.kill();
    stray.set("--secret", SECRET);
    stray.set("--join", live.join());
    stray.start();
    let has_stopped = async || {
        assert!(live.nodes.iter_mut().all(|node| node.exit_status().is_none()), "a live node has stopped");
        stray.exit_status()
    };
    eventually("the staging node to stop", has_stopped).await;
    assert_stops(stray, "last ran with another --secret").await;

    committed.extend(walk(&client, 6..=10).await);
    assert_eq!(logged(&live, &committed).await, committed);
}

/// Bug seals-5. The copy goes on without its third node, so its map lists the live one for good.
#[tokio::test]
async fn a_command_that_is_pointed_at_a_copy_never_reaches_a_live_node() {
    for copied in [3, 2] {
        let (live, _client) = one_zone().await;
        let mut copies = copy_all(&live);
        copies.truncate(copied);
        for copy in &mut copies {
            start_for_staging(copy).await;
        }
        let timelines = async |operator: &Operator| {
            let surveys = operator.survey(None, Duration::from_secs(2)).await.ok()?;
            Some(Vec::from_iter(surveys.into_iter().filter_map(|it| it.timeline)))
        };
        let operator = Operator::new(addresses(&copies[..1]), ADMIN_TOKEN);
        let reached = eventually("the copy's first map", async || timelines(&operator).await).await;
        let original = eventually("the live timeline", async || timelines(&live.operator).await?.pop()).await;
        assert!(!reached.contains(&original), "with {copied} nodes copied, a live node answered");
    }
}

/// Bug bolts-4. The live nodes are paused, so they have not refused the copy's secret when it gives its map.
#[tokio::test]
async fn a_copy_leads_no_command_to_live_nodes_that_have_yet_to_answer_it() {
    let (live, _client) = one_zone().await;
    let mut copies = copy_all(&live);
    let original = async || live.operator.survey(None, Duration::from_secs(2)).await.ok()?.pop()?.timeline;
    let original = eventually("the live timeline", original).await;
    for newcomer in [Some(0), None, Some(1), None] {
        live.nodes.iter().for_each(Process::pause);
        let index = newcomer.unwrap_or(0);
        if newcomer.is_some() {
            start_for_staging(&mut copies[index]).await;
        } else {
            copies[index].kill();
            copies[index].start();
        }
        let operator = Operator::new(addresses(&copies[index..=index]), ADMIN_TOKEN);
        let has_map = operator.map().await.is_ok();
        live.nodes.iter().for_each(Process::resume);
        if has_map {
            let surveys = operator.survey(None, Duration::from_secs(2)).await.unwrap_or_default();
            assert!(surveys.iter().all(|it| it.timeline != Some(original)), "a live node answered");
        }
    }
}

/// Bug bolts-4. The copy lacks the fourth node, which is paused while a node with an empty folder joins the copy.
#[tokio::test]
async fn a_node_that_joins_a_copy_leads_no_command_to_a_live_node() {
    let grid = Grid { columns: 2, rows: 1, zone_mm: 100_000 };
    let arrange = |map: &mut Map| {
        let [one, other] = &mut map.placements[..] else { unreachable!() };
        for (placement, last) in [(&mut map.directory, 2), (one, 2), (other, 3)] {
            placement.replicas.iter_mut().zip([0, 1, last]).for_each(|(it, node)| it.1 = node_id(node));
            placement.writer = node_id(0);
        }
    };
    let live = Cluster::start(Shape { grid, nodes: 4, gateways: 0, arrange, ..Shape::default() }).await;
    let original = async || live.operator.survey(None, Duration::from_secs(2)).await.ok()?.pop()?.timeline;
    let original = eventually("the live timeline", original).await;
    let mut copies = copy_all(&live);
    let mut newcomer = elsewhere(&live, &copies.pop().unwrap());
    for copy in &mut copies {
        start_for_staging(copy).await;
    }
    live.nodes[3].pause();
    newcomer.set("--id", 9);
    newcomer.set("--secret", STAGING_SECRET);
    newcomer.start();
    let address = newcomer.address.to_string();
    let operator = Operator::new(vec![address.clone()], ADMIN_TOKEN);
    eventually("the newcomer", async || operator.map().await.ok()?.node_at(&address)).await;
    live.nodes[3].resume();
    let reaches_the_copy = async || {
        let surveys = operator.survey(None, Duration::from_secs(2)).await.ok()?;
        assert!(surveys.iter().all(|it| it.timeline != Some(original)), "a live node answered");
        (surveys.len() == 4).then_some(())
    };
    eventually("every node of the copy", reaches_the_copy).await;
}

/// Bug shift-4. The third node has another secret, so the others name its address as foreign.
#[tokio::test]
async fn stop_waiting_refuses_a_running_node_that_other_commands_do_not_dial() {
    let (mut cluster, _client) = one_zone().await;
    let seeds = addresses(&cluster.nodes[..2]);
    cluster.nodes[2].wipe();
    let own = cluster.nodes[2].address;
    cluster.nodes[2].set("--join", own);
    cluster.nodes[2].set("--secret", STAGING_SECRET);
    cluster.nodes[2].start();
    cluster.nodes[2].wait_for_log("refused a connection").await;
    let is_avoided = async || {
        let status = Operator::new(seeds.clone(), ADMIN_TOKEN).status().await.ok()?;
        (status.reports.len() == 2).then_some(())
    };
    eventually("both nodes to name it", is_avoided).await;
    let output = cluster
        .cli(&["stop-waiting", "--no-disk-was-restored", &node_id(2).to_string(), "--join", &seeds.join(",")])
        .await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not lost"), "{output:?}");
}

/// Bug moved-2.
#[tokio::test]
async fn stop_waiting_names_a_node_whose_id_and_address_another_cluster_has_taken() {
    let (mut cluster, _client) = one_zone().await;
    let (seeds, taken) = (addresses(&cluster.nodes[..2]).join(","), cluster.nodes[2].address.to_string());
    cluster.nodes[..2].iter_mut().for_each(Process::kill);
    cluster.nodes[2].wipe();
    cluster.nodes[2].set("--join", &taken);
    cluster.nodes[2].start();
    let output = cluster.cli(&["found", "--zones", "1x1", "--replicas", "1", "--join", &taken]).await;
    assert!(output.status.success(), "{output:?}");
    cluster.nodes[..2].iter_mut().for_each(Process::start);
    let output = cluster
        .cli(&["stop-waiting", "--no-disk-was-restored", &node_id(2).to_string(), "--join", &seeds])
        .await;
    assert!(output.status.success(), "{output:?}");
}
