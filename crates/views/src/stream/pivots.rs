//! Ends a frame at each *pivot*: a change after which a query is about another place, another owner or other keys.
//!
//! A frame matches all its changes as its queries were aimed at its start. If it ran on past a pivot, a client that is
//! behind would hear the place that its player had left, and miss the place where it was. So the frame ends at the
//! pivot's logical timestamp in every shard, the shards of the new aim join there, and the next frame goes on from it.

use super::area::Lens;
use super::bounds::Bound;
use super::cut::{Cut, counted_marks};
use super::follow::{Anchor, Whereabouts, point_of};
use super::references::first_drops;
use super::survey::{Survey, index_of};
use super::{Lack, Stream};
use crate::mirror::{Clue, Event, Mark};
use crate::plan::{Reference, Selection};
use crate::work::Step;
use crate::{Mirrors, Want};
use zonedb_model::feed::Since;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Field;
use zonedb_model::{FastMap, FastSet, Frontier, Grid, Key, RowId, Sieve, Stamp};

impl Stream {
    /// The stamp at which a frame must end that would otherwise go to `end`, if there is a pivot on the way.
    /// It looks at about `limit` changes for each selection.
    pub(super) fn first_pivot(
        &self,
        feeds: &dyn Mirrors,
        end: &Cut,
        limit: usize,
    ) -> Result<Option<Stamp>, Lack> {
        let mut search = Search { stream: self, feeds, grid: feeds.grid(), end, first: None };
        if Bug::FramesPassPivots.is_planted() {
            return Ok(None);
        }
        for query in &self.live {
            for (selection, reach) in query.plan.selections.iter().zip(&query.reaches) {
                if let Some(reference) = &selection.reference {
                    search.columns(reference)?;
                }
                if let Some(owner) = selection.owner() {
                    search.owner(owner)?;
                }
                if let Some((centre, _)) = selection.walks_with() {
                    search.centre(selection, centre, reach.is_some(), limit)?;
                }
            }
        }
        Ok(search.first)
    }

    /// Call before the stream moves to `next`, which the client may not be told unless it `is_news`.
    #[inline]
    pub(super) fn note_untold(&mut self, feeds: &dyn Mirrors, next: &Frontier, is_news: bool) {
        if is_news {
            return;
        }
        let moved = next.iter().filter(|(shard, position)| self.frontier.get(*shard) != Some(*position));
        let heads =
            moved.filter_map(|(shard, _)| feeds.mirror(shard)).map(|it| it.history.stamp_at(it.head()));
        self.untold = heads.fold(self.untold, Stamp::max);
    }

    /// Whether the stream has gone beyond one of a survey's pivots without a frame, as it does if the pivot's shard is
    /// heard late. The client must then be told how far it has got first, or its next frame would run past the pivot.
    pub(super) fn has_passed_pivot_untold(&self, survey: &Survey) -> bool {
        let is_aimed_by = |row: RowId, selection: &Selection| {
            selection.owner() == Some(row)
                || selection.walks_with().is_some_and(|(centre, _)| centre == row)
                || selection.reference.as_ref().is_some_and(|it| it.found.through.contains(&row))
        };
        let firsts = survey.paths.iter().filter_map(|path| path.first());
        firsts.filter(|event| event.stamp < self.untold).any(|event| {
            self.live.iter().flat_map(|query| &query.plan.selections).any(|it| is_aimed_by(event.id, it))
        })
    }

    /// Whether a survey's frame passes a column's change together with earlier changes of what the column then stops
    /// naming. It may not have those (R7), and no later frame can. That happens if the client has had a later
    /// transaction of some shard, which a joining shard must catch up with.
    pub(super) fn skips_last_changes(&self, survey: &Survey, grid: &Grid) -> bool {
        let path = |row: &RowId| &survey.paths[index_of(&self.anchors, *row)];
        let skips = |(selection, then): (&Selection, &Selection)| {
            let Some(reference) = &selection.reference else { return false };
            let through = &reference.found.through;
            // When each key first stopped being named. A list's first change may drop none.
            let mut dropped = FastMap::<Key, Stamp>::default();
            for (level, (row, (_, column))) in through.iter().zip(&reference.columns).enumerate() {
                let renamings = path(row).iter().copied().filter(|it| renames(column, it));
                for (key, stamp) in first_drops(&reference.found, level, column, renamings, survey.end.work) {
                    let first = dropped.entry(key).or_insert(stamp);
                    *first = stamp.min(*first);
                }
            }
            let Some(last) = dropped.values().max() else { return false };
            let is_lost = |event: &Event| {
                let key = selection.owner().unwrap_or(event.id).key();
                let is_left_out = match selection.owner() {
                    Some(_) => selection.lasting_owner(then).is_none(),
                    None => {
                        let named = then.reference.as_ref().map_or(&[][..], |it| &it.found.keys);
                        !named.contains(&key) || then.has_lapsed(event.id)
                    }
                };
                is_left_out && dropped.get(&key).is_some_and(|stamp| event.stamp < *stamp)
            };
            let bound = Bound::new(selection, &self.anchors, None, grid);
            bound.changes(&self.frontier, &survey.end, Some(Stamp(last.0 - 1))).any(is_lost)
        };
        self.names_in_passing(survey)
            || survey.next.0.iter().any(|(id, next)| {
                let query = self.live.iter().find(|query| query.subscription.id == *id);
                query.is_some_and(|query| query.plan.selections.iter().zip(&next.selections).any(skips))
            })
    }

