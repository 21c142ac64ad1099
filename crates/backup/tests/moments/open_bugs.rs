//! Bugs that are open. Each test states what should hold, and is expected to fail.

use crate::rig::{Rig, SECOND, key_at, keys};
use crate::timelines::{add_row, expire, live};
use crate::{before, restore_with_keys};
use zonedb_backup::Target;
use zonedb_model::ShardId;

/// Zone 1 has no writer for so many seconds, in the first of which zone 0 makes a row. Returns whether the last of those
/// seconds is restored with that row, and whether a gap is reported.
///
/// Zone 1 makes so many rows that the agent has not heard of just before its next writer takes over, and just after.
pub fn outage(seconds: u32, [before_takeover, after_takeover]: [usize; 2]) -> (bool, bool) {
    let mut rig = Rig::new();
    rig.without_writer = Some(ShardId(1));
    rig.run(1);
    rig.plant(key_at(0, 0), 0);
    rig.run(seconds - 1);
    let end = before(rig.wall, SECOND);
    rig.without_writer = None;
    (0..before_takeover).for_each(|n| rig.plant(key_at(1, n), 1));
    rig.take_over(1);
    (0..after_takeover).for_each(|n| rig.plant(key_at(1, before_takeover + n), 1));
    rig.run(4);
    let has_row = rig.restore(Target::At(end)).is_ok_and(|it| keys(&it) == [key_at(0, 0)]);
    (has_row, rig.agent.status().gap_count > 0)
}

/// backup-240 is open for a zone that was in the midst of a commit.
#[test]
#[should_panic(expected = "the healthy zone has a gap")]
fn the_other_zones_are_backed_up_while_one_has_no_writer() {
    assert!(outage(20, [1, 0]).0, "the healthy zone has a gap");
}

/// backup-11 is open for a clone of whole disks at the world's own addresses, which is just what a restart is.
#[test]
#[should_panic(expected = "the world's moments have expired")]
fn a_whole_copy_never_expires_the_worlds_last_moment() {
    let (mut rig, ..) = live();
    rig.backup().record_keep(10 * SECOND).unwrap();
    let last = rig.agent.status().newest.unwrap();
    rig.start_world(60);
    add_row(&mut rig, 1);
    rig.run(20);
    expire(&rig, 10).unwrap();
    assert!(rig.restore(Target::At(last)).is_ok(), "the world's moments have expired");
}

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

/// backup-10 is open: two backups of one world do not know of each other.
#[test]
#[should_panic(expected = "their ranges overlap")]
fn worlds_that_are_restored_from_two_backups_can_never_mint_the_same_key() {
    let [one, other] = [0, u64::MAX].map(keys_of_a_first_restore);
    assert!(one.end <= other.start, "their ranges overlap");
}

/// The keys of shard 0 in a world that is the first to be restored from a backup of its own of one and the same world.
pub fn keys_of_a_first_restore(random: u64) -> std::ops::Range<u64> {
    let mut restored = restore_with_keys(&Rig::new(), Target::Latest);
    restored.scatter_keys(random);
    restored.shards[0].minted()..restored.shards[0].key_limit().unwrap()
}
