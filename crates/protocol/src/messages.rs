//! The messages. In binary, each is one WebSocket message in `postcard`'s format.

use crate::Ops;
use bytes::Bytes;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::SmolStr;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Frontier, Grid, HistoryId, Key, Position, SessionId, ShardId, Timestamp, Value};

/// A gateway sends something at least this often, while the socket takes it.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(450);
/// A gateway may cut a stream that has fallen this far behind while it waited for that gateway.
pub const STREAM_LATE_AFTER: Duration = Duration::from_secs(5);
/// A client sends something at least this often.
pub const PING_EVERY: Duration = Duration::from_secs(10);
/// A row remembers this many of a session's outcomes. A client therefore holds a call back while this many calls to
/// the same row have been sent from the oldest unanswered one on, or that one's first answer could be forgotten.
pub const CALL_WINDOW: u64 = 1024;
/// The largest message that a client may send, other than `Hello`.
pub const CLIENT_MESSAGE_LIMIT_BYTES: usize = 128 * 1024;
/// The largest `Hello`. It has room for any token that a gateway gives, also in base64: 64 subscriptions with
/// 64 KiB of arguments each, their seal, and a floor in every shard.
pub const HELLO_LIMIT_BYTES: usize = 8 << 20;
/// The slowest link on which neither a client nor a gateway takes a long message for silence.
pub const SLOWEST_LINK_BYTES_A_SECOND: usize = 4096;
/// No list in a `Hello` is longer than one with every shard.
pub(crate) const HELLO_LIST_LIMIT: usize = 1 << 16;
/// Far more subscriptions than a gateway lets one connection have. An edge takes up a token before anybody has checked
/// its client's credential, so that work must be small.
const TOKEN_SUBSCRIPTIONS_LIMIT: usize = 1024;

/// A driver's name for a client's connection.
///
/// Its low half is a slot, by which cores find the connection without hashing. A driver must keep slots small, and must
/// not give one to two connections at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// The low half.
    #[inline]
    pub fn slot(self) -> usize {
        self.0 as u32 as usize
    }
}

/// Chosen by the client, and not used again in its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SubscriptionId(pub u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// First, and once, but for a guest's [challenge](crate::guests). A client need not wait for `Welcome` before it sends more.
    Hello(Box<Hello>),
    /// After a reconnect, unanswered calls are sent again in order, before any new one.
    Call(Call),
    /// Answered by a frame with a fresh section for it, or by `SubscriptionFailed`.
    Subscribe(Subscription),
    /// Answered by a frame that lists it as ended.
    Unsubscribe(SubscriptionId),
    Ping,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// A JWT, or what an earlier `Welcome` gave a guest. Empty asks for a new guest.
    pub credential: String,
    pub session: SessionId,
    /// Counts this session's connections from 1. 0 if the client does not count them.
    pub connection: u64,
    /// The client came here by a `Redirect`, and is not sent on again at once.
    pub redirected: bool,
    /// From the last `Welcome`, if there was one.
    pub known: Option<Known>,
    /// The highest position seen of each shard outside the token's frontier: from `Frame::left`.
    #[serde(deserialize_with = "short_list::<HELLO_LIST_LIMIT, _, _, _>")]
    pub floors: Frontier,
    /// The highest position at which each shard has answered a call. No snapshot will be older.
    #[serde(deserialize_with = "short_list::<HELLO_LIST_LIMIT, _, _, _>")]
    pub answered: Frontier,
    pub token: Option<Token>,
    pub features: Features,
}

/// The additions to the protocol that a client can read, one bit for each. A server ignores those that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Features(pub u64);

impl Features {
    /// Handles, short updates, `NextFrame` and `NextCommit`.
    pub const SHORT_FORMS: Self = Self(1);
    /// `DeflatedPiece`.
    pub const DEFLATE: Self = Self(2);
    /// A fresh section that replaces the result of a redefined query, without a reset of the others.
    pub const PARTIAL_RESETS: Self = Self(4);
    /// `Queued`.
    pub const QUEUE: Self = Self(8);
    /// A place in a room. A binary client could not even skip one, so without this it cannot play a game that has rooms.
    pub const ROOMS: Self = Self(16);
    /// The events of a subscription whose result has been dropped. See [`Frame::keeps_events_of`].
    pub const EVENTS_WITHOUT_ROWS: Self = Self(32);
    pub const ALL: Self = Self(2 * Self::EVENTS_WITHOUT_ROWS.0 - 1);

    /// Fails if a binary client with these features could not read this game's rows.
    pub fn check_game(self, schema: &Schema) -> Result<(), Error> {
        if schema.rooms().is_none() || self.has(Self::ROOMS) {
            return Ok(());
        }
        let why =
            "this game has rooms, which this client cannot read: upgrade its zonedb library to 0.5 or later";
        Err(Error::new(ErrorCode::Protocol, why))
    }

