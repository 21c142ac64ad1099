//! Logical timestamps order the transactions of different nodes, whatever the wall clocks say.

use crate::rig::{Rig, Shape, ms};
use zonedb_model::ShardId;
use zonedb_model::operator::Role;

const ZONES: u16 = 3;

/// Every zone is busy, so each has lately made a transaction.
fn assert_stamps_keep_time(rig: &mut Rig) {
    let read = |rig: &Rig| (0..ZONES).map(|zone| rig.auditor.last_stamp(ShardId(zone)).0).collect::<Vec<_>>();
    rig.run(ms(1000));
    let before = read(rig);
    rig.run(ms(1000));
    let after = read(rig);
    assert!(after.iter().all(|stamp| stamp.abs_diff(after[0]) < 300_000), "they disagree: {after:?}");
    let has_kept_time = |(before, after): (&u64, &u64)| (after - before).abs_diff(1_000_000) < 300_000;
    assert!(before.iter().zip(&after).all(has_kept_time), "from {before:?} to {after:?}");
}

#[test]
fn zones_agree_on_logical_time_through_jumps_and_restarts_of_wrong_clocks() {
    let mut rig = Rig::new(Shape { columns: ZONES, ..Shape::default() });
    rig.run(ms(2000));
    let writes = |rig: &mut Rig, node| rig.replicas(node).iter().any(|it| it.role == Role::Writer);
    assert!((0..3).all(|node| writes(&mut rig, node)));
    for (host, seconds) in rig.hosts.iter_mut().zip([0, 4, 8]) {
        host.clock_error = ms(1000 * seconds);
    }
    assert_stamps_keep_time(&mut rig);

    (0..3).for_each(|node| rig.restart(node));
    rig.until("all are back", ms(5000), Rig::is_ready);
    assert_stamps_keep_time(&mut rig);

    // Now the logs are ahead of every clock.
    rig.hosts.iter_mut().for_each(|host| host.clock_error = ms(0));
    (0..3).for_each(|node| rig.restart(node));
    rig.until("all are back", ms(5000), Rig::is_ready);
    assert_stamps_keep_time(&mut rig);
}
