//! No turn's work grows with a zone's size, and what is done in slices gives the same answers. No chore starves another.
//!
//! Work is counted, and not timed: the entries of the shard's maps that a turn passes, the bytes that it allocates or frees,
//! and how often it asks whether a function may run.

use crate::allocator::BYTES;
use crate::world::{GRID, Reports, SHARDS, World, key_at, middle};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::request::{Answer, Ask, Decline, Outcome, Presence, Request};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::schema::Game;
use zonedb_model::ticks::TickTrouble;
use zonedb_model::{Cells, GatewayId, ShardId, Stamp, Value, take_entries_passed};
use zonedb_script::Sources;
use zonedb_shard::{BorderReception, Limits, Shard};

const A: ShardId = SHARDS[0];

const GAME: &str = r#"import { call, everyRow, handler, migrate, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), count: t.u32().default(0) });
export const tree = table({ id: t.key(), at: t.position(), kind: t.u32().indexed(), rings: t.u32().default(0) });
export const item = table({ id: t.key(), at: t.owner(player) });
export const join = call(player, { at: t.point() }, (ctx, { at }) => { ctx.insert(player, { id: ctx.key, at }); });
export const quit = call(player, {}, (ctx) => ctx.delete(player, ctx.key));
export const step = call(player, {}, (ctx) => ctx.update(player, ctx.key, { count: ctx.get(player, ctx.key).count + 1 }));
export const grow = handler({}, (ctx) => ctx.update(tree, ctx.key, { rings: ctx.get(tree, ctx.key).rings + 1 }));
export const plant = call(player, { count: t.u32(), kind: t.u32() }, (ctx, { count, kind }) => {
  let id;
  for (let n = 0; n < count; n++) ctx.insert(item, { at: { owner: ctx.key } });
  for (let n = 0; n < count; n++) {
    id = ctx.insert(tree, { at: { x: 0.4 + ctx.random() / 5, y: 0.4 + ctx.random() / 5 }, kind });
    ctx.setInterval(tree, id, grow, 86400000);
  }
  return id;
});
export const graft = call(player, { id: t.key(), kind: t.u32() }, (ctx, { id, kind }) => ctx.update(tree, id, { kind }));
export const fell = call(player, { id: t.key() }, (ctx, { id }) => ctx.delete(tree, id));
const ids = (rows) => rows.map((row) => row.id).join();
export const find = call(player, { kind: t.u32() }, (ctx, { kind }) => ids(ctx.find(tree, "kind", kind)));
export const list = call(player, { limit: t.u32() }, (ctx, { limit }) => ids(ctx.all(tree, { limit })));
export const near = call(player, { metres: t.float() }, (ctx, { metres }) => ids(ctx.within(tree, { x: 0.5, y: 0.5 }, metres)));
export const bag = call(player, {}, (ctx) => ctx.ownedBy(item, ctx.key).length);
"#;
const TICK: &str =
    "export const age = everyRow(tree, 3600000, (ctx) => ctx.update(tree, ctx.key, { rings: 7 }));";

thread_local! {
    /// How often a writer has asked whether a function may run.
    static QUESTIONS: Cell<usize> = const { Cell::new(0) };
}

/// The most entries, bytes and questions of one turn of each kind.
type Worst = BTreeMap<&'static str, [usize; 3]>;

/// One zone, without the comparisons of whole states that `World` makes at each commit.
struct Scene {
    world: World,
    game: Game,
    limits: Limits,
    worst: Worst,
}

impl Scene {
    fn new(limits: Limits) -> Self {
        let game = zonedb_script::compile(&Sources::single(GAME), None).unwrap();
        let mut scene =
            Self { world: World::running_within(limits, GAME), game, limits, worst: BTreeMap::new() };
        scene.call("start", key_at(A, 0), "join", &[middle(A)]);
        scene
    }

