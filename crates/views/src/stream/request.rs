//! What a stream is given for one turn, and why it may stop short.

use super::{Closing, Sealer};
use crate::{Limits, Mirrors, Want};
use std::time::Duration;
use zonedb_format::feed::Since;
use zonedb_model::{RowId, ShardId, Stamp};
use zonedb_protocol::SubscriptionId;

/// What a connection asks of its stream in one turn.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub mirrors: &'a dyn Mirrors,
    pub limits: Limits,
    pub sealer: Sealer<'a>,
    /// About how much work the turn may do.
    pub budget: Duration,
    /// The same, for work that is costly to interrupt. It is no less.
    pub longest_budget: Duration,
    /// Make a frame even if it would say only that the frontier has moved.
    pub even_if_empty: bool,
    /// A frame may drop the result of a subscription that goes on.
    pub may_drop_results: bool,
}

impl Request<'_> {
    #[inline]
    pub(super) fn is_spent(&self) -> bool {
        self.mirrors.work().spent() >= self.budget
    }

    /// Call it after some progress that the next turn will keep, in work that is costly to interrupt.
    #[inline]
    pub(super) fn check_budget(&self) -> Result<(), Stop> {
        if self.mirrors.work().spent() < self.longest_budget { Ok(()) } else { Err(Stop::Budget) }
    }
}

/// Why a stream cannot move on just now.
#[derive(Clone, Debug)]
pub enum Wait {
    /// These shards must be mirrored.
    Mirrors(Vec<Want>),
    /// This mirror has not got far enough.
    Progress(ShardId),
    /// These zones have not been heard up to the time that the frame must reach.
    Closing(Closing),
    /// A row transfer that set out for this shard has not reached an owner whose rows the client has asked for.
    RowTransfer(ShardId),
    /// This shard has a row that lacks a migration, in the scope of this live query or else of a snapshot.
    Migration { shard: ShardId, live: Option<SubscriptionId> },
    /// This mirror does not reach far enough back.
    Past(ShardId, Since),
    /// History no longer reaches to where this row was found.
    Search(RowId),
    /// Columns name these rows, which have not been found yet.
    Rows(Vec<RowId>),
    /// A column names more rows than this subscription, or its stream, may follow.
    TooManyRows(SubscriptionId),
    /// A row that concerns this subscription has changed before its migration, so nothing shows what the client is owed.
    Unreadable(SubscriptionId),
    /// The token that the stream began with is of transactions that the logs do not have.
    FalseToken,
}

/// Why work on a draft has stopped.
pub enum Stop {
    /// The turn's budget is spent. The next turn goes on from here.
    Budget,
    Wait(Vec<Wait>),
    /// The draft must begin again once it has these mirrors, and searches have found these rows.
    Lacks {
        mirrors: Vec<Want>,
        rows: Vec<RowId>,
    },
    /// The draft must begin again, and end no later than this.
    EndAt(Stamp),
    /// The draft must begin again without this snapshot, which needs this late zone.
    HoldBack(SubscriptionId, ShardId),
    /// A subscription's changes have outgrown the frame.
    TooLarge,
}

impl From<Wait> for Stop {
    fn from(wait: Wait) -> Self {
        Self::Wait(vec![wait])
    }
}
