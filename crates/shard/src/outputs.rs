//! What a writer hands back to its node.

use zonedb_format::request::{Answer, Decline, RowsSent};
use zonedb_format::shard::mail::Ack;
use zonedb_model::access::Kick;
use zonedb_model::{Position, ShardId};

/// A reply, to be sent once the shard has committed `until`, and dropped if the writer is deposed first.
#[derive(Clone, Debug, PartialEq)]
pub struct Held {
    pub until: Position,
    pub result: Result<Answer, Decline>,
    pub sent: RowsSent,
}

/// What a commit has made ready to send.
#[derive(Debug, Default, PartialEq)]
pub struct News {
    /// The destinations that have new `envelopes`.
    pub posted: Vec<ShardId>,
    /// At most one for each source.
    pub acks: Vec<Ack>,
    /// For every gateway.
    pub kicks: Vec<Kick>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// `commit` will yield its acknowledgement.
    Taken,
    /// It was taken before. Answer with `Shard::ack`.
    Repeat,
    /// Something that came before it is missing here, an envelope or a game, or it is damaged. So it was dropped.
    Gap,
    /// It is the next, but its handler is throttled, or a large deletion is under way. Offer it again later.
    Later,
}

impl Held {
    pub(crate) fn new(until: Position, result: Result<Answer, Decline>) -> Self {
        Self { until, result, sent: RowsSent::Any }
    }
}
