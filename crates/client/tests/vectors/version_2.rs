//! Scenes of structs, enums, events and other later additions to schemas and rows.

use crate::recorder::Scene;
use crate::{at, frame, section};
use serde_json::{Value as Json, json};
use zonedb_model::schema::{Evolution, Revision, Schema};
use zonedb_model::{Cells, ColumnId, Key, Point, RowId, TableId, Value, VariantId};
use zonedb_protocol::{Op, json::arguments};

const COMPOUND: &str = r#"
import { call, query, t, table } from "zonedb";
const Grade = t.enum("poor", "fine");
const Slot = t.struct({ item: t.key(), count: t.u8().default(1), grade: Grade.optional() });
const Order = t.enum({ idle: {}, walk: { to: t.point(), pace: t.float().default(1.5) }, carry: { load: t.list(Slot) } });
const all = { grade: Grade, hand: Slot.default({ item: 3 }), orders: t.list(Order).optional() };
export const hero = table({ id: t.key(), ...all });
export const set = call(hero, all, () => {});
export const mine = query({ grade: Grade }, (q, { grade }) => q.from(hero).where("grade", "==", grade).keys(q.caller));
"#;

pub fn scenes() -> Vec<Scene> {
    vec![structs_and_enums(), many_tables(), events(), shared_tables(), migrated_rows()]
}

fn cells(schema: &Schema, table: usize, row: &Json) -> Cells {
    arguments(schema, &schema.tables[table].columns, row).unwrap()
}

fn structs_and_enums() -> Scene {
    let mut scene = Scene::of_game("structs and enums", COMPOUND);
    let load = json!([{ "item": 1_u64 << 52 }, { "item": 2, "count": 200, "grade": "fine" }]);
    let orders = json!([{ "kind": "idle" }, { "kind": "walk", "to": { "x": 1.5, "y": -2.5 } }, { "kind": "carry", "load": load }]);
    let (bare, full) = (
        json!({ "grade": "poor" }),
        json!({ "grade": "fine", "hand": { "item": 4, "grade": null }, "orders": orders }),
    );
    scene.call("set", bare.clone()).call("set", full.clone()).subscribe("mine", bare.clone());
    scene.call("set", json!({ "grade": "poor", "orders": ["idle"] }));
    for (name, bad) in [
        ("grade", json!("rare")),
        ("grade", json!(0)),
        ("grade", json!({ "kind": "poor" })),
        ("hand", json!({})),
        ("hand", json!([])),
        ("hand", json!({ "item": 1, "count": 256 })),
        ("hand", json!({ "item": 1, "kind": "idle" })),
        ("orders", json!(["walk"])),
        ("orders", json!([{ "kind": "idle", "pace": 1.5 }])),
        ("orders", json!([{ "kind": "walk" }])),
        ("orders", json!([null])),
    ] {
        let mut args = bare.clone();
        args[name] = bad;
        scene.bad_call("set", args);
    }

    let (id, bare, full) = (crate::hero(1), cells(&scene.schema, 0, &bare), cells(&scene.schema, 0, &full));
    scene.frame(frame(&[(0, 1)], [section(1, true, &[Op::Enter { id, cells: bare.view() }])]));
    scene
        .frame(frame(&[(0, 2)], [section(1, false, &[Op::Update { at: at(0, 2), id, cells: full.view() }])]));
    // A newer game has written a variant and a field that this schema lacks.
    let newer =
        Value::Variant(VariantId(300), Cells::numbered([Value::Struct(Cells::numbered([Value::Int(1)]))]));
    let hand = Value::Struct(Cells::new([(ColumnId(0), Value::Int(5)), (ColumnId(9), newer.clone())]));
    let patch = Cells::new((1..).map(ColumnId).zip([newer.clone(), hand, Value::List(vec![newer])]));
    scene.frame(frame(
        &[(0, 3)],
        [section(1, false, &[Op::Update { at: at(0, 3), id, cells: patch.view() }])],
    ));
    scene
}

