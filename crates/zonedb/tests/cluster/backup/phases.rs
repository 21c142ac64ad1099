//! What each command that writes does in each phase of a world, and what a move that is corrected on the way still carries.

use super::files::{bare, exported, give, publish};
use super::games::rows;
use super::{stderr_of_failure, stdout};
use crate::harness::{Cluster, eventually, take_turn};
use crate::http_calls::{headers, post};
use serde_json::json;
use std::process::Output;
use zonedb_model::Key;
use zonedb_model::Phase::{self, Exported, Moving, Paused, Playing};

const GAME: &str = "import { room } from 'zonedb';
    export const hero = table({ id: t.key() });
    export const house = room({ id: t.key() }).size(9, 9);
    export const chest = table({ id: t.key(), at: t.position().orIn(house) });
    export const ware = shared({ id: t.key() });
    export const raze = call(house, { id: t.key() }, (ctx) => ctx.delete(house, ctx.key)).addressedTo('id');
    export const wave = call(hero, {}, () => 1);";

async fn phase(world: &Cluster) -> Phase {
    zonedb_script::phase_of(&world.operator.latest_map().await.unwrap().game)
}

async fn load(world: &Cluster, table: &str, row: serde_json::Value) -> Output {
    give(world, &["load", &format!("{}.jsonl", zonedb_net::random())], json!({ "table": table, "row": row }))
        .await
}

async fn load_chest(world: &Cluster, house: u64) -> Output {
    load(world, "chest", json!({ "at": { "in": house, "table": "house", "x": 1, "y": 1 } })).await
}

/// Gives the command a file that `old` has exported.
async fn take(new: &Cluster, verb: &str, old: &Cluster, file: &str, flags: &[&str]) -> Output {
    new.cli(&[&[verb, old.folder().join("out").join(file).to_str().unwrap()], flags].concat()).await
}

async fn open(world: &mut Cluster) {
    world.add_gateway().start();
    world.wait_ready().await;
}

