//! Bugs of streams that are still open. Each test asserts what is promised, and is expected to fail.

use crate::logs::{World, at, text};
use crate::resuming::*;
use std::time::Duration;
use zonedb_model::{Frontier, Value};
use zonedb_protocol::{Reset, Token};

fn sign(world: &mut World, key: u64, place: Value, words: &str) {
    world.insert(WEST, world.row("sign", key, &[("at", place), ("text", text(words))]));
}

fn was_reset(world: &World) -> bool {
    world.frames().any(|frame| frame.reset.is_some())
}

/// queries-150, which is open.
#[test]
#[should_panic(expected = "it heard a secret")]
fn an_old_token_shows_nothing_after_the_expulsion_if_the_players_zone_has_a_fast_clock() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(WEST, Some(guild), &["hall"]);
    let token = world.token();
    world.log(WEST).ahead = Duration::from_secs(4);
    join(&mut world, None);
    decree(&mut world, EAST, guild, "secret");
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(world.heard().is_empty(), "it heard a secret");
}

/// queries-150, which is open. This client never disconnects.
#[test]
#[should_panic(expected = "it heard a secret")]
fn a_new_member_hears_nothing_from_before_its_admission_if_the_guilds_zone_has_a_fast_clock() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(WEST, None, &["hall"]);
    found(&mut world, guild);
    world.log(EAST).ahead = Duration::from_secs(4);
    decree(&mut world, EAST, guild, "secret");
    world.pass(2);
    join(&mut world, Some(guild));
    world.pass(3);
    assert!(world.heard().is_empty(), "it heard a secret");
}

/// queries-150, which is open.
#[test]
#[should_panic(expected = "it was skipped in silence")]
fn a_former_member_hears_what_came_before_the_expulsion_if_the_guilds_zone_has_a_fast_clock() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(WEST, Some(guild), &["hall"]);
    let token = world.token();
    world.log(EAST).ahead = Duration::from_secs(4);
    decree(&mut world, EAST, guild, "in time");
    join(&mut world, None);
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(was_reset(&world) || world.heard() == ["in time"], "it was skipped in silence");
}

/// queries-151, which is open. Nothing that the zone still has needs the player's.
#[test]
#[should_panic(expected = "it was skipped in silence")]
fn a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    step(&mut world, 500);
    shout(&mut world, 520, "lost");
    shout(&mut world, 520, "kept");
    world.log(MIDDLE).trimmed = 1;
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(was_reset(&world) || world.heard() == ["lost", "kept"], "it was skipped in silence");
}

/// queries-180, which is open. The deletion is older than the past that the zone's mirror was asked for.
#[test]
#[should_panic(expected = "no shard of the frontier knows of the deletion")]
fn a_frontier_has_the_zone_that_deleted_a_named_row_however_late_its_home_hears() {
    let guild = key_at_home_in(MIDDLE);
    let mut world = watching(WEST, None, &["hall"]);
    found(&mut world, guild);
    world.travel(MIDDLE, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
    let token = world.token();
    world.delete_unheard(world.row("guild", guild, &[]).id);
    (0..5).for_each(|_| shout(&mut world, 10, "time passes"));
    join(&mut world, Some(guild));
    world.hear_from(MIDDLE, EAST);
    world.resume(token, Frontier::default());
    world.pass(3);
    let named = &world.frames().find(|frame| frame.frontier.contains(MIDDLE)).unwrap().frontier;
    let knows = |shard| named.get(shard) == Some(world.head(shard).1);
    assert!(knows(EAST) || knows(MIDDLE), "no shard of the frontier knows of the deletion");
}

/// queries-16, which is open.
#[test]
#[should_panic(expected = "the snapshot lacks the write")]
fn no_snapshot_lacks_a_row_that_its_clients_call_has_sent_from_a_zone_that_then_stopped() {
    let mut world = watching(WEST, None, &[]);
    world.depart(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("mine"))]));
    be_answered_in(&mut world, WEST);
    world.stopped.push(WEST);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(3);
    let has_snapshot = world.frames().flat_map(|frame| &frame.sections).any(|section| section.fresh);
    assert!(!has_snapshot || world.heard() == ["mine"], "the snapshot lacks the write");
}

