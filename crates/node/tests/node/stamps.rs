//! Logical timestamps order the transactions of different nodes, whatever the wall clocks say.

use crate::doubts::start_in_place;
use crate::old_disks::commit_more;
use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use zonedb_format::Message;
use zonedb_format::map::Group;
use zonedb_format::operator::{NodeReport, Order, Response, Role, StallCause};
use zonedb_format::replication::Reading;
use zonedb_format::request::{Ask, Call, Request};
use zonedb_model::*;
use zonedb_node::Recovered;
use zonedb_node::load::LoadControl;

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

/// The call by which a new player joins in its home, which is this zone.
fn join_in(rig: &Rig, zone: ShardId) -> Request {
    let grid = Grid { columns: ZONES, rows: 1, zone_mm: 64_000 };
    let caller = (rig.now.0..).map(Key).find(|key| grid.home(*key) == zone).unwrap();
    let call = Call {
        id: CallId { caller, session: SessionId(1), number: 1 },
        row: RowId::new(TableId(0), caller),
        name: "join".into(),
        args: Cells::numbered([Value::Point(Point { x: 64_000 * i32::from(zone.0) + 1000, y: 1000 })]),
        after: None,
        arrival: None,
        settled_below: 1,
        born: Timestamp(1_800_000_000_000_000 + rig.now.0),
        searched: None,
        game_version: 1,
        claims: None,
    };
    Request { ticket: 1, shard: zone, awaiting: None, ask: Ask::Call(call) }
}

/// Makes that call, and returns its stamp.
fn write_in(rig: &mut Rig, zone: ShardId) -> Stamp {
    let request = join_in(rig, zone);
    let before = rig.auditor.last_stamp(zone);
    rig.until("the zone writes", ms(5000), |rig| {
        (0..rig.hosts.len()).for_each(|node| _ = rig.ask(node, Message::Request(request.clone())));
        rig.auditor.last_stamp(zone) > before
    });
    rig.auditor.last_stamp(zone)
}

/// A cluster whose players have gone, and whose nodes last started with their clocks this far ahead.
fn idle(shape: Shape, clock_error_ms: u64) -> Rig {
    let mut rig = Rig::new(Shape { columns: ZONES, ..shape });
    rig.players.active = false;
    rig.run(ms(1000));
    restart_all(&mut rig, clock_error_ms);
    rig.run(ms(3000));
    rig
}

fn restart_all(rig: &mut Rig, clock_error_ms: u64) {
    rig.hosts.iter_mut().for_each(|host| host.clock_error = ms(clock_error_ms));
    (0..rig.hosts.len()).for_each(|node| rig.restart(node));
    rig.accept_time();
}

#[test]
fn after_a_restart_no_zone_stamps_below_what_another_has_logged_that_has_no_writer_yet() {
    let mut rig = idle(Shape::default(), 60_000);
    let expulsion = write_in(&mut rig, ZONE);
    rig.lose(|_, _, _| true);
    restart_all(&mut rig, 0);
    let line = write_in(&mut rig, ShardId(1));
    assert!(line > expulsion, "a later transaction has an earlier stamp: {line:?} after {expulsion:?}");
}

