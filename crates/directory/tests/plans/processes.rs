//! The regions of one gateway process's threads lie together, so that the process takes few feeds.

use crate::regions::{handed_over, imbalance, mirrors, peopled};
use crate::stage::Stage;
use std::collections::BTreeSet;
use zonedb_model::{GatewayId, Rect};

const THREADS: u64 = 8;

pub fn threads_of(process: u64) -> impl Iterator<Item = GatewayId> {
    let first = GatewayId(process.wrapping_mul(0x9e37_79b9_7f4a_7c15)).process();
    (0..THREADS).map(move |thread| first.thread(thread as usize))
}

/// The zones that a process takes from nodes, on average.
pub fn feeds(stage: &Stage) -> f64 {
    let (grid, mut taken) = (stage.map().world.grid, BTreeSet::new());
    for zone in stage.map().regions.keys() {
        for near in grid.shards_in(Rect::around(grid.area(*zone).min, grid.zone_mm)) {
            taken.extend(stage.map().owners(*zone).map(|share| (share.gateway.process(), near)));
        }
    }
    taken.len() as f64 * THREADS as f64 / stage.gateways.len() as f64
}

fn tell(what: &str, stage: &Stage, moved: f64) {
    let (feeds, mirrors, busiest) = (feeds(stage), mirrors(stage), imbalance(stage));
    println!("{what}: {feeds:.0} feeds, {mirrors:.0} mirrors, busiest {busiest:.2}, {moved:.1} handed over");
}

/// So many processes, whose threads the directory hears of one by one, and then their clients.
pub fn of_size(processes: u64, threads: usize, clients: usize) -> Stage {
    let mut stage = peopled(50, 40, 0, clients);
    let clients = std::mem::take(&mut stage.clients);
    for thread in 0..threads {
        stage.gateways.extend((1..=processes).filter_map(|process| threads_of(process).nth(thread)));
        stage.run(1);
    }
    stage.clients = clients;
    stage.settle();
    stage
}

fn started() -> Stage {
    of_size(9, THREADS as usize, 50_000)
}

#[test]
fn a_process_has_one_patch_of_the_world_in_whatever_order_its_threads_report() {
    let stage = started();
    tell("at first", &stage, 0.0);
    assert!(feeds(&stage) < 310.0 && imbalance(&stage) < 1.15);
}

#[test]
fn a_dead_processs_patch_is_shared_by_those_around_it_and_its_successor_gets_one_patch() {
    let mut stage = started();
    let at_first = feeds(&stage);
    threads_of(1).for_each(|id| _ = stage.gateways.remove(&id));
    let moved = handed_over(&mut stage, 3);
    tell("adopted", &stage, moved);
    assert!(imbalance(&stage) < 3.0 && moved < THREADS as f64);

    let moved = handed_over(&mut stage, 9);
    tell("evened", &stage, moved);
    assert!(imbalance(&stage) < 1.15);

    stage.gateways.extend(threads_of(10));
    let moved = handed_over(&mut stage, 15);
    tell("replaced", &stage, moved);
    assert!(imbalance(&stage) < 1.15 && feeds(&stage) < 1.15 * at_first);
}
