//! Tells by the steady clock whether the wall clock has jumped.
//!
//! A jump may be a fault or a correction, and only time can tell which. What would do lasting harm under a wrong clock
//! therefore goes by the time as it was before the jump, until the new time has lasted for a day, or most other clocks bear it out.

use crate::{Moment, Timestamp};
use std::time::Duration;

/// A smaller difference is no jump. The servers' clocks may differ by this much anyway.
const TOLERANCE: Duration = Duration::from_secs(10);
const BELIEVED_AFTER: Duration = Duration::from_secs(86_400);

/// A reading of both clocks.
type Reading = (Moment, Timestamp);

#[derive(Clone, Copy, Debug)]
pub struct JumpWatch {
    believed: Reading,
    /// The first reading after the last jump, unless the wall clock has come back to the believed time.
    doubted: Option<Reading>,
}

fn carry_forward((then, wall): Reading, now: Moment) -> Timestamp {
    wall + (now - then)
}

fn agree(reading: Reading, (now, wall): Reading) -> bool {
    let expected = carry_forward(reading, now);
    (wall - expected).max(expected - wall) <= TOLERANCE
}

/// Whether most clocks, counting `own`, agree on a time that `own` does not. A clock that is in doubt is `None`.
pub fn is_outvoted(own: Reading, others: &[Option<Reading>]) -> bool {
    let mut sure: Vec<_> = others.iter().flatten().copied().collect();
    sure.sort_unstable_by_key(|reading| carry_forward(*reading, own.0));
    let Some(&middle) = sure.get(sure.len() / 2) else { return false };
    let middle = (own.0, carry_forward(middle, own.0));
    let votes = sure.iter().filter(|other| agree(**other, middle) && !agree(**other, own)).count();
    2 * votes > others.len() + 1
}

impl JumpWatch {
    /// The first reading is believed.
    pub fn new(now: Moment, wall: Timestamp) -> Self {
        Self { believed: (now, wall), doubted: None }
    }

    #[inline]
    pub fn observe(&mut self, now: Moment, wall: Timestamp) {
        let agrees = |reading| agree(reading, (now, wall));
        match self.doubted.filter(|reading| agrees(*reading)) {
            _ if agrees(self.believed) => self.doubted = None,
            Some((since, _)) if now - since >= BELIEVED_AFTER => *self = Self::new(now, wall),
            Some(_) => {}
            None => self.doubted = Some((now, wall)),
        }
    }

    /// Believes a jump that leads to the time which most clocks have kept, counting this one against them. Each other clock
    /// is given by its last reading, or `None` if it is in doubt itself.
    #[inline]
    pub fn accept_correction(&mut self, own: Reading, others: impl Iterator<Item = Option<Reading>>) {
        if self.doubted.is_none() {
            return;
        }
        let bears_out = |other| agree(other, own) && !agree(self.believed, other);
        if others.map(|other| if other.is_some_and(bears_out) { 1 } else { -1 }).sum::<i64>() > 1 {
            *self = Self::new(own.0, own.1);
        }
    }

    /// The time, unless the wall clock is in doubt.
    pub fn undisputed_time(&self, now: Moment) -> Option<Timestamp> {
        self.doubted.is_none().then(|| carry_forward(self.believed, now))
    }

    /// The time as it was before the jump, if the wall clock is in doubt and most of these other clocks have kept that
    /// time. Each is given by its last reading, or `None` if it is in doubt itself.
    #[inline]
    pub fn time_kept_by(
        &self,
        now: Moment,
        others: impl Iterator<Item = Option<Reading>>,
    ) -> Option<Timestamp> {
        self.doubted?;
        let votes = others.map(|other| if other.is_some_and(|it| agree(self.believed, it)) { 1 } else { -1 });
        (votes.sum::<i64>() > 0).then(|| carry_forward(self.believed, now))
    }

    /// How far the wall clock has jumped ahead of the believed time.
    #[inline]
    pub fn lead(&self) -> Duration {
        self.doubted.map_or(Duration::ZERO, |(then, wall)| wall - carry_forward(self.believed, then))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_outvoted_only_by_a_majority_that_agrees() {
        let at = |seconds: u64| Some((Moment(0), Timestamp(0) + Duration::from_secs(seconds)));
        let is_wrong = |others: &[Option<Reading>]| is_outvoted(at(100).unwrap(), others);
        assert!(is_wrong(&[at(0), at(5)]) && is_wrong(&[at(200), at(200), at(200), at(100)]));
        for others in [
            &[][..],
            &[at(0)],
            &[at(0), at(200)],
            &[at(0), None],
            &[at(85), at(95)],
            &[at(0), at(0), at(100)],
        ] {
            assert!(!is_wrong(others), "{others:?}");
        }
    }

    #[test]
    fn a_jump_is_believed_at_once_only_if_it_joins_most_other_clocks() {
        let at = |seconds: u64| Some((Moment(0), Timestamp(0) + Duration::from_secs(seconds)));
        let is_believed = |others: &[Option<Reading>]| {
            let (mut watch, (now, wall)) = (JumpWatch::new(Moment(0), Timestamp(0)), at(15).unwrap());
            watch.observe(now, wall);
            watch.accept_correction((now, wall), others.iter().copied());
            watch.undisputed_time(now).is_some()
        };
        assert!(is_believed(&[at(15), at(20)]) && is_believed(&[at(15), at(15), at(15), None]));
        for others in [&[][..], &[at(15)], &[at(15), None], &[at(15), at(0)], &[at(8); 2], &[at(99); 2]] {
            assert!(!is_believed(others), "{others:?}");
        }
    }

    #[test]
    fn a_jump_is_doubted_until_it_is_undone_or_has_lasted_for_a_day() {
        let hours = |count: u64| Duration::from_secs(3600 * count);
        let mut watch = JumpWatch::new(Moment(0), Timestamp(0) + hours(100));
        let mut read = |now, wall| {
            watch.observe(Moment(0) + hours(now), Timestamp(0) + hours(wall));
            (watch.lead().as_secs() / 3600, watch.undisputed_time(Moment(0)).is_some())
        };
        assert_eq!([read(1, 106), read(2, 102), read(3, 50)], [(5, false), (0, true), (0, false)]);
        assert_eq!([read(4, 109), read(27, 139), read(50, 162)], [(5, false), (12, false), (12, false)]);
        assert_eq!([read(51, 163), read(52, 164)], [(0, true), (0, true)]);
    }
}
