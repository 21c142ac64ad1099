//! Which cluster has minted which keys.
//!
//! A key is unique only within one world: any two founded worlds mint the same keys. So each shard records which of its
//! counts it has used, an export names its cluster, and rows are refused whose keys have another meaning in their new world.

use crate::HistoryId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The world that some rows were exported from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    pub cluster: HistoryId,
    /// The clusters from which it descends by restores, and whose keys it has inherited.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<HistoryId>,
}

impl Source {
    /// Its name in a file of shared tables.
    pub const MEMBER: &str = "zonedb:source";

    /// Whether the keys that `minter` has minted mean the same rows in this source.
    pub fn has_keys_of(&self, minter: HistoryId) -> bool {
        self.cluster == minter || self.ancestors.contains(&minter)
    }
}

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
