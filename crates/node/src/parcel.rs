//! Consecutive entries, made into one batch for one reader. Readers pay by the message, and entries can be tiny.
//!
//! Every transaction keeps its place and its position: only the boundaries between batches go.

use zonedb_consensus::Slot;
use zonedb_format::FeedFilter;
use zonedb_format::log::{Batch, Lull};
use zonedb_format::record::{BatchRef, Payload};
use zonedb_format::sifting::{Digest, Sifted};
use zonedb_model::{FastMap, Position, Stamp};

const FULL_BYTES: usize = 32 << 10;
/// What reading an entry or a row is counted as, beyond its bytes.
pub const OVERHEAD_BYTES: usize = 24;

/// What a reader gets of each batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Detail {
    pub stories: bool,
    pub feed_filter: FeedFilter,
}

/// The batches of one log that have been read for a feed filter, by their first positions, for the next reader that has one.
pub type Digests<'log> = FastMap<Position, Digest<'log>>;

#[derive(Default)]
pub struct Parcel {
    /// All but its transactions.
    head: Option<Batch>,
    txns: Sifted,
}

impl Parcel {
    /// Returns the work that it took, in bytes.
    pub fn add<'log>(&mut self, slot: &'log Slot, detail: Detail, digests: &mut Digests<'log>) -> usize {
        let Payload::Batch(BatchRef { first, count, stamp, txns, stories, .. }) = slot.payload() else {
            return OVERHEAD_BYTES;
        };
        let head = self.head.get_or_insert_with(|| Batch { first, ..Batch::default() });
        (head.count, head.stamp) = (head.count + count, stamp);
        if detail.stories {
            head.stories = slot.record.slice_ref(stories);
        }
        if detail.feed_filter == FeedFilter::ALL {
            self.txns.add_whole(txns);
        } else {
            let read = || Digest::of(txns, count).expect("a committed batch can be read");
            self.txns.add(digests.entry(first).or_insert_with(read), detail.feed_filter);
        }
        txns.len() + head.stories.len() + OVERHEAD_BYTES
    }

    /// An auditor is sent the log's own batches.
    pub fn is_full(&self, detail: Detail) -> bool {
        detail.stories || self.txns.bytes() >= FULL_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.head.is_none()
    }

    /// Whether it has a transaction with this stamp, or a later one.
    pub fn reaches(&self, stamp: Stamp) -> bool {
        self.head.as_ref().is_some_and(|head| head.stamp >= stamp)
    }

    pub fn has_news(&self) -> bool {
        self.txns.has_news()
    }

    /// `lull` is the shard's latest.
    pub fn take(&mut self, lull: Option<Lull>) -> Option<Batch> {
        let head = self.head.take()?;
        let lull = lull.filter(|_| head.stories.is_empty());
        Some(Batch { txns: std::mem::take(&mut self.txns).finish().into(), ..head }.with_lull(lull))
    }
}
