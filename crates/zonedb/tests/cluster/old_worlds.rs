//! The data folders and backups of releases 0.3 to 0.5 must open whole.
//!
//! Their servers were killed while rows crossed a border, messages and replies were on their way, timers were set and a
//! migration was pending. Those of 0.5 also have rooms and steps that wait. `tests/fixtures/make.mjs` made them.
//! Each journey has a fixed length and counts its
//! legs, so a step that is lost or repeated shows in the totals.

use crate::adopting::adopt;
use crate::harness::{Cluster, Shape, eventually, take_turn};
use crate::old_folders::{Fixture, ROWS_A_ZONE, assert_holds_the_world, kill_first_starts, old_cluster};
use serde_json::{Value as Json, json};
use std::net::UdpSocket;
use std::time::Duration;
use zonedb_format::map::Issuers;
use zonedb_model::{Key, Value};

const LEGS: u64 = 300;
const SEVERAL_TICKS: Duration = Duration::from_secs(2);

const fn fixture(folder: &'static str, first_port: u16) -> Fixture {
    // A zone also has its well, 50 relics, 5 posts, and 5 couriers with their parcels.
    Fixture { folder, first_port, rows_a_zone: ROWS_A_ZONE + 1 + 50 + 5 + 5 + 5 }
}

const RELEASE_0_3: Fixture = fixture("format-5/release-0.3", 21721);
const RELEASE_0_4: Fixture = fixture("format-5/release-0.4", 21731);
const NEVER_FINALIZED: Fixture = fixture("format-5/never-finalized", 21741);
const NAMED_MACHINE: Fixture = fixture("format-5/named-machine", 21751);
const DEMOTED: Fixture = fixture("format-6/demoted", 21761);
const PAUSED: Fixture = fixture("format-6/paused", 21771);
const HALF_MOVED: Fixture = fixture("format-6/half-moved", 21781);

#[tokio::test]
async fn folders_of_release_0_3_open_whole() {
    open_in_place(RELEASE_0_3, 3).await;
}

#[tokio::test]
async fn folders_of_release_0_4_open_whole() {
    open_in_place(RELEASE_0_4, 3).await;
}

#[tokio::test]
async fn folders_whose_upgrade_to_0_4_was_never_finalized_open_whole() {
    open_in_place(NEVER_FINALIZED, 3).await;
}

#[tokio::test]
async fn folders_of_a_world_that_had_stopped_waiting_for_a_dead_machine_open_without_it() {
    open_in_place(NAMED_MACHINE, 2).await;
}

#[tokio::test]
async fn folders_of_release_0_4_open_whole_although_their_first_starts_are_killed() {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = old_cluster(RELEASE_0_4).await;
    cluster.nodes.iter().for_each(adopt);
    kill_first_starts(&mut cluster).await;
    start(&mut cluster, 3).await;
    assert_whole(RELEASE_0_4, &cluster).await;
    assert!(cluster.nodes.iter().all(|node| !node.data.join("corrupt").exists()));
}

#[tokio::test]
async fn backups_of_releases_0_3_and_0_4_are_restored_whole() {
    for fixture in [RELEASE_0_3, RELEASE_0_4, NEVER_FINALIZED, NAMED_MACHINE] {
        restore(fixture, "backup.tar.gz", &["--from", "backup"]).await;
    }
}

/// Bug apps-3. Only the added command tells this backup from that of a world which release 0.4 has founded.
#[tokio::test]
async fn a_backup_of_a_world_that_release_0_4_upgraded_awaits_a_word_on_its_issuers() {
    use zonedb_format::backup::objects;
    let _turn = take_turn().await;
    let cluster = Cluster::unfounded(Shape { game: None, ..Shape::default() });
    RELEASE_0_4.unpack("backup.tar.gz", cluster.folder());
    let timeline = cluster.folder().join("backup/2972890907028835");
    let segment = format!("{}/000000000/000000000002", objects::LOG);
    let (history, _) = objects::unframe(&segment, &std::fs::read(timeline.join(&segment)).unwrap()).unwrap();
    let name = format!("{}/{:020}-{:020}", objects::COMMANDS, 0, 0);
    let upgrade = vec![zonedb_format::command::Command::new(1, "finalize", "cluster version 2")];
    std::fs::write(timeline.join(&name), objects::encode(&name, history, &upgrade)).unwrap();
    succeed(&cluster, &["restore", "--from", "backup"]).await;
    assert_eq!(cluster.operator.map().await.unwrap().issuers, Issuers::Awaited);
}

