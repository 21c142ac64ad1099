//! What the commands read and print once publishes have changed the game.

use super::games::rows;
use super::{stderr_of_failure, stdout};
use crate::harness::{Cluster, Shape, eventually, take_turn};
use serde_json::{Value as Json, json};
use std::process::Output;
use zonedb_model::{Grid, Key, ShardId};

const IMPORTS: &str =
    "import { call, everyZone, handler, migrate, onZoneStart, shared, t, table } from 'zonedb';";

pub fn bare() -> Shape {
    Shape { nodes: 1, replicas: 1, gateways: 0, game: None, ..Shape::default() }
}

/// Writes the file that the command's second word names, and runs the command.
pub async fn give(cluster: &Cluster, command: &[&str], text: impl ToString) -> Output {
    std::fs::write(cluster.folder().join(command[1]), text.to_string()).unwrap();
    cluster.cli(command).await
}

pub async fn publish(cluster: &Cluster, source: &str, flags: &[&str]) -> Output {
    give(cluster, &[&["publish", "index.ts"], flags].concat(), format!("{IMPORTS}{source}")).await
}

pub async fn exported(cluster: &Cluster, file: &str) -> String {
    stdout(cluster.cli(&["export", "out"]).await);
    std::fs::read_to_string(cluster.folder().join("out").join(file)).unwrap()
}

pub async fn call(cluster: &mut Cluster, name: &str) {
    if cluster.gateways.is_empty() {
        cluster.add_gateway().start();
        cluster.wait_ready().await;
    }
    let client = cluster.client(Key(1)).await;
    eventually("the call", async || client.schema().call_named(name).map(drop)).await;
    client.call(name, json!({})).await.unwrap();
}

/// Bug logics-7. Each history is a list of games, each with what it drops.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_refused_just_if_a_name_in_it_has_since_got_another_meaning() {
    let first = "export const ware = shared({ id: t.key(), gold: N });";
    let renamed = "export const ware = shared({ id: t.key(), copper: N.was('gold') });";
    let other = "export const goods = shared({ id: t.key(), gold: N })";
    let _turn = take_turn().await;
    for (history, tag) in [
        ([(renamed, ""), (&first.replace("gold", "copper: N, gold"), "")], Some("gold#2")),
        ([(renamed, ""), (&first.replace("N", "N.was('copper')"), "")], None),
        ([(&first.replace("gold: N", ""), "ware.gold"), (first, "")], Some("gold#2")),
        ([(other, "ware"), (&format!("{other}; {first}"), "")], Some("table#2")),
        ([(&format!("{other}.was('ware')"), ""), (&format!("{other}; {first}"), "")], Some("table#1")),
    ] {
        let (cluster, mut files) = (Cluster::start_out_of_turn(bare()).await, Vec::new());
        for (source, dropped) in [(first, "")].into_iter().chain(history) {
            let flags = if dropped.is_empty() { &[][..] } else { &["--drop", dropped] };
            stdout(publish(&cluster, &source.replace('N', "t.u32().default(0)"), flags).await);
            if files.is_empty() {
                stdout(
                    give(&cluster, &["share", "a.json"], json!({ "ware": [{ "id": 1, "gold": 5 }] })).await,
                );
            }
            files.push(exported(&cluster, "shared-tables.json").await);
        }
        stdout(give(&cluster, &["share", "a.json"], &files[2]).await);
        if tag.is_some() {
            stdout(give(&cluster, &["share", "a.json"], &files[1]).await);
        }
        let output = give(&cluster, &["share", "a.json"], &files[0]).await;
        match tag {
            Some(tag) => assert!(stderr_of_failure(output.clone()).contains(tag), "{output:?}"),
            None => _ = stdout(output),
        }
    }
}

