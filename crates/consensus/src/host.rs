//! What a replica's consensus reads of the node that it runs on, and what it asks that node to do.

use bytes::Bytes;
use std::time::Duration;
use zonedb_format::map::{Map, Placement};
use zonedb_format::members::GroupMember;
use zonedb_format::replication::{DiskVersion, Health, ReplicaMessage};
use zonedb_model::{Moment, NodeId, ReplicaId};

/// Rises by one with each write of a node. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// A change to what the disk has of a replica.
pub enum Change {
    /// Replaces the records from index `first` on.
    Append {
        first: u64,
        records: Vec<Bytes>,
    },
    Trim {
        below: u64,
    },
    /// Drops the records and the state.
    Clear,
    State(Bytes),
}

pub enum Output {
    /// A message that is not urgent may wait for the next heartbeat.
    Send {
        to: GroupMember,
        message: ReplicaMessage,
        needs_crash_vector: bool,
        is_urgent: bool,
    },
    /// The change belongs in the write that [`Host::next_write`] names.
    Store(Change),
    /// [`crate::Consensus::on_synced`] must be called once that write is durable.
    AwaitSync,
    /// [`crate::Consensus::tend`] must be called at once.
    Rouse,
    Campaigned,
    Elected,
    /// The replica no longer leads, and a later leader may commit or drop its uncommitted entries.
    Deposed,
    /// The group has a new leader, on this node.
    LeaderFound(NodeId),
}

/// What an input may change at once. Everything else waits in the batch of outputs.
pub trait Host: View {
    /// Adds to the input's batch of outputs.
    fn emit(&mut self, output: Output);
    fn nonce(&mut self) -> u64;
    /// A random span from `span` to twice `span`.
    fn jitter(&mut self, span: Duration) -> Duration;
    /// Begins or goes on exchanging heartbeats with a node. One that is not watched counts as up.
    fn watch(&mut self, node: NodeId);
}

/// A node, as one of its replicas sees it.
pub trait View {
    fn now(&self) -> Moment;
    fn me(&self) -> NodeId;
    fn health(&self) -> Health;
    /// Whether the node's clock has been unconfirmed for so long that it had better not lead.
    fn is_clock_doubted(&self) -> bool;

    fn map(&self) -> &Map;
    /// Where the map puts the replica's group.
    fn placement(&self) -> &Placement;
    /// Whether the map says that a replica has left the group for good.
    fn is_retired(&self, replica: ReplicaId) -> bool;
    /// Whether a node is on this node's machine.
    fn is_beside(&self, node: NodeId) -> bool;

    fn is_up(&self, node: NodeId) -> bool;
    /// Whether the groups that a node leads should elect other leaders.
    fn is_silent(&self, node: NodeId) -> bool;
    /// Whether this node agrees with another that has found `node` silent.
    fn confirms_silence(&self, node: NodeId) -> bool;
    /// Whether a node takes no more part, but still answers questions.
    fn has_stopped(&self, node: NodeId) -> bool;
    /// Whether a node's disk takes no new entries.
    fn is_blocked(&self, node: NodeId) -> bool;
    fn sync_time(&self, node: NodeId) -> Duration;
    /// How long this node typically waits for another.
    fn delay(&self, node: NodeId) -> Duration;
    /// Whether an operator has named a node as away, and it has not been heard of since.
    fn is_waived(&self, node: NodeId) -> bool;

    /// The first version that this process gives its disk.
    fn first_version(&self) -> DiskVersion;
    fn next_write(&self) -> WriteId;
    fn is_synced(&self, write: WriteId) -> bool;
    fn has_disk_failed(&self) -> bool;
    /// Whether new entries must be turned away for now.
    fn is_disk_full(&self) -> bool;
    /// Since when the log has nearly filled the disk, if it has.
    fn cramped_since(&self) -> Option<Moment>;
    /// Whether every peer that may be up has said what it has heard of this node's disk.
    fn is_disk_checked(&self) -> bool;

    /// Whether the replica serves a feed, and so wants to hear of each commit at once.
    fn is_watched(&self) -> bool;
    /// Whether the replica is fetching or storing a snapshot.
    fn is_fetching(&self) -> bool;
    /// Whether the replica's state has been level with a leader's since it started or took a snapshot.
    fn is_caught_up(&self) -> bool;
}
