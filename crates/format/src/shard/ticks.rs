//! What is stored of ticks, so that no row is ticked twice in one period, and none loses a period.

use crate::shard::tick_past::Past;
use serde::{Deserialize, Serialize};
use zonedb_model::codec::Malformed;
use zonedb_model::ticks::Interval;
use zonedb_model::{RowId, TableId, Timestamp};

/// The last run of a tick that changed something.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastRun {
    pub name: String,
    /// The start of its period.
    pub period: Timestamp,
    pub row: RowId,
}

/// What logs and checkpoints of format 4 say of a tick that release 0.2 ran. It is only decoded, since `Context::ticks_from`
/// rules out all those periods.
pub type OldTick = (String, Option<TableId>, Timestamp, Timestamp);

/// When one tick may have run a row that has lately arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TickTurn {
    pub tick: String,
    pub interval: Interval,
    /// Before it arrived.
    pub past: Past,
    /// The earliest period in which a run has taken effect since it arrived.
    pub first_here: Option<Timestamp>,
}

/// The period of the last turn in one tick, for all of a zone's rows. Each span ends with its row, and they are in ascending
/// order. The time 0 stands for no turn.
pub type TurnSpans = Vec<(RowId, Timestamp)>;

/// Replaces some of a tick's [`TurnSpans`]. A slow pass makes many, of which a batch changes few.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Splice {
    pub start: usize,
    pub removed: usize,
    pub added: TurnSpans,
}

impl Splice {
    pub fn between(old: &[(RowId, Timestamp)], new: &[(RowId, Timestamp)]) -> Self {
        let start = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let (old, new) = (&old[start..], &new[start..]);
        let kept = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        Self { start, removed: old.len() - kept, added: new[..new.len() - kept].to_vec() }
    }

    /// Returns the splice that undoes it.
    pub fn apply(self, spans: &mut TurnSpans) -> Result<Self, Malformed> {
        let Self { start, removed, added } = self;
        let end = start.checked_add(removed).filter(|end| *end <= spans.len()).ok_or(Malformed)?;
        Ok(Self { start, removed: added.len(), added: spans.splice(start..end, added).collect() })
    }
}
