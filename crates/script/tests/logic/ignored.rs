//! Nothing that a game gives is ignored in silence.

use crate::soundness::with_code_changed;
use crate::{World, assert_says, compile};
use zonedb_model::Value;

const IMPORTS: &str =
    "import { event, shared, request, keyOf, everyZone, everyRow, onZoneStart, onAdmit } from 'zonedb';";

fn column(kind: &str) -> String {
    format!("export const other = table({{ id: t.key(), it: {kind} }});")
}

fn select(body: &str) -> String {
    format!(
        "export const see = query({{}}, (q) => {{ const near = () => q.from(hero).within(5).of(hero, q.caller); {body} }});"
    )
}

fn run(expression: &str) -> String {
    format!(
        "{IMPORTS} export const h = handler({{}}, () => {{}}); export const go = call(hero, {{}}, (ctx) => {expression});"
    )
}

/// Each with what its error says.
fn declarations() -> Vec<(String, &'static str)> {
    let plain = [
        ("export const a = table({ id: t.key() }, { unique: 'id' });", "table() was given more"),
        ("export const a = shared({ id: t.key() }, {});", "shared() was given more"),
        ("export const a = event({ at: t.position() }, 50);", "event() was given more"),
        ("export const a = table({ id: t.key().optional() });", "is its key"),
        ("export const a = table({ id: t.key().default(1) });", "is its key"),
        (
            "export const a = table({ id: t.key(), at: t.position() }).visibleAcross(5).visibleAcross(9);",
            "used once",
        ),
        ("hero.visibleAcross(5);", "nothing uses that"),
        ("export const a = call(hero, {}, () => {}, { requires: 'gm' });", "call() was given more"),
        ("export const a = call(hero, { n: t.u8().indexed() }, () => {});", "cannot be .indexed()"),
        ("export const a = call(hero, {}, function* () {});", "generator"),
        ("export const a = call(hero, { who: t.key() }, () => {}).addressedTo();", "name of a parameter"),
        (
            "export const a = call(hero, { who: t.key() }, () => {}); a.addressedTo('who');",
            "nothing uses that",
        ),
        ("export const a = handler({}, () => {}, () => {});", "handler() was given more"),
        ("export const a = handler({}, () => {}).ordered(false);", ".ordered() was given more"),
        ("export const a = handler({}, () => {}); a.returned(() => {});", "nothing uses that"),
        ("export const a = request({}, () => {}).replied(() => 1).replied(() => 2);", "used once"),
        ("export const a = everyZone(50, () => {}, { jitter: 5 });", "everyZone() was given more"),
        ("export const a = everyRow(hero, 50, () => {}, 'level');", "everyRow() was given more"),
        ("export const a = onZoneStart(() => {}, 1);", "onZoneStart() was given more"),
        ("export const a = onAdmit(hero, () => {}, 1);", "onAdmit() was given more"),
        ("onConnect(hero, () => {});", "would never run"),
        ("onDisconnect(hero, () => {});", "would never run"),
        ("keyOf('guild', 'red');", "keyOf() was given more"),
        ("new Date(0).toLocaleDateString('de');", "no locale"),
    ];
    let columns = [
        ("t.string(1, 16)", "t.string() was given more"),
        ("t.u8(0, 100)", "t.u8() was given more"),
        ("t.float(0, 1)", "t.float() was given more"),
        ("t.key(hero)", "t.key() was given more"),
        ("t.int(0, 9, 3)", "t.int() was given more"),
        ("t.list(t.key(), 8)", "t.list() was given more"),
        ("t.u8().optional(false)", ".optional() was given more"),
        ("t.u8().indexed({ unique: true })", ".indexed() was given more"),
        ("t.u8().default(undefined)", "the default of `it`"),
        ("t.u8().default(1).default(2)", "used once"),
    ];
    let selects = [
        ("return q.from(hero).keys(1, 2);", ".keys() was given more"),
        ("return q.from(hero).within(5).of({ x: 1, y: 1 }, 7);", "a point alone"),
        ("return near().where('level', '>', 1, 9);", ".where() was given more"),
        ("return near().orderBy('level').limit(5, 10);", ".limit() was given more"),
        ("return near().nearest(5).nearest(9);", "used once"),
        ("const all = near(); all.where('level', '>', 1); return all;", "nothing uses that"),
    ];
    let plain = plain.map(|(text, why)| (text.to_owned(), why));
    let others = columns
        .map(|(it, why)| (column(it), why))
        .into_iter()
        .chain(selects.map(|(it, why)| (select(it), why)));
    plain.into_iter().chain(others).collect()
}

