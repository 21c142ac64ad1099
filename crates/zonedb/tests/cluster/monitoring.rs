//! The alert rules and the dashboard in `monitoring/` refer only to what exists, and trouble reaches their metrics.

use crate::backup::Store;
use crate::harness::{Cluster, Crowd, Shape, eventually};
use std::collections::BTreeSet;
use zonedb_model::{Key, ShardId};

const ALERTS: &str = include_str!("../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/dashboard.json");

fn metrics_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|row_message: char| !row_message.is_ascii_alphanumeric() && row_message != '_');
    words.filter(|word| word.starts_with("zonedb_")).collect()
}

#[tokio::test]
async fn servers_export_every_metric_that_the_alerts_and_the_dashboard_name() {
    let mut cluster = Cluster::start(Shape { edges: 1, ..Shape::default() }).await;
    let (store, secrets) = (Store::in_folder(), cluster.folder().join("secrets.toml"));
    std::fs::write(&secrets, "version = 1").unwrap();
    let mut agent = store.agent(&cluster);
    agent.set("--secrets-file", secrets.display());
    agent.start();
    agent.wait_ready().await;
    let _crowd = Crowd::start(&cluster).await;
    for (server, stages) in [
        (&cluster.edges[0], &["edge_link_queue", "edge_link_round_trip"][..]),
        (&cluster.edges[0], &["edge_answer", "edge_packet_queue", "edge_frame_queue"]),
        (&cluster.nodes[0], &["link_round_trip", "turn"]),
    ] {
        for name in stages.iter().map(|stage| format!("{stage}_seconds_count")) {
            eventually(&name, async || (server.metric(&name).await > Some(0.0)).then_some(())).await;
        }
    }
    // One metric has series only while a shard is stalled.
    for follower in cluster.followers(ShardId(0)).await {
        cluster.nodes[follower].switch_now("slow_disk 600000").await;
    }

    let mut missing = &metrics_in(ALERTS) | &metrics_in(DASHBOARD);
    assert!(missing.len() > 30);
    let scrape = async || {
        let before = missing.len();
        for server in cluster.nodes.iter().chain(&cluster.gateways).chain(&cluster.edges).chain([&agent]) {
            let (_, text) = server.get("/metrics").await?;
            // Comments begin with `#`, so they name no series.
            text.lines()
                .filter_map(|line| line.split([' ', '{']).next())
                .for_each(|name| _ = missing.remove(name));
        }
        if missing.len() < before {
            println!("not exported so far: {missing:?}");
        }
        missing.is_empty().then_some(())
    };
    eventually("every metric to be exported", scrape).await;
}

#[tokio::test]
async fn the_status_and_the_metrics_show_the_memory_of_every_kind_of_server() {
    let cluster = Cluster::start(Shape { edges: 1, ..Shape::default() }).await;
    for (kind, servers) in
        [("node", &cluster.nodes), ("gateway", &cluster.gateways), ("edge", &cluster.edges)]
    {
        let listed = eventually(&format!("the memory of each {kind}"), async || {
            let status = cluster.cli(&["status", "--json"]).await.stdout;
            let mut all =
                serde_json::from_slice::<serde_json::Value>(&status).ok()?["memory"].as_array()?.clone();
            all.retain(|it| it["kind"] == kind);
            (all.len() == servers.len()).then_some(all)
        })
        .await;
        let limit = servers[0].metric("memory_limit_bytes").await.unwrap();
        assert!(listed.iter().all(|it| it["limit"].as_f64() == Some(limit)), "{listed:?}");
        let exported = servers[0].metric("memory_bytes").await.unwrap();
        let mut sizes = listed.iter().map(|it| it["resident"].as_f64().unwrap()).chain([exported]);
        assert!(sizes.all(|bytes| (1e6..1e9).contains(&bytes)), "{exported} and {listed:?}");
        let text = String::from_utf8(cluster.cli(&["status"]).await.stdout).unwrap();
        assert!(text.split_once("LARGEST-MIB").unwrap().1.contains(&format!("\n {kind} ")), "{text}");
    }
}

async fn shows(cluster: &Cluster, node: usize, metric: &str, value: f64) {
    let has_it = async || cluster.nodes[node].metric(metric).await.filter(|it| *it == value);
    eventually(&format!("{metric} to be {value}"), has_it).await;
}

fn check(name: &str) -> String {
    format!("check_failing{{check=\"{name}\"}}")
}

/// Bugs studio-1 and studio-5. `alerts.test.yml` shows that any such series raises an alert.
#[tokio::test]
async fn every_check_of_the_status_is_exported_and_fails_when_that_does() {
    let mut cluster = Cluster::start(Shape::default()).await;
    for it in zonedb_operator::Check::ALL {
        shows(&cluster, 0, &check(it.name), 0.0).await;
    }
    let critical = ALERTS.split_once("check=~\"").unwrap().1.split_once('"').unwrap().0;
    assert!(critical.split('|').all(|name| zonedb_operator::Check::ALL.iter().any(|it| it.name == name)));

    cluster.load_players([(Key(1), cluster.centre(ShardId(0)))]).await;
    let failing = "import { migrate } from 'zonedb'; export const bad = migrate(player, () => { throw 1 });";
    let game = cluster.folder().join("next.ts");
    std::fs::write(&game, [zonedb_script::DRIFTMERE, failing].concat()).unwrap();
    cluster.cli(&["publish", game.to_str().unwrap()]).await;
    shows(&cluster, 0, &check("migration"), 1.0).await;
    cluster.gateways.iter_mut().for_each(|gateway| gateway.kill());
    shows(&cluster, 0, &check("no_gateway"), 1.0).await;
    cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    shows(&cluster, 0, &check("no_writer"), 1.0).await;
}

/// Bugs studio-2 and studio-3.
#[tokio::test]
async fn a_log_that_is_lost_at_a_start_and_a_hung_disk_reach_the_metrics() {
    let mut cluster = Cluster::start(Shape::default()).await;
    shows(&cluster, 1, "started_damaged", 0.0).await;
    cluster.nodes[1].terminate().await;
    std::fs::remove_dir_all(cluster.nodes[1].data.join("log")).unwrap();
    cluster.nodes[1].start();
    shows(&cluster, 1, "started_damaged", 1.0).await;
    cluster.wait_ready().await;

    let _crowd = Crowd::start(&cluster).await;
    cluster.nodes[2].switch_now("slow_disk 600000").await;
    shows(&cluster, 2, "disk_failed", 1.0).await;
    assert_eq!(cluster.nodes[2].get("/ready").await.unwrap().0, 503);
}

#[test]
fn every_alert_links_to_a_section_of_the_manual() {
    let anchor = |heading: &str| heading.trim_start_matches(['#', ' ']).to_lowercase().replace(' ', "-");
    for alert in ALERTS.split("- alert: ").skip(1) {
        let runbook = alert.lines().find_map(|line| line.trim().strip_prefix("runbook: docs/operating/"));
        let (page, section) = runbook.and_then(|link| link.split_once('#')).expect(alert);
        let path = format!("{}/../../docs/operating/{page}", env!("CARGO_MANIFEST_DIR"));
        let text = std::fs::read_to_string(path).expect(alert);
        let mut headings = text.lines().filter_map(|line| line.strip_prefix("##"));
        assert!(headings.any(|heading| anchor(heading) == section), "{alert}");
    }
}