    /// Whether a column gains a key within a survey's frame, and drops it again. The stream has not followed what that
    /// key names, so it cannot tell whether the frame lacks a change of it.
    fn names_in_passing(&self, survey: &Survey) -> bool {
        let selections =
            self.live.iter().filter(|it| it.plan.has_references).flat_map(|it| &it.plan.selections);
        let references = selections.filter_map(|selection| selection.reference.as_ref());
        references.flat_map(|it| it.found.through.iter().zip(&it.columns)).any(|(row, (_, column))| {
            let Ok(index) = self.anchors.binary_search_by_key(row, |anchor| anchor.row) else { return false };
            let (path, mut gained) = (&survey.paths[index], FastSet::default());
            path.len() > 1
                && path.iter().filter(|it| renames(column, it)).any(|event| {
                    let [old, new] = [event.old(), event.new.as_ref()]
                        .map(|cells| FastSet::from_iter(Reference::keys_in(column, cells)));
                    survey.end.work.add(Step::Change, old.len() + new.len());
                    gained.extend(new.difference(&old).copied());
                    !gained.is_subset(&new)
                })
        })
    }
}

/// Whether the event may have changed the column. Unlike [`renames`], this decodes nothing.
pub(super) fn touches(column: &Field, event: &Event) -> bool {
    event.old.is_none() || event.new.is_none() || event.changed.contains(column.id)
}

fn renames(column: &Field, event: &Event) -> bool {
    if !touches(column, event) {
        return false;
    }
    let [old, new] = [event.old(), event.new.as_ref()].map(|it| it.map(|it| column.read(it)));
    !event.is_arrival() && old != new
}

struct Search<'s, 'a> {
    stream: &'s Stream,
    feeds: &'s dyn Mirrors,
    grid: &'s Grid,
    end: &'s Cut<'a>,
    first: Option<Stamp>,
}

impl<'s, 'a> Search<'s, 'a> {
    fn note(&mut self, stamp: Stamp) {
        self.first = Some(self.first.map_or(stamp, |first| first.min(stamp)));
    }

    fn anchor(&self, row: RowId) -> Anchor {
        self.stream.anchors[index_of(&self.stream.anchors, row)]
    }

    /// An anchor's changes in the shard where it is, up to the first pivot so far. Each comes with whether it takes
    /// the row out of that shard, or deletes it. That is always a pivot, so no search has to look further.
    fn changes(&self, row: RowId) -> Result<impl Iterator<Item = (&'a Event, bool)> + use<'s, 'a>, Lack> {
        let (grid, work) = (self.grid, self.end.work);
        let shard = self.anchor(row).whereabouts.next_in(row, grid);
        let after = self.stream.frontier.get(shard).expect("a frontier has its anchors");
        let (mirror, upto) = self.end.at(shard);
        if !mirror.sieve.passes(row) {
            let since = Some(Since::Position(after));
            return Err(Lack::Shards(vec![Want { shard, since, sieve: Sieve::of_row(row) }]));
        }
        let upto = self.first.map_or(upto, |first| upto.min(mirror.history.position_by_stamp(first)));
        let marks = counted_marks(&mirror.history, after, upto, Clue::Row(row), work);
        let events = marks.filter(move |(mark, _)| mark.id == row).map(|(_, event)| event);
        Ok(events.map(move |event| (event, Whereabouts::after(event) != Whereabouts::Held(shard))))
    }

    /// An owner's events are logged where it is, or in its home once it has been deleted.
    fn owner(&mut self, row: RowId) -> Result<(), Lack> {
        if let Some((event, _)) = self.changes(row)?.find(|(_, leaves)| *leaves) {
            self.note(event.stamp);
        }
        Ok(())
    }

