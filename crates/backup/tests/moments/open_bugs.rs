//! Bugs that are open. Each test states what should hold, and is expected to fail.

use crate::rig::{Rig, SECOND, key_at, keys};
use crate::{before, restore_with_keys};
use zonedb_backup::{Origin, Target};
use zonedb_model::ShardId;

/// Zone 1 has no writer for so many seconds, in the first of which zone 0 makes a row. Returns whether the last of those
/// seconds is restored with that row, and whether a gap is reported.
fn outage(seconds: u32) -> (bool, bool) {
    let mut rig = Rig::new();
    rig.without_writer = Some(ShardId(1));
    rig.run(1);
    rig.plant(key_at(0, 0), 0);
    rig.run(seconds - 1);
    let end = before(rig.wall, SECOND);
    rig.without_writer = None;
    rig.run(4);
    let has_row = rig.restore(Target::At(end)).is_ok_and(|it| keys(&it) == [key_at(0, 0)]);
    (has_row, rig.agent.status().gap_count > 0)
}

/// backup-240 is open.
#[test]
#[should_panic(expected = "the healthy zone has a gap")]
fn the_other_zones_are_backed_up_while_one_has_no_writer() {
    assert!(outage(20).0, "the healthy zone has a gap");
}

/// backup-240 is open.
#[test]
#[should_panic(expected = "neither restored nor reported")]
fn a_short_period_without_moments_is_reported() {
    assert_ne!(outage(8), (false, false), "neither restored nor reported");
}

/// backup-3 is open in this part: a zone that has gone back is rolled forward to a number that it has used again.
#[test]
#[should_panic(expected = "a row from after the moment")]
fn no_moment_has_later_transactions_of_a_zone_that_has_gone_back() {
    let mut rig = Rig::new();
    rig.plant(key_at(0, 0), 1);
    rig.carry(0, 1);
    rig.run(2);
    rig.go_back(0, 0);
    rig.run(8);
    let earlier = rig.wall;
    rig.plant(key_at(0, 1), 0);
    rig.run(4);
    let restored = rig.restore(Target::At(earlier)).unwrap();
    assert!(!keys(&restored).contains(&key_at(0, 1)), "a row from after the moment");
}

/// backup-10 is open in this part: a line of restores that has used up its range goes on in that of another world.
#[test]
#[should_panic(expected = "two worlds share keys")]
fn a_long_line_of_restores_keeps_out_of_the_range_of_another_world() {
    let mut rig = Rig::new();
    let [first, other] = [(); 2].map(|()| restore_with_keys(&rig, Target::Latest).shards);
    let (others, mut shards) = (other[0].minted()..other[0].key_limit().unwrap(), first);
    for _ in 0..8 {
        rig = Rig::of(shards);
        shards = [(); 2].map(|()| restore_with_keys(&rig, Target::Latest)).into_iter().last().unwrap().shards;
        let own = shards[0].minted()..shards[0].key_limit().unwrap();
        assert!(own.end <= others.start || others.end <= own.start, "two worlds share keys");
    }
}

/// backup-11 is open in this part: a copy in a network of its own looks like the original with a new admin token.
#[test]
#[should_panic(expected = "the copy has taken the backup")]
fn a_copy_at_the_same_addresses_cannot_claim_the_backup() {
    let origin = |token| Origin {
        tokens: [token].into(),
        seeds: ["node".into()].into(),
        nodes: ["node".into()].into(),
    };
    let rig = Rig::new();
    rig.backup().claim(&origin(1)).unwrap();
    assert!(rig.backup().claim(&origin(2)).is_err(), "the copy has taken the backup");
}

/// backup-12 is open in this part: the agent only looks whether the objects are listed.
#[test]
#[should_panic(expected = "the status names a moment that cannot be restored")]
fn a_damaged_segment_is_noticed_by_the_agent() {
    let mut rig = Rig::new();
    rig.settings.snapshot_every = 3600 * SECOND;
    rig.restart(0);
    rig.run(8);
    let name = rig.names("log/000000000").into_iter().nth_back(3).unwrap();
    rig.store.objects().get_mut(&name).unwrap().truncate(30);
    for _ in 0..2 {
        rig.run(60);
        if !rig.backup().can_be_continued().unwrap() {
            rig.restart(0);
        }
    }
    let newest = Target::At(rig.agent.status().newest.unwrap());
    assert!(rig.restore(newest).is_ok(), "the status names a moment that cannot be restored");
}
