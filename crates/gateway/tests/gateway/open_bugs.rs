//! Bugs of streams that are still open. Each test asserts what is promised, and is expected to fail.

use crate::logs::{at, text};
use crate::resuming::*;
use std::time::Duration;

/// queries-261, which is open. All of it happens within 50 ms.
#[test]
#[should_panic(expected = "a change was skipped")]
fn a_resume_has_the_changes_of_a_row_that_became_the_nearest_in_a_crowd() {
    let mut world = watching(WEST, None, &[]);
    for (key, metres) in [(7, 101), (8, 110)] {
        world.insert(WEST, world.row("sign", key, &[("at", at(metres)), ("text", text("first"))]));
    }
    world.subscribe("closest", [at(100)]);
    world.pass(1);
    world.pace = Duration::from_millis(1);
    let heard = missed(world, |world| {
        world.delete(world.row("sign", 7, &[]).id);
        (0..40).for_each(|count| world.update(world.row("sign", 8, &[("text", text(&count.to_string()))])));
    });
    assert_eq!(heard.len(), 41, "a change was skipped");
}

/// What is left of queries-1963.
#[test]
#[should_panic(expected = "a mirror was fetched twice")]
fn a_stream_that_catches_up_through_a_full_socket_fetches_each_zone_that_its_row_passed_once() {
    assert!(!fetches_a_mirror_twice(true), "a mirror was fetched twice");
}
