//! What a restore, an export or a query could leave out in silence.

use super::files::{bare, call, give, publish};
use super::games::rows;
use super::{Store, backed_up_past, now, stdout};
use crate::harness::{Cluster, Shape, eventually, node_id};
use serde_json::json;
use zonedb_backup::show_time;
use zonedb_format::map::Map;
use zonedb_model::ShardId;

/// Bug k-backup-stalls. Zone 3's only replica dies, and zone 0 then makes a row.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_has_the_other_zones_play_while_one_has_no_writer() {
    let arrange = |map: &mut Map| {
        let placements = [&mut map.directory].into_iter().chain(&mut map.placements);
        for (placement, node) in placements.zip([0, 0, 0, 1, 1].map(node_id)) {
            (placement.replicas[0].1, placement.writer) = (node, node);
        }
    };
    let (mut old, store) = (Cluster::start(Shape { nodes: 2, arrange, ..bare() }).await, Store::in_folder());
    stdout(publish(&old, "export const rock = table({ id: t.key(), at: t.position() });", &[]).await);
    let plant = async |world: &Cluster, zone: u16| {
        let (grid, centre) = (world.shape.grid, world.centre(ShardId(zone)));
        let id = (1..).find(|id| grid.home(zonedb_model::Key(*id)) == ShardId(zone)).unwrap();
        let row = json!({ "id": id, "at": { "x": centre.x / 1000, "y": centre.y / 1000 } });
        let schema = &world.operator.latest_map().await.unwrap().game.schema;
        let row = zonedb_protocol::json::new_row(schema, "rock", row.as_object().unwrap().clone());
        let load = world.operator.check_load(None, [(1, row.map(Into::into))].into_iter()).await.unwrap();
        world.operator.finish_load(&load).await.unwrap();
    };
    let mut agent = store.agent(&old);
    agent.start();
    plant(&old, 3).await;
    backed_up_past(&old, now()).await;
    old.nodes[1].kill();
    plant(&old, 0).await;
    let planted = show_time(now() + std::time::Duration::from_secs(2));
    let is_stored = async || {
        let trouble = old.operator.status().await.ok()?.backup()?.status.trouble.clone()?;
        (trouble.split_once("stored up to ")?.1 > planted.as_str()).then_some(())
    };
    eventually("the other zones' play to be stored", is_stored).await;
    drop((agent, old));
    assert!(store.verify().await["partial"].is_string());
    let (new, _) = store.restore(bare(), &[]).await;
    assert_eq!(rows(&new, "rock").await.len(), 2);
}

/// Bug k-sql-messages. The reply that has the gold waits, since its function throws.
#[tokio::test(flavor = "multi_thread")]
async fn sql_and_an_export_of_rows_say_that_a_reply_is_under_way() {
    let game = |fault: &str| {
        format!(
            "import {{ request }} from 'zonedb';
            export const hero = table({{ id: t.key(), gold: t.u32() }});
            export const lend = call(hero, {{}}, (ctx) => ctx.send(hero, ctx.key, begin));
            export const begin = handler({{}}, (ctx) => {{ ctx.update(hero, ctx.key, {{ gold: 0 }}); ctx.ask(hero, 2, borrow); }});
            export const borrow = request({{}}, () => {{}}).replied((ctx) => {{ {fault}; ctx.update(hero, ctx.key, {{ gold: 100 }}); }});"
        )
    };
    let (mut cluster, store) = (Cluster::start(bare()).await, Store::in_folder());
    stdout(publish(&cluster, &game("if (ctx.key) throw new Error('a bug')"), &[]).await);
    stdout(give(&cluster, &["load", "hero.csv"], "id,gold\n1,100\n2,0\n").await);
    let mut agent = store.agent(&cluster);
    agent.start();
    call(&mut cluster, "lend").await;
    let waits = async || stdout(cluster.cli(&["status"]).await).contains("`borrow` has failed").then_some(());
    eventually("the reply to wait", waits).await;
    backed_up_past(&cluster, now()).await;
    let sum = ["sql", "select sum(gold) from hero"];
    let export = cluster.cli(&["export", "out", "--rows-only"]).await;
    for output in [cluster.cli(&sum).await, store.cli(None, &sum).await, export] {
        assert!(String::from_utf8_lossy(&output.stderr).contains("at least 1 for `borrow`"), "{output:?}");
    }
    stdout(publish(&cluster, &game(""), &[]).await);
    let is_whole = |it: &std::process::Output| String::from_utf8_lossy(&it.stdout).contains("100");
    let whole = eventually("the reply", async || Some(cluster.cli(&sum).await).filter(is_whole)).await;
    assert_eq!(whole.stderr, b"");
}

/// Bug k-sql-messages. Gold is passed between heroes in all zones for ever, one coin to a message.
#[tokio::test(flavor = "multi_thread")]
async fn the_gold_that_sql_finds_and_the_messages_that_it_counts_add_up() {
    let game = "export const hero = table({ id: t.key(), gold: t.u32() });
        export const take = handler({}, (ctx) => void ctx.update(hero, ctx.key, { gold: ctx.get(hero, ctx.key).gold + 1 }));
        export const pass = handler({}, (ctx) => {
          const { gold } = ctx.get(hero, ctx.key);
          if (gold) { ctx.update(hero, ctx.key, { gold: gold - 1 }); ctx.send(hero, (ctx.key % 40) + 1, take); }
        });
        export const begin = handler({}, (ctx) => ctx.setInterval(hero, ctx.key, pass, 5));
        export const go = call(hero, {}, (ctx) => { for (let id = 1; id <= 40; id++) ctx.send(hero, id, begin); });";
    let mut cluster = Cluster::start(Shape { nodes: 2, ..bare() }).await;
    stdout(publish(&cluster, game, &[]).await);
    let heroes = String::from_iter((1..=40).map(|id| format!("{id},2\n")));
    stdout(give(&cluster, &["load", "hero.csv"], format!("id,gold\n{heroes}")).await);
    call(&mut cluster, "go").await;
    let mut with_messages = 0;
    let compare = async || {
        let output = cluster.cli(&["sql", "select sum(gold) from hero", "--format", "csv"]).await;
        let said = String::from_utf8(output.stderr.clone()).unwrap();
        let count = said.split_once(" for `take`").map_or("0", |it| it.0.rsplit(' ').next().unwrap());
        let [count, gold] =
            [count, stdout(output).lines().last().unwrap()].map(|it| it.parse::<u32>().unwrap());
        assert!(gold + count == 80 || said.contains("has not listed"), "{gold} gold: {said}");
        with_messages += u32::from(count > 0);
        (with_messages == 10).then_some(())
    };
    eventually("ten cuts with messages under way", compare).await;
}
