//! The limits on what a row may own, on the size of a transaction, on large moves and on dead letters.

use crate::game::{ITEM, player};
use crate::world::{SHARDS, World, middle, point};
use nix::time::ClockId;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Decline, Limit, Outcome};
use zonedb_model::{Key, Position, RowId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// The player `key` makes `count` items of `bytes` each, at `place`.
fn hoard(world: &mut World, key: u64, place: Value, count: i64, bytes: i64) -> Result<Value, String> {
    world.call(key, "hoard", &[place, Value::Int(count), Value::Int(bytes)])
}

fn owner(key: u64) -> Value {
    Value::Row(player(key))
}

fn items_in(world: &World, zone: ShardId) -> usize {
    world.rows().iter().filter(|(shard, id, _)| *shard == zone && id.table() == ITEM).count()
}

#[test]
fn a_write_may_not_take_what_a_row_owns_past_the_limit_and_there_is_room_again_once_some_has_gone() {
    let mut world = World::new(Limits { owned_bytes: 12_000, ..Limits::default() });
    let key = world.join(A, A);
    hoard(&mut world, key, owner(key), 10, 1_000).unwrap();
    for zone in [A, B, A] {
        world.call(key, "move", &[middle(zone)]).unwrap();
        assert!(hoard(&mut world, key, owner(key), 1, 1_000).unwrap_err().contains("may own at most"));
        assert!(world.call(key, "arm", &[Value::Int(100)]).unwrap_err().contains("may own at most"));
        world.fail_over(B);
    }
    for _ in 0..3 {
        world.call(key, "pass", &[middle(A)]).unwrap();
    }
    world.call(key, "arm", &[Value::Int(300)]).unwrap();
    assert!(hoard(&mut world, key, owner(key), 2, 1_000).is_err(), "their timers count");
    world.call(key, "pass", &[middle(B)]).unwrap();
    hoard(&mut world, key, owner(key), 2, 1_000).unwrap();
}

#[test]
fn a_row_that_row_transfers_have_taken_past_every_limit_can_still_shed_them_move_and_be_deleted() {
    let mut world =
        World::new(Limits { owned_bytes: 12_000, transaction_bytes: 40_000, ..Limits::default() });
    let (key, giver) = (world.join(A, A), world.join(B, B));
    for _ in 0..10 {
        hoard(&mut world, giver, owner(key), 10, 1_000).unwrap();
    }
    world.call(key, "pass", &[middle(A)]).unwrap();
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!((items_in(&world, A), items_in(&world, B)), (1, 99));
    world.call(key, "quit", &[]).unwrap();
    assert_eq!(items_in(&world, B), 0);
}

/// A player in `A` to whom a player in `B` has given 1,000 rows of 1 kB, which is 70 times what a row takes along.
fn with_a_large_owner() -> (World, u64, u64) {
    let mut world = World::new(Limits { owned_bytes: 12_000, carried_bytes: 16_000, ..Limits::default() });
    let (key, giver) = (world.join(A, A), world.join(B, B));
    for _ in 0..100 {
        hoard(&mut world, giver, owner(key), 10, 1_000).unwrap();
    }
    (world, key, giver)
}

#[test]
fn no_transaction_grows_with_what_row_transfers_have_made_a_row_own() {
    let (mut world, key, _) = with_a_large_owner();
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!((items_in(&world, A), items_in(&world, B)), (0, 1_000));
    world.call(key, "quit", &[]).unwrap();
    assert_eq!(items_in(&world, B), 0);
    for (txn, story) in [A, B].into_iter().flat_map(|zone| world.history(zone)) {
        // A deletion names all the rows at once, as its deferred tasks do, but has none of their values.
        // The record of a row transfer has none either.
        use zonedb_format::log::Change::{Condemn, Give};
        let count = txn.changes.iter().filter(|it| !matches!(it, Condemn(_) | Give(_))).count();
        assert!(count <= 10, "{:?} made {count} changes", story.cause);
        assert!(zonedb_model::codec::encode(&txn).len() <= 2 * 16_000, "{:?} is too large", story.cause);
    }
}

#[test]
fn a_new_writer_finishes_a_large_deletion_before_its_key_is_used_again_and_spares_a_row_transfer_that_came_meanwhile()
 {
    let (mut world, key, giver) = with_a_large_owner();
    let row_transfer = world.new_call(giver, "make", &[owner(key)]);
    let [quit, join] = [world.new_call(key, "quit", &[]), world.new_call(key, "join", &[middle(A)])];
    world.ask(A, Ask::Call(quit)).unwrap();
    world.ask(B, Ask::Call(row_transfer)).unwrap();
    world.tick(A);
    [A, B].into_iter().for_each(|zone| world.commit(zone));
    world.tick(A);
    world.fail_over(A);
    let left = items_in(&world, A);
    assert!((1..1_000).contains(&left), "{left} are left");
    world.carry(B, A);
    assert_eq!(world.ask(A, Ask::Call(join.clone())), Err(Decline::Early));
    world.commit(A);
    assert_eq!(items_in(&world, A), left + 1);
    world.settle();
    world.send(&join);
    assert_eq!(items_in(&world, A), 1, "only the late gift is left");
}

#[test]
fn a_large_owner_that_is_deleted_and_made_again_in_one_run_keeps_only_its_new_rows() {
    for zone in [A, B] {
        let (mut world, key, _) = with_a_large_owner();
        world.call(key, "respawn", &[middle(zone)]).unwrap();
        assert_eq!((items_in(&world, zone), items_in(&world, A) + items_in(&world, B)), (1, 1));
    }
}

/// Their move would add more to the log than any one transaction may. Version 1f32755 let a row own as much.
#[test]
fn a_row_that_owns_140_mb_moves_and_is_deleted() {
    let mut world = World::default();
    let (key, giver) = (world.join(A, A), world.join(B, B));
    for _ in 0..18 {
        hoard(&mut world, giver, owner(key), 130, 60_000).unwrap();
        world.wall = world.wall + std::time::Duration::from_secs(60);
    }
    let step = world.new_call(key, "move", &[middle(B)]);
    let answer = world.ask(A, Ask::Call(step));
    assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{answer:?}");
    (0..200).for_each(|_| world.tick(A));
    world.settle();
    assert_eq!((items_in(&world, A), items_in(&world, B)), (0, 18 * 130));
    let quit = world.new_call(key, "quit", &[]);
    world.ask(B, Ask::Call(quit)).unwrap();
    (0..200).for_each(|_| world.tick(B));
    world.settle();
    assert_eq!(items_in(&world, B), 0);
}

#[test]
fn a_market_with_over_50_000_rows_of_400_bytes_can_be_built_and_then_deleted_along_with_another_row() {
    let mut world = World::default();
    let (market, other) = (world.join(A, A), world.join(A, A));
    for _ in 0..3 {
        hoard(&mut world, market, owner(market), 17_000, 400).unwrap();
    }
    world.call(other, "raze", &[middle(A)]).unwrap();
    assert_eq!(world.rows(), []);
}

/// A run could not delete many more within its time.
#[test]
fn a_row_owns_at_most_65_536_rows_however_small_they_are() {
    let mut world = World::default();
    let key = world.join(A, A);
    for _ in 0..4 {
        hoard(&mut world, key, owner(key), 16_384, 0).unwrap();
    }
    assert!(hoard(&mut world, key, owner(key), 1, 0).unwrap_err().contains("may own at most"));
}

#[test]
fn the_old_values_that_a_transaction_logs_count_towards_its_size() {
    let limit = 100_000;
    let mut world = World::new(Limits { transaction_bytes: limit, ..Limits::default() });
    let (key, heaps) = (world.join(A, A), [point(10, 10), point(20, 20)]);
    for heap in [0, 0, 0, 1, 1, 1, 1] {
        hoard(&mut world, key, heaps[heap].clone(), 15, 2_000).unwrap();
    }
    let before = world.rows().len();
    assert!(world.call(key, "raze", &heaps[1..]).unwrap_err().contains("fewer rows at a time"));
    assert_eq!(world.rows().len(), before);
    world.call(key, "raze", &heaps[..1]).unwrap();
    assert!(hoard(&mut world, key, middle(B), 30, 2_000).is_err(), "a row that leaves is logged twice");
    assert!(world.batch_bytes().all(|bytes| bytes <= limit));
}

#[test]
fn two_large_owners_are_deleted_in_a_transaction_each() {
    let mut world = World::new(Limits { transaction_bytes: 40_000, ..Limits::default() });
    let keys = [(); 2].map(|()| world.join(A, A));
    for key in keys.repeat(5) {
        hoard(&mut world, key, owner(key), 10, 1_000).unwrap();
    }
    assert!(world.call(keys[0], "raze", &[middle(A)]).unwrap_err().contains("fewer rows at a time"));
    keys.into_iter().for_each(|key| _ = world.call(key, "quit", &[]).unwrap());
}

#[test]
fn a_player_who_owns_megabytes_cannot_fill_the_log_by_stepping_to_and_fro() {
    let mut world = World::default();
    let (key, other) = (world.join(A, A), world.join(A, A));
    hoard(&mut world, key, owner(key), 100, 60_000).unwrap();
    hoard(&mut world, other, owner(other), 1, 60_000).unwrap();
    let step = |world: &mut World, key, zone| {
        let call = world.new_call(key, "move", &[middle(zone)]);
        world.try_pursue(call.row, Ask::Call(call))
    };
    let declined = [B, A].repeat(5).into_iter().find_map(|zone| step(&mut world, key, zone).err());
    assert_eq!(declined, Some(Decline::Limit(Limit::LargeMoves)));
    assert!(step(&mut world, key, A).is_ok(), "it may walk within its zone");
    assert!(step(&mut world, other, B).is_ok());
    world.wall = world.wall + std::time::Duration::from_secs(20);
    assert!(step(&mut world, key, B).is_ok());
}

#[test]
fn a_shard_that_is_full_of_dead_letters_stops_only_their_senders_and_drops_none() {
    let mut world = World::new(Limits { dead_letter_bytes: 300, ..Limits::default() });
    let (key, other) = (world.join(A, A), world.join(A, A));
    let row_transfer = [Value::Int(777), Value::Int(1)];
    // The row transfer's addressee does not exist, and its sender has gone by the time that it comes back.
    let lose_a_row_transfer = |world: &mut World| {
        let calls = [world.new_call(key, "give", &row_transfer), world.new_call(key, "quit", &[])];
        for ask in calls.map(Ask::Call) {
            world.ask(A, ask).unwrap();
        }
        world.settle();
        world.call(key, "join", &[middle(A)]).unwrap();
    };
    (0..10).for_each(|_| lose_a_row_transfer(&mut world));
    let dead = world.zone(A).writer.dead_letter_count();
    assert!((1..4).contains(&dead), "there are {dead} dead letters");
    world.fail_over(A);
    assert!(world.call(key, "give", &row_transfer).unwrap_err().contains("dead-letters --clear"));
    world.call(other, "give", &row_transfer).unwrap();
    world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
    world.call(key, "give", &row_transfer).unwrap();
}

/// It compares the thread's processor time, which other work on the machine does not add to.
#[test]
fn deleting_an_owner_takes_no_more_work_in_a_game_with_many_owned_tables() {
    let processor_time = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let cost = |tables: usize| {
        let thing = |n| format!("export const thing{n} = table({{ id: t.key(), at: t.owner(player) }});");
        let mut world = World::running(&format!(
            r#"import {{ call, t, table }} from "zonedb";
            export const player = table({{ id: t.key() }});
            {}
            export const gather = call(player, {{}}, (ctx) => {{
              if (!ctx.get(player, ctx.key)) ctx.insert(player, {{ id: ctx.key }});
              for (let count = 0; count < 2000; count++) ctx.insert(thing0, {{ at: {{ owner: ctx.key }} }});
            }});
            export const quit = call(player, {{}}, (ctx) => ctx.delete(player, ctx.key));"#,
            (0..tables).map(thing).collect::<String>()
        ));
        let mut once = |key| {
            (0..10).for_each(|_| _ = world.call(key, "gather", &[]).unwrap());
            let before = processor_time();
            world.call(key, "quit", &[]).unwrap();
            processor_time() - before
        };
        (1..=3).map(&mut once).min().unwrap()
    };
    let (one, many) = (cost(1), cost(1000));
    assert!(2 * many < 5 * one, "{many:?} against {one:?}");
}

/// The last keys stand for the zones themselves, whose ticks are spared some limits (calls-2490).
#[test]
fn a_call_or_a_request_cannot_escape_the_limits_by_naming_the_key_that_stands_for_a_zone() {
    let mut world = World::running_within(
        Limits { transaction_bytes: 40_000, ..Limits::default() },
        "import { call, request, t, table } from 'zonedb';
        export const player = table({ id: t.key(), at: t.position() });
        export const note = table({ id: t.key(), at: t.position(), text: t.string() });
        const write = (ctx, { count }) => {
            for (let i = 0; i < count; i++) ctx.insert(note, { at: ctx.zone.centre, text: 'x'.repeat(1000) });
        };
        export const direct = call(player, { to: t.key(), count: t.int() }, write).addressedTo('to');
        export const asked = request({ count: t.int() }, write);
        export const indirect = call(player, { to: t.key(), count: t.int() }, (ctx, { to, count }) => {
            ctx.ask(player, to, asked, { count });
        });",
    );
    let (first, mut escaped) = (RowId::of_zone(A).key().0, Vec::new());
    for key in [first - 1, first, first + 1, Key::LIMIT - 1] {
        for (name, row) in [("direct", player(key)), ("indirect", player(1))] {
            for (count, expected) in [(10, 10), (100, 0)] {
                let before = world.rows().len();
                let call = world.new_call(1, name, &[Value::Int(key as i64), Value::Int(count)]);
                world.send(&Call { row, ..call });
                world.settle();
                let made = world.rows().len() - before;
                escaped.extend((made != expected).then_some((name, key, made)));
            }
        }
    }
    assert_eq!(escaped, []);
}
