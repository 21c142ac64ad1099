//! The guide's warehouse through particular publishes, and when it takes over an existing feed.

use super::warehouse::{feed, gains, open_warehouse, run_script, warehouse_cells, world_cells};
use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{Cluster, Process, Shape, eventually};
use serde_json::{Value as Json, json};
use zonedb_model::Key;
use zonedb_script::Sources;

const IMPORTS: &str = "import { call, everyRow, migrate, t, table } from 'zonedb';";

/// A world whose backup has begun before any row was made.
struct World {
    cluster: Cluster,
    store: Store,
    _agent: Process,
}

impl World {
    async fn start(source: &str) -> Self {
        let game = zonedb_script::compile(&Sources::single(&format!("{IMPORTS}{source}")), None).unwrap();
        let cluster = Cluster::start(Shape { game: Some(game), ..Shape::default() }).await;
        let store = Store::in_folder();
        let mut agent = store.agent(&cluster);
        agent.start();
        backed_up_past(&cluster, now()).await;
        Self { cluster, store, _agent: agent }
    }

    async fn publish(&self, source: &str, flags: &[&str]) {
        std::fs::write(self.cluster.folder().join("index.ts"), format!("{IMPORTS}{source}")).unwrap();
        stdout(self.cluster.cli(&[&["publish"], flags].concat()).await);
        let is_done =
            async || self.cluster.operator.status().await.ok()?.migrations().is_empty().then_some(());
        eventually("the migrations to end", is_done).await;
    }

    async fn load(&self, table: &str, row: Json) {
        let name = format!("{table}-{}.jsonl", row["id"]);
        let line = json!({ "table": table, "row": row }).to_string();
        std::fs::write(self.cluster.folder().join(&name), line).unwrap();
        stdout(self.cluster.cli(&["load", &name]).await);
    }

    async fn feed(&self, table: &str) -> rusqlite::Connection {
        backed_up_past(&self.cluster, now()).await;
        feed(&self.store, table)
    }

    /// Feeds the warehouse, which must then equal the world.
    async fn check(&self, table: &str) -> rusqlite::Connection {
        let cells = world_cells(&self.cluster, table).await;
        let warehouse = self.feed(table).await;
        assert!(!cells.is_empty());
        assert_eq!(warehouse_cells(&warehouse, table), cells);
        warehouse
    }
}

/// The values that a column has had, in order. `side` is `new` or `old`.
fn values(warehouse: &rusqlite::Connection, side: &str, column: &str) -> Vec<Json> {
    let mut query = warehouse.prepare(&format!("select {side} from change order by stamp")).unwrap();
    let rows = query.query_map([], |row| row.get::<_, String>(0)).unwrap();
    rows.filter_map(|row| serde_json::from_str::<Json>(&row.unwrap()).unwrap().get(column).cloned()).collect()
}

/// Bug vault-1. The table uses up its ids, so its columns take over ones whose cells already hold the new values.
#[tokio::test(flavor = "multi_thread")]
async fn a_migration_prints_the_values_that_leave_their_cells_as_they_were() {
    let game = |columns: &str, others: std::ops::Range<u32>, more: &str| {
        let others = String::from_iter(others.map(|n| format!("c{n}: t.u8().default(0), ")));
        format!("export const player = table({{ id: t.key(), {columns}, {others} }}); {more}")
    };
    let first = "gold: t.u32().default(0), luck: t.u32().optional().default(7)";
    let world = World::start(&game(first, 0..20, "")).await;
    let mut row = json!({ "id": 1, "gold": 500, "luck": null });
    (0..20).for_each(|n| row[format!("c{n}")] = json!(1));
    world.load("player", row).await;

    let second = first.replace("luck: t.u32()", "luck: t.u16()");
    let lucky = "export const lucky = migrate(player, (old) => ({ luck: old.luck }));";
    let dropped = Vec::from_iter((0..20).map(|n| format!("player.c{n}"))).join(",");
    world.publish(&game(&second, 20..40, lucky), &["--drop", &dropped]).await;
    world.publish(&game(&second, 20..60, lucky), &[]).await;
    let third = second.replace("gold: t.u32()", "gold: t.u16()") + ", title: t.u8().optional().default(9)";
    let narrow = "export const narrow = migrate(player, (old) => ({ gold: old.gold, title: null }));";
    world.publish(&game(&third, 20..60, &format!("{lucky}{narrow}")), &[]).await;

    let warehouse = world.check("player").await;
    assert_eq!(values(&warehouse, "old", "gold"), [json!(500)]);
    assert_eq!(values(&warehouse, "old", "luck"), [Json::Null]);
}

