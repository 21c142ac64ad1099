//! Moves, row messages, and keys' homes.

use crate::game::{GOLD, ITEM, MARKS, STARTING_GOLD, int, player};
use crate::world::{GRID, SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::log::{Cause, Change, Fate, Receipt};
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Request, RowsSent};
use zonedb_model::{Key, Position, RowId, Seq, ShardId, Value};
use zonedb_shard::{Limits, Shard};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const D: ShardId = SHARDS[3];

fn make_item(world: &mut World, key: u64, place: Value) -> RowId {
    RowId::new(ITEM, Key(world.call(key, "make", &[place]).unwrap().as_int().unwrap() as u64))
}

fn need(world: &mut World, of: ShardId, on: ShardId) -> Option<Position> {
    world.zone(of).writer.image().outline().dependencies.get(on)
}

fn last_departure(world: &mut World, shard: ShardId) -> Option<Position> {
    let departs = |change: &Change| matches!(change, Change::Depart { .. } | Change::Delete(_));
    let index = world.history(shard).iter().rposition(|(txn, _)| txn.changes.iter().any(departs));
    index.map(|index| Position(index as u64 + 1))
}

#[test]
fn a_move_departs_arrives_and_is_released_and_nothing_leaves_before_it_commits() {
    let mut world = World::default();
    let key = world.join(A, A);
    let ask = Ask::Call(world.new_call(key, "move", &[middle(B)]));
    let departed = world.request(&Request { ticket: 0, shard: A, awaiting: None, ask }).until;
    assert_eq!(world.zone(A).writer.envelopes(B, Seq(0)).count(), 0);

    let awaiting = Some(Receipt { from: A, seq: Seq(1) });
    let locate = |shard| Request {
        ticket: 0,
        shard,
        awaiting: awaiting.filter(|_| shard == B).map(Into::into),
        ask: Ask::Locate(player(key)),
    };
    let held = world.request(&locate(A));
    assert_eq!((held.until, held.result), (departed, Err(Decline::Elsewhere { shard: B, awaiting })));
    assert_eq!(world.request(&locate(B)).result, Err(Decline::NotArrived));

    world.commit(A);
    assert_eq!(world.zone(A).writer.image().outline().transits.len(), 1);
    world.carry(A, B);
    assert_eq!(world.zone(B).writer.ack(A), None);
    world.commit(B);
    assert!(world.last_txn(B).stamp > world.last_txn(A).stamp);
    assert_eq!(need(&mut world, B, A), Some(departed));

    world.carry_ack(B, A);
    world.commit(A);
    assert!(matches!(world.last_txn(A).changes[..], [Change::Release(_)]));
    assert!(world.last_txn(A).stamp > world.last_txn(B).stamp);
    assert_eq!(need(&mut world, A, B), Some(Position(1)));
    assert_eq!(world.zone(A).writer.image().outline().transits, []);
}

#[test]
fn a_deposed_writer_does_not_take_a_row_that_left_under_its_successor() {
    let mut world = World::default();
    let key = world.join(A, A);
    let mut deposed = Shard::restore(A, GRID, &world.zone(A).writer.image().encode()).unwrap();
    deposed.lead(Limits::default(), 0);
    world.call(key, "move", &[middle(B)]).unwrap();
    let back = world.new_call(key, "move", &[middle(A)]);
    world.ask(B, Ask::Call(back)).unwrap();
    world.zone(A).writer = deposed;
    (0..3).for_each(|_| world.carry(B, A));
    // It makes one empty transaction, which would commit only if its shard had lost the departure.
    let txns = Vec::from_iter(world.zone(A).writer.seal().unwrap().txns().map(Result::unwrap));
    assert!(matches!(&txns[..], [txn] if txn.received.is_none() && txn.changes.is_empty()), "{txns:?}");
    assert_eq!(world.zone(A).writer.seal(), None);
}

