//! "Undo a bad publish" of `docs/operating/restore.md`, step by step, for a version whose migration was the mistake.

use super::files::{bare, call};
use super::games::rows;
use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{Cluster, Shape, eventually, take_turn};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::process::Output;
use zonedb_model::Key;
use zonedb_script::Sources;

const GOOD: &str = r#"import { call, migrate, t, table } from "zonedb";
export const player = table({ id: t.key(), gold: t.u32(), title: t.string().default("") });
export const earn = call(player, {}, (ctx) => ctx.update(player, ctx.key, { gold: ctx.get(player, ctx.key).gold + 1 }));
"#;

/// It goes with a rename of `gold`, and spoils titles in a way that no migration can take back.
const BAD_MIGRATION: &str = "export const inCopper = migrate(player, (old) => ({ copper: old.gold * 100, title: old.title.slice(0, 4) }));";
const BAD_CALL: &str = "export const rest = call(player, {}, (ctx) => ctx.delete(player, ctx.key));";

const REPAIRS: &str = r#"export const inGold = migrate(player, (old) => ({ copper: old.copper / 100 }));
export const retitle = call(player, { id: t.key(), title: t.string() }, (ctx, { title }) => ctx.update(player, ctx.key, { title }))
  .addressedTo("id").requires("gm");"#;

async fn give(cluster: &Cluster, command: &[&str], text: &str) -> Output {
    std::fs::write(cluster.folder().join(command[1]), text).unwrap();
    cluster.cli(command).await
}

async fn publish(cluster: &Cluster, source: &str) -> Output {
    give(cluster, &["publish", "index.ts"], source).await
}

/// Bug season-15. The bad version has added a table of owners and a room, and has used both.
#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_places_name_is_given_up_once_an_exported_world_has_no_row_there() {
    let game = |more: &str, room: &str, owner: &str| {
        format!(
            "import {{ call, onEvict, room, t, table }} from 'zonedb';
             export const player = table({{ id: t.key() }}); {more}
             export const hero = table({{ id: t.key(), at: t.position(){room} }});
             export const item = table({{ id: t.key(), at: t.owner(hero{owner}) }});
             export const put = call(player, {{}}, (ctx) => {{ ctx.insert(item, {{ at: {{ owner: 1, table: hero }} }}); }});"
        )
    };
    let good = game("", "", "").replace(", table: hero", "");
    let added = "export const bank = table({ id: t.key() }), cave = room({ id: t.key() }).size(9, 9);
        export const fill = call(player, {}, (ctx) => {
          ctx.insert(bank, { id: 1 });
          ctx.insert(cave, { id: 1 });
          ctx.insert(hero, { id: 1, at: { x: 1, y: 1, in: 1 } });
          ctx.insert(item, { id: 1, at: { owner: 1, table: bank } });
        });
        export const withdraw = call(player, {}, (ctx) => ctx.update(item, 1, { at: { owner: 1, table: hero } }));
        export const leave = call(player, {}, (ctx) => ctx.update(hero, 1, { at: ctx.zone.centre }));";
    let bad = game(added, ".orIn(cave)", ", bank");
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, &good).await);
    let undo =
        async |cluster: &Cluster| give(cluster, &["publish", "index.ts", "--drop", "bank,cave"], &good).await;
    let stand_still = async |cluster: &Cluster| {
        stdout(give(cluster, &["publish", "index.ts", "--pause"], &bad).await);
        stdout(cluster.cli(&["export", "out"]).await);
    };
    for (step, refusal) in [("fill", "owned by a `bank`"), ("withdraw", "in a `cave`")] {
        stdout(publish(&cluster, &bad).await);
        call(&mut cluster, step).await;
        stand_still(&cluster).await;
        let said = stderr_of_failure(undo(&cluster).await);
        assert!(said.contains(refusal), "{said}");
    }
    stdout(publish(&cluster, &bad).await);
    call(&mut cluster, "leave").await;
    assert!(stderr_of_failure(undo(&cluster).await).contains("--pause"));
    stand_still(&cluster).await;
    stdout(undo(&cluster).await);
    call(&mut cluster, "put").await;
    assert_eq!((rows(&cluster, "hero").await.len(), rows(&cluster, "item").await.len()), (1, 2));
}

