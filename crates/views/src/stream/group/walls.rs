//! Groups in rooms. All the members of a group are in one room, or all in the open world.

use super::Member;
use super::window::Entry;
use crate::mirror::{Mark, Room, Spot};
use zonedb_model::planted::Bug;
use zonedb_model::{Point, rare};

/// Hides the points in other rooms from a room's window, so that its members can go by points alone. The entries that
/// have any get new marks, which `masked` holds.
#[inline(never)]
pub fn mask_other_rooms<'a>(room: Room, entries: &mut [Entry<'a>], masked: &'a mut Vec<(usize, Mark)>) {
    rare!("gateway: a group is in a room");
    masked.clear();
    for (index, &Entry { mark, event, .. }) in entries.iter().enumerate() {
        let [from, to] = mark.rooms(event).map(|other| other.is_some_and(|other| other != room));
        if (from || to) && !Bug::GroupSeesThroughWalls.is_planted() {
            let mut mark = *mark;
            mark.from = if from { Spot::NOWHERE } else { mark.from };
            mark.to = if to { Spot::NOWHERE } else { mark.to };
            masked.push((index, mark));
        }
    }
    for (index, mark) in &*masked {
        entries[*index].mark = mark;
    }
}

impl Member {
    /// A point by which to sort it among its neighbours. Each room gets a square of 64 m by a hash of its id, into which
    /// its first kilometre is scaled.
    #[inline]
    pub fn point_in_sweep(&self) -> Point {
        let Some(room) = self.room else { return self.centre };
        let hash = Spot::with(room.id()).hash();
        let along = |square: u64, at: i32| (square as i32 & 0xfff) << 16 | at >> 4 & 0xffff;
        Point { x: along(hash >> 52, self.centre.x), y: along(hash >> 40, self.centre.y) }
    }
}
