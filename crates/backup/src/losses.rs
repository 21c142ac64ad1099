//! Finding the older points that a backup has had, and can no longer restore.
//!
//! A point counts only while all that it needs reads back intact. The catalogs say which points a timeline has had. They can
//! be lost with it, so the world keeps a [`Receipt`] for each timeline.

use crate::dependencies::succeeded;
use crate::horizon::{back, oldest_kept};
use crate::replay::{Culprit, Failure};
use crate::scrub::Scrub;
use crate::{Backup, Inspection, Location, Receipt, Result};
use std::time::Duration;
use zonedb_format::backup::objects::{Catalog, Landmark, segment_name};
use zonedb_model::Timestamp;

/// A run of points whose objects the store has lost or damaged.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    start: Start,
    /// The point after them.
    pub(crate) after: Timestamp,
}

/// What is known of where a loss begins.
#[derive(Clone, Debug, PartialEq)]
enum Start {
    /// This is the point before it.
    After(Timestamp),
    /// No point is before it. This is how the backup stood at its last point, or at the point after it if no segment is left
    /// that names that one. Unlike the newest catalog, it will not list the gap for this loss. It comes with its timeline's
    /// own retention.
    OldestOf(Catalog, Duration),
    /// No point is before it, and the backup once reached back to this time, with this retention.
    Receipt(Timestamp, Duration),
}

impl Loss {
    fn new(before: Option<Timestamp>, catalog: Catalog, keep: Duration, after: Timestamp) -> Self {
        Self { start: before.map_or(Start::OldestOf(catalog, keep), Start::After), after }
    }

    /// Where its gap begins, given the newest catalog. What would have expired anyway is left out.
    pub(crate) fn began(&self, newest: &Catalog, keep: Duration) -> Option<Timestamp> {
        let covered = |catalog: &Catalog| catalog.newest.map_or(Duration::ZERO, |it| it.covered);
        match &self.start {
            Start::After(time) => Some(*time),
            Start::OldestOf(then, own) => oldest_kept(
                then,
                keep.max(*own).saturating_sub(covered(newest).saturating_sub(covered(then))),
            ),
            Start::Receipt(time, own) => Some(back(self.after, keep.max(*own)).max(*time)),
        }
    }
}

/// One search of a timeline, from its newest base to its oldest.
#[derive(Default)]
pub(crate) struct Pass {
    /// The first segment of the last base whose points have been looked at.
    reached: Option<u64>,
    scrub: Scrub,
}

impl Backup<'_> {
    /// Looks whether the store still has what the points of one older base need. Each call takes the next older base, and the
    /// call after the oldest starts again. It is one step of [`Location::find_losses`], and by itself only lists objects.
    pub fn find_loss(&self, inspection: &mut Inspection) -> Result<Option<Loss>> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else { return Ok(None) };
        let pass = inspection.passes.entry(self.timeline()).or_default();
        let reached = pass.reached.unwrap_or(newest.first_segment);
        // A base's last point needs all that its earlier ones do, except for games that were replaced meanwhile.
        let last = self.newest_where(|it| it.first_segment < reached)?;
        let whole = self.newest_whole(last)?;
        // Where an agent has started over, no later point needs the segments before the new base. They may have held points.
        let next = last.map_or(self.first, |it| it.segment + 1);
        let between = (next..reached).map(|number| (segment_name(number), Culprit::Segment(number)));
        let is_sound = whole == last && succeeded(self.find_all(between.collect()))?;
        let loss = if is_sound { None } else { self.loss(whole, last, next.max(reached))? };
        pass.reached = whole.map(|it| it.first_segment);
        Ok(loss)
    }

    /// The points of the base that begins with this segment which lack a game that was replaced before its last point.
    fn find_lost_games(&self, first_segment: u64) -> Result<Vec<Loss>> {
        let (mut later, mut losses) =
            (self.newest_where(|it| it.first_segment <= first_segment)?, Vec::new());
        let base = later.map(|it| it.first_segment);
        while let Some(Landmark { segment, game_versions: [version, _], .. }) = later {
            let last = self.newest_where(|it| it.segment < segment && it.game_versions[0] < version)?;
            let Some(last) = last.filter(|it| Some(it.first_segment) == base) else { break };
            later = self.newest_whole(Some(last))?;
            if later != Some(last) {
                losses.extend(self.loss(later, Some(last), last.segment + 1)?);
            }
        }
        Ok(losses)
    }

    fn newest_whole(&self, candidate: Option<Landmark>) -> Result<Option<Landmark>> {
        self.newest_passing(candidate, |it| self.find_dependencies(it).map(|()| *it))
    }

    /// The loss of the points after `whole`, through `last` and up to the first whole one from segment `low` on.
    fn loss(&self, whole: Option<Landmark>, last: Option<Landmark>, low: u64) -> Result<Option<Loss>> {
        let Some((after, mut catalog)) = self.first_whole(low)? else { return Ok(None) };
        if let Some(last) = last {
            catalog.gaps.retain(|gap| gap.to <= last.time);
            catalog.newest = Some(last);
        }
        let keep = self.longest_keep()?;
        // Another agent may have deleted what has expired meanwhile.
        Ok((self.first_unexpired()? == self.first)
            .then(|| Loss::new(whole.map(|it| it.time), catalog, keep, after)))
    }

    /// The time and the catalog of the first point, from segment `low` on, for which the store lists all that it needs.
    pub(crate) fn first_whole(&self, mut low: u64) -> Result<Option<(Timestamp, Catalog)>> {
        while let Some((number, catalog)) = self.first_catalog(low..=self.last.unwrap_or_default())? {
            low = number + 1;
            let Some(point) = catalog.newest.filter(|it| it.segment == number) else { continue };
            let last_to_fail = match self.find_dependencies(&point) {
                Ok(()) => return Ok(Some((point.time, catalog))),
                Err(Failure::Error(error)) => return Err(error),
                Err(Failure::Flaw(_, Culprit::Game(version))) => {
                    self.newest_where(|it| it.game_versions[0] <= version)?
                }
                Err(Failure::Flaw(..)) => self.newest_where(|it| it.first_segment <= point.first_segment)?,
            };
            low = last_to_fail.map_or(low, |it| low.max(it.segment + 1));
        }
        Ok(None)
    }
}

