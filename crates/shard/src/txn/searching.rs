//! A draft's searches of its own shard: the stored rows that the run has not written, merged with those that it has.

use crate::state::sort_key::{SortKey, ascending};
use crate::txn::draft::Draft;
use crate::txn::overlay::{Listing, WrittenRows};
use std::ops::RangeInclusive;
use zonedb_model::logic::Paging;
use zonedb_model::schema::Field;
use zonedb_model::{Cells, Location, Point, Rect, Row, RowId, TableId};

impl Draft<'_> {
    /// Merges the `stored` rows that an index has named, in order, with those that `written` names.
    fn merge(
        &self,
        stored: impl Iterator<Item = RowId>,
        paging: Paging,
        written: impl FnOnce(&mut WrittenRows) -> Vec<Row>,
    ) -> Vec<Row> {
        let mut rows =
            paging.select(stored.filter_map(|id| Some(Row { id, cells: self.unwritten(id)?.clone() })));
        if !self.effects.writes.is_empty() {
            rows.append(&mut written(&mut self.written.borrow_mut()));
            rows.sort_unstable_by_key(|row| row.id);
            rows.truncate(paging.limit);
        }
        rows
    }

    /// The wanted ones of some written rows, which are in order.
    fn page(&self, ids: impl Iterator<Item = RowId>, paging: Paging) -> Vec<Row> {
        paging.select(ids.filter_map(|id| Some(Row { id, cells: self.cells(id)?.clone() })))
    }

    pub(super) fn rows_of_table(&self, table: TableId, paging: Paging) -> Vec<Row> {
        let (writes, mut stretches) = (&self.effects.writes, self.stretches.borrow_mut());
        let index = self.writer.indexes.of_table(self.state, table);
        let from = |paging: Paging| index.rows_from(paging.start());
        self.merge(stretches.unwritten(Listing::Table(table), writes, paging, from), paging, |written| {
            self.page(written.by_table(writes).in_order(table..=table, paging), paging)
        })
    }

    pub(super) fn rows_of_owner(&self, table: TableId, owner: RowId, paging: Paging) -> Vec<Row> {
        let (writes, mut stretches, key) =
            (&self.effects.writes, self.stretches.borrow_mut(), (owner, table));
        let is_hidden = self.effects.emptied.contains(&owner) || self.is_withheld(owner);
        let from = |paging: Paging| self.writer.owners.rows_from(owner, table, paging.start());
        let stored =
            (!is_hidden).then(|| stretches.unwritten(Listing::Owner(owner, table), writes, paging, from));
        self.merge(stored.into_iter().flatten(), paging, |written| {
            self.page(written.by_owner(writes).in_order(key..=key, paging), paging)
        })
    }

    pub(super) fn rows_in_room(&self, table: TableId, room: RowId, paging: Paging) -> Vec<Row> {
        let Some(rooms) = &self.writer.rooms else { return Vec::new() };
        let (writes, mut stretches, key) = (&self.effects.writes, self.stretches.borrow_mut(), (room, table));
        let from = |paging| rooms.contents.in_order(key..=key, paging);
        self.merge(stretches.unwritten(Listing::Room(room, table), writes, paging, from), paging, |written| {
            self.page(written.by_room(writes).in_order(key..=key, paging), paging)
        })
    }

    pub(super) fn rows_in_range(
        &self,
        table: TableId,
        field: &Field,
        range: &RangeInclusive<SortKey>,
        paging: Paging,
    ) -> Vec<Row> {
        let (writes, mut stretches) = (&self.effects.writes, self.stretches.borrow_mut());
        let index = self.writer.indexes.by_column(self.state, table, field);
        let from = |paging| index.in_order(range.clone(), paging);
        let written = |written: &mut WrittenRows| {
            self.page(written.by_column(writes, table, field).in_order(range.clone(), paging), paging)
        };
        if range.start() == range.end() {
            let listing = Listing::Column(table, field.id, range.start().clone());
            self.merge(stretches.unwritten(listing, writes, paging, from), paging, written)
        } else {
            self.merge(from(paging).filter(|id| !writes.contains_key(id)), paging, written)
        }
    }

    pub(super) fn rows_in_circle(&self, table: TableId, circle: Circle, paging: Paging) -> Vec<Row> {
        self.merge(self.stored_in_circle(table, circle), paging, |written| {
            let (state, writes, bounds) = (self.state, &self.effects.writes, circle.bounds());
            let near = match circle.centre.room {
                Some(room) => written.by_room_square(state, writes).around(state, (room, table), bounds),
                None => written.by_square(state, writes, table).around(state, bounds),
            };
            self.page(ascending(near).filter(|id| self.cells(*id).is_some_and(|it| circle.has(it))), paging)
        })
    }

    /// The rows in a circle that are stored here, and still count as in transit. No condemned row has a position.
    pub(super) fn withheld_in_circle(&self, table: TableId, circle: Circle) -> impl Iterator<Item = Row> {
        let withheld = self.state.system_state.withheld.keys().copied();
        let of_table = withheld.filter(move |id| id.table() == table && self.is_withheld(*id));
        let stored = of_table.filter_map(|id| Some(Row { id, cells: self.state.rows.get(&id)?.clone() }));
        stored.filter(move |row| circle.has(&row.cells))
    }

    /// The stored rows in a circle that the run has not written, in order.
    fn stored_in_circle(&self, table: TableId, circle: Circle) -> impl Iterator<Item = RowId> {
        let near = match (circle.centre.room, &self.writer.rooms) {
            (None, _) => self.writer.indexes.around(self.state, table, circle.bounds()),
            (Some(room), Some(rooms)) => rooms.squares.around(self.state, (room, table), circle.bounds()),
            (Some(_), None) => Vec::new(),
        };
        ascending(near)
            .filter(move |id| circle.has(&self.state.rows[id]) && !self.effects.writes.contains_key(id))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Circle {
    pub centre: Location,
    pub radius_mm: i32,
}

impl Circle {
    fn bounds(self) -> Rect {
        let Self { centre: Location { point: centre, .. }, radius_mm } = self;
        let corner = |by: i32| Point { x: centre.x.saturating_add(by), y: centre.y.saturating_add(by) };
        Rect { min: corner(radius_mm.saturating_neg()), max: corner(radius_mm) }
    }

    fn has(self, cells: &Cells) -> bool {
        let point = match self.centre.room {
            None => cells.view().point(),
            room => cells.place().location().filter(|at| at.room == room).map(|at| at.point),
        };
        let (Some(point), Ok(radius)) = (point, u64::try_from(self.radius_mm)) else { return false };
        point.distance_squared(self.centre.point) <= radius * radius
    }
}
