//! A game whose queries have orders and read columns, and how clients sort their results.

use crate::recorder::Scene;
use crate::{GAME, frame, section};
use serde_json::json;
use std::sync::Arc;
use zonedb_model::{Cells, ColumnId, Key, RowId, TableId, Value};
use zonedb_protocol::{Frame, Op, Reset, ServerMessage};

const QUERIES: &str = r#"
export const tag = table({ id: t.key(), word: t.string().optional(), weight: t.float(), next: t.key(), all: t.list(t.key()) });
const tags = (q) => q.from(tag.with("word", "weight")).keys(q.row(tag, q.row(tag, q.caller).next).all);
export const words = query({}, (q) => tags(q).orderBy("word", "desc").limit(9));
export const weights = query({}, (q) => tags(q).where("weight", "<", 9).orderBy("weight"));
export const newest = query({ most: t.u8() }, (q, { most }) => tags(q).orderBy("id", "desc").limit(most));
"#;

pub fn scene() -> Scene {
    let mut scene =
        Scene::connected("rows are sorted by UTF-8 or by number, with nulls last and ties by key", true);
    let sources = zonedb_script::Sources::single(&[GAME, QUERIES].concat());
    scene.schema = Arc::new(zonedb_script::compile(&sources, None).unwrap().schema);
    scene.receive(ServerMessage::Game { version: 2, schema: scene.schema.clone() });
    let table: TableId = scene.schema.table_named("tag").unwrap().id;

    // The two long words differ only after 64 bytes. In UTF-16 the crab would come before U+FFFD.
    let long = |end| Some(format!("{}{end}", "é".repeat(32)));
    let words = [None, long("a"), long("b"), Some("\u{fffd}".into()), Some("🦀".into()), Some(String::new())];
    let weights = [2.0, -1.5, 2.0, 0.25, -7.0, 1e-9];
    let cells = |(word, weight): (Option<String>, f64)| {
        Cells::new([
            (ColumnId(1), word.map_or(Value::Null, Value::Text)),
            (ColumnId(2), Value::Float(weight)),
        ])
    };
    let cells: Vec<_> = words.into_iter().zip(weights).map(cells).collect();
    let enter = |key: usize| Op::Enter { id: RowId::new(table, Key(key as u64)), cells: cells[key].view() };
    let ops = [3, 2, 5, 0, 1, 4].map(enter);

    scene
        .subscribe("words", json!({}))
        .subscribe("weights", json!({}))
        .subscribe("newest", json!({ "most": 6 }));
    scene.frame(frame(&[(0, 5)], [1, 2, 3].map(|id| section(id, true, &ops))));
    scene.sorted(1, &[4, 3, 2, 1, 5, 0]).sorted(2, &[4, 1, 5, 3, 0, 2]).sorted(3, &[5, 4, 3, 2, 1, 0]);

    // Until its reset, a result keeps the order of the game that it came under.
    let reversed = QUERIES.replace(r#"orderBy("weight")"#, r#"orderBy("weight", "desc")"#);
    let sources = zonedb_script::Sources::single(&[GAME, &reversed].concat());
    scene.schema = Arc::new(zonedb_script::compile(&sources, None).unwrap().schema);
    scene.receive(ServerMessage::Game { version: 3, schema: scene.schema.clone() });
    scene.sorted(2, &[4, 1, 5, 3, 0, 2]).step("save");
    let sections = [1, 2, 3].map(|id| section(id, true, &ops));
    scene.frame(Frame { reset: Some(Reset::Redefined), ..frame(&[(0, 6)], sections) });
    scene.sorted(2, &[0, 2, 3, 5, 1, 4]).step("restore").sorted(2, &[4, 1, 5, 3, 0, 2]);
    scene
}
