//! Writers, senders and gateways that have different versions of the game, because a publish is on its way.

use crate::game::player;
use crate::world::{SHARDS, World, key_at, middle, point};
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome, Presence};
use zonedb_model::schema::{Extension, Game};
use zonedb_model::ticks::{Interval, Schedule};
use zonedb_model::{ColumnId, GatewayId, SessionId, ShardId, Value};
use zonedb_script::Sources;
use zonedb_shard::BorderReception;

const A: ShardId = SHARDS[0];
const B: ShardId = SHARDS[1];

const FIRST: &str = r#"import { call, claims, handler, onAdmit, t, table } from "zonedb";
export const hero = table({ id: t.key(), at: t.position(), mood: t.enum("calm").default("calm") }).visibleAcross(0.3);
export const account = table({ id: t.key() });
export const join = call(hero, { at: t.point() }, (ctx, { at }) => { ctx.insert(hero, { id: ctx.caller, at }); });
export const quit = call(hero, {}, (ctx) => ctx.delete(hero, ctx.caller));
export const respawn = call(hero, {}, (ctx) => {
  ctx.delete(hero, ctx.caller);
  ctx.insert(hero, { id: ctx.caller, at: { x: 0.5, y: 0.5 } });
});
export const poke = handler({}, (ctx) => ctx.log(ctx.get(hero, ctx.key).mood));
export const write = call(hero, { to: t.key() }, (ctx, { to }) => ctx.send(hero, to, poke));
"#;

/// Each source is compiled to follow the one before.
fn games<const N: usize>(sources: [&str; N]) -> [Game; N] {
    let mut previous = None;
    sources.map(|source| {
        let game = zonedb_script::compile(&Sources::single(source), previous.as_ref()).unwrap();
        previous.insert(game).clone()
    })
}

/// The second game has another variant, column and owned table, and its call `grow` uses them all.
fn growing() -> (World, [Game; 2]) {
    let second = FIRST.replace(
        r#""calm").default("calm")"#,
        r#""calm", "angry").default("calm"), rank: t.u8().default(0)"#,
    ) + r#"export const pet = table({ id: t.key(), at: t.owner(hero) });
        export const grow = call(hero, { at: t.point() }, (ctx, { at }) => {
          ctx.update(hero, ctx.caller, { at, mood: "angry", rank: 7 });
          ctx.insert(pet, { at: { owner: ctx.caller } });
        });"#;
    (World::running(FIRST), games([FIRST, &second]))
}

/// A player of A, whose row the second game has written. The next input is for a writer with the first.
fn grown() -> (World, [Game; 2], u64) {
    let (mut world, games) = growing();
    let key = world.join(A, A);
    world.switch_to(2, &games[1]);
    world.call(key, "grow", &[middle(A)]).unwrap();
    world.fail_over(A);
    world.switch_to(1, &games[0]);
    (world, games, key)
}

#[test]
fn an_older_game_deletes_no_row_whose_new_owned_rows_it_would_leave_behind() {
    let (mut world, games, key) = grown();
    let quit = world.new_call(key, "quit", &[]);
    assert_eq!(world.ask(A, Ask::Call(quit.clone())), Err(Decline::Early));
    world.switch_to(2, &games[1]);
    world.send(&quit);
    assert_eq!(world.rows(), []);
}

#[test]
fn an_older_game_does_not_insert_a_row_again_without_its_new_column() {
    let (mut world, games, key) = grown();
    let respawn = world.new_call(key, "respawn", &[]);
    assert_eq!(world.ask(A, Ask::Call(respawn.clone())), Err(Decline::Early));
    world.switch_to(2, &games[1]);
    world.send(&respawn);
    assert_eq!(world.find(player(key)).unwrap().1.get(ColumnId(2)), Some(Value::Int(0)));
}

