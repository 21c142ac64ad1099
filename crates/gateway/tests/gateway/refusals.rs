//! When a gateway must say no.

use crate::rig::{Rig, goodbye};
use std::time::Duration;
use zonedb_format::request::{self, Ask, Decline, Outcome};
use zonedb_gateway::Effect;
use zonedb_model::access::{Requirement, Rules};
use zonedb_model::schema::{CallDef, Extension, Schema};
use zonedb_model::{Cells, Position, ShardId, TableId, Timestamp, Value};
use zonedb_protocol::{Answer, Call, ClientMessage, ErrorCode, ServerMessage};

/// At some latencies an attempt is under way whenever the gateway's upkeep looks (C8).
#[test]
fn a_call_to_a_shard_with_no_writer_is_refused_in_time_whatever_the_latency() {
    let join = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
    for latency in (0..=250).step_by(5).map(Duration::from_millis) {
        let mut rig = Rig::new(Schema { calls: vec![join.clone()], ..Schema::default() }, |_| {});
        rig.latency = latency;
        let id = rig.connect(1, None);
        let (name, args) = (join.name.clone(), Cells::default());
        let call = Call { number: 1, name: name.into(), args, settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        let told = rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
        let is_refusal = |message: &ServerMessage| {
            let ServerMessage::Answer { answer: Answer::Refused(why), .. } = message else { return false };
            why.code == ErrorCode::Unavailable
        };
        assert!(told.iter().any(is_refusal), "at {latency:?}: {told:?}");
        assert_eq!(rig.gateway.metrics().refusals_by_reason, [0, 0, 1, 0, 0]);
    }
}

#[test]
fn a_floods_refusals_wait_for_the_clients_turn_up_to_a_bound() {
    let mut rig = Rig::new(Schema::default(), |config| config.limits.all_unanswered_bytes = 0);
    let id = rig.connect(1, None);
    rig.pass(Duration::from_millis(10), |_| unreachable!());
    for number in 1..=100 {
        let call = Call {
            number,
            name: "join".into(),
            args: Cells::default(),
            settled_below: 1,
            born: Timestamp(0),
        };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    }
    assert_eq!(rig.gateway.effects().filter(|effect| matches!(effect, Effect::Tell(..))).count(), 36);
    let told = rig.pass(Duration::from_millis(110), |_| unreachable!());
    assert_eq!(told.iter().filter(|message| matches!(message, ServerMessage::Answer { .. })).count(), 64);
}

/// It would otherwise fail, for good, subscriptions and calls that are in fact right.
#[test]
fn a_client_that_knows_a_newer_game_is_sent_away_until_the_gateway_hears_of_it() {
    let mut rig = Rig::new(Schema::default(), |_| {});
    let knock = |rig: &mut Rig| {
        rig.connect(1, Some(2));
        goodbye(&rig.pass(Duration::from_millis(10), |_| Err(Decline::Overloaded)))
    };
    assert_eq!(knock(&mut rig), Some(ErrorCode::Unavailable));
    rig.publish(Schema::default());
    assert_eq!(knock(&mut rig), None);
}

#[test]
fn a_clock_that_was_behind_refuses_no_more_calls_once_it_is_put_right() {
    let join = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
    let mut rig = Rig::new(Schema { calls: vec![join], ..Schema::default() }, |_| {});
    let (id, true_time) = (rig.connect(1, None), Timestamp(0) + Duration::from_secs(3600));
    let refusal = |rig: &mut Rig, number| {
        let call = Call {
            number,
            name: "join".into(),
            args: Cells::default(),
            settled_below: number,
            born: true_time,
        };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        rig.pass(Duration::from_secs(1), |_| Err(Decline::Overloaded)).into_iter().find_map(|message| {
            match message {
                ServerMessage::Answer { answer: Answer::Refused(why), .. } => Some(why.code),
                _ => None,
            }
        })
    };
    assert_eq!(refusal(&mut rig, 1), Some(ErrorCode::Clock));
    rig.clock_error = Some(HOUR);
    rig.pong();
    assert_eq!(refusal(&mut rig, 2), Some(ErrorCode::Overloaded), "it reaches the shard");
}

fn with_join() -> Rig {
    let join = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
    Rig::new(Schema { calls: vec![join], ..Schema::default() }, |_| {})
}

fn join(number: u64, args: Cells) -> ClientMessage {
    ClientMessage::Call(Call { number, name: "join".into(), args, settled_below: 1, born: Timestamp(0) })
}

/// What the gateway tells its clients in five seconds, while the node's confirmed clock is `error` ahead.
fn pass_with_clock(rig: &mut Rig, error: Option<Duration>) -> Vec<ServerMessage> {
    rig.clock_error = error;
    rig.pass(Duration::from_secs(5), |_| Ok(request::Answer::Unknown))
}

const HOUR: Duration = Duration::from_secs(3600);

/// How many whole seconds ahead a new client is told that it is.
fn welcomed_ahead(rig: &mut Rig, player: u64) -> u64 {
    let connected = Timestamp(rig.now.0);
    rig.connect(player, None);
    let told = rig.pass(Duration::from_millis(10), |_| Ok(request::Answer::Unknown));
    let Some(ServerMessage::Welcome(welcome)) = told.first() else { panic!("no welcome in {told:?}") };
    (welcome.time - connected).as_secs()
}

#[test]
fn a_client_is_asked_to_connect_again_once_the_confirmed_time_has_moved_either_way() {
    let mut rig = with_join();
    rig.connect(1, None);
    assert_eq!(goodbye(&pass_with_clock(&mut rig, Some(Duration::ZERO))), None);
    assert_eq!(goodbye(&pass_with_clock(&mut rig, Some(HOUR))), Some(ErrorCode::Unavailable));
    assert_eq!(welcomed_ahead(&mut rig, 2), 3600);
    assert_eq!(goodbye(&pass_with_clock(&mut rig, Some(Duration::ZERO))), Some(ErrorCode::Unavailable));
    assert_eq!(welcomed_ahead(&mut rig, 3), 0);
}

/// The bug calls-3000. Nodes run nothing for a gateway whose time is far ahead.
#[test]
fn a_gateway_follows_clocks_that_have_all_been_set_back_before_a_new_player_has_to_give_up() {
    let mut rig = with_join();
    pass_with_clock(&mut rig, Some(HOUR));
    rig.clock_error = Some(Duration::ZERO);
    rig.pass(Duration::from_millis(1200), |_| Ok(request::Answer::Unknown));
    assert_eq!(welcomed_ahead(&mut rig, 1), 0);
}

#[test]
fn a_gateway_carries_the_time_forward_while_no_node_is_confirmed() {
    let mut rig = with_join();
    pass_with_clock(&mut rig, Some(HOUR));
    rig.connect(1, None);
    assert_eq!(goodbye(&pass_with_clock(&mut rig, None)), None);
    assert_eq!(welcomed_ahead(&mut rig, 2), 3600);
}

#[test]
fn pongs_that_have_waited_through_a_gateway_s_pause_do_not_put_its_time_back() {
    let mut rig = with_join();
    rig.connect(1, None);
    pass_with_clock(&mut rig, Some(Duration::ZERO));
    let time = Some(Timestamp(rig.now.0));
    rig.now = rig.now + Duration::from_secs(40);
    rig.gateway.poll(rig.now);
    rig.hear(zonedb_format::Message::Pong { map_version: 1, time });
    rig.clock_error = None;
    assert_eq!(goodbye(&rig.pass(Duration::from_millis(300), |_| Ok(request::Answer::Unknown))), None);
}

#[test]
fn a_resent_call_that_the_new_game_does_not_take_gets_its_first_answer_or_else_is_refused() {
    let (shard, position, value) = (ShardId(0), Position(7), Value::Int(1));
    for is_removed in [false, true] {
        let mut rig = with_join();
        let old = rig.gateway.map().unwrap().game.schema.clone();
        let mut new = if is_removed { Schema::default() } else { old.clone() };
        new.keep_removed_calls(&old);
        rig.publish(new);
        rig.connection = 2;
        let id = rig.connect(1, None);
        (1..=2).for_each(|number| {
            rig.gateway.on_client(rig.now, id, join(number, Cells::numbered([value.clone()])))
        });
        let told = rig.pass(Duration::from_millis(200), |ask| match ask {
            Ask::Call(call) if call.name != request::Function::Inquiry => panic!("it could run"),
            Ask::Call(call) if call.id.number == 1 => {
                Ok(request::Answer::Done { shard, position, outcome: Outcome::Committed(value.clone()) })
            }
            _ => Err(Decline::NotRun),
        });
        let answer = Answer::Committed { shard, position, value: value.clone() };
        assert!(told.contains(&ServerMessage::Answer { number: 1, answer }), "{told:?}");
        let code = if is_removed { ErrorCode::UnknownName } else { ErrorCode::BadArguments };
        let is_refusal = |it: &_| matches!(it, ServerMessage::Answer { number: 2, answer: Answer::Refused(why) } if why.code == code);
        assert!(told.iter().any(is_refusal), "{told:?}");
    }
}

/// The bug calls-722. A role can be lost with the credential, so also while the world has its first game.
#[test]
fn a_resent_call_whose_caller_has_lost_its_role_gets_its_first_answer_or_else_is_refused() {
    let calls = vec![Requirement { name: "join".into(), roles: vec!["gm".into()] }];
    let extensions = vec![Extension::Access(Rules { calls, ..Rules::default() })];
    let schema = Schema { extensions, ..with_join().gateway.map().unwrap().game.schema.clone() };
    let mut rig = Rig::new(schema, |_| {});
    rig.connection = 2;
    let id = rig.connect(1, None);
    (1..=2).for_each(|number| rig.gateway.on_client(rig.now, id, join(number, Cells::default())));
    let told = rig.pass(Duration::from_millis(200), |ask| match ask {
        Ask::Call(call) if call.name != request::Function::Inquiry => panic!("it could run"),
        Ask::Call(call) if call.id.number == 1 => Ok(first_answer()),
        _ => Err(Decline::NotRun),
    });
    let is_refusal = |it: &_| matches!(it, ServerMessage::Answer { number: 2, answer: Answer::Refused(why) } if why.code == ErrorCode::Unauthorized);
    assert!(has_commit(&told) && told.iter().any(is_refusal), "{told:?}");
}

/// The bug calls-552. A refusal would end the first call as unknown, and its session's later calls would inherit its birth.
#[test]
fn a_resent_call_that_was_born_by_a_clock_far_ahead_gets_its_first_answer_or_else_is_refused() {
    let mut rig = with_join();
    rig.connection = 2;
    let id = rig.connect(1, None);
    for number in 1..=2 {
        let ClientMessage::Call(call) = join(number, Cells::default()) else { unreachable!() };
        rig.gateway.on_client(
            rig.now,
            id,
            ClientMessage::Call(Call { born: Timestamp(0) + HOUR + HOUR, ..call }),
        );
    }
    let told = rig.pass(Duration::from_millis(200), |ask| match ask {
        Ask::Call(call) if call.name != request::Function::Inquiry => panic!("it could run"),
        Ask::Call(call) if call.id.number == 1 => Ok(first_answer()),
        _ => Err(Decline::NotRun),
    });
    let is_refusal = |it: &_| matches!(it, ServerMessage::Answer { number: 2, answer: Answer::Refused(why) } if why.code == ErrorCode::Clock);
    assert!(has_commit(&told) && told.iter().any(is_refusal), "{told:?}");
}

#[test]
fn nothing_is_looked_up_for_a_first_connection_until_its_edge_has_moved_it() {
    for (connection, moves, may_have_run) in [(1, 1, false), (1, 2, true), (2, 1, true), (0, 0, true)] {
        let mut rig = with_join();
        // This is how an edge numbers it.
        rig.connection = connection << 20 | moves;
        let id = rig.connect(1, None);
        let ClientMessage::Call(call) = join(1, Cells::default()) else { unreachable!() };
        let born = Timestamp(0) + HOUR + HOUR;
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(Call { born, ..call }));
        let told = rig.pass(Duration::from_millis(200), |_| Ok(first_answer()));
        assert_eq!(has_commit(&told), may_have_run, "connection {connection}, attachment {moves}");
    }
}

