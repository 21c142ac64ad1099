//! Reads the nearest K rows around a member's anchor, and keeps their rim exact through each transaction.
//!
//! Nearly every change is judged by the frame's first region as by the present one. The client then holds just what the
//! rule of `section.rs` says, and the op is the same for all members. Only the others need a `Section`.

use super::super::area::{Reach, Region};
use super::super::band::Band;
use super::super::binding::Binding;
use super::super::kept::Kept;
use super::super::nearest::{Edge, Nearest, Rim};
use super::super::scan::cells_at;
use super::super::section::{Bindings, Exceptions};
use super::member::Rank;
use super::pass::{CLOSING, Pass, Sheet};
use super::seen::Seen;
use super::window::{Hits, Sight};
use crate::plan::Selection;
use crate::ring::{Ring, Sieve, bits, lowest};
use crate::work::Step;
use smallvec::SmallVec;
use zonedb_model::{Point, prefetch, rare};
use zonedb_protocol::Op;

const ENTERING_AT_ONCE: usize = 16;
/// A longer window is sifted from one step to the next.
const SIFTED_AT_ONCE: usize = 64;

/// How far a nearest K has got within a frame.
struct Progress<'r> {
    selection: &'r Selection,
    sight: Sight,
    radius: i32,
    rim: &'r mut Rim,
    /// Where the result ended at the frame's start, and where it does now.
    base: Edge,
    edge: Edge,
    /// See [`Ring::moved`]. The client holds every row inside the ring.
    ring: Ring,
    base_edge: Option<Sieve>,
    exceptions: Exceptions,
    /// The first entry, and the first step, that it has not taken.
    next: usize,
    next_step: usize,
}

impl<'r> Progress<'r> {
    #[inline(always)]
    fn reader(&self) -> (&'r Selection, Sight) {
        (self.selection, self.sight)
    }
}

impl Pass<'_, '_> {
    /// Returns where the result ends after the frame.
    #[inline(never)]
    pub(super) fn read_nearest(
        &mut self,
        selection: &Selection,
        radius: i32,
        rank: &mut Rank,
    ) -> Option<Option<Reach>> {
        let (sight, has_changed) = self.window.sight(selection);
        if !has_changed && self.sheet.steps.is_empty() {
            return Some(rank.reach);
        }
        let base = Edge::new(self.centre, radius, rank.reach);
        let mut band = rank.band.take(self.span[0]).or_else(|| {
            let mut rim = Rim::empty(selection.nearest()?, radius);
            self.load_rim((selection, sight), radius, &mut rim, base, self.first)?;
            Some(Band::Nearest(rim).into())
        })?;
        let Band::Nearest(rim) = &mut *band else { return None };
        let (ring, exceptions, next) = (rim.ring(), Exceptions::default(), self.first);
        let mut it = Progress {
            selection,
            sight,
            radius,
            rim,
            base,
            edge: base,
            ring,
            base_edge: None,
            exceptions,
            next,
            next_step: 0,
        };
        let items = self.sheet.items.len();
        while !self.read_while_rim_lasts(&mut it)? {}
        // A crowd's tables of names do not fit in the cache, so each op waits for memory when it is written.
        self.cut.work.add(Step::Point, 8 * (self.sheet.items.len() - items));
        if it.edge != base || it.exceptions.len() > 0 {
            self.close(&mut it)?;
        }
        let reach = it.edge.reach();
        rank.band = Kept::new(band, self.span[1]);
        Some(reach)
    }

    /// Reads on as far as the next step, which the rim may not survive. Returns true at the window's end.
    #[inline(always)]
    fn read_while_rim_lasts(&mut self, it: &mut Progress) -> Option<bool> {
        self.window.holds_rim(it.rim).then_some(())?;
        let step = self.sheet.steps.get(it.next_step).filter(|_| self.window.len() > SIFTED_AT_ONCE);
        let end = step.map_or(usize::MAX, |step| step.entry + 1);
        self.window.sift(it.selection, it.sight, &it.ring.sieve(), it.next..end, &mut self.sheet.hits);
        if let Some(sieve) = &it.base_edge {
            let Sheet { hits, spare_hits, .. } = &mut *self.sheet;
            self.window.sift(it.selection, it.sight, sieve, it.next..end, spare_hits);
            hits.iter_mut().zip(spare_hits).skip(it.next / 64).for_each(|(all, more)| all.near |= more.near);
        }
        if it.edge.centre != it.base.centre {
            // Most changes are now exceptions, whose events have left the cache.
            let hits = self.sheet.hits.iter().enumerate().skip(it.next / 64);
            let near =
                hits.flat_map(|(block, it)| bits(it.near & !it.inside).map(move |bit| 64 * block + bit));
            near.for_each(|index| prefetch(self.window.entries[index].event));
        }
        for block in it.next / 64..self.sheet.hits.len() {
            let (Hits { near, moves, inside }, lone) = (self.sheet.hits[block], self.window.lone(block));
            let steps = self.sheet.steps[it.next_step..].iter().take_while(|step| step.entry / 64 <= block);
            let steps = steps.fold(0, |all, step| all | 1 << (step.entry % 64));
            loop {
                let rest = (near | steps) & !lowest(it.next.saturating_sub(64 * block));
                let plain = if it.exceptions.may_be_anywhere { 0 } else { inside & lone & !steps };
                let bit = (rest & !plain).trailing_zeros() as usize;
                self.sheet.copy_all(block, rest & moves & lowest(bit));
                if bit == 64 {
                    break;
                }
                let has_lasted = match (lone & !steps) >> bit & 1 == 1 {
                    true => self.take_lone(it, 64 * block + bit, moves >> bit & 1 == 1)?,
                    false => self.take_transaction(it, 64 * block + bit)?,
                };
                if !has_lasted {
                    return Some(false);
                }
            }
        }
        it.next = it.next.max(64 * self.sheet.hits.len());
        Some(it.next >= self.window.len())
    }

