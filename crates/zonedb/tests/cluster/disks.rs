//! Disks that are old, empty, damaged or full. Each test ends by leaning on the disk that was mended.

use crate::harness::{Cluster, Crowd, Shape, eventually, node_id, node_index};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_client::json;
use zonedb_format::log::Cause;
use zonedb_format::operator::Role;
use zonedb_model::{Grid, Key, ShardId};

const SHARD: ShardId = ShardId(0);

#[tokio::test]
async fn a_follower_restored_from_an_old_copy_cannot_outvote_what_it_had_synced() {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 100_000 };
    let mut cluster = Cluster::start(Shape { grid, ..Shape::default() }).await;
    cluster.load_players([(Key(1), cluster.centre(SHARD))]).await;
    let client = cluster.client(Key(1)).await;
    let step = async |x: u64| client.call("move", json!({ "to": { "x": x, "y": 1 } })).await.ok();
    let writer = cluster.writer(SHARD).await;
    let [cut_off, restored] = cluster.followers(SHARD).await[..] else { unreachable!() };
    let backup = cluster.folder().join("backup");
    copy_folder(&cluster.nodes[restored].data, &backup);

    cluster.nodes[cut_off].switch_now("isolate both").await;
    let mut committed = Vec::new();
    for x in 1..=20 {
        committed.push(eventually("a commit", async || step(x).await).await.position);
    }
    cluster.nodes[writer].pause();
    cluster.nodes[restored].wipe();
    fs::rename(backup, &cluster.nodes[restored].data).unwrap();
    cluster.nodes[writer].kill();
    cluster.nodes[restored].start();
    cluster.nodes[cut_off].switch_now("isolate off").await;

    // The two are a majority, and neither has those calls. Plain Raft would elect one within a second.
    let mut looks = 0;
    let watched = async || {
        let status = cluster.operator.status().await.ok()?;
        assert_eq!(status.writer(SHARD), None);
        let (_, report) = status.replicas(SHARD).iter().find(|(node, _)| *node == node_id(restored))?;
        assert_eq!(report.role, Role::Starting);
        tokio::time::sleep(Duration::from_millis(500)).await;
        looks += 1;
        (looks == 6).then_some(())
    };
    eventually("the shard to be seen waiting", watched).await;

    cluster.nodes[writer].start();
    crate::lost_files::write_off(&cluster, restored).await;
    cluster.wait_ready().await;
    assert!(eventually("a commit", async || step(21).await).await.position > committed[19]);
    let log = cluster.log(SHARD).await;
    for (position, x) in committed.into_iter().zip(1..) {
        let Cause::Call { args, .. } = &log[position.0 as usize - 1].1.cause else {
            panic!("call {x} is lost")
        };
        assert_eq!(args.view().iter().find_map(|(_, to)| to.as_point()).unwrap().x, x * 1000);
    }
}

#[tokio::test]
async fn every_disk_in_turn_is_erased_and_refilled_after_the_log_was_trimmed() {
    let (mut cluster, crowd) = cluster_with_checkpoints().await;
    for node in 0..3 {
        cluster.nodes[node].wipe();
        cluster.nodes[node].start();
        cluster.wait_ready().await;
        let installed =
            async || cluster.nodes[node].metric("snapshots_installed_total").await.filter(|&n| n > 0.0);
        eventually("a snapshot to be counted", installed).await;
        crowd.carry_on().await;
    }
    crowd.audit_purses(&cluster).await;
}

#[tokio::test]
async fn damage_to_checkpoints_and_logs_is_found_and_mended() {
    let (mut cluster, crowd) = cluster_with_checkpoints().await;
    for (node, part) in [(0, "checkpoints"), (1, "log"), (2, "checkpoints")] {
        cluster.nodes[node].kill();
        for file in files(&cluster.nodes[node].data.join(part)) {
            let mut bytes = fs::read(&file).unwrap();
            let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            bytes[..used].iter_mut().skip(used / 3).step_by(997).for_each(|byte| *byte ^= 0x10);
            fs::write(file, bytes).unwrap();
        }
        cluster.nodes[node].start();
        cluster.wait_ready().await;
        crowd.carry_on().await;
    }
    assert!(cluster.nodes[0].log().contains("is corrupt") && cluster.nodes[0].data.join("corrupt").exists());

    // What was mended is sound on disk too.
    let complaints = cluster.nodes[0].log().matches("is corrupt").count();
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    assert_eq!(cluster.nodes[0].log().matches("is corrupt").count(), complaints);
    crowd.audit_purses(&cluster).await;
}

