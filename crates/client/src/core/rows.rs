//! One subscription's result, and the checks on each op that changes it.
//!
//! This is a bot's inner loop. An update that keeps its values' sizes is one look-up and a few bytes written.

use super::{Observer, Violation};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{CellsBuf, CellsRef, FastMap, Frontier, Position, RowId, ShardId};
use zonedb_protocol::{At, Frame, Op, Section, Subscription, SubscriptionId};

/// A section this long touches so many of the rows that it pays to fetch them all.
const WARM_FROM_BYTES_A_ROW: usize = 4;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rows(FastMap<RowId, CellsBuf>);

impl Rows {
    #[inline]
    pub fn get(&self, id: RowId) -> Option<CellsRef<'_>> {
        self.0.get(&id).map(CellsBuf::view)
    }

    /// In no useful order, but the same one in every run.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RowId, CellsRef<'_>)> + Clone {
        self.0.iter().map(|(id, cells)| (*id, cells.view()))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn report_dropped<O: Observer>(
        self,
        of: &Subscription,
        schema: &Arc<Schema>,
        observer: &mut O,
    ) {
        if O::ROWS {
            observer.result(of, schema);
            self.iter().for_each(|(id, cells)| observer.row(of.id, id, Some(cells), None));
        }
    }

    pub(super) fn report_added<O: Observer>(
        &self,
        of: &Subscription,
        schema: &Arc<Schema>,
        observer: &mut O,
    ) {
        if O::ROWS {
            observer.result(of, schema);
            self.iter().for_each(|(id, cells)| observer.row(of.id, id, None, Some(cells)));
        }
    }

    pub(super) fn apply(
        &mut self,
        section: &Section,
        mut order: Order,
        observer: &mut impl Observer,
    ) -> Result<(), Violation> {
        let subscription = section.subscription;
        if section.ops.0.len() >= self.0.len() * WARM_FROM_BYTES_A_ROW {
            self.warm();
        }
        for op in section.ops.iter() {
            let op = op.map_err(|_| Violation::Malformed)?;
            match op {
                Op::Insert { at, id, .. }
                | Op::Update { at, id, .. }
                | Op::Remove { at, id }
                | Op::Event { at, id, .. } => {
                    if section.fresh || !order.admits(at) {
                        return Err(Violation::OutOfOrder { at, row: id });
                    }
                }
                Op::Enter { .. } | Op::Leave { .. } => {}
            }
            self.apply_op(subscription, op, observer)?;
        }
        Ok(())
    }

    /// Among thousands of clients in one process, these rows have left the processor's cache since the last
    /// frame. One pass fetches them side by side, where look-ups would wait for each in turn.
    fn warm(&self) {
        let touch = |(id, cells): (RowId, CellsRef)| id.key().0 ^ cells.bytes().len() as u64;
        std::hint::black_box(self.iter().map(touch).fold(0, |all, one| all ^ one));
    }

    #[inline(always)]
    fn apply_op<O: Observer>(
        &mut self,
        subscription: SubscriptionId,
        op: Op,
        observer: &mut O,
    ) -> Result<(), Violation> {
        match op {
            Op::Update { id, cells, .. } => {
                let row = self.0.get_mut(&id).ok_or(Violation::RowLacked(id))?;
                let old = O::ROWS.then(|| CellsBuf::from(row.view()));
                row.patch(cells);
                observer.op(subscription, op, row.view());
                if let Some(old) = old {
                    observer.row(subscription, id, Some(old.view()), Some(row.view()));
                }
            }
            Op::Insert { id, cells, .. } | Op::Enter { id, cells } => {
                let Entry::Vacant(place) = self.0.entry(id) else { return Err(Violation::RowHeld(id)) };
                place.insert(cells.into());
                observer.op(subscription, op, cells);
                if O::ROWS {
                    observer.row(subscription, id, None, Some(cells));
                }
            }
            Op::Event { id, cells, .. } => {
                observer.op(subscription, op, cells);
                if O::ROWS {
                    observer.event(subscription, id, cells);
                }
            }
            Op::Remove { id, .. } | Op::Leave { id } => {
                let old = self.0.remove(&id).ok_or(Violation::RowLacked(id))?;
                observer.op(subscription, op, old.view());
                if O::ROWS {
                    observer.row(subscription, id, Some(old.view()), None);
                }
            }
        }
        Ok(())
    }
}

/// For each shard that a frame read, the first and last position that a section's next change may have.
#[derive(Clone)]
pub(super) struct Order(SmallVec<[(ShardId, Position, Position); 6]>);

impl Order {
    pub fn new(from: &Frontier, frame: &Frame) -> Self {
        let first = |shard| Position(from.get(shard).unwrap_or_default().0.saturating_add(1));
        let end = frame.frontier.iter().chain(frame.left.iter());
        Self(end.map(|(shard, last)| (shard, first(shard), last)).collect())
    }

    #[inline]
    fn admits(&mut self, at: At) -> bool {
        let Some((_, first, last)) = self.0.iter_mut().find(|span| span.0 == at.shard) else { return false };
        (std::mem::replace(first, at.position)..=*last).contains(&at.position)
    }
}
