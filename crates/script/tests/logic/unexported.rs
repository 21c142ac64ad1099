//! A publish refuses whatever a game declares and does not export.

use crate::soundness::with_code_changed;
use crate::{assert_says, compile};
use zonedb_model::schema::Game;
use zonedb_script::Sources;

const HEAD: &str = "import { call, claims, event, everyZone, handler, migrate, onConnect, onZoneStart, query, request, \
    shared, t, table } from 'zonedb'; import { hero } from './tables';\n";
const TABLES: &str = "import { t, table } from 'zonedb'; export const hero = table({ id: t.key() });";

const DECLARATIONS: [&str; 13] = [
    "call(hero, {}, () => {})",
    "call(hero, { who: t.key() }, () => {}).addressedTo('who').requires('gm')",
    "query({}, (q) => q.from(hero).keys(q.caller)).requires('gm')",
    "handler({}, () => {}).ordered()",
    "request({}, () => {}).replied(() => {})",
    "table({ id: t.key() }).was('old')",
    "shared({ id: t.key() })",
    "event({ at: t.position() })",
    "claims('email')",
    "migrate(hero, () => ({}))",
    "everyZone(1000, () => {})",
    "onZoneStart(() => {})",
    "onConnect(hero, () => {})",
];

fn compile_files(entry: &str, others: &[(&str, &str)]) -> Result<Game, String> {
    let mut sources = Sources::single(&format!("export * from './tables'; {entry}"));
    sources.files.insert("tables.ts".into(), TABLES.into());
    sources.files.extend(others.iter().map(|(name, text)| (name.to_string(), text.to_string())));
    zonedb_script::compile(&sources, None)
}

#[test]
fn a_declaration_that_the_entry_file_does_not_pass_on_is_refused_with_its_line() {
    for declaration in DECLARATIONS {
        let file = format!("{HEAD}export const it = {declaration};");
        let files = [("a.ts", &*file), ("b.ts", &*file), ("all.ts", "export * from './a';")];
        compile_files("export * from './a';", &files[..1]).unwrap();
        for (entry, files) in [
            ("import './a';", &files[..1]),
            ("import { it } from './a';", &files[..1]),
            ("import * as all from './all';", &[files[0], files[2]]),
            ("export * as all from './a';", &files[..1]),
            ("export * from './a'; export * from './b';", &files[..2]),
            ("export * from './a'; export const it = 5;", &files[..1]),
        ] {
            assert_says(compile_files(entry, files), &["a.ts:2", "does not export it"]);
        }
    }
}

#[test]
fn a_file_that_is_imported_for_its_types_need_not_be_able_to_run() {
    for text in ["document.title = 'x';", "import 'react';", "import { hero } from './index'; hero.x.y;"] {
        let file = format!("{text} export interface Look {{}}");
        compile_files("import { Look } from './page';", &[("page.ts", &file)]).unwrap();
    }
}

#[test]
fn a_game_may_export_a_part_of_a_package() {
    let package =
        "import { handler } from 'zonedb'; export const [a, b] = [1, 2].map(() => handler({}, () => {}));";
    compile_files("export { a } from './node_modules/kit';", &[("node_modules/kit.ts", package)]).unwrap();
}

#[test]
fn a_stored_game_with_an_unexported_call_still_loads() {
    let game = compile("const idle = [hero, {}, () => {}]; Array(...idle); Array(call);", None).unwrap();
    zonedb_script::load(&with_code_changed(game, "Array(...idle)", "call(...idle)")).unwrap();
}

#[test]
fn what_the_game_declares_through_a_package_must_be_exported() {
    let kit = "import { call } from 'zonedb'; \
        export const action = (on, depth = 12) => depth ? action(on, depth - 1) : call(on, {}, () => {}); \
        export const shop = (on) => ({ buy: action(on), sell: action(on) });";
    let file = |text: &str| {
        format!("{HEAD}import {{ action, shop }} from './node_modules/kit'; export const {text};")
    };
    for text in [file("buy = action(hero)"), file("{ buy } = shop(hero)")] {
        let files = [("node_modules/kit.ts", kit), ("a.ts", &text), ("b.ts", &text)];
        compile_files("export * from './a';", &files[..2]).unwrap();
        assert_says(
            compile_files("export * from './a'; export * from './b';", &files),
            &["does not export it"],
        );
    }
}

#[test]
fn a_packages_migration_that_is_imported_must_be_exported() {
    let kit = "import { migrate } from 'zonedb'; import { hero } from '../tables'; \
        export const it = migrate(hero, () => ({}));";
    let files = [("node_modules/kit.ts", kit)];
    compile_files("export { it } from './node_modules/kit';", &files).unwrap();
    assert_says(compile_files("import { it } from './node_modules/kit';", &files), &["does not export it"]);
}

#[test]
fn a_name_that_two_files_pass_on_is_refused_whoever_has_declared_it() {
    let kit = "import { call } from 'zonedb'; \
        export const shop = (on) => ({ buy: call(on, {}, () => {}), more: call(on, {}, () => {}) });";
    let shop = |more| {
        format!(
            "{HEAD}import {{ shop }} from './node_modules/kit'; export const {{ buy, more: {more} }} = shop(hero);"
        )
    };
    let package = "import { handler } from 'zonedb'; export const buy = handler({}, () => {});";
    let (sells, rents) = (shop("sell"), shop("rent"));
    let files = [
        ("node_modules/kit.ts", kit),
        ("a.ts", &sells),
        ("b.ts", &rents),
        ("node_modules/c.ts", package),
        ("node_modules/d.ts", package),
        ("both.ts", "export * from './a'; export * from './b';"),
    ];
    let clashes = [
        "export * from './a'; export * from './b';",
        "export * from './both';",
        "export * from './node_modules/c'; export * from './node_modules/d';",
    ];
    for entry in clashes {
        assert_says(compile_files(entry, &files), &["another file exports the same name"]);
    }
    compile_files(&format!("{} export {{ buy }} from './a';", clashes[0]), &files).unwrap();
    compile_files("export * from './a'; export { rent } from './b';", &files).unwrap();
}
