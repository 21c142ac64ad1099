//! What a zone's logic may read of its neighbours, and what the log says of those reads.

use crate::schema::{Extension, Schema};
use crate::{Point, Row, TableId};
use serde::{Deserialize, Serialize};

impl Schema {
    /// The tables that are visible across borders, each with how far in millimetres. That is at least 1, although
    /// earlier releases could publish less.
    pub fn reaches(&self) -> impl Iterator<Item = (TableId, i32)> {
        self.extensions.iter().filter_map(|extension| match *extension {
            Extension::VisibleAcross(table, reach_mm) => Some((table, reach_mm.max(1))),
            _ => None,
        })
    }
}

/// One search by a transaction that looked over a border. With the positions in `Story::reads`, it lets an auditor
/// work out from the logs what the search had to find.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// The table that was searched.
    pub table: TableId,
    /// The centre of the circle.
    pub centre: Point,
    /// The radius of the circle, in millimetres.
    pub radius_mm: i32,
    /// How far beyond its own zone the shard could see that table, in millimetres.
    pub reach_mm: i32,
    /// The [`checksum`] of the rows that it found and that its shard did not hold.
    pub found: u32,
}

/// A checksum of rows that does not depend on their order. It is 0 for none.
pub fn checksum<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u32 {
    let of_row = |row: &Row| {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&row.id.key().0.to_le_bytes());
        hasher.update(row.cells.view().bytes());
        hasher.finalize()
    };
    rows.into_iter().map(of_row).fold(0, u32::wrapping_add)
}
