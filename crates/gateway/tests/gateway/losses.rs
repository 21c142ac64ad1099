//! A zone loses transactions that the gateway has mirrored, as after a false `zonedb adopt`.

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::{Frontier, ShardId};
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
    world
}

fn is_sent_away(world: &World) -> bool {
    world.told.iter().any(|message| matches!(message, ServerMessage::Goodbye(_)))
}

/// Bugs queries-2345 and queries-2346. The other zone's transaction takes the token's horizon past the new ones.
#[test]
fn a_client_that_has_seen_lost_transactions_is_sent_away_with_a_token_that_gets_a_reset() {
    let mut world = after_a_loss();
    put_up(&mut world, WEST, 8, "first");
    put_up(&mut world, WEST, 9, "second");
    put_up(&mut world, MIDDLE, 10, "beside");
    world.pass(1);
    world.stopped.clear();
    world.pass(1);
    assert_eq!(world.heard(), ["lost", "beside"], "two histories were joined");
    assert!(is_sent_away(&world));

    world.resume(world.token(), Frontier::default());
    world.pass(1);
    assert_eq!(world.frames().next().unwrap().reset, Some(Reset::BadToken));
    let mut heard = world.heard();
    heard.sort();
    assert_eq!(heard, ["beside", "first", "second"]);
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
}

/// queries-2420, which is open. The client leaves before its gateway has heard from the west again.
#[test]
#[should_panic(expected = "it keeps a row that was lost")]
fn a_token_of_lost_transactions_gets_a_reset_although_another_of_its_zones_has_gone_on() {
    let mut world = after_a_loss();
    put_up(&mut world, WEST, 8, "first");
    put_up(&mut world, MIDDLE, 10, "beside");
    world.pass(1);
    world.stopped.clear();
    world.resume(world.token(), Frontier::default());
    world.pass(1);
    assert!(world.frames().any(|frame| frame.reset.is_some()), "it keeps a row that was lost");
}