#[test]
fn a_message_from_an_older_game_waits_for_the_game_that_its_shard_has_met() {
    let (mut world, games) = growing();
    let (key, sender) = (world.join(A, A), world.join(B, B));
    let write = world.new_call(sender, "write", &[Value::Int(key as i64)]);
    world.ask(B, Ask::Call(write)).unwrap();
    world.switch_to(2, &games[1]);
    let grow = world.new_call(key, "grow", &[middle(A)]);
    world.ask(A, Ask::Call(grow)).unwrap();
    world.switch_to(1, &games[0]);
    world.carry(B, A);
    world.switch_to(2, &games[1]);
    world.settle();
    assert_eq!(world.zone(A).writer.take_lines(), ["angry"]);
}

#[test]
fn a_neighbours_rows_are_not_seen_by_a_game_that_is_older_than_they_are() {
    let (mut world, games) = growing();
    let key = world.join(A, A);
    world.switch_to(2, &games[1]);
    let grow = world.new_call(key, "grow", &[point(900, 500)]);
    world.ask(A, Ask::Call(grow)).unwrap();
    let carry = |world: &mut World| {
        world.zone(A).writer.send_border_snapshot(B);
        let update = world.zone(A).writer.take_border_updates(true).remove(0);
        world.zone(B).writer.receive_border_update(update)
    };
    assert_eq!(carry(&mut world), BorderReception::Ignored);
    world.tick(B);
    assert_eq!(carry(&mut world), BorderReception::Taken);
}

#[test]
fn a_call_that_only_a_later_game_has_waits_for_it_and_others_do_not() {
    let (mut world, _) = growing();
    let key = world.join(A, A);
    let [grow, quit] = [("grow", &[middle(A)][..]), ("quit", &[])]
        .map(|(name, args)| Ask::Call(Call { game_version: 2, ..world.new_call(key, name, args) }));
    assert_eq!(world.ask(A, grow), Err(Decline::Early));
    assert!(world.ask(A, quit).is_ok());
}

fn arrival(key: u64, game_version: u64) -> Ask {
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    Ask::Presence(Presence {
        row,
        session,
        connection: 1,
        gateway,
        online: true,
        game_version,
        claims: None,
        needs_admission: true,
        ..Presence::default()
    })
}

#[test]
fn no_game_runs_with_the_claims_that_were_chosen_for_another() {
    let mut world = World::running(FIRST);
    let second =
        format!("{FIRST} export const used = claims('suspended'), door = onAdmit(hero, () => {{}});");
    let [_, second] = games([FIRST, &second]);
    let key = key_at(A, 0);
    let join = world.new_call(key, "join", &[middle(A)]);
    world.switch_to(2, &second);
    for game_version in [1, 3, 2] {
        let call = Ask::Call(Call { game_version, ..join.clone() });
        let declines = [arrival(key, game_version), call].map(|ask| world.ask(A, ask).err());
        assert_eq!(declines, [(); 2].map(|()| (game_version != 2).then_some(Decline::Early)));
    }
}

#[test]
fn nobody_is_admitted_at_a_table_that_the_hook_has_left() {
    let source =
        |table: &str| format!("{FIRST} export const door = onAdmit({table}, (ctx) => ctx.reject('banned'));");
    let (mut world, games) = (World::running(&source("hero")), games([&source("hero"), &source("account")]));
    let verdict = world.ask(A, arrival(key_at(A, 0), 1));
    assert!(matches!(verdict, Ok(Answer::Done { outcome: Outcome::Rejected(_), .. })), "{verdict:?}");
    world.switch_to(2, &games[1]);
    assert_eq!(world.ask(A, arrival(key_at(A, 0), 1)), Err(Decline::Early));
}

