//! The binary encoding.
//!
//! Each message has a full form, in `postcard`'s format, which the functions here read and write. The most common ones also have
//! a short form, which says how they differ from the last of their kind. [`ClientCodec`] and [`ServerCodec`] keep that state.

mod changes;
mod client;
mod deflated;
mod server;

pub use changes::{FrameHead, FrameWriter, WrittenFrame};
pub use client::ClientCodec;
pub use deflated::{DeflatedFrame, Deflater};
pub use server::ServerCodec;

use crate::websocket::{Opcode, put_frame};
use crate::{Answer, Call, ClientMessage, Frame, Ops, Reset, Section, ServerMessage, SubscriptionId};
use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;
use zonedb_model::codec::{self, Malformed, put_varint, take_varint};
use zonedb_model::{Frontier, Position, ShardId, Value};

/// The WebSocket subprotocol of this encoding.
pub const SUBPROTOCOL: &str = "zonedb.v3.binary";
/// A longer message is sent in pieces of this size. A browser hears only whole WebSocket messages, so each must
/// arrive within half a second, also on the slowest link: it may follow `HEARTBEAT_EVERY` of silence, and a client
/// allows one second in all.
pub const PIECE_BYTES: usize = crate::SLOWEST_LINK_BYTES_A_SECOND / 2;
/// A client gives up on a message that is longer than this when put together.
pub const SERVER_MESSAGE_LIMIT_BYTES: usize = 1 << 30;

/// The variants' numbers in `ServerMessage`.
const FRAME: u8 = 0;
const PIECE: u8 = 9;
const DEFLATED_PIECE: u8 = 10;
/// At most this much is added to a piece by its own framing and the WebSocket's.
const PIECE_HEADER_BYTES: usize = 8;
/// The first byte of a short frame also has a flag for its seal, and the number of its sections.
const NEXT_FRAME: u8 = 0x20;
const SEALED: u8 = 0x10;
const SECTIONS_MAX: u8 = 0x0f;
/// The first byte of a short answer also has the low seven bits of how far its shard has advanced.
const NEXT_COMMIT: u8 = 0x80;
/// The first byte of a short call.
const NEXT_CALL: u8 = 5;
/// A longer name must be sent with each call, or a few bytes could cost a server much memory.
const REPEATED_NAME_BYTES_MAX: usize = 64;

/// Appends a `ClientMessage` or a `ServerMessage`.
#[inline]
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    codec::append(message, out);
}

/// Appends the `ServerMessage` that holds a frame. Returns how many of its bytes come before the sections: see
/// [`decode_frame_head`].
#[inline]
pub fn encode_frame(frame: &Frame, out: &mut Vec<u8>) -> usize {
    let (Frame { reset, frontier, left, seal, sections, ended }, start) = (frame, out.len());
    codec::append(&(FRAME, reset, frontier, left, seal), out);
    let head_bytes = out.len() - start;
    codec::append(&(sections, ended), out);
    head_bytes
}

/// Reads the frontier and the seal from the front of an encoded frame.
pub fn decode_frame_head(mut head: &[u8]) -> Result<(Frontier, &[u8]), Malformed> {
    let (_, _, frontier, _, seal): (u8, Option<Reset>, _, Frontier, _) = codec::take(&mut head)?;
    Ok((frontier, seal))
}

/// Appends the `Piece` that holds `bytes`.
pub fn encode_piece(bytes: &[u8], last: bool, out: &mut Vec<u8>) {
    put_piece(PIECE, bytes, last, out);
}

/// Appends WebSocket frames with pieces of this `kind`. `is_end` says whether the message ends with these bytes.
fn put_pieces(kind: u8, bytes: &[u8], is_end: bool, out: &mut Vec<u8>) {
    out.reserve(bytes.len() + bytes.len() / 256 + PIECE_HEADER_BYTES);
    let count = bytes.len().div_ceil(PIECE_BYTES);
    let mut piece = Vec::with_capacity(PIECE_BYTES + PIECE_HEADER_BYTES);
    for (index, bytes) in bytes.chunks(PIECE_BYTES).enumerate() {
        piece.clear();
        put_piece(kind, bytes, is_end && index + 1 == count, &mut piece);
        put_frame(Opcode::Binary, None, &piece, out);
    }
}

fn put_piece(kind: u8, bytes: &[u8], last: bool, out: &mut Vec<u8>) {
    out.push(kind);
    put_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
    out.push(last.into());
}

pub fn decode_client(bytes: &[u8]) -> Result<ClientMessage, Malformed> {
    codec::decode(bytes)
}

