//! Replies, returned messages, single timers and disconnect hooks wait if they throw, and an outage makes none of them throw.

use crate::completing::{HEAD, begin, begin_each_kind, count, dead_letters, number, troubles, world};
use crate::game::player;
use crate::world::{SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Outcome, Presence};
use zonedb_model::{GatewayId, SessionId, ShardId, Value};
use zonedb_shard::Limits;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];
const C: ShardId = SHARDS[2];

const THROWS: &str = "add(ctx, 100); throw new Error('oops');";

fn mend(world: &mut World, more: &str) {
    world.replace_game(&format!("{HEAD} function complete(ctx) {{ add(ctx, 1); }} {more}"));
    world.wait(1);
}

#[test]
fn each_kind_of_step_that_throws_waits_through_failovers_moves_and_restores_and_runs_once_after_a_publish() {
    for body in [THROWS, "add(ctx, 0.5);", "ctx.update(player, 999999, { count: 1 });", "null.count;"] {
        let mut world = world(Limits::default(), body, "");
        let (key, other) = (world.join(A, A), world.join(B, B));
        begin_each_kind(&mut world, A, key, other);
        world.wait(100);
        let listed = troubles(&mut world);
        assert!(
            ["`swap`", "2 runs wait", "`parcel`", "`ring`"].iter().all(|it| listed.contains(it)),
            "{listed}"
        );
        world.fail_over(A);
        world.wait(1);
        assert!(troubles(&mut world).contains("`ring`"));
        world.call(key, "move", &[middle(C)]).unwrap();
        world.wait(2);
        assert_eq!((troubles(&mut world), world.zone(C).writer.tick_troubles().len()), (String::new(), 3));
        world.restore();
        world.wait(300);
        assert_eq!((count(&world, key), dead_letters(&world)), (0, 0), "{body}");
        mend(&mut world, "");
        assert_eq!(count(&world, key), 4);
        world.wait(300);
        assert_eq!((count(&world, key), world.zone(C).writer.tick_troubles().len()), (4, 0));
    }
}

#[test]
fn a_game_of_an_earlier_release_has_the_same_rule() {
    let mut world =
        World::upgraded(Limits::default(), &format!("{HEAD} function complete(ctx) {{ {THROWS} }}"));
    let (key, other) = (world.join(A, A), world.join(B, B));
    begin_each_kind(&mut world, A, key, other);
    world.wait(2);
    mend(&mut world, "");
    assert_eq!((count(&world, key), dead_letters(&world)), (4, 0));
}

#[test]
fn a_rejection_ends_each_kind_of_step() {
    let mut world = world(Limits::default(), "ctx.reject('no');", "");
    let (key, other) = (world.join(A, A), world.join(B, B));
    begin_each_kind(&mut world, A, key, other);
    world.wait(2);
    assert_eq!((troubles(&mut world), dead_letters(&world)), (String::new(), 3));
    mend(&mut world, "");
    assert_eq!(count(&world, key), 0);
}

#[test]
fn a_reply_that_both_asks_and_returns_a_value_waits() {
    let more = |body: &str| {
        format!(
            "export const pay = request({{}}, () => {{}}).replied((ctx) => {{ add(ctx, 1); {body} }});
            export const buy = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => ctx.ask(player, to, pay));"
        )
    };
    let mut world = world(Limits::default(), "", &more("ctx.ask(player, ctx.key, swap); return 1;"));
    let (key, other) = (world.join(A, A), world.join(B, B));
    begin(&mut world, A, key, "buy", &[number(other)]).unwrap();
    world.wait(1);
    mend(&mut world, &more(""));
    assert_eq!((count(&world, key), dead_letters(&world)), (1, 0));
}

const CROWD: &str = "export const bomb = handler({}, (ctx) => { ctx.log('tried'); throw new Error('oops'); });
    export const plant = call(player, {}, (ctx) => {
      for (let n = 0; n < 500; n++) ctx.setTimer(player, ctx.insert(player, { at: ctx.zone.centre }), bomb, 0);
    });";