/// Bugs backups-6 and tools-4.
#[tokio::test(flavor = "multi_thread")]
async fn a_world_with_a_past_and_a_start_hook_moves_unchanged_to_a_larger_grid() {
    let game = |field: &str, number: &str, columns: &str| {
        format!(
            "const Slot = t.struct({{ item: t.u16(), {field} }});
            const Mark = t.enum({{ blank: {{}}, rune: {{ power: t.u8(), {field} }} }});
            export const chest = table({{
              id: t.key(), at: t.position(), slots: t.list(Slot), marks: t.list(Mark), counts: t.list({number}), {columns}
            }});
            export const weed = table({{ id: t.key() }});
            const many = (length, one) => Array.from({{ length }}, () => one);
            export const start = onZoneStart((ctx) => void ctx.insert(chest, {{
              at: ctx.zone.centre, slots: many(1000, {{ item: 1 }}), marks: many(1000, {{ kind: 'rune', power: 1 }}),
              counts: many(9000, 1),
            }}));
            export const grow = everyZone(100, (ctx) => void (ctx.all(weed).length || ctx.insert(weed, {{}})));"
        )
    };
    let field = format!("origin: t.string().default('{}')", "a".repeat(80));
    let last = game(&field, "t.float()", "copper: t.u32().default(2), gold: t.u32().default(3)");
    let _turn = take_turn().await;
    let old = Cluster::start_out_of_turn(bare()).await;
    stdout(publish(&old, &game("", "t.u8()", "gold: t.u32().default(1)"), &[]).await);
    eventually("every zone to start", async || (rows(&old, "weed").await.len() == 4).then_some(())).await;
    stdout(publish(&old, &game(&field, "t.float()", "copper: t.u32().default(1).was('gold')"), &[]).await);
    stdout(publish(&old, &last, &[]).await);
    assert!(stderr_of_failure(publish(&old, &last, &["--for-load"]).await).contains("has had no game"));

    let new =
        Cluster::start_out_of_turn(Shape { grid: Grid { columns: 3, ..old.shape.grid }, ..bare() }).await;
    stdout(publish(&new, &last, &["--for-load"]).await);
    for file in ["chest.jsonl", "weed.jsonl"] {
        stdout(give(&new, &["load", file, "--ignore-spent"], exported(&old, file).await).await);
    }
    assert_eq!(rows(&new, "weed").await, rows(&old, "weed").await);
    stdout(publish(&new, &last, &[]).await);
    eventually("the ticks to run", async || (rows(&new, "weed").await.len() == 6).then_some(())).await;
    assert!(rows(&new, "chest").await == rows(&old, "chest").await);
}

/// Bug crew-3. `pay` has had its turn in the old world. `visit` comes after it, and shows that the new writer runs ticks.
#[tokio::test(flavor = "multi_thread")]
async fn a_moved_world_repeats_no_ticks_period_after_a_restart() {
    let game = "const YEAR = 365 * 86400000;
        export const player = table({ id: t.key(), seen: t.float().default(0) });
        export const payout = table({ id: t.key(), year: t.u32() });
        const payOut = (ctx) => void ctx.insert(payout, { year: Math.floor(ctx.now / YEAR) });
        export const pay = everyRow(player, YEAR, payOut), payZone = everyZone(YEAR, payOut);
        export const visit = everyRow(player, 200, (ctx, { id }) => ctx.update(player, id, { seen: ctx.now }));";
    let game = format!("import {{ everyRow }} from 'zonedb'; {game}");
    let mut cluster = Cluster::start(bare()).await;
    let year = super::now().0 / (365 * 86_400_000_000);
    stdout(publish(&cluster, &game, &["--for-load"]).await);
    stdout(give(&cluster, &["load", "player.csv"], "id\n1\n").await);
    stdout(publish(&cluster, &game, &[]).await);
    cluster.nodes[0].kill();
    let killed_ms = (super::now().0 / 1000) as f64;
    cluster.nodes[0].start();
    cluster.wait_ready().await;
    let has_ticked = async || (rows(&cluster, "player").await[0]["seen"].as_f64()? > killed_ms).then_some(());
    eventually("a tick", has_ticked).await;
    assert!(rows(&cluster, "payout").await.iter().all(|it| it["year"] != year), "it has paid again");
}

/// Bug crew-5.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_warns_of_players_who_are_owed_their_disconnect_hook() {
    let game = "import { onConnect, onDisconnect } from 'zonedb';
        export const player = table({ id: t.key() });
        export const came = onConnect(player, (ctx) => void ctx.insert(player, { id: ctx.key }));
        export const went = onDisconnect(player, (ctx) => ctx.delete(player, ctx.key));";
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, game, &[]).await);
    cluster.add_gateway().start();
    cluster.wait_ready().await;
    let warnings = async || String::from_utf8(cluster.cli(&["export", "out"]).await.stderr).unwrap();
    assert!(!warnings().await.contains("online"));
    let _client = cluster.client(Key(1)).await;
    eventually("the hook", async || rows(&cluster, "player").await.pop()).await;
    assert!(warnings().await.contains("1 players were online"));
}

