//! What a token's seal lets the next gateway do: one with other secrets, or without some zone.

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::Frontier;
use zonedb_protocol::{ClientMessage, SubscriptionId, Token};

const OLD: [u8; 16] = [0; 16];
const NEW: [u8; 16] = [1; 16];

/// Whether a client that brings this token to a gateway with these keys goes on without a reset.
fn goes_on(world: &mut World, token: Token, keys: &[[u8; 16]]) -> bool {
    shout(world, 256, "meanwhile");
    world.seal_keys = keys.into();
    world.resume(token, Frontier::default());
    world.pass(2);
    world.frames().all(|frame| frame.reset.is_none()) && world.heard() == ["meanwhile"]
}

#[test]
fn a_token_is_good_while_its_secret_is_listed_and_the_first_secret_seals() {
    let mut world = watching(WEST, None, &["around"]);
    let old = world.token();
    for keys in [&[NEW, OLD][..], &[OLD, NEW], &[NEW, OLD], &[NEW]] {
        let token = world.token();
        assert!(goes_on(&mut world, token, keys), "{keys:?}");
    }
    assert!(!goes_on(&mut world, old, &[NEW]));
}

/// The client also watches the east, which stops after `story`. It resumes, and ends that subscription.
fn leave_the_east(story: impl FnOnce(&mut World)) -> World {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    story(&mut world);
    world.pass(1);
    world.stopped.push(EAST);
    world.resume(world.token(), Frontier::default());
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    shout(&mut world, 256, "at home");
    world.pass(5);
    world
}

#[test]
fn a_client_that_has_resumed_can_unsubscribe_from_a_stopped_zone() {
    let world = leave_the_east(|_| {});
    let first = world.frames().next().expect("a frame has come");
    assert!(first.left.contains(EAST) && first.ended == [SubscriptionId(2)]);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    assert_eq!(world.heard(), ["at home"]);
}

#[test]
fn it_keeps_a_stopped_zone_from_which_a_row_of_its_results_is_in_transit() {
    let world = leave_the_east(|world| {
        world.depart(EAST, WEST, world.row("sign", 7, &[("at", at(256)), ("text", text("on its way"))]));
    });
    assert!(world.frames().all(|frame| frame.frontier.contains(EAST)));
}
