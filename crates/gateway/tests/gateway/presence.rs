//! A gateway whose one shard takes no writes, while players come and go.

use crate::rig::{Rig, goodbye};
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::map::MapUpdate;
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Presence, PresenceAck, Relay, Relayed};
use zonedb_format::{Message, Peer};
use zonedb_gateway::ConnectionId;
use zonedb_model::access::{Kick, KickId, Rules};
use zonedb_model::schema::{CallDef, Extension, Schema};
use zonedb_model::{
    Cells, GatewayId, Key, LEASE, NodeId, Position, RowId, SessionId, ShardId, Stamp, TableId, Timestamp,
    Value,
};
use zonedb_protocol::{Call, ClientMessage, ErrorCode, ServerMessage};

const LIMIT: usize = 200;

fn done() -> Answer {
    Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Committed(Value::Null) }
}

/// The directory puts the gateway on the map.
fn list(rig: &mut Rig) {
    (rig.is_listed, rig.acks_as_directory) = (true, None);
    rig.publish(rig.gateway.map().unwrap().game.schema.clone());
}

/// From now on the node answers the gateway's reports.
fn answer_report(rig: &mut Rig) {
    rig.acks_as_directory = Some(false);
    rig.pass(Duration::from_millis(600), |_| Err(Decline::Overloaded));
}

/// A player connects, gets a lease and leaves. No closing is taken. The error is why it was turned away.
fn visit(rig: &mut Rig, player: u64) -> Result<(), ErrorCode> {
    let id = rig.connect(player, None);
    rig.gateway.on_disconnect(rig.now, id);
    let serve = |ask: &Ask| ask.arrival().map(|_| done()).ok_or(Decline::Overloaded);
    goodbye(&rig.pass(Duration::from_millis(100), serve)).map_or(Ok(()), Err)
}

#[test]
fn news_that_cannot_be_delivered_is_bounded_and_none_is_lost() {
    let schema = Schema { presence: Some(TableId(0)), ..Schema::default() };
    let mut rig = Rig::new(schema, |config| config.presences_owed = LIMIT);
    let admitted: BTreeSet<_> =
        (1..1000).filter(|&player| visit(&mut rig, player).is_ok()).map(Key).collect();
    assert!((LIMIT / 2..2 * LIMIT).contains(&admitted.len()), "{} were let in", admitted.len());
    assert_eq!(visit(&mut rig, 1000), Err(ErrorCode::Overloaded));

    let mut offline = BTreeSet::new();
    rig.pass(Duration::from_secs(15), |ask| {
        let Ask::Presence(news) = ask else { return Err(Decline::Overloaded) };
        if news.online {
            assert!(!offline.contains(&news.row.key()), "a player who has left is announced");
        } else {
            offline.insert(news.row.key());
        }
        Ok(done())
    });
    assert_eq!(offline, admitted);
    assert_eq!(visit(&mut rig, 1001), Ok(()));
}

#[test]
fn the_end_of_a_connection_that_was_not_counted_does_not_close_the_lease_of_the_next() {
    let mut rig = Rig::new(Schema { presence: Some(TableId(0)), ..Schema::default() }, |_| {});
    rig.connection = 0;
    let first = rig.connect(1, None);
    rig.gateway.on_disconnect(rig.now, first);
    rig.connect(1, None);
    rig.pass(Duration::from_secs(15), |ask| {
        // A kick keeps out the session that the lease names.
        assert!(matches!(ask, Ask::Presence(news) if news.online && news.session == SessionId(1)), "{ask:?}");
        Ok(done())
    });
    rig.gateway.on_disconnect(rig.now, first);
    assert_eq!(news_within(&mut rig, 15).iter().map(|news| news.online).collect::<Vec<_>>(), [false]);
}

/// The news that the gateway sends in so many seconds. All of it is answered.
fn news_within(rig: &mut Rig, seconds: u64) -> Vec<Presence> {
    let mut told = Vec::new();
    rig.pass(Duration::from_secs(seconds), |ask| {
        let Ask::Presence(news) = ask else { return Err(Decline::Overloaded) };
        told.push(news.clone());
        Ok(done())
    });
    told
}

#[test]
fn a_session_s_lease_is_closed_only_after_the_last_of_its_connections_whatever_their_numbers() {
    let mut rig = with_one_player();
    let ids = [9, 1].map(|number| {
        rig.connection = number;
        rig.connect_as(ConnectionId(100 + number), 2, 2, None)
    });
    let openings = news_within(&mut rig, 1);
    rig.gateway.on_disconnect(rig.now, ids[0]);
    assert_eq!(news_within(&mut rig, 30), []);
    rig.gateway.on_disconnect(rig.now, ids[1]);
    let [closing] = &news_within(&mut rig, 11)[..] else { panic!("one lease is closed once") };
    assert!(
        !closing.online && closing.is_last && openings.iter().all(|it| it.connection <= closing.connection)
    );
}

#[test]
fn every_attempt_at_an_arrival_expires_before_its_lease_is_closed() {
    let mut rig = with_one_player();
    let id = rig.connect(2, None);
    rig.gateway.on_disconnect(rig.now, id);
    // In this rig the node's clock reads the same as the gateway's.
    let (closed, mut attempts) = (Timestamp(rig.now.0) + LEASE, 0);
    rig.pass(Duration::from_secs(5), |ask| {
        attempts += 1;
        assert!(ask.arrival().unwrap().expires.is_some_and(|it| it <= closed && closed - it < LEASE / 10));
        Err(Decline::Early)
    });
    assert!(attempts > 1);
}

