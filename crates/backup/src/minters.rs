//! What an export says of who has minted the keys in its rows.

use crate::Restored;
use std::collections::BTreeMap;
use zonedb_format::minting::{KeySpan, recorded_at};
use zonedb_model::family::Family;
use zonedb_model::minting::{BLOCK, Minted, Minter, Source, is_loadable};
use zonedb_model::named_keys::each_key;
use zonedb_model::schema::Table;
use zonedb_model::{Grid, HistoryId, Key, Row, ShardId};
use zonedb_shard::Shard;

/// A world's records of its keys.
pub struct Minters {
    cluster: HistoryId,
    family: Family,
    game: Option<u32>,
    grid: Grid,
    /// By shard.
    spans: Vec<Vec<KeySpan>>,
    counters: Vec<u64>,
    /// For the first key of a range that is in no span: the last in that range which has a row.
    unrecorded: BTreeMap<Key, Key>,
}

impl Minters {
    /// Those of this world. For `game`, see [`Source::game`].
    pub fn of(restored: &Restored, family: Family, game: Option<u32>) -> Self {
        let spans = restored.shards.iter().map(Shard::key_spans).collect();
        let (cluster, grid) = (restored.world.history, restored.world.grid);
        let counters = restored.shards.iter().map(Shard::minted).collect();
        let mut minters = Self { cluster, family, game, grid, spans, counters, unrecorded: BTreeMap::new() };
        for key in zonedb_shard::rows_at_cut(&restored.shards)
            .map(|row| row.id.key())
            .filter(|key| key.0 < Key::LOADED_LIMIT)
        {
            if let Some(Minter { from, cluster: None }) = minters.recorded(key) {
                minters.unrecorded.entry(from).and_modify(|last| *last = key.max(*last)).or_insert(key);
            }
        }
        minters
    }

    /// What goes with rows that have no other cluster's keys.
    pub fn plain_source(&self) -> Source {
        Source {
            has_unknown_family: self.family == Family::Unknown,
            game: self.game,
            ..Source::of(self.cluster)
        }
    }

    /// What goes with this row, so that any world can tell whose its keys are. Its timers name the keys in `more`.
    pub fn source(&self, table: &Table, row: &Row, more: &[Key]) -> Source {
        let (plain, mut source) = (self.plain_source(), self.plain_source());
        let mut add = |key| {
            source.minters.extend(self.minter_of(key).filter(|minter| Some(*minter) != plain.minter_of(key)));
        };
        each_key(table, Some(row.id.key()), &row.cells, &mut add);
        more.iter().copied().filter(is_loadable).for_each(add);
        source
    }

    /// All the keys that the world has minted, or has from others.
    pub fn minted(&self) -> impl Iterator<Item = Minted> {
        let spans = (0..).zip(&self.spans).flat_map(|(shard, spans)| spans.iter().map(move |it| (shard, it)));
        spans.filter_map(|(shard, span)| {
            let (first, last) = span.keys(ShardId(shard)).filter(|(_, last)| is_loadable(last))?;
            Some(Minted { first, last, cluster: span.ancestor.unwrap_or(self.cluster) })
        })
    }

    /// A key in no span may have been loaded at the first cluster version, which kept no record. But any client can put a
    /// number in a column, so such a range counts as this world's only as far as it has rows, or within the first block.
    fn minter_of(&self, key: Key) -> Option<Minter> {
        Some(match self.recorded(key)? {
            Minter { from, cluster: None }
                if self.unrecorded.get(&from) >= Some(&key) || self.is_early(from, key) =>
            {
                Minter { from, cluster: Some(self.cluster) }
            }
            Minter { cluster: None, .. } => Minter { from: key, cluster: None },
            recorded => recorded,
        })
    }

    /// Whether a load may have brought it, and claiming it would take few keys from the next world.
    ///
    /// No loaded key lies ahead of its shard's counter. A restore skips over two blocks, in which its source goes on minting.
    /// So a skipped range that begins at `from` counts only if it has a row, or ends within the first block.
    fn is_early(&self, from: Key, key: Key) -> bool {
        let Some(shard) = key.minter().filter(|shard| key < Key::minted(*shard, BLOCK)) else { return false };
        let Some((spans, counter)) = self.spans.iter().zip(&self.counters).nth(shard.0.into()) else {
            return shard > self.grid.shared_shard();
        };
        let is_later = |count: &u64| key.minted_count(shard) < Some(*count);
        let end =
            spans.iter().map(|it| it.counts.start).find(is_later).map_or(*counter, |it| it.min(*counter));
        is_later(counter) && (end <= BLOCK || self.unrecorded.contains_key(&from))
    }

    /// The span that has the key, or else the range between spans.
    fn recorded(&self, key: Key) -> Option<Minter> {
        let (minter, (shard, count)) = (key.minter()?, recorded_at(self.grid, key)?);
        let spans = self.spans.get(usize::from(shard.0)).map_or(&[][..], Vec::as_slice);
        let (start, cluster) = match KeySpan::find(spans, count) {
            Ok(span) => (span.counts.start, span.ancestor.or(Some(self.cluster))),
            Err(free) => (free, None),
        };
        Some(Minter {
            from: Key::minted(minter, key.minted_count(minter)?.saturating_sub(count - start)),
            cluster,
        })
    }
}
