//! Disks that are empty, copied, moved or rolled back. A group waits while those may be the majority that had a call.

use crate::fencing::{core, one_zone};
use crate::rig::{Rig, Shape, ZONE, ms};
use std::cell::Cell;
use std::rc::Rc;
use zonedb_format::doubt::Doubt;
use zonedb_format::map::{Group, MapUpdate};
use zonedb_format::operator::{Order, Role, StallCause};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::ReplicaMessage;
use zonedb_format::{Message, Peer};
use zonedb_model::NodeId;
use zonedb_node::{Recovered, trust};

/// Only the two nodes that it returns have the latest calls, and both are down. Their disks come with them.
fn with_two_away_and_the_third_behind() -> (Rig, [(usize, Recovered); 2]) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    let away = [writer, follower].map(|node| {
        rig.hosts[node].crash();
        (node, rig.hosts[node].disk.clone())
    });
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    (rig, away)
}

fn start_elsewhere(rig: &mut Rig, node: usize, disk: Recovered) {
    (rig.hosts[node].disk, rig.hosts[node].config.address) = (disk, format!("elsewhere-{node}:7400"));
    rig.restart(node);
}

/// The node starts at its present address, on a folder that an operator has adopted for that.
pub fn start_adopted(rig: &mut Rig, node: usize, mut disk: Recovered) {
    disk.apply(trust::adopt(&disk, &rig.hosts[node].config.address));
    rig.hosts[node].disk = disk;
    rig.restart(node);
}

pub fn start_in_place(rig: &mut Rig, node: usize, disk: Recovered) {
    rig.hosts[node].disk = disk;
    rig.restart(node);
}

/// Neither the zone nor the directory goes on, whomever an operator waives, and every node says who is doubted.
#[track_caller]
fn assert_waits_for_folders(rig: &mut Rig, doubted: &[usize]) -> Vec<(NodeId, Doubt)> {
    assert_groups_wait(rig, doubted, &[Group::Directory, ZONE.into()])
}

#[track_caller]
fn assert_groups_wait(rig: &mut Rig, doubted: &[usize], groups: &[Group]) -> Vec<(NodeId, Doubt)> {
    let without = Vec::from_iter(doubted.iter().map(|node| NodeId(*node as u32)));
    for _ in 0..30 {
        rig.run(ms(500));
        (0..3).for_each(|node| _ = rig.order(node, Order::Override { without: without.clone() }));
    }
    let mut named = Vec::new();
    for replica in
        Vec::from_iter((0..3).flat_map(|node| rig.replicas(node)).filter(|it| groups.contains(&it.group)))
    {
        assert_ne!(replica.role, Role::Writer, "{} has gone on without committed calls", replica.group);
        let Some(StallCause::Doubted { doubted, .. }) = replica.stall.map(|it| it.cause) else {
            panic!("{} does not say why it waits", replica.group)
        };
        assert!(doubted.len() == without.len() && doubted.iter().all(|(node, _)| without.contains(node)));
        named = doubted;
    }
    named
}

/// Bug replication-1046.
#[test]
fn two_empty_replacements_wait_until_a_former_folder_is_back() {
    for back in 0..2 {
        let (mut rig, away) = with_two_away_and_the_third_behind();
        let replaced = [away[0].0, away[1].0];
        replaced.into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
        assert_waits_for_folders(&mut rig, &replaced);
        (0..3).for_each(|node| rig.restart(node));
        assert_waits_for_folders(&mut rig, &replaced);

        let (node, folder) = away[back].clone();
        start_adopted(&mut rig, node, folder);
        rig.finish();
    }
}

