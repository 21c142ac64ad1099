//! What a game may import: JSON, folders beside its own, and npm packages.

use crate::{HEAD, World, assert_says};
use zonedb_model::Value;
use zonedb_model::schema::Game;
use zonedb_script::Sources;

/// Compiles `game/index.ts`, whose call `go` returns `expression`. The files are gone by the time that it is loaded.
fn compile(imports: &str, expression: &str, files: &[(&str, &str)]) -> Result<Game, String> {
    let root = tempfile::tempdir().unwrap();
    let index = format!("{HEAD}{imports}\nexport const go = call(hero, {{}}, () => {expression});");
    for (name, text) in [("game/index.ts", index.as_str())].iter().chain(files) {
        let path = root.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        match text.strip_prefix("link to ") {
            Some(target) => {
                _ = std::fs::remove_file(&path);
                std::os::unix::fs::symlink(target, path).unwrap()
            }
            None => std::fs::write(path, text).unwrap(),
        }
    }
    zonedb_script::compile(
        &Sources::read(&root.path().join("game")).map_err(|error| error.to_string())?,
        None,
    )
}

fn run(imports: &str, expression: &str, files: &[(&str, &str)]) -> Result<Value, String> {
    World::of(&compile(imports, expression, files)?).call("go", [])
}

#[test]
fn json_is_a_frozen_constant() {
    let files = [("game/data/speeds.json", "{\n \"wolf\": 7 }")];
    for attributes in ["", "with { type: 'json' }"] {
        let imports = format!("import speeds from './data/speeds.json' {attributes};");
        assert_eq!(run(&imports, "speeds.wolf", &files), Ok(Value::Int(7)));
        assert_says(run(&imports, "speeds.wolf++", &files), &["index.ts:3", "frozen"]);
    }
    let broken = [("game/a.json", "{\n\n wolf }")];
    assert_says(compile("import a from './a.json';", "a", &broken), &["a.json:3", "not valid JSON"]);
}

#[test]
fn a_folder_beside_the_game_is_imported_once_by_any_path() {
    let files = [
        (
            "shared/rules.ts",
            "import { base } from './base.js';\nexport const rules = { base };\nexport const boom = () => { throw new Error('boom'); };",
        ),
        ("shared/base.ts", "export const base: number = 4;"),
        ("game/deep/again.ts", "export { rules as again } from '../../shared/rules';"),
    ];
    let imports = "import { rules, boom } from '../shared/rules.js'; import { again } from './deep/again';";
    assert_eq!(run(imports, "rules === again && rules.base", &files), Ok(Value::Int(4)));
    assert_says(run(imports, "boom()", &files), &["../shared/rules.ts:3: boom"]);
}

#[test]
fn packages_are_found_by_their_exports_module_or_main() {
    let exports = r#"{ "exports": { ".": { "node": "./no.js", "import": { "types": "./no.d.ts", "default": "./a.mjs" } },
        "./parts/*": "./lib/*.js", "./parts/hidden": null } }"#;
    let files = [
        ("node_modules/@scope/a/package.json", exports),
        ("node_modules/@scope/a/a.mjs", "import b from 'b'; export default 1 + b;"),
        ("node_modules/@scope/a/lib/two.js", "export const two = 20;"),
        ("node_modules/@scope/a/lib/hidden.js", "export default 0;"),
        ("node_modules/@scope/a/node_modules/b/index.js", "export default 4000;"),
        ("game/node_modules/b/package.json", r#"{ "main": "no.js", "module": "esm/b" }"#),
        ("game/node_modules/b/esm/b.js", "export default 300;"),
    ];
    let imports = "import a from '@scope/a'; import { two } from '@scope/a/parts/two'; import b from 'b';";
    assert_eq!(run(imports, "a + two + b", &files), Ok(Value::Int(4321)));
    let hidden = compile("import h from '@scope/a/parts/hidden';", "h", &files);
    assert_says(hidden, &["index.ts", "cannot import", "npm install"]);
}

