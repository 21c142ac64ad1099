//! Bugs of streams that are still open. Each test asserts what is promised, and is expected to fail.

use crate::resuming::*;

/// What is left of queries-1963.
#[test]
#[should_panic(expected = "a mirror was fetched twice")]
fn a_stream_that_catches_up_through_a_full_socket_fetches_each_zone_that_its_row_passed_once() {
    assert!(!fetches_a_mirror_twice(true), "a mirror was fetched twice");
}
