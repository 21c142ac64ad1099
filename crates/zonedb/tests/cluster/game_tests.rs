//! `zonedb test`, on the example games and on tests that are meant to fail.

use crate::harness::zonedb;
use std::fs;
use std::path::Path;

const GAME: &str = r#"import { call, handler, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), gold: t.u32().default(10), seal: t.bytes().default([]) });
export const item = table({ id: t.key(), at: t.owner(player) });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
export const give = call(player, { to: t.key(), gold: t.u32() }, (ctx, { to, gold }) => {
  const me = ctx.get(player, ctx.caller)!;
  if (me.gold < gold) ctx.reject("too poor");
  ctx.update(player, ctx.caller, { gold: me.gold - gold });
  ctx.send(player, to, receive, { gold });
});
export const receive = handler({ gold: t.u32() }, (ctx, { gold }) => {
  if (gold === 7) throw new Error("unlucky");
  ctx.update(player, ctx.key, { gold: ctx.get(player, ctx.key)!.gold + gold });
}).returned(() => {});
export const invest = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, receive, 3_600_000, { gold: 1 }));
export const roll = call(player, {}, (ctx) => (ctx.log("rolled"), ctx.random()));
export const all = query({}, (q) => q.from(player).inside({ x: 0, y: 0 }, { x: 999, y: 999 }));
"#;

const HEAD: &str = r#"import { assert, test, type World } from "zonedb/test";
const join = async (world: World, key: number, x: number) => { const db = await world.connect(key); await db.call("join", { at: { x, y: 5 } }); return db; };
"#;

/// Returns whether all passed, and what was printed.
pub fn run_tests(game: &Path, args: &[&str]) -> (bool, String) {
    let output = zonedb().arg("test").arg(game).args(args).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// `tests` begin on line 3.
fn run(tests: &str, args: &[&str]) -> (bool, String) {
    run_with("", tests, args)
}

/// The same, with `more` at the end of the game.
fn run_with(more: &str, tests: &str, args: &[&str]) -> (bool, String) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("index.ts"), format!("{GAME}{more}")).unwrap();
    fs::write(folder.path().join("gold.test.ts"), format!("{HEAD}{tests}")).unwrap();
    run_tests(folder.path(), args)
}

#[test]
fn every_example_game_passes_its_own_tests() {
    let games = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../games")).unwrap();
    let mut tested = 0;
    for game in games.map(|game| game.unwrap().path()).filter(|game| game.join("index.ts").exists()) {
        let (has_passed, output) = run_tests(&game, &[]);
        assert!(has_passed || output.contains("no test was found"), "{}:\n{output}", game.display());
        tested += usize::from(has_passed);
    }
    assert!(tested > 0);
}

#[test]
fn tests_have_several_zones_virtual_time_and_a_disk() {
    let tests = r#"
test("a gift crosses a border", { zones: [3, 1], zoneSize: 10 }, async (world) => {
  const [ada, bob] = [await join(world, 1, 5), await join(world, 2, 25)];
  const view = bob.subscribe("all");
  await ada.call("give", { to: bob.me, gold: 4 });
  await world.until(() => view.rows("player").get(2)?.gold === 14);
  assert.equal([world.zoneOf("player", 1), world.zoneOf("player", 2), bob.grid.columns], [0, 2, 3]);
  assert.equal((await assert.rejects(ada.call("give", { to: 2, gold: 9 }), "too poor")).answer.outcome, "rejected");
});
test("a timer of an hour outlasts a restart", async (world) => {
  const ada = await join(world, 1, 5);
  await ada.call("invest");
  const due = world.now + 3_600_000;
  world.restart();
  await world.advance(due - world.now - 100);
  assert.equal(world.row("player", 1).gold, 10);
  await world.advance(200);
  assert.equal(world.row("player", 1).gold, 11);
  await ada.call("invest");
});
test("rows are loaded, and a row in transit is counted once", async (world) => {
  world.load("player", [{ id: 9, at: { x: 200, y: 200 }, seal: new Uint8Array([1, 2]) }]);
  world.load("item", [{ at: { owner: 9 } }]);
  assert.equal(world.rows("player"), [{ id: 9, at: { x: 200, y: 200 }, gold: 10, seal: new Uint8Array([1, 2]) }]);
  assert.equal(world.zoneOf("item", world.rows("item")[0].id), 15);
  await join(world, 1, 5);
  for (let step = 0; step < 200; step++, await world.advance(0.05)) assert.equal(world.rows("player").length, 2);
});
test("an exception can be expected", async (world) => {
  await (await join(world, 1, 5)).call("give", { to: 1, gold: 7 });
  await world.advance(100);
  assert.equal(world.takeExceptions(), ["`receive` failed: index.ts:12: unlucky"]);
});"#;
    let (has_passed, output) = run(tests, &[]);
    assert!(has_passed && output.contains("All 4 passed"), "{output}");
}

