//! Prints how the map and the planner's work grow with the number of servers, for 2,000 zones and 100,000 clients.
//!
//! `cargo run --release -p zonedb-directory --example growth`
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it times the core from outside")]

#[allow(dead_code, reason = "the tests use more of it")]
#[path = "../tests/plans/stage.rs"]
mod stage;

use stage::Stage;
use std::time::{Duration, Instant};
use zonedb_model::{GatewayId, ShardId, codec};

const ROUNDS: usize = 20;

fn main() {
    println!("nodes  gateway threads  map kB  deltas kB  median round ms  longest");
    for (nodes, gateways) in [(12, 8), (48, 48), (700, 300)] {
        let mut stage = Stage::new(50, 40, nodes);
        stage.gateways = (1..=gateways).map(|id| GatewayId(id << 16)).collect();
        // An eighth of the clients are in 20 zones of towns.
        stage.clients =
            (0..100_000).map(|it| ShardId((it % if it < 12_500 { 20 } else { 2000 }) as u16)).collect();
        stage.clients.iter().for_each(|zone| *stage.loads.entry(*zone).or_default() += 8);
        let mut rounds = [(); ROUNDS].map(|()| {
            stage.run(1);
            stage.now = stage.now + Duration::from_millis(500);
            let began = Instant::now();
            stage.planner.poll(stage.now, stage.directory.map());
            let took = began.elapsed();
            stage.plan();
            took
        });
        rounds.sort();
        let [map, deltas] =
            [codec::encode(stage.map()), codec::encode(&stage.deltas)].map(|it| it.len() / 1000);
        let [median, longest] = [ROUNDS / 2, ROUNDS - 1].map(|index| rounds[index].as_secs_f64() * 1000.0);
        println!("{nodes:5} {gateways:16} {map:7} {deltas:10} {median:16.1} {longest:8.1}");
    }
}