    fn turn<T>(&mut self, kind: &'static str, work: impl FnOnce(&mut World) -> T) -> T {
        _ = (take_entries_passed(), BYTES.take(), QUESTIONS.take());
        let result = work(&mut self.world);
        let zone = self.world.zone(A);
        while let Some(batch) = zone.writer.seal() {
            zone.follower.apply(&batch).unwrap();
            zone.writer.commit(batch.last());
        }
        let (work, worst) =
            ([take_entries_passed(), BYTES.take(), QUESTIONS.take()], self.worst.entry(kind).or_default());
        *worst = [0, 1, 2].map(|index| worst[index].max(work[index]));
        zone.writer.is_writer().then(|| zone.writer.take_bill());
        // A node has another thread free it.
        drop((zone.writer.take_garbage(), zone.follower.take_garbage()));
        result
    }

    fn tick(&mut self, kind: &'static str) {
        self.turn(kind, |world| {
            world.lend(A, |writer, context| _ = writer.tick(context, &Reports::default()))
        });
    }

    fn ask(&mut self, kind: &'static str, ask: Ask) -> Result<Answer, Decline> {
        self.turn(kind, |world| world.request(&Request { ticket: 0, shard: A, awaiting: None, ask }).result)
    }

    fn attempt(&mut self, kind: &'static str, key: u64, name: &str, args: &[Value]) -> Option<Value> {
        let call = self.world.new_call(key, name, args);
        match self.ask(kind, Ask::Call(call)) {
            Ok(Answer::Done { outcome: Outcome::Committed(value), .. }) => Some(value),
            Err(Decline::Early) => None,
            other => panic!("{name}: {other:?}"),
        }
    }

    fn call(&mut self, kind: &'static str, key: u64, name: &str, args: &[Value]) -> Value {
        let attempts =
            (0..10_000).map(|_| self.attempt(kind, key, name, args).ok_or_else(|| self.tick(kind)));
        attempts.flatten().next().expect("the call runs in the end")
    }

    fn fail_over(&mut self) {
        let limits = self.limits;
        self.turn("failover", |world| {
            let zone = world.zone(A);
            zone.writer.step_down();
            std::mem::swap(&mut zone.writer, &mut zone.follower);
            zone.writer.lead(limits, 0);
        });
    }

    fn publish(&mut self, source: &str) {
        self.game = zonedb_script::compile(&Sources::single(source), Some(&self.game)).unwrap();
        self.world.switch_to(self.world.game_version + 1, &self.game);
    }

    /// The `rings` of each tree.
    fn rings(&mut self) -> Vec<i64> {
        let tree = self.world.schema.table_named("tree").unwrap().clone();
        let field = tree.columns.iter().find(|it| it.name == "rings").unwrap();
        let rows = self.world.zone(A).follower.image().into_rows();
        rows.filter(|row| row.id.table() == tree.id)
            .map(|row| field.read(&row.cells).as_int().unwrap())
            .collect()
    }
}

fn ints<const N: usize>(numbers: [u64; N]) -> [Value; N] {
    numbers.map(|it| Value::Int(it as i64))
}