/// A frame's ops and seal share `bytes`. The ops are checked only as they are read.
pub fn decode_server(bytes: &Bytes) -> Result<ServerMessage, Malformed> {
    let Some((&FRAME, rest)) = bytes.split_first() else { return codec::decode(bytes) };
    let BorrowedFrame { reset, frontier, left, seal, sections, ended } = BorrowedFrame::decode(rest)?;
    let section =
        |(subscription, fresh, ops)| Section { subscription, fresh, ops: Ops(bytes.slice_ref(ops)) };
    let (seal, sections) = (bytes.slice_ref(seal), sections.into_iter().map(section).collect());
    Ok(ServerMessage::Frame(Frame { reset, frontier, left, seal, sections, ended }))
}

#[derive(serde::Deserialize)]
struct BorrowedFrame<'a> {
    reset: Option<Reset>,
    frontier: Frontier,
    left: Frontier,
    seal: &'a [u8],
    sections: SmallVec<[(SubscriptionId, bool, &'a [u8]); 4]>,
    ended: Vec<SubscriptionId>,
}

impl<'a> BorrowedFrame<'a> {
    #[inline]
    fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        codec::decode(bytes)
    }
}

impl<'a> From<&'a Frame> for BorrowedFrame<'a> {
    #[inline]
    fn from(Frame { reset, frontier, left, seal, sections, ended }: &'a Frame) -> Self {
        let sections = sections.iter().map(|it| (it.subscription, it.fresh, &it.ops.0[..])).collect();
        Self {
            reset: *reset,
            frontier: frontier.clone(),
            left: left.clone(),
            seal,
            sections,
            ended: ended.clone(),
        }
    }
}

/// What a short answer follows: the number of the connection's last answer, and the last transaction that an answer named.
#[derive(Clone, Copy, Debug, Default)]
struct CommitBase {
    number: u64,
    shard: ShardId,
    position: Position,
}

impl CommitBase {
    #[inline]
    fn note(&mut self, number: u64, answer: &Answer) {
        self.number = number;
        (self.shard, self.position) = answer.position().unwrap_or((self.shard, self.position));
    }

    /// Returns false, and appends nothing, if the answer has no short form.
    #[inline]
    fn put_next(self, number: u64, answer: &Answer, out: &mut Vec<u8>) -> bool {
        let &Answer::Committed { shard, position, value: Value::Null } = answer else { return false };
        let is_next =
            self.number.checked_add(1) == Some(number) && shard == self.shard && position >= self.position;
        if is_next {
            let advance = position.0 - self.position.0;
            out.push(NEXT_COMMIT | advance as u8);
            put_varint(advance >> 7, out);
        }
        is_next
    }

    #[inline]
    fn take_next(&mut self, bytes: &mut &[u8]) -> Result<ServerMessage, Malformed> {
        let low = bytes.split_off_first().ok_or(Malformed)? & !NEXT_COMMIT;
        let advance = take_varint(bytes)?.checked_mul(1 << 7).ok_or(Malformed)? | u64::from(low);
        self.number = self.number.checked_add(1).ok_or(Malformed)?;
        self.position.0 = self.position.0.checked_add(advance).ok_or(Malformed)?;
        let Self { number, shard, position } = *self;
        Ok(ServerMessage::Answer {
            number,
            answer: Answer::Committed { shard, position, value: Value::Null },
        })
    }
}

/// What a short call follows: the connection's last call.
#[derive(Debug, Default)]
struct CallBase {
    number: u64,
    born: u64,
    /// It is empty if there is no name that may be repeated.
    name: SmallVec<[u8; 16]>,
}

impl CallBase {
    #[inline]
    fn note(&mut self, call: &Call) {
        (self.number, self.born) = (call.number, call.born.0);
        let name = Some(call.name.as_bytes()).filter(|name| name.len() <= REPEATED_NAME_BYTES_MAX);
        if name != Some(&self.name) {
            self.name = SmallVec::from_slice(name.unwrap_or_default());
        }
    }

    #[inline]
    fn name(&self) -> Option<&str> {
        str::from_utf8(&self.name).ok().filter(|name| !name.is_empty())
    }
}

/// Puts one connection's `Piece`s together again.
#[derive(Debug, Default)]
struct Pieces(Vec<u8>);

impl Pieces {
    /// Returns the message's bytes after its last piece.
    fn add(&mut self, bytes: &[u8], last: bool) -> Result<Option<Bytes>, Malformed> {
        if self.0.len() + bytes.len() > SERVER_MESSAGE_LIMIT_BYTES {
            return Err(Malformed);
        }
        self.0.extend_from_slice(bytes);
        Ok(last.then(|| std::mem::take(&mut self.0).into()))
    }
}
