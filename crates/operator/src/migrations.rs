//! Finding the tables that still have rows to migrate, although rows move while the shards count them.

use crate::{Operator, Result, Status, TailFrom, Tailed};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;
use zonedb_format::log::Change;
use zonedb_model::TableId;

/// The logs that are read are of a moment ago, so a shard that takes longer has stopped.
const READ_WITHIN: Duration = Duration::from_secs(10);

impl Operator {
    /// The tables in which some row may lack a migration. It is all of them if a shard does not answer.
    ///
    /// A shard counts a row from its arrival until the next shard has committed it. So a row that every count misses has
    /// arrived somewhere since that shard counted, and the logs from `before` the counts until after them show it.
    pub async fn tables_behind(&self, before: &Status) -> Result<BTreeSet<TableId>> {
        let (counted, after) = (self.status().await?, self.status().await?);
        let arrived = match counted.uncounted_in_migrations().is_empty() {
            true => timeout(READ_WITHIN, self.arrived_behind(before, &after)).await.ok().flatten(),
            false => None,
        };
        let all = || after.map.game.schema.tables.iter().map(|it| it.id).collect();
        Ok(arrived
            .unwrap_or_else(all)
            .into_iter()
            .chain(counted.migrations().iter().map(|it| it.table))
            .collect())
    }

    async fn arrived_behind(&self, before: &Status, after: &Status) -> Option<BTreeSet<TableId>> {
        let (mut spans, mut tables) = (BTreeMap::new(), BTreeSet::new());
        for zone in after.map.world.grid.shards() {
            spans.insert(zone, before.position(zone)?..after.position(zone)?);
        }
        spans.retain(|_, span| !span.is_empty());
        let mut tail = self.tail(spans.iter().map(|(zone, span)| (*zone, TailFrom::After(span.start))));
        while !spans.is_empty() {
            let Tailed::Batch { shard, batch } = tail.next().await.ok()? else { return None };
            for txn in batch.txns() {
                for change in txn.ok()?.changes.iter() {
                    if let Change::Arrive(row) = change
                        && after
                            .map
                            .game
                            .schema
                            .evolution(row.id.table())
                            .is_some_and(|it| it.is_behind(&row.cells))
                    {
                        tables.insert(row.id.table());
                    }
                }
            }
            if spans.get(&shard).is_some_and(|span| span.end <= batch.last()) {
                spans.remove(&shard);
            }
        }
        Some(tables)
    }
}
