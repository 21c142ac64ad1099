//! Finds the pivots of a full nearest K, and of a result that has reached its limit.
//!
//! A frame matches its changes by the *bound* of its start: the reach of the K-th row, or the cutoff of the last.
//! That takes in every change of the true result for as long as no fewer rows are within it. Once there are fewer, a row
//! from beyond it belongs to the result. If any such row then changes, the frame must have ended first (S2).

use super::area::{Lens, Reach};
use super::cut::{Cut, counted_marks};
use super::follow::{Anchor, point_of};
use super::{Lack, Request, Stream};
use crate::mirror::{Clue, Event, Kind, Mark, Spot};
use crate::plan::{Scope, Selection};
use smallvec::SmallVec;
use zonedb_model::{Cells, Frontier, Grid, RowId, Stamp};

/// A selection is crowded where it has more than this many changes within that many microseconds. Each frame costs a search
/// of the whole result. So a crowd whose clients needed a frame for each row that crosses their bounds
/// would never catch up, and in a crowd a frame runs on until it spans that long instead (queries-261, queries-481).
const CROWD_CHANGES: usize = 8;
const CROWD_MICROS: u64 = 1_000_000;

/// How far the search for the first such pivot has got.
#[derive(Default)]
pub struct BoundSearch {
    /// How many of the live queries have been looked at.
    seen: usize,
    first: Option<Stamp>,
}

impl Stream {
    /// The stamp at which a frame must end for some bound. After `Lack::Time` it may be called again with the same `end`.
    pub(super) fn first_pivot_of_bounds(
        &self,
        search: &mut BoundSearch,
        end: &Cut,
        request: &Request,
    ) -> Result<Option<Stamp>, Lack> {
        let mut has_worked = false;
        for query in &self.live[search.seen..] {
            if has_worked && request.is_overdue() {
                return Err(Lack::Time);
            }
            for (selection, reach) in query.plan.selections.iter().zip(&query.reaches) {
                if reach.is_some() || selection.limit.as_ref().is_some_and(|it| it.cutoff.is_some()) {
                    let bound = Bound::new(selection, &self.anchors, *reach, request.feeds.grid());
                    let pivot = bound.first_pivot(&self.frontier, end, search.first);
                    (search.first, has_worked) = (search.first.into_iter().chain(pivot).min(), true);
                }
            }
            search.seen += 1;
        }
        Ok(search.first)
    }
}

/// Where a frame that `began` at one stamp ends for a pivot, in a selection that has these changes next.
fn end_of_crowd<'a>(began: Stamp, pivot: Stamp, mut changes: impl Iterator<Item = &'a Event>) -> Stamp {
    let is_crowded = changes.nth(CROWD_CHANGES).is_some_and(|event| event.stamp.0 <= pivot.0 + CROWD_MICROS);
    if is_crowded { Stamp(began.min(pivot).0 + CROWD_MICROS).max(pivot) } else { pivot }
}

pub(super) struct Bound<'s> {
    selection: &'s Selection,
    /// For a selection by area: as far as it reaches, and with its whole radius.
    lenses: Option<(Lens<'s>, Lens<'s>)>,
}

impl<'s> Bound<'s> {
    pub(super) fn new(
        selection: &'s Selection,
        anchors: &[Anchor],
        reach: Option<Reach>,
        grid: &Grid,
    ) -> Self {
        let lens = |reach| Lens::new(selection, anchors, reach, grid);
        Self { selection, lenses: lens(reach).zip(lens(None)) }
    }

    /// The stamp at which the frame from `start` must end. It looks no further than `until`.
    fn first_pivot(&self, start: &Frontier, end: &Cut, until: Option<Stamp>) -> Option<Stamp> {
        let goes_beyond = |stamp| end.iter().any(|(mirror, upto)| mirror.history.stamp_at(upto) > stamp);
        let began = start.iter().map(|(shard, after)| end.at(shard).0.history.stamp_at(after)).max()?;
        // A frame that is crowded from its first change to its end has no pivot that would count.
        let (near, whole) = self.lenses.unzip();
        let mut changes = self.changes(start, end, until);
        let first = changes.next()?.stamp;
        if !goes_beyond(end_of_crowd(began, first, changes)) {
            return None;
        }
        // Until the result is short, only the changes within the bound matter. In a crowd those are a small part.
        let (mut last, mut surplus) =
            self.first_shortage(self.changes_in(near, start, end, (None, until)))?;
        let (mut changes, mut short_since) = (self.changes_in(whole, start, end, (Some(last), until)), None);
        while let Some(event) = changes.next() {
            if event.stamp > last {
                short_since = short_since.or(Some(last)).filter(|_| surplus < 0);
                last = event.stamp;
            }
            let (gain, is_beyond) = self.weigh(event);
            if let Some(pivot) = short_since.filter(|_| is_beyond) {
                let later = end_of_crowd(began, pivot, changes);
                return (later == pivot || goes_beyond(later)).then_some(later);
            }
            surplus += gain;
        }
        None
    }

