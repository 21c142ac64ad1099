//! Leases on rows that move, under wrong clocks, and in games that admit and kick.

use crate::game::{MARKS, int, player};
use crate::world::{SHARDS, World, key_at, middle};
use std::time::Duration;
use zonedb_format::log::Receipt;
use zonedb_format::map::GATEWAY_TIMEOUT;
use zonedb_format::request::{Answer, Ask, Awaited, Call, Chase, Decline, Outcome, Presence, Request};
use zonedb_model::logic::{Entry, Host, Logic, RunError};
use zonedb_model::{Cells, GatewayId, Seq, SessionId, ShardId, Stamp, Value};

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

/// Returns whether the shard took the news.
pub fn tell(world: &mut World, key: u64, session: u64, gateway: u64, online: bool) -> bool {
    let (row, session, gateway) = (player(key), SessionId(session), GatewayId(gateway));
    let news =
        Presence { row, session, connection: 1, gateway, online, game_version: 1, ..Presence::default() };
    let shard = world.holder(row).unwrap();
    world.ask(shard, Ask::Presence(news)).is_ok()
}

/// How often `onConnect` and `onDisconnect` have run.
fn hooks(world: &World, key: u64) -> (i64, i64) {
    let marks = int(&world.find(player(key)).unwrap().1, MARKS);
    (marks % 100, marks / 100)
}

#[test]
fn a_dead_gateway_s_lease_ends_on_time_however_often_its_row_moves() {
    for stay in [50, 250, 500, 2500].map(Duration::from_millis) {
        let mut world = World::default();
        world.gateways = vec![GatewayId(1), GatewayId(2)];
        for zone in [A, B] {
            let bystander = world.join(zone, zone);
            tell(&mut world, bystander, 1, 2, true);
        }
        let key = world.join(A, A);
        tell(&mut world, key, 1, 1, true);
        world.gateways.remove(0);
        let (died, mut zones) = (world.wall, [B, A].into_iter().cycle());
        while world.wall - died < GATEWAY_TIMEOUT + Duration::from_secs(5) {
            assert!(world.wall - died >= GATEWAY_TIMEOUT || hooks(&world, key) == (1, 0));
            world.call(key, "move", &[middle(zones.next().unwrap())]).unwrap();
            world.wall = world.wall + stay;
            world.settle();
        }
        assert_eq!(hooks(&world, key), (1, 1), "it stayed {stay:?} in each zone");
    }
}

#[test]
fn a_full_row_that_moves_just_after_turning_a_session_away_stays_online() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    let key = world.join(A, A);
    assert!((1..=16).all(|session| tell(&mut world, key, session, 1, true)));
    assert!(!tell(&mut world, key, 17, 2, true));
    world.call(key, "move", &[middle(B)]).unwrap();
    world.gateways.remove(0);
    world.wait(60);
    assert!(tell(&mut world, key, 17, 2, true));
    world.wait(10);
    assert_eq!(hooks(&world, key), (1, 0));
    tell(&mut world, key, 17, 2, false);
    world.wait(3);
    assert_eq!(hooks(&world, key), (1, 1));
}

#[test]
fn a_lease_opens_again_if_its_gateway_was_only_late_to_come_on_the_map() {
    let mut world = World::default();
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    world.wait(2);
    world.call(key, "move", &[middle(B)]).unwrap();
    world.gateways.push(GatewayId(1));
    world.wait(30);
    assert_eq!(hooks(&world, key), (1, 0));
}

/// A deposed writer could answer from its memory, but it cannot commit.
#[test]
fn confirming_an_open_lease_again_takes_a_transaction() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    let before = world.zone(A).writer.committed();
    assert!(tell(&mut world, key, 1, 1, true));
    assert_eq!((world.zone(A).writer.committed(), hooks(&world, key)), (before.next(), (1, 0)));
}

pub fn arrival(key: u64, session: u64, gateway: u64) -> Presence {
    let (row, session, gateway) = (player(key), SessionId(session), GatewayId(gateway));
    Presence { row, session, connection: 1, gateway, online: true, game_version: 1, ..Presence::default() }
}

#[test]
fn a_session_s_connection_to_one_gateway_does_not_end_its_lease_at_another() {
    for numbers in [[1, 9], [9, 1], [1, 1]] {
        let mut world = World::default();
        world.gateways = vec![GatewayId(1), GatewayId(2)];
        let key = world.join(A, A);
        let stays = Presence { connection: numbers[0], ..arrival(key, 1, 1) };
        let goes = Presence { connection: numbers[1], ..arrival(key, 1, 2) };
        for news in [stays, goes.clone(), Presence { online: false, ..goes }] {
            world.ask(A, Ask::Presence(news)).unwrap();
        }
        world.wait(30);
        assert_eq!(hooks(&world, key), (1, 0), "{numbers:?}");
    }
}

