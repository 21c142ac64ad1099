//! Keeps a result with a limit at that many rows.
//!
//! A frame's changes are matched against the old cutoff, so after them the client has every matching row up to that
//! cutoff, which may be more rows than the limit or fewer. If any change could have moved the cutoff, a scan reads the
//! first rows of the mirrors' sorted indexes. It finds the new cutoff, and the rows between the two enter or leave.
//! So a change beyond the cutoff costs one comparison, and any other about as many lookups as the limit.

use super::area::{Lens, Region};
use super::cut::Cut;
use super::follow::point_of;
use super::scan::Turn;
use super::section::Section;
use crate::mirror::{Extent, Whose};
use crate::plan::{IndexRange, Limit, Scope, Selection};
use crate::work::Step;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::BinaryHeap;
use std::ops::{Bound, ControlFlow, RangeBounds};
use zonedb_model::order::Rank;
use zonedb_model::{Cells, FastSet, Grid, RowId, ShardId, rare};

/// A scan of a selection by area or by owner that has a limit. Regions mean nothing to a selection by owner.
pub struct Top {
    phase: Phase,
    /// What the client has, if it keeps its rows.
    had: Option<Had>,
    region: Region,
    cursor: Cursor,
    /// The new cutoff, once the first phase is over.
    pub cutoff: Option<Rank>,
}

/// The rows that a client has after a frame's changes: those in `region` up to the old cutoff.
struct Had {
    region: Region,
    /// Except for these rows of an owner, which have come with shards that joined the frontier.
    lacks: FastSet<RowId>,
}

enum Phase {
    /// Reading the first rows, of which this many are still to be found.
    Entering(usize),
    /// Reading the rows that the client has, for those that are no longer among the first.
    Leaving,
    /// Reading the whole result at the frame's start, since the selection has turned to another owner.
    Dropping,
}

/// How far the indexes have been read.
struct Cursor {
    after: Option<Rank>,
    /// How many entries to take from each index next. It doubles while filters reject them.
    batch: usize,
    /// How many more entries to take before the next pass over the rows that the indexes lack. Each such pass reads all
    /// of those, so one for each batch would make the cost quadratic in the changes since the cut.
    before_next_pass: usize,
    /// The next pass does not wait beyond this rank, up to which the last one saw a whole limit of further rows.
    enough_by: Option<Rank>,
    /// If entries have been taken since the last pass: the last of them, and the matching rows among them.
    ahead: Option<Rank>,
    unvisited: Vec<(Rank, Cells, ShardId)>,
}

impl Top {
    /// Writes a whole result.
    pub fn snapshot(limit: &Limit, region: Region) -> Self {
        let cursor = Cursor::new(None, limit);
        Self { phase: Phase::Entering(limit.count), had: None, region, cursor, cutoff: None }
    }

    /// Corrects a result after a frame's changes.
    pub fn refill(limit: &Limit, old: Region, new: Region, lacks: FastSet<RowId>) -> Self {
        Self { had: Some(Had { region: old, lacks }), ..Self::snapshot(limit, new) }
    }

    /// Makes every row of a result leave.
    pub fn dropping(limit: &Limit) -> Self {
        Self { phase: Phase::Dropping, ..Self::snapshot(limit, Region::default()) }
    }

