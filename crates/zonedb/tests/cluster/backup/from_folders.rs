//! `zonedb restore --from-folders`. These tests also run the procedure in docs/operations.md for a staging world.

use super::{stderr_of_failure, stdout};
use crate::disks::copy_folder;
use crate::harness::{Cluster, GOLD, Process, Shape, eventually, take_turn};
use crate::old_folders::{assert_holds_the_world, unpack};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::SystemTime;
use zonedb_client::{Client, json};
use zonedb_model::{ColumnId, Grid, Key, Row, ShardId};

const TWO_ZONES: Grid = Grid { columns: 2, rows: 1, zone_mm: 100_000 };

fn shape() -> Shape {
    Shape { grid: TWO_ZONES, ..Shape::default() }
}

/// Players 1 to 4, in the first zone.
async fn world(shape: Shape) -> (Cluster, Client) {
    let cluster = Cluster::start_out_of_turn(shape).await;
    cluster.load_players((1..=4).map(|key| (Key(key), cluster.centre(ShardId(0))))).await;
    let client = cluster.client(Key(1)).await;
    (cluster, client)
}

async fn go_to(client: &Client, x: i32) {
    let step = async || client.call("teleport", json!({ "to": { "x": x, "y": 1 } })).await.ok();
    eventually("a commit", step).await;
}

/// The rows of both zones, with all that their writers have committed. A follower's picture may be older.
async fn rows(cluster: &Cluster) -> Vec<Row> {
    let mut all = Vec::new();
    for shard in TWO_ZONES.shards() {
        let end =
            eventually("a position", async || cluster.operator.status().await.ok()?.position(shard)).await;
        let current = async || Some(cluster.picture(shard).await).filter(|(_, it)| it.position >= end);
        all.extend(eventually("a current picture", current).await.0);
    }
    all
}

/// Each player's `x`, in metres. It waits for those who are between zones.
async fn players(cluster: &Cluster, count: usize) -> BTreeMap<u64, i32> {
    let table = cluster.game().schema.table_named("player").unwrap().id;
    let all = async || {
        let rows = rows(cluster).await;
        let x = |row: &Row| row.cells.view().get(ColumnId::PLACE)?.as_point();
        let found = rows.iter().filter(|row| row.id.table() == table);
        let found = Vec::from_iter(found.map(|row| (row.id.key().0, x(row).unwrap().x / 1000)));
        (found.len() == count).then(|| BTreeMap::from_iter(found))
    };
    let players = eventually("every player", all).await;
    assert_eq!(players.len(), count, "a player is doubled");
    players
}

fn folders(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes.iter().map(|node| node.data.clone()).collect()
}

fn stop(cluster: &mut Cluster) -> Vec<PathBuf> {
    cluster.nodes.iter_mut().filter(|node| node.is_running()).for_each(Process::kill);
    folders(cluster)
}

/// Every file and folder under these, with its contents and the time of its last change.
fn contents(paths: &[PathBuf]) -> BTreeMap<PathBuf, (Option<Vec<u8>>, SystemTime)> {
    let mut all = BTreeMap::new();
    for path in paths {
        all.insert(path.clone(), (fs::read(path).ok(), path.metadata().unwrap().modified().unwrap()));
        let entries = fs::read_dir(path).into_iter().flatten();
        all.extend(contents(&Vec::from_iter(entries.map(|entry| entry.unwrap().path()))));
    }
    all
}

/// Runs the command, and checks that it has left the folders as they were.
async fn restore(new: &Cluster, folders: &[PathBuf], flags: &[&str]) -> Output {
    let (before, names) = (contents(folders), folders.iter().map(|it| it.to_str().unwrap()));
    let output = new.cli(&[&["restore", "--from-folders"], &*Vec::from_iter(names), flags].concat()).await;
    assert!(contents(folders) == before, "a folder was changed");
    output
}

