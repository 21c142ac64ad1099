//! A value is kept exactly, or refused. No part of it is dropped in silence.

use crate::{World, assert_says, compile};
use zonedb_model::query::Operand;
use zonedb_model::{Point, Value};

#[test]
fn float_constants_are_exact() {
    let text = "const odds = Array.from({ length: 500 }, (_, n) => 1 / (n + 1));
        export const dice = table({ id: t.key(), odds: t.list(t.float()).default(odds), luck: t.float() });
        export const lucky = query({}, (q) => q.from(dice).where('luck', '==', 1 / 11).keys(1));";
    let game = compile(text, None).unwrap();
    let odds = (1..=500).map(|n| Value::Float(1.0 / f64::from(n))).collect();
    assert!(game.schema.tables[1].columns[0].default == Some(Value::List(odds)));
    assert_eq!(
        game.schema.queries[0].selects[0].filters[0].value,
        Operand::Constant(Value::Float(1.0 / 11.0))
    );
    let nudged = text.replace("1 / (n + 1)", "n == 2 ? 0.33333333333333337 : 1 / (n + 1)");
    let changed = compile(&nudged, Some(&game)).unwrap().schema;
    assert!(changed.tables == game.schema.tables);
    assert_eq!(changed.evolutions().flat_map(|evolution| &evolution.defaults).count(), 1);
}

#[test]
fn a_point_has_only_x_and_y() {
    let run = |body: &str| {
        let text = format!(
            "export const bag = table({{ id: t.key(), at: t.positionOrOwner(hero), path: t.list(t.point()).default([]) }});
            export const go = handler({{ to: t.point() }}, () => {{}});
            class High {{ x = 1; y = 2; get z() {{ return 3 }} }}
            export const f = call(hero, {{}}, (ctx) => {body});"
        );
        World::new(&text).call("f", [])
    };
    for body in [
        "ctx.insert(hero, { at: { x: 1, y: 2, z: 3 } })",
        "ctx.insert(hero, { at: { x: 1, y: 2, floor: 3 } })",
        "ctx.insert(hero, { at: new High() })",
        "ctx.insert(bag, { at: { x: 1, y: 2, owner: 3 } })",
        "ctx.insert(bag, { at: { owner: 3, slot: 1 } })",
        "ctx.insert(bag, { at: { owner: 3 }, path: [{ x: 1, y: 2, z: 3 }] })",
        "ctx.send(hero, 1, go, { to: { x: 1, y: 2, z: 3 } })",
        "ctx.within(hero, { x: 1, y: 2, z: 3 }, 5)",
        "({ x: 1, y: 2, z: 3 })",
    ] {
        assert_says(run(body), &["nothing else"]);
    }
    assert_eq!(run("({ y: 2, x: 1, z: undefined })"), Ok(Value::Point(Point { x: 1000, y: 2000 })));

    for declaration in [
        "table({ id: t.key(), home: t.point().default({ x: 1, y: 2, z: 3 }) })",
        "call(hero, { path: t.list(t.point()).default([{ x: 1, y: 2, z: 0 }]) }, () => {})",
        "query({}, (q) => q.from(hero).within(5).of({ x: 1, y: 2, z: 3 }))",
    ] {
        assert_says(compile(&format!("export const x = {declaration};"), None), &["nothing else"]);
    }
}

#[test]
fn a_default_that_cannot_be_stored_is_refused() {
    let table = |kind: &str| compile(&format!("export const x = table({{ id: t.key(), a: {kind} }});"), None);
    for default in ["Infinity", "-Infinity", "NaN", "() => 1"] {
        for kind in ["t.float().optional()", "t.float()", "t.u8().optional()"] {
            assert_says(table(&format!("{kind}.default({default})")), &["the default of `a` must be"]);
        }
    }
    table("t.float().optional().default(null)").unwrap();
}

#[test]
fn only_numbers_and_strings_have_an_order() {
    let filter = |kind: &str, test: &str| {
        let text = format!(
            "export const x = table({{ id: t.key(), a: {kind} }});
            export const q = query({{ a: {kind} }}, (q, {{ a }}) => q.from(x).where('a', '{test}', a).keys(1));"
        );
        compile(&text, None)
    };
    for kind in ["t.bool()", "t.bytes()", "t.point()", "t.list(t.u8())"] {
        for test in ["<", "<=", ">", ">="] {
            assert_says(filter(kind, test), &["`x.a`", "== or !="]);
        }
        filter(kind, "!=").unwrap();
    }
    for kind in ["t.u8()", "t.float()", "t.key()", "t.string()"] {
        filter(kind, "<").unwrap();
    }
    let union = "export const x = table({ id: t.key(), level: t.bool() });
        export const q = query({}, (q) => q.from(hero, x).where('level', '<', 3).keys(1));";
    assert_says(compile(union, None), &["`x.level`"]);
}

/// Bug misc-2.
#[test]
fn half_an_emoji_is_refused_with_its_cause() {
    for body in ["ctx.insert(note, { text: half })", "ctx.insert(note, { lines: [half] })", "half", "[half]"]
    {
        let mut world = crate::World::new(&format!(
            "export const note = table({{ id: t.key(), text: t.string().optional(), lines: t.list(t.string()).optional() }});
             const half = 'a\u{1f600}'.slice(0, 2);
             export const go = call(hero, {{}}, (ctx) => {body});"
        ));
        crate::assert_says(world.call("go", []), &["half of a surrogate pair"]);
    }
}
