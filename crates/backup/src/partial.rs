//! Restoring the play that followed a timeline's newest moment, while some shards had no writer.
//!
//! The cut is found as for any point. It is consistent unless the other shards have seen transactions of a stopped shard
//! that no replica has given to the agent. Such a cut is mended only if the operator asks, since that gives up B1.

use crate::location::Timeline;
use crate::replay::{Attempt, Culprit, Failure, flaw};
use crate::{Backup, Error, Location, Restored, Result, Verified, show_time};
use zonedb_format::backup::objects::{self, Defect, PartialPoint};
use zonedb_model::ShardId;

/// An error or a warning names at most this many shards.
const NAMED_MAX: usize = 16;

/// Such as "shard 3" or "shards 3, 7".
pub(crate) fn name_shards(shards: &[ShardId]) -> String {
    let mut names = Vec::from_iter(shards.iter().take(NAMED_MAX).map(ShardId::to_string));
    names.extend((shards.len() > NAMED_MAX).then(|| format!("and {} more", shards.len() - NAMED_MAX)));
    format!("shard{} {}", if shards.len() > 1 { "s" } else { "" }, names.join(", "))
}

/// A world at a partial point.
struct Partial {
    restored: Restored,
    stopped: Vec<ShardId>,
    is_mended: bool,
    /// Where the point's timeline is in the location's chain.
    index: usize,
}

impl Backup<'_> {
    /// Its partial point, unless there is none or a whole moment has followed it.
    fn partial_point(&self) -> Attempt<Option<PartialPoint>> {
        let newest = self.catalog()?.and_then(|catalog| catalog.newest);
        match (self.read::<PartialPoint>(objects::PARTIAL)?, newest) {
            (Ok(partial), Some(newest)) => {
                Ok((partial.point.surveyed_in > self.point(&newest)?.surveyed_in).then_some(partial))
            }
            (Ok(partial), None) => Ok(Some(partial)),
            (Err(Defect::Missing), _) => Ok(None),
            // It stays after its outage, and is of no more use once the log ends with a moment.
            (Err(_), Some(newest)) if self.last == Some(newest.segment) => Ok(None),
            (Err(defect), _) => {
                Err(flaw(objects::PARTIAL, defect, Culprit::Segment(newest.map_or(0, |it| it.segment + 1))))
            }
        }
    }
}

/// Whether a timeline's partial point has a transaction from after the next one began, as the original of a copy may.
fn outlasts(partial: &PartialPoint, next: &Timeline) -> bool {
    let limits =
        (0..).map(ShardId).zip(&partial.limits).filter(|(shard, _)| !partial.stopped.contains(shard));
    let last = limits.map(|(_, limit)| limit.stamp).max();
    last >= next.lineage.starts.last().map(|start| start.floor)
}

