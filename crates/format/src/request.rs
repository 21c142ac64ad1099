//! What a shard's writer is asked to do, and how it answers.
//!
//! A writer queues nothing and forwards nothing for an asker: it runs a request now, or declines it
//! and says why. The asker keeps the order and tries again.

use crate::leg::CallSite;
use crate::log::Receipt;
use crate::registry::RegistryRequest;
use crate::shard::timers::Timer;
use crate::shared::Upload;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use std::sync::Arc;
use zonedb_model::access::{Claims, Kick, KickId};
use zonedb_model::{
    CallId, Cells, Frontier, GatewayId, Key, Moment, NewRow, NodeId, Position, RowId, SessionId, ShardId,
    Stamp, Timestamp, Value,
};

/// One attempt. The network may lose or delay it, but like TCP it never delivers it twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the asker, and echoed in the reply.
    pub ticket: u64,
    pub shard: ShardId,
    /// From a `Decline::Elsewhere`: the envelope that carries the row to `shard`.
    pub awaiting: Option<Awaited>,
    pub ask: Ask,
}

/// The envelope that a request follows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Awaited {
    pub receipt: Receipt,
    pub chase: Chase,
}

impl From<Receipt> for Awaited {
    fn from(receipt: Receipt) -> Self {
        Self { receipt, chase: Chase::None }
    }
}

/// How a request catches a row that leaves each zone as soon as it has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Chase {
    None,
    /// The asker has missed the row several times running. A writer sends the request on before the row's departure has
    /// committed, and the next one lets it wait for the row.
    Begun,
    /// Set by the writer at which it has waited. It runs ahead of the row's own timers and messages, so it must leave
    /// no work that could hold those off. It is declined if it would do more than write rows in place, or could run a hook.
    HasWaited,
}

