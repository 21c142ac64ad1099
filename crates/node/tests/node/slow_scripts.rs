//! Floods of slow runs get a bounded share of a node's thread, lose nothing, and hold up nothing else.
//! The runs here take simulated time: see `Timed` in the rig.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome, Presence, Reply, Request};
use zonedb_format::{Message, operator};
use zonedb_model::*;
use zonedb_script::{DRIFTMERE, Sources};

const COUNT: usize = 300;

const EXTRAS: &str = r#"
    export const bomb = table({ id: t.key(), at: t.position() });
    const spend = (ctx, { ms }) => { ctx.log("ran"); throw new Error(`took ${ms} ms`); };
    export const slow = handler({ ms: t.u32() }, spend).returned(() => {});
    export const hog = call(player, { ms: t.u32() }, spend);
    export const timers = call(player, { ms: t.u32() }, (ctx, { ms }) => {
      const { at } = ctx.get(player, ctx.caller);
      for (let n = 0; n < 300; n++) ctx.setTimer(bomb, ctx.insert(bomb, { at }), slow, 100, { ms });
    });
    export const letters = call(player, { ms: t.u32(), to: t.key() }, (ctx, { ms, to }) => {
      for (let n = 0; n < 300; n++) ctx.send(player, to, slow, { ms });
    });
    export const again = handler({}, () => { throw new Error("took 1 ms"); })
      .returned((ctx) => ctx.send(player, ctx.key, again, {}));
    export const ring = handler({}, (ctx) => ctx.log("rang"));
    export const chatter = call(player, {}, (ctx) => {
      for (let n = 0; n < 50; n++) ctx.send(player, ctx.caller, again, {});
      ctx.setTimer(player, ctx.caller, ring, 100, {});
    });
    export const greet = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, ring, {}));"#;

pub struct World {
    pub rig: Rig,
    grid: Grid,
    calls: u64,
    elections: u64,
}

impl World {
    /// Each zone has a player of the test's, besides the rig's own, who call and cross borders throughout.
    pub fn new(columns: u16, hooks: &str) -> Self {
        let source =
            format!("import {{ onConnect, onDisconnect }} from 'zonedb';\n{DRIFTMERE}{EXTRAS}{hooks}");
        let game = Arc::new(zonedb_script::compile(&Sources::single(&source), None).unwrap());
        let rig = Rig::with_game(Shape { columns, ..Shape::default() }, game);
        let grid = rig.hosts[0].node.as_ref().unwrap().map().unwrap().world.grid;
        let elections = rig.total(|metrics| metrics.elections_started);
        let mut world = Self { rig, grid, calls: 0, elections };
        for shard in grid.shards() {
            let middle = Point { x: i32::from(shard.0) * 64_000 + 32_000, y: 32_000 };
            world.call(shard, "join", &[Value::Point(middle)]);
        }
        world
    }

    /// Replaces the first game with one that has `more` in place of its hooks.
    pub fn publish(&mut self, more: &str) {
        let map = self.rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
        let sources = Sources::single(&format!("{DRIFTMERE}{EXTRAS}{more}"));
        let game = Arc::new(zonedb_script::compile(&sources, Some(&map.game)).unwrap());
        let publish = operator::DirectoryOrder::Publish { game, replacing: 1 };
        self.rig.order(map.directory.writer.0 as usize, operator::Order::Directory(publish));
    }

    pub fn keys(&self, home: ShardId) -> impl Iterator<Item = Key> + use<> {
        let grid = self.grid;
        (100..).map(Key).filter(move |key| grid.home(*key) == home)
    }

    fn key(&self, home: ShardId) -> Value {
        Value::Int(self.keys(home).next().unwrap().0 as i64)
    }

    /// A call by the shard's player, in a session of its own.
    fn request(&mut self, shard: ShardId, name: &str, args: &[Value]) -> Request {
        self.request_by(self.keys(shard).next().unwrap(), shard, name, args)
    }

