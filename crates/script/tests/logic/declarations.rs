//! From source to schema, and from one schema to the next.

use crate::{World, assert_says, compile};
use zonedb_model::query::{Centre, Filter, Operand, Scope, Test};
use zonedb_model::{Cells, ColumnId, ColumnSet, Key, Point, RowId, TableId, Value};

#[test]
fn a_query_becomes_data() {
    let text = "export const q = query({ k: t.u8() }, (q, { k }) =>
        q.from(hero.with('at')).where('level', '>=', 3).within(5).of({ x: 1, y: 2 }).nearest(k));
        export const c = call(hero, { n: t.u8(), who: t.key() }, () => {}).addressedTo('who');";
    let schema = compile(text, None).unwrap().schema;
    let select = &schema.queries[0].selects[0];
    assert_eq!(select.sources[0].columns, ColumnSet(1));
    let value = Operand::Constant(Value::Float(3.0));
    assert_eq!(select.filters, [Filter { column: "level".into(), test: Test::AtLeast, value }]);
    let centre = Centre::Point(Operand::Constant(Value::Point(Point { x: 1000, y: 2000 })));
    let (radius, nearest) = (Operand::Constant(Value::Float(5.0)), Some(Operand::Param(ColumnId(0))));
    assert_eq!(select.scope, Scope::Within { centre, radius, nearest });
    assert_eq!(schema.calls[0].key, Some(ColumnId(1)));
}

#[test]
fn nonsense_is_refused() {
    for (declaration, words) in [
        ("table({ name: t.string() })", "first field is its key"),
        ("table({ id: t.key(), a: t.position(), b: t.position() })", "one place"),
        ("table({ id: t.key(), a: t.u8().default(300) })", "default of `a` must be an integer"),
        ("table({ id: t.key(), a: t.owner(table({ id: t.key() })) })", "does not export"),
        (
            "table({ id: t.key(), a: t.owner(hero) }), y = table({ id: t.key(), a: t.owner(x) })",
            "do not nest",
        ),
        ("hero", "another name"),
        ("call(hero, { at: t.position() }, () => {})", "only tables have places"),
        ("call(hero, { n: t.u8() }, () => {}).addressedTo('n')", "required t.key()"),
        ("query({}, (q) => q.from(hero))", "index.ts:2: a query returns"),
        ("query({}, (q) => q.from(hero.without('gold')).keys(1))", "no column `gold`"),
        ("query({}, (q) => q.from(hero).where('hp', '<', 1).keys(1))", "column `hp`"),
        ("query({}, (q) => q.from(hero, hero).keys(1))", "only once"),
        ("query({}, (q) => q.from(hero).ownedBy(hero, 1))", "never owned"),
        ("query({ r: t.string() }, (q, { r }) => q.from(hero).within(r).of(hero, 1))", ".within() needs"),
        ("query({ r: t.float() }, (q, { r }) => q.from(hero).within(r * 2).of(hero, 1))", "compute nothing"),
        ("query({ k: t.key().optional() }, (q, { k }) => q.from(hero).keys(k))", "optional"),
    ] {
        assert_says(compile(&format!("export const x = {declaration};"), None), &[words]);
    }
}

/// Bug k-hidden-filter.
#[test]
fn no_argument_decides_a_filter_on_a_hidden_column() {
    let game = |select: &str| {
        let text = format!(
            "export const pet = table({{ id: t.key(), level: t.u8(), pal: t.key() }});
            export const x = query({{ n: t.u8(), list: t.list(t.u8()), who: t.key() }}, (q, a) => q.from{select}.keys(1));"
        );
        compile(&text, None)
    };
    for select in [
        "(pet.without('level')).where('level', '>=', a.n)",
        "(pet.with('pal')).where('level', 'in', a.list)",
        "(hero, pet.with('pal')).where('level', '==', a.n)",
        "(pet.with('pal')).whereAny(['pal', '==', 1], ['level', '==', a.n])",
        "(pet.with('pal')).where('level', '<', q.row(pet, q.row(pet, a.who).pal).level)",
    ] {
        assert_says(game(select), &["hidden column `pet.level`", "show that column"]);
    }
    for select in [
        "(pet.with('level')).where('level', '>=', a.n)",
        "(pet.with('level')).where('pal', '==', q.caller)",
        "(pet.with('pal')).where('level', '>=', 3)",
        "(pet.with('level')).where('level', '==', q.row(pet, q.caller).level)",
    ] {
        game(select).unwrap();
    }
}