/// Bug crew-5. Player 1 is online at the export, and the hook needs a table that is loaded later.
#[tokio::test(flavor = "multi_thread")]
async fn a_moved_world_sees_off_the_players_who_were_online_once_it_is_published() {
    let game = "import { onConnect, onDisconnect } from 'zonedb';
        export const player = table({ id: t.key(), at: t.position(), hooks: t.string().default('') });
        export const sign = shared({ id: t.key(), text: t.string() });
        const note = (ctx, text) => void ctx.update(player, ctx.key, { hooks: ctx.get(player, ctx.key).hooks + text });
        export const came = onConnect(player, (ctx) => note(ctx, '+'));
        export const went = onDisconnect(player, (ctx) => note(ctx, ctx.get(sign, 1)?.text ?? 'early'));";
    let hooks = async |world: &Cluster| {
        Vec::from_iter(rows(world, "player").await.iter().map(|it| it["hooks"].as_str().unwrap().to_owned()))
    };
    let _turn = take_turn().await;
    let mut old = Cluster::start_out_of_turn(bare()).await;
    stdout(publish(&old, game, &[]).await);
    stdout(give(&old, &["load", "player.csv"], "id,at.x,at.y\n1,5,5\n2,5,5\n3,105,105\n").await);
    old.add_gateway().start();
    old.wait_ready().await;
    let _clients = (old.client(Key(1)).await, old.client(Key(3)).await);
    eventually("the connect hooks", async || (hooks(&old).await == ["+", "", "+"]).then_some(())).await;
    let players = exported(&old, "player.jsonl").await;

    let (mut moved, live) =
        (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    for (world, flags) in [(&moved, &["--for-load"][..]), (&live, &[])] {
        stdout(publish(world, game, flags).await);
        stdout(give(world, &["load", "player.jsonl", "--ignore-spent"], &players).await);
    }
    moved.nodes[0].terminate().await;
    moved.nodes[0].start();
    moved.wait_ready().await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    stdout(give(&moved, &["share", "sign.csv"], "id,text\n1,-\n").await);
    stdout(publish(&moved, game, &[]).await);
    eventually("the disconnect hooks", async || (hooks(&moved).await == ["+-", "", "+-"]).then_some(()))
        .await;
    assert_eq!(hooks(&live).await, ["+", "", "+"], "a world in play has seen its players off already");
}

/// Bug crew-5. The game is published when only the first player has been loaded.
#[tokio::test(flavor = "multi_thread")]
async fn a_moved_world_sees_off_a_player_who_is_loaded_after_its_publish() {
    let game = "import { onDisconnect } from 'zonedb';
        export const player = table({ id: t.key(), at: t.position(), left: t.bool().default(false) });
        export const went = onDisconnect(player, (ctx) => void ctx.update(player, ctx.key, { left: true }));";
    let _turn = take_turn().await;
    let (mut old, moved) =
        (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, game, &[]).await);
    stdout(give(&old, &["load", "player.csv"], "id,at.x,at.y\n1,5,5\n2,5,5\n").await);
    old.add_gateway().start();
    old.wait_ready().await;
    let _clients = (old.client(Key(1)).await, old.client(Key(2)).await);
    let players = eventually("both players to be online", async || {
        Some(exported(&old, "player.jsonl").await).filter(|lines| lines.matches("online").count() == 2)
    })
    .await;
    let (early, late) = players.split_once('\n').unwrap();

    stdout(publish(&moved, game, &["--for-load"]).await);
    stdout(give(&moved, &["load", "early.jsonl", "--ignore-spent"], early).await);
    stdout(publish(&moved, game, &[]).await);
    assert!(stderr_of_failure(give(&moved, &["load", "late.jsonl"], late).await).contains("--pause"));
    stdout(moved.cli(&["load", "early.jsonl"]).await);
    stdout(publish(&moved, game, &["--pause"]).await);
    stdout(moved.cli(&["load", "late.jsonl"]).await);
    stdout(publish(&moved, game, &[]).await);
    let seen_off = async || rows(&moved, "player").await.iter().filter(|it| it["left"] == true).count();
    eventually("both hooks", async || (seen_off().await == 2).then_some(())).await;
}

