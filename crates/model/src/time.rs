//! The two clocks that a core is told of.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on one process's steady clock. It never goes back, and means nothing elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment(pub u64);

/// Microseconds since 1970 by some machine's wall clock, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

macro_rules! arithmetic {
    ($clock:ty) => {
        impl Add<Duration> for $clock {
            type Output = Self;

            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.as_micros() as u64))
            }
        }

        /// Zero if `earlier` is in fact later.
        impl Sub for $clock {
            type Output = Duration;

            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

arithmetic!(Moment);
arithmetic!(Timestamp);

/// How long a player stays online without a connection.
pub const LEASE: Duration = Duration::from_secs(10);
