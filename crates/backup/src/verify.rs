//! Proving that every point in a backup can be restored, by restoring them all in one pass for each base.

use crate::replay::{Attempt, Culprit, Failure};
use crate::{Backup, Error, Result, show_time};
use zonedb_format::backup::Gap;
use zonedb_format::backup::objects::Landmark;
use zonedb_model::Timestamp;
use zonedb_shard::Shard;

/// What a sound backup holds.
#[derive(Debug, Default)]
pub struct Verified {
    /// Every moment that can be restored, oldest first. There is at least one.
    pub moments: Vec<Timestamp>,
    /// The periods between them that cannot, oldest first.
    pub gaps: Vec<Gap>,
    /// How many rows the world has at the newest moment.
    pub rows: usize,
    /// What was wrong with the world itself at some moments. A restore of one of those mends it.
    pub warnings: Vec<String>,
    /// A sentence on the play beyond the newest moment, if some shard has had no writer since or the world has restarted.
    pub partial: Option<String>,
    /// That of the last moment.
    reach: std::time::Duration,
}

/// The points of one base, each with its `Landmark::reach`.
type Moments = Vec<(Timestamp, std::time::Duration)>;

impl Backup<'_> {
    /// Reads every object that a restore may need, replays the timeline and adds it to `verified`. At each point it finds
    /// the consistent cut, and at the last point of each base it also checks that no row is in two places.
    pub(crate) fn verify(&self, verified: &mut Verified, on_segment: &dyn Fn()) -> Result<()> {
        let (mut flaws, mut moments, mut rows) = (Vec::new(), Moments::new(), None);
        let mut note = |attempt: Attempt<()>| match attempt {
            Err(Failure::Error(error)) => Err(error),
            Err(Failure::Flaw(why, _)) => {
                flaws.push(why);
                Ok(())
            }
            Ok(()) => Ok(()),
        };
        self.last.into_iter().try_for_each(|last| note(self.segment(last).map(drop)))?;
        let mut next = self.catalog()?.and_then(|catalog| catalog.newest);
        while let Some(last) = next {
            let attempt = self.verify_base(&last, &mut verified.warnings, on_segment);
            // An agent deletes what expires meanwhile. That is older than all which has been verified so far.
            if attempt.is_err() && last.first_segment < self.first_unexpired()? {
                break;
            }
            note(attempt.map(|(found, count)| {
                moments.extend(found.into_iter().rev());
                rows.get_or_insert(count);
            }))?;
            next = self.newest_where(|it| it.first_segment < last.first_segment)?;
        }
        match self.commands() {
            Err(Error::Unusable(why)) => flaws.push(why),
            other => _ = other?,
        }
        flaws.dedup();
        self.mention_unreadable(&mut flaws);
        if moments.is_empty() && flaws.is_empty() && self.first_unexpired()? <= self.last.unwrap_or_default()
        {
            flaws.push("the backup has no restore point yet".into());
        }
        if !flaws.is_empty() {
            return Err(Error::Refused {
                why: flaws.join("; "),
                newest: self.newest_moment()?,
                earlier: None,
            });
        }
        for (time, reach) in moments.into_iter().rev() {
            let from = verified.moments.last().filter(|last| time - **last > verified.reach);
            verified.gaps.extend(from.map(|&from| Gap { from, to: time }));
            verified.moments.push(time);
            verified.reach = reach;
        }
        verified.rows = rows.unwrap_or(0);
        Ok(())
    }

    /// Restores every point whose newest base is that of `last`. Returns them, and the number of rows at `last`.
    fn verify_base(
        &self,
        last: &Landmark,
        warnings: &mut Vec<String>,
        on_segment: &dyn Fn(),
    ) -> Attempt<(Moments, usize)> {
        let flaw = |why: String| Failure::Flaw(why, Culprit::Segment(last.segment));
        let segment = self.segment(last.segment)?;
        let base = segment.point.as_ref().and_then(|point| point.bases.first());
        let base = base.ok_or_else(|| flaw("a restore point is missing".into()))?;
        let (mut moments, mut games, mut broken_at) = (Moments::new(), Vec::new(), None);
        let mut replay =
            self.replay(segment.catalog.world.grid, base, (&[], last.segment), |replay, found| {
                on_segment();
                let found = found.filter(|(point, _)| point.bases.first() == Some(base));
                let Some((point, landmark)) = found else { return Ok(()) };
                if !replay.settle(&point)? {
                    broken_at.get_or_insert(point.time);
                }
                let needed = (point.games, replay.shards.iter().map(Shard::game_version).max());
                if !games.contains(&needed) {
                    self.game_for(&point, &replay.shards)?;
                    games.push(needed);
                }
                moments.push((point.time, landmark.reach));
                Ok(())
            })?;
        warnings.extend(broken_at.map(|time| format!("at {} the shards disagreed", show_time(time))));
        let mended = zonedb_shard::reconcile(&mut replay.shards);
        warnings.extend(mended.iter().map(|what| format!("at {}, {what}", show_time(last.time))));
        Ok((moments, zonedb_shard::rows_at_cut(&replay.shards).count()))
    }
}
