//! Counts how often each rare path is taken, so that the simulator can show that it reaches them all.

use std::cell::RefCell;
use std::collections::BTreeMap;

thread_local! {
    static COUNTS: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Marks a rare path.
#[macro_export]
macro_rules! rare {
    ($name:literal) => {
        $crate::rare::count($name)
    };
}

#[cold]
pub fn count(name: &'static str) {
    COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
}

/// This thread's counts since they were last taken.
pub fn take() -> BTreeMap<&'static str, u64> {
    COUNTS.take()
}
