//! The minted keys that come with loaded or shared rows. The world must never mint them, nor know them as another cluster's.

use crate::{Error, Operator, Result};
use std::collections::BTreeMap;
use zonedb_format::map::Map;
use zonedb_format::minting::{KeySpan, recorded_at};
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_format::request::{AroundLoad, Outcome};
use zonedb_model::minting::{Minted, Minter, Source, is_loadable};
use zonedb_model::named_keys::each_key;
use zonedb_model::{Cells, HistoryId, Key, ShardId, TableId, Value, codec};

/// The minted keys that some rows name, by the shard that records them.
#[derive(Default)]
pub(crate) struct IncomingKeys(BTreeMap<ShardId, Claims>);

#[derive(Default)]
struct Claims {
    /// The end of each span, by its start and its cluster.
    ends: BTreeMap<(u64, HistoryId), u64>,
    /// The keys that were exported from other worlds, by the cluster that has minted them and by [`Source::ancestors`].
    foreign: BTreeMap<(HistoryId, Vec<HistoryId>), Vec<Key>>,
}

impl Claims {
    /// The world's own come last, so that a row without a source takes no key from one that has a source.
    fn spans(&self, map: &Map) -> Vec<KeySpan> {
        let span = |(&(start, cluster), &end): (&(u64, HistoryId), &u64)| KeySpan {
            counts: start..end,
            ancestor: Some(cluster).filter(|cluster| *cluster != map.world.history),
        };
        let mut spans = Vec::from_iter(self.ends.iter().map(span));
        spans.sort_by_key(|span| span.ancestor.is_none());
        spans
    }
}

impl IncomingKeys {
    /// A row that names no source is taken for one of this world.
    pub fn add_row(
        &mut self,
        map: &Map,
        table: TableId,
        key: Option<Key>,
        cells: &Cells,
        source: Option<&Source>,
    ) {
        let own = Source::of(map.world.history);
        if let Some(table) = map.game.schema.table(table) {
            each_key(table, key, cells, |key| _ = self.add(map, key, source.unwrap_or(&own)));
        }
    }

    /// The same for the keys that a row's timers name.
    pub fn add_named(&mut self, map: &Map, keys: &[Key], source: Option<&Source>) {
        for key in keys.iter().copied().filter(is_loadable) {
            _ = self.add(map, key, source.unwrap_or(&Source::of(map.world.history)));
        }
    }

    /// These need not be free, since no row may name them.
    pub fn add_range(&mut self, map: &Map, &Minted { first, last, cluster }: &Minted) {
        let minters = [Minter { from: first, cluster: Some(cluster) }].into();
        self.add_named(map, &[last], Some(&Source { minters, ..Source::of(map.world.history) }));
    }

    /// Returns `None` if nobody has minted the key.
    fn add(&mut self, map: &Map, key: Key, source: &Source) -> Option<()> {
        let (minter, (shard, count)) = (source.minter_of(key)?, recorded_at(map.world.grid, key)?);
        let (cluster, (_, start)) = (minter.cluster?, recorded_at(map.world.grid, minter.from)?);
        let claims = self.0.entry(shard).or_default();
        let end = claims.ends.entry((start, cluster)).or_default();
        *end = (count + 1).max(*end);
        if source.cluster != map.world.history {
            claims.foreign.entry((cluster, source.ancestors.clone())).or_default().push(key);
        }
        Some(())
    }

    /// Fails if the world or another of the rows has a key from another cluster. Each answer has a shard's spans.
    fn check(&self, map: &Map, answers: Vec<(ShardId, Outcome)>) -> Result<()> {
        for (shard, outcome) in answers {
            let Outcome::Committed(Value::Bytes(bytes)) = outcome else { return Err(unreadable(shard)) };
            let known: Vec<KeySpan> = codec::decode(&bytes).map_err(|_| unreadable(shard))?;
            let claims = &self.0[&shard];
            let spans = KeySpan::merge(known.into_iter().chain(claims.spans(map)));
            for (&(cluster, ref ancestors), keys) in &claims.foreign {
                let clash = |&key: &Key| {
                    let span = KeySpan::find(&spans, recorded_at(map.world.grid, key)?.1).ok()?;
                    let minter = span.ancestor.unwrap_or(map.world.history);
                    // Release 0.3 does not say which keys are inherited. No descendant mints an ancestor's first keys again,
                    // but a load may since have moved the ancestor's counter to the descendant's.
                    let is_inherited = ancestors.contains(&minter) && span.counts.start == 0;
                    (minter != cluster && !is_inherited).then_some(Error::KeyOfTwoWorlds { key, cluster })
                };
                keys.iter().find_map(clash).map_or(Ok(()), Err)?;
            }
        }
        Ok(())
    }
}

fn unreadable(shard: ShardId) -> Error {
    Error::Failed(format!("shard {shard} does not say which keys it has minted"))
}

impl Operator {
    /// Fails if any of these keys may stand for another row in this world. It changes nothing.
    pub(crate) async fn check_keys(&self, map: &Map, keys: &IncomingKeys) -> Result<()> {
        let asked = keys
            .0
            .iter()
            .filter(|(shard, it)| !it.foreign.is_empty() && map.placement_of((**shard).into()).is_some());
        keys.check(
            map,
            self.ask_all(
                Vec::from_iter(asked.map(|(shard, _)| (*shard, AroundLoad::ClaimKeys(Vec::new()))))
                    .into_iter(),
            )
            .await?,
        )
    }

    /// Records who has minted these keys, and keeps the world from minting them. It fails as [`Operator::check_keys`] does.
    pub(crate) async fn reserve_keys(&self, map: &Map, keys: &IncomingKeys) -> Result<()> {
        if keys.0.contains_key(&map.world.grid.shared_shard()) && map.shared_shard().is_none() {
            match self.direct(DirectoryOrder::AddSharedShard).await? {
                Response::Done { map_version } => _ = self.hub.map(map_version).await?,
                other => return Err(crate::orders::failure(other)),
            }
        }
        let steps = Vec::from_iter(
            keys.0.iter().map(|(shard, claims)| (*shard, AroundLoad::ClaimKeys(claims.spans(map)))),
        );
        keys.check(map, self.ask_all(steps.into_iter()).await?)
    }
}
