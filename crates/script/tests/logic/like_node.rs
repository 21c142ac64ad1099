//! Generated programs give the same results in a game as in Node.

use crate::World;
use std::process::Command;
use zonedb_model::Value;

#[test]
fn generated_programs_agree_with_node() {
    let seeds = std::env::var("PROGRAM_SEEDS").unwrap_or("0..150".into());
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/logic/programs.mjs");
    let node =
        Command::new("node").args([script, &seeds]).env("TZ", "UTC").output().expect("Node is installed");
    assert!(node.status.success(), "{}", String::from_utf8_lossy(&node.stderr));
    let programs: Vec<(u64, String, String)> = serde_json::from_slice(&node.stdout).unwrap();
    assert!(programs.iter().any(|(_, _, result)| result.len() > 50), "the programs do next to nothing");
    for (seed, body, expected) in programs {
        let mut world = World::new(&format!("export const f = call(hero, {{}}, () => {{ {body} }});"));
        assert_eq!(world.call("f", []), Ok(Value::Text(expected)), "seed {seed}: {body}");
    }
}
