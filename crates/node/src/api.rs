//! What a node is given, and what it asks for in return.

use crate::disk::{CheckpointJob, Write};
use crate::offload::Job;
use zonedb_format::feed::LONG_HISTORY_BYTES;
use zonedb_format::map::Holds;
use zonedb_format::operator::Weight;
use zonedb_format::replica::GroupId;
use zonedb_format::replication::ClockSource;
use zonedb_format::{Message, Peer};
use zonedb_model::ticks::TickCounts;
use zonedb_model::{NodeId, ShardId, Spans};

/// History beyond the assured retention may take this fraction of a log's limit.
pub const LONG_HISTORY_DIVISOR: usize = 8;
/// What all of a node's logs keep for a backup may take this fraction of one log's limit.
pub const BACKUP_HISTORY_DIVISOR: usize = 4;

#[derive(Clone, Debug)]
pub struct Config {
    /// The same at every start, whatever became of the disk.
    pub id: NodeId,
    /// An operator chose `id`, so a process with an empty disk is meant to replace a node that has it.
    pub id_is_given: bool,
    /// Where other servers reach this node.
    pub address: String,
    pub machine: String,
    /// The boot id of its kernel, unless the operator has given `machine`.
    pub kernel: Option<String>,
    /// The wall clock that it reads, if that can be told from those of other nodes.
    pub clock_source: Option<ClockSource>,
    pub holds: Holds,
    /// How many `Peer::Seed` addresses the driver has. They are asked until one gives a map.
    pub seeds: u16,
    /// Must differ from start to start.
    pub random_seed: u64,
    /// Used while this node is the directory's writer.
    pub planning: zonedb_directory::Settings,
    pub limits: Limits,
}

/// The sizes that a simulation makes small.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub shard: zonedb_shard::Limits,
    /// A shard with more than this uncommitted declines calls.
    pub uncommitted_bytes: usize,
    /// So does a shard whose retained log is larger than this.
    pub log_bytes: usize,
    /// A node with more than this waiting for its disk declines calls, and drops what it is sent to store.
    pub unsynced_bytes: usize,
    /// A log is not worth a checkpoint until it has grown by this much.
    pub checkpoint_bytes: usize,
    /// The size of a snapshot's pieces. A feed snapshot's parts are no larger.
    pub piece_bytes: usize,
    /// A node with this many feed snapshots waiting to be begun refuses gateways more.
    pub feed_snapshots_waiting: usize,
    /// What one shard may have on its way to another, unacknowledged.
    pub outbox_sender_bytes: usize,
    /// A node proposes no more demotions than this, so that its calls go on meanwhile.
    pub demotions_per_second: u64,
    /// A zone with fewer calls or watchers than these refuses no call for its watchers' lateness.
    pub brake: crate::brake::Thresholds,
    /// A node moves no more writers than this to where the map wants them.
    pub handovers_per_second: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            shard: zonedb_shard::Limits::default(),
            uncommitted_bytes: 16 << 20,
            log_bytes: LONG_HISTORY_BYTES * LONG_HISTORY_DIVISOR,
            unsynced_bytes: 256 << 20,
            checkpoint_bytes: 16 << 10,
            piece_bytes: 128 << 10,
            feed_snapshots_waiting: 256,
            outbox_sender_bytes: 512 << 10,
            // Two nodes then demote a third in all the zones of the largest world within a second.
            demotions_per_second: 10_240,
            brake: Default::default(),
            handovers_per_second: 160,
        }
    }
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
    /// Run it soon, on another thread if there is one, whatever has become of the disk. It needs no answer.
    Offload(Job),
    /// A line that the game logged.
    Log(ShardId, String),
}

/// Gauges, and counts since the start.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub replicas: u64,
    pub writers: u64,
    /// Replicas that have not yet heard enough voters, or caught up.
    pub recovering: u64,
    pub feeds: u64,
    /// Feeds that are not level: they wait for a feed snapshot, or are being sent one, or are behind.
    pub backfills: u64,
    /// Most of its peers find it slow.
    pub is_slow: bool,
    /// Since it started, the node has let go of logs that it had kept for a backup.
    pub has_given_up_logs: bool,
    /// Its share of the load, as the directory last told it.
    pub weight: Weight,
    /// The servers that it reaches only through another node.
    pub cut_links: u64,
    pub dead_letters: u64,
    /// The failed requests that nobody awaited, and for whose dead letters their zone had no room.
    pub dead_letters_dropped: u64,
    pub log_bytes: u64,
    /// The game's calls, handlers and hooks that have used more than their share of time, once for each zone.
    pub throttled_functions: u64,
    /// The game's ticks, repeating timers and start hooks that have lately failed or been late, once for each zone.
    pub troubled_ticks: u64,
    /// The runs of all such functions.
    pub ticks: TickCounts,
    pub requests: u64,
    pub declined: u64,
    pub overloaded: u64,
    pub feed_snapshots_refused: u64,
    /// Replies that waited for a commit, and for how long since their requests were taken.
    pub answers: u64,
    pub answer_time: Spans,
    /// Transactions and Raft entries that this node proposed.
    pub transactions: u64,
    pub entries: u64,
    /// Handovers that it began because the map wants another node to write.
    pub writers_moved: u64,
    pub elections_started: u64,
    pub elections_won: u64,
    pub checkpoints: u64,
    pub snapshots_sent: u64,
    pub snapshots_installed: u64,
    /// From proposing an entry to its commit.
    pub commit_time: Spans,
}
