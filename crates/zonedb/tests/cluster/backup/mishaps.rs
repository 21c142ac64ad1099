//! An agent and a restore whose surroundings change: links, addresses, the store and the power.

use super::{Store, backed_up_past, now, stdout};
use crate::fencing::{addresses, elsewhere};
use crate::harness::{ADMIN_TOKEN, Cluster, Process, Shape, eventually, node_id, send_signal, take_turn};
use nix::sys::signal::Signal;
use std::time::Duration;
use zonedb_format::backup::objects;
use zonedb_model::schema::Game;
use zonedb_model::{Key, ShardId};
use zonedb_operator::Operator;

fn one_node() -> Shape {
    Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }
}

async fn back_up(cluster: &Cluster, store: &Store) -> Process {
    let mut agent = store.agent(cluster);
    agent.start();
    backed_up_past(cluster, now()).await;
    agent
}

/// Bug backups-8.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_on_while_the_agents_link_to_a_writer_is_cut() {
    let (cluster, store) =
        (Cluster::start(Shape { gateways: 0, ..Shape::default() }).await, Store::in_folder());
    let mut agent = back_up(&cluster, &store).await;
    agent.switch_now(&format!("cut node {}", node_id(cluster.writer(ShardId(0)).await))).await;
    cluster.load_players((1..=8).map(|key| (Key(key), cluster.centre(ShardId(0))))).await;
    backed_up_past(&cluster, now()).await;
    assert_eq!(store.verify().await["rows"], 8);
}

/// Bug backup-744.
#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_was_emptied_while_nothing_ran_has_a_gap_and_a_new_one_has_none_before_it() {
    let (mut cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let mut agent = back_up(&cluster, &store).await;
    let receipt = async || cluster.operator.commands().await.ok()?.into_iter().find(|it| it.name == "backup");
    eventually("the world to have a receipt", receipt).await;
    agent.kill();
    let gap = format!("GAP: from {}", store.verify().await["moments"][0].as_str().unwrap());
    cluster.nodes[0].kill();
    std::fs::remove_dir_all(&store.location).unwrap();
    cluster.nodes[0].start();

    let other = Store::in_folder();
    let mut other_agent = back_up(&cluster, &other).await;
    backed_up_past(&cluster, now() + Duration::from_secs(1)).await;
    assert!(!stdout(cluster.cli(&["status"]).await).contains(&gap));
    other_agent.kill();
    agent.start();
    eventually("the gap", async || stdout(cluster.cli(&["status"]).await).contains(&gap).then_some(())).await;
}

/// Bug tools-5.
#[tokio::test(flavor = "multi_thread")]
async fn an_agent_finds_its_world_at_a_seed_after_every_node_has_moved() {
    let (mut cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let (mut moved, mut agent) = (elsewhere(&cluster, &cluster.nodes[0]), store.agent(&cluster));
    agent.set("--join", format!("{},{}", cluster.join(), moved.address));
    agent.start();
    backed_up_past(&cluster, now()).await;
    cluster.nodes[0].terminate().await;
    std::fs::rename(&cluster.nodes[0].data, &moved.data).unwrap();
    crate::adopting::adopt(&moved);
    moved.start();
    cluster.nodes[0] = moved;
    cluster.operator = Operator::new(addresses(&cluster.nodes), ADMIN_TOKEN);
    backed_up_past(&cluster, now()).await;
}

/// Bug tools-9.
#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_is_restored_at_the_old_address_does_not_report_the_old_worlds_backup() {
    let (mut cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let _agent = back_up(&cluster, &store).await;
    cluster.nodes[0].wipe();
    cluster.nodes[0].start();
    tokio::time::sleep(Duration::from_secs(3)).await;
    stdout(store.cli(Some(&cluster), &["restore"]).await);
    let status = stdout(cluster.cli(&["status"]).await);
    assert!(status.contains("No backup of cluster"), "{status}");
}

/// Bug tools-13. A cut keeps the cluster from starting, until its nodes have lost their disks.
#[tokio::test(flavor = "multi_thread")]
async fn a_founding_that_is_undone_is_made_again() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(one_node()).await, Store::in_folder());
    old.load_players([(Key(1), old.centre(ShardId(0)))]).await;
    back_up(&old, &store).await.kill();
    let survives = async |args: &[&str]| {
        let mut new = Cluster::unfounded(Shape { nodes: 2, replicas: 2, gateways: 0, ..Shape::default() });
        new.nodes[0].switch_now("cut node 2").await;
        let mut command = tokio::process::Command::from(crate::harness::zonedb());
        command.args(args).args(["--replicas", "2", "--join", &new.join(), "--admin-token", ADMIN_TOKEN]);
        let output = tokio::spawn(command.kill_on_drop(true).output());
        new.nodes[0].wait_for_log("founding a cluster").await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        new.nodes.iter_mut().for_each(Process::wipe);
        new.nodes.iter_mut().for_each(Process::start);
        stdout(crate::harness::patiently("the command", output).await.unwrap().unwrap());
        new
    };
    let restore = ["restore", "--from", &store.location];
    let (restored, _) = tokio::join!(survives(&restore), survives(&["found", "--zones", "1x1"]));
    assert_eq!(super::games::rows(&restored, "player").await.len(), 1);
}

