//! A player who has left may come back while its shard cannot be told. Then it must not be seen off.

use crate::rig::{GATEWAY, Rig, Shape, TEST, ZONE, ms};
use crate::slow_scripts::World;
use std::time::Duration;
use zonedb_format::map::{GatewayReport, WELCOME_WAIT_MAX};
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::request::{Ask, Decline, Presence, PresenceAck, PresenceReport, Relay, Relayed, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::{GatewayId, Key, NodeId, RowId, SessionId, ShardId, TableId, Timestamp};

fn row_of(player: u64) -> RowId {
    RowId::new(TableId(0), Key(player))
}

fn presence(player: u64, online: bool) -> Request {
    let (row, session, gateway) = (row_of(player), SessionId(1), GatewayId(1));
    let ask = Ask::Presence(Presence {
        row,
        session,
        connection: 1,
        gateway,
        online,
        game_version: 1,
        ..Presence::default()
    });
    Request { ticket: 0, shard: ZONE, awaiting: None, ask }
}

pub fn gateway_report() -> Message {
    Message::GatewayReport(GatewayReport {
        release: Default::default(),
        edges: Box::default(),
        memory: Box::default(),
        edge_address: String::new(),
        id: GatewayId(1),
        url: "ws://gateway".into(),
        clients: 1,
        logins_waiting: 0,
        mirrors: 0,
        pace: Default::default(),
        heaviest: Vec::new(),
        crowds: Vec::new(),
    })
}

fn with_hooks(shape: Shape) -> Rig {
    let hook = "import { onDisconnect } from 'zonedb'; export const go = onDisconnect(player, () => {});";
    let sources = zonedb_script::Sources::single(&[zonedb_script::DRIFTMERE, hook].concat());
    Rig::with_game(shape, zonedb_script::compile(&sources, None).unwrap().into())
}

/// A cluster whose game has hooks, with one gateway that reports to it. Player 1's lease has just been closed.
struct Parting {
    rig: Rig,
    writer: usize,
    /// The last answer that each node has given the gateway.
    acks: Vec<PresenceAck>,
}

/// A report by a gateway that has had this answer.
fn report_after(ack: &PresenceAck, gateway: GatewayId) -> PresenceReport {
    PresenceReport { gateway, made_after: ack.node_time, warned_at: ack.node_clock, ..Default::default() }
}

impl Parting {
    fn new() -> Self {
        let mut rig = with_hooks(Shape { columns: 1, ..Shape::default() });
        rig.players.active = false;
        let [writer, ..] = rig.cast();
        let mut parting = Self { acks: vec![PresenceAck::default(); rig.hosts.len()], rig, writer };
        assert!(parting.stays_for(ms(2000), &[]));
        for online in [true, false] {
            parting.rig.ask(writer, Message::Request(presence(1, online)));
            parting.rig.run(ms(200));
        }
        parting
    }

    /// Whether player 1 is still online after the gateway has reported these players as unconfirmed for `span`.
    fn stays_for(&mut self, span: Duration, unconfirmed: &[u64]) -> bool {
        for _ in 0..span.as_millis() / 250 {
            for (node, last) in self.acks.iter_mut().enumerate() {
                let unconfirmed = unconfirmed.iter().copied().map(row_of).collect();
                let report = PresenceReport { unconfirmed, ..report_after(last, GatewayId(2)) };
                let report = Message::PresenceReport(report);
                if let Some(Message::PresenceAck(ack)) = self.rig.ask_as(GATEWAY, node, report).pop() {
                    *last = ack;
                }
            }
            self.rig.run(ms(250));
        }
        !self.rig.auditor.has_seen_off(row_of(1))
    }

    /// The player is back, and stays online for as long as the gateway says so.
    fn check_that_the_player_stays(mut self) {
        assert!(self.stays_for(ms(20_000), &[1]));
        assert!(!self.stays_for(ms(3000), &[]));
    }
}

#[test]
fn a_closed_lease_soon_ends() {
    assert!(!Parting::new().stays_for(ms(2000), &[]));
}

#[test]
fn a_new_writer_ends_no_lease_until_gateways_have_had_time_to_speak() {
    let mut parting = Parting::new();
    parting.rig.hosts[parting.writer].crash();
    parting.rig.run(ms(5000));
    parting.check_that_the_player_stays();
}

#[test]
fn nor_does_one_that_wakes_from_a_pause() {
    let mut parting = Parting::new();
    parting.rig.hosts.iter_mut().for_each(|host| host.paused = true);
    // These reports wait in the nodes' sockets, and are out of date when they are read.
    parting.stays_for(ms(3000), &[]);
    parting.rig.hosts.iter_mut().for_each(|host| host.paused = false);
    parting.rig.run(ms(3000));
    parting.check_that_the_player_stays();
}

#[test]
fn one_that_turns_a_player_away_spares_that_player() {
    let mut parting = Parting::new();
    parting.rig.hosts[parting.writer].node.as_mut().unwrap().turn_away(TEST, &presence(1, true));
    parting.check_that_the_player_stays();
}

#[test]
fn but_no_other() {
    assert!(!Parting::new().stays_for(ms(2000), &[2]));
}

#[test]
fn a_gateway_that_has_died_is_waited_for_only_until_its_players_have_been_away_for_a_lease() {
    let mut rig = Parting::new().rig;
    assert!(rig.until("the lease ends", ms(16_000), |rig| rig.auditor.has_seen_off(row_of(1))) > ms(14_000));
}

/// The gateway is not on the map, so its reports were all that the nodes knew of it.
#[test]
fn a_restart_does_not_shorten_the_wait_for_a_silent_gateway() {
    let Parting { mut rig, writer, .. } = Parting::new();
    rig.ask(writer, Message::Request(presence(2, true)));
    rig.run(ms(200));
    rig.hosts.iter_mut().for_each(|host| host.crash());
    (0..rig.hosts.len()).for_each(|host| rig.restart(host));
    assert!(rig.until("the lease ends", ms(17_000), |rig| rig.auditor.has_seen_off(row_of(2))) > ms(15_000));
}

/// The gateway may have died before its first report, or the row may have come from a node that hears it.
#[test]
fn a_node_that_has_never_heard_of_a_gateway_waits_as_long_for_it_as_for_any_other() {
    let mut parting = Parting::new();
    parting.stays_for(ms(20_000), &[]);
    parting.rig.ask(parting.writer, Message::Request(presence(2, true)));
    parting.stays_for(ms(15_000), &[]);
    assert!(!parting.rig.auditor.has_seen_off(row_of(2)));
    parting.stays_for(ms(4000), &[]);
    assert!(parting.rig.auditor.has_seen_off(row_of(2)));
}

/// The gateway may be cut off together with that node, and it then serves its players for ten seconds.
#[test]
fn a_silent_gateway_stays_on_the_map_for_longer_while_a_node_is_silent_too() {
    for (is_node_silent, seconds) in [(false, 10), (true, 17)] {
        let mut rig = Parting::new().rig;
        let map = |rig: &Rig, host: usize| rig.hosts[host].node.as_ref().unwrap().map().unwrap().clone();
        let keeper = map(&rig, 0).directory.writer.0 as usize;
        rig.ask_as(GATEWAY, keeper, gateway_report());
        if is_node_silent {
            let other = (keeper + 1) % rig.hosts.len();
            rig.hosts[other].crash();
        }
        rig.run(ms(seconds * 1000 - 500));
        assert_eq!(map(&rig, keeper).gateways.len(), 1);
        rig.run(ms(1500));
        assert_eq!(map(&rig, keeper).gateways.len(), 0);
    }
}

#[test]
fn but_not_for_a_node_that_was_drained_and_taken_away() {
    let mut rig = with_hooks(Shape { nodes: 4, columns: 1, ..Shape::default() });
    let map = |rig: &Rig, host: usize| rig.hosts[host].node.as_ref().unwrap().map().unwrap().clone();
    let keeper = map(&rig, 0).directory.writer.0 as usize;
    let node = NodeId((keeper as u32 + 1) % 4);
    rig.order(keeper, Order::Directory(DirectoryOrder::Drain { node, draining: true }));
    rig.until("it is empty", ms(60_000), |rig| map(rig, keeper).is_emptied(node));
    rig.hosts[node.0 as usize].crash();
    rig.run(ms(20_000));
    rig.ask_as(GATEWAY, keeper, gateway_report());
    rig.run(ms(9500));
    assert_eq!(map(&rig, keeper).gateways.len(), 1);
    rig.run(ms(1500));
    assert_eq!(map(&rig, keeper).gateways.len(), 0);
}

#[test]
fn only_the_directory_s_writer_renews_a_gateway_and_only_one_that_is_on_the_map() {
    let mut rig = Parting::new().rig;
    let renewals = |rig: &mut Rig| {
        let report = Message::PresenceReport(PresenceReport { gateway: GatewayId(1), ..Default::default() });
        let acks: Vec<_> =
            (0..rig.hosts.len()).flat_map(|node| rig.ask_as(GATEWAY, node, report.clone())).collect();
        acks.iter().filter(|ack| matches!(ack, Message::PresenceAck(ack) if ack.is_renewed)).count()
    };
    assert_eq!(renewals(&mut rig), 0);
    rig.ask_as(GATEWAY, 0, gateway_report());
    // These reports alone keep it on the map.
    for _ in 0..15 {
        rig.run(ms(1000));
        assert_eq!(renewals(&mut rig), 1);
    }
    rig.hosts.iter_mut().for_each(|host| host.paused = true);
    rig.run(ms(3000));
    rig.hosts.iter_mut().for_each(|host| host.paused = false);
    assert_eq!(renewals(&mut rig), 0, "another writer may have been elected meanwhile");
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

#[test]
fn an_arrival_that_has_waited_for_a_paused_node_until_it_expired_opens_no_lease() {
    let mut parting = Parting::new();
    let ask = |parting: &mut Parting, expires| {
        let mut request = presence(2, true);
        request.ask.arrival_mut().unwrap().expires = Some(expires);
        let replies = parting.rig.ask(parting.writer, Message::Request(request));
        replies
            .into_iter()
            .find_map(|it| if let Message::Reply(reply) = it { reply.result.err() } else { None })
    };
    let Some(Decline::Late(clock)) = ask(&mut parting, Timestamp(0)) else { panic!("it was taken") };
    parting.stays_for(ms(11_000), &[]);
    assert!(matches!(ask(&mut parting, clock + ms(10_000)), Some(Decline::Late(_))));
    assert_eq!(ask(&mut parting, clock + ms(20_000)), None);
}

impl Parting {
    /// Another gateway makes one report to every node.
    fn report_once(&mut self, is_stopping: bool) {
        for (node, ack) in self.acks.iter().enumerate() {
            let report = PresenceReport { is_stopping, ..report_after(ack, GatewayId(3)) };
            self.rig.ask_as(GATEWAY, node, Message::PresenceReport(report));
        }
    }
}

/// The first gateway falls silent while a second, which has died, is being waited for.
#[test]
fn a_report_that_has_grown_old_does_not_prove_that_a_player_is_still_away() {
    let mut parting = Parting::new();
    parting.report_once(false);
    assert!(parting.stays_for(ms(10_000), &[]));
    parting.rig.run(ms(10_000));
    parting.check_that_the_player_stays();
}

#[test]
fn a_player_who_has_just_come_back_from_a_long_absence_is_not_seen_off() {
    for reports in 1..=6 {
        let mut parting = Parting::new();
        parting.stays_for(ms(250 * reports), &[]);
        // The player connects now, 250 ms after the last answer. Its arrival and the next report are delayed.
        if parting.acks[parting.writer].leaving.contains(&row_of(1)) {
            parting.rig.run(WELCOME_WAIT_MAX - ms(250));
        }
        let was_online_at_its_welcome = parting.stays_for(ms(0), &[]);
        parting.rig.run(ms(1500));
        assert_eq!(
            parting.stays_for(ms(250), &[1]),
            was_online_at_its_welcome,
            "a connected player was seen off"
        );
    }
}

#[test]
fn a_player_is_seen_off_only_once_every_gateway_has_been_warned_of_it() {
    let mut parting = Parting::new();
    for _ in 0..20 {
        assert!(parting.stays_for(ms(250), &[]));
        assert_eq!(parting.acks[parting.writer].leaving, [row_of(1)]);
        parting.acks.iter_mut().for_each(|ack| ack.node_clock = Timestamp(0));
    }
    // A gateway that has the player need not hold it back any longer.
    assert!(parting.stays_for(ms(250), &[1]));
    assert_eq!(parting.acks[parting.writer].leaving, []);
    assert!(!parting.stays_for(ms(3000), &[]));
    assert_eq!(parting.acks[parting.writer].leaving, []);
}

#[test]
fn a_gateway_that_has_said_that_it_is_stopping_is_given_up_although_it_stays_on_the_map() {
    let mut parting = Parting::new();
    let Message::GatewayReport(report) = gateway_report() else { unreachable!() };
    parting.report_once(true);
    for second in 1..=18 {
        let report = GatewayReport { id: GatewayId(3), ..report.clone() };
        parting.rig.ask_as(GATEWAY, 0, Message::GatewayReport(report));
        assert!(parting.stays_for(ms(1000), &[]) || second >= 14);
    }
    assert!(!parting.stays_for(ms(0), &[]));
}

#[test]
fn a_gateway_that_cannot_reach_a_node_sees_its_players_off_through_another() {
    let Parting { mut rig, writer, .. } = Parting::new();
    let (node, gateway, other) = (NodeId(writer as u32), GatewayId(2), (writer + 1) % rig.hosts.len());
    let mut request = presence(2, true);
    let opening = request.ask.arrival_mut().unwrap();
    opening.gateway = gateway;
    let closing = Presence { online: false, ..opening.clone() };
    rig.ask(writer, Message::Request(request));
    let mut last = PresenceAck::default();
    for _ in 0..16 {
        let report = report_after(&last, gateway);
        let content = Relayed::Report(report, vec![closing.clone()]);
        for answer in rig.ask_as(GATEWAY, other, Message::Relay(Relay { node, gateway, content })) {
            if let Message::Relay(Relay { content: Relayed::Ack(ack), .. }) = answer {
                last = ack;
            }
        }
        rig.run(ms(250));
    }
    assert!(rig.auditor.has_seen_off(row_of(1)) && rig.auditor.has_seen_off(row_of(2)));
}

#[test]
fn a_kick_for_a_gateway_that_its_node_does_not_hear_goes_through_the_other_replicas() {
    let hooks = "import { onAdmit } from 'zonedb';
        export const door = onAdmit(player, () => {});
        export const expel = call(player, {}, (ctx) => ctx.kick('out'));";
    let mut world = World::new(1, hooks);
    let (writer, player) = (world.writer(ZONE), world.keys(ZONE).next().unwrap());
    let report = PresenceReport { gateway: GatewayId(2), ..PresenceReport::default() };
    world.rig.ask_as(GATEWAY, writer, Message::PresenceReport(report));
    world.rig.run(ms(2000));
    let expel = world.request_by(player, ZONE, "expel", &[]);
    world.rig.ask(writer, Message::Request(expel));
    world.rig.run(ms(500));
    let is_relayed = |it: &&Message| matches!(it, Message::Relay(Relay { content: Relayed::Kicks(_), .. }));
    assert_eq!(world.rig.received.iter().filter(is_relayed).count(), 2);
}

#[test]
fn a_gateway_is_told_when_one_of_its_sessions_arrives_through_another() {
    let Parting { mut rig, writer, .. } = Parting::new();
    let told = [2, 1].map(|gateway| {
        let mut request = presence(2, true);
        let news = request.ask.arrival_mut().unwrap();
        (news.gateway, news.number) = (GatewayId(gateway), 7);
        let hint = Message::Reconnected { player: Key(2), session: SessionId(1), number: 7 };
        rig.ask(writer, Message::Request(request)).contains(&hint)
    });
    assert_eq!(told, [false, true]);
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
        let mut rig = with_hooks(Shape { nodes: 12, columns: 12, ..Shape::default() });
        rig.players.active = false;
        rig.run(ms(16_000));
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

    fn with_directory_syncs_of(time: Duration) -> Self {
        let mut apart = Self::new();
        apart.keepers[1..].iter().for_each(|keeper| apart.rig.hosts[*keeper].sync_time = time);
        apart
    }
}

/// The gateway may have started while the directory was down.
#[test]
fn a_gateway_that_is_not_on_the_map_keeps_its_players_until_the_directory_is_back() {
    let mut apart = Apart::new();
    apart.keepers.iter().for_each(|keeper| apart.rig.hosts[*keeper].crash());
    apart.arrive();
    assert!(apart.stays_for(ms(25_000)));
    apart.keepers.iter().for_each(|keeper| apart.rig.restart(*keeper));
    assert!(apart.stays_for(ms(4000)));
    assert!(!apart.stays_for(ms(20_000)));
}

#[test]
fn and_while_the_directory_answers_but_cannot_commit() {
    let mut apart = Apart::new();
    apart.keepers[1..].iter().for_each(|keeper| apart.rig.hosts[*keeper].sync_time = ms(60_000));
    apart.rig.ask(apart.keepers[0], gateway_report());
    apart.arrive();
    assert!(apart.stays_for(ms(25_000)));
}

#[test]
fn but_not_because_the_directory_s_answers_are_late() {
    let mut apart = Apart::new();
    apart.keepers.iter().for_each(|keeper| apart.rig.hosts[*keeper].crash());
    apart.arrive();
    for _ in 0..21 {
        // From a node that it cannot be waiting for.
        let (host, late) = (&mut apart.rig.hosts[apart.writer], Peer::Node(NodeId(99)));
        host.inbox.push((
            late,
            Message::ReportTaken {
                map_version: 1,
                is_stalled: false,
                stopped: Vec::new(),
                weight: None,
                capacities: None,
            },
        ));
        apart.rig.run(ms(900));
    }
    assert!(!apart.stays_for(ms(0)));
}

/// Bug hooks-2570.
#[test]
fn a_directory_whose_syncs_take_three_seconds_lets_players_be_seen_off() {
    let mut apart = Apart::with_directory_syncs_of(ms(3000));
    apart.rig.run(ms(5000));
    apart.arrive();
    assert!(!apart.stays_for(ms(120_000)), "hooks-2570: the player is still online");
}

/// Bug checks-11. A node cannot tell a dead gateway from one that is cut off, which serves a player for 3 s more, and its
/// edge for a further 2 s. The player is then owed its 10 s. A writer looks at leases every second, so the gateway dies
/// at each quarter of that second.
#[test]
fn the_wait_for_a_dead_gateway_is_no_shorter_and_no_longer_than_its_players_need() {
    const REPORT_EVERY: Duration = Duration::from_millis(250);
    for reports in 8..12 {
        let mut parting = Parting::new();
        let mut request = presence(2, true);
        request.ask.arrival_mut().unwrap().gateway = GatewayId(2);
        parting.rig.ask(parting.writer, Message::Request(request));
        // Player 1 may have come back through the gateway that dies, and player 2 is known to be there.
        assert!(parting.stays_for(REPORT_EVERY * reports, &[1]));
        let (mut rig, mut silence) = (parting.rig, REPORT_EVERY);
        rig.run(ms(15_000) - silence);
        assert!([1, 2].iter().all(|player| !rig.auditor.has_seen_off(row_of(*player))));
        silence = ms(15_000);
        // The next look finds that the gateway is dead.
        silence += rig.until("a closed lease ends", ms(1100), |rig| rig.auditor.has_seen_off(row_of(1)));
        // An open lease is timed from the look after 1.5 s of silence, and lingers for a second once it has lapsed.
        rig.until("an open lease ends", ms(18_600) - silence, |rig| rig.auditor.has_seen_off(row_of(2)));
    }
}
