//! The kinds of message between rows, and what each kind carries beside its handler's arguments.
//!
//! An **exchange** is a request together with all that follows from it until there is a result. It keeps no state in
//! any row. Each of its messages carries the requests that still wait for a reply, as a thread carries its call stack,
//! and exactly one of its messages is under way at a time. So an exchange survives whatever a message survives.

use crate::log::RowMessageId;
use crate::request::Outcome;
use serde::{Deserialize, Serialize};
use zonedb_model::{Cells, Frontier, Position, RowId, ShardId, Value};

/// Which way a message is going, and why. The first two variants are encoded as the flag that logs once had here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Leg {
    /// From `ctx.send`, on its way to `RowMessage::to`.
    Sent,
    /// As `Returned`, in a log that was written before returned messages had reasons.
    ReturnedWithoutReason,
    /// It could not take effect, and is on its way back to `RowMessage::from`.
    Returned { reason: String },
    /// From `ctx.ask`, on its way to `RowMessage::to`.
    Request(Box<Waiting>),
    /// A request's result, or the reason that it failed, on its way back to `RowMessage::from`.
    Reply(Box<Waiting>, Box<Result<Value, String>>),
    /// An exchange's outcome, on its way to the shard in which its call ran. It is addressed to no row.
    Conclusion(CallSite, Box<Outcome>),
    /// As `Sent`, but it is held until `RowMessage::to` has taken the message `after`.
    Ordered { after: Option<RowMessageId> },
    /// Tells `RowMessage::from` that one of its ordered messages has been taken.
    OrderedTaken,
    /// Tells `RowMessage::to` that no ordered message will ever name `last` as its predecessor.
    OrderedClosed { last: RowMessageId },
}

impl Leg {
    /// Whether a message of this kind is addressed to `RowMessage::from`.
    pub fn is_returning(&self) -> bool {
        !matches!(self, Self::Sent | Self::Request(_) | Self::Ordered { .. } | Self::OrderedClosed { .. })
    }

    /// Whether taking a message of this kind runs the game's logic.
    pub fn runs_logic(&self) -> bool {
        !matches!(self, Self::Conclusion(..) | Self::OrderedTaken | Self::OrderedClosed { .. })
    }

    /// Who waits, if it is a request or a reply.
    pub fn waiting(&self) -> Option<&Waiting> {
        if let Self::Request(waiting) | Self::Reply(waiting, _) = self { Some(waiting) } else { None }
    }

    pub fn waiting_mut(&mut self) -> Option<&mut Waiting> {
        if let Self::Request(waiting) | Self::Reply(waiting, _) = self { Some(waiting) } else { None }
    }

    /// The leg by which a message of this kind goes back after it has failed, or `None` if it cannot go back.
    pub fn after_failure(&self, reason: &str) -> Option<Self> {
        match self {
            Self::Sent | Self::Ordered { .. } => Some(Self::Returned { reason: reason.into() }),
            Self::Request(waiting) => Some(Self::Reply(waiting.clone(), Box::new(Err(reason.into())))),
            _ => None,
        }
    }

    /// What it adds to the size of its message, in bytes. Checkpoints hold sums of these, so the value for a kind of
    /// message must never change.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Sent | Self::ReturnedWithoutReason => 0,
            _ => postcard::experimental::serialized_size(self).expect("our own types can be measured"),
        }
    }
}

/// Who waits for the result of a request, beyond the row that sent it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Waiting {
    /// The client's call that began the exchange. A timer, hook or message may begin one too, and then there is none.
    pub call: Option<CallSite>,
    /// The requests that have asked further and not yet replied, outermost first.
    pub requests: Vec<OpenRequest>,
    /// If there is a call: the exchange's last transaction in each shard that it has left. The transaction that takes a
    /// reply needs them all, so a frontier that has the call's answer has every step (S5).
    pub steps: Frontier,
    /// If there is a call: the shards to which the step that sent this message has sent rows. The message stays where
    /// that step ran until they have arrived, and their arrivals then join `steps`.
    pub rows_to: Vec<ShardId>,
}

/// The transaction in which a call ran. It names the call's exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallSite {
    pub shard: ShardId,
    pub position: Position,
}

/// All that it takes to reply to a request later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub from: RowId,
    pub to: RowId,
    pub handler: String,
    pub args: Cells,
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    #[test]
    fn those_who_wait_are_stored_as_they_were_before_exchanges_kept_their_steps() {
        let site = CallSite { shard: ShardId(3), position: Position(9) };
        for call in [None, Some(site)] {
            let (old, waiting) = (codec::encode(&(call, 0u8)), Waiting { call, ..Waiting::default() });
            assert_eq!(codec::encode(&waiting), old);
            assert_eq!(codec::decode(&old), Ok(waiting));
        }
        let steps = [(ShardId(1), Position(4))].into_iter().collect();
        let waiting = Waiting { call: Some(site), requests: Vec::new(), steps, rows_to: vec![ShardId(2)] };
        assert_eq!(codec::decode(&codec::encode(&waiting)), Ok(waiting));
    }
}
