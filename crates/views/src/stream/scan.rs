//! Writes the rows that enter and leave a result, a bounded number at a time.
//!
//! A scan reads the mirrors at a fixed cut, and the mirrors move on between its steps. So its cursor is not an index
//! into them. It is the part of the area, or the range of row ids, that is still to be read.

use super::area::{Lens, Region, search, top_strip};
use super::cut::Cut;
use super::nearest::Nearest;
use super::owned::Owner;
use super::section::Section;
use super::shared_tables;
use super::top::Top;
use crate::mirror::Found;
use crate::plan::Selection;
use smallvec::{SmallVec, smallvec};
use zonedb_model::{FastSet, Grid, Rect, RowId, prefetch};

const ENTERING_AT_ONCE: usize = 16;

/// The cuts between which a query is aimed anew. `before` and `after` agree wherever both have a shard.
#[derive(Clone, Copy)]
pub struct Turn<'c, 'a> {
    /// The frame's start. Only a selection that turns away from an owner reads it.
    pub start: &'c Cut<'a>,
    /// The frame's end, over the shards of the stream's old frontier.
    pub before: &'c Cut<'a>,
    /// The frame's end, over the shards of its new frontier.
    pub after: &'c Cut<'a>,
    pub grid: &'c Grid,
}

impl Turn<'_, '_> {
    /// Whether the frontier gains or loses shards.
    #[inline]
    pub fn is_reshaped(&self) -> bool {
        !std::ptr::eq(self.before, self.after)
    }
}

/// What remains to be read for one selection.
pub enum Scan {
    /// The rows in `rest` that are in one of two regions and not in the other.
    Area { old: Region, new: Region, pass: Pass, rest: Rect },
    /// An owner's rows in the selection's tables from the `table`-th on, beginning with `next`. They enter as they are
    /// at the frame's end or, if `is_dropped`, leave as they were at its start.
    Owned { owner: RowId, table: usize, next: RowId, is_dropped: bool },
    /// Shared rows in the selection's tables from the `table`-th on, beginning with `next`.
    Shared { table: usize, next: RowId },
    /// The first rows of a selection with a limit.
    Top(Box<Top>),
    /// How far a nearest K reaches. The scans for its rows follow: from the region that it had, or for a snapshot.
    Nearest(Box<Nearest>, Option<Region>),
}

/// Which rows a scan of an area looks for.
#[derive(Clone, Copy)]
pub enum Pass {
    Leaving,
    Entering,
    Both,
}

impl Scan {
    /// Scans for a snapshot of an area.
    pub fn of_region(selection: &Selection, new: Region) -> Self {
        if let Some(limit) = &selection.limit {
            return Top::snapshot(limit, new).into();
        }
        Self::Area { old: Region::default(), new, pass: Pass::Entering, rest: new.bounds }
    }

    /// Scans for a snapshot of an owner's rows.
    pub fn of_owner(selection: &Selection, owner: RowId) -> Self {
        match &selection.limit {
            Some(limit) => Top::snapshot(limit, Region::default()).into(),
            None => Self::Owned { owner, table: 0, next: RowId::default(), is_dropped: false },
        }
    }

    /// Scans for a snapshot of shared tables.
    pub fn of_shared(selection: &Selection) -> Self {
        match &selection.limit {
            Some(limit) => Top::snapshot(limit, Region::default()).into(),
            None => Self::Shared { table: 0, next: RowId::default() },
        }
    }

    /// Scans for the rows of an owner that the selection has turned away from.
    pub fn of_former_owner(selection: &Selection, owner: RowId) -> Self {
        match &selection.limit {
            Some(limit) => Top::dropping(limit).into(),
            None => Self::Owned { owner, table: 0, next: RowId::default(), is_dropped: true },
        }
    }

    /// The scans for a view that had the region `old` at the frame's start.
    pub fn of_new_aim(new: Lens, old: Region, is_disturbed: bool, turn: Turn) -> SmallVec<[Self; 2]> {
        let has_turned = turn.is_reshaped() || new.region != old;
        match &new.selection.limit {
            Some(limit) if has_turned || is_disturbed => {
                smallvec![Top::refill(limit, old, new.region, FastSet::default()).into()]
            }
            None if has_turned => Self::of_turn(old, new.region, turn.is_reshaped()).collect(),
            _ => SmallVec::new(),
        }
    }

