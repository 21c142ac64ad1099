//! The `elapsed` of a row's runs adds up to the time that has passed, with no period left out or counted twice (T4).

use crate::completing::{begin, limits, number};
use crate::game::{int, player};
use crate::world::{SHARDS, World, middle};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use zonedb_format::request::Ask;
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::{Cells, ColumnId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// `paid` adds up the `elapsed` of all runs, and `began` is where the first of those begins.
const HEAD: &str = r#"import { call, everyRow, everyZone, t, table } from "zonedb";
const books = { paid: t.int().default(0), began: t.int().default(0), last: t.int().default(0) };
export const player = table({ id: t.key(), at: t.position(), ...books, rests: t.bool().default(false) });
export const item = table({ id: t.key(), at: t.owner(player), ...books });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const move = call(player, { at: t.point() }, (ctx, { at }) => ctx.update(player, ctx.key, { at }));
export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.key));
export const rest = call(player, {}, (ctx) => ctx.update(player, ctx.key, { rests: !ctx.get(player, ctx.key).rests }));
export const give = call(player, { to: t.key(), count: t.u32() }, (ctx, { to, count }) => {
  while (count-- > 0) ctx.insert(item, { at: { owner: to } });
});
const pay = (table) => (ctx, { id, paid, began, rests }, elapsed) => {
  const last = Math.floor(ctx.now / 500) * 500;
  if (!rests) ctx.update(table, id, { paid: paid + elapsed, began: began || last - elapsed, last });
};
"#;
const TICKS: &str =
    "export const wage = everyRow(player, 500, pay(player)), rust = everyRow(item, 500, pay(item));";

fn world(limits: Limits) -> World {
    World::running_within(limits, &format!("{HEAD}{TICKS}"))
}

fn pass(world: &mut World, millis: u64) {
    world.wall = world.wall + Duration::from_millis(millis);
    world.settle();
}

fn paid(world: &World, key: u64) -> i64 {
    int(&world.find(player(key)).unwrap().1, ColumnId(1))
}

#[test]
fn a_row_that_is_in_transit_as_passes_begin_is_paid_for_them_by_its_next_run() {
    let mut world = world(Limits::default());
    let key = world.join(A, A);
    pass(&mut world, 500);
    let before = paid(&world, key);
    begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
    for _ in 0..3 {
        world.wall = world.wall + Duration::from_millis(500);
        [A, B].into_iter().for_each(|zone| world.tick(zone));
    }
    pass(&mut world, 0);
    pass(&mut world, 500);
    assert_eq!(paid(&world, key), before + 2000);
}

#[test]
fn a_row_that_has_just_arrived_loses_no_period_when_the_clock_goes_back() {
    let mut world = world(Limits::default());
    let key = world.join(A, A);
    pass(&mut world, 500);
    let (before, start) = (paid(&world, key), world.wall);
    begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
    world.wall = start + Duration::from_millis(2500);
    world.tick(B);
    pass(&mut world, 0);
    world.wall = start + Duration::from_millis(1000);
    pass(&mut world, 0);
    assert_eq!(paid(&world, key), before + 1000);
    pass(&mut world, 2000);
    assert_eq!(paid(&world, key), before + 3000);
}

