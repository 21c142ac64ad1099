//! No disk vouches for itself: disks that go back in place, with and without a peer that can show it.

use crate::doubts::{start_adopted, start_in_place, with_copies_that_are_as_old_as_the_third};
use crate::fencing::{core, one_zone};
use crate::rig::{Rig, Shape, ZONE, ms};
use zonedb_format::doubt::Doubt;
use zonedb_format::operator::{Order, Role, StallCause};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::Recovered;
use zonedb_node::trust::Trust;

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

pub fn stop(rig: &mut Rig, node: usize) {
    rig.hosts[node].node.as_mut().unwrap().begin_shutdown(rig.now);
    rig.until("it has stopped", ms(6000), |rig| core(rig, node).has_stopped());
    rig.hosts[node].crash();
    rig.run(ms(100));
}

#[track_caller]
pub fn commit_more(rig: &mut Rig) {
    let before = rig.players.acknowledged.len();
    rig.until("calls commit", ms(10_000), |rig| rig.players.acknowledged.len() > before + 50);
}

pub fn stop_waiting(rig: &mut Rig, lost: usize) {
    rig.running()
        .into_iter()
        .for_each(|node| _ = rig.order(node, Order::Override { without: vec![id(lost)] }));
}

/// Returns the cause that `node` reports.
#[track_caller]
fn assert_zone_waits(rig: &mut Rig, node: usize) -> StallCause {
    rig.run(ms(8000));
    assert_eq!(rig.nodes_that_are(Role::Writer), [0; 0], "the zone has gone on");
    rig.replica(node, ZONE).unwrap().stall.expect("it says why it waits").cause
}

#[track_caller]
fn assert_is_rolled_back(rig: &mut Rig, node: usize) {
    let cause = assert_zone_waits(rig, node);
    let is_named = matches!(&cause, StallCause::Doubted { doubted, .. } if doubted.contains(&(id(node), Doubt::RolledBack)));
    assert!(is_named && cause.nodes_to_write_off().is_none(), "{cause:?}");
}

#[test]
fn any_one_bad_disk_heals_with_no_operator() {
    let harms: [fn(Recovered) -> Recovered; 4] = [
        |_| Recovered::default(),
        |old| old,
        |old| Recovered { is_copy: true, ..old },
        |mut old| {
            old.groups.get_mut(&ZONE.into()).unwrap().corrupt = true;
            old
        },
    ];
    for (harm, case) in harms.into_iter().flat_map(|harm| (0..4).map(move |case| (harm, case))) {
        let mut rig = one_zone();
        let (node, moves) = (rig.cast()[case % 2], case >= 2);
        let old = rig.hosts[node].disk.clone();
        commit_more(&mut rig);
        if moves {
            rig.hosts[node].config.address = "elsewhere:7400".into();
        }
        start_in_place(&mut rig, node, harm(old));
        rig.finish();
    }
}

/// Bug replication-1483.
#[test]
fn a_disk_that_has_gone_back_unnoticed_waits_beside_an_empty_one() {
    let (mut rig, [(restored, copy, _), (empty, _, folder)]) = with_copies_that_are_as_old_as_the_third();
    start_in_place(&mut rig, restored, copy);
    start_in_place(&mut rig, empty, Recovered::default());
    for node in 0..3 {
        assert_eq!(assert_zone_waits(&mut rig, node).nodes_to_write_off(), Some(vec![id(empty)]));
    }
    start_adopted(&mut rig, empty, folder);
    rig.finish();
}

