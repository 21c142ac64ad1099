//! What a node stores for each replica, beside the [records](crate::record) of its log.

use crate::doubt::Doubt;
use crate::map::Group;
use crate::members::{GroupMember, Members, NO_REPLICA};
use crate::replication::DiskVersion;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::fmt;
use zonedb_model::{HistoryId, NodeId, Position, ReplicaId, ShardId, Stamp, codec};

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
#[derive(Debug, Serialize, Deserialize)]
pub struct Cover {
    pub group: GroupId,
    /// The last entry that the state includes.
    pub index: u64,
    pub members: Members,
}

/// A group's one small value. The replica's [`Provenance`] follows it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    pub id: ReplicaId,
    pub term: u64,
    pub vote: u64,
    /// It is saved at each upkeep, so it may be a second old.
    pub commit: u64,
    pub base: Base,
    pub members: Members,
}

/// What a replica stores in order to tell whether its log is its latest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    pub doubt: Option<Doubt>,
    /// The first version of the process in which a doubt last ended. The log lacks nothing that earlier processes had.
    pub refilled_as: DiskVersion,
    /// Only release 0.3 fills these two, at an orderly stop. They are ignored.
    pub witnesses: Vec<(GroupMember, u64)>,
    pub witnessed: Vec<ReplicaId>,
}

impl Provenance {
    /// Reads what follows a [`Saved`]. That may also be nothing, or a lone doubt.
    pub fn decode(bytes: &[u8]) -> Result<Self, codec::Malformed> {
        match bytes {
            [] => Ok(Self::default()),
            [_] => Ok(Self { doubt: Some(codec::decode(bytes)?), ..Self::default() }),
            _ => codec::decode(bytes),
        }
    }
}

/// How the log of a restored shard begins. It is the same on all the founders.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster that it was restored for.
    pub history: HistoryId,
    pub base: Base,
    pub members: Members,
}

impl Origin {
    pub fn new(
        history: HistoryId,
        replicas: &[(ReplicaId, NodeId)],
        position: Position,
        stamp: Stamp,
    ) -> Self {
        let members = Members {
            index: 1,
            voters: replicas.iter().map(GroupMember::from).collect(),
            ..Members::default()
        };
        Self { history, base: Base { id: EntryId { term: 1, index: 1 }, position, stamp }, members }
    }

    /// What stands in for the replica's saved state until its cluster is founded. It begins with no replica's id.
    pub fn mark(&self) -> Bytes {
        codec::encode(&(NO_REPLICA, self)).into()
    }

    /// That of a state which a restore has stored, and which has not yet become a replica.
    pub fn of(state: Option<&[u8]>) -> Option<Self> {
        let (id, origin): (ReplicaId, Self) = codec::decode(state?).ok()?;
        (id == NO_REPLICA).then_some(origin)
    }

    /// The checkpoint of a replica whose state is `image`.
    pub fn checkpoint(&self, group: GroupId, image: &[u8]) -> Bytes {
        let cover = Cover { group, index: self.base.id.index, members: self.members.clone() };
        [&codec::encode(&cover), image].concat().into()
    }
}