fn first_answer() -> request::Answer {
    request::Answer::Done {
        shard: ShardId(0),
        position: Position(1),
        outcome: Outcome::Committed(Value::Null),
    }
}

fn has_commit(told: &[ServerMessage]) -> bool {
    told.iter().any(|it| matches!(it, ServerMessage::Answer { answer: Answer::Committed { .. }, .. }))
}

/// A gateway to which a session has just connected for this time, and sent a call that was born so long before.
fn resending(mut rig: Rig, connection: u64, age: Duration) -> Rig {
    let born = Timestamp(rig.now.0);
    rig.pass(age, |_| Ok(first_answer()));
    rig.connection = connection;
    let id = rig.connect(1, None);
    let ClientMessage::Call(call) = join(1, Cells::default()) else { unreachable!() };
    rig.gateway.on_client(rig.now, id, ClientMessage::Call(Call { born, ..call }));
    rig
}

fn has_refusal(told: &[ServerMessage]) -> bool {
    told.iter().any(|it| matches!(it, ServerMessage::Answer { answer: Answer::Refused(_), .. }))
}

/// The bug calls-430 is open: this gateway cannot tell whether the zone had stopped before the call was made (C8).
#[test]
#[should_panic(expected = "the first answer was not given")]
fn a_call_that_has_run_and_is_sent_again_while_its_zone_is_stopped_gets_its_first_answer_afterwards() {
    let mut rig = resending(with_join(), 2, Duration::from_secs(3));
    rig.pass(Duration::from_secs(3), |_| Err(Decline::NotWriter(None)));
    assert!(
        has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))),
        "the first answer was not given"
    );
}

