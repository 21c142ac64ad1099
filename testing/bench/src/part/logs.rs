//! The shards' committed logs, followed while the bots play, since the nodes trim them.
//!
//! All logs are ended at one stamp. A world may still be committing at the end, and a log that went on for longer than
//! another would take messages that the other had not been seen to send.

use super::spool::Spool;
use crate::fleet::Liaison;
use anyhow::{Context, Result};
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use zonedb_checker::{FeedSnapshot, ShardLog};
use zonedb_model::{Position, ShardId, Stamp};
use zonedb_operator::{Error, Operator, Tail, TailFrom, Tailed};

const FEED_SNAPSHOTS_LIMIT: Duration = Duration::from_secs(300);
/// After a run, how long each step of fetching the logs' ends may take.
const ENDS_LIMIT: Duration = Duration::from_secs(30);

type FeedSnapshots = BTreeMap<ShardId, FeedSnapshot>;

struct Logs {
    /// Each shard's first feed snapshot, and how far its log has come. A shard is taken out if its nodes trim what the
    /// recorder has yet to read, as after an outage that outlasts the retention.
    shards: BTreeMap<ShardId, (FeedSnapshot, End)>,
    spool: Spool,
}

#[derive(Clone, Copy, Default)]
struct End {
    position: Position,
    stamp: Stamp,
}

impl Logs {
    fn add(&mut self, tailed: Tailed) -> Result<()> {
        match tailed {
            Tailed::FeedSnapshot { shard, rows, outline } => {
                let end = End { position: outline.position, stamp: outline.stamp };
                self.shards.insert(shard, (FeedSnapshot { rows, outline }, end));
            }
            Tailed::Batch { shard, batch } => {
                let (_, end) = self.shards.get_mut(&shard).expect("a picture comes first");
                *end = End { position: batch.last(), stamp: batch.stamp };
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
                let tailed = tail.next().await;
                let mut logs = shared.lock().expect("no holder panics");
                match tailed {
                    Err(Error::Trimmed { shard, .. }) => _ = logs.shards.remove(&shard),
                    tailed => logs.add(tailed.context("recording the logs")?)?,
                }
            }
        });
        Self { operator: operator.clone(), logs, following }
    }

    /// Takes a last feed snapshot of the `audited` shards, and ends the logs at a stamp that covers all that is committed.
    /// With a `liaison`, all parts choose the same stamp. Also returns whether every log has reached it. One that has not is
    /// returned as it is, for the checker to find what is missing. A log with a gap is left out.
    pub async fn finish(
        mut self,
        audited: &[ShardId],
        liaison: Option<&Liaison>,
    ) -> Result<(Vec<ShardLog>, bool)> {
        if let Some(liaison) = liaison {
            liaison.await_all_bots().await;
        }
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
        let reached = self.ends().into_values().map(|end| end.stamp).max().unwrap_or_default();
        let cut = match liaison {
            Some(liaison) => liaison.agree_on_cut(reached).await,
            None => reached,
        };
        whole &= timeout(ENDS_LIMIT, self.reach(cut)).await.is_ok();
        if let Some(ended) = self.following.try_join_next() {
            ended??;
        }
        self.following.shutdown().await;
        let Logs { shards, spool } = &mut *self.logs.lock().expect("no holder panics");
        let log = |(shard, (start, end)): (_, (_, End))| {
            let later =
                last.remove(&shard).filter(|feed_snapshot| feed_snapshot.outline.position <= end.position);
            ShardLog { shard, start, later: later.into_iter().collect(), ..ShardLog::default() }
        };
        let mut logs: Vec<_> = std::mem::take(shards).into_iter().map(log).collect();
        spool.unwind(logs.iter_mut())?;
        logs.iter_mut().for_each(|log| log.end_at(cut));
        Ok((logs, whole))
    }

    fn ends(&self) -> BTreeMap<ShardId, End> {
        self.logs.lock().expect("no holder panics").shards.iter().map(|(shard, it)| (*shard, it.1)).collect()
    }

    async fn until(&self, shard: ShardId, is_reached: impl Fn(End) -> bool) {
        let end = || self.logs.lock().expect("no holder panics").shards.get(&shard).map(|it| it.1);
        while end().is_some_and(|end| !is_reached(end)) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Has each zone that is short of `cut` close its time, since it could otherwise yet commit something earlier.
    async fn reach(&self, cut: Stamp) {
        let short = self.ends().into_iter().filter(|(_, end)| end.stamp < cut);
        let reach = async |(shard, _)| {
            while self.operator.close_time(shard, cut).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
            self.until(shard, |end| end.stamp >= cut).await;
        };
        join_all(short.map(reach)).await;
    }

    async fn catch_up(&self, feed_snapshots: &FeedSnapshots) {
        let shards: Vec<_> = self.ends().into_keys().collect();
        let status = loop {
            match self.operator.status().await {
                Ok(status) if shards.iter().all(|shard| status.writer(*shard).is_some()) => break status,
                _ => sleep(Duration::from_millis(100)).await,
            }
        };
        for shard in shards {
            let snapshotted = feed_snapshots.get(&shard).map(|feed_snapshot| feed_snapshot.outline.position);
            let wanted = status.position(shard).max(snapshotted).unwrap_or_default();
            self.until(shard, |end| end.position >= wanted).await;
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