    /// Reads about `rows` more rows. `old` is the selection as it was aimed at the frame's start, and `new` has the
    /// scope of its end. Returns whether the scan is finished.
    pub fn step(
        &mut self,
        [old, new]: [&Selection; 2],
        turn: Turn,
        rows: usize,
        section: &mut Section,
    ) -> bool {
        let limit = old.limit.as_ref().expect("the selection has a limit");
        let (is_area, grid) = (matches!(new.scope, Scope::Within { .. } | Scope::Rect(_)), turn.grid);
        let (lens, cutoff) = (Lens { selection: new, region: self.region }, &mut self.cutoff);
        match (&mut self.phase, &self.had) {
            (Phase::Entering(missing), had) => {
                let is_over = self.cursor.read(lens, turn.after, None, grid, rows, |rank, cells, shard| {
                    let is_had = had.as_ref().is_some_and(|had| {
                        let was_in_view = || {
                            turn.before.frontier.contains(shard)
                                && is_in_scope(Lens { selection: old, region: had.region }, rank.id, cells)
                        };
                        limit.admits(rank) && !had.lacks.contains(&rank.id) && (!is_area || was_in_view())
                    });
                    if !is_had {
                        section.enter(new, rank.id, cells);
                    }
                    *missing -= 1;
                    *cutoff = (*missing == 0).then(|| rank.clone());
                    if *missing == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                });
                let Some(had) = had.as_ref().filter(|_| is_over) else { return is_over };
                // While the scope stays the same, only rows beyond the new cutoff can leave.
                let has_turned = had.region != self.region;
                let after = cutoff.clone().filter(|_| !has_turned);
                let has_surplus =
                    after.as_ref().is_some_and(|after| limit.cutoff.as_ref().is_none_or(|old| after < old));
                (self.phase, self.cursor) = (Phase::Leaving, Cursor::new(after, limit));
                !has_turned && !has_surplus
            }
            (Phase::Leaving, Some(had)) => {
                let (cut, old) = (
                    if is_area { turn.before } else { turn.after },
                    Lens { selection: old, region: had.region },
                );
                self.cursor.read(old, cut, limit.cutoff.as_ref(), grid, rows, |rank, cells, _| {
                    let stays =
                        is_in_scope(lens, rank.id, cells) && cutoff.as_ref().is_none_or(|it| rank <= it);
                    if !stays && !had.lacks.contains(&rank.id) {
                        rare!("gateway: a row is pushed past a limit");
                        section.leave(rank.id);
                    }
                    ControlFlow::Continue(())
                })
            }
            _ => {
                let old = Lens { selection: old, region: self.region };
                self.cursor.read(old, turn.start, limit.cutoff.as_ref(), grid, rows, |rank, _, _| {
                    section.leave(rank.id);
                    ControlFlow::Continue(())
                })
            }
        }
    }
}

fn is_in_scope(lens: Lens, id: RowId, cells: &Cells) -> bool {
    match lens.selection.scope {
        Scope::OwnedBy(owner) => Extent::of(cells) == Some(Extent::OwnedBy(owner)),
        Scope::Shared(_) => lens.selection.names(id),
        _ => point_of(Some(cells)).is_some_and(|point| lens.covers(id, point)),
    }
}

impl Cursor {
    fn new(after: Option<Rank>, limit: &Limit) -> Self {
        Self {
            after,
            batch: limit.count,
            before_next_pass: 0,
            enough_by: None,
            ahead: None,
            unvisited: Vec::new(),
        }
    }

