//! The input and the output of one run of the game's logic.

use crate::writer::stays::Follower;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::leg::Leg;
use zonedb_format::log::{RowMessage, TimerRequest};
use zonedb_format::shard::timers::Timer;
use zonedb_model::{CallId, Cells, Key, Row, RowId};

/// For whom and on what a transaction runs.
#[derive(Clone, Copy, Default)]
pub struct Scene {
    pub row: RowId,
    pub caller: Option<Key>,
    pub sender: Option<RowId>,
    pub origin: Option<CallId>,
    /// Whether it takes an ordered message.
    pub is_ordered: bool,
    /// The message that it takes, or the timer that it fires.
    pub follower: Option<Follower>,
    /// Whether that timer repeats.
    pub repeats: bool,
    /// The run is of a hook that waits if it throws.
    pub awaits_fix: bool,
}

/// All that a run has asked for.
#[derive(Default)]
pub struct Effects {
    /// `None` deletes.
    pub writes: BTreeMap<RowId, Option<Cells>>,
    /// All the timers of each row whose timers were touched.
    pub timers: BTreeMap<RowId, Vec<Timer>>,
    /// What the logic asked of each row's timers, with one request for each handler at most.
    pub timer_requests: BTreeMap<RowId, Vec<TimerRequest>>,
    pub row_messages: Vec<RowMessage>,
    /// The events that this shard logs itself.
    pub events: Vec<Row>,
    pub minted: u64,
    /// The large owners that were deleted. Their rows count as deleted too, unless they are in `writes`.
    pub emptied: BTreeSet<RowId>,
    /// The row of a player who is kicked, and the reason.
    pub kick: Option<(RowId, String)>,
}

impl Scene {
    /// For the run that takes a message.
    pub fn of(row_message: &RowMessage) -> Self {
        let (sender, origin) =
            (if row_message.is_returning() { row_message.to } else { row_message.from }, row_message.origin);
        Self {
            row: row_message.addressee(),
            caller: origin.map(|call| call.caller),
            sender: Some(sender),
            origin,
            follower: Some(Follower::Message(row_message.id)),
            is_ordered: matches!(row_message.leg, Leg::Ordered { .. }),
            repeats: false,
            awaits_fix: false,
        }
    }
}

impl Effects {
    /// Whether the run has sent a request.
    pub fn has_asked(&self) -> bool {
        self.row_messages.iter().any(|row_message| matches!(row_message.leg, Leg::Request(_)))
    }
}
