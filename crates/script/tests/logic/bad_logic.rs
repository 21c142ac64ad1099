//! Bad logic costs its own call, which says where it went wrong, and nothing else.

use crate::{World, assert_says, compile};
use std::cell::Cell;
use std::time::Duration;
use zonedb_model::Value;
use zonedb_script::{Sources, TimeLimit};

/// Runs `body` from line 7, below types that the JavaScript lacks.
#[track_caller]
fn fails(body: &str, words: &[&str]) {
    let mut world = World::new(&format!(
        "interface Unused {{\n  a: number\n}}\nexport const good = call(hero, {{}}, () => [...'abc'].length);
        export const bad = call(hero, {{}}, (ctx) => {{\n{body}\n}});"
    ));
    for _ in 0..3 {
        assert_says(world.call("bad", []), words);
        assert_eq!(world.call("good", []), Ok(Value::Int(3)));
    }
}

#[test]
fn a_throw_names_its_line() {
    fails("throw new Error('boom');", &["index.ts:7: boom"]);
    fails("const a = 1;\n\nthrow 'a string';", &["index.ts:9: a string"]);
    fails("const row = ctx.get(hero, 5)!;\nreturn row.level;", &["index.ts:8: ", "level"]);
    fails(
        "class Mine extends Error { name = 'Mine'; constructor() { super(); this.message = 'mine' } }\nthrow new Mine();",
        &["mine"],
    );
    fails("[1]\n.map((x) => x)\n.map((x: any) => x.a.b);", &["index.ts:9: "]);
}

#[test]
fn what_is_not_a_function_is_named() {
    fails("\nctx.gte(hero, 1);", &["index.ts:8: `ctx.gte` is not a function"]);
    fails("const f: any = 3; f();", &["index.ts:7: `f` is not a function"]);
    fails("[1].map((x) => x).filtr((x) => x).join();", &["index.ts:7: `.filtr` is not"]);
    fails("[1].forEach((x) => 'é🦀'.padd(x));", &["index.ts:7: `\"é🦀\".padd` is not"]);
    fails("ctx.lg(Math.abs(2));", &["index.ts:7: `Math.abs` or `ctx.lg` is not"]);
    fails("[1].map(3);", &["index.ts:7: not a function"]);
}

/// This clock moves a millisecond each time that it is read.
#[test]
fn work_that_is_not_counted_ends_by_the_clock() {
    thread_local!(static LOOKS: Cell<u32> = const { Cell::new(0) });
    let clock = || Duration::from_millis(LOOKS.replace(LOOKS.get() + 1).into());
    let game = "export const short = call(hero, {}, () => 3);
        export const long = call(hero, {}, () => { for (let n = 0; n < 100_000; n++); });
        export const searching = call(hero, {}, (ctx) => { for (let n = 0; n < 1000; n++) ctx.within(hero, { x: 0, y: 0 }, 1); });";
    let mut world = World::new(game);
    assert!(world.call("long", []).is_ok() && world.call("searching", []).is_ok());

    let limit = TimeLimit { clock, limit: Duration::from_millis(5) };
    world.logic = zonedb_script::load_within(&compile(game, None).unwrap(), Some(limit)).unwrap();
    assert_says(world.call("long", []), &["index.ts:3: ", "takes too long"]);
    assert_says(world.call("searching", []), &["index.ts:4: ", "takes too long"]);
    LOOKS.set(0);
    assert!((0..10_000).all(|_| world.call("short", []) == Ok(Value::Int(3))));
    assert!(LOOKS.get() < 10, "short calls read the clock {} times", LOOKS.get());
}

/// Each turn could be as dear as a comparison of two huge strings. Here any two looks at the clock are too far apart.
#[test]
fn a_run_of_few_steps_ends_by_the_clock_too() {
    thread_local!(static LOOKS: Cell<u64> = const { Cell::new(0) });
    let clock = || Duration::from_secs(LOOKS.replace(LOOKS.get() + 1));
    let limit = TimeLimit { clock, limit: Duration::from_millis(250) };
    for body in [
        "for (let n = 0; n < 400; n++);",
        "let n = 0; again: while (n < 400) if (++n) continue again;",
        "let n = 0; do n++; while (n < 400);",
        "for (const _ of 'a'.repeat(400));",
        "for (const _ in 'a'.repeat(400)) {}",
        "[...'a'.repeat(400)].forEach((letter) => letter);",
        "function twice(n: number) { if (n) { twice(n - 1); twice(n - 1); } } twice(8);",
    ] {
        let game = format!("export const dear = call(hero, {{}}, () => {{ {body} }});");
        let mut world = World::new(&game);
        assert_eq!(world.call("dear", []), Ok(Value::Null));
        world.logic = zonedb_script::load_within(&compile(&game, None).unwrap(), Some(limit)).unwrap();
        assert_says(world.call("dear", []), &["index.ts:2: ", "takes too long"]);
    }
}

