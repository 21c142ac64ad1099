//! What chases a row that leaves each zone as soon as it has arrived. The node's tests have the calls that catch it.

use crate::game::{int, player};
use crate::world::{SHARDS, World, middle};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::log::{Change, Receipt};
use zonedb_format::request::{Answer, Ask, Awaited, Chase, Decline, Outcome, Request};
use zonedb_model::{ColumnId, Position, Seq, ShardId, Value};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];
const STEPS: ColumnId = ColumnId(1);
const HITS: ColumnId = ColumnId(2);
/// How long a commit takes.
const ROUND: Duration = Duration::from_millis(20);

/// A runner goes to and fro between the first two zones, which are one metre wide.
const HEAD: &str = r#"import { call, everyRow, everyZone, handler, t, table } from "zonedb";
export const thing = table({ id: t.key(), at: t.position(), steps: t.int().default(0), hits: t.int().default(0) });
export const item = table({ id: t.key(), at: t.owner(thing) });
export const join = call(thing, { at: t.point() }, (ctx, { at }) => { ctx.insert(thing, { id: ctx.caller, at }); });
const step = (ctx, { id, at, steps }) => ctx.update(thing, id, { at: { x: 2 - at.x, y: at.y }, steps: steps + 1 });
const count = (ctx) => ctx.update(thing, ctx.key, { hits: ctx.get(thing, ctx.key).hits + 1 });
export const hit = call(thing, {}, count), got = handler({}, count);
export const mail = call(thing, { to: t.key() }, (ctx, { to }) => ctx.send(thing, to, got, {}));
export const give = call(thing, { to: t.key() }, (ctx, { to }) => { ctx.insert(item, { at: { owner: to } }); });
"#;
const BY_INTERVAL: &str = "export const run = handler({}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));
export const start = call(thing, {}, (ctx) => ctx.setInterval(thing, ctx.key, run, 16, {}));";
const BY_TIMERS: &str = "const again = (ctx) => ctx.setTimer(thing, ctx.key, run, 1, {});
export const run = handler({}, (ctx) => { step(ctx, ctx.get(thing, ctx.key)); again(ctx); });
export const start = call(thing, {}, again);";
const BY_MESSAGES: &str = "const again = (ctx) => ctx.send(thing, ctx.key, run, {});
export const run = handler({}, (ctx) => { step(ctx, ctx.get(thing, ctx.key)); again(ctx); });
export const start = call(thing, {}, again);";
const BY_ORDERED_MESSAGES: &str = "const again = (ctx) => ctx.send(thing, ctx.key, run, {});
export const run = handler({}, (ctx) => { step(ctx, ctx.get(thing, ctx.key)); again(ctx); }).ordered();
export const start = call(thing, {}, again);";
const BY_ROW_TICK: &str =
    "export const run = everyRow(thing, 20, (ctx, row) => { if (row.steps) step(ctx, row); });
export const start = call(thing, {}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));";
/// The runner takes along a row that it does not own, whose timer is due before that of the row that `target` returns.
const WITH_A_PET: &str = "const again = (ctx) => ctx.send(thing, ctx.key, run, {});
export const run = handler({}, (ctx) => { ctx.all(thing).forEach((row) => step(ctx, row)); again(ctx); });
export const purr = handler({}, () => {});
export const ring = handler({ id: t.key() }, (ctx, { id }) => ctx.update(thing, id, { hits: 1 }));
export const start = call(thing, {}, (ctx) => {
  ctx.setTimer(thing, ctx.insert(thing, { at: ctx.get(thing, ctx.key).at }), purr, 300, {});
  ctx.setTimer(...target(ctx), ring, 400, { id: ctx.key });
  again(ctx);
});";
const BY_ITSELF: [&str; 5] = [BY_INTERVAL, BY_TIMERS, BY_MESSAGES, BY_ORDERED_MESSAGES, BY_ROW_TICK];

struct Race {
    world: World,
    runner: u64,
    /// It stands still in a third zone.
    sender: u64,
    round: Duration,
}

impl Race {
    fn new(source: &str) -> Self {
        let mut world = World::running(&format!("{HEAD}{source}"));
        let (runner, sender) = (world.join(A, A), world.join(C, C));
        let mut race = Self { world, runner, sender, round: ROUND };
        race.call(A, runner, "start", &[]).unwrap();
        race.run(10);
        race
    }