/// A ready cluster with the world of these folders, and the warnings that came with it.
async fn restored(shape: Shape, folders: &[PathBuf], flags: &[&str]) -> (Cluster, String) {
    let mut new = Cluster::unfounded(shape);
    let output = restore(&new, folders, flags).await;
    let said = String::from_utf8(output.stderr.clone()).unwrap();
    stdout(output);
    new.add_gateway().start();
    new.wait_ready().await;
    (new, Vec::from_iter(said.lines().filter(|line| line.starts_with("warning"))).join("\n"))
}

/// Copies every node's folder at one instant.
fn copy_all(live: &Cluster, to: &Path) -> Vec<PathBuf> {
    fs::create_dir(to).unwrap();
    let copies = Vec::from_iter(live.nodes.iter().map(|node| to.join(&node.name)));
    live.nodes.iter().for_each(Process::pause);
    live.nodes.iter().zip(&copies).for_each(|(node, copy)| copy_folder(&node.data, copy));
    live.nodes.iter().for_each(Process::resume);
    copies
}

#[tokio::test]
async fn a_majority_of_folders_has_every_confirmed_call_in_whichever_order_they_come() {
    let _turn = take_turn().await;
    let (mut old, client) = world(shape()).await;
    go_to(&client, 10).await;
    old.nodes[0].kill();
    for x in [110, 20, 130] {
        go_to(&client, x).await;
    }
    let history = old.operator.map().await.unwrap().world.history;
    let folders = stop(&mut old);
    for order in [[0, 1], [2, 0]] {
        let (new, warnings) =
            restored(Shape { nodes: 4, ..shape() }, &order.map(|at| folders[at].clone()), &[]).await;
        assert_eq!((players(&new, 4).await[&1], &*warnings), (130, ""));
        assert_ne!(new.operator.map().await.unwrap().world.history, history);
        go_to(&new.client(Key(1)).await, 40).await;
    }
    let (new, warnings) = restored(shape(), &folders[..1], &[]).await;
    assert!(warnings.contains("too few whole replicas of shards 0,1"), "{warnings}");
    assert_ne!(players(&new, 4).await[&1], 130);
}

#[tokio::test]
async fn a_staging_world_is_made_from_a_live_one_and_both_go_their_own_ways() {
    let _turn = take_turn().await;
    let (live, client) = world(shape()).await;
    go_to(&client, 10).await;
    let copies = copy_all(&live, &live.folder().join("copies"));
    go_to(&client, 20).await;

    let (staging, warnings) = restored(shape(), &copies, &[]).await;
    assert_eq!((players(&staging, 4).await[&1], &*warnings), (10, ""));
    let tester = staging.client(Key(1)).await;
    go_to(&tester, 30).await;
    assert_eq!((players(&live, 4).await[&1], players(&staging, 4).await[&1]), (20, 30));
    let mut minted = Vec::new();
    for (world, client) in [(&live, &client), (&staging, &tester)] {
        client.call("say", json!({ "payload": "", "ttl": 600 })).await.unwrap();
        minted.extend(rows(world).await.iter().map(|row| row.id.key()).filter(|it| it.is_minted()));
    }
    assert!(minted.len() == 2 && minted[0] != minted[1], "{minted:?}");

    let new = Cluster::unfounded(shape());
    let running = new.cli(&["restore", "--from-folders", live.nodes[0].data.to_str().unwrap()]).await;
    assert!(stderr_of_failure(running).contains("in use by a running node"));
    let mixed = [copies[0].clone(), copy_all(&staging, &staging.folder().join("copies")).remove(1)];
    assert!(stderr_of_failure(restore(&new, &mixed, &[]).await).contains(", but "));
    let other = restore(&new, &[live.folder().join("copies")], &[]).await;
    assert!(stderr_of_failure(other).contains("is not a node's data folder"));
    let onto_live = stderr_of_failure(restore(&live, &copies, &[]).await);
    assert!(onto_live.contains("a restore needs new, empty nodes"), "{onto_live}");
    stdout(restore(&new, &copies, &[]).await);
}

