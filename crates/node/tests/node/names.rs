//! For how long a node stays named, once `zonedb stop-waiting` has named it as away.

use crate::doubts::{start_adopted, start_in_place};
use crate::fencing::{core, one_zone};
use crate::old_disks::{commit_more, stop_waiting};
use crate::rig::{Rig, Shape, ms};
use std::time::Duration;
use zonedb_format::map::Group;
use zonedb_format::operator::Role;
use zonedb_format::replication::ReplicaMessage;
use zonedb_node::Recovered;
use zonedb_node::trust::Trust;

/// How a named node is away.
#[derive(Clone, Copy)]
pub enum Absence {
    Down,
    Frozen,
}

pub fn take_away(rig: &mut Rig, node: usize, absence: Absence) {
    match absence {
        Absence::Down => rig.hosts[node].crash(),
        Absence::Frozen => (rig.hosts[node].paused, rig.hosts[node].deaf) = (true, true),
    }
    rig.run(ms(1000));
}

pub fn bring_back(rig: &mut Rig, node: usize) {
    (rig.hosts[node].paused, rig.hosts[node].deaf) = (false, false);
    if rig.hosts[node].node.is_none() {
        rig.restart(node);
    }
}

pub fn go_back_unnoticed(rig: &mut Rig, node: usize, mut copy: Recovered) {
    let mut trust = Trust::restore(&copy);
    trust.record.versions = Trust::restore(&rig.hosts[node].disk).record.versions;
    copy.apply(trust.transcribe());
    start_in_place(rig, node, copy);
}

/// The two nodes that have the last calls die, and one starts on `copy`. Whatever the operator then does must lose no call.
pub fn leave_an_old_disk_beside_a_lagging_one(
    rig: &mut Rig,
    [restored, behind, gone]: [usize; 3],
    copy: Recovered,
    operate: impl FnOnce(&mut Rig),
) {
    let committed = rig.players.acknowledged.iter().map(|it| it.2).max();
    [restored, gone].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.players.active = false;
    rig.run(ms(100));
    bring_back(rig, behind);
    go_back_unnoticed(rig, restored, copy);
    operate(rig);
    rig.run(ms(5000));
    for writer in rig.nodes_that_are(Role::Writer) {
        assert!(rig.replica(writer, crate::rig::ZONE).map(|it| it.position) >= committed, "calls were lost");
    }
}

/// A disk is copied while a node is named. That node returns while the third is away, and dies. The disk then goes back.
/// The first name has demoted its node, and no second name lets that one commit.
fn revive_a_name(first: Absence, second: Absence, is_second_named: bool) {
    let mut rig = one_zone();
    let [restored, behind, named] = rig.cast();
    take_away(&mut rig, named, first);
    stop_waiting(&mut rig, named);
    rig.run(ms(100));
    let copy = rig.hosts[restored].disk.clone();
    take_away(&mut rig, behind, second);
    bring_back(&mut rig, named);
    rig.run(ms(3000));
    if is_second_named {
        stop_waiting(&mut rig, behind);
        rig.run(ms(3000));
    }
    leave_an_old_disk_beside_a_lagging_one(&mut rig, [restored, behind, named], copy, |_| {});
    rig.players.active = true;
    rig.restart(named);
    rig.finish();
}

/// Bug x-revived-word.
#[test]
fn a_named_node_that_was_only_frozen_commits_nothing_until_every_voter_knows_of_its_return() {
    revive_a_name(Absence::Frozen, Absence::Frozen, false);
}

/// Bug x-revived-word.
#[test]
fn replicas_that_have_all_restarted_do_not_go_by_a_stored_name() {
    revive_a_name(Absence::Down, Absence::Down, true);
}

/// Bug x-revived-word. The second name was false, and only the disk that has gone back knew of it.
#[test]
fn a_name_is_not_revived_beside_a_replica_that_was_named_while_it_ran() {
    revive_a_name(Absence::Down, Absence::Frozen, true);
}

/// The operator's word is false, which is outside the fault model. No server can tell this from a crash.
#[test]
#[should_panic(expected = "calls were lost")]
fn naming_the_last_replica_that_has_a_call_beside_an_unnoticed_rollback_loses_nothing() {
    let mut rig = one_zone();
    let cast @ [restored, behind, gone] = rig.cast();
    let copy = rig.hosts[restored].disk.clone();
    take_away(&mut rig, behind, Absence::Frozen);
    commit_more(&mut rig);
    leave_an_old_disk_beside_a_lagging_one(&mut rig, cast, copy, |rig| {
        rig.run(ms(3000));
        assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0], "it has not waited for the operator");
        stop_waiting(rig, gone);
    });
}

/// Bug x-early-answer. Only the lagging node can show that the first disk has gone back, and it answers a little late.
#[test]
fn a_disk_that_has_yet_to_be_checked_does_not_vouch_for_one_that_has_gone_back_unnoticed() {
    go_back_beside_a_disk_whose_witness_is_away_for(ms(200));
}

/// Bug x-early-answer. The check of a disk does not await a node that is down.
#[test]
fn nor_does_it_while_the_voter_that_knows_better_is_down() {
    // The replicas repeat their inquiries once a second, so the outcome may depend on when in that second it returns.
    (2000..3000).step_by(200).for_each(|it| go_back_beside_a_disk_whose_witness_is_away_for(ms(it)));
}

