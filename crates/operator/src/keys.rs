//! The minted keys that come with loaded or shared rows. The world must never mint them, nor have minted them for other rows.

use crate::{Error, Operator, Result};
use std::collections::BTreeMap;
use zonedb_format::map::Map;
use zonedb_format::minting::KeySpan;
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_format::request::{AroundLoad, Outcome};
use zonedb_model::minting::Source;
use zonedb_model::{Key, ShardId, Value, codec};

/// Those of some rows' keys that a shard of this world would mint.
#[derive(Default)]
pub(crate) struct IncomingKeys {
    /// By the shard that would mint it.
    last: BTreeMap<ShardId, Key>,
    /// Those that were exported from other clusters.
    foreign: BTreeMap<Source, Vec<Key>>,
}

impl IncomingKeys {
    pub fn add(&mut self, map: &Map, key: Key, source: Option<&Source>) {
        let is_ours =
            |minter: &ShardId| *minter <= map.world.grid.shared_shard() && key.0 < Key::LOADED_LIMIT;
        let Some(minter) = key.minter().filter(is_ours) else { return };
        self.last.entry(minter).and_modify(|last| *last = key.max(*last)).or_insert(key);
        if let Some(source) = source.filter(|source| source.cluster != map.world.history) {
            self.foreign.entry(source.clone()).or_default().push(key);
        }
    }

    /// Fails if a key of another cluster has been minted in this world too. `answers` are those to [`AroundLoad::SkipKey`].
    fn check(&self, map: &Map, answers: Vec<(ShardId, Outcome)>) -> Result<()> {
        let mut used = BTreeMap::<ShardId, Vec<KeySpan>>::new();
        for (shard, outcome) in answers {
            let Outcome::Committed(Value::Bytes(bytes)) = outcome else { return Err(unreadable(shard)) };
            used.insert(shard, codec::decode(&bytes).map_err(|_| unreadable(shard))?);
        }
        let minter_of = |key: Key| {
            let (spans, count) = (used.get(&key.minter()?)?, key.minted_count(key.minter()?)?);
            let span = spans.get(spans.partition_point(|span| span.counts.end <= count))?;
            span.counts.contains(&count).then(|| span.ancestor.unwrap_or(map.world.history))
        };
        for (source, keys) in &self.foreign {
            if let Some(&key) =
                keys.iter().find(|key| minter_of(**key).is_some_and(|it| !source.has_keys_of(it)))
            {
                return Err(Error::KeyOfTwoWorlds { key, cluster: source.cluster });
            }
        }
        Ok(())
    }
}

fn unreadable(shard: ShardId) -> Error {
    Error::Failed(format!("shard {shard} does not say which keys it has minted"))
}

impl Operator {
    /// Fails if the world has minted any of these keys for another row. It changes nothing.
    pub(crate) async fn check_keys(&self, map: &Map, keys: &IncomingKeys) -> Result<()> {
        if keys.foreign.is_empty() {
            return Ok(());
        }
        let minters = keys.last.keys().filter(|shard| map.placement_of((**shard).into()).is_some());
        keys.check(map, self.ask_all(minters.map(|shard| (*shard, AroundLoad::SkipKey(None)))).await?)
    }

    /// Keeps the world from minting these keys, and all earlier ones. It fails as [`Operator::check_keys`] does.
    pub(crate) async fn reserve_keys(&self, map: &Map, keys: &IncomingKeys) -> Result<()> {
        if keys.last.is_empty() {
            return Ok(());
        }
        if keys.last.contains_key(&map.world.grid.shared_shard()) && map.shared_shard().is_none() {
            match self.direct(DirectoryOrder::AddSharedShard).await? {
                Response::Done { map_version } => _ = self.hub.map(map_version).await?,
                other => return Err(crate::orders::failure(other)),
            }
        }
        let skips = keys.last.iter().map(|(shard, key)| (*shard, AroundLoad::SkipKey(Some(*key))));
        keys.check(map, self.ask_all(skips).await?)
    }
}