/// The bug calls-430 is open: an overloaded node does not show that the row's zone is running.
#[test]
#[should_panic(expected = "the first answer was not given")]
fn a_call_that_has_run_and_is_sent_again_during_a_long_overload_gets_its_first_answer_afterwards() {
    let mut rig = resending(with_join(), 2, Duration::from_secs(3));
    rig.pass(Duration::from_secs(3), |_| Err(Decline::Overloaded));
    assert!(
        has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))),
        "the first answer was not given"
    );
}

/// The bug calls-430 is open: nor does a writer that cannot run the call yet.
#[test]
#[should_panic(expected = "the first answer was not given")]
fn a_call_that_has_run_and_is_sent_again_while_its_writer_must_wait_gets_its_first_answer_afterwards() {
    let mut rig = resending(with_join(), 2, Duration::from_secs(3));
    rig.pass(Duration::from_secs(8), |_| Err(Decline::Early));
    assert!(
        has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))),
        "the first answer was not given"
    );
}

#[test]
fn a_call_that_is_sent_again_outlasts_a_stop_if_its_row_was_answered_for_at_its_birth() {
    for age in [50, 3000] {
        let mut rig = with_join();
        let id = rig.connect(1, None);
        rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
        let mut rig = resending(rig, 2, Duration::from_millis(age));
        assert!(!has_refusal(&rig.pass(Duration::from_secs(8), |_| Err(Decline::NotWriter(None)))));
        assert!(has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))));
    }
}