    /// The same by any caller whose home is `shard`.
    pub fn request_by(&mut self, caller: Key, shard: ShardId, name: &str, args: &[Value]) -> Request {
        self.calls += 1;
        let call = Call {
            id: CallId { caller, session: SessionId(self.calls), number: 1 },
            row: RowId::new(TableId(0), caller),
            name: name.into(),
            args: Cells::numbered(args.iter().cloned()),
            after: None,
            arrival: None,
            settled_below: 0,
            born: Timestamp(1_800_000_000_000_000 + self.rig.now.0),
            searched: None,
            game_version: 1,
            claims: None,
        };
        Request { ticket: self.calls, shard, awaiting: None, ask: Ask::Call(call) }
    }

    /// No test here may have an election, so the writers are those of the first map.
    pub fn writer(&self, shard: ShardId) -> usize {
        let map = self.rig.hosts[0].node.as_ref().unwrap().map().unwrap();
        map.placement_of(shard.into()).unwrap().writer.0 as usize
    }

    /// It must commit.
    #[track_caller]
    fn call(&mut self, shard: ShardId, name: &str, args: &[Value]) {
        let (request, writer) = (self.request(shard, name, args), self.writer(shard));
        let replies = self.ask_until_answered(writer, vec![request]);
        assert!(matches!(replies[..], [Answer::Done { outcome: Outcome::Committed(_), .. }]), "{replies:?}");
    }

    /// Sends all that are unanswered every 40 ms, as a gateway does while they are `Early`.
    pub fn ask_until_answered(&mut self, writer: usize, mut requests: Vec<Request>) -> Vec<Answer> {
        let (mut answers, began) = (Vec::new(), self.rig.now);
        while !requests.is_empty() {
            assert!(self.rig.now - began < ms(60_000), "{} requests are never answered", requests.len());
            let messages = requests.iter().map(|request| (GATEWAY, Message::Request(request.clone())));
            self.rig.hosts[writer].inbox.extend(messages);
            self.rig.run(ms(40));
            for message in std::mem::take(&mut self.rig.received) {
                let Message::Reply(Reply { ticket, result, .. }) = message else { continue };
                match (requests.iter().position(|request| request.ticket == ticket), result) {
                    (None, _) | (_, Err(Decline::Early)) => {}
                    (Some(index), answer) => {
                        requests.remove(index);
                        answers.push(answer.unwrap());
                    }
                }
            }
        }
        answers
    }

    fn logged(rig: &Rig, line: &str) -> usize {
        rig.hosts.iter().flat_map(|host| &host.lines).filter(|logged| *logged == line).count()
    }

    /// Waits for `runs` slow runs, which began at `began`, and checks what they cost the rest.
    #[track_caller]
    fn finish(mut self, began: Moment, runs: usize, share: f64, longest_turn: Duration) {
        self.rig.until("all have run", ms(60_000), |rig| Self::logged(rig, "ran") >= runs);
        for host in &self.rig.hosts {
            let used = host.script_time.get().div_duration_f64(self.rig.now - began);
            assert!(used < share * 1.1, "scripts took {used} of a thread");
            assert!(host.longest_turn <= longest_turn, "a turn took {:?}", host.longest_turn);
        }
        self.rig.run(ms(1000));
        assert_eq!(Self::logged(&self.rig, "ran"), runs);
        assert_eq!(self.rig.total(|metrics| metrics.elections_started), self.elections);
        assert!(self.rig.players.longest_wait < ms(500), "a call took {:?}", self.rig.players.longest_wait);
        self.rig.finish();
    }
}

#[test]
fn slow_timers_take_a_quarter_of_the_thread() {
    let mut world = World::new(3, "");
    let began = world.rig.now;
    world.call(ZONE, "timers", &[Value::Int(20)]);
    world.rig.run(ms(1000));
    assert_eq!(world.rig.total(|metrics| metrics.throttled_functions), 1);
    world.finish(began, COUNT, 0.25, ms(20));
}

#[test]
fn slow_messages_within_a_zone_take_a_quarter_of_the_thread() {
    let mut world = World::new(3, "");
    let began = world.rig.now;
    world.call(ZONE, "letters", &[Value::Int(20), world.key(ZONE)]);
    world.finish(began, COUNT, 0.25, ms(20));
}

