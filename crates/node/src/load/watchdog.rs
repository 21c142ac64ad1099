//! When a node's watchdog sends heartbeats in place of its loop.
//!
//! Peers elect other leaders after 200 ms of silence, and one run of a script may hold the loop for 250 ms. So a
//! second thread checks on the loop, and sends [`Message::Busy`](zonedb_format::Message::Busy) during a long turn. A
//! machine that has lost power, or a process that is paused, has no watchdog either. A loop that is stuck loses its
//! watchdog's support after [`LONGEST_TURN`], which for a loop that [is computing](is_computing) is processor time.

use std::time::Duration;

/// How often the watchdog checks on the loop.
pub const CHECK_EVERY: Duration = Duration::from_millis(40);
/// An idle loop turns every 50 ms, and needs no help.
const LONG_TURN: Duration = Duration::from_millis(55);
/// Twice the processor time that one run of a script may take.
pub const LONGEST_TURN: Duration = Duration::from_millis(500);
/// A loop that is computing gets at least one part in this many of a processor.
const SLOWDOWN_MAX: u32 = 25;

/// Whether to send a heartbeat at this check, given how long ago the loop began its latest turn.
pub fn should_send(since_turn_began: Duration) -> bool {
    (LONG_TURN..=LONGEST_TURN).contains(&since_turn_began)
}

/// Whether a turn outlasts [`LONGEST_TURN`] only because the loop shares its processor. It needs heartbeats too.
///
/// A run's limit is processor time. If its writer were deposed first, the call would go on to depose each successor.
pub fn is_computing(since_turn_began: Duration, processor_time: Duration) -> bool {
    processor_time <= LONGEST_TURN
        && (LONGEST_TURN..=processor_time * SLOWDOWN_MAX).contains(&since_turn_began)
}

#[test]
fn a_long_turn_is_excused_only_while_it_gets_a_processor_and_has_not_had_too_much() {
    let excuses =
        |wall, processor| is_computing(Duration::from_millis(wall), Duration::from_millis(processor));
    assert!(excuses(520, 50) && excuses(2500, 250));
    assert!(!excuses(520, 10) && !excuses(520, 510) && !excuses(9000, 250));
}
