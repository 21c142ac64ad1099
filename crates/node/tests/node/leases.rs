//! A player who has left may come back while its shard cannot be told. Then it must not be seen off.

use crate::rig::{Rig, Shape, TEST, ZONE, ms};
use std::time::Duration;
use zonedb_model::map::GatewayReport;
use zonedb_model::request::{Ask, Decline, Presence, Request};
use zonedb_model::{GatewayId, Key, Message, NodeId, Peer, RowId, SessionId, ShardId, TableId};

fn row_of(player: u64) -> RowId {
    RowId::new(TableId(0), Key(player))
}

fn presence(player: u64, online: bool) -> Request {
    let (row, session, gateway) = (row_of(player), SessionId(1), GatewayId(1));
    let ask = Ask::Presence(Presence { row, session, connection: 1, gateway, online, game_version: 1 });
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

#[test]
fn an_arrival_waits_for_the_game_that_has_its_hook() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, ..] = rig.cast();
    let mut request = presence(1, true);
    let Ask::Presence(news) = &mut request.ask else { unreachable!() };
    news.game_version = 2;
    let replies = rig.ask(writer, Message::Request(request));
    assert!(
        matches!(&replies[..], [Message::Reply(reply)] if reply.result == Err(Decline::Early)),
        "{replies:?}"
    );
}

/// A cluster at rest, and a shard that has no replica beside the directory's.
struct Apart {
    rig: Rig,
    /// The directory's hosts, its writer's first.
    keepers: Vec<usize>,
    writer: usize,
    shard: ShardId,
    player: u64,
}

impl Apart {
    fn new() -> Self {
        let mut rig = Rig::new(Shape { nodes: 12, columns: 12, ..Shape::default() });
        rig.players.active = false;
        rig.run(ms(11_000));
        let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
        let mut keepers: Vec<_> = map.directory.nodes().map(|node| node.0 as usize).collect();
        keepers.sort_by_key(|keeper| *keeper != map.directory.writer.0 as usize);
        let placement = |shard: ShardId| map.placement_of(shard.into()).unwrap();
        let is_apart = |shard| placement(shard).nodes().all(|node| !keepers.contains(&(node.0 as usize)));
        // One of which the rig knows nothing, and so is at its home.
        let player = (1000..).find(|player| is_apart(map.world.grid.home(Key(*player)))).unwrap();
        let shard = map.world.grid.home(Key(player));
        Self { rig, keepers, writer: placement(shard).writer.0 as usize, shard, player }
    }

    /// By a gateway that is not on the map.
    fn arrive(&mut self) {
        self.rig
            .ask(self.writer, Message::Request(Request { shard: self.shard, ..presence(self.player, true) }));
    }

    fn stays_for(&mut self, span: Duration) -> bool {
        self.rig.run(span);
        !self.rig.auditor.has_seen_off(row_of(self.player))
    }
}

/// The gateway may have started while the directory was down.
#[test]
fn a_gateway_that_is_not_on_the_map_keeps_its_players_until_the_directory_is_back() {
    let mut apart = Apart::new();
    apart.keepers.iter().for_each(|keeper| apart.rig.hosts[*keeper].crash());
    apart.arrive();
    assert!(apart.stays_for(ms(15_000)));
    apart.keepers.iter().for_each(|keeper| apart.rig.restart(*keeper));
    assert!(apart.stays_for(ms(4000)));
    assert!(!apart.stays_for(ms(20_000)));
}

#[test]
fn and_while_the_directory_answers_but_cannot_commit() {
    let mut apart = Apart::new();
    apart.keepers[1..].iter().for_each(|keeper| apart.rig.hosts[*keeper].sync_time = ms(60_000));
    let (id, url) = (GatewayId(1), "ws://gateway".into());
    let report = GatewayReport {
        id,
        url,
        clients: 1,
        mirrors: 0,
        client_cost: None,
        is_full: false,
        crowds: Vec::new(),
    };
    apart.rig.ask(apart.keepers[0], Message::GatewayReport(report));
    apart.arrive();
    assert!(apart.stays_for(ms(15_000)));
}

#[test]
fn but_not_because_the_directory_s_answers_are_late() {
    let mut apart = Apart::new();
    apart.keepers.iter().for_each(|keeper| apart.rig.hosts[*keeper].crash());
    apart.arrive();
    for _ in 0..10 {
        // From a node that it cannot be waiting for.
        let (host, late) = (&mut apart.rig.hosts[apart.writer], Peer::Node(NodeId(99)));
        host.inbox.push((late, Message::ReportTaken { map_version: 1, is_stalled: false }));
        apart.rig.run(ms(900));
    }
    assert!(!apart.stays_for(ms(0)));
}
