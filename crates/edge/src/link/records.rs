//! What edges and gateways tell each other on a channel. The golden files of `zonedb-format` pin these records.

use super::tag;
use crate::Dismissal;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use std::sync::Arc;
use zonedb_format::edge::GatewayList;
use zonedb_format::map::Share;
use zonedb_model::codec::{self, Malformed, put_varint, take_varint};
use zonedb_model::schema::Schema;
use zonedb_model::{EdgeId, GatewayId, HistoryId, Stamp, TableId, Timestamp};
use zonedb_protocol::CallName;
use zonedb_protocol::binary::WrittenFrame;
use zonedb_protocol::{ClientMessage, Frame, Hello, Ops, Section, ServerMessage, SubscriptionId, binary};

/// About what a frame takes besides its ops.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// Shorter ops are not worth looking for among those that a packet already has.
const SHARED_BYTES_MIN: usize = 64;
/// A frame of up to this many bytes of credit travels in the clients' encoding. A longer one may be a crowd's, whose
/// ops are worth sharing.
const ENCODED_BYTES_MAX: usize = 640;
/// How many of a packet's latest ops a section is compared with.
const SHARED_RECENT: usize = 8;

/// Names one attachment of a client to a gateway. A client gets a new route each time that it moves, so whatever
/// its old gateway still sends is addressed to nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Route {
    /// Where the edge keeps the client.
    pub slot: u32,
    /// Counts the attachments that have used that slot.
    pub serial: u32,
}

/// A record from an edge to a gateway.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "it is public only for the golden files")]
pub enum Up {
    Open(Route, Box<Open>),
    Message(Route, ClientMessage),
    /// The gateway may make frames for this client until they total this many bytes. Zero stops them at once.
    Credit(Route, u64),
    /// The edge has ended this route. It says so of every route, also of one that the gateway has ended.
    Close {
        route: Route,
        /// The client's own connection has closed too.
        has_left: bool,
    },
    /// The gateway's share of the edge's window, and how much of its time the edge's thread is at work.
    Load {
        window: u32,
        /// The part of that which frames may fill.
        frame_window: u32,
        busy_percent: u8,
        /// How long the edge typically waits for this gateway.
        wait_millis: u16,
    },
    /// The gateways to which the edge could move a client, in the order of their ids.
    Usable(Vec<GatewayId>),
    /// Asks for the first answer of a call that this gateway has refused, and that an earlier one may have run.
    Inquire(Route, zonedb_protocol::Call),
    /// Those of them over which it spreads the clients that no region claims, each to the highest bid for its session.
    Spread(Vec<Share>),
    /// The URL and the release of the edge's process, from its first thread.
    Release(String, zonedb_format::versions::Release),
    /// What other edges may be told of this one. An edge that is busy is answered with `Down::EdgeLoads`.
    EdgeLoad(EdgeLoad),
    /// Whether the edge has so many long frames to transcode that further ones must wait.
    Laden(bool),
    /// Whether every other gateway to which the edge could move a client is full. It is sent only to a full gateway.
    OthersFull(bool),
    /// A `Message` with a call whose name is `CallName::Unrunnable`.
    Unrunnable(Route, zonedb_protocol::Call),
    /// That of the edge's process, from its first thread to the first of each gateway.
    Memory(zonedb_format::memory::Memory),
    /// The edge's queue of logins. It is empty until the edge says otherwise.
    Waiting(Waiting),
    /// The gateways that are not prompt, in the order of their ids. It is sent only to one that has sent `Down::Lateness`.
    Late(Vec<(GatewayId, Lateness)>),
}

/// How well a gateway thread has lately kept up with its clients, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lateness {
    /// It keeps its tick.
    #[default]
    Prompt,
    /// Its rounds are longer than its tick, or its snapshots wait.
    Late,
    /// It has no time even for clients that other gateways shed.
    Full,
    /// Its rounds are so long that it is about to refuse calls, or does.
    Swamped,
}

/// What an edge thread says of its queue of logins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    /// How many are in it.
    pub clients: u32,
    /// Whether the edge itself has the time for more players.
    pub has_room: bool,
}

/// What a gateway thread grants all edges together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Openings {
    /// The newcomers that it has room for in a second, or `None` if it sets no limit.
    pub a_second: Option<u32>,
    /// The clients that wait for those at all edges. Each edge's share is that of its own queue.
    pub waiting: u32,
}

