//! The changes to a shard's system state, which is the part of its state that no query sees.

use crate::log::{DeadLetter, Expected, Lull, RowMessage, RowTransfer};
use crate::minting::KeyHistory;
use crate::registry::Fingerprint;
use crate::request::{Answer, Outcome};
use crate::shard::age::Age;
use crate::shard::calls::{Called, Calls};
use crate::shard::leases::Leases;
use crate::shard::mail::{DeferredTask, Envelope};
use crate::shard::order::{OrderEntry, Slot};
use crate::shard::payers::Payer;
use crate::shard::row_metadata::{Pointer, Trail};
use crate::shard::tick_past::Past;
use crate::shard::ticks::{LastRun, OldTick, Splice};
use crate::shard::timers::Timer;
use crate::shared::Version;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use zonedb_model::shared::RowEdit;
use zonedb_model::ticks::{Interval, TickDef};
use zonedb_model::{Frontier, Key, Position, RowId, ShardId, TableId, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loaded {
    pub id: u64,
    pub position: Position,
    pub outcome: Outcome,
}

/// One change to the system state. `Batch::system_state` is a sequence of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SystemChange {
    Called(RowId, Called),
    Calls(RowId, Option<Arc<Calls>>),
    Trail(RowId, Option<Arc<Trail>>),
    Pointer(RowId, Option<Pointer>),
    Timers(RowId, Option<Vec<Timer>>),
    Leases(RowId, Option<Leases>),
    Forgotten(Timestamp),
    Minted(u64),
    Posted(Envelope),
    /// The first envelope for this shard has been acknowledged.
    Delivered(ShardId),
    DeferredTaskAdded(Arc<DeferredTask>),
    DeferredTaskDone,
    Loaded(Loaded),
    LoadForgotten,
    Dead(Arc<DeadLetter>),
    /// The oldest dead letter.
    DeadCleared,
    GameVersion(u64),
    /// Forgets the load at this index, because a later part of its job follows.
    LoadSuperseded(usize),
    Parked(Arc<RowMessage>),
    /// The oldest parked message to this row.
    Unparked(RowId),
    /// The row's record forgets the sessions whose calls were all born by this time.
    CallsExpired(RowId, Timestamp),
    /// The row's record becomes its newest archive.
    CallsArchived(RowId),
    /// The row's oldest archive.
    ArchiveExpired(RowId),
    /// A deferred task that goes before all that are waiting.
    DeferredTaskAddedFirst(Arc<DeferredTask>),
    /// The start hook of this name has succeeded.
    ZoneStarted(String),
    /// The first run of a tick's pass that has changed something.
    TickRan(LastRun),
    /// A later one, of the tick at this index in `SystemState::ticks`.
    TickContinued(usize, RowId),
    Exchange(Position, Option<Arc<Exchange>>),
    Order(RowId, Slot, Option<OrderEntry>),
    SharedVersion(Version),
    Upload(Option<UploadProgress>),
    /// The part of an upload that has this index.
    Staged(u32, Option<Arc<[RowEdit]>>),
    Withheld(RowId, Option<u32>),
    /// The early ordered message in this slot becomes the last deferred task.
    EarlyReleased(RowId, Slot),
    TickPast(usize, Option<Past>),
    /// The period of the last run of the tick at this index, which has this length, joins its past.
    TickPeriodOver(usize, Interval),
    /// Retired, and ignored.
    HeldJob(u64, Option<()>),
    VisitedByDeleted(ShardId, Option<()>),
    KeyLimit(Option<u64>),
    Detained((RowId, ShardId), Option<()>),
    Delayed(Arc<RowMessage>),
    /// The oldest of this payer's delayed messages.
    Resumed(Payer),
    /// The sessions with a call that was born after this time leave the row's record, to travel with the row.
    CallsCarried(RowId, Timestamp),
    Expected(Expected, Option<()>),
    /// The parked message to this row that has this many older ones.
    UnparkedAt(RowId, usize),
    TickTable((usize, TableId), Option<Interval>),
    RowTransfer((Position, RowId), Option<RowTransfer>),
    Landings(Position, Option<Frontier>),
    /// Only earlier releases wrote this, and it is ignored.
    OldTicks(Option<Vec<OldTick>>),
    Job(u64, Option<u64>),
    KeyHistory(KeyHistory),
    Registered(Key, Option<Fingerprint>),
    LostHistory(Option<LostHistory>),
    /// Each transaction of a lull notes it, and so does the next one. So a log tells whether it begins in a lull, wherever
    /// it is trimmed. It takes cluster version 2.
    Lull(Option<Lull>),
    /// It takes cluster version 2, and so does the next.
    IdleCursor(Option<(Timestamp, RowId)>),
    Lagging(RowId, Option<Vec<Timestamp>>),
    /// Whether `SystemState::givers` has this entry. It takes cluster version 2.
    Giver((RowId, Option<zonedb_model::CallId>), bool),
    /// An entry of `SystemState::earlier_lulls`. It takes cluster version 2.
    EarlierLull(Position, Option<Lull>),
    LastTurns(TickDef, Splice),
    Age(Option<Age>),
}

/// What a shard keeps for a call that ran in it and asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exchange {
    /// Its messages are still under way.
    Open,
    /// It is kept until the call's session settles the call here, or for `Limits::session_life` after `at`.
    Concluded { answer: Answer, at: Timestamp },
}

/// Why a zone has stopped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostHistory {
    /// The transaction that stopped it.
    pub position: Position,
    /// A clause for an operator.
    pub sign: String,
}

/// The latest upload that the shard has heard of.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadProgress {
    pub job: u64,
    /// How many of its parts have been taken.
    pub parts: u32,
}