#[test]
fn an_arrival_needs_every_shard_that_the_row_has_left() {
    let mut world = World::default();
    let key = world.join(A, A);
    for zone in [B, C, D] {
        world.call(key, "move", &[middle(zone)]).unwrap();
    }
    for left in [A, B, C] {
        assert_eq!(need(&mut world, D, left), last_departure(&mut world, left));
    }
}

#[test]
fn a_player_takes_its_items_and_timers_along_in_one_transaction() {
    let mut world = World::default();
    let key = world.join(A, A);
    let item = make_item(&mut world, key, Value::Row(player(key)));
    world.call(key, "wait", &[Value::Int(1500)]).unwrap();
    world.call(key, "move", &[middle(C)]).unwrap();
    assert_eq!((world.holder(item), world.history(C)[0].0.changes.len()), (Some(C), 2));
    world.fail_over(C);
    world.wait(1);
    assert_eq!(int(&world.find(player(key)).unwrap().1, MARKS), 0);
    world.wait(3);
    assert_eq!(int(&world.find(player(key)).unwrap().1, MARKS), 1);
}

#[test]
fn an_item_chases_its_new_owner_or_waits_for_one_who_does_not_exist() {
    let mut world = World::default();
    let (giver, taker, unborn) = (world.join(A, A), world.join(B, C), key_at(D, 0));
    let item = make_item(&mut world, giver, Value::Row(player(taker)));
    assert_eq!(world.holder(item), Some(C));
    world.call(taker, "pass", &[Value::Row(player(unborn))]).unwrap();
    assert_eq!(world.holder(item), Some(D));
    world.call(unborn, "join", &[middle(A)]).unwrap();
    assert_eq!(world.holder(item), Some(A));
}

#[test]
fn a_row_message_goes_by_the_home_straight_to_the_holder_also_once_pointers_have_expired() {
    let mut world = World::default();
    let (giver, taker) = (world.join(B, B), world.join(A, B));
    for zone in [C, D] {
        world.call(taker, "move", &[middle(zone)]).unwrap();
    }
    for (wait, gold) in [(10, 7), (100, 14)] {
        world.wait(wait);
        world.call(giver, "give", &[Value::Int(taker as i64), Value::Int(7)]).unwrap();
        assert_eq!(int(&world.find(player(taker)).unwrap().1, GOLD), STARTING_GOLD + gold);
    }
    assert!(world.history(C).iter().all(|(_, story)| !matches!(story.cause, Cause::Message { .. })));
    assert_eq!(
        world.ask(B, Ask::Locate(player(taker))),
        Err(Decline::Elsewhere { shard: A, awaiting: None })
    );
}

#[test]
fn a_row_message_to_nobody_comes_back_or_is_kept_dead_if_its_sender_has_gone_too() {
    let mut world = World::default();
    let (giver, nobody) = (world.join(A, B), key_at(C, 0));
    let row_transfer = [Value::Int(nobody as i64), Value::Int(7)];
    world.call(giver, "give", &row_transfer).unwrap();
    assert_eq!(int(&world.find(player(giver)).unwrap().1, GOLD), STARTING_GOLD);

    let call = world.new_call(giver, "give", &row_transfer);
    world.ask(B, Ask::Call(call)).unwrap();
    let call = world.new_call(giver, "quit", &[]);
    world.ask(B, Ask::Call(call)).unwrap();
    world.settle();
    world.fail_over(A);
    assert!(matches!(
        world.history(A).pop().unwrap().1.cause,
        Cause::Message { fate: Fate::Dead { .. }, .. }
    ));
    assert_eq!(world.zone(A).writer.image().dead_letters().count(), 1);

    // It is cleared only by an asker who has had it, and only if that commits.
    let died = world.zone(A).writer.position();
    let clear = |after| Ask::DeadLetters { after, clear: true };
    world.ask(A, clear(died.previous())).unwrap();
    world.request(&Request { ticket: 0, shard: A, awaiting: None, ask: clear(died) });
    assert_eq!(world.zone(A).writer.dead_letter_count(), 0);
    world.fail_over(A);
    assert_eq!(world.zone(A).writer.dead_letter_count(), 1);
    world.ask(A, clear(died)).unwrap();
    world.fail_over(A);
    assert_eq!(world.zone(A).writer.dead_letter_count(), 0);
}

