//! Call records of any size: what stays behind when a row moves, and that no caller can spoil another's calls.

use crate::game::{MARKS, int, player};
use crate::world::{SHARDS, World, key_at, middle};
use proptest::prelude::*;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, ArchiveSearch, Ask, Call, Decline, Function, Limit, Request};
use zonedb_model::{CallId, Key, SessionId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const VISITOR: u64 = 9_000;

/// A call that adds one mark to the row `key`.
fn mark(world: &mut World, key: u64, caller: u64, session: u64) -> Call {
    let call = world.new_call(key, "mark", &[Value::Int(1)]);
    Call { id: CallId { caller: Key(caller), session: SessionId(session), ..call.id }, ..call }
}

fn marks(world: &World, key: u64) -> i64 {
    int(&world.find(player(key)).unwrap().1, MARKS)
}

/// One attempt, which is not committed yet.
fn offer(world: &mut World, shard: ShardId, call: Call) -> Result<Answer, Decline> {
    world.request(&Request { ticket: 0, shard, awaiting: None, ask: Ask::Call(call) }).result
}

/// Each of many callers calls the row once, with the latest birth that a gateway lets through.
fn besiege(world: &mut World, key: u64, callers: u64) {
    let shard = world.holder(player(key)).unwrap();
    for caller in 0..callers {
        let call = mark(world, key, 10_000 + caller, 1);
        let born = call.born + Duration::from_millis(29_500);
        offer(world, shard, Call { born, ..call }).unwrap();
    }
    world.commit(shard);
}

#[test]
fn a_crowd_of_sessions_dated_ahead_spoils_no_other_caller_s_calls_or_outcomes() {
    let mut world = World::default();
    let key = world.join(A, A);
    let earlier = [key, VISITOR].map(|caller| mark(&mut world, key, caller, 1));
    let answers = earlier.clone().map(|call| world.send(&call));
    besiege(&mut world, key, 4_190);
    for (step, zone) in (1..).zip([A, B, C, A]) {
        world.call(key, "move", &[middle(zone)]).unwrap();
        world.fail_over(A);
        for (caller, session) in [(key, 1), (key, 100 + step), (VISITOR, 1), (VISITOR + step, 1)] {
            let call = mark(&mut world, key, caller, session);
            assert!(matches!(world.send(&call), Answer::Done { .. }));
        }
        assert_eq!(earlier.clone().map(|call| world.send(&call)), answers);
        assert_eq!(marks(&world, key), 2 + 4_190 + 4 * step as i64);
    }
}

#[test]
fn a_player_s_own_calls_never_depend_on_the_shard_where_a_crowd_s_records_stayed() {
    let mut world = World::default();
    let key = world.join(A, A);
    let earlier = mark(&mut world, key, key, 1);
    let first = world.send(&earlier);
    besiege(&mut world, key, 1_000);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!(offer(&mut world, B, earlier), Ok(first));
    let [own, visit] = [key, VISITOR].map(|caller| mark(&mut world, key, caller, 2));
    assert!(matches!(offer(&mut world, B, own), Ok(Answer::Done { .. })));
    assert!(matches!(offer(&mut world, B, visit), Err(Decline::SearchFirst(_))));
    world.wait(30);
    let visit = mark(&mut world, key, VISITOR, 2);
    assert!(matches!(offer(&mut world, B, visit), Ok(Answer::Done { .. })));
}

/// The limit on one caller is lifted, as it was for the records that earlier versions made.
#[test]
fn a_border_step_costs_little_however_many_outcomes_are_unsettled_and_forgets_none() {
    let mut world = World::new(Limits { call_bytes_per_caller: usize::MAX, ..Limits::default() });
    let key = world.join(A, A);
    let mut sample = Vec::new();
    for session in 2..42 {
        for number in 0..1_024 {
            let call = Call { name: "no such call".into(), ..mark(&mut world, key, key, session) };
            let answer = offer(&mut world, A, call.clone()).unwrap();
            sample.extend((number % 1_023 == 0 && session % 13 == 2).then_some((call, answer)));
        }
    }
    world.commit(A);
    let before: usize = world.batch_bytes().sum();
    for zone in [B, A].repeat(3) {
        world.call(key, "move", &[middle(zone)]).unwrap();
    }
    let written = world.batch_bytes().sum::<usize>() - before;
    assert!(written < 10_000, "six steps wrote {written} bytes");
    world.call(key, "move", &[middle(C)]).unwrap();
    world.call(key, "quit", &[]).unwrap();
    for (call, answer) in sample {
        assert_eq!(world.send(&call), answer);
    }
}

#[test]
fn only_the_caller_who_leaves_too_much_unsettled_is_declined_and_even_it_may_make_one_call_at_a_time() {
    let mut world = World::new(Limits { call_bytes_per_caller: 2_000, ..Limits::default() });
    let key = world.join(A, A);
    let attempt = |world: &mut World, caller, settles: bool| {
        let call = mark(world, key, caller, 1);
        offer(world, A, Call { settled_below: if settles { call.id.number } else { 0 }, ..call })
    };
    let declined = (0..200).find_map(|_| attempt(&mut world, VISITOR, false).err());
    assert_eq!(declined, Some(Decline::Limit(Limit::UnsettledOutcomes)));
    for (caller, settles) in [(key, false), (VISITOR + 1, false), (VISITOR, true), (VISITOR, false)] {
        assert!((0..3).all(|_| attempt(&mut world, caller, settles).is_ok()));
    }
}

#[test]
fn an_archive_expires_and_its_calls_still_do_not_run_again() {
    let life = Duration::from_secs(5);
    let mut world = World::new(Limits { carried_call_bytes: 0, session_life: life, ..Limits::default() });
    let key = world.join(A, A);
    let call = mark(&mut world, key, VISITOR, 1);
    let first = world.send(&call);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!(world.send(&call), first);
    world.keep_busy(A, 30);
    assert_eq!(world.send(&call), Answer::Unknown);
    world.keep_busy(B, 30);
    assert_eq!(offer(&mut world, B, call), Ok(Answer::Unknown), "the row no longer refers to the archive");
    assert_eq!(marks(&world, key), 1);
}

#[test]
fn a_deposed_writer_that_never_saw_the_row_leave_does_not_answer_a_search() {
    let mut world = World::default();
    let key = world.join(A, A);
    let Call { id, row, born, .. } = mark(&mut world, key, VISITOR, 1);
    let position = world.zone(A).writer.committed().next();
    assert_eq!(
        world.ask(A, Ask::SearchArchives(ArchiveSearch { id, row, born, position })),
        Err(Decline::NotWriter(None))
    );
}

#[test]
fn a_writer_whose_clock_stays_an_hour_ahead_forgets_no_outcome_early() {
    let mut world = World::new(Limits { session_life: Duration::from_secs(40), ..Limits::default() });
    let on_time = |call: Call| Call { born: zonedb_model::Timestamp(call.born.0 - 3_600_000_000), ..call };
    let key = key_at(A, 0);
    let call = on_time(mark(&mut world, key_at(A, 1), VISITOR, 1));
    world.send(&call);
    world.keep_busy(A, 100);
    let call = on_time(mark(&mut world, key, key, 1));
    let first = world.send(&call);
    world.keep_busy(A, 30);
    assert_eq!(world.send(&call), first);
}

#[derive(Clone, Debug)]
enum Step {
    /// A new call of one of the sessions, which is sent now unless it is `delayed`.
    Call {
        session: usize,
        moves_to: Option<ShardId>,
        delayed: bool,
    },
    Repeat(prop::sample::Index),
    FailOver(ShardId),
    Wait(ShardId),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let shard = || prop::sample::select(SHARDS.to_vec());
    let call = (0..6usize, prop::option::weighted(0.4, shard()), prop::bool::weighted(0.2));
    let step = prop_oneof![
        6 => call.prop_map(|(session, moves_to, delayed)| Step::Call { session, moves_to, delayed }),
        4 => any::<prop::sample::Index>().prop_map(Step::Repeat),
        1 => shard().prop_map(Step::FailOver),
        2 => shard().prop_map(Step::Wait),
    ];
    prop::collection::vec(step, 0..80)
}

proptest! {
    #[test]
    fn wherever_its_record_is_a_call_runs_once_and_in_order_and_keeps_its_answer_for_the_session_s_life(
        steps in steps(),
        carried_call_bytes in prop::sample::select(vec![0, 200, 600]),
    ) {
        let (session_life, pointer_life) = (Duration::from_secs(4), Duration::from_secs(2));
        let mut world = World::new(Limits { carried_call_bytes, session_life, pointer_life, sessions_kept: 1, ..Limits::default() });
        let key = world.join(A, A);
        let (mut calls, mut answers, mut highest) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for step in steps {
            let call: Call = match step {
                Step::Call { session, moves_to, delayed } => {
                    // Two sessions each, of the row's player and of two visitors. Half of them are dated ahead.
                    let mut call = mark(&mut world, key, [key, VISITOR, VISITOR + 1][session / 2], 2 + session as u64 % 2);
                    call.born = call.born + Duration::from_secs(5 * (session as u64 % 2));
                    if let Some(zone) = moves_to {
                        (call.name, call.args) = ("move".into(), zonedb_model::Cells::numbered([middle(zone)]));
                    }
                    calls.push(call.clone());
                    if delayed { continue } else { call }
                }
                Step::Repeat(index) if !calls.is_empty() => index.get(&calls).clone(),
                Step::Repeat(_) => continue,
                Step::FailOver(shard) => { world.fail_over(shard); continue }
                Step::Wait(shard) => { world.keep_busy(shard, 5); continue }
            };
            let answer = world.send(&call);
            let highest = highest.entry((call.id.caller, call.id.session)).or_insert(0);
            let is_young = world.wall - call.born < session_life;
            match (answers.get(&call.id), answer) {
                (Some(first), again) => prop_assert!(again == *first || again == Answer::Unknown && !is_young),
                (None, Answer::Unknown) => prop_assert!(call.id.number < *highest || !is_young),
                (None, first) => {
                    prop_assert!(call.id.number > std::mem::replace(highest, call.id.number));
                    answers.insert(call.id, first);
                }
            }
        }
        let stories = SHARDS.into_iter().flat_map(|shard| world.history(shard));
        let runs = stories.filter(|(_, story)| matches!(story.cause, Cause::Call { .. })).count();
        prop_assert_eq!(runs, 1 + answers.len());
    }
}

#[test]
fn one_call_from_a_gateway_whose_clock_is_a_day_ahead_does_not_tie_a_row_to_its_old_zone() {
    let mut world = World::new(Limits { carried_call_bytes: 0, ..Limits::default() });
    let key = world.join(A, A);
    let call = mark(&mut world, key, VISITOR, 1);
    let misdated = Call { born: call.born + Duration::from_secs(86_400), ..call };
    let first = world.send(&misdated);
    world.call(key, "move", &[middle(B)]).unwrap();
    world.wait(3600);
    let call = mark(&mut world, key, VISITOR + 1, 1);
    let is_tied = matches!(offer(&mut world, B, call), Err(Decline::SearchFirst(_)));
    assert!(!is_tied, "a new call needs the zone that the row has left");
    world.commit(B);
    assert_eq!((world.send(&misdated), marks(&world, key)), (first, 2));
}

#[test]
fn an_inquiry_gets_a_call_s_first_answer_wherever_that_is_kept_and_never_runs() {
    let mut world = World::new(Limits { carried_call_bytes: 0, ..Limits::default() });
    let key = world.join(A, A);
    let inquiry = |call: &Call| Call { name: Function::Inquiry, ..call.clone() };
    let call = mark(&mut world, key, VISITOR, 1);
    assert_eq!(offer(&mut world, A, inquiry(&call)), Err(Decline::NotRun));
    let first = world.send(&call);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!((world.send(&inquiry(&call)), marks(&world, key)), (first, 1));
}

#[test]
fn large_outcomes_are_kept_up_to_their_caller_s_quota_and_further_calls_do_not_run() {
    let mut world = World::running(
        "import { call, t, table } from 'zonedb';
        export const player = table({ id: t.key(), at: t.position() });
        export const open = call(player, {}, () => 'x'.repeat(16000));",
    );
    let key = key_at(A, 0);
    let calls: Vec<_> =
        (0..300).map(|_| Call { settled_below: 0, ..world.new_call(key, "open", &[]) }).collect();
    let replies: Vec<_> = calls.iter().map(|call| offer(&mut world, A, call.clone())).collect();
    world.commit(A);
    assert!(replies[255].is_ok() && replies[299] == Err(Decline::Limit(Limit::UnsettledOutcomes)));
    for (call, first) in calls.into_iter().zip(replies) {
        assert!(offer(&mut world, A, call) == first, "a call lost its first answer");
    }
}

/// This shows calls-2491, which is open.
#[test]
#[should_panic(expected = "a new call needs the zone that the row has left")]
fn one_caller_who_dates_its_calls_ahead_does_not_tie_a_row_to_its_old_zone() {
    // The second time, its sessions take more than any move carries.
    for (sessions, bytes) in [(3, 16_000), (100, 16_000)] {
        let mut world = World::running(&format!(
            "import {{ call, t, table }} from 'zonedb';
            export const player = table({{ id: t.key(), at: t.position() }});
            export const join = call(player, {{ at: t.point() }}, (ctx, args) =>
                void ctx.insert(player, {{ id: ctx.caller, at: args.at }}));
            export const move = call(player, {{ at: t.point() }}, (ctx, args) =>
                void ctx.update(player, ctx.caller, {{ at: args.at }}));
            export const mark = call(player, {{ count: t.int() }}, () => 'x'.repeat({bytes}));"
        ));
        let key = world.join(A, A);
        for session in 0..sessions {
            let call = mark(&mut world, key, VISITOR, session);
            world.send(&Call { born: call.born + Duration::from_millis(29_500), ..call });
        }
        world.call(key, "move", &[middle(B)]).unwrap();
        world.wait(20);
        let call = mark(&mut world, key, VISITOR + 1, 1);
        let is_tied = matches!(offer(&mut world, B, call), Err(Decline::SearchFirst(_)));
        assert!(!is_tied, "a new call needs the zone that the row has left, after {sessions} sessions");
    }
}