/// Bug walls-3.
#[test]
fn a_run_that_is_made_again_once_its_index_is_whole_fails_no_test() {
    let more = r#"export const rock = table({ id: t.key(), at: t.position(), ore: t.u32().indexed() });
export const mine = call(player, { ore: t.u32() }, (ctx, { ore }) => ctx.find(rock, "ore", ore)[0].ore);"#;
    let tests = r#"test("a rock is found", { zones: [1, 1] }, async (world) => {
  world.load("rock", Array.from({ length: 20000 }, (_, ore) => ({ at: { x: 5, y: 5 }, ore })));
  const ada = await join(world, 1, 5);
  assert.equal((await ada.call("mine", { ore: 7 })).value, 7);
  assert.equal(world.takeExceptions(), []);
  await assert.rejects(ada.call("mine", { ore: 20000 }));
  assert.equal(world.takeExceptions().length, 1);
});"#;
    let (has_passed, output) = run_with(more, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn a_test_fails_with_its_line_whatever_goes_wrong() {
    let tests = r#"test("assertion", (world) => assert.equal(world.rows("player"), [1]));
test("rejection", async (world) => { await (await join(world, 1, 5)).call("give", { to: 2, gold: 99 }); });
test("exception", async (world) => { await (await join(world, 1, 5)).call("give", { to: 1, gold: 7 }); await world.advance(100); });
test("condition", async (world) => { await world.until(() => world.rows("item").length); });
test("success", async (world) => { await assert.rejects(join(world, 1, 5)); });
test("listener", async (world) => { (await join(world, 1, 5)).subscribe("all").on("insert", () => assert(false, "heard")); await world.advance(500); });
test("hang", () => new Promise(() => {}));
test("fine", () => {});"#;
    let (has_passed, output) = run(tests, &[]);
    assert!(!has_passed && output.contains("7 failed, and 1 passed"), "{output}");
    let expected = [
        ("assertion", "expected [1], and got []\n          at gold.test.ts:3"),
        ("rejection", "too poor\n          at gold.test.ts:4"),
        ("exception", "in the game, `receive` failed: index.ts:12: unlucky"),
        ("condition", "at gold.test.ts:6"),
        ("success", "it succeeded\n          at gold.test.ts:7"),
        ("listener", "heard"),
        ("hang", "does not happen"),
    ];
    for (report, (name, words)) in output.split("FAILED").skip(1).zip(expected) {
        assert!(report.contains(name) && report.contains(words), "{report}");
    }
    assert!(run(tests, &["--only", "fine"]).0);
    assert!(!run(tests, &["--only", "no such test"]).0);
}

#[test]
fn a_test_runs_the_same_way_every_time_unless_its_seed_differs() {
    let test = |seed| {
        let body = r#"console.log((await (await world.connect("ada")).call("roll")).value, world.now, Math.random())"#;
        run(&format!("test('dice', {{ seed: {seed} }}, async (world) => {body});"), &["--show-log"]).1
    };
    assert!(test(1).contains("] rolled"), "{}", test(1));
    assert_eq!(test(1), test(1));
    assert_ne!(test(1), test(2));
}

#[test]
fn roles_claims_and_kicks_work_in_tests() {
    let game = r#"import { claims, onAdmit } from "zonedb";
export const read = claims("name");
export const door = onAdmit(player, (ctx) => { if (ctx.get(player, ctx.key)?.gold === 0) ctx.reject("banned"); });
export const ban = call(player, { who: t.key() }, (ctx) => {
  ctx.update(player, ctx.key, { gold: 0 });
  ctx.kick(`by ${ctx.claim("name")}`);
}).addressedTo("who").requires("gm");"#;
    let tests = r#"test("a ban", async (world) => {
  const [ada, gm] = [await join(world, 1, 5), await world.connect("gm", { roles: ["gm"], name: "Grace" })];
  await assert.rejects(ada.call("ban", { who: gm.me }), "gm");
  const stopped = new Promise<Error>((resolve) => ada.on("stopped", resolve));
  await gm.call("ban", { who: ada.me });
  assert((await stopped).message.includes("by Grace"));
  await assert.rejects(world.connect(1), "banned");
});"#;
    let (has_passed, output) = run_with(game, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn ticks_run_in_every_zone_and_one_that_throws_fails_the_test() {
    let game = r#"import { everyZone, onZoneStart } from "zonedb";
export const populate = onZoneStart((ctx) => void ctx.insert(player, { at: ctx.zone.centre, gold: 0 }));
export const earn = everyZone(100, (ctx) => {
  for (const { id, gold } of ctx.all(player)) ctx.update(player, id, { gold: gold < 50 ? gold + 1 : -1 });
});"#;
    let tests = r#"test("two seconds", { zones: [2, 1] }, async (world) => {
  await world.until(() => world.rows("player").length === 2);
  const before = world.rows("player").map(({ gold }) => gold + 20);
  await world.advance(2000);
  assert.equal(world.rows("player").map(({ gold }) => gold), before);
});
test("ten seconds", (world) => world.advance(10_000));"#;
    let (_, output) = run_with(game, tests, &[]);
    assert!(
        output.contains("1 failed, and 1 passed") && output.contains("in the game, `earn` failed"),
        "{output}"
    );
}

