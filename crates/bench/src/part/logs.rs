//! The shards' committed logs, followed while the bots play, since the nodes trim them.

use anyhow::{Context, Result};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zonedb_checker::{Picture, ShardLog};
use zonedb_model::{Position, ShardId};
use zonedb_operator::{Operator, Tail, TailFrom, Tailed};

const PICTURES_LIMIT: Duration = Duration::from_secs(300);
/// After a run, how long each step of fetching the logs' ends may take.
const ENDS_LIMIT: Duration = Duration::from_secs(30);

type Logs = BTreeMap<ShardId, ShardLog>;

pub struct Recorder {
    operator: Operator,
    logs: Arc<Mutex<Logs>>,
    following: JoinSet<Result<()>>,
}

impl Recorder {
    /// For a cluster that has only just been founded.
    pub fn from_the_beginning(operator: &Operator, shards: &[ShardId]) -> Self {
        let tail = operator.tail(shards.iter().map(|shard| (*shard, TailFrom::After(Position(0)))));
        let logs = shards.iter().map(|&shard| (shard, ShardLog { shard, ..ShardLog::default() }));
        Self::follow(operator, tail, logs.collect())
    }

    /// Returns once it has a picture of every shard.
    pub async fn from_now(operator: &Operator, shards: &[ShardId]) -> Result<Self> {
        let (mut tail, mut logs) = (pictures_of(operator, shards), Logs::new());
        let first = async {
            while logs.len() < shards.len() {
                add(&mut logs, tail.next().await?);
            }
            anyhow::Ok(())
        };
        timeout(PICTURES_LIMIT, first).await.context("waiting for pictures of the shards")??;
        Ok(Self::follow(operator, tail, logs))
    }

    fn follow(operator: &Operator, mut tail: Tail, logs: Logs) -> Self {
        let (logs, mut following) = (Arc::new(Mutex::new(logs)), JoinSet::new());
        let shared = logs.clone();
        following.spawn(async move {
            loop {
                let tailed = tail.next().await.context("recording the logs")?;
                add(&mut shared.lock().expect("no holder panics"), tailed);
            }
        });
        Self { operator: operator.clone(), logs, following }
    }

    /// Takes a last picture of the `audited` shards, and waits until the logs reach all that is committed.
    /// If they never do, they are returned as they are, for the checker to find what is missing.
    pub async fn finish(mut self, audited: &[ShardId]) -> Result<(Vec<ShardLog>, bool)> {
        let (mut tail, mut last) = (pictures_of(&self.operator, audited), Logs::new());
        let mut whole = timeout(ENDS_LIMIT, async {
            while last.len() < audited.len()
                && let Ok(tailed) = tail.next().await
            {
                add(&mut last, tailed);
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
        let mut logs = std::mem::take(&mut *self.logs.lock().expect("no holder panics"));
        for (shard, log) in &mut logs {
            let picture = last.remove(shard).map(|later| later.start);
            log.later.extend(picture.filter(|picture| picture.outline.position <= end_of(log)));
        }
        Ok((logs.into_values().collect(), whole))
    }

    async fn catch_up(&self, pictures: &Logs) {
        let shards: Vec<_> = self.logs.lock().expect("no holder panics").keys().copied().collect();
        let status = loop {
            match self.operator.status().await {
                Ok(status) if shards.iter().all(|shard| status.writer(*shard).is_some()) => break status,
                _ => sleep(Duration::from_millis(100)).await,
            }
        };
        for shard in shards {
            let pictured = pictures.get(&shard).map(|log| log.start.outline.position);
            let wanted = status.position(shard).max(pictured).unwrap_or_default();
            while end_of(&self.logs.lock().expect("no holder panics")[&shard]) < wanted {
                sleep(Duration::from_millis(10)).await;
            }
        }
    }
}

fn pictures_of(operator: &Operator, shards: &[ShardId]) -> Tail {
    operator.tail(shards.iter().map(|shard| (*shard, TailFrom::Picture)))
}

fn add(logs: &mut Logs, tailed: Tailed) {
    match tailed {
        Tailed::Picture { shard, rows, outline } => {
            logs.insert(shard, ShardLog { shard, start: Picture { rows, outline }, ..ShardLog::default() });
        }
        Tailed::Batch { shard, batch } => logs.get_mut(&shard).expect("a picture comes first").push(batch),
    }
}

fn end_of(log: &ShardLog) -> Position {
    log.batches.last().map_or(log.start.outline.position, |batch| batch.last())
}
