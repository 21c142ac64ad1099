//! What a game can do through `ctx`.

use crate::{World, assert_says};
use std::time::Duration;
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, Key, Point, RowId, TableId, Value};

fn ints(values: impl IntoIterator<Item = i64>) -> Result<Value, String> {
    Ok(Value::List(values.into_iter().map(Value::Int).collect()))
}

#[test]
fn time_and_chance_come_from_the_host() {
    let mut world = World::new(
        "export const f = call(hero, {}, (ctx) =>
            [ctx.now, Date.now(), +new Date(), new Date().getHours(), ctx.random() * 4, Math.random() * 4, ctx.caller]);",
    );
    let now = 1_700_000_000_123;
    assert_eq!(world.call("f", []), ints([now, now, now, 22, 1, 1, 1]));
}

#[test]
fn every_type_goes_through_a_row_unchanged() {
    let mut world = World::new(
        "const fields = { b: t.bool(), i: t.int(), f: t.float(), s: t.string(), y: t.bytes(), k: t.key(),
            p: t.point(), l: t.list(t.string()), o: t.u8().optional() };
        export const all = table({ id: t.key(), ...fields });
        export const f = call(all, fields, (ctx, args) => {
            const key = ctx.insert(all, args);
            ctx.update(all, key, { ...ctx.get(all, key) });
        });",
    );
    let values = [
        Value::Bool(true),
        Value::Int(1 - (1 << 53)),
        Value::Float(2.0),
        Value::Text("žluť 🦀".into()),
        Value::Bytes(vec![0, 255]),
        Value::Int((1 << 53) - 1),
        Value::Point(Point { x: -999_999_999, y: 1 }),
        Value::List(vec![Value::Text("a".into())]),
        Value::Null,
    ];
    world.call("f", values.clone()).unwrap();
    let stored = world.zone.rows.values().next().unwrap();
    assert_eq!(stored.view().iter().map(|(_, value)| value).collect::<Vec<_>>(), values);
}

#[test]
fn rows_are_found_by_place_owner_and_index() {
    let mut world = World::new(
        "export const bag = table({ id: t.key(), with: t.owner(hero) });
        export const f = call(hero, {}, (ctx) => {
            for (const id of [1, 2, 3]) ctx.insert(hero, { id, at: { x: id, y: 0 }, level: id * 10 });
            ctx.insert(bag, { id: 7, with: { owner: 2 } });
            const found = [ctx.within(hero, { x: 0, y: 0 }, 2), ctx.ownedBy(bag, 2), ctx.find(hero, 'level', 30),
                ctx.between(hero, 'level', 15, 99)];
            return found.flat().map((row) => row.id);
        });
        export const g = call(hero, {}, (ctx) => ctx.find(hero, 'name', 'x').length);",
    );
    assert_eq!(world.call("f", []), ints([1, 2, 7, 3, 2, 3]));
    assert_says(world.call("g", []), &["no column `name` that is .indexed()"]);
}

