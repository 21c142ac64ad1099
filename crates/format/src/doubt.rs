//! Why a replica's disk is doubted. A replica stores the reason, and tells its peers and operators.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Why a replica may lack what its node has acknowledged. It is stored, so the order of the variants must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Doubt {
    /// It started with nothing, or with damaged files.
    Empty,
    /// Its folder is a copy, is at a new address, or has been followed by another. This one yields to `zonedb adopt`.
    Moved,
    /// A peer has heard of a later state of this very folder.
    RolledBack,
    /// It has restarted or been demoted, and only a doubted replica could have shown that it lacks nothing. This is reported, and never stored.
    Unproven,
}

/// The rest of a sentence whose subject is a node's folder.
impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Empty => "was empty or damaged",
            Self::Moved => "has been moved or copied, and may not be its latest",
            Self::RolledBack => "is older than one that it has had",
            Self::Unproven => "has not been shown to be its latest since the node restarted or was demoted",
        })
    }
}
