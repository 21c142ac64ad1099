//! Ticks, repeating timers and start hooks, in games that the real script engine runs.

use crate::game::{int, player};
use crate::world::{GRID, SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::log::{Cause, Fate};
use zonedb_format::request::Ask;
use zonedb_model::ticks::Interval;
use zonedb_model::{ColumnId, Position, ShardId, Timestamp, Value};
use zonedb_shard::Shard;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const COUNT: ColumnId = ColumnId(1);

/// The world's zones are one metre wide.
const HEAD: &str = r#"import { call, everyRow, everyZone, handler, onZoneStart, t, table } from "zonedb";
export const thing = table({ id: t.key(), at: t.position(), count: t.int().default(0) });
export const join = call(thing, { at: t.point() }, (ctx, { at }) => { ctx.insert(thing, { id: ctx.caller, at }); });
export const move = call(thing, { at: t.point() }, (ctx, { at }) => ctx.update(thing, ctx.caller, { at }));
const add = (ctx, id, more) => ctx.update(thing, id, { count: ctx.get(thing, id).count + more });
"#;

fn world(source: &str) -> World {
    World::running(&format!("{HEAD}{source}"))
}

fn pass(world: &mut World, millis: u64) {
    world.wall = world.wall + Duration::from_millis(millis);
    world.settle();
}

fn counts(world: &World, shard: ShardId) -> Vec<i64> {
    let mut rows: Vec<_> = world.rows().into_iter().filter(|(holder, ..)| *holder == shard).collect();
    rows.sort_by_key(|(_, id, _)| *id);
    rows.iter().map(|(.., cells)| int(cells, COUNT)).collect()
}

fn troubles(world: &mut World) -> Vec<String> {
    world.zone(A).writer.tick_troubles().iter().map(ToString::to_string).collect()
}

#[test]
fn a_start_hook_runs_once_in_each_zone_and_before_its_first_call() {
    let mut world = world(
        "export const first = onZoneStart((ctx) => { ctx.insert(thing, { at: ctx.zone.centre, count: ctx.zone.column }); });
         export const look = call(thing, {}, (ctx) => [ctx.all(thing).length, ctx.zone.min, ctx.zone.max, ctx.world.max]);",
    );
    let point = |x| crate::world::point(x, 1000);
    let seen = world.call(key_at(B, 0), "look", &[]);
    assert_eq!(
        seen,
        Ok(Value::List(vec![Value::Int(1), crate::world::point(1000, 0), point(2000), point(4000)]))
    );
    SHARDS.into_iter().for_each(|shard| world.fail_over(shard));
    SHARDS.into_iter().for_each(|shard| world.fail_over(shard));
    world.game_version += 1;
    world.wait(10);
    assert_eq!(SHARDS.map(|shard| counts(&world, shard)), [[0], [1], [2], [3]]);
}

#[test]
fn a_start_hook_that_fails_is_tried_again_and_holds_up_no_call() {
    let mut world = world(
        "export const first = onZoneStart((ctx) => add(ctx, ctx.all(thing)[0].id, 1));
         export const second = onZoneStart((ctx) => add(ctx, ctx.all(thing)[0].id, ctx.all(thing)[0].count * 10));",
    );
    world.join(A, A);
    assert!(troubles(&mut world)[0].starts_with("`first` has failed once: index.ts:6"));
    world.wait(20);
    assert_eq!(counts(&world, A), [11]);
}

#[test]
fn a_tick_goes_on_after_an_exception_and_skips_the_periods_that_it_has_missed() {
    let mut world = world(
        "export const beat = everyZone(100, (ctx, elapsed) => {
           for (const { id } of ctx.all(thing)) add(ctx, id, elapsed);
           if (Math.floor(ctx.now / 100) % 10 === 2) throw new Error('oops');
         });",
    );
    world.settle();
    world.join(A, A);
    (0..4).for_each(|_| pass(&mut world, 100));
    assert_eq!(counts(&world, A), [400]);
    assert_eq!(troubles(&mut world), ["`beat` has failed once: index.ts:8: oops"]);
    pass(&mut world, 350);
    assert_eq!(counts(&world, A), [700]);
    assert!(troubles(&mut world)[0].starts_with("`beat` has been late once, last by 250 ms, and has failed"));
    let wall = world.wall;
    let (counts, logged) = world.zone(A).writer.take_tick_news(wall);
    assert_eq!((counts.runs, counts.failed, counts.late, logged.len()), (6, 1, 1, 1));
    world.zone(A).writer.take_tick_news(wall + Duration::from_secs(31));
    assert!(troubles(&mut world).is_empty());
}

#[test]
fn runs_that_change_nothing_write_nothing() {
    let mut world = world(
        "export const each = everyRow(thing, 100, (ctx, { id }) => add(ctx, id, 0));
         export const whole = everyZone(100, (ctx) => { ctx.all(thing); });
         export const idle = handler({}, (ctx) => add(ctx, ctx.key, 0));
         export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, idle, 100));",
    );
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    let (before, wall) = (world.zone(A).writer.image(), world.wall);
    world.zone(A).writer.take_tick_news(wall);
    (0..10).for_each(|_| pass(&mut world, 100));
    assert_eq!(world.zone(A).writer.take_tick_news(wall).0.runs, 30);
    assert_eq!(world.zone(A).writer.image(), before);
    assert_eq!(world.zone(B).writer.position(), Position(0));
}

const HERD: &str = "export const herd = onZoneStart((ctx) => {
      for (let n = 0; n < 300; n++) ctx.insert(thing, { at: ctx.zone.centre });
    });
    export const age = everyRow(thing, 60000, (ctx, { id, count }) => {
      if (id === ctx.all(thing)[7].id) throw new Error('not this one');
      ctx.update(thing, id, { count: count + 1 });
    });";

#[test]
fn a_pass_over_a_table_lets_calls_in_and_is_finished_by_the_next_writer_with_no_row_run_twice() {
    let mut world = world(HERD);
    world.tick(A);
    let call = world.new_call(key_at(A, 0), "move", &[middle(A)]);
    world.ask(A, Ask::Call(call)).unwrap();
    assert_eq!(counts(&world, A).iter().sum::<i64>(), 127);
    // These runs are lost with their writer.
    world.tick(A);
    world.fail_over(A);
    world.fail_over(A);
    world.settle();
    world.fail_over(A);
    world.settle();
    assert_eq!(counts(&world, A), Vec::from_iter((0..300).map(|index| i64::from(index != 7))));
}

#[test]
fn a_tick_waits_for_a_clock_that_is_slightly_behind_and_not_for_one_that_was_corrected() {
    let mut world = world("export const beat = everyRow(thing, 1000, (ctx, { id }) => add(ctx, id, 1));");
    world.settle();
    world.join(A, A);
    world.wait(1);
    world.wall.0 -= 500_000;
    world.fail_over(A);
    world.settle();
    pass(&mut world, 1000);
    assert_eq!(counts(&world, A), [1]);
    world.wall.0 -= 3_600_000_000;
    world.wait(2);
    assert_eq!(counts(&world, A), [3]);
}

