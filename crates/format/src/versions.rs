//! The version of each format, and the earlier ones that this release reads.
//!
//! | Release | Folder | Backup |
//! |---|--:|--:|
//! | `1f32755` (0.1) | 2 | |
//! | `501c02f` | 3 | 1 |
//! | `23e19fe7` | 4 | 2 |
//! | This one | 5 | 3 |
//!
//! A version rises whenever the last release would misread what this one writes.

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
pub const FOLDER: Supported = Supported { oldest: 2, current: 5 };
/// A backup. Each object has the number, so one backup may mix versions.
pub const BACKUP: Supported = Supported { oldest: 1, current: 3 };
/// The messages between servers. The handshake has the number, and both ends must have the same.
pub const MESSAGES: u16 = 10;
