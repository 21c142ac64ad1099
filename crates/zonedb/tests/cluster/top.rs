//! `zonedb top`, and the same figures in the metrics. A run that a failover loses is made again, so counts are lower bounds.

use crate::backup::{stderr_of_failure, stdout};
use crate::harness::{Cluster, eventually};
use crate::types::{publish, start};
use serde_json::{Value as Json, json};
use zonedb_model::{Grid, Key};

const TABLE: &str = "import { call, t, table } from 'zonedb';
    export const player = table({ id: t.key() });
    export const wave = call(player, {}, () => {});";
const RUDE: &str = "export const scorn = call(player, {}, (ctx) => ctx.reject('no'));
    export const crash = call(player, { words: t.string() }, (_, { words }) => { throw new Error(words); });";
const WORDS: &str = "squire\u{1b}[2J\u{9b}2J\u{2028}\nforged";

async fn top(cluster: &Cluster, sort: &str) -> Json {
    serde_json::from_str(&stdout(cluster.cli(&["top", "--json", "--sort", sort]).await)).unwrap()
}

async fn whole_top(cluster: &Cluster, sort: &str) -> Json {
    eventually("every node", async || Some(top(cluster, sort).await).filter(|it| it["warning"].is_null()))
        .await
}

async fn metric(cluster: &Cluster, name: &str) -> f64 {
    let mut sum = 0.0;
    for node in &cluster.nodes {
        sum += node.metric(name).await.unwrap_or_default();
    }
    sum
}

#[tokio::test]
async fn it_sums_all_nodes_as_the_metrics_do_and_forgets_a_removed_function() {
    let cluster = start(&format!("{TABLE}{RUDE}")).await;
    let grid: Grid = cluster.operator.map().await.unwrap().world.grid;
    for zone in grid.shards() {
        let client = cluster.client((1..).map(Key).find(|key| grid.home(*key) == zone).unwrap()).await;
        eventually("a commit", async || client.call("wave", json!({})).await.ok()).await;
        for (name, args) in [("scorn", json!({})), ("crash", json!({ "words": WORDS }))] {
            let has_run = |why: &String| why.ends_with("no") || why.contains("code failed");
            let call = async || client.call(name, args.clone()).await.err().map(|it| it.to_string());
            eventually(name, async || call().await.filter(has_run)).await;
        }
    }
    let (whole, zones) = (whole_top(&cluster, "failures").await, grid.shards().count() as f64);
    let functions = whole["functions"].as_array().unwrap();
    assert_eq!(functions[0]["name"], "crash");
    assert!(functions[0]["last_error"]["text"].as_str().unwrap().contains(WORDS), "{whole}");
    for (name, rejects, fails) in [("wave", 0.0, 0.0), ("scorn", 1.0, 0.0), ("crash", 0.0, 1.0)] {
        let row = functions.iter().find(|it| it["name"] == name).expect(name);
        let runs = row["runs"].as_f64().unwrap();
        assert!(runs >= zones && row["mean_ms"].as_f64() > Some(0.0), "{row}");
        assert_eq!([&row["rejected"], &row["failed"]], [runs * rejects, runs * fails]);
        for (kind, count) in [("runs", runs), ("rejections", runs * rejects), ("failures", runs * fails)] {
            let series = format!("function_{kind}_total{{function=\"{name}\"}}");
            eventually(&series, async || (metric(&cluster, &series).await == count).then_some(())).await;
        }
    }
    let printed = async || Some(stdout(cluster.cli(&["top"]).await)).filter(|it| it.contains("squire"));
    let text = eventually("the error to be printed", printed).await;
    assert!(!text.contains("\nforged") && !text.contains(['\u{1b}', '\u{9b}', '\u{2028}']), "{text:?}");

    let refusal = stderr_of_failure(cluster.cli(&["top", "--admin-token", &"wrong".repeat(8)]).await);
    assert!(refusal.contains("token"), "{refusal}");

    publish(&cluster, TABLE).await;
    for node in &cluster.nodes {
        let has_forgotten =
            async || node.get("/metrics").await.filter(|(_, text)| !text.contains("\"crash\""));
        eventually("the series to go", has_forgotten).await;
    }
    assert_eq!(whole_top(&cluster, "cpu").await["functions"], json!([]));
}

#[tokio::test]
async fn it_names_the_nodes_and_zones_that_do_not_answer() {
    let mut cluster = start(TABLE).await;
    cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let printed = async || Some(stdout(cluster.cli(&["top"]).await)).filter(|it| it.contains("(zone "));
    let text = eventually("a zone to be named", printed).await;
    assert!(
        text.contains("INCOMPLETE") && text.contains("node 2 at ") && text.contains("node 3 at "),
        "{text}"
    );
    assert_ne!(top(&cluster, "cpu").await["uncounted_shards"], json!([]));
}