    fn call(&mut self, zone: ShardId, key: u64, name: &str, args: &[Value]) -> Result<Answer, Decline> {
        let call = self.world.new_call(key, name, args);
        self.world.ask(zone, Ask::Call(call))
    }

    /// In a round, every zone takes what the others committed in the last, and then runs what is due.
    fn run(&mut self, rounds: usize) {
        let (world, pairs) = (&mut self.world, SHARDS.map(|from| SHARDS.map(|to| (from, to))).concat());
        for _ in 0..rounds {
            world.wall = world.wall + self.round;
            pairs.iter().for_each(|&(from, to)| world.carry_ack(from, to));
            pairs.iter().for_each(|&(from, to)| world.carry(from, to));
            SHARDS.into_iter().for_each(|zone| world.tick(zone));
            SHARDS.into_iter().for_each(|zone| world.commit(zone));
        }
    }

    /// Before each round, the runner is called in both of its zones, so that one call at least misses it.
    fn run_while_called(&mut self, rounds: usize, name: &str) {
        for _ in 0..rounds {
            [A, B].into_iter().for_each(|zone| _ = self.call(zone, self.runner, name, &[]));
            self.run(1);
        }
    }

    /// The value of a column at the runner's latest departure.
    fn count(&mut self, column: ColumnId) -> i64 {
        let history = [A, B].map(|zone| self.world.history(zone)).concat();
        let departed = history.iter().flat_map(|(txn, _)| &txn.changes).filter_map(|change| match change {
            Change::Depart { transit, .. } => Some(&transit.row),
            _ => None,
        });
        let counts = departed.filter(|row| row.id == player(self.runner)).map(|row| int(&row.cells, column));
        counts.max().unwrap_or(0)
    }

