//! Makes a mirror from a feed snapshot.
//!
//! A node sends the present and the transactions that led to it. Those are undone, newest first, and
//! then applied again, so that a cold mirror's history is made by the same code as a live one's.
//! A busy zone's past has millions of them, so this is done a batch at a time.

use super::{History, Mirror, NEVER, Version};
use crate::work::time_to_apply;
use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;
use zonedb_format::FeedFilter;
use zonedb_format::feed::{Outline, Part};
use zonedb_format::log::{Batch, Change, Txn};
use zonedb_model::codec::{self, Malformed};
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, FastMap, Frontier, Moment, Position, Rect, RowId, Seq, ShardId, Stamp};

/// Stands for any position before a mirror's history.
const BEFORE: Position = Position(0);

/// The parts so far.
pub struct FeedSnapshot {
    pub parts: u32,
    /// What it will take to apply the past that has come.
    pub work_of_past: Duration,
    /// It has the rows, each put in its place while it was still in the cache, and nothing else yet.
    mirror: Mirror,
    past: Vec<Batch>,
    condemned: FastMap<RowId, Cells>,
}

impl FeedSnapshot {
    pub fn new(shard: ShardId, feed_filter: FeedFilter, area: Rect) -> Self {
        Self {
            parts: 0,
            work_of_past: Duration::ZERO,
            mirror: Mirror::empty(shard, feed_filter, area, BEFORE, Stamp(0)),
            past: Vec::new(),
            condemned: FastMap::default(),
        }
    }

    /// For the shared shard, whose tables are read whole.
    pub fn listing_rows(mut self, lists_rows: bool) -> Self {
        self.mirror.listed = lists_rows.then(Default::default);
        self
    }

    /// Returns the outline if this part was the last.
    pub fn add(&mut self, part: Part) -> Option<Outline> {
        self.parts += 1;
        match part {
            Part::Rows(rows) => {
                self.mirror.rows.reserve(rows.len());
                rows.into_iter().for_each(|row| self.mirror.put(row.id, Some(row.cells)));
            }
            Part::Condemned(rows) => self.condemned.extend(rows.into_iter().map(|row| (row.id, row.cells))),
            Part::Past(batches) => {
                self.work_of_past += batches.iter().map(time_to_apply).sum::<Duration>();
                self.past.extend(batches);
            }
            Part::Lull(lull) => self.mirror.lulls.push(lull),
            Part::End(outline) => return Some(outline),
        }
        None
    }

    pub fn finish(self, outline: Outline) -> Result<Replay, Malformed> {
        let Self { mut mirror, past, condemned, .. } = self;
        let count = past.iter().map(|batch| u64::from(batch.count)).sum();
        let oldest = Position(outline.position.0.checked_sub(count).ok_or(Malformed)?);
        mirror.history = History::new(mirror.area, oldest, outline.stamp_before_past);
        mirror.expected.extend(outline.expected.iter().map(|expected| (*expected, BEFORE..NEVER)));
        outline.row_transfers.into_iter().for_each(|row_transfer| mirror.row_transfers.open(row_transfer));
        outline.transits.into_iter().for_each(|transit| mirror.depart(transit, BEFORE));
        Ok(Replay {
            mirror,
            head: outline.position,
            dependencies: outline.dependencies,
            received: outline.received.into_iter().collect(),
            condemned,
            to_undo: past,
            to_redo: Vec::new(),
            later: VecDeque::new(),
        })
    }
}

/// A whole snapshot, on its way to being a mirror.
pub struct Replay {
    /// Its history begins where it finally will, but it cannot be read yet.
    pub mirror: Mirror,
    /// The last position that it has been sent.
    pub head: Position,
    /// These two are as of the last transaction undone. The mirror gets them once all have been.
    dependencies: Frontier,
    received: FastMap<ShardId, Seq>,
    /// The rows that were condemned and not yet purged then.
    condemned: FastMap<RowId, Cells>,
    /// The past. The next batch is the last of each list.
    to_undo: Vec<Batch>,
    to_redo: Vec<Batch>,
    /// The batches that have come since the snapshot.
    later: VecDeque<Batch>,
}

