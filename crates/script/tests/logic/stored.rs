//! A game that an earlier version of zonedb compiled and stored.

use crate::World;
use zonedb_model::logic::Entry;
use zonedb_model::query::Operand;
use zonedb_model::schema::Game;
use zonedb_model::{Cells, ColumnId, Key, RowId, TableId, Value};
use zonedb_script::Sources;

fn stored() -> Game {
    postcard::from_bytes(include_bytes!("stored/game.bin")).unwrap()
}

/// Its source, without the declarations that a publish now refuses.
fn source() -> &'static str {
    include_str!("stored/game.ts").split_once("// A publish now refuses").unwrap().0
}

fn compile(source: &str, previous: &Game) -> Result<Game, String> {
    zonedb_script::compile(&Sources::single(source), Some(previous))
}

/// What a row reads as if it relies on the column's default.
fn default_luck(game: &Game) -> Value {
    let mut world = World::of(game);
    world.zone.rows.insert(RowId::new(TableId(0), Key(1)), Cells::default());
    world.call("roll", []).unwrap()
}

#[test]
fn it_starts_and_is_published_again_without_changing_a_row() {
    let rounded = stored().schema.tables[0].columns[0].default.clone().unwrap();
    assert_ne!(rounded, Value::Float(1.0 / 11.0), "that version misread this default");
    let second = compile(source(), &stored()).unwrap();
    let third = compile(source(), &second).unwrap();
    assert_eq!([&stored(), &second, &third].map(default_luck), [(); 3].map(|()| rounded.clone()));
    let changed = compile(&source().replace("1 / 11", "0.0909090909"), &third).unwrap();
    assert_eq!(default_luck(&changed), rounded);
    assert_eq!(changed.schema.evolution(TableId(0)).unwrap().defaults[0].1, Some(Value::Float(0.0909090909)));

    // A publish corrects what no existing row relies on: new rows, parameters and filters.
    let exact = Value::Float(1.0 / 11.0);
    let with_insert =
        format!("{} export const born = call(hero, {{}}, (ctx) => ctx.insert(hero, {{}}));", source());
    let mut world = World::of(&compile(&with_insert, &third).unwrap());
    world.call("born", []).unwrap();
    assert_eq!(world.zone.rows.values().next().unwrap().get(ColumnId(1)), Some(exact.clone()));
    assert_eq!(second.schema.calls[0].params[0].default, Some(exact.clone()));
    assert_eq!(second.schema.queries[0].selects[0].filters[0].value, Operand::Constant(exact));
}

#[test]
fn its_timers_keep_their_arguments_when_the_next_game_reorders_them() {
    let reordered = source().replace("gold: t.u8(), gems: t.u8()", "gems: t.u8(), gold: t.u8()");
    let game = compile(&reordered, &stored()).unwrap();
    assert_eq!(zonedb_script::broken_handlers(&stored(), &game), []);
    let mut world = World::of(&game);
    world.run(RowId::default(), Entry::Handler("paid"), &Cells::numbered([7, 1].map(Value::Int))).unwrap();
    assert_eq!(world.zone.log, ["7 1"]);
}

#[test]
fn a_program_that_declares_another_schema_does_not_load() {
    let mut game = stored();
    game.schema.calls[0].params[0].name = "other".into();
    crate::assert_says(zonedb_script::load(&game), &["does not declare the schema"]);
}

/// The game as release 0.1 stored it, with nothing after the program's modules, and with a line that only it accepted.
fn of_release_0_1(line: &str, source: &str) -> Game {
    let room = format!("globalThis.{}", "x".repeat(line.len() + 1));
    let game = crate::compile(&format!("{room}; {source}"), None).unwrap();
    let game = crate::soundness::with_code_changed(game, &room, line);
    zonedb_script::with_edition(&game, zonedb_model::logic::Edition::First)
}

const PAID: &str = "export const paid = handler({ gold: t.u8(), gems: t.u8() }, (ctx, { gold, gems }) => console.log(gold, gems));";

#[test]
fn one_that_no_longer_loads_says_what_to_do_and_its_timers_keep_their_arguments_in_the_next() {
    for (line, why) in [
        ("globalThis.SEASON = new Date(5)", "holds a Date"),
        ("globalThis.FIVE = new Function('return 5')()", "cannot be made from text"),
    ] {
        let old = of_release_0_1(line, PAID);
        crate::assert_says(zonedb_script::load(&old), &[why, "release 0.1", "publish it again"]);
        let reordered = PAID.replace("gold: t.u8(), gems: t.u8()", "gems: t.u8(), gold: t.u8()");
        let new = crate::compile(&reordered, Some(&old)).unwrap();
        assert_eq!(zonedb_script::broken_handlers(&old, &new), []);
        let mut world = World::of(&new);
        world
            .run(RowId::default(), Entry::Handler("paid"), &Cells::numbered([7, 1].map(Value::Int)))
            .unwrap();
        assert_eq!(world.zone.log, ["7 1"], "{line}");
        assert_eq!(zonedb_script::broken_handlers(&old, &crate::compile("", Some(&old)).unwrap()).len(), 1);
    }
}

#[test]
fn one_that_cannot_be_run_at_all_is_followed_by_no_handler_that_could_misread_its_arguments() {
    let old = of_release_0_1("globalThis.FIVE = missing()", PAID);
    let source = format!("{PAID} export const woken = handler({{}}, () => {{}});");
    let broken = zonedb_script::broken_handlers(&old, &crate::compile(&source, Some(&old)).unwrap());
    let [(name, why)] = &broken[..] else { panic!("{broken:?}") };
    assert!(name == "paid" && why.contains("same order") && why.contains("missing"), "{broken:?}");
}

/// Release 0.1 accepted each of these. Each must now fail, and none may give another result.
#[test]
fn it_runs_by_the_same_rules_as_any_other_game() {
    for (constant, use_it) in [
        ("globalThis.SEASON = new Date(5)", "SEASON.getTime()"),
        ("globalThis.MEMO = new WeakMap([[Math, 5]])", "MEMO.get(Math)"),
        ("globalThis.TILES = new Map([[1, new Uint8Array([5])]])", "TILES.get(1)[0]"),
        ("globalThis.SUMS = new Map([[1, {}]])", "SUMS.get(1).sum ??= 5"),
        ("globalThis.hurt = new Function('n', 'return n + 2')", "hurt(3)"),
    ] {
        let game =
            of_release_0_1(constant, &format!("export const go = call(hero, {{}}, (ctx) => {use_it});"));
        let outcome = zonedb_script::load(&game).and_then(|_| World::of(&game).call("go", []));
        assert!(outcome.is_err(), "{constant}");
    }
}

/// Bug upgrades-5. Timers fire as soon as the nodes are back, before anybody can publish a corrected game.
#[test]
fn what_its_release_ignored_is_still_ignored_until_the_game_is_published_again() {
    for ignored in [
        "ctx.update(hero, id, Object.create({ level: 2 }))",
        "Array.from([hero, hero], ctx.all)",
        "ctx.all(hero, null)",
        "ctx.find(hero, 'level', 1, 1)",
        "ctx.all(hero, { limit: 0 })[0].id",
    ] {
        let source = format!(
            "export const go = call(hero, {{}}, (ctx) => {{
               const id = ctx.insert(hero, {{ at: {{ x: 1, y: 1 }} }});
               {ignored};
               return ctx.get(hero, id).level;
             }});"
        );
        assert_eq!(World::of(&of_release_0_1("", &source)).call("go", []), Ok(Value::Int(1)), "{ignored}");
        assert!(World::new(&source).call("go", []).is_err(), "{ignored}");
    }
}
