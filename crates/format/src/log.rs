//! What a shard's log holds: the effects of transactions, never the calls to run again.
//!
//! Every effect has its old value beside the new one, so the log can be read in both directions.
//! That is how a deposed writer drops its tail, and how a gateway learns a zone's past from its present.

use crate::leg::Leg;
use crate::request::Outcome;
use crate::shard::system_change::SystemChange;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;
use zonedb_model::borders::Search;
use zonedb_model::codec::{self, Malformed, take_bytes, take_varint};
use zonedb_model::ticks::TickRun;
use zonedb_model::{
    CallId, Cells, CellsRef, Frontier, Key, Position, Row, RowId, Seq, SessionId, ShardId, Stamp, Timestamp,
};

/// Consecutive transactions: one Raft entry. It has three sections, so that each reader is sent and
/// decodes only what it needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub first: Position,
    /// At least 1.
    pub count: u32,
    /// The stamp of the last transaction.
    pub stamp: Stamp,
    /// A `Txn` for each transaction, for everyone.
    pub txns: Bytes,
    /// A `Story` for each transaction, for replicas and auditors.
    pub stories: Bytes,
    /// Whatever else a replica needs, in the shard's own format. A gateway is told only of a [lull](Self::is_in_lull).
    pub system_state: Bytes,
}

impl Batch {
    pub fn last(&self) -> Position {
        Position(self.first.0 + u64::from(self.count) - 1)
    }

    pub fn txns(&self) -> impl Iterator<Item = Result<Txn, Malformed>> {
        codec::each(&self.txns)
    }

    pub fn stories(&self) -> impl Iterator<Item = Result<Story, Malformed>> {
        codec::each(&self.stories)
    }

    /// Tells a gateway that all its transactions are part of this lull, if they are. Through a feed filter any transaction
    /// may look like a closing, and only the node knows which of them the shard will remember as a lull.
    pub fn with_lull(mut self, lull: Option<Lull>) -> Self {
        if lull.is_some_and(|lull| self.is_part_of(lull)) {
            self.system_state = codec::encode(&SystemChange::Lull(lull)).into();
        }
        self
    }

    /// Whether a reader that lacks just its transactions has missed nothing. Release 0.5 never says so.
    #[inline]
    pub fn is_in_lull(&self) -> bool {
        !self.system_state.is_empty()
            && matches!(codec::decode(&self.system_state), Ok(SystemChange::Lull(Some(it))) if self.is_part_of(it))
    }

    fn is_part_of(&self, lull: Lull) -> bool {
        lull.after < self.first && self.last() <= lull.last
    }
}

/// What one transaction did to the state that queries see.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Txn {
    pub stamp: Stamp,
    /// At most one for each row, but for releases and row transfers.
    pub changes: SmallVec<[Change; 1]>,
    /// The dependencies that this transaction raised.
    pub dependencies: Vec<Dependency>,
    /// The envelope that it took from another shard's queue. Each takes the next in its queue.
    pub received: Option<Receipt>,
}

impl Txn {
    /// Whether queries see nothing of it but its stamp.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.dependencies.is_empty() && self.received.is_none()
    }
}

/// A [`Txn`] that only updates one row, read where it lies. Most are such, and this allocates nothing.
pub struct LoneUpdate<'a> {
    pub stamp: Stamp,
    pub id: RowId,
    pub old: CellsRef<'a>,
    pub new: CellsRef<'a>,
}

impl<'a> LoneUpdate<'a> {
    /// Takes the next transaction off `txns` if it is one of these.
    #[inline]
    pub fn take(txns: &mut &'a [u8]) -> Option<Self> {
        const ONE_UPDATE: &[u8] = &[1, 1];
        const NO_DEPENDENCIES_OR_RECEIPT: &[u8] = &[0, 0];
        let cells = |rest: &mut &'a [u8]| {
            let length = take_varint(rest).ok()?;
            let mut bytes = take_bytes(rest, length).ok()?;
            CellsRef::take(&mut bytes).ok().filter(|_| bytes.is_empty())
        };
        let mut rest = *txns;
        let stamp = Stamp(take_varint(&mut rest).ok()?);
        rest = rest.strip_prefix(ONE_UPDATE)?;
        let id = RowId::from(take_varint(&mut rest).ok()?);
        let (old, new) = (cells(&mut rest)?, cells(&mut rest)?);
        *txns = rest.strip_prefix(NO_DEPENDENCIES_OR_RECEIPT)?;
        Some(Self { stamp, id, old, new })
    }
}

/// From this transaction on, a frontier that has both shards must have `shard` at `now` or later.
/// A transaction at which no frontier may end needs the next one of its own shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependency {
    pub shard: ShardId,
    pub was: Position,
    pub now: Position,
}

/// One writer's consecutive empty transactions, such as closings. A reader that lacks just these has missed nothing, so
/// it need not be reset once they are beyond the retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    /// The position before the first, and the stamp there.
    pub after: Position,
    pub stamp: Stamp,
    pub last: Position,
}