#[test]
fn commonjs_packages_have_default_and_named_exports() {
    let main = "var util = require('./util'), data = require('./data.json');
        try { require('fs'); } catch (ignored) {}
        module.exports = Object.assign(function (n) { return util.twice(n); }, { step: data.step });
        module.exports.fail = function () { throw new Error('line four'); };";
    let umd =
        "(function (root, make) { typeof exports === 'object' ? make(exports) : make(root.x = {}); })(this,
        function (out) { Object.defineProperty(out, '__esModule', { value: true }); out.default = 100; });";
    let files = [
        ("node_modules/old/package.json", r#"{ "main": "./main" }"#),
        ("node_modules/old/main.js", main),
        ("node_modules/old/util/index.js", "exports.twice = function (n) { return 2 * n; };"),
        ("node_modules/old/data.json", r#"{ "step": 3 }"#),
        ("node_modules/umd/index.js", umd),
    ];
    let imports = "import twice, { step } from 'old'; import * as old from 'old'; import hundred from 'umd';";
    assert_eq!(run(imports, "twice(step) + hundred", &files), Ok(Value::Int(106)));
    assert_says(run(imports, "old.fail()", &files), &["node_modules/old/main.js:4: line four"]);
}

#[test]
fn a_package_that_keeps_state_or_needs_node_is_refused_with_its_line() {
    let files = [
        ("node_modules/counter/index.js", "\nlet count = 0;\nexport const next = () => ++count;"),
        (
            "node_modules/old-counter/index.js",
            "var count = 0;\nexports.next = function () { return ++count; };",
        ),
        ("node_modules/files/index.js", "\n\nexports.next = require('fs').readFileSync;"),
    ];
    let import = |name: &str| compile(&format!("import {{ next }} from '{name}';"), "next()", &files);
    assert_says(import("counter"), &["node_modules/counter/index.js:2", "`count` would keep its value"]);
    assert_says(
        import("old-counter"),
        &["node_modules/old-counter/index.js:1", "`count` would keep its value"],
    );
    assert_says(import("files"), &["node_modules/files/index.js", "cannot require \"fs\""]);
}

#[test]
fn a_packages_typed_arrays_begin_every_run_as_they_were_loaded() {
    let package = "export const grid = new Float64Array([5, 6]).subarray(1);";
    let (imports, files) = ("import { grid } from 'noise';", [("node_modules/noise/index.js", package)]);
    let writes = [
        "++grid[0]",
        "++new Float64Array(grid.buffer)[0] + 1",
        "[grid[0] + 1, grid.buffer.transfer()][0]",
        "[grid.extra ?? 7, Reflect.set(grid, 'extra', 0)][0]",
        "[grid.buffer.extra ?? 7, Reflect.set(grid.buffer, 'extra', 0)][0]",
    ];
    for write in writes {
        let mut world = World::of(&compile(imports, write, &files).unwrap());
        assert_eq!(
            [world.call("go", []), world.call("go", [])],
            [Ok(Value::Int(7)), Ok(Value::Int(7))],
            "{write}"
        );
    }
    let largest = [("node_modules/noise/index.js", "export const grid = new Uint8Array(65_536);")];
    assert_eq!(run(imports, "grid[0]", &largest), Ok(Value::Int(0)));
    let large = [("node_modules/noise/index.js", "export const grid = new Uint8Array(300_000);")];
    assert_says(compile(imports, "grid[0]", &large), &["noise/index.js:1", "bytes in all"]);
}

#[test]
fn a_file_comes_before_a_folder_of_the_same_name() {
    let files =
        [("game/prices.js", "export const price = 1;"), ("game/prices/index.ts", "export const price = 2;")];
    for path in ["./prices.js", "./prices"] {
        let imports = format!(
            "import {{ price }} from '{path}'; import {{ price as other }} from './prices/index.ts';"
        );
        assert_eq!(run(&imports, "price * 10 + other", &files), Ok(Value::Int(12)), "{path}");
    }
    assert_eq!(run("import { price } from './prices';", "price", &files[1..]), Ok(Value::Int(2)));
    assert_says(run("import { price } from './prices.js';", "price", &files[1..]), &["cannot import"]);
}

#[test]
fn an_import_that_can_only_mean_a_folder_gets_no_file_beside_it() {
    let files = [
        ("game/prices.ts", "export const price = 1;"),
        ("game/prices/dot.ts", "export { price } from '.';"),
        ("game/prices/slash.ts", "export { price } from './';"),
        ("game/prices/deep/up.ts", "export { price } from '..';"),
        ("game/prices/index.ts", "export const price = 2;"),
    ];
    for path in ["./prices/", "./prices/.", "./prices/dot", "./prices/slash", "./prices/deep/up"] {
        let imports =
            format!("import {{ price }} from '{path}'; import {{ price as other }} from './prices';");
        assert_eq!(run(&imports, "price * 10 + other", &files), Ok(Value::Int(21)), "{path}");
        assert_says(run(&imports, "price * 10 + other", &files[..4]), &["cannot import"]);
    }
}

/// Bug outside-4.
#[test]
fn a_commonjs_file_runs_once_when_it_is_first_required() {
    let main = "const { seen } = require('./log'); exports.early = 'cycle'; seen.push('main');
        require('./z'); require(`./a`); require('./z.js'); if (false) require('./never');
        for (const turn of [1, 2]) try { require('./broken'); } catch (error) { seen.push(error.message); }
        exports.seen = seen;";
    let files = [
        ("node_modules/old/index.js", main),
        ("node_modules/old/log.js", "exports.seen = [];"),
        ("node_modules/old/z.js", "require('./log').seen.push('z');"),
        ("node_modules/old/a.js", "require('./log').seen.push(require('./').early);"),
        ("node_modules/old/never.js", "require('./log').seen.push('never');"),
        ("node_modules/old/broken.js", "throw new Error('broken');"),
    ];
    let seen = run("import { seen } from 'old';", "seen.join()", &files);
    assert_eq!(seen, Ok(Value::Text("main,z,cycle,broken,broken".into())));
}

#[test]
fn a_file_that_is_first_required_in_a_run_runs_once_and_keeps_no_state() {
    let go = |late: &str, expression: &str| {
        let files = [
            ("node_modules/old/index.js", "exports.late = () => require('./late');"),
            ("node_modules/old/late.js", late),
        ];
        let mut world = World::of(&compile("import { late } from 'old';", expression, &files)?);
        let first = world.call("go", []);
        assert_eq!(world.call("go", []), first);
        first
    };
    assert_eq!(
        go("exports.Box = class {};", "new (late().Box)() instanceof late().Box"),
        Ok(Value::Bool(true))
    );
    assert_eq!(go("exports.bytes = new Uint8Array(40_000);", "++late().bytes[0]"), Ok(Value::Int(1)));
    assert_says(go("let n = 0; exports.next = () => ++n;", "late.length"), &["`n` would keep its value"]);
    assert_says(go("require('./').plugin = 1;", "late.length"), &["late.js:1", "frozen"]);
    assert_says(go("exports.n = 0;", "++late().n"), &["frozen"]);
}

/// Bug outside-5.
#[test]
fn every_import_of_a_commonjs_file_has_its_exports_or_is_refused() {
    let getter = "Object.defineProperty(exports, 'MOST', { enumerable: true, get: () => 10 });";
    for form in ["module.exports = { MOST: 10 };", "module.exports = require('./plain');", getter] {
        let files = [
            ("node_modules/rules/index.js", form),
            ("node_modules/rules/plain.js", "exports.MOST = 10;"),
            ("game/whole.ts", "export *\nas rules from 'rules';"),
            ("game/star.ts", "export * from 'rules';"),
            ("game/plain.ts", "export * from 'rules/plain';"),
        ];
        let imports = [
            "import * as rules from 'rules';",
            "import main, * as rules from 'rules'; import { Kind } from 'rules'; const kind: Kind = main;",
            "import { rules } from './whole';",
            "import * as rules from './plain';",
        ];
        for imports in imports {
            assert_eq!(run(imports, "rules.MOST", &files), Ok(Value::Int(10)), "{imports} {form}");
        }
        assert_says(
            compile("import * as rules from './star';", "rules.MOST", &files),
            &["`export * from`", "MOST"],
        );
        assert_says(
            compile("import { MOTS } from 'rules';", "MOTS", &files),
            &["`MOTS`", "does not export it"],
        );
    }
}

/// Bugs outside-6 and leads-13.
#[test]
fn a_require_gets_the_commonjs_form_of_a_package() {
    let (old, new) = ("module.exports = 1;", "export default 2;");
    let required = |import: &str| {
        let main = format!("module.exports = require('{import}');");
        let files = [
            ("game/node_modules/shop/index.js", main.as_str()),
            ("game/node_modules/shop/own.js", old),
            ("game/node_modules/shop/own.ts", new),
            (
                "node_modules/a/package.json",
                r#"{ "exports": { "import": "./new.mjs", "require": "./old.cjs" } }"#,
            ),
            ("node_modules/a/old.cjs", old),
            ("node_modules/a/new.mjs", new),
            ("node_modules/b/package.json", r#"{ "module": "new.js", "main": "old.js" }"#),
            ("node_modules/b/old.js", old),
            ("node_modules/b/new.js", new),
        ];
        run("import value from 'shop';", "value", &files)
    };
    for import in ["./own", "./own.js", "a", "b"] {
        assert_eq!(required(import), Ok(Value::Int(1)), "{import}");
    }
    assert_says(required("b/new.js"), &["shop/index.js", "is an ES module"]);
}

/// Bug kits-2.
#[test]
fn a_file_that_is_first_required_in_a_run_may_not_write_to_another_s_typed_array() {
    let files = [
        (
            "node_modules/old/index.js",
            "exports.all = new Uint8Array(1); exports.fill = () => require('./fill');",
        ),
        ("node_modules/old/fill.js", "require('./').all[0] = 9;"),
    ];
    assert_says(
        run("import { all, fill } from 'old';", "(fill(), all[0])", &files),
        &["fill.js", "typed array"],
    );
}

/// Bugs logics-2, kits-3 and waits-3.
#[test]
fn files_that_require_each_other_in_functions_run_once() {
    let files = [
        (
            "node_modules/old/index.js",
            "exports.gem = require('./shop').gem; exports.ask = (it) => exports.price = it;",
        ),
        ("node_modules/old/shop.js", "exports.gem = () => require('./gem');"),
        (
            "node_modules/old/gem.js",
            "exports.price = require('./').price; exports.cut = () => require('./cut');",
        ),
        ("node_modules/old/cut.js", "exports.gem = require('./gem');"),
    ];
    let expression = "gem().cut() === gem().cut() && gem().cut().gem === gem() && gem().price";
    let game = compile("import { ask, gem } from 'old'; ask(500);", expression, &files).unwrap();
    assert_eq!(World::of(&game).call("go", []), Ok(Value::Int(500)));
}

/// Bug logics-9.
#[test]
fn the_code_that_wraps_commonjs_files_does_not_count_as_source() {
    for (comment, fits) in [(1600, true), (1800, false)] {
        let mut files = Vec::from_iter((0..600).map(|n| {
            (
                format!("node_modules/old/f{n}.js"),
                format!("/* {} */ module.exports = {n};", "x".repeat(comment)),
            )
        }));
        let index = (0..600).map(|n| format!("exports.f{n} = require('./f{n}');")).collect();
        files.push(("node_modules/old/index.js".into(), index));
        let files = Vec::from_iter(files.iter().map(|(name, text)| (name.as_str(), text.as_str())));
        match run("import { f7 } from 'old';", "f7", &files) {
            outcome if fits => assert_eq!(outcome, Ok(Value::Int(7))),
            outcome => assert_says(outcome, &["may take 1048576 bytes"]),
        }
    }
}

/// Bugs kits-8 and waits-7.
#[test]
fn a_cycle_of_files_that_only_functions_require_must_have_one_way_in() {
    let go = |more: &str| {
        let index = format!("exports.damage = () => require('./weapon').bonus; {more}");
        let files = [
            ("node_modules/old/index.js", index.as_str()),
            (
                "node_modules/old/weapon.js",
                "exports.base = 10; (() => exports.bonus = require('./armor').bonus)();",
            ),
            ("node_modules/old/armor.js", "exports.bonus = 2 * require('./weapon').base;"),
            ("node_modules/old/axe.js", "require('./weapon'); require('./armor');"),
            ("node_modules/old/boots.js", "require('./armor');"),
        ];
        run("import { damage } from 'old';", "damage()", &files)
    };
    assert_eq!(go("exports.other = () => require('./axe');"), Ok(Value::Int(20)));
    for file in ["armor", "boots"] {
        assert_says(go(&format!("exports.other = () => require('./{file}');")), &["weapon.js", "cycle"]);
    }
}

/// Bug plugs-2.
#[test]
fn a_file_is_one_module_by_any_link_and_imports_from_where_it_really_is() {
    let files = [
        ("game/shared", "link to ../common/shared"),
        ("game/balance.ts", "export const fee = 50;"),
        ("common/balance.ts", "export const fee = 2;"),
        ("common/shared/items.ts", "export { fee } from '../balance'; export const SWORD = {};"),
        ("common/shared/index.ts", "export const BOW = {};"),
        (
            "common/prices.ts",
            "import { SWORD } from './shared/items'; import { BOW } from './shared'; export default [SWORD, BOW];",
        ),
    ];
    let imports = "import { SWORD, fee } from './shared/items'; import { BOW } from './shared'; \
        import all from '../common/prices';";
    let found = run(imports, "String([all.indexOf(SWORD), all.indexOf(BOW), fee])", &files);
    assert_eq!(found, Ok(Value::Text("0,1,2".into())));
}

/// Bug plugs-4.
#[test]
fn a_package_cannot_catch_the_require_of_a_file_that_was_never_looked_for() {
    let price = |name: &str, is_at_load: bool| {
        let index = format!(
            "const price = () => {{ try {{ return require({name}); }} catch {{ return 0; }} }};
            if (!module.parent) throw new Error('the demo has run');
            const first = {is_at_load} ? price() : undefined; module.exports = () => first ?? price();"
        );
        let files =
            [("node_modules/p/index.js", &*index), ("node_modules/p/gold.js", "module.exports = 100;")];
        run("import price from 'p';", "price()", &files)
    };
    for is_at_load in [true, false] {
        assert_eq!(price("'./gold'", is_at_load), Ok(Value::Int(100)));
        assert_eq!(price("'./absent'", is_at_load), Ok(Value::Int(0)));
        assert_eq!(price("'cry' + 'pto'", is_at_load), Ok(Value::Int(0)));
        assert_says(price("'./' + 'gold'", is_at_load), &["./gold", "written out"]);
        assert_says(price("'p/' + 'gold'", is_at_load), &["p/gold", "written out"]);
    }
}

/// Bug knots-6.
#[test]
fn an_entry_that_is_a_link_imports_from_where_it_really_is() {
    let index = format!("{HEAD}import fee from './fee'; export const go = call(hero, {{}}, () => fee);");
    let files = [
        ("game/index.ts", "link to ../common/index.ts"),
        ("game/fee.ts", "export default 50;"),
        ("common/index.ts", &index),
        ("common/fee.ts", "export default 2;"),
    ];
    assert_eq!(run("", "0", &files), Ok(Value::Int(2)));
}

/// Bug knots-4.
#[test]
fn a_package_takes_no_fallback_for_another_way_to_find_a_file() {
    for way in [
        "require.resolve('./gold')",
        "module.require('./gold')",
        "require(__dirname + '/gold')",
        "((name) => require(name))('other')",
        // Bug wires-4.
        "require(__filename.replace('index', 'gold'))",
        "module.parent.require('p/gold')",
        "require(require('path').join(__dirname, 'gold'))",
    ] {
        let index = format!("try {{ module.exports = {way}; }} catch {{ module.exports = 0; }}");
        let files =
            [("node_modules/p/index.js", &*index), ("node_modules/p/gold.js", "module.exports = 100;")];
        assert_says(run("import p from 'p';", "p", &files), &["written out"]);
    }
}

/// Bug wires-3.
#[test]
fn a_package_may_ask_whether_another_is_installed_or_whether_it_runs_in_node() {
    for index in [
        "try { require.resolve('@scope/extras'); } catch { module.exports = 7; }",
        "try { module.require('extras'); } catch { module.exports = 7; }",
        "module.exports = module.require ? module.require('util') : 7;",
        "module.exports = typeof(__dirname) !== 'undefined' ? require('path') : 7;",
        "module.exports = typeof __filename !== 'undefined' ? require('path') : 7;",
        // Bug brake-3.
        "if ({}.require) require('./seven'); try { module.exports = module.require('./seven'); } catch {}",
        "module.exports = require(require.resolve('./seven')); if (false) require('./seven');",
    ] {
        let files = [("node_modules/p/index.js", index), ("node_modules/p/seven.js", "module.exports = 7;")];
        assert_eq!(run("import p from 'p';", "p", &files), Ok(Value::Int(7)), "{index}");
    }
}

/// Bug wires-4.
#[test]
fn a_package_cannot_catch_what_only_the_sandbox_raises_in_a_file_that_it_requires() {
    for (gold, error) in [
        ("price = 100; module.exports = price;", "price"),
        ("module.exports = Function('return 100')();", "made from text"),
        ("module.exports = Date.now() > 0 ? 100 : 1;", "only inside a call"),
        // Bug brake-3.
        ("module.exports = (100).toLocaleString('en-US');", "takes no locale"),
    ] {
        let index = "try { module.exports = require('./gold'); } catch { module.exports = 0; }";
        let files = [("node_modules/p/index.js", index), ("node_modules/p/gold.js", gold)];
        assert_says(run("import p from 'p';", "p", &files), &["node_modules/p/gold.js:1", error]);
    }
}

/// Bug brake-3.
#[test]
fn a_package_cannot_catch_the_sandboxs_own_refusals() {
    for (attempt, error, is_at_load) in [
        ("Function('return 100')()", "made from text", true),
        ("Function('return 100')()", "made from text", false),
        ("(function* () {}).constructor('yield 100')", "made from text", false),
        ("(100).toLocaleString('en-US')", "takes no locale", false),
        ("Date.now()", "only inside a call", true),
        ("Math.random()", "only inside a call", true),
        ("cache.set(1, 100)", "read-only", false),
        ("pattern.compile('100')", "read-only", false),
    ] {
        let index = format!(
            "const cache = new Map(), pattern = /a/;
            const price = () => {{ try {{ {attempt}; return 100; }} catch {{ return 0; }} }};
            const first = {is_at_load} ? price() : undefined; module.exports = () => first ?? price();"
        );
        let files = [("node_modules/p/index.js", &*index)];
        assert_says(run("import price from 'p';", "price()", &files), &["node_modules/p/index.js:2", error]);
    }
}

#[test]
fn a_game_that_an_earlier_release_published_still_catches_them() {
    let text = "export const go = call(hero, {}, () => { try { Function(''); } catch { return 7; } });";
    let game = crate::compile(text, None).unwrap();
    let stored = zonedb_script::with_edition(&game, zonedb_model::logic::Edition::Release04);
    assert_eq!(crate::World::of(&stored).call("go", []), Ok(Value::Int(7)));
    assert_says(crate::World::of(&game).call("go", []), &["made from text"]);
}

#[test]
fn a_game_may_export_a_part_of_a_package_that_is_linked() {
    let handlers =
        "import { handler } from 'zonedb'; export const [a, b] = [1, 2].map(() => handler({}, () => {}));";
    let files = [
        ("packages/kit/index.js", "export * from './handlers.js';"),
        ("packages/kit/handlers.js", handlers),
        ("node_modules/kit", "link to ../packages/kit"),
    ];
    compile("export { a } from 'kit';", "1", &files).unwrap();
    assert_says(compile("export { a } from '../packages/kit';", "1", &files), &["does not export it"]);
}
