//! Reads the nearest K rows around a member's anchor, and keeps their rim exact through each transaction.

use super::super::area::{Reach, Region};
use super::super::band::Band;
use super::super::binding::Binding;
use super::super::nearest::{Nearest, Rim};
use super::super::scan::{Cuts, read_rim};
use super::super::section::{Bindings, Change, Exceptions};
use super::member::Rank;
use super::pass::{CLOSING, Pass};
use super::window::{Hits, Sight};
use crate::plan::Selection;
use crate::ring::{Ring, bits, lowest};
use crate::work::Step;
use smallvec::SmallVec;
use std::ops::Range;
use zonedb_model::rare;

/// How far a nearest K has got within a frame.
struct Progress<'r> {
    selection: &'r Selection,
    radius: i32,
    rim: &'r mut Rim,
    /// The region of the frame's start, and the present one.
    base: Region,
    region: Region,
    /// Nothing outside it matters, and the client holds every row inside it.
    ring: Ring,
    exceptions: Exceptions,
    /// The first entry, and the first step, that it has not taken.
    next: usize,
    next_step: usize,
}

impl<'a> Pass<'_, 'a> {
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
        let base = Region::around(self.centre, radius, rank.reach, self.grid);
        if rank.band.is_none() {
            rank.band = Some(Band::Nearest(self.load_rim(selection, base, self.first)?).into());
        }
        let Band::Nearest(rim) = &mut **rank.band.as_mut()? else { return None };
        let (ring, exceptions, next) = (rim.ring(), Exceptions::default(), self.first);
        let mut it =
            Progress { selection, radius, rim, base, region: base, ring, exceptions, next, next_step: 0 };
        while !self.read_while_rim_lasts(&mut it, sight)? {}
        let Progress { rim, region, mut exceptions, .. } = it;
        let (cut, grid) = (self.cut, self.grid);
        match rim.rows_since(&base) {
            _ if region == base && exceptions.len() == 0 => {}
            Some(rows) => self.write(CLOSING, selection, &mut exceptions, |section| {
                read_rim(
                    [base, region],
                    rows,
                    Cuts { before: cut, after: cut, is_reshaped: false, grid },
                    section,
                );
                section.settle(&region.into(), usize::MAX);
            })?,
            None => self.close_step(selection, [base, region], &mut exceptions)?,
        }
        Some(region.reach())
    }

    /// Returns true at the window's end, and false once the ring has changed.
    #[inline(always)]
    fn read_while_rim_lasts(&mut self, it: &mut Progress, sight: Sight) -> Option<bool> {
        let watched = it.rim.ring();
        self.window.holds(watched.centre, watched.outer as i32 + 1).then_some(())?;
        self.window.sift(it.selection, sight, &it.ring.sieve(), it.next, &mut self.sheet.hits);
        for step in &self.sheet.steps[it.next_step..] {
            let (hits, bit) = (&mut self.sheet.hits[step.entry / 64], 1 << (step.entry % 64));
            (hits.near, hits.moves, hits.inside) = (hits.near | bit, hits.moves & !bit, hits.inside & !bit);
        }
        for block in 0..self.sheet.hits.len() {
            let (Hits { near, moves, inside }, lone) = (self.sheet.hits[block], self.window.lone(block));
            for bit in bits(near & !lowest(it.next.saturating_sub(64 * block))) {
                let index = 64 * block + bit;
                if index < it.next {
                    continue;
                }
                if (inside & lone) >> bit & 1 == 1 && !it.exceptions.may_be_anywhere {
                    self.sheet.copy(index);
                    continue;
                }
                let is_taken =
                    if (moves & lone) >> bit & 1 == 1 { self.take_short_move(it, index) } else { None };
                if is_taken != Some(true) && !self.take_transaction(it, index, is_taken.is_none())? {
                    return Some(false);
                }
            }
        }
        Some(true)
    }

    /// Takes a move that crosses neither the result's edge nor the base's. Returns whether the rim has lasted, if it is such.
    #[inline(always)]
    fn take_short_move(&mut self, it: &mut Progress, index: usize) -> Option<bool> {
        let mark = self.window.entries[index].mark;
        let is_within =
            it.region.side_of_short_move(&it.base, mark).filter(|_| !it.exceptions.contains(mark.id))?;
        let has_lasted = it.rim.shift(mark.id, Some(mark.from.point()), Some(mark.to.point())).is_some();
        if has_lasted && is_within {
            self.sheet.copy(index);
        }
        self.cut.work.add(Step::Change, 1);
        Some(has_lasted)
    }

    /// Takes an entry's transaction. Returns whether the rim has lasted, and has otherwise loaded another.
    #[inline(never)]
    fn take_transaction(&mut self, it: &mut Progress, index: usize, has_rim: bool) -> Option<bool> {
        let (entries, before, selection) = (self.window.transaction(index), it.region, it.selection);
        it.next = entries.end;
        let hits = &self.sheet.hits;
        let mut changes =
            self.changes(entries.clone(), selection, |index| hits[index / 64].near >> (index % 64) & 1 == 1);
        let (mut centre, mut has_lasted) = (before.circle?.0, has_rim);
        while let Some(step) = self.sheet.steps.get(it.next_step).filter(|step| step.entry < it.next) {
            (centre, it.next_step) = (step.to, it.next_step + 1);
            has_lasted = has_lasted && it.rim.move_centre(centre).is_some();
            self.cut.work.add(Step::Lookup, 1);
        }
        has_lasted = has_lasted && it.rim.apply(&changes).and_then(|()| it.rim.last()).is_some();
        if !has_lasted {
            *it.rim = self.load_rim(
                selection,
                Region::around(centre, it.radius, before.reach(), self.grid),
                it.next,
            )?;
            let ring = it.rim.ring();
            it.ring =
                Ring { inner: it.ring.joined(ring).inner, outer: it.base.edge().joined(ring).outer, ..ring };
            if entries.len() > 1 {
                changes = self.changes(entries, selection, |_| true);
            }
        }
        let last = it.rim.last()?;
        if (centre, last) != (before.circle?.0, before.reach()) {
            it.region = Region::around(centre, it.radius, last, self.grid);
        }
        let [base, before, after] = &[it.base, before, it.region].map(Binding::from);
        self.cut.work.add(Step::Change, 2 * changes.len());
        self.judge(index, selection, &changes, Bindings { base, before, after }, &mut it.exceptions)?;
        Some(has_lasted)
    }

    #[inline(always)]
    fn changes(
        &self,
        entries: Range<usize>,
        selection: &Selection,
        is_wanted: impl Fn(usize) -> bool,
    ) -> SmallVec<[Change<'a>; 2]> {
        let mut changes = SmallVec::new();
        for index in entries.filter(|it| is_wanted(*it) && selection.reads(self.window.entries[*it].mark.id))
        {
            self.window
                .change(index, selection, self.cut)
                .into_iter()
                .for_each(|change| changes.push(change));
        }
        changes
    }

    /// Searches for the rim around a region's centre, as it was just before the entry `next`.
    #[inline(never)]
    fn load_rim(&mut self, selection: &Selection, region: Region, next: usize) -> Option<Rim> {
        rare!("gateway: a group searches for a nearest K");
        let time = (next > self.first).then(|| self.window.entries[next - 1].time());
        let positions = self.cut.iter().zip(*self.at).map(|((mirror, end), start)| {
            (mirror.shard, time.map_or(start, |time| time.position_in(mirror, start, end)))
        });
        let (cut, mut search) =
            (self.cut.back_to(&positions.collect()), Nearest::new(selection, region, self.grid));
        while !search.step(selection, &cut, self.grid, Step::Lookup.within(self.budget)) {
            self.check_budget()?;
        }
        Some(search.rim())
    }
}