impl Up {
    /// The record that passes a client's call on.
    pub fn call(route: Route, call: zonedb_protocol::Call) -> Self {
        match call.name {
            CallName::Runnable(_) => Self::Message(route, ClientMessage::Call(call)),
            CallName::Unrunnable(_) => Self::Unrunnable(route, call),
        }
    }
}

/// The load of an edge thread that takes new clients.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeLoad {
    pub clients: u32,
    pub busy_percent: u8,
    /// The share of the last few seconds in which it was too slow for its clients' frames.
    pub late_percent: u8,
    /// Where it says that clients reach it.
    pub url: String,
}

impl EdgeLoad {
    /// Whether the edge should move clients to another that has room.
    pub fn is_busy(&self) -> bool {
        self.busy_percent >= crate::limits::REBALANCE_BUSY_PERCENT || self.is_late()
    }

    /// Whether it should do so even if the other has more clients.
    pub fn is_late(&self) -> bool {
        self.late_percent >= crate::limits::REBALANCE_LATE_PERCENT
    }
}

/// A client that is new to this gateway.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Open {
    pub address: IpAddr,
    pub hello: Hello,
    /// Subscriptions of the token that must end before any frame is made, because the client has dropped them.
    pub unsubscribed: Vec<SubscriptionId>,
    /// Subscriptions that the client dropped before they had a result. It waits for a frame that lists them as ended.
    pub abandoned: Vec<SubscriptionId>,
    /// What the last gateway that welcomed it has said of its admission.
    pub admission: Option<Admission>,
    /// There was no opening for it. The gateway is to take it only if it may skip the queue of logins.
    pub lacks_opening: bool,
}

/// A gateway's word that a session has been let in. The next gateway goes by it while the player's shard does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Admission {
    /// The table of the game's hooks, if it had any.
    pub table: Option<TableId>,
    /// The logical time there at which `onAdmit` accepted the session, or zero.
    pub stamp: Stamp,
    /// When a gateway last said that the session had not been kicked.
    pub at: Timestamp,
    /// Shows that a gateway has said so, of this player and this session.
    pub tag: u64,
}

/// How well a gateway reaches the cluster, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// The round trip to the nearest node that is in touch with a leader.
    Within(std::time::Duration),
    /// None of the nodes that answer it is in touch with a leader, so none of its calls can commit.
    Stranded,
}

impl Default for Reach {
    fn default() -> Self {
        Self::Within(std::time::Duration::ZERO)
    }
}

/// A record from a gateway to an edge.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "it is public only for the golden files")]
pub enum Down {
    /// A `Goodbye` ends the route. A `Welcome` leaves its schema out, which is the channel's latest.
    Message(Route, ServerMessage),
    /// Stands for a `ServerMessage::Game` with the channel's latest schema.
    Game(Route),
    /// The client's token does not fit its queries, but a gateway did seal it, so its positions are true.
    Authentic(Route),
    /// The client is a guest whose credential is signed with a secret that is being retired.
    StaleCredential(Route),
    /// The edge is to show this to the client's next gateway.
    Admitted(Route, Admission),
    /// Ends the route. The client should resume on the named gateway, or on any other if there is an error instead.
    HandOver {
        route: Route,
        to: Result<GatewayId, Dismissal>,
        /// The gateway has not started, and never will start, any call with a higher number.
        last_call: u64,
        /// Whether the client has ever stood in this gateway's region.
        has_belonged: bool,
    },
    /// The game's version and schema. They are sent once for all of a channel's clients.
    Schema(u64, Arc<Schema>),
    /// Whether the gateway takes new clients.
    Ready(bool),
    /// Whether it may keep a new client waiting for its `Welcome`. It does not until it says so.
    MayDelay(bool),
    /// How well it reaches the cluster. That is the default until it says otherwise.
    Reach(Reach),
    /// Its weight for the clients that no region claims. That is whole until it says otherwise.
    Weight(u16),
    Gateways(GatewayList),
    /// These clients' answers are piling up for want of room in the window. It is repeated at each check while that lasts.
    BackedUp(Vec<Route>),
    /// The history that the gateway's clients are welcomed to. It is sent before the gateway takes any client.
    History(HistoryId),
    /// The edges that have lately reported their loads to this gateway.
    EdgeLoads(Vec<(EdgeId, EdgeLoad)>),
    /// The nodes' time. It is sent every second.
    Time(Timestamp),
    /// Whether it has no time for clients that other gateways shed. It has time until it says so.
    Full(bool),
    /// Whether this edge waits far longer for it than most others do. It does not until the gateway says so.
    SlowLink(bool),
    /// The gateway at which this client is to resume if this one fails.
    Standby(Route, GatewayId),
    /// Its room for newcomers. It sets no limit until it says otherwise.
    Openings(Openings),
    /// How well it keeps up. It says so from cluster version 4 on.
    Lateness(Lateness),
    /// Stands for a `Message` with a frame. It has a tag of its own in a packet.
    #[serde(skip)]
    Encoded(Route, EncodedFrame),
}

