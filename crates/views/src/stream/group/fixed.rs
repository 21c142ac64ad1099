//! Reads the rows in a fixed area. A crowd watches the same one, so a member takes the ops of one that began no later.

use super::super::area::Region;
use super::super::binding::Binding;
use super::pass::{Item, Pass};
use super::window::{Hits, Sight};
use crate::plan::Selection;
use crate::ring::bits;
use crate::work::Step;

/// The last reading of a fixed area.
#[derive(Default)]
pub struct Reading {
    /// The hash of the projection, and the area.
    of: Option<(u64, Region)>,
    /// The first entry that it has read.
    first: usize,
    items: Vec<Item>,
    /// How many of the sheet's bytes those have.
    bytes: usize,
}

impl Reading {
    pub fn clear(&mut self) {
        self.of = None;
    }
}

impl Pass<'_, '_> {
    #[inline(never)]
    pub(super) fn read_fixed(&mut self, selection: &Selection, region: &Region) -> Option<()> {
        let (sight, true) = self.window.sight(selection) else { return Some(()) };
        let (of, sheet) = (Some((selection.hash, *region)), &mut *self.sheet);
        if sheet.fixed.of == of && sheet.fixed.first <= self.first {
            let (mut items, mut bytes) = (&sheet.fixed.items[..], sheet.fixed.bytes);
            if sheet.fixed.first < self.first {
                let earlier;
                (earlier, items) =
                    items.split_at(items.partition_point(|it| (it.entry as usize) < self.first));
                bytes -= earlier.iter().map(|item| sheet.ops_of(item).len()).sum::<usize>();
                self.cut.work.add(Step::Point, earlier.len());
            }
            sheet.items.extend_from_slice(items);
            self.room = self.room.saturating_sub(bytes);
            return Some(());
        }
        let (items, bytes) = (sheet.items.len(), sheet.ops.bytes.len());
        self.judge_area((selection, sight), region, &Binding::from(*region))?;
        let sheet = &mut *self.sheet;
        (sheet.fixed.of, sheet.fixed.first, sheet.fixed.bytes) =
            (of, self.first, sheet.ops.bytes.len() - bytes);
        sheet.items[items..].clone_into(&mut sheet.fixed.items);
        Some(())
    }

    /// Lists the ops of an area whose binding stays as it is.
    #[inline(never)]
    pub(super) fn judge_area(
        &mut self,
        (selection, sight): (&Selection, Sight),
        region: &Region,
        binding: &Binding,
    ) -> Option<()> {
        self.window.sift(
            selection,
            sight,
            &region.edge().sieve(),
            self.first..usize::MAX,
            &mut self.sheet.hits,
        );
        for block in self.first / 64..self.sheet.hits.len() {
            let Hits { near, moves, inside } = self.sheet.hits[block];
            // A hidden move well inside the area means nothing.
            for (index, is_move) in
                bits(near & (moves | !inside)).map(|bit| (64 * block + bit, moves >> bit & 1 == 1))
            {
                match region.side_of_short_move(region, self.window.entries[index].mark).filter(|_| is_move) {
                    Some(true) => self.sheet.copy(index),
                    Some(false) => self.cut.work.add(Step::Point, 4),
                    None => {
                        let change = self.window.change(index, selection, self.cut);
                        self.judge_bound(index, selection, change, binding)?
                    }
                }
            }
        }
        Some(())
    }
}
