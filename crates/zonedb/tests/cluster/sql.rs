//! `zonedb sql` on real processes. `SQL_SEED` chooses other moves and failures.

use crate::backup::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{ADMIN_TOKEN, Cluster, Shape, eventually, patiently, zonedb};
use crate::types::publish;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

/// Each of 400 heroes jumps to a random zone five times a second, and shifts gold between itself and its purse.
const ROAMING: &str = r#"import { call, everyRow, handler, migrate, onZoneStart, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position(), gold: t.u32(), purse: t.key(), luck: t.u32() });
export const purse = table({ id: t.key(), at: t.owner(hero), gold: t.u32() });
export const counter = table({ id: t.key(), calls: t.u32() });
export const spawn = onZoneStart((ctx) => {
  for (let count = 0; count < 100; count++) {
    const owner = ctx.insert(hero, { at: ctx.zone.centre, gold: 100, purse: 0, luck: SEED * 100 + count + 1 });
    ctx.update(hero, owner, { purse: ctx.insert(purse, { at: { owner }, gold: 0 }) });
  }
});
export const roam = everyRow(hero, 200, (ctx, me) => {
  const [luck, own] = [(me.luck * 48271) % 2147483647, ctx.get(purse, me.purse)];
  const all = me.gold + own.gold;
  ctx.update(purse, own.id, { gold: luck % all });
  ctx.update(hero, me.id, { luck, gold: all - (luck % all), at: { x: luck % 199, y: luck % 197 } });
});
export const count = call(counter, { calls: t.u32() }, (ctx, { calls }) => {
  if (ctx.get(counter, ctx.key)) ctx.update(counter, ctx.key, { calls });
  else ctx.insert(counter, { id: ctx.key, calls });
});
"#;
const CENSUS: &str = "select (select count(*) from hero) as heroes, (select count(*) from purse) as purses,
    (select sum(hero.gold + purse.gold) from purse join hero on purse.at ->> 'key' = hero.id) as gold,
    (select calls from counter) as calls";

const STILL: &str = r#"import { call, migrate, shared, t, table } from "zonedb";
export const ware = shared({ id: t.key(), price: t.u32() });
export const hero = table({ id: t.key(), at: t.position(), name: t.string(), gold: t.u32().default(5) });
export const kit = table({ id: t.key(), on: t.bool(), weight: t.float(), icon: t.bytes(), note: t.string().optional(),
  tags: t.list(t.string()), grade: t.enum("common", "rare") });
export const earn = call(hero, {}, (ctx) => ctx.update(hero, ctx.key, { gold: 50 }));
"#;

async fn start(source: &str, shape: Shape) -> Cluster {
    let game = Some(zonedb_script::compile(&Sources::single(source), None).unwrap());
    Cluster::start(Shape { game, ..shape }).await
}

async fn load(cluster: &Cluster, table: &str, rows: impl IntoIterator<Item = Json>) {
    let lines = rows.into_iter().map(|row| format!("{}\n", json!({ "table": table, "row": row })));
    std::fs::write(cluster.folder().join(format!("{table}.jsonl")), String::from_iter(lines)).unwrap();
    stdout(cluster.cli(&["load", &format!("{table}.jsonl")]).await);
}

/// Their keys count from 1, and they stand in each zone in turn.
async fn load_heroes(cluster: &Cluster, names: &[&str]) {
    let at = |id: u32| json!({ "x": id % 2 * 100 + 5, "y": id / 2 % 2 * 100 + 5 });
    load(cluster, "hero", (1..).zip(names).map(|(id, name)| json!({ "id": id, "at": at(id), "name": name })))
        .await;
}

fn lines(text: &str) -> Vec<Json> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn select(cluster: &Cluster, statement: &str) -> Vec<Json> {
    select_at(&cluster.join(), statement).await
}

async fn select_at(nodes: &str, statement: &str) -> Vec<Json> {
    let mut command = tokio::process::Command::from(zonedb());
    command.args(["sql", "--format", "json", statement, "--join", nodes, "--admin-token", ADMIN_TOKEN]);
    lines(&stdout(patiently("the statement", command.kill_on_drop(true).output()).await.unwrap()))
}

fn assert_whole(census: &Json, gold: u64) {
    assert_eq!(json!([census["heroes"], census["purses"], census["gold"]]), json!([400, 400, gold]));
}

