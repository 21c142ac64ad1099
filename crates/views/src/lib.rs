//! Mirrors of shards, live queries over them, and the frames and tokens of clients' streams.
//!
//! This is a core: it does no I/O and has no clock. A gateway keeps the mirrors up, and gives each stream its turns.

mod broken;
pub mod mirror;
pub mod plan;
pub mod ring;
pub mod stream;
pub mod work;

pub use broken::Broken;

use mirror::Mirror;
use work::Work;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::{Grid, ShardId};

/// The mirrors that streams read.
pub trait Mirrors {
    fn grid(&self) -> &Grid;

    fn mirror(&self, shard: ShardId) -> Option<&Mirror>;

    /// Counts the work that is done for the stream whose turn it is.
    fn work(&self) -> &Work;

    /// Whether a zone is known not to close its time promptly, because it has stopped or its feed lags.
    fn is_late(&self, _zone: ShardId) -> bool {
        false
    }

    /// Whether the shard is mirrored through a feed filter that is wide enough.
    fn has(&self, want: &Want) -> bool {
        self.mirror(want.shard).is_some_and(|mirror| mirror.feed_filter.includes(want.feed_filter))
    }
}

/// A mirror that a stream needs: through which feed filter and, if it is new, from how far back.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub shard: ShardId,
    pub since: Option<Since>,
    pub feed_filter: FeedFilter,
}

/// What one stream may ask for.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A query that follows more keys fails.
    pub keys_a_query: usize,
    /// The rows that the stream's queries together may follow, be owned by or be centred on.
    pub anchors: usize,
    /// A subscription whose snapshot is larger fails.
    pub snapshot_bytes: usize,
    /// A frame of more changes than this is cut short, and the rest follow in the next.
    pub changes_a_frame: usize,
}
