//! Narrows a pass over a history to the changes in one room.

use super::{Event, History, Hits, Mark};
use crate::mirror::index::BLOCK;
use crate::mirror::{Room, Watch};
use crate::ring::{Sieve, Sifted, bits};
use crate::work::{Step, Work};
use fearless_simd::{Level, dispatch};
use std::ops::Range;
use zonedb_model::TableId;
use zonedb_model::planted::Bug;

impl Mark {
    /// The rooms that its row comes from and goes to. `event` is the same change.
    #[inline(always)]
    pub fn rooms(&self, event: &Event) -> [Option<Room>; 2] {
        [Room::at(self.from, event.old()), Room::at(self.to, event.new.as_ref())]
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
    /// [`History::visit_watched`] for a watch whose area is in this room.
    #[inline(never)]
    pub(super) fn visit_watched_in<'a>(
        &'a self,
        room: Room,
        numbers: Range<usize>,
        &Watch { area, far_area, far_tables, .. }: &Watch,
        mut visit: impl FnMut(usize, &'a Mark, &'a Event),
    ) {
        let mut hits = self.hits_among(numbers);
        while let Some((block, wanted)) = hits.next_block() {
            let first = (hits.rest.start - 1) / BLOCK * BLOCK;
            let (near, far) = (block.of_room(room), block.of_table_bits(far_tables));
            for index in bits(wanted & (near | far | !(block.placed | block.walled))) {
                let (mark @ Mark { from, to, .. }, event) = (&block.marks[index], hits.event_at(index));
                let is_in_room = || mark.rooms(event).contains(&Some(room));
                if from.is_owner() | to.is_owner()
                    || near >> index & 1 == 1 && from.is_in(area) | to.is_in(area) && is_in_room()
                    || far >> index & 1 == 1 && from.is_in(far_area) | to.is_in(far_area)
                {
                    visit(first + index, mark, event);
                }
            }
        }
    }
}
