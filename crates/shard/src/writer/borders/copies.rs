//! Copies of one shard's rows, indexed by where they are.

use crate::writer::borders::reach_of;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::shard::borders::{BorderUpdate, Reaches, RowCopy, Slot};
use zonedb_model::{FastMap, Point, Rect, RowId, Seq, ShardId, TableId};

/// So many copies are freed in well under a millisecond.
const QUICKLY_FREED: usize = 4096;

/// A table, and the row and column of a square whose side is that table's reach.
type Square = (TableId, i32, i32);

fn square(table: TableId, point: Point, reach: i32) -> Square {
    (table, point.y.div_euclid(reach), point.x.div_euclid(reach))
}

#[derive(Default)]
pub struct Copies {
    rows: BTreeMap<Slot, RowCopy>,
    by_square: BTreeSet<(Square, Slot)>,
    /// By source: an envelope that the shard has taken. No later one has brought it a row that is visible across borders.
    pub received: FastMap<ShardId, Seq>,
}

impl Copies {
    pub fn is_large(&self) -> bool {
        self.rows.len() > QUICKLY_FREED
    }

    /// Takes an update's edits and receipts.
    pub fn apply(&mut self, update: BorderUpdate, reaches: &Reaches) {
        self.received.extend(update.received);
        for (slot, copy) in update.rows {
            if let Some(reach) = reach_of(reaches, slot.id.table()) {
                self.set(slot, copy, reach);
            }
        }
    }

    /// Sets or removes a copy. `reach` must always be the same for one table.
    pub fn set(&mut self, slot: Slot, copy: Option<RowCopy>, reach: i32) {
        let entry = |copy: &RowCopy| Some((square(slot.id.table(), copy.point()?, reach), slot));
        let new = copy.as_ref().and_then(entry);
        let old = match copy {
            Some(copy) => self.rows.insert(slot, copy),
            None => self.rows.remove(&slot),
        };
        let old = old.as_ref().and_then(entry);
        if old != new {
            old.map(|old| self.by_square.remove(&old));
            self.by_square.extend(new);
        }
    }

    /// All the copies of one row.
    pub fn of(&self, id: RowId) -> impl Iterator<Item = (Slot, &RowCopy)> {
        let from_first = self.rows.range(Slot { id, transit: None }..);
        from_first.take_while(move |(slot, _)| slot.id == id).map(|(slot, copy)| (*slot, copy))
    }

    /// The copies of a table's rows in `area`, and some near it.
    pub fn around(&self, table: TableId, area: Rect, reach: i32) -> impl Iterator<Item = (Slot, &RowCopy)> {
        let ((_, top, left), (_, bottom, right)) =
            (square(table, area.min, reach), square(table, area.max, reach));
        let in_line = move |y| {
            let from_left = self.by_square.range(((table, y, left), Slot::default())..);
            from_left.take_while(move |(square, _)| *square <= (table, y, right))
        };
        (top..=bottom).flat_map(in_line).map(|(_, slot)| (*slot, &self.rows[slot]))
    }
}
