//! Rolling upgrades. The later releases are this build in a role: see `zonedb_format::rehearsal`.

use crate::backup::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{ADMIN_TOKEN, Cluster, Crowd, Process, Shape, Tally, eventually, patiently, zonedb};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;
use zonedb_format::rehearsal::{self, play_in_thread};
use zonedb_format::versions::ClusterVersion;

const ROLE: &str = "ZONEDB_REHEARSE";
const OLD: &str = "";
const NEXT: &str = "next";
const AFTER_NEXT: &str = "after-next";

fn start_as(server: &mut Process, release: &str) {
    server.environment = vec![(ROLE, release.into())];
    server.start();
}

async fn restart_as(server: &mut Process, release: &str) {
    server.terminate().await;
    start_as(server, release);
    server.wait_ready().await;
}

async fn command(cluster: &Cluster, release: &str, args: &[&str]) -> Output {
    let mut command = tokio::process::Command::from(zonedb());
    command
        .args(args)
        .env(ROLE, release)
        .env("ZONEDB_JOIN", cluster.join())
        .env("ZONEDB_ADMIN_TOKEN", ADMIN_TOKEN);
    patiently("a command", command.kill_on_drop(true).output()).await.unwrap()
}

/// Waits until `zonedb status` lists these numbers of servers for its releases, oldest first.
async fn until_releases_have(cluster: &Cluster, counts: &[usize]) {
    let look = async || {
        let status: Json = stdout(command(cluster, NEXT, &["status", "--json"]).await).parse().unwrap();
        let listed = status["releases"].as_array()?.iter().map(|it| it["servers"].as_array().unwrap().len());
        listed.eq(counts.iter().copied()).then_some(())
    };
    eventually(&format!("releases on {counts:?} servers"), look).await;
}

/// Restarts the servers of one machine together, and waits as the runbook says.
async fn restart_machine(cluster: &mut Cluster, crowd: &Crowd, machine: usize, release: &str) {
    let kinds = [&mut cluster.nodes, &mut cluster.gateways, &mut cluster.edges];
    let mut servers = Vec::from_iter(kinds.into_iter().filter_map(|servers| servers.get_mut(machine)));
    futures_util::future::join_all(servers.iter_mut().map(|server| server.terminate())).await;
    servers.iter_mut().for_each(|server| start_as(server, release));
    cluster.nodes[machine].wait_ready().await;
    cluster.wait_ready().await;
    crowd.carry_on().await;
}

#[tokio::test]
async fn a_loaded_cluster_goes_to_the_next_release_back_forward_and_is_finalized_with_no_failed_call() {
    let mut cluster = Cluster::start(Shape { gateways: 3, edges: 3, ..Shape::default() }).await;
    play_in_thread(Some(rehearsal::NEXT));
    cluster.operator =
        zonedb_operator::Operator::new(cluster.join().split(',').map(Into::into).collect(), ADMIN_TOKEN);
    let crowd = Crowd::start(&cluster).await;
    for release in [NEXT, OLD, NEXT] {
        for machine in 0..3 {
            restart_machine(&mut cluster, &crowd, machine, release).await;
        }
    }
    assert!(stdout(command(&cluster, NEXT, &["finalize"]).await).contains("has gone from version"));
    assert_eq!(cluster.operator.latest_map().await.unwrap().cluster_version, rehearsal::VERSION);
    // The new gateway is put on the map with the new record, which every node and gateway must read.
    restart_machine(&mut cluster, &crowd, 0, NEXT).await;
    assert!(stdout(command(&cluster, NEXT, &["finalize"]).await).contains("already"));
    assert_eq!(stdout(command(&cluster, NEXT, &["commands"]).await).matches("finalize").count(), 1);
    assert_eq!(crowd.audit(&cluster).await, Tally::default());
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => fs::read(path).into_iter().map(|bytes| (path.to_owned(), bytes)).collect(),
    }
}

/// The server must stop by itself, say why, and leave its folder as it was.
async fn assert_stops(server: &mut Process, release: &str, why: &str) {
    let (logged, before) = (server.log().len(), contents(&server.data));
    start_as(server, release);
    assert_eq!(server.wait().await.code(), Some(1));
    let log = &server.log()[logged..];
    assert!(log.lines().any(|line| line.starts_with("error: ") && line.contains(why)), "{log}");
    assert!(contents(&server.data) == before, "{} has changed its folder", server.name);
}

