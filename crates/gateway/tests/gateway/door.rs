//! When a gateway has room for newcomers, and who may skip the queue of logins.

use crate::logs::{World, ZONES, at, token_after};
use crate::resuming::{EAST, WEST, middle, shout, watching};
use crate::rig::{EDGE, Rig};
use std::time::Duration;
use zonedb_edge::{Dismissal, Input, Payer, Places, Waiting};
use zonedb_format::request::Decline;
use zonedb_format::versions::ClusterVersion;
use zonedb_gateway::{Admitted, ConnectionId, Effect, OPERATOR_CLAIM};
use zonedb_model::access::Claims;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, EdgeId, Key, SessionId};
use zonedb_protocol::{Call, ClientMessage, Hello, Subscription, SubscriptionId, Token};

fn may_skip(world: &mut World, player: u64, claims: Claims, token: Option<Token>) -> bool {
    let (claimant, account, credential, floors, answered, features) = Default::default();
    let admitted = Admitted {
        caller: Key(player),
        claimant,
        account,
        is_guest: false,
        credential,
        claims: claims.into(),
        edge: EDGE,
    };
    let (credential, session) = (String::new(), SessionId(9));
    let hello = Hello {
        credential,
        session,
        connection: 9,
        redirected: true,
        known: None,
        floors,
        answered,
        token,
        features,
    };
    let places = Places { payer: Payer::Identity(Key(player), None), most: 1 };
    world.rig.gateway.screen(ConnectionId(9), &admitted, &hello, places)
}

#[test]
fn only_the_players_own_recent_token_skips_the_queue() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    let mut forged = token.clone();
    forged.seal = [&[!token.seal[0]], &token.seal[1..]].concat().into();
    let tries = [(1, Some(token.clone())), (2, Some(token.clone())), (1, Some(forged)), (1, None)];
    assert_eq!(
        tries.map(|(player, token)| may_skip(&mut world, player, Claims::default(), token)),
        [true, false, false, false]
    );

    for (seconds, is_recent) in [(290, true), (20, false)] {
        world.pace = Duration::from_secs(seconds);
        shout(&mut world, 256, "later");
        world.pass(1);
        assert_eq!(may_skip(&mut world, 1, Claims::default(), Some(token.clone())), is_recent);
    }
    let latest = world.token();
    assert!(may_skip(&mut world, 1, Claims::default(), Some(latest)));
}

#[test]
fn an_operator_skips_the_queue() {
    let mut world = watching(WEST, None, &["around"]);
    let with_role = |role: &str| Claims { roles: vec![role.into()], values: Vec::new() };
    let with_claim =
        |json: &str| Claims { roles: Vec::new(), values: vec![(OPERATOR_CLAIM.into(), json.into())] };
    let tries = [with_role(OPERATOR_CLAIM), with_claim("true"), with_role("admin"), with_claim("false")];
    assert_eq!(tries.map(|claims| may_skip(&mut world, 2, claims, None)), [true, true, false, false]);
}

fn with_players(count: u64) -> Rig {
    let mut rig = Rig::new(Schema::default(), |_| {});
    (1..=count).for_each(|player| _ = rig.connect(player, None));
    rig
}

fn is_full_after(rig: &mut Rig, millis: u64) -> bool {
    let (name, args, born) = Default::default();
    let call = Call { number: rig.now.0 + 1, name, args, settled_below: 1, born };
    (1..=5)
        .for_each(|id| rig.gateway.on_client(rig.now, ConnectionId(id), ClientMessage::Call(call.clone())));
    rig.pass(Duration::from_millis(millis), |_| Err(Decline::Early));
    rig.gateway.metrics().full_threads == 1
}

#[test]
fn full_nodes_close_the_door_unless_there_are_only_a_few_players() {
    for (players, is_full) in [(99, false), (100, true)] {
        let mut rig = with_players(players);
        assert!(!is_full_after(&mut rig, 200));
        rig.is_node_full = true;
        assert_eq!(is_full_after(&mut rig, 200), is_full);
        rig.is_node_full = false;
        assert!(!is_full_after(&mut rig, 200));
    }
}

#[test]
fn one_full_node_of_two_leaves_the_door_open() {
    let mut rig = with_players(100);
    for _ in 0..500 {
        rig.is_node_full = !rig.is_node_full;
        assert!(!is_full_after(&mut rig, 1));
    }
}