/// Bug replication-2630. The third founder answers the other two, and hears no answer until a disk has been lost.
#[test]
fn a_shard_outlives_one_disk_although_a_founder_has_yet_to_start() {
    let mut rig = Rig::unfounded(Shape { columns: 1, ..Shape::default() }, Default::default());
    rig.lose(|_, to, replica_message| {
        to == 2 && matches!(replica_message, ReplicaMessage::RecoveryResponse { .. })
    });
    rig.found(zonedb_script::driftmere().into());
    rig.players.active = true;
    rig.run(ms(10_000));
    rig.hosts[0].crash();
    rig.run(ms(100));
    start_in_place(&mut rig, 0, Recovered::default());
    rig.lose_nothing();
    rig.until("all are ready", ms(10_000), Rig::is_ready);
    rig.until("calls commit", ms(10_000), |rig| rig.players.acknowledged.len() > 10);
    rig.finish();
}

#[test]
fn an_empty_replacement_and_a_lost_disk_wait_for_the_former_folder() {
    let (mut rig, [(replaced, folder), (wiped, _)]) = with_two_away_and_the_third_behind();
    start_elsewhere(&mut rig, replaced, Recovered::default());
    rig.hosts[wiped].disk = Recovered::default();
    rig.restart(wiped);
    assert_waits_for_folders(&mut rig, &[replaced, wiped]);
    start_adopted(&mut rig, replaced, folder);
    rig.finish();
}

/// Returns the writer, which alone has the whole log, and a replacement that has only its first record. The third is behind.
fn with_a_replacement_that_has_only_the_start_of_the_log() -> (Rig, usize, usize) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    let is_late = |replica_message: &ReplicaMessage| matches!(replica_message, ReplicaMessage::Append { after, .. } if after.index > 0);
    rig.lose(move |_, to, replica_message| to == behind && is_late(replica_message));
    rig.run(ms(2000));
    rig.hosts[follower].crash();
    let start = Rc::new(Cell::new(None));
    let seen = start.clone();
    rig.lose(move |_, to, replica_message| {
        if let ReplicaMessage::Append { term, after, commit, records } = replica_message
            && to == follower
            && after.index == 0
            && !records.is_empty()
        {
            let (term, after, commit, records) = (*term, *after, *commit, records[..1].to_vec());
            seen.set(Some(ReplicaMessage::Append { term, after, commit, records }));
        }
        matches!(replica_message, ReplicaMessage::Append { records, .. } if !records.is_empty())
    });
    start_elsewhere(&mut rig, follower, Recovered::default());
    rig.until("the log is sent", ms(10_000), |_| start.take().map(|it| start.set(Some(it))).is_some());
    rig.deliver_late(writer, follower, start.take().unwrap());
    rig.run(ms(50));
    assert_eq!(rig.hosts[follower].disk.groups[&ZONE.into()].records.len(), 1);
    (rig, writer, follower)
}

#[test]
fn a_replacement_that_has_only_the_start_of_the_log_counts_as_empty() {
    let (mut rig, writer, follower) = with_a_replacement_that_has_only_the_start_of_the_log();
    rig.hosts[writer].crash();
    let folder = rig.hosts[writer].disk.clone();
    rig.run(ms(100));
    rig.lose_nothing();
    start_elsewhere(&mut rig, writer, Recovered::default());
    assert_groups_wait(&mut rig, &[writer, follower], &[ZONE.into()]);
    start_adopted(&mut rig, writer, folder);
    rig.finish();
}

/// Bug replication-1600. The node that was given up has come back, and has the only copy of some calls.
#[test]
fn an_override_lapses_for_a_node_that_starts_again() {
    let (mut rig, [(writer, _), (follower, _)]) = with_two_away_and_the_third_behind();
    let behind = 3 - writer - follower;
    rig.restart(behind);
    rig.run(ms(1000));
    rig.order(behind, Order::Override { without: vec![NodeId(writer as u32)] });
    rig.lose(move |from, _, replica_message| {
        from == writer && matches!(replica_message, ReplicaMessage::RecoveryResponse { .. })
    });
    rig.restart(writer);
    rig.run(ms(1000));
    rig.hosts[follower].disk = Recovered::default();
    rig.restart(follower);
    rig.run(ms(3000));
    assert_eq!(rig.role(behind), Some(Role::Starting));
    rig.lose_nothing();
    rig.write_off(&[follower]);
    rig.finish();
}