    /// Takes a change that is alone in its transaction, and is no step. Returns whether the rim has lasted, and has
    /// otherwise loaded another.
    #[inline(always)]
    fn take_lone(&mut self, it: &mut Progress, index: usize, is_move: bool) -> Option<bool> {
        let (change, before) = (self.seen(it.reader(), index, is_move), it.edge);
        it.next = index + 1;
        let has_lasted = it.rim.shift(change.id, change.from, change.to).is_some();
        let has_lasted = self.find_edge(it, before.centre, has_lasted)?;
        self.take_change(it, index, change, before)?;
        Some(has_lasted)
    }

    /// The same for all the changes of an entry's transaction.
    #[inline(never)]
    fn take_transaction(&mut self, it: &mut Progress, index: usize) -> Option<bool> {
        let (entries, before) = (self.window.transaction(index), it.edge);
        let (mut centre, mut has_lasted) = (before.centre, true);
        it.next = entries.end;
        while let Some(step) = self.sheet.steps.get(it.next_step).filter(|step| step.entry < it.next) {
            (centre, it.next_step) = (step.to, it.next_step + 1);
            has_lasted = has_lasted && it.rim.move_centre(centre).is_some();
            self.cut.work.add(Step::Lookup, 1);
        }
        for index in entries.clone() {
            if has_lasted && let Some(change) = self.seen_if_near(it, index) {
                has_lasted = it.rim.shift(change.id, change.from, change.to).is_some();
            }
        }
        let has_lasted = self.find_edge(it, centre, has_lasted)?;
        if has_lasted && it.edge != before {
            self.window.add_silent(it.sight, &it.ring.sieve(), entries.clone(), &mut self.sheet.hits);
        }
        self.cut.work.add(Step::Point, 2 * entries.len());
        for index in entries {
            // Another rim may reach changes that the last did not.
            let change = self.seen_if_near(it, index);
            if let Some(change) =
                change.or_else(|| (!has_lasted).then(|| self.seen(it.reader(), index, false)))
            {
                self.take_change(it, index, change, before)?;
            }
        }
        Some(has_lasted)
    }

    #[inline(always)]
    fn seen_if_near(&mut self, it: &Progress, index: usize) -> Option<Seen> {
        // A transaction may go on beyond what has been sifted.
        let unsifted = Hits { near: u64::MAX, ..Hits::default() };
        let (Hits { near, moves, .. }, bit) =
            (*self.sheet.hits.get(index / 64).unwrap_or(&unsifted), index % 64);
        (near >> bit & 1 == 1).then(|| self.seen(it.reader(), index, moves >> bit & 1 == 1))
    }

    /// Finds where the result ends after a transaction that the rim has taken. Returns whether it could still tell that.
    #[inline(always)]
    fn find_edge(&mut self, it: &mut Progress, centre: Point, has_rim: bool) -> Option<bool> {
        let last = it.rim.last().filter(|_| has_rim);
        let reach = match last {
            Some(reach) => reach,
            None => self.replace_rim(it, centre)?,
        };
        it.edge = Edge::new(centre, it.radius, reach);
        Some(last.is_some())
    }

    #[inline(never)]
    fn replace_rim(&mut self, it: &mut Progress, centre: Point) -> Option<Option<Reach>> {
        self.load_rim(it.reader(), it.radius, it.rim, Edge { centre, ..it.edge }, it.next)?;
        (it.ring, it.base_edge) = it.ring.moved(it.base.region(it.radius, self.grid).edge(), it.rim.ring());
        self.check_budget().and(it.rim.last())
    }