#[tokio::test]
async fn folders_of_releases_0_3_and_0_4_are_restored_whole() {
    for fixture in [RELEASE_0_3, RELEASE_0_4, NEVER_FINALIZED, NAMED_MACHINE] {
        restore(fixture, "folders.tar.gz", &["--from-folders", "node-1", "node-2", "node-3"]).await;
    }
}

#[tokio::test]
async fn folders_of_release_0_5_open_without_their_demoted_voter_which_then_returns() {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = old_cluster(DEMOTED).await;
    cluster.nodes.iter().for_each(adopt);
    cluster.nodes[..2].iter_mut().for_each(|node| node.start());
    accept_time(&cluster).await;
    cluster.add_gateway().start();
    assert_whole(DEMOTED, &cluster).await;

    cluster.nodes[2].start();
    cluster.wait_ready().await;
    finalize_and_restart(&mut cluster).await;
    assert_whole(DEMOTED, &cluster).await;
}

#[tokio::test]
async fn a_game_that_release_0_5_paused_stays_paused_until_it_is_published() {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = open_and_finalize(PAUSED).await;
    let clocks = async |cluster: &Cluster| {
        let rows = result_of(cluster, "journeys").await;
        Vec::from_iter(rows.iter().map(|row| ["ticks", "chimes", "legs"].map(|column| row[column].as_u64())))
    };
    cluster.add_gateway().start();
    let before = clocks(&cluster).await;
    tokio::time::sleep(SEVERAL_TICKS).await;
    assert_eq!(clocks(&cluster).await, before);

    publish(PAUSED, "stored.ts", &cluster).await;
    assert_whole(PAUSED, &cluster).await;
}

#[tokio::test]
async fn a_move_that_release_0_5_began_is_finished() {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = open_and_finalize(HALF_MOVED).await;
    HALF_MOVED.unpack("export.tar.gz", cluster.folder());
    tokio::time::sleep(SEVERAL_TICKS).await;
    let players = "select sum(alarms), sum(online), count(*) from player";
    assert_eq!(select(&cluster, players).await, "0,2,2", "a timer or a hook has run during the move");

    // The players' load is run again, as after an interruption.
    for table in ["player", "item", "well"] {
        succeed(&cluster, &["load", "--accounts", "keep", &format!("export/{table}.jsonl")]).await;
    }
    publish(HALF_MOVED, "first.ts", &cluster).await;
    let are_done = async || (select(&cluster, players).await == "3,0,2").then_some(());
    eventually("each timer and `onDisconnect` to run once", are_done).await;
    let has_ticked =
        async || (select(&cluster, "select min(ticks) > 13 from well").await == "1").then_some(());
    eventually("the tick to run", has_ticked).await;
    assert_eq!(select(&cluster, "select count(*) from well").await, "2", "the start hook has run again");
    assert_eq!(select(&cluster, "select count(*) from item").await, "2");
    cluster.add_gateway().start();
    cluster.wait_ready().await;
}

#[tokio::test]
async fn the_backup_and_the_folders_of_release_0_5_are_restored_whole() {
    restore(DEMOTED, "backup.tar.gz", &["--from", "backup"]).await;
    restore(DEMOTED, "folders.tar.gz", &["--from-folders", "node-1", "node-2", "node-3"]).await;
}