    /// The scans for a view that turns from `old` to `new`. One is enough if the two overlap well.
    fn of_turn(old: Region, new: Region, is_reshaped: bool) -> impl Iterator<Item = Self> {
        let scan = move |pass, rest| Self::Area { old, new, pass, rest };
        let both = old.bounds.joined(new.bounds);
        let are_close = both.size() < old.bounds.size() + new.bounds.size();
        let scans = if are_close && !is_reshaped && old.circle.is_some() && new.circle.is_some() {
            [Some(scan(Pass::Both, both)), None]
        } else {
            [Some(scan(Pass::Leaving, old.bounds)), Some(scan(Pass::Entering, new.bounds))]
        };
        scans.into_iter().flatten()
    }

    /// Reads about `rows` more rows, given the selection at the frame's start and at its end. Returns whether the scan
    /// is finished.
    pub fn step(
        &mut self,
        selections: [&Selection; 2],
        turn: Turn,
        rows: usize,
        section: &mut Section,
    ) -> bool {
        let [_, selection] = selections;
        match self {
            Self::Top(top) => top.step(selections, turn, rows, section),
            Self::Nearest(search, _) => search.step(selection, turn.after, turn.grid, rows),
            Self::Shared { table, next } => {
                let Some(&id) = selection.tables.get(*table) else { return true };
                let rest = shared_tables::read(selection, turn, id, *next, rows, section);
                (*table, *next) = rest.map_or((*table + 1, RowId::default()), |next| (*table, next));
                *table == selection.tables.len()
            }
            Self::Area { old, new, pass, rest } => {
                let cut = if matches!(pass, Pass::Leaving) { turn.before } else { turn.after };
                let strip = top_strip(selection, *rest, rows, cut, turn.grid);
                let lenses = [*old, *new].map(|region| Lens { selection, region });
                read_strip(lenses, *pass, strip, turn, section);
                rest.min.y = strip.max.y;
                rest.min.y >= rest.max.y
            }
            Self::Owned { owner, table, next, is_dropped } => {
                let Some(&id) = selection.tables.get(*table) else { return true };
                let cut = if *is_dropped { turn.start } else { turn.after };
                let rest =
                    Owner { row: *owner, selection }.read(cut, id, *next, rows, |id, cells| match selection
                        .passes(id, cells)
                    {
                        true if *is_dropped => section.leave(id),
                        true => section.enter(selection, id, cells),
                        false => {}
                    });
                (*table, *next) = rest.map_or((*table + 1, RowId::default()), |next| (*table, next));
                *table == selection.tables.len()
            }
        }
    }
}

impl From<Top> for Scan {
    fn from(top: Top) -> Self {
        Self::Top(Box::new(top))
    }
}

/// Rows that enter a result. They have long left the cache, so several are fetched at once before any is written.
#[derive(Default)]
struct Entering<'a>(SmallVec<[Found<'a>; ENTERING_AT_ONCE]>);

impl<'a> Entering<'a> {
    fn add(&mut self, found: &Found<'a>, selection: &Selection, section: &mut Section) {
        self.0.push(*found);
        if self.0.len() == ENTERING_AT_ONCE {
            self.write(selection, section);
        }
    }

    fn write(&mut self, selection: &Selection, section: &mut Section) {
        let rows: SmallVec<[_; ENTERING_AT_ONCE]> =
            self.0.drain(..).map(|row| (row.id, row.cells())).collect();
        rows.iter().for_each(|(_, cells)| prefetch(cells.view().bytes()));
        rows.into_iter().for_each(|(id, cells)| section.enter(selection, id, cells));
    }
}

fn read_strip([old, new]: [Lens; 2], pass: Pass, strip: Rect, turn: Turn, section: &mut Section) {
    let (selection, Turn { before, after, grid, .. }) = (new.selection, turn);
    let mut entering = Entering::default();
    match pass {
        Pass::Leaving => old.search(strip, before, grid, |found, _| {
            if !new.covers(found.id, found.point) {
                section.leave(found.id);
            }
        }),
        Pass::Entering => new.search(strip, after, grid, |found, shard| {
            if !(old.covers(found.id, found.point) && before.frontier.contains(shard)) {
                entering.add(found, selection, section);
            }
        }),
        Pass::Both => {
            let circles = old.region.circle.zip(new.region.circle);
            let ((from, (was, _)), (to, (is, _))) = circles.expect("only circles are read together");
            // After a short step nearly every row is inside both circles or outside both.
            let may_differ = |point| {
                let (old, new) = (from.distance_squared(point), to.distance_squared(point));
                !((old < was) & (new < is) | (old > was) & (new > is)) & strip.contains(point)
            };
            search(selection, strip, may_differ, after, grid, |found, _| {
                match (old.covers(found.id, found.point), new.covers(found.id, found.point)) {
                    (true, false) => section.leave(found.id),
                    (false, true) => entering.add(found, selection, section),
                    _ => {}
                }
            });
        }
    }
    entering.write(selection, section);
}
