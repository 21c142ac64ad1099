//! The rooms that a load into a paused world has named, and that a later load has yet to bring.
//!
//! The end of the pause would delete or evict their contents. The first zone records which tables of rooms are awaited, so
//! that only such a pause ends with a search, and the rooms that the game itself deletes meanwhile hold nothing up. Those
//! records cannot be taken back, so they are numbered by how many searches have been settled before.

use crate::load_job::record_id;
use crate::{Error, Operator, Result};
use std::collections::BTreeSet;
use zonedb_format::map::Map;
use zonedb_format::request::HeldJob;
use zonedb_model::{FastSet, RowId, TableId};

fn record_of_wait(search: u64, table: TableId) -> HeldJob {
    HeldJob { id: record_id("", format!("search {search} is for rooms of table {table}")), digest: 0 }
}

fn record_of_search(search: u64) -> HeldJob {
    HeldJob { id: record_id("", format!("search {search} is settled")), digest: 0 }
}

/// A search that has found nothing in the way of a pause's end. See [`Operator::settle_rooms`].
pub struct RoomSearch(u64);

impl Operator {
    /// Comes before a load makes its first row.
    pub(crate) async fn await_rooms(&self, tables: &BTreeSet<TableId>) -> Result<()> {
        for table in tables {
            self.hold_in_first_zone(record_of_wait(self.next_search().await?, *table)).await?;
        }
        Ok(())
    }

    /// Fails if loads have left rows in rooms that do not exist, unless `abandoned` names the tables of those rooms.
    pub async fn check_awaited_rooms(&self, map: &Map, abandoned: &[String]) -> Result<Option<RoomSearch>> {
        let (schema, mut awaited) = (&map.game.schema, Vec::new());
        let Some(rooms) = schema.rooms() else { return Ok(None) };
        let search = self.next_search().await?;
        for (table, _) in &rooms.sizes {
            awaited.extend(self.first_zone_holds(record_of_wait(search, *table)).await?.then_some(*table));
        }
        let name = |table: TableId| schema.table(table).map_or("room", |table| &table.name);
        for &table in awaited.iter().filter(|table| abandoned.iter().all(|it| it != name(**table))) {
            let contents = rooms.contents.iter().filter(|it| it.rooms.contains(&table)).map(|it| it.table);
            let rows = self.cut(map, &Vec::from_iter(contents.chain([table])), |_| {}).await?.rows;
            let present = FastSet::from_iter(rows.iter().map(|row| row.id));
            let is_missing = |room: &RowId| room.table() == table && !present.contains(room);
            let missing =
                Vec::from_iter(rows.iter().filter_map(|row| row.cells.place().room()).filter(is_missing));
            if let Some(first) = missing.iter().min() {
                let (count, name, key) = (missing.len(), name(table), first.key());
                return Err(Error::Failed(format!(
                    "{count} rows are in rooms that no load has brought, of which the first is {name} {key}. The end of \
                     the pause would delete or evict them. Load those rooms first, or publish with --abandon-rooms {name}"
                )));
            }
        }
        Ok((!awaited.is_empty()).then_some(RoomSearch(search)))
    }

    /// Records that the pause has ended, so that its loads cause no further search.
    pub async fn settle_rooms(&self, RoomSearch(search): RoomSearch) -> Result<()> {
        self.hold_in_first_zone(record_of_search(search)).await
    }

    async fn next_search(&self) -> Result<u64> {
        let mut search = 0;
        while self.first_zone_holds(record_of_search(search)).await? {
            search += 1;
        }
        Ok(search)
    }
}