impl Request {
    /// The player who is charged for it, if it names one.
    pub fn identity(&self) -> Option<Key> {
        match &self.ask {
            Ask::Call(call) => Some(call.id.caller),
            Ask::SearchArchives(search) => Some(search.id.caller),
            Ask::Await { call, .. } => Some(call.caller),
            Ask::Presence(presence) => Some(presence.row.key()),
            Ask::Registry(request) => Some(request.key),
            Ask::Locate(_)
            | Ask::Head(_)
            | Ask::Close(..)
            | Ask::Load(_)
            | Ask::Upload(_)
            | Ask::AroundLoad(_)
            | Ask::Lookup(_)
            | Ask::DeadLetters { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    Call(Call),
    /// Answered like a call, by a transaction that changes nothing, from the shard that holds the row or,
    /// if it does not exist, from its key's home. The outcome's value says whether it exists.
    Locate(RowId),
    Presence(Presence),
    Load(Load),
    /// The next few dead letters after a position, as encoded `DeadLetter`s in the outcome's bytes. With `clear`, those
    /// up to that position are deleted. So nothing is deleted that the asker has not already had.
    DeadLetters {
        after: Position,
        clear: bool,
    },
    /// After a `Decline::SearchFirst`. It gets the call's first answer, or `Decline::NotArchived`.
    SearchArchives(ArchiveSearch),
    /// After an `Outcome::Pending`, to the shard that it names. It is answered once the call's exchange has concluded.
    Await {
        call: CallId,
        site: CallSite,
    },
    /// To the shared shard.
    Upload(Upload),
    AroundLoad(AroundLoad),
    /// Answered by a transaction of this shard that changes nothing, and so follows all that it had committed before.
    Head(ShardId),
    Registry(RegistryRequest),
    /// Closes a zone's time up to this stamp, so that all its further transactions are later. Unless its log has reached
    /// the stamp, it commits a transaction that has exactly that stamp and changes nothing.
    Close(ShardId, Stamp),
    /// Answered by a transaction that changes nothing, with encoded `Matches` in the outcome's bytes.
    Lookup(crate::lookup::Lookup),
}

impl Ask {
    /// The opening of a lease that it is, or that it carries.
    #[inline]
    pub fn arrival(&self) -> Option<&Presence> {
        match self {
            Self::Call(call) => call.arrival.as_deref(),
            Self::Presence(news) if news.online => Some(news),
            _ => None,
        }
    }

    /// The same as [`Ask::arrival`].
    #[inline]
    pub fn arrival_mut(&mut self) -> Option<&mut Presence> {
        match self {
            Self::Call(call) => call.arrival.as_deref_mut(),
            Self::Presence(news) if news.online => Some(news),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub row: RowId,
    pub name: Function,
    pub args: Cells,
    /// The number of this session's previous call to `row`, if that is still unanswered. This one runs
    /// only once a call of that number or higher has.
    pub after: Option<u64>,
    /// The news that the caller has come, if `row` is its own and that news is still unanswered. A row that is offline
    /// takes it in place of the call, which is then `Early`. So no call overtakes the game's `onConnect`.
    pub arrival: Option<Box<Presence>>,
    /// The session will never ask again about calls below this number, so their outcomes can go.
    pub settled_below: u64,
    /// When the client first sent it: the same in every attempt. A row that has forgotten a session
    /// remembers the latest `born` that it forgot, and answers `Unknown` to strangers not born later.
    pub born: Timestamp,
    /// The archives that the gateway has searched for this call without finding it, if any.
    pub searched: Option<Box<Searched>>,
    /// The caller's roles and the claims that the game reads, if it has any.
    pub claims: Option<Arc<Claims>>,
    /// The gateway's game, against which it was checked, and for which `claims` were chosen.
    pub game_version: u64,
}

/// What a [`Call`] runs, unless a call with its id has run already.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    /// The game's call of this name. A short name takes no allocation.
    Named(SmolStr),
    /// Nothing runs. The gateway wants only the first answer, if there is one.
    Inquiry,
}

impl<T: Into<SmolStr>> From<T> for Function {
    fn from(name: T) -> Self {
        Self::Named(name.into())
    }
}

/// Looks for a call in the records that a shard archived when the call's row left it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveSearch {
    pub id: CallId,
    pub row: RowId,
    pub born: Timestamp,
    /// The position of the last archive that must be searched.
    pub position: Position,
}

/// What a gateway has learned from searches that did not find its call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Searched {
    /// Each shard that was searched, with `ArchiveSearch::position`.
    pub archives: Frontier,
    /// The highest number in any `Decline::NotArchived`.
    pub highest: u64,
}

/// The opening or the closing of a lease, which one gateway holds for all its connections of one session.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    pub row: RowId,
    pub session: SessionId,
    /// The client's own number for the connection. It decides nothing about the lease.
    pub number: u64,
    /// Puts one gateway's news in order. The gateway chooses it, and no client. Earlier news than the lease's is ignored.
    pub connection: u64,
    pub gateway: GatewayId,
    pub online: bool,
    /// The gateway's game, for which `claims` were chosen.
    pub game_version: u64,
    /// The player's roles and the claims that the game reads, if it has any.
    pub claims: Option<Arc<Claims>>,
    /// The game has an `onAdmit` hook, which must run first. The outcome is then the hook's rejection, or the
    /// logical timestamp of the admission as an integer.
    pub needs_admission: bool,
    /// The logical timestamp at which the connection was admitted, if it is being served already. A later kick rejects it.
    pub admitted: Option<Stamp>,
    /// An opening is declined from this time on, by the [`NodeClock`] of the node that it is sent to. Its gateway may by
    /// then have closed the lease, and would not do so again.
    pub expires: Option<NodeClock>,
    /// For a closing: the gateway has no other connection of this player. For an opening, see `is_beside_verdict` and `is_recheck`.
    pub is_last: bool,
}

impl Presence {
    /// Makes it a renewal for a connection whose verdict is still to come in answer to other news.
    pub fn beside_verdict(self) -> Self {
        Self { needs_admission: false, is_last: true, ..self }
    }

    /// Such news only keeps the lease open, and leaves `onConnect` to the verdict.
    pub fn is_beside_verdict(&self) -> bool {
        self.online && self.is_last && !self.needs_admission
    }

    /// Makes it a recheck of a connection that is being served.
    pub fn recheck(self) -> Self {
        Self { needs_admission: true, is_last: true, ..self }
    }

    /// Such news runs `onAdmit` again. The outcome is a rejection, or the seconds until the next recheck as a float.
    /// Release 0.5 takes it for a renewal that runs `onAdmit`.
    pub fn is_recheck(&self) -> bool {
        self.online && self.is_last && self.needs_admission
    }
}

/// The least time between two rechecks of a connection. They are made in its upkeep, so they are three or four seconds apart.
pub const RECHECK_PAUSE_MIN: std::time::Duration = std::time::Duration::from_millis(2500);

/// A node's wall clock at its start, plus the time that its steady clock has counted since. It never jumps.
pub type NodeClock = Timestamp;

/// The players that a gateway has let in and whose shards may not know of it. No writer runs `onDisconnect`
/// for them, whatever is delaying their `Presence`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PresenceReport {
    /// The thread that reports. The threads of a process share a link, so the sender does not say which it is.
    pub gateway: GatewayId,
    /// The last time that the receiving node told this gateway, or zero. It proves that the report is no older,
    /// by that node's own clock and however long the report was on its way.
    pub made_after: Timestamp,
    /// The `node_clock` of the latest answer whose [`PresenceAck::leaving`] the gateway has taken.
    pub warned_at: NodeClock,
    /// When the gateway sent it, by its own clock. The answer quotes this.
    pub sent_at: Moment,
    /// The rows for which an opening `Presence` is unanswered, in ascending order.
    pub unconfirmed: Vec<RowId>,
    /// The gateway takes no more connections, and serves those that it has for at most a `GATEWAY_HOLD`.
    pub is_stopping: bool,
}