#[test]
fn a_repeating_timer_outlives_exceptions_moves_and_failovers_until_it_is_cancelled() {
    let mut world = world(
        "export const beat = handler({ more: t.u8() }, (ctx, { more }) => {
           add(ctx, ctx.key, more);
           if (Math.floor(ctx.now / 1000) % 4 === 2) throw new Error('oops');
           if (ctx.get(thing, ctx.key).count === 50) ctx.cancelTimer(thing, ctx.key, beat);
         });
         export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, beat, 1000, { more: 10 }));",
    );
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    world.wait(2);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!(counts(&world, B), [10]);
    world.wait(1);
    world.fail_over(B);
    world.fail_over(B);
    world.wait(1);
    assert_eq!(counts(&world, B), [30]);
    pass(&mut world, 3000);
    assert_eq!(counts(&world, B), [40], "the times that were missed came in a burst");
    world.wait(10);
    assert_eq!(world.find(player(key)).map(|(_, cells)| int(&cells, COUNT)), Some(50));
}

#[test]
fn a_message_that_a_zones_tick_has_sent_comes_back_to_that_zone() {
    let mut world = world(&format!(
        "export const knock = handler({{}}, () => {{}}).returned((ctx) => {{ ctx.insert(thing, {{ at: ctx.zone.centre }}); }});
         export const visit = everyZone(60000, (ctx) => ctx.send(thing, {}, knock));",
        key_at(B, 0)
    ));
    world.settle();
    assert_eq!(SHARDS.map(|shard| counts(&world, shard).len()), [1; 4]);
    assert!(matches!(world.history(A).pop().unwrap().1.cause, Cause::Message { fate: Fate::Handled, .. }));
}

#[test]
fn a_tick_that_is_declared_wrongly_is_refused_with_its_remedy() {
    for (source, words) in [
        ("export const beat = everyZone(0.5, () => {});", "index.ts:6: a tick's interval is a whole number"),
        ("export const beat = everyRow(100, () => {});", "index.ts:6: expected a table"),
        ("export const one = everyZone(5, () => {}), two = one;", "would run twice"),
    ] {
        let sources = zonedb_script::Sources::single(&format!("{HEAD}{source}"));
        let error = zonedb_script::compile(&sources, None).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn an_error_that_many_runs_repeat_is_logged_once_and_does_not_hide_a_rare_one() {
    let mut world = world(&HERD.replace(
        "60000, (ctx, { id, count }) => {",
        "100, (ctx, { id, count }) => { if (count) throw new Error('common');",
    ));
    for _ in 0..3 {
        pass(&mut world, 100);
        // Runs that fail log nothing, so the world counts as settled before their pass is over.
        (0..3).for_each(|_| world.tick(A));
    }
    let wall = world.wall;
    let (counts, logged) = world.zone(A).writer.take_tick_news(wall);
    let errors: Vec<_> = logged.iter().filter_map(|it| it.error.as_ref()?.rsplit(": ").next()).collect();
    assert_eq!((counts.failed, errors), (601, vec!["not this one", "common"]));
}

#[test]
fn a_repeating_timer_follows_its_handlers_new_name_and_ends_with_its_handler() {
    const BEAT: &str = "const beat = handler({}, (ctx) => add(ctx, ctx.key, 1));
        export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, beat, 1000));";
    let mut world = world(&format!("{BEAT} export {{ beat }};"));
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    let mut game = None;
    for (exports, count) in [("beat", 3), ("beat, beat as pulse", 6), ("beat as pulse", 9), ("", 9)] {
        let beat = if exports.is_empty() { "" } else { BEAT };
        let sources = zonedb_script::Sources::single(&format!("{HEAD}{beat} export {{ {exports} }};"));
        let game = game.insert(zonedb_script::compile(&sources, game.as_ref()).unwrap());
        // Without aliases, as below cluster version 4, the timer fires only if it has taken the new name.
        game.schema.set_function_history(Default::default());
        world.logic = zonedb_script::load(game).unwrap();
        world.wait(3);
        assert_eq!(counts(&world, A), [count], "with the exports {exports}");
    }
    assert_eq!(troubles(&mut world), [""; 0]);
    let wall = world.wall;
    assert_eq!(world.zone(A).writer.next_deadline(wall), None);
}

/// A zone's own row has the number of the game's first table, which is nothing to do with it.
#[test]
fn a_start_hook_runs_and_its_event_crosses_a_border_although_the_first_table_is_shared() {
    let mut world = World::running(
        r#"import { event, onZoneStart, shared, t, table } from "zonedb";
        export const ware = shared({ id: t.key() });
        export const tree = table({ id: t.key(), at: t.position() });
        export const bang = event({ at: t.position() });
        export const plant = onZoneStart((ctx) => {
          ctx.insert(tree, { at: ctx.zone.centre });
          ctx.emit(bang, { at: { x: 0.5, y: 0.5 } });
        });"#,
    );
    world.shared = Some(Default::default());
    world.settle();
    assert_eq!(world.rows().len(), SHARDS.len());
    let changes = world.history(A).into_iter().flat_map(|(txn, _)| txn.changes);
    assert_eq!(
        changes.filter(|change| matches!(change, zonedb_format::log::Change::Emit(_))).count(),
        SHARDS.len()
    );
}

/// Each run adds its `elapsed`, and a million if the row has run in that second before.
const SLOW_HERD: &str = "export const herd = onZoneStart((ctx) => {
      if (ctx.zone.column === 0) for (let n = 0; n < 300; n++) ctx.insert(sheep, { at: ctx.zone.centre });
    });
    export const sheep = table({ id: t.key(), at: t.position(), count: t.int().default(0), second: t.int().default(0) });
    export const graze = everyRow(sheep, 1000, (ctx, row, elapsed) => {
      const second = Math.floor(ctx.now / 1000);
      ctx.update(sheep, row.id, { second, count: row.count + elapsed + (second === row.second ? 1e6 : 0) });
    });";

#[test]
fn a_pass_that_ends_in_a_later_period_runs_no_row_twice_in_it_and_loses_no_time() {
    let mut world = world(SLOW_HERD);
    world.settle();
    pass(&mut world, 1000);
    // A writer makes 128 runs at a time, so these passes take over a period, and one is stalled as well.
    for millis in [1000, 2300, 0, 0, 0, 0, 700, 500, 500, 500, 500, 500, 500, 500] {
        world.wall = world.wall + Duration::from_millis(millis);
        world.tick(A);
    }
    world.settle();
    pass(&mut world, 1000);
    assert_eq!(counts(&world, A), [10_000; 300]);
}

#[test]
fn a_new_writer_runs_no_row_again_that_a_late_pass_has_run_in_this_period() {
    for slices in 1..5 {
        let mut world = world(SLOW_HERD);
        world.tick(A);
        world.wall = world.wall + Duration::from_millis(2300);
        (0..slices).for_each(|_| world.tick(A));
        world.commit(A);
        (0..2).for_each(|_| world.fail_over(A));
        world.settle();
        assert!(counts(&world, A).iter().all(|count| *count < 1_000_000), "after {slices} slices");
    }
}

const DAY_MICROS: u64 = 86_400_000_000;

