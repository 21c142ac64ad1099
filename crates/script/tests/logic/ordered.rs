//! Misuse of `.orderBy()`, `.limit()` and `q.row()`.

use crate::{assert_says, compile};

const CLAN: &str = "export const clan = table({ id: t.key(), chief: t.key().optional(), kin: t.list(t.key()), size: t.u8() }); \
    export const gem = table({ id: t.key(), at: t.owner(clan), cut: t.bool() });\n";

#[test]
fn misuse_is_refused_with_its_line_and_a_remedy() {
    let clan = "q.row(clan, q.caller)";
    for (select, words) in [
        ("q.from(hero).keys(1).limit(3)".into(), ".limit() follows .orderBy(column)"),
        ("q.from(hero).keys(1).orderBy('level').limit(0)".into(), "at least 1"),
        ("q.from(hero).keys(1).orderBy('rank')".into(), "has no `rank`"),
        ("q.from(hero, gem).keys(1).orderBy('level')".into(), "has no `level`"),
        ("q.from(hero).keys(1).orderBy('level', 'down')".into(), "\"asc\" or \"desc\""),
        ("q.from(hero).keys(1).orderBy('level').orderBy('name')".into(), "one .orderBy()"),
        ("q.from(gem).keys(1).orderBy('cut')".into(), "`cut` has no order"),
        ("q.from(hero.without('level')).keys(1).orderBy('level')".into(), "must show it"),
        ("q.from(hero).within(1).of(hero, 1).nearest(2).orderBy('id').limit(1)".into(), "not both"),
        (format!("q.from(hero).keys({clan}.size)"), "declare it as t.key()"),
        (format!("q.from(gem).ownedBy(clan, {clan}.kin)"), "declare it as t.key()"),
        (
            format!("q.from(hero).within({clan}.chief).of(hero, 1)"),
            "take a column of q.row(): give the others",
        ),
        (format!("q.from(hero).keys({clan}.chief ?? q.caller)"), "depends on the value of `chief`"),
    ] {
        let select: String = select;
        let game = compile(&format!("{CLAN}export const bad = query({{}}, (q) => {select});"), None);
        assert_says(game, &["index.ts:3", words]);
    }
}
