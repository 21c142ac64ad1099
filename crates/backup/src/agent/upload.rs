//! An object on its way to the store. The driver encodes and stores it away from the agent's thread.

use crate::reader::first_unexpired;
use crate::store::Folder;
use crate::{Error, Result, Store};
use bytes::Bytes;
use std::sync::Arc;
use zonedb_format::backup::objects::{self, Base, GameRef, PartialPoint, Segment};
use zonedb_format::command::Command;
use zonedb_model::schema::Game;
use zonedb_model::{HistoryId, ShardId, TimelineId};

/// Something to store. Call [`Upload::store`] until it succeeds, and then give this to `Agent::on_uploaded`.
#[derive(Clone)]
pub struct Upload {
    pub(super) cluster: HistoryId,
    pub(super) cluster_version: zonedb_format::versions::ClusterVersion,
    pub(super) timeline: TimelineId,
    pub(super) object: Object,
    /// For a segment: whether to name it in `newest`, by which a restore notices that the log's end is missing.
    pub(super) is_announced: bool,
}

#[derive(Clone)]
pub enum Object {
    /// With the partial point that it completes, if any.
    Segment(u64, Arc<Segment>, Option<Arc<PartialPoint>>),
    Snapshot(Base, ShardId, Bytes),
    Game(GameRef, Arc<Game>),
    /// Never empty.
    Commands(Arc<[Command]>),
    Diverged(String),
}

impl Object {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Segment(_, segment, _) => {
                let logs: usize = segment.logs.iter().map(|(_, batches)| batches.len()).sum();
                logs + size_of::<Segment>() + 2 * size_of_val(&segment.catalog.tips[..])
            }
            Self::Snapshot(.., image) => image.len(),
            Self::Game(_, game) => game.program.len(),
            Self::Commands(commands) => size_of_val(&commands[..]),
            Self::Diverged(why) => why.len(),
        }
    }
}

impl Upload {
    /// Whether it is a part of the log. The newest restorable moment waits for it, so it should not wait for others.
    pub fn is_segment(&self) -> bool {
        matches!(self.object, Object::Segment(..))
    }

    /// Whether it is a segment that comes with a partial point.
    pub fn has_partial_point(&self) -> bool {
        matches!(self.object, Object::Segment(_, _, Some(_)))
    }

    /// Stores the object, and returns its size. It is safe to repeat. After [`Error::Superseded`] the agent must be
    /// dropped.
    pub fn store(&self, root: &dyn Store) -> Result<usize> {
        let store = &Folder { root, timeline: self.timeline };
        let origin = (self.cluster, self.cluster_version);
        let put = |name: &str, bytes: Bytes| store.put(name, bytes.clone()).map(|()| bytes.len());
        match &self.object {
            Object::Snapshot(base, shard, image) => {
                let name = base.snapshot_name(*shard);
                put(&name, objects::encode_at(&name, origin, image))
            }
            Object::Game(name, game) => put(&name.name(), objects::encode_at(&name.name(), origin, game)),
            Object::Diverged(why) => {
                put(objects::DIVERGED, objects::encode(objects::DIVERGED, self.cluster, why))
            }
            Object::Commands(commands) => {
                let [first, last] = [0, commands.len() - 1].map(|index| &commands[index]);
                let name = format!("{}/{:020}-{:020}", objects::COMMANDS, first.time.0, last.time.0);
                put(&name, objects::encode_at(&name, origin, commands))
            }
            Object::Segment(number, segment, partial) => {
                let name = objects::segment_name(*number);
                let bytes = objects::encode_at(&name, origin, segment);
                if !store.claim(&name, bytes.clone())? {
                    return Err(Error::Superseded);
                }
                // The name is also free if another agent has stored that segment, and has since deleted it as expired.
                if *number < first_unexpired(store, self.cluster)? {
                    return Err(Error::Superseded);
                }
                // A gap may follow the first point, so the second may cover nothing either.
                if let Some(first) =
                    segment.catalog.newest.filter(|it| it.segment == *number && it.covered.is_zero())
                {
                    store
                        .create(objects::BEGAN, objects::encode(objects::BEGAN, self.cluster, &first.time))?;
                }
                if self.is_announced {
                    put(objects::NEWEST, objects::encode(objects::NEWEST, self.cluster, number))?;
                }
                if let Some(partial) = partial {
                    put(objects::PARTIAL, objects::encode_at(objects::PARTIAL, origin, partial))?;
                }
                Ok(bytes.len())
            }
        }
    }
}
