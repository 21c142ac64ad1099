//! Only the game can end committed work: no limit does, and nothing ends with only a line in the log.

use crate::completing::{HEAD, begin, count, dead_letters, number, troubles, world};
use crate::leases::tell;
use crate::world::{SHARDS, World, key_at, middle};
use std::cell::Cell;
use std::time::Duration;
use zonedb_format::checkpoint::shard::Checkpoint;
use zonedb_format::request::Ask;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{GatewayId, Key, Position, ShardId};
use zonedb_script::{Sources, TimeLimit};
use zonedb_shard::{Limits, Shard};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// Each limit of docs/limits.md that a run can reach, with words of its error, and code that goes beyond it.
const LIMITS: [(&str, &str); 18] = [
    ("too many steps", "for (;;) ctx.get(player, ctx.key);"),
    ("too long", "for (;;);"),
    ("too much memory", "new Uint8Array(40e6);"),
    ("call stack", "const deeper = () => 1 + deeper(); deeper();"),
    ("8388608 bytes", "for (;;) ctx.insert(note, { one: LONG });"),
    ("4096 messages", "for (;;) ctx.send(player, ctx.key, nothing);"),
    ("4096 events", "for (;;) ctx.emit(shout, { at: ctx.zone.centre });"),
    ("a row may take", "ctx.update(note, ctx.insert(note, { one: LONG }), { other: LONG });"),
    ("values of `note`", "ctx.insert(note, { one: LONG, other: LONG });"),
    ("values of `note`", "ctx.update(note, ctx.insert(note, {}), { lines: Array(99).fill(LONG) });"),
    ("values of `nothing`", "ctx.send(player, ctx.key, nothing, { text: LONG + LONG });"),
    ("values of `shout`", "ctx.emit(shout, { at: ctx.zone.centre, text: LONG + LONG });"),
    ("64 timers", "for (const spell of spells) ctx.setTimer(player, ctx.key, spell, 1e9);"),
    ("hundred years", "ctx.setTimer(player, ctx.key, nothing, 1e13);"),
    ("hundred years", "ctx.setInterval(player, ctx.key, nothing, 1e13);"),
    ("no keys left", "for (;;) ctx.insert(note, {});"),
    ("a result may take", "return LONG;"),
    ("not a large one", "return LONG + LONG;"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Replied,
    ReturnedRequest,
    ReturnedMessage,
    Timer,
    RepeatingTimer,
    Connect,
    Disconnect,
}

pub const KINDS: [Kind; 7] = {
    use Kind::*;
    [Replied, ReturnedRequest, ReturnedMessage, Timer, RepeatingTimer, Connect, Disconnect]
};

/// A game in which a step of this kind runs `excess` for as long as its zone has an item.
pub fn game(kind: Kind, excess: &str) -> String {
    let spells = Vec::from_iter((0..65).map(|n| format!("spell{n}")));
    let declared: String =
        spells.iter().map(|it| format!("export const {it} = handler({{}}, () => {{}});")).collect();
    let hook = match kind {
        Kind::Connect => "export const hello = onConnect(player, complete);",
        Kind::Disconnect => "export const bye = onDisconnect(player, complete);",
        _ => "",
    };
    format!(
        "{HEAD} import {{ event }} from 'zonedb'; {declared} {hook} const spells = [{}], LONG = 'x'.repeat(60000);
         const text = () => t.string().default('');
         export const note = table({{ id: t.key(), one: text(), other: text(), lines: t.list(t.string()).default([]) }});
         export const shout = event({{ at: t.position(), text: text() }});
         export const buy = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => ctx.ask(player, to, sell));
         export const sell = request({{}}, (ctx) => add(ctx, 0)).replied(complete).returned(complete);
         export const rent = call(player, {{}}, (ctx) => ctx.setInterval(player, ctx.key, ring, 3600000));
         export const tidy = call(player, {{}}, (ctx) => ctx.all(item).forEach(({{ id }}) => ctx.delete(item, id)));
         function complete(ctx) {{ add(ctx, 1); if (ctx.all(item, {{ limit: 1 }}).length) {{ {excess} }} }}",
        spells.join(", ")
    )
}

fn pass(world: &mut World, seconds: u64) {
    world.wall = world.wall + Duration::from_secs(seconds);
    world.settle();
    world.wait(3);
}

/// Has a step of this kind tried on the player `key`.
fn try_step(world: &mut World, kind: Kind, key: u64, other: u64) {
    begin_step(world, kind, key, other);
    pass(world, 3600);
}

