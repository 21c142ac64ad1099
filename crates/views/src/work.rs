//! Estimates the time that work takes, by counting it.
//!
//! A core has no clock, and a count is the same on every machine and in the simulator. The prices below come from
//! profiles of loaded gateways, and need only be right to within a small factor: they decide where long work is cut
//! into slices, and how identities rank against each other.

use crate::Broken;
use std::cell::Cell;
use std::time::Duration;
use zonedb_format::feed::{FeedEvent, Part};
use zonedb_format::log::Batch;
use zonedb_model::ShardId;
use zonedb_model::usage::Cost;

/// A kind of work. Its value is the price of one, in nanoseconds.
#[derive(Clone, Copy)]
pub enum Step {
    /// Testing whether a point is in an area.
    Point = 2,
    /// Looking at one change, one block of a history's index, or one dependency between two shards.
    Change = 25,
    /// Looking up one row, shard or anchor, and encoding it.
    Lookup = 125,
    /// Taking a client's message, and routing it and its answer.
    Message = 3_000,
    /// Making a frame's fixed parts, and writing it to a socket.
    Frame = 6_000,
    /// Asking a node where a row is, or for a mirror of a few rows.
    Search = 10_000,
    /// Accepting a connection.
    Opening = 100_000,
}

impl Step {
    /// The time that `count` of these take.
    #[inline]
    pub fn times(self, count: usize) -> Duration {
        Duration::from_nanos(self as u64 * count as u64)
    }

    /// How many of these fit in `span`, and at least one.
    pub fn within(self, span: Duration) -> usize {
        (span.as_nanos() as usize / self as usize).max(1)
    }
}

/// A counter of work, which code that only reads the mirrors can add to.
#[derive(Default)]
pub struct Work {
    nanos: Cell<u64>,
    bytes: Cell<u64>,
    broken: Cell<Option<Broken>>,
}

impl Work {
    /// Counts `count` steps of one kind.
    #[inline]
    pub fn add(&self, step: Step, count: usize) {
        self.nanos.set(self.nanos.get() + step as u64 * count as u64);
    }

    /// Counts bytes that are sent or received.
    #[inline]
    pub fn add_bytes(&self, bytes: usize) {
        self.bytes.set(self.bytes.get() + bytes as u64);
    }

    /// Notes that the stream which is being served has broken an invariant. The first such note is kept.
    #[cold]
    pub fn note_broken(&self, broken: Broken) {
        self.broken.set(self.broken.get().or(Some(broken)));
    }

    /// Passes on a value that an invariant promises, and notes its absence.
    #[inline(always)]
    pub(crate) fn expect<T>(&self, value: Option<T>, broken: Broken) -> Option<T> {
        if value.is_none() {
            self.note_broken(broken);
        }
        value
    }

    #[inline]
    pub(crate) fn take_broken(&self) -> Option<Broken> {
        self.broken.take()
    }

    /// The estimated time of all that has been counted since the last `take`.
    #[inline]
    pub fn spent(&self) -> Duration {
        Duration::from_nanos(self.nanos.get())
    }

    /// Returns all that has been counted, and starts again from zero.
    #[inline]
    pub fn take(&self) -> Cost {
        Cost { time: Duration::from_nanos(self.nanos.take()), bytes: self.bytes.take() }
    }
}

/// What it takes to apply a batch to a mirror, or to undo it. Blanks have next to no bytes, and take next to no time.
pub fn time_to_apply(batch: &Batch) -> Duration {
    let changes = (batch.count as usize).clamp(batch.txns.len() / 64, batch.txns.len());
    Step::Lookup.times(2 * changes)
}

/// What taking a live batch into a mirror costs, from its arrival until its changes are freed. Most of that is waiting for
/// memory, which `time_to_apply` leaves out.
pub fn cost_of_batch(batch: &Batch) -> Cost {
    Cost { time: Step::Message.times(1) + 4 * time_to_apply(batch), bytes: batch.txns.len() as u64 }
}

/// About what so many small changes cost in such batches.
pub fn time_to_mirror(changes: usize) -> Duration {
    4 * Step::Lookup.times(2 * changes)
}

/// The zone whose mirror a feed's event is for, and what taking it costs.
pub fn cost_of_feed(event: &FeedEvent) -> Option<(ShardId, Cost)> {
    let of_batch = |batch: &Batch| (batch.count as usize, batch.txns.len());
    let (feed, (rows, bytes)) = match event {
        FeedEvent::Batch { feed, batch, .. } => return Some((feed.shard, cost_of_batch(batch))),
        FeedEvent::Part { feed, part: Part::Rows(rows) | Part::Condemned(rows), .. } => {
            (feed, (rows.len(), 0))
        }
        FeedEvent::Part { feed, part: Part::Past(batches), .. } => {
            (feed, batches.iter().map(of_batch).fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1)))
        }
        _ => return None,
    };
    Some((feed.shard, Cost { time: Step::Lookup.times(2 * rows), bytes: bytes as u64 }))
}