#[test]
fn no_period_runs_again_whichever_way_the_clock_jumps() {
    let mut world = world("export const pay = everyRow(thing, 86400000, (ctx, { id }) => add(ctx, id, 1));");
    world.settle();
    world.join(A, A);
    let today = world.wall.0 + 100 * DAY_MICROS;
    let history = (0..100).step_by(2).map(|day| day - 100);
    let mut paid = Vec::new();
    for (index, day) in history.skip(1).chain([0, 7, 0, 7, 0, 30, 0, 1, 2, -2, 3, 7, 8, 30, 31]).enumerate() {
        world.wall.0 = today.saturating_add_signed(day * DAY_MICROS as i64);
        if index % 3 == 0 {
            (0..2).for_each(|_| world.fail_over(A));
        }
        world.settle();
        if !paid.contains(&day) {
            paid.push(day);
        }
        assert_eq!(counts(&world, A), [paid.len() as i64], "on day {day}");
    }
}

const PULSE: &str = "export const beat = handler({}, (ctx) => add(ctx, ctx.key, 1));
    export const begin = call(thing, { ms: t.u32() }, (ctx, { ms }) => ctx.setInterval(thing, ctx.key, beat, ms));";

#[test]
fn a_repeating_timer_goes_on_after_a_clock_that_was_ahead_has_been_corrected() {
    for then in ["nothing", "failover", "move"] {
        let mut world = world(PULSE);
        let key = world.join(A, A);
        world.call(key, "begin", &[Value::Int(1000)]).unwrap();
        pass(&mut world, DAY_MICROS / 1000);
        if then == "move" {
            let call = world.new_call(key, "move", &[middle(B)]);
            world.ask(A, Ask::Call(call)).unwrap();
        }
        world.wall.0 -= DAY_MICROS;
        if then == "failover" {
            world.fail_over(A);
        }
        world.settle();
        world.wait(10);
        assert_eq!(int(&world.find(player(key)).unwrap().1, COUNT), 10, "after {then}");
    }
}

#[test]
fn a_clock_that_is_behind_for_a_moment_makes_no_repeating_timer_fire() {
    let mut world = world(PULSE);
    let key = world.join(A, A);
    world.call(key, "begin", &[Value::Int(60_000)]).unwrap();
    world.wall.0 -= DAY_MICROS;
    world.wait(2);
    world.wall.0 += DAY_MICROS;
    world.wait(57);
    assert_eq!(counts(&world, A), [0]);
    world.wait(1);
    assert_eq!(counts(&world, A), [1]);
}

#[test]
fn a_row_that_crosses_a_border_is_not_run_again_by_a_zone_that_is_out_of_step() {
    let mut world = world("export const beat = everyRow(thing, 1000, (ctx, { id }) => add(ctx, id, 1));");
    world.settle();
    let key = world.join(A, A);
    for _ in 0..3 {
        world.wall = world.wall + Duration::from_secs(1);
        world.tick(A);
    }
    let call = world.new_call(key, "move", &[middle(B)]);
    world.ask(A, Ask::Call(call)).unwrap();
    // The other zone's clock is two periods behind.
    world.wall.0 -= 2_000_000;
    world.carry(A, B);
    world.commit(B);
    (0..2).for_each(|_| world.fail_over(B));
    world.settle();
    world.wait(2);
    assert_eq!(counts(&world, B), [3]);
    world.wait(40);
    assert_eq!(counts(&world, B), [43]);
    assert!(
        format!("{:?}", world.zone(B).writer.image()).contains("orders: {}"),
        "the row's turns are kept for ever"
    );
}

#[test]
fn a_row_that_has_visited_a_zone_whose_clock_is_ahead_skips_the_periods_that_its_run_there_stood_for() {
    assert_eq!(seconds_skipped_after_a_visit([5, 3]), (2, vec![1, 2, 3, 4, 5]));
}

#[test]
fn a_row_that_has_visited_a_zone_whose_clock_is_far_ahead_skips_only_the_periods_in_which_it_ran_there() {
    assert_eq!(seconds_skipped_after_a_visit([25, 13]), (3, vec![13, 25]));
}

/// The other zone comes to the row so many seconds ahead. Returns the count of its runs by then too.
fn seconds_skipped_after_a_visit(ahead: [u64; 2]) -> (i64, Vec<u64>) {
    let mut world = world("export const beat = everyRow(thing, 1000, (ctx, { id }) => add(ctx, id, 1));");
    world.settle();
    let key = world.join(A, A);
    world.wait(1);
    let step = |world: &mut World, from, to| {
        let call = world.new_call(key, "move", &[middle(to)]);
        world.ask(from, Ask::Call(call)).unwrap();
        world.carry(from, to);
        world.commit(to);
    };
    step(&mut world, A, B);
    let time = world.wall;
    for seconds in ahead {
        world.wall = time + Duration::from_secs(seconds);
        world.tick(B);
    }
    step(&mut world, B, A);
    world.wall = time;
    let runs = counts(&world, A)[0];
    let is_skipped = |_: &u64| {
        let before = counts(&world, A)[0];
        world.wait(1);
        counts(&world, A) != [before + 1]
    };
    (runs, (1..30).filter(is_skipped).collect())
}

/// A world whose clock has been a minute fast for over a minute, and has just been corrected.
fn after_a_correction(source: &str) -> World {
    let mut world = world(source);
    world.settle();
    world.join(A, A);
    world.wall = world.wall + Duration::from_secs(60);
    world.wait(70);
    world.wall.0 -= 60_000_000;
    world
}

const BEAT: &str = "export const beat = everyRow(thing, 1000, (ctx, { id }) => add(ctx, id, 1));";

/// A shard is given such a clock only if an operator has accepted it. Every period that it then shows has had its run (T1).
#[test]
fn a_tick_repeats_no_period_after_a_clock_that_was_fast_for_long_has_been_corrected() {
    let mut world = after_a_correction(BEAT);
    world.wait(10);
    assert_eq!(counts(&world, A), [70]);
}

#[test]
fn a_tick_waits_only_for_the_periods_that_it_has_run_and_not_at_all_under_a_new_name() {
    let mut world = after_a_correction(BEAT);
    world.wait(61);
    assert_eq!(counts(&world, A), [71]);
    let mut world = after_a_correction(BEAT);
    world.replace_game(&format!("{HEAD}{}", BEAT.replace("beat", "pulse")));
    world.wait(10);
    assert_eq!(counts(&world, A), [80]);
}

#[test]
fn a_repeating_timer_skips_the_times_for_which_it_fired_while_the_clock_was_ahead() {
    let mut world = world(PULSE);
    let key = world.join(A, A);
    world.call(key, "begin", &[Value::Int(1000)]).unwrap();
    pass(&mut world, 25_000);
    world.wait(4);
    world.wall.0 -= 25_000_000;
    world.settle();
    world.wait(30);
    let firings =
        world.history(A).into_iter().filter(|(_, story)| matches!(story.cause, Cause::Timer { .. }));
    let times: Vec<_> = firings.map(|(_, story)| story.time).collect();
    let distinct: std::collections::BTreeSet<_> = times.iter().collect();
    assert_eq!(times.len(), distinct.len(), "it fired twice for one time");
    assert_eq!(
        times.len(),
        29,
        "it fires for each of 30 times, but for the one at which it noticed the clock"
    );
}