#[test]
fn a_call_that_is_sent_again_outlasts_a_brief_overload_of_its_zone() {
    let mut rig = resending(with_join(), 2, Duration::from_secs(3));
    assert!(!has_refusal(&rig.pass(Duration::from_millis(700), |_| Err(Decline::Overloaded))));
    assert!(has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))));
}

/// The bug tenon-1. The key's home has just answered another player, which says nothing of the row's zone.
#[test]
fn a_call_whose_welcome_waits_for_a_stopped_zone_is_refused_although_its_home_is_running() {
    let mut rig = with_join();
    let id = rig.connect(2, None);
    rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
    assert!(has_commit(&rig.pass(Duration::from_millis(100), |_| Ok(first_answer()))));
    let extensions = vec![Extension::Access(Rules { has_admit_hook: true, ..Rules::NONE.clone() })];
    let schema = rig.gateway.map().unwrap().game.schema.clone();
    rig.publish(Schema { presence: Some(TableId(0)), extensions, ..schema });
    let mut rig = resending(rig, 2, Duration::from_millis(5));
    let told = rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
    assert!(!told.iter().any(|it| matches!(it, ServerMessage::Welcome(_))), "{told:?}");
    assert!(has_refusal(&told), "{told:?}");
}

/// The bug tenon-2. Neither a call's age nor a refusal for load puts off the answer (C8).
#[test]
fn every_call_that_is_sent_again_to_a_stopped_zone_is_refused_in_time() {
    for (age, room, is_overloaded) in [(3, 1 << 20, false), (0, 1 << 20, true), (3, 0, false)] {
        let declared = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
        let schema = Schema { calls: vec![declared], ..Schema::default() };
        let mut rig = Rig::new(schema, |config| config.limits.all_unanswered_bytes = room);
        rig.pass(Duration::from_millis(age * 1000 + 50), |_| unreachable!());
        rig.connection = 2;
        let id = rig.connect(1, None);
        (1..=300).for_each(|number| rig.gateway.on_client(rig.now, id, join(number, Cells::default())));
        let told = rig.pass(Duration::from_secs(2), |_| {
            Err(if is_overloaded { Decline::Overloaded } else { Decline::NotWriter(None) })
        });
        assert_eq!(told.chunks(1).filter(|it| has_refusal(it)).count(), 300, "{age} s, {room} bytes");
    }
}

