//! The steps that complete what an earlier transaction has begun: a reply, a returned message, a timer and a hook.
//!
//! Nobody is left to undo that transaction if such a step fails. So only what the step does itself can fail it, and
//! never the state that others have brought the zone into.
//!
//! - The limits on what a row owns and on the size of a transaction do not apply to it.
//! - Where another run would fail for a full queue or for the rate of large moves, it is *blocked*. It then takes no effect, and is made again later.
//!   A hook cannot wait, since its lease has changed already, and goes past those limits.

use crate::draft::Scene;
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;

impl Scene {
    /// Whether running `entry` here is a completing step.
    pub fn is_completing(&self, entry: Entry) -> bool {
        let is_completing = match entry {
            Entry::Replied(..) | Entry::Failed(..) | Entry::Returned(..) => true,
            Entry::Connect | Entry::Disconnect => true,
            // A timer has no sender.
            Entry::Handler(_) => self.sender.is_none(),
            Entry::Call(_) | Entry::Request(_) | Entry::Admit | Entry::Tick(_) => false,
        };
        is_completing && !Bug::LimitCompletingSteps.is_planted()
    }
}
