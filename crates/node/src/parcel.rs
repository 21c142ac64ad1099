//! Consecutive entries, made into one batch for one reader. Readers pay by the message, and entries can be tiny.
//!
//! Every transaction keeps its place and its position: only the boundaries between batches go.

use crate::log::Slot;
use crate::record::{BatchRef, Payload};
use bytes::Bytes;
use zonedb_model::Sieve;
use zonedb_model::log::Batch;

const FULL_BYTES: usize = 32 << 10;
/// What reading an entry or a row is counted as, beyond its bytes.
pub const OVERHEAD_BYTES: usize = 24;

/// What a reader gets of each batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Detail {
    pub stories: bool,
    pub sieve: Sieve,
}

#[derive(Default)]
pub struct Parcel {
    /// All but its transactions.
    head: Option<Batch>,
    txns: Vec<u8>,
    news: bool,
}

impl Parcel {
    /// Returns the work that it took, in bytes.
    pub fn add(&mut self, slot: &Slot, detail: Detail) -> usize {
        let Payload::Batch(BatchRef { first, count, stamp, txns, stories, .. }) = slot.payload() else {
            return OVERHEAD_BYTES;
        };
        let head = self.head.get_or_insert_with(|| Batch { first, ..Batch::default() });
        (head.count, head.stamp) = (head.count + count, stamp);
        if detail.stories {
            head.stories = slot.record.slice_ref(stories);
        }
        if detail.sieve == Sieve::ALL {
            self.txns.extend_from_slice(txns);
            self.news = true;
        } else {
            self.news |= detail.sieve.sift(txns, &mut self.txns).expect("a committed batch can be read");
        }
        txns.len() + head.stories.len() + OVERHEAD_BYTES
    }

    /// An auditor is sent the log's own batches.
    pub fn is_full(&self, detail: Detail) -> bool {
        detail.stories || self.txns.len() >= FULL_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.head.is_none()
    }

    /// Whether it holds more than transactions that were sifted to nothing.
    pub fn has_news(&self) -> bool {
        self.news
    }

    pub fn take(&mut self) -> Option<Batch> {
        let Self { head, txns, .. } = std::mem::take(self);
        Some(Batch { txns: Bytes::from(txns), ..head? })
    }
}
