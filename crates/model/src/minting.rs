//! Which cluster has minted which keys.
//!
//! A key is unique only within one world: any two founded worlds mint the same keys. So each shard records which of its
//! counts it has used, an export names its cluster, and rows are refused whose keys have another meaning in their new world.

use crate::HistoryId;
use serde::{Deserialize, Serialize};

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
    /// The member of that file which lists the migrations that each table's rows have had.
    pub const MIGRATIONS_MEMBER: &str = "zonedb:migrations";

    /// Whether the keys that `minter` has minted mean the same rows in this source.
    pub fn has_keys_of(&self, minter: HistoryId) -> bool {
        self.cluster == minter || self.ancestors.contains(&minter)
    }
}
