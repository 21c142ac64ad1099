//! Rooms in loads, exports, backups and `zonedb sql`. No command publishes such a game yet, so these tests do that themselves.

use super::{Store, backed_up_past, now, stderr_of_failure, stdout};
use crate::harness::{Cluster, Shape, eventually};
use serde_json::{Value as Json, json};
use zonedb_model::Phase;
use zonedb_model::schema::Game;
use zonedb_model::{Grid, Key};
use zonedb_script::Sources;

const GAME: &str = r#"import { call, onEvict, room, t, table } from "zonedb";
export const vault = room({ id: t.key() }).size(500, 500);
export const hero = table({ id: t.key(), at: t.position().orIn(vault) });
export const mob = table({ id: t.key(), at: t.position().orIn(vault) });
export const evicted = onEvict(hero, (ctx) => ctx.update(hero, ctx.key, { at: { x: 1, y: 1 } }));
export const close = call(vault, { key: t.key() }, (ctx) => ctx.delete(vault, ctx.key)).addressedTo("key");
"#;
const VAULTS: u64 = 600;
const CENSUS: &str = "select (select count(*) from vault) as vaults, (select count(*) from mob) as mobs,
    (select count(*) from mob join vault on at ->> 'in' = vault.id where at ->> 'x' = 400) as housed,
    (select count(*) from hero where at ->> 'table' = 'vault') as inside,
    (select count(*) from hero where at ->> 'in' is null) as outside";

fn compile(sources: &Sources, previous: Option<&Game>) -> Game {
    zonedb_script::compile(sources, previous).unwrap()
}

fn inside(table: &str, key: Option<u64>, vault: u64) -> Json {
    let mut line =
        json!({ "table": table, "row": { "at": { "table": "vault", "in": vault, "x": 400, "y": 7.5 } } });
    key.into_iter().for_each(|key| line["row"]["id"] = key.into());
    line
}

async fn load(cluster: &Cluster, file: &str, lines: impl IntoIterator<Item = Json>) -> std::process::Output {
    let text = String::from_iter(lines.into_iter().map(|line| format!("{line}\n")));
    std::fs::write(cluster.folder().join(file), text).unwrap();
    cluster.cli(&["load", file]).await
}

/// Waits until the world has so many vaults, each with its hero and its ten mobs, and the other heroes are outside.
async fn comes_to_have(cluster: &Cluster, vaults: u64) {
    let mobs = 10 * vaults;
    let wanted = json!({ "vaults": vaults, "mobs": mobs, "housed": mobs, "inside": vaults, "outside": VAULTS - vaults });
    eventually(&wanted.to_string(), async || {
        let census = stdout(cluster.cli(&["sql", "--format", "json", CENSUS]).await);
        println!("{census}");
        (serde_json::from_str::<Json>(&census).unwrap() == wanted).then_some(())
    })
    .await;
}

/// A running world, loaded from one file in which every room comes after its contents.
async fn with_vaults() -> Cluster {
    let game = Some(compile(&Sources::single(GAME), None));
    let cluster = Cluster::start(Shape { game, ..Shape::default() }).await;
    let mobs = (0..10 * VAULTS).map(|n| inside("mob", (n % 2 == 0).then_some(n), n % VAULTS));
    let heroes = (0..VAULTS).map(|key| inside("hero", Some(key + 1), key));
    let vaults = (0..VAULTS).map(|key| json!({ "table": "vault", "row": { "id": key } }));
    let lines = Vec::from_iter(mobs.chain(heroes).chain(vaults));
    for _ in 0..2 {
        stdout(load(&cluster, "all.jsonl", lines.clone()).await);
        comes_to_have(&cluster, VAULTS).await;
    }
    cluster
}

#[tokio::test]
async fn a_load_makes_rooms_before_their_contents_and_refuses_rows_that_would_be_stranded() {
    let cluster = with_vaults().await;
    let stray = load(&cluster, "stray.jsonl", [5, 9001, 9000].map(|vault| inside("mob", None, vault))).await;
    let stray = stderr_of_failure(stray);
    assert!(stray.contains("2 such rooms, of which the first is vault 9000"), "{stray}");
    let mut outside = inside("mob", None, 5);
    outside["row"]["at"]["x"] = 500.into();
    let outside = stderr_of_failure(load(&cluster, "outside.jsonl", [outside]).await);
    assert!(outside.contains("line 1") && outside.contains("outside a `vault`"), "{outside}");
    comes_to_have(&cluster, VAULTS).await;

    std::fs::write(cluster.folder().join("mob.csv"), "at.table,at.in,at.x,at.y\nvault,5,1,2\n").unwrap();
    stdout(cluster.cli(&["load", "mob.csv"]).await);
    let found = cluster.cli(&[
        "sql",
        "--format",
        "json",
        "select at ->> 'in' as vault from mob where at ->> 'x' = 1",
    ]);
    assert_eq!(stdout(found.await).trim(), r#"{"vault":5}"#);

    std::fs::write(cluster.folder().join("index.ts"), GAME).unwrap();
    stdout(cluster.cli(&["publish"]).await);
}

#[tokio::test]
async fn rooms_that_are_half_deleted_are_finished_by_a_restored_world_and_by_one_of_another_grid() {
    let (old, store) = (with_vaults().await, Store::in_folder());
    let mut agent = store.agent(&old);
    agent.start();
    let paused = |phase, previous| {
        zonedb_script::with_phase(&compile(&Sources::single(GAME), previous), phase).unwrap()
    };
    let unpause = async |cluster: &Cluster| {
        let map = cluster.operator.latest_map().await.unwrap();
        cluster
            .operator
            .publish(compile(&Sources::single(GAME), Some(&map.game)), map.game_version)
            .await
            .unwrap();
    };
    old.operator.publish(paused(Phase::Paused, Some(old.game())), 1).await.unwrap();
    let client = old.client(Key(1)).await;
    for key in 0..20 {
        client.call("close", json!({ "key": key })).await.unwrap();
    }
    stdout(old.cli(&["export", "moved"]).await);
    let exported = std::fs::read_to_string(old.folder().join("moved/mob.jsonl")).unwrap();
    assert_eq!(exported.lines().count() as u64, 10 * VAULTS);
    backed_up_past(&old, now()).await;

    let (grid, game) = (Grid { columns: 3, rows: 1, zone_mm: 50_000 }, Some(paused(Phase::Moving, None)));
    let moved = Cluster::start_out_of_turn(Shape { grid, game, ..Shape::default() }).await;
    for table in ["hero", "mob", "vault"] {
        stdout(
            moved.cli(&["load", old.folder().join(format!("moved/{table}.jsonl")).to_str().unwrap()]).await,
        );
    }
    let (restored, _) = store.restore(Shape::default(), &[]).await;
    restored.wait_ready().await;
    for cluster in [&old, &moved, &restored] {
        unpause(cluster).await;
        comes_to_have(cluster, VAULTS - 20).await;
    }
}
