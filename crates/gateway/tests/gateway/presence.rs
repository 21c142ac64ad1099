//! A gateway whose one shard takes no writes, while players come and go.

use crate::rig::{Rig, goodbye};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_model::request::{Answer, Ask, Decline, Outcome};
use zonedb_model::schema::{CallDef, Schema};
use zonedb_model::{Cells, Key, Message, Position, ShardId, TableId, Timestamp, Value};
use zonedb_protocol::{Call, ClientMessage, ErrorCode, ServerMessage};

const LIMIT: usize = 200;

fn done() -> Answer {
    Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Committed(Value::Null) }
}

/// The directory puts the gateway on the map.
fn list(rig: &mut Rig) {
    rig.is_listed = true;
    rig.publish(rig.gateway.map().unwrap().game.schema.clone());
}

/// The node answers one of the gateway's reports.
fn answer_report(rig: &mut Rig) {
    rig.hear(Message::NodeTime(Timestamp(1)));
    rig.pass(Duration::from_millis(100), |_| Err(Decline::Overloaded));
}

/// A player connects and leaves. The error is why it was turned away.
fn visit(rig: &mut Rig, player: u64) -> Result<(), ErrorCode> {
    let id = rig.connect(player, None);
    rig.gateway.on_disconnect(rig.now, id);
    goodbye(&rig.pass(Duration::from_millis(100), |_| Err(Decline::Overloaded))).map_or(Ok(()), Err)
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
    let mut leases = BTreeMap::new();
    rig.pass(Duration::from_secs(15), |ask| {
        let Ask::Presence(news) = ask else { return Err(Decline::Overloaded) };
        leases.insert(news.session, news.online);
        Ok(done())
    });
    assert_eq!((leases.len(), leases.values().filter(|is_open| **is_open).count()), (2, 1));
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
    assert_eq!(told, [(0, Some(1)), (1, Some(2)), (0, None), (1, None)]);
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
