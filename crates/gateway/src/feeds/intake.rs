//! Counts the bytes that a feed has brought, so that its mirror can be trimmed by size.
//!
//! A feed has a part of each entry of its log, so a mirror keeps at least the history that the log must.

use std::collections::VecDeque;
use zonedb_model::Position;

/// Batches are counted together, in about this many spans for the limit.
const SPANS: usize = 1024;

#[derive(Default)]
pub struct Intake {
    /// The last position of each span, and the bytes that had come before the span, oldest first.
    spans: VecDeque<(Position, usize)>,
    bytes: usize,
    /// How many of the spans end at or before `crowded_out`.
    crowded_spans: usize,
    /// At least the limit has come after this position.
    pub crowded_out: Position,
}

impl Intake {
    /// Counts a batch of `bytes` that ends at `last`.
    pub fn add(&mut self, last: Position, bytes: usize, limit: usize) {
        match self.spans.back_mut().filter(|(_, before)| self.bytes - *before < limit / SPANS) {
            Some(span) => span.0 = last,
            None => self.spans.push_back((last, self.bytes)),
        }
        self.bytes += bytes;
        while self.crowded_spans < self.spans.len() && self.bytes_from(self.crowded_spans + 1) >= limit {
            self.crowded_out = self.spans[self.crowded_spans].0;
            self.crowded_spans += 1;
        }
    }

    /// The bytes that came after one position and up to another, to within a span.
    pub fn bytes_between(&self, after: Position, upto: Position) -> usize {
        self.bytes_from(self.spans_upto(after)) - self.bytes_from(self.spans_upto(upto))
    }

    /// The mirror has been trimmed up to this position.
    pub fn forget(&mut self, upto: Position) {
        let count = self.spans_upto(upto);
        self.spans.drain(..count);
        self.crowded_spans = self.crowded_spans.saturating_sub(count);
    }

    fn spans_upto(&self, position: Position) -> usize {
        self.spans.partition_point(|(last, _)| *last <= position)
    }

    fn bytes_from(&self, span: usize) -> usize {
        self.spans.get(span).map_or(0, |(_, before)| self.bytes - before)
    }
}
