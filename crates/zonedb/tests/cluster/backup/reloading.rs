//! Loads that would repeat what the world has had, or end otherwise than they began.

use super::files::{bare, call, exported, give, publish};
use super::games::rows;
use super::{stderr_of_failure, stdout};
use crate::harness::{Cluster, eventually, take_turn};
use serde_json::{Value as Json, json};
use zonedb_model::Phase;
use zonedb_operator::JobFile;

const AUCTION: &str = "export const lot = table({ id: t.key() }), sale = table({ id: t.key() });
    export const end = handler({}, (ctx) => { ctx.insert(sale, {}); ctx.delete(lot, ctx.key); });
    export const offer = call(lot, {}, (ctx) => { ctx.insert(lot, { id: ctx.key }); ctx.setTimer(lot, ctx.key, end, 1); });";

/// Bug k-load-twice.
#[tokio::test(flavor = "multi_thread")]
async fn rows_without_keys_are_made_again_only_under_a_name_that_the_operator_gives() {
    let game = |more: &str| format!("export const rock = table({{ id: t.key(), n: t.u32(){more} }});");
    let rocks =
        |all: [u32; 2]| all.map(|n| json!({ "table": "rock", "row": { "n": n } }).to_string()).join("\n");
    let refuses = async |world: &Cluster, all| {
        let refusal = stderr_of_failure(give(world, &["load", "rocks (1).jsonl"], rocks(all)).await);
        assert!(refusal.contains("a job of another name"), "{refusal}");
    };
    let _turn = take_turn().await;
    let (old, new) = (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, &game(""), &[]).await);
    stdout(give(&old, &["load", "rocks.jsonl"], rocks([1, 2])).await);
    assert_eq!(stdout(old.cli(&["load", "rocks.jsonl"]).await), "Loaded 0 rows.\n");
    refuses(&old, [1, 2]).await;
    refuses(&old, [2, 1]).await;
    let later = game(", m: t.u32().default(1)");
    stdout(publish(&old, &later, &[]).await);
    stdout(publish(&old, &later.replace("(1)", "(2)"), &[]).await);
    refuses(&old, [1, 2]).await;
    stdout(give(&old, &["load", "other.jsonl"], rocks([1, 3])).await);
    stdout(old.cli(&["load", "rocks.jsonl", "--job", "again"]).await);
    assert_eq!(rows(&old, "rock").await.len(), 6);

    exported(&old, "rock.jsonl").await;
    // Bug cairn-2: the new world gives the table and its columns other ids.
    let later = format!("export const ant = table({{ id: t.key() }}); {later}");
    stdout(publish(&new, &later, &["--for-load"]).await);
    stdout(new.cli(&["load", old.folder().join("out/rock.jsonl").to_str().unwrap()]).await);
    stdout(publish(&new, &later, &[]).await);
    refuses(&new, [1, 2]).await;
    stdout(publish(&new, &later.replace("(1)", "(2)"), &[]).await);
    refuses(&new, [3, 1]).await;
}

/// Bug k-load-twice. The line is exported in a pause, and its timer fires after that.
#[tokio::test(flavor = "multi_thread")]
async fn a_line_of_the_worlds_own_past_does_not_fire_its_timer_again_unasked() {
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, AUCTION, &["--pause"]).await);
    call(&mut cluster, "offer").await;
    exported(&cluster, "lot.jsonl").await;
    stdout(publish(&cluster, AUCTION, &[]).await);
    let sales = async |count| (rows(&cluster, "sale").await.len() == count).then_some(());
    eventually("the sale", async || sales(1).await).await;
    // A later export would take the file's place.
    std::fs::copy(cluster.folder().join("out/lot.jsonl"), cluster.folder().join("lot.jsonl")).unwrap();
    assert!(stderr_of_failure(cluster.cli(&["load", "lot.jsonl"]).await).contains("may have fired"));
    stdout(cluster.cli(&["load", "lot.jsonl", "--fire-overdue"]).await);
    eventually("the second sale", async || sales(2).await).await;
}