/// Bug trades-3.
#[test]
fn a_replica_below_its_floor_does_not_vouch_for_an_empty_one() {
    let mut rig = one_zone();
    let [lost, restored, behind] = rig.cast();
    let (copy, trust) = (rig.hosts[restored].disk.clone(), rig.hosts[lost].disk.trust.clone());
    rig.run(ms(20));
    rig.hosts[behind].crash();
    commit_more(&mut rig);
    [lost, restored].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    // It has stored no later version of the restored disk.
    let folder = Recovered { trust, ..rig.hosts[lost].disk.clone() };
    start_in_place(&mut rig, restored, copy);
    start_in_place(&mut rig, lost, folder);
    rig.restart(behind);
    // They take their floors, and nobody catches up.
    rig.lose(|_, _, it| {
        !matches!(it, ReplicaMessage::Inquiry { .. } | ReplicaMessage::RecoveryResponse { .. })
    });
    rig.run(ms(2000));
    rig.hosts[lost].crash();
    let folder = rig.hosts[lost].disk.clone();
    rig.run(ms(100));
    rig.lose_nothing();
    rig.run(ms(2000));
    assert_eq!(rig.role(restored), Some(Role::CatchingUp));
    // The operator vouches for the disk that is only behind.
    let disk = rig.hosts[behind].disk.clone();
    start_adopted(&mut rig, behind, disk);
    start_in_place(&mut rig, lost, Recovered::default());
    assert_zone_waits(&mut rig, restored);
    start_adopted(&mut rig, lost, folder);
    rig.finish();
}

#[test]
fn an_operator_ends_the_wait_of_restarted_replicas_for_a_lost_disk_but_not_the_next() {
    let mut rig = one_zone();
    for _ in 0..2 {
        rig.hosts[2].disk = Recovered::default();
        (0..3).for_each(|node| rig.restart(node));
        assert_zone_waits(&mut rig, 0);
        stop_waiting(&mut rig, 2);
        commit_more(&mut rig);
    }
    rig.finish();
}

#[test]
fn an_operator_ends_the_wait_for_a_copied_disk_that_has_the_longest_log() {
    let mut rig = one_zone();
    let [writer, ..] = rig.cast();
    rig.lose(|_, _, message| matches!(message, ReplicaMessage::Append { .. }));
    rig.run(ms(300));
    let length = |node: usize| rig.hosts[node].disk.groups[&ZONE.into()].records.len();
    assert!((0..3).all(|node| node == writer || length(node) < length(writer)));
    rig.lose_nothing();
    rig.hosts[writer].disk.is_copy = true;
    (0..3).for_each(|node| rig.restart(node));
    assert_zone_waits(&mut rig, writer);
    stop_waiting(&mut rig, writer);
    rig.finish();
}

/// Bug disks-7.
#[test]
fn the_only_replica_stops_when_peers_report_its_rollback_however_late() {
    for is_late in [false, true] {
        let mut rig = Rig::new(Shape { replicas: 1, ..Shape::default() });
        let node = rig.nodes_that_are(Role::Writer)[0];
        let copy = rig.hosts[node].disk.clone();
        rig.run(ms(4000));
        rig.hosts[node].deaf = is_late;
        start_in_place(&mut rig, node, copy);
        if is_late {
            rig.run(ms(3000));
            assert!(core(&rig, node).logs().all(|log| log.is_leader));
            rig.hosts[node].deaf = false;
        }
        assert_is_rolled_back(&mut rig, node);
    }
}

/// Bug disks-11. The node that knows has joined since the copy was made, shares no group, and answers slowly.
#[test]
fn a_start_asks_every_node_on_the_newest_map() {
    let mut rig = one_zone();
    let [restored, ..] = rig.cast();
    let copy = rig.hosts[restored].disk.clone();
    let records = Vec::from_iter(rig.hosts.iter().map(|host| Trust::restore(&host.disk).record.heard));
    rig.add_node();
    rig.run(ms(5000));
    assert_eq!(core(&rig, 3).logs().count(), 0);
    (0..3).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(1000));
    for (host, heard) in rig.hosts.iter_mut().zip(records) {
        let mut trust = Trust::restore(&host.disk);
        trust.record.heard = heard;
        host.disk.apply(trust.transcribe());
    }
    rig.hosts[3].send_delay = ms(300);
    rig.hosts[restored].disk = copy;
    (0..3).for_each(|node| rig.restart(node));
    rig.until("it is doubted", ms(2000), |rig| {
        let log = core(rig, restored).logs().next().unwrap();
        assert!(log.is_doubted || !log.has_started, "it took part before every node had answered");
        log.is_doubted
    });
}