#[test]
fn a_clock_that_jumps_ahead_does_not_shorten_the_wait_for_a_silent_gateway() {
    for zone in [A, B] {
        let mut world = World::default();
        let key = world.join(A, A);
        tell(&mut world, key, 1, 1, true);
        world.wait(2);
        world.clock_error = Duration::from_secs(3600);
        world.wall = world.wall + world.clock_error;
        world.call(key, "move", &[middle(zone)]).unwrap();
        world.wait(12);
        assert_eq!(hooks(&world, key), (1, 0));
        world.wait(6);
        assert_eq!(hooks(&world, key), (1, 1));
    }
}

#[test]
fn a_new_writer_carries_on_counting_a_gateway_s_silence() {
    let mut world = World::default();
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    world.wait(14);
    world.fail_over(A);
    assert_eq!(hooks(&world, key), (1, 0));
    world.wait(7);
    assert_eq!(hooks(&world, key), (1, 1));
}

/// Otherwise the hook that is owed for its absence could undo the call.
#[test]
fn a_call_of_a_player_whose_leases_have_all_lapsed_opens_one_first() {
    let mut world = World::default();
    world.gateways = vec![GatewayId(1)];
    let key = world.join(A, A);
    tell(&mut world, key, 1, 1, true);
    tell(&mut world, key, 1, 1, false);
    let call = Call { arrival: Some(arrival(key, 2, 1).into()), ..world.new_call(key, "move", &[middle(A)]) };
    assert_eq!(world.ask(A, Ask::Call(call.clone())), Err(Decline::Early));
    world.send(&call);
    world.wait(5);
    assert_eq!(hooks(&world, key), (1, 0));
}

const GUARDED: &str = r#"
import { call, onAdmit, onConnect, onDisconnect, t, table } from "zonedb";
export const player = table({ id: t.key(), hooks: t.string() });
export const door = onAdmit(player, () => {});
export const start = call(player, {}, (ctx) => { ctx.insert(player, { id: ctx.key, hooks: "" }); });
export const hooks = call(player, {}, (ctx) => ctx.get(player, ctx.key).hooks);
export const kick = call(player, {}, (ctx) => ctx.kick("out"));
"#;
const HOOKS: &str = r#"
const note = (mark) => (ctx) => ctx.update(player, ctx.key, { hooks: ctx.get(player, ctx.key).hooks + mark });
export const came = onConnect(player, note("+"));
export const went = onDisconnect(player, note("-"));
"#;

/// A world with `onAdmit`, two gateways and one player.
fn guarded(more: &str) -> (World, u64) {
    let (mut world, key) = (World::running(&[GUARDED, more].concat()), key_at(A, 0));
    world.gateways = vec![GatewayId(1), GatewayId(2)];
    world.call(key, "start", &[]).unwrap();
    (world, key)
}

fn outcome_of(world: &mut World, news: Presence) -> Result<Outcome, Decline> {
    let Answer::Done { outcome, .. } = world.ask(A, Ask::Presence(news))? else { panic!("it is unknown") };
    Ok(outcome)
}

fn is_admitted(world: &mut World, news: Presence) -> bool {
    matches!(outcome_of(world, Presence { needs_admission: true, ..news }), Ok(Outcome::Committed(_)))
}

#[test]
fn a_game_that_had_only_on_admit_runs_its_first_on_connect_for_a_player_who_is_connected() {
    let (mut world, key) = guarded("");
    assert!(is_admitted(&mut world, arrival(key, 1, 1)));
    let again = Presence { game_version: 2, ..arrival(key, 1, 1) };
    assert_eq!(outcome_of(&mut world, again.clone()), Err(Decline::Early));
    world.replace_game(&[GUARDED, HOOKS].concat());
    outcome_of(&mut world, again).unwrap();
    tell(&mut world, key, 1, 1, false);
    world.wait(5);
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+-".into())));
}

