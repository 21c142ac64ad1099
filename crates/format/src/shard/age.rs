//! The time that a shard's writers have together seen pass, by which it forgets the records of calls.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::Timestamp;

/// Time is counted in periods that are as long as a session's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Age {
    /// How long the present period has lasted, and the lowest reading of a writer's clock in it.
    pub elapsed: Duration,
    pub lowest: Timestamp,
    /// The latest birth of any call so far, and of any before the present period began.
    pub latest_birth: Timestamp,
    pub birth_before_period: Timestamp,
    /// The lowest reading in the last whole period, unless no call had been born as late when that period began.
    pub long_ago: Timestamp,
}
