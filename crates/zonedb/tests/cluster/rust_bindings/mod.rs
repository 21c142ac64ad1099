//! The output of `zonedb generate --lang rust` compiles, and plays against a real cluster.

#[rustfmt::skip]
mod bindings;

use crate::backup::{stderr_of_failure, stdout};
use crate::harness::{Cluster, Shape, eventually, patiently, zonedb};
use bindings::*;
use zonedb_client::typed::{Bytes, InRoom, Key, OrIn, Owned, OwnedBy, Place, Point, RowChange};
use zonedb_client::{Error, json};
use zonedb_model::Value;

const GAME: &str = include_str!("game.ts");

#[test]
fn the_bindings_that_these_tests_compile_are_what_the_generator_writes() {
    let (folder, here) =
        (tempfile::tempdir().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/rust_bindings"));
    std::fs::write(folder.path().join("index.ts"), GAME).unwrap();
    assert!(
        zonedb().args(["generate", "--lang", "rust"]).current_dir(&folder).output().unwrap().status.success()
    );
    let fresh = std::fs::read_to_string(folder.path().join("bindings.rs")).unwrap();
    assert!(fresh == include_str!("bindings.rs"), "run `zonedb generate {here}/game.ts --lang rust`");
}

async fn start() -> (Cluster, Game) {
    let cluster = crate::types::start(GAME).await;
    let game = Game(cluster.client(Key(1)).await);
    (cluster, game)
}

#[tokio::test]
async fn typed_changes_and_events_come_in_order() {
    let (_cluster, game) = start().await;
    let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
    let listen = move |change: Result<_, _>| _ = sender.send(change.unwrap());
    let everyone = game.everyone_with(EveryoneArgs::default(), listen).await.unwrap();
    let mut next = async || patiently("a change", changes.recv()).await.unwrap();
    let old = EveryoneWalkerRow { id: Key(1), at: Point::default(), steps: 1 };
    let new = EveryoneWalkerRow { id: Key(1), at: Point { x: 1.5, y: 2.0 }, steps: 2 };
    for (row, change) in [
        (&old, RowChange::Insert(old.clone())),
        (&new, RowChange::Update { old: old.clone(), new: new.clone() }),
    ] {
        let done = eventually("a step", async || game.move_(MoveArgs { to: row.at }).await.ok()).await;
        assert_eq!(done.value, Value::Int(row.steps));
        assert_eq!(next().await, EveryoneChange::Walker(change));
        assert_eq!(next().await, EveryoneChange::Stomp(StompEvent { at: row.at, by_whom: Key(1) }));
    }
    assert_eq!((everyone.walker().get(Key(1)), everyone.walker().get(Key(2))), (Ok(Some(new)), Ok(None)));
}

#[tokio::test]
async fn every_type_is_sent_and_read_and_old_bindings_outlast_a_publish() {
    let (cluster, game) = start().await;
    eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
    let load = vec![Option_ { item: Key(1 << 52), grade: Grade::Unknown_, wear: None }];
    let bare = MakeArgs {
        type_: true,
        crate_: Bytes(vec![1, 255]),
        hit_points: None,
        hit_points_: None,
        luck: None,
        order: Order::Idle,
    };
    let full = MakeArgs {
        hit_points: Some(9),
        hit_points_: Some(vec!["é".into()]),
        luck: Some(None),
        order: Order::Carry { load },
        ..bare.clone()
    };
    let mut keys = Vec::new();
    for args in [&bare, &full] {
        keys.push(Key(game.make(args.clone()).await.unwrap().value.as_int().unwrap() as u64));
    }
    let first = ThingRow {
        serial: keys[0],
        at: Place::With(Owned { owner: Key(1) }),
        type_: true,
        crate_: Bytes(vec![1, 255]),
        hit_points: -7,
        hit_points_: None,
        luck: Some(0.5),
        order: Order::Idle,
    };
    let second = ThingRow {
        serial: keys[1],
        hit_points: 9,
        hit_points_: full.hit_points_,
        luck: None,
        order: full.order,
        ..first.clone()
    };
    let mine = game.mine().await.unwrap();
    assert_eq!(mine.thing().rows(), Ok(vec![second, first]));

    for bad in [
        MakeArgs { luck: Some(Some(f64::NAN)), ..bare.clone() },
        MakeArgs { hit_points: Some(1 << 40), ..bare.clone() },
        MakeArgs { order: Order::Unknown, ..bare.clone() },
    ] {
        assert!(matches!(game.make(bad).await, Err(Error::Refused(_))));
    }

    crate::types::publish(&cluster, &GAME.replace("idle: {}", "fly: { high: t.u8() }, idle: {}")).await;
    let flying =
        json!({ "type": false, "crate": "", "hitPoints": 99, "order": { "kind": "fly", "high": 1 } });
    eventually("the new game", async || game.0.call("make", flying.clone()).await.ok()).await;
    eventually("the new row", async || {
        (mine.thing().rows().unwrap().first()?.order == Order::Unknown).then_some(())
    })
    .await;
    crate::types::publish(
        &cluster,
        &GAME
            .replace("idle: {}", "fly: { high: t.u8() }, idle: {}")
            .replace("from(thing)", "from(thing.without('type'))"),
    )
    .await;
    let error = eventually("the hidden column to be missed", async || mine.thing().rows().err()).await;
    assert!(error.to_string().contains("generate them again"), "{error}");
}

#[tokio::test]
async fn an_owner_has_its_table_where_there_are_several_also_after_an_export_and_a_load() {
    let (cluster, game) = start().await;
    let made = eventually("a pack", async || game.stow().await.ok()).await;
    let at = Place::With(OwnedBy { owner: Key(1), table: "stall".into() });
    let wanted = vec![PackRow { id: Key(made.value.as_int().unwrap() as u64), at }];
    assert_eq!(game.stowed().await.unwrap().pack().rows().as_ref(), Ok(&wanted));

    stdout(cluster.cli(&["export", "out"]).await);
    let file = cluster.folder().join("out/pack.jsonl");
    let other =
        Cluster::start_out_of_turn(Shape { game: Some(cluster.game().clone()), ..Shape::default() }).await;
    let wrong = json!({ "table": "pack", "row": { "at": { "table": "thing", "key": 1 } } });
    std::fs::write(other.folder().join("wrong.jsonl"), wrong.to_string()).unwrap();
    let refusal = stderr_of_failure(other.cli(&["load", "wrong.jsonl"]).await);
    assert!(refusal.contains("a `pack` is never owned by a `thing`"), "{refusal}");
    stdout(other.cli(&["load", file.to_str().unwrap()]).await);
    let stowed = Game(other.client(Key(1)).await).stowed().await.unwrap();
    eventually("the pack to reach its stall", async || {
        (stowed.pack().rows().unwrap() == wanted).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_place_has_its_room_and_never_passes_for_a_point() {
    let (_cluster, game) = start().await;
    let made = eventually("a bat", async || game.dig().await.ok()).await;
    let bat = Key(made.value.as_int().unwrap() as u64);
    let bats = game.bats(BatsArgs { key: bat }).await.unwrap();
    let inside = |x| OrIn::In(InRoom { room: Key(1), table: "cave".into(), x, y: 2.0 });
    for (out, at) in
        [(false, inside(2.5)), (false, inside(3.5)), (true, OrIn::Outside(Point { x: 3.0, y: 4.0 }))]
    {
        game.fly(FlyArgs { bat, out }).await.unwrap();
        let wanted = Some(BatRow { id: bat, at });
        eventually("the bat to fly", async || (bats.bat().get(bat).unwrap() == wanted).then_some(())).await;
    }
    assert!(serde_json::from_value::<Place>(json!({ "table": "cave", "in": 1, "x": 1, "y": 2 })).is_err());
}

#[tokio::test]
async fn a_shared_table_of_structs_is_filled_from_a_file_and_read_whole() {
    let (cluster, game) = start().await;
    let file = json!({ "ware": [{ "id": 4, "contents": [{ "item": 7 }] }] });
    std::fs::write(cluster.folder().join("wares.json"), file.to_string()).unwrap();
    let output = cluster.cli(&["share", "wares.json"]).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let shop = game.shop().await.unwrap();
    let ware = eventually("the ware", async || shop.ware().get(Key(4)).unwrap()).await;
    assert_eq!(ware.contents, [Option_ { item: Key(7), grade: Grade::Poor, wear: None }]);
}

#[tokio::test]
async fn old_bindings_outlast_the_first_field_of_an_enum() {
    let (cluster, game) = start().await;
    eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
    let variants = r#"{ poor: {}, unknown: {}, "very-fine": {}, rare: { by: t.key() } }"#;
    let later = GAME
        .replace(r#""poor", "unknown", "very-fine""#, variants)
        .replace(r#"default("poor")"#, r#"default({ kind: "poor" })"#)
        + "export const later = call(walker, {}, () => {});";
    crate::types::publish(&cluster, &later).await;
    eventually("the new game", async || game.0.call("later", json!({})).await.ok()).await;

    let order = Order::Carry { load: vec![Option_ { item: Key(1), grade: Grade::VeryFine, wear: None }] };
    let (crate_, hit_points, hit_points_, luck) = Default::default();
    game.make(MakeArgs { type_: true, crate_, hit_points, hit_points_, luck, order: order.clone() })
        .await
        .unwrap();
    assert_eq!(game.mine().await.unwrap().thing().rows().unwrap()[0].order, order);
}

/// Bug libraries-2.
#[tokio::test]
async fn rows_leave_by_their_old_names_when_a_publish_ends_their_query_and_renames_their_table() {
    let (cluster, game) = start().await;
    eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
    let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
    // The step's event goes to another zone, where it may come before or after the snapshot.
    let listen = move |change| match change {
        Ok(EveryoneChange::Stomp(_)) => {}
        change => _ = sender.send(change),
    };
    let _everyone = game.everyone_with(EveryoneArgs::default(), listen).await.unwrap();
    crate::types::publish(&cluster, &with_walkers_renamed().replace("everyone", "everybody")).await;
    let row = EveryoneWalkerRow { id: Key(1), at: Point::default(), steps: 1 };
    for change in [RowChange::Insert(row.clone()), RowChange::Delete(row)] {
        assert_eq!(patiently("a change", changes.recv()).await, Some(Ok(EveryoneChange::Walker(change))));
    }
}

/// Bug leads-20.
#[tokio::test]
async fn old_bindings_are_outdated_by_the_renaming_of_a_table_or_of_an_optional_column() {
    let (cluster, game) = start().await;
    eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
    game.0.call("make", json!({ "type": false, "crate": "", "order": { "kind": "idle" } })).await.unwrap();
    let later = with_walkers_renamed()
        .replace("  luck: t.float().optional().default(0.5),\n", "")
        .replace("...awkward }", r#"...awkward, fortune: t.float().optional().default(0.5).was("luck") }"#);
    crate::types::publish(&cluster, &later).await;
    eventually("the new game", async || game.0.schema().table_named("hiker").map(drop)).await;
    let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
    let listen = move |change| _ = sender.send(change);
    let everyone = game.everyone_with(EveryoneArgs::default(), listen).await.unwrap();
    assert_eq!(everyone.walker().rows().unwrap_err().table, "walker");
    assert_eq!(everyone.walker().get(Key(1)).unwrap_err().table, "walker");
    assert_eq!(patiently("a change", changes.recv()).await.unwrap().unwrap_err().table, "walker");
    let error = game.mine().await.unwrap().thing().rows().unwrap_err();
    assert!(error.problem.contains("luck"), "{error}");
}

/// Bug apps-6.
#[tokio::test]
async fn old_bindings_are_outdated_by_a_column_of_bytes_that_has_become_text() {
    let later = GAME.replace("crate: t.bytes()", "crate: t.string()");
    let cluster = crate::types::start(&later).await;
    let game = Game(cluster.client(Key(1)).await);
    eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
    game.0
        .call("make", json!({ "type": false, "crate": "Anna", "order": { "kind": "idle" } }))
        .await
        .unwrap();
    let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
    let mine = game.mine_with(move |change| _ = sender.send(change)).await.unwrap();
    let error = mine.thing().rows().unwrap_err();
    assert_eq!(error.problem, "`crate` is now text");
    assert_eq!(patiently("a change", changes.recv()).await, Some(Err(error)));
}

/// Bug trails-5.
#[tokio::test]
async fn old_bindings_do_not_take_an_owner_of_another_table_for_their_own() {
    let later = GAME.replace("export const stall = table({ id: t.key() });", "").replace(
        "export const thing = table({ serial: t.key(), at: t.positionOrOwner(walker)",
        "export const stall = table({ id: t.key() });
        export const thing = table({ serial: t.key(), at: t.positionOrOwner(walker, stall)",
    );
    let later = later
        .replace("{ owner: ctx.caller }", "{ owner: 1, table: args.type ? walker : stall }")
        .replace("ownedBy(walker, q.caller).orderBy(\"hitPoints\", \"desc\")", "ownedBy(OWNER, 1)");
    for (owner, is_known) in [("walker", true), ("stall", false)] {
        let cluster = crate::types::start(&later.replace("OWNER", owner)).await;
        let game = Game(cluster.client(Key(1)).await);
        let (sender, mut changes) = tokio::sync::mpsc::unbounded_channel();
        eventually("a step", async || game.move_(MoveArgs { to: Point::default() }).await.ok()).await;
        let mine = game.mine_with(move |change| _ = sender.send(change)).await.unwrap();
        game.0
            .call("make", json!({ "type": is_known, "crate": "", "order": { "kind": "idle" } }))
            .await
            .unwrap();
        assert_eq!(patiently("a change", changes.recv()).await.unwrap().is_ok(), is_known);
        assert_eq!(mine.thing().rows().is_ok(), is_known);
        // The bindings of release 0.5 do not name the owner's table.
        assert!(zonedb_client::typed::Table::<ThingRow>::new(&mine.0, "thing").rows().is_err());
    }
}

fn with_walkers_renamed() -> String {
    let end = "default(\"mine\"),\n})";
    GAME.replace("walker", "hiker").replace(end, &format!(r#"{end}.was("walker")"#))
}
