//! Requests with replies, and ordered messages.

use crate::game::{GOLD, MARKS, STARTING_GOLD, int, player};
use crate::world::{SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::leg::CallSite;
use zonedb_format::log::Change;
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome};
use zonedb_model::{ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const D: ShardId = SHARDS[3];

fn number(key: u64) -> Value {
    Value::Int(key as i64)
}

fn gold(world: &World, key: u64) -> i64 {
    int(&world.find(player(key)).unwrap().1, GOLD)
}

/// Makes a call in the shard that holds its row, and lets nothing follow from it yet.
pub fn begin(world: &mut World, shard: ShardId, key: u64, name: &str, args: &[Value]) -> (Call, Answer) {
    let call = world.new_call(key, name, args);
    let answer = world.ask(shard, Ask::Call(call.clone())).unwrap();
    (call, answer)
}

pub fn outcome_of(world: &mut World, (call, pending): &(Call, Answer)) -> Result<Option<Outcome>, Decline> {
    let &Answer::Done { shard, position, outcome: Outcome::Pending } = pending else { panic!("{pending:?}") };
    Ok(match world.ask(shard, Ask::Await { call: call.id, site: CallSite { shard, position } })? {
        Answer::Done { outcome, .. } => Some(outcome),
        Answer::Unknown => None,
    })
}

#[test]
fn a_resent_call_waits_for_the_same_reply_while_its_row_moves_and_writers_fail() {
    let mut world = World::default();
    let (payer, payee) = (world.join(A, A), world.join(B, C));
    let paid = begin(&mut world, A, payer, "pay", &[number(payee), Value::Int(30)]);
    assert_eq!(outcome_of(&mut world, &paid), Err(Decline::NotConcluded));
    begin(&mut world, A, payer, "move", &[middle(D)]);
    SHARDS.into_iter().for_each(|shard| world.fail_over(shard));
    assert_eq!(outcome_of(&mut world, &paid), Err(Decline::NotConcluded));

    assert_eq!(world.send(&paid.0), paid.1);
    let told = Some(Outcome::Committed(Value::Int(STARTING_GOLD + 30)));
    assert_eq!(outcome_of(&mut world, &paid), Ok(told.clone()));
    SHARDS.into_iter().chain(SHARDS).for_each(|shard| world.fail_over(shard));
    assert_eq!(outcome_of(&mut world, &paid), Ok(told));
    assert_eq!([payer, payee].map(|key| gold(&world, key)), [STARTING_GOLD - 30, STARTING_GOLD + 30]);
}

#[test]
fn a_request_that_fails_is_undone_and_its_reason_is_the_outcome() {
    let mut world = World::default();
    let payer = world.join(A, B);
    let paid = begin(&mut world, B, payer, "pay", &[number(key_at(C, 0)), Value::Int(30)]);
    assert_eq!(gold(&world, payer), STARTING_GOLD - 30);
    world.settle();
    assert_eq!(outcome_of(&mut world, &paid), Ok(Some(Outcome::Failed("not here".into()))));
    assert_eq!(gold(&world, payer), STARTING_GOLD);
}

#[test]
fn a_refund_that_fails_is_kept_as_a_dead_letter_and_the_caller_is_still_answered() {
    let mut world = World::default();
    let payer = world.join(A, A);
    let paid = begin(&mut world, A, payer, "pay", &[number(key_at(C, 0)), Value::Int(30)]);
    begin(&mut world, A, payer, "quit", &[]);
    world.settle();
    assert!(matches!(outcome_of(&mut world, &paid), Ok(Some(Outcome::Failed(_)))));
    assert_eq!(world.zone(A).writer.dead_letter_count(), 1);
}

#[test]
fn requests_nest_eight_deep_and_no_deeper() {
    let mut world = World::default();
    let key = world.join(A, A);
    for (depth, fits) in [(8, true), (9, false)] {
        let dived = begin(&mut world, A, key, "dive", &[Value::Int(depth)]);
        world.settle();
        match outcome_of(&mut world, &dived).unwrap().unwrap() {
            Outcome::Committed(value) => assert!(fits && value == Value::Int(depth), "{value:?}"),
            other => assert!(!fits && format!("{other:?}").contains("at most 8 may be nested"), "{other:?}"),
        }
    }
}

#[test]
fn an_outcome_is_forgotten_once_it_is_settled_or_old() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(5), ..Limits::default() });
    let key = world.join(A, A);
    let [settled, kept] = [(); 2].map(|()| begin(&mut world, A, key, "dive", &[Value::Int(1)]));
    world.settle();
    let next = Call { settled_below: kept.0.id.number, ..world.new_call(key, "mark", &[]) };
    world.send(&next);
    assert_eq!(outcome_of(&mut world, &settled), Ok(None));
    assert_eq!(outcome_of(&mut world, &kept), Ok(Some(Outcome::Committed(Value::Int(1)))));
    for _ in 0..40 {
        world.wait(1);
        world.call(key, "mark", &[]).unwrap();
    }
    assert_eq!(outcome_of(&mut world, &kept), Ok(None));
}