async fn start_roaming() -> (Cluster, String, SmallRng) {
    let seed: u64 = std::env::var("SQL_SEED").map_or(1, |seed| seed.parse().unwrap());
    let source = ROAMING.replace("SEED", &seed.to_string());
    let cluster = start(&source, Shape::default()).await;
    eventually("the heroes", async || (select(&cluster, CENSUS).await[0]["heroes"] == 400).then_some(()))
        .await;
    (cluster, source, SmallRng::seed_from_u64(seed))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_statement_has_all_the_gold_and_every_answered_call_while_rows_cross_and_writers_fail() {
    let (mut cluster, _, mut random) = start_roaming().await;
    let (client, answered) = (cluster.client(Key(1)).await, Arc::new(AtomicU64::new(0)));
    let calling = tokio::spawn({
        let answered = answered.clone();
        async move {
            for calls in 1.. {
                if client.call("count", json!({ "calls": calls })).await.is_ok() {
                    answered.store(calls, SeqCst);
                }
            }
        }
    });
    let mut worlds = std::collections::BTreeSet::new();
    for _ in 0..4 {
        let writer = cluster.writer(ShardId(random.random_range(0..4))).await;
        let (nodes, delay) = (cluster.join(), random.random_range(0..400));
        let ask = async || {
            for _ in 0..5 {
                let before = answered.load(SeqCst);
                let census = select_at(&nodes, CENSUS).await.remove(0);
                assert_whole(&census, 40_000);
                assert!(census["calls"].as_u64().unwrap_or(0) >= before, "{census} lacks call {before}");
            }
        };
        let kill = async {
            tokio::time::sleep(std::time::Duration::from_millis(delay)).await;
            cluster.nodes[writer].kill();
        };
        tokio::join!(ask(), ask(), ask(), kill);
        cluster.nodes[writer].start();
        let ask = async { assert_whole(&select(&cluster, CENSUS).await[0], 40_000) };
        tokio::join!(ask, cluster.wait_ready());
        worlds.insert(select(&cluster, "select sum(luck) from hero").await[0].to_string());
    }
    calling.abort();
    assert!(worlds.len() > 1 && answered.load(SeqCst) > 0, "the world stood still");
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_are_read_as_migrated_through_a_publish_and_a_failed_migration_is_named() {
    let (cluster, source, _) = start_roaming().await;
    let doubled = format!(
        "{source}export const richer = migrate(hero, (old) => ({{ gold: old.gold * 2 }}));
        export const fuller = migrate(purse, (old) => ({{ gold: old.gold * 2 }}));"
    );
    let doubling = async || {
        let census = select(&cluster, CENSUS).await.remove(0);
        let is_doubled = census["gold"] == 80_000;
        assert_whole(&census, if is_doubled { 80_000 } else { 40_000 });
        is_doubled.then_some(())
    };
    tokio::join!(
        publish(&cluster, &doubled),
        eventually("the publish", &doubling),
        eventually("it", &doubling)
    );
    assert_whole(&select(&cluster, CENSUS).await[0], 80_000);

    load(&cluster, "counter", [json!({ "id": 7, "calls": 1 })]).await;
    let failing = "export const fails = migrate(counter, () => { throw new Error('stuck'); });";
    publish(&cluster, &format!("{doubled}{failing}")).await;
    let refusal = stderr_of_failure(cluster.cli(&["sql", CENSUS]).await);
    assert!(["`counter`", "key 7", "stuck"].iter().all(|part| refusal.contains(part)), "{refusal}");
    assert_eq!(select(&cluster, "select count(*) as n from hero").await, [json!({ "n": 400 })]);
}

#[tokio::test]
async fn a_stopped_zone_is_named_and_holds_up_no_statement_on_shared_tables() {
    let mut cluster = start(STILL, Shape { nodes: 4, replicas: 1, gateways: 0, ..Shape::default() }).await;
    load_heroes(&cluster, &["a", "b", "c", "d"]).await;
    std::fs::write(cluster.folder().join("wares.json"), r#"{ "ware": [{ "id": 1, "price": 3 }] }"#).unwrap();
    stdout(cluster.cli(&["share", "wares.json"]).await);
    let map = cluster.operator.latest_map().await.unwrap();
    let shared = map.placement(map.shared_shard().unwrap()).writer;
    let is_apart = |zone: &ShardId| {
        let writer = map.placement(*zone).writer;
        writer != shared && map.directory.nodes().all(|node| node != writer)
    };
    let zone = map.shards().find(is_apart).unwrap();
    let writer = cluster.writer(zone).await;
    cluster.nodes[writer].pause();
    let has_stopped = async || cluster.operator.status().await.ok()?.writer(zone).is_none().then_some(());
    eventually("the zone to stop", has_stopped).await;
    let output = cluster.cli(&["sql", "select count(*) from hero"]).await;
    assert!(output.stdout.is_empty(), "{output:?}");
    let (refusal, (x, y)) = (stderr_of_failure(output), map.world.grid.zone(zone));
    assert!(refusal.contains(&format!("shard {zone} (zone {x}, {y})")), "{refusal}");
    assert!(!refusal.contains("shared"), "{refusal}");
    assert_eq!(select(&cluster, "select * from ware").await, [json!({ "id": 1, "price": 3 })]);
    cluster.nodes[writer].resume();
    assert_eq!(select(&cluster, "select count(*) as n from hero").await, [json!({ "n": 4 })]);
    cluster.nodes[writer].kill();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_read_at_any_moment_without_a_cluster() {
    let (cluster, store) = (start(STILL, Shape::default()).await, Store::in_folder());
    load_heroes(&cluster, &["a", "b", "c", "d"]).await;
    let mut agent = store.agent(&cluster);
    agent.start();
    let before = zonedb_backup::show_time(backed_up_past(&cluster, now()).await);
    backed_up_past(&cluster, now()).await;
    stdout(cluster.cli(&["call", "earn", "--as", "2"]).await);
    backed_up_past(&cluster, now()).await;
    agent.kill();
    drop(cluster);
    for (flags, gold) in [(&["--at", &before][..], "20"), (&[], "65")] {
        let args = [&["sql", "--format", "csv", "select sum(gold) as gold from hero"], flags].concat();
        assert_eq!(stdout(store.cli(None, &args).await), format!("\"gold\"\n{gold}\n"));
    }
}

#[tokio::test]
async fn every_format_keeps_text_as_text_and_no_file_is_replaced_unasked() {
    const NAMES: [&str; 5] =
        ["a\u{1b}[2J\u{9b}\u{202e}\r\nforged", "=1+1", " @SUM(A1)", "x'); drop table hero; --\",\0y", "007"];
    let cluster = start(STILL, Shape { gateways: 0, ..Shape::default() }).await;
    load_heroes(&cluster, &NAMES).await;
    let kit = json!({ "id": 9, "on": true, "weight": -1.5, "icon": "AAE=", "tags": ["a"], "grade": "rare" });
    load(&cluster, "kit", [kit]).await;
    let print = async |format, statement| stdout(cluster.cli(&["sql", "--format", format, statement]).await);

    let statement = "select name from hero order by id";
    let (table, csv, json) =
        tokio::join!(print("table", statement), print("csv", statement), print("json", statement));
    for text in [&table, &csv, &json] {
        assert!(!text.contains(['\u{1b}', '\u{9b}', '\u{202e}', '\r', '\0']), "{text:?}");
    }
    assert_eq!(table.lines().count(), 1 + NAMES.len(), "{table}");
    assert_eq!(lines(&json), NAMES.map(|name| json!({ "name": name })));
    let records = csv::Reader::from_reader(csv.as_bytes()).into_records();
    assert_eq!(
        Vec::from_iter(records.map(|record| record.unwrap()[0].to_owned())),
        [
            "a\\u{1b}[2J\\u{9b}\\u{202e}\\u{d}\nforged",
            "'=1+1",
            "' @SUM(A1)",
            "x\\u{27}); drop table hero;' --\",\\u{0}y",
            "007"
        ]
    );
    let kits = "select id, [on], weight, icon, note, tags ->> 0 as tag, grade from kit";
    assert_eq!(print("csv", kits).await.lines().nth(1), Some(r#"9,1,-1.5,"AAE=","","a","rare""#));
    let joined =
        "select a.id, b.id, b.at ->> 'x' as x, null as none from hero a, hero b where a.id = 2 and b.id = 1";
    assert_eq!(select(&cluster, joined).await, [json!({ "id:1": 2, "id:2": 1, "x": 105.0, "none": null })]);

    let path = cluster.folder().join("world.sqlite");
    std::fs::write(&path, "precious").unwrap();
    let write = ["sql", "--to", "world.sqlite", "--tables", "hero"];
    assert!(stderr_of_failure(cluster.cli(&write).await).contains("--replace"));
    assert_eq!(std::fs::read(&path).unwrap(), b"precious");
    stdout(cluster.cli(&[&write[..], &["--replace"]].concat()).await);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let file = rusqlite::Connection::open(&path).unwrap();
    let texts = |statement| {
        let mut query = file.prepare(statement).unwrap();
        Vec::<String>::from_iter(query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap))
    };
    assert_eq!(texts(statement), NAMES);
    assert_eq!(texts("select name from sqlite_schema"), ["hero"]);

    assert!(stderr_of_failure(cluster.cli(&["sql", "delete from hero"]).await).contains("only reads"));
    let stranger = cluster.cli(&["sql", statement, "--admin-token", "not the token of this cluster"]).await;
    assert!(stderr_of_failure(stranger).contains("token"));
}
