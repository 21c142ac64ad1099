//! A game computes what JavaScript and TypeScript define, or is refused.

use crate::{World, assert_says, compile};
use zonedb_model::Value;

/// Runs `body` as a call, twice, in a game that begins with `top`.
#[track_caller]
fn assert_gives(top: &str, body: &str, expected: &str) {
    let mut world = World::new(&format!(
        "{top}\nexport const f = call(hero, {{}}, (ctx) => String((() => {{ {body} }})()));"
    ));
    for _ in 0..2 {
        assert_eq!(world.call("f", []), Ok(Value::Text(expected.into())), "{top} {body}");
    }
}

/// Bug outside-1.
#[test]
fn each_turn_of_a_loop_has_its_own_variables_however_it_ends() {
    let loops = [
        "for (let i = 0; i < 3; i++) { keep(() => i); continue; }",
        "for (let i = -1; ++i < 3; ) { keep(() => i); continue; }",
        "outer: for (let i = 0; i < 3; i++) for (const j of [0]) { keep(() => i + j); continue outer; }",
        "for (let i = 0; i < 3; i++) try { keep(() => i); continue; } finally {}",
        "for (const i of [0, 1, 2]) try { const j = i; keep(() => j); JSON.parse('{'); } catch {}",
        "for (const i of [0, 1, 2]) try { try { throw i; } catch (j) { keep(() => j); throw 0; } } catch {}",
        "for (const i of [0, 1, 2]) try { const j = i; keep(() => j); return; } finally { continue; }",
        "for (const i of [0, 1, 2]) try { const j = i; keep(get); throw 0; function get() { return j; } } catch {}",
    ];
    for code in loops {
        let code = format!("const all = []; const keep = (get) => all.push(get); (() => {{ {code} }})();");
        assert_gives("", &format!("{code} return all.map((get) => get());"), "0,1,2");
        assert_gives(&code, "return all.map((get) => get());", "0,1,2");
    }
}

/// Bug outside-2.
#[test]
fn equal_strings_are_equal_however_they_were_made() {
    let body = "const tail = 'x'.repeat(513), joined = 'a' + tail, flat = ['a', tail].join('');
        return [joined == flat, flat != joined, [flat] == joined, joined == flat + 'x'];";
    assert_gives("", body, "true,false,true,false");
}

/// Bug outside-3.
#[test]
fn an_offset_after_a_time_is_read_and_a_second_time_or_year_is_refused() {
    let parse =
        |text: &str, expected| assert_gives("", &format!("return new Date({text:?}).toJSON();"), expected);
    for day in ["2027-01-10", "Jan 10 2027", "1/10/2027"] {
        for time in ["12:00:00-08:00", "12:00:00-0800", "12:00:00.000000-08", "12:00-08:00", "22:00+02:00"] {
            parse(&format!("{day} {time}"), "2027-01-10T20:00:00.000Z");
        }
    }
    for text in ["2027-01-10 12:00:00-2500", "2027-01-10 -0800", "2027-01-10 12:00 13:00", "2027-01-10 1200"]
    {
        parse(text, "null");
    }
}

/// Bugs outside-7 and plugs-1.
#[test]
fn typescript_that_would_be_compiled_wrongly_is_refused() {
    let refused = [
        ("namespace Loot { export let total = 0; total += 1; }", "non-const"),
        (
            "namespace M { export const FEE = 2; } namespace M { export const fee = () => FEE; }",
            "second block",
        ),
        (
            "namespace M.A { export const a = 2; } namespace M.B { export const b = () => A.a; }",
            "second block",
        ),
        ("const prefix = 'p'; enum E { A = prefix + 'a' }", "made from a variable"),
        ("const prefix = 'p'; enum E { A = prefix }", "made from a variable"),
        ("namespace All { export enum I { A = 'a' } } enum E { A = All.I.A }", "made from a variable"),
        ("enum E { E = 1, C = 'ab'.length + E }", "its enum's name"),
    ];
    for (text, cause) in refused {
        assert_says(compile(text, None), &["index.ts:2", cause]);
    }
    let sound = "const BASE = 4; enum N { A = BASE + 1, B = BASE, C } enum S { A = 'a', B = A + 'b' }
        namespace M { export type T = number; } namespace M { export const FEE = 2; }
        function make() {} namespace make { export const kind = 3; }";
    assert_gives(sound, "return [N.A, Object.values(S), M.FEE, make.kind, N.C];", "5,a,ab,2,3,5");
}