/// Publishes each of these after a call has set a repeating timer under the first. Returns what the last one logs.
fn timer_after<const N: usize>(versions: [(&str, &str); N]) -> Vec<String> {
    let sources = versions.map(|(params, exports)| {
        format!(
            "{FIRST} const [gold, harm] = [t.u8(), t.u8()];
            const it = handler({{ {params} }}, (ctx, {{ gold, harm, more: [more] }}) => ctx.log(gold, harm, more.gold, more.harm));
            export const arm = call(hero, {{}}, (ctx) =>
              ctx.setInterval(hero, ctx.key, it, 1000, {{ gold: 1, harm: 50, more: [{{ gold: 2, harm: 60 }}] }}));
            export {{ {exports} }};"
        )
    });
    let mut world = World::running(&sources[0]);
    let key = world.join(A, A);
    world.call(key, "arm", &[]).unwrap();
    for (mut game, version) in games(sources.each_ref().map(String::as_str)).into_iter().zip(1..) {
        // Without aliases, as below cluster version 4, the timer fires only if it has taken the new name.
        game.schema.set_function_history(Default::default());
        world.switch_to(version, &game);
        world.zone(A).writer.take_lines();
        world.wait(2);
    }
    world.zone(A).writer.take_lines()
}

const PARAMS: &str = "gold, harm, more: t.list(t.struct({ gold, harm }))";

#[test]
fn a_repeating_timer_keeps_its_arguments_under_its_handlers_new_name() {
    let reordered = "more: t.list(t.struct({ harm, gold })), harm, gold";
    let lines = timer_after([
        (PARAMS, "it as upkeep"),
        (reordered, "it as upkeep, it as poison"),
        (reordered, "it as poison"),
    ]);
    assert_eq!(lines, ["1 50 2 60"; 2]);
}

#[test]
fn a_repeating_timer_follows_its_handler_back_to_an_earlier_name() {
    let both = "it as regen, it as heal";
    let lines = timer_after(
        ["it as regen", both, "it as heal", both, both, "it as regen"].map(|names| (PARAMS, names)),
    );
    assert_eq!(lines, ["1 50 2 60"; 2]);
}

/// Earlier releases published such a game.
#[test]
fn a_game_whose_interval_and_reach_are_zero_stops_no_writer() {
    let source =
        FIRST.replace("{ call,", "{ call, everyZone,") + "export const beat = everyZone(5, () => {});";
    let (mut world, [game]) = (World::running(&source), games([&source]));
    world.switch_to(2, &game);
    for extension in &mut world.schema.extensions {
        match extension {
            Extension::Tick(tick) => tick.schedule = Schedule::EveryZone(Interval(0)),
            Extension::VisibleAcross(_, reach_mm) => *reach_mm = 0,
            _ => {}
        }
    }
    world.join(A, B);
    world.wait(1);
}

#[test]
fn a_row_that_is_inserted_again_as_it_reads_is_not_changed() {
    let source = FIRST.replace("id: ctx.caller, at });\n});", "...row });\n});");
    let source = source.replace("const { at } = ctx.get", "const row = ctx.get");
    let [first, second] =
        games([&source, &source.replace(", mood:", ", title: t.string().optional(), mood:")]);
    let mut world = World::running(&source);
    world.switch_to(1, &first);
    let key = world.join(A, A);
    world.switch_to(2, &second);
    let before = world.rows();
    world.call(key, "respawn", &[]).unwrap();
    assert_eq!(world.rows(), before);
}

/// Bug reed-8.
#[test]
fn a_call_that_only_its_gateways_game_takes_is_given_no_outcome() {
    let with = |call: &str| format!("{FIRST} {call}");
    let plain = with("export const grant = call(hero, { item: t.string() }, () => {});");
    for other in [
        with("export const grant = call(hero, { item: t.enum('sword') }, () => {});"),
        plain.replace("() => {});", "() => {}).requires('gm');"),
        with(""),
    ] {
        let games = games([&plain, &other, &plain]);
        let mut world = World::running(&plain);
        let key = world.join(A, A);
        let grant = world.new_call(key, "grant", &[Value::Text("sword".into())]);
        let from = |game_version| Ask::Call(Call { game_version, ..grant.clone() });
        world.switch_to(2, &games[1]);
        assert_eq!(
            [1, 3].map(|version| world.ask(A, from(version))),
            [Err(Decline::Early), Err(Decline::Early)]
        );
        world.switch_to(3, &games[2]);
        assert!(matches!(world.ask(A, from(3)), Ok(Answer::Done { outcome: Outcome::Committed(_), .. })));
    }
}