/// The worst turns in the life of a zone with so many trees, timers and owned rows, and as many keys that have been called.
fn worst_turns(count: u64) -> Worst {
    let mut scene = Scene::new(Limits { slice_rows: 512, carried_bytes: 64 << 10, ..Limits::default() });
    let keys =
        Vec::from_iter((1..).filter(|key| GRID.home(zonedb_model::Key(*key)) == A).take(count as usize + 1));
    for (index, &key) in keys[1..].iter().enumerate() {
        scene.call("growth", key, "join", &[middle(A)]);
        if index % 200 == 0 {
            scene.call("growth", key, "plant", &ints([200, 1]));
        }
    }
    let me = keys[1];
    scene.fail_over();
    scene.call("failover", me, "step", &[]);
    assert_eq!(scene.call("owned rows", me, "bag", &[]).as_number(), Some(200.0));
    scene.call("index of a column", me, "find", &ints([1001]));
    scene.call("index of a table", me, "list", &ints([3]));
    scene.call("index of squares", me, "near", &[Value::Float(0.0)]);
    scene.call("large owner", keys[201], "quit", &[]);
    for _ in 0..100 {
        scene.world.wall = scene.world.wall + Duration::from_secs(1);
        scene.call("pruning", me, "step", &[]);
    }
    scene.world.wall = zonedb_model::Timestamp(scene.world.wall.0 - 60_000_000);
    (0..10).for_each(|_| scene.tick("clock set back"));
    let window = FeedFilter::of_window([scene.world.schema.table_named("tree").unwrap().id], GRID.area(A));
    for filter in [FeedFilter::ALL, window] {
        let (_, mut rows, _) =
            scene.turn("feed snapshot", |world| world.zone(A).writer.feed_snapshot(filter));
        while scene.turn("feed snapshot", |_| rows.by_ref().take(1000).count()) > 0 {}
    }
    let image = scene.turn("checkpoint", |world| world.zone(A).writer.image());
    scene.call("checkpoint", me, "step", &[]);
    drop(image);
    let visible =
        GAME.replace("rings: t.u32().default(0) })", "rings: t.u32().default(0) }).visibleAcross(0.1)");
    let revised =
        format!("{visible} export const older = migrate(tree, (row) => ({{ rings: row.rings + 1 }}));");
    for source in [format!("{GAME} {TICK}"), revised.clone(), format!("{revised} // Again.")] {
        scene.publish(&source);
        scene.call("publish", me, "step", &[]);
        (0..10).for_each(|_| scene.tick("publish"));
    }
    scene.fail_over();
    scene.call("failover", me, "step", &[]);
    scene.publish(&revised.replace("visibleAcross(0.1)", "visibleAcross(0.7)"));
    scene.call("publish", me, "step", &[]);
    scene.world.lend(SHARDS[1], |writer, context| _ = writer.tick(context, &Reports::default()));
    scene.world.zone(A).writer.set_cluster_version(ClusterVersion::FOURTH);
    for _ in 0..2 {
        scene.turn("border", |world| world.zone(A).writer.send_border_snapshot(SHARDS[1]));
        let carry = |world: &mut World| {
            let part = world.zone(A).writer.take_border_updates(false).remove(0);
            world.zone(SHARDS[1]).writer.receive_border_update(part)
        };
        let mut receptions = std::iter::repeat_with(|| scene.turn("border", carry));
        assert_eq!(receptions.find(|it| *it != BorderReception::Gathered), Some(BorderReception::Taken));
    }
    scene.worst
}

#[test]
fn no_turn_does_more_work_in_a_zone_that_is_four_times_as_large() {
    assert_no_growth(worst_turns, 20_000);
}

fn assert_no_growth(worst_turns: fn(u64) -> Worst, count: u64) {
    let [small, large] = std::thread::scope(|scope| {
        [count, 4 * count].map(|count| scope.spawn(move || worst_turns(count))).map(|it| it.join().unwrap())
    });
    // A turn may meet one segment more.
    let has_grown = |kind: &&&str| {
        [(0, 8000), (1, 600_000), (2, 100)]
            .iter()
            .any(|&(it, slack)| large[**kind][it] > small[**kind][it] * 3 / 2 + slack)
    };
    assert_eq!(Vec::from_iter(large.keys().filter(has_grown)), [&""; 0], "{small:?}\n{large:?}");
}

/// The scene, its player, and the keys of its 300 trees.
fn sliced_forest() -> (Scene, u64, Vec<u64>) {
    let (mut scene, me) = (Scene::new(Limits { slice_rows: 2, ..Limits::default() }), key_at(A, 0));
    let trees =
        (0..300).map(|_| scene.call("", me, "plant", &ints([1, 1])).as_number().unwrap() as u64).collect();
    scene.fail_over();
    (scene, me, trees)
}

#[test]
fn a_new_writer_closes_time_while_it_prepares_and_then_knows_every_owner_and_timer() {
    let (mut scene, me, _) = sliced_forest();
    assert_eq!(scene.attempt("", me, "step", &[]), None);
    let stamp = Stamp(scene.world.wall.0 + 1000);
    assert!(scene.ask("", Ask::Close(A, stamp)).is_ok());
    assert_eq!(scene.call("", me, "bag", &[]).as_number(), Some(300.0));
    for day in 1..=2 {
        scene.world.wall = scene.world.wall + Duration::from_secs(86_401);
        (0..3).for_each(|_| _ = (scene.fail_over(), scene.call("", me, "step", &[]), scene.tick("")));
        (0..10).for_each(|_| scene.tick(""));
        assert_eq!(scene.rings(), [day; 300]);
    }
}

