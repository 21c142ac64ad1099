//! What a schema says about rooms.

use super::{Extension, Schema, Table};
use crate::rooms::{Contents, Rooms};
use crate::{Point, Rect, RowId, TableId};

impl Schema {
    /// `None` unless the game has rooms.
    pub fn rooms(&self) -> Option<&Rooms> {
        self.extensions.iter().find_map(|extension| match extension {
            Extension::Rooms(rooms) => Some(rooms),
            _ => None,
        })
    }

    /// The plane of each of this table's rows, if they are rooms.
    pub fn room_bounds(&self, table: TableId) -> Option<Rect> {
        let (_, max) = *self.rooms()?.sizes.iter().find(|(id, _)| *id == table)?;
        Some(Rect { min: Point::default(), max })
    }

    pub fn is_room(&self, table: TableId) -> bool {
        self.room_bounds(table).is_some()
    }

    fn contents(&self, table: TableId) -> Option<&Contents> {
        self.rooms()?.contents.iter().find(|contents| contents.table == table)
    }

    /// The tables of the rooms that this table's rows can be in.
    pub fn rooms_for(&self, table: TableId) -> &[TableId] {
        self.contents(table).map_or(&[], |contents| &contents.rooms)
    }

    /// Whether a stranded row of this table gets a hook. Otherwise it is deleted.
    pub fn has_evict_hook(&self, table: TableId) -> bool {
        self.contents(table).is_some_and(|contents| contents.has_evict_hook)
    }

    /// Fails unless a row of `table` may be at this point of such a room. It does not matter whether the room exists.
    /// The error is a sentence for the game's developer.
    pub fn check_in_room(&self, table: &Table, room: RowId, point: Point) -> Result<(), String> {
        let name = self.table(room.table()).map_or("room", |table| &table.name);
        let bounds = self.room_bounds(room.table());
        match bounds.filter(|_| self.rooms_for(table.id).contains(&room.table())) {
            Some(bounds) if bounds.contains(point) => Ok(()),
            Some(bounds) => {
                let ((x, y), (width, height)) = (point.metres(), bounds.max.metres());
                Err(format!("({x}, {y}) is outside a `{name}`, which is {width} by {height} metres"))
            }
            None => {
                Err(format!("a `{}` cannot be in a `{name}`, which its .orIn() does not name", table.name))
            }
        }
    }
}