#[test]
fn slow_messages_from_another_zone_take_a_quarter_of_the_thread() {
    let mut world = World::new(3, "");
    // A row that crossed the same border would wait its turn behind the messages.
    world.rig.players.active = false;
    let began = world.rig.now;
    world.call(ShardId(1), "letters", &[Value::Int(20), world.key(ZONE)]);
    world.call(ShardId(2), "greet", &[world.key(ZONE)]);
    world.rig.until("a third zone's message is taken", ms(500), |rig| World::logged(rig, "rang") == 1);
    world.rig.until("all have run", ms(60_000), |rig| World::logged(rig, "ran") >= COUNT);
    world.rig.players.active = true;
    world.finish(began, COUNT, 0.25, ms(20));
}

#[test]
fn slow_calls_take_a_quarter_of_the_thread() {
    let mut world = World::new(3, "");
    let (began, writer) = (world.rig.now, world.writer(ZONE));
    let requests = (0..COUNT).map(|_| world.request(ZONE, "hog", &[Value::Int(20)])).collect();
    world.ask_until_answered(writer, requests);
    // A driver ends a turn's requests by its clock. The rig does not, so two runs fit in the allowance.
    world.finish(began, COUNT, 0.25, ms(40));
}

#[test]
fn slow_hooks_take_a_quarter_of_the_thread() {
    let hooks = "export const came = onConnect(player, (ctx) => spend(ctx, { ms: 20 }));
        export const went = onDisconnect(player, (ctx) => spend(ctx, { ms: 20 }));";
    let mut world = World::new(3, hooks);
    let (began, writer) = (world.rig.now, world.writer(ZONE));
    // Their gateway is not on the map, so their leases end by themselves.
    let arrival = |key: Key| {
        let (row, session, gateway) = (RowId::new(TableId(0), key), SessionId(key.0), GatewayId(99));
        let presence = Presence {
            row,
            session,
            connection: 1,
            gateway,
            online: true,
            game_version: 1,
            ..Presence::default()
        };
        Request { ticket: key.0, shard: ZONE, awaiting: None, ask: Ask::Presence(presence) }
    };
    world.ask_until_answered(writer, world.keys(ZONE).take(100).map(arrival).collect());
    world.finish(began, 200, 0.25, ms(40));
}

#[test]
fn a_player_who_makes_on_admit_slow_keeps_nobody_else_out() {
    let hook = "import { onAdmit } from 'zonedb';
        export const door = onAdmit(player, (ctx) => { if (ctx.key < 1000) spend(ctx, { ms: 100 }); });";
    let mut world = World::new(3, hook);
    let (writer, heavy) = (world.writer(ZONE), world.keys(ZONE).next().unwrap());
    let newcomers: Vec<_> = world.keys(ZONE).filter(|key| key.0 >= 1000).take(20).collect();
    let mut is_early = |key: Key| {
        let row = RowId::new(TableId(0), key);
        let news =
            Presence { row, online: true, game_version: 1, needs_admission: true, ..Presence::default() };
        let request = Request { ticket: key.0, shard: ZONE, awaiting: None, ask: Ask::Presence(news) };
        let mut replies = world.rig.ask_as(GATEWAY, writer, Message::Request(request));
        world.rig.run(ms(40));
        replies.append(&mut world.rig.received);
        replies.contains(&Message::Reply(Reply::new(key.0, Err(Decline::Early))))
    };
    let mut throttled = 0;
    for newcomer in newcomers {
        throttled += usize::from(is_early(heavy));
        assert!(!is_early(newcomer));
    }
    assert!(throttled > 0);
}

#[test]
fn slow_timers_in_many_zones_take_half_of_the_thread() {
    let mut world = World::new(12, "");
    let began = world.rig.now;
    for shard in world.grid.shards() {
        let writer = world.writer(shard);
        let request = world.request(shard, "timers", &[Value::Int(10)]);
        world.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
    }
    world.finish(began, 12 * COUNT, 0.5, ms(10));
}

/// No run here is slow, but together they would fill the thread for ever.
#[test]
fn endless_quick_messages_take_turns_with_timers_and_other_zones() {
    let mut world = World::new(12, "");
    for shard in world.grid.shards() {
        let writer = world.writer(shard);
        let next = world.key(ShardId((shard.0 + 1) % 12));
        for request in [world.request(shard, "chatter", &[]), world.request(shard, "greet", &[next])] {
            world.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
        }
    }
    world.rig.until("each zone's timer and message", ms(1000), |rig| World::logged(rig, "rang") == 24);
    world.rig.run(ms(2000));
    assert!(world.rig.hosts.iter().all(|host| host.longest_turn == ms(5)));
    assert_eq!(world.rig.total(|metrics| metrics.elections_started), world.elections);
    assert!(world.rig.players.longest_wait < ms(500), "a call took {:?}", world.rig.players.longest_wait);
}

