//! Loading the rows that a world once held.

use crate::game::{ITEM, PLAYER, player};
use crate::world::{SHARDS, World, key_at, middle};
use zonedb_format::request::{Answer, AroundLoad, Ask, Load, Outcome};
use zonedb_model::{Cells, Key, NewRow, Position, RowId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];

fn load(world: &mut World, rows: impl IntoIterator<Item = NewRow>) {
    let id = world.zone(A).writer.position().0;
    let answer = world.ask(A, Ask::Load(Load { id, rows: rows.into_iter().collect() }));
    assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{answer:?}");
    world.settle();
}

fn item(count: u64, place: Value) -> NewRow {
    NewRow { table: ITEM, key: Some(Key::minted(A, count)), cells: Cells::numbered([place]) }
}

fn player_in(zone: ShardId, key: u64) -> NewRow {
    NewRow { table: PLAYER, key: Some(Key(key)), cells: Cells::numbered([middle(zone), Value::Int(0)]) }
}

#[test]
fn a_minted_key_that_is_loaded_again_arrives_after_the_deletion_of_its_earlier_row() {
    let mut world = World::default();
    let key = world.join(C, C);
    load(&mut world, [item(0, Value::Row(player(key)))]);
    world.call(key, "quit", &[]).unwrap();
    let is_deletion = |change: &_| matches!(change, zonedb_format::log::Change::Delete(_));
    let deleted = world.history(C).iter().position(|(txn, _)| txn.changes.iter().any(is_deletion)).unwrap();
    world.fail_over(A);
    world.fail_over(A);
    load(&mut world, [item(0, middle(B))]);
    assert_eq!(world.holder(RowId::new(ITEM, Key::minted(A, 0))), Some(B));
    assert_eq!(
        world.zone(B).writer.image().outline().dependencies.get(C),
        Some(Position(deleted as u64 + 1))
    );
}

#[test]
fn owners_are_loaded_however_many_rows_are_waiting_for_them() {
    let mut world =
        World::new(Limits { transaction_bytes: 20_000, carried_bytes: 25_000, ..Limits::default() });
    let keys = Vec::from_iter((0..20).map(|n| key_at(A, n)));
    for (index, key) in (0..).zip(&keys) {
        load(&mut world, (0..20).map(|n| item(20 * index + n, Value::Row(player(*key)))));
    }
    load(&mut world, keys.iter().map(|key| player_in(B, *key)));
    assert_eq!(world.rows().iter().filter(|(shard, ..)| *shard == B).count(), 420);
    assert!(world.batch_bytes().all(|bytes| bytes < 100_000));
}

#[test]
fn a_row_that_row_transfers_had_taken_past_what_it_may_own_is_loaded_with_all_of_it() {
    let mut world = World::new(Limits { owned_bytes: 12_000, ..Limits::default() });
    let key = key_at(A, 0);
    load(&mut world, [player_in(A, key)]);
    load(&mut world, (0..100).map(|n| item(n, Value::Row(player(key)))));
    assert_eq!(world.rows().len(), 101);
}

/// Bug tools-7.
#[test]
fn a_load_that_has_been_forgotten_does_not_run_again() {
    let mut world = World::default();
    let make = |world: &mut World, id, rows| {
        let after = world.zone(A).writer.position();
        Ask::AroundLoad(AroundLoad::Make {
            load: Load { id, rows },
            after: Some(after),
            carried: Default::default(),
        })
    };
    let first = make(&mut world, 0, vec![NewRow { key: None, ..item(0, middle(A)) }]);
    let done = world.ask(A, first.clone());
    for id in 1..=1030 {
        let other = make(&mut world, id, Vec::new());
        assert!(matches!(world.ask(A, other), Ok(Answer::Done { .. })));
        assert_eq!(world.ask(A, first.clone()), if id < 1024 { done.clone() } else { Ok(Answer::Unknown) });
    }
    assert_eq!(world.rows().len(), 1);
}