/// Bug disks-2.
#[test]
fn a_nearly_full_disk_stores_the_versions_that_it_hears() {
    let mut rig = one_zone();
    let [writer, _, full] = rig.cast();
    rig.hosts[full].node.as_mut().unwrap().set_cramped(rig.now, true);
    rig.run(ms(1000));
    let before = Trust::restore(&rig.hosts[writer].disk).version();
    rig.run(ms(3000));
    assert!(Trust::restore(&rig.hosts[full].disk).heard_of(id(writer)) > before);
}

/// Bug disks-2.
#[test]
fn versions_that_were_heard_while_the_disk_had_failed_are_stored_once_it_works() {
    let mut rig = one_zone();
    let [writer, _, failed] = rig.cast();
    rig.hosts[failed].disk_full = true;
    rig.run(ms(1000));
    let before = Trust::restore(&rig.hosts[writer].disk).version();
    rig.run(ms(3000));
    rig.hosts[writer].crash();
    rig.run(ms(100));
    let earlier = rig.hosts[failed].node.take().unwrap();
    rig.hosts[failed].disk_full = false;
    rig.restart(failed);
    rig.hosts[failed].node.as_mut().unwrap().inherit(&earlier);
    rig.run(ms(500));
    assert!(Trust::restore(&rig.hosts[failed].disk).heard_of(id(writer)) > before);
}

/// Bug leads-2.
#[test]
fn a_disk_from_before_a_restart_cannot_be_adopted() {
    let mut rig = one_zone();
    let [empty, restored, _] = rig.cast();
    stop(&mut rig, restored);
    let copy = rig.hosts[restored].disk.clone();
    rig.restart(restored);
    rig.run(ms(3000));
    start_in_place(&mut rig, empty, Recovered::default());
    for start in [start_in_place, start_adopted] {
        start(&mut rig, restored, copy.clone());
        assert_is_rolled_back(&mut rig, restored);
    }
}

/// Makes every version on a stopped node's disk one that release 0.3 could have stored.
fn as_of_the_last_release(disk: &mut Recovered) {
    let mut trust = Trust::restore(disk);
    trust.heard_whole.clear();
    let record = &mut trust.record;
    record.versions.iter_mut().chain(record.heard.values_mut()).for_each(|it| it.count &= 0xffff);
    disk.apply(trust.transcribe());
}

/// Bug marks-4.
#[test]
fn a_disk_from_before_the_upgrade_cannot_be_adopted() {
    let mut rig = one_zone();
    let [empty, restored, _] = rig.cast();
    for host in &mut rig.hosts {
        host.crash();
        as_of_the_last_release(&mut host.disk);
    }
    rig.run(ms(100));
    let copy = rig.hosts[restored].disk.clone();
    (0..3).for_each(|node| rig.restart(node));
    rig.run(ms(3000));
    start_in_place(&mut rig, empty, Recovered::default());
    start_adopted(&mut rig, restored, copy);
    assert_is_rolled_back(&mut rig, restored);
}

/// Bug stores-6. Release 0.3 does not mark a stand-in's versions.
#[test]
fn a_former_folder_can_be_adopted_after_a_replacement_that_ran_the_last_release() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let [empty, restored, _] = rig.cast();
    let mut former = rig.hosts[restored].disk.clone();
    [empty, restored].into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    rig.run(ms(5000));
    for host in &mut rig.hosts {
        host.crash();
        as_of_the_last_release(&mut host.disk);
    }
    rig.run(ms(100));
    (0..5).for_each(|node| rig.restart(node));
    as_of_the_last_release(&mut former);
    start_adopted(&mut rig, restored, former);
    // The former folder is doubted in the shards in which its replacement has caught up, and all others have restarted.
    rig.write_off(&[empty, restored]);
    rig.finish();
}

