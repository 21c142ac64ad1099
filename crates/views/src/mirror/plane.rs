//! Where rooms are, for a view.
//!
//! Views place all rooms on one [`PLANE`], further from any point of the open world than a radius reaches. A row in a room thus has a
//! point like any other, which no area of the open world covers. All rooms overlap on that plane, so whatever reads it
//! by points must first have narrowed its rows or changes to one [`Room`].

use super::Spot;
use std::num::NonZeroU64;
use zonedb_model::rooms::SIDE_LIMIT_MM;
use zonedb_model::{Cells, Grid, Point, Rect, RowId, ShardId};

/// Where the origin of each room lies. Any radius around any point of the plane fits in the coordinates.
const WEST: i32 = -Point::LIMIT_MM - SIDE_LIMIT_MM - SIDE_LIMIT_MM / 4;
pub const PLANE: Rect =
    Rect { min: Point { x: WEST, y: 0 }, max: Point { x: WEST + SIDE_LIMIT_MM, y: SIDE_LIMIT_MM } };

/// A room's point on the plane of rooms.
#[inline]
pub fn on_plane(Point { x, y }: Point) -> Point {
    Point { x: WEST + x, y }
}

/// A fixed centre may be outside the world, but never this far.
#[inline(always)]
fn is_among_rooms(point: Point) -> bool {
    point.x < -Point::LIMIT_MM
}

/// The plane that a centre is on.
#[inline]
pub fn plane_of(centre: Point, grid: &Grid) -> Rect {
    if is_among_rooms(centre) { PLANE } else { grid.world() }
}

/// Whether a row's point is on a centre's plane. A circle around a fixed centre far west of the world reaches both
/// planes, so a distance alone does not tell. A point north of the world stands for none.
#[inline(always)]
pub fn is_on_plane_of(centre: Point, point: Point) -> bool {
    (point.y >= 0) & (is_among_rooms(point) == is_among_rooms(centre))
}

/// A room's id, in a form that makes an `Option` of it one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Room(NonZeroU64);

impl Room {
    const MARKER: NonZeroU64 = NonZeroU64::new(1 << 63).expect("it is not zero");

    #[inline]
    pub fn new(id: RowId) -> Self {
        Self(Self::MARKER | u64::from(id))
    }

    /// The room that a row is in.
    pub fn of(cells: Option<&Cells>) -> Option<Self> {
        cells?.place().room().map(Self::new)
    }

    /// The same, which reads the cells only if their spot is in a room.
    #[inline(always)]
    pub fn at(spot: Spot, cells: Option<&Cells>) -> Option<Self> {
        if spot.is_in_room() { Self::of(cells) } else { None }
    }

    #[inline]
    pub fn id(self) -> RowId {
        (self.0.get() ^ Self::MARKER.get()).into()
    }

    pub fn shard(self, grid: &Grid) -> ShardId {
        grid.home(self.id().key())
    }

    /// Indexes of changes list a room's contents with the rows that it owns.
    #[inline]
    pub(super) fn in_indexes(self) -> Spot {
        Spot::with(self.id())
    }
}