#[test]
fn a_search_waits_for_its_index_while_other_calls_change_the_rows() {
    for (name, arg) in [("find", Value::Int(5)), ("list", Value::Int(1000)), ("near", Value::Float(1.0))] {
        let (mut scene, me, trees) = sliced_forest();
        scene.call("", me, "step", &[]);
        let mut kinds = BTreeMap::from_iter(trees.iter().map(|id| (*id, 1)));
        let mut turn = 0;
        let found = loop {
            if let Some(found) = scene.attempt("", me, name, std::slice::from_ref(&arg)) {
                break found;
            }
            turn += 1;
            let mut change =
                |name, args: &[Value]| scene.attempt("", me, name, args).expect("it needs no index");
            // One tree leaves the kind that it was given in the turn before, and comes back to it in the next.
            for (id, kind) in [(turn, 5), (turn + 100, 5), (turn + 99, 6), (turn + 98, 5), (turn + 200, 5)] {
                change("graft", &ints([trees[id], kind]));
                kinds.insert(trees[id], kind);
            }
            change("fell", &ints([trees[turn + 200]]));
            kinds.remove(&trees[turn + 200]);
            kinds.insert(change("plant", &ints([1, 5])).as_number().unwrap() as u64, 5);
            scene.tick("");
        };
        let wanted =
            kinds.iter().filter(|(_, kind)| name != "find" || **kind == 5).map(|(id, _)| id.to_string());
        assert_eq!(found, Value::Text(Vec::from_iter(wanted).join(",")), "{name}");
        assert!(turn > 20, "{name} waited for {turn} turns");
    }
}

#[test]
fn a_pass_and_a_migration_that_are_listed_in_slices_reach_every_row() {
    let (mut scene, me, _) = sliced_forest();
    scene.publish(&format!("{GAME} {TICK}"));
    let run = |scene: &mut Scene| {
        for _ in 0..200 {
            scene.world.wall = scene.world.wall + Duration::from_millis(100);
            scene.tick("");
        }
    };
    run(&mut scene);
    assert_eq!(scene.rings(), [7; 300]);
    scene.publish(&format!(
        "{GAME} export const older = migrate(tree, (row) => ({{ rings: row.rings + 1 }}));"
    ));
    assert_eq!(scene.attempt("", me, "step", &[]), None);
    assert!(Shard::migration_progress(&scene.world.zone(A).writer).is_none(), "it cannot tell yet");
    run(&mut scene);
    assert_eq!(scene.rings(), [8; 300]);
}

/// Streams close zones to pass receipts. If closings posted envelopes, a quiet world would not rest until all was pruned.
#[test]
fn a_closing_posts_nothing_although_pointers_have_expired() {
    let (mut world, [home, passed, last]) =
        (World::new(Limits::default()), [SHARDS[0], SHARDS[1], SHARDS[2]]);
    let key = world.join(home, passed);
    world.settle();
    world.call(key, "move", &[middle(last)]).unwrap();
    world.settle();
    world.wall = world.wall + 2 * Limits::default().pointer_life;
    let (stamp, before) = (Stamp(world.wall.0), world.history(home).len());
    world.ask(passed, Ask::Close(passed, stamp)).unwrap();
    world.settle();
    assert_eq!(world.last_txn(passed).stamp, stamp);
    assert_eq!(world.history(home).len(), before);

    world.wall = world.wall + Duration::from_secs(1);
    world.join(passed, passed);
    world.settle();
    assert_eq!(world.history(home).len(), before + 1, "the next call prunes, and the home is told");
}

/// Stands in for a node's scheduler. A turn has time for two runs, and the handler `slow` is throttled half of the time.
struct Sliced {
    game: Box<dyn Logic>,
    is_paused: bool,
    /// The turn's number, and the functions that have run in it.
    turn: Rc<RefCell<(usize, Vec<String>)>>,
}