/// A node's answer to a [`PresenceReport`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PresenceAck {
    /// The thread that reported.
    pub gateway: GatewayId,
    /// The report's `sent_at`.
    pub sent_at: Moment,
    /// The node's wall clock, for the gateway to quote in its next report.
    pub node_time: Timestamp,
    /// By which the gateway works out [`Presence::expires`].
    pub node_clock: NodeClock,
    /// The node writes the directory, and keeps the gateway on the map for a `LEASE` from now.
    pub is_renewed: bool,
    /// The players that the node may see off within a [`WELCOME_WAIT_MAX`](crate::map::WELCOME_WAIT_MAX), in ascending
    /// order. Until then, or until a later answer lacks it, such a player is welcomed only if its shard confirms that.
    pub leaving: Vec<RowId>,
}

/// What a gateway and a node say to each other through another node, while their own link is down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    /// The node that it is from or for.
    pub node: NodeId,
    /// The gateway that it is from or for.
    pub gateway: GatewayId,
    pub content: Relayed,
}

/// Each but the first stands for the [`Message`](crate::Message) of the same meaning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relayed {
    /// A report, with some of the closings of leases that the gateway has been unable to deliver.
    Report(PresenceReport, Vec<Presence>),
    Ack(PresenceAck),
    Kicks(Vec<Kick>),
    KicksTaken(Vec<KickId>),
}

/// Many new rows in one transaction, without running the game. It may be sent again safely.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// A job and a part of it: see [`Load::id_of`]. A random id is a job by itself.
    ///
    /// A shard remembers the last part of each recent job, and takes neither that part nor an earlier one again.
    /// Only a part that it rejected is tried again. So a part may be sent only once the one before it has committed.
    pub id: u64,
    /// A row with a chosen key is sent to that key's home, with the rows it owns after it. Any other
    /// is sent to the shard of its position.
    pub rows: Vec<NewRow>,
}

impl Load {
    const JOB_BITS: u32 = 40;

    /// The id of a job's part in one shard. Only the low 40 bits of `job` count. `None` if the part is 2^24 or more.
    pub fn id_of(job: u64, part: u64) -> Option<u64> {
        Some(part.checked_mul(1 << Self::JOB_BITS)? | Self::job_of(job))
    }

    /// The ids of one job have the same value here, and rise with their parts.
    pub fn job_of(id: u64) -> u64 {
        id % (1 << Self::JOB_BITS)
    }
}

/// What an operator asks of a shard in order to load rows. Each may be asked again safely.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AroundLoad {
    /// Whether this load would be taken. It is rejected, or its outcome says how many rows it would make. It makes none.
    Try(Load),
    /// The outcome's value is false if the shard holds this job with other rows.
    CheckJob(HeldJob),
    /// The same, and from then on the shard remembers how far the job has come, however many others follow it.
    HoldJob(HeldJob),
    /// [`Ask::Load`] with what its rows bring along. For a job that is not held, the shard had reached `after` before this
    /// part was first sent, so it can answer [`Answer::Unknown`] if it may have made the rows and forgotten that.
    Make { load: Load, after: Option<Position>, carried: Carried },
    /// To record who has minted these counts, where that is not known yet, and never to mint them. The outcome's bytes are the
    /// list of the shard's earlier [`KeySpan`](crate::minting::KeySpan)s.
    ClaimKeys(Vec<crate::minting::KeySpan>),
    /// The outcome's value is the digest with which the shard holds this job, or null.
    ReadJob(u64),
    /// To repeat nothing that an exported world has done: no call that was born before now, and no tick in the period that
    /// is given for it. Without a list, that is each tick's present period. A tick that has a last run here keeps that.
    /// A listed tick that the game lacks is recorded too, since a later game may have it.
    TakeOver(Option<Vec<(String, Timestamp)>>),
    /// The outcome's value lists those of these rooms that do not exist. Release 0.5 lists none while the game is paused.
    FindMissingRooms(Vec<RowId>),
    /// [`Ask::Upload`] of a change's last part, with timers that take effect together with the change. It takes cluster
    /// version 4.
    EndUpload { part: Upload, timers: Vec<(RowId, Vec<Timer>)> },
    /// [`AroundLoad::Make`], but no precision rounds the positions of the rows in `exact`, which an exported world had as
    /// they are. It takes cluster version 4.
    MakeExact { load: Load, after: Option<Position>, carried: Carried, exact: Vec<RowId> },
    /// The outcome's bytes are a list of the first [`HeldMessage`]s. It takes cluster version 4.
    ListMessages,
}

