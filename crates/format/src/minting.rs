//! A shard's record of the keys that its world has minted or loaded, by which a load tells them from another world's.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use zonedb_model::{Grid, HistoryId, Key, ShardId};

/// No shard mints as many keys as this many bits can count.
const COUNT_BITS: u32 = 40;

/// The shard that records a minted key, and the key's count in that shard's [`KeyHistory`].
///
/// That is the shard that would mint the key. If the grid has no such shard it is the key's home, which gives each absent
/// shard a range of counts far beyond its own.
pub fn recorded_at(grid: Grid, key: Key) -> Option<(ShardId, u64)> {
    let minter = key.minter()?;
    let count = key.minted_count(minter)?;
    Some(match minter <= grid.shared_shard() {
        true => (minter, count),
        false => (grid.home(key), u64::from(minter.0) << COUNT_BITS | count),
    })
}

/// Counts that one cluster has used for keys, with none skipped in between.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeySpan {
    pub counts: Range<u64>,
    /// The cluster that minted them, if this world has them by a restore or a load.
    pub ancestor: Option<HistoryId>,
}

impl KeySpan {
    /// The first and the last key of a span that this shard has recorded. See [`recorded_at`].
    pub fn keys(&self, recorder: ShardId) -> Option<(Key, Key)> {
        let key = |recorded: u64| {
            let (minter, count) = (u16::try_from(recorded >> COUNT_BITS).ok()?, recorded % (1 << COUNT_BITS));
            let minter = if minter == 0 { recorder } else { ShardId(minter) };
            (count < Key::MINTED_MAX).then(|| Key::minted(minter, count))
        };
        key(self.counts.start).zip(key(self.counts.end.checked_sub(1)?))
    }

    /// All the counts of these spans, in order. Where two overlap, the one that is given first has the count.
    pub fn merge(spans: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut by_end = BTreeMap::<u64, Self>::new();
        for Self { counts: mut left, ancestor } in spans {
            while !left.is_empty() {
                let taken = by_end
                    .range(left.start + 1..)
                    .next()
                    .map_or(left.end..left.end, |(_, it)| it.counts.clone());
                let counts = left.start..left.end.min(taken.start);
                by_end.extend((!counts.is_empty()).then_some((counts.end, Self { counts, ancestor })));
                left.start = taken.end;
            }
        }
        let mut merged = Vec::<Self>::new();
        for span in by_end.into_values() {
            match merged.last_mut() {
                Some(last) if (last.counts.end, last.ancestor) == (span.counts.start, span.ancestor) => {
                    last.counts.end = span.counts.end
                }
                _ => merged.push(span),
            }
        }
        merged
    }

    /// The one of these merged spans that has the count. Otherwise, where the last one before the count ends.
    pub fn find(spans: &[Self], count: u64) -> Result<&Self, u64> {
        let last = spans[..spans.partition_point(|span| span.counts.start <= count)].last().ok_or(0u64)?;
        if count < last.counts.end { Ok(last) } else { Err(last.counts.end) }
    }
}

/// The counts that one shard has used. A shard of an earlier release has no such record, so all its counts are taken for used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// In order, and none is empty. From cluster version 2 on, those of loads may lie ahead of the shard's counter.
    closed: Vec<KeySpan>,
    /// The shard has used every other count from this one up to its counter.
    open_from: u64,
}

impl KeyHistory {
    /// All the spans, in order, of a shard whose counter is at `minted`.
    pub fn spans(&self, minted: u64) -> Vec<KeySpan> {
        let open = KeySpan { counts: self.open_from..minted, ancestor: None };
        KeySpan::merge(self.closed.iter().cloned().chain([open]))
    }

    /// The count that a shard whose counter is at `minted` uses next.
    pub fn next_count(&self, mut minted: u64) -> u64 {
        while let Ok(span) = KeySpan::find(&self.closed, minted) {
            minted = span.counts.end;
        }
        minted
    }

    /// The history that also has all of `claims` that was free, or `None` if nothing was.
    pub fn claiming(&self, minted: u64, claims: &[KeySpan]) -> Option<Self> {
        let before = self.spans(minted);
        let closed = KeySpan::merge(before.iter().chain(claims).cloned());
        (closed != before).then_some(Self { closed, open_from: minted })
    }

    /// The history after the counter has passed over these counts without using them.
    pub fn skipping(&self, counts: Range<u64>) -> Self {
        Self { closed: self.spans(counts.start), open_from: counts.end }
    }

    /// The history in a world that is restored from `cluster`.
    pub fn inherited(&self, minted: u64, cluster: HistoryId) -> Self {
        let mut history = self.skipping(minted..minted);
        history.closed.iter_mut().for_each(|span| _ = span.ancestor.get_or_insert(cluster));
        history
    }
}
