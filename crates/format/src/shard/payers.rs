//! Who is charged for a message or a timer, and who has gone over a quota.

use crate::log::RowMessage;
use serde::{Deserialize, Serialize};
use zonedb_model::{Key, RowId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Payer {
    Caller(Key),
    Row(RowId),
}

/// Someone who has taken too much of a server's memory. It is only a hint, so a wrong one costs a refusal at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuotaViolation {
    /// Too many of this caller's messages have been set aside, or too many of its row transfers are on their way.
    Messages(Key),
    /// Too much is kept of this caller's calls.
    Outcomes(Key),
    /// This row has been given too much.
    Owner(RowId),
    /// This zone's usual room for messages that are set aside is full. It takes cluster version 2.
    Crowded(zonedb_model::ShardId),
    /// A crowded zone has set aside too many of the messages that this row pays for. It takes cluster version 2.
    MessagesOfRow(RowId),
}

impl Payer {
    /// What is said of it once too many of its messages have been set aside.
    pub fn violation(self) -> QuotaViolation {
        match self {
            Self::Caller(caller) => QuotaViolation::Messages(caller),
            Self::Row(row) => QuotaViolation::MessagesOfRow(row),
        }
    }

    pub fn of_row_message(row_message: &RowMessage) -> Self {
        // A run for the whole zone serves all its players, so each pays for what it is sent.
        let row = if row_message.from.is_zone() { row_message.to } else { row_message.from };
        row_message.origin.map_or(Self::Row(row), |call| Self::Caller(call.caller))
    }
}
