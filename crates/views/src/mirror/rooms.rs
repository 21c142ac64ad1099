//! The rows that are in a zone's rooms.

use super::buckets::{self, Buckets, NoteSlot, Placed};
use super::{Filter, Found, Mirror, PLANE, Room, Source, Spot, Whose, on_plane};
use crate::ring::Ring;
use crate::work::{Step, Work};
use zonedb_model::{FastMap, Place, Point, Position, Rect, RowId, TableId};

/// The side of the smallest square that a room's buckets divide.
const SIDE_MIN_MM: u32 = 1 << 14;

/// The rows that are in rooms now. A room has no entry for a table of which it has no rows.
#[derive(Default)]
pub(super) struct Contents(FastMap<(Room, TableId), Buckets>);

impl Contents {
    /// Takes a row's change of place. Either place may be outside the rooms.
    #[inline(never)]
    pub fn reindex(
        &mut self,
        id: RowId,
        places: [Option<Place>; 2],
        (slot, since): (usize, Position),
        note_slot: NoteSlot,
    ) {
        let [from, to] = places.map(|place| match place {
            Some(Place::In(room, point)) => Some(((Room::new(room), id.table()), on_plane(point))),
            _ => None,
        });
        if let Some((key, from)) = from {
            let buckets = self.0.get_mut(&key).expect("a row in a room is indexed");
            if let Some((_, point)) = to.filter(|(other, point)| *other == key && buckets.covers(*point)) {
                return buckets.update(from, slot, Placed { id, point, since }, note_slot);
            }
            buckets.remove(from, slot, note_slot);
            if buckets.count() == 0 {
                self.remove(key);
            }
        }
        if let Some((key, point)) = to {
            let buckets = self.0.entry(key).or_insert_with(|| Buckets::new(square_with(point)));
            if !buckets.covers(point) {
                buckets.spread_over(square_with(point), note_slot);
            }
            buckets.insert(Placed { id, point, since }, note_slot);
        }
    }

    fn remove(&mut self, key: (Room, TableId)) {
        self.0.remove(&key);
        if self.0.len() < self.0.capacity() / 8 {
            self.0.shrink_to(2 * self.0.len());
        }
    }
}

/// A mirror does not know a room's size, so its buckets divide a square that doubles until it has every row.
fn square_with(point: Point) -> Rect {
    let side = ((point.x - PLANE.min.x).max(point.y) as u32 + 1).next_power_of_two().max(SIDE_MIN_MM) as i32;
    Rect { min: PLANE.min, max: on_plane(Point { x: side, y: side }) }
}

impl Mirror {
    /// Like [`Mirror::count_in`], for an area of one room.
    pub fn count_in_room(&self, room: Room, tables: &[TableId], area: Rect) -> usize {
        tables
            .iter()
            .filter_map(|table| self.contents.0.get(&(room, *table)))
            .map(|it| it.count_in(area))
            .sum()
    }

    /// Like [`Mirror::search_at`], for an area of one room.
    pub fn search_room_at<'a>(
        &'a self,
        (room, position): (Room, Position),
        (tables, filter): (&[TableId], Option<Filter>),
        (area, ring): (Rect, &Ring),
        wanted: &dyn Fn(Point) -> bool,
        work: &Work,
        visit: &mut dyn FnMut(Found<'a>),
    ) {
        let sieve = ring.sieve();
        let is_wanted = |row: Placed| row.since <= position && wanted(row.point);
        let passes = |id| filter.is_none_or(|it| (it.passes)(id, &self.rows[&id].cells));
        let test = filter.map(|it| buckets::Test { hash: it.hash, is_wanted: &is_wanted, passes: &passes });
        for buckets in tables.iter().filter_map(|table| self.contents.0.get(&(room, *table))) {
            let tested = buckets.search(area, &sieve, test, &mut |row| {
                if is_wanted(row) {
                    visit(Found { id: row.id, point: row.point, source: Source::Current(self) });
                }
            });
            work.add(Step::Point, 2 * tested);
        }
        work.add(Step::Change, 1);
        if !self.history.has_changed(tables, position) {
            return;
        }
        let wanted = |spot: Spot| spot.is_in(area) && wanted(spot.point());
        self.history.lost_at(position, tables, Whose::Room(room), wanted, work, |id, spot, event| {
            let found = Found { id, point: spot.point(), source: Source::OverwrittenBy(event) };
            if Room::of(event.old()) == Some(room) && filter.is_none_or(|it| (it.passes)(id, found.cells())) {
                visit(found);
            }
        });
    }

    /// The rows of one table that are in a room now.
    pub(super) fn ids_in_room(&self, room: Room, table: TableId, ids: &mut Vec<RowId>) {
        if let Some(buckets) = self.contents.0.get(&(room, table)) {
            buckets.search(PLANE, &Ring::EVERYWHERE.sieve(), None, &mut |row| ids.push(row.id));
        }
    }
}