#[test]
fn calls_to_a_players_own_row_carry_its_arrival_until_that_is_answered() {
    let calls = [("own", 0), ("other", 1)].map(|(name, table)| CallDef {
        name: name.into(),
        table: TableId(table),
        key: None,
        params: Vec::new(),
    });
    let mut rig =
        Rig::new(Schema { presence: Some(TableId(0)), calls: calls.into(), ..Schema::default() }, |_| {});
    list(&mut rig);
    answer_report(&mut rig);
    let id = rig.connect(1, None);
    let mut waits = Vec::new();
    for (number, name, is_heard) in
        [(1, "own", false), (2, "other", false), (3, "own", true), (4, "own", true)]
    {
        let call =
            Call { number, name: name.into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        rig.pass(Duration::from_millis(200), |ask| match ask {
            Ask::Call(call) => {
                waits.push(call.arrival.is_some());
                Ok(done())
            }
            _ => is_heard.then(done).ok_or(Decline::Overloaded),
        });
    }
    assert_eq!(waits, [true, false, true, false]);
}

#[test]
fn hooks_that_are_moved_and_then_removed_leave_no_lease_open() {
    let hooked = |table: Option<u16>| Schema { presence: table.map(TableId), ..Schema::default() };
    let mut rig = Rig::new(hooked(Some(0)), |_| {});
    let id = rig.connect(1, None);
    rig.publish(hooked(Some(1)));
    rig.publish(hooked(None));
    rig.gateway.on_disconnect(rig.now, id);
    let mut told = Vec::new();
    rig.pass(Duration::from_secs(15), |ask| {
        let Ask::Presence(news) = ask else { return Err(Decline::Overloaded) };
        told.push((news.row.table().0, news.online.then_some(news.game_version)));
        Ok(done())
    });
    told[..2].sort_unstable();
    assert_eq!(told, [(0, Some(3)), (1, Some(3)), (0, None), (1, None)]);
}

/// A shard ignores an arrival that is not later than the closing of its lease, and that closing may still be under way.
#[test]
fn a_connection_that_was_made_while_the_hooks_were_away_opens_the_lease_that_the_one_before_has_closed() {
    for elsewhere in [None, Some(TableId(1))] {
        let mut rig = with_one_player();
        rig.publish(Schema { presence: elsewhere, ..Schema::default() });
        rig.gateway.on_disconnect(rig.now, ConnectionId(1));
        rig.connect_as(ConnectionId(2), 1, 1, None);
        let closing = news_within(&mut rig, 11).into_iter().find(|news| !news.online).unwrap();
        rig.publish(Schema { presence: Some(TableId(0)), ..Schema::default() });
        let arrival = news_within(&mut rig, 1).remove(0);
        assert_eq!((arrival.row, arrival.session, arrival.online), (closing.row, closing.session, true));
        assert!(arrival.connection > closing.connection, "{arrival:?} is undone by {closing:?}");
    }
}

/// The node could run `onDisconnect` for a player whom it cannot hear of, so that player must not be connected.
#[test]
fn a_gateway_that_a_node_may_not_know_refuses_a_player_whose_shard_does_not_confirm_it() {
    let mut rig = Rig::new(Schema { presence: Some(TableId(0)), ..Schema::default() }, |_| {});
    let attempt = |rig: &mut Rig| {
        rig.connect(1, None);
        rig.pass(Duration::from_secs(4), |_| Err(Decline::Overloaded))
    };
    for next_step in [answer_report, list, answer_report] {
        let told = attempt(&mut rig);
        assert_eq!((told.len(), goodbye(&told)), (1, Some(ErrorCode::Unavailable)), "{told:?}");
        next_step(&mut rig);
    }
    let told = attempt(&mut rig);
    assert!(matches!(told[0], ServerMessage::Welcome(_)) && goodbye(&told).is_none(), "{told:?}");
}

#[test]
fn it_welcomes_a_player_once_the_shard_has_confirmed_it_and_then_runs_the_calls_that_came_meanwhile() {
    let calls = vec![CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() }];
    let schema = Schema { presence: Some(TableId(0)), calls, ..Schema::default() };
    let mut rig = Rig::new(schema.clone(), |_| {});
    let id = rig.connect(1, None);
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    rig.publish(schema);
    let told = rig.pass(Duration::from_millis(700), |ask| {
        assert!(matches!(ask, Ask::Presence(_)), "{ask:?}");
        Err(Decline::Early)
    });
    assert_eq!(told, []);
    let told = rig.pass(Duration::from_secs(4), |_| Ok(done()));
    assert!(matches!(&told[0], ServerMessage::Welcome(welcome) if welcome.game_version == 2), "{told:?}");
    assert!(
        told.iter().any(|message| matches!(message, ServerMessage::Answer { number: 1, .. })),
        "{told:?}"
    );
    assert_eq!(goodbye(&told), None);
}

#[test]
fn it_welcomes_a_waiting_player_once_the_game_has_lost_its_hooks() {
    let mut rig = Rig::new(Schema { presence: Some(TableId(0)), ..Schema::default() }, |_| {});
    rig.connect(1, None);
    assert_eq!(rig.pass(Duration::from_millis(500), |_| Err(Decline::Overloaded)), []);
    rig.publish(Schema::default());
    let told = rig.pass(Duration::from_secs(4), |_| Err(Decline::Overloaded));
    assert!(matches!(told[0], ServerMessage::Welcome(_)) && goodbye(&told).is_none(), "{told:?}");
}

#[test]
fn it_welcomes_a_waiting_player_once_the_game_has_lost_its_admit_hook() {
    for remaining_hooks in [None, Some(TableId(0))] {
        let extensions = vec![Extension::Access(Rules { has_admit_hook: true, ..Rules::NONE.clone() })];
        let mut rig =
            Rig::new(Schema { presence: Some(TableId(0)), extensions, ..Schema::default() }, |_| {});
        list(&mut rig);
        answer_report(&mut rig);
        rig.connect(1, None);
        assert_eq!(rig.pass(Duration::from_millis(500), |_| Err(Decline::Overloaded)), []);
        rig.publish(Schema { presence: remaining_hooks, ..Schema::default() });
        let told = rig.pass(Duration::from_secs(2), |_| Err(Decline::Overloaded));
        assert!(matches!(told[0], ServerMessage::Welcome(_)) && goodbye(&told).is_none(), "{told:?}");
    }
}

#[test]
fn subscriptions_that_were_abandoned_at_another_gateway_are_listed_as_ended_after_the_welcome() {
    let mut rig = Rig::new(Schema { presence: Some(TableId(0)), ..Schema::default() }, |_| {});
    let (id, ended) = (rig.connect(1, None), vec![zonedb_protocol::SubscriptionId(7)]);
    rig.gateway.on_edge_input(rig.now, Input::Abandoned(id, ended.clone()));
    let told = rig.pass(Duration::from_millis(500), |_| Ok(done()));
    assert!(matches!(told[0], ServerMessage::Welcome(_)), "{told:?}");
    assert!(
        told.iter().any(|it| matches!(it, ServerMessage::Frame(frame) if frame.ended == ended)),
        "{told:?}"
    );
}

/// A gateway that every node has known, with one player whom the shard has confirmed.
fn with_one_player() -> Rig {
    let mut rig = Rig::new(Schema { presence: Some(TableId(0)), ..Schema::default() }, |_| {});
    list(&mut rig);
    answer_report(&mut rig);
    rig.connect(1, None);
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(5), |_| Ok(done()))), None);
    rig
}

/// Its pings are still answered, as they are by a node that is cut off with it. The others will take it for dead.
#[test]
fn a_gateway_that_nobody_vouches_for_keeps_a_player_only_while_the_player_s_shard_confirms_it() {
    let mut rig = with_one_player();
    rig.acks_as_directory = None;
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(30), |_| Ok(done()))), None);
    let told = rig.pass(Duration::from_millis(3100), |_| Err(Decline::Overloaded));
    assert_eq!(goodbye(&told), Some(ErrorCode::Unavailable));
}

#[test]
fn a_gateway_that_the_nodes_answer_keeps_a_player_whose_shard_has_stopped_and_asks_it_nothing() {
    let told = with_one_player().pass(Duration::from_secs(30), |ask| panic!("{ask:?}"));
    assert_eq!(goodbye(&told), None);
}