#[test]
fn a_key_is_created_again_only_after_its_home_has_heard_of_the_deletion_and_it_keeps_its_trail() {
    let mut world = World::default();
    let key = world.join(A, B);
    assert!(world.call(key, "join", &[middle(C)]).is_err());
    let (quit, join) = (world.new_call(key, "quit", &[]), world.new_call(key, "join", &[middle(C)]));
    world.ask(B, Ask::Call(quit)).unwrap();
    assert!(matches!(world.ask(A, Ask::Call(join.clone())), Err(Decline::Elsewhere { shard: B, .. })));
    world.settle();
    let deletion = last_departure(&mut world, B);
    assert_eq!(need(&mut world, A, B), deletion);
    assert!(matches!(world.send(&join), Answer::Done { shard: A, outcome: Outcome::Committed(_), .. }));
    assert_eq!(need(&mut world, C, B), deletion);
}

#[test]
fn a_full_queue_declines_only_the_calls_that_would_add_to_it() {
    let mut world = World::new(Limits { queue_bytes: 1, ..Limits::default() });
    let (first, second) = (world.join(A, A), world.join(A, A));
    for (key, zone, declined) in
        [(first, B, false), (second, B, true), (second, A, false), (second, C, false)]
    {
        let call = world.new_call(key, "move", &[middle(zone)]);
        assert_eq!(world.ask(A, Ask::Call(call)) == Err(Decline::Overloaded), declined);
    }
}

#[test]
fn a_message_goes_round_a_stopped_home_once_although_its_sender_changes_writers() {
    let mut world = World::default();
    let (giver, taker) = (world.join(A, A), world.join(D, B));
    let absent = key_at(D, 9);
    let gold = |world: &World, key| int(&world.find(player(key)).unwrap().1, GOLD) - STARTING_GOLD;
    world.zone(A).writer.set_stopped([D].into());
    for (to, amount) in [(taker, 1), (taker, 2), (absent, 4)] {
        world.call(giver, "give", &[Value::Int(to as i64), Value::Int(amount)]).unwrap();
    }
    let home_before = world.zone(D).writer.position();

    // This writer sends the messages on, and is deposed before that commits.
    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    world.tick(A);
    world.fail_over(A);
    world.fail_over(A);
    world.zone(A).writer.set_stopped([D].into());
    world.wait(2);
    let mut wanted = vec![player(taker), player(absent)];
    wanted.sort_unstable();
    assert_eq!((world.zone(A).writer.take_wanted_rows(), gold(&world, taker)), (wanted, 0));

    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    world.wait(2);
    assert_eq!((gold(&world, giver), gold(&world, taker)), (-7, 3));
    assert_eq!(world.zone(D).writer.position(), home_before);

    world.zone(A).writer.set_stopped([].into());
    world.wait(2);
    assert_eq!(
        (gold(&world, giver), gold(&world, taker)),
        (-3, 3),
        "only the home says that a row is absent"
    );
}

/// A row goes from its home, `A`, to `B` and on to `C`, which stops before `A` has heard of the arrival. That was 90 s ago.
/// Returns the keys of that row and of one in `A`.
fn strand_a_walker(world: &mut World, is_stop_known: bool) -> (u64, u64) {
    let (walker, giver) = (world.join(A, B), world.join(A, A));
    let call = world.new_call(walker, "move", &[middle(C)]);
    world.ask(B, Ask::Call(call)).unwrap();
    world.carry(B, C);
    world.commit(C);
    world.carry_ack(C, B);
    for _ in 0..90 {
        if is_stop_known {
            set_stopped(world, &[C]);
        }
        world.wall = world.wall + std::time::Duration::from_secs(1);
        _ = world.ask(B, Ask::Locate(player(key_at(B, 99))));
        run_healthy_zones(world);
    }
    set_stopped(world, &[C]);
    (walker, giver)
}

