//! What goes into the core and what comes out of it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::schema::Schema;
use zonedb_model::{CellsRef, Position, RowId, ShardId};
use zonedb_protocol::{Answer, At, ClientMessage, Error, Frame, Op, Reset, Subscription, SubscriptionId};

#[derive(Clone, Debug)]
pub struct Config {
    /// Such as `ws://127.0.0.1:7420`. At least one.
    pub gateways: Arc<[String]>,
    /// A JWT, or a guest's credential. Empty asks for a new guest.
    pub credential: String,
    /// Decides the session's id and all jitter. No two sessions of one caller may have the same.
    pub seed: u64,
    /// The wait before an attempt to reconnect is drawn from this.
    pub backoff: RangeInclusive<Duration>,
    /// The end of that range doubles with each failure in a row, up to this. Zero keeps the range fixed.
    pub backoff_limit: Duration,
    /// Whether unanswered calls are sent again after a reconnect. If not, they end as unknown.
    pub resend: bool,
    /// How many sockets may be opening side by side, besides a connection that they are to replace. With 1 the client
    /// never has more than one socket of any kind, so it leaves a silent gateway later, and every move is a reconnect.
    /// Any other value is raised to the number of addresses.
    pub attempts_at_once: usize,
    /// When a gateway has sent nothing for this long, the client dials others. It gives that gateway up as soon as
    /// another socket opens, or after `connect_limit`, unless it hears from it first. With one socket, or on a slow
    /// link, it instead waits half a second more, and then gives the gateway up before it dials.
    pub silence_limit: Duration,
    /// How long a socket may take to open, and then a gateway to send its first bytes. On a slow path the client
    /// allows up to four times as long.
    pub connect_limit: Duration,
    /// How long a call may go unanswered. It then ends as unknown, or as refused if it was never sent.
    /// The time that a long message takes to arrive is not counted, since the answer may be behind it.
    pub call_limit: Duration,
    /// How many calls may be unanswered or waiting for a connection.
    pub unanswered_limit: usize,
}

impl Config {
    pub fn new(gateways: impl Into<Arc<[String]>>, seed: u64) -> Self {
        Self {
            gateways: gateways.into(),
            credential: String::new(),
            seed,
            backoff: Duration::ZERO..=Duration::from_millis(100),
            backoff_limit: Duration::from_secs(3),
            resend: true,
            attempts_at_once: 4,
            silence_limit: Duration::from_secs(1),
            connect_limit: Duration::from_secs(2),
            call_limit: Duration::from_secs(60),
            unanswered_limit: 4096,
        }
    }
}

/// Names one socket, from its `Effect::Connect` to its `Effect::Close`. A core counts them from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Open a socket to this URL, and report `on_open` or `on_closed`.
    Connect(SocketId, String),
    /// Send this on the socket that was last reported open.
    Send(ClientMessage),
    /// Close the socket, or stop trying to open it. Exactly one follows each `Connect`.
    Close(SocketId),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A gateway has welcomed the client.
    Connected,
    /// A connection has ended, or every attempt of a round has failed. Neither this nor `Connected` is reported for a
    /// move that a stopping server asked for, unless that move fails.
    Disconnected(Disconnect),
    /// The credential now names another player. The calls of the last one have ended, and its results are gone.
    CallerChanged,
    /// A guest was given a new credential, or is at home at further addresses. Keep `Core::credential` in place of the old one.
    CredentialChanged,
    /// Trying again would not help, so the client has gone offline. Each subscription that has never been
    /// `Ready` has failed with the same error, and new ones fail until the client goes online again.
    Stopped(Error),
    /// The stream goes on from the token, with nothing missed. If some subscription has failed or is `Replaced`
    /// instead, that is all that is reported.
    Resumed,
    /// The stream was cut and every result replaced. Each is `Ready` again.
    Reset(Reset),
    /// A snapshot has replaced the subscription's result, so it may have missed changes and events. The cause may be
    /// a `Reset`, a publish that changed its query, or the loss of its token. `Ready` follows.
    Replaced(SubscriptionId),
    /// The subscription has a whole result.
    Ready(SubscriptionId),
    /// A frame has dropped the subscription's result. If it is still wanted, `Ready` or a failure follows.
    Ended(SubscriptionId),
    SubscriptionFailed {
        id: SubscriptionId,
        error: Error,
    },
    /// `Answer::Refused` here speaks for every attempt.
    Answer {
        number: u64,
        answer: Answer,
    },
    /// The shards that the stream is waiting for. Empty when it no longer is.
    Stalled(Vec<ShardId>),
    /// The world is full, and the client's place in the queue of logins has changed. It is `None` once the client has left
    /// that queue, because it has been let in or has lost its connection.
    Queued(Option<u32>),
    /// There is a new schema.
    GameChanged,
    /// The gateway broke a promise. The client drops its results and connects again.
    Violation(Violation),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Disconnect {
    Asked,
    Closed,
    Silent,
    Redirected,
    Goodbye(Error),
    Violation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("a message is malformed")]
    Malformed,
    #[error("S1: shard {shard} went back from {from} to {to}")]
    WentBack { shard: ShardId, from: Position, to: Position },
    #[error("S2: the frame does not say where it ended in shard {0}")]
    ShardDropped(ShardId),
    #[error("S1: the change of {row:?} at {at:?} is out of order, or outside its frame")]
    OutOfOrder { at: At, row: RowId },
    #[error("S3: {0:?} came again while the client held it")]
    RowHeld(RowId),
    #[error("S3: {0:?} changed or left while the client lacked it")]
    RowLacked(RowId),
    #[error("S3: a change has a handle that stands for no row of the result")]
    UnknownHandle,
    #[error("S6: {0:?} got a snapshot without a reset, or changes without a snapshot")]
    BadSection(SubscriptionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many calls are unanswered")]
pub struct TooManyCalls;

/// Sees frames as they are applied. What it leaves out costs nothing, and `()` leaves out everything.
///
/// It is called in mid-frame. What it is told holds only if no `Event::Violation` follows.
pub trait Observer {
    /// Set this to have `result`, `row` and `event` called.
    const ROWS: bool = false;
    /// Clear this if `op` need not be called for updates.
    const OPS: bool = true;

    /// Each frame, before it is checked or applied.
    fn frame(&mut self, _frame: &Frame) {}

    /// Each op once it is applied, with its row's cells as they now are, or last were if it has gone.
    fn op(&mut self, _subscription: SubscriptionId, _op: Op, _cells: CellsRef) {}

    /// Comes before each run of calls to `row`, with their subscription and the schema that describes their cells.
    fn result(&mut self, _subscription: &Subscription, _schema: &Arc<Schema>) {}

    /// Each change of a result, whatever its cause. Those that `Core::restore` and `Core::discard_token` make are
    /// reported by `Core::report_replaced_rows`, or else before the next change.
    fn row(
        &mut self,
        _subscription: SubscriptionId,
        _id: RowId,
        _old: Option<CellsRef>,
        _new: Option<CellsRef>,
    ) {
    }

    /// Each of the game's events that a subscription hears, in order with the calls to `row`.
    fn event(&mut self, _subscription: SubscriptionId, _id: RowId, _cells: CellsRef) {}
}

impl Observer for () {
    const OPS: bool = false;
}