#[test]
fn an_override_ends_a_wait_for_an_answer() {
    let mut rig = one_zone();
    let [lost, one, other] = rig.cast();
    rig.hosts[lost].crash();
    [one, other].into_iter().for_each(|node| rig.restart(node));
    rig.run(ms(3000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    for node in [one, other] {
        rig.order(node, Order::Override { without: vec![NodeId(lost as u32)] });
    }
    rig.until("they are ready", ms(5000), Rig::is_ready);
}

/// Calls have committed since the copies that it returns were made. The third node has only the first of those calls.
fn with_copies_that_are_older_than_the_third() -> (Rig, [(usize, Recovered, Recovered); 2]) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    let copies = [writer, follower].map(|node| (node, rig.hosts[node].disk.clone()));
    rig.run(ms(2000));
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    let away = copies.map(|(node, copy)| {
        rig.hosts[node].crash();
        (node, copy, rig.hosts[node].disk.clone())
    });
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    (rig, away)
}

/// Bugs replication-1483 and replication-1046.
#[test]
fn replacements_with_old_copies_wait_through_restarts_until_a_former_folder_is_back() {
    for (one_is_empty, back) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let (mut rig, mut away) = with_copies_that_are_older_than_the_third();
        if one_is_empty {
            away[0].1 = Recovered::default();
        }
        let replaced = [away[0].0, away[1].0];
        away.iter().for_each(|(node, copy, _)| start_elsewhere(&mut rig, *node, copy.clone()));
        assert_waits_for_folders(&mut rig, &replaced);
        (0..3).for_each(|node| rig.restart(node));
        assert_waits_for_folders(&mut rig, &replaced);

        let (node, _, folder) = away[back].clone();
        start_adopted(&mut rig, node, folder);
        rig.finish();
    }
}

/// Bug replication-2002. The others must not know of a takeover that the copy's own disk can forget.
#[test]
fn an_old_copy_that_crashes_before_its_takeover_is_synced_is_still_doubted() {
    let (mut rig, [(empty, _, folder), (copied, copy, _)]) = with_copies_that_are_older_than_the_third();
    let sync_time = std::mem::replace(&mut rig.hosts[copied].sync_time, ms(60_000));
    start_elsewhere(&mut rig, copied, copy);
    rig.until("it takes the id over", ms(10_000), |rig| matches!(core(rig, copied).peer(), Peer::Node(_)));
    rig.run(ms(300));
    rig.hosts[copied].crash();
    rig.hosts[copied].sync_time = sync_time;
    rig.restart(copied);
    start_elsewhere(&mut rig, empty, Recovered::default());
    assert_waits_for_folders(&mut rig, &[empty, copied]);
    start_adopted(&mut rig, empty, folder);
    rig.finish();
}

#[test]
fn a_folder_that_has_caught_up_since_its_move_is_not_doubted_beside_an_empty_replacement() {
    let mut rig = one_zone();
    let [_, moved, replaced] = rig.cast();
    rig.hosts[moved].config.address = "elsewhere:7400".into();
    rig.restart(moved);
    rig.until("it has moved", ms(10_000), |rig| rig.is_ready() && rig.hosts[moved].is_synced());
    (0..3).for_each(|node| rig.restart(node));
    start_elsewhere(&mut rig, replaced, Recovered::default());
    rig.write_off(&[replaced]);
    rig.finish();
}

/// Bug replication-1046. The replacement must know from its disk that it began empty.
#[test]
fn a_replacement_that_has_only_the_start_of_the_log_counts_as_empty_after_a_restart() {
    let (mut rig, writer, follower) = with_a_replacement_that_has_only_the_start_of_the_log();
    assert!(!rig.players.acknowledged.is_empty());
    rig.restart(follower);
    rig.run(ms(100));
    assert_eq!(rig.hosts[follower].disk.groups[&ZONE.into()].records.len(), 1);
    rig.hosts[writer].crash();
    rig.run(ms(100));
    rig.lose_nothing();
    start_elsewhere(&mut rig, writer, Recovered::default());
    assert_groups_wait(&mut rig, &[writer, follower], &[ZONE.into()]);
}