#[test]
fn a_repeating_timer_keeps_its_times_and_repeats_none_through_jumps_moves_and_failovers() {
    let mut world = world(PULSE);
    let key = world.join(A, A);
    world.call(key, "begin", &[Value::Int(1000)]).unwrap();
    let start = world.wall;
    for (index, second) in [100, 10, 103, 50, 95, 0, 500, 20, 98, 497].into_iter().enumerate() {
        world.wall = start + Duration::from_millis(second * 1000 + 300);
        let zone = [A, B][index % 2];
        world.call(key, "move", &[middle(zone)]).unwrap();
        (0..2).for_each(|_| world.fail_over(zone));
        (0..16).for_each(|_| pass(&mut world, 500));
    }
    let firings = [A, B].into_iter().flat_map(|zone| world.history(zone));
    let firings = firings.filter(|(_, story)| matches!(story.cause, Cause::Timer { .. }));
    let seconds: Vec<_> = firings.map(|(_, story)| (story.time - start).as_secs()).collect();
    let distinct: std::collections::BTreeSet<_> = seconds.iter().copied().collect();
    assert_eq!(seconds.len(), distinct.len(), "{seconds:?}");
    assert!([15, 25, 55, 99, 111, 498, 508].iter().all(|second| distinct.contains(second)), "{distinct:?}");
}

#[test]
fn a_repeating_timer_repeats_no_time_and_goes_on_after_more_jumps_than_it_can_remember() {
    for stride in [7, 37, 101, 173] {
        let mut world = world(PULSE);
        let key = world.join(A, A);
        world.call(key, "begin", &[Value::Int(1000)]).unwrap();
        let start = world.wall;
        for jump in 1..=40 {
            world.wall = start + Duration::from_millis(jump * jump * stride % 600 * 1000 + jump * 37);
            let zone = [A, B][(jump / 2 % 2) as usize];
            world.call(key, "move", &[middle(zone)]).unwrap();
            (0..jump % 3).for_each(|_| world.fail_over(zone));
            (0..jump % 13).for_each(|_| pass(&mut world, 700));
        }
        world.wall = start + Duration::from_secs(700);
        (0..10).for_each(|_| pass(&mut world, 500));
        let firings = [A, B].into_iter().flat_map(|zone| world.history(zone));
        let firings = firings.filter(|(_, story)| matches!(story.cause, Cause::Timer { .. }));
        let seconds: Vec<_> = firings.map(|(_, story)| (story.time - start).as_secs()).collect();
        let distinct: std::collections::BTreeSet<_> = seconds.iter().copied().collect();
        assert_eq!(seconds.len(), distinct.len(), "{seconds:?}");
        assert!((701..=705).all(|second| distinct.contains(&second)), "{distinct:?}");
    }
}

#[test]
fn a_row_is_not_run_twice_in_a_period_by_zones_whose_clocks_are_far_apart() {
    // The row goes through `B` to `C`. It stays in `B` for long enough that `B` drops its entry, or not.
    for (stay, back) in [(0, 30), (40, 70), (40, 3600)] {
        let mut world = world(BEAT);
        world.settle();
        let key = world.join(A, A);
        let run = |world: &mut World, zone, seconds| {
            for _ in 0..seconds {
                world.wall = world.wall + Duration::from_secs(1);
                world.tick(zone);
                world.commit(zone);
            }
        };
        let step = |world: &mut World, from, to| {
            let call = world.new_call(key, "move", &[middle(to)]);
            world.ask(from, Ask::Call(call)).unwrap();
            world.carry(from, to);
            world.commit(to);
            world.fail_over(to);
        };
        run(&mut world, A, 60);
        step(&mut world, A, B);
        run(&mut world, B, stay);
        step(&mut world, B, SHARDS[2]);
        world.wall.0 -= back * 1_000_000;
        run(&mut world, SHARDS[2], 100);
        let stories = SHARDS.into_iter().flat_map(|zone| world.history(zone)).map(|(_, story)| story);
        let runs = stories.filter(|story| matches!(story.cause, Cause::Tick(_)));
        let periods: Vec<_> = runs.map(|story| story.time.0 / 1_000_000).collect();
        let distinct: std::collections::BTreeSet<_> = periods.iter().collect();
        assert_eq!(periods.len(), distinct.len(), "it ran twice in one period");
        assert_eq!(periods.len() as u64, 60 + stay + if back > 100 { 100 } else { 100 - back });
    }
}

const WAGE: &str = "export const wage = everyRow(thing, 3600000, (ctx, { id }) => add(ctx, id, 1));";

const WAGE_OF_ZONE: &str =
    "export const wage = everyZone(3600000, (ctx) => ctx.all(thing).forEach(({ id }) => add(ctx, id, 1)));";

/// Publishes a game, and lets a second pass.
fn publish(world: &mut World, source: &str) {
    world.replace_game(&format!("{HEAD}{source}"));
    world.wait(1);
}

#[test]
fn a_row_that_moves_while_its_tick_is_gone_or_changed_is_not_run_again_in_the_same_period() {
    const OTHER: &str = "export const other = table({ id: t.key(), count: t.int().default(0) });
        export const fill = onZoneStart((ctx) => { ctx.insert(other, {}); });";
    let meanwhile = [
        "",
        "export const wage = everyZone(1000, (ctx) => { ctx.insert(other, {}); });",
        "export const wage = everyRow(other, 1000, (ctx, { id, count }) => ctx.update(other, id, { count: count + 1 }));",
    ];
    for (meanwhile, moves_first) in meanwhile.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = world(OTHER);
        world.wall.0 = world.wall.0.next_multiple_of(3_600_000_000);
        world.settle();
        let key = world.join(A, A);
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        if moves_first {
            world.call(key, "move", &[middle(B)]).unwrap();
        }
        publish(&mut world, &format!("{OTHER}{meanwhile}"));
        world.wait(5);
        SHARDS.into_iter().for_each(|shard| world.fail_over(shard));
        for zone in [SHARDS[2], SHARDS[3]] {
            world.call(key, "move", &[middle(zone)]).unwrap();
            world.keep_busy(zone, 300);
        }
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        let paid = |world: &World| int(&world.find(player(key)).unwrap().1, COUNT);
        assert_eq!(paid(&world), 1, "with `{meanwhile}` meanwhile");
        pass(&mut world, 3_600_000);
        assert_eq!(paid(&world), 2);
    }
}

/// Restarts a zone without the records of `WAGE` that release 0.2 did not keep. It has run for a table or the zone at each of these intervals.
fn upgrade(world: &mut World, shard: ShardId, intervals: &[Interval]) {
    let mut checkpoint = Checkpoint::decode(&world.zone(shard).follower.image().encode()).unwrap();
    assert_eq!(checkpoint.system_state.tick_tables.drain().count(), intervals.len());
    world.start_from(Shard::restore(shard, GRID, &checkpoint.encode()).unwrap());
    world.ticks_from = Some(world.wall + Duration::from_micros(1));
}

