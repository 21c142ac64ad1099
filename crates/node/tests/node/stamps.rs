//! Logical timestamps order the transactions of different nodes, whatever the wall clocks say.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use zonedb_model::operator::Role;
use zonedb_model::request::{Ask, Call, Request};
use zonedb_model::*;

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

/// A new player joins in its home, which is this zone. Returns the stamp of that.
fn write_in(rig: &mut Rig, zone: ShardId) -> Stamp {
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
    let request = Request { ticket: 1, shard: zone, awaiting: None, ask: Ask::Call(call) };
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

/// One node restarts with a slow clock, and cannot reach the others. A gateway that reaches both may tell it of the expulsion.
fn assert_a_zone_that_restarts_cut_off_stamps_no_lower(is_told: bool) {
    let mut rig = idle(Shape { replicas: 1, ..Shape::default() }, 60_000);
    let node = (0..3).find(|node| rig.replica(*node, ShardId(1)).is_some()).unwrap();
    assert!(rig.replica(node, ZONE).is_none());
    let expulsion = write_in(&mut rig, ZONE);
    (rig.hosts[node].deaf, rig.hosts[node].mute, rig.hosts[node].clock_error) = (true, true, ms(0));
    rig.restart(node);
    if is_told {
        rig.run(ms(500));
        rig.ask_as(GATEWAY, node, Message::LatestStamp(expulsion));
    }
    let line = write_in(&mut rig, ShardId(1));
    assert!(line > expulsion, "a later transaction has an earlier stamp: {line:?} after {expulsion:?}");
}

#[test]
fn a_zone_that_restarts_cut_off_stamps_no_lower_than_what_a_gateway_has_seen() {
    assert_a_zone_that_restarts_cut_off_stamps_no_lower(true);
}

/// What is left of queries-150. No gateway that has seen the expulsion has told the node yet.
#[test]
#[should_panic(expected = "a later transaction has an earlier stamp")]
fn a_zone_that_restarts_cut_off_with_a_slow_clock_stamps_no_lower_than_the_others() {
    assert_a_zone_that_restarts_cut_off_stamps_no_lower(false);
}