    #[inline]
    pub fn has(self, feature: Self) -> bool {
        self.0 & feature.0 != 0
    }
}

/// Reads a list of a `Hello`. That is decoded before its sender is known, and millions of tiny entries would take
/// far more time and memory than their bytes.
pub(crate) fn short_list<'de, const LIMIT: usize, D, Item, List>(deserializer: D) -> Result<List, D::Error>
where
    D: Deserializer<'de>,
    Item: Deserialize<'de>,
    List: FromIterator<Item>,
{
    struct Items<Item>(usize, PhantomData<Item>);
    impl<'de, Item: Deserialize<'de>> Visitor<'de> for Items<Item> {
        type Value = Vec<Item>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "a list of at most {} entries", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<Item>, A::Error> {
            let mut items = Vec::new();
            while let Some(item) = list.next_element()? {
                if items.len() == self.0 {
                    return Err(de::Error::invalid_length(items.len() + 1, &self));
                }
                items.push(item);
            }
            Ok(items)
        }
    }
    deserializer.deserialize_seq(Items(LIMIT, PhantomData)).map(List::from_iter)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Known {
    pub history: HistoryId,
    pub game_version: u64,
}

/// All that it takes to go on from a frame, on any gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// Those that had begun and not ended as of that frame, by id.
    #[serde(deserialize_with = "short_list::<TOKEN_SUBSCRIPTIONS_LIMIT, _, _, _>")]
    pub subscriptions: Vec<Subscription>,
    #[serde(deserialize_with = "short_list::<HELLO_LIST_LIMIT, _, _, _>")]
    pub frontier: Frontier,
    pub seal: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscription {
    pub id: SubscriptionId,
    pub query: String,
    pub args: Cells,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// Rises with each call of the session, from 1.
    pub number: u64,
    pub name: CallName,
    pub args: Cells,
    /// The lowest number of any call to this call's row that the client may still send again: at most `number`.
    pub settled_below: u64,
    /// When it was first sent, by the gateway's clock as the client reckons it from `Welcome::time`.
    /// It must be the same in every attempt.
    pub born: Timestamp,
}

/// The name of a call or a query that stands in for a JSON one which does not fit the game that its edge knows. No game can export
/// it. The gateway refuses it once it is sure of its own game, and has told the edge of that.
pub const STAND_IN: &str = "?";

/// The name that a caller gave. A short one takes no allocation.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "SmolStr")]
pub enum CallName {
    Runnable(SmolStr),
    /// That of a JSON call whose arguments do not fit the game. No gateway runs it, but it looks for an earlier answer.
    /// Only the name is encoded, so an edge passes such a call on in a record of its own.
    Unrunnable(SmolStr),
}

impl CallName {
    pub fn into_text(self) -> SmolStr {
        let (Self::Runnable(text) | Self::Unrunnable(text)) = self;
        text
    }
}

impl<T: Into<SmolStr>> From<T> for CallName {
    fn from(text: T) -> Self {
        Self::Runnable(text.into())
    }
}

impl Default for CallName {
    fn default() -> Self {
        "".into()
    }
}

impl std::ops::Deref for CallName {
    type Target = str;

    fn deref(&self) -> &str {
        let (Self::Runnable(text) | Self::Unrunnable(text)) = self;
        text
    }
}

impl std::fmt::Display for CallName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(self)
    }
}

impl Serialize for CallName {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    Frame(Frame),
    Answer {
        number: u64,
        answer: Answer,
    },
    /// Nothing to say. A stream whose frontier has moved gets an empty frame instead.
    Heartbeat,
    Welcome(Box<Welcome>),
    /// The game was published again.
    Game {
        version: u64,
        #[serde(serialize_with = "schema_for_clients")]
        schema: Arc<Schema>,
    },
    /// The subscription is over, or never began.
    SubscriptionFailed {
        id: SubscriptionId,
        error: Error,
    },
    /// The shards that the stream is waiting for. Empty when it no longer is.
    Stalled(Vec<ShardId>),
    /// Resume at this address, without waiting. The gateway closes the connection.
    Redirect {
        url: String,
    },
    /// The gateway closes the connection.
    Goodbye(Error),
    /// A long message is cut into pieces, so that a slow link shows signs of life. Binary only.
    Piece {
        bytes: Bytes,
        last: bool,
    },
    /// The same for a message that has been compressed. Binary only.
    DeflatedPiece {
        bytes: Bytes,
        last: bool,
    },
    /// The world is full, and the client waits for its `Welcome`. It is repeated every second.
    Queued {
        /// Its place in this server's queue of logins, from 1.
        place: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub caller: Key,
    /// For a new guest: what to present from now on.
    pub credential: Option<String>,
    pub history: HistoryId,
    pub grid: Grid,
    pub time: Timestamp,
    pub game_version: u64,
    /// Left out if the client has this version.
    #[serde(serialize_with = "any_schema_for_clients")]
    pub schema: Option<Arc<Schema>>,
}

fn schema_for_clients<S: Serializer>(schema: &Schema, serializer: S) -> Result<S::Ok, S::Error> {
    schema.for_clients().serialize(serializer)
}

fn any_schema_for_clients<S: Serializer>(
    schema: &Option<Arc<Schema>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    schema.as_deref().map(Schema::for_clients).serialize(serializer)
}

/// The step from one frontier to the next. A client applies it whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// The stream was cut: drop every result. Each subscription that goes on has a fresh section.
    pub reset: Option<Reset>,
    pub frontier: Frontier,
    /// Where this frame ended in the shards that it read and that are not in `frontier`.
    pub left: Frontier,
    /// Opaque, and empty in most frames. See [`Frame::update_seal`].
    pub seal: Bytes,
    /// At most one for each subscription.
    pub sections: Vec<Section>,
    pub ended: Vec<SubscriptionId>,
}

