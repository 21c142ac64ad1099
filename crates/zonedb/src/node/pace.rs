//! How often the node's loop may turn.
//!
//! A turn has a fixed cost in wake-ups, socket writes and syncs, here and on every peer that it writes to. Left
//! alone, the loop fills its core with such turns at a tenth of the load that it can carry.

use std::time::Duration;
use zonedb_model::Moment;

/// Turns that come faster than one in this long, for more than a burst, are spaced out.
const TURN_EVERY: Duration = Duration::from_micros(1500);
/// Enough for a call and all that follows from it, so that a quiet node never waits.
const BURST: u32 = 12;

#[derive(Default)]
pub struct Pace {
    /// When the turns so far would have ended, had they been evenly spaced.
    earned_at: Moment,
}

impl Pace {
    /// How long to let input gather after a turn from `began` to `now`.
    pub fn rest_after(&mut self, began: Moment, now: Moment) -> Option<Duration> {
        self.earned_at = self.earned_at.max(began) + TURN_EVERY;
        Some((self.earned_at - now).saturating_sub(TURN_EVERY * BURST)).filter(|rest| !rest.is_zero())
    }
}