impl Replay {
    /// How many steps are left.
    pub fn remaining(&self) -> usize {
        2 * self.to_undo.len() + self.to_redo.len() + self.later.len()
    }

    /// Keeps a batch that begins no later than just after the head.
    pub fn add(&mut self, batch: &Batch) {
        self.head = self.head.max(batch.last());
        self.later.push_back(batch.clone());
    }

    /// Undoes or applies one batch, and returns the work of that. The result is `None` once the mirror is complete.
    pub fn step(&mut self, now: Moment) -> Result<Option<Duration>, Malformed> {
        if let Some(batch) = self.to_undo.pop() {
            self.undo_batch(&batch)?;
            let work = time_to_apply(&batch);
            self.to_redo.push(batch);
            return Ok(Some(work));
        }
        let mirror = &mut self.mirror;
        take(&mut self.dependencies)
            .iter()
            .for_each(|(other, dependency)| mirror.dependencies.raise(other, BEFORE, dependency.0));
        self.received.drain().for_each(|(from, seq)| mirror.received.raise(from, BEFORE, seq.0));
        if let Some(batch) = self.to_redo.pop() {
            self.redo_batch(now, &batch)?;
            return Ok(Some(time_to_apply(&batch)));
        }
        let Some(batch) = self.later.pop_front() else { return Ok(None) };
        mirror.take(now, &batch)?;
        Ok(Some(time_to_apply(&batch)))
    }

    fn undo_batch(&mut self, batch: &Batch) -> Result<(), Malformed> {
        for txn in codec::each::<Txn>(&batch.txns).collect::<Result<Vec<_>, _>>()?.into_iter().rev() {
            txn.dependencies
                .iter()
                .for_each(|dependency| self.dependencies.set(dependency.shard, dependency.was));
            self.received.extend(txn.received.map(|receipt| (receipt.from, Seq(receipt.seq.0 - 1))));
            txn.changes.into_iter().rev().for_each(|change| self.mirror.undo(change, &mut self.condemned));
        }
        Ok(())
    }

    fn redo_batch(&mut self, now: Moment, batch: &Batch) -> Result<(), Malformed> {
        let came = super::Arrival::of(batch, now);
        for txn in codec::each::<Txn>(&batch.txns) {
            let mut txn = txn?;
            if Bug::ForgetEventsInNewMirror.is_planted() {
                txn.changes.retain(|change| !matches!(change, Change::Emit(_)));
            }
            self.mirror.apply(came, txn);
        }
        Ok(())
    }
}

impl Mirror {
    fn undo(&mut self, change: Change, condemned: &mut FastMap<RowId, Cells>) {
        match change {
            Change::Insert(row) | Change::Arrive(row) => self.put(row.id, None),
            Change::Delete(row) => self.put(row.id, Some(row.cells)),
            Change::Update { id, old, new } => {
                let Some(row) = self.rows.get(&id) else { return self.pass_over(id, old.view()) };
                self.put(id, Some(row.cells.view().replace(new.view().columns(), old.view())));
            }
            Change::Depart { transit, old } => {
                self.end_transit(&transit);
                self.put(transit.row.id, old);
            }
            Change::Purge(row) => _ = condemned.insert(row.id, row.cells),
            Change::Condemn(id) => self.put(id, condemned.remove(&id)),
            Change::Expect(expected) => self.expected.retain(|(other, _)| *other != expected),
            Change::Complete(expected) => self.expected.push((expected, BEFORE..NEVER)),
            Change::Give(row_transfer) => self.row_transfers.forget(&row_transfer),
            Change::Land(row_transfer) => self.row_transfers.open(row_transfer),
            Change::Release(transit) => self.depart(transit, BEFORE),
            Change::Emit(_) | Change::Tombstone(_) => {}
        }
    }

    fn put(&mut self, id: RowId, cells: Option<Cells>) {
        self.set(id, cells.map(|cells| Version { cells, since: BEFORE }));
    }
}
