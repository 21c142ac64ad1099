//! Says which entries of a log are beyond the retention (S4).
//!
//! Logs are kept in memory, so a long retention has a bound in bytes too. Without it, ordinary load would fill a log.

use crate::api::LONG_HISTORY_DIVISOR;
use crate::context::NodeContext;
use std::time::Duration;
use zonedb_consensus::Log;
use zonedb_format::feed::RETENTION_SLACK;
use zonedb_model::Moment;

/// An entry expires at the age `longest`, or at the age `assured` if `bytes` follow it.
#[derive(Clone, Copy)]
pub struct Retention {
    pub longest: Duration,
    pub assured: Duration,
    pub bytes: usize,
}

impl Retention {
    pub fn of(node: &NodeContext) -> Self {
        let world = &node.map().world;
        Self {
            longest: world.retention + RETENTION_SLACK,
            assured: world.assured_retention() + RETENTION_SLACK,
            bytes: node.config.limits.log_bytes / LONG_HISTORY_DIVISOR,
        }
    }

    /// The bounds for a follower or a reader that is catching up.
    pub fn with_grace(self, grace: Duration) -> Self {
        Self { longest: self.longest + grace, assured: self.assured + grace, bytes: 2 * self.bytes }
    }

    pub fn fraction(self, part: f32) -> Self {
        let bytes = (self.bytes as f32 * part) as usize;
        Self { longest: self.longest.mul_f32(part), assured: self.assured.mul_f32(part), bytes }
    }

    /// The last entry that has expired, going by when the log got it, or else the log's base.
    pub fn last_expired(self, log: &Log, now: Moment) -> u64 {
        let older_than = |age| log.first_not(|slot| now - slot.at > age) - 1;
        older_than(self.longest).max(older_than(self.assured).min(log.last_followed_by(self.bytes)))
    }
}
