//! What a world takes over from an exported one, beside the rows that are loaded.

use crate::keys::IncomingKeys;
use crate::load_job::{job_id, picked_zone, record_id};
use crate::{Operator, Result};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::request::{AroundLoad, HeldJob, Outcome};
use zonedb_model::minting::Minted;
use zonedb_model::{HistoryId, ShardId, Timestamp, Value};

/// The first zone holds this job if its world was published for a load. No job has an empty name.
fn record_of_move() -> HeldJob {
    HeldJob { id: record_id("", "moved"), digest: 0 }
}

/// The first zone holds this job once rows of that cluster have been loaded for the move.
fn record_of_source(cluster: &HistoryId) -> HeldJob {
    HeldJob { id: record_id("", format!("moved from {}", cluster.0)), digest: 0 }
}

/// A zone holds this if a world that this one has taken over had the job `id`. That job's own records depend on the grid,
/// and its name must stay free for the files of the move.
pub(crate) fn record_of_former_job(id: u64) -> HeldJob {
    HeldJob { id: record_id("", format!("job {id} before a move")), digest: id }
}

/// The ids of the jobs that have made rows in a world or in one that it has taken over. `held` is what its zones hold,
/// each with whether a load under that id has come to make rows.
pub fn past_jobs(held: impl Iterator<Item = (HeldJob, bool)>) -> BTreeSet<u64> {
    let id_of = |(job, has_rows): (HeldJob, bool)| match has_rows {
        true => Some(job.id),
        false => (job == record_of_former_job(job.digest)).then_some(job.digest),
    };
    held.filter_map(id_of).collect()
}

impl Operator {
    /// Records an exported world's [`past_jobs`] for good.
    pub async fn take_over_jobs(&self, ids: impl Iterator<Item = u64>) -> Result<()> {
        let map = self.map().await?;
        let steps =
            ids.map(record_of_former_job).map(|job| (picked_zone(&map, &job), AroundLoad::HoldJob(job)));
        self.ask_all(steps).await.map(drop)
    }

    /// Whether a world that this one has taken over had a job with this name.
    pub async fn is_former_job(&self, name: &str) -> Result<bool> {
        let job = record_of_former_job(job_id(name));
        self.zone_holds(picked_zone(&*self.map().await?, &job), job).await
    }

    /// Records for good that this world takes over from another.
    pub async fn record_move(&self) -> Result<()> {
        self.hold_in_first_zone(record_of_move()).await
    }

    /// Whether [`Operator::record_move`] has been called for this world, or for one that it is restored from.
    pub async fn was_moved(&self) -> Result<bool> {
        self.first_zone_holds(record_of_move()).await
    }

    /// Whether there are any such clusters, and [`Operator::take_over`] has been called with each.
    pub async fn has_taken_over(&self, sources: &BTreeSet<HistoryId>) -> Result<bool> {
        for source in sources {
            if !self.first_zone_holds(record_of_source(source)).await? {
                return Ok(false);
            }
        }
        Ok(!sources.is_empty())
    }

    pub(crate) async fn hold_in_first_zone(&self, job: HeldJob) -> Result<()> {
        self.ask_all([(ShardId(0), AroundLoad::HoldJob(job))].into_iter()).await.map(drop)
    }

    pub(crate) async fn first_zone_holds(&self, job: HeldJob) -> Result<bool> {
        self.zone_holds(ShardId(0), job).await
    }

    async fn zone_holds(&self, zone: ShardId, job: HeldJob) -> Result<bool> {
        let answers = self.ask_all([(zone, AroundLoad::ReadJob(job.id))].into_iter()).await?;
        Ok(matches!(answers[..], [(_, Outcome::Committed(Value::Int(_)))]))
    }

    /// Keeps every shard from repeating the calls, ticks and keys of the exported world. See [`AroundLoad::TakeOver`].
    pub async fn take_over(
        &self,
        sources: &BTreeSet<HistoryId>,
        ticks: Option<BTreeMap<ShardId, Vec<(String, Timestamp)>>>,
        minted: &[Minted],
    ) -> Result<()> {
        for source in sources {
            self.hold_in_first_zone(record_of_source(source)).await?;
        }
        let (map, mut keys) = (self.latest_map().await?, IncomingKeys::default());
        minted.iter().for_each(|range| keys.add_range(&map, range));
        self.reserve_keys(&map, &keys).await?;
        let shards = (0..map.placements.len() as u16).map(ShardId);
        let ticks_of = |shard| ticks.as_ref().map(|zones| zones.get(&shard).cloned().unwrap_or_default());
        self.ask_all(shards.map(|shard| (shard, AroundLoad::TakeOver(ticks_of(shard))))).await.map(drop)
    }

    /// Has each shard commit a transaction under its writer's game. A shard never goes back to an earlier game.
    pub async fn enter_game_everywhere(&self) -> Result<()> {
        let shards = Vec::from_iter(self.latest_map().await?.shards());
        self.ask_all(shards.into_iter().map(|shard| (shard, AroundLoad::ReadJob(0)))).await.map(drop)
    }
}