/// A message, request or reply for which the game's logic has yet to run, as a shard that has it lists it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldMessage {
    pub id: crate::log::RowMessageId,
    pub handler: String,
    /// The destination and number of its envelope, if it is in the outbox. It may have been taken there already.
    pub envelope: Option<(ShardId, zonedb_model::Seq)>,
}

impl HeldMessage {
    pub fn of(message: &crate::log::RowMessage, envelope: Option<(ShardId, zonedb_model::Seq)>) -> Self {
        Self { id: message.id, handler: message.handler.clone(), envelope }
    }
}

/// What the rows of one part of a load had in the world that they were exported from. It commits with them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    /// All the timers of each row that has any.
    pub timers: Vec<(RowId, Vec<Timer>)>,
    /// The period of a row's last turn in the tick of this name.
    pub turns: Vec<(RowId, String, Timestamp)>,
    /// The players of these rows are owed their disconnect hook, which waits for a game that is newer than `game_version` and is not paused.
    pub online: Vec<RowId>,
    pub game_version: u64,
}

/// A job that may be run again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldJob {
    /// A hash of its name, as [`Load::job_of`] gives it.
    pub id: u64,
    /// A hash of all its parts.
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub ticket: u64,
    pub result: Result<Answer, Decline>,
    pub sent: RowsSent,
}

impl Reply {
    pub fn new(ticket: u64, result: Result<Answer, Decline>) -> Self {
        Self { ticket, result, sent: RowsSent::Any }
    }
}

/// What the transaction of an answer has sent to other shards, which its client's snapshots must have (S5).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RowsSent {
    /// It has sent no row. A snapshot need not read its shard, but must not read others before these positions, at which
    /// the rows that it wrote had left them.
    Nothing(Frontier),
    /// It may have sent rows. This is all that is known of an exchange, and of a call that had run before.
    #[default]
    Any,
    /// As `Any`, from a replica that is not the writer, and only repeats a call's first answer.
    UnknownToFollower,
}

/// Sent only once everything that it rests on has committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// For a call that had run before, this is its first answer, wherever that was.
    Done { shard: ShardId, position: Position, outcome: Outcome },
    /// It may or may not have run, and will not run now.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Value),
    Rejected(String),
    /// The call has committed and sent a request, so its outcome is that of the exchange. No client is told this.
    Pending,
    /// The call committed, and then the request that it sent failed for this reason.
    Failed(String),
}

/// This attempt did nothing of what it asked, and never will. A writer that is deposed with an attempt in its
/// uncommitted tail must not decline it: it says nothing, and the asker tries again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decline {
    /// This node is not the shard's writer, or cannot reach a majority. It names the writer if it knows it.
    NotWriter(Option<NodeId>),
    /// The row is not here. Try `shard`, passing `awaiting` on.
    Elsewhere { shard: ShardId, awaiting: Option<Receipt> },
    /// The awaited envelope has not come. After a [`Chase`] it may never come.
    NotArrived,
    /// What must come first has not: the call named in `after`, a call's `arrival`, or a zone's start hook.
    /// Or the node or the asker has yet to hear of a publish.
    /// Or the function that it would run has used more than its share of time, and has to wait.
    Early,
    /// A queue is full.
    Overloaded,
    /// The call may have run before its row left these shards, at these positions. Send each an `Ask::SearchArchives`, and
    /// if none has it, ask again with `Call::searched`.
    SearchFirst(Vec<(ShardId, Position)>),
    /// Answers an `Ask::SearchArchives` that did not find its call. No call of the session up to `highest` may run.
    NotArchived { highest: u64 },
    /// The caller has reached a limit that is its own.
    Limit(Limit),
    /// The awaited exchange is still under way. The node keeps the attempt, and answers it when the exchange ends.
    NotConcluded,
    /// It has an arrival that has expired by the node's clock, which reads this.
    Late(NodeClock),
    /// Answers an [inquiry](Function::Inquiry) about a call that has not run.
    NotRun,
}

/// The limits that a shard puts on each caller.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Limit {
    /// The outcomes that its sessions have left unsettled, on this row or on this node, take too much room.
    UnsettledOutcomes,
    /// It has lately moved too many bytes out of this shard.
    LargeMoves,
    /// It has lately added more than its share of bytes to the logs of this shard's node.
    LogBytes,
    /// Too many of the messages or row transfers that its calls have led to are still waiting.
    WaitingMessages,
    /// The game's `onConnect` has lately gone beyond the limits of a run for this player, who cannot come online without it.
    ConnectHook,
}
