//! Calls that are sent again (C5), and leases.

use crate::game::{MARKS, int, player};
use crate::world::{SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Decline, Presence};
use zonedb_model::{CallId, GatewayId, SessionId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

fn marks(world: &World, key: u64) -> i64 {
    int(&world.find(player(key)).unwrap().1, MARKS)
}

fn mark(world: &mut World, key: u64, session: u64) -> Call {
    let call = world.new_call(key, "mark", &[Value::Int(1)]);
    Call { id: CallId { session: SessionId(session), ..call.id }, ..call }
}

#[test]
fn a_call_gets_its_first_answer_after_a_failover_a_move_and_its_row_s_deletion() {
    let mut world = World::default();
    let key = world.join(A, A);
    let call = mark(&mut world, key, 1);
    let first = world.send(&call);
    world.fail_over(A);
    assert_eq!(world.send(&call), first);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!((world.send(&call), marks(&world, key)), (first.clone(), 1));
    world.call(key, "quit", &[]).unwrap();
    assert_eq!(world.send(&call), first);
}

#[test]
fn a_call_waits_for_the_one_before_it_and_never_runs_after_a_later_one() {
    let mut world = World::default();
    let key = world.join(A, A);
    let [lost, first, second] = [(); 3].map(|()| mark(&mut world, key, 1));
    let second = Call { after: Some(first.id.number), settled_below: second.id.number, ..second };
    assert_eq!(world.ask(A, Ask::Call(second.clone())), Err(Decline::Early));
    world.send(&first);
    world.send(&second);
    assert_eq!([world.send(&lost), world.send(&first)], [Answer::Unknown, Answer::Unknown]);
    assert_eq!(marks(&world, key), 2);
}

#[test]
fn a_forgotten_session_s_calls_do_not_run_again_but_its_new_ones_run() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(5), ..Limits::default() });
    let key = world.join(A, A);
    let calls: Vec<_> = (10..20).map(|session| mark(&mut world, key, session)).collect();
    calls.iter().for_each(|call| _ = world.send(call));
    world.keep_busy(A, 20);
    assert_eq!(world.send(&calls[0]), Answer::Unknown);
    calls.iter().for_each(|call| _ = world.send(call));
    let fresh = mark(&mut world, key, 10);
    world.send(&fresh);
    assert_eq!(marks(&world, key), 11);
}

#[test]
fn records_are_forgotten_although_no_writer_lasts_and_not_before_their_time() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(40), ..Limits::default() });
    let key = world.join(A, A);
    let calls: Vec<_> = (10..20).map(|session| mark(&mut world, key, session)).collect();
    let first = calls.iter().map(|call| world.send(call)).collect::<Vec<_>>().remove(0);
    for turn in 0..30 {
        assert!(turn > 7 || world.send(&calls[0]) == first, "forgotten after {} s", 5 * turn);
        world.keep_busy(A, 5);
        world.fail_over(A);
    }
    assert_eq!(world.send(&calls[0]), Answer::Unknown);
    calls.iter().for_each(|call| _ = world.send(call));
    assert_eq!(marks(&world, key), 10);
}

#[test]
fn the_clocks_of_successive_writers_that_differ_by_hours_make_no_record_older() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(40), ..Limits::default() });
    let key = world.join(A, A);
    let calls: Vec<_> = (10..20).map(|session| mark(&mut world, key, session)).collect();
    let first: Vec<_> = calls.iter().map(|call| world.send(call)).collect();
    for (session, hours) in (20..).zip([1, 5, 0, 9, 2, 30, 31, 32]) {
        world.fail_over(A);
        world.wall = calls[0].born + Duration::from_secs(3600 * hours + 5 * (session - 19));
        let call = mark(&mut world, key, session);
        assert!(matches!(world.send(&call), Answer::Done { .. }));
        world.keep_busy(A, 4);
    }
    assert_eq!(calls.iter().map(|call| world.send(call)).collect::<Vec<_>>(), first);
    assert_eq!(marks(&world, key), 18);
}

