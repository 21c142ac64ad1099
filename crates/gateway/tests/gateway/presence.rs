//! A gateway whose one shard takes no writes, while players come and go.

use crate::rig::{Rig, goodbye};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_model::request::{Answer, Ask, Decline, Outcome};
use zonedb_model::schema::{CallDef, Schema};
use zonedb_model::{Cells, Key, Position, ShardId, TableId, Timestamp, Value};
use zonedb_protocol::{Call, ClientMessage, ErrorCode};

const LIMIT: usize = 200;

fn done() -> Answer {
    Answer::Done { shard: ShardId(0), position: Position(1), outcome: Outcome::Committed(Value::Null) }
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
    let hooked = |table: Option<u8>| Schema { presence: table.map(TableId), ..Schema::default() };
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
