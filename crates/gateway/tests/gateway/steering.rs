//! Where a gateway sends players who stand in another's region.

use crate::rig::{EDGE, Rig};
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_model::query::{Operand, QueryDef, Scope, Select, Source};
use zonedb_model::schema::{CallDef, Schema, Table};
use zonedb_model::{Cells, ColumnSet, GatewayId, Position, ShardId, TableId, Timestamp, Value};
use zonedb_protocol::{Call, ClientMessage, ServerMessage, Subscription, SubscriptionId};

const PLAYERS: usize = 640;

/// Its one query follows the player's own row.
pub fn schema() -> Schema {
    let (id, name) = (TableId(0), "me".to_owned());
    let table = Table { id, name: name.clone(), key_name: "id".into(), columns: vec![], indexes: vec![] };
    let sources = vec![Source { table: id, columns: ColumnSet::NONE }];
    let select = Select { sources, only: None, scope: Scope::Keys(Operand::Caller), filters: vec![] };
    let query = QueryDef { name, params: vec![], selects: vec![select] };
    Schema { tables: vec![table], queries: vec![query], ..Schema::default() }
}

/// Twenty gateways serve two zones each, in a row, and the players of `zone` all come to the first.
/// Their edge cannot use the `failed` gateways. Returns how many are sent to each of the others.
fn sent_on(zone: u16, failed: &[u64]) -> BTreeMap<u64, usize> {
    sent_on_with(zone, failed, None).1
}

fn sent_on_with(zone: u16, failed: &[u64], standby: Option<u64>) -> (Rig, BTreeMap<u64, usize>) {
    sent_on_among(zone, failed, standby, false)
}

fn sent_on_among(
    zone: u16,
    failed: &[u64],
    standby: Option<u64>,
    are_others_late: bool,
) -> (Rig, BTreeMap<u64, usize>) {
    let mut rig = Rig::among((0..40).map(|zone| Some(GatewayId(1 + zone / 2))).collect(), schema(), |_| {});
    rig.standby = standby.map(GatewayId);
    rig.publish(schema());
    let usable = (1..=20).filter(|id| !failed.contains(id)).map(GatewayId).collect();
    rig.gateway.on_edge_input(rig.now, Input::Usable(EDGE, usable));
    let late = (2..=20).map(|id| (GatewayId(id), zonedb_edge::Lateness::Full));
    rig.gateway.on_edge_input(rig.now, Input::Late(EDGE, late.filter(|_| are_others_late).collect()));
    for player in 1..=PLAYERS {
        let id = rig.connect(player as u64, None);
        let subscription = Subscription { id: SubscriptionId(1), query: "me".into(), args: Cells::default() };
        rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(subscription));
    }
    let outcome = || Outcome::Committed(Value::Bool(true));
    let found = || Answer::Done { shard: ShardId(zone), position: Position(1), outcome: outcome() };
    let mut counts = BTreeMap::new();
    for message in rig.pass(Duration::from_millis(200), |_| Ok(found())) {
        if let ServerMessage::Redirect { url } = message {
            *counts.entry(url.parse().unwrap()).or_default() += 1;
        }
    }
    (rig, counts)
}

#[test]
fn newcomers_are_sent_to_the_gateway_of_their_zone() {
    assert_eq!(sent_on(20, &[]), [(11, PLAYERS)].into());
    assert_eq!(sent_on(1, &[]), [].into());
}

#[test]
fn newcomers_go_to_their_gateway_or_its_standby_however_late_that_is() {
    assert_eq!(sent_on_among(20, &[], Some(17), true).1, [(11, PLAYERS)].into());
    assert_eq!(sent_on_among(20, &[11], Some(17), true).1, [(17, PLAYERS)].into());
}

/// If they stayed, every gateway that they happened on would want feed snapshots of the same zones.
#[test]
fn those_whose_own_gateway_has_failed_go_to_its_standby_or_else_all_to_one_other() {
    assert_eq!(sent_on_with(20, &[11], Some(17)).1, [(17, PLAYERS)].into());
    let (_, drawn) = sent_on_with(20, &[11, 17], Some(17));
    assert!(drawn.values().eq(&[PLAYERS]) && !drawn.contains_key(&11) && !drawn.contains_key(&17));
    assert_eq!(sent_on_with(21, &[11, 17], Some(17)).1, drawn, "the zones of a tile go together");
    // With no other gateway to go to, they are served where they are.
    assert_eq!(sent_on(20, &Vec::from_iter(2..=20)), [].into());
}

