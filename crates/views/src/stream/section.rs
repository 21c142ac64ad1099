//! Writes one subscription's part of a frame.

use crate::mirror::{Event, Kind};
use crate::plan::Selection;
use smallvec::SmallVec;
use zonedb_model::{Cells, ColumnSet, Position, RowId};
use zonedb_protocol::Op;

pub struct Section<'a, 'o> {
    /// Changes are found shard by shard, and wait here to be put in order.
    changes: SmallVec<[(&'a Event, Effect, ColumnSet); 32]>,
    out: &'o mut Vec<u8>,
    limit_bytes: usize,
}

#[derive(Clone, Copy)]
enum Effect {
    Insert,
    Update,
    Remove,
}

impl<'a, 'o> Section<'a, 'o> {
    pub fn new(out: &'o mut Vec<u8>, limit_bytes: usize) -> Self {
        out.clear();
        Self::resume(out, limit_bytes)
    }

    /// Appends to a section whose changes have been written.
    pub fn resume(out: &'o mut Vec<u8>, limit_bytes: usize) -> Self {
        Self { changes: SmallVec::new(), out, limit_bytes }
    }

    /// Notes a change, given whether the row matched before it and after it.
    #[inline]
    pub fn change(&mut self, columns: ColumnSet, event: &'a Event, was: bool, is: bool) {
        match (was, is) {
            (false, true) => self.changes.push((event, Effect::Insert, columns)),
            (true, false) => self.changes.push((event, Effect::Remove, columns)),
            (true, true) if !(columns & event.changed).is_empty() => {
                self.changes.push((event, Effect::Update, columns & event.changed));
            }
            _ => {}
        }
    }

    /// Writes the changes. The order of their stamps keeps each shard's order and each row's.
    pub fn end_changes(&mut self) {
        self.end_changes_with(|_, _| {});
    }

    /// Like `end_changes`, and tells `note` each change's position and where it begins in the output.
    #[inline]
    pub fn end_changes_with(&mut self, mut note: impl FnMut(Position, usize)) {
        self.changes.sort_by_key(|(event, _, _)| event.stamp);
        for &(event, effect, columns) in &self.changes {
            note(event.at.position, self.out.len());
            if let (Effect::Update, Some(update), true) = (effect, &event.update, columns == event.changed) {
                update.write(self.out);
                continue;
            }
            let (at, id) = (event.at, event.id);
            let cells = || event.new.as_ref().expect("a row that matches exists").view();
            let op = match effect {
                Effect::Insert if event.kind == Kind::Emit => Op::Event { at, id, cells: cells() },
                Effect::Insert => Op::Insert { at, id, cells: cells() },
                Effect::Update => Op::Update { at, id, cells: cells() },
                Effect::Remove => Op::Remove { at, id },
            };
            if self.out.len() <= self.limit_bytes {
                op.pack(columns, self.out);
            }
        }
    }

    pub fn enter(&mut self, selection: &Selection, id: RowId, cells: &Cells) {
        if self.out.len() <= self.limit_bytes {
            Op::Enter { id, cells: cells.view() }.pack(selection.columns(id), self.out);
        }
    }

    pub fn leave(&mut self, id: RowId) {
        Op::Leave { id }.pack(ColumnSet::NONE, self.out);
    }
}
