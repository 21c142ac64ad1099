//! Declarations that the library would refuse or never make, but that a game can bring about.

use crate::{World, assert_says, compile};
use zonedb_model::Value;
use zonedb_model::schema::{Game, Type};

const IMPORTS: &str = "import { event, everyRow, everyZone, shared } from 'zonedb';";

#[test]
fn a_declaration_that_is_changed_after_it_was_made_is_judged_as_it_ends() {
    let tick = "export const it = everyZone(5, () => {});";
    let seen = "export const it = table({ id: t.key(), at: t.position() }).visibleAcross(5);";
    let column = |kind: &str| {
        format!("export const it = table({{ id: t.key(), a: t.u8() }}); it.spec.table[1].kind = {kind};")
    };
    let view =
        "export const it = query({}, (q) => q.from(hero).within(5).of(hero, 1).orderBy('level').limit(2));
        const [select] = it.spec.query.selects;";
    let noise = "export const noise = event({ at: t.position() });";
    for (text, words) in [
        (format!("{tick} it.spec.tick.zone = 0;"), "interval"),
        (format!("{tick} it.spec.tick.zone = 2 ** 62;"), "interval"),
        (format!("{seen} it.spec.table[1].precision_mm = 0;"), "takes 0.001"),
        ("export const it = event({ at: t.position().precision(1) });".into(), "not an event's"),
        (format!("{seen} it.reach = 0;"), "distance"),
        (format!("{seen} it.reach = -1;"), "distance"),
        (format!("{seen} it.spec.table.pop();"), "t.position()"),
        (format!("{seen} it.is_shared = true;"), "no place"),
        (format!("{seen} it.spec.table[1].name = 'id';"), "name of its own"),
        (column("{ list: { list: 'bool' } }"), "no list holds lists"),
        (
            column(
                "[...'123456789'].reduce((kind) => ({ struct: { fields: [{ name: 'a', kind }] } }), 'bool')",
            ),
            "8 deep",
        ),
        (column("{ list: { place: { position: true } } }"), "places"),
        (column("{ int: [5, 1] }"), "least"),
        (column("{ enum: { variants: [] } }"), "one name or more"),
        (format!("{view} select.scope.within.nearest = {{ constant: 1 }};"), "not both"),
        (format!("{view} select.order.column = 'at';"), ".orderBy()"),
        (
            format!(
                "{noise} export const it = call(hero, {{}}, () => {{}}); it.spec.call.table = noise.number;"
            ),
            "is an event",
        ),
        (
            format!(
                "{noise} export const it = everyRow(hero, 5, () => {{}}); it.spec.tick.row[0] = noise.number;"
            ),
            "is an event",
        ),
        (
            "export const it = handler({ a: t.u8(), b: t.u8() }, () => {}); it.spec.handler[1].name = 'a';"
                .into(),
            "name of its own",
        ),
    ] {
        assert_says(compile(&format!("{IMPORTS}{text}"), None), &["`it`", words]);
    }
}

#[test]
fn a_select_of_no_tables_is_refused() {
    let text = "export const ware = shared({ id: t.key() });
        export const shop = query({}, (q) => [q.from().keys(1), q.from(ware).all()]);";
    assert_says(compile(&format!("{IMPORTS}{text}"), None), &["`shop`", "one table or more"]);
}

#[test]
fn a_filter_is_refused_if_its_column_means_another_thing_in_another_table() {
    let game = |one: &str, other: &str, value: &str| {
        let text = format!(
            "export const door = table({{ id: t.key(), state: {one} }}), trap = table({{ id: t.key(), state: {other} }});
            export const view = query({{}}, (q) => q.from(door, trap).where('state', '!=', {value}).keys(1));"
        );
        compile(&text, None)
    };
    for (one, other, value) in [
        ("t.string()", "t.enum('hidden')", "'hidden'"),
        ("t.enum('hidden')", "t.string()", "'hidden'"),
        ("t.list(t.u8())", "t.list(t.float())", "[1]"),
    ] {
        assert_says(game(one, other, value), &["`view`", "`state`", "`door`", "`trap`"]);
    }
    game("t.enum('hidden')", "t.enum('open', 'hidden')", "'hidden'").unwrap();
    game("t.u8()", "t.float()", "1").unwrap();
    game("t.list(t.u8())", "t.list(t.key())", "[1]").unwrap();
}

#[test]
fn options_on_a_lists_items_are_refused() {
    for option in ["optional()", "default(1)", "indexed()"] {
        let text = format!(
            "export const go = call(hero, {{ all: t.list(t.int().{option}).optional() }}, () => {{}});"
        );
        assert_says(compile(&text, None), &["`go`", "the items of `all`"]);
    }
}

#[test]
fn a_key_keeps_its_name() {
    let text = |key: &str| format!("export const door = table({{ {key}: t.key() }});");
    let first = compile(&text("id"), None).unwrap();
    assert_says(compile(&text("key"), Some(&first)), &["`door`", "`id`", "`key`"]);
}

/// What an earlier release would have made of `new`: the game of `old`, with its code changed in place.
pub fn with_code_changed(mut game: Game, old: &str, new: &str) -> Game {
    let mut program = game.program.to_vec();
    let start = program.windows(old.len()).position(|bytes| bytes == old.as_bytes()).unwrap();
    program[start..start + old.len()].copy_from_slice(format!("{new:0$}", old.len()).as_bytes());
    game.program = program.into();
    game
}

#[test]
fn a_published_list_of_lists_fails_its_calls_and_can_be_followed() {
    let text = |change: &str| {
        format!(
            "export const bag = table({{ id: t.key(), grid: t.list(t.bool()).optional() }}); {change};
            export const fill = call(hero, {{}}, (ctx) => ctx.insert(bag, {{ grid: [[true]] }}));
            export const empty = call(hero, {{}}, (ctx) => {{ ctx.insert(bag, {{}}); }});"
        )
    };
    let change = "bag.spec.table[1].kind.list = { list: 'bool' }";
    let room = format!("globalThis.{}", "x".repeat(change.len()));
    let mut game = with_code_changed(compile(&text(&room), None).unwrap(), &room, change);
    let grid = &mut game.schema.tables[1].columns[0].kind;
    *grid = Type::List(grid.clone().into());
    let mut world = World::of(&game);
    assert_says(world.call("fill", []), &["`grid`", "nests too deeply"]);
    assert_eq!(world.call("empty", []), Ok(Value::Null));
    compile(&text(change), Some(&game)).unwrap();
}

#[test]
fn a_precision_is_a_power_of_ten_on_a_position() {
    for (kind, words) in [
        ("t.position().precision(0.05)", "takes 0.001"),
        ("t.position().precision(1).precision(0.1)", "used once"),
        ("t.point().precision(1)", "only a t.position()"),
    ] {
        let text = format!("export const it = table({{ id: t.key(), at: {kind} }});");
        assert_says(compile(&text, None), &[words]);
    }
}