impl Lull {
    /// The most writers in a row whose lulls are remembered.
    pub const KEPT: usize = 64;

    /// Whether the zone at this position is as it was throughout the lull.
    pub fn covers(self, position: Position) -> bool {
        (self.after..=self.last).contains(&position)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub from: ShardId,
    pub seq: Seq,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Insert(Row),
    /// Just the columns that differ, so never empty. `old` lacks those that the row lacked.
    Update {
        id: RowId,
        old: Cells,
        new: Cells,
    },
    Delete(Row),
    /// The row stops being this shard's, and is kept in transit with its new value. `old` is its
    /// whole value before, or `None` if this transaction created it.
    Depart {
        transit: Transit,
        old: Option<Cells>,
    },
    /// The row becomes this shard's, with exactly the value that it departed with, by the envelope in
    /// `Txn::received`. A row that must go further departs again in a later transaction.
    Arrive(Row),
    /// The row has arrived, so its source forgets it.
    Release(Transit),
    /// An event, which changes no state. Its table is the event's declaration, and its key is its index among the
    /// events of this transaction.
    Emit(Row),
    /// The row is deleted, along with an owner that has too many rows for one transaction to log their values. No
    /// query sees it from here on, but the shard stores it until its `Purge`.
    Condemn(RowId),
    /// The shard drops a condemned row, which had this value.
    Purge(Row),
    /// A large owner is about to arrive, and its rows will follow in later transactions. Until they have, whoever reads
    /// them must read its source too.
    Expect(Expected),
    /// They have all arrived.
    Complete(Expected),
    /// The home of this key hears that the shard in `Txn::received` has deleted its row. It changes no row.
    Tombstone(RowId),
    /// This transaction sends rows to an owner in another shard, for a client's call. It changes no row by itself.
    Give(RowTransfer),
    /// Those rows have reached their owner. From here on this shard needs their arrival, and the owner's departures.
    Land(RowTransfer),
}

impl Change {
    pub fn row(&self) -> RowId {
        match self {
            Self::Insert(row)
            | Self::Delete(row)
            | Self::Arrive(row)
            | Self::Emit(row)
            | Self::Purge(row) => row.id,
            Self::Expect(expected) | Self::Complete(expected) => expected.owner,
            Self::Give(row_transfer) | Self::Land(row_transfer) => row_transfer.owner,
            Self::Update { id, .. } | Self::Condemn(id) | Self::Tombstone(id) => *id,
            Self::Depart { transit, .. } | Self::Release(transit) => transit.row.id,
        }
    }
}

/// A large owner whose rows are on their way to a shard, or have yet to leave the shard `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Expected {
    pub owner: RowId,
    pub from: ShardId,
}

/// The rows that one transaction has sent to one owner, for a client's call or a step of its exchange. Their way may lead
/// through further shards, and that client's snapshots of the owner's rows wait for them (S5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowTransfer {
    pub caller: Key,
    pub session: SessionId,
    /// Of that transaction.
    pub position: Position,
    pub owner: RowId,
    /// The first shard on their way.
    pub via: ShardId,
}

/// A row on its way. All the rows of a bundle share one envelope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transit {
    pub row: Row,
    pub to: ShardId,
    pub seq: Seq,
}

/// Why a transaction ran, what it sent, and which timers it asked for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Story {
    pub time: Timestamp,
    pub cause: Cause,
    /// The game's messages that it sent, sent on or sent back.
    pub sent: Vec<Sent>,
    /// What the game's logic asked of each row's timers, in order. Only auditors read this.
    pub timers: Vec<(RowId, TimerRequest)>,
    /// The other shards whose rows it read from a copy, each with the position of that copy. Only auditors read this.
    pub reads: Frontier,
    /// The searches that read those of them that are its neighbours. Only auditors read this.
    pub searches: Vec<Search>,
}

/// A request by a game's logic to change a row's timers. Deleting a row cancels them without one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TimerRequest {
    /// Sets or replaces the handler's timer. The delay counts from `Story::time`.
    Set {
        handler: String,
        delay_micros: u64,
    },
    Cancel {
        handler: String,
    },
    /// The row was deleted and created again, which the transaction's changes show as an update.
    CancelAll,
    /// The same as `Set`, for a timer that is due again after every such interval.
    Repeat {
        handler: String,
        interval_micros: u64,
    },
    /// The clock has gone back, so the shard has set a repeating timer for an earlier one of its times, which it had skipped.
    /// In a timer's own transaction, it says instead that the timer goes on under this newer name, with the times that it had.
    Rewind {
        handler: String,
    },
}

