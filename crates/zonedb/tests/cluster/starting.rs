//! Starting a node: what it refuses, and that it says what to do.

use crate::harness::{ADMIN_TOKEN, Cluster, PATIENCE, Process, SECRET, Shape, eventually, take_turn};
use std::fs;
use zonedb_model::Key;
use zonedb_net::{Config, Encryption};
use zonedb_operator::Operator;

fn lone_node(folder: &tempfile::TempDir) -> Process {
    Process::new("node", "node".to_owned(), folder.path())
}

async fn assert_refuses(node: &mut Process, advice: &str) {
    let before = node.log().len();
    node.start();
    assert_eq!(node.wait().await.code(), Some(1));
    let log = node.log();
    let error = log[before..].lines().find(|line| line.starts_with("error: ")).expect("it says why");
    assert!(error.contains(advice), "`{error}` lacks `{advice}`");
}

fn no_gateways() -> Shape {
    Shape { gateways: 0, ..Shape::default() }
}

#[tokio::test]
async fn a_folder_in_use_or_of_another_node_or_format_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let mut first = lone_node(&folder);
    first.set("--id", 7);
    first.start();
    first.wait_for_log("listening on").await;
    let mut second = Process::new("node", "second".to_owned(), folder.path());
    second.set("--data", first.data.display());
    assert_refuses(&mut second, "is in use by another zonedb: stop that one").await;

    first.terminate().await;
    second.set("--id", 8);
    assert_refuses(&mut second, "start it with --id 7").await;

    fs::write(first.data.join("identity.toml"), "format = 99\nnodes = 'are named otherwise now'").unwrap();
    assert_refuses(&mut first, "upgrade zonedb").await;
    fs::write(first.data.join("identity.toml"), "format = 1\nnode = 7").unwrap();
    assert_refuses(&mut first, "run the release that wrote it").await;
}

#[tokio::test]
async fn a_node_that_others_can_reach_needs_its_secrets() {
    let folder = tempfile::tempdir().unwrap();
    let mut node = lone_node(&folder);
    node.set("--listen", format!("0.0.0.0:{}", node.address.port()));
    assert_refuses(&mut node, "needs --secret and --admin-token").await;
    node.set("--secret", SECRET);
    node.set("--admin-token", "short");
    assert_refuses(&mut node, "16 characters or more").await;
    node.set("--admin-token", ADMIN_TOKEN);
    assert_refuses(&mut node, "--advertise").await;
}

#[tokio::test]
async fn flags_override_the_config_file_and_a_typo_in_it_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let (mut node, config) = (lone_node(&folder), folder.path().join("zonedb.toml"));
    fs::write(&config, "log-json = true\nid = 1\n[node]\nid = 2\nmachine = 'from the file'").unwrap();
    node.set("--config", config.display());
    node.set("--machine", "from a flag");
    node.start();
    node.wait_for_log("listening on").await;
    let line: serde_json::Value = serde_json::from_str(node.log().lines().next().unwrap()).unwrap();
    assert_eq!((&line["id"], &line["machine"]), (&"2".into(), &"from a flag".into()));

    node.kill();
    fs::write(&config, "[node]\nmachin = 'x'").unwrap();
    assert_refuses(&mut node, "`machin` is not a flag of `node`").await;
}

#[tokio::test]
async fn empty_nodes_are_alive_but_found_nothing() {
    let _turn = take_turn().await;
    let cluster = Cluster::unfounded(no_gateways());
    for node in &cluster.nodes {
        let waiting = async || node.get("/ready").await.filter(|(_, why)| why.contains("zonedb found"));
        assert_eq!(eventually("the node to answer", waiting).await.0, 503);
        assert_eq!(node.get("/health").await.unwrap().0, 200);
    }
    assert!(matches!(cluster.operator.map().await, Err(zonedb_operator::Error::NotFounded(_))));
}