impl Location<'_> {
    /// The newest timeline that may have whole moments, after those that follow it.
    fn since_newest_moment(&self) -> &[Timeline<'_>] {
        &self.chain[..=self.chain.iter().position(Timeline::may_have_moments).unwrap_or(0)]
    }

    /// The world at the newest partial point, unless there is none or a whole moment has followed it.
    fn rebuild_partial(&self) -> Attempt<Option<Partial>> {
        let recent = self.since_newest_moment();
        let Timeline { backup: first, .. } = &recent[recent.len() - 1];
        let Some(newest) = recent[recent.len() - 1].newest() else { return Ok(None) };
        let mut found = None;
        for (index, timeline) in recent.iter().enumerate().rev() {
            if found.as_ref().is_some_and(|(_, partial)| outlasts(partial, timeline)) {
                break;
            }
            found = timeline.backup.partial_point()?.map(|partial| (index, partial)).or(found);
        }
        let Some((index, partial)) = found else { return Ok(None) };
        let PartialPoint { segment: number, mut point, limits, stopped, issuers } = partial;
        let (own, whole) = (&recent[index].backup, first.point(&newest)?);
        let segment = objects::Segment { limits, issuers, ..own.segment(number)? };
        // What has been read of a stopped shard since the last whole moment may be beyond its stored log.
        let (restored, is_consistent) = if point.bases.is_empty() {
            let sequel = Vec::from_iter(recent[index..].iter().rev().skip(1).map(|it| &it.backup));
            let before: u64 = recent[index + 1..].iter().map(|it| it.backup.segment_count()).sum();
            (point.bases, point.surveyed_in) = (whole.bases, before + point.surveyed_in);
            first.rebuild_point(&sequel, (before + number, segment), &point, whole.surveyed_in, &stopped)?
        } else {
            let recent_from = if index + 1 == recent.len() { whole.surveyed_in } else { 0 };
            own.rebuild_point(&[], (number, segment), &point, recent_from, &stopped)?
        };
        Ok(Some(Partial { restored, stopped, is_mended: !is_consistent, index }))
    }

    /// A warning if the world has run in a later timeline than the one at this index of the chain.
    fn unstored_after(&self, index: usize) -> Option<String> {
        (index > 0).then(|| {
            format!(
                "the world has gone on in timeline {}, of which the backup has no moment, so any play there is missing",
                self.chain[0].backup.timeline()
            )
        })
    }

    /// The same for the newest whole moment.
    pub(crate) fn unstored_timeline(&self) -> Option<String> {
        self.unstored_after(self.since_newest_moment().len() - 1)
    }

    fn refusal(&self, why: String) -> Error {
        match self.readable()[0].backup.newest_moment() {
            Ok(newest) => Error::Refused { why, newest, earlier: None },
            Err(error) => error,
        }
    }

    fn mention_unreadable(&self, sentences: &mut Vec<String>) {
        self.since_newest_moment().iter().for_each(|it| it.backup.mention_unreadable(sentences));
    }

    /// Restores the partial point, if that is the newest.
    pub(crate) fn verify_partial(&self, verified: &mut Verified) -> Result<()> {
        let warning = |clause| format!("WARNING: {clause}.");
        match self.rebuild_partial() {
            Ok(None) => verified.partial = self.unstored_timeline().map(warning),
            Ok(Some(Partial { restored, stopped, is_mended, index })) => {
                let (time, flag) = (show_time(restored.time), if is_mended { " with --mend" } else { "" });
                verified.partial = Some(format!(
                    "No writer of {} was found since. The other shards can be restored to {time}{flag}.{}",
                    name_shards(&stopped),
                    self.unstored_after(index).map(|it| format!(" {}", warning(it))).unwrap_or_default()
                ));
            }
            Err(Failure::Flaw(why, _)) => return Err(self.refusal(why)),
            Err(Failure::Error(error)) => return Err(error),
        }
        Ok(())
    }

    /// The same for a restore of the newest moment. It refuses a cut that must be mended, unless `may_mend`.
    pub(crate) fn restore_partial(&self, may_mend: bool) -> Result<Option<Restored>> {
        let why = match self.rebuild_partial() {
            Ok(None) => return Ok(None),
            Ok(Some(Partial { restored, stopped, is_mended: true, .. })) if !may_mend => format!(
                "the backup has play up to {}, when {} had no writer, but lacks transactions there that other shards \
                 had seen. --mend restores that play with each row once, though a message may then run twice or a row \
                 be missing. --at gives it up",
                show_time(restored.time),
                name_shards(&stopped)
            ),
            Ok(Some(Partial { mut restored, stopped, index, .. })) => {
                restored.warnings.insert(0, format!(
                    "the backup had found no writer of {} by this moment, so the last calls there may be missing",
                    name_shards(&stopped)
                ));
                restored.warnings.extend(self.unstored_after(index));
                self.mention_unreadable(&mut restored.warnings);
                return Ok(Some(restored));
            }
            Err(Failure::Flaw(why, _)) => {
                let mut sentences = vec![why];
                self.mention_unreadable(&mut sentences);
                sentences.join("; ")
            }
            Err(Failure::Error(error)) => return Err(error),
        };
        Err(self.refusal(why))
    }
}
