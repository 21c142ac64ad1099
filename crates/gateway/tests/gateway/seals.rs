//! What a token's seal lets the next gateway do: one with other secrets, or without some zone.

use crate::logs::{World, at, text, token_after};
use crate::resuming::*;
use std::time::Duration;
use zonedb_model::{Frontier, Key, Value};
use zonedb_protocol::{ClientMessage, FRONTIER_TAG_BYTES, Reset, SubscriptionId, Token};

const OLD: [u8; 16] = [0; 16];
const NEW: [u8; 16] = [1; 16];
/// What release 0.3 seals for a player who stands in the west, and watches `around`.
const EARLIER_SEAL: &[u8] = include_bytes!("release-0.3/around.seal");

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

/// Bug flint-1.
#[test]
fn an_idle_client_gets_a_token_of_the_new_secret_before_the_old_one_is_dropped() {
    let mut world = watching(WEST, None, &["around"]);
    world.pass(3);
    world.rig.gateway.set_seal_keys(&[NEW, OLD]);
    world.pass(5);
    let token = world.token();
    assert!(goes_on(&mut world, token, &[NEW]));
}

/// Bug wren-2. No frame follows the failure, which has changed what the next seal must hold.
#[test]
fn an_idle_client_whose_last_subscription_has_failed_gets_a_token_of_the_new_secret() {
    let game = format!(
        "{GAME} export const roll = table({{ id: t.key(), at: t.position(), all: t.list(t.key()) }});
        export const many = query({{}}, (q) => q.from(sign).keys(q.row(roll, 1).all));"
    );
    let mut world = World::new(&game, |_| {});
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST)))]));
    let (home, keys) = (World::grid().home(Key(1)), Value::List((1..=1100).map(Value::Int).collect()));
    world.insert(home, world.row("roll", 1, &[("at", at(middle(home))), ("all", keys)]));
    world.subscribe("around", []);
    world.pass(3);
    let (subscriptions, seals) = (world.token().subscriptions, |world: &World| {
        world.frames().filter(|frame| frame.seal.len() > FRONTIER_TAG_BYTES).count()
    });
    world.subscribe("many", []);
    world.pass(3);
    let before = seals(&world);
    world.rig.gateway.set_seal_keys(&[NEW, OLD]);
    world.pass(5);
    assert_eq!(seals(&world), before + 1);
    let token = Token { subscriptions, ..world.token() };
    assert!(goes_on(&mut world, token, &[NEW]));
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

/// Plays a story whose transactions are 100 ms apart, and returns the length of the seal in the frame that follows.
fn seal_after(world: &mut World, story: impl FnOnce(&mut World)) -> usize {
    let frames = world.frames().count();
    world.pace = Duration::from_millis(100);
    story(world);
    world.pass(1);
    world.frames().skip(frames).map(|frame| frame.seal.len()).max().expect("a frame has come")
}

fn is_refused(world: &mut World, token: Token) -> bool {
    world.resume(token, Frontier::default());
    world.pass(2);
    world.frames().next().expect("a frame has come").reset == Some(Reset::BadToken)
}

#[test]
fn a_walker_gets_a_seal_once_a_second_and_when_its_subscriptions_change() {
    let mut world = watching(WEST, None, &["around"]);
    let sealed = (1..=25)
        .filter(|steps| seal_after(&mut world, |world| step(world, 256 + steps)) > FRONTIER_TAG_BYTES);
    assert_eq!(Vec::from_iter(sealed), [11, 22]);
    assert!(seal_after(&mut world, |world| world.subscribe("inbox", [])) > FRONTIER_TAG_BYTES);
    assert!(
        seal_after(&mut world, |world| world.send(ClientMessage::Unsubscribe(SubscriptionId(2))))
            > FRONTIER_TAG_BYTES
    );
    assert_eq!(seal_after(&mut world, |world| step(world, 256)), FRONTIER_TAG_BYTES);
    world.rig.gateway.set_seal_keys(&[NEW]);
    assert!(seal_after(&mut world, |world| step(world, 257)) > FRONTIER_TAG_BYTES);
}

#[test]
fn a_resume_needs_no_history_from_between_its_seal_and_its_frontier() {
    let mut world = watching(WEST, None, &["around"]);
    assert_eq!(seal_after(&mut world, |world| step(world, 100)), FRONTIER_TAG_BYTES);
    assert_eq!(seal_after(&mut world, |world| shout(world, 100, "heard already")), FRONTIER_TAG_BYTES);
    world.log(WEST).trimmed = world.head(WEST).1.0 as usize;
    let heard = missed(world, |world| {
        shout(world, 256, "where the seal has it");
        shout(world, 100, "where it is");
    });
    assert_eq!(heard, ["where it is"]);
}

