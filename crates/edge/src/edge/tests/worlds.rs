//! An edge that reaches the gateways of two worlds, as it may during a restore.

use super::*;
use zonedb_format::map::{Map, Placement, Share, World};
use zonedb_model::{NodeId, ReplicaId};

/// Each gateway is of a world of its own, and gateway 1 has the newest game. No client is connected.
fn two_worlds() -> Rig {
    let mut rig = Rig::new(2);
    rig.edge.on_disconnect(CLIENT);
    publish(&mut rig, 0, 1);
    publish(&mut rig, 1, 2);
    rig.hellos.clear();
    rig
}

pub fn publish(rig: &mut Rig, gateway: usize, game_version: u64) {
    publish_with(rig, gateway, game_version, Vec::new());
}

/// The world's one zone has these shares.
pub fn publish_with(rig: &mut Rig, gateway: usize, game_version: u64, shares: Vec<Share>) {
    let (history, grid) = (HistoryId(gateway as u64 + 1), Grid { columns: 1, rows: 1, zone_mm: 64_000 });
    let entry = GatewayEntry { url: "ws://gateway".into(), edge_address: "gateway".into() };
    let map = Map {
        version: game_version,
        ticks_from: None,
        cluster_version: Default::default(),
        issuers: zonedb_format::map::Issuers::Settled,
        world: World { history, grid, replicas: 1, retention: Duration::from_secs(60) },
        nodes: Default::default(),
        gateways: [0, 1].map(|id| (GatewayId(id), entry.clone())).into(),
        directory: Placement { replicas: vec![], leaving: vec![], writer: NodeId(1), newest: ReplicaId(1) },
        placements: Vec::new(),
        regions: (!shares.is_empty()).then_some((ShardId(0), shares)).into_iter().collect(),
        game_version,
        game: Default::default(),
    };
    rig.links[gateway].set_history(history);
    rig.links[gateway].set_state(Some(&map), true);
    rig.run(Duration::from_millis(5));
}

fn connect_in_json(rig: &mut Rig, session: u64) {
    resume_in_json(rig, session, None);
}

fn resume_in_json(rig: &mut Rig, session: u64, token: Option<Token>) {
    let (credential, floors, answered) = ("a player".into(), Frontier::default(), Frontier::default());
    let session = SessionId(session);
    let hello = Hello {
        credential,
        session,
        connection: 1,
        redirected: false,
        known: rig.known,
        floors,
        answered,
        token,
        features: Default::default(),
    };
    let address = Ipv4Addr::LOCALHOST.into();
    rig.edge.on_connect(rig.now, CLIENT, Client { address, always_needs_schema: true }, hello);
    rig.run(Duration::from_millis(5));
}

#[test]
fn a_json_client_is_brought_to_the_world_whose_game_packs_its_first_arguments() {
    let mut rig = two_worlds();
    for session in 1..=20 {
        connect_in_json(&mut rig, session);
        rig.edge.on_disconnect(CLIENT);
    }
    assert_eq!(Vec::from_iter(rig.hellos.iter().map(|(gateway, ..)| *gateway)), [1; 20]);
}

#[test]
fn a_json_clients_first_arguments_are_not_moved_to_another_world() {
    let mut rig = two_worlds();
    rig.links[0].set_state(None, false);
    rig.run(Duration::from_millis(5));
    connect_in_json(&mut rig, 1);
    rig.call(1, Cells::numbered([Value::Int(40)]));
    rig.links[0].set_state(None, true);
    rig.run(Duration::from_millis(5));
    rig.edge.on_link_down(rig.now, GatewayId(1));
    rig.run(Duration::from_millis(5));
    assert!(rig.hellos.len() == 1 && rig.closed.is_some(), "{:?}", rig.hellos);
}

#[test]
fn a_json_client_is_closed_if_another_worlds_game_packs_its_arguments_before_its_welcome() {
    let mut rig = two_worlds();
    rig.links[0].set_state(None, false);
    rig.run(Duration::from_millis(5));
    connect_in_json(&mut rig, 1);
    publish(&mut rig, 0, 3);
    let args = Cells::numbered([Value::Int(40)]);
    let subscription = Subscription { id: SubscriptionId(1), query: "q".into(), args };
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(subscription));
    rig.run(Duration::from_millis(5));
    assert!(rig.subscribed.is_empty() && rig.closed.is_some());
}

/// A gateway that was told of the other history would refuse the arguments that the edge has packed for its own.
#[test]
fn a_json_client_of_another_world_loses_only_its_tokens_arguments() {
    let mut rig = Rig::new(1);
    rig.edge.on_disconnect(CLIENT);
    publish(&mut rig, 0, 1);
    let subscription = |(id, args)| Subscription { id: SubscriptionId(id), query: String::new(), args };
    let args = Cells::numbered([Value::Int(40)]);
    let subscriptions = [(1, Cells::default()), (2, args.clone())].map(subscription).into();
    rig.known = OTHER_HISTORY;
    resume_in_json(
        &mut rig,
        1,
        Some(Token { subscriptions, frontier: Frontier::default(), seal: Bytes::new() }),
    );
    rig.call(1, args.clone());
    rig.edge.on_client(rig.now, CLIENT, ClientMessage::Subscribe(subscription((3, args.clone()))));
    rig.welcome();
    rig.call(2, args);
    assert_eq!((rig.claims.last(), rig.answers.len()), (Some(&None), 0));
    assert_eq!((rig.unsubscribed, rig.subscribed), (vec![SubscriptionId(2)], vec![SubscriptionId(3)]));
}

#[test]
fn a_client_that_has_been_welcomed_is_not_moved_to_another_world() {
    let mut rig = two_worlds();
    rig.links[1].set_state(None, false);
    rig.run(Duration::from_millis(5));
    rig.connect(None);
    rig.welcome();
    rig.links[1].set_state(None, true);
    rig.run(Duration::from_millis(5));
    rig.break_link();
    assert!(rig.hellos.len() == 1 && rig.closed.is_some(), "{:?}", rig.hellos);
}
