//! What a game may declare about rooms. The shard's tests run such games.

use crate::{World, assert_says};
use zonedb_model::schema::Game;
use zonedb_model::{Key, Place, Point, RowId, TableId, Value};
use zonedb_script::Sources;

const HEAD: &str = "import { call, event, migrate, onEvict, room, table, t } from 'zonedb';\n";
const CAVE: &str = "export const cave = room({ id: t.key() }).size(20, 10);\n";
const HUT: &str = "export const hut = room({ id: t.key() }).size(5, 5);\n";

fn compile(text: &str, previous: Option<&Game>) -> Result<Game, String> {
    zonedb_script::compile(&Sources::single(&[HEAD, text].concat()), previous)
}

fn bat(place: &str) -> String {
    format!("export const bat = table({{ id: t.key(), at: t.position(){place} }});\n")
}

#[test]
fn clients_are_told_of_rooms_and_not_of_their_hooks() {
    let plain = CAVE.to_owned() + &bat(".orIn(cave)");
    let hooked = plain.clone() + "export const flee = onEvict(bat, () => {});";
    let [plain, hooked] = [plain, hooked].map(|text| compile(&text, None).unwrap().schema);
    assert!(plain.rooms().is_some() && plain.rooms() != hooked.rooms());
    assert_eq!(hooked.for_clients().rooms(), plain.rooms());
}

#[test]
fn a_declaration_that_no_shard_could_keep_is_refused_with_what_to_write() {
    let in_cave = CAVE.to_owned() + &bat(".orIn(cave)");
    let hook = |name| format!("export const {name} = onEvict(bat, () => {{}});");
    for (text, words) in [
        ("export const cave = room({ id: t.key() });".into(), ".size(200, 200)"),
        ("export const cave = room({ id: t.key() }).size(5);".into(), "a width and a height"),
        ("export const cave = room({ id: t.key() }); cave.size(5, 5);".into(), "use its result"),
        ("export const cave = room({ id: t.key(), at: t.position() }).size(5, 5);".into(), "never moves"),
        (bat(".orIn()"), "one or more tables"),
        ("export const cave = table({ id: t.key() });".to_owned() + &bat(".orIn(cave)"), "room(...)"),
        (CAVE.replace("export ", "") + &bat(".orIn(cave)"), "does not export"),
        (CAVE.to_owned() + &bat(".orIn(cave).orIn(cave)"), "once"),
        (
            format!("{CAVE}export const x = table({{ id: t.key(), at: t.owner(cave).orIn(cave) }});"),
            "t.position()",
        ),
        (CAVE.to_owned() + &bat("") + &hook("out"), "would never run"),
        (in_cave.clone() + &hook("out") + &hook("again"), "at most one"),
        (in_cave.clone() + "onEvict(bat, () => {});", "does not export it"),
        (in_cave.clone() + "export const fly = call(bat, {}, () => {});", "onEvict(bat, "),
        // A game can change its declarations after the library has checked them.
        (in_cave.clone() + "bat.spec.table[1].rooms = [bat.number];", "room(...)"),
        (in_cave.clone() + "cave.size_mm = { x: -1, y: 1 };", "a width and a height"),
    ] {
        assert_says(compile(&text, None), &[words]);
    }
}

#[test]
fn a_publish_may_add_rooms_and_make_them_larger_and_never_the_reverse() {
    let versions = [
        "export const cave = table({ id: t.key() });".to_owned() + &bat(""),
        CAVE.to_owned() + &bat(".orIn(cave)"),
        [CAVE, HUT, &bat(".orIn(hut, cave)")].concat(),
        [&CAVE.replace("20, 10", "20, 11"), HUT, &bat(".orIn(hut, cave)")].concat(),
    ];
    let mut games = Vec::<Game>::new();
    for text in &versions {
        games.push(compile(text, games.last()).unwrap());
        zonedb_script::load(games.last().unwrap()).unwrap();
    }
    assert!(games.iter().all(|game| game.schema.evolutions().all(|it| !it.changes_rows())));
    assert_says(compile(&versions[0], Some(&games[1])), &["`bat` may still be in a `cave`"]);
    assert_says(compile(&[CAVE, HUT, &bat(".orIn(cave)")].concat(), Some(&games[2])), &["in a `hut`"]);
    assert_says(compile(&versions[2], Some(&games[3])), &["cannot shrink", "20 by 11"]);
}