/// calls-8, which is open. The call's request went to the middle, and asked the east in turn.
#[test]
#[should_panic(expected = "the snapshot lacks the write")]
fn a_snapshot_has_what_a_nested_request_of_its_clients_call_wrote() {
    let mut world = watching(WEST, None, &[]);
    world.insert(EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("old"))]));
    world.subscribe("near", [at(middle(EAST) + 100)]);
    world.subscribe("near", [at(middle(EAST) - 100)]);
    world.pass(1);
    world.silent.push(EAST);
    world.update(world.row("sign", 7, &[("text", text("rung"))]));
    world.hear_from(MIDDLE, EAST);
    world.hear_from(WEST, MIDDLE);
    be_answered_in(&mut world, WEST);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    assert_eq!(world.heard(), ["rung"], "the snapshot lacks the write");
}

/// queries-260, which is open. The sign's transaction has read the new price, but no feed says so.
#[test]
#[should_panic(expected = "the zone is ahead of the shared table")]
fn no_frame_shows_a_zone_that_has_used_a_version_before_it_shows_that_version() {
    let mut world = watching(WEST, None, &["around", "shop"]);
    world.silent.push(SHARED);
    world.insert(SHARED, world.row("ware", 1, &[("text", text("new price"))]));
    sign(&mut world, 7, at(256), "sold at the new price");
    world.pass_briefly(50);
    world.silent.clear();
    world.pass(1);
    let first = world.frames().find(|frame| frame.frontier.get(WEST) == Some(world.head(WEST).1)).unwrap();
    assert_eq!(
        first.frontier.get(SHARED),
        Some(world.head(SHARED).1),
        "the zone is ahead of the shared table"
    );
}

/// What a client hears of sign 8, which takes the place of sign 7 in its result while it is away and then changes twice.
fn missed_of_the_runner_up(
    query: &str,
    args: &[Value],
    places: impl Fn(&World) -> [Value; 2],
) -> Vec<String> {
    let mut world = watching(WEST, None, &[]);
    let [first, second] = places(&world);
    sign(&mut world, 7, first, "winner");
    sign(&mut world, 8, second, "runner-up");
    world.subscribe(query, args.to_vec());
    world.pass(1);
    assert_eq!(world.heard(), ["winner"]);
    missed(world, |world| {
        world.delete(world.row("sign", 7, &[]).id);
        world.update(world.row("sign", 8, &[("text", text("passing"))]));
        world.update(world.row("sign", 8, &[("text", text("last"))]));
    })
}

/// queries-261, which is open.
#[test]
#[should_panic(expected = "a change was skipped")]
fn a_resume_has_the_changes_of_a_row_that_became_the_nearest() {
    let heard = missed_of_the_runner_up("closest", &[at(100)], |_| [at(101), at(110)]);
    assert_eq!(heard, ["runner-up", "passing", "last"], "a change was skipped");
}

/// queries-261, which is open.
#[test]
#[should_panic(expected = "a change was skipped")]
fn a_resume_has_the_changes_of_a_row_that_came_within_a_limit() {
    let heard = missed_of_the_runner_up("first", &[], |world| [(); 2].map(|()| world.owner("player", 1)));
    assert_eq!(heard, ["runner-up", "passing", "last"], "a change was skipped");
}

/// queries-262, which is open. Each snapshot is within the limit, and the two together are not.
#[test]
#[should_panic(expected = "a result is left empty")]
fn a_reset_brings_every_snapshot_however_large_they_are_together() {
    let mut world = World::new(GAME, |config| config.limits.snapshot_bytes = 500);
    for metres in [100, 200] {
        sign(&mut world, metres as u64, at(metres), &"x".repeat(300));
        world.subscribe("near", [at(metres)]);
    }
    world.pass(1);
    assert_eq!(world.heard().len(), 2);
    world.resume(Token { seal: "spoilt".into(), ..world.token() }, Frontier::default());
    world.pass(1);
    let reset = world.frames().find(|frame| frame.reset == Some(Reset::BadToken)).unwrap();
    assert_eq!(reset.sections.len(), 2, "a result is left empty");
}

/// queries-263, which is open. The guild has never been in the east, and no query touches that zone.
#[test]
#[should_panic(expected = "the stream waits for the east")]
fn a_stopped_zone_that_a_named_rows_home_has_heard_from_holds_up_no_stream() {
    let guild = key_at_home_in(MIDDLE);
    let mut world = watching(WEST, None, &["around", "hall"]);
    let token = world.token();
    join(&mut world, Some(guild));
    shout(&mut world, 1300, "far away");
    world.hear_from(MIDDLE, EAST);
    found(&mut world, guild);
    shout(&mut world, 256, "near");
    world.stopped.push(EAST);
    world.resume(token, Frontier::default());
    world.pass(20);
    assert_eq!(world.heard(), ["near"], "the stream waits for the east");
}