#[test]
fn replies_borders_and_events_work_in_tests() {
    let more = r#"import { event, request } from "zonedb";
export const wolf = table({ id: t.key(), at: t.position() }).visibleAcross(20);
export const howl = event({ at: t.position(), wolves: t.u8() });
export const listen = call(player, { at: t.point() }, (ctx, { at }) => ctx.emit(howl, { at, wolves: ctx.nearby(wolf, at, 20).length }));
export const howls = query({}, (q) => q.from(howl).inside({ x: 0, y: 0 }, { x: 999, y: 999 }));
export const count = request({}, (ctx) => ctx.get(player, ctx.key)?.gold ?? ctx.reject("nobody"))
  .replied((ctx, _, gold) => gold);
export const peek = call(player, { at: t.key() }, (ctx, { at }) => ctx.ask(player, at, count));
"#;
    let tests = r#"test("over the border", { zones: [2, 1], zoneSize: 100 }, async (world) => {
  const [ada] = [await join(world, 1, 95), await join(world, 2, 150)];
  assert.equal((await ada.call("peek", { at: 2 })).value, 10);
  await assert.rejects(ada.call("peek", { at: 3 }), "nobody");

  world.load("wolf", [{ at: { x: 105, y: 5 } }, { at: { x: 190, y: 5 } }]);
  const [view, heard] = [ada.subscribe("howls"), [] as number[]];
  view.on("event", (_, { wolves }) => heard.push(wolves));
  await view.ready;
  await world.advance(500);
  await ada.call("listen", { at: { x: 101, y: 5 } });
  await world.until(() => heard.length > 0);
  assert.equal([world.zoneOf("player", 1), heard], [0, [1]]);
});"#;
    let (has_passed, output) = run_with(more, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn shared_tables_work_in_tests() {
    let more = r#"import { onZoneStart, shared } from "zonedb";
export const den = shared({ id: t.key(), at: t.point(), kind: t.string().indexed() });
export const wolf = table({ id: t.key(), at: t.position() });
export const populate = onZoneStart((ctx) => {
  for (const { at } of ctx.find(den, "kind", "wolf")) if (at.x >= ctx.zone.min.x && at.x < ctx.zone.max.x) ctx.insert(wolf, { at });
});
export const dig = call(player, {}, (ctx) => ctx.delete(den, 1));
export const meddle = call(den, {}, (ctx) => ctx.send(player, 1, receive, { gold: 1 })).requires("gm");
"#;
    let tests = r#"test("a start hook waits for the first version", { zones: [2, 1], zoneSize: 100 }, async (world) => {
  await world.advance(1000);
  const dens = [[5, "wolf"], [105, "wolf"], [106, "fox"]] as const;
  world.share({ den: dens.map(([x, kind], index) => ({ id: index + 1, at: { x, y: 5 }, kind })) });
  await world.until(() => world.rows("wolf").length === 2);
  world.restart();
  await assert.rejects((await join(world, 1, 5)).call("dig"));
  await assert.rejects((await world.connect(2, { roles: ["gm"] })).call("meddle"));
  const thrown = world.takeExceptions().join();
  assert(thrown.includes("a zone can only read") && thrown.includes("cannot send"), thrown);
  assert.equal(world.rows("den").length, 3);
});"#;
    let (has_passed, output) = run_with(more, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn a_run_on_a_shared_table_is_told_that_it_cannot_read_a_zone() {
    let game = r#"import { shared } from "zonedb";
export const ware = shared({ id: t.key() });
export const peek = call(ware, { how: t.u8() }, (ctx, { how }) =>
  void [() => ctx.get(player, 1), () => ctx.all(player), () => ctx.ownedBy(item, 1), () => ctx.within(player, { x: 5, y: 5 }, 9), () => ctx.zone][how](),
).requires("gm");"#;
    let tests = r#"test("peek", async (world) => {
  await join(world, 1, 5);
  const gm = await world.connect(2, { roles: ["gm"] });
  for (let how = 0; how < 5; how++) await assert.rejects(gm.call("peek", { how }), "is in no zone");
  world.takeExceptions();
});"#;
    let (has_passed, output) = run_with(game, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn a_check_that_checks_nothing_fails_its_test() {
    let tests = r#"test("async condition", (world) => world.until(async () => false));
test("promise", () => assert(Promise.resolve(false)));
test("promises", () => assert.equal(Promise.resolve(1), Promise.resolve(2)));
test("no await", (world) => { assert.rejects(join(world, 1, 5)); });
test("keys", () => assert.equal(new Map([[1, 0]]).keys(), new Map([[2, 0]]).keys()));
test("dates", () => assert.equal(new Date(1), new Date(2)));
test("errors", () => assert.equal(new Error("one"), new Error("other")));
test("nested", () => test("inner", () => assert(false)));
test("fine", () => assert.rejects(async () => assert.equal([new Date(1)], [new Date(1)]) ?? assert(false, "end"), "end"));"#;
    let (_, output) = run(tests, &[]);
    assert!(output.contains("8 failed, and 1 passed") && output.contains("gold.test.ts:6"), "{output}");
}

#[test]
fn a_start_hook_that_waits_for_shared_tables_runs_once_they_are_shared_empty() {
    let game = r#"import { onZoneStart, shared } from "zonedb";
export const ware = shared({ id: t.key() });
export const stock = onZoneStart((ctx) => void ctx.insert(player, { at: ctx.zone.centre, gold: ctx.all(ware).length }));"#;
    let tests = r#"test("empty", { zones: [1, 1] }, async (world) => {
  world.share({ ware: [] });
  await world.until(() => world.rows("player").length === 1);
});"#;
    let (has_passed, output) = run_with(game, tests, &[]);
    assert!(has_passed, "{output}");
}

