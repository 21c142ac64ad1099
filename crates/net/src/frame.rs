//! Messages as bytes on a connection.
//!
//! A frame is its payload's length and CRC-32, four little-endian bytes each, and then the payload:
//! any number of `postcard` messages. An empty frame says only that the sender is listening.
//! A [`Mark`] is a header alone, with a length that no frame has.

use std::sync::LazyLock;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::edge::EdgeMessage;
use zonedb_model::EdgeId;
use zonedb_model::codec::{self, Malformed};

/// A larger message is dropped by its sender. A node's log cannot store an entry this large either, so a link
/// carries whatever a log holds. Any lower limit would leave an entry that can never be replicated.
pub const MESSAGE_BYTES_MAX: usize = 2 << 30;
/// A frame takes no more messages once it is this long, so that its reader can begin.
const FRAME_BYTES_FULL: usize = 64 << 10;
const PAYLOAD_BYTES_MAX: usize = MESSAGE_BYTES_MAX + FRAME_BYTES_FULL;
/// An edge's windows keep its packets far below this.
const EDGE_PAYLOAD_BYTES_MAX: usize = crate::QUEUE_BYTES_MAX;
const HEADER_BYTES: usize = 8;
/// A buffer that has grown beyond this is given back once it is empty.
const SPARE_BYTES_MAX: usize = 1 << 20;

const PROBE: u32 = 0xFFFF_0001;
/// In place of the checksum it has a number of microseconds.
const ECHO: u32 = 0xFFFF_0002;
/// A header with one of these lengths has no payload. It times the link's round trip.
pub const MARK_LENGTHS: [u32; 2] = [PROBE, ECHO];

/// What the ends of a link say to time its round trip.
pub(crate) enum Mark {
    Probe,
    /// The answer to the last probe, which was read this long before.
    Echo {
        held: Duration,
    },
}

/// Frames on their way to a socket.
#[derive(Default)]
pub(crate) struct Outbox {
    bytes: Vec<u8>,
    written: usize,
    /// Where the frame that is still taking messages begins.
    open: Option<usize>,
}

impl Outbox {
    /// Adds the frames of an outbox from which nothing has been written.
    pub fn append(&mut self, mut other: Self) {
        self.seal();
        self.bytes.extend_from_slice(other.unwritten());
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.written
    }

    /// Adds what `encode` appends. Returns false, and adds nothing, if that is too large.
    pub fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
        let frame = *self.open.get_or_insert_with(|| {
            self.bytes.extend([0; HEADER_BYTES]);
            self.bytes.len() - HEADER_BYTES
        });
        let start = self.bytes.len();
        encode(&mut self.bytes);
        let fits = self.bytes.len() - start <= MESSAGE_BYTES_MAX;
        if !fits {
            self.bytes.truncate(start);
        }
        if self.bytes.len() - frame >= FRAME_BYTES_FULL {
            self.seal();
        }
        fits
    }

    pub fn mark(&mut self, mark: Mark) {
        self.seal();
        let header = match mark {
            Mark::Probe => [PROBE, 0],
            Mark::Echo { held } => [ECHO, held.as_micros().try_into().unwrap_or(u32::MAX)],
        };
        self.bytes.extend(header.into_iter().flat_map(u32::to_le_bytes));
    }

    pub fn unwritten(&mut self) -> &[u8] {
        self.seal();
        &self.bytes[self.written..]
    }

    /// The socket has taken this much of what `unwritten` just gave.
    pub fn advance(&mut self, count: usize) {
        self.written += count;
        // Moving no more than was written keeps the cost linear.
        if self.written >= self.len() {
            discard(&mut self.bytes, std::mem::take(&mut self.written));
        }
    }

    fn seal(&mut self) {
        let Some(frame) = self.open.take() else { return };
        let (header, payload) = self.bytes[frame..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    }
}

/// Holds only a frame that has partly come. Whole ones are decoded where they were read.
#[derive(Default)]
pub struct Inbox {
    partial: Vec<u8>,
    /// Edges face the internet, so what only other servers may say is not even decoded.
    pub is_from_edge: bool,
    /// The marks that have come. The link empties it after each `take`.
    pub(crate) marks: Vec<Mark>,
}

impl Inbox {
    /// After an error the connection is of no more use.
    pub fn take(&mut self, bytes: &[u8], deliver: impl FnMut(Message)) -> Result<(), Malformed> {
        if self.partial.is_empty() {
            let used = decode_frames(bytes, self.is_from_edge, &mut self.marks, deliver)?;
            self.partial.extend_from_slice(&bytes[used..]);
        } else {
            self.partial.extend_from_slice(bytes);
            let used = decode_frames(&self.partial, self.is_from_edge, &mut self.marks, deliver)?;
            discard(&mut self.partial, used);
        }
        Ok(())
    }

    pub fn is_mid_frame(&self) -> bool {
        !self.partial.is_empty()
    }