#[test]
fn a_row_is_not_run_again_in_the_same_period_if_its_tick_last_ran_before_an_upgrade() {
    // Only the first zone has such rows, so no other has a period of its own in which to skip the row.
    const OTHER: &str = "export const other = table({ id: t.key(), count: t.int().default(0) });
        export const fill = onZoneStart((ctx) => { if (ctx.zone.column === 0) ctx.insert(other, {}); });";
    for meanwhile in [
        "",
        "export const wage = everyZone(1000, (ctx) => { if (ctx.all(other).length) ctx.insert(other, {}); });",
        "export const wage = everyRow(other, 1000, (ctx, { id, count }) => ctx.update(other, id, { count: count + 1 }));",
    ] {
        let mut world = world(OTHER);
        world.settle();
        let key = world.join(A, A);
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        upgrade(&mut world, A, &[Interval(3_600_000)]);
        publish(&mut world, &format!("{OTHER}{meanwhile}"));
        world.wait(5);
        for zone in [B, SHARDS[2]] {
            world.call(key, "move", &[middle(zone)]).unwrap();
            world.keep_busy(zone, 300);
        }
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        let paid = |world: &World| int(&world.find(player(key)).unwrap().1, COUNT);
        assert_eq!(paid(&world), 1, "with `{meanwhile}` meanwhile");
        pass(&mut world, 3_600_000);
        assert_eq!(paid(&world), 2);
    }
}

/// Bug logic-1201.
#[test]
fn a_row_is_not_run_again_in_the_same_period_if_its_tick_went_to_another_table_before_an_upgrade() {
    const OTHER: &str = "export const other = table({ id: t.key(), count: t.int().default(0) });
        export const fill = onZoneStart((ctx) => { if (ctx.zone.column === 0) ctx.insert(other, {}); });";
    let (hour, second) = (Interval(3_600_000), Interval(1000));
    for (elsewhere, intervals) in [
        (
            "export const wage = everyRow(other, 1000, (ctx, { id, count }) => ctx.update(other, id, { count: count + 1 }));",
            &[hour, second][..],
        ),
        (
            "export const wage = everyZone(1000, (ctx) => { if (ctx.all(other).length) ctx.insert(other, {}); });",
            &[hour, second],
        ),
    ] {
        let mut world = world(OTHER);
        world.settle();
        let key = world.join(A, A);
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        publish(&mut world, &format!("{OTHER}{elsewhere}"));
        world.wait(5);
        upgrade(&mut world, A, intervals);
        publish(&mut world, OTHER);
        for zone in [B, SHARDS[2]] {
            world.call(key, "move", &[middle(zone)]).unwrap();
            world.keep_busy(zone, 300);
            world.fail_over(zone);
        }
        publish(&mut world, &format!("{OTHER}{WAGE}"));
        let paid = |world: &World| int(&world.find(player(key)).unwrap().1, COUNT);
        assert_eq!(paid(&world), 1, "paid twice after `{elsewhere}`");
        pass(&mut world, 3_600_000);
        assert_eq!(paid(&world), 2);
    }
}

const CROSSED: [&[u8]; 2] =
    [include_bytes!("release-0.2/crossed-0.bin"), include_bytes!("release-0.2/crossed-1.bin")];

/// A world whose first zones start from checkpoints that commit 501c02f wrote. It had paid `WAGE` to the first two players
/// of zone `A`, 5 s ago. Returns the second of them too.
fn upgraded(checkpoints: &[&[u8]]) -> (World, u64) {
    let mut world = world("");
    world.wall = world.wall + Duration::from_secs(7);
    (world.game_version, world.ticks_from) = (3, Some(world.wall));
    for (shard, checkpoint) in SHARDS.into_iter().zip(checkpoints) {
        world.start_from(Shard::restore(shard, GRID, checkpoint).unwrap());
    }
    let key = key_at(A, 1);
    // The checkpoints record the first three calls, so those numbers are taken.
    (0..3).for_each(|_| _ = world.new_call(key, "move", &[middle(B)]));
    assert_eq!(int(&world.find(player(key)).unwrap().1, COUNT), 1);
    (world, key)
}

/// Bugs logic-2500 and logic-2480. Under release 0.2, the player was paid and then went to `B`.
#[test]
fn a_row_that_crossed_a_border_before_an_upgrade_is_not_run_again_in_that_period() {
    let (mut world, _) = upgraded(&CROSSED);
    publish(&mut world, WAGE);
    assert_eq!(counts(&world, B), [1], "paid twice in the period of the upgrade");
}

/// Bugs logic-2500 and logic-2480. Under release 0.2, `WAGE` then became a tick of every second that paid only the first player.
#[test]
fn a_row_is_not_run_again_in_the_same_period_if_its_ticks_interval_changed_before_an_upgrade() {
    let (mut world, key) = upgraded(&[include_bytes!("release-0.2/interval-0.bin")]);
    world.call(key, "move", &[middle(B)]).unwrap();
    publish(&mut world, WAGE);
    assert_eq!(counts(&world, B), [1], "paid twice in the period of the upgrade");
}

#[test]
fn a_row_that_crossed_a_border_before_an_upgrade_is_left_out_of_that_period_everywhere_and_of_no_other() {
    let (mut world, key) = upgraded(&CROSSED);
    publish(&mut world, WAGE);
    world.call(key, "move", &[middle(SHARDS[2])]).unwrap();
    world.keep_busy(SHARDS[2], 300);
    world.fail_over(SHARDS[2]);
    world.wait(1);
    assert_eq!(counts(&world, SHARDS[2]), [1]);
    pass(&mut world, 3_600_000);
    assert_eq!([counts(&world, A), counts(&world, SHARDS[2])], [[2], [2]]);
}

#[test]
fn no_row_is_run_until_the_time_of_the_upgrade_is_known_and_no_later_period_is_lost_by_that() {
    let (mut world, _) = upgraded(&CROSSED);
    world.ticks_from = None;
    publish(&mut world, WAGE);
    pass(&mut world, 3_600_000);
    assert_eq!([counts(&world, A), counts(&world, B)], [[1], [1]]);
    // The node's map comes late, in the period after that of the upgrade.
    world.ticks_from = Some(Timestamp(world.wall.0 - 3_600_000_000));
    pass(&mut world, 500);
    assert_eq!([counts(&world, A), counts(&world, B)], [[2], [2]]);
}

#[test]
fn a_world_that_was_not_upgraded_runs_a_row_that_crossed_a_border_before_the_tick_was_published() {
    let mut world = world("");
    world.join(A, B);
    world.replace_game(&format!("{HEAD}{WAGE}"));
    SHARDS.into_iter().for_each(|shard| world.fail_over(shard));
    world.wait(1);
    assert_eq!(counts(&world, B), [1]);
}

/// What is open of bug logic-2500.
#[test]
#[should_panic(expected = "it has missed a period")]
fn a_row_that_release_0_2_has_not_run_is_run_in_the_period_of_the_upgrade() {
    let (mut world, _) = upgraded(&CROSSED);
    world.join(SHARDS[2], SHARDS[2]);
    publish(&mut world, WAGE);
    assert_eq!(counts(&world, SHARDS[2]), [1], "it has missed a period");
}

#[test]
fn only_ticks_of_rows_skip_the_period_of_an_upgrade() {
    let (mut world, _) = upgraded(&CROSSED);
    let whole = "export const whole = everyZone(3_600_000, (ctx) => ctx.all(thing).forEach(({ id }) => add(ctx, id, 10)));";
    publish(&mut world, &format!("{whole}{}", WAGE.replace("export const ", "export const new_")));
    assert_eq!(counts(&world, B), [11]);
    pass(&mut world, 3_600_000);
    assert_eq!(counts(&world, B), [22]);
}

