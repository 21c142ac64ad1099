//! What a node is given, and what it asks for in return.

use crate::disk::{CheckpointJob, GroupId, Write};
use zonedb_model::{Message, NodeId, Peer, ShardId};

#[derive(Clone, Debug)]
pub struct Config {
    /// The same at every start, whatever became of the disk.
    pub id: NodeId,
    /// Where other servers reach this node.
    pub address: String,
    pub machine: String,
    /// Whether it may hold shards, and a replica of the directory. Read when it joins.
    pub hosts_shards: bool,
    pub hosts_directory: bool,
    /// How many `Peer::Seed` addresses the driver has. They are asked until one gives a map.
    pub seeds: u16,
    /// Must differ from start to start.
    pub random_seed: u64,
}

#[derive(Debug)]
pub enum Effect {
    /// A node that is not on the map is answered on the connection that it made.
    Send(Peer, Message),
    /// Answer with `on_synced` or `on_disk_failed`.
    Write(Write),
    /// Encode it, replace the group's checkpoint atomically and durably, and answer with `on_checkpointed`
    /// or `on_disk_failed`. A group has one at a time.
    Checkpoint(CheckpointJob),
    /// In order with `Checkpoint`. It needs no answer.
    DropCheckpoint(GroupId),
    /// A line that the game logged.
    Log(ShardId, String),
}

/// Gauges, and counts since the start.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub replicas: u64,
    pub writers: u64,
    /// Replicas that have not yet heard every other voter, or caught up.
    pub recovering: u64,
    pub feeds: u64,
    pub log_bytes: u64,
    pub requests: u64,
    pub declined: u64,
    pub overloaded: u64,
    /// Transactions and Raft entries that this node proposed.
    pub transactions: u64,
    pub entries: u64,
    pub elections_started: u64,
    pub elections_won: u64,
    pub checkpoints: u64,
    pub snapshots_sent: u64,
    pub snapshots_installed: u64,
    /// How many entries took up to `1 << i` microseconds, and over half that, from proposal to commit.
    pub commit_micros: [u64; 24],
}
