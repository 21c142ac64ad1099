//! The rows of one owner.
//!
//! Nearly always they lie in the owner's shard and nothing happens to them. But a row that is given to an
//! owner elsewhere chases it, and may be several shards behind. So once a row is shown it is followed on
//! its own, until it is no longer this owner's.

use super::Lack;
use super::cut::Cut;
use super::follow::{Trace, Whereabouts};
use crate::mirror::{Clue, Event, Kind, Mark, Spot};
use crate::plan::Selection;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use zonedb_model::{Cells, Grid, Place, RowId, Stamp};

/// What became of an owner's rows in one frame.
#[derive(Default)]
pub struct Belongings<'a> {
    /// Each with whether the row was being followed before it.
    pub changes: Vec<(&'a Event, bool)>,
    /// Those that are followed at the end.
    pub rows: BTreeMap<RowId, Whereabouts>,
}

pub struct Owner<'s> {
    pub row: RowId,
    pub selection: &'s Selection,
}

impl Owner<'_> {
    pub fn owns(&self, cells: &Cells) -> bool {
        cells.place() == Place::With(self.row)
    }

    /// Whether any row of this owner changed between the two.
    #[inline]
    pub fn is_touched(&self, start: &Cut, end: &Cut) -> bool {
        let spot = Spot::with(self.row);
        start.iter().filter(|(mirror, after)| mirror.history.has_changed(&self.selection.tables, *after)).any(
            |(mirror, after)| {
                let upto = end.at(mirror.shard).1;
                mirror
                    .history
                    .events(after, upto, Clue::Tables(&self.selection.tables), |mark| {
                        (mark.from == spot) | (mark.to == spot)
                    })
                    .next()
                    .is_some()
            },
        )
    }

    /// The owner's rows in the true state at `cut`.
    pub fn rows_at<'a>(&self, cut: &Cut<'a>) -> Vec<(RowId, &'a Cells, Whereabouts)> {
        let mut rows = Vec::new();
        for (mirror, position) in cut.iter() {
            let from = mirror.shard;
            rows.extend(
                mirror.owned_at(position, self.row).map(|(id, cells)| (id, cells, Whereabouts::Held(from))),
            );
            for transit in cut.transits_from(from).filter(|transit| self.owns(&transit.row.cells)) {
                rows.push((
                    transit.row.id,
                    &transit.row.cells,
                    Whereabouts::Moving { from, to: transit.to, seq: transit.seq },
                ));
            }
        }
        rows.retain(|(id, _, _)| self.selection.reads(*id));
        rows
    }

    /// `path` is the owner's own changes from `start` to `end`.
    pub fn follow<'a>(
        &self,
        start: &Cut<'a>,
        end: &Cut<'a>,
        path: &[&Event],
        grid: &Grid,
    ) -> Result<Belongings<'a>, Lack> {
        let mut belongings = Belongings::default();
        // The last change of each row that following it has already passed.
        let mut passed = BTreeMap::new();
        for (row, _, whereabouts) in self.rows_at(start) {
            passed.insert(
                row,
                self.follow_row(
                    Trace::from(&start.frontier, row, whereabouts, grid),
                    end,
                    grid,
                    &mut belongings,
                )?,
            );
        }
        for event in self.gains(start, end, path) {
            if passed.get(&event.id).is_none_or(|stamp| *stamp < event.stamp) {
                belongings.changes.push((event, false));
                passed.insert(event.id, self.follow_row(Trace::after(event), end, grid, &mut belongings)?);
            }
        }
        Ok(belongings)
    }

    fn follow_row<'a>(
        &self,
        trace: Trace,
        end: &Cut<'a>,
        grid: &Grid,
        belongings: &mut Belongings<'a>,
    ) -> Result<Stamp, Lack> {
        let mut lost = None;
        let whereabouts = trace.follow(end, grid, |event| {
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
            belongings.rows.insert(trace.row, whereabouts);
        }
        Ok(lost.unwrap_or(Stamp(u64::MAX)))
    }

    /// The changes at which a row may begin to be followed, in the order that they happened.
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
            mirror
                .history
                .events(after, upto, Clue::Tables(&self.selection.tables), is_gain)
                .collect::<Vec<_>>()
        });
        let is_seen =
            |event: &&Event| !matches!(event.kind, Kind::Depart { to, .. } if !start.frontier.contains(to));
        let mut gains: Vec<_> = events.filter(is_seen).collect();
        gains.sort_by_key(|event| event.stamp);
        gains
    }
}