/// The sender speaks in A, moves to B and speaks again. Only the second message reaches the listener in C.
fn overtake(world: &mut World) -> u64 {
    let (speaker, listener) = (world.join(A, A), world.join(C, C));
    begin(world, A, speaker, "say", &[number(listener), Value::Int(1)]);
    begin(world, A, speaker, "move", &[middle(B)]);
    world.carry(A, B);
    begin(world, B, speaker, "say", &[number(listener), Value::Int(2)]);
    world.carry(B, C);
    world.commit(C);
    assert_eq!(int(&world.find(player(listener)).unwrap().1, MARKS), 0);
    listener
}

fn assert_heard_in_order(world: &mut World, listener: u64) {
    world.settle();
    assert_eq!(int(&world.find(player(listener)).unwrap().1, MARKS), 12);
    for shard in SHARDS {
        let state = format!("{:?}", world.zone(shard).writer.image());
        assert!(state.contains("orders: {}"), "shard {shard} keeps an entry with nothing under way");
    }
}

#[test]
fn an_ordered_message_waits_for_its_predecessor_through_a_failover() {
    let mut world = World::default();
    let listener = overtake(&mut world);
    SHARDS.into_iter().chain(SHARDS).for_each(|shard| world.fail_over(shard));
    assert_heard_in_order(&mut world, listener);
}

#[test]
fn an_early_message_follows_its_row() {
    let mut world = World::default();
    let listener = overtake(&mut world);
    begin(&mut world, C, listener, "move", &[middle(D)]);
    assert_heard_in_order(&mut world, listener);
}

#[test]
fn the_transaction_of_an_answer_needs_every_step_of_nested_requests() {
    let mut world = World::running(
        r#"import { call, request, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position(), rung: t.u8().default(0) });
        export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
        export const ring = request({}, (ctx) => ctx.update(player, ctx.key, { rung: 1 })).replied(() => {});
        export const relay = request({ bell: t.key() }, (ctx, { bell }) => ctx.ask(player, bell, ring, {})).replied(() => {});
        export const begin = call(player, { via: t.key(), bell: t.key() }, (ctx, { via, bell }) => ctx.ask(player, via, relay, { bell }));"#,
    );
    let [caller, via, bell] = [A, B, C].map(|zone| world.join(zone, zone));
    let begun = begin(&mut world, A, caller, "begin", &[number(via), number(bell)]);
    world.settle();
    assert_eq!(outcome_of(&mut world, &begun), Ok(Some(Outcome::Committed(Value::Null))));
    let rung = world.history(C).iter().rposition(|(txn, _)| !txn.changes.is_empty()).unwrap() as u64 + 1;
    let (outline, ..) = world.zone(A).writer.feed_snapshot(zonedb_format::FeedFilter::ALL);
    assert_eq!(outline.dependencies.get(C), Some(zonedb_model::Position(rung)));
}

