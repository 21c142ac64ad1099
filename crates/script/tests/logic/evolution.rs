//! Which changes to a table a publish takes, and what it says of the others.

use crate::{HEAD, World, assert_says};
use zonedb_model::Value;
use zonedb_model::family::Origin;
use zonedb_model::schema::{Extension, Game, Schema};
use zonedb_script::{Consent, Sources};

fn publish(text: &str, previous: Option<&Game>, drops: &[&str]) -> Result<Game, String> {
    publish_spent(text, previous, drops, &[])
}

/// Also checks that the game loads, and that to publish it again changes nothing.
fn publish_spent(
    text: &str,
    previous: Option<&Game>,
    drops: &[&str],
    spent: &[&str],
) -> Result<Game, String> {
    let sources =
        Sources::single(&format!("{HEAD}import {{ event, migrate, shared }} from 'zonedb'; {text}"));
    let [drops, spent] = [drops, spent].map(|names| names.iter().map(|name| name.to_string()).collect());
    let game =
        zonedb_script::compile_with(&sources, previous, &Consent { drops, spent, vacant: Vec::new() })?;
    zonedb_script::load(&game).unwrap();
    assert!(zonedb_script::compile(&sources, Some(&game)) == Ok(game.clone()));
    Ok(game)
}

fn pet(columns: &str) -> String {
    format!("export const pet = table({{ id: t.key(), {columns} }});")
}

#[test]
fn a_rename_keeps_the_numbers_of_columns_and_fields_and_the_addresses_of_calls() {
    let source = |table: &str, name| format!("{table}; export const pat = call({name}, {{}}, () => {{}});");
    let old =
        publish(&source(&pet("age: t.u8(), fur: t.struct({ a: t.u8(), b: t.u8() })"), "pet"), None, &[])
            .unwrap();
    let renamed = "export const beast = table({
        key: t.key().was('id'), coat: t.struct({ b: t.float(), a: t.u8() }).was('fur'), age: t.u8(),
    }).was('pet')";
    let new = publish(&source(renamed, "beast"), Some(&old), &[]).unwrap();
    let [before, after] = [&old, &new].map(|game| format!("{:?}", game.schema.tables[1].columns[1].kind));
    assert_eq!(new.schema.tables[1].columns[1].name, "coat");
    assert!([before, after].iter().all(|kind| kind.find("\"a\"") < kind.find("\"b\"")));
    assert!(!new.schema.evolutions().any(|evolution| evolution.changes_rows()));
}

#[test]
fn a_new_default_is_only_for_new_rows() {
    let game = |columns: &str, previous: Option<&Game>| {
        let calls = "export const add = call(hero, {}, (ctx) => { ctx.insert(pet, {}); });
            export const ages = call(hero, {}, (ctx) => ctx.all(pet).map((it) => `${it.age}`).join());";
        publish(&(pet(columns) + calls), previous, &[]).unwrap()
    };
    let mut last = game("", None);
    let mut world = World::of(&last);
    for age in ["t.u8().default(1)", "t.u8().default(2)", "t.float().default(2.5)", "t.float().optional()"] {
        world.call("add", []).unwrap();
        last = game(&format!("age: {age}"), Some(&last));
        world.logic = World::of(&last).logic;
    }
    world.call("add", []).unwrap();
    assert_eq!(world.call("ages", []), Ok(Value::Text("1,1,2,2.5,null".into())));
    let required = game("age: t.u8()", Some(&game("age: t.u8().default(1)", None)));
    assert_says(World::of(&required).call("add", []), &["`age`", "not missing"]);
}

#[test]
fn a_dropped_column_does_not_count_against_the_limit() {
    let columns =
        |ids: std::ops::Range<u32>| pet(&String::from_iter(ids.map(|n| format!("c{n}: t.u8().default(0),"))));
    let mut game = publish(&columns(0..63), None, &[]).unwrap();
    for first in 1..4 {
        game = publish(&columns(first..first + 63), Some(&game), &[&format!("pet.c{}", first - 1)]).unwrap();
    }
    assert_says(publish(&columns(3..67), Some(&game), &[]), &["63 columns"]);
}

#[test]
fn a_migration_that_comes_with_its_table_never_runs() {
    let source = pet("") + "export const age = migrate(pet, () => ({}));";
    let game = publish(&source, None, &[]).unwrap();
    assert!(!game.schema.evolutions().any(|evolution| evolution.changes_rows()));
}