#[test]
fn a_tick_says_that_it_waits_if_the_clock_is_far_behind_the_time_of_the_upgrade() {
    let (mut world, _) = upgraded(&CROSSED);
    world.ticks_from = Some(world.wall + Duration::from_secs(86_400));
    publish(&mut world, WAGE);
    assert!(troubles(&mut world)[0].ends_with("before the world's upgrade"));
}

/// The checkpoint ends with the note by which format 4 listed the ticks of release 0.2.
#[test]
fn a_checkpoint_that_lists_old_ticks_still_opens() {
    let mut world = world(WAGE);
    world.join(A, A);
    let image = without_last_turns(&world.zone(A).follower).image().encode();
    let checkpoint = include_bytes!("format-4/old-ticks.bin");
    assert_eq!(Shard::restore(A, GRID, checkpoint).unwrap().image().encode(), image);
}

/// Bug logic-2500.
#[test]
fn a_row_that_crossed_a_border_is_not_run_again_if_its_tick_was_unpublished_during_an_upgrade() {
    let (mut world, key) = upgraded(&CROSSED);
    world.call(key, "move", &[middle(B)]).unwrap();
    publish(&mut world, WAGE);
    assert_eq!(counts(&world, B), [1], "paid twice in the period of the upgrade");
}

/// Bug logic-1481.
#[test]
fn a_row_that_walks_in_after_an_upgrade_does_not_end_the_pass_of_another_tables_tick() {
    walk_into_a_pass_after_an_upgrade(false);
}

/// Bug logic-1583.
#[test]
fn a_row_that_walks_in_while_another_tables_tick_is_unpublished_does_not_end_its_pass() {
    walk_into_a_pass_after_an_upgrade(true);
}

/// The second house stands for those that a pass has not reached when its writer fails.
fn walk_into_a_pass_after_an_upgrade(is_unpublished_meanwhile: bool) {
    let houses = "export const house = table({ id: t.key(), at: t.position(), count: t.int().default(0) });
        export const build = call(thing, { at: t.point() }, (ctx, { at }) => ctx.insert(house, { at }));";
    let rent = "export const rent = everyRow(house, 3_600_000, (ctx, { id, count }) => ctx.update(house, id, { count: count + 1 }));";
    let mut world = world(houses);
    let (walker, builder) = (world.join(A, A), world.join(B, B));
    world.call(walker, "build", &[middle(A)]).unwrap();
    world.call(builder, "build", &[middle(B)]).unwrap();
    publish(&mut world, &format!("{houses}{rent}"));
    upgrade(&mut world, A, &[Interval(3_600_000)]);
    // No row runs in the period of the upgrade, so the pass is that of the next.
    pass(&mut world, 3_600_000);
    if is_unpublished_meanwhile {
        publish(&mut world, houses);
    }
    world.call(walker, "move", &[middle(B)]).unwrap();
    if is_unpublished_meanwhile {
        publish(&mut world, &format!("{houses}{rent}"));
    }
    world.call(builder, "build", &[middle(B)]).unwrap();
    world.keep_busy(B, 60);
    let follower = without_last_turns(&world.zone(B).follower);
    world.start_from(follower);
    world.wait(1);
    assert_eq!(counts(&world, B).iter().sum::<i64>(), 3);
}

/// The shard as a release would have it that recorded neither how far its passes had come, nor its records' age.
fn without_last_turns(shard: &Shard) -> Shard {
    let mut checkpoint = Checkpoint::decode(&shard.image().encode()).unwrap();
    checkpoint.system_state.last_turns.clear();
    checkpoint.system_state.age = None;
    Shard::restore(shard.id(), GRID, &checkpoint.encode()).unwrap()
}

/// Bug logic-1582.
#[test]
fn a_tick_of_the_zone_makes_no_zone_keep_a_record_of_rows_that_have_crossed_a_border_and_been_deleted() {
    const ROWS: usize = 100;
    const LEAVE: &str = "export const leave = call(thing, {}, (ctx) => ctx.delete(thing, ctx.key));";
    const DAILY: &str = "export const daily = everyZone(86_400_000, (ctx) => { ctx.insert(thing, { at: ctx.zone.centre }); });";
    let [without, with, upgraded] = [("", false), (DAILY, false), (DAILY, true)].map(|(tick, upgrades)| {
        let mut world = world(&format!("{LEAVE}{tick}"));
        world.settle();
        if upgrades {
            upgrade(&mut world, A, &[Interval(86_400_000)]);
        }
        for key in (0..ROWS).map(|index| key_at(A, index)) {
            world.call(key, "join", &[middle(A)]).unwrap();
            world.call(key, "move", &[middle(B)]).unwrap();
            world.call(key, "leave", &[]).unwrap();
        }
        [A, B].into_iter().for_each(|zone| world.keep_busy(zone, 300));
        [A, B].map(|zone| world.zone(zone).follower.image().encode().len()).iter().sum::<usize>()
    });
    // The tick's own row and record take less than 2 bytes for each deleted row.
    for with in [with, upgraded] {
        assert!(with < without + 2 * ROWS, "the zones hold {with} bytes, against {without} without the tick");
    }
}

#[test]
fn a_row_that_has_moved_is_not_run_again_in_a_period_that_a_publish_has_lengthened() {
    let mut world = world("");
    world.wall.0 = world.wall.0.next_multiple_of(3_600_000_000) + 600_000_000;
    let (walker, _) = (world.join(A, A), world.join(B, A));
    publish(&mut world, &WAGE.replace("3600000", "60000"));
    world.call(walker, "move", &[middle(B)]).unwrap();
    publish(&mut world, WAGE);
    assert_eq!([counts(&world, A), counts(&world, B)], [[1], [1]]);
}

#[test]
fn runs_that_cancel_a_timer_which_is_not_set_write_nothing() {
    let mut world = world(
        "export const poison = handler({}, () => {});
         export const each = everyRow(thing, 100, (ctx, { id }) => ctx.cancelTimer(thing, id, poison));
         export const heal = handler({}, (ctx) => ctx.cancelTimer(thing, ctx.key, poison));
         export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, heal, 100));
         export const bite = call(thing, {}, (ctx) => ctx.setTimer(thing, ctx.key, poison, 60000));",
    );
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    let logged_in_a_second = |world: &mut World| {
        let before = world.zone(A).writer.position();
        (0..10).for_each(|_| pass(world, 100));
        world.zone(A).writer.position().0 - before.0
    };
    assert_eq!(logged_in_a_second(&mut world), 0);
    world.call(key, "bite", &[]).unwrap();
    assert_eq!(logged_in_a_second(&mut world), 1);
}

#[test]
fn a_repeating_timer_whose_arguments_no_longer_fit_becomes_a_dead_letter() {
    let game = |kind: &str, value: &str| {
        format!(
            "export const beat = handler({{ by: t.{kind}() }}, (ctx) => add(ctx, ctx.key, 1));
             export const begin = call(thing, {{}}, (ctx) => ctx.setInterval(thing, ctx.key, beat, 1000, {{ by: {value} }}));"
        )
    };
    let mut world = world(&game("string", "'one'"));
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    world.wait(1);
    publish(&mut world, &game("int", "1"));
    world.wait(3);
    let wall = world.wall;
    assert_eq!(world.zone(A).writer.next_deadline(wall), None, "it goes on failing");
    assert_eq!(counts(&world, A), [1]);
    assert_eq!(crate::completing::dead_letters(&world), 1);
}

