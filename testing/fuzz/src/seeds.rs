//! Valid inputs, from the vectors and golden files that pin each format.

use base64::prelude::*;
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use zonedb_model::schema::Schema;
use zonedb_script::Sources;

/// That of a game with a column and a parameter of every type.
pub static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let game = zonedb_script::compile(&Sources::single(include_str!("game.ts")), None).unwrap();
    Schema::clone(&game.schema)
});

/// The members of a JSON object with a value for each of those.
pub const FIELDS: &str = r#""flag":true,"count":-2,"ratio":0.5,"text":"Zoë","blob":"AQI=","to":{"x":1,"y":2},"friends":[1,2],"grade":"poor","gear":{"item":7,"grades":["fine"]},"orders":[{"kind":"go","to":{"x":3,"y":4}},"rest"]"#;

pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// The values in some of the golden files of `zonedb-format`.
pub fn golden(names: &[&str]) -> Vec<Vec<u8>> {
    let read = |name| fs::read_to_string(in_repository(&format!("crates/format/tests/golden/{name}.txt")));
    let text: String = names.iter().map(|name| read(name).unwrap()).collect();
    text.lines().map(|line| BASE64_STANDARD.decode(line.split_once(' ').unwrap().0).unwrap()).collect()
}

pub fn vectors(path: &str) -> Vec<Value> {
    serde_json::from_slice(&fs::read(in_repository(path)).unwrap()).unwrap()
}

pub fn from_hex(text: &Value) -> Vec<u8> {
    let text = text.as_str().unwrap();
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap()).collect()
}

pub fn texts<const N: usize>(texts: [&str; N]) -> Vec<Vec<u8>> {
    texts.map(Vec::from).into()
}
