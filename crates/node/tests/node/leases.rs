//! A player who has left may come back while its shard cannot be told. Then it must not be seen off.

use crate::rig::{Rig, Shape, TEST, ZONE, ms};
use std::time::Duration;
use zonedb_model::request::{Ask, Presence, Request};
use zonedb_model::{GatewayId, Key, Message, RowId, SessionId, TableId};

fn row_of(player: u64) -> RowId {
    RowId::new(TableId(0), Key(player))
}

fn presence(player: u64, online: bool) -> Request {
    let (row, session, gateway) = (row_of(player), SessionId(1), GatewayId(1));
    let ask = Ask::Presence(Presence { row, session, connection: 1, gateway, online });
    Request { ticket: 0, shard: ZONE, awaiting: None, ask }
}

fn turn_away(rig: &mut Rig, node: usize, player: u64) {
    rig.hosts[node].node.as_mut().unwrap().turn_away(TEST, &presence(player, true));
}

/// How long a lease that has just been closed outlasts `trouble`, which is given the writer's node.
fn lease_outlasts(trouble: impl FnOnce(&mut Rig, usize)) -> Duration {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.players.active = false;
    // The first writer spares leases too.
    rig.run(ms(11_000));
    let [writer, ..] = rig.cast();
    for online in [true, false] {
        rig.ask(writer, Message::Request(presence(1, online)));
        rig.run(ms(200));
    }
    trouble(&mut rig, writer);
    rig.until("the lease ends", ms(15_000), |rig| rig.auditor.has_seen_off(row_of(1)))
}

#[test]
fn a_closed_lease_soon_ends() {
    assert!(lease_outlasts(|_, _| {}) < ms(2000));
}

#[test]
fn a_new_writer_ends_no_lease_until_gateways_have_had_time_to_speak() {
    assert!(lease_outlasts(|rig, writer| rig.hosts[writer].crash()) > ms(10_000));
}

#[test]
fn nor_does_one_that_wakes_from_a_pause() {
    let pause_all = |rig: &mut Rig, _| {
        rig.hosts.iter_mut().for_each(|host| host.paused = true);
        rig.run(ms(3000));
        rig.hosts.iter_mut().for_each(|host| host.paused = false);
    };
    assert!(lease_outlasts(pause_all) > ms(10_000));
}

#[test]
fn one_that_turns_a_player_away_spares_that_player() {
    assert!(lease_outlasts(|rig, writer| turn_away(rig, writer, 1)) > ms(10_000));
}

#[test]
fn but_no_other() {
    let another_is_turned_away = |rig: &mut Rig, writer| {
        rig.ask(writer, Message::Request(presence(2, true)));
        turn_away(rig, writer, 2);
    };
    assert!(lease_outlasts(another_is_turned_away) < ms(2000));
}
