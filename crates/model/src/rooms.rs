//! What a game declares about rooms.
//!
//! A *room* is a row without a place, which other rows can be [in](crate::Place::In). Those are its *contents*. A row whose
//! room does not exist is *stranded*, whether the room has been deleted or was never made. Its shard soon deletes it, or
//! runs its table's `onEvict` hook on it.

use crate::{Point, TableId};
use serde::{Deserialize, Serialize};

/// No room is wider or higher.
pub const SIDE_LIMIT_MM: i32 = 100_000_000;

/// All of one game's declarations about rooms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rooms {
    /// The tables whose rows are rooms, each with their width and height.
    pub sizes: Vec<(TableId, Point)>,
    pub contents: Vec<Contents>,
}

/// A table whose rows can be in rooms, or an event that can happen in them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub table: TableId,
    /// The tables of those rooms.
    pub rooms: Vec<TableId>,
    pub has_evict_hook: bool,
}