#[test]
fn replacements_that_have_been_filled_do_not_count_as_empty_after_a_power_cut() {
    let mut rig = one_zone();
    for node in 0..3 {
        start_elsewhere(&mut rig, node, Recovered::default());
        rig.until("it is filled", ms(10_000), |rig| rig.is_ready() && rig.hosts[node].is_synced());
    }
    (0..3).for_each(|node| rig.restart(node));
    rig.finish();
}

/// The copies that it returns have all that the third node knows of. Calls have committed since, on the latest folders.
pub fn with_copies_that_are_as_old_as_the_third() -> (Rig, [(usize, Recovered, Recovered); 2]) {
    let mut rig = one_zone();
    let [writer, follower, behind] = rig.cast();
    rig.hosts[behind].deaf = true;
    rig.hosts[behind].paused = true;
    rig.run(ms(1500));
    let copies = [writer, follower].map(|node| (node, rig.hosts[node].disk.clone()));
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(5000), |rig| rig.players.acknowledged.len() > before + 20);
    let away = copies.map(|(node, copy)| {
        rig.hosts[node].crash();
        (node, copy, rig.hosts[node].disk.clone())
    });
    rig.run(ms(100));
    (rig.hosts[behind].deaf, rig.hosts[behind].paused) = (false, false);
    (rig, away)
}

/// Bugs replication-1046 and replication-1483. No peer has heard of anything that the copies lack.
#[test]
fn any_two_of_empty_folders_and_old_copies_wait_at_any_address() {
    let starts: [fn(&mut Rig, usize, Recovered); 4] = [
        |rig, node, _| start_in_place(rig, node, Recovered::default()),
        |rig, node, _| start_elsewhere(rig, node, Recovered::default()),
        |rig, node, copy| start_in_place(rig, node, Recovered { is_copy: true, ..copy }),
        start_elsewhere,
    ];
    for (first, second) in (0..4).flat_map(|first| (first..4).map(move |second| (first, second))) {
        let (mut rig, [(one, copy, folder), (other, other_copy, _)]) =
            with_copies_that_are_as_old_as_the_third();
        starts[first](&mut rig, one, copy);
        starts[second](&mut rig, other, other_copy);
        assert_waits_for_folders(&mut rig, &[one, other]);
        start_adopted(&mut rig, one, folder);
        rig.finish();
    }
}

/// Bug replication-1483.
#[test]
fn a_disk_that_has_gone_back_in_place_waits_beside_an_empty_one_and_cannot_be_adopted() {
    let (mut rig, [(empty, ..), (restored, copy, folder)]) = with_copies_that_are_older_than_the_third();
    start_elsewhere(&mut rig, empty, Recovered::default());
    for start in [start_in_place, start_adopted] {
        start(&mut rig, restored, copy.clone());
        let doubts = assert_waits_for_folders(&mut rig, &[empty, restored]);
        assert!(doubts.contains(&(NodeId(restored as u32), Doubt::RolledBack)));
    }
    // The true folder has not been moved or copied, and nothing has taken part in its place.
    start_in_place(&mut rig, restored, folder);
    rig.write_off(&[empty]);
    rig.finish();
}

#[test]
fn a_disk_that_has_gone_back_to_when_it_ran_adopted_and_had_yet_to_take_part_waits_beside_an_empty_one() {
    for restarts in [false, true] {
        let mut rig = one_zone();
        let [empty, restored, _] = rig.cast();
        rig.hosts[restored].crash();
        rig.hosts[restored].deaf = true;
        let folder = rig.hosts[restored].disk.clone();
        start_adopted(&mut rig, restored, folder);
        rig.until("it holds its id", ms(10_000), |rig| matches!(core(rig, restored).peer(), Peer::Node(_)));
        rig.run(ms(100));
        let copy = rig.hosts[restored].disk.clone();
        assert!(trust::Trust::restore(&copy).is_adopted());
        rig.hosts[restored].deaf = false;
        if restarts {
            rig.restart(restored);
        }
        rig.run(ms(3000));
        start_in_place(&mut rig, empty, Recovered::default());
        start_in_place(&mut rig, restored, copy);
        assert_waits_for_folders(&mut rig, &[empty, restored]);
        (0..3).for_each(|node| rig.restart(node));
        assert_waits_for_folders(&mut rig, &[empty, restored]);
    }
}

