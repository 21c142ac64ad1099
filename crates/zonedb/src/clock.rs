//! The real clocks, in the terms that cores use.

use std::time::{Duration, SystemTime};
use tokio::time::Instant;
use zonedb_model::{Moment, Timestamp};

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    /// The boot clock, as read just after `origin`.
    boot_origin: Duration,
    /// How far the wall clock reads ahead of the machine's. Only a test switch makes it other than zero.
    pub ahead: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now(), boot_origin: boot_time(), ahead: Duration::ZERO }
    }

    pub fn now(&self) -> Moment {
        Moment::default() + self.origin.elapsed()
    }

    pub fn wall(&self) -> Timestamp {
        Timestamp::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + self.ahead
    }

    /// For how long the machine has been suspended since `start`. The order of the readings makes it a lower bound, so a
    /// pause between them never passes for a suspension.
    pub fn suspended(&self) -> Duration {
        boot_time().saturating_sub(self.boot_origin).saturating_sub(self.origin.elapsed())
    }

    pub fn instant(&self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }
}

/// A steady clock that runs on while the machine is suspended, as that of [`Instant`] does not.
fn boot_time() -> Duration {
    nix::time::ClockId::CLOCK_BOOTTIME.now().map_or(Duration::ZERO, Duration::from)
}

/// The processor time that this thread has used. It stands still while the process is paused or waits for a core.
pub fn thread_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}