/// Bug replication-1046. The node has since run on an empty folder, on a copy, or on an adopted copy.
#[test]
fn a_folder_whose_successor_has_caught_up_cannot_be_adopted() {
    let successors: [fn(&mut Rig, usize, Recovered); 3] = [
        |rig, node, _| start_in_place(rig, node, Recovered::default()),
        |rig, node, copy| start_in_place(rig, node, Recovered { is_copy: true, ..copy }),
        start_adopted,
    ];
    for (start_successor, moves) in successors.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = one_zone();
        let [empty, restored, behind] = rig.cast();
        stop(&mut rig, restored);
        let former = rig.hosts[restored].disk.clone();
        if moves {
            rig.hosts[restored].config.address = "elsewhere:7400".into();
        }
        start_successor(&mut rig, restored, former.clone());
        rig.until("it has caught up", ms(10_000), Rig::is_ready);
        rig.run(ms(3000));
        rig.hosts[behind].deaf = true;
        commit_more(&mut rig);
        start_in_place(&mut rig, empty, Recovered::default());
        start_adopted(&mut rig, restored, former);
        rig.hosts[behind].deaf = false;
        assert_is_rolled_back(&mut rig, restored);
    }
}

/// Bug replication-1046. The replacement takes part in other zones, so its versions are the greatest that peers have heard.
#[test]
fn an_old_copy_cannot_be_adopted_after_a_replacement_that_has_not_caught_up() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let [empty, restored, _] = rig.cast();
    let copy = rig.hosts[restored].disk.clone();
    rig.run(ms(3000));
    let latest = rig.hosts[restored].disk.clone();
    [empty, restored].into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    rig.run(ms(5000));

    (0..5).for_each(|node| rig.restart(node));
    start_adopted(&mut rig, restored, copy);
    let cause = assert_zone_waits(&mut rig, restored);
    assert_eq!(cause.nodes_to_write_off(), None, "the adoption is accepted: {cause:?}");
    start_adopted(&mut rig, restored, latest);
    rig.write_off(&[empty, restored]);
    rig.finish();
}

/// Bug replication-1046. The replacement has caught up in the zone, and waits in others, which need the former folder.
#[test]
fn a_former_folder_is_adopted_only_for_the_shards_in_which_its_replacement_has_not_caught_up() {
    let mut rig = Rig::new(Shape { nodes: 5, columns: 10, ..Shape::default() });
    let cast @ [lost, restored, behind] = rig.cast();
    let other = (0..5).find(|node| !cast.contains(node)).unwrap();
    let former = rig.hosts[restored].disk.clone();
    [restored, other].into_iter().for_each(|node| start_in_place(&mut rig, node, Recovered::default()));
    rig.until("it has caught up in the zone", ms(10_000), |rig| rig.role(restored) == Some(Role::Follower));
    rig.run(ms(4000));
    assert!(core(&rig, restored).logs().any(|log| log.is_doubted));
    rig.hosts[behind].crash();
    rig.run(ms(2000));
    let latest = rig.hosts[lost].disk.clone();
    start_in_place(&mut rig, lost, Recovered::default());
    start_adopted(&mut rig, restored, former);
    rig.restart(behind);
    assert_is_rolled_back(&mut rig, restored);
    start_adopted(&mut rig, lost, latest);
    rig.run(ms(3000));
    [restored, other].into_iter().for_each(|node| stop_waiting(&mut rig, node));
    rig.finish();
}

/// What is open of bug replication-1046. No disk that is left differs from one on which nothing followed the copy.
#[test]
#[should_panic(expected = "the zone has gone on")]
fn a_copy_cannot_be_adopted_although_no_peer_has_heard_of_a_later_state() {
    let (mut rig, [(restored, copy, _), (empty, ..)]) = with_copies_that_are_as_old_as_the_third();
    start_in_place(&mut rig, empty, Recovered::default());
    start_adopted(&mut rig, restored, copy);
    for _ in 0..8000 {
        rig.run(ms(1));
        assert!(core(&rig, restored).logs().all(|log| !log.is_sound), "the zone has gone on");
    }
}