/// Checks that each of `tests` fails, and that the output has each of `texts`.
fn assert_all_fail(more: &str, tests: &str, texts: &[&str]) {
    let (_, output) = run_with(more, tests, &[]);
    assert!(output.contains("and 0 passed") && texts.iter().all(|text| output.contains(text)), "{output}");
}

#[test]
fn what_a_test_has_started_is_checked_after_its_end() {
    let tests = r#"
test("handler", async (world) => { await join(world, 2, 200); await (await join(world, 1, 5)).call("give", { to: 2, gold: 7 }); });
test("call", async (world) => { (await join(world, 1, 5)).call("give", { to: 2, gold: 99 }); });
test("until", async (world) => { world.until(() => false); });"#;
    assert_all_fail("", tests, &["unlucky", "too poor", "write `await world.until(...)`"]);
}

#[test]
fn a_call_has_the_time_limit_of_a_cluster() {
    let slow = r#"export const slow = call(player, {}, () => {
  const [one, other] = ["a".repeat(4e6) + "b", "a".repeat(4e6) + "c"];
  let count = 0;
  for (let turn = 0; turn < 20_000; turn++) count += +(one < other);
  return count;
});"#;
    let tests = r#"test("slow", async (world) => { await (await world.connect(1)).call("slow"); });"#;
    assert_all_fail(slow, tests, &["takes too long"]);
}

