//! What the backup agent and `zonedb restore` ask of a node, and its answers.
//!
//! The agent pulls. A node keeps no queue for it and never waits for it, so a slow store cannot delay a call.

pub mod objects;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::schema::Game;
use zonedb_model::{HistoryId, NodeId, Position, ReplicaId, ShardId, Stamp, TimelineId, Timestamp};

/// One request. Each may be sent again safely. A node has nothing to give to a read of another timeline than its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupOrder {
    /// Asks how far each replica has committed, and may tell the node how the backup stands. Answered with `Survey`.
    Survey(Option<BackupStatus>),
    /// Asks a replica of the directory for the commands that were recorded after this version of the map. Answered with
    /// `Response::Commands`.
    ReadCommands(TimelineId, u64),
    /// Asks for the committed batches that follow each tip. Answered with `Logs`, which may leave out the last shards.
    ReadLogs(TimelineId, Vec<(ShardId, Tip)>),
    /// Asks for one piece of a shard's whole state. Answered with `Snapshot`.
    ReadSnapshot {
        /// The timeline that is being backed up.
        timeline: TimelineId,
        /// The shard to copy.
        shard: ShardId,
        /// The state must be at this position or a later one.
        at_least: Position,
        /// The id of the snapshot that the agent has begun to read, and how many of its bytes it has.
        resume: Option<(u64, u64)>,
        /// The most bytes to send.
        limit: usize,
    },
    /// Gives a node that is of no cluster one piece of a replica to start with. Answered with `Staged`
    /// or `Storing`, or with `Response::Waiting` if the restore has not claimed the node since its start.
    Stage(StagedPiece),
    /// Gives a node that is of no cluster to the restore of this one. The node then refuses every restore that it has heard
    /// of before. Answered with `Response::Done`.
    Claim(HistoryId),
    /// The same as `Order::Found`, but it fails unless this restore still has the node, and has staged its replicas.
    Found(Box<crate::map::Map>),
    /// `Survey` for an agent that is starting. Answered with `SurveyWithEnds`.
    SurveyWithEnds(Option<BackupStatus>),
    /// Asks a replica of the directory for the game of this version. Answered with `Game`. It takes cluster version 4.
    ReadGame(u64),
}

/// The answer to a [`BackupOrder`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupResponse {
    /// The node's replicas.
    Survey(Box<Survey>),
    /// A page for each of the first shards that were asked for.
    Logs(Vec<(ShardId, LogPage)>),
    /// A piece of a snapshot, or why there is none.
    Snapshot(SnapshotPage),
    /// How many bytes of the replica the node has. It says that it has them all only once they are durable.
    Staged(u64),
    /// The node has all the bytes of the replica, and is storing them. Ask again soon.
    Storing,
    /// The node's replicas, [`Survey::log_ends`] and [`Survey::address`].
    SurveyWithEnds(Box<Survey>, LogEnds, String),
    /// The game that was asked for, after its version, unless the node's log lacks its publish.
    Game(Option<(u64, Arc<Game>)>),
}

/// One start of the logical clock. The directory records it before the clock runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineStart {
    /// The timeline that began.
    pub id: TimelineId,
    /// The one before it, or [`TimelineId::NONE`].
    pub parent: TimelineId,
    /// Every transaction in the world's logs at that time had a lower logical timestamp.
    pub floor: Stamp,
}

/// For each start of a timeline since cluster version 2: by shard, the highest logical timestamp in its logs at that time.
pub type LogEnds = BTreeMap<TimelineId, Vec<Stamp>>;

/// Where a copy of a shard's log ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The last transaction in the copy.
    pub position: Position,
    /// The low bits of that transaction's logical timestamp. They reveal a cluster that has lost the transaction and
    /// given its position to another, as can happen after a false `zonedb adopt`.
    check: u16,
}

impl Tip {
    /// The tip of a log whose last transaction has this position and logical timestamp.
    pub fn new(position: Position, stamp: Stamp) -> Self {
        Self { position, check: stamp.0 as u16 }
    }
}

/// What one node knows at one instant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The version of its map.
    pub map_version: u64,
    /// How many shards that map has.
    pub shard_count: usize,
    /// The latest game that it knows to be published, or that any of its replicas has used.
    pub game_version: u64,
    /// The most keys that any one of its replicas has minted.
    pub minted: u64,
    /// The version of the map that recorded the last command in its replica of the directory, or 0.
    pub last_command: u64,
    /// Its replicas of shards, except those that have restarted and do not yet know their group's term.
    pub replicas: Vec<ReplicaSurvey>,
    /// The timeline of its logical clock, if that runs.
    pub timeline: Option<TimelineId>,
    /// The start of that timeline and of those before it, oldest first, if its replica of the directory has them.
    pub starts: Vec<TimelineStart>,
    /// Those of `starts`. They are large, so only [`BackupResponse::SurveyWithEnds`] carries them.
    #[serde(skip)]
    pub log_ends: LogEnds,
    /// The node's own word for its address, which the map may not have yet. Only [`BackupResponse::SurveyWithEnds`] carries it.
    #[serde(skip)]
    pub address: Option<String>,
}