/// Commits what leads to such a step. The repeating timer is due after an hour.
pub fn begin_step(world: &mut World, kind: Kind, key: u64, other: u64) {
    let mut call = |name, args: &[_]| _ = begin(world, A, key, name, args).unwrap();
    match kind {
        Kind::Replied => call("buy", &[number(other)]),
        Kind::ReturnedRequest => call("buy", &[number(key_at(B, 50))]),
        Kind::ReturnedMessage => call("post", &[number(key_at(B, 50))]),
        Kind::Timer => call("arm", &[]),
        Kind::RepeatingTimer => call("rent", &[]),
        Kind::Connect => _ = tell(world, key, 1, 1, true),
        Kind::Disconnect => [true, false].into_iter().for_each(|it| assert!(tell(world, key, 1, 1, it))),
    }
}

/// A clock that has gone on by a second whenever it is read.
fn racing_clock() -> Duration {
    thread_local!(static READINGS: Cell<u64> = const { Cell::new(0) });
    Duration::from_secs(READINGS.replace(READINGS.get() + 1))
}

/// Bugs trades-1, trades-6 and runs-1. The 50,000 writes are not among the limits, since the steps end long before.
#[test]
fn every_kind_of_step_waits_at_every_limit_and_completes_once_the_cause_is_gone() {
    std::thread::scope(|scope| {
        for kind in KINDS {
            // No other kind has a result.
            let limits = LIMITS
                .into_iter()
                .filter(move |(_, excess)| kind == Kind::Replied || !excess.starts_with("return"));
            scope.spawn(move || limits.for_each(|(words, excess)| wait_and_complete(kind, words, excess)));
        }
    });
}

fn wait_and_complete(kind: Kind, words: &str, excess: &str) {
    let (source, case) = (game(kind, excess), format!("{kind:?} at {words}"));
    let mut world = World::running(&source);
    if words == "too long" {
        let game = zonedb_script::compile(&Sources::single(&source), None).unwrap();
        let limit = TimeLimit { clock: racing_clock, limit: Duration::from_millis(250) };
        world.logic = zonedb_script::load_within(&game, Some(limit)).unwrap();
    } else if words == "no keys left" {
        let mut checkpoint = Checkpoint::decode(&world.zone(A).follower.image().encode()).unwrap();
        checkpoint.system_state.minted = Key::MINTED_MAX - 5;
        world.start_from(Shard::restore(A, crate::world::GRID, &checkpoint.encode()).unwrap());
    }
    world.gateways = vec![GatewayId(1)];
    let (key, other) = (world.join(A, A), world.join(B, B));
    world.call(other, "give", &[number(key), number(1)]).unwrap();
    try_step(&mut world, kind, key, other);
    assert_eq!((count(&world, key), dead_letters(&world)), (0, 0), "{case}");
    let said =
        if kind == Kind::Connect { world.zone(A).writer.take_lines().concat() } else { troubles(&mut world) };
    assert!(said.contains(words), "{case}: {said}");
    world.fail_over(A);
    pass(&mut world, 1);
    world.call(key, "tidy", &[]).unwrap();
    pass(&mut world, 30);
    assert!(kind != Kind::Connect || tell(&mut world, key, 2, 1, true), "{case}");
    pass(&mut world, 300);
    assert_eq!(
        (count(&world, key), dead_letters(&world), troubles(&mut world)),
        (1, 0, String::new()),
        "{case}"
    );
}

#[test]
fn a_publish_ends_the_rest_of_every_kind_of_step() {
    for kind in [Kind::Replied, Kind::ReturnedMessage, Kind::Timer, Kind::RepeatingTimer, Kind::Disconnect] {
        let mut world = World::running(&game(kind, LIMITS[0].1));
        world.gateways = vec![GatewayId(1)];
        let (key, other) = (world.join(A, A), world.join(B, B));
        world.call(other, "give", &[number(key), number(1)]).unwrap();
        try_step(&mut world, kind, key, other);
        world.replace_game(&game(kind, ""));
        world.wait(1);
        assert_eq!((count(&world, key), troubles(&mut world).contains("wait")), (1, false), "{kind:?}");
    }
}

const OVERSIZED: &str = "ctx.log('tried'); ctx.send(player, 1, nothing, { text: 'x'.repeat(70000) });";

/// For each of so many seconds, how many runs have logged `tried` in it.
fn tries(world: &mut World, seconds: usize) -> Vec<usize> {
    let in_a_second = |_| {
        world.wait(1);
        world.zone(A).writer.take_lines().iter().filter(|line| *line == "tried").count()
    };
    (0..seconds).map(in_a_second).collect()
}

#[test]
fn the_rests_of_a_step_double_up_to_four_minutes_and_add_nothing_to_the_log() {
    let mut world = world(Limits::default(), OVERSIZED, "");
    let key = world.join(A, A);
    world.call(key, "arm", &[]).unwrap();
    let position = world.zone(A).writer.position();
    let seconds = tries(&mut world, 800).into_iter().enumerate().filter(|it| it.1 > 0).map(|it| it.0);
    assert_eq!(Vec::from_iter(seconds), [0, 30, 60, 120, 240, 480, 720]);
    assert_eq!(world.zone(A).writer.position(), position);
    world.call(key, "move", &[middle(B)]).unwrap();
    assert_eq!((troubles(&mut world), world.zone(B).writer.tick_troubles().len()), (String::new(), 1));
    world.call(key, "quit", &[]).unwrap();
    assert_eq!(world.zone(B).writer.tick_troubles(), []);
}

