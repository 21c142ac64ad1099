//! The rows that a gateway has named to one client, in one result.
//!
//! The table has left the processor's cache by the client's next frame. A library's map waits for memory twice in a look-up and
//! cannot be prefetched, so this one is a plain array with linear probing.

use super::short::{Handle, Name, Unit};
use zonedb_model::{ShardId, prefetch};

const SLOTS_MIN: usize = 4;

/// It has a power of two of slots, and at most half are used.
#[derive(Default)]
pub(super) struct Names {
    slots: Box<[Slot]>,
    count: usize,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Slot {
    /// The row's id, as the wire has it.
    row: u64,
    shard: ShardId,
    /// The handle and the unit.
    word: [u8; 2],
}

impl Slot {
    const EMPTY: Self = Self { row: u64::MAX, shard: ShardId(0), word: [0; 2] };

    #[inline(always)]
    fn is_empty(self) -> bool {
        self.row == u64::MAX
    }

    #[inline(always)]
    fn name(self) -> Name {
        Name::from_bytes(self.word, self.shard)
    }
}

impl Names {
    /// Whether the name's handle stands for this row and shard, and for its unit if it has one.
    #[inline(always)]
    pub fn has(&self, name: Name, row: u64) -> bool {
        self.slots.get(self.find(name.handle)).is_some_and(|slot| {
            let fits_unit = (slot.name().unit == name.unit) | (name.unit == Unit::NONE);
            (slot.row == row) & (slot.shard == name.shard) & fits_unit
        })
    }

    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        if let Some(slot) = self.slots.get(self.home(handle)) {
            prefetch(slot);
        }
    }

    /// Replaces any row that has the same handle.
    pub fn insert(&mut self, name: Name, row: u64) {
        let is_new = self.slots.get(self.find(name.handle)).is_none_or(|slot| slot.is_empty());
        self.count += usize::from(is_new);
        if 2 * self.count > self.slots.len() {
            let larger = vec![Slot::EMPTY; SLOTS_MIN.max(2 * self.slots.len())].into();
            let used = std::mem::replace(&mut self.slots, larger).into_iter().filter(|slot| !slot.is_empty());
            used.for_each(|slot| self.put(slot));
        }
        self.put(Slot { row, shard: name.shard, word: name.to_bytes() });
    }

    /// Does nothing if the handle stands for another row.
    pub fn remove(&mut self, handle: Handle, row: u64) {
        let mut index = self.find(handle);
        let Some(slot) = self.slots.get_mut(index).filter(|slot| slot.row == row) else { return };
        (*slot, self.count) = (Slot::EMPTY, self.count - 1);
        // The slots that follow may have been pushed past this one.
        loop {
            index = self.after(index);
            match std::mem::replace(&mut self.slots[index], Slot::EMPTY) {
                slot if slot.is_empty() => return,
                slot => self.put(slot),
            }
        }
    }

    fn put(&mut self, slot: Slot) {
        self.slots[self.find(slot.name().handle)] = slot;
    }

    /// The slot that has this handle, or else the empty one in which it belongs.
    #[inline(always)]
    fn find(&self, handle: Handle) -> usize {
        let mut index = self.home(handle);
        while self.slots.get(index).is_some_and(|slot| slot.name().handle != handle && !slot.is_empty()) {
            index = self.after(index);
        }
        index
    }

    #[inline(always)]
    fn home(&self, handle: Handle) -> usize {
        handle.place_among(self.slots.len())
    }

    #[inline(always)]
    fn after(&self, index: usize) -> usize {
        (index + 1) & (self.slots.len() - 1)
    }
}

#[test]
fn it_holds_exactly_the_last_row_of_each_handle() {
    use zonedb_model::{Key, RowId, TableId};
    let (mut names, mut model) = (Names::default(), super::HandleMap::default());
    let name = |row: u64| Name {
        handle: Handle::of(RowId::new(TableId(0), Key(row.pow(3)))),
        shard: ShardId(1),
        unit: Unit(2),
    };
    for turn in 0..3000u64 {
        let row = turn.pow(2) % 601;
        if turn % 3 > 0 {
            names.insert(name(row), row);
            model.insert(name(row).handle, row);
        } else {
            names.remove(name(row).handle, row);
            model.retain(|_, other| *other != row);
        }
        assert!(
            (0..601).all(|row| names.has(name(row), row) == (model.get(&name(row).handle) == Some(&row)))
        );
    }
}