#[test]
fn timers_hooks_and_the_log() {
    let mut world = World::new(
        "export const ring = handler({}, () => {});
        export const hello = onConnect(hero, (ctx) => { console.log('hello', ctx.key, { a: 1 }); ctx.setTimer(hero, ctx.key, ring, 1.5) });
        export const bye = onDisconnect(hero, (ctx) => ctx.cancelTimer(hero, ctx.key, ring));",
    );
    let (row, none) = (RowId::new(TableId(0), Key(4)), Cells::default());
    world.run(row, Entry::Connect, &none).unwrap();
    assert_eq!(world.zone.log, [r#"hello 4 {"a":1}"#]);
    assert_eq!(world.zone.timers[&(row, "ring".into())], Duration::from_micros(1500));
    world.run(row, Entry::Disconnect, &none).unwrap();
    assert!(world.zone.timers.is_empty());
    assert_says(world.run(row, Entry::Returned("ring", "no"), &none), &["no .returned()"]);
    assert_says(world.call("ring", []), &["no call `ring`"]);
}

#[test]
fn a_rejection_cannot_be_caught() {
    let mut world = World::new(
        "export const f = call(hero, {}, (ctx) => { try { ctx.reject('no') } catch { ctx.reject('caught') } return 1 });
        export const g = call(hero, {}, () => 2);",
    );
    for _ in 0..2 {
        assert_eq!(world.call("f", []), Err("no".into()));
        assert_eq!(world.call("g", []), Ok(Value::Int(2)));
    }
}

#[test]
fn a_getter_may_use_ctx_while_it_is_being_read() {
    let mut world = World::new(
        "export const f = call(hero, {}, (ctx) =>
            ctx.insert(hero, { id: 1, get at() { return { x: ctx.insert(hero, { id: 2, at: { x: 0, y: 0 } }), y: 0 } } }));",
    );
    assert_eq!(world.call("f", []), Ok(Value::Int(1)));
    assert_eq!(world.zone.rows.len(), 2);
}

#[test]
fn a_renamed_handler_has_one_timer_under_all_its_names() {
    // One new name sorts before the old one, and the other after it.
    for new in ["amerce", "punish"] {
        let text = |exports: &str| {
            format!(
                "const fine = handler({{}}, () => {{}});
                export {{ {exports} }};
                export const set = call(hero, {{}}, (ctx) => ctx.setTimer(hero, 1, fine, 5));
                export const cancel = call(hero, {{}}, (ctx) => ctx.cancelTimer(hero, 1, fine));"
            )
        };
        let first = crate::compile(&text("fine"), None).unwrap();
        let renamed = crate::compile(&text(&format!("fine, fine as {new}")), Some(&first)).unwrap();
        // New timers take the new name, so that the old one can be retired.
        for (call, left) in [("set", vec![new]), ("cancel", vec![])] {
            let mut world = World::of(&first);
            world.call("set", []).unwrap();
            world.logic = zonedb_script::load(&renamed).unwrap();
            world.call(call, []).unwrap();
            assert_eq!(Vec::from_iter(world.zone.timers.keys().map(|(_, name)| name)), left);
        }
    }
}

/// The bug logic-1960.
#[test]
fn a_timer_can_be_cancelled_after_its_handler_has_become_a_request() {
    let text = |kind: &str| {
        format!(
            "import {{ request }} from 'zonedb';
            export const beat = {kind}({{}}, () => {{}});
            export const set = call(hero, {{}}, (ctx) => ctx.setTimer(hero, 1, beat, 5));
            export const cancel = call(hero, {{}}, (ctx) => ctx.cancelTimer(hero, 1, beat));"
        )
    };
    let first = crate::compile(&text("handler"), None).unwrap();
    let second = crate::compile(&text("request"), Some(&first)).unwrap();
    let mut world = World::of(&first);
    world.call("set", []).unwrap();
    world.logic = zonedb_script::load(&second).unwrap();
    assert_eq!(world.zone.timers.len(), 1);
    world.call("cancel", []).unwrap();
    assert!(world.zone.timers.is_empty());
    assert!(world.call("set", []).unwrap_err().contains("is a request"));
}

#[test]
fn fields_that_would_be_ignored_for_not_being_an_objects_own_are_refused() {
    let run = |changes: &str| {
        let game = format!(
            "export const pet = table({{ id: t.key(), age: t.u8().default(0) }});
            export const f = call(hero, {{}}, (ctx) => {{
                const key = ctx.insert(pet, {{}});
                ctx.update(pet, key, {changes});
                return ctx.get(pet, key).age;
            }});"
        );
        World::new(&game).call("f", [])
    };
    for changes in [
        "new Map([['age', 3]])",
        "new Set(['age'])",
        "new Date()",
        "[]",
        "() => ({ age: 3 })",
        "new (class { get age() { return 3 } })()",
        "Object.create({ age: 3 })",
    ] {
        assert_says(run(changes), &["needs a plain object"]);
    }
    for changes in [
        "{ age: 3 }",
        "{ get age() { return 3 } }",
        "Object.assign(Object.create(null), { age: 3 })",
        "new (class { age = 3; bark() {} })()",
    ] {
        assert_eq!(run(changes), Ok(Value::Int(3)), "{changes}");
    }
}