/// A caller in A, and a builder in B who can be asked to put up a sign anywhere.
fn builders() -> (World, u64, u64) {
    let mut world = World::running(
        r#"import { call, request, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position() });
        export const sign = table({ id: t.key(), at: t.position() });
        export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.caller, at }));
        export const build = request({ at: t.point() }, (ctx, { at }) => void ctx.insert(sign, { at })).replied(() => {});
        export const hire = call(player, { who: t.key(), at: t.point() }, (ctx, { who, at }) => ctx.ask(player, who, build, { at }));"#,
    );
    let [caller, builder] = [A, B].map(|zone| world.join(zone, zone));
    (world, caller, builder)
}

/// Lets all happen that needs no more than these shards. No time passes.
pub fn settle_among(world: &mut World, shards: &[ShardId]) {
    for &from in shards.iter().cycle().take(10 * shards.len()) {
        world.tick(from);
        world.commit(from);
        for &to in shards.iter().filter(|to| **to != from) {
            world.carry(from, to);
            world.commit(to);
            world.carry_ack(to, from);
        }
    }
}

#[track_caller]
fn assert_answer_needs_arrival(world: &mut World, begun: &(Call, Answer), zone: ShardId) {
    assert_eq!(outcome_of(world, begun), Ok(Some(Outcome::Committed(Value::Null))));
    let arrived = world.history(zone).iter().rposition(|(txn, _)| !txn.changes.is_empty());
    let (outline, ..) = world.zone(A).writer.feed_snapshot(zonedb_format::FeedFilter::ALL);
    let (needed, arrived) = (outline.dependencies.get(zone).map(|it| it.0), arrived.map(|it| it as u64 + 1));
    assert!(arrived.is_some() && needed >= arrived, "a snapshot may lack the row");
}

#[test]
fn the_transaction_of_an_answer_needs_the_arrival_of_a_row_that_a_request_has_sent() {
    let (mut world, caller, builder) = builders();
    let [slow, fast] =
        [C, D].map(|zone| begin(&mut world, A, caller, "hire", &[number(builder), middle(zone)]));
    settle_among(&mut world, &[A, B, D]);
    assert_answer_needs_arrival(&mut world, &fast, D);
    assert_eq!(outcome_of(&mut world, &slow), Err(Decline::NotConcluded));

    world.fail_over(B);
    settle_among(&mut world, &[A, B, D]);
    assert_eq!(outcome_of(&mut world, &slow), Err(Decline::NotConcluded));
    world.settle();
    assert_answer_needs_arrival(&mut world, &slow, C);
}

/// Asks for a sign in C, which stops.
fn hire_for_a_zone_that_stops() -> (World, (Call, Answer)) {
    let (mut world, caller, builder) = builders();
    let begun = begin(&mut world, A, caller, "hire", &[number(builder), middle(C)]);
    settle_among(&mut world, &[A, B]);
    world.zone(B).writer.set_stopped([C].into());
    world.wall = world.wall + Duration::from_secs(1);
    settle_among(&mut world, &[A, B]);
    (world, begun)
}

#[test]
fn an_exchange_waits_for_a_row_that_it_has_sent_to_a_stopped_zone() {
    let (mut world, begun) = hire_for_a_zone_that_stops();
    assert_eq!(outcome_of(&mut world, &begun), Err(Decline::NotConcluded));
    world.zone(B).writer.set_stopped([].into());
    world.settle();
    assert_answer_needs_arrival(&mut world, &begun, C);
}

#[test]
fn the_transaction_of_an_answer_needs_the_departure_of_a_row_that_a_request_has_written() {
    let mut world = World::default();
    let (payer, payee) = (world.join(A, A), world.join(B, C));
    world.call(payee, "move", &[middle(D)]).unwrap();
    let departs = |change: &Change| matches!(change, Change::Depart { .. });
    let left = world.history(C).iter().rposition(|(txn, _)| txn.changes.iter().any(departs)).unwrap();
    let paid = begin(&mut world, A, payer, "pay", &[number(payee), Value::Int(30)]);
    world.settle();
    assert!(matches!(outcome_of(&mut world, &paid), Ok(Some(Outcome::Committed(_)))));
    let (outline, ..) = world.zone(A).writer.feed_snapshot(zonedb_format::FeedFilter::ALL);
    assert_eq!(outline.dependencies.get(C), Some(zonedb_model::Position(left as u64 + 1)));
}
