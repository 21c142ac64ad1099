//! For measuring latency: which calls' changes a client was owed, and when each came.

use crate::{History, Transcript};
use smallvec::SmallVec;
use zonedb_model::{CallId, Frontier, Moment, ShardId};

/// A call that is in the logs, and what came of it.
#[derive(Clone, Debug)]
pub struct Deed {
    pub call: CallId,
    /// It made a row change zones.
    pub crossing: bool,
    /// The shards in which it, its letters and its moves made transactions.
    pub shards: SmallVec<[ShardId; 4]>,
}

/// The change that a call is about: the target's for `attack`, `pick_up` and `give`, the item's for
/// `drop`, the chat's for `say`, and otherwise the player's.
#[derive(Clone, Copy, Debug)]
pub struct Owed {
    /// An index into [`History::deeds`].
    pub deed: u32,
    /// When the client asked for the oldest subscription that covers it.
    pub subscribed: Moment,
}

/// The changes that one frame had to bring, or that a snapshot stood in for. Each is there once,
/// however many subscriptions cover it. The client's own calls are among them.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// `None`, at the end, for those that never came to a client that was neither away nor unsubscribed.
    pub applied: Option<Moment>,
    /// The frontier that the frame led from.
    pub frontier: &'a Frontier,
    pub owed: &'a [Owed],
}

impl History {
    /// Sorted by call.
    pub fn deeds(&self) -> &[Deed] {
        todo!()
    }

    /// Goes through a transcript of `Detail::Frontiers` or more. It may be called from many threads.
    pub fn deliveries(&self, _client: &Transcript, _each: impl FnMut(Delivery)) {
        todo!()
    }
}
