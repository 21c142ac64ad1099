//! Counts the bytes that a feed has brought, so that its mirror can be trimmed by size.
//!
//! A feed has a part of each entry of its log, so a mirror keeps at least the history that the log must.

use std::collections::VecDeque;
use zonedb_model::Position;

/// Batches are counted together, in about this many spans.
const SPANS: usize = 1024;

#[derive(Default)]
pub struct Intake {
    /// The last position and the size of each span after `crowded_out`, oldest first.
    spans: VecDeque<(Position, usize)>,
    bytes: usize,
    /// At least the limit has come after this position.
    pub crowded_out: Position,
}

impl Intake {
    /// Counts a batch of `bytes` that ends at `last`.
    pub fn add(&mut self, last: Position, bytes: usize, limit: usize) {
        match self.spans.back_mut().filter(|(_, size)| *size < limit / SPANS) {
            Some(span) => *span = (last, span.1 + bytes),
            None => self.spans.push_back((last, bytes)),
        }
        self.bytes += bytes;
        while let Some((last, size)) = self.spans.pop_front_if(|(_, size)| self.bytes - *size >= limit) {
            (self.crowded_out, self.bytes) = (last, self.bytes - size);
        }
    }
}
