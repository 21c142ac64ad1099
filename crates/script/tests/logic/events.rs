//! What a game may do with an event, and what it is told when it does something else.

use crate::{World, assert_says, compile};
use zonedb_model::{Cells, Point, TableId, Value};

const HOWL: &str = "import { event } from 'zonedb'; export const howl = event({ at: t.position(), loud: t.u8().default(3) });\n";

#[test]
fn an_event_is_checked_and_given_its_defaults() {
    let world =
        |body: &str| World::new(&format!("{HOWL}export const f = call(hero, {{}}, (ctx) => {body});"));
    let mut good = world("ctx.emit(howl, { at: { x: 1, y: 0 } })");
    good.call("f", []).unwrap();
    let cells = Cells::numbered([Value::Point(Point { x: 1000, y: 0 }), Value::Int(3)]);
    assert_eq!((good.zone.events, good.zone.rows.len()), (vec![(TableId(1), cells)], 0));
    for (body, words) in [
        ("ctx.emit(howl, {})", "`at` of `howl` must be a point"),
        ("ctx.emit(howl, { at: { x: 1, y: 0 }, '': 1 })", "`howl` has no"),
        ("ctx.emit(hero, { at: { x: 1, y: 0 } })", "must be an event(...)"),
        ("ctx.insert(howl, { at: { x: 1, y: 0 } })", "use ctx.emit"),
        ("ctx.get(howl, 0)", "use ctx.emit"),
    ] {
        assert_says(world(body).call("f", []), &["index.ts:3", words]);
    }
}

#[test]
fn an_event_cannot_stand_in_for_a_table() {
    for (declaration, words) in [
        ("event({ loud: t.u8() })", "who hears it"),
        ("call(howl, {}, () => {})", "expected a table"),
        ("table({ id: t.key(), at: t.owner(howl) })", "expected a table"),
        ("query({}, (q) => q.from(howl).keys(1))", "has no key"),
        (
            "query({}, (q) => q.from(howl).within(1).of(hero, 1).orderBy('loud').limit(1))",
            "no order or limit",
        ),
        ("query({}, (q) => q.from(hero).within(1).of(howl, 1))", ".of() needs a point"),
    ] {
        assert_says(compile(&format!("{HOWL}export const x = {declaration};"), None), &[words]);
    }
    let stored = HOWL.replace("event({", "table({ id: t.key(),");
    assert_says(compile(HOWL, Some(&compile(&stored, None).unwrap())), &["between a table and an event"]);
}
