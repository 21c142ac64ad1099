//! Every kind of completing step against the quotas of docs/limits.md.

use crate::completing::{begin, count, dead_letters, limits, number, quota_violation, troubles};
use crate::every_limit::{KINDS, Kind, begin_step, game};
use crate::game::player;
use crate::leases::tell;
use crate::world::{SHARDS, World, key_at, middle};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::request::{Ask, Call};
use zonedb_model::{GatewayId, Position, ShardId, Value};
use zonedb_shard::{Limits, QuotaViolation};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
/// The zone to which nothing is carried while a quota is to stay used up.
const FAR: ShardId = SHARDS[3];

const CAUSES: &str = "export const attempt = call(player, {}, complete);
    export const bomb = handler({}, () => { throw new Error('oops'); });
    export const fuse = handler({}, (ctx) => ctx.send(player, ctx.key, bomb));
    export const litter = call(player, {}, (ctx) => { ctx.send(player, ctx.key, bomb); ctx.setTimer(player, ctx.key, fuse, 0); });
    export const verse = handler({}, () => {}).ordered();
    export const recite = call(player, {}, (ctx) => { for (let n = 0; n < 4096; n++) ctx.send(player, FAR, verse); });
    export const pour = handler({ left: t.u8() }, (ctx, { left }) => {
      for (let n = 0; n < 125; n++) ctx.send(player, FAR, nothing, { text: LONG });
      if (left) ctx.setTimer(player, ctx.key, pour, 0, { left: left - 1 });
    });
    export const flood = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, pour, 0, { left: 8 }));
    export const book = table({ id: t.key(), at: t.owner(player), text: t.string() });
    export const write = call(player, {}, (ctx) => {
      for (let n = 0; n < 110; n++) ctx.insert(book, { at: { owner: ctx.key }, text: LONG });
    });
    export const shower = call(player, {}, (ctx) => { for (let n = 0; n < 120; n++) ctx.send(player, ctx.key, nothing, { text: LONG }); });
    export const jam = handler({ text: text(), until: t.int().default(0) }, () => {}).returned((ctx, { until }) => {
      if (ctx.now < until) ctx.setTimer(player, ctx.key, nothing, 1e13);
    });
    const jamUp = (ctx, { to }) => { for (let n = 0; n < 125; n++) ctx.send(player, to, jam, { text: LONG, until: Math.ceil(ctx.now) + 4000 }); };
    export const jamNow = call(player, { to: t.key() }, jamUp), jamTimer = handler({ to: t.key() }, jamUp);
    export const jamSoon = call(player, { to: t.key() }, (ctx, args) => ctx.setTimer(player, ctx.key, jamTimer, 0, args));
    export const dive = request({ left: t.u8() }, (ctx, { left }) => { if (left) ctx.ask(player, ctx.key, dive, { left: left - 1 }); })
      .replied((ctx, { left }) => { if (!left) ctx.ask(player, ctx.key, surface); })
      .returned((ctx, { left }) => { if (left === 1) ctx.ask(player, ctx.key, surface); });
    export const surface = request({}, (ctx) => add(ctx, 10));";

/// Words of a quota's error, code that needs some of it, and what uses it up for a player.
type Quota = (&'static str, &'static str, fn(&mut World, u64));

const QUOTAS: [Quota; 7] = [
    ("full of dead letters", "ctx.send(player, ctx.key, bomb);", litter),
    ("full of dead letters", "ctx.setTimer(player, ctx.key, bomb, 1e9);", litter),
    ("ordered", "ctx.send(player, FAR, verse);", |world, key| {
        _ = begin(world, A, key, "recite", &[]).unwrap()
    }),
    ("waiting already", "ctx.send(player, FAR, nothing);", |world, key| {
        begin(world, A, key, "flood", &[]).unwrap();
        wait_cut_off(world, 10);
    }),
    ("left this zone too often", "ctx.update(player, ctx.key, { at: { x: 1.5, y: 0.5 } });", |world, key| {
        (0..2).for_each(|_| _ = world.call(key, "write", &[]).unwrap());
        [B, A, B, A].into_iter().for_each(|zone| _ = world.call(key, "move", &[middle(zone)]).unwrap());
    }),
    (
        "too many messages wait",
        "for (const text of [LONG, LONG]) ctx.send(player, FAR, nothing, { text });",
        crowd,
    ),
    ("full of `jam` messages", "for (const to of [FAR, FAR]) ctx.send(player, to, jam);", jam),
];

