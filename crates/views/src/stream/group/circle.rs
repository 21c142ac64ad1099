//! Reads the rows within a radius of a member's anchor.

use super::super::area::{Region, search};
use super::super::binding::Binding;
use super::super::nearest::Edge;
use super::super::scan::{fits_in_turn, read_step};
use super::super::section::{Bindings, Exceptions};
use super::pass::{CLOSING, Pass, Step};
use super::window::{Hits, Sight};
use crate::plan::Selection;
use crate::ring::{Ring, bits};
use smallvec::SmallVec;
use zonedb_model::{ColumnSet, Point, prefetch};
use zonedb_protocol::Op;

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
            let sieve = ring.sieve();
            self.window.sift(selection, sight, &sieve, self.first..usize::MAX, &mut self.sheet.hits);
            for &Step { entry, .. } in &self.sheet.steps {
                if self.window.lone(entry / 64) >> (entry % 64) & 1 == 0 {
                    self.window.add_silent(
                        sight,
                        &sieve,
                        self.window.transaction(entry),
                        &mut self.sheet.hits,
                    );
                }
            }
            for block in self.first / 64..self.sheet.hits.len() {
                let hits = self.sheet.hits[block];
                if hits.near & !hits.inside == 0 && !exceptions.may_be_anywhere {
                    self.sheet.copy_all(block, hits.near & hits.moves);
                } else {
                    self.judge_block(block, hits, ((selection, sight), radius), &mut exceptions)?;
                }
            }
        }
        let Some(last) = last else { return Some(()) };
        let regions = [self.centre, last].map(|centre| Region::around(centre, radius, None, self.grid));
        match exceptions.len() {
            0 => self.close_plain_step(selection, regions),
            _ => self.close_step(selection, regions, &mut exceptions),
        }
    }

    /// Like `close_step`, for two circles of one radius and a client that holds just the rows in the first.
    #[inline(never)]
    fn close_plain_step(&mut self, selection: &Selection, regions @ [old, new]: [Region; 2]) -> Option<()> {
        let (cut, start) = (self.cut, self.sheet.ops.bytes.len());
        fits_in_turn(selection, regions, cut, self.grid, self.budget).then_some(())?;
        let ([from, to], mut entering) = (regions.map(Edge::of), SmallVec::<[_; 16]>::new());
        let holds = |edge: Edge, point: Point| edge.centre.distance_squared(point) <= edge.last.0;
        let place = (old.bounds.joined(new.bounds), &old.edge().joined(new.edge()));
        let differs = |point| (holds(from, point) != holds(to, point)) & place.0.contains(point);
        search(selection, place, differs, cut, |found, _| match holds(to, found.point) {
            true => entering.push(*found),
            false => Op::Leave { id: found.id }.pack(ColumnSet::NONE, &mut self.sheet.ops.bytes),
        });
        self.sheet.list_ops(CLOSING, start);
        let start = self.sheet.ops.bytes.len();
        // Rows that enter have long left the cache, so several are fetched before any is written.
        for rows in entering.chunks(entering.inline_size()) {
            let all = SmallVec::<[_; 16]>::from_iter(rows.iter().map(|row| (row.id, row.cells().view())));
            all.iter().for_each(|(_, cells)| prefetch(cells.bytes()));
            for (id, cells) in all {
                (self.sheet.ops.bytes.len() <= self.room).then_some(())?;
                Op::Enter { id, cells }.pack(selection.columns(id), &mut self.sheet.ops.bytes);
            }
        }
        self.sheet.list_entering(start);
        (self.sheet.ops.bytes.len() <= self.room).then_some(()).and(self.check_budget())
    }

    #[inline(never)]
    fn judge_block(
        &mut self,
        block: usize,
        Hits { near, moves, inside }: Hits,
        (reader, radius): ((&Selection, Sight), i32),
        exceptions: &mut Exceptions,
    ) -> Option<()> {
        let (base, grid) = (Edge::new(self.centre, radius, None), self.grid);
        for bit in bits(near) {
            let index = 64 * block + bit;
            if inside >> bit & 1 == 1 && !exceptions.may_be_anywhere {
                self.sheet.copy_all(block, moves & 1 << bit);
                continue;
            }
            let (time, mut edges) = (self.window.entries[index].time(), [base; 3]);
            for step in self.sheet.steps.iter().take_while(|step| step.time <= time) {
                edges[2].centre = step.to;
                edges[1].centre = if step.time < time { step.to } else { edges[1].centre };
            }
            let change = self.seen(reader, index, moves >> bit & 1 == 1);
            if !self.take_if_plain(reader, (index, change), edges, exceptions)? {
                let [base, before, after] = &edges.map(|edge| Binding::from(edge.loose_region(grid)));
                let change = self.window.change(index, reader.0, self.cut);
                self.judge(index, reader.0, change.as_slice(), Bindings { base, before, after }, exceptions)?;
            }
        }
        self.check_budget()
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
