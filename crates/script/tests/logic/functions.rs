//! A function that is renamed or removed neither runs again nor loses its work unasked.

use crate::{HEAD, assert_says};
use zonedb_model::Cells;
use zonedb_model::logic::HandlerName;
use zonedb_model::schema::Game;
use zonedb_script::{Consent, Sources, Waivers, World, check_succession};

/// Each with the flag that names a new one. `BODY` stands for the function's text.
const KINDS: [(&str, &str); 4] = [
    ("everyRow(hero, 1000, () => BODY)", "--new-ticks"),
    ("everyZone(1000, () => BODY)", "--new-ticks"),
    ("onZoneStart(() => BODY)", "--new-ticks"),
    ("migrate(hero, () => BODY)", "--new-migrations"),
];

/// Publishes each text in turn. The last publish names the functions in `named` as new or as broken.
fn publish(texts: &[&str], named: &[&str]) -> Result<Game, String> {
    let (mut game, world) = (Game::default(), World { tables_behind: Vec::new(), has_shared_rows: false });
    for (index, text) in texts.iter().enumerate() {
        let imports = "import { everyRow, everyZone, migrate, onZoneStart } from 'zonedb';";
        let sources =
            Sources::single(&format!("{HEAD}{imports} export const pet = table({{ id: t.key() }}); {text}"));
        let had = game.schema.evolutions().flat_map(|it| it.migrations().cloned());
        let next = zonedb_script::compile_with(
            &sources,
            Some(&game),
            &Consent { spent: had.collect(), ..Consent::default() },
        )?;
        let names =
            Vec::from_iter(named.iter().filter(|_| index + 1 == texts.len()).map(|it| it.to_string()));
        let waivers = Waivers::Named { handlers: names.clone(), ticks: names.clone(), migrations: names };
        check_succession(&game, &next, &world, &waivers)?;
        zonedb_script::load(&next).unwrap();
        assert!(zonedb_script::compile(&sources, Some(&next)) == Ok(next.clone()));
        game = next;
    }
    Ok(game)
}

#[test]
fn a_function_that_may_be_a_renamed_one_must_be_named() {
    for (kind, flag) in KINDS {
        let export =
            |name: &str, body: &str| format!("export const {name} = {};", kind.replace("BODY", body));
        let (old, renamed, other) = (export("a", "({})"), export("b", "({})"), export("b", "({ level: 2 })"));
        let refused: [&[&str]; 4] =
            [&[&old, &renamed], &["", &old, &renamed], &[&old, &other], &[&old, "", &renamed]];
        for texts in refused {
            assert_says(publish(texts, &[]), &["`a` is gone and `b` is new", &format!("{flag} b")]);
            assert_says(publish(texts, &["a"]), &[flag]);
            publish(texts, &["b"]).unwrap();
        }
        let accepted: [&[&str]; 3] =
            [&[&old, &(old.clone() + &renamed)], &[&old, "", &other], &[&old, "", &old]];
        for texts in accepted {
            publish(texts, &[]).unwrap();
        }
    }
}

#[test]
fn only_functions_of_one_kind_can_stand_for_each_other() {
    let texts = [
        "export const a = migrate(hero, () => ({}));",
        "export const b = migrate(pet, () => ({}));",
        "export const c = onZoneStart(() => ({}));",
        "export const d = everyZone(1000, () => ({}));",
    ];
    publish(&texts, &[]).unwrap();
}

#[test]
fn a_tick_keeps_its_identity_for_just_as_long_as_every_game_has_it() {
    let [tick, slower] = [1000, 2000].map(|ms| format!("export const a = everyZone({ms}, () => {{}});"));
    let other = tick.clone() + "export const b = everyZone(5, () => 1);";
    let identity = |texts: &[&str]| {
        let schema = publish(texts, &[]).unwrap().schema;
        schema.identity_of(schema.ticks().next().unwrap())
    };
    assert_eq!(identity(&[&tick]), identity(&[&tick, &other, &tick]));
    assert_eq!(identity(&["", &tick]), identity(&["", &tick, &other]));
    assert_ne!(identity(&[&tick]), identity(&[&tick, "", &tick]));
    assert_ne!(identity(&["", &tick]), identity(&["", &tick, "", &tick]));
    assert_ne!(identity(&[&tick]), identity(&[&tick, &slower, &tick]));
}

