//! A span of time that is stored with a row, and measured by the steady clocks of the row's writers.
//!
//! Wall clocks jump, and differ between nodes. A steady clock means nothing to another writer. So each writer adds what
//! it has measured itself. The time in transit and around a failover goes uncounted, which can only lengthen a wait.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{Moment, Position, ShardId};

/// A failover loses at most this much of the count. Each store takes a transaction.
const STORE_EVERY: Duration = Duration::from_secs(4);

/// A reading of one writer's steady clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The writer's shard, and the position at which it began to lead.
    pub writer: (ShardId, Position),
    pub now: Moment,
}

/// The default is at zero, and is not running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stopwatch {
    counted: Duration,
    /// When `counted` was right, if it has been running since.
    started: Option<Reading>,
}

impl Stopwatch {
    pub fn read(self, at: Reading) -> Duration {
        self.counted + self.since_start(at).unwrap_or_default()
    }

    fn since_start(self, at: Reading) -> Option<Duration> {
        self.started.filter(|it| it.writer == at.writer && it.now <= at.now).map(|it| at.now - it.now)
    }

    /// The same, running by this writer's clock. It is unchanged unless it should be stored. Time beyond `goal` is not.
    pub fn running(self, at: Reading, goal: Duration) -> Self {
        let is_current = self.counted >= goal || self.since_start(at).is_some_and(|span| span < STORE_EVERY);
        if is_current { self } else { self.at_most(Duration::MAX, at) }
    }

    /// The same, running, and set back to `most` if it is past that.
    pub fn at_most(self, most: Duration, at: Reading) -> Self {
        Self { counted: self.read(at).min(most), started: Some(at) }
    }

    /// For a row that leaves this writer.
    pub fn stopped(self, at: Reading) -> Self {
        Self { counted: self.read(at), started: None }
    }
}
