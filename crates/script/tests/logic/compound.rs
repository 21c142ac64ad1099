//! Structs and enums: what a game may declare, write and change.

use crate::{World, assert_says, compile};
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, ColumnId, Key, RowId, TableId, Value, VariantId};

const GAME: &str = r#"
    const Slot = t.struct({ item: t.key(), count: t.u8().default(1), mark: t.bytes().default([7]) });
    export const bag = table({
        id: t.key(),
        slots: t.list(Slot).default([{ item: 1, mark: new Uint8Array([2]) }]),
        grade: t.enum("poor", "fine").default("poor").indexed(),
        state: t.enum({ shut: {}, open: { by: t.key() } }).optional(),
    });
    export const read = call(bag, {}, (ctx) => JSON.stringify(ctx.get(bag, 1)));"#;

fn writing(game: &str, row: &str) -> String {
    format!("{game} export const write = call(bag, {{}}, (ctx) => ctx.insert(bag, {{ id: 1, ...{row} }}));")
}

fn text(json: &str) -> Result<Value, String> {
    Ok(Value::Text(json.into()))
}

#[test]
fn values_come_back_with_their_defaults() {
    let mut world = World::new(&writing(GAME, "{ grade: 'fine', state: { kind: 'open', by: 4 } }"));
    world.call("write", []).unwrap();
    let row = r#"{"id":1,"slots":[{"item":1,"count":1,"mark":{"0":2}}],"grade":"fine","state":{"kind":"open","by":4}}"#;
    assert_eq!(world.call("read", []), text(row));
}

