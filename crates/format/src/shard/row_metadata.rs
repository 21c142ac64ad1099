//! What a shard keeps about a row beside its cells.
//!
//! A key's row metadata is in one place at a time: with its row, in an envelope, or at the key's home while it
//! has no row. That is what lets a call be recognised, and a key be created again, after any journey.

use crate::shard::calls::Calls;
use crate::shard::leases::Leases;
use crate::shard::order::Order;
use crate::shard::timers::Timer;
use serde::{Deserialize, Serialize, Serializer};
use std::sync::Arc;
use zonedb_model::{Frontier, RowId, Seq, ShardId, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowMetadata {
    pub id: RowId,
    pub trail: Trail,
    pub timers: Vec<Timer>,
    pub calls: Option<Arc<Calls>>,
    pub extras: Extras,
}

/// The row metadata that few rows have.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "StoredExtras<Leases, Order>")]
pub struct Extras {
    pub leases: Option<Leases>,
    pub order: Order,
}

/// The first two variants are encoded as the `Option` that logs once had here.
#[derive(Serialize, Deserialize)]
enum StoredExtras<L, O> {
    None,
    Leases(L),
    WithOrder(Option<L>, O),
}

impl Serialize for Extras {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match &self.leases {
            leases if !self.order.is_empty() => StoredExtras::WithOrder(leases.as_ref(), &self.order),
            Some(leases) => StoredExtras::Leases(leases),
            None => StoredExtras::None,
        };
        stored.serialize(serializer)
    }
}

impl From<StoredExtras<Leases, Order>> for Extras {
    fn from(stored: StoredExtras<Leases, Order>) -> Self {
        match stored {
            StoredExtras::None => Self { leases: None, order: Order::new() },
            StoredExtras::Leases(leases) => Self { leases: Some(leases), order: Order::new() },
            StoredExtras::WithOrder(leases, order) => Self { leases, order },
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trail {
    /// For each shard that a row of this key has left or been deleted in, the last position where it was.
    pub departures: Frontier,
    /// Counts the key's journeys, so that its home can tell old news of it from new.
    pub hops: u64,
}

/// Where a key's row metadata went. Its home has one exactly while they are away. Others' expire.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pointer {
    pub to: ShardId,
    /// The envelope that took them, if they went from here to there.
    pub seq: Option<Seq>,
    pub hops: u64,
    pub since: Timestamp,
}