#[tokio::test]
async fn nobody_joins_without_the_secret_or_gives_orders_without_the_token() {
    let mut cluster = Cluster::start(no_gateways()).await;
    let stranger = cluster.add_node();
    stranger.set("--secret", "a guess at the cluster's secret");
    assert_refuses(stranger, "give the same --secret").await;
    // Neither of the two opens the other's door.
    stranger.set("--secret", ADMIN_TOKEN);
    assert_refuses(stranger, "give the same --secret").await;
    let impostor = Operator::new(vec![cluster.nodes[0].address.to_string()], SECRET);
    let refusal = impostor.publish(cluster.game().clone(), 1).await.unwrap_err();
    assert!(refusal.to_string().contains("--admin-token"), "{refusal}");
    let map = cluster.operator.latest_map().await.unwrap();
    assert_eq!((map.nodes.len(), map.game_version), (3, 1));

    cluster.nodes[3].set("--secret", SECRET);
    cluster.nodes[3].start();
    let absent =
        |status: &zonedb_operator::Status| (status.reports.len() < 4).then(|| "no node 4".to_owned());
    cluster.operator.wait_until(PATIENCE, absent).await.unwrap();
}

#[tokio::test]
async fn the_folder_of_another_cluster_is_refused() {
    let mut cluster = Cluster::start(no_gateways()).await;
    let mut other = Cluster::start_out_of_turn(no_gateways()).await;
    other.nodes.iter_mut().for_each(Process::kill);
    let node = &mut cluster.nodes[0];
    node.kill();
    node.set("--data", other.nodes[0].data.display());
    assert_refuses(node, "different clusters").await;

    node.set("--data", node.data.clone().display());
    node.start();
    cluster.wait_ready().await;
}

#[tokio::test]
async fn an_encrypted_cluster_works_and_refuses_plain_connections() {
    let _turn = take_turn().await;
    let mut cluster = Cluster::start_out_of_turn(no_gateways()).await;
    for node in &mut cluster.nodes {
        node.kill();
        node.set("--encrypt", "always");
    }
    cluster.nodes.iter_mut().for_each(Process::start);
    for node in &cluster.nodes {
        node.wait_ready().await;
    }
    let seeds: Vec<_> = cluster.nodes.iter().map(|node| node.address.to_string()).collect();
    let refusal = Operator::new(seeds.clone(), ADMIN_TOKEN).map().await.unwrap_err();
    assert!(refusal.to_string().contains("--encrypt always"), "{refusal}");

    let config = Config::operator(seeds, ADMIN_TOKEN);
    cluster.operator = Operator::with_config(Config { encryption: Encryption::Always, ..config });
    let home = cluster.shape.grid.home(Key(1));
    cluster.load_players([(Key(1), cluster.centre(home))]).await;
    eventually("the player", async || cluster.rows(home).await.pop()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_power_while_it_is_founded_can_be_founded_again() {
    let _turn = take_turn().await;
    let mut cluster = Cluster::unfounded(Shape { nodes: 1, replicas: 1, ..Shape::default() });
    let found = ["found", "--zones", "1x1", "--replicas", "1"];
    cluster.nodes[0].wait_for_log("listening on").await;
    let (grid, retention) = (cluster.shape.grid, cluster.shape.retention);
    let world =
        zonedb_format::map::World { history: zonedb_model::HistoryId(1), grid, replicas: 1, retention };
    let map = zonedb_directory::found(world, cluster.operator.founders().await.unwrap()).unwrap();
    // The first map never reaches the disk.
    cluster.nodes[0].switch_now("disk_full on").await;
    cluster.operator.found(map).await.unwrap();
    cluster.nodes[0].wait_for_log("the disk has failed").await;
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    let output = cluster.cli(&found).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Bug tools-8. The old cluster keeps dialling the address, and has the secret.
#[tokio::test]
async fn an_empty_node_joins_only_a_cluster_that_its_seeds_belong_to() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let newcomer = cluster.add_node().address;
    let node = &mut cluster.nodes[0];
    node.wipe();
    node.set("--join", format!("{},{newcomer}", node.address));
    node.start();
    node.wait_for_log("ignoring the map").await;
    assert!(node.get("/ready").await.unwrap().1.contains("waiting to join"));

    for seed in [node.address.to_string(), format!("localhost:{}", node.address.port())] {
        node.wipe();
        node.set("--join", seed);
        node.start();
        node.wait_ready().await;
    }
}

/// Bug trails-4.
#[tokio::test]
async fn a_gateway_refuses_a_longest_tick_of_zero() {
    let mut cluster = Cluster::unfounded(Shape { nodes: 1, replicas: 1, game: None, ..no_gateways() });
    let gateway = cluster.add_gateway();
    gateway.set("--shortest-tick", 0);
    gateway.set("--longest-tick", 0);
    assert_refuses(gateway, "--longest-tick must be at least 1").await;
}