#[test]
fn a_zone_retries_one_failing_step_a_second_and_any_number_that_succeed() {
    let more = "export const tidy = call(player, {}, (ctx) => ctx.delete(item, ctx.all(item)[0].id));";
    let mut world =
        world(Limits::default(), &format!("if (ctx.all(item).length) {{ {OVERSIZED} }} add(ctx, 1);"), more);
    let keys = [(); 40].map(|()| world.join(A, A));
    world.call(keys[0], "give", &[number(keys[0]), number(1)]).unwrap();
    keys.into_iter().for_each(|key| _ = world.call(key, "arm", &[]).unwrap());
    let tries = tries(&mut world, 35);
    assert_eq!((tries[0], &tries[29..]), (40, &[0, 1, 1, 1, 1, 1][..]));
    assert!(troubles(&mut world).contains("40 runs wait"));
    world.call(keys[0], "tidy", &[]).unwrap();
    world.wait(1);
    assert_eq!(keys.iter().map(|key| count(&world, *key)).sum::<i64>(), 35);
}

#[test]
fn a_reply_that_waits_holds_up_no_other_to_its_row() {
    let more = "export const pair = call(player, { to: t.key(), n: t.u8() }, (ctx, { to, n }) => ctx.ask(player, to, half, { n }));
        export const half = request({ n: t.u8() }, () => {}).replied((ctx, { n }) => {
          if (ctx.get(player, ctx.key).count < n) complete(ctx);
          add(ctx, 10);
        });";
    let mut world = world(Limits::default(), OVERSIZED, more);
    let (key, other) = (world.join(A, A), world.join(B, B));
    for least in [200, 10, 0] {
        begin(&mut world, A, key, "pair", &[number(other), number(least)]).unwrap();
    }
    world.wait(35);
    assert_eq!(count(&world, key), 20);
}

#[test]
fn a_step_that_catches_the_error_of_a_limit_and_goes_on_takes_effect() {
    let mut world = world(Limits::default(), &format!("try {{ {OVERSIZED} }} catch {{ add(ctx, 1); }}"), "");
    let key = world.join(A, A);
    world.call(key, "arm", &[]).unwrap();
    world.wait(1);
    assert_eq!(count(&world, key), 1);
}

#[test]
fn a_timer_whose_handler_is_gone_is_kept_as_a_dead_letter_within_their_quota() {
    let mut world = world(Limits { dead_letter_bytes: 1, ..Limits::default() }, "", "");
    let (key, other) = (world.join(A, A), world.join(A, A));
    world.call(key, "arm", &[]).unwrap();
    world.replace_game(&format!(
        "{} function complete() {{}}",
        HEAD.replace("export const ring =", "const ring = () =>")
    ));
    world.wait(40);
    assert_eq!(dead_letters(&world), 1);
    world.replace_game(&format!("{HEAD} function complete() {{}}"));
    assert!(world.call(key, "arm", &[]).unwrap_err().contains("full of dead letters"));
    world.call(other, "arm", &[]).unwrap();
}

#[test]
fn timers_that_were_set_elsewhere_wait_once_there_is_no_room_for_their_dead_letters() {
    let more = "export const bomb = handler({ text: t.string() }, () => {});
        export const plant = call(player, { at: t.point() }, (ctx, { at }) => {
          for (let n = 0; n < 50; n++) ctx.setTimer(player, ctx.insert(player, { at }), bomb, 1000, { text: 'x'.repeat(60000) });
        });";
    let mut world = world(Limits { dead_letter_bytes: 1 << 20, ..Limits::default() }, "", more);
    let key = world.join(B, B);
    world.call(key, "plant", &[middle(A)]).unwrap();
    world.replace_game(&format!("{HEAD} function complete() {{}}"));
    world.wait(2);
    assert_eq!(dead_letters(&world), 35);
    world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
    pass(&mut world, 30);
    assert_eq!(dead_letters(&world), 15);
}

#[test]
fn a_failed_request_of_which_nobody_hears_is_kept_as_a_dead_letter() {
    for (undo, call, dead) in [("", "arm", 1), (".returned(() => {})", "arm", 0), ("", "beg", 0)] {
        let more = format!(
            "export const plea = request({{}}, (ctx) => ctx.reject('no')){undo}, beg = call(player, {{}}, complete);"
        );
        let mut world = world(Limits::default(), "ctx.ask(player, 1, plea);", &more);
        let key = world.join(A, A);
        begin(&mut world, A, key, call, &[]).unwrap();
        world.wait(2);
        assert_eq!(dead_letters(&world), dead, "{undo} {call}");
    }
}

