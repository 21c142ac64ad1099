//! The dispatches that are under way, by their serial numbers.
//!
//! A dispatch is large and lives for a few milliseconds. A new one takes the slot that was freed last, which is still in
//! the processor's cache. Serial numbers are consecutive, so finding a slot takes no hashing.

use super::Dispatch;
use std::collections::VecDeque;
use std::ops::Index;
use zonedb_model::preload;

/// Stands for the slot of a dispatch that has ended.
const ENDED: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Dispatches {
    slots: Vec<Option<Dispatch>>,
    /// The serial number of each slot's dispatch, or 0. A scan reads these, and so passes quickly over free slots.
    serials: Vec<u64>,
    free: Vec<u32>,
    /// The slot of each serial number, from the oldest that is under way to `latest`.
    index: VecDeque<u32>,
    latest: u64,
}

impl Dispatches {
    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    /// The serial number of the latest dispatch. The first has 1.
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// Adds a dispatch under the next serial number. It is made in its slot, which saves a copy.
    #[inline]
    pub fn push(&mut self, make: impl FnOnce() -> Dispatch) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.serials.push(0);
            self.slots.len() as u32 - 1
        });
        self.latest += 1;
        self.index.push_back(slot);
        self.serials[slot as usize] = self.latest;
        self.slots[slot as usize].get_or_insert_with(make);
    }

    #[inline]
    pub fn remove(&mut self, serial: u64) {
        let (place, slot) = (self.place(serial), self.slot(serial).expect("the dispatch is under way"));
        self.index[place] = ENDED;
        while self.index.pop_front_if(|slot| *slot == ENDED).is_some() {}
        self.free.push(slot as u32);
        self.serials[slot] = 0;
        self.slots[slot] = None;
    }

    pub fn get(&self, serial: u64) -> Option<&Dispatch> {
        self.slots[self.slot(serial)?].as_ref()
    }

    pub fn get_mut(&mut self, serial: u64) -> Option<&mut Dispatch> {
        let slot = self.slot(serial)?;
        self.slots[slot].as_mut()
    }

    #[inline]
    pub fn prefetch(&self, serial: u64) {
        self.slot(serial).inspect(|slot| preload(&self.slots[*slot]));
    }

    /// Every dispatch with its serial number, in an order that repeats from run to run.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Dispatch)> {
        let used = self.serials.iter().zip(&self.slots).filter(|(serial, _)| **serial > 0);
        used.filter_map(|(serial, slot)| Some((*serial, slot.as_ref()?)))
    }

    /// Where `index` has this serial number. It is out of bounds for one that is too old or too new.
    fn place(&self, serial: u64) -> usize {
        serial.wrapping_sub(self.latest + 1 - self.index.len() as u64) as usize
    }

    fn slot(&self, serial: u64) -> Option<usize> {
        self.index.get(self.place(serial)).filter(|slot| **slot != ENDED).map(|slot| *slot as usize)
    }
}

impl Index<u64> for Dispatches {
    type Output = Dispatch;

    fn index(&self, serial: u64) -> &Dispatch {
        self.get(serial).expect("the dispatch is under way")
    }
}
