//! Finds the rows that enter and leave a result at a frame's end, a bounded number at a time.
//!
//! A scan compares two bindings at one cut: the *base*, by which the client holds rows, and the final one. A snapshot has
//! a base that matches nothing. The mirrors move on between a scan's steps, so its cursor is not an index into them. It is
//! the part of the area, or the range of ids or ranks, that is still to be read.

use super::area::{Region, search, top_strip};
use super::band::Ranks;
use super::binding::{Binding, Candidate, Target};
use super::cut::Cut;
use super::follow::{Anchor, Whereabouts, find_all};
use super::nearest::{Nearest, Rim};
use super::ordered::Cursor;
use super::owned::Owner;
use super::section::Section;
use super::shared_tables;
use super::viewer::refilter_strip;
use crate::Broken;
use crate::mirror::{Found, Spot};
use crate::plan::{Limit, Selection};
use crate::ring::Ring;
use crate::work::Step;
use smallvec::{SmallVec, smallvec};
use std::ops::ControlFlow;
use std::sync::LazyLock;
use std::time::Duration;
use zonedb_model::order::Rank;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Frontier, Grid, Point, Rect, RowId, prefetch, rare};

const ENTERING_AT_ONCE: usize = 16;
/// After a short step few rows enter or leave, and testing the others is cheap, so a strip may have this many times more.
const THIN_RING_TIMES: usize = 4;
/// Looking a row up takes as long as testing the points of this many, if the index cannot tell them apart.
const TESTED_TIMES: usize = 16;

/// A frame's end. `before` and `after` agree wherever both have a shard.
#[derive(Clone, Copy)]
pub struct Cuts<'c, 'a> {
    /// Over the shards of the stream's old frontier.
    pub before: &'c Cut<'a>,
    /// Over the shards of its new frontier.
    pub after: &'c Cut<'a>,
    /// Whether any shard has joined or left, even in passing.
    pub is_reshaped: bool,
    pub grid: &'c Grid,
}

/// What remains to be read for one selection.
pub enum Scan {
    /// How far a nearest K reaches. The scans of its area follow.
    Nearest(Box<Nearest>),
    /// The rows in `rest` that are in one of the two regions and not in the other.
    Area { pass: Pass, rest: Rect },
    /// The rows of an owner or of shared tables, in the selection's tables from the `table`-th on, beginning with `next`.
    Listed { pass: Pass, table: usize, next: RowId },
    /// Rows in the order of a limit. If `missing` is set, the scan finds the cutoff, which is that many rows further on.
    Ordered { pass: Pass, cursor: Box<Cursor>, missing: Option<usize> },
    /// The rows that are named by key.
    Keys(Vec<Anchor>),
    /// The exceptions that no other scan has met.
    Exceptions,
}

/// Which rows a scan looks for.
#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    Leaving,
    Entering,
    Both,
}

impl Scan {
    /// The scans that lead from the result by `base` to the true result by `next`, in order.
    /// If the frame `is_reshaped`, other shards may have other rows, and the scans find the last row of `next` again.
    pub fn between(
        selection: &Selection,
        [base, next]: [&Binding; 2],
        anchors: impl FnOnce() -> Vec<Anchor>,
        Cuts { is_reshaped, grid, .. }: Cuts,
    ) -> SmallVec<[Self; 2]> {
        let is_refiltered = base.filters_otherwise_than(next);
        let is_new = base.target != next.target || is_refiltered;
        let may_gain = is_new || is_reshaped && !matches!(next.target, Target::Keys(_) | Target::Shared);
        match (&next.target, selection.limit.as_deref()) {
            (Target::Nothing, _) => SmallVec::new(),
            _ if !may_gain && base.cutoff == next.cutoff => SmallVec::new(),
            (Target::Keys(_), _) => smallvec![Self::Keys(anchors())],
            (_, Some(limit)) if may_gain => {
                let first = Self::ordered(Pass::Entering, limit, [None, None], Some(limit.count));
                let held = Self::ordered(Pass::Leaving, limit, [None, base.cutoff.as_ref()], None);
                [first].into_iter().chain((base.target != Target::Nothing).then_some(held)).collect()
            }
            (_, Some(limit)) => {
                let [old, new] = [base, next].map(|binding| binding.cutoff.as_ref());
                smallvec![match new.is_none() || old.is_some() && old < new {
                    true => Self::ordered(Pass::Entering, limit, [old, new], None),
                    false => Self::ordered(Pass::Leaving, limit, [new, old], None),
                }]
            }
            (Target::Area(region), _) if selection.nearest().is_some() && is_reshaped => {
                smallvec![Self::Nearest(Nearest::new(selection, *region, grid).into())]
            }
            (Target::Area(region), _) => {
                Self::of_areas(base.target.region(), *region, is_reshaped || is_refiltered)
            }
            (Target::Owner(_), _) if is_refiltered && base.target == next.target => {
                smallvec![Self::listed(Pass::Both), Self::listed(Pass::Entering)]
            }
            (Target::Owner(_) | Target::Shared, _) => smallvec![Self::listed(Pass::Entering)],
        }
    }

