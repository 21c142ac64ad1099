//! Where a row can be, and which shards that means.
//!
//! There is the open world, which the [`Grid`] cuts into zones, and there are [rooms](crate::rooms). Each room has a plane
//! of its own, and lies whole in its key's home.

use crate::{Grid, Point, Rect, RowId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Place {
    /// In the zone of this point.
    At(Point),
    /// Wherever this owner is. An owner is never itself owned.
    With(RowId),
    /// In its key's home. Such a row has no column 0.
    Home,
    /// At this point of a room, and so in the home of the room's key.
    In(RowId, Point),
}

impl Place {
    /// The room that it is in. An owned row is in none, wherever its owner is.
    #[inline]
    pub fn room(self) -> Option<RowId> {
        if let Self::In(room, _) = self { Some(room) } else { None }
    }

    /// `None` for a place that has no point.
    #[inline]
    pub fn location(self) -> Option<Location> {
        match self {
            Self::At(point) => Some(point.into()),
            Self::In(room, point) => Some(Location { room: Some(room), point }),
            Self::With(_) | Self::Home => None,
        }
    }
}

/// A point of one room, or without a room of the open world.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub room: Option<RowId>,
    pub point: Point,
}

impl From<Point> for Location {
    #[inline]
    fn from(point: Point) -> Self {
        Self { room: None, point }
    }
}

/// A rectangle of one room, or without a room of the open world.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Area {
    pub room: Option<RowId>,
    pub bounds: Rect,
}

impl From<Rect> for Area {
    #[inline]
    fn from(bounds: Rect) -> Self {
        Self { room: None, bounds }
    }
}

/// What decides the shard of a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// The place itself.
    Zone(ShardId),
    /// This owner, which may be anywhere.
    Owner(RowId),
    /// The key of the row that has the place.
    Home,
}

impl Grid {
    /// `None` for a point outside the world.
    #[inline]
    pub fn holder(&self, place: Place) -> Option<Holder> {
        Some(match place {
            Place::At(point) => Holder::Zone(self.shard_at(point)?),
            Place::In(room, _) => Holder::Zone(self.home(room.key())),
            Place::With(owner) => Holder::Owner(owner),
            Place::Home => Holder::Home,
        })
    }

    /// The shards that can have rows in `area`, in order.
    pub fn shards_in<A: Into<Area>>(&self, area: A) -> impl Iterator<Item = ShardId> + use<A> {
        let (grid, Area { room, bounds }) = (*self, area.into());
        let area = room.map_or(bounds, |room| grid.area(grid.home(room.key())));
        let span = |min: i32, max: i32, count: u16| {
            let (min, max) = (min.max(0), max.min(i32::from(count) * grid.zone_mm));
            if min < max { (min / grid.zone_mm) as u16..((max - 1) / grid.zone_mm) as u16 + 1 } else { 0..0 }
        };
        let columns = span(area.min.x, area.max.x, grid.columns);
        span(area.min.y, area.max.y, grid.rows)
            .flat_map(move |y| columns.clone().map(move |x| grid.shard(x, y)))
    }
}

#[test]
fn all_of_a_room_is_in_its_keys_home() {
    let grid = Grid { columns: 4, rows: 4, zone_mm: 1000 };
    let (bounds, far) = (Rect::around(Point { x: 1000, y: 500 }, 100), Point { x: 9000, y: 9000 });
    assert!(grid.shards_in(bounds).eq([ShardId(0), ShardId(1)]));
    assert_eq!(grid.holder(Place::At(far)), None);
    for key in [crate::Key(7), crate::Key::minted(ShardId(9), 3)] {
        let room = RowId::new(crate::TableId(2), key);
        assert_eq!(grid.holder(Place::In(room, far)), Some(Holder::Zone(grid.home(key))));
        assert!(grid.shards_in(Area { room: Some(room), bounds }).eq([grid.home(key)]));
    }
}