#[test]
fn a_standby_keeps_them_only_while_their_own_gateway_has_failed() {
    assert_eq!(sent_on_with(20, &[], Some(1)).1, [(11, PLAYERS)].into());
    assert_eq!(sent_on_with(20, &[11], Some(1)).1, [].into());
}

#[test]
fn an_edge_is_told_each_clients_standby_once_and_again_when_it_changes() {
    let (mut rig, _) = sent_on_with(1, &[], Some(17));
    for standby in [17, 18] {
        rig.standby = Some(GatewayId(standby));
        rig.publish(schema());
        rig.pass(Duration::from_secs(1), |_| Err(Decline::NotWriter(None)));
        assert_eq!(std::mem::take(&mut rig.named_standbys), [GatewayId(standby); PLAYERS]);
    }
}

/// Its edge could only report such a call as unknown, however the next gateway answered (C8).
#[test]
fn a_newcomer_is_not_sent_on_while_it_has_a_call_under_way() {
    for is_shard_stopped in [false, true] {
        let join = CallDef { name: "join".into(), table: TableId(0), key: None, params: Vec::new() };
        let servers = (0..40).map(|zone| Some(GatewayId(1 + zone / 2))).collect();
        let mut rig = Rig::among(servers, Schema { calls: vec![join], ..schema() }, |_| {});
        rig.gateway.on_edge_input(rig.now, Input::Usable(EDGE, (1..=20).map(GatewayId).collect()));
        let id = rig.connect(1, None);
        let subscription = Subscription { id: SubscriptionId(1), query: "me".into(), args: Cells::default() };
        rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(subscription));
        let (name, args) = ("join".into(), Cells::default());
        let call = Call { number: 1, name, args, settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));

        let serve = |takes_calls: bool| {
            move |ask: &Ask| match ask {
                Ask::Call(_) if !takes_calls => Err(Decline::NotWriter(None)),
                _ => {
                    let outcome = Outcome::Committed(Value::Bool(true));
                    Ok(Answer::Done { shard: ShardId(20), position: Position(1), outcome })
                }
            }
        };
        let mut told = rig.pass(Duration::from_millis(50), serve(false));
        told.extend(rig.pass(Duration::from_secs(2), serve(!is_shard_stopped)));
        let first = told
            .iter()
            .find(|it| matches!(it, ServerMessage::Answer { .. } | ServerMessage::Redirect { .. }));
        assert!(matches!(first, Some(ServerMessage::Answer { .. })), "{told:?}");
        assert!(told.iter().any(|it| matches!(it, ServerMessage::Redirect { .. })), "{told:?}");
        assert_eq!(!rig.feed_requests.is_empty(), is_shard_stopped, "only a long wait is worth a mirror");
    }
}

/// In a wave of logins, each gateway that kept such players came to mirror the whole world.
#[test]
fn a_newcomer_whose_row_takes_long_to_find_is_still_sent_on() {
    let mut rig = Rig::among((0..40).map(|zone| Some(GatewayId(1 + zone / 2))).collect(), schema(), |_| {});
    rig.gateway.on_edge_input(rig.now, Input::Usable(EDGE, (1..=20).map(GatewayId).collect()));
    rig.latency = Duration::from_millis(900);
    let id = rig.connect(1, None);
    let subscription = Subscription { id: SubscriptionId(1), query: "me".into(), args: Cells::default() };
    rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(subscription));
    let outcome = || Outcome::Committed(Value::Bool(true));
    let found = |_: &Ask| Ok(Answer::Done { shard: ShardId(20), position: Position(1), outcome: outcome() });
    let told = rig.pass(Duration::from_secs(1), found);
    assert!(
        told.iter().any(|it| matches!(it, ServerMessage::Frame(_))),
        "it has had an empty frame meanwhile"
    );
    assert!(
        told.iter().any(|it| matches!(it, ServerMessage::Redirect { .. })) && rig.feed_requests.is_empty()
    );
}
