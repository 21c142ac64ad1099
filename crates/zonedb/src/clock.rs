//! The real clocks, in the terms that cores use.

use std::time::{Duration, SystemTime};
use tokio::time::Instant;
use zonedb_model::{Moment, Timestamp};

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now(&self) -> Moment {
        Moment::default() + self.origin.elapsed()
    }

    pub fn wall(&self) -> Timestamp {
        Timestamp::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    pub fn instant(&self, moment: Moment) -> Instant {
        self.origin + Duration::from_micros(moment.0)
    }
}
