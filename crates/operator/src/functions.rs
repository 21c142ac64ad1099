//! What each of the game's functions costs over the whole world. Like the status, it needs no directory.

use crate::status::answer_limit;
use crate::{Operator, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::functions::{FunctionReport, FunctionStats, LastError};
use zonedb_format::map::Map;
use zonedb_format::operator::{Order, Response};
use zonedb_model::{NodeId, ShardId};

/// A node that has only just loaded its game counts as having had it for this long, or a few runs would make a high rate.
const SPAN_MIN: Duration = Duration::from_secs(1);

/// The sums of the nodes' reports, and what those lack.
pub struct Functions {
    pub map: Arc<Map>,
    /// In the order of their names.
    pub functions: Vec<FunctionSums>,
    pub silent_nodes: Vec<NodeId>,
    /// The shards that no node which has answered writes.
    pub uncounted_shards: Vec<ShardId>,
}

/// Rates are of the last five to ten seconds. Counts are since each node loaded its game.
#[derive(Debug, Default, PartialEq)]
pub struct FunctionSums {
    pub name: String,
    pub runs_a_second: f64,
    /// Processor time, in seconds a second.
    pub cores: f64,
    pub failures_a_second: f64,
    pub runs: u64,
    pub time: Duration,
    pub rejected: u64,
    pub failed: u64,
    /// The time and the shard of the longest run in the last minute or two.
    pub longest: Option<(Duration, ShardId)>,
    pub throttled_shards: u32,
    pub last_error: Option<LastError>,
}

impl FunctionSums {
    fn add(&mut self, stats: FunctionStats, recent_span: Duration) {
        let (FunctionStats { total, recent, .. }, seconds) =
            (&stats, recent_span.max(SPAN_MIN).as_secs_f64());
        self.runs_a_second += recent.runs as f64 / seconds;
        self.cores += recent.time.as_secs_f64() / seconds;
        self.failures_a_second += recent.failed as f64 / seconds;
        self.runs += total.runs;
        self.time += total.time;
        self.rejected += total.rejected;
        self.failed += total.failed;
        self.longest = self.longest.max(stats.longest);
        self.throttled_shards += stats.throttled_shards;
        self.last_error = self.last_error.take().into_iter().chain(stats.last_error).min_by_key(|it| it.age);
        self.name = stats.name;
    }
}

impl Operator {
    pub async fn functions(&self) -> Result<Functions> {
        let map = self.map().await?;
        let mut reports = BTreeMap::new();
        let orders = map.nodes.keys().map(|node| (*node, Order::Functions));
        for (node, response) in self.order_each(orders, answer_limit(&map)).await {
            if let Some(Response::Functions(report)) = response {
                reports.insert(node, report);
            }
        }
        let counted = BTreeSet::from_iter(reports.values().flat_map(|report| &report.shards).copied());
        Ok(Functions {
            silent_nodes: map.nodes.keys().copied().filter(|node| !reports.contains_key(node)).collect(),
            uncounted_shards: map.shards().filter(|shard| !counted.contains(shard)).collect(),
            functions: sum(reports.into_values()),
            map,
        })
    }
}

fn sum(reports: impl Iterator<Item = FunctionReport>) -> Vec<FunctionSums> {
    let mut sums = BTreeMap::<String, FunctionSums>::new();
    for report in reports {
        for stats in report.functions {
            sums.entry(stats.name.clone()).or_default().add(stats, report.recent_span);
        }
    }
    sums.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::functions::RunCounts;

    #[test]
    fn each_nodes_rate_is_by_its_own_span_and_the_latest_error_is_kept() {
        let secs = Duration::from_secs;
        let error =
            |shard: u16| LastError { text: "no".into(), shard: ShardId(shard), age: secs(shard.into()) };
        let report = |(shard, span): (u16, u64)| {
            let recent = RunCounts { runs: 80, time: secs(2), rejected: 0, failed: 8 };
            let walk = FunctionStats {
                name: "walk".into(),
                total: RunCounts { runs: 1000, time: secs(7), rejected: 30, failed: 20 },
                recent,
                longest: Some((secs(shard.into()), ShardId(shard))),
                throttled_shards: 1,
                last_error: Some(error(shard)),
            };
            FunctionReport { recent_span: secs(span), functions: vec![walk], ..Default::default() }
        };
        let expected = FunctionSums {
            name: "walk".into(),
            runs_a_second: 10.0 + 20.0 + 80.0,
            cores: 0.25 + 0.5 + 2.0,
            failures_a_second: 1.0 + 2.0 + 8.0,
            runs: 3000,
            time: secs(21),
            rejected: 90,
            failed: 60,
            longest: Some((secs(3), ShardId(3))),
            throttled_shards: 3,
            last_error: Some(error(1)),
        };
        assert_eq!(sum([(3, 8), (1, 4), (2, 0)].into_iter().map(report)), [expected]);
    }
}