/// Bug x-token-positions.
#[test]
fn a_frontier_that_the_seal_cannot_have_led_to_gets_a_reset() {
    type Story = fn(&mut World);
    let stories: [Story; 4] = [
        |world| step(world, 100),
        |world| (0..11).for_each(|_| shout(world, 256, "beyond the horizon")),
        // The view reaches into another zone.
        |world| step(world, 500),
        |world| world.delete(world.row("player", 1, &[]).id),
    ];
    for (index, story) in stories.into_iter().enumerate() {
        let mut world = watching(WEST, None, &["around"]);
        let mut token = world.token();
        seal_after(&mut world, story);
        token.frontier.set(WEST, world.head(WEST).1);
        assert!(is_refused(&mut world, token), "story {index}");
    }
}

#[test]
fn a_token_of_an_earlier_release_gets_a_reset() {
    let mut world = watching(WEST, None, &["around"]);
    let token = Token { seal: EARLIER_SEAL.into(), ..world.token() };
    assert!(is_refused(&mut world, token));
    shout(&mut world, 256, "since");
    world.pass(1);
    assert_eq!(world.heard(), ["since"]);
}

/// The rows that would leave its result at the expulsion would tell it what has been written since.
#[test]
fn a_former_member_cannot_claim_a_later_position_in_its_guilds_zone() {
    let guild = key_at_home_in(EAST);
    let write = |world: &mut World, key| {
        world.insert(
            EAST,
            world.row("line", key, &[("of", world.owner("guild", guild)), ("text", text("hi"))]),
        );
    };
    let mut world = watching(WEST, Some(guild), &["lines"]);
    seal_after(&mut world, |world| write(world, 3));
    assert_eq!(seal_after(&mut world, |world| write(world, 1)), FRONTIER_TAG_BYTES);
    let mut token = world.token();
    join(&mut world, None);
    write(&mut world, 2);
    assert!(!is_refused(&mut world, token.clone()));
    token.frontier.set(EAST, world.head(EAST).1);
    assert!(is_refused(&mut world, token));
}

#[test]
fn a_stopped_zone_is_kept_for_a_view_that_has_reached_it_since_the_seal() {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(MIDDLE))]);
    world.pass(1);
    assert_eq!(seal_after(&mut world, |world| step(world, 500)), FRONTIER_TAG_BYTES);
    world.stopped.push(MIDDLE);
    world.resume(world.token(), Frontier::default());
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    world.pass(5);
    assert!(world.frames().all(|frame| frame.frontier.contains(MIDDLE)));
}

/// A frame that is far behind is sealed in the present. Its client must not pair its old place with the next zone's present.
#[test]
fn a_client_that_is_catching_up_cannot_look_at_the_present_from_where_it_once_stood() {
    let mut world = watching(WEST, None, &["around"]);
    seal_after(&mut world, |world| step(world, 500));
    let token = world.token();
    world.pace = Duration::from_micros(10);
    (0..5000).for_each(|_| shout(&mut world, 500, "a din"));
    step(&mut world, 256);
    world.pace = Duration::from_secs(1);
    (0..10).for_each(|_| shout(&mut world, 700, "time passes"));
    let ambush = world.row("sign", 7, &[("at", at(520)), ("text", text("an ambush"))]);
    world.insert(MIDDLE, ambush.clone());

    world.resume(token.clone(), Frontier::default());
    world.pass(3);
    let frames: Vec<_> = world.frames().cloned().collect();
    let tokens =
        (1..=frames.len()).map(|count| token_after(frames[..count].iter(), token.subscriptions.clone()));
    let tokens: Vec<_> = tokens.filter(|token| token.frontier.contains(MIDDLE)).collect();
    assert!(!tokens.is_empty(), "a frame ends before the player leaves");
    for mut token in tokens {
        assert!(!is_refused(&mut world, token.clone()));
        token.frontier.set(MIDDLE, world.head(MIDDLE).1);
        let was_refused = is_refused(&mut world, token);
        let mut ops = world.frames().flat_map(|frame| &frame.sections).flat_map(|section| section.ops.iter());
        assert!(!ops.any(|op| op.unwrap().id() == ambush.id), "it has learned of the ambush");
        assert!(was_refused);
    }
}
