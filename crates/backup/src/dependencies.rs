//! The objects that a restore point needs. It can be restored exactly if they are intact.
//!
//! A restore and a verification read them all. The agent, which cannot hold a world in memory, looks here before it says
//! that a point can be restored, and before it deletes the points that came earlier.

use crate::replay::{Attempt, Culprit, Failure, flaw, no_point};
use crate::store::in_parallel;
use crate::{Backup, Result, Store};
use std::collections::BTreeSet;
use zonedb_format::backup::objects::{self, Base, Defect, Landmark, Point, segment_name};
use zonedb_model::ShardId;

/// Names, each with what is at fault if that object is.
pub type Objects = Vec<(String, Culprit)>;

/// A base's snapshots, and the segments from its first through `last`.
pub fn of_log(base: &Base, last: u64) -> Objects {
    let snapshots = (0..base.shard_count).map(|shard| base.snapshot_name(ShardId(shard)));
    let segments = (base.first_segment..=last).map(|number| (segment_name(number), Culprit::Segment(number)));
    snapshots.map(|name| (name, Culprit::Base(base.first_segment))).chain(segments).collect()
}

pub fn of_games(point: &Point) -> Objects {
    point.games.map(|game| (game.name(), Culprit::Game(game.version))).into()
}

pub fn folders(objects: &Objects) -> BTreeSet<&str> {
    objects.iter().filter_map(|(name, _)| Some(name.rsplit_once('/')?.0)).collect()
}

/// Whether an attempt succeeded, unless the store failed.
pub fn succeeded<T>(attempt: Attempt<T>) -> Result<bool> {
    match attempt {
        Err(Failure::Error(error)) => Err(error),
        other => Ok(other.is_ok()),
    }
}

impl Backup<'_> {
    pub(crate) fn point(&self, landmark: &Landmark) -> Attempt<Point> {
        self.segment(landmark.segment)?.point.ok_or_else(|| no_point(landmark.segment))
    }

    /// Fails unless the store lists all these objects, and none is known to be damaged.
    pub(crate) fn find_all(&self, objects: Objects) -> Attempt<()> {
        let mut present = BTreeSet::new();
        for folder in folders(&objects) {
            present.extend(self.list_intact(folder)?);
        }
        present.retain(|name| !self.damaged.contains(name));
        let missing = objects.into_iter().find(|(name, _)| !present.contains(name));
        missing.map_or(Ok(()), |(name, culprit)| Err(flaw(&name, Defect::Missing, culprit)))
    }

    /// Fails unless the store lists all that a point needs with one of its bases.
    pub(crate) fn find_dependencies(&self, landmark: &Landmark) -> Attempt<()> {
        let point = self.point(landmark)?;
        let mut found = self.find_all(of_log(&point.bases[0], landmark.segment));
        for older in &point.bases[1..] {
            if matches!(found, Err(Failure::Flaw(..)))
                && succeeded(self.find_all(of_log(older, landmark.segment)))?
            {
                found = Ok(());
            }
        }
        found.and_then(|()| self.find_all(of_games(&point)))
    }

    /// Fails unless all that a point needs with its newest base can be read, and passes its checksum.
    pub(crate) fn read_dependencies(&self, landmark: &Landmark) -> Attempt<()> {
        let point = self.point(landmark)?;
        let objects = [of_games(&point), of_log(&point.bases[0], landmark.segment)].concat();
        let (threads, read) = (self.store.parallelism(), |object: &_| self.read_object(object));
        objects.chunks(threads).try_for_each(|some| in_parallel(threads, some, read).into_iter().collect())
    }

    /// Fails unless the object can be read, and passes its checksum.
    pub(crate) fn read_object(&self, (name, culprit): &(String, Culprit)) -> Attempt<()> {
        self.defect_of(name)?.map_or(Ok(()), |defect| Err(flaw(name, defect, *culprit)))
    }

    pub(crate) fn defect_of(&self, name: &str) -> Result<Option<Defect>> {
        Ok(match self.get(name)?.and_then(|object| objects::unframe(name, &object)) {
            Ok((cluster, _)) => (cluster != self.cluster()).then_some(Defect::Foreign(cluster)),
            Err(defect) => Some(defect),
        })
    }
}