#[test]
fn a_disk_that_has_gone_back_to_before_a_restart_waits_beside_an_empty_one() {
    let mut rig = one_zone();
    let [empty, restored, _] = rig.cast();
    rig.hosts[restored].crash();
    let copy = rig.hosts[restored].disk.clone();
    rig.restart(restored);
    rig.run(ms(2000));
    start_in_place(&mut rig, empty, Recovered::default());
    start_in_place(&mut rig, restored, copy);
    assert_waits_for_folders(&mut rig, &[empty, restored]);
}

/// The zone's third voter has heard nothing that the copy lacks.
#[test]
fn evidence_of_a_rollback_outlasts_a_restart_and_may_come_from_another_group() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let [empty, restored, behind] = rig.cast();
    rig.hosts[behind].paused = true;
    rig.hosts[behind].deaf = true;
    rig.run(ms(1000));
    let copy = rig.hosts[restored].disk.clone();
    rig.run(ms(2500));
    [empty, restored].into_iter().for_each(|node| rig.hosts[node].crash());
    let folder = rig.hosts[restored].disk.clone();
    rig.run(ms(100));
    start_in_place(&mut rig, restored, copy);
    rig.run(ms(2500));
    rig.restart(restored);
    start_in_place(&mut rig, empty, Recovered::default());
    (rig.hosts[behind].deaf, rig.hosts[behind].paused) = (false, false);
    rig.run(ms(10_000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    start_adopted(&mut rig, restored, folder);
    rig.finish();
}

/// The restored node's other groups start and go on, so its disk's version overtakes the evidence in their peers.
#[test]
fn a_rollback_is_noticed_when_its_only_witness_returns_after_several_restarts() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let [restored, empty, witness] = rig.cast();
    let others = Vec::from_iter((0..5).filter(|node| ![empty, restored, witness].contains(node)));
    others.iter().for_each(|node| rig.hosts[*node].crash());
    let copy = rig.hosts[restored].disk.clone();
    rig.run(ms(4000));
    rig.hosts[witness].crash();
    rig.run(ms(2000));
    rig.hosts[empty].crash();
    let folder = rig.hosts[empty].disk.clone();
    start_in_place(&mut rig, restored, copy);
    others.iter().for_each(|node| rig.restart(*node));
    for _ in 0..3 {
        rig.restart(restored);
        rig.run(ms(4000));
        assert!(rig.replicas(restored).iter().any(|it| it.role != Role::Starting));
    }
    rig.restart(witness);
    rig.run(ms(1000));
    start_in_place(&mut rig, empty, Recovered::default());
    rig.run(ms(10_000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    let stall = rig.replicas(witness).into_iter().find(|it| it.group == ZONE.into()).unwrap().stall;
    let Some(StallCause::Doubted { doubted, .. }) = stall.map(|it| it.cause) else { panic!("no doubt") };
    assert!(doubted.contains(&(NodeId(restored as u32), Doubt::RolledBack)), "{doubted:?}");
    start_adopted(&mut rig, empty, folder);
    rig.write_off(&[restored]);
    rig.finish();
}

#[test]
fn two_nodes_that_move_with_their_folders_wait_until_one_is_adopted() {
    let (mut rig, [(one, folder), (other, other_folder)]) = with_two_away_and_the_third_behind();
    start_elsewhere(&mut rig, one, folder);
    start_elsewhere(&mut rig, other, other_folder);
    assert_waits_for_folders(&mut rig, &[one, other]);
    let folder = rig.hosts[one].disk.clone();
    start_adopted(&mut rig, one, folder);
    rig.finish();
}

#[test]
fn a_cluster_that_moves_as_a_whole_starts_on_adopted_folders_though_one_replica_is_damaged() {
    let mut rig = one_zone();
    (0..3).for_each(|node| rig.hosts[node].crash());
    rig.hosts[0].disk.groups.get_mut(&ZONE.into()).unwrap().corrupt = true;
    for node in 0..3 {
        let folder = rig.hosts[node].disk.clone();
        start_elsewhere(&mut rig, node, folder);
    }
    assert_waits_for_folders(&mut rig, &[0, 1, 2]);
    for node in 0..3 {
        let folder = rig.hosts[node].disk.clone();
        start_adopted(&mut rig, node, folder);
    }
    rig.finish();
}

#[test]
fn a_former_folder_can_be_adopted_at_its_former_address() {
    let (mut rig, [(one, folder), (other, _)]) = with_two_away_and_the_third_behind();
    let former = rig.hosts[one].config.address.clone();
    [one, other].into_iter().for_each(|node| start_elsewhere(&mut rig, node, Recovered::default()));
    assert_waits_for_folders(&mut rig, &[one, other]);
    rig.hosts[one].config.address = former;
    start_adopted(&mut rig, one, folder);
    rig.finish();
}

#[test]
fn a_former_folder_can_be_adopted_although_the_clock_is_behind_its_replacements_start() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let [one, other, _] = rig.cast();
    [one, other].into_iter().for_each(|node| rig.hosts[node].crash());
    let folder = rig.hosts[one].disk.clone();
    rig.hosts[one].clock_error = ms(3_600_000);
    [one, other].into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    rig.run(ms(5000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    rig.hosts[one].crash();
    rig.hosts[one].clock_error = ms(0);
    start_adopted(&mut rig, one, folder);
    rig.finish();
}

/// Bug replication-2633. A peer that was away throughout still knows only the disk that `refilled` has lost.
#[test]
fn a_replica_that_has_caught_up_is_not_doubted_again_for_the_same_lost_disk() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let cast @ [refilled, empty, _] = rig.cast();
    let others = Vec::from_iter((0..5).filter(|node| !cast.contains(node)));
    rig.run(ms(2500));
    others.iter().for_each(|node| rig.hosts[*node].crash());
    start_in_place(&mut rig, refilled, Recovered::default());
    rig.run(ms(5000));
    assert!(matches!(rig.role(refilled), Some(Role::Follower | Role::Writer)));
    others.iter().chain([&refilled]).for_each(|node| rig.restart(*node));
    start_in_place(&mut rig, empty, Recovered::default());
    rig.run(ms(2000));
    rig.write_off(&[empty, refilled]);
    rig.until("the zone has a writer", ms(10_000), |rig| !rig.nodes_that_are(Role::Writer).is_empty());
}

#[test]
fn an_adoption_holds_for_one_address_and_for_no_copy() {
    let (mut rig, [(one, mut folder), (other, _)]) = with_two_away_and_the_third_behind();
    start_in_place(&mut rig, other, Recovered::default());
    folder.apply(trust::adopt(&folder, &rig.hosts[one].config.address));
    start_in_place(&mut rig, one, Recovered { is_copy: true, ..folder.clone() });
    assert_waits_for_folders(&mut rig, &[one, other]);
    start_elsewhere(&mut rig, one, folder);
    assert_waits_for_folders(&mut rig, &[one, other]);
}

/// Some of the adopted node's replicas wait for an absent node throughout, and the zone's does not.
#[test]
fn an_adoption_does_not_hide_a_later_rollback() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let cast @ [empty, restored, behind] = rig.cast();
    let absent = (0..5).find(|node| !cast.contains(node)).unwrap();
    [absent, restored].into_iter().for_each(|node| rig.hosts[node].crash());
    let folder = rig.hosts[restored].disk.clone();
    start_adopted(&mut rig, restored, folder);
    rig.run(ms(3000));
    assert!(rig.replicas(restored).iter().any(|it| it.role == Role::Starting));
    rig.hosts[restored].crash();
    let snapshot = rig.hosts[restored].disk.clone();
    rig.restart(restored);
    rig.run(ms(3000));
    rig.hosts[behind].deaf = true;
    rig.run(ms(2000));
    rig.hosts[empty].crash();
    let folder = rig.hosts[empty].disk.clone();
    start_in_place(&mut rig, empty, Recovered::default());
    start_in_place(&mut rig, restored, snapshot);
    rig.hosts[behind].deaf = false;
    rig.run(ms(10_000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
    rig.restart(absent);
    start_adopted(&mut rig, empty, folder);
    rig.write_off(&[restored]);
    rig.finish();
}

#[test]
fn a_replacement_that_was_never_filled_cannot_be_adopted() {
    let (mut rig, writer, follower) = with_a_replacement_that_has_only_the_start_of_the_log();
    rig.lose_nothing();
    start_elsewhere(&mut rig, writer, Recovered::default());
    let folder = rig.hosts[follower].disk.clone();
    start_adopted(&mut rig, follower, folder);
    rig.run(ms(10_000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0]);
}

/// Two of five make no majority, so one lost disk and one lost machine need no restore.
#[test]
fn three_sound_replicas_of_five_go_on_without_a_waived_one_and_a_doubted_one() {
    let mut rig = Rig::new(Shape { nodes: 5, replicas: 5, columns: 1, ..Shape::default() });
    rig.hosts[4].crash();
    rig.hosts[3].disk = Recovered::default();
    (0..4).for_each(|node| rig.restart(node));
    rig.run(ms(3000));
    (0..4).for_each(|node| _ = rig.order(node, Order::Override { without: vec![NodeId(4)] }));
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(10_000), |rig| rig.players.acknowledged.len() > before + 20);
    assert_eq!(rig.role(3), Some(Role::Starting));
    rig.restart(4);
    rig.finish();
}

/// Bugs replication-1260 and replication-1482. Only a false adoption or an unnoticed rollback could lead here.
#[test]
fn a_directory_that_is_behind_its_nodes_map_changes_nothing_and_says_so() {
    let mut rig = one_zone();
    let mut lost = core(&rig, 0).map().unwrap().clone();
    lost.version += 100;
    let position = |rig: &mut Rig| {
        let replicas = (0..3).flat_map(|node| rig.replicas(node));
        replicas.filter(|it| it.group == Group::Directory).map(|it| it.position).max()
    };
    let before = position(&mut rig);
    for node in 0..3 {
        let sender = Peer::Node(NodeId((node as u32 + 1) % 3));
        rig.ask_as(sender, node, Message::Map(MapUpdate::Whole(Box::new(lost.clone()))));
    }
    rig.run(ms(100));
    (0..3).for_each(|node| rig.restart(node));
    rig.add_node();
    rig.run(ms(10_000));
    assert_eq!(position(&mut rig), before);
    let stalls = Vec::from_iter((0..3).flat_map(|node| core(&rig, node).stalls()));
    assert!(
        stalls.iter().any(|(group, it)| (*group, &it.cause) == (GroupId::DIRECTORY, &StallCause::MapLost))
    );
}

#[test]
fn a_directory_that_has_lost_every_copy_is_not_founded_again() {
    let mut rig = one_zone();
    for _ in 0..3 {
        rig.add_node();
        rig.run(ms(2000));
    }
    rig.until("the map has changed", ms(10_000), |rig| !core(rig, 0).map().unwrap().is_first());
    rig.run(ms(10_000));
    let keepers = Vec::from_iter(core(&rig, 0).map().unwrap().directory.nodes().map(|it| it.0 as usize));
    for &node in &keepers {
        rig.hosts[node].disk.groups.remove(&GroupId::DIRECTORY);
        rig.restart(node);
    }
    rig.run(ms(10_000));
    let stalls = core(&rig, keepers[0]).stalls();
    assert!(
        stalls.iter().any(|(group, it)| (*group, &it.cause) == (GroupId::DIRECTORY, &StallCause::DataLost))
    );
}
