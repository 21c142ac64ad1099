//! Says when a zone needs an empty transaction, so that the next writer learns of runs that made none.
//!
//! What such runs leave to be noted commits with the zone's next transaction, which a quiet zone may never make. The next
//! writer would then repeat a daily run in the middle of the day.

use crate::limits::UNLOGGED_RUNS_PAUSE;
use crate::state::State;
use zonedb_model::{Position, Timestamp};

#[derive(Default)]
pub struct UnloggedRuns {
    /// The zone's position at the last run that made no transaction. Any later transaction records that run.
    after: Option<Position>,
    /// The same, for the last that must be recorded soon, and not only when the writer hands over.
    soon_after: Option<Position>,
    /// When the last empty transaction was made.
    logged_at: Timestamp,
}

impl UnloggedRuns {
    /// Takes note of the run that has just been made.
    #[inline]
    pub fn add(&mut self, state: &State, must_log_soon: bool) {
        self.after = Some(state.position);
        self.soon_after = if must_log_soon { self.after } else { self.soon_after };
    }

    pub fn has_any(&self, state: &State) -> bool {
        self.after == Some(state.position)
    }

    pub fn on_logged(&mut self, wall: Timestamp) {
        self.logged_at = wall;
    }

    pub fn next_deadline(&self, state: &State, wall: Timestamp) -> Option<Timestamp> {
        // A clock that has been set back must not put the transaction off.
        let due = if wall < self.logged_at { wall } else { self.logged_at + UNLOGGED_RUNS_PAUSE };
        (self.soon_after == Some(state.position)).then_some(due)
    }
}
