//! The version of each format, and the earlier ones that this release reads.
//!
//! | Release | Folder | Backup | Cluster |
//! |---|--:|--:|--:|
//! | `1f32755` (0.1) | 2 | | |
//! | `501c02f` | 3 | 1 | |
//! | `23e19fe7` (0.2) | 4 | 2 | |
//! | `ff2859ff` (0.3) | 5 | 3 | 1 |
//! | `b3fac761` (0.4) | 5 | 3 | 1 or 2 |
//! | `5362233a` (0.5) | 6 | 3 | 3 |
//! | This one | 6 | 3 | 3 or 4 |
//!
//! A new format of the folder takes a stop of all servers. Any other change to a record or a message belongs to a
//! [`ClusterVersion`], and nobody writes it until the cluster has that version. `CONTRIBUTING.md` has the steps.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The versions of one format that this release understands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Supported {
    /// The oldest version that is read.
    pub oldest: u32,
    /// The version that is written.
    pub current: u32,
}

impl Supported {
    pub fn reads(self, version: u32) -> bool {
        (self.oldest..=self.current).contains(&version)
    }
}

/// A node's data folder, with its log and its checkpoints. The folder's identity file has the number.
pub const FOLDER: Supported = Supported { oldest: 2, current: 6 };
/// A backup. Each object has the number, so one backup may mix versions.
pub const BACKUP: Supported = Supported { oldest: 1, current: 3 };
/// The handshake between servers. Releases without a cluster version have lower numbers, and are refused.
pub const HANDSHAKE: u16 = 11;

/// Says which records and messages a cluster's servers may write. It rises when an operator finalizes an upgrade, and never falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of release 0.3, and of the data of earlier releases.
    pub const FIRST: Self = Self(1);
    /// That of release 0.4.
    pub const SECOND: Self = Self(2);
    /// That of release 0.5, which cannot run beside an earlier one.
    pub const THIRD: Self = Self(3);
    /// That of release 0.6.
    pub const FOURTH: Self = Self(4);
    /// The oldest version at which this release can run a cluster.
    pub const OLDEST: Self = Self::THIRD;
    /// The version that has all of this release's records and messages.
    pub const NEWEST: Self = Self::FOURTH;

    /// The version that stored data of this version has once it is opened. The third needs no finalizing, since every
    /// server of an earlier release has been stopped for it.
    pub fn converted(self) -> Self {
        self.max(Self::THIRD)
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::THIRD
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A release of zonedb, with the range of cluster versions at which it can run. The handshake has it, so its layout is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// Major, minor and patch. It is only shown to operators.
    pub number: [u16; 3],
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl Release {
    /// The release that this source code is.
    pub const BUILT: Self = Self {
        number: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
        oldest: ClusterVersion::OLDEST,
        newest: ClusterVersion::NEWEST,
    };

    /// The release of this process. It is [`Self::BUILT`] outside a [rehearsal](crate::rehearsal).
    pub fn running() -> Self {
        crate::rehearsal::role().unwrap_or(Self::BUILT)
    }

    /// Fails unless this release can run in a cluster of that version.
    pub fn check(self, cluster: ClusterVersion) -> Result<(), Unsupported> {
        let is_supported = (self.oldest..=self.newest).contains(&cluster);
        if is_supported { Ok(()) } else { Err(Unsupported { release: self, cluster }) }
    }
}

const fn number(digits: &str) -> u16 {
    let Ok(number) = u16::from_str_radix(digits, 10) else { panic!("a part of the version is too large") };
    number
}

impl Default for Release {
    fn default() -> Self {
        Self::running()
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number: [major, minor, patch], oldest, newest } = self;
        write!(f, "zonedb {major}.{minor}.{patch} ")?;
        if oldest == newest {
            write!(f, "(cluster version {newest})")
        } else {
            write!(f, "(cluster versions {oldest} to {newest})")
        }
    }
}

/// A cluster's version is outside a release's range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Unsupported {
    pub release: Release,
    pub cluster: ClusterVersion,
}

impl Unsupported {
    /// Otherwise the release is too new.
    pub fn is_too_old(self) -> bool {
        self.release.newest < self.cluster
    }
}

impl fmt::Display for Unsupported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { release, cluster } = self;
        if self.is_too_old() {
            write!(f, "{release} is too old for cluster version {cluster}: upgrade it")
        } else if *cluster < ClusterVersion::THIRD {
            write!(
                f,
                "{release} is too new for the running servers, which have cluster version {cluster}: stop every server, \
                 and then start them all with this release"
            )
        } else {
            write!(
                f,
                "{release} is too new for cluster version {cluster}: first upgrade to the release in between, and run \
                 `zonedb finalize`"
            )
        }
    }
}