    /// The scan for the rows of the base's owner, which all leave.
    pub fn of_former_owner(selection: &Selection, base: &Binding) -> Self {
        rare!("gateway: a query turns to another owner");
        match &selection.limit {
            Some(limit) => Self::ordered(Pass::Leaving, limit, [None, base.cutoff.as_ref()], None),
            None => Self::listed(Pass::Leaving),
        }
    }

    /// The scans for a view that turns from `old` to `new`. One is enough if the two overlap well.
    pub fn of_areas(old: Region, new: Region, is_reshaped: bool) -> SmallVec<[Self; 2]> {
        let both = old.bounds.joined(new.bounds);
        let are_close = old.room == new.room && both.size() < old.bounds.size() + new.bounds.size();
        if are_close && !is_reshaped && old.circle.is_some() && new.circle.is_some() {
            return smallvec![Self::Area { pass: Pass::Both, rest: both }];
        }
        let passes = [(Pass::Leaving, old.bounds), (Pass::Entering, new.bounds)];
        passes
            .into_iter()
            .filter(|(_, rest)| rest.size() > 0)
            .map(|(pass, rest)| Self::Area { pass, rest })
            .collect()
    }

    fn listed(pass: Pass) -> Self {
        Self::Listed { pass, table: 0, next: RowId::default() }
    }

    fn ordered(
        pass: Pass,
        limit: &Limit,
        [after, until]: [Option<&Rank>; 2],
        missing: Option<usize>,
    ) -> Self {
        let mut cursor = Box::new(Cursor::new(after.cloned(), limit));
        cursor.until = until.cloned();
        Self::Ordered { pass, cursor, missing }
    }

    /// Reads about `rows` more rows. Returns whether the scan is finished.
    pub fn step(
        &mut self,
        base: &Binding,
        next: &mut Binding,
        rim: Option<&Rim>,
        cuts: Cuts,
        rows: usize,
        section: &mut Section,
    ) -> bool {
        let (selection, Cuts { before, after, grid, .. }) = (section.selection, cuts);
        match self {
            Self::Nearest(search) => {
                let is_over = search.step(selection, after, grid, rows);
                if is_over {
                    next.set_reach(selection, search.rim().last().flatten(), grid);
                }
                is_over
            }
            Self::Area { pass, rest } => {
                let mut regions = [base.target.region(), next.target.region()];
                if regions[0].room != regions[1].room {
                    // The two have no row in common, whatever their points.
                    regions[usize::from(*pass == Pass::Leaving)] = Region::default();
                }
                if let Some(rows) =
                    rim.filter(|_| *pass == Pass::Both).and_then(|it| it.rows_since(&regions[0]))
                {
                    read_rim(regions, rows, cuts, section);
                    return true;
                }
                let cut = if *pass == Pass::Leaving { before } else { after };
                let cut = &*cut.facing(regions[0].room.or(regions[1].room));
                let is_thin = *pass == Pass::Both
                    && regions[0].edge().joined(regions[1].edge()).is_thin(THIN_RING_TIMES);
                let rows = if is_thin { rows * THIN_RING_TIMES } else { rows };
                // A nearest K's region has only K rows that cost more than a test of their points.
                let has_few =
                    !selection.is_filtered && selection.nearest().is_some_and(|count| count <= rows / 2);
                let rows = if has_few { rows * TESTED_TIMES } else { rows };
                let strip = top_strip(selection, *rest, rows, cut, grid);
                match base.filters_otherwise_than(next) {
                    true => refilter_strip([base, next], *pass, strip, cuts, section),
                    false => read_strip(regions, *pass, strip, cuts, section),
                }
                rest.min.y = strip.max.y;
                rest.min.y >= rest.max.y
            }
            Self::Listed { pass, table, next: first } => {
                let Some(&id) = selection.tables.get(*table) else { return true };
                let rest = read_listed([base, next], *pass, (id, *first), cuts, rows, section);
                (*table, *first) = rest.map_or((*table + 1, RowId::default()), |first| (*table, first));
                *table == selection.tables.len()
            }
            Self::Ordered { pass: Pass::Leaving, cursor, .. } => {
                cursor.read(base.aimed(selection), &base.target, before, grid, rows, |rank, cells, _| {
                    if !next.shows(selection, rank.id, cells) {
                        section.leave(rank.id);
                    }
                    ControlFlow::Continue(())
                })
            }
            Self::Ordered { cursor, missing, .. } => {
                let Binding { target, cutoff, .. } = next;
                cutoff.take_if(|_| missing.is_some());
                cursor.read(selection, target, after, grid, rows, |rank, cells, shards| {
                    let is_in_start = shards.iter().all(|shard| before.frontier.contains(*shard));
                    if !(is_in_start && base.shows(selection, rank.id, cells)) {
                        section.enter(rank.id, cells);
                    }
                    *missing = missing.map(|missing| missing - 1);
                    if *missing != Some(0) {
                        return ControlFlow::Continue(());
                    }
                    *cutoff = Some(rank.clone());
                    ControlFlow::Break(())
                })
            }
            Self::Keys(anchors) => {
                read_keys(anchors, base, next, cuts, section);
                true
            }
            Self::Exceptions => {
                after.work.add(Step::Change, section.exceptions.len().min(rows));
                section.settle(next, rows)
            }
        }
    }
}

