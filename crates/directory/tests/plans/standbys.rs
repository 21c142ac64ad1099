//! Where the clients of a process go when it fails.

use crate::processes::{of_size, threads_of};
use crate::regions::{handed_over, imbalance, mirrors};
use crate::stage::Stage;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::{Rect, SessionId, ShardId};

/// A quarter of the clients of 15 processes of three threads, with twenty towns and a festival.
fn whole_world() -> Stage {
    let mut stage = of_size(15, 3, 80_000);
    let grid = stage.map().world.grid;
    let towns: Vec<_> = (10..15).flat_map(|x| (10..14).map(move |y| grid.shard(x, y))).collect();
    stage.clients.extend(towns.iter().cycle().take(12_500));
    stage.clients.extend([ShardId(1025); 7500]);
    stage.run(20);
    stage
}

#[test]
fn the_loss_of_any_process_adds_at_most_a_quarter_to_a_thread_and_few_mirrors() {
    let stage = whole_world();
    let (map, grid, mean) = (stage.map(), stage.map().world.grid, stage.clients.len() / 45);
    let own = stage.gateway_of_each_client();
    for dead in (1..=15).flat_map(|process| threads_of(process).next()) {
        let mut added = BTreeMap::<_, (usize, BTreeSet<_>)>::new();
        for (session, zone) in stage.clients.iter().enumerate().filter(|it| own[it.0].process() == dead) {
            let next =
                map.gateway_among(*zone, SessionId(session as u64), |id| id.process() != dead).unwrap();
            assert!(map.standbys(*zone).any(|it| it.gateway == next));
            let (clients, mirrors) = added.entry(next).or_default();
            *clients += 1;
            mirrors.extend(grid.shards_in(Rect::around(grid.area(*zone).min, grid.zone_mm)));
        }
        let clients = added.values().map(|it| it.0).max().unwrap();
        let mirrors = added.values().map(|it| it.1.len()).sum::<usize>() / 42;
        assert!(clients <= mean / 4 && mirrors <= 20, "{clients} more clients, {mirrors} more mirrors");
    }
}

#[test]
fn the_regions_are_compact_again_soon_after_a_failure_and_no_thread_is_swamped_meanwhile() {
    let mut stage = whole_world();
    let (at_first, dead) = (mirrors(&stage), stage.gateway_of_each_client()[99_999].process());
    stage.gateways.retain(|id| id.process() != dead);
    let mut moved = 0.0;
    for _ in 0..15 {
        moved += handed_over(&mut stage, 1);
        assert!(imbalance(&stage) < 1.35, "{}", imbalance(&stage));
    }
    assert!(stage.map().regions.values().flatten().all(|share| share.gateway.process() != dead));
    assert!(imbalance(&stage) < 1.15 && mirrors(&stage) < 1.2 * at_first && moved < 15.0, "{moved}");
    assert_eq!(
        stage.run(10).iter().filter(|it| matches!(it, zonedb_format::map::Edit::Region(..))).count(),
        0
    );
}

#[test]
fn a_failure_is_not_taken_for_growth_of_the_crowd_which_would_cut_the_world_afresh() {
    let mut stage = of_size(6, 6, 90_000);
    // A third more is too little for a fresh cut, but the survivors will have over half as many again.
    stage.clients.extend(Vec::from_iter(stage.clients.iter().copied().step_by(3)));
    stage.settle();
    let dead = stage.gateway_of_each_client()[0].process();
    stage.gateways.retain(|id| id.process() != dead);
    let moves_a_client = handed_over(&mut stage, 30) / stage.gateways.len() as f64;
    assert!(moves_a_client < 0.5, "{moves_a_client}");
    assert!(imbalance(&stage) < 1.15, "{}", imbalance(&stage));
}