/// Bugs backups-11 and leads-25.
#[tokio::test(flavor = "multi_thread")]
async fn a_sheet_may_leave_out_an_owned_rows_key_and_a_string_that_has_lost_its_default() {
    let game = "export const chest = table({ id: t.key(), at: t.position() });
        export const item = table({ id: t.key(), at: t.owner(chest), lore: t.string() });";
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, &game.replace("t.string()", "t.string().default('none')"), &[]).await);
    stdout(publish(&cluster, game, &[]).await);
    stdout(give(&cluster, &["load", "chest.csv"], "id,at.x,at.y\n7,5,5\n8,105,105\n").await);
    stdout(give(&cluster, &["load", "item.csv"], "id,at.table,at.key,lore\n,chest,7,\n,chest,8,\n").await);
    for zone in [0, 3] {
        eventually("the item", async || (cluster.rows(ShardId(zone)).await.len() == 2).then_some(())).await;
    }
    assert_eq!(Vec::from_iter(rows(&cluster, "item").await.iter().map(|it| &it["lore"])), ["", ""]);
}

/// Bug backups-1. The lines are as release 0.3 exports them from a staging copy of the world.
#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_export_of_a_copy_is_never_joined_with_the_worlds_own_rows() {
    let cluster = Cluster::start(bare()).await;
    let game = "export const tree = table({ id: t.key(), at: t.position(), of: t.key().optional() });";
    stdout(publish(&cluster, game, &[]).await);
    let (ancestor, at) = (cluster.operator.map().await.unwrap().world.history, json!({ "x": 5, "y": 5 }));
    let theirs = |id: Key, of: Key| {
        let row = json!({ "id": id, "at": at, "of": of });
        json!({ "table": "tree", "row": row, "cluster": 7, "ancestors": [ancestor] })
    };
    let [inherited, first, next] = [0, 1 << 30, (1 << 30) + 1].map(|count| Key::minted(ShardId(0), count));
    let ours = json!({ "table": "tree", "row": { "at": at } });
    stdout(give(&cluster, &["load", "a"], &ours).await);
    stdout(give(&cluster, &["load", "b"], theirs(first, inherited)).await);
    stdout(give(&cluster, &["load", "c", "--job", "c"], &ours).await);
    assert!(rows(&cluster, "tree").await.iter().all(|it| it["id"] != next.0));
    stdout(give(&cluster, &["load", "d"], theirs(Key(1), next)).await);
}

/// Bugs studio-8 and studio-9.
#[tokio::test(flavor = "multi_thread")]
async fn a_dead_letter_names_its_arguments_and_the_log_has_the_values_of_added_columns() {
    let first = "export const player = table({ id: t.key() });
        export const deliver = handler({ gold: t.u32() }, () => {});";
    let later =
        "export const player = table({ id: t.key(), gems: t.u32().default(N), keys: t.u32().default(N) });
        const Gift = t.struct({ wrap: t.enum({ box: { size: t.u8() } }) });
        export const deliver = handler({ gifts: t.list(Gift).optional(), gold: t.u32() }, () => {});
        export const rob = call(player, {}, (ctx) => {
          ctx.update(player, ctx.key, { gems: 0 });
          ctx.send(player, 999, deliver, { gifts: [{ wrap: { kind: 'box', size: 2 } }], gold: 500 });
        });
        export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.key));";
    let mut cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, first, &[]).await);
    stdout(give(&cluster, &["load", "player.csv"], "id\n1\n").await);
    for default in ["50", "5"] {
        stdout(publish(&cluster, &later.replace('N', default), &[]).await);
    }
    call(&mut cluster, "rob").await;
    call(&mut cluster, "quit").await;
    let letter = async || serde_json::from_str::<Json>(&stdout(cluster.cli(&["dead-letters"]).await)).ok();
    assert_eq!(
        eventually("the dead letter", letter).await["message"]["named_args"],
        json!({ "gold": 500, "gifts": [{ "wrap": { "kind": "box", "size": 2 } }] })
    );
    let log = stdout(cluster.cli(&["log"]).await);
    assert!(
        log.contains(r#""old":{"gems":50}"#) && log.contains(r#""columns":{"gems":0,"keys":50}"#),
        "{log}"
    );
}

