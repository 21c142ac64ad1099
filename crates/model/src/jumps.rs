//! Tells by the steady clock whether the wall clock has jumped.
//!
//! A jump may be a fault or a correction, and only time can tell which. What would do lasting harm under a wrong clock
//! therefore goes by the time as it was before the jump, until the new time has lasted for a day, or most other clocks bear it out.

use crate::{Moment, Stamp, Timestamp};
use std::time::Duration;

/// A smaller difference is no jump. The servers' clocks may differ by this much anyway.
pub(crate) const TOLERANCE: Duration = Duration::from_secs(10);
const BELIEVED_AFTER: Duration = Duration::from_secs(86_400);

/// A reading of both clocks.
pub(crate) type Reading = (Moment, Timestamp);

#[derive(Clone, Copy, Debug)]
pub struct JumpWatch {
    believed: Reading,
    /// The first reading after the last jump, unless the wall clock has come back to the believed time.
    doubted: Option<Reading>,
}

pub(crate) fn carry_forward((then, wall): Reading, now: Moment) -> Timestamp {
    wall + (now - then)
}

/// How far apart two clocks are. The second reading must not be the older one.
pub(crate) fn distance(reading: Reading, (now, wall): Reading) -> Duration {
    let expected = carry_forward(reading, now);
    (wall - expected).max(expected - wall)
}

pub(crate) fn agree(reading: Reading, later: Reading) -> bool {
    distance(reading, later) <= TOLERANCE
}

/// What to take another clock to show, whose reading `wall` may be up to `delay` old. That is `wall`, unless the delay alone
/// could be why it seems too far behind `time`.
pub fn allow_for_delay(wall: Timestamp, delay: Duration, time: Timestamp) -> Timestamp {
    if time - wall > TOLERANCE && time - wall <= TOLERANCE + delay { wall + delay } else { wall }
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

/// Doubts a clock that starts over a day after the last transaction in its node's logs, as if it had jumped. The world may
/// have been switched off for so long, or the clock may be wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct StartWatch {
    /// The time of that transaction, as of the node's start.
    logged: Option<Reading>,
}

impl StartWatch {
    /// For each log that the node has recovered. The stamp of one that has no transaction is 0.
    pub fn recall(&mut self, now: Moment, last: Stamp) {
        if last > Stamp(0) {
            self.logged = self.logged.max(Some((now, Timestamp(last.0))));
        }
    }

    /// Ends the doubt after a day, or once another node has this time and does not doubt it.
    pub fn review(&mut self, time: Reading, mut undoubted: impl Iterator<Item = Reading>) {
        self.logged
            .take_if(|(since, _)| time.0 - *since >= BELIEVED_AFTER || undoubted.any(|it| agree(it, time)));
    }

    /// The steady clock has stood still for `span`.
    pub fn on_suspended(&mut self, span: Duration) {
        self.logged = self.logged.map(|(then, wall)| (then, wall + span));
    }

    /// How far this time is ahead of the logs, if that is in doubt.
    #[inline]
    pub fn lead(&self, (now, wall): Reading) -> Duration {
        let lead = self.logged.map(|logged| wall - carry_forward(logged, now));
        lead.filter(|lead| *lead > BELIEVED_AFTER).unwrap_or_default()
    }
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

    /// The steady clock has stood still for `span`. So it is no jump that the wall clock has gained that much on it.
    pub fn on_suspended(&mut self, span: Duration) {
        self.believed.1 = self.believed.1 + span;
        self.doubted = self.doubted.map(|(then, wall)| (then, wall + span));
    }

    /// The time, unless the wall clock is in doubt.
    pub fn undisputed_time(&self, now: Moment) -> Option<Timestamp> {
        self.doubted.is_none().then(|| carry_forward(self.believed, now))
    }

    /// Whether this is the believed time.
    pub fn believes(&self, time: Reading) -> bool {
        agree(self.believed, time)
    }

    /// How far this time has jumped ahead of the believed time.
    #[inline]
    pub fn lead(&self, time: Reading) -> Duration {
        if self.believes(time) { Duration::ZERO } else { time.1 - carry_forward(self.believed, time.0) }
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
    fn a_start_long_after_the_logs_end_is_doubted_for_a_day_or_until_another_node_has_that_time() {
        let hours = |count: u64| Duration::from_secs(3600 * count);
        let at = |now, wall| (Moment(0) + hours(now), Timestamp(0) + hours(wall));
        let lead = |time, others: &[Reading]| {
            let mut watch = StartWatch::default();
            [5, 10, 0].into_iter().for_each(|last| watch.recall(Moment(0), Stamp(at(0, last).1.0)));
            watch.review(time, others.iter().copied());
            watch.lead(time).as_secs() / 3600
        };
        assert_eq!([at(0, 34), at(0, 35), at(23, 133), at(24, 134)].map(|it| lead(it, &[])), [0, 25, 100, 0]);
        assert_eq!([at(0, 10), at(0, 110)].map(|other| lead(at(1, 111), &[other])), [100, 0]);
    }

    #[test]
    fn a_jump_is_doubted_until_it_is_undone_or_has_lasted_for_a_day() {
        let hours = |count: u64| Duration::from_secs(3600 * count);
        let mut watch = JumpWatch::new(Moment(0), Timestamp(0) + hours(100));
        let mut read = |now, wall| {
            let (now, wall) = (Moment(0) + hours(now), Timestamp(0) + hours(wall));
            watch.observe(now, wall);
            (watch.lead((now, wall)).as_secs() / 3600, watch.undisputed_time(Moment(0)).is_some())
        };
        assert_eq!([read(1, 106), read(2, 102), read(3, 50)], [(5, false), (0, true), (0, false)]);
        assert_eq!([read(4, 109), read(27, 139), read(50, 162)], [(5, false), (12, false), (12, false)]);
        assert_eq!([read(51, 163), read(52, 164)], [(0, true), (0, true)]);
    }
}