/// The paused node's clock is then only as good as its peers' packets, which are slow, so it must not backdate the line.
#[test]
fn a_node_that_wakes_in_long_rounds_stamps_no_call_below_one_that_was_answered_before() {
    let mut rig = idle(Shape { replicas: 1, ..Shape::default() }, 0);
    let [expeller, sleeper] = [ZONE, ShardId(1)].map(|zone| holder(&mut rig, zone));
    rig.hosts[sleeper].load = Some(LoadControl::new(ms(16)));
    rig.run(ms(1000));
    (0..3).filter(|host| *host != sleeper).for_each(|host| rig.hosts[host].send_delay = ms(20));
    let (paused_at, before) = (rig.now, rig.auditor.last_stamp(ShardId(1)));
    rig.hosts[sleeper].paused = true;
    rig.run(ms(100));

    rig.received.clear();
    let expulsion = Message::Request(join_in(&rig, ZONE));
    rig.hosts[expeller].inbox.push((GATEWAY, expulsion));
    rig.until("it is answered", ms(10), |rig| rig.received.iter().any(|it| matches!(it, Message::Reply(_))));
    (rig.hosts[sleeper].paused, rig.hosts[sleeper].stood_still) = (false, rig.now - paused_at);
    let line = Message::Request(join_in(&rig, ShardId(1)));
    rig.hosts[sleeper].inbox.push((GATEWAY, line));
    rig.run(ms(500));
    let [expulsion, line] = [ZONE, ShardId(1)].map(|zone| rig.auditor.last_stamp(zone));
    assert!(line > before, "the line has not been written");
    assert!(line > expulsion, "a later transaction has an earlier stamp: {line:?} after {expulsion:?}");
}

/// Three nodes with one zone each, whose logical clock is a minute ahead of their wall clocks.
fn unreplicated() -> Rig {
    let mut rig = idle(Shape { replicas: 1, ..Shape::default() }, 60_000);
    rig.hosts.iter_mut().for_each(|host| host.clock_error = ms(0));
    rig.accept_time();
    // By then each has stored that time.
    rig.run(ms(1500));
    rig
}

fn holder(rig: &mut Rig, group: impl Into<Group>) -> usize {
    let map = rig.hosts.iter().find_map(|host| host.node.as_ref()?.map()).unwrap();
    map.placement_of(group.into()).unwrap().writer.0 as usize
}

/// A zone that is not on the directory's node, and its node.
fn outlying_zone(rig: &mut Rig, nth: usize) -> (ShardId, usize) {
    let directory = holder(rig, Group::Directory);
    let zones = (0..ZONES).map(|zone| (ShardId(zone), holder(rig, ShardId(zone))));
    zones.filter(|(_, node)| *node != directory).nth(nth).unwrap()
}

fn timelines(rig: &Rig) -> Vec<Option<TimelineId>> {
    rig.hosts.iter().filter_map(|host| Some(host.node.as_ref()?.timeline())).collect()
}

fn report(rig: &mut Rig, node: usize) -> NodeReport {
    let Response::Report(report) = rig.order(node, Order::Status) else { panic!("it gave no report") };
    *report
}

fn assert_waits_for_the_clock(rig: &mut Rig, node: usize, zone: ShardId) {
    rig.run(ms(6000));
    let replica = rig.replica(node, zone).unwrap();
    assert_ne!(replica.role, Role::Writer);
    assert_eq!(replica.stall.map(|stall| stall.cause), Some(StallCause::NoLogicalClock));
    assert!(report(rig, node).lacks_clock);
}

/// Bug season-11.
#[test]
fn zones_that_wait_after_a_weekend_name_the_cause_and_the_command() {
    let mut rig = Rig::new(Shape::default());
    for node in 0..3 {
        rig.hosts[node].clock_error = ms(62 * 3_600_000);
        rig.restart(node);
    }
    rig.run(ms(8000));
    let replicas = (0..3).flat_map(|node| rig.replicas(node));
    let causes = Vec::from_iter(replicas.filter_map(|it| Some(it.stall?.to_string())));
    assert_eq!(causes.len(), 3, "{causes:?}");
    assert!(
        causes.iter().all(|it| it.contains("over a day") && it.contains("`zonedb accept-time`")),
        "{causes:?}"
    );
    rig.accept_time();
    rig.finish();
}