/// Bugs studio-11 and logic-23.
#[tokio::test(flavor = "multi_thread")]
async fn a_publish_names_a_migration_that_it_removes_and_refuses_a_hook_beside_an_unfilled_table() {
    let first = "export const ware = shared({ id: t.key(), gold: t.u32() });";
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, first, &[]).await);
    stdout(give(&cluster, &["share", "ware.csv"], "id,gold\n1,7\n").await);
    let bad =
        format!("{first} export const toCopper = migrate(ware, (old) => ({{ gold: old.gold * 100 }}));");
    stdout(publish(&cluster, &bad, &[]).await);
    let back = async || Some(publish(&cluster, first, &[]).await).filter(|it| it.status.success());
    assert!(String::from_utf8(eventually("the publish", back).await.stderr).unwrap().contains("`toCopper`"));

    let table = format!("{first} export const site = shared({{ id: t.key() }});");
    let both = format!("{table} export const pitch = onZoneStart((ctx) => void ctx.all(site));");
    assert!(stderr_of_failure(publish(&cluster, &both, &[]).await).contains("`pitch` would run before"));
    stdout(publish(&cluster, &table, &[]).await);
    stdout(publish(&cluster, &both, &[]).await);
}

/// The bug backup-22 is open.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "`extra` is gone")]
async fn the_last_good_source_can_be_published_after_one_that_added_a_table() {
    let (cluster, good) = (Cluster::start(bare()).await, "export const player = table({ id: t.key() });");
    for source in [good, &format!("{good} export const extra = table({{ id: t.key() }});"), good] {
        stdout(publish(&cluster, source, &[]).await);
    }
}

/// Bug studio-12.
#[tokio::test(flavor = "multi_thread")]
async fn a_games_test_spreads_loaded_rows_as_a_cluster_does_and_loads_all_or_none() {
    let game = "export const voucher = table({ id: t.key() });
        export const count = call(voucher, {}, (ctx) => ctx.all(voucher).length);";
    let test = "import { test } from 'zonedb/test';
        test('load', { zones: [2, 2], zoneSize: 100 }, async (world) => {
          world.load('voucher', Array.from({ length: 20 }, () => ({})));
          console.log('found', (await (await world.connect(1)).call('count')).value);
          world.load('voucher', [{ id: 300 }]);
          try { world.load('voucher', Array.from({ length: 1000 }, (_, n) => ({ id: 1000 - n }))); } catch {}
          console.log('kept', world.rows('voucher').length, 'rows');
        });";
    let cluster = Cluster::start(bare()).await;
    std::fs::write(cluster.folder().join("index.ts"), format!("{IMPORTS}{game}")).unwrap();
    std::fs::write(cluster.folder().join("index.test.ts"), test).unwrap();
    let said = stdout(cluster.cli(&["test"]).await);
    assert!(said.contains("found 5") && said.contains("kept 21 rows"), "{said}");
}

/// Bug ops-2.
#[tokio::test(flavor = "multi_thread")]
async fn an_export_whose_source_is_deleted_is_still_checked_for_migrations() {
    let game = "export const chest = table({ id: t.key() }); export const ware = shared({ id: t.key() });";
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, game, &[]).await);
    stdout(give(&cluster, &["load", "chest.csv"], "id\n1\n").await);
    let files = [exported(&cluster, "chest.jsonl").await, exported(&cluster, "shared-tables.json").await];
    let more =
        "export const load = migrate(chest, () => ({})); export const share = migrate(ware, () => ({}));";
    stdout(publish(&cluster, &format!("{game}{more}"), &[]).await);
    for (verb, text) in ["load", "share"].into_iter().zip(files) {
        let mut file: serde_json::Map<String, Json> = serde_json::from_str(&text).unwrap();
        file.retain(|name, _| name != "cluster" && name != "zonedb:source");
        let refusal = stderr_of_failure(give(&cluster, &[verb, "edited"], json!(file)).await);
        assert!(refusal.contains(&format!("without the migration `{verb}`")), "{refusal}");
    }
}

