//! Lets a test build play a later release, so that upgrades can be tested without a second build.
//!
//! The next release has one more cluster version, with a record and a message that carry a [`Novelty`]. A process that does not
//! play such a release fails to decode them, just as it would any variant that it lacks. As with planted bugs, the test for a
//! role is a constant in a release build, which therefore can neither play one nor read or write a `Novelty`.

use crate::versions::{ClusterVersion, Release};
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;
use std::sync::OnceLock;
use zonedb_model::planted::{ARE_COMPILED, Bug};

/// The cluster version that has the [`Novelty`].
pub const VERSION: ClusterVersion = ClusterVersion(ClusterVersion::NEWEST.0 + 1);
/// The release after this one.
pub const NEXT: Release =
    Release { number: [Release::BUILT.number[0] + 1, 0, 0], newest: VERSION, ..Release::BUILT };
/// The release after that, which has dropped all of this one's versions.
pub const AFTER_NEXT: Release = Release { number: [NEXT.number[0] + 1, 0, 0], oldest: VERSION, ..NEXT };

static OF_PROCESS: OnceLock<Release> = OnceLock::new();
thread_local!(static OF_THREAD: Cell<Option<Release>> = const { Cell::new(None) });

/// Gives this process its role for good.
pub fn play_in_process(release: Release) {
    OF_PROCESS.set(release).expect("a process has one role");
}

/// Sets the role of the cores that this thread runs from now on, and returns the former one.
pub fn play_in_thread(release: Option<Release>) -> Option<Release> {
    OF_THREAD.replace(release)
}

pub(crate) fn role() -> Option<Release> {
    if ARE_COMPILED { OF_THREAD.get().or(OF_PROCESS.get().copied()) } else { None }
}

/// What only the next release can read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Novelty(());

impl Novelty {
    /// Returns one if this process has it, and a cluster of this version allows it.
    #[inline]
    pub fn allowed_at(cluster: ClusterVersion) -> Option<Self> {
        Self::known().filter(|_| cluster >= VERSION || Bug::WriteNewRecordBeforeFinalizing.is_planted())
    }

    #[inline]
    fn known() -> Option<Self> {
        (ARE_COMPILED && Release::running().newest >= VERSION).then_some(Self(()))
    }
}

impl<'de> Deserialize<'de> for Novelty {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Self::known().ok_or_else(|| serde::de::Error::custom("an unknown variant"))
    }
}
