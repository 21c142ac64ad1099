//! Files that are deleted, or replaced by those of another folder, under running and stopped nodes.

use crate::harness::{Cluster, Process, Shape, eventually, node_id, send_signal};
use nix::sys::signal::Signal;
use std::fs;
use std::path::Path;
use std::time::Duration;
use zonedb_model::{Grid, Key, ShardId};

const SHARD: ShardId = ShardId(0);
pub const ROWS: usize = 2000;

/// One zone, whose log is soon trimmed.
pub fn shape() -> Shape {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 100_000 };
    Shape { grid, gateways: 0, retention: Duration::from_secs(1), ..Shape::default() }
}

/// Loads `count` players, and waits until every node has them only in its checkpoint.
pub async fn fill(cluster: &Cluster, count: usize) {
    cluster.load_players((1..=count as u64).map(|key| (Key(key), cluster.centre(SHARD)))).await;
    for node in &cluster.nodes {
        let is_trimmed = async || {
            let has_checkpoint = node.data.join("checkpoints/0").exists();
            (has_checkpoint && node.metric("log_bytes").await? < 16_384.0).then_some(())
        };
        eventually("the log to be trimmed", is_trimmed).await;
    }
}

async fn filled_cluster() -> Cluster {
    let cluster = Cluster::start(shape()).await;
    fill(&cluster, ROWS).await;
    cluster
}

