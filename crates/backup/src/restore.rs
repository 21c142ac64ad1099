//! Choosing a restore point and rebuilding the world at it. Nothing here changes a cluster.

use crate::holes::Holes;
use crate::replay::{Attempt, Culprit, Failure, Order, no_point};
use crate::{Backup, Error, Result, show_time};
use zonedb_format::backup::objects::{Landmark, Point, Segment};
use zonedb_format::map::Issuers;
use zonedb_format::map::{Map, World};
use zonedb_format::versions::{ClusterVersion, Release};
use zonedb_model::schema::Game;
use zonedb_model::{ShardId, Timestamp};
use zonedb_shard::Shard;

/// Which moment to restore.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    /// The newest restore point. For a [`Location`](crate::Location), that may be a partial one whose cut is consistent.
    Latest,
    /// The same, but a partial point's cut is mended if it is not consistent.
    Mended,
    /// The newest restore point that is not after this time.
    At(Timestamp),
    /// The newest restore point that was begun before this version of the game was known, and has not used it.
    BeforeGame(u64),
}

/// A world at a consistent cut.
pub struct Restored {
    /// The settings of the cluster that was backed up.
    pub world: World,
    /// Nothing that was committed after this time is in the cut.
    pub time: Timestamp,
    /// That of the world's map. A backup of an earlier release has none.
    pub ticks_from: Option<Timestamp>,
    /// The version that the cluster had.
    pub cluster_version: ClusterVersion,
    /// That of the world's map.
    pub issuers: Issuers,
    /// The version of `game`. No shard has used a later one.
    pub game_version: u64,
    /// The game at that time.
    pub game: Game,
    /// Every shard, in order.
    pub shards: Vec<Shard>,
    /// Those that had no writer, if the moment is a partial one.
    pub stopped: Vec<ShardId>,
    /// What is wrong with the objects that a partial moment has had to do without. The warnings say so too.
    pub damage: Vec<String>,
    /// Damage that was met and worked around.
    pub warnings: Vec<String>,
}

impl Restored {
    /// The world that `shards` make, which were read from the disks of the cluster with this map. It mends them.
    pub fn salvaged(map: &Map, shards: Vec<Shard>, time: Timestamp, warnings: Vec<String>) -> Self {
        let (world, game_version, game) = (map.world.clone(), map.game_version, Game::clone(&map.game));
        let mut restored = Self {
            world,
            time,
            ticks_from: map.ticks_from,
            cluster_version: map.cluster_version,
            issuers: map.issuers,
            game_version,
            game,
            shards,
            stopped: Vec::new(),
            damage: Vec::new(),
            warnings,
        };
        restored.warnings.extend(zonedb_shard::reconcile(&mut restored.shards));
        restored
    }

    /// Turns the first map of an empty world into the first map of this one.
    pub fn complete_map(&self, map: &mut Map) {
        (map.game_version, map.game) = (self.game_version, self.game.clone().into());
        map.ticks_from = self.ticks_from;
        // The new world's record of commands cannot tell how the old one began.
        map.issuers = if self.issuers == Issuers::Settled { Issuers::Settled } else { Issuers::Awaited };
        map.cluster_version = self.cluster_version.max(Release::running().oldest);
        // The shared shard, if there is one, begins beside the first zone.
        map.placements.resize(self.shards.len(), map.placements[0].clone());
        // At version 1 the founders of a shard would begin it empty if none of them had its state.
        map.version = 2;
    }
}

pub(crate) fn in_gap(time: Timestamp) -> String {
    format!("{} is in a gap of the backup", show_time(time))
}

