//! What each of the game's functions has cost a node, as the node tells operators.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::ShardId;

/// One node's figures. They begin anew whenever it loads a game.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionReport {
    /// The shards that the node writes.
    pub shards: Vec<ShardId>,
    /// The time that each function's `recent` counts cover.
    pub recent_span: Duration,
    /// The functions that have run, in the order of their names.
    pub functions: Vec<FunctionStats>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionStats {
    pub name: String,
    pub total: RunCounts,
    pub recent: RunCounts,
    /// The time and the shard of the longest run in the last minute or two.
    pub longest: Option<(Duration, ShardId)>,
    /// In how many shards it has to wait for being slow.
    pub throttled_shards: u32,
    pub last_error: Option<LastError>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunCounts {
    /// A run that is put off and made again counts each time.
    pub runs: u64,
    /// Their processor time.
    pub time: Duration,
    /// The runs that the game has ended with `ctx.reject`.
    pub rejected: u64,
    /// The runs that have thrown, or have gone beyond a limit.
    pub failed: u64,
}

impl RunCounts {
    /// What has been added to the `earlier` counts.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            runs: self.runs - earlier.runs,
            time: self.time - earlier.time,
            rejected: self.rejected - earlier.rejected,
            failed: self.failed - earlier.failed,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastError {
    /// The wording for the game's developer, which may quote any row.
    pub text: String,
    pub shard: ShardId,
    pub age: Duration,
}