#[test]
fn counting_turns_costs_a_game_no_steps_and_gives_it_no_state() {
    let mut world =
        World::new("export const long = call(hero, {}, () => { for (let n = 0; n < 480_000; n++); });");
    assert_eq!(world.call("long", []), Ok(Value::Null));
    fails("for (;;) globalThis.__zonedb_glance();", &["endless loop"]);
    assert_says(compile("export const peek = () => __zonedb_turns;", None), &["zonedb's own"]);
}

#[test]
fn endless_loops_end() {
    fails("let n = 0;\nwhile (true) n++;", &["index.ts:8: ", "endless loop"]);
    fails("for (;;) try { for (;;); } catch {} finally { continue; }", &["index.ts:7: ", "endless loop"]);
    fails("/(a+)+$/.test('a'.repeat(60) + '!');", &["index.ts:7: ", "endless loop"]);
    fails("for (;;) ctx.insert(hero, { at: { x: 1, y: 1 } });", &["index.ts:7: ", "endless loop"]);
    fails("throw { toString() { for (;;); } };", &["index.ts:7: "]);
}

#[test]
fn built_ins_that_never_yield_pay_in_advance() {
    fails("'a'.repeat(400_000).indexOf('a'.repeat(200_000) + 'b');", &["index.ts:7: ", "too many steps"]);
    fails("new Array(2 ** 32 - 1).includes(1);", &["index.ts:7: ", "too many steps"]);
    fails("const a = new Uint8Array(1 << 20); for (;;) a.fill(1);", &["index.ts:7: ", "too many steps"]);
}

#[test]
fn recursion_ends() {
    fails("const down = (n: number): number => down(n + 1) + 1;\ndown(0);", &["index.ts:7: ", "stack"]);
    fails("JSON.parse('['.repeat(200_000));", &["index.ts:7: ", "stack"]);
}

#[test]
fn memory_is_bounded() {
    fails("const all = [];\nfor (;;) all.push(new Uint8Array(1 << 20));", &["index.ts:8: ", "memory"]);
    fails("new ArrayBuffer(2 ** 30);", &["index.ts:7: ", "memory"]);
    fails("try { new ArrayBuffer(2 ** 30); } catch {}", &["memory"]);
    fails("let a: any;\nfor (;;) a = { a, b: [a, a, a], c: {}, d: {}, e: {} };", &["index.ts:8: ", "memory"]);
    fails(
        "const a: any[] = []; a.push(a);\nfor (;;) a.push({ a, b: [a, a, a], c: {}, d: {} });",
        &["index.ts:8: ", "memory"],
    );
}

#[test]
fn wrong_values_are_named() {
    let insert = |row: &str, words: &[&str]| {
        fails(&format!("ctx.insert(hero, {row});"), &[&["index.ts:7: "], words].concat())
    };
    insert("{ at: { x: NaN, y: 0 } }", &["`at` of `hero` must be a point"]);
    insert(
        "{ at: { x: 0, y: 0 }, level: 256 }",
        &["`level` of `hero` must be an integer from 0 to 255, not 256"],
    );
    insert("{ at: { x: 0, y: 0 }, level: 1.5 }", &["not 1.5"]);
    insert("{ at: { x: 0, y: 0 }, name: 5 }", &["`name` of `hero` must be a string"]);
    insert("{ at: { x: 0, y: 0 }, levle: 1 }", &["`hero` has no `levle`"]);
    insert("{ at: { x: 0, y: 0 }, name: 'x'.repeat(70_000) }", &["at most 65536 bytes"]);
    insert("{}", &["`at` of `hero`", "missing"]);
    insert("{ id: -1 }", &["expected a key, not -1"]);
    fails("ctx.update(hero, 9, { level: 2 });", &["index.ts:7: no such row here"]);
    fails("ctx.get('hero', 1);", &["index.ts:7: ", "must be a table"]);
    fails("ctx.send(hero, 1, good);", &["index.ts:7: ", "must be a handler"]);
    fails("return { a: 1 };", &["a call may return"]);
}

#[test]
fn wrong_arguments_are_named() {
    let mut world =
        World::new("export const f = call(hero, { n: t.float(), s: t.string().default('') }, () => {});");
    assert_says(world.call("f", [Value::Float(f64::NAN)]), &["`n` of `f` must be a finite number, not NaN"]);
    assert_says(world.call("f", []), &["`n` of `f`"]);
    assert_says(world.call("f", [Value::Float(1.0), Value::Text("x".repeat(70_000))]), &["at most 65536"]);
    assert_says(world.call("f", [Value::Float(1.0), Value::Null, Value::Null]), &["more arguments"]);
    assert_says(world.call("g", []), &["no call `g`"]);
}

