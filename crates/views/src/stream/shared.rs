//! Encodes a change once for a whole crowd that watches the same fixed area.
//!
//! Clients of one lane usually go from the same frontier to the same frontier, and get the very same bytes. But
//! clients that fall behind no longer do, and encoding for each of them would put the gateway further behind for
//! good. So a plan that a crowd watches in one zone also gets a log of its encoded changes, of which any frame is a slice.

use super::area::Lens;
use super::cut::Cut;
use super::section::Section;
use crate::plan::Plan;
use std::time::Duration;
use zonedb_model::{FastMap, Grid, Moment, Position, ShardId, rare};

const LOGS_MAX: usize = 16;
/// A log that has grown to this size loses its older half.
const LOG_BYTES_MAX: usize = 4 << 20;
/// A log that nobody has read for this long is dropped.
const LOG_LASTS: Duration = Duration::from_secs(2);

/// The logs, by the plan's fingerprint and the zone.
#[derive(Default)]
pub struct SharedLogs {
    logs: FastMap<(u64, ShardId), Log>,
    now: Moment,
}

/// The changes that match a plan, after `first` and up to and including `last`.
struct Log {
    first: Position,
    last: Position,
    ops: Vec<u8>,
    /// Each change's position, and where it begins in `ops`.
    index: Vec<(Position, usize)>,
    used: Moment,
}

impl Log {
    /// How many of its changes are at or before `position`.
    fn count_to(&self, position: Position) -> usize {
        self.index.partition_point(|(at, _)| *at <= position)
    }

    fn offset_after(&self, position: Position) -> usize {
        self.index.get(self.count_to(position)).map_or(self.ops.len(), |(_, offset)| *offset)
    }

    fn drop_older_half(&mut self) {
        self.first = self.index[self.index.len() / 2].0;
        let (count, bytes) = (self.count_to(self.first), self.offset_after(self.first));
        self.ops.drain(..bytes);
        self.index.drain(..count);
        self.index.iter_mut().for_each(|(_, offset)| *offset -= bytes);
    }
}

/// The one shard of a cut and its position, if it has no other.
fn only_shard(cut: &Cut) -> Option<(ShardId, Position)> {
    cut.frontier.iter().next().filter(|_| cut.frontier.len() == 1)
}

impl SharedLogs {
    /// Drops the logs that are no longer read.
    pub fn tidy(&mut self, now: Moment) {
        self.now = now;
        self.logs.retain(|_, log| now - log.used < LOG_LASTS);
    }

    /// Several clients have just shared a frame of this plan up to `end`, so it is worth a log from there on.
    pub fn note_crowd(&mut self, plan: &Plan, end: &Cut) {
        let Some((shard, last)) = only_shard(end).filter(|_| self.logs.len() < LOGS_MAX) else { return };
        let log = || Log { first: last, last, ops: Vec::new(), index: Vec::new(), used: self.now };
        self.logs.entry((plan.fingerprint, shard)).or_insert_with(log);
    }

    /// Passes over up to `limit` of a plan's changes after `after`, for a stream that reads only this shard.
    /// Returns the position of the next one, or else the position reached and how many more may be passed.
    pub fn skip(
        &self,
        plan: &Plan,
        shard: ShardId,
        after: Position,
        limit: usize,
    ) -> Result<Position, (Position, usize)> {
        let log =
            self.logs.get(&(plan.fingerprint, shard)).filter(|log| (log.first..=log.last).contains(&after));
        let log = log.ok_or((after, limit))?;
        let later = &log.index[log.count_to(after)..];
        later.get(limit).map(|(position, _)| *position).ok_or_else(|| (log.last, limit - later.len()))
    }

    /// A plan's changes between two cuts, if it has a log that reaches back to `start`.
    pub fn read<'a>(&mut self, plan: &Plan, start: &Cut<'a>, end: &Cut<'a>, grid: &Grid) -> Option<&[u8]> {
        let ((shard, after), (_, upto)) = only_shard(start).zip(only_shard(end))?;
        let key = (plan.fingerprint, shard);
        let log = self.logs.get_mut(&key)?;
        if log.ops.len() > LOG_BYTES_MAX {
            log.drop_older_half();
        }
        if !(log.first..=log.last).contains(&after) {
            return None;
        }
        if log.last < upto {
            let (from, limit) = (end.back_to(&[(shard, log.last)].into_iter().collect()), 2 * LOG_BYTES_MAX);
            let mut section = Section::resume(&mut log.ops, limit);
            write_changes(plan, &from, end, grid, &mut section);
            section.end_changes_with(|position, offset| log.index.push((position, offset)));
            drop(section);
            log.last = upto;
            if log.ops.len() > limit {
                self.logs.remove(&key);
                return None;
            }
        }
        rare!("gateway: a frame is a slice of a crowd's log");
        let log = self.logs.get_mut(&key)?;
        log.used = self.now;
        Some(&log.ops[log.offset_after(after)..log.offset_after(upto)])
    }
}

/// Notes the changes between two cuts that match a plan with no aim.
pub fn write_changes<'a>(
    plan: &Plan,
    start: &Cut<'a>,
    end: &Cut<'a>,
    grid: &Grid,
    section: &mut Section<'a, '_>,
) {
    for lens in plan.selections.iter().filter_map(|selection| Lens::new(selection, &[], None, grid)) {
        lens.changes(start, end, section);
    }
}