const SLOW_START_HOOK: &str = "import { onZoneStart } from 'zonedb';
    export const plant = onZoneStart((ctx) => spend(ctx, { ms: 100 }));";

/// A node once ran the hook for all its zones in one turn, lost its elections, and the next writers did the same.
#[test]
fn start_hooks_that_run_out_of_time_take_turns_and_hold_no_zone_up_for_long() {
    let mut world = World::new(48, "");
    world.publish(SLOW_START_HOOK);
    world.rig.until("each zone has tried three times", ms(60_000), |rig| World::logged(rig, "ran") >= 3 * 48);
    assert!(world.rig.hosts.iter().all(|host| host.longest_turn <= ms(200)));
    assert_eq!(world.rig.total(|metrics| metrics.elections_started), world.elections);
    world.call(ZONE, "greet", &[world.key(ZONE)]);
}

/// Bug logic-2412. Each of three nodes writes 16 zones, whose hooks take it 1.6 s in all.
#[test]
fn the_first_tries_of_a_slow_start_hook_take_half_of_the_thread() {
    let mut world = World::new(48, "");
    let began = world.rig.now;
    world.publish(SLOW_START_HOOK);
    world.rig.until("each zone has tried", ms(60_000), |rig| World::logged(rig, "ran") >= 48);
    let took = world.rig.now - began;
    assert!(took >= ms(3000), "logic-2412: 1.6 s of slow runs were made in {took:?}");
}

/// Functions that read all of a zone's pebbles, and then log their names.
const READERS: [&str; 6] = ["tick", "timer0", "timer1", "timer2", "timer3", "hook"];

/// Publishes a migration of 100 pebbles, which takes 2 s, under `READERS`. Returns how long the first of those waits.
fn migrate_under_readers() -> (World, Duration) {
    let pebbles = r#"import { everyRow, migrate, onZoneStart } from 'zonedb';
        export const pebble = table({ id: t.key(), at: t.position() });
        export const announce = handler({ name: t.string() }, (ctx, { name }) => ctx.log(name));
        const read = (name) => (ctx) => { if (ctx.all(pebble).length) ctx.send(player, 1, announce, { name }); };
        export const tick = everyRow(bomb, 100, read("tick"));
        export const [timer0, timer1, timer2, timer3] = [0, 1, 2, 3].map((n) => handler({}, read(`timer${n}`)));
        export const strew = call(player, {}, (ctx) => {
          const at = ctx.zone.centre;
          for (let n = 0; n < 100; n++) ctx.insert(pebble, { at });
          for (const timer of [timer0, timer1, timer2, timer3]) ctx.setTimer(bomb, ctx.insert(bomb, { at }), timer, 1000, {});
        });"#;
    let mut world = World::new(2, pebbles);
    world.call(ZONE, "strew", &[]);
    let more = r#"export const polish = migrate(pebble, () => ({}));
        export const hook = onZoneStart(read("hook"));"#;
    world.publish(&format!("{pebbles}{more}"));
    world.rig.run(ms(500));
    world.rig.hosts.iter_mut().for_each(|host| host.lines.clear());
    let took = world
        .rig
        .until("the sweep has ended", ms(120_000), |rig| READERS.iter().any(|it| World::logged(rig, it) > 0));
    (world, took)
}

/// Bug tally-6.
#[test]
fn functions_that_a_slow_migration_has_held_up_run_soon_after_its_sweep() {
    let (mut world, _) = migrate_under_readers();
    world.rig.until("all have run", ms(10_000), |rig| READERS.iter().all(|it| World::logged(rig, it) > 0));
}

/// That is an eighth of the thread, or 16 s. The readers may then need 6 s to pay for their last tries.
#[test]
fn a_sweep_keeps_half_of_its_zones_share_however_many_functions_wait_for_it() {
    let (_, took) = migrate_under_readers();
    assert!(took < ms(24_000), "the sweep took {took:?}");
}

