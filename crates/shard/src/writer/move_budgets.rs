//! The rate limit on large moves out of a shard.

use crate::limits::{LARGE_MOVE_BYTES, MOVE_BURST_BYTES, MOVE_BYTES_A_SECOND};
use zonedb_model::{FastMap, Key, Timestamp};

/// How much each caller's or row's large moves out of this shard have lately added to the log. Without it, a player who owns
/// megabytes could fill the log by stepping to and fro over a border.
#[derive(Default)]
pub struct MoveBudgets {
    /// The bytes that had not yet been paid off, and when that was.
    spent: FastMap<Key, (usize, Timestamp)>,
}

impl MoveBudgets {
    /// Returns false, and spends nothing, if the caller must wait before it makes a move of this size.
    pub fn spend(&mut self, caller: Key, bytes: usize, wall: Timestamp) -> bool {
        if bytes < LARGE_MOVE_BYTES {
            return true;
        }
        let may_move = !self.is_used_up(caller, wall);
        if may_move {
            self.charge(caller, bytes, wall);
        }
        may_move
    }

    /// Adds a large move to a debt, however great that is.
    pub fn charge(&mut self, key: Key, bytes: usize, wall: Timestamp) {
        let owed = self.spent.get(&key).map_or(0, |spent| still_owed(*spent, wall));
        self.spent.insert(key, (owed + bytes, wall));
    }

    /// Whether `spend` would refuse a large move.
    pub fn is_used_up(&self, key: Key, wall: Timestamp) -> bool {
        self.spent.get(&key).is_some_and(|spent| still_owed(*spent, wall) >= MOVE_BURST_BYTES)
    }

    /// Drops the callers who owe nothing.
    pub fn prune(&mut self, wall: Timestamp) {
        self.spent.retain(|_, spent| still_owed(*spent, wall) > 0);
    }
}

/// A clock that has been set back counts as time that has passed, or the caller would wait for it to catch up.
fn still_owed((bytes, at): (usize, Timestamp), wall: Timestamp) -> usize {
    let elapsed = (wall - at).max(at - wall);
    bytes.saturating_sub((elapsed.as_secs_f64() * MOVE_BYTES_A_SECOND as f64) as usize)
}
