//! A row, and the shard that creates it in a load.

use crate::{Cells, ColumnSet, Grid, Holder, Key, RowId, ShardId, TableId, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub id: RowId,
    pub cells: Cells,
}

impl Row {
    /// The most that a row's packed cells, or a call's arguments, may take.
    pub const LIMIT_BYTES: usize = 64 * 1024;

    /// Whether cells are beyond the limit. A row's mark does not count, so that a full row can go through a revision.
    #[inline]
    pub fn is_oversized(cells: &Cells) -> bool {
        let is_beyond = |cells: &Cells| cells.view().bytes().len() > Self::LIMIT_BYTES;
        let unmarked = |(carrier, _)| match cells.get(carrier).filter(|value| *value != Value::Null) {
            Some(value) => cells.view().patch(Cells::new([(carrier, value)]).view()),
            None => cells.view().only(!ColumnSet::of(carrier)),
        };
        is_beyond(cells) && cells.view().marks().next().is_none_or(|mark| is_beyond(&unmarked(mark)))
    }
}

/// A row that is to be loaded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewRow {
    pub table: TableId,
    /// `None` mints one.
    pub key: Option<Key>,
    pub cells: Cells,
}

impl NewRow {
    /// The zone that must create it, given its number in its load. From there it goes to its place, or waits for its owner.
    /// The error is a sentence for an operator.
    pub fn first_zone(&self, grid: Grid, number: u64) -> Result<ShardId, &'static str> {
        if self.key.is_some_and(|key| key.0 >= Key::LOADED_LIMIT) {
            return Err("its key is too large");
        }
        let without_key = match grid.holder(self.cells.place()).ok_or("its position is outside the world")? {
            Holder::Zone(zone) => zone,
            Holder::Home => ShardId((number % grid.zone_count() as u64) as u16),
            Holder::Owner(owner) => grid.home(owner.key()),
        };
        Ok(self.key.map_or(without_key, |key| grid.home(key)))
    }
}
