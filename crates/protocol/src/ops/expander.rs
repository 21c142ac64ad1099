//! Turns short updates back into full ones, for a reader that keeps no results.

use super::handles::Cursors;
use super::short::{HandleMap, Name};
use super::{At, Op, Ops, WireOp};
use crate::{Frame, SubscriptionId};
use std::collections::BTreeMap;
use zonedb_model::codec::Malformed;
use zonedb_model::{ColumnId, ColumnSet, FastMap, Frontier, Location, RowId};

/// Follows all the frames that one client gets, in order, across its connections.
#[derive(Default)]
pub struct Expander {
    results: BTreeMap<SubscriptionId, Known>,
    frontier: Frontier,
}

#[derive(Default)]
struct Known {
    names: HandleMap<(RowId, Name)>,
    points: FastMap<RowId, Location>,
}

impl Expander {
    /// A section that cannot be expanded stays as it is, so [`Ops::iter`] will find it malformed.
    pub fn expand(&mut self, frame: &mut Frame) {
        for section in &mut frame.sections {
            if section.fresh {
                self.results.remove(&section.subscription);
            } else if let Ok(ops) =
                self.results.entry(section.subscription).or_default().expand(&section.ops, &self.frontier)
            {
                section.ops = ops;
            }
        }
        frame.ended.iter().for_each(|id| _ = self.results.remove(id));
        self.frontier.clone_from(&frame.frontier);
    }
}

impl Known {
    fn expand(&mut self, ops: &Ops, start: &Frontier) -> Result<Ops, Malformed> {
        let (mut cursors, mut out) = (Cursors::after(start), Vec::with_capacity(4 * ops.0.len()));
        for op in ops.as_sent() {
            let patch;
            let op = match op? {
                WireOp::Full(op, name) => {
                    self.names.extend(name.map(|name| (name.handle, (op.id(), name))));
                    op
                }
                WireOp::Short(update) => {
                    let &(id, Name { shard, unit, .. }) = self.names.get(&update.handle).ok_or(Malformed)?;
                    let advance = |step| {
                        let from = *self.points.get(&id)?;
                        Some(Location { point: unit.advance(from.point, step)?, ..from })
                    };
                    patch = update.patch(update.step.map(|step| advance(step).ok_or(Malformed)).transpose()?);
                    let at = At { shard, position: update.position(*cursors.of(shard)) };
                    Op::Update { at, id, cells: patch.view() }
                }
            };
            if let Some(at) = op.at() {
                *cursors.of(at.shard) = at.position;
            }
            self.note_point(op);
            op.pack(ColumnSet::ALL, &mut out);
        }
        Ok(Ops(out.into()))
    }

    /// A row takes no step before an update has given its point in full, so other ops need not be followed.
    fn note_point(&mut self, op: Op) {
        match op {
            Op::Update { id, cells, .. } if let Some(point) = cells.location() => {
                _ = self.points.insert(id, point)
            }
            Op::Update { cells, .. } if !cells.columns().contains(ColumnId::PLACE) => {}
            Op::Update { id, .. } | Op::Remove { id, .. } | Op::Leave { id } => _ = self.points.remove(&id),
            Op::Insert { .. } | Op::Enter { .. } | Op::Event { .. } => {}
        }
    }
}
