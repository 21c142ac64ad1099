//! How wall clocks are compared, and what a node says when it may not write by its own. The node's `time` module judges.

use crate::{Moment, Timestamp};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

/// Two clocks agree if they differ by no more than this. A wall clock that moves further than this against its machine's
/// monotonic clock has stepped.
pub const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(5);

/// A wall clock's reading less this process's monotonic clock, in microseconds. It stays the same while both run steadily.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offset(i64);

impl Offset {
    /// For a clock that reads `wall` at `now`.
    pub fn between(now: Moment, wall: Timestamp) -> Self {
        Self(i64::try_from(wall.0).unwrap_or(i64::MAX).saturating_sub_unsigned(now.0))
    }

    /// What that clock reads at `now`.
    #[inline]
    pub fn at(self, now: Moment) -> Timestamp {
        Timestamp(now.0.saturating_add_signed(self.0))
    }

    /// How many seconds that clock is ahead of another, to the nearest one.
    pub fn seconds_after(self, other: Self) -> i64 {
        self.0.saturating_sub(other.0).saturating_add(500_000).div_euclid(1_000_000)
    }
}

impl Add<Duration> for Offset {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add_unsigned(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Offset {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub_unsigned(span.as_micros() as u64))
    }
}

/// Why a node's clock is not confirmed. It is displayed as the rest of a sentence whose subject is the node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClockDoubt {
    /// Enough clocks agree with its own, but every one of them has stepped.
    Stepped {
        /// What its clock reads.
        time: Timestamp,
    },
    /// Too few clocks agree with its own, and some disagree.
    Disputed {
        /// Each such machine, with the seconds by which its clock is ahead.
        disagreeing: Vec<(String, i64)>,
        unheard: Vec<String>,
    },
    /// It has heard too few clocks, and none of them disagrees.
    Unheard { machines: Vec<String> },
}

impl fmt::Display for ClockDoubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("may not write by its clock, because ")?;
        match self {
            Self::Stepped { .. } => f.write_str(
                "its clock has stepped, or its machine was suspended or off for over a day, and so has every clock that \
                 agrees with it. A node that starts beside such a clock shares its step. Correct the clocks, or run \
                 `zonedb accept-time` if they are right",
            ),
            Self::Disputed { disagreeing, unheard } => {
                let differs = |(machine, seconds): &(String, i64)| {
                    let side = if *seconds < 0 { "behind" } else { "ahead" };
                    format!("{machine} is {} s {side}", seconds.unsigned_abs())
                };
                let differences = disagreeing.iter().map(differs).collect::<Vec<_>>().join(", ");
                write!(f, "too few machines' clocks agree with its own ({differences}). Correct the wrong clocks")?;
                match unheard.is_empty() {
                    true => Ok(()),
                    false => write!(f, ", or bring back the machines that it has not heard ({})", unheard.join(", ")),
                }
            }
            Self::Unheard { machines } => write!(
                f,
                "it has heard too few machines' clocks. Bring back those that it has not heard ({}), or run `zonedb \
                 stop-waiting` for those that are gone for good, if no disk has been put back to an earlier state",
                machines.join(", ")
            ),
        }
    }
}
