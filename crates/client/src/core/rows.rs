//! One subscription's result, and the checks on each op that changes it.
//!
//! This is a bot's inner loop. A short update is one look-up in a small map, and a few bytes written.

use super::{Observer, Violation};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use zonedb_model::schema::Schema;
use zonedb_model::{CellsBuf, CellsRef, FastMap, Frontier, Position, RowId, ShardId};
use zonedb_protocol::{
    At, Frame, HandleMap, Name, Op, Section, ShortUpdate, Subscription, SubscriptionId, WireOp,
};

/// A section this long touches so many of the rows that it pays to fetch them all.
const WARM_FROM_BYTES_A_ROW: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct Rows {
    held: Vec<Held>,
    /// These two give indexes into `held`.
    by_id: FastMap<RowId, u32>,
    by_handle: HandleMap<u32>,
}

#[derive(Clone, Debug)]
struct Held {
    id: RowId,
    /// It is set exactly if `by_handle` leads here.
    name: Option<Name>,
    cells: CellsBuf,
}

impl PartialEq for Rows {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.iter().all(|(id, cells)| other.get(id) == Some(cells))
    }
}

impl Rows {
    #[inline]
    pub fn get(&self, id: RowId) -> Option<CellsRef<'_>> {
        self.by_id.get(&id).map(|index| self.held[*index as usize].cells.view())
    }

    /// In no useful order, but the same one in every run.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RowId, CellsRef<'_>)> + Clone {
        self.held.iter().map(|row| (row.id, row.cells.view()))
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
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
        if section.ops.0.len() >= self.len() * WARM_FROM_BYTES_A_ROW {
            self.warm();
        }
        let mut rest = &section.ops.0[..];
        while !rest.is_empty() {
            match WireOp::take(&mut rest).map_err(|_| Violation::Malformed)? {
                WireOp::Short(update) => self.apply_short(subscription, update, &mut order, observer)?,
                WireOp::Full(op, name) => {
                    if let Some(at) = op.at().filter(|at| section.fresh || !order.admits(*at)) {
                        return Err(Violation::OutOfOrder { at, row: op.id() });
                    }
                    self.apply_op(subscription, op, observer)?;
                    name.inspect(|name| self.set_name(op.id(), *name));
                }
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn apply_short<O: Observer>(
        &mut self,
        subscription: SubscriptionId,
        update: ShortUpdate,
        order: &mut Order,
        observer: &mut O,
    ) -> Result<(), Violation> {
        let index = *self.by_handle.get(&update.handle).ok_or(Violation::UnknownHandle)?;
        let Held { id, name, cells: row } = &mut self.held[index as usize];
        let (id, Name { shard, unit, .. }) = (*id, name.expect("a handle leads to a named row"));
        let at = order.place(shard, &update).map_err(|at| Violation::OutOfOrder { at, row: id })?;
        let old = O::ROWS.then(|| CellsBuf::from(row.view()));
        let mut take_step =
            |step| row.move_point(|from| unit.advance(from, step)).ok_or(Violation::Malformed);
        let point = update.step.map(&mut take_step).transpose()?;
        if let Some(cells) = update.cells {
            row.patch(cells);
        }
        if O::OPS {
            observer.op(subscription, Op::Update { at, id, cells: update.patch(point).view() }, row.view());
        }
        if let Some(old) = old {
            observer.row(subscription, id, Some(old.view()), Some(row.view()));
        }
        Ok(())
    }

    /// Gives a held row a handle, which any other row loses.
    fn set_name(&mut self, id: RowId, name: Name) {
        let index = self.by_id[&id];
        if let Some(earlier) = self.held[index as usize].name.replace(name) {
            self.by_handle.remove(&earlier.handle);
        }
        if let Some(other) = self.by_handle.insert(name.handle, index) {
            self.held[other as usize].name = None;
        }
    }

    fn remove(&mut self, id: RowId) -> Option<CellsBuf> {
        let index = self.by_id.remove(&id)?;
        let removed = self.held.swap_remove(index as usize);
        removed.name.inspect(|name| _ = self.by_handle.remove(&name.handle));
        if let Some(moved) = self.held.get(index as usize) {
            self.by_id.insert(moved.id, index);
            self.by_handle.extend(moved.name.map(|name| (name.handle, index)));
        }
        Some(removed.cells)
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
                let index = *self.by_id.get(&id).ok_or(Violation::RowLacked(id))?;
                let row = &mut self.held[index as usize].cells;
                let old = O::ROWS.then(|| CellsBuf::from(row.view()));
                row.patch(cells);
                observer.op(subscription, op, row.view());
                if let Some(old) = old {
                    observer.row(subscription, id, Some(old.view()), Some(row.view()));
                }
            }
            Op::Insert { id, cells, .. } | Op::Enter { id, cells } => {
                let Entry::Vacant(place) = self.by_id.entry(id) else { return Err(Violation::RowHeld(id)) };
                place.insert(self.held.len() as u32);
                self.held.push(Held { id, name: None, cells: cells.into() });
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
                let old = self.remove(id).ok_or(Violation::RowLacked(id))?;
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
        let mut spans: SmallVec<_> = end.map(|(shard, last)| (shard, first(shard), last)).collect();
        spans.sort_unstable();
        Self(spans)
    }

    /// The transaction of a short update, which is the error too if the frame does not reach it.
    #[inline(always)]
    fn place(&mut self, shard: ShardId, update: &ShortUpdate) -> Result<At, At> {
        let index = self.index_of(shard).ok_or(At { shard, position: Position(0) })?;
        let (_, first, last) = &mut self.0[index];
        *first = update.position(*first);
        let at = At { shard, position: *first };
        if first <= last { Ok(at) } else { Err(at) }
    }

    #[inline(always)]
    fn index_of(&self, shard: ShardId) -> Option<usize> {
        self.0.binary_search_by_key(&shard, |span| span.0).ok()
    }

    #[inline]
    fn admits(&mut self, at: At) -> bool {
        let Some(index) = self.index_of(at.shard) else { return false };
        let (_, first, last) = &mut self.0[index];
        (std::mem::replace(first, at.position)..=*last).contains(&at.position)
    }
}