    /// Lists the ops of a change, whose transaction has led from `before` to the present edge.
    #[inline(always)]
    fn take_change(&mut self, it: &mut Progress, index: usize, change: Seen, before: Edge) -> Option<()> {
        // The rim has taken the change too.
        self.cut.work.add(Step::Change, 2);
        match self.take_if_plain(it.reader(), (index, change), [it.base, before, it.edge], &it.exceptions)? {
            true => Some(()),
            false => self.judge_exception(it, index, before),
        }
    }

    #[inline(never)]
    fn judge_exception(&mut self, it: &mut Progress, index: usize, before: Edge) -> Option<()> {
        let binding = |edge: Edge| Binding::from(edge.loose_region(self.grid));
        let (base, before, after) = (&binding(it.base), &binding(before), &binding(it.edge));
        let is_read = it.selection.reads(self.window.entries[index].mark.id);
        let change = is_read.then(|| self.window.change(index, it.selection, self.cut)).flatten();
        self.cut.work.add(Step::Lookup, 1);
        self.judge(
            index,
            it.selection,
            change.as_slice(),
            Bindings { base, before, after },
            &mut it.exceptions,
        )
    }

    /// Searches for the rim around an edge's centre, as it was just before the entry `next`.
    #[inline(never)]
    fn load_rim(
        &mut self,
        (selection, sight): (&Selection, Sight),
        radius: i32,
        rim: &mut Rim,
        edge: Edge,
        next: usize,
    ) -> Option<()> {
        rare!("gateway: a group searches for a nearest K");
        let expected = (edge.centre, edge.last.0);
        if self.count_rim((selection, sight), rim, expected, next).is_some() {
            return Some(());
        }
        rare!("gateway: a group's nearest K needs a general search");
        let time = (next > self.first).then(|| self.window.entries[next - 1].time());
        let positions = self.cut.iter().zip(self.at).map(|((mirror, end), &start)| {
            (mirror.shard, time.map_or(start, |time| time.position_in(mirror, start, end)))
        });
        let cut = self.cut.back_to(&positions.collect());
        let mut search = Nearest::new(selection, edge.region(radius, self.grid), self.grid);
        while !search.step(selection, &cut, self.grid, Step::Lookup.within(self.budget)) {
            self.check_budget()?;
        }
        *rim = search.rim();
        Some(())
    }

    /// Lists the rows that enter and leave at the frame's end.
    #[inline(never)]
    fn close(&mut self, it: &mut Progress) -> Option<()> {
        let (selection, cut, grid, edge) = (it.selection, self.cut, self.grid, it.edge);
        let region = |edge: Edge| -> Region { edge.region(it.radius, grid) };
        if it.rim.list_difference(it.base, edge, &mut self.sheet.census.tally.added).is_none() {
            let regions = [region(it.base), region(edge)];
            if self.count_difference(selection, regions).is_none() {
                return self.close_step(selection, regions, &mut it.exceptions);
            }
        }
        let mut rows = std::mem::take(&mut self.sheet.census.tally.added);
        if it.exceptions.len() > 0 {
            let all = self.write(CLOSING, selection, &mut it.exceptions, |section| {
                rows.retain(|&(id, point)| {
                    let is_exception = section.exceptions.contains(id);
                    match is_exception.then(|| edge.covers(id, point)) {
                        Some(true) => section.enter(id, cells_at(cut, grid, id, point)),
                        Some(false) => section.leave(id),
                        None => {}
                    }
                    !is_exception
                });
                cut.work.add(Step::Lookup, section.exceptions.len());
                section.settle(&region(edge).into(), usize::MAX);
            });
            all?;
        }
        let start = self.sheet.ops.bytes.len();
        rows.retain(|&(id, point)| {
            edge.covers(id, point)
                || (Op::Leave { id }.pack(Default::default(), &mut self.sheet.ops.bytes), false).1
        });
        self.sheet.list_ops(CLOSING, start);
        let start = self.sheet.ops.bytes.len();
        // Rows that enter have long left the cache, so several are fetched before any is written.
        for rows in rows.chunks(ENTERING_AT_ONCE) {
            let cells = rows.iter().map(|&(id, point)| cells_at(cut, grid, id, point).view());
            let cells =
                SmallVec::<[_; ENTERING_AT_ONCE]>::from_iter(cells.inspect(|it| prefetch(it.bytes())));
            for (&(id, _), cells) in rows.iter().zip(cells) {
                Op::Enter { id, cells }.pack(selection.columns(id), &mut self.sheet.ops.bytes);
                (self.sheet.ops.bytes.len() <= self.room).then_some(())?;
            }
            cut.work.add(Step::Lookup, rows.len());
            self.check_budget()?;
        }
        self.sheet.list_entering(start);
        self.sheet.census.tally.added = rows;
        Some(())
    }
}
