//! Gateways' regions: even, compact, and still.

use crate::stage::Stage;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::map::Edit;
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_model::{GatewayId, Rect, ShardId};

/// `clients` stand in zones drawn with a mild skew towards the first.
pub fn peopled(columns: u16, rows: u16, gateways: u64, clients: usize) -> Stage {
    let mut stage = Stage::new(columns, rows, 3);
    stage.gateways.extend((1..=gateways).map(GatewayId));
    stage.run(2);
    let zone = |nth: usize| (nth as f64 / clients as f64).powf(1.25) * f64::from(columns * rows);
    stage.clients.extend((0..clients).map(|nth| ShardId(zone(nth) as u16)));
    stage
}

/// The most clients on a gateway, over the mean.
pub fn imbalance(stage: &Stage) -> f64 {
    let mut counts = BTreeMap::<_, f64>::new();
    stage.gateway_of_each_client().into_iter().for_each(|gateway| *counts.entry(gateway).or_default() += 1.0);
    counts.into_values().fold(0.0, f64::max) * stage.gateways.len() as f64 / stage.clients.len() as f64
}

/// The zones that a gateway serves or has beside those, on average.
pub fn mirrors(stage: &Stage) -> f64 {
    let (grid, mut mirrored) = (stage.map().world.grid, BTreeSet::new());
    for zone in stage.map().regions.keys() {
        for near in grid.shards_in(Rect::around(grid.area(*zone).min, grid.zone_mm)) {
            mirrored.extend(stage.map().owners(*zone).map(|share| (share.gateway, near)));
        }
    }
    mirrored.len() as f64 / stage.gateways.len() as f64
}

/// Runs for some seconds, and returns how many times a client changed gateway, in gateways' worth.
pub fn handed_over(stage: &mut Stage, seconds: u32) -> f64 {
    let mut count = 0;
    for _ in 0..seconds {
        let before = stage.gateway_of_each_client();
        stage.run(1);
        count += before.iter().zip(stage.gateway_of_each_client()).filter(|(was, is)| *was != is).count();
    }
    count as f64 * stage.gateways.len() as f64 / stage.clients.len() as f64
}

fn tell(what: &str, stage: &Stage, moved: f64) {
    println!(
        "{what}: busiest {:.2} of the mean, {:.0} mirrors, {moved:.1} handed over",
        imbalance(stage),
        mirrors(stage)
    );
}

#[test]
fn an_empty_world_is_shared_out_as_soon_as_gateways_report() {
    let mut stage = Stage::new(15, 10, 3);
    for gateways in 1..=8 {
        stage.gateways.insert(GatewayId(gateways));
        stage.run(1);
        assert_eq!(stage.map().regions.len(), 150);
        for id in &stage.gateways {
            let zones = stage.map().regions.keys().filter(|zone| stage.map().serves(*id, **zone)).count();
            assert!(zones.abs_diff(150 / gateways as usize) <= 1, "gateway {id} of {gateways} has {zones}");
        }
    }
}

#[test]
fn regions_are_even_within_seconds_and_then_stay() {
    let mut stage = peopled(15, 10, 8, 27_500);
    stage.clients.extend([ShardId(82); 2500]);
    let moved = handed_over(&mut stage, 8);
    tell("a town", &stage, moved);
    assert!(imbalance(&stage) < 1.10 && mirrors(&stage) < 45.0);

    let settled = stage.deltas.len();
    for second in 0..60 {
        // Thirty a second walk to the next zone, and as many the other way.
        for nth in (second..27_000).step_by(450) {
            let step = if nth / 450 % 2 == 0 { 1 } else { -1 };
            stage.clients[nth].0 = stage.clients[nth].0.saturating_add_signed(step).min(149);
        }
        assert_eq!(handed_over(&mut stage, 1), 0.0);
    }
    assert!(stage.deltas.len() - settled <= 3, "standbys change seldom");
    stage.fail_over();
    assert_eq!(stage.run(15), []);
}

#[test]
fn a_crowd_is_shared_by_as_many_gateways_as_it_needs() {
    for side in [2, 5] {
        let mut stage = peopled(side, side, 6, 0);
        stage.clients.extend([ShardId(3); 30_000]);
        stage.run(3);
        assert_eq!(stage.map().owners(ShardId(3)).count(), 6);
        assert!(imbalance(&stage) < 1.05);
    }
}

#[test]
fn a_crowd_that_gathers_in_a_large_world_moves_borders_and_not_the_world() {
    let mut stage = peopled(50, 40, 70, 100_000);
    let moved = handed_over(&mut stage, 20);
    tell("at first", &stage, moved);
    let mut moved = 0.0;
    for wave in 0..10 {
        (wave..100_000).step_by(133).for_each(|nth| stage.clients[nth] = ShardId(1025));
        moved += handed_over(&mut stage, 3);
        assert!(imbalance(&stage) < 1.25);
    }
    tell("with the crowd", &stage, moved);
    assert!((5..=8).contains(&stage.map().owners(ShardId(1025)).count()));
    assert!(moved < 35.0 && mirrors(&stage) < 80.0);
}