/// Bug trades-8. The new writer has followed the log, has only a checkpoint, or has a clock that is behind.
#[test]
fn a_repeating_timer_that_failed_or_changed_nothing_does_not_fire_for_that_time_again() {
    for (interval, idle) in [(86_400_000, "return"), (86_400_000, "ctx.reject('no')"), (500, "return")] {
        for (failovers, behind_micros, moves) in
            [(1, 0, false), (2, 0, false), (1, 0, true), (1, 20_000, false)]
        {
            let mut world = world(&format!(
                "export const beat = handler({{}}, (ctx) => {{ if (!ctx.get(thing, ctx.key).count) {idle}; add(ctx, ctx.key, 10); }});
                 export const begin = call(thing, {{}}, (ctx) => ctx.setInterval(thing, ctx.key, beat, {interval}));
                 export const claim = call(thing, {{}}, (ctx) => add(ctx, ctx.key, 1));"
            ));
            let (key, zone) = (world.join(A, A), if moves { B } else { A });
            world.call(key, "begin", &[]).unwrap();
            pass(&mut world, interval + 10);
            world.call(key, "claim", &[]).unwrap();
            (0..failovers).for_each(|_| world.fail_over(A));
            world.wall = Timestamp(world.wall.0 - behind_micros);
            world.call(key, "move", &[middle(zone)]).unwrap();
            pass(&mut world, 100);
            assert_eq!(counts(&world, zone), [1], "every {interval} ms");
            pass(&mut world, interval);
            assert_eq!(counts(&world, zone), [11], "every {interval} ms");
        }
    }
}

/// Bug runs-6. Between the two runs the writer may change, and the row may move before or after the publish.
#[test]
fn a_tick_does_not_run_again_in_a_period_that_a_publish_has_shortened() {
    for (hourly, moves_at) in
        [(WAGE_OF_ZONE, None), (WAGE, None), (WAGE, Some(0)), (WAGE, Some(1)), (WAGE, Some(2))]
    {
        let mut world = world("");
        let (key, zone) = (world.join(A, A), if moves_at.is_some() { B } else { A });
        pass(&mut world, 120_000);
        publish(&mut world, &hourly.replace("3600000", "86400000"));
        for step in 0..3 {
            if moves_at == Some(step) {
                world.call(key, "move", &[middle(B)]).unwrap();
            }
            match step {
                0 => world.replace_game(&format!("{HEAD}{hourly}")),
                _ => world.wait(1),
            }
            [A, B].into_iter().for_each(|zone| world.fail_over(zone));
        }
        world.wait(1);
        assert_eq!(counts(&world, zone), [1], "{hourly} {moves_at:?}");
        pass(&mut world, 3_600_000);
        assert_eq!(counts(&world, zone), [2], "{hourly} {moves_at:?}");
    }
}

/// Bug core-1.
#[test]
fn a_tick_of_rows_that_becomes_one_of_the_zone_does_not_run_again_in_its_period() {
    let mut world = world("");
    world.join(A, A);
    publish(&mut world, WAGE);
    publish(&mut world, WAGE_OF_ZONE);
    assert_eq!(counts(&world, A), [1]);
}

/// Bug logics-8.
#[test]
fn a_tick_whose_kind_and_interval_change_together_does_not_run_again_in_its_period() {
    for (daily, hourly) in [(WAGE, WAGE_OF_ZONE), (WAGE_OF_ZONE, WAGE)] {
        let mut world = world("");
        world.join(A, A);
        pass(&mut world, 120_000);
        publish(&mut world, &daily.replace("3600000", "86400000"));
        publish(&mut world, hourly);
        assert_eq!(counts(&world, A), [1], "{hourly}");
        world.join(A, A);
        world.fail_over(A);
        pass(&mut world, 3_600_000);
        assert_eq!(counts(&world, A), [2, 1], "{hourly}");
    }
}

/// Each row has two repeating timers, which count their runs once the row's count has been set.
const BEATS: &str = "
    const count = (more) => (ctx) => { if (ctx.get(thing, ctx.key).count) add(ctx, ctx.key, more); };
    export const beat = handler({}, count(10)), drum = handler({}, count(100));
    const wind = (ctx, id) => [beat, drum].forEach((it) => ctx.setInterval(thing, id, it, 60000));
    export const begin = call(thing, {}, (ctx) => wind(ctx, ctx.key));
    export const sow = call(thing, {}, (ctx) => { for (let n = 0; n < 300; n++) wind(ctx, ctx.insert(thing, { at: ctx.zone.centre })); });
    export const wake = call(thing, {}, (ctx) => ctx.all(thing).forEach(({ id }) => add(ctx, id, 1)));";

/// One call, with no time for any timer after it.
fn call_alone(world: &mut World, shard: ShardId, key: u64, name: &str, args: &[Value]) {
    let call = world.new_call(key, name, args);
    world.ask(shard, Ask::Call(call)).unwrap();
}

/// Bug logics-5.
#[test]
fn idle_runs_of_slow_repeating_timers_make_no_transaction_and_add_little_to_the_next() {
    // If the interval is over a second, one empty transaction follows the 600 runs of each time.
    for (interval, transactions) in [(1000, 0), (60_000, 3)] {
        let mut world = world(&BEATS.replace("60000", &interval.to_string()));
        let key = world.join(A, A);
        world.call(key, "sow", &[]).unwrap();
        let (position, bytes) = (world.zone(A).writer.position(), world.batch_bytes().sum::<usize>());
        (0..3).for_each(|_| {
            pass(&mut world, interval);
            (0..100).for_each(|_| world.tick(A));
        });
        assert_eq!(world.zone(A).writer.position().0, position.0 + transactions);
        world.call(key, "move", &[middle(A)]).unwrap();
        assert!(world.batch_bytes().sum::<usize>() - bytes < 300 + 100 * transactions as usize);
    }
}

#[test]
fn a_failover_amid_idle_runs_neither_repeats_nor_loses_a_run() {
    let mut world = world(BEATS);
    let key = world.join(A, A);
    world.call(key, "sow", &[]).unwrap();
    world.wall = world.wall + Duration::from_secs(61);
    world.tick(A);
    let wall = world.wall;
    let idle = world.zone(A).writer.take_tick_news(wall).0.runs as i64;
    assert!((1..600).contains(&idle));
    call_alone(&mut world, A, key, "wake", &[]);
    for _ in 0..3 {
        world.fail_over(A);
        world.wait(1);
    }
    let runs = |world: &World| counts(world, A).iter().map(|it| it / 100 + it / 10 % 10).sum::<i64>();
    assert_eq!(runs(&world), 600 - idle);
    world.wait(60);
    assert_eq!(runs(&world), 1200 - idle);
}