#[test]
fn no_period_is_lost_or_paid_twice_through_crossings_failovers_outages_and_clocks_that_differ() {
    for seed in 0..40 {
        let (mut world, mut random) = (world(limits()), SmallRng::seed_from_u64(seed));
        let keys = SHARDS.map(|zone| world.join(zone, zone));
        // The first player comes to own too much for one transaction, so its rows follow it.
        for (giver, to, count) in [(1, 0, 15), (2, 0, 15), (3, 0, 15), (1, 1, 2)] {
            world.call(keys[giver], "give", &[number(keys[to]), number(count)]).unwrap();
        }
        let errors = SHARDS.map(|_| Duration::from_millis(random.random_range(0..1 + seed % 2 * 1200)));
        let mut time = world.wall;
        for _ in 0..500 {
            let [zone, other] = [(); 2].map(|()| SHARDS[random.random_range(0..4)]);
            world.wall = time + errors[usize::from(zone.0)];
            match random.random_range(0..40) {
                0 => world.fail_over(zone),
                1 => time = time + Duration::from_secs(random.random_range(1..100)),
                2..8 => time = time + Duration::from_millis(random.random_range(0..400)),
                8..16 => {
                    let call = world.new_call(keys[random.random_range(0..4)], "move", &[middle(other)]);
                    _ = world.ask(zone, Ask::Call(call));
                }
                16..26 => world.tick(zone),
                26..32 => world.commit(zone),
                _ => SHARDS.into_iter().for_each(|from| {
                    world.carry(from, zone);
                    world.carry_ack(from, zone);
                }),
            }
        }
        world.wall = time + Duration::from_secs(2);
        world.wait(2);
        assert_eq!(world.rows().len(), 51);
        for (_, id, cells) in world.rows() {
            let [paid, began, last] = [1, 2, 3].map(|column| int(&cells, ColumnId(column)));
            assert_eq!(paid, last - began, "seed {seed}, {id:?}");
            assert_eq!(last as u64, world.wall.0 / 500_000 * 500);
        }
    }
}

#[test]
fn runs_that_changed_nothing_are_not_paid_for_again_after_a_move_or_a_failover() {
    for has_moved in [false, true] {
        let mut world = world(Limits::default());
        let key = world.join(A, A);
        world.call(key, "rest", &[]).unwrap();
        let before = paid(&world, key);
        (0..20).for_each(|_| pass(&mut world, 500));
        if has_moved {
            world.call(key, "move", &[middle(B)]).unwrap();
            (0..20).for_each(|_| pass(&mut world, 500));
        }
        world.call(key, "rest", &[]).unwrap();
        SHARDS.into_iter().for_each(|zone| world.fail_over(zone));
        pass(&mut world, 1500);
        assert_eq!(paid(&world, key), before + 1500);
    }
}

#[test]
fn an_outage_is_paid_for_to_the_zone_and_its_rows_and_not_to_a_row_that_is_made_after_it() {
    for (ticks, newcomers_pay) in [(TICKS, 500), (ZONE_TICK, 0)] {
        let mut world = World::running(&format!("{HEAD}{ticks}"));
        let key = world.join(A, A);
        pass(&mut world, 500);
        let (before, [stays, leaves]) = (paid(&world, key), [1, 2].map(|n| crate::world::key_at(A, n)));
        world.restore();
        world.wall = world.wall + Duration::from_secs(3600);
        for (key, zone) in [(stays, A), (leaves, B)] {
            begin(&mut world, A, key, "join", &[middle(zone)]).unwrap();
        }
        pass(&mut world, 0);
        assert_eq!((paid(&world, key), paid(&world, stays)), (before + 3_600_000, newcomers_pay));
        assert_eq!(paid(&world, leaves), 500);
    }
}

#[test]
fn the_time_in_which_the_game_lacked_a_tick_is_not_paid_for() {
    let mut world = world(Limits::default());
    let [stays, leaves] = [(); 2].map(|()| world.join(A, A));
    pass(&mut world, 500);
    world.call(leaves, "move", &[middle(B)]).unwrap();
    let before = [stays, leaves].map(|key| paid(&world, key));
    world.replace_game(HEAD);
    [stays, leaves]
        .into_iter()
        .for_each(|key| _ = world.call(key, "give", &[number(key), number(0)]).unwrap());
    world.wait(100);
    world.replace_game(&format!("{HEAD}{TICKS}"));
    SHARDS.into_iter().for_each(|zone| world.fail_over(zone));
    pass(&mut world, 0);
    assert_eq!([stays, leaves].map(|key| paid(&world, key)), before.map(|paid| paid + 500));
}

const ZONE_TICK: &str = "export const wage = everyZone(500, (ctx, elapsed) => ctx.all(player, { limit: 1 }).forEach((row) => pay(player)(ctx, row, elapsed)));";

