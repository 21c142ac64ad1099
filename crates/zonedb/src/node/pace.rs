//! How often the node's loop may turn.
//!
//! A turn has a fixed cost in wake-ups, socket writes and syncs, here and on every peer that it writes to. Left
//! alone, the loop fills its core with such turns at a tenth of the load that it can carry.

use std::time::Duration;
use zonedb_model::Moment;

/// Turns are spaced by twice the time that they have lately taken, within these bounds.
const SPACING_MIN: Duration = Duration::from_micros(1500);
const SPACING_MAX: Duration = Duration::from_millis(3);
/// Turns may run ahead of their spacing by this much: enough for a call and all that follows from it, so that
/// a quiet node never waits.
const BURST: Duration = Duration::from_millis(18);

#[derive(Default)]
pub struct Pace {
    /// When the turns so far would have ended, had they been evenly spaced.
    earned_at: Moment,
    /// A moving average.
    turn: Duration,
}

impl Pace {
    /// How long to let input gather after a turn from `began` to `now`.
    pub fn rest_after(&mut self, began: Moment, now: Moment) -> Option<Duration> {
        self.turn = (self.turn * 15 + (now - began).min(SPACING_MAX)) / 16;
        self.earned_at = self.earned_at.max(began) + (self.turn * 2).clamp(SPACING_MIN, SPACING_MAX);
        Some((self.earned_at - now).saturating_sub(BURST)).filter(|rest| !rest.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many turns of this length fit in a second, and how many came before the first rest.
    fn turns(length: Duration) -> (u32, u32) {
        let (mut pace, mut now, mut count, mut unrested) = (Pace::default(), Moment(0), 0, None);
        while now < Moment(1_000_000) {
            let rest = pace.rest_after(now, now + length);
            count += 1;
            unrested = unrested.or(rest.map(|_| count));
            now = now + length + rest.unwrap_or_default();
        }
        (count, unrested.unwrap_or(count))
    }

    #[test]
    fn short_turns_are_spaced_after_a_burst_and_long_ones_never_wait() {
        let (count, unrested) = turns(Duration::from_micros(50));
        assert!((660..690).contains(&count) && unrested >= 12, "{count}, {unrested}");
        assert_eq!(turns(Duration::from_millis(5)), (200, 200));
    }
}
