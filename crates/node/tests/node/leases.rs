//! A player who has left may come back while its shard cannot be told. Then it must not be seen off.

use crate::rig::{Rig, Shape, TEST, ZONE, ms};
use std::time::Duration;
use zonedb_model::request::{Ask, Presence, Request};
use zonedb_model::{GatewayId, Key, Message, RowId, SessionId, TableId};

fn presence(player: u64, online: bool) -> Request {
    let (row, session, gateway) = (RowId::new(TableId(0), Key(player)), SessionId(1), GatewayId(1));
    let ask = Ask::Presence(Presence { row, session, connection: 1, gateway, online });
    Request { ticket: 0, shard: ZONE, awaiting: None, ask }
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
    let before = rig.auditor.end(ZONE);
    trouble(&mut rig, writer);
    rig.until("the lease ends", ms(15_000), |rig| rig.auditor.end(ZONE) > before)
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
fn one_that_turns_a_player_away_spares_that_player_and_no_other() {
    let turn_away = |player| {
        lease_outlasts(|rig, writer| {
            rig.hosts[writer].node.as_mut().unwrap().turn_away(TEST, &presence(player, true))
        })
    };
    assert!(turn_away(1) > ms(10_000) && turn_away(2) < ms(2000));
}