#[test]
fn a_player_s_time_away_begins_only_when_its_edge_can_no_longer_be_serving_it() {
    for (has_left, seconds) in [(true, 10), (false, 12)] {
        let (mut rig, id) = (with_one_player(), ConnectionId(1));
        let is_closed_within = |rig: &mut Rig, millis| {
            let mut is_closed = false;
            rig.pass(Duration::from_millis(millis), |ask| {
                is_closed |= matches!(ask, Ask::Presence(news) if !news.online);
                Ok(done())
            });
            is_closed
        };
        rig.gateway.on_edge_input(rig.now, Input::Gone(id));
        assert!(
            !is_closed_within(&mut rig, 20_000),
            "the edge has yet to read that the connection has ended"
        );
        rig.gateway.on_edge_input(rig.now, Input::Released { id, has_left });
        assert!(!is_closed_within(&mut rig, seconds * 1000 - 10));
        assert!(is_closed_within(&mut rig, 100));
    }
}

#[test]
fn the_calls_of_a_player_that_a_gateway_must_give_up_are_refused_first() {
    let calls = vec![CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() }];
    let mut rig = with_one_player();
    rig.publish(Schema { presence: Some(TableId(0)), calls, ..Schema::default() });
    rig.acks_as_directory = None;
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(2), |_| Err(Decline::Early))), None);
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, ConnectionId(1), ClientMessage::Call(call));
    let told = rig.pass(Duration::from_secs(1), |_| Err(Decline::Early));
    let is_refusal =
        |it: &_| matches!(it, ServerMessage::Answer { answer: zonedb_protocol::Answer::Refused(_), .. });
    assert!(goodbye(&told).is_some() && told.iter().any(is_refusal), "{told:?}");
}

/// The bug x-new-seeds. The next gateway would keep them waiting for as long again (C8).
#[test]
fn so_are_those_that_wait_to_hear_of_a_newer_game() {
    let calls = vec![CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() }];
    for connection in [1, 2] {
        let mut rig = Rig::new(
            Schema { presence: Some(TableId(0)), calls: calls.clone(), ..Schema::default() },
            |_| {},
        );
        list(&mut rig);
        answer_report(&mut rig);
        rig.connection = connection;
        let id = rig.connect(1, None);
        rig.pass(Duration::from_secs(5), |_| Ok(done()));
        (rig.acks_as_directory, rig.vouches) = (None, false);
        assert_eq!(goodbye(&rig.pass(Duration::from_secs(2), |_| Err(Decline::Early))), None);
        for (number, name) in [(1, "unknown"), (2, "own")] {
            let (name, args) = (name.into(), Cells::default());
            let call = Call { number, name, args, settled_below: 1, born: Timestamp(0) };
            rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        }
        let told = rig.pass(Duration::from_secs(1), |_| Err(Decline::Early));
        let is_refusal =
            |it: &&_| matches!(it, ServerMessage::Answer { answer: zonedb_protocol::Answer::Refused(_), .. });
        assert!(goodbye(&told).is_some() && told.iter().filter(is_refusal).count() == 2, "{told:?}");
    }
}

/// The gateway is cut off with a node that has no zone, or else the directory and the player's zone have both stopped.
#[test]
fn a_gateway_that_hears_only_some_node_keeps_its_players_for_ten_seconds_after_the_directory_heard_it() {
    let mut rig = with_one_player();
    rig.acks_as_directory = Some(true);
    rig.pass(Duration::from_secs(30), |_| Ok(done()));
    rig.acks_as_directory = None;
    let mut pass = |seconds| {
        let each_second = (0..seconds).flat_map(|_| {
            let ack = PresenceAck { gateway: GatewayId(1), sent_at: rig.now, ..PresenceAck::default() };
            rig.gateway.on_message(rig.now, Peer::Node(NodeId(2)), Message::PresenceAck(ack));
            rig.pass(Duration::from_secs(1), |_| Err(Decline::Early))
        });
        goodbye(&each_second.collect::<Vec<_>>())
    };
    assert_eq!((pass(9), pass(1)), (None, Some(ErrorCode::Unavailable)));
}

/// Two nodes of five have died, and with them the directory. Returns in which second the player is sent away, and why,
/// if its zone gives this reply.
fn end_without_a_directory(reply: Result<Answer, Decline>) -> Option<(u32, ErrorCode)> {
    let mut rig = with_one_player();
    rig.acks_as_directory = Some(true);
    rig.pass(Duration::from_secs(30), |_| Ok(done()));
    let mut map = rig.gateway.map().unwrap().clone();
    map.version += 1;
    let member = map.nodes[&NodeId(1)].clone();
    map.nodes.extend((2..=5).map(|node| (NodeId(node), member.clone())));
    rig.hear(Message::Map(MapUpdate::Whole(map.into())));
    rig.acks_as_directory = None;
    (1..=30).find_map(|second| {
        for node in 3..=5 {
            let ack = PresenceAck { gateway: GatewayId(1), sent_at: rig.now, ..PresenceAck::default() };
            rig.gateway.on_message(rig.now, Peer::Node(NodeId(node)), Message::PresenceAck(ack));
        }
        goodbye(&rig.pass(Duration::from_secs(1), |_| reply.clone())).map(|code| (second, code))
    })
}

/// The limit of L3 from hooks-14.
#[test]
fn a_gateway_without_a_directory_keeps_only_the_players_whose_zones_answer() {
    assert_eq!(end_without_a_directory(Ok(done())), None);
    assert_eq!(end_without_a_directory(Err(Decline::Early)), Some((10, ErrorCode::Unavailable)));
}

/// Bug hooks-14 is open.
#[test]
#[should_panic(expected = "the player was sent away")]
fn a_player_keeps_its_connection_while_the_directory_and_its_zone_are_stopped() {
    assert_eq!(end_without_a_directory(Err(Decline::Early)), None, "the player was sent away");
}

fn guarded(table: u16) -> Schema {
    let extensions = vec![Extension::Access(Rules { has_admit_hook: true, ..Rules::NONE.clone() })];
    Schema { presence: Some(TableId(table)), extensions, ..Schema::default() }
}

/// The verdict that admits a player at the logical time 1,000.
fn admitted() -> Answer {
    Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Committed(Value::Int(1000)) }
}

/// A gateway whose game has `onAdmit`, with one player who was admitted at the logical time 1,000.
fn with_admitted_player() -> Rig {
    let mut rig = Rig::new(guarded(0), |_| {});
    list(&mut rig);
    answer_report(&mut rig);
    rig.connect(1, None);
    assert!(matches!(rig.pass(Duration::from_secs(1), |_| Ok(admitted()))[0], ServerMessage::Welcome(_)));
    rig
}

fn kick(stamp: u64) -> Vec<Kick> {
    vec![Kick { id: KickId { player: Key(1), stamp: Stamp(stamp) }, reason: "out".into() }]
}

