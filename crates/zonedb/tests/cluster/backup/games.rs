//! What a game's own features do in a restored world.

use super::{Store, backed_up_past, now, stdout};
use crate::harness::{Cluster, Shape, eventually, take_turn};
use crate::loading::{
    add_shared_table, begin_load, begin_load_up_to, clear_the_way, fail_at_the_end, forest, go_on, invent,
    succeed, write_one_row,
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

async fn rows(cluster: &Cluster, table: &str) -> Vec<Json> {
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

async fn share_price(cluster: &Cluster, gold: u32) {
    let prices = json!({ "price": [{ "id": 1, "gold": gold }] });
    std::fs::write(cluster.folder().join("shared-tables.json"), prices.to_string()).unwrap();
    stdout(cluster.cli(&["share"]).await);
}

async fn quotes(cluster: &Cluster, key: u64, gold: f64) {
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
    assert_eq!(std::fs::read_dir(cluster.folder().join("out")).unwrap().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_world_goes_on_with_an_unfinished_load() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let (mut agent, file) = (store.agent(&old), begin_load(&old, 1000).await);
    agent.start();
    backed_up_past(&old, now()).await;
    go_on(&store.restore(forest(2, 1), &[]).await.0, &file, 1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_is_restored_to_the_middle_of_a_finished_load_goes_on_with_it() {
    let _turn = take_turn().await;
    let (mut old, store) = (Cluster::start_out_of_turn(forest(1, 1)).await, Store::in_folder());
    let (mut agent, file) = (store.agent(&old), begin_load_up_to(&old, 1000, 7).await);
    agent.start();
    let middle = show_time(backed_up_past(&old, now()).await);
    clear_the_way(&mut old, 7).await;
    succeed(&old, &["load", &file]).await;

    // The second world is restored after the load has finished in the first one too.
    for _ in 0..2 {
        let (mut new, _) = store.restore(forest(1, 1), &["--at", &middle]).await;
        clear_the_way(&mut new, 7).await;
        assert_eq!(new.rows(ShardId(0)).await.len(), 1000);
        succeed(&new, &["load", &file]).await;
        assert_eq!(new.rows(ShardId(0)).await.len(), 1001);
    }
}

/// Runs the load, and returns how many rows zone 0 then has.
async fn rows_after_load(cluster: &Cluster, file: &str) -> usize {
    succeed(cluster, &["load", file]).await;
    cluster.rows(ShardId(0)).await.len()
}

/// Bugs backup-2201 and backup-2140.
#[tokio::test(flavor = "multi_thread")]
async fn a_load_that_failed_at_its_end_is_over_only_in_worlds_that_descend_from_a_run_that_finished_it() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let (mut agent, file) = (store.agent(&old), write_one_row(&old));
    agent.start();
    fail_at_the_end(&old, &file).await;
    let failed = show_time(backed_up_past(&old, now()).await);
    assert_eq!(rows_after_load(&old, &file).await, 1);
    let finished = show_time(backed_up_past(&old, now()).await);

    for (moment, rows) in [(&failed, 1), (&failed, 1), (&finished, 2)] {
        let (new, _) = store.restore(forest(2, 1), &["--at", moment]).await;
        assert_eq!(rows_after_load(&new, &file).await, rows);
        assert_eq!(rows_after_load(&new, &file).await, rows + 1);
    }
}

/// Bug backup-2371.
#[tokio::test(flavor = "multi_thread")]
async fn a_load_that_is_interrupted_again_in_a_restored_world_goes_on_after_a_second_restore() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let (mut agent, file) = (store.agent(&old), write_one_row(&old));
    agent.start();
    fail_at_the_end(&old, &file).await;
    backed_up_past(&old, now()).await;
    fail_at_the_end(&store.restore(forest(2, 1), &[]).await.0, &file).await;
    // The record is now as if that second run had been killed before its last row.
    let record = format!("{file}.resume");
    let lines = std::fs::read_to_string(&record).unwrap();
    let (first, second) = lines.rsplit_once("loaded ").unwrap();
    std::fs::write(&record, [first, second].concat()).unwrap();
    assert_eq!(rows_after_load(&store.restore(forest(2, 1), &[]).await.0, &file).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_world_loads_nothing_while_it_cannot_record_that_it_goes_on_with_a_load() {
    let _turn = take_turn().await;
    let (old, store) = (Cluster::start_out_of_turn(forest(2, 1)).await, Store::in_folder());
    let (mut agent, file) = (store.agent(&old), begin_load(&old, 1000).await);
    agent.start();
    backed_up_past(&old, now()).await;
    let (new, _) = store.restore(forest(2, 1), &[]).await;

    // A folder in the place of the temporary file stops even root from writing it.
    let obstacle = format!("{file}.resume-new");
    std::fs::create_dir(&obstacle).unwrap();
    let said = String::from_utf8(new.cli(&["load", &file]).await.stderr).unwrap();
    assert_eq!(new.rows(ShardId(0)).await.len(), 1001, "{said}");
    assert!(said.contains("nothing was loaded"), "{said}");
    std::fs::remove_dir(&obstacle).unwrap();
    go_on(&new, &file, 1000).await;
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
