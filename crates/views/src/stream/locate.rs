//! Finds where a row was when a selection came to name it.
//!
//! A search tells where the row is now. A client that is catching up may need it as it was a minute ago, so the row is
//! traced back through its arrivals. A snapshot's rows are traced forward from their searches instead.

use super::cut::{Cut, counted_marks};
use super::follow::{Anchor, Trace, Whereabouts};
use super::reader::{Reader, Time};
use super::{Closing, Sighting, Wait};
use crate::Broken;
use crate::mirror::{Clue, Kind};
use crate::work::Step;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::{Cells, Position, RowId, ShardId, rare};

impl<'a> Reader<'_, 'a> {
    /// `cut` has all the shards of the frame's end, as they were at `time`. After `None` the draft lacks a search or a
    /// mirror for the row, and has noted that.
    pub fn locate(&mut self, row: RowId, time: Time, cut: &Cut<'a>) -> Result<Option<Anchor>, Wait> {
        cut.work.add(Step::Lookup, 2);
        let (stream, grid) = (self.stream, self.request.mirrors.grid());
        let sighting = stream.starting.goal.sightings.get(&row).copied().filter(|_| time == Time::END);
        let located = if let Some(anchor) = stream.anchor(row) {
            let trace = Trace::from(self.start, row, anchor.whereabouts, grid);
            self.trace_forward(
                anchor,
                cut.work.expect(trace, Broken::NoSuchShard).ok_or(Wait::Search(row))?,
                cut,
            )?
        } else if let Some(sighting) = sighting.or_else(|| stream.starting.named_sighting(row)) {
            self.trace_from_search(row, sighting, time, cut)?
        } else {
            rare!("gateway: a frame waits for a row that a column names");
            self.findings.rows.push(row);
            None
        };
        let Some(anchor) = located else { return Ok(None) };
        for shard in anchor.whereabouts.shards(row, grid) {
            if !self.require(shard, FeedFilter::of_row(row), time) {
                return Ok(None);
            }
            self.join(shard, time)?;
        }
        Ok(located)
    }

    fn trace_from_search(
        &mut self,
        row: RowId,
        Sighting { shard, position, exists }: Sighting,
        time: Time,
        cut: &Cut<'a>,
    ) -> Result<Option<Anchor>, Wait> {
        let is_there = match time {
            Time::END => self.require_since(shard, FeedFilter::of_row(row), Some(Since::Position(position))),
            _ => self.require(shard, FeedFilter::of_row(row), time),
        };
        if !is_there {
            return Ok(None);
        }
        self.join(shard, time)?;
        let (mirror, reached) = cut.at(shard);
        if reached < position {
            return match time {
                Time::END if mirror.head() < position => Err(Wait::Progress(shard)),
                Time::END => {
                    let closing = Closing::of(self.request.mirrors, &cut.frontier, mirror.head_stamp());
                    Err(closing.map_or(Wait::Progress(self.end.held_by.unwrap_or(shard)), Wait::Closing))
                }
                _ => self.trace_back(row, (shard, position), time, cut),
            };
        }
        if position < mirror.history.oldest() {
            rare!("gateway: a search went stale");
            return Err(Wait::Search(row));
        }
        let whereabouts = if exists { Whereabouts::Held(shard) } else { Whereabouts::Gone(shard) };
        let anchor = Anchor::new(row, whereabouts, mirror.row_at(position, row, cut.work));
        let found_at = [(shard, position)].into_iter().collect();
        let trace = Trace::from(&found_at, row, whereabouts, self.request.mirrors.grid());
        self.trace_forward(anchor, trace.expect("that is its shard"), cut).map_err(|_| Wait::Search(row))
    }

    /// Follows a row's changes up to `cut`.
    fn trace_forward(
        &mut self,
        mut anchor: Anchor,
        mut trace: Trace,
        cut: &Cut,
    ) -> Result<Option<Anchor>, Wait> {
        let (row, grid) = (anchor.row, self.request.mirrors.grid());
        while !anchor.is_ignored() {
            let shard = anchor.whereabouts.next_in(row, grid);
            if !self.require_since(shard, FeedFilter::of_row(row), Some(trace.since())) {
                return Ok(None);
            }
            let after = trace.start_in(cut.at(shard).0).ok_or(Wait::Past(shard, trace.since()))?;
            for (mark, event) in cut.marks(shard, after, Clue::Row(row)).filter(|(mark, _)| mark.id == row) {
                (anchor, trace) = (Anchor::after(mark, event), Trace::after(event));
                if anchor.whereabouts.next_in(row, grid) != shard {
                    break;
                }
            }
            if anchor.whereabouts.next_in(row, grid) == shard {
                break;
            }
        }
        Ok(Some(anchor))
    }

    /// `found` is where a search found the row after `cut`, or found that it does not exist.
    fn trace_back(
        &mut self,
        row: RowId,
        found: (ShardId, Position),
        time: Time,
        cut: &Cut,
    ) -> Result<Option<Anchor>, Wait> {
        rare!("gateway: a row that a column names is traced back");
        let home = self.request.mirrors.grid().home(row.key());
        let at = |whereabouts, cells: Option<&Cells>| Some(Anchor::new(row, whereabouts, cells));
        // The shards in which it may have been, each with a position by which it had left.
        let (mut leads, mut next, mut is_complete) = (vec![found], 0, true);
        let mut deleted_in = home;
        while let Some(&(shard, known)) = leads.get(next) {
            next += 1;
            if !self.require(shard, FeedFilter::of_row(row), time) {
                is_complete = false;
                continue;
            }
            self.join(shard, time)?;
            let (mirror, reached) = cut.at(shard);
            if let Some(cells) = mirror.row_at(reached, row, cut.work) {
                return Ok(at(Whereabouts::Held(shard), Some(cells)));
            }
            if let Some(transit) = cut.transit_of(shard, row) {
                let moving = Whereabouts::Moving { from: shard, to: transit.to, seq: transit.seq };
                return Ok(at(moving, Some(&transit.row.cells)));
            }
            if mirror.head() < known {
                return Err(Wait::Progress(shard));
            }
            let mut lead = |other: ShardId, position| {
                if leads.iter().all(|(shard, _)| *shard != other) {
                    leads.push((other, mirror.dependency_at(position, other)));
                }
            };
            // A row that left before the cut is on its way, or in the shard that it left for.
            mirror.transits_of(reached, row).for_each(|it| lead(it.to, reached));
            let mut later = counted_marks(&mirror.history, reached, mirror.head(), Clue::Row(row), cut.work);
            let first = later.find(|(mark, _)| mark.id == row).map(|(_, event)| event);
            let is_first = |(heard, _): &(Position, _)| first.is_none_or(|event| *heard < event.at.position);
            let tombstone = mirror.tombstone_after(reached, row).filter(is_first);
            match (tombstone, first.map(|event| (event.kind, event.at.position))) {
                (Some((heard, from)), _) => {
                    lead(from, heard);
                    deleted_in = from;
                }
                (_, Some((Kind::Arrive { from }, arrival))) => lead(from, arrival),
                _ => lead(home, reached),
            }
        }
        let gone = || at(Whereabouts::Gone(last_to_delete(row, &leads, cut).unwrap_or(deleted_in)), None);
        Ok(if is_complete { gone() } else { None })
    }
}

/// The shard that must stay in the frontier for a row that does not exist, since its home may not have heard yet.
fn last_to_delete(row: RowId, leads: &[(ShardId, Position)], cut: &Cut) -> Option<ShardId> {
    let marks = leads
        .iter()
        .flat_map(|&(shard, _)| cut.marks(shard, cut.at(shard).0.history.oldest(), Clue::Row(row)));
    let deletions = marks.filter(|(mark, event)| mark.id == row && event.new.is_none());
    deletions.max_by_key(|(_, event)| event.stamp).map(|(_, event)| event.at.shard)
}
