//! How old is old enough to forget, by a wall clock that may jump.
//!
//! A clock that was hours ahead for a moment must not make a writer forget calls that were born just now, or by
//! that same wrong clock: their rows would then answer `Unknown` until the true time caught up.

use std::time::Duration;
use zonedb_model::Timestamp;

/// No step of the clock counts for more. So time passes slowly in a quiet shard, which has little to forget.
const LONGEST_STEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Age {
    last_reading: Option<Timestamp>,
    /// How long the present period has lasted, and the lowest reading in it.
    period: (Duration, Timestamp),
    /// The lowest reading in the last whole period.
    long_ago: Timestamp,
}

impl Age {
    #[inline]
    pub fn observe(&mut self, wall: Timestamp, period: Duration) {
        let Some(last) = self.last_reading.replace(wall) else { return self.period.1 = wall };
        self.period = (self.period.0 + (wall - last).min(LONGEST_STEP), self.period.1.min(wall));
        if self.period.0 >= period {
            (self.long_ago, self.period) = (self.period.1, (Duration::ZERO, wall));
        }
    }

    /// The clock has been past this for at least a whole period.
    pub fn long_ago(&self) -> Timestamp {
        self.long_ago.min(self.period.1)
    }
}
