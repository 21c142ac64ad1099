//! Disks that fail, fill up, hang or are slow.

use crate::rig::{Rig, Shape, ZONE, ms};
use zonedb_format::map::Group;
use zonedb_format::operator::{Disk, Order, Response, Role};
use zonedb_format::replication::ReplicaMessage;
use zonedb_model::NodeId;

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