    /// Sends one in each of two rounds, so that one at least misses the runner.
    fn send_twice(&mut self, name: &str) {
        for _ in 0..2 {
            let answer = self.call(C, self.sender, name, &[Value::Int(self.runner as i64)]);
            assert!(matches!(answer, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{answer:?}");
            self.run(1);
        }
        self.run(75);
    }
}

/// Bug calls-1001.
#[test]
fn messages_catch_a_row_that_moves_on_at_once() {
    for source in BY_ITSELF {
        let mut race = Race::new(source);
        race.send_twice("mail");
        assert_eq!(race.count(HITS), 2, "calls-1001: {source}");
    }
}

/// Bug calls-1001.
#[test]
fn row_transfers_catch_an_owner_that_moves_on_at_once() {
    for source in BY_ITSELF {
        let mut race = Race::new(source);
        race.send_twice("give");
        let changes = race.world.history(C).into_iter().flat_map(|(txn, _)| txn.changes);
        let landed = changes.filter(|change| matches!(change, Change::Land(_)));
        assert_eq!(landed.count(), 2, "calls-1001: {source}");
    }
}

#[test]
fn a_row_is_not_slowed_by_what_has_chased_it() {
    for source in [BY_INTERVAL, BY_TIMERS, BY_MESSAGES, BY_ROW_TICK] {
        let mut race = Race::new(source);
        race.send_twice("mail");
        let before = race.count(STEPS);
        race.run(20);
        assert_eq!(race.count(STEPS), before + 20, "{source}");
    }
}

/// Bug calls-1462.
#[test]
fn a_player_who_steps_to_and_fro_over_a_border_does_not_hold_off_a_timer_that_would_move_it() {
    let mut race = Race::new(
        "export const hop = call(thing, {}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));
        export const run = handler({}, (ctx) => { count(ctx); step(ctx, ctx.get(thing, ctx.key)); });
        export const start = call(thing, {}, (ctx) => ctx.setTimer(thing, ctx.key, run, 400, {}));",
    );
    // The timer is due in the tenth round. Of each round's calls, one finds the row, and the others miss it.
    for _ in 0..13 {
        for zone in [A, B, A, B] {
            let _ = race.call(zone, race.runner, "hop", &[]);
        }
        race.run(1);
    }
    assert_eq!(race.count(HITS), 1);
}

/// Bug calls-1460.
#[test]
fn a_message_by_which_a_row_moves_itself_runs_while_the_row_is_called_and_crosses_a_border_every_80_ms() {
    let mut race = Race::new(
        "export const start = call(thing, {}, () => {});
        export const hop = call(thing, {}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));
        export const run = handler({}, (ctx) => { count(ctx); step(ctx, ctx.get(thing, ctx.key)); });
        export const tell = call(thing, {}, (ctx) => ctx.send(thing, ctx.key, run, {}));",
    );
    for crossing in 0..8 {
        race.run_while_called(1, "hop");
        race.run_while_called(2, "start");
        race.run_while_called(1, if crossing == 3 { "tell" } else { "start" });
    }
    assert_eq!(race.count(HITS), 1);
}

/// Bug calls-1461.
#[test]
fn timers_that_move_a_row_which_is_being_called_do_not_delay_one_that_moves_nothing() {
    let mut race = Race::new(
        "const hop = () => handler({}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));
        export const a = hop(), b = hop(), c = hop(), d = hop(), e = hop();
        export const look = call(thing, {}, () => {});
        export const start = call(thing, {}, (ctx) =>
          [a, b, c, d, e, got].forEach((it, index) => ctx.setTimer(thing, ctx.key, it, 400 + 40 * index, {})));",
    );
    // The last timer is due in the twentieth round.
    race.run_while_called(20, "look");
    race.run(1);
    let cells = race.world.find(player(race.runner)).map(|(_, cells)| cells);
    assert_eq!(cells.map(|cells| [STEPS, HITS].map(|column| int(&cells, column))), Some([5, 1]));
}

/// Otherwise calls that wait for each arrival could hold off a row's timers and messages, as in calls-1462.
#[test]
fn a_chasing_call_is_sent_on_at_once_and_moves_no_row_after_it_has_waited() {
    let mut world = World::default();
    let key = world.join(A, A);
    let receipt = Receipt { from: A, seq: Seq(1) };
    let request = |world: &mut World, shard, chase, to| {
        let ask = Ask::Call(world.new_call(key, "move", &[middle(to)]));
        let awaited = if shard == A { Receipt { from: B, seq: Seq(0) } } else { receipt };
        world.request(&Request { ticket: 0, shard, awaiting: Some(Awaited { receipt: awaited, chase }), ask })
    };
    let departed = request(&mut world, A, Chase::None, B).until;
    for (chase, until) in [(Chase::None, departed), (Chase::Begun, Position(0))] {
        let held = request(&mut world, A, chase, B);
        assert_eq!(
            (held.until, held.result),
            (until, Err(Decline::Elsewhere { shard: B, awaiting: Some(receipt) }))
        );
    }
    world.settle();
    assert_eq!(request(&mut world, B, Chase::HasWaited, C).result, Err(Decline::NotArrived));
    assert!(request(&mut world, B, Chase::HasWaited, B).result.is_ok());
    assert!(request(&mut world, B, Chase::Begun, C).result.is_ok());
    world.settle();
    assert_eq!(world.holder(player(key)), Some(C));
}

/// Bug calls-1980.
#[test]
fn a_call_that_has_waited_runs_only_if_it_leaves_no_work_behind() {
    for (body, may_run) in [
        ("count(ctx)", true),
        ("ctx.insert(item, { at: { owner: ctx.key } })", true),
        ("ctx.send(thing, ctx.key, got, {})", false),
        ("ctx.send(thing, other, got, {})", false),
        ("ctx.ask(thing, ctx.key, echo, {})", false),
        ("ctx.setTimer(thing, ctx.key, got, 1, {})", false),
        ("ctx.insert(item, { at: { owner: other } })", false),
        ("ctx.delete(thing, ctx.key)", false),
    ] {
        let mut world = World::running(&format!(
            r#"{HEAD} import {{ request }} from "zonedb"; export const echo = request({{}}, () => 1);
            export const act = call(thing, {{ other: t.key() }}, (ctx, {{ other }}) => {{ {body}; }});"#
        ));
        let (key, other) = (world.join(A, A), world.join(C, C));
        let ask = Ask::Call(world.new_call(key, "act", &[Value::Int(other as i64)]));
        let mut runs = |chase| {
            let awaiting = Some(Awaited { receipt: Receipt { from: B, seq: Seq(0) }, chase });
            match world.request(&Request { ticket: 0, shard: A, awaiting, ask: ask.clone() }).result {
                Ok(Answer::Done { outcome: Outcome::Committed(_) | Outcome::Pending, .. }) => true,
                Err(Decline::NotArrived) => false,
                other => panic!("{body}: {other:?}"),
            }
        };
        assert_eq!([runs(Chase::HasWaited), runs(Chase::Begun)], [may_run, true], "{body}");
    }
}

/// Bug calls-2100. Even a write in place can keep a row walking, and so keep its timers waiting.
#[test]
fn a_call_that_has_waited_is_declined_while_a_timer_of_its_row_is_long_overdue() {
    let mut world = World::running(&format!(
        "{HEAD} export const arm = call(thing, {{}}, (ctx) => ctx.setTimer(thing, ctx.key, got, 100, {{}}));"
    ));
    let key = world.join(A, A);
    world.call(key, "arm", &[]).unwrap();
    let runs = |world: &mut World, chase| {
        let ask = Ask::Call(world.new_call(key, "hit", &[]));
        let awaiting = Some(Awaited { receipt: Receipt { from: B, seq: Seq(0) }, chase });
        world.request(&Request { ticket: 0, shard: A, awaiting, ask }).result.is_ok()
    };
    world.wall = world.wall + Duration::from_millis(600);
    assert!(runs(&mut world, Chase::HasWaited));
    world.wall = world.wall + Duration::from_millis(600);
    assert!(!runs(&mut world, Chase::HasWaited), "it ran ahead of a timer that was 1.1 s overdue");
    assert!(runs(&mut world, Chase::Begun));
    world.tick(A);
    assert!(runs(&mut world, Chase::HasWaited));
}

#[test]
fn a_search_finds_a_row_in_transit_unless_its_destination_has_stopped() {
    let mut world = World::default();
    let key = world.join(C, A);
    let finders = |world: &mut World| {
        Vec::from_iter(SHARDS.into_iter().filter(|it| world.zone(*it).writer.leads_to(player(key))))
    };
    let call = world.new_call(key, "move", &[middle(B)]);
    world.ask(A, Ask::Call(call)).unwrap();
    assert_eq!(finders(&mut world), [A]);
    world.zone(A).writer.set_stopped(Arc::new([B]));
    assert_eq!(finders(&mut world), []);
    world.zone(A).writer.set_stopped(Arc::new([]));
    world.settle();
    assert_eq!(finders(&mut world), [B]);
}

/// Bug calls-1981. The row moves by a message from its last zone, by an ordered one, or by one within its zone.
#[test]
fn a_row_that_moves_by_messages_fires_a_timer_once_and_not_early() {
    let by_two_messages =
        "export const run = handler({}, (ctx) => { step(ctx, ctx.get(thing, ctx.key)); again(ctx); });
        export const relay = handler({}, (ctx) => ctx.send(thing, ctx.key, run, {}));
        const again = (ctx) => ctx.send(thing, ctx.key, relay, {});
        export const start = call(thing, {}, again);";
    for source in [BY_MESSAGES, BY_ORDERED_MESSAGES, by_two_messages] {
        let armed = "call(thing, {}, (ctx) => { ctx.setTimer(thing, ctx.key, got, 400, {}); again(ctx); })";
        let mut race = Race::new(&source.replace("call(thing, {}, again)", armed));
        race.run(9);
        assert_eq!(race.count(HITS), 0, "{source}");
        race.run(20);
        assert_eq!(race.count(HITS), 1, "{source}");
        let before = race.count(STEPS);
        race.run(20);
        assert_eq!([HITS, STEPS].map(|column| race.count(column)), [1, before + 20], "{source}");
    }
}

#[test]
fn a_row_whose_owner_moves_by_messages_fires_its_timer() {
    let armed = "call(thing, {}, (ctx) => {
        ctx.setTimer(item, ctx.insert(item, { at: { owner: ctx.key } }), wear, 400, {});
        again(ctx);
    });
    export const wear = handler({}, (ctx) => {
        ctx.update(thing, ctx.get(item, ctx.key).at.owner, { hits: 1 });
    })";
    let mut race = Race::new(&BY_MESSAGES.replace("call(thing, {}, again)", armed));
    race.run(29);
    assert_eq!(race.count(HITS), 1);
}