#[test]
fn a_value_that_does_not_fit_is_refused_with_its_line_and_path() {
    for (row, words) in [
        ("{ grade: 'rare' }", r#"`grade` of `bag` must be one of "poor", "fine""#),
        ("{ state: 'shut' }", "an object whose `kind` is one of"),
        ("{ state: { kind: 'open' } }", "`by` of `bag.state.open` must be a key, not missing"),
        ("{ state: { kind: 'shut', by: 4 } }", "`bag.state.shut` has no `by`"),
        ("{ slots: [{ item: 1, count: 256 }] }", "`count` of `bag.slots` must be an integer from 0 to 255"),
        ("{ slots: [{ item: 1, kind: 'x' }] }", "`bag.slots` has no `kind`"),
        ("{ slots: [new Map()] }", "plain object"),
        ("{ slots: [null] }", "a list, each an object { item, count, mark }"),
        ("{ slots: Array(1e6).fill({ item: 1, mark: new Uint8Array(6e4) }) }", "at most 65536 bytes"),
    ] {
        assert_says(World::new(&writing(GAME, row)).call("write", []), &["index.ts:10", words]);
    }
}

#[test]
fn hostile_arguments_are_rejected() {
    let mut world = World::new(
        "export const f = call(hero, { a: t.struct({ b: t.enum('x') }), n: t.u8().optional() }, (_, { a }) => a.b);",
    );
    let holding = |values: Vec<Value>| Value::Struct(Cells::numbered(values));
    let variant = |id, values: Vec<Value>| Value::Variant(VariantId(id), Cells::numbered(values));
    assert_eq!(world.call("f", [holding(vec![variant(0, vec![])])]), text("x"));
    for bad in [
        holding(vec![]),
        holding(vec![variant(1, vec![])]),
        holding(vec![variant(0, vec![Value::Null])]),
        holding(vec![variant(0, vec![]), Value::Int(1)]),
        variant(0, vec![]),
    ] {
        assert_says(world.call("f", [bad]), &["`a` of `f` must be"]);
    }
    assert!(world.call("f", [holding(vec![variant(0, vec![])]), holding(vec![])]).is_err());
}

#[test]
fn bad_declarations_name_the_remedy() {
    for (kind, words) in [
        ("t.struct({})", "needs a field"),
        ("t.struct({ at: t.position() })", "make it a column"),
        ("t.struct({ a: t.u8() }).indexed()", "cannot be indexed"),
        ("t.struct({ a: t.u8() }).default({ b: 1 })", "the default of `x` must be an object { a }"),
        ("t.enum('a', 'a')", "each name once"),
        ("t.struct({ constructor: t.u8() })", "`constructor` cannot be the name"),
        ("t.enum({ constructor: {} })", "`constructor` cannot be the name"),
        ("t.enum(['a'])", "an enum takes names"),
        ("t.enum({ a: {} })", "list the names"),
        ("t.enum({ a: { kind: t.u8() } })", "another name"),
        ("[...Array(9)].reduce((a) => t.struct({ a }), t.u8())", "nest 8 deep"),
    ] {
        assert_says(
            compile(&format!("export const a = table({{ id: t.key(), x: {kind} }});"), None),
            &[words],
        );
    }
    let filtered = |filter| {
        compile(
            &format!("{GAME} export const q = query({{}}, (q) => q.from(bag).where({filter}).keys(1));"),
            None,
        )
    };
    filtered("'grade', '==', 'fine'").unwrap();
    assert_says(filtered("'grade', '==', 'rare'"), &["one of"]);
    assert_says(filtered("'grade', '<', 'fine'"), &["no order"]);
    assert_says(filtered("'state', '==', { kind: 'shut' }"), &["no filter can compare it"]);
}

#[test]
fn a_publish_accepts_only_changes_that_keep_every_value() {
    let old = compile(GAME, None).unwrap();
    for (from, to, words) in [
        (r#""poor", "fine""#, r#""poor""#, "variant `bag.grade.fine` is gone"),
        ("count: t.u8().default(1),", "", "field `bag.slots.count` is gone"),
        ("t.u8().default(1)", "t.u8().default(2)", "a new default for `bag.slots.count`"),
        ("t.u8().default(1)", "t.int(0, 9).default(1)", "the new type of `bag.slots.count`"),
        ("by: t.key()", "by: t.key(), at: t.u8()", "lack the new field `bag.state.open.at`"),
        (r#"t.enum("poor", "fine")"#, "t.string()", "the new type of `bag.grade`"),
    ] {
        assert_says(compile(&GAME.replace(from, to), Some(&old)), &[words]);
    }
    let sending =
        |fields| format!("export const h = handler({{ a: t.struct({{ {fields} }}) }}, () => {{}});");
    let old = compile(&sending("b: t.u8(), c: t.u8()"), None).unwrap();
    let broken =
        |fields| zonedb_script::broken_handlers(&old, &compile(&sending(fields), Some(&old)).unwrap()).len();
    assert_eq!([broken("d: t.u8().optional(), c: t.u16(), b: t.u8()"), broken("b: t.u8()")], [0, 1]);
}

#[test]
fn old_values_keep_their_meaning_and_old_code_cannot_damage_new_ones() {
    let old = compile(&writing(GAME, "{ slots: [{ item: 5, count: 6 }], grade: 'fine' }"), None).unwrap();
    let changed = GAME.replace(r#""poor", "fine""#, r#""rare", "fine", "poor""#).replace(
        "item: t.key(), count: t.u8().default(1)",
        "wear: t.u8().default(3), count: t.u16().default(1), item: t.key()",
    );
    let reread = |from, to| {
        let (mut writer, mut reader) = (World::of(from), World::of(to));
        writer.call("write", []).unwrap();
        reader.zone = writer.zone;
        reader.call("read", [])
    };
    let new = ["{ slots: [], grade: 'rare' }", "{ slots: [{ item: 5 }] }"]
        .map(|row| compile(&writing(&changed, row), Some(&old)).unwrap());
    let row =
        r#"{"id":1,"slots":[{"item":5,"count":6,"mark":{"0":7},"wear":3}],"grade":"fine","state":null}"#;
    assert_eq!(reread(&old, &new[0]), text(row));
    new.iter().for_each(|new| assert_says(reread(new, &old), &["another version of the game"]));
}

#[test]
fn a_number_is_never_given_to_another_field_even_after_its_call_was_removed() {
    let taking =
        |field| format!("export const f = call(hero, {{ a: t.struct({{ {field}: t.u8() }}) }}, () => 1);");
    let first = compile(&taking("gold"), None).unwrap();
    let without = compile("", Some(&first)).unwrap();
    let mut world = World::of(&compile(&taking("gems"), Some(&without)).unwrap());
    let packed = |id| Cells::numbered([Value::Struct(Cells::new([(ColumnId(id), Value::Int(9))]))]);
    let mut run = |id| world.run(RowId::new(TableId(0), Key(1)), Entry::Call("f"), &packed(id)).is_ok();
    assert_eq!([run(0), run(1)], [false, true]);
}

#[test]
fn a_game_may_have_1024_tables() {
    let tables = |count| {
        (1..count).map(|n| format!("export const t{n} = table({{ id: t.key() }});")).collect::<String>()
    };
    assert_eq!(compile(&tables(1024), None).unwrap().schema.tables.len(), 1024);
    assert_says(compile(&tables(1025), None), &["1,024 tables"]);
}
