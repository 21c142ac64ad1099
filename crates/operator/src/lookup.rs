//! Finds rows anywhere in the world by an indexed column. Each writer searches its own index, so no table is copied.
//!
//! The shards answer at different moments, and a row could move from one that has yet to answer to one that has. So once
//! all have answered, each shard's log is read from its answer up to its head, for the rows that have arrived meanwhile.

use crate::cut::{garbled, held_up};
use crate::{Error, Operator, Result, TailFrom, Tailed};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use zonedb_format::FeedFilter;
use zonedb_format::log::Change;
use zonedb_format::lookup::{Lookup, MATCHES_MAX, Matches};
use zonedb_format::map::Map;
use zonedb_format::request::{Ask, Outcome};
use zonedb_model::schema::Field;
use zonedb_model::{Position, Row, ShardId, TableId, Value, codec};

impl Operator {
    /// Unless it says that there are more, this gives every row that has `value` from start to end, in the order of their
    /// keys. It fails after `patience`, and names the shards that it lacks.
    pub async fn look_up(
        &self,
        map: &Map,
        (table, field): (TableId, &Field),
        value: Value,
        patience: Duration,
    ) -> Result<Matches> {
        let deadline = Instant::now() + patience;
        let lookup = Lookup { table, column: field.id, value, game_version: map.game_version };
        let shards = crate::cut::shards_with(map, &[table]);
        let mut all = Matches::default();
        let take = |shard, outcome| {
            let Matches { rows, has_more, is_migrating } = match outcome {
                Outcome::Committed(Value::Bytes(bytes)) => {
                    codec::decode(&bytes).map_err(|_| garbled(shard))?
                }
                Outcome::Rejected(why) => return Err(Error::Failed(why)),
                _ => return Err(garbled(shard)),
            };
            (all.has_more, all.is_migrating) = (all.has_more | has_more, all.is_migrating | is_migrating);
            rows.into_iter().for_each(|row| add(&mut all, row));
            Ok(())
        };
        let answered =
            self.ask_writers_until(map, &shards, |_| Ask::Lookup(lookup.clone()), deadline, take).await?;
        if !all.has_more {
            let take = |row| {
                if lookup.is_met_by(field, &row) {
                    add(&mut all, row);
                }
            };
            self.read_arrivals(map, table, &answered, deadline, take).await?;
        }
        Ok(all)
    }

    /// Gives `take` the rows that have arrived in each shard since its position in `after`.
    async fn read_arrivals(
        &self,
        map: &Map,
        table: TableId,
        after: &BTreeMap<ShardId, Position>,
        deadline: Instant,
        mut take: impl FnMut(Row),
    ) -> Result<()> {
        let shards = Vec::from_iter(after.keys().copied());
        let heads = self.ask_writers_until(map, &shards, Ask::Head, deadline, |_, _| Ok(())).await?;
        // Each head is a transaction of its own, which changes nothing.
        let mut awaited = BTreeSet::from_iter(shards.into_iter().filter(|it| heads[it] > after[it].next()));
        let starts = awaited.iter().map(|shard| (*shard, TailFrom::After(after[shard])));
        let mut tail = self.filtered_tail(starts, FeedFilter::of([table]));
        while !awaited.is_empty() {
            let next = timeout_at(deadline, tail.next()).await.ok().filter(|_| Instant::now() < deadline);
            let next = next.ok_or_else(|| held_up(map, &awaited, "no replica sends the log of"))??;
            let Tailed::Batch { shard, batch } = next else { continue };
            for txn in batch.txns() {
                for change in txn.map_err(|_| garbled(shard))?.changes {
                    if let Change::Arrive(row) = change {
                        take(row);
                    }
                }
            }
            if batch.last() >= heads[&shard] {
                awaited.remove(&shard);
            }
        }
        Ok(())
    }
}

/// Keeps the rows with the lowest keys, each once.
fn add(all: &mut Matches, row: Row) {
    if let Err(index) = all.rows.binary_search_by_key(&row.id, |it| it.id) {
        all.rows.insert(index, row);
        all.has_more |= all.rows.len() > MATCHES_MAX;
        all.rows.truncate(MATCHES_MAX);
    }
}