/// Bug vellum-3. The bad version has renamed `item` and added `bank`, and `--drop` also names the table that is renamed back.
#[tokio::test(flavor = "multi_thread")]
async fn rows_keep_their_owner_although_a_drop_has_their_tables_former_name() {
    let head = "import { call, t, table } from 'zonedb'; export const player = table({ id: t.key() });";
    let bad = format!(
        "{head} export const bank = table({{ id: t.key() }});
         export const thing = table({{ id: t.key(), at: t.owner(player, bank) }});
         export const fill = call(player, {{}}, (ctx) => {{
           ctx.insert(bank, {{ id: 1 }});
           ctx.insert(thing, {{ id: 1, at: {{ owner: 1, table: bank }} }});
         }});"
    );
    let good =
        format!("{head} export const item = table({{ id: t.key(), at: t.owner(player) }}).was('thing');");
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, &bad).await);
    call(&mut cluster, "fill").await;
    stdout(give(&cluster, &["publish", "index.ts", "--pause"], &bad).await);
    stdout(cluster.cli(&["export", "out"]).await);
    let said =
        stderr_of_failure(give(&cluster, &["publish", "index.ts", "--drop", "bank,thing"], &good).await);
    assert!(said.contains("owned by a `bank`"), "{said}");
}

/// The players' lines, by key.
async fn export(cluster: &Cluster, name: &str, flags: &[&str]) -> BTreeMap<u64, Json> {
    stdout(cluster.cli(&[&["export", name], flags].concat()).await);
    let text = std::fs::read_to_string(cluster.folder().join(name).join("player.jsonl")).unwrap();
    let lines = text.lines().map(|line| serde_json::from_str::<Json>(line).unwrap());
    lines.map(|line| (line["row"]["id"].as_u64().unwrap(), line)).collect()
}

async fn play(cluster: &Cluster, key: u64, call: &str) {
    let client = cluster.client(Key(key)).await;
    eventually(call, async || client.call(call, json!({})).await.ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn undoing_a_bad_migration_loses_no_row_no_value_and_no_play() {
    let renamed = GOOD.replace("gold", "copper").replace("t.u32()", "t.u32().was('gold')");
    let bad = renamed.replace("+ 1 ", "+ 100 ") + BAD_MIGRATION + BAD_CALL;
    let corrected = renamed.clone() + BAD_MIGRATION + REPAIRS;
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&Sources::single(GOOD), None).unwrap());
    let (live, store) =
        (Cluster::start_out_of_turn(Shape { game, ..Shape::default() }).await, Store::in_folder());
    let titles = [(1, "Duke"), (2, "Baroness"), (3, "Margrave")];
    let line = |(id, title)| {
        json!({ "table": "player", "row": { "id": id, "gold": 7, "title": title } }).to_string()
    };
    stdout(give(&live, &["load", "players.jsonl"], &titles.map(line).join("\n")).await);
    let mut agent = store.agent(&live);
    agent.start();
    play(&live, 3, "earn").await;
    backed_up_past(&live, now()).await;
    stdout(publish(&live, &bad).await);
    play(&live, 1, "earn").await;
    play(&live, 3, "rest").await;

    // Step 1.
    let refusal = stderr_of_failure(publish(&live, GOOD).await);
    assert!(refusal.contains("`player.copper` is gone"), "{refusal}");
    stdout(publish(&live, &corrected).await);
    play(&live, 2, "earn").await;
    backed_up_past(&live, now()).await;

    // Step 2.
    let commands = stdout(live.cli(&["commands"]).await);
    let versions = commands.lines().filter_map(|line| Some(line.split_once("  publish  version ")?.1));
    let before_publish = format!("--before-publish={}", versions.rev().nth(1).unwrap());

    // Step 3.
    let before = export(&live, "before", &["--from", &store.location, &before_publish]).await;
    let after = export(&live, "after", &[]).await;
    let deleted = Vec::from_iter(before.keys().filter(|key| !after.contains_key(key)));

    // Step 4.
    let lines = |export: &BTreeMap<u64, Json>| {
        Vec::from_iter(deleted.iter().map(|key| export[key].to_string())).join("\n")
    };
    let refusal = stderr_of_failure(give(&live, &["load", "deleted.jsonl"], &lines(&before)).await);
    assert!(refusal.contains("without the migration"), "{refusal}");
    let (staging, _) = store.restore(Shape::default(), &["--copy", &before_publish]).await;
    let refusal = stderr_of_failure(publish(&staging, &corrected).await);
    assert!(refusal.contains("publish them one after the other"), "{refusal}");
    stdout(publish(&staging, &(renamed + BAD_MIGRATION)).await);
    stdout(publish(&staging, &corrected).await);
    stdout(give(&live, &["load", "deleted.jsonl"], &lines(&export(&staging, "out", &[]).await)).await);
    let loaded = export(&live, "loaded", &[]).await;
    for key in before.keys().filter(|key| before[key]["row"]["title"] != loaded[key]["row"]["title"]) {
        let args = json!({ "id": key, "title": before[key]["row"]["title"] }).to_string();
        let repair = async || live.cli(&["call", "retitle", &args, "--as=ops", "--role=gm"]).await;
        eventually("the repair", async || repair().await.status.success().then_some(())).await;
    }

    assert_eq!(
        rows(&live, "player").await,
        titles.map(|(id, title)| json!({ "id": id, "copper": 8, "title": title }))
    );
}
