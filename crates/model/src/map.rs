//! The directory's picture of the cluster. Every server keeps a copy, and carries on with an old one.

use crate::schema::Game;
use crate::{GatewayId, Grid, HistoryId, NodeId, ReplicaId, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    /// Rises by one with each change. The first is 1.
    pub version: u64,
    pub world: World,
    pub nodes: BTreeMap<NodeId, Member>,
    pub gateways: BTreeMap<GatewayId, GatewayEntry>,
    pub directory: Placement,
    /// By shard.
    pub placements: Vec<Placement>,
    /// Rises with each publish. At 0 the game is empty.
    pub game_version: u64,
    pub game: Arc<Game>,
}

impl Map {
    pub fn placement(&self, shard: ShardId) -> &Placement {
        &self.placements[usize::from(shard.0)]
    }

    /// Returns whether the map changed. An update that does not fit is ignored.
    pub fn update(map: &mut Option<Self>, update: MapUpdate) -> bool {
        let MapUpdate::Whole(whole) = update;
        let newer = map
            .as_ref()
            .is_none_or(|old| old.world.history == whole.world.history && old.version < whole.version);
        if newer {
            *map = Some(*whole);
        }
        newer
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub machine: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// Where clients connect.
    pub url: String,
}

/// Where a group should be. Its writer brings that about, so the truth may lag.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub replicas: Vec<(ReplicaId, NodeId)>,
    /// Who should write while it is well.
    pub writer: NodeId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapUpdate {
    Whole(Box<Map>),
}

/// A gateway sends this to any node once a second, which passes it to the directory. It puts the gateway
/// on the map, and renews the leases of all its players. One that is silent for `LEASE` is taken off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayReport {
    pub id: GatewayId,
    pub url: String,
    pub clients: u32,
    pub mirrors: u32,
    /// How many of its clients stand in each zone.
    pub crowds: Vec<(ShardId, u32)>,
}

/// How long a player stays online without a connection.
pub const LEASE: Duration = Duration::from_secs(10);
