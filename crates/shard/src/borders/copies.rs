//! Copies of one shard's rows, indexed by where they are.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::{Cells, FastMap, Place, Point, Rect, RowId, Seq, ShardId, TableId};

/// Names a row as its shard holds it, or as it is in one envelope from that shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub id: RowId,
    /// The destination and the number of the envelope.
    pub transit: Option<(ShardId, Seq)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowCopy {
    /// Empty if the row is out of reach. Such a copy only hides older ones.
    pub cells: Cells,
    /// How many journeys between shards its key has begun.
    pub hops: u64,
}

impl RowCopy {
    pub fn point(&self) -> Option<Point> {
        if let Place::At(point) = self.cells.place() { Some(point) } else { None }
    }

    /// What a zone that sees this area keeps of it. A row that has made no journey has no older copy to hide.
    pub fn seen_from(&self, area: Rect) -> Option<Self> {
        if self.point().is_some_and(|point| area.contains(point)) {
            return Some(self.clone());
        }
        (self.hops > 0).then(|| Self { cells: Cells::default(), hops: self.hops })
    }
}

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
