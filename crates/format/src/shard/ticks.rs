//! What is stored of ticks, so that no row is ticked twice in one period.

use crate::shard::tick_past::Past;
use serde::{Deserialize, Serialize};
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