#[test]
fn a_table_loses_its_disconnect_hook_only_if_the_publish_names_that() {
    let hook = |name, table| format!("export const {name} = onDisconnect({table}, () => {{}});");
    let old = hook("save", "hero");
    for new in ["", "export const greet = onConnect(hero, () => {});", &hook("save", "pet")] {
        assert_says(publish(&[&old, new], &[]), &["never get `save`", "--break-handlers save"]);
        publish(&[&old, new], &["save"]).unwrap();
    }
    publish(&[&old, &hook("leave", "hero")], &[]).unwrap();
}

#[test]
fn a_name_that_a_renamed_handler_has_given_up_leads_to_the_present_one() {
    let named = |names: &str| {
        let exports = Vec::from_iter(names.split(' ').map(|name| format!("pay as {name}"))).join(", ");
        format!("const pay = handler({{}}, () => {{}}); export {{ {exports} }};")
    };
    let [old, both, new, more, last] = ["upkeep", "upkeep rent", "rent", "rent fee", "fee"].map(named);
    let histories: [(&[&str], _); 4] = [
        (&[&old, &both, &new], "rent"),
        (&[&both, &new], "rent"),
        (&[&old, &both, &new, &both, &new], "rent"),
        (&[&both, &new, &more, &last], "fee"),
    ];
    for (texts, present) in histories {
        let (logic, args) = (zonedb_script::load(&publish(texts, &[]).unwrap()).unwrap(), Cells::default());
        assert!(
            matches!(logic.handler_name("upkeep", &args), HandlerName::Replaced(name, _) if name == present)
        );
        assert!(matches!(logic.handler_name(present, &args), HandlerName::Current));
    }
    assert_says(publish(&[&old, &new], &[]), &["--break-handlers upkeep"]);
    publish(&[&both, &new, ""], &["rent"]).unwrap();
    publish(&[&both, &new, &(new.clone() + "export const upkeep = call(hero, {}, () => {});")], &[]).unwrap();
}

#[test]
fn a_renamed_function_must_be_named_although_another_takes_its_name() {
    for (kind, flag) in KINDS {
        let export =
            |name: &str, body: &str| format!("export const {name} = {};", kind.replace("BODY", body));
        let (old, next) = (export("a", "({})"), export("a", "({ level: 2 })"));
        let both = export("b", "({})") + &next;
        assert_says(publish(&[&old, &both], &[]), &[&format!("{flag} b")]);
        assert_says(publish(&[&old, "", &both], &[]), &[&format!("{flag} b")]);
        publish(&[&old, &both], &["b"]).unwrap();
        assert_says(publish(&[&old, &next, &both], &[]), &[&format!("{flag} b")]);
        // To rewrite a tick beside a new one is an ordinary edit. The new text of the other kinds would never run.
        let edited = export("b", "({ level: 3 })") + &next;
        if kind.starts_with("every") {
            publish(&[&old, &edited], &[]).unwrap();
        } else {
            assert_says(publish(&[&old, &edited], &[]), &["`a` has been rewritten", &format!("{flag} b")]);
            publish(&[&old, &edited], &["b"]).unwrap();
        }
        publish(&[&old, &next, &edited], &[]).unwrap();
    }
}

#[test]
fn a_function_with_a_closure_keeps_its_text_on_another_line() {
    let body = "{ const level = 2; return [1].map(() => ({ level }))[0]; }";
    for (kind, flag) in KINDS {
        let export = |name: &str| format!("export const {name} = {};", kind.replace("BODY", body));
        assert_says(publish(&[&export("a"), "", &format!("\n{}", export("b"))], &[]), &[flag]);
        let another = format!("export const b = {};\n", kind.replace("BODY", "({})"));
        publish(&[&export("a"), &(another + &export("a"))], &[]).unwrap();
    }
}