#[test]
fn a_crowd_of_timers_that_throw_logs_nothing_is_tried_once_a_second_and_holds_up_no_other_function() {
    let mut world = world(
        Limits::default(),
        "if (!ctx.get(player, ctx.key).count) null.count; add(ctx, 1);",
        &format!("{CROWD} export const cure = call(player, {{}}, (ctx) => add(ctx, 1));"),
    );
    let key = world.join(A, A);
    world.call(key, "plant", &[]).unwrap();
    world.wait(10);
    world.call(key, "arm", &[]).unwrap();
    world.wait(2);
    world.call(key, "cure", &[]).unwrap();
    assert!(troubles(&mut world).contains("500 runs wait"));
    world.zone(A).writer.take_lines();
    let (position, mut tries) = (world.zone(A).writer.position(), 0);
    for _ in 0..400 {
        world.wall = world.wall + Duration::from_millis(100);
        world.tick(A);
        tries += world.zone(A).writer.take_lines().iter().filter(|line| *line == "tried").count();
    }
    world.commit(A);
    assert!((15..=25).contains(&tries), "{tries} tries");
    assert_eq!((count(&world, key), world.zone(A).writer.position()), (2, position.next()));
}

#[test]
fn a_timer_that_waits_holds_up_no_other_timer_of_its_row_and_ends_with_that_row() {
    let more = "export const chime = handler({}, (ctx) => add(ctx, 1));
        export const wind = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, chime, 2000));";
    let mut world = world(Limits::default(), THROWS, more);
    let key = world.join(A, A);
    ["arm", "wind"].into_iter().for_each(|name| _ = world.call(key, name, &[]).unwrap());
    world.wait(3);
    assert!(count(&world, key) == 1 && troubles(&mut world).contains("oops"));
    world.call(key, "quit", &[]).unwrap();
    assert_eq!((world.find(player(key)), troubles(&mut world)), (None, String::new()));
}

#[test]
fn a_chain_of_timers_catches_up_after_an_outage() {
    let more = "export const harvest = handler({ due: t.float() }, (ctx, { due }) => {
          add(ctx, 1);
          ctx.setTimer(player, ctx.key, harvest, due + 2000 - ctx.now, { due: due + 2000 });
        });
        export const sow = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, harvest, 2000, { due: ctx.now + 2000 }));";
    let mut world = world(Limits::default(), "", more);
    let key = world.join(A, A);
    world.call(key, "sow", &[]).unwrap();
    world.wall = world.wall + Duration::from_secs(10);
    world.fail_over(A);
    world.wait(11);
    assert_eq!((count(&world, key), troubles(&mut world)), (10, String::new()));
}

#[test]
fn only_a_single_timer_may_be_set_for_the_past_and_none_for_no_time_at_all() {
    for (timer, is_set) in [
        ("setTimer(player, ctx.key, ring, -1e300)", true),
        ("setTimer(player, ctx.key, ring, -Infinity)", true),
        ("setTimer(player, ctx.key, ring, NaN)", false),
        ("setTimer(player, ctx.key, ring, Infinity)", false),
        ("setInterval(player, ctx.key, ring, -1)", false),
    ] {
        let more = format!("export const set = call(player, {{}}, (ctx) => ctx.{timer});");
        let mut world = world(Limits::default(), "add(ctx, 1);", &more);
        let key = world.join(A, A);
        assert_eq!(world.call(key, "set", &[]).is_ok(), is_set, "{timer}");
        world.wait(1);
        assert_eq!(count(&world, key), i64::from(is_set));
    }
}

const HOOKS: &str =
    "export const hello = onConnect(player, (ctx) => { if (ctx.get(player, ctx.key)) add(ctx, 10); });
    export const bye = onDisconnect(player, complete);";

fn world_with_hooks(body: &str) -> World {
    let mut world = world(Limits::default(), body, HOOKS);
    world.gateways = vec![GatewayId(1)];
    world
}

