//! Most of a crowd resumes at once, after seconds away. See `journal/long-backlogs.md`.

use super::{Layout, Player, World};
use crate::rig::EDGE;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_gateway::ConnectionId;

/// Each player sees about 300 steps a second.
const SQUARE: Layout = Layout { crowd: 1000, bystanders: 0, strangers: 200, side: 25_001, query: "others" };
const STEP: Duration = Duration::from_secs(4);
/// The others stay connected.
const AWAY: usize = 900;
const SLOWNESS: u32 = 60;

#[derive(Debug)]
struct Storm {
    /// How long arrivals took to pass all that they had missed.
    median: Duration,
    slowest: Duration,
    /// The longest that a player who had stayed went without a frame.
    gap: Duration,
    /// The frames that were made outside groups.
    alone: u64,
}

/// The moment at which all have resumed.
fn resumed_after(seconds_away: u64) -> World {
    resumed_by(seconds_away, false)
}

fn resumed_by(seconds_away: u64, are_redirected: bool) -> World {
    let mut world = World::of(SQUARE, 1, |_| {});
    for (key, player) in (0..).zip(&mut world.players) {
        player.next_step = player.next_step + STEP / 4 * (key % 4);
    }
    world.play(4, STEP);
    for player in &mut world.players[..AWAY] {
        world.rig.gateway.on_disconnect(world.rig.now, player.connection.take().unwrap());
    }
    world.play(seconds_away, STEP);
    world.rig.are_redirected = are_redirected;
    for key in 0..AWAY as u64 {
        world.players[key as usize].connection = Some(ConnectionId(key));
        world.resume(key);
    }
    world.slowness = SLOWNESS;
    world
}

fn storm(seconds_away: u64) -> Storm {
    storm_in(resumed_after(seconds_away))
}

fn storm_in(mut world: World) -> Storm {
    let (began, head, before) = (world.rig.now, world.zones[0].1, world.rig.gateway.metrics());
    let (mut resumes, mut gap) = (Vec::new(), Duration::ZERO);
    while resumes.len() < AWAY && world.rig.now - began < Duration::from_secs(60) {
        world.play_for(Duration::from_millis(20), STEP);
        let (away, stayed) = world.players[..SQUARE.crowd as usize].split_at(AWAY);
        let back = away.iter().filter(|it| it.frontier.iter().any(|(_, at)| at >= head)).count();
        resumes.resize(back, world.rig.now - began);
        gap = stayed.iter().map(|it| world.rig.now - it.served).fold(gap, Duration::max);
    }
    let after = world.rig.gateway.metrics();
    let alone = after.frames - before.frames - (after.frames_in_groups - before.frames_in_groups);
    assert_eq!((resumes.len(), after.resets - before.resets), (AWAY, 0), "some are behind or were reset");
    Storm { median: resumes[AWAY / 2], slowest: resumes[AWAY - 1], gap, alone }
}

/// A group refused any frame of over about 1,170 changes, and each refusal cost another window.
#[test]
fn a_crowd_that_has_missed_thousands_of_changes_catches_up_in_groups_one_after_another() {
    let storm = storm(6);
    assert!(storm.alone < AWAY as u64 * 11 / 10, "each needs one frame alone, to prove its token: {storm:?}");
    assert!(storm.slowest < Duration::from_secs(10) && storm.median < storm.slowest / 2, "{storm:?}");
    assert!(storm.gap < Duration::from_secs(1), "{storm:?}");
}

/// These backlogs are too long for a group. A player that needed the queue waited there behind them all.
#[test]
fn those_who_stayed_are_served_while_a_crowd_catches_up_alone() {
    let storm = storm(20);
    assert!(storm.gap < Duration::from_secs(1), "{storm:?}");
}

/// Bug x-resets-after-a-power-cut. Nearly all who resume in a large world come to another gateway first.
#[test]
fn those_who_stayed_are_served_while_a_crowd_that_was_sent_on_catches_up() {
    for seconds_away in [6, 20] {
        let storm = storm_in(resumed_by(seconds_away, true));
        assert!(storm.gap < Duration::from_secs(1), "{storm:?}");
    }
}

/// x-resets-after-a-power-cut, which is open.
#[test]
#[should_panic(expected = "some were reset")]
fn a_crowd_that_takes_over_30_seconds_to_catch_up_is_not_reset() {
    let mut world = resumed_after(20);
    world.slowness *= 4;
    world.play(50, STEP);
    assert_eq!(world.rig.gateway.metrics().late_streams, 0, "some were reset");
}

/// The edge's window holds one frame, and it writes one in a millisecond.
#[test]
fn arrivals_that_wait_for_their_groups_catch_up_behind_an_edge_that_stays_full() {
    let mut world = resumed_after(3);
    // Most have then proved their tokens, and few have caught up.
    world.play_for(Duration::from_millis(600), STEP);
    let (began, head) = (world.rig.now, world.zones[0].1);
    world.rig.gateway.on_edge_input(began, Input::FrameWindow(EDGE, 1));
    let mut written_at = began;
    let is_behind = |it: &&Player| !it.frontier.iter().any(|(_, at)| at > head);
    while let behind @ 1.. = world.players[..SQUARE.crowd as usize].iter().filter(is_behind).count() {
        let (now, before) = (world.rig.now, world.rig.gateway.metrics().frames);
        assert!(now - began < Duration::from_secs(40), "{behind} are still behind");
        world.rig.gateway.on_edge_input(now, Input::Congested(EDGE, written_at > now));
        world.play_for(Duration::from_micros(1), STEP);
        let frames = (world.rig.gateway.metrics().frames - before) as u32;
        written_at = written_at.max(now) + Duration::from_millis(1) * frames;
    }
    assert_eq!(world.rig.gateway.metrics().resets, 0);
}