#[test]
fn every_publish_of_a_game_with_on_admit_tells_the_shards_who_is_connected_and_asks_for_a_new_verdict() {
    let mut rig = with_admitted_player();
    rig.publish(guarded(0));
    let [news] = &news_within(&mut rig, 2)[..] else { panic!("the game may have gained `onConnect`") };
    assert_eq!((news.online, news.needs_admission, news.admitted), (true, true, Some(Stamp(1000))));
    rig.publish(guarded(0));
    let ban = Answer::Done {
        shard: ShardId(0),
        position: Position(2),
        outcome: Outcome::Rejected("banned".into()),
    };
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(1), |_| Ok(ban.clone()))), Some(ErrorCode::Forbidden));
}

/// How many rechecks come in so many seconds, if all news has this outcome.
fn rechecks_within(rig: &mut Rig, seconds: u64, value: Value) -> usize {
    let mut count = 0;
    rig.pass(Duration::from_secs(seconds), |ask| {
        count += usize::from(ask.arrival().is_some_and(Presence::is_recheck));
        Ok(Answer::Done {
            shard: ShardId(0),
            position: Position(1),
            outcome: Outcome::Committed(value.clone()),
        })
    });
    count
}

/// Bug k-ban.
#[test]
fn a_player_who_is_banned_without_a_kick_is_forbidden_within_five_seconds() {
    let mut rig = with_admitted_player();
    assert!((10..=16).contains(&rechecks_within(&mut rig, 40, Value::Float(2.5))));
    let ban = Answer::Done {
        shard: ShardId(0),
        position: Position(2),
        outcome: Outcome::Rejected("banned".into()),
    };
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(5), |_| Ok(ban.clone()))), Some(ErrorCode::Forbidden));
}

#[test]
fn rechecks_are_seldom_at_a_slow_hook_or_an_old_node_and_go_on_after_a_failure() {
    for value in [Value::Float(60.0), Value::Int(2000)] {
        assert_eq!(rechecks_within(&mut with_admitted_player(), 100, value), 2);
    }
    let mut rig = with_admitted_player();
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(30), |_| Err(Decline::Overloaded))), None);
    assert!(rechecks_within(&mut rig, 12, Value::Float(2.5)) > 0);
}

#[test]
fn a_game_without_on_admit_makes_no_rechecks() {
    let mut rig = with_admitted_player();
    rig.publish(Schema { presence: Some(TableId(0)), ..Schema::default() });
    assert_eq!(rechecks_within(&mut rig, 70, Value::Null), 0);
}

/// Bugs kits-9, tally-2 and laps-2. The hook is throttled for a while, and then bans the caller or admits it.
#[test]
fn a_call_waits_for_the_verdict_of_a_published_hook_unless_only_the_players_own_zone_is_stopped() {
    let (own, other) = (TableId(0), TableId(1));
    for (table, delay, millis, is_banned, runs) in [
        (own, Decline::Early, 4000, false, [0, 1]),
        (own, Decline::Early, 4000, true, [0, 0]),
        (own, Decline::NotRun, 1000, false, [1, 0]),
        (other, Decline::Early, 1000, false, [0, 1]),
        (other, Decline::Overloaded, 1000, true, [0, 0]),
        (other, Decline::NotWriter(None), 1000, false, [1, 0]),
    ] {
        let (mut rig, calls) = (with_admitted_player(), std::cell::Cell::new(0));
        let act = CallDef { name: "act".into(), table, key: None, params: Vec::new() };
        rig.publish(Schema { calls: vec![act], ..guarded(0) });
        let call = Call {
            number: 1,
            name: "act".into(),
            args: Cells::default(),
            settled_below: 1,
            born: Timestamp(0),
        };
        rig.gateway.on_client(rig.now, ConnectionId(1), ClientMessage::Call(call));
        let outcome = Outcome::Rejected("banned".into());
        let ban = Answer::Done { shard: ShardId(0), position: Position(2), outcome };
        let phases = [(millis, Err(delay.clone())), (2000, Ok(if is_banned { ban } else { done() }))];
        let ran = phases.map(|(millis, verdict)| {
            rig.pass(Duration::from_millis(millis), |ask| {
                let Ask::Call(_) = ask else { return verdict.clone() };
                calls.set(calls.get() + 1);
                Ok(done())
            });
            calls.take()
        });
        assert_eq!(ran, runs, "{table:?}, {delay:?}, {is_banned}");
    }
}

/// Bug lease-4. The gateway depends on each player's own zone, which confirms the connection or has kicked the player.
#[test]
fn a_connection_is_renewed_while_its_verdict_is_slow_and_its_calls_still_wait() {
    let outcome = Outcome::Rejected("banned".into());
    let ban = Ok(Answer::Done { shard: ShardId(0), position: Position(2), outcome });
    for (renewal, ends) in [
        (Ok(done()), [None, Some(ErrorCode::Forbidden)]),
        (ban.clone(), [Some(ErrorCode::Forbidden), None]),
        (Err(Decline::Early), [Some(ErrorCode::Unavailable), None]),
    ] {
        let mut rig = with_admitted_player();
        rig.acks_as_directory = None;
        assert_eq!(goodbye(&rig.pass(Duration::from_secs(12), |_| Ok(done()))), None);
        let own = CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() };
        rig.publish(Schema { calls: vec![own], ..guarded(0) });
        let call = Call {
            number: 1,
            name: "own".into(),
            args: Cells::default(),
            settled_below: 1,
            born: Timestamp(0),
        };
        rig.gateway.on_client(rig.now, ConnectionId(1), ClientMessage::Call(call));
        let mut renewals = 0;
        let ended = [(20, Err(Decline::Early)), (1, ban.clone())].map(|(seconds, verdict)| {
            goodbye(&rig.pass(Duration::from_secs(seconds), |ask| match ask {
                Ask::Call(_) => panic!("a call has gone ahead of the verdict"),
                Ask::Presence(news) if news.needs_admission => verdict.clone(),
                Ask::Presence(news) if news.online => {
                    assert!(news.is_beside_verdict() && news.admitted == Some(Stamp(1000)), "{news:?}");
                    renewals += usize::from(renewal.is_ok());
                    renewal.clone()
                }
                _ => Ok(done()),
            }))
        });
        assert_eq!(ended, ends, "{renewal:?}");
        assert!(renewals <= 21, "{renewals} renewals");
    }
}

/// Bug surge-1.
#[test]
fn a_call_to_another_row_outwaits_a_slow_verdict_unless_that_rows_zone_is_stopped() {
    for is_stopped in [false, true] {
        let mut rig = with_admitted_player();
        let act = CallDef { name: "act".into(), table: TableId(1), key: None, params: Vec::new() };
        rig.publish(Schema { calls: vec![act], ..guarded(0) });
        let call = Call {
            number: 1,
            name: "act".into(),
            args: Cells::default(),
            settled_below: 1,
            born: Timestamp(0),
        };
        rig.gateway.on_client(rig.now, ConnectionId(1), ClientMessage::Call(call));
        let answered = [(2, false), (3, false), (1, true)].map(|(seconds, has_verdict)| {
            let told = rig.pass(Duration::from_secs(seconds), |ask| match ask {
                Ask::Presence(_) if !has_verdict => Err(Decline::Early),
                Ask::Locate(_) if is_stopped => Err(Decline::NotWriter(None)),
                _ => Ok(done()),
            });
            told.iter().find_map(|it| match it {
                ServerMessage::Answer { answer, .. } => Some(answer.position().is_some()),
                _ => None,
            })
        });
        assert_eq!(answered, if is_stopped { [Some(false), None, None] } else { [None, None, Some(true)] });
    }
}