/// One bit of each file, in place, since the node has them open.
fn rot(folder: &Path) {
    for path in files(folder) {
        let Ok(file) = fs::File::options().read(true).write(true).open(path) else { continue };
        let mut byte = [0];
        if file.read_exact_at(&mut byte, 100).is_ok() {
            file.write_all_at(&[byte[0] ^ 0x10], 100).unwrap();
        }
    }
}

#[tokio::test]
async fn checkpoints_that_rot_on_every_running_node_are_written_again_before_a_power_cut() {
    let node_flags = vec![("--scrub-every", "0.2")];
    let shape = Shape { retention: Duration::from_secs(1), node_flags, ..Shape::default() };
    let mut cluster = Cluster::start(shape).await;
    // The world then stands still, so nothing else would replace these checkpoints.
    let keys = (1..=2000).map(Key);
    cluster.load_players(keys.map(|key| (key, cluster.centre(SHARD)))).await;
    let trimmed = async || {
        let from_the_start = zonedb_operator::TailFrom::After(Default::default());
        cluster.operator.tail([(SHARD, from_the_start)]).next().await.err()
    };
    eventually("the log to be trimmed", trimmed).await;
    for node in &cluster.nodes {
        let path = node.data.join("checkpoints").join(SHARD.to_string());
        let mut bytes = eventually("a checkpoint", async || fs::read(&path).ok()).await;
        assert_eq!(node.metric("damage_found_total").await, Some(0.0));
        bytes[100] ^= 0x10;
        fs::write(path.with_extension("rotten"), &bytes).unwrap();
        fs::rename(path.with_extension("rotten"), &path).unwrap();
        eventually("a new checkpoint", async || fs::read(&path).ok().filter(|now| *now != bytes)).await;
    }
    for node in &mut cluster.nodes {
        node.power_loss().await;
        node.kill();
    }
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.wait_ready().await;
    assert!(cluster.nodes.iter().all(|node| !node.log().contains("is corrupt")));
    assert_eq!(cluster.rows(SHARD).await.len(), 2000);
}

#[tokio::test]
async fn logs_that_rot_are_written_again_from_memory_even_while_a_node_is_away() {
    let mut cluster =
        Cluster::start(Shape { node_flags: vec![("--scrub-every", "0.2")], ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    crowd.carry_on().await;
    cluster.nodes[2].kill();
    cluster.nodes[0].wait_for_log("lost touch").await;
    cluster.nodes[1].wait_for_log("lost touch").await;
    crowd.carry_on().await;
    // These two alone have the latest calls.
    for node in &cluster.nodes[..2] {
        rot(&node.data.join("log"));
        node.wait_for_log("the disk works again").await;
        assert!(node.metric("damage_found_total").await >= Some(1.0));
        assert!(!node.log().contains("handing over"), "the shards could not do without it");
    }
    crowd.carry_on().await;

    cluster.nodes[2].start();
    cluster.wait_ready().await;
    crowd.carry_on().await;
    assert_eq!(cluster.nodes[2].metric("damage_found_total").await, Some(0.0));
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.wait_ready().await;
    assert!(cluster.nodes.iter().all(|node| !node.log().contains("is corrupt")));
    crowd.carry_on().await;
    crowd.audit_purses(&cluster).await;
}

#[tokio::test]
async fn a_torn_end_on_every_node_is_recovered() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    for node in &mut cluster.nodes {
        node.power_loss().await;
        node.kill();
        // The start of a batch, which is what a write that was cut short leaves: here, of the file's first.
        let file = files(&node.data.join("log"))
            .into_iter()
            .rfind(|file| file.extension().is_some_and(|it| it == "raftlog"));
        let mut bytes = fs::read(file.as_ref().unwrap()).unwrap();
        bytes.extend_from_within(93..93 + 30);
        fs::write(file.unwrap(), bytes).unwrap();
    }
    cluster.nodes.iter_mut().for_each(|node| node.start());
    crowd.carry_on().await;
    assert!(cluster.nodes.iter().all(|node| !node.log().contains("corrupt")));
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

/// Otherwise its last batch could be lost to damage, and be taken for a torn write.
#[tokio::test]
async fn a_stop_records_how_much_of_the_log_is_synced() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let node = &mut cluster.nodes[0];
    node.terminate().await;
    let file = node.data.join("log/0000000000000001.raftlog");
    let mut bytes = fs::read(&file).unwrap();
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2);
    fs::write(file, bytes).unwrap();
    node.start();
    cluster.wait_ready().await;
    assert!(
        cluster.nodes[0].log().contains("has been cut short")
            && cluster.nodes[0].data.join("corrupt").exists()
    );
}

