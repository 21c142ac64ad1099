//! When a node's watchdog sends heartbeats in place of its loop.
//!
//! Peers elect other leaders after 200 ms of silence, and one run of a script may hold the loop for 250 ms. So a
//! second thread checks on the loop, and sends [`Message::Busy`](zonedb_format::Message::Busy) during a long turn. A
//! machine that has lost power, or a process that is paused, has no watchdog either. A loop that is stuck loses its
//! watchdog's support after [`LONGEST_TURN`].

use std::time::Duration;

/// How often the watchdog checks on the loop.
pub const CHECK_EVERY: Duration = Duration::from_millis(40);
/// An idle loop turns every 50 ms, and needs no help.
const LONG_TURN: Duration = Duration::from_millis(55);
/// Twice the processor time that one run of a script may take.
pub const LONGEST_TURN: Duration = Duration::from_millis(500);

/// Whether to send a heartbeat at this check, given how long ago the loop began its latest turn.
pub fn should_send(since_turn_began: Duration) -> bool {
    (LONG_TURN..=LONGEST_TURN).contains(&since_turn_began)
}