#[test]
fn a_test_that_never_waits_is_stopped() {
    let tests = r#"test("loop", (world) => { while (!world.row("player", 1)) {} });
test("promises", async () => { for (;;) await null; });"#;
    assert_all_fail("", tests, &["without waiting", "gold.test.ts:3"]);
}

#[test]
fn equal_compares_all_that_values_hold() {
    let tests = r#"
test("equal", async () => {
  const bytes = (byte: number) => new Uint8Array([byte]).buffer;
  const sets = [new Set([{ id: 7 }, { id: 7 }]), new Set([{ id: 7 }, { id: 8 }])];
  for (const [one, other] of [[new Array(3), []], [bytes(1), bytes(2)], sets, [new WeakSet(), new WeakSet()], [Object(1), Object(2)]])
    await assert.rejects(() => assert.equal(one, other));
  assert.equal([new Set([{ id: 7 }, 1]), bytes(1), new Map([[[1], 2]])], [new Set([1, { id: 7 }]), bytes(1), new Map([[[1], 2]])]);
});"#;
    let (has_passed, output) = run(tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn loaded_rows_are_not_changed() {
    let deed = "export const deed = table({ id: t.key(), at: t.owner(player), title: t.struct({ owner: t.key() }), area: t.float().optional() });";
    let tests = r#"
test("load", async (world) => {
  world.load("player", [{ id: 9, at: { x: 1, y: 1 } }]);
  const deed = { at: { owner: 9 }, title: { owner: 4 } };
  world.load("deed", [deed]);
  assert.equal(world.rows("deed")[0].title, { owner: 4 });
  await assert.rejects(() => world.load("deed", [{ ...deed, area: NaN }]), "`area` is not valid");
});"#;
    let (has_passed, output) = run_with(deed, tests, &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn a_tests_dates_are_those_of_the_game() {
    let tests = r#"test("date", (world) => assert.equal([+new Date(), new Date(0).toString()], [world.now, "Thu Jan 01 1970 00:00:00 GMT+0000"]));"#;
    let (has_passed, output) = run(tests, &[]);
    assert!(has_passed, "{output}");
}

/// Runs one empty test of a game with this file of shared tables, whose hourly tick does `work`.
fn run_with_shared_tables(file: &[u8], work: &str) -> (bool, String) {
    let folder = tempfile::tempdir().unwrap();
    let game = format!(
        r#"import {{ everyZone, shared, t }} from "zonedb";
export const kind = shared({{ id: t.key(), name: t.string() }});
export const taxes = everyZone(3_600_000, (ctx) => void {work});"#
    );
    fs::write(folder.path().join("index.ts"), game).unwrap();
    fs::write(folder.path().join("shared-tables.json"), file).unwrap();
    fs::write(folder.path().join("gold.test.ts"), format!("{HEAD}test('nothing', () => {{}});")).unwrap();
    run_tests(folder.path(), &[])
}

#[test]
fn shared_tables_excuse_only_the_exceptions_that_their_rows_prevent() {
    let file = br#"{ "kind": [{ "id": 1, "name": "axe" }] }"#;
    let (has_passed, output) = run_with_shared_tables(file, "ctx.get(kind, 1)!.name");
    assert!(has_passed, "{output}");
    let (has_passed, output) = run_with_shared_tables(file, "(ctx.zone as any).center.x");
    assert!(!has_passed && output.contains("`taxes` failed"), "{output}");
}

#[test]
fn a_file_of_shared_tables_that_cannot_be_read_is_an_error() {
    let (has_passed, output) =
        run_with_shared_tables(b"{ \"kind\": [{ \"id\": 1, \"name\": \"\xe9p\xe9e\" }] }", "0");
    assert!(!has_passed && output.contains("cannot read shared-tables.json"), "{output}");
}

#[test]
fn a_check_that_begins_after_its_tests_end_fails_it() {
    let tests = r#"
test("one call", async (world) => { (await join(world, 1, 5)).call("roll").then(() => world.until(() => false)); });
test("two calls", async (world) => {
  const ada = await join(world, 1, 5);
  ada.call("roll").then(() => ada.call("roll")).then(() => world.until(() => false));
});"#;
    assert_all_fail("", tests, &["write `await world.until(...)`"]);
}

#[test]
fn what_json_would_change_is_not_loaded() {
    let deed = "export const deed = table({ id: t.key(), size: t.struct({ rooms: t.u8().default(1) }).optional(), area: t.float().optional() });";
    let tests = r#"
test("load", async (world) => {
  for (const size of [new Map([["rooms", 5]]), new Date(NaN), () => {}])
    await assert.rejects(() => world.load("deed", [{ size }]), "`size` is not valid");
  await assert.rejects(() => world.load("deed", [{ area: new Number(NaN) }]), "`area` is not valid");
  world.load("deed", [{ id: 1, size: { rooms: -0 }, area: -0 }, { id: 2, size: undefined }]);
  assert(Object.is(world.row("deed", 1).area, -0));
  assert.equal(world.rows("deed").map(({ size }) => size), [{ rooms: 0 }, null]);
});"#;
    let (has_passed, output) = run_with(deed, tests, &[]);
    assert!(has_passed, "{output}");
}

/// Bug logic-204.
#[test]
fn a_player_whose_connect_hook_is_swamped_is_turned_away_until_the_rows_are_gone() {
    let game = r#"import { onConnect, shared } from "zonedb";
export const ware = shared({ id: t.key(), price: t.u8().indexed() });
export const stuff = call(player, { to: t.key() }, (ctx, { to }) => { for (let n = 0; n < 3000; n++) ctx.insert(item, { at: { owner: to } }); });
export const tidy = call(player, {}, (ctx) => ctx.all(item).forEach(({ id }) => ctx.delete(item, id)));
export const shop = call(player, {}, (ctx) =>
  [ctx.all(ware, { limit: 1, after: 1 }), ctx.between(ware, "price", 0, 9, { limit: 2, after: 2 })].flat().map(({ id }) => id));
export const hello = onConnect(player, (ctx) => {
  for (const _ of ctx.ownedBy(item, ctx.key)) for (let n = 0; n < 900; n++);
  const me = ctx.get(player, ctx.key);
  if (me) ctx.update(player, ctx.key, { gold: me.gold + 1 });
});"#;
    let tests = r#"test("swamped", async (world) => {
  await world.load("player", [{ id: 1, at: { x: 5, y: 5 } }]);
  const stranger = await join(world, 2, 5);
  await stranger.call("stuff", { to: 1 });
  const stopped = world.connect(1).then((db) => new Promise((_, reject) => db.on("stopped", reject)));
  assert.equal((await assert.rejects(stopped, "`onConnect` goes beyond the limits")).code, "limit");
  assert.equal([world.takeExceptions().length, world.row("player", 1).gold], [1, 10]);
  await stranger.call("tidy");
  await world.advance(31_000);
  await (await world.connect(1)).call("roll");
  assert.equal(world.row("player", 1).gold, 11);
});
test("pages of a shared table", async (world) => {
  await world.share({ ware: [1, 2, 3, 4, 5].map((id) => ({ id, price: 9 - id })) });
  assert.equal((await (await join(world, 1, 5)).call("shop")).value, [2, 3, 4]);
});"#;
    let (has_passed, output) = run_with(game, tests, &[]);
    assert!(has_passed, "{output}");
}

/// Bug plugs-8.
#[test]
fn a_check_behind_a_wait_that_is_not_awaited_still_runs() {
    let folder = tempfile::tempdir().unwrap();
    let game = "import { query, t, table } from 'zonedb'; export const hero = table({ id: t.key() });
        export const me = query({}, (q) => q.from(hero).keys(q.caller));";
    std::fs::write(folder.path().join("index.ts"), game).unwrap();
    for wait in [
        "world.advance(5000)",
        "world.advance(2000).then(() => world.advance(2000))",
        "world.connect(1)",
        "(await world.connect(1)).subscribe('me').ready",
    ] {
        for holds in [true, false] {
            let test = format!(
                "import {{ assert, test }} from 'zonedb/test';
                test('late', async (world) => {{ {wait}.then(() => assert({holds})); }});"
            );
            std::fs::write(folder.path().join("index.test.ts"), test).unwrap();
            let (has_passed, output) = run_tests(folder.path(), &[]);
            assert_eq!(has_passed, holds, "{wait}: {output}");
        }
    }
}

/// Bug wires-2.
#[test]
#[should_panic(expected = "too late")]
fn what_a_test_leaves_running_lets_no_later_timer_run() {
    let folder = tempfile::tempdir().unwrap();
    let game = "import { call, handler, t, table } from 'zonedb';
        export const hero = table({ id: t.key(), tired: t.bool().default(false) });
        export const end = handler({}, () => { throw new Error('too late'); });
        export const rest = handler({}, (ctx) => ctx.update(hero, ctx.key, { tired: false }));
        export const join = call(hero, {}, (ctx) => ctx.setTimer(hero, ctx.insert(hero, { id: ctx.key }), end, 2000));
        export const step = call(hero, {}, (ctx) => {
            if (ctx.get(hero, ctx.key).tired) ctx.reject('too fast');
            ctx.update(hero, ctx.key, { tired: true });
            ctx.setTimer(hero, ctx.key, rest, 50);
        });";
    std::fs::write(folder.path().join("index.ts"), game).unwrap();
    for (left, passes) in [
        ("for (;;) { await bot.call('step'); await world.advance(200); }", true),
        ("await world.advance(90_000);", true),
        (
            "await world.advance(200_000); await bot.call('step'); await world.advance(200_000); assert(false);",
            false,
        ),
    ] {
        let test = format!(
            "import {{ assert, test }} from 'zonedb/test';
            test('bot', async (world) => {{
                const bot = await world.connect(1);
                await bot.call('join');
                void (async () => {{ {left} }})();
            }});"
        );
        std::fs::write(folder.path().join("index.test.ts"), test).unwrap();
        let (has_passed, output) = run_tests(folder.path(), &[]);
        assert!(has_passed == passes && !output.contains("too late"), "{left}: {output}");
    }
}

/// Bugs brake-1 and brake-2.
#[test]
fn what_a_test_leaves_running_keeps_its_pace_and_its_failures() {
    let folder = tempfile::tempdir().unwrap();
    let game = "import { call, t, table } from 'zonedb';
        export const hero = table({ id: t.key() });
        export const time = call(hero, {}, (ctx) => ctx.now);
        export const buy = call(hero, {}, (ctx) => ctx.reject('the shop is closed'));";
    std::fs::write(folder.path().join("index.ts"), game).unwrap();
    for (check, passes) in
        [("await bot.call('buy')", false), ("assert((await bot.call('time')).value - start > 1900)", true)]
    {
        let test = format!(
            "import {{ assert, test }} from 'zonedb/test';
            test('bot', async (world) => {{
                const bot = await world.connect(1), start = (await bot.call('time')).value;
                void (async () => {{ await world.advance(2000); {check}; }})();
            }});"
        );
        std::fs::write(folder.path().join("index.test.ts"), test).unwrap();
        let (has_passed, output) = run_tests(folder.path(), &[]);
        assert!(has_passed == passes && passes != output.contains("the shop is closed"), "{check}: {output}");
    }
}

#[test]
fn a_publish_gives_items_owners_of_another_table_and_they_keep_their_keys() {
    let later =
        GAME.replace("export const item", "export const guild = table({ id: t.key() });\nexport const item");
    let bag = "export const bag = query({}, (q) => q.from(item).ownedBy(player, q.caller));";
    let later = later.replace("t.owner(player)", "t.owner(player, guild)")
        + bag
        + "export const donate = call(player, {}, (ctx) => {
             const [{ id }] = ctx.ownedBy(item, { owner: ctx.key, table: player });
             ctx.update(item, id, { at: { owner: ctx.key, table: guild } });
           });
           export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.key));
           export const disband = call(guild, {}, (ctx) => ctx.delete(guild, ctx.key));";
    let tests = r#"test("owners", async (world) => {
  const ada = await join(world, 1, 5);
  world.load("item", [11, 12].map((id) => ({ id, at: { owner: 1 } })));
  const bag = ada.subscribe("bag");
  await world.until(() => bag.rows("item").size === 2);
  world.publish("later.ts");
  await world.until(() => bag.rows("item").get(12)?.at.table === "player");
  world.load("guild", [{ id: 1 }]);
  world.load("item", [{ id: 13, at: { owner: 1, table: "guild" } }]);
  await assert.rejects(() => world.load("item", [{ at: { owner: 1 } }]), "`at` is not valid");
  await ada.call("donate");
  await world.until(() => bag.rows("item").size === 1);
  await ada.call("quit");
  await world.advance(100);
  assert.equal(world.rows("item"), [11, 13].map((id) => ({ id, at: { owner: 1, table: "guild" } })));
  await ada.call("disband");
  await world.advance(100);
  assert.equal(world.rows("item"), []);
});"#;
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in
        [("index.ts", [GAME, bag].concat()), ("later.ts", later), ("a.test.ts", [HEAD, tests].concat())]
    {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let (has_passed, output) = run_tests(folder.path(), &[]);
    assert!(has_passed, "{output}");
}

