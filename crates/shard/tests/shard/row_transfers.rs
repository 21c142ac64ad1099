//! Rows that a client's call gives to an owner in another zone (S5).

use crate::exchanges::{begin, outcome_of, settle_among};
use crate::game::player;
use crate::world::{GRID, SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::log::{Change, RowTransfer};
use zonedb_format::request::{Answer, Ask, Decline, Limit, Outcome};
use zonedb_model::{Key, Place, Position, RowId, SessionId, ShardId, Value};
use zonedb_shard::{Limits, QuotaViolation};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const D: ShardId = SHARDS[3];

const GAME: &str = r#"import { call, handler, request, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const item = table({ id: t.key(), at: t.owner(player), marks: t.int() });
export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
export const move = call(player, { at: t.point() }, (ctx, { at }) => void ctx.update(player, ctx.caller, { at }));
export const spawn = call(player, { at: t.point() }, (ctx, { at }) => ctx.insert(player, { at }));
export const die = handler({ id: t.key() }, (ctx, { id }) => void ctx.delete(player, id));
export const kill = call(player, { id: t.key() }, (ctx, { id }) => ctx.send(player, id, die, { id }));
export const give = call(player, { to: t.key() }, (ctx, { to }) => void ctx.insert(item, { at: { owner: to }, marks: 0 }));
export const rot = handler({ id: t.key() }, (ctx, { id }) => void ctx.delete(item, id));
export const mark = handler({ id: t.key() }, (ctx, { id }) => void ctx.update(item, id, { marks: 1 }));
export const giveThree = call(player, { to: t.key() }, (ctx, { to }) => {
  const [first, second] = [0, 1, 2].map(() => ctx.insert(item, { at: { owner: to }, marks: 0 }));
  ctx.send(item, first, rot, { id: first });
  ctx.send(item, second, mark, { id: second });
});
export const forge = request({ to: t.key() }, (ctx, { to }) => void ctx.insert(item, { at: { owner: to }, marks: 0 })).replied(() => {});
export const tell = request({ note: t.string() }, () => 1);
export const trade = call(player, { to: t.key(), tells: t.key(), bytes: t.int() }, (ctx, { to, tells, bytes }) => {
  ctx.insert(item, { at: { owner: to }, marks: 0 });
  ctx.ask(player, tells, tell, { note: "x".repeat(bytes) });
});
export const greet = call(player, { who: t.key() }, (ctx, { who }) => ctx.ask(player, who, tell, { note: "" }));
export const shower = call(player, { all: t.list(t.key()) }, (ctx, { all }) => {
  for (const to of all) ctx.insert(item, { at: { owner: to }, marks: 0 });
});
export const order = call(player, { who: t.key(), to: t.key() }, (ctx, { who, to }) => ctx.ask(player, who, forge, { to }));"#;

fn number(key: u64) -> Value {
    Value::Int(key as i64)
}

/// The giver is in A. The taker is in C, and its home is B.
fn giver_and_taker() -> (World, u64, u64) {
    let mut world = World::running(GAME);
    let (giver, taker) = (world.join(A, A), world.join(B, C));
    (world, giver, taker)
}

fn row_transfers(world: &mut World, shard: ShardId) -> Vec<RowTransfer> {
    world.zone(shard).writer.image().outline().row_transfers.into()
}

/// Where each of an owner's rows is.
fn holders(world: &World, owner: u64) -> Vec<ShardId> {
    let owned = world.rows().into_iter().filter(|(.., cells)| cells.place() == Place::With(player(owner)));
    owned.map(|(shard, ..)| shard).collect()
}

/// Asserts that `of` needs the last transaction of `shard` that has such a change.
#[track_caller]
fn assert_dependencies(world: &mut World, of: ShardId, shard: ShardId, such: impl Fn(&Change) -> bool) {
    let last = world.history(shard).iter().rposition(|(txn, _)| txn.changes.iter().any(&such)).unwrap();
    assert!(world.zone(of).writer.image().outline().dependencies.get(shard) > Some(Position(last as u64)));
}

fn is_arrival(change: &Change) -> bool {
    matches!(change, Change::Arrive(_))
}

fn departure_of(row: RowId) -> impl Fn(&Change) -> bool {
    move |change| matches!(change, Change::Depart { .. }) && change.row() == row
}

#[test]
fn a_row_transfer_is_on_record_until_it_is_with_its_owner_whichever_writers_fail() {
    let (mut world, giver, taker) = giver_and_taker();
    begin(&mut world, A, giver, "give", &[number(taker)]);
    let position = world.zone(A).writer.committed();
    let row_transfer =
        RowTransfer { caller: Key(giver), session: SessionId(1), position, owner: player(taker), via: B };
    assert!(world.last_txn(A).changes.contains(&Change::Give(row_transfer)));
    settle_among(&mut world, &[A, B]);
    // The owner moves on, and its home hears of that.
    begin(&mut world, C, taker, "move", &[middle(D)]);
    settle_among(&mut world, &[C, D]);
    settle_among(&mut world, &[A, B, D]);
    for pair in [[B, C], [C, D], [D, A]] {
        SHARDS.into_iter().chain(SHARDS).for_each(|shard| world.fail_over(shard));
        assert_eq!(row_transfers(&mut world, A), [row_transfer]);
        settle_among(&mut world, &pair);
    }
    assert_eq!((row_transfers(&mut world, A), holders(&world, taker)), (vec![], vec![D]));
    assert_eq!(world.last_txn(A).changes[..], [Change::Land(row_transfer)]);
    assert_dependencies(&mut world, A, D, is_arrival);
    assert_dependencies(&mut world, A, C, departure_of(player(taker)));
}

#[test]
fn no_message_runs_on_a_row_of_a_row_transfer_before_it_is_with_its_owner() {
    for fails_over in [false, true] {
        let (mut world, giver, taker) = giver_and_taker();
        begin(&mut world, A, giver, "giveThree", &[number(taker)]);
        if fails_over {
            // The bundle's arrival is the last transaction of its writer.
            let bundle = world.zone(A).writer.envelopes(B, Default::default()).next().unwrap().clone();
            world.lend(B, |writer, context| _ = writer.receive(context, None, &bundle, 1));
            world.commit(B);
            world.fail_over(B);
        }
        world.carry(A, B);
        settle_among(&mut world, &[A, B]);
        let sent = world.zone(B).writer.envelopes(C, Default::default()).map(|it| it.transits().count());
        assert_eq!(Vec::from_iter(sent), [3, 0, 0], "the gift has not stayed together");
        assert_eq!(row_transfers(&mut world, A).len(), 1);
        world.settle();
        assert_eq!((row_transfers(&mut world, A), holders(&world, taker)), (vec![], vec![C, C]));
    }
}

#[test]
fn a_row_transfer_lands_in_the_zone_that_made_it_if_its_owner_has_come_there() {
    let (mut world, giver, taker) = giver_and_taker();
    begin(&mut world, A, giver, "give", &[number(taker)]);
    begin(&mut world, C, taker, "move", &[middle(A)]);
    settle_among(&mut world, &[A, C]);
    assert_eq!(row_transfers(&mut world, A).len(), 1);
    world.settle();
    assert_eq!((row_transfers(&mut world, A), holders(&world, taker)), (vec![], vec![A]));
}

#[test]
fn a_row_transfer_to_a_deleted_owner_lands_in_its_home_and_needs_the_deletion() {
    let (mut world, giver, _) = giver_and_taker();
    let killer = world.join(B, B);
    let dead = world.call(killer, "spawn", &[middle(D)]).unwrap();
    world.call(killer, "kill", std::slice::from_ref(&dead)).unwrap();
    world.call(giver, "give", &[dead]).unwrap();
    assert_eq!(row_transfers(&mut world, A), []);
    assert_dependencies(&mut world, A, D, |change| matches!(change, Change::Delete(_)));
}

#[test]
fn a_row_that_moves_with_its_owner_is_no_row_transfer() {
    let (mut world, giver, _) = giver_and_taker();
    world.call(giver, "give", &[number(giver)]).unwrap();
    begin(&mut world, A, giver, "move", &[middle(D)]);
    assert_eq!(row_transfers(&mut world, A), []);
}

#[test]
fn the_answer_to_an_exchange_waits_for_the_row_transfer_of_its_request_and_needs_the_landing() {
    let (mut world, caller, taker) = giver_and_taker();
    let smith = world.join(D, D);
    let ordered = begin(&mut world, A, caller, "order", &[number(smith), number(taker)]);
    for _ in 0..2 {
        settle_among(&mut world, &[A, B, D]);
        assert_eq!(outcome_of(&mut world, &ordered), Err(Decline::NotConcluded));
        world.fail_over(D);
    }
    world.settle();
    assert_eq!(outcome_of(&mut world, &ordered), Ok(Some(Outcome::Committed(Value::Null))));
    assert_dependencies(&mut world, A, C, is_arrival);
}

fn try_call(world: &mut World, key: u64, name: &str, args: &[Value]) -> Result<(), Decline> {
    let call = world.new_call(key, name, args);
    let answer = world.ask(A, Ask::Call(call))?;
    assert!(!matches!(answer, Answer::Done { outcome: Outcome::Rejected(_), .. }), "{answer:?}");
    Ok(())
}

/// One caller may have 1 MiB of row transfers and their messages waiting.
fn small_world() -> World {
    World::running_within(Limits { queue_bytes: 100_000, ..Limits::default() }, GAME)
}

/// Bug calls-1300.
#[test]
fn exchanges_that_wait_for_row_transfers_leave_others_room_to_go_round_a_stopped_home() {
    let mut world = small_world();
    let (giver, taker, asker, asked) =
        (world.join(A, A), world.join(B, C), world.join(A, A), world.join(C, B));
    world.zone(A).writer.set_stopped([C].into());
    for _ in 0..30 {
        begin(&mut world, A, giver, "trade", &[number(taker), number(giver), number(20_000)]);
    }
    let greeted = begin(&mut world, A, asker, "greet", &[number(asked)]);
    world.zone(A).writer.on_rows_found(&[(player(asked), B)]);
    settle_among(&mut world, &[A, B]);
    assert_eq!(outcome_of(&mut world, &greeted), Ok(Some(Outcome::Committed(Value::Int(1)))));
}

/// Bug calls-1300.
#[test]
fn a_caller_with_too_much_waiting_for_row_transfers_is_refused_until_they_have_landed() {
    const REFUSED: Result<(), Decline> = Err(Decline::Limit(Limit::WaitingMessages));
    for has_messages in [false, true] {
        let mut world = small_world();
        let (giver, taker, other) = (world.join(A, A), world.join(B, C), world.join(A, A));
        let crowd = (1_000_000..).filter(|key| GRID.home(Key(*key)) == B).take(2000);
        let crowd = Value::List(crowd.map(number).collect());
        // Only the first leg of each row transfer is ever acknowledged.
        let refusal = (0..30).find_map(|_| {
            let result = match has_messages {
                true => try_call(&mut world, giver, "trade", &[number(taker), number(giver), number(60_000)]),
                false => try_call(&mut world, giver, "shower", std::slice::from_ref(&crowd)),
            };
            world.commit(A);
            world.carry(A, B);
            world.commit(B);
            world.carry_ack(B, A);
            result.err()
        });
        assert_eq!(refusal, REFUSED.err());
        world.commit(A);
        world.fail_over(A);
        assert_eq!(try_call(&mut world, giver, "give", &[number(taker)]), REFUSED);
        // Other zones refuse its requests, which could give more here.
        assert_eq!(world.zone(A).writer.quota_violations(), [QuotaViolation::Messages(Key(giver))]);
        assert_eq!(try_call(&mut world, giver, "give", &[number(giver)]), Ok(()));
        assert_eq!(try_call(&mut world, other, "give", &[number(taker)]), Ok(()));
        world.settle();
        assert_eq!(world.zone(A).writer.quota_violations(), []);
        assert_eq!(try_call(&mut world, giver, "give", &[number(taker)]), Ok(()));
    }
}

/// Bug calls-1301. The stuck exchanges have more addressees than one tick looks at.
#[test]
fn exchanges_that_wait_for_row_transfers_are_not_looked_at_again_until_those_land() {
    let (mut world, giver, taker) = giver_and_taker();
    let partner = world.join(B, B);
    for n in 0..300 {
        begin(&mut world, A, giver, "trade", &[number(taker), number(key_at(A, 100 + n)), number(0)]);
    }
    settle_among(&mut world, &[A, B]);
    let is_idle = |world: &mut World| {
        let wall = world.wall;
        world.zone(A).writer.next_deadline(wall) > Some(wall)
    };
    begin(&mut world, A, giver, "give", &[number(partner)]);
    world.commit(A);
    world.carry(A, B);
    world.commit(B);
    world.carry_ack(B, A);
    assert!(is_idle(&mut world), "an acknowledgement has woken them");
    world.wall = world.wall + Duration::from_secs(1);
    world.tick(A);
    assert!(is_idle(&mut world), "a review has woken them");
}

/// The taker's home takes a row transfer, and then loses that transaction.
fn lose_a_row_transfer() -> World {
    let (mut world, giver, taker) = giver_and_taker();
    world.ask(B, Ask::Locate(player(key_at(B, 9)))).unwrap();
    let batches = world.zone(B).log.len();
    begin(&mut world, A, giver, "give", &[number(taker)]);
    settle_among(&mut world, &[A, B]);
    world.go_back(B, batches);
    world
}

#[test]
fn a_restore_leaves_nothing_waiting_for_a_row_transfer_that_was_lost() {
    let mut world = lose_a_row_transfer();
    assert!(!world.restore().is_empty());
    assert_eq!(row_transfers(&mut world, A), []);
}
