//! What bounds the steps that wait, and what keeps one burdened row from failing the runs of others.

use crate::completing::{begin, count, dead_letters, items_in, limits, number, troubles, world};
use crate::game::player;
use crate::leases::tell;
use crate::world::{SHARDS, World, key_at, middle};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::request::{Ask, Decline, Limit, Outcome, Presence};
use zonedb_model::access::Claims;
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::{Cells, GatewayId, Position, SessionId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const D: ShardId = SHARDS[3];

/// Lets zone `A` run by itself, and keeps no log.
fn run_alone(world: &mut World, rounds: usize) {
    for _ in 0..rounds {
        world.wall = world.wall + Duration::from_millis(100);
        world.tick(A);
        let writer = &mut world.zone(A).writer;
        while let Some(batch) = writer.seal() {
            writer.commit(batch.last());
        }
    }
}

#[test]
fn messages_that_multiply_as_they_come_back_take_bounded_memory() {
    let more = format!(
        "const twice = (ctx) => {{ for (const _ of [1, 2]) ctx.send(player, {}, echo, {{ text }}); }};
         const text = 'x'.repeat(60000);
         export const echo = handler({{ text: t.string() }}, () => {{}}).returned(twice);
         export const shout = call(player, {{}}, twice);",
        key_at(A, 50)
    );
    let limits = Limits { queue_bytes: 1 << 20, dead_letter_bytes: 1 << 20, ..Limits::default() };
    let mut world = world(limits, "", &more);
    let key = world.join(A, A);
    begin(&mut world, A, key, "shout", &[]).unwrap();
    run_alone(&mut world, 12_000);
    // The queue and the waiting messages may take 64 MiB each. What is in the queue can still come to wait.
    let bytes = world.zone(A).writer.image().encode().len();
    assert!(bytes < 140 << 20, "the zone has grown to {bytes} bytes");
    assert_eq!(dead_letters(&world), 0);
    assert!(troubles(&mut world).contains("full of `echo` messages"));
}

#[test]
fn a_hook_waits_for_room_to_send() {
    let more = "export const hello = onConnect(player, complete), bye = onDisconnect(player, complete);";
    let body = format!("ctx.send(player, {}, nothing); add(ctx, 1);", key_at(D, 0));
    let mut world = world(Limits { dead_letter_bytes: 1, ..limits() }, &body, more);
    let clear = |world: &mut World| {
        world.ask(A, Ask::DeadLetters { after: Position(u64::MAX), clear: true }).unwrap();
    };
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    assert!(tell(&mut world, key, 1, 1, true));
    world.settle();
    assert!(tell(&mut world, key, 1, 1, false));
    world.wait(5);
    assert_eq!((count(&world, key), dead_letters(&world)), (1, 1), "`onDisconnect` went past the limit");
    world.fail_over(A);
    clear(&mut world);
    world.wait(5);
    assert_eq!(count(&world, key), 2);
    assert!(!tell(&mut world, key, 2, 1, true), "`onConnect` went past the limit");
    clear(&mut world);
    assert!(tell(&mut world, key, 2, 1, true));
    assert_eq!(count(&world, key), 3);
}

const BOOKS: &str = "export const book = table({ id: t.key(), at: t.owner(player), text: t.string() });
    export const write = call(player, {}, (ctx) => {
      for (let n = 0; n < 20; n++) ctx.insert(book, { at: { owner: ctx.key }, text: 'x'.repeat(60000) });
    });
    const cross = (ctx, { id, at }) => { add(ctx, 1, id); ctx.update(player, id, { at: { x: 2 - at.x, y: at.y } }); };";

/// A player each of whose moves is 36 MB of log. A zone allows it 64 MiB, and then 1 MiB a second.
fn join_with_books(world: &mut World) -> u64 {
    let key = world.join(A, A);
    (0..10).for_each(|_| _ = world.call(key, "write", &[]).unwrap());
    key
}

#[test]
fn reconnecting_does_not_move_a_heavy_row_beyond_its_rate() {
    let more = format!("{BOOKS} export const hello = onConnect(player, complete);");
    let mut world = world(Limits::default(), "cross(ctx, ctx.get(player, ctx.key));", &more);
    world.gateways = vec![GatewayId(1)];
    let key = join_with_books(&mut world);
    for session in 1..=8 {
        tell(&mut world, key, session, 1, true);
        world.settle();
        tell(&mut world, key, session, 1, false);
        world.wait(2);
    }
    assert!((4..=6).contains(&count(&world, key)), "it has moved {} times", count(&world, key));
}

#[test]
fn heavy_rows_neither_fail_a_run_that_moves_everybody_nor_fill_the_log_by_it() {
    let more = format!(
        "{BOOKS} export const walk = everyZone(1000, (ctx) => {{
           for (const row of ctx.all(player)) if (row.count > 0) row.at.y < 0.9 ? cross(ctx, row) : add(ctx, 1, row.id);
         }});
         export const set = call(player, {{}}, (ctx) => add(ctx, 1));"
    );
    for heavy_count in [1, 2] {
        let mut world = world(Limits::default(), "", &more);
        let heavy: Vec<_> = (0..heavy_count).map(|_| join_with_books(&mut world)).collect();
        let bystander = world.join(A, A);
        world.call(bystander, "move", &[crate::world::point(500, 950)]).unwrap();
        heavy.iter().chain([&bystander]).for_each(|key| _ = world.call(*key, "set", &[]).unwrap());
        world.wait(15);
        assert_eq!(count(&world, bystander), 16, "beside {heavy_count} heavy rows");
        let steps = count(&world, heavy[0]) - 1;
        assert!((4..=7).contains(&steps), "{steps} steps");
        [A, A, B, B].into_iter().for_each(|zone| world.fail_over(zone));
        world.wait(3);
        assert!(count(&world, heavy[0]) - 1 > steps, "it has stopped for good");
    }
}