#[tokio::test]
async fn old_servers_hold_a_finalizing_up_and_are_shut_out_after_it_and_backups_keep_their_version() {
    let (mut cluster, store) =
        (Cluster::start(Shape { edges: 1, ..Shape::default() }).await, Store::in_folder());
    play_in_thread(Some(rehearsal::NEXT));
    cluster.operator =
        zonedb_operator::Operator::new(cluster.join().split(',').map(Into::into).collect(), ADMIN_TOKEN);
    let mut agent = store.agent(&cluster);
    agent.start();
    cluster.add_node().start();
    until_releases_have(&cluster, &[7]).await;
    cluster.operator.drain(crate::harness::node_id(3)).await.unwrap();
    cluster.nodes[3].terminate().await;
    cluster.add_gateway();
    cluster.add_edge();
    let spares = [&mut cluster.nodes, &mut cluster.gateways, &mut cluster.edges].map(|it| it.pop().unwrap());
    let mut away = Vec::from_iter(spares.into_iter().chain([store.agent(&cluster)]));
    futures_util::future::join_all(away.iter_mut().map(|it| assert_stops(it, AFTER_NEXT, "is too new")))
        .await;

    let assert_held_up_by = async |cluster: &Cluster, server: &str| {
        let error = stderr_of_failure(command(cluster, NEXT, &["finalize"]).await);
        assert!(error.contains(&format!("on {server}")) && error.contains("is too old"), "{error}");
    };
    assert_held_up_by(&cluster, "node").await;
    for node in &mut cluster.nodes {
        restart_as(node, NEXT).await;
    }
    assert_held_up_by(&cluster, "gateway ws://").await;
    restart_as(&mut cluster.gateways[0], NEXT).await;
    until_releases_have(&cluster, &[2, 4]).await;
    assert_held_up_by(&cluster, "edge ws://").await;
    restart_as(&mut cluster.edges[0], NEXT).await;
    assert_held_up_by(&cluster, "the backup agent").await;
    restart_as(&mut agent, NEXT).await;
    cluster.wait_ready().await;

    // A restore by the next release, of what it has backed up before the finalizing, runs on old nodes.
    let (restore, shape) = (["restore", "--copy", "--from", &store.location], Shape::default());
    backed_up_past(&cluster, now()).await;
    let earlier = Cluster::unfounded(shape.clone());
    stdout(command(&earlier, NEXT, &restore).await);
    assert_eq!(earlier.operator.map().await.unwrap().cluster_version, ClusterVersion::NEWEST);
    drop(earlier);

    stdout(command(&cluster, NEXT, &["finalize"]).await);
    let is_marked = |node: &Process| {
        let identity = fs::read_to_string(node.data.join("identity.toml")).unwrap();
        identity.contains(&format!("cluster_version = {}", rehearsal::VERSION))
    };
    eventually("every folder's mark", async || cluster.nodes.iter().all(is_marked).then_some(())).await;
    futures_util::future::join_all(away.iter_mut().map(|it| assert_stops(it, OLD, "is too old"))).await;
    assert!(stderr_of_failure(command(&cluster, OLD, &["status"]).await).contains("is too old"));
    start_as(&mut away[0], NEXT);
    away[0].wait_ready().await;

    backed_up_past(&cluster, now()).await;
    let mut later = Cluster::unfounded(shape);
    assert!(
        stderr_of_failure(command(&later, OLD, &restore).await).contains("cannot be read, because zonedb")
    );
    assert!(stderr_of_failure(command(&later, NEXT, &restore).await).contains("on the node at"));
    for node in &mut later.nodes {
        node.kill();
        start_as(node, NEXT);
    }
    stdout(command(&later, NEXT, &restore).await);
    assert_eq!(later.operator.map().await.unwrap().cluster_version, rehearsal::VERSION);

    // With no peer to ask, the folder's mark keeps the old release out.
    cluster.nodes.iter_mut().for_each(Process::kill);
    assert_stops(&mut cluster.nodes[0], OLD, "is too old").await;
}

/// Bug crew-4. The old agent reports nothing, as one that stands by does, because its store refuses every request.
#[tokio::test]
async fn an_old_agent_that_reports_nothing_holds_a_finalizing_up() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }).await;
    play_in_thread(Some(rehearsal::NEXT));
    cluster.operator = zonedb_operator::Operator::new(vec![cluster.join()], ADMIN_TOKEN);
    restart_as(&mut cluster.nodes[0], NEXT).await;
    let store = Store::in_folder();
    fs::create_dir(&store.location).unwrap();
    std::os::unix::fs::symlink("cluster", Path::new(&store.location).join("cluster")).unwrap();
    let mut agent = store.agent(&cluster);
    agent.start();
    agent.wait_for_log("the cluster's nodes are at").await;
    let error = stderr_of_failure(command(&cluster, NEXT, &["finalize"]).await);
    assert!(error.contains("a standby") && error.contains("is too old"), "{error}");
    assert!(error.contains(" from 127.0.0.1:"), "{error}");
    agent.kill();
    let finalized = async || command(&cluster, NEXT, &["finalize"]).await.status.success().then_some(());
    eventually("the finalizing", finalized).await;
}

/// The bug crew-4 is open for a gateway.
#[tokio::test]
#[should_panic(expected = "has gone from version")]
async fn a_paused_old_gateway_holds_a_finalizing_up() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, ..Shape::default() }).await;
    play_in_thread(Some(rehearsal::NEXT));
    cluster.operator = zonedb_operator::Operator::new(vec![cluster.join()], ADMIN_TOKEN);
    restart_as(&mut cluster.nodes[0], NEXT).await;
    until_releases_have(&cluster, &[1, 1]).await;
    cluster.gateways[0].pause();
    let is_forgotten = async || cluster.operator.latest_map().await.ok()?.gateways.is_empty().then_some(());
    eventually("the end of the gateway's lease", is_forgotten).await;
    stderr_of_failure(command(&cluster, NEXT, &["finalize"]).await);
}

/// The bug crew-4 is open for an edge.
#[tokio::test]
#[should_panic(expected = "has gone from version")]
async fn a_paused_old_edge_holds_a_finalizing_up() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, edges: 1, ..Shape::default() }).await;
    play_in_thread(Some(rehearsal::NEXT));
    cluster.operator = zonedb_operator::Operator::new(vec![cluster.join()], ADMIN_TOKEN);
    restart_as(&mut cluster.nodes[0], NEXT).await;
    restart_as(&mut cluster.gateways[0], NEXT).await;
    until_releases_have(&cluster, &[1, 2]).await;
    cluster.edges[0].pause();
    until_releases_have(&cluster, &[2]).await;
    stderr_of_failure(command(&cluster, NEXT, &["finalize"]).await);
}
