//! Giving the nodes of a cluster that is about to be founded the states of their shards.

use crate::orders::{ANSWER_WITHIN, failure};
use crate::{Error, Operator, PATIENCE, RETRY_AFTER, Result, Status};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use zonedb_format::Peer;
use zonedb_format::backup::{BackupOrder, BackupResponse, Piece, StagedPiece};
use zonedb_format::map::Map;
use zonedb_format::operator::{Order, Response};
use zonedb_model::{Position, ShardId, Stamp};

const PIECE_BYTES: usize = 256 << 10;
const REPLICAS_AT_ONCE: usize = 8;
/// A new cluster that is not ready is looked at more closely this often.
const LOOK_EVERY: Duration = Duration::from_secs(10);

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
        self.check_founders(map).await?;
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

    /// Waits until a cluster that has just been founded is ready, and tells `report` what holds it up for long.
    ///
    /// A node takes the first map before any has stored it, so a power cut or a lost disk can undo a founding. It is made
    /// again, by `found`, whenever every seed is of no cluster.
    pub async fn wait_founded(
        &self,
        limit: Duration,
        found: impl AsyncFn() -> Result<()>,
        report: impl Fn(&str),
    ) -> Result<Status> {
        let (started, mut reported) = (Instant::now(), String::new());
        loop {
            let mut why = match self.wait_ready(0, LOOK_EVERY).await {
                Err(error) if started.elapsed() >= limit => return Err(error),
                Err(Error::TimedOut(why) | Error::MapLost(why)) => why,
                Err(Error::NotFounded(_) | Error::Unreachable(_)) => "no node answers with a map".into(),
                other => return other,
            };
            if let Ok(Ok(_)) = timeout(ANSWER_WITHIN, self.founders()).await {
                found().await?;
                why = "the nodes had lost their first map, and have been given it again".into();
            }
            if why != reported {
                report(&why);
                reported = why;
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

    async fn stage_replica(&self, seed: u16, staged: StagedPiece, image: Bytes) -> Result<bool> {
        let send = |staged| async move {
            self.hub.check_refusal()?;
            Ok(self
                .hub
                .order(Peer::Seed(seed), Order::Backup(BackupOrder::Stage(staged)), ANSWER_WITHIN)
                .await)
        };
        transfer(staged, image, &self.config.seeds[usize::from(seed)], send).await
    }
}

/// Begins with an empty piece, to ask what the node has. Returns whether it lacked anything.
async fn transfer<F: Future<Output = Result<Option<Response>>>>(
    mut staged: StagedPiece,
    image: Bytes,
    address: &str,
    send: impl Fn(StagedPiece) -> F,
) -> Result<bool> {
    let (mut progressed, mut answered, mut has_sent) = (Instant::now(), Instant::now(), false);
    while progressed.elapsed() < 4 * PATIENCE {
        let offset = match send(staged.clone()).await? {
            Some(Response::Backup(BackupResponse::Staged(bytes))) if bytes == staged.piece.total => {
                return Ok(has_sent);
            }
            Some(Response::Backup(BackupResponse::Staged(bytes))) => bytes,
            Some(Response::Backup(BackupResponse::Storing)) => {
                sleep(RETRY_AFTER / 5).await;
                staged.piece.total
            }
            // It has restarted, and lacks the claim.
            Some(Response::Waiting(_)) => return Ok(true),
            Some(other) => return Err(failure(other)),
            None if answered.elapsed() >= PATIENCE => return Err(Error::Unreachable(address.to_owned())),
            // The piece may still be on a slow link, which a second copy would keep full. So this only asks what has come.
            None => {
                staged.piece.bytes.clear();
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        answered = Instant::now();
        if offset > staged.piece.offset {
            progressed = answered;
        }
        (staged.piece, has_sent) = (Piece::of(&image, offset, PIECE_BYTES), true);
    }
    Err(Error::TimedOut(format!(
        "the node at {address} does not store shard {}: is its disk full?",
        staged.shard
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use tokio::time::sleep_until;

    /// Sends five pieces over a link that takes `each` for one, and loses the message with this number. Returns how many it sent.
    async fn pieces_sent(each: Duration, lost: usize) -> Result<usize> {
        let image = Bytes::from(vec![0; 5 * PIECE_BYTES]);
        let (free_at, held) = (Cell::new(Instant::now()), Cell::new(0));
        let (messages, pieces) = (Cell::new(0), Cell::new(0));
        let send = |StagedPiece { piece, .. }| {
            let (is_lost, is_full) = (messages.replace(messages.get() + 1) == lost, !piece.bytes.is_empty());
            pieces.set(pieces.get() + usize::from(is_full));
            free_at.set(free_at.get().max(Instant::now()) + each * u32::from(is_full));
            if !is_lost && piece.offset == held.get() {
                held.set(held.get() + piece.bytes.len() as u64);
            }
            let (arrival, answer) = (free_at.get(), Response::Backup(BackupResponse::Staged(held.get())));
            async move {
                Ok(timeout(ANSWER_WITHIN, sleep_until(arrival))
                    .await
                    .ok()
                    .filter(|()| !is_lost)
                    .map(|()| answer))
            }
        };
        let staged = StagedPiece {
            history: zonedb_model::HistoryId(1),
            shard: ShardId(0),
            replicas: Vec::new(),
            position: Position(0),
            stamp: Stamp(0),
            piece: Piece::of(&image, 0, 0),
        };
        transfer(staged, image, "node", send).await.map(|_| pieces.get())
    }

    /// Bug backup-1042.
    #[tokio::test(start_paused = true)]
    async fn a_piece_is_sent_again_if_it_is_lost_and_not_if_it_is_slow() {
        for each in [Duration::ZERO, 2 * ANSWER_WITHIN, PATIENCE - ANSWER_WITHIN] {
            assert_eq!(pieces_sent(each, usize::MAX).await.unwrap(), 5);
            // The first message is an empty piece, and the second a full one.
            assert_eq!(pieces_sent(each, 0).await.unwrap(), 5);
            assert_eq!(pieces_sent(each, 1).await.unwrap(), 6);
            // The third is the next piece over a fast link, and asks after the first piece over a slow one.
            assert_eq!(pieces_sent(each, 2).await.unwrap(), if each.is_zero() { 6 } else { 5 });
        }
        assert!(matches!(pieces_sent(2 * PATIENCE, usize::MAX).await, Err(Error::Unreachable(_))));
    }
}
