//! Reads the rows of a selection with a limit in their order, from the mirrors' sorted indexes.

use super::binding::Target;
use super::cut::Cut;
use crate::mirror::{Extent, Spot};
use crate::plan::{IndexRange, Limit, Selection};
use crate::work::Step;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::ops::{Bound, ControlFlow, RangeBounds};
use zonedb_model::order::Rank;
use zonedb_model::{Cells, FastMap, Grid, ShardId};

/// How far the indexes have been read.
pub struct Cursor {
    after: Option<Rank>,
    /// The last rank to read, if there is one.
    pub until: Option<Rank>,
    /// How many entries to take from each index next. It doubles while filters reject them.
    batch: usize,
}

impl Cursor {
    pub fn new(after: Option<Rank>, limit: &Limit) -> Self {
        Self { after, until: None, batch: limit.count }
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
            _ => (
                target.room().map_or(Extent::Positioned, Extent::In),
                target.region().zones(grid).filter_map(|zone| cut.get(zone)).collect(),
            ),
        };
        let share = (rows / (mirrors.len() * limit.ranges.len()).max(1)).max(1);
        let (mut ranges, mut are_complete) = (SmallVec::<[_; 1]>::new(), true);
        for &(mirror, position) in &mirrors {
            for range in &limit.ranges {
                let coarser = mirror.substitute(extent, &range.by).map(|by| range.within(by));
                let range = coarser.map_or(Cow::Borrowed(range), Cow::Owned);
                are_complete &= mirror.sort(extent, &range.by, position, share, cut.work);
                ranges.push(((mirror, position), range));
            }
        }
        let indexes = || ranges.iter().map(|(at, range)| (*at, &**range));
        if !are_complete {
            return false;
        }

        // All ranks up to `end` are among those taken from the indexes, or are of rows in transit.
        let (count, mut end, mut taken) = (self.batch.min(share), None::<Rank>, Vec::new());
        for ((mirror, position), range) in indexes() {
            let bounds = self.bounds(range, until);
            let mut ranks =
                mirror.ranks((extent, &range.by, range.group), position, bounds.0, count, cut.work);
            ranks.retain(|rank| bounds.contains(rank));
            end = end.into_iter().chain(ranks.get(count - 1).cloned()).min();
            taken.push((ranks, mirror, position));
        }
        let is_next = |rank: &Rank| {
            self.after.as_ref().is_none_or(|after| rank > after)
                && [end.as_ref(), until].into_iter().flatten().all(|last| rank <= last)
        };
        let matches = |(rank, cells, _): &(Rank, &Cells, _)| {
            target.covers(selection, rank.id, Spot::of(Some(cells)))
                && target.is_open_to(cells)
                && selection.passes_filters(rank.id, cells)
        };
        let mut found = Vec::new();
        for (mut ranks, mirror, position) in taken {
            ranks.retain(is_next);
            cut.work.add(Step::Lookup, ranks.len());
            let unchanged =
                Vec::from_iter(ranks.iter().map(|rank| mirror.unchanged_since(position, rank.id)));
            let changed =
                ranks.iter().zip(&unchanged).filter(|(_, it)| it.is_none()).map(|(rank, _)| rank.id);
            let lost = FastMap::from_iter(mirror.lost_values(position, &changed.collect(), cut.work));
            let rows = ranks.into_iter().zip(unchanged).filter_map(|(rank, cells)| {
                let cells = cells.or_else(|| lost.get(&rank.id).copied())?;
                Some((rank, cells, [mirror.shard; 2]))
            });
            found.extend(rows.filter(matches));
        }
        for source in cut.frontier.shards() {
            for transit in cut.transits_with(source, target.owner()).filter(|it| selection.reads(it.row.id)) {
                cut.work.add(Step::Change, 2);
                let row = (
                    limit.rank(transit.row.id, &transit.row.cells),
                    &transit.row.cells,
                    [source, transit.to],
                );
                found.extend(Some(row).filter(|row| is_next(&row.0) && matches(row)));
            }
        }
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.dedup_by(|a, b| a.0 == b.0);
        let is_stopped =
            found.iter().try_for_each(|(rank, cells, shard)| visit(rank, cells, *shard)).is_break();
        (self.after, self.batch) = (end, count.saturating_mul(2));
        is_stopped || self.after.is_none()
    }

    /// The ranks of one index that remain to be read.
    fn bounds<'r>(
        &'r self,
        range: &'r IndexRange,
        until: Option<&'r Rank>,
    ) -> (Bound<&'r Rank>, Bound<&'r Rank>) {
        let start = match self.after.as_ref() {
            Some(after) if *after >= range.first => Bound::Excluded(after),
            _ => Bound::Included(&range.first),
        };
        (start, range.last.iter().chain(until).min().map_or(Bound::Unbounded, Bound::Included))
    }
}
