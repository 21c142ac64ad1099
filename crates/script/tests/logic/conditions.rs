//! Alternatives, `in`, tests for null, cursors, and centres and filters that read a column.

use crate::{assert_says, compile};
use zonedb_model::Value;
use zonedb_model::query::{Operand, Test};
use zonedb_model::schema::Game;

const TABLES: &str = "import { shared } from 'zonedb'; \
    export const clan = table({ id: t.key(), chief: t.key().optional(), kin: t.list(t.u8()), level: t.string() }); \
    export const ware = shared({ id: t.key(), price: t.u32() });\n";

fn game(select: &str) -> Result<Game, String> {
    let params = "{ levels: t.list(t.u8()).optional(), level: t.u8().optional(), key: t.key().optional() }";
    compile(&format!("{TABLES}export const some = query({params}, (q, args) => {select});"), None)
}

#[test]
fn a_select_keeps_only_the_filters_that_every_client_can_read() {
    let select = "q.from(hero).where('name', '!=', null).where('level', 'in', args.levels).keys(1)
        .whereAny(['level', '>', 3]).whereAny(['level', 'in', q.row(clan, q.caller).kin], ['name', '==', 'Al'])
        .orderBy('level').after(args.level, args.key).limit(5)";
    let schema = game(select).unwrap().schema;
    let plain = schema.queries[0].selects[0].filters.iter().map(|it| (it.test, it.value.clone()));
    let constants = [(Test::NotEqual, Value::Null), (Test::Greater, Value::Float(3.0))];
    assert!(plain.eq(constants.map(|(test, value)| (test, Operand::Constant(value)))));
    let conditions = schema.conditions("some", 0).unwrap();
    assert!(conditions.clauses.iter().map(Vec::len).eq([1, 2]) && conditions.after.is_some());
}

#[test]
fn misuse_is_refused_with_a_remedy() {
    for (select, words) in [
        ("q.from(hero).keys(1).whereAny()", "one or more filters"),
        ("q.from(hero).keys(1).whereAny('level', '==', 1)", "each as a list"),
        ("q.from(hero).keys(1).whereAny(['level', '=', 1])", "one of == !="),
        ("q.from(hero).keys(1).whereAny(['level', '==', 1], ['rank', '==', 1])", "has a column `rank`"),
        ("q.from(hero, clan).keys(1).whereAny(['level', '==', 1], ['name', '==', 'Al'])", "in two selects"),
        ("q.from(hero).keys(1).where('level', 'in', 3)", "`in` needs"),
        ("q.from(hero).keys(1).where('level', 'in', ['Al'])", "`in` needs"),
        ("q.from(clan).keys(1).where('kin', 'in', [1])", "`kin` is a list"),
        ("q.from(hero).keys(1).where('level', '==', null)", "`level` is never null"),
        ("q.from(hero).keys(1).where('name', '<', null)", ".where() needs"),
        ("q.from(hero).keys(1).where('name', '==', undefined)", ".where() needs a string"),
        ("q.from(hero).keys(1).where('level', '==', q.row(clan, 1).level)", ".where() needs"),
        ("q.from(hero).within(1).of(hero, q.row(clan, 1).kin)", "declare it as t.key()"),
        ("q.from(hero).keys(1).where('level', '<', q.row(ware, 1).price)", "neither reads a shared table"),
        ("q.from(ware).all().where('price', '<', q.row(hero, 1).level)", "neither reads a shared table"),
        ("q.from(hero).keys(1).after(1, 1)", ".after() follows .orderBy(column)"),
        ("q.from(hero).keys(1).orderBy('level').after(args.level)", "value and its key"),
        ("q.from(hero).keys(1).orderBy('id').after(args.key, args.key)", "just a key"),
        ("q.from(hero).keys(1).orderBy('name').after(args.level, args.key)", ".after() needs"),
        ("q.from(hero, clan).keys(1).orderBy('id').after(args.key)", "a select of one table"),
    ] {
        assert_says(game(select), &[words]);
    }
}