/// Has guests fill the room for messages that are set aside. A new writer has no quota of the log, so it runs them.
fn crowd(world: &mut World, _: u64) {
    let guests = [(); 10].map(|()| world.join(A, A));
    world.zone(A).writer.set_log_share(50_000);
    guests.into_iter().for_each(|guest| send_many(world, guest, "shower", &[]));
}

/// Fills the room for messages that wait, with some that have this caller and some that have none. Their next try succeeds.
fn jam(world: &mut World, key: u64) {
    let nobody = [number(key_at(A, 50))];
    send_many(world, key, "jamSoon", &nobody);
    (0..8).for_each(|_| send_many(world, key, "jamNow", &nobody));
}

/// Makes a call in `A`, and lets that zone take its messages, which are too many for `settle`.
fn send_many(world: &mut World, key: u64, name: &str, args: &[Value]) {
    begin(world, A, key, name, args).unwrap();
    world.wall = world.wall + Duration::from_millis(1);
    (0..260).for_each(|_| world.tick(A));
    world.commit(A);
}

/// Makes one dead letter with a caller, and one without.
fn litter(world: &mut World, key: u64) {
    world.call(key, "litter", &[]).unwrap();
    world.wait(1);
}

fn wait_cut_off(world: &mut World, seconds: u64) {
    for _ in 0..seconds * 4 {
        world.wall = world.wall + Duration::from_millis(250);
        for (from, to) in [(A, B), (B, A), (A, A)] {
            world.tick(from);
            world.commit(from);
            world.carry(from, to);
            world.commit(to);
            world.carry_ack(to, from);
        }
    }
}

fn far_key() -> u64 {
    key_at(FAR, 90)
}

/// With a player in `A` who has an item, and one in `B`.
fn world(limits: Limits, kind: Kind, code: &str) -> (World, u64, u64) {
    let far = far_key();
    let mut world =
        World::running_within(limits, &format!("{} const FAR = {far}; {CAUSES}", game(kind, code)));
    world.gateways = vec![GatewayId(1)];
    let (key, other) = (world.join(A, A), world.join(B, B));
    world.call(far, "join", &[middle(FAR)]).unwrap();
    world.call(other, "give", &[number(key), number(1)]).unwrap();
    (world, key, other)
}

#[test]
fn every_kind_of_step_is_exempt_from_the_quotas_on_owned_rows_and_on_a_transactions_size() {
    let quotas = [
        ("may own at most", "ctx.insert(item, { at: { owner: ctx.key } });"),
        ("may own at most", "ctx.insert(item, { at: { owner: FAR } });"),
        ("to the log", "ctx.insert(note, { one: LONG });"),
    ];
    for (kind, (words, code)) in KINDS.into_iter().flat_map(|kind| quotas.map(|quota| (kind, quota))) {
        let (mut world, key, other) = world(Limits { transaction_bytes: 50_000, ..limits() }, kind, code);
        quota_violation(&mut world, other, key);
        let full_owner = QuotaViolation::Owner(player(far_key()));
        world.zone(A).writer.set_quota_violations(&Arc::new([full_owner].into()));
        let rejection = world.call(key, "attempt", &[]).unwrap_err();
        assert!(rejection.contains(words), "{rejection}");
        begin_step(&mut world, kind, key, other);
        world.wall = world.wall + Duration::from_secs(3600);
        world.wait(3);
        assert_eq!((count(&world, key), dead_letters(&world)), (1, 0), "{kind:?} at {code}");
    }
}

#[test]
fn every_kind_of_step_waits_at_every_other_quota_and_completes_once_there_is_room() {
    std::thread::scope(|scope| {
        for quota in QUOTAS {
            scope.spawn(move || KINDS.into_iter().for_each(|kind| wait_and_complete(kind, quota)));
        }
    });
}

fn wait_and_complete(kind: Kind, (words, code, use_up): Quota) {
    let case = format!("{kind:?} at {code}");
    let limits = Limits { dead_letter_bytes: 1, queue_bytes: 1 << 20, ..Limits::default() };
    let (mut world, key, other) = world(limits, kind, code);
    // A rate would recover in the hour until this timer is due.
    if kind == Kind::RepeatingTimer {
        begin_step(&mut world, kind, key, other);
        world.wall = world.wall + Duration::from_secs(3596);
        use_up(&mut world, key);
    } else {
        use_up(&mut world, key);
        begin_step(&mut world, kind, key, other);
    }
    let letters = dead_letters(&world);
    wait_cut_off(&mut world, 5);
    let said = troubles(&mut world);
    assert!(kind == Kind::Connect || said.contains(words), "{case}: {said}");
    world.fail_over(A);
    assert_eq!((count(&world, key), dead_letters(&world)), (0, letters), "{case}");

    world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
    world.wait(30);
    assert!(kind != Kind::Connect || tell(&mut world, key, 2, 1, true), "{case}");
    world.wait(30);
    assert_eq!(count(&world, key), 1, "{case}");
}