    /// Whether the frame that has partly come is already longer than an ordinary one.
    pub fn is_mid_large_frame(&self) -> bool {
        self.partial.len() > 2 * FRAME_BYTES_FULL
    }
}

/// Returns the length of the whole frames at the front of `bytes`.
fn decode_frames(
    bytes: &[u8],
    is_from_edge: bool,
    marks: &mut Vec<Mark>,
    mut deliver: impl FnMut(Message),
) -> Result<usize, Malformed> {
    let mut rest = bytes;
    while let Some((header, body)) = rest.split_first_chunk::<HEADER_BYTES>() {
        let header = u64::from_le_bytes(*header);
        let (length, checksum) = (header as u32 as usize, (header >> 32) as u32);
        if let kind @ (PROBE | ECHO) = header as u32 {
            let held = Duration::from_micros(checksum.into());
            marks.push(if kind == PROBE { Mark::Probe } else { Mark::Echo { held } });
            rest = body;
            continue;
        }
        if length > if is_from_edge { EDGE_PAYLOAD_BYTES_MAX } else { PAYLOAD_BYTES_MAX } {
            return Err(Malformed);
        }
        let Some((mut payload, after)) = body.split_at_checked(length) else { break };
        if crc32fast::hash(payload) != checksum {
            return Err(Malformed);
        }
        while !payload.is_empty() {
            deliver(if is_from_edge { take_from_edge(&mut payload) } else { codec::take(&mut payload) }?);
        }
        rest = after;
    }
    Ok(bytes.len() - rest.len())
}

/// Reads a message that an edge may send, and refuses any other by its first byte, which names its variant.
fn take_from_edge(bytes: &mut &[u8]) -> Result<Message, Malformed> {
    static EDGE_TAG: LazyLock<u8> =
        LazyLock::new(|| codec::encode(&Message::Edge(EdgeMessage::Discover(EdgeId(0))))[0]);
    if bytes.first() == Some(&EDGE_TAG) { codec::take(bytes) } else { Err(Malformed) }
}

fn discard(buffer: &mut Vec<u8>, count: usize) {
    buffer.drain(..count);
    if count > 0 && buffer.len() < SPARE_BYTES_MAX {
        buffer.shrink_to(SPARE_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    fn messages() -> impl Strategy<Value = Vec<Message>> {
        let size = prop_oneof![9 => 0..300usize, 1 => 0..3 * FRAME_BYTES_FULL];
        vec((size, any::<u8>()).prop_map(|(size, byte)| Message::Replication(vec![byte; size].into())), 1..12)
    }

    /// The socket takes `step` bytes after each message, and the rest at the end.
    fn written(messages: &[Message], step: usize) -> Vec<u8> {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        for message in messages {
            assert!(outbox.push(|out| codec::append(message, out)));
            if step > 0 {
                let count = step.min(outbox.len());
                wire.extend_from_slice(&outbox.unwritten()[..count]);
                outbox.advance(count);
            }
        }
        wire.extend_from_slice(outbox.unwritten());
        wire
    }

    proptest! {
        #[test]
        fn any_cutting_of_the_stream_gives_the_same_messages(
            sent in messages(), write in 0..400usize, read in 1..5000usize,
        ) {
            let (mut inbox, mut got) = (Inbox::default(), Vec::new());
            for piece in written(&sent, write).chunks(read) {
                inbox.take(piece, |message| got.push(message)).unwrap();
            }
            prop_assert!(got == sent && !inbox.is_mid_frame());
        }

        #[test]
        fn a_damaged_stream_gives_only_what_came_before_the_damage(
            sent in messages(), write in 0..400usize, at: prop::sample::Index, flip in 1..=255u8,
        ) {
            let (mut wire, mut got) = (written(&sent, write), Vec::new());
            *at.get_mut(&mut wire) ^= flip;
            let _ = Inbox::default().take(&wire, |message| got.push(message));
            prop_assert!(got.len() < sent.len() && sent.starts_with(&got));
        }
    }

    #[test]
    fn from_an_edge_only_its_own_messages_are_decoded_and_only_in_small_frames() {
        let from_edge = |wire: &[u8]| Inbox { is_from_edge: true, ..Inbox::default() }.take(wire, |_| {});
        assert_eq!(from_edge(&written(&[Message::Edge(EdgeMessage::Discover(EdgeId(7)))], 0)), Ok(()));
        assert_eq!(from_edge(&written(&[Message::Ping(None)], 0)), Err(Malformed));
        assert_eq!(from_edge(&(1u64 << 30).to_le_bytes()), Err(Malformed));
    }

    #[test]
    fn what_is_too_large_is_neither_sent_nor_waited_for() {
        let mut outbox = Outbox::default();
        assert!(!outbox.push(|out| *out = vec![0; out.len() + MESSAGE_BYTES_MAX + 1]));
        assert_eq!(outbox.len(), HEADER_BYTES);
        assert_eq!(Inbox::default().take(&[0xff; HEADER_BYTES], |_| {}), Err(Malformed));
    }
}