/// Bug queries-150.
#[test]
fn a_zone_that_restarts_cut_off_with_a_slow_clock_stamps_no_lower_than_the_others() {
    let mut rig = unreplicated();
    let ((zone, node), (other, _)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    let (expulsion, before) = (write_in(&mut rig, other), timelines(&rig));
    (rig.hosts[node].deaf, rig.hosts[node].mute) = (true, true);
    rig.restart(node);
    assert_waits_for_the_clock(&mut rig, node, zone);

    (rig.hosts[node].deaf, rig.hosts[node].mute) = (false, false);
    let line = write_in(&mut rig, zone);
    assert!(line > expulsion, "a later transaction has an earlier stamp: {line:?} after {expulsion:?}");
    assert_eq!(timelines(&rig), before);
}

#[test]
fn the_directory_starts_no_second_clock_while_a_node_that_it_cannot_reach_may_have_one() {
    let mut rig = unreplicated();
    let ((zone, node), (other, survivor)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    let (directory, before) = (holder(&mut rig, Group::Directory), timelines(&rig));
    (rig.hosts[survivor].deaf, rig.hosts[survivor].mute) = (true, true);
    [directory, node].into_iter().for_each(|node| rig.restart(node));
    assert_waits_for_the_clock(&mut rig, node, zone);
    assert_eq!(*report(&mut rig, directory).roll_call, [NodeId(survivor as u32)]);

    (rig.hosts[survivor].deaf, rig.hosts[survivor].mute) = (false, false);
    assert!(write_in(&mut rig, other) < write_in(&mut rig, zone));
    assert_eq!(timelines(&rig), before);
}

/// The exception to L3 does not apply while any node that it can reach has the clock.
#[test]
fn a_node_that_restarts_while_the_directory_is_down_gets_the_clock_from_any_other() {
    let mut rig = unreplicated();
    let ((zone, node), directory) = (outlying_zone(&mut rig, 0), holder(&mut rig, Group::Directory));
    rig.hosts[directory].paused = true;
    rig.restart(node);
    rig.until("the zone has a writer", ms(5000), |rig| {
        rig.replica(node, zone).is_some_and(|it| it.role == Role::Writer)
    });
}

#[test]
fn after_all_have_restarted_every_zone_waits_for_a_majority_of_each_or_for_the_operator() {
    let mut rig = unreplicated();
    let ((zone, node), (other, absent)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    let (directory, before) = (holder(&mut rig, Group::Directory), timelines(&rig));
    let expulsion = write_in(&mut rig, other);
    (rig.hosts[absent].deaf, rig.hosts[absent].mute) = (true, true);
    restart_all(&mut rig, 0);
    assert_waits_for_the_clock(&mut rig, node, zone);

    rig.order(directory, Order::Override { without: vec![NodeId(absent as u32)] });
    write_in(&mut rig, zone);
    (rig.hosts[absent].deaf, rig.hosts[absent].mute) = (false, false);
    rig.until("all are back", ms(5000), Rig::is_ready);
    assert!(write_in(&mut rig, zone) > expulsion);
    let after = timelines(&rig);
    assert!(after[0].is_some() && after != before && after.iter().all(|it| *it == after[0]), "{after:?}");
}

/// A node has the last transaction of a quiet world, and is away when the others restart with their wall clocks behind by `lag`.
fn assert_order_after_a_restart_without_a_node(lag: u64) {
    let mut rig = unreplicated();
    let ((zone, _), (other, absent)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    rig.run(ms(30_000));
    let expulsion = write_in(&mut rig, other);
    rig.hosts[absent].crash();
    for node in rig.running() {
        rig.hosts[node].clock_lag = ms(lag);
        rig.restart(node);
    }
    rig.run(ms(500));
    crate::old_disks::stop_waiting(&mut rig, absent);
    let line = write_in(&mut rig, zone);
    assert!(line > expulsion, "a later transaction has an earlier stamp: {line:?} after {expulsion:?}");
}

/// Bug k-clock-order.
#[test]
fn a_new_clock_keeps_the_lead_that_the_old_one_had_over_the_wall_clocks() {
    assert_order_after_a_restart_without_a_node(0);
}

/// What is left of bug k-clock-order.
#[test]
#[should_panic(expected = "a later transaction has an earlier stamp")]
fn a_new_clock_is_not_behind_the_old_one_if_the_wall_clocks_come_back_late() {
    assert_order_after_a_restart_without_a_node(4000);
}

#[test]
fn a_late_packet_brings_no_earlier_timeline_back() {
    let mut rig = unreplicated();
    let ((zone, node), directory) = (outlying_zone(&mut rig, 0), holder(&mut rig, Group::Directory));
    let (stamp, before) = (Stamp(write_in(&mut rig, zone).0 + 5_000_000), timelines(&rig));
    rig.deliver_reading(directory, node, Reading { timeline: TimelineId(before[0].unwrap().0 - 1), stamp });
    rig.run(ms(500));
    assert_eq!(timelines(&rig), before);
    assert!(write_in(&mut rig, zone) < stamp);
}

#[test]
fn two_running_clocks_become_one_if_the_operator_gave_up_a_node_that_had_one() {
    let mut rig = unreplicated();
    let ((zone, _), (_, survivor)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    let directory = holder(&mut rig, Group::Directory);
    (rig.hosts[survivor].deaf, rig.hosts[survivor].mute) = (true, true);
    (0..rig.hosts.len()).filter(|node| *node != survivor).for_each(|node| rig.restart(node));
    rig.run(ms(6000));
    rig.order(directory, Order::Override { without: vec![NodeId(survivor as u32)] });
    write_in(&mut rig, zone);
    let apart = timelines(&rig);
    assert_ne!(apart[directory], apart[survivor]);

    (rig.hosts[survivor].deaf, rig.hosts[survivor].mute) = (false, false);
    rig.run(ms(2000));
    assert_eq!(timelines(&rig), vec![apart[directory].max(apart[survivor]); apart.len()]);
}

#[test]
fn a_new_clock_begins_above_the_logs_of_every_node() {
    let mut rig = unreplicated();
    let ((zone, _), (other, _)) = (outlying_zone(&mut rig, 0), outlying_zone(&mut rig, 1));
    let expulsion = write_in(&mut rig, other);
    restart_all(&mut rig, 0);
    assert!(write_in(&mut rig, zone) > expulsion);
}

fn isolate(rig: &mut Rig, node: usize, is_isolated: bool) {
    (rig.hosts[node].deaf, rig.hosts[node].mute) = (is_isolated, is_isolated);
}

/// Five machines with three replicas, and the two of them that have no replica of the directory.
fn wide() -> (Rig, [usize; 2]) {
    let mut rig = idle(Shape { nodes: 5, ..Shape::default() }, 0);
    let is_outlying = |node: &usize| rig.replicas(*node).iter().all(|it| it.group != Group::Directory);
    let outlying = Vec::from_iter((0..5).filter(is_outlying));
    (rig, outlying.try_into().unwrap())
}

#[test]
fn after_a_power_cut_the_zones_that_have_all_their_replicas_go_on() {
    let (mut rig, [dead, _]) = wide();
    assert!(!rig.replicas(dead).is_empty());
    let spared = (0..ZONES).map(ShardId).find(|zone| rig.replica(dead, *zone).is_none()).unwrap();
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..5).filter(|node| *node != dead).for_each(|node| rig.restart(node));
    let line = write_in(&mut rig, spared);
    rig.restart(dead);
    assert!((0..ZONES).all(|zone| write_in(&mut rig, ShardId(zone)) > line));
}

/// The emptied disk and the silent one may be the only two that had the zone's last stamps.
#[test]
fn an_emptied_disk_does_not_outvote_a_silent_node() {
    let (mut rig, [dead, emptied]) = wide();
    assert!(
        (0..ZONES).any(|zone| [dead, emptied].iter().all(|node| rig.replica(*node, ShardId(zone)).is_some()))
    );
    rig.hosts.iter_mut().for_each(|host| host.crash());
    rig.hosts[emptied].disk = Recovered::default();
    (0..5).filter(|node| *node != dead).for_each(|node| rig.restart(node));
    rig.run(ms(6000));
    let awaited = Vec::from_iter(rig.running().into_iter().flat_map(|node| report(&mut rig, node).roll_call));
    assert_eq!((timelines(&rig), awaited), (vec![None; 4], vec![NodeId(dead as u32)]));
}

/// Five replicas, of which nodes 3 and 4 are cut off and keep their clock while the others start a new one.
fn with_two_clocks() -> (Rig, TimelineId) {
    let mut rig = Rig::new(Shape { nodes: 5, replicas: 5, columns: 1, ..Shape::default() });
    (3..5).for_each(|node| isolate(&mut rig, node, true));
    rig.run(ms(6000));
    (0..3).for_each(|node| rig.hosts[node].crash());
    rig.run(ms(100));
    (0..3).for_each(|node| rig.restart(node));
    commit_more(&mut rig);
    let [Some(new), .., Some(old)] = timelines(&rig)[..] else { panic!("a node lacks a clock") };
    assert!(new > old);
    (rig, new)
}

#[test]
fn nodes_that_have_missed_a_roll_call_take_the_new_clock() {
    let (mut rig, new) = with_two_clocks();
    (3..5).for_each(|node| isolate(&mut rig, node, false));
    rig.run(ms(1000));
    assert_eq!(timelines(&rig), [Some(new); 5]);
    rig.finish();
}

#[test]
fn a_node_that_has_answered_a_roll_call_takes_no_earlier_clock_after_its_restart() {
    let (mut rig, _) = with_two_clocks();
    (0..2).for_each(|node| isolate(&mut rig, node, true));
    rig.hosts[2].crash();
    rig.run(ms(100));
    (3..5).for_each(|node| isolate(&mut rig, node, false));
    rig.restart(2);
    rig.run(ms(1000));
    assert_eq!(timelines(&rig)[2..], [None; 3]);
    (0..2).for_each(|node| isolate(&mut rig, node, false));
    rig.finish();
}

#[test]
fn one_that_has_lost_its_disk_hears_of_the_new_clock_before_it_takes_part() {
    let (mut rig, new) = with_two_clocks();
    (0..2).for_each(|node| isolate(&mut rig, node, true));
    (3..5).for_each(|node| isolate(&mut rig, node, false));
    start_in_place(&mut rig, 2, Recovered::default());
    rig.hosts.iter_mut().for_each(|host| host.inbox.clear());
    rig.run(ms(3000));
    assert_eq!(rig.role(2), Some(Role::Starting));
    (0..2).for_each(|node| isolate(&mut rig, node, false));
    rig.run(ms(1000));
    assert_eq!(timelines(&rig), [Some(new); 5]);
    rig.finish();
}

/// The writer has run calls by the old clock that only it has, and learns of the new one from an acknowledgement.
#[test]
fn a_writer_that_hears_of_a_later_timeline_stands_down_and_a_new_clock_starts() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let ([writer, follower, _], old) = (rig.cast(), timelines(&rig)[0].unwrap());
    rig.deliver_reading(follower, writer, Reading { timeline: TimelineId(old.0 + 1), stamp: Stamp(0) });
    rig.run(ms(2));
    assert_ne!(rig.role(writer), Some(Role::Writer));
    commit_more(&mut rig);
    assert!(timelines(&rig).iter().all(|it| *it > Some(TimelineId(old.0 + 1))));
    rig.finish();
}

#[test]
fn a_hung_disk_holds_a_roll_call_up_only_for_a_while() {
    let mut rig = Rig::new(Shape { nodes: 5, replicas: 5, columns: 1, ..Shape::default() });
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..5).for_each(|node| rig.restart(node));
    rig.until("they have started", ms(1000), |rig| rig.nodes_that_are(Role::Starting).is_empty());
    assert_eq!(timelines(&rig), [None; 5]);
    rig.hosts[4].sync_time = ms(60_000);
    commit_more(&mut rig);
}