#[test]
fn a_module_that_does_not_load_says_where() {
    assert_says(compile("\nconst a = ;", None), &["index.ts:3: "]);
    assert_says(compile("type A = 1;\nnowhere();", None), &["index.ts:3: ", "nowhere"]);
    assert_says(compile("export const a = table({ id: 5 });", None), &["index.ts:2: `id` needs a type"]);
    assert_says(compile("import fs from 'fs'; fs.rm();", None), &["cannot import \"fs\""]);
    assert_says(compile("for (;;);", None), &["index.ts:2: ", "endless loop"]);
}

#[test]
fn a_game_of_several_files_blames_the_right_one() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    std::fs::create_dir(folder.path().join("rules")).unwrap();
    write("index.ts", "export * from './tables'; export { bad } from './rules/bad.js';");
    write("tables.ts", "import { table, t } from 'zonedb'; export const hero = table({ id: t.key() });");
    write(
        "rules/bad.ts",
        "import { call } from 'zonedb';\nimport { hero } from '../tables';\nexport const bad = call(hero, {}, () => { throw Error('no') });",
    );
    write("page.ts", "this is not part of the game");
    let game = zonedb_script::compile(&Sources::read(folder.path()).unwrap(), None).unwrap();
    assert_says(World::of(&game).call("bad", []), &["rules/bad.ts:3: no"]);
}

#[test]
fn a_run_has_a_million_turns_or_calls() {
    for body in ["", "if (n % 2) sum++; if (n % 3) sum++; if (n % 5) sum++;"] {
        let game = |turns| format!("let sum = 0; for (let n = 0; n < {turns}; n++) {{ {body} }}");
        let mut world =
            World::new(&format!("export const long = call(hero, {{}}, () => {{ {} }});", game(980_000)));
        assert_eq!(world.call("long", []), Ok(Value::Null), "{body}");
        fails(&game(1_020_000), &["too many steps"]);
    }
    let calls = "const one = () => 1; export const long = call(hero, {}, () => { for (let n = 0; n < 490_000; n++) one(); });";
    assert_eq!(World::new(calls).call("long", []), Ok(Value::Null));
}

/// The prices in `docs/limits.md`. Each figure here includes the step of the loop's turn.
#[test]
fn each_kind_of_work_costs_its_documented_steps() {
    let branches = "if (n % 2) sum++;".repeat(20);
    let prices = [
        (branches.as_str(), 12),
        ("ctx.get(hero, small);", 52),
        ("ctx.get(hero, large);", 251),
        ("ctx.delete(hero, ctx.insert(hero, { at: { x: 1, y: 1 } }));", 102),
        ("ctx.log(n);", 1001),
        ("new ArrayBuffer(4096 + 32_000);", 1001),
        ("list.indexOf(1);", 1001),
        ("text.indexOf('y');", 1001),
        ("JSON.parse(json);", 1001),
    ];
    let is_mispriced = |(turn, steps): &(&str, u32)| {
        let run = |total: u32| {
            let game = format!(
                "export const long = call(hero, {{}}, (ctx) => {{
                  const [text, list, json] = ['x'.repeat(16_000), Array(4000).fill(0), '1'.padEnd(4000)];
                  const [small, large] = ['', 'x'.repeat(3200)].map((name) => ctx.insert(hero, {{ at: {{ x: 1, y: 1 }}, name }}));
                  let sum = 0;
                  for (let n = 0; n < {}; n++) {{ {turn} }}
                }});",
                total / steps
            );
            World::new(&game).call("long", [])
        };
        run(900_000).is_err() || run(1_100_000).is_ok()
    };
    assert_eq!(Vec::from_iter(prices.into_iter().filter(is_mispriced)), []);
}

/// Bug logic-1200. The steps must end such a loop long before the limit of time would.
#[test]
fn an_endless_loop_that_logs_or_reads_a_large_row_is_ended_by_its_steps() {
    for (turn, turns) in [("ctx.log(n);", 2000), ("ctx.get(hero, id);", 1000)] {
        let mut world = World::new(&format!(
            "export const long = call(hero, {{}}, (ctx) => {{
              const id = ctx.insert(hero, {{ at: {{ x: 1, y: 1 }}, name: 'x'.repeat(60_000) }});
              for (let n = 0; n < {turns}; n++) {turn}
            }});"
        ));
        assert_says(world.call("long", []), &["too many steps"]);
    }
}

#[test]
fn a_run_has_the_steps_to_write_8_mib_and_to_read_it() {
    let mut world = World::new(
        "const name = 'x'.repeat(64_000);
        export const write = call(hero, {}, (ctx) => { for (let n = 0; n < 131; n++) ctx.insert(hero, { at: { x: 1, y: 1 }, name }); });
        export const read = call(hero, {}, (ctx) => ctx.all(hero).length);",
    );
    assert_eq!([world.call("write", []), world.call("read", [])], [Ok(Value::Null), Ok(Value::Int(131))]);
}
