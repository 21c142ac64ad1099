//! The directory's picture of the cluster. Every server keeps a copy, and carries on with an old one.

mod changes;
mod issuers;
mod member;
mod regions;

pub use changes::{Atlas, Delta, Edit, MapUpdate};
pub use issuers::Issuers;
pub use member::{Host, Member, name_machines};
pub use regions::{PLAN_AWAITED_FOR, Share, tile_of};

use crate::members::GroupMember;
use crate::memory::Memory;
use crate::versions::{ClusterVersion, Release};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::schema::Game;
use zonedb_model::{EdgeId, GatewayId, Grid, HistoryId, LEASE, NodeId, ReplicaId, ShardId, Timestamp};

/// A map is stored as a marker, which `migrations/map.rs` writes, and then these fields in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Map {
    /// Rises by one with each change. The first is 1.
    pub version: u64,
    /// No `everyRow` runs in a period that began before this time, because an earlier release may have run it and kept no
    /// record. It is zero in a new world. An earlier release's map has none until the directory adds it, and none runs until then.
    pub ticks_from: Option<Timestamp>,
    /// Which records and messages the servers may write.
    pub cluster_version: ClusterVersion,
    pub issuers: Issuers,
    pub world: World,
    pub nodes: BTreeMap<NodeId, Member>,
    pub gateways: BTreeMap<GatewayId, GatewayEntry>,
    pub directory: Placement,
    /// By shard: the zones, and then the shared shard if there is one.
    pub placements: Vec<Placement>,
    /// The gateways that serve the clients who stand in each zone, and their standbys. Any gateway may serve a zone not listed.
    pub regions: BTreeMap<ShardId, Vec<Share>>,
    /// Rises with each publish. At 0 the game is empty.
    pub game_version: u64,
    pub game: Arc<Game>,
}

impl Map {
    /// Whether a cluster may be founded from it. A new world's first map has version 1, and a restored world's has 2.
    pub fn is_first(&self) -> bool {
        self.version <= 2
    }

    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.placements[usize::from(shard.0)]
    }

    /// `None` for a shard outside the world.
    pub fn placement_of(&self, group: Group) -> Option<&Placement> {
        match group {
            Group::Directory => Some(&self.directory),
            Group::Shard(shard) => self.placements.get(usize::from(shard.0)),
        }
    }

    /// The shared shard, if the world has one.
    pub fn shared_shard(&self) -> Option<ShardId> {
        (self.placements.len() > self.world.grid.zone_count()).then(|| self.world.grid.shared_shard())
    }

    /// Every zone's shard, and then the shared shard if there is one.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.placements.len() as u16).map(ShardId)
    }

    /// The directory, and then every shard.
    pub fn groups(&self) -> impl Iterator<Item = (Group, &Placement)> {
        let shards = self.shards().map(Group::Shard).zip(&self.placements);
        std::iter::once((Group::Directory, &self.directory)).chain(shards)
    }

    /// Whether this node has been drained and holds nothing, so that it may have been taken away.
    pub fn is_emptied(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|member| member.draining)
            && self.groups().all(|(_, placement)| placement.nodes().all(|other| other != node))
    }

    pub fn node_at(&self, address: &str) -> Option<NodeId> {
        self.nodes.iter().find(|(_, member)| member.address == address).map(|(id, _)| *id)
    }
}

/// What is fixed when a cluster is founded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct World {
    pub history: HistoryId,
    pub grid: Grid,
    pub replicas: u8,
    pub retention: Duration,
}

impl World {
    /// The part of the retention for which history is kept whatever its size.
    pub fn assured_retention(&self) -> Duration {
        self.retention.min(Duration::from_secs(60))
    }
}

/// What a node may be given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Holds {
    #[default]
    Both,
    Shards,
    Directory,
}

impl Holds {
    pub fn admits(self, group: Group) -> bool {
        matches!(
            (self, group),
            (Self::Both, _) | (Self::Shards, Group::Shard(_)) | (Self::Directory, Group::Directory)
        )
    }
}

/// Where a gateway is reached.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct GatewayEntry {
    /// Where clients connect directly.
    pub url: String,
    /// Where edges connect, as `HOST:PORT`.
    pub edge_address: String,
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    Directory,
    Shard(ShardId),
}

impl From<ShardId> for Group {
    fn from(shard: ShardId) -> Self {
        Self::Shard(shard)
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory => f.write_str("the directory"),
            Self::Shard(shard) => write!(f, "shard {shard}"),
        }
    }
}