/// Bug quill-6. The timer fires in the world that takes over.
#[tokio::test(flavor = "multi_thread")]
async fn a_line_of_a_moves_export_does_not_fire_its_timer_again_unasked() {
    let _turn = take_turn().await;
    let (mut old, new) = (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, AUCTION, &["--pause"]).await);
    call(&mut old, "offer").await;
    let line = exported(&old, "lot.jsonl").await;
    stdout(publish(&new, AUCTION, &["--for-load"]).await);
    let file = old.folder().join("out/lot.jsonl");
    stdout(new.cli(&["load", file.to_str().unwrap(), "--accounts", "keep"]).await);
    stdout(publish(&new, AUCTION, &[]).await);
    eventually("the sale", async || rows(&new, "sale").await.pop()).await;
    let refusal = stderr_of_failure(give(&new, &["load", "lost.jsonl"], line).await);
    assert!(refusal.contains("may have fired"), "{refusal}");
}

/// Bug cairn-2. The new world gives the owners' table, the struct's fields and the variants other ids.
#[tokio::test(flavor = "multi_thread")]
async fn rows_without_keys_are_known_after_renames_and_a_move() {
    let game = |table: &str, column: &str, (fields, variants): (&str, &str)| {
        format!(
            "export const chest = table({{ id: t.key() }});
             export const {table} = table({{ id: t.key(), at: t.owner(chest), {column}: t.u8(){},
               cut: t.struct({{ {fields} }}), hue: t.enum({variants}) }}){};",
            if column == "n" { "" } else { ".was('n')" },
            if table == "gem" { "" } else { ".was('gem')" },
        )
    };
    let gem = |table: &str, column: &str| {
        let at = json!({ "table": "chest", "key": 1 });
        json!({ "table": table, "row": { "at": at, column: 5, "cut": { "a": 1, "b": 2 }, "hue": "red" } })
    };
    // The space makes the file's bytes differ from the first one's.
    let refuses = async |world: &Cluster, line: Json| {
        let refusal = stderr_of_failure(give(world, &["load", "copy.jsonl"], format!(" {line}")).await);
        assert!(refusal.contains("a job of another name"), "{refusal}");
    };
    let (first, other) =
        (("a: t.u8(), b: t.u8()", "'red', 'blue'"), ("b: t.u8(), a: t.u8()", "'blue', 'red'"));
    let _turn = take_turn().await;
    let (old, new) = (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, &game("gem", "n", first), &[]).await);
    stdout(give(&old, &["load", "chests.jsonl"], json!({ "table": "chest", "row": { "id": 1 } })).await);
    stdout(give(&old, &["load", "gems.jsonl"], gem("gem", "n")).await);
    exported(&old, "chest.jsonl").await;
    stdout(publish(&old, &game("jewel", "carats", first), &[]).await);
    refuses(&old, gem("jewel", "carats")).await;

    let moved = |game: String| format!("export const ant = table({{ id: t.key() }}); {game}");
    stdout(publish(&new, &moved(game("gem", "n", other)), &["--for-load"]).await);
    stdout(new.cli(&["load", old.folder().join("out/chest.jsonl").to_str().unwrap()]).await);
    stdout(publish(&new, &moved(game("gem", "n", other)), &[]).await);
    refuses(&new, gem("gem", "n")).await;
    stdout(publish(&new, &moved(game("jewel", "n", other)), &[]).await);
    refuses(&new, gem("jewel", "n")).await;
}

