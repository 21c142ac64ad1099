//! How far this machine's clock is from the coordinator's, by Cristian's algorithm.
//!
//! The coordinator read its clock at some time between a request's leaving and its reply's arrival. So the midpoint
//! is wrong by at most half the round trip, however unequal the two directions were.

use std::time::Duration;
use zonedb_model::Moment;

/// The most that two clocks' rates are taken to differ by. Ordinary crystals are within 50 parts a million each.
const DRIFT: f64 = 100e-6;

/// One measurement of the offset.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// What to add to this machine's clock.
    pub offset_us: i64,
    taken: Moment,
    half_round_trip: Duration,
}

impl Estimate {
    /// `sent` and `received` are by this machine's own clock.
    pub fn new(sent: Moment, theirs: Moment, received: Moment) -> Self {
        let half_round_trip = (received - sent) / 2;
        let offset_us = theirs.0 as i64 - (sent + half_round_trip).0 as i64;
        Self { offset_us, taken: received, half_round_trip }
    }

    /// The most by which the offset can be wrong at this time, by this machine's own clock.
    pub fn error(&self, at: Moment) -> Duration {
        self.half_round_trip + (at - self.taken).mul_f64(DRIFT)
    }

    /// The one whose error is less now. So a quick round trip is kept until drift has outweighed it.
    pub fn or_newer(self, newer: Self) -> Self {
        if self.error(newer.taken) < newer.half_round_trip { self } else { newer }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stated_error_covers_drift_and_lopsided_delays_and_ignores_slow_replies() {
        let theirs = |mine: u64| 9_000_000 + mine + mine * 80 / 1_000_000;
        let mut best: Option<Estimate> = None;
        for beat in 0..6000 {
            let (sent, back) = (beat * 100_000, if beat % 20 == 0 { 100 } else { 20_000 });
            let received = Moment(sent + 500 + back);
            let newer = Estimate::new(Moment(sent), Moment(theirs(sent + 500)), received);
            let best = best.insert(best.map_or(newer, |best| best.or_newer(newer)));
            let wrong_by = (received.0 as i64 + best.offset_us).abs_diff(theirs(received.0) as i64);
            assert!(Duration::from_micros(wrong_by) <= best.error(received), "at beat {beat}");
            assert!(best.error(received) < Duration::from_micros(600), "at beat {beat}");
        }
    }
}
