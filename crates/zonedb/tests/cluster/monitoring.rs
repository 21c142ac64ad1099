//! The alert rules and the dashboard in `monitoring/` refer only to what exists.

use crate::backup::Store;
use crate::harness::{Cluster, Crowd, Shape, eventually};
use std::collections::BTreeSet;
use zonedb_model::ShardId;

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