#[test]
fn a_publish_adds_rooms_and_a_test_loads_rows_into_them() {
    let later = GAME
        .replace("query, t,", "onEvict, query, room, t,")
        .replace("export const player", "export const cave = room({ id: t.key() }).size(9, 9);\nexport const player")
        .replace("t.position()", "t.position().orIn(cave)")
        + "export const evicted = onEvict(player, (ctx) => ctx.update(player, ctx.key, { at: { x: 1, y: 1 } }));
           export const enter = call(player, {}, (ctx) => ctx.update(player, ctx.key, { at: { in: 7, x: 2, y: 2 } }));
           export const close = call(cave, { key: t.key() }, (ctx) => ctx.delete(cave, ctx.key)).addressedTo('key');";
    let near = "export const near = query({}, (q) => q.from(player).within(20).of(player, q.caller));";
    let tests = r#"test("rooms", async (world) => {
  const [ada] = [await join(world, 1, 5), await join(world, 2, 6)];
  const near = ada.subscribe("near");
  const sees = (...keys) => world.until(() => `${[...near.rows("player").keys()].sort()}` === `${keys}`);
  await sees(1, 2);
  world.publish("later.ts");
  const inside = [{ id: 3, at: { in: 7, x: 3, y: 4 } }];
  await assert.rejects(() => world.load("player", inside), "there is no `cave` with the key 7");
  world.load("cave", [{ id: 7 }]);
  await assert.rejects(() => world.load("player", [{ at: { in: 7, x: 3 } }]), "{table, in, x, y}");
  world.load("player", inside);
  assert.equal(world.row("player", 3).at, { in: 7, table: "cave", x: 3, y: 4 });
  await world.until(() => ada.schema.calls.some(({ name }) => name === "enter"));
  await ada.call("enter");
  await sees(1, 3);
  assert.equal(near.rows("player").get(1).at, { in: 7, table: "cave", x: 2, y: 2 });
  world.restart();
  await ada.call("close", { key: 7 });
  await sees(1, 2, 3);
});"#;
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("index.ts", [GAME, near].concat()),
        ("later.ts", later + near),
        ("a.test.ts", [HEAD, tests].concat()),
    ] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let (has_passed, output) = run_tests(folder.path(), &[]);
    assert!(has_passed, "{output}");
}
