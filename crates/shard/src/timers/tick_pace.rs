//! Slows a tick that would fill its zone's log, so that it skips periods before any call is refused.

use crate::limits::TICK_REST_MAX;
use std::time::Duration;
use zonedb_model::Timestamp;

/// One tick's debt of bytes. It may owe a second's worth.
#[derive(Default)]
pub struct Pace {
    /// `None` while the log has room enough.
    bytes_a_second: Option<usize>,
    /// The bytes that had not yet been paid off, and when that was.
    owed: (usize, Timestamp),
}

impl Pace {
    pub fn set_rate(&mut self, bytes_a_second: Option<usize>) {
        self.bytes_a_second = bytes_a_second.map(|rate| rate.max(1));
    }

    #[inline]
    pub fn charge(&mut self, bytes: usize, wall: Timestamp) {
        self.owed = (self.bytes_a_second.map_or(0, |rate| self.still_owed(rate, wall) + bytes), wall);
    }

    /// When to look again, if the tick may not run now.
    #[inline]
    pub fn resting_until(&self, wall: Timestamp) -> Option<Timestamp> {
        let rate = self.bytes_a_second?;
        let excess = self.still_owed(rate, wall).checked_sub(rate)?;
        let wait = Duration::from_secs_f64(excess as f64 / rate as f64);
        Some(wall + wait.clamp(Duration::from_millis(1), TICK_REST_MAX))
    }

    /// A clock that has been set back counts as time that has passed, or the tick would wait for it to catch up.
    fn still_owed(&self, rate: usize, wall: Timestamp) -> usize {
        let (bytes, at) = self.owed;
        bytes.saturating_sub(((wall - at).max(at - wall).as_secs_f64() * rate as f64) as usize)
    }
}
