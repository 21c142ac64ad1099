//! A large or detained owner counts as in transit for everything, until its last step.

use crate::completing::{begin, count, dead_letters, limits, number, quota_violation, world};
use crate::game::player;
use crate::world::{SHARDS, World, middle, point};
use zonedb_format::log::Change;
use zonedb_format::request::{Ask, Decline, Outcome, Presence};
use zonedb_model::{ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const D: ShardId = SHARDS[3];

/// A player in `A` who owns 1,000 items, which follow it in eight rounds.
fn large_owner(world: &mut World, home: ShardId) -> u64 {
    let (key, giver) = (world.join(home, A), world.join(D, D));
    (0..100).for_each(|_| _ = begin(world, D, giver, "give", &[number(key), number(10)]).unwrap());
    world.settle();
    key
}

const SUMMON: &str = "const callIn = (ctx, { who }) => ctx.ask(player, who, come, { who });
    export const summon = call(player, { who: t.key() }, callIn), later = handler({ who: t.key() }, callIn);
    export const plan = call(player, { who: t.key() }, (ctx, args) => ctx.setTimer(player, ctx.key, later, 0, args));
    export const come = request({ who: t.key() }, (ctx) => ctx.update(player, ctx.key, { at: { x: 1.5, y: 0.5 } }))
      .replied((ctx, { who }) => add(ctx, ctx.ownedBy(item, ctx.get(player, who).id).length));";

/// Bug large-1.
#[test]
fn an_exchange_does_not_overtake_the_large_owner_that_it_has_moved() {
    for (name, fails_over) in [("summon", false), ("summon", true), ("plan", false)] {
        let mut world = world(limits(), "", SUMMON);
        let (key, arena) = (large_owner(&mut world, A), world.join(B, B));
        begin(&mut world, B, arena, name, &[number(key)]).unwrap();
        if fails_over {
            world.carry(B, A);
            world.commit(A);
            world.fail_over(A);
        }
        world.wait(2);
        assert_eq!((count(&world, arena), dead_letters(&world)), (1000, 0), "{name}");
    }
}

/// Bug large-1. Each move is 36 MB of log, and a zone allows a row 64 MiB, and then 1 MiB a second.
#[test]
fn an_exchange_waits_for_the_row_that_it_has_had_detained_and_no_other_does() {
    let more = "export const book = table({ id: t.key(), at: t.owner(player), text: t.string() });
        export const write = call(player, {}, (ctx) => {
          for (let n = 0; n < 100; n++) ctx.insert(book, { at: { owner: ctx.key }, text: 'x'.repeat(60000) });
        });
        const terms = { keeper: t.key(), who: t.key(), at: t.point() };
        export const fetch = call(player, terms, (ctx, args) => ctx.ask(player, args.keeper, evict, args));
        export const evict = request(terms, (ctx, { who, at }) => ctx.update(player, who, { at }))
          .replied((ctx, { who }) => add(ctx, 1, who));";
    let mut world = world(Limits::default(), "", more);
    let [heavy, light, west, east] = [A, A, A, B].map(|zone| world.join(zone, zone));
    (0..2).for_each(|_| _ = world.call(heavy, "write", &[]).unwrap());
    let there_and_back = [(B, east, west, heavy), (A, west, east, heavy)].into_iter().cycle();
    for (zone, asker, keeper, who) in there_and_back.take(5).chain([(B, east, west, light)]) {
        begin(&mut world, zone, asker, "fetch", &[number(keeper), number(who), middle(zone)]).unwrap();
        world.settle();
    }
    assert_eq!([heavy, light].map(|key| count(&world, key)), [4, 1]);
    world.wall = world.wall + std::time::Duration::from_secs(50);
    world.wait(1);
    assert_eq!((count(&world, heavy), dead_letters(&world)), (5, 0));
}

/// Bug large-1.
#[test]
fn an_exchange_finds_what_it_has_given_to_a_large_owner_that_was_still_arriving() {
    let more = "export const donate = call(player, { who: t.key(), clerk: t.key() }, (ctx, { who, clerk }) =>
          ctx.ask(player, clerk, verify, { gift: ctx.insert(item, { at: { owner: who } }) }));
        export const verify = request({ gift: t.key() }, (ctx, { gift }) => add(ctx, ctx.get(item, gift) ? 1 : -1));";
    for fails_over in [false, true] {
        let mut world = world(limits(), "", more);
        let (key, clerk, donor) = (large_owner(&mut world, B), world.join(B, B), world.join(D, D));
        begin(&mut world, A, key, "move", &[middle(B)]).unwrap();
        begin(&mut world, D, donor, "donate", &[number(key), number(clerk)]).unwrap();
        [A, D].into_iter().for_each(|from| world.carry(from, B));
        world.commit(B);
        if fails_over {
            world.fail_over(B);
        }
        world.wait(2);
        assert_eq!(count(&world, clerk), 1);
    }
}