/// Starts the nodes of a fixture of release 0.5, finalizes the upgrade, and restarts them.
async fn open_and_finalize(fixture: Fixture) -> (Cluster, UdpSocket) {
    let (mut cluster, ports) = old_cluster(fixture).await;
    cluster.nodes.iter().for_each(adopt);
    cluster.nodes.iter_mut().for_each(|node| node.start());
    accept_time(&cluster).await;
    finalize_and_restart(&mut cluster).await;
    (cluster, ports)
}

async fn finalize_and_restart(cluster: &mut Cluster) {
    assert!(succeed(cluster, &["finalize"]).await.contains("has gone from version 3"));
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.start());
    cluster.wait_ready().await;
}

async fn accept_time(cluster: &Cluster) {
    let accept = async || cluster.cli(&["accept-time"]).await.status.success().then_some(());
    eventually("the world to accept the time", accept).await;
}

async fn publish(fixture: Fixture, source: &str, cluster: &Cluster) {
    succeed(cluster, &["publish", fixture.file("../game").join(source).to_str().unwrap()]).await;
}

/// Returns the one row of a statement, as CSV.
async fn select(cluster: &Cluster, statement: &str) -> String {
    succeed(cluster, &["sql", "--format", "csv", statement]).await.lines().nth(1).unwrap().to_owned()
}

async fn open_in_place(fixture: Fixture, live_nodes: usize) {
    let _turn = take_turn().await;
    let (mut cluster, _ports) = old_cluster(fixture).await;
    // An unpacked folder is a copy, and its world has been off for days.
    cluster.nodes[..live_nodes].iter().for_each(adopt);
    start(&mut cluster, live_nodes).await;
    assert_whole(fixture, &cluster).await;

    // What this release has made of the folders opens too.
    cluster.nodes[..live_nodes].iter_mut().for_each(|node| node.kill());
    cluster.nodes[..live_nodes].iter_mut().for_each(|node| node.start());
    give_up_dead_nodes(&cluster, live_nodes).await;
    assert_whole(fixture, &cluster).await;
    for node in &cluster.nodes[..live_nodes] {
        assert!(!node.log().contains("damaged") && !node.data.join("corrupt").exists(), "{}", node.log());
    }
}

async fn start(cluster: &mut Cluster, live_nodes: usize) {
    cluster.nodes[..live_nodes].iter_mut().for_each(|node| node.start());
    accept_time(cluster).await;
    give_up_dead_nodes(cluster, live_nodes).await;
    cluster.add_gateway().start();
}

async fn give_up_dead_nodes(cluster: &Cluster, live_nodes: usize) {
    for node in live_nodes..cluster.nodes.len() {
        let command = ["stop-waiting", &cluster.machine(node), "--no-disk-was-restored"];
        eventually("the shards to go on", async || {
            cluster.cli(&command).await.status.success().then_some(())
        })
        .await;
    }
}

async fn restore(fixture: Fixture, archive: &str, source: &[&str]) {
    let _turn = take_turn().await;
    let mut cluster = Cluster::unfounded(Shape { game: None, ..Shape::default() });
    let place = cluster.folder().join("old");
    std::fs::create_dir(&place).unwrap();
    fixture.unpack(archive, &place);
    let paths = Vec::from_iter(source[1..].iter().map(|name| place.join(name).display().to_string()));
    let arguments = ["restore", source[0]].into_iter().chain(paths.iter().map(String::as_str));
    succeed(&cluster, &Vec::from_iter(arguments)).await;
    cluster.add_gateway().start();
    assert_whole(fixture, &cluster).await;
}

