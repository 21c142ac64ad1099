//! Where a row is, for a view.

use crate::mirror::{Room, Spot};
use zonedb_model::{Cells, Point};

/// A row's point as views have it, and the room that it is in.
pub type Site = (Point, Option<Room>);

pub fn site_of(cells: Option<&Cells>) -> Option<Site> {
    let spot = Spot::of(cells);
    (spot.point().y >= 0).then(|| (spot.point(), Room::at(spot, cells)))
}
