//! The least host that a game can run against: one zone's rows in a map, and a note of what else it did.

use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_model::logic::{Host, Paging};
use zonedb_model::{
    Cells, ColumnId, Grid, Key, Location, Place, Point, Row, RowId, ShardId, TableId, Timestamp, Value,
};

#[derive(Clone, Default)]
pub struct Zone {
    pub rows: BTreeMap<RowId, Cells>,
    /// Who calls, if not player 1.
    pub caller: Option<Key>,
    pub row: RowId,
    pub sender: Option<RowId>,
    pub sent: Vec<(RowId, String, Cells)>,
    pub timers: BTreeMap<(RowId, String), Duration>,
    pub events: Vec<(TableId, Cells)>,
    pub log: Vec<String>,
    /// What the last failed call kept from its caller.
    pub details: Option<String>,
    /// Is called when a run asks for its caller, row or sender, the time, chance or a row.
    pub on_read: Option<std::rc::Rc<dyn Fn()>>,
    pub minted: u64,
    /// How often runs have read a whole table.
    pub scans: std::cell::Cell<usize>,
}

impl Zone {
    fn read<T>(&self, value: T) -> T {
        self.on_read.iter().for_each(|on_read| on_read());
        value
    }

    fn select(&self, table: TableId, paging: Paging, wanted: impl Fn(&Cells) -> bool) -> Vec<Row> {
        let rows = self.rows.iter().filter(|(id, cells)| id.table() == table && wanted(cells));
        paging.select(rows.map(|(id, cells)| Row { id: *id, cells: cells.clone() }))
    }
}

impl Host for Zone {
    fn caller(&self) -> Option<Key> {
        self.read(self.caller.or(Some(Key(1))))
    }

    fn row(&self) -> RowId {
        self.read(self.row)
    }

    fn sender(&self) -> Option<RowId> {
        self.read(self.sender)
    }

    fn now(&self) -> Timestamp {
        self.read(Timestamp(1_700_000_000_123_456))
    }

    fn random(&mut self) -> u64 {
        self.read(1 << 62)
    }

    fn zone(&self) -> (Grid, ShardId) {
        (Grid { columns: 3, rows: 2, zone_mm: 100_000 }, ShardId(5))
    }

    fn all(&self, table: TableId, paging: Paging) -> Vec<Row> {
        self.scans.update(|count| count + 1);
        self.select(table, paging, |_| true)
    }

    fn get(&self, id: RowId) -> Option<Cells> {
        self.read(self.rows.get(&id).cloned())
    }

    fn owned_by(&self, table: TableId, owner: RowId, paging: Paging) -> Vec<Row> {
        self.select(table, paging, |cells| cells.place() == Place::With(owner))
    }

    fn within(&self, table: TableId, centre: Location, radius_mm: i32, paging: Paging) -> Vec<Row> {
        let near = |at: Point| at.distance_squared(centre.point) <= (radius_mm as u64).pow(2);
        self.select(table, paging, |it| {
            it.place().location().is_some_and(|at| at.room == centre.room && near(at.point))
        })
    }

    fn in_room(&self, table: TableId, room: RowId, paging: Paging) -> Vec<Row> {
        self.select(table, paging, |cells| cells.place().room() == Some(room))
    }

    fn nearby(
        &mut self,
        table: TableId,
        centre: Location,
        radius_mm: i32,
        limit: usize,
    ) -> Result<Vec<Row>, String> {
        Ok(self.within(table, centre, radius_mm, Paging { limit, after: None }))
    }

    fn between(
        &self,
        table: TableId,
        column: ColumnId,
        min: &Value,
        max: &Value,
        paging: Paging,
    ) -> Result<Vec<Row>, String> {
        let range = min.as_int()..=max.as_int();
        Ok(self.select(table, paging, |cells| {
            range.contains(&cells.get(column).and_then(|value| value.as_int()))
        }))
    }

    fn insert(&mut self, table: TableId, key: Option<Key>, cells: Cells) -> Result<Key, String> {
        self.minted += 1;
        let key = key.unwrap_or(Key::minted(ShardId(0), self.minted));
        self.rows.insert(RowId::new(table, key), cells);
        Ok(key)
    }

    fn update(&mut self, id: RowId, patch: &Cells) -> Result<(), String> {
        let cells = self.rows.get_mut(&id).ok_or("no such row here")?;
        *cells = cells.view().patch(patch.view());
        Ok(())
    }

    fn delete(&mut self, id: RowId) -> Result<(), String> {
        self.rows.remove(&id).map(drop).ok_or_else(|| "no such row here".into())
    }

    fn emit(&mut self, event: TableId, cells: Cells) -> Result<(), String> {
        self.events.push((event, cells));
        Ok(())
    }

    fn send(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String> {
        self.sent.push((to, handler.into(), args));
        Ok(())
    }

    fn send_in_order(&mut self, to: RowId, handler: &str, args: Cells) -> Result<(), String> {
        self.send(to, handler, args)
    }

    fn ask(&mut self, to: RowId, request: &str, args: Cells) -> Result<(), String> {
        self.send(to, request, args)
    }

    fn set_timer(&mut self, on: RowId, handler: &str, delay: Duration, _: Cells) -> Result<(), String> {
        self.timers.insert((on, handler.into()), delay);
        Ok(())
    }

    fn set_interval(&mut self, on: RowId, handler: &str, every: Duration, args: Cells) -> Result<(), String> {
        self.set_timer(on, handler, every, args)
    }

    fn cancel_timer(&mut self, on: RowId, handler: &str) -> Result<(), String> {
        self.timers.remove(&(on, handler.into()));
        Ok(())
    }

    fn log(&mut self, line: &str) {
        self.log.push(line.into());
    }

    fn log_details(&mut self, details: &str) {
        self.details = Some(details.into());
    }
}
