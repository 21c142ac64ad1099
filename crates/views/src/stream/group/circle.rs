//! Reads the rows within a radius of a member's anchor, and those in a fixed area.

use super::super::area::Region;
use super::super::binding::Binding;
use super::super::scan::{fits_in_turn, read_step};
use super::super::section::{Bindings, Exceptions};
use super::pass::{CLOSING, Pass};
use super::window::Hits;
use crate::plan::Selection;
use crate::ring::{Ring, bits};
use crate::work::Step;

impl Pass<'_, '_> {
    #[inline(always)]
    pub(super) fn read_circle(&mut self, selection: &Selection, radius: i32) -> Option<()> {
        let ((sight, has_changed), last) =
            (self.window.sight(selection), self.sheet.steps.last().map(|it| it.to));
        if !has_changed && last.is_none() {
            return Some(());
        }
        let edge = |centre| Ring { centre, inner: radius.into(), outer: radius.into() };
        let (mut ring, mut exceptions) = (edge(self.centre), Exceptions::default());
        for step in &self.sheet.steps {
            ring = ring.joined(edge(step.to));
            self.window.holds(step.to, radius).then_some(())?;
        }
        if has_changed {
            self.window.sift(selection, sight, &ring.sieve(), self.first, &mut self.sheet.hits);
            for block in 0..self.sheet.hits.len() {
                let hits = self.sheet.hits[block];
                if hits.near & !hits.inside == 0 && !exceptions.may_be_anywhere {
                    self.sheet.copy_all(block, hits.near);
                } else {
                    self.judge_block(block, hits, selection, radius, &mut exceptions)?;
                }
            }
        }
        let Some(last) = last else { return Some(()) };
        let regions = [self.centre, last].map(|centre| Region::around(centre, radius, None, self.grid));
        self.close_step(selection, regions, &mut exceptions)
    }

    #[inline(never)]
    fn judge_block(
        &mut self,
        block: usize,
        hits: Hits,
        selection: &Selection,
        radius: i32,
        exceptions: &mut Exceptions,
    ) -> Option<()> {
        let grid = self.grid;
        let around = |centre| Binding::from(Region::around(centre, radius, None, grid));
        let base = &around(self.centre);
        for bit in bits(hits.near) {
            let index = 64 * block + bit;
            if hits.inside >> bit & 1 == 1 && !exceptions.may_be_anywhere {
                self.sheet.copy(index);
                continue;
            }
            let (time, steps) = (self.window.entries[index].time(), &self.sheet.steps);
            let by = |count: usize| count.checked_sub(1).map(|last| around(steps[last].to));
            let (before, after) = (
                by(steps.partition_point(|it| it.time < time)),
                by(steps.partition_point(|it| it.time <= time)),
            );
            let bindings = Bindings {
                base,
                before: before.as_ref().unwrap_or(base),
                after: after.as_ref().unwrap_or(base),
            };
            let change = self.window.change(index, selection, self.cut);
            self.judge(index, selection, change.as_slice(), bindings, exceptions)?;
        }
        Some(())
    }

    #[inline(never)]
    pub(super) fn read_fixed(&mut self, selection: &Selection, region: &Region) -> Option<()> {
        let (sight, true) = self.window.sight(selection) else { return Some(()) };
        self.window.sift(selection, sight, &region.edge().sieve(), self.first, &mut self.sheet.hits);
        let (base, exceptions) = (&Binding::from(*region), &mut Exceptions::default());
        for block in 0..self.sheet.hits.len() {
            let Hits { near, moves, .. } = self.sheet.hits[block];
            for (index, is_move) in bits(near).map(|bit| (64 * block + bit, moves >> bit & 1 == 1)) {
                match region.side_of_short_move(region, self.window.entries[index].mark).filter(|_| is_move) {
                    Some(true) => self.sheet.copy(index),
                    Some(false) => self.cut.work.add(Step::Point, 4),
                    None => {
                        let change = self.window.change(index, selection, self.cut);
                        let bindings = Bindings { base, before: base, after: base };
                        self.judge(index, selection, change.as_slice(), bindings, exceptions)?
                    }
                }
            }
        }
        debug_assert!(exceptions.len() == 0, "only a change of binding makes exceptions");
        Some(())
    }

    /// Lists the rows that enter and leave as a selection turns from one circle to another, by a search.
    #[inline(never)]
    pub(super) fn close_step(
        &mut self,
        selection: &Selection,
        regions: [Region; 2],
        exceptions: &mut Exceptions,
    ) -> Option<()> {
        let (cut, grid) = (self.cut, self.grid);
        fits_in_turn(selection, regions, cut, grid, self.budget).then_some(())?;
        self.write(CLOSING, selection, exceptions, |section| read_step(regions, cut, grid, section))
    }
}
