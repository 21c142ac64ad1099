//! A snapshot that is too large for one turn, and is made, sent and taken in parts.
//!
//! Each part has the next few rows as they are by then, and the changes that have committed meanwhile. An edit is a row's
//! whole state, so the parts together are the rows at the last one's position. Nothing reads them before that (T3).

use crate::writer::borders::BorderReception;
use crate::writer::borders::copies::Copies;
use std::ops::Deref;
use zonedb_format::shard::borders::{BorderUpdate, SnapshotPart};

/// An update, or a part of a snapshot.
#[derive(Clone, Debug)]
pub struct BorderPost {
    /// Its `after` means nothing in a part.
    pub update: BorderUpdate,
    /// Which part it is, if it is one.
    pub part: Option<SnapshotPart>,
}

impl Deref for BorderPost {
    type Target = BorderUpdate;

    fn deref(&self) -> &BorderUpdate {
        &self.update
    }
}

/// The parts of a neighbour's snapshot that have come so far.
pub struct Gathering {
    snapshot: u64,
    next: u32,
    pub copies: Copies,
}

impl Gathering {
    pub fn of(part: SnapshotPart) -> Self {
        Self { snapshot: part.snapshot, next: 0, copies: Copies::default() }
    }

    pub fn is_of(&self, part: SnapshotPart) -> bool {
        self.snapshot == part.snapshot
    }

    /// Counts a part if it is the next, and otherwise says what has become of it.
    pub fn admit(&mut self, part: SnapshotPart) -> Result<(), BorderReception> {
        if !self.is_of(part) || part.index > self.next {
            return Err(BorderReception::Gap);
        }
        if part.index < self.next {
            return Err(BorderReception::Ignored);
        }
        self.next += 1;
        Ok(())
    }
}