#[tokio::test]
async fn writers_leave_a_full_disk_and_its_node_comes_back_by_itself() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let full = cluster.writer(SHARD).await;
    cluster.nodes[full].switch_now("disk_full on").await;
    cluster.nodes[full].wait_for_log("No space left").await;
    crowd.carry_on().await;
    let unready = async || cluster.nodes[full].get("/ready").await.filter(|(_, why)| why.contains("disk"));
    assert_eq!(eventually("the node to say so", unready).await.0, 503);
    assert_ne!(cluster.writer(SHARD).await, full);

    cluster.nodes[full].switch_now("disk_full off").await;
    cluster.nodes[full].wait_ready().await;
    cluster.wait_ready().await;
    cluster.nodes[(full + 1) % 3].kill();
    crowd.carry_on().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn a_cluster_whose_every_disk_fills_comes_back_with_all_that_it_acknowledged() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    cluster.nodes.iter_mut().for_each(|node| node.switch("disk_full on"));
    let stopped = async || cluster.operator.status().await.ok()?.writer(SHARD).is_none().then_some(());
    eventually("the shard to lose its writer", stopped).await;
    cluster.nodes.iter_mut().for_each(|node| node.switch("disk_full off"));
    crowd.carry_on().await;
    cluster.wait_ready().await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

#[tokio::test]
async fn logs_stop_growing_while_every_disk_is_nearly_full() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    crowd.carry_on().await;
    for node in &mut cluster.nodes {
        node.switch("disk_cramped on");
    }
    for node in &cluster.nodes {
        eventually("an alarm", async || node.metric("disk_failed").await.filter(|it| *it == 1.0)).await;
    }
    let requests = async || {
        let (mut declined, mut run) = (0.0, 0.0);
        for node in &cluster.nodes {
            declined += node.metric("declined_total").await?;
            run += node.metric("transactions_total").await?;
        }
        Some((declined, run))
    };
    let more_declines = async |before: f64| {
        eventually("calls to be declined", async || requests().await.filter(|it| it.0 > before + 20.0)).await
    };
    // What was taken just before is still proposed.
    let (declined, _) = eventually("metrics", requests).await;
    let (declined, run) = more_declines(declined).await;
    assert_eq!(more_declines(declined).await.1, run);
    cluster.nodes.iter_mut().for_each(|node| node.switch("disk_cramped off"));
    crowd.carry_on().await;
    cluster.wait_ready().await;
    crowd.audit(&cluster).await;
}

#[tokio::test]
async fn writers_leave_a_very_slow_disk() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let crowd = Crowd::start(&cluster).await;
    let slow = cluster.writer(SHARD).await;
    cluster.nodes[slow].switch_now("slow_disk 3000").await;
    wait_for_writers(&cluster, "writers to leave", |counts| counts[slow] == 0).await;
    crowd.carry_on().await;
    cluster.nodes[slow].switch_now("slow_disk 0").await;
    // Which node gets which is the directory's choice.
    wait_for_writers(&cluster, "writers to spread out again", |counts| counts.iter().all(|&count| count > 0))
        .await;
    assert_eq!(crowd.audit(&cluster).await.resets, 0);
}

/// Until every shard has a writer, and the numbers of them on the three nodes are as wanted.
async fn wait_for_writers(cluster: &Cluster, what: &str, wanted: impl Fn([usize; 3]) -> bool) {
    let spread = async || {
        let (status, mut counts) = (cluster.operator.status().await.ok()?, [0; 3]);
        for shard in cluster.shape.grid.shards() {
            counts[node_index(status.writer(shard)?)] += 1;
        }
        wanted(counts).then_some(())
    };
    eventually(what, spread).await;
}

/// Under load, and with the start of a log trimmed on every node.
async fn cluster_with_checkpoints() -> (Cluster, Crowd) {
    let cluster = Cluster::start(Shape { retention: Duration::from_secs(1), ..Shape::default() }).await;
    let crowd = Crowd::start(&cluster).await;
    let trimmed = async || {
        let from_the_start = zonedb_operator::TailFrom::After(Default::default());
        cluster.operator.tail([(SHARD, from_the_start)]).next().await.err()
    };
    eventually("the log to be trimmed", trimmed).await;
    (cluster, crowd)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// Bug leads-18.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_whose_reads_fail_stops_when_it_is_told_to() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let (library, flag) =
        (crate::syncs::build_library("unreadable", cluster.folder()), cluster.folder().join("flag"));
    let node = &mut cluster.nodes[0];
    node.kill();
    node.environment = vec![("LD_PRELOAD", library), ("UNREADABLE_WHILE", flag.clone())];
    node.start();
    node.wait_ready().await;
    fs::write(&flag, "").unwrap();
    crate::harness::send_signal(node.pid(), nix::sys::signal::Signal::SIGTERM);
    assert_eq!(node.wait().await.code(), Some(1));
    assert!(node.log().contains("the disk cannot be read"));
    fs::remove_file(flag).unwrap();
    node.start();
    cluster.wait_ready().await;
}