/// Where a group should be. Its writer brings that about, so the truth may lag.
///
/// A group's founders are replicas 1 to `World::replicas`. A change of `replicas` brings in a new highest id, or
/// takes back one that is leaving. So a writer whose group has a member above `newest` knows its map to be stale.
/// No node appears twice in `replicas` and `leaving` together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub replicas: Vec<(ReplicaId, NodeId)>,
    /// Replaced, but perhaps still members. They are listed until the writer reports that its committed members
    /// are exactly `replicas`. A replica that is in neither list, and not above `newest`, may be deleted.
    pub leaving: Vec<(ReplicaId, NodeId)>,
    /// The highest id that the group has had.
    pub newest: ReplicaId,
    /// Who should write while it is well. One of `replicas`.
    pub writer: NodeId,
}

impl Placement {
    /// Every node that may have a replica, those that are leaving last.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().chain(&self.leaving).map(|(_, node)| *node)
    }

    /// The voters of the last membership that the map knows to have committed, whereas `replicas` are only wanted. The map
    /// drops replicas only when it learns of such a commit, and all that it has added since have higher ids.
    pub fn committed_voters(&self) -> Vec<GroupMember> {
        let mut voters = Vec::from_iter(self.replicas.iter().chain(&self.leaving).map(GroupMember::from));
        voters.sort_by_key(|voter| voter.replica);
        voters.truncate(self.replicas.len());
        voters
    }
}

/// A gateway sends this to any node once a second, which passes it to the directory. It puts the gateway
/// on the map, and renews the leases of all its players. One that is silent for `LEASE` is taken off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayReport {
    pub id: GatewayId,
    /// It is empty while the gateway is stopping.
    pub url: String,
    pub edge_address: String,
    pub clients: u32,
    /// The clients in the queues of logins of all its edges.
    pub logins_waiting: u32,
    pub mirrors: u32,
    /// The box keeps every `Message` small.
    pub pace: Box<Pace>,
    /// The zones in which its clients stand, and the others that it mirrors.
    pub crowds: Vec<Crowd>,
    /// The identities and the zones that have lately cost it the most.
    pub heaviest: Vec<zonedb_model::usage::Consumer>,
    pub release: Release,
    /// The edge processes that use it. Only the first thread of a process lists them.
    pub edges: Box<[EdgeReport]>,
    /// That of its whole process.
    pub memory: Box<Memory>,
}

/// What an edge process has told a gateway of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EdgeReport {
    /// That of its first thread.
    pub id: EdgeId,
    pub url: String,
    pub release: Release,
    pub memory: Memory,
}

/// The gateways to which the directory gives less than a whole share of the clients.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayCapacities {
    pub threads: Vec<(GatewayId, crate::weight::Weight)>,
}

/// How quickly work has lately got through a gateway's thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// How much of each second it is at work by the clock, which includes whatever the kernel or a host takes away.
    pub busy: Duration,
    /// The work that it counts in each second, by estimates that are the same on every machine.
    pub work: Duration,
    /// How long most of its edges typically wait for it.
    pub edges_wait: Duration,
    /// The round trip to the nearest node that is in touch with a leader, if there is one.
    pub node_round_trip: Duration,
}

/// The clients of one gateway thread that stand in one zone, and what the zone costs that thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Crowd {
    pub zone: ShardId,
    pub clients: u32,
    /// The zone's part of [`Pace::work`].
    pub work: Duration,
    /// The part of `work` that keeps the zone's mirror up, which is the same for any number of clients.
    pub mirror_work: Duration,
    /// The time between two turns of these clients, in percent of the longest tick. It is above 100 while their frames are
    /// late, and below while the thread spends spare time on more frames.
    pub round_percent: u16,
}

/// In a game with hooks, a gateway serves a player for at most this long after sending the last message that the
/// cluster has confirmed.
pub const GATEWAY_HOLD: Duration = Duration::from_secs(3);
/// In a game with hooks, an edge serves a player for at most this long after sending the last packet that the player's
/// gateway has confirmed.
pub const EDGE_HOLD: Duration = Duration::from_secs(2);
/// The longest that a gateway keeps a client waiting for its shard to confirm it. A change of writer takes less, and a
/// call that waits with the client must be refused within two seconds (C8).
pub const WELCOME_WAIT_MAX: Duration = Duration::from_millis(1500);
/// A gateway that still hears some node may serve every player for this long after the directory last heard it. It cannot
/// tell a stopped directory from a partition, so the directory waits longer for a gateway while any node is silent.
pub const PARTITION_HOLD: Duration = Duration::from_secs(10);
/// The players of a gateway that nobody has heard for this long have been without a connection for a whole `LEASE`.
pub const GATEWAY_TIMEOUT: Duration = GATEWAY_HOLD.saturating_add(EDGE_HOLD).saturating_add(LEASE);