/// Bug x-handed-over-without-a-verdict. A young gateway would need the verdict, and would have to turn the player away.
#[test]
fn a_player_who_belongs_to_another_gateway_stays_until_its_verdict_has_come() {
    for (delay, is_due_first) in [(Decline::NotRun, false), (Decline::Early, false), (Decline::NotRun, true)]
    {
        let mut rig = with_admitted_player();
        rig.gateway.on_edge_input(rig.now, crate::rig::spread_to(2));
        let leaves_within = |rig: &mut Rig, millis, verdict: Result<Answer, Decline>| {
            let told = rig.pass(Duration::from_millis(millis), |_| verdict.clone());
            told.iter().any(|it| matches!(it, ServerMessage::Redirect { .. }))
        };
        assert!(!leaves_within(&mut rig, if is_due_first { 1900 } else { 0 }, Ok(admitted())));
        rig.publish(guarded(0));
        assert!(!leaves_within(&mut rig, 8000, Err(delay.clone())), "{delay:?}");
        assert!(leaves_within(&mut rig, 8000, Ok(admitted())), "{delay:?}");
    }
}

/// A game with `onAdmit` is published for 600 players, and the last of them calls at once. An answer takes 30 ms.
fn with_a_call_behind_a_crowd() -> Rig {
    let mut rig = with_admitted_player();
    let last = Vec::from_iter((2..=600).map(|player| rig.connect(player, None))).pop().unwrap();
    rig.pass(Duration::from_secs(1), |_| Ok(done()));
    rig.latency = Duration::from_millis(30);
    let own = CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() };
    rig.publish(Schema { calls: vec![own], ..guarded(0) });
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, last, ClientMessage::Call(call));
    rig
}

/// The bug gates-1.
#[test]
fn after_a_publish_a_caller_is_asked_about_before_its_call_and_before_an_idle_crowd() {
    let (mut rig, mut order) = (with_a_call_behind_a_crowd(), Vec::new());
    rig.pass(Duration::from_millis(500), |ask| {
        match ask {
            Ask::Presence(news) if news.needs_admission && news.row.key() == Key(600) => {
                order.push("verdict")
            }
            Ask::Call(_) => order.push("call"),
            _ => {}
        }
        Ok(done())
    });
    assert_eq!(order, ["verdict", "call"]);
}

#[test]
fn a_call_that_waits_for_the_verdicts_of_a_stopped_zone_is_refused_within_two_seconds() {
    let told = with_a_call_behind_a_crowd().pass(Duration::from_secs(2), |_| Err(Decline::NotWriter(None)));
    assert!(
        told.iter().any(|it| matches!(
            it,
            ServerMessage::Answer { answer: zonedb_protocol::Answer::Refused(_), .. }
        ))
    );
}

/// A game with `onAdmit` is published for 600 players. Its one call goes to another row than the caller's.
fn with_a_crowd_after_a_publish() -> (Rig, Vec<ConnectionId>, Call) {
    let mut rig = with_admitted_player();
    let crowd = Vec::from_iter((2..=600).map(|player| rig.connect(player, None)));
    rig.pass(Duration::from_secs(1), |_| Ok(done()));
    rig.latency = Duration::from_millis(30);
    let rob = CallDef { name: "rob".into(), table: TableId(1), key: None, params: Vec::new() };
    rig.publish(Schema { calls: vec![rob], ..guarded(0) });
    let call =
        Call { number: 1, name: "rob".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    (rig, crowd, call)
}

/// The bug laps-2. Of the last two players, only the one who is not banned gets its call through.
#[test]
fn an_idle_player_whom_a_publish_bans_cannot_call_another_row_later() {
    let (mut rig, crowd, call) = with_a_crowd_after_a_publish();
    let mut calls = 0;
    let mut serve = |ask: &Ask| {
        calls += usize::from(matches!(ask, Ask::Call(_)));
        let is_banned = ask.arrival().is_some_and(|it| it.needs_admission && it.row.key() == Key(600));
        let outcome = Outcome::Rejected("banned".into());
        Ok(if is_banned {
            Answer::Done { shard: ShardId(0), position: Position(2), outcome }
        } else {
            done()
        })
    };
    let told = rig.pass(Duration::from_millis(300), &mut serve);
    for &id in crowd.iter().rev().take(2) {
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call.clone()));
    }
    rig.pass(Duration::from_millis(300), &mut serve);
    assert_eq!((calls, goodbye(&told)), (1, Some(ErrorCode::Forbidden)));
}

/// The bug laps-3.
#[test]
fn a_publish_does_not_hold_the_calls_of_a_crowd() {
    let (mut rig, crowd, call) = with_a_crowd_after_a_publish();
    for &id in &crowd {
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call.clone()));
    }
    let mut calls = 0;
    rig.pass(Duration::from_millis(500), |ask| {
        calls += usize::from(matches!(ask, Ask::Call(_)));
        Ok(done())
    });
    assert_eq!(calls, crowd.len());
}

#[test]
fn a_kick_on_the_table_to_which_the_hooks_have_moved_is_not_compared_with_an_admission_on_the_old_one() {
    let mut rig = with_admitted_player();
    rig.publish(guarded(1));
    assert_eq!(news_within(&mut rig, 1)[0].admitted, Some(Stamp(0)));
    rig.hear(Message::Kicks(kick(500)));
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(1), |_| Ok(done()))), Some(ErrorCode::Forbidden));
}

#[test]
fn a_kick_that_another_node_passes_on_ends_the_connection() {
    let mut rig = with_admitted_player();
    rig.hear(Message::Relay(Relay {
        node: NodeId(2),
        gateway: GatewayId(1),
        content: Relayed::Kicks(kick(2000)),
    }));
    assert_eq!(goodbye(&rig.pass(Duration::from_secs(1), |_| Ok(done()))), Some(ErrorCode::Forbidden));
}

/// The player's zone may be running on the other side of a partition, and may have kicked it.
#[test]
fn in_a_game_with_on_admit_the_directory_s_word_keeps_a_player_whose_zone_is_not_heard_for_only_ten_seconds()
{
    for (mut rig, end) in [(with_admitted_player(), Some(ErrorCode::Unavailable)), (with_one_player(), None)]
    {
        rig.acks_as_directory = None;
        let mut pass = |seconds| {
            let each_second = (0..seconds).flat_map(|_| {
                let (gateway, sent_at) = (GatewayId(1), rig.now);
                let ack = PresenceAck { gateway, sent_at, is_renewed: true, ..PresenceAck::default() };
                rig.gateway.on_message(rig.now, Peer::Node(NodeId(2)), Message::PresenceAck(ack));
                rig.pass(Duration::from_secs(1), |_| Err(Decline::Early))
            });
            goodbye(&each_second.collect::<Vec<_>>())
        };
        assert_eq!((pass(9), pass(1)), (None, end));
    }
}