#[test]
fn a_row_that_another_run_has_moved_beyond_its_rate_goes_on_once_it_has_paid() {
    let more = format!(
        "{BOOKS} export const walk = everyZone(1000, (ctx) => {{
           for (const row of ctx.all(player)) if (row.count > 0) cross(ctx, row);
         }});"
    );
    let mut world = world(Limits::default(), "add(ctx, 1);", &more);
    let key = join_with_books(&mut world);
    world.call(key, "arm", &[]).unwrap();
    world.wait(12);
    let steps = count(&world, key);
    world.wall = world.wall + Duration::from_secs(80);
    world.wait(2);
    assert!(count(&world, key) > steps);
}

/// A player in `A` to whom a player in `B` has given so many thousands of items, and that giver.
fn stuff(world: &mut World, thousands: usize) -> (u64, u64) {
    let (key, giver) = (world.join(A, A), world.join(B, B));
    for _ in 0..thousands / 5 {
        world.call(giver, "give", &[number(key), Value::Int(5000)]).unwrap();
    }
    (key, giver)
}

#[test]
fn a_reply_can_list_more_rows_than_a_call_can() {
    let mut world = world(Limits::default(), "add(ctx, ctx.ownedBy(item, ctx.key).length);", "");
    let (key, giver) = stuff(&mut world, 25);
    begin(&mut world, A, key, "trade", &[number(giver)]).unwrap();
    world.settle();
    assert_eq!((count(&world, key), dead_letters(&world)), (25_000, 0));
}

#[test]
fn a_reply_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone() {
    for work in
        ["for (let n = 0; n < 400; n++);", "kept.push('x'.repeat(20000));", "ctx.send(player, 1, nothing);"]
    {
        let body =
            format!("const kept = []; for (const _ of ctx.ownedBy(item, ctx.key)) {{ {work} }} add(ctx, 1);");
        let mut world = world(Limits::default(), &body, TIDY);
        let (key, giver) = stuff(&mut world, 5);
        for (name, to) in [("trade", giver), ("post", key_at(A, 50))] {
            begin(&mut world, A, key, name, &[number(to)]).unwrap();
        }
        world.wait(1);
        let position = world.zone(A).writer.position();
        world.wait(5);
        assert_eq!((count(&world, key), dead_letters(&world)), (0, 0), "{work}");
        assert_eq!(world.zone(A).writer.position(), position, "a run this dear is not repeated so soon");
        world.call(key, "tidy", &[]).unwrap();
        world.wait(30);
        assert_eq!((count(&world, key), dead_letters(&world), items_in(&world, A)), (2, 0, 0), "{work}");
    }
}

#[test]
fn a_reply_that_goes_beyond_its_limits_by_itself_waits_too() {
    let mut world = world(Limits::default(), "for (;;) ctx.all(player);", "");
    let (key, other) = (world.join(A, A), world.join(B, B));
    begin(&mut world, A, key, "trade", &[number(other)]).unwrap();
    world.settle();
    assert_eq!((world.holder(player(key)), dead_letters(&world)), (Some(A), 0));
    assert!(troubles(&mut world).contains("too many steps"));
}

const LISTING: &str =
    "for (const _ of ctx.ownedBy(item, ctx.key)) for (let n = 0; n < 400; n++); add(ctx, 1);";