/// Whether `zonedb status --check` passes, and what it prints.
pub async fn check(cluster: &Cluster) -> (bool, String) {
    let output = cluster.cli(&["status", "--check"]).await;
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

/// Waits for `zonedb status --check` to fail with these words.
pub async fn wait_for_complaint(cluster: &Cluster, words: &str) -> String {
    let complaint =
        async || Some(check(cluster).await).filter(|(passed, text)| !passed && text.contains(words));
    eventually(&format!("`zonedb status --check` to say `{words}`"), complaint).await.1
}

/// Waits until the status advises `zonedb stop-waiting` for this node, whose disk is doubted, and runs that.
pub async fn write_off(cluster: &Cluster, node: usize) {
    let id = node_id(node).to_string();
    wait_for_complaint(cluster, &format!("run `zonedb stop-waiting {id} --no-disk-was-restored`. Otherwise"))
        .await;
    let output = cluster.cli(&["stop-waiting", "--no-disk-was-restored", &id]).await;
    assert!(output.status.success(), "{output:?}");
}

/// Asks one node, by restoring a world from its folder alone. Then every node runs again.
async fn assert_has_the_rows(cluster: &mut Cluster, survivor: usize) {
    cluster.nodes.iter_mut().filter(|node| node.is_running()).for_each(Process::kill);
    let restored = Cluster::unfounded(Shape { nodes: 1, replicas: 1, ..shape() });
    let folder = cluster.nodes[survivor].data.to_str().unwrap();
    let output = restored.cli(&["restore", "--replicas", "1", "--from-folders", folder]).await;
    assert!(
        output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("damaged"),
        "{output:?}"
    );
    restored.wait_ready().await;
    assert_eq!(restored.rows(SHARD).await.len(), ROWS);

    // With one other disk gone, the shard starts only if this node's replica is sound.
    fs::remove_dir_all(&cluster.nodes[(survivor + 1) % 3].data).unwrap();
    cluster.nodes.iter_mut().for_each(Process::start);
    write_off(cluster, (survivor + 1) % 3).await;
    cluster.wait_ready().await;
    assert_eq!(cluster.rows(SHARD).await.len(), ROWS);
}

fn replace(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(std::process::Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn folders_that_are_deleted_under_every_running_node_are_written_again() {
    let mut cluster = filled_cluster().await;
    for node in &cluster.nodes {
        // The node may be making files again while they are deleted, so they are moved away in one step.
        let moved = node.data.with_extension("moved");
        fs::rename(&node.data, &moved).unwrap();
        fs::remove_dir_all(moved).unwrap();
    }
    for node in &cluster.nodes {
        eventually("an alarm", async || node.metric("damage_found_total").await.filter(|it| *it > 0.0)).await;
        node.wait_for_log("the disk works again").await;
    }
    cluster.wait_ready().await;
    assert!(cluster.nodes.iter().all(|node| node.data.join("identity.toml").exists()));
    assert_has_the_rows(&mut cluster, 0).await;
}

#[tokio::test]
async fn a_checkpoint_that_is_deleted_under_a_running_node_is_written_again() {
    let mut cluster = filled_cluster().await;
    let path = cluster.nodes[1].data.join("checkpoints/0");
    fs::remove_file(&path).unwrap();
    eventually("a new checkpoint", async || path.exists().then_some(())).await;
    assert!(!cluster.nodes[1].log().contains("handing over"));
    assert_has_the_rows(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_deleted_log_is_reported_for_as_long_as_it_cannot_be_written_again() {
    let mut cluster = filled_cluster().await;
    cluster.nodes[2].kill();
    cluster.nodes[0].wait_for_log("lost touch").await;
    cluster.nodes[0].switch_now("slow_disk 3600000").await;
    fs::remove_file(cluster.nodes[0].data.join("log/0000000000000001.raftlog")).unwrap();
    assert!(wait_for_complaint(&cluster, "node 1 has damaged or missing files").await.contains("DAMAGED"));
    let (status, why) = cluster.nodes[0].get("/ready").await.unwrap();
    assert!(status == 503 && why.contains("missing"), "{why}");
    assert_eq!(cluster.nodes[0].metric("disk_damaged").await, Some(1.0));

    cluster.nodes[0].switch_now("slow_disk 0").await;
    cluster.nodes[2].start();
    cluster.wait_ready().await;
    assert_has_the_rows(&mut cluster, 0).await;
}

/// A node could not restart now, because it would wait for the one that is away.
#[tokio::test]
async fn a_node_whose_files_are_deleted_while_another_is_away_goes_on_storing_what_it_acknowledges() {
    let mut cluster = Cluster::start(shape()).await;
    fill(&cluster, ROWS / 2).await;
    cluster.nodes[2].kill();
    let node = &cluster.nodes[0];
    node.wait_for_log("lost touch").await;
    fs::rename(&node.data, node.data.with_extension("moved")).unwrap();
    eventually("an alarm", async || node.metric("damage_found_total").await.filter(|it| *it > 0.0)).await;
    cluster.load_players((ROWS / 2 + 1..=ROWS).map(|key| (Key(key as u64), cluster.centre(SHARD)))).await;

    // Node 2 is behind, and node 1 is made to lose its disk, so node 0 alone has those rows.
    cluster.nodes[0].power_loss().await;
    cluster.nodes[0].kill();
    cluster.nodes[1].wipe();
    cluster.nodes.iter_mut().for_each(Process::start);
    write_off(&cluster, 1).await;
    cluster.wait_ready().await;
    assert_eq!(cluster.rows(SHARD).await.len(), ROWS);
}

#[tokio::test]
async fn a_shard_whose_every_checkpoint_is_lost_waits_for_them_and_does_not_start_empty() {
    let mut cluster = filled_cluster().await;
    // A trim is stored a moment after it is made. The nodes stop together, or the first would be demoted and not be waited for.
    futures_util::future::join_all(cluster.nodes.iter_mut().map(Process::terminate)).await;
    for node in &mut cluster.nodes {
        fs::rename(node.data.join("checkpoints"), node.data.with_extension("kept")).unwrap();
    }
    cluster.nodes.iter_mut().for_each(Process::start);
    let text = wait_for_complaint(&cluster, "every replica has lost its files").await;
    assert!(text.contains("shard 0 has NO WRITER"), "{text}");

    // The start has not destroyed the log that the checkpoint goes with.
    for index in [1, 2] {
        let node = &mut cluster.nodes[index];
        node.kill();
        replace(&node.data.with_extension("kept"), &node.data.join("checkpoints"));
        node.start();
        if index == 1 {
            wait_for_complaint(&cluster, "node 3's folder was empty or damaged").await;
        }
    }
    write_off(&cluster, 0).await;
    cluster.wait_ready().await;
    assert_eq!(cluster.rows(SHARD).await.len(), ROWS);
}

#[tokio::test]
async fn nodes_that_have_all_lost_their_logs_say_so_and_cannot_be_founded_again() {
    let mut cluster = filled_cluster().await;
    cluster.nodes.iter_mut().for_each(Process::kill);
    for node in &mut cluster.nodes {
        fs::rename(node.data.join("log"), node.data.with_extension("kept")).unwrap();
        node.start();
        node.wait_for_log("the log is missing").await;
    }
    let said = String::from_utf8(cluster.cli(&["status"]).await.stderr).unwrap();
    assert!(said.contains("restore a backup") && !said.contains("zonedb found"), "{said}");
    let founded = cluster.cli(&["found", "--zones", "1x1"]).await;
    assert!(String::from_utf8_lossy(&founded.stderr).contains("founded before"), "{founded:?}");

    for node in &mut cluster.nodes[..2] {
        node.kill();
        replace(&node.data.with_extension("kept"), &node.data.join("log"));
        crate::adopting::adopt(node);
        node.start();
    }
    cluster.wait_ready().await;
    assert_eq!(cluster.rows(SHARD).await.len(), ROWS);
}

#[tokio::test]
async fn the_files_of_another_cluster_are_never_served() {
    let mut cluster = Cluster::start(shape()).await;
    let mut other = Cluster::start_out_of_turn(shape()).await;
    // The other shard is further on, so its checkpoint would fit any log.
    tokio::join!(fill(&cluster, ROWS), async {
        for key in 0..20 {
            other.load_players([(Key(10_000 + key), other.centre(SHARD))]).await;
        }
        fill(&other, 2 * ROWS).await;
    });
    other.nodes.iter_mut().for_each(Process::kill);
    let theirs = &other.nodes[0].data;

    for part in ["checkpoints", "log/0000000000000001.raftlog"] {
        let node = &mut cluster.nodes[0];
        let complaints = node.log().matches("belongs to another data folder").count();
        node.kill();
        replace(&theirs.join(part), &node.data.join(part));
        node.start();
        cluster.wait_ready().await;
        assert_has_the_rows(&mut cluster, 0).await;
        assert!(cluster.nodes[0].log().matches("belongs to another data folder").count() > complaints);
    }

    // With a whole log or an identity from elsewhere, the node cannot tell which part is its own.
    for part in ["log", "identity.toml"] {
        let node = &mut cluster.nodes[0];
        let (path, kept) = (node.data.join(part), node.data.with_extension("kept"));
        node.kill();
        fs::rename(&path, &kept).unwrap();
        replace(&theirs.join(part), &path);
        node.start();
        assert_eq!(node.wait().await.code(), Some(1));
        assert!(node.log().lines().last().unwrap().contains("but its log was written by"), "{}", node.log());
        let _ = fs::remove_dir_all(&path);
        fs::rename(&kept, &path).unwrap();
        node.start();
        cluster.wait_ready().await;
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_node_id_is_refused_and_the_remedy_works() {
    let mut cluster = Cluster::start(shape()).await;
    let node = &mut cluster.nodes[0];
    node.kill();
    let at = node.args.iter().position(|arg| arg == "--id").unwrap();
    node.args.drain(at..at + 2);
    let path = node.data.join("identity.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("node = 1", "node = 5")).unwrap();
    node.start();
    assert_eq!(node.wait().await.code(), Some(1));
    assert!(node.log().contains("identity.toml is damaged or has been edited: delete it"));

    fs::remove_file(path).unwrap();
    node.start();
    assert_eq!(cluster.wait_ready().await.map.nodes.len(), 3);
    assert!(!cluster.nodes[0].data.join("corrupt").exists());
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_first_writes_again_what_its_disk_has_lost() {
    let mut cluster = filled_cluster().await;
    cluster.nodes[2].kill();
    cluster.nodes[0].wait_for_log("lost touch").await;
    let node = &mut cluster.nodes[0];
    fs::rename(&node.data, node.data.with_extension("moved")).unwrap();
    node.terminate().await;
    assert!(node.data.join("identity.toml").exists() && node.data.join("log/manifest").exists());
    assert_has_the_rows(&mut cluster, 0).await;
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_waits_for_room_to_write_its_lost_files() {
    let mut cluster = filled_cluster().await;
    let node = &mut cluster.nodes[0];
    node.switch_now("disk_full on").await;
    fs::rename(&node.data, node.data.with_extension("moved")).unwrap();
    send_signal(node.pid(), Signal::SIGTERM);
    node.wait_for_log("which waits for room").await;
    node.switch("disk_full off");
    assert!(node.wait().await.success());
    assert_has_the_rows(&mut cluster, 0).await;
}