/// The bug tenon-4.
#[test]
fn calls_that_are_sent_again_to_a_stopped_zone_do_not_keep_the_allowance_of_unanswered_calls() {
    let declared = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
    let schema = Schema { calls: vec![declared], ..Schema::default() };
    let mut rig = Rig::new(schema, |config| config.limits.unanswered_calls = 8);
    let id = rig.connect(1, None);
    rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
    rig.pass(Duration::from_secs(3), |_| Ok(first_answer()));
    rig.connection = 2;
    let id = rig.connect(1, None);
    (1..=8).for_each(|number| rig.gateway.on_client(rig.now, id, join(number, Cells::default())));
    rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
    rig.gateway.on_client(rig.now, id, join(9, Cells::default()));
    let told = rig.pass(Duration::from_secs(1), |_| Ok(first_answer()));
    assert!(has_commit(&told) && !has_refusal(&told), "{told:?}");
}

#[test]
fn a_call_that_was_first_sent_during_a_stop_is_refused_in_time_on_a_later_connection() {
    let mut rig = with_join();
    let id = rig.connect(1, None);
    rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
    rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
    for (rig, connection, age) in [(rig, 2, 3000), (with_join(), 2, 500), (with_join(), 1, 3000)] {
        let mut rig = resending(rig, connection, Duration::from_millis(age));
        assert!(has_refusal(&rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)))), "{age}");
    }
}

#[test]
fn a_gateway_without_room_gives_a_call_that_is_sent_again_its_first_answer_and_does_not_run_it() {
    for has_run in [true, false] {
        let join = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
        let schema = Schema { calls: vec![join], ..Schema::default() };
        let full = Rig::new(schema, |config| config.limits.all_unanswered_bytes = 0);
        let told = resending(full, 2, Duration::from_secs(3)).pass(Duration::from_secs(1), |ask| {
            assert!(matches!(ask, Ask::Call(call) if call.name == request::Function::Inquiry));
            if has_run { Ok(first_answer()) } else { Err(Decline::NotRun) }
        });
        assert_eq!([has_commit(&told), has_refusal(&told)], [has_run, !has_run]);
    }
}

