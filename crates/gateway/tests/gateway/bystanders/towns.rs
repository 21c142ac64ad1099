//! Crowds of ordinary players on a machine that is too slow for them. Other gateways take most of their neighbours'
//! calls, so refusing calls does not help. See `journal/overloaded-threads.md`.

use super::{CALM_STEP, Layout, Tally, World};
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_gateway::ConnectionId;

const TOWN: Layout = Layout { crowd: 600, bystanders: 600, strangers: 900, side: 300_001, query: "nearest" };
const TOWNS_STEP: Duration = Duration::from_millis(500);

/// The slowness at which rounds of one second would take this part of the thread. It follows what frames cost.
fn slowness_for(load: f64, layout: Layout, step: Duration) -> u32 {
    let second = Duration::from_secs(1);
    let mut world =
        World::of(layout, 0, |config| (config.shortest_tick, config.longest_tick) = (second, second));
    world.play(3, step);
    let before = world.rig.gateway.metrics().work_nanos;
    world.play(6, step);
    (load * 6e9 / (world.rig.gateway.metrics().work_nanos - before) as f64) as u32
}

fn overloaded(layout: Layout, step: Duration, load: f64) -> World {
    let mut world = World::of(layout, 1, |_| {});
    world.play(3, step);
    world.slowness = slowness_for(load, layout, step);
    world
}

/// Returns the tallies of an overload once it has settled, and checks that all are prompt two seconds after it.
fn overload(layout: Layout, step: Duration, load: f64) -> [Tally; 2] {
    let mut world = overloaded(layout, step, load);
    world.play(12, step);
    let tallies = world.play(20, step);
    world.slowness = 1;
    world.play(2, step);
    for tally in world.play(4, step) {
        assert!(tally.commits > 0 && tally.delay < Duration::from_millis(150), "afterwards: {tally:?}");
    }
    tallies
}

/// It kept a third of the thread, which did not cover its changes, so it lost a third of its calls and waited for seconds.
#[test]
fn a_town_that_needs_more_than_its_clients_share_slows_down_with_its_bystanders() {
    for tally in overload(TOWN, TOWNS_STEP, 0.8) {
        assert!(tally.resets + tally.refusals == 0 && tally.gap < Duration::from_secs(1), "{tally:?}");
    }
}

/// Only a frame that fitted in a short turn brought a stream back to its group, and no late frame is that short.
#[test]
fn a_late_festival_that_makes_few_calls_returns_to_its_groups_after_a_wave_of_resumes() {
    let festival = Layout { crowd: 600, bystanders: 100, strangers: 5000, side: 100_001, query: "nearest" };
    let step = Duration::from_secs(3);
    let mut world = overloaded(festival, step, 1.0);
    world.play(4, step);
    (0..festival.crowd).for_each(|key| world.resume(key));
    world.play(15, step);
    let before = world.rig.gateway.metrics();
    world.play(10, step);
    let after = world.rig.gateway.metrics();
    let (frames, in_groups) =
        (after.frames - before.frames, after.frames_in_groups - before.frames_in_groups);
    assert!(in_groups * 100 > frames * 95, "{in_groups} of {frames}");
}

/// A stream is reset once it has lost five seconds.
#[test]
fn in_a_town_that_no_round_could_carry_every_stream_soon_has_its_snapshot() {
    let town = Layout { crowd: 300, bystanders: 300, strangers: 1200, ..TOWN };
    let [bystanders, town] = overload(town, TOWNS_STEP, 1.6);
    assert!(bystanders.resets == 0 && bystanders.gap < Duration::from_secs(2), "{bystanders:?}");
    assert!(town.resets > 0 && town.gap < Duration::from_secs(12), "{town:?}");
}

/// One client resumes two seconds behind, and then waits for its edge for seven.
fn world_with_a_late_resume(is_redirected: bool) -> World {
    let mut world = World::of(Layout { crowd: 1, bystanders: 0, ..TOWN }, 1, |_| {});
    world.rig.gateway.on_blocked(ConnectionId(0));
    world.play(2, CALM_STEP);
    world.rig.are_redirected = is_redirected;
    world.resume(0);
    world.rig.gateway.on_edge_input(world.rig.now, Input::AwaitsLink(ConnectionId(0)));
    world.play(7, TOWNS_STEP);
    world
}

#[test]
fn a_hand_over_gives_a_stream_no_more_time_to_lose_than_its_neighbours_have() {
    let cut = |is_redirected| world_with_a_late_resume(is_redirected).rig.gateway.metrics().late_streams;
    assert_eq!([false, true].map(cut), [0, 1]);
}

/// Bug x-resets-after-a-power-cut.
#[test]
fn a_client_that_is_sent_on_as_it_resumes_after_an_outage_has_the_time_of_any_resume() {
    let mut world = World::of(Layout { crowd: 1, bystanders: 0, ..TOWN }, 1, |_| {});
    world.rig.gateway.on_blocked(ConnectionId(0));
    world.play(10, TOWNS_STEP);
    world.rig.are_redirected = true;
    world.resume(0);
    world.rig.gateway.on_edge_input(world.rig.now, Input::AwaitsLink(ConnectionId(0)));
    let cuts = [7, 26].map(|seconds| {
        world.play(seconds, TOWNS_STEP);
        world.rig.gateway.metrics().late_streams
    });
    assert_eq!(cuts, [0, 1]);
}

#[test]
fn a_stream_that_has_been_reset_for_being_late_is_still_reported_in_its_zone() {
    let mut world = world_with_a_late_resume(true);
    world.play(2, TOWNS_STEP);
    let zones = &world.rig.reports.last().unwrap().crowds;
    assert_eq!(zones.iter().map(|zone| zone.clients).sum::<u32>(), 1);
}

#[test]
fn the_directory_is_told_how_late_each_zone_is_and_what_its_mirror_costs() {
    let mut world = overloaded(TOWN, TOWNS_STEP, 0.8);
    let town =
        |world: &World| *world.rig.reports.last().unwrap().crowds.iter().max_by_key(|it| it.work).unwrap();
    let prompt = town(&world);
    world.play(6, TOWNS_STEP);
    let late = town(&world);
    assert!(prompt.round_percent <= 100 && late.round_percent > 200, "{prompt:?}, and then {late:?}");
    assert!(!late.mirror_work.is_zero() && late.mirror_work < late.work, "{late:?}");
}
