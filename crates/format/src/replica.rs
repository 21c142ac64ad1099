//! What a node stores for each replica, beside the [records](crate::record) of its log.

use crate::map::Group;
use crate::members::Members;
use serde::{Deserialize, Serialize};
use std::fmt;
use zonedb_model::{Position, ShardId, Stamp};

/// A [`Group`] as a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl GroupId {
    pub const DIRECTORY: Self = Self(u16::MAX);

    pub fn shard(self) -> Option<ShardId> {
        (self != Self::DIRECTORY).then_some(ShardId(self.0))
    }
}

impl From<ShardId> for GroupId {
    fn from(shard: ShardId) -> Self {
        Self(shard.0)
    }
}

impl From<Group> for GroupId {
    fn from(group: Group) -> Self {
        match group {
            Group::Directory => Self::DIRECTORY,
            Group::Shard(shard) => shard.into(),
        }
    }
}

impl From<GroupId> for Group {
    fn from(id: GroupId) -> Self {
        id.shard().map_or(Self::Directory, Self::Shard)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Group::from(*self).fmt(f)
    }
}

/// Of two logs, the one that ends at the greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// The last entry that was trimmed, and how far the shard had come with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Base {
    pub id: EntryId,
    pub position: Position,
    pub stamp: Stamp,
}

/// What comes before the state in a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct Cover {
    pub group: GroupId,
    /// The last entry that the state includes.
    pub index: u64,
    pub members: Members,
}
