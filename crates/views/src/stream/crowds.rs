//! Encodes a change once for a whole crowd that watches the same fixed area.
//!
//! Clients of one lane usually go from the same frontier to the same frontier, and get the very same bytes. But
//! clients that fall behind no longer do, and encoding for each of them would put the gateway further behind for
//! good. So a plan that a crowd watches in one zone also gets a log of its encoded changes, of which any frame is a slice.
//! Both are only caches of what walks have written.

use super::reader::Reader;
use super::section::Output;
use crate::plan::Plan;
use bytes::Bytes;
use std::time::Duration;
use zonedb_model::{FastMap, Frontier, Moment, Position, ShardId, Stamp, rare};

const LOGS_MAX: usize = 16;
/// A log that has grown to this size loses its older half.
const LOG_BYTES_MAX: usize = 4 << 20;
/// A log that nobody has read for this long is dropped.
const LOG_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Crowds {
    /// By the plan's hash: the last changes that were written, with their start, their end and their number.
    sections: FastMap<u64, (Frontier, Frontier, Bytes, usize)>,
    /// By the plan's hash and the zone.
    logs: FastMap<(u64, ShardId), Log>,
    now: Moment,
}

/// The changes that match a plan, up to and including the position `last`.
struct Log {
    /// It has all those with later timestamps.
    since: Stamp,
    last: Position,
    ops: Vec<u8>,
    /// Each transaction's timestamp, and where it begins in `ops`.
    index: Vec<(Stamp, usize)>,
    used: Moment,
}

impl Log {
    /// How many of its transactions are stamped no later than `stamp`, and where the next begins.
    fn find(&self, stamp: Stamp) -> (usize, usize) {
        let count = self.index.partition_point(|(at, _)| *at <= stamp);
        (count, self.index.get(count).map_or(self.ops.len(), |(_, offset)| *offset))
    }

    fn drop_older_half(&mut self) {
        self.since = self.index[self.index.len() / 2].0;
        let (count, bytes) = self.find(self.since);
        self.ops.drain(..bytes);
        self.index.drain(..count);
        self.index.iter_mut().for_each(|(_, offset)| *offset -= bytes);
    }
}

/// The one shard that a frame reads, if it has no other, with the positions of its start and its end.
fn only_shard(reader: &Reader) -> Option<(ShardId, Position, Position)> {
    let (shard, end) = reader.end.frontier.last().filter(|_| reader.end.frontier.len() == 1)?;
    Some((shard, reader.start.get(shard)?, end))
}

impl Crowds {
    /// Drops the sections, and the logs that are no longer read.
    pub fn tidy(&mut self, now: Moment) {
        self.now = now;
        self.sections.clear();
        self.logs.retain(|_, log| now - log.used < LOG_LASTS);
    }

    /// The changes of a frame that another client has just had too. The plan is then worth a log from there on.
    pub fn same_section(&mut self, plan: &Plan, reader: &Reader) -> Option<(Bytes, usize)> {
        let section = self.sections.get(&plan.hash);
        let (.., ops, changes) =
            section.filter(|(start, end, ..)| start == reader.start && *end == reader.end.frontier)?;
        if let Some((shard, _, last)) = only_shard(reader).filter(|_| self.logs.len() < LOGS_MAX) {
            let since = reader.end.at(shard).0.history.stamp_at(last);
            let log = || Log { since, last, ops: Vec::new(), index: Vec::new(), used: self.now };
            self.logs.entry((plan.hash, shard)).or_insert_with(log);
        }
        Some((ops.clone(), *changes))
    }

    pub fn note_section(&mut self, plan: &Plan, reader: &Reader, ops: &Bytes, changes: usize) {
        let section = (reader.start.clone(), reader.end.frontier.clone(), ops.clone(), changes);
        self.sections.insert(plan.hash, section);
    }

    /// Copies the frame's first changes from the plan's log, if that reaches back to its start. Returns how far they go.
    pub fn copy_log(&mut self, plan: &Plan, reader: &Reader, out: &mut Output) -> Option<Position> {
        let (shard, start, end) = only_shard(reader)?;
        let (log, history) = (self.logs.get_mut(&(plan.hash, shard))?, &reader.end.at(shard).0.history);
        if history.stamp_at(start) < log.since || start > log.last {
            return None;
        }
        rare!("gateway: a frame is a slice of a crowd's log");
        let upto = end.min(log.last);
        let [(skipped, from), (count, to)] =
            [start, upto].map(|position| log.find(history.stamp_at(position)));
        out.bytes.extend_from_slice(&log.ops[from..to]);
        (out.changes, log.used) = (count - skipped, self.now);
        Some(upto)
    }

    /// Appends to the plan's log the runs that a walk has written after the position `logged`.
    pub fn extend_log(&mut self, plan: &Plan, reader: &Reader, logged: Position, out: &Output) {
        let Some((shard, _, end)) = only_shard(reader) else { return };
        let Some(log) = self.logs.get_mut(&(plan.hash, shard)).filter(|log| log.last == logged) else {
            return;
        };
        let first = out.runs.first().map_or(out.bytes.len(), |(_, offset)| *offset);
        log.index.extend(out.runs.iter().map(|(time, offset)| (time.stamp, log.ops.len() + offset - first)));
        log.ops.extend_from_slice(&out.bytes[first..]);
        log.last = end;
        while log.ops.len() > LOG_BYTES_MAX {
            log.drop_older_half();
        }
    }
}
