//! No change waits for two ticks because a neighbouring zone has yet to close its time.

use crate::logs::{World, at};
use crate::resuming::{GAME, WEST, shout};
use std::time::Duration;
use zonedb_gateway::Config;

const TICK_MS: u64 = 72;
const STEP: Duration = Duration::from_millis(2);

/// The player stands in the west, and sees into the middle zone.
fn at_a_border(parks: bool) -> World {
    let configure: [fn(&mut Config); 2] = [
        |it| (it.shortest_tick, it.parks) = (it.longest_tick, false),
        |it| (it.shortest_tick, it.parks) = (it.longest_tick, true),
    ];
    let mut world = World::new(GAME, configure[usize::from(parks)]);
    world.pace = STEP / 2;
    world.insert(WEST, world.row("player", 1, &[("at", at(500))]));
    world.subscribe("around", []);
    world.pass(1);
    world
}

#[test]
fn a_change_beside_a_quiet_zone_waits_for_little_more_than_one_tick() {
    // Shouts that the player cannot hear keep the sweep going, as other players would.
    let step = |world: &mut World| {
        shout(world, 100, "far away");
        world.pass_and_feed(STEP);
    };
    for parks in [false, true] {
        let mut world = at_a_border(parks);
        for count in 0..12 {
            (0..40 + 3 * count).for_each(|_| step(&mut world));
            shout(&mut world, 500, "hello");
            let has_heard = |_: &u32| {
                step(&mut world);
                world.heard().len() > count
            };
            let wait = STEP * (1..500).find(has_heard).unwrap();
            assert!(wait <= Duration::from_millis(TICK_MS * 5 / 4), "{wait:?}, parked: {parks}");
        }
    }
}

#[test]
fn a_zone_that_always_lags_doubles_the_frames_at_most_and_adds_few_on_a_full_thread() {
    const TICKS: u64 = 40;
    for (parks, worked, frames) in [(false, 0, 60..=81), (true, 0, 60..=81), (true, 1, 40..=51)] {
        let mut world = at_a_border(parks);
        world.log(WEST).ahead = Duration::from_millis(40);
        let mut play = |ticks: u64| {
            world.told.clear();
            for _ in 0..ticks * TICK_MS / STEP.as_millis() as u64 {
                shout(&mut world, 500, "near");
                shout(&mut world, 900, "far away");
                world.rig.gateway.on_worked(STEP * worked);
                world.pass_and_feed(STEP);
            }
            world.frames().count()
        };
        let made = [play(TICKS / 2), play(TICKS)][1];
        assert!(frames.contains(&made), "{made} frames, parked: {parks}, worked: {worked}");
    }
}
