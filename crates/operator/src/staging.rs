//! Giving the nodes of a cluster that is about to be founded the states of their shards.

use crate::orders::failure;
use crate::{Error, Operator, PATIENCE, RETRY_AFTER, Result};
use bytes::Bytes;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use zonedb_model::backup::{BackupOrder, BackupResponse, Piece, StagedPiece};
use zonedb_model::map::Map;
use zonedb_model::operator::{Order, Response};
use zonedb_model::{Position, ShardId, Stamp};

const PIECE_BYTES: usize = 256 << 10;
const REPLICAS_AT_ONCE: usize = 8;

/// The state with which a restored shard begins.
#[derive(Clone)]
pub struct ShardImage {
    /// How many transactions the shard has made.
    pub position: Position,
    /// The logical timestamp of the last of them.
    pub stamp: Stamp,
    /// The encoded state.
    pub bytes: Bytes,
}

impl Operator {
    /// Stores each shard's image durably on the seeds that `map` places it on. `images` are by shard. They come to life
    /// when the cluster is founded with `map`, and count for nothing otherwise. A node of any cluster refuses them.
    pub async fn stage(&self, map: &Map, images: Vec<ShardImage>) -> Result<()> {
        // A node may restart or lose its disk meanwhile, so this ends only with a pass that finds nothing to do.
        loop {
            self.claim_nodes(map).await?;
            if !self.stage_missing(map, &images).await? {
                return Ok(());
            }
        }
    }

    /// The second round shows that at some moment this restore had every node. The node that founds a cluster is
    /// claimed last, so it refuses any other restore whose states this one may erase.
    async fn claim_nodes(&self, map: &Map) -> Result<()> {
        for seed in (0..2).flat_map(|_| (0..self.config.seeds.len() as u16).rev()) {
            match self.order_seed(seed, Order::Backup(BackupOrder::Claim(map.world.history))).await? {
                Response::Done { .. } => {}
                other => return Err(failure(other)),
            }
        }
        Ok(())
    }

    /// Founds the cluster that `images` were staged for, unless another restore has begun since.
    pub async fn found_restored(&self, map: Map, images: Vec<ShardImage>) -> Result<()> {
        loop {
            self.stage(&map, images.clone()).await?;
            match self.order_seed(0, Order::Backup(BackupOrder::Found(Box::new(map.clone())))).await? {
                Response::Done { .. } => return Ok(()),
                Response::Waiting(_) => {}
                other => return Err(failure(other)),
            }
        }
    }

    /// Returns whether any node lacked anything.
    async fn stage_missing(&self, map: &Map, images: &[ShardImage]) -> Result<bool> {
        let mut transfers = JoinSet::new();
        for seed in 0..self.config.seeds.len() as u16 {
            let node = match self.order_seed(seed, Order::Introduce).await? {
                Response::Introduced { node, .. } => node,
                other => return Err(failure(other)),
            };
            let turns = Arc::new(Semaphore::new(REPLICAS_AT_ONCE));
            for ((shard, placement), image) in (0..).map(ShardId).zip(&map.placements).zip(images) {
                if placement.nodes().any(|holder| holder == node) {
                    let staged = StagedPiece {
                        history: map.world.history,
                        shard,
                        replicas: placement.replicas.clone(),
                        position: image.position,
                        stamp: image.stamp,
                        piece: Piece::of(&image.bytes, 0, 0),
                    };
                    let (operator, turns, bytes) = (self.clone(), turns.clone(), image.bytes.clone());
                    transfers.spawn(async move {
                        let _turn = turns.acquire().await;
                        operator.stage_replica(seed, staged, bytes).await
                    });
                }
            }
        }
        let mut has_sent = false;
        while let Some(done) = transfers.join_next().await {
            has_sent |= done.expect("a transfer does not panic")?;
        }
        Ok(has_sent)
    }

    /// Begins with an empty piece, to ask what the node has. Returns whether it lacked anything.
    async fn stage_replica(&self, seed: u16, mut staged: StagedPiece, image: Bytes) -> Result<bool> {
        let (mut progressed, mut has_sent) = (Instant::now(), false);
        while progressed.elapsed() < 4 * PATIENCE {
            let offset =
                match self.order_seed(seed, Order::Backup(BackupOrder::Stage(staged.clone()))).await? {
                    Response::Backup(BackupResponse::Staged(bytes)) if bytes == staged.piece.total => {
                        return Ok(has_sent);
                    }
                    Response::Backup(BackupResponse::Staged(bytes)) => bytes,
                    Response::Backup(BackupResponse::Storing) => {
                        sleep(RETRY_AFTER / 5).await;
                        staged.piece.total
                    }
                    // It has restarted, and lacks the claim.
                    Response::Waiting(_) => return Ok(true),
                    other => return Err(failure(other)),
                };
            if offset > staged.piece.offset {
                progressed = Instant::now();
            }
            (staged.piece, has_sent) = (Piece::of(&image, offset, PIECE_BYTES), true);
        }
        let address = &self.config.seeds[usize::from(seed)];
        Err(Error::TimedOut(format!(
            "the node at {address} does not store shard {}: is its disk full?",
            staged.shard
        )))
    }
}