/// Bug logic-204.
#[test]
fn a_timer_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone_and_holds_up_no_other() {
    let more = "export const sweep = handler({}, (ctx) => { for (const { id } of ctx.all(item)) ctx.delete(item, id); });
        export const tidy = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, sweep, 3000));";
    let mut world = world(Limits::default(), LISTING, more);
    let (key, _) = stuff(&mut world, 5);
    ["arm", "tidy"].into_iter().for_each(|name| _ = world.call(key, name, &[]).unwrap());
    world.wait(2);
    world.fail_over(A);
    world.wait(2);
    assert_eq!((count(&world, key), dead_letters(&world), items_in(&world, A)), (0, 0, 0));
    world.wait(70);
    assert_eq!(count(&world, key), 1);
}

const TIDY: &str = "export const tidy = call(player, {}, (ctx) => { for (const { id } of ctx.all(item)) ctx.delete(item, id); });";

/// A player whose `onConnect` is swamped. That hook appends its claim `digit` to the count, and `onDisconnect` appends 2.
fn world_with_a_swamped_connect_hook() -> (World, u64) {
    let more = format!(
        "{TIDY} import {{ claims }} from 'zonedb'; export const read = claims('digit');
         const append = (ctx, digit) => add(ctx, 9 * ctx.get(player, ctx.key).count + digit);
         export const hello = onConnect(player, (ctx) => {{ complete(ctx); append(ctx, ctx.claim('digit')); }});
         export const bye = onDisconnect(player, (ctx) => append(ctx, 2));"
    );
    let mut world = world(Limits::default(), LISTING.trim_end_matches("add(ctx, 1);"), &more);
    world.gateways = vec![GatewayId(1)];
    let (key, _) = stuff(&mut world, 5);
    (world, key)
}

fn arrival(key: u64, session: u64, digit: &str) -> Presence {
    Presence {
        row: player(key),
        session: SessionId(session),
        connection: 1,
        gateway: GatewayId(1),
        online: true,
        game_version: 1,
        claims: Some(Claims { values: vec![("digit".into(), digit.into())], ..Claims::default() }.into()),
        ..Presence::default()
    }
}

fn arrive(world: &mut World, key: u64, session: u64, digit: &str) -> Result<(), Decline> {
    world.ask(A, Ask::Presence(arrival(key, session, digit))).map(drop)
}

const TURNED_AWAY: Result<(), Decline> = Err(Decline::Limit(Limit::ConnectHook));

#[test]
fn a_connect_hook_is_swamped_by_its_limits_and_not_by_the_words_of_its_error() {
    for (hook, verdict) in [
        ("throw new Error('too much gold for one transaction')", Ok(())),
        ("ctx.reject('a transaction may move only one item')", Ok(())),
        ("for (;;);", TURNED_AWAY),
        ("const deeper = () => 1 + deeper(); deeper()", TURNED_AWAY),
        ("for (;;) ctx.send(player, ctx.key, idle, {})", TURNED_AWAY),
    ] {
        let more = format!(
            "export const idle = handler({{}}, () => {{}});
             export const hello = onConnect(player, (ctx) => {{ {hook} }});"
        );
        let mut world = world(Limits::default(), "", &more);
        let (key, _) = stuff(&mut world, 0);
        assert_eq!(arrive(&mut world, key, 1, ""), verdict, "{hook}");
    }
}

/// Bugs logic-204 and hooks-851.
#[test]
fn a_player_whose_connect_hook_is_swamped_never_comes_online() {
    let (mut world, key) = world_with_a_swamped_connect_hook();
    assert_eq!(arrive(&mut world, key, 1, "7"), TURNED_AWAY);
    let mut call = world.new_call(key, "tidy", &[]);
    call.arrival = Some(arrival(key, 1, "7").into());
    assert_eq!(world.ask(A, Ask::Call(call)).map(drop), TURNED_AWAY);
    assert!(tell(&mut world, key, 1, 1, false));
    world.wait(35);
    assert_eq!((count(&world, key), items_in(&world, A)), (0, 5000), "a hook or a call ran");
}

/// Bugs logic-204 and access-850.
#[test]
fn a_swamped_connect_hook_rests_and_then_runs_with_the_claims_of_a_later_visit() {
    let (mut world, key) = world_with_a_swamped_connect_hook();
    assert_eq!(arrive(&mut world, key, 1, "7"), TURNED_AWAY);
    world.call(key, "tidy", &[]).unwrap();
    world.wait(28);
    assert_eq!(arrive(&mut world, key, 2, "3"), TURNED_AWAY);
    world.wait(3);
    assert_eq!(arrive(&mut world, key, 3, "1"), Ok(()));
    assert!(tell(&mut world, key, 3, 1, false));
    world.wait(35);
    assert_eq!(count(&world, key), 12);
}