fn game_that_hides_gold(selects: &str) -> Result<(), String> {
    let text = format!(
        "export const pet = table({{ id: t.key(), at: t.position(), gold: t.u8(), least: t.u8(), kin: t.list(t.u8()), pal: t.key() }});
        export const ware = table({{ id: t.key(), price: t.u8() }});
        export const x = query({{ who: t.key() }}, (q, a) => {{
            const [me, pets, wares] = [q.row(pet, q.caller), q.from(pet.with('pal')).keys(a.who), q.from(ware).keys(1)];
            const [whom, around] = [q.row(pet, a.who), (key) => q.from(pet).within(9).of(pet, key)];
            return {selects};
        }});"
    );
    compile(&text, None).map(drop)
}

/// The bugs wicket-2 and quill-4.
#[test]
fn no_row_that_a_client_controls_or_names_gives_a_hidden_column_away() {
    for selects in [
        "pets.where('gold', '>=', me.least)",
        "pets.where('gold', 'in', me.kin)",
        "pets.whereAny(['pal', '==', 1], ['gold', '==', q.row(pet, me.pal).least])",
        "pets.where('gold', '>=', q.row(ware, 1).price)",
        "wares.where('price', '<=', q.row(pet, a.who).gold)",
        "wares.where('price', '<=', q.row(pet, me.pal).gold)",
        "q.from(pet.with('least')).keys(q.caller).where('least', '<=', q.row(pet, a.who).gold)",
        "[wares.where('price', '<=', q.row(pet, a.who).gold), q.from(pet).keys(q.caller)]",
        // A call may set the caller's column of the same name, or choose the row.
        "pets.where('gold', '==', me.gold)",
        "pets.where('gold', '==', q.row(pet, me.pal).gold)",
        "q.from(pet.with('least')).keys(q.caller).where('least', '<=', me.gold)",
        // The column is shown, but that row may not be.
        "q.from(pet).keys(q.caller).where('least', '<=', whom.gold)",
        "q.from(pet).keys(q.caller).where('gold', '==', whom.gold)",
        "q.from(pet).keys(1).where('least', '==', q.row(pet, me.pal).gold)",
        "wares.where('price', '<=', q.row(pet, 1).gold)",
        "[wares.where('price', '<=', whom.gold), q.from(pet).keys(a.who).where('least', '==', 1)]",
        "[wares.where('price', '<=', whom.gold), q.from(pet).keys(a.who).whereAny(['least', '==', 1], ['pal', '==', 1])]",
        "[wares.where('price', '<=', whom.gold), q.from(pet).keys(a.who).only([])]",
        "[wares.where('price', '<=', whom.gold), q.from(pet).keys(a.who).orderBy('id').limit(1)]",
        "[wares.where('price', '<=', whom.gold), q.from(pet).keys(a.who).orderBy('id').after(9)]",
        "[wares.where('price', '<=', whom.gold), around(a.who)]",
        "around(a.who).where('least', '<=', whom.gold)",
        "around(a.who).where('gold', '<', whom.gold)",
        "around(a.who).where('gold', '<=', whom.gold).where('least', '==', 1)",
        "around(a.who).where('gold', '<=', whom.gold).nearest(1)",
        "around(whom.pal).where('least', '<=', q.row(pet, whom.pal).gold)",
        "around(q.caller).where('least', '<=', q.row(pet, me.pal).gold)",
    ] {
        let error = game_that_hides_gold(selects).expect_err(selects);
        assert!(error.contains("hidden column `pet.gold`"), "{selects}: {error}");
    }
    for selects in [
        "q.from(pet).keys(a.who).where('gold', '==', me.gold)",
        "around(me.pal).where('least', '==', 1).where('gold', 'in', q.row(pet, me.pal).kin).nearest(5)",
        "around(a.who).whereAny(['least', '==', 1], ['gold', '==', whom.gold])",
        "q.from(pet.with('gold', 'least')).keys(1).where('gold', '>=', me.least)",
        "wares.where('price', '<=', me.gold)",
        "[wares.where('price', '<=', q.row(pet, a.who).gold), q.from(pet.with('gold')).keys(a.who)]",
        "[wares.where('price', '<=', q.row(pet, me.pal).gold), q.from(pet.with('gold')).keys(me.pal)]",
    ] {
        game_that_hides_gold(selects).expect(selects);
    }
}

