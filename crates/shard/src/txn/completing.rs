//! The steps that complete what an earlier transaction has begun: a reply, a returned message, a timer and a hook.
//!
//! Nobody is left to undo that transaction if such a step fails. So only what the step does itself can fail it, and
//! never the state that others have brought the zone into.
//!
//! - The limits on what a row owns and on the size of a transaction do not apply to it.
//! - Where another run would fail for a full queue or for the rate of large moves, it is *blocked*. It then takes no effect, and is made again later.
//! - Others can also add to the rows that its searches find. If it goes beyond the limits of a run after a large search,
//!   it is *swamped*. It then waits too, until those rows or the game have changed. A connect hook cannot wait, so its
//!   player is turned away instead. That loses nothing, so it is done whatever has taken the hook beyond the limits.
//!
//! What waits takes memory, and messages can multiply. So once a zone is full of waiting messages, those of the caller and
//! handler that filled it become dead letters, whose own bound then stops them at their source.

use crate::limits::LARGE_SEARCH_BYTES;
use crate::txn::draft::Draft;
use crate::txn::effects::Scene;
use zonedb_model::logic::{Entry, RunError};
use zonedb_model::planted::Bug;

impl Scene {
    /// Whether running `entry` here is a completing step.
    pub fn is_completing(&self, entry: Entry) -> bool {
        let is_completing = match entry {
            Entry::Replied(..) | Entry::Failed(..) | Entry::Returned(..) => true,
            Entry::Connect | Entry::Disconnect => true,
            // A timer has no sender.
            Entry::Handler(_) => self.sender.is_none(),
            Entry::Call(_)
            | Entry::Request(_)
            | Entry::Admit
            | Entry::Tick(_)
            | Entry::ZoneStart { .. }
            | Entry::Migration => false,
        };
        is_completing && !Bug::LimitCompletingSteps.is_planted()
    }
}

/// Whether a completing step that has failed may have done so only because of what others have added to its zone.
pub fn is_swamped(entry: Entry, failure: &RunError, draft: &Draft) -> bool {
    (entry == Entry::Connect || draft.largest_search_bytes.get() >= LARGE_SEARCH_BYTES)
        && (failure.has_run_away() || draft.is_over_limit)
}