fn set_stopped(world: &mut World, stopped: &[ShardId]) {
    [A, B].into_iter().for_each(|zone| world.zone(zone).writer.set_stopped(stopped.into()));
}

fn run_healthy_zones(world: &mut World) {
    for (from, to) in [(A, B), (B, A)] {
        world.tick(from);
        world.commit(from);
        world.carry(from, to);
        world.commit(to);
        world.carry_ack(to, from);
    }
}

/// Makes calls in `A` whose effects have to wait for `C`. They must not keep the two healthy zones busy meanwhile (L3).
fn send_to_a_stranded_walker(world: &mut World, giver: u64, calls: &[(&str, Vec<Value>)]) {
    for (name, args) in calls {
        let call = world.new_call(giver, name, args);
        world.ask(A, Ask::Call(call)).unwrap();
    }
    let transactions = |world: &mut World| world.history(A).len() + world.history(B).len();
    let before = transactions(world);
    for _ in 0..1000 {
        world.wall = world.wall + std::time::Duration::from_millis(1);
        run_healthy_zones(world);
    }
    let made = transactions(world) - before;
    assert!(made < 100, "waiting made {made} transactions in the healthy zones in a second");
    [A, B].into_iter().for_each(|zone| world.fail_over(zone));
    set_stopped(world, &[]);
    world.wait(2);
}

#[test]
fn a_message_to_a_row_in_a_stopped_zone_does_not_circle_between_healthy_zones() {
    for is_stop_known in [true, false] {
        let mut world = World::default();
        let (walker, giver) = strand_a_walker(&mut world, is_stop_known);
        let calls = [("give", 1), ("say", 1), ("pay", 10), ("say", 2), ("say", 3)]
            .map(|(name, amount)| (name, vec![Value::Int(walker as i64), Value::Int(amount)]));
        send_to_a_stranded_walker(&mut world, giver, &calls);
        let (_, cells) = world.find(player(walker)).unwrap();
        assert_eq!((int(&cells, GOLD), int(&cells, MARKS)), (STARTING_GOLD + 11, 123));
    }
}

fn give_a_row_to_a_stranded_walker(is_stop_known: bool) {
    let mut world = World::default();
    let (walker, giver) = strand_a_walker(&mut world, is_stop_known);
    send_to_a_stranded_walker(&mut world, giver, &[("make", vec![Value::Row(player(walker))])]);
    let items = world.rows().into_iter().filter(|(_, id, _)| id.table() == ITEM);
    assert_eq!(Vec::from_iter(items.map(|(shard, ..)| shard)), [C]);
}

#[test]
fn a_row_given_to_an_owner_in_a_stopped_zone_does_not_circle_between_healthy_zones() {
    [true, false].into_iter().for_each(give_a_row_to_a_stranded_walker);
}

/// Bug calls-10: one caller could take every place for parked messages.
#[test]
fn messages_to_thousands_of_absent_keys_keep_no_other_caller_s_from_going_round_a_stopped_home() {
    let mut world = World::default();
    let (spammer, giver, taker) = (world.join(A, A), world.join(A, A), world.join(D, B));
    world.zone(A).writer.set_stopped([D].into());
    for absent in (1_000_000..).filter(|&key| GRID.home(Key(key)) == D).take(4096) {
        let call = world.new_call(spammer, "give", &[Value::Int(absent as i64), Value::Int(0)]);
        let call = zonedb_format::request::Call { settled_below: call.id.number, ..call };
        world.request(&Request { ticket: 0, shard: A, awaiting: None, ask: Ask::Call(call) }).result.unwrap();
    }
    let row_transfer = world.new_call(giver, "give", &[Value::Int(taker as i64), Value::Int(1)]);
    world.ask(A, Ask::Call(row_transfer)).unwrap();
    let first = world.zone(A).writer.take_rows_wanted_first();
    assert!(first.len() < 40 && first.contains(&player(taker)), "its row is searched for behind the others");
    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    world.tick(A);
    world.commit(A);
    world.carry(A, B);
    world.commit(B);
    let gold = int(&world.find(player(taker)).unwrap().1, GOLD);
    assert_eq!(gold, STARTING_GOLD + 1, "the gift waits for the stopped home");
}