/// A player connects and leaves.
fn visit(world: &mut World, key: u64, session: u64) {
    let (row, session, gateway) = (player(key), SessionId(session), GatewayId(1));
    for online in [true, false] {
        let news = Presence { row, session, connection: 1, gateway, online, ..Presence::default() };
        world.pursue(row, Ask::Presence(news));
    }
}

#[test]
fn a_disconnect_hook_that_throws_waits_through_failovers_and_moves_and_runs_once_after_a_publish() {
    let mut world = world_with_hooks(THROWS);
    let key = world.join(A, A);
    visit(&mut world, key, 1);
    world.wait(100);
    assert!(troubles(&mut world).contains("`onDisconnect`"));
    world.fail_over(A);
    world.call(key, "move", &[middle(B)]).unwrap();
    world.wait(100);
    assert_eq!(count(&world, key), 10);
    mend(&mut world, HOOKS);
    assert_eq!(count(&world, key), 11);
    world.wait(300);
    assert_eq!(count(&world, key), 11);
}

#[test]
fn a_disconnect_hook_that_always_throws_keeps_nobody_out_and_fills_no_memory() {
    let mut world = world_with_hooks(THROWS);
    let key = world.join(A, A);
    let mut sizes = Vec::new();
    for session in 1..40 {
        visit(&mut world, key, session);
        visit(&mut world, key_at(A, session as usize + 1), 1);
        world.wait(15);
        assert!(troubles(&mut world).contains("1 run waits"), "{}", troubles(&mut world));
        sizes.push(world.zone(A).writer.image().encode().len());
    }
    assert!(sizes[38] < sizes[0] + 20, "{sizes:?}");
    mend(&mut world, HOOKS);
    assert_eq!(count(&world, key), 11, "the hooks alternate");
}

#[test]
fn a_rejection_or_the_deletion_of_its_row_ends_a_disconnect_hook() {
    for (body, quits) in [("ctx.reject('no');", false), (THROWS, true)] {
        let mut world = world_with_hooks(body);
        let key = world.join(A, A);
        visit(&mut world, key, 1);
        world.wait(15);
        if quits {
            world.call(key, "quit", &[]).unwrap();
            world.wait(60);
        }
        let wall = world.wall;
        assert_eq!((troubles(&mut world), world.zone(A).writer.next_deadline(wall)), (String::new(), None));
    }
}

/// Bug k-hook-throws.
#[test]
#[should_panic(expected = "the hook has counted as run")]
fn a_connect_hook_that_throws_runs_after_the_fix_for_a_player_who_is_still_there() {
    let hook = "export const hello = onConnect(player, complete);";
    let mut world = world(Limits::default(), THROWS, hook);
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    let news = Presence { row, session, connection: 1, gateway, online: true, ..Presence::default() };
    world.pursue(row, Ask::Presence(news));
    mend(&mut world, hook);
    world.wait(300);
    assert_eq!(count(&world, key), 1, "the hook has counted as run");
}

/// Bug wicket-1. A hook that throws for each newcomer must not cost them `onDisconnect`, nor run in the midst of their play.
#[test]
fn a_connect_hook_that_throws_for_a_newcomer_never_runs_late_and_is_followed_by_the_disconnect_hook() {
    let hooks = "export const hello = onConnect(player, (ctx) => add(ctx, 1 + ctx.get(player, ctx.key).count));
        export const enter = call(player, {}, (ctx) => { ctx.insert(player, { id: ctx.key, at: ctx.zone.centre }); });
        export const bye = onDisconnect(player, (ctx) => add(ctx, 10));";
    for seconds in [0, 40] {
        let mut world = world(Limits::default(), "", hooks);
        world.gateways = vec![GatewayId(1)];
        let key = key_at(A, 0);
        let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
        let news = Presence { row, session, connection: 1, gateway, online: true, ..Presence::default() };
        world.pursue(row, Ask::Presence(news.clone()));
        world.call(key, "enter", &[]).unwrap();
        if seconds > 0 {
            world.wait(seconds);
            world.pursue(row, Ask::Presence(news.clone().recheck()));
        }
        world.pursue(row, Ask::Presence(Presence { online: false, ..news }));
        world.wait(15);
        assert_eq!(count(&world, key), 10, "after a visit of {seconds} s");
    }
}