impl Logic for Sliced {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.turn.borrow_mut().1.push(match entry {
            Entry::Tick(name) | Entry::Handler(name) | Entry::Returned(name, _) => name.into(),
            other => format!("{other:?}"),
        });
        self.game.run(entry, args, host)
    }

    fn must_yield(&self) -> bool {
        self.turn.borrow().1.len() >= 2
    }

    fn must_wait(&self, entry: Entry) -> bool {
        self.must_yield() || matches!(entry, Entry::Handler("slow")) && self.turn.borrow().0 % 50 < 25
    }

    fn is_paused(&self) -> bool {
        self.is_paused
    }
}

const CHORES: &str = r#"import { onDisconnect, onEvict, room } from "zonedb";
export const cave = room({ id: t.key() }).size(1, 1);
export const bat = table({ id: t.key(), at: t.position().orIn(cave) });
export const flee = onEvict(bat, (ctx) => ctx.delete(bat, ctx.key));
export const leave = onDisconnect(player, () => {});
export const burn = handler({}, () => null.ash), slow = handler({}, () => {});
export const echo = handler({}, (ctx) => ctx.send(player, ctx.key, echo));
export const parcel = handler({}, () => {}).returned(() => RETURNED);
export const dig = call(player, {}, (ctx) => {
  const key = ctx.insert(cave, {});
  for (let n = 0; n < 500; n++) ctx.insert(bat, { at: { in: key, x: 0.5, y: 0.5 } });
  return key;
});
export const post = call(player, { to: t.key() }, (ctx, { to }) => { for (let n = 0; n < 50; n++) ctx.send(player, to, parcel); });
export const light = call(player, { isSlow: t.bool() }, (ctx, { isSlow }) => {
  for (let n = 0; n < 500; n++) ctx.setTimer(tree, ctx.insert(tree, { at: ctx.zone.centre, kind: 0 }), isSlow ? slow : burn, isSlow ? 0 : 1);
});
export const begin = call(player, { key: t.key() }, (ctx, { key }) => { ctx.delete(cave, key); ctx.send(player, ctx.key, echo); });
"#;

/// A zone with a backlog of every kind of chore, under a game that has just been published.
fn backlogs() -> Scene {
    let mut scene = Scene::new(Limits::default());
    scene.publish(&format!("{GAME} {}", CHORES.replace("RETURNED", "null.goods")));
    scene.world.gateways = vec![GatewayId(1)];
    let keys = Vec::from_iter((1..).filter(|key| GRID.home(zonedb_model::Key(*key)) == A).take(502));
    let (me, nobody) = (keys[0], keys[501]);
    for (index, &key) in keys[1..501].iter().enumerate() {
        scene.call("", key, "join", &[middle(A)]);
        if index < 10 {
            scene.call("", key, "post", &ints([nobody]));
            (0..5).for_each(|_| scene.tick(""));
        }
    }
    for (key, online) in
        [true, false].into_iter().flat_map(|it| keys[1..501].iter().map(move |key| (*key, it)))
    {
        let (row, gateway) = (crate::game::player(key), GatewayId(1));
        let news = Presence { row, connection: 1, gateway, online, ..Presence::default() };
        scene.ask("", Ask::Presence(news)).unwrap();
    }
    scene.call("", me, "plant", &ints([500, 1]));
    for (key, is_slow) in [(keys[1], true), (keys[2], false)] {
        scene.call("", key, "light", &[Value::Bool(is_slow)]);
    }
    let cave = scene.call("", me, "dig", &[]);
    scene.call("", me, "begin", &[cave]);
    let migration = "export const older = migrate(tree, (row) => ({ rings: row.rings + 1 }));";
    let tick = "export const rust = everyRow(item, 100, () => {});";
    scene.publish(&format!("{GAME} {} {migration} {tick}", CHORES.replace("RETURNED", "{}")));
    scene.world.wall = scene.world.wall + Duration::from_secs(5);
    scene
}

