//! Clients whose ids are those of another history.

use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::request::Decline;
use zonedb_model::query::QueryDef;
use zonedb_model::schema::{CallDef, Field, Schema, Type};
use zonedb_model::{Cells, ColumnId, Frontier, HistoryId, TableId, Timestamp, Value};
use zonedb_protocol::{
    Answer, Call, ClientMessage, ErrorCode, ServerMessage, Subscription, SubscriptionId, Token,
};

fn schema() -> Schema {
    let kind = Type::Int { min: 0, max: 99 };
    let params = vec![Field { id: ColumnId(0), name: "refund".into(), kind, optional: false, default: None }];
    let pay = CallDef { name: "pay".into(), table: TableId(0), key: None, params: params.clone() };
    let mine = QueryDef { name: "mine".into(), params, selects: Vec::new() };
    Schema { calls: vec![pay], queries: vec![mine], ..Schema::default() }
}

#[test]
fn arguments_of_another_history_are_refused_also_after_a_ping() {
    let (mut rig, args) = (Rig::new(schema(), |_| {}), Cells::numbered([Value::Int(40)]));
    let subscription = |id| Subscription { id: SubscriptionId(id), query: "mine".into(), args: args.clone() };
    rig.known_history = HistoryId(999);
    rig.token = Some(Token {
        subscriptions: vec![subscription(1)],
        frontier: Frontier::default(),
        seal: Default::default(),
    });
    let id = rig.connect(1, Some(1));
    for number in [2, 3] {
        let call = Call {
            number: number.into(),
            name: "pay".into(),
            args: args.clone(),
            settled_below: 1,
            born: Timestamp(0),
        };
        for message in
            [ClientMessage::Call(call), ClientMessage::Subscribe(subscription(number)), ClientMessage::Ping]
        {
            rig.gateway.on_client(rig.now, id, message);
        }
    }
    let told = rig.pass(Duration::from_millis(200), |_| Err(Decline::Overloaded));
    let refused = told.iter().filter_map(|message| match message {
        ServerMessage::Answer { number, answer: Answer::Refused(error) } => {
            Some(("call", *number, error.code))
        }
        ServerMessage::SubscriptionFailed { id, error } => Some(("query", id.0.into(), error.code)),
        _ => None,
    });
    let mut refused: Vec<_> =
        refused.filter(|it| it.2 == ErrorCode::BadArguments).map(|it| (it.0, it.1)).collect();
    refused.sort_unstable();
    assert_eq!(refused, [("call", 2), ("call", 3), ("query", 1), ("query", 2), ("query", 3)]);
}

#[test]
fn no_call_overtakes_one_that_was_refused_for_the_ids_of_another_history() {
    let mut schema = schema();
    schema.calls.push(CallDef { name: "look".into(), params: Vec::new(), ..schema.calls[0].clone() });
    let mut rig = Rig::new(schema, |_| {});
    rig.known_history = HistoryId(999);
    let id = rig.connect(1, Some(1));
    for (number, name) in (1..).zip(["look", "pay", "look"]) {
        let args = Cells::numbered((name == "pay").then_some(Value::Int(40)));
        let call = Call { number, name: name.into(), args, settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    }
    let told = rig.pass(Duration::from_millis(200), |_| Err(Decline::Overloaded));
    let refused = told.iter().filter_map(|message| match message {
        ServerMessage::Answer { number, answer: Answer::Refused(error) } => {
            (error.code == ErrorCode::BadArguments).then_some(*number)
        }
        _ => None,
    });
    assert_eq!(refused.collect::<Vec<_>>(), [2, 3]);
}