#[test]
fn a_node_that_does_not_answer_is_sent_its_reports_and_the_overdue_closings_through_one_that_does() {
    let mut rig = with_one_player();
    let mut map = rig.gateway.map().unwrap().clone();
    map.version += 1;
    map.nodes.insert(NodeId(2), map.nodes[&NodeId(1)].clone());
    rig.hear(Message::Map(MapUpdate::Whole(map.into())));
    rig.gateway.on_disconnect(rig.now, ConnectionId(1));
    rig.pass(Duration::from_secs(14), |_| Err(Decline::Early));
    let Some((NodeId(1), Relay { node: NodeId(2), content: Relayed::Report(_, closings), .. })) =
        rig.relays.last()
    else {
        panic!("{:?}", rig.relays)
    };
    assert!(matches!(closings[..], [Presence { online: false, .. }]), "{closings:?}");
}

#[test]
fn a_connection_is_closed_once_its_session_has_made_a_later_one_elsewhere() {
    let mut rig = with_one_player();
    let ends = [1, 2].map(|number| {
        rig.hear(Message::Reconnected { player: Key(1), session: SessionId(1), number });
        goodbye(&rig.pass(Duration::from_millis(100), |_| Ok(done())))
    });
    assert_eq!(ends, [None, Some(ErrorCode::Unavailable)]);
}

/// A gateway that has been known for this many seconds has been sent every kick that a fresh record may have missed.
const OLD_ENOUGH: u64 = 47;

/// The admitted player is moved to a gateway that has been known to the node for this many seconds, after `story`.
fn moved(seconds: u64, story: impl FnOnce(&mut Rig, &mut zonedb_edge::Admission)) -> Rig {
    let mut first = with_admitted_player();
    stay_known(&mut first, seconds, Ok(done()));
    let mut admission = first.admission.expect("its edge has been told");
    let mut other = Rig::new(guarded(0), |_| {});
    list(&mut other);
    answer_report(&mut other);
    other.pass(Duration::from_secs(seconds), |_| Ok(done()));
    story(&mut other, &mut admission);
    let id = other.connect(1, Some(2));
    other.gateway.on_edge_input(other.now, Input::Admitted(id, admission));
    other
}

fn is_served_without_writer(rig: &mut Rig) -> bool {
    let told = rig.pass(Duration::from_secs(3), |_| Err(Decline::NotWriter(None)));
    let is_welcomed = told.iter().any(|it| matches!(it, ServerMessage::Welcome(_)));
    assert_eq!(goodbye(&told).is_none(), is_welcomed);
    is_welcomed
}

#[test]
fn an_admitted_player_can_be_moved_to_another_gateway_while_its_own_shard_has_no_writer() {
    let mut rig = moved(OLD_ENOUGH, |_, _| {});
    assert!(is_served_without_writer(&mut rig), "the admitted player was sent away");
    let banned =
        Answer::Done { shard: ShardId(0), position: Position(2), outcome: Outcome::Rejected("no".into()) };
    assert_eq!(
        goodbye(&rig.pass(Duration::from_secs(3), |_| Ok(banned.clone()))),
        Some(ErrorCode::Forbidden)
    );
}

/// The limit of L4 from checks-5. This gateway cannot tell whether the player has just been kicked.
#[test]
fn a_move_to_a_gateway_that_has_just_started_needs_the_admitted_players_shard() {
    assert!(!is_served_without_writer(&mut moved(1, |_, _| {})));
    assert_eq!(welcomes(&mut moved(1, |_, _| {}), 3000, Ok(admitted())), 1);
}

/// That part of checks-5 is open.
#[test]
#[should_panic(expected = "the admitted player was sent away")]
fn an_admitted_player_can_be_moved_to_a_new_gateway_while_its_own_shard_has_no_writer() {
    assert!(is_served_without_writer(&mut moved(1, |_, _| {})), "the admitted player was sent away");
}

/// So is this part. The shard's verdict, once it has a writer again, shows that the player was banned.
#[test]
#[should_panic(expected = "the banned player was served")]
fn a_player_who_is_banned_without_a_kick_is_not_served_after_a_move() {
    let mut rig = moved(OLD_ENOUGH, |_, _| {});
    let mut told = rig.pass(Duration::from_secs(1), |_| Err(Decline::NotWriter(None)));
    let outcome = Outcome::Rejected("no".into());
    let banned = Answer::Done { shard: ShardId(0), position: Position(2), outcome };
    told.extend(rig.pass(Duration::from_secs(3), |_| Ok(banned.clone())));
    assert_eq!(goodbye(&told), Some(ErrorCode::Forbidden));
    assert!(!told.iter().any(|it| matches!(it, ServerMessage::Welcome(_))), "the banned player was served");
}

#[test]
fn an_earlier_admission_counts_for_nothing_if_it_is_forged_or_a_kick_has_come_since() {
    let kicked = |stamp| {
        moved(OLD_ENOUGH, |rig, _| {
            rig.hear(Message::Kicks(kick(stamp)));
            rig.pass(Duration::from_secs(2), |_| Ok(done()));
        })
    };
    assert!(is_served_without_writer(&mut kicked(500)));
    assert!(!is_served_without_writer(&mut kicked(2000)));
    assert!(!is_served_without_writer(&mut moved(OLD_ENOUGH, |_, admission| admission.stamp = Stamp(3000))));
}

/// A gateway that every node knows, in a game with hooks.
fn known_gateway(limit: usize) -> Rig {
    let schema = Schema { presence: Some(TableId(0)), ..Schema::default() };
    let mut rig = Rig::new(schema, |config| config.presences_owed = limit);
    list(&mut rig);
    answer_report(&mut rig);
    rig
}

/// How many players are welcomed in so many milliseconds, while their shard gives this reply.
fn welcomes(rig: &mut Rig, millis: u64, reply: Result<Answer, Decline>) -> usize {
    let told = rig.pass(Duration::from_millis(millis), |_| reply.clone());
    assert_eq!(goodbye(&told), None);
    told.iter().filter(|message| matches!(message, ServerMessage::Welcome(_))).count()
}