const PET: &str =
    "export const pet = table({ id: t.key(), age: t.u16(), fur: t.string().default('brown') });";

#[test]
fn additions_keep_ids_and_old_rows_read_their_defaults() {
    let old = compile(PET, None).unwrap();
    let text = "export const ant = table({ id: t.key() });
        export const pet = table({ id: t.key(), legs: t.u8().default(4), fur: t.string().default('brown'), age: t.u32() });
        export const f = call(pet, {}, (ctx) => Object.values(ctx.get(pet, 1)));";
    let new = compile(text, Some(&old)).unwrap();
    assert_eq!(new.schema.table_named("ant").unwrap().id, TableId(2));

    let mut world = World::of(&new);
    world.zone.rows.insert(RowId::new(TableId(1), Key(1)), Cells::new([(ColumnId(1), Value::Int(9))]));
    let row = vec![Value::Int(1), Value::Int(9), Value::Text("brown".into()), Value::Int(4)];
    assert_eq!(world.call("f", []), Ok(Value::List(row)));

    let unaware = compile(text, None).unwrap().schema;
    assert_says(zonedb_script::may_follow(&old.schema, &unaware, &[]), &["publish again"]);
}

#[test]
fn a_change_that_would_lose_data_is_refused() {
    let old = compile(PET, None).unwrap();
    for (from, to, words) in [
        ("pet", "beast", "table `pet` is gone"),
        ("age: t.u16(),", "", "column `pet.age` is gone"),
        ("t.u16()", "t.u8()", "new type of `pet.age`"),
        ("t.u16()", "t.string()", "new type of `pet.age`"),
        ("age:", "legs: t.u8(), age:", "new column `pet.legs`"),
        ("age:", "at: t.position(), age:", "`pet.at` would place"),
    ] {
        assert_says(compile(&PET.replace(from, to), Some(&old)), &[words]);
    }
}

#[test]
fn a_handler_that_would_fail_or_misread_what_is_under_way_is_found() {
    let source = |params: &str| format!("export const pay = handler({{ {params} }}, () => {{}});");
    let old = compile(&source("gold: t.u8(), gems: t.u8(), tip: t.u8().default(1)"), None).unwrap();
    let with = |params: &str| compile(&source(params), Some(&old)).unwrap();
    let broken = |new| zonedb_script::broken_handlers(&old, &new);
    assert_eq!(
        broken(with(
            "gold: t.u32(), gems: t.u8().optional(), tip: t.u8().default(1), note: t.string().optional()"
        )),
        []
    );
    assert_eq!(broken(compile("", None).unwrap()), [("pay".into(), "it is gone".into())]);
    for (params, why) in [
        ("coins: t.u8(), gems: t.u8(), tip: t.u8().default(1)", "`gold` is gone"),
        ("gold: t.u8(), gems: t.u8()", "`tip` is gone"),
        ("gold: t.string(), gems: t.u8(), tip: t.u8().default(1)", "type of its parameter `gold`"),
        ("gold: t.u8(), gems: t.u8(), tip: t.u8().default(2)", "`tip` has another default"),
        ("gold: t.u8(), gems: t.u8(), tip: t.u8().default(1), note: t.string()", "`note` needs .default"),
    ] {
        assert_says(broken(with(params)).pop().map_or(Ok(()), |(_, why)| Err(why)), &[why]);
    }
}

#[test]
fn a_tick_or_a_guard_that_is_not_exported_is_refused() {
    let compile =
        |text| compile(&format!("import {{ everyZone, onAdmit, onZoneStart }} from 'zonedb'; {text}"), None);
    for (text, words) in [
        ("everyZone(100, () => {});", "tick would never run"),
        ("export const all = [onZoneStart(() => {})];", "start hook would never run"),
        ("const gate = onAdmit(hero, (ctx) => ctx.reject('banned'));", "onAdmit hook would never run"),
        ("export const ban = call(hero, {}, () => {}); ban.requires('gm');", "unguarded"),
        ("export const spy = query({}, (q) => q.from(hero).keys(1)); spy.requires('gm');", "unguarded"),
        ("const unused = call(hero, {}, () => {}).requires('gm');", "call would be ignored"),
    ] {
        assert_says(compile(text), &["index.ts:2", words]);
    }
    let both = "export const open = call(hero, { id: t.key() }, () => {});
        export const guarded = open.requires('gm').addressedTo('id');";
    compile(both).unwrap();
}
