//! What an operator can ask of a running cluster.

#![allow(unused_variables, clippy::todo)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use zonedb_model::feed::Outline;
use zonedb_model::log::Batch;
use zonedb_model::map::{Group, Map};
use zonedb_model::operator::{NodeReport, Overview};
use zonedb_model::request::NewRow;
use zonedb_model::schema::Game;
use zonedb_model::{NodeId, Position, Row, ShardId};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Failed(String),
}

pub type Result<T> = std::result::Result<T, Error>;

/// Cheap to clone. It needs a tokio runtime.
#[derive(Clone)]
pub struct Operator {}

pub struct Status {
    pub map: Arc<Map>,
    /// From the nodes that answered.
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// `None` while the directory is down.
    pub overview: Option<Overview>,
}

impl Status {
    pub fn writer(&self, group: impl Into<Group>) -> Option<NodeId> {
        todo!()
    }
    pub fn followers(&self, group: impl Into<Group>) -> Vec<NodeId> {
        todo!()
    }
    pub fn position(&self, shard: ShardId) -> Option<Position> {
        todo!()
    }
}

pub enum TailFrom {
    Picture,
    After(Position),
}

pub enum Tailed {
    Picture {
        shard: ShardId,
        rows: Vec<Row>,
        outline: Outline,
    },
    /// It begins exactly where the shard's last batch, or its picture, ended.
    Batch {
        shard: ShardId,
        batch: Batch,
    },
}

pub struct Tail {}

impl Tail {
    /// It fails only if a position has been trimmed on every replica. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Tailed> {
        todo!()
    }
}

impl Operator {
    /// Nothing is dialled until it is needed.
    pub fn new(seeds: Vec<String>, admin_token: &str) -> Self {
        todo!()
    }
    /// Gives the first seed the cluster's first map. It does nothing if that seed has a map already.
    pub async fn found(&self, map: Map) -> Result<()> {
        todo!()
    }
    pub async fn map(&self) -> Result<Arc<Map>> {
        todo!()
    }
    pub async fn status(&self) -> Result<Status> {
        todo!()
    }
    /// Until every group has a writer and all its replicas, and `gateways` are on the map.
    pub async fn wait_ready(&self, gateways: usize, limit: Duration) -> Result<Status> {
        todo!()
    }
    /// `replacing` is the `game_version` that it was compiled against. Returns the new one once the nodes run it.
    pub async fn publish(&self, game: Game, replacing: u64) -> Result<u64> {
        todo!()
    }
    /// An owned row follows its owner. Returns how many rows were loaded.
    pub async fn load(&self, rows: impl IntoIterator<Item = NewRow>) -> Result<u64> {
        todo!()
    }
    /// Returns when the node is empty.
    pub async fn drain(&self, node: NodeId) -> Result<()> {
        todo!()
    }
    pub async fn stop_waiting_for(&self, lost: Vec<NodeId>) -> Result<Vec<Group>> {
        todo!()
    }
    pub fn tail(&self, shards: impl IntoIterator<Item = (ShardId, TailFrom)>) -> Tail {
        todo!()
    }
}