#[test]
fn sessions_born_in_the_future_cannot_shut_others_out() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(5), ..Limits::default() });
    let key = world.join(A, A);
    for session in 10..30 {
        let call = Call { born: world.wall + Duration::from_secs(86_400), ..mark(&mut world, key, session) };
        _ = world.ask(A, Ask::Call(call));
    }
    for session in 30..50 {
        world.keep_busy(A, 2);
        let call = mark(&mut world, key, session);
        assert!(matches!(world.send(&call), Answer::Done { .. }));
    }
}

#[test]
fn clocks_that_were_hours_ahead_for_a_while_shut_nobody_out_afterwards() {
    let mut world = World::default();
    let (key, true_time) = (key_at(A, 0), world.wall);
    world.wall = true_time + Duration::from_secs(3600);
    let rejected = mark(&mut world, key, 7);
    let first = world.send(&rejected);
    world.wall = true_time + Duration::from_secs(7200);
    _ = world.ask(A, Ask::Locate(player(key)));
    world.wall = true_time;
    assert_eq!(world.send(&rejected), first);
    world.join(A, A);
}

#[test]
fn a_call_whose_record_was_pruned_while_the_row_was_absent_does_not_run_on_the_key_s_next_row() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(5), ..Limits::default() });
    let key = key_at(A, 0);
    let rejected = mark(&mut world, key, 7);
    world.send(&rejected);
    for _ in 0..20 {
        world.wait(1);
        _ = world.ask(A, Ask::Locate(player(key)));
    }
    world.join(A, B);
    assert_eq!((world.send(&rejected), marks(&world, key)), (Answer::Unknown, 0));
}

fn presence(world: &mut World, key: u64, connection: u64, gateway: u64, online: bool) {
    let (row, gateway) = (player(key), GatewayId(gateway));
    world.pursue(
        row,
        Ask::Presence(Presence {
            row,
            session: SessionId(1),
            connection,
            gateway,
            online,
            game_version: 1,
            ..Presence::default()
        }),
    );
}

#[test]
fn a_call_that_overtakes_its_caller_s_arrival_runs_after_on_connect() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    let news = Presence {
        row,
        session,
        connection: 1,
        gateway,
        online: true,
        game_version: 1,
        ..Presence::default()
    };
    let call = Call { arrival: Some(news.clone().into()), ..mark(&mut world, key, 1) };
    assert_eq!((world.ask(A, Ask::Call(call.clone())), marks(&world, key)), (Err(Decline::Early), 1));
    let first = world.send(&call);
    presence(&mut world, key, 1, 1, true);
    assert_eq!(marks(&world, key), 2);

    presence(&mut world, key, 1, 1, false);
    world.wait(5);
    assert_eq!(
        (world.send(&call), marks(&world, key)),
        (first, 102),
        "a call that has run brings nobody back"
    );
    let back = Call { arrival: Some(Presence { connection: 2, ..news }.into()), ..mark(&mut world, key, 1) };
    assert_eq!((world.ask(A, Ask::Call(back)), marks(&world, key)), (Err(Decline::Early), 103));
}

#[test]
fn an_arrival_does_not_wait_for_a_newer_game_if_this_one_has_its_hook() {
    let mut world = World::default();
    let key = world.join(A, A);
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    world.pursue(
        row,
        Ask::Presence(Presence {
            row,
            session,
            connection: 1,
            gateway,
            online: true,
            game_version: 2,
            ..Presence::default()
        }),
    );
    assert_eq!(marks(&world, key), 1);
}

#[test]
fn a_lease_outlasts_a_resume_a_move_and_late_news_but_not_its_gateway() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    let key = world.join(A, A);
    presence(&mut world, key, 1, 1, true);
    world.wait(5);
    presence(&mut world, key, 2, 2, true);
    presence(&mut world, key, 1, 1, false);
    world.call(key, "move", &[middle(B)]).unwrap();
    world.wait(30);
    assert_eq!(marks(&world, key), 1);
    world.gateways.pop();
    world.wait(15);
    assert_eq!(marks(&world, key), 1, "its gateway and its edge may have served it for five more seconds");
    world.wait(4);
    assert_eq!(marks(&world, key), 101);
}

