//! Tells operators and the metrics what the game's functions have cost this node.

use super::Node;
use zonedb_format::functions::FunctionReport;
use zonedb_format::operator::Role;

pub fn function_report(Node { context, replicas, .. }: &Node) -> FunctionReport {
    let writers = replicas.iter().filter(|replica| replica.role() == Role::Writer);
    let shards = writers.filter_map(|replica| replica.group().shard()).collect();
    let stats = context.game.as_ref().map(|game| game.scheduler.function_stats(context.now));
    let (functions, recent_span) = stats.unwrap_or_default();
    FunctionReport { shards, recent_span, functions }
}
