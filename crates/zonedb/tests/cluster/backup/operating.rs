//! A backup through its own troubles, and the restores that must be refused.

use super::{Store, backed_up_past, now, parse_time, stderr_of_failure, stdout};
use crate::harness::{
    Cluster, Crowd, GOLD, Process, Shape, Tally, eventually, node_id, send_signal, take_turn,
};
use nix::sys::signal::Signal;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;
use zonedb_backup::show_time;
use zonedb_format::command::{AgentNote, Command};
use zonedb_model::{Key, ShardId, Value};

async fn status_text(cluster: &Cluster) -> String {
    stdout(cluster.cli(&["status"]).await)
}

async fn total_gold(cluster: &Cluster) -> i64 {
    let (gold, mut total) =
        (cluster.game().schema.table_named("player").unwrap().column_named("gold").unwrap(), 0);
    for shard in cluster.shape.grid.shards() {
        total +=
            cluster.rows(shard).await.iter().filter_map(|row| gold.read(&row.cells).as_int()).sum::<i64>();
    }
    total
}

fn files_in(folder: &Path) -> Vec<std::path::PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        entries.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect();
    files.retain(|file| !file.to_string_lossy().contains('#'));
    files.sort();
    files
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_store_delays_no_call_and_an_outage_is_reported_as_a_gap() {
    let cluster = Cluster::start(Shape { retention: Duration::from_secs(3), ..Shape::default() }).await;
    let (store, crowd) = (Store::in_s3().await, Crowd::start(&cluster).await);
    assert!(status_text(&cluster).await.contains("No backup of cluster"));
    let mut agent = store.agent(&cluster);
    agent.start();
    backed_up_past(&cluster, now()).await;
    assert!(status_text(&cluster).await.contains("in s3://worlds/driftmere/live can restore"));

    // While the agent has room, a store that hangs costs no moment.
    let server = store.s3.as_ref().unwrap().0.id();
    send_signal(server, Signal::SIGSTOP);
    let is_old = async |age| cluster.nodes[0].metric("backup_age_seconds").await.filter(|found| *found > age);
    eventually("the backup to fall behind", async || is_old(11.0).await).await;
    crowd.carry_on().await;
    assert!(status_text(&cluster).await.contains("is BEHIND"));
    send_signal(server, Signal::SIGCONT);
    let last_before = backed_up_past(&cluster, now()).await;
    assert_eq!(store.verify().await["gaps"], serde_json::json!([]));

    // The moments of an agent's absence are lost. Its transactions are not, although the retention has passed.
    agent.kill();
    eventually("the backup to fall behind", async || is_old(15.0).await).await;
    assert!(status_text(&cluster).await.contains("has not been heard from"));
    let in_gap = now();
    agent.start();
    backed_up_past(&cluster, in_gap).await;
    assert!(!agent.log().contains("starting over"), "{}", agent.log());
    stdout(store.cli(None, &["log", "--tables", "npc"]).await);
    let gaps = store.verify().await["gaps"].clone();
    assert_eq!(gaps.as_array().unwrap().len(), 1);
    assert!(
        (last_before..in_gap).contains(&parse_time(&gaps[0]["from"])) && parse_time(&gaps[0]["to"]) > in_gap
    );
    assert!(
        status_text(&cluster).await.contains(&format!("GAP: from {}", gaps[0]["from"].as_str().unwrap()))
    );
    eventually("the metric", async || agent.metric("backup_gaps_total").await.filter(|it| *it == 1.0)).await;
    assert_eq!(crowd.audit_purses(&cluster).await, Tally::default());

    let empty = Cluster::unfounded(Shape::default());
    let refusal = stderr_of_failure(store.cli(Some(&empty), &["restore", "--at", &show_time(in_gap)]).await);
    assert!(
        refusal.contains("is in a gap") && refusal.contains(gaps[0]["from"].as_str().unwrap()),
        "{refusal}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn small_disks_give_up_an_absent_agents_logs_before_they_fill_and_the_gap_is_reported() {
    const SCRIBES: &str = "import { everyZone, t, table } from 'zonedb';
        export const page = table({ id: t.key(), text: t.string() });
        export const write = everyZone(50, (ctx) => {
            ctx.all(page).forEach(({ id }) => ctx.delete(page, id));
            ctx.insert(page, { text: 'x'.repeat(10000) });
        });";
    let game = Some(zonedb_script::compile(&zonedb_script::Sources::single(SCRIBES), None).unwrap());
    let shape = Shape { game, retention: Duration::from_secs(1), gateways: 0, ..Shape::default() };
    let (mut cluster, store) = (Cluster::start(shape).await, Store::in_folder());
    cluster.nodes.iter_mut().for_each(|node| node.switch("disk_size 100"));
    let mut agent = store.agent(&cluster);
    agent.start();
    let last_before = backed_up_past(&cluster, now()).await;
    agent.kill();
    let stored = cluster.operator.status().await.unwrap().position(ShardId(0));
    for node in &cluster.nodes {
        node.wait_for_log("no room to keep logs for the backup").await;
    }
    for node in 0..cluster.nodes.len() {
        let has_trimmed = async || {
            let status = cluster.operator.status().await.ok()?;
            let trimmed = &status.reports.get(&node_id(node))?.trimmed;
            trimmed
                .iter()
                .any(|(shard, position)| *shard == ShardId(0) && Some(*position) > stored)
                .then_some(())
        };
        eventually("the logs to be trimmed", has_trimmed).await;
    }
    let in_gap = now();
    agent.start();
    backed_up_past(&cluster, in_gap).await;
    assert!(agent.log().contains("starting over"), "{}", agent.log());
    assert!(cluster.nodes.iter().all(|node| !node.log().contains("nearly full")));

    let gaps = store.verify().await["gaps"].clone();
    let [gap] = &gaps.as_array().unwrap()[..] else { panic!("not exactly one gap: {gaps}") };
    assert!((last_before..in_gap).contains(&parse_time(&gap["from"])) && parse_time(&gap["to"]) > in_gap);
    let from = gap["from"].as_str().unwrap();
    assert!(status_text(&cluster).await.contains(&format!("GAP: from {from}")));
    eventually("the metric", async || agent.metric("backup_gaps_total").await.filter(|it| *it == 1.0)).await;
    let empty = Cluster::unfounded(Shape::default());
    let refusal = stderr_of_failure(store.cli(Some(&empty), &["restore", "--at", &show_time(in_gap)]).await);
    assert!(refusal.contains("is in a gap") && refusal.contains(from), "{refusal}");
    assert!(stderr_of_failure(store.cli(None, &["log", "--row", "page:1"]).await).contains("has a gap"));
}

#[tokio::test(flavor = "multi_thread")]
async fn agents_that_race_and_are_killed_leave_a_sound_backup_within_its_retention() {
    let cluster = Cluster::start(Shape::default()).await;
    let (store, crowd) = (Store::in_folder(), Crowd::start(&cluster).await);
    let mut agents = [(); 2].map(|()| store.agent(&cluster));
    for agent in &mut agents {
        agent.set("--keep", "2s");
        agent.set("--snapshot-every", "1s");
        agent.start();
    }
    let first = backed_up_past(&cluster, now()).await;
    for turn in 0..12 {
        tokio::time::sleep(Duration::from_millis(37 * turn as u64)).await;
        agents[turn % 2].kill();
        agents[turn % 2].start();
    }
    let oldest = store.timelines()[0].join("log/000000000/000000000000");
    eventually("the first segment to expire", async || (!oldest.exists()).then_some(())).await;
    backed_up_past(&cluster, now() + Duration::from_secs(3)).await;
    agents.iter_mut().for_each(|agent| agent.kill());
    let verified = store.verify().await;
    let moments: Vec<_> = verified["moments"].as_array().unwrap().iter().map(parse_time).collect();
    assert!(
        moments[0] > first && moments[moments.len() - 1] - moments[0] >= Duration::from_secs(2),
        "{verified}"
    );
    crowd.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_is_refused_before_it_changes_anything() {
    let _turn = take_turn().await;
    let (live, store) = (Cluster::start_out_of_turn(Shape::default()).await, Store::in_folder());
    live.load_players((1..=10).map(|key| (Key(key), live.centre(ShardId(key as u16 % 4))))).await;
    let mut agent = store.agent(&live);
    agent.start();
    backed_up_past(&live, now() + Duration::from_secs(1)).await;
    // That may have been the first moment, and one must be left when the last segment is damaged.
    backed_up_past(&live, now()).await;
    agent.kill();

    let refusal = stderr_of_failure(store.cli(Some(&live), &["restore"]).await);
    assert!(refusal.contains("needs new, empty nodes"), "{refusal}");
    let map = live.operator.map().await.unwrap();
    let image = || zonedb_operator::ShardImage {
        position: Default::default(),
        stamp: Default::default(),
        bytes: "x".into(),
    };
    let staged = live.operator.stage(&map, (0..4).map(|_| image()).collect()).await;
    assert!(staged.is_err_and(|why| why.to_string().contains("belongs to a cluster")));

    let mut new = Cluster::unfounded(Shape { nodes: 4, ..Shape::default() });
    let refusal = stderr_of_failure(store.cli(Some(&new), &["restore", "--cluster", "5"]).await);
    assert!(refusal.contains("of another cluster"), "{refusal}");
    let last = files_in(&store.timelines()[0].join("log")).pop().unwrap();
    let bytes = std::fs::read(&last).unwrap();
    std::fs::write(&last, &bytes[..bytes.len() / 2]).unwrap();
    let unsound = stderr_of_failure(store.cli(None, &["backup", "verify"]).await);
    let refusal = stderr_of_failure(store.cli(Some(&new), &["restore"]).await);
    assert!(
        refusal.contains("is truncated or damaged") && unsound.contains("is truncated or damaged"),
        "{refusal}"
    );
    assert!(new.nodes.iter().all(|node| files_in(&node.data.join("checkpoints")).is_empty()));

    // What a killed restore has left on the nodes, even through their restart, does not hinder the next.
    let mut killed = (*map).clone();
    killed.world.history.0 += 1;
    new.operator.stage(&killed, (0..4).map(|_| image()).collect()).await.unwrap();
    new.nodes[0].kill();
    new.nodes[0].start();
    let (_, newest) = refusal.trim().split_once("The newest moment that can be restored is ").unwrap();
    stdout(store.cli(Some(&new), &["restore", "--at", newest]).await);
    for node in &mut new.nodes {
        node.power_loss().await;
    }
    for node in &mut new.nodes {
        node.kill();
        node.start();
    }
    new.wait_ready().await;
    eventually("all the gold", async || (total_gold(&new).await == 10 * GOLD).then_some(())).await;
    let hp = new.game().schema.table_named("player").unwrap().column_named("hp").unwrap();
    assert!(new.rows(ShardId(1)).await.iter().all(|row| hp.read(&row.cells) == Value::Int(100)));

    let mut stranger = store.agent(&new);
    stranger.start();
    assert!(!stranger.wait().await.success());
    assert!(stranger.log().contains("holds a backup of another cluster"), "{}", stranger.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_not_begun_among_other_files() {
    let (cluster, store) = (Cluster::start(Shape::default()).await, Store::in_folder());
    let (folder, mut agent) = (Path::new(&store.location), store.agent(&cluster));
    std::fs::create_dir_all(folder.join("lost+found")).unwrap();
    std::fs::write(folder.join("index.html"), "").unwrap();
    agent.start();
    assert!(!agent.wait().await.success());
    assert!(agent.log().contains("`index.html`"), "{}", agent.log());

    std::fs::remove_file(folder.join("index.html")).unwrap();
    agent.start();
    backed_up_past(&cluster, now()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_owner_can_read_a_backup_in_a_folder() {
    let (cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let (folder, mut agent) = (Path::new(&store.location), store.agent(&cluster));
    std::fs::create_dir(folder).unwrap();
    std::fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap();
    agent.start();
    backed_up_past(&cluster, now()).await;
    agent.kill();
    for path in files_in(folder).iter().flat_map(|file| file.ancestors()).filter(|it| it.starts_with(folder))
    {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_stands_by_serves_no_age() {
    let (cluster, store) =
        (Cluster::start(Shape { gateways: 0, ..Shape::default() }).await, Store::in_folder());
    let mut agents = [(); 2].map(|()| store.agent(&cluster));
    agents[0].start();
    eventually("the metric", async || agents[0].metric("backup_age_seconds").await).await;
    agents[0].pause();
    agents[1].start();
    backed_up_past(&cluster, now()).await;
    agents[0].resume();
    let has_none = async |agent: &Process| {
        let (_, why) = agent.get("/ready").await?;
        (why.contains("standing by") && agent.metric("backup_age_seconds").await.is_none()).then_some(())
    };
    eventually("an agent to stand by", async || has_none(&agents[0]).await.or(has_none(&agents[1]).await))
        .await;
}

fn one_node() -> Shape {
    Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }
}

/// How many rows `zonedb export` finds in the backup's newest moment.
async fn exported_rows(store: &Store, flags: &[&str]) -> usize {
    let folder = store.folder.path().join("export").display().to_string();
    let said = stdout(store.cli(None, &[&["export", &folder, "--rows-only"], flags].concat()).await);
    said.split(' ').nth(1).unwrap().parse().unwrap()
}

/// Kills the node, and starts it from a copy of its folder, which may be old.
fn start_from(cluster: &mut Cluster, copy: &Path) {
    let node = &mut cluster.nodes[0];
    if node.is_running() {
        node.kill();
    }
    node.set("--data", copy.display());
    node.data = copy.into();
    crate::adopting::adopt(node);
    node.start();
}

/// Bug backup-11. The copy takes the original's place while that is down, with the same addresses and token.
#[tokio::test(flavor = "multi_thread")]
async fn the_agent_of_a_copy_neither_hides_nor_expires_the_moments_of_the_original() {
    let (mut cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let (copy, mut agent) = (store.folder.path().join("copy"), store.agent(&cluster));
    cluster.nodes[0].kill();
    crate::disks::copy_folder(&cluster.nodes[0].data, &copy);
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    agent.set("--keep", "1s");
    agent.start();
    backed_up_past(&cluster, now() + Duration::from_secs(1)).await;
    let original = store.timelines()[0].file_name().unwrap().display().to_string();

    start_from(&mut cluster, &copy);
    backed_up_past(&cluster, now() + Duration::from_secs(3)).await;
    eventually("the status", async || status_text(&cluster).await.contains("history forks").then_some(()))
        .await;
    eventually("the metric", async || agent.metric("backup_forked").await.filter(|it| *it == 1.0)).await;
    agent.kill();
    for verb in
        [&["backup", "verify"][..], &["backup", "prune", "--delete"], &["commands"], &["export", "unused"]]
    {
        let refusal = stderr_of_failure(store.cli(None, verb).await);
        let address = cluster.nodes[0].address.to_string();
        assert!(
            refusal.contains(&format!("timeline {original}, from")) && refusal.contains(&address),
            "{refusal}"
        );
    }
    assert_eq!(exported_rows(&store, &["--timeline", &original]).await, 1);
    let twin = store.timelines().into_iter().find(|it| !it.ends_with(&original)).unwrap();
    std::fs::remove_dir_all(twin).unwrap();
    assert_eq!(exported_rows(&store, &[]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_goes_on_through_a_power_cut_of_all_nodes_and_reads_as_one() {
    let (mut cluster, store) =
        (Cluster::start(Shape { gateways: 0, ..Shape::default() }).await, Store::in_s3().await);
    let mut agent = store.agent(&cluster);
    agent.start();
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    let before = backed_up_past(&cluster, now() + Duration::from_secs(1)).await;
    for node in &mut cluster.nodes {
        node.power_loss().await;
    }
    cluster.nodes.iter_mut().for_each(Process::kill);
    cluster.nodes.iter_mut().for_each(Process::start);
    cluster.wait_ready().await;
    cluster.load_players([(Key(2), cluster.centre(ShardId(1)))]).await;
    let after = backed_up_past(&cluster, now() + Duration::from_secs(1)).await;
    assert!(agent.log().contains("a new timeline begins"), "{}", agent.log());
    let moments = Vec::from_iter(store.verify().await["moments"].as_array().unwrap().iter().map(parse_time));
    assert!(moments.contains(&before) && moments.contains(&after) && moments.is_sorted());
    assert_eq!(exported_rows(&store, &["--at", &show_time(before)]).await, 1);
    assert_eq!(exported_rows(&store, &[]).await, 2);
}

/// Two agents of a world of one node. The first is active, and the second stands by.
async fn active_and_standby(cluster: &Cluster, store: &Store) -> [Process; 2] {
    let mut agents = [(); 2].map(|()| store.agent(cluster));
    agents[0].start();
    backed_up_past(cluster, now()).await;
    agents[1].start();
    let stands_by =
        async |agent: &Process| agent.get("/ready").await.filter(|it| it.1.contains("standing by"));
    let standby = async || stands_by(&agents[0]).await.map(|_| 0).or(stands_by(&agents[1]).await.map(|_| 1));
    let index = eventually("an agent to stand by", standby).await;
    agents.swap(index, 1);
    agents
}

/// Bug backup-1220. The active agent goes with the data, and the standby has seen nothing of the loss.
#[tokio::test(flavor = "multi_thread")]
async fn a_standby_agent_takes_over_after_a_loss_of_data_in_its_own_world() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }).await;
    let store = Store::in_folder();
    let copy = store.folder.path().join("copy");
    cluster.nodes[0].kill();
    crate::disks::copy_folder(&cluster.nodes[0].data, &copy);
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    let [mut active, standby] = active_and_standby(&cluster, &store).await;
    backed_up_past(&cluster, now() + Duration::from_secs(1)).await;

    active.pause();
    cluster.load_players([(Key(2), cluster.centre(ShardId(0)))]).await;
    start_from(&mut cluster, &copy);
    active.kill();
    backed_up_past(&cluster, now()).await;
    assert!(standby.is_running() && store.timelines().len() == 2);
}

/// Bug backup-1280.
#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_waits_for_the_world_serves_the_age_and_tells_the_status_why() {
    let mut cluster = Cluster::start(Shape { gateways: 0, ..Shape::default() }).await;
    let store = Store::in_folder();
    let mut agent = store.agent(&cluster);
    cluster.nodes[0].kill();
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    agent.start();
    let loaded = now();
    let has_it = async || {
        let output = store.cli(None, &["backup", "verify", "--json"]).await;
        let verified: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        (parse_time(verified["moments"].as_array()?.last()?) > loaded).then_some(())
    };
    eventually("a moment", has_it).await;
    agent.kill();

    cluster.nodes.iter_mut().skip(1).for_each(Process::kill);
    cluster.nodes[0].start();
    agent.start();
    eventually("the agent's metric", async || agent.metric("backup_age_seconds").await).await;
    let says_why =
        async || status_text(&cluster).await.contains("waiting for the nodes' logical clock").then_some(());
    eventually("the status", says_why).await;
}

/// Bug backup-11. A clone of whole disks at the world's addresses is just what this restart is.
#[tokio::test(flavor = "multi_thread")]
async fn no_agent_deletes_from_an_earlier_timeline_and_an_operator_only_when_asking_to() {
    let (mut cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let mut agent = store.agent(&cluster);
    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    agent.set("--keep", "1s");
    agent.set("--snapshot-every", "1s");
    agent.start();
    backed_up_past(&cluster, now()).await;
    let original = store.timelines().remove(0);
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    backed_up_past(&cluster, now() + Duration::from_secs(1)).await;
    let (files, later) =
        (files_in(&original), store.timelines().into_iter().find(|it| *it != original).unwrap());
    eventually("the agent to delete its own", async || later.join("oldest").exists().then_some(())).await;
    backed_up_past(&cluster, now() + Duration::from_secs(2)).await;
    assert!(status_text(&cluster).await.contains("Earlier timelines: 1"));

    let id = original.file_name().unwrap().display().to_string();
    let shown = stdout(store.cli(None, &["backup", "prune"]).await);
    assert!(shown.contains(&format!("all the moments of timeline {id}, from")), "{shown}");
    assert_eq!(files_in(&original), files);
    assert_eq!(exported_rows(&store, &["--timeline", &id]).await, 1);

    stdout(store.cli(None, &["backup", "prune", "--delete"]).await);
    assert!(!original.join("log/000000000").exists());
    let is_told = async || (!status_text(&cluster).await.contains("Earlier timelines")).then_some(());
    eventually("the status", is_told).await;
    store.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_shows_a_backup_that_cannot_expire() {
    let (cluster, store) = (Cluster::start(one_node()).await, Store::in_folder());
    let mut agent = store.agent(&cluster);
    agent.set("--keep", "1s");
    agent.set("--snapshot-every", "1s");
    agent.start();
    backed_up_past(&cluster, now()).await;
    // A folder where an expired snapshot would be cannot be deleted as a file.
    let obstacle = store.timelines()[0].join("bases/000000000000-00000000/00000");
    std::fs::create_dir_all(&obstacle).unwrap();
    let says = async |is_stuck: bool| {
        (status_text(&cluster).await.contains("CANNOT EXPIRE") == is_stuck).then_some(())
    };
    eventually("the status", async || says(true).await).await;
    eventually("the metric", async || agent.metric("backup_cannot_expire").await.filter(|it| *it == 1.0))
        .await;
    backed_up_past(&cluster, now()).await;
    std::fs::remove_dir(obstacle).unwrap();
    eventually("the status to clear", async || says(false).await).await;
}

/// A standby agent takes over in the same way.
#[tokio::test(flavor = "multi_thread")]
async fn an_agent_starts_over_after_every_node_that_it_first_met_has_been_replaced() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }).await;
    let store = Store::in_folder();
    let mut agent = store.agent(&cluster);
    agent.set("--keep", "4s");
    agent.start();
    backed_up_past(&cluster, now()).await;
    cluster.add_node().start();
    agent.wait_for_log(&cluster.nodes[1].address.to_string()).await;
    cluster.operator.drain(crate::harness::node_id(0)).await.unwrap();
    backed_up_past(&cluster, now()).await;
    cluster.nodes[0].kill();

    std::fs::rename(store.timelines()[0].join("bases"), store.folder.path().join("lost")).unwrap();
    agent.wait_for_log("starting over").await;
    backed_up_past(&cluster, now()).await;
}

/// Bug crew-4.
#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_location_whose_agent_has_died_beside_another() {
    let mut cluster = Cluster::start(Shape { nodes: 1, replicas: 1, gateways: 0, ..Shape::default() }).await;
    let stores = [Store::in_folder(), Store::in_folder()];
    let mut agents = stores.each_ref().map(|store| store.agent(&cluster));
    // Bug shift-3. Another spelling is the same location.
    agents[0].set("--to", format!("{}/", stores[0].location));
    agents.iter_mut().for_each(Process::start);
    let until_status = async |cluster: &Cluster, text: &str, is_there: bool| {
        eventually(text, async || (status_text(cluster).await.contains(text) == is_there).then_some(())).await
    };
    for (speaking, paused) in [(0, 1), (1, 0), (0, 1)] {
        agents[paused].pause();
        until_status(&cluster, &format!("in {}", stores[speaking].location), true).await;
        agents[paused].resume();
    }
    let host = std::fs::read_to_string(format!("{}/.host", stores[0].location)).unwrap();
    let name = format!("{} on the host {host}", stores[0].location);
    let missed = format!("the agent for {name} has not been heard from");
    let is_noted =
        |it: &Command| AgentNote::of(it).is_some_and(|it| it.is_beside_another && it.is_for(&name));
    eventually("the agent's note", async || {
        cluster.operator.commands().await.ok()?.into_iter().find(is_noted)
    })
    .await;
    agents[0].kill();
    until_status(&cluster, &missed, true).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    until_status(&cluster, &missed, true).await;
    agents[0].start();
    until_status(&cluster, &missed, false).await;
}

/// Bug promises-470.
#[tokio::test(flavor = "multi_thread")]
async fn found_and_status_say_what_one_replica_risks() {
    for (shape, replicas) in [(one_node(), "1"), (Shape { gateways: 0, ..Shape::default() }, "3")] {
        let cluster = Cluster::unfounded(shape);
        let founded = cluster.cli(&["found", "--zones", "1x1", "--replicas", replicas]).await;
        assert!(founded.status.success());
        for said in [String::from_utf8(founded.stderr).unwrap(), status_text(&cluster).await] {
            assert_eq!(said.contains("committed calls are lost"), replicas == "1", "{said}");
        }
    }
}

/// Bug backup-240. Busy shards stop in the midst of their commits.
#[tokio::test(flavor = "multi_thread")]
async fn the_moments_of_an_outage_of_busy_shards_are_filled_in() {
    let mut cluster = Cluster::start(Shape::default()).await;
    let (store, crowd) = (Store::in_folder(), Crowd::start(&cluster).await);
    let mut agent = store.agent(&cluster);
    agent.start();
    backed_up_past(&cluster, now()).await;
    cluster.nodes[1..].iter_mut().for_each(Process::kill);
    tokio::time::sleep(Duration::from_secs(5)).await;
    let from = now();
    tokio::time::sleep(Duration::from_secs(6)).await;
    let outage = from..now();
    cluster.nodes[1..].iter_mut().for_each(Process::start);
    cluster.wait_ready().await;
    backed_up_past(&cluster, now()).await;
    let verified = store.verify().await;
    let mut moments = verified["moments"].as_array().unwrap().iter().map(parse_time);
    assert!(moments.any(|it| outage.contains(&it)), "{verified}");
    crowd.audit(&cluster).await;
}