    /// The frame that passes a column's change has no change of what the column named before (R7). So all that came
    /// before that change gets a frame of its own.
    fn columns(&mut self, reference: &Reference) -> Result<(), Lack> {
        for (row, (_, column)) in reference.found.through.iter().zip(&reference.columns) {
            let renames = |event| renames(column, event);
            let Some((event, _)) = self.changes(*row)?.find(|(event, leaves)| *leaves || renames(event))
            else {
                continue;
            };
            let (frontier, before) = (&self.stream.frontier, Stamp(event.stamp.0 - 1));
            let has_news_before = renames(event)
                && !reference.found.keys.is_empty()
                && Cut::latest(self.feeds, frontier, frontier, Some(before))?.frontier != *frontier;
            self.note(if has_news_before { before } else { event.stamp });
        }
        Ok(())
    }

    /// A step of an area's centre is a pivot only if it makes a difference to some change before the next step.
    /// `is_full` says that the selection is a nearest K with K rows.
    fn centre(&mut self, selection: &Selection, row: RowId, is_full: bool, limit: usize) -> Result<(), Lack> {
        let (start, grid) = (self.anchor(row), self.grid);
        let lens =
            |point| Lens::new(selection, &[Anchor { point, ..start }], None, grid).expect("it is by area");
        let (mut point, mut step, mut budget) = (start.point, None, limit);
        // The last item stands for the frame's end.
        for change in self.changes(row)?.map(Some).chain([None]) {
            let next = change.map(|(event, leaves)| (point_of(event.new.as_ref()), leaves));
            if next == Some((point, false)) {
                continue;
            }
            let until = change.map(|(event, _)| event.stamp);
            if let Some(since) = step.filter(|_| point != start.point) {
                let (lenses, span) = ([lens(start.point), lens(point)], (since, until.or(self.first)));
                if !self.is_mirrored(lenses[1]) || self.differ(lenses, is_full, span, &mut budget) {
                    self.note(since);
                    break;
                }
            }
            match next.zip(until) {
                Some(((next, false), stamp)) => (point, step) = (next, Some(stamp)),
                Some((_, stamp)) => {
                    self.note(stamp);
                    break;
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Whether the stream's frontier has all the changes that a lens sees.
    fn is_mirrored(&self, lens: Lens) -> bool {
        self.end.work.add(Step::Change, 4);
        lens.zones(self.grid).all(|zone| {
            self.stream.frontier.contains(zone) && self.end.at(zone).0.sieve.includes(lens.sieve(self.grid))
        })
    }

    /// Whether two lenses may disagree on a change that is stamped after the first stamp, and no later than the second.
    /// They are taken to once the budget is spent. How far a full nearest K reaches from another centre is not known.
    fn differ(
        &self,
        [old, new]: [Lens; 2],
        is_full: bool,
        (since, until): (Stamp, Option<Stamp>),
        budget: &mut usize,
    ) -> bool {
        let bounds = [old, new].map(|lens| lens.region.bounds);
        let bounds = bounds.into_iter().filter(|it| it.size() > 0).reduce(|old, new| old.joined(new));
        let clue = Clue::Area(&old.selection.tables, bounds.unwrap_or_default());
        let differ_on = |mark: &Mark| {
            [mark.from.point(), mark.to.point()].into_iter().any(|point| {
                let (was, is) = (old.covers(mark.id, point), new.covers(mark.id, point));
                (was != is) | (was & is_full)
            })
        };
        self.stream.frontier.iter().any(|(shard, after)| {
            let (mirror, upto) = self.end.at(shard);
            let history = &mirror.history;
            if after == upto || history.stamp_at(upto) <= since {
                return false;
            }
            let after = after.max(history.position_by_stamp(since));
            let upto = until.map_or(upto, |until| upto.min(history.position_by_stamp(until)));
            let marks = counted_marks(history, after, upto, clue, self.end.work);
            marks.filter(|(mark, _)| old.selection.reads(mark.id)).any(|(mark, _)| {
                *budget = budget.saturating_sub(1);
                *budget == 0 || differ_on(mark)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mirror::{Kind, Version};
    use zonedb_model::schema::Type;
    use zonedb_model::{Cells, ColumnId, ColumnSet, Position, ShardId, TableId, Value};

    /// Bug queries-2590. The cells differ in a way that shows only if they are decoded.
    #[test]
    fn a_change_of_other_columns_does_not_decode_the_one_that_aims_a_query() {
        let column =
            Field { id: ColumnId(1), name: "marks".into(), kind: Type::Bool, optional: true, default: None };
        let [old, new] = [false, true].map(|value| Cells::new([(column.id, Value::Bool(value))]));
        let event = |changed| Event {
            stamp: Stamp(1),
            changed,
            update: None,
            kind: Kind::Local,
            at: zonedb_protocol::At { shard: ShardId(0), position: Position(1) },
            id: RowId::new(TableId(0), Key(1)),
            old: Some(Version { cells: old.clone(), since: Position(0) }),
            new: Some(new.clone()),
        };
        assert!(renames(&column, &event(ColumnSet::ALL)));
        assert!(!renames(&column, &event(ColumnSet::default())));
    }
}
