//! Bug brink-2: a few strangers in a crowd take thousands of steps a second, through another gateway.

use super::*;
use zonedb_edge::Input;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::planted::{Bug, plant};

const FAIR: Layout = Layout { crowd: 200, bystanders: 100, strangers: 3, side: 25_001, query: "others" };
const THRESHOLDS: Thresholds = Thresholds { calls_a_second: 100, watchers: 32 };

fn finalize(world: &mut World) {
    world.rig.cluster_version = ClusterVersion::FOURTH;
    world.rig.publish(zonedb_script::compile(&Sources::single(GAME), None).unwrap().schema);
}

fn fair() -> World {
    let mut world =
        World::of(FAIR, SLOWNESS, |config| config.least_calls_a_second = THRESHOLDS.calls_a_second);
    finalize(&mut world);
    world.writer = Some((Brake::default(), THRESHOLDS));
    world.play(2, CALM_STEP);
    world
}

/// Returns the crowd's tally, and how many of the strangers' steps the writer takes in a second.
fn flood(world: &mut World, seconds: u64) -> (Tally, u64) {
    let (began, before, mut steps) = (world.rig.now, world.zones[0].1, 0);
    let mut all = Tally::default();
    while world.rig.now - began < Duration::from_secs(seconds) {
        while steps < 24 * (world.rig.now - began).as_millis() as u64 {
            world.try_step(Key(FAIR.crowd + FAIR.bystanders + steps % FAIR.strangers));
            steps += 1;
        }
        let [_, crowd] = world.play_for(Duration::from_millis(1), CALM_STEP);
        (all.commits, all.refusals) = (all.commits + crowd.commits, all.refusals + crowd.refusals);
        (all.resets, all.delay) = (all.resets + crowd.resets, all.delay.max(crowd.delay));
    }
    let taken = (world.zones[0].1.0 - before.0 - all.commits) / seconds;
    (all, taken)
}

#[test]
fn those_who_flood_a_zone_are_refused_and_those_who_watch_it_are_not() {
    for (bug, is_harmed) in [(None, false), (Some(Bug::WritersIgnoreWatchers), true)] {
        plant(bug);
        let mut world = fair();
        let (onset, _) = flood(&mut world, 3);
        let (crowd, taken) = flood(&mut world, 8);
        println!("{bug:?}: {onset:?}, then {crowd:?} with {taken} steps a second");
        assert_eq!(onset.refusals + onset.resets + crowd.refusals + crowd.resets > 0, is_harmed, "{crowd:?}");
        assert!(is_harmed || crowd.delay < Duration::from_millis(400) && taken > 300, "{crowd:?}, {taken}");
    }
}

/// L2.
#[test]
fn watchers_that_wait_for_their_sockets_or_their_edge_are_not_reported_late() {
    for input in [Input::Blocked, Input::AwaitsLink] {
        let mut world = fair();
        world.slowness = 1;
        (0..FAIR.crowd)
            .for_each(|key| world.rig.gateway.on_edge_input(world.rig.now, input(ConnectionId(key))));
        let (_, taken) = flood(&mut world, 3);
        assert!(taken > 23_800, "{taken}");
    }
}

#[test]
fn no_watchers_are_reported_to_a_cluster_of_release_0_5() {
    let mut world = World::of(FAIR, 1, |_| {});
    world.writer = Some((Brake::default(), THRESHOLDS));
    flood(&mut world, 1);
    assert_eq!(world.reports_of_watchers, 0);
    finalize(&mut world);
    flood(&mut world, 1);
    assert!(world.reports_of_watchers > 0);
}
