//! Columns that have owners of several tables. The shard's tests move such rows.

use crate::{World, assert_says, compile};
use zonedb_model::logic::Edition;
use zonedb_model::{Cells, Key, Place, RowId, TableId, Value};

const GUILD: &str = "import { event, shared } from 'zonedb'; export const guild = table({ id: t.key() });\n";

fn item(place: &str) -> String {
    format!("{GUILD}export const item = table({{ id: t.key(), at: t.{place} }});\n")
}

#[test]
fn an_owner_has_its_table_only_where_there_are_several() {
    let run = |place: &str, body: &str| {
        let mut world =
            World::new(&format!("{}export const go = call(hero, {{}}, (ctx) => {{ {body} }});", item(place)));
        let result = world.call("go", []);
        result.map(|value| (value, world.zone.rows.values().next().map(Cells::place)))
    };
    let make =
        |at: &str| format!("return JSON.stringify(ctx.get(item, ctx.insert(item, {{ at: {at} }})).at);");
    let made = |text: &str| Ok((Value::Text(text.into()), Some(Place::With(RowId::new(TableId(1), Key(7))))));
    let (several, in_guild) = ("positionOrOwner(hero, guild)", make("{ owner: 7, table: guild }"));
    assert_eq!(run(several, &in_guild), made(r#"{"owner":7,"table":"guild"}"#));
    assert_eq!(run("owner(guild)", &in_guild), made(r#"{"owner":7}"#));
    assert_eq!(run("owner(guild, guild)", &make("{ owner: 7 }")), made(r#"{"owner":7}"#));
    for at in
        ["{ owner: 7 }", "{ owner: 7, table: 'guild' }", "{ owner: 7, table: item }", "{ table: guild }"]
    {
        assert_says(run(several, &make(at)), &["{ owner: key, table }"]);
    }
    assert_says(run("owner(hero)", &in_guild), &["one that the column names"]);
    assert_says(run(several, "ctx.ownedBy(item, 7);"), &["ctx.ownedBy takes { owner: key, table }"]);
}

#[test]
fn each_of_the_tables_is_held_to_the_rules_for_an_owner() {
    let with =
        |other: &str| compile(&format!("export const other = {other};{}", item("owner(hero, other)")), None);
    assert_says(with("table({ id: t.key(), at: t.owner(hero) })"), &["owners do not nest"]);
    assert_says(with("shared({ id: t.key() })"), &["is shared"]);
    assert_says(with("event({ at: t.position() })"), &["expected a table"]);
    let query = |owner| format!("export const q = query({{}}, (q) => q.from(item).ownedBy({owner}, 1));");
    compile(&(item("owner(hero, guild)") + &query("guild")), None).unwrap();
    assert_says(compile(&(item("owner(hero, guild)") + &query("item")), None), &["never owned by a `item`"]);
    let forged = item("owner(hero)") + "item.spec.table[1].owners = [guild.number, item.number];";
    assert!(compile(&forged, None).is_err());
}

#[test]
fn a_publish_may_add_tables_of_owners_and_never_remove_one() {
    let one = compile(&item("owner(guild)"), None).unwrap();
    let two = compile(&item("owner(hero, guild)"), Some(&one)).unwrap();
    compile(&item("positionOrOwner(guild, hero)"), Some(&two)).unwrap();
    assert!(two.schema.evolutions().all(|it| !it.changes_rows()));
    assert_says(compile(&item("owner(hero)"), Some(&two)), &["`item.at`", "owned by a `guild`"]);
    assert_says(compile(&item("owner(hero)"), Some(&one)), &["`item.at`", "owned by a `guild`"]);
}

#[test]
fn a_game_that_gave_an_owner_more_than_its_table_keeps_its_meaning() {
    let mapped = compile(
        &(GUILD.to_owned() + "export const item = table({ id: t.key(), at: [hero].map(t.owner)[0] });"),
        None,
    );
    let one = compile(&item("owner(hero)"), None).unwrap();
    assert_eq!(mapped.unwrap().schema, one.schema);
    // Release 0.2 ignored the second table.
    let program =
        zonedb_script::with_edition(&compile(&item("owner(hero, guild)"), None).unwrap(), Edition::Lenient)
            .program;
    zonedb_script::load(&zonedb_model::schema::Game { program, schema: one.schema }).unwrap();
}
