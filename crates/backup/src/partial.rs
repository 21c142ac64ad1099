//! Restoring the play that followed a timeline's newest moment, while some shards had no writer.
//!
//! The cut is found as for any point. It is consistent unless the other shards have seen transactions of a stopped shard
//! that no replica has given to the agent. Such a cut is mended only if the operator asks, since that gives up B1.

use crate::replay::{Attempt, Culprit, Failure, flaw};
use crate::{Backup, Error, Restored, Result, show_time};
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
pub(crate) struct Partial {
    pub restored: Restored,
    pub stopped: Vec<ShardId>,
    pub is_mended: bool,
}

impl Backup<'_> {
    /// The world at the partial point, unless there is none or a whole moment has followed it.
    pub(crate) fn rebuild_partial(&self) -> Attempt<Option<Partial>> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else { return Ok(None) };
        let partial = match self.read::<PartialPoint>(objects::PARTIAL)? {
            Ok(partial) => partial,
            Err(Defect::Missing) => return Ok(None),
            // It stays after its outage, and is of no more use once the log ends with a moment.
            Err(_) if self.last == Some(newest.segment) => return Ok(None),
            Err(defect) => return Err(flaw(objects::PARTIAL, defect, Culprit::Segment(newest.segment + 1))),
        };
        let whole = self.point(&newest)?;
        if partial.point.surveyed_in <= whole.surveyed_in {
            return Ok(None);
        }
        let PartialPoint { segment: number, point, limits, stopped, issuers } = partial;
        let segment = objects::Segment { limits, issuers, ..self.segment(number)? };
        // What has been read of a stopped shard since the last whole moment may be beyond its stored log.
        let (restored, is_consistent) =
            self.rebuild_point((number, segment), &point, whole.surveyed_in, &stopped)?;
        Ok(Some(Partial { restored, stopped, is_mended: !is_consistent }))
    }

    /// The same for a restore of the newest moment. It refuses a cut that must be mended, unless `may_mend`.
    pub(crate) fn restore_partial(&self, may_mend: bool) -> Result<Option<Restored>> {
        let why = match self.rebuild_partial() {
            Ok(None) => return Ok(None),
            Ok(Some(Partial { restored, stopped, is_mended: true })) if !may_mend => format!(
                "the backup has play up to {}, when {} had no writer, but lacks transactions there that other shards \
                 had seen. --mend restores that play with each row once, though a message may then run twice or a row \
                 be missing. --at gives it up",
                show_time(restored.time),
                name_shards(&stopped)
            ),
            Ok(Some(Partial { mut restored, stopped, .. })) => {
                restored.warnings.insert(0, format!(
                    "the backup had found no writer of {} by this moment, so the last calls there may be missing",
                    name_shards(&stopped)
                ));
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
        Err(Error::Refused { why, newest: self.newest_moment()?, earlier: None })
    }
}