/// Bug vellum-4. The last two loads have rows that are really new.
#[tokio::test(flavor = "multi_thread")]
async fn rows_without_keys_are_known_after_a_name_is_used_again_or_a_column_is_widened() {
    let game = |ore: &str, log: &str| {
        format!("export const ore = table({{ id: t.key(), {ore} }}), log = table({{ id: t.key(), {log} }});")
    };
    let cluster = Cluster::start(bare()).await;
    let load = async |file, table: &str, row: Json| {
        give(&cluster, &["load", file], json!({ "table": table, "row": row })).await
    };
    stdout(publish(&cluster, &game("size: t.u32()", "rings: t.list(t.u32())"), &[]).await);
    stdout(load("ore.jsonl", "ore", json!({ "size": 3 })).await);
    stdout(load("log.jsonl", "log", json!({ "rings": [3] })).await);
    let widened = "years: t.list(t.float()).was('rings')";
    stdout(publish(&cluster, &game("amount: t.u32().was('size')", widened), &[]).await);
    stdout(publish(&cluster, &game("amount: t.u32(), size: t.u32().default(0)", widened), &[]).await);
    load("ore-again.jsonl", "ore", json!({ "amount": 3 })).await;
    load("log-again.jsonl", "log", json!({ "years": [3] })).await;
    assert_eq!([rows(&cluster, "ore").await.len(), rows(&cluster, "log").await.len()], [1, 1]);
    stdout(load("more-ore.jsonl", "ore", json!({ "amount": 3, "size": 3 })).await);
    stdout(load("more-logs.jsonl", "log", json!({ "years": [3.5] })).await);
}

/// What is left of bug cairn-2.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the rock is made again")]
async fn rows_without_keys_are_known_after_a_rename_and_then_a_move() {
    let renamed = "export const stone = table({ id: t.key() }).was('rock');";
    let _turn = take_turn().await;
    let (old, new) = (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, "export const rock = table({ id: t.key() });", &[]).await);
    stdout(give(&old, &["load", "rocks.jsonl"], json!({ "table": "rock", "row": {} })).await);
    stdout(publish(&old, renamed, &[]).await);
    exported(&old, "stone.jsonl").await;
    stdout(publish(&new, renamed, &["--for-load"]).await);
    stdout(new.cli(&["load", old.folder().join("out/stone.jsonl").to_str().unwrap()]).await);
    stdout(publish(&new, renamed, &[]).await);
    give(&new, &["load", "stones.jsonl"], json!({ "table": "stone", "row": {} })).await;
    assert_eq!(rows(&new, "stone").await.len(), 1, "the rock is made again");
}

/// Bug shift-5. Each job is stopped before its first row.
#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_takes_a_new_default_only_if_the_operator_says_so() {
    let game = |unused: u32, left_out: &str| {
        format!(
            "export const inn = table({{ id: t.key(), beds: t.u32().default({unused}), stars: t.u32(){left_out} }});"
        )
    };
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, &game(1, ".default(2)"), &[]).await);
    let schema = &cluster.operator.latest_map().await.unwrap().game.schema;
    for (id, job) in [(1, "first"), (2, "second")] {
        let (row, file) = (json!({ "id": id, "beds": 9 }), JobFile::new("UTF-8", Vec::new()));
        let text = json!({ "table": "inn", "row": row }).to_string();
        std::fs::write(
            cluster.folder().join(job),
            std::io::read_to_string(file.reader(text.as_bytes())).unwrap(),
        )
        .unwrap();
        let row = zonedb_protocol::json::new_row(schema, "inn", row.as_object().unwrap().clone());
        let rows = [(1, row.map(Into::into))].into_iter();
        let load =
            cluster.operator.check_load_of(Some(job), Some(&file), Phase::Playing, rows).await.unwrap();
        cluster.operator.begin_load(&load).await.unwrap();
    }
    stdout(publish(&cluster, &game(7, ".default(2)"), &[]).await);
    stdout(cluster.cli(&["load", "first"]).await);
    stdout(publish(&cluster, &game(7, ".default(3)"), &[]).await);
    assert_eq!(stdout(cluster.cli(&["load", "first"]).await), "Loaded 0 rows.\n");
    assert!(
        stderr_of_failure(cluster.cli(&["load", "second"]).await).contains("the default of `inn.stars` has")
    );
    stdout(cluster.cli(&["load", "second", "--new-defaults"]).await);
    assert_eq!(Vec::from_iter(rows(&cluster, "inn").await.iter().map(|it| it["stars"].clone())), [2, 3]);
}
