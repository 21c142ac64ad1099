//! Loads the band of a nearest K or a limit, by a search of the selection's state as it was after a step.

use super::super::band::{Band, Ranks, margin};
use super::super::binding::{Binding, Candidate, Target};
use super::super::cut::{Cut, counted_marks};
use super::super::follow::find_all;
use super::super::nearest::Nearest;
use super::super::ordered::Cursor;
use super::super::reader::Time;
use super::super::request::Stop;
use super::super::section::Change;
use super::rebind::BindingRow;
use super::{Context, Walk};
use crate::mirror::{Clue, Spot};
use crate::work::Step;
use std::ops::ControlFlow;
use zonedb_model::order::Rank;
use zonedb_model::{Cells, Rect, RowId, rare};

/// A search for a band, which may take several turns.
pub enum Loader {
    Nearest(Nearest),
    Ordered(Cursor, Vec<Rank>),
}

impl Walk {
    /// Takes a nearest K's band through a step, if it can still tell the last row afterwards. Any other is loaded again.
    pub(super) fn carry_rim(
        &self,
        mut band: Box<Band>,
        before: &Binding,
        changes: &[Change],
        cx: &Context,
    ) -> Option<Box<Band>> {
        let Band::Nearest(rim) = &mut *band else { return None };
        let (centre, _) = before.target.region().circle.and(self.binding.target.region().circle)?;
        cx.reader.end.work.add(Step::Lookup, 1);
        rim.move_centre(centre)?;
        band.apply(cx.selection, &self.binding, changes)?;
        band.agrees_with(&self.binding).filter(|_| self.joined.is_empty())?;
        rare!("gateway: a centre steps without a search");
        Some(band)
    }

    /// Finds the result's last row just after `time`, if the selection keeps only its first rows and that row is needed.
    pub(super) fn rank(
        &mut self,
        loader: &mut Option<Box<Loader>>,
        time: Time,
        cx: &Context,
    ) -> Result<(), Stop> {
        let (selection, reader, grid) = (cx.selection, &*cx.reader, cx.reader.request.mirrors.grid());
        if let Some(band) = &self.band {
            band.set_last(&mut self.binding, selection, grid, reader.end.work);
            return Ok(());
        }
        let region = self.binding.target.region();
        self.watch(region.bounds, region.edge());
        let Some(count) = selection.count() else { return Ok(()) };
        if loader.is_none() && self.is_quiet_until_next_step(time, cx) {
            rare!("gateway: a centre steps on before its result's last row is needed");
            return Ok(());
        }
        let counting = self.joined.iter().filter(|(_, from)| *from <= time).map(|(shard, _)| *shard);
        let cut = reader.cut_at(time, reader.start.shards().chain(counting));
        // A search of an index can stop anywhere at no loss, and one of an area reads some buckets twice if it does.
        let budget =
            if selection.limit.is_some() { reader.request.budget } else { reader.request.longest_budget };
        let band = loop {
            if let Some(band) = self.search(loader, (count, Step::Lookup.within(budget)), time, &cut, cx) {
                break band;
            }
            rare!("gateway: the search for a result's last row takes several steps");
            if cut.work.spent() >= budget {
                return Err(Stop::Budget);
            }
        };
        band.set_last(&mut self.binding, selection, grid, reader.end.work);
        band.rim().inspect(|rim| self.watch(rim.bounds(grid), rim.ring()));
        (self.band, self.loads) = (Some(band.into()), self.loads + 1);
        Ok(())
    }

    /// Whether the centre moves again within the frame, and nothing changes in its whole area from `time` up to and including
    /// that step. No change is then judged by the last row, so a late client needs no search for each step of a quiet walk.
    fn is_quiet_until_next_step(&self, time: Time, cx: &Context) -> bool {
        let (selection, reader) = (cx.selection, &*cx.reader);
        let next = self.binding_row.iter().map(BindingRow::next_time).fold(Time::END, Time::min);
        if next == Time::END {
            return false;
        }
        let whole = self.binding.whole_region(selection, reader.request.mirrors.grid());
        let Some(area) = whole.map(|it| it.bounds).filter(|area| area.size() > 0) else { return false };
        let clue = match self.binding.target.room() {
            Some(room) => Clue::Across(&selection.tables, [Some(room), None], Rect::default()),
            None => Clue::Area(&selection.tables, area),
        };
        reader.start.shards().chain(self.joined()).all(|shard| {
            let [after, upto] = [time.just_before(), next].map(|time| reader.position(shard, time));
            let history = &reader.end.at(shard).0.history;
            !counted_marks(history, after, upto, clue, reader.end.work)
                .any(|(mark, _)| selection.reads(mark.id) && (mark.from.is_in(area) || mark.to.is_in(area)))
        })
    }

    /// Looks at about `rows` more rows for the first `count`, and returns the band if the search is over.
    fn search(
        &self,
        loader: &mut Option<Box<Loader>>,
        (count, rows): (usize, usize),
        time: Time,
        cut: &Cut,
        cx: &Context,
    ) -> Option<Band> {
        let (selection, target, grid) =
            (self.binding.aimed(cx.selection), &self.binding.target, cx.reader.request.mirrors.grid());
        let rank = |id: RowId, cells: &Cells| {
            let value = Candidate::new(selection, id, Spot::of(Some(cells)), cells)?;
            value.rank.filter(|_| target.covers(selection, id, value.spot)).map(|rank| *rank)
        };
        if let Target::Keys(_) | Target::Nothing = target {
            cut.work.add(Step::Lookup, self.keys.len());
            let cut = cx.reader.cut_at(time, cx.reader.end.frontier.shards());
            let values = find_all(self.keys.iter().map(|it| (it.anchor.row, it.anchor.whereabouts)), &cut);
            return Some(Band::Ordered(Ranks::new(
                count,
                values.into_iter().filter_map(|(id, cells)| rank(id, cells)).collect(),
                None,
            )));
        }
        match &mut **loader.get_or_insert_with(|| match &selection.limit {
            Some(limit) => Loader::Ordered(Cursor::new(None, limit), Vec::new()).into(),
            None => Loader::Nearest(Nearest::new(selection, target.region(), grid)).into(),
        }) {
            Loader::Nearest(search) => {
                search.step(selection, cut, grid, rows).then(|| Band::Nearest(search.rim()))
            }
            Loader::Ordered(cursor, found) => {
                // Filters may make each further row costly to find, and one search is enough for most frames.
                let wanted = count.saturating_add((4usize.saturating_pow(self.loads) - 1).min(margin(count)));
                let is_over = cursor.read(selection, target, cut, grid, rows, |rank, _, _| {
                    found.push(rank.clone());
                    if found.len() == wanted { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                });
                let found = is_over.then(|| std::mem::take(found))?;
                let high = found.last().filter(|_| found.len() == wanted).cloned();
                Some(Band::Ordered(Ranks::new(count, found, high)))
            }
        }
    }
}