/// Hooks have no payer, so they do not wait.
#[test]
fn every_kind_of_step_completes_although_its_payer_is_beyond_its_quota_of_the_log() {
    for kind in KINDS {
        let (mut world, key, other) = world(Limits::default(), kind, "");
        let is_repeating = kind == Kind::RepeatingTimer;
        if is_repeating {
            begin_step(&mut world, kind, key, other);
            world.wall = world.wall + Duration::from_secs(3598);
        }
        litter(&mut world, key);
        world.zone(A).writer.set_log_share(0);
        if !is_repeating {
            begin_step(&mut world, kind, key, other);
        }
        world.wait(3);
        assert_eq!(
            count(&world, key),
            i64::from(matches!(kind, Kind::Connect | Kind::Disconnect)),
            "{kind:?}"
        );
        world.zone(A).writer.set_log_share(usize::MAX);
        world.wait(3);
        assert_eq!((count(&world, key), dead_letters(&world)), (1, 2), "{kind:?}");
    }
}

/// The limit fails the ninth request's asker, which is never a completing step. So the innermost follow-up can ask again.
#[test]
fn every_kind_of_step_completes_however_deep_its_requests_are_nested() {
    for (kind, left) in KINDS.into_iter().flat_map(|kind| [(kind, 7), (kind, 8)]) {
        let code = format!("ctx.ask(player, ctx.key, dive, {{ left: {left} }});");
        let (mut world, key, other) = world(Limits::default(), kind, &code);
        begin_step(&mut world, kind, key, other);
        world.wall = world.wall + Duration::from_secs(3600);
        world.wait(3);
        assert_eq!((count(&world, key), dead_letters(&world)), (11, 0), "{kind:?}, {left} deep");
    }
}

/// Bug x-parked-turns. The guest's messages wait for an operator, and the bystander's for an acknowledgement.
#[test]
fn messages_that_wait_at_a_quota_hold_up_no_other_payers_to_their_row() {
    for (at_first, each_round) in [(100, 0), (1, 1)] {
        let source = format!(
            "{} const FAR = {}, to = {{ to: t.key(), n: t.u8() }}; {CAUSES}
             const relay = (taker) => call(player, to, (ctx, {{ to, n }}) => {{ while (n--) ctx.send(player, to, taker); }});
             export const chant = handler({{}}, () => {{}}).returned(complete);
             export const spill = handler({{}}, (ctx) => ctx.reject('no')).returned((ctx) => ctx.send(player, ctx.key, bomb));
             export const pester = relay(spill), invite = relay(chant);",
            game(Kind::Timer, "ctx.send(player, FAR, verse);"),
            far_key()
        );
        let mut world = World::running_within(Limits { dead_letter_bytes: 1, ..Limits::default() }, &source);
        let [shop, guest] = [(); 2].map(|()| world.join(A, A));
        let guest_calls = |world: &mut World, name, args: &[Value]| {
            let call = Call { row: player(shop), ..world.new_call(guest, name, args) };
            world.ask(A, Ask::Call(call)).unwrap();
        };
        world.call(far_key(), "join", &[middle(FAR)]).unwrap();
        world.call(shop, "give", &[number(shop), number(1)]).unwrap();
        litter(&mut world, guest);
        guest_calls(&mut world, "pester", &[number(shop), number(at_first)]);
        begin(&mut world, A, shop, "recite", &[]).unwrap();
        begin(&mut world, A, shop, "invite", &[number(key_at(A, 50)), number(5)]).unwrap();
        wait_cut_off(&mut world, 1);
        assert_eq!(count(&world, shop), 0);
        for _ in 0..12 {
            guest_calls(&mut world, "pester", &[number(shop), number(each_round)]);
            world.wall = world.wall + Duration::from_millis(250);
            world.settle();
        }
        assert!(troubles(&mut world).contains("full of dead letters"));
        assert_eq!(count(&world, shop), 5, "behind {at_first} messages");
    }
}