/// Bug calls-2481.
#[test]
fn the_earlier_timer_of_a_row_that_is_moved_along_does_not_hold_off_the_walkers_own() {
    let mut race = Race::new(&format!("{WITH_A_PET} const target = (ctx) => [thing, ctx.key];"));
    race.run(40);
    assert_eq!(race.count(HITS), 1, "the timer has not fired");
}

/// Bug calls-2481.
#[test]
fn the_earlier_timer_of_a_row_that_is_moved_along_does_not_hold_off_that_of_the_walkers_item() {
    let target = "const target = (ctx) => [item, ctx.insert(item, { at: { owner: ctx.key } })];";
    let mut race = Race::new(&format!("{WITH_A_PET}{target}"));
    race.run(100);
    assert!(race.count(STEPS) >= 100);
    assert_eq!(race.count(HITS), 1, "calls-2481: the timer has not fired");
}

/// An item goes to and fro between two owners who are away from home, so each move takes two journeys. It is made in
/// `first`, which decides whether its count of journeys is odd or even at each owner. Returns how often it has reported.
fn toss(source: &str, first: ShardId, round: Duration) -> i64 {
    let mut world = World::running(&format!(
        "{HEAD} const args = {{ one: t.key(), two: t.key(), judge: t.key() }};
        const pass = (ctx, {{ one, two }}) =>
          ctx.update(item, ctx.key, {{ at: {{ owner: ctx.get(item, ctx.key).at.owner === one ? two : one }} }});
        export const report = handler(args, (ctx, {{ judge }}) => ctx.send(thing, judge, got, {{}}));
        export const light = call(thing, {{ one: t.key(), two: t.key() }}, (ctx, owners) => {{
          begin(ctx, ctx.insert(item, {{ at: {{ owner: ctx.key }} }}), {{ ...owners, judge: ctx.key }});
        }});
        {source}"
    ));
    let owners = [world.join(C, A), world.join(SHARDS[3], B)];
    let judge = world.join(A, first);
    let mut race = Race { world, runner: judge, sender: judge, round: ROUND };
    race.call(first, judge, "light", &owners.map(|key| Value::Int(key as i64))).unwrap();
    for _ in 0..60 {
        race.world.wall = race.world.wall + round;
        race.run(1);
    }
    int(&race.world.find(player(judge)).unwrap().1, HITS)
}