/// Bug tally-6. With its zone's whole share, the sweep would take 8 s.
#[test]
fn functions_that_wait_for_a_sweep_do_not_slow_it() {
    let (_, took) = migrate_under_readers();
    assert!(took < ms(15_000), "tally-6: the sweep took {took:?}");
}

/// A monster's run takes its `ms`, and is logged by that. From 30 ms on it has run away.
const MONSTERS: &str = r#"import { everyRow } from 'zonedb';
    const work = (ctx, { ms }) => {
      ctx.log(`${ms} ms`);
      if (ms) throw new Error(`${ms >= 30 ? "ran away and " : ""}took ${ms} ms`);
    };
    export const monster = table({ id: t.key(), at: t.position(), ms: t.u32() });
    export const think = everyRow(monster, 100, work);
    export const breed = call(player, { count: t.u32(), ms: t.u32() }, (ctx, { count, ms }) => {
      for (let n = 0; n < count; n++) ctx.insert(monster, { at: ctx.zone.centre, ms });
    });
    export const burn = handler({ ms: t.u32() }, work);
    export const light = call(player, { count: t.u32(), ms: t.u32() }, (ctx, { count, ms }) => {
      for (let n = 0; n < count; n++) ctx.setTimer(bomb, ctx.insert(bomb, { at: ctx.zone.centre }), burn, 1, { ms });
    });
    export const spin = call(player, { ms: t.u32() }, work);"#;

impl World {
    /// Another zone that has the writer of `ZONE`.
    fn neighbour(&self) -> ShardId {
        self.grid.shards().find(|it| *it != ZONE && self.writer(*it) == self.writer(ZONE)).unwrap()
    }

    /// Lets time pass, and returns how many runs of each of these lengths were made in it.
    fn runs_in<const N: usize>(&mut self, time: Duration, lengths: [u32; N]) -> [usize; N] {
        self.rig.hosts.iter_mut().for_each(|host| host.lines.clear());
        self.rig.run(time);
        lengths.map(|length| Self::logged(&self.rig, &format!("{length} ms")))
    }
}

#[test]
fn a_tick_with_slow_runs_keeps_its_rate_while_the_thread_has_time() {
    let mut world = World::new(3, MONSTERS);
    world.call(ZONE, "breed", &[Value::Int(25), Value::Int(3)]);
    world.rig.run(ms(500));
    let [runs] = world.runs_in(ms(3000), [3]);
    assert!(runs >= 29 * 25, "{runs} runs");
    assert!(world.rig.hosts.iter().all(|host| host.longest_turn <= ms(3)));
}

#[test]
fn zones_whose_ticks_want_the_whole_thread_get_equal_time_whatever_the_length_of_their_runs() {
    let mut world = World::new(6, MONSTERS);
    world.call(ZONE, "breed", &[Value::Int(200), Value::Int(1)]);
    world.call(world.neighbour(), "breed", &[Value::Int(200), Value::Int(4)]);
    world.rig.run(ms(500));
    let [short, long] = world.runs_in(ms(2000), [1, 4]);
    assert!(short >= 900 && 4 * long >= 900, "{short} runs of 1 ms, and {long} of 4");
    assert!(world.rig.players.longest_wait < ms(500), "a call took {:?}", world.rig.players.longest_wait);
}

#[test]
fn ticks_and_endless_quick_messages_each_get_a_fair_part_of_the_thread() {
    for is_same_zone in [false, true] {
        let mut world = World::new(6, MONSTERS);
        world.call(ZONE, "breed", &[Value::Int(200), Value::Int(1)]);
        world.call(if is_same_zone { ZONE } else { world.neighbour() }, "chatter", &[]);
        world.rig.run(ms(500));
        let [runs] = world.runs_in(ms(1000), [1]);
        assert!((350..=650).contains(&runs), "{runs} runs of 1 ms in a second, {is_same_zone}");
    }
}