#[test]
fn a_message_goes_round_a_stopped_home_although_the_queue_to_that_zone_is_full() {
    let mut world = World::new(Limits { queue_bytes: 10_000, ..Limits::default() });
    let (hoarder, giver, taker) = (world.join(A, A), world.join(A, A), world.join(D, B));
    world.call(hoarder, "hoard", &[Value::Row(player(hoarder)), Value::Int(20), Value::Int(1000)]).unwrap();
    world.zone(A).writer.set_stopped([D].into());
    let mut call = |key, name, args: &[Value]| {
        let call = world.new_call(key, name, args);
        world.ask(A, Ask::Call(call)).map(drop)
    };
    assert_eq!(call(hoarder, "move", &[middle(D)]), Ok(()));
    assert_eq!(call(giver, "move", &[middle(D)]), Err(Decline::Overloaded));
    assert_eq!(call(giver, "give", &[Value::Int(taker as i64), Value::Int(1)]), Ok(()));
    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    run_healthy_zones(&mut world);
    assert_eq!(int(&world.find(player(taker)).unwrap().1, GOLD), STARTING_GOLD + 1);
}

#[test]
fn a_caller_whose_messages_wait_for_a_stopped_zone_can_still_send_round_it() {
    let mut world = World::new(Limits { queue_bytes: 10_000, ..Limits::default() });
    let (giver, stranded, taker) = (world.join(A, A), world.join(D, D), world.join(D, B));
    world.zone(A).writer.set_stopped([D].into());
    for (to, amount) in std::iter::repeat_n((stranded, 0), 100).chain([(taker, 1)]) {
        let call = world.new_call(giver, "give", &[Value::Int(to as i64), Value::Int(amount)]);
        world.ask(A, Ask::Call(call)).unwrap();
    }
    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    run_healthy_zones(&mut world);
    let gold = int(&world.find(player(taker)).unwrap().1, GOLD);
    assert_eq!(gold, STARTING_GOLD + 1, "the gift waits for the stopped home");
}

#[test]
fn a_home_logs_the_deletions_that_it_hears_of() {
    let mut world = World::default();
    let key = world.join(A, B);
    world.call(key, "quit", &[]).unwrap();
    world.settle();
    assert!(world.last_txn(A).changes.contains(&zonedb_format::log::Change::Tombstone(player(key))));
}

/// One caller sends `rounds` messages to each of so many rows that no search finds, and after a pause one to a row in a healthy zone.
fn send_past_lost_rows(rows: usize, rounds: usize, pause_seconds: usize) {
    let mut world = World::new(Limits { queue_bytes: 1 << 20, ..Limits::default() });
    let (giver, taker) = (world.join(A, A), world.join(D, B));
    world.zone(A).writer.set_stopped([D].into());
    let lost = Vec::from_iter((1_000_000..).filter(|&key| GRID.home(Key(key)) == D).take(rows));
    let give = |world: &mut World, to: u64, amount| {
        let call = world.new_call(giver, "give", &[Value::Int(to as i64), Value::Int(amount)]);
        let call = zonedb_format::request::Call { settled_below: call.id.number, ..call };
        world.request(&Request { ticket: 0, shard: A, awaiting: None, ask: Ask::Call(call) }).result
    };
    // These touch the stopped zone, so they may be refused.
    lost.repeat(rounds).into_iter().for_each(|to| _ = give(&mut world, to, 0));
    for _ in 0..10 * pause_seconds {
        world.wall = world.wall + Duration::from_millis(100);
        world.tick(A);
    }
    give(&mut world, taker, 1).expect("the gift was refused");
    world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
    run_healthy_zones(&mut world);
    let gold = int(&world.find(player(taker)).unwrap().1, GOLD);
    assert_eq!(gold, STARTING_GOLD + 1, "the gift waits for the stopped home");
}

