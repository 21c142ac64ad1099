//! The rows that one result's handles stand for, as a gateway remembers them.
//!
//! A connection's names have left the cache by its next frame. Unlike a library's map, this table can be fetched ahead.

use super::short::{Handle, Name};
use zonedb_model::prefetch;

const SLOTS_MIN: usize = 4;

/// A row's id as the wire has it, and its name as a word.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Slot {
    row: u64,
    name: u32,
}

impl Slot {
    /// No row has this id, and no name has this unit.
    const EMPTY: Self = Self { row: u64::MAX, name: u32::MAX };

    #[inline(always)]
    fn is_empty(self) -> bool {
        self.name == u32::MAX
    }

    #[inline(always)]
    fn handle(self) -> Handle {
        Handle::from_low_bits(self.name.into())
    }
}

/// A hash table with linear probing. Its length is a power of two, and at most half of its slots are in use.
pub struct Names {
    slots: Box<[Slot]>,
    count: usize,
}

impl Names {
    pub fn new() -> Self {
        Self { slots: [Slot::EMPTY; SLOTS_MIN].into(), count: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// Announces a `has`.
    #[inline(always)]
    pub fn prefetch(&self, name: u32) {
        prefetch(&self.slots[Handle::from_low_bits(name.into()).spread() & (self.slots.len() - 1)].name);
    }

    /// Whether the handle stands for this row in this shard. The unit must be the same too, unless `name` has none.
    #[inline(always)]
    pub fn has(&self, name: u32, row: u64) -> bool {
        let slot = self.slots[self.find(Handle::from_low_bits(name.into()))];
        slot.row == row && Name::covers(slot.name, name)
    }

    pub fn insert(&mut self, name: u32, row: u64) {
        let index = self.find(Handle::from_low_bits(name.into()));
        self.count += usize::from(self.slots[index].is_empty());
        self.slots[index] = Slot { row, name };
        if 2 * self.count > self.slots.len() {
            self.resize(2 * self.slots.len());
        }
    }

    /// Forgets the handle, if it stands for this row.
    #[inline]
    pub fn remove(&mut self, handle: Handle, row: u64) {
        if self.count == 0 {
            return;
        }
        let mut index = self.find(handle);
        if self.slots[index].is_empty() || self.slots[index].row != row {
            return;
        }
        (self.slots[index], self.count) = (Slot::EMPTY, self.count - 1);
        // The rest of the run may have been placed beyond this slot only because it was in use.
        loop {
            index = (index + 1) & (self.slots.len() - 1);
            let slot = std::mem::replace(&mut self.slots[index], Slot::EMPTY);
            if slot.is_empty() {
                break;
            }
            self.slots[self.find(slot.handle())] = slot;
        }
        if 6 * self.count < self.slots.len() && self.slots.len() > SLOTS_MIN {
            self.resize(self.slots.len() / 2);
        }
    }

    /// The slot that has the handle, or else the empty one in which it belongs.
    #[inline(always)]
    fn find(&self, handle: Handle) -> usize {
        let mask = self.slots.len() - 1;
        let mut index = handle.spread() & mask;
        while self.slots[index].handle() != handle && !self.slots[index].is_empty() {
            index = (index + 1) & mask;
        }
        index
    }

    fn resize(&mut self, length: usize) {
        let old = std::mem::replace(&mut self.slots, vec![Slot::EMPTY; length].into());
        for slot in old.into_iter().filter(|slot| !slot.is_empty()) {
            self.slots[self.find(slot.handle())] = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Unit;
    use super::*;
    use std::collections::BTreeMap;
    use zonedb_model::ShardId;

    #[test]
    fn it_agrees_with_a_map_while_it_grows_and_shrinks() {
        let name =
            |bits| Name { handle: Handle::from_low_bits(bits), shard: ShardId(3), unit: Unit(2) }.to_word();
        let handles = Vec::from_iter((0..200).map(|index| 8191 - index * index * 31 % 8191));
        let (mut names, mut map) = (Names::new(), BTreeMap::new());
        for (row, is_added) in [(1, true), (2, false), (2, true), (2, false)] {
            for &bits in &handles {
                if is_added {
                    names.insert(name(bits), row);
                    map.insert(bits, row);
                } else {
                    names.remove(Handle::from_low_bits(bits), row);
                    map.retain(|other, named| (*other, *named) != (bits, row));
                }
                for (bits, row) in handles.iter().flat_map(|bits| [(*bits, 1), (*bits, 2)]) {
                    assert_eq!(names.has(name(bits), row), map.get(&bits) == Some(&row));
                }
            }
        }
        assert_eq!(names.slots.len(), SLOTS_MIN);
    }
}