/// Bugs ops-13 and stores-11. The numbers look like keys of a zone that only the larger grid has. The low one may be a real
/// key, which an earlier release has loaded without a record.
#[tokio::test(flavor = "multi_thread")]
async fn numbers_that_a_player_has_put_in_a_column_use_up_few_keys_of_a_new_zone() {
    let game = "export const player = table({ id: t.key(), friends: t.list(t.key()) });
        export const tree = table({ id: t.key(), at: t.position() });
        export const join = call(player, {}, (ctx) => void ctx.insert(player, { id: ctx.key, friends: KEYS }));"
        .replace("KEYS", &json!([1000, 1 << 37].map(|count| Key::minted(ShardId(5), count))).to_string());
    let _turn = take_turn().await;
    let mut old = Cluster::start_out_of_turn(bare()).await;
    let new =
        Cluster::start_out_of_turn(Shape { grid: Grid { columns: 3, ..old.shape.grid }, ..bare() }).await;
    for world in [&old, &new] {
        stdout(publish(world, &game, &[]).await);
    }
    call(&mut old, "join").await;
    stdout(give(&new, &["load", "player.jsonl"], exported(&old, "player.jsonl").await).await);
    stdout(give(&new, &["load", "tree.csv"], "at.x,at.y\n250,150\n").await);
    assert_eq!(rows(&new, "tree").await[0]["id"], Key::minted(ShardId(5), 1001).0);
}

/// A key is taken after the load's check, which stops it before its last part. A migration comes before the next run.
async fn finish_after_a_migration(padding: usize) {
    let game = "export const tree = table({ id: t.key(), pad: t.string() });
        export const fell = call(tree, {}, (ctx) => ctx.delete(tree, ctx.key));";
    let mut cluster =
        Cluster::start(Shape { grid: Grid { columns: 1, rows: 1, ..bare().grid }, ..bare() }).await;
    stdout(publish(&cluster, game, &[]).await);
    let tree = |id: u64| json!({ "id": id, "pad": "z".repeat(padding) });
    let line = |id| format!("{}\n", json!({ "table": "tree", "row": tree(id) }));
    let (text, file) =
        (String::from_iter((1..=1500).rev().map(line)), zonedb_operator::JobFile::new("UTF-8", Vec::new()));
    std::io::read_to_string(file.reader(text.as_bytes())).unwrap();
    let schema = &cluster.operator.latest_map().await.unwrap().game.schema;
    let parsed = |id| zonedb_protocol::json::new_row(schema, "tree", tree(id).as_object().unwrap().clone());
    let parsed = (1..=1500).rev().map(|id| (id, parsed(id).map(Into::into)));
    let load = cluster
        .operator
        .check_load_of(Some("trees"), Some(&file), zonedb_model::Phase::Playing, parsed)
        .await
        .unwrap();
    cluster.operator.begin_load(&load).await.unwrap();
    stdout(give(&cluster, &["load", "taken"], line(1)).await);
    cluster.operator.finish_load(&load).await.unwrap_err();
    call(&mut cluster, "fell").await;

    stdout(publish(&cluster, &format!("{game} export const grow = migrate(tree, () => ({{}}));"), &[]).await);
    let (plain, willing) = (["load", "trees"], ["load", "trees", "--ignore-migrations", "grow"]);
    assert!(!give(&cluster, &willing, text.replacen('z', "y", 1)).await.status.success());
    let refusal = stderr_of_failure(give(&cluster, &plain, &text).await);
    assert!(refusal.contains("has had a migration since"), "{refusal}");
    stdout(cluster.cli(&willing).await);
    assert_eq!(stdout(cluster.cli(&plain).await), "Loaded 0 rows.\n");
    assert_eq!(rows(&cluster, "tree").await.len(), 1500);
}

/// Bug manual-39.
#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_is_finished_after_a_migration_once_the_operator_says_that_its_rows_fit() {
    finish_after_a_migration(10).await;
}

/// Bug manual-39, for parts that were cut by their size.
#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_load_of_larger_rows_is_finished_after_a_migration() {
    finish_after_a_migration(200).await;
}