/// Bug calls-2481.
#[test]
fn a_row_whose_messages_move_it_by_two_journeys_at_a_time_fires_its_timer() {
    let source = "export const run = handler(args, (ctx, it) => { pass(ctx, it); ctx.send(item, ctx.key, run, it); });
        const begin = (ctx, id, it) => { ctx.setTimer(item, id, report, 400, it); ctx.send(item, id, run, it); };";
    assert_eq!([B, C].map(|first| toss(source, first, Duration::ZERO)), [1, 1]);
}

/// Bug calls-2482. Commits are so slow here that the timer is long overdue at every arrival.
#[test]
fn a_row_whose_timer_moves_it_by_two_journeys_at_a_time_gets_its_messages() {
    let source = "export const run = handler(args, (ctx, it) => { pass(ctx, it); ctx.send(item, ctx.key, report, it); });
        const begin = (ctx, id, it) => ctx.setInterval(item, id, run, 16, it);";
    let reports = [B, C].map(|first| toss(source, first, Duration::from_secs(1)));
    assert!(reports.iter().all(|count| *count >= 25), "of 30 messages, {reports:?} have run");
}

/// Bug calls-1981.
#[test]
fn a_row_that_the_messages_of_another_row_move_along_fires_its_timer() {
    let mut race = Race::new(
        "const again = (ctx) => ctx.send(thing, ctx.key, run, {});
        export const run = handler({}, (ctx) => { ctx.all(thing).forEach((row) => step(ctx, row)); again(ctx); });
        export const ring = handler({}, (ctx) => ctx.all(thing).forEach(({ id }) => ctx.update(thing, id, { hits: 1 })));
        export const start = call(thing, {}, (ctx) => {
          ctx.setTimer(thing, ctx.insert(thing, { at: ctx.get(thing, ctx.key).at }), ring, 400, {});
          again(ctx);
        });",
    );
    race.run(100);
    assert!(race.count(STEPS) >= 100);
    assert_eq!(race.count(HITS), 1, "calls-1981: the timer has not fired");
}

