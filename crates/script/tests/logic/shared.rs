//! What a game may not declare about shared tables.

use crate::{assert_says, compile};

const WARE: &str = "import { shared, everyRow } from 'zonedb'; \
    export const ware = shared({ id: t.key(), price: t.u32(), next: t.key().optional() });";

#[test]
fn misuse_is_refused_with_the_remedy() {
    for (text, words) in [
        ("export const it = shared({ id: t.key(), at: t.position() });", "t.point()"),
        ("export const it = table({ id: t.key(), at: t.owner(ware) });", "owns no rows"),
        ("export const it = call(ware, {}, () => {});", ".requires("),
        ("export const it = onConnect(ware, () => {});", "cannot have hooks"),
        ("export const it = everyRow(ware, 100, () => {});", "everyZone"),
        (
            "export const it = query({}, (q) => [q.from(ware).all(), q.from(hero).keys(q.caller)]);",
            "two queries",
        ),
        ("export const it = query({}, (q) => q.from(hero).keys(q.row(ware, 1).next));", "q.row()"),
        ("export const it = query({}, (q) => q.from(hero).all());", "shared"),
        ("export const it = query({}, (q) => q.from(ware).within(5).of(hero, q.caller));", "ware"),
    ] {
        assert_says(compile(&format!("{WARE}{text}"), None), &[words]);
    }
}

#[test]
fn a_table_stays_shared_or_not() {
    let plain = WARE.replace("= shared(", "= table(");
    for (old, new) in [(WARE, &*plain), (&*plain, WARE)] {
        assert_says(compile(new, Some(&compile(old, None).unwrap())), &["between shared() and table()"]);
    }
}