#[test]
fn a_run_that_fell_due_in_transit_is_not_taken_for_one_of_the_new_zone_s_idle_runs() {
    for is_restored in [false, true] {
        let mut world = world(BEATS);
        let (walker, native) = (world.join(A, A), world.join(B, B));
        [(walker, "wake"), (walker, "begin"), (native, "begin")].into_iter().for_each(|(key, name)| {
            world.call(key, name, &[]).unwrap();
        });
        call_alone(&mut world, A, walker, "move", &[middle(B)]);
        world.wall = world.wall + Duration::from_secs(61);
        world.tick(B);
        call_alone(&mut world, B, native, "move", &[middle(B)]);
        if is_restored {
            world.restore();
        } else {
            world.carry(A, B);
            world.commit(B);
            (0..2).for_each(|_| world.fail_over(B));
        }
        world.wait(1);
        assert_eq!(counts(&world, B).iter().sum::<i64>(), 111);
    }
}

#[test]
fn a_new_writer_knows_that_a_tick_fails_and_repeats_no_run() {
    let for_zone = "export const wage = everyZone(3600000, () => null.rate);";
    let for_rows = "export const wage = everyRow(thing, 3600000, (ctx, { id }) => add(ctx, id === ctx.all(thing)[0].id ? 0.5 : id, 1));";
    for (source, paid) in [(for_zone, 0), (for_rows, 1)] {
        let mut world = world("");
        let keys = [(); 2].map(|()| world.join(A, A));
        publish(&mut world, source);
        for _ in 0..3 {
            pass(&mut world, 1000);
            assert!(troubles(&mut world).concat().starts_with("`wage` has failed once"), "{source}");
            world.call(keys[0], "move", &[middle(A)]).unwrap();
            world.fail_over(A);
        }
        assert_eq!(counts(&world, A), [0, paid]);
    }
}

/// Bug chimes-5.
#[test]
fn a_publish_runs_a_failing_tick_again_in_its_period_and_repeats_no_run_that_took_effect() {
    let for_zone = "export const wage = everyZone(3600000, (ctx) => ctx.all(thing).forEach(({ id }) => add(ctx, id, PAY)));";
    let for_rows = "export const wage = everyRow(thing, 3600000, (ctx, { id }) => add(ctx, id, PAY));";
    let cases = [
        (for_zone, "0.5", [0, 0], [1, 1]),
        (for_rows, "0.5", [0, 0], [1, 1]),
        (for_rows, "id === ctx.all(thing)[0].id ? 1 : 0.5", [1, 0], [1, 1]),
        // A pass takes rows in order, so the first is paid in the next period.
        (for_rows, "id === ctx.all(thing)[0].id ? 0.5 : 1", [0, 1], [0, 1]),
    ];
    for (source, wrong_pay, while_wrong, once_mended) in cases {
        let mut world = world("");
        (0..2).for_each(|_| _ = world.join(A, A));
        for _ in 0..3 {
            publish(&mut world, &source.replace("PAY", wrong_pay));
            pass(&mut world, 1000);
            assert!(troubles(&mut world).concat().starts_with("`wage` has failed"), "{source}");
            assert_eq!(counts(&world, A), while_wrong);
        }
        for _ in 0..2 {
            publish(&mut world, &source.replace("PAY", "1"));
            pass(&mut world, 1000);
            assert_eq!((counts(&world, A), troubles(&mut world)), (once_mended.into(), vec![]), "{source}");
        }
    }
}

#[test]
fn a_daily_run_that_changed_nothing_in_a_quiet_zone_is_not_repeated_by_the_next_writer() {
    let run = "for (const { id } of ctx.all(thing)) if (ctx.now % 86400000 > 60000) add(ctx, id, 1);";
    for declaration in ["everyZone(86400000, beat)", "everyRow(thing, 86400000, beat)", "handler({}, beat)"] {
        let mut world = world("");
        world.wall = Timestamp(world.wall.0.next_multiple_of(DAY_MICROS));
        let key = world.join(A, A);
        let source = format!(
            "const beat = (ctx) => {{ {run} }}; export const daily = {declaration};
             export const begin = call(thing, {{}}, (ctx) => ctx.setInterval(thing, ctx.key, daily, 86400000));"
        );
        publish(&mut world, &source);
        if declaration.starts_with("handler") {
            world.call(key, "begin", &[]).unwrap();
        }
        pass(&mut world, 1000);
        pass(&mut world, 86_400_000);
        world.wall = world.wall + Duration::from_secs(12 * 3600);
        world.fail_over(A);
        world.wait(2);
        assert_eq!(counts(&world, A), [0], "{declaration}");
    }
}

#[test]
fn a_tick_that_fails_for_many_rows_makes_no_large_batch() {
    let mut world = world(
        "export const herd = call(thing, {}, (ctx) => { for (let n = 0; n < 1000; n++) ctx.insert(thing, { at: ctx.zone.centre }); });
         export const aTickWithALongName = everyRow(thing, 1000, (ctx) => { if (ctx.now % 3600000 > 2000) null.rate; });",
    );
    (0..15).for_each(|_| _ = world.call(key_at(A, 0), "herd", &[]).unwrap());
    for millis in [1000, 2000] {
        world.wall = world.wall + Duration::from_millis(millis);
        (0..150).for_each(|_| world.tick(A));
    }
    world.join(A, A);
    assert!(world.batch_bytes().max() < Some(150_000), "{:?}", world.batch_bytes().max());
}

#[test]
fn a_repeating_timer_keeps_its_times_if_it_is_late_when_it_takes_a_new_name() {
    const BEAT: &str = "export const beat = handler({}, (ctx) => add(ctx, ctx.key, 1));
        export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, beat, 10000));";
    let mut world = world(BEAT);
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    let compile = |more: &str, previous| {
        zonedb_script::compile(&zonedb_script::Sources::single(&format!("{HEAD}{BEAT}{more}")), previous)
            .unwrap()
    };
    let first = compile("", None);
    world.switch_to(2, &compile("export { beat as pulse };", Some(&first)));
    let fired = [14_000, 5_999, 1, 9_999, 1].map(|millis| {
        pass(&mut world, millis);
        counts(&world, A)[0]
    });
    assert_eq!(fired, [1, 1, 2, 2, 3]);
}

#[test]
fn a_repeating_timer_s_idle_run_in_a_quiet_zone_is_not_repeated_after_a_failover() {
    let mut world = world(
        "export const beat = handler({}, (ctx) => { if (ctx.now % 4000 > 1000) add(ctx, ctx.key, 1); });
         export const begin = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, beat, 4000));",
    );
    let key = world.join(A, A);
    world.call(key, "begin", &[]).unwrap();
    world.wait(6);
    world.fail_over(A);
    world.wait(1);
    assert_eq!(counts(&world, A), [0]);
}

/// Bug desk-9.
#[test]
#[should_panic(expected = "the periods of the stop are lost")]
fn the_first_run_after_an_upgrade_from_release_0_4_stands_for_the_stop() {
    let mut world =
        world("export const wage = everyRow(thing, 1000, (ctx, { id }, elapsed) => add(ctx, id, elapsed));");
    world.join(A, A);
    world.wait(1);
    let (before, upgraded) = (counts(&world, A)[0], without_last_turns(&world.zone(A).follower));
    world.start_from(upgraded);
    pass(&mut world, 10_000);
    assert_eq!(counts(&world, A), [before + 10_000], "the periods of the stop are lost");
}