#[test]
fn hundreds_of_calls_that_are_sent_again_ask_a_stopped_zone_no_more_often_than_one() {
    let questions = [1, 300].map(|count| {
        let mut rig = with_join();
        let id = rig.connect(1, None);
        rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
        rig.pass(Duration::from_secs(3), |_| Ok(first_answer()));
        rig.connection = 2;
        let id = rig.connect(1, None);
        (1..=count).for_each(|number| rig.gateway.on_client(rig.now, id, join(number, Cells::default())));
        let (mut told, mut questions) =
            (rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None))), 0);
        told.extend(rig.pass(Duration::from_secs(3), |_| {
            questions += 1;
            Err(Decline::NotWriter(None))
        }));
        assert!(!has_refusal(&told));
        let told = rig.pass(Duration::from_secs(1), |ask| {
            questions += 1;
            if matches!(ask, Ask::Call(call) if call.id.number <= 5) {
                Ok(first_answer())
            } else {
                Err(Decline::NotRun)
            }
        });
        let answers =
            |test: fn(&[ServerMessage]) -> bool| told.chunks(1).filter(|it| test(it)).count() as u64;
        assert_eq!([answers(has_commit), answers(has_refusal)], [count.min(5), count.saturating_sub(5)]);
        questions
    });
    assert!(questions[1] < questions[0] + 20, "{questions:?}");
}

/// The bug calls-430 is open: a gateway waits only 30 s for the end of an exchange.
#[test]
#[should_panic(expected = "the outcome was not given")]
fn a_call_gets_the_outcome_of_an_exchange_that_takes_forty_seconds() {
    let mut rig = with_join();
    let id = rig.connect(1, None);
    rig.gateway.on_client(rig.now, id, join(1, Cells::default()));
    rig.pass(Duration::from_secs(40), |ask| match ask {
        Ask::Call(_) => {
            Ok(request::Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Pending })
        }
        _ => Err(Decline::NotConcluded),
    });
    assert!(
        has_commit(&rig.pass(Duration::from_secs(3), |_| Ok(first_answer()))),
        "the outcome was not given"
    );
}

#[test]
fn an_edge_s_inquiry_outlasts_an_outage_and_holds_up_no_other_call() {
    let mut rig = with_join();
    let id = rig.connect(1, None);
    let ClientMessage::Call(call) = join(1, Cells::default()) else { unreachable!() };
    rig.gateway.on_edge_input(rig.now, zonedb_edge::Input::Inquire(id, call));
    rig.gateway.on_client(rig.now, id, join(2, Cells::default()));
    let told = rig.pass(Duration::from_secs(8), |ask| match ask {
        Ask::Call(call) if call.name == request::Function::Inquiry => Err(Decline::Overloaded),
        Ask::Call(call) if call.id.number == 2 && call.after.is_none() => Ok(first_answer()),
        _ => panic!("{ask:?}"),
    });
    assert!(
        has_commit(&told) && !told.iter().any(|it| matches!(it, ServerMessage::Answer { number: 1, .. }))
    );
    assert!(has_commit(&rig.pass(Duration::from_secs(1), |_| Ok(first_answer()))));
}

/// A write for them would cost the edge as much as the frame that it has no room for.
#[test]
fn waiting_answers_do_not_go_alone_to_a_full_edge_until_they_are_overdue() {
    for has_room_again in [true, false] {
        let mut rig = Rig::new(Schema::default(), |config| config.limits.all_unanswered_bytes = 0);
        let (id, edge) = (rig.connect(1, None), crate::rig::EDGE);
        let answers = |rig: &mut Rig, millis| {
            let told = rig.pass(Duration::from_millis(millis), |_| unreachable!());
            told.iter().filter(|message| matches!(message, ServerMessage::Answer { .. })).count()
        };
        answers(&mut rig, 10);
        rig.gateway.on_edge_input(rig.now, zonedb_edge::Input::Congested(edge, true));
        let (name, args) = ("join".into(), Cells::default());
        let call = Call { number: 1, name, args, settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        assert_eq!(answers(&mut rig, 150), 0);
        rig.gateway.on_edge_input(rig.now, zonedb_edge::Input::Congested(edge, !has_room_again));
        assert_eq!(answers(&mut rig, if has_room_again { 10 } else { 170 }), 1);
    }
}
