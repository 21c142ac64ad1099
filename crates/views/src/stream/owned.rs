//! The rows of one owner.
//!
//! Nearly always they lie in the owner's shard and nothing happens to them. But a row that is given to an
//! owner elsewhere chases it, and may be several shards behind. So once a row is shown it is followed on
//! its own, until it is no longer this owner's. A frame looks only at the rows that change or are in transit, so its
//! cost does not depend on how many the owner has.

use super::Lack;
use super::by_row::ChangesByRow;
use super::cut::{Cut, counted_marks};
use super::follow::{Trace, Whereabouts};
use crate::mirror::{Clue, Event, Kind, Mark, Mirror, Spot};
use crate::plan::Selection;
use crate::work::{Step, Work};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::{ControlFlow, RangeBounds};
use zonedb_model::log::Transit;
use zonedb_model::{Cells, FastSet, Grid, Place, Position, RowId, ShardId, Stamp, TableId};

/// What became of an owner's rows in one frame.
pub struct Belongings<'a> {
    pub owner: RowId,
    /// Each with whether the row was being followed before it.
    pub changes: Vec<(&'a Event, bool)>,
    /// The rows that changed or were in transit, and are still this owner's at the end.
    followed: BTreeMap<RowId, Whereabouts>,
    /// The shards that hold the other rows, to which nothing happened.
    at_rest_in: SmallVec<[ShardId; 2]>,
}

impl Belongings<'_> {
    /// Everywhere that the owner has a row at the frame's end.
    pub fn whereabouts(&self) -> impl Iterator<Item = Whereabouts> {
        self.followed.values().copied().chain(self.at_rest_in.iter().copied().map(Whereabouts::Held))
    }
}

pub struct Owner<'s> {
    pub row: RowId,
    pub selection: &'s Selection,
}

