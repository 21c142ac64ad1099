//! The functions that a zone runs by the clock, and what its writer reports about them.
//!
//! Time is divided into *periods* of a tick's interval, counted from 1970. Every zone and every writer therefore
//! agrees on when a period begins, and no schedule has to be stored.

use crate::{RowId, TableId, Timestamp};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A function of the game that no call, message or timer has to ask for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TickDef {
    /// The name under which the game exports it.
    pub name: String,
    /// When it runs.
    pub schedule: Schedule,
}

/// When a [`TickDef`] runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Schedule {
    /// Once in the life of each zone.
    ZoneStart,
    /// Once a period in each zone.
    EveryZone(Interval),
    /// Once a period for each row of the table, as a transaction of its own.
    EveryRow(Interval, TableId),
}

impl Schedule {
    /// The length of a tick's periods. A start hook has none.
    pub fn period(&self) -> Option<Interval> {
        match *self {
            Self::EveryZone(interval) | Self::EveryRow(interval, _) => Some(interval),
            Self::ZoneStart => None,
        }
    }
}

/// The length of a tick's period, in milliseconds. It is at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Interval(pub u64);

impl Interval {
    /// The same length as a `Duration`.
    pub fn duration(self) -> Duration {
        Duration::from_millis(self.millis())
    }

    /// Earlier releases could publish a game with any number here, and its nodes must still start.
    fn millis(self) -> u64 {
        self.0.clamp(1, 1 << 40)
    }

    /// The start of the period that contains `time`.
    pub fn period_at(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0 - time.0 % (self.millis() * 1000))
    }
}

/// One run of a tick, as the log records it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TickRun {
    /// The tick's name.
    pub name: String,
    /// Its row, or [`RowId::of_zone`] if it runs once for the whole zone.
    pub row: RowId,
    /// The tick's interval in the game that ran it.
    pub interval: Interval,
    /// How long after the start of its period it ran, in microseconds.
    pub delay_micros: u64,
}

/// A tick, repeating timer or start hook whose runs have lately failed or been late in one zone.
/// It is displayed as a sentence without a full stop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TickTrouble {
    /// The name under which the game exports the function.
    pub function: String,
    /// How many runs have failed since the trouble began.
    pub failed: u64,
    /// Why the last of them failed.
    pub error: Option<String>,
    /// How many runs have been late since the trouble began.
    pub late: u64,
    /// How late the last of them was, in milliseconds.
    pub late_by_ms: u64,
}

impl fmt::Display for TickTrouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { function, failed, error, late, late_by_ms } = self;
        let times = |count: u64| if count == 1 { "once".into() } else { format!("{count} times") };
        let lateness = (*late > 0).then(|| format!("been late {}, last by {late_by_ms} ms", times(*late)));
        let failure = error.as_ref().map(|error| format!("failed {}: {error}", times(*failed)));
        let parts: Vec<_> = lateness.into_iter().chain(failure).collect();
        write!(f, "`{function}` has {}", parts.join(", and has "))
    }
}

/// Counts of the runs of ticks, repeating timers and start hooks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TickCounts {
    /// All runs, whether or not they changed anything.
    pub runs: u64,
    /// The runs that threw, were rejected or went beyond a limit.
    pub failed: u64,
    /// The runs that began a whole interval, or a second, after they were due.
    pub late: u64,
}

impl std::ops::AddAssign for TickCounts {
    fn add_assign(&mut self, other: Self) {
        self.runs += other.runs;
        self.failed += other.failed;
        self.late += other.late;
    }
}
