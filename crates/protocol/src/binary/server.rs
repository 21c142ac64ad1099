//! A server's end of one binary connection.

use super::{
    BorrowedFrame, CallBase, CommitBase, DeflatedFrame, FRAME, NEXT_CALL, NEXT_FRAME, PIECE, PIECE_BYTES,
    SEALED, SECTIONS_MAX, decode_client, encode, put_pieces,
};
use crate::websocket::{Opcode, put_frame};
use crate::{Call, ClientMessage, Features, Frame, ServerMessage};
use smallvec::SmallVec;
use zonedb_model::codec::{self, Malformed, put_varint};
use zonedb_model::{Cells, Frontier, Timestamp};

/// Short answers are sent without waiting for another message once they take this many bytes.
const HELD_BYTES_MAX: usize = 256;

/// It must see every message of its connection, in order. It writes whole WebSocket frames.
#[derive(Default)]
pub struct ServerCodec {
    features: Features,
    /// That of the last frame.
    frontier: Frontier,
    commit: CommitBase,
    /// Short answers that will begin the next WebSocket message.
    held: SmallVec<[u8; 16]>,
    call: CallBase,
}

impl ServerCodec {
    pub fn decode(&mut self, bytes: &[u8]) -> Result<ClientMessage, Malformed> {
        let message = match bytes.split_first() {
            Some((&NEXT_CALL, rest)) => ClientMessage::Call(self.decode_next_call(rest).ok_or(Malformed)?),
            _ => decode_client(bytes)?,
        };
        match &message {
            ClientMessage::Hello(hello) => self.features = hello.features,
            ClientMessage::Call(call) => self.call.note(call),
            _ => {}
        }
        Ok(message)
    }

    fn decode_next_call(&self, bytes: &[u8]) -> Option<Call> {
        let (name, args, unsettled, later): (&str, Cells, u64, u64) = codec::decode(bytes).ok()?;
        let number = self.call.number.checked_add(1)?;
        Some(Call {
            number,
            name: if name.is_empty() { self.call.name()? } else { name }.into(),
            args,
            settled_below: number.checked_sub(unsettled)?,
            born: Timestamp(self.call.born.checked_add(later)?),
        })
    }

    /// Appends a message to `out`, or holds it until the next message or [`Self::flush`]. `scratch` is left empty.
    #[inline]
    pub fn put(&mut self, message: &ServerMessage, scratch: &mut Vec<u8>, out: &mut Vec<u8>) {
        match message {
            ServerMessage::Frame(frame) => {
                self.begin(scratch);
                if !self.put_next_frame(&frame.into(), scratch) {
                    encode(message, scratch);
                }
            }
            ServerMessage::Answer { number, answer } => {
                let base = self.commit;
                self.commit.note(*number, answer);
                if self.features.has(Features::SHORT_FORMS) && base.put_next(*number, answer, scratch) {
                    self.held.extend(scratch.drain(..));
                    return if self.held.len() >= HELD_BYTES_MAX {
                        self.flush(out)
                    };
                }
                self.begin(scratch);
                encode(message, scratch);
            }
            _ => {
                self.begin(scratch);
                encode(message, scratch);
            }
        }
        self.finish(scratch, out);
    }

    /// The same for a frame that [`encode_frame`](super::encode_frame) has written.
    #[inline]
    pub fn put_encoded_frame(&mut self, bytes: &[u8], scratch: &mut Vec<u8>, out: &mut Vec<u8>) {
        self.begin(scratch);
        let frame = bytes.strip_prefix(&[FRAME]).and_then(|rest| BorrowedFrame::decode(rest).ok());
        if !frame.is_some_and(|frame| self.put_next_frame(&frame, scratch)) {
            scratch.extend_from_slice(bytes);
        }
        self.finish(scratch, out);
    }

    /// Use it in place of `put` for a frame. It returns `None`, and takes no note of the frame, if that is not to be compressed.
    #[inline]
    pub fn begin_deflated(&mut self, frame: &Frame, out: &mut Vec<u8>) -> Option<DeflatedFrame> {
        let deflated = self.features.has(Features::DEFLATE).then(|| DeflatedFrame::new(frame))??;
        self.frontier.clone_from(&frame.frontier);
        self.flush(out);
        Some(deflated)
    }

    /// Whether [`Self::flush`] would append anything.
    #[inline]
    pub fn holds_answers(&self) -> bool {
        !self.held.is_empty()
    }

    /// Appends the answers that it holds. Call it before `out` is written to the socket, or given a closing frame.
    pub fn flush(&mut self, out: &mut Vec<u8>) {
        if self.holds_answers() {
            put_frame(Opcode::Binary, None, &std::mem::take(&mut self.held), out);
        }
    }

    #[inline]
    fn begin(&self, scratch: &mut Vec<u8>) {
        if self.holds_answers() {
            scratch.extend_from_slice(&self.held);
        }
    }

    /// `scratch` has the held answers, and then a message.
    #[inline]
    fn finish(&mut self, scratch: &mut Vec<u8>, out: &mut Vec<u8>) {
        if scratch.len() <= PIECE_BYTES {
            self.held.clear();
            put_frame(Opcode::Binary, None, scratch, out);
        } else {
            let message = &scratch[self.held.len()..];
            self.flush(out);
            put_pieces(PIECE, message, true, out);
        }
        scratch.clear();
    }

    /// Takes note of a frame. Returns false, and appends nothing, if it has no short form.
    #[inline]
    fn put_next_frame(&mut self, frame: &BorrowedFrame, out: &mut Vec<u8>) -> bool {
        let BorrowedFrame { reset, frontier, left, seal, sections, ended } = frame;
        let steps = self.frontier.iter().zip(frontier.iter());
        let is_next = self.features.has(Features::SHORT_FORMS)
            && reset.is_none()
            && left.is_empty()
            && ended.is_empty()
            && sections.len() <= SECTIONS_MAX.into()
            && sections.iter().all(|(_, is_fresh, _)| !is_fresh)
            && frontier.len() == self.frontier.len()
            && steps.clone().all(|(old, new)| old.0 == new.0 && old.1 <= new.1);
        if is_next {
            out.push(NEXT_FRAME | if seal.is_empty() { 0 } else { SEALED } | sections.len() as u8);
            steps.for_each(|((_, old), (_, new))| put_varint(new.0 - old.0, out));
            if !seal.is_empty() {
                put_varint(seal.len() as u64, out);
                out.extend_from_slice(seal);
            }
            for (index, (subscription, _, ops)) in sections.iter().enumerate() {
                put_varint(subscription.0.into(), out);
                if index + 1 < sections.len() {
                    put_varint(ops.len() as u64, out);
                }
                out.extend_from_slice(ops);
            }
        } else {
            drop(steps);
        }
        self.frontier.clone_from(frontier);
        is_next
    }
}
