//! How much memory a server's process has, and how much more it could get.

use serde::{Deserialize, Serialize};

/// A server is short of memory once less than one part in this many is left. `monitoring/alerts.yml` has the same rule.
const SHORT_BELOW_ONE_IN: u64 = 10;

/// In bytes. All are zero while they are unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// What the process has in memory.
    pub resident: u64,
    /// The size of its machine's memory, or the limit of its control group if that is less. Other processes may share it.
    pub limit: u64,
    /// The part of that which no process has taken.
    pub available: u64,
}

impl Memory {
    pub fn is_known(&self) -> bool {
        self.limit > 0
    }

    pub fn is_short(&self) -> bool {
        self.available < self.limit / SHORT_BELOW_ONE_IN
    }
}