    /// Visits, in order, the next rows of the true state at `cut` that are in the lens's scope and pass its filters, up to
    /// the rank `until`. Each comes with the shard that has it. It looks at no more than about `rows` rows, and returns
    /// whether it has reached the end or was told to stop.
    fn read(
        &mut self,
        lens: Lens,
        cut: &Cut,
        until: Option<&Rank>,
        grid: &Grid,
        rows: usize,
        mut visit: impl FnMut(&Rank, &Cells, ShardId) -> ControlFlow<()>,
    ) -> bool {
        let selection = lens.selection;
        let limit = selection.limit.as_ref().expect("the selection has a limit");
        let (extent, mirrors): (_, Vec<_>) = match selection.scope {
            Scope::OwnedBy(owner) => (Extent::OwnedBy(owner), cut.iter().collect()),
            Scope::Shared(_) => (Extent::Unplaced, cut.get(grid.shared_shard()).into_iter().collect()),
            _ => (Extent::Positioned, lens.zones(grid).filter_map(|zone| cut.get(zone)).collect()),
        };
        let share = (rows / (mirrors.len() * limit.ranges.len()).max(1)).max(1);
        let (mut ranges, mut are_complete) = (SmallVec::<[_; 1]>::new(), true);
        for &(mirror, position) in &mirrors {
            for range in &limit.ranges {
                let coarser = mirror.substitute(extent, &range.by).map(|by| range.within(by));
                let range = coarser.map_or(Cow::Borrowed(range), Cow::Owned);
                are_complete &= mirror.sort(extent, &range.by, share, cut.work);
                ranges.push(((mirror, position), range));
            }
        }
        let indexes = || ranges.iter().map(|(at, range)| (*at, &**range));
        if !are_complete {
            return false;
        }

        // The indexes are as of the mirrors' heads. All ranks up to `end` are among those taken from them.
        let (count, mut end, mut taken) = (self.batch.min(share), None::<Rank>, Vec::new());
        for ((mirror, position), range) in indexes() {
            let bounds = self.bounds(range, until);
            let mut ranks = mirror.ranks(extent, &range.by, range.group, bounds.0, count);
            cut.work.add(Step::Change, 1 + ranks.len());
            ranks.retain(|rank| bounds.contains(rank));
            end = end.into_iter().chain(ranks.get(count - 1).cloned()).min();
            taken.extend(ranks.into_iter().map(|rank| (rank, mirror, position)));
        }
        let is_next = |rank: &Rank| {
            self.after.as_ref().is_none_or(|after| rank > after)
                && [end.as_ref(), until].into_iter().flatten().all(|last| rank <= last)
        };
        let matches = |(rank, cells, _): &(Rank, &Cells, ShardId)| {
            is_in_scope(lens, rank.id, cells) && selection.passes_filters(rank.id, cells)
        };
        let mut found = Vec::new();
        for (rank, mirror, position) in taken.into_iter().filter(|(rank, ..)| is_next(rank)) {
            cut.work.add(Step::Lookup, 1);
            self.before_next_pass = self.before_next_pass.saturating_sub(1);
            let row = mirror.unchanged_since(position, rank.id).map(|cells| (rank, cells, mirror.shard));
            found.extend(row.filter(matches));
        }
        self.batch = count.saturating_mul(2);
        let may_have_enough = self.unvisited.len() + found.len() >= limit.count
            || self.enough_by.is_some() && end >= self.enough_by;
        if end.is_some() && self.before_next_pass > 0 && !may_have_enough {
            self.unvisited.extend(found.into_iter().map(|(rank, cells, shard)| (rank, cells.clone(), shard)));
            self.ahead = end;
            return false;
        }

        // The indexes lack the values that rows had at the cut and have since lost, and the rows in transit.
        let changed = indexes().flat_map(|((mirror, position), range)| {
            let table = range.by.table;
            let lost = match extent {
                Extent::OwnedBy(owner) => mirror.lost_at(position, table, Whose::OwnedBy(owner), cut.work),
                Extent::Positioned => {
                    mirror.lost_at(position, table, Whose::In(lens.region.bounds), cut.work)
                }
                Extent::Unplaced => {
                    cut.work.add(Step::Point, mirror.cost_of_past(position));
                    mirror.changed_since(position, table).collect()
                }
            };
            lost.into_iter().map(|(id, cells)| (id, cells, mirror.shard))
        });
        let moving = cut.frontier.shards().flat_map(|source| {
            let transits = cut.transits_with(source, selection.owner());
            transits.map(move |transit| (transit.row.id, &transit.row.cells, source))
        });
        let (mut passed, mut further) = (0, BinaryHeap::new());
        for (id, cells, shard) in changed.chain(moving).filter(|(id, ..)| selection.reads(*id)) {
            passed += 2;
            let row = (limit.rank(id, cells), cells, shard);
            if is_next(&row.0) {
                found.extend(Some(row).filter(matches));
            } else if end.as_ref().is_some_and(|end| row.0 > *end)
                && (further.len() < limit.count || Some(&row.0) < further.peek())
                && matches(&row)
            {
                further.push(row.0);
                if further.len() > limit.count {
                    further.pop();
                }
            }
        }
        cut.work.add(Step::Change, passed);

        // A row that has changed since it was taken from an index is found twice.
        let earlier = std::mem::take(&mut self.unvisited);
        found.extend(earlier.iter().map(|(rank, cells, shard)| (rank.clone(), cells, *shard)));
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.dedup_by(|a, b| a.0 == b.0);
        let is_stopped =
            found.iter().try_for_each(|(rank, cells, shard)| visit(rank, cells, *shard)).is_break();
        (self.after, self.ahead) = (end, None);
        self.enough_by = further.peek().filter(|_| further.len() == limit.count).cloned();
        // As many as take about as long as this pass has.
        self.before_next_pass = passed * Step::Change as usize / Step::Lookup as usize;
        is_stopped || self.after.is_none()
    }

    /// The ranks of one index that remain to be read.
    fn bounds<'r>(
        &'r self,
        range: &'r IndexRange,
        until: Option<&'r Rank>,
    ) -> (Bound<&'r Rank>, Bound<&'r Rank>) {
        let start = match self.ahead.as_ref().or(self.after.as_ref()) {
            Some(after) if *after >= range.first => Bound::Excluded(after),
            _ => Bound::Included(&range.first),
        };
        (start, range.last.iter().chain(until).min().map_or(Bound::Unbounded, Bound::Included))
    }
}