/// A frame's seal of at most this length replaces only the end of the one that the client keeps.
pub const FRONTIER_TAG_BYTES: usize = 8;

impl Frame {
    /// For a wanted subscription that is listed in `ended`: whether it stays in the token, and goes on getting its events.
    pub fn keeps_events_of(&self, id: SubscriptionId) -> bool {
        self.sections.iter().any(|section| section.subscription == id)
    }

    /// Turns the seal of the token before this frame into that of the token after it.
    #[inline]
    pub fn update_seal(&self, kept: &mut Vec<u8>) {
        let replaced = if self.seal.len() > FRONTIER_TAG_BYTES { kept.len() } else { self.seal.len() };
        kept.truncate(kept.len().saturating_sub(replaced));
        kept.extend_from_slice(&self.seal);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Section {
    pub subscription: SubscriptionId,
    /// A snapshot: the result starts empty, and `ops` are all `Enter`.
    pub fresh: bool,
    pub ops: Ops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reset {
    /// The changes that the client lacks are older than the retention.
    Expired,
    /// The token is corrupt, forged, from another history, or for other or redefined queries.
    BadToken,
    /// The game has redefined one of its queries.
    Redefined,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Committed {
        shard: ShardId,
        position: Position,
        value: Value,
    },
    Rejected {
        shard: ShardId,
        position: Position,
        reason: String,
    },
    /// This attempt did nothing and never will. It says nothing of attempts on other connections.
    Refused(Error),
    /// It may have taken effect, or may yet.
    Unknown,
    /// The call committed and sent a request, which then failed. The game has dealt with that by this position.
    Failed {
        shard: ShardId,
        position: Position,
        reason: String,
    },
}

impl Answer {
    /// The transaction that the answer names, if it names one.
    pub fn position(&self) -> Option<(ShardId, Position)> {
        match *self {
            Self::Committed { shard, position, .. }
            | Self::Rejected { shard, position, .. }
            | Self::Failed { shard, position, .. } => Some((shard, position)),
            Self::Refused(_) | Self::Unknown => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    pub message: String,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

/// Judges the requests on a connection whose `Hello` named another history, for as long as that connection lasts.
///
/// Arguments are packed by id, and the same id may stand for another name in this history.
#[derive(Clone, Copy, Debug, Default)]
pub struct ForeignIds {
    has_refused_call: bool,
}

impl ForeignIds {
    /// Without any arguments, no id can be mistaken.
    pub fn refuse_query(self, args: &Cells) -> Option<Error> {
        (!args.view().columns().is_empty()).then(Self::refusal)
    }

    /// Every call after a refused one is refused too. The client may send that one again with new ids, and a row runs
    /// no call after a later one of the same session (C5).
    pub fn refuse_call(&mut self, args: &Cells) -> Option<Error> {
        self.has_refused_call |= !args.view().columns().is_empty();
        self.has_refused_call.then(Self::refusal)
    }

    fn refusal() -> Error {
        let why = "arguments may have been packed for another world: pack them again, and connect again";
        Error::new(ErrorCode::BadArguments, why)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The client broke the protocol. Trying again will not help.
    Protocol,
    Unauthorized,
    /// No such call or query.
    UnknownName,
    BadArguments,
    /// Too many subscriptions, calls, rows or zones.
    Limit,
    Overloaded,
    /// The shard has no writer, or the gateway is cut off, behind or stopping. Try another gateway.
    Unavailable,
    /// The client was silent for too long.
    Idle,
    /// The call was born ahead of the gateway's clock: this one is wrong, or one that the session used before.
    /// The session's calls are refused until the clock catches up. A new session's are not.
    Clock,
    /// The connection has outlasted its JWT. Resume with a new one.
    Expired,
    /// The game has refused this connection, or has kicked its player. The message is the game's reason.
    Forbidden,
    /// This is no failure, but the answer to a [challenge](crate::guests), with the proofs as its message. The socket stays
    /// open for one more `Hello`.
    Proof,
}
