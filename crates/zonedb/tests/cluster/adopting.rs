//! Folders that are empty, copied, moved or rolled back, and `zonedb adopt`.
//! These tests also run the procedures in docs/operating/stopped-shards.md for a shard that waits for a folder.

use crate::disks::copy_folder;
use crate::fencing::{addresses, elsewhere, logged, one_zone, walk};
use crate::harness::{ADMIN_TOKEN, Cluster, Process, Shape, eventually, node_id, zonedb};
use crate::lost_files::wait_for_complaint;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use zonedb_format::map::Group;
use zonedb_model::ShardId;
use zonedb_operator::Operator;

const SHARD: ShardId = ShardId(0);

/// What the command says, or its error.
fn try_to_adopt(folder: &Path, address: &str) -> Result<String, String> {
    let output = zonedb()
        .arg("adopt")
        .arg(folder)
        .args(["--address", address, "--no-disk-was-restored"])
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// Adopts the folder of a stopped node, for the address that it has.
pub fn adopt(node: &Process) {
    try_to_adopt(&node.data, &node.address.to_string()).unwrap();
}

/// Neither the shard nor the directory goes on, whomever the operator names, and the status says these words.
async fn assert_waits(cluster: &Cluster, doubted: [usize; 2], words: &str) {
    let text = wait_for_complaint(cluster, words).await;
    assert!(text.contains("zonedb adopt") && text.contains("zonedb restore"), "{text}");
    for node in doubted {
        let output =
            cluster.cli(&["stop-waiting", "--no-disk-was-restored", &node_id(node).to_string()]).await;
        assert!(!output.status.success(), "{output:?}");
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let status = cluster.operator.status().await.unwrap();
    assert_eq!((status.writer(SHARD), status.writer(Group::Directory)), (None, None));
}

/// Moves a stopped node's folder aside.
fn keep(node: &Process, name: &str) -> PathBuf {
    let kept = node.data.with_extension(name);
    fs::rename(&node.data, &kept).unwrap();
    kept
}

fn copy_of(node: &Process) -> PathBuf {
    let copy = node.data.with_extension("copy");
    node.pause();
    copy_folder(&node.data, &copy);
    node.resume();
    copy
}

/// Bugs replication-1046 and replication-1483. Only the two former folders have the last calls.
async fn two_replacements_wait_for_a_former_folder(from_copies: [bool; 2], in_place: bool) {
    let (mut cluster, client) = one_zone().await;
    let mut committed = walk(&client, 1..=3).await;
    cluster.nodes[0].switch_now("isolate both").await;
    let copies = [1, 2].map(|node| copy_of(&cluster.nodes[node]));
    committed.extend(walk(&client, 4..=20).await);
    cluster.nodes[1..].iter_mut().for_each(Process::kill);
    let former = [1, 2].map(|node| keep(&cluster.nodes[node], "former"));
    for (node, copy) in (1..).zip(copies) {
        if !in_place {
            cluster.nodes[node] = elsewhere(&cluster, &cluster.nodes[node]);
        }
        if from_copies[node - 1] {
            fs::rename(copy, &cluster.nodes[node].data).unwrap();
        }
        cluster.nodes[node].start();
    }
    cluster.nodes[0].switch_now("isolate off").await;
    let words =
        if from_copies[1] { "node 3's folder has been moved or copied" } else { "node 3's folder was empty" };
    assert_waits(&cluster, [1, 2], words).await;

    let node = &mut cluster.nodes[1];
    node.wipe();
    copy_folder(&former[0], &node.data);
    adopt(node);
    node.start();
    cluster.wait_ready().await;
    committed.extend(walk(&client, 21..=22).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn two_empty_folders_wait_at_their_old_addresses() {
    two_replacements_wait_for_a_former_folder([false, false], true).await;
}

#[tokio::test]
async fn two_old_copies_wait_at_new_addresses() {
    two_replacements_wait_for_a_former_folder([true, true], false).await;
}

#[tokio::test]
async fn an_empty_folder_and_an_old_copy_wait_at_their_old_addresses() {
    two_replacements_wait_for_a_former_folder([false, true], true).await;
}

/// A group says why it waits only after some seconds, and the command must not take that silence for success.
#[tokio::test]
async fn stop_waiting_fails_at_the_very_start_of_a_wait_that_it_cannot_end() {
    let (mut cluster, client) = one_zone().await;
    walk(&client, 1..=3).await;
    cluster.nodes[1].wipe();
    [0, 2].into_iter().for_each(|node| cluster.nodes[node].kill());
    cluster.nodes[..2].iter_mut().for_each(Process::start);
    let both_answer = async || (cluster.operator.status().await.ok()?.reports.len() == 2).then_some(());
    eventually("two nodes to answer", both_answer).await;
    let refusal = async |cluster: &Cluster, lost: &[&str]| {
        let output = cluster.cli(&[&["stop-waiting", "--no-disk-was-restored"], lost].concat()).await;
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let said = refusal(&cluster, &["3"]).await;
    assert!(said.contains("node 2's folder was empty"), "{said}");
    // The logical clock waits too, but the check's last word must be the cause that an operator can end.
    let check = String::from_utf8(cluster.cli(&["status", "--check"]).await.stderr).unwrap();
    assert!(check.contains("node 2's folder was empty"), "{check}");

    cluster.nodes[..2].iter_mut().for_each(Process::kill);
    cluster.nodes[0].start();
    let said = refusal(&cluster, &["2", "3"]).await;
    assert!(said.contains("only 1 of its 3 replicas are left"), "{said}");
}

/// The directory waits too, so the map has the adopted node at its old address.
#[tokio::test]
async fn stop_waiting_reaches_an_adopted_folder_at_a_new_address() {
    let (mut cluster, client) = one_zone().await;
    let mut committed = walk(&client, 1..=5).await;
    cluster.nodes[1..].iter_mut().for_each(Process::kill);
    let moved = elsewhere(&cluster, &cluster.nodes[1]);
    copy_folder(&cluster.nodes[1].data, &moved.data);
    adopt(&moved);
    cluster.nodes[1] = moved;
    cluster.nodes[1].start();
    cluster.nodes[1].wait_for_log("taking over its id").await;

    let output = cluster.cli(&["stop-waiting", "--no-disk-was-restored", "3"]).await;
    assert!(output.status.success(), "{output:?}");
    committed.extend(walk(&client, 6..=7).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

/// Gives a log's folder other files, as going back to a snapshot of the file system would. The folder stays the same.
fn overwrite(from: &Path, data: &Path) {
    for part in ["log", "checkpoints"] {
        let entries = |folder: &Path| fs::read_dir(folder.join(part)).unwrap().map(|it| it.unwrap().path());
        entries(data).for_each(|file| fs::remove_file(file).unwrap());
        entries(from)
            .for_each(|file| _ = fs::copy(&file, data.join(part).join(file.file_name().unwrap())).unwrap());
    }
}

#[tokio::test]
async fn a_snapshot_that_a_peer_knows_to_be_old_waits_beside_an_empty_folder_even_if_it_is_adopted() {
    let (mut cluster, client) = one_zone().await;
    let snapshot = copy_of(&cluster.nodes[2]);
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.nodes[0].switch_now("isolate both").await;
    let committed = walk(&client, 1..=20).await;
    cluster.nodes[1..].iter_mut().for_each(Process::kill);
    let former = keep(&cluster.nodes[1], "former");
    overwrite(&snapshot, &cluster.nodes[2].data);
    cluster.nodes[1..].iter_mut().for_each(Process::start);
    cluster.nodes[0].switch_now("isolate off").await;
    assert_waits(&cluster, [1, 2], "node 3's folder is older than one that it has had").await;

    cluster.nodes[2].kill();
    adopt(&cluster.nodes[2]);
    cluster.nodes[2].start();
    cluster.nodes[2].wait_for_log("listening on").await;
    assert_waits(&cluster, [1, 2], "node 3's folder is older than one that it has had").await;

    // The very folder, back in its place, need not be adopted.
    cluster.nodes[1].wipe();
    fs::rename(former, &cluster.nodes[1].data).unwrap();
    cluster.nodes[1].start();
    crate::lost_files::write_off(&cluster, 2).await;
    cluster.wait_ready().await;
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn a_cluster_that_has_moved_as_a_whole_says_that_it_waits_until_its_folders_are_adopted() {
    let (mut cluster, client) = one_zone().await;
    let committed = walk(&client, 1..=5).await;
    cluster.gateways[0].kill();
    for node in 0..3 {
        cluster.nodes[node].kill();
        let moved = elsewhere(&cluster, &cluster.nodes[node]);
        copy_folder(&cluster.nodes[node].data, &moved.data);
        cluster.nodes[node] = moved;
    }
    let join = cluster.join();
    cluster.operator = Operator::new(addresses(&cluster.nodes), ADMIN_TOKEN);
    cluster.nodes.iter_mut().for_each(|node| node.set("--join", &join));
    cluster.nodes.iter_mut().for_each(Process::start);
    wait_for_complaint(&cluster, "zonedb adopt").await;

    cluster.nodes.iter_mut().for_each(Process::kill);
    cluster.nodes.iter().for_each(adopt);
    cluster.nodes.iter_mut().for_each(Process::start);
    cluster.gateways[0].set("--join", &join);
    cluster.gateways[0].start();
    cluster.wait_ready().await;
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn a_cluster_that_has_moved_without_a_dead_machine_goes_on_once_it_is_adopted_and_stops_waiting() {
    let (mut cluster, client) = one_zone().await;
    let mut committed = walk(&client, 1..=5).await;
    cluster.gateways[0].kill();
    cluster.nodes.iter_mut().for_each(Process::kill);

    for node in 0..2 {
        let moved = elsewhere(&cluster, &cluster.nodes[node]);
        fs::rename(&cluster.nodes[node].data, &moved.data).unwrap();
        cluster.nodes[node] = moved;
    }
    let join = cluster.join();
    cluster.operator = Operator::new(addresses(&cluster.nodes), ADMIN_TOKEN);
    cluster.nodes[..2].iter_mut().for_each(|node| node.set("--join", &join));
    cluster.nodes[..2].iter_mut().for_each(Process::start);
    wait_for_complaint(&cluster, "zonedb adopt").await;

    cluster.nodes[..2].iter_mut().for_each(Process::kill);
    cluster.nodes[..2].iter().for_each(adopt);
    cluster.nodes[..2].iter_mut().for_each(Process::start);
    let both_answer = async || (cluster.operator.status().await.ok()?.reports.len() == 2).then_some(());
    eventually("two nodes to answer", both_answer).await;
    let output = cluster.cli(&["stop-waiting", "--no-disk-was-restored", "3"]).await;
    assert!(output.status.success(), "{output:?}");
    cluster.gateways[0].set("--join", &join);
    cluster.gateways[0].start();
    committed.extend(walk(&client, 6..=7).await);
    assert_eq!(logged(&cluster, &committed).await, committed);
}

#[tokio::test]
async fn adopt_refuses_what_is_not_a_stopped_nodes_whole_folder() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let (data, address) = (cluster.nodes[0].data.clone(), cluster.nodes[0].address.to_string());
    let refusal = |folder: &Path, address: &str| try_to_adopt(folder, address).unwrap_err();
    assert!(refusal(&data, &address).contains("is in use by another zonedb"));
    cluster.nodes[0].terminate().await;
    assert!(refusal(&data, "localhost").contains("needs a host and a port"));
    assert!(refusal(&data, "0.0.0.0:7400").contains("--advertise"));
    assert!(refusal(cluster.folder(), &address).contains("is not a node's data folder"));
    let missing = cluster.folder().join("missing");
    assert!(refusal(&missing, &address).contains("cannot read") && !missing.exists());
    assert!(try_to_adopt(&data, &address).unwrap().contains("latest folder of node 1"));

    fs::remove_file(data.join("log/0000000000000001.raftlog")).unwrap();
    assert!(refusal(&data, &address).contains("its log is damaged") && !data.join("corrupt").exists());
}

/// Everything under `path`, and itself, to which other users have some right.
fn open_to_others(path: &Path) -> Vec<PathBuf> {
    let Ok(metadata) = path.metadata() else { return Vec::new() };
    let own = (metadata.permissions().mode() & 0o077 != 0).then(|| path.to_owned());
    let entries = fs::read_dir(path).into_iter().flatten();
    own.into_iter().chain(entries.flat_map(|entry| open_to_others(&entry.unwrap().path()))).collect()
}

#[tokio::test]
async fn only_its_owner_can_read_a_new_folder_or_one_that_was_left_open() {
    let mut cluster = Cluster::start(crate::lost_files::shape()).await;
    crate::lost_files::fill(&cluster, crate::lost_files::ROWS).await;
    let node = &mut cluster.nodes[0];
    assert_eq!(open_to_others(&node.data), [""; 0].map(PathBuf::from));

    node.kill();
    assert!(
        std::process::Command::new("chmod").args(["-R", "go+rX"]).arg(&node.data).status().unwrap().success()
    );
    node.start();
    eventually("the folder to be private", async || open_to_others(&node.data).is_empty().then_some(()))
        .await;
}

#[test]
fn a_command_that_rests_on_the_operators_word_states_its_risk_and_requires_that_word() {
    for command in [&["stop-waiting", "3"][..], &["adopt", "nowhere", "--address", "127.0.0.1:1"]] {
        let output = zonedb().args(command).output().unwrap();
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{text}");
        assert!(text.contains("LOSE CALLS") && text.contains("--no-disk-was-restored"), "{text}");
    }
}
