//! What a node knows of its own wall clock's past. Forgetting never clears a step.

use std::ops::RangeInclusive;
use std::time::Duration;
use zonedb_format::replication::Standing;
use zonedb_format::trust::CLOCK_STEPPED;
use zonedb_model::clocks::{CLOCKS_AGREE_WITHIN, Offset};
use zonedb_model::{Moment, Timestamp};

/// A node starts as stepped if its clock is further than this beyond its last confirmed time.
const DOWNTIME_MAX: Duration = Duration::from_secs(86_400);
/// Small corrections add up to no step while they stay within one part in so many of the time that passes. That is 500 parts
/// in a million, the most drift that NTP corrects.
const DRIFT_DIVISOR: u32 = 2000;

/// Where the clock must be if it has not stepped.
#[derive(Clone, Copy)]
enum Expected {
    Near(Offset),
    /// It has started far from this stored time, and may yet be corrected to a plausible one.
    After(Offset),
    /// Nothing shows where it was before its step, so only a steady clock or an operator can clear that.
    Lost,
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
        Self { offset, expected: Expected::Near(offset), is_known: false, last_confirmed: None }
    }

    /// Takes what an earlier process had [`Self::to_store`].
    pub fn recall(&mut self, now: Moment, stored: Timestamp) {
        if stored == CLOCK_STEPPED {
            self.expected = Expected::Lost;
        } else {
            (self.expected, self.last_confirmed) =
                (Expected::After(Offset::between(now, stored)), Some(stored));
            self.read(self.offset);
        }
    }

    /// A clock that has started over a day ahead will do so again, so that step alone need not be stored.
    pub fn to_store(self) -> Option<Timestamp> {
        let will_recur = matches!(self.expected, Expected::After(stored) if self.offset > stored);
        if self.standing() == Standing::Stepped && !will_recur {
            Some(CLOCK_STEPPED)
        } else {
            self.last_confirmed
        }
    }

    #[inline]
    pub fn offset(&self) -> Offset {
        self.offset
    }

    #[inline]
    pub fn standing(&self) -> Standing {
        match self.expected {
            Expected::Near(expected) if around(expected).contains(&self.offset) => {
                if self.is_known {
                    Standing::Steady
                } else {
                    Standing::Unknown
                }
            }
            _ => Standing::Stepped,
        }
    }

    /// Whether its folder would have shown a step that the node had seen. An empty one would not.
    pub fn has_past(&self) -> bool {
        self.last_confirmed.is_some()
    }

    pub fn read(&mut self, offset: Offset) {
        self.offset = offset;
        if let Expected::After(stored) = self.expected
            && (stored - CLOCKS_AGREE_WITHIN..=stored + DOWNTIME_MAX).contains(&offset)
        {
            self.expected = Expected::Near(offset);
        }
    }

    /// It shows the time to which another clock has stepped, so it may have made the same step unseen.
    pub fn share_step(&mut self) {
        self.expected = Expected::Lost;
    }

    /// Other clocks or an operator have vouched for it.
    pub fn make_steady(&mut self) {
        if self.standing() == Standing::Stepped {
            self.expected = Expected::Near(self.offset);
        }
        self.is_known = true;
    }

    /// It is confirmed at `now`, which is `elapsed` after the last tick.
    pub fn follow(&mut self, now: Moment, elapsed: Duration) {
        self.last_confirmed = Some(self.offset.at(now));
        if let Expected::Near(expected) = &mut self.expected {
            let drift = elapsed / DRIFT_DIVISOR;
            *expected = self.offset.clamp(*expected - drift, *expected + drift);
        }
    }
}