/// Bug large-2.
#[test]
fn a_deleted_large_owner_and_its_rows_can_be_made_again_at_once() {
    let more = "export const purse = table({ id: t.key(), of: t.owner(player) });
        export const open = call(player, {}, (ctx) => { ctx.insert(purse, { id: ctx.key, of: { owner: ctx.key } }); });
        export const reborn = call(player, { to: t.key(), asks: t.bool() }, (ctx, { to, asks }) => {
          ctx.delete(player, ctx.key);
          asks ? ctx.ask(player, to, swap) : ctx.send(player, ctx.key, parcel);
        });";
    let body = "ctx.insert(player, { id: ctx.key, at: ctx.zone.centre, count: 1 });
        ctx.insert(purse, { id: ctx.key, of: { owner: ctx.key } });";
    for asks in [true, false] {
        let mut world = world(limits(), body, more);
        let (key, giver) = (world.join(B, B), world.join(D, D));
        world.call(key, "open", &[]).unwrap();
        world.call(key, "move", &[middle(A)]).unwrap();
        quota_violation(&mut world, giver, key);
        begin(&mut world, A, key, "reborn", &[number(key), Value::Bool(asks)]).unwrap();
        world.carry(A, B);
        world.tick(B);
        world.commit(B);
        world.fail_over(A);
        world.wait(2);
        assert_eq!((dead_letters(&world), world.rows().len()), (0, 3));
    }
}

/// Bug large-3.
#[test]
fn a_large_owner_is_seen_nearby_once_and_cannot_be_changed_while_its_rows_follow_it() {
    let source = crate::completing::HEAD.replace("indexed() });", "indexed() }).visibleAcross(0.3);")
        + "export const watch = call(player, {}, (ctx) =>
             ctx.nearby(player, { x: 1.1, y: 0.5 }, 0.3).map(({ id }) => Boolean(ctx.get(player, id))));";
    let mut world = World::running_within(limits(), &source);
    let (key, guard) = (large_owner(&mut world, A), world.join(B, B));
    let sees = |is_here| Ok(Outcome::Committed(Value::List(vec![Value::Bool(is_here)])));
    begin(&mut world, A, key, "move", &[point(1100, 500)]).unwrap();
    world.carry(A, B);
    assert_eq!(begin(&mut world, B, guard, "watch", &[]), sees(false));
    world.settle();
    assert_eq!(begin(&mut world, B, guard, "watch", &[]), sees(true));
}

/// Bug large-4. A transaction takes 30 items along.
#[test]
fn a_tick_of_the_zone_leaves_the_rows_of_further_owners_for_later_steps() {
    let tick = "export const raze = everyZone(1000, (ctx) => {
        if (ctx.all(item).length === 60) for (const { id } of ctx.all(player)) ctx.delete(player, id);
      });";
    let mut world = world(limits(), "", tick);
    let keys = [(); 3].map(|()| world.join(A, A));
    keys.into_iter().for_each(|key| _ = world.call(key, "give", &[number(key), number(20)]).unwrap());
    world.wait(1);
    let changes = world.history(A).into_iter().flat_map(|(txn, _)| txn.changes);
    assert_eq!(changes.filter(|it| matches!(it, Change::Purge(_))).count(), 40);
    assert_eq!((world.holder(player(keys[2])), world.rows().len()), (None, 0));
}

/// A world with its game's source, a player whom a ferry's fifth crossing has had detained in `B`, and another player there.
fn detained() -> (World, String, u64, u64) {
    let source = crate::completing::HEAD.to_owned()
        + "import { migrate, onAdmit } from 'zonedb';
           export const book = table({ id: t.key(), at: t.owner(player), text: t.string(), kind: t.u8().default(0).indexed() });
           export const write = call(player, {}, (ctx) => {
             for (let n = 0; n < 200; n++) ctx.insert(book, { at: { owner: ctx.key }, text: 'x'.repeat(30000) });
           });
           export const ferry = call(player, { who: t.key() }, (ctx, args) => ctx.send(player, ctx.key, sail, args));
           export const sail = handler({ who: t.key() }, (ctx, { who }) => ctx.update(player, who, { at: { x: 2 - ctx.zone.centre.x, y: 0 } }));
           export const search = call(player, {}, (ctx) => ctx.find(book, 'kind', 1).length);
           export const ban = call(player, {}, (ctx) => { add(ctx, 7); ctx.kick('banned'); });
           export const accept = request({}, (ctx) => add(ctx, 1));
           export const deal = call(player, { to: t.key(), shop: t.key() }, (ctx, { to, shop }) => {
             ctx.insert(item, { at: { owner: to } });
             ctx.ask(player, shop, accept);
           });
           export const door = onAdmit(player, (ctx) => { ctx.get(player, ctx.key).id; });
           export const bye = onDisconnect(player, (ctx) => add(ctx, 100));
           export const hello = onConnect(player, (ctx) => add(ctx, ctx.ownedBy(book, ctx.key, { limit: 3 }).length));";
    let mut world = World::running(&source);
    let [key, west, east] = [A, A, B].map(|zone| world.join(zone, zone));
    (0..2).for_each(|_| _ = world.call(key, "write", &[]).unwrap());
    [west, east, west, east, west]
        .into_iter()
        .for_each(|it| _ = world.call(it, "ferry", &[number(key)]).unwrap());
    (world, source, key, east)
}

