//! Counts how often each rare path is taken, so that the simulator can show that it reaches them all.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Set by the first `take`. A server never calls that, so a mark costs it only a branch.
static IS_COUNTING: AtomicBool = AtomicBool::new(false);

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

/// What [`rare!`](crate::rare!) calls.
#[inline]
pub fn count(name: &'static str) {
    if IS_COUNTING.load(Relaxed) {
        add(name);
    }
}

#[cold]
fn add(name: &'static str) {
    COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
}

/// This thread's counts since they were last taken. Nothing is counted before the process first calls it.
pub fn take() -> BTreeMap<&'static str, u64> {
    IS_COUNTING.store(true, Relaxed);
    COUNTS.take()
}