#[test]
fn a_player_who_is_about_to_be_seen_off_is_welcomed_only_once_that_cannot_happen() {
    let stopped = || Err(Decline::NotWriter(None));
    // The shard confirms the connection, or the warning is withdrawn, or it has run out.
    for way in 0..3 {
        let mut rig = known_gateway(LIMIT);
        rig.leaving = vec![RowId::new(TableId(0), Key(1))];
        answer_report(&mut rig);
        rig.connect(2, None);
        assert_eq!(welcomes(&mut rig, 1, stopped()), 1, "another player does not wait");
        rig.connect(1, None);
        assert_eq!(welcomes(&mut rig, 700, stopped()), 0);
        let welcomed = match way {
            0 => welcomes(&mut rig, 100, Ok(done())),
            1 => {
                rig.leaving.clear();
                welcomes(&mut rig, 700, stopped())
            }
            _ => welcomes(&mut rig, 1000, stopped()),
        };
        assert_eq!(welcomed, 1);
    }
}

/// Bug hooks-1943.
#[test]
fn a_call_that_has_waited_for_its_welcome_is_still_refused_within_two_seconds() {
    for is_warning_withdrawn in [true, false] {
        let own = CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() };
        let mut rig = known_gateway(LIMIT);
        rig.publish(Schema { presence: Some(TableId(0)), calls: vec![own], ..Schema::default() });
        rig.leaving = vec![RowId::new(TableId(0), Key(1))];
        answer_report(&mut rig);
        let id = rig.connect(1, None);
        let (args, born) = (Cells::default(), Timestamp(0));
        let call = Call { number: 1, name: "own".into(), args, settled_below: 1, born };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        let refusals = |rig: &mut Rig, millis| {
            let told = rig.pass(Duration::from_millis(millis), |_| Err(Decline::NotWriter(None)));
            assert_eq!(goodbye(&told), None);
            let is_refusal = |it: &&ServerMessage| {
                matches!(it, ServerMessage::Answer { answer: zonedb_protocol::Answer::Refused(_), .. })
            };
            told.iter().filter(is_refusal).count()
        };
        assert_eq!(refusals(&mut rig, 700), 0);
        rig.leaving.retain(|_| !is_warning_withdrawn);
        assert_eq!(refusals(&mut rig, 700), 0, "a new writer may be about to take it");
        assert_eq!(refusals(&mut rig, 500), 1, "it was not refused in time");
    }
}

/// Bug hooks-2080.
#[test]
fn a_wait_for_the_welcome_takes_no_time_from_calls_whose_zone_has_a_writer() {
    let own = CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() };
    let mut rig = known_gateway(LIMIT);
    rig.publish(Schema { presence: Some(TableId(0)), calls: vec![own], ..Schema::default() });
    rig.leaving = vec![RowId::new(TableId(0), Key(1))];
    answer_report(&mut rig);
    let id = rig.connect(1, None);
    for number in 1..=3 {
        let (args, born) = (Cells::default(), Timestamp(0));
        let call = Call { number, name: "own".into(), args, settled_below: 1, born };
        rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    }
    let refusals = |rig: &mut Rig, millis| {
        let told = rig.pass(Duration::from_millis(millis), |_| Err(Decline::Early));
        let is_refusal = |it: &&ServerMessage| {
            matches!(it, ServerMessage::Answer { answer: zonedb_protocol::Answer::Refused(_), .. })
        };
        told.iter().filter(is_refusal).count()
    };
    assert_eq!(refusals(&mut rig, 2800), 0, "the calls have had under 1.5 s since the welcome");
    assert_eq!(refusals(&mut rig, 700), 3);
}

#[test]
fn an_answer_that_has_been_overtaken_withdraws_no_warning() {
    let mut rig = known_gateway(LIMIT);
    rig.leaving = vec![RowId::new(TableId(0), Key(1))];
    answer_report(&mut rig);
    rig.hear(Message::PresenceAck(PresenceAck { gateway: GatewayId(1), ..PresenceAck::default() }));
    rig.connect(1, None);
    assert_eq!(welcomes(&mut rig, 1, Err(Decline::NotWriter(None))), 0);
}

/// Player 1's zone takes its first arrival and then stops. Its page keeps connecting, and each time in `session`.
fn check_that_reconnects_do_not_fill_the_gateway(session: impl Fn(u64) -> u64) {
    let mut rig = known_gateway(LIMIT);
    let mut closed = BTreeSet::new();
    for round in 0..4 * LIMIT as u64 {
        rig.connection = round + 1;
        let id = rig.connect_as(ConnectionId(10 + round), 1, session(round), None);
        let reply = if round == 0 { Ok(done()) } else { Err(Decline::NotWriter(None)) };
        assert_eq!(welcomes(&mut rig, 100, reply), 1);
        rig.gateway.on_disconnect(rig.now, id);
    }
    rig.pass(Duration::from_secs(15), |_| Err(Decline::NotWriter(None)));
    rig.pass(Duration::from_secs(3), |ask| {
        closed.extend(if let Ask::Presence(news) = ask { Some(news.session.0) } else { None });
        Ok(done())
    });
    assert!(closed.contains(&session(0)) && closed.len() <= 2, "{closed:?}");
}

#[test]
fn the_reconnects_of_a_stopped_zone_s_player_do_not_fill_the_gateway() {
    check_that_reconnects_do_not_fill_the_gateway(|_| 1);
}

#[test]
fn nor_do_they_if_each_has_a_new_session() {
    check_that_reconnects_do_not_fill_the_gateway(|round| round + 1);
}

/// A shard that takes the arrival which a call carries declines that call as early.
#[test]
fn a_lease_that_only_a_refused_call_can_have_opened_is_closed() {
    let own = CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() };
    let mut rig = known_gateway(LIMIT);
    rig.publish(Schema { presence: Some(TableId(0)), calls: vec![own], ..Schema::default() });
    let id = rig.connect(1, None);
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    rig.gateway.on_disconnect(rig.now, id);
    rig.pass(Duration::from_secs(3), |ask| {
        Err(if let Ask::Call(_) = ask { Decline::Early } else { Decline::Overloaded })
    });
    assert_eq!(news_within(&mut rig, 10).iter().map(|news| news.online).collect::<Vec<_>>(), [false]);
}

#[test]
fn an_admitted_player_is_welcomed_before_an_edge_that_is_short_of_time_moves_it_on() {
    assert_eq!(welcomes(&mut moved(OLD_ENOUGH, |_, _| {}), 180, Err(Decline::NotWriter(None))), 1);
}

/// The bug hooks-551. The player was kicked, and its session dials again twice a second.
#[test]
fn connections_that_on_admit_refuses_do_not_keep_a_player_online() {
    let mut rig = with_admitted_player();
    rig.gateway.on_disconnect(rig.now, ConnectionId(1));
    let mut is_closed = false;
    for attempt in 2..60 {
        rig.connection = attempt;
        rig.connect_as(ConnectionId(attempt), 1, 1, None);
        let told = rig.pass(Duration::from_millis(500), |ask| {
            is_closed |= ask.arrival().is_none();
            let outcome = Outcome::Rejected("banned".into());
            let refusal = Answer::Done { shard: ShardId(0), position: Position(1), outcome };
            Ok(if ask.arrival().is_some() { refusal } else { done() })
        });
        assert_eq!(goodbye(&told), Some(ErrorCode::Forbidden));
        rig.gateway.on_disconnect(rig.now, ConnectionId(attempt));
    }
    assert!(is_closed, "its lease is never closed");
}