#[test]
fn timers_that_run_away_take_under_a_hundredth_of_the_thread_and_hold_up_no_other_payer() {
    let mut world = World::new(3, MONSTERS);
    world.call(ZONE, "light", &[Value::Int(300), Value::Int(30)]);
    world.rig.run(ms(3000));
    let [runs] = world.runs_in(ms(15_000), [30]);
    assert!((1..5).contains(&runs), "{runs} runs");
    assert_eq!(world.rig.total(|metrics| metrics.throttled_functions), 1);

    let other = world.keys(ZONE).nth(1).unwrap();
    let request = world.request_by(other, ZONE, "light", &[Value::Int(10), Value::Int(0)]);
    world.rig.until("one more has run", ms(10_000), |rig| World::logged(rig, "30 ms") > runs);
    world.ask_until_answered(world.writer(ZONE), vec![request]);
    world.rig.until("the other's timers have fired", ms(100), |rig| World::logged(rig, "0 ms") == 10);
}

/// Each timer has a payer of its own, so no payer's throttling holds back the others.
#[test]
fn endless_timers_that_wait_for_a_publish_leave_the_thread_to_other_calls() {
    let mut world = World::new(3, MONSTERS);
    let callers = Vec::from_iter(world.keys(ZONE).take(COUNT));
    let light = |caller| world.request_by(caller, ZONE, "light", &[Value::Int(1), Value::Int(30)]);
    let requests = callers.into_iter().map(light).collect();
    world.ask_until_answered(world.writer(ZONE), requests);
    world.rig.run(ms(40_000));
    let [retries] = world.runs_in(ms(60_000), [30]);
    assert!((1..=80).contains(&retries), "{retries} runs in a minute");
    assert!(world.rig.players.longest_wait < ms(500), "a call took {:?}", world.rig.players.longest_wait);
    assert_eq!(world.rig.total(|metrics| metrics.troubled_ticks), 1);
}

#[test]
fn a_tick_leaves_out_a_row_that_runs_away_and_rests_where_all_do() {
    let mut world = World::new(6, MONSTERS);
    world.call(ZONE, "breed", &[Value::Int(1), Value::Int(30)]);
    world.call(ZONE, "breed", &[Value::Int(10), Value::Int(0)]);
    world.call(world.neighbour(), "breed", &[Value::Int(300), Value::Int(31)]);
    world.rig.run(ms(5000));
    let [sound, one, all] = world.runs_in(ms(20_000), [0, 30, 31]);
    assert!(sound >= 1990 && one > 0 && all > 0 && one + all < 6, "{sound}, {one} and {all} runs");
}

/// Bug logic-2412. It takes a little over 100 s to try each of the rows once.
#[test]
fn a_tick_keeps_its_rate_for_sound_rows_once_it_has_found_all_that_run_away() {
    assert_that_a_sound_row_is_ticked_after(ms(115_000));
}

/// What is open of that bug.
#[test]
#[should_panic(expected = "the sound row had")]
fn a_tick_keeps_its_rate_for_sound_rows_while_it_finds_those_that_run_away() {
    assert_that_a_sound_row_is_ticked_after(ms(10_000));
}

fn assert_that_a_sound_row_is_ticked_after(time: Duration) {
    let mut world = World::new(3, MONSTERS);
    world.rig.players.active = false;
    world.call(ZONE, "breed", &[Value::Int(50), Value::Int(30)]);
    world.call(ZONE, "breed", &[Value::Int(1), Value::Int(0)]);
    world.rig.run(time);
    let [sound, endless] = world.runs_in(ms(150_000), [0, 30]);
    assert!(sound >= 1450, "the sound row had {sound} turns");
    assert!((1..=25).contains(&endless), "{endless} endless runs");
}

/// A tick of 30 s over farms, of which the first `endless` always run away, and the others until `mend` is called.
fn farms(endless: u32) -> String {
    format!(
        "{MONSTERS}
         export const farm = table({{ id: t.key(), at: t.position(), ms: t.u32() }});
         export const harvest = everyRow(farm, 30000, work);
         export const sow = call(player, {{}}, (ctx) => {{
           for (let n = 0; n < 8; n++) ctx.insert(farm, {{ at: ctx.zone.centre, ms: 100 }});
         }});
         export const mend = call(player, {{}}, (ctx) => {{
           for (const it of ctx.all(farm).slice({endless})) ctx.update(farm, it.id, {{ ms: 0 }});
         }});"
    )
}

