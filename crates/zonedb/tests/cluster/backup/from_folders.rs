//! `zonedb restore --from-folders`. These tests also run the procedure in docs/operating/restore.md for a staging world.

use super::games::{quotes, share_price};
use super::{stderr_of_failure, stdout};
use crate::disks::copy_folder;
use crate::harness::{Cluster, GOLD, Process, Shape, eventually, node_index, take_turn};
use crate::old_folders::{FORMAT_2, FORMAT_3, FORMAT_4, assert_holds_the_world};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::SystemTime;
use zonedb_client::{Client, Event, json};
use zonedb_model::{ColumnId, Grid, Key, Position, Row, ShardId};
use zonedb_operator::{ShardImage, TailFrom, Tailed};
use zonedb_protocol::Reset;
use zonedb_shard::Shard;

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

/// The rows of both zones, with all that their writers have committed. A follower's feed snapshot may be older.
async fn rows(cluster: &Cluster) -> Vec<Row> {
    let mut all = Vec::new();
    for shard in TWO_ZONES.shards() {
        let end =
            eventually("a position", async || cluster.operator.status().await.ok()?.position(shard)).await;
        let current = async || Some(cluster.feed_snapshot(shard).await).filter(|(_, it)| it.position >= end);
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

/// Bug trades-2. Node 1 is still a voter, and only what node 2 has heard of it shows that the copy is old.
#[tokio::test]
async fn an_old_folder_of_a_voter_is_no_witness() {
    let _turn = take_turn().await;
    let (mut old, client) = world(shape()).await;
    go_to(&client, 10).await;
    let early = copy_all(&old, &old.folder().join("copies"));
    // A disk's version rises once a second, and its peers store that within another.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    old.nodes[1].kill();
    go_to(&client, 20).await;
    let mixed = [early[0].clone(), stop(&mut old).remove(1)];
    let (_, warnings) = restored(shape(), &mixed, &[]).await;
    for part in ["is not the latest folder of node 1", "replicas of shards 0,1", "replicas of the directory"]
    {
        assert!(warnings.contains(part), "{warnings}");
    }
}

/// Bug backups-2. The dead node's folder is its latest, and holds replicas that have been replaced.
#[tokio::test]
async fn a_replaced_replica_is_no_witness() {
    let _turn = take_turn().await;
    let (mut old, client) = world(Shape { nodes: 4, ..shape() }).await;
    go_to(&client, 10).await;
    let holders = Vec::from_iter(old.operator.latest_map().await.unwrap().placement(ShardId(0)).nodes());
    let [dead, kept] = [0, 1].map(|at| node_index(holders[at]));
    old.nodes[dead].kill();
    stdout(old.cli(&["drain", &holders[0].to_string()]).await);
    old.nodes[kept].kill();
    go_to(&client, 20).await;
    let folders = stop(&mut old);
    let (_, warnings) = restored(shape(), &[dead, kept].map(|at| folders[at].clone()), &[]).await;
    assert!(warnings.contains("too few whole replicas of shards 0"), "{warnings}");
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

/// A zone's state at this position.
async fn replayed(cluster: &Cluster, id: ShardId, position: Position) -> ShardImage {
    let (mut tail, mut shard) =
        (cluster.operator.tail([(id, TailFrom::After(Position(0)))]), Shard::new(id, TWO_ZONES));
    while shard.position() < position {
        let Tailed::Batch { batch, .. } = tail.next().await.unwrap() else { unreachable!() };
        shard.apply(&batch).unwrap();
    }
    ShardImage { position: shard.position(), stamp: shard.stamp(), bytes: shard.into_image().encode().into() }
}

/// Bug backup-241. The test founds a world in which zone 0 has lost a departure, as an earlier release's override could.
#[tokio::test]
async fn a_zone_that_meets_a_loss_stops_until_the_world_is_restored_from_its_folders() {
    let _turn = take_turn().await;
    let (old, client) = world(shape()).await;
    let step =
        async |client: &Client, x: i32| client.call("teleport", json!({ "to": { "x": x, "y": 1 } })).await;
    players(&old, 4).await;
    let early = step(&client, 10).await.unwrap().position;
    go_to(&client, 150).await;
    let late = step(&client, 160).await.unwrap().position;
    let images = vec![replayed(&old, ShardId(0), early).await, replayed(&old, ShardId(1), late).await];
    let (mut forked, known) = (Cluster::unfounded(shape()), old.operator.latest_map().await.unwrap());
    let founders = eventually("the nodes", async || forked.operator.founders().await.ok()).await;
    let mut map = zonedb_directory::found(known.world.clone(), founders).unwrap();
    (map.version, map.game_version, map.game) = (2, known.game_version, known.game.clone());
    drop((client, old));
    forked.operator.stage(&map, images.clone()).await.unwrap();
    forked.operator.found_restored(map, images).await.unwrap();
    forked.add_gateway().start();
    forked.wait_ready().await;

    // This player has never left zone 0, and is sent under the number that the lost departure had.
    go_to(&forked.client(Key(2)).await, 170).await;
    for _ in 0..2 {
        let is_reported = async || {
            let output = forked.cli(&["status", "--check"]).await;
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            (!output.status.success() && said.contains("HISTORY LOST: shard 0 has lost transactions"))
                .then_some(())
        };
        eventually("the zone to stop", is_reported).await;
        stop(&mut forked);
        forked.nodes.iter_mut().for_each(Process::start);
    }
    let (new, warnings) = restored(shape(), &stop(&mut forked), &[]).await;
    assert!(warnings.contains("shard 1 had stopped"), "{warnings}");
    assert_eq!(Vec::from_iter(players(&new, 4).await.into_values()), [160, 170, 50, 50]);
    go_to(&new.client(Key(1)).await, 20).await;
}

/// Bug queries-2346. The operator's word that the old copy is the latest folder is false.
#[tokio::test]
async fn a_gateway_that_has_read_transactions_which_its_world_has_lost_stops_and_says_why() {
    let _turn = take_turn().await;
    let (mut cluster, client) = world(Shape { nodes: 1, replicas: 1, ..shape() }).await;
    let own = client.subscribe("inventory", json!({})).await.unwrap();
    let early = copy_all(&cluster, &cluster.folder().join("copies")).remove(0);
    go_to(&client, 20).await;
    eventually("the move to be seen", async || {
        own.rows().into_iter().find(|it| it.to_json()["at"]["x"] == 20.0)
    })
    .await;
    let node = &mut cluster.nodes[0];
    node.wipe();
    copy_folder(&early, &node.data);
    let (folder, address) = (node.data.display().to_string(), node.address.to_string());
    stdout(cluster.cli(&["adopt", "--no-disk-was-restored", &folder, "--address", &address]).await);
    cluster.nodes[0].start();
    assert_eq!(cluster.gateways[0].wait().await.code(), Some(1));
    assert!(cluster.gateways[0].log().contains("HISTORY LOST: shard 0 lacks transactions"));
}

/// Bug queries-2420. The new world soon has other transactions at the positions of the client's token.
#[tokio::test]
async fn a_client_that_has_seen_lost_transactions_is_reset_by_the_restored_world() {
    let _turn = take_turn().await;
    let (mut old, _) = world(shape()).await;
    let (heard, mut resets) = tokio::sync::mpsc::unbounded_channel();
    let note =
        move |event: &Event| _ = matches!(event, Event::Reset(Reset::BadToken)).then(|| heard.send(()));
    let client = old.client_builder(Key(1)).on_event(note).connect().await.unwrap();
    let own = client.subscribe("inventory", json!({})).await.unwrap();
    let sees = async |x: f64| own.rows().into_iter().find(|it| it.to_json()["at"]["x"] == x);
    let early = copy_all(&old, &old.folder().join("copies"));
    go_to(&client, 20).await;
    eventually("the move to be seen", async || sees(20.0).await).await;
    old.gateways[0].kill();
    stop(&mut old);

    let (new, _) = restored(shape(), &early, &[]).await;
    let other = new.client(Key(2)).await;
    for x in [30, 31, 32, 130] {
        go_to(&other, x).await;
    }
    old.gateways[0].set("--join", new.join());
    old.gateways[0].start();
    eventually("a reset", async || resets.try_recv().ok()).await;
    eventually("the move to be undone", async || sees(50.0).await).await;
}

/// Bug backup-2421. The zone has used a version that the shared shard's folder lacks.
#[tokio::test]
async fn a_world_that_has_lost_a_version_of_its_shared_tables_is_restored_without_it() {
    const GAME: &str = r#"
import { call, shared, t, table } from "zonedb";
export const price = shared({ id: t.key(), gold: t.u32() });
export const player = table({ id: t.key() });
export const quote = call(player, {}, (ctx) => ctx.get(price, 1).gold);
"#;
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&zonedb_script::Sources::single(GAME), None).unwrap());
    let grid = Grid { columns: 1, ..TWO_ZONES };
    let single = Shape { game, grid, nodes: 2, replicas: 1, ..Shape::default() };
    let mut old = Cluster::start_out_of_turn(single.clone()).await;
    share_price(&old, 5).await;
    let apart = async || {
        let status = old.operator.status().await.ok()?;
        status.writer(ShardId(0)).zip(status.writer(ShardId(1))).filter(|(zone, shared)| zone != shared)
    };
    let (zone, shared) = eventually("the shared shard to be on the other node", apart).await;
    old.wait_ready().await;
    let early = copy_all(&old, &old.folder().join("copies"));
    share_price(&old, 900).await;
    quotes(&old, 1, 900.0).await;
    let mixed = [stop(&mut old).remove(node_index(zone)), early[node_index(shared)].clone()];

    let (new, warnings) = restored(single, &mixed, &[]).await;
    assert!(warnings.contains("shard 1 had lost transactions"), "{warnings}");
    assert_eq!(new.client(Key(1)).await.call("quote", json!({})).await.unwrap().value.as_number(), Some(5.0));
    share_price(&new, 7).await;
    quotes(&new, 1, 7.0).await;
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

/// Bug tools-1. A copy that was interrupted may lack the log's marks as well as its end.
#[tokio::test]
async fn a_log_that_has_lost_its_end_is_used_and_reported() {
    let _turn = take_turn().await;
    let single = Shape { nodes: 1, replicas: 1, ..shape() };
    let (mut old, client) = world(single.clone()).await;
    go_to(&client, 10).await;
    let early = copy_all(&old, &old.folder().join("copies")).remove(0);
    go_to(&client, 20).await;
    let folders = stop(&mut old);
    for entry in fs::read_dir(early.join("log")).unwrap().map(Result::unwrap) {
        if entry.path().extension().is_some_and(|it| it == "raftlog") {
            fs::copy(entry.path(), folders[0].join("log").join(entry.file_name())).unwrap();
        }
    }
    for (lost, cause) in
        [(&[][..], "it ends before writes"), (&["synced", "synced-2"], "may have lost its end")]
    {
        lost.iter().for_each(|mark| fs::remove_file(folders[0].join("log").join(mark)).unwrap());
        let (new, warnings) = restored(single.clone(), &folders, &[]).await;
        assert!(warnings.contains(cause) && warnings.contains("replicas of shards 0,1"), "{warnings}");
        assert_eq!(players(&new, 4).await[&1], 10);
    }
}

#[tokio::test]
async fn folders_of_earlier_formats_are_restored_with_their_rows_timers_call_records_and_game() {
    let _turn = take_turn().await;
    for fixture in [FORMAT_2, FORMAT_3, FORMAT_4] {
        let place = tempfile::tempdir().unwrap();
        fixture.unpack("folders.tar.gz", place.path());
        let folders = Vec::from_iter(fs::read_dir(place.path()).unwrap().map(|entry| entry.unwrap().path()));
        let (new, warnings) = restored(Shape { game: None, ..Shape::default() }, &folders, &[]).await;
        assert_eq!(warnings, "");
        assert_holds_the_world(fixture, &new).await;
    }
}