/// Commits are so slow here that the timer is long overdue at every arrival. The messages count themselves in `hits`.
#[test]
fn a_timer_and_ordered_messages_that_both_move_their_row_take_turns() {
    let mut race = Race::new(
        "export const run = handler({}, (ctx) => step(ctx, ctx.get(thing, ctx.key)));
        export const nth = handler({ n: t.int() }, (ctx, { n }) => {
          if (ctx.get(thing, ctx.key).hits === n) count(ctx);
          step(ctx, ctx.get(thing, ctx.key));
        }).ordered();
        export const start = call(thing, {}, (ctx) => {
          ctx.setInterval(thing, ctx.key, run, 16, {});
          for (let n = 0; n < 40; n++) ctx.send(thing, ctx.key, nth, { n });
        });",
    );
    let before = [STEPS, HITS].map(|column| race.count(column));
    for _ in 0..20 {
        race.world.wall = race.world.wall + Duration::from_secs(1);
        race.run(1);
    }
    assert_eq!([STEPS, HITS].map(|column| race.count(column)), [before[0] + 20, before[1] + 10]);
    race.run(100);
    assert_eq!(race.count(HITS), 40);
}

/// Bug calls-1001. The row goes round three zones, and each message that catches it sends it on too.
#[test]
fn messages_that_would_move_a_restless_row_catch_it_too() {
    let head = HEAD.replace("2 - at.x", "(at.x + 1) % 3").replace(
        "handler({}, count)",
        "handler({}, (ctx) => { count(ctx); step(ctx, ctx.get(thing, ctx.key)); })",
    );
    for source in BY_ITSELF {
        let mut world = World::running(&format!("{head}{source}"));
        let (runner, sender) = (world.join(A, A), world.join(C, C));
        let mut race = Race { world, runner, sender, round: ROUND };
        race.call(A, runner, "start", &[]).unwrap();
        race.run(10);
        race.send_twice("mail");
        assert_eq!(race.count(HITS), 2, "{source}");
    }
}

/// Bug calls-1462 came of pauses that had no bound in sum.
#[test]
fn a_stream_of_messages_leaves_a_restless_row_half_of_its_pace() {
    for source in BY_ITSELF {
        let mut race = Race::new(source);
        let before = race.count(STEPS);
        for _ in 0..200 {
            race.call(C, race.sender, "mail", &[Value::Int(race.runner as i64)]).unwrap();
            race.run(1);
        }
        assert!(race.count(STEPS) >= before + 100, "{} steps: {source}", race.count(STEPS));
        race.run(75);
        assert_eq!(race.count(HITS), 200, "{source}");
    }
}

/// Bug calls-1981.
#[test]
fn a_row_that_is_moved_along_fires_a_timer_that_sends_it_elsewhere() {
    let flee = "purr = handler({}, (ctx) => ctx.update(thing, ctx.key, { at: { x: 3.5, y: 0.5 } }))";
    let source = WITH_A_PET.replace("purr = handler({}, () => {})", flee);
    let mut race = Race::new(&format!("{source} const target = (ctx) => [thing, ctx.key];"));
    race.run(100);
    assert_eq!(race.world.rows().iter().filter(|(zone, ..)| *zone == SHARDS[3]).count(), 1);
}

/// Bug laps-1. Commits are so slow here that a lap takes over a second.
#[test]
fn messages_and_gifts_catch_a_row_whose_lap_is_long() {
    for commit in [600, 900, 3000].map(Duration::from_millis) {
        for source in BY_ITSELF {
            let mut race = Race::new(source);
            race.round = commit;
            ["mail", "give"].into_iter().for_each(|name| race.send_twice(name));
            let changes = race.world.history(C).into_iter().flat_map(|(txn, _)| txn.changes);
            let landed = changes.filter(|change| matches!(change, Change::Land(_))).count();
            assert_eq!((race.count(HITS), landed), (2, 2), "{commit:?}: {source}");
        }
    }
}
