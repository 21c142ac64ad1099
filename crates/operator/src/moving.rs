//! What a world takes over from an exported one, beside the rows that are loaded and their timers.

use crate::keys::IncomingKeys;
use crate::load::{LOAD_BYTES_MAX, timer_bytes, too_many_rows};
use crate::load_job::record_id;
use crate::{Error, Operator, Result};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::request::{AroundLoad, Ask, Carried, HeldJob, Load, Outcome};
use zonedb_format::shard::timers::Timer;
use zonedb_model::minting::{Minted, Source};
use zonedb_model::{HistoryId, Key, RowId, ShardId, Timestamp, Value, codec};

/// The first zone holds this job if its world was published for a load. No job has an empty name.
fn record_of_move() -> HeldJob {
    HeldJob { id: record_id("", "moved"), digest: 0 }
}

/// The first zone holds this job once rows of that cluster have been loaded for the move.
fn record_of_source(cluster: &HistoryId) -> HeldJob {
    HeldJob { id: record_id("", format!("moved from {}", cluster.0)), digest: 0 }
}

impl Operator {
    /// Records for good that this world takes over from another.
    pub async fn record_move(&self) -> Result<()> {
        self.ask_all([(ShardId(0), AroundLoad::HoldJob(record_of_move()))].into_iter()).await.map(drop)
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

    async fn first_zone_holds(&self, job: HeldJob) -> Result<bool> {
        let answers = self.ask_all([(ShardId(0), AroundLoad::ReadJob(job.id))].into_iter()).await?;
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
            self.ask_all([(ShardId(0), AroundLoad::HoldJob(record_of_source(source)))].into_iter()).await?;
        }
        let (map, mut keys) = (self.latest_map().await?, IncomingKeys::default());
        minted.iter().for_each(|range| keys.add_range(&map, range));
        self.reserve_keys(&map, &keys).await?;
        let shards = (0..map.placements.len() as u16).map(ShardId);
        let ticks_of = |shard| ticks.as_ref().map(|zones| zones.get(&shard).cloned().unwrap_or_default());
        self.ask_all(shards.map(|shard| (shard, AroundLoad::TakeOver(ticks_of(shard))))).await.map(drop)
    }

    /// Gives shared rows the timers that they had at their export, once, however often it is called with the same ones.
    /// `named` are the keys in their arguments.
    pub async fn load_shared_timers(
        &self,
        timers: Vec<(RowId, Vec<Timer>)>,
        named: &[Key],
        source: Option<&Source>,
    ) -> Result<()> {
        let (map, mut keys) = (self.latest_map().await?, IncomingKeys::default());
        keys.add_named(&map, named, source);
        self.reserve_keys(&map, &keys).await?;
        let shard = map.world.grid.shared_shard();
        let job = record_id("", [b"shared timers", &codec::encode(&timers)[..]].concat());
        self.ask_all([(shard, AroundLoad::HoldJob(HeldJob { id: job, digest: 0 }))].into_iter()).await?;
        let (mut writer, mut bytes) = (map.placement(shard).writer, 0);
        let numbered = Vec::from_iter(timers.into_iter().map(|row| {
            bytes += timer_bytes(&row.1);
            ((bytes / LOAD_BYTES_MAX) as u64, row)
        }));
        for part in numbered.chunk_by(|one, next| one.0 == next.0) {
            let id = Load::id_of(job, part[0].0).ok_or_else(|| too_many_rows(shard))?;
            let carried =
                Carried { timers: part.iter().map(|it| it.1.clone()).collect(), ..Carried::default() };
            let step = AroundLoad::Make { load: Load { id, rows: Vec::new() }, after: None, carried };
            if let Outcome::Rejected(why) = self.ask_writer(shard, Ask::AroundLoad(step), &mut writer).await?
            {
                return Err(Error::RowsRejected { shard, why });
            }
        }
        Ok(())
    }
}
