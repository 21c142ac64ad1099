//! A query's function runs before its arguments are known, so it may only pass them on.

use crate::{assert_says, compile};
use zonedb_model::schema::Game;

/// `body` is on line 4.
fn query(body: &str) -> Result<Game, String> {
    let text = format!(
        "const params = {{ gm: t.bool(), n: t.u8().optional(), s: t.string(), keys: t.list(t.key()), at: t.point() }};
        export const look = query(params, (q, args) => {{ const all = q.from(hero), {{ gm, n, s, keys, at }} = args;
            {body};
            return all.keys(1); }});
        function choose(flag: any) {{ return flag ? 1 : 2; }}"
    );
    compile(&text, None)
}

#[test]
fn every_way_of_looking_at_an_argument_is_refused() {
    let ways = r#"
        if (gm) {} | gm ? 1 : 2 | gm && 1 | gm || 1 | n ?? 5 | !gm | if (0 || gm) {} | if ((0, gm)) {}
        while (gm) break | let i = 0; do if (i++) break; while (gm) | for (; gm; ) break | let v = n; v ??= 1 | let v = gm; v &&= 1
        const o = { gm }; o.gm ||= 1
        gm === true | true === gm | n !== null | n == null | n != undefined | n === args.gm
        switch (s) { case "a": } | switch ("a") { case s: } | typeof n | keys instanceof Array | "x" in at
        q.caller === 1 | q.caller ? 1 : 2 | q.caller % 2 | [1, 2].includes(q.caller)
        n + 1 | n < 3 | -n | `${s}` | String(s) | Number(n) | Math.min(n, 5) | ({ a: 1 })[s] | [1, 2][n]
        keys.length | keys[0] | keys[500] | keys?.[500] | at.x | at?.y | s.startsWith("a") | keys.map((key) => key)
        const { x } = at | const [first] = keys | [...keys] | ({ ...at }) | for (const _ of keys); | for (const _ in at);
        Boolean(gm) | new Boolean(gm) | [gm].filter(Boolean) | Object.is(gm, true) | Array.isArray(keys)
        Number.isInteger(n) | Object.keys(at) | JSON.stringify(args) | [].concat(keys) | [keys].flat() | Array.from(keys)
        ["a"].includes(s) | ["a"].indexOf(s) | [s].includes("a") | new Set(["a"]).has(s) | new Set([s, "a"])
        new Map([["a", 1]]).get(s) | [1].filter(() => gm) | [1].some(() => gm) | [1].values().find(() => gm)
        try { if (gm) {} } catch {} | all.within(1).of({ x: n, y: 0 }).nearest(JSON.stringify(n))
    "#;
    for way in ways.lines().flat_map(|line| line.split(" | ")).map(str::trim).filter(|way| !way.is_empty()) {
        let error = query(way).err().unwrap_or_else(|| panic!("`{way}` was accepted"));
        // JavaScript itself refuses to call a placeholder's methods or to iterate over it.
        let is_explained =
            ["pass them on", "not a function", "not iterable"].iter().any(|it| error.contains(it));
        assert!(error.starts_with("index.ts:") && is_explained, "`{way}`: {error}");
    }
    assert_says(query("choose(gm)"), &["index.ts:6: ", "`gm`", "two queries"]);
    assert_says(query("if (n === undefined) {}"), &["index.ts:4: ", "`n`"]);
    assert_says(query("return all.keys([q.caller, 2])"), &["the caller", "pass them on"]);
    let default = query("const { n: most = 5 } = args; return all.where('level', '<', most).keys(1)");
    assert_says(default, &["`n`", ".default("]);
}

#[test]
fn arguments_may_be_passed_on_through_any_code() {
    let direct = query("return all.where('level', '<', n).where('name', '==', s).keys(keys)").unwrap();
    for body in [
        "const filtered = (select, tests) => tests.reduce((it, [column, test, value]) => it.where(column, test, value), select);
        return filtered(all, [['level', '<', n], ['name', '==', s]]).keys({ ...args }.keys)",
        "let select = all;
        const tests = new Map([['level', { test: '<', value: n }], ['name', { test: '==', value: s }]]);
        for (const [column, it] of tests) if (tests.has(column) && it?.test) select = select.where(column, it.test, it['value']);
        return [select.keys(choose(0) === 2 ? keys : 1)].filter(Boolean)",
        "const values = [], none = undefined;
        values.push(...Object.entries(args).filter(([name]) => name.length === 1).map(([, value]) => value));
        if (typeof undeclared === 'undefined' && !none?.a[0].b) return all.where('level', '<', values[0]).where('name', '==', values[1]).keys(none ?? keys)",
    ] {
        assert_eq!(query(body).unwrap().schema, direct.schema, "{body}");
    }
}

#[test]
fn the_check_leaves_a_game_all_its_steps_for_loading() {
    let text = "let sum = 0; for (let n = 0; n < 12_000_000; n++) if (n === 5) sum++;
        export const mine = query({}, (q) => q.from(hero).keys(q.caller));";
    compile(text, None).unwrap();
}

#[test]
fn a_query_cannot_ask_whether_a_row_exists() {
    for test in ["q.row(hero, q.caller)", "!q.row(hero, 1)", "q.row(hero, 1) !== undefined"] {
        assert_says(query(&format!("if ({test}) return all.keys(2)")), &["index.ts:4: ", "q.row()"]);
    }
}