/// The copy still says not to wait for a node that has since come back, and committed calls with this one alone.
#[test]
fn a_disk_that_has_gone_back_does_not_revive_an_override() {
    let mut rig = one_zone();
    let [restored, behind, named] = rig.cast();
    rig.hosts[named].crash();
    rig.run(ms(1000));
    stop_waiting(&mut rig, named);
    rig.run(ms(100));
    let copy = rig.hosts[restored].disk.clone();
    rig.restart(named);
    rig.until("it is back", ms(5000), Rig::is_ready);
    rig.hosts[behind].deaf = true;
    rig.run(ms(1500));
    [restored, named].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    // No version shows the rollback.
    let (mut copy, mut trust) = (copy.clone(), Trust::restore(&copy));
    trust.record.versions = Trust::restore(&rig.hosts[restored].disk).record.versions;
    copy.apply(trust.transcribe());
    start_in_place(&mut rig, restored, copy);
    rig.run(ms(5000));
    assert_eq!(rig.role(restored), Some(Role::Starting));
    rig.restart(named);
    rig.finish();
}

/// Bug x-revived-word. The named node was running, and the word was only about the disk that it had lost.
#[test]
fn a_disk_that_has_gone_back_does_not_revive_the_naming_of_a_running_node() {
    let mut rig = one_zone();
    let [restored, behind, named] = [0, 1, 2];
    rig.hosts[named].disk = Recovered::default();
    [restored, named].into_iter().for_each(|node| rig.restart(node));
    rig.write_off(&[named]);
    rig.run(ms(3));
    let mut copy = rig.hosts[restored].disk.clone();
    rig.until("it has caught up", ms(10_000), Rig::is_ready);
    rig.hosts[behind].deaf = true;
    commit_more(&mut rig);
    [restored, named].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    rig.hosts[behind].deaf = false;
    // No version shows the rollback.
    let mut trust = Trust::restore(&copy);
    trust.record.versions = Trust::restore(&rig.hosts[restored].disk).record.versions;
    copy.apply(trust.transcribe());
    start_in_place(&mut rig, restored, copy);
    rig.run(ms(5000));
    rig.restart(named);
    rig.finish();
}

#[test]
fn nodes_restart_in_turn_once_a_voter_that_is_away_has_been_named() {
    let mut rig = one_zone();
    let [writer, follower, away] = rig.cast();
    rig.hosts[away].crash();
    rig.run(ms(4000));
    stop_waiting(&mut rig, away);
    for node in [writer, writer, follower, writer] {
        stop(&mut rig, node);
        rig.restart(node);
        commit_more(&mut rig);
    }
    rig.restart(away);
    rig.finish();
}

/// Bug x-witnessed-clone. The start may be that of a clone, of which the voter that is away must learn.
#[test]
fn a_restart_waits_for_a_voter_that_is_away_and_not_yet_demoted() {
    let mut rig = one_zone();
    let [stopped, _, away] = rig.cast();
    rig.hosts[away].crash();
    rig.run(ms(4000));
    rig.restart(stopped);
    rig.run(ms(5000));
    assert_eq!(rig.role(stopped), Some(Role::Starting));
    rig.restart(away);
    rig.finish();
}

/// Bug replication-2790. The nodes are shut down one by one, and the last one's disk is lost.
#[test]
#[should_panic(expected = "all are ready")]
fn a_shard_outlives_one_disk_after_a_slow_shutdown() {
    let mut rig = one_zone();
    for node in 0..3 {
        stop(&mut rig, node);
        rig.run(ms(4000));
    }
    rig.hosts[2].disk = Recovered::default();
    (0..3).for_each(|node| rig.restart(node));
    rig.finish();
}
