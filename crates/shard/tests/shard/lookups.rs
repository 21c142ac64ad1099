//! An operator's search by an indexed column.

use crate::game::{GOLD, MARKS, PLAYER, STARTING_GOLD, player};
use crate::world::{SHARDS, World, middle};
use zonedb_format::lookup::{Lookup, MATCHES_MAX, Matches};
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Request};
use zonedb_model::{ColumnId, ShardId, Value, codec};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

fn lookup(column: ColumnId, value: i64) -> Ask {
    Ask::Lookup(Lookup { table: PLAYER, column, value: Value::Int(value), game_version: 0 })
}

fn matches(world: &mut World, shard: ShardId, gold: i64) -> Matches {
    match world.ask(shard, lookup(GOLD, gold)) {
        Ok(Answer::Done { outcome: Outcome::Committed(Value::Bytes(bytes)), .. }) => {
            codec::decode(&bytes).unwrap()
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_row_is_found_in_its_source_until_its_destination_has_it() {
    let mut world = World::new(Limits::default());
    let key = world.join(A, A);
    let found = |world: &mut World, gold| {
        [A, B].map(|shard| matches(world, shard, gold).rows.iter().any(|row| row.id == player(key)))
    };
    assert_eq!(found(&mut world, STARTING_GOLD), [true, false]);
    let call = world.new_call(key, "move", &[middle(B)]);
    world.ask(A, Ask::Call(call)).unwrap();
    assert_eq!((world.holder(player(key)), found(&mut world, STARTING_GOLD)), (None, [true, false]));
    assert_eq!(found(&mut world, STARTING_GOLD + 1), [false, false]);
    world.settle();
    assert_eq!(found(&mut world, STARTING_GOLD), [false, true]);
}

#[test]
fn a_large_shard_answers_once_its_index_is_whole_and_says_that_more_rows_match() {
    let mut world = World::new(Limits { slice_rows: 4, ..Limits::default() });
    (0..MATCHES_MAX).for_each(|_| _ = world.join(A, A));
    let request = Request { ticket: 0, shard: A, awaiting: None, ask: lookup(GOLD, STARTING_GOLD) };
    assert_eq!(world.request(&request).result, Err(Decline::Early));
    (0..100).for_each(|_| world.tick(A));
    for has_more in [false, true] {
        let found = matches(&mut world, A, STARTING_GOLD);
        assert_eq!((found.rows.len(), found.has_more), (MATCHES_MAX, has_more));
        world.join(A, A);
    }
}

#[test]
fn a_column_without_an_index_is_refused() {
    let answer = World::new(Limits::default()).ask(A, lookup(MARKS, 0));
    assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Rejected(_), .. })), "{answer:?}");
}
