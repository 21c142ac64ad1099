//! Reads the rows of a selection with a limit in their order, from the mirrors' sorted indexes.

use super::binding::Target;
use super::cut::Cut;
use crate::mirror::{Extent, Spot, Whose};
use crate::plan::{IndexRange, Limit, Selection};
use crate::work::Step;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::BinaryHeap;
use std::ops::{Bound, ControlFlow, RangeBounds};
use zonedb_model::order::Rank;
use zonedb_model::{Cells, Grid, ShardId};

/// How far the indexes have been read.
pub struct Cursor {
    after: Option<Rank>,
    /// The last rank to read, if there is one.
    pub until: Option<Rank>,
    /// How many entries to take from each index next. It doubles while filters reject them.
    batch: usize,
    /// How many more entries to take before the next pass over the rows that the indexes lack. Each such pass reads all
    /// of those, so one for each batch would make the cost quadratic in the changes since the cut.
    before_next_pass: usize,
    /// The next pass does not wait beyond this rank, up to which the last one saw a whole limit of further rows.
    enough_by: Option<Rank>,
    /// If entries have been taken since the last pass: the last of them, and the matching rows among them.
    ahead: Option<Rank>,
    unvisited: Vec<(Rank, Cells, [ShardId; 2])>,
}

impl Cursor {
    pub fn new(after: Option<Rank>, limit: &Limit) -> Self {
        Self {
            after,
            until: None,
            batch: limit.count,
            before_next_pass: 0,
            enough_by: None,
            ahead: None,
            unvisited: Vec::new(),
        }
    }

    /// Visits, in order, the next rows of the true state at `cut` that the target covers and that pass the filters.
    /// Each comes with the shard that has it, or the two that it is between. It looks at no more than about `rows` rows, and returns
    /// whether it has reached the end or was told to stop.
    pub fn read(
        &mut self,
        selection: &Selection,
        target: &Target,
        cut: &Cut,
        grid: &Grid,
        rows: usize,
        mut visit: impl FnMut(&Rank, &Cells, [ShardId; 2]) -> ControlFlow<()>,
    ) -> bool {
        let until = self.until.clone();
        let until = until.as_ref();
        let limit = selection.limit.as_ref().expect("the selection has a limit");
        let (extent, mirrors): (_, Vec<_>) = match *target {
            Target::Owner(owner) => (Extent::OwnedBy(owner), cut.iter().collect()),
            Target::Shared => (Extent::Unplaced, cut.get(grid.shared_shard()).into_iter().collect()),
            _ => (Extent::Positioned, target.region().zones(grid).filter_map(|zone| cut.get(zone)).collect()),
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
        let matches = |(rank, cells, _): &(Rank, &Cells, _)| {
            target.covers(selection, rank.id, Spot::of(Some(cells)))
                && selection.passes_filters(rank.id, cells)
        };
        let mut found = Vec::new();
        for (rank, mirror, position) in taken.into_iter().filter(|(rank, ..)| is_next(rank)) {
            cut.work.add(Step::Lookup, 1);
            self.before_next_pass = self.before_next_pass.saturating_sub(1);
            let row = mirror.unchanged_since(position, rank.id).map(|cells| (rank, cells, [mirror.shard; 2]));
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
                    mirror.lost_at(position, table, Whose::In(target.region().bounds), cut.work)
                }
                Extent::Unplaced => {
                    cut.work.add(Step::Point, mirror.cost_of_past(position));
                    mirror.changed_since(position, table).collect()
                }
            };
            lost.into_iter().map(|(id, cells)| (id, cells, [mirror.shard; 2]))
        });
        let moving = cut.frontier.shards().flat_map(|source| {
            let transits = cut.transits_with(source, target.owner());
            transits.map(move |transit| (transit.row.id, &transit.row.cells, [source, transit.to]))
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
