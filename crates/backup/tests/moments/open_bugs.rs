//! Bugs that are open. Each test states what should hold, and is expected to fail.

use crate::before;
use crate::rig::SECOND;
use crate::timelines::{add_row, live};
use zonedb_model::ShardId;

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

/// backup-2990 is open for a restart at which a zone has only older disks, and so no writer.
#[test]
#[should_panic(expected = "Forked")]
fn a_restart_is_no_fork_while_a_shard_waits_for_its_disk() {
    let (mut rig, ..) = live();
    let batches = rig.shards[0].1.len();
    add_row(&mut rig, 1);
    rig.go_back(0, batches);
    rig.without_writer = Some(ShardId(0));
    rig.start_world(0);
    rig.run(5);
    rig.verify().unwrap();
}