const NOTHING: &str = "import { handler } from 'zonedb'; export const nothing = handler({}, () => {});";

/// The game, with `fault` at the start of each run of its ticks.
fn with_fault(ticks: &str, fault: &str) -> String {
    format!("{HEAD}{ticks}").replace("  const last =", &format!("  {fault}\n  const last ="))
}

#[test]
fn the_time_in_which_a_tick_failed_is_paid_for_after_the_fix_through_moves_failovers_and_restores() {
    let too_much = "for (let n = 0; n < 5; n++) ctx.insert(item, { at: { owner: id } });";
    for (ticks, fault) in
        [(TICKS, "null.rate;"), (ZONE_TICK, "null.rate;"), (TICKS, "for (;;);"), (TICKS, too_much)]
    {
        for fails_from_the_first in [false, true] {
            let first = if fails_from_the_first { HEAD.into() } else { with_fault(ticks, "") };
            let mut world = World::running_within(Limits { owned_bytes: 1024, ..Limits::default() }, &first);
            let key = world.join(A, A);
            pass(&mut world, 500);
            let before = paid(&world, key);
            world.replace_game(&with_fault(ticks, fault));
            pass(&mut world, 500);
            world.fail_over(A);
            pass(&mut world, 500);
            world.call(key, "move", &[middle(if ticks == TICKS { B } else { A })]).unwrap();
            pass(&mut world, 500);
            world.restore();
            pass(&mut world, 500);
            assert_eq!(paid(&world, key), before, "{fault}");
            world.replace_game(&with_fault(ticks, ""));
            (0..2).for_each(|_| pass(&mut world, 500));
            assert_eq!(paid(&world, key), before + 3000, "{fault} {ticks} {fails_from_the_first}");
        }
    }
}

#[test]
fn a_run_that_the_game_rejects_uses_up_its_time() {
    let mut world = World::running(&with_fault(TICKS, "if (rests) ctx.reject('no');"));
    let key = world.join(A, A);
    world.call(key, "rest", &[]).unwrap();
    let before = paid(&world, key);
    (0..5).for_each(|_| pass(&mut world, 500));
    world.call(key, "rest", &[]).unwrap();
    pass(&mut world, 500);
    assert_eq!(paid(&world, key), before + 500);
}

/// Bug chimes-4. The sandbox refuses the row, and the shard refuses the message.
#[test]
fn a_run_that_the_game_rejects_after_it_has_caught_a_limit_uses_up_its_time() {
    let too_large = "ctx.insert(bag, { at: ctx.zone.centre, text: 'x'.repeat(70000) });";
    for excess in [too_large, "for (let n = 0; n < 5000; n++) ctx.send(table, id, nothing);"] {
        let fault = format!("try {{ if (rests) {excess} }} catch {{ ctx.reject('full'); }}");
        let ticks = format!(
            "{TICKS}{NOTHING} export const bag = table({{ id: t.key(), at: t.position(), text: t.string() }});"
        );
        let mut world = World::running(&with_fault(&ticks, &fault));
        let key = world.join(A, A);
        world.call(key, "rest", &[]).unwrap();
        let before = paid(&world, key);
        (0..5).for_each(|_| pass(&mut world, 500));
        assert!(world.zone(A).writer.tick_troubles()[0].to_string().ends_with("full"));
        world.call(key, "rest", &[]).unwrap();
        pass(&mut world, 500);
        assert_eq!(paid(&world, key), before + 500, "{excess}");
    }
}