/// Bug loom-6.
#[test]
fn the_hooks_wait_for_as_long_as_the_world_is_exported() {
    let (mut world, key) = guarded(HOOKS);
    let game =
        zonedb_script::compile(&zonedb_script::Sources::single(&[GUARDED, HOOKS].concat()), None).unwrap();
    let exported = zonedb_script::with_phase(&game, zonedb_model::Phase::Exported).unwrap();
    world.logic = zonedb_script::load(&exported).unwrap();
    let news = Presence { needs_admission: true, ..arrival(key, 1, 1) };
    assert_eq!(outcome_of(&mut world, news.clone()), Err(Decline::Early));
    world.logic = zonedb_script::load(&game).unwrap();
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("".into())));
    assert!(is_admitted(&mut world, news));
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+".into())));

    world.logic = zonedb_script::load(&exported).unwrap();
    let before = world.rows();
    tell(&mut world, key, 1, 1, false);
    world.wait(5);
    assert_eq!(world.rows(), before);
    world.logic = zonedb_script::load(&game).unwrap();
    world.wait(5);
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+-".into())));
}

/// Bug lease-4. The verdict may be a ban.
#[test]
fn a_renewal_beside_a_verdict_leaves_on_connect_to_that_verdict() {
    let (mut world, key) = guarded("");
    assert!(is_admitted(&mut world, arrival(key, 1, 1)));
    world.replace_game(&[GUARDED, HOOKS].concat());
    let again = Presence { game_version: 2, ..arrival(key, 1, 1) };
    outcome_of(&mut world, again.clone().beside_verdict()).unwrap();
    assert_ne!(world.call(key, "hooks", &[]), Ok(Value::Text("+".into())), "it ran before the verdict");
    assert!(is_admitted(&mut world, again));
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+".into())));
}

#[test]
fn sessions_that_find_a_row_full_are_admitted_and_keep_it_online_until_the_last_has_left() {
    let (mut world, key) = guarded(HOOKS);
    assert!((1..=40).all(|session| is_admitted(&mut world, arrival(key, session, 1))));
    assert!(is_admitted(&mut world, arrival(key, u64::MAX, 1)));
    (1..40).chain([u64::MAX]).for_each(|session| _ = tell(&mut world, key, session, 1, false));
    world.wait(30);
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+".into())));
    outcome_of(&mut world, Presence { online: false, is_last: true, ..arrival(key, 40, 1) }).unwrap();
    world.wait(5);
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text("+-".into())));
}

#[test]
fn no_kicked_session_resumes_for_ten_seconds_however_many_there_are_and_whatever_the_clock_does() {
    for sessions in [1, 20] {
        let (mut world, key) = guarded("");
        assert!((1..=sessions).all(|session| is_admitted(&mut world, arrival(key, session, 1))));
        world.call(key, "kick", &[]).unwrap();
        world.wait(1);
        world.clock_error = Duration::from_secs(3600);
        world.wall = world.wall + world.clock_error;
        world.wait(8);
        assert!(!is_admitted(&mut world, arrival(key, sessions, 2)));
        world.wait(3);
        assert!(is_admitted(&mut world, arrival(key, sessions, 2)));
    }
}

/// The bug history-1.
#[test]
fn a_kick_of_more_sessions_than_a_row_records_turns_away_no_first_connection() {
    use zonedb_format::connection_numbers::MOVE_BITS;
    let (mut world, key) = guarded("");
    assert!((1..=20).all(|session| is_admitted(&mut world, arrival(key, session, 1))));
    world.call(key, "kick", &[]).unwrap();
    let (first, moved, second) = (1 << MOVE_BITS | 1, 1 << MOVE_BITS | 2, 2 << MOVE_BITS | 1);
    for (session, number, expected) in
        [(1, first, false), (20, moved, false), (20, second, false), (21, first, true)]
    {
        assert_eq!(is_admitted(&mut world, Presence { number, ..arrival(key, session, 2) }), expected);
    }
}

/// The bug history-1. The attempts that are turned away keep the row's last lease.
#[test]
fn a_kick_turns_nobody_away_for_the_sake_of_sessions_that_have_long_gone() {
    let (mut world, key) = guarded("");
    assert!((1..=20).all(|session| is_admitted(&mut world, arrival(key, session, 1))));
    assert!(!is_admitted(&mut world, Presence { game_version: 2, ..arrival(key, 99, 1) }));
    (1..20).for_each(|session| _ = tell(&mut world, key, session, 1, false));
    world.wait(5);
    outcome_of(&mut world, Presence { online: false, is_last: true, ..arrival(key, 20, 1) }).unwrap();
    world.wait(5);
    world.call(key, "kick", &[]).unwrap();
    assert!(is_admitted(&mut world, arrival(key, 21, 1)));
}

