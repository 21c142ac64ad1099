//! Leases on rows that move.

use crate::game::{MARKS, int, player};
use crate::world::{SHARDS, World, middle};
use std::time::Duration;
use zonedb_model::map::GATEWAY_TIMEOUT;
use zonedb_model::request::{Ask, Presence};
use zonedb_model::{GatewayId, SessionId, ShardId};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// Returns whether the shard took the news.
fn tell(world: &mut World, key: u64, session: u64, gateway: u64, online: bool) -> bool {
    let (row, session, gateway) = (player(key), SessionId(session), GatewayId(gateway));
    let news = Presence {
        row,
        session,
        connection: 1,
        gateway,
        online,
        game_version: 1,
        claims: None,
        needs_admission: false,
    };
    let shard = world.holder(row).unwrap();
    world.ask(shard, Ask::Presence(news)).is_ok()
}

/// How often `onConnect` and `onDisconnect` have run.
fn hooks(world: &World, key: u64) -> (i64, i64) {
    let marks = int(&world.find(player(key)).unwrap().1, MARKS);
    (marks % 100, marks / 100)
}

#[test]
fn a_dead_gateway_s_lease_ends_on_time_however_often_its_row_moves() {
    for stay in [50, 250, 500, 2500].map(Duration::from_millis) {
        let mut world = World::default();
        world.gateways = vec![GatewayId(1), GatewayId(2)];
        for zone in [A, B] {
            let bystander = world.join(zone, zone);
            tell(&mut world, bystander, 1, 2, true);
        }
        let key = world.join(A, A);
        tell(&mut world, key, 1, 1, true);
        world.gateways.remove(0);
        let (died, mut zones) = (world.wall, [B, A].into_iter().cycle());
        while world.wall - died < GATEWAY_TIMEOUT + Duration::from_secs(5) {
            assert!(world.wall - died >= GATEWAY_TIMEOUT || hooks(&world, key) == (1, 0));
            world.call(key, "move", &[middle(zones.next().unwrap())]).unwrap();
            world.wall = world.wall + stay;
            world.settle();
        }
        assert_eq!(hooks(&world, key), (1, 1), "it stayed {stay:?} in each zone");
    }
}

#[test]
fn a_full_row_that_moves_just_after_turning_a_session_away_stays_online() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    let key = world.join(A, A);
    assert!((1..=16).all(|session| tell(&mut world, key, session, 1, true)));
    assert!(!tell(&mut world, key, 17, 2, true));
    world.call(key, "move", &[middle(B)]).unwrap();
    world.gateways.remove(0);
    world.wait(60);
    assert!(tell(&mut world, key, 17, 2, true));
    world.wait(10);
    assert_eq!(hooks(&world, key), (1, 0));
    tell(&mut world, key, 17, 2, false);
    world.wait(3);
    assert_eq!(hooks(&world, key), (1, 1));
}

#[test]
fn a_lease_opens_again_if_its_gateway_was_only_late_to_come_on_the_map() {
    let mut world = World::default();
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    world.wait(2);
    world.call(key, "move", &[middle(B)]).unwrap();
    world.gateways.push(GatewayId(1));
    world.wait(30);
    assert_eq!(hooks(&world, key), (1, 0));
}

/// A deposed writer could answer from its memory, but it cannot commit.
#[test]
fn confirming_an_open_lease_again_takes_a_transaction() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    let before = world.zone(A).writer.committed();
    assert!(tell(&mut world, key, 1, 1, true));
    assert_eq!((world.zone(A).writer.committed(), hooks(&world, key)), (before.next(), (1, 0)));
}