/// A frame that begins and ends no result and drops no shard, as a client of the binary protocol gets it.
///
/// Nearly every frame is of this kind. An edge passes it on without decoding it, and keeps only its head.
#[derive(Debug, PartialEq)]
pub struct EncodedFrame {
    pub bytes: Bytes,
    /// How many of the bytes come before the sections.
    pub head_bytes: u16,
    /// What it takes of its client's credit.
    pub credit_bytes: u16,
    /// Whether its head has a whole seal. It then has the shards of the last frame.
    pub is_sealed: bool,
}

/// The records of one direction.
pub trait Record: Serialize + DeserializeOwned {
    /// Returns a record with a frame as one of this direction, if frames go this way.
    fn from_down(record: Down) -> Option<Self>;
}

impl Record for Up {
    fn from_down(_: Down) -> Option<Self> {
        None
    }
}

impl Record for Down {
    fn from_down(record: Down) -> Option<Self> {
        Some(record)
    }
}

/// What a frame takes of its client's credit. Both ends must count alike.
pub fn frame_bytes(frame: &Frame) -> usize {
    FRAME_OVERHEAD_BYTES + frame.sections.iter().map(|section| section.ops.0.len()).sum::<usize>()
}

/// The latest ops in the packet that is being written, each with its offset there.
///
/// In a crowd a gateway gives many clients the very same buffer of ops, and a packet carries it only once. Keeping
/// a reference to each buffer ensures that its address is not reused for other ops.
#[derive(Default)]
pub struct RecentOps(Vec<(Bytes, usize)>);

impl RecentOps {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    fn offset_of(&self, ops: &Bytes) -> Option<usize> {
        let mut recent = self.0.iter().rev().take(SHARED_RECENT);
        recent.find(|(other, _)| std::ptr::eq(&other[..], &ops[..])).map(|(_, offset)| *offset)
    }
}

/// Appends a frame that takes `bytes` of credit to a packet.
pub fn put_frame(route: Route, frame: &Frame, bytes: usize, recent: &mut RecentOps, packet: &mut Vec<u8>) {
    let has_only_changes = frame.reset.is_none()
        && frame.left.is_empty()
        && frame.ended.is_empty()
        && frame.seal.len() <= zonedb_protocol::FRONTIER_TAG_BYTES
        && frame.sections.iter().all(|section| !section.fresh);
    // A seal and a frontier are not counted in the credit, and grow with the rows that a client follows.
    if has_only_changes && bytes + frame.seal.len() + 8 * frame.frontier.len() <= ENCODED_BYTES_MAX {
        put_encoded_frame(route, frame, bytes, packet);
    } else {
        put_shared_frame(route, frame, recent, packet);
    }
}

/// A packet that has only this frame, for the golden files.
pub fn packed_frame(frame: &Frame) -> Vec<u8> {
    let mut packet = Vec::new();
    put_frame(
        Route { slot: 1, serial: 2 },
        frame,
        frame_bytes(frame),
        &mut RecentOps::default(),
        &mut packet,
    );
    packet
}

/// The frame follows three lengths of two bytes each: its own, its head's, and what it takes of the credit.
fn put_encoded_frame(route: Route, frame: &Frame, credit_bytes: usize, packet: &mut Vec<u8>) {
    codec::append(&(tag::ENCODED_FRAME, route), packet);
    let start = packet.len();
    packet.extend_from_slice(&[0; 6]);
    let head_bytes = binary::encode_frame(frame, packet);
    let lengths = encode_lengths([packet.len() - start - 6, head_bytes, credit_bytes]);
    packet[start..start + 6].copy_from_slice(lengths.as_flattened());
}

