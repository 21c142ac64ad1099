//! A frame with a large snapshot, compressed a slice at a time so that it does not hold up a server's other clients.

use super::{DEFLATED_PIECE, SERVER_MESSAGE_LIMIT_BYTES, encode_frame, put_pieces};
use crate::Frame;
use flate2::{Compress, Compression, FlushCompress};
use std::io::Read;
use zonedb_model::codec::Malformed;

/// A smaller snapshot fits in a new connection's first flight of packets.
const SNAPSHOT_BYTES_MIN: usize = 14 << 10;
/// Compressing this many bytes takes a few hundred microseconds.
const SLICE_BYTES: usize = 32 << 10;

/// A compressor has hundreds of kilobytes of tables, so all of a thread's connections share one.
#[derive(Default)]
pub struct Deflater(Option<Compress>);

/// What is left to write of such a frame. [`ServerCodec::begin_deflated`](super::ServerCodec::begin_deflated) makes it.
pub struct DeflatedFrame {
    encoded: Vec<u8>,
    taken: usize,
}

impl DeflatedFrame {
    /// Returns `None` if the frame is not worth compressing.
    #[inline]
    pub(super) fn new(frame: &Frame) -> Option<Self> {
        let snapshots = frame.sections.iter().filter(|section| section.fresh);
        (snapshots.map(|section| section.ops.0.len()).sum::<usize>() >= SNAPSHOT_BYTES_MIN).then(|| {
            let mut encoded = Vec::new();
            encode_frame(frame, &mut encoded);
            Self { encoded, taken: 0 }
        })
    }

    /// Appends the WebSocket frames of the next slice. Returns whether that was the last.
    pub fn write_slice(&mut self, deflater: &mut Deflater, out: &mut Vec<u8>) -> bool {
        let slice = &self.encoded[self.taken..self.encoded.len().min(self.taken + SLICE_BYTES)];
        self.taken += slice.len();
        let is_last = self.taken == self.encoded.len();
        // A flush ends the slice on a whole byte, so the slices together are one stream although none refers to another.
        let flush = if is_last { FlushCompress::Finish } else { FlushCompress::Sync };
        let compressor = deflater.0.get_or_insert_with(|| Compress::new(Compression::fast(), false));
        let mut deflated = Vec::with_capacity(2 * SLICE_BYTES);
        compressor.reset();
        compressor.compress_vec(slice, &mut deflated, flush).expect("any bytes can be compressed");
        assert!(deflated.len() < deflated.capacity(), "compression never doubles a slice");
        put_pieces(DEFLATED_PIECE, &deflated, is_last, out);
        is_last
    }

    pub fn held_bytes(&self) -> usize {
        self.encoded.len()
    }
}

pub(super) fn inflate(deflated: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut reader =
        flate2::bufread::DeflateDecoder::new(deflated).take(SERVER_MESSAGE_LIMIT_BYTES as u64 + 1);
    let mut message = Vec::new();
    match reader.read_to_end(&mut message) {
        Ok(..=SERVER_MESSAGE_LIMIT_BYTES) => Ok(message),
        _ => Err(Malformed),
    }
}
