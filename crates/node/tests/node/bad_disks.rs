//! Disks that fail, fill up, hang or are slow.

use crate::fencing::core;
use crate::rig::{Rig, Shape, ZONE, ms};
use zonedb_format::map::Group;
use zonedb_format::operator::{Disk, Order, Response, Role};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;
use zonedb_node::Limits;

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
    rig.lose(move |from, _, replica_message| {
        from == failed && matches!(replica_message, ReplicaMessage::RecoveryResponse { .. })
    });
    rig.restart(restarted);
    rig.run(ms(1000));
    assert_eq!(rig.role(restarted), Some(Role::Starting));
    rig.lose_nothing();
    calls_go_on(&mut rig);
}

#[test]
fn a_node_whose_disk_has_hung_says_so_and_its_replicas_are_rebuilt() {
    let mut rig = Rig::new(Shape { nodes: 4, columns: 1, repair_after: ms(3000), ..Shape::default() });
    let [writer, hung, _] = rig.cast();
    rig.hosts[hung].sync_time = ms(3_600_000);
    rig.run(ms(6000));
    let Response::Report(report) = rig.order(hung, Order::Status) else { panic!("no report") };
    rig.until("they are rebuilt", ms(20_000), |rig| {
        let map = rig.hosts[writer].node.as_ref().unwrap().map().unwrap();
        map.groups().all(|(_, placement)| placement.nodes().all(|node| node != NodeId(hung as u32)))
    });
    assert_eq!(report.disk, Disk::Hung);
}

#[test]
fn a_quiet_writer_declines_calls_while_both_its_followers_are_nearly_full() {
    let mut rig = one_zone();
    let [writer, one, other] = rig.cast();
    rig.players.active = false;
    rig.run(ms(2000));
    let set_cramped = |rig: &mut Rig, is_cramped| {
        [one, other].map(|node| rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, is_cramped))
    };
    set_cramped(&mut rig, true);
    rig.run(ms(500));
    let before = rig.metrics(writer);
    rig.players.active = true;
    rig.run(ms(1000));
    assert!(
        rig.metrics(writer).transactions == before.transactions
            && rig.metrics(writer).declined > before.declined
    );
    set_cramped(&mut rig, false);
    rig.finish();
}

#[test]
fn a_busy_shard_on_slowish_disks_is_repaired() {
    let mut rig = Rig::new(Shape { nodes: 4, columns: 1, repair_after: ms(3000), ..Shape::default() });
    let [writer, dead, _] = rig.cast();
    rig.hosts.iter_mut().for_each(|host| host.sync_time = ms(150));
    rig.hosts[dead].crash();
    // An entry every millisecond, whatever has committed.
    for id in 0..30_000 {
        use zonedb_format::request::{Ask, Load, Request};
        let ask = Ask::Load(Load { id, rows: Vec::new() });
        rig.ask(
            writer,
            zonedb_format::Message::Request(Request { ticket: id, shard: ZONE, awaiting: None, ask }),
        );
        rig.run(ms(1));
    }
    assert_eq!(rig.nodes_that_are(Role::Follower).len(), 2);
}

#[test]
fn a_quiet_writer_declines_calls_while_both_its_followers_disks_have_hung() {
    for (quiet, hung) in (10_000..10_600).step_by(100).map(|quiet| (quiet, 2000)).chain([(10_000, 10_000)]) {
        let mut rig = one_zone();
        let [writer, one, other] = rig.cast();
        rig.players.active = false;
        rig.run(ms(quiet));
        [one, other].into_iter().for_each(|node| rig.hosts[node].sync_time = ms(3_600_000));
        rig.run(ms(hung));
        let before = rig.metrics(writer).transactions;
        rig.players.active = true;
        rig.run(ms(1000));
        assert!(rig.metrics(writer).transactions == before, "a call was taken");
    }
}

/// Bug disks-4.
#[test]
fn a_quiet_writer_declines_calls_while_its_only_live_follower_waits_to_start() {
    let mut rig = one_zone();
    let [writer, away, restarted] = rig.cast();
    rig.hosts[away].crash();
    rig.players.active = false;
    rig.run(ms(4000));
    rig.restart(restarted);
    assert_declines_after_two_seconds(&mut rig, writer);
    rig.restart(away);
    rig.finish();
}

