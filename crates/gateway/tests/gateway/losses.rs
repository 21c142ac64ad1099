//! A zone loses transactions that the gateway has mirrored, as after a false `zonedb adopt`.

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::{Frontier, ShardId, Stamp};
use zonedb_protocol::{Reset, ServerMessage};

fn put_up(world: &mut World, zone: ShardId, key: u64, words: &str) {
    let metres = if zone == WEST { 510 } else { 514 };
    world.insert(zone, world.row("sign", key, &[("at", at(metres)), ("text", text(words))]));
}

/// The client watches the border, and has seen a sign in the west. The west stops, and is put back to before that sign.
fn after_a_loss() -> World {
    let mut world = watching(WEST, None, &[]);
    let copy = world.log(WEST).clone();
    put_up(&mut world, WEST, 7, "lost");
    world.subscribe("near", [at(512)]);
    world.pass(1);
    assert_eq!(world.heard(), ["lost"]);
    world.stopped.push(WEST);
    world.pass(1);
    *world.log(WEST) = copy;
    world.log(WEST).restarts = vec![world.head(WEST).1.0 as usize];
    world
}

fn is_sent_away(world: &World) -> bool {
    world.told.iter().any(|message| matches!(message, ServerMessage::Goodbye(_)))
}

/// Bugs queries-2345 and queries-2346.
#[test]
fn a_gateway_that_has_mirrored_lost_transactions_says_so_and_never_joins_two_histories() {
    let mut world = after_a_loss();
    put_up(&mut world, WEST, 8, "first");
    put_up(&mut world, WEST, 9, "second");
    put_up(&mut world, MIDDLE, 10, "beside");
    world.pass(1);
    world.stopped.clear();
    world.pass(1);
    assert_eq!(world.heard(), ["lost"], "two histories were joined");
    assert_eq!(world.rig.gateway.diverged_shard(), Some(WEST));
}

#[test]
fn a_zone_that_comes_back_with_all_it_had_disturbs_nobody() {
    let mut world = watching(WEST, None, &[]);
    world.subscribe("near", [at(512)]);
    world.pass(1);
    world.stopped.push(WEST);
    world.pass(1);
    put_up(&mut world, WEST, 8, "first");
    world.stopped.clear();
    world.pass(1);
    assert_eq!((world.heard(), is_sent_away(&world)), (vec!["first".to_owned()], false));
    assert_eq!(world.rig.gateway.diverged_shard(), None);
}

/// Whether a client that has kept the lost sign is reset, once the west has filled its position again.
fn is_reset_after_a_loss(mut world: World) -> bool {
    let token = world.token();
    world.stopped.clear();
    world.resume(token, Frontier::default());
    world.pass(2);
    world.frames().any(|frame| frame.reset == Some(Reset::BadToken))
}

/// Bug queries-2420. No frame passes the west's last time, so the middle cannot take the seal's horizon along.
#[test]
fn a_token_of_lost_transactions_gets_a_reset_although_another_of_its_zones_has_gone_on() {
    let mut world = after_a_loss();
    put_up(&mut world, WEST, 8, "first");
    put_up(&mut world, MIDDLE, 10, "beside");
    world.pass(2);
    assert!(is_reset_after_a_loss(world));
}

/// Bug queries-2420.
#[test]
fn a_token_of_lost_transactions_gets_a_reset_although_the_shared_tables_have_gone_on() {
    let mut world = after_a_loss();
    put_up(&mut world, WEST, 8, "first");
    world.insert(SHARED, world.row("ware", 1, &[("text", text("later"))]));
    world.subscribe("shop", []);
    world.pass(2);
    assert_eq!(world.heard(), ["lost", "later"]);
    assert!(is_reset_after_a_loss(world), "the token was believed");
}