#[test]
fn the_history_keeps_only_the_latest_texts_of_a_function() {
    let texts = Vec::from_iter((0..12).map(|n| format!("export const a = everyZone(1000, () => {n});")));
    let game = publish(&Vec::from_iter(texts.iter().map(String::as_str)), &[]).unwrap();
    assert_eq!(game.schema.function_history().retired.len(), 8);
}

/// Bug loom-9. The same publish can be an edit of `a` beside a new tick.
#[test]
#[should_panic(expected = "the tick runs twice")]
fn a_tick_that_is_renamed_and_edited_must_be_named_although_another_takes_its_name() {
    let export = |name: &str, n: u8| format!("export const {name} = everyZone(1000, () => {n});");
    assert!(
        publish(&[&export("a", 1), &(export("b", 2) + &export("a", 9))], &[]).is_err(),
        "the tick runs twice"
    );
}

const RENAMING: &str = "const pay = handler({}, () => {}); export { pay as upkeep, pay as rent };";
const RENAMED: &str = "export const rent = handler({}, () => {});";

#[test]
fn another_handler_takes_a_former_name_only_if_the_publish_names_that() {
    let reused = format!("{RENAMED} export const upkeep = handler({{}}, () => 1);");
    let texts = [RENAMING, RENAMED, &reused];
    assert_says(publish(&texts, &[]), &["former name of `rent`", "--break-handlers upkeep"]);
    publish(&texts, &["upkeep"]).unwrap();
}

#[test]
fn a_game_with_only_the_former_name_undoes_a_rename_just_if_the_handler_has_the_same_text() {
    let handler = |name: &str, body: &str| format!("export const {name} = handler({{}}, () => {body});");
    let texts = [RENAMING, RENAMED, &handler("upkeep", "1")];
    assert_says(publish(&texts, &[]), &["former name of `rent`", "other text", "--break-handlers upkeep"]);
    publish(&texts, &["upkeep"]).unwrap();
    publish(&[RENAMING, RENAMED, &handler("upkeep", "{}"), &handler("upkeep", "1")], &[]).unwrap();
    publish(&[RENAMING, &handler("rent", "rent"), &handler("upkeep", "upkeep")], &[]).unwrap();
}

#[test]
fn a_former_name_outlasts_a_game_that_lacks_its_handler() {
    let bad = publish(&[RENAMING, RENAMED, ""], &["rent"]).unwrap();
    let sources = Sources::single(&format!("{HEAD} export const pet = table({{ id: t.key() }}); {RENAMED}"));
    let logic = zonedb_script::load(&zonedb_script::compile(&sources, Some(&bad)).unwrap()).unwrap();
    let found = logic.handler_name("upkeep", &Cells::default());
    assert!(matches!(found, HandlerName::Replaced(name, _) if name == "rent"));
}

#[test]
fn a_table_that_keeps_its_disconnect_hook_keeps_its_connect_hook() {
    let (greet, save) = (
        "export const greet = onConnect(hero, () => {});",
        "export const save = onDisconnect(hero, () => {});",
    );
    let both = format!("{greet}{save}");
    assert_says(publish(&[&both, save], &[]), &["without the onConnect `greet`", "empty function"]);
    publish(&[&both, &both.replace("greet", "hello")], &[]).unwrap();
    publish(&[&both, ""], &["save"]).unwrap();
    publish(&[greet, ""], &[]).unwrap();

    assert_says(publish(&[save, &both], &[]), &["without the new onConnect", "--break-handlers greet"]);
    publish(&[save, &both], &["greet"]).unwrap();
    publish(&["", &both], &[]).unwrap();
    publish(&[greet, &both], &[]).unwrap();
}
