//! The order in which long frames are compressed, or written as JSON.
//!
//! Nothing can pass a frame that has begun, so its client hears only its slices. Few frames are therefore begun at once,
//! and the others wait in line, where their clients still get heartbeats. Frames of different sizes have different lines,
//! so that a small snapshot does not wait for a huge one.

use std::collections::VecDeque;
use zonedb_gateway::ConnectionId;

/// How many frames of one line take turns before another is begun.
const BEGUN_MAX: usize = 2;
/// Each line has frames of up to four times the size of the last one's, and the first has those below this size.
const FIRST_LINE_BYTES: usize = 64 << 10;
const LINES: usize = 6;

/// A connection, and the memory that its long frames take.
type Entry = (ConnectionId, usize);

/// The connections whose long frames wait for this thread, and not for their sockets. It has each at most once.
#[derive(Default)]
pub struct Transcoding {
    turns: VecDeque<Entry>,
    lines: [Line; LINES],
    bytes: usize,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Entry>,
    /// How many frames of its size are taking turns.
    begun: usize,
}

fn line_of(bytes: usize) -> usize {
    (bytes / FIRST_LINE_BYTES).checked_ilog(4).map_or(0, |log| 1 + log as usize).min(LINES - 1)
}

impl Transcoding {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty() && self.waiting().next().is_none()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a frame of this size may be begun without waiting in line.
    pub fn has_room(&self, bytes: usize) -> bool {
        let line = &self.lines[line_of(bytes)];
        line.waiting.is_empty() && line.begun < BEGUN_MAX
    }

    pub fn add(&mut self, id: ConnectionId, bytes: usize, is_begun: bool) {
        let line = &mut self.lines[line_of(bytes)];
        line.begun += usize::from(is_begun);
        if is_begun { &mut self.turns } else { &mut line.waiting }.push_back((id, bytes));
        self.bytes += bytes;
    }

    /// The connections whose frames have not been begun.
    pub fn waiting(&self) -> impl Iterator<Item = ConnectionId> {
        self.lines.iter().flat_map(|line| &line.waiting).map(|(id, _)| *id)
    }

    /// Takes out those that get a slice now: any whose frame may be begun, and one other.
    pub fn take_turn(&mut self, mut give_slice: impl FnMut(ConnectionId)) {
        let mut give = |(id, bytes): Entry| {
            self.bytes -= bytes;
            give_slice(id);
        };
        for Line { waiting, begun } in &mut self.lines {
            waiting.drain(..waiting.len().min(BEGUN_MAX.saturating_sub(*begun))).for_each(&mut give);
        }
        if let Some(entry @ (_, bytes)) = self.turns.pop_front() {
            self.lines[line_of(bytes)].begun -= 1;
            give(entry);
        }
    }
}
