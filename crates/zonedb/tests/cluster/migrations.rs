//! What clients see of changes to tables, under `zonedb test`. `backup/migrations.rs` has the test on real processes.

use crate::game_tests::run_tests;

/// The folder also has `corrected.ts`, which is `index` without its first `throw`.
fn assert_passes([previous, index, tests]: [&str; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let corrected = &*index.replacen("throw ", "", 1);
    for (name, text) in [
        ("corrected.ts", corrected),
        ("previous.ts", previous),
        ("index.ts", index),
        ("index.test.ts", tests),
    ] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let (has_passed, output) = run_tests(folder.path(), &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn the_guides_test_passes() {
    let blocks = include_str!("../../../../docs/guides/migrations.md").split("```ts\n").skip(1);
    assert_passes(Vec::from_iter(blocks.filter_map(|block| block.split("```").next())).try_into().unwrap());
}

/// The table is full, so `friend` takes over the id of `secret`, and carries the mark too.
#[test]
fn no_query_shows_filters_or_follows_a_dropped_value_in_the_column_that_has_its_id() {
    let previous = r#"import { migrate, query, t, table } from "zonedb";
        const padding = Object.fromEntries(Array.from({ length: 62 }, (_, n) => [`c${n}`, t.u8().optional()]));
        export const hero = table({ id: t.key(), at: t.position(), secret: t.key(), ...padding });
        const all = (q, source) => q.from(source).inside({ x: 0, y: 0 }, { x: 9, y: 9 });
        export const places = query({}, (q) => all(q, hero.with("at")));"#;
    let index = previous.replace("secret: t.key()", "friend: t.key().default(0)")
        + r#"export const befriend = migrate(hero, (old) => {
          if (old.id === 1) throw new Error("stuck");
          return old.id === 2 ? {} : { friend: old.secret };
        });
        export const shown = query({}, (q) => all(q, hero.with("friend")));
        export const filtered = query({}, (q) => all(q, hero.with("at")).where("friend", "==", 2));
        export const followed = query({}, (q) => q.from(hero.with("at")).keys(q.row(hero, q.caller).friend));"#;
    let tests = r#"import { assert, test } from "zonedb/test";
        test("old values stay hidden", { game: "previous.ts" }, async (world) => {
          world.load("hero", [1, 2, 3].map((id) => ({ id, at: { x: 1, y: 1 }, secret: 2 })));
          world.publish("index.ts", { drop: ["hero.secret"] });
          assert(world.takeExceptions()[0].includes("stuck"));
          const rows = async (key: number, query: string) => {
            const result = (await world.connect(key)).subscribe(query);
            await result.ready;
            return [...result.rows("hero").values()].map((row) => `${row.id}${row.friend ?? ""}`).sort();
          };
          assert.equal(await rows(1, "places"), ["1", "2", "3"]);
          assert.equal(await rows(3, "followed"), ["2"]);
          assert.equal(world.row("hero", 1).friend, 0);

          let answered = 0;
          const waiting = ["shown", "filtered", "followed"].map((query) => rows(1, query).finally(() => answered++));
          await world.advance(5000);
          assert.equal(answered, 0);
          world.publish("corrected.ts");
          assert.equal(await Promise.all(waiting), [["12", "20", "32"], ["1", "3"], ["2"]]);
        });"#;
    assert_passes([previous, &index, tests]);
}

#[test]
fn a_rename_alone_gives_a_fresh_snapshot_and_loads_take_the_new_default() {
    let previous = r#"import { query, t, table } from "zonedb";
        export const hero = table({ id: t.key(), xp: t.u32().default(1), path: t.list(t.u8()).default([4]) });
        export const me = query({}, (q) => q.from(hero).keys(q.caller).where("path", "==", [4]));"#;
    let index = previous
        .replace("xp: t.u32().default(1)", "fame: t.u32().default(2).was('xp')")
        .replace("t.u8()", "t.float()");
    let tests = r#"import { assert, test } from "zonedb/test";
        test("renamed", { game: "previous.ts" }, async (world) => {
          world.load("hero", [{ id: 1, path: [4] }]);
          const me = (await world.connect(1)).subscribe("me");
          await me.ready;
          world.publish();
          world.load("hero", [{ id: 2 }]);
          await world.until(() => me.rows("hero").get(1)?.fame === 1);
          assert.equal(world.rows("hero").map((row) => row.fame), [1, 2]);
        });"#;
    assert_passes([previous, &index, tests]);
}

#[test]
fn a_shared_table_migrates_and_what_is_shared_afterwards_does_not() {
    let previous = r#"import { everyZone, migrate, shared, t } from "zonedb";
        export const price = shared({ id: t.key(), gold: t.u32().indexed(), note: t.string().optional() });"#;
    let index = previous.replace(", note: t.string().optional()", "")
        + r#"export const inflate = migrate(price, (old) => ({ gold: old.gold * 10 }));
        export const look = everyZone(1, (ctx) => {
          if (ctx.get(price, 599).gold !== 10 || ctx.find(price, "gold", 10, { after: 598 }).length !== 1) throw new Error("old");
        });"#;
    let tests = r#"import { assert, test } from "zonedb/test";
        test("shared", { game: "previous.ts", zones: [1, 1] }, async (world) => {
          world.share({ price: Array.from({ length: 600 }, (_, id) => ({ id, gold: 1, note: "a" })) });
          world.publish("index.ts", { drop: ["price.note"] });
          assert(world.rows("price").every((row) => row.gold === 10));
          world.share({ price: [{ id: 1, gold: 7 }, { id: 599, gold: 10 }] });
          await world.advance(100);
          assert.equal(world.rows("price"), [{ id: 1, gold: 7 }, { id: 599, gold: 10 }]);
        });"#;
    assert_passes([previous, &index, tests]);
}

#[test]
fn a_test_cannot_publish_what_a_cluster_would_refuse() {
    let tables = r#"import { handler, migrate, t, table } from "zonedb";
        export const hero = table({ id: t.key() });"#;
    let previous = format!("{tables} export const pay = handler({{}}, () => {{}});");
    let index =
        format!(r#"{tables} export const fix = migrate(hero, () => {{ throw new Error("stuck"); }});"#);
    let tests = r#"import { assert, test } from "zonedb/test";
        test("refusals", { game: "previous.ts" }, async (world) => {
          world.load("hero", [{ id: 1 }]);
          await assert.rejects(async () => world.publish(), "--break-handlers pay");
          world.publish("index.ts", { breakHandlers: ["pay"] });
          assert(world.takeExceptions()[0].includes("stuck"));
          await assert.rejects(async () => world.publish("previous.ts"), "need the migration `fix`");
        });"#;
    assert_passes([&previous, &index, tests]);
}

/// Bug logic-23.
#[test]
fn a_test_cannot_publish_a_start_hook_beside_an_unfilled_table() {
    let previous = r#"import { onZoneStart, shared, t } from "zonedb";
        export const price = shared({ id: t.key() });"#;
    let index = format!(
        "{previous} export const camp = shared({{ id: t.key() }}), settle = onZoneStart(() => {{}});"
    );
    let tests = r#"import { assert, test } from "zonedb/test";
        test("before the first share", { game: "previous.ts" }, (world) => world.publish());
        test("after it", { game: "previous.ts" }, async (world) => {
          world.share({ price: [{ id: 1 }] });
          await assert.rejects(async () => world.publish(), "the start hook `settle` would run before");
        });"#;
    assert_passes([previous, &index, tests]);
}

/// Bug plugs-10.
#[test]
fn publishing_the_running_game_changes_nothing() {
    let previous = r#"import { migrate, t, table } from "zonedb";
        export const hero = table({ id: t.key(), gold: t.u32() });"#;
    let index =
        format!("{previous} export const tenfold = migrate(hero, (old) => ({{ gold: old.gold * 10 }}));");
    let tests = r#"import { assert, test } from "zonedb/test";
        test("again", { game: "previous.ts" }, async (world) => {
          world.load("hero", [{ id: 1, gold: 2 }]);
          for (const game of ["previous.ts", ".", ".", "."]) world.publish(game);
          assert.equal(world.row("hero", 1).gold, 20);
        });"#;
    assert_passes([previous, &index, tests]);
}
