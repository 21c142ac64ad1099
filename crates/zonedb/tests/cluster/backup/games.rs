//! What a game's own features do in a restored world.

use super::{Store, backed_up_past, now, stdout};
use crate::harness::{Cluster, Shape, eventually, take_turn};
use crate::loading::{
    add_shared_table, assert_refused, begin_load, export, fell, finish_load, forest, invent, load, tree,
    write_rows,
};
use serde_json::{Value as Json, json};
use zonedb_backup::show_time;
use zonedb_model::{Key, ShardId};
use zonedb_script::Sources;

const GAME: &str = r#"
import { call, everyZone, handler, onConnect, onDisconnect, onZoneStart, t, table } from "zonedb";
export const player = table({ id: t.key(), online: t.bool(), rung: t.u32().default(0) });
export const well = table({ id: t.key(), at: t.position(), drops: t.u32() });
export const dig = onZoneStart((ctx) => ctx.insert(well, { at: ctx.zone.centre, drops: 0 }));
export const drip = everyZone(100, (ctx) => {
  for (const one of ctx.all(well)) ctx.update(well, one.id, { drops: one.drops + 1 });
});
export const hello = onConnect(player, (ctx) => ctx.insert(player, { id: ctx.key, online: true }));
export const bye = onDisconnect(player, (ctx) => ctx.update(player, ctx.key, { online: false }));
export const ring = handler({}, (ctx) => ctx.update(player, ctx.key, { rung: ctx.get(player, ctx.key).rung + 1 }));
export const wind = call(player, {}, (ctx) => ctx.setTimer(player, ctx.caller, ring, 5000));
"#;

pub(super) async fn rows(cluster: &Cluster, table: &str) -> Vec<Json> {
    stdout(cluster.cli(&["export", "tables", "--tables", table]).await);
    let text = std::fs::read_to_string(cluster.folder().join(format!("tables/{table}.jsonl"))).unwrap();
    text.lines().map(|line| serde_json::from_str::<Json>(line).unwrap()["row"].take()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn ticks_and_timers_go_on_no_zone_starts_again_and_those_who_were_online_go_offline() {
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&Sources::single(GAME), None).unwrap());
    let (old, store) =
        (Cluster::start_out_of_turn(Shape { game, ..Shape::default() }).await, Store::in_folder());
    let mut agent = store.agent(&old);
    agent.start();
    let player = old.client(Key(1)).await;
    player.call("wind", json!({})).await.unwrap();
    backed_up_past(&old, backed_up_past(&old, now()).await).await;
    agent.kill();
    drop(old);

    let (mut new, _) = store.restore(Shape { nodes: 4, ..Shape::default() }, &[]).await;
    new.add_gateway().start();
    let before = rows(&new, "well").await;
    let is_over = async || {
        (rows(&new, "player").await == [json!({ "id": 1, "online": false, "rung": 1 })]).then_some(())
    };
    eventually("the timer and onDisconnect", is_over).await;
    let after = rows(&new, "well").await;
    assert_eq!((before.len(), after.len()), (4, 4));
    assert!(
        before.iter().zip(&after).all(|(before, after)| before["drops"].as_u64() < after["drops"].as_u64())
    );
}

const PRICES: &str = r#"
import { shared } from "zonedb";
export const price = shared({ id: t.key(), gold: t.u32() });
export const quote = call(player, {}, (ctx) => ctx.get(price, 1).gold);
"#;

#[tokio::test(flavor = "multi_thread")]
async fn shared_rows_whose_keys_were_minted_are_taken_back_and_those_keys_are_not_minted_again() {
    const ADD: &str = r#"
export const add = call(price, { id: t.key(), gold: t.u32() }, (ctx, { gold }) => ctx.insert(price, { gold }))
  .addressedTo("id")
  .requires("designer");
"#;
    let _turn = take_turn().await;
    let start = async || {
        let game = zonedb_script::compile(&Sources::single(&[GAME, PRICES, ADD].concat()), None).unwrap();
        Cluster::start_out_of_turn(Shape { game: Some(game), ..Shape::default() }).await
    };
    let add = async |cluster: &Cluster, gold: u32| {
        let designer = crate::access::client(cluster, 1, json!({ "roles": ["designer"] })).await;
        designer.call("add", json!({ "id": 1, "gold": gold })).await.unwrap();
    };
    let old = start().await;
    add(&old, 10).await;
    add(&old, 20).await;
    let exported = rows(&old, "price").await;

    let new = start().await;
    stdout(new.cli(&["share", old.folder().join("tables/shared-tables.json").to_str().unwrap()]).await);
    add(&new, 30).await;
    let prices = rows(&new, "price").await;
    assert_eq!((&prices[..2], &prices[2]["gold"]), (&exported[..], &json!(30)));
}

pub async fn share_price(cluster: &Cluster, gold: u32) {
    let prices = json!({ "price": [{ "id": 1, "gold": gold }] });
    std::fs::write(cluster.folder().join("shared-tables.json"), prices.to_string()).unwrap();
    stdout(cluster.cli(&["share"]).await);
}

