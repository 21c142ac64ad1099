//! Which cluster has minted which keys.
//!
//! A key is unique only within one world: any two founded worlds mint the same keys. So a world records which cluster has
//! minted each of its keys, an export says the same of its own, and rows are refused if the two differ.

use crate::{HistoryId, Key};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A key without a [`Minter`] vouches for its shard's keys from the start of its block of this many. A restored world begins
/// two blocks or more beyond its ancestor's keys, so its exports claim none that the ancestor is about to mint.
pub const BLOCK: u64 = 1 << 27;

/// The world that some rows were exported from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    pub cluster: HistoryId,
    /// In an export of release 0.3: the clusters from which it descends by restores. Its keys may be theirs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<HistoryId>,
    /// Who has minted the rows' keys. Those that none of these reaches are `cluster`'s own.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub minters: BTreeSet<Minter>,
    /// See [`Family::Unknown`](crate::family::Family::Unknown).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_family: bool,
    /// The checksum of its game's code, if a name has had several meanings there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub game: Option<u32>,
    /// The row's player was online there, and is owed its disconnect hook.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub online: bool,
}

/// The cluster that has minted the keys of one shard, from one key on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Minter {
    pub from: Key,
    /// `None` for numbers that nobody had minted yet, as a client may put in a column.
    pub cluster: Option<HistoryId>,
}

/// Keys that one shard of one cluster has minted in a row, whether or not any row still names them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Minted {
    pub first: Key,
    pub last: Key,
    pub cluster: HistoryId,
}

impl Source {
    /// Its name in a file of shared tables.
    pub const MEMBER: &str = "zonedb:source";
    /// The member of that file which lists the migrations that each table's rows have had.
    pub const MIGRATIONS_MEMBER: &str = "zonedb:migrations";
    /// The member of that file which has the rows' timers.
    pub const TIMERS_MEMBER: &str = "zonedb:timers";

    /// One whose keys are all its own.
    pub fn of(cluster: HistoryId) -> Self {
        Self {
            cluster,
            ancestors: Vec::new(),
            minters: BTreeSet::new(),
            has_unknown_family: false,
            game: None,
            online: false,
        }
    }

    /// `None` for a chosen key.
    pub fn minter_of(&self, key: Key) -> Option<Minter> {
        let shard = key.minter()?;
        let from = Key::minted(shard, key.minted_count(shard)? / BLOCK * BLOCK);
        let own = Minter { from, cluster: Some(self.cluster) };
        Some(
            self.minters
                .iter()
                .copied()
                .rfind(|it| it.from <= key && it.from.minter() == key.minter())
                .unwrap_or(own),
        )
    }
}

/// Whether it is a minted key, and one that a load can bring.
pub fn is_loadable(key: &Key) -> bool {
    key.is_minted() && key.0 < Key::LOADED_LIMIT
}