/// The functions that run in so many turns of 10 ms.
fn functions_run(scene: &mut Scene, turns: usize, is_paused: bool) -> BTreeSet<String> {
    let turn = Rc::<RefCell<_>>::default();
    let game = zonedb_script::load(&scene.game).unwrap();
    scene.world.logic = Box::new(Sliced { game, is_paused, turn: turn.clone() });
    let runs = (0..turns).flat_map(|number| {
        turn.borrow_mut().0 = number;
        scene.world.wall = scene.world.wall + Duration::from_millis(10);
        scene.world.tick(A);
        scene.turn("", |_| turn.take().1)
    });
    runs.collect()
}

#[test]
fn every_chore_that_is_due_gets_runs_while_each_could_use_up_all_the_time() {
    let mut scene = backlogs();
    let all = ["Disconnect", "Evict", "Migration", "burn", "echo", "parcel", "rust", "slow"];
    for round in 0..5 {
        assert_eq!(Vec::from_iter(functions_run(&mut scene, 100, false)), all, "round {round}");
    }
}

#[test]
fn a_pause_or_a_disputed_clock_holds_the_timers_that_were_set_aside_and_no_message() {
    for is_disputed in [false, true] {
        let mut scene = backlogs();
        assert!(functions_run(&mut scene, 100, false).contains("slow"));
        scene.world.zone(A).writer.set_clock_disputed(is_disputed);
        let mut run = functions_run(&mut scene, 100, !is_disputed);
        assert_eq!(run.remove("Evict"), is_disputed);
        assert_eq!(Vec::from_iter(run), ["Disconnect", "Migration", "echo", "parcel"]);
        scene.world.zone(A).writer.set_clock_disputed(false);
        assert!(functions_run(&mut scene, 100, false).contains("slow"));
    }
}

/// Stands in for a node's scheduler that has time for all but `slow`, which it lets run once in a turn while it is throttled.
struct Throttling {
    game: Box<dyn Logic>,
    log: Rc<RefCell<Runs>>,
}

#[derive(Default)]
struct Runs {
    is_throttled: bool,
    may_slow_run: bool,
    /// How often each function has returned.
    done: BTreeMap<String, u64>,
}

impl Logic for Throttling {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let (result, mut log) = (self.game.run(entry, args, host), self.log.borrow_mut());
        let function = if let Entry::Tick(name) = entry { Some(name) } else { entry.handler() };
        if let Some(name) = function.filter(|_| result.is_ok()) {
            *log.done.entry(name.into()).or_default() += 1;
            log.may_slow_run &= name != "slow";
        }
        result
    }

    fn must_wait(&self, entry: Entry) -> bool {
        QUESTIONS.set(QUESTIONS.get() + 1);
        let log = self.log.borrow();
        matches!(entry, Entry::Handler("slow")) && log.is_throttled && !log.may_slow_run
    }
}

/// Each tree pays for a timer and a returned message that throw, a timer that waits for the clock to be checked, and a
/// timer and a message that are throttled. A tick throws on it too. A message, a timer and a tick are sound.
const WAITING: &str = r#"import { everyZone } from "zonedb";
export const burn = handler({}, () => BUG), slow = handler({}, () => {}), date = handler({}, (ctx) => void ctx.now);
export const parcel = handler({}, (ctx) => ctx.reject("no")).returned(() => BUG);
export const bell = handler({}, (ctx) => {
  ctx.cancelTimer(tree, ctx.key, bell);
  ctx.setTimer(tree, ctx.key, burn, 1);
  ctx.setTimer(tree, ctx.key, date, 3600000);
  ctx.send(tree, ctx.key, parcel);
  ctx.setInterval(tree, ctx.insert(tree, { at: ctx.zone.centre, kind: 0 }), chime, 1);
});
export const chime = handler({}, (ctx) => {
  ctx.cancelTimer(tree, ctx.key, chime);
  ctx.setTimer(tree, ctx.key, slow, 1);
  ctx.send(tree, ctx.key, slow);
});
export const pulse = handler({}, () => {});
export const sow = call(player, {}, (ctx) => {
  for (let n = 0; n < 200; n++) ctx.setInterval(tree, ctx.insert(tree, { at: ctx.zone.centre, kind: 0 }), bell, 1);
});
export const knock = handler({}, (ctx) => ctx.send(player, ctx.key, pulse)), rust = everyZone(100, () => {});
export const wilt = everyRow(tree, 3600000, () => BUG);
export const beat = call(player, {}, (ctx) => ctx.setInterval(player, ctx.key, knock, 100));
"#;