/// Returns the id to go on from, if the table has more rows.
fn read_listed(
    [base, next]: [&Binding; 2],
    pass: Pass,
    from: (zonedb_model::TableId, RowId),
    Cuts { before, after, grid, .. }: Cuts,
    rows: usize,
    section: &mut Section,
) -> Option<RowId> {
    let (selection, nothing) = (section.selection, Frontier::default());
    let (binding, cut) = if pass == Pass::Entering { (next, after) } else { (base, before) };
    let visit = |id, cells: &_| {
        let passes = |binding: &Binding| binding.aimed(selection).passes_filters(id, cells);
        match (pass != Pass::Entering && passes(base), pass != Pass::Leaving && passes(next)) {
            (true, false) => section.leave(id),
            (false, true) => section.enter(id, cells),
            _ => {}
        }
    };
    let known =
        if pass == Pass::Entering && base.target == next.target { &before.frontier } else { &nothing };
    match binding.target.owner() {
        Some(row) => Owner { row, selection }.read(cut, known, from, rows, visit),
        None => shared_tables::read(selection, cut, grid, from, rows, visit),
    }
}

fn read_keys(anchors: &[Anchor], base: &Binding, next: &mut Binding, cuts: Cuts, section: &mut Section) {
    let selection = section.selection;
    cuts.after.work.add(Step::Lookup, anchors.len());
    let existing = || anchors.iter().filter(|it| !matches!(it.whereabouts, Whereabouts::Gone(_)));
    let found = find_all(existing().map(|it| (it.row, it.whereabouts)), cuts.after);
    let cells_of = |row| cuts.after.work.expect(found.get(&row), Broken::NoSuchRow);
    let rows = existing().filter_map(|it| Some((it.row, *cells_of(it.row)?)));
    if let Some(count) = selection.count() {
        let values = rows
            .clone()
            .filter_map(|(id, cells)| Candidate::new(selection, id, Spot::of(Some(cells)), cells));
        let ranks = values.filter_map(|value| Some(*value.rank?)).collect();
        next.cutoff = Ranks::new(count, ranks, None).last().flatten().cloned();
    }
    for (id, cells) in rows {
        match (base.shows(selection, id, cells), next.shows(selection, id, cells)) {
            (true, false) => section.leave(id),
            (false, true) => section.enter(id, cells),
            _ => {}
        }
    }
}

/// Rows that enter a result. They have long left the cache, so several are fetched at once before any is written.
#[derive(Default)]
struct Entering<'a>(SmallVec<[Found<'a>; ENTERING_AT_ONCE]>);

impl<'a> Entering<'a> {
    fn add(&mut self, found: &Found<'a>, section: &mut Section) {
        self.0.push(*found);
        if self.0.len() == ENTERING_AT_ONCE {
            self.write(section);
        }
    }