#[test]
fn a_game_that_was_rolled_back_cannot_count_on_its_spent_migration() {
    let [fix, undo, again] =
        ["fix", "undo", "again"].map(|name| format!("export const {name} = migrate(pet, () => ({{}}));"));
    let [a, b, text] = ["a: t.u8().default(0),", "b: t.u8().default(0),", "a: t.string().default(''),"];
    let both = &*format!("{a}{b}");
    for (forward, drops, back, drops_back) in [
        (b, &["pet.a"][..], pet(a), &["pet.b"][..]),
        (b, &["pet.a"], pet(both) + &fix + &undo, &[]),
        (both, &[], pet(a), &["pet.b"]),
        (text, &[], pet(a) + &fix + &undo, &[]),
        (a, &[], pet(a) + &undo, &[]),
    ] {
        let first = publish(&pet(a), None, &[]).unwrap();
        let second = publish(&(pet(forward) + &fix), Some(&first), drops).unwrap();
        publish(&(pet(&format!("{forward} c: t.u8().optional()")) + &fix), Some(&second), &[]).unwrap();
        let tidied = publish(&pet(forward), Some(&second), &[]).unwrap();
        assert_says(publish(&(pet(forward) + &fix), Some(&tidied), &[]), &["brings it back", "--spent fix`"]);
        publish_spent(&(pet(forward) + &fix), Some(&tidied), &[], &["fix"]).unwrap();

        let third = publish(&back, Some(&second), drops_back).unwrap();
        let why = if forward == text { "a new migrate(pet" } else { "has had the migration `fix`" };
        assert_says(publish(&(pet(forward) + &fix), Some(&third), drops), &[why]);
        publish(&(pet(forward) + &again), Some(&third), drops).unwrap();
    }
}

#[test]
fn no_column_is_dropped_or_added_again_beside_a_spent_migration_without_the_operators_word() {
    let [fix, other] =
        ["fix", "other"].map(|name| format!("export const {name} = migrate(pet, () => ({{}}));"));
    let [a, b, c] = ["a", "b", "c"].map(|name| format!("{name}: t.u8().default(0),"));
    let (forward, both) = (pet(&b) + &fix, pet(&format!("{a}{b}")) + &fix);
    let first = publish(&pet(&a), None, &[]).unwrap();
    let second = publish(&forward, Some(&first), &["pet.a"]).unwrap();
    let founded = publish(&forward, None, &[]).unwrap();
    let [rolled_back, skipped] =
        [&second, &founded].map(|it| publish(&pet(&a), Some(it), &["pet.b"]).unwrap());
    let widened = publish(&both, Some(&first), &[]).unwrap();
    let narrowed = publish_spent(&(pet(&a) + &fix), Some(&widened), &["pet.b"], &["fix"]).unwrap();
    for (previous, source, drops, why) in [
        (&rolled_back, forward.clone() + &other, &["pet.a"][..], "drops `pet.a`"),
        (&skipped, forward.clone(), &["pet.a"], "drops `pet.a`"),
        (&skipped, both.clone(), &[], "brings it back"),
        (&second, pet(&c) + &fix, &["pet.b"], "drops `pet.b`"),
        (&second, pet(&c) + &fix + &other, &["pet.b"], "drops `pet.b`"),
        (&founded, pet(&c) + &fix, &["pet.b"], "drops `pet.b`"),
        (&narrowed, both.clone(), &[], "adds `pet.b` again"),
    ] {
        assert_says(publish(&source, Some(previous), drops), &[why, "a new name", "--spent fix`"]);
        publish_spent(&source, Some(previous), drops, &["fix"]).unwrap();
    }
    assert_says(publish_spent(&forward, Some(&first), &["pet.a"], &["fix"]), &["`fix` is not spent"]);
}

#[test]
fn a_call_cannot_be_addressed_to_a_table_that_has_taken_the_name_of_its_dropped_one() {
    let [pat, stroke] =
        ["pat", "stroke"].map(|name| format!("export const {name} = call(pet, {{}}, () => {{}});"));
    let beast = "export const beast = table({ id: t.key() });";
    let first = publish(&(pet("") + beast + &pat), None, &[]).unwrap();
    let dropped = publish(beast, Some(&first), &["pet"]).unwrap();
    for tables in [pet("") + beast, pet("").replace(';', ".was('beast');")] {
        let returned = publish(&format!("{tables}{stroke}"), Some(&dropped), &[]).unwrap();
        for previous in [&dropped, &returned] {
            assert_says(
                publish(&format!("{tables}{pat}"), Some(previous), &[]),
                &["dropped `pet`", "a new name"],
            );
        }
    }
}