impl Location<'_> {
    /// Reads back the next older base of each timeline, and the last points of the earlier timelines. Give each loss to
    /// [`Agent::note_loss`](crate::Agent::note_loss).
    pub fn find_losses(mut self, inspection: &mut Inspection) -> Result<Vec<Loss>> {
        inspection.passes.retain(|id, _| self.readable().iter().any(|it| it.backup.timeline() == *id));
        for backup in self.chain.iter_mut().map(|it| &mut it.backup) {
            let pass = inspection.passes.entry(backup.timeline()).or_default();
            if pass.reached.is_none() {
                pass.scrub.begin_pass();
            }
            backup.scrub = Some(pass.scrub.clone());
        }
        let (chain, mut losses) = (self.readable(), Vec::new());
        for (index, timeline) in chain.iter().enumerate() {
            let backup = &timeline.backup;
            let reached = inspection.passes[&backup.timeline()].reached;
            losses.extend(backup.find_lost_games(reached.unwrap_or(u64::MAX))?);
            losses.extend(backup.find_loss(inspection)?);
            let Some(catalog) = timeline.catalog.as_ref().filter(|_| index > 0) else { continue };
            let before = backup.newest_listed(catalog)?;
            let is_end_intact = succeeded(backup.segment(backup.last.unwrap_or_default()))?;
            if !is_end_intact || before != catalog.newest.map(|it| it.time) {
                let after = chain[..index].iter().rev().find_map(|it| it.start().transpose()).transpose()?;
                // Another agent may have let the timeline expire meanwhile.
                let (is_kept, keep) = (backup.first_unexpired()? == backup.first, backup.longest_keep()?);
                losses.extend(
                    after.filter(|_| is_kept).map(|after| Loss::new(before, catalog.clone(), keep, after)),
                );
            }
        }
        Ok(losses)
    }

    /// The losses that only the world's receipts for this location show, such as that of a whole timeline.
    pub fn find_missing(&self, receipts: &[Receipt]) -> Result<Vec<Loss>> {
        let (mut periods, mut losses) = (Vec::new(), Vec::new());
        for timeline in &self.chain {
            let period = timeline.start()?.zip(timeline.newest());
            periods.extend(period.map(|(oldest, newest)| (oldest, newest.time, timeline.backup.first > 0)));
        }
        for &Receipt { timeline, moment, keep } in receipts {
            let mut all = self.chain.iter().chain(&self.others);
            if let Some(found) = all.find(|it| it.backup.timeline() == timeline)
                && (found.oldest()?.is_some_and(|it| it <= moment) || found.backup.first_unexpired()? > 0)
            {
                continue;
            }
            let Some(&(after, _, has_expired)) = periods.iter().filter(|it| it.0 > moment).min() else {
                continue;
            };
            let later = self.chain.iter().filter(|it| it.newest().is_some_and(|newest| newest.time >= after));
            // The lost points would have gone by now.
            if has_expired && later.map(|it| it.covered()).sum::<Duration>() >= keep {
                continue;
            }
            let before = periods.iter().map(|it| it.1).filter(|newest| *newest < moment).max();
            losses.push(Loss { start: before.map_or(Start::Receipt(moment, keep), Start::After), after });
        }
        Ok(losses)
    }

    /// The receipt that the world should keep for the chosen timeline, once that has a point.
    pub fn receipt(&self) -> Result<Option<Receipt>> {
        let (timeline, keep) = (self.chain[0].backup.timeline(), self.chain[0].backup.longest_keep()?);
        Ok(self.chain[0].oldest()?.map(|moment| Receipt { timeline, moment, keep }))
    }
}