    fn write(&mut self, section: &mut Section) {
        self.0.iter().for_each(|row| prefetch(row.cells().view().bytes()));
        self.0.iter().for_each(|row| section.enter(row.id, row.cells()));
        self.0.clear();
    }
}

/// `rows` are all that may be in only one of the two regions.
pub fn read_rim(
    [old, new]: [Region; 2],
    rows: impl Iterator<Item = (RowId, Point)>,
    cuts: Cuts,
    section: &mut Section,
) {
    let (after, grid) = (&*cuts.after.facing(new.room), cuts.grid);
    for (id, point) in rows.filter(|(id, point)| old.covers(*id, *point) != new.covers(*id, *point)) {
        after.work.add(Step::Lookup, 1);
        if old.covers(id, point) {
            section.leave(id);
            continue;
        }
        section.enter(id, cells_at(after, grid, id, point));
    }
}

/// The value of a row that is known to be at this point in a cut's true state.
#[inline]
pub fn cells_at<'a>(cut: &Cut<'a>, grid: &Grid, id: RowId, point: Point) -> &'a Cells {
    let zone = cut.shard_at(point, grid).and_then(|zone| cut.get(zone));
    let held = zone.and_then(|(mirror, position)| mirror.row_at(position, id, cut.work));
    let moving = || cut.frontier.shards().find_map(|from| Some(&cut.transit_of(from, id)?.row.cells));
    static NO_CELLS: LazyLock<Cells> = LazyLock::new(Cells::default);
    let found = held.or_else(moving).filter(|_| !Bug::SearchListsAbsentRow.is_planted());
    cut.work.expect(found, Broken::NoSuchRow).unwrap_or_else(|| &NO_CELLS)
}

/// Whether the rows that enter and leave as a circle moves can be read in one turn, with this budget.
pub fn fits_in_turn(
    selection: &Selection,
    [old, new]: [Region; 2],
    cut: &Cut,
    grid: &Grid,
    budget: Duration,
) -> bool {
    let both = old.bounds.joined(new.bounds);
    let times = if old.edge().joined(new.edge()).is_thin(THIN_RING_TIMES) { THIN_RING_TIMES } else { 1 };
    top_strip(selection, both, times * Step::Lookup.within(budget), &cut.facing(new.room), grid) == both
}

/// Writes those rows at the end of a frame that keeps its shards, and settles all exceptions.
pub fn read_step([old, new]: [Region; 2], cut: &Cut, grid: &Grid, section: &mut Section) {
    let cuts = Cuts { before: cut, after: cut, is_reshaped: false, grid };
    read_strip([old, new], Pass::Both, old.bounds.joined(new.bounds), cuts, section);
    section.settle(&new.into(), usize::MAX);
}

fn read_strip([old, new]: [Region; 2], pass: Pass, strip: Rect, cuts: Cuts, section: &mut Section) {
    let (selection, before, after) = (section.selection, cuts.before, &*cuts.after.facing(new.room));
    let mut entering = Entering::default();
    let within = |region: Region| move |point| region.covers(RowId::default(), point) & strip.contains(point);
    let disc = |region: Region| Ring { inner: 0.0, ..region.edge() };
    match pass {
        Pass::Leaving => {
            search(selection, (strip, &disc(old)), within(old), &before.facing(old.room), |found, _| {
                if old.covers(found.id, found.point) && !new.covers(found.id, found.point) {
                    section.leave(found.id);
                }
            })
        }
        Pass::Entering => search(selection, (strip, &disc(new)), within(new), after, |found, shard| {
            let is_held = old.covers(found.id, found.point) && before.frontier.contains(shard);
            if new.covers(found.id, found.point) && !is_held {
                entering.add(found, section);
            }
        }),
        Pass::Both => {
            let circles = old.circle.zip(new.circle);
            let ((from, (was, _)), (to, (is, _))) = circles.expect("only circles are read together");
            // After a short step nearly every row is inside both circles or outside both.
            let may_differ = |point: Point| {
                let (old, new) = (from.distance_squared(point), to.distance_squared(point));
                !((old < was) & (new < is) | (old > was) & (new > is)) & strip.contains(point)
            };
            search(selection, (strip, &old.edge().joined(new.edge())), may_differ, after, |found, _| match (
                old.covers(found.id, found.point),
                new.covers(found.id, found.point),
            ) {
                (true, false) => section.leave(found.id),
                (false, true) => entering.add(found, section),
                _ => {}
            });
        }
    }
    entering.write(section);
}