/// Bug manual-39.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_can_be_run_again_after_one_of_its_columns_was_renamed() {
    let cluster = Cluster::start(bare()).await;
    let files = [("chest.csv", "id,gold\n1,5\n"), ("lines", r#"{"table":"chest","row":{"id":2,"gold":6}}"#)];
    for (table, count) in [
        ("chest = table({ id: t.key(), gold: t.u32() })", 1),
        ("chest = table({ id: t.key(), coins: t.u32().was('gold') })", 0),
        ("crate = table({ key: t.key().was('id'), cash: t.u32().was('coins') }).was('chest')", 0),
    ] {
        stdout(publish(&cluster, &format!("export const {table};"), &[]).await);
        for (name, text) in files {
            assert_eq!(
                stdout(give(&cluster, &["load", name], text).await),
                format!("Loaded {count} rows.\n")
            );
        }
    }
    for (name, text) in files {
        let others = text.replace(['1', '2'], "3");
        assert!(stderr_of_failure(give(&cluster, &["load", name], others).await).contains("with other rows"));
        assert!(stderr_of_failure(cluster.cli(&["load", name, "--job", "new"]).await).contains("`chest`"));
    }
}

/// The bug manual-39 is open for a file that fits the game only through a migration.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "`rank`")]
async fn a_job_can_be_run_again_after_one_of_its_columns_was_retyped() {
    let cluster = Cluster::start(bare()).await;
    let migration = "export const count = migrate(hero, (old) => ({ rank: old.rank.length }));";
    for (kind, more) in [("t.string()", ""), ("t.u32().default(0)", migration)] {
        let game = format!("export const hero = table({{ id: t.key(), rank: {kind} }}); {more}");
        stdout(publish(&cluster, &game, &[]).await);
        stdout(give(&cluster, &["load", "hero.csv"], "id,rank\n1,III\n").await);
    }
}

/// Bug seals-1.
#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_read_in_another_way_counts_as_other_rows() {
    let game = "export const shop = table({ id: t.key(), price: t.float(), name: t.string() });
        export const inn = table({ id: t.key(), price: t.float(), name: t.string() });";
    let cluster = Cluster::start(bare()).await;
    stdout(publish(&cluster, game, &[]).await);
    std::fs::write(cluster.folder().join("shop.csv"), b"id;price;name\n1;1,250;caf\xe9\n").unwrap();
    let load = async |[table, mark, encoding]: [&str; 3]| {
        cluster.cli(&["load", "shop.csv", "--table", table, "--decimal", mark, "--encoding", encoding]).await
    };
    stdout(load(["shop", "comma", "cp1252"]).await);
    for other in [["shop", "point", "cp1252"], ["inn", "comma", "cp1252"], ["shop", "comma", "cp1251"]] {
        let refusal = stderr_of_failure(load(other).await);
        assert!(refusal.contains("with other rows"), "{other:?}: {refusal}");
    }
    stdout(publish(&cluster, &format!("{game} export const grow = migrate(shop, () => ({{}}));"), &[]).await);
    assert_eq!(stdout(load(["shop", "comma", "windows-1252"]).await), "Loaded 0 rows.\n");
}

/// Bugs stores-3 and stores-4.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_world_refuses_a_later_meaning_and_claims_none_of_the_keys_that_it_has_skipped() {
    let game = |column: &str| {
        format!(
            "export const player = table({{ id: t.key(), friend: t.key().optional(), {column} }});
            export const join = call(player, {{}}, (ctx) => {{
              ctx.insert(player, {{ id: ctx.key, friend: ctx.insert(player, {{}}) - 16384 }});
            }});"
        )
    };
    let (shape, gold) =
        (Shape { grid: Grid { columns: 1, rows: 1, ..bare().grid }, ..bare() }, "gold: t.u32().default(0)");
    let (live, store) = (Cluster::start(shape.clone()).await, super::Store::in_folder());
    stdout(publish(&live, &game(gold), &[]).await);
    let mut agent = store.agent(&live);
    agent.start();
    super::backed_up_past(&live, super::now()).await;
    let (mut staging, _) = store.restore(shape, &["--copy"]).await;
    call(&mut staging, "join").await;
    stdout(
        give(&live, &["load", "a"], exported(&staging, "player.jsonl").await.lines().next().unwrap()).await,
    );
    stdout(give(&live, &["load", "player.csv"], "gold\n5\n").await);
    assert_eq!(rows(&live, "player").await[1]["id"], Key::minted(ShardId(0), 0).0);

    stdout(publish(&live, &game(""), &["--drop", "player.gold"]).await);
    stdout(publish(&live, &game(gold), &[]).await);
    let output =
        give(&staging, &["load", "b"], exported(&live, "player.jsonl").await.lines().last().unwrap()).await;
    assert!(stderr_of_failure(output).contains("gold#2"));
}

