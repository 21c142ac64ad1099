//! The items that follow the [`Header`] in a packet between nodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_format::fencing::CrashVector;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::{ClockMessage, Header, Relayed, ReplicaMessage};
use zonedb_format::shared::Version;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::schema::Game;
use zonedb_model::{NodeId, ReplicaId, ShardId, Stamp};
use zonedb_shard::{Ack, BorderUpdate, Envelope};

/// The same packet with only the items that `keep` accepts, for a test that loses some and not others.
pub fn sift(packet: &[u8], mut keep: impl FnMut(&Item) -> bool) -> Result<Bytes, Malformed> {
    let (_, items) = Header::read(packet)?;
    let mut sifted = packet[..Header::BYTES].to_vec();
    for item in codec::each(items) {
        let item = item?;
        if keep(&item) {
            codec::append(&item, &mut sifted);
        }
    }
    Ok(sifted.into())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    ReplicaMessage {
        group: GroupId,
        from: ReplicaId,
        to: ReplicaId,
        replica_message: ReplicaMessage,
        /// Empty, unless the note must not be acted on without it: see `Replica::needs_crash_vector`.
        vector: CrashVector,
    },
    /// Consecutive envelopes of one queue, for the writer of `to`.
    Envelopes {
        from: ShardId,
        to: ShardId,
        /// None of their rows, row messages or timers was made by a later game.
        game_version: u64,
        /// None of them was made by a transaction that had seen a later version of the shared tables.
        shared_version: Version,
        /// The logical timestamp of the envelope before them, unless that has been acknowledged.
        previous: Option<Stamp>,
        envelopes: Vec<Envelope>,
    },
    Ack(Ack),
    /// Answers `Envelopes` or `WriterWanted` that came to a node that does not write `to`.
    Redirect {
        from: ShardId,
        to: ShardId,
        writer: Option<NodeId>,
    },
    /// Rows near a border, for the writer of the zone on its other side.
    Border(BorderUpdate),
    /// The writer of `from` asks the writer of `to` for a snapshot of those rows.
    BorderWanted {
        from: ShardId,
        to: ShardId,
        /// It has only heard nothing lately, so it needs none if updates are on their way.
        is_for_silence: bool,
    },
    /// Those that the sender's shards have.
    QuotaViolations(Vec<zonedb_shard::QuotaViolation>),
    /// The writer of `from` has envelopes to send again, and asks whether this node writes `to`.
    WriterWanted {
        from: ShardId,
        to: ShardId,
    },
    /// It does.
    WriterFound {
        from: ShardId,
        to: ShardId,
    },
    /// This game is slow to load and is about to be published, so the receiver should load it now.
    Preload(Arc<Game>),
    /// The sender is still doing that.
    Preloading,
    /// A outbox sender's item, or an answer to one, that goes through a third node.
    Relayed(Box<Relayed>),
    Clock(ClockMessage),
}