fn go_back_beside_a_disk_whose_witness_is_away_for(absence: Duration) {
    let mut rig = one_zone();
    let [noticed, unnoticed, behind] = rig.cast();
    let copies = [noticed, unnoticed].map(|node| rig.hosts[node].disk.clone());
    rig.run(ms(3000));
    take_away(&mut rig, behind, Absence::Frozen);
    commit_more(&mut rig);
    [noticed, unnoticed].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    start_in_place(&mut rig, noticed, copies[0].clone());
    go_back_unnoticed(&mut rig, unnoticed, copies[1].clone());
    rig.run(absence);
    bring_back(&mut rig, behind);
    rig.run(ms(5000));
    assert_eq!(rig.role(unnoticed), Some(Role::Starting));
}

/// Bug replication-1046. Only the answer to its own inquiry tells the folder that its replacement has caught up in the zone.
#[test]
fn a_falsely_adopted_folder_does_not_vouch_for_a_disk_that_has_gone_back_unnoticed() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let cast @ [unnoticed, adopted, behind] = rig.cast();
    let other = (0..5).find(|node| !cast.contains(node)).unwrap();
    let [copy, former] = [unnoticed, adopted].map(|node| rig.hosts[node].disk.clone());
    [adopted, other].into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    rig.until("it has caught up in the zone", ms(10_000), |rig| rig.role(adopted) == Some(Role::Follower));
    rig.run(ms(4000));
    rig.hosts[behind].crash();
    rig.run(ms(2000));
    [unnoticed, adopted].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    rig.lose(move |from, to, message| {
        (from, to) == (adopted, behind) && matches!(message, ReplicaMessage::Inquiry { .. })
    });
    go_back_unnoticed(&mut rig, unnoticed, copy);
    start_adopted(&mut rig, adopted, former);
    rig.restart(behind);
    rig.run(ms(1000));
    rig.lose_nothing();
    rig.run(ms(5000));
    assert_eq!(rig.role(unnoticed), Some(Role::Starting));
}

#[test]
fn a_named_node_that_was_only_frozen_comes_back_by_itself() {
    let mut rig = one_zone();
    let [named, other, _] = rig.cast();
    take_away(&mut rig, named, Absence::Frozen);
    stop_waiting(&mut rig, named);
    bring_back(&mut rig, named);
    rig.run(ms(3000));
    rig.hosts[other].crash();
    rig.finish();
}

fn directory_writer(rig: &mut Rig) -> Option<usize> {
    (0..rig.hosts.len()).find(|node| {
        rig.replicas(*node).iter().any(|it| it.group == Group::Directory && it.role == Role::Writer)
    })
}

/// Bug disks-9.
#[test]
fn a_machine_stays_named_while_another_is_restarted_to_adopt_its_folder() {
    for (copied, gone) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut rig = one_zone();
        rig.hosts.iter_mut().for_each(|host| host.crash());
        rig.hosts[copied].disk.is_copy = true;
        (0..3).filter(|node| *node != gone).for_each(|node| rig.restart(node));
        rig.run(ms(3000));
        stop_waiting(&mut rig, gone);
        rig.run(ms(1000));
        let disk = Recovered { is_copy: false, ..rig.hosts[copied].disk.clone() };
        start_adopted(&mut rig, copied, disk);
        rig.finish();
    }
}

/// The node that remembers the name answers the roll call, and is frozen before it gets the clock. The named one gets it later.
#[test]
fn a_name_from_before_the_clock_started_does_not_start_a_second_clock() {
    for (seed, absence) in (0..4).flat_map(|seed| [(seed, Absence::Down), (seed, Absence::Frozen)]) {
        let mut rig = Rig::new(Shape { seed, nodes: 4, replicas: 2, columns: 4, ..Shape::default() });
        let keeps_directory =
            |rig: &mut Rig, node| rig.replicas(node).iter().any(|it| it.group == Group::Directory);
        let named = (0..4).find(|node| !keeps_directory(&mut rig, *node)).unwrap();
        rig.hosts.iter_mut().for_each(|host| host.crash());
        // The others know its process, and no clock starts while the directory lacks node 0.
        (1..4).for_each(|node| rig.restart(node));
        rig.run(ms(1000));
        take_away(&mut rig, named, absence);
        rig.restart(0);
        rig.run(ms(3000));
        let caller = directory_writer(&mut rig).unwrap();
        let late = rig.running().into_iter().find(|node| *node != caller).unwrap();
        stop_waiting(&mut rig, named);
        let has_clock = |rig: &Rig, node: usize| core(rig, node).timeline().is_some();
        (0..5000).for_each(|_| rig.run(ms((!has_clock(&rig, caller)).into())));
        assert!(has_clock(&rig, caller) && !has_clock(&rig, late));
        take_away(&mut rig, late, Absence::Frozen);
        rig.hosts[late].inbox.clear();
        bring_back(&mut rig, named);
        rig.run(ms(3000));
        assert!(has_clock(&rig, named));
        take_away(&mut rig, named, Absence::Frozen);
        rig.running().into_iter().for_each(|node| rig.restart(node));
        bring_back(&mut rig, late);
        rig.run(ms(8000));
        assert!(!has_clock(&rig, late), "a second clock runs");
        bring_back(&mut rig, named);
        rig.finish();
    }
}