/// Bug queries-2420.
#[test]
fn a_token_of_lost_shared_rows_gets_a_reset_although_its_zones_have_gone_on() {
    let mut world = watching(WEST, None, &["around"]);
    let copy = world.log(SHARED).clone();
    world.insert(SHARED, world.row("ware", 1, &[("text", text("lost"))]));
    world.subscribe("shop", []);
    world.pass(1);
    world.stopped.push(SHARED);
    world.pass(1);
    *world.log(SHARED) = copy;
    world.insert(SHARED, world.row("ware", 2, &[("text", text("first"))]));
    shout(&mut world, 256, "later");
    world.pass(2);
    assert_eq!(world.heard(), ["lost", "later"]);
    assert!(is_reset_after_a_loss(world), "the token was believed");
}

/// Bug tally-1. The client has a frame of its zone, and may move on, before its gateway can read the shared tables.
#[test]
fn a_token_of_lost_shared_rows_gets_a_reset_although_their_mirror_comes_late() {
    for (is_lost, moves_on) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = watching(WEST, None, &["around"]);
        let copy = world.log(SHARED).clone();
        world.insert(SHARED, world.row("ware", 1, &[("text", text("seen"))]));
        world.subscribe("shop", []);
        world.pass(1);
        if is_lost {
            *world.log(SHARED) = copy;
        }
        world.insert(SHARED, world.row("ware", 2, &[("text", text("next"))]));
        world.silent.push(SHARED);
        for _ in 0..=u8::from(moves_on) {
            shout(&mut world, 256, "later");
            world.resume(world.token(), Frontier::default());
            world.pass(1);
            assert_eq!(world.heard(), ["later"]);
        }
        world.silent.clear();
        world.pass(2);
        assert_eq!(world.frames().any(|frame| frame.reset == Some(Reset::BadToken)), is_lost);
    }
}

#[test]
fn a_token_passes_empty_transactions_of_the_shared_shard_that_are_beyond_the_retention() {
    let heard = missed(watching(WEST, None, &["around", "shop"]), |world| {
        (0..2).for_each(|step| _ = world.log(SHARED).close(SHARED, Stamp(60_000_000 + step)));
        world.log(SHARED).trimmed = 2;
        world.insert(SHARED, world.row("ware", 1, &[("text", text("since"))]));
    });
    assert_eq!(heard, ["since"]);
}

/// Bug streams-3.
#[test]
fn a_token_whose_lost_position_is_in_a_lull_beyond_the_retention_gets_a_reset() {
    let mut world = after_a_loss();
    (0..2).for_each(|step| _ = world.log(WEST).close(WEST, Stamp(60_000_000 + step)));
    world.log(WEST).trimmed = world.head(WEST).1.0 as usize;
    assert!(is_reset_after_a_loss(world), "the token was believed");
}

#[test]
fn a_token_from_before_a_restart_that_has_lost_nothing_passes_the_lulls_on_both_sides_of_it() {
    let heard = missed(watching(WEST, None, &["around"]), |world| {
        world.log(WEST).close(WEST, Stamp(50_000_000));
        world.log(WEST).restarts = vec![world.head(WEST).1.0 as usize];
        (0..2).for_each(|step| _ = world.log(WEST).close(WEST, Stamp(60_000_000 + step)));
        world.log(WEST).trimmed = world.head(WEST).1.0 as usize;
        shout(world, 256, "since");
    });
    assert_eq!(heard, ["since"]);
}

/// Bug streams-3.
#[test]
fn a_token_whose_lost_position_is_a_blank_gets_a_reset() {
    let mut world = after_a_loss();
    (0..2).for_each(|step| _ = world.log(WEST).close(WEST, Stamp(60_000_000 + step)));
    (world.log(WEST).is_sifted, world.log(WEST).extra_past) = (true, 1);
    assert!(is_reset_after_a_loss(world), "the token was believed");
}

#[test]
fn an_honest_token_whose_position_is_a_blank_goes_on() {
    let mut world = watching(WEST, None, &[]);
    world.subscribe("near", [at(500)]);
    world.pass(1);
    let heard = missed(world, |world| {
        (0..2).for_each(|_| shout(world, 10, "of no concern"));
        put_up(world, WEST, 7, "since");
        (world.log(WEST).is_sifted, world.log(WEST).extra_past) = (true, 1);
    });
    assert_eq!(heard, ["since"]);
}
