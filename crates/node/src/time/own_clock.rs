//! What a node knows of its own wall clock's past. Forgetting never clears a step.

use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_format::replication::Standing;
use zonedb_format::trust::{CLOCK_STEPPED, CLOCK_SUSPECT};
use zonedb_model::clocks::{CLOCKS_AGREE_WITHIN, Offset};
use zonedb_model::{Moment, Timestamp};

/// A node starts as stepped if its clock is further than this beyond its last confirmed time.
pub const DOWNTIME_MAX: Duration = Duration::from_secs(86_400);
/// Small corrections add up to no step while they stay within one part in so many of the time that passes. That is 500 parts
/// in a million, the most drift that NTP corrects.
const DRIFT_DIVISOR: u32 = 2000;
/// They may come in bursts, so a confirmed clock is followed this far beyond that.
const BURST_MAX: Duration = Duration::from_secs(25);

/// Where the clock must be if it has not stepped.
#[derive(Clone, Copy)]
enum Expected {
    /// Near where it was last confirmed, or where drift alone would have brought it.
    Near { latest: Offset, drifted: Offset },
    /// It has started far from this stored time, and may yet be corrected to a plausible one.
    After(Offset),
    /// Nothing shows where it was before its step, so only a steady clock or an operator can clear that.
    Lost,
}

impl Expected {
    fn near(offset: Offset) -> Self {
        Self::Near { latest: offset, drifted: offset }
    }
}

#[derive(Clone, Copy)]
pub struct OwnClock {
    /// The wall clock against the monotonic clock, as last read.
    offset: Offset,
    expected: Expected,
    /// It has been confirmed or accepted in this process.
    is_known: bool,
    last_confirmed: Option<Timestamp>,
}

pub fn around(offset: Offset) -> RangeInclusive<Offset> {
    offset - CLOCKS_AGREE_WITHIN..=offset + CLOCKS_AGREE_WITHIN
}

impl OwnClock {
    pub fn new(offset: Offset) -> Self {
        Self { offset, expected: Expected::near(offset), is_known: false, last_confirmed: None }
    }

    /// Takes what an earlier process had [`Self::to_store`], or a step that it may have made unseen.
    pub fn recall(&mut self, now: Moment, stored: Timestamp) {
        if stored == CLOCK_STEPPED {
            self.expected = Expected::Lost;
        } else {
            (self.expected, self.last_confirmed) =
                (Expected::After(Offset::between(now, stored)), Some(stored));
            self.read(self.offset);
        }
    }

    /// `is_alone` says that most other clocks are known not to have made its step, if it has made one.
    pub fn to_store(self, is_alone: impl FnOnce() -> bool) -> Option<Timestamp> {
        // A clock that has started over a day ahead will do so again, so that step alone need not be stored.
        let will_recur = matches!(self.expected, Expected::After(stored) if self.offset > stored);
        match self.standing() {
            Standing::Stepped if !is_alone() => Some(CLOCK_STEPPED),
            Standing::Stepped | Standing::Suspect if !will_recur => Some(CLOCK_SUSPECT),
            _ => self.last_confirmed,
        }
    }

    #[inline]
    pub fn offset(&self) -> Offset {
        self.offset
    }

    #[inline]
    pub fn standing(&self) -> Standing {
        let is_near = |expected| around(expected).contains(&self.offset);
        match self.expected {
            Expected::Near { .. } if !self.is_known && self.last_confirmed.is_none() => Standing::Blank,
            Expected::Near { latest, drifted } => {
                match (is_near(latest) || is_near(drifted), self.is_known) {
                    (true, true) => Standing::Steady,
                    (false, true) => Standing::Stepped,
                    (true, false) => Standing::Plausible,
                    (false, false) => Standing::Suspect,
                }
            }
            Expected::After(_) => Standing::Suspect,
            Expected::Lost => Standing::Stepped,
        }
    }

    pub fn read(&mut self, offset: Offset) {
        self.offset = offset;
        if let Expected::After(stored) = self.expected
            && (stored - CLOCKS_AGREE_WITHIN..=stored + DOWNTIME_MAX).contains(&offset)
        {
            self.expected = Expected::near(offset);
        }
    }

    /// Other clocks or an operator have vouched for it.
    pub fn make_steady(&mut self) {
        if self.standing() != Standing::Steady {
            self.expected = Expected::near(self.offset);
        }
        self.is_known = true;
    }

    /// It is confirmed at `now`, which is `elapsed` after the last tick.
    pub fn follow(&mut self, now: Moment, elapsed: Duration) {
        self.last_confirmed = Some(self.offset.at(now));
        if let Expected::Near { latest, drifted } = &mut self.expected {
            let drift = elapsed / DRIFT_DIVISOR;
            *drifted = self.offset.clamp(*drifted - drift, *drifted + drift);
            *latest = self.offset.clamp(*drifted - BURST_MAX, *drifted + BURST_MAX);
        }
    }
}
