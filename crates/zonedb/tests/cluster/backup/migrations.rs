//! A migration on real processes, while rows cross borders, a writer is killed, and the world is restored.

use super::games::rows;
use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{ADMIN_TOKEN, Cluster, Shape, eventually, patiently, take_turn};
use serde_json::{Value as Json, json};
use std::process::{Output, Stdio};
use tokio::io::{AsyncBufReadExt, BufReader};
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

/// Each of the 2,000 mobs changes zones every two seconds, and carries a coin that no run writes.
const FIRST: &str = r#"import { call, everyRow, migrate, onZoneStart, t, table } from "zonedb";
export const mob = table({ id: t.key(), at: t.position(), name: t.string(), xp: t.u32(), rank: t.string() });
export const coin = table({ id: t.key(), at: t.owner(mob), worth: t.u32().default(1) });
export const purse = table({ id: t.key(), calls: t.u32() });
export const spawn = onZoneStart((ctx) => {
  for (let count = 0; count < 500; count++) {
    const owner = ctx.insert(mob, { at: ctx.zone.centre, name: "Grey Wolf", xp: 5, rank: count ? "3" : "three" });
    ctx.insert(coin, { at: { owner } });
  }
});
export const roam = everyRow(mob, 2000, (ctx, { id, at }) => ctx.update(mob, id, { at: { x: at.y, y: 200 - at.x } }));
export const tally = call(purse, {}, (ctx) => {
  const calls = (ctx.get(purse, ctx.key) ?? ctx.get(purse, ctx.insert(purse, { id: ctx.key, calls: 0 }))).calls + 1;
  ctx.update(purse, ctx.key, { calls });
  return calls;
});
"#;

/// Renames the table and a column, widens one, retypes one, and splits one that it drops.
async fn publish(cluster: &Cluster, rank: &str, flags: &[&str]) -> Output {
    let columns = r#"first: t.string().default(""), last: t.string().default(""), fame: t.float().was("xp"),
        rank: t.u8().default(0) }).was("mob");"#;
    let migrations = format!(
        r#"export const split = migrate(beast, (old) => {{
          const [first, last] = old.name.split(" ");
          return {{ first, last, fame: old.xp + 0.5, rank: {rank} }};
        }});
        export const inflate = migrate(coin, (old) => ({{ worth: old.worth * 10 }}));"#
    );
    let source =
        FIRST.replace("mob", "beast").replace("name: t.string(), xp: t.u32(), rank: t.string() });", columns);
    std::fs::write(
        cluster.folder().join("index.ts"),
        source + if rank.is_empty() { "" } else { &migrations },
    )
    .unwrap();
    cluster.cli(&[&["publish"], flags].concat()).await
}

/// Waits until every row has been tried, and so many have failed.
async fn until_failed(cluster: &Cluster, count: u64) {
    let is_over = async || {
        let status =
            cluster.operator.status().await.ok().filter(|it| it.uncounted_in_migrations().is_empty())?;
        let left = status.migrations().iter().fold((0, 0), |sum, it| (sum.0 + it.waiting, sum.1 + it.failed));
        (left == (0, count)).then_some(())
    };
    eventually("the migration", is_over).await;
}

