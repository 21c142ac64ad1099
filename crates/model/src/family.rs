//! Which worlds descend by restores from one founded world.
//!
//! A restore keeps the low bits of the cluster's id. So any two ids show whether their worlds are related, however many
//! restores lie between them, and there is no record that could be lost.

use crate::minting::Source;
use crate::{HistoryId, Key};

/// One pair of unrelated worlds in this many counts as related. A restore draws the other 33 bits of an id.
const FAMILIES: u64 = 1 << 20;

impl HistoryId {
    /// The id for a world that is restored from this one.
    pub fn restored(self, random: u64) -> Self {
        Self(random % Key::LIMIT / FAMILIES * FAMILIES + self.0 % FAMILIES)
    }

    fn is_related_to(self, other: Self) -> bool {
        self.0 % FAMILIES == other.0 % FAMILIES
    }
}

/// The worlds that share a past with one world.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Family {
    /// That of the world with this id.
    Of(HistoryId),
    /// Any world may be in it. Release 0.3 drew the whole id of a world that it restored.
    Unknown,
}

impl Family {
    /// That of a world, given the one that it is known to be restored from.
    pub fn new(cluster: HistoryId, parent: Option<HistoryId>) -> Self {
        if parent.is_none_or(|it| it.is_related_to(cluster)) { Self::Of(cluster) } else { Self::Unknown }
    }

    /// Whether an export may be a relative's. One that names no source may.
    pub fn may_have(self, source: Option<&Source>) -> bool {
        match (self, source) {
            (Self::Of(own), Some(source)) => source.has_unknown_family || own.is_related_to(source.cluster),
            _ => true,
        }
    }
}