    /// The first stamp after which fewer rows are within the bound than at the start, and the difference.
    fn first_shortage<'a>(&self, changes: impl Iterator<Item = &'a Event>) -> Option<(Stamp, i64)> {
        let (mut last, mut surplus) = (Stamp(0), 0);
        for event in changes {
            if event.stamp > last && surplus < 0 {
                break;
            }
            (last, surplus) = (last.max(event.stamp), surplus + self.weigh(event).0);
        }
        (surplus < 0).then_some((last, surplus))
    }

    /// How many rows a change adds within the bound, and whether it has a value that only the bound keeps out.
    fn weigh(&self, event: &Event) -> (i64, bool) {
        let [was, is] = [event.old(), event.new.as_ref()].map(|it| self.has_within(event.id, it?));
        let gain = i64::from(is == Some(true)) - i64::from(was == Some(true));
        (if event.kind == Kind::Emit { 0 } else { gain }, [was, is].contains(&Some(false)))
    }

    /// `None` for a value that would not match even with no bound.
    fn has_within(&self, id: RowId, cells: &Cells) -> Option<bool> {
        let is_near = match (self.lenses, self.selection.owner()) {
            (Some((near, whole)), _) => {
                near.covers(id, point_of(Some(cells)).filter(|point| whole.covers(id, *point))?)
            }
            (None, Some(owner)) if Spot::of(Some(cells)) != Spot::with(owner) => return None,
            (None, _) => true,
        };
        self.selection.passes_filters(id, cells).then(|| is_near && self.selection.passes(id, cells))
    }

    fn may_see(&self, lens: Option<Lens>, mark: &Mark) -> bool {
        self.selection.reads(mark.id)
            && match &self.selection.scope {
                Scope::Keys(rows) => rows.binary_search(&mark.id).is_ok(),
                Scope::Shared(_) => self.selection.names(mark.id),
                Scope::OwnedBy(owner) => [mark.from, mark.to].contains(&Spot::with(*owner)),
                _ => lens.is_none_or(|lens| lens.may_see(mark)),
            }
    }

    /// The frame's changes that may concern it, in the order of their stamps.
    pub(super) fn changes<'a>(
        &self,
        start: &Frontier,
        end: &Cut<'a>,
        until: Option<Stamp>,
    ) -> impl Iterator<Item = &'a Event> {
        self.changes_in(self.lenses.map(|(_, whole)| whole), start, end, (None, until))
    }

    /// Those that `lens` may see, and that are stamped after the first stamp and no later than the second.
    fn changes_in<'a>(
        &self,
        lens: Option<Lens<'s>>,
        start: &Frontier,
        end: &Cut<'a>,
        (since, until): (Option<Stamp>, Option<Stamp>),
    ) -> impl Iterator<Item = &'a Event> {
        let tables = &self.selection.tables;
        let clue = lens.map_or(Clue::Tables(tables), |lens| lens.clue());
        let is_change = |event: &&Event| !matches!(event.kind, Kind::Arrive { from } if start.contains(from));
        let mut shards = SmallVec::<[_; 4]>::new();
        for (shard, after) in start.iter() {
            let (mirror, upto) = end.at(shard);
            if mirror.history.has_changed(tables, after) {
                let after = since.map_or(after, |since| after.max(mirror.history.position_by_stamp(since)));
                let upto = until.map_or(upto, |until| upto.min(mirror.history.position_by_stamp(until)));
                let marks = counted_marks(&mirror.history, after, upto, clue, end.work);
                let events = marks.filter(move |(mark, _)| self.may_see(lens, mark)).map(|(_, event)| event);
                shards.push(events.filter(is_change).peekable());
            }
        }
        std::iter::from_fn(move || {
            let heads = shards.iter_mut().filter_map(|events| Some((events.peek()?.stamp, events)));
            heads.min_by_key(|(stamp, _)| *stamp)?.1.next()
        })
    }
}
