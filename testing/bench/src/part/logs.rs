//! The shards' committed logs, followed while the bots play, since the nodes trim them.

use super::spool::Spool;
use anyhow::{Context, Result};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zonedb_checker::{FeedSnapshot, ShardLog};
use zonedb_model::{Position, ShardId};
use zonedb_operator::{Operator, Tail, TailFrom, Tailed};

const FEED_SNAPSHOTS_LIMIT: Duration = Duration::from_secs(300);
/// After a run, how long each step of fetching the logs' ends may take.
const ENDS_LIMIT: Duration = Duration::from_secs(30);

type FeedSnapshots = BTreeMap<ShardId, FeedSnapshot>;

struct Logs {
    /// Each shard's first feed snapshot, and how far its log has come.
    shards: BTreeMap<ShardId, (FeedSnapshot, Position)>,
    spool: Spool,
}

impl Logs {
    fn add(&mut self, tailed: Tailed) -> Result<()> {
        match tailed {
            Tailed::FeedSnapshot { shard, rows, outline } => {
                let position = outline.position;
                self.shards.insert(shard, (FeedSnapshot { rows, outline }, position));
            }
            Tailed::Batch { shard, batch } => {
                self.shards.get_mut(&shard).expect("a picture comes first").1 = batch.last();
                self.spool.push(shard, &batch)?;
            }
        }
        Ok(())
    }
}

pub struct Recorder {
    operator: Operator,
    logs: Arc<Mutex<Logs>>,
    following: JoinSet<Result<()>>,
}

impl Recorder {
    /// For a cluster that has only just been founded.
    pub fn from_the_beginning(operator: &Operator, shards: &[ShardId], folder: &Path) -> Result<Self> {
        let tail = operator.tail(shards.iter().map(|shard| (*shard, TailFrom::After(Position(0)))));
        let shards = shards.iter().map(|&shard| (shard, Default::default())).collect();
        Ok(Self::follow(operator, tail, Logs { shards, spool: Spool::create(folder)? }))
    }

    /// Returns once it has a feed snapshot of every shard.
    pub async fn from_now(operator: &Operator, shards: &[ShardId], folder: &Path) -> Result<Self> {
        let mut tail = feed_snapshots_of(operator, shards);
        let mut logs = Logs { shards: BTreeMap::new(), spool: Spool::create(folder)? };
        let first = async {
            while logs.shards.len() < shards.len() {
                logs.add(tail.next().await?)?;
            }
            anyhow::Ok(())
        };
        timeout(FEED_SNAPSHOTS_LIMIT, first).await.context("waiting for pictures of the shards")??;
        Ok(Self::follow(operator, tail, logs))
    }

    fn follow(operator: &Operator, mut tail: Tail, logs: Logs) -> Self {
        let (logs, mut following) = (Arc::new(Mutex::new(logs)), JoinSet::new());
        let shared = logs.clone();
        following.spawn(async move {
            loop {
                let tailed = tail.next().await.context("recording the logs")?;
                shared.lock().expect("no holder panics").add(tailed)?;
            }
        });
        Self { operator: operator.clone(), logs, following }
    }

    /// Takes a last feed snapshot of the `audited` shards, and waits until the logs reach all that is committed.
    /// If they never do, they are returned as they are, for the checker to find what is missing.
    pub async fn finish(mut self, audited: &[ShardId]) -> Result<(Vec<ShardLog>, bool)> {
        let (mut tail, mut last) = (feed_snapshots_of(&self.operator, audited), FeedSnapshots::new());
        let mut whole = timeout(ENDS_LIMIT, async {
            while last.len() < audited.len()
                && let Ok(tailed) = tail.next().await
            {
                if let Tailed::FeedSnapshot { shard, rows, outline } = tailed {
                    last.insert(shard, FeedSnapshot { rows, outline });
                }
            }
        })
        .await
        .is_ok();
        drop(tail);
        whole &= timeout(ENDS_LIMIT, self.catch_up(&last)).await.is_ok();
        if let Some(ended) = self.following.try_join_next() {
            ended??;
        }
        self.following.shutdown().await;
        let Logs { shards, spool } = &mut *self.logs.lock().expect("no holder panics");
        let log = |(shard, (start, end))| {
            let later = last.remove(&shard).filter(|feed_snapshot| feed_snapshot.outline.position <= end);
            ShardLog { shard, start, later: later.into_iter().collect(), ..ShardLog::default() }
        };
        let mut logs: Vec<_> = std::mem::take(shards).into_iter().map(log).collect();
        spool.unwind(logs.iter_mut())?;
        Ok((logs, whole))
    }

    async fn catch_up(&self, feed_snapshots: &FeedSnapshots) {
        let shards: Vec<_> = self.logs.lock().expect("no holder panics").shards.keys().copied().collect();
        let status = loop {
            match self.operator.status().await {
                Ok(status) if shards.iter().all(|shard| status.writer(*shard).is_some()) => break status,
                _ => sleep(Duration::from_millis(100)).await,
            }
        };
        for shard in shards {
            let snapshotted = feed_snapshots.get(&shard).map(|feed_snapshot| feed_snapshot.outline.position);
            let wanted = status.position(shard).max(snapshotted).unwrap_or_default();
            while self.logs.lock().expect("no holder panics").shards[&shard].1 < wanted {
                sleep(Duration::from_millis(10)).await;
            }
        }
    }
}

/// Waits until every loaded row has reached its zone, and every replica knows so. Parts take their first feed snapshots at
/// different moments and from any replica, and a move in between would show as an arrival from nowhere.
pub async fn await_stillness(operator: &Operator, shards: &[ShardId]) -> Result<()> {
    let wait = async {
        let mut sending = shards.to_vec();
        while !sending.is_empty() {
            // So that no feed snapshot is from before the last load.
            await_level(operator, shards).await?;
            let (mut tail, mut left) =
                (feed_snapshots_of(operator, &sending), std::mem::take(&mut sending).len());
            while left > 0 {
                if let Tailed::FeedSnapshot { shard, outline, .. } = tail.next().await? {
                    sending.extend((!outline.transits.is_empty()).then_some(shard));
                    left -= 1;
                }
            }
        }
        await_level(operator, shards).await
    };
    timeout(FEED_SNAPSHOTS_LIMIT, wait).await.context("waiting for the loaded rows to reach their zones")?
}

/// A replica that did not answer has no lag to show, so each shard must be whole too.
async fn await_level(operator: &Operator, shards: &[ShardId]) -> Result<()> {
    loop {
        let status = operator.status().await?;
        if shards.iter().all(|&shard| status.is_whole(shard) && status.lag(shard) == 0) {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
}

fn feed_snapshots_of(operator: &Operator, shards: &[ShardId]) -> Tail {
    operator.tail(shards.iter().map(|shard| (*shard, TailFrom::FeedSnapshot)))
}