#[test]
fn a_caller_who_keeps_sending_to_many_rows_in_a_stopped_zone_can_still_send_round_it() {
    for (rows, rounds) in [(1, 30_000), (100, 300), (4000, 10)] {
        send_past_lost_rows(rows, rounds, 0);
    }
}

/// Bug logic-22.
#[test]
fn rows_that_no_search_finds_make_room_for_others() {
    send_past_lost_rows(4096, 1, 35);
}

/// Bug logic-1040. Each review finds a new message parked for the row.
#[test]
fn a_row_that_every_search_finds_keeps_its_place_among_many_that_none_does() {
    let mut world = World::new(Limits { queue_bytes: 1 << 20, ..Limits::default() });
    let (giver, taker) = (world.join(A, A), world.join(D, B));
    world.zone(A).writer.set_stopped([D].into());
    let give = |world: &mut World, to: u64, amount| {
        let call = world.new_call(giver, "give", &[Value::Int(to as i64), Value::Int(amount)]);
        let call = zonedb_format::request::Call { settled_below: call.id.number, ..call };
        world.ask(A, Ask::Call(call)).unwrap();
    };
    let lost = (1_000_000..).filter(|&key| GRID.home(Key(key)) == D).take(2500);
    lost.for_each(|to| give(&mut world, to, 0));
    for _ in 0..70 {
        give(&mut world, taker, 1);
        world.wall = world.wall + Duration::from_millis(500);
        world.tick(A);
        world.zone(A).writer.on_rows_found(&[(player(taker), B)]);
        run_healthy_zones(&mut world);
    }
    assert_eq!(int(&world.find(player(taker)).unwrap().1, GOLD), STARTING_GOLD + 70);
}

/// This is what remains of the bug logic-22, which is open.
#[test]
#[should_panic(expected = "the gift waits for the stopped home")]
fn a_caller_whose_messages_wait_for_thousands_of_rows_can_still_send_round_a_stopped_zone() {
    send_past_lost_rows(4096, 1, 0);
}

#[test]
fn an_answer_says_whether_its_call_has_sent_rows() {
    let mut world = World::default();
    let (giver, taker) = (world.join(A, A), world.join(B, C));
    make_item(&mut world, giver, Value::Row(player(giver)));
    let mut sent_by = |name: &str, arg: Value| {
        let ask = Ask::Call(world.new_call(giver, name, &[arg]));
        world.request(&Request { ticket: 0, shard: A, awaiting: None, ask }).sent
    };
    assert_eq!(sent_by("move", middle(A)), RowsSent::Nothing(Default::default()));
    assert_eq!(sent_by("pass", Value::Row(player(taker))), RowsSent::Any);
    assert_eq!(sent_by("move", middle(D)), RowsSent::Any);
}

#[test]
fn an_answer_that_has_sent_nothing_says_where_the_rows_that_it_wrote_have_left() {
    for name in ["mark", "quit"] {
        let mut world = World::default();
        let key = world.join(C, A);
        world.call(key, "move", &[middle(B)]).unwrap();
        let left = [A, C].map(|zone| (zone, last_departure(&mut world, zone).unwrap()));
        let ask = Ask::Call(world.new_call(key, name, &[Value::Int(1)]));
        let sent = world.request(&Request { ticket: 0, shard: B, awaiting: None, ask }).sent;
        assert_eq!(sent, RowsSent::Nothing(left.into_iter().collect()));
    }
}