const RUNS: [(&str, &str); 14] = [
    ("new Date(0).toLocaleDateString('en-US', { timeZone: 'Asia/Tokyo' })", "toLocaleDateString takes no"),
    ("new Date(0).toLocaleTimeString(undefined, { hour12: false })", "toLocaleTimeString takes no"),
    ("new Date(0).toLocaleString('de')", "toLocaleString takes no"),
    ("(1234.5).toLocaleString('de')", "toLocaleString takes no"),
    ("[1234.5].toLocaleString('de')", "toLocaleString takes no"),
    ("new Uint8Array(1).toLocaleString('ar')", "toLocaleString takes no"),
    ("'ann'.localeCompare('Ann', 'en', { sensitivity: 'base' })", "localeCompare takes no"),
    ("'a2'.localeCompare('a10', undefined, { numeric: true })", "localeCompare takes no"),
    ("'i'.toLocaleUpperCase('tr')", "toLocaleUpperCase takes no"),
    ("'I'.toLocaleLowerCase('tr')", "toLocaleLowerCase takes no"),
    ("ctx.random(1, 6) < 7", "ctx.random was given more"),
    ("ctx.hasRole('gm', 'admin')", "ctx.hasRole was given more"),
    ("ctx.get(hero, 1, ['level'])", "ctx.get was given more"),
    ("ctx.send(hero, 1, h, {}, { delay: 50 })", "ctx.send was given more"),
];

#[test]
fn a_declaration_with_a_part_that_would_be_ignored_is_refused_at_its_line() {
    for (text, why) in declarations() {
        let result = compile(&format!("{IMPORTS} {text}"), None);
        assert!(result.is_err(), "{text}");
        assert_says(result, &[why, ":2"]);
    }
}

#[test]
fn a_name_may_stand_once_in_an_object() {
    for text in [
        column("t.u8(), 'it': t.string()"),
        column("t.enum({ a: { n: t.u8() }, a: {} })"),
        run("ctx.update(hero, 1, { level: 1, level: 2 })"),
    ] {
        assert_says(compile(&text, None), &["is named twice", ":2"]);
    }
}

#[test]
fn a_run_with_an_argument_that_would_be_ignored_is_rejected() {
    for (expression, why) in RUNS {
        let result = World::new(&run(expression)).call("go", []);
        assert!(result.is_err(), "{expression}");
        assert_says(result, &[why]);
    }
}

#[test]
fn what_ignores_nothing_is_accepted() {
    let text = "const name = t.string().indexed(), base = { id: t.key(), hp: t.u8() };
        export const pet = table({ ...base, hp: t.u16(), name, mood: t.u8().default(null).optional() });
        export const rename = call(pet, { who: t.key(), name }, () => {}).addressedTo('who').requires('gm');
        const plain = handler({}, () => {});
        export const first = plain, second = plain.returned(() => {}).ordered();
        const box = { get it() { return 1; }, set it(value) {} };";
    let callbacks = "[['a'].map(keyOf)[0] === keyOf('a'), ['gm'].some(ctx.hasRole), Array.from({ length: 2 }, ctx.random).length,
        ctx.get(hero, 1, undefined), 'a'.localeCompare('b', undefined)].join()";
    let result = World::new(&format!("{text} {}", run(callbacks))).call("go", []);
    assert_eq!(result, Ok(Value::Text("true,false,2,,-1".into())));
}

/// Such a game has no mark after its links, and no links if it has none.
#[test]
fn a_game_that_was_stored_before_these_rules_still_loads_and_runs() {
    let stored = |text: &str, old: &str, new: &str| {
        let game = with_code_changed(compile(text, None).unwrap(), old, new);
        World::of(&zonedb_script::with_edition(&game, zonedb_model::logic::Edition::Lenient))
    };
    let room = format!("globalThis.{}", "x".repeat(100));
    for (expression, _) in RUNS {
        assert!(stored(&run(&room), &room, expression).call("go", []).is_ok(), "{expression}");
    }
    let text = format!("export const a = handler({{}}, () => {{}}); {room};");
    for unused in [
        "t.string(1, 16).default(undefined)",
        "hero.visibleAcross(5)",
        "a.ordered(false)",
        "(1).toLocaleString('de')",
    ] {
        stored(&text, &room, unused);
    }
}

/// Bug plugs-9.
#[test]
fn a_choice_of_columns_that_no_query_uses_is_refused() {
    let game = |top: &str, inside: &str, source: &str| {
        let query = format!("query({{}}, (q) => {{ {inside} return q.from({source}).keys(q.caller); }})");
        compile(&format!("{top} export const me = {query};"), None)
    };
    assert_says(game("", "hero.without('name');", "hero"), &["index.ts:2", ".without() returns"]);
    assert_says(game("hero.with('level');", "", "hero"), &["index.ts:2", ".with() returns"]);
    assert_says(game("", "hero.without('name');", "hero.without('level')"), &[".without() returns"]);
    game("const shown = hero.without('name');", "", "shown").unwrap();
}