#[test]
fn a_closed_connection_disconnects_its_player_even_if_its_opening_is_reported_again() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    presence(&mut world, key, 1, 1, true);
    presence(&mut world, key, 1, 1, false);
    presence(&mut world, key, 1, 1, true);
    assert_eq!(marks(&world, key), 1);
    world.wait(2);
    let wall = world.wall;
    assert_eq!((marks(&world, key), world.zone(A).writer.next_deadline(wall)), (101, None));
}

#[test]
fn players_are_seen_off_though_the_clock_is_set_back() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    let (leaves, is_lost) = (world.join(A, A), world.join(A, A));
    presence(&mut world, leaves, 1, 1, true);
    presence(&mut world, is_lost, 1, 2, true);
    world.gateways.pop();
    world.wait(1);
    presence(&mut world, leaves, 1, 1, false);
    world.wall.0 -= 7_200_000_000;
    world.wait(5);
    assert_eq!((marks(&world, leaves), marks(&world, is_lost)), (101, 1));
    world.wait(14);
    assert_eq!(marks(&world, is_lost), 101);
}

#[test]
fn a_player_stays_online_however_many_other_sessions_come_and_go() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    let tell = |world: &mut World, session, online| {
        let (row, session, gateway) = (player(key), SessionId(session), GatewayId(1));
        world
            .ask(
                A,
                Ask::Presence(Presence {
                    row,
                    session,
                    connection: 1,
                    gateway,
                    online,
                    game_version: 1,
                    ..Presence::default()
                }),
            )
            .is_ok()
    };
    (1..=50).for_each(|session| _ = tell(&mut world, session, true));
    assert!((2..=50).all(|session| tell(&mut world, session, false)), "leaving never waits");
    assert!(tell(&mut world, 51, true) && tell(&mut world, 51, false), "there is room again");
    world.wait(5);
    assert_eq!(marks(&world, key), 1, "the first is still there");
    tell(&mut world, 1, false);
    world.wait(5);
    assert_eq!(marks(&world, key), 101);
}

#[test]
fn a_player_whose_places_are_all_held_by_a_dead_gateway_is_not_seen_off_while_it_waits_for_one() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    let key = world.join(A, A);
    let arrive = |world: &mut World, session, gateway| {
        let (row, session, gateway) = (player(key), SessionId(session), GatewayId(gateway));
        let news = Presence {
            row,
            session,
            connection: 1,
            gateway,
            online: true,
            game_version: 1,
            ..Presence::default()
        };
        world.ask(A, Ask::Presence(news)).is_ok()
    };
    (1..=50).for_each(|session| _ = arrive(&mut world, session, 1));
    assert!(!arrive(&mut world, 51, 2));
    world.gateways.remove(0);
    world.wait(22);
    assert_eq!(marks(&world, key), 1, "its gateway may be slow to ask again");
    assert!(arrive(&mut world, 51, 2));
    world.wait(30);
    assert_eq!(marks(&world, key), 1);
    world.gateways.clear();
    world.wait(15);
    assert_eq!(marks(&world, key), 1);
    world.wait(4);
    assert_eq!(marks(&world, key), 101);
}

#[test]
fn a_new_gateway_s_lease_does_not_lose_its_place_before_that_gateway_is_on_the_map() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    let arrive = |world: &mut World, session, gateway| {
        let (row, session, gateway) = (player(key), SessionId(session), GatewayId(gateway));
        let news = Presence {
            row,
            session,
            connection: 1,
            gateway,
            online: true,
            game_version: 1,
            ..Presence::default()
        };
        world.ask(A, Ask::Presence(news)).is_ok()
    };
    assert!(arrive(&mut world, 1, 2));
    (2..=50).for_each(|session| _ = arrive(&mut world, session, 1));
    world.wait(2);
    assert!(!arrive(&mut world, 51, 1));
}