/// The credit that a frame takes, if it is short enough to travel as it has been encoded.
#[inline]
pub fn encoded_frame_bytes(frame: WrittenFrame) -> Option<usize> {
    let bytes = FRAME_OVERHEAD_BYTES + frame.op_bytes as usize;
    (bytes + frame.head_bytes as usize <= ENCODED_BYTES_MAX).then_some(bytes)
}

/// Like `put_frame`, for such a frame in its buffer.
#[inline]
pub fn copy_encoded_frame(
    route: Route,
    frame: WrittenFrame,
    buffer: &[u8],
    credit_bytes: usize,
    packet: &mut Vec<u8>,
) {
    let bytes = frame.bytes(buffer);
    packet.push(if frame.is_sealed { tag::SEALED_FRAME } else { tag::ENCODED_FRAME });
    put_varint(route.slot.into(), packet);
    put_varint(route.serial.into(), packet);
    packet.extend_from_slice(
        encode_lengths([bytes.len(), frame.head_bytes as usize, credit_bytes]).as_flattened(),
    );
    packet.extend_from_slice(bytes);
}

#[inline]
fn encode_lengths(lengths: [usize; 3]) -> [[u8; 2]; 3] {
    lengths.map(|length| u16::try_from(length).expect("the frame is short").to_le_bytes())
}

/// Reads such a frame off the front of `rest`, which is a part of `packet`. The frame shares the packet's memory.
pub fn take_encoded_frame(packet: &Bytes, rest: &mut &[u8], is_sealed: bool) -> Result<Down, Malformed> {
    let (route, lengths): (Route, [[u8; 2]; 3]) = codec::take(rest)?;
    let [length, head_bytes, credit_bytes] = lengths.map(u16::from_le_bytes);
    let bytes = rest.split_off(..length.into()).filter(|_| head_bytes <= length).ok_or(Malformed)?;
    Ok(Down::Encoded(
        route,
        EncodedFrame { bytes: packet.slice_ref(bytes), head_bytes, credit_bytes, is_sealed },
    ))
}

/// Each section has its length, and then either zero and its ops, or the offset of the same ops earlier in the packet.
fn put_shared_frame(route: Route, frame: &Frame, recent: &mut RecentOps, packet: &mut Vec<u8>) {
    let Frame { reset, frontier, left, seal, sections, ended } = frame;
    packet.push(tag::FRAME);
    codec::append(&(route, reset, frontier, left, seal, ended, sections.len()), packet);
    for Section { subscription, fresh, ops: Ops(ops) } in sections {
        codec::append(&(subscription, fresh, ops.len()), packet);
        let is_shareable = ops.len() >= SHARED_BYTES_MIN;
        let earlier = is_shareable.then(|| recent.offset_of(ops)).flatten();
        put_varint(earlier.unwrap_or(0) as u64, packet);
        if earlier.is_none() {
            recent.0.extend(is_shareable.then(|| (ops.clone(), packet.len())));
            packet.extend_from_slice(ops);
        }
    }
}

/// Reads such a frame off the front of `rest`, which is a part of `packet`. The frame shares the packet's memory.
pub fn take_shared_frame<'a>(packet: &'a Bytes, rest: &mut &'a [u8]) -> Result<Down, Malformed> {
    let (route, reset, frontier, left, seal, ended, count): (_, _, _, _, &[u8], _, usize) =
        codec::take(rest)?;
    let mut sections = Vec::with_capacity(count.min(rest.len()));
    for _ in 0..count {
        let (subscription, fresh, length): (_, _, usize) = codec::take(rest)?;
        let ops = match take_varint(rest)? as usize {
            0 => rest.split_off(..length),
            offset => packet.get(offset..).and_then(|earlier| earlier.get(..length)),
        };
        sections.push(Section { subscription, fresh, ops: Ops(packet.slice_ref(ops.ok_or(Malformed)?)) });
    }
    let frame = Frame { reset, frontier, left, seal: packet.slice_ref(seal), sections, ended };
    Ok(Down::Message(route, ServerMessage::Frame(frame)))
}
