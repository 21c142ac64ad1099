//! A gateway whose one shard takes no writes, while players come and go.

use crate::rig::{Rig, goodbye};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_model::request::{Answer, Ask, Decline, Outcome};
use zonedb_model::schema::Schema;
use zonedb_model::{Key, Position, ShardId, TableId, Value};
use zonedb_protocol::ErrorCode;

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