/// Bug disks-4.
#[test]
fn a_quiet_writer_declines_calls_while_its_only_live_follower_fetches_a_snapshot() {
    let mut rig = Rig::new(Shape { columns: 1, retention: ms(500), ..Shape::default() });
    let [writer, away, behind] = rig.cast();
    rig.hosts[behind].deaf = true;
    rig.run(ms(8000));
    rig.players.active = false;
    rig.lose(|_, _, message| matches!(message, ReplicaMessage::Piece(_)));
    rig.hosts[behind].deaf = false;
    rig.run(ms(4000));
    rig.hosts[away].crash();
    assert_declines_after_two_seconds(&mut rig, writer);
    rig.lose_nothing();
    calls_go_on(&mut rig);
}

#[track_caller]
fn assert_declines_after_two_seconds(rig: &mut Rig, writer: usize) {
    rig.run(ms(2000));
    let end = |rig: &Rig| core(rig, writer).logs().find(|log| log.group == ZONE.into()).unwrap().end();
    let before = end(rig);
    rig.players.active = true;
    rig.run(ms(1000));
    assert!(end(rig) == before, "a call was taken");
}

/// Bug disks-5.
#[test]
fn nearly_full_disks_drop_expired_logs_that_are_too_small_to_be_worth_a_checkpoint() {
    let limits = Limits { checkpoint_bytes: 1 << 30, ..Limits::default() };
    let shape = Shape { retention: ms(500), ..Shape::default() };
    let mut rig = Rig::within(shape, zonedb_script::driftmere().into(), limits);
    rig.run(ms(3000));
    (0..3).for_each(|node| rig.hosts[node].node.as_mut().unwrap().set_cramped(rig.now, true));
    let before = rig.total(|metrics| metrics.log_bytes);
    rig.until("the logs are trimmed", ms(20_000), |rig| rig.total(|metrics| metrics.log_bytes) < before / 10);
}

/// Bug disks-6.
#[test]
fn a_replica_is_rebuilt_elsewhere_if_its_snapshot_does_not_fit() {
    let shape =
        Shape { nodes: 4, columns: 1, retention: ms(500), repair_after: ms(3000), ..Shape::default() };
    let mut rig = Rig::new(shape);
    rig.run(ms(6000));
    let [_, small, _] = rig.cast();
    rig.hosts[small].disk = Default::default();
    rig.restart(small);
    rig.hosts[small].node.as_mut().unwrap().set_room(100, 100);
    rig.run(ms(1000));
    rig.until("it is rebuilt", ms(20_000), |rig| rig.nodes_that_are(Role::Follower).len() == 2);
    assert_eq!(rig.metrics(small).snapshots_installed, 0);
}

/// Bug disks-8.
#[test]
fn a_restart_does_not_wait_for_a_node_whose_disk_has_hung() {
    let mut rig = one_zone();
    let [_, hung, restarted] = rig.cast();
    rig.hosts[hung].sync_time = ms(3_600_000);
    rig.run(ms(2000));
    rig.restart(restarted);
    calls_go_on(&mut rig);
}

/// Bug disks-8.
#[test]
fn a_node_that_is_heard_but_hears_nothing_stays_named() {
    let mut rig = one_zone();
    let [_, deaf, restarted] = rig.cast();
    rig.hosts[deaf].deaf = true;
    rig.run(ms(2000));
    crate::old_disks::stop_waiting(&mut rig, deaf);
    rig.run(ms(2000));
    rig.restart(restarted);
    calls_go_on(&mut rig);
}

fn fail_writes_briefly(rig: &mut Rig, node: usize) {
    rig.hosts[node].disk_full = true;
    rig.until("its core has stopped", ms(5000), |rig| core(rig, node).has_stopped());
    rig.hosts[node].disk_full = false;
}

/// Bug leads-9.
#[test]
fn a_moment_of_failed_writes_does_not_make_a_node_wait_for_one_that_is_away() {
    let mut rig = one_zone();
    let [writer, follower, away] = rig.cast();
    rig.hosts[away].crash();
    for failed in [writer, follower, follower] {
        fail_writes_briefly(&mut rig, failed);
        calls_go_on(&mut rig);
    }
    rig.restart(away);
    rig.finish();
}