/// The worst turns of a zone in which so many steps of each kind throw, rest and are throttled.
fn worst_turns_among_waiting_steps(count: u64) -> Worst {
    let (mut scene, me) = (Scene::new(Limits { slice_rows: 512, ..Limits::default() }), key_at(A, 0));
    let log = Rc::new(RefCell::new(Runs { is_throttled: true, ..Runs::default() }));
    let publish = |scene: &mut Scene, bug: &str| {
        scene.publish(&format!("{GAME} {}", WAITING.replace("BUG", bug)));
        let game = zonedb_script::load(&scene.game).unwrap();
        scene.world.logic = Box::new(Throttling { game, log: log.clone() });
    };
    let done = |name: &str| log.borrow().done.get(name).copied().unwrap_or(0);
    // It takes enough turns for every step, and fails if the tick or the throttled function gets no run in 100.
    let run = |scene: &mut Scene, kind| {
        scene.call(kind, me, "step", &[]);
        let queued = ["pulse", "knock"].map(done);
        for _ in 0..count / 2000 + 2 {
            let before = ["rust", "slow"].map(done);
            for turn in 0..100 {
                log.borrow_mut().may_slow_run = turn % 10 == 0;
                scene.world.wall = scene.world.wall + Duration::from_millis(5);
                scene.tick(kind);
            }
            assert!(done("rust") > before[0], "{kind}");
            // The first of those steps come due behind the timers that set them.
            assert!(done("slow") > before[1] || [0, 2 * count].contains(&before[1]), "{kind}");
            scene.turn(kind, |world| world.zone(A).writer.quota_violations());
        }
        // These queue with the rest of their kind.
        assert!(done("pulse") > queued[0] && done("knock") > queued[1], "{kind}");
    };
    publish(&mut scene, "null.ash");
    (0..count / 200).for_each(|_| _ = scene.call("growth", me, "sow", &[]));
    scene.call("growth", me, "beat", &[]);
    run(&mut scene, "first tries");
    assert!(done("slow") > 0);
    run(&mut scene, "asleep");
    let troubles = scene.world.zone(A).writer.tick_troubles();
    let is_all_waiting =
        |it: &&TickTrouble| it.error.as_ref().is_some_and(|why| why.contains(&format!("{count} runs wait")));
    assert_eq!(troubles.iter().filter(is_all_waiting).count(), 2, "{troubles:?}");
    let image = scene.turn("checkpoint", |world| world.zone(A).writer.image());
    scene.call("checkpoint", me, "step", &[]);
    drop(image);
    scene.fail_over();
    run(&mut scene, "failover");
    scene.world.zone(A).writer.set_clock_unchecked(true);
    scene.world.wall = scene.world.wall + Duration::from_secs(3600);
    run(&mut scene, "short rests");
    scene.world.zone(A).writer.set_clock_unchecked(false);
    publish(&mut scene, "{}");
    let dates = done("date");
    run(&mut scene, "publish");
    assert_eq!([done("burn"), done("parcel"), done("date") - dates], [count; 3]);
    log.borrow_mut().is_throttled = false;
    run(&mut scene, "unthrottled");
    assert_eq!(done("slow"), 2 * count);
    assert!(scene.worst["asleep"][2] < 20, "a turn asks about a throttled function for many of its payers");
    // Maps split and shrink their segments in whichever of the other phases they pass their limits.
    let checkpoint = scene.worst.remove("checkpoint").unwrap();
    let others = [0, 1, 2].map(|index| scene.worst.values().map(|it| it[index]).max().unwrap());
    [("checkpoint", checkpoint), ("others", others)].into()
}

#[test]
fn no_turn_does_more_work_among_four_times_as_many_steps_that_throw_rest_or_are_throttled() {
    assert_no_growth(worst_turns_among_waiting_steps, 8000);
}
