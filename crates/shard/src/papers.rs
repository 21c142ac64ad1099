//! What a shard keeps about a row beside its cells.
//!
//! A key's papers are in one place at a time: with its row, in an envelope, or at the key's home while it
//! has no row. That is what lets a call be recognised, and a key be created again, after any journey.

use crate::calls::Calls;
use crate::leases::Leases;
use crate::timers::Timer;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_model::{Frontier, RowId, Seq, ShardId, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Papers {
    pub id: RowId,
    pub trail: Trail,
    pub timers: Vec<Timer>,
    pub calls: Option<Arc<Calls>>,
    pub leases: Option<Leases>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trail {
    /// For each shard that a row of this key has left or been deleted in, the last position where it was.
    pub departures: Frontier,
    /// Counts the key's journeys, so that its home can tell old news of it from new.
    pub hops: u64,
}

/// Where a key's papers went. Its home has one exactly while they are away. Others' expire.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pointer {
    pub to: ShardId,
    /// The envelope that took them, if they went from here to there.
    pub seq: Option<Seq>,
    pub hops: u64,
    pub since: Timestamp,
}