/// Bug vault-3.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_is_told_that_the_table_of_its_rows_owners_has_been_renamed() {
    let game = |name: &str, was: &str| {
        format!(
            "export const {name} = table({{ id: t.key(), at: t.position() }}){was};
            export const item = table({{ id: t.key(), at: t.owner({name}) }});"
        )
    };
    let world = World::start(&game("hero", "")).await;
    world.load("hero", json!({ "id": 1, "at": { "x": 5, "y": 5 } })).await;
    world.load("item", json!({ "id": 5, "at": { "table": "hero", "key": 1 } })).await;
    world.check("item").await;
    world.publish(&game("champion", ".was('hero')"), &[]).await;
    world.load("champion", json!({ "id": 2, "at": { "x": 5, "y": 5 } })).await;
    world.check("item").await;
}

/// Bug vault-4.
#[tokio::test(flavor = "multi_thread")]
async fn the_loader_takes_over_a_feed_or_names_the_step_to_take() {
    let game = |gold: &str, was: &str| {
        format!(
            "export const player = table({{ id: t.key(), {gold}: t.u32().default(0){was} }});
            export const earn = call(player, {{}}, (ctx) => {{
                ctx.update(player, ctx.key, {{ {gold}: ctx.get(player, ctx.key).{gold} + 1 }});
            }});"
        )
    };
    let world = World::start(&game("coins", "")).await;
    let earn = async || world.cluster.client(Key(1)).await.call("earn", json!({})).await.unwrap();
    let refusal = || stderr_of_failure(run_script(&world.store, "player"));
    world.load("player", json!({ "id": 1 })).await;
    earn().await;
    // This leaves what the loader of release 0.5 would have made of the same lines.
    let as_released = "drop table game; drop index change_by_game; alter table change drop column game";
    world.feed("player").await.execute_batch(as_released).unwrap();

    earn().await;
    backed_up_past(&world.cluster, now()).await;
    let step = "alter table change add column game";
    assert!(refusal().contains(step));
    open_warehouse(&world.store).execute_batch(step).unwrap();
    world.publish(&game("gold", ".was('coins')"), &[]).await;
    earn().await;
    assert_eq!(gains(&world.check("player").await, "player", "gold"), [(1, 3)]);

    let spool = world.store.folder.path().join("spool/other");
    let mut line = json!({ "shard": 0, "position": 9999, "stamp": 1, "time": 1, "cause": {}, "changes": [] });
    line["changes"] = json!([{ "table": "player", "key": 2, "op": "delete" }]);
    std::fs::write(&spool, format!("{line}\n")).unwrap();
    assert!(refusal().contains("release 0.5"));
    (line["numbers"], line["game"]) = (json!([0]), json!(77));
    std::fs::write(&spool, format!("{line}\n")).unwrap();
    assert!(refusal().contains("game 77"));
}

/// Bug vault-5.
#[tokio::test(flavor = "multi_thread")]
async fn the_loader_leaves_a_retyped_columns_earlier_values_as_they_were() {
    let game = |columns: &str, more: &str| {
        format!("export const player = table({{ id: t.key(), {columns} }}); {more}")
    };
    let states = "t.enum({ sword: {}, bow: { arrows: t.u8() } })";
    let first =
        format!("weapon: t.struct({{ kind: {states} }}), mood: t.string(), home: t.struct({{ a: t.u8() }})");
    let world = World::start(&game(&first, "")).await;
    let row =
        json!({ "id": 1, "weapon": { "kind": { "kind": "sword" } }, "mood": "calm", "home": { "a": 1 } });
    world.load("player", row.clone()).await;
    let later = |fields| {
        format!(
            "weapon: t.u8().optional(), mood: {states}.optional(), home: t.struct({{ b: t.u8(), {fields} }}).optional()"
        )
    };
    let retype = "export const retype =
        migrate(player, (old) => ({ weapon: 3, mood: { kind: 'sword' }, home: { b: old.home.a } }));";
    world.publish(&game(&later(""), retype), &[]).await;
    world.check("player").await;
    world.publish(&game(&later("c: t.u8().default(4)"), retype), &[]).await;
    world
        .load("player", json!({ "id": 2, "weapon": 1, "mood": { "kind": "sword" }, "home": { "b": 2 } }))
        .await;

    let warehouse = world.check("player").await;
    for column in ["weapon", "mood", "home"] {
        assert_eq!(values(&warehouse, "new", column)[0], row[column]);
        assert_eq!(values(&warehouse, "old", column), [row[column].clone()]);
    }
}