const DODGING: &str = r#"import { call, handler, request, t, table } from "zonedb";
        export const player = table({ id: t.key(), at: t.position(), count: t.int().default(0) });
        export const join = call(player, { at: t.point() }, (ctx, { at }) => void ctx.insert(player, { id: ctx.key, at }));
        export const hit = request({}, (ctx) => ctx.reject("dodged"));
        export const attack = handler({}, (ctx) => {
          ctx.ask(player, ctx.key, hit);
          ctx.update(player, ctx.key, { count: ctx.get(player, ctx.key).count + 1 });
        });
        export const provoke = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, attack, 0));
        export const gift = request({}, (ctx) => ctx.reject("full")), give = handler({}, (ctx) => ctx.ask(player, ctx.key, gift));
        export const bequeath = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, give, 0));
        export const count = call(player, {}, (ctx) => ctx.get(player, ctx.key).count);"#;

/// Bug chimes-2. Release 0.5 counts these letters against the one quota that it has.
#[test]
fn failed_requests_leave_a_writer_of_release_0_5_its_room_until_the_upgrade_is_finalized() {
    let limits = Limits { dead_letter_bytes: 8000, ..Limits::default() };
    for mut world in [World::upgraded(limits, DODGING), World::running_within(limits, DODGING)] {
        world.cluster_version = ClusterVersion::THIRD;
        let key = world.join(A, A);
        let fail = |world: &mut World, name| {
            world.call(key, name, &[]).unwrap();
            world.wait(1);
        };
        (0..50).for_each(|_| ["provoke", "bequeath"].into_iter().for_each(|name| fail(&mut world, name)));
        assert_eq!(world.call(key, "count", &[]), Ok(zonedb_model::Value::Int(50)));
        let (kept, dropped) = (dead_letters(&world), world.zone(A).writer.take_dropped_dead_letters());
        assert!((1..10).contains(&kept), "{kept} are kept");
        assert!(kept * size_of::<zonedb_format::log::DeadLetter>() < 2 * 8000 / 16);
        assert_eq!(kept + dropped as usize, 100);
        assert!(troubles(&mut world).contains("has dropped"));

        world.cluster_version = ClusterVersion::FOURTH;
        fail(&mut world, "provoke");
        assert_eq!((dead_letters(&world), troubles(&mut world)), (kept + 1, String::new()));
    }
}

/// Bug logics-3.
#[test]
fn failed_requests_that_nobody_awaits_are_kept_or_counted_and_stop_no_sender() {
    let limits = Limits { dead_letter_bytes: 8000, ..Limits::default() };
    for mut world in [World::upgraded(limits, DODGING), World::running_within(limits, DODGING)] {
        let key = world.join(A, A);
        for _ in 0..100 {
            world.call(key, "provoke", &[]).unwrap();
            world.wait(1);
        }
        assert_eq!(world.call(key, "count", &[]), Ok(zonedb_model::Value::Int(100)));
        let (kept, dropped) = (dead_letters(&world), world.zone(A).writer.take_dropped_dead_letters());
        assert!((20..60).contains(&kept), "{kept} fill the room");
        assert_eq!(kept + dropped as usize, 100);
        assert!(troubles(&mut world).contains(&format!("has dropped {dropped}.")));

        world.fail_over(A);
        assert!(troubles(&mut world).contains("`hit` has failed"));
        for name in ["provoke", "bequeath"] {
            world.call(key, name, &[]).unwrap();
            world.wait(1);
        }
        assert_eq!(world.call(key, "count", &[]), Ok(zonedb_model::Value::Int(101)));
        assert_eq!(dead_letters(&world), kept + 1, "another handler's failure is still kept");
        world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
        assert_eq!((dead_letters(&world), troubles(&mut world)), (0, String::new()));
    }
}

#[test]
fn a_returned_that_passes_on_its_reason_is_never_dropped_and_still_stops_its_sender() {
    let more = r#"export const hit = request({}, (ctx) => ctx.reject("dodged")).returned((ctx, _, reason) => ctx.reject(reason));
        export const attack = handler({}, (ctx) => ctx.ask(player, ctx.key, hit)).returned((ctx) => add(ctx, 1));
        export const provoke = call(player, {}, (ctx) => ctx.send(player, ctx.key, attack));"#;
    let mut world = world(Limits { dead_letter_bytes: 8000, ..Limits::default() }, "", more);
    let key = world.join(A, A);
    (0..100).for_each(|_| _ = world.call(key, "provoke", &[]).unwrap());
    assert!(count(&world, key) > 0);
    assert_eq!(count(&world, key) as usize + dead_letters(&world), 100);
}