/// When the player's gateway is to recheck it.
fn pause_after(world: &mut World, news: Presence) -> Value {
    match world.pursue(news.row, Ask::Presence(news)) {
        Answer::Done { outcome: Outcome::Committed(value), .. } => value,
        other => panic!("{other:?}"),
    }
}

/// Bug k-ban.
#[test]
fn a_recheck_takes_a_transaction_only_to_refuse() {
    let door = "import { onAdmit } from 'zonedb';
        export const door = onAdmit(player, (ctx) => { ctx.log('asked'); if (ctx.get(player, ctx.key).count) ctx.reject('banned'); });
        export const ban = call(player, {}, (ctx) => add(ctx, 1));";
    let mut world = world(Limits::default(), "", door);
    let key = world.join(A, A);
    let news = Presence { row: player(key), online: true, ..Presence::default() }.recheck();
    let position = world.zone(A).writer.position();
    assert!(matches!(pause_after(&mut world, news.clone()), Value::Float(2.5..)));
    assert_eq!((world.zone(A).writer.position(), world.zone(A).writer.take_lines().len()), (position, 0));
    world.call(key, "ban", &[]).unwrap();
    let answer = world.pursue(news.row, Ask::Presence(news));
    let outcome = Outcome::Rejected("banned".into());
    assert_eq!(answer, Answer::Done { shard: A, position: position.next().next(), outcome });
}

/// The way that `docs/guides/access.md` gives.
#[test]
fn a_hook_that_accepts_whoever_is_online_turns_away_only_newcomers() {
    let hooks = "import { onAdmit } from 'zonedb';
        const isClosed = (ctx) => ctx.get(player, ctx.key).count >= 10;
        const isOnline = (ctx) => ctx.get(player, ctx.key).count % 10 == 1;
        export const door = onAdmit(player, (ctx) => { if (isClosed(ctx) && !isOnline(ctx)) ctx.reject('closed'); });
        export const hello = onConnect(player, (ctx) => add(ctx, 1));
        export const bye = onDisconnect(player, (ctx) => add(ctx, -1));
        export const close = call(player, {}, (ctx) => add(ctx, 10));";
    let mut world = world(Limits::default(), "", hooks);
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    let news = Presence { row, session, connection: 1, gateway, online: true, ..Presence::default() };
    let news = Presence { needs_admission: true, ..news };
    pause_after(&mut world, news.clone());
    world.call(key, "close", &[]).unwrap();
    pause_after(&mut world, news.clone().recheck());
    world.pursue(row, Ask::Presence(Presence { online: false, needs_admission: false, ..news.clone() }));
    world.wait(15);
    let answer = world.pursue(row, Ask::Presence(Presence { session: SessionId(2), ..news }));
    assert!(matches!(answer, Answer::Done { outcome: Outcome::Rejected(_), .. }), "{answer:?}");
}

/// Bug trails-10.
#[test]
fn messages_go_round_a_stopped_home_however_many_replies_wait_in_their_zone() {
    let more = r#"export const note = handler({}, (ctx) => add(ctx, 1));
export const write = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, note));"#;
    let mut world = world(Limits { queue_bytes: 10_000, ..Limits::default() }, THROWS, more);
    let (key, other) = (world.join(A, A), world.join(B, B));
    let (writer, reader) = (world.join(A, A), world.join(C, B));
    for _ in 0..200 {
        begin_each_kind(&mut world, A, key, other);
        world.settle();
    }
    assert!(troubles(&mut world).contains("400 runs wait"));
    world.zone(A).writer.set_stopped([C].into());
    begin(&mut world, A, writer, "write", &[number(reader)]).unwrap();
    assert_eq!(world.zone(A).writer.take_wanted_rows(), [player(reader)], "it waits for the home");
    world.zone(A).writer.on_rows_found(&[(player(reader), B)]);
    world.settle();
    assert_eq!(count(&world, reader), 1);
}
