//! What an export says of who has minted the keys in its rows.

use crate::Restored;
use zonedb_format::minting::{KeySpan, recorded_at};
use zonedb_model::minting::{Minter, Source, each_key};
use zonedb_model::schema::Table;
use zonedb_model::{Grid, HistoryId, Key, Row};

/// A world's records of its keys.
pub struct Minters {
    cluster: HistoryId,
    grid: Grid,
    /// By shard: its spans and its counter.
    shards: Vec<(Vec<KeySpan>, u64)>,
}

impl Minters {
    /// Those of this world.
    pub fn of(restored: &Restored) -> Self {
        let shards = restored.shards.iter().map(|shard| (shard.key_spans(), shard.minted())).collect();
        Self { cluster: restored.world.history, grid: restored.world.grid, shards }
    }

    /// What goes with this row, so that any world can tell whose its keys are.
    pub fn source(&self, table: &Table, row: &Row) -> Source {
        let (plain, mut source) = (Source::of(self.cluster), Source::of(self.cluster));
        each_key(table, Some(row.id.key()), &row.cells, |key| {
            let is_proved = row.id.key().minter() == key.minter() && row.id.key() >= key;
            source.minters.extend(
                self.minter_of(key, is_proved).filter(|minter| Some(*minter) != plain.minter_of(key)),
            );
        });
        source
    }

    /// A key in no span may have been loaded at the first cluster version, which kept no record. It counts as this world's,
    /// unless it lies ahead of its shard's counter, as no such key does. A shard that the grid lacks has no counter, so only a
    /// row's own key proves how far that one has minted.
    fn minter_of(&self, key: Key, is_proved: bool) -> Option<Minter> {
        let (minter, (shard, count)) = (key.minter()?, recorded_at(self.grid, key)?);
        let (spans, counter) =
            self.shards.get(usize::from(shard.0)).map_or((&[][..], 0), |(spans, counter)| (spans, *counter));
        let (start, cluster) = match KeySpan::find(spans, count) {
            Ok(span) => (span.counts.start, span.ancestor.or(Some(self.cluster))),
            Err(free) if shard == minter && count >= counter => (free.max(counter), None),
            Err(_) if shard != minter && !is_proved => (count, None),
            Err(free) => (free, Some(self.cluster)),
        };
        Some(Minter {
            from: Key::minted(minter, key.minted_count(minter)?.saturating_sub(count - start)),
            cluster,
        })
    }
}