#[test]
fn long_rounds_close_the_door_only_of_a_thread_that_is_at_work() {
    for (worked_millis, is_full) in [(1, false), (60, true)] {
        let mut rig = with_players(2000);
        for _ in 0..20 {
            rig.now = rig.now + Duration::from_millis(60);
            rig.gateway.on_worked(Duration::from_millis(worked_millis));
            is_full_after(&mut rig, 1);
        }
        assert!(rig.gateway.metrics().tick > Duration::from_millis(200));
        assert_eq!(rig.gateway.metrics().full_threads == 1, is_full);
    }
}

#[test]
fn the_directory_is_told_how_many_wait_at_the_edges_that_are_still_there() {
    let mut rig = with_players(1);
    let waiting = |edge, clients| Input::Waiting(EdgeId(edge), Waiting { clients, has_room: edge > 1 });
    for input in [waiting(1, 5), waiting(2, 70), waiting(3, 900), Input::EdgeGone(EdgeId(3))] {
        rig.gateway.on_edge_input(rig.now, input);
    }
    is_full_after(&mut rig, 1500);
    assert_eq!(rig.reports.last().unwrap().logins_waiting, 75);
}

/// Its client watches a quiet zone, and has a seal of the present cluster version.
fn in_a_quiet_zone() -> World {
    let mut world = watching(WEST, None, &["around"]);
    world.rig.cluster_version = ClusterVersion::FOURTH;
    world.resume(world.token(), Default::default());
    world.pass(1);
    world
}

/// Bug logins-1. A token was dated by its last transaction, and a quiet zone makes none.
#[test]
fn a_player_who_watches_a_quiet_zone_skips_the_queue() {
    let mut world = in_a_quiet_zone();
    let (first, frames) = (world.token(), world.frames().count());
    world.rig.connect(2, None);
    let args = Cells::numbered([at(middle(EAST))]);
    let far = Subscription { id: SubscriptionId(1), query: "near".into(), args };
    world.rig.gateway.on_client(world.rig.now, ConnectionId(2), ClientMessage::Subscribe(far));
    world.pace = Duration::from_secs(1);
    for _ in 0..310 {
        world.pass_in_steps(10, Duration::from_millis(100));
        shout(&mut world, middle(EAST) + 100, "busy");
    }
    let own = || world.frames().filter(|frame| frame.frontier.contains(WEST));
    let token = token_after(own(), first.subscriptions.clone());
    assert_eq!((&token.frontier, world.rig.gateway.metrics().connections), (&first.frontier, 2));
    assert!((4..=6).contains(&(own().count() - frames)), "it costs a frame a minute");
    assert!(may_skip(&mut world, 1, Claims::default(), Some(token)), "it has just been playing");
    assert!(!may_skip(&mut world, 1, Claims::default(), Some(first)));
}

/// Bug reed-7.
#[test]
fn an_old_token_waits_at_a_gateway_that_has_mirrored_nothing() {
    let mut world = in_a_quiet_zone();
    let (token, sealed) = (world.token(), world.rig.now);
    for (seconds, is_recent) in [(295, true), (305, false)] {
        world.rig = Rig::among(vec![None; ZONES], world.schema.clone(), |_| {});
        (world.rig.cluster_version, world.rig.now) =
            (ClusterVersion::FOURTH, sealed + Duration::from_secs(seconds));
        world.rig.publish(world.schema.clone());
        world.rig.pass(Duration::from_secs(1), |_| Err(Decline::Early));
        assert_eq!(may_skip(&mut world, 1, Claims::default(), Some(token.clone())), is_recent);
    }
}

/// Bug k-queue-place. An edge of release 0.5 could not read that answer.
#[test]
fn an_edge_is_told_how_long_ago_the_same_players_session_first_had_to_wait() {
    for (version, is_told) in [(ClusterVersion::THIRD, false), (ClusterVersion::FOURTH, true)] {
        let mut world = watching(WEST, None, &["around"]);
        world.rig.cluster_version = version;
        world.rig.publish(world.schema.clone());
        let began = world.rig.now;
        let waited = |world: &mut World, player| {
            assert!(!may_skip(world, player, Claims::default(), None));
            world.rig.gateway.effects().find_map(|effect| match effect {
                Effect::HandOver { to: Err(Dismissal::MustWaitAgain(_, waited)), .. } => Some(waited),
                _ => None,
            })
        };
        assert_eq!(waited(&mut world, 2), None);
        world.pass_in_steps(50, Duration::from_millis(100));
        let told = [2, 3].map(|player| waited(&mut world, player));
        let is_about_right = |it: Duration| it.abs_diff(world.rig.now - began) < Duration::from_secs(1);
        assert_eq!(told.map(|it| it.map(is_about_right)), [is_told.then_some(true), None]);
    }
}