#[tokio::test]
async fn one_lost_disk_of_a_world_without_replicas_costs_only_its_shard_and_only_when_that_is_named() {
    let _turn = take_turn().await;
    let single = Shape { nodes: 2, replicas: 1, ..shape() };
    let (mut old, client) = world(single.clone()).await;
    go_to(&client, 150).await;
    players(&old, 4).await;
    let (kept, lost) = (old.writer(ShardId(0)).await, old.writer(ShardId(1)).await);
    assert_ne!(kept, lost);
    let left = [stop(&mut old).remove(kept)];

    let new = Cluster::unfounded(single.clone());
    for (flags, refusal) in [
        (&[][..], "no copy of shards 1"),
        (&["--empty-shard", "0,1"], "have a copy of shard 0"),
        (&["--empty-shard", "1,7"], "no such shard"),
    ] {
        let said = stderr_of_failure(restore(&new, &left, flags).await);
        assert!(said.contains(refusal), "{said}");
    }
    let (new, warnings) = restored(single, &left, &["--empty-shard", "1"]).await;
    assert!(warnings.contains("shards 1 begin empty"), "{warnings}");
    assert_eq!(Vec::from_iter(players(&new, 3).await.into_keys()), [2, 3, 4]);
    // Every key leads to its row, whichever shard is its home, and the queues move both ways.
    for key in 2..=4 {
        let client = new.client(Key(key)).await;
        for x in [160, 10, 170] {
            go_to(&client, x).await;
        }
    }
    new.load_players([(Key(1), new.centre(ShardId(0)))]).await;
    assert_eq!(Vec::from_iter(players(&new, 4).await.into_values()), [50, 170, 170, 170]);
}

#[tokio::test]
async fn folders_of_different_moments_give_each_row_once() {
    let _turn = take_turn().await;
    let single = Shape { nodes: 2, replicas: 1, ..shape() };
    let (mut old, client) = world(single.clone()).await;
    players(&old, 4).await;
    let (first, second) = (old.writer(ShardId(0)).await, old.writer(ShardId(1)).await);
    let early = copy_all(&old, &old.folder().join("copies"));
    go_to(&client, 150).await;
    go_to(&client, 160).await;
    let mixed = [early[first].clone(), stop(&mut old).remove(second)];

    let (new, warnings) = restored(single, &mixed, &[]).await;
    assert!(
        warnings.contains("shard 0 had lost transactions") && warnings.contains("in two shards"),
        "{warnings}"
    );
    assert_eq!(players(&new, 4).await[&1], 160);
    go_to(&new.client(Key(1)).await, 10).await;
    let gold = new.game().schema.table_named("player").unwrap().column_named("gold").unwrap().id;
    players(&new, 4).await;
    let rows = rows(&new).await;
    assert_eq!(rows.iter().filter_map(|row| row.cells.view().get(gold)?.as_int()).sum::<i64>(), 4 * GOLD);
}

#[tokio::test]
async fn a_damaged_folder_is_reported_and_the_others_are_used() {
    let _turn = take_turn().await;
    let (mut old, client) = world(shape()).await;
    go_to(&client, 120).await;
    let folders = stop(&mut old);
    for entry in fs::read_dir(folders[0].join("log")).unwrap().map(Result::unwrap) {
        if entry.path().extension().is_some_and(|it| it == "raftlog") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let (new, warnings) = restored(shape(), &folders, &[]).await;
    assert!(warnings.contains("is damaged") && !warnings.contains("too few"), "{warnings}");
    assert_eq!(players(&new, 4).await[&1], 120);
}

#[tokio::test]
async fn folders_of_earlier_formats_are_restored_with_their_rows_timers_call_records_and_game() {
    let _turn = take_turn().await;
    for format in 2..=4 {
        let place = tempfile::tempdir().unwrap();
        unpack(format, place.path());
        let folders = Vec::from_iter(fs::read_dir(place.path()).unwrap().map(|entry| entry.unwrap().path()));
        let (new, warnings) = restored(Shape { game: None, ..Shape::default() }, &folders, &[]).await;
        assert_eq!(warnings, "");
        assert_holds_the_world(format, &new).await;
    }
}