/// The stack is a limit that others' rows can reach too, by a recursion or by a spread.
#[test]
fn a_connect_hook_and_a_timer_that_others_rows_take_beyond_the_stack_do_not_count_as_run() {
    for body in [
        "const sum = (n) => (n > 0 ? 1 + sum(n - 1) : 0); sum(ctx.ownedBy(item, ctx.key).length);",
        "Math.max(0, ...new Uint8Array(ctx.ownedBy(item, ctx.key).length * 14));",
    ] {
        let more = format!("{TIDY} export const hello = onConnect(player, complete);");
        let mut world = world(Limits::default(), &format!("{body} add(ctx, 1);"), &more);
        let (key, _) = stuff(&mut world, 5);
        assert_eq!(arrive(&mut world, key, 1, "1"), TURNED_AWAY, "{body}");
        world.call(key, "arm", &[]).unwrap();
        world.wait(2);
        world.call(key, "tidy", &[]).unwrap();
        world.wait(35);
        assert_eq!((count(&world, key), dead_letters(&world)), (1, 0), "{body}");
    }
}

/// Others can swamp a hook by many small searches too.
#[test]
fn a_connect_hook_is_swamped_without_a_large_search_and_a_new_game_ends_its_rest() {
    let body = "while (ctx.ownedBy(item, ctx.key, { limit: 1 }).length > 0); add(ctx, 1);";
    let mut world =
        world(Limits::default(), body, &format!("{TIDY} export const hello = onConnect(player, complete);"));
    let (key, _) = stuff(&mut world, 5);
    assert_eq!(arrive(&mut world, key, 1, "1"), TURNED_AWAY);
    world.call(key, "tidy", &[]).unwrap();
    world.game_version += 1;
    assert_eq!((arrive(&mut world, key, 1, "1"), count(&world, key)), (Ok(()), 1));
}

/// Bug logic-204. However many wait, a zone tries one a second.
#[test]
fn disconnect_hooks_that_others_rows_take_beyond_their_limits_run_once_they_are_gone() {
    let more = format!("{TIDY} export const bye = onDisconnect(player, complete);");
    let mut world = world(Limits::default(), &LISTING.replace("ownedBy(item, ctx.key)", "all(item)"), &more);
    world.gateways = vec![GatewayId(1)];
    let keys = [stuff(&mut world, 5).0, world.join(A, A)];
    for online in [true, false] {
        keys.into_iter().for_each(|key| assert!(tell(&mut world, key, 1, 1, online)));
    }
    let mut attempts_in = |seconds| {
        world.wait(seconds);
        world.zone(A).writer.take_lines().iter().filter(|line| line.contains("tried again")).count()
    };
    assert_eq!([attempts_in(30), attempts_in(1), attempts_in(1), attempts_in(1)], [2, 1, 1, 0]);
    world.fail_over(A);
    world.wait(2);
    world.call(keys[0], "tidy", &[]).unwrap();
    world.wait(70);
    assert_eq!(keys.map(|key| count(&world, key)), [1, 1]);
}

/// Bug logic-204.
#[test]
fn a_repeating_timer_that_others_rows_take_beyond_its_limits_fires_late_and_keeps_its_times() {
    let more = format!(
        "{TIDY} export const pay = call(player, {{}}, (ctx) => ctx.setInterval(player, ctx.key, ring, 100000));"
    );
    let mut world = world(Limits::default(), LISTING, &more);
    let (key, _) = stuff(&mut world, 5);
    world.call(key, "pay", &[]).unwrap();
    let count_after = |world: &mut World, seconds| {
        world.wall = world.wall + Duration::from_secs(seconds);
        world.settle();
        count(world, key)
    };
    assert_eq!([100, 30].map(|seconds| count_after(&mut world, seconds)), [0, 0]);
    // The timer moves while it is postponed.
    world.call(key, "move", &[middle(B)]).unwrap();
    world.call(key, "tidy", &[]).unwrap();
    assert_eq!([30, 39, 1, 99, 1].map(|seconds| count_after(&mut world, seconds)), [1, 1, 2, 2, 3]);
}

