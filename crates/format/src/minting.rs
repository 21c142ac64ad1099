//! A shard's record of the keys that it has minted, by which a load tells them from another world's.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use zonedb_model::HistoryId;

/// Counts that one shard has used for keys, with none skipped in between.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeySpan {
    pub counts: Range<u64>,
    /// The cluster that minted them, if that was one from which this world was restored.
    pub ancestor: Option<HistoryId>,
}

/// The counts that one shard has used. A shard of an earlier release has no such record, so all its counts are taken for used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// In order, and none is empty.
    closed: Vec<KeySpan>,
    /// The shard has used every count from this one up to its counter.
    open_from: u64,
}

impl KeyHistory {
    /// All the spans, in order, of a shard whose counter is at `minted`.
    pub fn spans(&self, minted: u64) -> Vec<KeySpan> {
        let open = KeySpan { counts: self.open_from..minted, ancestor: None };
        self.closed.iter().cloned().chain((!open.counts.is_empty()).then_some(open)).collect()
    }

    /// The history after the counter has passed over these counts without using them.
    pub fn skipping(&self, counts: Range<u64>) -> Self {
        Self { closed: self.spans(counts.start), open_from: counts.end }
    }

    /// The history in a world that is restored from `cluster`.
    pub fn inherited(&self, minted: u64, cluster: HistoryId) -> Self {
        let mut history = self.skipping(minted..minted);
        history.closed.iter_mut().for_each(|span| _ = span.ancestor.get_or_insert(cluster));
        history
    }
}
