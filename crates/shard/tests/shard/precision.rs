//! A declared precision rounds the positions that are stored.

use crate::world::{SHARDS, World, point};

/// The world's zones are one metre wide. Each call returns the position that it then reads.
const GAME: &str = r#"import { call, t, table } from "zonedb";
export const thing = table({ id: t.key(), at: t.position().precision(0.1), hp: t.u8().default(1) });
export const join = call(thing, { at: t.point() }, (ctx, { at }) => { ctx.insert(thing, { id: ctx.caller, at }); });
const change = (ctx, cells) => (ctx.update(thing, ctx.caller, cells), ctx.get(thing, ctx.caller).at);
export const move = call(thing, { at: t.point() }, change);
export const heal = call(thing, {}, (ctx) => change(ctx, { hp: ctx.get(thing, ctx.caller).hp + 1 }));
"#;

#[test]
fn a_position_is_rounded_to_the_nearest_multiple_also_over_a_border() {
    let mut world = World::running(GAME);
    let key = world.join(SHARDS[0], SHARDS[0]);
    for (given, stored) in
        [(149, 100), (150, 200), (0, 0), (949, 900), (950, 1000), (0, 0), (999, 1000), (1001, 1000)]
    {
        assert_eq!(world.call(key, "move", &[point(given, 351)]), Ok(point(stored, 400)));
        assert_eq!(world.call(key, "heal", &[]), Ok(point(stored, 400)));
    }
    assert!(world.call(key, "move", &[point(-1, 0)]).unwrap_err().contains("outside the world"));
}

#[test]
fn a_position_that_is_older_than_the_precision_stays_until_the_row_moves() {
    let mut world = World::running(&GAME.replace(".precision(0.1)", ""));
    let key = world.join(SHARDS[0], SHARDS[0]);
    assert_eq!(world.call(key, "move", &[point(123, 456)]), Ok(point(123, 456)));
    world.replace_game(GAME);
    assert_eq!(world.call(key, "heal", &[]), Ok(point(123, 456)));
    assert_eq!(world.call(key, "move", &[point(124, 456)]), Ok(point(100, 500)));
}

/// Bug logics-6.
#[test]
fn a_game_that_release_0_3_published_keeps_its_positions_in_their_zone() {
    let mut world = World::upgraded(Default::default(), GAME);
    let key = world.join(SHARDS[0], SHARDS[0]);
    for (given, stored) in [(149, 100), (150, 200), (999, 900), (1001, 1000), (3999, 3900)] {
        assert_eq!(world.call(key, "move", &[point(given, 351)]), Ok(point(stored, 400)));
    }
    world.replace_game(GAME);
    assert_eq!(world.call(key, "move", &[point(999, 351)]), Ok(point(1000, 400)));
}