/// Bug leads-14.
#[test]
fn what_a_run_makes_may_shadow_what_it_inherits() {
    let top = "class Poor extends RangeError { constructor() { super(); this.name = 'Poor'; } }
        function Old() { this.hp = 2; } Old.prototype.hp = 1; const BASE = { hp: 1 }, FIXED = Object.freeze({ hp: 1 });";
    let cases = [
        ("const error = new Poor(); error.message = 'no gold'; return error;", "Poor: no gold"),
        ("return Object.assign(() => {}, { toString: () => 'mine' });", "mine"),
        ("return Object.assign([], { join: () => 'mine' });", "mine"),
        ("return [new Old().hp, ++Object.create(BASE).hp, BASE.hp];", "2,2,1"),
        ("return Object.freeze(new Set()).add(1).size;", "1"),
        ("return [Reflect.set(Object.create(FIXED), 'hp', 2), Reflect.set(BASE, 'hp', 2)];", "false,false"),
        ("return Reflect.set(Object.create(BASE), 'hp', 2, BASE);", "false"),
    ];
    for (body, expected) in cases {
        assert_gives(top, body, expected);
    }
}

/// Bug leads-15.
#[test]
fn a_column_is_not_confused_with_the_name_that_its_bytes_spell_in_latin_1() {
    let top = "const other = { 'Ã©': 1 }; export const note = table({ id: t.key(), é: t.u8().default(7) });";
    assert_gives(top, "return Object.keys(ctx.get(note, ctx.insert(note, {})));", "id,é");
}

/// Bug runs-5.
#[test]
fn a_class_head_keeps_no_state_in_the_this_around_it() {
    let makers = [
        "new (class { n = 0; make = () => class { static [this.n++] = 0; }; })().make",
        "new (class { n = 0; make = () => class extends (this.n++, Object) {}; })().make",
        "(function () { return () => class { [arguments[0]++]() {} }; })(0)",
        "{ __proto__: { box: { n: 0 } }, get() { return () => class { [super.box.n++]() {} }; } }.get.call({})",
    ];
    for maker in makers {
        let mut world = World::new(&format!(
            "const make = {maker}; export const f = call(hero, {{}}, () => {{ make(); }});"
        ));
        assert_says(world.call("f", []), &["frozen"]);
    }
}

/// Bug plugs-3.
#[test]
fn compiling_and_metering_change_no_raw_text_name_or_length() {
    let cases = [
        (r"return String.raw`</script>${1}</SCRIPT><\/script>`;", r"</script>1</SCRIPT><\/script>"),
        ("return [[].slice.name, [].slice.length, Date.length];", "slice,2,7"),
        ("return new (class { hit = () => this; })().hit.name;", "hit"),
        (
            "function f(a = () => [this, a]) { let b; const c = () => arguments; b ??= () => this;
                return [a, b, c, { d: () => this }.d, () => this].map((it) => it.name); } return f();",
            "a,b,c,d,",
        ),
        // Bug knots-10.
        (
            "function f(a = function () { return a; }, b = class { m() { return b; } },
                c = class { static name = 'own'; m() { return c; } }, d = function named() { return d; }) {
                let e, g, h; [e = () => this] = []; ({ g = () => this, x: h = () => this } = {});
                return [a, b, c, d, e, g, h].map((it) => it.name); } return f();",
            "a,b,own,named,e,g,h",
        ),
    ];
    for (body, expected) in cases {
        assert_gives("", body, expected);
    }
}

/// Bug plugs-7.
#[test]
fn a_parameter_that_a_default_and_the_body_would_see_apart_is_refused() {
    for function in [
        "function f(hp, isDead = () => hp <= 0) { hp -= 10; return isDead(); }",
        "function f(next, id = next++) { return [id, next]; }",
        "class Ids { constructor(public next: number, public id = next++) {} }",
        "const f = ({ hp, heal = () => { hp += 10; } }) => [heal(), hp];",
    ] {
        assert_says(compile(function, None), &["index.ts:2", "default"]);
    }
    let sound = "function g(a, b = a, c = () => b) { a += 1; return [a, b, c()]; }";
    assert_gives(sound, "return g(1);", "2,1,1");
}

/// Bug plugs-12.
#[test]
fn a_page_is_not_held_to_what_a_publish_refuses() {
    let page = "namespace M { export let a = 1; } namespace M { export const b = 2; }
        const prefix = 'p'; enum E { A = prefix } function f(next, id = next++) { return next; }";
    assert!(!zonedb_script::to_javascript("page.ts", page).unwrap().contains("throw"));
}
