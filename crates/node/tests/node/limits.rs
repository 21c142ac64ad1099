//! Waits and errors that the fault models state. Each test is the harmless one of two histories that give every server the
//! same input, and is expected to fail. The bug's file in the journal has the other history.

use crate::clocks::{HOUR, beats, restart_with, ticking, write_on_time};
use crate::doubts::start_in_place;
use crate::fencing::one_zone;
use crate::old_disks::commit_more;
use crate::rig::ms;
use zonedb_node::Recovered;

/// Bug queries-150. The other two may have lost calls that only the third had.
#[test]
#[should_panic(expected = "calls commit")]
fn a_world_goes_on_after_a_power_cut_that_destroys_one_machine() {
    let mut rig = one_zone();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..2).for_each(|node| rig.restart(node));
    commit_more(&mut rig);
}

/// The price of replication-1046.
#[test]
#[should_panic(expected = "calls commit")]
fn two_lost_disks_are_filled_from_a_third_that_has_everything() {
    let mut rig = one_zone();
    let [_, followers @ ..] = rig.cast();
    followers.into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    commit_more(&mut rig);
}

/// Bug hooks-2023.
#[test]
#[should_panic(expected = "the tick waits")]
fn one_clock_that_steps_ahead_while_a_machine_is_down_stops_nothing() {
    let mut rig = ticking();
    let [_, stepped, down] = rig.cast();
    rig.hosts[down].crash();
    rig.run(ms(3000));
    rig.hosts[stepped].clock_error = HOUR;
    rig.run(ms(5000));
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}

/// Bug hooks-9. Here the harmless history is the other one: a power cut of an hour.
#[test]
#[should_panic(expected = "writes by a time 3600 s ahead")]
fn clocks_that_all_start_an_hour_ahead_write_nothing() {
    let mut rig = ticking();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    rig.run(ms(100));
    (0..3).for_each(|node| restart_with(&mut rig, node, HOUR));
    write_on_time(&mut rig, 5000);
}

/// Bug hooks-203.
#[test]
#[should_panic(expected = "the tick waits")]
fn a_tick_carries_on_once_the_clocks_of_a_world_that_has_run_ahead_are_corrected() {
    let mut rig = ticking();
    for (clock_error, span) in [(ms(20_000), ms(25_000)), (ms(0), ms(2000))] {
        rig.hosts.iter_mut().for_each(|host| host.clock_error = clock_error);
        rig.accept_time();
        rig.run(span);
        assert!(rig.hosts.iter().flat_map(|host| &host.node).all(|node| node.is_time_confirmed()));
    }
    assert_eq!(beats(&mut rig), 20, "the tick waits");
}
