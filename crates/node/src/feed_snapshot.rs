//! The start of a feed: a shard's rows at one position and the past that led there, given out a part at a time.

use crate::context::NodeContext;
use crate::parcel::{Detail, Digests, OVERHEAD_BYTES, Parcel};
use std::collections::VecDeque;
use std::iter::successors;
use std::ops::Range;
use std::time::Duration;
use zonedb_consensus::{Log, Slot};
use zonedb_format::feed::{Outline, Part, RETENTION_SLACK, Since};
use zonedb_format::log::Lull;
use zonedb_format::record::Payload;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::{Position, Row, codec, prefetch};
use zonedb_shard::{Rows, Shard};

/// The least past that is sent beyond what was asked for, so that the next resumer finds it at the gateway.
const EXTRA_PAST: Duration = Duration::from_secs(2);
/// What looking at a row is counted as, whether or not it passes the feed filter.
const SCANNED_BYTES: usize = OVERHEAD_BYTES / 2;

pub struct FeedSnapshot {
    detail: Detail,
    rows: Rows,
    condemned: Rows,
    /// The entries yet to be sent. It ends just after the feed snapshot's own.
    past: Range<u64>,
    lulls: VecDeque<Lull>,
    /// The shard's latest, which may be within its past.
    last_lull: Option<Lull>,
    outline: Outline,
    parts: u32,
}

impl FeedSnapshot {
    /// `applied` is the last entry in the shard's committed state, and `start` the first of the past to be sent.
    pub fn take(shard: &Shard, log: &Log, applied: u64, start: u64, detail: Detail) -> Self {
        let past = start.min(applied + 1)..applied + 1;
        let (mut outline, rows, condemned) = shard.feed_snapshot(detail.feed_filter);
        outline.stamp_before_past = log.base_at(past.start - 1).expect("the past is within the log").stamp;
        // A reader may come back with this stamp, and it is then compared with a log's.
        outline.stamp = log.base_at(applied).expect("what is applied is within the log").stamp;
        let lulls = lulls_before(shard, log, past.clone()).unwrap_or_default();
        Self { detail, rows, condemned, lulls, last_lull: shard.lull(), past, outline, parts: 0 }
    }

    pub fn has_lull_at(&self, position: Position) -> bool {
        self.lulls.iter().any(|lull| lull.covers(position))
    }

    /// Has it tell of the empty transactions that lead up to its past, unless its own lulls reach as far back.
    pub fn begin_after(&mut self, lulls: Vec<Lull>) {
        if !self.has_lull_at(lulls[0].after) {
            self.lulls = lulls.into();
        }
    }

    /// In bytes, like all work on feeds.
    pub fn work_to_take(&self) -> usize {
        (self.rows.ready() + self.condemned.ready() + 100) * OVERHEAD_BYTES
    }

    pub fn next_entry(&self) -> u64 {
        self.past.start
    }

    /// Returns the part's number, the part, and the work that it took.
    pub fn next_part(&mut self, log: &Log, limit: usize) -> (u32, Part, usize) {
        let mut work = 0;
        let part = if !self.rows.is_empty() {
            Part::Rows(next_rows(&mut self.rows, limit, &mut work))
        } else if !self.condemned.is_empty() && !self.past.is_empty() {
            Part::Condemned(next_rows(&mut self.condemned, limit, &mut work))
        } else if let Some(lull) = self.lulls.pop_front() {
            Part::Lull(lull)
        } else {
            self.next_past(log, limit, &mut work)
                .unwrap_or_else(|| Part::End(std::mem::take(&mut self.outline)))
        };
        self.parts += 1;
        (self.parts - 1, part, work)
    }

    fn next_past(&mut self, log: &Log, limit: usize, work: &mut usize) -> Option<Part> {
        let (mut batches, mut parcel, mut digests) = (Vec::new(), Parcel::default(), Digests::default());
        while (*work < limit || batches.is_empty() && parcel.is_empty())
            && let Some(index) = self.past.next()
        {
            let slot = log.slot(index).expect("a log is not trimmed under a feed");
            *work += parcel.add(slot, self.detail, &mut digests);
            digests.clear();
            if parcel.is_full(self.detail) {
                batches.extend(parcel.take(self.last_lull));
            }
        }
        batches.extend(parcel.take(self.last_lull));
        (!batches.is_empty()).then_some(Part::Past(batches))
    }
}

/// The lulls that lead up to the entries of `past`, as far as they are before them.
fn lulls_before(shard: &Shard, log: &Log, past: Range<u64>) -> Option<VecDeque<Lull>> {
    let last = log.base_at(past.start - 1)?.position;
    let lull = noted_lull(log, past).or(shard.lull()).filter(|lull| lull.covers(last))?;
    let lulls = Vec::from_iter(successors(Some(Lull { last, ..lull }), |lull| shard.lull_before(*lull)));
    (lulls.last()?.after < last).then(|| lulls.into_iter().rev().collect())
}

/// The first lull that the first batch of these entries has noted.
pub fn noted_lull(log: &Log, mut entries: Range<u64>) -> Option<Lull> {
    let notes = entries.find_map(|index| match log.slot(index)?.payload() {
        Payload::Batch(batch) => Some(batch.system_state),
        _ => None,
    });
    codec::each(notes?).find_map(|note| if let Ok(SystemChange::Lull(lull)) = note { lull } else { None })
}

/// There may be none, if none of those that it has looked at passes the feed filter.
fn next_rows(rows: &mut Rows, limit: usize, work: &mut usize) -> Vec<Row> {
    let looked_at = rows.copy_more();
    let next = || {
        let row = if *work < limit && rows.ready() > 0 { rows.next()? } else { return None };
        prefetch(row.cells.view().bytes());
        *work += row.cells.view().bytes().len() + OVERHEAD_BYTES;
        Some(row)
    };
    let rows = std::iter::from_fn(next).collect();
    *work += looked_at * SCANNED_BYTES;
    rows
}

/// What was asked for and about as much again, but only within the retention. An entry from `retained` on is within it
/// however old it is.
pub fn start_of_past(node: &NodeContext, log: &Log, since: Since, retained: u64) -> u64 {
    let asked = log.first_not(|slot| match since {
        Since::Position(position) => slot.position <= position,
        Since::Stamp(stamp) => slot.stamp <= stamp,
    });
    let age = log.slot(asked).map_or(Duration::ZERO, |slot| node.now - slot.at);
    let reach = (age + age.max(EXTRA_PAST)).min(node.map().world.retention + RETENTION_SLACK);
    // A restart makes all the entries of a log equally old, so the extra is also bounded by their positions and stamps.
    let [had, last] = [asked - 1, log.end().index].map(|index| log.base_at(index).expect("it is in the log"));
    let is_needless = |slot: &Slot| {
        had.position.0.saturating_sub(slot.position.0) > last.position.0 - had.position.0
            && Duration::from_micros(had.stamp.0.saturating_sub(slot.stamp.0)) > EXTRA_PAST
    };
    log.first_not(|slot| node.now - slot.at > reach || is_needless(slot)).min(asked.max(retained))
}
