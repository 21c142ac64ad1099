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
