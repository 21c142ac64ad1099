//! The rule that only the game can end committed work. A run is done, is rejected, or has to wait.
//!
//! A reply, a returned message, a timer and a hook are *completing steps*: each completes what an earlier transaction has
//! begun, and nobody is left to undo that transaction if the step fails. Other players can take such a step beyond any
//! limit, by filling a row or adding to what it searches, and that cannot be told from an endless loop. So it waits at
//! every limit, until the rows or the game have changed. The limits on what a row owns and on the size of a transaction do
//! not apply to it at all.
//!
//! A bug must not end such a step either, so it also waits if it throws, and only `ctx.reject` ends it. That does not go for
//! a repeating timer, which has another time, nor for `onConnect`, which would keep its player out. Nor does it go for the
//! `onDisconnect` of a player without a row, since anybody could fill a zone with those.
//!
//! A message or request that goes beyond a limit is sent back, so that its sender can undo its part. It waits only if it
//! has not had a fair try.
//!
//! A run that waits takes no effect, whatever the game has caught. `writer::waits` says when it is made again.

use crate::txn::effects::Scene;
use crate::txn::transaction::Transaction;
use crate::writer::waits::{Rest, Step};
use std::time::Duration;
use zonedb_model::logic::{Entry, RunError};
use zonedb_model::planted::Bug;

/// Why a run has no plan.
pub enum Failure {
    /// The run is over, for this reason.
    Rejected(RunError),
    /// The run is to be made again later.
    NotNow(Hindrance),
}

/// What has kept a run from taking effect for now.
pub struct Hindrance {
    pub obstacle: Obstacle,
    pub reason: String,
    /// The processor time that the run took in vain.
    pub took: Duration,
}

/// Something in a run's way that the game has not decided. Of several, the last in this order counts, since it may be the
/// cause of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// An error that the game has not caught.
    Threw,
    /// A limit of a run, a row or a value.
    Limit,
    /// A quota that others' work or time will free: the room for messages, or the rate of large moves.
    Quota,
    /// A row that is being moved or deleted, or whose migration has used up the run's budget.
    RowNotReady,
    /// A row whose migration fails.
    FailedMigration,
    /// A row that the run would send on has to stay for a moment. See `writer::stays`.
    Stay,
    /// An index that the writer has yet to finish. See `writer::index`.
    Unindexed,
    /// The zone has no copy of the shared tables, or an index is of a table that is being migrated.
    Unserved,
    /// The run has read the clock, which the node cannot check against any other machine's.
    Undated,
}

impl Obstacle {
    /// Whether a run that has met it waits. Otherwise the run's own result stands.
    pub fn holds_up(self, entry: Entry, scene: &Scene) -> bool {
        let is_completing = scene.is_completing(entry);
        match self {
            Self::Threw => is_completing && (entry.handler().is_some() && !scene.repeats || scene.awaits_fix),
            Self::Limit => is_completing,
            Self::Quota => is_completing || matches!(entry, Entry::Handler(_)) && !scene.is_ordered,
            Self::RowNotReady | Self::FailedMigration => {
                is_completing || scene.sender.is_some() || matches!(entry, Entry::Admit)
            }
            Self::Stay | Self::Unindexed | Self::Unserved | Self::Undated => true,
        }
    }
}

impl Failure {
    /// The result of a run that is over, or why the run is to be made again.
    pub fn split<T>(run: Result<T, Self>) -> Result<Result<T, String>, Hindrance> {
        match run {
            Ok(done) => Ok(Ok(done)),
            Err(Self::Rejected(error)) => Ok(Err(error.reason)),
            Err(Self::NotNow(hindrance)) => Err(hindrance),
        }
    }
}

impl Transaction<'_> {
    /// Records that a step of the game's `function` waits, and returns how it rests until its next try.
    pub fn wait(&mut self, step: Step, function: &str, hindrance: Hindrance) -> Rest {
        let Hindrance { obstacle, reason, took } = hindrance;
        let may_need_publish = obstacle <= Obstacle::Limit;
        if may_need_publish {
            let key = step.row().key();
            let line = format!("`{function}` failed on key {key}: {reason}. It will be tried again");
            self.writer.log_details(self.wall, &line);
        }
        self.writer.waits.on_hindered(step, (function, reason), may_need_publish, took, self.wall)
    }
}

impl Scene {
    /// Whether running `entry` here is for a whole zone. A call or a request runs on any key that it names, even a zone's.
    pub fn is_for_zone(&self, entry: Entry) -> bool {
        matches!(entry, Entry::Tick(_) | Entry::ZoneStart { .. }) && self.row.is_zone()
    }

    /// Whether running `entry` here is a completing step.
    pub fn is_completing(&self, entry: Entry) -> bool {
        let is_completing = match entry {
            Entry::Replied(..) | Entry::Failed(..) | Entry::Returned(..) => true,
            Entry::Connect | Entry::Disconnect | Entry::Evict => true,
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