/// Bug ops-11.
#[tokio::test(flavor = "multi_thread")]
async fn a_migration_cannot_be_removed_while_a_row_that_needs_it_keeps_crossing_a_border() {
    let game = "export const player = table({ id: t.key(), at: t.position() });
        export const item = table({ id: t.key(), at: t.owner(player) });
        export const step = handler({}, (ctx) => {
          ctx.update(player, ctx.key, { at: { x: 200 - ctx.get(player, ctx.key).at.x, y: 1 } });
          ctx.setTimer(player, ctx.key, step, 150);
        });
        export const join = call(player, {}, (ctx) => {
          ctx.insert(player, { id: ctx.key, at: { x: 50, y: 1 } });
          ctx.insert(item, { at: { owner: ctx.key } });
          ctx.setTimer(player, ctx.key, step, 150);
        });";
    let mut cluster =
        Cluster::start(Shape { nodes: 2, grid: Grid { rows: 1, ..bare().grid }, ..bare() }).await;
    stdout(publish(&cluster, game, &[]).await);
    call(&mut cluster, "join").await;
    let polish = |body| format!("{game} export const polish = migrate(item, () => {{ {body} }});");
    stdout(publish(&cluster, &polish("throw new Error('spoilt');"), &[]).await);
    let before = cluster.operator.status().await.unwrap();
    for zone in [0, 1, 0] {
        eventually("a crossing", async || (cluster.rows(ShardId(zone)).await.len() == 2).then_some(())).await;
        assert!(stderr_of_failure(publish(&cluster, game, &[]).await).contains("`polish`"));
    }
    // No count has the row from here on, as if each had missed it. The logs still do.
    stdout(publish(&cluster, &polish("return {};"), &[]).await);
    eventually("the row to be migrated", async || {
        publish(&cluster, game, &["--check"]).await.status.success().then_some(())
    })
    .await;
    assert_eq!(cluster.operator.tables_behind(&before).await.unwrap().len(), 1);
}

/// Bug x-empty-cells.
#[tokio::test(flavor = "multi_thread")]
async fn a_sheet_whose_empty_cells_have_got_another_meaning_counts_as_other_rows() {
    let cluster = Cluster::start(bare()).await;
    let game = |more: &str| format!("export const inn = table({{ id: t.key(), name: t.string(){more} }});");
    stdout(publish(&cluster, &game(""), &[]).await);
    stdout(give(&cluster, &["load", "inn.csv"], "id,name\n1,\n").await);
    stdout(publish(&cluster, &game(".optional()"), &[]).await);
    assert!(stderr_of_failure(cluster.cli(&["load", "inn.csv"]).await).contains("with other rows"));
}

/// Bug x-headings.
#[tokio::test(flavor = "multi_thread")]
async fn a_sheet_whose_heading_has_passed_to_another_column_counts_as_other_rows() {
    let cluster = Cluster::start(bare()).await;
    let game = |columns: &str| {
        format!("export const inn = table({{ id: t.key(), {columns} }});").replace('N', "t.u32().default(0)")
    };
    stdout(publish(&cluster, &game("maxHp: N"), &[]).await);
    stdout(give(&cluster, &["load", "inn.csv"], "id,max_hp\n1,5\n").await);
    let retyped = game("maxHp: t.string().default('')")
        + "export const spell = migrate(inn, (old) => ({ maxHp: `${old.maxHp}` }));";
    stdout(publish(&cluster, &retyped, &[]).await);
    assert!(stdout(cluster.cli(&["load", "inn.csv"]).await).contains("Loaded 0 rows"));
    stdout(
        publish(&cluster, &retyped.replace("id: t.key(),", "id: t.key(), max_hp: t.u32().default(0),"), &[])
            .await,
    );
    assert!(stderr_of_failure(cluster.cli(&["load", "inn.csv"]).await).contains("with other rows"));
}
