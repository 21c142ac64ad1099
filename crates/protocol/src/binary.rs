//! The binary encoding: each message is one WebSocket message in `postcard`'s format.

use crate::{ClientMessage, Frame, Ops, Reset, Section, ServerMessage, SubscriptionId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonedb_model::Frontier;
use zonedb_model::codec::{self, Malformed, put_varint};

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
    out.push(PIECE);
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
    let BorrowedFrame { reset, frontier, left, seal, sections, ended } = codec::decode(rest)?;
    let section =
        |(subscription, fresh, ops)| Section { subscription, fresh, ops: Ops(bytes.slice_ref(ops)) };
    let (seal, sections) = (bytes.slice_ref(seal), sections.into_iter().map(section).collect());
    Ok(ServerMessage::Frame(Frame { reset, frontier, left, seal, sections, ended }))
}

#[derive(Deserialize)]
struct BorrowedFrame<'a> {
    reset: Option<Reset>,
    frontier: Frontier,
    left: Frontier,
    seal: &'a [u8],
    sections: smallvec::SmallVec<[(SubscriptionId, bool, &'a [u8]); 4]>,
    ended: Vec<SubscriptionId>,
}

/// Puts one connection's `Piece`s together again.
#[derive(Debug, Default)]
pub struct Pieces(Vec<u8>);

impl Pieces {
    /// Returns the message after its last piece. Pieces do not nest.
    pub fn add(&mut self, bytes: &[u8], last: bool) -> Result<Option<ServerMessage>, Malformed> {
        if self.0.len() + bytes.len() > SERVER_MESSAGE_LIMIT_BYTES {
            return Err(Malformed);
        }
        self.0.extend_from_slice(bytes);
        if !last {
            return Ok(None);
        }
        match decode_server(&std::mem::take(&mut self.0).into())? {
            ServerMessage::Piece { .. } => Err(Malformed),
            message => Ok(Some(message)),
        }
    }
}