/// Bug leads-28.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_says_that_the_game_cannot_be_loaded_and_ends() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(one_node()).await, Store::in_folder());
    back_up(&old, &store).await.kill();
    let folder = store.timelines().remove(0);
    let file = std::fs::read_dir(folder.join("games")).unwrap().next().unwrap().unwrap().file_name();
    let (name, map) = (format!("games/{}", file.display()), old.operator.map().await.unwrap());
    let broken = Game { program: Default::default(), ..old.game().clone() };
    std::fs::write(folder.join(&name), objects::encode(&name, map.world.history, &broken)).unwrap();
    let output = store.cli(Some(&Cluster::unfounded(one_node())), &["restore"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot load the world's game"), "{output:?}");
    stdout(output);
}

/// Bug ops-8.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_once_starts_without_its_disk_does_not_fork_the_backup() {
    let (mut cluster, store) = (Cluster::start(Shape { nodes: 2, ..one_node() }).await, Store::in_folder());
    let players = |cluster: &Cluster, first: u64| {
        Vec::from_iter((first..first + 8).map(|key| (Key(key), cluster.centre(ShardId(key as u16 % 4)))))
    };
    cluster.load_players(players(&cluster, 1)).await;
    let mut agent = back_up(&cluster, &store).await;
    agent.kill();
    cluster.load_players(players(&cluster, 9)).await;
    let late = 1 - cluster.writer(zonedb_format::map::Group::Directory).await;
    let disk = cluster.folder().join("disk");
    cluster.nodes.iter_mut().for_each(Process::kill);
    std::fs::rename(&cluster.nodes[late].data, &disk).unwrap();
    cluster.nodes.iter_mut().for_each(Process::start);
    agent.start();
    eventually("a new timeline", async || (store.timelines().len() == 2).then_some(())).await;
    cluster.nodes[late].wipe();
    std::fs::rename(&disk, &cluster.nodes[late].data).unwrap();
    cluster.nodes[late].start();
    backed_up_past(&cluster, now()).await;
    let verifies = async || store.cli(None, &["backup", "verify"]).await.status.success().then_some(());
    eventually("the backup to read as one", verifies).await;
}

/// Bug ops-3.
#[tokio::test(flavor = "multi_thread")]
async fn a_followed_log_fails_if_it_has_missed_the_first_commits_of_a_shard() {
    let mut cluster = Cluster::start(Shape { retention: Duration::ZERO, ..one_node() }).await;
    let keys =
        |zone| Vec::from_iter((1..40_000).map(Key).filter(|key| cluster.shape.grid.home(*key) == zone));
    let [first, quiet] = [0, 1]
        .map(ShardId)
        .map(|zone| Vec::from_iter(keys(zone).into_iter().map(|key| (key, cluster.centre(zone)))));
    let (mut command, printed) =
        (tokio::process::Command::from(crate::harness::zonedb()), cluster.folder().join("log"));
    command.args(["log", "--follow", "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN]);
    let mut follower =
        command.stdout(std::fs::File::create(&printed).unwrap()).kill_on_drop(true).spawn().unwrap();
    cluster.load_players([first[0]]).await;
    eventually("a line", async || std::fs::read_to_string(&printed).unwrap().find("insert")).await;
    send_signal(follower.id().unwrap(), Signal::SIGSTOP);
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    cluster.load_players(quiet).await;
    let trimmed =
        async || cluster.operator.status().await.ok()?.trimmed().get(ShardId(1)).filter(|it| it.0 > 2);
    eventually("the log to be trimmed", trimmed).await;
    send_signal(follower.id().unwrap(), Signal::SIGCONT);
    assert!(!crate::harness::patiently("the command to fail", follower.wait()).await.unwrap().success());
}
