//! What Driftmere's calls cost in the runtime, against a host that is only a map:
//! `cargo run --release -p zonedb-script --example cost`

#[path = "../tests/logic/zone.rs"]
mod zone;

use std::time::Instant;
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, Key, Point, RowId, TableId, Value};

const RUNS: u32 = 500_000;

fn main() {
    let game = zonedb_script::driftmere();
    let started = Instant::now();
    let mut logic = zonedb_script::load(&game).expect("it has just compiled");
    println!("{:<28} {:.1?}", "load", started.elapsed());

    let (mut zone, at) = (zone::Zone::default(), Value::Point(Point { x: 12_345, y: 67_890 }));
    for key in [1, 2] {
        let cells = [at.clone(), Value::Int(50), Value::Int(1 << 30), Value::Bytes(vec![7; 32])];
        zone.rows.insert(RowId::new(TableId(0), Key(key)), Cells::numbered(cells));
    }
    let cases = [
        ("move", "", vec![at]),
        ("give", "in the zone", vec![Value::Int(2), Value::Int(1)]),
        ("give", "by a message", vec![Value::Int(3), Value::Int(1)]),
        ("give", "rejected", vec![Value::Int(1), Value::Int(1)]),
        ("attack", "in the zone", vec![Value::Text("player".into()), Value::Int(2), Value::Float(30.0)]),
    ];
    for (name, how, args) in cases {
        let (args, started) = (Cells::numbered(args), Instant::now());
        for _ in 0..RUNS {
            assert_eq!(logic.run(Entry::Call(name), &args, &mut zone).is_err(), how == "rejected");
            zone.sent.clear();
        }
        println!("{:<28} {:.2?}", format!("{name} {how}"), started.elapsed() / RUNS);
    }
}