/// Bug core-5.
#[test]
fn a_detained_player_holds_up_neither_a_search_nor_a_migration() {
    let (mut world, source, _, east) = detained();
    let compile =
        |source: &str, old| zonedb_script::compile(&zonedb_script::Sources::single(source), old).unwrap();
    let first = compile(&source, None);
    world.switch_to(
        2,
        &compile(&(source + "export const shift = migrate(book, () => ({ kind: 1 }));"), Some(&first)),
    );
    assert_eq!(begin(&mut world, B, east, "search", &[]), Ok(Outcome::Committed(Value::Int(0))));
    for _ in 0..200 {
        world.wall = world.wall + std::time::Duration::from_millis(20);
        world.tick(B);
    }
    assert_eq!(world.zone(B).writer.migration_progress(), Some((2, Vec::new())));
}

/// Bug core-6.
#[test]
fn a_detained_player_can_connect() {
    let (mut world, _, key, _) = detained();
    let arrival = Presence { needs_admission: true, ..crate::leases::arrival(key, 1, 1) };
    world.ask(B, Ask::Presence(arrival)).unwrap();
    assert_eq!((count(&world, key), begin(&mut world, B, key, "search", &[])), (3, Err(Decline::Early)));
}

/// Bug core-6.
#[test]
fn a_detained_player_who_has_left_goes_offline_on_time() {
    let (mut world, _, key, _) = detained();
    [true, false].into_iter().for_each(|online| assert!(crate::leases::tell(&mut world, key, 1, 1, online)));
    world.wait(5);
    assert_eq!(count(&world, key), 103, "it is still online");
}

/// Bug core-6.
#[test]
fn a_call_can_kick_a_detained_player() {
    let (mut world, _, key, _) = detained();
    assert_eq!(begin(&mut world, B, key, "ban", &[]), Ok(Outcome::Committed(Value::Null)));
    assert_eq!((count(&world, key), begin(&mut world, B, key, "search", &[])), (7, Err(Decline::Early)));
}

/// Bugs ledger-9 and ledger-10. Only the exchanges that have given to the detained player wait for it.
#[test]
fn a_detained_player_holds_up_no_bystander_s_exchange() {
    let deals = [(20, false), (1, true)].map(|(gifts, fails_over)| {
        let (mut world, _, key, shop) = detained();
        let (giver, bystander) = (world.join(D, D), world.join(D, D));
        (0..gifts)
            .for_each(|_| _ = begin(&mut world, D, giver, "deal", &[number(key), number(shop)]).unwrap());
        world.settle();
        if fails_over {
            (0..2).for_each(|_| world.fail_over(B));
            begin(&mut world, D, bystander, "deal", &[number(shop), number(shop)]).unwrap();
        }
        begin(&mut world, B, shop, "deal", &[number(bystander), number(shop)]).unwrap();
        world.wait(2);
        let prompt = count(&world, shop);
        world.wall = world.wall + std::time::Duration::from_secs(200);
        world.wait(2);
        (prompt, count(&world, shop))
    });
    assert_eq!(deals, [(1, 21), (2, 3)]);
}

/// Bug waits-8.
#[test]
fn a_detained_player_goes_offline_on_time_although_its_hook_moves_it() {
    let [staying, moving] = ["", "ctx.update(player, ctx.key, { at: { x: 3.5, y: 0.5 } });"].map(|step| {
        let (mut world, source, key, _) = detained();
        world.replace_game(&source.replace("add(ctx, 100)", &format!("{{ add(ctx, 100); {step} }}")));
        [true, false]
            .into_iter()
            .for_each(|online| assert!(crate::leases::tell(&mut world, key, 1, 1, online)));
        let ends = (1..60).find(|_| {
            world.wait(1);
            count(&world, key) == 103
        });
        ends.expect("it never goes offline")
    });
    assert_eq!(moving, staying, "the hook that moves it is late");
}