impl Owner<'_> {
    pub fn owns(&self, cells: &Cells) -> bool {
        cells.place() == Place::With(self.row)
    }

    fn clue(&self) -> Clue<'_> {
        Clue::Owned(&self.selection.tables, self.row)
    }

    /// Whether any row of this owner changed between the two.
    #[inline]
    pub fn is_touched(&self, start: &Cut, end: &Cut) -> bool {
        let (spot, tables) = (Spot::with(self.row), &self.selection.tables);
        start.iter().filter(|(mirror, after)| mirror.history.has_changed(tables, *after)).any(
            |(mirror, after)| {
                let mut marks = end.marks(mirror.shard, after, self.clue());
                marks.any(|(mark, _)| (mark.from == spot) | (mark.to == spot))
            },
        )
    }

    /// Visits the owner's next rows of one table in the true state at `cut`, beginning with the id `first`. It stops
    /// after about `count` in some shard, and then returns the id to go on from.
    pub fn read<'a>(
        &self,
        cut: &Cut<'a>,
        table: TableId,
        first: RowId,
        count: usize,
        mut visit: impl FnMut(RowId, &'a Cells),
    ) -> Option<RowId> {
        let next =
            cut.iter().filter_map(|(mirror, _)| mirror.owned_now(self.row, table, first).nth(count)).min();
        let ids = (Included(first), next.map_or(Unbounded, Excluded));
        let held = cut.iter().flat_map(|(mirror, position)| {
            cut.work.add(Step::Lookup, 1);
            mirror.owned_at(position, self.row, table, first, next, cut.work)
        });
        let moving = self.transits(cut).map(|(_, transit)| (transit.row.id, &transit.row.cells));
        for (id, cells) in held.chain(moving.filter(|(id, _)| id.table() == table && ids.contains(id))) {
            cut.work.add(Step::Lookup, 1);
            visit(id, cells);
        }
        next
    }

    /// The owner's rows that are in transit at `cut`, each with the shard that it left.
    fn transits<'a>(&self, cut: &Cut<'a>) -> impl Iterator<Item = (ShardId, &'a Transit)> {
        let of_shard = |from| cut.transits_with(from, Some(self.row)).map(move |it| (from, it));
        cut.frontier.shards().flat_map(of_shard).filter(|(_, transit)| self.selection.reads(transit.row.id))
    }

    /// The rows that the client lacks after the frontier has gained shards, which may bring a row that is chasing
    /// its owner. `belongings` is `None` if nothing happened to the owner's rows in the frame.
    pub fn brought_in<'a>(
        &self,
        before: &Cut<'a>,
        after: &Cut<'a>,
        belongings: Option<&Belongings>,
    ) -> Vec<(RowId, &'a Cells)> {
        let joined = after.iter().filter(|(mirror, _)| !before.frontier.contains(mirror.shard));
        let held = joined.flat_map(|(mirror, position)| self.held_in(mirror, position, after.work));
        let moving = self.transits(after).map(|(_, transit)| (transit.row.id, &transit.row.cells));
        let were_moving: FastSet<_> = self.transits(before).map(|(_, transit)| transit.row.id).collect();
        let is_shown = |id| belongings.map_or(were_moving.contains(&id), |it| it.followed.contains_key(&id));
        held.chain(moving)
            .inspect(|_| after.work.add(Step::Lookup, 1))
            .filter(|(id, _)| !is_shown(*id))
            .collect()
    }

    fn held_in<'a>(
        &self,
        mirror: &'a Mirror,
        position: Position,
        work: &Work,
    ) -> impl Iterator<Item = (RowId, &'a Cells)> {
        self.selection
            .tables
            .iter()
            .flat_map(move |table| mirror.owned_at(position, self.row, *table, RowId::default(), None, work))
    }

    /// Follows the rows to which something happens from `start` to `end`. `path` is the owner's own changes meanwhile,
    /// and `whereabouts` is where it was at the start.
    pub fn follow<'a>(
        &self,
        start: &Cut<'a>,
        end: &Cut<'a>,
        whereabouts: Whereabouts,
        path: &[&Event],
        grid: &Grid,
    ) -> Result<Belongings<'a>, Lack> {
        let notable = self.notable_rows(start, end, whereabouts, path);
        let is_notable = |id: RowId| notable.as_ref().is_none_or(|ids| ids.contains(&id));
        let (changes, followed, at_rest_in) = Default::default();
        let mut belongings = Belongings { owner: self.row, changes, followed, at_rest_in };
        let spot = Spot::with(self.row);
        let is_owned = |mark: &Mark| mark.from == spot || mark.to == spot;
        let mut by_row = ChangesByRow::new(self.clue(), &is_owned, end);
        let moving =
            |(from, it): (_, &Transit)| (it.row.id, Whereabouts::Moving { from, to: it.to, seq: it.seq });
        let mut stirring: BTreeMap<_, _> = self.transits(start).map(moving).collect();
        for (mirror, after) in start.iter() {
            let changes = end.marks(mirror.shard, after, self.clue());
            for (mark, event) in changes
                .filter(|(mark, _)| mark.from == spot && self.selection.reads(mark.id) && is_notable(mark.id))
            {
                if event.old.as_ref().is_some_and(|old| old.since <= after) {
                    stirring.insert(mark.id, Whereabouts::Held(mirror.shard));
                }
            }
            end.work.add(Step::Lookup, 1);
            if self.held_in(mirror, after, end.work).any(|(id, _)| !stirring.contains_key(&id)) {
                belongings.at_rest_in.push(mirror.shard);
            }
        }
        // The last change of each row that following it has already passed.
        let mut passed = BTreeMap::new();
        for (row, whereabouts) in stirring {
            let trace = Trace::from(&start.frontier, row, whereabouts, grid);
            passed.insert(row, self.follow_row(trace, &mut by_row, grid, &mut belongings)?);
        }
        for event in self.gains(start, end, path).into_iter().filter(|event| is_notable(event.id)) {
            if event.kind == Kind::Emit {
                belongings.changes.push((event, false));
            } else if passed.get(&event.id).is_none_or(|stamp| *stamp < event.stamp) {
                belongings.changes.push((event, false));
                passed.insert(
                    event.id,
                    self.follow_row(Trace::after(event), &mut by_row, grid, &mut belongings)?,
                );
            }
        }
        Ok(belongings)
    }

    /// The only rows that need following, or `None` if all do.
    ///
    /// Most changes in a large market are beyond a result's limit, or fail its filters. While the owner stays in one shard,
    /// a row that has only such changes, all in that shard, is as good as at rest.
    fn notable_rows(
        &self,
        start: &Cut,
        end: &Cut,
        owner: Whereabouts,
        path: &[&Event],
    ) -> Option<FastSet<RowId>> {
        let (Whereabouts::Held(here) | Whereabouts::Gone(here)) = owner else { return None };
        if !self.selection.is_filtered || path.iter().any(|event| Whereabouts::after(event) != owner) {
            return None;
        }
        let (spot, mut notable) = (Spot::with(self.row), FastSet::default());
        for (mirror, after) in start.iter() {
            for (mark, event) in end.marks(mirror.shard, after, self.clue()) {
                if (mark.from == spot || mark.to == spot) && self.selection.reads(mark.id) {
                    end.work.add(Step::Change, 2);
                    let mut values = event.old().into_iter().chain(&event.new);
                    let is_unseen = values.all(|cells| !self.selection.passes(mark.id, cells));
                    if !(is_unseen && mirror.shard == here && event.kind == Kind::Local) {
                        notable.insert(mark.id);
                    }
                }
            }
        }
        Some(notable)
    }

    fn follow_row<'a>(
        &self,
        trace: Trace,
        by_row: &mut ChangesByRow<'_, 'a>,
        grid: &Grid,
        belongings: &mut Belongings<'a>,
    ) -> Result<Stamp, Lack> {
        let (mut lost, end) = (None, by_row.end);
        end.work.add(Step::Lookup, 1);
        let changes = |shard, after| by_row.of(trace.row, shard, after);
        let whereabouts = trace.follow_among(changes, end, grid, |event| {
            if !matches!(event.kind, Kind::Arrive { .. }) {
                belongings.changes.push((event, true));
            }
            if event.new.as_ref().is_some_and(|cells| self.owns(cells)) {
                return ControlFlow::Continue(());
            }
            lost = Some(event.stamp);
            ControlFlow::Break(())
        })?;
        if lost.is_none() {
            belongings.followed.insert(trace.row, whereabouts);
        }
        Ok(lost.unwrap_or(Stamp(u64::MAX)))
    }

    /// The changes at which a row may begin to be followed and the owner's events, in the order that they happened.
    fn gains<'a>(&self, start: &Cut<'a>, end: &Cut<'a>, path: &[&Event]) -> Vec<&'a Event> {
        let mut spans: Vec<_> =
            start.iter().map(|(mirror, after)| (mirror, after, end.at(mirror.shard).1)).collect();
        for (index, event) in
            path.iter().enumerate().filter(|(_, event)| !start.frontier.contains(event.at.shard))
        {
            if event.old.is_none() && matches!(Whereabouts::after(event), Whereabouts::Held(_)) {
                let (mirror, last) = end.at(event.at.shard);
                let leaving = path[index..]
                    .iter()
                    .find(|later| !matches!(Whereabouts::after(later), Whereabouts::Held(_)));
                spans.push((
                    mirror,
                    event.at.position.previous(),
                    leaving.map_or(last, |leaving| leaving.at.position),
                ));
            }
        }
        let spot = Spot::with(self.row);
        let is_gain = |mark: &Mark| mark.to == spot && self.selection.reads(mark.id);
        let events = spans.into_iter().flat_map(|(mirror, after, upto)| {
            let marks = counted_marks(&mirror.history, after, upto, self.clue(), end.work);
            marks.filter(|(mark, _)| is_gain(mark)).map(|(_, event)| event)
        });
        let is_seen =
            |event: &&Event| !matches!(event.kind, Kind::Depart { to, .. } if !start.frontier.contains(to));
        let mut gains: Vec<_> = events.filter(is_seen).collect();
        gains.sort_by_key(|event| event.stamp);
        gains
    }
}
