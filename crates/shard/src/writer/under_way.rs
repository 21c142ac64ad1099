//! Counts what each caller has waiting for rows to reach other shards.

use crate::limits::{LEAST_UNDER_WAY_BYTES, Limits, ROOM_DIVISOR};
use std::collections::BTreeMap;
use zonedb_model::Key;

/// The bytes of the row transfers that have not landed, and of the messages that wait for their steps' rows.
///
/// No queue bounds these, since a row transfer's first leg is released. A step of an exchange cannot be declined, so it is
/// the next calls of a caller with too many that are.
#[derive(Default)]
pub struct UnderWay {
    by_caller: BTreeMap<Option<Key>, usize>,
    bytes: usize,
}

impl UnderWay {
    pub fn add(&mut self, caller: Option<Key>, bytes: usize) {
        *self.by_caller.entry(caller).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn remove(&mut self, caller: Option<Key>, bytes: usize) {
        let left = self.by_caller.remove(&caller).expect("it was added") - bytes;
        self.by_caller.extend((left > 0).then_some((caller, left)));
        self.bytes -= bytes;
    }

    pub fn is_too_much_for(&self, caller: Key, limits: &Limits) -> bool {
        let share = limits.runaway_bytes().saturating_sub(self.bytes) / ROOM_DIVISOR;
        self.by_caller.get(&Some(caller)).is_some_and(|bytes| *bytes > share.max(LEAST_UNDER_WAY_BYTES))
    }

    pub fn callers(&self) -> impl Iterator<Item = Key> {
        self.by_caller.keys().flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::ROW_TRANSFER_BYTES;

    /// Bug calls-1520.
    #[test]
    fn callers_who_have_filled_the_room_get_nobody_refused_who_has_little_on_its_way() {
        let (mut under_way, limits) = (UnderWay::default(), Limits::default());
        under_way.add(Some(Key(1)), limits.runaway_bytes());
        under_way.add(Some(Key(2)), 100 * ROW_TRANSFER_BYTES);
        assert!(under_way.is_too_much_for(Key(1), &limits));
        assert!(!under_way.is_too_much_for(Key(2), &limits));
    }
}