impl TimerRequest {
    /// The handler whose timer it changes, unless it changes them all.
    pub fn handler(&self) -> Option<&str> {
        match self {
            Self::Set { handler, .. }
            | Self::Cancel { handler }
            | Self::Repeat { handler, .. }
            | Self::Rewind { handler } => Some(handler),
            Self::CancelAll => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    Call {
        id: CallId,
        row: RowId,
        name: SmolStr,
        args: Cells,
        outcome: Outcome,
    },
    Message {
        row_message: RowMessage,
        fate: Fate,
    },
    /// A bundle arrived, or rows of one go on after their owner. `origin` is the call that set it moving, directly or through messages.
    Arrival {
        origin: Option<CallId>,
    },
    Release,
    Timer {
        row: RowId,
        handler: String,
    },
    Connect(RowId),
    Disconnect(RowId),
    Load,
    /// Bookkeeping that changes no row.
    #[default]
    Upkeep,
    /// Rows are deleted whose owner, in an earlier transaction, was deleted with too many to take along.
    Cascade {
        owner: RowId,
    },
    /// The start hook of this name has succeeded, for the first time in this zone.
    ZoneStart {
        name: String,
    },
    /// A tick has run, and has changed something.
    Tick(TickRun),
    /// Rows are migrated that no run has written since a publish, or those of a dropped table are deleted.
    Migration,
    /// The `onEvict` hook has moved or deleted this row, whose room does not exist.
    Evict(RowId),
    /// Rows without such a hook are deleted, because their rooms do not exist.
    Stranded,
}

/// A game's message to a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowMessage {
    pub id: RowMessageId,
    pub from: RowId,
    pub to: RowId,
    pub handler: String,
    pub args: Cells,
    /// The call that led to it.
    pub origin: Option<CallId>,
    /// Which way it is going, and why.
    pub leg: Leg,
}

impl RowMessage {
    /// A message that carries an event has this and the event's name in place of a handler's. No export's name has a colon.
    pub const EVENT_PREFIX: &str = "event:";

    /// The name of the event that it carries in `args`, if it carries one.
    pub fn event(&self) -> Option<&str> {
        self.handler.strip_prefix(Self::EVENT_PREFIX)
    }

    /// Whether the game's logic has yet to run for it.
    pub fn awaits_logic(&self) -> bool {
        self.leg.runs_logic() && self.event().is_none()
    }

    /// The row that it is on its way to.
    pub fn addressee(&self) -> RowId {
        if self.is_returning() { self.from } else { self.to }
    }

    /// Whether it is on its way back to `from`.
    pub fn is_returning(&self) -> bool {
        self.leg.is_returning()
    }

    /// About how many bytes it takes beyond its fixed fields.
    pub fn variable_bytes(&self) -> usize {
        self.handler.len() + self.args.view().bytes().len() + self.leg.bytes()
    }
}

/// A row message that neither its addressee nor its sender would take. It is kept until an operator clears it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeadLetter {
    pub row_message: RowMessage,
    pub reason: String,
    /// Of the transaction that gave up on it, which gave up on no other.
    pub position: Position,
}

/// The transaction that first sent a row message, and which of its row messages it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowMessageId {
    pub shard: ShardId,
    pub position: Position,
    pub index: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    pub row_message: RowMessage,
    /// The next shard on its way, which may be this one.
    pub via: ShardId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// Its handler ran: the `returned` one, if it was returning.
    Handled,
    /// Its row is elsewhere, or it is an ordered message that waits for its predecessor.
    Forwarded,
    /// Its row is gone or its handler said no, so it goes back to its sender.
    Returned { reason: String },
    /// Nobody will take it. It is kept as a dead letter.
    Dead { reason: String },
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::{TableId, Value};

    #[test]
    fn stories_with_timers_are_read_among_stories_in_the_first_format() {
        // The time 300, `Cause::Upkeep` and no messages, as logs had them before stories had timers.
        const OLD: &[u8] = &[0xac, 0x02, 8, 0];
        let plain = Story { time: Timestamp(300), ..Story::default() };
        let request = TimerRequest::Set { handler: "fade".into(), delay_micros: 7 };
        let timed = Story { timers: vec![(RowId::default(), request)], ..plain.clone() };
        let at_zero = Story { time: Timestamp(0), ..plain.clone() };
        let reader = Story { reads: [(ShardId(3), Position(9))].into_iter().collect(), ..timed.clone() };
        assert_eq!(codec::encode(&plain), OLD);
        let bytes =
            [OLD, &codec::encode(&timed), &codec::encode(&at_zero), &codec::encode(&reader), OLD].concat();
        let read: Result<Vec<Story>, _> = codec::each(&bytes).collect();
        assert_eq!(read, Ok(vec![plain.clone(), timed, at_zero, reader, plain]));
    }

    #[test]
    fn the_short_cut_reads_what_the_log_writes() {
        let id = RowId::new(TableId(3), Key(70_000));
        let update = Change::Update { id, old: Cells::default(), new: Cells::numbered([Value::Int(9)]) };
        let lone = Txn { stamp: Stamp(1 << 50), changes: [update.clone()].into(), ..Txn::default() };
        let bytes = codec::encode(&lone);
        let mut rest = &bytes[..];
        assert!(LoneUpdate::take(&mut rest).is_some_and(|it| (it.stamp, it.id) == (lone.stamp, id)));
        assert!(rest.is_empty());
        let two = Txn { changes: vec![update; 2].into(), ..lone };
        assert!(LoneUpdate::take(&mut &codec::encode(&two)[..]).is_none());
    }
}
