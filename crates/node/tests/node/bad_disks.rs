//! Disks that fail, fill up, hang or are slow.

use crate::rig::{Rig, Shape, ms};
use zonedb_model::operator::Role;
use zonedb_node::wire::Note;

fn one_zone() -> Rig {
    Rig::new(Shape { columns: 1, ..Shape::default() })
}

#[track_caller]
fn calls_go_on(rig: &mut Rig) {
    let before = rig.players.acknowledged.len();
    rig.until("calls go on", ms(10_000), |rig| rig.players.acknowledged.len() > before + 100);
}

/// All three disks fill up, one after it has taken more entries than the others. Room is made on those others.
#[test]
fn two_healthy_replicas_elect_a_writer_though_a_failed_one_has_the_longest_log() {
    // The last is the writer, with entries that it has synced or not, or else a follower.
    for (last, later_by) in [(0, 0), (0, 100), (1, 100)] {
        let mut rig = one_zone();
        let cast = rig.cast();
        let healthy = Vec::from_iter(cast.into_iter().filter(|node| *node != cast[last]));
        healthy.iter().for_each(|node| rig.hosts[*node].sync_time = ms(200));
        rig.run(ms(later_by));
        cast.into_iter().for_each(|node| rig.hosts[node].disk_full = true);
        rig.run(ms(3000));
        for node in healthy {
            (rig.hosts[node].disk_full, rig.hosts[node].sync_time) = (false, ms(1));
        }
        calls_go_on(&mut rig);
        rig.hosts[cast[last]].disk_full = false;
        rig.finish();
    }
}

#[test]
fn a_starting_replica_asks_a_node_whose_disk_has_failed_until_it_answers() {
    let mut rig = one_zone();
    let [_, failed, restarted] = rig.cast();
    rig.hosts[failed].disk_full = true;
    rig.run(ms(1000));
    rig.lose(move |from, _, note| from == failed && matches!(note, Note::Testimony { .. }));
    rig.restart(restarted);
    rig.run(ms(1000));
    assert_eq!(rig.role(restarted), Some(Role::Starting));
    rig.lose_nothing();
    calls_go_on(&mut rig);
}
