//! Bug wicket-5: a newcomer's `onConnect` that has thrown runs after the mend, unless that could undo its play.

use crate::completing::{HEAD, count};
use crate::game::player;
use crate::world::{SHARDS, World, key_at};
use zonedb_format::request::{Ask, Decline, Presence};
use zonedb_model::{GatewayId, SessionId};
use zonedb_shard::Limits;

const THROWS: &str = "add(ctx, 1)";
const MENDED: &str =
    "if (!ctx.get(player, ctx.key)) ctx.insert(player, { id: ctx.key, at: ctx.zone.centre }); add(ctx, 1)";

fn game(hook: &str) -> String {
    format!(
        "{HEAD} export const hello = onConnect(player, (ctx) => {{ {hook}; }});
         export const bye = onDisconnect(player, (ctx) => add(ctx, 10));
         export const pet = table({{ id: t.key() }});
         export const adopt = call(player, {{}}, (ctx) => {{ ctx.insert(pet, {{ id: ctx.key }}); }});
         export const look = call(player, {{}}, () => {{}});
         export const double = call(player, {{}}, (ctx) => add(ctx, ctx.get(player, ctx.key).count));"
    )
}

/// A world that a newcomer has entered under this hook, with the newcomer's key and arrival.
fn entered(hook: &str) -> (World, u64, Presence) {
    let (mut world, key) = (World::running_within(Limits::default(), &game(hook)), key_at(SHARDS[0], 0));
    let (row, session, gateway) = (player(key), SessionId(1), GatewayId(1));
    world.gateways = vec![gateway];
    let news = Presence { row, session, connection: 1, gateway, online: true, ..Presence::default() };
    world.pursue(row, Ask::Presence(news.clone()));
    (world, key, news)
}

#[test]
fn the_mended_hook_runs_once_before_the_next_call_or_arrival() {
    for reloads in [false, true] {
        let (mut world, key, news) = entered(THROWS);
        world.call(key, "look", &[]).unwrap();
        world.call(key, "double", &[]).unwrap_err();
        world.replace_game(&game("null.count"));
        world.call(key, "look", &[]).unwrap();
        world.wait(40);
        world.replace_game(&game(MENDED));
        if reloads {
            world.pursue(news.row, Ask::Presence(news.clone()));
            assert_eq!(count(&world, key), 1);
        }
        let call = world.new_call(key, "double", &[]);
        if !reloads {
            assert_eq!(world.try_pursue(news.row, Ask::Call(call.clone())), Err(Decline::Early));
        }
        world.send(&call);
        world.replace_game(&game(&format!("{MENDED};")));
        world.pursue(news.row, Ask::Presence(news.clone()));
        world.call(key, "look", &[]).unwrap();
        assert_eq!(count(&world, key), 2);
        world.pursue(news.row, Ask::Presence(Presence { online: false, ..news }));
        world.wait(15);
        assert_eq!(count(&world, key), 12);
    }
}

#[test]
fn the_hook_never_runs_after_its_player_has_changed_anything_nor_after_a_rejection() {
    for (hook, call) in [(THROWS, "adopt"), ("ctx.reject('no')", "look")] {
        let (mut world, key, news) = entered(hook);
        world.call(key, call, &[]).unwrap();
        world.replace_game(&game(MENDED));
        world.pursue(news.row, Ask::Presence(news.clone()));
        world.call(key, "look", &[]).unwrap();
        assert!(world.find(news.row).is_none(), "{hook}");
    }
}

#[test]
fn a_hook_that_makes_no_row_for_its_player_never_runs_late() {
    let (mut world, key, _) = entered(THROWS);
    world.replace_game(&game("ctx.insert(pet, { id: ctx.key })"));
    world.call(key, "adopt", &[]).unwrap();
}

#[test]
#[should_panic(expected = "the new writer does not know of the hook")]
fn the_mended_hook_runs_after_a_change_of_writer() {
    let (mut world, key, news) = entered(THROWS);
    world.fail_over(SHARDS[0]);
    world.replace_game(&game(MENDED));
    world.call(key, "look", &[]).unwrap();
    assert!(world.find(news.row).is_some(), "the new writer does not know of the hook");
}