#[test]
fn what_would_lose_or_confuse_values_is_refused() {
    let others = "export const bark = event({ at: t.position(), loud: t.u8() }); export const kind = shared({ id: t.key() });";
    let old = publish(&(pet("at: t.position(), a: t.u8(), b: t.u8()") + others), None, &[]).unwrap();
    let with = |columns: &str, more: &str| pet(&format!("at: t.position(), {columns}")) + others + more;
    let (both, fix) = ("a: t.u8(), b: t.u8()", "export const fix = migrate(pet, () => ({}));");
    for (source, drops, why) in [
        (with("a: t.u8()", ""), &[][..], "--drop pet.b"),
        (with("a: t.u8()", fix), &["pet.c"], "--drop pet.b"),
        (with("a: t.u8().was('b')", ""), &["pet.b"], "which exists"),
        (others.into(), &[], "--drop pet"),
        (with(both, ""), &["pet.b"], "still declares"),
        (pet(both) + others, &["pet.at"], "neither a place"),
        (with(both, "").replace(", loud: t.u8()", ""), &["bark.loud"], "an event's field"),
        (with(both, "").replace("export const bark", "const bark"), &["bark"], "keep exporting"),
        (with("a: t.u8().was('b'), b: t.u8().was('a')", ""), &[], "still declared"),
        (with("a: t.u8(), c: t.u8().was('b'), d: t.u8().was('b')", ""), &[], "keep one"),
        (with("a: t.u8(), b: t.string().default('')", ""), &[], "a new migrate(pet"),
        (with("a: t.u8(), b: t.string()", fix), &[], ".default("),
        (with("a: t.u8(), c: t.string().was('b')", fix), &[], "remove the .was()"),
        (with(both, &format!("{fix}{}", fix.replace("fix", "more"))), &[], "both new migrations"),
        (with(both, &format!("{fix} export {{ fix as again }};")), &[], "would run twice"),
        (with(both, "migrate(pet, () => ({}));"), &[], "would never run"),
        (
            with(both, "export const f = call(pet, { x: t.u8().was('y') }, () => {});"),
            &[],
            "only tables and columns",
        ),
    ] {
        assert_says(publish(&source, Some(&old), drops), &[why]);
    }
    publish(&with(both, "").replace("export const kind = shared", "Array"), Some(&old), &["kind"]).unwrap();
}

/// Bug logics-1.
#[test]
fn a_migration_keeps_a_type_whose_values_would_look_different_after_a_later_publish() {
    let [one, two] = ["one", "two"].map(|name| format!("export const {name} = migrate(pet, () => ({{}}));"));
    let changes = [
        ("t.enum('mage', 'thief')", "t.enum({ mage: {}, thief: {}, bard: { song: t.u8() } })", true),
        ("t.struct({ hp: t.u8() })", "t.struct({ hp: t.u8(), mana: t.u8().default(1) })", true),
        ("t.struct({ hp: t.u8() })", "t.struct({ hp: t.u32() })", false),
    ];
    for (old, new, is_kept) in changes {
        let game = |kind: &str, migrations: &[&str], previous: Option<&Game>| {
            publish(&(pet(&format!("role: {kind}")) + &migrations.concat()), previous, &[]).unwrap()
        };
        let first = game(old, &[&one], Some(&game(old, &[], None)));
        let second = game(old, &[&one, &two], Some(&first));
        let third = game(new, &[&one, &two], Some(&second));
        let [before, after] = [&second, &third].map(|game| {
            let revisions = game.schema.evolutions().flat_map(|evolution| &evolution.revisions);
            revisions.flat_map(|it| &it.migration).find(|it| it.name == "two").unwrap().before.clone()
        });
        assert_eq!(before == after, is_kept, "{new}");
    }
}

