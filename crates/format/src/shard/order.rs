//! The entries that keep a row's ordered messages, and its ticks, in order across moves.

use crate::log::{RowMessage, RowMessageId};
use crate::shard::ticks::TickTurn;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_model::ticks::TickDef;
use zonedb_model::{RowId, Timestamp};

/// A row's state for ordered messages. Most rows have none.
pub type Order = BTreeMap<Slot, OrderEntry>;

/// The key of an [`OrderEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slot {
    /// For `OrderEntry::Sent` to this row.
    To(RowId),
    /// For `OrderEntry::Taken` from this row.
    From(RowId),
    /// For the `OrderEntry::Early` that waits for this message.
    After(RowMessageId),
    /// For `OrderEntry::Turns`.
    Turns,
    /// For `OrderEntry::LastTurns`.
    LastTurns,
}

/// One fact about a row's ordered messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OrderEntry {
    Sent {
        last: RowMessageId,
        unacknowledged: usize,
    },
    Taken {
        last: RowMessageId,
    },
    /// The log shows it as a message that the shard has sent to itself. It does not travel with its row.
    Early(Arc<RowMessage>),
    /// This one orders ticks and not messages: see `tick_turns`.
    Turns(Vec<TickTurn>),
    /// The periods of the row's last turns, for the ticks in which `SystemState::last_turns` does not speak for it.
    LastTurns(Vec<(TickDef, Timestamp)>),
}