/// One replica in a [`Survey`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaSurvey {
    /// The shard that it is a replica of.
    pub shard: ShardId,
    /// Its Raft term.
    pub term: u64,
    /// The last transaction that it knows to be committed.
    pub committed: Position,
    /// The logical timestamp of that transaction.
    pub stamp: Stamp,
    /// Empty unless it is the writer. A later writer would need votes from a majority of one of these sets of nodes.
    pub quorums: Vec<Vec<NodeId>>,
    /// Set if it is the writer.
    pub takeover: Option<Takeover>,
}

/// Where and when a writer took over from its predecessors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Takeover {
    /// The last transaction of the predecessors.
    pub last: objects::Limit,
    /// How long ago that transaction ran, by the logical clock. It may have been committed only at the takeover.
    pub ran_ago: Duration,
    /// How long ago the writer took over.
    pub age: Duration,
}

/// The part of one shard's log that follows a tip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LogPage {
    /// Whole batches, as they were committed.
    Batches {
        /// Each encoded as a [`Batch`](crate::log::Batch), oldest first.
        batches: Bytes,
        /// Where they end.
        tip: Tip,
    },
    /// The node has no replica of the shard, or that replica has committed nothing beyond the tip.
    Nothing,
    /// The replica has trimmed what follows the tip.
    Lost,
    /// The replica has committed another transaction at the tip's position.
    Differs,
}

/// The answer to a request for a piece of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotPage {
    /// The piece that was asked for, or the first piece of another snapshot if the node no longer has that one.
    Piece {
        /// Tells this snapshot from any other.
        id: u64,
        /// The last transaction in it.
        tip: Tip,
        /// The bytes of the snapshot.
        piece: Piece,
    },
    /// The node is making a snapshot. Ask again soon.
    Pending,
    /// The node cannot make one. Ask another.
    Unavailable,
}

/// Part of something too large for one message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The size of the whole, in bytes.
    pub total: u64,
    /// Where this piece begins.
    pub offset: u64,
    /// Its contents.
    pub bytes: Bytes,
}

impl Piece {
    /// At most `limit` bytes of `whole`, from `offset` on.
    pub fn of(whole: &Bytes, offset: u64, limit: usize) -> Self {
        let start = offset.min(whole.len() as u64) as usize;
        let bytes = whole.slice(start..whole.len().min(start + limit));
        Self { total: whole.len() as u64, offset: start as u64, bytes }
    }
}

/// Part of the state with which one replica of a restored world begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedPiece {
    /// The cluster that is about to be founded. The node drops what it has staged for any other.
    pub history: HistoryId,
    /// The shard that the state is of.
    pub shard: ShardId,
    /// The shard's first replicas.
    pub replicas: Vec<(ReplicaId, NodeId)>,
    /// The position of the state.
    pub position: Position,
    /// The logical timestamp of the transaction at that position.
    pub stamp: Stamp,
    /// Part of the encoded state.
    pub piece: Piece,
}

/// How a backup stands, as its agent tells it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The folder or URL of the backup. An agent adds a folder's host to it, which a node's report leaves out.
    pub location: String,
    /// The newest moment that can be restored, by the agent's clock.
    pub newest: Option<Timestamp>,
    /// How old that moment is. While there is none, it is how long the agent has been running.
    pub age: Duration,
    /// If `age` is greater than this, the backup is behind.
    pub age_limit: Duration,
    /// The latest gaps within the retention, oldest first.
    pub gaps: Vec<Gap>,
    /// How many gaps the backup has had since it began.
    pub gap_count: u64,
    /// What is holding the backup up, if anything is.
    pub trouble: Option<String>,
    /// Why the agent cannot delete what has expired, if it cannot.
    pub cannot_expire: Option<String>,
    /// How many earlier timelines still have moments. Only `zonedb backup prune` deletes those.
    pub earlier_timelines: usize,
    /// The agent's own.
    pub release: crate::versions::Release,
}

impl BackupStatus {
    /// What lies between a folder and its host in `location`.
    pub const BEFORE_HOST: &str = " on the host ";

    /// The location without a folder's host.
    pub fn path(&self) -> &str {
        self.location.rsplit_once(Self::BEFORE_HOST).map_or(&self.location, |(path, _)| path)
    }

    /// Whether a recent moment can be restored.
    pub fn is_current(&self) -> bool {
        self.newest.is_some() && self.age <= self.age_limit
    }
}

/// A period that cannot be restored. Both of its ends can.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// The last restorable moment before it.
    pub from: Timestamp,
    /// The first restorable moment after it.
    pub to: Timestamp,
}

/// What a node last heard of the backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupReport {
    /// What the agent said, with `age` brought up to date.
    pub status: BackupStatus,
    /// How long ago it said that.
    pub silence: Duration,
}
