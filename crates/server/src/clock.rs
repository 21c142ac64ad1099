//! The real clocks, in the terms that cores use.

use std::time::{Duration, SystemTime};
use tokio::time::Instant;
use zonedb_model::{Moment, Timestamp};

/// Readings of the two clocks count as simultaneous if they were taken within this.
const TOGETHER_WITHIN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    /// How far the wall clock reads ahead of the machine's. Only a test switch makes it other than zero.
    pub ahead: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now(), ahead: Duration::ZERO }
    }

    pub fn now(&self) -> Moment {
        Moment::default() + self.origin.elapsed()
    }

    pub fn wall(&self) -> Timestamp {
        Timestamp::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + self.ahead
    }

    /// Both clocks at one instant, for a node, which judges its wall clock by the monotonic one.
    pub fn read_both(&self) -> (Moment, Timestamp) {
        read_together(|| self.now(), || self.wall())
    }

    pub fn instant(&self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }
}

/// A thread that is held up between the two readings would seem to see a step of the wall clock, so it reads them again.
/// The monotonic reading is the later one, so that the wall clock is never carried forward past the true time.
fn read_together(now: impl Fn() -> Moment, wall: impl Fn() -> Timestamp) -> (Moment, Timestamp) {
    loop {
        let (before, wall, after) = (now(), wall(), now());
        if after - before <= TOGETHER_WITHIN {
            return (after, wall);
        }
    }
}

/// The processor time that this thread has used. It stands still while the process is paused or waits for a core.
pub fn thread_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_stall_between_any_two_readings_is_no_step_of_the_wall_clock() {
        for stalls_after in 1..=3 {
            let (readings, micros) = (Cell::new(0), Cell::new(0));
            let read = || {
                readings.set(readings.get() + 1);
                micros.replace(micros.get() + if readings.get() == stalls_after { 6_000_000 } else { 1 })
            };
            let (now, wall) = read_together(|| Moment(read()), || Timestamp(read()));
            assert_eq!(now.0, wall.0 + 1, "after a stall at reading {stalls_after}");
        }
    }
}
