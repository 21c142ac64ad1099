//! How one turn of a gateway's loop divides its time between clients' messages and frames.
//!
//! A real process and the simulator both run [`finish_turn`]. They differ only in their [`Driver`].

use crate::Gateway;
use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_model::{Moment, rare};

/// How long the core makes frames before calls and feeds are looked at again. Writing them to a gateway's own clients takes
/// longer still, and calls wait for that too. A thread without such clients takes a whole beat, for which its edges write
/// more frames. See journal/shorter-waits-in-a-node.md.
const CORE_SHARE: Duration = Duration::from_micros(600);
/// When clients' messages take this long of a turn, frames get as long again, or every stream would fall seconds behind.
const FLOOD: RangeInclusive<Duration> = Duration::from_millis(3)..=Duration::from_millis(20);

/// What [`finish_turn`] needs from the process that runs a gateway.
pub trait Driver {
    /// The gateway.
    fn core(&mut self) -> &mut Gateway;
    /// Reads the monotonic clock, which advances while the turn works.
    fn now(&mut self) -> Moment;
    /// Whether the thread's own edge holds any client.
    fn has_own_clients(&mut self) -> bool;
    /// Gives the gateway all that has been read from clients' sockets, and their changes of state.
    fn take_inputs(&mut self, now: Moment);
    /// Carries out the gateway's effects.
    fn carry_out(&mut self, now: Moment);
}

/// Handles clients' messages, makes frames for a bounded time, and reports the turn's length to the load estimate.
///
/// The turn began at `start`, and the driver began to read clients' sockets at `reading`. The result is when the
/// turn ended and when the gateway next has work.
pub fn finish_turn(driver: &mut impl Driver, start: Moment, reading: Moment) -> (Moment, Moment) {
    let read = driver.now();
    driver.take_inputs(read);
    driver.carry_out(read);
    let mut now = driver.now();
    let share = if driver.has_own_clients() { CORE_SHARE } else { CORE_SHARE.max(driver.core().beat()) };
    let share_ends = match now - reading {
        took if took < *FLOOD.start() => read + share,
        took => {
            rare!("gateway: frames got extra time in a flood of messages");
            now + took.min(*FLOOD.end())
        }
    };
    let due = loop {
        driver.take_inputs(now);
        let due = driver.core().poll(now);
        driver.carry_out(now);
        now = driver.now();
        if due > now || now >= share_ends {
            break due;
        }
    };
    driver.core().on_worked(now - start);
    (now, due)
}
