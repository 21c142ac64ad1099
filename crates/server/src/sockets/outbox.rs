//! What a client has been told and its socket has not taken.
//!
//! An outbox borrows its buffer from a pool until it is written, so an idle connection holds none, and the few
//! that are in use stay in the processor's cache.
//!
//! A long frame that must be compressed, or written as JSON, is kept packed. A write transcodes at most one slice of it.
//! The outbox counts as blocked until the last has gone.

use super::Transport;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use zonedb_protocol::binary::{DeflatedFrame, Deflater};
use zonedb_protocol::json;
use zonedb_protocol::websocket::{Header, Opcode};

/// As many as the frames that may wait for their writes.
const POOL_BUFFERS_MAX: usize = 1600;
pub const POOLED_BYTES_MAX: usize = 32 << 10;

#[derive(Default)]
pub struct Pool(Vec<Vec<u8>>, Deflater);

#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    written: usize,
    /// If the socket is blocked: the length of `bytes` when it first was.
    blocked_at: Option<usize>,
    /// What must be written before `bytes`.
    long_frames: Option<Box<LongFrames>>,
}

#[derive(Default)]
struct LongFrames {
    queue: VecDeque<Queued>,
    /// The socket has taken all that has been transcoded, so no event will announce the next write.
    needs_turn: bool,
}

struct Queued {
    /// What comes before the rest of the frame, and how much of that has been written.
    before: (Vec<u8>, usize),
    /// `None` once its last slice is in `before`.
    frame: Option<LongFrame>,
    is_begun: bool,
}

pub enum LongFrame {
    /// With the opcode of its next WebSocket fragment.
    Json(json::LongFrame, Opcode),
    Deflated(DeflatedFrame),
}

impl LongFrame {
    /// Appends the next slice, framed for the WebSocket. Returns whether that was the last.
    fn write_slice(&mut self, deflater: &mut Deflater, out: &mut Vec<u8>) -> bool {
        let (frame, opcode) = match self {
            Self::Json(frame, opcode) => (frame, std::mem::replace(opcode, Opcode::Continuation)),
            Self::Deflated(frame) => return frame.write_slice(deflater, out),
        };
        let mut text = Vec::new();
        let last = frame.write_slice(&mut text);
        Header { opcode, last, mask: None, length: text.len() }.put(out);
        out.append(&mut text);
        last
    }

    fn held_bytes(&self) -> usize {
        match self {
            Self::Json(frame, _) => frame.held_bytes(),
            Self::Deflated(frame) => frame.held_bytes(),
        }
    }
}

impl LongFrames {
    /// Writes one more slice if it is given the deflater. Returns whether all has been written.
    fn write(
        &mut self,
        transport: &mut Transport,
        mut deflater: Option<&mut Deflater>,
        count: &mut usize,
    ) -> io::Result<bool> {
        self.needs_turn = false;
        while let Some(Queued { before: (bytes, written), frame, is_begun }) = self.queue.front_mut() {
            write_all(transport, bytes, written, count)?;
            let Some(rest) = frame else {
                self.queue.pop_front();
                continue;
            };
            let Some(deflater) = deflater.take() else {
                self.needs_turn = true;
                return Ok(false);
            };
            (*bytes, *written, *is_begun) = (Vec::new(), 0, true);
            let last = rest.write_slice(deflater, bytes);
            frame.take_if(|_| last);
        }
        Ok(true)
    }
}

impl Outbox {
    #[inline]
    pub fn buffer(&mut self, pool: &mut Pool) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes = pool.0.pop().unwrap_or_default();
        }
        &mut self.bytes
    }

    /// Announces a `write`.
    pub fn prefetch(&self) {
        zonedb_model::prefetch(&self.bytes[self.written..]);
    }

    /// Adds a frame that is transcoded as the socket takes it.
    pub fn push_long_frame(&mut self, frame: LongFrame) {
        let before = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.written));
        self.blocked_at = self.blocked_at.map(|_| 0);
        let queued = Queued { before, frame: Some(frame), is_begun: false };
        self.long_frames.get_or_insert_default().queue.push_back(queued);
    }

    /// Whether it must be written again although its socket has not blocked.
    pub fn needs_turn(&self) -> bool {
        self.long_frames.as_ref().is_some_and(|frames| frames.needs_turn)
    }

    /// If it has a long frame: the memory that those take, and whether the first has been begun.
    #[inline]
    pub fn long_frames(&self) -> Option<(usize, bool)> {
        let queue = &self.long_frames.as_ref()?.queue;
        let first = queue.iter().find(|it| it.frame.is_some())?;
        Some((queue.iter().flat_map(|it| &it.frame).map(LongFrame::held_bytes).sum(), first.is_begun))
    }

    /// Where a message can go ahead of a long frame that has not been begun.
    pub fn before_long_frame(&mut self) -> Option<&mut Vec<u8>> {
        let first = self.long_frames.as_mut()?.queue.front_mut()?;
        (!first.is_begun).then_some(&mut first.before.0)
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked_at.is_some()
    }

    /// The last bytes added are a frame, which was on its way before its gateway knew that the socket had blocked.
    /// The client's credit bounds those, so they do not count as piled up.
    pub fn excuse(&mut self, bytes: usize) {
        self.blocked_at.iter_mut().for_each(|length| *length += bytes);
    }

    /// The answers that were added since it blocked.
    pub fn piled_bytes(&self) -> usize {
        self.blocked_at.map_or(0, |length| self.bytes.len() - length)
    }

    pub fn held_bytes(&self) -> usize {
        let queued = self.long_frames.iter().flat_map(|frames| &frames.queue);
        let held = |it: &Queued| it.before.0.capacity() + it.frame.as_ref().map_or(0, LongFrame::held_bytes);
        self.bytes.capacity() + queued.map(held).sum::<usize>()
    }

    /// Writes until all is gone, the socket blocks or a slice needs a turn. Returns how many bytes it took.
    pub fn write(&mut self, transport: &mut Transport, pool: &mut Pool, has_turn: bool) -> io::Result<usize> {
        let mut count = 0;
        match self.write_some(transport, has_turn.then_some(&mut pool.1), &mut count) {
            Ok(true) => self.release(pool),
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            Ok(false) | Err(_) => _ = self.blocked_at.get_or_insert(self.bytes.len()),
        }
        Ok(count)
    }

    /// Returns whether all has been written.
    fn write_some(
        &mut self,
        transport: &mut Transport,
        deflater: Option<&mut Deflater>,
        count: &mut usize,
    ) -> io::Result<bool> {
        if let Some(frames) = &mut self.long_frames
            && !frames.write(transport, deflater, count)?
        {
            return Ok(false);
        }
        write_all(transport, &self.bytes, &mut self.written, count).map(|()| true)
    }

    fn release(&mut self, pool: &mut Pool) {
        let mut bytes = std::mem::take(self).bytes;
        if (1..=POOLED_BYTES_MAX).contains(&bytes.capacity()) && pool.0.len() < POOL_BUFFERS_MAX {
            bytes.clear();
            pool.0.push(bytes);
        }
    }
}

/// Writes what follows the first `written` of `bytes`, and adds what the socket takes to both counts.
#[inline]
fn write_all(
    transport: &mut Transport,
    bytes: &[u8],
    written: &mut usize,
    count: &mut usize,
) -> io::Result<()> {
    while *written < bytes.len() {
        match transport.write(&bytes[*written..])? {
            0 => return Err(ErrorKind::WriteZero.into()),
            taken => (*written, *count) = (*written + taken, *count + taken),
        }
    }
    transport.flush()
}
