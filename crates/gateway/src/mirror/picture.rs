//! Makes a mirror from a node's picture of a shard.
//!
//! A node sends the present and the transactions that led to it. Those are undone, newest first, and
//! then applied again, so that a cold mirror's history is made by the same code as a live one's.

use super::{History, Mirror, Version};
use zonedb_model::codec::Malformed;
use zonedb_model::feed::{Outline, Part};
use zonedb_model::log::Change;
use zonedb_model::planted::Bug;
use zonedb_model::sifting::{Step, steps};
use zonedb_model::{Cells, FastMap, Moment, Position, Rect, RowId, Seq, ShardId, Sieve, Stamp};

/// Stands for any position before a mirror's history.
const BEFORE: Position = Position(0);

/// The parts so far.
pub struct Picture {
    pub parts: u32,
    /// It has the rows, each put in its place while it was still in the cache, and nothing else yet.
    mirror: Mirror,
    past: Vec<Step>,
}

impl Picture {
    pub fn new(shard: ShardId, sieve: Sieve, area: Rect) -> Self {
        Self { parts: 0, mirror: Mirror::empty(shard, sieve, area, BEFORE, Stamp(0)), past: Vec::new() }
    }

    /// For the shared shard, whose tables are read whole.
    pub fn listing_rows(mut self, lists_rows: bool) -> Self {
        self.mirror.listed = lists_rows.then(Default::default);
        self
    }

    /// Returns the outline if this part was the last.
    pub fn add(&mut self, part: Part) -> Result<Option<Outline>, Malformed> {
        self.parts += 1;
        match part {
            Part::Rows(rows) => {
                self.mirror.rows.reserve(rows.len());
                rows.into_iter().for_each(|row| self.put(row.id, Some(row.cells)));
            }
            Part::Past(batches) => {
                for step in batches.iter().flat_map(|batch| steps(&batch.txns)) {
                    self.past.push(step?);
                }
            }
            Part::End(outline) => return Ok(Some(outline)),
        }
        Ok(None)
    }

    pub fn develop(mut self, now: Moment, mut outline: Outline) -> Mirror {
        let past = std::mem::take(&mut self.past);
        let mut received: FastMap<ShardId, Seq> = outline.received.drain(..).collect();
        for step in past.iter().rev() {
            let Step::Txn(txn) = step else { continue };
            txn.needs.iter().for_each(|need| outline.needs.set(need.shard, need.was));
            received.extend(txn.received.map(|receipt| (receipt.from, Seq(receipt.seq.0 - 1))));
            txn.changes.iter().rev().for_each(|change| self.undo(change, &mut outline));
        }

        let (mut mirror, oldest) =
            (self.mirror, Position(outline.position.0 - past.iter().map(Step::count).sum::<u64>()));
        mirror.history = History::new(mirror.area, oldest, outline.stamp_before_past);
        mirror.departed.extend(outline.transits.into_iter().map(|transit| (transit, BEFORE)));
        outline.needs.iter().for_each(|(other, position)| mirror.needs.raise(other, BEFORE, position.0));
        received.into_iter().for_each(|(from, seq)| mirror.received.raise(from, BEFORE, seq.0));
        for step in past {
            match step {
                Step::Txn(mut txn) => {
                    if Bug::ForgetEventsInNewMirror.is_planted() {
                        txn.changes.retain(|change| !matches!(change, Change::Emit(_)));
                    }
                    mirror.apply(now, txn)
                }
                Step::Blanks(count) => mirror.history.end_blanks(count.into(), now),
            }
        }
        mirror
    }

    fn undo(&mut self, change: &Change, outline: &mut Outline) {
        match change {
            Change::Insert(row) | Change::Arrive(row) => self.put(row.id, None),
            Change::Delete(row) => self.put(row.id, Some(row.cells.clone())),
            Change::Update { id, old, new } => {
                let Some(row) = self.mirror.rows.get(id) else {
                    return self.mirror.pass_over(*id, old.view());
                };
                self.put(*id, Some(row.cells.view().replace(new.view().columns(), old.view())));
            }
            Change::Depart { transit, old } => {
                let index = outline.transits.iter().rposition(|other| other == transit);
                outline.transits.swap_remove(index.expect("a departed row is in transit"));
                self.put(transit.row.id, old.clone());
            }
            Change::Release(transit) => outline.transits.push(transit.clone()),
            Change::Emit(_) => {}
        }
    }

    fn put(&mut self, id: RowId, cells: Option<Cells>) {
        self.mirror.set(id, cells.map(|cells| Version { cells, since: BEFORE }));
    }
}