/// Bug logic-204. The work for each row is that of `LISTING`.
#[test]
fn a_hook_and_a_timer_that_page_their_searches_run_however_many_rows_others_have_added() {
    let more = "const step = (ctx, { after }) => {
          const items = ctx.ownedBy(item, ctx.key, { limit: 500, after });
          for (const _ of items) for (let n = 0; n < 400; n++);
          add(ctx, items.length);
          if (items.length > 0) ctx.setTimer(player, ctx.key, next, 0, { after: items.at(-1).id });
        };
        export const next = handler({ after: t.key() }, step), hello = onConnect(player, (ctx) => step(ctx, {}));";
    let mut world = world(Limits::default(), "", more);
    world.gateways = vec![GatewayId(1)];
    let (key, _) = stuff(&mut world, 5);
    assert!(tell(&mut world, key, 1, 1, true));
    world.wait(12);
    assert_eq!((count(&world, key), dead_letters(&world)), (5000, 0));
}

/// Bug access-2.
#[test]
fn a_large_move_does_not_close_its_border_to_small_ones() {
    let mut world = world(Limits::default(), "", BOOKS);
    let keys = [join_with_books(&mut world), world.join(A, A), join_with_books(&mut world)];
    let moves = keys.map(|key| begin(&mut world, A, key, "move", &[middle(B)]).is_ok());
    assert_eq!(moves, [true, true, false]);
}

#[test]
fn what_is_addressed_to_a_detained_row_takes_effect_once_when_it_goes_on() {
    let more = format!(
        "{BOOKS} export const walk = everyZone(1000, (ctx) => {{
           for (const row of ctx.all(player)) if (row.count > 0 && row.count < 7) cross(ctx, row);
         }});
         export const set = call(player, {{}}, (ctx) => add(ctx, 1));
         export const bye = onDisconnect(player, (ctx) => add(ctx, 100));"
    );
    let mut world = world(Limits::default(), "", &more);
    world.gateways = vec![GatewayId(1)];
    let (key, giver) = (join_with_books(&mut world), world.join(D, D));
    assert!(tell(&mut world, key, 1, 1, true));
    world.call(key, "set", &[]).unwrap();
    world.wait(8);
    let (zone, early) = (world.holder(player(key)).unwrap(), Err(Decline::Early));
    assert_eq!(begin(&mut world, zone, key, "set", &[]), early, "it should be detained");
    assert!(tell(&mut world, key, 2, 1, true));
    world.call(giver, "give", &[number(key), Value::Int(3)]).unwrap();
    world.gateways.clear();
    world.wait(30);
    [A, B].into_iter().for_each(|zone| world.fail_over(zone));
    world.wait(100);
    let zone = world.holder(player(key)).unwrap();
    assert_eq!((count(&world, key) / 100, items_in(&world, zone), dead_letters(&world)), (1, 3, 0));
    assert!(tell(&mut world, key, 2, 1, true));
}

/// Bug access-17.
#[test]
fn new_callers_add_a_bounded_amount_of_dead_letters_and_of_lines_about_them() {
    let more = "export const write = call(player, { to: t.key(), count: t.u32(), size: t.u32() }, (ctx, { to, count, size }) => {
      while (count-- > 0) ctx.send(player, to, nothing, { text: 'x'.repeat(size) });
    });";
    let mut world = world(Limits { dead_letter_bytes: 1 << 20, ..Limits::default() }, "", more);
    let (honest, nobody) = (world.join(A, A), key_at(A, 500));
    for _ in 0..20 {
        let guest = world.join(A, A);
        _ = world.call(guest, "write", &[number(nobody), Value::Int(60), Value::Int(5000)]);
    }
    assert!((180..=420).contains(&dead_letters(&world)), "{} dead letters", dead_letters(&world));
    let lines = world.zone(A).writer.take_lines();
    assert!(lines.iter().filter(|line| line.contains("became a dead letter")).count() <= 20);
    world.call(honest, "write", &[number(honest), Value::Int(1), Value::Int(200)]).unwrap();
}

#[test]
fn messages_and_timers_that_have_been_set_aside_run_once_after_a_failover_and_a_move() {
    let more = "export const bump = handler({}, (ctx) => add(ctx, 1));
        export const burst = call(player, {}, (ctx) => {
          for (let n = 0; n < 5; n++) ctx.send(player, ctx.key, bump);
          ctx.setTimer(player, ctx.key, ring, 1);
        });";
    let mut world = world(Limits::default(), "add(ctx, 100);", more);
    let (key, honest) = (world.join(A, A), world.join(A, A));
    world.zone(A).writer.set_log_share(1);
    world.call(key, "burst", &[]).unwrap();
    world.call(honest, "arm", &[]).unwrap();
    world.wait(1);
    assert_eq!((count(&world, key), count(&world, honest)), (1, 100));
    world.call(key, "move", &[crate::world::middle(B)]).unwrap();
    world.fail_over(A);
    world.wait(1);
    assert_eq!((count(&world, key), dead_letters(&world)), (105, 0));
}

