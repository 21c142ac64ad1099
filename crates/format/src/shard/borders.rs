//! The updates by which a writer tells a neighbouring zone of the rows near their border.

use serde::{Deserialize, Serialize};
use std::hash::{Hash, Hasher};
use zonedb_model::{Cells, Place, Point, Position, Rect, RowId, Seq, ShardId, TableId};

/// Names a row as its shard holds it, or as it is in one envelope from that shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub id: RowId,
    /// The destination and the number of the envelope.
    pub transit: Option<(ShardId, Seq)>,
}

/// With its id first, a resident row's slot would hash as that id does. A walk over the rows would then fill a map of slots
/// from one end, and split one segment many times over in one turn.
impl Hash for Slot {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.transit, self.id).hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowCopy {
    /// Empty if the row is out of reach. Such a copy only hides older ones.
    pub cells: Cells,
    /// How many journeys between shards its key has begun.
    pub hops: u64,
}

/// How far each table is visible across borders, in millimetres.
pub type Reaches = Vec<(TableId, i32)>;

/// A row's new value, or `None` if the neighbour is to keep nothing of it.
pub type Edit = (Slot, Option<RowCopy>);

/// Brings one zone's copies of another's rows to a committed position. It may be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BorderUpdate {
    /// The shard whose rows these are.
    pub from: ShardId,
    /// The shard that keeps the copies.
    pub to: ShardId,
    /// None of the rows was written by a later game.
    pub game_version: u64,
    pub reaches: Reaches,
    /// The position that the copies must be at, or `None` for a snapshot, which replaces them.
    pub after: Option<Position>,
    pub position: Position,
    pub rows: Vec<Edit>,
    /// The envelopes by which rows have arrived, each as its source and its number.
    pub received: Vec<(ShardId, Seq)>,
}

/// Which part of a large snapshot an update is. The copies are whole, and at its position, once the last has been taken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotPart {
    /// It is drawn at random for each snapshot.
    pub snapshot: u64,
    pub index: u32,
    pub is_last: bool,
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

impl BorderUpdate {
    /// About how many bytes of rows it has.
    pub fn bytes(&self) -> usize {
        let copies = self.rows.iter().filter_map(|(_, copy)| copy.as_ref());
        copies.map(|copy| size_of::<Slot>() + copy.cells.view().bytes().len()).sum()
    }
}
