//! The rate limit on large moves out of a shard.

use crate::limits::{LARGE_MOVE_BYTES, MOVE_BURST_BYTES, MOVE_BYTES_A_SECOND};
use zonedb_model::{FastMap, Key, Timestamp};

/// How much each caller's or row's large moves out of this shard have lately added to the log. Without it, a player who owns
/// megabytes could fill the log by stepping to and fro over a border.
///
/// Others can move a row too. That counts towards its rate, but only its own moves make its own runs wait.
#[derive(Default)]
pub struct MoveBudgets {
    /// The bytes that had not yet been paid off, and when that was.
    spent: FastMap<(Key, Mover), (usize, Timestamp)>,
}

/// Whose moves a debt is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mover {
    /// Those that the caller's calls, or the runs on the row, have made.
    Itself,
    /// Those, and all others of the row.
    Anybody,
}

impl MoveBudgets {
    /// Returns false, and spends nothing, if the caller must wait before it makes a move of this size.
    pub fn spend(&mut self, caller: Key, bytes: usize, wall: Timestamp) -> bool {
        if bytes < LARGE_MOVE_BYTES {
            return true;
        }
        let may_move = !self.is_used_up(caller, Mover::Anybody, wall);
        if may_move {
            self.charge(caller, Mover::Itself, bytes, wall);
        }
        may_move
    }

    /// Adds a large move to a debt, however great that is.
    pub fn charge(&mut self, key: Key, mover: Mover, bytes: usize, wall: Timestamp) {
        let owed = self.spent.get(&(key, mover)).map_or(0, |spent| still_owed(*spent, wall));
        self.spent.insert((key, mover), (owed + bytes, wall));
        if mover == Mover::Itself {
            self.charge(key, Mover::Anybody, bytes, wall);
        }
    }

    /// Whether this mover's moves have used up the burst.
    pub fn is_used_up(&self, key: Key, mover: Mover, wall: Timestamp) -> bool {
        self.spent.get(&(key, mover)).is_some_and(|spent| still_owed(*spent, wall) >= MOVE_BURST_BYTES)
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