async fn assert_whole(fixture: Fixture, cluster: &Cluster) {
    let is_from_0_3 = [RELEASE_0_3.folder, NEVER_FINALIZED.folder].contains(&fixture.folder);
    let examined = async || {
        Some(cluster.operator.latest_map().await.ok()?.issuers).filter(|it| *it != Issuers::Unexamined)
    };
    assert_eq!(
        eventually("the record of commands to be examined", examined).await == Issuers::Awaited,
        is_from_0_3
    );
    cluster.gateways[0].wait_ready().await;
    let total = |rows: &[Json], column: &str| rows.iter().filter_map(|row| row[column].as_u64()).sum::<u64>();
    let ended = async || {
        let rows = result_of(cluster, "journeys").await;
        let legs = ["legs", "letters", "orders", "receipts"].map(|column| total(&rows, column));
        (legs.iter().sum::<u64>() >= 30 * LEGS).then_some(rows)
    };
    let before = eventually("the journeys to end", ended).await;
    let has_run_again = async || {
        let rows = result_of(cluster, "journeys").await;
        let is_later = |(new, old): (&Json, &Json)| {
            ["ticks", "chimes"]
                .iter()
                .all(|column| old[column].is_null() || new[column].as_u64() > old[column].as_u64())
        };
        rows.iter().zip(&before).all(is_later).then_some(rows)
    };
    let rows = eventually("every tick and repeating timer to run", has_run_again).await;
    let values = |column: &str| Vec::from_iter(rows.iter().filter_map(|row| row[column].as_u64()));
    assert_eq!(values("ticks").len(), 2, "each zone has started once");
    for (column, count) in [("legs", LEGS), ("letters", LEGS), ("orders", LEGS / 2), ("receipts", LEGS / 2)] {
        assert_eq!(values(column), [count; 10], "{column} in {}", fixture.folder);
    }

    assert_holds_the_world(fixture, cluster).await;
    assert_eq!(succeed(cluster, &["dead-letters"]).await.matches("\"ring\"").count(), 4);
    let price = cluster.client(Key(1)).await.call("price", json!({ "id": 1 })).await.unwrap();
    assert_eq!(price.value, Value::Int(7));

    // The stored migration throws for ten rows. Its correction must reach just those.
    publish(fixture, "mended.ts", cluster).await;
    let relics = result_of(cluster, "relics").await;
    let worths = Vec::from_iter(relics.iter().map(|row| row["worth"].as_u64().unwrap()));
    assert_eq!(worths, Vec::from_iter((1..=100).map(|id| id * 100)));
    if fixture.folder.starts_with("format-6") {
        assert_waiting_steps_complete(cluster).await;
    }
}

/// Miner 2 has a timer and a reply that wait, and miners 3 and 4 wait to be evicted from a cave that has ended.
async fn assert_waiting_steps_complete(cluster: &Cluster) {
    let steps = |row: &Json| ["timers", "replies", "evictions"].map(|column| row[column].as_u64().unwrap());
    let have_completed = async || {
        let miners = result_of(cluster, "miners").await;
        (miners.iter().flat_map(steps).sum::<u64>() >= 4).then_some(miners)
    };
    let miners = eventually("the waiting steps to complete", have_completed).await;
    assert_eq!(Vec::from_iter(miners.iter().map(steps)), [[0, 0, 0], [1, 1, 0], [0, 0, 1], [0, 0, 1]]);
    let caves = Vec::from_iter(miners.iter().map(|row| row["at"]["in"].as_u64()));
    assert_eq!(caves, [Some(1), Some(1), None, None]);
    assert_eq!(select(cluster, "select group_concat(id) from cave").await, "\"1\"");
}

/// Returns the rows of a query, by their keys.
async fn result_of(cluster: &Cluster, query: &str) -> Vec<Json> {
    let subscribe = async || {
        let output = cluster.cli(&["subscribe", "--as", "1", "--once", query]).await;
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let text = eventually("the gateway to reach the zones", subscribe).await;
    let mut lines = Vec::from_iter(text.lines().map(|line| line.parse::<Json>().unwrap()));
    lines.sort_by_key(|line| (line["table"].to_string(), line["row"]["id"].as_u64()));
    lines.into_iter().map(|mut line| line["row"].take()).collect()
}

async fn succeed(cluster: &Cluster, arguments: &[&str]) -> String {
    crate::backup::stdout(cluster.cli(arguments).await)
}