#[test]
fn a_dead_gateways_zones_go_to_several_neighbours_and_its_successor_gets_a_share() {
    let mut stage = peopled(50, 40, 70, 100_000);
    stage.settle();
    let dead = stage.gateway_of_each_client()[50_000];
    let zones: Vec<_> =
        stage.map().world.grid.shards().filter(|zone| stage.map().serves(dead, *zone)).collect();
    stage.gateways.remove(&dead);
    let moved = handed_over(&mut stage, 3);
    let transferees = zones.iter().flat_map(|zone| stage.map().owners(*zone)).map(|share| share.gateway);
    let transferees = BTreeSet::from_iter(transferees);
    assert!(transferees.len() >= 3 && !transferees.contains(&dead));
    assert!(stage.map().gateways.contains_key(&dead), "its players' leases run on");
    tell("spread", &stage, moved);

    let moved = moved + handed_over(&mut stage, 8);
    tell("evened", &stage, moved);
    assert!(!stage.map().gateways.contains_key(&dead) && imbalance(&stage) < 1.15 && moved < 3.0);

    stage.gateways.insert(GatewayId(71));
    let moved = handed_over(&mut stage, 8);
    tell("replaced", &stage, moved);
    assert!(stage.gateway_of_each_client().iter().filter(|id| id.0 == 71).count() > 1000 && moved < 5.0);
}

#[test]
fn regions_stay_compact_as_gateways_come_and_go() {
    let mut stage = peopled(50, 40, 70, 50_000);
    stage.settle();
    let (at_first, mut moved) = (mirrors(&stage), 0.0);
    for turn in 0..30 {
        stage.gateways.remove(&GatewayId(1 + turn * 2));
        moved += handed_over(&mut stage, 5);
        stage.gateways.insert(GatewayId(100 + turn));
        moved += handed_over(&mut stage, 4);
    }
    tell("after 30 deaths", &stage, moved);
    assert!(mirrors(&stage) < 1.3 * at_first, "{at_first} mirrors became {}", mirrors(&stage));
}

#[test]
fn a_lease_outlasts_a_failover_of_the_directory() {
    let mut stage = peopled(2, 2, 2, 10);
    stage.gateways.remove(&GatewayId(1));
    stage.run(8);
    stage.fail_over();
    assert_eq!(stage.run(10), []);
    assert_eq!(stage.run(1), [Edit::Gateway(GatewayId(1), None)]);
}

#[test]
fn slow_gateways_among_hundreds_are_given_fewer_clients_and_the_rest_stay_put() {
    let mut stage = peopled(50, 40, 228, 100_000);
    stage.client_work = Duration::from_micros(700);
    stage.settle();
    stage.slowness.extend((1..=228).step_by(10).map(|id| (GatewayId(id), 2.0)));
    let moved = handed_over(&mut stage, 20);
    tell("a tenth are slow", &stage, moved);
    let slow =
        stage.gateway_of_each_client().into_iter().filter(|id| stage.slowness.contains_key(id)).count();
    assert!(slow < 100_000 * 23 / 228 * 65 / 100 && moved < 30.0, "{slow}");
    assert_eq!(handed_over(&mut stage, 5), 0.0);
}

/// The most clients that stand in the zones which one gateway mirrors, and the mean.
fn mirrored_clients(stage: &Stage) -> (usize, usize) {
    let (grid, mut mirrored) = (stage.map().world.grid, BTreeMap::<_, BTreeSet<_>>::new());
    let mut crowds = vec![0; grid.zone_count()];
    stage.clients.iter().for_each(|zone| crowds[usize::from(zone.0)] += 1);
    for zone in stage.map().regions.keys() {
        for share in stage.map().owners(*zone) {
            let around = grid.shards_in(Rect::around(grid.area(*zone).min, grid.zone_mm));
            mirrored.entry(share.gateway).or_default().extend(around);
        }
    }
    let sum = |zones: &BTreeSet<ShardId>| zones.iter().map(|zone| crowds[usize::from(zone.0)]).sum::<usize>();
    (mirrored.values().map(sum).max().unwrap(), mirrored.values().map(sum).sum::<usize>() / mirrored.len())
}

#[test]
fn regions_stay_compact_when_a_city_turns_out_to_be_dear() {
    let mut stage = peopled(50, 40, 264, 160_000);
    let grid = stage.map().world.grid;
    let city: Vec<_> = (10..15).flat_map(|x| (10..14).map(move |y| grid.shard(x, y))).collect();
    stage.clients.extend(city.iter().cycle().take(25_000));
    let everyone = std::mem::take(&mut stage.clients);
    for step in 0..20 {
        stage.clients.extend(everyone.iter().skip(step).step_by(20));
        stage.run(1);
    }
    stage.settle();
    println!("signed in: {:?}, {:.0} mirrors", mirrored_clients(&stage), mirrors(&stage));
    stage.dearness = city.iter().map(|zone| (*zone, 1.4)).collect();
    stage.client_work = Duration::from_micros(500);
    let moved = handed_over(&mut stage, 40);
    tell(&format!("a dear city, {:?}", mirrored_clients(&stage)), &stage, moved);
    let (most, mean) = mirrored_clients(&stage);
    assert!(most < 22_000, "a gateway mirrors nearly all of the city's 25,000");
    assert!(mean < 4000 && moved < 45.0);
}

/// Bug console-5.
#[test]
fn a_new_writer_reports_no_gateway_as_missing_before_that_has_had_time_to_report() {
    let mut stage = peopled(2, 2, 2, 0);
    stage.fail_over();
    stage.planner.on_order(zonedb_format::Peer::Operator(1), 0, DirectoryOrder::Overview);
    stage.plan();
    stage.run(1);
    let Some((_, Response::Overview(overview))) = stage.responses.pop() else { panic!("no overview") };
    assert_eq!(overview.gateways.len(), 2);
}
