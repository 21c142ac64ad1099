//! Keeps a view on its centre's side of the walls.
//!
//! A view in a room is a circle on the [plane of rooms](crate::mirror::PLANE), and the code for the open world's circles
//! serves it too. That code goes by points, so it is given only the rows and changes of the one room.

use super::area::Region;
use super::binding::{Binding, Candidate, Target};
use super::cut::Cut;
use super::section::{Change, Side};
use super::site::site_of;
use crate::mirror::{Clue, Filter, Found, PLANE, Room};
use crate::plan::Selection;
use crate::ring::{Ring, Sieve};
use smallvec::SmallVec;
use std::borrow::Cow;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Grid, Point, Rect, RowId, ShardId, TableId};

impl Region {
    /// The same circle in a room, if its centre is in one.
    #[inline(always)]
    pub fn in_room(self, room: Option<Room>) -> Self {
        Self { room, ..self }
    }

    /// Whether it has a row with this value.
    pub fn holds(&self, id: RowId, cells: &Cells) -> bool {
        site_of(Some(cells)).is_some_and(|(point, room)| room == self.room && self.covers(id, point))
    }

    /// The clue for the changes near rings that are all on this region's side of the walls.
    #[inline(always)]
    pub fn clue<'c>(&self, tables: &'c [TableId], sieves: &'c [Sieve]) -> Clue<'c> {
        match self.room {
            None => Clue::Near(tables, sieves),
            Some(room) => Clue::InRoom(tables, sieves, room),
        }
    }
}

impl Target {
    /// The room that it is an area of.
    #[inline(always)]
    pub fn room(&self) -> Option<Room> {
        if let Self::Area(region) = self { region.room } else { None }
    }

    /// Whether a value whose point it covers is not behind a wall.
    #[inline(always)]
    pub fn is_open_to(&self, cells: &Cells) -> bool {
        self.room().is_none_or(|room| is_in(room, cells))
    }
}

#[inline(never)]
fn is_in(room: Room, cells: &Cells) -> bool {
    Room::of(Some(cells)) == Some(room) || Bug::RoomsOverlap.is_planted()
}

/// The clue for the changes in the areas of two bindings that a wall divides.
#[cold]
pub fn clue_across<'c>(selection: &'c Selection, bindings: [&Binding; 2], grid: &Grid) -> Clue<'c> {
    let outside = bindings.into_iter().find(|binding| binding.target.room().is_none());
    let area = outside.and_then(|binding| binding.whole_region(selection, grid)).unwrap_or_default();
    Clue::Across(&selection.tables, bindings.map(|binding| binding.target.room()), area.bounds)
}

/// The changes with only those of their values that a binding [admits](Binding::admits).
#[inline(never)]
pub fn seen_by<'a>(binding: &Binding, changes: &[Change<'a>]) -> SmallVec<[Change<'a>; 2]> {
    let side = |side: &Option<Side<'a>>| {
        let &Side { value: Candidate { id, spot, cells, ref rank }, is_in_start } = side.as_ref()?;
        let value = Candidate { id, spot, cells, rank: rank.clone() };
        binding.admits(&value).then_some(Side { value, is_in_start })
    };
    changes
        .iter()
        .map(|change| Change { old: side(&change.old), new: side(&change.new), ..*change })
        .collect()
}

impl<'a> Cut<'a> {
    /// The same cut, for searches of a region that is in `room`. A group's regions name no room, since its cut does.
    #[inline(always)]
    pub fn facing(&self, room: Option<Room>) -> Cow<'_, Self> {
        if room.is_none() { Cow::Borrowed(self) } else { Cow::Owned(self.clone().into_room(room)) }
    }

    #[inline]
    pub fn into_room(mut self, room: Option<Room>) -> Self {
        self.room = room;
        self
    }

    /// The shard of the rows that a search finds at a point.
    #[inline]
    pub fn shard_at(&self, point: Point, grid: &Grid) -> Option<ShardId> {
        grid.shard_at(point).or_else(|| Some(self.room?.shard(grid)))
    }

    /// The room that a search of `area` looks into.
    #[inline(always)]
    pub fn room_of(&self, area: Rect) -> Option<Room> {
        debug_assert!(area.min.x >= 0 || self.room.is_some() && area.within(PLANE) == area);
        if area.min.x < 0 { self.room } else { None }
    }

    /// About how many rows its shards now hold in an area of a room.
    #[inline(never)]
    pub fn count_in_room(&self, room: Room, tables: &[TableId], area: Rect) -> usize {
        self.iter().map(|(mirror, _)| mirror.count_in_room(room, tables, area)).sum()
    }

    /// Visits the rows that its shards hold in an area of a room. See [`Mirror::search_at`](crate::mirror::Mirror::search_at).
    #[inline(never)]
    pub fn search_room(
        &self,
        room: Room,
        rows: (&[TableId], Option<Filter>),
        area: (Rect, &Ring),
        wanted: &dyn Fn(Point) -> bool,
        visit: &mut dyn FnMut(Found<'a>, ShardId),
    ) {
        for (mirror, position) in self.iter() {
            let visit = &mut |found| visit(found, mirror.shard);
            mirror.search_room_at((room, position), rows, area, wanted, self.work, visit);
        }
    }
}