const WRITE: &str =
    "export const write = call(player, { to: t.key(), count: t.u32(), size: t.u32() }, (ctx, { to, count, size }) => {
       const text = 'x'.repeat(size);
       while (count-- > 0) ctx.send(player, to, nothing, { text });
     });";

/// Bug access-502. Each row message comes back to its sender in `A`, though only `B` could have refused it.
#[test]
fn a_caller_cannot_fill_one_zone_with_dead_letters_that_it_sends_from_another() {
    let mut world = world(Limits { dead_letter_bytes: 1 << 20, ..Limits::default() }, "", WRITE);
    let (honest, guest, nobody) = (world.join(A, A), world.join(A, B), key_at(D, 500));
    let mut sent = 0;
    for round in 0..16 {
        let outcome = begin(&mut world, B, guest, "write", &[number(nobody), number(5), number(60_000)]);
        sent += 5 * usize::from(matches!(outcome, Ok(Outcome::Committed(_))));
        begin(&mut world, B, guest, "move", &[middle(A)]).unwrap();
        world.settle();
        world.fail_over([A, B][round % 2]);
        world.call(guest, "move", &[middle(B)]).unwrap();
    }
    // Each of the two zones is full after four rounds.
    assert!(sent <= 40, "{sent} letters were sent");
    assert_eq!(dead_letters(&world), sent);
    world.call(honest, "write", &[number(honest), number(1), number(200)]).unwrap();
}

/// Bug access-502. A caller has no dead letter until its first has come back.
#[test]
fn a_few_callers_cannot_take_all_the_room_for_dead_letters_by_sending_many_at_once() {
    let mut world = world(Limits { dead_letter_bytes: 1 << 20, ..Limits::default() }, "", WRITE);
    let (honest, first, nobody) = (world.join(A, A), world.join(A, A), key_at(D, 500));
    world.call(first, "write", &[number(nobody), number(18), number(60_000)]).unwrap();
    for _ in 0..5 {
        let guest = world.join(A, A);
        for _ in 0..300 {
            begin(&mut world, A, guest, "write", &[number(nobody), number(1), number(200)]).unwrap();
        }
        world.settle();
    }
    for _ in 0..10 {
        world.call(honest, "write", &[number(honest), number(1), number(200)]).unwrap();
        world.wait(2);
    }
}

/// Zone `A` has no room to set more messages aside. A player in `B` has sent the digits 1, 2 and 3 to the listener in `A`,
/// who is returned. The first has run, the second is set aside, and the third is in the queue between the zones.
fn world_without_room_aside() -> (World, u64) {
    let (mut world, listener) = crowded_world();
    // The zone of these guests never hears that the other is crowded.
    for guest in [(); 25].map(|()| world.join(D, D)) {
        _ = begin(&mut world, D, guest, "write", &[number(listener), number(60), number(60_000)]);
        world.carry(D, A);
        world.commit(A);
        world.carry_ack(A, D);
    }
    dial_last_digit(&mut world, listener);
    (world, listener)
}

fn dial_last_digit(world: &mut World, listener: u64) {
    begin(world, B, key_at(B, 0), "dial", &[number(listener), number(3)]).unwrap();
}

/// The same before the third digit, while only the zone's usual room is full. A handler has sent what fills it.
fn crowded_world() -> (World, u64) {
    let more = format!(
        "{WRITE} export const digit = handler({{ n: t.u8() }}, (ctx, {{ n }}) => add(ctx, 9 * ctx.get(player, ctx.key).count + n));
         export const swell = handler({{}}, (ctx) => {{
           for (let n = 0; n < 59; n++) ctx.send(player, ctx.key, nothing, {{ text: 'x'.repeat(60000) }});
         }});
         export const sow = call(player, {{}}, (ctx) => ctx.send(player, ctx.key, swell));
         export const dial = call(player, {{ to: t.key(), n: t.u8() }}, (ctx, {{ to, n }}) => ctx.send(player, to, digit, {{ n }}));"
    );
    let mut world = world(Limits { queue_bytes: 1 << 20, ..Limits::default() }, "", &more);
    let (dialler, listener) = (world.join(B, B), world.join(A, A));
    let guests = [(); 20].map(|()| world.join(A, A));
    world.zone(A).writer.set_log_share(1);
    (1..=2).for_each(|n| _ = world.call(dialler, "dial", &[number(listener), number(n)]).unwrap());
    for guest in guests {
        world.call(guest, "sow", &[]).unwrap();
    }
    (world, listener)
}

