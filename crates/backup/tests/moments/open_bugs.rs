//! Bugs that are open. Each test states what should hold, and is expected to fail.

use crate::before;
use crate::rig::SECOND;
use crate::timelines::{add_row, live};

/// backup-2990 is open for a clock that goes back across a restart.
#[test]
#[should_panic(expected = "Forked")]
fn a_restart_is_no_fork_if_the_next_agents_clock_is_far_behind() {
    let (mut rig, ..) = live();
    rig.wall = before(rig.wall, 60 * SECOND);
    rig.start_world(0);
    add_row(&mut rig, 1);
    rig.verify().unwrap();
}

/// k-cut-order is open for the calls of different sessions.
#[test]
#[should_panic(expected = "of zone 1, and only")]
fn no_moment_has_a_call_without_another_clients_earlier_one_although_clocks_disagree() {
    crate::check_order_of_calls(None);
}