pub async fn quotes(cluster: &Cluster, key: u64, gold: f64) {
    let player = cluster.client(Key(key)).await;
    let quote = async || player.call("quote", json!({})).await.ok()?.value.as_number();
    eventually("the price", async || quote().await.filter(|quoted| *quoted == gold)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shared_tables_that_were_added_during_the_backup_are_restored_and_exported() {
    let _turn = take_turn().await;
    let game = Some(zonedb_script::compile(&Sources::single(GAME), None).unwrap());
    let (old, store) =
        (Cluster::start_out_of_turn(Shape { game, ..Shape::default() }).await, Store::in_folder());
    let mut agent = store.agent(&old);
    agent.start();
    backed_up_past(&old, now()).await;
    std::fs::write(old.folder().join("index.ts"), [GAME, PRICES].concat()).unwrap();
    stdout(old.cli(&["publish"]).await);
    share_price(&old, 5).await;
    quotes(&old, 1, 5.0).await;
    let cheap = show_time(backed_up_past(&old, backed_up_past(&old, now()).await).await);
    share_price(&old, 900).await;
    backed_up_past(&old, backed_up_past(&old, now()).await).await;
    agent.kill();
    assert!(stdout(old.cli(&["commands"]).await).contains("  share  "));
    drop(old);
    store.verify().await;

    let (mut new, _) = store.restore(Shape { nodes: 5, ..Shape::default() }, &[]).await;
    new.add_gateway().start();
    new.wait_ready().await;
    quotes(&new, 2, 900.0).await;
    let past = new.folder().join("past");
    stdout(store.cli(None, &["export", past.to_str().unwrap(), "--at", &cheap]).await);
    stdout(new.cli(&["share", "past/shared-tables.json"]).await);
    quotes(&new, 3, 5.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_of_a_table_makes_an_export_write_outside_its_folder() {
    let source = r#"
import { t, table } from "zonedb";
const [up, escaped] = [table({ id: t.key() }), table({ id: t.key() })];
export { up as "../outside", escaped as "..%2Foutside" };
"#;
    let game = Some(zonedb_script::compile(&Sources::single(source), None).unwrap());
    let cluster = Cluster::start(Shape { game, gateways: 0, ..Shape::default() }).await;
    stdout(cluster.cli(&["export", "out"]).await);
    assert!(!cluster.folder().join("outside.jsonl").exists());
    assert_eq!(
        std::fs::read_dir(cluster.folder().join("out")).unwrap().count(),
        4,
        "two tables, spent.ndjson and the record"
    );
}

/// Bugs backup-1962, backup-2201 and backup-2371.
#[tokio::test(flavor = "multi_thread")]
async fn each_restored_world_makes_just_the_rows_of_a_job_that_its_moment_lacks() {
    let _turn = take_turn().await;
    let (mut old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let mut agent = store.agent(&old);
    agent.start();
    let before = show_time(backed_up_past(&old, now()).await);
    let file = begin_load(&old, 1000).await;
    let middle = show_time(backed_up_past(&old, backed_up_past(&old, now()).await).await);
    finish_load(&mut old, &file, 1000).await;
    let after = show_time(backed_up_past(&old, backed_up_past(&old, now()).await).await);

    // The second world is restored after the load has finished in the first one too.
    for _ in 0..2 {
        let (mut new, _) = store.restore(forest(2, 1), &["--at", &middle]).await;
        finish_load(&mut new, &file, 1000).await;
    }
    for (moment, made) in [(before, 1001), (after, 0)] {
        let (new, _) = store.restore(forest(2, 1), &["--at", &moment]).await;
        assert_eq!((load(&new, &[&file]).await, new.rows(ShardId(0)).await.len()), (made, 1001));
    }
}

/// Bugs backup-10 and backup-2341.
#[tokio::test(flavor = "multi_thread")]
async fn inherited_keys_pass_between_the_worlds_of_a_family_and_are_refused_from_a_stranger() {
    let _turn = take_turn().await;
    let (mut old, store) = (Cluster::start_out_of_turn(forest(1, 1)).await, Store::in_folder());
    let stranger = Cluster::start_out_of_turn(forest(1, 1)).await;
    for world in [&old, &stranger] {
        load(world, &[&write_rows(world, "one", [tree(None)])]).await;
    }
    let mut agent = store.agent(&old);
    agent.start();
    backed_up_past(&old, now()).await;
    let (mut new, _) = store.restore(forest(1, 1), &[]).await;
    let (key, from_old, from_new) =
        (Key::minted(ShardId(0), 0).0, export(&old, "tree.jsonl").await, export(&new, "tree.jsonl").await);

    fell(&mut new, key).await;
    assert_refused(&new, &export(&stranger, "tree.jsonl").await, "this world has minted too").await;
    assert_eq!(load(&new, &[&from_old]).await, 1);
    fell(&mut old, key).await;
    assert_eq!(load(&old, &[&from_new]).await, 1);

    // Bug backups-1. Each world goes on in its own range after a load, also of a line without its source.
    for (round, keeps_source) in [("a", true), ("b", false), ("c", true)] {
        for world in [&old, &new] {
            load(world, &[&write_rows(world, round, [tree(None)]), "--job", round]).await;
        }
        let all = export(&new, "tree.jsonl").await;
        let mut line: serde_json::Value =
            std::fs::read_to_string(&all).unwrap().lines().last().unwrap().parse().unwrap();
        let (picked, whole) = (format!("{all}.{round}"), format!("{all}.whole"));
        std::fs::write(&whole, line.to_string()).unwrap();
        line.as_object_mut().unwrap().retain(|name, _| keeps_source || name != "cluster");
        std::fs::write(&picked, line.to_string()).unwrap();
        assert_eq!(load(&old, &[&picked]).await, 1);
        if !keeps_source {
            assert_refused(&old, &whole, "this world has minted too").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_is_restored_to_before_its_first_shared_table_mints_new_keys_for_that() {
    let _turn = take_turn().await;
    let (mut old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let mut agent = store.agent(&old);
    agent.start();
    let before = show_time(backed_up_past(&old, now()).await);
    add_shared_table(&old).await;
    let first = invent(&mut old).await;
    let (mut new, _) = store.restore(forest(2, 1), &["--at", &before]).await;
    add_shared_table(&new).await;
    assert!(invent(&mut new).await > first);
}
