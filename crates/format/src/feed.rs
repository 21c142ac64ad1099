//! A shard's committed transactions, from any of its replicas, for a gateway or an auditor.
//!
//! Any of these messages may be lost, repeated or late. Batches carry their positions, so the reader
//! skips what it has and opens the feed again at a gap. `Renew` and `Sent` find a gap at the very end.

use crate::FeedFilter;
use crate::log::{Batch, Expected, Lull, RowTransfer, Transit};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use zonedb_model::{Frontier, NodeId, Position, Row, Seq, ShardId, Stamp};

/// Readers renew their feeds this often.
pub const RENEW_EVERY: Duration = Duration::from_millis(500);
/// A node drops a feed that was not renewed for this long.
pub const EXPIRES_AFTER: Duration = Duration::from_secs(10);
/// History is kept and served for the retention and this much more, since tokens lag a little.
pub const RETENTION_SLACK: Duration = Duration::from_secs(2);
/// History that is older than [`World::assured_retention`](crate::map::World::assured_retention) is kept only while less
/// than this follows it in its shard's log.
pub const LONG_HISTORY_BYTES: usize = 256 << 20;

/// A reader numbers its openings upwards. It has one feed a shard and track from a node: a higher number
/// replaces a lower one, and an `Open` with a number that is not higher is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedId {
    pub shard: ShardId,
    /// A reader that wants a new feed snapshot asks on another track, and reads on meanwhile.
    pub track: u8,
    pub opening: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedRequest {
    Open { feed: FeedId, start: Start, stories: bool, feed_filter: FeedFilter },
    Close(FeedId),
    Renew(Vec<FeedId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Start {
    /// Batches from the one that holds the next position. A replica that is not that far yet waits.
    After(Position),
    /// A feed snapshot of now, with the past back to `Since` or as far as it is retained, and then batches.
    FeedSnapshot(Option<Since>),
    /// Like `After`, for a reader that knows the stamp at that position. The feed ends as `Diverged`, and has sent
    /// nothing, if the replica's committed log cannot have that transaction.
    AfterStamped(Position, Stamp),
}

/// Every transaction after this one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Since {
    Position(Position),
    Stamp(Stamp),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedEvent {
    /// The parts of a feed snapshot are numbered from 0, and `Part::End` is the last.
    Part {
        feed: FeedId,
        index: u32,
        part: Part,
        /// No later game has written any of it.
        game_version: u64,
    },
    /// Without `system_state`, and without `stories` unless they were asked for. Behind a feed filter, its `txns` are
    /// [sifted](crate::sifting).
    Batch {
        feed: FeedId,
        batch: Batch,
        /// No later game has written any of it.
        game_version: u64,
    },
    /// Answers `Renew`: the last position sent on each feed, or `None` while its feed snapshot is being sent.
    /// A feed that the node does not know is answered with `Ended` instead.
    Sent(Vec<(FeedId, Option<Position>)>),
    Ended {
        feed: FeedId,
        why: Ending,
    },
}

/// About 32 KiB, or one batch if that is more, so that neither end is busy with one for long.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Rows(Vec<Row>),
    /// Consecutive batches, oldest first. The last of all ends at the feed snapshot's position.
    Past(Vec<Batch>),
    End(Outline),
    /// Rows that have been condemned and not yet purged. They are only for a reader that undoes the past.
    Condemned(Vec<Row>),
    /// The lull in which the past begins, if there is one. It takes cluster version 2.
    Lull(Lull),
}

/// All of a shard's visible state but its own rows, at a committed position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub position: Position,
    pub stamp: Stamp,
    pub transits: Vec<Transit>,
    pub expected: Box<[Expected]>,
    /// Those that have not landed.
    pub row_transfers: Box<[RowTransfer]>,
    pub dependencies: Frontier,
    /// The last envelope taken from each source.
    pub received: Vec<(ShardId, Seq)>,
    /// The stamp at the position just before the past that was sent, or any later one that is below
    /// that past's first. With no past, it is `stamp`.
    pub stamp_before_past: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// This node has no replica that may serve, or does not know the feed. It names the writer if it can.
    NotHere(Option<NodeId>),
    /// The replica has sent all it has, and has heard of no writer for a while. Another may know more.
    Leaderless,
    /// The position asked for has been trimmed from the log.
    Trimmed,
    /// The node has too many feed snapshots to send. Another replica may have fewer. Auditors are never told this.
    Busy,
    /// The shard has lost the transaction that `Start::AfterStamped` named, and has committed others since.
    Diverged,
}
