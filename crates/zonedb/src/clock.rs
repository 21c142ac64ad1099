//! The real clocks, in the terms that cores use.

use std::time::{Duration, SystemTime};
use tokio::time::Instant;
use zonedb_model::{Moment, Timestamp};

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

    pub fn instant(&self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }
}

/// The processor time that this thread has used. It stands still while the process is paused or waits for a core.
pub fn thread_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}