/// The bug edges-542: each repeat took a transaction.
#[test]
fn a_kick_that_a_dead_gateway_lacks_is_repeated_every_second_while_the_log_rests() {
    let (mut world, key) = guarded("");
    assert!(is_admitted(&mut world, arrival(key, 1, 1)));
    world.gateways_ignore_kicks = true;
    world.call(key, "kick", &[]).unwrap();
    world.wait(10);
    world.zone(A).writer.take_repeated_kicks();
    let before = world.zone(A).writer.committed();
    world.wait(20);
    let writer = &mut world.zone(A).writer;
    assert_eq!((writer.committed(), writer.take_repeated_kicks().len()), (before, 20));
    world.gateways_ignore_kicks = false;
    world.wait(3);
    assert!(!is_admitted(&mut world, arrival(key, 1, 2)));
    world.wait(2);
    assert!(is_admitted(&mut world, arrival(key, 1, 2)));
}

/// A game whose `onDisconnect` is throttled.
struct ThrottledDisconnects(Box<dyn Logic>);

impl Logic for ThrottledDisconnects {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        self.0.run(entry, args, host)
    }

    fn must_wait(&self, entry: Entry) -> bool {
        matches!(entry, Entry::Disconnect)
    }
}

/// Bug proof-5. Players leave whose keys are on both sides of the kicked one's.
#[test]
fn a_kick_is_repeated_while_the_disconnect_hooks_of_others_are_throttled() {
    let (mut world, first) = guarded(HOOKS);
    let (kicked, last) = (key_at(A, 1), key_at(A, 2));
    [kicked, last].into_iter().for_each(|key| _ = world.call(key, "start", &[]).unwrap());
    assert!([first, kicked, last].into_iter().all(|key| is_admitted(&mut world, arrival(key, 1, 1))));
    [first, last].into_iter().for_each(|key| _ = tell(&mut world, key, 1, 1, false));
    world.gateways_ignore_kicks = true;
    world.call(kicked, "kick", &[]).unwrap();
    let logic = std::mem::replace(&mut world.logic, Box::new(crate::game::Game));
    world.logic = Box::new(ThrottledDisconnects(logic));
    world.wait(10);
    world.zone(A).writer.take_repeated_kicks();
    world.wait(5);
    assert_eq!(world.zone(A).writer.take_repeated_kicks().len(), 5);
    assert_eq!(world.call(first, "hooks", &[]), Ok(Value::Text("+".into())));
    world.replace_game(&[GUARDED, HOOKS].concat());
    world.wait(1);
    assert_eq!(world.call(first, "hooks", &[]), Ok(Value::Text("+-".into())));
}

/// Its gateway may not be one that the kick is sent to.
#[test]
fn a_connection_that_was_admitted_before_a_kick_is_not_confirmed_after_it() {
    let (mut world, key) = guarded("");
    world.call(key, "kick", &[]).unwrap();
    let mut confirm =
        |stamp| outcome_of(&mut world, Presence { admitted: Some(Stamp(stamp)), ..arrival(key, 1, 1) });
    assert_eq!(confirm(0), Ok(Outcome::Rejected("out".into())));
    assert_eq!(confirm(u64::MAX), Ok(Outcome::Committed(Value::Null)));
}

#[test]
fn an_exchange_that_on_connect_begins_has_the_player_as_its_caller() {
    let (mut world, key) = guarded(
        r#"import { request } from "zonedb";
        export const who = request({}, (ctx) => String(ctx.caller))
          .replied((ctx, _, hooks) => { ctx.update(player, ctx.key, { hooks }); });
        export const came = onConnect(player, (ctx) => ctx.ask(player, 999, who));"#,
    );
    tell(&mut world, key, 1, 1, true);
    world.wait(1);
    assert_eq!(world.call(key, "hooks", &[]), Ok(Value::Text(key.to_string())));
}

/// Bug calls-1980. A hook could leave any work behind, and `onDisconnect` runs before the row's timers.
#[test]
fn news_of_a_connection_that_has_waited_for_its_row_is_declined_if_the_game_has_hooks() {
    for source in ["", HOOKS] {
        let (mut world, key) = guarded(source);
        let news = arrival(key, 1, 1);
        let call = Call { arrival: Some(news.clone().into()), ..world.new_call(key, "hooks", &[]) };
        let receipt = Receipt { from: B, seq: Seq(0) };
        let awaiting = Some(Awaited { receipt, chase: Chase::HasWaited });
        let departure = Presence { online: false, ..news.clone() };
        for ask in [Ask::Call(call), Ask::Presence(news), Ask::Presence(departure)] {
            let held = world.request(&Request { ticket: 0, shard: A, awaiting, ask });
            assert_eq!(held.result == Err(Decline::NotArrived), source == HOOKS, "{:?}", held.result);
        }
    }
}