/// The shard of a banned player. It notes the closings that it is sent.
fn ban(closings: &mut Vec<Presence>, ask: &Ask) -> Result<Answer, Decline> {
    if let Ask::Presence(news @ Presence { online: false, .. }) = ask {
        closings.push(news.clone());
        return Ok(done());
    }
    Ok(Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Rejected("banned".into()) })
}

/// A connection is always waiting for its verdict, and may have closed before that comes.
#[test]
fn nor_do_they_if_they_overlap_and_no_report_has_them() {
    for (has_one_session, hangs_up) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut rig, mut closings) = (with_admitted_player(), Vec::new());
        rig.gateway.on_disconnect(rig.now, ConnectionId(1));
        rig.latency = Duration::from_millis(100);
        rig.unconfirmed.clear();
        for attempt in 2..1200 {
            rig.connection = attempt;
            rig.connect_as(ConnectionId(attempt), 1, if has_one_session { 1 } else { attempt }, None);
            rig.gateway.on_disconnect(
                rig.now,
                ConnectionId(if hangs_up { attempt } else { attempt.saturating_sub(9) }),
            );
            rig.pass(Duration::from_millis(20), |ask| ban(&mut closings, ask));
            assert!(attempt < 510 || closings.len() == 1, "at {attempt}: {closings:?}");
        }
        assert!(closings[0].is_last && closings[0].session == SessionId(1));
        assert_eq!(rig.unconfirmed, []);
    }
}

/// It has come back in time, and its zone is slow to say whether it may.
#[test]
fn a_player_who_waits_for_on_admit_is_in_every_report_that_quotes_a_later_answer() {
    let mut rig = with_admitted_player();
    rig.gateway.on_disconnect(rig.now, ConnectionId(1));
    rig.pass(Duration::from_millis(9900), |_| Ok(done()));
    let came = rig.now;
    rig.connect_as(ConnectionId(2), 1, 1, None);
    let mut arrivals = Vec::new();
    rig.pass(Duration::from_millis(1200), |ask| {
        let Ask::Presence(news) = ask else { return Err(Decline::Early) };
        arrivals.extend(news.online.then_some(news.connection));
        assert!(news.online || news.connection < came.0, "the closing would undo the arrival");
        Err(Decline::Early)
    });
    assert!(arrivals.iter().all(|it| *it == came.0));
    assert!(!rig.unconfirmed.is_empty() && rig.last_empty_report <= Timestamp(came.0));
}

/// The first attempt may have been accepted before the ban, or may yet be after it.
#[test]
fn a_lease_is_closed_after_a_refusal_if_another_attempt_may_have_opened_it() {
    let (mut rig, mut closings) = (with_admitted_player(), Vec::new());
    let id = rig.connect(2, None);
    rig.gateway.effects().for_each(drop);
    let told = rig.pass(Duration::from_secs(1), |ask| ban(&mut closings, ask));
    assert_eq!(goodbye(&told), Some(ErrorCode::Forbidden));
    rig.gateway.on_disconnect(rig.now, id);
    rig.pass(Duration::from_secs(11), |ask| ban(&mut closings, ask));
    assert_eq!(closings.iter().map(|news| news.row.key()).collect::<Vec<_>>(), [Key(2)]);
}

/// The gateway is paused between an arrival and its verdict, while the closing of the last connection falls due.
#[test]
fn a_closing_waits_for_a_verdict_that_is_older_than_a_lease() {
    let mut rig = with_admitted_player();
    rig.gateway.on_disconnect(rig.now, ConnectionId(1));
    rig.latency = Duration::from_millis(11_000);
    rig.connect_as(ConnectionId(2), 1, 1, None);
    rig.pass(Duration::from_millis(1), |_| Ok(done()));
    rig.now = rig.now + Duration::from_millis(10_500);
    rig.pass(Duration::from_secs(1), |ask| {
        assert!(ask.arrival().is_some(), "{ask:?}");
        Ok(done())
    });
}

/// Lets time pass, in which the node knows the gateway.
fn stay_known(rig: &mut Rig, seconds: u64, result: Result<Answer, Decline>) {
    rig.acks_as_directory = Some(true);
    rig.pass(Duration::from_secs(seconds), |_| result.clone());
}

/// The bug edges-540: a record of an admission was good for ever, and a kick was forgotten after 15 s.
#[test]
fn an_edge_cannot_bring_a_kicked_player_back_with_an_old_admission() {
    for (is_kick_heard, seconds) in [(true, 20), (true, 55), (true, 100), (false, 65)] {
        let mut rig = moved(OLD_ENOUGH, |rig, _| {
            if is_kick_heard {
                rig.hear(Message::Kicks(kick(2000)));
            }
            stay_known(rig, seconds, Ok(done()));
        });
        assert!(!is_served_without_writer(&mut rig), "after {seconds} s");
    }
    assert!(!is_served_without_writer(&mut moved(OLD_ENOUGH, |rig, admission| {
        stay_known(rig, 65, Ok(done()));
        admission.at = Timestamp(rig.now.0);
    })));
}

/// The bug edges-540: the player may have been kicked and banned before the nodes knew this gateway.
#[test]
fn a_gateway_does_not_go_by_an_admission_from_before_it_started() {
    let record = with_admitted_player().admission.unwrap();
    for seconds in [4, 30, 50] {
        let mut rig = moved(seconds, |_, admission| *admission = record);
        assert!(!is_served_without_writer(&mut rig), "a banned player is let in after {seconds} s");
    }
}

/// The record's gateway may have had a clock that is 20 s ahead, and have gone on serving for 15 s after the kick.
#[test]
fn nor_by_one_that_seems_only_a_little_later() {
    assert!(!is_served_without_writer(&mut moved(33, |_, _| {})), "a banned player is let in");
}

#[test]
fn nor_by_one_from_before_the_nodes_gave_up_on_it() {
    let mut rig = moved(OLD_ENOUGH, |rig, _| {
        rig.acks_as_directory = None;
        rig.pass(Duration::from_secs(15), |_| Ok(done()));
        assert!(!rig.gateway.is_known_to_nodes());
        stay_known(rig, 5, Ok(done()));
        assert!(rig.gateway.is_known_to_nodes());
    });
    assert!(!is_served_without_writer(&mut rig), "a banned player is let in");
}

#[test]
fn an_admission_is_renewed_while_its_connection_lasts_but_not_by_showing_it() {
    let mut old = with_admitted_player();
    stay_known(&mut old, 70, Ok(done()));
    let mut rig = moved(4, |rig, admission| {
        stay_known(rig, 70, Ok(done()));
        *admission = old.admission.unwrap();
    });
    assert!(is_served_without_writer(&mut rig));
    assert_eq!(rig.admission, None);
    stay_known(&mut rig, 10, Err(Decline::NotWriter(None)));
    assert!(rig.admission.is_some());
}
