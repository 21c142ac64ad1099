//! Remembers which values have passed a filter, so that the streams which have the same one test each value once.
//!
//! A filter is known by a hash that clients cannot compute. One that has been displaced is only tested again.

use crate::ring::bits;
use std::cell::Cell;
use zonedb_model::{Cells, RowId};

/// A test of rows' values. Those with the same hash must give the same results.
#[derive(Clone, Copy)]
pub struct Filter<'f> {
    pub hash: u64,
    pub passes: &'f dyn Fn(RowId, &Cells) -> bool,
}

#[derive(Clone, Copy, Default)]
struct Tested {
    filter: u64,
    known: u64,
    passed: u64,
}

/// The last two filters that some of 64 values or changes were tested with, the later first.
#[derive(Clone, Default)]
pub struct Verdicts(Cell<[Tested; 2]>);

impl Verdicts {
    /// Those that are known to fail.
    #[inline]
    pub fn failed(&self, filter: u64) -> u64 {
        self.0.get().iter().find(|it| it.filter == filter).map_or(0, |it| it.known & !it.passed)
    }

    /// Call it when one is replaced.
    #[inline]
    pub fn forget(&mut self, index: usize) {
        for tested in self.0.get_mut() {
            tested.known &= !(1 << index);
            tested.passed &= tested.known;
        }
    }

    /// Returns which of the `wanted` ones pass, and which of them it has had to test.
    #[inline]
    pub fn get_or(&self, filter: u64, wanted: u64, test: impl Fn(usize) -> bool) -> (u64, u64) {
        let (mut own, other) = match self.0.get() {
            [own, other] | [other, own] if own.filter == filter => (own, other),
            [other, _] => (Tested { filter, ..Tested::default() }, other),
        };
        let unknown = wanted & !own.known;
        own.known |= unknown;
        own.passed = bits(unknown).fold(own.passed, |all, bit| all | u64::from(test(bit)) << bit);
        self.0.set([own, other]);
        (own.passed & wanted, unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_that_take_turns_get_their_own_results_and_two_displace_nothing() {
        let mut verdicts = Verdicts::default();
        for (filter, tested) in [(2, 0xff), (4, 0xff), (2, 0), (4, 0), (6, 0xff), (4, 0), (2, 0xff)] {
            assert_eq!(verdicts.get_or(filter, 0xff, |bit| bit as u64 == filter), (1 << filter, tested));
            assert_eq!(verdicts.failed(filter), 0xff ^ 1 << filter);
        }
        verdicts.forget(4);
        assert_eq!(verdicts.get_or(4, 0xff, |_| false), (0, 1 << 4));
    }
}