/// Bug gates-3.
#[test]
fn a_moment_of_failed_writes_on_both_remaining_nodes_does_not_stop_the_world() {
    let mut rig = one_zone();
    rig.hosts[2].crash();
    for is_full in [true, false] {
        (0..2).for_each(|node| rig.hosts[node].disk_full = is_full);
        rig.run(ms(4000));
    }
    calls_go_on(&mut rig);
}

#[test]
fn failed_writes_do_not_end_the_wait_of_a_restarted_node() {
    let mut rig = one_zone();
    let [_, restarted, away] = rig.cast();
    rig.hosts[away].crash();
    rig.restart(restarted);
    fail_writes_briefly(&mut rig, restarted);
    rig.run(ms(5000));
    assert_eq!(rig.role(restarted), Some(Role::Starting));
}

/// A later process may have committed calls with the voter that this one no longer waits for.
#[test]
fn failed_writes_do_not_let_a_process_outdo_a_later_one() {
    let mut rig = one_zone();
    let before = core(&rig, 0).incarnation();
    fail_writes_briefly(&mut rig, 0);
    rig.until("it is back", ms(5000), Rig::is_ready);
    assert_eq!(core(&rig, 0).incarnation(), before);
}

/// Bug leads-17.
#[test]
fn a_drain_ends_although_every_other_disk_is_slow() {
    for replicas in [1, 3] {
        let mut rig = Rig::new(Shape { nodes: replicas.into(), replicas, columns: 1, ..Shape::default() });
        let (old, new) = (rig.nodes_that_are(Role::Writer)[0], rig.add_node());
        rig.run(ms(5000));
        rig.lose(move |_, to, _| to == new);
        crate::promotions::drain(&mut rig, old);
        rig.until("the move is planned", ms(5000), |rig| rig.replicas(new).len() == 2);
        (0..=new).filter(|node| *node != old).for_each(|node| rig.hosts[node].sync_time = ms(600));
        rig.players.active = false;
        rig.run(ms(3000));
        rig.lose_nothing();
        rig.until("it is empty", ms(40_000), |rig| rig.replicas(old).is_empty());
    }
}

/// This shows promises-470, which is withdrawn: C3 cannot hold for a lost disk that had the only copy.
#[test]
#[should_panic(expected = "is not in this shard")]
fn a_call_outlives_the_disk_of_its_only_replica() {
    let mut rig = Rig::new(Shape { replicas: 1, columns: 1, ..Shape::default() });
    calls_go_on(&mut rig);
    let writer = rig.nodes_that_are(Role::Writer)[0];
    rig.hosts[writer].disk = Default::default();
    rig.restart(writer);
    rig.finish();
}

/// In an idle cluster, syncs begin to take 3 s: on the disks of the group's writer or followers, and `gap` later on the rest.
fn turn_every_disk_slow(group: Group, is_writer_first: bool, gap: u64) {
    let writer_of = |rig: &mut Rig| {
        (0..3).find(|node| rig.replicas(*node).iter().any(|it| it.group == group && it.role == Role::Writer))
    };
    let mut rig = one_zone();
    rig.players.active = false;
    rig.run(ms(3270));
    let writer = writer_of(&mut rig).expect("no writer beforehand");
    let first = (0..3).filter(|node| (*node == writer) == is_writer_first);
    first.for_each(|node| rig.hosts[node].sync_time = ms(3000));
    rig.run(ms(gap));
    rig.hosts.iter_mut().for_each(|host| host.sync_time = ms(3000));
    rig.run(ms(60_000));
    let has_writer = writer_of(&mut rig).is_some();
    rig.hosts.iter_mut().for_each(|host| host.sync_time = ms(1));
    rig.until("it recovers with its disks", ms(10_000), |rig| writer_of(rig).is_some());
    assert!(has_writer, "replication-2572: {group:?} has no writer after 60 s");
}

/// Bug replication-2572.
#[test]
fn the_directory_has_a_writer_after_all_disks_have_turned_slow() {
    (2..=10).for_each(|tenths| turn_every_disk_slow(Group::Directory, true, tenths * 100));
}

/// Bug replication-2572.
#[test]
fn a_shard_has_a_writer_after_all_disks_have_turned_slow() {
    (2..=10).for_each(|tenths| turn_every_disk_slow(ZONE.into(), true, tenths * 100));
}

#[test]
fn both_have_one_if_their_followers_disks_turned_slow_first() {
    [Group::Directory, ZONE.into()].into_iter().for_each(|group| turn_every_disk_slow(group, false, 1000));
}