/// Bug chimes-1.
#[test]
fn a_tick_that_fails_in_any_way_after_an_outage_catches_up_by_itself() {
    let faults = [
        "while (elapsed > 2000);",
        "if (elapsed > 2000) null.rate;",
        "if (elapsed > 2000) ctx.update(table, id, { paid: 1e30 });",
        "if (elapsed > 2000) for (let n = 0; n < 5000; n++) ctx.send(table, id, nothing);",
        "if (elapsed > 2000) for (let n = 0; n < 5; n++) ctx.insert(item, { at: { owner: id } });",
    ];
    for (ticks, fault) in faults.into_iter().flat_map(|fault| [(TICKS, fault), (ZONE_TICK, fault)]) {
        let ticks = format!("{ticks}{NOTHING}");
        let limits = Limits { owned_bytes: 1024, ..Limits::default() };
        let mut world = World::running_within(limits, &with_fault(&ticks, fault));
        let key = world.join(A, A);
        pass(&mut world, 500);
        let before = paid(&world, key);
        let totals = [10_000, 500, 500, 500, 500, 500, 500, 500, 500].map(|millis| {
            pass(&mut world, millis);
            paid(&world, key) - before
        });
        assert_eq!(totals, [500, 1500, 3500, 5500, 7500, 9500, 11_500, 13_500, 14_000], "{fault} {ticks}");
    }
}

/// Bug chimes-3.
#[test]
fn a_tick_that_can_stand_for_only_one_interval_runs_in_every_period_and_rarely_tries_more() {
    for ticks in [TICKS, ZONE_TICK] {
        let mut world = World::running(&with_fault(ticks, "while (elapsed > 500);"));
        let key = world.join(A, A);
        pass(&mut world, 500);
        let before = paid(&world, key);
        pass(&mut world, 1500);
        for period in 1..100 {
            assert_eq!(paid(&world, key), before + period * 500);
            pass(&mut world, 500);
        }
        assert_eq!(world.zone(A).writer.tick_troubles()[0].failed, 8);
        world.replace_game(&with_fault(ticks, ""));
        pass(&mut world, 500);
        assert_eq!(paid(&world, key), before + 103 * 500);
    }
}

#[test]
fn a_row_that_is_catching_up_has_one_run_in_each_period_however_often_its_writer_changes() {
    let mut world = World::running(&with_fault(TICKS, "if (elapsed > 2000) null.rate;"));
    let key = world.join(A, A);
    pass(&mut world, 500);
    let before = paid(&world, key);
    pass(&mut world, 10_000);
    for period in 1..10 {
        match period % 3 {
            0 => _ = world.restore(),
            1 => SHARDS.into_iter().for_each(|zone| world.fail_over(zone)),
            _ => _ = world.call(key, "move", &[middle(SHARDS[period as usize / 3 + 1])]).unwrap(),
        }
        pass(&mut world, 0);
        assert_eq!(paid(&world, key), before + period * 500);
        pass(&mut world, 500);
    }
    (0..10).for_each(|_| pass(&mut world, 500));
    assert_eq!(paid(&world, key), before + 10_000 + 19 * 500);
}

#[test]
fn the_time_of_failures_that_were_not_due_to_its_length_is_paid_in_two_runs_at_most() {
    for (failures, first_pay) in [(1, 1000), (9, 5000), (10, 500)] {
        let mut world = World::running(&with_fault(TICKS, "if (rests) null.rate;"));
        let key = world.join(A, A);
        world.call(key, "rest", &[]).unwrap();
        let before = paid(&world, key);
        (0..failures).for_each(|_| pass(&mut world, 500));
        world.call(key, "rest", &[]).unwrap();
        pass(&mut world, 500);
        assert_eq!(paid(&world, key), before + first_pay);
        pass(&mut world, 500);
        assert_eq!(paid(&world, key), before + (failures + 2) * 500);
    }
}

#[test]
fn a_tick_that_comes_back_is_owed_nothing_where_the_game_in_between_was_missed() {
    let mut world = world(Limits::default());
    let [stays, leaves] = [(); 2].map(|()| world.join(A, A));
    pass(&mut world, 500);
    let before = [stays, leaves].map(|key| paid(&world, key));
    begin(&mut world, A, leaves, "move", &[middle(B)]).unwrap();
    let compile = |game, ticks| {
        zonedb_script::compile(&zonedb_script::Sources::single(&format!("{HEAD}{ticks}")), Some(&game))
            .unwrap()
    };
    let game = [TICKS, "", TICKS].into_iter().fold(Default::default(), compile);
    world.wall = world.wall + Duration::from_secs(100);
    world.switch_to(world.game_version + 2, &game);
    pass(&mut world, 0);
    assert_eq!(paid(&world, stays), before[0] + 500);
    pass(&mut world, 500);
    assert!(paid(&world, leaves) <= before[1] + 1000);
}