impl Backup<'_> {
    /// Rebuilds the world in memory. If that cannot be done, the error names the newest moment for which it can.
    pub fn restore(&self, target: Target) -> Result<Restored> {
        let mut outcome = self.restore_or_refuse(target);
        match &mut outcome {
            Ok(restored) => self.mention_unreadable(&mut restored.warnings),
            Err(Error::Refused { why, .. }) => {
                let mut sentences = vec![std::mem::take(why)];
                self.mention_unreadable(&mut sentences);
                *why = sentences.join("; ");
            }
            Err(_) => {}
        }
        outcome
    }

    fn restore_or_refuse(&self, target: Target) -> Result<Restored> {
        if let Target::BeforeGame(version) = target
            && let Some(restored) = self.restore_next_to_publish(version)?
        {
            return Ok(restored);
        }
        let (why, fallback) = match self.choose(target)? {
            Ok(landmark) => match self.check_is_last(&landmark, target) {
                Ok(warning) => match self.rebuild(&landmark) {
                    Ok(mut restored) => {
                        restored.warnings.extend(warning);
                        return Ok(restored);
                    }
                    Err(Failure::Flaw(why, culprit)) => {
                        (why, self.newest_without(culprit, landmark.segment)?)
                    }
                    Err(Failure::Error(error)) => return Err(error),
                },
                Err(Failure::Flaw(why, _)) => (why, Some(landmark)),
                Err(Failure::Error(error)) => return Err(error),
            },
            Err(refusal) => refusal,
        };
        let earlier = self.newest_restorable(fallback)?;
        let newest =
            if matches!(target, Target::Latest | Target::Mended) { earlier } else { self.newest_moment()? };
        Err(Error::Refused { why, newest, earlier })
    }

    /// The last point before a publish names that game too, in case its cut has used it. This restores it if it has not.
    pub(crate) fn restore_next_to_publish(&self, version: u64) -> Result<Option<Restored>> {
        let last = self.newest_where(|it| it.game_versions[0] < version)?;
        let Some(last) = last.filter(|it| it.game_versions[1] >= version) else { return Ok(None) };
        let warning = self.check_is_last(&last, Target::BeforeGame(version));
        match warning.and_then(|warning| Ok((self.rebuild(&last)?, warning))) {
            Ok((mut restored, warning)) => {
                restored.warnings.extend(warning);
                Ok(Some(restored).filter(|it| it.game_version < version))
            }
            // The point may be intact, so an earlier one is not taken in its place.
            Err(Failure::Flaw(why, _)) if self.check_all_were_read().is_err() => {
                let earlier = self.newest_where(|it| it.game_versions[1] < version)?;
                Err(Error::Refused {
                    why,
                    newest: self.newest_moment()?,
                    earlier: self.newest_restorable(earlier)?,
                })
            }
            Err(Failure::Flaw(..)) => Ok(None),
            Err(Failure::Error(error)) => Err(error),
        }
    }

    /// The newest moment that can be restored, as proved by restoring it.
    pub(crate) fn newest_moment(&self) -> Result<Option<Timestamp>> {
        self.newest_restorable(self.catalog()?.and_then(|catalog| catalog.newest))
    }

    /// The point that `target` means. Otherwise it gives the reason why there is none, and the point before it.
    fn choose(&self, target: Target) -> Result<std::result::Result<Landmark, (String, Option<Landmark>)>> {
        let Some(newest) = self.catalog()?.and_then(|catalog| catalog.newest) else {
            let why = "the backup has no intact restore point";
            return match self.last.map(|last| self.segment(last)) {
                Some(Err(Failure::Flaw(cause, _))) => Ok(Err((format!("{why}, and {cause}"), None))),
                Some(Err(Failure::Error(error))) => Err(error),
                _ => Ok(Err((why.into(), None))),
            };
        };
        let expired = || ("that is before the oldest moment in the backup".to_owned(), None);
        Ok(match target {
            Target::Latest | Target::Mended => match self.segment(self.last.unwrap_or_default()) {
                Ok(_) => Ok(newest),
                Err(Failure::Flaw(why, _)) => Err((why, Some(newest))),
                Err(Failure::Error(error)) => return Err(error),
            },
            Target::At(time) => match self.newest_at(time)? {
                None => Err(expired()),
                Some(found) if found == newest && time > found.time => {
                    Err((format!("the backup does not reach {}", show_time(time)), Some(found)))
                }
                Some(found) => Ok(found),
            },
            Target::BeforeGame(version) if newest.game_versions[1] < version => {
                Err((format!("the backup does not reach version {version} of the game"), Some(newest)))
            }
            Target::BeforeGame(version) => {
                self.newest_where(|it| it.game_versions[1] < version)?.ok_or_else(expired)
            }
        })
    }

    /// A search passes over segments that it cannot read, so this fails if the point that `target` means may have been in
    /// one of those. If the point is the last one only because a gap follows, it fails for a time and warns for a publish.
    fn check_is_last(&self, found: &Landmark, target: Target) -> Attempt<Option<String>> {
        if matches!(target, Target::Latest | Target::Mended) || target == Target::At(found.time) {
            return Ok(None);
        }
        for number in found.segment + 1..=self.last.unwrap_or_default() {
            if let Some(next) = self.segment(number)?.point {
                let is_gap = next.time - found.time > found.reach;
                // The next point is no later if the clock was set back.
                if let Target::At(time) = target
                    && (is_gap || time - found.time > found.reach)
                {
                    return Err(Failure::Flaw(in_gap(time), Culprit::Segment(number)));
                }
                let (from, to) = (show_time(found.time), show_time(next.time));
                return Ok(
                    is_gap.then(|| format!("the publish came in or just after a gap, from {from} to {to}"))
                );
            }
        }
        Ok(None)
    }

    pub(crate) fn rebuild(&self, landmark: &Landmark) -> Attempt<Restored> {
        let mut segment = self.segment(landmark.segment)?;
        let point = segment.point.take().ok_or_else(|| no_point(landmark.segment))?;
        Ok(self.rebuild_point(&[], (landmark.segment, segment), &point, point.surveyed_in, &[])?.0)
    }

    /// Rebuilds the world at a point from the segments up to this one, and says whether its cut was consistent.
    /// What earlier segments than `recent_from` have read is taken to be in the cut. For `sequel`, see [`Self::replay`].
    pub(crate) fn rebuild_point(
        &self,
        sequel: &[&Self],
        (number, segment): (u64, Segment),
        point: &Point,
        recent_from: u64,
        stopped: &[ShardId],
    ) -> Attempt<(Restored, bool)> {
        let (world, mut failure) = (segment.catalog.world, None);
        for base in point.bases.iter().filter(|base| base.first_segment >= self.first) {
            let settle = || {
                let mut holes = (!stopped.is_empty()).then(|| Holes::new(self, sequel, base)).transpose()?;
                let mut replay = self.replay(world.grid, base, (sequel, number), |replay, _| {
                    (replay.bounds.recent_from, replay.bounds.stopped) = (recent_from, stopped.to_vec());
                    replay.bounds.notes_calls = true;
                    holes.iter_mut().try_for_each(|it| it.cross(replay, point, false))?;
                    replay.advance(point)
                })?;
                holes.iter_mut().try_for_each(|it| it.cross(&mut replay, point, true))?;
                replay.bounds.limits.clone_from(&segment.limits);
                replay.settle(point).map(|is_consistent| (replay, is_consistent))
            };
            // A replay cannot go back, so each weaker order needs a new one.
            let level = |order| -> Attempt<_> {
                let (mut replay, is_consistent) = settle()?;
                Ok((!is_consistent || replay.level(order)?).then_some((replay, is_consistent)))
            };
            let mut orders = [Order::Time, Order::Client, Order::Causes].into_iter();
            let replayed = orders.find_map(|it| level(it).transpose()).expect("the last order adds nothing");
            match replayed {
                Ok((mut replay, is_consistent)) => {
                    let taken = replay.taken_by_stopped();
                    let lost = zonedb_shard::send_again(&mut replay.shards, taken);
                    let (game_version, game) =
                        sequel.last().unwrap_or(&self).game_for(point, &replay.shards)?;
                    let mut warnings = match failure {
                        Some(Failure::Flaw(why, _)) => vec![format!("{why}, so an older snapshot was used")],
                        _ => Vec::new(),
                    };
                    warnings.extend(replay.damage.iter().cloned().chain(replay.warnings));
                    let mut shards = replay.shards;
                    if !game.schema.shared_tables().is_empty() && shards.len() == world.grid.zone_count() {
                        shards.push(Shard::new(world.grid.shared_shard(), world.grid));
                    }
                    let mended = zonedb_shard::reconcile_with_stopped(&mut shards, stopped, lost);
                    let is_consistent = is_consistent && mended.is_empty();
                    warnings.extend(mended);
                    return Ok((
                        Restored {
                            world,
                            time: point.time,
                            ticks_from: segment.ticks_from,
                            cluster_version: segment.cluster_version,
                            issuers: segment.issuers,
                            game_version,
                            game,
                            shards,
                            stopped: stopped.to_vec(),
                            damage: replay.damage,
                            warnings,
                        },
                        is_consistent,
                    ));
                }
                Err(flaw @ Failure::Flaw(_, Culprit::Base(_))) => _ = failure.get_or_insert(flaw),
                Err(other @ Failure::Error(_)) => return Err(other),
                Err(other) => return Err(failure.unwrap_or(other)),
            }
        }
        Err(failure.unwrap_or_else(|| no_point(number)))
    }

    /// The newest point before the one in `segment` that does not need `culprit`.
    fn newest_without(&self, culprit: Culprit, segment: u64) -> Result<Option<Landmark>> {
        self.newest_where(|it| {
            it.segment < segment
                && match culprit {
                    Culprit::Segment(number) => it.segment < number,
                    Culprit::Base(first_segment) => it.first_segment < first_segment,
                    Culprit::Game(version) => it.game_versions[0] < version,
                }
        })
    }

    /// Tries `candidate`, and then earlier points, until one can be restored.
    fn newest_restorable(&self, candidate: Option<Landmark>) -> Result<Option<Timestamp>> {
        self.newest_passing(candidate, |landmark| Ok(self.rebuild(landmark)?.time))
    }

    /// Tries `candidate`, and then earlier points, until an attempt with one succeeds.
    pub(crate) fn newest_passing<T>(
        &self,
        mut candidate: Option<Landmark>,
        attempt: impl Fn(&Landmark) -> Attempt<T>,
    ) -> Result<Option<T>> {
        while let Some(landmark) = candidate {
            candidate = match attempt(&landmark) {
                Ok(found) => return Ok(Some(found)),
                Err(Failure::Flaw(_, culprit)) => self.newest_without(culprit, landmark.segment)?,
                Err(Failure::Error(error)) => return Err(error),
            };
        }
        Ok(None)
    }
}