/// Bug access-504.
#[test]
fn a_callers_messages_keep_their_order_when_there_is_no_room_to_set_more_aside() {
    let (mut world, listener) = world_without_room_aside();
    world.carry(B, A);
    world.zone(A).writer.set_log_share(usize::MAX);
    world.wait(1);
    assert_eq!(count(&world, listener), 123);
}

#[test]
fn a_callers_messages_keep_their_order_through_a_failover_without_room_to_set_more_aside() {
    let (mut world, listener) = world_without_room_aside();
    world.carry(B, A);
    world.commit(A);
    world.fail_over(A);
    world.carry(B, A);
    world.zone(A).writer.set_log_share(usize::MAX);
    world.wait(1);
    assert_eq!(count(&world, listener), 123);
}

/// Bug promises-506, which is open: release 0.2 kept this order, and so let one caller hold up all the others (access-4).
#[test]
#[should_panic(expected = "the later message came first")]
fn a_throttled_functions_messages_keep_their_order_among_callers() {
    let more = "export const digit = handler({ n: t.u8() }, (ctx, { n }) => add(ctx, 9 * ctx.get(player, ctx.key).count + n));
        export const dial = call(player, { to: t.key(), n: t.u8() }, (ctx, { to, n }) => ctx.send(player, to, digit, { n }));";
    let mut world = world(Limits::default(), "", more);
    let (first, second, listener) = (world.join(B, B), world.join(B, B), world.join(A, A));
    let is_throttled = Rc::new(Cell::new(true));
    let logic = std::mem::replace(&mut world.logic, Box::new(crate::game::Game));
    world.logic = Box::new(Throttled(logic, is_throttled.clone()));
    for (caller, n) in [(first, 1), (first, 2), (second, 3)] {
        begin(&mut world, B, caller, "dial", &[number(listener), number(n)]).unwrap();
    }
    world.carry(B, A);
    is_throttled.set(false);
    world.wait(1);
    assert!(count(&world, listener) > 100, "a message is missing");
    assert_eq!(count(&world, listener), 123, "the later message came first");
}

/// Bug calls-2581: a message to the second timer's row set that timer aside before the first.
#[test]
fn a_message_does_not_change_the_order_of_one_payers_throttled_timers() {
    let more = "export const digit = handler({ n: t.u8(), to: t.key() }, (ctx, { n, to }) => add(ctx, 9 * ctx.get(player, to).count + n, to));
        export const plan = call(player, { second: t.key() }, (ctx, { second }) => {
          ctx.setTimer(player, ctx.key, digit, 100, { n: 1, to: ctx.key });
          ctx.setTimer(player, second, digit, 200, { n: 2, to: ctx.key });
        });
        export const poke = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, nothing, {}));";
    for turns in 0..2 {
        let mut world = world(Limits::default(), "", more);
        let (first, second, sender) = (world.join(A, A), world.join(D, A), world.join(B, B));
        [B, A].into_iter().for_each(|zone| _ = world.call(second, "move", &[middle(zone)]).unwrap());
        world.call(first, "plan", &[number(second)]).unwrap();
        world.call(sender, "poke", &[number(second)]).unwrap();
        (0..turns).for_each(|_| world.tick(A));
        let is_throttled = Rc::new(Cell::new(true));
        let logic = std::mem::replace(&mut world.logic, Box::new(crate::game::Game));
        world.logic = Box::new(ThrottledDigits(logic, is_throttled.clone()));
        world.wall = world.wall + Duration::from_secs(1);
        begin(&mut world, B, sender, "poke", &[number(second)]).unwrap();
        world.carry(B, D);
        world.carry(D, A);
        world.carry(B, A);
        is_throttled.set(false);
        world.wait(1);
        assert_eq!(count(&world, first), 12);
    }
}

/// A game whose handler `digit` has to wait for as long as the flag is set.
struct ThrottledDigits(Box<dyn Logic>, Rc<Cell<bool>>);

impl Logic for ThrottledDigits {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.0.run(entry, args, host)
    }

    fn must_wait(&self, entry: Entry) -> bool {
        self.1.get() && matches!(entry, Entry::Handler("digit"))
    }
}

/// A game whose handlers have to wait for as long as the flag is set.
struct Throttled(Box<dyn Logic>, Rc<Cell<bool>>);

