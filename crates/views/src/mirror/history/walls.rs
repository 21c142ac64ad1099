//! Narrows a pass over a history to the changes in one room.

use super::{Event, History, Hits, Mark};
use crate::mirror::index::BLOCK;
use crate::mirror::{Room, Watch};
use crate::ring::{Sieve, Sifted, bits};
use crate::work::{Step, Work};
use fearless_simd::{Level, dispatch};
use smallvec::SmallVec;
use std::ops::Range;
use zonedb_model::TableId;
use zonedb_model::planted::Bug;

impl Mark {
    /// The rooms that its row comes from and goes to. `event` is the same change.
    #[inline(always)]
    pub fn rooms(&self, event: &Event) -> [Option<Room>; 2] {
        let to = Room::at(self.to, event.new.as_ref());
        // No prepared update passes a wall.
        [if self.update().is_some() { to } else { Room::at(self.from, event.old()) }, to]
    }
}

impl Hits<'_> {
    /// Goes to the next block with a hit of [`Clue::InRoom`](crate::mirror::Clue::InRoom). A change that begins or ends
    /// elsewhere counts as neither inside nor lone, so nobody judges it by its points alone.
    #[inline(never)]
    pub(super) fn sift_room(&mut self, room: Room, tables: &[TableId], sieves: &[Sieve], work: &Work) {
        dispatch!(Level::new(), simd => while let Some((block, wanted)) = self.next_block() {
            let wanted = wanted & block.of_room(room);
            let Sifted { inside, near } = block.sift_points(simd, tables, wanted, sieves);
            let mut within = 0;
            for index in bits(near) {
                let rooms = block.marks[index].rooms(self.event_at(index));
                within |= u64::from(rooms == [Some(room); 2] || Bug::StepsPassWalls.is_planted()) << index;
            }
            (self.remaining, self.inside, self.lone) = (near, inside & within, block.lone & within);
            work.add(Step::Point, 2 + 12 * near.count_ones() as usize);
        })
    }
}

impl History {
    /// What [`History::visit_watched`] visits for a watch whose area is in this room. To pass the visitor to a function that
    /// is not inlined would slow the open world's loop.
    #[inline(never)]
    pub(super) fn watched_in(
        &self,
        room: Room,
        numbers: Range<usize>,
        watch @ &Watch { area, far_area, far_tables, .. }: &Watch,
    ) -> SmallVec<[(usize, &Mark, &Event); 32]> {
        let (mut hits, mut watched) = (self.hits_among(numbers), SmallVec::new());
        while let Some((block, wanted)) = hits.next_block() {
            let first = (hits.rest.start - 1) / BLOCK * BLOCK;
            let (near, far) = (block.of_room(room), block.of_table_bits(far_tables));
            for index in bits(wanted & (near | far | !(block.placed | block.walled))) {
                let (mark @ Mark { from, to, .. }, event) = (&block.marks[index], hits.event_at(index));
                let is_in_room = || mark.rooms(event).contains(&Some(room));
                if watch.has_owner(*from) | watch.has_owner(*to)
                    || near >> index & 1 == 1 && from.is_in(area) | to.is_in(area) && is_in_room()
                    || far >> index & 1 == 1 && from.is_in(far_area) | to.is_in(far_area)
                {
                    watched.push((first + index, mark, event));
                }
            }
        }
        watched
    }
}