/// The schemas after each of these games, which come with what they drop and with whether the command of release 0.3
/// publishes them. That command passes on the records of names, except for a table that it drops, and adds none.
fn schemas(history: &[(&str, &[&str], bool)]) -> Vec<Schema> {
    let mut games = Vec::<Game>::new();
    for (text, drops, is_by_release_0_3) in history {
        let mut game = publish(&text.replace('N', "t.u32().default(0)"), games.last(), drops).unwrap();
        for extension in game.schema.extensions.iter_mut().filter(|_| *is_by_release_0_3) {
            let Extension::Evolution(evolution) = extension else { continue };
            let earlier = games.last().and_then(|it| it.schema.evolution(evolution.table));
            let kept = earlier.filter(|it| it.is_dropped == evolution.is_dropped);
            let kept = kept.cloned().unwrap_or_default();
            (evolution.skipped, evolution.former_names) = (kept.skipped, kept.former_names);
            (evolution.noted_traces, evolution.unrecorded_traces) =
                (kept.noted_traces, kept.unrecorded_traces);
        }
        games.push(game);
    }
    games.into_iter().map(|game| game.schema).collect()
}

/// Checks a row with `gold` that the table `pet` has exported.
fn check_export(from: &Schema, to: &Schema, ignored: &[String]) -> Result<(), String> {
    let [source, destination] = [from, to].map(|schema| schema.table_named("pet").unwrap().id);
    to.check_exported(
        destination,
        |name| name == "gold",
        &from.exported_past(source),
        ignored,
        Origin::Relative,
    )
}

/// Bug x-unrecorded-names.
#[test]
fn an_export_is_refused_if_release_0_3_has_given_up_one_of_its_names_or_used_it_again() {
    let first = pet("gold: N");
    let other = first.replace("pet", "beast");
    for (second, drops, third) in [
        (pet("copper: N.was('gold')"), &[][..], pet("copper: N, gold: N")),
        (pet(""), &["pet.gold"], first.clone()),
        (other.clone(), &["pet"], format!("{other}{first}")),
        (other.replace(';', ".was('pet');"), &[], format!("{other}{first}")),
    ] {
        for (gives_up, uses_again) in [(true, true), (true, false), (false, true)] {
            let history = [
                (&*first, &[][..], true),
                (&second, drops, gives_up),
                (&third, &[], uses_again),
                (&third, &[], false),
            ];
            let schemas = schemas(&history);
            for last in &schemas[2..] {
                let why = check_export(&schemas[0], last, &[]).expect_err(&format!("{history:?}"));
                let tag = why.split('`').nth(1).unwrap().to_owned();
                assert_eq!(check_export(&schemas[0], last, &[tag]), Ok(()));
                assert_eq!(check_export(&schemas[2], last, &[]), Ok(()));
            }
        }
    }
}

/// Bug x-unrecorded-names.
#[test]
fn an_export_is_refused_if_release_0_3_has_renamed_its_column_a_second_time() {
    let games = ["coins: N", "gold: N.was('coins')", "copper: N.was('gold')", "copper: N, gold: N"].map(pet);
    for is_first_by_release_0_3 in [true, false] {
        let mut history = games.each_ref().map(|text| (text.as_str(), &[][..], true));
        history[1].2 = is_first_by_release_0_3;
        let schemas = schemas(&history);
        assert!(check_export(&schemas[1], &schemas[3], &[]).unwrap_err().contains("release-0.3#"));
    }
}

/// Bug x-stale-former-name. `gold` becomes `copper`, and release 0.3 drops that column. The table has no other id left.
#[test]
fn a_former_name_does_not_lead_to_a_column_that_has_taken_its_dropped_columns_id() {
    let filling = String::from_iter((1..63).map(|number| format!("c{number}: N, ")));
    let [first, renamed, without, other] =
        ["gold: N", "copper: N.was('gold')", "", "tin: N"].map(|last| pet(&format!("{filling}{last}")));
    for is_added_by_release_0_3 in [true, false] {
        let schemas = schemas(&[
            (&first, &[], false),
            (&renamed, &[], false),
            (&without, &["pet.copper"], true),
            (&other, &[], is_added_by_release_0_3),
            (&other, &[], false),
        ]);
        let former = |schema: &Schema| schema.former_members(schema.table_named("pet").unwrap());
        assert_eq!(former(&schemas[1]), [("gold".into(), "copper".into())]);
        schemas[2..].iter().for_each(|schema| assert_eq!(former(schema), []));
    }
}