async fn assert_migrated_once(cluster: &Cluster) {
    until_failed(cluster, 0).await;
    let (beasts, coins) = (rows(cluster, "beast").await, rows(cluster, "coin").await);
    let values = |row: &Json| json!([row["first"], row["last"], row["fame"], row["rank"]]);
    assert_eq!(Vec::from_iter(beasts.iter().map(values)), vec![json!(["Grey", "Wolf", 5.5, 3]); 2000]);
    assert_eq!(Vec::from_iter(coins.iter().map(|row| row["worth"].as_u64())), [Some(10); 2000]);
    // An export would have migrated any row that was missed.
    let map = cluster.operator.latest_map().await.unwrap();
    for shard in map.shards() {
        let is_behind = |row: &zonedb_model::Row| {
            map.game.schema.evolution(row.id.table()).is_some_and(|it| it.is_behind(&row.cells))
        };
        eventually("the stored rows", async || {
            (!cluster.rows(shard).await.iter().any(is_behind)).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_is_missed_or_migrated_twice_through_crossings_a_failover_and_a_restore() {
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&Sources::single(FIRST), None).unwrap());
    let (mut old, store) =
        (Cluster::start_out_of_turn(Shape { game, ..Shape::default() }).await, Store::in_folder());
    eventually("the mobs", async || (rows(&old, "coin").await.len() == 2000).then_some(())).await;
    let mut agent = store.agent(&old);
    agent.start();
    let client = old.client(Key(1)).await;
    let calling = tokio::spawn(async move {
        let mut last = 0;
        loop {
            if let Ok(done) = client.call("tally", json!({})).await {
                assert!(std::mem::replace(&mut last, done.value.as_int().unwrap()) < last);
            }
        }
    });

    let faulty = "Number(old.rank)";
    assert!(stderr_of_failure(publish(&old, faulty, &[]).await).contains("--drop beast.name"));
    stdout(publish(&old, faulty, &["--drop", "beast.name"]).await);
    let writer = old.writer(ShardId(0)).await;
    old.nodes[writer].kill();
    old.nodes[writer].start();
    until_failed(&old, 4).await;
    let says_so = async || {
        let status = old.cli(&["status", "--check"]).await;
        let text = String::from_utf8([status.stdout, status.stderr].concat()).unwrap();
        let parts = [
            "beast: 0 rows to go, 4 failed",
            "`rank` of `beast` must be",
            "4 rows of `beast` cannot be migrated",
        ];
        parts.iter().all(|part| text.contains(part)).then_some(())
    };
    eventually("the status to show the failures", says_so).await;
    assert!(stderr_of_failure(publish(&old, "", &[]).await).contains("may still need the migration"));
    assert!(stderr_of_failure(old.cli(&["export", "partial"]).await).contains("lacks 4 rows"));
    // Bug tools-6.
    stdout(old.cli(&["export", "partial", "--tables", "purse"]).await);
    let kept = std::fs::read_to_string(old.folder().join("partial/unmigrated.ndjson")).unwrap();
    assert_eq!(kept.matches(r#""rank":"three""#).count(), 4);
    backed_up_past(&old, now()).await;
    agent.kill();

    let corrected = "Number(old.rank) || 3";
    stdout(publish(&old, corrected, &[]).await);
    assert_migrated_once(&old).await;
    calling.abort();
    assert!(calling.await.unwrap_err().is_cancelled());
    drop(old);

    let (new, _) = store.restore(Shape::default(), &[]).await;
    until_failed(&new, 4).await;
    stdout(publish(&new, corrected, &[]).await);
    assert_migrated_once(&new).await;
}

/// `full` has 63 columns, so each publish gives the dropped column's id to the new one. In `small` no column has the mark.
#[tokio::test(flavor = "multi_thread")]
async fn revised_tables_can_be_loaded_and_a_followed_log_names_their_columns() {
    let source = |round: u64| {
        format!(
            r#"import {{ t, table }} from "zonedb";
            const padding = Object.fromEntries(Array.from({{ length: 62 }}, (_, n) => [`c${{n}}`, t.u8().optional()]));
            export const full = table({{ id: t.key(), v{round}: t.u8().default(0), ...padding }});
            export const small = table({{ id: t.key(), v{round}: t.u8().default(0) }});"#
        )
    };
    let game = Some(zonedb_script::compile(&Sources::single(&source(0)), None).unwrap());
    let cluster = Cluster::start(Shape { game, ..Shape::default() }).await;
    let mut follower = tokio::process::Command::from(crate::harness::zonedb())
        .args(["log", "--follow", "--join", &cluster.join(), "--admin-token", ADMIN_TOKEN])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for round in 1..=3 {
        std::fs::write(cluster.folder().join("index.ts"), source(round)).unwrap();
        stdout(cluster.cli(&["publish", "--drop", &format!("full.v{0},small.v{0}", round - 1)]).await);
        let (column, file) = (format!("v{round}"), format!("{round}.jsonl"));
        let row = |table| format!("{}\n", json!({ "table": table, "row": { "id": round, &column: 7 } }));
        std::fs::write(cluster.folder().join(&file), ["full", "small"].map(row).concat()).unwrap();
        stdout(cluster.cli(&["load", &file]).await);
        let mut line = String::new();
        while !line.contains(r#""kind":"load""#) {
            line = patiently("a line", lines.next_line()).await.unwrap().unwrap();
        }
        assert_eq!(line.matches(&format!(r#""{column}":7"#)).count(), 2, "{line}");
    }
}

/// Follows "Undo a bad publish" in `docs/operating/restore.md`, for a bad version that has also changed a unit.
#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_bad_publish_deleted_come_back_only_with_its_migration() {
    let first = r#"import { call, migrate, shared, t, table } from "zonedb";
        export const player = table({ id: t.key(), gold: t.u32() });
        export const price = shared({ id: t.key(), gold: t.u32() });"#;
    let good = format!(
        "{first} export const inCopper = migrate(player, (old) => ({{ gold: old.gold * 100 }}));
        export const pricesInCopper = migrate(price, (old) => ({{ gold: old.gold * 100 }}));"
    );
    let bad = format!("{good} export const rest = call(player, {{}}, (ctx) => ctx.delete(player, ctx.key));");
    let give = async |cluster: &Cluster, command: &[&str], text: &str| {
        std::fs::write(cluster.folder().join(command[1]), text).unwrap();
        cluster.cli(command).await
    };
    let export = async |cluster: &Cluster| {
        stdout(cluster.cli(&["export", "out"]).await);
        let read = |name| std::fs::read_to_string(cluster.folder().join("out").join(name)).unwrap();
        (read("player.jsonl").lines().next().unwrap().to_owned(), read("shared-tables.json"))
    };
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&Sources::single(first), None).unwrap());
    let (live, store) =
        (Cluster::start_out_of_turn(Shape { game, ..Shape::default() }).await, Store::in_folder());
    let line = |id| format!("{}\n", json!({ "table": "player", "row": { "id": id, "gold": 7 } }));
    stdout(give(&live, &["load", "players.jsonl"], &[1, 2].map(line).concat()).await);
    stdout(give(&live, &["share", "prices.json"], r#"{ "price": [{ "id": 1, "gold": 3 }] }"#).await);
    let (old_line, old_prices) = export(&live).await;
    let mut agent = store.agent(&live);
    agent.start();
    backed_up_past(&live, now()).await;
    stdout(give(&live, &["publish", "index.ts"], &bad).await);
    let (version, client) =
        (live.operator.latest_map().await.unwrap().game_version, live.client(Key(1)).await);
    eventually("the bad call", async || client.call("rest", json!({})).await.ok()).await;
    stdout(give(&live, &["publish", "index.ts"], &good).await);
    backed_up_past(&live, now()).await;

    let refusal = stderr_of_failure(give(&live, &["load", "deleted.jsonl"], &old_line).await);
    assert!(refusal.contains("without the migration `inCopper`"), "{refusal}");
    let refusal = stderr_of_failure(give(&live, &["share", "prices.json"], &old_prices).await);
    assert!(refusal.contains("without the migration `pricesInCopper`"), "{refusal}");

    let (staging, _) =
        store.restore(Shape::default(), &["--copy", "--before-publish", &version.to_string()]).await;
    let refusal = stderr_of_failure(give(&staging, &["load", "later.jsonl"], &export(&live).await.0).await);
    assert!(refusal.contains("`inCopper`, which this world has not had"), "{refusal}");
    stdout(give(&staging, &["publish", "index.ts"], &good).await);
    let (new_line, new_prices) = export(&staging).await;
    stdout(give(&live, &["load", "deleted.jsonl"], &new_line).await);
    stdout(give(&live, &["share", "prices.json"], &new_prices).await);

    let mut converted: Json = serde_json::from_str(&old_line).unwrap();
    converted["row"] = json!({ "id": 3, "gold": 700 });
    stdout(
        give(&live, &["load", "own.jsonl", "--ignore-migrations", "inCopper"], &converted.to_string()).await,
    );
    assert_eq!(rows(&live, "player").await, [1, 2, 3].map(|id| json!({ "id": id, "gold": 700 })));
    assert_eq!(rows(&live, "price").await, [json!({ "id": 1, "gold": 300 })]);
}

/// Bug logics-7.
#[tokio::test(flavor = "multi_thread")]
async fn an_exported_value_is_not_loaded_into_a_column_that_has_taken_its_columns_name() {
    let source = |columns: &str| {
        format!(
            "import {{ t, table }} from 'zonedb'; export const player = table({{ id: t.key(), {columns} }});"
        )
    };
    let game =
        Some(zonedb_script::compile(&Sources::single(&source("gold: t.u32().default(0)")), None).unwrap());
    let cluster = Cluster::start(Shape { game, ..Shape::default() }).await;
    let write = |name, text: String| std::fs::write(cluster.folder().join(name), text).unwrap();
    write("first.jsonl", json!({ "table": "player", "row": { "id": 1, "gold": 5000 } }).to_string());
    stdout(cluster.cli(&["load", "first.jsonl"]).await);
    stdout(cluster.cli(&["export", "before"]).await);
    for columns in
        ["copper: t.u32().default(0).was('gold')", "copper: t.u32().default(0), gold: t.u32().default(0)"]
    {
        write("index.ts", source(columns));
        stdout(cluster.cli(&["publish"]).await);
    }
    let mut line: Json =
        serde_json::from_slice(&std::fs::read(cluster.folder().join("before/player.jsonl")).unwrap())
            .unwrap();
    line["row"]["id"] = json!(2);
    write("twin.jsonl", line.to_string());
    cluster.cli(&["load", "twin.jsonl"]).await;
    assert!(rows(&cluster, "player").await.iter().all(|row| row["gold"] == 0), "copper was loaded as gold");
}
