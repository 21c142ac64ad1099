//! Each way that a game might keep state outside its tables is refused at load, or fails when tried.

use crate::{World, assert_says, compile};
use zonedb_model::Value;

fn game(top: &str, body: &str) -> String {
    format!("{top}\nexport const f = call(hero, {{}}, (ctx: any) => {{ {body} }});")
}

#[test]
fn what_cannot_be_frozen_is_refused() {
    for (top, body, words) in [
        ("let n = 0;", "n++", "index.ts:2: `n` would keep its value"),
        ("var n: number[];", "n = []", "index.ts:2: `n` would keep its value"),
        ("const next = (() => { let n = 0; return () => n++ })();", "next()", "index.ts:2: `n` would keep"),
        ("const from = (n: number) => () => n++; const next = from(0);", "next()", "`n` would keep"),
        ("const fs = []; for (let n of [0]) fs.push(() => n++);", "fs[0]()", "`n` would keep"),
        ("const bytes = new Uint8Array(1);", "bytes[0]++", "index.ts:2: `bytes` holds a Uint8Array"),
        ("const ids = (function* () { yield 1 })();", "ids.next()", "holds a Generator"),
        ("const seen = { all: new WeakSet() };", "seen.all", "holds a WeakSet"),
        ("class Counter { #n = 0 }", "", "index.ts:2: a #field"),
        ("async function later() {}", "", "index.ts:2: a transaction cannot wait"),
        ("const born = Date.now();", "", "index.ts:2: time, chance"),
        ("const luck = Math.random();", "", "index.ts:2: time, chance"),
    ] {
        assert_says(compile(&game(top, body), None), &[words]);
    }
}

#[test]
fn the_rest_is_frozen() {
    for (top, body) in [
        ("const state = { deep: [{ n: 0 }] };", "state.deep[0].n++"),
        ("const list: number[] = [];", "list.push(1)"),
        ("const cache = new Map();", "cache.set(1, 1)"),
        ("const cache = new Map([[1, { n: 0 }]]);", "cache.get(1).n++"),
        ("const cache = new Set();", "Set.prototype.add.call(cache, 1)"),
        ("const get = (() => { const hidden = { n: 0 }; return () => hidden })();", "get().n++"),
        ("const next = function () { return this.n++ }.bind({ n: 0 });", "next()"),
        ("const { next } = new (class { n = 0; next = () => this.n++ })();", "next()"),
        ("const next = (function (_: any) { return () => arguments[0].n++ })({ n: 0 });", "next()"),
        ("function helper() {}", "helper.n = 1"),
        ("class Counter { static n = 0 }", "Counter.n++"),
        ("", "globalThis.n = 1"),
        ("", "Object.prototype.n = 1"),
        ("", "Object.prototype.toString = () => ''"),
        ("", "Array.prototype.push = () => 0"),
        ("", "Object.getPrototypeOf([].values()).n = 1"),
        ("", "Math.random.n = 1"),
        ("", "Error.stackTraceLimit = 1"),
        ("", "ctx.n = 1"),
        ("", "ctx.get.n = 1"),
        ("", "hero.n = 1"),
        ("", "t.n = 1"),
    ] {
        assert_says(World::new(&game(top, body)).call("f", []), &["index.ts:", "keep state in a table"]);
    }
}

#[test]
fn ordinary_code_is_left_alone() {
    let top = "enum Kind { Sword, Shield }
        let base = 0; for (const n of [1, 2]) base += n;
        const prices = new Map([[Kind.Shield, 10]]);
        const scale = (by: number) => (n: number) => ({ n: n * by }); const double = scale(2);
        class Purse { constructor(private gold = 0) {} add = (n: number) => (this.gold += n) }
        class Bag extends Purse { constructor() { const twice = () => this.add(2); super(); twice() } }
        const bag = new Bag(), word = /^[a-z]+$/;
        outer: for (let i = 0; i < 2; i++) do continue outer; while (true);
        function* upTo(n: number) { while (n) yield n-- }";
    let body = "let sum = new Purse().add(1); [...upTo(2)].forEach((n) => (sum += n));
        const seen = new Set(); seen.add(1);
        return word.test('abc') && double(sum + base + prices.get(Kind.Shield) + seen.size).n";
    let mut world = World::new(&game(top, body));
    for _ in 0..2 {
        assert_eq!(world.call("f", []), Ok(Value::Int(36)));
    }
}
