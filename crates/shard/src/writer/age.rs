//! How old is old enough to forget, by a wall clock that may jump.
//!
//! A writer's clock is confirmed, but an operator may have accepted a wrong one. A clock that was hours ahead for a moment
//! must not make a writer forget calls that were born just now, or by that same wrong clock: their rows would then answer
//! `Unknown` until the true time caught up. So the births of calls have to agree that time has passed.

use crate::limits::AGE_STEP_MAX;
use std::time::Duration;
use zonedb_model::Timestamp;

#[derive(Default)]
pub struct Age {
    last_reading: Option<Timestamp>,
    /// How long the present period has lasted, and the lowest reading in it.
    period: (Duration, Timestamp),
    /// The latest birth of any call so far, and of any before the present period began.
    latest_birth: Timestamp,
    birth_before_period: Timestamp,
    /// The lowest reading in the last whole period, unless no call had been born as late when that period began.
    long_ago: Timestamp,
}

impl Age {
    #[inline]
    pub fn observe(&mut self, wall: Timestamp, period: Duration) {
        let Some(last) = self.last_reading.replace(wall) else {
            return (self.period.1, self.birth_before_period) = (wall, self.latest_birth);
        };
        self.period = (self.period.0 + (wall - last).min(AGE_STEP_MAX), self.period.1.min(wall));
        if self.period.0 >= period {
            self.long_ago = self.period.1.min(self.birth_before_period + Duration::from_micros(1));
            (self.period, self.birth_before_period) = ((Duration::ZERO, wall), self.latest_birth);
        }
    }

    /// A call with this birth has run here, or on a row that has come here.
    #[inline]
    pub fn observe_birth(&mut self, born: Timestamp) {
        self.latest_birth = self.latest_birth.max(born);
    }

    /// The clock has been past this for at least a whole period.
    pub fn long_ago(&self) -> Timestamp {
        self.long_ago.min(self.period.1)
    }
}
