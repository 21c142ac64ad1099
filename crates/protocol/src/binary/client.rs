//! A client's end of one binary connection.

use super::deflated::inflate;
use super::{
    CallBase, CommitBase, NEXT_CALL, NEXT_COMMIT, NEXT_FRAME, Pieces, SEALED, SECTIONS_MAX, decode_server,
    encode,
};
use crate::{Call, ClientMessage, Frame, Ops, Section, ServerMessage, SubscriptionId};
use bytes::{Buf, Bytes};
use zonedb_model::Frontier;
use zonedb_model::codec::{Malformed, take_bytes, take_varint};

/// It must see every message of its connection, in order. A `Hello` begins a new connection.
#[derive(Debug, Default)]
pub struct ClientCodec {
    /// What is left of the last WebSocket message.
    unread: Option<Bytes>,
    /// That of the last frame.
    frontier: Frontier,
    commit: CommitBase,
    call: CallBase,
    pieces: Pieces,
}

impl ClientCodec {
    /// Appends the payload of a WebSocket message.
    pub fn encode(&mut self, message: &ClientMessage, out: &mut Vec<u8>) {
        match message {
            ClientMessage::Hello(_) => *self = Self::default(),
            ClientMessage::Call(call) => {
                let is_written = self.encode_next_call(call, out).is_some();
                self.call.note(call);
                if is_written {
                    return;
                }
            }
            _ => {}
        }
        encode(message, out);
    }

    fn encode_next_call(&self, call: &Call, out: &mut Vec<u8>) -> Option<()> {
        let later = call.born.0.checked_sub(self.call.born)?;
        let unsettled = call.number.checked_sub(call.settled_below)?;
        let is_next = self.call.number > 0 && call.number.checked_sub(1) == Some(self.call.number);
        let name = if self.call.name() == Some(&call.name) { "" } else { &call.name };
        (is_next && !call.name.is_empty())
            .then(|| encode(&(NEXT_CALL, name, &call.args, unsettled, later), out))
    }

    /// Takes a WebSocket message. Call [`Self::next_message`] until that has none.
    #[inline]
    pub fn receive(&mut self, bytes: Bytes) {
        self.unread = Some(bytes);
    }

    /// The next whole message, which is never a piece. A frame's ops are checked only as they are read.
    #[inline]
    pub fn next_message(&mut self) -> Result<Option<ServerMessage>, Malformed> {
        let Some(mut bytes) = self.unread.take() else { return Ok(None) };
        if let Some(NEXT_COMMIT..) = bytes.first() {
            let mut rest = &bytes[..];
            let answer = self.commit.take_next(&mut rest)?;
            bytes.advance(bytes.len() - rest.len());
            self.unread = Some(bytes).filter(|rest| !rest.is_empty());
            return Ok(Some(answer));
        }
        match self.decode(&bytes)? {
            ServerMessage::Piece { bytes, last } => self.on_piece(&bytes, last),
            ServerMessage::DeflatedPiece { bytes, last } => {
                let whole = self.pieces.add(&bytes, last)?;
                whole.map(|whole| self.decode_joined(&inflate(&whole)?.into())).transpose()
            }
            message => Ok(Some(message)),
        }
    }

    /// Whether some pieces of a long message have come, and not its last.
    pub fn is_mid_message(&self) -> bool {
        !self.pieces.0.is_empty()
    }

    /// For a driver that has decoded a `Piece` by itself.
    pub fn on_piece(&mut self, bytes: &[u8], last: bool) -> Result<Option<ServerMessage>, Malformed> {
        self.pieces.add(bytes, last)?.map(|whole| self.decode_joined(&whole)).transpose()
    }

    fn decode_joined(&mut self, whole: &Bytes) -> Result<ServerMessage, Malformed> {
        match self.decode(whole)? {
            ServerMessage::Piece { .. } | ServerMessage::DeflatedPiece { .. } => Err(Malformed),
            message => Ok(message),
        }
    }

    #[inline]
    fn decode(&mut self, bytes: &Bytes) -> Result<ServerMessage, Malformed> {
        if bytes.first().is_some_and(|first| first & !(SEALED | SECTIONS_MAX) == NEXT_FRAME) {
            return self.decode_next_frame(bytes).map(ServerMessage::Frame);
        }
        let message = decode_server(bytes)?;
        match &message {
            ServerMessage::Frame(frame) => self.frontier.clone_from(&frame.frontier),
            ServerMessage::Answer { number, answer } => self.commit.note(*number, answer),
            _ => {}
        }
        Ok(message)
    }

    #[inline]
    fn decode_next_frame(&mut self, bytes: &Bytes) -> Result<Frame, Malformed> {
        let (first, rest) = (bytes[0], &mut &bytes[1..]);
        for position in self.frontier.positions_mut() {
            position.0 = position.0.checked_add(take_varint(rest)?).ok_or(Malformed)?;
        }
        let mut frame = Frame { frontier: self.frontier.clone(), ..Frame::default() };
        if first & SEALED != 0 {
            let length = take_varint(rest)?;
            frame.seal = bytes.slice_ref(take_bytes(rest, length)?);
        }
        for following in (0..first & SECTIONS_MAX).rev() {
            let subscription = SubscriptionId(take_varint(rest)?.try_into().map_err(|_| Malformed)?);
            let length = if following > 0 { take_varint(rest)? } else { rest.len() as u64 };
            let ops = Ops(bytes.slice_ref(take_bytes(rest, length)?));
            frame.sections.push(Section { subscription, fresh: false, ops });
        }
        if rest.is_empty() { Ok(frame) } else { Err(Malformed) }
    }
}