impl Logic for Throttled {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.0.run(entry, args, host)
    }

    fn must_wait(&self, entry: Entry) -> bool {
        self.1.get() && matches!(entry, Entry::Handler(_))
    }
}

/// The row messages come back to their sender in `A`, which is full after the first round and passes them on to `B`.
#[test]
fn a_dead_letter_that_is_passed_on_is_kept_once_wherever_a_failover_falls() {
    for steps in 0..=12 {
        let mut world = world(Limits { dead_letter_bytes: 1, ..Limits::default() }, "", WRITE);
        let (first, guest, nobody) = (world.join(A, A), world.join(A, B), key_at(D, 500));
        world.call(first, "write", &[number(nobody), number(1), number(10)]).unwrap();
        begin(&mut world, B, guest, "write", &[number(nobody), number(3), number(10)]).unwrap();
        begin(&mut world, B, guest, "move", &[middle(A)]).unwrap();
        for (from, to) in [(B, A), (A, B), (B, D), (D, B), (D, A)].into_iter().cycle().take(steps) {
            world.commit(from);
            world.carry(from, to);
        }
        world.commit(B);
        world.fail_over(A);
        world.fail_over(B);
        world.settle();
        assert_eq!(dead_letters(&world), 4, "after {steps} steps");
    }
}

/// Bug access-852.
#[test]
fn callers_who_crowd_a_zone_with_messages_get_no_other_callers_large_call_refused() {
    let (mut world, _) = world_without_room_aside();
    let honest = key_at(D, 70);
    begin(&mut world, D, honest, "join", &[middle(D)]).unwrap();
    world.tick(A);
    let quota_violations = Arc::new(world.zone(A).writer.quota_violations().into_iter().collect());
    world.zones.iter_mut().for_each(|zone| zone.writer.set_quota_violations(&quota_violations));
    begin(&mut world, D, honest, "write", &[number(honest), number(3), number(60_000)]).unwrap();
}

/// Bug access-505. The guests call in the zone that fills, or in another, and send at once or in many calls.
#[test]
fn calls_that_send_much_do_not_fill_the_room_for_messages_that_are_set_aside() {
    for (zone, calls) in [(A, 1), (D, 1), (D, 30), (B, 1), (B, 30)] {
        let mut world = world(Limits { queue_bytes: 1 << 20, ..Limits::default() }, "", WRITE);
        let (writer, listener) = (world.join(B, B), world.join(A, A));
        let guests = [(); 40].map(|()| world.join(zone, zone));
        world.zone(A).writer.set_log_share(1);
        world.call(writer, "write", &[number(listener), number(2), number(10)]).unwrap();
        for guest in guests {
            for _ in 0..calls {
                _ = begin(
                    &mut world,
                    zone,
                    guest,
                    "write",
                    &[number(listener), number(60 / calls), number(60_000)],
                );
                if zone != A {
                    world.carry(zone, A);
                    world.commit(A);
                    world.carry_ack(A, zone);
                }
            }
            world.tick(A);
            // The nodes pass these on, but only after a while.
            let quota_violations = Arc::new(world.zone(A).writer.quota_violations().into_iter().collect());
            world.zones.iter_mut().for_each(|zone| zone.writer.set_quota_violations(&quota_violations));
        }
        begin(&mut world, B, writer, "write", &[number(listener), number(1), number(60_000)])
            .expect("a bystander is refused");
        let honest = key_at(B, 70);
        begin(&mut world, B, honest, "join", &[middle(A)]).unwrap();
        world.carry(B, A);
        world.commit(A);
        assert_eq!(world.holder(player(honest)), Some(A), "the border is closed");
    }
}

/// The same, where a handler sends the messages.
#[test]
fn callers_who_fill_the_room_for_messages_that_are_set_aside_close_no_border() {
    let (mut world, listener) = crowded_world();
    for guest in [(); 30].map(|()| world.join(A, A)) {
        world.call(guest, "sow", &[]).unwrap();
    }
    dial_last_digit(&mut world, listener);
    assert_that_the_border_is_open(world);
}

/// What is open of access-505. It takes a thousand guests, unless their zone has yet to hear of the crowd, as here.
#[test]
#[should_panic(expected = "the border is closed")]
fn nor_do_callers_who_fill_the_reserve_too() {
    assert_that_the_border_is_open(world_without_room_aside().0);
}

fn assert_that_the_border_is_open(mut world: World) {
    let honest = key_at(B, 70);
    begin(&mut world, B, honest, "join", &[middle(A)]).unwrap();
    world.carry(B, A);
    world.commit(A);
    assert_eq!(world.holder(player(honest)), Some(A), "the border is closed");
}