/// Each command, with the phase that it leaves a world in that is playing, paused, exported or moving. `None` is a refusal.
const COMMANDS: [(&str, [Option<Phase>; 4]); 12] = [
    ("call", [Some(Playing), Some(Paused), None, Some(Moving)]),
    ("load", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("load without its room", [None, Some(Paused), Some(Exported), Some(Moving)]),
    ("share", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("dead-letters --clear", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("publish --check", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("export part --rows-only", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("export part --tables hero", [Some(Playing), Some(Paused), Some(Exported), Some(Moving)]),
    ("publish --for-load", [None, None, None, Some(Moving)]),
    ("export out", [Some(Playing), Some(Exported), Some(Exported), Some(Moving)]),
    ("publish --pause", [Some(Paused), Some(Paused), Some(Exported), Some(Moving)]),
    ("publish", [Some(Playing), Some(Playing), Some(Playing), Some(Playing)]),
];

async fn succeeds(world: &Cluster, command: &str, key: u64) -> bool {
    let output = match command {
        "call" => return world.client(Key(key)).await.call("wave", json!({})).await.is_ok(),
        "load" => load(world, "hero", json!({ "id": key })).await,
        "load without its room" => {
            let output = load_chest(world, key).await;
            stdout(load(world, "house", json!({ "id": key })).await);
            output
        }
        "share" => give(world, &["share", "a.json"], json!({ "ware": [{ "id": key }] })).await,
        _ => world.cli(&Vec::from_iter(command.split(' '))).await,
    };
    output.status.success()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_command_that_writes_does_what_its_phase_allows() {
    let _turn = take_turn().await;
    let try_all = async |column: usize, wanted: Phase| {
        let mut world = Cluster::start_out_of_turn(bare()).await;
        stdout(publish(&world, GAME, if wanted == Moving { &["--for-load"] } else { &[] }).await);
        open(&mut world).await;
        for (key, (command, results)) in (1..).zip(COMMANDS) {
            if phase(&world).await != wanted {
                let map = world.operator.latest_map().await.unwrap();
                let game = zonedb_script::with_phase(&map.game, wanted).unwrap();
                world.operator.publish(game, map.game_version).await.unwrap();
            }
            let ended = (succeeds(&world, command, key).await, phase(&world).await);
            assert_eq!(
                ended,
                (results[column].is_some(), results[column].unwrap_or(wanted)),
                "`{command}` when {wanted:?}"
            );
        }
        assert!(succeeds(&world, "call", 99).await);
    };
    tokio::join!(try_all(0, Playing), try_all(1, Paused), try_all(2, Exported), try_all(3, Moving));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pause_does_not_end_while_loaded_rows_lack_their_rooms() {
    let mut world = Cluster::start(bare()).await;
    stdout(publish(&world, GAME, &["--pause"]).await);
    stdout(load_chest(&world, 1).await);
    stdout(load_chest(&world, 2).await);
    stdout(load(&world, "house", json!({ "id": 1 })).await);
    stdout(publish(&world, &format!("{GAME} export const more = 1;"), &["--pause"]).await);
    for flags in [&[][..], &["--check"], &["--abandon-rooms", "chest"]] {
        let refusal = stderr_of_failure(publish(&world, GAME, flags).await);
        assert!(refusal.contains("house 2") && refusal.contains("--abandon-rooms house"), "{refusal}");
    }
    stdout(publish(&world, GAME, &["--abandon-rooms", "house"]).await);
    eventually("one chest to go", async || (rows(&world, "chest").await.len() == 1).then_some(())).await;

    // A room that the game deletes in a later pause holds nothing up.
    stdout(publish(&world, GAME, &["--pause"]).await);
    open(&mut world).await;
    world.client(Key(1)).await.call("raze", json!({ "id": 1 })).await.unwrap();
    stdout(publish(&world, GAME, &[]).await);
}

/// The hero is online at the export, has had its yearly wage, and has a timer whose handler the new world lacks at first.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_is_corrected_on_the_way_repeats_no_tick_and_sees_nobody_off_early() {
    let base = "import { everyRow, onConnect, onDisconnect } from 'zonedb';
        export const hero = table({ id: t.key(), wages: t.u8().default(0), left: t.bool().default(false) });
        export const guild = table({ id: t.key() }), beat = table({ id: t.key(), count: t.u32() });
        export const count = everyRow(beat, 50, (ctx, { id, count }) => ctx.update(beat, id, { count: count + 1 }));
        export const bye = onDisconnect(hero, (ctx) => ctx.update(hero, ctx.key, { left: true }));
        export const wage = everyRow(hero, 365 * 86400000, (ctx, { id, wages }) => ctx.update(hero, id, { wages: wages + 1 }));";
    let game = format!("{base} export const thaw = handler({{}}, () => {{}});");
    let _turn = take_turn().await;
    let (mut old, mut new) =
        (Cluster::start_out_of_turn(bare()).await, Cluster::start_out_of_turn(bare()).await);
    stdout(publish(&old, &game, &["--pause"]).await);
    let timers = [json!({ "handler": "thaw", "due": "2200-01-01T00:00:00Z" })];
    stdout(
        give(&old, &["load", "a.jsonl"], json!({ "table": "hero", "row": { "id": 1 }, "timers": timers }))
            .await,
    );
    stdout(load(&old, "beat", json!({ "id": 1, "count": 0 })).await);
    stdout(publish(&old, &game, &[]).await);
    open(&mut old).await;
    let _client = old.client(Key(1)).await;
    let is_ready = |line: &String| line.contains("online") && line.contains(r#""wages":1"#);
    eventually("the hero", async || Some(exported(&old, "hero.jsonl").await).filter(is_ready)).await;

    stdout(publish(&new, base, &["--for-load"]).await);
    assert!(stderr_of_failure(take(&new, "load", &old, "hero.jsonl", &[]).await).contains("thaw"));
    let renamed = game.replace("const wage", "const pay");
    stdout(publish(&new, &renamed, &["--for-load", "--new-ticks", "pay"]).await);
    assert!(stderr_of_failure(take(&new, "load", &old, "hero.jsonl", &[]).await).contains("--new-ticks pay"));
    let hooked = format!("{renamed} export const fill = onZoneStart(() => {{}});");
    assert!(stderr_of_failure(publish(&new, &hooked, &["--pause"]).await).contains("used up"));
    let unhooked = game.replace("export const bye =", "const bye = () =>");
    stdout(publish(&new, &unhooked, &["--pause", "--new-ticks", "wage", "--break-handlers", "bye"]).await);
    assert!(stderr_of_failure(take(&new, "load", &old, "hero.jsonl", &[]).await).contains("--ignore-online"));
    stdout(publish(&new, &game, &["--pause"]).await);
    stdout(take(&new, "load", &old, "hero.jsonl", &[]).await);
    stdout(publish(&new, &format!("{game} export const more = 1;"), &["--pause"]).await);

    // A player who leaves after that publish is seen off no earlier than the loaded one would be.
    stdout(load(&new, "hero", json!({ "id": 2, "wages": 1 })).await);
    open(&mut new).await;
    let client = new.client(Key(2)).await;
    eventually("both to be online", async || {
        (exported(&new, "hero.jsonl").await.matches("online").count() == 2).then_some(())
    })
    .await;
    drop(client);
    eventually("the second to leave", async || (rows(&new, "hero").await[1]["left"] == true).then_some(()))
        .await;
    assert_eq!(rows(&new, "hero").await[0]["left"], false);

    stdout(publish(&new, &game, &[]).await);
    eventually("the first to leave", async || (rows(&new, "hero").await[0]["left"] == true).then_some(()))
        .await;
    assert_eq!(rows(&new, "hero").await[0]["wages"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_row_gets_its_exported_timers_just_when_it_is_created() {
    let game = "export const sale = shared({ id: t.key(), ends: t.u32().default(0) });
        export const end = handler({}, (ctx) => ctx.update(sale, ctx.key, { ends: ctx.get(sale, ctx.key).ends + 1 }));
        export const open = call(sale, { id: t.key() }, (ctx, { id }) => {
          ctx.insert(sale, { id });
          ctx.setTimer(sale, id, end, 1);
        }).addressedTo('id').requires('designer');";
    let mut world = Cluster::start(bare()).await;
    stdout(publish(&world, game, &["--pause"]).await);
    open(&mut world).await;
    for id in 1..=3 {
        let headers = headers(json!(["service", "designer"]), &id.to_string());
        assert_eq!(
            post(world.gateways[0].address, "open", &headers, json!({ "id": id })).await.unwrap().0,
            200
        );
    }
    let mut file: serde_json::Value =
        serde_json::from_str(&exported(&world, "shared-tables.json").await).unwrap();
    stdout(publish(&world, game, &[]).await);
    let ends =
        async || Vec::from_iter(rows(&world, "sale").await.iter().map(|it| it["ends"].as_u64().unwrap()));
    eventually("the sales to end", async || (ends().await == [1, 1, 1]).then_some(())).await;

    let last = file["sale"].as_array_mut().unwrap().pop().unwrap();
    stdout(give(&world, &["share", "a.json"], &file).await);
    file["sale"].as_array_mut().unwrap().push(last);
    // Bug quill-6.
    assert!(stderr_of_failure(give(&world, &["share", "a.json"], &file).await).contains("may have fired"));
    let shared = stdout(world.cli(&["share", "a.json", "--fire-overdue"]).await);
    assert!(shared.contains("1 rows get their timers"));
    eventually("the third to end again", async || (ends().await[2] == 1).then_some(())).await;
    assert_eq!(ends().await, [0, 0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_takes_from_more_than_ten_rows_of_a_table_only_what_the_operator_names() {
    let game = "export const ware = shared({ id: t.key(), a: t.u8().default(0), b: t.u8().default(0) });";
    let world = Cluster::start(bare()).await;
    stdout(publish(&world, game, &[]).await);
    // The first rows are left out, the next lack `a`, and the next lack `b`.
    let share = async |[deleted, a, b]: [u64; 3], flags: &[&str]| {
        let cell = |id, from, count| if (from..from + count).contains(&id) { "" } else { "1" };
        let line = |id| format!("{id},{},{}\n", cell(id, deleted, a), cell(id, deleted + a, b));
        let sheet = String::from_iter(["id,a,b\n".into()].into_iter().chain((deleted..100).map(line)));
        give(&world, &[&["share", "ware.csv"], flags].concat(), sheet).await
    };
    stdout(share([0, 0, 0], &[]).await);
    for few in [[10, 0, 0], [0, 10, 0], [3, 3, 4]] {
        stdout(share(few, &["--check"]).await);
    }
    for (many, names) in [([11, 0, 0], "ware"), ([0, 11, 0], "ware.a"), ([4, 4, 3], "ware,ware.a,ware.b")] {
        assert!(stderr_of_failure(share(many, &[]).await).contains(&format!("--discard {names}\n")));
        stdout(share(many, &["--check", "--discard", names]).await);
    }
    assert_eq!(rows(&world, "ware").await.len(), 100);
}