/// Bug sieve-2.
#[test]
fn a_row_behind_one_that_always_fails_has_its_shorter_run_in_the_same_period() {
    let mut world = World::running(&with_fault(TICKS, "if (rests || elapsed > 1000) null.rate;"));
    let mut keys = [(); 2].map(|()| world.join(A, A));
    keys.sort();
    let [odd, sound] = keys;
    pass(&mut world, 500);
    world.call(odd, "rest", &[]).unwrap();
    let before = paid(&world, sound);
    pass(&mut world, 5000);
    assert_eq!(paid(&world, sound), before + 500);
}

/// Bug sieve-2.
#[test]
fn a_row_that_moves_in_each_period_has_its_tick_behind_rows_that_always_fail() {
    for (fault, least_runs) in [("null.rate;", 20), ("for (;;);", 12)] {
        let mut world =
            World::running(&with_fault(TICKS, &format!("if (rests) {fault} while (elapsed > 1000);")));
        let mut keys = [(); 3].map(|()| world.join(A, A));
        keys.sort();
        let [here, there, hero] = keys;
        world.call(there, "move", &[middle(B)]).unwrap();
        pass(&mut world, 500);
        [here, there].into_iter().for_each(|key| _ = world.call(key, "rest", &[]).unwrap());
        pass(&mut world, 500);
        let before = paid(&world, hero);
        for period in 0..20 {
            pass(&mut world, if period == 0 { 5000 } else { 500 });
            world.call(hero, "move", &[middle([B, A][period % 2])]).unwrap();
            world.settle();
        }
        assert!(paid(&world, hero) >= before + least_runs * 500, "{fault} {}", paid(&world, hero) - before);
    }
}

/// Times the runs of a tick: a runaway takes 20 ms, and so would one of `longest` on any row but the `cheap` one.
struct Timed {
    game: Box<dyn Logic>,
    longest: u32,
    cheap: u64,
    took: Duration,
}

impl Logic for Timed {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let elapsed =
            args.get(ColumnId(0)).and_then(|it| it.as_int()).filter(|_| host.row() != player(self.cheap));
        self.took =
            Duration::from_millis(20) * (elapsed.unwrap_or(0) as u32).min(self.longest) / self.longest;
        self.game.run(entry, args, host)
    }

    fn last_run_time(&self) -> Duration {
        self.took
    }
}

/// Bug sieve-1. Each runaway would suspend the whole tick for seconds.
#[test]
fn forty_rows_catch_up_with_hardly_more_runaways_than_one_and_hold_back_no_cheaper_row() {
    for (longest, is_caught_up) in [(3000, true), (500, false)] {
        let costly = format!("while (elapsed > {longest} && !rests);");
        let source = with_fault(TICKS, &costly).replace("if (!rests) ctx.update", "ctx.update");
        let mut world = World::running(&source);
        let keys = [(); 41].map(|()| world.join(A, A));
        let cheap = keys[20];
        world.call(cheap, "rest", &[]).unwrap();
        let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap();
        world.logic = Box::new(Timed {
            game: zonedb_script::load(&game).unwrap(),
            longest,
            cheap,
            took: Duration::ZERO,
        });
        pass(&mut world, 500);
        let before = keys.map(|key| paid(&world, key));
        pass(&mut world, 5500);
        (0..20).for_each(|_| pass(&mut world, 500));
        for (key, before) in keys.into_iter().zip(before) {
            let expected = if is_caught_up || key == cheap { 15_500 } else { 10_500 };
            assert!(paid(&world, key) - before >= expected, "{longest}: {}", paid(&world, key) - before);
        }
        let failed = world.zone(A).writer.tick_troubles()[0].failed;
        assert!(failed <= 10, "{longest}: {failed} runs have run away");
    }
}