fn world_with_mended_farms(endless: u32, periods: u64) -> World {
    let mut world = World::new(3, &farms(endless));
    world.rig.players.active = false;
    world.rig.run(ms(3000));
    world.call(ZONE, "sow", &[]);
    world.rig.run(ms(periods * 30_000));
    world.call(ZONE, "mend", &[]);
    world
}

/// Bug knots-2.
#[test]
fn a_tick_that_is_not_throttled_skips_no_row() {
    assert_eq!(world_with_mended_farms(0, 4).runs_in(ms(30_000), [0]), [8]);
}

/// Bug knots-2. The endless rows throttle the new game before the pass reaches the others.
#[test]
fn a_publish_forgets_the_rows_on_which_a_tick_ran_away() {
    let mut world = world_with_mended_farms(7, 1);
    let map = world.rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let source = format!("{DRIFTMERE}{EXTRAS}{}", farms(0));
    let game = zonedb_script::compile(&Sources::single(&source), Some(&map.game)).unwrap().into();
    let publish = operator::DirectoryOrder::Publish { game, replacing: 1 };
    world.rig.order(map.directory.writer.0 as usize, operator::Order::Directory(publish));
    // The mended row has failed in the period of the publish, so it has its turn in that one and in the next.
    assert_eq!(world.runs_in(ms(30_000), [0, 100]), [2, 7]);
}

#[test]
fn a_row_that_has_recovered_gets_its_turn_behind_rows_that_still_run_away() {
    let mut world = world_with_mended_farms(7, 1);
    world.rig.run(ms(450_000));
    assert_eq!(world.runs_in(ms(90_000), [0]), [3]);
}

#[test]
fn a_caller_who_makes_a_call_run_away_waits_alone() {
    let mut world = World::new(3, MONSTERS);
    let (writer, other) = (world.writer(ZONE), world.keys(ZONE).nth(1).unwrap());
    for _ in 0..100 {
        let honest = world.request_by(other, ZONE, "spin", &[Value::Int(0)]);
        for request in [honest, world.request(ZONE, "spin", &[Value::Int(30)])] {
            world.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
            world.rig.run(ms(50));
        }
    }
    assert_eq!(World::logged(&world.rig, "0 ms"), 100);
    assert!((17..=20).contains(&World::logged(&world.rig, "30 ms")));
}

#[test]
fn a_tick_that_rests_does_not_let_a_busy_one_starve_the_others() {
    // Each of the two ticks is once the busy one, so that the order of the ticks does not matter.
    for (first, second) in [(1, 0), (0, 1)] {
        let more = format!(
            "{MONSTERS}
             export const first = everyRow(bomb, 100, (ctx) => work(ctx, {{ ms: {first} }}));
             export const second = everyRow(bomb, 100, (ctx) => work(ctx, {{ ms: {second} }}));"
        );
        let mut world = World::new(3, &more);
        world.call(ZONE, "light", &[Value::Int(200), Value::Int(0)]);
        world.call(ZONE, "breed", &[Value::Int(300), Value::Int(30)]);
        world.rig.run(ms(8000));
        let [quick, busy] = world.runs_in(ms(3000), [0, 1]);
        assert!(quick >= 28 * 200 && busy >= 2000, "{quick} quick runs, and {busy} of the busy tick");
    }
}

/// Bug tide-2. The zone is quiet, and its writer is drained a moment after a run.
#[test]
fn a_writer_that_hands_over_leaves_no_idle_run_to_be_repeated() {
    let ticking = r#"import { everyZone } from "zonedb";
        export const idle = everyZone(50000, (ctx) => ctx.log("idle"));"#;
    let mut world = World::new(1, ticking);
    world.rig.players.active = false;
    world.rig.run(ms(5000));
    let (runs, old) = (World::logged(&world.rig, "idle"), world.writer(ZONE));
    world.rig.until("the tick has run", ms(60_000), |rig| World::logged(rig, "idle") > runs);
    world.rig.add_node();
    crate::promotions::drain(&mut world.rig, old);
    world.rig.until("it is empty", ms(40_000), |rig| rig.replicas(old).is_empty());
    assert_eq!(World::logged(&world.rig, "idle"), runs + 1);
}
