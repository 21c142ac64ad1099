//! Whether it is known whose a world's unclaimed keys are. Releases before 0.4 recorded no issuers.

use crate::command::Command;
use crate::versions::ClusterVersion;
use serde::{Deserialize, Serialize};

/// Unless this is `Settled`, no issuer's user gets a key that is unclaimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Issuers {
    Settled,
    /// The world may have keys from before release 0.4, and its operator has yet to say whose they are.
    Awaited,
    /// Release 0.4 has stored the world, so only its record of commands can tell how it began.
    Unexamined,
}

impl Issuers {
    /// What an earlier release's map or backup of this version implies.
    pub fn of_earlier(version: ClusterVersion) -> Self {
        if version == ClusterVersion::FIRST { Self::Awaited } else { Self::Unexamined }
    }

    /// Decides for a world that was unexamined. It waits unless its commands show that release 0.4 founded it.
    pub fn examined(commands: &[Command]) -> Self {
        let has = |name: &str| commands.iter().any(|it| it.name == name);
        let was_upgraded =
            commands.iter().any(|it| it.name == "finalize" && it.details == "cluster version 2");
        let was_founded = has("found") && !has("restore") && !was_upgraded;
        if was_founded || has(Command::ISSUERS) { Self::Settled } else { Self::Awaited }
    }

    /// Whichever of the two lets fewer users have an unclaimed key.
    pub fn stricter(self, other: Self) -> Self {
        if self == Self::Settled || other == Self::Awaited { other } else { self }
    }
}
