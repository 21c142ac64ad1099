//! Makes a mirror from a node's picture of a shard.
//!
//! A node sends the present and the transactions that led to it. Those are undone, newest first, and
//! then applied again, so that a cold mirror's history is made by the same code as a live one's.

use super::{Mirror, Version};
use zonedb_model::codec::Malformed;
use zonedb_model::feed::{Outline, Part};
use zonedb_model::log::{Batch, Change, Txn};
use zonedb_model::{Cells, FastMap, Moment, Position, Rect, RowId, Seq, ShardId, Sieve};

/// The parts so far.
#[derive(Default)]
pub struct Picture {
    pub parts: u32,
    rows: FastMap<RowId, Cells>,
    past: Vec<Txn>,
}

impl Picture {
    /// Returns the outline if this part was the last.
    pub fn add(&mut self, part: Part) -> Result<Option<Outline>, Malformed> {
        self.parts += 1;
        match part {
            Part::Rows(rows) => self.rows.extend(rows.into_iter().map(|row| (row.id, row.cells))),
            Part::Past(batches) => {
                for txn in batches.iter().flat_map(Batch::txns) {
                    self.past.push(txn?);
                }
            }
            Part::End(outline) => return Ok(Some(outline)),
        }
        Ok(None)
    }

    pub fn develop(
        self,
        now: Moment,
        shard: ShardId,
        sieve: Sieve,
        area: Rect,
        mut outline: Outline,
    ) -> Mirror {
        let Self { mut rows, past, .. } = self;
        let mut received: FastMap<ShardId, Seq> = outline.received.drain(..).collect();
        for txn in past.iter().rev() {
            txn.needs.iter().for_each(|need| outline.needs.set(need.shard, need.was));
            received.extend(txn.received.map(|receipt| (receipt.from, Seq(receipt.seq.0 - 1))));
            txn.changes.iter().rev().for_each(|change| undo(change, &mut rows, &mut outline));
        }

        let (oldest, before) = (Position(outline.position.0 - past.len() as u64), Position(0));
        let mut mirror = Mirror::empty(shard, sieve, area, oldest, outline.stamp_before_past);
        mirror.rows.reserve(rows.len());
        for (id, cells) in rows {
            mirror.set(id, Some(Version { cells, since: before }));
        }
        mirror.departed.extend(outline.transits.into_iter().map(|transit| (transit, before)));
        outline.needs.iter().for_each(|(other, position)| mirror.needs.raise(other, before, position.0));
        received.into_iter().for_each(|(from, seq)| mirror.received.raise(from, before, seq.0));
        past.into_iter().for_each(|txn| mirror.apply(now, txn));
        mirror
    }
}

fn undo(change: &Change, rows: &mut FastMap<RowId, Cells>, outline: &mut Outline) {
    match change {
        Change::Insert(row) | Change::Arrive(row) => _ = rows.remove(&row.id),
        Change::Delete(row) => _ = rows.insert(row.id, row.cells.clone()),
        Change::Update { id, old, new } => {
            let cells = rows.get_mut(id).expect("an updated row exists");
            *cells = cells.view().replace(new.view().columns(), old.view());
        }
        Change::Depart { transit, old } => {
            let index = outline.transits.iter().rposition(|other| other == transit);
            outline.transits.swap_remove(index.expect("a departed row is in transit"));
            rows.extend(old.clone().map(|cells| (transit.row.id, cells)));
        }
        Change::Release(transit) => outline.transits.push(transit.clone()),
    }
}
