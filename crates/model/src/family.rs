//! Which worlds descend by restores from one founded world.
//!
//! A restore keeps the low bits of the cluster's id. So any two ids show whether their worlds are related, however many
//! restores lie between them, and there is no record that could be lost.

use crate::{HistoryId, Key};

/// One pair of unrelated worlds in this many counts as related. A restore draws the other 33 bits of an id.
const FAMILIES: u64 = 1 << 20;

impl HistoryId {
    /// The id for a world that is restored from this one.
    pub fn restored(self, random: u64) -> Self {
        Self(random % Key::LIMIT / FAMILIES * FAMILIES + self.0 % FAMILIES)
    }
}

/// The worlds that share a past with one world.
#[derive(Clone, Copy, Debug)]
pub enum Family {
    /// That of the world with this id.
    Of(HistoryId),
    /// Any world may be in it. Release 0.3 drew the whole id of a world that it restored.
    Unknown,
}

impl Family {
    /// Whether an export from this cluster may be a relative's. One that names no cluster may.
    pub fn may_have(self, cluster: Option<HistoryId>) -> bool {
        match (self, cluster) {
            (Self::Of(own), Some(other)) => own.0 % FAMILIES == other.0 % FAMILIES,
            _ => true,
        }
    }
}
