//! The numbered, durable queues between shards, and a shard's queue to itself.
//!
//! An envelope stays in its sender's state until the receiver has committed taking it. The receiver takes
//! only the next number from each sender. So each envelope takes effect once and in order, however often
//! it is sent, and by whichever writer.
//!
//! A shard that has lost transactions uses numbers again. So an envelope counts as taken only if it is also older than the
//! taking. One that is not stops its receiver (see `lost_history`), and its sender keeps it for a restore.

use crate::leg::CallSite;
use crate::log::{RowMessage, Transit};
use crate::shard::queue::Weighed;
use crate::shard::row_metadata::RowMetadata;
use crate::shard::ticks::OldTick;
use crate::shard::timers::Timer;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_model::{CallId, Cells, Frontier, Position, Row, RowId, Seq, ShardId, Stamp};

/// One item of the numbered queue from one shard to another. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: ShardId,
    pub to: ShardId,
    pub seq: Seq,
    /// Of the transaction that sent it.
    pub position: Position,
    pub stamp: Stamp,
    pub bytes: u32,
    pub content: Arc<Content>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// Rows on the move.
    Bundle {
        rows: Vec<(Cells, RowMetadata)>,
        origin: Origin,
    },
    RowMessage(RowMessage),
    /// To their home: these rows arrived at the sender, after so many hops.
    Notices(Vec<(RowId, u64)>),
    /// To their home: these rows were deleted at the sender.
    Tombstones(Vec<RowMetadata>),
    /// This row is about to come, and is detained.
    Coming(RowId),
    /// Its move is paid for.
    Came(RowId),
    /// To their home: the sender is forgetting that these rows went on to these shards, after so many hops.
    Forwardings(Vec<(RowId, ShardId, u64)>),
    /// This large owner is about to come, and its rows will follow it.
    RowsFollow(RowId),
    /// They have all come.
    RowsFollowed(RowId),
    /// To the shard that first sent it: this message has failed for this reason, in a shard that is full of dead letters.
    DeadLetter(RowMessage, String),
    /// To the giver: the rows that its transaction at `position` gave to these owners have reached them. `dependencies` has that
    /// arrival, and the owners' departures from other shards.
    Landed {
        position: Position,
        owners: Vec<RowId>,
        dependencies: Frontier,
    },
    /// Only earlier releases sent this, and it is ignored.
    OldTicks(Vec<OldTick>),
}

/// What has set some rows moving. The first two variants are encoded as the `Option` that logs once had here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    None,
    Call(CallId),
    /// The call has made row transfers in this transaction, whose shard is to hear when they land.
    RowTransfer(CallId, CallSite),
}

impl Origin {
    pub fn call(self) -> Option<CallId> {
        match self {
            Self::None => None,
            Self::Call(call) | Self::RowTransfer(call, _) => Some(call),
        }
    }
}

impl From<Option<CallId>> for Origin {
    fn from(call: Option<CallId>) -> Self {
        call.map_or(Self::None, Self::Call)
    }
}

impl Envelope {
    /// About what it takes on the wire.
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn row_message(&self) -> Option<&RowMessage> {
        if let Content::RowMessage(row_message) = &*self.content { Some(row_message) } else { None }
    }

    /// The latest position at which any row that it carries left `shard`.
    pub fn last_left(&self, shard: ShardId) -> Position {
        let Content::Bundle { rows, .. } = &*self.content else { return Position(0) };
        rows.iter()
            .filter_map(|(_, row_metadata)| row_metadata.trail.departures.get(shard))
            .max()
            .unwrap_or_default()
    }

    /// For each of its `transits`: how many journeys that row's key has begun.
    pub fn hops(&self) -> impl Iterator<Item = u64> {
        let rows = if let Content::Bundle { rows, .. } = &*self.content { &rows[..] } else { &[] };
        rows.iter().map(|(_, row_metadata)| row_metadata.trail.hops)
    }

    pub fn row_ids(&self) -> impl Iterator<Item = RowId> {
        let rows = if let Content::Bundle { rows, .. } = &*self.content { &rows[..] } else { &[] };
        rows.iter().map(|(_, row_metadata)| row_metadata.id)
    }

    /// The rows that it carries.
    pub fn transits(&self) -> impl Iterator<Item = Transit> {
        let rows = if let Content::Bundle { rows, .. } = &*self.content { &rows[..] } else { &[] };
        rows.iter().map(|(cells, row_metadata)| Transit {
            row: Row { id: row_metadata.id, cells: cells.clone() },
            to: self.to,
            seq: self.seq,
        })
    }
}

impl Content {
    pub fn envelope_bytes(&self) -> u32 {
        const HEADER_BYTES: u32 = 32;
        let size = postcard::experimental::serialized_size(self).expect("our own types can be measured");
        u32::try_from(size).unwrap_or(u32::MAX).saturating_add(HEADER_BYTES)
    }
}

/// Shard `from` has committed the taking of every envelope from `to` up to `seq`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    pub from: ShardId,
    pub to: ShardId,
    pub seq: Seq,
    /// Of the transaction that took envelope `seq`.
    pub position: Position,
    pub stamp: Stamp,
}

impl Ack {
    /// Whether the envelope with this number and logical timestamp is among those.
    pub fn covers(&self, seq: Seq, stamp: Stamp) -> bool {
        seq <= self.seq && stamp < self.stamp
    }
}

/// Work that a transaction leaves for a later one in the same shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeferredTask {
    RowMessage(RowMessage),
    /// These rows came for an owner who had gone. It goes before all other work (see `row_transfers`).
    Chase {
        rows: Vec<RowId>,
        origin: Origin,
    },
    /// These rows were too many to be deleted along with their owner. Only earlier releases leave this.
    Delete {
        owner: RowId,
        rows: Vec<RowId>,
    },
    /// Applies this staged part of an upload to the shared tables.
    ApplyUpload {
        index: u32,
    },
    /// These rows were too many to go along with their owner, which waits for them in the shard `to`.
    Follow {
        rows: Vec<RowId>,
        to: ShardId,
        origin: Option<CallId>,
    },
    /// Comes after the last step that has deleted a large owner's rows, or sent them to the shard `to`.
    Followed {
        owner: RowId,
        to: Option<ShardId>,
    },
    /// These rows were condemned when their owner was deleted.
    Purge {
        owner: RowId,
        rows: Vec<RowId>,
    },
    /// Gives shared rows these timers, as one more step of the upload before it. It takes cluster version 4.
    UploadTimers(Vec<(RowId, Vec<Timer>)>),
}

impl Weighed for Envelope {
    fn weight(&self) -> usize {
        self.bytes()
    }
}

impl Weighed for Arc<DeferredTask> {
    fn weight(&self) -> usize {
        // The sum of the weights is part of the checkpoint, so it must not depend on the sizes of types.
        const OVERHEAD_BYTES: usize = 112;
        OVERHEAD_BYTES
            + match &**self {
                DeferredTask::RowMessage(row_message) => row_message.variable_bytes(),
                DeferredTask::Chase { rows, .. }
                | DeferredTask::Delete { rows, .. }
                | DeferredTask::Follow { rows, .. }
                | DeferredTask::Purge { rows, .. } => size_of_val(&rows[..]),
                DeferredTask::UploadTimers(timers) => zonedb_model::codec::encode(timers).len(),
                DeferredTask::ApplyUpload { .. } | DeferredTask::Followed { .. } => 0,
            }
    }
}