fn many_tables() -> Scene {
    let fillers: String =
        (0..300).map(|n| format!("export const t{n} = table({{ id: t.key() }});")).collect();
    let game = format!(
        r#"import {{ call, onConnect, query, request, t, table }} from "zonedb"; {fillers}
        export const hero = table({{ id: t.key(), at: t.position(), idol: t.key().optional() }});
        export const gem = table({{ id: t.key(), at: t.positionOrOwner(hero) }});
        export const ping = call(hero, {{}}, () => {{}});
        export const plea = request({{}}, () => {{}});
        export const envied = query({{}}, (q) => q.from(gem).ownedBy(hero, q.row(hero, q.caller).idol).orderBy("id").limit(3));
        export const hello = onConnect(hero, () => {{}});
        export const mine = query({{}}, (q) => [
          q.from(hero).within(5).of(hero, q.caller), q.from(gem).ownedBy(hero, q.caller), q.from(t44, t200).keys(1)]);"#
    );
    let mut scene = Scene::of_game("over 256 tables", &game);
    scene.call("ping", json!({})).subscribe("mine", json!({}));
    let row = |table, key| RowId::new(TableId(table), Key(key));
    let hero = row(300, Key::LIMIT - 1);
    let rows = [
        (hero, Cells::numbered([Value::Point(Point::default())])),
        (row(301, 1), Cells::numbered([Value::Row(hero)])),
        (row(44, Key::LIMIT - 1), Cells::default()),
        (row(200, 1), Cells::default()),
    ];
    let ops: Vec<_> = rows.iter().map(|(id, cells)| Op::Enter { id: *id, cells: cells.view() }).collect();
    scene.frame(frame(&[(0, 1)], [section(1, true, &ops)]));
    scene
}

fn events() -> Scene {
    let game = r#"import { event, query, t, table } from "zonedb";
        export const hero = table({ id: t.key(), at: t.position() });
        export const howl = event({ at: t.positionOrOwner(hero), pitch: t.u8().default(4), secret: t.u8().default(1) });
        export const near = query({}, (q) => q.from(hero, howl.without("secret")).within(5).of(hero, q.caller));"#;
    let mut scene = Scene::of_game("events", game);
    scene.subscribe("near", json!({})).frame(frame(&[(0, 1)], [crate::snapshot(1, 1)]));
    let (plain, owned) = (crate::standing(2), Cells::numbered([Value::Row(crate::hero(1)), Value::Int(200)]));
    let howl = |position, index| (at(0, position), RowId::new(TableId(1), Key(index)));
    let [first, second, third, again] =
        [(2, 0, &plain), (2, 1, &owned), (3, 0, &plain), (3, 0, &plain)].map(|(position, index, cells)| {
            let (at, id) = howl(position, index);
            Op::Event { at, id, cells: cells.view() }
        });
    let step = Op::Update { at: at(0, 3), id: crate::hero(1), cells: plain.view() };
    scene.frame(frame(&[(0, 3)], [section(1, false, &[first, second, step, third])]));
    // An event that comes twice is a violation, and is not heard again.
    scene.frame(frame(&[(0, 4)], [section(1, false, &[again])]));
    scene
}

/// A value may have a mark before it, and a float column may hold an integer.
fn migrated_rows() -> Scene {
    let game = r#"import { query, t, table } from "zonedb";
        export const hero = table({ id: t.key(), xp: t.float(), tags: t.list(t.string()) });
        export const me = query({}, (q) => q.from(hero).keys(q.caller));"#;
    let mut scene = Scene::of_game("migrated rows", game);
    let revisions = vec![Revision { resets: Cells::default(), migration: None }; 200];
    let evolution = Evolution { carrier: ColumnId(2), revisions, ..Evolution::default() };
    let row =
        Cells::new([(ColumnId(1), Value::Int(7)), (ColumnId(2), Value::List(vec![Value::Text("a".into())]))]);
    let row = evolution.marked(&scene.schema.tables[0], row);
    scene.subscribe("me", json!({}));
    scene.frame(frame(&[(0, 1)], [section(1, true, &[Op::Enter { id: crate::hero(1), cells: row.view() }])]));
    scene
}

/// Their shard has the number after the last zone's, and a select of all their rows is sent as one of no keys.
fn shared_tables() -> Scene {
    let game = r#"import { query, shared, t } from "zonedb";
        export const ware = shared({ id: t.key(), price: t.u8() });
        export const shop = query({}, (q) => q.from(ware).all());"#;
    let mut scene = Scene::of_game("shared tables", game);
    let [old, new] = [2, 3].map(|price| cells(&scene.schema, 0, &json!({ "price": price })));
    let id = RowId::new(TableId(0), Key(1));
    scene.subscribe("shop", json!({}));
    scene.frame(frame(&[(400, 1)], [section(1, true, &[Op::Enter { id, cells: old.view() }])]));
    scene.frame(frame(
        &[(400, 2)],
        [section(1, false, &[Op::Update { at: at(400, 2), id, cells: new.view() }])],
    ));
    scene.step("closed").reconnect();
    scene
}
