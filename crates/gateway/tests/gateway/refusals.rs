//! When a gateway must say no.

use crate::rig::{Rig, goodbye};
use std::time::Duration;
use zonedb_gateway::Effect;
use zonedb_model::request::Decline;
use zonedb_model::schema::{CallDef, Schema};
use zonedb_model::{Cells, TableId, Timestamp};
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
        let call = Call { number: 1, name, args, settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        let told = rig.pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
        let is_refusal = |message: &ServerMessage| {
            let ServerMessage::Answer { answer: Answer::Refused(why), .. } = message else { return false };
            why.code == ErrorCode::Unavailable
        };
        assert!(told.iter().any(is_refusal), "at {latency:?}: {told:?}");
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
    rig.gateway.set_wall(true_time);
    assert_eq!(refusal(&mut rig, 2), Some(ErrorCode::Overloaded), "it reaches the shard");
}
