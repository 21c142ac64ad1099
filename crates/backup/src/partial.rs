//! Restoring the play that followed a timeline's newest moment, while some shards had no writer.
//!
//! One rule holds whatever was under way when they stopped: every shard is replayed from the last whole moment's base, through
//! all that has been stored of it since, in whichever timeline. A later snapshot serves only to cross [a hole](crate::holes).
//!
//! The cut is found as for any point. It is consistent unless the other shards have seen transactions of a stopped shard
//! that no replica has given to the agent. Such a cut is mended only if the operator asks, since that gives up B1.

use crate::location::Timeline;
use crate::replay::{Attempt, Culprit, Failure, flaw};
use crate::{Backup, Error, Location, Restored, Result, Verified, show_time};
use zonedb_format::backup::objects::{self, Defect, PartialPoint, Point};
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
fn outlasts(partial: &PartialPoint, own: &Timeline, next: &Timeline) -> bool {
    let Some(start) = next.lineage.starts.last() else { return true };
    let is_compared = |shard: &ShardId| {
        !partial.stopped.contains(shard)
            && !next.is_dormant(start, shard.0.into())
            && !own.was_continued(shard.0.into())
    };
    (0..).map(ShardId).zip(&partial.limits).any(|(shard, it)| is_compared(&shard) && it.stamp >= start.floor)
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
        let newest = recent[recent.len() - 1].newest();
        let mut found = None;
        for (index, timeline) in recent.iter().enumerate().rev() {
            if found
                .as_ref()
                .is_some_and(|(own, partial): &(usize, _)| outlasts(partial, &recent[*own], timeline))
            {
                break;
            }
            found = timeline.backup.partial_point()?.map(|partial| (index, partial)).or(found);
        }
        let Some((index, partial)) = found else { return Ok(None) };
        let PartialPoint { segment: number, point, limits, stopped, issuers } = partial;
        let own = &recent[index].backup;
        let segment = objects::Segment { limits, issuers, ..own.segment(number)? };
        // A later base would hide what its shards had read of a stopped one, and the envelopes that they had given it.
        let since_whole = newest.map(|newest| {
            let whole = first.point(&newest)?;
            let sequel = Vec::from_iter(recent[index..].iter().rev().skip(1).map(|it| &it.backup));
            let before: u64 = recent[index + 1..].iter().map(|it| it.backup.segment_count()).sum();
            let point =
                Point { bases: whole.bases, surveyed_in: before + point.surveyed_in, ..point.clone() };
            first.rebuild_point(
                &sequel,
                (before + number, segment.clone()),
                &point,
                whole.surveyed_in,
                &stopped,
            )
        });
        let from_own_base = || own.rebuild_point(&[], (number, segment.clone()), &point, 0, &stopped);
        let (restored, is_consistent) = match since_whole {
            Some(Err(Failure::Flaw(why, _))) if !point.bases.is_empty() => {
                let (mut restored, is_consistent) = from_own_base()?;
                restored.warnings.push(format!("{why}, so later snapshots were used"));
                restored.damage.push(why);
                (restored, is_consistent)
            }
            Some(rebuilt) => rebuilt?,
            None => from_own_base()?,
        };
        Ok(Some(Partial { restored, is_mended: !is_consistent, index }))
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
            Ok(Some(Partial { restored, .. })) if !restored.damage.is_empty() => {
                return Err(self.refusal(restored.damage.join("; ")));
            }
            Ok(Some(Partial { restored, is_mended, index })) => {
                verified.warnings.extend(restored.warnings);
                let (time, flag) = (show_time(restored.time), if is_mended { " with --mend" } else { "" });
                verified.partial = Some(format!(
                    "No writer of {} was found since. The other shards can be restored to {time}{flag}.{}",
                    name_shards(&restored.stopped),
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
            Ok(Some(Partial { restored, is_mended: true, .. })) if !may_mend => format!(
                "the backup has play up to {}, when {} had no writer, but lacks transactions there that other shards \
                 had seen. --mend restores that play with each row once, though a message may then run twice or a row \
                 be missing. --at gives it up",
                show_time(restored.time),
                name_shards(&restored.stopped)
            ),
            Ok(Some(Partial { mut restored, index, .. })) => {
                restored.warnings.insert(0, format!(
                    "the backup had found no writer of {} by this moment, so the last calls there may be missing",
                    name_shards(&restored.stopped)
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