#[test]
fn a_place_in_a_room_names_its_table_unless_the_column_has_only_one() {
    let run = |rooms: &str, body: &str| {
        let call = format!("export const go = call(hut, {{}}, (ctx) => {{ {body} }});");
        let mut world = World::of(&compile(&[HUT, CAVE, &bat(rooms), &call].concat(), None).unwrap());
        let result = world.call("go", []);
        result.map(|value| (value, world.zone.rows.values().next().map(|cells| cells.place())))
    };
    let insert = |at: &str| format!("const at = ctx.get(bat, ctx.insert(bat, {{ at: {at} }})).at;");
    let in_cave = Some(Place::In(RowId::new(TableId(1), Key(7)), Point { x: 1500, y: 2000 }));
    let shown = Value::Text(r#"{"x":1.5,"y":2,"in":7,"table":"cave"}"#.into());
    let body = insert("{ in: 7, x: 1.5, y: 2 }") + "return at.table === cave && JSON.stringify(at);";
    assert_eq!(run(".orIn(cave)", &body), Ok((shown, in_cave)));
    let both = ".orIn(hut, cave)";
    assert_eq!(run(both, &insert("{ in: 7, table: cave, x: 1.5, y: 2 }")), Ok((Value::Null, in_cave)));
    let outside = Some(Place::At(Point { x: 1000, y: 2000 }));
    assert_eq!(
        run(both, &insert("{ in: undefined, table: undefined, x: 1, y: 2 }")),
        Ok((Value::Null, outside))
    );
    for (at, words) in [
        ("{ in: 7, x: 1, y: 2 }", "say which"),
        ("{ in: 7, table: 'cave', x: 1, y: 2 }", "must be a room(...)"),
        ("{ in: 7, table: bat, x: 1, y: 2 }", "must be a room(...)"),
        ("{ in: null, table: cave, x: 1, y: 2 }", "expected a key"),
        ("{ table: cave, x: 1, y: 2 }", "{ in: key, table, x, y }"),
        ("{ in: 7, table: cave, x: 1, y: 2, z: 3 }", "{ in: key, table, x, y }"),
    ] {
        assert_says(run(both, &insert(at)), &[words]);
    }
    assert_says(run(".orIn(cave)", "ctx.inRoom(bat, hut, 7);"), &["that its .orIn() names"]);
}

#[test]
fn a_table_loses_its_way_out_of_a_room_only_if_the_publish_names_the_hook() {
    let plain = CAVE.to_owned() + &bat(".orIn(cave)");
    let hooked = compile(&(plain.clone() + "export const flee = onEvict(bat, () => {});"), None).unwrap();
    assert_says(compile(&plain, Some(&hooked)), &["onEvict of `bat` is gone", "--drop bat.onEvict"]);
    compile(&(plain.clone() + "export const fly = onEvict(bat, () => {});"), Some(&hooked)).unwrap();
    for (text, dropped) in [(&*plain, "bat.onEvict"), (CAVE, "bat")] {
        let consent = zonedb_script::Consent { drops: vec![dropped.into()], ..Default::default() };
        zonedb_script::compile_with(&Sources::single(&[HEAD, text].concat()), Some(&hooked), &consent)
            .unwrap();
    }
}

#[test]
fn the_characters_of_accounts_need_a_way_out_of_rooms() {
    let game = |key: &str| {
        format!(
            "{CAVE}{} import {{ query }} from 'zonedb';
             export const account = table({{ id: t.key(), playing: t.key() }});
             export const view = query({{ who: t.key() }}, (q, args) => q.from(bat).within(9).of(bat, {key}));",
            bat(".orIn(cave)")
        )
    };
    assert_says(compile(&game("q.row(account, q.caller).playing"), None), &["its rows are players"]);
    compile(&game("args.who"), None).unwrap();
}
