//! A zone loses transactions that the gateway has mirrored, as after a false `zonedb adopt`.

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::ShardId;
use zonedb_protocol::ServerMessage;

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
